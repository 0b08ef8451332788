//! Removing names and moving them.
//!
//! When such a call succeeds, the kernel acts on the dentries that it has looked up, whatever the names stood for by
//! then. Two of its acts could do harm, and in both cases the call is sent back with `ESTALE` before it changes anything:
//!
//! - It marks dead the directory that it found under the target (`vfs_rmdir`, `vfs_rename`), which another node may
//!   have moved away. **So on its second try a call gets that directory's inode to itself,** and it may as well be dead.
//! - It carries a dentry's timeout along to the new name (`d_move`). The second try's lookups end that timeout.
//!
//! An inode of its own unhashes the dentry that others use, which shows in `getcwd` and `inotify`. So a call is never
//! sent back from a directory that is likely to stay.

use allmend_env::failpoint;
use allmend_format::FileId;
use allmend_fs::{Error, Rename, Renamed};
use bytes::Bytes;
use rustix::io::Errno;

use super::caller::Sender;
use super::names::in_directory;
use super::retries::Removal;
use super::{Adapter, Answer};
use crate::cache::inodes::Inode;
use crate::kernel::abi::{InodeId, Opcode, Rename2In};
use crate::kernel::reply::Reply;
use crate::kernel::request::Request;

/// A name, with the inode of its directory.
type Place<'a> = (&'a Inode, &'a Bytes);

impl Adapter {
    pub(super) async fn remove(&self, opcode: Opcode, parent: &Inode, request: &mut Request) -> Answer {
        let name = request.take_name()?;
        failpoint("fuse.remove.begin").await;
        let _changing = parent.file.changing();
        let (target, mut sender) = ((parent, &name), self.sender(request));
        let call = Removal { source: None, directory: parent.file.id, target: name.clone() };
        let is_rmdir = opcode == Opcode::Rmdir;
        if is_rmdir {
            sender.doomed = self.doomed(target, request);
        }
        self.cache.outlast_dentry(target, true).await;
        let removed = match self.fs.remove_for(parent.file.id, &name, is_rmdir, &sender).await {
            Err(error) if error.is_damage() => {
                let discarded = Box::pin(self.fs.discard_damaged(parent.file.id, &name, &sender)).await;
                discarded.and_then(|file| file.ok_or(error))
            }
            removed => removed,
        };
        let removed = removed.map_err(|error| self.refusal(error, &call, request))?;
        self.cache.inodes.borrow_mut().take_name(&(parent.id, name.clone()));
        self.cache.file(removed).filter(|_| !is_rmdir).inspect(|file| file.lost_name());
        self.changed([removed, parent.file.id]).await;
        self.forget_if_abandoned(&[target], request).await;
        Ok(Reply::Empty)
    }

    pub(super) async fn rename(&self, opcode: Opcode, parent: &Inode, request: &mut Request) -> Answer {
        let Rename2In { new_directory, flags, .. } = match opcode {
            Opcode::Rename2 => request.take()?,
            _ => Rename2In { new_directory: request.take()?, ..Default::default() },
        };
        let how = match flags {
            0 => Rename::Replace,
            libc::RENAME_NOREPLACE => Rename::NoReplace,
            libc::RENAME_EXCHANGE => Rename::Exchange,
            _ => return Err(Errno::INVAL),
        };
        failpoint("fuse.rename.begin").await;
        let new_parent = self.inode(InodeId(new_directory))?;
        let (name, new_name) = (request.take_name()?, request.take_name()?);
        let _changing = (parent.file.changing(), new_parent.file.changing());
        let (source, target, mut sender) = ((parent, &name), (&*new_parent, &new_name), self.sender(request));
        let call = Removal {
            source: Some((name.clone(), how)),
            directory: new_parent.file.id,
            target: new_name.clone(),
        };
        if call.replaces() {
            sender.doomed = self.doomed(target, request);
        }
        let moved = &[source, target][..if how == Rename::Exchange { 2 } else { 1 }];
        if moved.iter().any(|(dir, name)| dir.file.has_trusted_dentry(Some(name)))
            && sender.doomed.is_empty()
            && !self.retries.may_be_second_try(request, &call)
        {
            // The dentries cannot be expired while the call has their directories locked. This is quicker than waiting.
            moved.iter().for_each(|(dir, _)| dir.file.pause_dentries());
            return Err(self.retries.send_back(request, &call));
        }
        self.cache.outlast_dentry(source, false).await;
        self.cache.outlast_dentry(target, how != Rename::Exchange).await;
        let names = [(parent.file.id, &*name), (new_parent.file.id, &*new_name)];
        let files = match self.fs.rename_for(names, how, &sender).await {
            Err(error) if error.is_damage() && call.replaces() => {
                Box::pin(self.rename_over_damaged(names, &sender, error)).await
            }
            files => files,
        };
        let files = files.map_err(|error| self.refusal(error, &call, request))?;
        let (from, to) = ((parent.id, name.clone()), (new_parent.id, new_name.clone()));
        self.cache.inodes.borrow_mut().rename(from, to, how == Rename::Exchange);
        self.changed([files.moved, parent.file.id, new_parent.file.id].into_iter().chain(files.other)).await;
        self.forget_if_abandoned(&[source, target], request).await;
        Ok(Reply::Empty)
    }

    /// Discards the new name if it is what has made a rename fail with `error`, and tries again.
    async fn rename_over_damaged(
        &self,
        names @ [(dir, name), (new_dir, new_name)]: [(FileId, &[u8]); 2],
        sender: &Sender<'_>,
        error: Error,
    ) -> Result<Renamed, Error> {
        self.fs.lookup_for(dir, name, sender).await?.ok_or(Error::NotFound)?;
        self.fs.discard_damaged(new_dir, new_name, sender).await?.ok_or(error)?;
        self.fs.rename_for(names, Rename::Replace, sender).await
    }

    /// The directories of which the kernel may have found one under the target, and that others may be using.
    fn doomed(&self, (dir, name): Place<'_>, request: &Request) -> Vec<FileId> {
        if self.retries.is_private(request, dir.file.id, name) {
            return Vec::new();
        }
        let found = self.cache.inodes.borrow().directories_called(&(dir.id, name.clone()));
        found.iter().map(|inode| inode.file.id).collect()
    }

    fn refusal(&self, error: Error, call: &Removal, request: &Request) -> Errno {
        match error {
            // Its path has led to another directory this time, and the kernel starts a call again only once.
            Error::Displaced if self.retries.may_be_second_try(request, call) => Errno::BUSY,
            Error::Displaced => self.retries.send_back(request, call),
            error => in_directory(error),
        }
    }

    /// The kernel leaves its dentries as they were if it has been told that the call failed.
    async fn forget_if_abandoned(&self, changed: &[Place<'_>], request: &Request) {
        for (dir, name) in changed.iter().filter(|_| self.interrupts.is_abandoned(request)) {
            self.cache.inodes.borrow_mut().take_name(&(dir.id, Bytes::clone(name)));
            Box::pin(self.cache.expire_dentries(&dir.file, |other| other == *name)).await;
        }
    }
}
