//! Faults in which processes end: nodes, the disk, or all of them.
//!
//! Each waits until the nodes that it ended are gone. Waiting for their recovery is left to the caller, unless
//! the fault itself needs it.

use std::time::Duration;

use anyhow::Result;
use rand::Rng;

use super::Nemesis;
use crate::promise::Promise;
use crate::timeline::{Condition, LifeId};

impl Nemesis<'_> {
    /// Kills `lives` in the middle of an ambush on the first.
    pub(super) fn strike(&mut self, what: &str, lives: &[LifeId]) -> Result<()> {
        self.announce(what, lives);
        let ambush = self.ambush();
        self.rig.kill(lives);
        ambush.spring();
        self.rig.await_exits(lives, Promise::NoHang)
    }

    pub(super) fn kill(&mut self) -> Result<()> {
        self.strike("kill", &self.victims(1))?;
        self.rig.await_recoveries()?;
        // Long enough for its clients to try the dead mount again.
        self.idle_some_ms(300..600)
    }

    pub(super) fn remount_race(&mut self) -> Result<()> {
        let node = self.mounts[0].node;
        self.strike("kill, and remount at once", &self.victims(1))?;
        // A recovery begins after about one lease, so these fall before it, in it and after it.
        for _ in 0..self.rng.random_range(0..3) {
            self.idle_some_ms(0..700)?;
            let life = [self.rig.start(node)?];
            self.idle_some_ms(0..700)?;
            self.announce("  kill as it mounts", &life);
            self.rig.kill(&life);
            self.rig.await_exits(&life, Promise::NoHang)?;
        }
        let latest = if self.rng.random() { 10 } else { 900 };
        self.idle_some_ms(0..latest)?;
        self.rig.revive()
    }

    pub(super) fn double_kill(&mut self) -> Result<()> {
        let victims = self.victims(2);
        if self.rng.random() {
            return self.strike("kill together", &victims);
        }
        self.strike("kill", &victims[..1])?;
        self.idle_some_ms(0..900)?;
        self.announce("  and kill", &victims[1..]);
        self.rig.kill(&victims[1..]);
        self.rig.await_exits(&victims, Promise::NoHang)
    }

    pub(super) fn restart(&mut self) -> Result<()> {
        let victims = self.victims(1);
        self.announce("unmount", &victims);
        self.rig.dismiss(&victims)
    }

    pub(super) fn disk_crash(&mut self) -> Result<()> {
        let outage = Duration::from_millis(self.rng.random_range(0..4000));
        self.announce(&format!("kill the disk for {outage:.1?}"), &[]);
        self.rig.crash_disk(outage)
    }

    pub(super) fn blackout(&mut self) -> Result<()> {
        let everyone = self.victims(self.mounts.len());
        self.announce("kill every node and the disk", &[]);
        let ambush = self.ambush();
        self.rig.during(Condition::DiskDown, |rig| {
            rig.kill(&everyone);
            rig.kill_disk();
            ambush.spring();
            rig.await_exits(&everyone, Promise::NoHang)?;
            rig.start_disk()
        })?;
        if self.rng.random() {
            return self.rig.revive();
        }
        // One node alone must recover them all.
        let first = self.rig.start(self.mounts[0].node)?;
        self.rig.admit(&[first])
    }
}
