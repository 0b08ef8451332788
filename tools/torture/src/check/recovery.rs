//! The promises that are judged from outside the mounts: how soon and how often each dead node was recovered,
//! and what was remarked of exits, counters and fsck.

use super::RECOVERY_LIMIT;
use crate::promise::Promise;
use crate::report::Report;
use crate::timeline::{Condition, LifeId, Seconds, Timeline};

/// Checks the timeline.
pub fn check(timeline: &Timeline, report: &mut Report) {
    for remark in &timeline.remarks {
        match &remark.wrong {
            None => report.kept(remark.promise),
            Some(what) => report.broken(remark.promise, remark.at, what.clone()),
        }
    }
    for id in (0..timeline.lives.len() as u32).map(LifeId) {
        in_time(id, timeline, report);
        exactly_once(id, timeline, report);
    }
}

fn in_time(id: LifeId, timeline: &Timeline, report: &mut Report) {
    let life = timeline.life(id);
    let (true, Some(_), Some(troubled)) = (life.crashed, life.seat, life.troubled) else { return };
    let Some(recovered) = life.recovered else {
        // An abandoned run ends by killing every node, and has failed already.
        if timeline.abandoned.is_none() {
            report.broken(Promise::Recovered, troubled, format!("{} was never recovered", timeline.name(id)));
        }
        return;
    };
    let took = timeline.time_outside(troubled, recovered, |is| is == Condition::DiskDown);
    report.longest_recovery = report.longest_recovery.max(took);
    if took <= RECOVERY_LIMIT {
        report.kept(Promise::Recovered);
    } else {
        let what = format!("recovering {} took {}", timeline.name(id), Seconds(took));
        report.broken(Promise::Recovered, recovered, what);
    }
}

/// Compares a crashed life's generation with that of the next life in its slot.
fn exactly_once(id: LifeId, timeline: &Timeline, report: &mut Report) {
    let life = timeline.life(id);
    let (true, Some(seat)) = (life.crashed, life.seat) else { return };
    let later = &timeline.lives[id.0 as usize + 1..];
    let heirs =
        later.iter().filter_map(|heir| Some((heir, heir.seat.filter(|next| next.slot == seat.slot)?)));
    let Some((heir, next)) = heirs.min_by_key(|(_, next)| next.generation) else { return };
    // A node that died while mounting may have held the slot in between.
    let unseated = later.iter().filter(|other| other.seat.is_none() && other.started <= heir.started).count();
    if (seat.generation + 1..=seat.generation + 1 + unseated as u64).contains(&next.generation) {
        report.kept(Promise::RecoveredOnce);
    } else {
        let what = format!(
            "{} died in slot {} at generation {}, and its next owner found generation {}",
            timeline.name(id),
            seat.slot,
            seat.generation,
            next.generation
        );
        report.broken(Promise::RecoveredOnce, heir.started, what);
    }
}
