//! Lending a processor to a caller for which the node, and so perhaps the whole cluster, is waiting.
//!
//! Any user can starve a thread of his own, by `SCHED_IDLE` beside a few busy ones. So for a moment it gets the highest
//! ordinary priority. It gets no real-time one, which could keep the node from taking that back.

#![allow(unsafe_code)]

use std::time::Duration;

use rustix::process::{Pid, getpriority_process, setpriority_process};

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
}

impl Loan {
    /// `None` if `thread` needs none, or the node lacks `CAP_SYS_NICE`.
    pub fn to(thread: u32) -> Option<Self> {
        let thread = Pid::from_raw(thread as i32)?;
        let (nice, policy) = (getpriority_process(Some(thread)).ok()?, policy_of(thread));
        let ordinary = [libc::SCHED_OTHER, libc::SCHED_BATCH, libc::SCHED_IDLE];
        if nice == NICE || !ordinary.contains(&(policy & !libc::SCHED_RESET_ON_FORK)) {
            return None;
        }
        setpriority_process(Some(thread), NICE).ok()?;
        set_policy(thread, POLICY);
        Some(Self { thread, nice, policy })
    }
}

impl Drop for Loan {
    /// What the thread has chosen meanwhile stays.
    fn drop(&mut self) {
        if getpriority_process(Some(self.thread)) == Ok(NICE) {
            _ = setpriority_process(Some(self.thread), self.nice);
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
    use super::*;

    #[test]
    fn an_idle_thread_has_the_highest_priority_during_a_loan_and_its_own_afterwards() {
        let mut sleeper = std::process::Command::new("sleep").arg("600").spawn().unwrap();
        let thread = Pid::from_child(&sleeper);
        let look = || (policy_of(thread), getpriority_process(Some(thread)).unwrap());
        setpriority_process(Some(thread), 19).unwrap();
        set_policy(thread, libc::SCHED_IDLE);
        let before = look();
        let during = Loan::to(sleeper.id()).map(|_loan| (look(), Loan::to(sleeper.id()).is_some()));
        let after = look();
        sleeper.kill().unwrap();
        sleeper.wait().unwrap();
        assert_eq!(after, before);
        match during {
            Some(during) => assert_eq!(during, ((POLICY, NICE), false)),
            None => allmend_env::skipped("the loan, which takes CAP_SYS_NICE"),
        }
    }
}
