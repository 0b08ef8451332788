//! The inode: one to a block, its attributes followed by the root of its tree.

use std::ops::Range;

use serde::{Deserialize, Serialize};
use zerocopy::little_endian::{I64, U32, U64};
use zerocopy::{FromBytes, Immutable, IntoBytes, KnownLayout, Unaligned};

use crate::block::{view, view_mut};
use crate::quota::Label;
use crate::{Block, BlockKind, Damage, FileId, node};

/// The largest size of a file.
pub const SIZE_MAX: u64 = i64::MAX as u64;

/// The bits of a mode that are not the file's kind.
pub const PERMISSION_BITS: u32 = 0o7777;

/// The attributes of a file.
#[derive(Clone, Copy, Debug, FromBytes, IntoBytes, Immutable, KnownLayout, Unaligned)]
#[repr(C)]
pub struct Inode {
    /// Kind and permissions, as in `st_mode`.
    pub mode: U32,
    /// The owner.
    pub uid: U32,
    /// The group.
    pub gid: U32,
    /// Its names; for a directory, two more than its subdirectories. Zero for an unlinked file.
    pub links: U32,
    /// The device that a device file stands for.
    pub device: U32,
    flags: U32,
    /// In bytes; for a directory, in entries.
    pub size: U64,
    /// The blocks that the file owns besides this one: data and tree nodes.
    pub blocks: U64,
    /// Set only on request: reading does not write.
    pub accessed: Time,
    /// When the contents last changed.
    pub modified: Time,
    /// When anything last changed.
    pub changed: Time,
    /// When the file was made.
    pub born: Time,
    /// A directory's parent; the root is its own. For a file with a prepared link, where its name is.
    pub parent: FileId,
    /// The block's version at the last change of a file's contents. Unlike a time, nobody can set it.
    pub content_version: U64,
    /// The first key that the name of a prepared link may have. In a deadlist, the serial of its next item.
    pub prepared_key: U64,
    /// How often a node has had to drop writes that had returned. It wraps around.
    pub losses: U32,
    /// What `losses` was when an `fsync` last reported one.
    pub reported_losses: U32,
    /// While a file is [moving](Flag::Moving), the directory that has its fallback; in that directory, the file.
    pub partner: FileId,
    /// The key of that fallback, in the file's inode.
    pub fallback_key: U64,
    /// A hole that has been punched, and whose blocks are not all freed or zeroed yet.
    pub hole: Hole,
    /// The quota that the file is charged to.
    pub quota: Label,
    /// For the top of a quota's tree, that quota.
    pub inner_quota: Label,
    /// In the root, the trash file. In any other file, what the [trash](crate::trash) remembers of it.
    pub(crate) for_trash: [u8; 16],
    /// When a directory was last moved to another, or given permissions that may let more users in. The trash goes by it.
    pub opened: Time,
    /// These two are for [snapshots](crate::snapshot).
    pub(crate) previous: [u8; 5],
    pub(crate) catalogue: [u8; 15],
    /// Room for later [`Features`](crate::Features). It is zeros in a new inode, and otherwise left as found.
    spare: [u8; 4],
    /// How many records of the [trash](crate::trash) refer to it.
    pub records: U32,
    /// For a directory, the tree whose trash last got one of its names.
    pub trash_below: Label,
    last_spare: u8,
    pub(crate) quota_file: FileId,
}

// A new field takes its bytes from `spare`, so that the root of the tree stays where it is.
const _: () = assert!(size_of::<Inode>() == 256);

/// See [`Inode::unfinished_hole`]. It is all zeros if there is none.
#[derive(Clone, Copy, Debug, Default, FromBytes, IntoBytes, Immutable, KnownLayout, Unaligned)]
#[repr(C)]
pub struct Hole {
    /// Its first byte.
    pub start: U64,
    /// The first byte past it.
    pub end: U64,
    /// The inode's `content_version` for which it holds.
    pub content_version: U64,
    /// Not zero if its blocks are to stay the file's, as space set aside.
    pub keeps_blocks: u8,
}

