//! A disk and its nodes, driven by the commands that an administrator has.
//!
//! Nothing here calls into a mount, so a stopped node cannot hang it.

use std::collections::HashSet;
use std::fs::File;
use std::path::{Path, PathBuf};
use std::process::{Command, ExitStatus};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::time::Duration;

use anyhow::{Context, Result, anyhow, ensure};
use rustix::fs::{
    AtFlags, CWD, IFlags, Mode, OFlags, StatxAttributes, StatxFlags, ioctl_getflags, ioctl_setflags, open,
    statx,
};
use rustix::mount::{UnmountFlags, unmount};
use rustix::process::{Pid, PidfdFlags, Signal, pidfd_open, pidfd_send_signal};

use crate::{Process, until};

/// What a node's log has once its mount can be used.
pub const MOUNTED: &str = " mounted iscsi://";

const URL_START: &str = "iscsi://";

/// Which program a cluster runs, how, and where its output goes.
pub trait Launcher {
    /// A command that runs `allmend`, to which arguments are added.
    fn allmend(&self) -> Command;

    /// The log of the process called `name`.
    fn log(&self, name: &str) -> PathBuf;

    /// Starts `command`, with its output added to `log`.
    fn start(&self, mut command: Command, log: &Path) -> Result<Process> {
        Process::start(&mut command, log)
    }
}

/// The plain launcher.
pub struct Program {
    /// An `allmend` of any version.
    pub binary: PathBuf,
    /// The directory for `NAME.log`.
    pub logs: PathBuf,
}

impl Launcher for Program {
    fn allmend(&self) -> Command {
        Command::new(&self.binary)
    }

    fn log(&self, name: &str) -> PathBuf {
        self.logs.join(format!("{name}.log"))
    }
}

/// Every method takes `&self`, so threads can share a cluster.
pub struct Cluster<L = Program> {
    /// What starts its processes.
    pub launcher: L,
    dir: PathBuf,
    started: Mutex<Started>,
}

#[derive(Default)]
struct Started {
    /// Every node so far, with its mount point.
    nodes: Vec<(Arc<Process>, PathBuf)>,
    disk: Option<Arc<Process>>,
}

impl<L: Launcher> Cluster<L> {
    /// A cluster with nothing running yet, whose disk keeps its data in `dir/disk`.
    pub fn new(launcher: L, dir: &Path) -> Self {
        Self { launcher, dir: dir.into(), started: Mutex::default() }
    }

