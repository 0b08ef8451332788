//! What a call is about to do, and how a successor looks up whether it was done.
//!
//! **Just before a change may take effect, its call notes where the receipt will be,** in memory that outlives its node. One
//! transaction makes the change and the receipt, so there are both or neither.
//!
//! - For a transaction of this node's, the receipt is the commit itself. The call notes its [`Ticket`], and the journal's replay
//!   records where the commits ended.
//! - For a change that a directory's owner makes, it is an item of that directory (`names/owner/receipt.rs`).
//!
//! With a receipt the call only gives its answer, whatever has become of its files since. Without one it starts afresh.
//! Its other transactions, such as a prepared link or a step of a preallocation, show nothing or may be repeated.
//!
//! Only bytes that are overwritten in place can show before their commit. See [`Overwrite`].

use std::cell::{Cell, RefCell};
use std::ops::Range;
use std::rc::{Rc, Weak};

use allmend_env::reached;
use allmend_format::inode;
use allmend_journal::{Journal, Ticket};
use serde::{Deserialize, Serialize};

use crate::names::CallId;
use crate::{Error, Fs, Renamed, Result, interrupt, peers};

/// An [`Overwrite`] of more stretches than this takes in the gaps between them.
const STRETCHES_MAX: usize = 8;

/// What a change has done.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) enum Outcome {
    /// It has changed these files, or their names.
    Files(Renamed),
    /// It has written these bytes, or made the file that long if they are none.
    Written { start: u64, end: u64 },
}

/// One thing that a call has noted. Its encoding passes between releases, so a variant is never changed.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) enum Note {
    /// The change is durable.
    Made(Outcome),
    /// It has been made if this commit has landed.
    Committing(Ticket, Outcome),
    /// An owner may make it, and leaves a receipt if so.
    Asked(CallId),
    /// An owner may make it that is too old to leave one.
    AskedBlindly,
    Overwriting(Overwrite),
}

/// Bytes of a file that a write may have changed in place, though its commit has not landed.
///
/// Another node may have read them and written over them since, and then the write must not be made again. So it is only
/// finished if nobody has changed the contents, or if those bytes are as it would leave them.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Overwrite {
    /// Where the whole write begins.
    pub start: u64,
    pub stretches: Vec<Range<u64>>,
    /// The file as its last transaction had left it.
    pub contents: Contents,
}

/// Tells one state of a file's contents from all others. A crash can make a version come twice, but not with one time.
#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub(crate) struct Contents(u64, i64, u32);

impl Contents {
    pub fn of(fields: &inode::Inode) -> Self {
        Self(fields.content_version.get(), fields.modified.seconds(), fields.modified.nanos())
    }
}

/// The notes of a call that a successor may have to finish.
pub struct Intent {
    /// Oldest first. Only a copy, which is a series of writes, has more than one outcome.
    notes: RefCell<Vec<Note>>,
    /// What an earlier node has done for the call.
    inherited: Cell<Option<Outcome>>,
    /// What it has left unfinished after that.
    unfinished: RefCell<Option<Overwrite>>,
    keep: Box<Keep>,
}

type Keep = dyn Fn(&[u8]);

impl Intent {
    /// Has `keep` called with the running call's notes whenever they change, for as long as the result lives.
    pub fn keep(keep: impl Fn(&[u8]) + 'static) -> Rc<Self> {
        let (notes, inherited, unfinished) = Default::default();
        let intent = Rc::new(Self { notes, inherited, unfinished, keep: Box::new(keep) });
        interrupt::set_intent(&intent);
        intent
    }

    /// Whether an earlier node has done any of the change, so that the call must not fail as if nothing had happened.
    pub fn has_shown(&self) -> bool {
        self.inherited.get().is_some() || self.unfinished.borrow().is_some()
    }

    /// Where the bytes end that an earlier node has copied for the call. It fails if that may have changed any beyond.
    pub fn copied_to(&self) -> Result<Option<u64>> {
        match self.inherited.get() {
            _ if self.unfinished.borrow().is_some() => Err(Error::InDoubt),
            Some(Outcome::Written { end, .. }) => Ok(Some(end)),
            _ => Ok(None),
        }
    }

    fn change(&self, change: impl FnOnce(&mut Vec<Note>)) {
        let notes = &mut *self.notes.borrow_mut();
        change(notes);
        (self.keep)(&peers::encode(notes));
    }
}

/// The outcome that a call has once a transaction is durable.
#[derive(Clone)]
pub(crate) struct Due(Weak<Intent>, Outcome);

impl Due {
    /// `None` unless the running call keeps notes.
    pub fn of_this_call(outcome: Outcome) -> Option<Self> {
        Some(Self(Rc::downgrade(&interrupt::intent()?), outcome))
    }

