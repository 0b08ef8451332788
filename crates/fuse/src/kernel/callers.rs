//! All that the adapter learns of programs apart from their requests. On Linux, each of these is a look into `/proc`.

use std::collections::BTreeSet;
use std::hash::BuildHasher;
use std::ops::Range;

use bytes::Bytes;
use futures::future::LocalBoxFuture;
use rustc_hash::FxBuildHasher;

/// A call that is over sooner is not worth a look at its sender.
pub const GRACE: std::time::Duration = std::time::Duration::from_millis(200);

/// The wait for a thread that has no id in our PID namespace, and so can give no sign.
pub const WAIT_FOR_UNSEEN: std::time::Duration = std::time::Duration::from_millis(200);

/// The programs that use a mount.
pub trait Callers {
    /// The credentials of `thread`, which is waiting for a reply and has called itself this user and group.
    /// `None` if they cannot be learned.
    fn credentials(&self, thread: u32, uid: u32, gid: u32) -> Option<Credentials>;

    /// The process to which `thread` belongs, unless that has gone or is hidden. The look waits for nothing.
    fn program_of(&self, thread: u32) -> Option<Program>;

    /// False if `thread` could have mounted something without being root.
    fn is_in_first_user_namespace(&self, thread: u32) -> bool;

    /// Whether the request of `thread` comes from a function of the kernel's whose name has this `start`.
    fn is_within(&self, thread: u32, start: &'static str) -> LocalBoxFuture<'static, bool>;

    /// The start of the command line of `process`.
    fn command_of(&self, process: u32) -> LocalBoxFuture<'static, Option<String>>;

    /// Ready once `thread` has acted on the replies that it has been sent so far. Never, if that cannot be told.
    fn has_run(&self, thread: u32) -> LocalBoxFuture<'static, ()>;

    /// Gives `thread`, which has long been waiting for a processor, the first claim to one for a moment.
    fn lend_priority(&self, thread: u32);

    /// What `thread` is doing just now. The look waits for no request.
    fn look_at(&self, thread: u32) -> LocalBoxFuture<'static, Sight>;

    /// Whether `thread` is seen to sleep at a place from which it goes on to clear no page.
    fn has_gone_on(&self, thread: u32) -> LocalBoxFuture<'static, bool>;

    /// False if `thread` is seen to sleep on something else than a page, or in a fault of its program.
    fn may_wait_for_page(&self, thread: u32) -> LocalBoxFuture<'static, bool>;

    /// The call that this request belongs to. To place an asynchronous one is costly, and is done only if it `needs_place`.
    fn write_call(&self, write: Write, needs_place: bool) -> LocalBoxFuture<'static, WriteCall>;

    /// Whether the node may not read the system call of `thread`.
    fn hides_call(&self, thread: u32) -> LocalBoxFuture<'static, bool>;

    /// False if a glance shows that this request is all of a plain `write` or `pwrite`.
    fn may_be_a_piece(&self, write: &Write) -> bool;

    /// Whether `thread` is seen to run a 32-bit program. It must be waiting for a reply, so that no `execve` holds this up.
    fn has_short_words(&self, thread: u32) -> bool;

    /// Whether `thread` is a worker of `io_uring`. To see that takes no right to trace it, and waits for nothing.
    fn is_ring_worker(&self, thread: u32) -> bool;

    /// Whether `thread`, which waits for a reply, may be carrying out an operation of `io_uring`.
    fn may_be_in_a_ring(&self, thread: u32) -> LocalBoxFuture<'static, bool>;

    /// Whether this request is of a ring's operation at its descriptor's position, or if it [`Transfer::is_in_doubt`],
    /// of any call there. `None` if it may be. An append never gives `Some(true)`.
    fn goes_by_position(&self, transfer: Transfer) -> LocalBoxFuture<'static, Option<bool>>;

    /// Whether the program of `thread` has itself asked for the truncate to `size` that it is waiting for. `None` if that
    /// cannot be told.
    fn asks_to_truncate(&self, thread: u32, size: u64) -> LocalBoxFuture<'static, Option<bool>>;

    /// Which of the files with the numbers `among` `thread` is seen to have open, while it waits for a reply. In an `fcntl`,
    /// only the descriptor of that call counts.
    fn kept_open(&self, thread: u32, among: BTreeSet<u64>) -> LocalBoxFuture<'static, BTreeSet<u64>>;

    /// Whether `thread` is seen to have the file with the number `ino` as its standard output or error.
    fn has_as_output(&self, thread: u32, ino: u64) -> bool;

    /// What `thread`, which is waiting for a reply, is doing with its paths.
    fn purpose(&self, thread: u32) -> LocalBoxFuture<'static, Purpose>;

    /// Whether `thread`, which is waiting for a reply, is seen to be in a `chown`.
    fn is_changing_owner(&self, thread: u32) -> LocalBoxFuture<'static, bool>;

    /// The same for an `open_by_handle_at`.
    fn is_opening_handle(&self, thread: u32) -> LocalBoxFuture<'static, bool>;

    /// Whether `thread`, which is waiting for a reply, is seen to be in a `listxattr`.
    fn is_listing_xattrs(&self, thread: u32) -> LocalBoxFuture<'static, bool>;

    /// The flags of the `open` in which `thread` is seen to be waiting for a reply.
    fn open_flags(&self, thread: u32) -> LocalBoxFuture<'static, Option<libc::c_int>>;

    /// Whether `thread` surely waits for attributes only in order to check permissions, and will show them to nobody.
    fn is_checking(&self, thread: u32) -> LocalBoxFuture<'static, bool>;

    /// The same for a request in the name of user `uid`, with the kind of call. This is quicker, but the request must not have
    /// had its reply.
    fn check_by(&self, thread: u32, uid: u32) -> LocalBoxFuture<'static, Option<Check>>;

    /// Whether `thread` is looking up the last name of a [`Check::OfCreate`]. That request must not have had its reply.
    fn is_about_to_create(&self, thread: u32) -> LocalBoxFuture<'static, bool>;

    /// Where `thread`, which is waiting to read `bytes` of the file with the number `ino`, will get them. Only if it
    /// `may_repeat` can the answer be [`Buffer::Repeatable`].
    fn buffer_of(
        &self,
        thread: u32,
        ino: u64,
        bytes: Range<u64>,
        may_repeat: bool,
    ) -> LocalBoxFuture<'static, Buffer>;

    /// The numbers of the mount's files that programs are seen to have as descriptors, or as working or root directories.
    fn held_files(&self) -> LocalBoxFuture<'static, BTreeSet<u64>>;

    /// The futexes in the mount's files on which threads are waiting, each as the file's number and an offset.
    fn futex_waits(&self) -> LocalBoxFuture<'static, BTreeSet<(u64, u64)>>;

    /// The mapped bytes into which some sleeping call may be copying, with their pages pinned, or any read by the program of
    /// one of these `threads`. Reads from this mount do not count.
    fn copies_under_way(
        &self,
        threads: Vec<u32>,
        which: Copies,
    ) -> LocalBoxFuture<'static, Option<Vec<FileBytes>>>;

    /// Whether `thread`, which is waiting for a reply, is in a call that reads the extended attribute `name`. `None` if that
    /// cannot be told.
    fn is_reading_xattr(&self, thread: u32, name: &'static [u8]) -> LocalBoxFuture<'static, Option<bool>>;

    /// Ready once `thread`, which is waiting for a reply, is sure to die of a signal. Never, if that cannot be told.
    /// The sender of a read-ahead does not wait, and may also be gone.
    fn killed(&self, thread: u32, may_be_gone: bool) -> LocalBoxFuture<'static, ()>;

    /// Whether no thread has this id any more.
    fn has_ended(&self, _thread: u32) -> bool {
        false
    }

    /// How long a call may wait before its sender is looked at.
    fn grace(&self) -> std::time::Duration;
}

/// A process, as an administrator is shown it.
#[derive(Clone, Debug, Default)]
#[allow(missing_docs, reason = "as in `ps`")]
pub struct Program {
    pub process: u32,
    pub parent: u32,
    pub uid: u32,
    pub name: String,
}

/// What a thread is doing.
#[derive(Clone, Copy, Debug)]
pub enum Sight {
    /// It has a processor, or waits for one.
    Running {
        /// For how long it has run its program, and not the kernel.
        user_ticks: u64,
    },
    /// It sleeps uninterruptibly.
    Blocked,
    /// It sleeps otherwise, or is stopped, or has gone.
    Elsewhere,
    /// It has no id in our PID namespace.
    Hidden,
}

/// A `READ` or a `WRITE` of a program, without its bytes.
#[derive(Clone, Copy)]
#[allow(missing_docs, reason = "as in `Write`")]
pub struct Transfer {
    /// Whether a ring may have left the position at its offset.
    pub is_in_doubt: bool,
    pub thread: u32,
    pub ino: u64,
    pub offset: u64,
    pub is_write: bool,
    /// Whether it is a write through a descriptor with `O_APPEND`.
    pub is_append: bool,
}

/// A `WRITE` of a program.
#[derive(Clone)]
pub struct Write {
    /// Its sender.
    pub thread: u32,
    /// The file's number.
    pub ino: u64,
    /// Where the kernel supposes that it goes.
    pub offset: u64,
    /// Its bytes.
    pub data: Bytes,
    /// Whether its descriptor has `O_APPEND`.
    pub is_appender: bool,
    /// Whether it has had its reply, so that its sender may be anywhere by now.
    pub is_answered: bool,
    /// See [`Features::cuts_writes_at_pages`](crate::Features::cuts_writes_at_pages).
    pub cut_at_pages: Option<u16>,
}

/// What a [`Write`] does not say of its call.
pub struct WriteCall {
    /// Where the program wants it.
    pub place: Place,
    /// How many bytes follow, if this looks like the first of several requests of a call that is no longer than one.
    pub bytes_to_come: u64,
    /// All the bytes of such a call, if they could be fetched and begin with this request's.
    pub whole: Option<Bytes>,
    /// Whether such a call is cut for the number of its segments, rather than for its length: it has more segments than a
    /// request has pages, or its first request is less than half full.
    pub is_scattered: bool,
    /// False if this is seen to be no earlier request than the last of such a call.
    pub may_go_on: bool,
    /// Tells a call of several requests from every other: its thread, and how many writes that has finished.
    pub serial: Option<(u32, u64)>,
}

impl WriteCall {
    /// One of which only the `place` is known.
    pub fn at(place: Place) -> Self {
        Self { place, bytes_to_come: 0, whole: None, is_scattered: false, may_go_on: true, serial: None }
    }
}

/// The number of a file, and some of its bytes.
pub type FileBytes = (u64, Range<u64>);

/// What [`Callers::copies_under_way`] makes of a program whose reads cannot all be seen.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Copies {
    /// If it has a file open for direct reads, they may go to any of its mappings.
    Possible,
    /// It must also use AIO or a ring. If those files are all on block devices, the machine must count a pinned page too.
    Likely,
}

/// Where a write is meant to go. The kernel passes on neither `RWF_APPEND` nor `RWF_NOAPPEND` (`fuse_write_flags`).
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Place {
    /// To the end of the file.
    End,
    /// To its offset.
    Offset,
    /// It is asynchronous, and what its program has submitted does not settle that.
    Doubtful,
    /// Its thread may not be looked at, or has not been.
    Unknown,
}

/// What a system call does with its paths.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Purpose {
    /// It looks at what one leads to, or opens or enters that. After `ESTALE` it walks again.
    Look {
        /// Whether the path may have `..` in it.
        climbs: bool,
    },
    /// It renames.
    Rename {
        /// Whether either path may have `..` in it.
        climbs: bool,
        /// Whether it has not asked for `RENAME_NOREPLACE`.
        may_replace: bool,
        /// The [`ending`] of each path, if both are to be seen.
        endings: Option<[u64; 2]>,
    },
    /// It removes a name.
    Remove {
        /// Whether the path may have `..` in it.
        climbs: bool,
    },
    /// It changes the attributes of what one leads to, which may take its owner.
    Change {
        /// Whether the path may have `..` in it.
        climbs: bool,
    },
    /// None of those.
    Other {
        /// Whether it may have a path with `..` in it.
        climbs: bool,
    },
    /// It has come through `io_uring` or from a 32-bit program, or its thread may not be looked at.
    Unknown,
}

