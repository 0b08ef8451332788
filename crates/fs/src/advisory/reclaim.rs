//! Giving a successor the advisory locks of a node that has died, if provably nobody has missed them.
//!
//! **If that node is still [retained](super::retained) once the successor has entered them, nobody has.** Otherwise it takes testimony.
//! Another node can pass over those locks only in a view in which their node has expired, and it finds a lock free only
//! while its own view trusts it. Each remembers what it has found free, and in which view (see `grants`).
//!
//! The successor first enters the locks, so that nobody passes them any more. Then it asks every member. A lock is lost if
//! one of them has found a conflicting lock free since, whether it took that, has released it again, or only tested it.
//!
//! **Unknown is a conflict.** All are lost if a member cannot answer, if a node that was trusted meanwhile has gone, or if
//! no member has seen one of the views in between.

use allmend_cluster::History;
use allmend_env::{failpoint, reached};
use allmend_format::{FileId, NodeId};
use futures::future::join_all;
use rustc_hash::FxHashSet;
use serde::{Deserialize, Serialize};

use super::grants::Grant;
use super::table::{Claim, Origin, Ticket};
use super::trust::LockedFile;
use super::{Locked, Locking, obstacle_in};
use crate::peers::{Channel, Question};
use crate::volume::NoAnswer;
use crate::{Fs, Handle, Result};

const GRANTS: Question<(NodeId, Vec<FileId>), Testimony> = Question::new(Channel::Grants).since(13);

/// Set in the ticket of a handle that has a [number](Fs::number_handle). The rest is that number.
const NUMBERED: Ticket = 1 << 63;

/// Keeps a copy of this node's advisory locks where a successor will find it.
///
/// It hears of each change in the same turn, and of what is added before what is removed. So a copy that a crash has
/// interrupted lacks nothing. It does not hear of the locks that end with their handle, as all do when a node ends.
pub trait LockObserver {
    /// The handle with this `number` now has `claim`, in a file that may be a [WAL index](LockedFile::is_wal_index).
    fn added(&self, number: u64, claim: &Claim, is_wal_index: bool);

    /// It no longer has that.
    fn removed(&self, number: u64, claim: &Claim);
}

/// What a member knows of the time since a node's end.
#[derive(Serialize, Deserialize)]
struct Testimony {
    history: History,
    grants: Vec<(Grant, u64)>,
}

fn number_in(ticket: Ticket) -> Option<u64> {
    ticket.checked_sub(NUMBERED)
}

impl Locked {
    pub(super) fn tell_added<'a>(
        &self,
        observer: &dyn LockObserver,
        claims: impl IntoIterator<Item = &'a (Claim, Ticket)>,
    ) {
        for (claim, ticket) in claims {
            number_in(*ticket).inspect(|number| observer.added(*number, claim, self.is_wal_index));
        }
    }

    /// Tells `observer` what the table has logged.
    pub(super) fn tell_changes(&mut self, observer: &dyn LockObserver) {
        let changes = self.table.changes.take().unwrap_or_default();
        self.tell_added(observer, &changes.added);
        for (claim, ticket) in &changes.removed {
            number_in(*ticket).inspect(|number| observer.removed(*number, claim));
        }
    }
}

impl Fs {
    /// Tells `observer` of the locks of all numbered handles, now and from now on.
    pub fn observe_locks(&self, observer: std::rc::Rc<dyn LockObserver>) {
        self.advisory.files.borrow().values().for_each(|it| it.tell_added(&*observer, it.table.claims()));
        self.advisory.observer.replace(Some(observer));
    }

    /// Gives `handle` the `number` by which a [`LockObserver`] knows it. It must come before its first lock.
    pub fn number_handle(&self, handle: &Handle, number: u64) {
        let new = || Locking { fs: self.this.clone(), file: handle.file(), ticket: NUMBERED | number };
        handle.locking.get_or_init(|| Box::new(new()));
    }

