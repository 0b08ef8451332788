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
//! **The pages of a closed file are left where they are,** since nobody can read them anew. The next `open` is told to drop them.
//! A pipe or a socket may still have some, and the kernel clears the page at a cut in place. So they go before the size can fall.

use std::cell::{Cell, RefCell};
use std::rc::Rc;

use allmend_env::{Bug, pause_for, planted, sleep};
use futures::future::join_all;
use rustc_hash::FxHashMap;
use tokio::sync::Notify;

use super::Cache;
use super::attributes::RETRY;
use super::inodes::{File, Inode};
use super::pages::PATIENCE;
use super::receipts::Receipt;
use crate::protocol::abi::NodeId;

/// Fills of more than this, with no `read` between them, are taken for a mapping's.
const READ_BYTES_USUAL: u64 = 64 << 20;

/// What one inode has to do with such reads.
#[derive(Default)]
pub struct Reading {
    descriptors: Cell<u32>,
    /// Whether one has come from outside our PID namespace, since it last had no descriptor.
    has_hidden_reader: Cell<bool>,
    /// Whether an earlier node may have let one begin, since it last had no descriptor.
    has_inherited_reader: Cell<bool>,
    /// From where on a reader may get zeros that lie past the end, or have them in hand.
    short_page: Cell<Option<u64>>,
    /// How many such pages have been filled.
    short_fills: Cell<u32>,
    has_old_pages: Cell<bool>,
    /// Whether this node has left such pages, and has not seen them go.
    has_left_pages: Cell<bool>,
    filled_since_read: Cell<u64>,
    seems_mapped: Cell<bool>,
    /// How many [`Lull`]s it has.
    lulls: Cell<u32>,
    lull_ends: Notify,
}

impl Reading {
    pub(super) fn has_descriptors(&self) -> bool {
        self.descriptors.get() > 0
    }

    /// Waits until a read may begin. Only speed depends on this, so it does not wait for long.
    pub async fn admit(&self) {
        if self.lulls.get() > 0 {
            Box::pin(pause_for(PATIENCE, self.lull_ends.notified())).await;
        }
    }

    /// Whether pages have been filled that no `read` explains. Nothing tells of a mapping, so this bears only on how many may stay, and on their pin.
    pub(super) fn seems_mapped(&self) -> bool {
        self.seems_mapped.get()
    }

    /// Whether the kernel may have pages that must go before a descriptor is used.
    pub fn has_old_pages(&self) -> bool {
        self.has_old_pages.get()
    }

    /// For an inode that an earlier node has served. An `open` that was told to drop the pages may have yet to run.
    pub(super) fn inherit(&self) {
        self.may_have_old_pages();
        self.has_inherited_reader.set(true);
    }

    /// The `open` that was told to drop them has ended.
    fn note_opened(&self) {
        self.has_old_pages.set(false);
        self.has_left_pages.set(false);
    }

    fn may_have_old_pages(&self) {
        self.has_old_pages.set(!planted(Bug::OldPagesKept));
    }
}

impl Inode {
    /// Whether the kernel, if it took this `size`, might clear part of a page that has been left. At zero it only drops them.
    pub(super) fn would_cut_left_page(&self, size: u64) -> bool {
        self.reading.has_left_pages.get() && size > 0 && self.size.may_be_above(size)
    }
}

impl File {
    /// Whether it has a descriptor that reads from the page cache.
    pub fn has_cached_readers(&self) -> bool {
        self.any_inode(|inode| inode.reading.has_descriptors())
    }
}

/// The threads that may be in such a read. Within one, a thread asks for nothing but pages.
#[derive(Default)]
pub struct Readers(RefCell<FxHashMap<u32, Reader>>);

struct Reader {
    inode: NodeId,
    /// The number of its last `READ`. Until that is answered it cannot get to the file's last page.
    last_fill: Option<u64>,
    /// See [`Cache::post_seek`].
    posted: Option<Rc<Receipt>>,
}

impl Reader {
    fn of(inode: &Inode) -> Self {
        Self { inode: inode.id, last_fill: None, posted: None }
    }
}

impl Readers {
    /// A `READ` of `thread` has arrived.
    pub fn asks_for_pages(&self, thread: u32, unique: u64) {
        self.0.borrow_mut().entry(thread).and_modify(|reader| reader.last_fill = Some(unique));
    }

    /// Any other request of `thread` has arrived.
    pub fn has_left(&self, thread: u32) {
        self.0.borrow_mut().remove(&thread);
    }
}

/// Held for as long as a descriptor is open that reads from the page cache.
pub struct CachedReader(Rc<Inode>);

impl Drop for CachedReader {
    fn drop(&mut self) {
        let reading = &self.0.reading;
        reading.descriptors.update(|count| count - 1);
        for has_reader in [&reading.has_hidden_reader, &reading.has_inherited_reader] {
            has_reader.update(|has| has && reading.has_descriptors());
        }
    }
}

