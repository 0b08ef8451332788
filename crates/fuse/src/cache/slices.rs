//! The order in which a node that is behind starts its requests, so that an operation costs it no more than at other times.
//!
//! The kernel's queue is fair to every request. But once it is longer than a gate lasts, each thread finds every gate on its
//! path closed, and asks by itself. So the longer the queue, the more each call adds to it. A node that is behind therefore
//! keeps the kernel's queue short, and serves a few threads at a time:
//!
//! 1. **A thread is served in *slices* of some requests,** each started as it is read. Between two it waits in a queue here.
//! 2. **A slice begins when the kernel has no request,** for the thread that has waited longest.
//! 3. **One also begins after a number of requests,** so that those which never wait cannot starve the others.
//!
//! Only a request whose sender sleeps until the reply may wait, and it overtakes nothing. So the order is one that the kernel
//! could have made too, if that sender had been slow to run.

use std::cell::RefCell;
use std::collections::VecDeque;

use rustc_hash::FxHashMap;

/// The node is behind once it has read so many requests without finding the kernel's queue empty.
const BEHIND_AFTER: u32 = 32;

static SLICE: std::sync::LazyLock<u32> = std::sync::LazyLock::new(|| knob("SLICE", 32));
static MS: std::sync::LazyLock<u32> = std::sync::LazyLock::new(|| knob("MS", 50));
static OFF: std::sync::LazyLock<u32> = std::sync::LazyLock::new(|| knob("OFF", 0));
static SHARE: std::sync::LazyLock<u32> = std::sync::LazyLock::new(|| knob("SHARE", 256));
pub fn knob(name: &str, default: u32) -> u32 {
    std::env::var(name).map_or(default, |it| it.parse().unwrap())
}

/// So many slices are remembered. Nearly all are of threads that have ended or fallen idle by then.
const SLICES_MAX: usize = 8 << 10;

pub struct Slices<T>(RefCell<State<T>>);

struct State<T> {
    waiting: VecDeque<Waiting<T>>,
    /// What is left of each thread's slice.
    left: FxHashMap<u32, (u32, allmend_env::Instant)>,
    read_in_a_row: u32,
    passed_over: u32,
    /// How many requests have ever waited.
    count: u64,
}

struct Waiting<T> {
    number: u64,
    thread: u32,
    request: T,
}

impl<T> Default for Slices<T> {
    fn default() -> Self {
        let (waiting, left, read_in_a_row, passed_over, count) = Default::default();
        Self(RefCell::new(State { waiting, left, read_in_a_row, passed_over, count }))
    }
}

impl<T> Slices<T> {
    /// Takes a `request` of `thread` that has just been read. It is given back if it is to be started at once.
    pub fn add(&self, thread: u32, request: T, may_wait: impl FnOnce(&T) -> bool) -> Option<T> {
        let state = &mut *self.0.borrow_mut();
        state.read_in_a_row = state.read_in_a_row.saturating_add(1);
        thread_local!(static LAST: RefCell<FxHashMap<u32, allmend_env::Instant>> = RefCell::default());
        let gap = LAST.with_borrow_mut(|it| it.insert(thread, allmend_env::now())).map_or(99999, |it| it.elapsed().as_millis());
        allmend_env::trial::tally(if state.read_in_a_row <= BEHIND_AFTER { "gap-easy" } else if state.left.get(&thread).is_some_and(|it| it.0 > 0 && allmend_env::now() < it.1) { "gap-slice" } else { "gap-out" },
           match gap { 0..2 => "0", 2..10 => "2", 10..40 => "10", 40..200 => "40", _ => "200" });
        if state.read_in_a_row <= BEHIND_AFTER || *OFF == 1 || state.spend(thread) || !may_wait(&request) {
            state.passed_over += u32::from(!state.waiting.is_empty());
            return Some(request);
        }
        state.count += 1;
        state.waiting.push_back(Waiting { number: state.count, thread, request });
        None
    }

    /// Rule 2.
    pub fn take_next(&self) -> Option<T> {
        let state = &mut *self.0.borrow_mut();
        if state.waiting.is_empty() && std::mem::take(&mut state.read_in_a_row) > BEHIND_AFTER {
            state.left = FxHashMap::default();
        }
        state.begin(0)
    }

    /// Rule 3.
    pub fn take_overdue(&self) -> Option<T> {
        let state = &mut *self.0.borrow_mut();
        (state.passed_over >= *SHARE).then(|| {allmend_env::trial::tally("admit", "overdue"); state.begin(0)})?
    }

    /// Takes a request out of its turn.
    pub fn take_if(&self, is_it: impl Fn(&T) -> bool) -> Option<T> {
        let state = &mut *self.0.borrow_mut();
        state.begin(state.waiting.iter().position(|it| is_it(&it.request))?)
    }

    pub fn len(&self) -> usize {
        self.0.borrow().waiting.len()
    }

    /// How many requests have ever waited. It serves as a mark for [`Slices::has_any_up_to`].
    pub fn count(&self) -> u64 {
        self.0.borrow().count
    }

    pub fn has_any_up_to(&self, count: u64) -> bool {
        self.0.borrow().waiting.front().is_some_and(|first| first.number <= count)
    }
}

impl<T> State<T> {
    /// False if nothing is left of the slice of `thread`.
    fn spend(&mut self, thread: u32) -> bool {
        self.left.get_mut(&thread).filter(|left| left.0 > 0 && allmend_env::now() < left.1).map(|left| left.0 -= 1).is_some()
    }

    /// Begins a slice with the request at `place` in the queue.
    fn begin(&mut self, place: usize) -> Option<T> {
        let Waiting { thread, request, .. } = self.waiting.remove(place)?;
        if self.left.len() >= SLICES_MAX {
            self.left.clear();
        }
        self.left.insert(thread, (*SLICE, allmend_env::now() + std::time::Duration::from_millis(*MS as u64)));
        self.passed_over = 0;
        Some(request)
    }
}
