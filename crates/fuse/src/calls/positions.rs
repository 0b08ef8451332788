//! Refusing a read or write by `io_uring` at a position that the kernel has failed to move.
//!
//! On the kernels of `calls/rereads.rs`, an operation at offset -1 leaves the descriptor's position where it was
//! (`fuse_direct_IO`, `kiocb_done`), and no reply can move it. The next would overwrite the first, or read its bytes again.
//! On older kernels that holds for a write with `O_DIRECT`.
//! So a request that goes back into the bytes just transferred fails with `ESPIPE`, if it is seen to be of such an operation.
//! Not with `EOPNOTSUPP`, after which libuv would make the call without a ring, at the same wrong position.
//!
//! A kernel that moves the position never goes back by itself, so it costs no look there.

use std::cell::Cell;

use rustix::io::Errno;

use super::Adapter;
use super::handles::OpenFile;
use crate::kernel::Transfer;

/// The bytes that the last reads of a descriptor, or its last writes, have transferred one after the other.
#[derive(Default)]
pub struct Run {
    start: Cell<u64>,
    end: Cell<u64>,
}

impl Run {
    pub fn note(&self, offset: u64, length: u64) {
        if self.end.replace(offset + length) != offset {
            self.start.set(offset);
        }
    }

    pub fn contains(&self, offset: u64) -> bool {
        (self.start.get()..self.end.get()).contains(&offset)
    }
}

impl Adapter {
    /// For a request of `thread` that may be a ring's, and whose `offset` is in its descriptor's [`Run`].
    pub(super) async fn refuse_if_by_position(
        &self,
        open: &OpenFile,
        thread: u32,
        (offset, size): (u64, u32),
        is_write: bool,
    ) -> Result<(), Errno> {
        let (file, cut_at_pages) = (open.file().id, self.cache.features.cuts_writes_at_pages);
        let transfer =
            Transfer { thread, ino: file.block().0, offset, length: size as usize, is_write, cut_at_pages };
        if !self.cache.kernel.goes_by_position(transfer).await {
            return Ok(());
        }
        if !open.rereads.has_warned.replace(true) {
            tracing::warn!(
                "io_uring must give offsets for inode {file}, since this kernel moves no position for it"
            );
        }
        Err(Errno::SPIPE)
    }
}
