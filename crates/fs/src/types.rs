//! What callers pass in and get back.
//!
//! An answer's `valid_until` says how long a cache above may repeat it, unless it is recalled
//! first. It never outlasts the node's lease, and may already be past.

use allmend_env::Instant;
use allmend_format::FileId;
use allmend_format::inode::{FileKind, Time};
use serde::{Deserialize, Serialize};

/// A file's attributes.
#[derive(Clone, Copy, Debug)]
#[allow(missing_docs, reason = "as in `struct stat`")]
pub struct Attr {
    pub file: FileId,
    pub kind: FileKind,
    /// The twelve bits of the mode that are not the kind.
    pub permissions: u32,
    /// False if it is known to have no access ACL.
    pub may_have_acl: bool,
    pub uid: u32,
    pub gid: u32,
    pub links: u32,
    pub device: u32,
    pub size: u64,
    /// In blocks of 4 KiB.
    pub blocks: u64,
    pub accessed: Time,
    pub modified: Time,
    pub changed: Time,
    pub born: Time,
    /// Of a directory, the one that it is in.
    pub parent: FileId,
    /// Whether another node changed the file lately, so that caching its pages or names may not pay.
    pub contended: bool,
    /// How long these attributes may be cached.
    pub valid_until: Instant,
}

/// What a name stands for.
#[derive(Clone, Copy, Debug)]
pub struct Entry {
    /// The file.
    pub file: FileId,
    /// Its kind, which never changes.
    pub kind: FileKind,
    /// Missing only from a lookup, when they are slow to come: the directory does not wait.
    pub attr: Option<Attr>,
    /// How long the name may be cached. The attributes have a limit of their own.
    pub valid_until: Instant,
}

/// The answer to a lookup.
#[derive(Clone, Copy, Debug)]
pub enum Lookup {
    /// The name exists.
    Found(Entry),
    /// It does not.
    Absent {
        /// How long that may be repeated.
        valid_until: Instant,
    },
}

/// One name of a listing.
#[derive(Clone, Copy, Debug)]
pub struct Listed<'a> {
    /// The name; `.` and `..` come first.
    pub name: &'a [u8],
    /// The file.
    pub file: FileId,
    /// Its kind.
    pub kind: FileKind,
    /// Where the listing goes on after this name. Good on any node and after any change.
    pub next: u64,
}

/// A file to be made.
#[derive(Clone, Copy, Debug)]
pub struct NewFile<'a> {
    /// What sort of file.
    pub kind: FileKind,
    /// The permissions asked for.
    pub permissions: u32,
    /// Taken out of them, unless the directory has a default ACL.
    pub umask: u32,
    /// The caller's user.
    pub uid: u32,
    /// The caller's group.
    pub gid: u32,
    /// For a device file, the device.
    pub device: u32,
    /// For a symbolic link, where it points.
    pub target: &'a [u8],
}

impl NewFile<'_> {
    /// A file of `kind` that belongs to root.
    pub fn of(kind: FileKind, permissions: u32) -> Self {
        Self { kind, permissions, umask: 0, uid: 0, gid: 0, device: 0, target: b"" }
    }
}

/// What [`Fs::create`](crate::Fs::create) does when the name exists.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum IfExists {
    /// Fails, as `O_EXCL` does.
    Fail,
    /// Opens the file. If it is not a regular one the error is `Stale`, which has the kernel look the name up
    /// again, and follow a link. For a stranger's file in a sticky directory it is `Displaced`, to the same end.
    Open {
        /// The rights that the caller needs to it.
        rights: u32,
        /// Whether to empty it as well.
        truncate: bool,
    },
}

/// What a rename does when the new name exists.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Rename {
    /// Replaces it.
    Replace,
    /// Fails.
    NoReplace,
    /// Swaps the two. Both must exist.
    Exchange,
}

/// The files that a rename found under its two names.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Renamed {
    /// What the old name stood for.
    pub moved: FileId,
    /// What the new one did.
    pub other: Option<FileId>,
}

impl Renamed {
    /// The same for a call with one name, which `file` has gained or lost.
    pub(crate) fn only(file: FileId) -> Self {
        Self { moved: file, other: None }
    }
}

/// The attributes to change.
#[derive(Clone, Copy, Debug, Default)]
#[allow(missing_docs, reason = "as in `Attr`")]
pub struct SetAttr {
    pub permissions: Option<u32>,
    pub uid: Option<u32>,
    pub gid: Option<u32>,
    pub size: Option<u64>,
    pub accessed: Option<Time>,
    /// If left out, a change of size sets it to now.
    pub modified: Option<Time>,
    /// Whether both times are being set to the present, which anybody may do who may write the file.
    pub is_touch: bool,
    /// Whether the size is being set through a writable descriptor, which needs no further right.
    pub is_through_handle: bool,
    /// Whether it is a `chown` that names neither a user nor a group. That still costs a program its set-ID bits.
    pub is_empty_chown: bool,
}

/// Where a write goes.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum WriteAt {
    /// At this offset.
    Offset(u64),
    /// At the end of the file, wherever that is by then.
    End,
    /// At this offset, if the file ends there. Otherwise the write fails with [`Error::Displaced`](crate::Error::Displaced).
    EndAt(u64),
    /// At this offset, leaving out whatever lies past the end of the file by then.
    Within(u64),
}

/// What [`Fs::allocate`](crate::Fs::allocate) does to a range.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Allocate {
    /// Sets space aside for it.
    Reserve {
        /// Whether the size stays as it is, even if the range goes past it.
        keep_size: bool,
    },
    /// Makes it a hole.
    Punch,
}

/// What [`Fs::seek`](crate::Fs::seek) looks for.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Seek {
    /// The next byte that is not in a hole.
    Data,
    /// The next that is. The end of the file counts as one.
    Hole,
}

/// What setting an extended attribute requires.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum SetXattr {
    /// Nothing.
    Either,
    /// That it does not exist.
    Create,
    /// That it does.
    Replace,
}

/// How full the volume is.
#[derive(Clone, Copy, Debug, Serialize)]
pub struct Usage {
    /// The 4 KiB blocks that files can have.
    pub blocks: u64,
    /// Those that no file has. Each could be an inode.
    pub free_blocks: u64,
    /// How many files there are.
    pub files: u64,
}
