//! Whether a caller wants a directory's attributes only for a check of permissions, and what it is about to do there.
//!
//! A hot directory needs several such looks for each call, and the trip to another thread costs far more than the look. So
//! the event loop first takes a *glance*, which reads none of the caller's memory and never waits for it to fall asleep.
//!
//! A glance takes the caller's `exec_update_lock` (`lock_trace`). An `execve` holds that while it closes files, which may
//! be ours. But it has ended all other threads before (`de_thread`), so **the caller must still be waiting for our reply.**

use std::cell::Cell;
use std::time::Duration;

use allmend_env::{Instant, now};
use allmend_fuse::Check;

use crate::callers::kept::Kept;
use crate::callers::procfs::is_in_first_user_namespace;
use crate::callers::syscall::{Call, bare_registers, registers_at_once};

/// A glance that takes this long has slept. Linux 6.12 may wait a tick for the caller to leave its queue (`wait_task_inactive`).
const SLOW: Duration = Duration::from_micros(900);

/// The event loop loses at most one part in so many to that.
const SHARE: u32 = 32;

/// Decides whether the event loop takes a glance.
#[derive(Default)]
pub struct Glances {
    none_until: Cell<Instant>,
}

impl Glances {
    /// [`check`], unless that would have to wait.
    pub fn check(&self, thread: u32, uid: u32) -> Option<Option<Check>> {
        self.registers(thread).map(|call| check_in(thread, uid, Some(call)))
    }

    /// The same for [`is_about_to_create`].
    pub fn is_about_to_create(&self, thread: u32) -> Option<bool> {
        self.registers(thread).map(|call| is_creating_in(thread, call))
    }

    /// Whether `thread` is seen in a plain write of so many `bytes`.
    pub fn is_writing(&self, thread: u32, bytes: usize) -> bool {
        matches!(self.registers(thread), Some((libc::SYS_write | libc::SYS_pwrite64, [_, _, count, ..])) if count == bytes as u64)
    }

    fn registers(&self, thread: u32) -> Option<Call> {
        let began = Some(now()).filter(|began| self.none_until.get() <= *began)?;
        let (call, length) = (registers_at_once(thread), began.elapsed());
        if length >= SLOW {
            self.none_until.set(began + (length * SHARE).min(Duration::from_secs(1)));
        }
        call
    }
}

/// See [`Callers::check_by`](allmend_fuse::Callers::check_by).
pub fn check(thread: u32, uid: u32) -> Option<Check> {
    // This waits until it sleeps, and so has a stack that stands still.
    check_in(thread, uid, bare_registers(thread)?)
}

/// See [`Callers::is_about_to_create`](allmend_fuse::Callers::is_about_to_create).
pub fn is_about_to_create(thread: u32) -> bool {
    bare_registers(thread).flatten().is_some_and(|call| is_creating_in(thread, call))
}

/// See [`Callers::is_within`](allmend_fuse::Callers::is_within).
pub fn is_within(thread: u32, start: &str) -> bool {
    bare_registers(thread).is_some()
        && sleeps_in_any(thread, |function| function.starts_with(start.as_bytes()))
}

/// Only the thread's stack shows how far a `stat` has come. To read that takes `CAP_SYS_ADMIN` on the host, and longer than
/// all the rest of a call.
///
/// A ring may be at work behind any call's registers, but leaves to a worker every `statx` (`io_statx_prep`), and every walk
/// that would send a request (`LOOKUP_CACHED`).
fn check_in(thread: u32, uid: u32, call: Option<Call>) -> Option<Check> {
    // An overlay asks in the name of whoever has mounted it (`ovl_override_creds`), which takes root or a user namespace.
    let is_direct = || uid != 0 && is_in_first_user_namespace(thread);
    let is_check = call.is_some_and(|(number, arguments)| {
        never_stats(number, arguments) || only_changes(number) && is_direct()
    }) || sleeps_in(thread, b"fuse_permission");
    is_check.then(|| call.map_or(Check::Plain, kind_of))
}

fn is_creating_in(thread: u32, call: Call) -> bool {
    kind_of(call) == Check::OfCreate && sleeps_in(thread, b"fuse_atomic_open")
}

fn kind_of((number, arguments): Call) -> Check {
    const EXCLUSIVE: libc::c_int = libc::O_CREAT | libc::O_EXCL;
    let creates = |flags: u64| flags as libc::c_int & (EXCLUSIVE | libc::O_PATH) == EXCLUSIVE;
    match number {
        libc::SYS_openat if creates(arguments[2]) => Check::OfCreate,
        libc::SYS_renameat2 if arguments[4] as u32 == 0 => Check::OfRename,
        libc::SYS_renameat => Check::OfRename,
        #[cfg(target_arch = "x86_64")]
        libc::SYS_open if creates(arguments[1]) => Check::OfCreate,
        #[cfg(target_arch = "x86_64")]
        libc::SYS_rename => Check::OfRename,
        libc::SYS_unlinkat => Check::OfRemoval,
        #[cfg(target_arch = "x86_64")]
        libc::SYS_unlink => Check::OfRemoval,
        _ => Check::Plain,
    }
}

/// Whether `function` is among the innermost on the stack of `thread`.
fn sleeps_in(thread: u32, function: &[u8]) -> bool {
    sleeps_in_any(thread, |name| name == function)
}

fn sleeps_in_any(thread: u32, is_it: impl Fn(&[u8]) -> bool) -> bool {
    static STACKS: Kept = Kept::new("stack");
    let has_it = |stack: &[u8]| stack.split(|byte| b" +.".contains(byte)).any(&is_it);
    STACKS.read(thread, &mut [0; 2048]).is_some_and(has_it)
}

/// Whether a call has no use for a directory's times, unless it goes through an overlay.
fn only_changes(number: libc::c_long) -> bool {
    match number {
        libc::SYS_openat | libc::SYS_mkdirat | libc::SYS_unlinkat | libc::SYS_renameat2 => true,
        libc::SYS_linkat | libc::SYS_symlinkat | libc::SYS_fchmodat | libc::SYS_utimensat => true,
        // Not `rmdir`, whose number is that of an `lstat` by `int 0x80`.
        #[cfg(target_arch = "x86_64")]
        libc::SYS_renameat | libc::SYS_rename | libc::SYS_mkdir | libc::SYS_unlink | libc::SYS_chmod => true,
        _ => false,
    }
}

/// Whether a call has no use for a directory's times. Any change may have: an overlay copies them (`ovl_copy_up_one`).
fn never_stats(number: libc::c_long, arguments: [u64; 6]) -> bool {
    let only_reads = |flags| flags as libc::c_int & (libc::O_ACCMODE | libc::O_CREAT | libc::O_TRUNC) == 0;
    match number {
        libc::SYS_openat => only_reads(arguments[2]),
        libc::SYS_readlinkat | libc::SYS_faccessat | libc::SYS_faccessat2 => true,
        libc::SYS_chdir | libc::SYS_execve => true,
        #[cfg(target_arch = "x86_64")]
        libc::SYS_open => only_reads(arguments[1]),
        #[cfg(target_arch = "x86_64")]
        libc::SYS_access | libc::SYS_readlink => true,
        _ => false,
    }
}
