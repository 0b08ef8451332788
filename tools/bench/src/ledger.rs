//! What each name in one directory may be seen to hold.
//!
//! A name goes through numbered versions, made by one writer at a time; being absent is a version
//! too. An answer is right if it shows a version that has been started, and is no older than
//! the last one completed before the call began. The one exception: if that version's writer has
//! since died, and it was neither closed under this name nor seen from elsewhere, the name may
//! have fallen back as far as the last version that was.
//!
//! Nothing here makes a system call, so a lock on a ledger is never held across one.

use serde::{Deserialize, Serialize};

use crate::node::Incarnation;

pub type Version = u32;

/// What the names hold when a run starts.
pub const FIRST_VERSION: Version = 1;

/// Sizes repeat after this many versions at most.
pub const SIZE_CYCLE: Version = 32;

/// What a call showed of a name.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum Seen {
    Absent,
    Listed,
    Size(u64),
    Version(Version),
}

/// A finished change of a name, as its driver announces it to the others.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Change {
    pub version: Version,
    pub present: bool,
    pub writer: Incarnation,
}

impl Change {
    /// Whether `seen` is just what this change left. `size` is that of its version.
    pub fn accounts_for(&self, seen: Seen, size: u64) -> bool {
        match self.present {
            true => [Seen::Listed, Seen::Size(size), Seen::Version(self.version)].contains(&seen),
            false => seen == Seen::Absent,
        }
    }
}

/// The versions of one name.
#[derive(Clone, Copy, Debug)]
pub struct Entry {
    /// The last version that a writer has begun to make.
    pub started: Version,
    /// The last version whose writer's calls have all returned.
    pub completed: Version,
    /// No crash may take the name back beyond this.
    pub safe: Version,
    /// The newest version that is an absence, or 0.
    absence: Version,
    pub completed_by: Incarnation,
    started_by: Incarnation,
    /// Whether a change is under way.
    busy: bool,
    /// The ledger's clock when a change last began or ended.
    changed_at: u64,
}

impl Entry {
    pub fn new(present: bool) -> Entry {
        Entry {
            started: FIRST_VERSION,
            completed: FIRST_VERSION,
            safe: FIRST_VERSION,
            absence: if present { 0 } else { FIRST_VERSION },
            completed_by: Incarnation::NONE,
            started_by: Incarnation::NONE,
            busy: false,
            changed_at: 0,
        }
    }

    /// A name that another machine's driver writes. It never goes backwards; the rest is that driver's to judge.
    pub fn foreign(removable: bool) -> Entry {
        let absence = if removable { Version::MAX } else { 0 };
        Entry { started: Version::MAX, absence, busy: true, ..Entry::new(true) }
    }

    pub fn present(&self) -> bool {
        self.completed != self.absence
    }

    pub fn idle(&self) -> bool {
        !self.busy
    }

    /// The oldest version that a call begun now may see, if nobody dies.
    pub fn floor(&self) -> Version {
        self.completed.max(self.safe)
    }

    /// The oldest version from `floor` on that would give this answer.
    pub fn explain(&self, seen: Seen, floor: Version, size_of: impl Fn(Version) -> u64) -> Option<Version> {
        let last = self.started.min(floor.saturating_add(SIZE_CYCLE));
        let mut files = (floor..=last).filter(|&version| version != self.absence);
        match seen {
            // Only the newest absence is remembered, and it may have been an earlier one.
            Seen::Absent => (self.absence >= floor).then_some(floor),
            Seen::Listed => files.next(),
            Seen::Size(size) => files.find(|&version| size_of(version) == size),
            Seen::Version(version) => (floor..=self.started).contains(&version).then_some(version),
        }
    }

    /// Notes that `reader` saw `version`. Once a node other than its writer has, no crash may take it back.
    pub fn shown(&mut self, version: Version, reader: Incarnation) {
        if reader != self.completed_by && reader != self.started_by {
            self.safe = self.safe.max(version);
        }
    }
}

/// The entries of one directory's names, by their numbers.
pub struct Ledger {
    pub entries: Vec<Entry>,
    /// Counts the starts and ends of changes, so a listing can tell which names stood still.
    pub clock: u64,
    /// The name most recently given a file.
    pub latest: usize,
    /// For each name, the newest change that another driver has announced. Empty until there is one.
    pub heard: Vec<Option<Change>>,
}

impl Ledger {
    pub fn new(entries: Vec<Entry>) -> Ledger {
        Ledger { entries, clock: 0, latest: 0, heard: Vec::new() }
    }

