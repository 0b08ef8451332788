//! Child processes that tests can pause, kill and read the logs of, and that never outlive them.

use std::fs::{self, File};
use std::os::fd::AsFd;
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, ExitStatus, Stdio};
use std::sync::mpsc::{Sender, channel};
use std::sync::{LazyLock, Mutex};
use std::time::Duration;

pub use rustix::process::Signal;
use rustix::process::{Pid, kill_process, set_parent_process_death_signal};
use rustix::thread::{UnshareFlags, move_into_link_name_space, unshare_unsafe};

use super::{cores, in_parallel, wait_for};

const TETHER: &str = "setpriv";

/// A command that itself sees to it that `program` dies with the tests. Any other needs a `fork` for that,
/// which takes up to a second in a process with a thousand busy threads.
pub(super) fn tethered(program: &str) -> Command {
    let mut command = Command::new(TETHER);
    command.args(["--pdeathsig", "KILL", program]);
    command
}

/// A running program whose output, of both kinds, goes to a file. Dropping it kills it.
pub struct Process {
    child: Mutex<Child>,
    pid: u32,
    log: PathBuf,
    /// Where this process's part of the log begins.
    log_start: usize,
}

impl Process {
    /// Starts `command`, appending its output to `log`.
    pub fn start(command: Command, log: &Path) -> Self {
        Self::start_beside(None, command, log)
    }

    /// The same, in the network namespace of `neighbour` if there is one.
    pub(super) fn start_beside(neighbour: Option<&Self>, mut command: Command, log: &Path) -> Self {
        let network = format!("/proc/{}/ns/net", neighbour.map_or(std::process::id(), Self::pid));
        let log_start = fs::metadata(log).map_or(0, |metadata| metadata.len() as usize);
        let (started, child) = channel();
        let path = log.to_owned();
        let launch = move || {
            let mut spawn = || {
                let output = File::options().create(true).append(true).open(&path)?;
                command.stdin(Stdio::null()).stdout(output.try_clone()?).stderr(output);
                move_into_link_name_space(File::open(&network)?.as_fd(), None)?;
                if command.get_program() != TETHER {
                    // SAFETY: the closure makes one system call and touches no memory.
                    unsafe { command.pre_exec(|| Ok(set_parent_process_death_signal(Some(Signal::KILL))?)) };
                }
                command.spawn()
            };
            let _ = started.send(spawn().map_err(|error| format!("cannot start {command:?}: {error}")));
        };
        LAUNCHER.send(Box::new(launch)).unwrap();
        let child: Child = child.recv().unwrap().unwrap();
        Self { pid: child.id(), child: Mutex::new(child), log: log.to_owned(), log_start }
    }

    pub fn pid(&self) -> u32 {
        self.pid
    }

    /// Does nothing if it has exited.
    pub fn signal(&self, signal: Signal) {
        let mut child = self.child.lock().unwrap_or_else(|poisoned| poisoned.into_inner());
        if let Ok(None) = child.try_wait() {
            let _ = kill_process(Pid::from_child(&child), signal);
        }
    }

    /// `kill -9`, returning once it is really gone.
    pub fn kill(&self) {
        self.signal(Signal::KILL);
        self.wait();
    }

    /// `SIGSTOP`, returning once it has taken effect.
    pub fn pause(&self) {
        self.signal(Signal::STOP);
        self.wait_until_paused();
    }

    pub fn wait_until_paused(&self) {
        wait_for("the process to stop", || (self.stat_fields()[0] == "T").then_some(()));
    }

    pub fn resume(&self) {
        self.signal(Signal::CONT);
    }

    /// `SIGTERM`, returning how it exited.
    pub fn terminate(&self) -> ExitStatus {
        self.signal(Signal::TERM);
        self.wait()
    }

    pub fn exit_status(&self) -> Option<ExitStatus> {
        self.child.lock().unwrap_or_else(|poisoned| poisoned.into_inner()).try_wait().unwrap()
    }

    #[track_caller]
    pub fn wait(&self) -> ExitStatus {
        wait_for(&format!("the writer of {} to exit", self.log.display()), || self.exit_status())
    }

    /// All that it has printed.
    pub fn log(&self) -> String {
        String::from_utf8_lossy(&fs::read(&self.log).unwrap()[self.log_start..]).into_owned()
    }

    /// Waits for a whole line that contains `text`, and returns it. Panics if the process exits without one.
    #[track_caller]
    pub fn wait_for_log(&self, text: &str) -> String {
        wait_for(&format!("`{text}` in {}", self.log.display()), || {
            let (exited, log) = (self.exit_status(), self.log());
            let line = log.split_inclusive('\n').find(|line| line.contains(text) && line.ends_with('\n'));
            assert!(
                line.is_some() || exited.is_none(),
                "it ended ({exited:?}) without saying `{text}`:\n{log}"
            );
            line.map(|line| line.trim_end().to_owned())
        })
    }

    pub fn resident_bytes(&self) -> u64 {
        let status = fs::read_to_string(format!("/proc/{}/status", self.pid)).unwrap();
        let line = status.lines().find(|line| line.starts_with("VmRSS:")).unwrap();
        line.split_whitespace().nth(1).unwrap().parse::<u64>().unwrap() << 10
    }

    /// User and system time, of all its threads.
    pub fn processor_time(&self) -> Duration {
        let ticks: u64 = self.stat_fields()[11..13].iter().map(|ticks| ticks.parse::<u64>().unwrap()).sum();
        Duration::from_millis(ticks * 10)
    }

    /// The fields of `/proc/PID/stat` from the state on.
    fn stat_fields(&self) -> Vec<String> {
        let stat = fs::read_to_string(format!("/proc/{}/stat", self.pid)).unwrap();
        stat.rsplit_once(") ").unwrap().1.split(' ').map(str::to_owned).collect()
    }
}

impl Drop for Process {
    fn drop(&mut self) {
        self.signal(Signal::KILL);
        // Bounded, since a process that is stuck in a mount goes only when that mount's node does.
        for _ in 0..1000 {
            if self.exit_status().is_some() {
                break;
            }
            std::thread::sleep(super::POLL);
        }
    }
}

/// The threads that start every process. They have a descriptor table of their own, made before any
/// mount exists: a child that inherited a file on a paused node would hang closing it, and would
/// keep open a file that its test has closed.
static LAUNCHER: LazyLock<Sender<Box<dyn FnOnce() + Send>>> = LazyLock::new(|| {
    let (sender, launches) = channel::<Box<dyn FnOnce() + Send>>();
    std::thread::spawn(move || {
        // SAFETY: these threads use only descriptors that they open themselves, and hand none out.
        unsafe { unshare_unsafe(UnshareFlags::FILES) }.unwrap();
        // A launch waits for the child to be scheduled, which on a busy machine is too slow for one queue.
        let launches = Mutex::new(launches);
        let next = || launches.lock().unwrap().recv().ok();
        in_parallel(cores(), |_| std::iter::from_fn(next).for_each(|launch| launch()));
    });
    sender
});
