//! Faults that outlast a node's lease. Most end before its fence is due, so it must keep its mount, and must not
//! trust what it had cached before.

use std::net::Ipv4Addr;
use std::time::Duration;

use anyhow::Result;
use rand::Rng;
use rustix::process::Signal;

use super::Nemesis;
use super::pause::{Fenced, await_fence, stopped};
use crate::load::{Ambush, Mount};
use crate::promise::Promise;
use crate::rig::{Rig, Threat, network};
use crate::timeline::{Condition, LifeId, Micros, SECOND};

/// A process that is stopped, or has no disk, is promised 3 s. The rest is for its next heartbeat to land.
const HARMLESS_LAPSE: Micros = 5 * SECOND / 2;
/// A machine that answers nothing at all is promised half of that.
const HARMLESS_FREEZE: Micros = 5 * SECOND / 4;
/// How long after a lapse a fence that it provoked may still end a node.
const AFTERMATH: Duration = Duration::from_secs(2);
const SLEEPER_LIMIT: usize = 8;

/// Keeps all of `lives` stopped while `meanwhile` runs.
fn all_stopped(rig: &mut Rig, lives: &[LifeId], meanwhile: &dyn Fn(&mut Rig) -> Result<()>) -> Result<()> {
    match lives.split_first() {
        Some((&first, rest)) => stopped(rig, first, |rig| all_stopped(rig, rest, meanwhile)),
        None => meanwhile(rig),
    }
}

/// Keeps `victim` stopped while `meanwhile` runs, and lets no packet reach it or leave it.
fn frozen<T>(rig: &mut Rig, victim: &Mount, meanwhile: impl FnOnce(&mut Rig) -> Result<T>) -> Result<T> {
    let (own, path) = ([network::address(victim.node)], [network::disk_path(victim.node)]);
    let all: Vec<Ipv4Addr> = (0..rig.options.nodes).map(network::address).collect();
    stopped(rig, victim.life, |rig| {
        rig.network.cut(&[(&own, &all), (&all, &own), (&path, &path)])?;
        let result = meanwhile(rig);
        rig.network.heal().and(result)
    })
}

impl Nemesis<'_> {
    /// Runs `fault` on `lives`, which must survive if it really took less than `harmless`. A busy machine may be
    /// late in lifting it.
    fn outlive(
        &mut self,
        lives: &[LifeId],
        harmless: Micros,
        fault: impl FnOnce(&mut Rig) -> Result<()>,
    ) -> Result<()> {
        self.rig.threaten(lives, Some(Threat::Fenceable));
        let start = self.rig.clock.now();
        fault(self.rig)?;
        let lasted = self.rig.clock.now() - start;
        self.rig.idle(AFTERMATH)?;
        for &life in lives {
            let is_lost = !self.rig.is_running(life) || self.rig.is_recovered(life);
            if lasted < harmless {
                self.rig.remark(Promise::LapseIsHarmless, !is_lost, |timeline| {
                    format!("a lapse of at most {} ms cost {} its mount", lasted / 1000, timeline.name(life))
                });
            }
            if is_lost {
                self.rig.await_exits(&[life], Promise::FencedStops)?;
            }
        }
        self.rig.threaten(lives, None);
        Ok(())
    }

    pub(super) fn lapse(&mut self) -> Result<()> {
        let count = self.rng.random_range(1..=(self.mounts.len() / 3).min(SLEEPER_LIMIT));
        let (sleepers, time) = (self.victims(count), Duration::from_millis(self.rng.random_range(700..2300)));
        let killed = Vec::from_iter(self.rng.random_ratio(1, 3).then_some(self.mounts[count].life));
        let before_kill = time.mul_f64(self.rng.random());
        self.announce(&format!("stop for {time:.1?}"), &sleepers);
        let ambush = self.ambush();
        self.outlive(&sleepers, HARMLESS_LAPSE, |rig| {
            all_stopped(rig, &sleepers, &|rig| {
                ambush.spring();
                rig.idle(before_kill)?;
                killed.iter().for_each(|&life| rig.say(&format!("  and kill {}", rig.timeline.name(life))));
                rig.kill(&killed);
                rig.idle(time - before_kill)
            })
        })?;
        self.rig.await_exits(&killed, Promise::NoHang)
    }

    /// The node runs, and answers its peers and its kernel, but no heartbeat of its own lands.
    pub(super) fn flicker(&mut self) -> Result<()> {
        let (victim, time) =
            (self.mounts[0].clone(), Duration::from_millis(self.rng.random_range(600..2300)));
        self.announce(&format!("for {time:.1?}, cut off from the disk"), &[victim.life]);
        let (path, ambush) = ([network::disk_path(victim.node)], self.ambush());
        self.outlive(&[victim.life], HARMLESS_LAPSE, |rig| {
            rig.during(Condition::Stopped(victim.life), |rig| {
                rig.network.cut(&[(&path, &path)])?;
                ambush.spring();
                rig.idle(time)?;
                rig.network.heal()
            })
        })
    }

    pub(super) fn freeze(&mut self) -> Result<()> {
        let (victim, time) =
            (self.mounts[0].clone(), Duration::from_millis(self.rng.random_range(700..1100)));
        self.announce(&format!("for {time:.1?}, freeze the machine of"), &[victim.life]);
        let ambush = self.ambush();
        self.outlive(&[victim.life], HARMLESS_FREEZE, |rig| {
            frozen(rig, &victim, |rig| {
                ambush.spring();
                rig.idle(time)
            })
        })
    }

    /// What it had sent is still in its sockets, and arrives once the cut has healed.
    pub(super) fn power_cut(&mut self) -> Result<()> {
        let (victim, wakes) = (self.mounts[0].clone(), self.rng.random());
        self.announce(if wakes { "freeze until fenced" } else { "cut the power of" }, &[victim.life]);
        let ambush: &Ambush = &self.ambush();
        self.rig.threaten(&[victim.life], Some(if wakes { Threat::Fenceable } else { Threat::Killed }));
        let fenced = frozen(self.rig, &victim, |rig| {
            if !wakes {
                rig.signal(victim.life, Signal::KILL);
            }
            await_fence(rig, victim.life, ambush)?;
            Fenced::count(rig, &victim)
        })?;
        fenced.check_until_exit(self.rig)
    }
}
