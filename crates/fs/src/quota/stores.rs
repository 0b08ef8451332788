//! Keeping stores to mappings near a limit.
//!
//! The kernel tells of a store only when it writes the page back, and to refuse that would lose it. So the node counts the
//! holes that it hands to mappings. When they could have used up its allowance, it *settles*: it has the kernel send the dirty
//! pages, which are then counted. If those have passed the limit, no more holes are handed out until there is room.
//! **Loads alone use nothing, and cause no refusal.**

use std::rc::Rc;

use allmend_format::quota::{Amount, QuotaId};

use super::{Charge, Quotas};
use crate::{Error, Result};

/// So many blocks of holes are handed out between two settlements, however small the allowance is.
const UNSETTLED_BLOCKS_MIN: i64 = 256;

/// What mappings have had of one quota on this node.
#[derive(Default)]
pub(super) struct Stores {
    unsettled_blocks: i64,
    /// Whether they have taken more than the allowance, and no room has been found since.
    have_overdrawn: bool,
}

impl Quotas {
    /// The quotas around `label` that limit space.
    pub fn limiting(&self, label: Option<QuotaId>) -> Vec<QuotaId> {
        self.table().around(label).filter(|it| it.limits.blocks.is_some()).map(|it| it.id).collect()
    }

    /// Notes that a mapping gets `blocks` of holes. After `NoAllowance` it turns to [`Quotas::settle`].
    pub fn hand_out_holes(&self, quotas: &[QuotaId], blocks: u64) -> Result<()> {
        for &quota in quotas.iter().filter(|_| blocks > 0) {
            let is_due = self.with_account(quota, |account| {
                let blocks_max = account.spare().blocks.max(UNSETTLED_BLOCKS_MIN);
                account.stores.have_overdrawn || account.stores.unsettled_blocks >= blocks_max
            });
            if is_due == Some(true) {
                return Err(Error::NoAllowance { quota, need: Amount::of_blocks(1) });
            }
        }
        for &quota in quotas {
            self.with_account(quota, |account| account.stores.unsettled_blocks += blocks as i64);
        }
        Ok(())
    }

    /// Lets mappings have holes again, or fails with `OverQuota`. The caller has collected their stores, and holds no lock.
    pub async fn settle(self: &Rc<Self>, quota: QuotaId) -> Result<()> {
        let need = Amount::of_blocks(1);
        if self.with_account(quota, |account| account.stores.have_overdrawn) == Some(true) {
            self.raise_allowance(quota, need).await?;
        } else {
            // An allowance makes the next settlement come later. A reader need not wait for it.
            let quotas = self.clone();
            allmend_env::spawn(async move { drop(quotas.raise_in_turn(quota, need).await) });
        }
        self.with_account(quota, |account| account.stores = Stores::default());
        Ok(())
    }

    /// Counts `blocks` that have been stored to, whether or not they fit.
    pub fn charge_stores(self: &Rc<Self>, label: Option<QuotaId>, blocks: u64) -> Charge {
        let amount = Amount::of_blocks(blocks);
        self.charge(label, amount).unwrap_or_else(|_| {
            for quota in self.limiting(label) {
                self.with_account(quota, |it| it.stores.have_overdrawn |= it.spare().blocks < amount.blocks);
            }
            label.map_or_else(Charge::default, |label| self.overdraw(label, amount))
        })
    }
}
