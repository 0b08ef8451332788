//! This slot's share of every quota. Nothing here waits.
//!
//! The pages of counters always equal what a replay of the journal would leave on the disk: they change only while
//! a transaction is appended, and go into that transaction. Each quota's [`Account`] adds up the counters of its own
//! label and of the quotas within it, and the charges that have not been committed yet.

use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;

use allmend_format::quota::{Amount, QuotaId};
use allmend_format::{Block, FileId};
use allmend_journal::Change;
use rustc_hash::FxHashMap;

use super::allowance::Account;
use super::table::QuotaTable;

/// A label, and what is charged to it.
type Charged = (QuotaId, Amount);

/// The counters of this node's slot, and its accounts.
#[derive(Default)]
pub(super) struct Accounts {
    table: Rc<QuotaTable>,
    pages: Vec<Block>,
    changed_pages: BTreeSet<usize>,
    /// By label, what has been committed before the pages were read.
    uncounted: BTreeMap<QuotaId, Amount>,
    /// By label, what calls and buffers have been granted and have not committed.
    uncommitted: FxHashMap<QuotaId, Amount>,
    /// The orphans that the sweep has yet to look at.
    dying: BTreeMap<FileId, Charged>,
    /// Those of them that have not been hurried.
    unhurried: BTreeSet<FileId>,
    /// One for each quota of the table.
    accounts: FxHashMap<QuotaId, Account>,
    /// What to do when the use of a quota next changes (see `book`).
    pub promises: FxHashMap<QuotaId, Box<dyn FnOnce()>>,
}

impl Accounts {
    pub fn table(&self) -> &Rc<QuotaTable> {
        &self.table
    }

    pub fn get(&mut self, quota: QuotaId) -> Option<&mut Account> {
        self.accounts.get_mut(&quota)
    }

    /// Goes by `table` from now on, unless that is old. `new_pages` are this slot's last ones in it, as the disk has
    /// them. A quota that has changed loses its allowance.
    pub fn adopt(&mut self, table: QuotaTable, new_pages: Vec<Block>) {
        if table.version <= self.table.version {
            return;
        }
        let missing = table.pages.len().saturating_sub(self.pages.len());
        self.pages.extend_from_slice(&new_pages[new_pages.len() - missing..]);
        for (label, change) in std::mem::take(&mut self.uncounted) {
            self.change_counter(label, change);
        }
        let old = std::mem::replace(&mut self.table, Rc::new(table));
        self.accounts.retain(|id, _| old.quotas.get(id) == self.table.quotas.get(id));
        for quota in self.table.quotas.values() {
            let account = self.accounts.entry(quota.id).or_insert_with(|| Account::new(quota.limits));
            (account.used, account.dying) = (Amount::ZERO, Amount::ZERO);
        }
        for label in self.table.clone().quotas.keys() {
            let committed = self.pages.get(label.page()).map(|page| page.counter(*label));
            let used = committed.into_iter().chain(self.uncommitted.get(label).copied()).sum();
            self.for_each_around(*label, |account| account.used += used);
        }
        for (label, amount) in self.dying.clone().into_values() {
            self.for_each_around(label, |account| account.dying += amount);
        }
    }

    /// Changes the counters for a `file` that was charged as `old`, and is charged as `new`.
    pub fn count(&mut self, file: FileId, old: Option<Charged>, new: Option<Charged>) {
        for (label, change) in old.map(|(label, amount)| (label, -amount)).into_iter().chain(new) {
            if self.change_counter(label, change) {
                self.for_each_around(label, |account| account.used += change);
            } else if self.table.version == 0 {
                *self.uncounted.entry(label).or_default() += change;
            }
        }
        if self.dying.contains_key(&file) {
            self.set_dying(file, new);
        }
    }

    /// False if there is no page for `label`.
    fn change_counter(&mut self, label: QuotaId, change: Amount) -> bool {
        let Some(page) = self.pages.get_mut(label.page()) else { return false };
        page.set_counter(label, page.counter(label) + change);
        self.changed_pages.insert(label.page());
        true
    }

    pub fn has_changes(&self) -> bool {
        !self.changed_pages.is_empty()
    }

    /// Changes what has been granted to `label` and not committed.
    pub fn add_uncommitted(&mut self, label: QuotaId, change: Amount) {
        *self.uncommitted.entry(label).or_default() += change;
        self.for_each_around(label, |account| account.used += change);
    }

    /// Says how much the sweep may be about to free of `file`.
    pub fn set_dying(&mut self, file: FileId, charged: Option<Charged>) {
        let old = match charged {
            Some(charged) => self.dying.insert(file, charged),
            None => self.dying.remove(&file),
        };
        for (label, change) in old.map(|(label, amount)| (label, -amount)).into_iter().chain(charged) {
            self.for_each_around(label, |account| account.dying += change);
        }
        match (old, charged) {
            (None, Some(_)) => _ = self.unhurried.insert(file),
            (Some(_), None) => _ = self.unhurried.remove(&file),
            _ => {}
        }
    }

    /// Has `file` named again by [`Self::take_orphans_to_hurry`], if it is dying.
    pub fn set_unhurried(&mut self, file: FileId) {
        self.unhurried.extend(self.dying.contains_key(&file).then_some(file));
    }

    /// The orphans within `quota` that the sweep has yet to look at. Each is named once.
    pub fn take_orphans_to_hurry(&mut self, quota: QuotaId) -> Vec<FileId> {
        let is_within = |file: &FileId| self.table.around(Some(self.dying[file].0)).any(|it| it.id == quota);
        self.unhurried.extract_if(.., is_within).collect()
    }

    /// Adds the pages that have changed to a transaction.
    pub fn drain_changes(&mut self, changes: &mut Vec<Change>) {
        while let Some(number) = self.changed_pages.pop_first() {
            let page = &mut self.pages[number];
            page.set_version(page.version().wrapping_add(1));
            changes.push(Change::Write(page.clone()));
        }
    }

    fn for_each_around(&mut self, label: QuotaId, mut change: impl FnMut(&mut Account)) {
        for quota in self.table.around(Some(label)) {
            change(self.accounts.get_mut(&quota.id).expect("every quota has an account"));
            if let Some(tell) = self.promises.remove(&quota.id) {
                tell();
            }
        }
    }
}
