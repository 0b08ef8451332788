//! Reading and changing the contents of files, in step with the kernel's pages (`cache/pages.rs`).

use std::ops::Range;

use allmend_env::{Bug, failpoint, planted, timeout};
use allmend_fs::{Allocate, Error, Seek, WriteAt};
use rustix::io::Errno;

use super::handles::OpenFile;
use super::{Adapter, Answer, errno, had_to_wait};
use crate::cache::Effect;
use crate::cache::inodes::Inode;
use crate::cache::pages::PATIENCE;
use crate::kernel::abi::{self, FallocateIn, LseekIn, SizeOut, TransferIn};
use crate::kernel::notification::Notification;
use crate::kernel::reply::Reply;
use crate::kernel::request::Request;

/// How often a read is made again because pages have come meanwhile, before it keeps them from coming.
const REREADS_MAX: usize = 3;

impl Adapter {
    pub(super) async fn read(&self, inode: &Inode, request: &mut Request) -> Answer {
        let TransferIn { handle, offset, size, flags, .. } = request.take()?;
        let (open, bytes) = (self.handle(handle)?, offset..offset + u64::from(size));
        failpoint("fuse.read.begin").await;
        if flags & abi::TRANSFER_LOCK_OWNER == 0 {
            return self.fill(inode, &open, bytes, request.header.thread).await;
        }
        // It must not show a write and miss a store that came before, so it is made while no page can be dirty.
        let (file, mut rereads, mut _turn) = (&inode.file, 0, None);
        loop {
            let fills = file.fills();
            if file.is_mapped() {
                self.cache.drop_pages(file, bytes.clone(), |_| true).await;
            }
            let data = self.fs.read(&open.handle, offset, size as usize).await.map_err(errno)?;
            if !file.is_mapped() || file.fills() == fills || rereads == REREADS_MAX {
                return Ok(Reply::Data(data));
            }
            rereads += 1;
            if rereads == REREADS_MAX {
                _turn = Some(self.cache.hold_off_fills(file).await);
            }
        }
    }

    /// Reads `bytes` into the page cache.
    async fn fill(&self, inode: &Inode, open: &OpenFile, bytes: Range<u64>, thread: u32) -> Answer {
        let (file, length) = (&inode.file, (bytes.end - bytes.start) as usize);
        let (was_known, fill) =
            (inode.is_read_by(thread), self.cache.note_read(inode, bytes.clone(), thread));
        inode.reads_pages.set(true);
        let (mut blocked, mut may_wait) = (vec![thread], true);
        let (data, end) = loop {
            let turn = self.cache.begin_read(inode).await;
            let was_mapped = file.is_mapped();
            let data = match was_mapped && !planted(Bug::PageUnderSharedLock) {
                true => self.fs.read_to_modify(&open.handle, bytes.start, length).await,
                false => self.fs.read(&open.handle, bytes.start, length).await,
            };
            let data = data.map_err(errno)?;
            let end = bytes.start + data.len() as u64;
            if file.is_mapped() && !was_mapped {
                continue;
            } else if end < bytes.end
                && inode.size.may_be_above(end)
                && inode.size.is_being_truncated()
                && may_wait
            {
                // The kernel would not take this for the end, and is about to be told the size.
                drop(turn);
                may_wait = Box::pin(self.cache.outlast_truncate(inode)).await;
            } else if !had_to_wait(self.cache.before_filling(inode, end, end < bytes.end, &mut blocked)).await
            {
                break (data, end);
            }
        };
        if end < bytes.end {
            let is_sure = was_known && inode.is_read_by(thread);
            // A read that begins past the end lowers the size only that far.
            let is_past_end = data.is_empty() && bytes.start > 0;
            // Only a read-ahead asks for several pages.
            let may_fail = length as u64 > self.cache.kernel.page_bytes();
            if may_fail && (!is_sure || is_past_end) && inode.size.may_be_above(end) {
                self.cache.expect(inode, thread, Effect::Reads);
                return Err(Errno::AGAIN);
            }
            self.cache.read_ended_at(inode, end, is_sure, thread);
        }
        fill.finish();
        Ok(Reply::Data(data))
    }

