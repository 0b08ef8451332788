//! A shared mapping of a file, held by a process of its own.
//!
//! A fault on a stopped node can hold its whole address space, and one on a dead node is a SIGBUS. In this
//! process either would stop the run; in a child the first is a wait, and the second an error.
//!
//! The children come from a [`Mapper`], and not from this process. Each fork of it would make all its threads
//! copy the pages that they next write, which on 64 nodes took a quarter of the machine.

use std::fs::File;
use std::io::{self, IoSlice, IoSliceMut, Read, Write};
use std::mem::MaybeUninit;
use std::net::Shutdown;
use std::os::fd::{AsFd, BorrowedFd, OwnedFd};
use std::os::unix::net::UnixStream;

use rustix::fs::{OFlags, fcntl_getfl};
use rustix::net::{
    RecvAncillaryBuffer, RecvAncillaryMessage, RecvFlags, SendAncillaryBuffer, SendAncillaryMessage,
    SendFlags, recvmsg, sendmsg,
};
use rustix::process::{Pid, WaitOptions, wait, waitpid};

use crate::sys::{self, Mapped};

/// How much of a file is mapped. The file may be shorter.
pub const MAPPED_BYTES: usize = 256 << 10;
const LOAD: u64 = 0;
const STORE: u64 = 1;
const STORE_AND_SYNC: u64 = 2;

/// A process that starts a child for each mapping. It never holds a file, so no fault can stop it.
pub struct Mapper {
    socket: UnixStream,
    process: Pid,
}

impl Mapper {
    /// This thread must have no file open on a mount.
    pub fn new() -> io::Result<Self> {
        let ((socket, theirs), mut buffer) = (UnixStream::pair()?, vec![0; MAPPED_BYTES]);
        let (process, socket) = sys::fork(socket, || drop(fork_children(&theirs, &mut buffer)))?;
        Ok(Self { socket, process })
    }

    /// The mapping takes stores if `file` can be written.
    pub fn map(&self, file: &File) -> io::Result<Mapping> {
        let (socket, theirs) = UnixStream::pair()?;
        hand_over(&self.socket, theirs.as_fd())?;
        drop(theirs);
        hand_over(&socket, file.as_fd())?;
        let mapping = Mapping { socket };
        mapping.outcome().map(|()| mapping)
    }
}

impl Drop for Mapper {
    fn drop(&mut self) {
        let _may_have_died = self.socket.shutdown(Shutdown::Both);
        let _status_says_nothing_new = waitpid(Some(self.process), WaitOptions::empty());
    }
}

pub struct Mapping {
    socket: UnixStream,
}

impl Mapping {
    /// The first `len_bytes`, as the mapping shows them.
    pub fn load(&self, len_bytes: usize) -> io::Result<Vec<u8>> {
        self.ask([LOAD, 0, len_bytes as u64])?;
        let mut bytes = vec![0; len_bytes];
        (&self.socket).read_exact(&mut bytes).map(|()| bytes)
    }

    /// Stores `bytes` at `offset`, and calls `msync`.
    pub fn store(&self, offset: usize, bytes: &[u8]) -> io::Result<()> {
        self.send(STORE_AND_SYNC, offset, bytes)
    }

    /// The same without `msync`.
    pub fn store_unsynced(&self, offset: usize, bytes: &[u8]) -> io::Result<()> {
        self.send(STORE, offset, bytes)
    }

    fn send(&self, verb: u64, offset: usize, bytes: &[u8]) -> io::Result<()> {
        self.ask([verb, offset as u64, bytes.len() as u64])?;
        (&self.socket).write_all(bytes)?;
        self.outcome()
    }

    fn ask(&self, request: [u64; 3]) -> io::Result<()> {
        (&self.socket).write_all(request.map(u64::to_ne_bytes).as_flattened())
    }

    fn outcome(&self) -> io::Result<()> {
        let mut errno = [0; size_of::<i32>()];
        (&self.socket).read_exact(&mut errno)?;
        match i32::from_ne_bytes(errno) {
            0 => Ok(()),
            errno => Err(io::Error::from_raw_os_error(errno)),
        }
    }
}

impl Drop for Mapping {
    fn drop(&mut self) {
        let _may_have_died = self.socket.shutdown(Shutdown::Write);
        let _ends_with_the_child = io::copy(&mut self.socket, &mut io::sink());
    }
}

fn hand_over(socket: &UnixStream, descriptor: BorrowedFd<'_>) -> io::Result<()> {
    let (mut space, descriptors) = ([MaybeUninit::uninit(); rustix::cmsg_space!(ScmRights(1))], [descriptor]);
    let mut control = SendAncillaryBuffer::new(&mut space);
    control.push(SendAncillaryMessage::ScmRights(&descriptors));
    Ok(sendmsg(socket, &[IoSlice::new(&[0])], &mut control, SendFlags::NOSIGNAL).map(drop)?)
}

fn take_over(socket: &UnixStream) -> io::Result<OwnedFd> {
    let mut space = [MaybeUninit::uninit(); rustix::cmsg_space!(ScmRights(1))];
    let mut control = RecvAncillaryBuffer::new(&mut space);
    recvmsg(socket, &mut [IoSliceMut::new(&mut [0])], &mut control, RecvFlags::empty())?;
    let descriptor = match control.drain().next() {
        Some(RecvAncillaryMessage::ScmRights(mut descriptors)) => descriptors.next(),
        _ => None,
    };
    descriptor.ok_or(io::ErrorKind::UnexpectedEof.into())
}

/// The mapper's life. It must not allocate.
fn fork_children(orders: &UnixStream, buffer: &mut [u8]) -> io::Result<()> {
    loop {
        let socket = UnixStream::from(take_over(orders)?);
        sys::fork(orders.as_fd(), || drop(serve(&socket, buffer)))?;
        while let Ok(Some(_ended)) = wait(WaitOptions::NOHANG) {}
    }
}

/// The child's life. It must not allocate.
fn serve(mut socket: &UnixStream, buffer: &mut [u8]) -> io::Result<()> {
    let file = File::from(take_over(socket)?);
    let errno =
        |error: Option<&io::Error>| error.and_then(io::Error::raw_os_error).unwrap_or(0).to_ne_bytes();
    let map = if fcntl_getfl(&file)?.contains(OFlags::RDWR) { Mapped::new } else { Mapped::to_read };
    let mapped = map(&file, buffer.len());
    socket.write_all(&errno(mapped.as_ref().err()))?;
    let mapped = mapped?;
    loop {
        let mut request = [[0; size_of::<u64>()]; 3];
        socket.read_exact(request.as_flattened_mut())?;
        let [verb, offset, len_bytes] = request.map(u64::from_ne_bytes);
        let bytes = &mut buffer[..len_bytes as usize];
        if verb == LOAD {
            mapped.load(bytes);
            socket.write_all(bytes)?;
        } else {
            socket.read_exact(bytes)?;
            mapped.store(offset as usize, bytes);
            let synced = if verb == STORE_AND_SYNC { mapped.sync() } else { Ok(()) };
            socket.write_all(&errno(synced.as_ref().err()))?;
        }
    }
}
