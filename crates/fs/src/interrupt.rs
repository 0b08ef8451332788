//! Ending a long call whose caller no longer wants it.
//!
//! A call's future is never dropped half way, since it may hold a promise to another node. It is told
//! instead, and gives up at the next point where the volume is as a crash could have left it: between two
//! transactions. What it has done by then stays done, and it commits nothing more unless that is owed.

use std::cell::{Cell, RefCell};
use std::rc::{Rc, Weak};

use allmend_env::{Instant, now};
use tokio::sync::Notify;

use crate::{Error, Intent, Result};

tokio::task_local! {
    static CURRENT: Interrupt;
}

/// The means to stop one call. Clones share it.
#[derive(Clone, Default)]
pub struct Interrupt(Rc<State>);

#[derive(Default)]
struct State {
    is_raised: Cell<bool>,
    /// How many changes other nodes may yet make for the call.
    entrusted: Cell<u32>,
    /// When the call last changed something on this node.
    acted: Cell<Option<Instant>>,
    is_hurried: Cell<bool>,
    is_made_by_owner: Cell<bool>,
    intent: RefCell<Weak<Intent>>,
    change: Notify,
}

pub(crate) fn set_intent(intent: &Rc<Intent>) {
    _ = CURRENT.try_with(|call| call.0.intent.replace(Rc::downgrade(intent)));
}

/// `None` unless the running call keeps notes for a successor.
pub(crate) fn intent() -> Option<Rc<Intent>> {
    CURRENT.try_with(|call| call.0.intent.borrow().upgrade()).ok()?
}

pub(crate) fn set_made_by_owner(is_made: bool) {
    _ = CURRENT.try_with(|call| call.0.is_made_by_owner.set(is_made));
}

/// Whether a directory's owner has made the running call's change, which is then durable.
pub(crate) fn is_made_by_owner() -> bool {
    CURRENT.try_with(|call| call.0.is_made_by_owner.get()).unwrap_or(false)
}

impl Interrupt {
    /// Runs `call` so that it heeds this interrupt. Tasks that it spawns do not.
    pub fn scope<F: Future>(&self, call: F) -> impl Future<Output = F::Output> + use<F> {
        CURRENT.scope(self.clone(), call)
    }

    /// Has the call fail with [`Error::Interrupted`], unless it ends before it looks.
    pub fn raise(&self) {
        self.0.is_raised.set(true);
        self.0.change.notify_waiters();
    }

    /// Whether the call has been told to end.
    pub fn is_raised(&self) -> bool {
        self.0.is_raised.get()
    }

    /// Raises it, and returns once no other node may still make a change for the call.
    #[allmend_env::boxed]
    pub async fn raise_and_wait(&self) {
        self.raise();
        while self.0.entrusted.get() > 0 {
            self.0.change.notified().await;
        }
    }

    /// When the call last made a change, if it has made any.
    pub fn acted(&self) -> Option<Instant> {
        self.0.acted.get()
    }

    /// Has the call of a killed program end without waiting for other nodes to hear of its change.
    pub fn hurry(&self) {
        self.0.is_hurried.set(true);
        self.0.change.notify_waiters();
    }
}

/// Stands for a change that another node may yet make for a call.
pub(crate) struct Entrusted(Interrupt);

impl Entrusted {
    pub fn interrupt(&self) -> &Interrupt {
        &self.0
    }

    /// Waits until that call is interrupted.
    pub async fn interrupted(&self) {
        let Interrupt(state) = &self.0;
        while !state.is_raised.get() {
            state.change.notified().await;
        }
    }
}

impl Drop for Entrusted {
    fn drop(&mut self) {
        let Interrupt(state) = &self.0;
        state.entrusted.update(|count| count - 1);
        state.change.notify_waiters();
    }
}

/// Must precede a request that has another node make a change, and be kept until that is made or can never be.
pub(crate) fn entrust() -> Result<Entrusted> {
    check()?;
    let interrupt = current();
    interrupt.0.entrusted.update(|count| count + 1);
    Ok(Entrusted(interrupt))
}

/// That of the running call, for another task that is to act for it.
pub(crate) fn current() -> Interrupt {
    CURRENT.try_with(Interrupt::clone).unwrap_or_default()
}

/// Fails if the running call has been interrupted.
pub(crate) fn check() -> Result<()> {
    match CURRENT.try_with(Interrupt::is_raised) {
        Ok(true) => Err(Error::Interrupted),
        Ok(false) | Err(_) => Ok(()),
    }
}

/// [`check`], for a step that is taken in this very turn.
pub(crate) fn act() -> Result<()> {
    check()?;
    _ = CURRENT.try_with(|call| call.0.acted.set(Some(now())));
    Ok(())
}

/// Waits until the running call is hurried.
pub(crate) async fn hurried() {
    let Interrupt(state) = current();
    while !state.is_hurried.get() {
        state.change.notified().await;
    }
}

/// What a long call does between two of its steps: it lets other tasks run, and heeds an interrupt.
pub(crate) async fn between_steps() -> Result<()> {
    Box::pin(allmend_env::yield_now()).await;
    check()
}
