//! Judges a cached read that overlaps a change. It need fit no one order of the calls, since it may mix old and new.
//!
//! Each of its bytes must still come from the last change that was complete before it began, or from one that overlaps it.
//! `mixed` says that for an overwritten file. In a grown one, the pieces before the first that such a change could touch
//! stay bound to an order, and all are judged here one by one.

use rustc_hash::FxHashMap;

use super::{landed, may_be_lost, quote};
use crate::history::{Answer, Call, NOTHING, Op, Stamp};
use crate::promise::Promise;
use crate::report::Report;
use crate::timeline::{Micros, Timeline};

/// Checks the calls on one file, sorted by starting time. Returns them without what such reads leave open.
pub fn check(ops: &[Op], timeline: &Timeline, report: &mut Report) -> Vec<Op> {
    let changes = Changes::of(ops, timeline);
    let bound_part = |op: &Op| {
        let beside = || changes.between(op.start, op.end);
        match (op.call, &op.answer) {
            (Call::Get(via), Answer::Value(_)) if via.is_cached() && beside().next().is_some() => None,
            (Call::Read(via) | Call::ReadFirst { via, .. }, Answer::Pieces(pieces))
                if via.is_cached() && beside().next().is_some() =>
            {
                match changes.fault_in(op, pieces, via.promise()) {
                    None => report.kept(via.promise()),
                    Some((promise, what)) => {
                        report.broken(
                            promise,
                            op.end,
                            format!("{:?} {what}\n{}", op.object, quote(op, timeline)),
                        );
                        return None;
                    }
                }
                let untouched = beside().filter_map(first_replaced).fold(pieces.len(), usize::min);
                let call = Call::ReadFirst { via, pieces: untouched as u32 };
                Some(Op { call, answer: Answer::Pieces(pieces[..untouched].into()), ..op.clone() })
            }
            _ => Some(op.clone()),
        }
    };
    ops.iter().filter_map(bound_part).collect()
}

/// The first piece that `change` can take away or replace.
fn first_replaced(change: &Op) -> Option<usize> {
    match change.call {
        Call::Truncate { pieces: first } | Call::Put { piece: first, .. } => Some(first as usize),
        _ => None,
    }
}

fn stamp_of(change: &Op) -> Option<Stamp> {
    match change.call {
        Call::Append(stamp) | Call::Put { stamp, .. } => Some(stamp),
        _ => None,
    }
}

/// Those of one file.
struct Changes<'a> {
    /// By starting time, each with the time by which it and all before it had landed.
    all: Vec<(&'a Op, Micros)>,
    writes: FxHashMap<Stamp, &'a Op>,
    /// Where each write was first seen. An append does not say where it went.
    places: FxHashMap<Stamp, usize>,
    timeline: &'a Timeline,
}

impl<'a> Changes<'a> {
    fn of(ops: &'a [Op], timeline: &'a Timeline) -> Self {
        let (mut all, mut writes, mut places) = (Vec::new(), FxHashMap::default(), FxHashMap::default());
        let mut all_landed = 0;
        for op in ops {
            // A refusal for lack of space changes no size.
            if op.changes() && (op.answer != Answer::Failed(libc::ENOSPC) || matches!(op.call, Call::Set(_)))
            {
                all_landed = landed(op, timeline).max(all_landed);
                all.push((op, all_landed));
                writes.extend(stamp_of(op).map(|stamp| (stamp, op)));
            } else if let Answer::Pieces(pieces) = &op.answer {
                pieces
                    .iter()
                    .enumerate()
                    .for_each(|(place, stamp)| _ = places.entry(*stamp).or_insert(place));
            }
        }
        Self { all, writes, places, timeline }
    }

    /// Those that may have been under way at some time in that span, latest first.
    fn between(&self, from: Micros, to: Micros) -> impl Iterator<Item = &'a Op> {
        let begun = &self.all[..self.all.partition_point(|(op, _)| op.start <= to)];
        let recent = begun.iter().rev().take_while(move |(_, all_landed)| *all_landed >= from);
        recent.map(|(op, _)| *op).filter(move |op| landed(op, self.timeline) >= from)
    }

    fn is_complete_before(&self, change: &Op, read: &Op) -> bool {
        change.end < read.start && !change.failed() && !may_be_lost(change, self.timeline)
    }

    /// Whether what `change` put in this `place` had been cut off or replaced for good when `read` began.
    fn is_gone(&self, change: &Op, place: usize, read: &Op) -> bool {
        let since = landed(change, self.timeline);
        self.between(since, read.start).any(|later| {
            let replaces = match later.call {
                Call::Put { piece, .. } => piece as usize == place,
                _ => first_replaced(later).is_some_and(|first| first <= place),
            };
            replaces && later.start > since && self.is_complete_before(later, read)
        })
    }

    /// What is wrong with these `pieces`, and the promise that it breaks. An old piece or an old end breaks `freshness`.
    fn fault_in(&self, read: &Op, pieces: &[Stamp], freshness: Promise) -> Option<(Promise, String)> {
        for (place, stamp) in pieces.iter().enumerate() {
            if *stamp == NOTHING {
                let leaves_hole = |change: &&Op| first_replaced(change).is_some_and(|end| end > place);
                if self.between(0, read.end).filter(leaves_hole).all(|it| self.is_gone(it, place, read)) {
                    return Some((Promise::NoUnwritten, format!("has zeros in piece {place}")));
                }
                continue;
            }
            match self.writes.get(stamp).filter(|it| it.start <= read.end && self.places[stamp] == place) {
                None => {
                    return Some((
                        Promise::NoUnwritten,
                        format!("has {stamp} in piece {place}, where nobody had put it"),
                    ));
                }
                Some(write) if self.is_gone(write, place, read) => {
                    return Some((freshness, format!("still has {stamp}, which had been cut off")));
                }
                Some(_) => {}
            }
        }
        // The client has seen that this one was ended by its mount's death, and not by the size.
        if matches!(read.call, Call::ReadFirst { .. }) {
            return None;
        }
        let due = self.least_length(read);
        (pieces.len() < due).then(|| (freshness, format!("ends before piece {due}")))
    }

    /// How many pieces the file is known to have had all through `read`.
    fn least_length(&self, read: &Op) -> usize {
        let mut least = 0;
        for change in self.between(0, read.start).filter(|it| self.is_complete_before(it, read)) {
            let left = match change.call {
                Call::Truncate { pieces } => pieces as usize,
                Call::Put { piece, .. } => piece as usize + 1,
                _ => stamp_of(change).and_then(|stamp| self.places.get(&stamp)).map_or(1, |place| place + 1),
            };
            let cuts =
                self.between(change.start, read.end).filter(|it| matches!(it.call, Call::Truncate { .. }));
            let spared = cuts.filter_map(first_replaced).min().unwrap_or(usize::MAX);
            least = least.max(left.min(spared));
            if spared <= least {
                break;
            }
        }
        least
    }
}
