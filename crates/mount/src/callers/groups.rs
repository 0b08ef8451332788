//! Which process group a thread belongs to, by a system call that is cheap enough for each `open`.

/// Zero stands for a group whose leader is outside our namespace.
#[allow(unsafe_code, reason = "rustix takes no answer of 0")]
pub fn group_of(thread: u32) -> u32 {
    // SAFETY: a plain system call.
    let group = if thread == 0 { 0 } else { unsafe { libc::getpgid(thread as libc::pid_t) } };
    // One that has gone is in no group, and no group has the id of a thread that was not its leader.
    u32::try_from(group).unwrap_or(thread)
}
