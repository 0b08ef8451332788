//! What a supervisor says to its node, and to the supervisor that takes its place.
//!
//! The two may be of different releases, so a message never changes its meaning, and a new field needs a default.

#![allow(unsafe_code)]

use std::io::{self, IoSlice, IoSliceMut};
use std::mem::MaybeUninit;
use std::os::fd::{AsFd, BorrowedFd, OwnedFd};
use std::sync::Arc;

use rustix::io::Errno;
use rustix::net::{AddressFamily, RecvFlags, SendFlags, SocketFlags, SocketType};
use rustix::net::{RecvAncillaryBuffer, RecvAncillaryMessage, SendAncillaryBuffer, SendAncillaryMessage};
use serde::{Deserialize, Serialize};
use tokio::io::Interest;
use tokio::io::unix::AsyncFd;

use crate::mountpoint::Attachment;

const BYTES_MAX: usize = 64 << 10;
const DESCRIPTORS_MAX: usize = 8;

#[derive(Debug, Serialize, Deserialize)]
pub enum Message {
    /// To a new node, with the tables, the watchdogs' line and, if it is mounted, the device and any gate.
    Start { mounted: Option<Mounted>, is_upgrade: bool },
    /// From the first node, with the device and any gate.
    Mounted(Mounted),
    /// The answer: the mount can now be reloaded.
    Kept,
    /// From the node of an upgrade: it has found nothing that would keep it from taking over.
    Fit,
    /// To that node, once its predecessor has ended.
    Go,
    /// A node answers programs. It is passed on to whoever has asked for an upgrade.
    Serving,
    /// A node is to hand over. Another supervisor may ask for that.
    HandOver,
    /// To that supervisor: the node has ended.
    Gone,
    /// What was asked for has not been done, for this reason, and the mount goes on as it was.
    Refused(String),
    /// From a node that is about to exit with this code.
    Exiting(u8),
    /// From a command: the supervisor is to upgrade its node to the program that is now installed.
    Reload,
    /// From another supervisor, which is to take this one's place.
    Inherit,
    /// The answer, with the supervisor's end of the line and its listener, and then as for [`Message::Start`].
    Holdings(Mounted),
}

/// What no successor can change.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Mounted {
    pub attachment: Attachment,
    /// See [`allmend_fuse::as_agreed`].
    pub first_request: Vec<u8>,
    pub volume: [u8; 16],
    pub root: [u8; 16],
    /// The inode of the PID namespace in which requests name their senders.
    pub pid_namespace: u64,
    /// The options that have shaped the kernel's side, as they are typed.
    pub options: Vec<String>,
}

/// A descriptor, and a way to wait until it can be read.
pub struct Watched(AsyncFd<Arc<OwnedFd>>);

impl Watched {
    pub fn new(file: OwnedFd) -> io::Result<Self> {
        // SAFETY: an `Arc<OwnedFd>` keeps one and the same descriptor open for as long as it lives.
        Ok(Self(unsafe { AsyncFd::register_with_interest(Arc::new(file), Interest::READABLE) }?))
    }

    /// Returns what `read` gives, once that is anything but `EAGAIN`.
    pub async fn read<T>(&self, mut read: impl FnMut(BorrowedFd<'_>) -> Result<T, Errno>) -> io::Result<T> {
        self.0
            .async_io(Interest::READABLE, |file| Ok(rustix::io::retry_on_intr(|| read(file.as_fd()))?))
            .await
    }
}

impl AsFd for Watched {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.0.get_ref().as_fd()
    }
}

pub fn socket_pair() -> io::Result<(OwnedFd, OwnedFd)> {
    Ok(rustix::net::socketpair(AddressFamily::UNIX, SocketType::SEQPACKET, SocketFlags::CLOEXEC, None)?)
}

pub struct Channel(Watched);

pub type Received = (Message, Vec<OwnedFd>);

impl Channel {
    pub fn new(socket: OwnedFd) -> io::Result<Self> {
        Watched::new(socket).map(Self)
    }

    /// A failure means that the other side has ended, which shows in other ways.
    pub fn send(&self, message: &Message, descriptors: &[BorrowedFd<'_>]) {
        let bytes = serde_json::to_vec(message).expect("it has no map");
        let mut space = [MaybeUninit::uninit(); rustix::cmsg_space!(ScmRights(DESCRIPTORS_MAX))];
        let mut control = SendAncillaryBuffer::new(&mut space);
        assert!(descriptors.is_empty() || control.push(SendAncillaryMessage::ScmRights(descriptors)));
        let flags = SendFlags::NOSIGNAL | SendFlags::DONTWAIT;
        _ = rustix::net::sendmsg(&self.0, &[IoSlice::new(&bytes)], &mut control, flags);
    }

    /// `None` once the other side has ended, or has said what this release does not understand. It may be cancelled.
    pub async fn receive(&self) -> Option<Received> {
        self.0.read(receive).await.ok()?
    }

    /// The same, but `None` also if nothing is waiting.
    pub fn try_receive(&self) -> Option<Received> {
        receive(self.0.as_fd()).ok()?
    }
}

fn receive(socket: BorrowedFd<'_>) -> Result<Option<Received>, Errno> {
    let mut space = [MaybeUninit::uninit(); rustix::cmsg_space!(ScmRights(DESCRIPTORS_MAX))];
    let (mut bytes, mut control) = (vec![0; BYTES_MAX], RecvAncillaryBuffer::new(&mut space));
    let flags = RecvFlags::CMSG_CLOEXEC | RecvFlags::DONTWAIT;
    let mut read = || rustix::net::recvmsg(socket, &mut [IoSliceMut::new(&mut bytes)], &mut control, flags);
    let message = match read() {
        // The other side has ended with a message unread. Its own last ones are still there.
        Err(Errno::CONNRESET) => read(),
        first => first,
    }?;
    // Descriptors are missing for want of room, and a successor would take its mount for one without a read gate.
    if message.flags.contains(rustix::net::ReturnFlags::CTRUNC) {
        return Ok(None);
    }
    let mut descriptors = Vec::new();
    for part in control.drain() {
        if let RecvAncillaryMessage::ScmRights(some) = part {
            descriptors.extend(some);
        }
    }
    Ok(serde_json::from_slice(&bytes[..message.bytes]).ok().map(|message| (message, descriptors)))
}
