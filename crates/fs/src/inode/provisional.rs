//! Nothing that was done for another node is shown before it is durable.
//!
//! A directory's owner commits many nodes' changes at once, so it unlocks the directory while they are still
//! in memory. If it died then, the askers would live on and ask again. Nobody may have seen the first attempt,
//! not even the owner's own callers.
//!
//! So each inode remembers the last such transaction that it [rests on](super::Inode::rests_on), and the
//! ordinary ways to lock one wait for that. To wait with a busy directory locked would end the batching. The
//! calls that mind run in [`InodeCache::provisionally`], which waits afterwards. There is no third way to an inode.

use std::cell::Cell;

use allmend_env as env;
use allmend_format::FileId;
use allmend_journal::Lsn;
use allmend_locks::{Guard, Mode};

use super::InodeCache;
use super::{Exclusive, Inode, Shared};
use crate::Result;

/// The right to use inodes whose state a crash could still undo. It exists only within [`InodeCache::provisionally`].
pub(crate) struct Provisional<'a> {
    cache: &'a InodeCache,
    /// The last transaction that the outcome depends on.
    rests_on: Cell<Lsn>,
}

impl Provisional<'_> {
    /// Loads `file` for a reader that has its lock. It may have a prepared link.
    pub async fn load_shared(&self, file: FileId, guard: Guard) -> Result<Shared> {
        self.load_part(file, guard, |inode| inode.last_change.get()).await
    }

    /// Like [`Self::load_shared`], for a reader of only a part. `last_change` says when that part last changed.
    pub async fn load_part(
        &self,
        file: FileId,
        guard: Guard,
        last_change: impl FnOnce(&Inode) -> Lsn,
    ) -> Result<Shared> {
        let locked = self.cache.load_at_once(file, guard).await?;
        self.rest_on(self.cache.needed_to_show(&locked).min(last_change(&locked)));
        Ok(locked)
    }

    /// Loads `file` for a writer that has its lock. It may have a prepared link.
    pub async fn load_exclusive(&self, file: FileId, guard: Guard) -> Result<Exclusive> {
        assert_eq!(guard.mode(), Mode::Exclusive);
        self.load_shared(file, guard).await.map(Exclusive::new)
    }

    /// Like [`Self::load_exclusive`], for a writer that says by [`Self::rest_on`] what it has read.
    pub async fn load_unread(&self, file: FileId, guard: Guard) -> Result<Exclusive> {
        assert_eq!(guard.mode(), Mode::Exclusive);
        self.load_part(file, guard, |_| Lsn::default()).await.map(Exclusive::new)
    }

    /// Holds the outcome back until the transaction `lsn` is durable as well.
    pub fn rest_on(&self, lsn: Lsn) {
        self.rests_on.update(|last| last.max(lsn));
    }
}

impl InodeCache {
    /// Runs `work`, and returns its outcome once all that it has seen is durable. That includes an error, which
    /// can tell as much about a directory as an answer does.
    pub(crate) async fn provisionally<T>(
        &self,
        work: impl AsyncFnOnce(&Provisional<'_>) -> Result<T>,
    ) -> Result<T> {
        let provisional = Provisional { cache: self, rests_on: Cell::default() };
        let outcome = work(&provisional).await;
        self.await_durable(provisional.rests_on.get()).await?;
        outcome
    }

    /// The last transaction that must be durable before `inode` is shown.
    ///
    /// Jobs outlive a node that rejoins, and nearly all walk through directories that their neighbours are changing. So there
    /// a directory's own changes count too.
    pub(crate) fn needed_to_show(&self, inode: &Inode) -> Lsn {
        let has_survivors = inode.id.is_directory() && self.orphans.spared.rejoins.get();
        inode.rests_on.get().max(if has_survivors { inode.last_change.get() } else { Lsn::default() })
    }

    /// The last transaction for which a reader of a file waits, with that locked. Those of a directory do not keep it locked.
    pub(super) fn needed_to_read(&self, inode: &Inode) -> Lsn {
        let waits = self.shows_only_durable.get() && !inode.id.is_directory();
        if waits { inode.last_essential.get() } else { Lsn::default() }
    }

    pub(super) async fn await_durable(&self, lsn: Lsn) -> Result<()> {
        if !self.journal.is_durable(lsn) {
            env::reached("an answer waited for a change to be durable");
            Box::pin(self.journal.durable(lsn)).await?;
        }
        Ok(())
    }
}
