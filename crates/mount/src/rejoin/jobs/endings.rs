//! Whether some processes have ended, and whether their parents can see that they failed.

use std::collections::{BTreeMap, BTreeSet};
use std::os::fd::{AsRawFd, OwnedFd};

use rustix::event::{PollFd, PollFlags, Timespec, poll};
use rustix::process::{Pid, PidfdFlags, pidfd_open};

use crate::callers::procfs::read;
use crate::rejoin::processes;

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Ending {
    /// By a signal, or with a status other than 0. Linux tells a stranger that from 6.15 on.
    Failure,
    Other,
}

/// A descriptor for each watched process, unless none could be had.
#[derive(Default)]
pub struct Endings(BTreeMap<u32, Option<OwnedFd>>);

impl Endings {
    pub fn watch_only(&mut self, processes: &BTreeSet<u32>) {
        self.0.retain(|id, _| processes.contains(id));
        for id in processes {
            self.0
                .entry(*id)
                .or_insert_with(|| pidfd_open(Pid::from_raw(*id as i32)?, PidfdFlags::empty()).ok());
        }
    }

    /// Those that have ended. It includes each whose parent has seen that.
    pub fn so_far(&self) -> BTreeMap<u32, Ending> {
        let ending = |(id, descriptor): (&u32, &Option<OwnedFd>)| match descriptor {
            Some(it) => has_ended(it)
                .then(|| (*id, if has_failed(*id, it) { Ending::Failure } else { Ending::Other })),
            None => processes::has_ended(*id).then_some((*id, Ending::Other)),
        };
        self.0.iter().filter_map(ending).collect()
    }
}

fn has_ended(process: &OwnedFd) -> bool {
    rustix::io::retry_on_intr(|| poll(&mut [PollFd::new(process, PollFlags::IN)], Some(&Timespec::default())))
        != Ok(0)
}

/// `/proc` has its status until its parent has waited for it, and the descriptor only from then on.
fn has_failed(id: u32, process: &OwnedFd) -> bool {
    let earlier = status_of_zombie(id);
    status_of_reaped(process).or(earlier).is_some_and(|status| status != 0)
}

fn status_of_zombie(id: u32) -> Option<i32> {
    /// Counted from the field after the state.
    const EXIT_CODE: usize = 48;
    let line = String::from_utf8_lossy(&processes::has_ended(id).then(|| read(id, "stat"))??).into_owned();
    line.rsplit_once(") ")?.1.strip_prefix("Z ")?.split_whitespace().nth(EXIT_CODE)?.parse().ok()
}

#[allow(unsafe_code, reason = "rustix lacks this request")]
fn status_of_reaped(process: &OwnedFd) -> Option<i32> {
    let wanted = u64::from(libc::PIDFD_INFO_EXIT);
    // SAFETY: it has only integers.
    let mut info: libc::pidfd_info = unsafe { std::mem::zeroed() };
    info.mask = wanted;
    // SAFETY: the request has the size of that structure in it.
    let is_known = unsafe { libc::ioctl(process.as_raw_fd(), libc::PIDFD_GET_INFO, &mut info) } == 0;
    (is_known && info.mask & wanted != 0).then_some(info.exit_code)
}
