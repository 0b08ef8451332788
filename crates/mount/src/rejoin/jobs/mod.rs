//! Ending the jobs of this machine that have lost something.
//!
//! **A job is a process group, and all that its processes start.** `killing` ends one, once `identity` has shown that its ids
//! are still its own. `list` bars whatever is left. `holders` finds who has which files. `mappers` is for after `umount -f`,
//! and `inherited` for an upgrade.

mod holders;
mod identity;
mod inherited;
mod killing;
mod list;
mod mappers;

use std::cell::RefCell;
use std::io;
use std::rc::{Rc, Weak};
use std::time::Duration;

use allmend_env::{sleep, spawn, timeout};
use allmend_fuse::protocol::abi::TransferIn;
use allmend_fuse::tables::{Note, Tables};
use allmend_fuse::{Holder, Jobs, Loser, Loss, Member, lockers};
use futures::future::{LocalBoxFuture, join_all};
use rustc_hash::FxHashMap;

pub use self::holders::files_held;
use self::identity::{any_started_by, is_same_group};
use self::killing::{Targets, spared_among};
use self::list::{List, group_exists, process_of};
pub use self::mappers::end_mappers;
use super::processes::{self, Process};
use crate::callers::groups::group_of;
use crate::callers::programs::program_of;
use crate::callers::purposes::{is_printing, is_probing, may_append_in_pieces};
use crate::mountpoint::Connection;
use crate::threads::spawn_blocking;

const FORGET_AFTER: Duration = Duration::from_millis(500);

/// How long a look at the working directories may take.
const LOOK_MAX: Duration = Duration::from_secs(5);

pub struct Barred(Rc<State>);

struct State {
    tables: Rc<Tables>,
    connection: Connection,
    /// See [`Care::is_exported`](crate::Care::is_exported).
    is_exported: bool,
    list: RefCell<List>,
    /// By thread, whether it is barred.
    verdicts: RefCell<FxHashMap<u32, bool>>,
}

impl Barred {
    pub fn from_tables(tables: Rc<Tables>, connection: Connection, is_exported: bool) -> io::Result<Self> {
        let note = tables.note(Note::Barred);
        let list = if note.is_empty() { List::default() } else { serde_json::from_slice(&note)? };
        let state = Rc::new(State {
            tables,
            connection,
            is_exported,
            list: list.into(),
            verdicts: RefCell::default(),
        });
        if !note.is_empty() {
            state.change(|list| inherited::take_in(&note, list))?;
        }
        spawn(State::keep_forgetting(Rc::downgrade(&state)));
        Ok(Self(state))
    }
}

impl State {
    fn change<T>(&self, change: impl FnOnce(&mut List) -> T) -> T {
        let list = &mut *self.list.borrow_mut();
        let (before, outcome) = (list.clone(), change(list));
        if *list != before {
            self.tables.write_note(Note::Barred, &serde_json::to_vec(list).expect("it has no map"));
        }
        self.verdicts.take();
        outcome
    }

    /// Kills the jobs of `losers`, and bars them. Whoever is not surely a loser is only barred.
    async fn end_jobs(&self, mut losers: Vec<Loser>) -> io::Result<()> {
        let starters = join_all(losers.iter().map(starter_of_exiting)).await;
        losers.extend(starters.into_iter().flatten());
        let (all, mut targets) = (spawn_blocking(Process::all).await?, Targets::default());
        let identify = async |it: &Loser| {
            futures::join!(process_if_same(it), is_same_group(it.member.group, it.known_at, &all))
        };
        for (loser, (process, is_same)) in losers.iter().zip(join_all(losers.iter().map(identify)).await) {
            let Member { thread, group } = loser.member;
            let fate = match loser.loss {
                Loss::Unknown => {
                    self.change(|list| list.processes.insert(thread));
                    "all its calls fail"
                }
                Loss::Child => {
                    self.change(|list| list.untold.insert(group));
                    "the next call of its job fails"
                }
                Loss::Lock | Loss::Work => {
                    self.change(|list| list.process_groups.insert(group));
                    self.change(|list| list.processes.extend(process.as_ref().map(|it| it.id)));
                    targets.processes.extend(process.as_ref().map(|it| it.id));
                    // A group lasts for as long as a process stays in it.
                    if is_same || group != 0 && process.as_ref().is_some_and(|it| it.group == group) {
                        targets.groups.insert(group);
                        "its job is killed"
                    } else {
                        "every call of that group fails"
                    }
                }
            };
            report(loser, process.as_ref().or(all.iter().find(|it| is_same && it.group == group)), fate);
        }
        let is_outside = |it: &Loser| it.member.group == 0 && matches!(it.loss, Loss::Lock | Loss::Work);
        let has_outsiders = losers.iter().any(is_outside);
        let kill = move || {
            let mut ended = targets.kill_with_descendants();
            if has_outsiders {
                let all = Process::all();
                let (spared, others) =
                    (spared_among(&all), all.iter().filter(|it| it.group == 0 && !it.is_kernels));
                ended.processes.extend(others.map(|it| it.id).filter(|id| !spared.contains(id)));
            }
            ended
        };
        self.bar(spawn_blocking(kill).await?);
        Ok(())
    }

