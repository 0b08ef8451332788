//! Borrowing free slots, so that a replay on a full thin disk can have the storage of their closed journals.
//!
//! An UNMAP is a write: a late one would erase the commits of the slot's next tenant. So a borrowed slot is made to look
//! like that of a fenced node whose slot lock the borrower holds. No release can claim it then, and if the borrower
//! dies, an ordinary recovery fences it before it frees the slot.

use allmend_env::{failpoint, now, reached};
use allmend_format::Slot;
use allmend_format::slot::Control;
use futures::future::join_all;

use crate::liveness::registrant::Registrant;
use crate::recovery::slot_lock;
use crate::{Fenced, Result, unwritable_sectors};

/// Few, so that other mounts still find a slot.
const BORROWED_MAX: usize = 8;

impl Fenced {
    /// For a replay that finds a thin disk full. Calls `empty` for each free slot among the first `slots`, while nobody
    /// can mount in it. `empty` must leave no write in flight.
    pub async fn borrow_free_slots(&self, slots: u16, empty: impl AsyncFn(Slot)) -> Result<()> {
        let Some(me) = self.recoverer.upgrade() else { return Ok(()) };
        me.borrowing.lacked_room.set(true);
        let mut controls = me.controls().await?;
        controls.retain(|(slot, _)| slot.0 < slots);
        for some in controls.chunks(BORROWED_MAX) {
            let borrow = async |(slot, control): &(Slot, Control)| {
                if !me.borrowing.is_due(*slot, control) {
                    return Ok(());
                }
                me.borrowing.held.borrow_mut().insert(*slot);
                let outcome = borrow_one(&me, *slot, &empty).await;
                me.borrowing.held.borrow_mut().remove(slot);
                outcome.inspect(|()| {
                    _ = me.borrowing.last.borrow_mut().insert(*slot, (now(), control.recoveries))
                })
            };
            join_all(some.iter().map(borrow)).await.into_iter().collect::<Result<()>>()?;
        }
        Ok(())
    }
}

async fn borrow_one(me: &Registrant, slot: Slot, empty: &impl AsyncFn(Slot)) -> Result<()> {
    // A write that fails may land, and such a slot could not be given back.
    if unwritable_sectors(&me.disk, &[me.superblock.control_offset(slot)]).await?.is_empty()
        && let Some(lock) = slot_lock::take_free(me, slot).await?
    {
        reached("a replay borrowed a free slot");
        failpoint("cluster.borrow.before_empty").await;
        empty(slot).await;
        lock.free_slot(None).await?;
    }
    Ok(())
}
