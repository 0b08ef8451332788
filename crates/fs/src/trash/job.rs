//! One listing or restore, in steps. Each step checks the rights of whoever asks for it.
//!
//! A user is shown what he could have read: he must be able to search each directory on the way to the path, to list each
//! one below it, and to read the file. For what has been removed, its last permissions count.

use std::cell::RefCell;
use std::collections::BTreeSet;
use std::time::{Duration, SystemTime};

use allmend_env::Pace;
use allmend_format::FileId;
use allmend_format::inode::{FileKind, Flag, Inode, PERMISSION_BITS, Time};
use allmend_format::trash::Record;
use allmend_locks::Mode;
use futures::{StreamExt, stream};
use serde::{Deserialize, Serialize};

use super::pending::{Entries, Name, Path, Pending};
use super::restore::Destination;
use super::search::{Finds, Search};
use crate::admin::unless_deleted;
use crate::names::check_name;
use crate::{Caller, Error, Fs, Permissions, READ, Result};

/// How many names a step deals with side by side.
const WIDTH: usize = 32;

/// What to do with the trash at a path and below it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct TrashQuery {
    /// The names on the way from the directory that is asked. They need not exist any more.
    pub path: Vec<Vec<u8>>,
    /// Leaves out what was removed earlier.
    pub since: Option<SystemTime>,
    /// Leaves out what was removed then or later.
    pub before: Option<SystemTime>,
    /// Whether times of day may say which version of a name is the latest.
    #[serde(default)]
    pub trusts_clocks: bool,
    /// What to do with the rest.
    pub action: TrashAction,
}

/// See [`TrashQuery`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum TrashAction {
    /// Tells of every version of every name.
    List,
    /// Puts back the latest version of each name that is vacant, and any directories above the path that are missing.
    Restore,
    /// The same, but what had the path gets this one, whose directory must exist.
    RestoreTo(Vec<Vec<u8>>),
}

/// What a job has to tell. Each path goes on from the query's: it is empty, or begins with a slash.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum TrashEvent {
    /// No tree with a trash reaches the path or lies below it.
    NoTrash,
    /// This is in the trash.
    Listed(TrashItem),
    /// This name is back, durably.
    Restored(Vec<u8>, FileKind),
    /// This one stays in the trash, with all below it.
    Left(Vec<u8>, Obstacle),
    /// The job has ended.
    End,
}

/// Why something is not restored.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Obstacle {
    /// Another file has the name.
    Exists,
    /// The caller could not have read it.
    Unreadable,
    /// He may not put it there.
    Denied,
    /// It is somebody else's, and would give privileges.
    Privileged,
    /// It has another name in a tree with another quota.
    OtherQuota,
    /// The directory for it does not exist.
    NoDirectory,
    /// A directory that lets more users in has taken the place of its own.
    Usurped,
    /// It is somebody else's, and has changed since or still has another name.
    LivesOn,
    /// It is immutable or append-only, and gets no further name.
    Protected,
    /// This directory had entries that the caller may not see.
    Withheld,
    /// It cannot be read, or a part of the trash cannot that may have had more.
    Damaged,
    /// A later save has the name, so nothing is missing.
    Replaced,
    /// Only by comparing clocks could its latest version be told.
    Unordered,
}

/// A removed name, and its file.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[allow(missing_docs, reason = "as in `Attr`")]
pub struct TrashItem {
    pub path: Vec<u8>,
    pub file: FileId,
    pub kind: FileKind,
    pub size: u64,
    pub permissions: u32,
    pub uid: u32,
    pub gid: u32,
    pub removed: SystemTime,
    pub remover: u32,
}

/// A listing or a restore that is under way. It holds no lock between its steps, and can be dropped at any of them.
pub struct TrashJob {
    start: FileId,
    /// The directory by which the caller has shown that his mount is not read-only. It must lie above all that is restored.
    writable: FileId,
    query: TrashQuery,
    /// `None` before the first step.
    finds: Option<Finds>,
    pending: Pending<Destination>,
    /// The files that it has brought back from having no name, and that have more records.
    revived: RefCell<BTreeSet<FileId>>,
    /// What has ended it. It is told after the events that came before.
    failure: Option<Error>,
}

/// What has come of a [`Name`].
#[derive(Default)]
pub(super) struct Visit {
    pub events: Vec<TrashEvent>,
    /// The directories whose records come next, and where those are restored.
    pub sources: Vec<FileId>,
    pub destination: Option<Destination>,
    /// Further directories that have had the name, and why their records cannot follow.
    pub barred: Vec<(FileId, Obstacle)>,
}

/// What all the work of one step needs.
#[derive(Clone, Copy)]
pub(super) struct Step<'a> {
    pub fs: &'a Fs,
    pub caller: &'a dyn Caller,
    pub query: &'a TrashQuery,
    pub revived: &'a RefCell<BTreeSet<FileId>>,
}

