//! Reads whose buffer is a shared mapping of one of our files.
//!
//! The kernel pins the buffer's pages before it sends the `READ`, and copies our reply into them even if they have been
//! dropped from their file meanwhile (`invalidate_inode_pages2` ignores pins). We cannot keep them until then, since we
//! hear of the read only after the last is pinned.
//!
//! But pinning makes a page dirty, so none is dropped without a write-back. If there has been one since a thread's
//! previous read, we look where its buffer is, and write the bytes to the mapped file as its stores would have. We go
//! only by the arguments of the call in which the thread is asleep. To fail the read instead would break programs that
//! work on any local file system (`journal/decisions/mappers.md`).
//!
//! The buffer of a read by `io_uring` can only be guessed. So wherever the kernel would make such a read again, it is sent
//! back instead, until a try has met no write-back. Nothing is ever written on such a guess: the read fails instead.

use std::cell::RefCell;
use std::rc::{Rc, Weak};
use std::time::Duration;

use allmend_fs::WriteAt;
use rustc_hash::{FxHashMap, FxHashSet};
use rustix::io::Errno;

use crate::cache::inodes::{File, Inode};
use crate::calls::{Adapter, errno};
use crate::kernel::Buffer;

/// To forget a thread costs only another look at it.
const THREADS_MAX: usize = 4096;

/// How often a read is sent back before its buffer is guessed after all. The kernel allows 128 (`APOLL_MAX_RETRY`).
const REPEATS_MAX: u32 = 8;

/// From the second time on, other nodes wait for the next try: for this long at first, and then for longer.
const REPEAT_HOLD: Duration = Duration::from_millis(50);

/// Which reads may have pinned pages that are no longer dirty.
#[derive(Default)]
pub struct Pins {
    /// The mapped files that have had a fill. No other can hold a read's buffer.
    filled: RefCell<Vec<Weak<File>>>,
    /// The mapped files that have had a write-back.
    files: RefCell<Vec<Weak<File>>>,
    /// The threads that have been answered since the last of those, so that their next buffer is pinned after it.
    safe_threads: RefCell<FxHashSet<u32>>,
    /// How many reads of each thread have been sent back in a row.
    repeats: RefCell<FxHashMap<u32, u32>>,
}

impl Pins {
    /// Must come before a program can map the pages of `file` for writing.
    pub fn may_be_mapped(&self, file: &Rc<File>) {
        let mut filled = self.filled.borrow_mut();
        if !filled.iter().any(|it| it.as_ptr() == Rc::as_ptr(file)) {
            filled.retain(is_mapped);
            filled.push(Rc::downgrade(file));
        }
    }

    /// Whether the buffer of any read that has arrived could be a shared mapping of one of our files.
    pub fn may_be_any(&self) -> bool {
        self.filled.borrow_mut().retain(is_mapped);
        !self.filled.borrow().is_empty() || self.any_is_mapped()
    }

    pub fn written_back(&self, file: &Rc<File>) {
        self.safe_threads.borrow_mut().clear();
        if !self.any_is_mapped() || !self.files.borrow().iter().any(|it| it.as_ptr() == Rc::as_ptr(file)) {
            self.files.borrow_mut().retain(is_mapped);
            self.files.borrow_mut().push(Rc::downgrade(file));
        }
    }

    /// For a mapped file whose pages were dropped under an earlier process. A read that waits may have pinned them before.
    pub fn inherit(&self, file: &Rc<File>) {
        file.pages().were_dropped.set(true);
        self.written_back(file);
    }

    /// Notes an answer, with which `thread` has had so many `repeats` in a row.
    fn answer(&self, thread: u32, repeats: u32) {
        let (mut safe, mut all) = (self.safe_threads.borrow_mut(), self.repeats.borrow_mut());
        if safe.len().max(all.len()) >= THREADS_MAX {
            safe.clear();
            all.clear();
        }
        safe.insert(thread);
        let before = if repeats == 0 { all.remove(&thread) } else { all.insert(thread, repeats) };
        let files = self.files.borrow();
        let files = files.iter().filter_map(Weak::upgrade);
        if repeats > 1 {
            files.for_each(|file| file.pages().pinners.expect_read(thread, REPEAT_HOLD * (repeats - 1)));
        } else if before > Some(1) {
            files.for_each(|file| file.pages().pinners.end_read(thread));
        }
    }

    fn any_has_lost_pages(&self) -> bool {
        let files = self.files.borrow();
        files.iter().filter_map(Weak::upgrade).any(|file| file.is_mapped() && file.pages().were_dropped.get())
    }

    fn any_is_mapped(&self) -> bool {
        self.files.borrow().iter().any(is_mapped)
    }
}

fn is_mapped(file: &Weak<File>) -> bool {
    file.upgrade().is_some_and(|file| file.is_mapped())
}

impl Adapter {
    /// Must come just before `thread` is answered that `source` has `data` at `offset`.
    pub(in crate::calls) async fn keep_if_pinned(
        &self,
        source: &Inode,
        offset: u64,
        data: &[u8],
        thread: u32,
    ) -> Result<(), Errno> {
        if data.is_empty() || thread == 0 || !self.pins.any_is_mapped() {
            return Ok(());
        }
        self.cache.hear_backlog().await;
        if self.pins.safe_threads.borrow().contains(&thread) {
            self.pins.answer(thread, 0);
            return Ok(());
        }
        let bytes = offset..offset + data.len() as u64;
        let repeats = self.pins.repeats.borrow().get(&thread).copied().unwrap_or(0);
        let may_repeat = repeats == 0 || repeats < REPEATS_MAX && self.pins.any_has_lost_pages();
        match self.cache.kernel.buffer_of(thread, source.file.id.block().0, bytes, may_repeat).await {
            Buffer::Elsewhere => {}
            Buffer::Repeatable => {
                self.pins.answer(thread, repeats + 1);
                return Err(Errno::AGAIN);
            }
            // A node that merely saves its stores drops nothing.
            Buffer::PerhapsMapped if !self.pins.any_has_lost_pages() => {}
            Buffer::MappedSomewhere | Buffer::PerhapsMapped => {
                tracing::warn!(
                    "a read of inode {} fails, since its buffer's pages may be gone",
                    source.file.id
                );
                self.pins.answer(thread, 0);
                return Err(Errno::IO);
            }
            Buffer::Mapped(parts) => {
                for part in parts {
                    Box::pin(self.store(part.ino, part.offset, &data[part.bytes])).await?;
                }
            }
        }
        self.pins.answer(thread, 0);
        Ok(())
    }

    /// Drops the pages, pinned or not, and writes past them.
    async fn store(&self, ino: u64, offset: u64, data: &[u8]) -> Result<(), Errno> {
        let (inode, open) = self
            .handles
            .mappers()
            .into_iter()
            .find(|(inode, _)| inode.file.id.block().0 == ino)
            .ok_or(Errno::IO)?;
        let changing = self.changing(&inode.file, Some(offset..offset + data.len() as u64)).await?;
        self.fs.write(&open.handle, WriteAt::Within(offset), data).await.map_err(errno)?;
        self.cache.excuse_copy(&inode.file, offset, data);
        drop(changing);
        if self.succession.get().is_some() {
            // The tables know of no stake in this: the file has no pages, and the call is a read of another.
            self.fs.flush(&open.handle).await.map_err(errno)?;
        }
        self.cache.expire_attributes(&inode.file).await;
        Ok(())
    }
}
