//! Freeing the blocks that no snapshot has any more.
//!
//! A deadlist says of each of its blocks from which epoch until which a file had it. If no snapshot lies between the two, none
//! ever will, and the block is freed. One transaction does that for one item, so a crash leaves nothing half done. It needs no
//! space. A node prunes its own deadlist, and the first member those of the empty slots.

use std::ops::ControlFlow;
use std::rc::Rc;
use std::time::Duration;

use allmend_env::{self as env, Bug, failpoint, planted, reached};
use allmend_format::snapshot::{DEATHS, Dead, DeadKind, Death, Item};
use allmend_format::{Block, BlockAddr, Damage, Feature, FileId};
use allmend_locks::Mode;
use futures::{StreamExt, stream};

use super::reading::Newest;
use crate::inode::tree::Tree;
use crate::inode::txn::Edit;
use crate::silent::restart_if_void;
use crate::space::Reservation;
use crate::{Error, Fs, Lock, Result};

/// How many items are read at a time. The node's own changes wait for the deadlist meanwhile.
const BATCH_ITEMS: usize = 256;
/// How many extents one transaction frees. Each may change three pages of the ledger.
const EXTENTS_MAX: usize = 24;
/// How many files are worked on side by side.
const WIDTH: usize = 16;
/// How long after a failure all is tried again.
const RETRY: Duration = Duration::from_secs(5);

impl Fs {
    /// Prunes after each deletion, and after each departure, since that node may have left work. Runs for as long as this one does.
    pub(crate) async fn tend_snapshots(self: Rc<Self>) {
        let mut views = self.cluster.views();
        loop {
            let view = self.cluster.view();
            if self.superblock.features.is_announced(Feature::Snapshots) {
                match self.tend_snapshots_once().await {
                    Ok(()) => {}
                    Err(Error::Stopped) => return,
                    Err(error) => {
                        tracing::warn!("cannot free the space of deleted snapshots yet: {error}");
                        env::sleep(RETRY).await;
                        continue;
                    }
                }
            }
            let was_first = view.active().next();
            let mut last = view;
            let matters = |later: &Rc<allmend_cluster::View>| {
                let has_lost_one =
                    std::mem::replace(&mut last, later.clone()).gone_in(later).next().is_some();
                has_lost_one || later.active().next() != was_first
            };
            tokio::select! {
                biased;
                () = self.history.may_prune.notified() => {}
                seen = views.wait_for(matters) => if seen.is_err() { return },
            }
        }
    }

    async fn tend_snapshots_once(&self) -> Result<()> {
        let catalogue = {
            let _turn = self.background_turn().ok_or(Error::Stopped)?;
            self.catalogue().await?
        };
        let (view, me) = (self.cluster.view(), self.cluster.me());
        let is_first = self.first_member() == Some(me);
        let mut outcome = if is_first { self.end_unfinished_snapshot(&catalogue).await } else { Ok(()) };
        for (slot, deadlist) in &catalogue.deadlists {
            let is_empty = || view.members.iter().all(|member| member.node.slot != *slot);
            if self.history.deadlist.get() == Some(*deadlist) || is_first && is_empty() {
                outcome = outcome.and(self.prune(*deadlist).await);
            }
        }
        outcome
    }

    /// Goes once through `deadlist`. A file that fails holds up no other.
    async fn prune(&self, deadlist: FileId) -> Result<()> {
        let (mut from, mut outcome) = (*DEATHS.start(), Ok(()));
        loop {
            let _turn = self.background_turn().ok_or(Error::Stopped)?;
            let deaths = self.deaths(deadlist, from, BATCH_ITEMS).await?;
            let Some(last) = deaths.last() else { return outcome };
            from = last.key() + 1;
            let due =
                deaths.iter().filter(|death| death.dead.iter().any(|dead| self.is_unwanted(death, dead)));
            let pruned =
                stream::iter(due).map(|death| self.prune_item(deadlist, death)).buffer_unordered(WIDTH);
            outcome = pruned.fold(outcome, async |all, one| all.and(one)).await;
            env::yield_now().await;
        }
    }

    /// Up to `count` items of `deadlist`, `from` that key on.
    pub(super) async fn deaths(&self, deadlist: FileId, from: u64, count: usize) -> Result<Vec<Death>> {
        restart_if_void(async || {
            Tree::of(self, &self.read_history_file(deadlist).await?).deaths(from, count).await
        })
        .await
    }

    fn is_unwanted(&self, death: &Death, dead: &Dead) -> bool {
        let span = death.span(dead);
        let first = if planted(Bug::PruneIgnoresBirth) { *span.end() } else { *span.start() };
        !self.history.may_have_snapshot(first..=*span.end())
    }

