//! Whether some processes have ended, and whether their parents can see that they failed.

use std::collections::{BTreeMap, BTreeSet};
use std::os::fd::{AsRawFd, OwnedFd};

use rustix::event::{PollFd, PollFlags, Timespec, poll};
use rustix::process::{Pid, PidfdFlags, pidfd_open};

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
            Some(it) => {
                has_ended(it).then(|| (*id, if has_failed(it) { Ending::Failure } else { Ending::Other }))
            }
            None => processes::has_ended(*id).then_some((*id, Ending::Other)),
        };
        self.0.iter().filter_map(ending).collect()
    }
}

fn has_ended(process: &OwnedFd) -> bool {
    rustix::io::retry_on_intr(|| poll(&mut [PollFd::new(process, PollFlags::IN)], Some(&Timespec::default())))
        != Ok(0)
}

#[allow(unsafe_code, reason = "rustix lacks this request")]
fn has_failed(process: &OwnedFd) -> bool {
    let wanted = u64::from(libc::PIDFD_INFO_EXIT);
    // SAFETY: it has only integers.
    let mut info: libc::pidfd_info = unsafe { std::mem::zeroed() };
    info.mask = wanted;
    // SAFETY: the request has the size of that structure in it.
    let is_known = unsafe { libc::ioctl(process.as_raw_fd(), libc::PIDFD_GET_INFO, &mut info) } == 0;
    is_known && info.mask & wanted != 0 && info.exit_code != 0
}
