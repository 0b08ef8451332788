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
//! So that this holds for overwrites too, they get new blocks (`data/out_of_place.rs`). See [`Overwrite`] for where it cannot.

use std::cell::{Cell, RefCell};
use std::ops::Range;
use std::rc::{Rc, Weak};

use allmend_env::{Bug, planted, reached};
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

/// Bytes of a file that a write may have changed, though its last transaction has not landed. It has found no space for new
/// blocks, or has so many extents that it takes several transactions.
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
    /// The commit without which none of those bytes has changed, unless some are written in place.
    first_commit: Option<Ticket>,
}

impl Overwrite {
    /// Takes in an `earlier` part of the same call.
    fn absorb(&mut self, earlier: Self) {
        self.first_commit = self.first_commit.and(earlier.first_commit);
        self.stretches.extend(earlier.stretches);
    }

    fn join_stretches(&mut self) {
        self.stretches.sort_unstable_by_key(|it| it.start);
        let joins_all = self.stretches.len() > STRETCHES_MAX;
        self.stretches.dedup_by(|next, last| {
            let joins = joins_all || next.start <= last.end;
            last.end = if joins { last.end.max(next.end) } else { last.end };
            joins
        });
    }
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
    is_resumed: Cell<bool>,
    keep: Box<Keep>,
}

type Keep = dyn Fn(&[u8]);

impl Intent {
    /// Has `keep` called with the running call's notes whenever they change, for as long as the result lives.
    pub fn keep(keep: impl Fn(&[u8]) + 'static) -> Rc<Self> {
        let (notes, inherited, unfinished, is_resumed) = Default::default();
        let intent = Rc::new(Self { notes, inherited, unfinished, is_resumed, keep: Box::new(keep) });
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

/// What a call has done once a transaction is durable.
#[derive(Clone)]
pub(crate) struct Due {
    intent: Weak<Intent>,
    outcome: Outcome,
    /// Set if it has then come only so far.
    part: Option<Box<Overwrite>>,
}

impl Due {
    /// `None` unless the running call keeps notes.
    pub fn of_this_call(outcome: Outcome) -> Option<Self> {
        Some(Self { intent: Rc::downgrade(&interrupt::intent()?), outcome, part: None })
    }

    /// Whether its call has yet to be answered.
    pub fn is_awaited(&self) -> bool {
        self.intent.strong_count() > 0
    }

    /// For a step that changes only these `stretches` of a file with such `contents`. `None` if they are none of its write's.
    pub fn in_part(&self, contents: Contents, stretches: &[Range<u64>]) -> Option<Self> {
        let Outcome::Written { start, end } = self.outcome else { return None };
        let own = stretches.iter().map(|it| it.start.max(start)..it.end.min(end));
        let stretches = Vec::from_iter(own.filter(|it| !it.is_empty()));
        (!stretches.is_empty()).then(|| Self {
            part: Some(Box::new(Overwrite { start, stretches, contents, first_commit: None })),
            ..self.clone()
        })
    }

    /// Notes that the next transaction of `journal`, which must follow in this turn, is that one.
    pub fn note_commit(&self, journal: &Journal) {
        let (Some(intent), ticket) = (self.intent.upgrade(), journal.ticket()) else { return };
        if self.part.is_some() {
            return self.note_part(Some(ticket));
        }
        intent.change(|notes| {
            let is_sure = |note: &Note| matches!(note, Note::Committing(it, _) if journal.has_landed(*it));
            notes.drain(..notes.iter().rposition(is_sure).unwrap_or(0));
            notes.retain(|note| !matches!(note, Note::Committing(it, _) if *it == ticket));
            notes.push(Note::Committing(ticket, self.outcome));
        });
    }

    /// Notes that its part is about to be written in place.
    pub fn note_in_place(&self) {
        self.note_part(None);
    }

    fn note_part(&self, first_commit: Option<Ticket>) {
        let (Some(intent), Some(part)) = (self.intent.upgrade(), self.part.clone()) else { return };
        let mut part = Overwrite { first_commit, ..*part };
        intent.change(|notes| {
            if let Some(Note::Overwriting(last)) = notes.pop_if(|it| matches!(it, Note::Overwriting(_))) {
                part.absorb(last);
            }
            part.join_stretches();
            notes.push(Note::Overwriting(part));
        });
    }
}

/// Replaces the running call's notes, for a request to an owner or for its answer.
pub(crate) fn note(note: Option<Note>) {
    interrupt::intent().inspect(|intent| intent.change(|notes| *notes = Vec::from_iter(note)));
}

/// Notes the answer of an owner that has changed these `files`, or has changed nothing.
pub(crate) fn note_answer(files: Option<Renamed>) {
    interrupt::set_made_by_owner(files.is_some());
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
                    reached("a successor looked for an owner's receipt");
                    self.outlast(call.asker).await?;
                    let receipt = self.inherited_receipt(call).await?;
                    outcome = receipt.filter(|_| !planted(Bug::OwnersReceiptMissed)).map(Outcome::Files);
                }
                Note::AskedBlindly => return Err(Error::InDoubt),
                Note::Overwriting(Overwrite { first_commit: Some(ticket), .. })
                    if !self.has_landed(ticket).await? => {}
                Note::Overwriting(overwrite) => {
                    unfinished = Some(Overwrite { first_commit: None, ..overwrite })
                }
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
        intent.is_resumed.set(true);
        intent.inherited.set(outcome);
        intent.unfinished.replace(unfinished.clone());
        // A receipt does not last for ever, and this node too may end before the answer.
        let found = outcome.map(Note::Made).into_iter().chain(unfinished.map(Note::Overwriting));
        intent.change(|notes| *notes = found.collect());
        Ok(())
    }

    /// Whether an earlier node has begun the running call's change, whatever has come of that.
    pub fn is_resuming(&self) -> bool {
        interrupt::intent().is_some_and(|it| it.is_resumed.get())
    }

    /// Whether an earlier node has made the running call's change, so that nothing may refuse it any more.
    pub fn has_receipt(&self) -> bool {
        inherited().is_some()
    }

    /// The bytes that an earlier node has written for the running call.
    pub fn written_by_earlier_node(&self) -> Option<Range<u64>> {
        if let Outcome::Written { start, end } = inherited()? { Some(start..end) } else { None }
    }

    /// Notes that the running call needs no transaction, since an earlier one has written its `bytes`. Unless that is durable,
    /// the caller must end with this node.
    pub fn note_written_already(&self, Range { start, end }: Range<u64>) {
        note(Some(Note::Made(Outcome::Written { start, end })));
    }

    async fn has_landed(&self, ticket: Ticket) -> Result<bool> {
        self.outlast(ticket.writer()).await?;
        let has_landed = allmend_journal::look_up(&self.disk, &self.superblock, ticket).await?;
        Ok(has_landed.ok_or(Error::InDoubt)? || planted(Bug::ReceiptWithoutCommit))
    }
}
