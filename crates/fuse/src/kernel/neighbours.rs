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
use std::fs::File;
use std::os::fd::{AsRawFd, OwnedFd};
use std::sync::Arc;

use bytes::Bytes;
use rustix::io::{pread, pwrite};
use tokio::sync::oneshot;

use super::apart::apart;
use super::{Buffer, MappedPart, callers};

/// The length of a lock that reaches as far as any can.
const TO_THE_END: u32 = 0;

/// How much is stored at once, and how often that is tried.
const PIECE_BYTES: usize = 4096;
const TRIES_MAX: usize = 100;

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
        let look = move || {
            let find =
                || callers::foreign_buffer_of(thread, &|it| is_locked(&device, it, 1), ino, bytes.clone());
            if is_elsewhere(&find()) {
                return (Buffer::Elsewhere, None);
            }
            // A killed caller's id can pass to a set-user-ID program. This descriptor stays with the memory that it has
            // now, so only what is found from here on is stored.
            let memory = File::options().read(true).write(true).open(format!("/proc/{thread}/mem"));
            (find(), memory.ok().map(OwnedFd::from))
        };
        Some(async move {
            let (parts, memory) = match tokio::task::spawn_blocking(look).await {
                Ok((buffer, _)) if is_elsewhere(&buffer) => return true,
                Ok((Buffer::Mapped(parts), Some(memory))) => (parts, memory),
                _ => return false,
            };
            // It waits for as long as the neighbour does, and so must not be among the threads that an exit waits for.
            let (done, stored) = oneshot::channel();
            let store = move || {
                let store_all = || parts.iter().try_for_each(|part| store_part(&memory, part, &data));
                // SAFETY: it uses no other descriptor.
                _ = done.send(unsafe { apart(Some(&memory), || Some(()), store_all) }.is_some());
            };
            std::thread::Builder::new().spawn(store).is_ok() && stored.await == Ok(true)
        })
    }
}

fn is_elsewhere(buffer: &Buffer) -> bool {
    matches!(buffer, Buffer::Elsewhere) || matches!(buffer, Buffer::Mapped(parts) if parts.is_empty())
}

/// The kernel pins a page for this store too, and so can lose it in the same way. But it marks the page dirty
/// afterwards, so bytes that can then be read back are safe.
fn store_part(memory: &OwnedFd, part: &MappedPart, data: &[u8]) -> Option<()> {
    let mut pieces = data[part.bytes.clone()].chunks(PIECE_BYTES).zip((part.address..).step_by(PIECE_BYTES));
    pieces.try_for_each(|(piece, address)| {
        let found = &mut [0; PIECE_BYTES][..piece.len()];
        for _ in 0..TRIES_MAX {
            let counts = [pwrite(memory, piece, address).ok()?, pread(memory, &mut *found, address).ok()?];
            if counts == [piece.len(); 2] && found == piece {
                return Some(());
            }
        }
        None
    })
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
