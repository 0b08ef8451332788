//! Which system call a request is for. The protocol does not say, but `/proc` does.
//!
//! This takes a trip to another thread, so it is only for rare cases; and each of those must be safe
//! with [`Call::Unknown`], which is all that a node without the right to trace its callers ever gets.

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
    let call = tokio::task::spawn_blocking(move || number_and_fifth_argument(thread)).await.ok().flatten();
    let is_to_vacant = call.is_some_and(|(_, flags)| flags & u64::from(libc::RENAME_NOREPLACE) != 0);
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

fn number_and_fifth_argument(thread: u32) -> Option<(libc::c_long, u64)> {
    // It may not have got as far as sleeping.
    for _ in 0..10_000 {
        let call = std::fs::read_to_string(format!("/proc/{thread}/syscall")).ok()?;
        if !call.starts_with("running") {
            let mut words = call.split(' ');
            let number = words.next()?.parse().ok()?;
            return Some((number, u64::from_str_radix(words.nth(4)?.strip_prefix("0x")?, 16).ok()?));
        }
        std::thread::sleep(Duration::from_micros(100));
    }
    None
}
