//! The less usual ways to ask the kernel for the same thing.

#![allow(unsafe_code, reason = "system calls that have no safe wrapper")]

use std::ffi::CString;
use std::fs::File;
use std::io::Read;
use std::os::fd::{AsFd, AsRawFd};
use std::os::unix::ffi::OsStrExt;
use std::path::Path;
use std::sync::LazyLock;

use io_uring::{IoUring, opcode, squeue, types};
use rustix::io::{Errno, Result};
use rustix::mm::{MapFlags, ProtFlags, mmap, munmap};

const PAGE: usize = 4096;

/// A way to read from a file.
#[derive(Clone, Copy, Debug, PartialEq)]
#[allow(missing_docs, reason = "each is named after its call")]
pub enum Way {
    Pread,
    Aio,
    IoUring,
    Sendfile,
    Splice,
    CopyFileRange,
    /// A mapping in this process, whose other threads may have to wait with it if its node is stopped.
    Mapping,
}

impl Way {
    /// All that this machine allows.
    pub fn all() -> Vec<Self> {
        let mut ways = vec![Self::Pread, Self::Aio, Self::Sendfile, Self::Splice, Self::CopyFileRange];
        ways.push(Self::Mapping);
        ways.extend(has_io_uring().then_some(Self::IoUring));
        ways
    }

    /// Reads the page at `offset`, and makes no other call on `file`. `scratch` is on the same mount.
    pub fn read_page(self, file: &File, mut offset: u64, scratch: &File) -> Result<Vec<u8>> {
        let (mut page, fd) = (vec![0; PAGE], file.as_raw_fd());
        let (mut outlet, inlet) = std::io::pipe().unwrap();
        let len = match self {
            Self::Pread => rustix::io::pread(file, &mut page[..], offset)?,
            Self::Aio => read_by_aio(file, &mut page, offset)?,
            Self::IoUring => {
                let read = opcode::Read::new(types::Fd(fd), page.as_mut_ptr(), PAGE as u32);
                // SAFETY: the buffer outlives the call.
                unsafe { submit(&read.offset(offset).build()) }?
            }
            Self::CopyFileRange => {
                let len = rustix::fs::copy_file_range(file, Some(&mut offset), scratch, Some(&mut 0), PAGE)?;
                rustix::io::pread(scratch, &mut page[..len], 0)?
            }
            Self::Sendfile => rustix::fs::sendfile(&inlet, file, Some(&mut offset), PAGE)?,
            Self::Splice => {
                let mut offset = offset as i64;
                // SAFETY: the only pointer is to the offset.
                outcome(unsafe {
                    libc::splice(fd, &mut offset, inlet.as_raw_fd(), std::ptr::null_mut(), PAGE, 0)
                } as _)?
            }
            // SAFETY: only the kernel reads the new mapping, so a page past the end is `EFAULT` and not a signal.
            Self::Mapping => unsafe {
                let start =
                    mmap(std::ptr::null_mut(), PAGE, ProtFlags::READ, MapFlags::SHARED, file, offset)?;
                let copied = outcome(libc::write(inlet.as_raw_fd(), start, PAGE) as _);
                munmap(start, PAGE)?;
                if copied == Err(Errno::FAULT) { 0 } else { copied? }
            },
        };
        page.truncate(len);
        if matches!(self, Self::Sendfile | Self::Splice | Self::Mapping) {
            outlet.read_exact(&mut page).unwrap();
        }
        Ok(page)
    }
}

/// Containers often forbid it.
pub fn has_io_uring() -> bool {
    static IS_ALLOWED: LazyLock<bool> = LazyLock::new(|| IoUring::new(1).is_ok());
    *IS_ALLOWED
}

/// `renameat`, made by one of the kernel's threads, which does not look like a caller in a system call.
pub fn rename_by_io_uring(dir: impl AsFd, from: &Path, to: &Path) -> Result<()> {
    let [from, to] = [from, to].map(|path| CString::new(path.as_os_str().as_bytes()).unwrap());
    let here = types::Fd(dir.as_fd().as_raw_fd());
    // SAFETY: the paths outlive the call.
    unsafe { submit(&opcode::RenameAt::new(here, from.as_ptr(), here, to.as_ptr()).build()) }.map(drop)
}

