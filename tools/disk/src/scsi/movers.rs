//! Threads that copy large writes to the store, so that one session's writes land side by side, as an array's do.
//!
//! Its small commands then wait behind the receiving of bulk data only, and not behind its landing.

use std::sync::{Arc, Mutex};

use allmend_env::threads::Crew;
use tokio::sync::oneshot;

use crate::held;

static MOVERS: Crew = Crew::new("disk-mover", 16);

/// A smaller write takes longer to hand over than to land.
pub(super) const BYTES_MIN: usize = 128 << 10;

/// Holds a job that has not begun. It is locked while the job runs.
struct Pending<F>(Arc<Mutex<Option<F>>>);

impl<F> Drop for Pending<F> {
    fn drop(&mut self) {
        held(self.0.lock()).take();
    }
}

/// Runs `change` on a thread that has nothing else to do, or else on this one. Once the future has been dropped, as when
/// its command is aborted, the change has ended or never begins.
pub(super) async fn run<T: Send + 'static>(change: impl FnOnce() -> T + Send + 'static) -> T {
    let (pending, (done, outcome)) = (Pending(Arc::new(Mutex::new(Some(change)))), oneshot::channel());
    let theirs = pending.0.clone();
    MOVERS.run_at_once(move || {
        let mut change = held(theirs.lock());
        let outcome = change.take().map(|change| change());
        drop(change);
        outcome.map(|outcome| done.send(outcome));
    });
    outcome.await.expect("only a drop of this future withdraws it")
}
