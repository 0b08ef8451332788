//! Exactly once and in order, over connections that break: numbering, and nothing else.
//!
//! The sender keeps each item until it is acknowledged, and starts every connection from the first
//! that is not. The receiver drops what it has had. So it does not matter how many connections
//! there are at once, or which of them each end writes to.

use std::collections::VecDeque;

use super::frame::{Item, Malformed, Progress};

/// One write takes no more than this, beyond its last item.
const BATCH_BYTES: usize = 256 << 10;

/// Both directions between this node and one peer.
#[derive(Default)]
pub(super) struct Sequence {
    unacknowledged: VecDeque<Item>,
    /// How many items the peer has acknowledged: the number of the first that is kept.
    acknowledged: u64,
    /// How many items had been pushed, up to and including the last that asks to be acknowledged soon.
    awaited: u64,
    /// The number of the next item to write to the current connection.
    written: u64,
    /// How many items have come from the peer.
    received: u64,
    /// Whether an item has asked for an acknowledgement since the last write.
    is_asked: bool,
    /// How much payload has come since the last write.
    unreported_bytes: usize,
}

/// The number of the next item on one incoming connection. `None` until its first [`Progress`].
#[derive(Default)]
pub(super) struct Cursor(Option<u64>);

impl Sequence {
    pub fn push(&mut self, item: Item) {
        if item.asks_for_acknowledgement() {
            self.awaited = self.pushed() + 1;
        }
        self.unacknowledged.push_back(item);
    }

    pub fn pushed(&self) -> u64 {
        self.acknowledged + self.unacknowledged.len() as u64
    }

    pub fn is_acknowledged(&self) -> bool {
        self.unacknowledged.is_empty()
    }

    /// Whether an acknowledgement has been asked for, and has not come.
    pub fn awaits_acknowledgement(&self) -> bool {
        self.acknowledged < self.awaited
    }

    pub fn owes_acknowledgement(&self) -> bool {
        self.is_asked
    }

    /// Whether there are items to write, or so much to acknowledge that it should not wait.
    pub fn is_pressing(&self) -> bool {
        self.written < self.pushed() || self.unreported_bytes >= BATCH_BYTES
    }

    /// Starts over on another connection.
    pub fn rewind(&mut self) {
        self.written = self.acknowledged;
    }

    /// Appends to `out` the next write.
    pub fn write(&mut self, view: u64, is_beating: bool, heartbeats: u64, out: &mut Vec<u8>) {
        Progress { view, received: self.received, next: self.written, is_beating, heartbeats }.encode(out);
        (self.is_asked, self.unreported_bytes) = (false, 0);
        for item in self.unacknowledged.range((self.written - self.acknowledged) as usize..) {
            item.encode(out);
            self.written += 1;
            if out.len() >= BATCH_BYTES {
                break;
            }
        }
    }

    /// Takes in the peer's progress, and says whether it acknowledges anything new.
    pub fn progress(&mut self, cursor: &mut Cursor, progress: &Progress) -> Result<bool, Malformed> {
        if progress.received > self.pushed() || progress.next > self.received {
            return Err(Malformed);
        }
        cursor.0 = Some(progress.next);
        let news = progress.received.saturating_sub(self.acknowledged);
        self.unacknowledged.drain(..news as usize);
        self.acknowledged += news;
        self.written = self.written.max(self.acknowledged);
        Ok(news > 0)
    }

    /// Counts an item that has arrived, and says whether it is new.
    pub fn receive(&mut self, cursor: &mut Cursor, item: &Item) -> Result<bool, Malformed> {
        let number = cursor.0.as_mut().ok_or(Malformed)?;
        let is_new = *number == self.received;
        *number += 1;
        if is_new {
            self.received += 1;
            self.is_asked |= item.asks_for_acknowledgement();
            self.unreported_bytes += item.payload_bytes();
        }
        Ok(is_new)
    }
}
