//! A simulated disk and nodes that run the model of `truth` over the locks.

use std::cell::{Cell, RefCell};
use std::rc::{Rc, Weak};
use std::time::Duration;

use allmend_cluster::{Cluster, Replay, format_disk};
use allmend_disk::simulated::SimDisk;
use allmend_env::sim::{self, Host, Sim};
use allmend_env::{Task, random, sleep};
use allmend_format::{NodeId, Plan, Superblock};
use allmend_iscsi::Options;
use allmend_locks::{Config, Guard, Holder, Key, Locks, Mode, WhenIdle};
use bytes::Bytes;
use futures::FutureExt;
use futures::future::{LocalBoxFuture, join_all};

use crate::truth::Truth;

const DISK_BYTES: u64 = 1 << 36;

pub fn key(id: u64) -> Key {
    Key { space: 0, id, serial: 0, born: None }
}

pub fn ms(millis: u64) -> Duration {
    Duration::from_millis(millis)
}

pub async fn until(condition: impl Fn() -> bool) {
    while !condition() {
        sleep(ms(5)).await;
    }
}

/// Runs a story on a settled farm of `size` nodes, with several seeds.
pub fn story(size: usize, story: impl AsyncFn(&Rc<Farm>, &[Rc<Node>])) {
    for seed in 0..5 {
        Sim::new(seed).block_on(async {
            sim::set_time_limit(Duration::from_secs(120));
            let farm = Farm::new(size as u16 + 1).await;
            let nodes = join_all((0..size).map(|index| farm.mount(Farm::host(index)))).await;
            let nodes: Vec<_> = nodes.into_iter().flatten().collect();
            assert_eq!(nodes.len(), size);
            farm.settle(&nodes).await;
            story(&farm, &nodes).await;
        });
    }
}

pub struct Farm {
    pub disk: SimDisk,
    pub superblock: Superblock,
    pub truth: RefCell<Truth>,
    pub cached_max: Cell<usize>,
    pub replays_held: Cell<bool>,
    /// Whether nodes downgrade the locks that lie idle.
    pub downgrades: Cell<bool>,
    /// The longest that a downconvert or a replay takes.
    pub work_max: Cell<Duration>,
    /// Over how many racks the hosts are spread, if they name any.
    pub racks: Cell<usize>,
    /// Whether nodes mount as ones that rejoin, so that their rows outlast them.
    pub rejoins: Cell<bool>,
}

impl Farm {
    pub async fn new(slots: u16) -> Rc<Self> {
        let disk = SimDisk::start(Host::new("disk", [10, 1, 0, 1].into()), DISK_BYTES);
        let plan = Plan { slots: Some(slots), journal_bytes: Some(4 << 20) };
        let superblock = Superblock::plan(DISK_BYTES, plan, random).unwrap();
        let session = allmend_iscsi::connect(&disk.url(), Options::default()).await.unwrap();
        format_disk(&session, &superblock).await.unwrap();
        session.close();
        Rc::new(Self {
            disk,
            superblock,
            truth: RefCell::default(),
            cached_max: Config::default().cached_max.into(),
            replays_held: false.into(),
            downgrades: false.into(),
            work_max: Duration::from_micros(300).into(),
            racks: 0.into(),
            rejoins: false.into(),
        })
    }

    pub fn host(index: usize) -> Host {
        Host::new(format!("node{index}"), [10, 0, (index / 200) as u8, 1 + (index % 200) as u8].into())
    }

    pub fn rack_of(&self, host: Host) -> Option<String> {
        let index: usize = host.name().strip_prefix("node")?.parse().ok()?;
        Some(format!("rack{}", index.checked_rem(self.racks.get())?))
    }

    async fn work(&self) {
        sleep(Duration::from_nanos(random() % self.work_max.get().as_nanos() as u64)).await;
    }

    pub fn mount(self: &Rc<Self>, host: Host) -> Task<Option<Rc<Node>>> {
        let farm = self.clone();
        host.spawn(async move {
            let disk = allmend_iscsi::connect(&farm.disk.url(), Options::default()).await.ok()?;
            let config = allmend_cluster::Config {
                name: host.name(),
                rack: farm.rack_of(host),
                rejoins: farm.rejoins.get(),
                ..Default::default()
            };
            let cluster = Cluster::join(disk, farm.superblock.clone(), config, farm.replay()).await.ok()?;
            let config = Config { cached_max: farm.cached_max.get() };
            let node = Rc::new_cyclic(|node: &Weak<Node>| Node {
                id: cluster.me(),
                locks: Locks::start(cluster.clone(), config, node.clone()),
                calls: RefCell::default(),
                cluster,
                host,
                farm,
            });
            node.farm.truth.borrow_mut().joined(&node);
            Some(node)
        })
    }

