//! Refusing a ring's operation at offset -1, which would leave its descriptor's position behind.
//!
//! No request says whether its offset is the position, so the node looks at the caller. One that is seen to be at -1 fails
//! with `ESPIPE`, unless it appends. The bytes of any other are *in doubt*, unless it is seen to have an offset of its own.
//! A later transfer that begins among them fails too, unless that is seen to have one. No request tells of an `lseek`, so
//! it fails after one as well.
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
        match self.cache.kernel.goes_by_position(transfer).await {
            Some(false) => return Ok(false),
            None if !is_in_doubt => return Ok(true),
            _ => {}
        }
        if !doubt.has_warned.replace(true) {
            tracing::warn!(
                "io_uring must give offsets for inode {file}, since this kernel moves no position for it"
            );
        }
        Err(Errno::SPIPE)
    }
}
