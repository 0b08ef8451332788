//! Which files of the mount each process has open or mapped.
//!
//! A look at a process can wait for a call that it has under way, and that call may be waiting for this very takeover. So
//! each is looked at by itself, and one that does not answer is reported as such.

use std::ops::Range;
use std::time::Duration;

use allmend_env::timeout;
use allmend_fuse::{Held, Holder, Member};
use futures::StreamExt;
use futures::stream::FuturesUnordered;

use crate::callers::holders::number_of;
use crate::callers::procfs::field;
use crate::callers::syscall::{hex, maps};
use crate::looks::{numbers_in, read};
use crate::mountpoint::Connection;
use crate::rejoin::processes::Process;
use crate::threads::spawn_blocking;

/// How long the remaining looks are waited for, once none of them ends any more.
const PATIENCE: Duration = Duration::from_secs(3);

/// Has `kcmp` compare two descriptors.
const KCMP_FILE: libc::c_int = 0;

#[allmend_env::boxed]
pub async fn find(connection: Connection) -> std::io::Result<Vec<Holder>> {
    let is_program = |it: &Process| !it.is_kernels && it.id != std::process::id() && !it.is_ours;
    let programs =
        spawn_blocking(move || Vec::from_iter(Process::all().into_iter().filter(is_program))).await?;
    let unknown = |it: &Process| Holder { member: Member { thread: it.id, group: it.group }, files: None };
    let mut holders = Vec::from_iter(programs.iter().map(unknown));
    let look = async |(index, id)| (index, spawn_blocking(move || files_held(id, connection)).await.ok());
    let mut looks = FuturesUnordered::from_iter(programs.iter().map(|it| it.id).enumerate().map(look));
    while let Ok(Some((index, files))) = timeout(PATIENCE, looks.next()).await {
        holders[index].files = files;
    }
    holders.retain(|it| it.files.as_ref().is_none_or(|files| !files.is_empty()));
    Ok(holders)
}

/// The first thread may have exited, and then shows nothing.
pub fn live_thread_of(process: u32) -> u32 {
    let is_alive = |thread: &u32| Process::of(*thread).is_some_and(|it| it.has_memory);
    numbers_in(&format!("/proc/{process}/task")).find(is_alive).unwrap_or(process)
}

/// The files of the mount with this `connection` that `thread` has mapped, and at which addresses.
pub fn mappings_of(thread: u32, connection: Connection) -> Vec<(Range<u64>, Held)> {
    let own = format!("{:02x}:{:02x}", connection.major, connection.minor);
    let mapped = |line: &str| {
        let mut words = line.split_ascii_whitespace();
        let ((start, end), rights) = (words.next()?.split_once('-')?, words.next()?);
        (words.nth(1)? == own).then_some(())?;
        Some((
            hex(start)?..hex(end)?,
            Held { number: words.next()?.parse().ok()?, can_store: rights.ends_with('s') },
        ))
    };
    maps(thread).lines().filter_map(mapped).collect()
}

pub fn files_held(process: u32, connection: Connection) -> Vec<Held> {
    let thread = live_thread_of(process);
    let open = |descriptor| {
        number_of(format!("/proc/{thread}/fd/{descriptor}"), connection)?;
        let info = read(thread, &format!("fdinfo/{descriptor}"))?;
        let flags = i32::from_str_radix(field(&info, "flags:")?.trim(), 8).ok()?;
        let number = field(&info, "ino:")?.trim().parse().ok().filter(|_| flags & libc::O_PATH == 0)?;
        Some((Held { number, can_store: flags & libc::O_ACCMODE == libc::O_RDWR }, descriptor))
    };
    let mut open = Vec::from_iter(numbers_in(&format!("/proc/{thread}/fd")).filter_map(open));
    open.sort_by_key(|(file, _)| file.number);
    open.dedup_by(|a, b| a.0.number == b.0.number && are_copies(thread, a.1, b.1));
    let mut files = Vec::from_iter(open.into_iter().map(|(file, _)| file));
    for (_, file) in mappings_of(thread, connection) {
        match files.binary_search_by_key(&file.number, |it| it.number) {
            Ok(index) => files[index].can_store |= file.can_store,
            Err(index) => files.insert(index, file),
        }
    }
    files
}

/// Whether two descriptors of `thread` are known to come from one `open`.
#[allow(unsafe_code, reason = "neither libc nor rustix wraps this call")]
fn are_copies(thread: u32, a: u32, b: u32) -> bool {
    let (a, b) = (libc::c_ulong::from(a), libc::c_ulong::from(b));
    // SAFETY: it takes only numbers.
    unsafe { libc::syscall(libc::SYS_kcmp, thread, thread, KCMP_FILE, a, b) == 0 }
}
