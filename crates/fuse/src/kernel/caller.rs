//! Which system call a request is for. The protocol does not say, but `/proc` does.
//!
//! Every use must be safe with [`Call::Unknown`], which is all that a node without the right to trace
//! its callers ever gets. The thread must be waiting for our reply to a `LOOKUP` or a `GETATTR`. It can
//! then neither exit nor be in the part of `execve` that locks `/proc` out, so looking cannot hang.

use std::cell::Cell;
use std::ffi::CStr;
use std::fs::File;
use std::io::Read;
use std::os::unix::fs::FileExt;
use std::time::Duration;

use allmend_env::{Instant, now, sleep, timeout};
use rustix::thread::CapabilitySet;

/// On some kernels a look into `/proc` takes a whole tick. After a slow one, glances are left out for this
/// many times as long as it took.
const GLANCE_SHARE: u32 = 20;
/// A look that takes longer than this is slow.
const GLANCE_SLOW: Duration = Duration::from_micros(500);

/// How long to wait for a read of a caller's memory.
const MEMORY_PATIENCE: Duration = Duration::from_secs(5);

const POLL: Duration = Duration::from_millis(1);

/// What a caller's system call does, as far as the kernel's caches are concerned.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Call {
    Rename,
    /// A rename with `RENAME_NOREPLACE`.
    RenameToVacant,
    Remove,
    Link,
    /// `mkdir`, `mknod` or `symlink`.
    Make,
    /// It may lock a directory to make a file.
    Open,
    /// It sets times or extended attributes by path, and checks permissions with its file locked.
    Change,
    /// A call that walks a path, locks no directory on the way, and does not return attributes.
    Walk,
    /// A call that works on an open directory and looks nothing up.
    UseDescriptor,
    Unknown,
}

impl Call {
    pub fn takes_a_name_away(self) -> bool {
        matches!(self, Self::Rename | Self::RenameToVacant | Self::Remove)
    }

    /// Such a call starts again once on `ESTALE`, like any other, unless that comes from looking up its new name.
    pub fn makes_a_name(self) -> bool {
        matches!(self, Self::Link | Self::Make)
    }

    pub fn may_lock_a_directory(self) -> bool {
        self.takes_a_name_away() || self.makes_a_name() || matches!(self, Self::Open | Self::Change)
    }

    pub fn of(invocation: Option<Invocation>) -> Self {
        let Some(Invocation { number, arguments: [_, path, .., flags] }) = invocation else {
            return Self::Unknown;
        };
        match number {
            libc::SYS_renameat2 if flags & u64::from(libc::RENAME_NOREPLACE) != 0 => Self::RenameToVacant,
            libc::SYS_renameat2 => Self::Rename,
            #[cfg(any(target_arch = "x86_64", target_arch = "aarch64"))]
            libc::SYS_renameat => Self::Rename,
            libc::SYS_unlinkat => Self::Remove,
            libc::SYS_linkat => Self::Link,
            libc::SYS_mkdirat | libc::SYS_mknodat | libc::SYS_symlinkat => Self::Make,
            libc::SYS_openat | libc::SYS_openat2 => Self::Open,
            libc::SYS_fchmodat
            | libc::SYS_fchownat
            | libc::SYS_faccessat
            | libc::SYS_faccessat2
            | libc::SYS_readlinkat
            | libc::SYS_truncate
            | libc::SYS_chdir => Self::Walk,
            libc::SYS_utimensat if path != 0 => Self::Change,
            libc::SYS_setxattr | libc::SYS_lsetxattr | libc::SYS_removexattr | libc::SYS_lremovexattr => {
                Self::Change
            }
            libc::SYS_getdents64
            | libc::SYS_fchmod
            | libc::SYS_fchown
            | libc::SYS_utimensat
            | libc::SYS_fsetxattr
            | libc::SYS_fremovexattr => Self::UseDescriptor,
            #[cfg(target_arch = "x86_64")]
            _ => match number {
                libc::SYS_rename => Self::Rename,
                libc::SYS_unlink | libc::SYS_rmdir => Self::Remove,
                libc::SYS_link => Self::Link,
                libc::SYS_mkdir | libc::SYS_mknod | libc::SYS_symlink => Self::Make,
                libc::SYS_open | libc::SYS_creat => Self::Open,
                libc::SYS_chmod
                | libc::SYS_chown
                | libc::SYS_lchown
                | libc::SYS_access
                | libc::SYS_readlink => Self::Walk,
                _ => Self::Unknown,
            },
            #[cfg(not(target_arch = "x86_64"))]
            _ => Self::Unknown,
        }
    }
}

