//! What a caller's system call does with its paths, as far as `/proc` shows it.

use allmend_fuse::{Purpose, climbs, ending};

use crate::callers::dialects::{FOREIGN, OTHER};
use crate::callers::syscall::{Memory, registers, registers_of_waiter};

/// No page is smaller.
const PIECE_BYTES: u64 = 4096;

/// No pointer is below this (`vm.mmap_min_addr`). The number of `fstat` is that of an `open` by `int 0x80`.
const ADDRESS_MIN: u64 = 4096;

/// These walk no path, and the kernel gives them no second try.
const BY_DESCRIPTOR: [libc::c_long; 8] = [
    libc::SYS_fstat,
    libc::SYS_fchdir,
    libc::SYS_fgetxattr,
    libc::SYS_fsetxattr,
    libc::SYS_flistxattr,
    libc::SYS_fremovexattr,
    libc::SYS_fchmod,
    libc::SYS_fchown,
];

/// From Linux 6.6.
const SYS_FCHMODAT2: libc::c_long = 452;

/// See [`Callers::purpose`](allmend_fuse::Callers::purpose).
pub fn purpose(thread: u32) -> Purpose {
    let Some((number, arguments)) = registers(thread) else { return Purpose::Unknown };
    let climbs = |paths: &[usize]| paths.iter().any(|index| may_climb(thread, arguments[*index]));
    let look = |path| Purpose::Look { climbs: climbs(&[path]) };
    let change = |path| Purpose::Change { climbs: climbs(&[path]) };
    let remove = |path| Purpose::Remove { climbs: climbs(&[path]) };
    let other = |paths| Purpose::Other { climbs: climbs(paths) };
    let rename = |paths: [usize; 2], flags| rename(paths.map(|it| path_at(thread, arguments[it])), flags);
    match number {
        libc::SYS_openat | libc::SYS_openat2 | libc::SYS_newfstatat | libc::SYS_statx => look(1),
        libc::SYS_readlinkat | libc::SYS_faccessat | libc::SYS_faccessat2 => look(1),
        libc::SYS_chdir | libc::SYS_statfs | libc::SYS_getxattr | libc::SYS_lgetxattr => look(0),
        // The path of its interpreter is not to be seen.
        libc::SYS_execve => Purpose::Look { climbs: true },
        libc::SYS_renameat => rename([1, 3], 0),
        libc::SYS_renameat2 => rename([1, 3], arguments[4] as u32),
        libc::SYS_fchmodat | SYS_FCHMODAT2 | libc::SYS_fchownat | libc::SYS_utimensat => change(1),
        libc::SYS_setxattr | libc::SYS_lsetxattr | libc::SYS_removexattr | libc::SYS_lremovexattr => {
            change(0)
        }
        libc::SYS_mkdirat | libc::SYS_mknodat => other(&[1]),
        libc::SYS_unlinkat => remove(1),
        libc::SYS_truncate | libc::SYS_listxattr | libc::SYS_llistxattr => other(&[0]),
        libc::SYS_linkat => other(&[1, 3]),
        libc::SYS_symlinkat => other(&[2]),
        _ if BY_DESCRIPTOR.contains(&number) && arguments[0] < ADDRESS_MIN => other(&[]),
        #[cfg(target_arch = "x86_64")]
        libc::SYS_open | libc::SYS_stat | libc::SYS_lstat | libc::SYS_access | libc::SYS_readlink => look(0),
        #[cfg(target_arch = "x86_64")]
        libc::SYS_rename => rename([0, 1], 0),
        #[cfg(target_arch = "x86_64")]
        libc::SYS_creat | libc::SYS_mkdir => other(&[0]),
        #[cfg(target_arch = "x86_64")]
        libc::SYS_rmdir | libc::SYS_unlink => remove(0),
        #[cfg(target_arch = "x86_64")]
        libc::SYS_chmod | libc::SYS_chown | libc::SYS_lchown | libc::SYS_utime | libc::SYS_utimes => {
            change(0)
        }
        #[cfg(target_arch = "x86_64")]
        libc::SYS_link => other(&[0, 1]),
        #[cfg(target_arch = "x86_64")]
        libc::SYS_symlink => other(&[1]),
        libc::SYS_io_uring_enter | OTHER | FOREIGN => Purpose::Unknown,
        _ => Purpose::Other { climbs: true },
    }
}

fn rename([from, to]: [Option<Vec<u8>>; 2], flags: u32) -> Purpose {
    let paths = from.zip(to);
    Purpose::Rename {
        climbs: paths.as_ref().is_none_or(|(from, to)| climbs(from) || climbs(to)),
        may_replace: flags & libc::RENAME_NOREPLACE == 0,
        endings: paths.map(|(from, to)| [ending(&from), ending(&to)]),
    }
}

