//! Keeping stores to mappings near a limit.
//!
//! The kernel tells of a store only when it writes the page back, and to refuse that would lose it. So the node counts the
//! holes that it hands to mappings. When they could have used up its allowance, it *settles*: it has the kernel send the dirty
//! pages, which are then counted. If those have passed the limit, no more holes are handed out until there is room.
//! Holes that it has been given stay writable, so they are taken back when they exceed the room that is left.
//! **Loads alone use nothing, and cause no refusal.**
//!
//! Descriptors share their pages, so a hole that a reader has loaded can be stored to. Such holes are counted alike, and are
//! refused only once their files have taken more than a writer alone could.

use std::collections::BTreeMap;
use std::rc::Rc;

use allmend_format::FileId;
use allmend_format::quota::{Amount, QuotaId};

use super::{Charge, Quotas};
use crate::{Error, Result};

/// So many blocks of holes are handed out between two settlements, however small the allowance is, but only page by page.
const UNSETTLED_BLOCKS_MIN: i64 = 256;
const PAGE_BLOCKS_MAX: u64 = 16;

/// By so many blocks the stores to files that have readers may pass the limit, before those are refused too.
const SHARED_OVERDRAFT_MAX: i64 = 2 * UNSETTLED_BLOCKS_MIN;

/// What mappings have had of one quota on this node.
#[derive(Default)]
pub(super) struct Stores {
    unsettled_blocks: i64,
    /// How many blocks of holes each file has been given, and has not stored to.
    lent_blocks: BTreeMap<FileId, u64>,
    /// Whether they have taken more than the allowance, and no room has been found since.
    have_overdrawn: bool,
    /// The files that are open for writing, and of which a reader has been given holes, each with its part of the overdraft.
    shared: BTreeMap<FileId, i64>,
}

impl Stores {
    fn refuses(&self, file: FileId, is_for_writer: bool) -> bool {
        let is_abused =
            || self.shared.get(&file) > Some(&0) && self.shared.values().sum::<i64>() > SHARED_OVERDRAFT_MAX;
        self.have_overdrawn && (is_for_writer || is_abused())
    }
}

impl Quotas {
    /// The quotas around `label` that limit space.
    pub fn limiting(&self, label: Option<QuotaId>) -> Vec<QuotaId> {
        self.table().around(label).filter(|it| it.limits.blocks.is_some()).map(|it| it.id).collect()
    }

    /// Notes that a mapping of `file` gets `blocks` of holes. After `NoAllowance` it turns to [`Quotas::settle`].
    pub fn hand_out_holes(
        &self,
        quotas: &[QuotaId],
        file: FileId,
        blocks: u64,
        is_for_writer: bool,
    ) -> Result<()> {
        for &quota in quotas.iter().filter(|_| blocks > 0) {
            let is_due = self.with_account(quota, |account| {
                let blocks_max = account.spare().blocks.max(if blocks <= PAGE_BLOCKS_MAX {
                    UNSETTLED_BLOCKS_MIN
                } else {
                    0
                });
                account.stores.refuses(file, is_for_writer)
                    || account.stores.unsettled_blocks + blocks as i64 > blocks_max
            });
            if is_due == Some(true) {
                return Err(Error::NoAllowance { quota, need: Amount::of_blocks(1) });
            }
        }
        for &quota in quotas.iter().filter(|_| blocks > 0) {
            self.with_account(quota, |account| {
                account.stores.unsettled_blocks += blocks as i64;
                *account.stores.lent_blocks.entry(file).or_default() += blocks;
                if !is_for_writer {
                    account.stores.shared.entry(file).or_default();
                }
            });
        }
        Ok(())
    }

    /// Lets mappings have holes again, or fails with `OverQuota`. The caller has collected their stores, and holds no lock.
    pub async fn settle(self: &Rc<Self>, quota: QuotaId, file: FileId, is_for_writer: bool) -> Result<()> {
        let need = Amount::of_blocks(1);
        if self.with_account(quota, |account| account.stores.refuses(file, is_for_writer)) == Some(true) {
            self.raise_allowance(quota, need).await?;
            self.with_account(quota, |it| {
                it.stores.have_overdrawn = false;
                it.stores.shared.values_mut().for_each(|blocks| *blocks = 0);
            });
        } else {
            // An allowance makes the next settlement come later. A reader need not wait for it.
            let quotas = self.clone();
            allmend_env::spawn(async move { drop(quotas.raise_in_turn(quota, need).await) });
        }
        self.with_account(quota, |it| it.stores.unsettled_blocks = 0);
        Ok(())
    }

    /// The files whose pages must be dropped, since stores to their holes could pass `quota`. Each is named once.
    pub fn holes_to_take_back(&self, quota: QuotaId, is_open: impl Fn(FileId) -> bool) -> Vec<FileId> {
        let files = self.with_account(quota, |account| {
            account.stores.shared.retain(|file, _| is_open(*file));
            let lent = &mut account.stores.lent_blocks;
            lent.retain(|file, blocks| *blocks > 0 && is_open(*file));
            let is_too_much =
                lent.values().sum::<u64>() as i64 > account.room.blocks.max(0) + UNSETTLED_BLOCKS_MIN;
            is_too_much.then(|| std::mem::take(lent).into_keys().collect())
        });
        files.flatten().unwrap_or_default()
    }

    /// Counts `blocks` of `file` that have been stored to, whether or not they fit.
    pub fn charge_stores(self: &Rc<Self>, label: Option<QuotaId>, file: FileId, blocks: u64) -> Charge {
        for quota in self.limiting(label) {
            self.with_account(quota, |account| {
                account.stores.lent_blocks.entry(file).and_modify(|lent| *lent = lent.saturating_sub(blocks));
            });
        }
        let amount = Amount::of_blocks(blocks);
        self.charge(label, amount).unwrap_or_else(|_| {
            for quota in self.limiting(label) {
                self.with_account(quota, |it| {
                    if it.spare().blocks < amount.blocks {
                        it.stores.have_overdrawn = true;
                        it.stores.shared.entry(file).and_modify(|blocks| *blocks += amount.blocks);
                    }
                });
            }
            label.map_or_else(Charge::default, |label| self.overdraw(label, amount))
        })
    }
}
