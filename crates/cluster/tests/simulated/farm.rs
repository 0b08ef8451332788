//! A simulated farm: a disk, a volume, and machines to mount it on.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::net::{IpAddr, SocketAddr};
use std::rc::Rc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use allmend_cluster::{Cluster, Error, Member, SlotState, Standing, Timing, format_disk, status};
use allmend_disk::simulated::SimDisk;
use allmend_env::sim::{self, Fault, Host, Sim};
use allmend_env::{random, sleep};
use allmend_format::slot::Control;
use allmend_format::{InSector, NodeId, Plan, SECTOR_BYTES, Slot, Superblock};
use allmend_iscsi::{Disk, Options};

use crate::tenant::{self, Mount};

pub const fn ms(count: u64) -> Duration {
    Duration::from_millis(count)
}

/// Runs `test` with `seeds` seeds on all cores, and gives the rare paths that were reached.
pub fn simulate(seeds: u64, test: impl AsyncFn() + Sync) -> BTreeMap<&'static str, u64> {
    let setting = |name| std::env::var(name).ok().map(|value| value.parse::<u64>().expect(name));
    let seeds = setting("ALLMEND_SEED").map_or(0..setting("ALLMEND_SEEDS").unwrap_or(seeds), |it| it..it + 1);
    let (next, reached) = (AtomicU64::new(seeds.start), std::sync::Mutex::new(BTreeMap::new()));
    let work = || {
        while let seed = next.fetch_add(1, Ordering::Relaxed)
            && seed < seeds.end
        {
            let mut sim = Sim::new(seed);
            std::env::var("ALLMEND_LOG").iter().for_each(|filter| sim.print_log(filter));
            let outcome = std::panic::catch_unwind(std::panic::AssertUnwindSafe(|| sim.block_on(test())));
            assert!(outcome.is_ok(), "repeat with ALLMEND_SEED={seed}");
            for (path, count) in sim.reached_counts() {
                *reached.lock().unwrap().entry(path).or_default() += count;
            }
        }
    };
    let threads = std::thread::available_parallelism().map_or(1, |cores| cores.get().div_ceil(2));
    std::thread::scope(|scope| (0..threads).for_each(|_| drop(scope.spawn(work))));
    reached.into_inner().unwrap()
}

/// Waits for `condition`, and gives the virtual time that it took. No recovery may take 30 s.
pub async fn until(what: &str, condition: impl Fn() -> bool) -> Duration {
    let began = sim::elapsed();
    while !condition() {
        assert!(sim::elapsed() - began < Duration::from_secs(30), "waited in vain until {what}");
        sleep(ms(2)).await;
    }
    sim::elapsed() - began
}

pub fn pick<T: Copy>(choices: &[T]) -> T {
    choices[random() as usize % choices.len()]
}

pub struct Farm {
    pub disk: SimDisk,
    pub superblock: Superblock,
    hosts: RefCell<Vec<Host>>,
    /// The latest mount on each machine, and every one that ever joined.
    latest: RefCell<BTreeMap<usize, Rc<Mount>>>,
    pub joined: RefCell<BTreeMap<NodeId, Rc<Mount>>>,
    /// Every view that anyone has seen.
    pub views: RefCell<BTreeMap<u64, Vec<Member>>>,
    /// Each replay that began: whose journal, and on which machine.
    pub replays: RefCell<Vec<(NodeId, Host)>>,
    pub replay_time: Cell<Duration>,
    pub replays_fail: Cell<bool>,
    /// How long a node rests between messages. `None` for an idle farm.
    pub chatter: Cell<Option<Duration>>,
    /// Whether the nodes that mount from now on say that they will rejoin.
    pub rejoins: Cell<bool>,
    /// And how patient they are.
    pub timing: Cell<Timing>,
    /// How many others each node calls when it sees a new view, as the keepers of the lock table do.
    pub keepers_called: Cell<usize>,
    /// The most paths that a session uses which is opened from now on.
    pub paths: Cell<u8>,
}

impl Farm {
    /// A new volume with nothing mounted.
    pub async fn format(slots: u16) -> Rc<Self> {
        Self::format_array(slots, 1).await
    }

    /// The same, on a disk with this many controllers.
    pub async fn format_array(slots: u16, controllers: u16) -> Rc<Self> {
        Self::format_with(slots, controllers, |_| {}).await
    }

    /// The same, after a `change` to the superblock.
    pub async fn format_with(slots: u16, controllers: u16, change: impl Fn(&mut Superblock)) -> Rc<Self> {
        let disk =
            SimDisk::with_controllers(Host::new("disk", IpAddr::from([10, 9, 0, 1])), 1 << 40, controllers);
        let plan = Plan { slots: Some(slots), journal_bytes: None };
        let mut superblock = Superblock::plan(1 << 40, plan, random).unwrap();
        change(&mut superblock);
        let farm = Rc::new(Self {
            disk,
            superblock,
            hosts: RefCell::default(),
            latest: RefCell::default(),
            joined: RefCell::default(),
            views: RefCell::default(),
            replays: RefCell::default(),
            replay_time: Cell::new(ms(20)),
            replays_fail: Cell::default(),
            chatter: Cell::new(Some(ms(20))),
            rejoins: Cell::default(),
            timing: Cell::default(),
            keepers_called: Cell::default(),
            paths: Cell::new(allmend_iscsi::PATHS_MAX),
        });
        format_disk(&farm.connect().await, &farm.superblock).await.unwrap();
        farm.disk.poke(0, &farm.superblock.encode());
        farm
    }

