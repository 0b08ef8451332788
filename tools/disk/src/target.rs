//! All that the connections share. Reads and writes only ever look at it; they lock none of it.

use std::collections::BTreeMap;
use std::hash::BuildHasher;
use std::io;
use std::net::SocketAddr;
use std::sync::atomic::{AtomicU64, Ordering::SeqCst};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use allmend_env::Instant;
use allmend_iscsi::Chap;
use allmend_iscsi::wire::scsi::{Sense, action};
use rustc_hash::FxBuildHasher;
use tokio::sync::Semaphore;

use crate::backend::Backend;
use crate::controller::{Controller, ControllerState};
use crate::counters::{Counters, Report};
use crate::faults::{Dice, Faults};
use crate::held;
use crate::medium::Medium;
use crate::nexus::{Nexus, Ticket};
use crate::reservations::{Access, Change, Effects, Port, Reservations};
use crate::scsi::Failure;
use crate::store::Store;

/// Past this many, ports that are not connected are forgotten, save for their registrations.
const PORTS_MAX: usize = 16384;

/// One disk, as its initiators see it.
pub(crate) struct Target {
    pub medium: Medium,
    pub controllers: Vec<Controller>,
    pub backend: Arc<Backend>,
    pub chap: Option<Chap>,
    /// Whether only root and the user who runs the disk get as far as a login.
    pub is_private: bool,
    /// Whether an initiator that prefers to log in without the secret may.
    pub is_chap_optional: bool,
    pub protocol_errors: AtomicU64,
    /// See [`Faults::swaps_like_lio`].
    pub swaps_at_once: Semaphore,
    /// Each command has a clone of this, while [`Faults::queue_depth`] is set.
    pub queued: Arc<()>,
    /// Held through a whole change of reservations, its sync included; `ports` never is.
    changing: Mutex<()>,
    ports: Mutex<Ports>,
    faults: Mutex<Faults>,
    /// Rises when `faults` changes, so that each connection can keep a copy.
    faults_version: AtomicU64,
    next_seed: AtomicU64,
    started: Instant,
    stalled_until_ns: AtomicU64,
    /// Up to how much sooner than that the stall ends for some initiators.
    stall_spread_ns: AtomicU64,
    /// When a capped disk can begin another command.
    next_turn: Mutex<Instant>,
}

struct Ports {
    reservations: Arc<Reservations>,
    /// What was saved, and has not come back yet. See [`Faults::restarts_like_lio`].
    asleep: Reservations,
    nexuses: BTreeMap<Port, Arc<Nexus>>,
    /// The counters of the ports that have been forgotten.
    forgotten: Counters,
}

impl Target {
    /// There is a controller for each of the `portals`.
    pub fn new(
        store: Arc<dyn Store>,
        portals: &[SocketAddr],
        chap: Option<Chap>,
        faults: Faults,
        seed: u64,
    ) -> io::Result<Target> {
        let mut reservations = match &store.load_record()[..] {
            [] => Reservations::default(),
            record => Reservations::decode(record).map_err(io::Error::other)?,
        };
        let asleep = if faults.restarts_like_lio {
            std::mem::take(&mut reservations)
        } else {
            Reservations::default()
        };
        Ok(Target {
            medium: Medium::new(store),
            controllers: portals.iter().copied().map(Controller::new).collect(),
            backend: Arc::default(),
            chap,
            is_private: false,
            is_chap_optional: false,
            protocol_errors: AtomicU64::new(0),
            swaps_at_once: Semaphore::new(1),
            queued: Arc::default(),
            changing: Mutex::default(),
            ports: Mutex::new(Ports {
                reservations: Arc::new(reservations),
                asleep,
                nexuses: BTreeMap::new(),
                forgotten: Counters::default(),
            }),
            faults: Mutex::new(faults),
            faults_version: AtomicU64::new(0),
            next_seed: AtomicU64::new(seed),
            started: allmend_env::now(),
            stalled_until_ns: AtomicU64::new(0),
            stall_spread_ns: AtomicU64::new(0),
            next_turn: Mutex::new(Instant::ZERO),
        })
    }

