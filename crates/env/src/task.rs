//! Tasks. All of a node's tasks share one thread, and switch only at an `await`.
//!
//! Nothing may rely on the order in which ready tasks run: the simulator shuffles it.

use std::future::poll_fn;
use std::pin::Pin;
use std::task::{Context, Poll, ready};

use crate::critical_path;

/// A running task. Await it for its result; dropping it lets the task run on.
pub struct Task<T>(Backend<T>);

enum Backend<T> {
    Real(tokio::task::JoinHandle<T>),
    /// A real task whose handle has said so, and must not be polled again.
    Aborted,
    #[cfg(feature = "sim")]
    Simulated(crate::sim::Join<T>),
}

impl<T> Task<T> {
    #[cfg(feature = "sim")]
    pub(crate) fn simulated(join: crate::sim::Join<T>) -> Self {
        Self(Backend::Simulated(join))
    }

    /// Ends the task at its current `await`. Awaiting an aborted task never returns.
    pub fn abort(&self) {
        match &self.0 {
            Backend::Real(handle) => handle.abort(),
            Backend::Aborted => {}
            #[cfg(feature = "sim")]
            Backend::Simulated(join) => join.abort(),
        }
    }

    /// Whether the task has returned or been ended.
    pub fn is_finished(&self) -> bool {
        match &self.0 {
            Backend::Real(handle) => handle.is_finished(),
            Backend::Aborted => true,
            #[cfg(feature = "sim")]
            Backend::Simulated(join) => join.is_finished(),
        }
    }
}

impl<T> Future for Task<T> {
    type Output = T;

    fn poll(self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<T> {
        let this = self.get_mut();
        match &mut this.0 {
            Backend::Real(handle) => match ready!(Pin::new(handle).poll(context)) {
                Ok(output) => Poll::Ready(output),
                Err(_aborted) => {
                    this.0 = Backend::Aborted;
                    Poll::Pending
                }
            },
            Backend::Aborted => Poll::Pending,
            #[cfg(feature = "sim")]
            Backend::Simulated(join) => join.poll(context),
        }
    }
}

/// Starts a task on this node. If it panics, the process aborts: a node with a broken invariant stops,
/// and the others recover it.
pub fn spawn<T: 'static>(future: impl Future<Output = T> + 'static) -> Task<T> {
    spawn_boxed(Box::pin(future))
}

/// The box hides the future's type, so that tokio's machinery is not compiled again for each kind of task.
#[inline(never)]
fn spawn_boxed<T: 'static>(mut future: Pin<Box<dyn Future<Output = T>>>) -> Task<T> {
    #[cfg(feature = "sim")]
    if crate::sim::is_running() {
        return crate::sim::spawn_here(future);
    }
    if critical_path::is_enabled() {
        future = Box::pin(critical_path::carry(future));
    }
    if cfg!(panic = "unwind") {
        future = Box::pin(abort_on_panic(future));
    }
    Task(Backend::Real(tokio::task::spawn_local(future)))
}

fn abort_on_panic<F: Future + Unpin>(mut future: F) -> impl Future<Output = F::Output> {
    poll_fn(move |context| {
        let poll = std::panic::AssertUnwindSafe(|| Pin::new(&mut future).poll(context));
        std::panic::catch_unwind(poll).unwrap_or_else(|_| std::process::abort())
    })
}

/// Lets other ready tasks run and new I/O be noticed.
pub async fn yield_now() {
    #[cfg(feature = "sim")]
    if crate::sim::is_running() {
        return crate::sim::Timer::after_a_turn().await;
    }
    tokio::task::yield_now().await;
}

/// Runs `future`, and the tasks that it spawns, on a real runtime on this thread.
pub fn block_on<F: Future>(future: F) -> F::Output {
    let runtime = new_runtime().expect("the event loop needs three file descriptors; raise `ulimit -n`");
    #[cfg(feature = "faults")]
    runtime.block_on(async {
        crate::faults::table::watch();
        crate::turns::forbid_long_turns();
    });
    runtime.block_on(future)
}

pub(crate) fn new_runtime() -> std::io::Result<tokio::runtime::LocalRuntime> {
    tokio::runtime::Builder::new_current_thread()
        .enable_all()
        .build_local(tokio::runtime::LocalOptions::default())
}

/// Has `cleanup` called when this simulated process ends; a real one leaves that to the kernel.
///
/// Use it to break reference cycles, which would otherwise add up over a campaign of simulations.
pub fn at_process_exit(cleanup: impl FnOnce() + 'static) {
    #[cfg(feature = "sim")]
    if crate::sim::is_running() {
        return crate::sim::at_exit(Box::new(cleanup));
    }
    drop(cleanup);
}
