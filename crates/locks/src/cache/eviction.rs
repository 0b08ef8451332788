//! Which locks to give up when too many are cached.
//!
//! Locks stand in a queue, and are evicted from its front. One that has been used since it joined goes to
//! the back instead. A hit thus costs one flag, and a walk over a million files does not push out what is
//! used again and again.

use std::collections::VecDeque;

use super::Cache;
use super::lock::CachedLock;
use crate::key::{Key, Level};
use crate::message::{Insistence, Recall};
use crate::outbox::Outbox;

/// The most that are evicted together, so that their downconverts share disk writes.
const BATCH_MAX: usize = 256;

#[derive(Default)]
pub(super) struct EvictionQueue {
    /// Every cached lock, and some that have since been given up.
    places: VecDeque<(Key, u32)>,
    last_place: u32,
    /// How many locks are cached.
    pub cached: usize,
    /// How many of them are being evicted.
    pub evicting: usize,
}

impl EvictionQueue {
    /// Puts a newly cached lock at the back, and returns the number of its place.
    pub(super) fn join(&mut self, key: Key) -> u32 {
        self.cached += 1;
        self.last_place = self.last_place.wrapping_add(1);
        self.places.push_back((key, self.last_place));
        self.last_place
    }

    fn staying(&self) -> usize {
        self.cached - self.evicting
    }
}

impl Cache {
    /// Starts evicting if there is need. Called whenever a lock has been added.
    pub(super) fn make_room(&mut self, outbox: &mut Outbox) {
        let eviction = &self.common.eviction;
        if eviction.staying() > self.cached_max {
            let goal = self.cached_max - (self.cached_max / 64).min(BATCH_MAX);
            let mut steps = 0..2 * eviction.places.len();
            while self.common.eviction.staying() > goal && steps.next().is_some() {
                self.step_queue(outbox, true);
            }
        } else if eviction.places.len() > 2 * eviction.cached + BATCH_MAX {
            // Most entries of the queue are for locks that have gone, so clear a few.
            (0..4).for_each(|_| self.step_queue(outbox, false));
        }
    }

    /// Looks at the lock at the front. A stale place is dropped. An idle lock is given up if the caller is
    /// `evicting`, and any other goes to the back.
    fn step_queue(&mut self, outbox: &mut Outbox, evicting: bool) {
        let Some((key, place)) = self.common.eviction.places.pop_front() else { return };
        let Some(entry) = self.entry(key).filter(|entry| entry.place == place && entry.level > Level::Pinned)
        else {
            return;
        };
        let idle =
            evicting && !std::mem::take(&mut entry.used) && !entry.has_guards() && entry.traffic.is_none();
        if idle {
            self.evict(outbox, key);
        } else {
            self.common.eviction.places.push_back((key, place));
        }
    }

    pub(super) fn evict(&mut self, outbox: &mut Outbox, key: Key) {
        self.update(outbox, key, |lock| {
            if lock.entry.level > Level::Pinned {
                lock.begin_downconvert(Recall { keep: Level::Pinned, insistence: Insistence::Always }, None);
            }
        });
    }

    /// Evicts `key` if it is held shared, and nothing here uses it, pins it or waits for it.
    pub(crate) fn evict_if_unused(&mut self, outbox: &mut Outbox, key: Key) {
        let is_unused =
            |entry: &CachedLock| !entry.has_guards() && entry.pins == 0 && entry.traffic.is_none();
        if self.entry(key).is_some_and(|entry| entry.level == Level::Shared && is_unused(entry)) {
            self.evict(outbox, key);
        }
    }

    /// Evicts locks whether they are used or not, a few batches at a time. True once none is left.
    pub(crate) fn evict_all(&mut self, outbox: &mut Outbox) -> bool {
        while self.common.eviction.evicting < 4 * BATCH_MAX
            && let Some((key, _)) = self.common.eviction.places.pop_front()
        {
            self.evict(outbox, key);
        }
        self.common.eviction.cached == 0
    }
}
