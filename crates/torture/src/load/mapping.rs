//! A shared mapping of a file, held by a process of its own.
//!
//! A fault on a stopped node can hold its whole address space, and one on a dead node is a SIGBUS. In this
//! process either would stop the run; in a child the first is a wait, and the second an error.

use std::fs::File;
use std::io::{self, Read, Write};
use std::net::Shutdown;
use std::os::unix::net::UnixStream;

use rustix::process::{Pid, WaitOptions, waitpid};

use crate::sys::{self, Mapped};

const LOAD: u64 = 0;
const STORE: u64 = 1;

pub struct Mapping {
    socket: UnixStream,
    child: Pid,
}

impl Mapping {
    /// Maps the first `len_bytes` of `file`, which may be shorter.
    pub fn new(file: &File, len_bytes: usize) -> io::Result<Self> {
        let ((socket, theirs), mut buffer) = (UnixStream::pair()?, vec![0; len_bytes]);
        let (child, socket) = sys::fork(socket, || drop(serve(&theirs, file, &mut buffer)))?;
        drop(theirs);
        let mapping = Self { socket, child };
        mapping.outcome().map(|()| mapping)
    }

    /// The first `len_bytes`, as the mapping shows them.
    pub fn load(&self, len_bytes: usize) -> io::Result<Vec<u8>> {
        self.ask([LOAD, 0, len_bytes as u64])?;
        let mut bytes = vec![0; len_bytes];
        (&self.socket).read_exact(&mut bytes).map(|()| bytes)
    }

    /// Stores `bytes` at `offset`, and calls `msync`.
    pub fn store(&self, offset: usize, bytes: &[u8]) -> io::Result<()> {
        self.ask([STORE, offset as u64, bytes.len() as u64])?;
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
        // Closing would not do: a later child has a copy of the socket.
        let _may_have_died = self.socket.shutdown(Shutdown::Both);
        let _status_says_nothing_new = waitpid(Some(self.child), WaitOptions::empty());
    }
}

/// The child's life. It must not allocate.
fn serve(mut socket: &UnixStream, file: &File, buffer: &mut [u8]) -> io::Result<()> {
    let errno =
        |error: Option<&io::Error>| error.and_then(io::Error::raw_os_error).unwrap_or(0).to_ne_bytes();
    let mapped = Mapped::new(file, buffer.len());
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
            socket.write_all(&errno(mapped.store(offset as usize, bytes).as_ref().err()))?;
        }
    }
}
