//! `flock` and `fcntl` locks across nodes.
//!
//! A lock is recorded only on the node whose program holds it. So unlocking sends nothing, and a node's
//! locks end with it: once it is fenced and its lease is out, nobody asks it any more. An upgrade
//! passes them on (see `bequest`), and they are kept for a successor for some seconds (see `retained`). A later one gets back
//! those that nobody has missed (see `reclaim`).
//!
//! To add a lock, a node takes the file's *turn*, a cluster lock, and asks the nodes that have the turn
//! pinned whether they hold anything in the way. A node pins it for as long as it holds any lock on the
//! file. Locks are added only under the turn, so what they answer stays true until it moves on. A node
//! that is alone with a file keeps the turn cached and finds no pins: it sends nothing at all.
//!
//! The turn is held only while asking, never while waiting for a lock and never with another cluster lock.

mod bequest;
mod grants;
mod intervals;
mod line;
mod quota;
mod reclaim;
mod retained;
mod table;
mod trust;
mod waits;
mod wal_index;

use std::cell::{Cell, RefCell};
use std::ops::Range;
use std::rc::{Rc, Weak};

use allmend_cluster::View;
use allmend_env::{Instant, failpoint, now, reached};
use allmend_format::{FileId, NodeId};
use allmend_locks::{Guard, Mode, Pin};
use futures::future::join_all;
use rustc_hash::FxHashMap;
use tokio::sync::oneshot;

pub use self::bequest::Bequest;
use self::line::Line;
pub use self::quota::LOCKS_PER_USER_MAX;
use self::quota::Quota;
pub use self::reclaim::LockObserver;
pub use self::table::{Claim, Locker};
use self::table::{Origin, Table, Ticket};
pub use self::trust::{EXTENDER_WAIT_MAX, LockedFile, TRUST_TIME};
use crate::data::AdvisoryLocks;
use crate::peers::OBSTACLE;
use crate::volume::unless_gone;
use crate::{Error, Fs, Handle, Lock, Result, interrupt};

/// The files on which this node holds locks.
#[derive(Default)]
pub(crate) struct Advisory {
    files: RefCell<FxHashMap<FileId, Locked>>,
    lines: RefCell<FxHashMap<FileId, Rc<Line>>>,
    /// Other nodes' waiters in those lines. Removing one takes it out of its line.
    guests: RefCell<FxHashMap<(NodeId, Ticket), oneshot::Sender<()>>>,
    quota: RefCell<Quota>,
    last_ticket: Cell<Ticket>,
    contested: wal_index::Contested,
    trusts: trust::Trusts,
    grants: RefCell<grants::Grants>,
    observer: RefCell<Option<Rc<dyn LockObserver>>>,
}

/// One file on which this node holds locks.
struct Locked {
    table: Table,
    /// See [`wal_index`].
    is_wal_index: bool,
    /// The pin on the file's turn, which tells other nodes to ask this one.
    turn: Rc<Pin>,
    /// See [`Fs::mark_write_lock`].
    mark: Option<Pin>,
}

/// Kept in a handle through which a lock was taken. Dropping it ends all such locks.
pub(crate) struct Locking {
    fs: Weak<Fs>,
    file: FileId,
    ticket: Ticket,
}

impl AdvisoryLocks for Locking {
    fn ticket(&self) -> Ticket {
        self.ticket
    }

    fn end(&self) {
        if let Some(fs) = self.fs.upgrade() {
            fs.advisory.change(self.file, |table, quota| table.close(self.ticket, quota));
        }
    }
}

impl Drop for Locking {
    fn drop(&mut self) {
        self.end();
    }
}

impl Handle {
    /// Whether a lock may ever have been taken through it.
    pub fn has_locked(&self) -> bool {
        self.locking.get().is_some()
    }

    /// Ends the locks that were taken through it, as dropping it would.
    pub fn end_locks(&self) {
        self.locking.get().inspect(|locking| locking.end());
    }
}

/// What is in the way of a lock.
struct Obstacle {
    claim: Claim,
    /// The node that has it, if that is another.
    node: Option<NodeId>,
    /// False if it is an older waiter's.
    is_held: bool,
}

