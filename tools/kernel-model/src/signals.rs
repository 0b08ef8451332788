//! `SIGKILL`, and the end of the process that gets it.
//!
//! A killed process sends nothing more but `FLUSH`. It still waits for the reply to a request that has been read.

use crate::kernel::Kernel;

#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Fate {
    #[default]
    Alive,
    Killed,
    Reaped,
}

impl Kernel {
    /// `kill -9`.
    pub fn kill(&self, pid: u32) {
        if !self.is_killed(pid) {
            self.threads.borrow()[&pid].fate.set(Fate::Killed);
            self.queue.interrupt(pid);
        }
    }

    /// Takes a killed process, whose last call has ended, out of `/proc`.
    pub fn reap(&self, pid: u32) {
        self.threads.borrow()[&pid].fate.set(Fate::Reaped);
    }

    /// Whether a process has been killed, be it reaped or not.
    pub fn is_killed(&self, pid: u32) -> bool {
        self.threads.borrow().get(&pid).is_some_and(|thread| thread.fate.get() >= Fate::Killed)
    }
}
