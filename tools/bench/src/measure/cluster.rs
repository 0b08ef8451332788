//! A disk, a new volume and its mounts, all on this machine and all gone when this is dropped.
//!
//! It never calls into a mount from this thread: a stopped one would hang it.

use std::fs;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::thread;
use std::time::Duration;

use allmend_rig::{Launcher, Process, Program, clear_mounts, is_mounted, until};
use anyhow::{Result, ensure};
use rustix::mount::{UnmountFlags, unmount};
use rustix::process::Signal;
use tempfile::TempDir;

use super::options::Options;

const PATIENCE: Duration = Duration::from_secs(120);
const UNMOUNT_PATIENCE: Duration = Duration::from_secs(30);
const DYING_MAX: Duration = Duration::from_secs(5);
const FSCK_PATIENCE: Duration = Duration::from_secs(600);

pub struct Cluster<'a> {
    options: &'a Options,
    rig: allmend_rig::Cluster,
    url: String,
    pub mounts: Vec<PathBuf>,
    pub nodes: Vec<Arc<Process>>,
    pub disk: Arc<Process>,
    /// Dropped last.
    _dir: TempDir,
}

impl<'a> Cluster<'a> {
    pub fn start(options: &'a Options, binary: &Path, logs: &Path) -> Result<Self> {
        let mut cluster = Self::prepare(options, binary, logs)?;
        cluster.start_nodes()?;
        Ok(cluster)
    }

    /// The disk and the volume, with no node yet.
    pub fn prepare(options: &'a Options, binary: &Path, logs: &Path) -> Result<Self> {
        let dir =
            tempfile::Builder::new().prefix("allmend-measure.").tempdir_in(options.dir.canonicalize()?)?;
        let mounts = (0..options.nodes).map(|node| dir.path().join(format!("node{node}"))).collect();
        let rig = allmend_rig::Cluster::new(Program { binary: binary.into(), logs: logs.into() }, dir.path());
        let disk = start_disk(&rig, options)?;
        let url = rig.wait_for_disk(PATIENCE)?;
        let slots = options.slots.unwrap_or((options.nodes * 5 / 4).max(256));
        rig.format(&url, slots, &options.journal_size, PATIENCE)?;
        Ok(Cluster { options, rig, url, mounts, nodes: Vec::new(), disk, _dir: dir })
    }

    /// Starts all nodes at once, and waits until they have mounted.
    pub fn start_nodes(&mut self) -> Result<()> {
        for node in 0..self.options.nodes {
            fs::create_dir(&self.mounts[node])?;
            fs::write(self.log(node), "")?;
            self.nodes.push(self.start_node(node)?);
        }
        (0..self.options.nodes).try_for_each(|node| self.wait_for_mount(node))
    }

    pub fn name(node: usize) -> String {
        format!("node{node}")
    }

    pub fn log(&self, node: usize) -> PathBuf {
        self.rig.launcher.log(&Self::name(node))
    }

    fn start_node(&self, node: usize) -> Result<Arc<Process>> {
        let name = Self::name(node);
        self.rig.start_node(&self.url, &self.mounts[node], &name, &name, |command| {
            if let Some(latency) = self.options.latency {
                command.args(["--peer-latency-us", &latency.as_micros().to_string()]);
            }
            command.envs(
                allmend_rig::is_crowd(self.mounts.len()).then_some((allmend_rig::ALLOW_NO_READ_GATE, "true")),
            );
            command.args(self.options.fill_journals.map(|_| "--put-off-checkpoints"));
            command.args(self.options.rejoin.then_some("--rejoin"));
            if let Some(size) = self.options.rack_size {
                command.args(["--rack", &format!("rack{}", node / size.get())]);
            }
            command.args(self.options.mount_args.split_whitespace());
        })
    }

    /// Ends whatever is left of the node, and starts it again.
    pub fn restart(&mut self, node: usize) -> Result<()> {
        self.nodes[node].signal(Signal::KILL);
        clear_mounts(&self.mounts[node]);
        self.nodes[node] = self.start_node(node)?;
        Ok(())
    }

    /// The same for all these `nodes` at once. It waits until they have mounted.
    pub fn restart_all(&mut self, nodes: &[usize]) -> Result<()> {
        nodes.iter().for_each(|&node| self.nodes[node].signal(Signal::KILL));
        nodes.iter().for_each(|&node| clear_mounts(&self.mounts[node]));
        nodes.iter().try_for_each(|&node| self.restart(node))?;
        nodes.iter().try_for_each(|&node| self.wait_for_mount(node))
    }