/// See [`Callers::is_changing_owner`](allmend_fuse::Callers::is_changing_owner).
pub fn is_changing_owner(thread: u32) -> bool {
    match registers_of_waiter(thread) {
        Some((libc::SYS_fchown | libc::SYS_fchownat, _)) => true,
        #[cfg(target_arch = "x86_64")]
        Some((libc::SYS_chown | libc::SYS_lchown, _)) => true,
        _ => false,
    }
}

/// See [`Callers::is_opening_handle`](allmend_fuse::Callers::is_opening_handle).
pub fn is_opening_handle(thread: u32) -> bool {
    matches!(registers(thread), Some((libc::SYS_open_by_handle_at, _)))
}

/// See [`Callers::is_listing_xattrs`](allmend_fuse::Callers::is_listing_xattrs).
pub fn is_listing_xattrs(thread: u32) -> bool {
    matches!(registers(thread), Some((libc::SYS_listxattr | libc::SYS_llistxattr | libc::SYS_flistxattr, _)))
}

/// Whether `thread` is writing to its standard output or error. Few programs check each `printf`.
pub fn is_printing(thread: u32) -> bool {
    matches!(super::syscall::raw_registers(thread), Some((libc::SYS_write | libc::SYS_writev, [1 | 2, ..])))
}

/// Whether `write` may be one of several requests for an append of `thread`. The kernel turns a later one's error into a short
/// count, and the program then appends the rest again.
pub fn may_append_in_pieces(thread: u32, write: &allmend_fuse::protocol::abi::TransferIn) -> bool {
    match super::syscall::raw_registers(thread) {
        Some((libc::SYS_write | libc::SYS_pwrite64, [_, _, count, ..])) if count == u64::from(write.size) => {
            false
        }
        Some((libc::SYS_pwritev2, [.., flags])) if flags as libc::c_int & libc::RWF_APPEND != 0 => true,
        _ => write.file_flags as libc::c_int & libc::O_APPEND != 0,
    }
}

/// Whether `thread` is only testing for a file or expanding a pattern. Shells take any error of those for "no such file".
pub fn is_probing(thread: u32) -> bool {
    match super::syscall::raw_registers(thread) {
        Some((libc::SYS_newfstatat | libc::SYS_statx | libc::SYS_fstat | libc::SYS_getdents64, _)) => true,
        Some((libc::SYS_faccessat | libc::SYS_faccessat2 | libc::SYS_readlinkat | libc::SYS_ioctl, _)) => {
            true
        }
        #[cfg(target_arch = "x86_64")]
        Some((libc::SYS_stat | libc::SYS_lstat | libc::SYS_access | libc::SYS_readlink, _)) => true,
        Some((libc::SYS_openat, [_, _, flags, ..])) => flags as libc::c_int & libc::O_DIRECTORY != 0,
        _ => false,
    }
}

/// See [`Callers::open_flags`](allmend_fuse::Callers::open_flags).
pub fn open_flags(thread: u32) -> Option<libc::c_int> {
    Some(match registers(thread)? {
        (libc::SYS_openat, [_, _, flags, ..]) => flags as _,
        // `struct open_how` begins with the flags.
        (libc::SYS_openat2, [_, _, how, ..]) => {
            Memory::of(thread).words(how, 1).map_or(libc::O_PATH, |words| words[0] as _)
        }
        (libc::SYS_open_tree, _) => libc::O_PATH,
        #[cfg(target_arch = "x86_64")]
        (libc::SYS_open, [_, flags, ..]) => flags as _,
        #[cfg(target_arch = "x86_64")]
        (libc::SYS_creat, _) => libc::O_CREAT | libc::O_WRONLY | libc::O_TRUNC,
        _ => return None,
    })
}

/// Some calls take a null path to mean their descriptor.
fn may_climb(thread: u32, address: u64) -> bool {
    address != 0 && path_at(thread, address).is_none_or(|path| climbs(&path))
}

/// The path that `thread` has at `address`. It may be in a mapping of ours, but the kernel has just read it.
fn path_at(thread: u32, address: u64) -> Option<Vec<u8>> {
    let (memory, mut path) = (Memory::of(thread), Vec::new());
    while path.len() < libc::PATH_MAX as usize {
        // Never into a further page than need be.
        let next = address.checked_add(path.len() as u64)?;
        let piece = memory.read(next, (PIECE_BYTES - next % PIECE_BYTES) as usize)?;
        path.extend(piece.iter().take_while(|byte| **byte != 0));
        if piece.contains(&0) {
            return Some(path);
        }
    }
    None
}
