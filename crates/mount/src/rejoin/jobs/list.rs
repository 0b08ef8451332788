//! What a job is, and which processes are barred with one that has lost something: a *loser*.
//!
//! **A job is a process group, and all that its processes start.** That takes in the other steps of a script and a child
//! that has called `setsid`. It leaves out the farm's agent and its other jobs, though they share one session.
//!
//! Two rules keep later jobs from being barred for their parent's sake.
//!
//! 1. A child that has been *launched* is a job of its own: it is in another cgroup, or root has started it as another
//!    user and in another process group. A script's `su` does that too, and [launches nothing](List::is_launcher).
//! 2. An agent may keep its jobs in its own process group, and then looks like a script. It is barred with the loser. But once
//!    every loser in the group has had an error or has failed, the agent has the means to know, and what it starts from then on
//!    is not barred.
//!
//! **A loss that nobody has heard of passes on.** A step such as `timeout 9 render` has a group of its own. If it has lost work
//! and ends without an error or a failure, the job that started it is barred. A starter that may be an agent is barred as one: until
//! something that it has started has had an error.
//!
//! Ids are forgotten within a second of their process's end. If one is used again sooner, a job fails for nothing.

use std::collections::{BTreeMap, BTreeSet};

use allmend_fuse::{Loss, Member};
use rustix::io::Errno;
use rustix::process::{Pid, test_kill_process, test_kill_process_group};
use serde::{Deserialize, Serialize};

use super::endings::Ending;
use super::marks;
use crate::callers::procfs::read;
use crate::rejoin::processes::{self, Process};

/// Stands for a loser that had exited, and so can never be told.
const EXITED: u32 = 0;

/// What a successor must know too.
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub struct List {
    /// Each with those of its losers that have yet to have an error.
    pub groups: BTreeMap<u32, BTreeSet<u32>>,
    pub processes: BTreeSet<u32>,
    /// The barred processes that are no losers, and have one below them in their own group.
    agents: BTreeSet<u32>,
    /// The processes that agents have started since, as new jobs.
    spared: BTreeSet<u32>,
    debts: Vec<Debt>,
    /// The agents to which a loss has passed.
    heirs: BTreeSet<u32>,
    /// By the [mark](marks) that each barred process has been given, where it stood.
    marked: BTreeMap<u32, Standing>,
    /// The processes that existed when a write was last lost.
    pub elders: BTreeSet<u32>,
}

/// Lost work that no program has heard of.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
struct Debt {
    /// The process that its starter waits for, and then the same for each job above of which that is a step.
    steps: Vec<Step>,
    /// What else the starters had running, which has lost nothing.
    others: BTreeSet<u32>,
}

#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
struct Step {
    top: u32,
    group: u32,
    starters_group: u32,
    /// The starter, unless it is surely a script: one that shares the step's session and only waits for it.
    agent: Option<u32>,
}

#[derive(Clone, PartialEq, Serialize, Deserialize)]
struct Standing {
    user: u32,
    group: u32,
    control_groups: Option<String>,
    name: Option<Vec<u8>>,
}

impl Standing {
    fn of(process: &Process) -> Self {
        Self {
            user: process.user,
            group: process.group,
            control_groups: processes::control_groups(process.id),
            name: read(process.id, "comm"),
        }
    }

    fn has_launched(&self, process: &Process, is_launcher: impl FnOnce() -> bool) -> bool {
        let groups = self.control_groups.as_ref().zip(processes::control_groups(process.id));
        self.user == 0 && process.user != 0 && process.group != self.group && is_launcher()
            || groups.is_some_and(|(ours, theirs)| *ours != theirs)
    }
}

/// The process of `member`. One in another group has only been given the same id, or has left and counts as a child.
pub fn process_of(member: Member) -> Option<Process> {
    Process::of(member.thread).filter(|it| it.group == member.group)
}

/// The same, unless nothing could keep it from the mount.
pub fn process_to_bar(member: Member) -> Result<Option<Process>, String> {
    let process = process_of(member);
    if member.thread == 0 || process.as_ref().is_some_and(|it| it.is_kernels || it.id == 1) {
        let who = "the kernel, `init` or a program outside the node's PID namespace";
        return Err(format!("{who} may have lost something, and cannot be kept from the mount"));
    }
    Ok(process)
}

fn exists(id: u32, test: fn(Pid) -> Result<(), Errno>) -> bool {
    Pid::from_raw(id as i32).is_some_and(|id| test(id) != Err(Errno::SRCH))
}

/// Those with the ids 0 and 1 cannot be asked for, and count as existing.
pub fn group_exists(id: u32) -> bool {
    id <= 1 || exists(id, test_kill_process_group)
}