    pub(super) async fn write(&self, inode: &Inode, request: &mut Request) -> Answer {
        let TransferIn { handle, offset, size, flags, file_flags, .. } = request.take()?;
        let (open, data) = (self.handle(handle)?, request.take_bytes(size)?);
        let (file, end, thread) = (&inode.file, offset + u64::from(size), request.header.thread);
        let written = Ok(Reply::small(SizeOut { size, ..Default::default() }));
        if flags & abi::WRITE_CACHE != 0 {
            inode.filled.note_transfer(offset..end);
            return file
                .pages()
                .write_back(self.write_mapped(inode, &open, offset, &data))
                .await
                .and(written);
        }

        failpoint("fuse.write.begin").await;
        let has = |flag| file_flags as libc::c_int & flag != 0;
        let is_append = has(libc::O_APPEND) && !planted(Bug::AppendAtOldEnd);
        let at = if is_append { WriteAt::End } else { WriteAt::Offset(offset) };
        let mut sender = self.sender(request);
        sender.keeps_set_id = Some(flags & abi::WRITE_KILL_SUIDGID == 0);
        let write = async || self.fs.write_for(&open.handle, at, &data, &sender).await;
        if flags & abi::TRANSFER_LOCK_OWNER == 0 {
            return self.write_cached(inode, offset..end, thread, write).await.and(written);
        }
        let _size_guard = self.cache.begin_change(inode).await;
        let attempt = async || {
            let turn = self.cache.hold_off_fills(file).await;
            let bytes = match at {
                WriteAt::End if file.has_pages() => self.fs.getattr(file.id).await?.size..u64::MAX,
                _ => offset..end,
            };
            let is_dropped = !(planted(Bug::PageUndoesWrite) && file.is_mapped());
            self.cache.drop_pages(file, bytes, |_| is_dropped).await;
            write().await.map(|_| turn)
        };
        let _turn = self.resize(inode, if has(libc::O_DSYNC) { 0 } else { end }, attempt).await?;
        if has(libc::O_DSYNC) {
            self.fs.sync_local(&open.handle).await.map_err(errno)?;
        }
        self.cache.wrote_to(inode, end, thread);
        written
    }

    /// Carries out a `write` whose `bytes` the kernel has put in its pages. It sends an `FSYNC` for `O_DSYNC`.
    async fn write_cached(
        &self,
        inode: &Inode,
        bytes: Range<u64>,
        thread: u32,
        write: impl AsyncFn() -> allmend_fs::Result<u64>,
    ) -> Result<(), Errno> {
        let (_resizing, fill) = (inode.size.resizing(), self.cache.note_write(inode, bytes.clone(), thread));
        let _size_guard = self.cache.begin_change(inode).await;
        let attempt = async || {
            let turn = self.cache.begin_write(inode, bytes.clone()).await;
            write().await.map(|start| (start, turn)).inspect(|_| fill.finish())
        };
        let outcome = self.resize(inode, bytes.end, attempt).await;
        if !outcome.as_ref().is_ok_and(|(start, _)| *start == bytes.start) {
            // The bytes were refused, or `O_APPEND` was set after opening. The last page may be locked until we answer.
            fill.finish();
            let last = (bytes.end - 1) / self.cache.kernel.page_bytes() * self.cache.kernel.page_bytes();
            self.cache.drop_pages(&inode.file, bytes.start.min(last)..last, |_| true).await;
            let drop_last = self.cache.kernel.notify(Notification::DropPages(inode.id, last..bytes.end));
            let _ = timeout(PATIENCE, drop_last).await;
        }
        outcome.map(|_| self.cache.wrote_to(inode, bytes.end, thread))
    }

