//! What is read from `/proc`: a caller's credentials, whether it has run since its reply, and whether it is dying.
//!
//! A request names its sender by a thread id in our PID namespace, or by 0 if the sender
//! is outside it.

use std::ffi::CStr;
use std::io::{self, Write};
use std::ops::Range;
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::time::Duration;

use allmend_env::{Instant, now, sleep, timeout};
use allmend_fuse::{Credentials, Sight, WAIT_FOR_UNSEEN};
use rustix::fs::{Mode, OFlags};
use rustix::io::Errno;

use crate::callers::kept::Kept;
use crate::looks::{Look, read, target_of};
use crate::mountpoint::propagates;
use crate::threads::spawn_blocking;

/// The inode number of the PID namespace that has every process (`PROC_PID_INIT_INO`).
const FIRST_PID_NAMESPACE: u64 = 0xefff_fffc;

const POLL: Duration = Duration::from_millis(1);
const BLOCKED_MAX: Duration = Duration::from_millis(50);
const KILLED_POLL: Duration = Duration::from_millis(200);

/// A `/proc` that shows our callers.
pub struct Procfs {
    own_uid_map: Vec<u8>,
}

impl Procfs {
    /// Fails if `/proc` would hide the callers of a mount on `dir`, or show other processes under their ids.
    pub fn open(dir: &Path) -> io::Result<Self> {
        let status = read("self", "status").unwrap_or_default();
        // One id for each PID namespace from that of `/proc` down to ours.
        let is_ours = numbers(&status, "NSpid:").is_some_and(|ids| ids.len() == 1);
        let sees_all = std::fs::metadata("/proc/self/ns/pid").is_ok_and(|it| it.ino() == FIRST_PID_NAMESPACE);
        let obstacle = match () {
            () if !is_ours => "/proc is not that of its PID namespace",
            () if !sees_all && propagates(dir)? => "its mount would propagate out of its PID namespace",
            () => "",
        };
        if !obstacle.is_empty() {
            return Err(io::Error::other(format!(
                "the node could not learn its callers' groups, since {obstacle}; give it the host's PID namespace, \
                 or mount it on a private mount for programs in its own"
            )));
        }
        Ok(Self::open_again())
    }

    /// For a mount that has passed [`Procfs::open`], and that may not be asked anything.
    pub fn open_again() -> Self {
        Self { own_uid_map: read("self", "uid_map").unwrap_or_default() }
    }

    /// See [`Callers::credentials`](allmend_fuse::Callers::credentials).
    pub fn credentials(&self, thread: u32, uid: u32, gid: u32) -> Option<Credentials> {
        let mut credentials = parse_status(&read(thread, "status")?, uid, gid)?;
        if credentials.capabilities != 0 {
            // Anybody can make a user namespace, and have every capability within it. The map of our own leads to
            // its parent's ids, and any other to ours.
            let uid_map = read(thread, "uid_map").unwrap_or_default();
            if uid_map != self.own_uid_map {
                credentials.mapped_ids = Some([parse_map(&uid_map), parse_map(&read(thread, "gid_map")?)]);
            }
        }
        Some(credentials)
    }
}

/// `/proc` shows a thread's own credentials. The kernel may have lent it others for this call, as it does for
/// overlayfs and for `access`. Of those, only the latter's can be derived.
fn parse_status(status: &[u8], uid: u32, gid: u32) -> Option<Credentials> {
    let mask = |name| u64::from_str_radix(field(status, name)?.trim(), 16).ok();
    let (&[real_uid, _, _, fs_uid], &[real_gid, _, _, fs_gid]) =
        (&numbers(status, "Uid:")?[..], &numbers(status, "Gid:")?[..])
    else {
        return None;
    };
    let capabilities = match (uid, gid) {
        ids if ids == (fs_uid, fs_gid) => mask("CapEff:")?,
        ids if ids != (real_uid, real_gid) => return None,
        (0, _) => mask("CapPrm:")?,
        _ => 0,
    };
    Some(Credentials { groups: numbers(status, "Groups:")?, capabilities, mapped_ids: None })
}

/// The ids outside that a `uid_map` or a `gid_map` covers.
fn parse_map(map: &[u8]) -> Vec<Range<u64>> {
    let range = |line: &str| {
        let mut numbers = line.split_ascii_whitespace().skip(1).map(str::parse::<u64>);
        let (first, count) = (numbers.next()?.ok()?, numbers.next()?.ok()?);
        Some(first..first + count)
    };
    String::from_utf8_lossy(map).lines().filter_map(range).collect()
}

/// The file is not text: its first line has the thread's name, which may be any bytes but an unescaped newline.
pub(crate) fn field<'a>(status: &'a [u8], name: &str) -> Option<&'a str> {
    let value = status.split(|byte| *byte == b'\n').find_map(|line| line.strip_prefix(name.as_bytes()))?;
    str::from_utf8(value).ok()
}

