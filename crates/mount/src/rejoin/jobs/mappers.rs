//! Killing whoever may have mapped pages that nothing can drop any more.
//!
//! A process that is older than a descriptor has not inherited it. So the script that has started a mapper is left alone, if the
//! mapper is known.

use std::time::Duration;

use allmend_env::now;
use allmend_fuse::User;

use super::identity::start_of;
use super::killing::Targets;
use crate::rejoin::processes::{Process, has_ended};

/// The start of a process is known only to within this.
const TICK: Duration = Duration::from_millis(10);

/// A process that has not ended by then sleeps in the kernel, or cannot be killed.
const ENDING_MAX: Duration = Duration::from_millis(100);

/// Kills these `users` of the mount of `node`, and their descendants. It blocks.
pub fn end_mappers(mut users: Vec<User>, node: u32) {
    if users.is_empty() {
        return;
    }
    users.sort_by_key(|it| (it.group, it.thread, it.is_alone, it.opened_at));
    users.dedup_by_key(|it| (it.group, it.thread));
    let (all, mut targets) = (Process::all(), Targets::default());
    for User { group, thread, is_alone, known_at, opened_at } in users {
        let is_reused = |id| start_of(id).is_some_and(|start| start > known_at);
        targets.processes.extend(Process::of(thread).filter(|_| !is_reused(thread)).map(|it| it.id));
        if group != 0 && !is_reused(group) {
            let is_older = |id| is_alone && start_of(id).is_some_and(|start| start + TICK <= opened_at);
            targets
                .processes
                .extend(all.iter().filter(|it| it.group == group && !is_older(it.id)).map(|it| it.id));
        }
    }
    // The mount has ended, so there is no reason to spare the ancestors of the node and its supervisor.
    let family = Process::of(node).into_iter().flat_map(|it| it.family().skip(1 + usize::from(it.is_ours)));
    let processes = family.map(|it| it.id).filter(|id| *id != 1 && targets.processes.contains(id)).collect();
    let mut killed = targets.kill_with_descendants().processes;
    killed.extend(Targets { processes, ..Targets::default() }.kill_alone().processes);
    for id in &killed {
        tracing::warn!(
            "process {id} is killed: after `umount -f` it may have mapped a file whose pages cannot be dropped"
        );
    }
    // They can load until they have ended.
    let began = now();
    while !killed.iter().all(|id| has_ended(*id)) && began.elapsed() < ENDING_MAX {
        std::thread::sleep(TICK / 10);
    }
}
