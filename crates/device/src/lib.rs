//! The shared disk, and all that the file system may assume of it.
//!
//! - A sector is written whole or not at all. Nothing larger is.
//! - Commands in flight together have no order, and a read that overlaps a write may see any mix.
//! - Once a command has returned, no copy of it can still land. Dropping its future recalls nothing: then,
//!   as when its node dies or is paused, it may land until the node has been fenced.
//! - Readable is not durable. Before acting on what another node wrote, read it, [flush](Device::flush), and
//!   check that the [session](Device::session) is still the same.
//! - The disk may stall, restart or fail over. That delays a caller, and never gives it an error.
//!
//! [`Device`] moves data and [`Fencing`] decides who may. The `iscsi` crate implements them for one LUN, and `luns` for all of a volume.

mod error;
mod fencing;
mod stats;
mod trials;

use std::any::Any;
use std::net::IpAddr;
use std::rc::Rc;

use async_trait::async_trait;
use bytes::Bytes;

pub use error::{Error, Result};
pub use fencing::{Capabilities, DrainMark, Elsewhere, Fencing, Preempt, Testimony, Witness};
pub use stats::{Latency, LunStats, PathState, PathStatus, Stats};
pub use trials::{Decoy, Doubt, Finding, Login, OtherMachine, Trials, Verdict};

/// The unit of every offset and length, and the most that a disk writes atomically.
pub const SECTOR_BYTES: usize = 512;

/// A handle on the disk. The last one to be dropped closes it.
pub type Disk = Rc<dyn Device>;

/// How a compare-and-write ended.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[must_use]
pub enum Swap {
    /// The sector matched, and its new contents are durable.
    Done,
    /// The sector did not match. A reissued command may have met its own first attempt, so read it again.
    Miscompare,
}

/// One node's access to the shared disk. Offsets and lengths are in bytes, and are whole sectors.
#[async_trait(?Send)]
pub trait Device: Any + Fencing + Trials {
    /// Reads any number of sectors.
    async fn read(&self, offset: u64, len: usize) -> Result<Bytes>;

    /// [`Device::read`], for the contents of files. It may take another session, so a later flush proves nothing of it.
    async fn read_data(&self, offset: u64, len: usize) -> Result<Bytes> {
        self.read(offset, len).await
    }

    /// Writes any number of sectors, durably. Until it returns, a crash may keep any subset of them.
    async fn write(&self, offset: u64, data: Bytes) -> Result<()>;

    /// [`Device::write`], which may take a read of the same sectors along. True if that has shown `data`. False proves nothing.
    async fn write_and_look(&self, offset: u64, data: Bytes) -> Result<bool>;

    /// Replaces one sector, atomically and durably, if it holds `expected`.
    async fn compare_and_write(
        &self,
        offset: u64,
        expected: &[u8; SECTOR_BYTES],
        new: &[u8; SECTOR_BYTES],
    ) -> Result<Swap>;

    /// Whether the disk cannot be trusted to keep compare-and-writes apart, so that its handles take turns at them. They are
    /// then slow, and atomic only among the handles that do.
    fn takes_turns(&self) -> bool;

    /// Says that no release which takes no turns can use the disk any more. Where there are turns, a compare-and-write is from
    /// then on a read and a write.
    fn assume_all_take_turns(&self);

    /// [`Device::compare_and_write`], without waiting for a turn. Where there are turns, it may not be atomic.
    async fn compare_and_write_out_of_turn(
        &self,
        offset: u64,
        expected: &[u8; SECTOR_BYTES],
        new: &[u8; SECTOR_BYTES],
    ) -> Result<Swap>;

    /// Lets a thin disk take a range back. It is advice: the range may afterwards read as anything.
    async fn unmap(&self, offset: u64, len: u64) -> Result<()>;

    /// Makes durable all that could be read when it began, whoever wrote it. Under a reservation it counts
    /// as a write, and so needs a registration.
    ///
    /// A thin disk may have cached more than it has room for. The flush is then repeated for a few seconds.
    async fn flush(&self) -> Result<()>;

    /// Returns when a flush through any clone waits for room. It is for one task, which is to make some.
    async fn flush_lacks_room(&self);

    /// A number that rises whenever the disk may have lost its cache. If it is the same before a read and
    /// after the flush that follows, what was read is durable.
    fn session(&self) -> u64;

    /// The same disk, for commands that overtake all that wait. Keep them few and small.
    #[must_use]
    fn urgent(&self) -> Disk;

    /// The same disk through a new session, which has no key and shares no fate with this one. It fails if the disk is away.
    async fn another_session(&self) -> Result<Disk>;

    /// What tells this disk from a copy of it: the LUN's name and number, and the portals that lead there.
    fn identity(&self) -> String;

    /// The URL by which it was reached.
    fn url(&self) -> String;

    /// What its array calls it. The name that is most surely unique comes first.
    fn names(&self) -> Vec<String>;

    /// The disk's size.
    fn capacity_bytes(&self) -> u64;

    /// Asks the disk for its size again, in case it has been enlarged.
    async fn refresh_capacity(&self) -> Result<()>;

    /// Whether the disk has several controllers. A failover may hold one node's commands long after another's.
    fn can_fail_over(&self) -> bool;

    /// How long other nodes may have to wait just now, before they can leave a controller that this one sees is lost.
    fn failover_delay(&self) -> std::time::Duration;

    /// A count that changes whenever any controller answers anything, be it only a ping or one step of a login.
    fn times_heard(&self) -> u64;

    /// How long ago a read or a write last succeeded. Of several LUNs, only the first counts.
    fn since_served(&self) -> std::time::Duration;

    /// The address from which this node reaches the disk. Unless told otherwise, it meets its peers there.
    fn local_ip(&self) -> IpAddr;

    /// What has been done through this handle and its clones.
    fn stats(&self) -> Stats;

    /// Closes the disk for every clone. Unanswered and later commands fail with [`Error::Closed`].
    fn close(&self);
}
