//! The memory of the [`Tables`]: a file without a name, of which only the pages that are used exist.

#![allow(unsafe_code)]

use std::io;
use std::os::fd::OwnedFd;
use std::sync::atomic::AtomicU64;

use allmend_fuse::tables::Tables;
use rustix::fs::{MemfdFlags, fstat, ftruncate, memfd_create};
use rustix::mm::{Advice, MapFlags, ProtFlags, madvise, mmap};

pub fn create() -> io::Result<OwnedFd> {
    let file = memfd_create("allmend-tables", MemfdFlags::CLOEXEC)?;
    ftruncate(&file, 8 * Tables::words(0) as u64)?;
    Ok(file)
}

/// Maps it for the rest of this process's life.
pub fn map(file: &OwnedFd) -> io::Result<&'static [AtomicU64]> {
    let (bytes, rights) = (fstat(file)?.st_size as usize, ProtFlags::READ | ProtFlags::WRITE);
    // SAFETY: the kernel chooses the address, which is aligned to a page and never unmapped. Nobody shortens the file, and
    // all processes use it only through atomics.
    unsafe {
        let start =
            mmap(std::ptr::null_mut(), bytes, rights, MapFlags::SHARED | MapFlags::NORESERVE, file, 0)?;
        // A core dump would fill in every page.
        madvise(start, bytes, Advice::LinuxDontDump)?;
        Ok(std::slice::from_raw_parts(start.cast(), bytes / 8))
    }
}

pub fn other_layout() -> io::Error {
    io::Error::other(
        "the running mount is of a release that this one cannot take over from; unmount it first",
    )
}
