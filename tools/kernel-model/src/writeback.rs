//! How dirty pages reach the server (`fuse_writepages` and `fuse_launder_folio`).
//!
//! Each is cut to the size that the kernel has when it sends it. Before 6.16 the kernel writes a copy, and the page
//! counts as clean at once: it can be dropped while its `WRITE` has yet to be read.

use std::cell::{Cell, RefCell};
use std::collections::VecDeque;
use std::ops::Range;
use std::rc::Rc;

use rustix::io::Errno;
use zerocopy::IntoBytes;

use crate::device::Request;
use crate::inode::{Inode, stale};
use crate::kernel::{Kernel, Release};
use crate::open::Handle;
use crate::pages::Page;
use crate::wait::WaitQueue;
use crate::wire::{IoIn, Opcode, WRITE_CACHE};
use crate::{PAGE, Result};

/// One `WRITE` of neighbouring pages.
struct Batch {
    offset: u64,
    bytes: Vec<u8>,
    indexes: Range<u64>,
    handle: Rc<Handle>,
    /// Those that must not be reclaimed meanwhile.
    pinned: Vec<Rc<Page>>,
}

#[derive(Default)]
pub struct Writeback {
    /// `write_files`: the open files that have been mapped for writing. The last is named in each request.
    writers: RefCell<Vec<Rc<Handle>>>,
    queued: RefCell<VecDeque<Batch>>,
    /// The indexes of each batch that is queued or sent.
    under_way: RefCell<Vec<Range<u64>>>,
    sent: Cell<usize>,
    /// `FUSE_NOWRITE`.
    is_paused: Cell<bool>,
    ended: WaitQueue,
    /// For `close`, which reports a failure once.
    failure: Cell<Option<Errno>>,
    /// For syncs, which report one on each open file: how many there were, the last, and how many are reported.
    failures: Cell<(u64, Option<Errno>)>,
    failures_reported: Cell<u64>,
}

impl Writeback {
    pub(crate) fn add_writer(&self, handle: &Rc<Handle>) {
        let mut writers = self.writers.borrow_mut();
        if !writers.iter().any(|writer| Rc::ptr_eq(writer, handle)) {
            writers.push(handle.clone());
        }
    }

    pub(crate) fn remove_writer(&self, handle: &Rc<Handle>) {
        self.writers.borrow_mut().retain(|writer| !Rc::ptr_eq(writer, handle));
    }

    fn is_under_way(&self, indexes: &Range<u64>) -> bool {
        self.under_way.borrow().iter().any(|batch| batch.start < indexes.end && indexes.start < batch.end)
    }

    /// Waits until no `WRITE` of these pages is queued or unanswered.
    pub async fn wait(&self, indexes: Range<u64>) {
        self.ended.until(|| !self.is_under_way(&indexes)).await;
    }

    /// `filemap_check_errors`.
    pub fn take_failure(&self) -> Result<()> {
        self.failure.take().map_or(Ok(()), Err)
    }

    pub fn failures_reported(&self) -> u64 {
        self.failures_reported.get()
    }

    /// `file_check_and_advance_wb_err`.
    pub fn report_failure(&self, seen: &Cell<u64>) -> Result<()> {
        let (count, last) = self.failures.get();
        self.failure.take();
        self.failures_reported.set(count);
        last.filter(|_| seen.replace(count) < count).map_or(Ok(()), Err)
    }

    /// `mapping_set_error`.
    fn note_failure(&self, errno: Errno) {
        let errno = if errno == Errno::NOSPC { errno } else { Errno::IO };
        self.failure.set(Some(errno));
        self.failures.update(|(count, _)| (count + 1, Some(errno)));
    }

    fn finish(&self, batch: &Batch) {
        let mut under_way = self.under_way.borrow_mut();
        let position = under_way.iter().position(|indexes| *indexes == batch.indexes);
        under_way.remove(position.expect("it was queued"));
        self.ended.wake_all();
    }
}

/// While this lives, pages that are to be written stay in the queue.
pub struct Paused<'a>(&'a Rc<Kernel>, &'a Rc<Inode>);

impl Drop for Paused<'_> {
    /// `fuse_release_nowrite`.
    fn drop(&mut self) {
        self.1.writeback.is_paused.set(false);
        self.0.send_queued(self.1);
    }
}

impl Kernel {
    pub(crate) fn copies_pages_to_write(&self) -> bool {
        !self.since(Release(6, 16))
    }

    /// `folio_wait_writeback`, which has nothing to wait for if a copy is being written.
    pub(crate) async fn wait_for_page_writeback(&self, inode: &Inode, page: &Page) {
        if !self.copies_pages_to_write() {
            inode.writeback.wait(page.index..page.index + 1).await;
        }
    }

