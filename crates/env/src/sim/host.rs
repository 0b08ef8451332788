//! Simulated machines, each running one process at a time, and what can befall them.

use std::net::IpAddr;
use std::rc::Rc;
use std::time::Duration;

use super::executor::{Timer, spawn_on};
use super::processor::Processor;
use super::world::with;
use crate::time::nanos;
use crate::{Instant, Task};

/// What every clock reads when the simulation begins.
const UPTIME_AT_START: Instant = Instant::from_nanos(1000 * 1_000_000_000);
const MILLION: i128 = 1_000_000;

/// A clock that runs at a steady rate since it was last set.
#[derive(Clone)]
pub(super) struct Clock {
    set_at: u64,
    set_to: Instant,
    drift_ppm: i64,
}

impl Clock {
    fn rate_ppm(&self) -> i128 {
        MILLION + i128::from(self.drift_ppm)
    }

    pub(super) fn reading_at(&self, true_time: u64) -> Instant {
        let passed = i128::from(true_time - self.set_at) * self.rate_ppm() / MILLION;
        self.set_to + Duration::from_nanos(passed as u64)
    }

    /// How long this clock takes to count `local_nanos`.
    pub(super) fn true_nanos(&self, local_nanos: u64) -> u64 {
        u64::try_from(i128::from(local_nanos) * MILLION / self.rate_ppm()).unwrap_or(u64::MAX)
    }
}

pub(super) struct Machine {
    pub(super) name: Rc<str>,
    pub(super) ip: IpAddr,
    pub(super) clock: Clock,
    pub(super) wall_offset_ns: i64,
    pub(super) powered: bool,
    pub(super) running: bool,
    pub(super) paused: bool,
    pub(super) processor: Option<Processor>,
    exit_hooks: Vec<Box<dyn FnOnce()>>,
}

impl Machine {
    pub(super) fn new(name: &str, ip: IpAddr) -> Self {
        Self {
            name: name.into(),
            ip,
            clock: Clock { set_at: 0, set_to: UPTIME_AT_START, drift_ppm: 0 },
            wall_offset_ns: 0,
            powered: true,
            running: true,
            paused: false,
            processor: None,
            exit_hooks: Vec::new(),
        }
    }
}

/// A simulated machine. Its clock agrees with all others until it is told to drift or jump.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Host(u32);

impl Host {
    pub(super) const MAIN: Self = Self(0);

    /// Adds a machine.
    pub fn new(name: impl AsRef<str>, ip: IpAddr) -> Self {
        let machine = Machine::new(name.as_ref(), ip);
        with(|world| {
            world.machines.push(machine);
            Self(world.machines.len() as u32 - 1)
        })
    }

    /// The machine that the caller runs on.
    pub fn current() -> Self {
        with(|world| world.current)
    }

    pub(super) fn at(index: usize) -> Self {
        Self(index as u32)
    }

    pub(super) fn index(self) -> usize {
        self.0 as usize
    }

    /// Its name.
    pub fn name(self) -> String {
        with(|world| world.machine(self).name.to_string())
    }

    /// Its address.
    pub fn ip(self) -> IpAddr {
        with(|world| world.machine(self).ip)
    }

    /// False from when it is killed or powered off until the next [`spawn`](Self::spawn).
    pub fn is_running(self) -> bool {
        with(|world| world.machine(self).running)
    }

    /// Whether it is paused.
    pub fn is_paused(self) -> bool {
        with(|world| world.machine(self).paused)
    }

