//! The names of things: blocks, slots, incarnations, files and lock owners.

use std::fmt;

use serde::{Deserialize, Serialize};
use zerocopy::little_endian::{U32, U64};
use zerocopy::{FromBytes, Immutable, IntoBytes, KnownLayout, Unaligned};

use crate::BLOCK_BYTES;

/// A block's number, counted from the start of the disk.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct BlockAddr(pub u64);

impl BlockAddr {
    /// Where the block starts, in bytes.
    pub fn offset(self) -> u64 {
        self.0.saturating_mul(BLOCK_BYTES as u64)
    }
}

impl std::ops::Add<u64> for BlockAddr {
    type Output = Self;

    fn add(self, blocks: u64) -> Self {
        Self(self.0.saturating_add(blocks))
    }
}

impl fmt::Display for BlockAddr {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(f)
    }
}

/// A run of consecutive blocks.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Extent {
    /// The first block.
    pub start: BlockAddr,
    /// How many blocks.
    pub blocks: u64,
}

impl Extent {
    /// The blocks from `start` up to, and without, `end`.
    pub fn between(start: BlockAddr, end: BlockAddr) -> Self {
        Self { start, blocks: end.0.saturating_sub(start.0) }
    }

    /// The first block past the extent.
    pub fn end(self) -> BlockAddr {
        self.start + self.blocks
    }

    /// Whether all of `other` lies within this extent.
    pub fn contains(self, other: Self) -> bool {
        self.start <= other.start && other.end() <= self.end()
    }

    /// The blocks that lie in both extents, which may be none.
    pub fn intersect(self, other: Self) -> Self {
        Self::between(self.start.max(other.start), self.end().min(other.end()))
    }
}

impl From<BlockAddr> for Extent {
    fn from(start: BlockAddr) -> Self {
        Self { start, blocks: 1 }
    }
}

/// The number of a slot: a journal, a ledger and the sectors that say who uses them.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Slot(pub u16);

impl fmt::Display for Slot {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(f)
    }
}

/// One incarnation: one mount, from claiming its slot until the slot is free again. Never reused.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct NodeId {
    /// The slot that it claimed.
    pub slot: Slot,
    /// The slot's recovery generation at the time.
    pub generation: u32,
}

impl fmt::Display for NodeId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}.{}", self.slot, self.generation)
    }
}

/// The number of an allocation group.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct GroupId(pub u32);

/// Drawn by `mkfs`, so that nothing left on the disk by an earlier volume passes for this one's.
#[derive(
    Clone,
    Copy,
    Debug,
    PartialEq,
    Eq,
    Hash,
    Serialize,
    Deserialize,
    FromBytes,
    IntoBytes,
    Immutable,
    KnownLayout,
    Unaligned,
)]
#[repr(transparent)]
pub struct VolumeId(pub [u8; 16]);

impl fmt::Display for VolumeId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:032x}", u128::from_be_bytes(self.0))
    }
}

/// A file: where its inode is, and which of the inodes that have lived there it is.
///
/// It names the node that created the file. That node holds the file's lock from the start without
/// asking anyone, which is safe because no earlier file can have had the same id.
#[derive(
    Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, FromBytes, IntoBytes, Immutable, KnownLayout, Unaligned,
)]
#[repr(C)]
pub struct FileId {
    slot_and_block: U64,
    generation: U32,
    serial: U32,
}

impl FileId {
    const BLOCK_BITS: u32 = 48;

    /// Stands for the creator of a file that no node made. It is in every volume's root, so it cannot follow
    /// [`SLOTS_MAX`](crate::SLOTS_MAX). No node has it, since every slot starts at generation 1.
    const NO_CREATOR: NodeId = NodeId { slot: Slot(1024), generation: 0 };

    /// The id of a file made by `creator`, with its inode at `block`.
    pub fn new(block: BlockAddr, creator: NodeId, serial: u32) -> Self {
        Self {
            slot_and_block: (u64::from(creator.slot.0) << Self::BLOCK_BITS | block.0).into(),
            generation: creator.generation.into(),
            serial: serial.into(),
        }
    }

    /// The id of a file made while nothing was mounted: by `mkfs` or by `fsck`.
    pub fn offline(block: BlockAddr) -> Self {
        Self::new(block, Self::NO_CREATOR, 0)
    }

    /// The inode's block. Its number is the file's inode number.
    pub fn block(self) -> BlockAddr {
        BlockAddr(self.slot_and_block.get() & ((1 << Self::BLOCK_BITS) - 1))
    }

    /// The node that made the file, if a node did.
    pub fn creator(self) -> Option<NodeId> {
        let slot = (self.slot_and_block.get() >> Self::BLOCK_BITS) as u16;
        let node = NodeId { slot: Slot(slot), generation: self.generation.get() };
        (slot < crate::SLOTS_MAX && node != Self::NO_CREATOR).then_some(node)
    }

    /// Tells apart the files of one creator.
    pub fn serial(self) -> u32 {
        self.serial.get()
    }

    /// Whether this is the id of a directory, which has an even serial. The order of locks needs to know
    /// that from the id alone.
    pub fn is_directory(self) -> bool {
        self.serial().is_multiple_of(2)
    }
}

impl fmt::Display for FileId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.block().fmt(f)
    }
}

impl fmt::Debug for FileId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self.creator() {
            Some(creator) => write!(f, "{}({creator}#{})", self.block(), self.serial()),
            None => write!(f, "{}", self.block()),
        }
    }
}

impl Serialize for FileId {
    fn serialize<S: serde::Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        Owner::from(*self).0.serialize(serializer)
    }
}

impl<'de> Deserialize<'de> for FileId {
    fn deserialize<D: serde::Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        <[u8; 16]>::deserialize(deserializer).map(|bytes| Owner(bytes).as_file())
    }
}

/// The file, group or ledger whose lock covers a block. No block is ever under two.
#[derive(
    Clone,
    Copy,
    Debug,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    Hash,
    FromBytes,
    IntoBytes,
    Immutable,
    KnownLayout,
    Unaligned,
)]
#[repr(transparent)]
pub struct Owner(pub [u8; 16]);

impl Owner {
    /// The owner for a group or a ledger. It has the form of a file's id with its inode at block 0, which
    /// no file has.
    fn special(class: u8, number: u32) -> Self {
        Self((u128::from(class) << 96 | u128::from(number) << 64).to_le_bytes())
    }

    /// The owner read as a file, which it is for inodes and tree nodes.
    pub fn as_file(self) -> FileId {
        zerocopy::transmute!(self.0)
    }
}

impl From<FileId> for Owner {
    fn from(file: FileId) -> Self {
        Self(zerocopy::transmute!(file))
    }
}

impl From<GroupId> for Owner {
    fn from(group: GroupId) -> Self {
        Self::special(1, group.0)
    }
}

impl From<Slot> for Owner {
    fn from(slot: Slot) -> Self {
        Self::special(2, slot.0.into())
    }
}
