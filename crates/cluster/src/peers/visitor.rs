//! Questions to a node from a tool that is no member, such as `allmend top`.
//!
//! A visitor calls the node's ordinary port and proves, as a peer does, that it can read the volume's
//! secret. Then the two take turns: a channel (1 byte), a length (4) and a question; a length and an
//! answer. A visitor has no slot and no key, and nothing in the cluster ever waits for one.

use std::io;
use std::net::SocketAddr;

use allmend_env::net::{self, Stream};
use allmend_format::{NodeId, Protocols, Slot, Superblock};
use bytes::Bytes;
use tokio::io::{AsyncReadExt, AsyncWriteExt};

use super::{Channel, Peers, handshake};

/// What a visitor calls itself. No volume has this slot.
pub(super) const VISITOR: NodeId = NodeId { slot: Slot(u16::MAX), generation: 0 };

const PAYLOAD_BYTES_MAX: u32 = 1 << 20;

/// A connection to one node. After an error, or an [`ask`](Visit::ask) that was dropped, make a new one.
pub struct Visit(Stream);

impl Visit {
    /// Calls `node` at `address`. A node that is paused never answers, so put a time limit on it.
    #[allmend_env::boxed]
    pub async fn open(volume: &Superblock, node: NodeId, address: SocketAddr) -> io::Result<Self> {
        Self::begin(net::connect(address, None).await?, volume, node).await
    }

    /// Fails unless whoever is at `address` says that it is `node`. That needs no secret, and proves nothing.
    pub(crate) async fn hail(node: NodeId, address: SocketAddr) -> io::Result<()> {
        let hello = handshake::Hello { node: VISITOR, protocols: Protocols::SPOKEN };
        handshake::hail(&mut net::connect(address, None).await?, hello, node).await.map_err(io::Error::other)
    }

    pub(crate) async fn begin(mut stream: Stream, volume: &Superblock, node: NodeId) -> io::Result<Self> {
        let hello = handshake::Hello { node: VISITOR, protocols: Protocols::SPOKEN };
        handshake::call(&mut stream, volume, hello, node, None).await.map_err(io::Error::other)?;
        Ok(Self(stream))
    }

    /// Asks whoever serves visitors on `channel`. If nobody does, the node hangs up.
    #[allmend_env::boxed]
    pub async fn ask(&mut self, channel: Channel, question: &[u8]) -> io::Result<Bytes> {
        self.0.write_all(&[&[channel as u8], &framed(question)[..]].concat()).await?;
        read_payload(&mut self.0).await
    }
}

impl Peers {
    /// Answers a visitor until it leaves.
    pub(super) async fn receive_visitor(&self, stream: Stream) -> io::Result<()> {
        let serve = async |channel, question| {
            let server = self.router.for_visitors.borrow().get(&channel).cloned()?;
            Some(server(VISITOR, question).await)
        };
        receive(stream, serve).await
    }
}

/// Answers a visitor's questions, and hangs up at the first that `serve` has no answer to.
pub(super) async fn receive(
    mut stream: Stream,
    serve: impl AsyncFn(u8, Bytes) -> Option<Bytes>,
) -> io::Result<()> {
    loop {
        let channel = stream.read_u8().await?;
        let Some(answer) = serve(channel, read_payload(&mut stream).await?).await else { return Ok(()) };
        stream.write_all(&framed(&answer)).await?;
    }
}

fn framed(payload: &[u8]) -> Vec<u8> {
    [&(payload.len() as u32).to_le_bytes(), payload].concat()
}

async fn read_payload(stream: &mut Stream) -> io::Result<Bytes> {
    let length = stream.read_u32_le().await?;
    if length > PAYLOAD_BYTES_MAX {
        return Err(io::ErrorKind::InvalidData.into());
    }
    let mut payload = vec![0; length as usize];
    stream.read_exact(&mut payload).await?;
    Ok(payload.into())
}
