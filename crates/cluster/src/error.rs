//! What can go wrong, in words that say what to do about it.

use std::net::SocketAddr;

use allmend_format::slot::NAME_BYTES_MAX;
use allmend_format::{NodeId, Protocols, Slot};

/// Why a node could not join, or a tool could not do its work.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "the messages say it")]
pub enum Error {
    #[error(transparent)]
    Disk(#[from] allmend_device::Error),
    #[error("this disk is not fit for a volume, because it lacks {need}. {why}")]
    CannotFence { need: &'static str, why: String },
    #[error("other software is registered with this disk; stop it there first")]
    RegisteredByOthers,
    #[error("other software holds a reservation on this disk; release it there first")]
    ReservedByOthers,
    #[error(
        "the disk has lost the reservation that keeps fenced nodes out; \
         stop every node and run `allmend fsck`, which takes it again"
    )]
    NoReservation,
    #[error("all {0} slots belong to running nodes; unmount one of them, or add slots with `allmend grow`")]
    NoFreeSlot(u16),
    #[error(
        "node {node} speaks versions {theirs} of the protocol and this release {ours}; \
         upgrade by way of a release that shares a version with both"
    )]
    Protocol { node: NodeId, theirs: Protocols, ours: Protocols },
    #[error("the volume is mounted by {0}; unmount it everywhere first")]
    Mounted(String),
    #[error(
        "the volume is mounted by {0}, which is silent and may only be paused or cut off; \
         if it is dead, fence it with `allmend fsck`, or give --assume-dead"
    )]
    Silent(String),
    #[error("`allmend fsck` or `allmend mkfs` has the volume to itself; wait for it to end")]
    Exclusive,
    #[error("cannot listen for peers on {address}: {cause}; choose another address with --listen")]
    Listen { address: SocketAddr, cause: String },
    #[error("a node's name has at most {NAME_BYTES_MAX} bytes; choose a shorter one with --name")]
    NameTooLong,
    #[error("{0}; `allmend status` lists the nodes")]
    NoSuchNode(String),
    #[error("the control sector of slot {0} is damaged; stop every node and run `allmend fsck --repair`")]
    DamagedControl(Slot),
    #[error("the ledger of slot {0} looks damaged; run `allmend scrub`")]
    DamagedLedger(Slot),
    #[error("the list of members on the disk is damaged; stop every node and run `allmend fsck --repair`")]
    DamagedView,
    #[error(
        "the disk cannot read sector {0}, through which the nodes coordinate; \
         see to the disk, or stop every node and run `allmend fsck --repair`"
    )]
    Unreadable(u64),
    #[error(
        "the disk cannot write the list of members; see to the disk, or stop every node and run `allmend fsck --repair`"
    )]
    UnwritableView,
    #[error("cannot replay the journal of node {node}: {cause}")]
    Replay { node: NodeId, cause: String },
    #[error(transparent)]
    Stopped(#[from] Stopped),
}

/// Why this node is no longer a member. It never becomes one again.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "the messages say it")]
pub enum Stopped {
    #[error("this node has been fenced: the others took it for dead; mount again")]
    Fenced,
    #[error("this node is being fenced: it was cut off from the others, or it was ordered; mount again")]
    Evicted,
    #[error(
        "this node has stopped: the disk has lost the reservation that keeps fenced nodes out; \
         run `allmend fsck`, which takes it again, and then mount again"
    )]
    ReservationLost,
    #[error(
        "this node has stopped: the disk has lost writes that it had confirmed, as if it had been put back to a \
         snapshot; mount again to use it as it is now"
    )]
    RolledBack,
    #[error(
        "this node has stopped: its machine leaves it too little processor time, and the others were waiting for it; \
         mount again"
    )]
    Starved,
    #[error("this node has left the cluster")]
    Left,
    #[error("this node has stopped: {0}")]
    Failed(String),
}

/// The node that was called is expired or gone. It may or may not have acted on the call.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("the node that was called is gone")]
pub struct Gone;
