//! Files that have lost their last name, and that programs use without our knowing.
//!
//! The kernel sends no request when a program enters a directory, opens a FIFO, or opens anything with `O_PATH`. Nor
//! does it follow from an inode's being there that it is in use, so to keep every such file would keep most that other
//! nodes remove. But when this kernel removes a name itself, it forgets the inode at once unless it is in use.
//!
//! A directory that is open is kept too, whoever removes it. So is any file that a program is seen to hold
//! (`cache/holders.rs`). The last attributes of one that is freed all the same can be had
//! for as long as some node remembers them (`Fs::last_attr`). After that it gives `ESTALE`, and never older ones.

use std::rc::Rc;
use std::time::Duration;

use allmend_env::{Instant, failpoint, sleep, spawn};
use allmend_format::inode::FileKind;
use allmend_fs::{Attr, Error, FileId, Reprieve};
use rustix::io::Errno;

use crate::cache::inodes::{Inode, Name};
use crate::calls::Adapter;
use crate::calls::handles::OpenDirectory;
use crate::kernel::Purpose;
use crate::protocol::request::Request;

/// Time for the kernel to forget an inode, and well within that for which a removed file stays.
pub(in crate::calls) const FORGOTTEN_WITHIN: Duration = Duration::from_millis(100);

/// How often the node looks whether an open directory that has an owner elsewhere has been removed. It too is well within that time.
const KEEP_POLL: Duration = Duration::from_millis(200);

impl Adapter {
    /// Keeps `dir` for as long as it is `open`. That takes its lock, which must not be taken from an owner for a mere listing.
    pub(in crate::calls) fn keep_while_open(&self, open: &Rc<OpenDirectory>, dir: FileId) {
        if let Some(handle) = self.fs.keep_directory(dir) {
            return open.kept.set(Some(handle));
        }
        let (open, fs) = (Rc::downgrade(open), Rc::downgrade(&self.fs));
        // A remover that is leaving frees at once.
        let pin = self.fs.delay_freeing(dir);
        spawn(async move {
            let _pin = pin;
            loop {
                sleep(KEEP_POLL).await;
                failpoint("fuse.keep.before_look").await;
                let fs = fs.upgrade().filter(|_| open.strong_count() > 0)?;
                if let Some(handle) = fs.try_to_keep_directory(dir).await.ok()? {
                    return open.upgrade().map(|open| open.kept.set(Some(handle)));
                }
            }
        });
    }

    /// Must live from before the removal of `name` until [`Adapter::keep_while_used`].
    pub(in crate::calls) fn reprieve(&self, name: &Name) -> Option<Reprieve> {
        self.cache.inodes.borrow().called(name).map(|inode| self.fs.reprieve(inode.file.id))
    }

    /// Keeps the file of `inode`, whose name the kernel is removing, for as long as that goes on using it.
    pub(in crate::calls) fn keep_while_used(&self, inode: Option<Rc<Inode>>) {
        let Some(inode) = inode else { return };
        if inode.file.id.is_directory() {
            // The kernel marks it dead (`vfs_rmdir`). If the directory comes back from the trash, it needs another inode.
            inode.is_private.set(true);
            inode.record.inspect(|record| record.mark_dead());
        }
        let reprieve = self.fs.reprieve(inode.file.id);
        let (inode, fs) = (Rc::downgrade(&inode), Rc::downgrade(&self.fs));
        spawn(async move {
            let _reprieve = reprieve;
            sleep(FORGOTTEN_WITHIN).await;
            let (inode, fs) = (inode.upgrade()?, fs.upgrade()?);
            // The space of an open file is due back at its last close, and a `FORGET` comes later.
            if !inode.is_forgotten() && inode.opens.get() == 0 && inode.name().is_none() {
                let (handle, _) = fs.open(inode.file.id).await.ok()?;
                inode.kept.replace(Some(handle));
            }
            Some(())
        });
    }

    /// The attributes that the file system has `found` for a `GETATTR`, or the last ones of a file that it has freed.
    pub(in crate::calls) async fn even_if_removed(
        &self,
        inode: &Inode,
        found: Result<Attr, Error>,
        request: &Request,
    ) -> Result<Result<Attr, Error>, Errno> {
        let attr = match found {
            Err(Error::Stale) => Box::pin(self.fs.last_attr(inode.file.id)).await,
            Ok(attr) if attr.links == 0 && attr.kind == FileKind::Directory => Some(attr),
            _ => return Ok(found),
        };
        if inode.file.id.is_directory() {
            let (purpose, parent) =
                (self.cache.kernel.purpose(request.header.thread).await, attr.map(|it| it.parent));
            let passed = Box::pin(self.pass_through_removed(inode, parent, purpose, request)).await;
            let is_stale = passed == Err(Errno::STALE) || passed.is_ok() && attr.is_none();
            if is_stale && matches!(purpose, Purpose::Rename { .. }) {
                self.expect_second_try(request, inode.id, None);
            }
            if let Purpose::Rename { may_replace: true, endings: Some([_, target]), .. } = purpose
                && is_stale
                && !self.retries.is_retrying(request)
            {
                return Err(self.retries.send_back_early(request, target));
            }
            passed?;
        }
        Ok(attr.map(|attr| Attr { valid_until: Instant::ZERO, ..attr }).ok_or(Error::Stale))
    }

    /// Fails a call that would go by the dentry of a removed directory, whose last `parent` may be known.
    async fn pass_through_removed(
        &self,
        dir: &Inode,
        parent: Option<FileId>,
        purpose: Purpose,
        request: &Request,
    ) -> Result<(), Errno> {
        let thread = request.header.thread;
        if self.may_climb(thread, purpose).await {
            // It has no name left to which the kernel could follow it.
            return if parent.is_some_and(|parent| self.is_in_another(dir, parent)) {
                Err(Errno::STALE)
            } else {
                Ok(())
            };
        }
        // Nobody knows its mode any more, but a walk that starts in it would find no name there and could make none.
        // And the kernel has not marked it dead, and would say `EINVAL` if its dentry is below the source (`lock_rename`).
        // One that the call has found by its name may have a successor.
        if self.sightings.has_found(thread, dir.id) {
            return Ok(());
        }
        let is_rename = matches!(purpose, Purpose::Rename { .. });
        if !(is_rename || parent.is_none() && self.cache.kernel.is_checking(thread).await) {
            return Ok(());
        }
        if !dir.trust.was_live_after(self.retries.since(request).unwrap_or(Instant::ZERO)) {
            return Err(Errno::NOENT);
        }
        // It may have found it without a lookup. A second try cannot.
        if self.cache.expire_name(dir).await || !self.retries.is_retrying(request) {
            return Err(Errno::STALE);
        }
        Err(Errno::NOENT)
    }

    /// Whether a directory that a second try has just found by its name has been removed, and left that name empty.
    pub(in crate::calls) async fn has_gone_again(&self, inode: &Inode, request: &Request) -> bool {
        let name = inode.name().filter(|_| self.sightings.has_just_found(request.header.thread, inode.id));
        let Some((parent, name)) = name.and_then(|(parent, name)| Some((self.file_of(parent)?, name))) else {
            return false;
        };
        matches!(self.fs.getattr(inode.file.id).await.map(|attr| attr.links), Ok(0) | Err(Error::Stale))
            && matches!(self.fs.resolve(parent, &name).await, Ok((None, _)) | Err(Error::Stale))
    }
}
