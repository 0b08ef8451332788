//! Hearing of all that the kernel has queued so far, though the queue may never be empty.
//!
//! The kernel queues a write-back or a `RELEASE`, and does not wait for it. Only an empty queue shows that none is left,
//! and on a busy node each reply brings the next request. So whoever has waited in vain asks for a *round*: the request
//! loop reads without answering, which must empty the queue, and then starts on what it has read, in order.
//!
//! The wait has no limit, since its callers go on to confirm things.

use std::cell::Cell;
use std::time::Duration;

use allmend_env::{now, pause_for, yield_now};
use tokio::sync::Notify;

/// How long requests may be served before the rest of the node gets a turn.
pub const TURN: Duration = Duration::from_micros(200);

/// How long the queue is given to become empty by itself. A round has to keep all its requests in memory.
const PATIENT_TURNS: usize = 8;

/// The queue can also become empty unread, if its callers are killed or the connection ends.
pub const LOOK_AGAIN: Duration = Duration::from_millis(10);

#[derive(Default)]
pub struct Backlog {
    /// The number of the last round that has been asked for, that has emptied the queue, and that has ended.
    wanted: Cell<u64>,
    emptied: Cell<u64>,
    ended: Cell<u64>,
    /// Whether requests may have been read and not started.
    is_in_round: Cell<bool>,
    end: Notify,
}

impl Backlog {
    /// Waits until each request that has been queued so far has been started.
    pub async fn hear(&self, has_request: impl Fn() -> bool) {
        let (round, mut turns) = (self.emptied.get() + 1, 0..PATIENT_TURNS);
        while self.ended.get() < round && (self.is_in_round.get() || has_request()) {
            if turns.next().is_some() {
                yield_now().await;
            } else {
                self.wanted.update(|wanted| wanted.max(round));
                Box::pin(pause_for(LOOK_AGAIN, self.end.notified())).await;
            }
        }
    }

    /// Makes a round, if one is wanted. Nobody else may `read` meanwhile.
    pub async fn catch_up<T>(&self, mut read: impl FnMut() -> Option<T>, mut start: impl FnMut(T)) {
        if self.wanted.get() <= self.ended.get() {
            return;
        }
        let (mut requests, mut turn_end) = (Vec::new(), now() + TURN);
        let mut pace = async || {
            if now() > turn_end {
                yield_now().await;
                turn_end = now() + TURN;
            }
        };
        self.is_in_round.set(true);
        while let Some(request) = read() {
            requests.push(request);
            pace().await;
        }
        self.emptied.update(|round| round + 1);
        for request in requests {
            start(request);
            pace().await;
        }
        self.is_in_round.set(false);
        self.ended.set(self.emptied.get());
        self.end.notify_waiters();
    }
}

#[cfg(test)]
mod tests {
    use std::cell::RefCell;
    use std::collections::VecDeque;

    use allmend_env::sim::Sim;

    use super::*;

    #[test]
    fn a_queue_that_is_never_empty_is_heard_to_its_end() {
        const JOBS: u32 = 1000;
        Sim::new(0).block_on(async {
            let (backlog, started) = (Backlog::default(), Cell::new(0));
            let queue = RefCell::new(VecDeque::from_iter(0..JOBS));
            let read = || queue.borrow_mut().pop_front();
            let start = |request| {
                assert_eq!(started.replace(request + 1), request);
                queue.borrow_mut().push_back(request + JOBS);
            };
            let serve = async {
                while started.get() < 10 * JOBS {
                    start(read().unwrap());
                    backlog.catch_up(read, start).await;
                    yield_now().await;
                }
            };
            let hear = async {
                for _ in 0..3 {
                    let queued = started.get() + JOBS;
                    backlog.hear(|| !queue.borrow().is_empty()).await;
                    assert!(started.get() >= queued);
                }
            };
            tokio::select! {
                biased;
                () = hear => {}
                () = serve => panic!("the wait does not end"),
            }
        });
    }
}
