//! Shared mappings (`filemap_fault` and `fuse_page_mkwrite`).
//!
//! A page that is mapped is read and written with no check of any kind. A store to a page that is in the cache sends
//! no request, so the server cannot know which pages are dirty.

use std::rc::Rc;

use allmend_env::random;
use rustix::io::Errno;

use crate::open::File;
use crate::pages::Page;
use crate::process::Process;
use crate::wire::init;
use crate::{PAGE, Result};

/// A read fault also maps the pages that are at hand in its aligned window of this many (`filemap_map_pages`).
const FAULT_AROUND_PAGES: u64 = 16;

/// A shared mapping of a whole file, which is writable if the file was opened for writing. It keeps the file open.
pub struct Mapping {
    file: File,
    number: u64,
}

/// `SIGBUS`: the page lies past `i_size`, or could not be read.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct BusError;

impl Mapping {
    /// The file that it maps.
    pub fn file(&self) -> &File {
        &self.file
    }

    fn page(&self, offset: u64) -> Option<Rc<Page>> {
        self.file.0.inode.pages.get(offset / PAGE).filter(|page| page.readers.borrow().contains(&self.number))
    }
}

impl Process {
    /// `mmap` with `MAP_SHARED`, and `fuse_file_mmap`.
    pub async fn mmap(&self, file: &File) -> Result<Mapping> {
        let inode = &file.0.inode;
        if !file.is_readable() {
            return Err(Errno::ACCESS);
        }
        if file.is_direct() {
            if !self.kernel.has(init::DIRECT_IO_ALLOW_MMAP) {
                return Err(Errno::NODEV);
            }
            self.kernel.invalidate_pages(inode, 0..u64::MAX).await;
        }
        if file.is_writable() {
            inode.writeback.add_writer(&file.0.handle);
        }
        Ok(Mapping { file: file.clone(), number: random() })
    }

    /// `munmap`, and `fuse_vma_close`.
    pub async fn munmap(&self, mapping: Mapping) {
        let inode = &mapping.file.0.inode;
        self.kernel.write_and_wait(inode, 0..u64::MAX).await;
    }

    /// `msync` with `MS_SYNC`, of the whole mapping. It does nothing if the file is not open for writing.
    pub async fn msync(&self, mapping: &Mapping) -> Result<()> {
        if mapping.file.is_writable() {
            self.sync_range(&mapping.file, 0..u64::MAX, true).await
        } else {
            Ok(())
        }
    }

    /// Reads bytes of one page, all at once.
    pub async fn load(&self, mapping: &Mapping, offset: u64, length: u64) -> Result<Vec<u8>, BusError> {
        loop {
            if let Some(page) = mapping.page(offset) {
                return Ok(page.bytes.borrow()[page.part_of(&(offset..offset + length))].to_vec());
            }
            self.map_around(mapping, offset / PAGE);
            if mapping.page(offset).is_none() {
                self.fault(mapping, offset / PAGE).await?.readers.borrow_mut().insert(mapping.number);
            }
            self.kernel.preempt().await;
        }
    }

    /// Writes bytes of one page, all at once.
    pub async fn store(&self, mapping: &Mapping, offset: u64, data: &[u8]) -> Result<(), BusError> {
        assert!(mapping.file.is_writable());
        loop {
            let page = match mapping.page(offset) {
                Some(page) if page.writers.borrow().contains(&mapping.number) => {
                    page.bytes.borrow_mut()[page.part_of(&(offset..offset + data.len() as u64))]
                        .copy_from_slice(data);
                    return Ok(());
                }
                Some(read_only) => read_only,
                None => self.fault(mapping, offset / PAGE).await?,
            };
            self.kernel.preempt().await;
            self.make_writable(mapping, &page).await;
            self.kernel.preempt().await;
        }
    }

    /// `fuse_page_mkwrite`.
    async fn make_writable(&self, mapping: &Mapping, page: &Rc<Page>) {
        let _locked = page.lock().await;
        if page.is_cached() {
            mapping.file.0.inode.writeback.wait(page.index..page.index + 1).await;
            page.readers.borrow_mut().insert(mapping.number);
            page.writers.borrow_mut().insert(mapping.number);
            page.is_dirty.set(true);
        }
    }

    fn map_around(&self, mapping: &Mapping, index: u64) {
        let (inode, first) = (&mapping.file.0.inode, index - index % FAULT_AROUND_PAGES);
        for page in inode.pages.within(first..first + FAULT_AROUND_PAGES) {
            if page.is_uptodate.get() && !page.is_locked() && page.start() < inode.size() {
                page.readers.borrow_mut().insert(mapping.number);
            }
        }
    }

    /// `filemap_fault`, which compares with `i_size` before and after, and never asks for it.
    async fn fault(&self, mapping: &Mapping, index: u64) -> Result<Rc<Page>, BusError> {
        let (file, inode) = (&mapping.file, &mapping.file.0.inode);
        let check_size = || if index * PAGE < inode.size() { Ok(()) } else { Err(BusError) };
        check_size()?;
        if inode.pages.get(index).is_none() && self.kernel.readahead_pages() > 0 {
            self.read_ahead(file, index - random() % (index + 1)..index + 1).await;
        }
        let locked = inode.pages.grab(index).await;
        self.read_page(file, &locked).await.map_err(|_| BusError)?;
        check_size().map(|()| locked.0.clone())
    }
}
