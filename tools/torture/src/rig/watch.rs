//! Waiting, and all that the rig notices meanwhile: exits, recoveries, hung calls and Ctrl-C.
//!
//! An exit or a recovery is dated when it is noticed, which is never before it happened. A wait with no limit
//! still ends if a call hangs, since that abandons the run.

use std::process::ExitStatus;
use std::sync::atomic::Ordering;
use std::time::Duration;

use allmend_rig::until;
use anyhow::{Result, bail, ensure};

use super::node::{Node, Threat};
use super::{PATIENCE, Rig, volume};
use crate::check::RECOVERY_LIMIT;
use crate::promise::Promise;
use crate::timeline::{Condition, Life, LifeId, Micros, SECOND, Seat, Seconds};

/// How often the slots are read while a recovery is awaited.
const STATUS_INTERVAL: Micros = SECOND / 10;

impl Rig {
    /// Waits until `done` or for `limit`, and returns whether it was done. Fails if the run cannot go on.
    pub fn wait(&mut self, limit: Duration, mut done: impl FnMut(&mut Self) -> bool) -> Result<bool> {
        let mut health = Ok(());
        let finished = until(limit, || {
            health = self.observe();
            health.is_err() || done(self)
        });
        health.map(|()| finished)
    }

    /// Lets `time` pass, and keeps watch meanwhile.
    pub fn idle(&mut self, time: Duration) -> Result<()> {
        self.wait(time, |_| false).map(drop)
    }

    /// Notes what has happened since the last look. Fails if the run cannot go on.
    fn observe(&mut self) -> Result<()> {
        ensure!(!self.interrupted.load(Ordering::Relaxed), "interrupted");
        let exits = self.running.iter().filter_map(|(life, node)| Some((*life, node.process.exit_status()?)));
        for (life, status) in exits.collect::<Vec<_>>() {
            self.note_exit(life, status);
        }
        if let Some(disk) = self.cluster.disk()
            && let Some(status) = disk.exit_status()
        {
            bail!("the disk ended by itself ({status}):\n{}", disk.last_words());
        }
        let now = self.clock.now();
        let disk_is_down = self.timeline.touches(now, now, |is| is == Condition::DiskDown);
        if now > self.status_read + STATUS_INTERVAL && !disk_is_down && self.awaits_recovery() {
            self.read_slots()?;
        }
        if let Some((life, since)) = self.load.oldest_call()
            && self.timeline.working_time(life, since, now) > 2 * RECOVERY_LIMIT
        {
            let what = format!("a call on {} has waited since {}", self.timeline.name(life), Seconds(since));
            self.remark(Promise::NoHang, false, |_| what.clone());
            bail!(what);
        }
        Ok(())
    }

    pub(super) fn note_exit(&mut self, id: LifeId, status: ExitStatus) {
        let (node, now) = (self.running.remove(&id).expect("it was running"), self.clock.now());
        let life = self.timeline.life_mut(id);
        life.exited = Some(now);
        life.crashed = !status.success() || !matches!(node.threat, Some((Threat::AskedToLeave, _)));
        // A death that nothing provoked is reported once, and not again for each call that it failed.
        life.troubled = Some(node.threat.map_or(now.saturating_sub(5 * SECOND), |(_, since)| since));
        if let Some((promise, kept)) = node.judge_exit(status) {
            let words = || node.process.last_words();
            self.remark(promise, kept, |timeline| {
                format!("{} ended with {status}:\n{}", timeline.name(id), words())
            });
        }
    }

    /// Whether a dead node has yet to be recovered, or a running one may yet be fenced.
    fn awaits_recovery(&self) -> bool {
        let at_risk = |node: &Node| matches!(node.threat, Some((Threat::Fenceable, _)));
        let is_dead = |life: &Life| life.crashed && life.seat.is_some() && life.recovered.is_none();
        self.running.values().any(at_risk) || self.timeline.lives.iter().any(is_dead)
    }

    /// Reads the slots, and notes the lives that have lost theirs.
    pub(super) fn read_slots(&mut self) -> Result<Vec<volume::Slot>> {
        let slots = self.status()?;
        self.status_read = self.clock.now();
        for life in self.timeline.lives.iter_mut().filter(|life| life.recovered.is_none()) {
            let moved_on =
                |seat: Seat| slots.iter().any(|is| is.slot == seat.slot && is.generation > seat.generation);
            life.recovered = life.seat.is_some_and(moved_on).then_some(self.status_read);
        }
        Ok(slots)
    }

    /// Waits for the processes of `lives` to end. One that does not breaks `promise`, and ends the run.
    pub fn await_exits(&mut self, lives: &[LifeId], promise: Promise) -> Result<()> {
        self.wait(PATIENCE, |rig| lives.iter().all(|life| !rig.is_running(*life)))?;
        let Some(&life) = lives.iter().find(|life| self.is_running(**life)) else { return Ok(()) };
        let what = format!("the process of {} does not end", self.timeline.name(life));
        self.remark(promise, false, |_| what.clone());
        bail!(what)
    }

    /// Waits until every dead node has been recovered, and every fenced node has ended.
    pub fn await_recoveries(&mut self) -> Result<()> {
        if !self.wait(PATIENCE, |rig| !rig.awaits_recovery())? {
            self.remark(Promise::Recovered, false, |_| {
                format!("a dead node was not recovered in {PATIENCE:?}")
            });
            bail!("a recovery did not end; logs/status.log has the slots");
        }
        Ok(())
    }
}
