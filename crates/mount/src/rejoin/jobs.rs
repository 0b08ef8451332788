//! What a job is, and which processes are barred with one that has lost something: a *loser*.
//!
//! **A job is a process group, and all that its processes start.** That takes in the other steps of a script and a child
//! that has called `setsid`. It leaves out the farm's agent and its other jobs, though they share one session.
//!
//! Two rules keep later jobs from being barred for their parent's sake.
//!
//! 1. A child that has been *launched* is a job of its own: it is in another cgroup, or root has started it as another
//!    user and in another process group.
//! 2. An agent may keep its jobs in its own process group, and then looks like a script. It is barred with the loser. But once
//!    every loser in the group has had an error, the agent has the means to know, and what it starts from then on is not barred.
//!
//! Ids are forgotten within a second of their process's end. If one is used again sooner, a job fails for nothing.

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::rc::{Rc, Weak};
use std::time::Duration;

use allmend_env::{sleep, spawn, timeout};
use allmend_fuse::tables::{Note, Tables};
use allmend_fuse::{Jobs, Member};
use futures::future::LocalBoxFuture;
use rustc_hash::FxHashMap;
use rustix::io::Errno;
use rustix::process::{Pid, Signal, kill_process, test_kill_process, test_kill_process_group};
use serde::{Deserialize, Serialize};

use super::processes::{self, Process};
use crate::mountpoint::Connection;
use crate::threads::spawn_blocking;

const FORGET_AFTER: Duration = Duration::from_millis(500);

/// How long a look at the files of processes may take.
const LOOK_MAX: Duration = Duration::from_secs(5);

/// No family is followed further up.
const GENERATIONS_MAX: usize = 4096;

/// Stands for a loser that had exited, and so can never be told.
const EXITED: u32 = 0;

/// What a successor must know too.
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
struct List {
    /// Each with those of its losers that have yet to have an error.
    groups: BTreeMap<u32, BTreeSet<u32>>,
    processes: BTreeSet<u32>,
    /// The barred processes that are no losers, and have started one in their own group.
    agents: BTreeSet<u32>,
    /// The processes that agents have started since, as new jobs.
    spared: BTreeSet<u32>,
}

/// The processes that can be seen.
trait World {
    fn process(&self, thread: u32) -> Option<Process>;

    fn control_groups(&self, process: u32) -> Option<Vec<u8>>;

    /// `process`, and then its ancestors.
    fn family(&self, process: Process) -> impl Iterator<Item = Process> {
        std::iter::successors(Some(process), |it| self.process(it.parent)).take(GENERATIONS_MAX)
    }

    fn was_launched(&self, process: &Process, ancestor: &Process) -> bool {
        let groups = self.control_groups(process.id).zip(self.control_groups(ancestor.id));
        ancestor.user == 0 && process.user != 0 && process.group != ancestor.group
            || groups.is_some_and(|(ours, theirs)| ours != theirs)
    }
}

struct Machine;

impl World for Machine {
    fn process(&self, thread: u32) -> Option<Process> {
        Process::of(thread)
    }

    fn control_groups(&self, process: u32) -> Option<Vec<u8>> {
        processes::control_groups(process)
    }
}

impl List {
    /// The list of those to bar for the sake of `losers`, among `all` the processes.
    fn for_losers(world: &impl World, losers: &[Member], all: Vec<Process>) -> Result<Self, String> {
        let (mut list, mut own) = (Self::default(), BTreeSet::new());
        for loser in losers {
            let process = world.process(loser.thread);
            if loser.thread == 0 || process.as_ref().is_some_and(|it| it.is_kernels || it.id == 1) {
                let who = "the kernel, `init` or a program outside the node's PID namespace";
                return Err(format!("{who} may have lost something, and cannot be kept from the mount"));
            }
            let id = process.as_ref().map_or(EXITED, |it| it.id);
            own.insert(id);
            for group in process.iter().map(|it| it.group).chain([loser.group]) {
                list.groups.entry(group).or_default().insert(id);
            }
            let parent =
                process.and_then(|it| world.family(it.clone()).nth(1).filter(|up| up.group == it.group));
            list.agents.extend(parent.map(|it| it.id));
        }
        list.agents.retain(|agent| !own.contains(agent));
        let parents = BTreeMap::from_iter(all.iter().map(|it| (it.id, it)));
        for process in all.iter().filter(|it| !it.is_kernels) {
            let mut family = std::iter::successors(Some(process), |it| parents.get(&it.parent).copied());
            let member = family.by_ref().take(GENERATIONS_MAX).find(|it| list.groups.contains_key(&it.group));
            if member.is_some_and(|it| it.id == process.id || !world.was_launched(process, it)) {
                list.processes.insert(process.id);
            }
        }
        Ok(list)
    }

