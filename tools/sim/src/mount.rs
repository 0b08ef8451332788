//! A node's process, from its mount to its end, and the supervisor that starts the next.

use std::cell::{Cell, RefCell};
use std::collections::BTreeSet;
use std::rc::Rc;
use std::time::Duration;

use allmend_env::sim::{self, Host};
use allmend_env::{self as env, sleep};
use allmend_format::NodeId;
use allmend_fs::{Fs, VolumeError};
use futures::future::join_all;
use tokio::sync::{Notify, watch};

use crate::client::Client;
use crate::dice;
use crate::excuses::Troubles;
use crate::farm::Farm;
use crate::history::{Death, Moment};
use crate::kernel::Kernel;
use crate::registry::Known;
use crate::scenario::Weather;
use crate::syscalls::Machine;

pub struct Mount {
    pub number: usize,
    pub host: Host,
    pub kernel: Rc<Kernel>,
    /// Its incarnation, and a view that it is in.
    pub joined: Cell<Option<(NodeId, u64)>>,
    pub buried: Cell<Option<Moment>>,
    /// The files that its clients have come across, newest last. Ids do not pass between nodes.
    pub known: RefCell<Vec<Known>>,
    /// The files that its programs have opened for both reading and writing, and those of which they have asked for pages.
    pub opened_to_store: RefCell<BTreeSet<allmend_fs::FileId>>,
    pub paged: RefCell<BTreeSet<allmend_fs::FileId>>,
    /// By when they began.
    pub calls_under_way: RefCell<BTreeSet<(u64, String)>>,
    pub clients: Cell<usize>,
    /// Where programs make system calls, from when it is mounted until the process ends.
    pub machine: RefCell<Option<Rc<Machine>>>,
    pub troubles: Troubles,
    fs: RefCell<Option<Rc<Fs>>>,
    is_leaving: Cell<bool>,
    told_to_leave: Notify,
    has_left: Cell<bool>,
    stopped_by_itself: Cell<bool>,
    ended_at: watch::Sender<Option<Duration>>,
}

/// Keeps a node mounted on `host`.
pub async fn supervise(farm: Rc<Farm>, host: Host) {
    while !farm.is_closing.get() {
        Mount::start(&farm, host).ended().await;
        // Back before anyone has noticed, in the middle of the recovery, or long after it.
        let away = dice::up_to_ms(&[2, 20, 700, 900, 4000]);
        sleep(if farm.is_calm.get() { Duration::from_millis(20) } else { away }).await;
    }
}

impl Mount {
    pub fn new(number: usize, host: Host) -> Rc<Self> {
        Rc::new(Self {
            number,
            host,
            kernel: Rc::default(),
            joined: Cell::default(),
            buried: Cell::default(),
            known: RefCell::default(),
            opened_to_store: RefCell::default(),
            paged: RefCell::default(),
            calls_under_way: RefCell::default(),
            clients: Cell::new(0),
            machine: RefCell::default(),
            troubles: Troubles::default(),
            fs: RefCell::default(),
            is_leaving: Cell::new(false),
            told_to_leave: Notify::new(),
            has_left: Cell::new(false),
            stopped_by_itself: Cell::new(false),
            ended_at: watch::Sender::new(None),
        })
    }

    pub fn start(farm: &Rc<Farm>, host: Host) -> Rc<Self> {
        let mount = Self::new(farm.mounts.borrow().len(), host);
        farm.mounts.borrow_mut().push(mount.clone());
        farm.note_crowding();
        let (farm, process, exiting) = (farm.clone(), mount.clone(), mount.clone());
        host.spawn(async move {
            process.live(&farm).await;
            host.kill();
        });
        host.enter(|| {
            env::at_process_exit(move || {
                exiting.machine.take();
                exiting.fs.take();
                exiting.ended_at.send_replace(Some(sim::elapsed()));
            })
        });
        mount
    }

