//! Two or three journals under load, while nodes, replayers and the disk fail.
//!
//! `ALLMEND_SEEDS=100000 cargo test --release -p allmend-journal survives` runs a longer campaign, and
//! `ALLMEND_SEED=7` one seed.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::rc::Rc;
use std::time::Duration;

use allmend_disk::Faults;
use allmend_env::sim::{self, Fault, Host, Network, Sim};
use allmend_env::{Bug, Task, random, sleep, spawn};
use allmend_format::{BLOCK_BYTES, Block, NodeId, Slot};
use allmend_iscsi::Disk;
use allmend_journal::{Config, Journal, Lsn, Result};
use bytes::Bytes;
use futures::future::join_all;

use crate::model::{History, Lock, Model};
use crate::rig::{Rig, below, key_of, one_in, owner, pick};
use crate::workload::{Load, Worker, marker_addr};

const TICK: Duration = Duration::from_micros(500);
const FAULTS_A_SEED: usize = 6;

struct Farm {
    rig: Rc<Rig>,
    model: Rc<RefCell<Model>>,
    load: Load,
    config: Config,
    /// The harness's own session, which is never fenced.
    disk: Disk,
    /// A host that is to die at a failpoint, and how many it may still pass.
    doomed: Rc<Cell<Option<(Host, u64)>>>,
}

struct Node {
    id: NodeId,
    host: Host,
    opening: Task<Journal>,
    workers: Rc<RefCell<Vec<Task<Result<()>>>>>,
}

impl Farm {
    async fn new(nodes: usize) -> Self {
        let rig = Rc::new(Rig::new().await);
        let nasty = Faults { late_writes_ms: 20, spike_ms: 5, write_cache_us: 3000, ..Faults::nasty() };
        rig.target.set_faults(pick(&[Faults::default(), nasty]));
        let load = Load {
            blocks_a_transaction: pick(&[2, 4, 12, 150]),
            bytes_a_change: pick(&[8, 200, 4000]),
            pause_max_us: pick(&[200, 1000, 4000]),
            handoff_one_in: pick(&[2, 5, 30]),
        };
        let config = Config {
            dirty_bytes_max: pick(&[8, 64, 8192]) * BLOCK_BYTES,
            checkpoint_at_percent: pick(&[2, 50, 100]),
            checkpoint_after: Duration::from_millis(pick(&[3, 30, 30_000])),
            commit_after: Duration::from_millis(pick(&[1, 400])),
            commits_in_flight: pick(&[1, 2, 4]),
        };
        let model = Model {
            blocks: BTreeMap::new(),
            free: (0..load.blocks_a_transaction * 2 + 16).map(|index| rig.addr(index)).collect(),
            locks: (0..pick(&[3, 8])).map(|index| (owner(index), Lock::default())).collect(),
            histories: (0..nodes).map(|_| History::default()).collect(),
        };
        let doomed = Rc::new(Cell::new(None::<(Host, u64)>));
        let fate = doomed.clone();
        sim::on_failpoint(move |host, _| match fate.get() {
            Some((victim, passes)) if victim == host => {
                fate.set(passes.checked_sub(1).map(|passes| (victim, passes)));
                (passes == 0).then(|| pick(&[Fault::Kill, Fault::PowerOff, Fault::Pause]))
            }
            _ => one_in(30).then(|| Fault::Delay(Duration::from_micros(below(3000)))),
        });
        Self { disk: rig.disk.clone(), rig, model: Rc::new(RefCell::new(model)), load, config, doomed }
    }

    /// Starts a host, with a session that is registered under `key`.
    async fn boot(&self, key: u64) -> (Host, Disk) {
        let (rig, host) = (self.rig.clone(), self.rig.host());
        (host, host.spawn(async move { rig.connect(key).await }).await)
    }

