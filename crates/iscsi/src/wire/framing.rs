//! PDUs to and from a byte stream, with few system calls and no copy of bulk data.
//!
//! Every `async fn` here may be cancelled without losing a byte.

use std::collections::VecDeque;
use std::io::{self, IoSlice};

use bytes::{Buf, BufMut, Bytes, BytesMut};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};

use super::pdu::{HEADER_BYTES, Header, Pdu};
use super::violation;

/// The largest data segment that either of our ends accepts.
pub const SEGMENT_BYTES_MAX: usize = 1 << 20;
/// One read takes in this much: a batch of small PDUs, or the start of a large one.
const INBOX_BYTES: usize = 64 << 10;
/// Data up to this size is cheaper to copy than to give an I/O vector of its own.
const COPY_BYTES_MAX: usize = 4096;
const VECTORS_MAX: usize = 32;
const DIGEST_BYTES: usize = 4;

fn padded(bytes: usize) -> usize {
    bytes.next_multiple_of(4)
}

/// Which parts of each PDU are followed by their CRC32C.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Digests {
    /// The header is.
    pub header: bool,
    /// The data is, if there is any.
    pub data: bool,
}

impl Digests {
    /// What follows the headers on the wire: the data, its padding and its digest.
    fn body_bytes(self, header: &Header) -> usize {
        padded(header.data_bytes()) + DIGEST_BYTES * usize::from(self.data && header.data_bytes() > 0)
    }
}

fn digest(bytes: &[u8]) -> [u8; DIGEST_BYTES] {
    crc_fast::crc32_iscsi(bytes).to_le_bytes()
}

/// Whether `bytes` end in the digest of the rest.
fn is_intact(bytes: &[u8]) -> bool {
    bytes.split_last_chunk().is_some_and(|(covered, found)| digest(covered) == *found)
}

/// Bytes received and not yet understood.
pub struct Inbox {
    /// What to expect of the PDUs that have not begun to be taken yet.
    pub digests: Digests,
    buffer: BytesMut,
    /// A PDU whose data is still arriving, straight into its final place.
    partial: Option<(Header, Vec<u8>)>,
}

impl Default for Inbox {
    fn default() -> Inbox {
        Inbox { digests: Digests::default(), buffer: BytesMut::with_capacity(INBOX_BYTES), partial: None }
    }
}

impl Inbox {
    /// Reads once. Call it only after [`Self::take`] has returned `None`.
    pub async fn fill(&mut self, stream: &mut (impl AsyncRead + Unpin)) -> io::Result<()> {
        let received = match &mut self.partial {
            Some((header, data)) if data.len() < padded(header.data_bytes()) => {
                let missing = padded(header.data_bytes()) - data.len();
                stream.read_buf(&mut data.limit(missing)).await?
            }
            _ => {
                self.buffer.reserve(INBOX_BYTES - self.buffer.len());
                stream.read_buf(&mut self.buffer).await?
            }
        };
        if received == 0 {
            return Err(io::Error::new(io::ErrorKind::UnexpectedEof, "the peer closed the connection"));
        }
        Ok(())
    }

    /// The next whole PDU, if one has arrived. Its data has an allocation of its own, so keeping it
    /// keeps nothing else alive. A PDU that is refused comes back as the error, and ends the stream.
    pub fn take(&mut self) -> Result<Option<Pdu>, Refused> {
        let digests = self.digests;
        if self.partial.is_none() {
            let Some(&bytes) = self.buffer.first_chunk() else { return Ok(None) };
            let header = Header(bytes);
            if header.data_bytes() > SEGMENT_BYTES_MAX {
                return Err(Refused(header, "is larger than was agreed"));
            }
            let headers_bytes =
                HEADER_BYTES + 4 * header.extra_header_words() + DIGEST_BYTES * usize::from(digests.header);
            let Some((headers, arrived)) = self.buffer.split_at_checked(headers_bytes) else {
                return Ok(None);
            };
            if digests.header && !is_intact(headers) {
                return Err(Refused(header, "fails its header digest; check the network"));
            }
            // The digest stays out. Four bytes more than a power of two would cost the cache a quarter more memory.
            let mut body = Vec::with_capacity(padded(header.data_bytes()));
            body.extend_from_slice(&arrived[..arrived.len().min(padded(header.data_bytes()))]);
            self.buffer.advance(headers_bytes + body.len());
            self.partial = Some((header, body));
        }
        let is_whole = |(header, body): &mut (Header, Vec<u8>)| {
            body.len() == padded(header.data_bytes())
                && body.len() + self.buffer.len() >= digests.body_bytes(header)
        };
        let Some((header, mut body)) = self.partial.take_if(is_whole) else { return Ok(None) };
        if digests.data && !body.is_empty() && self.buffer.get_u32_le().to_le_bytes() != digest(&body) {
            return Err(Refused(header, "fails its data digest; check the network"));
        }
        body.truncate(header.data_bytes());
        Ok(Some(Pdu { header, data: body.into() }))
    }

    /// The PDU that was arriving when the stream ended, with as much data as came.
    pub fn take_partial(&mut self) -> Option<Pdu> {
        self.partial.take().map(|(header, data)| Pdu { header, data: data.into() })
    }

    /// Waits for the next PDU.
    pub async fn receive(&mut self, stream: &mut (impl AsyncRead + Unpin)) -> io::Result<Pdu> {
        loop {
            if let Some(pdu) = self.take()? {
                return Ok(pdu);
            }
            self.fill(stream).await?;
        }
    }
}

