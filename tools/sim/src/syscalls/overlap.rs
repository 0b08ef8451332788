//! The three ways in which system calls may be less than linearizable. Each ends when a change returns.
//!
//! **A change may be missed.** A kernel learns of its own node's change only when the caller runs again, and by then another node may have seen
//! it. Likewise a node hears that a file has grown only just before the call that extended it returns. So an
//! observation that begins during such a change may show the state from before it. It must still show every change
//! that had returned by then.
//!
//! **A write through the page cache may be seen early,** since the kernel puts its bytes there before it sends them.
//! A whole page is then usable without any request (`fuse_fill_write_pages`), and a store to it goes along with the write.
//!
//! **A punch may act twice:** in the file, and then in its own kernel's pages (`truncate_pagecache_range`). Nothing
//! holds off faults in between, so a store on that machine can be seen in the hole and then be erased.

use std::ops::Range;

use allmend_format::FileId;
use allmend_kernel_model::PAGE;

use super::record::{Call, Record};
use crate::history::{Event, Moment, Op};
use crate::model::contents::Noise;
use crate::model::search::Tick;
use crate::model::{Role, file, names};

/// The writes that went through the page cache.
#[derive(Default)]
pub struct CachedWrites(Vec<CachedWrite>);

struct CachedWrite {
    mount: usize,
    file: FileId,
    time: Range<Moment>,
    offset: u64,
    noise: Noise,
}

impl CachedWrites {
    pub fn among(records: &[Record]) -> Self {
        let write = |record: &Record| {
            let (Call::Write(offset, noise), time) = (&record.call, record.began..record.ended) else {
                return None;
            };
            Some(CachedWrite {
                mount: record.mount,
                file: record.file?,
                time,
                offset: *offset,
                noise: *noise,
            })
        };
        Self(records.iter().filter(|record| record.is_cached).filter_map(write).collect())
    }

    fn beside<'a>(&'a self, call: &'a Record) -> impl Iterator<Item = &'a CachedWrite> {
        self.0.iter().filter(|CachedWrite { file, time, .. }| {
            call.file == Some(*file) && time.start.tick < call.ended.tick && call.began.tick < time.end.tick
        })
    }

    /// Whether a sector that `read` found at `offset` is from a write that ran beside it. A store may lie on top.
    pub fn explain(&self, read: &Record, offset: u64, sector: &[u8]) -> bool {
        self.beside(read).any(|write| {
            let written = offset
                .checked_sub(write.offset)
                .and_then(|at| write.noise.bytes().get(at as usize..)?.get(..sector.len()));
            written.is_some_and(|written| written.ends_with(&sector[sector.len() / 2..]))
        })
    }

    /// When `call` is taken to have ended. A store ends no sooner than a write on its node that is filling its page.
    pub fn end_of(&self, call: &Record) -> Moment {
        self.end_beneath(call).filter(|end| end.tick > call.ended.tick).unwrap_or(call.ended)
    }

    /// When the last such write ends, if there is one.
    pub fn end_beneath(&self, call: &Record) -> Option<Moment> {
        let Call::Store(offset, _) = call.call else { return None };
        let page = offset / PAGE * PAGE;
        let fills = |write: &&CachedWrite| {
            write.mount == call.mount
                && write.offset <= page
                && page + PAGE <= write.offset + write.noise.length
        };
        self.beside(call).filter(fills).map(|write| write.time.end).max_by_key(|end| end.tick)
    }
}

/// The stores to mapped pages, each with its mount, its file, its time and its offset.
#[derive(Default)]
pub struct Stores(Vec<(usize, FileId, Range<Tick>, u64)>);

impl Stores {
    pub fn among(records: &[Record]) -> Self {
        let store = |record: &Record| match record.call {
            Call::Store(offset, _) => {
                Some((record.mount, record.file?, record.began.tick..record.ended.tick, offset))
            }
            _ => None,
        };
        Self(records.iter().filter_map(store).collect())
    }