/// A system call. It stays the same while the kernel starts it again.
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct Invocation {
    number: libc::c_long,
    arguments: [u64; 5],
}

/// What a look into `/proc` shows of a thread.
enum Sight {
    Asleep(Invocation),
    /// It has sent its request, and not got as far as sleeping.
    Running,
    /// This node may not see what it is doing.
    Hidden,
}

impl Sight {
    /// From the line in `/proc/PID/syscall`.
    fn parse(line: &str) -> Option<Self> {
        let mut words = line.split_ascii_whitespace();
        let number = match words.next()? {
            "running" => return Some(Self::Running),
            number => number.parse().ok()?,
        };
        let mut arguments = [0; 5];
        for argument in &mut arguments {
            *argument = u64::from_str_radix(words.next()?.strip_prefix("0x")?, 16).ok()?;
        }
        // A worker of `io_uring` has no program counter, and shows the call during which it was started.
        words
            .next_back()
            .filter(|counter| *counter != "0x0")
            .map(|_| Self::Asleep(Invocation { number, arguments }))
    }
}

/// Looks at the threads that send requests.
pub struct Callers {
    /// Whether `/proc` numbers threads as the kernel's requests do.
    are_visible: bool,
    /// Until when glances are left out, because the last was slow.
    next_glance: Cell<Instant>,
}

impl Callers {
    pub fn new() -> Self {
        let own = std::fs::read_link("/proc/self");
        let are_visible = own.is_ok_and(|own| own.as_os_str() == &*std::process::id().to_string());
        Self { are_visible, next_glance: Cell::new(Instant::ZERO) }
    }

    /// What `thread` is doing, if that can be told at once.
    pub fn glance(&self, thread: u32) -> Call {
        let began = now();
        if began < self.next_glance.get() {
            return Call::Unknown;
        }
        let mut sight = self.look(thread);
        if matches!(sight, Sight::Running) {
            // Waking us may have cost it the processor.
            std::thread::yield_now();
            sight = self.look(thread);
        }
        if began.elapsed() > GLANCE_SLOW {
            self.next_glance.set(began + began.elapsed() * GLANCE_SHARE);
        }
        match sight {
            Sight::Asleep(invocation) => Call::of(Some(invocation)),
            Sight::Running | Sight::Hidden => Call::Unknown,
        }
    }

    /// Whether `thread` is on its way to a directory, and not looking up a name that it is going to change.
    ///
    /// Only its stack in the kernel shows that, and the names there are no stable interface. So each answer
    /// needs its own sign, and a kernel that has neither gives none.
    pub fn is_walking(&self, thread: u32) -> Option<bool> {
        let read = || std::fs::read_to_string(format!("/proc/{thread}/stack")).ok();
        let stack = self.are_visible.then(read).flatten()?;
        stack.lines().find_map(|frame| match frame.split([' ', '+', '.']).nth(1)? {
            "link_path_walk" | "path_parentat" => Some(true),
            "lookup_one_qstr_excl" | "__lookup_hash" => Some(false),
            _ => None,
        })
    }

    /// The last components of the old and the new path, for a `thread` that is in `renameat2`.
    pub async fn renamed_names(&self, thread: u32) -> Option<[Vec<u8>; 2]> {
        let invocation = self.invocation(thread).await.filter(|it| it.number == libc::SYS_renameat2)?;
        let [_, old, _, new, _] = invocation.arguments;
        let read = move || {
            let memory = File::open(format!("/proc/{thread}/mem")).ok()?;
            let last_name = |address| {
                let mut bytes = [0; libc::PATH_MAX as usize];
                let len = memory.read_at(&mut bytes, address).ok()?;
                let path = CStr::from_bytes_until_nul(&bytes[..len]).ok()?.to_bytes();
                path.rsplit(|byte| *byte == b'/').find(|name| !name.is_empty()).map(Vec::from)
            };
            Some([last_name(old)?, last_name(new)?])
        };
        // The read is done on another thread, with a time limit. The paths may lie in a mapping of one of
        // our own files, and its page may be waiting for this very caller.
        timeout(MEMORY_PATIENCE, tokio::task::spawn_blocking(read)).await.ok()?.ok()?
    }

    /// What `thread` is doing. Waits for it to sleep, which it does as soon as it is given a processor.
    pub async fn invocation(&self, thread: u32) -> Option<Invocation> {
        loop {
            match self.look(thread) {
                Sight::Asleep(invocation) => return Some(invocation),
                Sight::Running => sleep(POLL).await,
                Sight::Hidden => return None,
            }
        }
    }

