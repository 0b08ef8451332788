//! What peers say to each other once they have shaken hands.
//!
//! A frame is a little-endian 32-bit length, a kind, and that kind's fields. Every write to a
//! socket is one [`Progress`] followed by any number of [`Item`]s.

use bytes::{Buf, BufMut, Bytes, BytesMut};

/// The most that one message can carry.
pub(super) const PAYLOAD_BYTES_MAX: usize = 256 << 20;
const FRAME_BYTES_MAX: usize = PAYLOAD_BYTES_MAX + 16;

/// More than a jumbo frame holds, so that at least one packet is as large as the sender's link allows.
const PADDING_BYTES: usize = 9216;

const PROGRESS: u8 = 0;
const PROBE: u8 = 1;
const MESSAGE: u8 = 2;
const CALL: u8 = 3;
const REPLY: u8 = 4;

/// What may follow the kind of a probe.
const CHALLENGE: u8 = 1;
const ECHO: u8 = 2;

#[derive(Clone, Debug, PartialEq, Eq)]
pub(super) enum Frame {
    Progress(Progress),
    Item(Item),
}

/// Where the sender stands. By itself it is an acknowledgement, a sign of life or news of a view.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct Progress {
    /// The items that follow must not be delivered under an older view than this.
    pub view: u64,
    /// How many items the sender has received.
    pub received: u64,
    /// The number of the item that follows.
    pub next: u64,
    /// The sender's heartbeats are reaching the disk.
    pub is_beating: bool,
    /// How many it has sent.
    pub heartbeats: u64,
}

/// What is numbered, acknowledged, and sent again until it is.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(super) enum Item {
    /// Asks for nothing but its acknowledgement.
    Probe,
    /// Asks for an echo. Both are padded, since a link may pass small packets and drop large ones.
    Challenge,
    Echo,
    Message {
        channel: u8,
        payload: Bytes,
    },
    Call {
        channel: u8,
        id: u64,
        payload: Bytes,
    },
    Reply {
        id: u64,
        payload: Bytes,
    },
}

/// The peer sent something that no node of this version would.
#[derive(Debug, PartialEq, Eq)]
pub(super) struct Malformed;

impl From<bytes::TryGetError> for Malformed {
    fn from(_: bytes::TryGetError) -> Self {
        Self
    }
}

impl Progress {
    pub fn encode(&self, out: &mut Vec<u8>) {
        framed(out, PROGRESS, |out| {
            [self.view, self.received, self.next].into_iter().for_each(|field| out.put_u64_le(field));
            out.put_u8(self.is_beating.into());
            out.put_u64_le(self.heartbeats);
        });
    }
}

impl Item {
    /// Whether its sender takes a missing acknowledgement for a sign of trouble.
    pub fn asks_for_acknowledgement(&self) -> bool {
        matches!(self, Self::Probe | Self::Challenge | Self::Echo | Self::Call { .. })
    }

    pub fn encode(&self, out: &mut Vec<u8>) {
        match self {
            Self::Probe => framed(out, PROBE, |_| {}),
            Self::Challenge | Self::Echo => framed(out, PROBE, |out| {
                out.put_u8(if *self == Self::Echo { ECHO } else { CHALLENGE });
                out.put_bytes(0, PADDING_BYTES);
            }),
            Self::Message { channel, payload } => framed(out, MESSAGE, |out| {
                out.put_u8(*channel);
                out.put_slice(payload);
            }),
            Self::Call { channel, id, payload } => framed(out, CALL, |out| {
                out.put_u8(*channel);
                out.put_u64_le(*id);
                out.put_slice(payload);
            }),
            Self::Reply { id, payload } => framed(out, REPLY, |out| {
                out.put_u64_le(*id);
                out.put_slice(payload);
            }),
        }
    }

    pub fn payload_bytes(&self) -> usize {
        match self {
            Self::Probe | Self::Challenge | Self::Echo => 0,
            Self::Message { payload, .. } | Self::Call { payload, .. } | Self::Reply { payload, .. } => {
                payload.len()
            }
        }
    }
}

fn framed(out: &mut Vec<u8>, kind: u8, fields: impl FnOnce(&mut Vec<u8>)) {
    let start = out.len();
    out.put_u32_le(0);
    out.put_u8(kind);
    fields(out);
    let length = (out.len() - start - 4) as u32;
    out[start..start + 4].copy_from_slice(&length.to_le_bytes());
}

impl Frame {
    /// Takes the first frame off `input`, if all of it has arrived. Allocates nothing.
    pub fn take(input: &mut BytesMut) -> Result<Option<Self>, Malformed> {
        let Some(length) = input.first_chunk().map(|bytes| u32::from_le_bytes(*bytes) as usize) else {
            return Ok(None);
        };
        if length > FRAME_BYTES_MAX {
            return Err(Malformed);
        }
        if input.len() < 4 + length {
            return Ok(None);
        }
        input.advance(4);
        let mut body = input.split_to(length).freeze();
        Ok(Some(match body.try_get_u8()? {
            PROGRESS => Self::Progress(Progress {
                view: body.try_get_u64_le()?,
                received: body.try_get_u64_le()?,
                next: body.try_get_u64_le()?,
                is_beating: body.try_get_u8()? != 0,
                heartbeats: body.try_get_u64_le()?,
            }),
            PROBE => Self::Item(match body.first() {
                Some(&CHALLENGE) => Item::Challenge,
                Some(&ECHO) => Item::Echo,
                _ => Item::Probe,
            }),
            MESSAGE => Self::Item(Item::Message { channel: body.try_get_u8()?, payload: body }),
            CALL => Self::Item(Item::Call {
                channel: body.try_get_u8()?,
                id: body.try_get_u64_le()?,
                payload: body,
            }),
            REPLY => Self::Item(Item::Reply { id: body.try_get_u64_le()?, payload: body }),
            _ => return Err(Malformed),
        }))
    }
}