    async fn start(&self, id: NodeId) -> Node {
        let (rig, model, load, config) =
            (self.rig.clone(), self.model.clone(), self.load, self.config.clone());
        let (host, disk) = self.boot(key_of(id)).await;
        let workers = Rc::new(RefCell::new(Vec::new()));
        let started = workers.clone();
        let opening = host.spawn(async move {
            let journal = rig.open(&disk, id, config).await;
            let (node, generation) = (id.slot.0.into(), id.generation);
            let worker = Worker { rig, model, load, node, generation, disk, journal };
            started.borrow_mut().extend((0..3).map(|_| spawn(worker.clone().run())));
            worker.journal
        });
        Node { id, host, opening, workers }
    }

    /// Has `host` die at a failpoint, unless `done` comes first.
    async fn doom(&self, host: Host, passes: u64, mut done: impl FnMut() -> bool) {
        self.doomed.set(Some((host, passes)));
        while self.doomed.get().is_some() && !done() {
            sleep(TICK).await;
        }
        self.doomed.set(None);
    }

    async fn fell(&self, node: &Node) {
        if one_in(2) {
            let deadline = sim::elapsed() + 40 * TICK;
            self.doom(node.host, below(20), || sim::elapsed() > deadline).await;
        }
        if node.host.is_running() && !node.host.is_paused() {
            pick(&[Host::kill, Host::power_off, Host::pause])(node.host);
        }
        if one_in(3) {
            self.rig.crash_disk().await;
        }
    }

    /// Fences a node and replays its journal, with as many replayers as it takes.
    async fn recover(&self, node: Node) -> Node {
        // Its work ends, as its lease would have it do. If it was only paused, its journal runs on.
        node.opening.abort();
        node.workers.borrow().iter().for_each(Task::abort);
        self.rig.fence(key_of(node.id), node.host).await;
        loop {
            let (rig, key) = (self.rig.clone(), random() | 1);
            let (host, disk) = self.boot(key).await;
            let replay = host.spawn(async move {
                let outcome = rig.replay(&disk, node.id).await;
                assert!(outcome.as_ref().err().is_none_or(|error| error.is_fenced()), "{outcome:?}");
                outcome
            });
            self.doomed.set(one_in(3).then(|| (host, below(8))));
            if one_in(5) {
                sleep(Duration::from_micros(below(3000))).await;
                self.rig.crash_disk().await;
            }
            while !replay.is_finished() && !host.is_paused() {
                sleep(TICK).await;
            }
            self.doomed.set(None);
            let finished = host.is_running() && !host.is_paused();
            self.rig.fence(key, host).await;
            if finished {
                replay.await.unwrap();
                break;
            }
        }
        self.check_outcome(node.id).await;
        self.start(NodeId { generation: node.id.generation + 1, ..node.id }).await
    }

    /// Checks that a whole prefix of an incarnation's transactions has lasted, and frees its locks.
    async fn check_outcome(&self, id: NodeId) {
        let node = usize::from(id.slot.0);
        let addr = marker_addr(&self.rig, node);
        let marker = self.rig.read_home(&self.disk, addr).await.map_or(0, |block| block.version());
        let survived =
            if marker >> 32 == u64::from(id.generation) { Lsn(marker & 0xffff_ffff) } else { Lsn::ZERO };
        self.model.borrow_mut().roll_back(node, survived);
        let owners: Vec<_> = self.model.borrow().locks.keys().copied().collect();
        for owner in owners {
            // Taking the idle locks too shows whether the replay has touched what was given away.
            if self.model.borrow_mut().lock(owner).holder.is_some_and(|holder| holder != node) {
                continue;
            }
            *self.model.borrow_mut().lock(owner) = Lock { holder: Some(node), busy: true };
            let blocks = self.model.borrow().blocks_of(owner);
            join_all(blocks.iter().map(|block: &Block| self.rig.check_home(&self.disk, block))).await;
            *self.model.borrow_mut().lock(owner) = Lock::default();
        }
    }

