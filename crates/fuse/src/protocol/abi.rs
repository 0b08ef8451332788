//! The part of the FUSE protocol that we speak, in the machine's byte order.
//!
//! Every layout here is the same from protocol 7.33 (Linux 5.11) on, given the features that we
//! ask for. Newer kernels' additions are negotiated by flag.

use zerocopy::{FromBytes, Immutable, IntoBytes};

pub const MAJOR: u32 = 7;
pub const MINOR: u32 = 39;
pub const MINOR_OLDEST: u32 = 33;

/// The largest write that the kernel sends in one request.
pub const TRANSFER_BYTES_MAX: usize = 1 << 20;

/// The most that a `READ` is for. It is no round number, so that it tells of a longer call (see `calls/long_reads.rs`).
pub const READ_BYTES_MAX: usize = TRANSFER_BYTES_MAX + 4096;

/// The kernel refuses to read into a buffer that the largest write would not fit.
pub const REQUEST_BYTES_MAX: usize = TRANSFER_BYTES_MAX + 4096;

/// The number by which requests name one of the kernel's inodes. The protocol calls it a node id.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, IntoBytes, Immutable)]
#[repr(transparent)]
pub struct NodeId(pub u64);

impl NodeId {
    /// The root of the mount.
    pub const ROOT: Self = Self(1);
}

macro_rules! opcodes {
    ($($name:ident = $number:literal,)*) => {
        #[derive(Clone, Copy, Debug, PartialEq, Eq)]
        pub enum Opcode { $($name = $number,)* }

        impl Opcode {
            pub fn from_number(number: u32) -> Option<Self> {
                match number {
                    $($number => Some(Self::$name),)*
                    _ => None,
                }
            }
        }
    };
}

opcodes! {
    Lookup = 1, Forget = 2, Getattr = 3, Setattr = 4, Readlink = 5, Symlink = 6,
    Mknod = 8, Mkdir = 9, Unlink = 10, Rmdir = 11, Rename = 12, Link = 13,
    Open = 14, Read = 15, Write = 16, Statfs = 17, Release = 18, Fsync = 20,
    Setxattr = 21, Getxattr = 22, Listxattr = 23, Removexattr = 24, Flush = 25, Init = 26,
    Opendir = 27, Readdir = 28, Releasedir = 29, Fsyncdir = 30, Getlk = 31, Setlk = 32, Setlkw = 33,
    Access = 34, Create = 35, Interrupt = 36, Destroy = 38, Ioctl = 39, Poll = 40, BatchForget = 42,
    Fallocate = 43, Rename2 = 45, Lseek = 46, Copy = 47, Syncfs = 50, Tmpfile = 51, Statx = 52,
}

/// Features agreed at `INIT`.
pub mod feature {
    pub const ASYNC_READ: u64 = 1 << 0;
    pub const POSIX_LOCKS: u64 = 1 << 1;
    pub const EXPORT_SUPPORT: u64 = 1 << 4;
    pub const BIG_WRITES: u64 = 1 << 5;
    pub const DONT_MASK: u64 = 1 << 6;
    pub const FLOCK_LOCKS: u64 = 1 << 10;
    pub const AUTO_INVAL_DATA: u64 = 1 << 12;
    pub const PARALLEL_DIROPS: u64 = 1 << 18;
    pub const POSIX_ACL: u64 = 1 << 20;
    pub const MAX_PAGES: u64 = 1 << 22;
    pub const CACHE_SYMLINKS: u64 = 1 << 23;
    pub const EXPLICIT_INVAL_DATA: u64 = 1 << 25;
    pub const HANDLE_KILLPRIV_V2: u64 = 1 << 28;
    pub const INIT_EXT: u64 = 1 << 30;
    pub const HAS_EXPIRE_ONLY: u64 = 1 << 35;
    pub const DIRECT_IO_ALLOW_MMAP: u64 = 1 << 36;
    pub const REQUEST_TIMEOUT: u64 = 1 << 42;
    pub const HAS_SYNCFS: u64 = 1 << 44;
}

