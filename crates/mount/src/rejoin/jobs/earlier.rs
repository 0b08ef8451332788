//! The list of barred jobs that a node of 0.2.0 leaves to its successor. Those jobs still run, since that release killed none.
//!
//! Its rules were finer than today's. Whoever it had barred, or might have come to bar, is barred.

use std::collections::BTreeMap;

use serde::Deserialize;
use serde::de::IgnoredAny;

use super::list::List;
use crate::rejoin::processes::Process;

/// A barred process was given this soft `RLIMIT_LOCKS` plus its id, so that its orphans could be found.
const MARK_BASE: u64 = 0x616c_6c6d << 32;

/// The fields that [`List`] does not share.
#[derive(Default, Deserialize)]
#[serde(default)]
struct Earlier {
    groups: BTreeMap<u32, IgnoredAny>,
    debts: Vec<Debt>,
    marked: BTreeMap<u32, IgnoredAny>,
}

/// Work that a step has lost, and that the jobs above it have not heard of.
#[derive(Deserialize)]
struct Debt {
    steps: Vec<Step>,
}

#[derive(Deserialize)]
struct Step {
    starters_group: u32,
    /// The starter, unless it is surely a script.
    agent: Option<u32>,
}

/// Adds to `list` what only an earlier release puts in a `note`.
pub fn add_from(note: &[u8], list: &mut List) -> serde_json::Result<()> {
    let Earlier { groups, debts, marked } = serde_json::from_slice(note)?;
    list.process_groups.extend(groups.into_keys());
    for Step { starters_group, agent } in debts.into_iter().flat_map(|debt| debt.steps) {
        if agent.is_some() { &mut list.untold } else { &mut list.process_groups }.insert(starters_group);
    }
    if !marked.is_empty() {
        let is_marked = |id: &u32| mark_of(*id).is_some_and(|mark| marked.contains_key(&mark));
        list.processes.extend(Process::all().iter().map(|it| it.id).filter(is_marked));
    }
    Ok(())
}

#[allow(unsafe_code, reason = "rustix cannot read another process's limit without setting it")]
fn mark_of(process: u32) -> Option<u32> {
    let mut limit = libc::rlimit64 { rlim_cur: 0, rlim_max: 0 };
    // SAFETY: it only fills that structure.
    let outcome =
        unsafe { libc::prlimit64(process as libc::pid_t, libc::RLIMIT_LOCKS, std::ptr::null(), &mut limit) };
    limit.rlim_cur.checked_sub(MARK_BASE).filter(|_| outcome == 0)?.try_into().ok()
}