/// What the other nodes have that bears on a lock.
enum Found {
    /// Nothing, for as long as this turn is held.
    Free(Guard),
    Obstacle(Obstacle),
    /// Only the successors of these can tell.
    Retained(Vec<NodeId>),
}

fn obstacle_in(table: &Table, is_wal_index: bool, wanted: &Claim, origin: Origin) -> Option<Claim> {
    if is_wal_index && origin == Origin::Elsewhere && wanted.bytes == wal_index::IN_USE {
        return table.obstacle(&wanted.exclusive(), origin).map(Claim::exclusive);
    }
    table.obstacle(wanted, origin).cloned()
}

impl Advisory {
    /// Changes the table of `file`, and wakes those who wait on it. An empty table is dropped with its pin.
    /// `None` if the file has no table.
    fn change<T>(&self, file: FileId, change: impl FnOnce(&mut Table, &mut Quota) -> T) -> Option<T> {
        let mut files = self.files.borrow_mut();
        let locked = files.get_mut(&file)?;
        let observer = self.observer.borrow();
        locked.table.changes = observer.as_ref().map(|_| Default::default());
        let outcome = change(&mut locked.table, &mut self.quota.borrow_mut());
        observer.iter().for_each(|observer| locked.tell_changes(&**observer));
        self.lines.borrow().get(&file).inspect(|line| {
            line.turn.set(Some(locked.turn.clone()));
            line.note_change();
        });
        if locked.table.is_empty() {
            files.remove(&file);
        }
        Some(outcome)
    }

    /// Gives `file` a table, unless it has one, for a lock that is about to be added under its `turn`.
    fn enter(&self, file: FileId, turn: &Guard, mark: Option<Pin>, is_wal_index: bool) {
        let new = || Locked { table: Table::default(), is_wal_index, turn: turn.pin().into(), mark: None };
        let mut files = self.files.borrow_mut();
        let locked = files.entry(file).or_insert_with(new);
        locked.is_wal_index |= is_wal_index;
        locked.mark = mark.or(locked.mark.take());
    }

    fn covers(&self, file: FileId, wanted: &Claim) -> bool {
        self.files.borrow().get(&file).is_some_and(|locked| locked.table.covers(wanted))
    }

    fn obstacle(&self, file: FileId, wanted: &Claim, origin: Origin) -> Option<Claim> {
        let files = self.files.borrow();
        let own = files.get(&file).and_then(|it| obstacle_in(&it.table, it.is_wal_index, wanted, origin));
        own.or_else(|| self.trusts.obstacle(file, wanted))
    }

    fn next_ticket(&self) -> Ticket {
        self.last_ticket.update(|ticket| ticket + 1);
        self.last_ticket.get()
    }
}

impl Fs {
    /// Takes a lock, or changes the mode of one, unless another locker is in the way. It waits only for
    /// a silent or retained node that may hold a lock on the file. Unlike most calls, it may be cancelled.
    #[allmend_env::boxed]
    pub async fn try_lock(&self, handle: &Handle, claim: &Claim) -> Result<bool> {
        Ok(self.unless_stopped(self.attempt(handle, claim, None)).await?.is_none())
    }

    /// Like [`Fs::try_lock`], but waits for the locks that are in the way. Deadlocks are not detected.
    #[allmend_env::boxed]
    pub async fn lock(&self, handle: &Handle, claim: &Claim) -> Result<()> {
        self.lock_since(handle, claim, now()).await
    }

    /// The same for a caller who has wanted it `since` that moment, which gives its place among the waiters.
    #[allmend_env::boxed]
    pub async fn lock_since(&self, handle: &Handle, claim: &Claim, since: Instant) -> Result<()> {
        self.unless_stopped(self.wait_for_lock(handle, claim, since)).await
    }

    /// A lock that is in the way of `claim`, if any is.
    #[allmend_env::boxed]
    pub async fn test_lock(&self, handle: &Handle, claim: &Claim) -> Result<Option<Claim>> {
        let survey = self.unless_stopped(self.survey(handle.file(), claim, None)).await?;
        Ok(survey.err().map(|it| it.claim))
    }