    fn add(&mut self, news: Self) {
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
    }

    /// Whether `process` is barred. If it is new, that is settled now.
    fn judge(&mut self, world: &impl World, process: &Process) -> bool {
        let mut child = None;
        for member in world.family(process.clone()) {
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
            } else if world.was_launched(process, &member) {
                return false;
            }
            // It may lose its parent.
            self.processes.insert(process.id);
            self.groups.entry(process.group).or_default();
            return true;
        }
        self.groups.contains_key(&process.group)
    }

    fn forget_ended(&mut self) {
        let exists = |id: u32, test: fn(Pid) -> Result<(), Errno>| {
            Pid::from_raw(id as i32).is_some_and(|id| test(id) != Err(Errno::SRCH))
        };
        for ids in [&mut self.processes, &mut self.agents, &mut self.spared] {
            ids.retain(|id| exists(*id, test_kill_process));
        }
        // Those with the ids 0 and 1 cannot be asked for.
        self.groups.retain(|id, _| {
            if *id > 1 { exists(*id, test_kill_process_group) } else { !self.processes.is_empty() }
        });
    }
}

pub struct Barred(Rc<State>);

struct State {
    tables: Rc<Tables>,
    connection: Connection,
    /// See [`Care::is_exported`](crate::Care::is_exported).
    kills_losers: bool,
    list: RefCell<List>,
    /// By thread, whether it is barred and has nothing more to be told.
    verdicts: RefCell<FxHashMap<u32, bool>>,
}

impl Barred {
    pub fn from_tables(tables: Rc<Tables>, connection: Connection, kills_losers: bool) -> io::Result<Self> {
        let note = tables.note(Note::Barred);
        let list = if note.is_empty() { List::default() } else { serde_json::from_slice(&note)? };
        let state = Rc::new(State {
            tables,
            connection,
            kills_losers,
            list: list.into(),
            verdicts: RefCell::default(),
        });
        spawn(State::keep_forgetting(Rc::downgrade(&state)));
        Ok(Self(state))
    }
}

impl State {
    fn change<T>(&self, change: impl FnOnce(&mut List) -> T) -> T {
        let list = &mut *self.list.borrow_mut();
        let (before, outcome) = (list.clone(), change(list));
        if *list != before {
            self.tables.write_note(Note::Barred, &serde_json::to_vec(list).expect("its keys are numbers"));
        }
        outcome
    }

    /// Kills the processes of the `losers`, and bars only those. It comes before their calls fail, so no client hears of that.
    fn kill(&self, losers: &[Member]) -> Result<(), String> {
        List::for_losers(&Machine, losers, Vec::new())?;
        let processes = BTreeSet::from_iter(losers.iter().filter_map(|it| Some(Process::of(it.thread)?.id)));
        for id in processes.iter().filter_map(|id| Pid::from_raw(*id as i32)) {
            tracing::warn!("killing process {id}, so that its clients learn that it may have lost something");
            match kill_process(id, Signal::KILL) {
                Ok(()) | Err(Errno::SRCH) => {}
                Err(error) => {
                    tracing::warn!("it cannot be killed ({error}), so all its calls fail; restart it")
                }
            }
        }
        self.change(|list| list.add(List { processes, ..List::default() }));
        self.verdicts.take();
        Ok(())
    }

    async fn keep_forgetting(this: Weak<Self>) -> Option<()> {
        loop {
            this.upgrade().map(|this| (this.change(List::forget_ended), this.verdicts.take()))?;
            sleep(FORGET_AFTER).await;
        }
    }
}

