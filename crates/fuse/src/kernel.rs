//! The seam between the adapter and a kernel. `allmend-mount` puts Linux behind it, and the simulator a model.

use std::collections::BTreeSet;
use std::hash::BuildHasher;
use std::ops::Range;

use bytes::Bytes;
use futures::future::LocalBoxFuture;
use rustc_hash::FxBuildHasher;
use rustix::io::Errno;

use crate::protocol::abi::NodeId;
use crate::protocol::notification::Notification;
use crate::protocol::reply::Reply;

/// A call that is over sooner is not worth a look at its sender.
pub const GRACE: std::time::Duration = std::time::Duration::from_millis(200);

/// The wait for a thread that has no id in our PID namespace, and so can give no sign.
pub const WAIT_FOR_UNSEEN: std::time::Duration = std::time::Duration::from_millis(200);

/// The size that a file is left with. No program reads that far.
pub const LAST_SIZE: u64 = 1 << 62;

/// The most descriptors that a mount can have, and so the most that are [posted](Kernel::post).
pub const OPEN_MAX: usize = 1 << 22;

/// Keeps the watchdog informed of something until it is dropped.
pub type Posted = Box<dyn std::any::Any>;

/// Gives the generation of an inode, unless that has been forgotten.
pub type Generations = Box<dyn Fn(NodeId) -> Option<u32>>;

/// All that the adapter can do to a kernel, or learn from it. A simulation puts a model behind this.
pub trait Kernel {
    /// Answers the request with this number. Its sender acts on the answer when it next runs.
    fn reply(&self, unique: u64, reply: Result<Reply, Errno>);

    /// Marks an inode's attributes invalid, and raises its `attr_version`, so that the kernel discards those in
    /// the reply to any request that it has already made (`fuse_reverse_inval_inode`). This never blocks.
    /// False if the kernel has no such inode, or not yet.
    fn expire_attributes(&self, inode: NodeId) -> bool;

    /// Starts a notification that may wait for a lock in the kernel, and that runs on even if the future is
    /// dropped. The result is false if the kernel had nothing by that name.
    fn notify(&self, notification: Notification) -> LocalBoxFuture<'static, bool>;