    /// Whether `locker` has an exclusive lock on any of these bytes, through whichever handle it was taken.
    pub fn holds_write_lock(&self, handle: &Handle, locker: Locker, bytes: &Range<u64>) -> bool {
        self.advisory.files.borrow().get(&handle.file()).is_some_and(|it| it.table.holds(locker, bytes))
    }

    /// Whether anybody on this node may hold a lock on `file`.
    pub fn may_be_locked(&self, file: FileId) -> bool {
        self.advisory.files.borrow().contains_key(&file)
    }

    /// Whether any lock that was taken through `handle` is still held.
    pub fn holds_locks(&self, handle: &Handle) -> bool {
        let has =
            |ticket| self.advisory.files.borrow().get(&handle.file()).is_some_and(|it| it.table.has(ticket));
        handle.locking.get().is_some_and(|locking| has(locking.ticket()))
    }

    /// Ends the locks of `locker` on these bytes, through whichever handle they were taken. It fails only if
    /// it would split a lock of a user who has [`LOCKS_PER_USER_MAX`], so never for the whole file.
    pub fn unlock(&self, handle: &Handle, locker: Locker, bytes: Range<u64>) -> Result<()> {
        self.advisory.change(handle.file(), |table, quota| table.cut(locker, &bytes, quota)).unwrap_or(Ok(()))
    }

    /// Takes the lock and returns `None`, or returns what is in its way. A caller that has waited `since` some moment
    /// gives way to older waiters.
    async fn attempt(
        &self,
        handle: &Handle,
        claim: &Claim,
        since: Option<Instant>,
    ) -> Result<Option<Obstacle>> {
        let file = handle.file();
        self.cluster.lease().await?;
        // A caller that was killed during a wait has closed its files, so nothing would end its lock.
        interrupt::check()?;
        if self.needs_turn(handle, claim)? {
            let mark = self.mark_write_lock(file, claim).await?;
            let turn = match self.survey(file, claim, since).await? {
                Ok(turn) => turn,
                Err(obstacle) => return Ok(Some(obstacle)),
            };
            interrupt::check()?;
            self.advisory.enter(file, &turn, mark, self.marks_wal_index(file, claim));
        }
        let ticket = self.ticket_of(handle);
        let add = |table: &mut Table, quota: &mut Quota| table.add(claim.clone(), ticket, quota);
        self.advisory.change(file, add).expect("nothing has been awaited since the table was seen")?;
        Ok(None)
    }

    /// The ticket of the locks that are taken through `handle`. They end with it.
    fn ticket_of(&self, handle: &Handle) -> Ticket {
        let new =
            || Locking { fs: self.this.clone(), file: handle.file(), ticket: self.advisory.next_ticket() };
        handle.locking.get_or_init(|| Box::new(new())).ticket()
    }

    /// Whether `claim` is for more than its locker has. An `flock` then gives up what it has.
    fn needs_turn(&self, handle: &Handle, claim: &Claim) -> Result<bool> {
        if claim.bytes.is_empty() {
            return Err(Error::Invalid);
        }
        let is_more = !self.advisory.covers(handle.file(), claim);
        if is_more && matches!(claim.locker, Locker::Flock(_)) {
            // As on Linux, the old lock goes first, so two readers that both upgrade do not deadlock.
            self.unlock(handle, claim.locker, Claim::WHOLE_FILE)?;
        }
        Ok(is_more)
    }

    /// Asks every node that has locks on `file` whether one is in the way of `claim`. If none is, returns
    /// the file's turn, and this node's lease is valid at that moment.
    async fn survey(
        &self,
        file: FileId,
        claim: &Claim,
        since: Option<Instant>,
    ) -> Result<Result<Guard, Obstacle>> {
        loop {
            match self.survey_once(file, claim, since).await? {
                Found::Free(turn) => return Ok(Ok(turn)),
                Found::Obstacle(obstacle) => return Ok(Err(obstacle)),
                Found::Retained(nodes) => self.outlast_retention(file, &nodes).await?,
            }
        }
    }