    async fn live(self: &Rc<Self>, farm: &Rc<Farm>) {
        let fs = match self.mount(farm).await {
            Ok(fs) => fs,
            Err(error) => {
                assert!(self.may_fail_with(&error, farm), "mount {} failed: {error:?}", self.number);
                return tracing::info!("mount {} failed: {error}", self.number);
            }
        };
        tracing::info!("mount {} is node {}", self.number, fs.cluster().me());
        let machine = farm.scenario.workload.is_some().then(|| Machine::boot(farm, self, &fs));
        if machine.is_none() {
            fs.set_kernel_cache(self.kernel.clone());
        }
        let mount = Rc::downgrade(self);
        fs.cluster().on_void(move || {
            assert!(
                !mount.upgrade().is_some_and(|mount| mount.has_lease()),
                "a node has a lease while it is void"
            );
        });
        self.machine.replace(machine.clone());
        self.joined.set(Some((fs.cluster().me(), fs.cluster().view().number)));
        self.fs.replace(Some(fs.clone()));
        self.clients.set(farm.scenario.clients_per_node);
        let start = |_| match &machine {
            Some(machine) => machine.start_program(farm),
            None => env::spawn(Client::new(farm, self, &fs).run()),
        };
        let clients: Vec<_> = (0..self.clients.get()).map(start).collect();
        let leave = async {
            self.told_to_leave.notified().await;
            join_all(clients).await;
            // A scrub's step counts as a client too.
            while self.clients.get() > 0 {
                allmend_env::sleep(std::time::Duration::from_millis(5)).await;
            }
            self.kernel.clear();
            if let Some(machine) = &machine {
                machine.unmount().await;
            }
            let left = fs.unmount().await;
            assert!(matches!(left, Ok(()) | Err(allmend_fs::Error::Stopped)), "an unmount failed: {left:?}");
            left
        };
        let failed = async {
            match fs.stopped().await {
                allmend_cluster::Stopped::Left => std::future::pending().await,
                why => why,
            }
        };
        tokio::select! {
            biased;
            Ok(()) = leave => return self.has_left.set(true),
            why = failed => {
                tracing::info!("mount {} has stopped: {why}", self.number);
                let (node, troubles) = (fs.cluster().me(), &self.troubles);
                assert!(farm.may_lose_its_mount(self), "healthy node {node} has stopped: {why}\n{troubles:?}");
            }
        }
        // The process takes a moment to exit, in which its callers go on.
        self.stopped_by_itself.set(true);
        sleep(dice::up_to_ms(&[1, 50])).await;
    }

    async fn mount(&self, farm: &Farm) -> Result<Rc<Fs>, VolumeError> {
        let config = allmend_fs::Config {
            is_successor: false,
            cluster: allmend_cluster::Config {
                name: self.host.name(),
                rejoins: farm.scenario.rejoins,
                ..Default::default()
            },
            journal: farm.scenario.journal.clone(),
            cache_bytes: farm.scenario.cache_bytes,
            // Few files here reach a megabyte, so most seeds scale streams down along with their caches.
            stride_bytes: (farm.scenario.cache_bytes / 16).clamp(4 << 10, 1 << 20),
            unmapping: farm.scenario.unmapping,
        };
        Fs::mount(farm.connect(&self.initiator(farm)).await?, config).await
    }

    pub fn initiator(&self, farm: &Farm) -> String {
        match farm.scenario.calm_disk.swaps_like_lio {
            // A node takes turns only under a name that it might have drawn itself.
            true => format!("iqn.2026-01.org.allmend:node.{:016x}", self.number),
            false => format!("iqn.2027-01.sim:mount{}", self.number),
        }
    }

    /// The file system, from when it is mounted until the process ends.
    pub fn fs(&self) -> Option<Rc<Fs>> {
        self.fs.borrow().clone()
    }

    pub fn has_lease(&self) -> bool {
        self.fs().is_some_and(|fs| self.host.now() < fs.cluster().lease_end())
    }

