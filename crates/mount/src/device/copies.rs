//! Keeping each request in the tables from the moment that it is read, since a kernel before Linux 6.9 never sends one again.

#![allow(unsafe_code)]

use std::os::fd::{AsRawFd, OwnedFd};
use std::sync::atomic::Ordering::SeqCst;

use allmend_fuse::protocol::request::Request;
use allmend_fuse::tables::Tables;
use bytes::Bytes;
use futures::FutureExt;
use rustix::io::Errno;

use super::requests::{finish_read, take_request};

fn inbox_bytes(tables: &Tables) -> impl Iterator<Item = u8> {
    tables.header.inbox().iter().flat_map(|word| word.load(SeqCst).to_ne_bytes())
}

/// Reads the next request by way of `buffer`, which has room for any, and keeps a copy.
pub fn read_and_keep(device: &OwnedFd, buffer: &mut Vec<u8>, tables: &Tables) -> Result<Bytes, Errno> {
    buffer.clear();
    let inbox = tables.header.inbox();
    let (start, rest) = buffer.spare_capacity_mut().split_at_mut(size_of_val(inbox));
    let parts = [
        libc::iovec { iov_base: inbox.as_ptr().cast_mut().cast(), iov_len: start.len() },
        libc::iovec { iov_base: rest.as_mut_ptr().cast(), iov_len: rest.len() },
    ];
    let len = finish_read(|| {
        // SAFETY: both parts are writable, and no other process uses the inbox while this one lives.
        let len = unsafe { libc::readv(device.as_raw_fd(), parts.as_ptr(), parts.len() as _) };
        usize::try_from(len)
            .map_err(|_| Errno::from_io_error(&std::io::Error::last_os_error()).unwrap_or(Errno::IO))
    })?;
    if len > start.len() {
        allmend_env::failpoint("mount.copies.long_request").now_or_never();
    }
    start.iter_mut().zip(inbox_bytes(tables)).take(len).for_each(|(place, byte)| _ = place.write(byte));
    // SAFETY: the start has just been written, and the kernel has written the rest.
    unsafe { buffer.set_len(len) };
    let bytes = take_request(buffer);
    keep(tables, bytes.clone());
    Ok(bytes)
}

/// For a successor. It keeps the request that its predecessor had only just read. One that is too long for the inbox is left in doubt.
pub fn empty_inbox(tables: &Tables) {
    let bytes = Bytes::from_iter(inbox_bytes(tables));
    let len = u32::from_ne_bytes(*bytes.first_chunk().expect("it has room for a header")) as usize;
    if len > bytes.len() {
        Request::from_bytes(bytes.clone()).inspect(|start| tables.doubt_unless_kept(start));
    }
    keep(tables, bytes.slice(..len.min(bytes.len())));
}

fn keep(tables: &Tables, request: Bytes) {
    Request::from_bytes(request).inspect(|request| tables.keep_request(request));
    tables.header.inbox()[0].store(0, SeqCst);
}
