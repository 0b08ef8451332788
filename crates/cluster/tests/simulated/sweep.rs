//! Each kind of load against each kind of fault. Only the victims may be fenced, and each must be recovered within 30 s.
//!
//! `--nocapture` shows a line of figures for each pair. `ALLMEND_PAIR` runs only those whose line begins so.

use std::cell::Cell;
use std::rc::Rc;
use std::sync::Mutex;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use allmend_cluster::Standing;
use allmend_disk::Faults;
use allmend_env::sim::{self, Host, Processor};
use allmend_env::{known_bug, random, sleep, spawn};

use crate::farm::{Farm, ms, simulate};

const PROMISED: Duration = Duration::from_secs(30);
/// A recovery that takes longer is given as this.
const GIVEN_UP: Duration = Duration::from_secs(120);
const OPEN_BUG: &str = "overload-outlasts-the-verdict";
const NODES: usize = 16;
const CROWD: usize = 128;
const JOINERS: usize = 4;

#[derive(Clone, Copy, Debug)]
enum Load {
    Calm,
    /// So many victims stand still for so many milliseconds, just before their fault.
    Hiccup(usize, u64),
    /// Half of the nodes stand still for about 1.4 s and run for about 0.4 s, each in its own time.
    Starved,
    /// Half stand still together, ever longer, and in the end for so many seconds at a time.
    Frozen(u64),
    /// The same, while the disk stalls for 0.7 s in each 2 s.
    FrozenAndStuttering(u64),
    /// Like `Frozen`, on a volume whose heartbeats may state nothing.
    FrozenUnstated(u64),
    /// Like `Starved`, on a disk with two controllers.
    StarvedOnTwoControllers,
    /// A message between two nodes takes up to so many milliseconds, which change every few seconds. The disk is as quick as ever.
    SlowNetwork(u64),
    /// The same in a crowd, whose commands to the disk take up to a tenth of that.
    Congested(u64),
    /// Each command takes so many milliseconds.
    SlowDisk(u32),
    /// A crowd shares processors, of which the worst is so many times too slow.
    Crowded(u32),
}

#[derive(Clone, Copy, Debug)]
enum Fault {
    PowerLoss,
    /// Its successor starts at once.
    Crash,
    CutFromPeers,
    CutFromDisk,
    /// It loses one other node, with which it talks. Either may go.
    OneLinkCut,
    /// Nobody dies. More machines mount, and stand still whenever the frozen do.
    Joiners,
}

const FAULTS: [Fault; 5] =
    [Fault::PowerLoss, Fault::Crash, Fault::CutFromPeers, Fault::CutFromDisk, Fault::Joiners];

struct Trial {
    farm: Rc<Farm>,
    nodes: usize,
    victims: Vec<usize>,
    /// The machines from the middle up to this one are those that freeze.
    frozen_end: Rc<Cell<usize>>,
}

impl Trial {
    async fn start(load: Load) -> Self {
        let (nodes, victims) = match load {
            Load::Crowded(_) | Load::Congested(_) => (CROWD, Vec::from_iter((8..CROWD).step_by(32))),
            Load::Hiccup(victims, _) => (NODES, Vec::from_iter(1..=victims)),
            _ => (NODES, vec![1 + random() as usize % (NODES / 2 - 1)]),
        };
        let slots = (nodes + JOINERS) as u16;
        let farm = match load {
            Load::FrozenUnstated(_) => {
                Farm::format_with(slots, 1, |volume| volume.features = Default::default()).await
            }
            Load::StarvedOnTwoControllers => Farm::format_array(slots, 2).await,
            _ => Farm::format(slots).await,
        };
        farm.rejoins.set(nodes == CROWD);
        farm.chatter.set((nodes == NODES).then_some(ms(200)));
        farm.keepers_called.set(3);
        farm.disk.set_faults(Faults { latency_us: 2000, jitter_us: 2000, ..Faults::default() });
        farm.mount_all(0..nodes).await;
        sleep(ms(10_000 + random() % 1000)).await;
        let trial = Self { farm, nodes, victims, frozen_end: Rc::new(Cell::new(nodes)) };
        trial.apply(load).await;
        trial
    }

