//! The sums of blocks that are written back.
//!
//! An overwrite may be torn, so it first *lifts* its blocks' sums out of the tree and waits for that commit. To spare the
//! next overwrite that wait, the new sums are *held* on the inode, where reads find them. They are *settled*, which puts
//! them back in the tree, at a `close`, before the lock goes or the file is cut, and when it falls idle. A crash leaves them unknown.

use std::ops::Range;
use std::rc::Rc;
use std::time::Duration;

use allmend_env::{self as env, Bug, failpoint, planted, reached};
use allmend_format::sums::Sums;
use allmend_format::{Feature, FileId};
use futures::future::join_all;

use crate::inode::tree::Tree;
use crate::inode::txn::Edit;
use crate::inode::{Exclusive, HeldSums, Shared};
use crate::space::Reservation;
use crate::{Fs, Result};

/// How long a file's sums stay held after its last write-back.
const IDLE_MAX: Duration = Duration::from_secs(2);

/// How many items a file may hold. They take 2 MiB, and a handoff has to settle them.
const HELD_ITEMS_MAX: usize = 2048;

impl Fs {
    /// The sums that `blocks` must have.
    pub(in crate::data) async fn expected_sums(&self, locked: &Shared, blocks: Range<u64>) -> Result<Sums> {
        if blocks.is_empty() {
            return Ok(Sums::unknown(blocks));
        }
        let mut sums = Tree::of(self, locked).sums(blocks.clone()).await?;
        if let Some(held) = &*locked.held_sums.borrow() {
            held.items.range(Sums::keys(&blocks)).for_each(|(_, held)| sums.learn(held));
        }
        Ok(sums)
    }

    /// Makes the sums unknown of the `overwritten` blocks, which are in order. The file's next data waits until that is durable.
    /// If it takes a commit, that also lifts those of the next `ahead` blocks, which stay known.
    pub(in crate::data) async fn lift_sums(
        &self,
        locked: &Exclusive,
        overwritten: &[Range<u64>],
        ahead: u64,
    ) -> Result<()> {
        let Some(end) = overwritten.last().map(|last| last.end) else { return Ok(()) };
        let space = Reservation::empty(&self.pool);
        let begin = || Edit::new(self, locked, &space).owed();
        let (mut edit, mut is_needed) = (begin(), false);
        let (next, nothing) = ((ahead > 0).then_some(end..end + ahead), 0..0);
        let stretches =
            overwritten.iter().map(|blocks| (blocks, blocks)).chain(next.iter().map(|it| (it, &nothing)));
        for (blocks, doomed) in stretches {
            if doomed.is_empty() && !is_needed {
                break;
            }
            for key in Sums::keys(blocks) {
                if ahead > 0 {
                    edit.tree.read_ahead_on_miss(key).await?;
                }
                // After two overwrites in one item more are likely, so the second lifts all of it.
                let is_held =
                    locked.held_sums.borrow().as_ref().is_some_and(|it| it.items.contains_key(&key));
                let lifted = if is_held { Sums::blocks_under(key) } else { blocks.clone() };
                if let Some(mut stored) =
                    edit.tree.sums_under(key).await?.filter(|it| it.knows_any(blocks.clone()))
                {
                    if edit.is_full() {
                        self.commit([edit]).await?;
                        edit = begin();
                    }
                    self.hold(locked, key, &stored);
                    stored.forget(lifted);
                    edit.rewrite(key, key, &stored.encode()).await?;
                    is_needed = true;
                }
                if let Some(held) =
                    locked.held_sums.borrow_mut().as_mut().and_then(|it| it.items.get_mut(&key))
                {
                    held.forget(doomed.clone());
                }
            }
        }
        if is_needed {
            reached("checksums were lifted for an overwrite");
            self.commit([edit]).await?;
            failpoint("fs.sums.lifted").await;
        }
        // A sum that was unknown already may not be so durably.
        if self.cluster.features().is_announced(Feature::Checksums) && !planted(Bug::OverwriteBeforeLift) {
            locked.shortened.set(Some(locked.last_change.get()));
        }
        Ok(())
    }

    /// Keeps the `stored` sums under `key` in memory.
    fn hold(&self, locked: &Exclusive, key: u64, stored: &Sums) {
        // Some may belong to blocks that the hole has freed.
        if locked.fields().unfinished_hole().is_some() {
            return;
        }
        let mut held = locked.held_sums.borrow_mut();
        let held = held.get_or_insert_with(|| self.start_holding(locked.id));
        held.items.entry(key).or_insert_with(|| Sums::unknown(Sums::blocks_under(key))).learn(stored);
        held.last_used.set(env::now());
    }

