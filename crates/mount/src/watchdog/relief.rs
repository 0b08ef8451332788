//! The [`watchdog`](crate::watchdog) of a mount that outlives its node, from that node's end until a successor serves.
//!
//! It is the only witness of whether a program can have loaded old bytes from a mapping. Nothing here allocates.

use std::cell::Cell;
use std::os::fd::BorrowedFd;
use std::time::Duration;

use allmend_cluster::Timing;
use allmend_env::{Instant, now};
use allmend_fuse::tables::{Field, Header, LATE_MAX};
use rustix::event::{PollFd, PollFlags, poll};
use rustix::net::SendFlags;

use crate::device::board::Notices;

/// The way to the supervisor and the successor.
#[derive(Clone, Copy)]
pub struct Relief<'a> {
    pub header: Header,
    /// Its other end is open for as long as the mount has a supervisor.
    pub line: BorrowedFd<'a>,
}

impl Relief<'_> {
    /// Whether `node` has served, and has left everything to a successor.
    pub(super) fn has_handed_over(self, node: i32) -> bool {
        self.header.get(Field::Server) == node as u64 && self.header.get(Field::IsOrderly) != 0
    }

    /// Says that `node` has ended, and waits for up to `pause`. True once this watchdog is not in charge, and false once
    /// no successor will come.
    pub(super) fn wait(
        self,
        node: i32,
        notices: &Notices,
        pages: &Punctuality,
        pause: Duration,
    ) -> Option<bool> {
        let (header, node) = (self.header, node as u64);
        if header.get(Field::Server) != node {
            return Some(true);
        }
        let late = pages.all_late().inspect(|late| header.set_late_inodes(*late));
        header.set(Field::PagesWentInTime, late.is_some().into());
        header.set(Field::PagesDueAt, pages.undecided_until(header).as_nanos());
        if header.get(Field::Ended) != node {
            header.set(Field::CallersKeptUntil, notices.callers_kept_until().as_nanos());
            header.set(Field::Ended, node);
            _ = rustix::net::send(self.line, &[0], SendFlags::DONTWAIT | SendFlags::NOSIGNAL);
        }
        let mut wanted = [PollFd::new(&self.line, PollFlags::empty())];
        _ = poll(&mut wanted, pause.try_into().ok().as_ref());
        wanted[0].revents().contains(PollFlags::HUP).then_some(false)
    }
}

/// Which pages went before another node could take the last lease for ended. One dirty page holds up its own file for good,
/// and must not count against the jobs that have mapped others.
#[derive(Default)]
pub struct Punctuality {
    lease_end: Cell<Instant>,
    /// The inodes whose pages may not have, with zeros between them. `None` stands for all. The second has the pinned ones.
    late: [Cell<Option<[u64; LATE_MAX]>>; 2],
}

impl Punctuality {
    /// Notes the last lease that the node has had.
    pub(super) fn note_lease(&self, notices: &Notices) {
        let end = notices.last_lease_end();
        if end > self.lease_end.replace(end) || notices.lease_end() > now() {
            self.late.iter().for_each(|late| late.set(None));
        }
    }

    /// Notes that all pages are gone but those of the inodes that are `left`, if that is known.
    pub(super) fn note_pages(&self, header: Header, left: [Option<[u64; LATE_MAX]>; 2]) {
        for ((late, left), deadline) in self.late.iter().zip(left).zip(self.deadlines(header)) {
            if let Some(left) = left.filter(|_| now() <= deadline) {
                let so_far = late.get().unwrap_or(left);
                late.set(Some(so_far.map(|inode| if left.contains(&inode) { inode } else { 0 })));
            }
        }
    }

    fn deadlines(&self, header: Header) -> [Instant; 2] {
        let first = self.lease_end.get() + Timing::LEASE_MARGIN;
        [first, first + Duration::from_nanos(header.get(Field::DropTimeStated))]
    }

    /// Until when the pinned pages may yet go in time.
    fn undecided_until(&self, header: Header) -> Instant {
        if self.late[1].get().is_none() { self.deadlines(header)[1] } else { Instant::ZERO }
    }

    fn all_late(&self) -> Option<[u64; LATE_MAX]> {
        let mut late = self.late[0].get()?.into_iter().chain(self.late[1].get()?).filter(|inode| *inode != 0);
        let all = std::array::from_fn(|_| late.next().unwrap_or(0));
        late.next().is_none().then_some(all)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::device::board::Board;

    #[test]
    fn the_last_lease_counts_though_the_watchdog_has_slept_through_it() {
        let (board, pages, last) = (Board::new().unwrap(), Punctuality::default(), now() + Timing::LEASE);
        board.set_lease(now(), false);
        pages.note_lease(board.notices());
        pages.late.iter().for_each(|late| late.set(Some([0; _])));
        board.set_lease(last, false);
        board.set_lease(Instant::ZERO, false);
        pages.note_lease(board.notices());
        assert_eq!((pages.lease_end.get(), pages.all_late()), (last, None));
    }
}