/// The header of a PDU that cannot be taken, and what is wrong with it.
#[derive(Debug)]
pub struct Refused(pub Header, &'static str);

impl From<Refused> for io::Error {
    fn from(Refused(header, fault): Refused) -> io::Error {
        violation(format!("a PDU of {} bytes {fault}", header.data_bytes()))
    }
}

/// PDUs not yet sent, in order.
#[derive(Default)]
pub struct Outbox {
    /// What to add to the PDUs that are pushed from now on.
    pub digests: Digests,
    chunks: VecDeque<Bytes>,
    /// Headers and small data, which follow the last chunk.
    tail: BytesMut,
    bytes: usize,
}

impl Outbox {
    /// An empty one.
    pub fn with_digests(digests: Digests) -> Outbox {
        Outbox { digests, ..Outbox::default() }
    }

    /// Queues a PDU, and fills in its length.
    pub fn push(&mut self, header: Header, data: Bytes) {
        let (header, padding) = (header.with_data_bytes(data.len()), padded(data.len()) - data.len());
        self.bytes += HEADER_BYTES + self.digests.body_bytes(&header);
        self.tail.put_slice(&header.0);
        if self.digests.header {
            self.tail.put_slice(&digest(&header.0));
            self.bytes += DIGEST_BYTES;
        }
        let data_digest = (self.digests.data && !data.is_empty()).then(|| match padding {
            0 => digest(&data),
            _ => digest(&[&data[..], &[0; 3][..padding]].concat()),
        });
        if data.len() <= COPY_BYTES_MAX {
            self.tail.put_slice(&data);
        } else {
            self.chunks.extend([self.tail.split().freeze(), data]);
        }
        self.tail.put_bytes(0, padding);
        self.tail.extend(data_digest.into_iter().flatten());
    }

    /// How many bytes wait.
    pub fn len(&self) -> usize {
        self.bytes
    }

    /// Whether everything has been sent.
    pub fn is_empty(&self) -> bool {
        self.bytes == 0
    }

    /// Writes once. Call it only when something waits.
    pub async fn send_some(&mut self, stream: &mut (impl AsyncWrite + Unpin)) -> io::Result<()> {
        let mut sent = if self.chunks.is_empty() {
            stream.write(&self.tail).await?
        } else {
            let parts = self.chunks.iter().map(|chunk| &chunk[..]).chain([&self.tail[..]]);
            let vectors: Vec<_> = parts.take(VECTORS_MAX).map(IoSlice::new).collect();
            stream.write_vectored(&vectors).await?
        };
        if sent == 0 {
            return Err(io::ErrorKind::WriteZero.into());
        }
        self.bytes -= sent;
        while let Some(chunk) = self.chunks.pop_front_if(|chunk| chunk.len() <= sent) {
            sent -= chunk.len();
        }
        match self.chunks.front_mut() {
            Some(chunk) => chunk.advance(sent),
            None => self.tail.advance(sent),
        }
        Ok(())
    }

    /// Writes everything.
    pub async fn send_all(&mut self, stream: &mut (impl AsyncWrite + Unpin)) -> io::Result<()> {
        while !self.is_empty() {
            self.send_some(stream).await?;
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::super::pdu::opcode;
    use super::*;

    #[tokio::test]
    async fn pdus_of_any_size_survive_a_stream_that_splits_them_anywhere() {
        let sizes = [0, 1, 3, 4, 511, 4096, 4097, 70_001, 0, 5];
        let data = |size: usize| Bytes::from_iter((0..size).map(|index| (index % 251) as u8));
        let kinds = [(false, false), (true, false), (false, true), (true, true)];
        for (pipe_bytes, (header, data_digest)) in
            [1, 47, 4099, 1 << 20].into_iter().flat_map(|bytes| kinds.map(|kind| (bytes, kind)))
        {
            let digests = Digests { header, data: data_digest };
            let (mut near, mut far) = tokio::io::duplex(pipe_bytes);
            let (mut outbox, mut inbox) =
                (Outbox::with_digests(digests), Inbox { digests, ..Inbox::default() });
            sizes.iter().for_each(|&size| outbox.push(Header::new(opcode::NOP_OUT), data(size)));
            let receive = async {
                for size in sizes {
                    assert_eq!(inbox.receive(&mut far).await.unwrap().data, data(size));
                }
            };
            tokio::join!(outbox.send_all(&mut near), receive).0.unwrap();
        }
    }

    /// The example is RFC 7143's, in its appendix A.4.
    #[test]
    fn a_digest_has_the_standard_value_and_byte_order() {
        assert_eq!(digest(&[0; 32]), [0xaa, 0x36, 0x91, 0x8a]);
    }

    #[tokio::test]
    async fn no_pdu_with_a_wrong_bit_gets_past_its_digests() {
        let (digests, mut sent) = (Digests { header: true, data: true }, Vec::new());
        let mut outbox = Outbox::with_digests(digests);
        outbox.push(Header::new(opcode::NOP_OUT), vec![7; 21].into());
        outbox.send_all(&mut sent).await.unwrap();
        for bit in 0..sent.len() * 8 {
            let mut garbled = sent.clone();
            garbled[bit / 8] ^= 1 << (bit % 8);
            assert!(Inbox { digests, ..Inbox::default() }.receive(&mut &garbled[..]).await.is_err(), "{bit}");
        }
    }

    #[tokio::test]
    async fn an_oversized_pdu_is_refused_before_its_data_is_read() {
        let header = Header::new(opcode::COMMAND).with_data_bytes(SEGMENT_BYTES_MAX + 1);
        let error = Inbox::default().receive(&mut &header.0[..]).await.unwrap_err();
        assert_eq!(error.kind(), io::ErrorKind::InvalidData);
    }
}