    pub fn hear(&mut self, index: usize, change: Change) {
        self.heard.resize(self.entries.len(), None);
        if self.heard[index].is_none_or(|known| known.version < change.version) {
            self.heard[index] = Some(change);
            self.latest = if change.present { index } else { self.latest };
        }
    }

    /// The first name from `start` on, going round, that is `wanted`.
    pub fn find(&self, start: usize, wanted: impl Fn(&Entry) -> bool) -> Option<usize> {
        (start..self.entries.len()).chain(0..start).find(|&index| wanted(&self.entries[index]))
    }

    /// Starts the next version of an idle name.
    pub fn start(&mut self, index: usize, present: bool, writer: Incarnation) -> Version {
        self.clock += 1;
        let entry = &mut self.entries[index];
        assert!(entry.idle());
        (entry.busy, entry.changed_at, entry.started_by) = (true, self.clock, writer);
        entry.started += 1;
        if !present {
            entry.absence = entry.started;
        }
        entry.started
    }

    /// Ends a change that succeeded. `safe` is the newest version that it made safe, if any.
    pub fn complete(&mut self, index: usize, safe: Option<Version>) {
        self.abandon(index);
        let entry = &mut self.entries[index];
        (entry.completed, entry.completed_by) = (entry.started, entry.started_by);
        entry.safe = entry.safe.max(safe.unwrap_or(0));
        if entry.present() {
            self.latest = index;
        }
    }

    /// Ends a change that failed, and so may or may not have happened.
    pub fn abandon(&mut self, index: usize) {
        self.clock += 1;
        let entry = &mut self.entries[index];
        (entry.busy, entry.changed_at) = (false, self.clock);
    }

    /// Compares a listing begun at `since`, which gave each name `times_listed`, with the names
    /// that stood still throughout. Returns those that it did not show as expected.
    pub fn compare(&mut self, times_listed: &[u8], since: u64, reader: Incarnation) -> Vec<(usize, Entry)> {
        let mut surprises = Vec::new();
        for (index, (entry, &times)) in self.entries.iter_mut().zip(times_listed).enumerate() {
            if entry.busy || entry.changed_at > since {
                continue;
            }
            if times != u8::from(entry.present()) {
                surprises.push((index, *entry));
            } else if entry.safe + 1 == entry.completed
                && (entry.safe..=entry.completed).contains(&entry.absence)
            {
                // The name came or went, which a listing shows. It does not show a replacement.
                entry.shown(entry.completed, reader);
            }
        }
        surprises
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const WRITER: Incarnation = Incarnation { node: 0, mount: 0 };
    const READER: Incarnation = Incarnation { node: 1, mount: 0 };

    fn after_change(present: bool) -> Ledger {
        let mut ledger = Ledger::new(vec![Entry::new(true)]);
        ledger.start(0, present, WRITER);
        ledger.complete(0, None);
        ledger
    }

    /// Whether the answer is right while the writer lives, and once it has died.
    fn allowed(entry: &Entry, seen: Seen) -> [bool; 2] {
        [entry.floor(), entry.safe].map(|floor| entry.explain(seen, floor, u64::from).is_some())
    }

    #[test]
    fn a_rename_may_be_lost_only_with_its_node() {
        let entry = after_change(true).entries[0];
        assert_eq!(allowed(&entry, Seen::Version(2)), [true, true]);
        assert_eq!(allowed(&entry, Seen::Version(1)), [false, true]);
        assert_eq!(allowed(&entry, Seen::Size(1)), [false, true]);
        assert_eq!(allowed(&entry, Seen::Version(3)), [false, false]);
        assert_eq!(allowed(&entry, Seen::Absent), [false, false]);
    }

    #[test]
    fn a_rename_that_another_node_saw_may_not_be_lost() {
        let mut entry = after_change(true).entries[0];
        entry.shown(2, WRITER);
        assert_eq!(allowed(&entry, Seen::Version(1)), [false, true]);
        entry.shown(2, READER);
        assert_eq!(allowed(&entry, Seen::Version(1)), [false, false]);
    }

    #[test]
    fn an_unlink_that_another_node_listed_may_not_be_lost() {
        let mut ledger = after_change(false);
        assert_eq!(allowed(&ledger.entries[0], Seen::Listed), [false, true]);
        assert!(ledger.compare(&[0], ledger.clock, READER).is_empty());
        assert_eq!(allowed(&ledger.entries[0], Seen::Listed), [false, false]);
    }

    #[test]
    fn a_listing_must_be_right_only_about_names_that_stood_still() {
        let mut ledger = after_change(false);
        assert!(ledger.compare(&[1], 0, READER).is_empty());
        assert_eq!(ledger.compare(&[1], ledger.clock, READER).len(), 1);
    }
}
