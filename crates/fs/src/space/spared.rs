//! Orphans that nobody has open, but that a successor may be about to open again.
//!
//! A fenced node's pins end with it. If it rejoins, its programs still have its files open, some of them without a name.
//! Nobody knows which, so for a while no orphan is freed that the node can have heard of. A shortage ends that early,
//! and last for the files that are known to have been open. A full quota ends it for all but those.
//! A file that is freed too soon fails its programs, loudly.

use std::cell::{Cell, RefCell};
use std::rc::Rc;
use std::time::Duration;

use allmend_cluster::{Member, Standing, View};
use allmend_env::{Instant, now, reached, spawn};
use allmend_format::ledger::Entry;
use allmend_format::{Feature, FileId, NodeId};
use rustc_hash::{FxHashMap, FxHashSet};

use super::Allocator;
use crate::Lock;

/// How long a fenced node has to come back for its files.
const SPARING_TIME: Duration = Duration::from_secs(60);

#[derive(Default)]
pub(crate) struct Spared {
    /// Whether this node rejoins. Where the view cannot say who does, all are taken to be like this one.
    pub rejoins: Cell<bool>,
    /// Set while the files that this mount's programs have open are passing from one process to the next.
    pub is_in_transit: Cell<bool>,
    /// The view that `deaths` is up to date with.
    view: RefCell<Rc<View>>,
    /// The nodes that may come back, and when this one learned of each one's end.
    deaths: RefCell<Vec<(NodeId, Instant)>>,
    /// When each file was first found closed. Later deaths do not count for it, so none is spared for ever.
    /// `None` once a shortage has asked for it.
    closed_at: RefCell<FxHashMap<FileId, Option<Instant>>>,
    were_open: RefCell<FxHashSet<FileId>>,
}

/// Which spared files a shortage asks for.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Sacrifice {
    NeverSeenOpen,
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
        self.were_open.borrow_mut().remove(&file);
    }

    /// Whether `file` is being spared, and [`Self::yield_to_quota`] would end that.
    pub(super) fn would_yield(&self, file: FileId) -> bool {
        self.may_yield(file) && matches!(self.closed_at.borrow().get(&file), Some(Some(_)))
    }

    /// Stops sparing `file`, whose quota is running out, unless it is known to have been open.
    pub(super) fn yield_to_quota(&self, file: FileId) {
        if self.may_yield(file) {
            self.closed_at.borrow_mut().insert(file, None);
        }
    }

    fn may_yield(&self, file: FileId) -> bool {
        self.is_on() && !self.is_in_transit.get() && !self.were_open.borrow().contains(&file)
    }

    /// This node, which is `me`, has not seen who else was fenced lately. So it counts a death, from now on.
    pub(crate) fn end_transit(&self, me: NodeId) {
        if self.is_in_transit.take() {
            self.note_death(me);
            // That is no later death for the files that were found closed meanwhile.
            self.closed_at.borrow_mut().retain(|_, at| at.is_none());
        }
    }

    fn note_death(&self, node: NodeId) {
        self.deaths.borrow_mut().push((node, now()));
    }

    fn is_on(&self) -> bool {
        self.deaths.borrow_mut().retain(|(_, seen)| seen.elapsed() < SPARING_TIME);
        self.is_in_transit.get() || !self.deaths.borrow().is_empty()
    }
}

impl Allocator {
    /// Whether `file`, which is locked and has just been found closed everywhere, must stay for now.
    pub(crate) fn is_spared(&self, file: FileId) -> bool {
        // The answer that it is closed has brought along the view in which its last pin ended.
        self.notice_deaths();
        let spared = &self.orphans.spared;
        if !spared.is_on() || self.locks.is_unheard_of(Lock::File(file).key()) && !spared.is_in_transit.get()
        {
            return false;
        }
        let closed_at = *spared.closed_at.borrow_mut().entry(file).or_insert(Some(now()));
        closed_at.is_some_and(|closed_at| {
            spared.is_in_transit.get() || spared.deaths.borrow().iter().any(|(_, seen)| *seen <= closed_at)
        })
    }

    /// Stops sparing `which` of the orphans that are listed now. False if none was being spared.
    pub(super) fn sacrifice(&self, which: Sacrifice) -> bool {
        self.notice_deaths();
        let spared = &self.orphans.spared;
        if !spared.is_on() {
            return false;
        }
        reached("a shortage took files that were spared for a successor");
        for entry in self.ledger.borrow().entries() {
            if let Entry::Orphan(file) = entry
                && (which == Sacrifice::All || !spared.were_open.borrow().contains(&file))
            {
                spared.closed_at.borrow_mut().insert(file, None);
            }
        }
        true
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
        let all_rejoin = spared.rejoins.get() && !self.cluster.has_feature(Feature::Racks);
        for &Member { node, standing, traits } in before.changed_in(&view) {
            let may_rejoin = all_rejoin || traits.rejoins();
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
