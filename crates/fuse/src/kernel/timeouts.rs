//! Turns deadlines into the relative timeouts of a reply, safely against being stopped.
//!
//! A timeout starts when the kernel takes the reply. A process stopped between working it out
//! and sending it would, on resuming, grant validity that its lease no longer covers; no check of
//! the clock can close that gap. So time is cut into windows. A timeout is counted from the *end*
//! of the current window, and a timer signal at that moment zeroes the very words that the reply
//! is sent from. A resumed thread runs its signal handlers before anything else.
//!
//! This costs one timer a window while replies flow, and nothing for each reply.

#![allow(unsafe_code)]

use std::cell::Cell;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::time::Duration;
use std::{io, mem, ptr};

use allmend_env::{Instant, now};
use rustix::time::{ClockId, clock_getres};

/// The length of a window. Every timeout is up to this much shorter than it could be.
const WINDOW: Duration = Duration::from_millis(25);

/// What the signal handler may touch.
#[derive(Default)]
struct Shared {
    words: [AtomicU64; 3],
    window_open: AtomicBool,
}

/// The timeout fields of the one reply that this thread is about to send.
pub struct Timeouts {
    /// Leaked, since a signal may still be on its way when the timer is deleted.
    shared: &'static Shared,
    timer: libc::timer_t,
    window_end: Cell<Instant>,
    /// The kernel rounds a timeout up to whole ticks, and honours it through the last one.
    rounding: Duration,
}

impl Timeouts {
    pub fn new() -> io::Result<Self> {
        let shared: &'static Shared = Box::leak(Box::default());
        let mut timer = ptr::null_mut();
        // SAFETY: all-zero `sigaction` and `sigevent` are valid, every pointer outlives its call,
        // and the handler only stores to atomics that live for ever.
        let failed = unsafe {
            let mut action: libc::sigaction = mem::zeroed();
            action.sa_sigaction = close_window as *const () as usize;
            action.sa_flags = libc::SA_SIGINFO | libc::SA_RESTART;
            let mut event: libc::sigevent = mem::zeroed();
            event.sigev_notify = libc::SIGEV_THREAD_ID;
            event.sigev_notify_thread_id = libc::gettid();
            event.sigev_signo = libc::SIGRTMIN();
            event.sigev_value.sival_ptr = ptr::from_ref(shared).cast_mut().cast();
            libc::sigaction(libc::SIGRTMIN(), &action, ptr::null_mut()) != 0
                || libc::timer_create(libc::CLOCK_BOOTTIME, &mut event, &mut timer) != 0
        };
        if failed {
            return Err(io::Error::last_os_error());
        }
        let tick = Duration::from_nanos(clock_getres(ClockId::MonotonicCoarse).tv_nsec as u64);
        Ok(Self { shared, timer, window_end: Cell::new(Instant::ZERO), rounding: 2 * tick })
    }

    /// The 24 bytes of an entry reply that say how long its name and its attributes hold.
    pub fn for_entry(&self, name_until: Instant, attributes_until: Instant) -> libc::iovec {
        self.publish(|| {
            let (name, attributes) = (self.remaining(name_until), self.remaining(attributes_until));
            [name.as_secs(), attributes.as_secs(), pair(name.subsec_nanos(), attributes.subsec_nanos())]
        })
    }

    /// The 16 bytes of an attribute reply that say how long it holds.
    pub fn for_attributes(&self, until: Instant) -> libc::iovec {
        self.publish(|| {
            let remaining = self.remaining(until);
            [remaining.as_secs(), pair(remaining.subsec_nanos(), 0)]
        })
    }

    fn remaining(&self, until: Instant) -> Duration {
        until.saturating_duration_since(self.window_end.get() + self.rounding)
    }

    /// Stores the reply's `words` where the end of the window will zero them, and returns that place.
    fn publish<const N: usize>(&self, words: impl Fn() -> [u64; N]) -> libc::iovec {
        loop {
            for (slot, word) in self.shared.words.iter().zip(words()) {
                slot.store(word, SeqCst);
            }
            // Looked at only after the stores: from here on, the end of the window undoes them.
            if self.shared.window_open.load(SeqCst) {
                return libc::iovec {
                    iov_base: self.shared.words.as_ptr().cast_mut().cast(),
                    iov_len: N * 8,
                };
            }
            self.open_window();
        }
    }

    fn open_window(&self) {
        let end = now() + WINDOW;
        self.window_end.set(end);
        self.shared.window_open.store(true, SeqCst);
        let since_boot = end.saturating_duration_since(Instant::ZERO);
        let setting = libc::itimerspec {
            it_interval: libc::timespec { tv_sec: 0, tv_nsec: 0 },
            it_value: libc::timespec {
                tv_sec: since_boot.as_secs() as _,
                tv_nsec: since_boot.subsec_nanos().into(),
            },
        };
        // SAFETY: the timer is ours and `setting` outlives the call.
        let result =
            unsafe { libc::timer_settime(self.timer, libc::TIMER_ABSTIME, &setting, ptr::null_mut()) };
        assert_eq!(result, 0, "a valid timer can always be set");
    }
}

impl Drop for Timeouts {
    fn drop(&mut self) {
        // SAFETY: the timer is ours and is not used again.
        unsafe { libc::timer_delete(self.timer) };
    }
}

/// Two 32-bit fields, as the one word that they make in memory.
fn pair(first: u32, second: u32) -> u64 {
    zerocopy::transmute!([first, second])
}

extern "C" fn close_window(_: libc::c_int, info: *mut libc::siginfo_t, _: *mut libc::c_void) {
    // SAFETY: the kernel passes a valid `info`, and a signal that comes from one of our timers
    // carries the pointer to a leaked `Shared`.
    let shared = unsafe {
        if (*info).si_code != libc::SI_TIMER {
            return;
        }
        &*(*info).si_value().sival_ptr.cast::<Shared>()
    };
    shared.words.iter().for_each(|word| word.store(0, SeqCst));
    shared.window_open.store(false, SeqCst);
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_reply_held_up_past_its_window_grants_nothing() {
        let timeouts = Timeouts::new().unwrap();
        let seconds = || timeouts.shared.words[0].load(SeqCst);
        let until = now() + Duration::from_secs(1000);
        // A busy machine may itself hold us up for a window.
        let granted = (0..100).map(|_| (timeouts.for_attributes(until), seconds()).1).find(|&s| s != 0);
        assert!(matches!(granted, Some(900..1000)), "{granted:?}");

        let give_up = now() + Duration::from_secs(10);
        while seconds() != 0 {
            assert!(now() < give_up, "the timeout was never withdrawn");
            std::thread::sleep(WINDOW);
        }
    }

    #[test]
    fn a_deadline_inside_the_window_grants_nothing() {
        let timeouts = Timeouts::new().unwrap();
        timeouts.for_entry(now() + WINDOW, Instant::ZERO);
        assert!(timeouts.shared.words.iter().all(|word| word.load(SeqCst) == 0));
    }
}