pub(crate) fn numbers(status: &[u8], name: &str) -> Option<Vec<u32>> {
    field(status, name)?.split_ascii_whitespace().map(|number| number.parse().ok()).collect()
}

/// The process to which `thread` belongs.
pub(crate) fn process_of(thread: u32) -> Option<u32> {
    numbers(&read(thread, "status")?, "Tgid:")?.first().copied()
}

/// See [`Callers::is_ring_worker`](allmend_fuse::Callers::is_ring_worker). Its name is read, since `stat` can wait for an `execve`.
pub fn is_ring_worker(thread: u32) -> bool {
    static NAMES: Kept = Kept::new("comm");
    NAMES.read(thread, &mut [0; 8]) == Some(b"iou-wrk-")
}

/// Whether `thread` is in the user namespace that has every user (`PROC_USER_INIT_INO`).
pub fn is_in_first_user_namespace(thread: u32) -> bool {
    target_of(format!("/proc/{thread}/ns/user")).is_some_and(|it| it.as_os_str() == "user:[4026531837]")
}

/// How many threads on this machine are running, or waiting for a processor.
pub fn runnable_threads() -> Option<usize> {
    let load = std::fs::read_to_string("/proc/loadavg").ok()?;
    load.split([' ', '/']).nth(3)?.parse().ok()
}

/// See [`Callers::has_run`](allmend_fuse::Callers::has_run). A reply makes its thread runnable before our write returns. So
/// it has run once it sleeps again, or is gone, or has had a whole tick on a processor.
///
/// An uninterruptible sleep counts only once it has lasted. It may be a wait for a page's lock, in the middle of
/// acting on the reply (`truncate_pagecache`).
pub async fn has_run(thread: u32) {
    if thread == 0 {
        return std::future::pending().await;
    }
    let (began, mut first) = (now(), None);
    while may_have_yet_to_run(state(thread).await, began, &mut first) {
        sleep(POLL).await;
    }
}

/// The same for the watchdog.
pub fn block_until_run(thread: u32) {
    if thread == 0 {
        return std::thread::sleep(WAIT_FOR_UNSEEN);
    }
    let (began, mut first) = (now(), None);
    while read_state(thread).map_or(true, |state| may_have_yet_to_run(state, began, &mut first)) {
        std::thread::sleep(POLL);
    }
}

/// Whether `thread` may have a processor, or be waiting for one. It allocates nothing.
pub fn is_runnable(thread: u32) -> bool {
    matches!(read_state(thread), Ok(Some((b'R', _))) | Err(_))
}

/// Whether a signal or a debugger is seen to have stopped `thread`. It allocates nothing.
pub fn is_stopped(thread: u32) -> bool {
    matches!(read_state(thread), Ok(Some((b'T' | b't', _))))
}

/// How much processor time `thread` has had, in milliseconds. It allocates nothing.
pub fn processor_time_ms(thread: u32) -> Option<u64> {
    let (_, [user, system]) = read_state(thread).ok()??;
    Some((user + system) * 1000 / rustix::param::clock_ticks_per_second())
}

fn may_have_yet_to_run(state: Option<(u8, [u64; 2])>, began: Instant, first_ticks: &mut Option<u64>) -> bool {
    match state {
        Some((b'R', [user, system])) => user + system < *first_ticks.get_or_insert(user + system) + 2,
        Some((b'D', _)) => began.elapsed() < BLOCKED_MAX,
        _ => false,
    }
}

/// See [`Callers::look_at`](allmend_fuse::Callers::look_at).
pub async fn look_at(thread: u32) -> Sight {
    match state(thread).await {
        _ if thread == 0 => Sight::Hidden,
        Some((b'R', [user_ticks, _])) => Sight::Running { user_ticks },
        Some((b'D', _)) => Sight::Blocked,
        _ => Sight::Elsewhere,
    }
}

/// The letter of a thread's state, and if it runs how many ticks it has had in its program and in the kernel. `None` if it has
/// gone.
async fn state(thread: u32) -> Option<(u8, [u64; 2])> {
    loop {
        match field(&read(thread, "status")?, "State:")?.trim().bytes().next()? {
            b'R' => {}
            letter => return Some((letter, [0; 2])),
        }
        // Not on this thread: `do_task_stat` waits for a process that is in `execve`, and that may come to wait for us.
        if let Ok(Ok(Ok(Some(state)))) =
            timeout(BLOCKED_MAX, spawn_blocking(move || read_state(thread))).await
        {
            return Some(state);
        }
        sleep(POLL).await;
    }
}

