//! Keeping each turn of the event loop short.
//!
//! A node's heartbeat shares one thread with every user's call, and an `await` on something that is cached
//! does not yield. So a loop whose length a user can choose needs a [`Pace`], and tasks whose
//! number a user can choose need a [`Crowd`].

use std::cell::Cell;
use std::future::poll_fn;
use std::pin::pin;
use std::task::Poll;
use std::time::Duration;

use tokio::sync::Mutex;

/// How long a crowd runs before the other tasks get their turn.
const CROWD_TURN: Duration = Duration::from_millis(2);

/// Steps are taken to cost a few microseconds each.
const STEPS_IN_A_TURN: u32 = 512;

/// Lets the other tasks run now and then during long work. It counts steps and not time, so that a
/// simulation repeats.
#[derive(Default)]
pub struct Pace {
    steps: Cell<u32>,
}

impl Pace {
    /// Counts one step, and yields if the turn has had its share.
    pub async fn step(&self) {
        self.steps.update(|steps| (steps + 1) % STEPS_IN_A_TURN);
        if self.steps.get() == 0 {
            Box::pin(crate::yield_now()).await;
        }
    }
}

/// Tasks that share one turn, so that ten thousand which wake together keep the others waiting no longer than
/// the slowest of them does. No time passes within a step of a simulation, so there it does nothing.
#[derive(Default)]
pub struct Crowd {
    spent: Cell<Duration>,
    /// Those that found the turn used up, in the order in which they came.
    queue: Mutex<()>,
}

impl Crowd {
    /// Runs `work` as one of the crowd.
    pub async fn run<T>(&self, work: impl Future<Output = T>) -> T {
        let mut work = pin!(work);
        loop {
            if self.spent.get() > CROWD_TURN {
                Box::pin(self.next_turn()).await;
            }
            let mut is_woken = false;
            let step = poll_fn(|context| {
                if std::mem::replace(&mut is_woken, true) {
                    return Poll::Ready(None);
                }
                let began = crate::now();
                let poll = work.as_mut().poll(context);
                self.spent.update(|spent| spent + began.elapsed());
                poll.map(Some)
            });
            if let Some(outcome) = step.await {
                return outcome;
            }
        }
    }

    async fn next_turn(&self) {
        let _first = self.queue.lock().await;
        if self.spent.get() > CROWD_TURN {
            crate::yield_now().await;
            self.spent.set(Duration::ZERO);
        }
    }
}

/// For tests: panics if a timer is ever kept waiting for more than `$ALLMEND_TURN_MAX_MS`, be it by one task
/// or by a crowd of them. Only this thread's own processor time counts, so neither a busy machine nor a
/// pause can set it off.
// It finds calls that would get a node fenced; its cost was not measured. Off, since it turns a delay into a crash.
// The tests with real mounts turn it on. See `journal/decisions/long-turns.md`.
#[cfg(feature = "faults")]
pub(crate) fn forbid_long_turns() {
    use rustix::time::{ClockId, clock_gettime};

    const PERIOD: Duration = Duration::from_millis(100);

    let Ok(limit) = std::env::var("ALLMEND_TURN_MAX_MS") else { return };
    let limit = Duration::from_millis(limit.parse().expect("ALLMEND_TURN_MAX_MS is a number"));
    let used = || Duration::try_from(clock_gettime(ClockId::ThreadCPUTime)).expect("it is never negative");
    crate::spawn(async move {
        loop {
            let before = used();
            tokio::time::sleep(PERIOD).await;
            let held = (used() - before).saturating_sub(PERIOD);
            assert!(held <= limit, "the event loop was held for at least {held:?}");
        }
    });
}

#[cfg(test)]
mod tests {
    use std::rc::Rc;

    use super::*;
    use crate::{block_on, now, spawn, yield_now};

    #[test]
    fn a_crowd_that_wakes_together_lets_others_run_between_its_members() {
        const MEMBERS: u32 = 40;
        block_on(async {
            let (crowd, finished) = (Rc::new(Crowd::default()), Rc::new(Cell::new(0)));
            for _ in 0..MEMBERS {
                let (crowd, finished) = (crowd.clone(), finished.clone());
                let work = async move {
                    let began = now();
                    while began.elapsed() <= CROWD_TURN {}
                    finished.update(|count| count + 1);
                };
                spawn(async move { crowd.run(work).await });
            }
            let bystander = async move {
                while finished.get() < MEMBERS {
                    let before = finished.get();
                    yield_now().await;
                    assert!(finished.get() - before <= 2);
                }
            };
            spawn(bystander).await;
        });
    }
}
