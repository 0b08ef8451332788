//! Ending a long call whose caller no longer wants it.
//!
//! A call's future is never dropped half way, since it may hold a promise to another node. It is told
//! instead, and gives up at the next point where the volume is as a crash could have left it: between two
//! transactions. What it has done by then stays done, and it commits nothing more unless that is owed.

use std::cell::Cell;
use std::rc::Rc;

use crate::{Error, Result};

tokio::task_local! {
    static CURRENT: Interrupt;
}

/// The means to stop one call. Clones share it.
#[derive(Clone, Default)]
pub struct Interrupt(Rc<Cell<bool>>);

impl Interrupt {
    /// Runs `call` so that it heeds this interrupt. Tasks that it spawns do not.
    pub fn scope<F: Future>(&self, call: F) -> impl Future<Output = F::Output> + use<F> {
        CURRENT.scope(self.clone(), call)
    }

    /// Has the call fail with [`Error::Interrupted`], unless it ends before it looks.
    pub fn raise(&self) {
        self.0.set(true);
    }
}

/// Fails if the running call has been interrupted.
pub(crate) fn check() -> Result<()> {
    match CURRENT.try_with(|interrupt| interrupt.0.get()) {
        Ok(true) => Err(Error::Interrupted),
        Ok(false) | Err(_) => Ok(()),
    }
}

/// What a long call does between two of its steps: it lets other tasks run, and heeds an interrupt.
pub(crate) async fn between_steps() -> Result<()> {
    Box::pin(allmend_env::yield_now()).await;
    check()
}
