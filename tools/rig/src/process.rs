//! Child processes that log to a file, and that outlive neither their handle nor the thread that started them.

use std::collections::BTreeMap;
use std::ffi::OsStr;
use std::fs::{self, File};
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, ExitStatus, Stdio};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::time::Duration;

use anyhow::{Context, Result};
use rustix::process::{Pid, Signal, kill_process, set_parent_process_death_signal};

use crate::until;

/// How many of a log's last lines explain an exit.
const LAST_LINES: usize = 4;

/// How long a killed process is waited for. One that is stuck in a mount goes only when that mount's node does.
const DYING_MAX: Duration = Duration::from_secs(5);

/// What the node of a supervisor is called.
const NODE_NAME: &str = "allmend-node";

/// What starts a [`tethered`] program.
const TETHER: &str = "setpriv";

/// A child that is killed when this is dropped. Threads can share it.
pub struct Process {
    child: Mutex<Child>,
    pid: u32,
    log: PathBuf,
    /// Where this process's part of the log begins.
    log_start: usize,
    /// If it is a supervisor, the node that it was last seen to run.
    node: Option<Mutex<Option<Pid>>>,
}

impl Process {
    /// Starts `command`, with its output of both kinds added to `log`. It gets a process group of its own, or
    /// Ctrl-C would stop the disk before the nodes have left.
    pub fn start(command: &mut Command, log: &Path) -> Result<Self> {
        Self::start_as_is(end_with_this_thread(command).process_group(0), log)
    }

    /// Starts a `command` that the caller has already seen to ending.
    pub fn start_as_is(command: &mut Command, log: &Path) -> Result<Self> {
        let output = File::options().create(true).append(true).open(log);
        let output = output.with_context(|| format!("cannot write to {}", log.display()))?;
        let log_start = output.metadata()?.len() as usize;
        command.stdin(Stdio::null()).stdout(output.try_clone()?).stderr(output);
        let child = command.spawn().with_context(|| format!("cannot start {command:?}"))?;
        let node = command.get_args().any(|argument| argument == "--rejoin").then(Mutex::default);
        Ok(Self { pid: child.id(), child: Mutex::new(child), log: log.into(), log_start, node })
    }

    fn child(&self) -> MutexGuard<'_, Child> {
        self.child.lock().unwrap_or_else(PoisonError::into_inner)
    }

    /// Its process id.
    pub fn pid(&self) -> u32 {
        self.pid
    }

    /// Signals the process, unless it has ended and its id may be another's.
    pub fn signal(&self, signal: Signal) {
        let mut child = self.child();
        if let Ok(None) = child.try_wait() {
            let _ = kill_process(Pid::from_child(&child), signal);
        }
    }

    /// The node that it runs, if it is the supervisor of a mount that rejoins and has one just now.
    pub fn node_process(&self) -> Option<Pid> {
        let is_node = |child: &Pid| name_of_child(self.pid, *child).is_some_and(|name| name == NODE_NAME);
        let last = &mut *self.node.as_ref()?.lock().unwrap_or_else(PoisonError::into_inner);
        *last = last.filter(is_node).or_else(|| processes().find(is_node));
        *last
    }

    /// Signals that node, or else the process itself.
    pub fn signal_node(&self, signal: Signal) {
        match self.node_process() {
            Some(node) => _ = kill_process(node, signal),
            None => self.signal(signal),
        }
    }

    /// The id of the process that does the work.
    pub fn worker(&self) -> u32 {
        self.node_process().map_or(self.pid, |node| node.as_raw_pid() as u32)
    }

    /// Kills it, and gives it some seconds to be gone.
    pub(crate) fn end(&self) {
        self.signal(Signal::KILL);
        self.wait_for_exit(DYING_MAX);
    }

    /// How the process ended, if it has.
    pub fn exit_status(&self) -> Option<ExitStatus> {
        self.child().try_wait().expect("a child can be waited for")
    }

    /// How the process ended, if it does within `limit`.
    pub fn wait_for_exit(&self, limit: Duration) -> Option<ExitStatus> {
        until(limit, || self.exit_status().is_some());
        self.exit_status()
    }

    /// The file that it prints to.
    pub fn log_path(&self) -> &Path {
        &self.log
    }

    /// All that it has printed.
    pub fn log(&self) -> String {
        let log = fs::read(&self.log).unwrap_or_default();
        String::from_utf8_lossy(log.get(self.log_start..).unwrap_or_default()).into_owned()
    }

    /// The end of its log.
    pub fn last_words(&self) -> String {
        let log = self.log();
        let lines: Vec<_> = log.lines().collect();
        lines[lines.len().saturating_sub(LAST_LINES)..].join("\n")
    }

    /// The first whole line so far that contains `text`. Fails if the process has ended without one.
    pub fn find_line(&self, text: &str) -> Result<Option<String>, ExitStatus> {
        // In this order, so that the log of a process that has ended is complete.
        let (exited, log) = (self.exit_status(), self.log());
        match log.split_inclusive('\n').find(|line| line.contains(text) && line.ends_with('\n')) {
            Some(line) => Ok(Some(line.trim_end().to_owned())),
            None => exited.map_or(Ok(None), Err),
        }
    }

    /// The memory that it has now, if it is running.
    pub fn resident_bytes(&self) -> Option<u64> {
        self.memory_bytes("VmRSS:")
    }

    /// The most memory that it has had, if it is running.
    pub fn peak_resident_bytes(&self) -> Option<u64> {
        self.memory_bytes("VmHWM:")
    }

    fn memory_bytes(&self, field: &str) -> Option<u64> {
        let status = fs::read_to_string(format!("/proc/{}/status", self.worker())).ok()?;
        let kib: u64 = status.split_whitespace().skip_while(|&word| word != field).nth(1)?.parse().ok()?;
        Some(kib << 10)
    }

    /// The user and system time of all its threads, if it is running.
    pub fn processor_time(&self) -> Option<Duration> {
        let ticks: Option<u64> =
            stat_fields(self.worker())?[11..13].iter().map(|it| it.parse::<u64>().ok()).sum();
        Some(Duration::from_secs(ticks?) / rustix::param::clock_ticks_per_second() as u32)
    }

    /// Whether a `SIGSTOP` has taken effect.
    pub fn is_paused(&self) -> bool {
        stat_fields(self.pid).is_some_and(|fields| fields[0] == "T")
    }
}

