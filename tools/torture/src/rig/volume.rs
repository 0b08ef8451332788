//! The commands that look at the volume as a whole: mkfs, status, fence, grow and fsck.

use std::net::SocketAddr;
use std::process::Command;
use std::time::Duration;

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

impl Rig {
    pub fn format(&mut self) -> Result<()> {
        let (slots, journal_size) = (self.options.slots() as usize, self.options.journal_size.to_string());
        self.cluster.format(&self.url(), slots, &journal_size, PATIENCE)
    }

    fn command(&self, verb: &str, options: &[&str]) -> Command {
        self.cluster.volume_command(verb, &self.url(), options)
    }

    pub(super) fn status(&mut self) -> Result<Vec<Slot>> {
        let mut command = self.command("status", &["--json"]);
        command.env("ALLMEND_LOG", "off");
        let (_, output) = self.cluster.run("status", command, PATIENCE)?;
        Ok(serde_json::from_str::<Status>(&output).with_context(|| format!("status said: {output}"))?.slots)
    }

    /// Whether every active node has as many registrations as a mount takes by default.
    pub fn has_every_path(&mut self) -> bool {
        let paths = self.options.controllers.min(2);
        self.status()
            .is_ok_and(|slots| slots.iter().all(|slot| slot.state != "active" || slot.paths >= paths))
    }

    /// Returns once the disk has shut `node` out.
    pub fn fence(&mut self, node: usize) -> Result<()> {
        let command = self.command("fence", &[&format!("node{node}")]);
        let (status, output) = self.cluster.run("fence", command, PATIENCE)?;
        ensure!(status.success(), "fence failed: {output}");
        Ok(())
    }

    /// Starts to grow the volume. Dropping the result kills the command.
    pub fn start_growing(&self) -> Result<impl Drop + use<>> {
        self.cluster.start("grow-interrupted", self.command("grow", &[]))
    }

    pub fn grow(&mut self) -> Result<()> {
        let (status, output) = self.cluster.run("grow", self.command("grow", &[]), PATIENCE)?;
        self.remark(Promise::Grows, status.success(), |_| format!("grow ended with {status}: {output}"));
        Ok(())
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
