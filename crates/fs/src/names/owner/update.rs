//! Updates: the one request by which a node has entries of an owned directory changed.
//!
//! An update carries its own conditions: the entries as they must be, and the description by which the
//! requester has judged its caller. The owner checks them, commits, and answers once that is durable. It
//! touches no inode but the directory's, because the requester has the files locked. So it never waits for
//! another node's lock.

use std::borrow::Cow;

use allmend_env::{self as env, failpoint, timeout};
use allmend_format::item::DirEntry;
use allmend_format::{FileId, NodeId};
use allmend_journal::Lsn;
use allmend_locks::Mode;
use serde::{Deserialize, Serialize};

use super::Description;
use super::deadline::{Deadline, OwnerTime};
use super::requester::OWNER_TIMEOUT;
use crate::inode::{Edit, Exclusive, Provisional, now};
use crate::names::Directories;
use crate::names::entries::{LockedTarget, Target};
use crate::{Error, Result, peers};

/// The change of one entry. `None` stands for an absent name.
#[derive(Serialize, Deserialize)]
pub(super) struct EntryChange<'a> {
    pub name: Cow<'a, [u8]>,
    pub expected: Option<Target>,
    pub new: Option<Target>,
}

/// How an update ended. Only `Done` has changed anything.
#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub(super) enum UpdateOutcome {
    Done,
    /// The last change's name stands for this, which is not what was expected.
    Found(Option<Target>),
    /// Its deadline had passed.
    Late,
    /// Some other condition has failed, or the node is not the owner.
    Declined,
}

/// How often an update is sent before its requester gives up on an owner that it never reaches in time.
const SENDS_MAX: u32 = 4;

