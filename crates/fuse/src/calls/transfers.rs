//! Reading and changing the contents of files, in step with the kernel's pages (`cache/pages.rs`).

use std::ops::Range;
use std::rc::Rc;
use std::time::Duration;

use allmend_env::{Bug, failpoint, now, planted, reached, sleep};
use allmend_fs::{Allocate, Error, Seek, WriteAt, joined};
use rustix::io::Errno;

use super::compat::io_uring::Asked;
use super::dispatch::leaving::Stage;
use super::dispatch::meters::bytes_moved;
use super::handles::OpenFile;
use super::{Adapter, Answer, errno};
use crate::cache::inodes::{File, Inode};
use crate::cache::pages::PATIENCE;
use crate::cache::size::Effort;
use crate::kernel::Write;
use crate::protocol::abi::{self, FallocateIn, LseekIn, SizeOut, TransferIn};
use crate::protocol::reply::Reply;
use crate::protocol::request::Request;

/// How long a read-ahead waits for a size. A thread that wants one of its pages is by then first in line for it.
const READ_AHEAD_EFFORT_MAX: Duration = Duration::from_millis(500);

impl Adapter {
    pub(super) async fn read(&self, inode: &Rc<Inode>, request: &mut Request) -> Answer {
        let transfer @ TransferIn { handle, offset, size, flags, .. } = request.take()?;
        let (open, bytes) = (self.handle(handle)?, offset..offset + u64::from(size));
        failpoint("fuse.read.begin").await;
        if flags & abi::TRANSFER_LOCK_OWNER == 0 {
            let answer = self.fill(inode, &open, bytes, request).await;
            // No caller hears of a read-ahead, and one that had no page before this one gets the error.
            if matches!(answer, Err(Errno::IO))
                && !self.cache.is_read_ahead(size.into())
                && inode.filled.touches(&(offset.saturating_sub(1)..offset))
            {
                open.short_read.cut_at(offset);
            }
            return answer;
        }
        let asked = Asked { open: &open, thread: request.header.thread, transfer, is_write: false };
        let read = || self.read_direct(inode, asked, request);
        if self.must_guard(asked) {
            return Box::pin(self.guard_transfer(asked, read(), |it| bytes_moved(abi::Opcode::Read, it)))
                .await;
        }
        read().await.inspect(|_| self.offer(asked))
    }

    /// Reads past the page cache.
    async fn read_direct(&self, inode: &Inode, asked: Asked<'_>, request: &Request) -> Answer {
        failpoint("fuse.read.direct").await;
        let TransferIn { offset, size, .. } = asked.transfer;
        let bytes = offset..offset + u64::from(size);
        let changes = inode.file.changes_beside_stores.get();
        // `fuse_direct_io` has written back only the pages of its own inode, and a store and a write may have come since.
        if inode.file.is_mapped() && (changes > 0 || inode.file.has_aliases()) {
            Box::pin(self.collect_stores_to(&inode.file, bytes.clone())).await;
        }
        let mut data = self.read_piece(asked).await?;
        if inode.file.changes_beside_stores.get() != changes {
            // It may show such a change, and not a store that came before that.
            reached("a read was made again with its pages kept away");
            self.long_reads.end(asked.thread);
            let _changing = Box::pin(self.changing(&inode.file, Some(bytes))).await?;
            data = Box::pin(self.read_piece(asked)).await?;
        }
        if !self.pins.may_be_any() {
            return Ok(Reply::Pieces(data));
        }
        let data = joined(data);
        if !self.interrupts.is_abandoned(request) {
            self.keep_if_pinned(inode, offset, &data, request.header.thread).await?;
        }
        Ok(Reply::Data(data))
    }

    /// Returns once the stores so far to these `bytes` have reached the file system. Their pages stay if they can.
    async fn collect_stores_to(&self, file: &File, bytes: Range<u64>) {
        if !self.cache.clean_pages(file, bytes.clone()).await {
            self.cache.drop_pages(file, bytes, |_| true).await;
        }
    }

