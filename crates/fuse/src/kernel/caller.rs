//! Which system call a request is for. The protocol does not say, but `/proc` does.
//!
//! This takes a trip to another thread, so it is only for rare cases; and each of those must be safe
//! with [`Call::Unknown`], which is all that a node without the right to trace its callers ever gets.

use std::ffi::CStr;
use std::os::unix::fs::FileExt;
use std::time::Duration;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Call {
    Rename,
    /// One with `RENAME_NOREPLACE`.
    RenameToVacant,
    /// Any other that may lock a directory to change a name. Like a rename, it starts again once on `ESTALE`.
    ChangeName,
    /// One that works on an open directory and looks nothing up.
    UseDescriptor,
    Unknown,
}

/// What `thread` is doing, which must be waiting for one of our replies.
pub async fn call_of(thread: u32) -> Call {
    let call = tokio::task::spawn_blocking(move || number_and_arguments(thread)).await.ok().flatten();
    let is_to_vacant = call.is_some_and(|(_, [.., flags])| flags & u64::from(libc::RENAME_NOREPLACE) != 0);
    match call.map(|(number, _)| number) {
        Some(libc::SYS_renameat2) if is_to_vacant => Call::RenameToVacant,
        Some(libc::SYS_renameat2) => Call::Rename,
        #[cfg(any(target_arch = "x86_64", target_arch = "aarch64"))]
        Some(libc::SYS_renameat) => Call::Rename,
        #[cfg(target_arch = "x86_64")]
        Some(libc::SYS_rename) => Call::Rename,
        Some(libc::SYS_openat | libc::SYS_openat2 | libc::SYS_mkdirat | libc::SYS_mknodat)
        | Some(libc::SYS_linkat | libc::SYS_symlinkat | libc::SYS_unlinkat) => Call::ChangeName,
        #[cfg(target_arch = "x86_64")]
        Some(libc::SYS_open | libc::SYS_creat | libc::SYS_mkdir | libc::SYS_mknod)
        | Some(libc::SYS_link | libc::SYS_symlink | libc::SYS_unlink | libc::SYS_rmdir) => Call::ChangeName,
        Some(libc::SYS_getdents64 | libc::SYS_fchmod | libc::SYS_fchown | libc::SYS_fsetxattr) => {
            Call::UseDescriptor
        }
        _ => Call::Unknown,
    }
}

/// The last components of the old and the new path, for a `thread` that is in `renameat2`.
pub async fn renamed_names(thread: u32) -> Option<[Vec<u8>; 2]> {
    let read = move || {
        let (libc::SYS_renameat2, [_, old, _, new, _]) = number_and_arguments(thread)? else { return None };
        let memory = std::fs::File::open(format!("/proc/{thread}/mem")).ok()?;
        let last_component = |address| {
            let mut bytes = [0; libc::PATH_MAX as usize];
            let len = memory.read_at(&mut bytes, address).ok()?;
            let path = CStr::from_bytes_until_nul(&bytes[..len]).ok()?.to_bytes();
            Some(path.rsplit(|byte| *byte == b'/').find(|name| !name.is_empty())?.to_vec())
        };
        Some([last_component(old)?, last_component(new)?])
    };
    tokio::task::spawn_blocking(read).await.ok().flatten()
}

fn number_and_arguments(thread: u32) -> Option<(libc::c_long, [u64; 5])> {
    // It may not have got as far as sleeping.
    for _ in 0..10_000 {
        let call = std::fs::read_to_string(format!("/proc/{thread}/syscall")).ok()?;
        if !call.starts_with("running") {
            let mut words = call.split(' ');
            let number = words.next()?.parse().ok()?;
            let arguments = words.take(5).map(|word| u64::from_str_radix(word.strip_prefix("0x")?, 16).ok());
            return Some((number, arguments.collect::<Option<Vec<_>>>()?.try_into().ok()?));
        }
        std::thread::sleep(Duration::from_micros(100));
    }
    None
}