/// A directory, its description as the requester knows it, and the changes.
type UpdateRequest = (FileId, Description, Vec<EntryChange<'static>>);

impl Directories {
    /// Has `owner` make `changes` in `dir`, as one.
    ///
    /// The first change gives a name to, or takes one from, a file that the caller has locked, and the caller
    /// knows that it has not been made yet. So if the owner dies, a look at that name tells whether the
    /// update happened.
    pub(super) async fn send_update(
        &self,
        owner: NodeId,
        dir: FileId,
        description: &Description,
        changes: &[EntryChange<'_>],
    ) -> Result<UpdateOutcome> {
        failpoint("fs.update.before_prepare_is_durable").await;
        self.volume.journal.durable(self.prerequisite(changes)).await?;
        failpoint("fs.update.before_request").await;
        let mut outcome = Some(UpdateOutcome::Late);
        for _ in 0..SENDS_MAX {
            let Ok(Some(clock)) = timeout(OWNER_TIMEOUT, self.read_clock(owner, dir)).await else { break };
            outcome = match self
                .request_change((owner, clock), dir, peers::UPDATE, &(dir, description, changes))
                .await
            {
                Err(Error::Interrupted) => return Ok(UpdateOutcome::Declined),
                outcome => outcome?,
            };
            if outcome != Some(UpdateOutcome::Late) {
                break;
            }
        }
        failpoint("fs.update.after_answer").await;
        if let Some(outcome @ (UpdateOutcome::Done | UpdateOutcome::Found(_))) = outcome {
            return Ok(outcome);
        }
        self.routes.forget(dir);
        let EntryChange { name, expected, new } = &changes[0];
        let witness = expected.or(*new).expect("the entry is not to stay absent").file;
        let key = *DirEntry::keys(name, &self.volume.superblock).start();
        if outcome.is_none() && self.is_named(dir, key, witness).await? == expected.is_none() {
            env::reached("an owner died between its commit and its answer");
            return Ok(UpdateOutcome::Done);
        }
        Ok(UpdateOutcome::Declined)
    }

    /// The transaction that must be durable before `changes` are sent.
    ///
    /// It covers all that was done to their files: the prepared links, the contents that a rename publishes, and the
    /// resolving of any earlier link, which a look at the directory would get wrong from now on. And a crash must not
    /// keep the update and lose what a program here did before it.
    pub(super) fn prerequisite(&self, changes: &[EntryChange<'_>]) -> Lsn {
        let files = changes.iter().flat_map(|change| [change.expected, change.new]).flatten();
        let last_change = |target: Target| match self.inodes.get(target.file) {
            Some(inode) => inode.last_vital_change.get(),
            None => self.volume.journal.last(),
        };
        files.map(last_change).fold(self.inodes.last_for_call(), Lsn::max)
    }

    pub(super) fn serve_updates(&self) {
        self.volume.serve(
            self.this.clone(),
            peers::UPDATE,
            async |dirs, requester, (deadline, (dir, description, changes)): (_, UpdateRequest)| {
                let outcome =
                    match dirs.serve_update((requester, deadline), dir, &description, &changes).await {
                        // The change may yet be replayed, so this node, which is stopping, must not deny it.
                        Err(Error::Stopped) => std::future::pending().await,
                        outcome => outcome.unwrap_or(UpdateOutcome::Declined),
                    };
                failpoint("fs.update.owner_before_answer").await;
                (outcome, OwnerTime::now())
            },
        );
    }

    async fn serve_update(
        &self,
        requester: (NodeId, Deadline),
        dir: FileId,
        description: &Description,
        changes: &[EntryChange<'_>],
    ) -> Result<UpdateOutcome> {
        if !self.is_sound(dir, changes) {
            return Ok(UpdateOutcome::Declined);
        }
        self.allocator.room_to_free().await?;
        let Some(guard) = self.as_owner(dir, Mode::Exclusive).await else {
            return Ok(UpdateOutcome::Declined);
        };
        self.inodes
            .provisionally(async |provisional| {
                let locked = provisional.load_exclusive(dir, guard).await?;
                // If the directory is gone or the local allocation is empty, the requester takes the lock and
                // deals with that itself.
                let outcome = self
                    .update(provisional, requester, &locked, description, changes)
                    .await
                    .inspect_err(|_| locked.disown());
                provisional.rest_on(locked.last_change.get());
                drop(locked);
                failpoint("fs.update.owner_before_durable").await;
                outcome
            })
            .await
    }

    async fn update(
        &self,
        provisional: &Provisional<'_>,
        requester: (NodeId, Deadline),
        dir: &Exclusive,
        description: &Description,
        changes: &[EntryChange<'_>],
    ) -> Result<UpdateOutcome> {
        dir.expect_directory()?;
        if dir.is_prepared() || *description != Description::of(&self.volume, dir).await? {
            return Ok(UpdateOutcome::Declined);
        }
        let space = self.allocator.empty_reservation();
        let (time, mut edit) = (now(), self.inodes.edit(dir, &space));
        for (change, changes_left) in changes.iter().zip((0..changes.len()).rev()) {
            match edit.tree.find(&change.name).await? {
                found if found == change.expected => {
                    let [old, new] = [found, change.new]
                        .map(|it| it.map(|it| LockedTarget::at_requester(it, &requester.1)));
                    edit.set_entry(&change.name, old, new, time).await?
                }
                found if changes_left == 0 => return Ok(UpdateOutcome::Found(found)),
                _ => return Ok(UpdateOutcome::Declined),
            }
        }
        Ok(if self.commit_for(provisional, requester, &[dir], [edit]).await? {
            UpdateOutcome::Done
        } else {
            UpdateOutcome::Late
        })
    }

    /// Commits `edits` of the `inodes` for `requester`, of which the first is the owned directory. False if
    /// the `deadline` has passed. The answer is held back until the commit is durable.
    pub(super) async fn commit_for<'a, E>(
        &self,
        provisional: &Provisional<'_>,
        (requester, deadline): (NodeId, Deadline),
        inodes: &[&Exclusive],
        edits: E,
    ) -> Result<bool>
    where
        E: AsMut<[Edit<'a>]> + IntoIterator<Item = Edit<'a>>,
    {
        for inode in inodes {
            self.stop_caching(inode).await;
        }
        if deadline.has_passed() {
            env::reached("a request was past its deadline");
            return Ok(false);
        }
        let lsn = self.inodes.commit(edits).await?;
        provisional.rest_on(lsn);
        inodes.iter().for_each(|inode| inode.rests_on.set(lsn));
        inodes[0].note_served(requester);
        self.volume.counters.changes_served.update(|count| count + 1);
        Ok(true)
    }

    /// Whether `changes`, which came from the network, are what a node would ask for.
    fn is_sound(&self, dir: FileId, changes: &[EntryChange<'_>]) -> bool {
        let is_sound = |change: &EntryChange| {
            let is_possible = |target: &Target| target.file != dir && self.volume.is_plausible(target.file);
            DirEntry::is_name(&change.name)
                && change.expected != change.new
                && [change.expected, change.new].iter().flatten().all(is_possible)
        };
        matches!(changes.len(), 1 | 2) && changes.iter().all(is_sound)
    }
}
