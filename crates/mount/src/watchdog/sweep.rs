//! Working through the files on the [board](crate::device::board), though the work on any one may block.
//!
//! A page that is dirty, or locked by an unanswered request, blocks whoever drops it until the node answers or the
//! connection ends. So children do the work, and one that stays at a file gets a successor, who starts at the next.
//!
//! A sweep is done only when the work on every file has succeeded. Whatever fails on the way is tried again.

#![allow(unsafe_code)]

use std::mem;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::SeqCst;
use std::time::Duration;

use allmend_env::{Instant, now};
use allmend_fuse::protocol::abi::NodeId;
use allmend_fuse::tables::LATE_MAX;

use crate::callers::procfs::is_runnable;
use crate::device::board::{List, Notices, SharedMemory};

/// How often a sweep is to be [advanced](Sweep::advance).
pub const STEP: Duration = Duration::from_millis(5);

/// With so many at work, the other files wait until one has ended.
const SWEEPERS_MAX: usize = LATE_MAX;

/// What the sweepers share with the watchdog.
struct Progress {
    /// How many places of the board have been begun, and how many are done.
    taken: AtomicU64,
    done: AtomicU64,
    /// The inode that each sweeper is at, or zero.
    at: [AtomicU64; SWEEPERS_MAX],
    /// The same, until it has been reported as blocked.
    in_hand: [AtomicU64; SWEEPERS_MAX],
}

#[derive(Clone, Copy)]
struct Sweeper {
    process: libc::pid_t,
    /// The processor time that it had had at the last look.
    time: (libc::time_t, libc::c_long),
}

pub struct Sweep<'a> {
    notices: &'a Notices,
    /// The lists, and how many of their places were in use at the start.
    lists: [Option<(List, u64)>; 3],
    work: &'a dyn Fn(NodeId) -> bool,
    fork: &'a dyn Fn() -> libc::pid_t,
    progress: Option<SharedMemory<Progress>>,
    sweepers: [Option<Sweeper>; SWEEPERS_MAX],
    taken_before: u64,
    last_active: Instant,
}

impl<'a> Sweep<'a> {
    /// Prepares to do `work` on each inode of up to three `lists`, in children that `fork` makes.
    pub fn new(
        notices: &'a Notices,
        lists: &[List],
        work: &'a dyn Fn(NodeId) -> bool,
        fork: &'a dyn Fn() -> libc::pid_t,
    ) -> Self {
        let lists = [0, 1, 2].map(|index| lists.get(index).map(|list| (*list, notices.places_used(*list))));
        Self {
            notices,
            lists,
            work,
            fork,
            progress: None,
            sweepers: [None; _],
            taken_before: 0,
            last_active: now(),
        }
    }

    pub fn is_done(&self) -> bool {
        self.progress.as_ref().map_or(0, |progress| progress.done.load(SeqCst)) == self.places()
    }

    /// The inodes that are being worked on, with zeros between them, if all the others are done.
    pub fn last_files(&self) -> Option<[u64; SWEEPERS_MAX]> {
        let Some(progress) = &self.progress else { return self.is_done().then_some([0; _]) };
        // In this order, since a sweeper lets go of a file before it counts it. So none is counted twice.
        let done = progress.done.load(SeqCst);
        let inodes = progress.at.each_ref().map(|inode| inode.load(SeqCst));
        (done + inodes.iter().filter(|inode| **inode != 0).count() as u64 == self.places()).then_some(inodes)
    }

    /// The same, once those seem to be blocked.
    pub fn blocked_files(&self) -> Option<[u64; SWEEPERS_MAX]> {
        self.last_files().filter(|_| self.is_at_rest())
    }

    /// Whether it is done, or every sweeper seems to be blocked.
    pub fn is_at_rest(&self) -> bool {
        self.is_done() || self.asleep_for() > 4 * STEP
    }

    /// For how long every sweeper has been asleep.
    pub fn asleep_for(&self) -> Duration {
        self.last_active.elapsed()
    }

    /// Whether some file has no sweeper yet.
    pub fn has_files_waiting(&self) -> bool {
        self.taken_before < self.places()
    }

    /// Makes room for more sweepers, by losing sight of those that there are.
    pub fn forget_sweepers(&mut self) {
        self.sweepers.fill(None);
    }

    /// Starts another sweeper if none has moved on since the last call. `blocked` hears once of each file at which one sleeps.
    pub fn advance(&mut self, blocked: impl Fn(NodeId)) {
        if self.is_done() {
            return;
        } else if self.progress.is_none() {
            // SAFETY: zeros are valid counters.
            (self.progress, self.taken_before) = (unsafe { SharedMemory::zeroed() }.ok(), 0);
        }
        self.look_at_sweepers(blocked);
        let Some(progress) = &self.progress else { return };
        let taken = progress.taken.load(SeqCst);
        if mem::replace(&mut self.taken_before, taken) != taken {
            self.last_active = now();
        } else if taken < self.places() {
            let Some(index) = self.sweepers.iter().position(Option::is_none) else { return };
            match (self.fork)() {
                0 => self.work_and_exit(progress, index),
                ..0 => {}
                process => self.sweepers[index] = Some(Sweeper { process, time: (-1, 0) }),
            }
        } else if self.sweepers.iter().all(Option::is_none) && !self.is_done() {
            // One has failed or been killed, so all starts again.
            self.progress = None;
        }
    }

