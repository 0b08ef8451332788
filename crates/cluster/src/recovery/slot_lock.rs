//! The slot lock: the right to replay one dead incarnation's journal.
//!
//! It is taken by comparing against that incarnation's generation, so it cannot be had, or waited
//! for, once the recovery is over: a node that lives in the slot holds no lock on it. It passes
//! from one recoverer to the next only after the first has been fenced, so two never write at once.

use std::net::SocketAddr;

use allmend_env::{failpoint, reached};
use allmend_format::slot::{Control, Recovery, Tenant, Writer};
use allmend_format::{NodeId, Slot};

use crate::detection::unwatched::find_dead;
use crate::liveness::registrant::Registrant;
use crate::liveness::witness::{self, Witnesses};
use crate::recovery::fence::{fence, fence_key};
use crate::sectors::slots::Reading;
use crate::{Fenced, Result};

/// The lock of a dead incarnation's slot, held by this node.
pub(crate) struct SlotLock<'a> {
    me: &'a Registrant,
    dead: NodeId,
    /// What the dead node was called.
    pub name: String,
    /// Where it listened.
    pub address: Option<SocketAddr>,
    /// Needed only by a recoverer that has no slot of its own.
    witness: Option<Witnesses>,
}

/// How an attempt to take a slot lock ended.
pub(crate) enum Taking<'a> {
    Taken(SlotLock<'a>),
    /// The generation has risen: someone else has done the work.
    Done,
    /// A live recoverer has the lock, and has kept it for so long that the caller may want to
    /// do something else.
    Busy,
}

/// Takes the slot lock, from a dead recoverer if need be. A live one is left to its work.
#[allmend_env::boxed]
pub(crate) async fn take<'a>(me: &'a Registrant, fenced: &Fenced) -> Result<Taking<'a>> {
    let (dead, began) = (fenced.node(), me.clock.now());
    let mut displaced = None;
    loop {
        let lock = |control: &mut Control| match &mut control.tenant {
            Some(tenant) if control.generation == dead.generation && tenant.recoverer == displaced => {
                tenant.recoverer = Some(me.as_writer());
            }
            _ => {}
        };
        let control = me.edit_control(dead.slot, lock).await?;
        let Some(holder) = control.tenant_if(dead).and_then(|tenant| tenant.recoverer) else {
            reached("the generation had risen before the slot lock was tried");
            return Ok(Taking::Done);
        };
        if holder.key == me.key && me.borrowing.holds(dead.slot) {
            me.next_tick().await;
            return Ok(Taking::Busy);
        }
        if holder.key == me.key {
            return Ok(Taking::Taken(SlotLock::new(me, dead, control)));
        }
        reached("a recovery was left to a live recoverer");
        let has_died = tokio::select! {
            biased;
            moved = moves_on(me, dead, holder) => moved.map(|()| false)?,
            silence = find_dead(me, holder, None) => silence?.is_some(),
        };
        // A recoverer that has finished, and has moved from the lobby to a slot, also looks dead.
        if has_died && holds(me, dead, holder).await? {
            tracing::warn!("the recoverer of node {dead} has died too; taking over");
            reached("a recoverer was replaced");
            match holder.node {
                Some(node) => _ = fence(me, node).await?,
                None => fence_key(&me.disk, holder.key).await?,
            }
            failpoint("cluster.recover.before_takeover").await;
            displaced = Some(holder);
        } else if me.clock.since(began) >= me.timing.fence_after * 2 {
            return Ok(Taking::Busy);
        }
    }
}

/// Gives a free slot a tenant that never lived, and takes its lock (see `free_slots`). `None` if it is not free.
pub(super) async fn take_free(me: &Registrant, slot: Slot) -> Result<Option<SlotLock<'_>>> {
    let nobody = Tenant { recoverer: Some(me.as_writer()), ..Tenant::FENCED };
    let control =
        me.edit_control(slot, |control| _ = control.tenant.get_or_insert_with(|| nobody.clone())).await?;
    Ok((control.tenant == Some(nobody)).then(|| SlotLock::new(me, control.node_in(slot), control)))
}

/// Whether `holder` still has the slot lock of `dead`.
async fn holds(me: &Registrant, dead: NodeId, holder: Writer) -> Result<bool> {
    let control = me.control(dead.slot, Reading::Hint).await?;
    Ok(control.tenant_if(dead).is_some_and(|tenant| tenant.recoverer == Some(holder)))
}

/// Waits until `holder` no longer has the slot lock of `dead`.
async fn moves_on(me: &Registrant, dead: NodeId, holder: Writer) -> Result<()> {
    while holds(me, dead, holder).await? {
        me.next_tick().await;
    }
    Ok(())
}

impl<'a> SlotLock<'a> {
    fn new(me: &'a Registrant, dead: NodeId, control: Control) -> Self {
        let address = control.tenant.map(|tenant| tenant.address);
        Self {
            me,
            dead,
            name: control.name,
            address,
            witness: me.node.get().is_none().then(|| witness::of_slot_lock(me, dead)),
        }
    }

    /// Raises the generation, frees the slot and lets go of the lock, all in one write. With a `record`, it counts as a
    /// recovery.
    pub async fn free_slot(self, record: Option<&Recovery>) -> Result<()> {
        drop(self.witness);
        let free = |control: &mut Control| {
            if control.tenant_if(self.dead).is_some() {
                control.generation += 1;
                control.tenant = None;
                if let Some(record) = record {
                    control.recoveries = control.recoveries.saturating_add(1);
                    control.last_recovery = Some(record.clone());
                }
            }
        };
        self.me.edit_control(self.dead.slot, free).await.map(drop)
    }
}
