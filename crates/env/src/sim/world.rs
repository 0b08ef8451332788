//! All the state of one simulation, kept in a thread-local.
//!
//! The world is borrowed only for short steps that run none of the simulated code: no future is polled
//! or dropped inside [`with`].

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::task::Waker;
use std::time::{Duration, SystemTime};

use super::executor::Tasks;
use super::host::{FailpointHook, Host, Machine};
use super::network::{EndId, Wires};
use super::processor::{Processor, RunQueue};
use super::random::{Random, mix};
use crate::Instant;

const DEFAULT_TIME_LIMIT_NS: u64 = 3600 * 1_000_000_000;
/// The wall clocks start in January 2027.
const WALL_CLOCK_START: Duration = Duration::from_secs(1_800_000_000);

thread_local! {
    static WORLD: RefCell<Option<Box<World>>> = const { RefCell::new(None) };
    /// Rises when a simulation begins on this thread and when it ends, so it is odd while one runs.
    static RUN: Cell<u64> = const { Cell::new(0) };
}

/// Something that happens at a set time.
pub(super) enum Event {
    Wake(Waker),
    /// The oldest segment that this end has sent arrives.
    Deliver(EndId),
    /// This processor is free for its next task.
    Turn(Processor),
}

/// When an event is due, and a serial number that orders those due together.
pub(super) type EventKey = (u64, u64);

pub(crate) struct World {
    pub(super) seed: u64,
    /// True time, in nanoseconds.
    pub(super) now: u64,
    pub(super) time_limit: u64,
    pub(super) events: BTreeMap<EventKey, Event>,
    serial: u64,
    pub(super) tasks: Tasks,
    pub(super) machines: Vec<Machine>,
    pub(super) processors: Vec<RunQueue>,
    /// The host whose code is running.
    pub(super) current: Host,
    pub(super) wires: Wires,
    pub(super) failpoint_hook: Option<FailpointHook>,
    pub(super) trace: u64,
    pub(super) steps: u64,
    pub(crate) random: Random,
    pub(crate) reached: BTreeMap<&'static str, u64>,
    /// The bugs, which it knows by name, as it does failpoints and rare paths.
    pub(crate) planted: Vec<String>,
}

impl World {
    pub(super) fn new(seed: u64) -> Self {
        Self {
            seed,
            now: 0,
            time_limit: DEFAULT_TIME_LIMIT_NS,
            events: BTreeMap::new(),
            serial: 0,
            tasks: Tasks::default(),
            machines: vec![Machine::new("main", [10, 255, 255, 254].into())],
            processors: Vec::new(),
            current: Host::MAIN,
            wires: Wires::default(),
            failpoint_hook: None,
            trace: 0,
            steps: 0,
            random: Random::new(seed),
            reached: BTreeMap::new(),
            planted: Vec::new(),
        }
    }

    /// A number that this simulation has not used yet.
    pub(super) fn next_serial(&mut self) -> u64 {
        self.serial += 1;
        self.serial
    }

    pub(super) fn schedule(&mut self, at: u64, event: Event) -> EventKey {
        let key = (at, self.next_serial());
        self.events.insert(key, event);
        key
    }

    pub(super) fn record(&mut self, value: u64) {
        self.trace = mix(self.trace ^ value).wrapping_add(1);
    }

    pub(super) fn machine(&mut self, host: Host) -> &mut Machine {
        &mut self.machines[host.index()]
    }

    pub(super) fn host(&self) -> &Machine {
        &self.machines[self.current.index()]
    }

    pub(crate) fn local_now(&self) -> Instant {
        self.host().clock.reading_at(self.now)
    }

    pub(crate) fn local_wall_clock(&self) -> SystemTime {
        let nanos = self.local_now().as_nanos() + crate::time::nanos(WALL_CLOCK_START);
        SystemTime::UNIX_EPOCH + Duration::from_nanos(nanos.saturating_add_signed(self.host().wall_offset_ns))
    }
}

pub(super) fn install(world: World) {
    assert!(!is_running(), "this thread already runs a simulation; drop that one first");
    WORLD.set(Some(Box::new(world)));
    RUN.set(RUN.get() + 1);
}

pub(super) fn uninstall() {
    RUN.set(RUN.get() + 1);
    drop(WORLD.take());
}

pub(crate) fn is_running() -> bool {
    RUN.get() % 2 == 1
}

pub(crate) fn try_with<T>(step: impl FnOnce(&mut World) -> T) -> Option<T> {
    is_running().then(|| with(step))
}

pub(super) fn with<T>(step: impl FnOnce(&mut World) -> T) -> T {
    WORLD.with_borrow_mut(|world| step(world.as_mut().expect("this call needs a `Sim` on its thread")))
}

/// Ties a handle to its simulation, so that one that outlives it cannot disturb the next.
#[derive(Clone, Copy)]
pub(super) struct Run(u64);

impl Run {
    pub(super) fn current() -> Self {
        Self(RUN.get())
    }

    pub(super) fn is_current(self) -> bool {
        self.0 == RUN.get()
    }

    pub(super) fn with<T>(self, step: impl FnOnce(&mut World) -> T) -> Option<T> {
        self.is_current().then(|| with(step))
    }
}
