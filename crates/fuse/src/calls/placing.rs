//! Where a write goes.
//!
//! An append goes to the true end of the file, whatever offset the kernel has worked out for it. If it comes in several
//! requests, no other write lands inside what the call reports as written (`cache/pieces.rs`).
//!
//! Every request writes its own bytes, or fails.

use std::rc::Rc;

use allmend_env::{Bug, planted};
use allmend_fs::{Caller, Error, WriteAt};
use rustix::io::Errno;

use super::handles::OpenFile;
use super::{Adapter, errno};
use crate::cache::inodes::Inode;
use crate::cache::pieces::{Append, Ended};
use crate::kernel::{Place, Write};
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
    Later(&'a Rc<Append>),
}

impl Adapter {
    /// Puts a write in its place. Returns whether that may have been another than its offset. One that `is_inside` the
    /// file, as its kernel knew that, is above doubt.
    pub(super) async fn put(
        &self,
        inode: &Inode,
        open: &OpenFile,
        write: &Write,
        is_inside: bool,
        sender: &dyn Caller,
    ) -> Result<bool, Errno> {
        let (writing, kernel, offset) =
            (Writing { inode, open, write, sender }, &self.cache.kernel, write.offset);
        if let Some(append) = inode.file.pages().pieces.continued_by(inode.id, write)
            && Box::pin(self.put_later_piece(&writing, &append)).await?
        {
            return Ok(true);
        }
        // `RWF_APPEND` looks like a write at a size that the kernel has had, and `RWF_NOAPPEND` like an append elsewhere.
        let may_append = inode.size.may_have_been(offset);
        let is_astray =
            write.is_appender && (inode.size.may_be_below(offset) || inode.size.may_be_above(offset));
        // Each page gives a request at least one byte.
        let may_be_cut = write
            .cut_at_pages
            .is_some_and(|pages| (pages.into()..TRANSFER_BYTES_MAX).contains(&write.data.len()));
        let may_be_torn = may_be_cut && (write.is_appender || may_append && open.is_shared.get());
        let mut call = if is_astray || may_be_torn {
            Some(kernel.write_call(write.clone(), is_astray).await)
        } else {
            None
        };
        let mut at = match () {
            () if planted(Bug::AppendAtOldEnd) => WriteAt::Offset(offset),
            () if write.is_appender && call.as_ref().is_none_or(|it| it.place != Place::Offset) => {
                WriteAt::End
            }
            () if may_append => WriteAt::EndAt(offset),
            () => WriteAt::Offset(offset),
        };
        while !self
            .write_at(&writing, at, Part::First(call.as_ref().map_or(0, |it| it.bytes_to_come)))
            .await?
        {
            if call.as_ref().is_none_or(|it| it.place == Place::Unknown) {
                call = Some(kernel.write_call(write.clone(), true).await);
            }
            at = match call.as_ref().map(|it| it.place) {
                Some(Place::End) => WriteAt::End,
                Some(Place::Doubtful) if !is_inside => Box::pin(self.unless_overwriting(open, write)).await?,
                _ => WriteAt::Offset(offset),
            };
        }
        Ok(at != WriteAt::Offset(offset))
    }

    /// The same for a write that is known to be no append.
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

    /// Writes `at` that place. False if that is an end which the file does not have, and then nothing is written.
    async fn write_at(&self, writing: &Writing<'_>, at: WriteAt, part: Part<'_>) -> Result<bool, Errno> {
        let &Writing { inode, open, write, sender } = writing;
        let (file, pieces, length) = (&inode.file, &inode.file.pages().pieces, write.data.len() as u64);
        let bytes = match at {
            WriteAt::End => None,
            WriteAt::Offset(start) | WriteAt::EndAt(start) | WriteAt::Within(start) => {
                Some(start..start + length)
            }
        };
        if matches!(part, Part::First(1..)) {
            Box::pin(file.admit_pieces()).await;
        }
        let changing = loop {
            let changing = self.changing(file, bytes.clone()).await?;
            if matches!(part, Part::Later(_)) || !pieces.are_awaited() {
                break changing;
            }
            drop(changing);
            Box::pin(pieces.outlast(&*self.cache.kernel)).await;
        };
        file.note_change();
        let outcome = self.fs.write_for(&open.handle, at, &write.data, sender).await;
        if matches!(outcome, Err(Error::Displaced)) {
            open.is_shared.set(true);
            return Ok(false);
        }
        if let Ok((start, growth)) = &outcome {
            match (part, at) {
                (Part::First(0), _) | (_, WriteAt::Offset(_)) => {}
                (Part::First(bytes_to_come), _) => pieces.begin(inode.id, write, *start, bytes_to_come),
                (Part::Later(append), _) => pieces.advance(append, write),
            }
            open.is_shared.update(|was| was || !growth.is_empty());
            // The kernel sees to the inode that the call has come through, but not at once.
            let reached = start + length;
            let is_left =
                inode.size.may_be_below(reached) && inode.filled.is_empty() && *start <= write.offset;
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
                "an asynchronous write to inode {} fails, since it may be an append that another node's has overtaken",
                open.handle.file()
            );
            return Err(Errno::IO);
        }
        Ok(WriteAt::Offset(write.offset))
    }
}
