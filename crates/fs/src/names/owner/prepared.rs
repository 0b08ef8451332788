//! Prepared links: how a change that lies in two journals stays atomic.
//!
//! A file's link count is in the asker's journal and its name in the owner's, whose commit decides. So before it
//! asks, the asker makes the link durable as *prepared*: the inode counts it, and says where the name would be.
//! Afterwards it *resolves* the link, by keeping it or dropping it.
//!
//! If the asker dies in between, the next node to lock the file resolves the link, by looking whether the name
//! exists. Nothing but that one request can have changed the answer, since the file has been locked throughout.
//! And the request cannot take effect after the look, since no owner serves a node that has been recovered.
//!
//! A directory is made or removed in the same way. It is empty while its link is prepared, and stays so, because
//! whoever would look into it or add to it resolves the link first.

use std::ops::ControlFlow;

use allmend_cluster::Channel;
use allmend_env as env;
use allmend_format::FileId;
use allmend_format::inode::Flag;
use allmend_format::item::DirEntry;
use serde::{Deserialize, Serialize};

use super::Question;
use crate::inode::{Exclusive, Shared, now};
use crate::space::Reservation;
use crate::tree::Tree;
use crate::txn::{Edit, Fate};
use crate::{Error, Fs, Result, peers};

/// Asks whether an entry that hashes like `key` stands for `file`.
#[derive(Serialize, Deserialize)]
pub(super) struct IsNamed {
    key: u64,
    file: FileId,
}

impl Question for IsNamed {
    const CHANNEL: Channel = peers::IS_NAMED;
    // Whoever asks holds a file, and may not wait for another. What is prepared here concerns other files.
    const NEEDS_RESOLVED: bool = false;
    type Answer = bool;

    async fn answer(&self, fs: &Fs, dir: &Shared) -> Result<bool> {
        dir.expect_directory()?;
        let visit = |_, value: &[u8]| match DirEntry::decode(value)?.file == self.file {
            true => Ok(ControlFlow::Break(())),
            false => Ok(ControlFlow::Continue(())),
        };
        Ok(Tree::of(fs, dir).scan(DirEntry::keys_around(self.key), visit).await?.is_some())
    }
}

impl Edit<'_> {
    /// Marks as prepared the link for `name` in `dir`, which the file's links already count.
    pub(super) fn prepare_link(&mut self, dir: FileId, name: &[u8]) {
        let key = *DirEntry::keys(name, &self.tree.fs.superblock).start();
        let fields = self.fields();
        (fields.parent, fields.prepared_key) = (dir, key.into());
        fields.set(Flag::PreparedLink, true);
        self.fate = Fate::Listed;
    }
}

impl Fs {
    /// Whether a name in `dir` that hashes like `key` stands for `file`, durably.
    pub(super) async fn is_named(&self, dir: FileId, key: u64, file: FileId) -> Result<bool> {
        match self.answer(dir, &IsNamed { key, file }).await {
            Err(Error::NotFound | Error::Stale) => Ok(false),
            answer => Ok(answer?.0),
        }
    }

    /// Resolves a prepared link that was left behind, if there is one. The caller holds no other inode.
    pub(crate) async fn resolve_by_looking(&self, file: &Exclusive) -> Result<()> {
        let (fields, id) = (file.fields(), file.id);
        if !fields.has(Flag::PreparedLink) {
            return Ok(());
        }
        env::reached("a prepared link was resolved by looking");
        if !self.could_be_directory(fields.parent) || fields.parent == id {
            return Err(self.diagnose(id).await);
        }
        let exists = self.is_named(fields.parent, fields.prepared_key.get(), id).await?;
        self.resolve_link(file, exists).await
    }

    /// Keeps the prepared link of `file` if its name `exists`, and otherwise drops it.
    pub(super) async fn resolve_link(&self, file: &Exclusive, exists: bool) -> Result<()> {
        let space = Reservation::empty(&self.pool);
        let mut edit = Edit::new(self, file, &space).owed();
        edit.fields().set(Flag::PreparedLink, false);
        if !edit.fields().has(Flag::Trimming) {
            edit.fate = Fate::Unlisted;
        }
        if !exists {
            edit.lose_name(now())?;
        }
        self.commit([edit]).await.map(drop)
    }

    fn could_be_directory(&self, dir: FileId) -> bool {
        dir.is_directory() && (self.is_plausible(dir) || dir == self.root())
    }
}
