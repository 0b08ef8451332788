//! The calls that change a directory (`fs/namei.c` and `fs/fuse/dir.c`).
//!
//! Each holds its directories' locks from its lookup of the last name until it has acted on the reply. The kernel
//! judges the files that it looked up, and afterwards moves or deletes their dentries, whatever the server did.

use std::rc::Rc;

use rustix::io::Errno;
use tokio::sync::RwLockWriteGuard;
use zerocopy::IntoBytes;

use crate::Result;
use crate::dcache::Dentry;
use crate::inode::{Inode, stale};
use crate::kernel::{Expiry, Release};
use crate::permission::{MAY_READ, MAY_WRITE};
use crate::process::{Process, with_one_late_retry};
use crate::walk::{Intent, Path, Place};
use crate::wire::{EntryOut, Opcode, Rename2In, terminated};

impl Process {
    /// `mkdir`.
    pub async fn mkdir(&self, path: Path<'_>, mode: u32) -> Result<()> {
        self.make(path, Opcode::Mkdir, [[mode, 0].as_bytes(), &[]]).await
    }

    /// Makes a file by a request that has these arguments `around` its name.
    pub(crate) async fn make(&self, path: Path<'_>, opcode: Opcode, around: [&[u8]; 2]) -> Result<()> {
        with_one_late_retry(async |again| {
            let place = self.find_parent(path, Intent::first(again)).await?;
            let _exclusive = place.directory.lock.write().await;
            let negative = self.lookup_new(&place, Intent::first(again)).await?;
            let made = async {
                self.may_create(&place.directory).await?;
                self.create_entry(&place, &negative, opcode, around).await
            };
            Ok(made.await)
        })
        .await
    }

    /// `link`.
    pub async fn link(&self, old: Path<'_>, new: Path<'_>) -> Result<()> {
        with_one_late_retry(async |again| {
            let source = self.find(old, Intent::first(again)).await?;
            let place = self.find_parent(new, Intent::second(again)).await?;
            let _exclusive = place.directory.lock.write().await;
            let negative = self.lookup_new(&place, Intent::second(again)).await?;
            Ok(self.link_inode(&source.positive(), &place, &negative).await)
        })
        .await
    }

    /// `may_linkat` with `protected_hardlinks`, `vfs_link` and `fuse_link`.
    async fn link_inode(&self, inode: &Rc<Inode>, place: &Place<'_>, negative: &Rc<Dentry>) -> Result<()> {
        let is_safe = !inode.is_directory() && self.permission(inode, MAY_READ | MAY_WRITE).await.is_ok();
        if !is_safe && !self.owns(inode) {
            return Err(Errno::PERM);
        }
        self.may_create(&place.directory).await?;
        if inode.is_directory() {
            return Err(Errno::PERM);
        }
        let _exclusive = inode.lock.write().await;
        if inode.attr().nlink == 0 {
            return Err(Errno::NOENT);
        }
        self.create_entry(place, negative, Opcode::Link, [inode.nodeid.as_bytes(), &[]]).await?;
        if !self.kernel.since(Release(5, 16)) {
            inode.bump_version();
            inode.update(|cached| cached.attr.nlink += 1);
            inode.invalidate(stale::ALL);
        }
        Ok(())
    }

    /// The end of `filename_create`.
    async fn lookup_new(&self, place: &Place<'_>, intent: Intent) -> Result<Rc<Dentry>> {
        let dentry = self.lookup_locked(place, intent.or_distrust(self.kernel.since(Release(6, 1)))).await?;
        if dentry.inode().is_some() { Err(Errno::EXIST) } else { Ok(dentry) }
    }

    /// `create_new_entry`.
    async fn create_entry(
        &self,
        place: &Place<'_>,
        negative: &Rc<Dentry>,
        opcode: Opcode,
        [head, tail]: [&[u8]; 2],
    ) -> Result<()> {
        let (kernel, epoch) = (&self.kernel, self.kernel.dcache.epoch.get());
        let entry = self
            .ask::<EntryOut>(opcode, place.directory.nodeid, &[head, &terminated(place.name), tail])
            .await;
        let entry = entry.inspect_err(|errno| self.contradict_if(*errno == Errno::EXIST, negative))?;
        let inode = kernel.iget(&entry, None).await?;
        kernel.dcache.unhash(negative);
        let dentry = self.splice_alias(place, inode)?;
        dentry.epoch.set(epoch);
        dentry.expiry.set(kernel.expiry(entry.entry_valid, entry.entry_valid_nsec));
        self.kernel.directory_changed(&place.directory);
        Ok(())
    }

