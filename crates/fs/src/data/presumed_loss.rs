//! Stores to a mapping that may die with their node, while another node has the file open.
//!
//! Nothing tells of a store, and a dead node counts no loss. So the mapper counts one in advance, before its kernel gets a page
//! that can be dirtied, and takes it back once all such pages are written and gone. It goes by the count without that one.
//! Any other node sees it only if the mapper has died with the lock.
//!
//! It counts as reported from the start. So it fails one `fsync` through each handle that was open then, and no later one.

use allmend_env::{failpoint, reached};
use allmend_format::FileId;

use crate::inode::txn::Edit;
use crate::inode::{Exclusive, Inode};
use crate::space::Reservation;
use crate::{Fs, Result};

impl Inode {
    /// How many losses it has had.
    pub(crate) fn losses(&self) -> u32 {
        self.fields().losses.get().wrapping_sub(self.presumes_loss.get().into())
    }

    /// How many of those an `fsync` has reported.
    pub(crate) fn reported_losses(&self) -> u32 {
        self.fields().reported_losses.get().wrapping_sub(self.presumes_loss.get().into())
    }
}

impl Fs {
    /// Must come before the kernel gets a page that can be stored to.
    pub(super) async fn presume_loss(&self, locked: &Exclusive) -> Result<()> {
        if !locked.presumes_loss.get() && self.is_open_elsewhere(locked).await? {
            reached("a mapper counted a loss in advance");
            self.set_presumption(locked, true).await?;
            self.commit_all().await?;
        }
        Ok(())
    }

    /// For a file of which the kernel has no such page any more.
    pub(crate) async fn take_back_loss(&self, locked: &Exclusive) -> Result<()> {
        if locked.presumes_loss.get() {
            // A failure is counted by itself.
            _ = self.write_back(locked).await;
            self.expect_unfenced()?;
            self.set_presumption(locked, false).await?;
        }
        Ok(())
    }

    async fn set_presumption(&self, locked: &Exclusive, is_on: bool) -> Result<()> {
        let space = Reservation::empty(&self.pool);
        let mut edit = Edit::new(self, locked, &space).owed();
        let [losses, reported] =
            [locked.losses(), locked.reported_losses()].map(|it| it.wrapping_add(is_on.into()));
        (edit.fields().losses, edit.fields().reported_losses) = (losses.into(), reported.into());
        self.commit([edit]).await?;
        locked.presumes_loss.set(is_on);
        Ok(())
    }

    /// Whether another node could miss stores to `file` if this one died. Only then has [`Fs::unmapped`] anything to do.
    pub fn presumes_loss(&self, file: FileId) -> bool {
        self.inodes.borrow().get(&file).is_some_and(|inode| inode.presumes_loss.get())
    }

    /// Notes that a descriptor has been released through which `file` could be stored to.
    #[allmend_env::boxed]
    pub async fn unmapped(&self, file: FileId) -> Result<()> {
        let is_due =
            || self.presumes_loss(file) && self.kernel_cache().is_none_or(|kernel| !kernel.is_mapped(file));
        let Some(_turn) = self.background_turn().filter(|_| is_due()) else { return Ok(()) };
        let locked = self.exclusive(file).await?;
        if is_due() {
            self.take_back_loss(&locked).await?;
        }
        drop(locked);
        self.commit_all().await?;
        failpoint("fs.unmapped.done").await;
        Ok(())
    }

    /// The same for every file, before the node leaves.
    pub(crate) async fn all_unmapped(&self) {
        let files =
            Vec::from_iter(self.inodes.borrow().values().filter(|it| it.presumes_loss.get()).map(|it| it.id));
        for file in files {
            // At worst an `fsync` fails for nothing.
            _ = self.unmapped(file).await;
        }
    }
}