/// How the kernel is to treat an open file.
pub mod opened {
    pub const DIRECT_IO: u32 = 1 << 0;
    pub const KEEP_CACHE: u32 = 1 << 1;
    /// From Linux 5.16. Older kernels ignore it.
    pub const NO_FLUSH: u32 = 1 << 5;
}

/// Which fields of a [`SetattrIn`] count.
pub mod set {
    pub const MODE: u32 = 1 << 0;
    pub const UID: u32 = 1 << 1;
    pub const GID: u32 = 1 << 2;
    pub const SIZE: u32 = 1 << 3;
    pub const ATIME: u32 = 1 << 4;
    pub const MTIME: u32 = 1 << 5;
    pub const HANDLE: u32 = 1 << 6;
    pub const ATIME_NOW: u32 = 1 << 7;
    pub const MTIME_NOW: u32 = 1 << 8;
}

/// The attributes are wanted for a read or a seek on an open file.
pub const GETATTR_HANDLE: u32 = 1 << 0;
/// The write is the write-back of a page dirtied through a mapping.
pub const WRITE_CACHE: u32 = 1 << 0;
/// Set on just those reads and writes that bypass the page cache.
pub const TRANSFER_LOCK_OWNER: u32 = 1 << 1;
pub const WRITE_KILL_SUIDGID: u32 = 1 << 2;
/// Among the `O_` flags of a file that `exec` opens.
pub const OPEN_FOR_EXEC: u32 = 1 << 5;
pub const LOCK_FLOCK: u32 = 1 << 0;

pub const NOTIFY_POLL: i32 = 1;
pub const NOTIFY_INVALIDATE_INODE: i32 = 2;
pub const NOTIFY_INVALIDATE_ENTRY: i32 = 3;
pub const NOTIFY_STORE: i32 = 4;
pub const NOTIFY_RESEND: i32 = 7;
pub const NOTIFY_PRUNE: i32 = 9;

macro_rules! layouts {
    ($($name:ident { $($field:ident: $type:ty),* $(,)? })*) => {$(
        #[derive(Clone, Copy, Debug, Default, PartialEq, Eq, FromBytes, IntoBytes, Immutable)]
        #[repr(C)]
        pub struct $name { $(pub $field: $type),* }
    )*};
}

