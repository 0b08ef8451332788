//! The contents of small files, read ahead of a walk that reads what it finds.
//!
//! They lie in the inode, so they go with the lock, and they are dropped as soon as anybody here may write
//! (see `Exclusive::new`). Once they have been read the kernel has them, and they are dropped too.

use std::cell::RefCell;
use std::collections::VecDeque;
use std::ops::Range;
use std::rc::{Rc, Weak};

use allmend_env as env;
use allmend_format::inode::{FileKind, Flag};
use bytes::Bytes;

use crate::inode::{Inode, Shared};
use crate::{Fs, Result};

/// A larger file takes longer to use than to wait for.
const FILE_BYTES_MAX: u64 = 64 << 10;

/// How many files' contents a node keeps.
const FILES_MAX: usize = 1024;

/// The files whose contents were prefetched last, oldest first.
#[derive(Default)]
pub(crate) struct Prefetched(RefCell<VecDeque<Weak<Inode>>>);

impl Fs {
    /// Reads the whole of a small file into memory.
    pub(crate) async fn prefetch_contents(&self, locked: &Shared) -> Result<()> {
        let is_small = locked.kind() == FileKind::Regular && (1..=FILE_BYTES_MAX).contains(&locked.size());
        if !is_small || locked.fields().has(Flag::Inline) || locked.has_unwritten() {
            return Ok(());
        }
        locked.prefetched.set(Some(self.read_stored(locked, 0..locked.size()).await?));
        let mut files = self.prefetched.0.borrow_mut();
        files.push_back(Rc::downgrade(&locked.inode));
        if files.len() > FILES_MAX
            && let Some(oldest) = files.pop_front().and_then(|inode| inode.upgrade())
        {
            oldest.prefetched.take();
        }
        Ok(())
    }
}

impl Shared {
    /// The `bytes` of the file, if they were prefetched.
    pub(super) fn read_prefetched(&self, bytes: Range<u64>) -> Option<Bytes> {
        let whole = self.prefetched.take()?;
        assert!(
            whole.len() as u64 == self.size() && !self.has_unwritten(),
            "a write drops what was prefetched"
        );
        env::reached("a read was answered from prefetched contents");
        let wanted = whole.slice(bytes.start as usize..bytes.end as usize);
        self.prefetched.set((bytes.end < self.size()).then_some(whole));
        Some(wanted)
    }
}