impl Hole {
    /// The bytes that it covers.
    pub fn bytes(self) -> Range<u64> {
        self.start.get()..self.end.get().min(SIZE_MAX)
    }
}

/// A fact about a file. `crates/format/README.md` lists the values that are reserved.
#[derive(Clone, Copy, Debug)]
pub enum Flag {
    /// Its bytes are chunks in the tree, not blocks. They cover exactly its size.
    Inline = 1,
    /// It has been given a hole. Without this flag, written blocks cover its whole size.
    Sparse = 2,
    /// It is being shortened or extended, and written blocks may be mapped past its size. A ledger
    /// lists it, and it is trimmed before it grows again.
    Trimming = 4,
    /// Its links count a name that another node was asked to make or to remove, and that may or may
    /// not exist. A ledger lists it, and the directory has the answer.
    PreparedLink = 8,
    /// It has no name, nobody had it open, and part of it may have been freed. It cannot be opened again.
    Deleting = 16,
    /// The file has a prepared link and a second name, its *fallback*, which stays only if the prepared name does
    /// not exist. Its links count both. The directory of the fallback has this flag too.
    Moving = 32,
    /// The directory has had an owner, so other nodes may remember its permissions and its name.
    Described = 64,
    /// It is trimming because of a write-back, and had space set aside past its size. So the blocks there are made
    /// unwritten, and not freed. Without [`Flag::Trimming`] it means nothing.
    KeepsSpace = 128,
    /// A quota is being added or removed, and some of the directory's entries may not have its new label yet.
    Relabelling = 256,
    /// It has no name, nobody has it open and no ledger need list it. Only its records keep it.
    Trashed = 512,
    /// It has lost its last execute bit, and nobody has since found that no node runs it.
    WasProgram = 1024,
    /// Its tree has notes of removed names, which are still to be filed in the trash. A ledger lists it.
    Noted = 1 << 16,
    /// It is a bin of the trash, or the file that lists those.
    Bin = 1 << 17,
    /// The directory has come back from the trash.
    Restored = 1 << 18,
    /// It is the catalogue of [snapshots](crate::snapshot), or a deadlist. A deadlist's size is how many blocks it lists.
    History = 1 << 24,
}

bitflags::bitflags! {
    /// What `chattr` sets. They share a word with each [`Flag`], and take [`Feature::FileFlags`](crate::Feature).
    #[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
    pub struct FileFlags: u32 {
        /// Nothing of it may change, nor its names.
        const IMMUTABLE = 1 << 11;
        /// The same, but bytes or entries may be added.
        const APPEND_ONLY = 1 << 12;
        /// Backups are asked to skip it.
        const NO_DUMP = 1 << 13;
        /// Reads do not move its time of access, which holds for every file.
        const NO_ACCESS_TIME = 1 << 14;
    }
}

impl FileFlags {
    /// Those that forbid something.
    pub const PROTECTING: Self = Self::IMMUTABLE.union(Self::APPEND_ONLY);
}

impl Inode {
    /// Those that `chattr` has set.
    pub fn file_flags(&self) -> FileFlags {
        FileFlags::from_bits_truncate(self.flags.get())
    }

    /// Sets these, and clears the others.
    pub fn set_file_flags(&mut self, flags: FileFlags) {
        self.flags = (self.flags.get() & !FileFlags::all().bits() | flags.bits()).into();
    }

    /// Whether `flag` is set.
    pub fn has(&self, flag: Flag) -> bool {
        self.flags.get() & flag as u32 != 0
    }

    /// Sets or clears `flag`.
    pub fn set(&mut self, flag: Flag, on: bool) {
        self.flags = (self.flags.get() & !(flag as u32) | if on { flag as u32 } else { 0 }).into();
    }

