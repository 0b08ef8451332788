//! Faults in which a process is stopped, and later goes on as if nothing had happened.
//!
//! A node that was fenced meanwhile must end by itself once it runs again.

use std::collections::BTreeMap;
use std::time::Duration;

use anyhow::{Result, bail, ensure};
use rand::Rng;
use rustix::process::Signal;

use super::Nemesis;
use crate::load::{Ambush, Mount};
use crate::promise::Promise;
use crate::rig::{PATIENCE, Rig, Threat};
use crate::timeline::{Condition, LifeId};

/// The longest stall, which only a long run has time for.
pub(super) const LONG_STALL: Duration = Duration::from_secs(60);

/// Keeps `life` stopped while `meanwhile` runs.
pub(super) fn stopped<T>(
    rig: &mut Rig,
    life: LifeId,
    meanwhile: impl FnOnce(&mut Rig) -> Result<T>,
) -> Result<T> {
    rig.during(Condition::Stopped(life), |rig| {
        rig.signal(life, Signal::STOP);
        let result = meanwhile(rig);
        rig.signal(life, Signal::CONT);
        result
    })
}

/// Waits until a silent node has been recovered and the ambush on it has made its changes.
pub(super) fn await_fence(rig: &mut Rig, life: LifeId, ambush: &Ambush) -> Result<()> {
    ambush.spring();
    if !rig.wait(PATIENCE, |rig| rig.is_recovered(life))? {
        rig.remark(Promise::Recovered, false, |timeline| {
            format!("{} is silent, and stays", timeline.name(life))
        });
        bail!("a silent node was not fenced; logs/status.log has the slots");
    }
    rig.wait(Duration::from_secs(5), |_| ambush.is_spent())?;
    rig.idle(Duration::from_millis(100))
}

/// What the disk had accepted from a node when that node was seen recovered.
pub(super) struct Fenced {
    life: LifeId,
    writes: BTreeMap<u64, u64>,
}

impl Fenced {
    /// Reads the counters. The node's successor must not have started.
    pub(super) fn count(rig: &mut Rig, mount: &Mount) -> Result<Self> {
        Ok(Self { life: mount.life, writes: rig.accepted_writes(mount.node)? })
    }

    /// Lets the node find out, and checks that it changed nothing on its way.
    pub(super) fn check_until_exit(self, rig: &mut Rig) -> Result<()> {
        rig.wait(PATIENCE, |rig| !rig.is_running(self.life))?;
        let node = rig.timeline.life(self.life).node;
        let now = rig.accepted_writes(node)?;
        let has_written = self.writes.values().any(|writes| *writes > 0);
        ensure!(has_written, "the disk's counters show no session from a node's address");
        // A new session may write only if it can be a successor's.
        let has_successor =
            rig.timeline.lives[self.life.0 as usize + 1..].iter().any(|life| life.node == node);
        let mut sessions = self.writes.keys().chain(now.keys().filter(|_| !has_successor));
        let stood_still =
            sessions.all(|isid| now.get(isid).unwrap_or(&0) == self.writes.get(isid).unwrap_or(&0));
        rig.remark(Promise::FencedCannotWrite, stood_still, |timeline| {
            let name = timeline.name(self.life);
            format!(
                "when {name} was recovered, its node's sessions had written {:?}; later, {now:?}",
                self.writes
            )
        });
        rig.await_exits(&[self.life], Promise::FencedStops)
    }
}

impl Nemesis<'_> {
    pub(super) fn hiccup(&mut self) -> Result<()> {
        let (victim, time) = (self.mounts[0].life, Duration::from_millis(self.rng.random_range(100..1500)));
        self.announce(&format!("stop for {time:.1?}"), &[victim]);
        let ambush = self.ambush();
        stopped(self.rig, victim, |rig| {
            ambush.spring();
            rig.idle(time)
        })
    }

    pub(super) fn pause(&mut self) -> Result<()> {
        let (victim, with_successor) = (self.mounts[0].clone(), self.rng.random());
        self.announce(
            if with_successor { "stop until fenced and succeeded" } else { "stop until fenced" },
            &[victim.life],
        );
        let ambush = self.ambush();
        self.rig.threaten(&[victim.life], Some(Threat::Fenceable));
        let fenced = stopped(self.rig, victim.life, |rig| {
            await_fence(rig, victim.life, &ambush)?;
            let fenced = Fenced::count(rig, &victim)?;
            if with_successor {
                let successor = rig.start(victim.node)?;
                rig.admit(&[successor])?;
            }
            Ok(fenced)
        })?;
        fenced.check_until_exit(self.rig)
    }

    pub(super) fn disk_stall(&mut self) -> Result<()> {
        let long = self.rig.options.duration >= 10 * LONG_STALL && self.rng.random_ratio(1, 8);
        let time = if long { LONG_STALL } else { Duration::from_millis(self.rng.random_range(500..6000)) };
        self.announce(&format!("stop the disk for {time:.1?}"), &[]);
        self.rig.during(Condition::DiskDown, |rig| {
            rig.signal_disk(Signal::STOP);
            rig.idle(time)?;
            rig.signal_disk(Signal::CONT);
            Ok(())
        })
    }

    pub(super) fn storm(&mut self) -> Result<()> {
        let (dead, sleeper) = (self.mounts[0].life, self.mounts[1].life);
        self.strike("storm: kill", &[dead])?;
        self.idle_some_ms(0..700)?;
        self.announce("  stop", &[sleeper]);
        let [before, outage] =
            [0..700, 0..2000].map(|millis| Duration::from_millis(self.rng.random_range(millis)));
        self.rig.threaten(&[sleeper], Some(Threat::Fenceable));
        stopped(self.rig, sleeper, |rig| {
            rig.idle(before)?;
            rig.say("  kill the disk");
            rig.crash_disk(outage)?;
            await_fence(rig, sleeper, &Ambush::default())
        })?;
        self.rig.await_exits(&[sleeper], Promise::FencedStops)
    }
}
