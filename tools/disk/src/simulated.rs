//! The same target under the deterministic simulator, with its store in memory.

use std::cell::RefCell;
use std::net::SocketAddr;
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use allmend_env::net::Listener;
use allmend_env::sim::Host;
use allmend_iscsi::wire::scsi::action;
use allmend_iscsi::{Chap, ReservationKind, Url};

use crate::connection::{self, Addresses};
use crate::medium::Depth;
use crate::reservations::{Change, Port};
use crate::store::{MemoryStore, Store};
use crate::target::Target;
use crate::{ControllerState, Counters, Faults, Report, SECTOR, TARGET_NAME};

const PORT: u16 = 3260;

/// A disk on a simulated host. Clones are handles on the same one, and work from any host.
#[derive(Clone)]
pub struct SimDisk(Rc<Inner>);

struct Inner {
    host: Host,
    /// One for each controller.
    portals: Vec<SocketAddr>,
    store: Arc<MemoryStore>,
    life: RefCell<Life>,
}

/// The present process, or the next if the disk is down, and what its predecessors counted.
struct Life {
    target: Arc<Target>,
    earlier: Counters,
    lost_sectors: u64,
}

impl SimDisk {
    /// Serves a blank disk, with the default faults.
    pub fn start(host: Host, capacity_bytes: u64) -> SimDisk {
        SimDisk::with_controllers(host, capacity_bytes, 1)
    }

    /// The same, through `count` controllers.
    pub fn with_controllers(host: Host, capacity_bytes: u64, count: u16) -> SimDisk {
        SimDisk::with_secrets(host, capacity_bytes, count, None)
    }

    /// The same, with the secrets of its logins.
    pub fn with_secrets(host: Host, capacity_bytes: u64, count: u16, chap: Option<Chap>) -> SimDisk {
        SimDisk::serve(host, MemoryStore::new(capacity_bytes, allmend_env::random()), count, chap)
    }

    /// Another blank disk, which has this one's size and name, as a clone has on some arrays.
    pub fn namesake(&self, host: Host) -> SimDisk {
        SimDisk::serve(host, MemoryStore::new(self.0.store.capacity_bytes(), self.0.store.serial()), 1, None)
    }

    fn serve(host: Host, store: MemoryStore, count: u16, chap: Option<Chap>) -> SimDisk {
        let portals: Vec<_> = (PORT..PORT + count).map(|port| SocketAddr::new(host.ip(), port)).collect();
        let store = Arc::new(store);
        let target = boot(host, &portals, &store, chap, Faults::default());
        let life = RefCell::new(Life { target, earlier: Counters::default(), lost_sectors: 0 });
        let disk = SimDisk(Rc::new(Inner { host, portals, store, life }));
        disk.listen();
        disk
    }

    /// How to reach it.
    pub fn url(&self) -> Url {
        Url { unit: Some((TARGET_NAME.to_owned(), 0)), ..self.0.portals.iter().copied().collect() }
    }

    /// Where its first controller listens.
    pub fn address(&self) -> SocketAddr {
        self.0.portals[0]
    }

    /// Changes what a controller does, until the disk restarts. They are counted from 0.
    pub fn set_controller(&self, number: usize, state: ControllerState) {
        self.target().set_controller(number, state);
    }

    /// Has a controller forget its registrations, and the commands that it holds.
    pub fn lose_registrations(&self, controller: usize) {
        self.target().lose_registrations(controller).expect("memory does not fail");
    }

    /// Its machine, for cutting links or pausing it.
    pub fn host(&self) -> Host {
        self.0.host
    }

    /// kill -9: connections are reset, and the volatile cache is lost.
    pub fn crash(&self) {
        self.0.host.kill();
        self.forget();
    }

    /// Like [`crash`](Self::crash), but nobody is told.
    pub fn power_off(&self) {
        self.0.host.power_off();
        self.forget();
    }

    /// Starts it again, with the same faults. If it is running, it crashes first.
    pub fn restart(&self) {
        if self.0.host.is_running() {
            self.0.host.kill();
        }
        self.forget();
        self.listen();
    }

    /// The reservation and the keys that it would restart with.
    pub fn saved_reservations(&self) -> Vec<u8> {
        self.0.store.load_record()
    }

    /// Restarts it as no correct array would: with reservations that it had `saved` earlier, or with none.
    pub fn restart_with_reservations(&self, saved: &[u8]) {
        self.0.store.save_record(saved).expect("memory does not fail");
        self.restart();
    }

    /// Sends CLEAR or RELEASE from a port of its own, as an administrator might. No connection breaks.
    pub fn end_reservation(&self, action: u8) {
        let target = self.target();
        let nexus = target.nexus(Port { name: "administrator".into(), isid: 0, controller: 0 });
        let kind = Some(ReservationKind::WriteExclusiveAllRegistrants);
        for (action, own_key) in [(action::REGISTER_AND_IGNORE, 0), (action, 1)] {
            let change = Change { action, kind, own_key, other_key: 1, aptpl: true };
            target.change_reservations(&nexus, nexus.ticket(0), &change).expect("it is registered");
        }
    }

