//! What is done to the cluster: blows in the middle of a rush, and faults at failpoints.

use std::cell::RefCell;
use std::net::Ipv4Addr;
use std::rc::Rc;
use std::time::Duration;

use allmend_disk::ControllerState::{Dead, Hung, NonOptimized, Optimized, Standby, Transitioning};
use allmend_disk::Faults;
use allmend_disk::simulated::SimDisk;
use allmend_env::sim::{self, Fault, Host};
use allmend_env::{sleep, spawn};
use allmend_fs::Lock;
use rustc_hash::FxHashMap;

use crate::dice::{self, one_in, pick, pick_any, up_to_ms};
use crate::farm::Farm;
use crate::mount::Mount;
use crate::scenario::{MIB, Weather};

/// Within a lease, past it, and long enough to be fenced and recovered.
const OUTAGES_MS: &[u64] = &[30, 400, 1200, 5000, 6000];

const GROWTH_BYTES: u64 = 160 * MIB;

/// A fault that falls at a random moment, and not at a failpoint.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Blow {
    Kill,
    PowerOff,
    KillTwo,
    /// Every node, and half the time the disk too.
    KillAll,
    Unmount,
    Pause,
    /// A pause, during which another machine mounts under the same name.
    Replace,
    Partition,
    CutLink,
    CutFromDisk,
    BreakConnections,
    RestartDisk,
    StallDisk,
    /// One controller goes out of service, and may lose its registrations.
    Failover,
    StepClock,
    /// One node's way to the disk gets slow.
    SlowNode,
    SlowDisk,
    /// The disk stalls for 2.2 s in every 4.
    StutterDisk,
    /// One node's large packets reach no peer.
    LoseLargePackets,
}

impl Blow {
    fn name(self) -> &'static str {
        match self {
            Self::Kill => "kill",
            Self::PowerOff => "power off",
            Self::KillTwo => "kill two nodes",
            Self::KillAll => "total crash",
            Self::Unmount => "unmount and mount",
            Self::Pause => "pause",
            Self::Replace => "pause with a successor",
            Self::Partition => "partition",
            Self::CutLink => "cut one link, one way",
            Self::CutFromDisk => "cut from the disk",
            Self::BreakConnections => "broken connection",
            Self::RestartDisk => "disk restart",
            Self::StallDisk => "disk stall",
            Self::Failover => "failover",
            Self::StepClock => "step of the time of day",
            Self::SlowNode => "slow node",
            Self::SlowDisk => "slow disk",
            Self::StutterDisk => "stuttering disk",
            Self::LoseLargePackets => "lost large packets",
        }
    }
}

impl Farm {
    /// Rings the rushes in and strikes while they last.
    pub async fn storm(self: &Rc<Self>) {
        self.disks().for_each(|disk| disk.set_faults(self.scenario.disk.clone()));
        sim::set_network(self.scenario.network.clone());
        self.aim_at_failpoints();
        if self.scenario.weather == Weather::Storm {
            spawn(self.clone().count_troubles());
        }
        let blows_in_four = pick(&[1, 3, 4, 4]);
        let (mut growths, rushes) = (0, self.scenario.rushes);
        for rush in 0..rushes {
            self.rush_begins.notify_waiters();
            if dice::between(1..=rushes - rush) <= self.scenario.growths - growths {
                growths += 1;
                self.start_growth(growths);
            }
            if self.scenario.has_quotas && !one_in(4) {
                self.start_quota_change();
            }
            if self.scenario.has_trash {
                self.start_attic_work();
            }
            if self.scenario.has_snapshots {
                self.start_snapshot_work();
            }
            if self.scenario.has_scrubs && one_in(3) {
                self.start_scrub();
            }
            // Time passes only where tasks wait, so this lands on any await of the calls under way.
            sleep(up_to_ms(&[2, 8, 30])).await;
            if dice::below(4) < blows_in_four {
                self.strike(dice::weighted(&self.scenario.blows));
            }
            sleep(up_to_ms(&[self.scenario.rest_ms, 2 * self.scenario.rest_ms])).await;
            if one_in(8) {
                self.strike(dice::weighted(&self.scenario.blows));
            }
        }
    }

