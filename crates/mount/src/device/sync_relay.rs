//! Hearing of `sync`, on a kernel that does not tell an ordinary FUSE mount.
//!
//! From Linux 6.18 it does tell a file system of the type `fuseblk`. So the node keeps an empty one, the *relay*, on a
//! loop device. No path leads to it, and both go with their last descriptor, however the node ends.
//!
//! `sync` waits for the node's answer, but not for ever: the kernel ends a relay that leaves it unanswered for too long.

#![allow(unsafe_code)]

use std::io;
use std::os::fd::{AsRawFd, OwnedFd};

use allmend_fuse::protocol::abi::{self, InHeader, InitOut, Opcode, feature};
use allmend_fuse::protocol::reply::Reply;
use allmend_fuse::protocol::request::Request;
use rustix::fs::{MemfdFlags, Mode, OFlags, ftruncate, memfd_create};
use rustix::io::Errno;
use rustix::mount::{FsMountFlags, FsOpenFlags, MountAttrFlags};
use rustix::mount::{fsconfig_create, fsconfig_set_string, fsmount, fsopen};
use tokio::io::Interest;
use tokio::io::unix::AsyncFd;
use zerocopy::IntoBytes;

use crate::device::receive;

/// It outlasts a failover of the array. The kernel looks every 15 s.
const TIMEOUT_SECONDS: u16 = 100;

/// The least that the kernel will read a request into.
const REQUEST_BYTES: usize = 8192;

/// Nodes that start together are all offered the same free loop device, and one gets it.
const LOOP_TRIES: usize = 1000;

const LOOP_CTL_GET_FREE: libc::Ioctl = 0x4C82;
const LOOP_CONFIGURE: libc::Ioctl = 0x4C0A;
const LO_FLAGS_AUTOCLEAR: u32 = 4;

/// The kernel's `loop_config`.
#[repr(C)]
struct LoopConfig {
    file: u32,
    _before: [u32; 14],
    flags: u32,
    _after: [u64; 30],
}

/// A relay that has been made, and is not listened to yet.
pub struct Unheard {
    device: OwnedFd,
    root: OwnedFd,
}

/// A relay that is listened to.
pub struct SyncRelay {
    // This must be closed first. To close the root while the connection stands waits for the node's own answer.
    device: AsyncFd<OwnedFd>,
    _root: OwnedFd,
}

impl Unheard {
    /// It takes the machine's own root, and may block for a moment.
    pub fn make() -> io::Result<Self> {
        let (_held, source) = empty_loop_device()?;
        let device =
            rustix::fs::open("/dev/fuse", OFlags::RDWR | OFlags::NONBLOCK | OFlags::CLOEXEC, Mode::empty())?;
        let (context, fd) = (fsopen("fuseblk", FsOpenFlags::FSOPEN_CLOEXEC)?, device.as_raw_fd().to_string());
        let settings =
            [("source", &*source), ("fd", &fd), ("rootmode", "40000"), ("user_id", "0"), ("group_id", "0")];
        settings.into_iter().try_for_each(|(key, value)| fsconfig_set_string(&context, key, value))?;
        fsconfig_create(&context)?;
        let root = fsmount(&context, FsMountFlags::FSMOUNT_CLOEXEC, MountAttrFlags::empty())?;
        Ok(Self { device, root })
    }

    pub fn listen(self) -> io::Result<SyncRelay> {
        let Self { root, device } = self;
        // SAFETY: an `OwnedFd` keeps one and the same descriptor open for as long as it lives.
        let device =
            unsafe { AsyncFd::register_with_interest(device, Interest::READABLE | Interest::ERROR) }?;
        Ok(SyncRelay { device, _root: root })
    }
}

impl SyncRelay {
    /// The request of the next `sync`, which waits for [`SyncRelay::answer`]. `None` once the kernel has ended the relay.
    pub async fn next(&self) -> Option<InHeader> {
        let mut buffer = vec![0; REQUEST_BYTES];
        loop {
            let request = Request::parse(receive(&self.device, &mut buffer).await.ok()??)?;
            match request.opcode() {
                Some(Opcode::Syncfs) => return Some(request.header),
                Some(Opcode::Init) => self.reply(&request.header, Ok(terms())),
                Some(Opcode::Interrupt | Opcode::Forget | Opcode::BatchForget) => {}
                _ => self.reply(&request.header, Err(Errno::NOSYS)),
            }
        }
    }

    /// Lets a `sync` go on. It has no way to report an error.
    pub fn answer(&self, request: &InHeader) {
        self.reply(request, Ok(Reply::Empty));
    }

    fn reply(&self, request: &InHeader, reply: Result<Reply, Errno>) {
        // It fails only if the relay has ended.
        _ = rustix::io::write(&self.device, &Reply::to_bytes(request.unique, &reply));
    }
}

fn terms() -> Reply {
    let terms = InitOut {
        major: abi::MAJOR,
        minor: abi::MINOR,
        flags: feature::INIT_EXT as u32,
        flags_high: (feature::REQUEST_TIMEOUT >> 32) as u32,
        request_timeout_seconds: TIMEOUT_SECONDS,
        ..Default::default()
    };
    Reply::Data(terms.as_bytes().to_vec().into())
}

/// A loop device that is free again once nobody has it open, and its path.
fn empty_loop_device() -> io::Result<(OwnedFd, String)> {
    let open = |path: &str| rustix::fs::open(path, OFlags::RDWR | OFlags::CLOEXEC, Mode::empty());
    let (control, file) = (open("/dev/loop-control")?, memfd_create("allmend-sync", MemfdFlags::CLOEXEC)?);
    ftruncate(&file, 4096)?;
    let config = LoopConfig {
        file: file.as_raw_fd() as u32,
        _before: [0; 14],
        flags: LO_FLAGS_AUTOCLEAR,
        _after: [0; 30],
    };
    let checked = |outcome| if outcome < 0 { Err(io::Error::last_os_error()) } else { Ok(outcome) };
    let take_next = || {
        // SAFETY: it takes no argument.
        let number = checked(unsafe { libc::ioctl(control.as_raw_fd(), LOOP_CTL_GET_FREE) })?;
        let path = format!("/dev/loop{number}");
        let device = open(&path)?;
        // SAFETY: `config` is a whole `loop_config`, and outlives the call.
        checked(unsafe { libc::ioctl(device.as_raw_fd(), LOOP_CONFIGURE, &raw const config) })?;
        Ok((device, path))
    };
    let is_taken = |error: &io::Error| matches!(error.raw_os_error(), Some(libc::EBUSY | libc::ENXIO));
    let mut tries = std::iter::repeat_with(take_next).take(LOOP_TRIES);
    tries.find(|it| !it.as_ref().is_err_and(is_taken)).unwrap_or(Err(Errno::BUSY.into()))
}
