//! Making a group of fanotify. All of root's programs share a limit of 128.

#![allow(unsafe_code)]

use std::io;
use std::os::fd::{FromRawFd, OwnedFd};
use std::time::Duration;

use allmend_env::{now, sleep};
use rustix::fs::OFlags;

const POLL: Duration = Duration::from_millis(10);

pub const NEEDS_GATE: &str = "a node needs fanotify's permission events; use a kernel with CONFIG_FANOTIFY_ACCESS_PERMISSIONS, and allow fanotify_init and fanotify_mark";

const NEEDS_GROUP: &str =
    "all of root's groups of fanotify are in use, and a node needs one; raise fs.fanotify.max_user_groups";

/// How long a new node waits for a group. Nodes that are leaving give theirs back.
const FIRST_GROUP_MAX: Duration = Duration::from_secs(20);

/// The group of fanotify for a new mount's gate. It is taken before the node joins, so a lack costs the cluster nothing.
pub struct GateGroup(pub(crate) OwnedFd);

impl GateGroup {
    /// Waits a while for one. If it `is_optional`, a lack gives `None` at once.
    pub async fn obtain(is_optional: bool) -> io::Result<Option<Self>> {
        let attempt = || Self::if_free().transpose();
        match attempt() {
            Some(group) => return group.map(Some),
            None if is_optional => {
                tracing::warn!(
                    "without fanotify, `sendfile` can find old bytes or a file's old end while this node is away: {NEEDS_GROUP}"
                );
                return Ok(None);
            }
            None => tracing::info!("waiting for a group of fanotify, since all of root's are in use"),
        }
        let began = now();
        while began.elapsed() < FIRST_GROUP_MAX {
            sleep(POLL).await;
            if let Some(group) = attempt() {
                return group.map(Some);
            }
        }
        Err(io::Error::other(format!("{NEEDS_GROUP}, or on a machine for tests give --allow-no-read-gate")))
    }

    /// One try.
    pub(crate) fn if_free() -> io::Result<Option<Self>> {
        match new_group(libc::FAN_CLASS_CONTENT) {
            Ok(group) => Ok(Some(Self(group))),
            Err(error) if error.raw_os_error() == Some(libc::EMFILE) => Ok(None),
            Err(error) => Err(io::Error::other(format!("{NEEDS_GATE} ({error})"))),
        }
    }
}

pub fn new_group(class: libc::c_uint) -> io::Result<OwnedFd> {
    new_group_opening(class, OFlags::RDONLY)
}

/// One that opens the file of each event with these flags.
pub fn new_group_opening(class: libc::c_uint, how: OFlags) -> io::Result<OwnedFd> {
    // A read that finds the queue full would go on.
    let flags = class | libc::FAN_CLOEXEC | libc::FAN_NONBLOCK | libc::FAN_UNLIMITED_QUEUE;
    let open_flags = how | OFlags::LARGEFILE | OFlags::NONBLOCK | OFlags::CLOEXEC;
    // SAFETY: the call takes no pointer, and makes a new descriptor.
    match unsafe { libc::fanotify_init(flags, open_flags.bits()) } {
        ..0 => Err(io::Error::last_os_error()),
        // SAFETY: as above.
        group => Ok(unsafe { OwnedFd::from_raw_fd(group) }),
    }
}
