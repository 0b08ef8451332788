//! Keeping an append whole that the kernel sends in several requests, though it is no longer than one.
//!
//! A request holds 256 pages, and each segment of a `writev` counts as one. It does not say that more will follow. So
//! where another node could come between, the node looks at the call, and writes all of it with the first request.
//! The later ones are only answered. The kernel lets no other write to the inode come between them.

use std::cell::{Cell, RefCell};

use bytes::Bytes;

use crate::kernel::Write;
use crate::protocol::abi::TRANSFER_BYTES_MAX;

/// What is known of the call that last wrote through a descriptor.
#[derive(Default)]
pub struct Pieces {
    /// The thread and the offset that its next request would have, with the bytes from there on if they are written.
    next: RefCell<Option<(u32, u64, Bytes)>>,
    /// Whether that call went to the end, whatever its offset.
    pub was_append: Cell<bool>,
    /// Whether a write through it has met another node.
    pub is_shared: Cell<bool>,
}

/// How a request stands to the one before it.
#[derive(PartialEq, Eq)]
pub enum Piece {
    /// It begins a call, or its call is too long to be kept whole.
    First,
    /// It may go on with a call that has been written in part.
    PerhapsLater,
    /// Its bytes are in the file already.
    Written,
}

/// Whether a request of this length may have been cut off from its call for want of pages.
pub fn may_be_cut(write: &Write, page_bytes: u64) -> bool {
    (TRANSFER_BYTES_MAX / page_bytes as usize..TRANSFER_BYTES_MAX).contains(&write.data.len())
}

impl Pieces {
    pub fn receive(&self, write: &Write) -> Piece {
        match self
            .next
            .take()
            .filter(|(thread, offset, _)| (*thread, *offset) == (write.thread, write.offset))
        {
            None => Piece::First,
            Some((.., written)) if written.is_empty() => Piece::PerhapsLater,
            // If the bytes differ, the call may have ended short, and this be the next. But the next append would begin
            // after all that was written. So there another thread has changed the buffer, and either will do.
            Some((.., written))
                if written.starts_with(&write.data)
                    || self.was_append.get() && write.data.len() <= written.len() =>
            {
                if write.data.len() < written.len() {
                    self.expect(write, written.slice(write.data.len()..));
                }
                Piece::Written
            }
            Some((.., written)) if write.data.len() <= written.len() => Piece::PerhapsLater,
            Some(_) => Piece::First,
        }
    }

    /// Notes that more of the call may follow `write`, and what of that is `written`.
    pub fn expect(&self, write: &Write, written: Bytes) {
        self.next.replace(Some((write.thread, write.offset + write.data.len() as u64, written)));
    }
}
