//! Which locks to give up when too many are cached.
//!
//! Locks stand in a line, and are evicted from its front. One that has been used since it joined goes to
//! the back instead. A hit thus costs one flag, and a walk over a million files does not push out what is
//! used again and again.

use std::collections::VecDeque;

use super::Cache;
use crate::key::{Key, Level};
use crate::message::{Recall, Ticket, Urge};
use crate::post::Post;

/// The most that are evicted together, so that their downconverts share disk writes.
const BATCH_MAX: usize = 256;

#[derive(Default)]
pub(super) struct Line {
    /// Every cached lock, and some that have since been given up.
    places: VecDeque<(Key, u32)>,
    last_place: u32,
    /// How many locks are cached.
    pub cached: usize,
    /// How many of them are being evicted.
    pub evicting: usize,
}

impl Line {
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
    pub(super) fn make_room(&mut self, post: &mut Post) {
        let line = &self.books.line;
        if line.staying() > self.cached_max {
            let goal = self.cached_max - (self.cached_max / 64).min(BATCH_MAX);
            let mut steps = 0..2 * line.places.len();
            while self.books.line.staying() > goal && steps.next().is_some() {
                self.step_line(post, true);
            }
        } else if line.places.len() > 2 * line.cached + BATCH_MAX {
            // The line is mostly stale places, so clear a few.
            (0..4).for_each(|_| self.step_line(post, false));
        }
    }

    /// Looks at the lock at the front. A stale place is dropped. An idle lock is given up if the caller is
    /// `evicting`, and any other goes to the back.
    fn step_line(&mut self, post: &mut Post, evicting: bool) {
        let Some((key, place)) = self.books.line.places.pop_front() else { return };
        let Some(entry) = self.entry(key).filter(|entry| entry.place == place && entry.level > Level::Pinned)
        else {
            return;
        };
        let idle =
            evicting && !std::mem::take(&mut entry.used) && !entry.has_guards() && entry.traffic.is_none();
        if idle {
            if entry.ticket == Ticket::BIRTH {
                self.books.births.note_eviction(key);
            }
            self.evict(post, key);
        } else {
            self.books.line.places.push_back((key, place));
        }
    }

    pub(super) fn evict(&mut self, post: &mut Post, key: Key) {
        self.update(post, key, |lock| {
            if lock.entry.level > Level::Pinned {
                lock.give(Recall { keep: Level::Pinned, urge: Urge::Always }, None);
            }
        });
    }

    /// Evicts locks whether they are used or not, a few batches at a time. True once none is left.
    pub(crate) fn evict_all(&mut self, post: &mut Post) -> bool {
        while self.books.line.evicting < 4 * BATCH_MAX
            && let Some((key, _)) = self.books.line.places.pop_front()
        {
            self.evict(post, key);
        }
        self.books.line.cached == 0
    }
}
