//! What a node knows of its kernel, kept in memory that outlives its process. See `calls/succession`.
//!
//! The process may be killed between any two stores, and its successor reads the memory only after that. So order is all
//! that matters: a record's first word is written last, and is zero while the record is vacant. Nothing is freed by a
//! drop, since a process that is ending must leave everything in place.
//!
//! **The layout is shared between releases.** A new one may use words that older ones leave zero. Any other change takes
//! a new [`LAYOUT`], which older releases refuse.

pub(crate) mod grants;
pub(crate) mod inodes;
mod notes;

use std::cell::RefCell;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::{Acquire, Release};

pub use self::notes::Note;
pub(crate) use self::notes::Slip;
use crate::kernel::OPEN_MAX;

const LAYOUT: u64 = u64::from_be_bytes(*b"allmend2");

/// The same, for a mount whose kernel caches reads. Release 0.2.0 would refuse all its shared mappings.
const LAYOUT_WITH_CACHED_READS: u64 = u64::from_be_bytes(*b"allmend3");

const HEADER_WORDS: usize = 512;

/// Where the header has the count of each table's records that have ever been used.
const COUNTS: usize = 32;

/// Where it lists the inodes whose pages the watchdog could not drop in time.
const LATE: usize = 64;
/// How many of those there can be.
pub const LATE_MAX: usize = 256;

/// Where the rest of it takes the start of each request that is being read, if the kernel would not send that again.
const INBOX: usize = LATE + LATE_MAX;

/// The words in a record and the records in a table, in the order of the fields of [`Tables`]. Each later table takes its
/// room from the last, which is spare. Older releases have it all as chunks, and never get that far.
const SHAPES: [(usize, usize); 12] = [
    (inodes::WORDS, 1 << 24),
    (8, OPEN_MAX),
    (1, OPEN_MAX),
    (2, OPEN_MAX),
    (notes::WORDS, 1 << 19),
    (8, 1 << 24),
    (2, OPEN_MAX),
    (2, OPEN_MAX),
    (grants::WORDS, OPEN_MAX / 8),
    (1, OPEN_MAX),
    (2, OPEN_MAX),
    (17, OPEN_MAX),
];

/// A word of the header.
#[derive(Clone, Copy)]
pub enum Field {
    /// Which layout the rest has.
    Layout,
    /// Set once a table has been full, after which nobody can take over.
    IsIncomplete,
    /// Set by a node that has handed over with nothing left to lose, and cleared before its successor answers.
    IsOrderly,
    /// The highest handle that the kernel has been given. The word before it is unused.
    LastHandle = 4,
    /// The highest number of a request that was accepted, on a kernel that cannot send requests again.
    LastRequest,
    /// The last process that has read from the connection.
    Reader,
    /// The last process that has served it. Its watchdog is in charge.
    Server,
    /// That process again, once it has ended and its watchdog has filled in the next field.
    Ended,
    /// Until when another node may act on a call that was under way.
    CallersKeptUntil,
    /// Set if the watchdog has dropped every page of the open files before another node could change one, but for
    /// those of the [late inodes](Header::late_inodes).
    PagesWentInTime,
    /// Keeps the watchdog of an earlier release from raising sizes between two nodes. The word after it is unused.
    EndsStay,
    /// The server in the high half, and its watchdog in the low.
    Watchdog = 13,
    /// The key in the last heartbeat that the disk has confirmed. Zero while the next two are being changed to another node's.
    BeatKey,
    /// Its writer's generation in the high half, and slot in the low.
    BeatNode,
    /// Its count.
    BeatCount,
    /// Set once an overlay has shown itself.
    HasMetOverlay,
    /// Set if the mount has refused unseen callers and overlays' upper layers from its start.
    HasAlwaysRefused,
    /// Set if the mount may only be read, whatever the kernel's flags say.
    RefusesChanges,
    /// The server, once it has ended and a successor has dropped the pages between the fills that are waiting.
    FillsPassed,
    /// For how many nanoseconds, at least, other nodes would leave the server's pinned pages alone.
    DropTimeStated,
    /// Until when [`Field::PagesWentInTime`] may yet be set, since the watchdog is still dropping those.
    PagesDueAt,
    /// No trustee has had the open files since before this time.
    EntrustedAt,
    /// The nonce of the journal with the last commit that the disk has confirmed. Zero while the next two are being changed to
    /// another journal's.
    CommitNonce,
    /// Its writer.
    CommitNode,
    /// Its position.
    CommitPosition,
}