    /// A volume with `nodes` members, who have joined all at once.
    pub async fn start(slots: u16, nodes: usize) -> Rc<Self> {
        let farm = Self::format(slots).await;
        farm.mount_all(0..nodes).await;
        farm
    }

    pub async fn connect(&self) -> Disk {
        loop {
            let options = Options { paths: self.paths.get(), ..Options::default() };
            match allmend_iscsi::connect(&self.disk.url(), options).await {
                Ok(disk) => return disk,
                Err(_) => sleep(ms(100)).await,
            }
        }
    }

    /// Machine number `index`. Its clock is off by up to 1%.
    pub fn host(&self, index: usize) -> Host {
        let mut hosts = self.hosts.borrow_mut();
        for new in hosts.len()..=index {
            let host =
                Host::new(format!("n{new}"), IpAddr::from([10, 0, (new / 250) as u8, (new % 250) as u8 + 1]));
            host.add_uptime(ms(1000 + random() % 1_000_000));
            host.set_clock_drift(pick(&[-10_000, 0, 10_000]));
            hosts.push(host);
        }
        hosts[index]
    }

    /// Starts a mount under the machine's own name, on a fixed port or any.
    pub fn mount(self: &Rc<Self>, index: usize) -> Rc<Mount> {
        self.mount_as(index, &format!("n{index}"))
    }

    pub fn mount_as(self: &Rc<Self>, index: usize, name: &str) -> Rc<Mount> {
        let host = self.host(index);
        let mount = tenant::start(self, host, name, pick(&[None, Some(SocketAddr::new(host.ip(), 7000))]));
        self.latest.borrow_mut().insert(index, mount.clone());
        mount
    }

    pub async fn mount_all(self: &Rc<Self>, indexes: impl IntoIterator<Item = usize>) {
        let mounts: Vec<_> = indexes.into_iter().map(|index| self.mount(index)).collect();
        for mount in mounts {
            mount.joined().await.unwrap();
        }
        self.settle().await;
    }

    pub fn latest(&self, index: usize) -> Rc<Mount> {
        self.latest.borrow()[&index].clone()
    }

    pub fn node(&self, index: usize) -> Cluster {
        self.latest(index).cluster().expect("it has joined")
    }

    /// The machines whose latest mount is a member that has not stopped.
    pub fn members(&self) -> Vec<usize> {
        self.latest.borrow().iter().filter(|(_, mount)| mount.is_member()).map(|(index, _)| *index).collect()
    }

    /// Whether every member that runs sees `node` standing so.
    pub fn all_see(&self, node: NodeId, standing: Option<Standing>) -> bool {
        let awake = self.members().into_iter().filter(|index| !self.host(*index).is_paused());
        awake.map(|index| self.node(index)).all(|it| it.view().standing(node) == standing)
    }

    /// Waits until every member sees exactly the members, all active.
    pub async fn settle(&self) -> Duration {
        let agree = || {
            let nodes: Vec<_> = self.members().into_iter().map(|index| self.node(index)).collect();
            let mut all: Vec<_> = nodes.iter().map(|it| (it.me(), Standing::Active)).collect();
            all.sort_by_key(|(node, _)| *node);
            nodes.iter().all(|node| {
                node.view().members.iter().map(|it| (it.node, it.standing)).eq(all.iter().copied())
            })
        };
        until("all agree on the members", agree).await
    }

    /// Waits until the members have all the slots and keys that are taken, the sentinel aside.
    pub async fn check_nothing_leaks(&self) {
        let (disk, began) = (self.connect().await, sim::elapsed());
        loop {
            self.settle().await;
            let status = status(&disk, &self.superblock).await.unwrap();
            let taken = status.slots.iter().filter(|slot| slot.state != SlotState::Free).count();
            if status.reserved && (taken, status.keys) == (self.members().len(), self.members().len() + 1) {
                return;
            }
            assert!(sim::elapsed() - began < Duration::from_secs(60), "something leaks: {status:#?}");
            sleep(ms(500)).await;
        }
    }

    pub fn control(&self, slot: Slot) -> Control {
        let sector = self.disk.peek(self.superblock.control_offset(slot), SECTOR_BYTES);
        Control::decode(&sector.try_into().unwrap(), self.superblock.volume, slot.0).unwrap()
    }

    pub fn replays_of(&self, node: NodeId) -> Vec<Host> {
        self.replays.borrow().iter().filter(|(dead, _)| *dead == node).map(|(_, host)| *host).collect()
    }

    /// Waits until machine `index` has failed to mount, and gives the reason.
    pub async fn refusal(self: &Rc<Self>, index: usize) -> Error {
        self.mount(index).joined().await.err().expect("the mount is refused")
    }
}

/// Has `fault` befall the first host that passes `step`, and gives where to find out which.
pub fn trap(step: &'static str, fault: Fault) -> Rc<Cell<Option<Host>>> {
    let caught = Rc::new(Cell::new(None));
    let catch = caught.clone();
    sim::on_failpoint(move |host, name| {
        (name == step && catch.get().is_none()).then(|| {
            catch.set(Some(host));
            fault
        })
    });
    caught
}
