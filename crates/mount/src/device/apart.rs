//! Waiting for the node's own reply in a way that cannot outlive the node.
//!
//! No signal ends the wait for a request that has been read. The connection's end does, but that comes only when the
//! last thread that has the device open has exited. If the `watchdog` is killed along with the node, as when a container
//! is, nothing else ends it. So a thread that may wait for long has a table of descriptors without the device.

#![allow(unsafe_code)]

use std::os::fd::{AsRawFd, OwnedFd};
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
        // SAFETY: it closes only this thread's copies. Where the call is forbidden, the thread keeps them all.
        unsafe {
            if libc::syscall(libc::SYS_close_range, kept + 1, u32::MAX, libc::CLOSE_RANGE_UNSHARE) == 0
                && kept > 3
            {
                libc::syscall(libc::SYS_close_range, 3, kept - 1, 0);
            }
        }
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