    pub fn wait_for_mount(&mut self, node: usize) -> Result<()> {
        let (mounted, process) =
            (|| is_mounted(&self.mounts[node]) && self.lives(node) > 0, &self.nodes[node]);
        until(PATIENCE, || mounted() || process.exit_status().is_some());
        ensure!(
            mounted() && process.exit_status().is_none(),
            "node {node} did not mount: {}",
            process.last_words()
        );
        Ok(())
    }

    /// How many nodes have served this mount so far.
    pub fn lives(&self, node: usize) -> usize {
        self.nodes[node].log().matches(allmend_rig::MOUNTED).count()
    }

    /// Waits until its mount answers, which takes a node that has a lease.
    pub fn wait_for_service(&self, node: usize) -> Result<()> {
        let (mount, process) = (self.mounts[node].clone(), &self.nodes[node]);
        let call = thread::spawn(move || rustix::fs::statfs(&mount));
        let is_served = until(PATIENCE, || call.is_finished()) && call.join().is_ok_and(|it| it.is_ok());
        ensure!(is_served, "node {node} does not serve its mount: {}", process.last_words());
        Ok(())
    }

    /// Waits until its supervisor has had more than so many `lives`.
    pub fn wait_for_successor(&self, node: usize, lives: usize) -> Result<()> {
        let process = &self.nodes[node];
        until(PATIENCE, || self.lives(node) > lives || process.exit_status().is_some());
        ensure!(self.lives(node) > lives, "node {node} did not rejoin: {}", process.last_words());
        Ok(())
    }

    /// Unmounts these nodes at once, and waits for them to end.
    pub fn leave(&mut self, nodes: &[usize]) -> Result<()> {
        for mount in nodes.iter().map(|&node| self.mounts[node].clone()) {
            thread::spawn(move || until(UNMOUNT_PATIENCE, || unmount(&mount, UnmountFlags::empty()).is_ok()));
        }
        until(PATIENCE, || nodes.iter().all(|&node| self.nodes[node].exit_status().is_some()));
        let has_left = |process: &Process| process.exit_status().is_some_and(|status| status.success());
        let failed: Vec<_> = nodes.iter().filter(|&&node| !has_left(&self.nodes[node])).collect();
        ensure!(failed.is_empty(), "nodes {failed:?} did not leave cleanly");
        Ok(())
    }

    /// Has every node leave, and checks the volume. Returns what went wrong.
    pub fn stop_and_check(&mut self) -> Vec<anyhow::Error> {
        let (up, died): (Vec<_>, Vec<_>) =
            (0..self.nodes.len()).partition(|&n| self.nodes[n].exit_status().is_none());
        let death = |node: usize| anyhow::anyhow!("node {node} died: {}", self.nodes[node].last_words());
        let mut troubles: Vec<_> = died.into_iter().map(death).collect();
        troubles.extend(self.leave(&up).err());
        self.rig.kill_nodes();
        self.nodes.iter().for_each(|node| _ = node.wait_for_exit(DYING_MAX));
        troubles.extend(self.fsck().err());
        troubles
    }

    /// Lets the disk serve so many commands a second. Zero lifts the cap.
    pub fn cap_disk(&self, commands_per_s: u32) -> Result<()> {
        let mut command = self.rig.disk_command("faults");
        command.arg(format!("commands_per_s={commands_per_s}"));
        let (status, output) = self.rig.run("cap", command, PATIENCE)?;
        ensure!(status.success(), "--disk-cap cannot cap the disk of this allmend: {}", output.trim());
        Ok(())
    }

    fn fsck(&self) -> Result<()> {
        let command = self.rig.volume_command("fsck", &self.url, &[]);
        let (status, output) = self.rig.run("fsck", command, FSCK_PATIENCE)?;
        ensure!(status.success(), "fsck failed: {}", output.lines().last().unwrap_or_default());
        Ok(())
    }
}

impl Drop for Cluster<'_> {
    fn drop(&mut self) {
        self.rig.tear_down();
    }
}

fn start_disk(rig: &allmend_rig::Cluster, options: &Options) -> Result<Arc<Process>> {
    let mut command = rig.disk_command("serve");
    command
        .args(["--listen", "127.0.0.1:0", "--size", &options.size])
        .args(options.disk_args.split_whitespace());
    if let Some(latency) = options.latency {
        command.args(["--fault", &format!("latency_us={}", latency.as_micros())]);
    }
    fs::write(rig.launcher.log("disk"), "")?;
    rig.start_disk(command)
}
