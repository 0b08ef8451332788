//! Everything that one simulation's tasks share: the machines, the mounts so far, and the record.

use std::cell::{Cell, OnceCell, RefCell};
use std::collections::BTreeMap;
use std::net::Ipv4Addr;
use std::rc::Rc;
use std::time::Duration;

use allmend_disk::simulated::SimDisk;
use allmend_env::sim::{self, Host};
use allmend_env::sleep;
use allmend_iscsi::Disk;
use allmend_luns::Luns;
use tokio::sync::Notify;

use crate::client::LockRequest;
use crate::history::{Event, History, Op};
use crate::model::{Outcome, file};
use crate::mount::Mount;
use crate::registry::Registry;
use crate::scenario::Scenario;
use crate::setup::Layout;
use crate::snapshots::Album;
use crate::space::Budget;
use crate::syscalls::Syscalls;
use crate::{dice, watch};

/// How long anything may take once the faults have stopped. A recovery is promised within 30 s.
pub const PATIENCE: Duration = Duration::from_secs(40);

pub struct Farm {
    pub scenario: Scenario,
    pub disk: SimDisk,
    /// The LUNs after the first.
    pub further: Vec<SimDisk>,
    /// The last of those, if it is added later.
    pub newcomer: OnceCell<allmend_fs::Newcomer>,
    pub hosts: Vec<Host>,
    /// Every mount that was ever begun, by number.
    pub mounts: RefCell<Vec<Rc<Mount>>>,
    pub layout: OnceCell<Layout>,
    pub history: History,
    pub syscalls: Syscalls,
    pub registry: Registry,
    pub album: Album,
    pub budget: Budget,
    /// Every advisory lock that was ever asked for.
    pub lock_requests: RefCell<Vec<Rc<LockRequest>>>,
    pub watch: watch::Watch,
    /// Wakes the clients that rest: for a rush, or to find that they are to stop.
    pub rush_begins: Notify,
    /// How many failovers have begun and not ended. They may outlast the other faults.
    pub failovers: Cell<usize>,
    /// Set when the faults and the clients are to stop.
    pub is_calm: Cell<bool>,
    /// Set when nodes that end are no longer mounted again.
    pub is_closing: Cell<bool>,
    /// What was done to the cluster, and how often.
    pub faults: RefCell<BTreeMap<&'static str, u64>>,
    /// How many calls have ended.
    pub calls: Cell<u64>,
}

impl Farm {
    pub fn new(scenario: Scenario) -> Rc<Self> {
        let machine = |number: usize| {
            let host = Host::new(format!("node{number}"), Ipv4Addr::new(10, 0, 0, 1 + number as u8).into());
            let drift_ppm = scenario.drift_ppm_max as i64;
            host.add_uptime(dice::up_to_ms(&[1_000_000]));
            host.set_clock_drift(dice::pick(&[-drift_ppm, 0, drift_ppm]));
            host
        };
        let disk = Host::new("disk", Ipv4Addr::new(10, 0, 1, 1).into());
        let further = |lun: u8| {
            let host = Host::new(format!("lun{lun}"), Ipv4Addr::new(10, 0, 1, 1 + lun).into());
            SimDisk::with_controllers(host, 256 << 20, scenario.controllers)
        };
        Rc::new(Self {
            disk: SimDisk::with_controllers(disk, scenario.volume_bytes, scenario.controllers),
            further: (1..scenario.luns.unwrap_or(1)).map(further).collect(),
            newcomer: OnceCell::new(),
            hosts: (0..scenario.nodes).map(machine).collect(),
            scenario,
            mounts: RefCell::default(),
            layout: OnceCell::new(),
            history: History::default(),
            syscalls: Syscalls::default(),
            registry: Registry::default(),
            album: Album::default(),
            budget: Budget::default(),
            lock_requests: RefCell::default(),
            watch: watch::Watch::default(),
            rush_begins: Notify::new(),
            failovers: Cell::new(0),
            is_calm: Cell::new(false),
            is_closing: Cell::new(false),
            faults: RefCell::default(),
            calls: Cell::new(0),
        })
    }

    pub fn layout(&self) -> &Layout {
        self.layout.get().expect("clients start after the setup")
    }

    pub async fn connect(&self, name: &str) -> Result<Disk, allmend_iscsi::Error> {
        let connect = self.connector(name);
        let first = connect(0, self.disk.url().to_string()).await?;
        match self.scenario.luns {
            Some(_) => {
                let luns = Luns::open(first, connect).await?;
                luns.reach_all().await.map(|()| luns.disk())
            }
            None => Ok(first),
        }
    }

    /// Logs in once the faults have ended. Only a failover that is still under way may put that off.
    pub async fn connect_in_calm(&self, name: &str) -> Disk {
        if self.failovers.get() > 0 {
            if let Ok(disk) = self.connect(name).await {
                return disk;
            }
            self.until("the controllers are back", || self.failovers.get() == 0).await;
        }
        self.connect(name).await.expect("the disk is up")
    }

    /// The mounts whose processes have mounted and not ended.
    pub fn running(&self) -> Vec<Rc<Mount>> {
        self.mounts.borrow().iter().filter(|mount| mount.fs().is_some()).cloned().collect()
    }

    pub fn count_fault(&self, kind: &'static str) {
        *self.faults.borrow_mut().entry(kind).or_default() += 1;
    }

    /// Holds the whole history to the model.
    pub fn check_history(&self) -> Result<(), String> {
        self.syscalls.interpret(self)?;
        let mounts = self.mounts.borrow();
        for mount in mounts.iter() {
            // There is no telling which file an unanswered `O_TRUNC` found.
            for (plot, began) in mount.kernel.truncating.take() {
                for file in self.registry.regular_files(plot) {
                    let (op, outcome) = (Op::File(file, file::Op::Truncate(0)), Outcome::Unanswered);
                    self.history.add(Event { mount: mount.number, op, began, ended: None, outcome });
                }
            }
        }
        self.enter_snapshots(mounts.len());
        self.history.check(&Vec::from_iter(
            mounts.iter().map(|mount| mount.death(self.scenario.weather)).chain([None]),
        ))
    }

    /// Waits for something that must come about now that nothing goes wrong any more.
    pub async fn until(&self, what: &str, is_so: impl Fn() -> bool) {
        let (start, mut pause) = (sim::elapsed(), Duration::from_millis(2));
        while !is_so() {
            if sim::elapsed() - start > PATIENCE {
                let mounts = self.mounts.borrow();
                let states: Vec<_> = mounts.iter().filter_map(|mount| mount.describe()).collect();
                panic!("stuck: {PATIENCE:?} were not enough until {what}\n{}", states.join("\n"));
            }
            sleep(pause).await;
            pause = (pause * 2).min(Duration::from_millis(100));
        }
    }
}