    /// Adds room for files and for one slot. Whatever cuts that short leaves it to be finished in the calm.
    fn start_growth(self: &Rc<Self>, number: u64) {
        self.disk.enlarge(self.scenario.volume_bytes + number * GROWTH_BYTES);
        let Some(mount) = pick_any(self.running()) else { return };
        let (fs, slots) = (mount.fs().expect("it is running"), self.scenario.slots + number as u16);
        tracing::info!("mount {} is to grow the volume", mount.number);
        let farm = self.clone();
        mount.host.spawn(async move { _ = farm.grow(&fs, Some(slots)).await });
    }

    /// Ends every fault.
    pub fn calm(&self) {
        self.is_calm.set(true);
        self.rush_begins.notify_waiters();
        sim::on_failpoint(|_, _| None);
        sim::mend_all();
        sim::set_network(Default::default());
        for mount in self.mounts.borrow().iter() {
            mount.host.resume();
            self.disks().for_each(|disk| sim::set_link_delay(mount.host, disk.host(), Duration::ZERO));
            if !self.hosts.contains(&mount.host) {
                mount.tell_to_leave(self);
            }
        }
        for disk in self.disks() {
            disk.set_faults(self.scenario.calm_disk.clone());
            disk.stall(Duration::ZERO);
            start(disk);
        }
    }

    /// Half the time, the node that holds a common directory: the others are then waiting on it.
    fn victim(&self) -> Host {
        let holders = self.checked_holders(Lock::File(pick(&self.layout().commons).known.id));
        match pick_any(holders).filter(|_| one_in(2)) {
            Some((mount, _)) => self.mounts.borrow()[mount].host,
            None => pick(&self.hosts),
        }
    }

    fn strike(self: &Rc<Self>, blow: Blow) {
        let lun = self.any_disk();
        let (host, disk, outage) = (self.victim(), lun.host(), up_to_ms(OUTAGES_MS));
        let other =
            pick_any(self.hosts.iter().copied().filter(|other| *other != host)).expect("there are two");
        if !host.is_running() {
            return;
        }
        tracing::info!("fault: {blow:?} (of {}, {}, {outage:?})", host.name(), other.name());
        self.count_fault(blow.name());
        match blow {
            Blow::Kill => host.kill(),
            Blow::PowerOff => host.power_off(),
            Blow::KillTwo => [host, other].into_iter().for_each(Host::kill),
            Blow::KillAll => {
                self.hosts.iter().for_each(|host| host.kill());
                if one_in(2) {
                    self.crash_disk(outage / 8);
                }
            }
            Blow::Unmount => {
                self.running().iter().filter(|it| it.host == host).for_each(|it| it.tell_to_leave(self));
            }
            Blow::Pause => {
                host.pause();
                after(outage, move || host.resume());
            }
            Blow::Replace => {
                host.pause();
                after(outage, move || host.resume());
                let ip = Ipv4Addr::from_bits(0x0a02_0000 + self.mounts.borrow().len() as u32);
                let (farm, successor) = (self.clone(), Mount::start(self, Host::new(host.name(), ip.into())));
                after(outage + up_to_ms(&[1000]), move || successor.tell_to_leave(&farm));
            }
            Blow::Partition => {
                let side: Vec<_> =
                    self.hosts.iter().filter(|it| **it != other && one_in(3)).chain([&host]).collect();
                let rest = self.hosts.iter().filter(|it| !side.contains(it));
                let links: Vec<_> = rest.flat_map(|a| side.iter().map(|b| (*a, **b))).collect();
                let back = links.iter().map(|(a, b)| (*b, *a)).collect();
                let ways = pick(&[0..2, 0..2, 0..1, 1..2]);
                cut([links, back][ways].concat(), outage);
            }
            Blow::CutLink => cut(vec![(host, other)], outage),
            Blow::CutFromDisk => {
                cut([(host, disk), (disk, host)][pick(&[0..2, 0..1, 1..2])].to_vec(), outage)
            }
            Blow::BreakConnections => sim::break_connections(host, pick(&[other, other, disk])),
            Blow::RestartDisk => self.crash_disk(outage),
            Blow::StallDisk => lun.stall(outage),
            Blow::Failover => self.fail_over(outage),
            Blow::StepClock => host.step_wall_clock(pick(&[-3600, -2, 2, 3600])),
            Blow::SlowNode => {
                sim::set_link_delay(host, disk, up_to_ms(&[400, 1000]));
                after(outage * 4, move || sim::set_link_delay(host, disk, Duration::ZERO));
            }
            Blow::SlowDisk => self.hamper_disk(outage * 2, |it| it.latency_us = pick(&[300_000, 600_000])),
            Blow::StutterDisk => {
                self.hamper_disk(outage * 4, |it| (it.stall_every_ms, it.stall_ms) = (4000, 2200));
            }
            Blow::LoseLargePackets => {
                for peer in self.hosts.iter().copied().filter(|peer| *peer != host) {
                    sim::drop_large_packets(host, peer, 1500);
                    after(outage * 2, move || sim::mend(host, peer));
                }
            }
        }
        self.look_for_troubles();
    }

