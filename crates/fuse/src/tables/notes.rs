//! Bytes of any length in the tables. A note that is being replaced reads as the old one or as the new.

use std::collections::BTreeMap;

use zerocopy::IntoBytes;

use super::{Field, Record, Table, Tables};
use crate::protocol::abi::Opcode;
use crate::protocol::request::Request;

pub(super) const WORDS: usize = 512;

/// The words of a chunk: the serial number of its note, the note's name, its place in the note, how many chunks that
/// has, and its bytes.
const SERIAL: usize = 0;
const NAME: usize = 1;
const PLACE: usize = 2;
const COUNT: usize = 3;
const BYTES: usize = 4;

const CHUNK_BYTES: usize = 8 * (WORDS - BYTES - 1);

/// The name of a chunk that is no note, but the [`Slip`] of the request whose number it has for a place. Its count is zero, so
/// an older release takes it for a part of an unfinished note, and drops it.
const SLIP: u64 = u64::MAX;

/// The words at which the two halves of a slip begin. Its word [`BYTES`] names the one that counts, or is zero.
const HALVES: [usize; 2] = [BYTES + 1, (BYTES + 1 + WORDS) / 2];

/// What a note is about.
#[derive(Clone, Copy)]
pub enum Note {
    /// The jobs that are barred.
    Barred,
    /// The advisory locks that other nodes hold in trust.
    Bequest,
    /// The id of those, from before other nodes are asked to hold them until that note is written.
    Estate,
    /// The node whose advisory locks are in their table, and those that have tried to take them up.
    LockHolders,
    /// The closes that have ended locks while no node served.
    Closes,
    /// The directories whose dentries may be elsewhere than their records say.
    Strays,
    /// The directories whose records the latest renames have changed, each after the number of its request.
    Renamed,
    /// The calls whose later pieces have been written with their first.
    WrittenAhead,
    /// The threads whose renames have been sent back.
    SecondTries,
    /// Some of those, each with the ending of the name under which it is to find a private inode.
    SecondTargets,
    /// A request with this number, which the kernel cannot send again.
    Request(u64),
}

impl Note {
    const FIRST_REQUEST: u64 = 16;

    fn name(self) -> u64 {
        match self {
            Self::Barred => 1,
            Self::Bequest => 2,
            Self::Closes => 3,
            Self::SecondTargets => 6,
            Self::Strays => 8,
            Self::Renamed => 10,
            Self::Estate => 12,
            Self::LockHolders => 11,
            Self::SecondTries => 14,
            Self::WrittenAhead => 15,
            Self::Request(unique) => Self::FIRST_REQUEST + unique,
        }
    }
}

/// The notes of one call's [intent](allmend_fs::Intent). Those that are being replaced read as the old ones or as the new.
#[derive(Clone, Copy)]
pub(crate) struct Slip(Record);

impl Slip {
    /// If the `bytes` do not fit, it reads as empty, which leaves its call in doubt.
    pub fn set(self, bytes: &[u8]) {
        let half = HALVES[usize::from(self.0.get(BYTES) == HALVES[0] as u64)];
        let fits = bytes.len() < 8 * (HALVES[1] - HALVES[0]) - 8;
        self.0.set_bytes(half, if fits { bytes } else { &[] });
        self.0.set(BYTES, half as u64);
    }

    pub fn get(self) -> Vec<u8> {
        let half = HALVES.into_iter().find(|half| *half as u64 == self.0.get(BYTES));
        half.into_iter().flat_map(|half| self.0.bytes(half)).collect()
    }
}

/// The chunks of each note, in order.
#[derive(Default)]
pub(super) struct Index {
    notes: BTreeMap<u64, Vec<Record>>,
    last_serial: u64,
}

impl Index {
    pub fn read(table: &Table) -> Self {
        let (mut versions, mut index) = (BTreeMap::<u64, Vec<Record>>::new(), Self::default());
        table.records().for_each(|chunk| versions.entry(chunk.get(SERIAL)).or_default().push(chunk));
        for (serial, mut chunks) in versions {
            index.last_serial = serial;
            chunks.sort_by_key(|chunk| chunk.get(PLACE));
            if chunks[0].get(NAME) == SLIP {
                continue;
            }
            let is_whole = chunks.len() as u64 == chunks[0].get(COUNT);
            let unwanted =
                if is_whole { index.notes.insert(chunks[0].get(NAME), chunks) } else { Some(chunks) };
            unwanted.into_iter().flatten().for_each(|chunk| table.remove(chunk));
        }
        index
    }
}

