//! Files that are written with one call and then left open, so that no close makes them durable.
//!
//! Every node always has a few seconds of them, and some have been synced by another node. When its mount
//! ends, other nodes read them: that shows what time alone, another node's fsync and a clean unmount keep.

use std::collections::VecDeque;
use std::fs::File;

use rand::Rng;
use rustix::fs::{AtFlags, OFlags};

use super::client::{Client, Step};
use super::posix::{ATOMIC_BYTES, absent_as_none, open_at, read_whole, write_once};
use crate::history::{Answer, Call, Chore, NOTHING, Object, Stamp, Via};
use crate::pattern::{Family, Pattern};

const SIZES_BYTES: [usize; 5] = [104, 3000, 4096, 20_000, 70_000];
/// One note in so many is as long as an atomic write can be.
const LONG_EVERY: Stamp = 23;
const PATTERN: Pattern = Pattern::new(Family::Note, 0);
/// How many notes a node keeps open.
const OPEN_LIMIT: usize = 20;

/// A file that was written once.
#[derive(Clone, Copy)]
pub struct Note {
    stamp: Stamp,
    node: usize,
}

impl Note {
    fn path(self) -> String {
        format!("notes/{}/{}", self.node, self.stamp)
    }

    fn size_bytes(self) -> usize {
        let usual = SIZES_BYTES[self.stamp as usize % SIZES_BYTES.len()];
        if self.stamp.is_multiple_of(LONG_EVERY) { ATOMIC_BYTES } else { usual }
    }
}

/// The notes that one client has open, oldest first.
#[derive(Default)]
pub struct Notebook(VecDeque<(Note, File)>);

impl Client {
    /// Writes a note, which `witness` then syncs through a descriptor that has read nothing.
    pub fn write_note(&mut self, book: &mut Notebook, witness: Option<&mut Client>) -> Step {
        let note = Note { stamp: self.load.stamp(), node: self.node };
        let (object, bytes) = (Object::Note(note.stamp), PATTERN.fill(note.stamp, note.size_bytes()));
        let file = self.create(&note.path())?;
        let access = if self.rng.random() { OFlags::RDONLY } else { OFlags::RDWR };
        // A failure is the witness's own, and recorded as such. The note may be gone with a dead writer.
        let witness = witness.and_then(|witness| {
            let root = witness.root.clone();
            let open = || absent_as_none(open_at(&root, &note.path(), access));
            Some((witness.chore(Chore::Open, open).ok()??, witness))
        });
        let written = self.call(object, Call::Set(note.stamp), || write_once(&file, &bytes, 0));
        book.0.push_back((note, file));
        written?;
        if let Some((file, witness)) = witness {
            let sync = || if note.stamp.is_multiple_of(2) { file.sync_all() } else { file.sync_data() };
            let sync = || sync().map(|()| Answer::Done);
            witness.visit(|witness| witness.call(object, Call::Chore(Chore::Sync), sync).map(drop));
        }
        Ok(())
    }

    /// Closes and removes the oldest notes, if too many are open.
    pub fn discard_notes(&mut self, book: &mut Notebook) -> Step {
        for (note, file) in book.0.drain(..book.0.len().saturating_sub(OPEN_LIMIT)) {
            self.close(file)?;
            self.remove_note(note)?;
        }
        Ok(())
    }

    /// Leaves the open notes for others to read. The mount has ended, or the load has.
    pub fn abandon_notes(&mut self, book: Notebook) {
        self.load.notes().extend(book.0.into_iter().map(|(note, _)| note));
    }

    /// Reads and removes the notes that others have left.
    pub fn collect_notes(&mut self) -> Step {
        loop {
            let Some(note) = self.load.notes().pop() else { return Ok(()) };
            self.read_note(note).inspect_err(|_| self.load.notes().push(note))?;
            self.remove_note(note)?;
        }
    }

    fn read_note(&mut self, note: Note) -> Step {
        let root = self.root.clone();
        let read = || {
            let file = open_at(&root, &note.path(), OFlags::RDONLY);
            let bytes = absent_as_none(file.and_then(|file| read_whole(&file, note.size_bytes(), PATTERN)))?;
            Ok(match bytes.filter(|bytes| !bytes.is_empty()) {
                None => Answer::Value(NOTHING),
                Some(bytes) => PATTERN
                    .verify(&bytes, note.stamp, note.size_bytes())
                    .map_or_else(Answer::Wrong, |()| Answer::Value(note.stamp)),
            })
        };
        self.call(Object::Note(note.stamp), Call::Get(Via::Open), read).map(drop)
    }

    fn remove_note(&mut self, note: Note) -> Step {
        self.remove_if_present(&note.path(), AtFlags::empty()).map(drop)
    }
}
