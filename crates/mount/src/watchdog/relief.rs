//! The [`watchdog`](crate::watchdog) of a mount that outlives its node, from that node's end until a successor serves.
//!
//! It is the only witness of whether a program can have loaded old bytes from a mapping. Nothing here allocates.

use std::cell::Cell;
use std::os::fd::BorrowedFd;
use std::time::Duration;

use allmend_cluster::Timing;
use allmend_env::{Instant, now};
use allmend_fuse::tables::{Field, Header};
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
        header.set(Field::PagesWentInTime, pages.went_in_time.get().into());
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

/// Whether all pages went before another node could take the last lease for ended.
#[derive(Default)]
pub struct Punctuality {
    lease_end: Cell<Instant>,
    went_in_time: Cell<bool>,
}

impl Punctuality {
    /// Notes the `end` that the board shows. Zero says only that the node has ended.
    pub(super) fn note_lease(&self, end: Instant) {
        if end != Instant::ZERO && (end > self.lease_end.replace(end) || end > now()) {
            self.went_in_time.set(false);
        }
    }

    pub(super) fn note_pages(&self, are_gone: bool) {
        if are_gone && now() <= self.lease_end.get() + Timing::LEASE_MARGIN {
            self.went_in_time.set(true);
        }
    }
}