/// Keeps further reads of an inode from beginning.
pub struct Lull(Rc<Inode>);

impl Drop for Lull {
    fn drop(&mut self) {
        let reading = &self.0.reading;
        if reading.lulls.replace(reading.lulls.get() - 1) == 1 {
            reading.lull_ends.notify_waiters();
        }
    }
}

impl Cache {
    /// Lets the reads of `file` that have just begun get their pages, before fills stop for a change that may raise the size.
    /// A thread that is left asleep on another's fill sends no request, so its receipt would take long.
    pub async fn lull_reads(&self, file: &File) -> Vec<Lull> {
        let mut lulls = Vec::new();
        for inode in file.inodes().into_iter().filter(|inode| inode.reading.has_descriptors()) {
            inode.reading.lulls.update(|count| count + 1);
            lulls.push(Lull(inode.clone()));
            let fills_end = async {
                sleep(RETRY).await;
                while file.pages().has_fills(&inode) {
                    file.pages().fills_answered().await;
                    sleep(RETRY).await;
                }
            };
            tokio::select! {
                biased;
                () = self.outlast_seeks(&inode) => {}
                () = pause_for(PATIENCE, fills_end) => {}
            }
        }
        lulls
    }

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
        inode.reading.note_opened();
        inode.reading.filled_since_read.set(0);
        if thread == 0 {
            return inode.reading.has_hidden_reader.set(true);
        }
        let mut readers = self.readers.0.borrow_mut();
        if readers.len() == readers.capacity() {
            let is_open = |id| self.inode(id).is_some_and(|it| it.reading.has_descriptors());
            readers.retain(|thread, reader| is_open(reader.inode) && !self.kernel.has_ended(*thread));
            let left = readers.len();
            readers.reserve(left);
        }
        readers.insert(thread, Reader::of(inode));
    }

    /// Notes that `thread` asks for so many `bytes` of pages, through a descriptor whose `open` has ended.
    pub fn pages_wanted_by(&self, inode: &Inode, bytes: u64, thread: u32) {
        let (reading, mut readers) = (&inode.reading, self.readers.0.borrow_mut());
        let is_reader = match thread {
            0 => reading.has_hidden_reader.get(),
            _ => readers.get(&thread).is_some_and(|reader| reader.inode == inode.id),
        };
        if reading.has_inherited_reader.get() && thread != 0 {
            readers.entry(thread).or_insert_with(|| Reader::of(inode));
        }
        reading.note_opened();
        reading.filled_since_read.update(|sum| sum + bytes);
        reading
            .seems_mapped
            .update(|did| did || !is_reader || reading.filled_since_read.get() > READ_BYTES_USUAL);
    }

    /// Notes that pages are being filled. If the file ends before they do, that is `short_at` this offset or earlier.
    pub fn filled(&self, inode: &Inode, short_at: Option<u64>) {
        let (reading, mut readers) = (&inode.reading, self.readers.0.borrow_mut());
        // Before Linux 5.16 a read also fills pages that lie wholly past the end.
        if let Some(at) = short_at.filter(|_| self.features.caches_reads) {
            reading.short_page.update(|first| Some(first.unwrap_or(at).min(at)));
            reading.short_fills.update(|count| count.wrapping_add(1));
        }
        if reading.short_page.get().is_some() {
            // Any of them may have been waiting for these pages, and go on to that one.
            for (thread, reader) in readers.iter_mut().filter(|(_, reader)| reader.inode == inode.id) {
                reader.posted = Some(self.post_seek(inode, *thread));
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
            let is_held_up = |it: &Reader| it.last_fill.is_some_and(|read| inode.file.pages().has_fill(read));
            let may_have_it =
                |(thread, it): (&u32, &Reader)| (it.inode == inode.id && !is_held_up(it)).then_some(*thread);
            threads.extend(self.readers.0.borrow().iter().filter_map(may_have_it));
            let outlast = async |thread| self.receipts.expect(thread).wait_from_now(&*self.kernel).await;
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
            inode.reading.has_left_pages.set(true);
            inode.reading.short_page.take();
            self.note_emptied(inode);
        }
    }

    /// Must come before the kernel can take this `size` for `inode`. Returns whether it has waited.
    pub async fn drop_left_pages_at(&self, inode: &Inode, size: u64) -> bool {
        let (is_due, fills) = (inode.would_cut_left_page(size), inode.filled.count());
        if let Some(inode) = self.inode(inode.id).filter(|_| is_due) {
            Box::pin(self.drop_uncounted_pages(&inode)).await;
            inode.reading.has_left_pages.update(|has| has && inode.filled.count() != fills);
        }
        is_due
    }
}