/// Whether `thread` is seen to sleep uninterruptibly. It waits for nothing.
pub fn is_blocked(thread: u32) -> bool {
    read(thread, "status").is_some_and(|it| field(&it, "State:").is_some_and(|it| it.trim().starts_with('D')))
}

/// How many ticks of a processor `thread` has had. It blocks as [`state`] would. `None` says nothing.
pub(super) fn ticks_of(thread: u32) -> Option<u64> {
    read_state(thread).ok()?.map(|(_, [user, system])| user + system)
}

/// One try, which allocates nothing.
fn read_state(thread: u32) -> Result<Option<(u8, [u64; 2])>, Errno> {
    let (mut path, mut stat) = ([0; 64], [0; 4096]);
    _ = write!(&mut path[..], "/proc/{thread}/task/{thread}/stat");
    let path = CStr::from_bytes_until_nul(&path).unwrap_or_default();
    let file = rustix::fs::open(path, OFlags::RDONLY | OFlags::CLOEXEC, Mode::empty());
    let length = Look::of(file.and_then(|file| rustix::io::read(file, &mut stat[..]))).answer()?;
    Ok(length.and_then(|length| parse_state(&stat[..length])))
}

fn parse_state(stat: &[u8]) -> Option<(u8, [u64; 2])> {
    let after_name = stat.rsplit(|byte| *byte == b')').next()?;
    let mut fields = str::from_utf8(after_name).ok()?.split_ascii_whitespace();
    let letter = fields.next()?.bytes().next()?;
    Some((letter, [fields.nth(10)?.parse().ok()?, fields.next()?.parse().ok()?]))
}

/// See [`Callers::killed`](allmend_fuse::Callers::killed).
pub async fn killed(thread: u32, may_be_gone: bool) {
    if thread == 0 {
        return std::future::pending().await;
    }
    let is_over = move || is_killed(thread) == Some(true) || may_be_gone && is_gone(thread);
    while !spawn_blocking(is_over).await.unwrap_or(false) {
        sleep(KILLED_POLL).await;
    }
}

/// Whether `thread` has ended, be it reaped or not.
fn is_gone(thread: u32) -> bool {
    let has_ended =
        |status: Vec<u8>| field(&status, "State:").is_some_and(|it| it.trim().starts_with(['Z', 'X']));
    read(thread, "status").is_none_or(has_ended)
}

fn is_killed(thread: u32) -> Option<bool> {
    let status = read(thread, "status")?;
    if field(&status, "VmSize:").is_some() {
        return has_fatal_signal(&status);
    }
    // It has let go of its memory, and is closing its files (`do_exit`). Whoever sees a process exit by itself may
    // rely on those closes, so it must be one that a signal has ended. The last field has its wait status.
    let stat = read(format_args!("{thread}/task/{thread}"), "stat")?;
    let after_name = str::from_utf8(stat.rsplit(|byte| *byte == b')').next()?).ok()?;
    Some(libc::WIFSIGNALED(after_name.split_ascii_whitespace().nth(49)?.parse().ok()?))
}

/// The kernel turns most fatal signals into a `SIGKILL` for every thread (`complete_signal`), but not those that
/// dump core.
fn has_fatal_signal(status: &[u8]) -> Option<bool> {
    let mask = |name| u64::from_str_radix(field(status, name)?.trim(), 16).ok();
    let fatal: u64 =
        [libc::SIGKILL, libc::SIGQUIT, libc::SIGABRT, libc::SIGXCPU].map(|it| 1 << (it - 1)).iter().sum();
    let spared = match numbers(status, "TracerPid:")?[..] {
        [0] => mask("SigBlk:")? | mask("SigIgn:")? | mask("SigCgt:")?,
        // A debugger can take any other back.
        _ => !(1 << (libc::SIGKILL - 1)),
    };
    Some((mask("SigPnd:")? | mask("ShdPnd:")?) & !spared & fatal != 0)
}

#[cfg(test)]
mod tests {
    use super::*;

    const STATUS: &[u8] =
        b"Name:\tjob\xff CapEff:\tff\nUid:\t0\t7\t7\t7\nGid:\t0\t8\t8\t8\nGroups:\t20 30 \n\
        CapPrm:\t0000000000000003\nCapEff:\t0000000000000000\n";

    #[test]
    fn a_threads_name_has_no_say_in_its_credentials() {
        let credentials = parse_status(STATUS, 7, 8).unwrap();
        assert_eq!((credentials.groups, credentials.capabilities), (vec![20, 30], 0));
    }

    #[test]
    fn of_lent_credentials_only_those_of_access_are_known() {
        assert_eq!(parse_status(STATUS, 0, 0).unwrap().capabilities, 3);
        assert!(parse_status(STATUS, 9, 8).is_none());
    }
}
