//! Replies, and how they are laid out.

use std::ops::Range;
use std::time::Duration;

use allmend_env::Instant;
use bytes::Bytes;
use zerocopy::{Immutable, IntoBytes};

use super::abi::{Attr, InodeId, OpenOut, StatxOut};

/// What a request is answered with, unless that is an error.
pub enum Reply {
    /// Success, and nothing more.
    Empty,
    /// A short structure and its length, which spares an allocation.
    Small([u8; 24], usize),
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
    /// Names, some of which come with what they stand for.
    Listing(Box<Listing>),
}

/// The reply to a `READDIRPLUS`. All of its entries have the same timeouts.
pub struct Listing {
    bytes: Vec<u8>,
    /// Where each entry begins in `bytes`.
    entries: Vec<usize>,
    timeouts: [Timeout; 2],
}

/// What a name stands for.
pub struct Entry {
    /// The node id and its generation, which together are a file handle.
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

    /// The words that stand for `timeouts` in a reply, if they start no later than `start`, and `late` by so much.
    pub fn encode(timeouts: &[Self], start: Instant, late: Duration) -> ([u64; 3], usize) {
        let left = |timeout: &Self| timeout.length.saturating_sub(late).min(timeout.deadline - start);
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
    pub fn new(
        inode: InodeId,
        generation: u32,
        dentry: Timeout,
        (attributes, timeout): (Attr, Timeout),
    ) -> Self {
        Self { identity: [inode.0, generation.into()], timeouts: [dentry, timeout], attributes }
    }

    pub(crate) fn inode(&self) -> InodeId {
        InodeId(self.identity[0])
    }
}

impl Listing {
    /// Each entry takes two of the 1,024 parts that one `writev` may have.
    const ENTRIES_MAX: usize = 500;
    /// What precedes each name, whether it has an entry or not.
    pub const ENTRY_BYTES: usize = Self::TIMEOUTS.end + size_of::<Attr>();
    const TIMEOUTS: Range<usize> = 16..40;

    pub(crate) fn with_capacity(bytes: usize) -> Self {
        Self { bytes: Vec::with_capacity(bytes), entries: Vec::new(), timeouts: [Timeout::NONE; 2] }
    }

    pub(crate) fn has_room_for_entry(&self) -> bool {
        self.entries.len() < Self::ENTRIES_MAX
    }

    /// Adds the bytes of one `dirent`, after its `entry` if it has one.
    pub(crate) fn push(&mut self, entry: Option<Entry>, dirent: &[u8]) {
        let start = self.bytes.len();
        self.bytes.resize(start + Self::ENTRY_BYTES, 0);
        if let Some(entry) = entry {
            self.bytes[start..][..Self::TIMEOUTS.start].copy_from_slice(entry.identity.as_bytes());
            self.bytes[start..][Self::TIMEOUTS.end..].copy_from_slice(entry.attributes.as_bytes());
            for (all, own) in self.timeouts.iter_mut().zip(entry.timeouts) {
                let shortest =
                    Timeout { length: all.length.min(own.length), deadline: all.deadline.min(own.deadline) };
                *all = if self.entries.is_empty() { own } else { shortest };
            }
            self.entries.push(start);
        }
        self.bytes.extend_from_slice(dirent);
    }

    /// The bytes of each entry, without its timeouts.
    pub fn entries(&self) -> impl Iterator<Item = &[u8]> {
        self.entries.iter().map(|start| &self.bytes[*start..][..Self::ENTRY_BYTES])
    }

    /// The reply in parts, between each two of which go the timeouts.
    fn parts(&self) -> impl Iterator<Item = &[u8]> {
        let starts = [0].into_iter().chain(self.entries.iter().map(|entry| entry + Self::TIMEOUTS.end));
        let ends = self.entries.iter().map(|entry| entry + Self::TIMEOUTS.start).chain([self.bytes.len()]);
        starts.zip(ends).map(|(start, end)| &self.bytes[start..end])
    }
}

impl Reply {
    pub fn small<T: IntoBytes + Immutable>(value: T) -> Self {
        let mut bytes = [0; 24];
        bytes[..size_of::<T>()].copy_from_slice(value.as_bytes());
        Self::Small(bytes, size_of::<T>())
    }

    /// Gives `put` the reply's bytes in order. `None` is each place for the words of its [`Reply::timeouts`].
    pub fn lay_out<'a>(&'a self, mut put: impl FnMut(Option<&'a [u8]>)) {
        let Self::Listing(listing) = self else {
            let (head, _, [first, second]) = self.parts();
            return [Some(head), None, Some(first), Some(second)].into_iter().for_each(put);
        };
        listing.parts().flat_map(|part| [None, Some(part)]).skip(1).for_each(&mut put);
    }

    /// What it lets the kernel keep.
    pub fn timeouts(&self) -> &[Timeout] {
        self.parts().1
    }

    /// What comes before the timeouts, the timeouts, and the two parts that follow them.
    fn parts(&self) -> (&[u8], &[Timeout], [&[u8]; 2]) {
        match self {
            Self::Empty => (&[], &[], [&[], &[]]),
            Self::Small(bytes, len) => (&bytes[..*len], &[], [&[], &[]]),
            Self::Listing(listing) => (&[], &listing.timeouts, [&[], &[]]),
            Self::Data(data) => (data, &[], [&[], &[]]),
            Self::Attributes(attributes, timeout) => (&[], timeout, [attributes.as_bytes(), &[]]),
            Self::Statx(attributes, timeout) => (&[], timeout, [attributes.as_bytes(), &[]]),
            Self::Entry(it) => (it.identity.as_bytes(), &it.timeouts, [it.attributes.as_bytes(), &[]]),
            Self::Created(it, opened) => {
                (it.identity.as_bytes(), &it.timeouts, [it.attributes.as_bytes(), opened.as_bytes()])
            }
        }
    }
}
