//! A value whose changes can be waited for, by the tasks of one thread. They are woken in the order in which they came.
//!
//! Every call that waits for anything also waits for the node to stop, so a wait must cost next to nothing. tokio's `watch`
//! takes locks for it, and draws its order from a generator that no simulation can seed. The simulator sorts the *tasks*
//! that are woken, but it cannot see the futures of one `FuturesUnordered`, which are polled in the order of their waking.

use std::cell::{Cell, Ref, RefCell};
use std::future::poll_fn;
use std::rc::Rc;
use std::task::{Poll, Waker};

/// The value, for whoever changes it.
#[derive(Default)]
pub(crate) struct Latest<T>(Rc<Shared<T>>);

/// Follows a value.
pub struct Follower<T> {
    shared: Rc<Shared<T>>,
    /// The version that it has seen.
    seen: u64,
}

/// The value will never change again.
#[derive(Debug, PartialEq, Eq)]
pub struct Ended;

#[derive(Default)]
struct Shared<T> {
    value: RefCell<T>,
    version: Cell<u64>,
    has_ended: Cell<bool>,
    waiters: RefCell<Waiters>,
}

#[derive(Default)]
struct Waiters {
    /// Each with its rank among all that have come.
    places: Vec<Option<(u64, Waker)>>,
    vacant: Vec<usize>,
    arrivals: u64,
}

/// One of [`Waiters::places`], for as long as this lives.
struct Place<'a>(&'a RefCell<Waiters>, usize);

impl<'a> Place<'a> {
    fn among(all: &'a RefCell<Waiters>) -> Self {
        let waiters = &mut *all.borrow_mut();
        let index = waiters.vacant.pop().unwrap_or_else(|| {
            waiters.places.push(None);
            waiters.places.len() - 1
        });
        Self(all, index)
    }

    fn leave_waker(&self, waker: &Waker) {
        let Waiters { places, arrivals, .. } = &mut *self.0.borrow_mut();
        *arrivals += 1;
        places[self.1].get_or_insert_with(|| (*arrivals, waker.clone())).1.clone_from(waker);
    }
}

impl Drop for Place<'_> {
    fn drop(&mut self) {
        let waiters = &mut *self.0.borrow_mut();
        waiters.places[self.1] = None;
        waiters.vacant.push(self.1);
    }
}

impl<T> Shared<T> {
    fn wake_all(&self) {
        let mut woken = Vec::from_iter(self.waiters.borrow_mut().places.iter_mut().filter_map(Option::take));
        woken.sort_unstable_by_key(|(rank, _)| *rank);
        woken.into_iter().for_each(|(_, waker)| waker.wake());
    }
}

impl<T> Latest<T> {
    pub fn new(value: T) -> Self {
        let (version, has_ended, waiters) = Default::default();
        Self(Rc::new(Shared { value: value.into(), version, has_ended, waiters }))
    }

    pub fn borrow(&self) -> Ref<'_, T> {
        self.0.value.borrow()
    }

    /// A follower that has seen the present value.
    pub fn subscribe(&self) -> Follower<T> {
        Follower { shared: self.0.clone(), seen: self.0.version.get() }
    }

    pub fn send_replace(&self, value: T) {
        self.send_modify(|old| *old = value);
    }

    pub fn send_modify(&self, change: impl FnOnce(&mut T)) {
        change(&mut self.0.value.borrow_mut());
        self.0.version.update(|version| version + 1);
        self.0.wake_all();
    }
}

impl<T> Drop for Latest<T> {
    fn drop(&mut self) {
        self.0.has_ended.set(true);
        self.0.wake_all();
    }
}

impl<T> Follower<T> {
    /// The newest value.
    pub fn borrow(&self) -> Ref<'_, T> {
        self.shared.value.borrow()
    }

    /// The newest value, which then counts as seen.
    pub fn borrow_and_update(&mut self) -> Ref<'_, T> {
        self.seen = self.shared.version.get();
        self.borrow()
    }

    /// Waits for a value that has not been seen, which then counts as seen. It fails once none can come.
    #[allmend_env::boxed]
    pub async fn changed(&mut self) -> Result<(), Ended> {
        let (shared, seen) = (&*self.shared, &mut self.seen);
        let place = Place::among(&shared.waiters);
        poll_fn(|context| {
            if std::mem::replace(seen, shared.version.get()) != *seen {
                return Poll::Ready(Ok(()));
            } else if shared.has_ended.get() {
                return Poll::Ready(Err(Ended));
            }
            place.leave_waker(context.waker());
            Poll::Pending
        })
        .await
    }

    /// Waits until the value meets `condition`. It fails once it never can.
    pub async fn wait_for(&mut self, mut condition: impl FnMut(&T) -> bool) -> Result<(), Ended> {
        while !condition(&self.borrow_and_update()) {
            self.changed().await?;
        }
        Ok(())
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

    #[test]
    fn a_follower_hears_of_each_change_once_and_then_of_the_end() {
        let latest = Latest::new(0);
        let mut follower = latest.subscribe();
        for _ in 0..3 {
            assert_eq!(follower.changed().now_or_never(), None);
        }
        assert_eq!(latest.0.waiters.borrow().places.len(), 1, "a wait that is dropped gives its place back");
        latest.send_replace(1);
        drop(latest);
        assert_eq!(follower.changed().now_or_never(), Some(Ok(())));
        assert_eq!(follower.changed().now_or_never(), Some(Err(Ended)));
        assert_eq!(follower.wait_for(|value| *value == 1).now_or_never(), Some(Ok(())));
    }
}
