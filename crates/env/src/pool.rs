//! Buffers for large transfers, shared by all threads.
//!
//! A fresh megabyte costs 256 page faults, which is more than filling it. So these are used again, and go back to the
//! kernel once they have lain idle for a second or two.

use std::ops::{Deref, DerefMut};
use std::sync::{Mutex, MutexGuard};
use std::time::Duration;

use bytes::Bytes;

/// Room for the largest transfer, with its headers.
pub const BUFFER_BYTES: usize = (1 << 20) + (8 << 10);
const SWEEP_INTERVAL: Duration = Duration::from_secs(1);

static POOL: Mutex<Pool> = Mutex::new(Pool { spare: Vec::new(), untouched: 0, is_swept: false });

struct Pool {
    /// The last is used first, since the processor may still have it cached.
    spare: Vec<Vec<u8>>,
    /// How many of them have lain there since the last sweep.
    untouched: usize,
    is_swept: bool,
}

fn pool() -> MutexGuard<'static, Pool> {
    POOL.lock().expect("nothing panics with the pool locked")
}

/// A vector that goes back to the pool when it is dropped, if it is of the pool's size.
pub struct Pooled(Vec<u8>);

/// An empty buffer with room for [`BUFFER_BYTES`].
pub fn take() -> Pooled {
    let mut pool = pool();
    let spare = pool.spare.pop();
    pool.untouched = pool.untouched.min(pool.spare.len());
    drop(pool);
    Pooled(spare.unwrap_or_else(|| Vec::with_capacity(BUFFER_BYTES)))
}

/// An empty buffer with room for `bytes`. It is one of the pool's only if they would fill about half of that.
pub fn with_capacity(bytes: usize) -> Pooled {
    if (512 << 10..=BUFFER_BYTES).contains(&bytes) { take() } else { Pooled(Vec::with_capacity(bytes)) }
}

impl Pooled {
    /// Its contents, with no copy. The buffer is free again once every part of them has been dropped.
    pub fn freeze(mut self) -> Bytes {
        if self.is_of_pool() { Bytes::from_owner(self) } else { std::mem::take(&mut self.0).into() }
    }

    fn is_of_pool(&self) -> bool {
        self.0.capacity() == BUFFER_BYTES
    }
}

impl Drop for Pooled {
    fn drop(&mut self) {
        if !self.is_of_pool() {
            return;
        }
        self.0.clear();
        let mut pool = pool();
        pool.spare.push(std::mem::take(&mut self.0));
        if !pool.is_swept {
            pool.is_swept = std::thread::Builder::new().name("pool".to_owned()).spawn(sweep).is_ok();
        }
    }
}

/// Frees the buffers that nobody needs, until none is left.
fn sweep() {
    loop {
        std::thread::sleep(SWEEP_INTERVAL);
        let mut guard = pool();
        let pool = &mut *guard;
        let idle: Vec<_> = pool.spare.drain(..pool.untouched).collect();
        pool.untouched = pool.spare.len();
        pool.is_swept = !pool.spare.is_empty();
        let goes_on = pool.is_swept;
        drop(guard);
        idle.into_iter().for_each(release);
        if !goes_on {
            return;
        }
    }
}

/// The allocator would keep the pages of a buffer that lies in the middle of its heap.
#[allow(unsafe_code, reason = "only the kernel can take pages back")]
fn release(mut buffer: Vec<u8>) {
    const PAGE_BYTES_MAX: usize = 64 << 10;
    let room = buffer.spare_capacity_mut();
    let lead = room.as_ptr().align_offset(PAGE_BYTES_MAX);
    let pages = &mut room[lead..][..(BUFFER_BYTES - lead) / PAGE_BYTES_MAX * PAGE_BYTES_MAX];
    // SAFETY: these are whole pages of our own allocation, and nothing relies on what they hold.
    let _ = unsafe {
        rustix::mm::madvise(pages.as_mut_ptr().cast(), pages.len(), rustix::mm::Advice::LinuxDontNeed)
    };
}

impl Deref for Pooled {
    type Target = Vec<u8>;

    fn deref(&self) -> &Vec<u8> {
        &self.0
    }
}

impl DerefMut for Pooled {
    fn deref_mut(&mut self) -> &mut Vec<u8> {
        &mut self.0
    }
}

impl AsRef<[u8]> for Pooled {
    fn as_ref(&self) -> &[u8] {
        &self.0
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_buffer_is_used_again_once_its_last_part_is_dropped_and_is_freed_when_idle() {
        let mut buffer = take();
        buffer.extend_from_slice(b"frame");
        let (address, part) = (buffer.as_ptr(), buffer.freeze().slice(1..));
        let other = take();
        assert!(other.as_ptr() != address && part == "rame");
        drop((other, part));
        assert!(take().is_empty() && take().as_ptr() == address);
        while pool().is_swept {
            std::thread::sleep(SWEEP_INTERVAL / 10);
        }
        assert!(pool().spare.is_empty());
    }
}