    /// The nexus of `port`, which is made at its first login.
    pub fn nexus(&self, port: Port) -> Arc<Nexus> {
        let Ports { reservations, nexuses, forgotten, .. } = &mut *held(self.ports.lock());
        if nexuses.len() >= PORTS_MAX {
            let idle = nexuses.extract_if(.., |_, nexus| Arc::strong_count(nexus) == 1);
            idle.for_each(|(_, nexus)| *forgotten += &nexus.tally.read());
        }
        let new = |port: &Port| {
            let key = reservations.keys.get(port).copied().unwrap_or(0);
            Arc::new(Nexus::new(port.clone(), reservations.access(port), key))
        };
        nexuses.entry(port).or_insert_with_key(new).clone()
    }

    /// Gives back what was saved under the name of `port`, which is logging in.
    pub fn wake(&self, port: &Port) {
        if held(self.ports.lock()).asleep.keys.is_empty() {
            return;
        }
        let _changing = held(self.changing.lock());
        let Ports { reservations, asleep, nexuses, .. } = &mut *held(self.ports.lock());
        Arc::make_mut(reservations).wake(asleep, port);
        nexuses.values().for_each(|nexus| nexus.set_access(reservations.access(&nexus.port)));
    }

    /// Whether a login as `port` from `peer` would take over somebody else's session.
    pub fn is_takeover(&self, port: &Port, peer: SocketAddr, goes_by_address: bool) -> bool {
        held(self.ports.lock())
            .nexuses
            .get(port)
            .is_some_and(|nexus| nexus.belongs_to_another_than(peer, goes_by_address))
    }

    pub fn has_room_for(&self, port: &Port, sessions_max: u32) -> bool {
        let nexuses = &held(self.ports.lock()).nexuses;
        let others = nexuses.values().filter(|nexus| nexus.port != *port && nexus.is_connected());
        nexuses.len() < sessions_max as usize || others.count() < sessions_max as usize
    }

    pub fn nexuses(&self) -> Vec<Arc<Nexus>> {
        held(self.ports.lock()).nexuses.values().cloned().collect()
    }

    pub fn reservations(&self) -> Arc<Reservations> {
        held(self.ports.lock()).reservations.clone()
    }

    /// Carries out a PERSISTENT RESERVE OUT. The change is durable before anyone can see it, and in force
    /// before this returns. Gives the ports that were preempted.
    pub fn change_reservations(
        &self,
        by: &Nexus,
        ticket: Ticket,
        change: &Change,
    ) -> Result<Vec<Port>, Failure> {
        let _changing = held(self.changing.lock());
        by.check(ticket, Access::Nothing)?;
        let old = self.reservations();
        let mut new = Reservations::clone(&old);
        let faults = self.faults();
        new.spares_preempter = faults.is_lio();
        let effects = new.apply(&by.port, change)?;
        let has_preempted_its_older_key =
            !effects.preempted.is_empty() && change.other_key == by.older_key.load(SeqCst);
        if faults.restores_older_keys && has_preempted_its_older_key && change.other_key != 0 {
            new.keys.insert(by.port.clone(), change.other_key);
        }
        if new.keys.len() > old.keys.len().max(faults.registrations_max as usize) {
            return Err(Sense::TOO_MANY_REGISTRATIONS.into());
        }
        if old.aptpl || new.aptpl {
            self.save(&new).map_err(|error| Failure::host(&error, Sense::WRITE_ERROR))?;
        }
        let Effects { preempted, notice } = effects;
        let mut ports = held(self.ports.lock());
        // While the reservation stands as it did, a port's access changes only with its own registration.
        let affected: Vec<_> = match new.reservation == old.reservation && notice.is_none() {
            true => preempted.iter().chain([&by.port]).filter_map(|port| ports.nexuses.get(port)).collect(),
            false => ports.nexuses.values().collect(),
        };
        for nexus in affected {
            let is_other = nexus.port != by.port;
            if preempted.contains(&nexus.port) {
                nexus.tally.preempted.add(1);
                // Access is taken away before the abort. A command that arrived between the two would
                // otherwise escape both.
                nexus.set_access(new.access(&nexus.port));
                if is_other {
                    nexus.raise_attention(Sense::REGISTRATIONS_PREEMPTED);
                }
                if is_other && change.action == action::PREEMPT_AND_ABORT {
                    nexus.abort();
                }
            } else {
                nexus.set_access(new.access(&nexus.port));
                if let Some(notice) = notice.filter(|_| is_other && old.keys.contains_key(&nexus.port)) {
                    nexus.raise_attention(notice);
                }
            }
        }
        if let Some(&key) = new.keys.get(&by.port).filter(|key| **key != by.key.load(SeqCst)) {
            by.older_key.store(by.key.swap(key, SeqCst), SeqCst);
        }
        ports.reservations = Arc::new(new);
        Ok(preempted)
    }

