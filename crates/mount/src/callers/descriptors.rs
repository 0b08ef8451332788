//! Which descriptors a caller has of a file.

use crate::callers::procfs::read;
use crate::callers::syscall::registers;

/// See [`Kernel::keeps_descriptor`](allmend_fuse::Kernel::keeps_descriptor). To list descriptors takes less than to see the call.
pub fn keeps_descriptor(thread: u32, ino: u64) -> bool {
    if let Some((libc::SYS_fcntl, [fd, ..])) = registers(thread) {
        return is_open_on(thread, &(fd as u32).to_string(), ino);
    }
    let all = std::fs::read_dir(format!("/proc/{thread}/fdinfo")).into_iter().flatten().flatten();
    all.map(|entry| entry.file_name()).any(|fd| is_open_on(thread, &fd.to_string_lossy(), ino))
}

/// See [`Kernel::has_as_output`](allmend_fuse::Kernel::has_as_output).
pub fn has_as_output(thread: u32, ino: u64) -> bool {
    ["1", "2"].iter().any(|fd| is_open_on(thread, fd, ino))
}

/// This makes no call on the file. A descriptor that only holds a path does not count, since its close ends no lock.
fn is_open_on(thread: u32, fd: &str, ino: u64) -> bool {
    let info = read(thread, &format!("fdinfo/{fd}")).unwrap_or_default();
    let info = String::from_utf8_lossy(&info);
    let number = |name, radix| {
        u64::from_str_radix(info.lines().find_map(|line| line.strip_prefix(name))?.trim(), radix).ok()
    };
    number("ino:", 10) == Some(ino) && number("flags:", 8).is_some_and(|it| it & libc::O_PATH as u64 == 0)
}
