//! The notifications that can block, sent from other threads than the event loop's.
//!
//! Dropping a page takes its lock, which an unanswered request may hold. So they have a [pool](crate::threads) that grows.
//!
//! Each is sent [apart](crate::device::apart), through a clone of the device. So a kill closes the device itself even while one is
//! blocked, and that fails the requests which the node has read.

#![allow(unsafe_code)]

use std::os::fd::{AsRawFd, OwnedFd};
use std::sync::Arc;

use allmend_fuse::protocol::notification::Notification;
use rustix::fs::{Mode, OFlags};

use crate::device::apart::apart;
use crate::device::notify;
use crate::threads::NOTIFICATIONS;

const FUSE_DEV_IOC_CLONE: libc::Ioctl = 0x8004_E500_u32 as _;

/// Sends notifications through a pool of threads.
pub struct Notifier {
    device: Arc<OwnedFd>,
}

impl Notifier {
    pub fn new(device: Arc<OwnedFd>) -> Self {
        Self { device: clone_of(&device).map_or(device, Arc::new) }
    }

    /// See [`Kernel::notify`](allmend_fuse::Kernel::notify).
    pub fn start(&self, notification: Notification) -> impl Future<Output = bool> + use<> {
        let device = self.device.clone();
        // SAFETY: it uses no other descriptor.
        let send =
            move || unsafe { apart(Some(&device), || Some(()), || Some(notify(&*device, &notification))) };
        let sent = NOTIFICATIONS.run(send);
        async { sent.await.ok().flatten().expect("the kernel refused a notification") }
    }
}

/// Another descriptor of the same connection, with a list of requests of its own.
fn clone_of(device: &OwnedFd) -> Option<OwnedFd> {
    let clone = rustix::fs::open("/dev/fuse", OFlags::RDWR | OFlags::CLOEXEC, Mode::empty()).ok()?;
    let original = device.as_raw_fd() as u32;
    // SAFETY: the kernel reads one number, which outlives the call.
    (unsafe { libc::ioctl(clone.as_raw_fd(), FUSE_DEV_IOC_CLONE, &raw const original) } == 0).then_some(clone)
}
