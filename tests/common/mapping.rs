//! A shared mapping of a file.

use std::fs::File;
use std::os::fd::AsRawFd;

use rustix::mm::{MapFlags, MsyncFlags, ProtFlags, mmap, msync, munmap};

pub struct Mapping {
    start: *mut u8,
    len: usize,
}

// SAFETY: the memory belongs to the whole process, and is only ever accessed as volatile.
unsafe impl Sync for Mapping {}

impl Mapping {
    pub fn new(file: &File, len: usize, writable: bool) -> Self {
        let protection = if writable { ProtFlags::READ | ProtFlags::WRITE } else { ProtFlags::READ };
        // SAFETY: the kernel chooses the address, so nothing is overlaid.
        let start = unsafe { mmap(std::ptr::null_mut(), len, protection, MapFlags::SHARED, file, 0) };
        Self { start: start.unwrap().cast(), len }
    }

    pub fn get(&self, offset: usize) -> u8 {
        assert!(offset < self.len);
        // SAFETY: within the mapping.
        unsafe { self.start.add(offset).read_volatile() }
    }

    pub fn set(&self, offset: usize, byte: u8) {
        assert!(offset < self.len);
        // SAFETY: within the mapping.
        unsafe { self.start.add(offset).write_volatile(byte) }
    }

    /// Whether the kernel has the page at `offset`, and so would show it without asking the node.
    pub fn is_cached(&self, offset: usize) -> bool {
        assert!(offset < self.len);
        let mut state = 0;
        // SAFETY: one page of the mapping, for which one byte is written.
        assert_eq!(unsafe { libc::mincore(self.start.add(offset).cast(), 1, &mut state) }, 0);
        state & 1 != 0
    }

    /// Whether a load from its first page would not end in `SIGBUS`.
    pub fn can_be_read(&self) -> bool {
        let (_outlet, inlet) = std::io::pipe().unwrap();
        // SAFETY: the kernel reads one byte of the mapping.
        unsafe { libc::write(inlet.as_raw_fd(), self.start.cast(), 1) == 1 }
    }

    /// Reads `source` from `offset` straight into all of it, by `pread` or in two parts by `preadv`.
    pub fn read_from(&self, source: &File, offset: u64, is_scattered: bool) {
        let part = |start: usize, end: usize| libc::iovec {
            iov_base: self.start.wrapping_add(start).cast(),
            iov_len: end - start,
        };
        let (fd, parts) = (source.as_raw_fd(), [part(0, 100), part(100, self.len)]);
        // SAFETY: exactly the mapping, to which no reference was ever handed out.
        let count = unsafe {
            match is_scattered {
                true => libc::preadv(fd, parts.as_ptr(), 2, offset as _),
                false => libc::pread(fd, self.start.cast(), self.len, offset as _),
            }
        };
        assert_eq!(count, self.len as isize, "{}", std::io::Error::last_os_error());
    }

    /// The same by AIO or by `io_uring`.
    pub fn read_asynchronously(&self, way: allmend_torture::calls::Way, source: &File, offset: u64) {
        // SAFETY: exactly the mapping, to which no reference was ever handed out.
        let count = unsafe { allmend_torture::calls::read_to(way, source, self.start, self.len, offset) };
        assert_eq!(count, Ok(self.len));
    }

    /// Fills it with `bytes` by `process_vm_writev`, as another process would.
    pub fn copy_as_a_stranger(&self, bytes: &[u8]) {
        assert_eq!(bytes.len(), self.len);
        let from = libc::iovec { iov_base: bytes.as_ptr().cast_mut().cast(), iov_len: self.len };
        let to = libc::iovec { iov_base: self.start.cast(), iov_len: self.len };
        // SAFETY: exactly the mapping, to which no reference was ever handed out.
        let count = unsafe { libc::process_vm_writev(libc::getpid(), &from, 1, &to, 1, 0) };
        assert_eq!(count, self.len as isize);
    }

    /// Makes each page take a fill of its own.
    pub fn forbid_read_ahead(&self) {
        // SAFETY: exactly the mapping, and the advice changes no byte.
        assert_eq!(unsafe { libc::madvise(self.start.cast(), self.len, libc::MADV_RANDOM) }, 0);
    }

    pub fn address(&self) -> *mut u8 {
        self.start
    }

    pub fn sync(&self) {
        self.try_sync().unwrap();
    }

    pub fn try_sync(&self) -> rustix::io::Result<()> {
        // SAFETY: exactly the mapping.
        unsafe { msync(self.start.cast(), self.len, MsyncFlags::SYNC) }
    }
}

impl Drop for Mapping {
    fn drop(&mut self) {
        // SAFETY: exactly the mapping, to which no reference was ever handed out.
        unsafe { munmap(self.start.cast(), self.len) }.unwrap();
    }
}
