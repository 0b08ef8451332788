//! Waiting for the node's own reply in a way that cannot outlive the node.
//!
//! No signal ends the wait for a request that has been read. The connection's end does, but that comes only when the
//! last thread that has the device open has exited. If the `watchdog` is killed along with the node, as when a container
//! is, nothing else ends it. So a thread that may wait for long has a table of descriptors without the device.

#![allow(unsafe_code)]

use std::os::fd::{AsRawFd, OwnedFd};
use std::sync::{Arc, Barrier};
use std::thread;

const STACK_BYTES: usize = 128 << 10;

/// Runs `prepare` and then `work` on a new thread, and waits for that in a way that a kill ends.
///
/// If no thread can be started, they run on this one. The node then lingers if it is killed along with its watchdog
/// during that very call, which is better than not to make the call.
///
/// # Safety
///
/// `work` must use no descriptor but `kept` and those that it opens, and must return none. To wake a task takes one.
pub unsafe fn apart<T: Send>(
    kept: Option<&OwnedFd>,
    prepare: impl FnOnce() -> Option<()> + Send,
    work: impl FnOnce() -> Option<T> + Send,
) -> Option<T> {
    let kept = kept.map_or(2, |file| file.as_raw_fd() as u32);
    let mut steps = Some((prepare, work));
    let run = || {
        let (prepare, work) = steps.take()?;
        prepare()?;
        // SAFETY: the caller vouches for `work`, with which the thread ends.
        unsafe { keep_only(kept) };
        work()
    };
    let outcome = thread::scope(|scope| {
        thread::Builder::new().stack_size(STACK_BYTES).spawn_scoped(scope, run).ok()?.join().ok()?
    });
    match steps {
        Some((prepare, work)) => prepare().and_then(|()| work()),
        None => outcome,
    }
}

/// A descriptor that may be the last to hold the node's mount, so that to close it may wait for the answer to `DESTROY`.
/// A thread apart does that, and the drop does not wait for it.
pub struct ClosedApart(Option<OwnedFd>);

impl ClosedApart {
    pub fn new(file: OwnedFd) -> Self {
        Self(Some(file))
    }
}

impl std::ops::Deref for ClosedApart {
    type Target = OwnedFd;

    fn deref(&self) -> &OwnedFd {
        self.0.as_ref().expect("only the drop takes it")
    }
}

impl Drop for ClosedApart {
    fn drop(&mut self) {
        let (kept, ours) = (self.as_raw_fd() as u32, Arc::new(Barrier::new(2)));
        let theirs = ours.clone();
        // Its copy outlasts ours, and is closed as it exits.
        let keep_a_copy = move || {
            // SAFETY: the thread uses no descriptor.
            unsafe { keep_only(kept) };
            theirs.wait();
            theirs.wait();
        };
        if thread::Builder::new().stack_size(STACK_BYTES).spawn(keep_a_copy).is_ok() {
            ours.wait();
            self.0 = None;
            ours.wait();
        }
    }
}

/// Gives this thread a table of its own, with the standard three and `kept`. Where that is forbidden, it keeps them all.
///
/// # Safety
///
/// The thread must never again use any other descriptor of the process.
unsafe fn keep_only(kept: u32) {
    // SAFETY: it closes only this thread's copies.
    unsafe {
        if libc::syscall(libc::SYS_close_range, kept + 1, u32::MAX, libc::CLOSE_RANGE_UNSHARE) == 0
            && kept > 3
        {
            libc::syscall(libc::SYS_close_range, 3, kept - 1, 0);
        }
    }
}
