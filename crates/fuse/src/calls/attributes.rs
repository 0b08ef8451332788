//! Reading and changing attributes.

use std::time::Duration;

use allmend_env::{Instant, failpoint, sleep, wall_clock};
use allmend_format::BLOCK_BYTES;
use allmend_format::inode::Time;
use allmend_fs::SetAttr;
use rustix::io::Errno;
use zerocopy::IntoBytes;

use super::{Answer, Calls, errno};
use crate::cache::count;
use crate::cache::nodes::Node;
use crate::kernel::abi::{GETATTR_HANDLE, GetattrIn, SetattrIn, StatfsOut, set};
use crate::kernel::caller::Call;
use crate::kernel::device::Reply;
use crate::kernel::request::Request;

const RESIZE_POLL: Duration = Duration::from_millis(1);

impl Calls {
    pub(super) async fn getattr(&self, node: &Node, request: &mut Request) -> Answer {
        match self.retries.is_retrying(request) {
            true => Box::pin(node.insisting(self.describe(node, request))).await,
            false => self.describe(node, request).await,
        }
    }

    async fn describe(&self, node: &Node, request: &mut Request) -> Answer {
        let GetattrIn { flags, .. } = request.take()?;
        self.note_arrival(node, request);
        let (guesses, access) = (node.guesses.get(), node.access.get());
        if let Some(directory) = node.directory().filter(|directory| directory.names().any_suspect()) {
            Box::pin(self.pass_gate(node, directory, request)).await?;
        }
        // Most are the kernel's permission checks, which only the caller's system call tells from a `stat`.
        let is_check = |_: &_| self.callers.glance(request.header.thread) != Call::Unknown;
        let mut attr = match node.directory().and_then(|_| self.fs.outline(node.file)).filter(is_check) {
            Some(outline) => {
                count(&self.cache.counters.checked_by_outline);
                outline
            }
            None => self.fs.getattr(node.file).await.map_err(errno)?,
        };
        while flags & GETATTR_HANDLE != 0 && node.size.is_stuck_above(attr.size) {
            sleep(RESIZE_POLL).await;
            attr = self.fs.getattr(node.file).await.map_err(errno)?;
        }
        let told = self.cache.tell_attributes(node, &attr);
        if node.guesses.get() != guesses && node.access.get() != access && node.open_count.get() == 0 {
            // A lookup has answered with a guess meanwhile, so the kernel would discard this reply
            // and check permissions against the guess.
            return Err(self.retries.ask_again(request));
        }
        let (is_for_read, is_untold) = (flags & GETATTR_HANDLE != 0, self.cache.news.is_untold(node.inode));
        // While `truncate` or `fallocate` grows a file, newer kernels let `stat` show no more than their own
        // size. One may begin at any moment, but raising the size would cost the kernel any news in this reply.
        let may_be_capped = node.size.is_unsettled() || node.writer_count.get() > 0;
        let needs_size = is_for_read || may_be_capped && !is_untold || node.size.is_changing();
        let is_raised = needs_size && !node.size.is_surely(attr.size, request.header.thread);
        if is_raised {
            self.cache.notifier.raise_size(node.inode, attr.size).await;
            node.size.raised_to(attr.size);
            self.cache.news.crossed(node);
        }
        let is_lost = !is_for_read && is_untold && node.was_crossed(request.arrived);
        if is_lost {
            Box::pin(self.get_past_writers(node, request)).await?;
        }
        if node.crossed.get().is_some() {
            // Nothing else shows that a call is over if it was sent back and is then refused.
            self.retries.ended_walks(request);
        }
        if is_raised || is_lost {
            return Ok(Reply::Attributes(told, Instant::ZERO));
        }
        node.acl_unguarded.set(false);
        Ok(Reply::Attributes(told, self.cache.grant_attributes(node, &attr)))
    }

    /// The kernel is likely to discard this reply, which has new permissions. If it is checking them, this
    /// has the call start again while the file's writers pause.
    async fn get_past_writers(&self, node: &Node, request: &Request) -> Result<(), Errno> {
        let is_check = matches!(
            Call::of(self.callers.invocation(request.header.thread).await),
            Call::OpenOrMake | Call::Walk
        );
        if !is_check || !self.retries.can_start_again(request) {
            return Ok(());
        }
        self.cache.news.hush(node.inode).await;
        Err(self.retries.ask_again(request))
    }

    /// The kernel lets an owner change attributes without asking who the owner is. If all that it
    /// has is a guess, this waits for the truth and has the call start again.
    pub(super) async fn require_true_owner(&self, node: &Node, request: &Request) -> Result<(), Errno> {
        if node.access.get().is_some() || node.guesses.get() == 0 {
            return Ok(());
        }
        self.fs.getattr(node.file).await.map_err(errno)?;
        Err(self.retries.ask_again(request))
    }

    pub(super) async fn setattr(&self, node: &Node, request: &mut Request) -> Answer {
        let asked: SetattrIn = request.take()?;
        let _resizing = (asked.valid & set::SIZE != 0).then(|| node.size.resizing());
        failpoint("fuse.setattr.begin").await;
        self.require_true_owner(node, request).await?;
        let has = |field| asked.valid & field != 0;
        let time = |field, to_now, seconds, nanos| {
            has(field).then(|| if has(to_now) { wall_clock().into() } else { Time::new(seconds, nanos) })
        };
        let change = SetAttr {
            permissions: has(set::MODE).then_some(asked.mode & allmend_format::inode::PERMISSION_BITS),
            uid: has(set::UID).then_some(asked.uid),
            gid: has(set::GID).then_some(asked.gid),
            size: has(set::SIZE).then_some(asked.size),
            accessed: time(set::ATIME, set::ATIME_NOW, asked.atime, asked.atime_ns),
            modified: time(set::MTIME, set::MTIME_NOW, asked.mtime, asked.mtime_ns),
            drop_privileges: has(set::KILL_SUIDGID),
        };
        self.settle(node).await;
        let attr = self.fs.setattr(node.file, change).await.map_err(errno)?;
        self.cache.changed_here(node);
        if has(set::SIZE) {
            node.size.truncated_to(attr.size, request.header.thread);
        }
        Ok(Reply::Attributes(self.cache.tell_attributes(node, &attr), Instant::ZERO))
    }

    pub(super) async fn statfs(&self) -> Answer {
        let usage = self.fs.statfs().await.map_err(errno)?;
        let reply = StatfsOut {
            blocks: usage.blocks,
            blocks_free: usage.free_blocks,
            blocks_available: usage.free_blocks,
            files: usage.files + usage.free_blocks,
            files_free: usage.free_blocks,
            block_bytes: BLOCK_BYTES as u32,
            fragment_bytes: BLOCK_BYTES as u32,
            name_bytes_max: 255,
            ..Default::default()
        };
        Ok(Reply::Data(reply.as_bytes().to_vec().into()))
    }
}