    /// Whether the disk has sessions of this mount's, and no registration for any.
    pub fn is_fenced(&self, farm: &Farm) -> bool {
        farm.disks().any(|disk| {
            let (name, sessions) = (self.initiator(farm), disk.report().initiators);
            let mut own = sessions.iter().filter(|session| session.name == name).peekable();
            own.peek().is_some() && own.all(|session| !session.registered)
        })
    }

    /// Waits for as long as the node may take to stop, after a call of its has failed.
    ///
    /// That is a moment, unless the disk has no registration of its any more. Then any command may be the first to be
    /// refused, but the node stops only when its next heartbeat is.
    pub async fn give_time_to_stop(&self, farm: &Farm) {
        const MOMENT: Duration = Duration::from_millis(10);
        let is_fenced = self.is_fenced(farm);
        let mut left = if is_fenced { allmend_cluster::Timing::default().beat } else { Duration::ZERO };
        sleep(MOMENT).await;
        while !left.is_zero() && self.fs().is_some_and(|fs| fs.cluster().why_stopped().is_none()) {
            if !self.host.is_paused() {
                left = left.saturating_sub(MOMENT);
            }
            sleep(MOMENT).await;
        }
    }

    /// Whether it is gone without having left.
    pub fn has_died(&self, farm: &Farm) -> bool {
        !self.has_left.get() && (self.has_ended() || self.is_fenced(farm))
    }

    pub fn is_member(&self) -> bool {
        !self.is_leaving() && self.fs().is_some_and(|fs| fs.cluster().why_stopped().is_none())
    }

    pub fn is_leaving(&self) -> bool {
        self.is_leaving.get()
    }

    pub fn has_ended(&self) -> bool {
        self.ended_at.borrow().is_some()
    }

    pub async fn ended(&self) {
        _ = self.ended_at.subscribe().wait_for(Option::is_some).await;
    }

    /// The clients finish their calls, and the node unmounts.
    pub fn tell_to_leave(&self, farm: &Farm) {
        self.is_leaving.set(true);
        self.told_to_leave.notify_one();
        farm.rush_begins.notify_waiters();
    }

    pub fn death(&self, weather: Weather) -> Option<Death> {
        let is_sudden = weather == Weather::Deaths && !self.stopped_by_itself.get();
        let suddenly_at = self.ended_at.borrow().filter(|_| is_sudden);
        self.buried.get().filter(|_| !self.has_left.get()).map(|buried| Death { buried, suddenly_at })
    }

    /// What it is doing, if it has not ended.
    pub fn describe(&self) -> Option<String> {
        let title = format!("mount {} on {}", self.number, self.host.name());
        let Some(fs) = self.fs() else { return (!self.has_ended()).then(|| format!("{title} is mounting")) };
        let waits = self.host.enter(|| fs.locks().waits());
        let (me, leaving, calls) = (fs.cluster().me(), self.is_leaving(), self.calls_under_way.borrow());
        Some(format!("{title} is node {me}, leaving: {leaving}, in calls {calls:?}, waiting for {waits:?}"))
    }

    /// A mount fails if it cannot reach the disk at first, finds every slot in use, or is fenced on its way in.
    fn may_fail_with(&self, error: &VolumeError, farm: &Farm) -> bool {
        use allmend_cluster::Error as Cluster;
        use allmend_iscsi::Error as Disk;
        let is_fenced = match error {
            VolumeError::Disk(error) => return !matches!(error, Disk::Medium { .. }),
            // It was added after the mount had logged in to the others.
            VolumeError::Cluster(Cluster::Disk(Disk::Lun(why))) => return why.contains("is missing"),
            VolumeError::Cluster(Cluster::NoFreeSlot(_)) => return self.troubles.was_crowded.get(),
            VolumeError::Cluster(
                Cluster::Disk(Disk::Fenced) | Cluster::Stopped(_) | Cluster::Replay { .. },
            )
            | VolumeError::Fs(allmend_fs::Error::Stopped | allmend_fs::Error::Disk(Disk::Fenced)) => true,
            VolumeError::Journal(error) => error.is_fenced(),
            _ => false,
        };
        is_fenced && farm.may_lose_its_mount(self)
    }
}
