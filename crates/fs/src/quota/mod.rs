//! Quotas on directory trees.
//!
//! Every inode is labelled with the quota that it is charged to (XFS says project ID), and each transaction changes its slot's counters
//! along with the inode (`accounts`). So the counts are exact after any crash. A call that would use more first takes
//! a [`Charge`] out of its node's *allowance*, which costs no message. When that runs out, the node polls the others
//! and raises it (`allowance`, `poll`, `book`). The limits are in a nameless file, of which every node has a copy (`table`).
//! `admin::quotas` changes that file, and relabels a tree whose quota is added or removed.
//!
//! A file that has no label meets none of this.

mod accounts;
mod allowance;
mod book;
mod poll;
mod stores;
mod table;

use std::cell::{Cell, RefCell};
use std::rc::{Rc, Weak};
use std::time::Duration;

use allmend_format::inode::Inode;
use allmend_format::quota::{Amount, Limits, Quota, QuotaId};
use allmend_format::{Block, FileId};
use allmend_journal::Change;
use tokio::sync::Notify;

use self::accounts::Accounts;
pub(crate) use self::allowance::Charge;
use self::book::Books;
use self::poll::Others;
pub(crate) use self::table::{QuotaTable, Relabelling};
use crate::volume::Volume;
use crate::{Error, Result};

/// What this node knows of the volume's quotas, and what it may still use of them.
pub(crate) struct Quotas {
    volume: Rc<Volume>,
    sweep: Weak<dyn Sweep>,
    /// The quota file, once it is known that there is one.
    pub file: Cell<Option<FileId>>,
    accounts: RefCell<Accounts>,
    others: Others,
    books: Books,
    /// Whether this node has never read its counters, and may yet.
    awaits_counters: Cell<bool>,
    /// Signalled when this node has begun to add or to remove a quota.
    pub has_work: Notify,
    /// What its last try at that could not read.
    pub walk_failure: RefCell<Option<Error>>,
}

/// What frees orphans.
pub(crate) trait Sweep {
    /// Has `files` freed as soon as they can be, since somebody is waiting for their space. Returns those that go only if they
    /// are asked for again.
    fn hurry(&self, files: Vec<FileId>) -> Vec<FileId>;

    /// Whether it may be about to free files whose quotas it does not know yet.
    fn has_leftovers(&self) -> bool;

    /// Has it find out about those at once.
    fn hurry_leftovers(&self);

    /// For how long this node has been trying to get some file back from its kernel.
    fn longest_recall(&self) -> Duration;
}

impl Quotas {
    pub fn new(volume: Rc<Volume>, sweep: Weak<dyn Sweep>) -> Rc<Self> {
        let (file, accounts, others, books, awaits_counters, has_work, walk_failure) = Default::default();
        Rc::new(Self {
            volume,
            sweep,
            file,
            accounts,
            others,
            books,
            awaits_counters,
            has_work,
            walk_failure,
        })
    }

    /// Counts the change of an inode in the transaction being appended. `None` stands for a file that does not exist.
    pub fn count(&self, file: FileId, old: Option<&Inode>, new: Option<&Inode>) {
        let (old, new) = (charged(old), charged(new));
        if old != new {
            self.accounts.borrow_mut().count(file, old, new);
        }
    }

    /// Fails if such a change has to be counted, and this node is still waiting to read its counters.
    pub fn expect_countable(&self, change: impl FnOnce() -> (Option<Inode>, Option<Inode>)) -> Result<()> {
        let is_counted =
            |(old, new): (Option<Inode>, Option<Inode>)| charged(old.as_ref()) != charged(new.as_ref());
        if self.awaits_counters.get() && is_counted(change()) {
            self.has_work.notify_one();
            return Err(Error::NoPolicy);
        }
        Ok(())
    }

    /// Notes that the quota file has failed with `error`. If it is corrupt, deleting goes on and a repair counts anew.
    pub fn note_failed_read(&self, error: &Error) {
        if error.is_damage() {
            self.awaits_counters.set(error.is_unreadable() && self.table().version == 0);
        }
    }

    /// Commits the counts of what could not be refused while the counters were unread.
    pub async fn commit_late_changes(&self) -> Result<()> {
        if self.accounts.borrow().has_changes() {
            let (room, mut changes) = (self.volume.journal.room().await?, Vec::new());
            self.drain_changes(&mut changes);
            if !changes.is_empty() {
                self.volume.journal.append(room, changes);
            }
        }
        Ok(())
    }

    /// Notes that `file` has been listed as an orphan, so that its space may be about to come back.
    pub fn expect_freeing(&self, file: FileId, inode: &Inode) {
        if let Some(label) = inode.quota.get() {
            self.accounts.borrow_mut().set_dying(file, Some((label, Amount::of(inode))));
        }
    }

    /// Notes that the sweep has freed of `file` what can be freed for now.
    pub fn swept(&self, file: FileId) {
        self.accounts.borrow_mut().set_dying(file, None);
    }

    /// Notes that the sweep has left `file`, and would free it if it were [hurried](Sweep::hurry).
    pub fn left_until_hurried(&self, file: FileId) {
        self.accounts.borrow_mut().set_unhurried(file);
    }

    /// Adds the counters that have changed to a transaction.
    pub fn drain_changes(&self, changes: &mut Vec<Change>) {
        self.accounts.borrow_mut().drain_changes(changes);
    }

    /// Fails unless `file` may be renamed between two directories that hand down these labels. The call then turns to
    /// `Fs::catch_up_for_rename`.
    pub fn check_rename(
        &self,
        file: FileId,
        inode: &Inode,
        [one, other]: [Option<QuotaId>; 2],
    ) -> Result<()> {
        let table = self.table();
        // No limit is evaded at the edge of a mere trash. A file gets its new label as it crosses, which a whole tree could not,
        // nor a file that leaves other names behind.
        let is_alone = !file.is_directory() && inode.links <= 1;
        if one != other && is_alone && table.set_around(one) == table.set_around(other) {
            return Ok(());
        }
        let walk = table.walk();
        let escapes = walk.is_some_and(|walk| other == walk.new && walk.awaits(file, inode));
        if one != other || escapes { Err(Error::OtherQuota) } else { Ok(()) }
    }

    /// See [`Accounts::adopt`]. The others are told what this node uses of a quota that has changed: it may have taken any
    /// amount without a poll, while there was no limit or the files were being counted.
    pub fn adopt(self: &Rc<Self>, table: QuotaTable, new_pages: Vec<Block>) {
        let old = self.table();
        self.accounts.borrow_mut().adopt(table, new_pages);
        self.awaits_counters.set(false);
        let is_news = |quota: &&Quota| {
            quota.limits != Limits::default()
                && old.quotas.get(&quota.id).is_some_and(|old| old != *quota)
                && self.own_use(quota.id) != Amount::ZERO
        };
        let news = Vec::from_iter(self.table().quotas.values().filter(is_news).map(|quota| quota.id));
        if !news.is_empty() {
            let quotas = self.clone();
            allmend_env::spawn(async move { drop(quotas.poll(&news, false).await) });
        }
    }

    /// This node's copy of the quota file.
    pub fn table(&self) -> Rc<QuotaTable> {
        self.accounts.borrow().table().clone()
    }
}

/// The label of a file that has one, and what it is charged.
fn charged(inode: Option<&Inode>) -> Option<(QuotaId, Amount)> {
    Some((inode?.quota.get()?, Amount::of(inode?)))
}