thread_local!(static RING: std::cell::RefCell<IoUring> = IoUring::new(1).unwrap().into());

/// Leaves an operation that never ends in this thread's ring.
pub fn keep_io_uring_busy() {
    static NEVER: types::Timespec = types::Timespec::new().sec(1 << 30);
    RING.with_borrow_mut(|ring| {
        // SAFETY: it points to a static.
        unsafe { ring.submission().push(&opcode::Timeout::new(&NEVER).build()) }.unwrap();
        ring.submit().unwrap();
    });
}

/// Runs one operation to its end.
///
/// # Safety
/// What `entry` points to must stay valid until this returns.
unsafe fn submit(entry: &squeue::Entry) -> Result<usize> {
    RING.with_borrow_mut(|ring| {
        // SAFETY: the caller's promise, and the wait below.
        unsafe { ring.submission().push(entry) }.unwrap();
        loop {
            let _ = ring.submit_and_wait(1);
            if let Some(done) = ring.completion().next() {
                return negated(done.result().into());
            }
        }
    })
}

fn read_by_aio(file: &File, buffer: &mut [u8], offset: u64) -> Result<usize> {
    // SAFETY: the buffer outlives the call.
    unsafe { aio(0, file, buffer.as_mut_ptr(), buffer.len(), offset, 0) }
}

/// Writes `bytes` by AIO, or a page from an address that cannot be read.
pub fn write_by_aio(file: &File, bytes: Option<&[u8]>, offset: u64) -> Result<usize> {
    let (address, len) = bytes.map_or((std::ptr::null(), PAGE), |bytes| (bytes.as_ptr(), bytes.len()));
    // SAFETY: the kernel only reads.
    unsafe { aio(1, file, address.cast_mut(), len, offset, 0) }
}

/// Writes `bytes` by AIO, with `RWF_APPEND`.
pub fn append_by_aio(file: &File, bytes: &[u8]) -> Result<usize> {
    // SAFETY: the kernel only reads.
    unsafe { aio(1, file, bytes.as_ptr().cast_mut(), bytes.len(), 0, libc::RWF_APPEND) }
}

/// Writes a page by `io_uring`, from an address that cannot be read.
pub fn write_nothing_by_io_uring(file: &File, offset: u64) -> Result<usize> {
    let write = opcode::Write::new(types::Fd(file.as_raw_fd()), std::ptr::null(), PAGE as u32);
    // SAFETY: the kernel only reads.
    unsafe { submit(&write.offset(offset).build().flags(squeue::Flags::ASYNC)) }
}

/// Appends `bytes` by `io_uring`, and uses the ring's only entry for something else while that is under way.
pub fn append_by_a_busy_io_uring(file: &File, bytes: &[u8]) -> Result<usize> {
    let write = opcode::Write::new(types::Fd(file.as_raw_fd()), bytes.as_ptr(), bytes.len() as u32);
    // SAFETY: the bytes outlive the call.
    unsafe { submit_to_a_busy_ring(write.rw_flags(libc::RWF_APPEND).build(), || {}) }
}

/// The same for a plain write, which a worker makes. It calls `reused` once the entry has been.
pub fn write_by_a_busy_io_uring(
    file: &File,
    bytes: &[u8],
    offset: u64,
    reused: impl FnOnce(),
) -> Result<usize> {
    let write = opcode::Write::new(types::Fd(file.as_raw_fd()), bytes.as_ptr(), bytes.len() as u32);
    // SAFETY: the bytes outlive the call.
    unsafe { submit_to_a_busy_ring(write.offset(offset).build().flags(squeue::Flags::ASYNC), reused) }
}

/// The same for a read of the start of `file`.
pub fn read_by_a_busy_io_uring(file: &File, buffer: &mut [u8], reused: impl FnOnce()) -> Result<usize> {
    let read = opcode::Read::new(types::Fd(file.as_raw_fd()), buffer.as_mut_ptr(), buffer.len() as u32);
    // SAFETY: the buffer outlives the call.
    unsafe { submit_to_a_busy_ring(read.build().flags(squeue::Flags::ASYNC), reused) }
}

