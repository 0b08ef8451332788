//! Dropping the pages that lie behind a busy one, for the [`watchdog`](crate::watchdog).
//!
//! A drop goes through its range in order, and stays at the first page that is dirty or locked for a request. Nothing
//! tells which that is. So the file is combed from its end, in ever smaller ranges wherever a drop stays, and each
//! such drop is left to a process of its own. It ends when the node answers, and keeps its page locked until then.
//!
//! That takes 2 ms for each busy page. If it is not over when the node has been fenced, the watchdog fails its requests, or
//! kills it so that a successor can read them.

#![allow(unsafe_code)]

use std::ops::Range;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::SeqCst;
use std::time::Duration;

use crate::device::board::SharedMemory;

/// A range has 16 to the power of its level in pages, and is aligned to that.
const LEVEL_BITS: u32 = 4;
/// A range of this level has more pages than any file. With pages of 64 KiB, it still ends at a valid offset.
const LEVEL_MAX: u32 = 11;

/// A drop that has not ended after this long is taken to be blocked. If it is only slow, that costs a process.
const BLOCKED_AFTER: Duration = Duration::from_millis(2);

/// For all the files of one sweep. It takes about one for each busy page. The pages that are left over stay,
/// and so does the drop that was blocked first, which keeps the sweep from counting as done.
const PROCESSES_MAX: u64 = 1024;

/// The range to be dropped next. The pages from `end` on are done, or busy.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
struct Cursor {
    end: u64,
    level: u32,
}

impl Cursor {
    const FIRST: Self = Self { end: 1 << (LEVEL_BITS * LEVEL_MAX), level: LEVEL_MAX };

    fn pages(self) -> Range<u64> {
        self.end - (1 << (LEVEL_BITS * self.level))..self.end
    }

    fn after_drop(self) -> Self {
        let end = self.pages().start;
        Self { end, level: (end.trailing_zeros() / LEVEL_BITS).min(LEVEL_MAX) }
    }

    fn after_block(self) -> Self {
        if self.level == 0 { self.after_drop() } else { Self { level: self.level - 1, ..self } }
    }

    fn pack(self) -> u64 {
        self.end << 8 | u64::from(self.level)
    }

    fn unpack(word: u64) -> Self {
        Self { end: word >> 8, level: word as u8 as u32 }
    }

    /// `None` if another process has moved the `shared` cursor first.
    fn move_to(self, next: Self, shared: &AtomicU64) -> Option<Self> {
        shared.compare_exchange(self.pack(), next.pack(), SeqCst, SeqCst).ok().map(|_| next)
    }
}

/// What the combers of one lapse of the lease share with the watchdog. It begins as zeros.
pub struct Combers {
    processes: AtomicU64,
    /// The files that have not been combed to their start.
    unfinished: AtomicU64,
}

impl Combers {
    /// Starts to have `drop` called for all of a file's pages, in a child that `fork` makes.
    pub fn start(&self, fork: impl Fn() -> libc::pid_t, drop: impl Fn(Range<u64>)) {
        self.unfinished.fetch_add(1, SeqCst);
        if fork() == 0 {
            self.unfinished.fetch_sub(comb(&self.processes, drop).into(), SeqCst);
            // SAFETY: it ends the process.
            unsafe { libc::_exit(0) }
        }
    }

    pub fn are_done(&self) -> bool {
        self.unfinished.load(SeqCst) == 0
    }
}

/// False if it has given up. `processes` counts the children, and this process must have one thread.
fn comb(processes: &AtomicU64, drop: impl Fn(Range<u64>)) -> bool {
    // SAFETY: zero is a valid counter.
    let Ok(shared) = (unsafe { SharedMemory::<AtomicU64>::zeroed() }) else { return false };
    shared.store(Cursor::FIRST.pack(), SeqCst);
    let (mut seen, mut start) = (Cursor::FIRST, Some(Cursor::FIRST));
    while seen.end > 0 {
        if start.is_some() && processes.fetch_add(1, SeqCst) >= PROCESSES_MAX {
            return false;
        }
        // SAFETY: this process has one thread.
        let child = start.map(|_| unsafe { libc::fork() });
        if child == Some(-1) {
            // Without a child the range would pass for blocked.
            processes.fetch_sub(1, SeqCst);
            std::thread::sleep(BLOCKED_AFTER);
            continue;
        } else if child == Some(0) {
            while let Some(cursor) = start.filter(|cursor| cursor.end > 0) {
                drop(cursor.pages());
                start = cursor.move_to(cursor.after_drop(), &shared);
            }
            // SAFETY: it ends the process.
            unsafe { libc::_exit(0) }
        }
        std::thread::sleep(BLOCKED_AFTER);
        start = seen.move_to(seen.after_block(), &shared);
        seen = start.unwrap_or_else(|| Cursor::unpack(shared.load(SeqCst)));
    }
    true
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_page_is_dropped_or_is_found_busy_by_itself() {
        let busy = [0, 17, 18, 4096, 1 << 30];
        let (mut cursor, mut done_from, mut found) = (Cursor::FIRST, Cursor::FIRST.end, Vec::new());
        while cursor.end > 0 {
            let (pages, is_blocked) = (cursor.pages(), busy.iter().any(|page| cursor.pages().contains(page)));
            assert_eq!((pages.end, Cursor::unpack(cursor.pack())), (done_from, cursor));
            if !is_blocked || cursor.level == 0 {
                done_from = pages.start;
                found.splice(..0, is_blocked.then_some(pages.start));
            }
            cursor = if is_blocked { cursor.after_block() } else { cursor.after_drop() };
        }
        assert_eq!(found, busy);
    }
}
