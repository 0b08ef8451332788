//! The locks of the file system, and their order.
//!
//! A call that needs several locks names them all at once and gets them in the order of their keys,
//! which is the order of [`Lock`]'s variants. Files come before directories, so that the lock that
//! many nodes want is taken last and held for the shortest time.
//!
//! Space is outside this order. A call draws on its node's pool, which needs no lock; if that is
//! short it drops every lock before it looks for more (see `space::shortage`).

use std::fmt;

use allmend_format::{BlockAddr, FileId, GroupId, Owner, Slot};
use allmend_locks::Key;

/// What a cluster lock covers.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Lock {
    /// The right to remember the permissions of the directory with this inode (see `names::access`).
    Access(BlockAddr),
    /// A file's inode, tree and data.
    File(FileId),
    /// A slot's ledger. A mounted node holds its own throughout.
    Ledger(Slot),
    /// The turn to lead a round that calls in every node's spare space (see `space::reclaim`).
    Shortage,
    /// A group's header and bitmaps.
    Group(GroupId),
    /// The turn to add a `flock` or `fcntl` lock to the file with this inode. It is held alone.
    Advisory(BlockAddr),
    /// The superblock, and whatever lies beyond the volume that it describes. It is held alone.
    Growth,
    /// The turn to give space back to a thin disk (see `space::unmap`). Its holder waits for no other lock.
    Unmapping,
    /// The turn to relabel a quota's tree (see `admin::quotas`). Nobody waits for it.
    Relabelling,
    /// The turn to empty the trash early (see `trash::expiry`). Nobody waits for it.
    Trash,
    /// The turn to adopt ledgers, on a volume that has a trash (see `trash::filing`). Who waits for it holds no other.
    Adoption,
    /// The turn to make a rename that other kernels must follow (see `names::moves`). Who waits for it holds no other.
    Moving,
    /// Nothing. A node pins it while it is a trustee, or a successor that is not yet present in its directories (see `names::upgrades`).
    Upgrades,
    /// The turn to take a snapshot, or to clear up after a node that died in that. Who waits for it holds no other.
    Snapshots,
    /// Nothing. A node pins it while its kernel has the directory with this inode (see `names::moves`), or has the
    /// program with it open for writing (see `data::running`).
    Presence(BlockAddr),
    /// Nothing. A node with many pages pins it while programs can reach those of the file with this inode (see `silent`).
    Pages(BlockAddr),
    /// Nothing. A node pins it while it may have a write lock in the file with this inode (see `advisory::retained`).
    WriteLocks(BlockAddr),
    /// Nothing. A node pins it while its programs may be following the growth of the file with this inode (see `data::tails`).
    Tails(BlockAddr),
}

impl fmt::Display for Lock {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match *self {
            Self::Access(inode) => write!(f, "the permissions of directory inode {inode}"),
            Self::Advisory(inode) => write!(f, "the advisory locks of inode {inode}"),
            Self::File(dir) if dir.is_directory() => write!(f, "directory inode {dir}"),
            Self::File(file) => write!(f, "file inode {file}"),
            Self::Ledger(slot) => write!(f, "the ledger of slot {slot}"),
            Self::Relabelling => write!(f, "counting the files of a quota"),
            Self::Trash => write!(f, "emptying the trash"),
            Self::Adoption => write!(f, "taking over what dead nodes have left"),
            Self::Moving => write!(f, "the turn to rename a directory or an open file"),
            Self::Upgrades => write!(f, "the list of nodes that take part in an upgrade"),
            Self::Snapshots => write!(f, "taking a snapshot"),
            Self::Growth => write!(f, "growing the volume"),
            Self::Unmapping => write!(f, "giving space back to the disk"),
            Self::Presence(inode) => write!(f, "the list of nodes that are present in inode {inode}"),
            Self::Pages(inode) => write!(f, "the list of nodes that have pages of inode {inode}"),
            Self::WriteLocks(inode) => write!(f, "the list of nodes that have write locks in inode {inode}"),
            Self::Tails(inode) => write!(f, "the list of nodes that follow the growth of inode {inode}"),
            Self::Shortage => write!(f, "the last free space"),
            Self::Group(group) => write!(f, "allocation group {}", group.0),
        }
    }
}

impl Lock {
    /// The blocks that the lock covers, if it covers any.
    pub(crate) fn owner(self) -> Option<Owner> {
        match self {
            Self::File(file) => Some(file.into()),
            Self::Ledger(slot) => Some(slot.into()),
            Self::Group(group) => Some(group.into()),
            Self::Access(_) | Self::Growth | Self::Shortage | Self::Advisory(_) | Self::Unmapping => None,
            Self::Relabelling | Self::Trash | Self::Adoption | Self::Presence(_) | Self::Pages(_) => None,
            Self::WriteLocks(_) | Self::Tails(_) | Self::Moving | Self::Upgrades | Self::Snapshots => None,
        }
    }

    /// The lock that `key` stands for.
    pub fn from_key(key: Key) -> Option<Self> {
        let file = match key.born {
            Some(creator) => FileId::new(BlockAddr(key.id), creator, key.serial),
            None => FileId::offline(BlockAddr(key.id)),
        };
        Some(match key.space {
            1 => Self::Access(BlockAddr(key.id)),
            2 | 3 => Self::File(file),
            4 => Self::Ledger(Slot(key.id as u16)),
            5 => Self::Shortage,
            6 => Self::Group(GroupId(key.id as u32)),
            7 => Self::Advisory(BlockAddr(key.id)),
            8 => Self::Growth,
            9 => Self::Unmapping,
            10 => Self::Presence(BlockAddr(key.id)),
            20 => Self::Pages(BlockAddr(key.id)),
            23 => Self::Relabelling,
            25 => Self::WriteLocks(BlockAddr(key.id)),
            27 => Self::Tails(BlockAddr(key.id)),
            36 => Self::Trash,
            37 => Self::Adoption,
            52 => Self::Moving,
            53 => Self::Upgrades,
            70 => Self::Snapshots,
            _ => return None,
        })
    }

    /// The key that stands for it.
    pub fn key(self) -> Key {
        let plain = |space, id| Key { space, id, serial: 0, born: None };
        let born = |space, file: FileId| Key {
            space,
            id: file.block().0,
            serial: file.serial(),
            born: file.creator(),
        };
        match self {
            Self::Access(inode) => plain(1, inode.0),
            Self::File(dir) if dir.is_directory() => born(3, dir),
            Self::File(file) => born(2, file),
            Self::Ledger(slot) => plain(4, slot.0.into()),
            Self::Shortage => plain(5, 0),
            Self::Group(group) => plain(6, group.0.into()),
            Self::Advisory(inode) => plain(7, inode.0),
            Self::Relabelling => plain(23, 0),
            Self::Trash => plain(36, 0),
            Self::Adoption => plain(37, 0),
            Self::Moving => plain(52, 0),
            Self::Upgrades => plain(53, 0),
            Self::Snapshots => plain(70, 0),
            Self::Growth => plain(8, 0),
            Self::Unmapping => plain(9, 0),
            Self::Presence(inode) => plain(10, inode.0),
            Self::Pages(inode) => plain(20, inode.0),
            Self::WriteLocks(inode) => plain(25, inode.0),
            Self::Tails(inode) => plain(27, inode.0),
        }
    }
}
