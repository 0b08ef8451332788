//! Orphans that nobody has open, but that a successor may be about to open again.
//!
//! If a fenced node rejoins, its programs still have its files open, some of them without a name. The lock table keeps its
//! pins, but can lose them with its keepers. So for a while no orphan is freed that the node can have heard of. A shortage
//! ends that for the files of which there is no pin. The others go only as a last resort, and a full quota or thin disk never
//! gets those that were seen open.
//! A file that is freed too soon fails its programs, loudly. The trash cannot be had back either, so while the spared files have
//! the space that is lacking, calls wait and the trash stays.

use std::cell::{Cell, RefCell};
use std::rc::Rc;
use std::time::Duration;

use allmend_cluster::{Member, Standing, View};
use allmend_env::{Instant, now, reached, sleep, spawn};
use allmend_format::ledger::Entry;
use allmend_format::{Feature, FileId, NodeId, Traits};
use allmend_locks::{Guard, REJOINING_TIME};
use rustc_hash::{FxHashMap, FxHashSet};

use super::groups::Busy;
use super::{Allocator, Prize};
use crate::{Lock, Result};

/// How long after a death the calls that starve for space leave a successor to open its files again.
const REOPENING_TIME: Duration = Duration::from_secs(5);

/// How long a shortage must go on asking for a pinned file, and the longest pause that counts as going on.
#[derive(Clone, Copy)]
struct Insistence {
    lasting: Duration,
    pause_max: Duration,
}

/// A call at a quota's limit asks many times a second. A thin disk asks at each sweep, and counts as full for some time after.
const OF_QUOTA: Insistence =
    Insistence { lasting: Duration::from_millis(500), pause_max: Duration::from_millis(1500) };
const OF_DISK: Insistence = Insistence { lasting: Duration::from_secs(6), pause_max: Duration::from_secs(6) };

/// A volume is still short if so many rounds have found that since the other files were freed, and how often a task looks.
const SHORT_ROUNDS: u64 = 2;
const LOOK_EVERY: Duration = Duration::from_millis(10);

/// How often a shortage that waits for the spared files adds them up.
const ADD_UP_EVERY: Duration = Duration::from_millis(100);

#[derive(Default)]
pub(crate) struct Spared {
    /// Whether this node rejoins. Where the view cannot say who does, all are taken to be like this one.
    pub rejoins: Cell<bool>,
    /// Set while the files that this mount's programs have open are passing from one process to the next.
    pub is_in_transit: Cell<bool>,
    /// Whether this node has inherited from one that left in order, and knows of no death.
    follows_calm_upgrade: Cell<bool>,
    /// The view that `deaths` is up to date with.
    view: RefCell<Rc<View>>,
    /// The nodes that may come back, and when this one learned of each one's end.
    deaths: RefCell<Vec<(NodeId, Instant)>>,
    /// When each file was first found closed. Later deaths do not count for it, so none is spared for ever.
    /// `None` once a shortage has asked for it.
    closed_at: RefCell<FxHashMap<FileId, Option<Instant>>>,
    /// How many blocks each had when it was last spared, until it is freed, is found open or cannot be freed.
    blocks: RefCell<FxHashMap<FileId, u64>>,
    were_open: RefCell<FxHashSet<FileId>>,
    /// Those that a shortage has asked for, unless a dead node turns out to have had them.
    wanted: RefCell<FxHashSet<FileId>>,
    /// Those that one had. To the keepers a cached lock is as good as a pin, so they may be many.
    were_pinned: RefCell<FxHashSet<FileId>>,
    /// Since when a shortage has been asking for some of those, and when it last did.
    asked: RefCell<FxHashMap<FileId, (Instant, Instant)>>,
}

/// Which spared files a shortage asks for.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Sacrifice {
    /// Those that no dead node had.
    Unpinned,
    /// Of those that one had, all but so many: those that were found closed first.
    PinnedBeyond(usize),
    All,
}

