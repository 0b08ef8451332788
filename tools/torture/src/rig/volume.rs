//! The commands that look at the volume as a whole: mkfs, status, fence, grow, quota, trash and fsck.

use std::fs::File;
use std::net::SocketAddr;
use std::path::Path;
use std::process::Command;
use std::time::Duration;

use allmend_rig::{Launcher, Process};
use anyhow::{Context, Result, ensure};
use serde::Deserialize;

use super::{PATIENCE, Rig};
use crate::promise::Promise;
use crate::timeline::Seat;

const FSCK_LIMIT: Duration = Duration::from_secs(600);
/// How much of fsck's report is quoted.
const FSCK_LINES: usize = 12;

#[derive(Deserialize)]
struct Status {
    slots: Vec<Slot>,
}

#[derive(Deserialize)]
struct Quota {
    state: String,
}

/// What `allmend status` says of one slot.
#[derive(Deserialize)]
pub struct Slot {
    pub slot: u64,
    pub generation: u64,
    pub address: Option<SocketAddr>,
    state: String,
    #[serde(default)]
    paths: u16,
}

impl Slot {
    pub fn seat(&self) -> Seat {
        Seat { slot: self.slot, generation: self.generation }
    }

    pub fn is_free(&self) -> bool {
        self.state == "free"
    }
}

/// The indented JSON in a command's `output`, and the other lines.
fn split_output(output: &str) -> (String, String) {
    output.split_inclusive('\n').partition(|line| line.starts_with(['{', ' ', '}']))
}

impl Rig {
    pub fn format(&mut self) -> Result<()> {
        let (slots, journal_size) = (self.options.slots().to_string(), self.options.journal_size.to_string());
        let mut mkfs = self.command("mkfs", &["--slots", &slots, "--journal-size", &journal_size]);
        mkfs.args((1..self.options.luns - u16::from(!self.has_all_luns)).map(|lun| self.url_of_lun(lun)));
        let (status, output) = self.cluster.run("mkfs", mkfs, PATIENCE)?;
        ensure!(status.success(), "mkfs failed: {output}");
        Ok(())
    }

    /// `allmend grow`, or `allmend lun add` for the last LUN.
    fn growth(&self, order: &[&str]) -> Command {
        let mut command = self.cluster.launcher.allmend();
        command
            .args(order)
            .arg(self.url())
            .args((order[0] == "lun").then(|| self.url_of_lun(self.options.luns - 1)));
        command
    }

    fn command(&self, verb: &str, options: &[&str]) -> Command {
        self.cluster.volume_command(verb, &self.url(), options)
    }

    /// A recovery is dated by these runs. So `logs/status-runs.log` says where the time of each went, and has its warnings.
    pub(super) fn status(&mut self) -> Result<Vec<Slot>> {
        let mut command = self.command("status", &["--json"]);
        command.env("ALLMEND_LOG", "warn");
        self.log("status-runs", "starting");
        File::create(self.cluster.launcher.log("status"))?;
        let process = self.cluster.start("status", command)?;
        self.log("status-runs", "running");
        let (exit, output) = (process.wait_for_exit(PATIENCE), process.log());
        let (json, warnings) = split_output(&output);
        let ending = exit.map_or("has not ended".into(), |exit| format!("ended with {exit}"));
        self.log("status-runs", format!("{ending}\n{warnings}").trim_end());
        ensure!(exit.is_some(), "status did not end within {PATIENCE:?}; see logs/status-runs.log");
        Ok(serde_json::from_str::<Status>(&json).with_context(|| format!("status said: {output}"))?.slots)
    }

    /// Whether every active node has as many registrations as a mount takes by default.
    pub fn has_every_path(&mut self) -> bool {
        let paths = self.options.controllers.min(2);
        self.status()
            .is_ok_and(|slots| slots.iter().all(|slot| slot.state != "active" || slot.paths == paths))
    }

    /// Returns once the disk has shut `node` out.
    pub fn fence(&mut self, node: usize) -> Result<()> {
        let command = self.command("fence", &[&format!("node{node}")]);
        let (status, output) = self.cluster.run("fence", command, PATIENCE)?;
        ensure!(status.success(), "fence failed: {output}");
        Ok(())
    }

    /// Starts to grow the volume. Dropping the result kills the command.
    pub fn start_growing(&self, order: &[&str]) -> Result<impl Drop + use<>> {
        self.cluster.start("grow-interrupted", self.growth(order))
    }

    pub fn grow(&mut self, order: &[&str]) -> Result<()> {
        let (status, output) = self.cluster.run("grow", self.growth(order), PATIENCE)?;
        self.remark(Promise::Grows, status.success(), |_| format!("grow ended with {status}: {output}"));
        Ok(())
    }

    /// Runs `allmend` with an `order` that works on `dir`, and returns what it has printed.
    pub fn administer(&self, order: &[&str], dir: &Path) -> Result<String> {
        self.cluster.administer(order, dir, PATIENCE)
    }

    /// Starts to do the same.
    pub fn start_administering(&self, order: &[&str], dir: &Path) -> Result<Process> {
        self.cluster.start(&format!("{}-interrupted", order[0]), self.cluster.command_on(order, dir))
    }

    /// The state of each quota in or around `dir`.
    pub fn quota_states(&self, dir: &Path) -> Result<Vec<String>> {
        let output = self.administer(&["quota", "show", "--json"], dir)?;
        let quotas: Vec<Quota> =
            serde_json::from_str(&output).with_context(|| format!("quota show said: {output}"))?;
        Ok(quotas.into_iter().map(|quota| quota.state).collect())
    }

    /// Checks, with no node running, that none has left a slot behind.
    pub fn check_slots_are_free(&mut self) -> Result<()> {
        let held: Vec<_> =
            self.status()?.iter().filter(|slot| !slot.is_free()).map(|slot| slot.slot).collect();
        self.remark(Promise::Rejoins, held.is_empty(), |_| {
            format!("every node has left, but slots {held:?} are held")
        });
        Ok(())
    }

    pub fn fsck(&mut self) -> Result<()> {
        let log = format!("fsck.{}", self.timeline.lives.len());
        let (status, output) = self.cluster.run(&log, self.command("fsck", &[]), FSCK_LIMIT)?;
        self.remark(Promise::FsckClean, status.success(), |_| {
            format!(
                "fsck ended with {status}:\n{}",
                output.lines().take(FSCK_LINES).collect::<Vec<_>>().join("\n")
            )
        });
        Ok(())
    }
}

#[test]
fn warnings_are_kept_apart_from_the_json() {
    let (json, warnings) = split_output("2027 WARN {early}\n{\n  \"slots\": []\n}\n2027 WARN late\n");
    assert!(serde_json::from_str::<Status>(&json).unwrap().slots.is_empty());
    assert_eq!(warnings, "2027 WARN {early}\n2027 WARN late\n");
}
