//! All that nodes say to each other about locks.
//!
//! Any message may be repeated, be lost with a keeper, or arrive several views late. Tickets and
//! epochs make each of them a statement that stays true however late it is heard.

use allmend_format::NodeId;
use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::key::{Key, Level, Mode};
use crate::placement::{Keepers, Partition, Placement};

/// Numbers a node's requests, in rising order. A node accepts a grant only for a ticket still open.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct Ticket(pub u64);

impl Ticket {
    /// The ticket under which a key's creator holds it.
    pub(crate) const BIRTH: Self = Self(0);
}

/// Names one term of one set of keepers of a partition.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(from = "u128", into = "u128")]
pub(crate) struct Epoch {
    /// The number of the view in which it began.
    pub view: u64,
    /// Zero if its keepers are that view's own (see `route`).
    pub detour: u32,
}

/// Without a detour it travels as the bare number of its view.
impl From<Epoch> for u128 {
    fn from(epoch: Epoch) -> Self {
        Self::from(epoch.detour) << 64 | Self::from(epoch.view)
    }
}

impl From<u128> for Epoch {
    fn from(bits: u128) -> Self {
        Self { view: bits as u64, detour: (bits >> 64) as u32 }
    }
}

/// How badly a lock is wanted.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) enum Urge {
    /// Only if nobody is using it.
    IfIdle,
    /// Unless its holder has marked it sticky. The holder's name will then do.
    UnlessSticky,
    /// Whatever it takes.
    Always,
}

/// What travels in batches, in order, without a reply.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) enum Message {
    /// From a holder to the first keeper of the key.
    ToKeeper(Key, ToKeeper),
    /// From the keepers of that epoch.
    ToHolder(Key, Epoch, ToHolder),
    /// From each keeper to the next.
    Change(Key, Epoch, Change),
    /// To the first keeper: the sender has no more use for that epoch, or has a sealed copy of it.
    Outdated(Partition, Epoch),
    /// The disk records that epoch, so earlier copies can go.
    Retire(Partition, Epoch),
    /// To the first keeper: the sender's releases may have gone astray.
    Recheck(Partition),
    /// The sender knows of this detour.
    Detour(Partition, Epoch),
}

/// What a holder, or a node that wants to be one, tells the first keeper.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) enum ToKeeper {
    Request(Request),
    /// Of all that was or will be granted for tickets up to this one, the sender keeps at most `level`.
    /// The value counts only in the epoch whose recall it answers.
    Release {
        ticket: Ticket,
        level: Level,
        value: Option<(Epoch, Bytes)>,
    },
    /// Declines a recall that was made with [`Urge::IfIdle`].
    Busy,
    /// With `true`, declines a recall that that epoch made with [`Urge::UnlessSticky`]. With `false`, says
    /// that the lock is sticky no longer.
    Sticky(Epoch, bool),
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Request {
    pub ticket: Ticket,
    pub mode: Mode,
    pub urge: Urge,
}

/// What the keepers tell such a node.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) enum ToHolder {
    /// From the last keeper, so all of them know it. If others wait already, it carries its own recall.
    Grant(Ticket, Grant, Option<Recall>),
    /// Asks for what the table lists under this ticket.
    Recall(Ticket, Recall),
    /// The request is over. Names the holder if that is sticky.
    Refuse(Ticket, Option<NodeId>),
    /// The request still stands.
    Waiting(Ticket, Obstacle),
    /// The table lists this much for the node, which is to send a release if it has less.
    Audit(Ticket, Level),
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Grant {
    pub mode: Mode,
    /// For a writer, whether another node may have the key pinned. For a reader, whether that may have been so under a writer
    /// that has died (`lingering::may_have_had_writer`). Older keepers tell every reader yes.
    pub pinned_elsewhere: bool,
    /// The nodes whose shared locks an exclusive grant has passed, because their leases were void.
    pub void_readers: Vec<NodeId>,
    pub value: Option<Bytes>,
}

/// A demand to give a lock up, wholly or in part.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Recall {
    /// The most that the holder may keep.
    pub keep: Level,
    pub urge: Urge,
}

/// What a request waits for.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Obstacle {
    pub node: Option<NodeId>,
    /// That node is suspected or dead, so the wait may last as long as a recovery.
    pub stalled: bool,
}

/// A change to the table.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) enum Change {
    Set(NodeId, Ticket, Level),
    Grant(Grant, Vec<Grantee>),
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Grantee {
    pub node: NodeId,
    pub ticket: Ticket,
    pub recall: Option<Recall>,
}

