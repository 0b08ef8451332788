//! A place for the [gate](super::gate)'s groups of fanotify, which several processes share and one of them can empty.
//!
//! A group ends with its last descriptor, so no process may keep one. They are kept in flight instead, in the first message
//! of a socket that is connected to itself. Whoever needs them peeks. Nothing here allocates or blocks.

use std::io::{self, IoSlice, IoSliceMut};
use std::mem::MaybeUninit;
use std::os::fd::{AsFd, BorrowedFd, OwnedFd};

use rustix::net::{self, AddressFamily, RecvFlags, SendFlags, SocketAddrUnix, SocketFlags, SocketType};
use rustix::net::{RecvAncillaryBuffer, RecvAncillaryMessage, SendAncillaryBuffer, SendAncillaryMessage};

/// One group, or two while it is being replaced. The kernel asks the first one first. It also closes that first if the socket
/// ends, as it must: the second cannot end while a read waits at the first.
pub type Groups = [Option<OwnedFd>; 2];

pub fn holding(group: &OwnedFd) -> io::Result<OwnedFd> {
    let flags = SocketFlags::CLOEXEC | SocketFlags::NONBLOCK;
    let socket = net::socket_with(AddressFamily::UNIX, SocketType::DGRAM, flags, None)?;
    // The kernel makes up a name. Once the socket is connected, nobody else can send to that.
    net::bind(&socket, &SocketAddrUnix::new_unnamed())?;
    net::connect(&socket, &net::getsockname(&socket)?)?;
    while receive(&socket, RecvFlags::empty()).is_ok() {}
    put(&socket, &[group.as_fd()])?;
    Ok(socket)
}

/// Copies of what `socket` holds.
pub fn peek(socket: &OwnedFd) -> Groups {
    receive(socket, RecvFlags::PEEK).map(|(_, groups)| groups).unwrap_or_default()
}

/// Makes `socket` hold these `groups`. It is not empty at any moment.
pub fn put(socket: &OwnedFd, groups: &[BorrowedFd<'_>]) -> io::Result<()> {
    let mut space = [MaybeUninit::uninit(); rustix::cmsg_space!(ScmRights(2))];
    let mut control = SendAncillaryBuffer::new(&mut space);
    assert!(control.push(SendAncillaryMessage::ScmRights(groups)));
    // A node that was killed here may have left more than one message, so this one must be known from all others.
    let stamp = rustix::time::clock_gettime(rustix::time::ClockId::Monotonic);
    let stamp = (stamp.tv_sec * 1_000_000_000 + stamp.tv_nsec).to_ne_bytes();
    net::sendmsg(socket, &[IoSlice::new(&stamp)], &mut control, SendFlags::empty())?;
    while receive(socket, RecvFlags::PEEK)?.0 != stamp {
        receive(socket, RecvFlags::empty())?;
    }
    Ok(())
}

fn receive(socket: &OwnedFd, flags: RecvFlags) -> io::Result<([u8; 8], Groups)> {
    let mut space = [MaybeUninit::uninit(); rustix::cmsg_space!(ScmRights(2))];
    let (mut stamp, mut control) = ([0; 8], RecvAncillaryBuffer::new(&mut space));
    net::recvmsg(socket, &mut [IoSliceMut::new(&mut stamp)], &mut control, flags | RecvFlags::CMSG_CLOEXEC)?;
    let groups = match control.drain().next() {
        Some(RecvAncillaryMessage::ScmRights(mut groups)) => [groups.next(), groups.next()],
        _ => Groups::default(),
    };
    Ok((stamp, groups))
}
