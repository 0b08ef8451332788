//! Space that a call is much better off with, and can do without.
//!
//! It is looked for in the groups that are to be had at once, and among the node's own frees. Nothing is called in for it from
//! other nodes or from the trash, and no dead node is waited for.

use super::{Allocator, Reservation};
use crate::{Error, Result};

impl Reservation {
    /// Grows to at least `blocks`. False if the call must do without. `NoSpace` has `with_space` look for them, and try again.
    pub fn wish_for(&self, blocks: u64) -> Result<bool> {
        match self.wished_blocks.get() {
            None => Ok(false),
            Some(_) if self.try_ensure(blocks) => Ok(true),
            Some(_) => {
                self.wished_blocks.set(Some(blocks));
                Err(Error::NoSpace)
            }
        }
    }

    pub fn give_up_wishes(&self) {
        self.wished_blocks.set(None);
    }

    pub(super) fn has_open_wish(&self) -> bool {
        self.wished_blocks.get() > Some(0)
    }
}

impl Allocator {
    /// Answers the open wish of `space`, whose call holds no lock.
    pub(super) async fn grant_or_deny(&self, space: &Reservation) -> Result<()> {
        let blocks = space.wished_blocks.replace(Some(0)).unwrap_or_default();
        let (Some(_turn), had) = (self.trading_turn(), space.blocks()) else {
            space.give_up_wishes();
            return Ok(());
        };
        let _gathering = self.pool.gathering.lock().await;
        let wanted = || {
            space.approach(blocks);
            blocks - space.blocks()
        };
        if !self.pool.is_frugal() {
            // A group that cannot be read is no reason to fail the call.
            _ = self.borrow_any(wanted).await;
        }
        if wanted() > 0 && self.pool.data_in_quarantine().is_some() {
            self.end_quarantine().await?;
        }
        if wanted() > 0 {
            allmend_env::reached("a call did without the space that it had wished for");
            space.approach(had);
            space.give_up_wishes();
        }
        Ok(())
    }
}