/// What is asked with a reply. Tables travel encoded, so that they can be passed on as they are.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) enum Call {
    /// Accept no more changes in that epoch, and send the table.
    Seal(Partition, Epoch),
    /// Keep this table.
    Install(Partition, Epoch, Keepers, Bytes),
    /// For each partition: accept no more grants from before that epoch, and send a table of what you hold.
    Report(Vec<(Partition, Epoch)>),
    /// Who but the caller may have this key pinned?
    Pins(Key),
    /// Do you have this key pinned?
    HasPin(Key),
    /// Have every member report on this partition, and send the whole table.
    Census(Partition, Epoch),
    /// Do you still have a void lock on this key? If so, downconvert it now.
    IsVoid(Key),
    /// Do you have a pin on this key? To hold its lock does not count.
    IsInUse(Key),
    /// Which lingering nodes may have had this key pinned? None lingers on a volume where a member could not answer.
    LingeringPins(Key),
    /// Are you there?
    Present,
    /// Which epoch's copy have you in use?
    InUse(Partition),
    /// Which member, if any, has been granted this key exclusively? To hold it by birth does not count.
    Writer(Key),
    /// Which node has last given it up after such a grant, if you remember?
    LastWriter(Key),
    /// This request has waited for one silent reader after another. Let nobody pass it any more.
    Overdue(Key, Ticket),
}

/// The answer to a [`Call`].
#[derive(Debug, Serialize, Deserialize)]
pub(crate) enum Reply {
    Unable,
    Installed,
    Table(Bytes),
    Pins(Epoch, Vec<NodeId>),
    HasPin(bool),
    Tables(Vec<Bytes>),
    IsVoid(bool),
    Present,
    InUse(Epoch),
}

impl Message {
    pub(crate) fn is_request(&self) -> bool {
        matches!(self, Self::ToKeeper(_, ToKeeper::Request(_)))
    }

    /// The partition that it is about.
    pub(crate) fn partition(&self, placement: &Placement) -> Partition {
        match *self {
            Self::ToKeeper(key, _) | Self::ToHolder(key, ..) | Self::Change(key, ..) => {
                placement.partition_of(key)
            }
            Self::Outdated(it, _) | Self::Retire(it, _) | Self::Recheck(it) | Self::Detour(it, _) => it,
        }
    }

    /// The name under which it is counted.
    pub(crate) fn kind(&self) -> &'static str {
        match self {
            Self::ToKeeper(_, ToKeeper::Request(_)) => "request",
            Self::ToKeeper(_, ToKeeper::Release { .. }) => "release",
            Self::ToKeeper(_, ToKeeper::Busy) => "busy",
            Self::ToKeeper(_, ToKeeper::Sticky(..)) => "sticky",
            Self::ToHolder(.., ToHolder::Grant(..)) => "grant",
            Self::ToHolder(.., ToHolder::Recall(..)) => "recall",
            Self::ToHolder(.., ToHolder::Refuse(..)) => "refuse",
            Self::ToHolder(.., ToHolder::Waiting(..)) => "waiting",
            Self::ToHolder(.., ToHolder::Audit(..)) => "audit",
            Self::Change(.., Change::Set(..)) => "copy_release",
            Self::Change(.., Change::Grant(..)) => "copy_grant",
            Self::Outdated(..) => "outdated",
            Self::Retire(..) => "retire",
            Self::Recheck(_) => "recheck",
            Self::Detour(..) => "detour",
        }
    }
}

impl Call {
    /// The name under which it is counted.
    pub(crate) fn kind(&self) -> &'static str {
        match self {
            Self::Seal(..) => "seal",
            Self::Install(..) => "install",
            Self::Report(..) => "report",
            Self::IsVoid(_) => "is_void",
            Self::Census(..) => "census",
            Self::Overdue(..) => "overdue",
            Self::Present => "roll_call",
            Self::InUse(_) | Self::Writer(_) | Self::LastWriter(_) => "pins",
            Self::Pins(_) | Self::HasPin(_) | Self::IsInUse(_) | Self::LingeringPins(_) => "pins",
        }
    }
}

/// Appends `item` to a batch.
pub(crate) fn append(batch: &mut Vec<u8>, item: &impl Serialize) {
    postcard::to_io(item, batch).expect("a vector takes any number of bytes");
}

pub(crate) fn encode(item: &impl Serialize) -> Bytes {
    let mut bytes = Vec::new();
    append(&mut bytes, item);
    bytes.into()
}

/// The items of a batch, ending with an error at the first that is malformed.
pub(crate) fn decode_all<'a, T: Deserialize<'a>>(
    mut batch: &'a [u8],
) -> impl Iterator<Item = postcard::Result<T>> {
    std::iter::from_fn(move || {
        let rest = std::mem::take(&mut batch);
        (!rest.is_empty()).then(|| {
            let (item, rest) = postcard::take_from_bytes(rest)?;
            batch = rest;
            Ok(item)
        })
    })
}