impl Debt {
    fn of(loser: &Process, all: &[Process]) -> Option<Self> {
        let line = Vec::from_iter(std::iter::successors(loser.as_step(), |(_, starter)| starter.as_step()));
        let is_other = |it: &&Process| {
            line.iter().any(|(_, starter)| it.parent == starter.id && it.group != starter.group)
                && line.iter().all(|(top, _)| it.group != top.group)
        };
        let step = |(top, starter): &(Process, Process)| Step {
            top: top.id,
            group: top.group,
            starters_group: starter.group,
            agent: (!starter.is_script_of(top)).then_some(starter.id),
        };
        let others = all.iter().filter(is_other).map(|it| it.id).collect();
        (!line.is_empty()).then(|| Self { steps: line.iter().map(step).collect(), others })
    }
}

impl List {
    pub fn of_processes(processes: BTreeSet<u32>) -> Self {
        Self { processes, ..Self::default() }
    }

    /// The list of those to bar for the sake of `losers`. It marks them.
    pub fn for_losers(losers: &[(Member, Loss)]) -> Result<Self, String> {
        let (mut list, mut own, all) = (Self::default(), BTreeSet::new(), Process::all());
        for (loser, loss) in losers {
            let process = process_to_bar(*loser)?;
            let id = process.as_ref().map_or(EXITED, |it| it.id);
            if *loss == Loss::Child && id != EXITED {
                list.groups.entry(loser.group).or_default().insert(EXITED);
                list.agents.insert(id);
                list.heirs.insert(id);
                list.spared.extend(all.iter().filter(|it| it.parent == id).map(|it| it.id));
                continue;
            }
            own.insert(id);
            list.groups.entry(loser.group).or_default().insert(id);
            let above =
                process.iter().flat_map(|it| it.family().skip(1).take_while(|up| up.group == it.group));
            list.agents.extend(above.map(|it| it.id));
            let member = process.as_ref().or(all.iter().find(|it| it.group == loser.group));
            let debt = member.filter(|_| *loss == Loss::Work).and_then(|it| Debt::of(it, &all));
            list.debts.extend(debt.filter(|it| !list.debts.contains(it)));
        }
        list.agents.retain(|agent| !own.contains(agent));
        let parents = BTreeMap::from_iter(all.iter().map(|it| (it.id, it)));
        list.spared
            .retain(|id| !list.groups.contains_key(&parents[id].group) && !own.contains(&parents[id].parent));
        for process in all.iter().filter(|it| !it.is_kernels) {
            let family = std::iter::successors(Some(process), |it| parents.get(&it.parent).copied());
            let family =
                Vec::from_iter(family.take(all.len()).take_while(|it| !list.spared.contains(&it.id)));
            let member = family.iter().position(|it| list.groups.contains_key(&it.group));
            if member.is_some_and(|at| at == 0 || !list.has_launched(family[at], family[at - 1], process)) {
                list.bar(process);
            }
        }
        Ok(list)
    }

    /// Whether `process` is a job of its own, though it descends from the barred `parent` by way of `child`.
    fn has_launched(&self, parent: &Process, child: &Process, process: &Process) -> bool {
        Standing::of(parent).has_launched(process, || self.is_launcher(parent, child))
    }

    /// Whether `parent` itself has set `child` apart, and is not just a step of a script that waits for it. Such a step does not
    /// lead its group, unless the script has turned into it by `exec`.
    fn is_launcher(&self, parent: &Process, child: &Process) -> bool {
        let is_same = self.marked.get(&parent.id).is_none_or(|it| it.name == Standing::of(parent).name);
        (child.session != parent.session || child.user != 0 && child.group != parent.group)
            && (parent.id == parent.group && is_same || !parent.has_one_task())
    }

    fn bar(&mut self, process: &Process) {
        self.processes.insert(process.id);
        if !self.agents.contains(&process.id) && process.id != 1 && marks::set(process.id) {
            self.marked.insert(process.id, Standing::of(process));
        }
    }

    pub fn add(&mut self, news: Self) {
        for (group, untold) in news.groups {
            self.groups.entry(group).or_default().extend(untold);
        }
        // One that was barred before may have been a loser then.
        self.agents.retain(|agent| !news.processes.contains(agent) || news.agents.contains(agent));
        let earlier = self.agents.clone();
        self.agents
            .extend(news.agents.iter().filter(|it| earlier.contains(it) || !self.processes.contains(it)));
        self.spared.retain(|it| !news.processes.contains(it));
        self.processes.extend(news.processes);
        self.spared.extend(news.spared.difference(&self.processes));
        self.heirs.extend(news.heirs);
        self.debts.extend(news.debts);
        self.marked.extend(news.marked);
    }

