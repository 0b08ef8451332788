//! Judges a file that was written once and never closed. Whether it may be lost depends only on how its
//! writer ended, how long after, and whether another node had synced it.

use super::{is_overdue, may_be_lost, quote};
use crate::figure::Figure;
use crate::history::{Answer, Call, Chore, NOTHING, Op};
use crate::promise::Promise;
use crate::report::Report;
use crate::timeline::{Condition, Micros, SECOND, Timeline};

/// When nothing else was wrong, the loss of an older write has not only missed its figure.
const CALM_COMMIT_LIMIT: Micros = 3 * SECOND / 2;

/// Checks the calls on one note, sorted by starting time.
pub fn check(ops: &[Op], timeline: &Timeline, report: &mut Report) {
    let Some(write) = ops.iter().find(|op| matches!(op.call, Call::Set(_))) else { return };
    // Part of a write, or other bytes, are reported with the call that read them.
    let Some(read) = ops.iter().find(|op| matches!(op.answer, Answer::Value(_))) else { return };
    let (life, lost) = (timeline.life(write.life), read.answer == Answer::Value(NOTHING));
    let synced = |op: &Op| op.call == Call::Chore(Chore::Sync) && !op.failed() && !life.troubled_by(op.end);
    let age = life.troubled.map_or(0, |troubled| timeline.working_time(write.life, write.end, troubled));

    let (promise, may_be_lost) = if write.answer != Answer::Done {
        (Promise::Atomic, true)
    } else if !life.troubled_by(read.end) {
        (Promise::FreshOpen, false)
    } else if !life.crashed {
        (Promise::LeavesNothingBehind, false)
    } else if ops.iter().any(synced) {
        (Promise::SyncCoversOthers, false)
    } else {
        let calm = is_calm(write, timeline);
        if lost && calm {
            report.oldest_loss = report.oldest_loss.max(age);
        }
        let excused = if calm { age < CALM_COMMIT_LIMIT } else { may_be_lost(write, timeline) };
        let is_due = age >= SECOND && !(lost && excused);
        (if is_due { Promise::DurableInTime } else { Promise::Atomic }, excused)
    };
    let story = || {
        let lines = ops.iter().map(|op| quote(op, timeline)).chain(timeline.fate(write.life));
        format!("{:?} was lost\n{}", write.object, Vec::from_iter(lines).join("\n"))
    };
    if lost && write.answer == Answer::Done && is_overdue(write, timeline) {
        report.missed(Figure::CommitTime, read.end, story());
    }
    if lost && !may_be_lost {
        report.broken(promise, read.end, story());
    } else {
        report.kept(promise);
    }
}

/// Whether the writer had a disk, a network and space while the write was due, and for some time before.
fn is_calm(write: &Op, timeline: &Timeline) -> bool {
    let disturbs = |is| !matches!(is, Condition::Stopped(life) if life != write.life);
    let troubled = timeline.life(write.life).troubled.unwrap_or(Micros::MAX);
    // The spell of the fault that ended the writer begins about when that fault does.
    let until = troubled.saturating_sub(SECOND / 10).min(write.end + CALM_COMMIT_LIMIT);
    !timeline.touches(write.end.saturating_sub(5 * SECOND), until, disturbs)
}
