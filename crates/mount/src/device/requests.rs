//! Reading the kernel's requests, in its order.

#![allow(unsafe_code)]

use std::cell::RefCell;
use std::io;
use std::os::fd::OwnedFd;
use std::sync::Arc;

use allmend_fuse::protocol::abi::REQUEST_BYTES_MAX;
use bytes::Bytes;
use rustix::buffer::spare_capacity;
use rustix::io::Errno;
use tokio::io::Interest;
use tokio::io::unix::AsyncFd;

const INTEREST: Interest = Interest::READABLE.add(Interest::ERROR);

/// A request of this size keeps the memory that it was read into. A smaller one is copied out.
const KEPT_BYTES_MIN: usize = 128 << 10;

pub struct Requests {
    device: AsyncFd<Arc<OwnedFd>>,
    buffer: RefCell<Vec<u8>>,
}

impl Requests {
    pub fn new(device: Arc<OwnedFd>) -> io::Result<Self> {
        // SAFETY: an `Arc<OwnedFd>` keeps one and the same descriptor open for as long as it lives.
        let device = unsafe { AsyncFd::register_with_interest(device, INTEREST) }?;
        Ok(Self { device, buffer: RefCell::default() })
    }

    /// The next request, or `None` once the file system is unmounted.
    pub async fn receive(&self) -> io::Result<Option<Bytes>> {
        loop {
            let mut ready = self.device.ready(INTEREST).await?;
            match self.read() {
                Ok(request) => return Ok(Some(request)),
                Err(Errno::AGAIN) => ready.clear_ready(),
                Err(Errno::NODEV) => return Ok(None),
                Err(errno) => return Err(errno.into()),
            }
        }
    }

    /// The same, but `None` also if no request is waiting.
    pub fn try_receive(&self) -> Option<Bytes> {
        match self.read() {
            Err(Errno::AGAIN | Errno::NODEV) => None,
            request => Some(request.expect("a mounted device can be read")),
        }
    }

    fn read(&self) -> Result<Bytes, Errno> {
        let buffer = &mut self.buffer.borrow_mut();
        read_into(self.device.get_ref(), buffer).map(|()| take_request(buffer))
    }
}

/// Replaces what `buffer` holds with the next request. It fails with `AGAIN` if none waits, and `NODEV` if none will come.
pub fn read_into(device: &OwnedFd, buffer: &mut Vec<u8>) -> Result<(), Errno> {
    buffer.clear();
    buffer.reserve_exact(REQUEST_BYTES_MAX);
    loop {
        match rustix::io::read(device, spare_capacity(buffer)) {
            Err(Errno::INTR | Errno::NOENT) => {}
            Err(Errno::CONNABORTED) => return Err(Errno::NODEV),
            outcome => return outcome.map(drop),
        }
    }
}

/// The request that `buffer` holds, in memory of its own.
pub fn take_request(buffer: &mut Vec<u8>) -> Bytes {
    match buffer.len() {
        ..KEPT_BYTES_MIN => Bytes::copy_from_slice(buffer),
        // This gives back the unused end, in place.
        _ => std::mem::take(buffer).into_boxed_slice().into(),
    }
}
