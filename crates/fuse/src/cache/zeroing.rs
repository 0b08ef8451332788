//! Keeping `FALLOC_FL_ZERO_RANGE` and a fill of the last page from waiting for each other.
//!
//! The kernel takes no smaller size during that call (`FUSE_I_SIZE_UNSTABLE`), which ends by locking the pages of its range
//! (`fuse_file_fallocate`). A fill has its page locked, and that of a file's last page needs the exact size. So if the call
//! has begun before the kernel knew of a truncate, and the two then meet at that page, one of them must fail.
//!
//! A reader can lock the page at any time, unseen. So **the call is refused if any other thread reads the file by its pages.**
//! Otherwise it goes ahead, and in the unlikely case that such a thread starts just then, its read fails soon.

use std::cell::Cell;
use std::rc::Rc;

use allmend_env::spawn;

use super::Cache;
use super::inodes::{File, Inode};
use super::receipts::WAIT_MAX;

/// Whether a call may go ahead.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Zeroing {
    Safe,
    /// It races a truncate, but nobody else reads the file's pages.
    Unread,
    Refused,
}

/// The threads that have asked for a file's pages while it has been open.
#[derive(Default)]
pub struct Readers {
    first: Cell<Option<u32>>,
    pub last: Cell<Option<u32>>,
    are_several: Cell<bool>,
}

impl Readers {
    pub fn add(&self, thread: u32) {
        self.are_several.set(self.include_other_than(thread));
        self.first.update(|first| first.or(Some(thread)));
        self.last.set(Some(thread));
    }

    /// All the threads outside our PID namespace have the id 0.
    fn include_other_than(&self, thread: u32) -> bool {
        self.are_several.get() || self.first.get().is_some_and(|first| first != thread || first == 0)
    }
}

impl File {
    /// Must come before a descriptor is counted.
    pub fn forget_readers_if_closed(&self) {
        if let Some(pages) = self.pages.get().filter(|_| !self.any_inode(|inode| inode.opens.get() > 0)) {
            pages.readers.first.take();
            pages.readers.are_several.take();
        }
    }
}

impl Inode {
    /// Whether a call that has gone ahead may be asleep on the last page.
    pub fn is_kept_large(&self) -> bool {
        self.size.kept_large_by.borrow().upgrade().is_some_and(|call| !call.has_left())
    }
}

impl Cache {
    /// Whether `thread` may zero a range up to `end`, in a file that then has this `size`.
    pub async fn judge_zeroing(&self, inode: &Rc<Inode>, end: u64, size: u64, thread: u32) -> Zeroing {
        let last_page = size - size % self.kernel.page_bytes();
        let races_a_truncate = last_page < size.min(end)
            && inode.size.may_be_above(size)
            && self.size_of(inode).await.is_none_or(|seen| seen > size);
        if !races_a_truncate {
            return Zeroing::Safe;
        }
        self.hear_backlog().await;
        if !inode.file.pages().readers.include_other_than(thread) {
            return Zeroing::Unread;
        }
        self.lower_after(inode, thread);
        Zeroing::Refused
    }

    /// Must follow [`Cache::punched_by`] for a call that has gone ahead as [`Zeroing::Unread`].
    pub fn kept_large_by(&self, inode: &Inode, thread: u32) {
        inode.size.kept_large_by.replace(Rc::downgrade(&self.receipts.expect(thread)));
    }

    /// Has the size put right once `thread` has left the call that keeps it as it is, so that another try succeeds.
    fn lower_after(&self, inode: &Rc<Inode>, thread: u32) {
        let (cache, inode) = (self.this.upgrade().expect("it is in use"), inode.clone());
        self.kernel.note_waiter(thread);
        spawn(async move {
            cache.kernel.outlast_lock_holder(inode.id).await;
            cache.stat_ourselves(&inode, WAIT_MAX).await;
        });
    }
}
