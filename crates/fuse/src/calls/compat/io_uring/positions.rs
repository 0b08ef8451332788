//! Refusing a read or write by `io_uring` at a position that the kernel has failed to move.
//!
//! On the kernels of `calls/compat/io_uring/rereads.rs`, an operation at offset -1 leaves the descriptor's position where it was
//! (`fuse_direct_IO`, `kiocb_done`), and no reply can move it. The next would overwrite the first, or read its bytes again.
//! On older kernels that holds for a write with `O_DIRECT`.
//! So a request that goes back into the bytes just transferred fails with `ESPIPE`, if it is seen to be of such an operation.
//! Not with `EOPNOTSUPP`, after which libuv would make the call without a ring, at the same wrong position.
//!
//! So does a plain `write` into the bytes that such an operation has just transferred, and a plain `read` of those that it
//! has read. No request tells of an `lseek`, so they fail after one too.

use std::cell::Cell;

use rustix::io::Errno;

use crate::calls::Adapter;
use crate::calls::handles::OpenFile;
use crate::kernel::Transfer;

/// The bytes that the last reads of a descriptor, or its last writes, have transferred one after the other.
#[derive(Default)]
pub struct Run {
    start: Cell<u64>,
    end: Cell<u64>,
    /// Whether a ring has transferred them at the position.
    is_by_position: Cell<bool>,
}

impl Run {
    pub fn note(&self, offset: u64, length: u64, by: By) {
        let is_new = self.end.replace(offset + length) != offset;
        if is_new {
            self.start.set(offset);
        }
        self.is_by_position.update(|was| by == By::Position || was && !is_new && by == By::Ring);
    }

    fn has_left_position_at(&self, offset: u64) -> bool {
        self.is_by_position.get() && self.contains(offset)
    }

    fn contains(&self, offset: u64) -> bool {
        (self.start.get()..self.end.get()).contains(&offset)
    }
}

/// How a request has come about.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum By {
    PlainCall,
    /// Perhaps by a ring, whose operation may have begun with an earlier request.
    Ring,
    /// It begins a ring's operation at the descriptor's position.
    Position,
}

impl Adapter {
    /// For a request of `thread`, which `may_be_by_ring` in a way that moves no position.
    pub(in crate::calls) async fn refuse_if_by_position(
        &self,
        open: &OpenFile,
        (thread, may_be_by_ring): (u32, bool),
        (offset, size): (u64, u32),
        is_write: bool,
    ) -> Result<By, Errno> {
        let (file, cut_at_pages) = (open.file().id, self.cache.features.cuts_writes_at_pages);
        let run = if is_write { &open.rereads.written } else { &open.rereads.read };
        let is_after_ring =
            run.has_left_position_at(offset) || open.rereads.read.has_left_position_at(offset);
        let goes_back = is_after_ring || may_be_by_ring && run.contains(offset);
        // Of the reads that go forward, only a descriptor's first is looked at.
        let is_watched = may_be_by_ring && (is_write || run.end.get() == 0);
        let (ino, length) = (file.block().0, size as usize);
        let transfer = Transfer { thread, ino, offset, length, is_write, is_after_ring, cut_at_pages };
        if !((goes_back || is_watched) && self.cache.kernel.goes_by_position(transfer).await) {
            return Ok(if may_be_by_ring { By::Ring } else { By::PlainCall });
        } else if !goes_back {
            return Ok(By::Position);
        }
        if !open.rereads.has_warned.replace(true) {
            tracing::warn!(
                "io_uring must give offsets for inode {file}, since this kernel moves no position for it"
            );
        }
        Err(Errno::SPIPE)
    }
}
