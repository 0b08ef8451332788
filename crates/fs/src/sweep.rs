//! What files do for the allocator: above all, the transactions that work off an orphan (see `space/orphan.rs`).

use allmend_env::{self as env, failpoint};
use allmend_format::FileId;
use allmend_format::inode::Flag;
use allmend_locks::Guard;
use futures::future::LocalBoxFuture;

use crate::held::Answers;
use crate::inode::Exclusive;
use crate::inode::txn::{Edit, Fate};
use crate::space::{self, Outcome, Prepared, Reprieve, Reservation, is_stalled};
use crate::{Fs, Lock, Result};

impl space::Files for Fs {
    fn is_open(&self, file: FileId) -> bool {
        self.is_open_or_in_trust(file)
    }

    fn unplaced_blocks(&self) -> u64 {
        self.buffered.new_blocks.get()
    }

    fn empty_buffers(&self) -> LocalBoxFuture<'_, ()> {
        Box::pin(self.write_back_for_round())
    }

    fn give_up_trash(&self, blocks: Option<u64>) -> LocalBoxFuture<'_, Result<bool>> {
        Box::pin(self.call_in_trash(blocks))
    }

    fn is_trash_empty(&self) -> LocalBoxFuture<'_, bool> {
        Box::pin(self.finds_trash_empty())
    }

    fn has_read_quotas(&self) -> LocalBoxFuture<'_, bool> {
        Box::pin(async { self.read_quotas().await.is_ok_and(|table| table.version != 0) })
    }

    fn ask_ahead(&self, orphans: Vec<FileId>) -> LocalBoxFuture<'_, Option<Answers>> {
        Box::pin(self.ask_ahead_of_sweep(orphans))
    }

    fn prepare_sweep(&self, orphans: Vec<FileId>, answers: Option<Answers>) -> LocalBoxFuture<'_, Prepared> {
        Box::pin(async move {
            let put_off = self.find_holders(orphans, answers).await;
            Prepared { put_off, pause_until: self.held.pause_until.get() }
        })
    }

    fn try_lock(&self, file: FileId) -> Option<Guard> {
        self.lock_at_once(file)
    }

    fn work_off(&self, file: FileId, guard: Guard) -> LocalBoxFuture<'_, Result<Outcome>> {
        Box::pin(async move { self.work_off_step(&self.load_orphan(file, guard).await?).await })
    }
}

impl Fs {
    /// For a `file` that is about to lose a name, and that the kernel may be using without having opened it.
    pub fn reprieve(&self, file: FileId) -> Reprieve {
        self.orphans.reprieves.grant(file)
    }

    /// Says that this node's kernel has forgotten `file`. If that has no name, and no other node has ever asked for it, nobody
    /// is left to use its grace. Freed before the next checkpoint, it costs neither a write of its inode nor a tombstone.
    pub fn note_forgotten(&self, file: FileId) {
        self.orphans.reprieves.end_all(file);
        if self.journal.never_home(file.block()) && !self.may_be_known_elsewhere(file) {
            self.orphans.end_grace(file);
        }
        // The sweep may have found it in use, if only by a removal that was slow to return. A quota must not go by that.
        let fields = self.inodes.borrow().get(&file).map(|inode| inode.fields());
        if let Some(fields) = fields.filter(|fields| fields.links == 0 && self.ledger.borrow().lists(file)) {
            self.quotas.expect_freeing(file, &fields);
        }
    }