    /// Kills the processes of the `losers`, and bars only those. It comes before their calls fail, so no client hears of that.
    ///
    /// One of Samba's is spared if it has lost a lock. Linux's client would reconnect, and go on whether or not it gets that
    /// again (`cifs_reopen_file`). Only the errors of its old descriptors can stop it.
    async fn end_servers(&self, losers: Vec<Loser>) {
        let (lockers, mut targets) = (lockers(&self.tables), Targets::default());
        for (loser, process) in losers.iter().zip(join_all(losers.iter().map(process_if_same)).await) {
            let id = loser.member.thread;
            let fate = if lockers.contains(&id) && is_samba(id) {
                "it can change nothing while its client keeps a file open whose lock is lost"
            } else if process.is_some() {
                targets.processes.insert(id);
                "it is killed, and its clients learn of that"
            } else {
                self.change(|list| list.processes.extend(process_of(loser.member).map(|it| it.id)));
                "all its calls fail"
            };
            report(loser, process.as_ref(), fate);
        }
        self.bar(targets.kill_alone());
    }

    fn bar(&self, ended: Targets) {
        self.change(|list| list.add(ended));
    }

    async fn keep_forgetting(this: Weak<Self>) -> Option<()> {
        loop {
            this.upgrade()?.change(List::forget_ended);
            sleep(FORGET_AFTER).await;
        }
    }
}

fn is_samba(process: u32) -> bool {
    program_of(process).is_some_and(|it| it.is_samba())
}

/// The process of `loser`, if its thread is surely still there.
async fn process_if_same(loser: &Loser) -> Option<Process> {
    let process = Process::of(loser.member.thread).filter(|_| loser.loss != Loss::Unknown)?;
    any_started_by([loser.member.thread], loser.known_at).await.then_some(process)
}

/// The process by which the group of `member` is a step of another job, and who loses what if that ends as if all were well.
fn step_of(member: Member) -> Option<(Process, (Member, Loss))> {
    let (top, starter) = process_of(member)?.as_step()?;
    let loss =
        if starter.session == top.session && starter.has_one_thread() { Loss::Work } else { Loss::Child };
    Some((top, (Member { thread: starter.id, group: starter.group }, loss)))
}

/// No signal changes the status of a step that has begun to exit. So its starter loses its work too.
async fn starter_of_exiting(loser: &Loser) -> Option<Loser> {
    let (_, (member, loss)) =
        step_of(loser.member).filter(|(top, _)| loser.loss == Loss::Work && !top.has_memory)?;
    process_if_same(loser).await?;
    Some(Loser {
        member,
        loss,
        known_at: loser.known_at,
        reason: format!("has run a step that {}", loser.reason),
    })
}

fn report(
    Loser { member: Member { thread, group }, reason, .. }: &Loser,
    process: Option<&Process>,
    fate: &str,
) {
    let who = user_and_command(process);
    tracing::warn!("thread {thread} of process group {group}{who} {reason}, so {fate}");
}

fn user_and_command(process: Option<&Process>) -> String {
    process.map(|it| format!(" (user {}, {:?})", it.user, it.name)).unwrap_or_default()
}

