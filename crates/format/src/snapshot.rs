//! What snapshots keep on the disk.
//!
//! Time is cut into *epochs*, and the view says which is the current one. A snapshot is named by an odd epoch, and has every
//! change up to the end of that. Each inode, tree node and written mapping says in which epoch it was *born*. So it is in
//! the snapshots from then until the epoch in which its file drops it, and in no others.
//!
//! | What | Where |
//! |---|---|
//! | The snapshots, and each slot's deadlist | The *catalogue*, a nameless file to which the root points. |
//! | An inode as it was | A *copy*. The inode points to its newest one, and each to the one before. |
//! | What is left of a deleted file that has copies | A *stub*: a copy with nothing in it, in the inode's block. |
//! | The blocks that only snapshots have, copies included | A *deadlist*, which is a nameless file too. |

use std::fmt;
use std::ops::RangeInclusive;

use serde::{Deserialize, Serialize};
use zerocopy::little_endian::{U32, U64};
use zerocopy::{FromBytes, Immutable, IntoBytes, KnownLayout, Unaligned};

use crate::inode::{Flag, Inode, Time};
use crate::item::CONTENT;
use crate::node::VALUE_BYTES_MAX;
use crate::{Block, BlockAddr, BlockKind, Damage, Extent, FileId, Slot, Superblock};

/// The longest name of a snapshot.
pub const NAME_BYTES_MAX: usize = 128;
/// The largest volume that can have snapshots: 1 PiB. The next bit of a block's number marks their files for the kernel.
pub const VOLUME_BLOCKS_MAX: u64 = 1 << 38;

/// The key of the catalogue's item that has an epoch which the view has reached.
const EPOCH_KEY: u64 = 0;
const FIRST_DEADLIST_KEY: u64 = 1 << 16;
const FIRST_SNAPSHOT_KEY: u64 = 1 << 32;
/// The keys of a deadlist's items. No block dies in epoch 0.
pub const DEATHS: RangeInclusive<u64> = 1 << Epoch::SHIFT..=*CONTENT.end();

/// A stretch of the volume's history. A volume that has never had a snapshot is in epoch 0.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Epoch(pub u32);

impl Epoch {
    /// The last one.
    pub const MAX: Self = Self((1 << 23) - 2);
    /// Where it lies in a block's version, and in the key of a [`Death`].
    const SHIFT: u32 = 39;

    /// In which a block with this `version` was born.
    pub fn of_version(version: u64) -> Self {
        Self((version >> Self::SHIFT) as u32)
    }

    /// The same `count` of changes as a version, or of items as a key, in this epoch.
    pub fn stamp(self, count: u64) -> u64 {
        u64::from(self.0) << Self::SHIFT | (count % (1 << Self::SHIFT))
    }

    /// The one that follows.
    pub fn next(self) -> Self {
        Self(self.0 + 1)
    }

    /// Whether a snapshot may be named by it. Such an epoch lasts only while that is being taken.
    pub fn is_odd(self) -> bool {
        self.0 % 2 == 1
    }
}

impl fmt::Display for Epoch {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(f)
    }
}

/// A snapshot, as the catalogue has it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Snapshot {
    /// The last epoch that it has. No other snapshot ever gets it.
    pub epoch: Epoch,
    /// What users call it.
    pub name: String,
    /// When it was begun, in seconds since 1970.
    pub taken: i64,
    /// False until every member has left its epoch.
    pub is_ready: bool,
    /// Whether it may not be deleted.
    pub is_held: bool,
}

impl Snapshot {
    /// Whether a snapshot may be called `name`.
    pub fn is_name(name: &str) -> bool {
        (1..=NAME_BYTES_MAX).contains(&name.len())
            && !matches!(name, "." | "..")
            && !name.chars().any(|it| it == '/' || it.is_control())
    }

    /// When it was begun.
    pub fn time(&self) -> Time {
        Time::new(self.taken, 0)
    }
}

/// Blocks that a file has dropped, and that snapshots may have.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Dead {
    /// Where they are.
    pub extent: Extent,
    /// The first epoch that had them.
    pub born: Epoch,
    /// What they hold.
    pub kind: DeadKind,
}

/// What [`Dead`] blocks hold.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum DeadKind {
    /// A file's bytes.
    Data = 1,
    /// A node of its tree.
    Node = 2,
    /// A copy of its inode.
    Copy = 3,
}

#[derive(FromBytes, IntoBytes, Immutable, KnownLayout, Unaligned)]
#[repr(C)]
struct RawDead {
    start_and_birth: U64,
    blocks: U32,
    kind: u8,
}

/// What one file has dropped in one transaction, or a part of that.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Death {
    /// The first epoch that lacks the blocks.
    pub epoch: Epoch,
    /// Tells it from the deadlist's other items.
    pub serial: u64,
    /// Whose they were.
    pub file: FileId,
    /// At least one, and at most [`Death::DEAD_MAX`].
    pub dead: Vec<Dead>,
}

impl Death {
    /// How many extents one item can list.
    pub const DEAD_MAX: usize = (VALUE_BYTES_MAX - size_of::<FileId>()) / size_of::<RawDead>();