    async fn survey_once(&self, file: FileId, claim: &Claim, since: Option<Instant>) -> Result<Found> {
        if claim.bytes == wal_index::IN_USE {
            self.advisory.contested.give_way(file).await;
        }
        let here = || {
            self.advisory.obstacle(file, claim, Origin::Here).map(|claim| Obstacle {
                claim,
                node: None,
                is_held: true,
            })
        };
        if let Some(kernel) = self.kernel_cache().filter(|_| here().is_some()) {
            kernel.unmappings_heard(file).await;
        }
        self.cluster.lease().await?;
        if let Some(obstacle) = here() {
            return Ok(Found::Obstacle(obstacle));
        }
        let turn = self.take_lock(Lock::Advisory(file.block()).key(), Mode::Exclusive).await?;
        let asked = self.toward_other_nodes(file, claim);
        let ask = async |node| {
            let answer: Option<Option<Claim>> = unless_gone(
                self.unless_unrecoverable(node, self.ask(node, OBSTACLE, &(file, &asked))).await?,
            )?;
            if answer.is_none() {
                reached("a node's advisory locks ended with it");
            }
            let is_held = matches!(answer, Some(Some(_)));
            let obstacle = match (answer, since) {
                (Some(None), Some(since)) => {
                    self.unless_unrecoverable(node, self.elder_on(node, file, &asked, since)).await?
                }
                (answer, _) => answer.flatten(),
            };
            Ok(obstacle.map(|held| Obstacle {
                claim: Claim { pid: 0, ..self.toward_other_nodes(file, &held) },
                node: Some(node),
                is_held,
            }))
        };
        let elsewhere = join_all(self.locks.pinners(&turn).await?.into_iter().map(ask)).await;
        let elsewhere = elsewhere.into_iter().collect::<Result<Vec<_>>>()?;
        let retained = self.retained_in_way_of(file, &asked).await?;
        failpoint("fs.advisory.after_survey").await;
        let view = self.trusted_lease().await?;
        let elder = || {
            Some(Obstacle { claim: self.advisory.elder(file, claim, since?)?, node: None, is_held: false })
        };
        let obstacle =
            here().or_else(|| elsewhere.into_iter().flatten().min_by_key(|it| !it.is_held)).or_else(elder);
        Ok(match obstacle {
            Some(obstacle) => Found::Obstacle(obstacle),
            None if !retained.is_empty() => Found::Retained(retained),
            None => {
                self.advisory.grants.borrow_mut().note(file, &asked, view);
                Found::Free(turn)
            }
        })
    }

    /// Waits until this node has its lease, in a view that does not suspect it. Returns the number of that view.
    async fn trusted_lease(&self) -> Result<u64> {
        let trusts = |view: &Rc<View>| view.standing(self.cluster.me()).is_some_and(|it| !it.is_silent());
        loop {
            self.cluster.lease().await?;
            let view = self.cluster.view();
            if trusts(&view) {
                return Ok(view.number);
            }
            self.cluster.views().wait_for(trusts).await.map_err(|_| Error::Stopped)?;
        }
    }

    /// Runs `work`, but fails as soon as this node stops, after which no other node would answer it.
    async fn unless_stopped<T>(&self, work: impl Future<Output = Result<T>>) -> Result<T> {
        tokio::select! {
            biased;
            done = work => done,
            _ = self.cluster.stopped() => Err(Error::Stopped),
        }
    }

    /// Answers other nodes' questions about the locks that are held here.
    pub(crate) fn serve_advisory_locks(&self) {
        self.serve(OBSTACLE, async |fs, _, (file, claim): (FileId, Claim)| {
            fs.advisory.obstacle(file, &claim, Origin::Elsewhere)?;
            if fs.marks_wal_index(file, &claim) {
                fs.advisory.contested.note_refusal(file);
            }
            // The program that holds the lock may have closed the file already, and told the asker so. The
            // kernel reports a close a little later, so wait for that and look again.
            if let Some(kernel) = fs.kernel_cache() {
                kernel.closes_heard().await;
                kernel.unmappings_heard(file).await;
            }
            fs.advisory.obstacle(file, &claim, Origin::Elsewhere).inspect(|_| fs.line(file).expect_arrival())
        });
        self.serve_lines();
        self.serve_trusts();
        self.serve_grants();
    }
}