/// # Safety
/// As for [`submit`].
unsafe fn submit_to_a_busy_ring(entry: squeue::Entry, reused: impl FnOnce()) -> Result<usize> {
    let mut ring = IoUring::new(1).unwrap();
    for entry in [entry.user_data(1), opcode::Nop::new().build()] {
        // SAFETY: the caller's promise, and the wait below.
        unsafe { ring.submission().push(&entry) }.unwrap();
        ring.submit().unwrap();
    }
    reused();
    loop {
        let _ = ring.submit_and_wait(1);
        if let Some(done) = ring.completion().find(|done| done.user_data() == 1) {
            return negated(done.result().into());
        }
    }
}

/// `ftruncate` by `io_uring`, which takes Linux 6.9.
pub fn truncate_by_io_uring(file: &File, size: u64) -> Result<()> {
    // SAFETY: it points to nothing.
    unsafe { submit(&opcode::Ftruncate::new(types::Fd(file.as_raw_fd()), size).build()) }.map(drop)
}

/// Reads `len` bytes to `address` by AIO, or by `io_uring`.
///
/// # Safety
/// The kernel stores to that memory.
pub unsafe fn read_to(way: Way, file: &File, address: *mut u8, len: usize, offset: u64) -> Result<usize> {
    let read = opcode::Read::new(types::Fd(file.as_raw_fd()), address, len as u32).offset(offset);
    // SAFETY: the caller's promise.
    unsafe { if way == Way::Aio { aio(0, file, address, len, offset, 0) } else { submit(&read.build()) } }
}

/// Whether a node can read what its callers have submitted to `io_uring`, as it can from Linux 6.10.
pub fn has_readable_io_uring() -> bool {
    has_io_uring() && has_linux([6, 10])
}

/// Whether the kernel has at least this major and minor `version`.
pub fn has_linux(version: [u32; 2]) -> bool {
    let release = rustix::system::uname().release().to_string_lossy().into_owned();
    release.split(['.', '-']).take(2).map(|it| it.parse().unwrap_or(0)).ge(version)
}

/// Writes `bytes` by `io_uring`, with the `flags` of `pwritev2`.
pub fn write_by_io_uring(file: &File, bytes: &[u8], offset: u64, flags: i32) -> Result<usize> {
    let write = opcode::Write::new(types::Fd(file.as_raw_fd()), bytes.as_ptr(), bytes.len() as u32);
    // SAFETY: the bytes outlive the call.
    unsafe { submit(&write.offset(offset).rw_flags(flags).build()) }
}

/// Runs `IOCB_CMD_PREAD`, which is 0, or `IOCB_CMD_PWRITE`, to its end.
///
/// # Safety
/// The kernel may store to the memory of a read.
unsafe fn aio(
    command: u64,
    file: &File,
    address: *mut u8,
    len: usize,
    offset: u64,
    flags: i32,
) -> Result<usize> {
    // Destroying a context takes tens of milliseconds, so each thread keeps one.
    thread_local!(static CONTEXT: usize = {
        let mut context = 0;
        // SAFETY: the kernel stores one word.
        outcome(unsafe { libc::syscall(libc::SYS_io_setup, 1, &raw mut context) }).unwrap();
        context
    });
    let context = CONTEXT.with(|context| *context);
    // A `struct iocb` on a little-endian machine, and a `struct io_event`.
    let block = [
        0,
        (flags as u64) << 32,
        (file.as_raw_fd() as u64) << 32 | command,
        address as u64,
        len as u64,
        offset,
        0,
        0,
    ];
    let mut event = [0i64; 4];
    // SAFETY: the buffer, the block and the event outlive the wait.
    unsafe {
        outcome(libc::syscall(libc::SYS_io_submit, context, 1usize, [&raw const block].as_ptr()))?;
        while libc::syscall(libc::SYS_io_getevents, context, 1usize, 1usize, &raw mut event, 0usize) != 1 {}
    }
    negated(event[2])
}

/// The result of a call that sets `errno`.
fn outcome(returned: libc::c_long) -> Result<usize> {
    usize::try_from(returned).map_err(|_| Errno::from_io_error(&std::io::Error::last_os_error()).unwrap())
}

/// The result of an operation that returns its error negated.
fn negated(result: i64) -> Result<usize> {
    usize::try_from(result).map_err(|_| Errno::from_raw_os_error(-result as i32))
}
