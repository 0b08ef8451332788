//! Asking a silent node's watchdog whether the node is only starved, before it is fenced early, or at work, before it is fenced at all.
//!
//! A node that gets no processor, or whose thread waits in the kernel, is as silent as one that is stopped, and its lateness
//! gives no warning of the first such stall. But its watchdog runs at the highest priority, and wakes as the lease ends. If that
//! *vouches* for the node, the node has the usual patience.
//!
//! The heartbeat shares its thread with work whose length users choose. So the watchdog is also asked how much processor time that
//! thread has had. While that grows, the node is *at work*, and has until the cap. One that is stopped, starved or deadlocked is not,
//! and an endless loop ends at the cap. Nothing here bears on safety.

use std::cell::Cell;
use std::rc::Rc;
use std::time::Duration;

use allmend_env::{Instant, now};
use allmend_format::slot::WatchdogContact;

use crate::liveness::lingering::ask_watchdog;
use crate::liveness::registrant::Registrant;

const QUESTION_MAX: Duration = Duration::from_secs(1);
/// The thread's processor time is asked for this often, and must have grown by at least this share of the time in between.
const WORK_PERIOD: Duration = Duration::from_millis(500);
const WORK_SHARE_MIN: f64 = 0.1;

/// What is sent to the watchdog that has this `token`. It answers 1 if its node lives and is not stopped, and otherwise 0.
pub fn question_of_life(token: [u8; 16]) -> [u8; 16] {
    token.map(|byte| byte ^ 0x55)
}

/// The same for another question. It answers with the processor time of its node's thread, in milliseconds, as a little-endian `u64`.
pub fn question_of_work(token: [u8; 16]) -> [u8; 16] {
    token.map(|byte| byte ^ 0x33)
}

/// What a watchdog has said.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) enum Word {
    /// There is none to ask, or it does not vouch.
    #[default]
    Nothing,
    /// It was first asked this long ago, on the watch clock.
    Awaited(Duration),
    Vouches,
}

/// One guardian's questions about one silence.
#[derive(Default)]
pub(crate) struct Vouching {
    first_asked: Cell<Option<Duration>>,
    is_asking: Cell<bool>,
    last_answer: Cell<Option<bool>>,
    next_question_of_work: Cell<Instant>,
    /// The processor time that it gave last, and when.
    worked: Cell<Option<(Duration, Instant)>>,
    /// When it was last found at work.
    at_work: Cell<Option<Instant>>,
}

impl Vouching {
    /// Says what is known now, and sees that the asking goes on.
    pub fn word(self: &Rc<Self>, me: &Rc<Registrant>, watchdog: WatchdogContact) -> Word {
        let first_asked = self.first_asked.get().unwrap_or_else(|| me.clock.now());
        self.first_asked.set(Some(first_asked));
        if !self.is_asking.replace(true) {
            me.spawn((self.clone(), me.clone()), async move |(vouching, me)| {
                let answer = ask_watchdog(&me, watchdog, question_of_life, QUESTION_MAX).await;
                vouching.last_answer.update(|last| answer.map(|it| it == [1]).or(last));
                vouching.is_asking.set(false);
            });
        }
        match self.last_answer.get() {
            Some(true) => Word::Vouches,
            Some(false) => Word::Nothing,
            None => Word::Awaited(me.clock.since(first_asked)),
        }
    }

    /// Whether the node is at work, or has not had its usual time since. It must log in again before it can beat.
    pub fn is_at_work(&self, me: &Registrant) -> bool {
        self.at_work.get().is_some_and(|at| at.elapsed() < me.timing.fence_after)
    }

    /// Asks whether it is, unless that was done lately.
    pub fn ask_about_work(self: &Rc<Self>, me: &Rc<Registrant>, watchdog: WatchdogContact) {
        if self.next_question_of_work.get() <= now() {
            self.next_question_of_work.set(now() + QUESTION_MAX + WORK_PERIOD);
            me.spawn((self.clone(), me.clone()), async move |(vouching, me)| {
                let answer = ask_watchdog(&me, watchdog, question_of_work, QUESTION_MAX).await;
                let worked = answer.map(|it| (Duration::from_millis(u64::from_le_bytes(it)), now()));
                let has_grown = |((time, _), (before, at)): ((Duration, _), (_, Instant))| {
                    time.saturating_sub(before) >= at.elapsed().mul_f64(WORK_SHARE_MIN)
                };
                if worked.zip(vouching.worked.replace(worked)).is_some_and(has_grown) {
                    vouching.at_work.set(Some(now()));
                }
                vouching.next_question_of_work.set(now() + WORK_PERIOD);
            });
        }
    }
}
