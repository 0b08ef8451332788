//! The notifications that can block, sent from other threads than the event loop's.
//!
//! Dropping a page takes its lock, which an unanswered request may hold. So they have a [pool](crate::threads) that grows.
//!
//! Each is sent [apart](crate::apart), through a clone of the device. So a kill closes the device itself even while one is
//! blocked, and that fails the requests which the node has read.

#![allow(unsafe_code)]

use std::cell::RefCell;
use std::os::fd::{AsRawFd, OwnedFd};
use std::sync::atomic::AtomicU32;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::{Arc, Weak};

use allmend_fuse::protocol::abi::NodeId;
use allmend_fuse::protocol::notification::Notification;
use rustix::fs::{Mode, OFlags};

use crate::apart::apart;
use crate::callers::procfs::is_blocked;
use crate::device::notify;
use crate::threads::NOTIFICATIONS;

const FUSE_DEV_IOC_CLONE: libc::Ioctl = 0x8004_E500_u32 as _;

/// Sends notifications through a pool of threads.
pub struct Notifier {
    device: Arc<OwnedFd>,
    /// The raises of a size that have not ended, each with its thread, or 0 until it has one.
    raises: RefCell<Vec<(NodeId, Weak<AtomicU32>)>>,
}

impl Notifier {
    pub fn new(device: Arc<OwnedFd>) -> Self {
        Self { device: clone_of(&device).map_or(device, Arc::new), raises: RefCell::default() }
    }

    /// See [`Kernel::notify`](allmend_fuse::Kernel::notify).
    pub fn start(&self, notification: Notification) -> impl Future<Output = bool> + use<> {
        let (device, thread) = (self.device.clone(), Arc::new(AtomicU32::new(0)));
        if let Notification::RaiseSize(inode, _) = notification {
            let mut raises = self.raises.borrow_mut();
            if raises.len() == raises.capacity() {
                raises.retain(|(_, thread)| thread.strong_count() > 0);
            }
            raises.push((inode, Arc::downgrade(&thread)));
        }
        let sent = NOTIFICATIONS.run(move || {
            let introduce = || {
                thread.store(rustix::thread::gettid().as_raw_pid() as u32, SeqCst);
                Some(())
            };
            // SAFETY: it uses no other descriptor.
            unsafe { apart(Some(&device), introduce, || Some(notify(&*device, &notification))) }
        });
        async { sent.await.ok().flatten().expect("the kernel refused a notification") }
    }

    /// The same for several, which share one thread.
    pub fn start_all(&self, notifications: Vec<Notification>) -> impl Future<Output = ()> + use<> {
        let device = self.device.clone();
        let sent = NOTIFICATIONS.run(move || {
            let send = || Some(notifications.iter().filter(|it| notify(&*device, it)).count());
            // SAFETY: they use no other descriptor.
            unsafe { apart(Some(&device), || Some(()), send) }
        });
        async { _ = sent.await.ok().flatten().expect("the kernel refused a notification") }
    }

    /// See [`Kernel::has_yet_to_raise`](allmend_fuse::Kernel::has_yet_to_raise).
    pub fn has_yet_to_raise(&self, inode: NodeId) -> bool {
        let is_on_its_way =
            |thread: &Weak<AtomicU32>| thread.upgrade().is_some_and(|it| !is_blocked(it.load(SeqCst)));
        self.raises.borrow().iter().any(|(raised, thread)| *raised == inode && is_on_its_way(thread))
    }
}

/// Another descriptor of the same connection, with a list of requests of its own.
fn clone_of(device: &OwnedFd) -> Option<OwnedFd> {
    let clone = rustix::fs::open("/dev/fuse", OFlags::RDWR | OFlags::CLOEXEC, Mode::empty()).ok()?;
    let original = device.as_raw_fd() as u32;
    // SAFETY: the kernel reads one number, which outlives the call.
    (unsafe { libc::ioctl(clone.as_raw_fd(), FUSE_DEV_IOC_CLONE, &raw const original) } == 0).then_some(clone)
}
