//! Holding another node's advisory locks and pins while its mount passes to a new process (see `bequest`).
//!
//! A *trustee* pins what that node had pinned, and answers for its locks as it does for its own. So to all others,
//! of whatever release, the locks have merely gained a holder. It says at the end whether it has kept them throughout.
//!
//! It also stands in for that node's kernel: it keeps writers from its programs and starters from those that it writes, extenders
//! waiting until it has their sizes, and renames until it can follow them.

use std::cell::{Cell, RefCell};
use std::rc::Rc;
use std::time::Duration;

use allmend_cluster::Standing;
use allmend_env::{failpoint, pause_for, reached, sleep, spawn, timeout};
use allmend_format::{FileId, NodeId};
use allmend_locks::{Mode, Pin};
use futures::{StreamExt, TryStreamExt, stream};
use rustc_hash::{FxHashMap, FxHashSet};
use serde::{Deserialize, Serialize};

use super::quota::Quota;
use super::table::{Claim, Origin, Table};
use super::{Advisory, obstacle_in};
use crate::peers::{Channel, EXTENDED, Question, RUNS, WRITES};
use crate::{Fs, ListPin, Lock, Result};

pub(super) const ENTRUST: Question<Estate, bool> = Question::new(Channel::Entrust);
pub(super) const END_TRUST: Question<u64, bool> = Question::new(Channel::EndTrust);

/// How long a successor has to take its locks.
pub const TRUST_TIME: Duration = Duration::from_secs(30);

/// How long a trustee puts off its own going for the sake of its trusts.
pub(super) const PUTTING_OFF_MAX: Duration = Duration::from_secs(10);

/// How long an extender waits for a successor, which may need a lock that the extender's truncate keeps.
pub const EXTENDER_WAIT_MAX: Duration = Duration::from_secs(5);

/// More files and locks than this may keep a trustee's thread for as long as an early fence takes.
const LARGE_ESTATE: usize = 10_000;

/// How many locks are asked for at once.
pub(super) const PINNING_WIDTH: usize = 256;

pub(super) const POLL: Duration = Duration::from_millis(10);

/// What a node leaves with its trustees.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct Estate {
    /// Random, so that each attempt has its own.
    pub id: u64,
    pub open: Vec<FileId>,
    pub locked: Vec<LockedFile>,
}

/// The advisory locks that a node has in one file.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct LockedFile {
    /// The file.
    pub file: FileId,
    /// Whether it is the index of a SQLite database in WAL mode, which only one node may use at a time.
    pub is_wal_index: bool,
    /// Each with the caller's number for the handle through which it was taken.
    pub claims: Vec<(u64, Claim)>,
}

/// Whose estates this node accepts. The order among those that go at once keeps any two from waiting for each other.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub(super) enum Accepting {
    #[default]
    Anyones,
    OfLowerNodes,
    Nobodys,
}

#[derive(Default)]
pub(super) struct Trusts {
    held: RefCell<FxHashMap<u64, Rc<Trust>>>,
    pub accepting: Cell<Accepting>,
}

struct Trust {
    from: NodeId,
    /// Those of the open files from which programs run.
    running: RefCell<FxHashSet<FileId>>,
    /// The programs among them that are open for writing, each with the pin that has their starters ask this node.
    written: RefCell<FxHashMap<FileId, ListPin>>,
    /// Each table with whether its file is a WAL index.
    tables: FxHashMap<FileId, (Table, bool)>,
    open: FxHashSet<FileId>,
    /// Set once an extender has waited for [`EXTENDER_WAIT_MAX`], so that no other needs to.
    is_outwaited: Cell<bool>,
    /// Set once all were taken while their node still had its own.
    pins: RefCell<Option<(ListPin, Vec<Pin>)>>,
}

impl Trusts {
    /// A lock in trust that is in the way of `wanted`.
    pub fn obstacle(&self, file: FileId, wanted: &Claim) -> Option<Claim> {
        self.held.borrow().values().find_map(|trust| {
            let (table, is_wal_index) = trust.tables.get(&file)?;
            obstacle_in(table, *is_wal_index, wanted, Origin::Elsewhere)
        })
    }