    /// Returns once the load is at its height. It goes on for ever.
    async fn apply(&self, load: Load) {
        let Self { farm, nodes, victims, .. } = self;
        match load {
            Load::Calm => {}
            Load::Hiccup(_, still_ms) => {
                stand_still(Vec::from_iter(victims.iter().map(|index| farm.host(*index))), ms(still_ms))
                    .await;
                sleep(ms(300)).await;
            }
            Load::Starved | Load::StarvedOnTwoControllers => {
                for host in (nodes / 2..*nodes).map(|index| farm.host(index)) {
                    spawn(async move {
                        loop {
                            sleep(ms(200 + random() % 400)).await;
                            stand_still(vec![host], ms(700 + random() % 1400)).await;
                        }
                    });
                }
                sleep(ms(6000)).await;
            }
            Load::Frozen(seconds) | Load::FrozenUnstated(seconds) => self.freeze(seconds).await,
            Load::FrozenAndStuttering(seconds) => {
                farm.disk.set_faults(Faults { stall_every_ms: 2000, stall_ms: 700, ..Faults::default() });
                self.freeze(seconds).await;
            }
            Load::SlowNetwork(delay_ms) | Load::Congested(delay_ms) => {
                let disk = matches!(load, Load::Congested(_)).then(|| farm.disk.host());
                let hosts = Vec::from_iter((0..nodes + JOINERS).map(|index| farm.host(index)));
                spawn(async move {
                    loop {
                        for (from, to) in hosts.iter().flat_map(|from| hosts.iter().map(move |to| (from, to)))
                        {
                            sim::set_link_delay(*from, *to, ms(random() % delay_ms));
                        }
                        for (from, to) in hosts.iter().filter_map(|host| Some((*host, disk?))) {
                            sim::set_link_delay(from, to, ms(random() % delay_ms / 10));
                        }
                        sleep(ms(1000 + random() % 3000)).await;
                    }
                });
                sleep(ms(12_000)).await;
            }
            Load::SlowDisk(latency_ms) => {
                farm.disk.set_faults(Faults { latency_us: latency_ms * 1000, ..Faults::default() });
                sleep(ms(12_000)).await;
            }
            Load::Crowded(by) => {
                let step = Duration::from_micros(50);
                let processors = Vec::from_iter((0..nodes / 32).map(|_| Processor::new(step)));
                (0..*nodes).for_each(|index| processors[index / 32].carry(farm.host(index)));
                for by in [by / 2, by] {
                    (1..).zip(&processors).for_each(|(rank, it)| it.set_step(step * (1 + by * rank / 4)));
                    sleep(ms(10_000)).await;
                }
            }
        }
    }

    async fn freeze(&self, seconds: u64) {
        let (farm, first, end) = (self.farm.clone(), self.nodes / 2, self.frozen_end.clone());
        let turn = async move |still_ms| {
            stand_still(Vec::from_iter((first..end.get()).map(|index| farm.host(index))), ms(still_ms)).await;
        };
        for still_ms in [1500, 2000, 3000] {
            turn(still_ms).await;
            sleep(ms(700)).await;
        }
        spawn(async move {
            loop {
                sleep(ms(random() % 600)).await;
                turn(seconds * 1000).await;
                sleep(ms(700)).await;
            }
        });
    }

    /// Gives how many others have lost their mounts, and how long the victims' recovery took.
    async fn suffer(mut self, fault: Fault) -> (usize, Duration) {
        let (farm, nodes) = (&self.farm, &self.nodes);
        let mut machines = *nodes;
        if let Fault::Joiners = fault {
            self.victims.clear();
            machines += JOINERS;
            (*nodes..machines).for_each(|index| drop(farm.mount(index)));
            self.frozen_end.set(machines);
        }
        let dead = Vec::from_iter(self.victims.iter().map(|index| farm.node(*index).me()));
        for &index in &self.victims {
            let host = farm.host(index);
            match fault {
                Fault::PowerLoss => host.power_off(),
                Fault::Crash => {
                    host.kill();
                    farm.mount(index);
                }
                Fault::CutFromPeers => {
                    for other in (0..*nodes).filter(|other| *other != index).map(|other| farm.host(other)) {
                        sim::cut(host, other);
                        sim::cut(other, host);
                    }
                }
                Fault::CutFromDisk => sim::cut(host, farm.disk.host()),
                Fault::OneLinkCut => {
                    sim::cut(host, farm.host(0));
                    sim::cut(farm.host(0), host);
                }
                Fault::Joiners => {}
            }
        }
        let began = sim::elapsed();
        let is_left = |members: &Vec<allmend_cluster::Member>| match fault {
            Fault::OneLinkCut => members.len() == machines,
            _ => members.iter().any(|it| dead.contains(&it.node)),
        };
        while farm.views.borrow().values().next_back().is_some_and(is_left)
            && sim::elapsed() - began < GIVEN_UP
        {
            sleep(ms(20)).await;
        }
        let took = sim::elapsed() - began;
        sleep(PROMISED.saturating_sub(took).max(ms(5000))).await;
        if matches!(fault, Fault::OneLinkCut) && farm.latest(0).has_ended() {
            self.victims = vec![0];
        }
        // One that hardly runs may not have noticed its fence.
        let last = farm.views.borrow().values().next_back().cloned().unwrap();
        let is_out = |node| !last.iter().any(|it| it.node == node && it.standing != Standing::Expired);
        let is_lost = |index: &usize| {
            let mount = farm.latest(*index);
            !self.victims.contains(index)
                && (mount.has_ended() || mount.cluster().is_some_and(|it| is_out(it.me())))
        };
        ((0..machines).filter(is_lost).count(), took)
    }
}

async fn stand_still(hosts: Vec<Host>, time: Duration) {
    hosts.iter().for_each(|host| host.pause());
    sleep(time).await;
    hosts.iter().for_each(|host| host.resume());
}

