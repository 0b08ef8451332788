//! Serving a mount that outlives its node. `journal/decisions/rejoining.md` has the argument.
//!
//! The node keeps [`Tables`] of what its kernel has and of who depends on anything that is not durable. When it has been
//! fenced, has crashed or has handed over, a new process reads them and goes on with the same kernel.
//!
//! **No job goes on that may have lost something, or seen something that was lost.** Such a job is killed. Whatever is
//! left of it is *barred*: its calls fail.
//!
//! - `admission` is what each request passes on its way in and out.
//! - `ahead` keeps a write that has come in pieces from being written twice.
//! - `begun` finishes the changes that the last node had not answered.
//! - `risks` keeps the list of who would lose something, and keeps it short.
//! - `hearing` keeps a node that is cut off from adding to that list.
//! - `descriptors` keeps the table of what is open.
//! - `directories` makes up for the moves that no node has heard of.
//! - `dismissed` makes up for the calls that were failed while no node served.
//! - `ends` finds the files that have grown without the kernel's knowledge.
//! - `locks` keeps the table of advisory locks, and takes them back.
//! - `openings` keeps an `open` from making its file twice.
//! - `patience` puts off a fence that would cost jobs.
//! - `programs` keeps what tells whether a running program was written to.
//! - `second_tries` keeps the list of the renames that have been sent back.
//! - `verdict` finds who has lost what.
//! - `takeover` is a successor's first work, and `handover` the last work of a node that is upgraded.

mod admission;
pub(super) mod ahead;
mod begun;
mod descriptors;
mod directories;
mod dismissed;
mod ends;
mod handover;
mod hearing;
mod jobs;
mod locks;
mod openings;
mod patience;
mod programs;
mod resuming;
mod risks;
mod second_tries;
mod verdict;
mod waits;

use std::cell::{Cell, RefCell};
use std::collections::BTreeSet;
use std::rc::Rc;
use std::time::Duration;

use allmend_env::spawn;
use rustc_hash::FxHashMap;
use tokio::sync::Notify;

pub use self::admission::RESENT;
pub(super) use self::admission::is_change;
use self::descriptors::Descriptor;
pub use self::descriptors::{lockers, open_inodes};
pub use self::dismissed::note_dismissal;
pub use self::ends::OldEnds;
use self::hearing::Hearing;
pub use self::jobs::{Held, Holder, Jobs, Loser, Loss, Member};
use self::risks::Risks;
use super::Adapter;
use crate::tables::{Field, Note, Tables};

/// How a node keeps its mount ready for a successor.
#[derive(Clone, Copy, Debug)]
pub struct Precautions {
    /// How long a change that a job depends on may wait for its commit. If that is zero, its call waits.
    pub confirm_within: Duration,
    /// Whether a file server uses the mount. It reports that a file is made or changed while it has that open, so no such
    /// change is left for the close to make durable.
    pub is_exported: bool,
    /// Whether the kernel can send the requests of an earlier process again, as it can from Linux 6.9.
    pub kernel_resends: bool,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Phase {
    /// Programs wait, and every write-back is of a page from before.
    TakingOver,
    Serving,
    /// Programs wait, and write-backs are carried out.
    HandingOver,
}

pub struct Succession {
    tables: Rc<Tables>,
    jobs: Box<dyn Jobs>,
    precautions: Precautions,
    phase: Cell<Phase>,
    /// Signalled when the phase changes, and when `working` falls to zero during a hand-over.
    change: Notify,
    /// How many calls have been let in and have not been answered.
    working: Cell<usize>,
    ends: ends::Ends,
    risks: Risks,
    hearing: Hearing,
    locks: Rc<locks::LockRecords>,
    /// The last node that has served, and then those that have tried to succeed it.
    predecessors: Vec<allmend_format::NodeId>,
    patience: patience::Patience,
    waits: waits::Waits,
    descriptors: RefCell<FxHashMap<u64, Descriptor>>,
    /// The handles of those that are recorded as having locks, by file.
    lockers: RefCell<BTreeSet<(allmend_fs::FileId, u64)>>,
    /// See [`Succession::note_dropped_writes`].
    losses_told: Cell<u64>,
    has_barred_descriptors: Cell<bool>,
    /// Whether it has begun to catch up on every directory that the kernel had.
    heeds_all: Cell<bool>,
    /// The changes that an earlier process had begun, by the numbers of their requests.
    half_made: RefCell<FxHashMap<u64, begun::Mark>>,
    openings: openings::Openings,
}

impl Succession {
    pub(super) fn note_overlay(&self) {
        self.tables.header.set(Field::HasMetOverlay, 1);
    }