    async fn prune_item(&self, deadlist: FileId, death: &Death) -> Result<()> {
        while !self.with_space(async |space| self.prune_once(deadlist, death, space).await).await? {}
        Ok(())
    }

    /// Frees what no snapshot has of the item that was `seen`, as far as one transaction goes. True if that was all.
    async fn prune_once(&self, deadlist: FileId, seen: &Death, space: &Reservation) -> Result<bool> {
        // Metadata may be in the journal of whoever has its file's lock, and must leave that before it is used again.
        let (file, key) = (seen.file, seen.key());
        let mut unwanted =
            Vec::from_iter(seen.dead.iter().copied().filter(|dead| self.is_unwanted(seen, dead)));
        let newest = match unwanted.iter().any(|dead| dead.kind != DeadKind::Data) {
            true => Some(self.newest(file, Mode::Exclusive).await?),
            false => None,
        };
        let copy = unwanted.iter().find(|dead| dead.kind == DeadKind::Copy).map(|dead| dead.extent.start);
        let heir = match (&newest, copy) {
            (Some(newest), Some(copy)) => self.without_copy(newest.block(), copy).await?,
            _ => None,
        };

        let locked = self.lock_history_file(deadlist).await?;
        let mut edits = vec![Edit::new(self, &locked, space)];
        // Some of it may have been freed meanwhile, and the copy's block be a newer copy by now.
        let Some(mut death) = edits[0].tree.deaths(key, 1).await?.pop().filter(|it| it.key() == key) else {
            return Ok(true);
        };
        unwanted.retain(|dead| death.dead.contains(dead));
        let heir = heir.filter(|_| unwanted.iter().any(|dead| dead.kind == DeadKind::Copy));

        let is_all = unwanted.len() <= EXTENTS_MAX;
        unwanted.sort_by_key(|dead| dead.kind != DeadKind::Copy);
        unwanted.truncate(EXTENTS_MAX);
        death.dead.retain(|dead| !unwanted.contains(dead));
        match death.dead.is_empty() {
            true => edits[0].remove(key).await?,
            false => edits[0].replace_item(Item::Death(death)).await?,
        }
        unwanted.iter().for_each(|dead| edits[0].free_dead(*dead));
        match (heir, &newest) {
            (Some(heir), Some(Newest::Live(live))) if heir.addr() == file.block() => {
                edits.insert(0, Edit::new(self, live, space));
                edits[0].fields().set_previous(heir.inode().previous());
            }
            (Some(stub), _) if is_bare_stub(&stub) => edits[0].free_stub(file),
            (None, Some(Newest::Stub(stub, _))) if is_bare_stub(stub) => edits[0].free_stub(file),
            (Some(heir), _) => edits[0].rewrite_copy(heir),
            _ => {}
        }
        failpoint("fs.snapshot.before_pruning").await;
        self.commit(edits).await?;
        reached("a snapshot's blocks were freed");
        failpoint("fs.snapshot.after_pruning").await;
        if newest.is_some_and(|newest| !matches!(newest, Newest::Live(_))) {
            self.locks.forget(Lock::File(file).key());
        }
        Ok(is_all)
    }

    /// The member of the chain from `newest` that points to `copy`, as it must be without that. `None` if a repair has cut it off.
    async fn without_copy(&self, mut newest: Option<Block>, copy: BlockAddr) -> Result<Option<Block>> {
        while let Some(mut newer) = newest {
            // Nothing is found past a corrupt copy in any case. That must not keep a snapshot's space from coming back.
            newest = match self.previous_copy(&newer).await {
                Err(error) if error.is_corrupt() => None,
                older => older?,
            };
            if newer.inode().previous() == Some(copy) {
                newer.inode_mut().set_previous(newest.and_then(|copy| copy.inode().previous()));
                return Ok(Some(newer));
            }
        }
        Ok(None)
    }
}

fn is_bare_stub(block: &Block) -> bool {
    block.addr() == block.owner().as_file().block() && block.inode().previous().is_none()
}

impl Tree<'_> {
    /// Up to `count` items of this deadlist, `from` that key on.
    async fn deaths(&self, from: u64, count: usize) -> Result<Vec<Death>> {
        let mut deaths = Vec::new();
        let collect = |key, value: &[u8]| {
            let Item::Death(death) = Item::decode(key, value, &self.cache.superblock)? else {
                return Err(Damage::Malformed("it is no deadlist"));
            };
            deaths.push(death);
            Ok(if deaths.len() < count { ControlFlow::Continue(()) } else { ControlFlow::Break(()) })
        };
        self.read_ahead_on_miss(from).await?;
        self.scan(from..=*DEATHS.end(), collect).await?;
        Ok(deaths)
    }
}
