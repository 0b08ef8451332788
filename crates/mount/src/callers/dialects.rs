//! The system calls of 32-bit programs, which have other numbers than ours and other arguments.
//!
//! `/proc` shows a call's number, and not which table that belongs to. **No foreign number leaves this file:** a call
//! becomes the native one that does the same, or one of two numbers that no call has.

use crate::callers::syscall::{Call, Memory};
use crate::looks::read;

/// A 32-bit call that neither moves a file's bytes, nor truncates through a descriptor, nor reads an extended attribute,
/// nor changes an owner.
pub const OTHER: libc::c_long = -2;

/// A call that may be any.
pub const FOREIGN: libc::c_long = -3;

/// `__X32_SYSCALL_BIT`.
const X32: libc::c_long = 1 << 30;

/// From here on all tables have the same calls, whose arguments are no wider than a pointer.
const FIRST_COMMON: libc::c_long = 424;

/// The instruction by which even a 64-bit program can make a call of i386.
const INT_80: [u8; 2] = [0xcd, 0x80];

/// The `call` that `thread` has made just before the address `place`, in our own numbers.
pub fn translate(thread: u32, call: Call, place: u64) -> Call {
    let (number, arguments) = call;
    let is_x86 = cfg!(target_arch = "x86_64");
    if number & X32 != 0 {
        return (FOREIGN, arguments);
    }
    if place <= u32::MAX.into() && has_short_words(thread) {
        let call = (number, arguments.map(|word| u64::from(word as u32)));
        return match number {
            FIRST_COMMON.. => call,
            _ if is_x86 => of_i386(call).or(chown_of_i386(call)).unwrap_or((OTHER, call.1)),
            _ => (FOREIGN, arguments),
        };
    }
    // Reading memory can wait for a `munmap` that waits for this call, so it is not done for every number.
    let is_by_int_80 = || Memory::of(thread).read(place.wrapping_sub(2), 2).is_some_and(|it| it == INT_80);
    if is_x86 && of_i386(call).is_some() && is_by_int_80() { (FOREIGN, arguments) } else { call }
}

/// Whether [`translate`] would leave `call` as it is, without reading anything.
pub fn is_plainly_native(call: Call, place: u64) -> bool {
    call.0 & X32 == 0 && place > u32::MAX.into() && !(cfg!(target_arch = "x86_64") && of_i386(call).is_some())
}

/// Whether the program of `thread` has pointers of 32 bits. Its auxiliary vector begins with a small number, and then a
/// value that is not 0.
pub fn has_short_words(thread: u32) -> bool {
    let first = read(thread, "auxv").and_then(|bytes| bytes.first_chunk().copied());
    first.is_some_and(|word| u64::from_ne_bytes(word) > u32::MAX.into())
}

/// Apart from [`of_i386`], since common native calls have these numbers, and must not cost a read of memory.
fn chown_of_i386((number, arguments): Call) -> Option<Call> {
    let [path, user, group, ..] = arguments;
    match number {
        95 | 207 => Some((libc::SYS_fchown, arguments)),
        16 | 182 | 198 | 212 => Some((libc::SYS_fchownat, [libc::AT_FDCWD as u64, path, user, group, 0, 0])),
        298 => Some((libc::SYS_fchownat, arguments)),
        _ => None,
    }
}

fn of_i386((number, arguments): Call) -> Option<Call> {
    let [fd, address, count, low, high, flags] = arguments;
    let at_offset = [fd, address, count, high << 32 | low, 0, flags];
    Some(match number {
        3 => (libc::SYS_read, arguments),
        4 => (libc::SYS_write, arguments),
        // No caller asks for the length.
        93 | 194 => (libc::SYS_ftruncate, arguments),
        145 => (libc::SYS_readv, arguments),
        146 => (libc::SYS_writev, arguments),
        180 => (libc::SYS_pread64, at_offset),
        181 => (libc::SYS_pwrite64, at_offset),
        187 | 239 => (libc::SYS_sendfile, arguments),
        229 => (libc::SYS_getxattr, arguments),
        230 => (libc::SYS_lgetxattr, arguments),
        231 => (libc::SYS_fgetxattr, arguments),
        248 => (libc::SYS_io_submit, arguments),
        313 => (libc::SYS_splice, arguments),
        333 => (libc::SYS_preadv, at_offset),
        334 => (libc::SYS_pwritev, at_offset),
        377 => (libc::SYS_copy_file_range, arguments),
        378 => (libc::SYS_preadv2, at_offset),
        379 => (libc::SYS_pwritev2, at_offset),
        _ => return None,
    })
}
