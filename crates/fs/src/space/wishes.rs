//! Space that a call is much better off with, and can do without.
//!
//! It is looked for in the groups that are to be had at once, in the node's [margin](super::margin), and among its own frees.
//! Other nodes are asked only by one that has lost its margin. The trash gives nothing, and no dead node is waited for.

use std::time::Duration;

use allmend_env as env;

use super::groups::is_stalled;
use super::{Allocator, Reservation};
use crate::{Error, Result};

/// How long a wish waits for the calls that have the margin, and for other nodes. Either may be waiting for a silent one.
const WAIT_MAX: Duration = Duration::from_secs(1);
const POLL: Duration = Duration::from_millis(1);

/// How long the other nodes are left alone once they have had nothing to give.
const REST: Duration = Duration::from_secs(10);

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
        if !self.grant(space, space.wished_blocks.replace(Some(0)).unwrap_or_default()).await? {
            env::reached("a call did without the space that it had wished for");
            space.give_up_wishes();
        }
        Ok(())
    }

    async fn grant(&self, space: &Reservation, blocks: u64) -> Result<bool> {
        let (Some(_turn), had) = (self.trading_turn(), space.blocks()) else { return Ok(false) };
        if !self.pool.is_frugal() {
            let _gathering = self.pool.gathering.lock().await;
            let wanted = || {
                space.approach(blocks);
                blocks - space.blocks()
            };
            // A group that cannot be read is no reason to fail the call.
            _ = self.borrow_any(wanted).await;
            if wanted() == 0 {
                return Ok(true);
            }
            space.approach(had);
        }
        let margin = &self.pool.margin;
        let (_turn, began) = (margin.turn.lock().await, env::now());
        while !space.ensure_with_margin(blocks) {
            let is_lent = margin.is_lent() && began.elapsed() < WAIT_MAX;
            if is_lent {
                self.files()?.empty_buffers().await;
                env::sleep(POLL).await;
            }
            self.end_quarantine().await?;
            if !is_lent {
                self.call_in_for_margin(blocks.saturating_sub(had)).await;
                return Ok(space.ensure_with_margin(blocks));
            }
        }
        Ok(true)
    }

    /// Asks the other nodes for what the pool lacks of `blocks`. A successor has no margin if one of them has adopted its pool.
    async fn call_in_for_margin(&self, blocks: u64) {
        let margin = &self.pool.margin;
        let lacking = blocks.saturating_sub(margin.blocks.get() + self.pool.spare_blocks());
        let may_ask = margin.is_kept.get() && env::now() >= margin.resting_until.get();
        if lacking > 0
            && may_ask
            && !is_stalled(&self.cluster.view())
            && !matches!(env::timeout(WAIT_MAX, self.wait_for_space(lacking)).await, Ok(Ok(_)))
        {
            margin.resting_until.set(env::now() + REST);
        }
    }
}
