//! Faults of the network: between nodes, and between a node and the disk.

use std::time::Duration;

use anyhow::Result;
use rand::Rng;

use super::Nemesis;
use super::pause::{Fenced, await_fence};
use crate::load::Mount;
use crate::promise::Promise;
use crate::rig::{Threat, network};
use crate::timeline::Condition;

/// How long after a cut has healed a node may still be fenced for it.
const AFTERMATH: Duration = Duration::from_secs(4);

impl Nemesis<'_> {
    pub(super) fn partition(&mut self) -> Result<()> {
        let nodes = self.mounts.len();
        let count = [1, self.rng.random_range(1..=nodes / 2), nodes / 2][self.rng.random_range(0..3)];
        let (way, brief) = (self.rng.random_range(0..4), self.rng.random_ratio(1, 4));
        let ambush = self.ambush();
        let (few, many) = self.mounts.split_at(count);
        let addresses =
            |side: &[Mount]| side.iter().map(|mount| network::address(mount.node)).collect::<Vec<_>>();
        let (from, to) = (addresses(few), addresses(many));
        let both = [(&from[..], &to[..]), (&to[..], &from[..])];
        let (links, how) = match way {
            0 => (&both[..1], "drop what is sent by"),
            1 => (&both[1..], "drop what is sent to"),
            _ => (&both[..], "cut off"),
        };
        self.announce(&format!("{}{how}", if brief { "briefly " } else { "" }), &self.victims(count));

        // Of two equal sides, either may lose.
        let at_risk = self.victims(if few.len() == many.len() { nodes } else { count });
        at_risk.iter().for_each(|&life| self.rig.threaten(life, Some(Threat::Fenceable)));
        let limit = Duration::from_millis(if brief { self.rng.random_range(100..2000) } else { 30_000 });
        let mut resolved = false;
        self.rig.during(Condition::Partitioned, |rig| {
            rig.network.cut(links)?;
            ambush.spring();
            let is_gone =
                |rig: &crate::rig::Rig, side: &[Mount]| side.iter().all(|mount| !rig.is_running(mount.life));
            resolved = rig.wait(limit, |rig| is_gone(rig, few) || is_gone(rig, many))?;
            rig.network.heal()?;
            rig.idle(if resolved { Duration::from_millis(500) } else { AFTERMATH })
        })?;
        let is_whole = |side: &[Mount]| side.iter().all(|mount| self.rig.is_running(mount.life));
        let went_on = is_whole(many) || few.len() == many.len() && is_whole(few);
        self.rig.remark(Promise::LargestSide, went_on && (resolved || brief), |_| {
            let what = if went_on { "was not settled in 30 s" } else { "cost the largest side a node" };
            format!("a partition of {} nodes from {} {what}", few.len(), many.len())
        });
        at_risk.iter().for_each(|&life| self.rig.threaten(life, None));
        Ok(())
    }

    pub(super) fn unplug(&mut self) -> Result<()> {
        let victim = self.mounts[0].clone();
        self.announce("cut off from the disk", &[victim.life]);
        let path = [network::disk_path(victim.node)];
        let ambush = self.ambush();
        self.rig.threaten(victim.life, Some(Threat::Fenceable));
        let fenced = self.rig.during(Condition::Stopped(victim.life), |rig| {
            rig.network.cut(&[(&path, &path)])?;
            await_fence(rig, victim.life, &ambush)?;
            let fenced = Fenced::count(rig, &victim)?;
            rig.network.heal().map(|()| fenced)
        })?;
        fenced.see_out(self.rig)
    }
}