/// The header, which any thread or forked process may use.
#[derive(Clone, Copy)]
pub struct Header(&'static [AtomicU64]);

impl Header {
    /// Reads a word.
    pub fn get(self, field: Field) -> u64 {
        self.0[field as usize].load(Acquire)
    }

    /// Writes one.
    pub fn set(self, field: Field, value: u64) {
        self.0[field as usize].store(value, Release);
    }

    /// For the first node of a mount that caches reads. No release that cannot serve those takes it over then.
    pub fn require_cached_reads(self) {
        self.set(Field::Layout, LAYOUT_WITH_CACHED_READS);
    }

    /// For a word that two processes change.
    pub fn word(self, field: Field) -> &'static AtomicU64 {
        &self.0[field as usize]
    }

    /// Where the kernel itself puts the start of a request, so that no kill can come before it is kept. Its first word is
    /// zero while it is empty.
    pub fn inbox(self) -> &'static [AtomicU64] {
        &self.0[INBOX..]
    }

    /// The exceptions to [`Field::PagesWentInTime`], with zeros between them. Once that is set, they only get fewer.
    pub fn late_inodes(self) -> [u64; LATE_MAX] {
        std::array::from_fn(|index| self.0[LATE + index].load(Acquire))
    }

    /// Writes those.
    pub fn set_late_inodes(self, inodes: [u64; LATE_MAX]) {
        self.0[LATE..].iter().zip(inodes).for_each(|(word, inode)| word.store(inode, Release));
    }
}

/// One process's way into the memory.
pub struct Tables {
    /// The words that stand alone.
    pub header: Header,
    pub(crate) inodes: Table,
    pub(crate) handles: Table,
    /// The requests whose changes have begun.
    pub(crate) begun: Table,
    /// Who would lose something if the node ended now.
    pub(crate) risks: Table,
    chunks: Table,
    /// The advisory locks that programs hold.
    pub(crate) locks: Table,
    /// More words for each record of `handles`. See [`Table::beside`].
    pub(crate) handles_annex: Table,
    /// The same for `risks`.
    pub(crate) risks_annex: Table,
    /// The replies that may have yet to give a dentry a timeout.
    grants: Table,
    /// Beside each record of `handles` through which a program runs, the version of its contents.
    pub(crate) programs_annex: Table,
    /// The requests that wait for locks, and since when.
    pub(crate) waits: Table,
    notes: RefCell<notes::Index>,
}

pub(crate) struct Table {
    header: Header,
    used: &'static AtomicU64,
    words: &'static [AtomicU64],
    width: usize,
    vacant: RefCell<Vec<Record>>,
}

