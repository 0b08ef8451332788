//! Offering a keeper the values of keys that are held shared, so that later readers need neither the disk nor a recall.
//!
//! A reader does so when its grant asks, by an empty value: the writer may have gone long ago, or the keeper may be new.
//! A creator does so when it is first recalled for a key, for all that it has made in the same run and has since downgraded.
//!
//! An offer is a release that gives up nothing, which a keeper of an earlier version ignores. It names the view and the
//! detour in which it was made, and counts only while the keeper is still in those. A writer could since have come only
//! after the sender's release, which is behind the offer on the same connection, or in a later view that has the sender void.

use bytes::Bytes;

use super::Cache;
use crate::VALUE_BYTES_MAX;
use crate::key::{Key, Level};
use crate::message::ToKeeper;
use crate::placement::{Partition, are_in_one_run};
use crate::post::{Pace, Post};

impl Cache {
    pub(crate) fn has_offers_due(&self) -> bool {
        !self.books.offers_due.is_empty()
    }

    pub(crate) fn take_offers_due(&mut self) -> Vec<Key> {
        std::mem::take(&mut self.books.offers_due)
    }

    pub(crate) fn is_offered(&mut self, key: Key) -> bool {
        self.entry(key).is_some_and(|entry| entry.is_offered)
    }

    pub(crate) fn offer_again(&mut self, key: Key) {
        self.books.offers_due.push(key);
    }

    /// Makes an offer due for each key that was created in one run with `recalled`, and that no keeper has heard of.
    pub(super) fn offer_run_of(&mut self, recalled: Key) {
        let partition = Partition::of(recalled, self.shards.len());
        for (key, entry) in &mut self.shards[partition.index()].entries {
            if are_in_one_run(*key, recalled)
                && entry.is_shared_since_birth()
                && !entry.known_to_keepers
                && !std::mem::replace(&mut entry.is_offered, true)
            {
                self.books.offers_due.push(*key);
            }
        }
    }

    /// Sends `value`, which must be of this moment, if the lock is held shared.
    pub(crate) fn offer(&mut self, post: &mut Post, key: Key, value: Bytes) {
        self.update(post, key, |lock| {
            let (ticket, level) = (lock.entry.ticket, lock.entry.level);
            if level == Level::Shared && !lock.entry.is_void && value.len() <= VALUE_BYTES_MAX {
                let value = Some((lock.post.epoch(lock.partition), value));
                lock.tell(Pace::Lazy, ToKeeper::Release { ticket, level, value });
            }
        });
    }
}