    fn replay(self: &Rc<Self>) -> Replay {
        let farm = Rc::downgrade(self);
        Rc::new(move |fenced| {
            let farm = farm.upgrade().unwrap();
            Box::pin(async move {
                farm.truth.borrow_mut().fence(fenced.node());
                until(|| !farm.replays_held.get()).await;
                farm.work().await;
                farm.truth.borrow_mut().replay(fenced.node());
                Ok(())
            })
        })
    }

    /// Waits until exactly `nodes` are members, and every partition has just the copies it should.
    pub async fn settle(&self, nodes: &[Rc<Node>]) {
        until(|| self.is_settled(nodes)).await;
    }

    pub fn is_settled(&self, nodes: &[Rc<Node>]) -> bool {
        let is_ready = |node: &Rc<Node>| {
            let view = node.cluster.view();
            view.members.len() == nodes.len()
                && view.active().count() == nodes.len()
                && node.locks.stats().taking_over == 0
        };
        let copies = || nodes.iter().map(|node| node.locks.stats().copies).sum::<usize>();
        nodes.iter().all(is_ready)
            && copies() == usize::from(self.superblock.partitions()) * nodes.len().min(3)
    }
}

pub struct Node {
    pub id: NodeId,
    pub host: Host,
    pub cluster: Cluster,
    pub locks: Locks,
    pub farm: Rc<Farm>,
    /// What it was asked to downconvert, and to keep.
    pub calls: RefCell<Vec<(Key, Option<Mode>)>>,
}

/// A guard that the model knows of.
pub struct Use {
    pub guard: Guard,
    node: Rc<Node>,
}

impl Drop for Use {
    fn drop(&mut self) {
        if !std::thread::panicking() {
            self.node.farm.truth.borrow_mut().exit(self.node.id, &self.guard);
        }
    }
}

impl Node {
    /// Shows the model a guard. One that was kept over an `await` may have outlived the lease.
    pub fn enter(self: &Rc<Self>, guard: Guard) -> Use {
        self.farm.truth.borrow_mut().enter(self.id, &guard);
        Use { guard, node: self.clone() }
    }

    /// Starts `work` on this node.
    pub fn run<T: 'static>(self: &Rc<Self>, work: impl AsyncFnOnce(Rc<Self>) -> T + 'static) -> Task<T> {
        let node = self.clone();
        self.host.spawn(async move { work(node).await })
    }

    pub fn lock(self: &Rc<Self>, key: Key, mode: Mode) -> Task<Use> {
        self.run(async move |node| node.enter(node.locks.lock(key, mode).await.unwrap()))
    }

    pub async fn touch(self: &Rc<Self>, key: Key, mode: Mode) {
        drop(self.lock(key, mode).await);
    }

    pub async fn can_try(self: &Rc<Self>, key: Key, mode: Mode) -> bool {
        self.run(async move |node| {
            node.locks.try_lock(key, mode).await.unwrap().map(|guard| node.enter(guard)).is_some()
        })
        .await
    }

    pub async fn leave(self: &Rc<Self>) {
        self.locks.leave().await;
        self.cluster.leave().await;
    }

    pub fn sent(&self, kind: &str) -> u64 {
        self.locks.stats().messages.get(kind).copied().unwrap_or(0)
    }
}

/// All the messages that `nodes` have sent about locks.
pub fn messages(nodes: &[Rc<Node>]) -> u64 {
    nodes.iter().flat_map(|node| node.locks.stats().messages.into_values()).sum()
}

impl Holder for Node {
    fn when_idle(&self, _: Key) -> WhenIdle {
        if self.farm.downgrades.get() { WhenIdle::Downgrade } else { WhenIdle::Keep }
    }

    fn value(&self, key: Key) -> Option<Bytes> {
        self.farm.truth.borrow().value(self.id, key)
    }

    fn downconvert(
        self: Rc<Self>,
        key: Key,
        held: Mode,
        keep: Option<Mode>,
    ) -> LocalBoxFuture<'static, Option<Bytes>> {
        let counts_as = if self.locks.is_void(key) { None } else { Some(held) };
        assert!(self.locks.holds(key) == counts_as && keep < Some(held));
        self.calls.borrow_mut().push((key, keep));
        async move {
            self.farm.work().await;
            if held == Mode::Exclusive && self.farm.truth.borrow().is_fenced(self.id) {
                return std::future::pending().await;
            }
            self.farm.truth.borrow_mut().downconvert(self.id, key, keep)
        }
        .boxed_local()
    }
}
