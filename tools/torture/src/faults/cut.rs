//! Faults of the network: between nodes, and between a node and the disk.
//!
//! Only a node that is threatened for a cut may lose its mount. Any other exit is a needless death.

use std::net::Ipv4Addr;
use std::time::Duration;

use anyhow::Result;
use rand::Rng;

use super::Nemesis;
use super::pause::{Fenced, await_fence};
use crate::load::Mount;
use crate::promise::Promise;
use crate::rig::{Rig, Threat, network};
use crate::timeline::{Condition, Micros, SECOND};

/// How long after a cut has healed a node may still be fenced for it.
const AFTERMATH: Duration = Duration::from_secs(4);
/// The same, when the cut has already cost a node its mount.
const SETTLED_AFTERMATH: Duration = Duration::from_millis(500);
/// A partition that is shorter than this is promised to cost nothing.
const HARMLESS: Micros = 2 * SECOND;
/// How long a cut between two nodes stays if both do. A call that it holds up has hung by then.
const LINK_LIMIT: Duration = Duration::from_secs(35);

fn addresses(side: &[Mount]) -> Vec<Ipv4Addr> {
    side.iter().map(|mount| network::address(mount.node)).collect()
}

/// Goes by how long the partition really lasted, since a busy machine may have been late in healing it.
fn judge_if_brief(rig: &mut Rig, mounts: &[Mount], lasted: Micros) {
    if lasted < HARMLESS {
        let lost = mounts.iter().filter(|mount| !rig.is_running(mount.life)).count();
        rig.remark(Promise::BriefCut, lost == 0, |_| {
            format!("a partition of at most {} ms cost {lost} nodes their mounts", lasted / 1000)
        });
    }
}

impl Nemesis<'_> {
    pub(super) fn partition(&mut self) -> Result<()> {
        let nodes = self.mounts.len();
        let count = [1, self.rng.random_range(1..=nodes / 2), nodes / 2][self.rng.random_range(0..3)];
        let (way, brief) = (self.rng.random_range(0..4), self.rng.random_ratio(1, 4));
        let ambush = self.ambush();
        let (few, many) = self.mounts.split_at(count);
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
        self.rig.threaten(&at_risk, Some(Threat::Fenceable));
        let limit = Duration::from_millis(if brief { self.rng.random_range(100..2000) } else { 30_000 });
        let mut resolved = false;
        let lasted = self.rig.during(Condition::Partitioned, |rig| {
            let start = rig.clock.now();
            rig.network.cut(links)?;
            ambush.spring();
            let is_gone = |rig: &Rig, side: &[Mount]| side.iter().all(|mount| !rig.is_running(mount.life));
            resolved = rig.wait(limit, |rig| is_gone(rig, few) || is_gone(rig, many))?;
            rig.network.heal()?;
            let lasted = rig.clock.now() - start;
            rig.idle(if resolved { SETTLED_AFTERMATH } else { AFTERMATH }).map(|()| lasted)
        })?;
        judge_if_brief(self.rig, &self.mounts, lasted);
        let is_whole = |side: &[Mount]| side.iter().all(|mount| self.rig.is_running(mount.life));
        let went_on = is_whole(many) || few.len() == many.len() && is_whole(few);
        self.rig.remark(Promise::LargestSide, went_on && (resolved || brief), |_| {
            let what = if went_on { "was not settled in 30 s" } else { "cost the largest side a node" };
            format!("a partition of {} nodes from {} {what}", few.len(), many.len())
        });
        self.rig.threaten(&at_risk, None);
        Ok(())
    }

    pub(super) fn cut_link(&mut self) -> Result<()> {
        let (pair, ways, ambush) = (self.victims(2), self.rng.random_range(1..=2), self.ambush());
        self.announce(if ways == 1 { "cut one way between" } else { "cut between" }, &pair);
        let (one, other) = (addresses(&self.mounts[..1]), addresses(&self.mounts[1..2]));
        self.rig.threaten(&pair, Some(Threat::Fenceable));
        self.rig.during(Condition::Partitioned, |rig| {
            rig.network.cut(&[(&one[..], &other[..]), (&other[..], &one[..])][..ways])?;
            ambush.spring();
            let resolved = rig.wait(LINK_LIMIT, |rig| pair.iter().any(|life| !rig.is_running(*life)))?;
            rig.network.heal()?;
            rig.idle(if resolved { SETTLED_AFTERMATH } else { AFTERMATH })
        })?;
        let one_is_left = pair.iter().any(|life| self.rig.is_running(*life));
        self.rig.remark(Promise::OneOfTwo, one_is_left, |_| "a cut between two nodes cost both".into());
        self.rig.threaten(&pair, None);
        Ok(())
    }

    pub(super) fn blip(&mut self) -> Result<()> {
        let nodes = self.mounts.len();
        let (count, ways) = (self.rng.random_range(1..=nodes / 2), self.rng.random_range(1..=2));
        let (time, ambush) = (Duration::from_millis(self.rng.random_range(100..1900)), self.ambush());
        let how = if ways == 1 { "drop what is sent by" } else { "cut off" };
        self.announce(&format!("for {time:.1?}, {how}"), &self.victims(count));
        let (few, many) = (addresses(&self.mounts[..count]), addresses(&self.mounts[count..]));
        let lives = self.victims(nodes);
        let at_risk = &lives[..if few.len() == many.len() { nodes } else { count }];
        self.rig.threaten(at_risk, Some(Threat::Fenceable));
        let lasted = self.rig.during(Condition::Partitioned, |rig| {
            let start = rig.clock.now();
            rig.network.cut(&[(&few[..], &many[..]), (&many[..], &few[..])][..ways])?;
            ambush.spring();
            rig.idle(time)?;
            rig.network.heal()?;
            let lasted = rig.clock.now() - start;
            rig.idle(AFTERMATH).map(|()| lasted)
        })?;
        judge_if_brief(self.rig, &self.mounts, lasted);
        self.rig.threaten(at_risk, None);
        Ok(())
    }

    /// The node is running and healthy, so it has writes under way when the fence falls.
    pub(super) fn fence(&mut self) -> Result<()> {
        let victim = self.mounts[0].clone();
        self.announce("fence by hand", &[victim.life]);
        let ambush = self.ambush();
        self.rig.threaten(&[victim.life], Some(Threat::Fenceable));
        self.rig.fence(victim.node)?;
        let fenced = Fenced::count(self.rig, &victim)?;
        await_fence(self.rig, victim.life, &ambush)?;
        fenced.check_until_exit(self.rig)
    }

    pub(super) fn unplug(&mut self) -> Result<()> {
        let victim = self.mounts[0].clone();
        self.announce("cut off from the disk", &[victim.life]);
        let path = [network::disk_path(victim.node)];
        let ambush = self.ambush();
        self.rig.threaten(&[victim.life], Some(Threat::Fenceable));
        let fenced = self.rig.during(Condition::Stopped(victim.life), |rig| {
            rig.network.cut(&[(&path, &path)])?;
            await_fence(rig, victim.life, &ambush)?;
            let fenced = Fenced::count(rig, &victim)?;
            rig.network.heal().map(|()| fenced)
        })?;
        fenced.check_until_exit(self.rig)
    }
}
