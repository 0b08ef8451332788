//! Replies, and how they are laid out.

use std::time::Duration;

use allmend_env::{Bug, Instant, now, planted};
use bytes::Bytes;
use rustix::io::Errno;
use zerocopy::{Immutable, IntoBytes};

use super::abi::{Attr, NodeId, OpenOut, OutHeader, StatxOut};

/// What a request is answered with, unless that is an error.
pub enum Reply {
    /// Success, and nothing more.
    Empty,
    /// A short structure and its length, which spares an allocation.
    Small([u8; 24], usize),
    /// The bytes of a direct read whose buffer is no mapping of ours. They may reach the kernel after later replies.
    Pieces(Vec<Bytes>),
    /// Any other bytes.
    Data(Bytes),
    /// Attributes, and how long the kernel may cache them.
    Attributes(Attr, [Timeout; 1]),
    /// The same, with the time of birth.
    Statx(Box<StatxOut>, [Timeout; 1]),
    /// What a name stands for.
    Entry(Entry),
    /// The same, for a file that has been opened too.
    Created(Entry, OpenOut),
}

/// What a name stands for.
pub struct Entry {
    /// The node id and the generation, of which the kernel makes a file handle.
    identity: [u64; 2],
    /// For the dentry, and for the attributes.
    timeouts: [Timeout; 2],
    attributes: Attr,
}

/// How long the kernel may keep something: for `length`, but not past `deadline`.
#[derive(Clone, Copy, Debug)]
pub struct Timeout {
    pub length: Duration,
    pub deadline: Instant,
}

impl Timeout {
    pub const NONE: Self = Self { length: Duration::ZERO, deadline: Instant::ZERO };

    /// For what is taken back in another way. An hour does as well as for ever.
    pub const FOR_GOOD: Self =
        Self { length: Duration::from_secs(3600), deadline: Instant::from_nanos(u64::MAX) };

    /// The words that stand for `timeouts` in a reply, if they start no later than `start`.
    pub fn encode(timeouts: &[Self], start: Instant) -> ([u64; 3], usize) {
        let start = if planted(Bug::TimeoutOutlastsLease) { Instant::ZERO } else { start };
        let left = |timeout: &Self| timeout.length.min(timeout.deadline.saturating_duration_since(start));
        let pair = |first: u32, second: u32| -> u64 { zerocopy::transmute!([first, second]) };
        match (timeouts.first().map(left), timeouts.get(1).map(left)) {
            (None, _) => ([0; 3], 0),
            (Some(one), None) => ([one.as_secs(), pair(one.subsec_nanos(), 0), 0], 2),
            (Some(one), Some(two)) => {
                ([one.as_secs(), two.as_secs(), pair(one.subsec_nanos(), two.subsec_nanos())], 3)
            }
        }
    }
}

impl Entry {
    /// The dentry gets no timeout.
    pub fn new(inode: NodeId, generation: u32, (attributes, timeout): (Attr, Timeout)) -> Self {
        let dentry = if planted(Bug::NameOutlivesChange) { timeout } else { Timeout::NONE };
        Self { identity: [inode.0, generation.into()], timeouts: [dentry, timeout], attributes }
    }

    /// Says that there is no such name, which the kernel may take for true for this long.
    pub fn absent_for(timeout: Timeout) -> Self {
        Self { identity: [0, 0], timeouts: [timeout, Timeout::NONE], attributes: Attr::default() }
    }

    /// Gives the dentry this `timeout`, if there is one.
    pub fn trusted_for(self, timeout: Option<Timeout>) -> Self {
        Self { timeouts: [timeout.unwrap_or(self.timeouts[0]), self.timeouts[1]], ..self }
    }

    pub(crate) fn inode(&self) -> NodeId {
        NodeId(self.identity[0])
    }
}

impl Reply {
    pub fn small<T: IntoBytes + Immutable>(value: T) -> Self {
        let mut bytes = [0; 24];
        bytes[..size_of::<T>()].copy_from_slice(value.as_bytes());
        Self::Small(bytes, size_of::<T>())
    }

    /// Takes its timeouts away.
    pub fn grant_nothing(&mut self) {
        match self {
            Self::Attributes(_, timeouts) | Self::Statx(_, timeouts) => timeouts.fill(Timeout::NONE),
            Self::Entry(entry) | Self::Created(entry, _) => entry.timeouts.fill(Timeout::NONE),
            _ => {}
        }
    }

    /// What comes before the timeouts, the timeouts, and the two parts that follow them. It leaves out [`Self::Pieces`].
    pub fn parts(&self) -> (&[u8], &[Timeout], [&[u8]; 2]) {
        match self {
            Self::Empty | Self::Pieces(_) => (&[], &[], [&[], &[]]),
            Self::Small(bytes, len) => (&bytes[..*len], &[], [&[], &[]]),
            Self::Data(data) => (data, &[], [&[], &[]]),
            Self::Attributes(attributes, timeout) => (&[], timeout, [attributes.as_bytes(), &[]]),
            Self::Statx(attributes, timeout) => (&[], timeout, [attributes.as_bytes(), &[]]),
            Self::Entry(it) => (it.identity.as_bytes(), &it.timeouts, [it.attributes.as_bytes(), &[]]),
            Self::Created(it, opened) => {
                (it.identity.as_bytes(), &it.timeouts, [it.attributes.as_bytes(), opened.as_bytes()])
            }
        }
    }

    /// The whole message that answers request `unique` now, for a kernel that takes it without delay.
    pub fn to_bytes(unique: u64, reply: &Result<Self, Errno>) -> Vec<u8> {
        let (head, timeouts, [first, second]) = reply.as_ref().unwrap_or(&Self::Empty).parts();
        let (words, count) = Timeout::encode(timeouts, now());
        let body = match reply {
            Ok(Self::Pieces(pieces)) => pieces.concat(),
            _ => [head, words[..count].as_bytes(), first, second].concat(),
        };
        let error = reply.as_ref().err().map_or(0, |errno| -errno.raw_os_error());
        [OutHeader::before(body.len(), error, unique).as_bytes(), &body].concat()
    }
}
