//! The rig's processes as tests want them: started without the test's open files, and with waits that panic.

use std::fs::File;
use std::ops::Deref;
use std::os::fd::AsFd;
use std::path::{Path, PathBuf};
use std::process::{Command, ExitStatus};
use std::sync::mpsc::{Sender, channel};
use std::sync::{Arc, LazyLock, Mutex};
use std::time::Duration;

use allmend_rig::{Launcher, TRUST_LOCAL_USERS, end_with_this_thread};
pub use rustix::process::Signal;
use rustix::thread::{UnshareFlags, move_into_link_name_space, unshare_unsafe};

use super::{cores, in_parallel, wait_for};

/// Starts the processes of the farm in `dir`.
pub(super) struct FarmLauncher {
    pub dir: PathBuf,
    /// The process that keeps the farm's own network in being, if it has one.
    pub network: Option<Process>,
}

impl Launcher for FarmLauncher {
    fn allmend(&self) -> Command {
        super::allmend([""; 0])
    }

    fn log(&self, name: &str) -> PathBuf {
        self.dir.join("log").join(name)
    }

    fn start(&self, mut command: Command, log: &Path) -> anyhow::Result<allmend_rig::Process> {
        let neighbour = self.network.as_ref().map_or(std::process::id(), |keeper| keeper.pid());
        let log = log.to_owned();
        if command.get_envs().all(|(name, _)| name != TRUST_LOCAL_USERS) {
            command.env(TRUST_LOCAL_USERS, "true");
        }
        let mut start = move || {
            move_into_link_name_space(File::open(format!("/proc/{neighbour}/ns/net"))?.as_fd(), None)?;
            allmend_rig::Process::start_as_is(end_with_this_thread(&mut command), &log)
        };
        let (started, process) = channel();
        LAUNCHER.send(Box::new(move || _ = started.send(start()))).unwrap();
        process.recv().unwrap()
    }
}

/// A running program whose output, of both kinds, goes to a file. Dropping it kills it.
pub struct Process(Arc<allmend_rig::Process>);

impl Deref for Process {
    type Target = allmend_rig::Process;

    fn deref(&self) -> &Self::Target {
        &self.0
    }
}

impl Process {
    pub(super) fn new(process: impl Into<Arc<allmend_rig::Process>>) -> Self {
        Self(process.into())
    }

    /// Starts `command` outside any farm, appending its output to `log`.
    pub fn start(command: Command, log: &Path) -> Self {
        Self::new(FarmLauncher { dir: PathBuf::new(), network: None }.start(command, log).unwrap())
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
        wait_for("the process to stop", || self.is_paused().then_some(()));
    }

    pub fn resume(&self) {
        self.signal(Signal::CONT);
    }

    /// `SIGTERM`, returning how it exited.
    pub fn terminate(&self) -> ExitStatus {
        self.signal(Signal::TERM);
        self.wait()
    }

    #[track_caller]
    pub fn wait(&self) -> ExitStatus {
        wait_for(&format!("the writer of {} to exit", self.log_path().display()), || self.exit_status())
    }

    /// Waits for a whole line that contains `text`, and returns it. Panics if the process exits without one.
    #[track_caller]
    pub fn wait_for_log(&self, text: &str) -> String {
        wait_for(&format!("`{text}` in {}", self.log_path().display()), || {
            let ended = |status| panic!("it ended ({status}) without saying `{text}`:\n{}", self.log());
            self.find_line(text).unwrap_or_else(ended)
        })
    }

    /// How many of its threads have this name.
    pub fn threads_named(&self, name: &str) -> usize {
        let threads = std::fs::read_dir(format!("/proc/{}/task", self.pid())).unwrap().flatten();
        let names = threads.filter_map(|thread| std::fs::read_to_string(thread.path().join("comm")).ok());
        names.filter(|found| found.trim_end() == name).count()
    }

    pub fn resident_bytes(&self) -> u64 {
        self.0.resident_bytes().expect("it is running")
    }

    /// User and system time, of all its threads.
    pub fn processor_time(&self) -> Duration {
        self.0.processor_time().expect("it is running")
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
