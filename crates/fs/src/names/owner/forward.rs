//! Forwarded calls: a removal or a rename that the owner runs as if it were its own.
//!
//! The requester holds no lock. The owner fetches the files and the other directory, makes one transaction
//! over them all, and keeps the files. That serves what no update can express. And since the owner decides
//! which files the names stand for, it cannot lose a race: the files of a name that all nodes fight over
//! gather at the owner.

use std::borrow::Cow;

use allmend_env::{self as env, Instant, failpoint};
use allmend_format::item::DirEntry;
use allmend_format::{FileId, NodeId};
use allmend_locks::Mode;
use serde::{Deserialize, Serialize};

use super::completion::{CallId, Tag};
use super::credentials::{CallerCheck, Credentials};
use super::deadline::{Deadline, OwnerTime};
use super::route::TRIES_MAX;
use crate::inode::{Edit, Exclusive, Provisional};
use crate::names::Directories;
use crate::names::entries::Target;
use crate::names::locking::Origin;
use crate::space::Reservation;
use crate::{Caller, Error, Lock, Rename, Renamed, Result, peers};

/// The errors that are a call's proper answer. After any other, the requester runs the call itself.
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

/// How often a call is sent, if it comes too late or the owner asks for more of the caller's credentials.
const ROUNDS_MAX: u32 = 6;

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
enum ForwardReply {
    Done(Renamed),
    /// With one of [`REFUSALS`], unless the answer to one of these queries would have changed that.
    Refused(usize, Vec<CallerCheck>),
    /// Its deadline had passed.
    Late,
    NotOwner,
    Failed,
}

/// What an owner knows of a call that it runs for another node.
#[derive(Clone, Copy)]
pub struct Forwarded {
    id: CallId,
    deadline: Deadline,
    pub arrived: Instant,
}

