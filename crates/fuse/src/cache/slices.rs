//! The order in which a node that is behind starts its requests, so that an operation costs it no more than at other times.
//!
//! The kernel's queue is fair to every request. But once it is longer than a gate lasts, each thread finds every gate on its
//! path closed, and asks by itself. So the longer the queue, the more each call adds to it. A node that is behind therefore
//! keeps the kernel's queue short, and serves a few threads at a time:
//!
//! 1. **A thread is served in *slices*,** in which its requests are started as they are read. Between two it waits here.
//! 2. **A slice ends by a count or by the clock.** So if too many have begun, they slow each other down and end.
//! 3. **A slice begins when the kernel has no request,** for the thread that has waited longest. After a few the node pauses,
//!    since their threads may need its processor to make their next requests.
//! 4. **One also begins after many requests,** so that those which never wait cannot starve the others.
//!
//! Only a request whose sender sleeps until the reply may wait, and it overtakes nothing. So the order is one that the kernel
//! could have made too, if that sender had been slow to run. See `journal/decisions/slices.md`.

use std::cell::RefCell;
use std::collections::VecDeque;
use std::time::Duration;

use allmend_env::{Instant, now};
use rustc_hash::FxHashMap;

use super::attributes::MOMENT;

/// The node is behind once it has read so many requests without finding the kernel's queue empty.
const BEHIND_AFTER: u32 = 32;

/// Rule 2. That is enough for a few calls on a long path whose gates are all closed, and as long as the shortest gate lasts.
const SLICE_REQUESTS: u32 = 64;
const SLICE_TIME: Duration = MOMENT;

/// Rule 3. A request ends the pause.
const BEGUN_IN_A_ROW_MAX: u32 = 4;
const PAUSE: Duration = Duration::from_micros(100);

/// Rule 4. It must be several slices, or those would begin as fast as they end.
const PASSED_OVER_MAX: u32 = 8 * SLICE_REQUESTS;

/// What follows when the kernel has no request.
#[derive(Debug, PartialEq, Eq)]
pub enum Next<T> {
    /// This one's slice.
    Slice(T),
    /// A wait for the kernel's next request, of at most so long.
    Pause(Duration),
    /// The same without a limit.
    Idle,
}

pub struct Slices<T>(RefCell<State<T>>);

struct State<T> {
    waiting: VecDeque<Waiting<T>>,
    /// By thread.
    slices: FxHashMap<u32, Slice>,
    read_in_a_row: u32,
    begun_in_a_row: u32,
    passed_over: u32,
    /// How many requests have ever waited.
    count: u64,
}

struct Waiting<T> {
    number: u64,
    thread: u32,
    request: T,
}

struct Slice {
    requests_left: u32,
    end: Instant,
}

impl Slice {
    fn is_over(&self) -> bool {
        self.requests_left == 0 || self.end <= now()
    }
}

impl<T> Default for Slices<T> {
    fn default() -> Self {
        let (waiting, slices, read_in_a_row, begun_in_a_row, passed_over, count) = Default::default();
        Self(RefCell::new(State { waiting, slices, read_in_a_row, begun_in_a_row, passed_over, count }))
    }
}

impl<T> Slices<T> {
    /// Takes a `request` of `thread` that has just been read. It is given back if it is to be started at once.
    pub fn add(&self, thread: u32, request: T, may_wait: impl FnOnce(&T) -> bool) -> Option<T> {
        let state = &mut *self.0.borrow_mut();
        (state.read_in_a_row, state.begun_in_a_row) = (state.read_in_a_row.saturating_add(1), 0);
        if state.read_in_a_row <= BEHIND_AFTER || state.spend_slice(thread) || !may_wait(&request) {
            state.passed_over += u32::from(!state.waiting.is_empty());
            return Some(request);
        }
        state.count += 1;
        state.waiting.push_back(Waiting { number: state.count, thread, request });
        None
    }

    /// Rule 3.
    pub fn take_next(&self) -> Next<T> {
        let state = &mut *self.0.borrow_mut();
        if state.waiting.is_empty() {
            state.read_in_a_row = 0;
        } else if state.begun_in_a_row == BEGUN_IN_A_ROW_MAX {
            state.begun_in_a_row = 0;
            return Next::Pause(PAUSE);
        } else {
            state.begun_in_a_row += 1;
        }
        state.begin_slice(0).map_or(Next::Idle, Next::Slice)
    }

