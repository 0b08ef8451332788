//! The list of barred jobs that a node of protocol 12 leaves to its successor.
//!
//! That release killed nobody. It watched how losers ended, and marked them so as to find their orphans. **Whoever it would have
//! kept from the mount is barred or killed before this node serves.**

use std::collections::{BTreeMap, BTreeSet};

use allmend_fuse::Member;
use serde::Deserialize;
use serde::de::IgnoredAny;

use super::killing::Targets;
use super::list::{List, process_of};
use crate::callers::procfs::field;
use crate::looks::read;
use crate::rejoin::processes::Process;

/// A mark is the soft limit `RLIMIT_LOCKS`: this, and the id of the process that was given it.
const MARK_BASE: u64 = 0x616c_6c6d << 32;

/// The fields that [`List`] lacks.
#[derive(Default, Deserialize)]
#[serde(default)]
struct Older {
    groups: BTreeMap<u32, IgnoredAny>,
    debts: Vec<Debt>,
    marked: BTreeMap<u32, IgnoredAny>,
    /// The processes that barred agents have started as new jobs.
    spared: BTreeSet<u32>,
}

/// Lost work that no program has heard of.
#[derive(Deserialize)]
struct Debt {
    /// The process that its starter waits for, and then the same for each job above of which that is a step.
    steps: Vec<Step>,
}

#[derive(Deserialize)]
struct Step {
    top: u32,
    group: u32,
    starters_group: u32,
    /// The starter, unless it is surely a script.
    agent: Option<u32>,
}

/// Adds to `list` what such a `note` says besides. It blocks, if there is anything.
pub fn take_in(note: &[u8], list: &mut List) -> serde_json::Result<()> {
    let Older { groups, debts, marked, spared } = serde_json::from_slice(note)?;
    list.process_groups.extend(groups.into_keys());
    if !marked.is_empty() {
        let is_marked = |it: &Process| mark_of(it.id).is_some_and(|mark| marked.contains_key(&mark));
        let is_barred = |it: &Process| is_marked(it) && !it.family().any(|up| spared.contains(&up.id));
        list.processes.extend(Process::all().into_iter().filter(is_barred).map(|it| it.id));
    }
    let mut targets = Targets::default();
    for Debt { steps } in debts {
        for Step { top, group, starters_group, agent } in steps {
            if process_of(Member { thread: top, group }).is_some_and(|it| it.has_memory) {
                tracing::warn!(
                    "process group {group} has lost work under the old release, so its job is killed"
                );
                targets.groups.insert(group);
                break;
            }
            // It has ended, and may seem to have succeeded.
            (if agent.is_some() { &mut list.untold } else { &mut list.process_groups })
                .insert(starters_group);
        }
    }
    if !targets.groups.is_empty() {
        list.add(targets.kill_with_descendants());
    }
    Ok(())
}

fn mark_of(process: u32) -> Option<u32> {
    let limits = read(process, "limits")?;
    let limit: u64 = field(&limits, "Max file locks")?.split_whitespace().next()?.parse().ok()?;
    limit.checked_sub(MARK_BASE)?.try_into().ok()
}