    /// Forgets the reservation, as no correct array would, and tells nobody.
    pub fn drop_reservation(&self) {
        self.target().drop_reservation();
    }

    /// Changes a key behind its owner's back, as a controller might that goes back to an older copy of its own.
    pub fn replace_key(&self, old: u64, new: u64) {
        self.target().replace_key(old, new);
    }

    /// Makes it larger, as an array's administrator would.
    pub fn enlarge(&self, capacity_bytes: u64) {
        self.0.store.enlarge(capacity_bytes);
    }

    /// The faults in force.
    pub fn faults(&self) -> Faults {
        self.target().faults()
    }

    /// Replaces the faults, for commands that arrive from now on.
    pub fn set_faults(&self, faults: Faults) {
        self.target().set_faults(faults);
    }

    /// Holds every command for this long. Zero ends a stall.
    pub fn stall(&self, duration: Duration) {
        self.stall_unevenly(duration, Duration::ZERO);
    }

    /// The same, but each initiator is let go earlier by some share of `spread`.
    pub fn stall_unevenly(&self, duration: Duration, spread: Duration) {
        self.0.host.enter(|| self.target().stall(duration, spread));
    }

    /// Totals over all its lives.
    pub fn counters(&self) -> Counters {
        let mut total = self.report().total;
        total += &self.0.life.borrow().earlier;
        total
    }

    /// Has it refuse every write that would take [`SimDisk::mapped_bytes`] beyond `bytes`.
    pub fn set_backing_bytes(&self, bytes: u64) {
        self.0.store.set_backing_bytes(bytes);
    }

    /// Has the next overwrite of each page in `range` need storage, as on an array that has just taken a snapshot.
    pub fn share_with_snapshot(&self, range: std::ops::Range<u64>) {
        self.0.store.share_with_snapshot(range);
    }

    /// How much storage lies behind it: what was written, and not unmapped since.
    pub fn mapped_bytes(&self) -> u64 {
        self.0.store.mapped_bytes()
    }

    /// How many sectors its crashes have lost from the cache.
    pub fn lost_sectors(&self) -> u64 {
        self.0.life.borrow().lost_sectors
    }

    /// The counters of each initiator, since the last start.
    pub fn report(&self) -> Report {
        self.target().report()
    }

    /// What a read of any range of bytes would return, with no fault and no delay.
    pub fn peek(&self, offset: u64, len: usize) -> Vec<u8> {
        let (start, end) = (offset - offset % SECTOR, (offset + len as u64).next_multiple_of(SECTOR));
        let sectors = self.target().medium.read(start..end).expect("memory does not fail");
        sectors[(offset - start) as usize..][..len].to_vec()
    }

    /// Overwrites any range of bytes, durably, behind every initiator's back.
    pub fn poke(&self, offset: u64, data: &[u8]) {
        let lead = (offset % SECTOR) as usize;
        let start = offset - lead as u64;
        let mut sectors = self.peek(start, (lead + data.len()).next_multiple_of(SECTOR as usize));
        sectors[lead..][..data.len()].copy_from_slice(data);
        self.target().medium.write(start, &sectors, Depth::Store).expect("memory does not fail");
    }

    fn target(&self) -> Arc<Target> {
        self.0.life.borrow().target.clone()
    }

    /// Replaces the target with a new one on the same store, which loses all that was only in memory.
    fn forget(&self) {
        let (report, faults) = (self.report(), self.faults());
        let mut life = self.0.life.borrow_mut();
        life.earlier += &report.total;
        life.lost_sectors += report.volatile_sectors;
        life.target = boot(self.0.host, &self.0.portals, &self.0.store, life.target.chap.clone(), faults);
    }

    fn listen(&self) {
        for (controller, &local) in self.0.portals.iter().enumerate() {
            let target = self.target();
            self.0.host.spawn(async move {
                let listener = Listener::bind(local).await.expect("the disk has its host to itself");
                loop {
                    let (stream, peer) = listener.accept().await;
                    let (reader, writer) = stream.into_split();
                    allmend_env::spawn(connection::serve(
                        target.clone(),
                        Addresses { controller, local, peer },
                        reader,
                        writer,
                    ));
                }
            });
        }
    }
}

fn boot(
    host: Host,
    portals: &[SocketAddr],
    store: &Arc<MemoryStore>,
    chap: Option<Chap>,
    faults: Faults,
) -> Arc<Target> {
    let target = host.enter(|| Target::new(store.clone(), portals, chap, faults, allmend_env::random()));
    Arc::new(target.expect("the disk wrote its own reservations"))
}
