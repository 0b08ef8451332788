//! Updates: the one request by which a node has entries of an owned directory changed.
//!
//! An update carries its own conditions: the entries as they must be, and the description by which the asker has
//! judged its caller. The owner checks them, commits, and answers once that is durable. It touches no inode but the
//! directory's, because the asker has the files locked. So it waits for no other node, unless it has come late (`batch`).

use std::borrow::Cow;

use allmend_env::{self as env, failpoint};
use allmend_format::item::DirEntry;
use allmend_format::{FileId, NodeId};
use allmend_journal::Lsn;
use allmend_locks::Mode;
use serde::{Deserialize, Serialize};

use super::Description;
use super::pending_request::{Order, PendingRequest};
use super::reading::Reading;
use super::receipt::{CallId, Lane};
use crate::inode::txn::Edit;
use crate::inode::{Exclusive, Provisional, now};
use crate::intent::{self, Note};
use crate::names::entries::Target;
use crate::peers::{Channel, Question, SentAs};
use crate::space::Reservation;
use crate::{Error, Fs, Renamed, Result, interrupt};

const UPDATE: Question<Request, (Verdict, Reading)> = Question::new(Channel::Update);
const RECEIPTED_UPDATE: Question<(CallId, Request), (Verdict, Reading)> =
    Question::new(Channel::ReceiptedUpdate).since(13);

/// An update that has been overtaken more often than this joins a batch.
const RENEWALS_MAX: u32 = 2;

/// The change of one entry. `None` stands for an absent name.
#[derive(Serialize, Deserialize)]
pub(super) struct Step<'a> {
    pub name: Cow<'a, [u8]>,
    pub expected: Option<Target>,
    pub new: Option<Target>,
}

impl Step<'_> {
    /// The file that loses the name, or else the one that gains it.
    fn file(&self) -> Option<FileId> {
        self.expected.or(self.new).map(|target| target.file)
    }
}