impl TrashQuery {
    /// The path that a restore adds to.
    pub fn destination(&self) -> &[Vec<u8>] {
        if let TrashAction::RestoreTo(path) = &self.action { path } else { &self.path }
    }

    pub(super) fn covers(&self, removed: Time) -> bool {
        let removed = system_time(removed);
        self.since.is_none_or(|since| since <= removed) && self.before.is_none_or(|before| removed < before)
    }
}

impl TrashJob {
    /// A job for `query`, whose paths begin at the directory `start`.
    pub fn new(start: FileId, query: TrashQuery) -> Result<Self> {
        query.path.iter().chain(query.destination()).try_for_each(|name| check_name(name))?;
        Ok(Self {
            start,
            writable: start,
            query,
            finds: None,
            pending: Pending::default(),
            revived: RefCell::default(),
            failure: None,
        })
    }

    /// Has the paths begin at a directory above the one that was given, unless a step has been taken.
    pub fn start_at(&mut self, start: FileId) {
        self.start = if self.finds.is_none() { start } else { self.start };
    }

    /// Does some more. After an error the job cannot go on, but a new one takes up what is left.
    #[allmend_env::boxed]
    pub async fn step(&mut self, fs: &Fs, caller: &dyn Caller) -> Result<Vec<TrashEvent>> {
        self.failure.clone().map_or(Ok(()), Err)?;
        let (step, mut events) =
            (Step { fs, caller, query: &self.query, revived: &self.revived }, Vec::new());
        if self.finds.is_none() {
            step.expect_on_the_way(self.start, self.writable).await?;
        }
        let outcome = match &mut self.finds {
            None => {
                step.begin(self.start, self.finds.insert(Finds::default()), &mut self.pending, &mut events)
                    .await
            }
            Some(finds) => step.go_on(finds, &mut self.pending, &mut events).await,
        };
        self.failure = outcome.clone().err();
        if events.is_empty() {
            outcome?;
        }
        if self.query.action != TrashAction::List {
            fs.journal.durable(fs.journal.last()).await?;
        }
        events.extend(self.has_ended().then_some(TrashEvent::End));
        Ok(events)
    }

    /// Whether it has told of its [`TrashEvent::End`].
    pub fn has_ended(&self) -> bool {
        self.finds.is_some() && self.pending.is_empty() && self.failure.is_none()
    }

    /// Ends it. To drop a job with millions of records would hold up the node.
    #[allmend_env::boxed]
    pub async fn abandon(self) {
        self.pending.abandon().await;
        self.finds.unwrap_or_default().abandon().await;
    }

    /// Takes all its steps.
    #[allmend_env::boxed]
    pub async fn finish(mut self, fs: &Fs, caller: &dyn Caller) -> Result<Vec<TrashEvent>> {
        let mut events = Vec::new();
        while events.pop_if(|last| *last == TrashEvent::End).is_none() {
            events.extend(self.step(fs, caller).await?);
        }
        Ok(events)
    }
}

