//! The threads that write a busy node's replies, as the adapter's [`Kernel`](allmend_fuse::Kernel) allows them to
//! behave: each reply is late by a time of its own, and a pause of the node holds them all up.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::rc::Rc;
use std::time::Duration;

use allmend_env::{self as env, Instant, now, reached, sleep};
use tokio::sync::Notify;

use crate::dice::{between, one_in, pick};

const STALL: Duration = Duration::from_millis(50);

pub struct LateReplies {
    /// Zero for a node that writes its own replies.
    delay_max_us: u64,
    count: Cell<u64>,
    /// When each was given, by its number.
    unwritten: RefCell<BTreeMap<u64, Instant>>,
    last_stall: Cell<Instant>,
    written: Notify,
}

impl LateReplies {
    pub fn draw() -> Rc<Self> {
        let (count, unwritten, last_stall, written) = Default::default();
        let delay_max_us = pick(&[0, 0, 200, 3000, 20_000]);
        Rc::new(Self { delay_max_us, count, unwritten, last_stall, written })
    }

    /// Has `write` called, now or later, with the delay.
    pub fn send(self: &Rc<Self>, write: impl FnOnce(Duration) + 'static) {
        if self.delay_max_us == 0 {
            return write(Duration::ZERO);
        }
        let (this, number, given) = (self.clone(), self.count.replace(self.count.get() + 1), now());
        self.unwritten.borrow_mut().insert(number, given);
        let delay = Duration::from_micros(between(0..=if one_in(8) { self.delay_max_us } else { 100 }));
        env::spawn(async move {
            sleep(delay).await;
            write(given.elapsed());
            this.last_stall();
            this.unwritten.borrow_mut().remove(&number);
            this.written.notify_waiters();
        });
    }

    /// Ready once the replies that have been sent so far are written.
    pub fn written(self: &Rc<Self>) -> impl Future<Output = ()> + use<> {
        let (this, count) = (self.clone(), self.count.get());
        async move {
            while this.unwritten.borrow().range(..count).next().is_some() {
                this.written.notified().await;
            }
        }
    }

    pub fn last_stall(&self) -> Instant {
        if self.unwritten.borrow().values().next().is_some_and(|given| given.elapsed() >= STALL) {
            reached("a pause held up a reply");
            self.last_stall.set(now());
        }
        self.last_stall.get()
    }
}
