//! Runs ready tasks in a seeded order, and moves time on when none is ready.

use std::cell::{Cell, RefCell};
use std::pin::{Pin, pin};
use std::rc::Rc;
use std::sync::Arc;
use std::task::{Context, Poll, Wake, Waker};
use std::time::Duration;

use super::host::Host;
use super::world::{Event, EventKey, Run, World, with};
use crate::Task;

/// So many polls with no time passing can only be a loop.
const STEPS_AT_ONE_INSTANT_MAX: u64 = 20_000_000;
/// The longest that one turn of an event loop takes. It is not zero, so that a loop that yields sees time pass.
const TURN_MAX_NS: u64 = 4_000;

pub(super) type BoxedFuture = Pin<Box<dyn Future<Output = ()>>>;

thread_local! {
    /// The tasks that were woken. They are kept outside the world, because wakers are called while that is
    /// borrowed.
    static WOKEN: RefCell<Vec<TaskId>> = const { RefCell::new(Vec::new()) };
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct TaskId {
    serial: u64,
    index: usize,
}

struct TaskWaker(TaskId, Run);

impl Wake for TaskWaker {
    fn wake(self: Arc<Self>) {
        self.wake_by_ref();
    }

    fn wake_by_ref(self: &Arc<Self>) {
        if self.1.is_current() {
            WOKEN.with_borrow_mut(|woken| woken.push(self.0));
        }
    }
}

struct Entry {
    id: TaskId,
    host: Host,
    /// Absent while it is being polled, and for the future given to `block_on`.
    body: Option<(BoxedFuture, Waker)>,
    queued: bool,
    /// Set when its host's processor has come round to it.
    has_processor: bool,
    aborted: bool,
}

#[derive(Default)]
pub(super) struct Tasks {
    entries: Vec<Option<Entry>>,
    vacant: Vec<usize>,
    ready: Vec<TaskId>,
    /// Ready, but on a paused host.
    parked: Vec<TaskId>,
    steps_when_time_moved: u64,
}

impl Tasks {
    fn get(&mut self, id: TaskId) -> Option<&mut Entry> {
        self.entries.get_mut(id.index)?.as_mut().filter(|entry| entry.id == id)
    }

    fn remove(&mut self, id: TaskId) -> Option<BoxedFuture> {
        self.get(id)?;
        self.vacant.push(id.index);
        Some(self.entries[id.index].take()?.body?.0)
    }

    /// Ends a host's tasks. The caller drops them, outside the world.
    pub(super) fn remove_all_on(&mut self, host: Host) -> Vec<BoxedFuture> {
        let on_host = self.entries.iter().flatten().filter(|entry| entry.host == host);
        let ids: Vec<_> = on_host.map(|entry| entry.id).collect();
        ids.into_iter().filter_map(|id| self.remove(id)).collect()
    }

    /// Makes every parked task ready. Those whose hosts are still paused will be parked again.
    pub(super) fn unpark(&mut self) {
        self.ready.append(&mut self.parked);
    }

    fn queue_woken(&mut self) {
        WOKEN.with_borrow_mut(|woken| {
            // Some of tokio's channels wake their waiters in an order drawn from outside our seed.
            woken.sort_unstable();
            for id in woken.drain(..) {
                if self.get(id).is_some_and(|entry| !std::mem::replace(&mut entry.queued, true)) {
                    self.ready.push(id);
                }
            }
        });
    }
}

/// A task that has been chosen to run next.
struct Turn {
    id: TaskId,
    body: Option<(BoxedFuture, Waker)>,
    aborted: bool,
}

impl World {
    fn add_task(&mut self, host: Host) -> (TaskId, Waker) {
        let serial = self.next_serial();
        let tasks = &mut self.tasks;
        let index = tasks.vacant.pop().unwrap_or_else(|| {
            tasks.entries.push(None);
            tasks.entries.len() - 1
        });
        let id = TaskId { serial, index };
        tasks.entries[index] =
            Some(Entry { id, host, body: None, queued: true, has_processor: false, aborted: false });
        tasks.ready.push(id);
        (id, Arc::new(TaskWaker(id, Run::current())).into())
    }

    /// Picks a ready task at random, first moving time on if there is none.
    fn next_turn(&mut self) -> Turn {
        loop {
            self.tasks.queue_woken();
            let Some(last) = self.tasks.ready.len().checked_sub(1) else {
                self.advance();
                continue;
            };
            let id = self.tasks.ready.swap_remove(self.random.up_to(last as u64) as usize);
            let Some(entry) = self.tasks.get(id) else { continue };
            if self.machines[entry.host.index()].paused {
                self.tasks.parked.push(id);
                continue;
            }
            if let Some(processor) = self.machines[entry.host.index()].processor
                && !std::mem::take(&mut entry.has_processor)
            {
                let host = entry.host;
                self.await_processor(processor, host, id);
                continue;
            }
            entry.queued = false;
            self.current = entry.host;
            let turn = Turn { id, body: entry.body.take(), aborted: entry.aborted };
            self.steps += 1;
            self.record(self.now ^ id.serial.rotate_left(40));
            let spun = self.steps - self.tasks.steps_when_time_moved;
            assert!(spun < STEPS_AT_ONE_INSTANT_MAX, "livelock: tasks wake each other and no time passes");
            return turn;
        }
    }

    /// Moves to the next instant at which something happens, and makes all of it happen.
    fn advance(&mut self) {
        let Some((&(at, _), _)) = self.events.first_key_value() else {
            panic!("deadlock: every task waits, and no timer or packet is on its way");
        };
        assert!(at <= self.time_limit, "hang: the simulation has reached its time limit");
        self.now = at;
        self.tasks.steps_when_time_moved = self.steps;
        while let Some(event) = self.events.first_entry().filter(|event| event.key().0 == at) {
            match event.remove() {
                Event::Wake(waker) => waker.wake(),
                Event::Deliver(end) => self.deliver(end),
                Event::Turn(processor) => {
                    if let Some(entry) = self.take_turn(processor).and_then(|id| self.tasks.get(id)) {
                        entry.has_processor = true;
                        let id = entry.id;
                        self.tasks.ready.push(id);
                    }
                }
            }
        }
    }
}

/// Runs every task until `main` is done.
pub(super) fn run<F: Future>(main: F) -> F::Output {
    let (mut main, mut output) = (pin!(main), None);
    run_until(&mut |context| main.as_mut().poll(context).map(|done| output = Some(done)));
    output.expect("main is done")
}

fn run_until(main: &mut dyn FnMut(&mut Context) -> Poll<()>) {
    let (main_id, main_waker) = with(|world| world.add_task(Host::MAIN));
    loop {
        let Turn { id, body, aborted } = with(World::next_turn);
        let Some((mut future, waker)) = body else {
            if id == main_id && main(&mut Context::from_waker(&main_waker)).is_ready() {
                with(|world| world.tasks.remove(id));
                return;
            }
            continue;
        };
        if aborted || future.as_mut().poll(&mut Context::from_waker(&waker)).is_ready() {
            with(|world| world.tasks.remove(id));
            continue;
        }
        let mut body = Some((future, waker));
        with(|world| world.tasks.get(id).map(|entry| entry.body = body.take()));
        if body.is_some() {
            // The task has killed its own host.
            Host::current().bury(body);
        }
    }
}

/// The simulated side of a [`Task`].
pub(crate) struct Join<T> {
    id: Option<TaskId>,
    run: Run,
    outcome: Rc<Outcome<T>>,
}

struct Outcome<T> {
    output: Cell<Option<T>>,
    joiner: Cell<Option<Waker>>,
}

impl<T> Join<T> {
    pub(crate) fn abort(&self) {
        self.run.with(|world| {
            let entry = world.tasks.get(self.id?)?;
            entry.aborted = true;
            WOKEN.with_borrow_mut(|woken| woken.push(entry.id));
            Some(())
        });
    }

    pub(crate) fn is_finished(&self) -> bool {
        self.run.with(|world| world.tasks.get(self.id?).map(drop)).flatten().is_none()
    }

    pub(crate) fn poll(&self, context: &mut Context<'_>) -> Poll<T> {
        self.outcome.joiner.set(Some(context.waker().clone()));
        self.outcome.output.take().map_or(Poll::Pending, Poll::Ready)
    }
}

pub(crate) fn spawn_here<T: 'static>(future: Pin<Box<dyn Future<Output = T>>>) -> Task<T> {
    spawn_on(Host::current(), future)
}

