//! Writes and `fallocate`, which hold the inode's lock until they have acted on their replies (`fs/fuse/file.c`).

use std::ops::Range;

use rustix::io::Errno;
use zerocopy::IntoBytes;

use crate::inode::stale;
use crate::kernel::Release;
use crate::open::File;
use crate::pages::touched_by;
use crate::process::Process;
use crate::read::transfer;
use crate::wire::{FallocateIn, IoIn, LOCKOWNER, Opcode, WRITE_KILL_SUIDGID, WriteOut, fopen, init};
use crate::{PAGE, Result};

impl Process {
    /// `pwrite` of up to one request's worth, which returns how much it wrote. With `O_APPEND` the request names
    /// `i_size` as its offset.
    pub async fn write(&self, file: &File, offset: u64, data: &[u8]) -> Result<u64> {
        let inode = &file.0.inode;
        let is_parallel = file.is_direct() && file.has(fopen::PARALLEL_DIRECT_WRITES);
        assert!(!is_parallel, "parallel direct writes are not modelled");
        let _exclusive = inode.lock.write().await;
        let start = if file.appends() { inode.size() } else { offset };
        if !file.is_direct() {
            return self.write_through(file, start, data).await;
        }
        let written = self.write_direct(file, start, data).await?;
        if self.kernel.since(Release(6, 19)) && !self.kernel.since(Release(7, 3)) {
            // At first `fuse_direct_write_iter` went by the offset that the program gave, even for an append.
            self.kernel.invalidate_pages(inode, touched_by(offset..offset + written)).await;
        }
        Ok(written)
    }

    /// `fuse_direct_io`. Nothing stops a mapping from faulting the pages in again once they have been dropped.
    async fn write_direct(&self, file: &File, start: u64, data: &[u8]) -> Result<u64> {
        let (kernel, inode, bytes) = (&self.kernel, &file.0.inode, start..start + data.len() as u64);
        let indexes = touched_by(bytes.clone());
        self.write_back_before_direct_io(inode, indexes.clone()).await?;
        if kernel.has_writeback(inode, &indexes) {
            kernel.pause_writeback(inode).await;
        }
        if self.minds_pages_in_direct_io() {
            kernel.invalidate_pages(inode, indexes).await;
        }
        let kill = if self.credentials().is_root() { 0 } else { WRITE_KILL_SUIDGID };
        let head =
            IoIn { io_flags: LOCKOWNER | kill, lock_owner: self.lock_owner(), ..transfer(file, bytes) };
        let written = self.send_write(file, head, data).await;
        if let Some(count) = written.ok().filter(|_| kernel.since(Release(7, 3))) {
            // `fuse_dio_update_attr` drops the pages before it raises the size.
            kernel.invalidate_pages(inode, touched_by(start..start + count)).await;
        }
        kernel.note_written(inode, written.map_or(0, |count| start + count));
        written
    }

    /// `fuse_perform_write`.
    async fn write_through(&self, file: &File, start: u64, data: &[u8]) -> Result<u64> {
        let (inode, end) = (&file.0.inode, start + data.len() as u64);
        self.remove_privileges(inode).await;
        inode.size_is_unstable.set(end > inode.size());
        self.kernel.clear_past_the_end(inode, inode.size(), start).await;
        let (mut done, mut outcome) = (0, Ok(()));
        while outcome.is_ok() && start + done < end {
            outcome =
                self.write_pages(file, start + done, &data[done as usize..]).await.map(|count| done += count);
        }
        self.kernel.note_written(inode, if done > 0 { start + done } else { 0 });
        inode.size_is_unstable.set(false);
        if done > 0 { Ok(done) } else { outcome.map(|()| 0) }
    }

    /// `fuse_fill_write_pages` and `fuse_send_write_pages`. The bytes are in the cache before the request is sent,
    /// and those pages are not locked. A page that is not up to date ends the request, and stays locked.
    async fn write_pages(&self, file: &File, start: u64, data: &[u8]) -> Result<u64> {
        let (inode, wanted) = (&file.0.inode, start..start + data.len() as u64);
        let (mut pages, mut count, mut partial) = (Vec::new(), 0, None);
        for index in touched_by(wanted.clone()) {
            let locked = inode.pages.grab(index).await;
            let (page, part) = (locked.0.clone(), locked.0.part_of(&wanted));
            page.bytes.borrow_mut()[part.clone()].copy_from_slice(&data[count..count + part.len()]);
            page.is_uptodate.update(|was| was || part.len() == PAGE as usize);
            count += part.len();
            partial = (!page.is_uptodate.get()).then_some(locked);
            pages.push(page);
            if partial.is_some() || !self.kernel.has(init::BIG_WRITES) {
                break;
            }
        }
        let bytes = start..start + count as u64;
        inode.writeback.wait(touched_by(bytes.clone())).await;
        let kills = self.kernel.has(init::HANDLE_KILLPRIV_V2) && !self.credentials().is_root();
        let head = IoIn { io_flags: if kills { WRITE_KILL_SUIDGID } else { 0 }, ..transfer(file, bytes) };
        let written = self.send_write(file, head, &data[..count]).await;
        if written != Ok(count as u64) && !self.kernel.since(Release(7, 3)) {
            pages.iter().for_each(|page| page.is_uptodate.set(false));
        }
        drop(partial);
        written.and_then(|written| if written == count as u64 { Ok(written) } else { Err(Errno::IO) })
    }

    async fn send_write(&self, file: &File, head: IoIn, data: &[u8]) -> Result<u64> {
        let written: WriteOut = self.ask(Opcode::Write, file.nodeid(), &[head.as_bytes(), data]).await?;
        Ok(written.size.into())
    }

    /// `fallocate`, and `fuse_file_fallocate`.
    pub async fn fallocate(&self, file: &File, mode: i32, bytes: Range<u64>) -> Result<()> {
        let (kernel, inode) = (&self.kernel, &file.0.inode);
        let (punches, grows) =
            (mode & libc::FALLOC_FL_PUNCH_HOLE != 0, mode & libc::FALLOC_FL_KEEP_SIZE == 0);
        let _exclusive = inode.lock.write().await;
        if punches {
            kernel.write_and_wait(inode, bytes.start / PAGE..u64::MAX).await;
            inode.writeback.take_failure()?;
            kernel.pause_writeback(inode).await;
        }
        if kernel.since(Release(6, 1)) {
            self.remove_privileges(inode).await;
        }
        inode.size_is_unstable.set(grows);
        inode.is_growing.set(grows && bytes.end > inode.size());
        let (offset, length) = (bytes.start, bytes.end - bytes.start);
        let arguments = FallocateIn { fh: file.0.handle.fh, offset, length, mode: mode as u32, padding: 0 };
        let outcome = self.send(Opcode::Fallocate, inode.nodeid, &[arguments.as_bytes()]).await;
        if outcome.is_ok() {
            if grows {
                kernel.clear_past_the_end(inode, inode.size(), bytes.end).await;
                kernel.note_written(inode, bytes.end);
            }
            if punches {
                kernel.truncate_pages(inode, bytes).await;
            }
            kernel.invalidate_some(inode, stale::SIZE | stale::MTIME | stale::REST);
        }
        inode.size_is_unstable.set(false);
        inode.is_growing.set(false);
        outcome.map(drop)
    }
}
