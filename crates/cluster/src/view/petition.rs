//! A change of the view that any member may make for another, however late.

use allmend_format::view::{Roster, State};
use allmend_format::{NodeId, Slot};
use bytes::{Buf, BufMut, Bytes};

/// Each is either harmless, or states something that stays true.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Petition {
    /// The node seems silent, or has been fenced.
    Distrust(NodeId),
    /// It is fenced and its lease is out. If it lingers, the view says so already.
    Expire(NodeId),
    /// Its slot has been freed.
    Remove(NodeId),
    /// It has begun to leave.
    Relieve(NodeId),
    /// It is gone, and need be retained no longer.
    Release(NodeId),
}

impl Petition {
    pub fn apply(self, roster: &mut Roster) {
        match self {
            Self::Distrust(node) => roster.distrust(node),
            Self::Expire(node) => {
                roster.shift(node, &[&State::EVICTABLE[..], &[State::Evicted]].concat(), State::Expired)
            }
            Self::Remove(node) => roster.remove(node),
            Self::Relieve(node) => roster.shift(node, &[State::Active], State::Leaving),
            Self::Release(node) => roster.release(node),
        }
    }

    pub fn is_granted(self, roster: &Roster) -> bool {
        match self {
            Self::Distrust(node) => !roster.trusts(node),
            Self::Expire(node) => roster.is_over(node) || roster.state(node) == Some(State::Absent),
            Self::Remove(node) => roster.state(node).is_none(),
            Self::Relieve(node) => roster.state(node) != Some(State::Active),
            Self::Release(node) => !roster.retained().any(|it| it == node),
        }
    }

    pub fn encode(petitions: &[Self]) -> Bytes {
        let mut bytes = Vec::new();
        for petition in petitions {
            let (kind, node) = match *petition {
                Self::Distrust(node) => (0, node),
                Self::Expire(node) => (1, node),
                Self::Remove(node) => (2, node),
                Self::Relieve(node) => (3, node),
                Self::Release(node) => (4, node),
            };
            bytes.put_u8(kind);
            bytes.put_u16_le(node.slot.0);
            bytes.put_u32_le(node.generation);
        }
        bytes.into()
    }

    /// Takes the next one off `bytes`.
    pub fn decode(bytes: &mut Bytes) -> Option<Self> {
        let kind = [Self::Distrust, Self::Expire, Self::Remove, Self::Relieve, Self::Release]
            .get(usize::from(bytes.try_get_u8().ok()?))?;
        Some(kind(NodeId {
            slot: Slot(bytes.try_get_u16_le().ok()?),
            generation: bytes.try_get_u32_le().ok()?,
        }))
    }
}