    /// Whether `thread` has a capability that overrides `owner`. If that cannot be told, it may have.
    pub fn may_act_for(&self, thread: u32, owner: u32) -> bool {
        self.credentials(thread).is_none_or(|it| {
            it.capabilities.intersects(CapabilitySet::FOWNER | CapabilitySet::CHOWN)
                && has_id(thread, "uid_map", owner)
        })
    }

    /// Whether `thread` is in `group`, or has a capability that is as good. If that cannot be told, it may be.
    pub fn counts_in_group(&self, thread: u32, group: u32) -> bool {
        self.credentials(thread).is_none_or(|it| {
            let is_capable = it.capabilities.intersects(CapabilitySet::FSETID | CapabilitySet::CHOWN);
            it.groups.contains(&group) || is_capable && has_id(thread, "gid_map", group)
        })
    }

    fn credentials(&self, thread: u32) -> Option<Credentials> {
        let read = || std::fs::read_to_string(format!("/proc/{thread}/status")).ok();
        let status = self.are_visible.then(read).flatten()?;
        let field = |name| status.lines().find_map(|line| line.strip_prefix(name));
        Some(Credentials {
            capabilities: CapabilitySet::from_bits_retain(
                u64::from_str_radix(field("CapEff:")?.trim(), 16).ok()?,
            ),
            groups: field("Groups:")?.split_ascii_whitespace().filter_map(|id| id.parse().ok()).collect(),
        })
    }

    fn look(&self, thread: u32) -> Sight {
        let read = || {
            let mut line = [0; 256];
            let len = File::open(format!("/proc/{thread}/syscall")).ok()?.read(&mut line).ok()?;
            Sight::parse(str::from_utf8(&line[..len]).ok()?)
        };
        self.are_visible.then(read).flatten().unwrap_or(Sight::Hidden)
    }
}

struct Credentials {
    capabilities: CapabilitySet,
    groups: Vec<u32>,
}

/// Whether `id` is in the user namespace of `thread`. Anybody can make one, and have every capability within it.
fn has_id(thread: u32, map_file: &str, id: u32) -> bool {
    let read = |whose: &str| std::fs::read_to_string(format!("/proc/{whose}/{map_file}")).unwrap_or_default();
    let covers = |line: &str| {
        let numbers: Vec<u64> = line.split_ascii_whitespace().filter_map(|word| word.parse().ok()).collect();
        matches!(numbers[..], [_, first, count] if (first..first + count).contains(&id.into()))
    };
    // The map of our own namespace leads to its parent's ids, and any other to ours.
    let map = read(&thread.to_string());
    map == read("self") || map.lines().any(covers)
}

/// What the scheduler knows of a thread.
#[derive(PartialEq, Eq)]
enum State {
    /// It wants a processor, and has had so many ticks on one.
    Runnable(u64),
    /// It sleeps and takes no signals, as when it waits for one of the kernel's locks.
    Blocked,
    Other,
}

async fn state(thread: u32) -> State {
    let read = move || {
        let stat = std::fs::read_to_string(format!("/proc/{thread}/stat")).ok()?;
        let fields: Vec<_> = stat.rsplit_once(") ")?.1.split(' ').collect();
        let ticks = fields.get(11..13)?.iter().map(|ticks| ticks.parse::<u64>().ok()).sum::<Option<_>>()?;
        match fields[0] {
            "R" => Some(State::Runnable(ticks)),
            "D" => Some(State::Blocked),
            _ => None,
        }
    };
    // Not on this thread: it is not waiting for us, so it may be anywhere in `execve`.
    tokio::task::spawn_blocking(read).await.ok().flatten().unwrap_or(State::Other)
}

/// Whether `thread` may be waiting for a lock in the kernel, such as a directory's.
pub async fn waits_for_lock(thread: u32) -> bool {
    state(thread).await == State::Blocked
}

/// Waits until `thread`, which has been sent a reply, has run since; or else until `deadline`.
pub async fn has_run(thread: u32, deadline: Instant) {
    let watch = async {
        let first = state(thread).await;
        while matches!(first, State::Runnable(_)) && state(thread).await == first {
            sleep(POLL).await;
        }
    };
    if now() < deadline {
        _ = timeout(deadline.saturating_duration_since(now()), watch).await;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_worker_of_io_uring_is_not_taken_to_be_in_the_call_that_started_it() {
        let call = format!("{} 0x3 0x7f00 0x0 0x0 0x0 0x0", libc::SYS_openat);
        assert!(matches!(Sight::parse(&format!("{call} 0x7ffc10 0x7f0a20\n")), Some(Sight::Asleep(_))));
        assert!(Sight::parse(&format!("{call} 0x0 0x0\n")).is_none());
    }
}