    fn contradict_if(&self, is_contradicted: bool, dentry: &Rc<Dentry>) {
        if is_contradicted {
            self.contradict(dentry);
        }
    }

    /// `unlink`.
    pub async fn unlink(&self, path: Path<'_>) -> Result<()> {
        self.remove(path, Opcode::Unlink).await
    }

    /// `rmdir`.
    pub async fn rmdir(&self, path: Path<'_>) -> Result<()> {
        self.remove(path, Opcode::Rmdir).await
    }

    async fn remove(&self, path: Path<'_>, opcode: Opcode) -> Result<()> {
        let call = with_one_late_retry(async |again| {
            let place = self.find_parent(path, Intent::first(again)).await?;
            let _exclusive = place.directory.lock.write().await;
            Ok(self.remove_locked(&place, opcode, Intent::first(again)).await)
        });
        self.shown_as(crate::Call::Remove, call).await
    }

    async fn remove_locked(&self, place: &Place<'_>, opcode: Opcode, intent: Intent) -> Result<()> {
        let dentry = self.lookup_locked(place, intent).await?;
        let victim = dentry.inode().ok_or(Errno::NOENT)?;
        self.may_delete(&place.directory, &victim, opcode == Opcode::Rmdir).await?;
        let _exclusive = victim.lock.write().await;
        let removed = self.send(opcode, place.directory.nodeid, &[&terminated(place.name)]).await;
        removed
            .inspect_err(|errno| self.contradict_if(matches!(*errno, Errno::NOENT | Errno::INTR), &dentry))?;
        self.kernel.directory_changed(&place.directory);
        self.note_unlinked(&dentry);
        self.kernel.preempt().await;
        self.kernel.dcache.delete(&dentry);
        Ok(())
    }

    /// `fuse_entry_unlinked`: the kernel takes one off whatever count of links it has.
    fn note_unlinked(&self, dentry: &Dentry) {
        let inode = dentry.positive();
        let links = if inode.is_directory() { 0 } else { inode.attr().nlink.saturating_sub(1) };
        inode.bump_version();
        inode.update(|cached| cached.attr.nlink = links);
        self.kernel.invalidate_some(&inode, stale::REST);
        dentry.expiry.set(Expiry::default());
        if inode.is_directory() {
            self.kernel.dcache.prune_below(dentry);
            inode.is_dead.set(true);
        }
    }

    /// `renameat2`.
    pub async fn rename(&self, old: Path<'_>, new: Path<'_>, flags: u32) -> Result<()> {
        let call = with_one_late_retry(async |again| {
            let from = self.find_parent(old, Intent::first(again)).await?;
            // If this fails, the source's last name has not been looked up.
            let to = self.find_parent(new, Intent::second(again)).await;
            let to = to.inspect_err(|_| _ = self.trail.borrow_mut().paths[0].pop())?;
            // `lock_rename`.
            let is_move = !Rc::ptr_eq(&from.parent, &to.parent);
            let _only_move = if is_move { Some(self.kernel.rename_lock.lock().await) } else { None };
            let parents =
                if to.parent.branch_of(&from.parent).is_some() { [&from, &to] } else { [&to, &from] };
            let _exclusive = lock_all(parents.iter().map(|place| &place.directory)).await;
            Ok(self.rename_locked(&from, &to, flags, again).await)
        });
        self.thread.paths.replace([old.names.into(), new.names.into()]);
        self.shown_as(crate::Call::Rename(flags), call).await
    }

