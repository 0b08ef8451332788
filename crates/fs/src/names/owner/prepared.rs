//! Prepared links: how a change that lies in two journals stays atomic.
//!
//! A file's link count is in the asker's journal and its name in the owner's, whose commit decides. So before it
//! asks, the asker makes the link durable as *prepared*: the inode counts it, and says where the name would be.
//! Afterwards it *resolves* the link, by keeping it or dropping it. The call does not wait for that to be durable.
//!
//! If the asker dies in between, the next node to lock the file resolves the link, by looking whether the name
//! exists. Nothing but that one request can have changed the answer, since the file has been locked throughout.
//! And the request cannot take effect after the look, since no owner serves a node that has been recovered.
//!
//! A directory is made or removed in the same way. It is empty while its link is prepared, and stays so, because
//! whoever would look into it or add to it resolves the link first.
//!
//! A file that *moves* between an owned directory and one that the asker has to itself gets both names for a while.
//! The one at the owner is prepared. The other is its *fallback*, and stays only if the prepared name does not exist.
//! That is the same whichever way the file moves. The fallback's directory is marked, and whoever would see or change
//! that one entry resolves the file first, so nobody sees two names or none. So does whoever changes who may use the
//! directory, since the move has been judged by that. Nothing else there waits: the owner may be silent.

use std::ops::ControlFlow;

use allmend_cluster::Channel;
use allmend_env as env;
use allmend_format::inode::Flag;
use allmend_format::item::DirEntry;
use allmend_format::{Damage, FileId};
use allmend_locks::Mode;
use serde::{Deserialize, Serialize};

use crate::data::Inquiry;
use crate::inode::tree::Tree;
use crate::inode::txn::{Edit, Fate};
use crate::inode::{Exclusive, Shared, now};
use crate::space::Reservation;
use crate::{Error, Fs, Lock, Result};

/// Asks whether an entry that hashes like `key` stands for `file`.
#[derive(Serialize, Deserialize)]
pub(super) struct IsNamed {
    key: u64,
    file: FileId,
}

impl Inquiry for IsNamed {
    const CHANNEL: Channel = Channel::IsNamed;
    type Answer = bool;

    // Whoever asks holds a file, and may not wait for another. What is prepared here concerns other files.
    async fn is_in_doubt(&self, _: &Fs, _: &Shared) -> Result<bool> {
        Ok(false)
    }

    async fn answer(&self, fs: &Fs, dir: &Shared) -> Result<bool> {
        dir.expect_directory()?;
        let visit = |_, value: &[u8]| match DirEntry::decode(value)?.file == self.file {
            true => Ok(ControlFlow::Break(())),
            false => Ok(ControlFlow::Continue(())),
        };
        Ok(Tree::of(fs, dir).scan(DirEntry::keys_around(self.key), visit).await?.is_some())
    }
}

impl Shared {
    /// Whether what `name` stands for in this directory could change when a prepared link is resolved.
    pub(crate) async fn is_name_in_doubt(&self, fs: &Fs, name: &[u8]) -> Result<bool> {
        if self.has_prepared_link() || !self.is_prepared() {
            return Ok(self.has_prepared_link());
        }
        let found = Box::pin(Tree::of(fs, self).find(name)).await?;
        Ok(found.is_some_and(|target| target.file == self.fields().partner))
    }

    /// Whether a call that may take a name of this file must have it resolved first. A
    /// directory whose only entry is a fallback may be about to be empty.
    pub(crate) fn is_removal_in_doubt(&self) -> bool {
        self.has_prepared_link() || self.is_prepared() && self.fields().size == 1
    }
}

