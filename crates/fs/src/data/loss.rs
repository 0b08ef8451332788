//! Writes that had returned and that the disk then refused or a takeover lost, and stores to a mapping that found no space.
//!
//! They are dropped, so that one bad sector holds up neither the file's lock nor the node. The inode counts
//! the loss before the lock can go, which makes an `fsync` on any node fail: once through each handle that was
//! opened before the loss was first reported. Handles on this node also hear the reason when they are closed.

use allmend_format::FileId;

use crate::inode::txn::Edit;
use crate::inode::{Exclusive, now};
use crate::space::Reservation;
use crate::{Error, Fs, Handle, Result};

impl Fs {
    /// Records that the file's buffer could not be written back.
    pub(super) async fn record_loss(&self, locked: &Exclusive, error: &Error) {
        tracing::error!("buffered writes to inode {} are lost: {error}", locked.id);
        self.refusals.losses.update(|count| count + 1);
        self.tell_handles(locked, error);
        if matches!(error, Error::Stopped | Error::Disk(allmend_device::Error::Fenced)) {
            return self.met_fence.set(true);
        }
        let space = Reservation::empty(&self.pool);
        let record = async |moves_times: bool| {
            let mut edit = Edit::new(self, locked, &space).owed();
            edit.fields().losses = locked.fields().losses.get().wrapping_add(1).into();
            // Some of an overwrite may have landed, so no node may keep its old pages. Not so if the file's flags forbade it.
            if !matches!(error, Error::NotPermitted) {
                edit.touch(now());
            }
            if !moves_times {
                (edit.fields().modified, edit.fields().changed) =
                    (locked.fields().modified, locked.fields().changed);
            }
            self.commit([edit]).await
        };
        // New times may take a copy for a snapshot. Otherwise only a journal that has failed refuses this, and then the lock
        // waits for the replay.
        if record(true).await.is_err() && record(false).await.is_err() {
            self.met_fence.set(true);
        }
    }

    /// Records that a page which was dirtied through a mapping of the file could not be written.
    #[allmend_env::boxed]
    pub async fn record_lost_stores(&self, handle: &Handle, error: &Error) -> Result<()> {
        let locked = self.exclusive(handle.file()).await?;
        match locked.fields().losses == locked.fields().reported_losses {
            true => self.record_loss(&locked, error).await,
            // Every `fsync` is going to fail as it is, and thousands of pages may follow.
            false => self.tell_handles(&locked, error),
        }
        Ok(())
    }

    /// Records that writes to `file` may have ended with an earlier node of this machine. Only an `fsync` reports that: a
    /// close would fail every job that shares a log with the writer.
    #[allmend_env::boxed]
    pub async fn record_inherited_loss(&self, file: FileId) -> Result<()> {
        let locked = self.exclusive(file).await?;
        let space = Reservation::empty(&self.pool);
        let mut edit = Edit::new(self, &locked, &space).owed();
        edit.fields().losses = locked.fields().losses.get().wrapping_add(1).into();
        self.commit([edit]).await?;
        drop(locked);
        self.commit_all().await
    }

    /// Rises whenever the close of some handle on this node comes to fail.
    pub fn losses_told(&self) -> u64 {
        self.refusals.told.get()
    }

    fn tell_handles(&self, locked: &Exclusive, error: &Error) {
        self.refusals.told.update(|count| count + 1);
        if let Some(open) = self.open_file(locked.id) {
            open.failures.replace_with(|(count, _)| (count.wrapping_add(1), Some(error.clone())));
        }
    }

    /// Notes that an `fsync` through `handle` is about to report every loss so far.
    pub(super) async fn note_losses_reported(&self, handle: &Handle) -> Result<()> {
        let locked = self.exclusive(handle.file()).await?;
        let fields = locked.fields();
        handle.losses_seen.set(locked.losses());
        if fields.reported_losses != fields.losses {
            let space = Reservation::empty(&self.pool);
            let mut edit = Edit::new(self, &locked, &space);
            edit.fields().reported_losses = fields.losses;
            self.commit([edit]).await?;
        }
        Ok(())
    }
}
