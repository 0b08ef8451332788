//! Refusing a transfer at a descriptor's position, after a ring's operation at offset -1 has failed to move it.
//!
//! No request says whether its offset is the position, so the node looks at the caller. The bytes of a ring's transfer are
//! *in doubt* unless it is seen to have an offset of its own. A later transfer that begins among them fails with `ESPIPE`,
//! unless that too is seen to have one. No request tells of an `lseek` either, so it fails after one as well.
//!
//! After `EOPNOTSUPP`, libuv would make the call without a ring, at the same wrong position.

use std::cell::Cell;
use std::ops::Range;

use rustix::io::Errno;

use super::Asked;
use crate::calls::Adapter;
use crate::kernel::Transfer;

/// From the first to the last of a descriptor's bytes that are in doubt.
#[derive(Default)]
pub(super) struct Doubt {
    bytes: Cell<Option<(u64, u64)>>,
    has_warned: Cell<bool>,
}

impl Doubt {
    pub fn exists(&self) -> bool {
        self.bytes.get().is_some()
    }

    pub fn add(&self, Range { start, end }: Range<u64>) {
        self.bytes.update(|old| Some(old.map_or((start, end), |old| (old.0.min(start), old.1.max(end)))));
    }
}

impl Adapter {
    /// Returns whether what is `asked` may be a ring's transfer at the position.
    pub(super) async fn refuse_lost_position(&self, asked: Asked<'_>) -> Result<bool, Errno> {
        let Asked { open, thread, is_write, .. } = asked;
        let (file, doubt, offset) = (open.file().id, &open.ring.doubt, asked.transfer.offset);
        let is_append = is_write && asked.has(libc::O_APPEND);
        let is_in_doubt =
            !is_append && doubt.bytes.get().is_some_and(|(start, end)| (start..end).contains(&offset));
        let transfer = Transfer { thread, ino: file.block().0, offset, is_write, is_append, is_in_doubt };
        let may_be_at_position = self.cache.kernel.may_go_by_position(transfer).await;
        if !(may_be_at_position && is_in_doubt) {
            return Ok(may_be_at_position);
        }
        if !doubt.has_warned.replace(true) {
            tracing::warn!(
                "io_uring must give offsets for inode {file}, since this kernel moves no position for it"
            );
        }
        Err(Errno::SPIPE)
    }
}
