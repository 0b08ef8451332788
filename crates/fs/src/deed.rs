//! What a call was about to do when its node ended, and how a successor finishes it without doing anything twice.
//!
//! Before each step that may take effect, the call leaves a [`Deed`] where its successor will find it. That one compares the
//! deed with the volume, whose journals have been replayed by then.
//!
//! - A change of names is decided by one transaction, here or at a directory's owner. If that has landed, the call only
//!   gives its answer. If it has not, the call starts afresh.
//! - A change of one file's bytes or attributes may have landed in part. It is made again in the same place, provided that
//!   nobody else has changed the file since. So the second time alters nothing that the first had done.
//!
//! **Whatever the volume does not prove stays in doubt,** and the call fails.

use std::cell::{Cell, RefCell};

use allmend_env::reached;
use allmend_format::inode::{self, Time};
use allmend_format::{Block, FileId};
use serde::{Deserialize, Serialize};

use crate::inode::Inode;
use crate::names::{CallId, SentUpdate};
use crate::{Error, Fs, Renamed, Result, interrupt, peers};

/// A deed keeps this many of a file's latest states. If a crash goes back to an earlier one, the change stays in doubt.
const STATES_MAX: usize = 16;

/// Its encoding passes between releases, so a variant is never changed.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) enum Deed {
    /// Nothing that would show, such as a prepared link.
    #[default]
    Nothing,
    Unknown,
    /// A change of names that is durable, and the files that it has found under them.
    Landed(Renamed),
    /// One that is made by a transaction of this node's.
    Committed(Renamed, Vec<Stamp>),
    Updated(Renamed, SentUpdate),
    Forwarded(CallId),
    /// A change of one file, with the latest states that it has had since just before the call's first step.
    Changed(FileId, Vec<State>, Option<Place>),
}

type Moment = (i64, u32);

fn moment(time: Time) -> Moment {
    (time.seconds(), time.nanos())
}

/// An inode as one transaction leaves it.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct Stamp {
    file: FileId,
    version: u64,
    /// The time of change that it gets, unless it had that already.
    changed: Option<Moment>,
    is_new: bool,
}

impl Stamp {
    pub fn of(before: Option<Time>, after: &Block) -> Self {
        let changed = Some(after.inode().changed).filter(|it| Some(*it) != before).map(moment);
        Self { file: after.owner().as_file(), version: after.version(), changed, is_new: before.is_none() }
    }
}

/// A file's time of change and its size. Every change that a program can see gives it another.
#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub(crate) struct State(Moment, u64);

impl State {
    pub fn new(changed: Time, size: u64) -> Self {
        Self(moment(changed), size)
    }

    pub fn of_fields(fields: &inode::Inode) -> Self {
        Self::new(fields.changed, fields.size.get())
    }

    fn of(inode: &Inode) -> Self {
        let buffered = inode.buffer.borrow().as_ref().map(|buffer| Self::new(buffer.modified, buffer.size));
        buffered.unwrap_or_else(|| Self::of_fields(&inode.fields()))
    }
}

/// The offset and the length of a write.
type Place = (u64, usize);

/// What is about to happen in this very turn.
pub(crate) enum Step<'a> {
    /// It takes the place of all that the call has done so far.
    Whole(Deed),
    Change(&'a Inode, State),
}

type Keep = Box<dyn Fn(&[u8])>;

/// The deed of a call that a successor may have to finish.
pub(crate) struct Log {
    deed: RefCell<Deed>,
    place: Cell<Option<Place>>,
    /// Whether an earlier node may have made some of its change, or has made all.
    is_repeated: Cell<bool>,
    keep: Keep,
}

impl Log {
    fn set(&self, deed: Deed) {
        (self.keep)(&peers::encode(&deed));
        self.deed.replace(deed);
    }

    /// It fails if the `step` could undo what somebody has done since an earlier node took it.
    pub fn note(&self, step: Step) -> Result<()> {
        let last = self.deed.borrow().clone();
        let deed = match (step, last) {
            (Step::Change(inode, after), Deed::Changed(file, mut states, place))
                if file == inode.id
                    && states.contains(&State::of(inode))
                    && place.is_none_or(|it| Some(it) == self.place.get()) =>
            {
                states.push(after);
                states.drain(..states.len().saturating_sub(STATES_MAX));
                Deed::Changed(file, states, self.place.get())
            }
            _ if self.is_repeated.get() => return Err(Error::InDoubt),
            (Step::Change(inode, after), Deed::Nothing) => {
                Deed::Changed(inode.id, vec![State::of(inode), after], self.place.get())
            }
            (Step::Change(..), _) => Deed::Unknown,
            (Step::Whole(deed), _) => deed,
        };
        self.set(deed);
        Ok(())
    }
}

