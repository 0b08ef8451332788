//! The page cache of one inode, and the two ways in which pages are dropped (`mm/truncate.c`).
//!
//! A page is locked for as long as a request reads into it, and whoever drops it must wait for that lock.

use std::cell::{Cell, RefCell};
use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::rc::Rc;

use crate::PAGE;
use crate::inode::Inode;
use crate::kernel::{Kernel, Release};
use crate::wait::WaitQueue;

pub struct Page {
    pub index: u64,
    pub bytes: RefCell<Vec<u8>>,
    pub is_uptodate: Cell<bool>,
    pub is_dirty: Cell<bool>,
    /// The mappings that can load from it without a fault, and those that can also store.
    pub readers: RefCell<BTreeSet<u64>>,
    pub writers: RefCell<BTreeSet<u64>>,
    is_cached: Cell<bool>,
    is_locked: Cell<bool>,
    unlocked: WaitQueue,
}

/// A page, with its lock held.
pub struct Locked(pub Rc<Page>);

impl Drop for Locked {
    fn drop(&mut self) {
        self.0.is_locked.set(false);
        self.0.unlocked.wake_all();
    }
}

impl Page {
    pub async fn lock(self: &Rc<Self>) -> Locked {
        self.unlocked.until(|| !self.is_locked.replace(true)).await;
        Locked(self.clone())
    }

    pub fn is_locked(&self) -> bool {
        self.is_locked.get()
    }

    /// False once it has been dropped from the cache. Those who found it earlier can still read it.
    pub fn is_cached(&self) -> bool {
        self.is_cached.get()
    }

    pub fn start(&self) -> u64 {
        self.index * PAGE
    }

    /// Fills it from a reply, with zeros where that ends.
    pub fn fill(&self, bytes: &[u8]) {
        let (mut page, count) = (self.bytes.borrow_mut(), bytes.len().min(PAGE as usize));
        page[..count].copy_from_slice(&bytes[..count]);
        page[count..].fill(0);
        self.is_uptodate.set(true);
    }

    /// The part of `bytes` that lies in it, counted from its start.
    pub fn part_of(&self, bytes: &Range<u64>) -> Range<usize> {
        let offset = |at: u64| (at.clamp(self.start(), self.start() + PAGE) - self.start()) as usize;
        offset(bytes.start)..offset(bytes.end)
    }

    fn unmap(&self) {
        self.readers.take();
        self.writers.take();
    }
}

#[derive(Default)]
pub struct Pages(RefCell<BTreeMap<u64, Rc<Page>>>);

impl Pages {
    pub fn get(&self, index: u64) -> Option<Rc<Page>> {
        self.0.borrow().get(&index).cloned()
    }

    pub fn within(&self, indexes: Range<u64>) -> Vec<Rc<Page>> {
        self.0.borrow().range(indexes).map(|(_, page)| page.clone()).collect()
    }

    /// Adds a page that is locked and not up to date, unless there is one.
    pub fn add(&self, index: u64) -> Option<Locked> {
        self.get(index).is_none().then(|| {
            let page = Rc::new(Page {
                index,
                bytes: RefCell::new(vec![0; PAGE as usize]),
                is_uptodate: Cell::new(false),
                is_dirty: Cell::new(false),
                readers: RefCell::default(),
                writers: RefCell::default(),
                is_cached: Cell::new(true),
                is_locked: Cell::new(true),
                unlocked: WaitQueue::default(),
            });
            self.0.borrow_mut().insert(index, page.clone());
            Locked(page)
        })
    }

    /// `filemap_grab_folio`.
    pub async fn grab(&self, index: u64) -> Locked {
        loop {
            let locked = match self.get(index) {
                Some(page) => page.lock().await,
                None => self.add(index).expect("there was none"),
            };
            if locked.0.is_cached() {
                return locked;
            }
        }
    }

    fn remove(&self, page: &Page) {
        page.unmap();
        page.is_cached.set(false);
        self.0.borrow_mut().remove(&page.index);
    }

    pub fn reclaim(&self, is_chosen: impl Fn() -> bool) {
        for page in self.within(0..u64::MAX) {
            if Rc::strong_count(&page) == 2 && !page.is_dirty.get() && is_chosen() {
                self.remove(&page);
            }
        }
    }
}

/// The indexes of the pages that `bytes` touches.
pub fn touched_by(bytes: Range<u64>) -> Range<u64> {
    bytes.start / PAGE..bytes.end.div_ceil(PAGE)
}

impl Kernel {
    /// `invalidate_inode_pages2_range`. It takes the pages that are there when it starts, one at a time, and has a
    /// dirty one written first. Pages that are added meanwhile stay.
    pub(crate) async fn invalidate_pages(self: &Rc<Self>, inode: &Rc<Inode>, indexes: Range<u64>) {
        for page in inode.pages.within(indexes) {
            if page.is_locked() {
                allmend_env::reached("a page was locked when it was to be dropped");
            }
            let _locked = page.lock().await;
            self.wait_for_page_writeback(inode, &page).await;
            if page.is_cached() {
                page.unmap();
                self.launder(inode, &page).await;
                inode.pages.remove(&page);
            }
        }
    }

    /// From 7.3, a call that extends a file first clears whatever the cache has between `i_size` and `end`.
    pub(crate) async fn clear_past_the_end(&self, inode: &Inode, old_size: u64, end: u64) {
        if end > old_size && self.since(Release(7, 3)) {
            self.truncate_pages(inode, old_size..end).await;
        }
    }

    /// `truncate_pagecache_range`. Dirty pages are thrown away, also those that have come since it began, and a page
    /// that is cut gets zeros.
    pub(crate) async fn truncate_pages(&self, inode: &Inode, bytes: Range<u64>) {
        let mut indexes = touched_by(bytes.clone());
        while let Some(page) = inode.pages.within(indexes.clone()).into_iter().next() {
            indexes.start = page.index + 1;
            let _locked = page.lock().await;
            self.wait_for_page_writeback(inode, &page).await;
            match page.part_of(&bytes) {
                _ if !page.is_cached() => {}
                part if part.len() == PAGE as usize => inode.pages.remove(&page),
                part => page.bytes.borrow_mut()[part].fill(0),
            }
        }
    }
}
