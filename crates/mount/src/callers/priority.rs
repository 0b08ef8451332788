//! Lending a processor to a caller for which the node, and so perhaps the whole cluster, is waiting.
//!
//! Any user can starve a thread of his own, by `SCHED_IDLE` beside a few busy ones. So for a moment it gets the highest
//! ordinary priority. It gets no real-time one, which could keep the node from taking that back.

#![allow(unsafe_code)]

use std::sync::atomic::{AtomicI32, Ordering::SeqCst};
use std::time::Duration;

use rustix::process::{Pid, getpriority_process, setpriority_process};

use crate::callers::procfs::process_of;

/// How long a loan lasts.
pub const LOAN: Duration = Duration::from_millis(50);

const NICE: i32 = -20;

/// The children that it has meanwhile do not inherit the loan.
const POLICY: libc::c_int = libc::SCHED_OTHER | libc::SCHED_RESET_ON_FORK;

/// Puts a thread's priority back when it is dropped.
pub struct Loan {
    thread: Pid,
    nice: i32,
    policy: libc::c_int,
    /// The first thread of its process, whose number it takes if it starts a program, and that one's nice value.
    leader: (Pid, i32),
}

/// The loans that are out, for a watchdog to end if its node is killed. A vacant place has the thread 0.
pub struct Loans([[AtomicI32; 5]; 1024]);

impl Loans {
    /// Makes a loan, and says in which place it is noted.
    pub fn lend(&self, thread: u32) -> Option<(Loan, usize)> {
        let place = self.0.iter().position(|[.., thread]| thread.load(SeqCst) == 0)?;
        let note = |loan: &Loan| {
            let words =
                [loan.nice, loan.policy, loan.leader.0.as_raw_pid(), loan.leader.1, loan.thread.as_raw_pid()];
            self.0[place].iter().zip(words).for_each(|(noted, word)| noted.store(word, SeqCst));
        };
        Some((Loan::to(thread, note)?, place))
    }

    pub fn end(&self, (loan, place): (Loan, usize)) {
        drop(loan);
        let [.., thread] = &self.0[place];
        thread.store(0, SeqCst);
    }

    /// It makes only plain system calls.
    pub fn end_all(&self) {
        for (place, words) in self.0.iter().enumerate() {
            let [nice, policy, leader, leaders_nice, thread] = words.each_ref().map(|it| it.load(SeqCst));
            if let Some((thread, leader)) = Pid::from_raw(thread).zip(Pid::from_raw(leader)) {
                self.end((Loan { thread, nice, policy, leader: (leader, leaders_nice) }, place));
            }
        }
    }
}

impl Loan {
    /// `None` if `thread` needs none, or the node lacks `CAP_SYS_NICE`. It calls `note` before it changes anything.
    fn to(thread: u32, note: impl FnOnce(&Self)) -> Option<Self> {
        let thread = Pid::from_raw(thread as i32)?;
        let (nice, policy) = (getpriority_process(Some(thread)).ok()?, policy_of(thread));
        let ordinary = [libc::SCHED_OTHER, libc::SCHED_BATCH, libc::SCHED_IDLE];
        if nice == NICE || !ordinary.contains(&(policy & !libc::SCHED_RESET_ON_FORK)) {
            return None;
        }
        let leader = Pid::from_raw(process_of(thread.as_raw_pid() as u32)? as i32)?;
        let leader = (leader, getpriority_process(Some(leader)).ok()?);
        if leader.1 < 0 && policy_of(leader.0) & libc::SCHED_RESET_ON_FORK != 0 {
            // That may be a loan itself, which must not pass for its own value.
            return None;
        }
        // Without the capability the policy could be set, but not put back. So that is tried on the node's own thread.
        let own = getpriority_process(None).ok()?;
        setpriority_process(None, NICE).and_then(|()| setpriority_process(None, own)).ok()?;
        let loan = Self { thread, nice, policy, leader };
        note(&loan);
        // In this order, or a child could inherit the loan.
        set_policy(thread, POLICY);
        _ = setpriority_process(Some(thread), NICE);
        Some(loan)
    }
}

