//! Giving a keeper the value of a key that several nodes read, and whose writer has left none.
//!
//! The writer may have gone long ago, or the keeper may be new. It then asks a reader, by a grant with an empty value. The
//! answer is a release that gives up nothing, which a keeper of an earlier version ignores.
//!
//! The keeper takes the value only from a reader that it has asked, under that grant's ticket, and only if it has made no
//! exclusive grant since. So it does not matter how late the answer is, nor whether the reader's lock has become void.

use bytes::Bytes;

use super::Cache;
use crate::VALUE_BYTES_MAX;
use crate::key::{Key, Level};
use crate::message::{Ticket, ToKeeper};
use crate::post::{Pace, Post};

impl Cache {
    pub(crate) fn owes_values(&self) -> bool {
        !self.books.values_owed.is_empty()
    }

    /// The grants that have asked for a value since the last call.
    pub(crate) fn take_values_owed(&mut self) -> Vec<(Key, Ticket)> {
        std::mem::take(&mut self.books.values_owed)
    }

    /// Sends `value`, which is of this moment, unless the lock has been away since that grant.
    pub(crate) fn offer(&mut self, post: &mut Post, (key, ticket): (Key, Ticket), value: Bytes) {
        self.update(post, key, |lock| {
            let entry = &*lock.entry;
            if (entry.ticket, entry.level, entry.is_void) == (ticket, Level::Shared, false)
                && value.len() <= VALUE_BYTES_MAX
            {
                let value = Some((entry.epoch, value));
                lock.tell(Pace::Lazy, ToKeeper::Release { ticket, level: Level::Shared, value });
            }
        });
    }
}