    /// Whether its call has yet to be answered.
    pub fn is_awaited(&self) -> bool {
        self.0.strong_count() > 0
    }

    /// Notes that the next transaction of `journal`, which must follow in this turn, is that one.
    pub fn note_commit(&self, journal: &Journal) {
        let (Some(intent), ticket) = (self.0.upgrade(), journal.ticket()) else { return };
        intent.change(|notes| {
            let is_sure = |note: &Note| matches!(note, Note::Committing(it, _) if journal.has_landed(*it));
            notes.drain(..notes.iter().rposition(is_sure).unwrap_or(0));
            notes.retain(|note| !matches!(note, Note::Committing(it, _) if *it == ticket));
            notes.push(Note::Committing(ticket, self.1));
        });
    }

    /// Notes that these `stretches` of a file are about to change in place, as far as they are its write's.
    pub fn note_overwrite(&self, contents: Contents, stretches: &[Range<u64>]) {
        let (Some(intent), Outcome::Written { start, end }) = (self.0.upgrade(), self.1) else { return };
        let own = stretches.iter().map(|it| it.start.max(start)..it.end.min(end));
        let mut stretches = Vec::from_iter(own.filter(|it| !it.is_empty()));
        if stretches.is_empty() {
            return;
        }
        intent.change(|notes| {
            if let Some(Note::Overwriting(last)) = notes.pop_if(|it| matches!(it, Note::Overwriting(_))) {
                stretches.extend(last.stretches);
            }
            stretches.sort_unstable_by_key(|it| it.start);
            let joins_all = stretches.len() > STRETCHES_MAX;
            stretches.dedup_by(|next, last| {
                let joins = joins_all || next.start <= last.end;
                last.end = if joins { last.end.max(next.end) } else { last.end };
                joins
            });
            notes.push(Note::Overwriting(Overwrite { start, stretches, contents }));
        });
    }
}

/// Replaces the running call's notes, for a request to an owner or for its answer.
pub(crate) fn note(note: Option<Note>) {
    interrupt::intent().inspect(|intent| intent.change(|notes| *notes = Vec::from_iter(note)));
}

/// Notes the answer of an owner that has changed these `files`, or has changed nothing.
pub(crate) fn note_answer(files: Option<Renamed>) {
    note(files.map(|files| Note::Made(Outcome::Files(files))));
}

/// What an earlier node has done for the running call.
pub(crate) fn inherited() -> Option<Outcome> {
    interrupt::intent()?.inherited.get()
}

/// The files that it has changed for it, if that was no write.
pub(crate) fn inherited_files() -> Option<Renamed> {
    if let Outcome::Files(files) = inherited()? { Some(files) } else { None }
}

/// The overwrite that it has left unfinished.
pub(crate) fn unfinished_overwrite() -> Option<Overwrite> {
    interrupt::intent()?.unfinished.borrow().clone()
}

impl Fs {
    /// Lets a call go on from the last `notes` that an earlier node has kept of it. That node must have ended, and no owner may
    /// still be within the term of one of its requests.
    #[allmend_env::boxed]
    pub async fn resume(&self, intent: &Intent, notes: &[u8]) -> Result<()> {
        let notes: Vec<Note> = postcard::from_bytes(notes).or(Err(Error::InDoubt))?;
        let (mut outcome, mut unfinished) = (None, None);
        for note in notes.into_iter().rev() {
            match note {
                Note::Made(made) => outcome = Some(made),
                Note::Committing(ticket, due) => outcome = self.has_landed(ticket).await?.then_some(due),
                Note::Asked(call) => {
                    self.outlast(call.asker).await?;
                    outcome = self.inherited_receipt(call).await?.map(Outcome::Files);
                }
                Note::AskedBlindly => return Err(Error::InDoubt),
                Note::Overwriting(overwrite) => unfinished = Some(overwrite),
            }
            if outcome.is_some() {
                break;
            }
        }
        match (outcome, &unfinished) {
            (_, Some(_)) => reached("a successor found an unfinished overwrite"),
            (Some(_), None) => reached("a successor found a receipt"),
            (None, None) => reached("a successor found that there is no receipt"),
        }
        intent.inherited.set(outcome);
        intent.unfinished.replace(unfinished.clone());
        // A receipt does not last for ever, and this node too may end before the answer.
        let found = outcome.map(Note::Made).into_iter().chain(unfinished.map(Note::Overwriting));
        intent.change(|notes| *notes = found.collect());
        Ok(())
    }

    async fn has_landed(&self, ticket: Ticket) -> Result<bool> {
        self.outlast(ticket.writer()).await?;
        allmend_journal::look_up(&self.disk, &self.superblock, ticket).await?.ok_or(Error::InDoubt)
    }
}