    /// Starts a [`Notification::ExpireDentry`] for each of these `names` in `dir`.
    fn expire_dentries(&self, dir: NodeId, names: Vec<Bytes>) -> LocalBoxFuture<'static, ()> {
        let sent =
            Vec::from_iter(names.into_iter().map(|name| self.notify(Notification::ExpireDentry(dir, name))));
        Box::pin(async { drop(futures::future::join_all(sent).await) })
    }

    /// By how much a timeout may be outlasted. The kernel rounds it up to whole ticks, and honours it through the last one.
    fn timeout_rounding(&self) -> std::time::Duration {
        std::time::Duration::from_millis(20)
    }

    /// Whether the node may open file handles, and so reach any inode without a lock of the kernel's, and whether that ends
    /// the timeout of the inode's dentry (`fuse_get_dentry`).
    fn can_expire_names(&self) -> bool {
        false
    }

    /// Whether names and long timeouts are given only to what has been quiet for a while. That only spares work, so a
    /// simulation does without it, to meet more of them.
    fn awaits_quiet(&self) -> bool {
        true
    }

    /// Starts to do that to each of `inodes`. False if the mount is out of reach.
    fn expire_names(&self, _inodes: Vec<NodeId>) -> LocalBoxFuture<'static, bool> {
        Box::pin(async { false })
    }

    /// Does [`Kernel::expire_names`] and [`Kernel::rights_of`] for many `inodes` in one call. `None` if it cannot.
    fn review(&self, _inodes: Vec<NodeId>) -> LocalBoxFuture<'static, Option<Vec<Option<Rights>>>> {
        Box::pin(async { None })
    }

    /// Has the attributes and the ACL of `dir` expired if the lease ends, for as long as the result lives. `None` if only the
    /// node can. A drop of pages does that.
    fn post_gate(&self, dir: NodeId) -> Option<Posted> {
        self.post_pages(dir, false)
    }

    /// Whether a [`Notification::RaiseSize`] for `inode` still waits for a thread or a processor, and not yet for its page.
    fn has_yet_to_raise(&self, _inode: NodeId) -> bool {
        false
    }

    /// Whether a request is waiting to be received.
    fn has_request(&self) -> bool;

    /// Whether the connection has been ended under a mount that may live on, as by `umount -f`. Notifications do nothing then.
    fn is_cut_off(&self) -> bool {
        false
    }

    /// Leaves the requests under way unanswered `until` then if this process dies. False if the connection has ended.
    fn keep_callers(&self, _until: allmend_env::Instant) -> bool {
        true
    }

    /// False for a caller outside the node's PID namespace, whose credentials cannot be read, unless it is the node's own user.
    fn serves(&self, _thread: u32, _uid: u32) -> bool {
        true
    }

    /// The credentials of `thread`, which is waiting for a reply and has called itself this user and group.
    /// `None` if they cannot be learned.
    fn credentials(&self, thread: u32, uid: u32, gid: u32) -> Option<Credentials>;

    /// The process to which `thread` belongs, unless that has gone or is hidden. The look waits for nothing.
    fn program_of(&self, _thread: u32) -> Option<Program> {
        None
    }

    /// Says that the node's own `thread` has asked the file numbered `ino` for [`PROBE_ATTRIBUTE`](crate::PROBE_ATTRIBUTE).
    fn note_probe(&self, _thread: u32, _ino: u64) {}

    /// Whether the machine ends a connection that leaves a request unanswered for too long.
    fn times_requests_out(&self) -> bool {
        false
    }

    /// The user and the group of `thread` itself, whatever it has been lent.
    fn own_ids(&self, _thread: u32) -> Option<(u32, u32)> {
        None
    }

    /// Whether `thread` itself has `CAP_FSETID` or is in `group`, whatever it has been lent.
    fn keeps_set_id(&self, _thread: u32, _group: Option<u32>) -> bool {
        false
    }

    /// Whether `thread` has a descriptor of the file numbered `ino`, and none of another that has had the same path.
    fn holds_without_namesake(&self, _thread: u32, _ino: u64) -> LocalBoxFuture<'static, bool> {
        Box::pin(async { false })
    }

    /// Whether `thread` may have a descriptor of a file that has lost this `name`, in any directory.
    fn may_hold_former(&self, _thread: u32, _name: Vec<u8>) -> LocalBoxFuture<'static, bool> {
        Box::pin(async { true })
    }

    /// False if `thread` could have mounted something without being root.
    fn is_in_first_user_namespace(&self, _thread: u32) -> bool {
        true
    }

    /// Whether a security module has a say in each file's removal.
    fn has_security_labels(&self) -> bool {
        false
    }

    /// Whether the request of `thread` comes from a function of the kernel's whose name has this `start`.
    fn is_within(&self, _thread: u32, _start: &'static str) -> LocalBoxFuture<'static, bool> {
        Box::pin(async { false })
    }

    /// The start of the command line of `process`.
    fn command_of(&self, _process: u32) -> LocalBoxFuture<'static, Option<String>> {
        Box::pin(async { None })
    }

    /// Ready once `thread` has acted on the replies that it has been sent so far. Never, if that cannot be told.
    fn has_run(&self, thread: u32) -> LocalBoxFuture<'static, ()>;

    /// Gives `thread`, which has long been waiting for a processor, the first claim to one for a moment.
    fn lend_priority(&self, _thread: u32) {}

    /// What `thread` is doing just now. The look waits for no request.
    fn look_at(&self, thread: u32) -> LocalBoxFuture<'static, Sight>;

    /// Whether `thread` is seen to sleep at a place from which it goes on to clear no page.
    fn has_gone_on(&self, _thread: u32) -> LocalBoxFuture<'static, bool> {
        Box::pin(async { false })
    }

    /// False if `thread` is seen to sleep on something else than a page, or in a fault of its program.
    fn may_wait_for_page(&self, _thread: u32) -> LocalBoxFuture<'static, bool> {
        Box::pin(async { true })
    }

    /// The call that this request belongs to. To place an asynchronous one is costly, and is done only if it `needs_place`.
    fn write_call(&self, write: Write, _needs_place: bool) -> LocalBoxFuture<'static, WriteCall> {
        let place = if write.is_appender { Place::End } else { Place::Offset };
        Box::pin(async move { WriteCall::at(place) })
    }

    /// Whether the node may not read the system call of `thread`.
    fn hides_call(&self, _thread: u32) -> LocalBoxFuture<'static, bool> {
        Box::pin(async { false })
    }

    /// False if a glance shows that this request is all of a plain `write` or `pwrite`.
    fn may_be_a_piece(&self, _write: &Write) -> bool {
        false
    }

    /// Whether the mount is of a type that is told of `sync` and `syncfs`, whatever the handshake says.
    fn passes_on_syncs(&self) -> bool {
        true
    }

    /// Whether `thread` is seen to run a 32-bit program. It must be waiting for a reply, so that no `execve` holds this up.
    fn has_short_words(&self, _thread: u32) -> bool {
        false
    }

    /// Whether `thread` is a worker of `io_uring`. To see that takes no right to trace it, and waits for nothing.
    fn is_ring_worker(&self, _thread: u32) -> bool {
        false
    }

    /// Whether `thread`, which waits for a reply, may be carrying out an operation of `io_uring`.
    fn may_be_in_a_ring(&self, _thread: u32) -> LocalBoxFuture<'static, bool> {
        Box::pin(async { false })
    }

    /// Whether this request is seen to be the first of a ring's operation at its descriptor's position, or if it
    /// [`Transfer::is_after_ring`], of any call there.
    fn goes_by_position(&self, _transfer: Transfer) -> LocalBoxFuture<'static, bool> {
        Box::pin(async { false })
    }

    /// Whether `thread` is waiting in a try of a ring's operation that the kernel had queued, and not in its submission.
    fn is_in_queued_try(&self, _thread: u32) -> LocalBoxFuture<'static, bool> {
        Box::pin(async { false })
    }

    /// Whether the program of `thread` has itself asked for the truncate to `size` that it is waiting for. `None` if that
    /// cannot be told.
    fn asks_to_truncate(&self, _thread: u32, _size: u64) -> LocalBoxFuture<'static, Option<bool>> {
        Box::pin(async { Some(true) })
    }

    /// Which of the files with the numbers `among` `thread` is seen to have open, while it waits for a reply. In an `fcntl`,
    /// only the descriptor of that call counts.
    fn kept_open(&self, _thread: u32, _among: BTreeSet<u64>) -> LocalBoxFuture<'static, BTreeSet<u64>> {
        Box::pin(async { BTreeSet::new() })
    }

    /// Whether `thread` is seen to have the file with the number `ino` as its standard output or error.
    fn has_as_output(&self, _thread: u32, _ino: u64) -> bool {
        false
    }

    /// What `thread`, which is waiting for a reply, is doing with its paths.
    fn purpose(&self, _thread: u32) -> LocalBoxFuture<'static, Purpose> {
        Box::pin(async { Purpose::Unknown })
    }

    /// Whether `thread`, which is waiting for a reply, is seen to be in a `chown`.
    fn is_changing_owner(&self, _thread: u32) -> LocalBoxFuture<'static, bool> {
        Box::pin(async { false })
    }

    /// The same for an `open_by_handle_at`.
    fn is_opening_handle(&self, _thread: u32) -> LocalBoxFuture<'static, bool> {
        Box::pin(async { false })
    }

    /// The same for a `name_to_handle_at` or a `readlinkat`.
    fn is_examining_link(&self, _thread: u32) -> LocalBoxFuture<'static, bool> {
        Box::pin(async { false })
    }

    /// Says where to find the generation of an inode, without which the node's own calls cannot open its file handle.
    fn learn_generations(&self, _of: Generations) {}

    /// Whether `thread`, which is waiting for a reply, is seen to be in a `listxattr`.
    fn is_listing_xattrs(&self, _thread: u32) -> LocalBoxFuture<'static, bool> {
        Box::pin(async { false })
    }

    /// The flags of the `open` in which `thread` is seen to be waiting for a reply.
    fn open_flags(&self, _thread: u32) -> LocalBoxFuture<'static, Option<libc::c_int>> {
        Box::pin(async { None })
    }

    /// Whether `thread` surely waits for attributes only in order to check permissions, and will show them to nobody.
    fn is_checking(&self, _thread: u32) -> LocalBoxFuture<'static, bool> {
        Box::pin(async { false })
    }

    /// The same for a request in the name of user `uid`, with the kind of call. This is quicker, but the request must not have
    /// had its reply.
    fn check_by(&self, _thread: u32, _uid: u32) -> LocalBoxFuture<'static, Option<Check>> {
        Box::pin(async { None })
    }

    /// Whether `thread` is looking up the last name of a [`Check::OfCreate`]. That request must not have had its reply.
    fn is_about_to_create(&self, _thread: u32) -> LocalBoxFuture<'static, bool> {
        Box::pin(async { false })
    }

    /// Whether the lookup that `thread` waits for only checks a dentry that an overlay keeps.
    fn is_revalidating_overlay(&self, _thread: u32) -> LocalBoxFuture<'static, bool> {
        Box::pin(async { false })
    }

    /// Where `thread`, which is waiting to read `bytes` of the file with the number `ino`, will get them. Only if it
    /// `may_repeat` can the answer be [`Buffer::Repeatable`].
    fn buffer_of(
        &self,
        _thread: u32,
        _ino: u64,
        _bytes: Range<u64>,
        _may_repeat: bool,
    ) -> LocalBoxFuture<'static, Buffer> {
        Box::pin(async { Buffer::Elsewhere })
    }

    /// An inode's `i_size`, by a call that sends no request for it. `None` if it cannot be reached.
    fn size_of(&self, inode: NodeId) -> LocalBoxFuture<'static, Option<u64>>;

    /// The same for the attributes by which it checks permissions. Unless the inode `is_open`, only a file handle is tried.
    fn rights_of(&self, inode: NodeId, is_open: bool) -> LocalBoxFuture<'static, Option<Rights>>;

    /// Starts a `stat` of the node's own that must send a request. Once that call has returned, the result is its thread.
    fn stat(&self, inode: NodeId) -> LocalBoxFuture<'static, u32>;

    /// Starts a direct read of the node's own, which gets no further than to wait until no copy of a page of `bytes` is
    /// being written back (`fuse_range_is_writeback`). False if the inode cannot be reached.
    fn outlast_write_backs(&self, inode: NodeId, bytes: Range<u64>) -> LocalBoxFuture<'static, bool>;

    /// Starts a seek of the node's own, which takes the inode's `i_rwsem` (`fuse_file_llseek`), and so ends after the call
    /// that holds it now. False if the inode cannot be reached.
    fn outlast_lock_holder(&self, _inode: NodeId) -> LocalBoxFuture<'static, bool> {
        Box::pin(async { false })
    }

    /// Ready once [`Kernel::send_dirty_pages`] has a way to the file system that keeps no mount busy, if there is one.
    /// Making it does keep the mount busy, so some program must be waiting for this.
    fn expect_dirty_pages(&self) -> LocalBoxFuture<'static, ()> {
        Box::pin(async {})
    }

    /// Gives that way up, since it keeps an unmounted file system from ending.
    fn expect_no_dirty_pages(&self) {}

    /// Ready once the kernel has queued the write-back of every dirty page. False if it could not be asked to.
    fn send_dirty_pages(&self) -> LocalBoxFuture<'static, bool> {
        Box::pin(async { false })
    }

    /// The same for `bytes` of one inode, without the kernel's flusher. It drops no page. Unless it `waits` for the write-backs,
    /// which keeps a thread for as long, the kernel may pass over some (`WB_SYNC_NONE`).
    fn send_dirty_pages_of(
        &self,
        _inode: NodeId,
        _bytes: Range<u64>,
        _waits: bool,
    ) -> LocalBoxFuture<'static, bool> {
        Box::pin(async { false })
    }

    /// Takes references to the cached pages of `inode` that these `parts` lie in, one each and [`HELD_PAGES_MAX`] at most.
    /// It fills none. `None` if the inode cannot be reached, or if that would break a write lease. Only a file that is open
    /// just once can have one, and then `only_user` is a thread that uses it.
    fn hold_pages(
        &self,
        _inode: NodeId,
        _parts: Vec<Range<u64>>,
        _only_user: Option<u32>,
    ) -> LocalBoxFuture<'static, Option<Holding>> {
        Box::pin(async { None })
    }

    /// The numbers of the mount's files that programs are seen to have as descriptors, or as working or root directories.
    fn held_files(&self) -> LocalBoxFuture<'static, BTreeSet<u64>> {
        Box::pin(async { BTreeSet::new() })
    }

    /// Whether programs can wait on a futex at all.
    fn has_futexes(&self) -> bool {
        false
    }

    /// The futexes in the mount's files on which threads are waiting, each as the file's number and an offset.
    fn futex_waits(&self) -> LocalBoxFuture<'static, BTreeSet<(u64, u64)>> {
        Box::pin(async { BTreeSet::new() })
    }

    /// Wakes whoever waits at these `offsets` in `inode`. That fills their pages. False if it could not be done.
    fn wake_futexes(&self, _inode: NodeId, _offsets: Vec<u64>) -> LocalBoxFuture<'static, bool> {
        Box::pin(async { true })
    }

    /// The mapped bytes into which some sleeping call may be copying, with their pages pinned, or any read by the program of
    /// one of these `threads`. Reads from this mount do not count.
    fn copies_under_way(
        &self,
        _threads: Vec<u32>,
        _which: Copies,
    ) -> LocalBoxFuture<'static, Option<Vec<FileBytes>>> {
        Box::pin(async { Some(Vec::new()) })
    }

    /// The kernel holds back no write-back and no read-ahead while fewer than this many are unanswered.
    fn background_max(&self) -> u64 {
        u16::MAX.into()
    }

    /// Names a caller that has a file open or mapped, and is about to wait for such calls.
    fn note_waiter(&self, _thread: u32) {}

    /// Whether `thread` is one that makes those calls.
    fn is_ours(&self, thread: u32) -> bool;

    /// Whether it is making a [`Kernel::stat`]. The others send a `GETATTR` only for a check of permissions.
    fn is_own_stat(&self, thread: u32) -> bool;

    /// Whether `thread`, which is waiting for a reply, is in a call that reads the extended attribute `name`. `None` if that
    /// cannot be told.
    fn is_reading_xattr(&self, _thread: u32, _name: &'static [u8]) -> LocalBoxFuture<'static, Option<bool>> {
        Box::pin(async { None })
    }

    /// Ready once `thread`, which is waiting for a reply, is sure to die of a signal. Never, if that cannot be told.
    /// The sender of a read-ahead does not wait, and may also be gone.
    fn killed(&self, _thread: u32, _may_be_gone: bool) -> LocalBoxFuture<'static, ()> {
        Box::pin(std::future::pending())
    }

    /// Has the pages of an inode dropped if the lease ends, for as long as the result lives. `None` if only the node can.
    fn post_pages(&self, _inode: NodeId, _may_be_dirtied: bool) -> Option<Posted> {
        None
    }

    /// Has the end of an open file hidden if the node ends, for as long as the result lives.
    fn post(&self, _inode: NodeId) -> Option<Posted> {
        None
    }

    /// Has the end of an inode of this size hidden until a successor comes, if the node ends while the result lives.
    fn post_end(&self, _inode: NodeId, _size: u64) -> Option<Posted> {
        None
    }

    /// Keeps the size of `inode` as it is until `thread` has run, if the node ends while the result lives.
    fn post_seek(&self, _inode: NodeId, _thread: u32) -> Option<Posted> {
        None
    }

    /// Prepares a walk of the node's own from the root of the mount through these directories.
    fn walker(&self, names: Vec<Bytes>) -> LocalBoxFuture<'static, Option<Walker>>;

    /// How long a call may wait before its sender is looked at.
    fn grace(&self) -> std::time::Duration {
        GRACE
    }

    /// `fs.fuse.max_pages_limit`, if the kernel has that setting.
    fn request_pages_limit(&self) -> Option<u16> {
        None
    }

    /// The size of a page.
    fn page_bytes(&self) -> u64 {
        4096
    }
}