    /// Whether a program runs from `file` on a mount that is changing hands.
    pub fn runs(&self, file: FileId) -> bool {
        self.held.borrow().values().any(|trust| trust.running.borrow().contains(&file))
    }

    pub fn is_empty(&self) -> bool {
        self.held.borrow().is_empty()
    }

    pub async fn outlast(&self) {
        while !self.is_empty() {
            sleep(POLL).await;
        }
    }
}

impl Advisory {
    /// Says whether the trust was held, and whole.
    fn end_trust(&self, id: u64) -> bool {
        let Some(trust) = self.trusts.held.borrow_mut().remove(&id) else { return false };
        let lines = self.lines.borrow();
        trust.tables.keys().filter_map(|file| lines.get(file)).for_each(|line| line.note_change());
        trust.pins.take().is_some()
    }
}

impl LockedFile {
    fn table(&self) -> Table {
        let mut table = Table::default();
        let mut quota = Quota::default();
        for (number, (_, claim)) in (0..).zip(&self.claims).filter(|(_, (_, it))| !it.bytes.is_empty()) {
            table.add_regardless(Claim { pid: 0, ..claim.clone() }, number, &mut quota);
        }
        table
    }
}

impl Fs {
    pub(super) fn serve_trusts(&self) {
        self.serve(ENTRUST, async |fs, from, estate: Estate| fs.take_in_trust(from, estate).await);
        self.serve(END_TRUST, async |fs, _, id: u64| fs.advisory.end_trust(id));
    }

    /// Whether `file` is open on this node, or is kept here for another's successor.
    pub(crate) fn is_open_or_in_trust(&self, file: FileId) -> bool {
        self.is_open(file) || self.is_in_trust(file)
    }

    pub(crate) fn is_in_trust(&self, file: FileId) -> bool {
        self.advisory.trusts.held.borrow().values().any(|it| it.open.contains(&file))
    }

    /// Returns once this node keeps `file` for no successor.
    pub(crate) async fn outlast_trusts_of(&self, file: FileId) {
        while self.is_in_trust(file) {
            sleep(POLL).await;
        }
    }

    /// See [`Trusts::runs`].
    pub(crate) fn runs_in_trust(&self, file: FileId) -> bool {
        self.advisory.trusts.runs(file)
    }

    /// Whether the program `file` is open for writing on a mount that is changing hands.
    pub(crate) fn is_written_in_trust(&self, file: FileId) -> bool {
        self.advisory.trusts.held.borrow().values().any(|it| it.written.borrow().contains_key(&file))
    }

    /// Whether this node is looking for trustees, or leaving.
    pub(crate) fn is_bequeathing(&self) -> bool {
        self.advisory.trusts.accepting.get() != Accepting::Anyones
    }

    pub(crate) fn is_trustee(&self) -> bool {
        !self.advisory.trusts.is_empty()
    }

    pub(crate) async fn outlast_own_trusts(&self) {
        self.advisory.trusts.outlast().await;
    }

    /// Waits, before this node leaves, for the successors whose locks it holds.
    pub(crate) async fn outlast_trusts(&self) {
        self.advisory.trusts.accepting.set(Accepting::Nobodys);
        pause_for(PUTTING_OFF_MAX, self.outlast_own_trusts()).await;
    }

