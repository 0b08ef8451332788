//! Reading and changing the contents of files, in step with the kernel's pages (`cache/pages.rs`).

use std::ops::Range;

use allmend_env::{Bug, failpoint, planted, timeout};
use allmend_fs::{Allocate, Seek, WriteAt};
use rustix::io::Errno;

use super::handles::OpenFile;
use super::{Adapter, Answer, errno};
use crate::cache::inodes::Inode;
use crate::cache::pages::PATIENCE;
use crate::kernel::abi::{self, FallocateIn, LseekIn, SizeOut, TransferIn};
use crate::kernel::notification::Notification;
use crate::kernel::reply::Reply;
use crate::kernel::request::Request;

impl Adapter {
    pub(super) async fn read(&self, inode: &Inode, request: &mut Request) -> Answer {
        let TransferIn { handle, offset, size, flags, .. } = request.take()?;
        let (open, bytes) = (self.handle(handle)?, offset..offset + u64::from(size));
        failpoint("fuse.read.begin").await;
        if flags & abi::TRANSFER_LOCK_OWNER == 0 {
            return self.fill(inode, &open, bytes, request).await;
        }
        if inode.file.is_mapped() {
            // From Linux 6.6, `fuse_direct_io` has written back the dirty pages of its own inode.
            let is_unseen = |other: &Inode| other.id != inode.id || !self.cache.features.maps_direct_files;
            self.cache.drop_pages(&inode.file, bytes, is_unseen).await;
        }
        self.fs.read(&open.handle, offset, size as usize).await.map(Reply::Data).map_err(errno)
    }

    /// Reads `bytes` into the page cache.
    async fn fill(&self, inode: &Inode, open: &OpenFile, bytes: Range<u64>, request: &Request) -> Answer {
        if self.interrupts.is_abandoned(request) {
            return Err(Errno::INTR);
        }
        let (crossings, length) = (inode.size.crossings(), (bytes.end - bytes.start) as usize);
        inode.reads_pages.set(true);
        let fill = self.cache.begin_read(inode, bytes.clone(), request.header.unique).await;
        let read = async || match inode.file.is_mapped() && !planted(Bug::PageUnderSharedLock) {
            true => self.fs.read_to_modify(&open.handle, bytes.start, length).await.map_err(errno),
            false => self.fs.read(&open.handle, bytes.start, length).await.map_err(errno),
        };
        // A read that begins past the end lowers the size only that far, and crosses the read that has the true end.
        let is_past_end =
            |data: &[u8]| data.is_empty() && bytes.start > 0 && inode.size.may_be_above(bytes.start);
        // One of several pages is a read-ahead, whose failure no caller sees: the kernel asks again for the one page
        // that it needs.
        let may_fail = length as u64 > self.cache.kernel.page_bytes();
        let mut data = read().await?;
        if is_past_end(&data) && !may_fail {
            self.cache.let_earlier_reads_end(&inode.file, bytes.start).await;
            data = read().await?;
        }
        if self.interrupts.is_abandoned(request) {
            return Err(Errno::INTR);
        }
        let known = bytes.start + data.len() as u64;
        if inode.file.is_mapped() && !data.is_empty() && inode.size.may_be_below(known) {
            // The announcement of a growth is still on its way. A write-back would zero the page past the old size.
            Box::pin(self.cache.raise_size(inode, known)).await;
            data = read().await?;
        }
        if data.len() < length {
            let end = bytes.start + data.len() as u64;
            self.cache.read_ended_at(inode, end, request.header.thread);
            // A read that was crossed would leave zeros past the end.
            let is_crossed = inode.size.crossings() != crossings && inode.size.may_be_above(end);
            if may_fail && (is_crossed || is_past_end(&data)) {
                return Err(Errno::AGAIN);
            }
            if is_past_end(&data) {
                inode.size.cross_reads();
            }
        }
        fill.finish();
        Ok(Reply::Data(data))
    }