    fn start_holding(&self, file: FileId) -> Box<HeldSums> {
        let held = Box::<HeldSums>::default();
        let (fs, last_used) = (self.this.clone(), Rc::downgrade(&held.last_used));
        env::spawn(async move {
            let mut due = env::now() + IDLE_MAX;
            while env::now() < due {
                env::sleep_until(due).await;
                let Some(last_used) = last_used.upgrade() else { return };
                due = last_used.get() + IDLE_MAX;
            }
            if let Some(fs) = fs.upgrade() {
                fs.settle_sums_durably(file).await;
            }
        });
        held
    }

    /// Commits `edit`, which ends a write-back, and sees to the `sums` of what that has written. They are in order.
    pub(in crate::data) async fn commit_with_sums<'a>(
        &'a self,
        mut edit: Edit<'a>,
        locked: &'a Exclusive,
        sums: &[Sums],
    ) -> Result<allmend_journal::Lsn> {
        let (mut held, space) = (locked.held_sums.take(), edit.space);
        let mut items: Vec<(u64, Sums)> = Vec::new();
        for (key, sums) in sums.iter().flat_map(|sums| Sums::keys(&sums.blocks()).map(move |key| (key, sums)))
        {
            held.iter_mut().filter_map(|it| it.items.get_mut(&key)).for_each(|held| held.set(sums));
            match items.last_mut().filter(|(last, _)| *last == key) {
                Some((_, item)) => item.set(sums),
                None => items.push((key, sums.over(Sums::blocks_under(key)))),
            }
        }
        for (key, item) in items {
            // A stream has passed through, and will hardly come back.
            if let Some(held) = held.as_mut().filter(|_| item.knows_all()) {
                held.items.remove(&key);
            }
            if held.as_ref().is_none_or(|held| !held.items.contains_key(&key))
                && item.knows_any(item.blocks())
            {
                if edit.is_full() {
                    self.commit([edit]).await?;
                    edit = Edit::new(self, locked, space).owed();
                }
                edit.add_sums(&item).await?;
            }
        }
        let lsn = self.commit([edit]).await?;
        if let Some(held) = held.filter(|held| !held.items.is_empty()) {
            held.last_used.set(env::now());
            let is_full = held.items.len() > HELD_ITEMS_MAX;
            locked.held_sums.replace(Some(held));
            if is_full {
                Box::pin(self.settle_sums(locked)).await;
            }
        }
        Ok(lsn)
    }

    /// Puts the file's held sums into its tree. If that fails, they are unknown.
    pub(crate) async fn settle_sums(&self, locked: &Exclusive) {
        let Some(items) = locked.held_sums.borrow().as_ref().map(|held| held.items.clone()) else { return };
        let settle = async {
            let space = Reservation::empty(&self.pool);
            let mut edit = Edit::new(self, locked, &space).owed();
            for item in items.values() {
                if edit.is_full() {
                    self.commit([edit]).await?;
                    edit = Edit::new(self, locked, &space).owed();
                }
                edit.add_sums(item).await?;
            }
            failpoint("fs.sums.before_settling").await;
            self.commit([edit]).await
        };
        // Whatever has failed has been logged, and no byte depends on this.
        _ = Box::pin(settle).await;
        // Not before, since they make readers wait at the gate during a handoff.
        locked.held_sums.take();
    }

    /// The same, if `file` holds any. Only then is it locked, and returned.
    pub(crate) async fn settle_sums_of(&self, file: FileId) -> Option<Exclusive> {
        self.inodes.borrow().get(&file).filter(|inode| inode.holds_sums())?;
        let locked = Box::pin(self.exclusive(file)).await.ok()?;
        self.settle_sums(&locked).await;
        Some(locked)
    }

    /// The same, with the file locked until that is durable. So no job comes to depend on a change that it never made.
    pub(crate) async fn settle_sums_durably(&self, file: FileId) {
        if let Some(locked) = self.settle_sums_of(file).await {
            _ = self.journal.durable(locked.last_change.get()).await;
        }
    }

    /// Settles the sums of every file.
    pub(crate) async fn settle_all_sums(&self) {
        let files =
            self.inodes.borrow().values().filter(|it| it.holds_sums()).map(|it| it.id).collect::<Vec<_>>();
        join_all(files.into_iter().map(|file| self.settle_sums_durably(file))).await;
    }
}