impl Drop for Loan {
    /// What the thread has chosen meanwhile stays, unless it could not have had that without the loan.
    fn drop(&mut self) {
        let (leader, leaders_nice) = self.leader;
        for (thread, nice) in [(self.thread, self.nice), (leader, leaders_nice.min(self.nice))] {
            if getpriority_process(Some(thread)).is_ok_and(|now| now < nice) {
                _ = setpriority_process(Some(thread), nice);
            }
        }
        if policy_of(self.thread) == POLICY {
            set_policy(self.thread, self.policy);
        }
    }
}

fn policy_of(thread: Pid) -> libc::c_int {
    // SAFETY: it takes no pointer.
    unsafe { libc::syscall(libc::SYS_sched_getscheduler, thread.as_raw_pid()) as libc::c_int }
}

fn set_policy(thread: Pid, policy: libc::c_int) {
    let parameters: libc::c_int = 0;
    // SAFETY: the kernel's `sched_param` is one integer, which it only reads.
    unsafe {
        libc::syscall(libc::SYS_sched_setscheduler, thread.as_raw_pid(), policy, &raw const parameters)
    };
}

#[cfg(test)]
mod tests {
    use std::io::{BufRead, BufReader, Write};
    use std::process::{Command, Stdio};

    use super::*;

    #[test]
    fn an_idle_thread_has_the_highest_priority_during_a_loan_and_its_own_afterwards() {
        let mut sleeper = Command::new("sleep").arg("600").spawn().unwrap();
        let thread = Pid::from_child(&sleeper);
        let look = || (policy_of(thread), getpriority_process(Some(thread)).unwrap());
        setpriority_process(Some(thread), 19).unwrap();
        set_policy(thread, libc::SCHED_IDLE);
        let before = look();
        let during =
            Loan::to(sleeper.id(), |_| {}).map(|_loan| (look(), Loan::to(sleeper.id(), |_| {}).is_some()));
        let after = look();
        sleeper.kill().unwrap();
        sleeper.wait().unwrap();
        assert_eq!(after, before);
        match during {
            Some(during) => assert_eq!(during, ((POLICY, NICE), false)),
            None => allmend_env::skipped("the loan, which takes CAP_SYS_NICE"),
        }
    }

    #[test]
    fn a_loan_whose_lender_has_gone_is_ended_by_its_note() {
        let mut sleeper = Command::new("sleep").arg("600").spawn().unwrap();
        let (thread, loans) = (Pid::from_child(&sleeper), Loans(std::array::from_fn(|_| Default::default())));
        let look = || (policy_of(thread), getpriority_process(Some(thread)).unwrap());
        let (before, _lost) = (look(), std::mem::ManuallyDrop::new(loans.lend(sleeper.id())));
        loans.end_all();
        let after = look();
        sleeper.kill().unwrap();
        sleeper.wait().unwrap();
        assert_eq!(after, before);
    }

    /// The nice value that a program has in the end, if a thread of it `acts` during a loan.
    fn nice_after(acts: &str) -> Option<i32> {
        let script = format!(
            "import os, threading\n\
             def act(): print(threading.get_native_id(), flush=True); input(); {acts}\n\
             os.setpriority(os.PRIO_PROCESS, 0, 19); threading.Thread(target=act).start()"
        );
        let mut python = Command::new("python3");
        let mut job =
            python.args(["-c", &script]).stdin(Stdio::piped()).stdout(Stdio::piped()).spawn().unwrap();
        let mut lines = BufReader::new(job.stdout.take().unwrap()).lines();
        let mut next_thread = || lines.next().unwrap().unwrap().parse::<u32>().unwrap();
        let loan = Loan::to(next_thread(), |_| {});
        job.stdin.as_ref().unwrap().write_all(b"\n").unwrap();
        let thread = Pid::from_raw(next_thread() as i32);
        let nice = loan.map(drop).map(|()| getpriority_process(thread).unwrap());
        job.kill().unwrap();
        job.wait().unwrap();
        nice
    }

    #[test]
    fn a_thread_keeps_nothing_of_a_loan_by_giving_up_a_part_or_by_taking_another_number() {
        let gives_up_a_part = "os.nice(1); print(threading.get_native_id(), flush=True); input()";
        let starts_a_program = "os.execlp('sh', 'sh', '-c', 'echo $$; read line')";
        for acts in [gives_up_a_part, starts_a_program] {
            match nice_after(acts) {
                Some(nice) => assert_eq!(nice, 19, "{acts}"),
                None => allmend_env::skipped("the loan, which takes CAP_SYS_NICE"),
            }
        }
    }
}