/// What a call has done whose update of these `steps` has been made.
fn outcome_of(steps: &[Step<'_>]) -> Renamed {
    let last = &steps[steps.len() - 1];
    match last.new {
        Some(new) => Renamed { moved: new.file, other: last.expected.map(|it| it.file) },
        None => Renamed::only(last.file().expect("a step changes something")),
    }
}

type Request = (FileId, Description, Vec<Step<'static>>, Reading);

impl SentAs<Request> for ((FileId, &Description, &[Step<'_>]), Reading) {}

impl SentAs<(CallId, Request)> for ((CallId, (FileId, &Description, &[Step<'_>])), Reading) {}

/// How an update ended. Only `Done` has changed anything.
#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub(super) enum Verdict {
    Done,
    /// The last step's name stands for this, which is not what was expected, or which a convoy is waiting to replace.
    Found(Option<Target>),
    /// Some other condition has failed, or the node is not the owner.
    Declined,
}

enum Attempt {
    Ended(Verdict),
    /// Its names have been read since its caller was seen waiting.
    Overtaken,
    /// The asker or the disk must be asked while the directory is locked.
    Late,
}

impl Fs {
    /// Has `owner` make `steps` in `dir`, as one, once the transactions up to `prior` are durable.
    ///
    /// The first step gives a name to, or takes one from, a file that the caller has locked, and the caller knows
    /// that it has not been made yet. So if the owner dies, a look at that name tells whether the update happened.
    pub(super) async fn send_update(
        &self,
        owner: NodeId,
        dir: FileId,
        description: &Description,
        steps: &[Step<'_>],
        prior: Lsn,
    ) -> Result<Verdict> {
        // That includes the resolving of any earlier link of these files, which a look would get wrong from now on.
        failpoint("fs.update.before_prepare_is_durable").await;
        self.journal.durable(prior).await?;
        failpoint("fs.update.before_request").await;
        let witness = steps[0].file().expect("a step changes something");
        let is_too_old = self.cluster.protocol_with(owner).is_some_and(|it| it < RECEIPTED_UPDATE.since);
        let lane = (interrupt::intent().is_some() && !is_too_old).then(|| Lane::take(self, dir));
        let receipt = lane.as_ref().map(|lane| lane.id);
        intent::note(Some(receipt.map_or(Note::AskedBlindly, Note::Asked)));
        let verdict = self.await_verdict((owner, receipt), (dir, description), witness, steps).await?;
        intent::note_answer((verdict == Verdict::Done).then(|| outcome_of(steps)));
        Ok(verdict)
    }

    async fn await_verdict(
        &self,
        (owner, receipt): (NodeId, Option<CallId>),
        (dir, description): (FileId, &Description),
        witness: FileId,
        steps: &[Step<'_>],
    ) -> Result<Verdict> {
        let (to, request) = ((owner, PendingRequest::Update(witness)), (dir, description, steps));
        let answer = match receipt {
            Some(id) => Box::pin(self.send_pending_request(to, RECEIPTED_UPDATE, (id, request))).await,
            None => self.send_pending_request(to, UPDATE, request).await,
        };
        // The links of an interrupted call must still be resolved. It fails at its next try.
        let Ok(verdict) = answer else {
            return Ok(Verdict::Declined);
        };
        failpoint("fs.update.after_answer").await;
        if let Some(verdict @ (Verdict::Done | Verdict::Found(_))) = verdict {
            self.directories.routes.note_verdict(dir, owner);
            return Ok(verdict);
        }
        match verdict {
            Some(_) => self.directories.routes.forget(dir),
            None => self.directories.routes.doubt(dir),
        }
        let Step { name, expected, .. } = &steps[0];
        let key = *DirEntry::keys(name, &self.superblock).start();
        if verdict.is_none() && self.is_named(dir, key, witness).await? == expected.is_none() {
            env::reached("an owner died between its commit and its answer");
            return Ok(Verdict::Done);
        }
        Ok(Verdict::Declined)
    }

    pub(super) fn serve_updates(&self) {
        self.serve(UPDATE, async |fs, asker, request| fs.answer_update(asker, None, request).await);
        self.serve(RECEIPTED_UPDATE, async |fs, asker, (id, request)| {
            fs.answer_update(asker, Some(id), request).await
        });
    }

    async fn answer_update(
        &self,
        asker: NodeId,
        receipt: Option<CallId>,
        (dir, description, steps, reading): Request,
    ) -> (Verdict, Reading) {
        let is_own = receipt.is_none_or(|id| (id.asker, id.dir) == (asker, dir));
        let Some(file) = steps.first().and_then(Step::file).filter(|_| is_own) else {
            return (Verdict::Declined, Reading::now());
        };
        let mut order = Order::new(asker, PendingRequest::Update(file), reading);
        order.receipt = receipt;
        let (came_at, serve) = (env::now(), Box::pin(self.serve_update(order, dir, description, steps)));
        let verdict = match self.run_pending_request(asker, order.pending_request, serve).await {
            // The change may yet be replayed, so this node, which is stopping, must not deny it.
            Err(Error::Stopped) => self.fall_silent().await,
            verdict => verdict.unwrap_or(Verdict::Declined),
        };
        if verdict == Verdict::Done {
            self.note_pace(dir, came_at.elapsed());
        }
        failpoint("fs.update.owner_before_answer").await;
        (verdict, Reading::now())
    }

    async fn serve_update(
        &self,
        mut order: Order,
        dir: FileId,
        description: Description,
        steps: Vec<Step<'static>>,
    ) -> Result<Verdict> {
        if !self.is_sound(dir, &steps) {
            return Ok(Verdict::Declined);
        }
        self.room_to_free().await?;
        for renewals in 0.. {
            match self.try_update(order, dir, &description, &steps).await? {
                Attempt::Ended(verdict) => return Ok(verdict),
                // A batch that is due confirms it once and for all, and keeps the directory no longer for that.
                Attempt::Overtaken if renewals < RENEWALS_MAX && !self.directories.batches.is_due(dir) => {}
                Attempt::Overtaken | Attempt::Late => break,
            }
            let Some(renewed) = Box::pin(self.renew(order, dir)).await else { return Ok(Verdict::Declined) };
            order = renewed;
        }
        Box::pin(self.join_batch(order, dir, description, steps)).await
    }

    /// Makes an update, unless that would keep the directory locked for a round trip.
    async fn try_update(
        &self,
        order: Order,
        dir: FileId,
        description: &Description,
        steps: &[Step<'_>],
    ) -> Result<Attempt> {
        let Some(guard) = self.as_owner(dir, Mode::Exclusive).await else {
            return Ok(Attempt::Ended(Verdict::Declined));
        };
        self.provisionally(async |provisional| {
            // One that is put off tells nobody anything, and so waits for no commit.
            let locked = provisional.load_unread(dir, guard).await?;
            locked.ownership.note_request();
            if !order.is_in_term()
                || self.may_be_read_unseen(&locked)
                || !self.cluster.may_serve_at_once(order.asker)
            {
                return Ok(Attempt::Late);
            }
            if self.is_overtaken(order, dir, steps.iter().map(|step| &*step.name)) {
                return Ok(Attempt::Overtaken);
            }
            let verdict = self.make_update(provisional, order, &locked, description, steps).await;
            drop(locked);
            failpoint("fs.update.owner_before_durable").await;
            verdict.map(Attempt::Ended)
        })
        .await
    }

    pub(super) async fn make_update(
        &self,
        provisional: &Provisional<'_>,
        order: Order,
        dir: &Exclusive,
        description: &Description,
        steps: &[Step<'_>],
    ) -> Result<Verdict> {
        // If the directory is gone or the pool is empty, the asker takes the lock and deals with that itself.
        let verdict = self.update(order, dir, description, steps).await.inspect_err(|_| dir.disown());
        provisional.rest_on(dir.last_change.get());
        verdict
    }

    async fn update(
        &self,
        order: Order,
        dir: &Exclusive,
        description: &Description,
        steps: &[Step<'_>],
    ) -> Result<Verdict> {
        dir.expect_directory()?;
        if dir.is_prepared() || *description != Description::of(self, dir).await? {
            return Ok(Verdict::Declined);
        }
        let space = Reservation::empty(&self.pool);
        let (time, mut edit) = (now(), Edit::new(self, dir, &space));
        for (step, steps_left) in steps.iter().zip((0..steps.len()).rev()) {
            // A node that keeps replacing its own last file would otherwise be ahead of the convoy every time.
            let gives_way = steps_left == 0
                && step.expected.is_some()
                && self.directories.convoys.awaits(dir.id, &step.name);
            match edit.tree.find(&step.name).await? {
                found if found == step.expected && !gives_way => {
                    edit.set_entry(&step.name, step.new, time).await?
                }
                found if steps_left == 0 => return Ok(Verdict::Found(found)),
                _ => return Ok(Verdict::Declined),
            }
        }
        if let Some(id) = order.receipt {
            edit.write_receipt(id, outcome_of(steps)).await?;
        }
        Ok(if self.commit_for(order, &[dir], [edit]).await? { Verdict::Done } else { Verdict::Declined })
    }

    /// Commits `edits` of the `inodes` for `order`, of which the first is the owned directory. False if the
    /// asker may no longer want it. The caller must not answer before the commit is durable.
    pub(super) async fn commit_for<'a, E>(
        &self,
        order: Order,
        inodes: &[&Exclusive],
        edits: E,
    ) -> Result<bool>
    where
        E: AsMut<[Edit<'a>]> + IntoIterator<Item = Edit<'a>>,
    {
        if !order.is_accepted {
            failpoint("fs.update.owner_before_decision").await;
        }
        // From here on nobody is shown the old state, so the change takes effect before the asker is recovered,
        // however long it takes. Whoever resolves a dead asker's link therefore finds it.
        for inode in inodes {
            self.stop_caching(inode).await;
        }
        if self.accept(order).await.is_none() {
            return Ok(false);
        }
        let lsn = self.commit(edits).await?;
        inodes.iter().for_each(|inode| inode.rests_on.set(lsn));
        self.note_served(inodes[0], order.asker);
        self.counters.changes_served.update(|count| count + 1);
        Ok(true)
    }

    /// Whether `steps`, which came from the network, are what a node would ask for.
    fn is_sound(&self, dir: FileId, steps: &[Step<'_>]) -> bool {
        let is_sound = |step: &Step| {
            let is_possible = |target: &Target| target.file != dir && self.is_plausible(target.file);
            DirEntry::is_name(&step.name)
                && step.expected != step.new
                && [step.expected, step.new].iter().flatten().all(is_possible)
        };
        matches!(steps.len(), 1 | 2) && steps.iter().all(is_sound)
    }
}