pub(super) fn spawn_on<T: 'static>(host: Host, future: Pin<Box<dyn Future<Output = T>>>) -> Task<T> {
    let outcome = Rc::new(Outcome { output: Cell::new(None), joiner: Cell::new(None) });
    let shared = outcome.clone();
    let mut body: Option<BoxedFuture> = Some(Box::pin(async move {
        shared.output.set(Some(future.await));
        if let Some(joiner) = shared.joiner.take() {
            joiner.wake();
        }
    }));
    let id = with(|world| {
        // The destructors of a dead process run here, though they would not in life. They start nothing.
        if !world.machine(host).running {
            return None;
        }
        let (id, waker) = world.add_task(host);
        world.tasks.get(id)?.body = Some((body.take()?, waker));
        Some(id)
    });
    Task::simulated(Join { id, run: Run::current(), outcome })
}

/// Waits for a moment of true time.
pub(crate) struct Timer {
    due: u64,
    event: Option<EventKey>,
    run: Run,
}

impl Timer {
    pub(super) fn after_nanos(delay: impl FnOnce(&mut World) -> u64) -> Self {
        let due = with(|world| delay(world).saturating_add(world.now));
        Self { due, event: None, run: Run::current() }
    }

    /// Fires when the current host's clock has moved on by `duration`.
    pub(crate) fn after_local(duration: Duration) -> Self {
        Self::after_nanos(|world| world.host().clock.true_nanos(crate::time::nanos(duration)).max(1))
    }

    pub(crate) fn after_a_turn() -> Self {
        Self::after_nanos(|world| 1 + world.random.up_to(TURN_MAX_NS))
    }
}

impl Future for Timer {
    type Output = ();

    fn poll(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<()> {
        with(|world| {
            if world.now >= self.due {
                self.event = None;
                return Poll::Ready(());
            }
            match self.event.and_then(|key| world.events.get_mut(&key)) {
                Some(Event::Wake(waker)) => waker.clone_from(context.waker()),
                _ => self.event = Some(world.schedule(self.due, Event::Wake(context.waker().clone()))),
            }
            Poll::Pending
        })
    }
}

impl Drop for Timer {
    fn drop(&mut self) {
        if let Some(key) = self.event {
            self.run.with(|world| world.events.remove(&key));
        }
    }
}