/// What each pair came to: the healthy nodes lost over all seeds, and the longest recovery.
fn try_all(seeds: u64, loads: &[Load], faults: &[Fault]) -> Vec<(String, usize, Duration)> {
    let pairs = loads.iter().flat_map(|load| faults.iter().map(move |fault| (*load, *fault)));
    let try_pair = |(load, fault)| {
        let pair = format!("{load:?}, {fault:?}");
        if std::env::var("ALLMEND_PAIR").is_ok_and(|only| !pair.starts_with(&only)) {
            return None;
        }
        let (outcomes, resets) = (Mutex::new(Vec::new()), AtomicU64::new(0));
        simulate(seeds, async || {
            let trial = Trial::start(load).await;
            let farm = trial.farm.clone();
            let outcome = trial.suffer(fault).await;
            resets.fetch_add(farm.disk.counters().resets, Ordering::Relaxed);
            outcomes.lock().unwrap().push(outcome);
        });
        let (lost, mut times): (Vec<_>, Vec<_>) = outcomes.into_inner().unwrap().into_iter().unzip();
        times.sort();
        let (lost, best, worst) = (lost.iter().sum::<usize>(), times[0], times[times.len() - 1]);
        println!("{pair}: {lost} fenced falsely; recovered in {best:.1?} to {worst:.1?}; {resets:?} resets");
        Some((pair, lost, worst))
    };
    pairs.filter_map(try_pair).collect()
}

fn check(mut outcomes: Vec<(String, usize, Duration)>, lost_max: usize, bound: Duration) {
    outcomes.retain(|(_, lost, worst)| *lost > lost_max || *worst >= bound);
    assert!(outcomes.is_empty(), "these missed the aim: {outcomes:?}");
}

fn sweep(seeds: u64, loads: &[Load], faults: &[Fault], bound: Duration) {
    check(try_all(seeds, loads, faults), 0, bound);
}

/// For loads under which the aim is still missed. Each comes with the most nodes that it may cost, and none may take up to `bound`.
fn sweep_beyond_the_limits(seeds: u64, loads: &[(Load, usize)], bound: Duration) {
    let mut outcomes = Vec::new();
    for (load, lost_max) in loads {
        let of_load = try_all(seeds, &[*load], &FAULTS);
        check(of_load.clone(), *lost_max, bound);
        outcomes.extend(of_load);
    }
    known_bug(OPEN_BUG, "missed the aim", || check(outcomes, 0, PROMISED));
}

#[test]
fn in_calm() {
    sweep(4, &[Load::Calm], &FAULTS, ms(7000));
}

/// The fence is due after 3 s. The rest is the recovery.
#[test]
fn one_node_that_has_stalled_briefly_gets_no_more_time() {
    sweep(4, &[Load::Hiccup(1, 400), Load::Hiccup(1, 2000)], &[Fault::PowerLoss], ms(3500));
}

#[test]
fn the_dead_do_not_prolong_their_own_time() {
    sweep(4, &[Load::Hiccup(4, 1000)], &[Fault::PowerLoss], ms(10_000));
    sweep(4, &[Load::Hiccup(4, 1000)], &[Fault::CutFromDisk], PROMISED);
}

#[test]
fn among_the_starved() {
    sweep(4, &[Load::Starved], &FAULTS, PROMISED);
}

#[test]
fn among_the_frozen() {
    sweep(4, &[Load::Frozen(5), Load::Frozen(12), Load::FrozenAndStuttering(10)], &FAULTS, PROMISED);
}

#[test]
fn among_the_starved_on_two_controllers() {
    sweep(4, &[Load::StarvedOnTwoControllers], &FAULTS, PROMISED);
}

#[test]
fn on_a_slow_network() {
    sweep(4, &[Load::SlowNetwork(200), Load::SlowNetwork(400)], &FAULTS, PROMISED);
}

/// A first call takes longer than a survey, so most answers are still on their way at its end.
#[test]
fn a_full_network_is_not_taken_for_a_split_one() {
    sweep(1, &[Load::Congested(3000), Load::Congested(8000)], &[Fault::Joiners], PROMISED);
    sweep(1, &[Load::Congested(3000)], &[Fault::CutFromPeers], PROMISED * 2);
}

#[test]
fn one_cut_link_costs_one_of_its_ends() {
    let loads = [Load::Calm, Load::Starved, Load::Frozen(5), Load::SlowDisk(300), Load::SlowNetwork(400)];
    sweep(4, &loads, &[Fault::OneLinkCut], PROMISED);
}

#[test]
fn on_a_slow_disk() {
    sweep(4, &[Load::SlowDisk(100), Load::SlowDisk(300)], &FAULTS, PROMISED);
}

#[test]
fn on_a_very_slow_disk() {
    sweep_beyond_the_limits(2, &[(Load::SlowDisk(500), 0), (Load::SlowDisk(1500), 0)], ms(100_000));
}

#[test]
fn where_no_heartbeat_states_the_trouble() {
    sweep_beyond_the_limits(4, &[(Load::FrozenUnstated(10), 16), (Load::SlowNetwork(800), 16)], PROMISED);
}

#[test]
fn in_a_crowd() {
    sweep_beyond_the_limits(2, &[(Load::Crowded(10), 12), (Load::Crowded(30), 72)], Duration::MAX);
}
