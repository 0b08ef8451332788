//! Real clusters for tests: a disk process and node processes with real mounts. Needs root.
//!
//! ```ignore
//! let farm = Farm::new(2);
//! fs::write(farm.path(0, "frame"), "pixels")?;
//! farm.node(0).kill();
//! assert_eq!(fs::read(farm.path(1, "frame"))?, b"pixels");
//! farm.finish();
//! ```

#![allow(unsafe_code, reason = "starting processes and mapping files")]

mod aio;
mod farm;
pub mod hangs;
mod mapping;
pub mod network;
mod node;
mod process;
pub mod releases;

use std::time::{Duration, Instant};

pub use aio::ControlBlock;
pub use farm::{Farm, Outcome, Setup, allmend, use_release};
pub use mapping::Mapping;
pub use node::Node;
pub use process::{Process, Signal};

const POLL: Duration = Duration::from_millis(2);

/// Longer than anything may take, on any machine.
const PATIENCE: Duration = Duration::from_secs(60);

/// Polls until `check` has something to return.
#[track_caller]
pub fn wait_for<T>(what: &str, mut check: impl FnMut() -> Option<T>) -> T {
    let began = Instant::now();
    loop {
        if let Some(found) = check() {
            return found;
        }
        assert!(began.elapsed() < PATIENCE, "gave up waiting for {what}");
        std::thread::sleep(POLL.max(began.elapsed() / 50));
    }
}

#[track_caller]
pub fn wait_until(what: &str, mut check: impl FnMut() -> bool) {
    wait_for(what, || check().then_some(()));
}

/// Whether a node lets this machine's kernel remember that a name is absent, which takes Linux 6.5.
pub fn keeps_absences() -> bool {
    has_linux([6, 5])
}

/// Whether this machine's kernel is of that version, or later.
pub fn has_linux(version: [u32; 2]) -> bool {
    let release = rustix::system::uname().release().to_string_lossy().into_owned();
    release.split(['.', '-']).map_while(|part| part.parse::<u32>().ok()).take(2).ge(version)
}

/// The options with which a mount's writes are cut after 256 pages, whatever this machine allows.
pub fn options_for_cut_writes() -> Vec<&'static str> {
    let limit = std::fs::read_to_string("/proc/sys/fs/fuse/max_pages_limit");
    Vec::from_iter(limit.is_ok_and(|it| it.trim() != "256").then_some("--oldest-kernel"))
}

pub fn cores() -> usize {
    std::thread::available_parallelism().map_or(2, usize::from)
}

/// Runs `work` on a thread with its own table of descriptors, in which nodes do not look for removed files.
#[allow(unsafe_code)]
pub fn unseen(work: impl Fn() + Sync) {
    in_parallel(1, |_| {
        // SAFETY: `work` lets no descriptor out, and is given none that is made later.
        assert_eq!(unsafe { libc::unshare(libc::CLONE_FILES) }, 0);
        work();
        // SAFETY: the thread uses none of its copies again. Its exit would close them only after it has been joined.
        assert_eq!(unsafe { libc::syscall(libc::SYS_close_range, 3, u32::MAX, 0) }, 0);
    });
}

/// Runs `work(0)` to `work(count - 1)` side by side.
pub fn in_parallel<T: Send>(count: usize, work: impl Fn(usize) -> T + Sync) -> Vec<T> {
    std::thread::scope(|scope| {
        let work = &work;
        let threads: Vec<_> = (0..count).map(|index| scope.spawn(move || work(index))).collect();
        threads
            .into_iter()
            .map(|thread| thread.join().unwrap_or_else(|panic| std::panic::resume_unwind(panic)))
            .collect()
    })
}

/// Bytes that follow from `seed`, and in which no two blocks are alike.
pub fn contents(seed: u64, len: usize) -> Vec<u8> {
    let word = |index: u64| {
        (seed.wrapping_mul(0x9e37_79b9_7f4a_7c15) ^ index).wrapping_add(1).wrapping_mul(0xd6e8_feb8_6659_fd93)
    };
    (0..).flat_map(|index| word(index).to_be_bytes()).take(len).collect()
}

/// Whether one of this process's threads is waiting for a lock in the kernel.
pub fn waits_for_lock(thread: std::num::NonZeroI32) -> bool {
    std::fs::read_to_string(format!("/proc/self/task/{thread}/stat")).is_ok_and(|stat| stat.contains(") D "))
}

/// The path that `/proc` shows for `open`, which asks no node.
pub fn path_of(open: &std::fs::File) -> std::path::PathBuf {
    std::fs::read_link(format!("/proc/self/fd/{}", std::os::fd::AsRawFd::as_raw_fd(open))).unwrap()
}

/// Where the file at `path` begins on the disk. The volume must be unmounted, and the file have several blocks there.
pub fn first_block_of(farm: &Farm, path: &str) -> allmend_format::BlockAddr {
    let inode = farm.must(["inspect", &farm.url(), "inode", path]);
    let extent = inode.split_once("from its block 0: blocks ").unwrap().1;
    allmend_format::BlockAddr(extent.split(|it: char| !it.is_ascii_digit()).next().unwrap().parse().unwrap())
}

/// A descriptor for reading that bypasses the page cache.
pub fn open_direct(path: &std::path::Path) -> std::io::Result<std::fs::File> {
    use std::os::unix::fs::OpenOptionsExt;
    std::fs::File::options().read(true).custom_flags(libc::O_DIRECT).open(path)
}