    /// The epochs of the snapshots that have `dead`.
    pub fn span(&self, dead: &Dead) -> RangeInclusive<Epoch> {
        dead.born..=Epoch(self.epoch.0 - 1)
    }

    /// How many blocks it lists.
    pub fn blocks(&self) -> u64 {
        self.dead.iter().map(|dead| dead.extent.blocks).sum()
    }

    /// The item's key.
    pub fn key(&self) -> u64 {
        self.epoch.stamp(self.serial)
    }

    /// The item's value.
    pub fn encode(&self) -> Vec<u8> {
        let raw = |dead: &Dead| RawDead {
            start_and_birth: with_birth(dead.extent.start, dead.born).into(),
            blocks: u32::try_from(dead.extent.blocks).expect("no extent is larger than a group").into(),
            kind: dead.kind as u8,
        };
        [self.file.as_bytes(), Vec::from_iter(self.dead.iter().map(raw)).as_bytes()].concat()
    }

    fn decode(key: u64, value: &[u8], superblock: &Superblock) -> Option<Self> {
        let (epoch, (file, rest)) = (Epoch::of_version(key), FileId::read_from_prefix(value).ok()?);
        let decode = |raw: &RawDead| {
            let (start, born) = split_birth(raw.start_and_birth.get());
            let extent = Extent { start, blocks: raw.blocks.get().into() };
            let kinds = [DeadKind::Data, DeadKind::Node, DeadKind::Copy];
            let kind = kinds.into_iter().find(|kind| *kind as u8 == raw.kind)?;
            let is_sound = born < epoch && (kind == DeadKind::Data || extent.blocks == 1);
            superblock.group_of(extent).filter(|_| is_sound).map(|_| Dead { extent, born, kind })
        };
        let dead: Vec<_> =
            <[RawDead]>::ref_from_bytes(rest).ok()?.iter().map(decode).collect::<Option<_>>()?;
        let is_sound = !dead.is_empty() && (file == superblock.root() || has_place(file, superblock));
        is_sound.then(|| Self { epoch, serial: key - epoch.stamp(0), file, dead })
    }
}

/// An item of the catalogue or of a deadlist.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Item {
    /// An epoch that the view has reached. A view that a repair has made anew is brought back to it.
    Epoch(Epoch),
    /// The deadlist of a slot.
    Deadlist(Slot, FileId),
    /// A snapshot.
    Snapshot(Snapshot),
    /// What a deadlist is made of.
    Death(Death),
}

impl Item {
    /// Its key.
    pub fn key(&self) -> u64 {
        match self {
            Self::Epoch(_) => EPOCH_KEY,
            Self::Deadlist(slot, _) => FIRST_DEADLIST_KEY + u64::from(slot.0),
            Self::Snapshot(snapshot) => FIRST_SNAPSHOT_KEY + u64::from(snapshot.epoch.0),
            Self::Death(death) => death.key(),
        }
    }

    /// Its value, whose length does not depend on an epoch or a flag.
    pub fn encode(&self) -> Vec<u8> {
        match self {
            Self::Epoch(epoch) => epoch.0.to_le_bytes().into(),
            Self::Deadlist(_, file) => file.as_bytes().into(),
            Self::Snapshot(it) => {
                let flags = u8::from(it.is_ready) | u8::from(it.is_held) << 1;
                [&it.taken.to_le_bytes()[..], &[flags], it.name.as_bytes()].concat()
            }
            Self::Death(death) => death.encode(),
        }
    }

    /// Reads an item.
    pub fn decode(key: u64, value: &[u8], superblock: &Superblock) -> Result<Self, Damage> {
        let sound_epoch = |number: u64| u32::try_from(number).ok().map(Epoch).filter(|it| *it <= Epoch::MAX);
        let decode = || match key {
            EPOCH_KEY => sound_epoch(u32::from_le_bytes(value.try_into().ok()?).into()).map(Self::Epoch),
            _ if DEATHS.contains(&key) => Death::decode(key, value, superblock).map(Self::Death),
            FIRST_SNAPSHOT_KEY.. => {
                let epoch = sound_epoch(key - FIRST_SNAPSHOT_KEY).filter(|epoch| epoch.is_odd())?;
                let (taken, rest) = value.split_first_chunk()?;
                let (flags, name) = rest.split_first()?;
                let name = str::from_utf8(name).ok().filter(|name| Snapshot::is_name(name))?.to_owned();
                let (taken, is_ready, is_held) = (i64::from_le_bytes(*taken), flags & 1 != 0, flags & 2 != 0);
                Some(Self::Snapshot(Snapshot { epoch, name, taken, is_ready, is_held }))
            }
            _ => {
                let slot = Slot(key.checked_sub(FIRST_DEADLIST_KEY)?.try_into().ok()?);
                let file = FileId::read_from_bytes(value).ok()?;
                (has_place(file, superblock) && !file.is_directory()).then_some(Self::Deadlist(slot, file))
            }
        };
        decode().ok_or(Damage::Malformed("it holds an impossible record of snapshots"))
    }
}

