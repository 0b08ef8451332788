//! What is to be done to the kernel when the node cannot: once its lease is out, or it has ended.

use allmend_env::Instant;

use crate::protocol::abi::NodeId;

/// The size that a file is left with. No program reads that far.
pub const LAST_SIZE: u64 = 1 << 62;

/// The most descriptors that a mount can have, and so the most that are [posted](Watchdog::post).
pub const OPEN_MAX: usize = 1 << 22;

/// Keeps the watchdog informed of something until it is dropped.
pub type Posted = Box<dyn std::any::Any>;

/// The process that outlives the node.
pub trait Watchdog {
    /// Has the attributes and the ACL of `dir` expired if the lease ends, for as long as the result lives. `None` if only the
    /// node can. A drop of pages does that.
    fn post_gate(&self, dir: NodeId) -> Option<Posted>;

    /// The same for the attributes of any inode. Its pages stay.
    fn post_grant(&self, inode: NodeId) -> Option<Posted>;

    /// Leaves the requests under way unanswered `until` then if this process dies. False if the connection has ended.
    fn keep_callers(&self, until: Instant) -> bool;

    /// Has the pages of an inode dropped if the lease ends, for as long as the result lives. `None` if only the node can.
    fn post_pages(&self, inode: NodeId, kind: PageKind) -> Option<Posted>;

    /// Has the end of an open file hidden if the node ends, for as long as the result lives.
    fn post(&self, inode: NodeId) -> Option<Posted>;

    /// Keeps the size of `inode` as it is until `thread` has run, if the node ends while the result lives.
    fn post_seek(&self, inode: NodeId, thread: u32) -> Option<Posted>;
}

/// What an inode's pages are to the watchdog.
#[derive(Clone, Copy)]
pub enum PageKind {
    /// They must be gone within the lease's margin.
    Clean,
    /// They may be dirty, and their drop may then block.
    Writable,
    /// Other nodes leave them alone for the time that the heartbeat states.
    Pinned,
}