#[derive(Clone, Copy)]
pub(crate) struct Record(&'static [AtomicU64]);

impl Tables {
    /// How much memory they take if all are full. Only what is used needs to exist. For a simulation, they can `shrink`
    /// by a power of two.
    pub fn words(shrink: u32) -> usize {
        HEADER_WORDS + SHAPES.iter().map(|(width, records)| width * (records >> shrink)).sum::<usize>()
    }

    fn shrink_of(memory: &[AtomicU64]) -> Option<u32> {
        (0..16).find(|shrink| Self::words(*shrink) == memory.len())
    }

    /// The header of `memory`, which may be new. `None` if it has another release's layout.
    pub fn header_of(memory: &'static [AtomicU64]) -> Option<Header> {
        let header = Header(memory.get(..HEADER_WORDS)?);
        if header.get(Field::Layout) == 0 {
            header.set(Field::Layout, LAYOUT);
        }
        let is_known = [LAYOUT, LAYOUT_WITH_CACHED_READS].contains(&header.get(Field::Layout));
        (is_known && Self::shrink_of(memory).is_some()).then_some(header)
    }

    /// The tables in `memory`, which no other process may change from now on. `None` as for [`Tables::header_of`].
    pub fn open(memory: &'static [AtomicU64]) -> Option<Self> {
        let (header, shrink) = (Self::header_of(memory)?, Self::shrink_of(memory)?);
        let mut rest = &memory[HEADER_WORDS..];
        let [
            inodes,
            handles,
            begun,
            risks,
            chunks,
            locks,
            handles_annex,
            risks_annex,
            grants,
            programs_annex,
            waits,
        ] = std::array::from_fn(|index| {
            let (width, records) = SHAPES[index];
            let words = rest.split_off(..width * (records >> shrink)).expect("the length was checked");
            let table =
                Table { header, used: &memory[COUNTS + index], words, width, vacant: RefCell::default() };
            table.vacant.replace(table.used_records().filter(|record| record.get(0) == 0).collect());
            table
        });
        let notes = notes::Index::read(&chunks).into();
        Some(Self {
            header,
            inodes,
            handles,
            begun,
            risks,
            chunks,
            locks,
            handles_annex,
            risks_annex,
            grants,
            programs_annex,
            waits,
            notes,
        })
    }
}

impl Table {
    /// Adds a record that begins with `words`, of which the first is not zero. The rest of it is undefined.
    pub fn add(&self, words: &[u64]) -> Record {
        let record = self.vacant.borrow_mut().pop().unwrap_or_else(|| self.grow());
        words.iter().enumerate().rev().for_each(|(index, word)| record.set(index, *word));
        record
    }

    fn grow(&self) -> Record {
        let used = self.used.load(Acquire) as usize;
        let Some(words) = self.words.get(used * self.width..(used + 1) * self.width) else {
            self.header.set(Field::IsIncomplete, 1);
            return Record(Vec::from_iter((0..self.width).map(|_| AtomicU64::new(0))).leak());
        };
        self.used.store(used as u64 + 1, Release);
        Record(words)
    }

    /// The record that has the same place here as `record` has in `table`. It may still have the words of an earlier one.
    pub fn beside(&self, table: &Self, record: Record) -> Option<Record> {
        let bytes = record.0.as_ptr().addr().checked_sub(table.words.as_ptr().addr())?;
        self.words.chunks(self.width).nth(bytes / size_of_val(record.0)).map(Record)
    }

    pub fn remove(&self, record: Record) {
        record.set(0, 0);
        self.vacant.borrow_mut().push(record);
    }

    pub fn records(&self) -> impl Iterator<Item = Record> + use<> {
        self.used_records().filter(|record| record.get(0) != 0)
    }

    fn used_records(&self) -> impl Iterator<Item = Record> + use<> {
        self.words.chunks(self.width).take(self.used.load(Acquire) as usize).map(Record)
    }
}

impl Record {
    pub fn get(self, word: usize) -> u64 {
        self.0[word].load(Acquire)
    }

    pub fn set(self, word: usize, value: u64) {
        self.0[word].store(value, Release);
    }

    /// Stores `bytes` after the word `at`, and their count in it. Meanwhile there seem to be none.
    fn set_bytes(self, at: usize, bytes: &[u8]) {
        self.set(at, 0);
        for (index, part) in bytes.chunks(8).enumerate() {
            let mut word = [0; 8];
            word[..part.len()].copy_from_slice(part);
            self.set(at + 1 + index, u64::from_ne_bytes(word));
        }
        self.set(at, bytes.len() as u64);
    }

    fn bytes(self, at: usize) -> impl Iterator<Item = u8> {
        self.0[at + 1..].iter().flat_map(|word| word.load(Acquire).to_ne_bytes()).take(self.get(at) as usize)
    }
}
