//! How two nodes prove to each other that they can read the volume's secret.
//!
//! Each sends a greeting with a fresh nonce, and then an HMAC of both greetings, so nothing that
//! was overheard is of use later or in the other direction. What follows is neither encrypted nor
//! signed: whoever can alter packets here can alter those to the disk as well.

use std::io;

use allmend_env::net::Stream;
use allmend_env::random;
use allmend_format::{NodeId, Slot, Superblock};
use bytes::{Buf, BufMut};
use hmac::{Hmac, Mac};
use sha2::Sha256;
use tokio::io::{AsyncReadExt, AsyncWriteExt};

const MAGIC: [u8; 8] = *b"AllmendP";
const VERSION: u16 = 3;

pub(super) const GREETING_BYTES: usize = 32;
const PROOF_BYTES: usize = 32;

type Greeting = [u8; GREETING_BYTES];

/// Why a handshake failed.
#[derive(Debug, thiserror::Error)]
pub(super) enum Failure {
    #[error(transparent)]
    Io(#[from] io::Error),
    #[error("it is not an Allmend node")]
    NotANode,
    #[error(
        "it speaks version {0} of the protocol and this node version {VERSION}; unmount everywhere, and install one release on all"
    )]
    Version(u16),
    #[error("it does not know this volume's secret")]
    WrongSecret,
    #[error("another node listens there now")]
    AnotherNode,
}

/// Shakes hands as the one who called, expecting to find `peer`.
pub(super) async fn call(
    stream: &mut Stream,
    volume: &Superblock,
    me: NodeId,
    peer: NodeId,
) -> Result<(), Failure> {
    let ours = greeting(me);
    stream.write_all(&ours).await?;
    let (theirs, found) = read_greeting(stream).await?;
    check_proof(stream, proof(volume, b"answerer", &ours, &theirs)).await?;
    if found != peer {
        return Err(Failure::AnotherNode);
    }
    Ok(stream.write_all(&proof(volume, b"caller", &ours, &theirs).finalize().into_bytes()).await?)
}

/// Shakes hands as the one who was called, and gives the caller.
pub(super) async fn answer(stream: &mut Stream, volume: &Superblock, me: NodeId) -> Result<NodeId, Failure> {
    let greeted = read_greeting(stream).await;
    let ours = greeting(me);
    if let Err(Failure::Version(_)) = greeted {
        // So that the caller, too, can say what is wrong.
        let _ = stream.write_all(&ours).await;
    }
    let (theirs, peer) = greeted?;
    let our_proof = proof(volume, b"answerer", &theirs, &ours).finalize().into_bytes();
    stream.write_all(&[&ours[..], &our_proof].concat()).await?;
    check_proof(stream, proof(volume, b"caller", &theirs, &ours)).await?;
    Ok(peer)
}

fn greeting(node: NodeId) -> Greeting {
    let mut greeting = [0; GREETING_BYTES];
    let mut out = &mut greeting[..];
    out.put_slice(&MAGIC);
    out.put_u16_le(VERSION);
    out.put_u16_le(node.slot.0);
    out.put_u32_le(node.generation);
    out.put_u64_le(random());
    out.put_u64_le(random());
    greeting
}

async fn read_greeting(stream: &mut Stream) -> Result<(Greeting, NodeId), Failure> {
    let mut greeting = [0; GREETING_BYTES];
    stream.read_exact(&mut greeting).await?;
    Ok((greeting, greeter(&greeting)?))
}

pub(super) fn greeter(greeting: &Greeting) -> Result<NodeId, Failure> {
    let mut fields = greeting.strip_prefix(&MAGIC).ok_or(Failure::NotANode)?;
    match fields.get_u16_le() {
        VERSION => Ok(NodeId { slot: Slot(fields.get_u16_le()), generation: fields.get_u32_le() }),
        other => Err(Failure::Version(other)),
    }
}

fn proof(volume: &Superblock, role: &[u8], caller: &Greeting, answerer: &Greeting) -> Hmac<Sha256> {
    let mac = Hmac::<Sha256>::new_from_slice(&volume.secret).expect("HMAC takes a key of any length");
    mac.chain_update(volume.volume.0).chain_update(caller).chain_update(answerer).chain_update(role)
}

async fn check_proof(stream: &mut Stream, expected: Hmac<Sha256>) -> Result<(), Failure> {
    let mut proof = [0; PROOF_BYTES];
    stream.read_exact(&mut proof).await?;
    expected.verify_slice(&proof).map_err(|_| Failure::WrongSecret)
}
