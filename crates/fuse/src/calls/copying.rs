//! `copy_file_range` within one mount. The bytes go from the node's cache to the other file's buffer, and never through the kernel.
//!
//! A copy is a series of reads and writes, each of which is atomic, and it may end short.
//!
//! After the reply the kernel discards the pages that the copy has touched, dirty or not (`__fuse_copy_file_range`). So the
//! node declines a copy into a file that could have dirty pages, and keeps it from getting any until the caller has left.
//! The kernel then does the work itself, by `splice`.

use std::ops::Range;
use std::time::Duration;

use allmend_env::{failpoint, now};
use allmend_fs::Caller;
use rustix::io::Errno;

use super::handles::OpenFile;
use super::{Adapter, Answer, errno};
use crate::cache::inodes::Inode;
use crate::kernel::Write;
use crate::protocol::abi::{CopyIn, SizeOut, TRANSFER_BYTES_MAX};
use crate::protocol::reply::Reply;
use crate::protocol::request::Request;

/// A copy ends short after this long. It keeps other writers on this node from the file, and a signal from its caller.
const COPYING_MAX: Duration = Duration::from_secs(1);

/// What the reply can count, in whole steps.
const BYTES_MAX: u64 = 2 << 30;

/// Has the kernel make the copy.
pub(super) const DECLINED: Errno = Errno::OPNOTSUPP;

impl Adapter {
    /// `inode` is the one that is written.
    pub(super) async fn copy(&self, inode: &Inode, request: &mut Request) -> Answer {
        let copy: CopyIn = request.take()?;
        let (source, target) = (self.handle(copy.from_handle)?, self.handle(copy.to_handle)?);
        let (file, thread) = (&inode.file, request.header.thread);
        let may_have_stores = source.file().is_mapped() && source.file().has_pages();
        let is_synchronous =
            target.flags as libc::c_int & libc::O_DSYNC != 0 || self.is_redirected(&target, thread);
        // A copy within one file could not be repeated, and nothing follows this request to sync it.
        if file.is_mapped()
            || may_have_stores
            || source.file().id == file.id
            || is_synchronous
            || source.ring.is_position_in_doubt()
            || target.ring.is_position_in_doubt()
            || self.has_barred_jobs()
        {
            return Err(DECLINED);
        }
        let _unstable = inode.size.allocating();
        inode.attributes.rights.outlast_storing().await;
        let (sender, mut copied) = (self.sender(request), 0);
        let confirmation = self.fs.confirmation(&target.handle);
        let outcome = self.copy_steps(inode, [&source, &target], &copy, (&sender, thread), &mut copied).await;
        if self.confirms_everything() {
            confirmation.await.map_err(errno)?;
        }
        if self.interrupts.is_unwanted(request) {
            return Err(Errno::INTR);
        } else if copied == 0 {
            // A kernel that is told of no bytes at offset zero discards every page. It can find the end for itself.
            return outcome.and(Err(DECLINED));
        }
        self.answer_copy(inode, copy.to_offset..copy.to_offset + copied, thread).await
    }

    /// For a copy that an earlier node has made, as far as `end`.
    pub(super) async fn answer_copy_again(&self, request: &mut Request, end: u64) -> Answer {
        let (inode, copy): (_, CopyIn) = (self.inode(request.inode())?, request.take()?);
        let _unstable = inode.size.allocating();
        inode.attributes.rights.outlast_storing().await;
        self.cache.expire_attributes(&inode.file).await;
        self.answer_copy(&inode, copy.to_offset..end, request.header.thread).await
    }

    async fn answer_copy(&self, inode: &Inode, bytes: Range<u64>, thread: u32) -> Answer {
        let (file, copied) = (&inode.file, bytes.end - bytes.start);
        // A notification takes longer than all the rest of a small copy.
        let needs_telling = |it: &Inode| it.id != inode.id || !self.cache.features.habits.copies_raise_size;
        self.cache.raise_sizes(file, bytes.end, needs_telling).await;
        failpoint("fuse.copy.before_reply").await;
        self.cache.make_way_for_size(inode, bytes.end).await;
        if file.is_mapped() {
            self.cache.raise_sizes(file, bytes.end, |_| true).await;
            self.cache.written_by(inode, bytes, thread).await;
            return Err(DECLINED);
        }
        self.cache.note_written(inode, bytes, thread);
        // To lose a clean page spoils nothing, so the hole is empty. But whoever would map the file waits for it.
        self.cache.punched_by(inode, 0..0, thread);
        Ok(Reply::small(SizeOut { size: copied as u32, ..Default::default() }))
    }

    async fn copy_steps(
        &self,
        inode: &Inode,
        [source, target]: [&OpenFile; 2],
        copy: &CopyIn,
        (sender, thread): (&dyn Caller, u32),
        copied: &mut u64,
    ) -> Result<(), Errno> {
        let (length, began) = (copy.length.min(BYTES_MAX), now());
        while *copied < length && (*copied == 0 || began.elapsed() < COPYING_MAX) {
            let step = (length - *copied).min(TRANSFER_BYTES_MAX as u64) as usize;
            let read = self.fs.read_pieces(&source.handle, copy.from_offset + *copied, step).await;
            let mut pieces = read.map_err(errno)?;
            pieces.retain(|piece| !piece.is_empty());
            // The tables for a successor must name whoever has seen what a crash would undo, and know only the target.
            let is_at_risk =
                self.succession.get().is_some() && self.fs.unconfirmed(source.file().id).is_some();
            if pieces.is_empty() || is_at_risk {
                break;
            }
            // A successor answers as far as the last write that has landed, and the cache's pieces should not show in that.
            if self.succession.get().is_some() {
                pieces = vec![allmend_fs::joined(pieces)];
            }
            for data in pieces {
                let (offset, ino) = (copy.to_offset + *copied, inode.file.id.block().0);
                let write = Write {
                    thread,
                    ino,
                    offset,
                    data,
                    is_appender: false,
                    is_answered: false,
                    cut_at_pages: None,
                };
                self.put_at_its_offset(inode, target, &write, sender).await?;
                *copied += write.data.len() as u64;
            }
            // Neither step need have waited, and other calls must get their turn.
            allmend_env::yield_now().await;
        }
        Ok(())
    }
}