impl Spared {
    /// Notes that `file` is open, or comes from a ledger whose last owner may have had it so.
    pub(super) fn note_open(&self, file: FileId) {
        self.closed_at.borrow_mut().remove(&file);
        self.were_open.borrow_mut().insert(file);
    }

    pub(super) fn forget(&self, file: FileId) {
        self.closed_at.borrow_mut().remove(&file);
        self.asked.borrow_mut().remove(&file);
        [&self.were_open, &self.wanted, &self.were_pinned]
            .iter()
            .for_each(|all| _ = all.borrow_mut().remove(&file));
    }

    /// Whether there is any sign that a dead node had `file` open.
    pub(super) fn may_be_missed(&self, file: FileId) -> bool {
        self.were_open.borrow().contains(&file) || self.were_pinned.borrow().contains(&file)
    }

    /// Whether `file` is being spared.
    pub(super) fn keeps(&self, file: FileId) -> bool {
        let Some(closed_at) = self.closed_at.borrow().get(&file).copied().flatten() else { return false };
        self.is_on()
            && (self.is_in_transit.get() || self.deaths.borrow().iter().any(|(_, seen)| *seen <= closed_at))
    }

    pub(crate) fn note_blocks(&self, file: FileId, blocks: u64) {
        self.blocks.borrow_mut().insert(file, blocks);
    }

    pub(super) fn forget_blocks(&self, file: FileId) {
        self.blocks.borrow_mut().remove(&file);
    }

    pub(super) fn blocks(&self) -> u64 {
        self.blocks.borrow().values().sum()
    }

    /// Whether `file` has been spared, and [`Self::yield_to_quota`] would end that.
    pub(crate) fn would_yield(&self, file: FileId) -> bool {
        self.may_yield(file) && matches!(self.closed_at.borrow().get(&file), Some(Some(_)))
    }

    /// Stops sparing `files`, whose quota is running out. Returns those that must be asked for again: a node that has died
    /// may have had them open, and the others may be enough.
    pub(super) fn yield_to_quota(&self, files: &[FileId]) -> FxHashSet<FileId> {
        let (pinned, others): (Vec<_>, Vec<_>) =
            files.iter().partition(|it| self.would_yield(**it) && self.were_pinned.borrow().contains(*it));
        self.wanted.borrow_mut().extend(others.iter().filter(|it| self.may_yield(**it)));
        if !others.is_empty() {
            pinned.iter().for_each(|file| _ = self.asked.borrow_mut().remove(file));
        }
        pinned.into_iter().filter(|file| !self.gives_in(*file, OF_QUOTA)).collect()
    }

    /// Notes that a shortage asks for the pinned `file`, and stops sparing it if that has insisted.
    fn gives_in(&self, file: FileId, insistence: Insistence) -> bool {
        let mut asked = self.asked.borrow_mut();
        let earlier = asked.get(&file).filter(|(_, last)| last.elapsed() <= insistence.pause_max);
        let since = earlier.map_or(now(), |(since, _)| *since);
        asked.insert(file, (since, now()));
        let gives_in = since.elapsed() >= insistence.lasting && self.reopened_by() <= now();
        if gives_in {
            self.closed_at.borrow_mut().insert(file, None);
        }
        gives_in
    }

    /// By when prompt successors of all the dead have their files open again.
    fn reopened_by(&self) -> Instant {
        self.deaths.borrow().last().map_or(now(), |(_, seen)| *seen) + REOPENING_TIME
    }

    fn may_yield(&self, file: FileId) -> bool {
        // If a death is only presumed, the lock table decides.
        let may_ask = self.follows_calm_upgrade.get() && !self.were_pinned.borrow().contains(&file);
        self.is_on() && !self.is_in_transit.get() && (may_ask || !self.were_open.borrow().contains(&file))
    }

    /// This node, which is `me`, has not seen who else was fenced lately. So it counts a death, from now on.
    pub(crate) fn end_transit(&self, me: NodeId) {
        if self.is_in_transit.take() {
            self.note_death(me);
            // That is no later death for the files that were found closed meanwhile.
            self.closed_at.borrow_mut().retain(|_, at| at.is_none());
        }
    }

