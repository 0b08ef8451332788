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
use std::time::Duration;

use allmend_cluster::Standing;
use allmend_env::{Instant, now};
use allmend_format::{FileId, NodeId};
use rustc_hash::FxHashSet;

use self::asking::{Asking, Report};
use crate::{Fs, Lock};

/// A sweep that has asked is followed by a pause of so much for each member. That bounds the questions which a gatherer gets.
const PAUSE_PER_MEMBER: Duration = Duration::from_millis(10);
const PAUSE_MAX: Duration = Duration::from_secs(2);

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

impl Fs {
    /// Brings [`Held`] up to date for these `orphans`. Those that are asked need no lock for their answer.
    pub(crate) async fn find_holders(&self, mut orphans: Vec<FileId>) {
        self.held.files.borrow_mut().retain(|file| self.ledger.borrow().lists(*file));
        orphans.retain(|file| self.ledger.borrow().lists(*file));
        let (heard_of, unheard_of): (Vec<_>, Vec<_>) =
            orphans.iter().partition(|file| self.may_be_known_elsewhere(**file));
        if !heard_of.is_empty() {
            self.held.pause_until.set(now() + PAUSE_MAX.min(PAUSE_PER_MEMBER * self.members().len() as u32));
        }
        let members = self.members();
        let was_in_upgrade = !heard_of.is_empty() && self.may_be_in_upgrade().await;
        let Report { held: found, mute } = self.ask_members(&orphans, &heard_of).await;
        // An upgrade that has begun and ended meanwhile has brought a new member.
        let has_missed_kernel = was_in_upgrade
            || !heard_of.is_empty()
                && (self.may_be_in_upgrade().await || self.members().iter().any(|it| !members.contains(it)));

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
    }

    /// Whether another node's kernel may have an inode for `file`.
    pub(crate) fn may_be_known_elsewhere(&self, file: FileId) -> bool {
        !self.locks.is_unheard_of(Lock::File(file).key())
            || self.inodes.borrow().get(&file).is_none_or(|inode| inode.was_shown.get())
    }
}
