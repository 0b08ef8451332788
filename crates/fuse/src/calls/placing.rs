//! Where a write goes.
//!
//! An append goes to the true end of the file, whatever offset the kernel has worked out for it. A call that comes in several
//! requests is kept whole (`cache/pieces.rs`).

use std::ops::Range;
use std::rc::Rc;

use allmend_env::{Bug, planted, spawn, timeout};
use allmend_fs::{Caller, Error, WriteAt};
use bytes::Bytes;
use rustix::io::Errno;

use super::handles::OpenFile;
use super::{Adapter, errno};
use crate::cache::inodes::Inode;
use crate::cache::pieces::{Append, Ended, PIECES_MAX};
use crate::kernel::{Place, Write, WriteCall};
use crate::protocol::abi::TRANSFER_BYTES_MAX;

/// A `WRITE`, with what it has come through and from whom.
struct Writing<'a> {
    inode: &'a Inode,
    open: &'a OpenFile,
    write: &'a Write,
    sender: &'a dyn Caller,
}

/// What a request is to its call.
#[derive(Clone, Copy)]
enum Part<'a> {
    /// So many bytes follow it, in other requests that are to be kept together with it. Mostly none do.
    First(u64),
    /// It is the first, and writes all these bytes of its call.
    Whole(&'a Bytes),
    Later(&'a Rc<Append>),
}

impl OpenFile {
    /// Whether a request with this [`WriteCall::serial`] is seen to be of another call than the last.
    fn is_new_call(&self, serial: Option<(u32, u64)>) -> bool {
        self.last_call.get().zip(serial).is_some_and(|(last, this)| last != this)
    }
}

/// The error for a `call` that could be torn. After a later piece `fuse_direct_io` returns the count so far in its place.
fn refusal_of_scattered(open: &OpenFile, call: &WriteCall) -> Errno {
    if call.whole.is_some() {
        // Its next try is known to begin a call.
        return Errno::INTR;
    }
    tracing::warn!(
        "a write of many segments to inode {} fails, since it cannot be kept whole; join the segments, or raise fs.fuse.max_pages_limit",
        open.handle.file()
    );
    Errno::INVAL
}

impl Adapter {
    /// Puts a write in its place. Returns whether that may have been another than its offset. It is no append if its call
    /// `has_found_more` than that offset for a size.
    pub(super) async fn put(
        &self,
        inode: &Inode,
        open: &OpenFile,
        write: &Write,
        has_found_more: bool,
        sender: &dyn Caller,
    ) -> Result<bool, Errno> {
        let (writing, kernel, offset) =
            (Writing { inode, open, write, sender }, &self.cache.kernel, write.offset);
        if let Some(bytes) = self.fs.written_by_earlier_node() {
            return Box::pin(self.put_again(&writing, bytes)).await;
        }
        if let Some(append) = inode.file.pages().pieces.continued_by(inode.id, write)
            && Box::pin(self.put_later_piece(&writing, &append)).await?
        {
            return Ok(true);
        }
        if open.written_ahead.get().is_some()
            && Box::pin(self.was_written_by_earlier_node(open, write)).await?
        {
            return Ok(true);
        }
        // `RWF_APPEND` looks like a write at a size that the kernel has had, and `RWF_NOAPPEND` like an append elsewhere.
        let may_append = inode.size.may_have_been(offset);
        let has_missed_cut =
            inode.size.lowering.has_passed_holder.get() && offset > 0 && !inode.size.may_be_above(offset - 1);
        let is_astray =
            write.is_appender && (inode.size.may_be_below(offset) || inode.size.may_be_above(offset));
        // Each page gives a request at least one byte.
        let may_be_cut = write
            .cut_at_pages
            .is_some_and(|pages| (pages.into()..TRANSFER_BYTES_MAX).contains(&write.data.len()));
        let may_be_torn = may_be_cut && (write.is_appender || may_append && open.is_shared.get());
        let look = async || {
            let call = kernel.write_call(write.clone(), is_astray).await;
            // The thread 0 gets here only on a mount that goes on with an alert.
            if may_be_cut && call.place == Place::Unknown && write.thread != 0 {
                self.expect_visible(write.thread, "a write that may be a piece of a longer one").await?;
            }
            Ok::<_, Errno>(call)
        };
        let mut call = if is_astray || may_be_torn {
            Some(look().await?)
        } else if may_be_cut && kernel.may_be_a_piece(write) {
            // The look may wait for a `munmap` or an `execve` that waits for this request.
            Some(timeout(PIECES_MAX, look()).await.unwrap_or(Ok(WriteCall::at(Place::Unknown)))?)
        } else {
            None
        };
        // A later piece can look just like the first.
        let serial = call.as_ref().and_then(|it| it.serial);
        let is_first = !open.may_be_in_a_call.get() || open.is_new_call(serial);
        if let Some(call) = call.as_ref().filter(|it| it.is_scattered && !(is_first && it.whole.is_some())) {
            open.may_be_in_a_call.set(false);
            return Err(refusal_of_scattered(open, call));
        }
        open.may_be_in_a_call.set(may_be_cut && call.as_ref().is_some_and(|it| it.may_go_on));
        open.last_call.set(serial);
        let mut at = match () {
            () if planted(Bug::AppendAtOldEnd) => WriteAt::Offset(offset),
            // It may have `RWF_NOAPPEND`, which matters only if the end is elsewhere.
            () if write.is_appender
                && match &call {
                    Some(call) => call.place == Place::Unknown,
                    None => !open.is_shared.get() || kernel.may_be_a_piece(write),
                } =>
            {
                WriteAt::EndAt(offset)
            }
            () if write.is_appender && call.as_ref().is_none_or(|it| it.place != Place::Offset) => {
                WriteAt::End
            }
            () if may_append => WriteAt::EndAt(offset),
            () => WriteAt::Offset(offset),
        };
        loop {
            if at == WriteAt::End && has_missed_cut {
                // The kernel would go back to the size from before a truncate that has returned.
                return Err(Errno::INTR);
            }
            let part = match &call {
                Some(WriteCall { whole: Some(whole), .. }) if is_first => Part::Whole(whole),
                Some(call) if write.is_appender || open.is_shared.get() => Part::First(call.bytes_to_come),
                _ => Part::First(0),
            };
            if self.write_at(&writing, at, part).await? {
                return Ok(at != WriteAt::Offset(offset));
            }
            if call.as_ref().is_none_or(|it| it.place == Place::Unknown) {
                call = Some(kernel.write_call(write.clone(), true).await);
            }
            let place = call.as_ref().map(|it| it.place);
            if place == Some(Place::Unknown) && (write.is_appender || !has_found_more) {
                self.expect_visible(write.thread, "a write that another node's may have overtaken").await?;
            }
            at = match place {
                Some(Place::Offset) => WriteAt::Offset(offset),
                _ if write.is_appender || place == Some(Place::End) => WriteAt::End,
                Some(Place::Doubtful) if !has_found_more => {
                    Box::pin(self.unless_overwriting(open, write)).await?
                }
                _ => WriteAt::Offset(offset),
            };
        }
    }

    /// For a request that has a receipt for these `bytes`. If they are more than its own, its call has been written ahead.
    async fn put_again(&self, writing: &Writing<'_>, bytes: Range<u64>) -> Result<bool, Errno> {
        let at = WriteAt::Offset(bytes.start);
        if bytes.end - bytes.start == writing.write.data.len() as u64 {
            return self.write_at(writing, at, Part::First(0)).await;
        }
        let call = self.cache.kernel.write_call(writing.write.clone(), false).await;
        writing.open.last_call.set(call.serial);
        self.write_at(writing, at, Part::Whole(&call.whole.ok_or(Errno::IO)?)).await
    }

    /// [`Adapter::put`], for a write that is known to be no append.
    pub(super) async fn put_at_its_offset(
        &self,
        inode: &Inode,
        open: &OpenFile,
        write: &Write,
        sender: &dyn Caller,
    ) -> Result<(), Errno> {
        let writing = Writing { inode, open, write, sender };
        self.write_at(&writing, WriteAt::Offset(write.offset), Part::First(0)).await.map(drop)
    }

    /// Puts a request behind the last piece of `append`, or ends that call short. False if the request proves to be of
    /// another call, and has yet to be written.
    async fn put_later_piece(&self, writing: &Writing<'_>, append: &Rc<Append>) -> Result<bool, Errno> {
        if append.is_written_ahead() {
            return self.count_piece(writing, append).await;
        }
        let look = self.cache.kernel.write_call(Write { is_answered: true, ..writing.write.clone() }, false);
        let serial = look.await.serial;
        if writing.open.is_new_call(serial) {
            writing.inode.file.pages().pieces.finish(append);
            return Ok(false);
        }
        writing.open.last_call.set(serial);
        let outcome = self.write_at(writing, WriteAt::EndAt(append.end()), Part::Later(append)).await;
        if outcome != Ok(true) {
            writing.inode.file.pages().pieces.finish(append);
        }
        if outcome == Ok(false) && append.has_ended(&*self.cache.kernel).await != Ended::Yes {
            // `fuse_direct_io` returns the count of the earlier pieces in place of an error. Should this be a new call
            // after all, nothing of it has been written, and programs answer this error by trying again.
            return Err(Errno::INTR);
        }
        outcome
    }

    /// The same for a call that has been written ahead. Its buffer may have changed since, and then either bytes are right.
    async fn count_piece(&self, writing: &Writing<'_>, append: &Rc<Append>) -> Result<bool, Errno> {
        let (kernel, write, pieces) =
            (&*self.cache.kernel, writing.write, &writing.inode.file.pages().pieces);
        let ended = match () {
            () if append.has_foreseen(write) => Ended::No,
            () if kernel.write_call(write.clone(), false).await.whole.is_some() => Ended::Yes,
            () => append.has_ended(kernel).await,
        };
        if ended == Ended::No {
            self.fs.note_written_already(append.end()..append.end() + write.data.len() as u64);
            pieces.advance(append, write);
            return Ok(true);
        }
        pieces.finish(append);
        if ended == Ended::Yes { Ok(false) } else { Err(Errno::IO) }
    }

    /// Notes that all of a call has gone to `start`. If a successor cannot be told which requests are its other pieces, the
    /// job ends with this node until those are answered.
    fn expect_pieces(&self, &Writing { inode, open, write, .. }: &Writing<'_>, start: u64, whole: &Bytes) {
        let (file, bytes_to_come) = (inode.file.clone(), (whole.len() - write.data.len()) as u64);
        let append = file.pages().pieces.begin(inode.id, write, start, bytes_to_come, Some(whole.clone()));
        let is_recorded = self.record_written_ahead(open, write.offset..write.offset + whole.len() as u64);
        let (kernel, stake) = (
            self.cache.kernel.clone(),
            (!is_recorded).then(|| self.stake_job_of(write.thread, inode.id)).flatten(),
        );
        open.may_be_in_a_call.set(false);
        spawn(async move {
            file.pages().pieces.follow(&append, &*kernel).await;
            stake.into_iter().for_each(|take_out| take_out());
            file.pages().pieces.forget_soon(&append).await;
        });
    }

    /// Writes `at` that place. False if that is an end which the file does not have, and then nothing is written.
    async fn write_at(&self, writing: &Writing<'_>, at: WriteAt, part: Part<'_>) -> Result<bool, Errno> {
        let &Writing { inode, open, write, sender } = writing;
        let data = if let Part::Whole(whole) = part { whole } else { &write.data };
        let (file, pieces, length) = (&inode.file, &inode.file.pages().pieces, data.len() as u64);
        let bytes = match at {
            WriteAt::End => None,
            WriteAt::Offset(start) | WriteAt::EndAt(start) | WriteAt::Within(start) => {
                Some(start..start + length)
            }
        };
        if matches!(part, Part::First(1..)) {
            Box::pin(file.admit_pieces()).await;
        }
        let (changing, outcome) = loop {
            let changing = self.changing(file, bytes.clone()).await?;
            if !matches!(part, Part::Later(_)) && pieces.are_awaited() {
                drop(changing);
                Box::pin(pieces.outlast(&*self.cache.kernel)).await;
                continue;
            }
            file.note_change();
            match self.fs.write_for(&open.handle, at, data, sender).await {
                Err(Error::SilentPages) => drop(changing),
                outcome => break (changing, outcome),
            }
            self.fs.outlast_silent_pages(file.id).await.map_err(errno)?;
        };
        if matches!(outcome, Err(Error::Displaced)) {
            open.is_shared.set(true);
            return Ok(false);
        }
        if let Ok((start, growth)) = &outcome {
            match (part, at) {
                (Part::Whole(whole), _) => self.expect_pieces(writing, *start, whole),
                (Part::First(0), _) | (_, WriteAt::Offset(_)) => {}
                (Part::First(bytes_to_come), _) => {
                    _ = pieces.begin(inode.id, write, *start, bytes_to_come, None)
                }
                (Part::Later(append), _) => pieces.advance(append, write),
            }
            open.is_shared.update(|was| was || !growth.is_empty());
            // The kernel sees to the inode that the call has come through, but not at once.
            let reached = start + length;
            let is_left = inode.size.may_be_below(reached)
                && inode.filled.is_empty()
                && reached <= write.offset + write.data.len() as u64;
            if is_left {
                inode.size.falls_behind();
            }
            self.cache.raise_sizes(file, reached, |other| other.id != inode.id || !is_left).await;
        }
        drop(changing);
        // Even one that finds the volume full may have cleared the set-ID bits.
        self.cache.expire_attributes(file).await;
        outcome.map_err(errno)?.1.announce(&self.fs).await.map_err(errno)?;
        Ok(true)
    }

    /// For a write that may be an append, and is not at the end: it may fill a hole, and otherwise fails.
    async fn unless_overwriting(&self, open: &OpenFile, write: &Write) -> Result<WriteAt, Errno> {
        let there = self.fs.read(&open.handle, write.offset, write.data.len()).await.map_err(errno)?;
        if there.iter().any(|byte| *byte != 0) {
            tracing::warn!(
                "a write to inode {} fails, since it may be an append that another node's has overtaken",
                open.handle.file()
            );
            return Err(Errno::IO);
        }
        Ok(WriteAt::Offset(write.offset))
    }
}