    /// The same after an upgrade.
    pub(crate) fn end_upgrade(&self, me: NodeId, has_missed_no_death: bool) {
        let is_calm = self.deaths.borrow().is_empty();
        self.end_transit(me);
        self.follows_calm_upgrade.set(is_calm);
        if has_missed_no_death {
            self.deaths.borrow_mut().clear();
        }
    }

    pub(crate) fn note_death(&self, node: NodeId) {
        self.follows_calm_upgrade.set(false);
        self.deaths.borrow_mut().push((node, now()));
    }

    fn is_on(&self) -> bool {
        self.deaths.borrow_mut().retain(|(_, seen)| seen.elapsed() < REJOINING_TIME);
        self.is_in_transit.get() || !self.deaths.borrow().is_empty()
    }
}

impl Allocator {
    /// Whether `file`, which is locked by `guard` and has just been found closed everywhere, must stay for now.
    pub(crate) async fn is_spared(&self, file: FileId, guard: &Guard) -> Result<bool> {
        let spared = &self.orphans.spared;
        let is_wanted_by_disk = self.is_room_wanted()
            && !spared.is_in_transit.get()
            && !spared.were_open.borrow().contains(&file);
        if !self.may_be_reopened(file) {
            return Ok(false);
        } else if is_wanted_by_disk && spared.were_pinned.borrow().contains(&file) {
            return Ok(!spared.gives_in(file, OF_DISK));
        } else if !spared.wanted.borrow_mut().remove(&file) && !is_wanted_by_disk {
            return Ok(true);
        }
        // Whoever has made a file holds its lock without a row.
        let was_pinned = spared
            .deaths
            .borrow()
            .iter()
            .any(|(node, _)| file.creator() == Some(*node) && *node != self.cluster.me())
            || self.cluster.has_feature(Feature::StatedLeases)
                && !Box::pin(self.locks.lingering_pinners(guard)).await?.is_empty();
        match was_pinned {
            true => _ = spared.were_pinned.borrow_mut().insert(file),
            false => _ = spared.closed_at.borrow_mut().insert(file, None),
        }
        Ok(was_pinned)
    }

    /// The other members, unless a node that has died may come back.
    pub(crate) fn others_if_calm(&self) -> Option<Vec<NodeId>> {
        self.notice_deaths();
        let (view, deaths) = (self.cluster.view(), self.orphans.spared.deaths.borrow());
        let others = view.members.iter().filter(|it| it.node != self.cluster.me());
        let is_calm = deaths.iter().all(|(_, seen)| seen.elapsed() >= REJOINING_TIME)
            && others.clone().all(|it| it.standing != Standing::Expired);
        is_calm.then(|| others.map(|it| it.node).collect())
    }

    /// Whether a node that may yet get a successor can have heard of `file`.
    fn may_interest_a_successor(&self, file: FileId) -> bool {
        // Its lock, or the answer that it is closed, has brought along the view in which that node ended.
        self.notice_deaths();
        let spared = &self.orphans.spared;
        spared.is_on() && (!self.locks.is_unheard_of(Lock::File(file).key()) || spared.is_in_transit.get())
    }

    fn may_be_reopened(&self, file: FileId) -> bool {
        let spared = &self.orphans.spared;
        if !self.may_interest_a_successor(file) {
            return false;
        }
        spared.closed_at.borrow_mut().entry(file).or_insert(Some(now()));
        spared.keeps(file)
    }

