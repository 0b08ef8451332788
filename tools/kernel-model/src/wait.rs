//! The kernel's wait queues.

use std::cell::RefCell;
use std::future::poll_fn;
use std::task::{Poll, Waker};

/// Those who wait for a condition. All are woken, and the seed decides who runs first.
#[derive(Default)]
pub struct WaitQueue(RefCell<Vec<Waker>>);

impl WaitQueue {
    pub async fn until(&self, mut is_so: impl FnMut() -> bool) {
        poll_fn(|context| {
            if is_so() {
                return Poll::Ready(());
            }
            let mut wakers = self.0.borrow_mut();
            if !wakers.iter().any(|waker| waker.will_wake(context.waker())) {
                wakers.push(context.waker().clone());
            }
            Poll::Pending
        })
        .await;
    }

    pub fn wake_all(&self) {
        self.0.take().into_iter().for_each(Waker::wake);
    }
}
