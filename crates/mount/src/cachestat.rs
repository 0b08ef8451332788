//! Counting a file's pages in the kernel's cache.

#![allow(unsafe_code)]

use std::os::fd::{AsRawFd, OwnedFd};

/// From Linux 6.5.
const SYS_CACHESTAT: libc::c_long = 451;

/// How many of a file's pages are cached, dirty and under write-back, and two more counts. It sends no request.
pub fn count_pages(file: &OwnedFd) -> Option<[u64; 5]> {
    let (all, mut pages) = ([0u64; 2], [0; 5]);
    // SAFETY: the arrays are a `cachestat_range` and a `cachestat`.
    (unsafe { libc::syscall(SYS_CACHESTAT, file.as_raw_fd(), &all, &mut pages, 0) } == 0).then_some(pages)
}
