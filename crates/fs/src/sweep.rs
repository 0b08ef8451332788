//! Working off one orphan: trimming it to its size, resolving its prepared link, or deleting it.
//!
//! The allocator lists the orphans and decides when to look at each (`space::orphan`). What is then done to
//! one involves every part of the file system, so it is done here.

use std::rc::Rc;
use std::time::Duration;

use allmend_env::{self as env, failpoint};
use allmend_format::FileId;
use allmend_format::inode::Flag;
use allmend_locks::Guard;
use futures::FutureExt;
use futures::future::LocalBoxFuture;

use crate::inode::{Exclusive, Fate};
use crate::quota::Sweep;
use crate::space::{Files, Swept};
use crate::{Fs, Lock, Result};

impl Files for Fs {
    fn delayed_blocks(&self) -> u64 {
        self.data.delayed_blocks()
    }

    fn flush_buffers(self: Rc<Self>) -> LocalBoxFuture<'static, ()> {
        // A failure is reported to whoever has the file open.
        async move { _ = self.data.write_back_all().await }.boxed_local()
    }

    fn work_off(self: Rc<Self>, file: FileId, guard: Guard) -> LocalBoxFuture<'static, Result<Swept>> {
        async move { self.work_off_step(&self.inodes.load_orphan(file, guard).await?).await }.boxed_local()
    }
}

impl Sweep for Fs {
    fn hurry(&self, file: FileId) {
        self.allocator.schedule_orphan(file, Duration::ZERO);
    }
}

impl Fs {
    /// Trims the file, unlists it or deletes it, as far as one transaction goes.
    async fn work_off_step(&self, locked: &Exclusive) -> Result<Swept> {
        self.directories.resolve_by_looking(locked).await?;
        let (file, fields) = (locked.id, locked.fields());
        let space = self.allocator.empty_reservation();
        let mut edit = self.inodes.edit(locked, &space);
        let mut access = None;
        if fields.has(Flag::Trimming) {
            edit.trim().await?;
        } else if fields.links != 0 {
            edit.fate = Fate::Unlisted;
        } else if self.data.is_open_anywhere(locked).await? {
            env::reached("an orphan was still open");
            return Ok(Swept::InUse);
        } else {
            if fields.has(Flag::Described) {
                let Some(guard) = self.directories.try_end_access(file).await? else {
                    return Ok(Swept::InUse);
                };
                access = Some(guard);
            }
            self.data.outlast_early_writes(locked).await;
            edit.fields().set(Flag::Deleting, true);
            if edit.empty().await? {
                edit.fate = Fate::Deleted;
            }
        }
        let (fate, is_deleting) = (edit.fate, edit.fields().has(Flag::Deleting));
        failpoint("fs.orphan.before_commit").await;
        self.inodes.commit([edit]).await?;
        if is_deleting {
            self.data.take_buffer(locked);
        }
        if fate == Fate::Deleted {
            self.volume.locks.forget(Lock::File(file).key());
            access.inspect(|access| self.volume.locks.forget(access.key()));
        }
        failpoint("fs.orphan.after_commit").await;
        Ok(Swept::Progress)
    }
}
