//! What the [`watchdog`](crate::watchdog) sleeps on while its node has a lease. Nothing here allocates.
//!
//! The node sets a timer back at each renewal, so the watchdog does not wake at all. Its session outweighs all jobs, and each waking
//! would mislead the kernel's balancing of load. See `journal/bugs/the-watchdogs-weight-slowed-the-farm.md`.
//!
//! Only the node sets the timer, and nobody reads it. So one that has run out wakes every sleep until the next lease.

#![allow(unsafe_code)]

use std::net::TcpListener;
use std::os::fd::{AsFd, AsRawFd, FromRawFd, OwnedFd, RawFd};
use std::time::Duration;
use std::{io, mem, ptr};

use allmend_env::Instant;
use rustix::event::{PollFd, PollFlags, poll};
use rustix::time::{
    Itimerspec, TimerfdClockId, TimerfdFlags, TimerfdTimerFlags, Timespec, timerfd_create, timerfd_settime,
};

pub struct Alarm {
    timer: OwnedFd,
    /// Readable for a process that has one of the signals of its node's end waiting.
    signals: OwnedFd,
}

impl Alarm {
    pub fn new() -> io::Result<Self> {
        let timer = timerfd_create(TimerfdClockId::Boottime, TimerfdFlags::CLOEXEC)?;
        // SAFETY: a plain system call on memory of this frame.
        match unsafe { libc::signalfd(-1, &set_of(&[has_ended(), died()]), libc::SFD_CLOEXEC) } {
            -1 => Err(io::Error::last_os_error()),
            // SAFETY: the descriptor is new.
            signals => Ok(Self { timer, signals: unsafe { OwnedFd::from_raw_fd(signals) } }),
        }
    }

    pub fn descriptors(&self) -> [RawFd; 2] {
        [self.timer.as_raw_fd(), self.signals.as_raw_fd()]
    }

    pub fn set(&self, time: Instant) {
        // Zero would turn it off.
        let nanos = time.as_nanos().max(1);
        let it_value =
            Timespec { tv_sec: (nanos / 1_000_000_000) as _, tv_nsec: (nanos % 1_000_000_000) as _ };
        let once = Itimerspec { it_interval: Timespec::default(), it_value };
        timerfd_settime(&self.timer, TimerfdTimerFlags::ABSTIME, &once)
            .expect("it is a timer, and a valid time");
    }

    /// Returns when that time has come, the node has ended or somebody calls at the `port`, and perhaps sooner.
    pub fn sleep(&self, port: Option<&TcpListener>) {
        let port = port.map_or(self.timer.as_fd(), AsFd::as_fd);
        let wakers = [self.timer.as_fd(), self.signals.as_fd(), port];
        _ = poll(&mut wakers.map(|it| PollFd::from_borrowed_fd(it, PollFlags::IN)), None);
    }
}

/// The signal by which a node says that it has ended.
pub fn has_ended() -> libc::c_int {
    libc::SIGRTMAX()
}

/// The one by which the kernel says so.
pub fn died() -> libc::c_int {
    libc::SIGRTMAX() - 1
}

/// Takes one of these blocked `signals`, if it comes within `limit`.
pub fn await_signal(signals: &[libc::c_int], limit: Duration) -> Option<libc::c_int> {
    let limit = libc::timespec { tv_sec: limit.as_secs() as _, tv_nsec: limit.subsec_nanos() as _ };
    // SAFETY: a plain system call on memory of this frame.
    Some(unsafe { libc::sigtimedwait(&set_of(signals), ptr::null_mut(), &limit) })
        .filter(|signal| *signal > 0)
}

fn set_of(signals: &[libc::c_int]) -> libc::sigset_t {
    // SAFETY: zeros are the empty set, which is in this frame.
    unsafe {
        let mut set = mem::zeroed();
        signals.iter().for_each(|signal| _ = libc::sigaddset(&mut set, *signal));
        set
    }
}