    /// Reads `bytes` into the page cache, by the rules of `cache/size.rs` and `cache/truncators.rs`.
    async fn fill(&self, inode: &Rc<Inode>, open: &OpenFile, bytes: Range<u64>, request: &Request) -> Answer {
        let (file, length) = (&inode.file, (bytes.end - bytes.start) as usize);
        let expect_wanted = || if self.interrupts.is_abandoned(request) { Err(Errno::INTR) } else { Ok(()) };
        self.cache.replace_witnesses(inode, bytes.clone());
        expect_wanted()?;
        let fill = self.cache.begin_fill(inode, bytes.clone(), request.header.unique, request.header.thread);
        file.pages().last_reader.set(Some(request.header.thread));
        self.cache.pages_wanted_by(inode, length as u64, request.header.thread);
        failpoint("fuse.fill.begin").await;
        if file.is_mapped() {
            self.cache.kernel.expect_dirty_pages().await;
        }
        let _permit = self.cache.permit_pages(&self.fs, inode, length as u64).await.map_err(errno)?;
        // A busy writer could move the size before each try, so this is kept throughout, and later tries keep out truncates.
        let mut turn = self.cache.turn_to_fill(inode).await;
        let (mut effort, mut is_retry) = (Effort::default(), false);
        let is_read_ahead = self.cache.is_read_ahead(length as u64);
        loop {
            file.admit_fill().await;
            let alone = if is_retry { Some(file.resizing.lock().await) } else { None };
            self.cache.await_size(inode).await;
            let to_modify = file.is_mapped() && !planted(Bug::PageUnderSharedLock);
            let catch_up = async |size| self.cache.catch_up(inode, size, request.header.thread).await;
            let read = self.fs.read_for_cache(
                &open.handle,
                bytes.start,
                length,
                to_modify,
                open.is_mapper(),
                catch_up,
            );
            let read = read.await;
            drop(alone);
            if let Err(Error::NoAllowance { quota, .. }) = read {
                if is_read_ahead {
                    // It runs megabytes ahead of the stores, so to count those would show nothing.
                    return Err(Errno::AGAIN);
                }
                drop(turn);
                Box::pin(self.count_stores(file, quota, open.is_mapper(), request.header.thread)).await?;
                turn = self.cache.turn_to_fill(inode).await;
                continue;
            }
            let (data, size) = read.map_err(errno)?;
            // A truncate may count on the other inodes having no pages.
            let is_early = !is_retry && file.has_aliases() && file.resizing.try_lock().is_err();
            expect_wanted()?;
            let (is_short, is_spoilt) =
                (data.len() < length, self.cache.would_be_spoilt(inode, &bytes, &data));
            if is_retry && self.stage.get() != Stage::Serving {
                // Other nodes could keep moving the size, and so keep this one from leaving.
                return Err(Errno::NOTCONN);
            } else if self.fs.cluster().lease_end() <= now() {
                // A page outlasts its call, and without a lease the others may have passed over this node already.
                // Writes need none, so they get their turn meanwhile.
                drop(turn);
                self.fs.cluster().lease().await.map_err(|stopped| errno(stopped.into()))?;
                turn = self.cache.turn_to_fill(inode).await;
            } else if is_early || inode.yields_to_alias() {
                // The next try waits for it.
            } else if !inode.size.is_up_to(size, is_short) && self.cache.is_in_use(inode) {
                if is_read_ahead && effort.spent() >= READ_AHEAD_EFFORT_MAX {
                    // A thread that keeps the size as it is (`FUSE_I_SIZE_UNSTABLE`) may be asleep on one of its pages.
                    return Err(Errno::AGAIN);
                }
                self.cache.kernel.note_waiter(request.header.thread);
                effort.spend(file, size, Box::pin(self.cache.approach(inode, size, is_short))).await?;
                failpoint("fuse.fill.after_size").await;
            } else if !is_spoilt {
                fill.finish();
                self.cache.filled(inode, is_short.then_some(bytes.start + data.len() as u64));
                self.cache.drop_after_punches(inode, &bytes, &data);
                if file.is_mapped() {
                    self.pins.may_be_mapped(file);
                    self.offers.withdraw_all();
                }
                return Ok(Reply::Data(data));
            } else if is_read_ahead {
                return Err(Errno::AGAIN);
            } else if effort.spent() >= READ_AHEAD_EFFORT_MAX && inode.may_keep_writer_from(&bytes) {
                reached("a fill and a writer waited for each other");
                tracing::warn!("a read of inode {} fails, since a cut has overtaken a write", file.id);
                return Err(Errno::IO);
            } else {
                effort.spend(file, size, sleep(PATIENCE / 10)).await?;
            }
            if inode.size.is_unstable() || inode.yields_to_alias() || is_spoilt {
                // The request that keeps the size as it is, or a fill that a truncator needs, may be waiting for its turn.
                drop(turn);
                turn = self.cache.turn_to_fill(inode).await;
            }
            is_retry = true;
        }
    }

