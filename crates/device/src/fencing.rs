//! Persistent reservations: the means by which the disk itself shuts out a node that was given up for dead.

use std::time::Duration;

use async_trait::async_trait;

use crate::Result;

/// How a preemption ended.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[must_use]
pub enum Preempt {
    /// The key is gone, and none of its writes can still land.
    Done,
    /// The victim's key or our own was already gone, perhaps through a reissued command's first attempt.
    /// This proves nothing about the victim's writes; [`Fencing::read_keys`] tells which key it was.
    Conflict,
}

/// What a disk says that it can do.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Capabilities {
    /// It has COMPARE AND WRITE.
    pub compare_and_write: bool,
    /// It has UNMAP.
    pub unmap: bool,
    /// It has the write-exclusive, all-registrants reservation.
    pub all_registrants: bool,
    /// It can keep reservations through a loss of power.
    pub aptpl: bool,
    /// It is doing so now.
    pub aptpl_active: bool,
}

/// While the reservation stands, only registered keys may write. A handle gets one key, once: when that has
/// been preempted, its writes fail with [`Error::Fenced`](crate::Error::Fenced) for good.
///
/// These commands are always urgent, since recovery waits on them.
#[async_trait(?Send)]
pub trait Fencing {
    /// Registers `key`, to last through a loss of power. A second call fails, whatever became of the first.
    async fn register(&self, key: u64) -> Result<()>;

    /// The key that this handle registered, or tried to, whether or not it still has it.
    fn registered_key(&self) -> Option<u64>;

    /// Gives up our key for good.
    async fn unregister(&self) -> Result<()>;

    /// Every registered key.
    async fn read_keys(&self) -> Result<Vec<u64>>;

    /// Fences whoever is registered under `victim_key`.
    async fn preempt_and_abort(&self, victim_key: u64) -> Result<Preempt>;

    /// The longest that the disk, while it works, takes to finish or abort a command.
    fn command_timeout(&self) -> Duration;

    /// Takes the write-exclusive, all-registrants reservation. It succeeds if that already stands.
    async fn reserve(&self) -> Result<()>;

    /// Whether that reservation stands.
    async fn is_reserved(&self) -> Result<bool>;

    /// From now on, if the disk loses the reservation, every command fails as if this node were fenced.
    fn rely_on_reservation(&self);

    /// Whether that is why commands fail.
    fn has_lost_reservation(&self) -> bool;

    /// What the disk claims to support.
    async fn capabilities(&self) -> Result<Capabilities>;
}
