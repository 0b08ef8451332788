//! Reads from the page cache, which is where a read-only descriptor gets its bytes on a mount without writable mappings.
//!
//! **Each such read first asks for the attributes.** `AUTO_INVAL_DATA` has it check their timeout, and an inode gets none while
//! it has such a descriptor. The answer takes the file's lock and the lease, and pages go before the lock does. So no read is
//! stale, whatever has become of the node and its watchdog.
//!
//! **The size does not rise while a reader may have the last page in hand.** `filemap_read` takes its pages, and only then looks
//! at the size. No drop takes a page from it, so it would show the zeros past the old end. The kernel also drops pages
//! by itself, as before a write, so their absence proves nothing. But the node has heard from every reader, and none sleeps
//! between those two steps. So the page is dropped, and then each reader owes a receipt.
//!
//! **The pages of a closed file are left where they are,** since nobody can reach them. The next `open` is told to drop them.

use std::cell::{Cell, RefCell};
use std::ops::Range;
use std::rc::Rc;

use allmend_env::{Bug, planted};
use futures::future::join_all;
use rustc_hash::FxHashMap;

use super::Cache;
use super::inodes::Inode;
use crate::protocol::abi::NodeId;

/// Fills of more than this, with no `read` between them, are taken for a mapping's.
const READ_BYTES_USUAL: u64 = 64 << 20;

/// What one inode has to do with such reads.
#[derive(Default)]
pub struct Reading {
    descriptors: Cell<u32>,
    /// Whether one has come from outside our PID namespace, since it last had no descriptor.
    has_hidden_reader: Cell<bool>,
    /// Where the bytes end in a page that a reader may get, or have in hand.
    short_page: Cell<Option<u64>>,
    /// How many such pages have been filled.
    short_fills: Cell<u32>,
    has_old_pages: Cell<bool>,
    filled_since_read: Cell<u64>,
    seems_mapped: Cell<bool>,
}

impl Reading {
    pub(super) fn has_descriptors(&self) -> bool {
        self.descriptors.get() > 0
    }

    /// Whether pages have been filled that no `read` explains. Nothing tells of a mapping, so this bears only on how many may stay.
    pub(super) fn seems_mapped(&self) -> bool {
        self.seems_mapped.get()
    }

    /// Whether the kernel may have pages that must go before a descriptor is used.
    pub fn has_old_pages(&self) -> bool {
        self.has_old_pages.get()
    }

    pub(super) fn may_have_old_pages(&self) {
        self.has_old_pages.set(!planted(Bug::OldPagesKept));
    }
}

/// The threads that may be in such a read, each with its inode. Within one, a thread asks for nothing but pages.
#[derive(Default)]
pub struct ReadingThreads(RefCell<FxHashMap<u32, NodeId>>);

impl ReadingThreads {
    /// A request of `thread` has arrived that is not for pages.
    pub fn heard_from(&self, thread: u32) {
        self.0.borrow_mut().remove(&thread);
    }
}

/// Held for as long as a descriptor is open that reads from the page cache.
pub struct CachedReader(Rc<Inode>);

impl Drop for CachedReader {
    fn drop(&mut self) {
        let reading = &self.0.reading;
        reading.descriptors.update(|count| count - 1);
        reading.has_hidden_reader.update(|has| has && reading.has_descriptors());
    }
}

impl Cache {
    /// Counts a descriptor that reads from the page cache.
    pub fn add_reader(&self, inode: &Rc<Inode>) -> CachedReader {
        inode.reading.descriptors.update(|count| count + 1);
        if inode.attributes.needs_expiry() {
            self.try_expire(inode);
        }
        CachedReader(inode.clone())
    }

    /// Notes that `thread` is being sent the attributes with which such a read may begin.
    pub fn read_by(&self, inode: &Inode, thread: u32) {
        // Its `open` has ended.
        inode.reading.has_old_pages.set(false);
        inode.reading.filled_since_read.set(0);
        if thread == 0 {
            return inode.reading.has_hidden_reader.set(true);
        }
        let mut threads = self.reading_threads.0.borrow_mut();
        if threads.len() == threads.capacity() {
            threads.retain(|_, id| self.inode(*id).is_some_and(|it| it.reading.has_descriptors()));
            let left = threads.len();
            threads.reserve(left);
        }
        threads.insert(thread, inode.id);
    }

    /// Notes that `thread` is being sent pages with these `bytes`.
    pub fn filled_for(&self, inode: &Inode, bytes: Range<u64>, thread: u32) {
        let reading = &inode.reading;
        let is_reader = match thread {
            0 => reading.has_hidden_reader.get(),
            _ => self.reading_threads.0.borrow().get(&thread) == Some(&inode.id),
        };
        reading.has_old_pages.set(false);
        reading.filled_since_read.update(|sum| sum + (bytes.end - bytes.start));
        reading
            .seems_mapped
            .update(|did| did || !is_reader || reading.filled_since_read.get() > READ_BYTES_USUAL);
        if self.features.caches_reads && !bytes.end.is_multiple_of(self.kernel.page_bytes()) {
            reading.short_page.set(Some(bytes.end));
            reading.short_fills.update(|count| count.wrapping_add(1));
            if is_reader {
                // The watchdog must wait for it too, before it hides the end.
                self.sought_by(inode, thread);
            }
        }
    }

    /// Whether [`Cache::take_short_page`] must come before the size of `inode` rises.
    pub(super) fn has_short_page(&self, inode: &Inode) -> bool {
        inode.reading.short_page.get().is_some() && !planted(Bug::LastPageInHand)
    }

    /// Drops the page that has zeros past the end, and waits until whoever had it has read the size. It may be filled again meanwhile.
    pub(super) async fn take_short_page(&self, inode: &Inode) {
        let reading = &inode.reading;
        let (Some(end), fills) = (reading.short_page.get(), reading.short_fills.get()) else { return };
        self.drop_pages(&inode.file, end..u64::MAX, |other| other.id == inode.id).await;
        if reading.has_descriptors() {
            let mut threads = Vec::from_iter(reading.has_hidden_reader.get().then_some(0));
            threads
                .extend(self.reading_threads.0.borrow().iter().filter(|it| *it.1 == inode.id).map(|it| it.0));
            let outlast = async |thread| {
                // One that is awaited already may come in by a look from before the drop.
                if let Some(earlier) = self.receipts.outstanding(thread) {
                    earlier.wait_while_awake(&*self.kernel).await;
                    if earlier.has_left() {
                        return;
                    }
                }
                self.receipts.expect(thread).wait_while_awake(&*self.kernel).await;
            };
            join_all(threads.into_iter().map(outlast)).await;
        }
        if reading.short_fills.get() == fills {
            reading.short_page.take();
        }
    }

    /// Must come before the kernel is told to cut `inode` to `size`. It would clear the rest of that page while a reader copies it.
    pub async fn drop_page_at_cut(&self, inode: &Inode, size: u64) {
        if self.features.caches_reads && !planted(Bug::CutPageCleared) {
            self.drop_pages(&inode.file, size..size + 1, |other| other.id == inode.id).await;
        }
    }

    /// Stops counting the pages of `inode`, if they can be left for its next `open` to drop.
    pub fn leave_pages_if_closed(&self, inode: &Inode) {
        if self.features.caches_reads && inode.opens.get() == 0 && !inode.filled.is_empty() {
            inode.reading.may_have_old_pages();
            inode.reading.short_page.take();
            self.note_emptied(inode);
        }
    }
}
