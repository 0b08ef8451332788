//! A read by AIO that nothing shows, as after `io_submit` has returned.

use std::fs::File;
use std::os::fd::AsRawFd;
use std::sync::atomic::{AtomicU64, Ordering};

use super::Mapping;

/// A `struct iocb`.
#[derive(Default)]
pub struct ControlBlock([AtomicU64; 8]);

impl ControlBlock {
    /// Reads the first `length` bytes of `source` into `mapping`, and waits for that.
    #[allow(unsafe_code)]
    pub fn read(&self, source: &File, mapping: &Mapping, length: u64) {
        let words = [0, 0, (source.as_raw_fd() as u64) << 32, mapping.address() as u64, length];
        self.0.iter().zip(words).for_each(|(field, word)| field.store(word, Ordering::SeqCst));
        let (mut context, mut event) = (0u64, [0u64; 4]);
        // SAFETY: the kernel stores to these variables, the block and the mapping, which all outlive the read.
        unsafe {
            assert_eq!(libc::syscall(libc::SYS_io_setup, 1, &raw mut context), 0);
            assert_eq!(libc::syscall(libc::SYS_io_submit, context, 1i64, &[self.0.as_ptr()]), 1);
            while libc::syscall(libc::SYS_io_getevents, context, 1i64, 1i64, &raw mut event, 0usize) != 1 {}
            libc::syscall(libc::SYS_io_destroy, context);
        }
        assert_eq!(event[2], length);
    }

    /// The kernel has its own copy once the read has begun.
    pub fn wipe(&self) {
        self.0.iter().for_each(|field| field.store(0, Ordering::SeqCst));
    }
}