    fn enter(&self, phase: Phase) {
        if phase == Phase::Serving {
            self.tables.write_note(Note::Closes, &[]);
        }
        self.phase.set(phase);
        self.change.notify_waiters();
    }

    async fn until(&self, condition: impl Fn() -> bool) {
        while !condition() {
            self.change.notified().await;
        }
    }
}

impl Adapter {
    /// Keeps `tables` from now on. It must come before the first request, and programs wait until [`Adapter::take_over`].
    #[allmend_env::boxed]
    pub async fn keep_tables(&self, tables: Rc<Tables>, jobs: Box<dyn Jobs>, precautions: Precautions) {
        let succession = Rc::new(Succession {
            ends: Default::default(),
            locks: locks::LockRecords::new(tables.clone()),
            predecessors: locks::holders(&tables),
            waits: waits::Waits::inherit(&tables),
            tables,
            jobs,
            precautions,
            phase: Phase::TakingOver.into(),
            change: Notify::new(),
            working: Cell::default(),
            risks: Risks::default(),
            hearing: Hearing::default(),
            patience: Default::default(),
            descriptors: RefCell::default(),
            lockers: RefCell::default(),
            losses_told: Cell::default(),
            has_barred_descriptors: Cell::default(),
            heeds_all: Cell::default(),
            half_made: RefCell::default(),
            openings: Default::default(),
        });
        self.fs.keep_margin();
        if precautions.confirm_within.is_zero() {
            self.fs.show_only_durable_changes();
        }
        succession.note_heir(self.fs.cluster().me());
        self.restore_tables(&succession).await;
        self.index_descriptors(&succession);
        spawn(succession.clone().keep_confirming(self.fs.clone()));
        assert!(self.succession.set(succession).is_ok(), "there is one set of tables");
    }

    /// Whether some callers must be refused, so that no other thread may answer a request.
    pub fn has_barred_jobs(&self) -> bool {
        self.succession.get().is_some_and(|it| it.jobs.is_any_barred() || it.has_barred_descriptors.get())
    }

    /// See [`Precautions::confirm_within`] and [`Adapter::buffer_changes`].
    pub(super) fn confirms_at_once(&self) -> bool {
        self.succession
            .get()
            .map_or(!self.buffers_changes.get(), |it| it.precautions.confirm_within.is_zero())
    }

    /// See [`Precautions::is_exported`].
    pub(super) fn is_exported(&self) -> bool {
        self.succession.get().is_some_and(|it| it.precautions.is_exported)
    }

    /// Whether other threads may have requests and replies in hand. Only the kernel could tell a successor of those.
    pub fn allows_threads(&self) -> bool {
        self.succession.get().is_none_or(|it| it.precautions.kernel_resends)
    }

    /// Whether reads of `file` need no admission, until it is next changed or the mount is handed over.
    pub(super) fn may_skip_admission(&self, file: allmend_fs::FileId) -> bool {
        self.succession.get().is_none_or(|it| {
            it.phase.get() == Phase::Serving && !self.has_barred_jobs() && self.fs.unconfirmed(file).is_none()
        })
    }

    fn succession(&self) -> &Rc<Succession> {
        self.succession.get().expect("the tables are kept")
    }
}