    /// Trims the file, unlists it or deletes it, as far as one transaction goes.
    async fn work_off_step(&self, locked: &Exclusive) -> Result<Outcome> {
        self.resolve_by_looking(locked).await?;
        let (file, fields) = (locked.id, locked.fields());
        if self.orphans.leftovers.examine(file) {
            self.quotas.expect_freeing(file, &fields);
        }
        let space = Reservation::empty(&self.pool);
        let mut edit = Edit::new(self, locked, &space);
        edit.is_owed = self.ledger.borrow().is_overfull();
        let (mut access, mut last) = (None, None);
        if fields.has(Flag::Trimming) {
            edit.finish_trimming(locked).await?;
        } else if let Some(bytes) = fields.unfinished_hole()
            && (fields.links != 0
                || fields.is_kept()
                || self.held.contains(file)
                || self.is_open_anywhere(locked).await?)
        {
            self.finish_hole(&mut edit, locked, bytes).await?;
        } else if fields.has(Flag::Noted) {
            if !self.has_no_room_for_trash() {
                self.have_filed(file);
                return Ok(Outcome::Unfiled);
            }
            env::reached("a full volume kept a file out of the trash");
            edit.take_note().await?;
        } else if fields.links != 0 || fields.has(Flag::Trashed) {
            // Nothing of the file changes, so a job that looks at it meanwhile has nothing to lose.
            (edit.fate, edit.is_implied) = (Fate::Unlisted, true);
        } else if self.is_open_anywhere(locked).await? {
            env::reached("an orphan was still open");
            self.orphans.note_nameless(file);
            // To ask a silent node would hold up the sweep.
            let is_sure = self.is_open_or_in_trust(file)
                || !is_stalled(&self.cluster.view()) && self.seems_open(file).await?;
            return Ok(if is_sure { Outcome::InUse } else { Outcome::InDoubt });
        } else if !fields.has(Flag::Deleting) && self.held.contains(file) {
            return Ok(Outcome::InUse);
        } else if !fields.has(Flag::Deleting) && self.may_be_wanted_elsewhere(locked).await? {
            // An earlier look may have found it open.
            if self.orphans.would_yield_to_quota(file) || self.orphans.is_spared_unseen(file) {
                self.quotas.expect_freeing(file, &fields);
            }
            return Ok(Outcome::InDoubt);
        } else if !fields.has(Flag::Deleting) && self.orphans.reprieves.cover(file) {
            return Ok(Outcome::Reprieved);
        } else if fields.is_kept() && locked.has_unwritten() {
            // A failure is counted in the inode.
            _ = self.write_back(locked).await;
            return Ok(Outcome::Progress);
        } else {
            if fields.has(Flag::Described) {
                let Some(guard) = self.try_end_access(file).await? else { return Ok(Outcome::InUse) };
                access = Some(guard);
            }
            self.outlast_early_writes(locked).await;
            last = (!fields.has(Flag::Deleting)).then(|| self.last_fields(locked));
            edit.fields().set(Flag::Deleting, true);
            if fields.is_kept() {
                edit.leave_in_trash();
                locked.contents.take();
            } else if edit.empty().await? {
                edit.fate = Fate::Deleted;
            }
        }
        let (fate, is_deleting) = (edit.fate, edit.fields().has(Flag::Deleting));
        failpoint("fs.orphan.before_commit").await;
        self.commit([edit]).await?;
        last.inspect(|last| self.freed.remember(file, last));
        if is_deleting {
            self.take_buffer(locked);
        }
        if fate == Fate::Deleted {
            self.locks.forget(Lock::File(file).key());
            access.inspect(|access| self.locks.forget(access.key()));
        }
        failpoint("fs.orphan.after_commit").await;
        Ok(Outcome::Progress)
    }

    /// Turns back a call of user `uid` that would take the last name of `file`, if that is open and he may have
    /// too many such orphans. If it is not open, it gets no grace: an open during that would take him past his limit.
    pub(crate) async fn expect_room_for_orphan(&self, file: &Exclusive, uid: u32) -> Result<()> {
        let Err(crowded) = self.expect_room_for_open_orphan(uid) else { return Ok(()) };
        if Box::pin(self.is_open_anywhere(file)).await? {
            return Err(crowded);
        }
        // A directory that had an owner may still have to show its receipts.
        file.ends_with_name.set(!file.id.is_directory());
        Ok(())
    }

    /// Whether `file`, which no node has open, must stay for one that cannot speak for itself now.
    async fn may_be_wanted_elsewhere(&self, file: &Exclusive) -> Result<bool> {
        if self.is_spared(file.id, file.guard()).await? {
            env::reached("an orphan was spared for a successor");
            // One that is on its way into the trash will free nothing.
            if !file.fields().is_kept() {
                self.orphans.spared.note_blocks(file.id, file.fields().blocks.get());
            }
            return Ok(true);
        }
        Ok(self.orphans.unanswered.keeps(file.id) && !self.is_room_wanted())
    }

    async fn is_open_anywhere(&self, file: &Exclusive) -> Result<bool> {
        Ok(self.is_open_or_in_trust(file.id) || self.locks.pinned_elsewhere(file.guard()).await?)
    }
}