impl Step<'_> {
    async fn begin(
        self,
        start: FileId,
        finds: &mut Finds,
        pending: &mut Pending<Destination>,
        events: &mut Vec<TrashEvent>,
    ) -> Result<()> {
        let Self { fs, caller, query, .. } = self;
        let moved = self.moved_by_earlier_run(start).await?;
        let mut versions = Search { fs, caller, finds }.run(start, query, moved).await?;
        versions.live = versions.live.or(moved);
        if finds.trees.is_empty() {
            events.push(TrashEvent::NoTrash);
            return Ok(());
        }
        events.extend(finds.met_damage.then(|| TrashEvent::Left(Vec::new(), Obstacle::Damaged)));
        versions.removed.sort_by_key(|record| std::cmp::Reverse((record.removal.time, record.key)));
        let name = Name { path: Path::default(), versions, place: None };
        if query.action == TrashAction::List {
            pending.begin_with(Some(name));
            return Ok(());
        }
        match self.make_way(start, name, finds, events).await {
            Ok(name) => pending.begin_with(name),
            Err(error) => events.push(TrashEvent::Left(Vec::new(), Obstacle::behind(error)?)),
        }
        Ok(())
    }

    async fn go_on(
        self,
        finds: &mut Finds,
        pending: &mut Pending<Destination>,
        events: &mut Vec<TrashEvent>,
    ) -> Result<()> {
        let names = pending.next_step(self.query.action == TrashAction::List).await;
        let visit = async |name: &Name<Destination>| match self.query.action {
            TrashAction::List => self.list(name).await,
            _ => self.restore(name).await,
        };
        // No call's future may be dropped half way, so a failure waits for the others.
        let visits: Vec<_> = stream::iter(&names).map(visit).buffered(WIDTH).collect().await;
        let (mut search, mut outcome) = (Search { fs: self.fs, caller: self.caller, finds }, Ok(()));
        for (above, visit) in names.iter().zip(visits) {
            let followed = async { self.follow(&above.path, visit?, &mut search, pending, events).await };
            match followed.await.map_err(Obstacle::behind) {
                Ok(()) => {}
                Err(Ok(obstacle)) => events.push(TrashEvent::Left(above.path.to_vec(), obstacle)),
                Err(Err(error)) => outcome = outcome.and(Err(error)),
            }
        }
        outcome
    }

    /// Tells of the `visit` to `path`, and queues the names below that.
    async fn follow(
        self,
        path: &Path,
        visit: Visit,
        search: &mut Search<'_>,
        pending: &mut Pending<Destination>,
        events: &mut Vec<TrashEvent>,
    ) -> Result<()> {
        events.extend(visit.events);
        let barred = visit.barred.into_iter().filter(|(dir, _)| search.finds.has_entries(*dir));
        let (mut obstacles, mut entries) =
            (BTreeSet::from_iter(barred.map(|(_, why)| why)), Entries::default());
        let pace = Pace::default();
        for dir in visit.sources {
            pace.step().await;
            // What others have removed from a directory that has stood all along is no part of his loss.
            if search.add_entries(dir, &mut entries).await?
                && self.query.action != TrashAction::List
                && self
                    .fs
                    .last_attributes(dir)
                    .await?
                    .is_some_and(|it| it.links == 0 || it.has(Flag::Restored))
            {
                obstacles.insert(Obstacle::Withheld);
            }
        }
        events.extend(obstacles.into_iter().map(|obstacle| TrashEvent::Left(path.to_vec(), obstacle)));
        pending.push(path, entries, visit.destination);
        Ok(())
    }

    async fn list(self, name: &Name<Destination>) -> Result<Visit> {
        let pace = Pace::default();
        let mut visit = Visit { sources: Vec::from_iter(name.versions.live), ..Visit::default() };
        for record @ Record { removal, .. } in &name.versions.removed {
            pace.step().await;
            visit.sources.extend(removal.file.is_directory().then_some(removal.file));
            if self.query.covers(removal.time)
                && let Some((fields, permissions)) = self.look_at(record, Mode::Shared).await?
                && permissions.check(self.caller, READ).is_ok()
                && !self.has_lived_on(record, &fields, &permissions)
            {
                visit.events.push(TrashEvent::Listed(TrashItem {
                    path: name.path.to_vec(),
                    file: removal.file,
                    kind: fields.kind(),
                    size: fields.size.get(),
                    permissions: permissions.mode & PERMISSION_BITS,
                    uid: permissions.uid,
                    gid: permissions.gid,
                    removed: system_time(removal.time),
                    remover: removal.remover,
                }));
            }
        }
        Ok(visit)
    }

    /// The file of `record`, unless it has expired, or has that name again.
    pub async fn look_at(self, record: &Record, mode: Mode) -> Result<Option<(Inode, Permissions)>> {
        let removal = &record.removal;
        let found = self.fs.peek(removal.file, mode).await?;
        if found.is_none()
            && self
                .fs
                .records(record.bin, record.key..=record.key, 1)
                .await?
                .iter()
                .any(|it| it.removal.file == removal.file)
        {
            return Err(self.fs.diagnose(removal.file).await);
        }
        if found.as_ref().is_some_and(|(fields, _)| fields.links != 0) {
            let named =
                unless_deleted(self.fs.resolve(removal.dir, &removal.name).await)?.and_then(|(file, _)| file);
            return Ok(found.filter(|_| !removal.file.is_directory() && named != Some(removal.file)));
        }
        Ok(found)
    }
}

impl Obstacle {
    /// The one that an `error` stands for, if the job can go on with its other names.
    fn behind(error: Error) -> Result<Self> {
        match error {
            Error::Denied => Ok(Self::Denied),
            _ if error.is_damage() => Ok(Self::Damaged),
            _ => Err(error),
        }
    }
}

impl TrashEvent {
    /// Adds it to a stream of events.
    pub fn encode(&self, stream: &mut Vec<u8>) {
        stream.extend(crate::peers::encode(self));
    }

    /// Takes the whole events off the front of such a `stream`.
    pub fn decode(stream: &mut Vec<u8>) -> Vec<Self> {
        let (mut events, mut rest) = (Vec::new(), &stream[..]);
        while let Ok((event, after)) = postcard::take_from_bytes(rest) {
            events.push(event);
            rest = after;
        }
        stream.drain(..stream.len() - rest.len());
        events
    }
}

pub(super) fn system_time(time: Time) -> SystemTime {
    SystemTime::UNIX_EPOCH + Duration::new(time.seconds().clamp(0, 1 << 34) as u64, time.nanos())
}