/// Has `keep` called with the running call's deed, just before each step that changes anything, here or through another node.
pub fn keep_deeds(keep: impl Fn(&[u8]) + 'static) {
    let (deed, place, is_repeated) = Default::default();
    interrupt::begin_log(Log { deed, place, is_repeated, keep: Box::new(keep) });
}

/// For a request to an owner, and for its answer.
pub(crate) fn note(deed: impl FnOnce() -> Deed) {
    interrupt::with_log(|log| log.set(deed()));
}

/// Whether the running call must commit after this many `steps`, so that its deed keeps every state that a crash can leave.
pub(crate) fn must_commit_after(steps: usize) -> bool {
    steps > 0 && steps.is_multiple_of(STATES_MAX / 2) && interrupt::with_log(|_| ()).is_some()
}

/// The outcome of the running call, if an earlier node has made its change of names.
pub(crate) fn landed() -> Option<Renamed> {
    interrupt::with_log(|log| match *log.deed.borrow() {
        Deed::Landed(files) if log.is_repeated.get() => Some(files),
        _ => None,
    })?
}

/// Whether an earlier node has made the running call's change of `inode`, which is as that has left it.
pub(crate) fn has_changed(inode: &Inode) -> bool {
    let has = |log: &Log| match &*log.deed.borrow() {
        Deed::Changed(file, states, _) => {
            log.is_repeated.get() && *file == inode.id && states.last() == Some(&State::of(inode))
        }
        _ => false,
    };
    interrupt::with_log(has) == Some(true)
}

/// Where an earlier node has begun to put the running call's write.
pub(crate) fn earlier_offset() -> Option<u64> {
    interrupt::with_log(|log| log.place.get().filter(|_| log.is_repeated.get()))?.map(|(offset, _)| offset)
}

/// Says where that write is going.
pub(crate) fn note_place(offset: u64, length: usize) {
    interrupt::with_log(|log| log.place.set(Some((offset, length))));
}

impl Fs {
    /// Lets the running call, which [keeps its deeds](keep_deeds), go on from the last `deed` that an earlier node kept of it. No
    /// owner may still act on that node's requests.
    ///
    /// Returns whether the change may have been made, so that the call must not fail as if it had not.
    #[allmend_env::boxed]
    pub async fn resume(&self, deed: &[u8]) -> Result<bool> {
        let landed = |files: Option<Renamed>| files.map_or(Deed::Nothing, Deed::Landed);
        let deed = match postcard::from_bytes(deed).unwrap_or(Deed::Unknown) {
            Deed::Unknown => return Err(Error::InDoubt),
            Deed::Committed(files, stamps) => landed(self.was_committed(&stamps).await?.then_some(files)),
            Deed::Updated(files, update) => landed(self.was_updated(&update).await?.then_some(files)),
            Deed::Forwarded(call) => landed(self.inherited_receipt(call).await?),
            deed => deed,
        };
        match deed {
            Deed::Nothing => reached("a successor found that a change had not landed"),
            Deed::Landed(_) => reached("a successor found that a change had landed"),
            _ => reached("a successor repeated a change of a file"),
        }
        let go_on = |log: &Log| {
            if let Deed::Changed(.., place) = deed {
                log.place.set(place);
            }
            log.is_repeated.set(!matches!(deed, Deed::Nothing));
            log.set(deed);
            log.is_repeated.get()
        };
        interrupt::with_log(go_on).ok_or(Error::InDoubt)
    }

    /// A transaction is whole or absent, so one inode that nobody has changed since can tell.
    async fn was_committed(&self, stamps: &[Stamp]) -> Result<bool> {
        for stamp in stamps {
            let locked = match self.shared(stamp.file).await {
                Err(Error::Stale) => continue,
                locked => locked?,
            };
            if locked.block().version() < stamp.version {
                return Ok(false);
            } else if stamp.is_new || stamp.changed == Some(moment(locked.fields().changed)) {
                return Ok(true);
            }
        }
        Err(Error::InDoubt)
    }
}