    /// For a call that changes `bytes` of a file, or appends to it: those pages are absent while the result lives.
    pub(super) async fn changing<'a>(
        &self,
        file: &'a File,
        bytes: Option<Range<u64>>,
    ) -> Result<impl Sized + use<'a>, Errno> {
        loop {
            if file.has_truncators() {
                Box::pin(self.cache.outlast_truncators(file)).await;
            }
            file.admit_change().await;
            let turn = self.cache.hold_off_fills(file).await;
            if file.has_pages() && !(planted(Bug::PageUndoesWrite) && file.is_mapped()) {
                let bytes = match &bytes {
                    Some(bytes) => bytes.clone(),
                    None => self.fs.getattr(file.id).await.map_err(errno)?.size..u64::MAX,
                };
                self.cache.drop_pages(file, bytes, |_| true).await;
            }
            if let Some(alone) = self.cache.try_resizing(file).await {
                return Ok((turn, alone));
            }
        }
    }

    pub(super) async fn write(&self, inode: &Inode, request: &mut Request) -> Answer {
        let transfer @ TransferIn { handle, offset, size, flags, file_flags, .. } = request.take()?;
        let (open, data) = (self.handle(handle)?, request.take_bytes(size)?);
        let (file, end) = (&inode.file, offset + u64::from(size));
        let written = Ok(Reply::small(SizeOut { size, ..Default::default() }));
        if flags & abi::WRITE_CACHE != 0 {
            self.pins.written_back(file);
            let write_back = file.pages().write_back(self.write_mapped(inode, &open, offset, &data));
            return self.cache.write_backs.count(write_back).await.and(written);
        }

        let has_found_more = inode.size.has_found_more(offset, open.opened_at.get());
        let _unanswered = inode.size.lowering.writing();
        failpoint("fuse.write.begin").await;
        let has = |flag| file_flags as libc::c_int & flag != 0;
        let (thread, mut sender) = (request.header.thread, self.sender(request));
        sender.keeps_set_id = Some(flags & abi::WRITE_KILL_SUIDGID == 0);
        sender.withholds_write = self.should_withhold(inode, has(libc::O_DIRECT));
        inode.locked_anew();
        // Unless it succeeds, the kernel may follow it with a truncate of its own.
        inode.size.failed_writer.set(Some(thread));
        let write = Write {
            thread,
            ino: file.id.block().0,
            offset,
            data,
            is_appender: has(libc::O_APPEND),
            is_answered: false,
            cut_at_pages: self.cache.features.cuts_writes_at_pages,
        };
        if file.is_mapped() {
            // A write that begins in the last page has that dropped in any case.
            let first_page = offset - offset % self.cache.kernel.page_bytes();
            Box::pin(self.cache.clear_strays(file, first_page, thread)).await;
        }
        let _lulls = match inode.size.may_be_below(end) && file.has_cached_readers() {
            true => Box::pin(self.cache.lull_reads(file)).await,
            false => Vec::new(),
        };
        let confirmation = self.fs.confirmation(&open.handle);
        let (asked, put) = (Asked { open: &open, thread, transfer, is_write: true }, || {
            self.put(inode, &open, &write, has_found_more, &sender)
        });
        let may_be_append = match self.must_guard(asked) {
            true => Box::pin(self.guard_transfer(asked, put(), |_| size.into())).await?,
            false => put().await?,
        };
        failpoint("fuse.write.before_reply").await;
        if self.confirms_everything() && !has(libc::O_DSYNC) {
            confirmation.await.map_err(errno)?;
        } else if has(libc::O_DSYNC)
            || self.is_redirected(&open, thread)
            || self.is_closed_unheard(&open, &write, has(libc::O_DIRECT)).await
        {
            self.fs.sync_own(&open.handle).await.map_err(errno)?;
        }
        if self.interrupts.is_unwanted(request) {
            // After a success the kernel would send the next piece, and keep its killed caller for that too.
            return Err(Errno::INTR);
        }
        self.cache.written_by(inode, offset..end, thread).await;
        if may_be_append {
            inode.size.may_go_on_at(end);
        }
        inode.size.failed_writer.take();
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
        failpoint("fuse.write_mapped.arrived").await;
        Box::pin(self.cache.witness(inode, offset, data)).await;
        failpoint("fuse.write_mapped.before_write").await;
        inode.file.pages().were_written.set(true);
        let at =
            if planted(Bug::PageUndoesTruncate) { WriteAt::Offset(offset) } else { WriteAt::Within(offset) };
        let written = match inode.file.pages().is_overdue(&(offset..offset + data.len() as u64)) {
            true => Err(Error::WritesLost),
            false => self.fs.write(&open.handle, at, data).await,
        };
        if let Err(error) = written {
            // The kernel is not told. It would report the error to one caller only, and in place of sending that
            // caller's `FLUSH`, which ends its `fcntl` locks.
            self.fs.record_lost_stores(&open.handle, &error).await.map_err(errno)?;
            // The page is clean once we have answered, and must not go on showing what the file does not have.
            self.cache.clone().drop_lost_pages(inode.file.clone(), offset..offset + data.len() as u64);
        }
        self.cache.expire_attributes(&inode.file).await;
        Ok(())
    }

    pub(super) async fn allocate(&self, inode: &Rc<Inode>, request: &mut Request) -> Answer {
        let FallocateIn { handle, offset, length, mode, .. } = request.take()?;
        let keep_size = mode & libc::FALLOC_FL_KEEP_SIZE != 0;
        let how = match mode & !libc::FALLOC_FL_KEEP_SIZE {
            0 => Allocate::Reserve { keep_size },
            libc::FALLOC_FL_PUNCH_HOLE if keep_size => Allocate::Punch,
            // `FALLOC_FL_ZERO_RANGE` too: the kernel would hold its size while it waits for a page that needs the true one.
            _ => return Err(Errno::OPNOTSUPP),
        };
        let (open, file, end) = (self.handle(handle)?, &inode.file, offset + length);
        inode.locked_anew();
        let _allocating = (!keep_size).then(|| inode.size.allocating());
        failpoint("fuse.allocate.begin").await;
        let must_confirm = self.is_by_ring_worker(&open, request.header.thread);
        let punches = !matches!(how, Allocate::Reserve { .. });
        if file.is_mapped() && !keep_size {
            Box::pin(self.cache.clear_strays(file, end, request.header.thread)).await;
        }
        let _changing = self.changing(file, Some(offset..if punches { end } else { offset })).await?;
        file.note_change();
        let punching = punches.then(|| file.punching());
        failpoint("fuse.allocate.before_change").await;
        let allocated = self.fs.allocate_for(&open.handle, how, offset, length, &self.sender(request)).await;
        punching.iter().for_each(|punching| punching.has_made_hole());
        failpoint("fuse.allocate.after_change").await;
        // A full volume leaves a part done.
        self.cache.expire_attributes(file).await;
        allocated.map_err(errno)?;
        if !keep_size {
            self.cache.raise_sizes(file, end, |_| true).await;
        }
        if must_confirm {
            self.fs.sync_own(&open.handle).await.map_err(errno)?;
        }
        self.confirm_change([file.id]).await;
        failpoint("fuse.allocate.before_reply").await;
        self.size_in_kernel(inode).await?;
        self.cache.extended_by(inode, if keep_size { 0 } else { end }, request.header.thread);
        if punches {
            self.cache.punched_by(inode, offset..end, request.header.thread);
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
            self.collect_stores_to(&inode.file, offset..u64::MAX).await;
        }
        self.fs.seek(&open.handle, what, offset).await.map(Reply::small).map_err(errno)
    }
}