fn has_place(file: FileId, superblock: &Superblock) -> bool {
    superblock.group_of(file.block().into()).is_some()
}

const ADDR_BYTES: usize = 5;

/// One word for a block and for the epoch in which it was born.
pub(crate) fn with_birth(block: BlockAddr, born: Epoch) -> u64 {
    block.0 | u64::from(born.0) << (8 * ADDR_BYTES)
}

/// Undoes [`with_birth`].
pub(crate) fn split_birth(word: u64) -> (BlockAddr, Epoch) {
    (BlockAddr(word % (1 << (8 * ADDR_BYTES))), Epoch((word >> (8 * ADDR_BYTES)) as u32))
}

impl Inode {
    /// The newest copy of this inode, or of this copy.
    pub fn previous(&self) -> Option<BlockAddr> {
        let mut word = [0; 8];
        word[..ADDR_BYTES].copy_from_slice(&self.previous);
        Some(BlockAddr(u64::from_le_bytes(word))).filter(|addr| addr.0 != 0)
    }

    /// Sets that.
    pub fn set_previous(&mut self, copy: Option<BlockAddr>) {
        self.previous.copy_from_slice(&copy.map_or(0, |addr| addr.0).to_le_bytes()[..ADDR_BYTES]);
    }

    /// For the root, the catalogue.
    pub fn catalogue(&self) -> Option<FileId> {
        let (block, rest) = self.catalogue.split_at(ADDR_BYTES);
        FileId::read_from_bytes(&[block, &[0], rest].concat()).ok().filter(|file| file.block().0 != 0)
    }

    /// Sets that. The byte that is left out is zero in every id.
    pub fn set_catalogue(&mut self, file: Option<FileId>) {
        let mut bytes = file.map_or(vec![0; size_of::<FileId>()], |file| file.as_bytes().to_vec());
        bytes.remove(ADDR_BYTES);
        self.catalogue.copy_from_slice(&bytes);
    }
}

impl Block {
    /// The epoch in which this inode, copy or tree node got the state that it has.
    pub fn born(&self) -> Epoch {
        Epoch::of_version(self.version())
    }

    /// Whether a snapshot could tell this inode from the `other` version of it.
    pub fn looks_like(&self, other: &Self) -> bool {
        let shown = |it: &Inode| {
            let flags =
                [Flag::Inline, Flag::Sparse, Flag::PreparedLink, Flag::Moving].map(|flag| it.has(flag));
            (
                [it.mode, it.uid, it.gid, it.links, it.device],
                [it.size, it.blocks, it.prepared_key, it.fallback_key],
                [it.accessed, it.modified, it.changed, it.born],
                [it.parent, it.partner],
                (flags, it.file_flags(), it.unfinished_hole()),
            )
        };
        shown(self.inode()) == shown(other.inode())
            && self.node().level() == other.node().level()
            && self.node().items(0).eq(other.node().items(0))
    }

    /// A copy of this inode, for the block at `addr`.
    pub fn copied_to(&self, addr: BlockAddr) -> Self {
        self.moved(BlockKind::Copy, addr)
    }

    /// The stub for this inode, whose file is being deleted.
    pub fn stub(&self) -> Self {
        let mut stub = self.copied_to(self.addr());
        stub.node_mut().reset(0);
        stub
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{GroupId, NodeId, Plan};

    #[test]
    fn every_item_reads_as_it_was_written_and_the_keys_keep_the_kinds_apart() {
        let superblock = Superblock::plan(1 << 30, Plan::default(), || 1).unwrap();
        let start = superblock.group_space(GroupId(0)).start;
        let file = FileId::new(start, NodeId { slot: Slot(2047), generation: u32::MAX }, u32::MAX);
        let last = Epoch(Epoch::MAX.0 - 1);
        let dead = vec![
            Dead { extent: Extent { start, blocks: 9 }, born: last, kind: DeadKind::Data };
            Death::DEAD_MAX
        ];
        let name = "n".repeat(NAME_BYTES_MAX);
        let items = [
            Item::Epoch(Epoch::MAX),
            Item::Deadlist(Slot(0), file),
            Item::Snapshot(Snapshot { epoch: last, name, taken: -1, is_ready: false, is_held: true }),
            Item::Death(Death { epoch: Epoch::MAX, serial: (1 << Epoch::SHIFT) - 1, file, dead }),
        ];
        for item in &items {
            assert!(CONTENT.contains(&item.key()) && item.encode().len() <= VALUE_BYTES_MAX);
            assert_eq!(Item::decode(item.key(), &item.encode(), &superblock).as_ref(), Ok(item));
            assert!(Item::decode(item.key(), &item.encode()[..3], &superblock).is_err());
        }
        let mut root = Block::new(BlockKind::Inode, superblock.volume, start, file.into());
        assert_eq!((root.inode().catalogue(), root.inode().previous()), (None, None));
        root.inode_mut().set_catalogue(Some(file));
        root.inode_mut().set_previous(Some(BlockAddr((1 << 40) - 1)));
        assert_eq!(
            (root.inode().catalogue(), root.inode().previous()),
            (Some(file), Some(BlockAddr((1 << 40) - 1)))
        );
    }
}
