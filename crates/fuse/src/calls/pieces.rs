//! Keeping an append whole that the kernel sends in several requests, though it is no longer than one.
//!
//! A request holds 256 pages, and each segment of a `writev` counts as one. It does not say that more will follow. So
//! where another node could come between, the node looks at the call's length, and keeps the file's lock for the rest.
//!
//! Every request writes its own bytes and no others. A wrong guess can so cost time or tear an append, and loses nothing.

use std::cell::Cell;

use crate::kernel::Write;
use crate::kernel::abi::TRANSFER_BYTES_MAX;

/// What is known of the call that last wrote through a descriptor.
#[derive(Default)]
pub struct Pieces {
    /// The thread and the offset that its next request would have, and the bytes that are still to come.
    next: Cell<Option<(u32, u64, usize)>>,
    /// Whether a write through it has met another node.
    pub is_shared: Cell<bool>,
}

/// Whether a request of this length may have been cut off from its call for want of pages.
pub fn may_be_cut(write: &Write, page_bytes: u64) -> bool {
    (TRANSFER_BYTES_MAX / page_bytes as usize..TRANSFER_BYTES_MAX).contains(&write.data.len())
}

impl Pieces {
    /// If `write` goes on with that call, how many bytes follow it.
    pub fn receive(&self, write: &Write) -> Option<usize> {
        let (thread, offset, to_come) = self.next.take()?;
        to_come.checked_sub(write.data.len()).filter(|_| (thread, offset) == (write.thread, write.offset))
    }

    /// Notes that so many bytes of its call follow `write`.
    pub fn expect(&self, write: &Write, to_come: usize) {
        self.next.set(Some((write.thread, write.offset + write.data.len() as u64, to_come)));
    }
}
