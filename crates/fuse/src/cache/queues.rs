//! The order in which a node that is behind starts its requests, so that an operation costs it no more than at other times.
//!
//! The kernel's one queue is fair to every request. But once that is longer than a gate lasts, each thread finds every gate on
//! its path closed, and asks by itself. So the longer the queue, the more each call adds to it. A node that is behind therefore
//! keeps the kernel's queue empty, and has two of its own:
//!
//! 1. **A request that may not wait is started as it is read.** Those that open gates are among them.
//! 2. **The rest of a thread's *slice* comes next,** so that it makes several calls before its gates close again.
//! 3. **A new slice begins when there is nothing else to do,** for the thread that has waited longest.
//! 4. **Neither queue starves.** Each is passed over only so often in a row.
//!
//! Only a request whose sender sleeps until the reply may wait, and it overtakes nothing that may not. So the order is one
//! that the kernel could have made too, if that sender had been slow to run.

use std::cell::RefCell;
use std::collections::VecDeque;

use rustc_hash::FxHashMap;

/// The node is behind once it has read so many requests without finding the kernel's queue empty.
const BEHIND_AFTER: u32 = 32;

/// How many of a thread's requests that could end a slice go by before one does. An `open` with its `stat` has two to four.
static SLICE: std::sync::LazyLock<u32> = std::sync::LazyLock::new(|| knob("SLICE", 16));
static FREE: std::sync::LazyLock<u32> = std::sync::LazyLock::new(|| knob("FREE", 0));
static OFF: std::sync::LazyLock<u32> = std::sync::LazyLock::new(|| knob("OFF", 0));
static SHARE: std::sync::LazyLock<[u32; 2]> = std::sync::LazyLock::new(|| [knob("S1", 8), knob("S2", 128)]);
pub fn knob(name: &str, default: u32) -> u32 {
    std::env::var(name).map_or(default, |it| it.parse().unwrap())
}

/// So many threads' slices are remembered. Most are of threads that have ended by then.
const SLICES_MAX: usize = 8 << 10;

/// How long a request may wait for others that have come after it.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Patience {
    None,
    /// Its sender may have a directory locked, so it does not wait for a new slice.
    Little,
    Much,
}

pub struct Queues<T>(RefCell<State<T>>);

struct State<T> {
    /// Those of rules 2 and 3.
    queues: [Queue<T>; 2],
    /// What is left of each thread's slice.
    slices: FxHashMap<u32, u32>,
    read_in_a_row: u32,
    /// How many requests have ever waited.
    count: u64,
}

struct Queue<T> {
    waiting: VecDeque<Waiting<T>>,
    passed_over: u32,
}

struct Waiting<T> {
    number: u64,
    thread: u32,
    request: T,
}

impl<T> Default for Queues<T> {
    fn default() -> Self {
        let queues = [(); 2].map(|()| Queue { waiting: VecDeque::new(), passed_over: 0 });
        Self(RefCell::new(State { queues, slices: FxHashMap::default(), read_in_a_row: 0, count: 0 }))
    }
}

impl<T> Queues<T> {
    /// Takes a `request` of `thread` that has just been read. It is given back if it is to be started at once.
    pub fn add(&self, thread: u32, request: T, patience: impl FnOnce(&T) -> Patience) -> Option<T> {
        let state = &mut *self.0.borrow_mut();
        state.read_in_a_row = state.read_in_a_row.saturating_add(1);
        if state.read_in_a_row <= BEHIND_AFTER || *OFF == 1 {
            return Some(request);
        }
        let queue = match patience(&request) {
            Patience::None => {
                state.pass_over(0);
                return Some(request);
            }
            Patience::Much if !state.spend_slice(thread) && *OFF != 2 => 1,
            _ => 0,
        };
        state.count += 1;
        state.queues[queue].waiting.push_back(Waiting { number: state.count, thread, request });
        None
    }

    /// The request to start, now that the kernel has none.
    pub fn take_next(&self) -> Option<T> {
        let state = &mut *self.0.borrow_mut();
        let next = state.overdue().or_else(|| state.queues.iter().position(|it| !it.waiting.is_empty()));
        if next.is_none() && std::mem::take(&mut state.read_in_a_row) > BEHIND_AFTER {
            state.slices = FxHashMap::default();
        }
        state.take(next?, 0)
    }

    /// Rule 4.
    pub fn take_overdue(&self) -> Option<T> {
        let state = &mut *self.0.borrow_mut();
        state.take(state.overdue()?, 0)
    }

    /// Takes a request out of its turn.
    pub fn take_if(&self, is_it: impl Fn(&T) -> bool) -> Option<T> {
        let state = &mut *self.0.borrow_mut();
        let place = |queue: &Queue<T>| queue.waiting.iter().position(|it| is_it(&it.request));
        let (queue, place) = state.queues.iter().enumerate().find_map(|(index, it)| Some((index, place(it)?)))?;
        state.take(queue, place)
    }

    pub fn len(&self) -> usize {
        self.0.borrow().queues.iter().map(|queue| queue.waiting.len()).sum()
    }

    /// How many requests have ever waited. It serves as a mark for [`Queues::has_any_up_to`].
    pub fn count(&self) -> u64 {
        self.0.borrow().count
    }

    pub fn has_any_up_to(&self, count: u64) -> bool {
        self.0.borrow().queues.iter().any(|queue| queue.waiting.front().is_some_and(|it| it.number <= count))
    }
}

impl<T> State<T> {
    /// False if nothing is left of it.
    fn spend_slice(&mut self, thread: u32) -> bool {
        if *FREE == 1 {
            self.slices.entry(thread).or_insert(*SLICE);
        }
        let left = self.slices.get_mut(&thread).filter(|left| **left > 0);
        left.map(|left| *left -= 1).is_some()
    }

    /// Notes that a request is started ahead of the queues from `first` on.
    fn pass_over(&mut self, first: usize) {
        for queue in self.queues[first..].iter_mut().filter(|queue| !queue.waiting.is_empty()) {
            queue.passed_over += 1;
        }
    }

    fn overdue(&self) -> Option<usize> {
        self.queues.iter().zip(*SHARE).rposition(|(queue, most)| queue.passed_over >= most)
    }

    fn take(&mut self, queue: usize, place: usize) -> Option<T> {
        let Waiting { thread, request, .. } = self.queues[queue].waiting.remove(place)?;
        self.queues[queue].passed_over = 0;
        self.pass_over(queue + 1);
        if queue == 1 {
            if self.slices.len() >= SLICES_MAX {
                self.slices.clear();
            }
            self.slices.insert(thread, *SLICE);
        }
        Some(request)
    }
}