    /// Uses free blocks for file data, which no journal may overwrite.
    async fn keep_data(disk: Disk, model: Rc<RefCell<Model>>) {
        loop {
            sleep(TICK).await;
            let Some(addr) = model.borrow_mut().free.pop_first() else { continue };
            let data = Bytes::from(random().to_le_bytes().repeat(BLOCK_BYTES / 8));
            disk.write(addr.offset(), data.clone()).await.unwrap();
            sleep(TICK * below(40) as u32).await;
            assert!(
                disk.read(addr.offset(), BLOCK_BYTES).await.unwrap() == data,
                "file data was overwritten"
            );
            model.borrow_mut().free.insert(addr);
        }
    }
}

async fn run() {
    let nodes = 2 + below(2) as usize;
    sim::set_network(Network { spike_one_in: pick(&[0, 50]), spike_max: 4 * TICK, ..Network::default() });
    let farm = Farm::new(nodes).await;
    let start = |slot| farm.start(NodeId { slot: Slot(slot), generation: 1 });
    let mut nodes = join_all((0..nodes as u16).map(start)).await;
    (0..3).for_each(|_| drop(spawn(Farm::keep_data(farm.disk.clone(), farm.model.clone()))));
    for _ in 0..FAULTS_A_SEED {
        sleep(TICK * below(pick(&[4, 40, 120])) as u32).await;
        let node = nodes.swap_remove(below(nodes.len() as u64) as usize);
        if one_in(5) {
            sim::break_connections(node.host, farm.rig.target.host());
            nodes.push(node);
        } else {
            farm.fell(&node).await;
            nodes.push(farm.recover(node).await);
        }
    }
    for Node { id, host, opening, .. } in nodes {
        let journal = opening.await;
        let close = async move { journal.close().await.map(|()| journal.last()) };
        let last = host.spawn(close).await.unwrap();
        host.kill();
        farm.model.borrow_mut().confirm(id.slot.0.into(), last);
        farm.check_outcome(id).await;
    }
}

fn setting(name: &str) -> Option<u64> {
    std::env::var(name).ok().map(|value| value.parse().expect(name))
}

#[test]
fn whatever_is_confirmed_survives_and_nothing_else_is_harmed() {
    if let Some(seed) = setting("ALLMEND_SEED") {
        return Sim::new(seed).block_on(run());
    }
    let threads = std::thread::available_parallelism().unwrap().get().min(8);
    let seeds = setting("ALLMEND_SEEDS").unwrap_or(200 * threads as u64);
    let reached = std::sync::Mutex::new(BTreeMap::<_, u64>::new());
    std::thread::scope(|scope| {
        for first in 0..threads as u64 {
            let reached = &reached;
            scope.spawn(move || {
                for seed in (first..seeds).step_by(threads) {
                    let sim = Sim::new(seed);
                    sim.block_on(run());
                    for (path, count) in sim.reached_counts() {
                        *reached.lock().unwrap().entry(path).or_default() += count;
                    }
                }
            });
        }
    });
    let reached = reached.into_inner().unwrap();
    println!("{seeds} seeds reached {reached:#?}");
    for path in [
        "a block changed on its way home",
        "a block was freed on its way home",
        "a commit wrapped around the ring",
        "a replay ended at a torn commit",
        "a replay found no open journal",
        "a replay left a released block alone",
        "a replay went on after losing its session",
        "a torn home block was rebuilt",
        "a transaction waited for room in the journal",
    ] {
        assert!(reached.contains_key(path), "no seed reached: {path}");
    }
}

#[test]
fn replaying_over_released_blocks_would_be_caught() {
    let fails = |seed| {
        let outcome = std::panic::catch_unwind(|| {
            let sim = Sim::new(seed);
            sim::plant(Bug::ReplayOverReleased);
            sim.block_on(run());
        });
        outcome.is_err()
    };
    assert!((0..50).any(fails));
}

#[test]
fn the_same_seed_gives_the_same_run() {
    let trace = |seed| {
        let sim = Sim::new(seed);
        sim.block_on(run());
        sim.trace_hash()
    };
    (0..10).for_each(|seed| assert_eq!(trace(seed), trace(seed)));
}
