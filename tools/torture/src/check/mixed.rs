//! Judges a read that shows parts of several overwrites, and any cached read of an overwritten file.
//!
//! It may, if it overlapped a write or a crash tore one. But each part must come from a write that had begun,
//! and that no later write had replaced for good before the read began.

use rustc_hash::FxHashMap;

use super::{landed, may_be_lost, quote};
use crate::history::{Answer, Call, Op};
use crate::report::Report;
use crate::timeline::Timeline;

/// Checks the calls on one overwritten file, sorted by starting time.
pub fn check(ops: &[Op], timeline: &Timeline, report: &mut Report) {
    let writes: FxHashMap<_, _> = ops
        .iter()
        .filter_map(|op| if let Call::Set(stamp) = op.call { Some((stamp, op)) } else { None })
        .collect();
    let is_lasting =
        |op: &&Op| matches!(op.call, Call::Set(_)) && op.answer == Answer::Done && !may_be_lost(op, timeline);
    for (index, read) in ops.iter().enumerate() {
        let (via, stamps) = match (read.call, &read.answer) {
            (Call::Mixed(via), Answer::Pieces(stamps)) => (via, &stamps[..]),
            (Call::Get(via), Answer::Value(stamp)) if via.is_cached() => (via, std::slice::from_ref(stamp)),
            _ => continue,
        };
        let latest = ops[..index].iter().rev().filter(is_lasting).find(|write| write.end < read.start);
        let is_possible = |write: &&Op| {
            write.start <= read.end && latest.is_none_or(|latest| latest.start <= landed(write, timeline))
        };
        let promise = via.promise();
        match stamps.iter().find(|stamp| !writes.get(stamp).is_some_and(is_possible)) {
            None => report.kept(promise),
            Some(stamp) => {
                let calls = writes.get(stamp).copied().into_iter().chain(latest).chain([read]);
                let story = Vec::from_iter(calls.map(|op| quote(op, timeline))).join("\n");
                report.broken(promise, read.end, format!("{:?} shows part of {stamp}\n{story}", read.object));
            }
        }
    }
}