impl Jobs for Barred {
    fn describe(&self, thread: u32) -> String {
        format!("thread {thread}{}", user_and_command(Process::of(thread).as_ref()))
    }

    fn member(&self, thread: u32) -> Member {
        let group = group_of(thread);
        // A server's threads come and go, and there the group will not lead to their process.
        let process = self.0.is_exported.then(|| Process::of(thread)).flatten();
        let thread = process.map_or(thread, |it| it.id);
        Member { thread, group }
    }

    fn starter_of(&self, member: Member) -> Option<(Member, Loss)> {
        (!self.0.is_exported).then(|| step_of(member))?.map(|(_, starter)| starter)
    }

    fn may_descend_from(&self, heir: Member, opener: Member) -> bool {
        // An opener whose job has ended may have left it to any orphan.
        !group_exists(opener.group)
            || process_of(heir).is_some_and(|it| it.family().any(|up| up.group == opener.group))
    }

    fn has_ended(&self, group: u32) -> bool {
        !group_exists(group)
    }

    fn note_elders(&self) -> LocalBoxFuture<'_, Result<(), String>> {
        Box::pin(async {
            let all = spawn_blocking(Process::all).await.map_err(|error| error.to_string())?;
            self.0.change(|list| {
                list.elders = all.iter().filter(|it| !it.is_kernels).map(|it| it.id).collect()
            });
            Ok(())
        })
    }

    fn is_elder(&self, thread: u32) -> bool {
        Process::of(thread).is_none_or(|it| self.0.list.borrow().elders.contains(&it.id))
    }

    fn end(&self, losers: Vec<Loser>) -> LocalBoxFuture<'_, Result<(), String>> {
        let is_beyond_reach = |Loser { member, .. }: &Loser| {
            member.thread == 0 || process_of(*member).is_some_and(|it| it.is_kernels || it.id == 1)
        };
        Box::pin(async move {
            if losers.iter().any(is_beyond_reach) {
                let who = "the kernel, `init` or a program outside the node's PID namespace";
                return Err(format!("{who} may have lost something, and cannot be kept from the mount"));
            } else if self.0.is_exported {
                self.0.end_servers(losers).await;
                return Ok(());
            }
            self.0.end_jobs(losers).await.map_err(|error| error.to_string())
        })
    }

    fn cannot_bear_doubt(&self, thread: u32, write: Option<TransferIn>) -> bool {
        // A server would pass the error on. Its client repeats the call if it hears nothing.
        self.0.is_exported || write.is_some_and(|it| is_printing(thread) || may_append_in_pieces(thread, &it))
    }

    fn is_any_barred(&self) -> bool {
        self.0.list.borrow().bars_anyone()
    }

    fn is_barred(&self, member: Member) -> bool {
        let list = self.0.list.borrow();
        list.process_groups.contains(&member.group) || process_of(member).is_some_and(|it| list.bars(&it))
    }

    fn refuses(&self, thread: u32, must_hear: bool) -> bool {
        if let Some(verdict) = self.0.verdicts.borrow().get(&thread) {
            return *verdict;
        }
        let Some(process) = self.is_any_barred().then(|| Process::of(thread)).flatten() else { return false };
        // The node may have been started by a job that is barred. Its waker still serves the others.
        if process.is_ours && process.parent == std::process::id() {
            return false;
        }
        let is_barred = self.0.list.borrow().bars(&process);
        let untold = self.0.list.borrow().untold_above(&process).filter(|_| !is_barred);
        if let Some(group) = untold {
            if must_hear && !is_probing(thread) && !is_printing(thread) {
                self.0.change(|list| list.untold.remove(&group));
            }
            return true;
        }
        self.0.verdicts.borrow_mut().insert(thread, is_barred);
        is_barred
    }

    fn working_directories(&self) -> LocalBoxFuture<'_, Option<Vec<u64>>> {
        let connection = self.0.connection;
        let look = spawn_blocking(move || processes::working_directories(connection));
        Box::pin(async { timeout(LOOK_MAX, look).await.ok()?.ok() })
    }

    fn holders(&self) -> LocalBoxFuture<'_, Result<Vec<Holder>, String>> {
        Box::pin(async { holders::find(self.0.connection).await.map_err(|error| error.to_string()) })
    }
}
