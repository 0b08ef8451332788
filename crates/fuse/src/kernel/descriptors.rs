//! Whether a caller still has the descriptor through which it is asking for a lock.

use super::callers::registers;
use super::procfs::{is_wakeful, read};

/// See [`Kernel::keeps_descriptor`](super::Kernel::keeps_descriptor). To list descriptors takes less than to see the call.
pub fn keeps_descriptor(thread: u32, ino: u64) -> bool {
    if let Some((libc::SYS_fcntl, [fd, ..])) = registers(thread) {
        return is_open_on(thread, &(fd as u32).to_string(), ino);
    }
    let all = std::fs::read_dir(format!("/proc/{thread}/fdinfo")).into_iter().flatten().flatten();
    all.map(|entry| entry.file_name()).any(|fd| is_open_on(thread, &fd.to_string_lossy(), ino))
}

/// See [`Kernel::wakeful_holders`](super::Kernel::wakeful_holders).
pub fn wakeful_holders(ino: u64, mut users: Vec<u32>) -> Vec<u32> {
    for process in numbers_in("/proc") {
        let wakeful: Vec<_> =
            numbers_in(&format!("/proc/{process}/task")).filter(|it| is_wakeful(*it)).collect();
        let descriptors =
            |thread: u32| numbers_in(&format!("/proc/{thread}/fdinfo")).map(move |fd| (thread, fd));
        let table = wakeful.iter().map(|it| descriptors(*it).collect::<Vec<_>>()).find(|it| !it.is_empty());
        if table.into_iter().flatten().any(|(thread, fd)| is_open_on(thread, &fd.to_string(), ino)) {
            users.extend(wakeful);
        }
    }
    users.sort_unstable();
    users.dedup();
    users
}

fn numbers_in(dir: &str) -> impl Iterator<Item = u32> + use<> {
    let entries = std::fs::read_dir(dir).into_iter().flatten().flatten();
    entries.filter_map(|entry| entry.file_name().to_str()?.parse().ok())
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
