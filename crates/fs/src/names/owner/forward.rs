//! Forwarded calls: a removal or a rename that the owner runs as if it were its own.
//!
//! The asker holds no lock. The owner fetches the files and the other directory, makes one transaction over them all,
//! and keeps the files. That serves what no update can express. And since the owner decides which files the names
//! stand for, it cannot lose a race: the files of a name that all nodes fight over gather at the owner.

use std::borrow::Cow;

use allmend_env::{self as env, failpoint};
use allmend_format::item::DirEntry;
use allmend_format::{FileId, NodeId};
use allmend_journal::Lsn;
use allmend_locks::Mode;
use serde::{Deserialize, Serialize};

use super::convoy::Change;
use super::credentials::{Credentials, Query};
use super::pending_request::{Order, PendingRequest};
use super::reading::Reading;
use super::receipt::{CallId, Lane};
use super::route::TRIES_MAX;
use crate::inode::tree::Tree;
use crate::inode::txn::Edit;
use crate::inode::{Exclusive, Provisional};
use crate::intent::{self, Note};
use crate::names::entries::Target;
use crate::names::moves::takes_turns;
use crate::names::scope::Origin;
use crate::peers::{Channel, Question, SentAs};
use crate::space::Reservation;
use crate::{Caller, Error, Fs, Lock, Rename, Renamed, Result};

const FORWARD: Question<Request, (Reply, Reading)> = Question::new(Channel::Forward);

/// The errors that are a call's proper answer. After any other, the asker runs the call itself.
const REFUSALS: [Error; 10] = [
    Error::NotFound,
    Error::Exists,
    Error::NotDirectory,
    Error::IsDirectory,
    Error::NotEmpty,
    Error::Invalid,
    Error::NotPermitted,
    Error::Denied,
    Error::Displaced,
    Error::OtherQuota,
];

/// How often an owner may ask for more of the caller's credentials.
const ROUNDS_MAX: u32 = 6;

/// How many convoys a call tries, if others keep taking its file or its other directory away while it waits.
const FETCHES_MAX: u32 = 3;