    pub(super) async fn write(&self, inode: &Inode, request: &mut Request) -> Answer {
        let TransferIn { handle, offset, size, flags, file_flags, .. } = request.take()?;
        let (open, data) = (self.handle(handle)?, request.take_bytes(size)?);
        let (file, end) = (&inode.file, offset + u64::from(size));
        let written = Ok(Reply::small(SizeOut { size, ..Default::default() }));
        if flags & abi::WRITE_CACHE != 0 {
            return file
                .pages()
                .write_back(self.write_mapped(inode, &open, offset, &data))
                .await
                .and(written);
        }

        let has = |flag| file_flags as libc::c_int & flag != 0;
        let is_append = has(libc::O_APPEND) && !planted(Bug::AppendAtOldEnd);
        let at = if is_append { WriteAt::End } else { WriteAt::Offset(offset) };
        let mut sender = self.sender(request);
        sender.keeps_set_id = Some(flags & abi::WRITE_KILL_SUIDGID == 0);
        let is_direct = flags & abi::TRANSFER_LOCK_OWNER != 0;
        let _resizing = (!is_direct).then(|| inode.size.resizing());
        let write = self.fs.write_for(&open.handle, at, &data, &sender);
        let outcome = if is_direct {
            let _turn = self.cache.hold_off_fills(file).await;
            let bytes = match at {
                WriteAt::End if file.has_pages() => {
                    self.fs.getattr(file.id).await.map_err(errno)?.size..u64::MAX
                }
                _ => offset..end,
            };
            self.cache
                .drop_pages(file, bytes, |_| !(planted(Bug::PageUndoesWrite) && file.is_mapped()))
                .await;
            write.await
        } else {
            let fill = self.cache.begin_write(inode, offset..end).await;
            let outcome = write.await;
            fill.finish();
            if !outcome.as_ref().is_ok_and(|(start, _)| *start == offset) {
                // The kernel has put the bytes in its pages, but they were refused, or `O_APPEND` was set after
                // opening. The last of those pages may be locked until we answer.
                let last = (end - 1) / self.cache.kernel.page_bytes() * self.cache.kernel.page_bytes();
                self.cache.drop_pages(file, offset.min(last)..last, |_| true).await;
                let drop_last = self.cache.kernel.notify(Notification::DropPages(inode.id, last..end));
                let _ = timeout(PATIENCE, drop_last).await;
            }
            outcome
        };
        let ends_read = inode.size.ends_read();
        // Even one that finds the volume full may have cleared the set-ID bits.
        self.cache.expire_attributes(file).await;
        let (start, growth) = outcome.map_err(errno)?;
        self.cache.raise_sizes_beside(inode, end, start + u64::from(size)).await;
        growth.announce(&self.fs).await.map_err(errno)?;
        if has(libc::O_DSYNC) {
            self.fs.sync_own(&open.handle).await.map_err(errno)?;
        }
        self.cache.outlast_truncations(inode).await;
        if is_direct && (start < offset || inode.size.ends_read() != ends_read) {
            Box::pin(self.cache.overshoot(inode, request.header.thread)).await;
        }
        self.cache.extended_by(inode, end, request.header.thread);
        written
    }

    /// Writes back a page that was dirtied through a mapping. That never extends the file.
    async fn write_mapped(
        &self,
        inode: &Inode,
        open: &OpenFile,
        offset: u64,
        data: &[u8],
    ) -> Result<(), Errno> {
        failpoint("fuse.write_mapped.before_write").await;
        let at =
            if planted(Bug::PageUndoesTruncate) { WriteAt::Offset(offset) } else { WriteAt::Within(offset) };
        if let Err(error) = self.fs.write(&open.handle, at, data).await {
            // The kernel is not told. It would report the error to one caller only, and in place of sending that
            // caller's `FLUSH`, which ends its `fcntl` locks.
            self.fs.record_lost_stores(&open.handle, &error).await.map_err(errno)?;
            // The page is clean once we have answered, and must not go on showing what the file does not have.
            let (cache, file, end) = (self.cache.clone(), inode.file.clone(), offset + data.len() as u64);
            allmend_env::spawn(async move { cache.drop_pages(&file, offset..end, |_| true).await });
        }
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
        let mut _turn = None;
        if steps.contains(&Allocate::Punch) {
            _turn = Some(self.cache.hold_off_fills(file).await);
            self.cache.drop_pages(file, offset..end, |_| true).await;
        }
        let allocate = async {
            for how in steps {
                self.fs.allocate_for(&open.handle, *how, offset, length, &self.sender(request)).await?;
            }
            Ok(())
        };
        let allocated = allocate.await;
        let (punches, thread) = (steps.contains(&Allocate::Punch), request.header.thread);
        if punches && keep_size {
            inode.size.truncated_by(thread, offset);
        }
        // A full volume leaves a part done.
        self.cache.expire_attributes(file).await;
        allocated.map_err(errno)?;
        if !keep_size {
            self.cache.raise_sizes_beside(inode, end, end).await;
            self.cache.extended_by(inode, end, thread);
        }
        if punches {
            inode.size.truncated_by(thread, offset);
            self.cache.fill_only_after(inode, thread);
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
