//! An owner's log of the entries that it has changed lately.
//!
//! It lets a lookup wait only for the commit of its own name, and a poller be sent only what is new. It is kept in
//! memory, and may forget at any time: that costs a longer wait or a whole listing.

use std::collections::VecDeque;
use std::ops::RangeInclusive;

use allmend_journal::{Journal, Lsn};

const CHANGES_MAX: usize = 1024;

/// A name that is among this many of the latest changes twice is *contended*.
const RECENT_CHANGES: usize = 32;

pub(crate) struct ChangeLog {
    /// Oldest first.
    changes: VecDeque<Change>,
    /// It has every change since the directory had this version, and they are all changes of entries.
    since_version: u64,
    /// The transaction that made that version.
    since_lsn: Lsn,
}

struct Change {
    key: u64,
    version: u64,
    lsn: Lsn,
}

impl ChangeLog {
    pub fn starting_at(version: u64, lsn: Lsn) -> Self {
        Self { changes: VecDeque::new(), since_version: version, since_lsn: lsn }
    }

    /// Notes a transaction that changed the entries under `keys`. One that changed none may have changed anything.
    pub fn record(&mut self, keys: &[u64], version: u64, lsn: Lsn) {
        if keys.is_empty() {
            *self = Self::starting_at(version, lsn);
        }
        self.changes.extend(keys.iter().map(|&key| Change { key, version, lsn }));
        while self.changes.len() > CHANGES_MAX
            && let Some(oldest) = self.changes.pop_front()
        {
            (self.since_version, self.since_lsn) = (oldest.version, oldest.lsn);
        }
    }

    /// A transaction after which nothing but entries has changed.
    pub fn last_of_attributes(&self) -> Lsn {
        self.since_lsn
    }

    /// A transaction that must be durable before the entries under `keys` are shown.
    pub fn last_of_entries(&self, keys: RangeInclusive<u64>, journal: &Journal) -> Lsn {
        let mut pending = self.changes.iter().rev().take_while(|change| !journal.is_durable(change.lsn));
        pending.find(|change| keys.contains(&change.key)).map_or(self.since_lsn, |change| change.lsn)
    }

    pub fn is_contended(&self, keys: RangeInclusive<u64>) -> bool {
        self.changes.iter().rev().take(RECENT_CHANGES).filter(|change| keys.contains(&change.key)).count() > 1
    }

    /// The keys that have changed since `version`, in order, if the log reaches back that far.
    pub fn keys_since(&self, version: u64) -> Option<Vec<u64>> {
        let newer = self.changes.iter().rev().take_while(|change| change.version > version);
        let mut keys: Vec<_> = (version >= self.since_version).then_some(newer)?.map(|it| it.key).collect();
        keys.sort_unstable();
        keys.dedup();
        Some(keys)
    }
}
