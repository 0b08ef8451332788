//! Random load under random faults. `truth` checks every guard, value and pin; when the faults stop,
//! every wait must end, and once all is given up nothing may be left or be sent.
//!
//! `ALLMEND_SEEDS=100000 cargo test --release -p allmend-locks random_faults -- --nocapture` runs more.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::ops::Range;
use std::rc::Rc;
use std::sync::Mutex;
use std::time::Duration;

use allmend_cluster::Stopped;
use allmend_disk::Faults;
use allmend_env::sim::{self, Fault, Host, Network, Sim};
use allmend_env::{random, sleep, spawn, timeout};
use allmend_locks::{Key, Mode, Pin};
use futures::future::join_all;

use crate::farm::{Farm, Node, Use, key, messages, ms, until};

/// Born keys are published and looked up under this lock.
const DIRECTORY: Key = Key { space: 0, id: 0, serial: 0, born: None };

/// A campaign of the usual size takes each of these paths.
const PATHS: [&str; 20] = [
    "a keeper took an offered value",
    "a partition took a detour",
    "a slow keeper was merely busy",
    "a lock became void before its caller had it",
    "a new key that stayed in use was registered",
    "a void node came back",
    "a watermark freed a silent creator's key",
    "a creator that had let go was listed unasked",
    "a caller dropped its locks rather than wait on a silent node",
    "a first keeper had missed a view that replaced it",
    "a grant was repeated",
    "a rebuild waited for a replay",
    "a request passed a stalled one",
    "a seal stopped a change",
    "a successor sealed a copy that was still in use",
    "a suspected keeper was replaced",
    "a takeover was overtaken",
    "all keepers of a partition were dead",
    "an audit found a lost release",
    "the view changed in the middle of a takeover",
];

fn below(limit: u64) -> u64 {
    random() % limit
}

fn one_in(chances: u64) -> bool {
    below(chances) == 0
}

fn pick<T: Copy>(items: &[T]) -> T {
    items[below(items.len() as u64) as usize]
}

struct Run {
    farm: Rc<Farm>,
    seats: Vec<Seat>,
    keys: u64,
    think_max: Duration,
    directory: RefCell<Vec<Key>>,
    ending: Cell<bool>,
    faults: Cell<u64>,
}

/// A machine, and what runs on it.
struct Seat {
    host: Host,
    node: RefCell<Option<Rc<Node>>>,
    told_to_leave: Cell<bool>,
    finished: Cell<bool>,
}

impl Run {
    /// Starts a process that works until it is fenced or told to leave, and then exits.
    fn boot(self: &Rc<Self>, index: usize) {
        let run = self.clone();
        let seat = &self.seats[index];
        seat.node.take();
        seat.told_to_leave.set(false);
        seat.finished.set(false);
        seat.host.spawn(async move {
            let seat = &run.seats[index];
            if let Some(node) = run.farm.mount(seat.host).await {
                seat.node.replace(Some(node.clone()));
                join_all((0..3).map(|_| spawn(Worker::new(&run, &node).work(index)))).await;
                if seat.told_to_leave.get() {
                    node.leave().await;
                }
                seat.finished.set(true);
                node.cluster.stopped().await;
            }
            seat.host.kill();
        });
    }

    fn boot_the_dead(self: &Rc<Self>, one_of: u64) {
        for index in 0..self.seats.len() {
            if !self.seats[index].host.is_running() && one_in(one_of) {
                self.boot(index);
            }
        }
    }