    /// Takes up what was `locked` when the node `holder` died. `heirs` are those that have tried this since, and have
    /// served no call. Otherwise it is like [`Fs::inherit`].
    pub async fn reclaim<'a>(
        &self,
        holder: NodeId,
        heirs: &[NodeId],
        locked: &[LockedFile],
        handle: impl Fn(u64) -> Option<&'a Handle>,
    ) -> Result<Vec<u64>> {
        if locked.is_empty() {
            return Ok(Vec::new());
        }
        self.take_up_all(locked, &handle).await?;
        failpoint("fs.reclaim.before_asking").await;
        // Whoever has passed over them has had a view that no longer listed their node. The turns have brought that here.
        if self.cluster.view().retained.contains(&holder) {
            reached("a successor found its locks retained");
            return Ok(self.end_lost(locked, handle, |_| true));
        }
        let files = Vec::from_iter(locked.iter().map(|it| it.file));
        let grants =
            self.unless_stopped(async { Ok(self.grants_since(holder, heirs, &files).await) }).await?;
        let passed = grants.map(|grants| self.end_locks_in_conflict_with(&grants)).inspect_err(|doubt| {
            tracing::warn!(
                "nobody can tell whether the last node's advisory locks were taken meanwhile: {doubt}"
            );
        });
        let lost =
            self.end_lost(locked, handle, |number| passed.as_ref().is_ok_and(|it| !it.contains(&number)));
        if lost.is_empty() {
            reached("a successor got a dead node's locks back");
        }
        Ok(lost)
    }

    /// Returns the numbers of the handles that had them.
    fn end_locks_in_conflict_with(&self, grants: &[Grant]) -> FxHashSet<u64> {
        let mut numbers = FxHashSet::default();
        for grant in grants {
            let next = || {
                let files = self.advisory.files.borrow();
                let Locked { table, is_wal_index, .. } = files.get(&grant.file)?;
                Some(table.ticket_of(&obstacle_in(table, *is_wal_index, &grant.claim(), Origin::Elsewhere)?))
            };
            while let Some(ticket) = next() {
                self.advisory.change(grant.file, |table, quota| table.close(ticket, quota));
                numbers.extend(number_in(ticket));
            }
        }
        numbers
    }

    /// All that any node may have found free in these `files` since the end of `holder`, or why that is not known.
    async fn grants_since(
        &self,
        holder: NodeId,
        heirs: &[NodeId],
        files: &[FileId],
    ) -> Result<Vec<Grant>, String> {
        let question = (holder, files.to_vec());
        let ask = async |node: NodeId| match self
            .unless_unrecoverable(node, self.ask(node, GRANTS, &question))
            .await
        {
            Ok(Ok(testimony)) => Ok(Some(testimony)),
            Ok(Err(NoAnswer::Gone)) => Ok(None),
            Ok(Err(NoAnswer::TooOld)) => Err(format!("node {node} runs an older release")),
            _ => Err(format!("node {node} does not answer")),
        };
        let (view, testimonies) = loop {
            let (view, own) = (self.cluster.view(), self.testify(holder, files));
            let others = view.members.iter().map(|it| it.node).filter(|node| *node != self.cluster.me());
            let answers = join_all(others.map(ask)).await.into_iter().chain([Ok(Some(own))]);
            // If one has gone, the others' next answers say whether it matters.
            if let Some(testimonies) = answers.collect::<Result<Option<Vec<_>>, _>>()? {
                break (view, testimonies);
            }
        };
        let aftermath = History::aftermath(testimonies.iter().map(|it| &it.history), holder, view.number)
            .ok_or("the members have not seen every view since")?;
        let is_missing = |node: &&NodeId| view.standing(**node).is_none() && !heirs.contains(node);
        if let Some(node) = aftermath.once_trusted.iter().find(is_missing) {
            return Err(format!("node {node} has gone since"));
        }
        let grants = testimonies.into_iter().flat_map(|it| it.grants);
        Ok(grants.filter(|(_, view)| *view > aftermath.last_view).map(|(grant, _)| grant).collect())
    }

    fn testify(&self, holder: NodeId, files: &[FileId]) -> Testimony {
        Testimony {
            history: self.cluster.history_since_end_of(holder),
            grants: self.advisory.grants.borrow().on(files),
        }
    }

    pub(super) fn serve_grants(&self) {
        self.serve(GRANTS, async |fs, _, (holder, files): (NodeId, Vec<FileId>)| fs.testify(holder, &files));
    }
}
