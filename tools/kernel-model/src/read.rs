//! Reads, through the page cache (`filemap_read`) or past it (`fuse_direct_io`).
//!
//! Only a plain `read` through the cache refreshes the size. The others trust `i_size` or never look at it.

use std::ops::Range;
use std::rc::Rc;

use allmend_env::random;
use zerocopy::IntoBytes;

use crate::inode::{Asked, Inode, stale};
use crate::kernel::Release;
use crate::open::File;
use crate::pages::{Locked, Page, touched_by};
use crate::process::Process;
use crate::wire::{IoIn, LOCKOWNER, Opcode, init};
use crate::{PAGE, Result};

/// How many pages past those that were asked for may be read ahead.
const AHEAD_MAX: u64 = 4;

impl Process {
    /// `pread`.
    pub async fn read(&self, file: &File, offset: u64, length: u64) -> Result<Vec<u8>> {
        let bytes = offset..offset + length;
        if file.is_direct() {
            return self.read_direct(file, bytes).await;
        }
        if self.kernel.has(init::AUTO_INVAL_DATA) || bytes.end > file.0.inode.size() {
            self.update_attributes(file, stale::SIZE).await?;
        }
        self.read_cached(file, bytes, true).await
    }

    /// `open_by_handle_at`, and a `pread` of `bytes`, whose result is the inner one.
    pub async fn read_by_handle(&self, nodeid: u64, bytes: Range<u64>) -> Result<Result<Vec<u8>>> {
        let file = self.open_existing(self.find_by_handle(nodeid).await?, libc::O_RDONLY).await?;
        Ok(self.read(&file, bytes.start, bytes.end.saturating_sub(bytes.start)).await)
    }

    /// `open_by_handle_at`, and a `sync_file_range` of `bytes`.
    pub async fn write_back_by_handle(&self, nodeid: u64, bytes: Range<u64>, waits: bool) -> Result<()> {
        let file = self.open_existing(self.find_by_handle(nodeid).await?, libc::O_RDONLY).await?;
        match waits {
            true => self.kernel.write_and_wait(&file.0.inode, touched_by(bytes)).await,
            false => self.kernel.start_writeback(&file.0.inode, touched_by(bytes)).await,
        }
        Ok(())
    }

    /// A read through `io_uring` or AIO. `fuse_direct_IO` sends nothing for one that starts past `i_size`.
    pub async fn read_async(&self, file: &File, offset: u64, length: u64) -> Result<Vec<u8>> {
        if !file.is_direct() || !self.kernel.since(Release(6, 18)) {
            return self.read(file, offset, length).await;
        }
        if offset >= file.0.inode.size() {
            return Ok(Vec::new());
        }
        let bytes = self.read(file, offset, length).await?;
        if self.kernel.has(init::ASYNC_DIO) {
            file.0.inode.bump_version();
        }
        Ok(bytes)
    }

    /// `splice` or `sendfile`. From 6.5 they take pages from the cache, and never ask for attributes.
    pub async fn splice(&self, file: &File, offset: u64, length: u64) -> Result<Vec<u8>> {
        match self.kernel.since(Release(6, 5)) {
            true => {
                self.read_cached(file, offset..offset + length, self.kernel.settings.splits_splices).await
            }
            false => self.read(file, offset, length).await,
        }
    }

    async fn read_direct(&self, file: &File, bytes: Range<u64>) -> Result<Vec<u8>> {
        let (inode, indexes) = (&file.0.inode, touched_by(bytes.clone()));
        self.write_back_before_direct_io(inode, indexes.clone()).await?;
        if self.kernel.has_writeback(inode, &indexes) {
            let _exclusive = inode.lock.write().await;
            self.kernel.pause_writeback(inode).await;
        }
        let head = IoIn { io_flags: LOCKOWNER, lock_owner: self.lock_owner(), ..transfer(file, bytes) };
        let read = self.send(Opcode::Read, inode.nodeid, &[head.as_bytes()]).await;
        note_accessed(inode);
        read
    }

    pub(crate) async fn write_back_before_direct_io(
        &self,
        inode: &Rc<Inode>,
        indexes: Range<u64>,
    ) -> Result<()> {
        if !self.minds_pages_in_direct_io() {
            return Ok(());
        }
        self.kernel.write_and_wait(inode, indexes).await;
        inode.writeback.take_failure()
    }

    pub(crate) fn minds_pages_in_direct_io(&self) -> bool {
        self.kernel.has(init::DIRECT_IO_ALLOW_MMAP) || self.kernel.since(Release(6, 19))
    }