impl Edit<'_> {
    /// Marks as prepared the link for `name` in `dir`, which the file's links already count.
    pub(super) fn prepare_link(&mut self, dir: FileId, name: &[u8]) {
        let key = *DirEntry::keys(name, &self.tree.cache.superblock).start();
        let fields = self.fields();
        (fields.parent, fields.prepared_key) = (dir, key.into());
        fields.set(Flag::PreparedLink, true);
        self.fate = Fate::Listed;
    }

    /// Makes the entry under `key`, in the directory that `dir` edits, this file's fallback.
    pub(super) fn prepare_fallback(&mut self, dir: &mut Edit<'_>, key: u64) {
        (self.fields().partner, dir.fields().partner) = (dir.file(), self.file());
        self.fields().fallback_key = key.into();
        self.fields().set(Flag::Moving, true);
        dir.fields().set(Flag::Moving, true);
        // Nobody who has seen the file under its new name may find these times as they were.
        dir.touch(now());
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

    /// Resolves what is prepared in `locked`. If that means letting go of it, returns `None`.
    pub(crate) async fn resolve_left_behind(&self, locked: Exclusive) -> Result<Option<Exclusive>> {
        let (fields, id) = (locked.fields(), locked.id);
        if fields.has(Flag::PreparedLink) {
            return self.resolve_by_looking(&locked).await.map(|()| Some(locked));
        }
        if !id.is_directory() || fields.partner.is_directory() || !self.is_plausible(fields.partner) {
            return Err(unmatched(id));
        }
        // The file comes before its fallback's directory in the order of locks.
        drop(locked);
        env::reached("a directory waited for a file that was moving");
        let file = match Box::pin(self.exclusive(fields.partner)).await {
            Err(Error::Stale) => None,
            file => Some(file?),
        };
        // With the file resolved and still locked, or gone, a mark that names it can only be damage.
        let dir =
            self.load_exclusive(id, self.locks.lock(Lock::File(id).key(), Mode::Exclusive).await?).await?;
        drop(file);
        match dir.fields() {
            now if now.has(Flag::Moving) && now.partner == fields.partner => Err(unmatched(id)),
            _ => Ok((!dir.is_prepared()).then_some(dir)),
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
        if exists && edit.fields().has(Flag::Noted) {
            Box::pin(edit.withdraw_note()).await?;
        }
        // The sweep was not told of the listing for the link. If that is to stay, this tells it.
        edit.fate = Fate::Listed;
        edit.unlist_if_done();
        let is_moving = edit.fields().has(Flag::Moving);
        if !exists || is_moving {
            edit.lose_name(now())?;
        }
        if is_moving {
            return Box::pin(self.resolve_move(edit, exists)).await;
        }
        // A second resolving would give a file that loses its link another `ctime`, which matters if it can still be reached.
        edit.is_implied = exists || edit.fields().links == 0 && self.open_file(file.id).is_none();
        self.commit([edit]).await.map(drop)
    }

    /// Commits `edit` of a moving file, together with the end of its fallback if the prepared name `exists`.
    async fn resolve_move(&self, mut edit: Edit<'_>, exists: bool) -> Result<()> {
        let (file, id, key) = (edit.file(), edit.fields().partner, edit.fields().fallback_key.get());
        if file.is_directory() || !self.could_be_directory(id) {
            return Err(unmatched(file));
        }
        let dir =
            self.load_exclusive(id, self.locks.lock(Lock::File(id).key(), Mode::Exclusive).await?).await?;
        let name_of = |_, value: &[u8]| {
            let entry = DirEntry::decode(value)?;
            Ok(ControlFlow::Break((entry.file == file).then(|| entry.name.to_vec())))
        };
        let name =
            Tree::of(self, &dir).scan(key..=key, name_of).await?.flatten().ok_or_else(|| unmatched(file))?;
        let mut dir_edit = Edit::new(self, &dir, edit.space).owed();
        if exists {
            dir_edit.set_entry(&name, None, now()).await?;
        }
        edit.fields().set(Flag::Moving, false);
        dir_edit.fields().set(Flag::Moving, false);
        self.commit([edit, dir_edit]).await.map(drop)
    }

    pub(crate) fn could_be_directory(&self, dir: FileId) -> bool {
        dir.is_directory() && (self.is_plausible(dir) || dir == self.root())
    }
}

fn unmatched(inode: FileId) -> Error {
    Error::corrupt(
        inode.block(),
        Damage::Malformed("it is part of a move of which its partner knows nothing"),
    )
}
