//! Faults of one of the disk's controllers. Another serves meanwhile, so no node may lose its mount for them.

use std::time::Duration;

use anyhow::{Result, ensure};
use rand::Rng;

use super::Nemesis;
use super::pause::{Fenced, LONG_STALL, await_fence, stopped};
use crate::load::Ambush;
use crate::promise::Promise;
use crate::rig::{PATIENCE, Threat};
use crate::timeline::Condition;

impl Nemesis<'_> {
    /// Keeps a controller out of service while `meanwhile` runs, and waits for the nodes to take it up again.
    fn without_a_controller(&mut self, meanwhile: impl FnOnce(&mut Self) -> Result<()>) -> Result<()> {
        let controllers = self.rig.options.controllers;
        ensure!(controllers > 1, "a failover needs --controllers 2");
        let number = self.rng.random_range(0..controllers).to_string();
        let state = ["dead", "dead", "dead", "hung", "standby", "transitioning"][self.rng.random_range(0..6)];
        let mut order = vec!["controller", &number, state];
        if state == "dead" && self.rng.random_ratio(1, 3) {
            order.push("--lose-registrations");
        }
        self.rig.tell_disk(&["faults", &format!("unabortable_writes={}", self.rng.random::<bool>())])?;
        self.announce(&order.join(" "), &[]);
        self.rig.tell_disk(&order)?;
        meanwhile(self)?;
        self.rig.tell_disk(&["controller", &number, "optimized"])?;
        self.rig.tell_disk(&["faults", "unabortable_writes=false"])?;
        // Or the next controller to lose its registrations might take a node's last one.
        let is_whole = self.rig.wait(PATIENCE, |rig| rig.has_every_path())?;
        ensure!(is_whole, "some node has not failed back; logs/status.log has the slots");
        Ok(())
    }

    pub(super) fn failover(&mut self) -> Result<()> {
        self.without_a_controller(|nemesis| nemesis.idle_some_ms(100..3000))
    }

    pub(super) fn slow_failover(&mut self) -> Result<()> {
        // Even the short one outlasts the time that a node gets on a disk with one controller.
        let is_long = self.rig.options.duration >= 10 * LONG_STALL && self.rng.random_ratio(1, 4);
        let hold = if is_long { LONG_STALL } else { Duration::from_secs(16) };
        self.without_a_controller(|nemesis| {
            nemesis.announce(&format!("  and hold each node's commands for up to {hold:?}"), &[]);
            let hold_text = format!("{}ms", hold.as_millis());
            nemesis.rig.during(Condition::DiskDown, |rig| {
                rig.tell_disk(&["stall", &hold_text, "--spread", &hold_text])?;
                rig.idle(hold)
            })
        })
    }

    pub(super) fn deadly_failover(&mut self) -> Result<()> {
        let (victim, second, is_stopped) =
            (self.mounts[0].clone(), [self.mounts[1].life], self.rng.random::<bool>());
        let mut fenced = None;
        self.without_a_controller(|nemesis| {
            nemesis.idle_some_ms(0..20)?;
            if !is_stopped {
                nemesis.strike("  and kill", &[victim.life])?;
                nemesis.idle_some_ms(450..1200)?;
                nemesis.announce("  and kill", &second);
                nemesis.rig.kill(&second);
                return nemesis.rig.await_exits(&second, Promise::NoHang);
            }
            nemesis.announce("  and stop until fenced", &[victim.life]);
            nemesis.rig.threaten(&[victim.life], Some(Threat::Fenceable));
            let delay = Duration::from_millis(nemesis.rng.random_range(2900..3600));
            stopped(nemesis.rig, victim.life, |rig| {
                rig.idle(delay)?;
                rig.say("  and kill a second");
                rig.kill(&second);
                rig.await_exits(&second, Promise::NoHang)?;
                await_fence(rig, victim.life, &Ambush::default())?;
                Fenced::count(rig, &victim).map(|count| fenced = Some(count))
            })
        })?;
        fenced.map_or(Ok(()), |fenced| fenced.check_until_exit(self.rig))
    }
}