/// How many pages one [`HeldPages`] has room for.
pub const HELD_PAGES_MAX: usize = 64;

/// References to parts of pages, which show each change even after a page has left its file.
pub trait HeldPages: std::any::Any {
    /// What they hold now, one after the other.
    fn contents(&self) -> Option<Vec<u8>>;

    /// Puts `more` behind them, unless there is no room.
    fn append(&mut self, more: &dyn HeldPages) -> bool;
}

/// What [`Kernel::hold_pages`] has taken.
pub struct Holding {
    /// The parts that were present.
    pub pages: Box<dyn HeldPages>,
    /// The number of bytes of each part that was asked for: none if its page is absent.
    pub lengths: Vec<usize>,
}

/// The attributes by which the kernel checks permissions.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[allow(missing_docs, reason = "as in `struct stat`")]
pub struct Rights {
    pub mode: u32,
    pub uid: u32,
    pub gid: u32,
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
    /// Whether a ring has just transferred these bytes without moving the position.
    pub is_after_ring: bool,
    pub thread: u32,
    pub ino: u64,
    pub offset: u64,
    pub length: usize,
    pub is_write: bool,
    pub cut_at_pages: Option<u16>,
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
    /// All the bytes of such a call, if they begin with this request's, and no other process can take its buffer away.
    pub whole: Option<Bytes>,
    /// False if this is seen to be no earlier request than the last of such a call.
    pub may_go_on: bool,
    /// Tells a call of several requests from every other: its thread, and how many writes that has finished.
    pub serial: Option<(u32, u64)>,
}

