//! The seam between the adapter and a kernel. `allmend-mount` puts Linux behind it, and the simulator a model.
//!
//! No method has a default body, so a model must say what it leaves out.

mod callers;
mod watchdog;

use std::ops::Range;

use bytes::Bytes;
use futures::future::LocalBoxFuture;
use rustix::io::Errno;

pub use self::callers::*;
pub use self::watchdog::*;
use crate::protocol::abi::NodeId;
use crate::protocol::notification::Notification;
use crate::protocol::reply::Reply;

/// The rights and the size that the kernel has for each of some inodes, if it has that inode.
pub type Review = Vec<Option<(Rights, u64)>>;

/// Gives the generation of an inode, unless that has been forgotten.
pub type Generations = Box<dyn Fn(NodeId) -> Option<u32>>;

/// All that the adapter can do to a kernel, or learn from it.
pub trait Kernel: Callers + Watchdog {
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
    fn expire_dentries(&self, dir: NodeId, names: Vec<Bytes>) -> LocalBoxFuture<'static, ()>;

    /// By how much a timeout may be outlasted. The kernel rounds it up to whole ticks, and honours it through the last one.
    fn timeout_rounding(&self) -> std::time::Duration;

    /// Whether the node may open file handles, and so reach any inode without a lock of the kernel's, and whether that ends
    /// the timeout of the inode's dentry (`fuse_get_dentry`).
    fn can_expire_names(&self) -> bool;

    /// Whether names and long timeouts are given only to what has been quiet for a while. That only spares work, so a
    /// simulation does without it, to meet more of them.
    fn awaits_quiet(&self) -> bool;

    /// Starts to do that to each of `inodes`. False if the mount is out of reach.
    fn expire_names(&self, inodes: Vec<NodeId>) -> LocalBoxFuture<'static, bool>;

    /// Does [`Kernel::expire_names`], [`Kernel::rights_of`] and [`Kernel::size_of`] for many `inodes` in one call. `None` if it cannot.
    fn review(&self, inodes: Vec<NodeId>) -> LocalBoxFuture<'static, Option<Review>>;

    /// Whether a [`Notification::RaiseSize`] for `inode` still waits for a thread or a processor, and not yet for its page.
    fn has_yet_to_raise(&self, inode: NodeId) -> bool;

    /// Whether a request is waiting to be received.
    fn has_request(&self) -> bool;

    /// Whether the connection has been ended under a mount that may live on, as by `umount -f`. Notifications do nothing then.
    fn is_cut_off(&self) -> bool;

    /// Whether the machine ends a connection that leaves a request unanswered for too long.
    fn times_requests_out(&self) -> bool;

    /// Whether a security module has a say in each file's removal.
    fn has_security_labels(&self) -> bool;

    /// What the kernel has been seen to do.
    fn habits(&self) -> crate::Habits;

    /// Says where to find the generation of an inode, without which the node's own calls cannot open its file handle.
    fn learn_generations(&self, of: Generations);

    /// An inode's `i_size`, by a call that sends no request for it. `None` if it cannot be reached.
    fn size_of(&self, inode: NodeId) -> LocalBoxFuture<'static, Option<u64>>;

    /// The same for the attributes by which it checks permissions.
    fn rights_of(&self, inode: NodeId) -> LocalBoxFuture<'static, Option<Rights>>;

    /// Starts a `stat` of the node's own that must send a request. Once that call has returned, the result is its thread.
    fn stat(&self, inode: NodeId) -> LocalBoxFuture<'static, u32>;

    /// Starts a direct read of the node's own, which gets no further than to wait until no copy of a page of `bytes` is
    /// being written back (`fuse_range_is_writeback`). False if the inode cannot be reached.
    fn outlast_write_backs(&self, inode: NodeId, bytes: Range<u64>) -> LocalBoxFuture<'static, bool>;

    /// Starts a seek of the node's own, which takes the inode's `i_rwsem` (`fuse_file_llseek`), and so ends after the call
    /// that holds it now. False if the inode cannot be reached.
    fn outlast_lock_holder(&self, inode: NodeId) -> LocalBoxFuture<'static, bool>;

    /// Ready once [`Kernel::send_dirty_pages`] has a way to the file system that keeps no mount busy, if there is one.
    /// Making it does keep the mount busy, so some program must be waiting for this.
    fn expect_dirty_pages(&self) -> LocalBoxFuture<'static, ()>;

    /// Gives that way up, since it keeps an unmounted file system from ending.
    fn expect_no_dirty_pages(&self);

    /// Ready once the kernel has queued the write-back of every dirty page. False if it could not be asked to.
    fn send_dirty_pages(&self) -> LocalBoxFuture<'static, bool>;

    /// The same for `bytes` of one inode, without the kernel's flusher. It drops no page. Unless it `waits` for the write-backs,
    /// which keeps a thread for as long, the kernel may pass over some (`WB_SYNC_NONE`).
    fn send_dirty_pages_of(
        &self,
        inode: NodeId,
        bytes: Range<u64>,
        waits: bool,
    ) -> LocalBoxFuture<'static, bool>;

    /// Takes references to the cached pages of `inode` that these `parts` lie in, one each and [`HELD_PAGES_MAX`] at most.
    /// It fills none. `None` if the inode cannot be reached, or if that would break a write lease. Only a file that is open
    /// just once can have one, and then `only_user` is a thread that uses it.
    fn hold_pages(
        &self,
        inode: NodeId,
        parts: Vec<Range<u64>>,
        only_user: Option<u32>,
    ) -> LocalBoxFuture<'static, Option<Holding>>;

    /// Whether programs can wait on a futex at all.
    fn has_futexes(&self) -> bool;

    /// Wakes whoever waits at these `offsets` in `inode`. That fills their pages. False if it could not be done.
    fn wake_futexes(&self, inode: NodeId, offsets: Vec<u64>) -> LocalBoxFuture<'static, bool>;

    /// The kernel holds back no write-back and no read-ahead while fewer than this many are unanswered.
    fn background_max(&self) -> u64;

    /// Names a caller that has a file open or mapped, and is about to wait for such calls.
    fn note_waiter(&self, thread: u32);

    /// Whether `thread` is one that makes those calls.
    fn is_ours(&self, thread: u32) -> bool;

    /// Whether it is making a [`Kernel::stat`]. The others send a `GETATTR` only for a check of permissions.
    fn is_own_stat(&self, thread: u32) -> bool;

    /// Prepares a walk of the node's own from the root of the mount through these directories. `None` if it can have no thread now.
    fn walker(&self, names: Vec<Bytes>) -> LocalBoxFuture<'static, Option<Walker>>;

    /// Prepares a rename of the node's own between two such paths of files. It leaves a whiteout, or is an exchange in the name of
    /// [`REPEATER_GROUP`].
    fn repeater(&self, paths: [Vec<Bytes>; 2], is_exchange: bool) -> LocalBoxFuture<'static, Option<Walker>>;

    /// `fs.fuse.max_pages_limit`, if the kernel has that setting.
    fn request_pages_limit(&self) -> Option<u16>;

    /// The size of a page.
    fn page_bytes(&self) -> u64;
}

/// Marks root's exchanges that are only to move dentries. It is the highest id that is not commonly given a meaning.
pub const REPEATER_GROUP: u32 = u32::MAX - 2;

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