    /// The bytes that read as zeros whatever is mapped there. A program that knows nothing of this may have written
    /// to them, so it holds only until the contents change.
    pub fn unfinished_hole(&self) -> Option<Range<u64>> {
        let holds = self.hole.content_version == self.content_version && !self.has(Flag::Inline);
        Some(self.hole.bytes()).filter(|bytes| holds && !bytes.is_empty())
    }

    /// Counts a change of the contents that leaves an unfinished hole as it is.
    pub fn set_content_version(&mut self, version: u64) {
        self.hole = match self.unfinished_hole() {
            Some(_) => Hole { content_version: version.into(), ..self.hole },
            None => Hole::default(),
        };
        self.content_version = version.into();
    }

    /// What sort of file this is.
    pub fn kind(&self) -> FileKind {
        FileKind::from_mode(self.mode.get()).expect("the verifier saw a kind")
    }
}

/// What sort of file an inode is. The numbers are those of `d_type`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[allow(missing_docs, reason = "POSIX names them")]
pub enum FileKind {
    Fifo = 1,
    CharDevice = 2,
    Directory = 4,
    BlockDevice = 6,
    Regular = 8,
    Symlink = 10,
    Socket = 12,
}

impl FileKind {
    /// The kind that `mode` names.
    pub fn from_mode(mode: u32) -> Option<Self> {
        use FileKind::*;
        [Regular, Directory, Symlink, Fifo, CharDevice, BlockDevice, Socket]
            .into_iter()
            .find(|kind| kind.mode_bits() == mode & !PERMISSION_BITS)
    }

    /// The kind that has this number, as a directory entry stores it.
    pub fn from_number(number: u8) -> Option<Self> {
        Self::from_mode(u32::from(number) << 12)
    }

    /// The kind's part of a mode.
    pub fn mode_bits(self) -> u32 {
        (self as u32) << 12
    }
}

/// A moment, counted from the start of 1970.
#[derive(
    Clone,
    Copy,
    Debug,
    Default,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    FromBytes,
    IntoBytes,
    Immutable,
    KnownLayout,
    Unaligned,
)]
#[repr(C)]
pub struct Time {
    seconds: I64,
    nanos: U32,
}

impl Time {
    /// The moment `nanos` after the second `seconds`.
    pub fn new(seconds: i64, nanos: u32) -> Self {
        Self { seconds: seconds.into(), nanos: nanos.into() }
    }

    /// The whole seconds.
    pub fn seconds(self) -> i64 {
        self.seconds.get()
    }

    /// The rest, always under a second.
    pub fn nanos(self) -> u32 {
        self.nanos.get().min(999_999_999)
    }
}

impl From<std::time::SystemTime> for Time {
    fn from(time: std::time::SystemTime) -> Self {
        let since = time.duration_since(std::time::UNIX_EPOCH).unwrap_or_default();
        Self::new(since.as_secs() as i64, since.subsec_nanos())
    }
}

impl Block {
    /// The attributes in an inode's block.
    pub fn inode(&self) -> &Inode {
        view(self.body())
    }

    /// The attributes in an inode's block, to change.
    pub fn inode_mut(&mut self) -> &mut Inode {
        view_mut(self.body_mut())
    }
}

pub(crate) fn verify(block: &Block) -> Result<(), Damage> {
    let inode = block.inode();
    if FileKind::from_mode(inode.mode.get()).is_none() {
        return Err(Damage::Malformed("its mode names no kind of file"));
    }
    if inode.size.get() > if inode.has(Flag::Inline) { crate::BLOCK_BYTES as u64 } else { SIZE_MAX } {
        return Err(Damage::Malformed("its size is impossible"));
    }
    let file = block.owner().as_file();
    let is_elsewhere = file.block() != block.addr() && block.kind() != Some(BlockKind::Copy);
    if is_elsewhere || (file.creator().is_none() && file != FileId::offline(file.block())) {
        return Err(Damage::Misplaced);
    }
    node::verify(block.node())
}
