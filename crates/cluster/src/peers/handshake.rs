//! How two nodes prove to each other that they can read the volume's secret, and agree on a version.
//!
//! Each sends a greeting with a fresh nonce, and then an HMAC of both greetings, so nothing that
//! was overheard is of use later or in the other direction. What follows is neither encrypted nor
//! signed: whoever can alter packets here can alter those to the disk as well.
//!
//! A copy of the disk has the same secret and gives out the same ids. So two peers also go by each other's
//! reservation keys: the answerer's is part of its proof, and the caller sends its own (see `same_disk`).

use std::io;

use allmend_env::net::Stream;
use allmend_env::random;
use allmend_format::slot::ReservationKey;
use allmend_format::{NodeId, Protocols, Slot, Superblock};
use bytes::{Buf, BufMut};
use hmac::{Hmac, Mac};
use sha2::Sha256;
use tokio::io::{AsyncReadExt, AsyncWriteExt};

use super::visitor::VISITOR;

const MAGIC: [u8; 8] = *b"AllmendP";

/// The greeting is the same in every version of the protocol.
pub(super) const GREETING_BYTES: usize = 34;
const PROOF_BYTES: usize = 32;

type Greeting = [u8; GREETING_BYTES];

/// What a node says of itself in its greeting.
#[derive(Clone, Copy)]
pub(super) struct Hello {
    pub node: NodeId,
    pub protocols: Protocols,
}

impl Hello {
    fn agree(self, other: Self) -> Result<u16, Failure> {
        let (ours, theirs) = (self.protocols, other.protocols);
        ours.agree(theirs).ok_or(Failure::Version { ours, theirs })
    }
}

/// The keys of two peers, as the caller's disk has them. A visitor has none.
#[derive(Clone, Copy)]
pub(super) struct Keys {
    pub caller: ReservationKey,
    pub answerer: ReservationKey,
}

/// Who has called, and the version agreed on.
pub(super) struct Answered {
    pub peer: NodeId,
    /// `None` for a visitor.
    pub key: Option<ReservationKey>,
    pub protocol: u16,
}

/// Why a handshake failed.
#[derive(Debug, thiserror::Error)]
pub(super) enum Failure {
    #[error(transparent)]
    Io(#[from] io::Error),
    #[error("it is not an Allmend node")]
    NotANode,
    #[error("it speaks versions {theirs} of the protocol, and this release {ours}")]
    Version { ours: Protocols, theirs: Protocols },
    #[error("it does not know this volume's secret")]
    WrongSecret,
    #[error("another node listens there now")]
    AnotherNode,
    #[error(
        "this disk does not list its key, so it has left, has been fenced, or has mounted a copy of the disk"
    )]
    AnotherDisk,
}

/// Shakes hands as the one who called, expecting to find `peer`. Gives the version agreed on.
pub(super) async fn call(
    stream: &mut Stream,
    volume: &Superblock,
    me: Hello,
    peer: NodeId,
    keys: Option<Keys>,
) -> Result<u16, Failure> {
    let ours = greeting(me);
    stream.write_all(&ours).await?;
    let (theirs, found) = read_greeting(stream).await?;
    let version = me.agree(found)?;
    let expected = proof(volume, b"answerer", &ours, &theirs);
    check_proof(stream, expected.chain_update(key_bytes(keys.map(|keys| keys.answerer)))).await?;
    if found.node != peer {
        return Err(Failure::AnotherNode);
    }
    let our_proof = proof(volume, b"caller", &ours, &theirs).finalize().into_bytes();
    stream.write_all(&[&our_proof[..], &key_bytes(keys.map(|keys| keys.caller))].concat()).await?;
    Ok(version)
}

/// Exchanges greetings with `peer`, and no proofs.
pub(super) async fn hail(stream: &mut Stream, me: Hello, peer: NodeId) -> Result<(), Failure> {
    stream.write_all(&greeting(me)).await?;
    if read_greeting(stream).await?.1.node == peer { Ok(()) } else { Err(Failure::AnotherNode) }
}

/// Shakes hands as the one who was called, whose reservation key is `key`.
pub(super) async fn answer(
    stream: &mut Stream,
    volume: &Superblock,
    me: Hello,
    key: ReservationKey,
) -> Result<Answered, Failure> {
    let (theirs, peer) = read_greeting(stream).await?;
    let ours = greeting(me);
    let version = me.agree(peer);
    if version.is_err() {
        // So that the caller, too, can say what is wrong.
        let _ = stream.write_all(&ours).await;
    }
    let version = version?;
    let has_keys = peer.node != VISITOR;
    let our_proof =
        proof(volume, b"answerer", &theirs, &ours).chain_update(key_bytes(has_keys.then_some(key)));
    stream.write_all(&[&ours[..], &our_proof.finalize().into_bytes()].concat()).await?;
    check_proof(stream, proof(volume, b"caller", &theirs, &ours)).await?;
    let key = if has_keys { Some(ReservationKey(stream.read_u64_le().await?)) } else { None };
    Ok(Answered { peer: peer.node, key, protocol: version })
}

fn key_bytes(key: Option<ReservationKey>) -> Vec<u8> {
    key.into_iter().flat_map(|key| key.0.to_le_bytes()).collect()
}

fn greeting(Hello { node, protocols }: Hello) -> Greeting {
    let mut greeting = [0; GREETING_BYTES];
    let mut out = &mut greeting[..];
    out.put_slice(&MAGIC);
    out.put_u16_le(protocols.oldest);
    out.put_u16_le(protocols.newest);
    out.put_u16_le(node.slot.0);
    out.put_u32_le(node.generation);
    out.put_u64_le(random());
    out.put_u64_le(random());
    greeting
}

async fn read_greeting(stream: &mut Stream) -> Result<(Greeting, Hello), Failure> {
    let mut greeting = [0; GREETING_BYTES];
    stream.read_exact(&mut greeting).await?;
    Ok((greeting, greeter(&greeting)?))
}

pub(super) fn greeter(greeting: &Greeting) -> Result<Hello, Failure> {
    let mut fields = greeting.strip_prefix(&MAGIC).ok_or(Failure::NotANode)?;
    let protocols = Protocols { oldest: fields.get_u16_le(), newest: fields.get_u16_le() };
    let node = NodeId { slot: Slot(fields.get_u16_le()), generation: fields.get_u32_le() };
    Ok(Hello { node, protocols })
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
