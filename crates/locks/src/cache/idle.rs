//! Finding the exclusive locks under which nothing changes any more.
//!
//! A dead node's exclusive locks stand until it is fenced and replayed, so a node keeps only those that it
//! is using. Time is counted in *rounds*, which pass only while some lock is being watched. Using a lock
//! costs one store; it is looked at once, when it would be idle if it had not been used since.

use std::collections::BTreeMap;
use std::time::Duration;

use super::Cache;
use super::lock::Lock;
use crate::WhenIdle;
use crate::key::{Key, Level};
use crate::message::{Recall, Urge};
use crate::post::Post;

pub(crate) const ROUND: Duration = Duration::from_millis(250);

/// A lock is idle after this many rounds without an exclusive guard. The first has already begun, so that is
/// 2 to 2.25 s.
const IDLE_ROUNDS: u32 = 9;

#[derive(Default)]
pub(super) struct Idling {
    pub round: u32,
    /// The locks to look at in each round. An entry's `due_in` says which of its listings counts.
    due: BTreeMap<u32, Vec<Key>>,
}

impl Lock<'_> {
    /// Starts to watch a lock that has just become exclusive.
    pub(super) fn watch_for_idleness(&mut self) {
        self.entry.written_in = self.books.idling.round;
        self.look_again_in(self.books.idling.round + IDLE_ROUNDS);
    }

    /// Whether the lock of a born key is likely to be needed again soon, though no guard is out: it is pinned, or was
    /// fetched and has just been written under. What a creator has written and closed is mostly meant for others.
    pub(super) fn is_between_uses(&self) -> bool {
        let entry = &*self.entry;
        let is_fetched = entry.level == Level::Exclusive && entry.was_needed;
        self.key.born.is_some()
            && (entry.pins > 0 || is_fetched && entry.written_in + 1 >= self.books.idling.round)
    }

    fn look_again_in(&mut self, round: u32) {
        self.entry.due_in = round;
        self.books.idling.due.entry(round).or_default().push(self.key);
    }

    fn look_at(&mut self, wish: WhenIdle) {
        let round = self.books.idling.round;
        let idle_in = self.entry.written_in + IDLE_ROUNDS;
        let keep = match wish {
            WhenIdle::Keep => return self.register_birth(),
            WhenIdle::Unsettled => return self.look_again_in(round + 1),
            WhenIdle::InUse => Err(round + IDLE_ROUNDS),
            _ if idle_in > round => Err(idle_in),
            _ if self.entry.writer || self.entry.traffic.is_some() => Err(round + 1),
            WhenIdle::NotYet => Err(round + 1),
            WhenIdle::Downgrade => Ok(Level::Shared),
            WhenIdle::GiveBack => Ok(Level::Pinned),
        };
        match keep {
            Ok(keep) => {
                self.post.stats.idle_downgrades += 1;
                self.give(Recall { keep, urge: Urge::Always }, None);
            }
            Err(later) => {
                self.register_birth();
                self.look_again_in(later);
            }
        }
    }
}

impl Cache {
    pub(crate) fn needs_rounds(&self) -> bool {
        !self.books.idling.due.is_empty()
    }

    /// Begins a round, and returns the locks that may have to be looked at in it.
    pub(crate) fn next_round(&mut self) -> Vec<Key> {
        let Idling { round, due } = &mut self.books.idling;
        *round += 1;
        due.remove(round).unwrap_or_default()
    }

    /// Whether `key` is still exclusive, and this is its round.
    pub(crate) fn is_due(&mut self, key: Key) -> bool {
        let round = self.books.idling.round;
        self.entry(key).is_some_and(|entry| entry.level == Level::Exclusive && entry.due_in == round)
    }

    /// Does as the holder wishes with a lock that is due, if it is idle.
    pub(crate) fn look_at(&mut self, post: &mut Post, key: Key, wish: WhenIdle) {
        self.update(post, key, |lock| {
            lock.entry.due_in = 0;
            lock.look_at(wish);
        });
    }
}
