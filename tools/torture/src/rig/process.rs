//! Child processes that log to a file, and that outlive neither their handle nor the run.

use std::fs::{self, File};
use std::path::{Path, PathBuf};
use std::process::{Child, Command, ExitStatus, Stdio};
use std::time::Duration;

use anyhow::{Context, Result, bail};
use rustix::process::{Pid, Signal, kill_process};

use crate::sys;
use crate::wait::until;

/// How many of a log's last lines explain an exit.
const LAST_LINES: usize = 4;

/// A child that is killed when this is dropped.
pub struct Process {
    child: Child,
    log: PathBuf,
}

impl Process {
    /// Starts `command`, with its output added to `log`.
    pub fn start(command: &mut Command, log: &Path) -> Result<Self> {
        let output = File::options().create(true).append(true).open(log)?;
        command.stdin(Stdio::null()).stdout(output.try_clone()?).stderr(output);
        let child =
            sys::bind_to_parent(command).spawn().with_context(|| format!("cannot start {command:?}"))?;
        Ok(Self { child, log: log.into() })
    }

    /// Runs `command` to its end, and returns its status and all that it printed. `log` is overwritten.
    pub fn run(command: &mut Command, log: &Path, limit: Duration) -> Result<(ExitStatus, String)> {
        File::create(log)?;
        let mut process = Self::start(command, log)?;
        until(limit, || process.exit().is_some());
        let Some(status) = process.exit() else { bail!("{command:?} did not end within {limit:?}") };
        Ok((status, fs::read_to_string(log)?))
    }

    /// Signals the process, unless it has ended and its id may be another's.
    pub fn signal(&mut self, signal: Signal) {
        if self.exit().is_none() {
            kill_process(Pid::from_child(&self.child), signal)
                .expect("a child can be signalled until it is reaped");
        }
    }

    /// How the process ended, if it has.
    pub fn exit(&mut self) -> Option<ExitStatus> {
        self.child.try_wait().expect("a child can be waited for")
    }

    /// Its process id.
    pub fn id(&self) -> u32 {
        self.child.id()
    }

    /// The end of its log.
    pub fn last_words(&self) -> String {
        let log = fs::read_to_string(&self.log).unwrap_or_default();
        let lines: Vec<_> = log.lines().collect();
        lines[lines.len().saturating_sub(LAST_LINES)..].join("\n")
    }
}

impl Drop for Process {
    fn drop(&mut self) {
        self.signal(Signal::KILL);
        until(Duration::from_secs(5), || self.exit().is_some());
    }
}
