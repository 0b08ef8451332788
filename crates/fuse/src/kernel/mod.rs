//! The FUSE wire format, and the trait through which the adapter reaches a kernel. Nothing here knows of the file
//! system behind it.

#![allow(missing_docs, reason = "what has no comment is as `linux/fuse.h` describes it")]

pub mod abi;
pub mod handshake;
pub mod notification;
pub mod reply;
pub mod request;

use std::ops::Range;

use allmend_env::Instant;
use futures::future::LocalBoxFuture;
use rustix::io::Errno;

use self::abi::InodeId;
use self::notification::Notification;
use self::reply::Reply;

/// All that the adapter can do to a kernel, or learn from it. A simulation puts a model behind this.
pub trait Kernel {
    /// Answers the request with this number, at once. Its sender acts on the answer when it next runs.
    fn reply(&self, unique: u64, reply: Result<Reply, Errno>);

    /// The same, but another thread may write it later, and anything may pass it except [`Kernel::notify`] and
    /// [`Kernel::has_run`]. Its timeouts end no later for that.
    fn reply_soon(&self, unique: u64, reply: Result<Reply, Errno>);

    /// The last moment at which such a reply had been unwritten for long, as when the node was paused.
    fn last_stall(&self) -> Instant;

    /// Marks an inode's attributes invalid, and raises its `attr_version`, so that the kernel discards those in
    /// the reply to any request that it has already made (`fuse_reverse_inval_inode`). This never blocks.
    /// False if the kernel has no such inode, or not yet.
    fn expire_attributes(&self, inode: InodeId) -> bool;

    /// Starts a notification that may wait for a lock in the kernel, and that runs on even if the future is
    /// dropped. The result is false if the kernel had nothing by that name. One that
    /// [acts before blocking](Notification::acts_before_blocking) is ready as soon as it is seen to block.
    fn notify(&self, notification: Notification) -> LocalBoxFuture<'static, bool>;

    /// Ready once the adapter has been given the requests that the kernel has queued so far. They come in its order,
    /// except that a `LOOKUP` or a `FLUSH` may pass, or be passed by, those of other threads.
    fn read_backlog(&self) -> LocalBoxFuture<'_, ()>;

    /// The credentials of `thread`, which is waiting for a reply and has called itself this user and group.
    /// `None` if they cannot be learned.
    fn credentials(&self, thread: u32, uid: u32, gid: u32) -> Option<Credentials>;

    /// Ready once `thread` has acted on the replies that it has been sent so far, or is blocked in the kernel, for
    /// which the result is false. Never, if that cannot be told.
    fn has_run(&self, thread: u32) -> LocalBoxFuture<'static, bool>;

    /// Ready once `thread`, which has sent a request, is sure to die of a signal, or has gone. Never, if that cannot be told.
    fn killed(&self, thread: u32) -> LocalBoxFuture<'static, ()>;

    /// The size of a page.
    fn page_bytes(&self) -> u64;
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