layouts! {
    InHeader {
        len: u32, opcode: u32, unique: u64, node: u64, uid: u32, gid: u32, thread: u32, _padding: u32,
    }
    OutHeader { len: u32, error: i32, unique: u64 }
    InitIn { major: u32, minor: u32, max_readahead: u32, flags: u32 }
    InitOut {
        major: u32, minor: u32, max_readahead: u32, flags: u32, max_background: u16,
        congestion_threshold: u16, max_write: u32, time_granularity_ns: u32, max_pages: u16,
        map_alignment: u16, flags_high: u32, _stack_depth: u32, request_timeout_seconds: u16,
        _unused: [u16; 11],
    }
    Attr {
        ino: u64, size: u64, blocks: u64, atime: i64, mtime: i64, ctime: i64, atime_ns: u32, mtime_ns: u32,
        ctime_ns: u32, mode: u32, nlink: u32, uid: u32, gid: u32, rdev: u32, blksize: u32, flags: u32,
    }
    Timestamp { seconds: i64, nanos: u32, _reserved: u32 }
    // All of `fuse_statx_out` that follows its timeout.
    StatxOut {
        _spare: [u64; 2], mask: u32, blksize: u32, _attributes: u64, nlink: u32, uid: u32, gid: u32, mode: u16,
        _padding: u16, ino: u64, size: u64, blocks: u64, _attributes_mask: u64, atime: Timestamp, btime: Timestamp,
        ctime: Timestamp, mtime: Timestamp, rdev_major: u32, rdev_minor: u32, _unused: [u64; 15],
    }
    ForgetOne { node: u64, lookups: u64 }
    GetattrIn { flags: u32, _padding: u32, handle: u64 }
    SetattrIn {
        valid: u32, _padding: u32, handle: u64, size: u64, lock_owner: u64, atime: i64, mtime: i64,
        ctime: i64, atime_ns: u32, mtime_ns: u32, ctime_ns: u32, mode: u32, _unused: u32, uid: u32,
        gid: u32, _reserved: u32,
    }
    MknodIn { mode: u32, rdev: u32, umask: u32, _padding: u32 }
    MkdirIn { mode: u32, umask: u32 }
    Rename2In { new_directory: u64, flags: u32, _padding: u32 }
    OpenIn { flags: u32, open_flags: u32 }
    CreateIn { flags: u32, mode: u32, umask: u32, open_flags: u32 }
    OpenOut { handle: u64, flags: u32, _padding: u32 }
    TransferIn {
        handle: u64, offset: u64, size: u32, flags: u32, lock_owner: u64, file_flags: u32, _padding: u32,
    }
    SizeOut { size: u32, _padding: u32 }
    ReleaseIn { handle: u64, file_flags: u32, flags: u32, lock_owner: u64 }
    FlushIn { handle: u64, _padding: u64, lock_owner: u64 }
    FileLock { first: u64, last: u64, kind: i32, pid: u32 }
    LockIn { handle: u64, owner: u64, lock: FileLock, flags: u32, _padding: u32 }
    XattrIn { size: u32, flags: u32 }
    FallocateIn { handle: u64, offset: u64, length: u64, mode: i32, _padding: u32 }
    CopyIn { from_handle: u64, from_offset: u64, to_node: u64, to_handle: u64, to_offset: u64, length: u64, _flags: u64 }
    PollIn { handle: u64, waiter: u64, _flags: u32, events: u32 }
    LseekIn { handle: u64, offset: u64, whence: i32, _padding: u32 }
    StatfsOut {
        blocks: u64, blocks_free: u64, blocks_available: u64, files: u64, files_free: u64, block_bytes: u32,
        name_bytes_max: u32, fragment_bytes: u32, _spare: [u32; 7],
    }
    Dirent { ino: u64, next_offset: u64, name_len: u32, kind: u32 }
    InvalidateInodeOut { node: u64, offset: i64, len: i64 }
    InvalidateEntryOut { directory: u64, name_len: u32, flags: u32 }
    PruneOut { count: u32, _padding: u32, _spare: u64 }
    StoreOut { node: u64, offset: u64, size: u32, _padding: u32 }
}

impl StatxOut {
    pub fn new(attr: &Attr, born: Option<(i64, u32)>) -> Self {
        let Attr { ino, size, blocks, nlink, uid, gid, blksize, .. } = *attr;
        let [atime, ctime, mtime, btime] = [
            (attr.atime, attr.atime_ns),
            (attr.ctime, attr.ctime_ns),
            (attr.mtime, attr.mtime_ns),
            born.unwrap_or_default(),
        ]
        .map(|(seconds, nanos)| Timestamp { seconds, nanos, _reserved: 0 });
        let mask = libc::STATX_BASIC_STATS | if born.is_some() { libc::STATX_BTIME } else { 0 };
        let (mode, device) = (attr.mode as u16, attr.rdev.into());
        let (rdev_major, rdev_minor) = (rustix::fs::major(device), rustix::fs::minor(device));
        let rest = Self::default();
        Self {
            mask,
            blksize,
            nlink,
            uid,
            gid,
            mode,
            ino,
            size,
            blocks,
            atime,
            btime,
            ctime,
            mtime,
            rdev_major,
            rdev_minor,
            ..rest
        }
    }
}

impl OutHeader {
    /// The header for a body of so many bytes. A notification has its code for an error, and 0 for a number.
    pub fn before(body_bytes: usize, error: i32, unique: u64) -> Self {
        Self { len: (size_of::<Self>() + body_bytes) as u32, error, unique }
    }
}
