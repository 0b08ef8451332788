//! The faults. One runs at a time, and ends when every node is mounted again.
//!
//! They are dealt from a shuffled deck, so a run that is long enough has each kind equally often. The seed
//! fixes the order, the victims and the delays; the machine's timing decides the rest.

mod brim;
mod crash;
mod cut;
mod failover;
mod full;
mod grow;
mod luns;
mod pause;
mod quota;
mod snapshots;
mod trash;

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use clap::ValueEnum;
use rand::rngs::SmallRng;
use rand::seq::SliceRandom;
use rand::{Rng, SeedableRng};

use crate::load::{Ambush, Mount};
use crate::promise::Promise;
use crate::rig::{PATIENCE, Rig};
use crate::timeline::{AFTERMATH, Condition, LifeId, Micros};

/// Something that goes wrong.
#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum)]
pub enum Fault {
    /// kill -9 a node, and remount it once it has been recovered
    Kill,
    /// kill -9 a node, and race its remount against its recovery, perhaps killing it again
    Remount,
    /// kill -9 two nodes, together or the second during the first's recovery
    DoubleKill,
    /// unmount a node cleanly, and mount it again
    Restart,
    /// stop a node for too short a time to be fenced
    Hiccup,
    /// stop a node until it has been fenced, and resume it, perhaps beside its successor
    Pause,
    /// cut the network between nodes: one alone, unevenly, evenly or one way
    Partition,
    /// cut a node off from the disk
    Unplug,
    /// fill the volume, and kill two nodes that hold unlinked open files
    Full,
    /// kill -9 the disk, and restart it
    DiskCrash,
    /// stop the disk for up to a minute
    DiskStall,
    /// kill a node, stop another and crash the disk, all during one recovery
    Storm,
    /// kill -9 every node and the disk at once
    Blackout,
    /// cut the network between just two nodes
    Link,
    /// partition the network for less than 2 s
    Blip,
    /// fence a healthy node by hand
    Fence,
    /// as `full`, but by preallocation from every node at once, and so for a volume of any size
    // It found `ENOSPC` from writes into space that was set aside. Off, since most writes fail while the volume
    // is full. Turn it on after a change of allocation. See `journal/decisions/full-preallocation.md`.
    Brim,
    /// enlarge the disk and grow the volume, while nodes, the disk or the command are killed
    // It tests growing under faults; what it alone finds was not measured. Off, since it changes the size that was
    // asked for. Turn it on after a change of the geometry. See `journal/decisions/growing.md`.
    Grow,
    /// kill, hang or demote one of the disk's controllers, which may lose its registrations
    Failover,
    /// the same, while the disk holds each node's commands for a different time, up to a minute
    SlowFailover,
    /// the same, while a node is killed or stopped, and then a second that may be fencing it is killed
    DeadlyFailover,
    /// kill a node while all write into one quota until they are refused
    Overrun,
    /// kill a node while the whole load is being given a quota, or is losing it
    Recount,
    /// kill a node while all remove a tree that has a trash, and another while it restores that
    Undelete,
    /// add the last LUN, while nodes, a LUN or the command are killed
    AddLun,
    /// stop a node until it has been fenced, while one LUN holds the writes that it has accepted
    HeldWrite,
}

impl Fault {
    /// The promises that only a fault can put to the test, and this one does.
    pub(crate) fn promises_tested(self) -> Vec<Promise> {
        use Promise::*;
        let crash = [
            Durable,
            SeenSurvives,
            Atomic,
            Recovered,
            RecoveredOnce,
            FreshWhenCutOff,
            FencedStops,
            Bystanders,
            SyncCoversOthers,
            DurableInTime,
            DeadMountErrno,
        ];
        let mut tested = match self {
            Self::Kill => crash.into(),
            Self::Remount | Self::DoubleKill | Self::Storm | Self::Blackout => vec![Durable, Recovered],
            Self::Pause | Self::Unplug => [&crash[..], &[FencedCannotWrite]].concat(),
            Self::Partition => vec![LargestSide],
            Self::Link => vec![OneOfTwo],
            Self::Blip => vec![BriefCut],
            Self::Fence => vec![Durable, Recovered, FencedCannotWrite, FencedStops],
            Self::Full => vec![HonestEnospc, DeletingWorks, Recovered],
            Self::Brim => vec![HonestEnospc, DeletingWorks, SetAsideIsThere, Recovered],
            Self::Grow | Self::AddLun => vec![Grows],
            Self::HeldWrite => vec![Durable, Recovered],
            Self::Failover | Self::SlowFailover => vec![],
            Self::DeadlyFailover => vec![Durable, Recovered],
            Self::Overrun => vec![QuotaHolds, Recovered],
            Self::Recount => vec![QuotaCounted, Recovered],
            Self::Undelete => vec![ComesBack, Recovered],
            Self::Restart => vec![LeavesNothingBehind],
            Self::Hiccup | Self::DiskCrash | Self::DiskStall => vec![],
        };
        tested.push(NoNeedlessDeath);
        tested
    }

    fn name(self) -> String {
        self.to_possible_value().expect("no fault is hidden").get_name().into()
    }
}