/// What can be forwarded.
#[derive(Serialize, Deserialize)]
pub enum Call<'a> {
    Remove {
        name: (FileId, Cow<'a, [u8]>),
        is_directory: bool,
    },
    Rename {
        names: [(FileId, Cow<'a, [u8]>); 2],
        rule: Rename,
        /// Whether the other directory is shared too, so that the owner had better keep both.
        joins: bool,
    },
}

#[derive(Serialize, Deserialize)]
enum Reply {
    Done(Renamed),
    /// With one of [`REFUSALS`], unless the answer to one of these queries would have changed that.
    Refused(usize, Vec<Query>),
    /// Nothing has changed, and the asker is to look for the owner again.
    NotOwner,
    Failed,
}

/// A call, the file that its first name is thought to stand for, and its caller.
type Request = (CallId, Call<'static>, Option<Target>, Credentials);

impl SentAs<Request> for ((CallId, &Call<'_>, Option<Target>, &Credentials), Reading) {}

impl Call<'_> {
    /// What it does, if a convoy could make it.
    fn for_convoy(&self) -> Option<Change> {
        let own = |(dir, name): &(FileId, Cow<[u8]>)| (*dir, (**name).into());
        match self {
            Self::Remove { name, is_directory: false } => Some(Change { from: own(name), to: None }),
            Self::Rename {
                names: [from, to], rule: rule @ (Rename::Replace | Rename::NoReplace), ..
            } => Some(Change { from: own(from), to: Some((own(to), *rule)) }),
            _ => None,
        }
    }

    fn names(&self) -> &[(FileId, Cow<'_, [u8]>)] {
        match self {
            Self::Remove { name, .. } => std::slice::from_ref(name),
            Self::Rename { names, .. } => names,
        }
    }
}

impl Fs {
    /// Has `owner`, which owns `dir`, run `call`. `None` means that nothing has changed, and the call is to be
    /// tried again. If it would fail again at an owner, this uses up its `tries`.
    pub(crate) async fn forward(
        &self,
        (dir, owner): (FileId, NodeId),
        call: &Call<'_>,
        caller: &dyn Caller,
        tries: &mut u32,
    ) -> Result<Option<Renamed>> {
        env::reached("a call was forwarded");
        let (hints, names) = (&self.directories.hints, call.names());
        let guesses: Vec<_> = names.iter().map(|(dir, name)| hints.guess(*dir, name)).collect();
        let mut credentials = Credentials::of(caller);
        let directories = guesses.iter().flatten().filter(|guess| guess.is_directory());
        credentials
            .learn(caller, directories.map(|guess| Some(guess.file)).chain([None]).map(Query::MayRemove));
        if matches!(call, Call::Rename { .. }) && takes_turns() {
            if self.cluster.protocol_with(owner) >= Some(13) {
                credentials.learn(caller, [Query::HasTurn]);
            } else if !caller.has_turn() && guesses.iter().flatten().any(|guess| guess.is_directory()) {
                // That owner would have no pledges gathered.
                return Err(Error::Displaced);
            }
        }
        for (dir, _) in names {
            let permissions = self.permissions(*dir).await?;
            credentials.learn_for(caller, |credentials| permissions.check_change(credentials).is_ok());
            // A right for which no reason can be given cannot travel.
            if permissions.check_change(&credentials).is_err() && permissions.check_change(caller).is_ok() {
                *tries = TRIES_MAX;
                return Ok(None);
            }
        }

        let lane = Lane::take_pinned(self, dir).await?;
        self.forward_in(&lane, owner, (call, guesses[0]), (caller, credentials), tries).await
    }

    async fn forward_in(
        &self,
        lane: &Lane<'_>,
        owner: NodeId,
        (call, guess): (&Call<'_>, Option<Target>),
        (caller, mut credentials): (&dyn Caller, Credentials),
        tries: &mut u32,
    ) -> Result<Option<Renamed>> {
        let dir = lane.id.dir;
        caller.followers().inspect(|followers| self.expect_gathering(lane.id.serial, followers));
        for _ in 0..ROUNDS_MAX {
            self.journal.durable(self.last_before(caller)).await?;
            failpoint("fs.update.before_request").await;
            let (pending_request, request) =
                (PendingRequest::Forwarded(lane.id.serial), (lane.id, call, guess, &credentials));
            intent::note(Some(Note::Asked(lane.id)));
            let reply = self.send_pending_request((owner, pending_request), FORWARD, request).await?;
            failpoint("fs.update.after_answer").await;
            // The lane's next call replaces the receipt.
            match reply {
                Some(Reply::Done(files)) => intent::note_answer(Some(files)),
                Some(_) => intent::note_answer(None),
                None => {}
            }
            match reply {
                Some(Reply::Done(files)) => return Ok(Some(files)),
                Some(Reply::Refused(_, queries)) if !queries.is_empty() => credentials.learn(caller, queries),
                Some(Reply::Refused(error, _)) if error < REFUSALS.len() => {
                    return Err(REFUSALS[error].clone());
                }
                Some(Reply::Refused(..) | Reply::Failed) => break,
                Some(Reply::NotOwner) => {
                    self.directories.routes.forget(dir);
                    return Ok(None);
                }
                None => {
                    self.directories.routes.doubt(dir);
                    let receipt = lane.receipt().await?;
                    receipt.inspect(|_| env::reached("a dead owner had left a receipt"));
                    intent::note_answer(receipt);
                    return Ok(receipt);
                }
            }
        }
        *tries = TRIES_MAX;
        Ok(None)
    }

    pub(super) fn serve_forwarded_calls(&self) {
        self.serve(FORWARD, async |fs, asker, (id, call, guess, credentials): Request| {
            let is_owner = fs.locks.is_sticky(Lock::File(id.dir).key());
            let Some(_turn) = fs.background_turn().filter(|_| is_owner) else {
                return (Reply::NotOwner, Reading::now());
            };
            let is_sound =
                |(dir, name): &(FileId, Cow<[u8]>)| fs.could_be_directory(*dir) && DirEntry::is_name(name);
            let names = call.names();
            if id.asker != asker || !names.iter().all(is_sound) || names.iter().all(|(dir, _)| *dir != id.dir)
            {
                return (Reply::Failed, Reading::now());
            }
            let run = Box::pin(fs.run_forwarded(id, &call, guess, &credentials));
            let reply = match fs.run_pending_request(asker, PendingRequest::Forwarded(id.serial), run).await {
                Ok(files) => Reply::Done(files),
                // The change may yet be replayed, so this node, which is stopping, must not deny it.
                Err(Error::Stopped) => fs.fall_silent().await,
                // After a failure the asker would take the directory, though it may only have been slow to confirm.
                Err(Error::Contended | Error::Interrupted) => Reply::NotOwner,
                Err(error) => {
                    let is_it =
                        |refusal: &Error| std::mem::discriminant(refusal) == std::mem::discriminant(&error);
                    let refusal = REFUSALS.iter().position(is_it);
                    refusal.map_or(Reply::Failed, |it| Reply::Refused(it, credentials.take_unanswered()))
                }
            };
            failpoint("fs.update.owner_before_answer").await;
            (reply, Reading::now())
        });
    }

    async fn run_forwarded(
        &self,
        id: CallId,
        call: &Call<'_>,
        guess: Option<Target>,
        caller: &Credentials,
    ) -> Result<Renamed> {
        let borrows =
            matches!(call, Call::Rename { joins: false, .. }) && guess.is_some_and(|it| !it.is_directory());
        let origin = Origin {
            forwarded: Some((id, Order::forwarded(id))),
            began: env::now(),
            insists: false,
            borrows,
        };
        let guess = guess.filter(|guess| self.is_plausible(guess.file));
        if let (Some(_), (dir, name)) = (guess, &call.names()[0]) {
            self.directories.hints.note(*dir, name, guess);
        }
        if let Call::Rename { names, joins: true, .. } = call {
            self.own_together(names.each_ref().map(|(dir, name)| (*dir, &**name))).await?;
        }
        if let Some(source) = guess {
            let others = || call.names().iter().map(|(dir, _)| *dir).filter(|dir| *dir != id.dir);
            for _ in 0..FETCHES_MAX {
                // The files are fetched with nothing else held, so that the calls which queue for one directory fetch theirs side
                // by side.
                tokio::join!(self.bring(source.file), self.guess_replaced(id.dir, call)).0?;
                let Some(change) = call.for_convoy().filter(|_| !source.is_directory()) else { break };
                for other in others() {
                    self.bring(other).await?;
                }
                if let Some(renamed) = self.join_convoy(id, change, source, caller).await? {
                    return Ok(renamed);
                }
                if !self.locks.is_sticky(Lock::File(id.dir).key()) {
                    return Err(Error::Contended);
                }
                let is_at_hand =
                    |file| self.locks.lock_cached(Lock::File(file).key(), Mode::Exclusive).is_some();
                if is_at_hand(source.file) && others().all(is_at_hand) {
                    break;
                }
            }
        }
        let run = async |provisional: &Provisional<'_>, space: &Reservation| {
            let outcome = match call {
                Call::Remove { name: (dir, name), is_directory } => {
                    let removed =
                        self.remove_here(provisional, (*dir, name), *is_directory, caller, space, origin);
                    removed.await.map(Renamed::only)
                }
                Call::Rename { names, rule, .. } => {
                    let names = names.each_ref().map(|(dir, name)| (*dir, &**name));
                    self.rename_here(provisional, names, *rule, caller, space, origin).await
                }
            };
            provisional.rest_on(self.journal.last());
            failpoint("fs.update.owner_before_durable").await;
            outcome
        };
        self.with_space(async |space| self.provisionally(async |it| run(it, space).await).await).await
    }

    /// Leaves a hint of the file that `call` would replace in `dir`. Updates leave none.
    async fn guess_replaced(&self, dir: FileId, call: &Call<'_>) {
        let Some((_, name)) = call.names().get(1).filter(|(to_dir, _)| *to_dir == dir) else { return };
        let Some(guard) = self.as_owner(dir, Mode::Shared).await else { return };
        // Nobody is told what this finds.
        let guess = self.provisionally(async |provisional| {
            let locked = provisional.load_part(dir, guard, |_| Lsn::default()).await?;
            locked.expect_directory()?;
            self.directories.hints.note(dir, name, Tree::of(self, &locked).find(name).await?);
            Ok(())
        });
        _ = guess.await;
    }

    /// Commits the `edits` of a removal or a rename over `inodes`. If the call was `forwarded`, the commit carries
    /// the receipt for its `files`.
    pub(crate) async fn commit_call(
        &self,
        forwarded: Option<(CallId, Order)>,
        inodes: &[Exclusive],
        mut edits: Vec<Edit<'_>>,
        files: Renamed,
    ) -> Result<()> {
        let Some((id, order)) = forwarded else {
            edits[0].decide(files);
            return self.commit(edits).await.map(drop);
        };
        let edit = edits.iter_mut().find(|edit| edit.file() == id.dir).expect("the call names the directory");
        edit.write_receipt(id, files).await?;
        let mut inodes: Vec<_> = inodes.iter().collect();
        inodes.sort_by_key(|inode| inode.id != id.dir);
        if self.commit_for(order, &inodes, edits).await? { Ok(()) } else { Err(Error::Interrupted) }
    }
}