    fn fault(self: &Rc<Self>) {
        self.faults.set(self.faults.get() + 1);
        let hosts: Vec<_> = self.seats.iter().map(|seat| seat.host).collect();
        let (host, other, disk) = (pick(&hosts), pick(&hosts), self.farm.disk.clone());
        let later = |delay, undo: Box<dyn FnOnce()>| {
            spawn(async move {
                sleep(delay).await;
                undo();
            });
        };
        let pause = |host: Host, millis| {
            host.pause();
            later(ms(millis), Box::new(move || host.resume()));
        };
        match below(32) {
            0..4 => host.kill(),
            4 => host.power_off(),
            5 => hosts.iter().filter(|_| !one_in(3)).for_each(|host| host.kill()),
            6..13 => pause(host, 200 + below(600)),
            13 => pause(host, below(6000)),
            14..16 => hosts.iter().filter(|_| one_in(2)).for_each(|host| pause(*host, below(900))),
            16..19 => self.seats[below(hosts.len() as u64) as usize].told_to_leave.set(true),
            19..21 => sim::break_connections(host, other),
            21..23 if host != other => {
                sim::cut(host, other);
                later(ms(below(1500)), Box::new(move || sim::mend(host, other)));
            }
            23..27 => {
                let to = if one_in(2) { disk.host() } else { other };
                sim::set_link_delay(host, to, ms(below(150)));
                later(ms(below(2000)), Box::new(move || sim::set_link_delay(host, to, Duration::ZERO)));
            }
            27 if disk.host().is_running() => disk.stall(ms(below(1000))),
            28 if disk.host().is_running() => {
                disk.crash();
                later(ms(below(500)), Box::new(move || disk.restart()));
            }
            29 => {
                let partition = below(self.farm.superblock.partitions().into()) as u16;
                disk.poke(self.farm.superblock.keepers_offset(partition), &[0xff; 8]);
            }
            _ => {
                let farm = self.farm.clone();
                farm.replays_held.set(true);
                later(ms(below(2000)), Box::new(move || farm.replays_held.set(false)));
            }
        }
    }

    fn aim_at_failpoints(self: &Rc<Self>) {
        let (run, rarity) = (Rc::downgrade(self), pick(&[100, 1000, 10_000]));
        sim::on_failpoint(move |_, name| {
            let run = run.upgrade().filter(|run| name.starts_with("locks.") && !run.ending.get())?;
            let (takeover, delay) = (name.starts_with("locks.takeover"), ms(below(1200)));
            let fault = match () {
                () if takeover && one_in(rarity / 20) => Fault::Delay(delay),
                () if one_in(if takeover { rarity } else { 10 * rarity }) => {
                    pick(&[Fault::Kill, Fault::PowerOff, Fault::PauseFor(delay), Fault::PauseFor(delay)])
                }
                () => return None,
            };
            run.faults.set(run.faults.get() + 1);
            Some(fault)
        });
    }

    fn nodes(&self) -> Vec<Rc<Node>> {
        self.seats
            .iter()
            .filter(|seat| seat.host.is_running())
            .filter_map(|seat| seat.node.borrow().clone())
            .collect()
    }

    /// Waits for `condition` while restarting whoever is still fenced for the earlier faults.
    async fn expect(self: &Rc<Self>, what: &str, condition: impl Fn(&[Rc<Node>]) -> bool) {
        let met = until(|| {
            self.boot_the_dead(20);
            let nodes = self.nodes();
            nodes.len() == self.seats.len() && condition(&nodes)
        });
        if timeout(Duration::from_secs(60), met).await.is_err() {
            for node in self.nodes() {
                let waits = node.host.enter(|| node.locks.waits());
                eprintln!("{}: {waits:?}\n  {:?}\n  {:?}", node.id, node.locks.stats(), node.cluster.view());
            }
            panic!("after the faults stopped, it never came true that {what}");
        }
    }
}

struct Worker {
    run: Rc<Run>,
    node: Rc<Node>,
    born: Vec<Key>,
    pins: Vec<Pin>,
}

impl Worker {
    fn new(run: &Rc<Run>, node: &Rc<Node>) -> Self {
        Self { run: run.clone(), node: node.clone(), born: Vec::new(), pins: Vec::new() }
    }

    async fn work(mut self, index: usize) {
        while !self.run.ending.get()
            && !self.run.seats[index].told_to_leave.get()
            && self.step().await.is_ok()
        {
            sleep(self.run.think_max.mul_f64(below(1000) as f64 / 1000.0)).await;
        }
        while !self.pins.is_empty() {
            self.unpin();
        }
    }