impl Jobs for Barred {
    fn member(&self, thread: u32) -> Member {
        #[allow(
            unsafe_code,
            reason = "rustix takes no answer of 0, which stands for a leader outside our namespace"
        )]
        // SAFETY: a plain system call.
        let group = if thread == 0 { 0 } else { unsafe { libc::getpgid(thread as libc::pid_t) } };
        // A server's threads come and go, and there the group will not lead to their process.
        let process = self.0.kills_losers.then(|| Process::of(thread)).flatten();
        let thread = process.map_or(thread, |it| it.id);
        // One that has gone is in no group, and no group has the id of a thread that was not its leader.
        Member { thread, group: u32::try_from(group).unwrap_or(thread) }
    }

    fn bar(&self, losers: Vec<Member>) -> LocalBoxFuture<'_, Result<(), String>> {
        Box::pin(async move {
            if self.0.kills_losers {
                return self.0.kill(&losers);
            }
            let look = spawn_blocking(move || {
                List::for_losers(
                    &Machine,
                    &losers,
                    if losers.is_empty() { Vec::new() } else { Process::all() },
                )
            });
            let news = look.await.map_err(|error| error.to_string())??;
            if !news.processes.is_empty() {
                let ids = Vec::from_iter(news.processes.iter().map(u32::to_string)).join(", ");
                tracing::warn!(
                    "every call of these processes fails, since their jobs may have lost something: {ids}"
                );
            }
            self.0.change(|list| list.add(news));
            self.0.verdicts.take();
            Ok(())
        })
    }

    fn leave_in_doubt(&self, thread: u32) {
        // A server would pass the error on. Its client repeats the call if it hears nothing.
        if self.0.kills_losers {
            _ = self.0.kill(&[self.member(thread)]);
        }
    }

    fn is_any_barred(&self) -> bool {
        let list = self.0.list.borrow();
        !list.groups.is_empty() || !list.processes.is_empty()
    }

    fn is_barred(&self, member: Member) -> bool {
        match Process::of(member.thread) {
            Some(process) => self.0.change(|list| list.judge(&Machine, &process)),
            None => self.0.list.borrow().groups.contains_key(&member.group),
        }
    }

    fn refuses(&self, thread: u32, is_closing: bool) -> bool {
        if let Some(verdict) = self.0.verdicts.borrow().get(&thread) {
            return *verdict;
        }
        let Some(process) = Process::of(thread).filter(|_| self.is_any_barred()) else { return false };
        // Nobody hears of an error in the closes with which a process exits.
        let hears = process.has_memory || !is_closing;
        let is_barred = self.0.change(|list| {
            let is_barred = list.judge(&Machine, &process);
            if is_barred && hears {
                list.groups.values_mut().for_each(|untold| _ = untold.remove(&process.id));
            }
            is_barred
        });
        if hears {
            self.0.verdicts.borrow_mut().insert(thread, is_barred);
        }
        is_barred
    }

    fn files_in_reach(&self) -> LocalBoxFuture<'_, Option<Vec<u64>>> {
        let (barred, connection) = (self.0.list.borrow().processes.clone(), self.0.connection);
        look(move || {
            let files = barred.into_iter().flat_map(|id| processes::files_held(id, connection));
            files.filter(|file| file.can_store).map(|file| file.ino).collect()
        })
    }

    fn working_directories(&self) -> LocalBoxFuture<'_, Option<Vec<u64>>> {
        let connection = self.0.connection;
        look(move || processes::working_directories(connection))
    }

    fn holders(&self, files: Vec<(u64, Member)>) -> LocalBoxFuture<'_, Option<Vec<Member>>> {
        let connection = self.0.connection;
        look(move || {
            let all = Process::all();
            let is_orphan = |(_, opener): &&(u64, Member)| !all.iter().any(|it| it.group == opener.group);
            let files = BTreeSet::from_iter(files.iter().filter(is_orphan).map(|(ino, _)| *ino));
            let holds = |it: &&Process| {
                !files.is_empty()
                    && it.has_memory
                    && it.id != std::process::id()
                    && processes::files_held(it.id, connection).iter().any(|file| files.contains(&file.ino))
            };
            all.iter().filter(holds).map(|it| Member { thread: it.id, group: it.group }).collect()
        })
    }
}

fn look<T: Send + 'static>(work: impl FnOnce() -> T + Send + 'static) -> LocalBoxFuture<'static, Option<T>> {
    Box::pin(async { timeout(LOOK_MAX, spawn_blocking(work)).await.ok()?.ok() })
}