/// The fields of `/proc/PID/stat` from the state on.
fn stat_fields(process: u32) -> Option<Vec<String>> {
    let stat = fs::read_to_string(format!("/proc/{process}/stat")).ok()?;
    Some(stat.rsplit_once(") ")?.1.split(' ').map(str::to_owned).collect())
}

fn processes() -> impl Iterator<Item = Pid> {
    let entries = fs::read_dir("/proc").into_iter().flatten();
    entries.filter_map(|entry| Pid::from_raw(entry.ok()?.file_name().to_str()?.parse().ok()?))
}

/// Finds the nodes of all these `supervisors` in one search. Each would otherwise make its own.
pub fn find_nodes(supervisors: &[Arc<Process>]) {
    let node = |process| Some((parent_and_name(process).filter(|(_, name)| name == NODE_NAME)?.0, process));
    let nodes = BTreeMap::from_iter(processes().filter_map(node));
    for (pid, last) in supervisors.iter().filter_map(|it| Some((it.pid, it.node.as_ref()?))) {
        *last.lock().unwrap_or_else(PoisonError::into_inner) = nodes.get(&pid).copied();
    }
}

/// The name of `process`, if it lives and is a child of `parent`.
fn name_of_child(parent: u32, process: Pid) -> Option<String> {
    parent_and_name(process).filter(|(its, _)| *its == parent).map(|(_, name)| name)
}

/// `None` unless `process` lives. Unlike `stat`, this file waits for no stuck mount.
fn parent_and_name(process: Pid) -> Option<(u32, String)> {
    let status = fs::read_to_string(format!("/proc/{process}/status")).ok()?;
    let field = |name| status.lines().find_map(|line| line.strip_prefix(name)).map(str::trim);
    (!field("State:")?.starts_with('Z')).then_some((field("PPid:")?.parse().ok()?, field("Name:")?.into()))
}

/// Some living child of `parent`.
pub fn child_of(parent: Pid) -> Option<Pid> {
    processes().find(|process| name_of_child(parent.as_raw_pid() as u32, *process).is_some())
}

impl Drop for Process {
    fn drop(&mut self) {
        self.end();
    }
}

/// A command that itself sees to it that `program` dies with the thread that starts it. Any other needs a `fork` for that,
/// which can stop all threads of a large and busy process for seconds.
pub fn tethered(program: impl AsRef<OsStr>) -> Command {
    let mut command = Command::new(TETHER);
    command.args(["--pdeathsig", "KILL"]).arg(program);
    command
}

/// Has the process killed when the thread that starts it ends, even by `kill -9`.
#[allow(unsafe_code)]
pub fn end_with_this_thread(command: &mut Command) -> &mut Command {
    if command.get_program() == TETHER {
        return command;
    }
    // SAFETY: the closure makes one system call and touches no memory.
    unsafe { command.pre_exec(|| Ok(set_parent_process_death_signal(Some(Signal::KILL))?)) }
}

#[cfg(test)]
mod tests {
    use std::os::unix::process::ExitStatusExt;

    use super::*;

    const PATIENCE: Duration = Duration::from_secs(60);

    fn shell(script: &str, log: &Path) -> Process {
        Process::start(Command::new("sh").args(["-c", script]), log).unwrap()
    }

    #[test]
    fn a_line_counts_only_if_it_is_whole_and_this_process_has_printed_it() {
        let log = tempfile::NamedTempFile::new().unwrap();
        fs::write(&log, "mounted earlier\n").unwrap();
        let process = shell("echo starting; printf mounted; exit 3", log.path());
        process.wait_for_exit(PATIENCE).unwrap();
        assert_eq!(process.find_line("start"), Ok(Some("starting".into())));
        assert_eq!(process.find_line("mounted").unwrap_err().code(), Some(3));
    }

    #[test]
    fn a_process_ends_with_the_thread_that_started_it() {
        let start = || shell("exec sleep 600", Path::new("/dev/null"));
        let process = std::thread::spawn(start).join().unwrap();
        assert_eq!(process.wait_for_exit(PATIENCE).unwrap().signal(), Some(Signal::KILL.as_raw()));
    }
}