    fn choose(&self) -> (Key, Mode) {
        let key =
            if self.born.is_empty() || !one_in(3) { key(below(self.run.keys)) } else { pick(&self.born) };
        (key, pick(&[Mode::Shared, Mode::Exclusive]))
    }

    async fn step(&mut self) -> Result<(), Stopped> {
        let node = self.node.clone();
        let (locks, (key, mode)) = (&node.locks, self.choose());
        let guard = match below(16) {
            0 => locks.try_lock(key, mode).await?,
            1..4 => locks.lock_or_holder(key, mode).await?.ok(),
            4 => timeout(Duration::from_micros(below(1000)), locks.lock(key, mode)).await.ok().transpose()?,
            5 => locks.lock_cached(key, mode),
            6 | 7 => {
                let wanted: BTreeMap<_, _> = (0..3).map(|_| self.choose()).collect();
                let guards = locks.lock_all(&Vec::from_iter(wanted.into_iter().rev())).await?;
                let _uses: Vec<_> = guards.into_iter().map(|guard| node.enter(guard)).collect();
                sleep(Duration::from_micros(below(500))).await;
                None
            }
            8 => {
                let _directory = node.enter(locks.lock(DIRECTORY, mode).await?);
                let mut directory = self.run.directory.borrow_mut();
                if mode == Mode::Exclusive {
                    let key =
                        Key { space: 1, id: below(4), serial: directory.len() as u32, born: Some(node.id) };
                    drop(node.enter(locks.create(key)));
                    directory.push(key);
                }
                self.born = directory.iter().rev().take(6).copied().collect();
                None
            }
            9 => {
                locks.forget(key);
                self.unpin();
                None
            }
            _ => Some(locks.lock(key, mode).await?),
        };
        match guard {
            Some(guard) => self.use_lock(node.enter(guard)).await,
            None => Ok(()),
        }
    }

    async fn use_lock(&mut self, held: Use) -> Result<(), Stopped> {
        let (Node { id, locks, farm, .. }, key) = (&*self.node, held.guard.key());
        match below(8) {
            0 => {
                farm.truth.borrow_mut().pin(*id, key);
                self.pins.push(held.guard.pin());
            }
            1 | 2 => held.guard.set_sticky(one_in(2)),
            3 | 4 if held.guard.mode() == Mode::Exclusive => {
                if !locks.pinned_elsewhere(&held.guard).await? {
                    farm.truth.borrow().assert_unpinned(*id, key);
                }
            }
            5 if held.guard.has_void_readers() => {
                drop(held);
                locks.outlast_void_readers(key).await?;
            }
            _ => sleep(Duration::from_micros(below(1000))).await,
        }
        Ok(())
    }

    fn unpin(&mut self) {
        if let Some(pin) = self.pins.pop() {
            self.node.farm.truth.borrow_mut().unpin(self.node.id, pin.key());
        }
    }
}