impl Tables {
    /// Replaces a note. Without `bytes` there is none.
    pub fn write_note(&self, note: Note, bytes: &[u8]) {
        let index = &mut *self.notes.borrow_mut();
        index.last_serial += 1;
        let write = |(place, part)| {
            let chunk = self.chunks.add(&[]);
            chunk.set_bytes(BYTES, part);
            chunk.set(NAME, note.name());
            chunk.set(PLACE, place as u64);
            chunk.set(COUNT, bytes.len().div_ceil(CHUNK_BYTES) as u64);
            chunk.set(SERIAL, index.last_serial);
            chunk
        };
        let old = match Vec::from_iter(bytes.chunks(CHUNK_BYTES).enumerate().map(write)) {
            chunks if chunks.is_empty() => index.notes.remove(&note.name()),
            chunks => index.notes.insert(note.name(), chunks),
        };
        old.into_iter().flatten().for_each(|chunk| self.chunks.remove(chunk));
    }

    /// Adds an empty slip for the request with this number.
    pub(crate) fn add_slip(&self, unique: u64) -> Slip {
        let index = &mut *self.notes.borrow_mut();
        index.last_serial += 1;
        Slip(self.chunks.add(&[index.last_serial, SLIP, unique, 0, 0]))
    }

    /// Each of those, with its request.
    pub(crate) fn slips(&self) -> impl Iterator<Item = (u64, Slip)> + use<> {
        self.chunks
            .records()
            .filter(|chunk| chunk.get(NAME) == SLIP)
            .map(|chunk| (chunk.get(PLACE), Slip(chunk)))
    }

    pub(crate) fn remove_slip(&self, slip: Slip) {
        self.chunks.remove(slip.0);
    }

    /// The bytes of a note, or none.
    pub fn note(&self, note: Note) -> Vec<u8> {
        let index = self.notes.borrow();
        index.notes.get(&note.name()).into_iter().flatten().flat_map(|chunk| chunk.bytes(BYTES)).collect()
    }

    /// Replaces a note that holds only until another node has served. An older release would leave it in place.
    pub(crate) fn write_servers_note(&self, note: Note, bytes: &[u8]) {
        self.write_note(note, &[self.header.get(Field::Server).as_bytes(), bytes].concat());
    }

    /// The bytes of such a note, if it still holds.
    pub(crate) fn servers_note(&self, note: Note) -> Vec<u8> {
        self.note(note).strip_prefix(self.header.get(Field::Server).as_bytes()).unwrap_or_default().to_vec()
    }

    /// Keeps a copy of a request that the kernel would not send again, unless it has one or gets no reply.
    pub fn keep_request(&self, request: &Request) {
        let unique = request.header.unique;
        let is_kept = self.notes.borrow().notes.contains_key(&Note::Request(unique).name());
        if !is_kept
            && !matches!(request.opcode(), Some(Opcode::Forget | Opcode::BatchForget | Opcode::Interrupt))
        {
            self.header.set(Field::LastRequest, unique.max(self.header.get(Field::LastRequest)));
            self.write_note(Note::Request(unique), &[request.header.as_bytes(), request.rest()].concat());
        }
    }

    /// For a change of which only the `start` is known. It fails as one that had begun, so its job is barred if it could miss that.
    pub fn doubt_unless_kept(&self, start: &Request) {
        let unique = start.header.unique;
        if self.note(Note::Request(unique)).is_empty()
            && self.begun.records().all(|mark| mark.get(0) != unique)
        {
            self.begun.add(&[unique]);
        }
    }

    /// The numbers of the requests that have notes, oldest first.
    pub fn noted_requests(&self) -> Vec<u64> {
        self.notes.borrow().notes.keys().filter_map(|name| name.checked_sub(Note::FIRST_REQUEST)).collect()
    }
}
