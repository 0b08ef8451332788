//! Persistent reservations: the means by which the disk itself shuts out a node that was given up for dead.

use std::cell::Cell;
use std::rc::Rc;

use async_trait::async_trait;

use crate::{Disk, Result, SECTOR_BYTES};

/// A sector in which a fence of this handle would show.
pub struct Witness {
    /// Where it lies.
    pub offset: Cell<u64>,
    /// What its contents mean, given what `durable` was when the read was sent.
    pub testify: Box<Testify>,
    /// For an owner that keeps writing the sector: a number for its last write that is known to be durable.
    pub durable: Cell<u64>,
    /// A fence shows in at least one witness of this kind before the key is touched. If they all show none, read
    /// in the order in which they were heeded, a key that the array has lost may be registered again.
    pub precedes_preemption: bool,
    /// Whether it lies apart from the heartbeats, where the disk may be far slower. It then holds up only plain writes,
    /// and none to the sector of a witness that is not slow, so that the heartbeats go on.
    pub may_be_slow: bool,
}

type Testify = dyn Fn(&[u8; SECTOR_BYTES], u64) -> Testimony;

/// What a [`Witness`] says.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Testimony {
    /// It shows no fence.
    Unfenced,
    /// A fence has begun, or is long over.
    Fenced,
    /// It has lost a durable write, so the disk has been put back to an earlier state. That counts as a fence.
    RolledBack,
    /// The sector is damaged, so the key alone decides.
    Unclear,
}

/// A sector in which a handle tells its fencers that it is *draining*: it has taken a lost path's registration, and
/// is waiting for that path's writes. No fencer's preemption would wait for those.
pub struct DrainMark {
    /// Where it lies.
    pub offset: u64,
    /// Gives what is to replace the sector, so that it says whether the handle is draining. That must differ from all
    /// that the sector has held, so that no compare-and-write that was lost with its connection can undo it.
    /// It fails if the sector shows a fence, or is damaged.
    pub rewrite: Box<Rewrite>,
    /// Whether the sector says already that the handle is not draining. If not, the handle has it say so when it can.
    pub is_clear: bool,
    /// A bit for each of the volume's LUNs on which a path is being drained.
    pub drainers: Cell<u64>,
}

impl DrainMark {
    /// What is to replace `sector`, now that the session with this `lun` is draining, or no longer is.
    pub fn say(
        &self,
        lun: usize,
        is_draining: bool,
        sector: &[u8; SECTOR_BYTES],
    ) -> Result<[u8; SECTOR_BYTES], Testimony> {
        self.drainers.update(|others| others & !(1 << lun) | u64::from(is_draining) << lun);
        (self.rewrite)(sector, self.drainers.get() != 0)
    }
}

/// Gives the disk on which a witness or a mark lies, for as long as that is open.
pub type Elsewhere = Rc<dyn Fn() -> Option<Disk>>;

type Rewrite = dyn Fn(&[u8; SECTOR_BYTES], bool) -> Result<[u8; SECTOR_BYTES], Testimony>;

/// How a preemption ended.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[must_use]
pub enum Preempt {
    /// The key is gone for good. None of its writes can still land, unless somebody else has been preempting
    /// it too: the two may each have taken some of its paths.
    Done,
    /// The victim's key is gone for good, or else our own is; [`Fencing::read_keys`] tells which. This proves
    /// nothing about the writes that the disk had accepted from the victim.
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
/// Bits 57 to 60 of a key are the device's own. They are ignored, and read as zeros.
///
/// These commands are always urgent, since recovery waits on them.
#[async_trait(?Send)]
pub trait Fencing {
    /// Registers `key`, to last through a loss of power. A second call fails, unless the disk has rejected the first.
    async fn register(&self, key: u64) -> Result<()>;

    /// Makes room in a full table, by taking one of the registrations of `dead_key` away. It needs no key, and is no
    /// fence. False if that key has none, or if the disk does not allow it.
    async fn free_registration(&self, dead_key: u64) -> Result<bool>;

    /// The key that this handle registered, or tried to, whether or not it still has it.
    fn registered_key(&self) -> Option<u64>;

    /// Gives up our key for good.
    async fn unregister(&self) -> Result<()>;

    /// The key of each registration. A node has one for each of its paths.
    async fn read_keys(&self) -> Result<Vec<u64>>;

    /// Ends the sessions of whoever is registered under `victim_key`, if the disk allows, so that nothing that is still
    /// on its way from there arrives. It is no fence: the victim may log in again.
    async fn end_sessions(&self, victim_key: u64) -> Result<()>;

    /// Whether the disk may have given `victim_key` back to a node that was waiting for a write on a path without a
    /// registration. No preemption would wait for that write. Ask before preempting a victim that keeps no
    /// [`DrainMark`].
    async fn may_hide_a_write(&self, victim_key: u64) -> Result<bool>;

    /// Fences whoever is registered under `victim_key`, on all its paths.
    async fn preempt_and_abort(&self, victim_key: u64) -> Result<Preempt>;

    /// Returns once every write that the disk had accepted before this call has landed or never will. It
    /// disturbs all nodes for a moment, so keep it for a fence that has no other proof.
    async fn drain(&self) -> Result<()>;

    /// Takes the write-exclusive, all-registrants reservation. It succeeds if that already stands.
    async fn reserve(&self) -> Result<()>;

    /// Sees to it that a disk which restarts gives back the reservation that the sentinel holds. The handle that
    /// registered `sentinel_key` may be unable to write afterwards.
    async fn anchor_reservation(&self, sentinel_key: u64) -> Result<()>;

    /// Registers `sentinel_key` at each controller that serves and lacks it, if there is room. The reservation then outlasts
    /// any controller's loss of its registrations. Callers that come together may each take one.
    async fn spread_sentinel(&self, sentinel_key: u64) -> Result<()>;

    /// Whether that reservation stands.
    async fn is_reserved(&self) -> Result<bool>;

    /// From now on, if the disk loses the reservation, every command fails as if this node were fenced.
    fn rely_on_reservation(&self);

    /// Whether that is why commands fail.
    fn has_lost_reservation(&self) -> bool;

    /// Until `witness` is dropped, it is read before anything else is sent after a login or a pause. If it shows a
    /// fence, writes fail for good, even if the disk has this handle's key again.
    fn heed(&self, witness: &Rc<Witness>);

    /// The same, for a witness that lies in another `place`.
    fn heed_elsewhere(&self, witness: &Rc<Witness>, place: Elsewhere);

    /// Whether writes fail because a witness has shown that the disk was put back to an earlier state.
    fn has_been_put_back(&self) -> bool;

    /// Until `mark` is dropped, it is written before each drain and after it.
    fn keep_mark(&self, mark: &Rc<DrainMark>);

    /// The same, for a mark that lies in another `place`. This disk is its volume's `lun`.
    fn keep_mark_elsewhere(&self, mark: &Rc<DrainMark>, lun: usize, place: Elsewhere);

    /// What the disk claims to support.
    async fn capabilities(&self) -> Result<Capabilities>;
}
