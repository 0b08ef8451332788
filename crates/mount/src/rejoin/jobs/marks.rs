//! A mark on a barred process that all its descendants inherit. It finds one whose parent has exited before its first call,
//! as after `setsid -f`, of which `/proc` keeps no trace.
//!
//! The mark is the soft limit `RLIMIT_LOCKS`, which Linux passes on and does not enforce.

use std::ptr::null;

/// Far more locks than there can be. The id of the marked process is added to it.
const BASE: u64 = 0x616c_6c6d << 32;

/// The limit that `process` had.
#[allow(unsafe_code, reason = "rustix cannot read another process's limit without setting it")]
fn limit(process: u32, new: Option<&libc::rlimit64>) -> Option<libc::rlimit64> {
    let mut old = libc::rlimit64 { rlim_cur: 0, rlim_max: 0 };
    let new = new.map_or(null(), std::ptr::from_ref);
    // SAFETY: each pointer is null or leads to such a structure.
    (unsafe { libc::prlimit64(process as libc::pid_t, libc::RLIMIT_LOCKS, new, &mut old) } == 0)
        .then_some(old)
}

/// Marks `process` with its own id. False if it has gone, or its limits are not ours to set.
pub fn set(process: u32) -> bool {
    let rlim_cur = BASE + u64::from(process);
    let marked = |old: libc::rlimit64| libc::rlimit64 { rlim_cur, rlim_max: old.rlim_max.max(rlim_cur) };
    limit(process, None).and_then(|old| limit(process, Some(&marked(old)))).is_some()
}

/// The id of the process from which `process` has its mark.
pub fn of(process: u32) -> Option<u32> {
    limit(process, None)?.rlim_cur.checked_sub(BASE)?.try_into().ok()
}