    /// Stops sparing `which` of the orphans that are listed now. False if none was being spared.
    pub(super) fn sacrifice(&self, which: Sacrifice) -> bool {
        self.notice_deaths();
        let spared = &self.orphans.spared;
        if !spared.is_on() {
            return false;
        }
        reached("a shortage took files that were spared for a successor");
        let orphan = |entry| if let Entry::Orphan(file) = entry { Some(file) } else { None };
        let mut files = Vec::from_iter(self.ledger.borrow().entries().filter_map(orphan));
        match which {
            Sacrifice::Unpinned => {
                spared.wanted.borrow_mut().extend(files.drain(..).filter(|it| !spared.may_be_missed(*it)));
            }
            Sacrifice::PinnedBeyond(kept) => {
                let (mut pinned, open) = (spared.were_pinned.borrow_mut(), spared.were_open.borrow());
                files.retain(|file| pinned.contains(file) && !open.contains(file));
                files.sort_by_cached_key(|file| spared.closed_at.borrow().get(file).copied());
                files.drain(..kept.min(files.len()));
                files.iter().for_each(|file| _ = pinned.remove(file));
            }
            Sacrifice::All => {}
        }
        spared.closed_at.borrow_mut().extend(files.into_iter().map(|file| (file, None)));
        true
    }

    /// For a round that has found too little. A file that a job may have open goes only when the trash has gone, and when its
    /// successor has had some time. No call is refused meanwhile, unless the trash may give way to it.
    pub(super) fn sacrifice_for_space(&self) {
        if !self.sacrifice(Sacrifice::Unpinned) || self.ledger.borrow().orphans() == 0 {
            return;
        }
        let allocator = self.strong();
        self.leave_to_task(self.superblock.root(), Prize::Spared, async move {
            if allocator.needs_last_resort().await && allocator.sacrifice(Sacrifice::All) {
                allocator.free_all().await;
            }
        });
    }

    async fn free_all(&self) {
        self.sweep_all(Busy::Skip).await;
        self.outlast_all_freeing().await;
    }

    async fn needs_last_resort(&self) -> bool {
        let is_trash_empty = async || match self.files() {
            Ok(files) => files.is_trash_empty().await,
            Err(_) => false,
        };
        let is_short = || now() < self.pool.scarce_until.get() && self.is_trading();
        if !is_trash_empty().await {
            // Only then is it known what is spared.
            self.free_all().await;
            while is_short() && self.orphans.spared.blocks() >= self.blocks_kept_from_trash() {
                reached("the trash stayed while deleted files were spared");
                sleep(ADD_UP_EVERY).await;
            }
            return false;
        }
        let (due, first_round) = (self.orphans.spared.reopened_by(), self.lock_waits.round());
        let stays_short = async |rounds_from| loop {
            if !is_short() {
                return false;
            } else if now() >= due && self.lock_waits.round() >= rounds_from + SHORT_ROUNDS {
                return true;
            }
            sleep(LOOK_EVERY).await;
        };
        if !stays_short(first_round).await {
            return false;
        }
        // Those rounds have left some of the other files to tasks.
        self.outlast_all_freeing().await;
        stays_short(self.lock_waits.round()).await && is_trash_empty().await
    }

    async fn outlast_all_freeing(&self) {
        for file in self.lock_waits.awaited(Prize::Orphan) {
            self.outlast_freeing(file).await;
        }
    }

    /// Times each death from when it happens. Runs for as long as the node does.
    pub(crate) async fn follow_deaths(self: Rc<Self>) {
        let mut views = self.cluster.views();
        loop {
            self.notice_deaths();
            if views.changed().await.is_err() {
                return;
            }
        }
    }

    fn notice_deaths(&self) {
        let (spared, view) = (&self.orphans.spared, self.cluster.view());
        let before = spared.view.replace(view.clone());
        if before.number == view.number {
            return;
        }
        for &Member { node, standing, traits } in before.changed_in(&view) {
            // One that has joined before the volume had racks has stated nothing.
            let may_rejoin = traits.rejoins() || traits == Traits::default() && spared.rejoins.get();
            if !may_rejoin || standing == Standing::Expired {
                continue;
            }
            match view.standing(node) {
                Some(Standing::Expired) => spared.note_death(node),
                None if standing != Standing::Leaving => {
                    // The views that would tell a recovery from a leave were skipped.
                    spared.note_death(node);
                    let allocator = self.strong();
                    spawn(async move {
                        if allocator.cluster.has_left(node).await {
                            allocator.orphans.spared.deaths.borrow_mut().retain(|(dead, _)| *dead != node);
                        }
                    });
                }
                _ => {}
            }
        }
    }
}