    /// `filemap_range_has_writeback`, for which a page that is dirty or only locked counts too.
    pub(crate) fn has_writeback(&self, inode: &Inode, indexes: &Range<u64>) -> bool {
        let is_busy = |page: &Rc<Page>| page.is_locked() || page.is_dirty.get();
        inode.writeback.is_under_way(indexes)
            || (!self.copies_pages_to_write() && inode.pages.within(indexes.clone()).iter().any(is_busy))
    }

    /// `fuse_set_nowrite`: waits for the requests that have been sent. The caller holds the inode's lock.
    pub(crate) async fn pause_writeback<'a>(self: &'a Rc<Self>, inode: &'a Rc<Inode>) -> Paused<'a> {
        inode.writeback.is_paused.set(true);
        inode.writeback.ended.until(|| inode.writeback.sent.get() == 0).await;
        Paused(self, inode)
    }

    /// `filemap_write_and_wait_range`.
    pub(crate) async fn write_and_wait(self: &Rc<Self>, inode: &Rc<Inode>, indexes: Range<u64>) {
        self.start_writeback(inode, indexes.clone()).await;
        for page in inode.pages.within(indexes) {
            self.wait_for_page_writeback(inode, &page).await;
        }
    }

    /// `fuse_writepages`.
    pub(crate) async fn start_writeback(self: &Rc<Self>, inode: &Rc<Inode>, indexes: Range<u64>) {
        let mut batch: Option<Batch> = None;
        for page in inode.pages.within(indexes).into_iter().filter(|page| page.is_dirty.get()) {
            if page.is_locked() || batch.as_ref().is_some_and(|batch| batch.indexes.end != page.index) {
                self.queue_batch(inode, batch.take());
            }
            let _locked = page.lock().await;
            self.add_to_batch(inode, &page, &mut batch);
        }
        self.queue_batch(inode, batch);
    }

    /// `fuse_launder_folio`. The caller holds the page's lock throughout.
    pub(crate) async fn launder(self: &Rc<Self>, inode: &Rc<Inode>, page: &Rc<Page>) {
        let mut batch = None;
        self.add_to_batch(inode, page, &mut batch);
        if batch.is_some() {
            allmend_env::reached("a dirty page was written so that it could be dropped");
            self.queue_batch(inode, batch);
            inode.writeback.wait(page.index..page.index + 1).await;
        }
    }

    /// If the page is dirty, makes it clean and read-only in every mapping.
    fn add_to_batch(&self, inode: &Inode, page: &Rc<Page>, batch: &mut Option<Batch>) {
        if !page.is_cached() || !page.is_dirty.replace(false) {
            return;
        }
        page.writers.take();
        let Some(handle) = inode.writeback.writers.borrow().last().cloned() else {
            return inode.writeback.note_failure(Errno::IO);
        };
        if self.since(Release(6, 17)) && page.start() < inode.size() {
            // `iomap_writeback_handle_eof`, which leaves a page alone that lies wholly past the end.
            page.bytes.borrow_mut()[page.part_of(&(inode.size()..u64::MAX))].fill(0);
        }
        let (offset, indexes) = (page.start(), page.index..page.index);
        let batch =
            batch.get_or_insert(Batch { offset, bytes: Vec::new(), indexes, handle, pinned: Vec::new() });
        batch.bytes.extend_from_slice(&page.bytes.borrow());
        batch.indexes.end += 1;
        batch.pinned.extend((!self.copies_pages_to_write()).then(|| page.clone()));
    }

    fn queue_batch(self: &Rc<Self>, inode: &Rc<Inode>, batch: Option<Batch>) {
        inode.writeback.under_way.borrow_mut().extend(batch.iter().map(|batch| batch.indexes.clone()));
        inode.writeback.queued.borrow_mut().extend(batch);
        self.send_queued(inode);
    }

    /// `fuse_flush_writepages` and `fuse_writepage_end`.
    fn send_queued(self: &Rc<Self>, inode: &Rc<Inode>) {
        let writeback = &inode.writeback;
        if writeback.is_paused.get() {
            return;
        }
        for batch in writeback.queued.take() {
            let size = inode.size().min(batch.indexes.end * PAGE).saturating_sub(batch.offset) as u32;
            if size == 0 {
                writeback.finish(&batch);
                continue;
            }
            let head = IoIn {
                fh: batch.handle.fh,
                offset: batch.offset,
                size,
                io_flags: WRITE_CACHE,
                ..IoIn::default()
            };
            let request =
                Request::new(Opcode::Write, inode.nodeid, &[head.as_bytes(), &batch.bytes[..size as usize]]);
            let (inode, invalidates) = (inode.clone(), self.since(Release(5, 16)));
            writeback.sent.update(|sent| sent + 1);
            self.queue.send_in_background(request, move |reply| {
                if let Err(errno) = reply {
                    inode.writeback.note_failure(errno);
                }
                inode.invalidate(if invalidates { stale::MTIME | stale::REST } else { 0 });
                inode.writeback.sent.update(|sent| sent - 1);
                inode.writeback.finish(&batch);
            });
        }
    }
}