    pub fn bars_anyone(&self) -> bool {
        !(self.groups.is_empty()
            && self.processes.is_empty()
            && self.debts.is_empty()
            && self.marked.is_empty())
    }

    /// Whether `process` is barred. If it is new, that is settled now if this `is_final`. It is not for a close, which may come
    /// between a `fork` and the calls that launch the child.
    pub fn judge(&mut self, process: &Process, is_final: bool) -> bool {
        let mut child = None;
        for member in process.family() {
            if self.spared.contains(&member.id) {
                return false;
            } else if !self.processes.contains(&member.id) {
                child = Some(member);
                continue;
            }
            let Some(child) = child else { return true };
            let is_told = self.groups.get(&member.group).is_none_or(BTreeSet::is_empty);
            if self.agents.contains(&member.id) && is_told {
                self.spared.insert(child.id);
                return false;
            } else if self.has_launched(&member, &child, process) {
                return false;
            }
            if is_final {
                // It may lose its parent.
                self.processes.insert(process.id);
                self.groups.entry(process.group).or_default();
            }
            return true;
        }
        let ancestor = marks::of(process.id).and_then(|mark| self.marked.get(&mark));
        self.groups.contains_key(&process.group)
            || ancestor.is_some_and(|it| !it.has_launched(process, || true))
    }

    /// Notes that `process` is about to have an error.
    pub fn tell(&mut self, process: &Process) {
        self.groups.values_mut().for_each(|untold| _ = untold.remove(&process.id));
        self.debts.retain(|debt| debt.steps[0].group != process.group);
    }

    /// Lets `process`, whose call is about to fail, stand for the loser that its agent could not hear of.
    pub fn note_refusal(&mut self, process: &Process) {
        for agent in process.family().filter(|it| self.heirs.contains(&it.id)) {
            if let Some(untold) = self.groups.get_mut(&agent.group)
                && untold.remove(&EXITED)
            {
                untold.insert(process.id);
            }
        }
    }

    /// The processes whose endings matter.
    pub fn watched(&self) -> BTreeSet<u32> {
        let untold = self.groups.values().flatten().copied().filter(|id| *id != EXITED);
        untold.chain(self.debts.iter().flat_map(|debt| &debt.steps).map(|step| step.top)).collect()
    }

    /// Draws the consequences from how the watched processes have ended.
    pub fn settle(&mut self, ending: impl Fn(u32) -> Option<Ending>) {
        for untold in self.groups.values_mut() {
            let still =
                |id: &u32| ending(*id).map_or(Some(*id), |it| (it != Ending::Failure).then_some(EXITED));
            *untold = untold.iter().filter_map(still).collect();
        }
        for mut debt in std::mem::take(&mut self.debts) {
            while let Some(ending) = debt.steps.first().and_then(|step| ending(step.top)) {
                match ending {
                    Ending::Failure => debt.steps.clear(),
                    Ending::Other => self.pass_on(debt.steps.remove(0), &debt.others),
                }
            }
            self.debts.extend(Some(debt).filter(|it| !it.steps.is_empty()));
        }
    }

    fn pass_on(&mut self, Step { group, starters_group, agent, .. }: Step, others: &BTreeSet<u32>) {
        tracing::warn!(
            "every call of process group {starters_group} fails, since its step {group} has ended and never heard of a loss"
        );
        self.spared.extend(others.difference(&self.processes));
        let agent = agent.filter(|it| !self.processes.contains(it) || self.agents.contains(it));
        self.agents.extend(agent);
        self.heirs.extend(agent);
        self.groups.entry(starters_group).or_default().insert(EXITED);
        for process in
            Process::all().iter().filter(|it| it.group == starters_group && !it.is_kernels && it.id != 1)
        {
            self.spared.remove(&process.id);
            self.bar(process);
        }
    }

    /// `marks` has those that processes still have, if that is known.
    pub fn forget_ended(&mut self, marks: Option<&BTreeSet<u32>>) {
        let others = self.debts.iter_mut().map(|debt| &mut debt.others);
        for ids in
            [&mut self.processes, &mut self.agents, &mut self.spared, &mut self.elders, &mut self.heirs]
                .into_iter()
                .chain(others)
        {
            ids.retain(|id| exists(*id, test_kill_process));
        }
        self.groups.retain(|id, _| if *id > 1 { group_exists(*id) } else { !self.processes.is_empty() });
        self.marked
            .retain(|mark, _| self.processes.contains(mark) || marks.is_none_or(|it| it.contains(mark)));
    }

    /// Whether a mark has outlived the process that was given it.
    pub fn has_loose_marks(&self) -> bool {
        self.marked.keys().any(|mark| !self.processes.contains(mark))
    }
}
