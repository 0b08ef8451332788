//! Files that have lost their last name, and that programs use without our knowing.
//!
//! The kernel sends no request when a program enters a directory, opens a FIFO, or opens anything with `O_PATH`. Nor
//! does it follow from an inode's being there that it is in use, so to keep every such file would keep most that other
//! nodes remove. But when this kernel removes a name itself, it forgets the inode at once unless it is in use.

use std::rc::Rc;
use std::time::Duration;

use allmend_env::{sleep, spawn};
use allmend_format::inode::FileKind;
use allmend_fs::Error;
use rustix::io::Errno;

use super::Adapter;
use crate::cache::inodes::Inode;
use crate::kernel::abi::Attr;
use crate::kernel::request::Request;

/// Time for the kernel to forget an inode, and well within that for which a removed file stays.
const FORGOTTEN_WITHIN: Duration = Duration::from_millis(100);

impl Adapter {
    /// Keeps the file of `inode`, whose name the kernel is removing, for as long as that goes on using it.
    pub(super) fn keep_while_used(&self, inode: Option<Rc<Inode>>) {
        let Some(inode) = inode.filter(|inode| !inode.file.id.is_directory()) else { return };
        let (inode, fs) = (Rc::downgrade(&inode), Rc::downgrade(&self.fs));
        spawn(async move {
            sleep(FORGOTTEN_WITHIN).await;
            // Nothing else is waited for: if this node has been paused, the sweep is due too.
            let (inode, fs) = (inode.upgrade()?, fs.upgrade()?);
            // The space of an open file is due back at its last close, and a `FORGET` comes later.
            if !inode.is_forgotten() && inode.opens.get() == 0 && inode.name().is_none() {
                let (handle, _) = fs.open(inode.file.id).await.ok()?;
                inode.kept.replace(Some(handle));
            }
            Some(())
        });
    }

    /// What this node last knew of a file that has been freed, with no links. `ESTALE` for a call that can walk its path
    /// again, and for a file that has contents, whose size may have changed since.
    pub(super) fn last_known(&self, inode: &Inode, request: &Request) -> Result<Attr, Errno> {
        let (told, thread) = (inode.attributes.told(), request.header.thread);
        let is_by_path = self.sightings.has_just_found(thread, inode.id)
            && !self.retries.is_retrying(request)
            && inode.opens.get() == 0;
        match FileKind::from_mode(told.mode) {
            Some(FileKind::Regular | FileKind::Symlink) | None => Err(Errno::STALE),
            Some(FileKind::Directory) if is_by_path => Err(Errno::STALE),
            Some(_) => Ok(Attr { nlink: 0, ..told }),
        }
    }

    /// Whether a directory that a second try has just found by its name has been removed, and left that name empty.
    pub(super) async fn has_gone_again(&self, inode: &Inode, request: &Request) -> bool {
        let name = inode.name().filter(|_| self.sightings.has_just_found(request.header.thread, inode.id));
        let Some((parent, name)) = name.and_then(|(parent, name)| Some((self.file_of(parent)?, name))) else {
            return false;
        };
        matches!(self.fs.getattr(inode.file.id).await.map(|attr| attr.links), Ok(0) | Err(Error::Stale))
            && matches!(self.fs.resolve(parent, &name).await, Ok((None, _)) | Err(Error::Stale))
    }
}
