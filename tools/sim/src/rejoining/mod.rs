//! Mounts that outlive their nodes: the real adapter and tables, under a model of the kernel that stays.
//!
//! Two of five nodes are killed, paused, cut off and upgraded again and again, also while they take over. Their `jobs` end at
//! their first error. One that has none must have lost nothing and seen nothing old, and only a fault of its own node may fail it.
//! Not even that may fail one of the `scribes`, who share a log and a directory.
//!
//! No watchdog drops pages here, so a successor must find by itself who may have seen an old one.

pub mod backlog;
mod jobs;
pub mod leaving;
mod scribes;
pub mod steps;

use std::cell::{Cell, RefCell};
use std::collections::BTreeSet;
use std::net::Ipv4Addr;
use std::rc::{Rc, Weak};
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use allmend_disk::simulated::SimDisk;
use allmend_env::sim::{self, Host, Sim};
use allmend_env::{self as env, reached, sleep};
use allmend_fs::{Config, Fs, Plan};
use allmend_fuse::tables::Tables;
use allmend_fuse::{Adapter, Features, Holder, Jobs, Loser, Mappings, Member, Precautions};
use allmend_iscsi::{Disk, Options};
use allmend_kernel_model::wire::InHeader;
use allmend_kernel_model::{Kernel, Release, Settings};
use futures::future::{LocalBoxFuture, join_all, ready};
use tokio::sync::Notify;
use zerocopy::FromBytes;

use crate::dice::{self, one_in, pick};
use crate::mount::Mount;
use crate::syscalls::{Machine, Speed};

const NODES: usize = 5;
const VICTIMS: usize = 2;
const BLOWS: usize = 4;

/// The tables are 2 to this power times smaller than a real mount's.
const SHRINK: u32 = 12;

