//! The promises that one call can break by itself: by failing, by hanging, by returning bytes that nobody
//! wrote, or by succeeding on a node that has been fenced.

use std::collections::HashSet;

use super::{RECOVERY_LIMIT, quote};
use crate::figure::{BYSTANDER_TIME, Figure};
use crate::history::{Answer, Call, Chore, Object, Op, Via};
use crate::load::DEAD_MOUNT_ERRNOS;
use crate::promise::Promise;
use crate::report::Report;
use crate::timeline::{AFTERMATH, Condition, Micros, SECOND, Timeline};

/// A longer wait on files that the dead never touched has not only missed its figure. It is below the three seconds
/// that it takes to fence a silent node, so waiting for a recovery cannot pass.
const BYSTANDER_LIMIT: Micros = 5 * SECOND / 2;

/// The descriptors through which a sync has failed for a dead mapper: whose each is, and when it was opened.
pub type Told = HashSet<(Object, Micros)>;

/// Checks one call. Those of one object must come in order.
pub fn check(op: &Op, timeline: &Timeline, told: &mut Told, report: &mut Report) {
    let life = timeline.life(op.life);
    let is_known_issue = !life.troubled_by(op.end) && tells_of_dead_mapper(op, timeline, told);
    report.syncs_beside_dead_mappers += u64::from(is_known_issue);
    let mut judge = |promise, kept: bool| {
        if kept {
            report.kept(promise);
        } else {
            report.broken(promise, op.end, format!("{:?}: {}", op.object, quote(op, timeline)));
        }
    };

    let wrong = matches!(op.answer, Answer::Wrong(_));
    match op.call {
        _ if op.failed() => {}
        Call::Verify(promise) => judge(promise, !wrong),
        Call::VerifyWith(promise, partner) => {
            if !life.troubled_by(op.end) && !timeline.life(partner).troubled_by(op.end) {
                judge(promise, !wrong);
            }
            return;
        }
        Call::Read(_) => judge(Promise::NoUnwritten, !wrong),
        _ if wrong => judge(Promise::NoUnwritten, false),
        _ => {}
    }

    if life.crashed && life.recovered.is_some_and(|recovered| recovered < op.start) {
        // Closing a descriptor that has nothing to write needs no file system, and nor do mapped pages.
        if !matches!(op.call, Call::Chore(Chore::Close | Chore::Map)) {
            judge(Promise::FencedStops, op.failed());
        }
    } else if op.answer == Answer::Failed(libc::ENOSPC) {
        let full = timeline.touches(op.start, op.end, |is| is == Condition::Full);
        judge(Promise::HonestEnospc, full && op.call != Call::Chore(Chore::Close));
    } else if !life.troubled_by(op.end) && !is_known_issue {
        judge(Promise::NoError, !op.failed());
    }

    if let (Answer::Failed(errno), true) = (&op.answer, life.crashed_by(op.end)) {
        // ENOSPC has been judged above.
        let is_due = DEAD_MOUNT_ERRNOS.iter().any(|due| due.raw_os_error() == *errno);
        // The read gate has no other error for a read that was waiting there.
        let is_denied = *errno == libc::EPERM
            && !matches!(op.call, Call::Get(Via::Stat) | Call::Read(Via::Stat))
            && matches!(
                op.call,
                Call::Get(_)
                    | Call::Read(_)
                    | Call::Verify(_)
                    | Call::Chore(Chore::Read | Chore::Map | Chore::Probe(_))
            );
        judge(Promise::DeadMountErrno, is_due || is_denied || *errno == libc::ENOSPC);
    }
    if needs_no_space(op.call) && timeline.touches(op.start, op.end, |is| is == Condition::Full) {
        judge(Promise::DeletingWorks, op.answer != Answer::Failed(libc::ENOSPC));
    }

    // Writing a frame is several calls, each of which is also recorded by itself.
    if life.troubled_by(op.start) || matches!((op.object, op.call), (Object::Frame(_), Call::Set(_))) {
        return;
    }
    let healthy_until = op.end.min(life.troubled.unwrap_or(op.end));
    let mut wait = healthy_until - op.start;
    // Taking out the time without a disk costs a search of the timeline, which a short wait does not need.
    if wait > SECOND / 10 {
        wait = timeline.working_time(op.life, op.start, healthy_until);
    }
    judge(Promise::NoHang, wait <= RECOVERY_LIMIT);
    if matches!(op.object, Object::Private(_)) && is_bystander(op, timeline) {
        judge(Promise::Bystanders, wait <= BYSTANDER_LIMIT);
        if wait > BYSTANDER_TIME {
            report.missed(Figure::BystanderTime, op.end, quote(op, timeline));
        }
        report.longest_bystander_wait = report.longest_bystander_wait.max(wait);
    }
    report.longest_wait = report.longest_wait.max(wait);
}

/// A known shortfall of F1: a mapper's death fails one sync of its file through each descriptor that was open then.
fn tells_of_dead_mapper(op: &Op, timeline: &Timeline, told: &mut Told) -> bool {
    let Call::Chore(Chore::SyncBeside { mapper, opened }) = op.call else { return false };
    let mapper = timeline.life(mapper);
    op.answer == Answer::Failed(libc::EIO)
        && mapper.crashed_by(op.end)
        && [mapper.exited, mapper.recovered].into_iter().flatten().all(|gone| opened <= gone)
        && told.insert((op.object, opened))
}

/// Whether the call only deletes or looks.
fn needs_no_space(call: Call) -> bool {
    match call {
        Call::Chore(chore) => {
            matches!(chore, Chore::Remove | Chore::Open | Chore::Stat | Chore::List | Chore::Read)
        }
        Call::Remove { .. } => true,
        _ => !call.mutates(),
    }
}

/// Whether the call ran while another node was dead and not yet recovered, and nothing else was wrong.
fn is_bystander(op: &Op, timeline: &Timeline) -> bool {
    let someone_is_dead = || {
        timeline
            .lives
            .iter()
            .any(|life| life.crashed_by(op.end) && life.recovered.is_some_and(|at| op.start < at))
    };
    let aftermath = op.start.saturating_sub(AFTERMATH);
    let disturbs = |is| !matches!(is, Condition::Stopped(life) if life != op.life);
    !timeline.life(op.life).troubled_by(op.end)
        && someone_is_dead()
        && !timeline.touches(aftermath, op.end, disturbs)
}
