//! Whether an owner has made an update whose asker ended before the answer came (see `deed`).
//!
//! The names tell, as long as nobody else has changed those of the file. Whoever does gives its inode another version first.

use allmend_format::FileId;
use allmend_format::item::DirEntry;
use serde::{Deserialize, Serialize};

use super::update::Step;
use crate::inode::now;
use crate::inode::txn::Edit;
use crate::space::Reservation;
use crate::{Error, Fs, Result};

#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct SentUpdate {
    dir: FileId,
    file: FileId,
    /// That of its inode, once its prepared link is resolved.
    version: u64,
    /// Whether the update gives it the only name by which anybody could find it.
    is_first_name: bool,
    /// The key of each name, and whether it is to stand for the file.
    names: Vec<(u64, bool)>,
}

impl SentUpdate {
    pub(super) fn of(fs: &Fs, dir: FileId, file: FileId, steps: &[Step<'_>]) -> Option<Self> {
        let inode = fs.inodes.borrow().get(&file)?.clone();
        let name = |step: &Step| (*DirEntry::keys(&step.name, &fs.superblock).start(), step.new.is_some());
        Some(Self {
            dir,
            file,
            version: inode.block().version() + u64::from(inode.has_prepared_link()),
            is_first_name: steps[0].expected.is_none()
                && inode.fields().changed == inode.fields().born
                && inode.fields().links == 1 + u32::from(file.is_directory()),
            names: steps.iter().map(name).collect(),
        })
    }
}

impl Fs {
    pub(crate) async fn was_updated(&self, update: &SentUpdate) -> Result<bool> {
        let locked = self.exclusive(update.file).await?;
        if update.is_first_name && locked.fields().links != 0 {
            return Ok(true);
        } else if locked.block().version() != update.version {
            return Err(Error::InDoubt);
        }
        let mut made = 0;
        for (key, is_gained) in &update.names {
            made += usize::from(self.is_named(update.dir, *key, update.file).await? == *is_gained);
        }
        if made < update.names.len() {
            return if made == 0 { Ok(false) } else { Err(Error::InDoubt) };
        }
        // A rename stamps its file only after the answer.
        let space = Reservation::empty(&self.pool);
        let mut edit = Edit::new(self, &locked, &space).owed();
        edit.fields().changed = now();
        self.commit([edit]).await.map(|_| true)
    }
}
