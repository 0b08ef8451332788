//! The privileges without which a node would give wrong answers.
//!
//! A request leaves out much that a right answer depends on, which the node reads from `/proc`. It also opens its own
//! inodes by their handles, to have the kernel store another node's `chmod` or truncate.

use std::os::unix::fs::MetadataExt;

use allmend_fuse::protocol::abi::NodeId;
use rustix::io::Errno;
use rustix::process::geteuid;
use rustix::thread::{CapabilitySet, capabilities};

use crate::device::own_calls::open_handle;

/// The inode number of the user namespace that has every user (`PROC_USER_INIT_INO`).
const FIRST_USER_NAMESPACE: u64 = 0xefff_fffd;

/// For a caller's stack, for its system call and its memory, and for file handles.
const CAPABILITIES: [(CapabilitySet, &str); 3] = [
    (CapabilitySet::SYS_ADMIN, "SYS_ADMIN"),
    (CapabilitySet::SYS_PTRACE, "SYS_PTRACE"),
    (CapabilitySet::DAC_READ_SEARCH, "DAC_READ_SEARCH"),
];

/// Fails unless this process may run a node. The error says what it lacks, and how to give it that.
pub fn expect_privileges() -> std::io::Result<()> {
    lacking().map_or(Ok(()), |lack| Err(std::io::Error::other(format!("a node needs {lack}"))))
}

fn lacking() -> Option<String> {
    if !geteuid().is_root() {
        return Some("to run as root; use sudo".into());
    }
    // A kernel without user namespaces has no such file.
    if std::fs::metadata("/proc/self/ns/user").is_ok_and(|it| it.ino() != FIRST_USER_NAMESPACE) {
        return Some(
            "the host's user namespace; mount on the host, and bind the mount into the container".into(),
        );
    }
    let held = capabilities(None).map_or(CapabilitySet::empty(), |sets| sets.effective);
    let missing = CAPABILITIES.into_iter().filter(|(it, _)| !held.contains(*it));
    let missing = Vec::from_iter(missing.map(|(_, name)| name));
    if !missing.is_empty() {
        let (names, flags) = (missing.join(" and CAP_"), missing.join(" --cap-add "));
        return Some(format!("CAP_{names}; in a container, give --cap-add {flags}"));
    }
    // Where the call is allowed, it fails only because `/proc` has no handles.
    let forbids_handles =
        |place| matches!(open_handle(place, (NodeId::ROOT, 0)), Err(Errno::PERM | Errno::NOSYS));
    let lack = match () {
        () if std::fs::read("/proc/1/status").is_err() => "a /proc that shows every process; mount one",
        () if std::fs::read("/proc/sys/kernel/yama/ptrace_scope").is_ok_and(|it| it == b"3\n") => {
            "to read its callers' system calls; boot with kernel.yama.ptrace_scope at 2 or less"
        }
        () if std::fs::File::open("/proc").is_ok_and(forbids_handles) => {
            "open_by_handle_at; allow that system call in its seccomp profile"
        }
        () => return None,
    };
    Some(lack.into())
}