    fn save(&self, reservations: &Reservations) -> io::Result<()> {
        let record = reservations.aptpl.then(|| reservations.encode());
        self.medium.store.save_record(&record.unwrap_or_default())
    }

    /// Changes what a controller does, and tells every initiator.
    pub fn set_controller(&self, controller: usize, state: ControllerState) {
        self.controllers[controller].set_state(state);
        for nexus in self.nexuses() {
            nexus.raise_minor_attention(Sense::ACCESS_STATE_CHANGED);
            if state == ControllerState::Dead && nexus.port.controller == controller {
                nexus.hang_up();
            }
        }
    }

    /// Forgets the reservation, and keeps the keys. Nobody is told.
    #[cfg(feature = "sim")]
    pub fn drop_reservation(&self) {
        let mut ports = held(self.ports.lock());
        Arc::make_mut(&mut ports.reservations).reservation = None;
        ports.nexuses.values().for_each(|nexus| nexus.set_access(Access::Write));
    }

    /// Gives `new` to every port that has the key `old`, as no correct array would. Nobody is told.
    #[cfg(feature = "sim")]
    pub fn replace_key(&self, old: u64, new: u64) {
        let mut ports = held(self.ports.lock());
        let keys = Arc::make_mut(&mut ports.reservations).keys.values_mut();
        keys.filter(|key| **key == old).for_each(|key| *key = new);
    }

    /// Has a controller forget its registrations, and with them the commands that it holds. Nobody is told.
    pub fn lose_registrations(&self, controller: usize) -> io::Result<()> {
        let _changing = held(self.changing.lock());
        let mut new = Reservations::clone(&self.reservations());
        new.lose(controller);
        self.save(&new)?;
        let mut ports = held(self.ports.lock());
        for nexus in ports.nexuses.values() {
            nexus.set_access(new.access(&nexus.port));
            if nexus.port.controller == controller {
                nexus.abort();
            }
        }
        self.backend.lose(|port| port.controller == controller);
        ports.reservations = Arc::new(new);
        Ok(())
    }

    /// Returns once no change of reservations that has begun is still under way.
    pub fn settle_reservations(&self) {
        drop(held(self.changing.lock()));
    }

    /// Aborts every initiator's commands, and tells them. Reservations stand.
    pub async fn reset(&self) {
        for nexus in self.nexuses() {
            nexus.abort();
            nexus.raise_attention(Sense::WAS_RESET);
        }
        self.backend.drain(|_| true).await;
    }

    pub fn faults(&self) -> Faults {
        held(self.faults.lock()).clone()
    }

    pub fn faults_version(&self) -> u64 {
        self.faults_version.load(SeqCst)
    }

    pub fn set_faults(&self, faults: Faults) {
        *held(self.faults.lock()) = faults;
        self.faults_version.fetch_add(1, SeqCst);
    }

    /// Dice for the next connection.
    pub fn dice(&self) -> Dice {
        Dice::new(self.next_seed.fetch_add(0x9e37_79b9_7f4a_7c15, SeqCst))
    }

    /// Holds every command for this long from now, in place of any earlier stall. Each initiator is let go
    /// earlier by a share of `spread` that its name decides.
    pub fn stall(&self, duration: Duration, spread: Duration) {
        let until = if duration.is_zero() { Instant::ZERO } else { allmend_env::now() + duration };
        self.stall_spread_ns.store(spread.as_nanos() as u64, SeqCst);
        self.stalled_until_ns.store(until.as_nanos(), SeqCst);
    }