    /// Whether one went to the page of `offset` before `call` ended, on the same machine.
    pub fn may_have_dirtied(&self, call: &Record, offset: u64) -> bool {
        self.0.iter().any(|(mount, file, time, at)| {
            (*mount, Some(*file), at / PAGE) == (call.mount, call.file, offset / PAGE)
                && time.start < call.ended.tick
        })
    }

    /// Whether one went to `bytes` while `call` ran, on the same machine.
    pub fn race_with(&self, call: &Record, bytes: &Range<u64>) -> bool {
        self.0.iter().any(|(mount, file, time, offset)| {
            let is_beside = time.start < call.ended.tick && call.began.tick < time.end;
            (*mount, Some(*file)) == (call.mount, call.file) && is_beside && bytes.contains(offset)
        })
    }
}

/// When `event` is taken to have begun, and the ends of the changes that it must follow all the same. `changes` are
/// those of its subject.
pub fn allowance(event: &Event, changes: &[&Event]) -> (Moment, Vec<Tick>) {
    // A store depends on the size, which it does not ask for.
    if event.role() != Role::Observation && !is_store(event) {
        return (event.began, Vec::new());
    }
    let earlier = || changes.iter().filter(|change| change.began.tick < event.began.tick);
    let returned_at =
        |change: &Event| change.ended.map(|ended| ended.tick).filter(|tick| *tick < event.began.tick);
    let is_about_size = matches!(event.op, Op::File(_, file::Op::SeesSize(_)));
    let may_be_missed = |change: &Event| {
        returned_at(change).is_none()
            && (change.mount == event.mount || (is_about_size && change.ended.is_some()))
    };
    let Some(missed) =
        earlier().filter(|change| may_be_missed(change)).min_by_key(|change| change.began.tick)
    else {
        return (event.began, Vec::new());
    };
    let seen = || earlier().filter(|change| returned_at(change).is_some() && bears_on(&change.op, &event.op));
    // A store may itself be taken to have begun earlier.
    let last = seen()
        .filter(|change| !is_store(change))
        .chain([missed])
        .map(|change| change.began)
        .max_by_key(|began| began.tick)
        .expect("there is one");
    let follows = seen().filter_map(|change| returned_at(change)).filter(|tick| *tick > last.tick);
    (Moment { tick: last.tick + 1, ..last }, follows.collect())
}

fn is_store(event: &Event) -> bool {
    matches!(event.op, Op::File(_, file::Op::Store(..) | file::Op::StoreAnyway(..)))
}

/// Whether `observation` could tell that it had come before `change`, which is of the same subject.
fn bears_on(change: &Op, observation: &Op) -> bool {
    use file::Op::*;
    match (change, observation) {
        (Op::Names(_, change), Op::Names(_, names::Op::Finds(name, _) | names::Op::Sees(name, _))) => {
            match change {
                names::Op::Rename(from, to, _) => from == name || to == name,
                names::Op::Make(other, _)
                | names::Op::Link(other, _)
                | names::Op::Unlink(other)
                | names::Op::Rmdir(other) => other == name,
                _ => false,
            }
        }
        (Op::File(_, change), Op::File(_, observation)) => {
            let seen = match observation {
                SeesBytes { offset, asked, .. } => *offset..offset + asked,
                SeesMapped(offset, seen) | SeesPadded(offset, seen) => *offset..offset + seen.0.len() as u64,
                Store(offset, noise) | StoreAnyway(offset, noise) => *offset..offset + noise.length,
                SeesSize(sizes) => *sizes.end()..u64::MAX,
                _ => return true,
            };
            match change {
                Write(offset, noise) | Store(offset, noise) | StoreAnyway(offset, noise) => {
                    *offset < seen.end && seen.start < offset + noise.length
                }
                Punch(range) => range.start < seen.end && seen.start < range.end,
                SetModified(_) => false,
                _ => true,
            }
        }
        _ => true,
    }
}
