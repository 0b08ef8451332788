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

fn padded(bytes: usize) -> usize {
    bytes.next_multiple_of(4)
}

/// Bytes received and not yet understood.
pub struct Inbox {
    buffer: BytesMut,
    /// A PDU whose data is still arriving, straight into its final place.
    partial: Option<(Header, Vec<u8>)>,
}

impl Default for Inbox {
    fn default() -> Inbox {
        Inbox { buffer: BytesMut::with_capacity(INBOX_BYTES), partial: None }
    }
}

impl Inbox {
    /// Reads once. Call it only after [`Self::take`] has returned `None`.
    pub async fn fill(&mut self, stream: &mut (impl AsyncRead + Unpin)) -> io::Result<()> {
        let received = match &mut self.partial {
            Some((header, data)) => {
                let missing = padded(header.data_bytes()) - data.len();
                stream.read_buf(&mut data.limit(missing)).await?
            }
            None => {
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
    /// keeps nothing else alive. An oversized PDU comes back as the error, and ends the stream.
    pub fn take(&mut self) -> Result<Option<Pdu>, Oversized> {
        if self.partial.is_none() {
            let Some(&bytes) = self.buffer.first_chunk() else { return Ok(None) };
            let header = Header(bytes);
            if header.data_bytes() > SEGMENT_BYTES_MAX {
                return Err(Oversized(header));
            }
            let headers_bytes = HEADER_BYTES + 4 * header.extra_header_words();
            let Some(arrived) = self.buffer.get(headers_bytes..) else { return Ok(None) };
            let mut data = Vec::with_capacity(padded(header.data_bytes()));
            data.extend_from_slice(&arrived[..arrived.len().min(padded(header.data_bytes()))]);
            self.buffer.advance(headers_bytes + data.len());
            self.partial = Some((header, data));
        }
        let whole = self.partial.take_if(|(header, data)| data.len() == padded(header.data_bytes()));
        Ok(whole.map(|(header, mut data)| {
            data.truncate(header.data_bytes());
            Pdu { header, data: data.into() }
        }))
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

/// The header of a PDU that announces more than [`SEGMENT_BYTES_MAX`].
#[derive(Debug)]
pub struct Oversized(pub Header);

impl From<Oversized> for io::Error {
    fn from(Oversized(header): Oversized) -> io::Error {
        violation(format!("a PDU of {} bytes, over the limit of {SEGMENT_BYTES_MAX}", header.data_bytes()))
    }
}

/// PDUs not yet sent, in order.
#[derive(Default)]
pub struct Outbox {
    chunks: VecDeque<Bytes>,
    /// Headers and small data, which follow the last chunk.
    tail: BytesMut,
    bytes: usize,
}

impl Outbox {
    /// Queues a PDU, and fills in its length.
    pub fn push(&mut self, header: Header, data: Bytes) {
        let data_bytes = data.len();
        self.bytes += HEADER_BYTES + padded(data_bytes);
        self.tail.put_slice(&header.with_data_bytes(data_bytes).0);
        if data_bytes <= COPY_BYTES_MAX {
            self.tail.put_slice(&data);
        } else {
            self.chunks.extend([self.tail.split().freeze(), data]);
        }
        self.tail.put_bytes(0, padded(data_bytes) - data_bytes);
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
        for pipe_bytes in [1, 47, 4099, 1 << 20] {
            let (mut near, mut far) = tokio::io::duplex(pipe_bytes);
            let (mut outbox, mut inbox) = (Outbox::default(), Inbox::default());
            sizes.iter().for_each(|&size| outbox.push(Header::new(opcode::NOP_OUT), data(size)));
            let receive = async {
                for size in sizes {
                    assert_eq!(inbox.receive(&mut far).await.unwrap().data, data(size));
                }
            };
            tokio::join!(outbox.send_all(&mut near), receive).0.unwrap();
        }
    }

    #[tokio::test]
    async fn an_oversized_pdu_is_refused_before_its_data_is_read() {
        let header = Header::new(opcode::COMMAND).with_data_bytes(SEGMENT_BYTES_MAX + 1);
        let error = Inbox::default().receive(&mut &header.0[..]).await.unwrap_err();
        assert_eq!(error.kind(), io::ErrorKind::InvalidData);
    }
}