/// Returns how many faults it injected, and how many guards it checked.
async fn simulate(rejoins: bool) -> (u64, u64) {
    let size = pick(&[1, 2, 3, 3, 4, 4, 5, 5, 6, 8, 12]);
    let farm = Farm::new(size as u16 + below(2) as u16).await;
    farm.rejoins.set(rejoins);
    farm.downgrades.set(one_in(2));
    farm.cached_max.set(pick(&[1, 4, 1000]));
    farm.work_max.set(pick(&[Duration::from_micros(10), ms(1), ms(30)]));
    if one_in(2) {
        farm.disk.set_faults(Faults::nasty());
    }
    sim::set_network(Network { spike_one_in: pick(&[0, 20, 500]), ..Network::default() });
    let seat = |index| Seat {
        host: Farm::host(index),
        node: RefCell::default(),
        told_to_leave: Cell::default(),
        finished: Cell::default(),
    };
    let run = Rc::new(Run {
        farm: farm.clone(),
        seats: (0..size).map(seat).collect(),
        keys: pick(&[1, 3, 10, 60]),
        think_max: ms(pick(&[5, 30, 100])),
        directory: RefCell::default(),
        ending: Cell::default(),
        faults: Cell::default(),
    });
    run.aim_at_failpoints();
    (0..size).for_each(|index| run.boot(index));

    let gap_max = pick(&[100, 400, 1000]);
    for _ in 0..15 {
        sleep(ms(below(gap_max))).await;
        run.fault();
        run.boot_the_dead(2);
    }
    sleep(ms(500)).await;
    run.ending.set(true);
    let is_done = |seat: &Seat| seat.finished.get() && !seat.told_to_leave.get();
    run.expect("every wait ended", |_| run.seats.iter().all(is_done)).await;
    run.expect("every partition had its copies", |nodes| farm.is_settled(nodes)).await;

    let keys = farm.truth.borrow().keys();
    let keys: Vec<_> = (0..run.keys).map(key).chain(keys).collect();
    run.expect("nothing was left", |nodes| {
        let is_empty = |node: &Rc<Node>| {
            let stats = node.locks.stats();
            keys.iter()
                .filter(|key| node.locks.holds(**key).is_some())
                .for_each(|key| node.locks.forget(*key));
            // The rows of a node that rejoins outlast it, until some later view.
            stats.entries + stats.queues == 0 && (rejoins || stats.kept == 0)
        };
        nodes.iter().filter(|node| is_empty(node)).count() == nodes.len()
    })
    .await;
    let last_change = Cell::new((0, sim::elapsed()));
    run.expect("all fell silent", |nodes| {
        if last_change.get().0 != messages(nodes) {
            last_change.set((messages(nodes), sim::elapsed()));
        }
        sim::elapsed() - last_change.get().1 > ms(1100)
    })
    .await;
    let uses = farm.truth.borrow().uses;
    (run.faults.get(), uses)
}

/// `ALLMEND_SEED` picks one seed, and `ALLMEND_SEEDS` how many to run.
fn seeds() -> Range<u64> {
    let setting = |name| std::env::var(name).ok().map(|value| value.parse::<u64>().expect(name));
    setting("ALLMEND_SEED").map_or(0..setting("ALLMEND_SEEDS").unwrap_or(200), |seed| seed..seed + 1)
}

#[test]
fn random_faults_cause_no_conflict_stale_value_hang_or_leak() {
    let counts = campaign(false);
    let missed: Vec<_> = PATHS.into_iter().filter(|path| !counts.contains_key(path)).collect();
    assert!(missed.is_empty() || seeds().count() < 200, "never reached: {missed:?}");
}

#[test]
fn random_faults_cause_no_conflict_stale_value_or_hang_among_nodes_that_rejoin() {
    campaign(true);
}

/// Runs all seeds, and returns how often each rare path was taken.
fn campaign(rejoins: bool) -> BTreeMap<&'static str, u64> {
    let (todo, failed, counts) = (Mutex::new(seeds()), Mutex::new(Vec::new()), Mutex::new(BTreeMap::new()));
    let work = || {
        while let Some(seed) = { todo.lock().unwrap().next() } {
            let outcome = std::panic::catch_unwind(|| {
                let sim = Sim::new(seed);
                let (faults, uses) = sim.block_on(simulate(rejoins));
                sim.reached_counts().into_iter().chain([("(faults)", faults), ("(guards checked)", uses)])
            });
            match outcome {
                Ok(reached) => {
                    reached.for_each(|(path, n)| *counts.lock().unwrap().entry(path).or_insert(0) += n)
                }
                Err(_) => failed.lock().unwrap().push(seed),
            }
        }
    };
    let threads = std::thread::available_parallelism().map_or(1, usize::from);
    std::thread::scope(|scope| (0..threads).for_each(|_| drop(scope.spawn(work))));

    let (failed, counts) = (failed.into_inner().unwrap(), counts.into_inner().unwrap());
    counts.iter().for_each(|(path, count)| println!("{count:>12}  {path}"));
    assert!(failed.is_empty(), "these seeds failed: {failed:?}");
    counts
}

#[test]
fn the_same_seed_gives_the_same_run() {
    let trace = || {
        let sim = Sim::new(11);
        (sim.block_on(simulate(false)), sim.trace_hash())
    };
    assert_eq!(trace(), trace());
}
