//! Starting programs without a `fork`. That would stop every client for as long as it takes, and the calls in progress would be
//! blamed for the time.

use std::path::PathBuf;
use std::process::Command;

use allmend_rig::{Launcher, Program, tethered};

pub struct Forkless(pub Program);

impl Launcher for Forkless {
    fn allmend(&self) -> Command {
        tethered(&self.0.binary)
    }

    fn log(&self, name: &str) -> PathBuf {
        self.0.log(name)
    }
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;

    use super::*;
    use crate::rig::PATIENCE;

    thread_local!(static FORKS: Cell<u32> = const { Cell::new(0) });

    extern "C" fn count_fork() {
        FORKS.set(FORKS.get() + 1);
    }

    fn forks_of(launcher: &impl Launcher) -> u32 {
        let process = launcher.start(launcher.allmend(), "/dev/null".as_ref()).unwrap();
        assert!(process.wait_for_exit(PATIENCE).unwrap().success());
        FORKS.take()
    }

    #[test]
    #[allow(unsafe_code)]
    fn a_program_is_started_without_a_fork() {
        // SAFETY: the handler touches only a counter of its own thread.
        assert_eq!(unsafe { libc::pthread_atfork(Some(count_fork), None, None) }, 0);
        let plain = Program { binary: "true".into(), logs: PathBuf::new() };
        assert_eq!(forks_of(&plain), 1);
        assert_eq!(forks_of(&Forkless(plain)), 0);
    }
}