    /// Starts a task here, first booting the machine and starting a new process if need be.
    /// If the process dies first, awaiting the task never returns.
    pub fn spawn<T: 'static>(self, future: impl Future<Output = T> + 'static) -> Task<T> {
        with(|world| {
            let machine = world.machine(self);
            machine.running = true;
            if !std::mem::replace(&mut machine.powered, true) {
                world.retransmit();
            }
        });
        spawn_on(self, Box::pin(future))
    }

    /// Calls `code` as if on this machine: with its clock, and spawning into its process.
    pub fn enter<T>(self, code: impl FnOnce() -> T) -> T {
        let caller = with(|world| std::mem::replace(&mut world.current, self));
        let output = code();
        with(|world| world.current = caller);
        output
    }

    /// `kill -9`: every task ends where it is, connections are reset and ports refuse.
    /// What the process had sent may still arrive, late or in part.
    pub fn kill(self) {
        self.end_process(true);
    }

    /// Like [`kill`](Self::kill), but nobody is told: the machine is silent until it boots again.
    pub fn power_off(self) {
        self.end_process(false);
    }

    fn end_process(self, powered: bool) {
        let (tasks, exit_hooks) = with(|world| {
            let machine = world.machine(self);
            (machine.running, machine.paused) = (false, false);
            machine.powered &= powered;
            let exit_hooks = std::mem::take(&mut machine.exit_hooks);
            // Sockets go first, so that no destructor gets a last word out.
            world.abandon_sockets(self);
            (world.tasks.remove_all_on(self), exit_hooks)
        });
        self.bury(tasks);
        self.enter(|| exit_hooks.into_iter().for_each(|hook| hook()));
    }

    /// Drops what a dead process left, without letting its destructors start tasks in a successor.
    pub(super) fn bury<T>(self, remains: T) {
        let running = with(|world| std::mem::replace(&mut world.machine(self).running, false));
        self.enter(|| drop(remains));
        with(|world| world.machine(self).running = running);
    }

    /// SIGSTOP: no task runs, but the clock does, and the kernel still accepts connections and bytes.
    pub fn pause(self) {
        with(|world| world.machine(self).paused = true);
    }

    /// SIGCONT.
    pub fn resume(self) {
        with(|world| {
            world.machine(self).paused = false;
            world.tasks.unpark();
        });
    }

    /// From now on its clock gains so many parts in a million, or loses them if negative.
    pub fn set_clock_drift(self, ppm: i64) {
        assert!(i128::from(ppm.abs()) < MILLION, "a clock must run forwards");
        self.reset_clock(Duration::ZERO, Some(ppm));
    }

    /// Moves its clock forward, as if it had booted that much earlier. Do this before it runs anything.
    pub fn add_uptime(self, uptime: Duration) {
        self.reset_clock(uptime, None);
    }

    /// Gives it the clock of `other`, as if the two were one machine. Do this before it runs anything.
    pub fn copy_clock(self, other: Self) {
        with(|world| world.machine(self).clock = world.machine(other).clock.clone());
    }

    fn reset_clock(self, jump: Duration, drift_ppm: Option<i64>) {
        with(|world| {
            let set_at = world.now;
            let clock = &mut world.machine(self).clock;
            let drift_ppm = drift_ppm.unwrap_or(clock.drift_ppm);
            *clock = Clock { set_at, set_to: clock.reading_at(set_at) + jump, drift_ppm };
        });
    }

    /// Steps its time of day, forwards or backwards.
    pub fn step_wall_clock(self, seconds: i64) {
        with(|world| world.machine(self).wall_offset_ns += seconds * 1_000_000_000);
    }

    /// What its clock reads.
    pub fn now(self) -> Instant {
        self.enter(crate::now)
    }
}

pub(crate) fn at_exit(hook: Box<dyn FnOnce()>) {
    with(|world| world.machine(world.current).exit_hooks.push(hook));
}

/// Ends every process, so that the simulation's memory is freed.
pub(super) fn end_all() {
    let (hook, hosts) = with(|world| (world.failpoint_hook.take(), world.machines.len() as u32));
    drop(hook);
    (0..hosts).rev().for_each(|index| Host(index).power_off());
}

/// What befalls a host at a failpoint.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Fault {
    /// [`Host::kill`].
    Kill,
    /// [`Host::power_off`].
    PowerOff,
    /// [`Host::pause`], until somebody resumes it.
    Pause,
    /// The whole host pauses for this long.
    PauseFor(Duration),
    /// Only the task that got there waits.
    Delay(Duration),
}

pub(super) type FailpointHook = Rc<dyn Fn(Host, &'static str) -> Option<Fault>>;

/// Has `hook` asked at every failpoint that any host passes. It replaces the last hook.
pub fn on_failpoint(hook: impl Fn(Host, &'static str) -> Option<Fault> + 'static) {
    drop(with(|world| world.failpoint_hook.replace(Rc::new(hook))));
}

pub(crate) async fn failpoint(name: &'static str) {
    let (host, Some(hook)) = with(|world| (world.current, world.failpoint_hook.clone())) else { return };
    if let Some(fault) = hook(host, name) {
        tracing::info!("failpoint {name}: {fault:?}");
        match fault {
            Fault::Kill => host.kill(),
            Fault::PowerOff => host.power_off(),
            Fault::Pause => host.pause(),
            Fault::PauseFor(duration) => {
                host.pause();
                Host::MAIN.spawn(async move {
                    crate::sleep(duration).await;
                    host.resume();
                });
            }
            Fault::Delay(duration) => Timer::after_nanos(|_| nanos(duration)).await,
        }
    }
    if host.is_paused() || !host.is_running() {
        // A dead task is never polled again, and a paused one not until it is resumed.
        Timer::after_a_turn().await;
    }
}
