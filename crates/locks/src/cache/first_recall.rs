//! Sending a value along with the first release of a key whose creator has downgraded it without a word.
//!
//! The keepers still list such a creator as exclusive, and recall it for the first reader. They keep the value in its answer
//! as they would any other. That is right, since nobody else has had the key. Without it every later reader would go to the disk.

use bytes::Bytes;

use super::Cache;
use super::entry::Entry;
use crate::VALUE_BYTES_MAX;
use crate::key::{Key, Level};
use crate::message::{Epoch, Ticket};
use crate::post::{Pace, Post};

impl Entry {
    /// Whether the node has had the key ever since it created it, and now has it shared.
    pub(super) fn is_shared_since_birth(&self) -> bool {
        (self.ticket, self.level, self.is_void) == (Ticket::BIRTH, Level::Shared, false)
    }
}

impl Cache {
    /// Answers a recall that has been waiting for its `value`.
    pub(crate) fn answer_first_recall(
        &mut self,
        post: &mut Post,
        (key, epoch): (Key, Epoch),
        value: Option<Bytes>,
    ) {
        self.update(post, key, |lock| {
            let value = value.filter(|it| lock.entry.is_shared_since_birth() && it.len() <= VALUE_BYTES_MAX);
            lock.release(Pace::Urgent, Some(epoch).zip(value));
        });
        self.offer_run_of(key);
    }

    /// The recalls that wait for that.
    pub(crate) fn take_first_recalls(&mut self) -> Vec<(Key, Epoch)> {
        std::mem::take(&mut self.books.first_recalls)
    }
}
