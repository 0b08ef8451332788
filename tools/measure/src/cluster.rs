//! A disk, a new volume and its mounts, all on this machine and all gone when this is dropped.
//!
//! It reads the mount table, and never calls into a mount from this thread: a stopped one would hang it.

use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::thread;
use std::time::Duration;

use allmend_mount::MountTable;
use allmend_torture::{Process, clear_mounts, until};
use anyhow::{Context, Result, ensure};
use rustix::mount::{UnmountFlags, unmount};
use rustix::process::Signal;
use tempfile::TempDir;

use crate::options::Options;

const PATIENCE: Duration = Duration::from_secs(120);
const UNMOUNT_PATIENCE: Duration = Duration::from_secs(30);
const FSCK_PATIENCE: Duration = Duration::from_secs(600);

pub struct Cluster<'a> {
    options: &'a Options,
    binary: &'a Path,
    logs: &'a Path,
    url: String,
    pub mounts: Vec<PathBuf>,
    pub nodes: Vec<Process>,
    pub disk: Process,
    /// Dropped last.
    _dir: TempDir,
}

impl<'a> Cluster<'a> {
    pub fn start(options: &'a Options, binary: &'a Path, logs: &'a Path) -> Result<Self> {
        let dir =
            tempfile::Builder::new().prefix("allmend-measure.").tempdir_in(options.dir.canonicalize()?)?;
        let mounts = (0..options.nodes).map(|node| dir.path().join(format!("node{node}"))).collect();
        let (disk, url) = start_disk(options, binary, dir.path(), &logs.join("disk.log"))?;
        let mut cluster = Cluster { options, binary, logs, url, mounts, nodes: Vec::new(), disk, _dir: dir };

        let slots = options.slots.unwrap_or((options.nodes * 5 / 4).max(256)).to_string();
        let mut mkfs = Command::new(binary);
        mkfs.args(["mkfs", &cluster.url, "--slots", &slots, "--journal-size", &options.journal_size]);
        let (status, output) = Process::run(&mut mkfs, &logs.join("mkfs.log"), PATIENCE)?;
        ensure!(status.success(), "mkfs failed: {output}");
        for node in 0..options.nodes {
            fs::create_dir(&cluster.mounts[node])?;
            fs::write(cluster.log(node), "")?;
            cluster.nodes.push(cluster.start_node(node)?);
        }
        (0..options.nodes).try_for_each(|node| cluster.wait_for_mount(node))?;
        Ok(cluster)
    }

    pub fn log(&self, node: usize) -> PathBuf {
        self.logs.join(format!("node{node}.log"))
    }

    fn start_node(&self, node: usize) -> Result<Process> {
        let mut command = Command::new(self.binary);
        command.args(["mount", &self.url]).arg(&self.mounts[node]).args(["--name", &format!("node{node}")]);
        if let Some(latency) = self.options.latency {
            command.args(["--peer-latency-us", &latency.as_micros().to_string()]);
        }
        command.args(self.options.fill_journals.map(|_| "--put-off-checkpoints"));
        Process::start(command.args(self.options.mount_args.split_whitespace()), &self.log(node))
    }

    /// Ends whatever is left of the node, and starts it again.
    pub fn restart(&mut self, node: usize) -> Result<()> {
        self.nodes[node].signal(Signal::KILL);
        clear_mounts(&self.mounts[node]);
        self.nodes[node] = self.start_node(node)?;
        Ok(())
    }

    pub fn wait_for_mount(&mut self, node: usize) -> Result<()> {
        let (dir, process) = (&self.mounts[node], &mut self.nodes[node]);
        let mounted = || MountTable::read().is_ok_and(|table| table.iter().any(|it| it.dir() == *dir));
        until(PATIENCE, || mounted() || process.exit().is_some());
        ensure!(mounted() && process.exit().is_none(), "node {node} did not mount: {}", process.last_words());
        Ok(())
    }

    /// Unmounts these nodes at once, and waits for them to end.
    pub fn leave(&mut self, nodes: &[usize]) -> Result<()> {
        for mount in nodes.iter().map(|&node| self.mounts[node].clone()) {
            thread::spawn(move || until(UNMOUNT_PATIENCE, || unmount(&mount, UnmountFlags::empty()).is_ok()));
        }
        until(PATIENCE, || nodes.iter().all(|&node| self.nodes[node].exit().is_some()));
        let has_left = |process: &mut Process| process.exit().is_some_and(|status| status.success());
        let failed: Vec<_> = nodes.iter().filter(|&&node| !has_left(&mut self.nodes[node])).collect();
        ensure!(failed.is_empty(), "nodes {failed:?} did not leave cleanly");
        Ok(())
    }

    /// Has every node leave, and checks the volume. Returns what went wrong.
    pub fn stop_and_check(&mut self) -> Vec<anyhow::Error> {
        let (up, died): (Vec<_>, Vec<_>) =
            (0..self.nodes.len()).partition(|&n| self.nodes[n].exit().is_none());
        let death = |node: usize| anyhow::anyhow!("node {node} died: {}", self.nodes[node].last_words());
        let mut troubles: Vec<_> = died.into_iter().map(death).collect();
        troubles.extend(self.leave(&up).err());
        self.nodes.clear();
        troubles.extend(self.fsck().err());
        troubles
    }

    fn fsck(&self) -> Result<()> {
        let mut command = Command::new(self.binary);
        let log = self.logs.join("fsck.log");
        let (status, output) = Process::run(command.args(["fsck", &self.url]), &log, FSCK_PATIENCE)?;
        ensure!(status.success(), "fsck failed: {}", output.lines().last().unwrap_or_default());
        Ok(())
    }
}

impl Drop for Cluster<'_> {
    fn drop(&mut self) {
        self.nodes.iter_mut().for_each(|node| node.signal(Signal::KILL));
        self.mounts.iter().for_each(|mount| clear_mounts(mount));
    }
}

/// Returns the disk and its URL.
fn start_disk(options: &Options, binary: &Path, dir: &Path, log: &Path) -> Result<(Process, String)> {
    let mut command = Command::new(binary);
    command.args(["disk", "serve", "--listen", "127.0.0.1:0", "--size", &options.size, "--dir"]);
    command.arg(dir.join("disk")).args(options.disk_args.split_whitespace());
    if let Some(latency) = options.latency {
        command.args(["--fault", &format!("latency_us={}", latency.as_micros())]);
    }
    fs::write(log, "")?;
    let mut disk = Process::start(&mut command, log)?;
    let url = || {
        let text = fs::read_to_string(log).ok()?;
        let line = text.split_inclusive('\n').find(|line| line.starts_with("iscsi://"))?;
        line.strip_suffix('\n').map(String::from)
    };
    until(PATIENCE, || url().is_some() || disk.exit().is_some());
    let url = url().with_context(|| format!("the disk did not start: {}", disk.last_words()))?;
    Ok((disk, url))
}
