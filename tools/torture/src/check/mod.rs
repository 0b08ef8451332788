//! Judges a recorded run. It reads only the record, so a kept run can be judged again.

mod cached;
mod call;
#[cfg(test)]
mod exhaustive;
mod frontier;
mod mixed;
mod model;
mod note;
mod object;
mod order;
mod recovery;
#[cfg(test)]
mod soundness;
#[cfg(test)]
mod tests;
mod world;

use std::path::Path;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::thread;

use anyhow::Result;

use crate::figure::COMMIT_TIME;
use crate::history::{self, Object, Op, SHARDS};
use crate::report::Report;
use crate::timeline::{Micros, SECOND, Timeline};

/// How long a recovery may take, and so how long a call may wait.
pub const RECOVERY_LIMIT: Micros = 30 * SECOND;
/// The loss of an older change has not only missed its figure: no busy machine explains it.
const COMMIT_LIMIT: Micros = 3 * SECOND;
/// Each thread holds a shard in memory.
const THREAD_LIMIT: usize = 32;

/// Checks the history under `dir` against every promise.
pub fn check(dir: &Path, timeline: &Timeline) -> Result<Report> {
    let threads = thread::available_parallelism().map_or(1, usize::from).min(THREAD_LIMIT);
    // Shards differ in size, so each thread takes the next when it is free.
    let next = AtomicUsize::new(0);
    let check_shards = || -> Result<Report> {
        let mut report = Report::default();
        while let shard @ 0..SHARDS = next.fetch_add(1, Relaxed) {
            check_ops(&history::read_shard(dir, shard)?, timeline, &mut report);
        }
        Ok(report)
    };
    let mut report = Report::of(timeline);
    recovery::check(timeline, &mut report);
    thread::scope(|scope| {
        let workers: Vec<_> = (0..threads).map(|_| scope.spawn(check_shards)).collect();
        for worker in workers {
            report.merge(worker.join().expect("the checker does not panic")?);
        }
        Ok(report)
    })
}

/// Checks calls that are sorted by object and then by starting time.
fn check_ops(ops: &[Op], timeline: &Timeline, report: &mut Report) {
    report.calls += ops.len() as u64;
    let mut told = call::Told::new();
    for op in ops {
        call::check(op, timeline, &mut told, report);
    }
    for ops in ops.chunk_by(|a, b| a.object == b.object) {
        match ops[0].object {
            Object::Note(_) => note::check(ops, timeline, report),
            Object::Head(_) | Object::Tail(_) | Object::Grown(_) => {
                mixed::check(ops, timeline, report);
                object::check(&cached::check(ops, timeline, report), timeline, report);
            }
            _ => object::check(ops, timeline, report),
        }
    }
}

/// By when a change has taken effect, if it ever does. One that failed may land until its node is recovered.
fn landed(change: &Op, timeline: &Timeline) -> Micros {
    let recovered = || timeline.life(change.life).recovered.unwrap_or(change.end + RECOVERY_LIMIT);
    if change.failed() { change.end.max(recovered()) } else { change.end }
}

/// Whether a crash may undo this change, provided that no other node saw it.
fn may_be_lost(op: &Op, timeline: &Timeline) -> bool {
    age_at_crash(op, timeline).is_some_and(|age| age < COMMIT_LIMIT)
}

/// Whether it [may be lost](may_be_lost), but only by missing the promised time.
fn is_overdue(op: &Op, timeline: &Timeline) -> bool {
    age_at_crash(op, timeline).is_some_and(|age| (COMMIT_TIME..COMMIT_LIMIT).contains(&age))
}

/// How much time its node had to commit a change that nobody confirmed, if that node crashed.
fn age_at_crash(op: &Op, timeline: &Timeline) -> Option<Micros> {
    let life = timeline.life(op.life);
    let troubled = life.troubled.filter(|_| life.crashed && !op.confirmed)?;
    Some(timeline.working_time(op.life, op.end, troubled))
}

fn quote(op: &Op, timeline: &Timeline) -> String {
    format!("{:<10} {op}", timeline.name(op.life))
}
