//! A short-lived process that wakes the waiters on futexes in one file.
//!
//! That takes a mapping of the file. The node cannot have one: `mmap` and a fault wait for its answers while they have its
//! address space locked.
//!
//! It has a process group of its own and is no step of any job, so whatever a takeover finds it to have lost bars nobody else.

#![allow(unsafe_code)]

use std::ffi::CString;
use std::os::fd::OwnedFd;
use std::os::unix::process::CommandExt;
use std::process::{Command, ExitCode, Stdio};
use std::sync::atomic::AtomicU32;

use rustix::fs::{Mode, OFlags};
use rustix::mm::{Advice, MapFlags, ProtFlags, madvise, mmap};
use rustix::thread::futex;

/// The name by which the node's program is run for this.
const NAME: &str = "allmend-waker";

/// Has such a process wake the waiters at these `offsets` of `file`, and waits for it.
pub fn run(file: OwnedFd, offsets: &[u64]) -> Option<()> {
    let mut waker = Command::new("/proc/self/exe");
    waker.arg0(NAME).args(offsets.iter().map(u64::to_string)).stdin(file).stdout(Stdio::null());
    waker.process_group(0).status().ok()?.success().then_some(())
}

/// Does that work and gives the exit code, if this process was started for it.
pub fn main_of_waker() -> Option<ExitCode> {
    let mut arguments = std::env::args_os();
    arguments.next().filter(|name| name == NAME)?;
    let offsets = Vec::from_iter(arguments.filter_map(|it| it.to_str()?.parse().ok()));
    Some(if wake(&offsets).is_ok() { ExitCode::SUCCESS } else { ExitCode::FAILURE })
}

fn wake(offsets: &[u64]) -> rustix::io::Result<()> {
    rustix::thread::set_name(&CString::new(NAME).expect("it has no zero"))?;
    rustix::process::set_parent_process_death_signal(Some(rustix::process::Signal::KILL))?;
    let file = rustix::fs::open("/proc/self/fd/0", OFlags::NONBLOCK, Mode::empty())?;
    let page_bytes = rustix::param::page_size();
    let start_of = |offset: u64| offset - offset % page_bytes as u64;
    let wake_in_page = |offsets: &[u64]| {
        let start = start_of(offsets[0]);
        // SAFETY: the mapping is new and stays, each word is aligned and within it, and only the kernel touches it.
        unsafe {
            let page =
                mmap(std::ptr::null_mut(), page_bytes, ProtFlags::READ, MapFlags::SHARED, &file, start)?;
            madvise(page, page_bytes, Advice::Random)?;
            let word =
                |offset: u64| &*page.cast::<AtomicU32>().add((offset - start) as usize / size_of::<u32>());
            offsets
                .iter()
                .try_for_each(|it| futex::wake(word(*it), futex::Flags::empty(), i32::MAX as u32).map(drop))
        }
    };
    let outcomes =
        Vec::from_iter(offsets.chunk_by(|one, next| start_of(*one) == start_of(*next)).map(wake_in_page));
    outcomes.into_iter().collect()
}