impl WriteCall {
    /// One of which only the `place` is known.
    pub fn at(place: Place) -> Self {
        Self { place, bytes_to_come: 0, whole: None, may_go_on: true, serial: None }
    }
}

/// The number of a file, and some of its bytes.
pub type FileBytes = (u64, Range<u64>);

/// What [`Kernel::copies_under_way`] makes of a program whose reads cannot all be seen.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Copies {
    /// If it has a file open for direct reads, they may go to any of its mappings.
    Possible,
    /// It must also use AIO or a ring, and the machine must count a pinned page. Not every file system has its pins counted.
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

/// The thread that a walk's requests will name, and the walk, which starts when it is awaited.
pub type Walker = (u32, LocalBoxFuture<'static, Walk>);

/// How a walk has ended.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Walk {
    /// Every name led to a directory.
    Arrived,
    /// A name had changed or was slow to come, or a lock in the kernel was taken.
    Thwarted,
    /// Another would do no better.
    Impossible,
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

/// The length of the names that our own lookups ask for: one more than a file's name can have.
pub const OWN_NAME_BYTES: usize = 256;

/// The inode that one of our own lookups asks for.
pub fn inode_named(name: &[u8]) -> Option<NodeId> {
    str::from_utf8(name).ok().filter(|name| name.len() == OWN_NAME_BYTES)?.parse().ok().map(NodeId)
}