    /// Queues a command for a disk that begins `commands_per_s`, and says how long it has to wait.
    pub fn take_turn(&self, commands_per_s: u32) -> Duration {
        let Some(length) = Duration::from_secs(1).checked_div(commands_per_s) else { return Duration::ZERO };
        let (mut next, now) = (held(self.next_turn.lock()), allmend_env::now());
        let wait = next.saturating_duration_since(now);
        *next = now + wait + length;
        wait
    }

    pub fn is_stalled(&self, faults: &Faults, port: &Port) -> bool {
        let until_ns = self.stalled_until_ns.load(SeqCst);
        let sooner_ns = || FxBuildHasher.hash_one(&port.name) % (self.stall_spread_ns.load(SeqCst) + 1);
        (until_ns > 0 && allmend_env::now().as_nanos() + sooner_ns() < until_ns)
            || (faults.stall_every_ms > 0 && faults.stalls_at(self.started.elapsed()))
    }

    pub fn report(&self) -> Report {
        let volatile_sectors = self.medium.cached_sectors();
        let ports = held(self.ports.lock());
        let is_registered = |nexus: &Nexus| ports.reservations.keys.contains_key(&nexus.port);
        let initiators: Vec<_> =
            ports.nexuses.values().map(|nexus| nexus.report(is_registered(nexus))).collect();
        let mut total = ports.forgotten.clone();
        initiators.iter().for_each(|initiator| total += &initiator.counters);
        Report {
            capacity_bytes: self.medium.store.capacity_bytes(),
            volatile_sectors,
            controllers: self.controllers.iter().map(Controller::state).collect(),
            protocol_errors: self.protocol_errors.load(SeqCst),
            total,
            initiators,
        }
    }
}

#[cfg(test)]
mod tests {
    use std::sync::mpsc::{self, RecvTimeoutError};

    use allmend_iscsi::ReservationKind;

    use super::*;
    use crate::store::MemoryStore;

    /// Runs `cut_off` on another thread while the victim is in the middle of landing a write.
    fn waits_for_a_landing_write(cut_off: impl FnOnce(&dyn Fn(u8, u64, u64), &Nexus) + Send) {
        let target =
            Target::new(Arc::new(MemoryStore::new(1 << 20, 0)), &[], None, Faults::default(), 0).unwrap();
        let [fencer, victim] =
            [1, 2].map(|isid| target.nexus(Port { name: "node".into(), isid, controller: 0 }));
        let send = |by: &Nexus, action, own_key, other_key| {
            let kind = Some(ReservationKind::WriteExclusiveAllRegistrants);
            let change = Change { action, kind, own_key, other_key, aptpl: true };
            target.change_reservations(by, by.ticket(0), &change).unwrap();
        };
        send(&fencer, action::REGISTER, 0, 1);
        send(&fencer, action::RESERVE, 1, 0);
        send(&victim, action::REGISTER, 0, 2);
        let (ticket, (returned, has_returned)) = (victim.ticket(0), mpsc::channel());
        std::thread::scope(|scope| {
            let write = || {
                scope.spawn(|| {
                    cut_off(&|action, own_key, other_key| send(&fencer, action, own_key, other_key), &victim);
                    returned.send(()).unwrap();
                });
                while victim.check(ticket, Access::Write).is_ok() {
                    std::thread::yield_now();
                }
                Ok(has_returned.recv_timeout(Duration::from_millis(200)))
            };
            assert_eq!(victim.land(ticket, write), Ok(Err(RecvTimeoutError::Timeout)));
        });
        assert_eq!(victim.land(ticket, || Ok(())), Err(Failure::Aborted));
    }

    #[test]
    fn a_preemption_waits_for_a_write_that_is_landing() {
        waits_for_a_landing_write(|fencer, _| fencer(action::PREEMPT_AND_ABORT, 1, 2));
    }

    #[test]
    fn a_new_login_waits_for_a_write_that_is_landing() {
        waits_for_a_landing_write(|_, victim| drop(victim.begin_session(([127, 0, 0, 1], 1).into())));
    }
}