/// Injects one fault. It has random numbers of its own, so what it draws does not shift the later faults.
struct Nemesis<'a> {
    rig: &'a mut Rig,
    rng: SmallRng,
    /// The nodes that were up when it began, shuffled. Victims come from the front, and the last is spared.
    mounts: Vec<Mount>,
}

/// Injects faults until `end`, and until each kind has been injected once.
pub fn inject(rig: &mut Rig, end: Micros) -> Result<()> {
    let mut rng = SmallRng::seed_from_u64(rig.options.seed);
    let (kinds, mut deck) = (rig.options.faults(), Vec::new());
    let tests_bystanders = |fault: &Fault| fault.promises_tested().contains(&Promise::Bystanders);
    let mut owed_in_calm = kinds.iter().copied().find(tests_bystanders);
    while rig.clock.now() < end || rig.timeline.faults.len() < kinds.len() {
        rig.idle(Duration::from_millis(rng.random_range(500..1500)))?;
        rig.revive()?;
        if deck.is_empty() {
            deck = kinds.clone();
            deck.shuffle(&mut rng);
        }
        let Some(fault) = deck.pop() else { continue };
        owed_in_calm.take_if(|_| tests_bystanders(&fault) && is_calm(rig));
        inject_one(rig, fault, rng.random())?;
    }
    // Bystanders are judged only in calm, and the deck may have put each death just behind an outage.
    if let Some(fault) = owed_in_calm {
        rig.wait(PATIENCE, |rig| is_calm(rig))?;
        inject_one(rig, fault, rng.random())?;
    }
    // The last fault needs some load after it, too.
    rig.idle(Duration::from_secs(1))
}

fn inject_one(rig: &mut Rig, fault: Fault, seed: u64) -> Result<()> {
    let (mut rng, mut mounts) = (SmallRng::seed_from_u64(seed), rig.mounts());
    mounts.shuffle(&mut rng);
    if rig.options.luns > 1 {
        rig.lun = rng.random_range(0..rig.options.luns);
        rig.say(&format!("the disk is now LUN {}", rig.lun));
    }
    // These check promises that hold only without snapshots.
    let has_snapshots = rig.options.snapshots && !matches!(fault, Fault::Full | Fault::Brim);
    let pending = has_snapshots.then(|| rig.snapshot_before_fault(&mounts)).transpose()?;
    rig.timeline.faults.push((rig.clock.now(), fault.name()));
    Nemesis { rig, rng, mounts }.inject(fault)?;
    pending.map_or(Ok(()), |pending| rig.check_snapshot(pending))
}

fn is_calm(rig: &Rig) -> bool {
    let now = rig.clock.now();
    !rig.timeline.touches(now.saturating_sub(AFTERMATH), now, |is| !matches!(is, Condition::Stopped(_)))
}

impl Nemesis<'_> {
    fn inject(mut self, fault: Fault) -> Result<()> {
        match fault {
            Fault::Kill => self.kill(),
            Fault::Remount => self.remount_race(),
            Fault::DoubleKill => self.double_kill(),
            Fault::Restart => self.restart(),
            Fault::Hiccup => self.hiccup(),
            Fault::Pause => self.pause(),
            Fault::Partition => self.partition(),
            Fault::Unplug => self.unplug(),
            Fault::Full => self.full(),
            Fault::DiskCrash => self.disk_crash(),
            Fault::DiskStall => self.disk_stall(),
            Fault::Storm => self.storm(),
            Fault::Blackout => self.blackout(),
            Fault::Link => self.cut_link(),
            Fault::Blip => self.blip(),
            Fault::Fence => self.fence(),
            Fault::Brim => self.brim(),
            Fault::Grow => self.grow(),
            Fault::AddLun => self.add_lun(),
            Fault::HeldWrite => self.held_write(),
            Fault::Overrun => self.overrun(),
            Fault::Recount => self.recount(),
            Fault::Undelete => self.undelete(),
            Fault::Failover => self.failover(),
            Fault::SlowFailover => self.slow_failover(),
            Fault::DeadlyFailover => self.deadly_failover(),
        }?;
        self.rig.await_recoveries()?;
        // Those that died without cause were reported as they did.
        for mount in &self.mounts {
            if self.rig.is_running(mount.life) {
                self.rig.remark(Promise::NoNeedlessDeath, true, |_| String::new());
            }
        }
        self.rig.revive()
    }

    /// The lives of the first `count` nodes.
    fn victims(&self, count: usize) -> Vec<LifeId> {
        self.mounts.iter().take(count).map(|mount| mount.life).collect()
    }

    fn announce(&self, what: &str, lives: &[LifeId]) {
        let names: Vec<_> = lives.iter().map(|life| self.rig.timeline.name(*life)).collect();
        self.rig.say(format!("{what} {}", names.join(" ")).trim_end());
    }

    /// Waits for a random time in `millis`.
    fn idle_some_ms(&mut self, millis: Range<u64>) -> Result<()> {
        self.rig.idle(Duration::from_millis(self.rng.random_range(millis)))
    }

    /// Lays an ambush on the first node, with the last as its witness.
    fn ambush(&mut self) -> Arc<Ambush> {
        let ambush = Ambush::lay(&self.rig.load, &self.mounts[0], &self.mounts[self.mounts.len() - 1]);
        std::thread::sleep(Duration::from_micros(self.rng.random_range(0..10_000)));
        ambush
    }
}