    async fn take_in_trust(&self, from: NodeId, estate: Estate) -> bool {
        let size = estate.open.len() + estate.locked.iter().map(|it| it.claims.len()).sum::<usize>();
        let patience = if size > LARGE_ESTATE { Some(self.cluster.ask_for_patience().await) } else { None };
        let trusts = &self.advisory.trusts;
        let is_welcome = match trusts.accepting.get() {
            Accepting::Anyones => true,
            Accepting::OfLowerNodes => from < self.cluster.me(),
            Accepting::Nobodys => false,
        };
        let Some(_turn) = self.background_turn().filter(|_| is_welcome) else { return false };
        let tables = estate.locked.iter().map(|it| (it.file, (it.table(), it.is_wal_index))).collect();
        let open = estate.open.iter().copied().collect();
        let (running, written, is_outwaited, pins) = Default::default();
        let trust = Rc::new(Trust { from, running, written, tables, open, is_outwaited, pins });
        let id = estate.id;
        trusts.held.borrow_mut().insert(id, trust.clone());

        let pin = async {
            let pins = self.pin_estate(&estate).await?;
            self.find_writers(&trust).await.map(|()| pins)
        };
        let (pins, ()) = futures::future::join(pin, self.find_programs(&trust)).await;
        failpoint("fs.trust.after_pins").await;
        // Whoever has passed over that node's locks has had a view in which it had expired. The grants have brought
        // that view here.
        let was_in_time = self.cluster.view().standing(from).is_some_and(|it| it != Standing::Expired);
        let Some(pins) = pins.ok().filter(|_| was_in_time && trusts.held.borrow().contains_key(&id)) else {
            self.advisory.end_trust(id);
            return false;
        };
        trust.pins.replace(Some(pins));
        let fs = self.this.clone();
        spawn(async move {
            let _patience = patience;
            sleep(TRUST_TIME).await;
            if fs.upgrade().is_some_and(|fs| fs.advisory.end_trust(id)) {
                reached("locks in trust expired");
                tracing::warn!("no successor of node {from} has come for its locks, so they have ended");
            }
        });
        true
    }

    async fn find_programs(&self, trust: &Trust) {
        let ask = async |file: &FileId| {
            // Only a clear "no" lets writers in.
            if !file.is_directory() && self.ask(trust.from, RUNS, file).await != Ok(false) {
                trust.running.borrow_mut().insert(*file);
            }
        };
        stream::iter(&trust.open).for_each_concurrent(PINNING_WIDTH, ask).await;
    }

    /// For one that has had each file's lock, before which its writers have registered.
    async fn find_writers(&self, trust: &Trust) -> Result<()> {
        let ask = async |file: &FileId| {
            let presence = Lock::Presence(file.block());
            if self.locks.holders(presence.key()).await?.contains(&trust.from)
                && self.ask(trust.from, WRITES, file).await != Ok(false)
            {
                let pin = self.pin_list(presence).await?;
                trust.written.borrow_mut().insert(*file, pin);
            }
            Ok(())
        };
        let files = stream::iter(trust.open.iter().filter(|it| !it.is_directory()));
        files.map(ask).buffer_unordered(PINNING_WIDTH).try_collect().await
    }

    /// Returns once each kernel for which this node keeps `file` has this `size`: its node says so, or its successor has ended
    /// the trust. Says whether the file is still kept.
    pub(crate) async fn extend_in_trust(&self, extender: NodeId, file: FileId, size: u64) -> bool {
        let held = &self.advisory.trusts.held;
        let with_file = || {
            Vec::from_iter(
                held.borrow()
                    .iter()
                    .filter(|(_, it)| it.open.contains(&file))
                    .map(|(id, it)| (*id, it.clone())),
            )
        };
        for (id, trust) in with_file().into_iter().filter(|(_, it)| it.from != extender) {
            let ended = async {
                while held.borrow().contains_key(&id) && !trust.is_outwaited.get() {
                    sleep(POLL).await;
                }
            };
            let news = (file, size);
            tokio::select! {
                biased;
                waited = timeout(EXTENDER_WAIT_MAX, ended) => trust.is_outwaited.update(|was| was || waited.is_err()),
                Ok(true) = self.ask(trust.from, EXTENDED, &news) => {}
            }
        }
        !with_file().is_empty()
    }

    async fn pin_estate(&self, estate: &Estate) -> Result<(ListPin, Vec<Pin>)> {
        let turns = estate.locked.iter().map(|it| Lock::Advisory(it.file.block()));
        let locks = turns.chain(estate.open.iter().copied().map(Lock::File));
        let pin = async |lock: Lock| Ok(self.take_lock(lock.key(), Mode::Shared).await?.pin());
        let pins = stream::iter(locks).map(pin).buffer_unordered(PINNING_WIDTH).try_collect();
        futures::future::try_join(self.pin_list(Lock::Upgrades), pins).await
    }
}
