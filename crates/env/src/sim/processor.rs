//! Slow processors, which several hosts may share. Without one, a host's computing takes no time.
//!
//! Each poll of a task keeps the processor for a fixed time. Its hosts take turns in slices, as processes do, and each
//! runs its tasks in the order in which they became ready. So work that a host is given delays its heartbeats.

use std::collections::VecDeque;
use std::time::Duration;

use super::executor::TaskId;
use super::host::Host;
use super::world::{Event, World, with};
use crate::time::nanos;

/// For how long a host may keep the processor while others wait.
const SLICE_NS: u64 = 3_000_000;

/// A simulated processor.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Processor(usize);

#[derive(Default)]
pub(super) struct RunQueue {
    step_ns: u64,
    /// The hosts that have tasks waiting, and those tasks. The first has the processor.
    hosts: VecDeque<(Host, VecDeque<TaskId>)>,
    slice_used_ns: u64,
    /// Whether its next turn is scheduled.
    is_busy: bool,
}

impl Processor {
    /// Adds a processor that takes `step` for each poll of a task.
    pub fn new(step: Duration) -> Self {
        with(|world| {
            world.processors.push(RunQueue { step_ns: nanos(step), ..RunQueue::default() });
            Self(world.processors.len() - 1)
        })
    }

    /// Changes that time.
    pub fn set_step(self, step: Duration) {
        with(|world| world.processors[self.0].step_ns = nanos(step));
    }

    /// Has `host` run here from now on.
    pub fn carry(self, host: Host) {
        with(|world| world.machine(host).processor = Some(self));
    }
}

impl World {
    /// Has a ready `task` of `host` wait for `processor`.
    pub(super) fn await_processor(&mut self, processor: Processor, host: Host, task: TaskId) {
        let queue = &mut self.processors[processor.0];
        match queue.hosts.iter_mut().find(|(waiting, _)| *waiting == host) {
            Some((_, tasks)) => tasks.push_back(task),
            None => queue.hosts.push_back((host, [task].into())),
        }
        if !std::mem::replace(&mut queue.is_busy, true) {
            self.schedule(self.now + 1, Event::Turn(processor));
        }
    }

    /// The task that `processor` runs now, if any is waiting.
    pub(super) fn take_turn(&mut self, processor: Processor) -> Option<TaskId> {
        let queue = &mut self.processors[processor.0];
        if (queue.slice_used_ns >= SLICE_NS || queue.hosts.front().is_some_and(|(_, tasks)| tasks.is_empty()))
            && let Some(last) = queue.hosts.pop_front()
        {
            queue.hosts.extend(Some(last).filter(|(_, tasks)| !tasks.is_empty()));
            queue.slice_used_ns = 0;
        }
        let task = queue.hosts.front_mut().and_then(|(_, tasks)| tasks.pop_front());
        queue.is_busy = task.is_some();
        if queue.is_busy {
            queue.slice_used_ns += queue.step_ns;
            let next = self.now + queue.step_ns.max(1);
            self.schedule(next, Event::Turn(processor));
        }
        task
    }
}
