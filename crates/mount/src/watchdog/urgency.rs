//! How the watchdog gets a processor, however busy the machine is. Other nodes count on its speed. Nothing here allocates.
//!
//! Its nice value counts only within its session, if the kernel schedules by those. So the session has that value too. But so
//! heavy a group misleads the balancing of load each time that it wakes. While the node has its lease, the watchdog therefore
//! waits in real time instead, if it may. Its work can be long, and is never done in real time.
//! See `journal/bugs/the-watchdogs-weight-slowed-the-farm.md`.

use std::cell::Cell;

use rustix::fs::{Mode, OFlags};

#[derive(Default)]
pub struct Urgency {
    is_waiting: Cell<bool>,
}

impl Urgency {
    /// For a process that has just got a session of its own. Only root may ask for this.
    pub fn begin(&self) {
        _ = rustix::process::setpriority_process(None, -20);
        set_nice_of_session(b"-20");
    }

    /// The node has its lease.
    pub fn wait(&self) {
        if !self.is_waiting.replace(true) && set_policy(libc::SCHED_RR, 1) {
            set_nice_of_session(b"0");
        }
    }

    /// It has none. This must come before any fork.
    pub fn work(&self) {
        if self.is_waiting.take() {
            set_nice_of_session(b"-20");
            set_policy(libc::SCHED_OTHER, 0);
        }
    }
}

fn set_nice_of_session(nice: &[u8]) {
    _ = rustix::fs::open(c"/proc/self/autogroup", OFlags::WRONLY, Mode::empty())
        .and_then(|group| rustix::io::write(group, nice));
}

fn set_policy(policy: libc::c_int, priority: libc::c_int) -> bool {
    // SAFETY: a plain system call on memory of this frame. The kernel's `sched_param` is one `int`.
    unsafe { libc::syscall(libc::SYS_sched_setscheduler, 0, policy, &raw const priority) == 0 }
}
