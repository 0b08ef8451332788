//! Whether a loser's ids are still its own. A takeover may come hours after they were noted, and Linux uses ids again.
//!
//! No id is given out while a process or a group has it. So a process that had started by the time of the note is the one
//! that was noted, and so is the group that it leads. A group without a leader is known by any member that is so old.

use std::time::Duration;

use allmend_env::{Instant, timeout};
use futures::StreamExt;
use futures::stream::FuturesUnordered;

use crate::looks::read;
use crate::rejoin::processes::Process;
use crate::threads::spawn_blocking;

/// A look at a process waits for its `execve`, which may be waiting for this takeover.
const LOOK_MAX: Duration = Duration::from_secs(1);

/// It is rounded down to a tick.
fn start_of(process: u32) -> Option<Instant> {
    /// Counted from the state.
    const START_TIME: usize = 19;
    let line = String::from_utf8_lossy(&read(process, "stat")?).into_owned();
    let ticks: u64 = line.rsplit_once(") ")?.1.split_whitespace().nth(START_TIME)?.parse().ok()?;
    Some(Instant::from_nanos(ticks * (1_000_000_000 / rustix::param::clock_ticks_per_second())))
}

/// Whether one of `processes` is known to have started by that `time`.
pub async fn any_started_by(processes: impl IntoIterator<Item = u32>, time: Instant) -> bool {
    let looks =
        FuturesUnordered::from_iter(processes.into_iter().map(|id| spawn_blocking(move || start_of(id))));
    let found = looks.any(|start| std::future::ready(matches!(start, Ok(Some(start)) if start <= time)));
    timeout(LOOK_MAX, found).await.unwrap_or(false)
}

/// Whether `group` is surely the one that had its id at that `time`. The id 0 stands for any outside the PID namespace.
pub async fn is_same_group(group: u32, time: Instant, all: &[Process]) -> bool {
    let members = all.iter().filter(|it| it.group == group).map(|it| it.id);
    let witnesses = if all.iter().any(|it| it.id == group) { vec![group] } else { members.collect() };
    group != 0 && any_started_by(witnesses, time).await
}