    /// It gets pages first and reads the size afterwards, and if it `may_split` the two need not belong together.
    async fn read_cached(&self, file: &File, mut bytes: Range<u64>, may_split: bool) -> Result<Vec<u8>> {
        let (inode, mut read) = (&file.0.inode, Vec::new());
        self.kernel.preempt().await;
        while !bytes.is_empty() && (bytes.start < inode.size() || !self.kernel.since(Release(5, 16))) {
            let pages = match self.get_pages(file, touched_by(bytes.clone())).await {
                Err(errno) if read.is_empty() => return Err(errno),
                Err(_) => break,
                Ok(pages) => pages,
            };
            if may_split {
                self.kernel.preempt().await;
            }
            let size = inode.size();
            if may_split {
                self.kernel.preempt().await;
            }
            for page in pages {
                let part = page.part_of(&(bytes.start..bytes.end.min(size).max(bytes.start)));
                bytes.start += part.len() as u64;
                read.extend_from_slice(&page.bytes.borrow()[part]);
            }
            if bytes.start >= size {
                break;
            }
            self.kernel.preempt().await;
        }
        Ok(read)
    }

    /// `filemap_get_pages`: the first of these pages, and as many after it as are up to date.
    async fn get_pages(&self, file: &File, indexes: Range<u64>) -> Result<Vec<Rc<Page>>> {
        let pages = &file.0.inode.pages;
        loop {
            if pages.get(indexes.start).is_none() {
                self.read_ahead(file, indexes.clone()).await;
            }
            let ready =
                indexes.clone().map_while(|index| pages.get(index).filter(|page| page.is_uptodate.get()));
            let ready = Vec::from_iter(ready);
            if !ready.is_empty() {
                return Ok(ready);
            }
            match pages.get(indexes.start) {
                Some(page) if page.is_locked() => drop(page.lock().await),
                _ => {
                    let locked = pages.grab(indexes.start).await;
                    self.read_page(file, &locked).await?;
                    return Ok(vec![locked.0.clone()]);
                }
            }
        }
    }

    /// `page_cache_sync_ra` and `fuse_readahead`. The pages are locked before the request is sent. How far it
    /// reads is for the seed to say.
    pub(crate) async fn read_ahead(&self, file: &File, wanted: Range<u64>) {
        let (kernel, inode, handle) = (&self.kernel, file.0.inode.clone(), file.0.handle.clone());
        let end = match kernel.readahead_pages() {
            0 => wanted.start + 1,
            pages => wanted.end + random() % (1 + pages.min(AHEAD_MAX)),
        };
        let indexes = wanted.start..end.min(inode.size().div_ceil(PAGE));
        let locked = Vec::from_iter(indexes.map_while(|index| inode.pages.add(index)));
        let indexes = wanted.start..wanted.start + locked.len() as u64;
        if indexes.is_empty() {
            return;
        }
        inode.writeback.wait(indexes.clone()).await;
        let (asked, bytes) = (kernel.inodes.asking(), indexes.start * PAGE..indexes.end * PAGE);
        let head = transfer(file, bytes.clone());
        let end = move |reply: Result<Vec<u8>>| {
            if let Ok(read) = reply {
                note_read(&inode, &bytes, read.len(), asked);
                let parts = read.chunks(PAGE as usize).chain(std::iter::repeat(&[][..]));
                locked.iter().zip(parts).for_each(|(page, part)| page.0.fill(part));
            }
            note_accessed(&inode);
            drop((locked, handle));
        };
        if kernel.has(init::ASYNC_READ) {
            kernel.preempt().await;
            kernel
                .queue
                .send_in_background(self.request(Opcode::Read, file.nodeid(), &[head.as_bytes()]), end);
        } else {
            end(self.send(Opcode::Read, file.nodeid(), &[head.as_bytes()]).await);
        }
    }

    /// `fuse_read_folio`, unless the page is up to date. It stays locked until the caller has run again.
    pub(crate) async fn read_page(&self, file: &File, Locked(page): &Locked) -> Result<()> {
        let inode = &file.0.inode;
        if page.is_uptodate.get() {
            return Ok(());
        }
        inode.writeback.wait(page.index..page.index + 1).await;
        let (asked, bytes) = (self.kernel.inodes.asking(), page.start()..page.start() + PAGE);
        let read = self.send(Opcode::Read, inode.nodeid, &[transfer(file, bytes.clone()).as_bytes()]).await;
        note_accessed(inode);
        let read = read?;
        note_read(inode, &bytes, read.len(), asked);
        page.fill(&read);
        Ok(())
    }
}

/// The arguments of a `READ` or a `WRITE`.
pub(crate) fn transfer(file: &File, bytes: Range<u64>) -> IoIn {
    let (handle, size) = (&file.0.handle, (bytes.end - bytes.start) as u32);
    IoIn { fh: handle.fh, offset: bytes.start, size, flags: handle.flags as u32, ..IoIn::default() }
}

/// `fuse_short_read`: a short read lowers the size, unless anything has touched the inode since it was sent.
fn note_read(inode: &Inode, asked_for: &Range<u64>, count: usize, asked: Asked) {
    let end = asked_for.start + count as u64;
    assert!(end <= asked_for.end, "the server sent more than was asked for");
    if end < asked_for.end.min(inode.size())
        && !inode.was_touched_since(asked)
        && !inode.size_is_unstable.get()
    {
        inode.bump_version();
        inode.update(|cached| cached.attr.size = end);
    }
}

/// `fuse_invalidate_atime`, after which a `stat` has to ask.
pub(crate) fn note_accessed(inode: &Inode) {
    inode.invalidate(stale::ATIME);
}
