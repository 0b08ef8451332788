//! Having the volume to oneself, as `fsck` and `mkfs` must.
//!
//! The holder's key is written in the view's head, which a node must also write to join, so the two exclude
//! each other. The holder has no slot, so it writes its heartbeat in the *lobby*. If it dies, the next
//! process that wants the volume fences it.

use allmend_device::Disk;
use allmend_env::failpoint;
use allmend_format::slot::ReservationKey;
use allmend_format::view::Roster;
use allmend_format::{NodeId, Superblock};
use futures::future::{join_all, try_join_all};

use crate::admin::mend::{Mended, Mending};
use crate::admin::mkfs;
use crate::admin::mounted::refuse_if_alive;
use crate::liveness::registrant::{Registrant, Running};
use crate::liveness::silence::Silence;
use crate::liveness::witness::{self, Witnesses};
use crate::membership::register::register;
use crate::recovery::abandoned::clear_if_abandoned;
use crate::recovery::fence::{fence, fence_all_but};
use crate::recovery::recover;
use crate::{Replay, Result, Timing};

pub(super) const NAME: &str = "fsck";

/// The volume, with everyone else fenced or kept out. Dropping it is like dying with it.
pub struct Exclusive {
    me: Running,
    dead: Vec<(NodeId, Silence)>,
    mended: Vec<Mended>,
    reserved_again: bool,
    witness: Option<Witnesses>,
}

impl Exclusive {
    /// Registers `disk` and takes the volume, unless a node is alive on it. Nodes that died with it
    /// mounted are fenced. If the disk has lost its reservation, it gets a new one.
    #[allmend_env::boxed]
    pub async fn take(disk: &Disk, superblock: &Superblock) -> Result<Self> {
        Self::hold(register(disk, superblock, NAME, Timing::default()).await?, Vec::new()).await
    }

    /// Like [`Self::take`], but a damaged view or control sector is rebuilt rather than an error.
    #[allmend_env::boxed]
    pub async fn take_and_mend(disk: &Disk, superblock: &Superblock) -> Result<Self> {
        let mut mending = Mending::begin(disk, superblock).await?;
        mending.fence(superblock).await?;
        mending.finish(superblock).await
    }

    /// Takes the volume under `key`, which is registered already.
    pub(crate) async fn take_as(
        disk: &Disk,
        superblock: &Superblock,
        key: ReservationKey,
        mended: Vec<Mended>,
    ) -> Result<Self> {
        Self::hold(Registrant::start(disk, superblock, NAME, Timing::default(), key).await?, mended).await
    }

    async fn hold(me: Running, mended: Vec<Mended>) -> Result<Self> {
        let mut exclusive = Self { me, dead: Vec::new(), mended, reserved_again: false, witness: None };
        match exclusive.me.unless_stopped(take(&exclusive.me, &mut exclusive.witness)).await? {
            Ok(taken) => (exclusive.dead, exclusive.reserved_again) = taken,
            Err(error) => {
                let _ = exclusive.release().await;
                return Err(error);
            }
        }
        Ok(exclusive)
    }

    /// What [`Self::take_and_mend`] rebuilt.
    pub fn mended(&self) -> &[Mended] {
        &self.mended
    }

    /// The number of the view. Nobody has had the volume between two holds unless it has risen by more than two.
    pub fn view_number(&self) -> u64 {
        self.me.views.number()
    }

    /// The key that keeps the reservation in place.
    pub fn sentinel(&self) -> ReservationKey {
        self.me.views.roster().head.sentinel
    }

    /// Whether the disk had lost its reservation, and has been given a new one.
    pub fn reserved_again(&self) -> bool {
        self.reserved_again
    }

    /// The nodes that died with the volume mounted, and whose journals have yet to be replayed.
    pub fn unrecovered(&self) -> Vec<NodeId> {
        self.dead.iter().map(|(node, _)| *node).collect()
    }

    /// Recovers those nodes, as a mount would.
    #[allmend_env::boxed]
    pub async fn recover(&mut self, replay: Replay) -> Result<()> {
        let one = |(node, silence): &(NodeId, Silence)| recover(&self.me, *node, silence.clone(), &replay);
        // Every replay runs to its end, so that no write is in flight when this returns.
        let outcomes = self.me.unless_stopped(join_all(self.dead.iter().map(one))).await?;
        let mut failed = outcomes.iter().map(Result::is_err);
        self.dead.retain(|_| failed.next() == Some(true));
        outcomes.into_iter().try_for_each(|outcome| outcome.map(drop))
    }

    /// Lets nodes mount again. The session can no longer write.
    #[allmend_env::boxed]
    pub async fn release(self) -> Result<()> {
        let me = &self.me;
        if self.witness.is_some() {
            me.tick_luns().await?;
        }
        drop(self.witness);
        me.views.edit(|roster| _ = roster.head.exclusive.take_if(|key| *key == me.key)).await?;
        me.unregister().await
    }
}

/// Marks the volume as taken and fences everybody else. Returns the nodes that died with it mounted, and
/// whether the reservation had to be taken again.
async fn take(me: &Registrant, witness: &mut Option<Witnesses>) -> Result<(Vec<(NodeId, Silence)>, bool)> {
    me.agreed_controls().await?;
    while me.views.roster().head.exclusive != Some(me.key) {
        clear_if_abandoned(me).await?;
        let number = me.views.number();
        let controls = me.all_controls().await?;
        try_join_all(controls.iter().map(|(slot, control)| refuse_if_alive(me, *slot, control))).await?;
        // If the view's number is the same, nobody has joined since all tenants were found dead.
        let mark = |roster: &mut Roster| {
            if roster.head.number == number && roster.head.exclusive.is_none() {
                roster.head.exclusive = Some(me.key);
            }
        };
        me.views.edit(mark).await?;
    }
    *witness = Some(witness::of_exclusive_hold(me));
    failpoint("cluster.exclusive.after_mark").await;

    let was_lost = !mkfs::is_reserved(&me.disk, me.views.roster().head.sentinel).await?;
    if was_lost {
        tracing::warn!("the disk had lost its reservation; taking it again");
        mkfs::reserve(&me.disk).await?;
        me.views.edit(|roster| roster.head.sentinel = me.key).await?;
    }
    me.disk.rely_on_reservation();

    // Whoever registers from now on sees the mark before it writes anything that matters.
    let tenants = async || -> Result<Vec<NodeId>> {
        let taken = me.all_controls().await?.into_iter().filter(|(_, control)| control.tenant.is_some());
        Ok(taken.map(|(slot, control)| control.node_in(slot)).collect())
    };
    try_join_all(tenants().await?.into_iter().map(|node| fence(me, node))).await?;
    fence_all_but(&me.disk, &[me.key, me.views.roster().head.sentinel]).await?;
    Ok((tenants().await?.into_iter().map(|node| (node, Silence::new(me))).collect(), was_lost))
}
