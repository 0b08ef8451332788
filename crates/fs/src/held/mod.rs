//! Keeping the removed files that programs hold without having opened them.
//!
//! No request tells a node of a working directory, an open FIFO or an `O_PATH` descriptor, so those pin nothing. Instead each
//! sweep begins by asking all nodes which of its orphans their programs hold, and leaves those for a later one. A file
//! without a name gains no holder, so the answers stay true.
//!
//! Calls wait for sweeps, so a sweep does not wait for a node that is silent or slow. It leaves all that such a node may hold
//! (see `space/unanswered`). So it does during an upgrade, when nobody can answer for one of the kernels.

mod asking;

use std::cell::{Cell, RefCell};

use allmend_cluster::Standing;
use allmend_env::{Instant, now};
use allmend_format::{FileId, NodeId};
use rustc_hash::FxHashSet;

use self::asking::{Asking, NoRound, Report};
use crate::{Fs, Lock};

#[derive(Default)]
pub(crate) struct Held {
    /// The orphans that had a holder when they were last asked about.
    files: RefCell<FxHashSet<FileId>>,
    asking: Asking,
    pub pause_until: Cell<Instant>,
}

impl Held {
    pub fn contains(&self, file: FileId) -> bool {
        self.files.borrow().contains(&file)
    }
}

/// What the other nodes have said of some orphans.
#[derive(Default)]
pub(crate) struct Answers {
    about: FxHashSet<FileId>,
    report: Report,
    /// Whether some mount may have been without a node that could answer for it.
    has_missed_kernel: bool,
}

impl Fs {
    /// Waits for the round that ordinary sweeps share. `None` if the sweep of these `orphans` is to ask for itself.
    pub(crate) async fn ask_ahead_of_sweep(&self, mut orphans: Vec<FileId>) -> Option<Answers> {
        orphans.retain(|file| self.ledger.borrow().lists(*file) && self.may_be_known_elsewhere(*file));
        if orphans.is_empty() {
            return None;
        }
        let (report, has_missed_kernel) = self.minding_upgrades(self.ask_in_next_round(&orphans)).await;
        match report {
            Ok(report) => {
                // The next question is then in time for the next round.
                self.held.pause_until.set(now() + self.period_of_rounds() / 2);
                Some(Answers { about: FxHashSet::from_iter(orphans), report, has_missed_kernel })
            }
            Err(NoRound::Late) => Some(Answers::default()),
            Err(NoRound::NoGatherer) => None,
        }
    }

    async fn ask_now(&self, orphans: &[FileId]) -> Answers {
        if orphans.is_empty() {
            return Answers::default();
        }
        self.held.pause_until.set(now() + self.period_of_rounds());
        let (report, has_missed_kernel) = self.minding_upgrades(self.ask_others(orphans)).await;
        Answers { about: orphans.iter().copied().collect(), report, has_missed_kernel }
    }

    /// The outcome of `asking`, and whether that may have met an upgrade.
    async fn minding_upgrades<T>(&self, asking: impl Future<Output = T>) -> (T, bool) {
        let (members, was_in_upgrade) = (self.members(), self.may_be_in_upgrade().await);
        let outcome = asking.await;
        // An upgrade that has begun and ended meanwhile has brought a new member.
        let has_newcomer = || self.members().iter().any(|it| members.binary_search(it).is_err());
        (outcome, was_in_upgrade || self.may_be_in_upgrade().await || has_newcomer())
    }

    /// Brings [`Held`] up to date for these `orphans`. Those that are asked need no lock for their answer.
    ///
    /// With `answers` from the round that has just ended, it asks no other node, and returns the orphans that need the next.
    pub(crate) async fn find_holders(
        &self,
        mut orphans: Vec<FileId>,
        answers: Option<Answers>,
    ) -> Vec<FileId> {
        self.held.files.borrow_mut().retain(|file| self.ledger.borrow().lists(*file));
        orphans.retain(|file| self.ledger.borrow().lists(*file));
        let is_unasked = |file: &mut FileId| {
            answers.as_ref().is_some_and(|it| !it.about.contains(file)) && self.may_be_known_elsewhere(*file)
        };
        let unasked = orphans.extract_if(.., is_unasked).collect();
        let (heard_of, unheard_of): (Vec<_>, Vec<_>) =
            orphans.iter().partition(|file| self.may_be_known_elsewhere(**file));
        let others = async {
            match answers {
                Some(answers) => answers,
                None => self.ask_now(&heard_of).await,
            }
        };
        let (own, Answers { report, has_missed_kernel, .. }) =
            futures::join!(self.ask_here(&orphans), others);
        let Report { held: found, mute } = Report::from_iter([own, report]);

        let view = self.cluster.view();
        let is_unfenced = |node: &NodeId| view.standing(*node).is_some_and(|it| it != Standing::Expired);
        let (all_answered, i_answered) = (!mute.iter().any(is_unfenced), !mute.contains(&self.cluster.me()));
        unheard_of.iter().for_each(|file| self.orphans.unanswered.note(*file, i_answered));
        heard_of
            .iter()
            .for_each(|file| self.orphans.unanswered.note(*file, all_answered && !has_missed_kernel));

        let mut held = self.held.files.borrow_mut();
        // What a node has said before stands for as long as it cannot be asked.
        if mute.is_empty() && !has_missed_kernel {
            orphans.iter().for_each(|file| _ = held.remove(file));
        }
        held.extend(found);
        unasked
    }

    /// Whether another node's kernel may have an inode for `file`.
    pub(crate) fn may_be_known_elsewhere(&self, file: FileId) -> bool {
        !self.locks.is_unheard_of(Lock::File(file).key())
            || self.inodes.borrow().get(&file).is_none_or(|inode| inode.was_shown.get())
    }
}
