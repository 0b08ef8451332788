//! The jobs of this machine that are barred, as the adapter asks for them.
//!
//! `list` has the rules, `holders` finds who has which files, `endings` watches losers end, and `marks` follows their orphans.

mod endings;
mod holders;
mod list;
mod marks;

use std::cell::RefCell;
use std::collections::BTreeSet;
use std::io;
use std::rc::{Rc, Weak};
use std::time::Duration;

use allmend_env::{sleep, spawn, timeout};
use allmend_fuse::protocol::abi::TransferIn;
use allmend_fuse::tables::{Note, Tables};
use allmend_fuse::{Holder, Jobs, Loss, Member, lockers};
use futures::future::LocalBoxFuture;
use rustc_hash::FxHashMap;
use rustix::io::Errno;
use rustix::process::{Pid, Signal, kill_process};

use self::endings::Endings;
use self::list::{List, group_exists, process_of, process_to_bar};
use super::processes::{self, Process, numbers_in};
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
    kills_losers: bool,
    list: RefCell<List>,
    endings: RefCell<Endings>,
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
            endings: RefCell::default(),
            verdicts: RefCell::default(),
        });
        state.endings.borrow_mut().watch_only(&state.list.borrow().watched());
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
            self.endings.borrow_mut().watch_only(&list.watched());
        }
        outcome
    }

    /// Must come before each verdict, since a starter goes on as soon as its step has ended.
    fn settle(&self) {
        let ended = self.endings.borrow().so_far();
        if !ended.is_empty() {
            self.change(|list| list.settle(|id| ended.get(&id).copied()));
            self.verdicts.take();
        }
    }

    /// Kills the processes of the `losers`, and bars only those. It comes before their calls fail, so no client hears of that.
    ///
    /// One of Samba's is spared if it has had locks. Linux's client would reconnect, and go on whether or not it gets them
    /// again (`cifs_reopen_file`). Only the errors of its old descriptors can stop it.
    fn kill(&self, losers: impl IntoIterator<Item = Member>) -> Result<(), String> {
        let found: Vec<_> = losers.into_iter().map(process_to_bar).collect::<Result<_, _>>()?;
        let mut processes = BTreeSet::from_iter(found.iter().flatten().map(|it| it.id));
        for id in lockers(&self.tables) {
            if program_of(id).is_some_and(|it| it.is_samba()) && processes.remove(&id) {
                tracing::warn!(
                    "Samba's process {id} can change nothing while its client keeps a file open whose lock is lost"
                );
            }
        }
        for id in processes.iter().filter_map(|id| Pid::from_raw(*id as i32)) {
            tracing::warn!("killing process {id}, so that its clients learn that it may have lost something");
            match kill_process(id, Signal::KILL) {
                Ok(()) | Err(Errno::SRCH) => {}
                Err(error) => {
                    tracing::warn!("it cannot be killed ({error}), so all its calls fail; restart it")
                }
            }
        }
        self.change(|list| list.add(List::of_processes(processes)));
        self.verdicts.take();
        Ok(())
    }

    async fn keep_forgetting(this: Weak<Self>) -> Option<()> {
        loop {
            // Twice, since a process that forks and exits during one look can be missed along with its child.
            let look = || (0..2).flat_map(|_| numbers_in("/proc")).filter_map(marks::of).collect();
            let has_loose_marks = this.upgrade()?.list.borrow().has_loose_marks();
            let marks = if has_loose_marks { spawn_blocking(look).await.ok() } else { None };
            this.upgrade().map(|this| {
                this.settle();
                this.change(|list| list.forget_ended(marks.as_ref()));
                this.verdicts.take();
            })?;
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

    fn starter_of(&self, member: Member) -> Option<(Member, Loss)> {
        let (top, starter) = process_of(member).filter(|_| !self.0.kills_losers)?.as_step()?;
        let loss = if starter.is_script_of(&top) { Loss::Work } else { Loss::Child };
        Some((Member { thread: starter.id, group: starter.group }, loss))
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

    fn bar(&self, losers: Vec<(Member, Loss)>) -> LocalBoxFuture<'_, Result<(), String>> {
        Box::pin(async move {
            if self.0.kills_losers {
                return self.0.kill(losers.into_iter().map(|(member, _)| member));
            }
            let look = spawn_blocking(move || List::for_losers(&losers));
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

    fn leave_in_doubt(&self, thread: u32, write: Option<TransferIn>) {
        // A server would pass the error on. Its client repeats the call if it hears nothing.
        if self.0.kills_losers {
            _ = self.0.kill([self.member(thread)]);
        } else if write.is_some_and(|it| is_printing(thread) || may_append_in_pieces(thread, &it))
            && let Ok(news) = List::for_losers(&[(self.member(thread), Loss::Work)])
        {
            tracing::warn!(
                "every call of the job of thread {thread} fails, since its output may have a gap or a double"
            );
            self.0.change(|list| list.add(news));
            self.0.verdicts.take();
        }
    }

    fn is_any_barred(&self) -> bool {
        self.0.list.borrow().bars_anyone()
    }

    fn is_barred(&self, member: Member) -> bool {
        match process_of(member) {
            Some(process) => self.0.change(|list| list.judge(&process, false)),
            None => self.0.list.borrow().groups.contains_key(&member.group),
        }
    }

    fn refuses(&self, thread: u32, must_hear: bool) -> bool {
        self.0.settle();
        if let Some(verdict) = self.0.verdicts.borrow().get(&thread) {
            return *verdict;
        }
        let Some(process) = self.is_any_barred().then(|| Process::of(thread)).flatten() else { return false };
        // The node may have been started by a job that is barred. Its waker still serves the others.
        if process.is_ours && process.parent == std::process::id() {
            return false;
        }
        let is_barred = self.0.change(|list| list.judge(&process, must_hear));
        (is_barred && must_hear).then(|| self.0.change(|list| list.note_refusal(&process)));
        if must_hear && !(is_barred && (is_probing(thread) || is_printing(thread))) {
            is_barred.then(|| self.0.change(|list| list.tell(&process)));
            self.0.verdicts.borrow_mut().insert(thread, is_barred);
        }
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
