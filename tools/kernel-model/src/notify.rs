//! The notifications that a server sends unasked (`fs/fuse/notify.c`). Each blocks where the kernel's does.

use std::rc::Rc;

use rustix::io::Errno;
use zerocopy::FromBytes;

use crate::inode::stale;
use crate::kernel::{Expiry, Kernel, Release};
use crate::pages::touched_by;
use crate::wire::{EXPIRE_ONLY, InvalEntryOut, InvalInodeOut, StoreOut, notify};
use crate::{PAGE, Result};

impl Kernel {
    /// `fuse_notify`. If `faults`, what follows `payload` in the server's memory cannot be read.
    pub(crate) async fn notified(self: &Rc<Self>, code: i32, payload: &[u8], faults: bool) -> Result<()> {
        if self.queue.is_aborted() {
            return Err(Errno::INVAL);
        }
        let outcome = match code {
            notify::INVAL_INODE => self.invalidate_inode(split(payload)?.0).await,
            notify::INVAL_ENTRY => {
                let (head, name) = split(payload)?;
                self.invalidate_entry(head, name).await
            }
            notify::STORE => {
                let (head, data) = split(payload)?;
                self.store(head, Some(data).filter(|_| !faults)).await
            }
            notify::INC_EPOCH if self.since(Release(6, 16)) => {
                self.dcache.epoch.update(|epoch| epoch + 1);
                Ok(())
            }
            notify::PRUNE if self.since(Release(6, 18)) => {
                let nodeids = split::<[u64; 2]>(payload)?.1.chunks(8).flat_map(u64::read_from_bytes);
                nodeids.for_each(|nodeid| self.dcache.prune_aliases(nodeid));
                Ok(())
            }
            notify::INC_EPOCH | notify::PRUNE => Err(Errno::INVAL),
            _ => panic!("notification {code} is not modelled"),
        };
        tracing::debug!("notification {code} ends: {outcome:?}");
        outcome
    }

    /// `fuse_reverse_inval_inode`. It does nothing about an inode that a reply on its way is about to make.
    async fn invalidate_inode(self: &Rc<Self>, arguments: InvalInodeOut) -> Result<()> {
        tracing::debug!("{arguments:?}");
        let inode = self.inodes.get(arguments.ino).ok_or(Errno::NOENT)?;
        inode.bump_version();
        inode.invalidate(stale::ALL);
        inode.acl.take();
        if let Ok(start) = u64::try_from(arguments.off) {
            let end = if arguments.len > 0 { start + arguments.len as u64 } else { u64::MAX };
            self.invalidate_pages(&inode, touched_by(start..end)).await;
        }
        Ok(())
    }

    /// `fuse_reverse_inval_entry`. Its lock keeps out lookups, but not the revalidation of a dentry.
    async fn invalidate_entry(&self, arguments: InvalEntryOut, name: &[u8]) -> Result<()> {
        let name = name.strip_suffix(&[0]).filter(|name| name.len() == arguments.namelen as usize);
        let name = str::from_utf8(name.ok_or(Errno::INVAL)?).map_err(|_| Errno::NOENT)?;
        tracing::debug!("{arguments:?} of {name}");
        let directory = self.inodes.get(arguments.parent).ok_or(Errno::NOENT)?;
        if directory.lock.try_write().is_err() {
            allmend_env::reached("a notification waited for a directory's lock");
        }
        let _exclusive = directory.lock.write().await;
        if !directory.is_directory() {
            return Err(Errno::NOTDIR);
        }
        let parent = self.dcache.alias_of(&directory).ok_or(Errno::NOENT)?;
        let dentry = self.dcache.get(&parent, name).ok_or(Errno::NOENT)?;
        self.directory_changed(&directory);
        if arguments.flags & EXPIRE_ONLY == 0 || !self.since(Release(6, 2)) {
            self.dcache.invalidate(&dentry);
        }
        dentry.expiry.set(Expiry::default());
        Ok(())
    }

    /// `fuse_notify_store`. It raises the size before it looks at a page, or at the data.
    async fn store(&self, arguments: StoreOut, data: Option<&[u8]>) -> Result<()> {
        tracing::debug!("{arguments:?}");
        let inode = self.inodes.get(arguments.nodeid).ok_or(Errno::NOENT)?;
        let bytes = arguments.offset..arguments.offset + u64::from(arguments.size);
        let size = inode.size().max(bytes.end);
        if inode.is_directory() {
            return Err(Errno::INVAL);
        } else if bytes.end > inode.size() {
            let raises = !bytes.is_empty() || !self.since(Release(5, 16));
            self.note_written(&inode, if raises { bytes.end } else { 0 });
        }
        for index in touched_by(bytes.clone()).filter(|_| !bytes.is_empty()) {
            let locked = inode.pages.grab(index).await;
            let (page, part) = (&locked.0, locked.0.part_of(&bytes));
            let data =
                &data.ok_or(Errno::FAULT)?[(page.start() + part.start as u64 - bytes.start) as usize..];
            if !page.is_uptodate.get()
                && part.start == 0
                && (part.len() == PAGE as usize || size == bytes.end)
            {
                page.fill(data);
            } else {
                page.bytes.borrow_mut()[part.clone()].copy_from_slice(&data[..part.len()]);
            }
        }
        Ok(())
    }
}

fn split<T: FromBytes>(payload: &[u8]) -> Result<(T, &[u8])> {
    T::read_from_prefix(payload).map_err(|_| Errno::INVAL)
}