    /// Rule 4.
    pub fn take_overdue(&self) -> Option<T> {
        let state = &mut *self.0.borrow_mut();
        (state.passed_over >= PASSED_OVER_MAX).then(|| state.begin_slice(0))?
    }

    /// Takes a request out of its turn.
    pub fn take_if(&self, is_it: impl Fn(&T) -> bool) -> Option<T> {
        let state = &mut *self.0.borrow_mut();
        state.begin_slice(state.waiting.iter().position(|it| is_it(&it.request))?)
    }

    pub fn waiting(&self) -> usize {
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
    /// False if `thread` has none.
    fn spend_slice(&mut self, thread: u32) -> bool {
        self.slices.get_mut(&thread).filter(|it| !it.is_over()).map(|it| it.requests_left -= 1).is_some()
    }

    /// Begins one with the request at `place` in the queue.
    fn begin_slice(&mut self, place: usize) -> Option<T> {
        let Waiting { thread, request, .. } = self.waiting.remove(place)?;
        if self.slices.len() == self.slices.capacity() {
            self.slices.retain(|_, slice| !slice.is_over());
            self.slices.reserve(self.slices.len());
        }
        self.slices.insert(thread, Slice { requests_left: SLICE_REQUESTS, end: now() + SLICE_TIME });
        self.passed_over = 0;
        Some(request)
    }
}

#[cfg(test)]
mod tests {
    use allmend_env::sim::Sim;
    use allmend_env::sleep;

    use super::*;

    /// Runs `scene` on a node that is behind. Each request is its thread's number.
    fn behind(scene: impl AsyncFnOnce(&Slices<u32>)) {
        Sim::new(0).block_on(async {
            let slices = Slices::default();
            assert!((0..BEHIND_AFTER).all(|thread| is_started(&slices, thread)));
            scene(&slices).await;
        });
    }

    fn is_started(slices: &Slices<u32>, thread: u32) -> bool {
        slices.add(thread, thread, |_| true).is_some()
    }

    #[test]
    fn nothing_waits_once_the_node_has_caught_up() {
        behind(async |slices| {
            assert!(!is_started(slices, 1));
            assert_eq!([slices.take_next(), slices.take_next()], [Next::Slice(1), Next::Idle]);
            assert!(is_started(slices, 2));
        });
    }

    #[test]
    fn a_slice_ends_by_its_count_or_by_the_clock() {
        behind(async |slices| {
            assert!(!is_started(slices, 1) && !is_started(slices, 2));
            assert_eq!([slices.take_next(), slices.take_next()], [Next::Slice(1), Next::Slice(2)]);
            assert!((0..SLICE_REQUESTS).all(|_| is_started(slices, 1)) && !is_started(slices, 1));
            assert!(is_started(slices, 2));
            sleep(SLICE_TIME).await;
            assert!(!is_started(slices, 2));
        });
    }

    #[test]
    fn slices_begin_in_order_and_a_few_at_a_time() {
        behind(async |slices| {
            assert!((0..=BEGUN_IN_A_ROW_MAX).all(|thread| !is_started(slices, thread)));
            assert!((0..BEGUN_IN_A_ROW_MAX).all(|thread| slices.take_next() == Next::Slice(thread)));
            assert_eq!(slices.take_next(), Next::Pause(PAUSE));
            assert_eq!(slices.take_next(), Next::Slice(BEGUN_IN_A_ROW_MAX));
        });
    }

    #[test]
    fn requests_that_never_wait_starve_no_others() {
        behind(async |slices| {
            assert!(!is_started(slices, 1));
            let mark = slices.count();
            for _ in 0..PASSED_OVER_MAX {
                assert!(slices.take_overdue().is_none() && slices.has_any_up_to(mark));
                assert!(slices.add(2, 2, |_| false).is_some());
            }
            assert!(!is_started(slices, 3));
            assert_eq!([slices.take_overdue(), slices.take_overdue()], [Some(1), None]);
            assert!(!slices.has_any_up_to(mark));
        });
    }
}
