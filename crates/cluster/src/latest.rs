//! A `watch` channel that wakes its waiters in the order in which they came.
//!
//! tokio's draws that order from a generator that no simulation can seed. The simulator sorts the *tasks* that are
//! woken, but it cannot see the futures of one `FuturesUnordered`, which are polled in the order of their waking. So
//! each waiter also listens to a [`Notify`], which gets in first.

use std::pin::pin;
use std::rc::Rc;

use tokio::sync::watch::error::RecvError;
use tokio::sync::{Notify, watch};

/// A value whose changes can be waited for.
#[derive(Default)]
pub(crate) struct Latest<T> {
    sender: watch::Sender<T>,
    first: Rc<Notify>,
}

/// Follows a value. Its methods are those of [`watch::Receiver`].
pub struct Follower<T> {
    receiver: watch::Receiver<T>,
    first: Rc<Notify>,
}

impl<T> Latest<T> {
    pub fn new(value: T) -> Self {
        Self { sender: watch::Sender::new(value), first: Rc::default() }
    }

    pub fn borrow(&self) -> watch::Ref<'_, T> {
        self.sender.borrow()
    }

    pub fn subscribe(&self) -> Follower<T> {
        Follower { receiver: self.sender.subscribe(), first: self.first.clone() }
    }

    pub fn send_replace(&self, value: T) {
        self.first.notify_waiters();
        self.sender.send_replace(value);
    }
}

impl<T> Follower<T> {
    /// The newest value.
    pub fn borrow(&self) -> watch::Ref<'_, T> {
        self.receiver.borrow()
    }

    /// The newest value, which then counts as seen.
    pub fn borrow_and_update(&mut self) -> watch::Ref<'_, T> {
        self.receiver.borrow_and_update()
    }

    /// Waits for a value that has not been seen. It fails once none can come.
    pub async fn changed(&mut self) -> Result<(), RecvError> {
        woken_by(&self.first, self.receiver.changed()).await
    }

    /// Waits until the value meets `condition`. It fails once it never can.
    pub async fn wait_for(&mut self, condition: impl FnMut(&T) -> bool) -> Result<(), RecvError> {
        woken_by(&self.first, self.receiver.wait_for(condition)).await.map(drop)
    }
}

async fn woken_by<T>(first: &Notify, wait: impl Future<Output = T>) -> T {
    let mut wait = pin!(wait);
    loop {
        tokio::select! {
            biased;
            outcome = &mut wait => return outcome,
            () = first.notified() => {}
        }
    }
}

#[cfg(test)]
mod tests {
    use futures::stream::FuturesUnordered;
    use futures::{FutureExt, StreamExt};

    use super::*;

    #[test]
    fn the_futures_of_one_task_are_woken_in_the_order_in_which_they_came() {
        let latest = &Latest::new(false);
        let wait = |index| async move { latest.subscribe().wait_for(|is_set| *is_set).await.map(|()| index) };
        let mut waits = FuturesUnordered::from_iter((0..20).map(wait));
        assert!(waits.next().now_or_never().is_none());
        latest.send_replace(true);
        let order = waits.map(Result::unwrap).collect::<Vec<_>>().now_or_never();
        assert_eq!(order, Some(Vec::from_iter(0..20)));
    }
}
