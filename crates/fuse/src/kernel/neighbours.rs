//! Reads whose buffer is a shared mapping of a file on another Allmend mount of this machine, a *neighbour*.
//!
//! The neighbour may drop the buffer's pages while the read waits (`calls/pinned.rs`), and never hears of the read. So
//! before this node replies, it stores the bytes to the caller's mapping as one of its threads could. The neighbour
//! then treats them like any other store, and the reply copies the same bytes once more.
//!
//! A look at each reader's mappings is costly. So a node holds a lock on one byte of `/dev/fuse`, whose offset is the
//! number of its connection, from before it fills a page that can be pinned until no mapping is left.

#![allow(unsafe_code)]

use std::cell::Cell;
use std::ops::Range;
use std::os::fd::{AsRawFd, OwnedFd};
use std::sync::Arc;

use bytes::Bytes;
use tokio::sync::oneshot;

use super::apart::apart;
use super::{Buffer, MappedPart, callers};

/// The length of a lock that reaches as far as any can.
const TO_THE_END: u32 = 0;

/// What this node tells its neighbours, and learns of them.
pub struct Neighbours {
    device: Arc<OwnedFd>,
    connection: u32,
    is_announced: Cell<bool>,
}

impl Neighbours {
    pub fn new(device: Arc<OwnedFd>, connection: u32) -> Self {
        Self { device, connection, is_announced: false.into() }
    }

    /// Says whether this mount `has_mappings`. A lock that is refused is asked for again next time.
    pub fn announce(&self, has_mappings: bool) {
        let kind = if has_mappings { libc::F_RDLCK } else { libc::F_UNLCK };
        if self.is_announced.get() != has_mappings
            && lock(&self.device, libc::F_OFD_SETLK, kind, self.connection, 1).is_some()
        {
            self.is_announced.set(has_mappings);
        }
    }

    /// See [`Kernel::store_for_neighbours`](super::Kernel::store_for_neighbours).
    pub fn store(
        &self,
        thread: u32,
        ino: u64,
        offset: u64,
        data: &Bytes,
    ) -> Option<impl Future<Output = bool> + use<>> {
        if !is_locked(&self.device, 0, TO_THE_END) {
            return None;
        }
        let (device, data) = (self.device.clone(), data.clone());
        let bytes = offset..offset + data.len() as u64;
        let look = move || callers::foreign_buffer_of(thread, &|it| is_locked(&device, it, 1), ino, bytes);
        Some(async move {
            let parts = match tokio::task::spawn_blocking(look).await {
                Ok(Buffer::Elsewhere) => return true,
                Ok(Buffer::Mapped(parts)) if parts.is_empty() => return true,
                Ok(Buffer::Mapped(parts)) => parts,
                _ => return false,
            };
            // It waits for as long as the neighbour does, and so must not be among the threads that an exit waits for.
            let (done, stored) = oneshot::channel();
            let store = move || {
                let store_all = || parts.iter().try_for_each(|part| store_part(thread, part, &data));
                // SAFETY: it uses no descriptor.
                _ = done.send(unsafe { apart(None, || Some(()), store_all) }.is_some());
            };
            std::thread::Builder::new().spawn(store).is_ok() && stored.await == Ok(true)
        })
    }
}

fn store_part(thread: u32, part: &MappedPart, data: &[u8]) -> Option<()> {
    let Range { start, end } = part.bytes;
    let ours = libc::iovec { iov_base: data[start..end].as_ptr().cast_mut().cast(), iov_len: end - start };
    let theirs = libc::iovec { iov_base: part.address as _, iov_len: end - start };
    // SAFETY: the kernel only reads `data`, and the other address is not ours.
    let count = unsafe { libc::process_vm_writev(thread as _, &ours, 1, &theirs, 1, 0) };
    (count == ours.iov_len as isize).then_some(())
}

/// Whether another node has announced any of so many connections, from the `first` on.
fn is_locked(device: &OwnedFd, first: u32, count: u32) -> bool {
    lock(device, libc::F_OFD_GETLK, libc::F_WRLCK, first, count).is_some_and(|kind| kind != libc::F_UNLCK)
}

/// Returns the kind of lock that the kernel has answered with.
fn lock(device: &OwnedFd, command: i32, kind: i32, start: u32, length: u32) -> Option<i32> {
    let (l_type, l_whence) = (kind as _, libc::SEEK_SET as _);
    let mut lock = libc::flock { l_type, l_whence, l_start: start.into(), l_len: length.into(), l_pid: 0 };
    // SAFETY: the kernel uses only `lock`, which outlives the call.
    (unsafe { libc::fcntl(device.as_raw_fd(), command, &raw mut lock) } == 0).then_some(lock.l_type.into())
}