thread_local! {
    /// The tables need memory that is never freed, so each run uses the last one's.
    static MEMORY: [&'static [AtomicU64]; NODES] =
        std::array::from_fn(|_| &*Vec::from_iter((0..Tables::words(SHRINK)).map(|_| AtomicU64::new(0))).leak());
}

/// What outlives the nodes of one machine.
struct Seat {
    /// Where its nodes run.
    host: Host,
    /// Where its kernel and its jobs do.
    programs: Host,
    kernel: Rc<Kernel>,
    mappings: Mappings,
    memory: &'static [AtomicU64],
    precautions: Precautions,
    features: Cell<Option<Features>>,
    /// That of its latest node.
    adapter: RefCell<Weak<Adapter>>,
    /// Each job is one process.
    barred: Rc<RefCell<BTreeSet<u32>>>,
    /// That of its nodes, unless each is to draw one.
    speed: Cell<Option<Speed>>,
    is_served: Cell<bool>,
    is_upgraded: Cell<bool>,
    /// Keeps the next node from starting.
    is_held: Cell<bool>,
    began_to_serve: Notify,
    told_to_hand_over: Notify,
    /// How often a node has begun to serve after one that had not handed over.
    rejoins: Cell<u32>,
}

/// A disk, and the machines that keep it mounted.
struct Hall {
    disk_host: Host,
    disk: SimDisk,
    seats: Vec<Rc<Seat>>,
    supervisors: Vec<env::Task<()>>,
}

impl Hall {
    async fn open(nodes: usize, confirm_within_ms: &[u64]) -> Self {
        Self::with_preemption(nodes, confirm_within_ms, &[0, 4, 30]).await
    }

    /// Each kernel preempts its threads at one step in one of these `odds`, where zero stands for never.
    async fn with_preemption(nodes: usize, confirm_within_ms: &[u64], odds: &[u64]) -> Self {
        let disk_host = Host::new("disk", Ipv4Addr::new(10, 0, 1, 1).into());
        let disk = SimDisk::with_controllers(disk_host, 1 << 30, 1);
        let plan = Plan { slots: Some(2 * nodes as u16), journal_bytes: Some(4 << 20) };
        allmend_fs::mkfs(&connect(&disk).await.expect("it is up"), plan, false).await.expect("it is blank");
        let seats = Vec::from_iter((0..nodes).map(|index| Seat::new(index, confirm_within_ms, odds)));
        let supervisors = seats.iter().map(|seat| env::spawn(seat.clone().supervise(disk.clone()))).collect();
        Self { disk_host, disk, seats, supervisors }
    }

    /// Has the nodes leave, and checks the volume.
    async fn close(&self) {
        self.supervisors.iter().for_each(env::Task::abort);
        for seat in &self.seats {
            seat.told_to_hand_over.notify_one();
            while seat.host.is_running() {
                sleep(Duration::from_millis(10)).await;
            }
        }
        let disk = connect(&self.disk).await.expect("it is up");
        let report = allmend_fsck::check(&disk, Default::default()).await;
        assert!(report.as_ref().is_ok_and(|it| it.is_clean()), "fsck: {:?}", report.map(|it| it.to_string()));
    }
}

/// Runs one seed, and panics if a promise is broken. Returns how many jobs have succeeded, and how many have failed.
///
/// Each node has one of these `confirm_within_ms`. A longer time leaves more to lose.
pub fn run_rejoining(seed: u64, confirm_within_ms: &[u64]) -> [u32; 2] {
    Sim::new(seed).block_on(async {
        sim::set_time_limit(Duration::from_secs(300));
        let hall = Hall::open(NODES, confirm_within_ms).await;
        let (seats, disk_host) = (&hall.seats, hall.disk_host);
        let shop = jobs::Shop::open(seats[0].clone()).await;
        let busy = [1].into_iter().chain(NODES - VICTIMS..NODES).flat_map(|index| [index; 3]);
        let jobs = Vec::from_iter(busy.map(|index| shop.keep_running_jobs(seats[index].clone())));
        let scribes = scribes::Scribes::start(seats).await;
        let others = Vec::from_iter(seats.iter().map(|seat| seat.host));
        join_all(seats[NODES - VICTIMS..].iter().map(|seat| seat.keep_striking(&others, disk_host))).await;
        shop.close();
        join_all(jobs).await;
        scribes.stop_and_check().await;
        hall.close().await;
        shop.outcomes()
    })
}

async fn connect(disk: &SimDisk) -> Option<Disk> {
    allmend_iscsi::connect(&disk.url(), Options::default()).await.ok()
}

impl Seat {
    fn new(index: usize, confirm_within_ms: &[u64], odds: &[u64]) -> Rc<Self> {
        let [host, programs] = [("node", 1), ("kernel", 3)]
            .map(|(name, net)| Host::new(format!("{name}{index}"), [10, net, 0, index as u8].into()));
        programs.copy_clock(host);
        let release = pick(&[Release(6, 12), Release(6, 18)]);
        let (preempt_one_in, preempt_max) = (pick(odds), Duration::from_millis(pick(&[1, 20])));
        let settings = Settings {
            preempt_one_in,
            preempt_max,
            tears_attributes: true,
            ..Settings::idle(release, false)
        };
        let memory = MEMORY.with(|all| all[index]);
        memory.iter().for_each(|word| word.store(0, Relaxed));
        let confirm_within = Duration::from_millis(pick(confirm_within_ms));
        let precautions = Precautions { confirm_within, is_exported: false, kernel_resends: true };
        let (features, barred, is_served, is_upgraded, told_to_hand_over, rejoins) = Default::default();
        let kernel = Kernel::mount(programs, settings);
        Rc::new(Self {
            host,
            programs,
            kernel,
            mappings: pick(&[Mappings::ReadOnly, Mappings::Writable]),
            memory,
            precautions,
            features,
            adapter: RefCell::default(),
            barred,
            speed: Cell::new(None),
            is_served,
            is_upgraded,
            is_held: Cell::new(false),
            began_to_serve: Notify::new(),
            told_to_hand_over,
            rejoins,
        })
    }

    async fn supervise(self: Rc<Self>, disk: SimDisk) {
        loop {
            let (seat, disk) = (self.clone(), disk.clone());
            self.host.spawn(async move {
                seat.live(&disk).await;
                seat.host.kill();
            });
            while self.host.is_running() {
                sleep(Duration::from_millis(5)).await;
            }
            self.is_served.set(false);
            sleep(dice::up_to_ms(&[1, 50, 1000])).await;
            while self.is_held.get() {
                sleep(Duration::from_millis(20)).await;
            }
        }
    }

    /// One node, as a session runs it.
    async fn live(&self, disk: &SimDisk) -> Option<()> {
        let (disk, device, earlier) = (connect(disk).await?, self.kernel.device(), self.features.get());
        let cluster = allmend_cluster::Config { name: self.host.name(), rejoins: true, ..Default::default() };
        allmend_cluster::wait_for_peers(&disk, &allmend_fs::read_superblock(&disk).await.ok()?, &cluster)
            .await
            .ok()?;
        let fs = Fs::mount(disk, Config { cluster, is_successor: earlier.is_some(), ..Config::default() })
            .await
            .ok()?;
        device.resend();
        let mount = Mount::new(0, self.host);
        let machine = Machine::new(
            Default::default(),
            &mount,
            &fs,
            (self.programs, self.kernel.clone(), self.mappings),
        );
        self.speed.get().inspect(|speed| machine.speed.set(*speed));
        let (adapter, features) = machine.adapt(&fs, earlier);
        self.features.set(Some(features));
        self.adapter.replace(Rc::downgrade(&adapter));
        let held = Vec::from_iter(std::iter::from_fn(|| device.try_read()));
        let number = |request: &Vec<u8>| InHeader::read_from_prefix(request).expect("it is whole").0.unique;
        let unanswered = Vec::from_iter(held.iter().map(number));
        let tables = Tables::open(self.memory).expect("it has this layout").into();
        adapter.keep_tables(tables, Box::new(Barred(self.barred.clone())), self.precautions).await;
        held.into_iter().for_each(|request| adapter.accept(request.into()));
        machine.serve(adapter.clone());
        let work = async {
            if let Err(reason) = adapter.take_over(&unanswered, env::now()).await {
                assert!(fs.expect_not_stopped().is_err(), "the mount has died: {reason}");
                return;
            }
            self.rejoins.update(|count| count + u32::from(!self.is_upgraded.take()));
            adapter.begin_serving();
            self.is_served.set(true);
            self.began_to_serve.notify_waiters();
            self.told_to_hand_over.notified().await;
            while adapter.hand_over().await.is_err() {
                reached("a hand-over was called off");
                sleep(Duration::from_millis(50)).await;
            }
            self.is_upgraded.set(true);
        };
        tokio::select! {
            biased;
            _ = fs.stopped() => return None,
            never = adapter.drop_pages_without_lease() => never,
            never = adapter.keep_saving_stores() => never,
            () = work => {}
        }
        if self.is_upgraded.get() {
            adapter.leave_to_successor().await;
        }
        None
    }

    async fn keep_striking(&self, nodes: &[Host], disk: Host) {
        for _ in 0..BLOWS {
            sleep(dice::up_to_ms(&[30, 1500])).await;
            let length = dice::up_to_ms(&[300, 2000]);
            match dice::below(6) {
                0 => self.host.kill(),
                1 => self.host.power_off(),
                2 => {
                    self.host.pause();
                    sleep(length).await;
                    self.host.resume();
                }
                3 => self.told_to_hand_over.notify_one(),
                blow => {
                    let others = || nodes.iter().copied().chain((blow == 4).then_some(disk));
                    let links = || others().flat_map(|other| [(self.host, other), (other, self.host)]);
                    links().filter(|(from, to)| from != to).for_each(|(from, to)| sim::cut(from, to));
                    sleep(length).await;
                    links().for_each(|(from, to)| sim::mend(from, to));
                }
            }
            // Otherwise the next blow may meet a node that is joining or taking over.
            if one_in(2) {
                self.await_service().await;
            }
        }
        self.await_service().await;
    }

    async fn await_service(&self) {
        sleep(Duration::from_secs(1)).await;
        while !self.is_served.get() {
            sleep(Duration::from_millis(20)).await;
        }
    }
}

struct Barred(Rc<RefCell<BTreeSet<u32>>>);

impl Jobs for Barred {
    fn member(&self, thread: u32) -> Member {
        Member { thread, group: thread }
    }

    fn end(&self, losers: Vec<Loser>) -> LocalBoxFuture<'_, Result<(), String>> {
        reached("a job was barred");
        assert!(losers.iter().all(|loser| loser.member.thread != 0), "a loser is not known");
        self.0.borrow_mut().extend(losers.iter().map(|loser| loser.member.thread));
        Box::pin(ready(Ok(())))
    }

    fn is_any_barred(&self) -> bool {
        !self.0.borrow().is_empty()
    }

    fn is_barred(&self, member: Member) -> bool {
        self.refuses(member.thread, false)
    }

    fn refuses(&self, thread: u32, _: bool) -> bool {
        self.0.borrow().contains(&thread)
    }

    fn holders(&self) -> LocalBoxFuture<'_, Result<Vec<Holder>, String>> {
        Box::pin(ready(Ok(Vec::new())))
    }
}