    fn look_at_sweepers(&mut self, blocked: impl Fn(NodeId)) {
        let Some(progress) = &self.progress else { return };
        for (slot, in_hand) in self.sweepers.iter_mut().zip(&progress.in_hand) {
            let Some(sweeper) = slot else { continue };
            let Some(time) = processor_time(sweeper.process) else {
                *slot = None;
                continue;
            };
            // One that was asleep at its file before, and has not run since, is not worth a look into `/proc`.
            let is_news = in_hand.load(SeqCst) != 0;
            if mem::replace(&mut sweeper.time, time) != time || is_news && is_runnable(sweeper.process as u32)
            {
                self.last_active = now();
            } else if let inode @ 1.. = in_hand.swap(0, SeqCst) {
                blocked(NodeId(inode));
            }
        }
    }

    fn work_and_exit(&self, progress: &Progress, index: usize) -> ! {
        while let place = progress.taken.fetch_add(1, SeqCst)
            && place < self.places()
        {
            let inode = self.inode_at(place);
            progress.in_hand[index].store(inode.map_or(0, |inode| inode.0), SeqCst);
            progress.at[index].store(inode.map_or(0, |inode| inode.0), SeqCst);
            let has_worked = inode.is_none_or(self.work);
            progress.at[index].store(0, SeqCst);
            if has_worked {
                progress.done.fetch_add(1, SeqCst);
            }
        }
        progress.in_hand[index].store(0, SeqCst);
        // SAFETY: it ends the process.
        unsafe { libc::_exit(0) }
    }

    fn places(&self) -> u64 {
        self.lists.iter().flatten().map(|(_, places)| places).sum()
    }

    fn inode_at(&self, mut place: u64) -> Option<NodeId> {
        for &(list, places) in self.lists.iter().flatten() {
            match place.checked_sub(places) {
                Some(later) => place = later,
                None => return self.notices.inode_at(list, place),
            }
        }
        None
    }
}

impl Drop for Sweep<'_> {
    /// The sweepers begin no other file.
    fn drop(&mut self) {
        self.progress.iter().for_each(|progress| _ = progress.taken.fetch_max(self.places(), SeqCst));
    }
}

/// `None` once that child has ended.
fn processor_time(process: libc::pid_t) -> Option<(libc::time_t, libc::c_long)> {
    let (mut clock, mut time) = (0, libc::timespec { tv_sec: 0, tv_nsec: 0 });
    // SAFETY: plain system calls on memory of this frame.
    let is_there = unsafe {
        libc::waitpid(process, std::ptr::null_mut(), libc::WNOHANG) == 0
            && libc::clock_getcpuclockid(process, &mut clock) == 0
            && libc::clock_gettime(clock, &mut time) == 0
    };
    is_there.then_some((time.tv_sec, time.tv_nsec))
}

#[cfg(test)]
mod tests {
    use std::thread::sleep;

    use super::*;
    use crate::device::board::Board;

    /// Sweeps so many `files`. The `work` and the `watcher`, which is called at each step, share a counter.
    fn sweep(files: u64, work: fn(NodeId, &AtomicU64) -> bool, watcher: impl Fn(&Sweep, &AtomicU64)) -> u64 {
        let board = Board::new().unwrap();
        let _posted = Vec::from_iter((1..=files).map(|inode| board.post(List::Clean, NodeId(inode))));
        // SAFETY: zero is a valid counter.
        let counter = unsafe { SharedMemory::<AtomicU64>::zeroed() }.unwrap();
        // SAFETY: the children make only plain system calls.
        let (work, fork) = (|inode| work(inode, &counter), || unsafe { libc::fork() });
        let (mut sweep, began) = (Sweep::new(board.notices(), &[List::Clean], &work, &fork), now());
        while !sweep.is_done() {
            assert!(began.elapsed() < Duration::from_secs(120), "it is never done");
            sweep.advance(|_| {});
            watcher(&sweep, &counter);
            sleep(STEP / 5);
        }
        counter.load(SeqCst)
    }

    #[test]
    fn no_file_is_left_out_because_more_are_blocked_than_there_can_be_sweepers() {
        let work = |_, counter: &AtomicU64| {
            let began = now();
            while counter.load(SeqCst) == 0 && began.elapsed() < Duration::from_secs(120) {
                sleep(STEP * 20);
            }
            counter.fetch_add(1, SeqCst) > 0
        };
        let unblock = |sweep: &Sweep, counter: &AtomicU64| {
            counter.fetch_max(sweep.sweepers.iter().all(Option::is_some).into(), SeqCst);
        };
        assert_eq!(sweep(SWEEPERS_MAX as u64 + 9, work, unblock), SWEEPERS_MAX as u64 + 10);
    }

    #[test]
    fn the_file_of_a_sweeper_that_is_killed_gets_another() {
        let work = |inode: NodeId, tries: &AtomicU64| {
            // SAFETY: a plain system call.
            inode.0 != 2 || tries.fetch_add(1, SeqCst) > 0 || unsafe { libc::raise(libc::SIGKILL) } == 0
        };
        assert_eq!(sweep(3, work, |_, _| {}), 2);
    }
}