    /// The rest of `do_renameat2`.
    async fn rename_locked(&self, from: &Place<'_>, to: &Place<'_>, flags: u32, again: bool) -> Result<()> {
        let exchanges = flags & libc::RENAME_EXCHANGE != 0;
        let old = self.lookup_locked(from, Intent::first(again)).await?;
        old.inode().ok_or(Errno::NOENT)?;
        let distrusts = again || (!exchanges && self.kernel.since(Release(6, 2)));
        let new = self.lookup_locked(to, Intent::second(distrusts)).await?;
        let leads_to = |dentry, place: &Place<'_>, top| {
            place.parent.branch_of(top).is_some_and(|it| Rc::ptr_eq(&it, dentry))
        };
        match new.inode() {
            Some(_) if flags & libc::RENAME_NOREPLACE != 0 => Err(Errno::EXIST),
            None if exchanges => Err(Errno::NOENT),
            _ if leads_to(&old, to, &from.parent) => Err(Errno::INVAL),
            _ if leads_to(&new, from, &to.parent) => {
                Err(if exchanges { Errno::INVAL } else { Errno::NOTEMPTY })
            }
            Some(target) if Rc::ptr_eq(&target, &old.positive()) => {
                allmend_env::reached("the kernel settled a rename by itself");
                Ok(())
            }
            _ => self.rename_dentries((from, &old), (to, &new), flags).await,
        }
    }

    /// `vfs_rename` and `fuse_rename_common`.
    async fn rename_dentries(
        &self,
        (from, old): (&Place<'_>, &Rc<Dentry>),
        (to, new): (&Place<'_>, &Rc<Dentry>),
        flags: u32,
    ) -> Result<()> {
        let (kernel, source, target) = (&self.kernel, old.positive(), new.inode());
        let (exchanges, is_move) =
            (flags & libc::RENAME_EXCHANGE != 0, !Rc::ptr_eq(&from.parent, &to.parent));
        self.may_delete(&from.directory, &source, source.is_directory()).await?;
        match &target {
            Some(target) => {
                let as_directory = if exchanges { target } else { &source }.is_directory();
                self.may_delete(&to.directory, target, as_directory).await?;
            }
            None => self.may_create(&to.directory).await?,
        }
        let moved = [Some(&source), target.as_ref().filter(|_| exchanges)].into_iter().flatten();
        for directory in moved.filter(|inode| is_move && inode.is_directory()) {
            self.permission(directory, MAY_WRITE).await?;
        }
        let locks_directories = is_move && kernel.since(Release(6, 5));
        let mut locked =
            Vec::from_iter(target.iter().filter(|it| !it.is_directory() || !exchanges || locks_directories));
        locked.extend(Some(&source).filter(|source| !source.is_directory() || locks_directories));
        locked.sort_by_key(|inode| (!inode.is_directory(), inode.nodeid));
        let _exclusive = lock_all(locked.into_iter()).await;

        let head = Rename2In { newdir: to.directory.nodeid, flags, padding: 0 };
        let (opcode, head) = match flags {
            0 => (Opcode::Rename, head.newdir.as_bytes()),
            _ => (Opcode::Rename2, head.as_bytes()),
        };
        let renamed = self
            .send(opcode, from.directory.nodeid, &[head, &terminated(from.name), &terminated(to.name)])
            .await;
        renamed.inspect_err(|errno| {
            let is_in_doubt = matches!(*errno, Errno::NOENT | Errno::INTR);
            self.contradict_if(is_in_doubt, old);
            self.contradict_if(is_in_doubt && target.is_some(), new);
        })?;
        kernel.invalidate_some(&source, stale::REST);
        [from, to].iter().for_each(|place| self.kernel.directory_changed(&place.directory));
        match &target {
            Some(target) if exchanges => kernel.invalidate_some(target, stale::REST),
            Some(_) => self.note_unlinked(new),
            None => {}
        }
        kernel.preempt().await;
        kernel.dcache.move_to(old, &to.parent, to.name);
        if exchanges {
            kernel.dcache.move_to(new, &from.parent, from.name);
        }
        Ok(())
    }
}

/// Locks inodes in this order, and one that is given twice in a row only once.
async fn lock_all<'a>(inodes: impl Iterator<Item = &'a Rc<Inode>>) -> Vec<RwLockWriteGuard<'a, ()>> {
    let (mut inodes, mut guards) = (Vec::from_iter(inodes), Vec::new());
    inodes.dedup_by_key(|inode| inode.nodeid);
    for inode in inodes {
        guards.push(inode.lock.write().await);
    }
    guards
}