    /// Makes the disk slow in some way, for `spell` at most.
    fn hamper_disk(self: &Rc<Self>, spell: Duration, change: impl FnOnce(&mut Faults)) {
        let disk = self.any_disk();
        let mut faults = disk.faults();
        change(&mut faults);
        disk.set_faults(faults);
        after(spell, move || {
            disk.set_faults(Faults { latency_us: 0, stall_every_ms: 0, ..disk.faults() });
        });
    }

    fn fail_over(self: &Rc<Self>, outage: Duration) {
        let number = dice::below(self.scenario.controllers.into());
        let state = pick(&[Dead, Dead, Hung, Standby, Transitioning]);
        let disk = self.any_disk();
        disk.set_controller(number, state);
        // That may be a node's last registration. The first controller keeps the sentinel's.
        if state == Dead && number > 0 && self.scenario.weather == Weather::Storm && one_in(2) {
            disk.lose_registrations(number);
            self.note_lost_registrations();
        }
        let (farm, state) = (self.clone(), pick(&[Optimized, Optimized, NonOptimized]));
        self.failovers.update(|count| count + 1);
        after(outage, move || {
            disk.set_controller(number, state);
            farm.failovers.update(|count| count - 1);
        });
    }

    fn crash_disk(self: &Rc<Self>, outage: Duration) {
        let disk = self.any_disk();
        self.before_restart_of(&disk);
        if one_in(4) {
            disk.power_off()
        } else {
            disk.crash()
        }
        after(outage, move || start(&disk));
    }

    /// A step that is seldom passed is struck about as often as one that is passed all the time.
    fn aim_at_failpoints(self: &Rc<Self>) {
        let Some(rarity) = self.scenario.failpoint_one_in else { return };
        let (farm, passes) = (self.clone(), RefCell::new(FxHashMap::<&str, u64>::default()));
        sim::on_failpoint(move |host, step| {
            let passes = *passes.borrow_mut().entry(step).and_modify(|passes| *passes += 1).or_insert(1);
            let rarity = if step.starts_with(farm.scenario.focus) { rarity / 10 } else { rarity };
            if !one_in(rarity * passes) {
                return None;
            }
            let faults = [
                (4, ("kill at a failpoint", Fault::Kill)),
                (1, ("power off at a failpoint", Fault::PowerOff)),
                (3, ("pause at a failpoint", Fault::PauseFor(up_to_ms(OUTAGES_MS)))),
                (4, ("one task held at a failpoint", Fault::Delay(up_to_ms(&[5, 100, 1500])))),
            ];
            let (kind, fault) =
                dice::weighted(&faults[..if farm.scenario.weather == Weather::Storm { 4 } else { 2 }]);
            farm.count_fault(kind);
            if let Fault::Delay(length) = fault {
                farm.note_hold(host, step, length);
            }
            Some(fault)
        });
    }
}

fn after(delay: Duration, action: impl FnOnce() + 'static) {
    spawn(async move {
        sleep(delay).await;
        action();
    });
}

fn cut(links: Vec<(Host, Host)>, outage: Duration) {
    links.iter().for_each(|(from, to)| sim::cut(*from, *to));
    after(outage, move || links.iter().for_each(|(from, to)| sim::mend(*from, *to)));
}

fn start(disk: &SimDisk) {
    if !disk.host().is_running() {
        disk.restart();
    }
}