/// A call, the file that its first name is thought to stand for, and its caller.
type ForwardRequest = (CallId, Call<'static>, Option<Target>, Credentials);

impl Call<'_> {
    fn names(&self) -> &[(FileId, Cow<'_, [u8]>)] {
        match self {
            Self::Remove { name, .. } => std::slice::from_ref(name),
            Self::Rename { names, .. } => names,
        }
    }
}

impl Directories {
    /// Has `owner`, which owns `dir`, run `call`. `None` means that nothing has changed, and the call is to be
    /// tried again. If it would fail again at an owner, this uses up its `tries`.
    pub(in crate::names) async fn forward(
        &self,
        (dir, owner): (FileId, NodeId),
        call: &Call<'_>,
        caller: &dyn Caller,
        tries: &mut u32,
    ) -> Result<Option<Renamed>> {
        env::reached("a call was forwarded");
        let (hints, names) = (&self.hints, call.names());
        let guess = hints.guess(names[0].0, &names[0].1);
        let mut credentials = Credentials::of(caller);
        for (dir, _) in names {
            let permissions = self.permissions(*dir).await?;
            credentials.learn_for(caller, |credentials| permissions.check_change(credentials).is_ok());
        }

        let tag = Tag::take(self, dir).await?;
        for _ in 0..ROUNDS_MAX {
            // A crash must not keep this change and lose what the caller did before it.
            self.volume.journal.durable(self.inodes.last_for_call()).await?;
            failpoint("fs.update.before_request").await;
            let Some(clock) = self.read_clock(owner, dir).await else { return Ok(None) };
            let request = (tag.id, call, guess, &credentials);
            let reply = self.request_change((owner, clock), dir, peers::FORWARD, &request).await?;
            failpoint("fs.update.after_answer").await;
            match reply {
                Some(ForwardReply::Done(files)) => return Ok(Some(files)),
                Some(ForwardReply::Refused(_, queries)) if !queries.is_empty() => {
                    credentials.learn(caller, queries)
                }
                Some(ForwardReply::Refused(error, _)) if error < REFUSALS.len() => {
                    return Err(REFUSALS[error].clone());
                }
                Some(ForwardReply::Late) => {}
                Some(ForwardReply::Refused(..) | ForwardReply::Failed) => break,
                Some(ForwardReply::NotOwner) => {
                    self.routes.forget(dir);
                    return Ok(None);
                }
                None => {
                    self.routes.forget(dir);
                    let completion = tag.completion().await?;
                    completion.inspect(|_| env::reached("a dead owner had left a completion record"));
                    return Ok(completion);
                }
            }
        }
        *tries = TRIES_MAX;
        Ok(None)
    }

    pub(super) fn serve_forwarded_calls(&self) {
        self.volume.serve(
            self.this.clone(),
            peers::FORWARD,
            async |dirs, requester, (deadline, request): (Deadline, ForwardRequest)| {
                (dirs.serve_forwarded(requester, deadline, request).await, OwnerTime::now())
            },
        );
    }

    async fn serve_forwarded(
        &self,
        requester: NodeId,
        deadline: Deadline,
        request: ForwardRequest,
    ) -> ForwardReply {
        let (id, call, guess, credentials) = request;
        let is_owner = self.volume.locks.is_sticky(Lock::File(id.dir).key());
        let Some(turn) = self.volume.background_turn().filter(|_| is_owner) else {
            return ForwardReply::NotOwner;
        };
        let is_sound =
            |(dir, name): &(FileId, Cow<[u8]>)| self.could_be_directory(*dir) && DirEntry::is_name(name);
        let names = call.names();
        if id.requester != requester
            || !names.iter().all(is_sound)
            || names.iter().all(|(dir, _)| *dir != id.dir)
        {
            return ForwardReply::Failed;
        }
        let forwarded = Forwarded { id, deadline, arrived: env::now() };
        let outcome = self.run_forwarded(forwarded, &call, guess, &credentials).await;
        // A node that is leaving fails a wait for space as `Stopped`, and must then be able to go.
        drop(turn);
        let reply = match outcome {
            Ok(files) => ForwardReply::Done(files),
            // The change may yet be replayed, so this node, which is stopping, must not deny it.
            Err(Error::Stopped) => std::future::pending().await,
            Err(Error::Contended) => ForwardReply::NotOwner,
            Err(Error::Interrupted) => ForwardReply::Late,
            Err(error) => {
                let is_it =
                    |refusal: &Error| std::mem::discriminant(refusal) == std::mem::discriminant(&error);
                let refusal = REFUSALS.iter().position(is_it);
                refusal.map_or(ForwardReply::Failed, |it| {
                    ForwardReply::Refused(it, credentials.take_unanswered())
                })
            }
        };
        failpoint("fs.update.owner_before_answer").await;
        reply
    }

    async fn run_forwarded(
        &self,
        forwarded: Forwarded,
        call: &Call<'_>,
        guess: Option<Target>,
        caller: &Credentials,
    ) -> Result<Renamed> {
        // The file is fetched with nothing else held, so that the calls which queue for one name fetch theirs side
        // by side.
        let guess = guess.filter(|guess| self.volume.is_plausible(guess.file));
        if let (Some(_), (dir, name)) = (guess, &call.names()[0]) {
            self.hints.note(*dir, name, guess);
        }
        if let Call::Rename { names, joins: true, .. } = call {
            self.own_together(names.each_ref().map(|(dir, name)| (*dir, &**name))).await?;
        }
        if let Some(guess) = guess {
            drop(self.volume.locks.lock(Lock::File(guess.file).key(), Mode::Exclusive).await?);
        }
        let run = async |provisional: &Provisional<'_>, space: &Reservation| {
            let outcome = match call {
                Call::Remove { name: (dir, name), is_directory } => {
                    let removed = self.remove_here(
                        provisional,
                        (*dir, name),
                        *is_directory,
                        caller,
                        space,
                        Origin::Forwarded(forwarded),
                    );
                    removed.await.map(|moved| Renamed { moved, other: None })
                }
                Call::Rename { names, rule, .. } => {
                    let names = names.each_ref().map(|(dir, name)| (*dir, &**name));
                    self.rename_here(provisional, names, *rule, caller, space, Origin::Forwarded(forwarded))
                        .await
                }
            };
            provisional.rest_on(self.volume.journal.last());
            failpoint("fs.update.owner_before_durable").await;
            outcome
        };
        self.allocator
            .with_space(async |space| self.inodes.provisionally(async |it| run(it, space).await).await)
            .await
    }

    /// Commits the `edits` of a removal or a rename over `inodes`. If the call was forwarded, the commit carries
    /// the completion record for its `files`.
    pub(in crate::names) async fn commit_call(
        &self,
        provisional: &Provisional<'_>,
        origin: Origin,
        inodes: &[Exclusive],
        mut edits: Vec<Edit<'_>>,
        files: Renamed,
    ) -> Result<()> {
        let Origin::Forwarded(Forwarded { id, deadline, .. }) = origin else {
            return self.inodes.commit(edits).await.map(drop);
        };
        let edit = edits.iter_mut().find(|edit| edit.file() == id.dir).expect("the call names the directory");
        edit.record_completion(id, files).await?;
        let deadline = self.renew_if_passed(id, deadline).await;
        let mut inodes: Vec<_> = inodes.iter().collect();
        inodes.sort_by_key(|inode| inode.id != id.dir);
        if self.commit_for(provisional, (id.requester, deadline), &inodes, edits).await? {
            Ok(())
        } else {
            Err(Error::Interrupted)
        }
    }
}
