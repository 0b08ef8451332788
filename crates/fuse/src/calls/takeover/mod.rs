//! Serving a mount that outlives its node. `journal/decisions/rejoining.md` has the argument.
//!
//! The node keeps [`Tables`] of what its kernel has and of who depends on anything that is not durable. When it has been
//! fenced, has crashed or has handed over, a new process reads them and goes on with the same kernel.
//!
//! **No job goes on that may have lost something, or seen something that was lost.** Such a job is *barred*: every
//! call of its processes fails from then on.
//!
//! - `admission` is what each request passes on its way in and out.
//! - `ahead` keeps a write that has come in pieces from being written twice.
//! - `begun` finishes the changes that the last node had not answered.
//! - `risks` keeps the list of who would lose something, and keeps it short.
//! - `descriptors` keeps the table of what is open.
//! - `directories` makes up for the moves that no node has heard of.
//! - `dismissed` makes up for the calls that were failed while no node served.
//! - `patience` puts off a fence that would cost jobs.
//! - `programs` keeps what tells whether a running program was written to.
//! - `verdict` finds who has lost what.
//! - `takeover` is a successor's first work, and `handover` the last work of a node that is upgraded.

mod admission;
pub(super) mod ahead;
mod begun;
mod descriptors;
mod directories;
mod dismissed;
mod handover;
mod patience;
mod programs;
mod resuming;
mod risks;
mod verdict;

use std::cell::{Cell, RefCell};
use std::collections::BTreeSet;
use std::rc::Rc;
use std::time::Duration;

use allmend_env::spawn;
use futures::future::LocalBoxFuture;
use rustc_hash::FxHashMap;
use tokio::sync::Notify;

pub use self::admission::RESENT;
use self::descriptors::Descriptor;
pub use self::descriptors::{lockers, open_inodes};
pub use self::dismissed::note_dismissal;
use self::risks::Risks;
use super::Adapter;
use crate::protocol::abi::TransferIn;
use crate::tables::{Field, Note, Tables};

/// A thread, and the process group that it was in when it called.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Member {
    /// Zero if it is outside the node's PID namespace.
    pub thread: u32,
    /// The same.
    pub group: u32,
}

impl Member {
    fn to_word(self) -> u64 {
        u64::from(self.group) << 32 | u64::from(self.thread)
    }

    fn from_word(word: u64) -> Self {
        Self { thread: word as u32, group: (word >> 32) as u32 }
    }
}

/// What a job may have lost.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Loss {
    /// Only a lock, which does no harm unless the job uses the mount again.
    Lock,
    /// Something that it has written or read, so its success would be false.
    Work,
    /// The work of a job that it has started, as an agent does, and that has ended.
    Child,
}

/// A process that has files of the mount.
#[derive(Clone, Debug)]
pub struct Holder {
    /// Its first thread.
    pub member: Member,
    /// One for each `open` that it has the result of. `None` if it cannot be looked at, and so may have any.
    pub files: Option<Vec<Held>>,
}

/// A file that is open or mapped.
#[derive(Clone, Copy, Debug)]
pub struct Held {
    /// Its `st_ino`.
    pub number: u64,
    /// Whether its pages can be dirtied that way.
    pub can_store: bool,
}

/// Which processes belong together, and which of them are barred. What it knows must outlive the node too.
pub trait Jobs {
    /// Who `thread` is. This is asked for each open and each change, and must be cheap.
    fn member(&self, thread: u32) -> Member;

    /// The job of which the process group of `member` is a step, if it is not a job of its own, and what that loses with it.
    fn starter_of(&self, _member: Member) -> Option<(Member, Loss)> {
        None
    }

    /// Whether `heir` may have inherited what `opener` has opened.
    fn may_descend_from(&self, _heir: Member, _opener: Member) -> bool {
        true
    }

    /// Whether no process is left of this `group`.
    fn has_ended(&self, _group: u32) -> bool {
        false
    }

    /// Bars the jobs of the `losers`. It fails, with the reason, if one of them cannot be kept from the mount.
    fn bar(&self, losers: Vec<(Member, Loss)>) -> LocalBoxFuture<'_, Result<(), String>>;

    /// Notes which processes exist, now that a write has been lost.
    fn note_elders(&self) -> LocalBoxFuture<'_, Result<(), String>> {
        Box::pin(async { Ok(()) })
    }

    /// Whether `thread` may be of one of those.
    fn is_elder(&self, _thread: u32) -> bool {
        true
    }

    /// Notes that the call of `thread` is about to fail, since the last node may or may not have carried it out.
    /// If it is a `write`, its program may not get to see the error.
    fn leave_in_doubt(&self, _thread: u32, _write: Option<TransferIn>) {}

    /// Whether any job is barred.
    fn is_any_barred(&self) -> bool;

    /// Whether the job of `member` is.
    fn is_barred(&self, member: Member) -> bool;

    /// The same for a `thread` that is about to be refused if it is, and whose program `must_hear` of that.
    fn refuses(&self, thread: u32, must_hear: bool) -> bool;

    /// Who has files of the mount open or mapped just now.
    fn holders(&self) -> LocalBoxFuture<'_, Result<Vec<Holder>, String>>;

    /// The numbers of the directories in which processes work. `None` if they cannot be told.
    fn working_directories(&self) -> LocalBoxFuture<'_, Option<Vec<u64>>> {
        Box::pin(async { None })
    }
}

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
    risks: Risks,
    patience: patience::Patience,
    descriptors: RefCell<FxHashMap<u64, Descriptor>>,
    /// The handles of those that are recorded as having locks, by file.
    lockers: RefCell<BTreeSet<(allmend_fs::FileId, u64)>>,
    /// See [`Succession::note_dropped_writes`].
    losses_told: Cell<u64>,
    has_barred_descriptors: Cell<bool>,
    /// The changes that an earlier process had begun, by the numbers of their requests.
    half_made: RefCell<FxHashMap<u64, begun::Mark>>,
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
            tables,
            jobs,
            precautions,
            phase: Phase::TakingOver.into(),
            change: Notify::new(),
            working: Cell::default(),
            risks: Risks::default(),
            patience: Default::default(),
            descriptors: RefCell::default(),
            lockers: RefCell::default(),
            losses_told: Cell::default(),
            has_barred_descriptors: Cell::default(),
            half_made: RefCell::default(),
        });
        self.restore_tables(&succession).await;
        self.index_descriptors(&succession);
        spawn(succession.clone().keep_confirming(self.fs.clone()));
        assert!(self.succession.set(succession).is_ok(), "there is one set of tables");
    }

    /// Whether some callers must be refused, so that no other thread may answer a request.
    pub fn has_barred_jobs(&self) -> bool {
        self.succession.get().is_some_and(|it| it.jobs.is_any_barred() || it.has_barred_descriptors.get())
    }

    /// See [`Precautions::confirm_within`].
    pub(super) fn confirms_at_once(&self) -> bool {
        self.succession.get().is_some_and(|it| it.precautions.confirm_within.is_zero())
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