/// The call for which the kernel checks a directory's permissions.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Check {
    /// An `open` with `O_CREAT` and `O_EXCL`.
    OfCreate,
    /// A rename without flags.
    OfRename,
    /// An `unlink`, or perhaps an `rmdir`.
    OfRemoval,
    /// Any other, or one that cannot be told.
    Plain,
}

/// Where the bytes of a `READ` go.
pub enum Buffer {
    /// As far as can be told, to no shared mapping of a file of ours.
    Elsewhere,
    /// These parts of them go to such mappings.
    Mapped(Vec<MappedPart>),
    /// Some may, and it cannot be told which.
    MappedSomewhere,
    /// The same for an asynchronous read, where that is nothing unusual.
    PerhapsMapped,
    /// Some may, but after `EAGAIN` its ring pins the buffer anew and asks again (`io_queue_async`). The program sees nothing of that.
    Repeatable,
}

/// Some of the bytes of a `READ`, and their place in a mapped file.
#[derive(Debug, PartialEq, Eq)]
pub struct MappedPart {
    /// Which, counted from the first of the reply.
    pub bytes: Range<usize>,
    /// The file's number.
    pub ino: u64,
    /// Where in it they begin.
    pub offset: u64,
}

/// What a request does not say of its sender.
#[derive(Clone, Debug, Default)]
pub struct Credentials {
    /// The supplementary groups.
    pub groups: Vec<u32>,
    /// The effective capabilities, as a mask.
    pub capabilities: u64,
    /// The users and the groups over whose files those hold, if it is in a user namespace of its own.
    pub mapped_ids: Option<[Vec<Range<u64>>; 2]>,
}

/// A hash of the last name in `path`.
pub fn ending(path: &[u8]) -> u64 {
    FxBuildHasher.hash_one(path.rsplit(|byte| *byte == b'/').find(|name| !name.is_empty()))
}

/// Whether `path` has `..` among its names.
pub fn climbs(path: &[u8]) -> bool {
    path.split(|byte| *byte == b'/').any(|name| name == b"..")
}
