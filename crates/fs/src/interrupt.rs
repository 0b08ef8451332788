//! Ending a long call whose caller no longer wants it.
//!
//! A call's future is never dropped half way, since it may hold a promise to another node. It is told
//! instead, and gives up at the next point where the volume is as a crash could have left it: between two
//! transactions. What it has done by then stays done, and it commits nothing more, except for a
//! non-restartable edit that finishes what it has begun.
//!
//! A request that it has sent to another node cannot be told. That has a deadline instead, which is waited out.

use std::cell::Cell;
use std::rc::Rc;

use allmend_env::Instant;

use crate::{Error, Result};

tokio::task_local! {
    static CURRENT: Interrupt;
}

/// The means to stop one call. Clones share it.
#[derive(Clone, Default)]
pub struct Interrupt(Rc<State>);

#[derive(Default)]
struct State {
    is_raised: Cell<bool>,
    /// Until when another node may make a change that the call has asked for.
    bound_until: Cell<Instant>,
}

impl Interrupt {
    /// Runs `call` so that it heeds this interrupt. Tasks that it spawns do not.
    pub fn scope<F: Future>(&self, call: F) -> impl Future<Output = F::Output> + use<F> {
        CURRENT.scope(self.clone(), call)
    }

    /// Has the call fail with [`Error::Interrupted`], unless it ends before it looks.
    pub fn raise(&self) {
        self.0.is_raised.set(true);
    }

    /// That of the running call, or else one that nobody will raise.
    pub(crate) fn current() -> Self {
        CURRENT.try_with(Self::clone).unwrap_or_default()
    }

    /// Fails if it has been raised. Otherwise the call may have another node act for it until `deadline`.
    pub(crate) fn bind_until(&self, deadline: Instant) -> Result<()> {
        if self.0.is_raised.get() {
            return Err(Error::Interrupted);
        }
        self.0.bound_until.update(|until| until.max(deadline));
        Ok(())
    }

    /// Raises it, and returns once the call can begin no further change on any node. That takes a lease at most.
    pub async fn raise_and_outlast(&self) {
        self.raise();
        allmend_env::sleep_until(self.0.bound_until.get()).await;
    }
}

/// Fails if the running call has been interrupted.
pub(crate) fn check() -> Result<()> {
    match CURRENT.try_with(|interrupt| interrupt.0.is_raised.get()) {
        Ok(true) => Err(Error::Interrupted),
        Ok(false) | Err(_) => Ok(()),
    }
}

/// What a long call does between two of its steps: it lets other tasks run, and heeds an interrupt.
pub(crate) async fn between_steps() -> Result<()> {
    Box::pin(allmend_env::yield_now()).await;
    check()
}
