//! Whom a node serves: every user if it may see every caller, and otherwise only its own.
//!
//! A request leaves out much that a right answer depends on, which the node reads from `/proc`. It also opens its own
//! inodes by their handles, to have the kernel store another node's `chmod`. A node that may not do all this could let one
//! user past another's permissions. So it mounts without `allow_other`, and the kernel keeps all other users out
//! (`fuse_allow_current_process`).

use std::os::unix::fs::MetadataExt;

use rustix::process::{getegid, geteuid};
use rustix::thread::{CapabilitySet, capabilities};

/// The inode number of the user namespace that has every user (`PROC_USER_INIT_INO`).
const FIRST_USER_NAMESPACE: u64 = 0xefff_fffd;

/// For a caller's stack, for its system call and its memory, and for file handles.
const CAPABILITIES: [(CapabilitySet, &str); 3] = [
    (CapabilitySet::SYS_ADMIN, "CAP_SYS_ADMIN"),
    (CapabilitySet::SYS_PTRACE, "CAP_SYS_PTRACE"),
    (CapabilitySet::DAC_READ_SEARCH, "CAP_DAC_READ_SEARCH"),
];

/// Whether a mount that this process makes will let other users in.
pub fn serves_others() -> bool {
    lacking().is_empty()
}

/// If it will not, a sentence that says why.
pub fn single_user_notice() -> Option<String> {
    let (lacking, user, group) = (lacking(), geteuid().as_raw(), getegid().as_raw());
    (!lacking.is_empty()).then(|| {
        format!(
            "only user {user} with group {group} is served: to serve others, a node needs {}",
            lacking.join(" and ")
        )
    })
}

fn lacking() -> Vec<&'static str> {
    if !geteuid().is_root() {
        return vec!["to run as root"];
    }
    // A kernel without user namespaces has no such file.
    if std::fs::metadata("/proc/self/ns/user").is_ok_and(|it| it.ino() != FIRST_USER_NAMESPACE) {
        return vec!["to run in the host's user namespace"];
    }
    let held = capabilities(None).map_or(CapabilitySet::empty(), |sets| sets.effective);
    let missing = CAPABILITIES.into_iter().filter(|(it, _)| !held.contains(*it)).map(|(_, name)| name);
    missing
        .chain(std::fs::read("/proc/1/status").is_err().then_some("a /proc that shows every process"))
        .collect()
}