    fn started(&self) -> MutexGuard<'_, Started> {
        self.started.lock().unwrap_or_else(PoisonError::into_inner)
    }

    /// Where the disk keeps its data and takes orders.
    pub fn disk_dir(&self) -> PathBuf {
        self.dir.join("disk")
    }

    /// `allmend disk VERB` for this cluster's disk.
    pub fn disk_command(&self, verb: &str) -> Command {
        let mut command = self.launcher.allmend();
        command.args(["disk", verb, "--dir"]).arg(self.disk_dir());
        command
    }

    /// Starts the disk by a [`disk_command`](Self::disk_command), without waiting for it. One that has run before
    /// comes back with what it had made durable.
    pub fn start_disk(&self, serve: Command) -> Result<Arc<Process>> {
        let disk = Arc::new(self.start("disk", serve)?);
        self.started().disk = Some(disk.clone());
        Ok(disk)
    }

    /// The disk that was started last, unless [`kill_disk`](Self::kill_disk) has followed.
    pub fn disk(&self) -> Option<Arc<Process>> {
        self.started().disk.clone()
    }

    /// The disk's URL, if it listens yet.
    pub fn disk_url(&self) -> Result<Option<String>> {
        let disk = self.disk().context("no disk was started")?;
        let line = (disk.find_line(URL_START))
            .map_err(|status| anyhow!("disk did not start ({status}):\n{}", disk.log().trim_end()))?;
        Ok(line.and_then(|line| line.split(' ').find(|word| word.starts_with(URL_START)).map(String::from)))
    }

    /// Waits for the disk to listen, and returns its URL.
    pub fn wait_for_disk(&self, limit: Duration) -> Result<String> {
        until(limit, || !matches!(self.disk_url(), Ok(None)));
        self.disk_url()?.with_context(|| format!("disk did not start within {limit:?}"))
    }

    /// Crashes the disk.
    pub fn kill_disk(&self) {
        let disk = self.started().disk.take();
        disk.inspect(|disk| disk.end());
    }

    /// Makes a new volume.
    pub fn format(&self, url: &str, slots: usize, journal_size: &str, limit: Duration) -> Result<()> {
        let options = ["--slots", &slots.to_string(), "--journal-size", journal_size];
        let (status, output) = self.run("mkfs", self.volume_command("mkfs", url, &options), limit)?;
        ensure!(status.success(), "mkfs failed: {output}");
        Ok(())
    }

    /// `allmend VERB URL OPTIONS`.
    pub fn volume_command(&self, verb: &str, url: &str, options: &[&str]) -> Command {
        let mut command = self.launcher.allmend();
        command.args([verb, url]).args(options);
        command
    }

    /// `allmend ORDER PATH`, for a path on a mounted volume.
    pub fn command_on(&self, order: &[&str], path: &Path) -> Command {
        let mut command = self.launcher.allmend();
        command.args(order).arg(path);
        command
    }

    /// Runs that, and returns what it has printed.
    pub fn administer(&self, order: &[&str], path: &Path, limit: Duration) -> Result<String> {
        let (status, output) = self.run(order[0], self.command_on(order, path), limit)?;
        ensure!(status.success(), "`{}` said: {output}", order.join(" "));
        Ok(output)
    }

    /// Starts a node on `mount`, without waiting for it. `adjust` may add options, or change how it is run.
    pub fn start_node(
        &self,
        url: &str,
        mount: &Path,
        name: &str,
        log_name: &str,
        adjust: impl FnOnce(&mut Command),
    ) -> Result<Arc<Process>> {
        let mut command = self.volume_command("mount", url, &["--name", name]);
        adjust(command.arg(mount).env(crate::TRUST_LOCAL_USERS, "true"));
        let node = Arc::new(self.start(log_name, command)?);
        self.started().nodes.push((node.clone(), mount.into()));
        Ok(node)
    }

    /// Starts any command, with the log called `name`.
    pub fn start(&self, name: &str, command: Command) -> Result<Process> {
        self.launcher.start(command, &self.launcher.log(name))
    }

    /// Runs `command` to its end, and returns its status and all that it printed. Its log is overwritten.
    pub fn run(&self, name: &str, command: Command, limit: Duration) -> Result<(ExitStatus, String)> {
        let late = format!("{command:?} did not end within {limit:?}");
        File::create(self.launcher.log(name))?;
        let process = self.start(name, command)?;
        Ok((process.wait_for_exit(limit).context(late)?, process.log()))
    }

    /// Sends `SIGKILL` to every node, and to its watchdog. A forced unmount could otherwise have that kill this process.
    pub fn kill_nodes(&self) {
        let nodes = self.started().nodes.clone();
        nodes.iter().for_each(|(node, _)| node.signal(Signal::KILL));
        // That of a node which has ended is no child of anything here. But it is a fork, and has the same command line.
        let mounts =
            HashSet::<_>::from_iter(nodes.iter().map(|(_, mount)| mount.as_os_str().as_encoded_bytes()));
        for entry in std::fs::read_dir("/proc").into_iter().flatten().flatten() {
            let pid = entry.file_name().to_str().and_then(|it| Pid::from_raw(it.parse().ok()?));
            let Some(Ok(process)) = pid.map(|pid| pidfd_open(pid, PidfdFlags::empty())) else { continue };
            let line = std::fs::read(entry.path().join("cmdline")).unwrap_or_default();
            let arguments = || line.split(|byte| *byte == 0);
            if arguments().any(|it| it == b"mount") && arguments().any(|it| mounts.contains(it)) {
                _ = pidfd_send_signal(process, Signal::KILL);
            }
        }
    }

    /// Ends every process and mount, which lets every hung call return. It takes root.
    pub fn tear_down(&self) {
        self.kill_nodes();
        let nodes = std::mem::take(&mut self.started().nodes);
        // The mounts go first, since a killed node may be waiting for a call on its own.
        nodes.iter().for_each(|(_, mount)| clear_mounts(mount));
        nodes.iter().for_each(|(node, _)| node.end());
        self.kill_disk();
    }
}

/// Whether something is mounted on `dir`. The kernel answers from its cache, without asking the node.
pub fn is_mounted(dir: &Path) -> bool {
    statx(CWD, dir, AtFlags::STATX_DONT_SYNC, StatxFlags::empty())
        .is_ok_and(|it| it.stx_attributes.contains(StatxAttributes::MOUNT_ROOT))
}

/// Removes whatever is mounted on `dir`, and fails the calls that are waiting on it.
pub fn clear_mounts(dir: &Path) {
    while unmount(dir, UnmountFlags::FORCE | UnmountFlags::DETACH).is_ok() {}
    // A node that has left beside its clients has made the directory immutable.
    if let Ok(dir) = open(dir, OFlags::DIRECTORY | OFlags::CLOEXEC, Mode::empty()) {
        _ = ioctl_getflags(&dir).and_then(|flags| ioctl_setflags(&dir, flags - IFlags::IMMUTABLE));
    }
}