    /// Runs a `change` that may extend the file, and expires its attributes. If it extends the file to `own_end`,
    /// the caller must reply at once, since the kernel is left to raise the size of `inode` by itself.
    pub(super) async fn resize<T>(
        &self,
        inode: &Inode,
        own_end: u64,
        change: impl AsyncFn() -> allmend_fs::Result<T>,
    ) -> Result<T, Errno> {
        loop {
            inode.size.own_end.set(own_end);
            let outcome = change().await;
            inode.size.own_end.set(0);
            // Even one that finds the volume full may have cleared the set-ID bits, or done a part.
            self.cache.expire_attributes(&inode.file).await;
            match outcome {
                Err(Error::KernelBusy) => self.cache.outlast_effects(&inode.file, |_| true).await,
                outcome => return outcome.map_err(errno),
            }
        }
    }

    /// Writes back a page that was dirtied through a mapping. That never extends the file.
    async fn write_mapped(
        &self,
        inode: &Inode,
        open: &OpenFile,
        offset: u64,
        data: &[u8],
    ) -> Result<(), Errno> {
        failpoint("fuse.write.begin").await;
        failpoint("fuse.write.begin").await;
        failpoint("fuse.write_mapped.before_write").await;
        let at =
            if planted(Bug::PageUndoesTruncate) { WriteAt::Offset(offset) } else { WriteAt::Within(offset) };
        self.fs.write(&open.handle, at, data).await.map_err(errno)?;
        self.cache.expire_attributes(&inode.file).await;
        Ok(())
    }

    pub(super) async fn allocate(&self, inode: &Inode, request: &mut Request) -> Answer {
        let FallocateIn { handle, offset, length, mode, .. } = request.take()?;
        let keep_size = mode & libc::FALLOC_FL_KEEP_SIZE != 0;
        let steps: &[_] = match mode & !libc::FALLOC_FL_KEEP_SIZE {
            0 => &[Allocate::Reserve { keep_size }],
            libc::FALLOC_FL_PUNCH_HOLE if keep_size => &[Allocate::Punch],
            libc::FALLOC_FL_ZERO_RANGE => &[Allocate::Punch, Allocate::Reserve { keep_size }],
            _ => return Err(Errno::OPNOTSUPP),
        };
        let (open, file, end) = (self.handle(handle)?, &inode.file, offset + length);
        let _resizing = (!keep_size).then(|| inode.size.resizing());
        failpoint("fuse.allocate.begin").await;
        let (punches, thread) = (steps.contains(&Allocate::Punch), request.header.thread);
        let (_size_guard, sender) = (self.cache.begin_change(inode).await, self.sender(request));
        let attempt = async || {
            let turn = self.cache.hold_off_fills(file).await;
            self.cache.drop_pages(file, offset..end, |_| punches).await;
            for how in steps {
                self.fs.allocate_for(&open.handle, *how, offset, length, &sender).await?;
            }
            Ok(turn)
        };
        // From Linux 7.3 the kernel clears the pages between its own size and the new one, so it must have that.
        let _turn = self.resize(inode, 0, attempt).await?;
        if !keep_size {
            self.cache.wrote_to(inode, end, thread);
        }
        if punches {
            self.cache.expect_locked(inode, thread, Effect::Clears(offset));
        }
        Ok(Reply::Empty)
    }

    pub(super) async fn seek(&self, inode: &Inode, request: &mut Request) -> Answer {
        let LseekIn { handle, offset, whence, .. } = request.take()?;
        let what = match whence {
            libc::SEEK_DATA => Seek::Data,
            libc::SEEK_HOLE => Seek::Hole,
            _ => return Err(Errno::INVAL),
        };
        let open = self.handle(handle)?;
        if inode.file.is_mapped() {
            // A dirty page may lie in a hole.
            self.cache.drop_pages(&inode.file, offset..u64::MAX, |_| true).await;
        }
        self.fs.seek(&open.handle, what, offset).await.map(Reply::small).map_err(errno)
    }
}
