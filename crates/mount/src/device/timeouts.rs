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
use allmend_fuse::protocol::reply::Timeout;
use rustix::time::{ClockId, clock_getres};

/// The length of a window. Every timeout is up to this much shorter than it could be.
const WINDOW: Duration = Duration::from_millis(25);

/// What the signal handler may touch.
struct Shared {
    words: [AtomicU64; 3],
    window_open: AtomicBool,
}

thread_local! {
    /// The timer signals the thread that replies. The handler takes nothing from the signal itself, which whoever
    /// may signal us can forge. A forged signal only closes a window early.
    static SHARED: Shared =
        const { Shared { words: [const { AtomicU64::new(0) }; 3], window_open: AtomicBool::new(false) } };
}

/// The timeout fields of the one reply that this thread is about to send.
pub struct Timeouts {
    timer: libc::timer_t,
    window_end: Cell<Instant>,
    /// The kernel rounds a timeout up to whole ticks, and honours it through the last one.
    pub rounding: Duration,
}

impl Timeouts {
    pub fn new() -> io::Result<Self> {
        // A signal handler must not be the first to touch it.
        SHARED.with(|shared| shared.window_open.store(false, SeqCst));
        let mut timer = ptr::null_mut();
        // SAFETY: all-zero `sigaction` and `sigevent` are valid, every pointer outlives its call,
        // and the handler only stores to its own thread's atomics.
        let failed = unsafe {
            let mut action: libc::sigaction = mem::zeroed();
            action.sa_sigaction = close_window as *const () as usize;
            action.sa_flags = libc::SA_RESTART;
            let mut event: libc::sigevent = mem::zeroed();
            event.sigev_notify = libc::SIGEV_THREAD_ID;
            event.sigev_notify_thread_id = libc::gettid();
            event.sigev_signo = libc::SIGRTMIN();
            libc::sigaction(libc::SIGRTMIN(), &action, ptr::null_mut()) != 0
                || libc::timer_create(libc::CLOCK_BOOTTIME, &mut event, &mut timer) != 0
        };
        if failed {
            return Err(io::Error::last_os_error());
        }
        let tick = Duration::from_nanos(clock_getres(ClockId::MonotonicCoarse).tv_nsec as u64);
        Ok(Self { timer, window_end: Cell::new(Instant::ZERO), rounding: 2 * tick })
    }

    /// Stores a reply's `timeouts` where the end of the window will zero them, and returns that place.
    pub fn publish(&self, timeouts: &[Timeout]) -> libc::iovec {
        SHARED.with(|shared| {
            loop {
                let (words, count) = Timeout::encode(timeouts, self.window_end.get() + self.rounding);
                shared.words.iter().zip(words).for_each(|(slot, word)| slot.store(word, SeqCst));
                let grants_nothing = timeouts.iter().all(|timeout| timeout.length.is_zero());
                // Looked at only after the stores: from here on, the end of the window undoes them.
                if grants_nothing || shared.window_open.load(SeqCst) {
                    return libc::iovec {
                        iov_base: shared.words.as_ptr().cast_mut().cast(),
                        iov_len: count * 8,
                    };
                }
                self.open_window(shared);
            }
        })
    }

    fn open_window(&self, shared: &Shared) {
        let end = now() + WINDOW;
        self.window_end.set(end);
        shared.window_open.store(true, SeqCst);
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

extern "C" fn close_window(_: libc::c_int) {
    SHARED.with(|shared| {
        shared.words.iter().for_each(|word| word.store(0, SeqCst));
        shared.window_open.store(false, SeqCst);
    });
}

#[cfg(test)]
mod tests {
    use super::*;

    fn until(deadline: Instant) -> [Timeout; 1] {
        [Timeout { length: Duration::MAX, deadline }]
    }

    fn words() -> [u64; 3] {
        SHARED.with(|shared| shared.words.each_ref().map(|word| word.load(SeqCst)))
    }

    #[test]
    fn a_reply_held_up_past_its_window_grants_nothing() {
        let timeouts = Timeouts::new().unwrap();
        let long = until(now() + Duration::from_secs(1000));
        // A busy machine may itself hold us up for a window.
        let granted = (0..100).map(|_| (timeouts.publish(&long), words()[0]).1).find(|&seconds| seconds != 0);
        assert!(matches!(granted, Some(900..1000)), "{granted:?}");

        let give_up = now() + Duration::from_secs(10);
        while words()[0] != 0 {
            assert!(now() < give_up, "the timeout was never withdrawn");
            std::thread::sleep(WINDOW);
        }
    }

    #[test]
    fn a_deadline_inside_the_window_grants_nothing() {
        Timeouts::new().unwrap().publish(&until(now() + WINDOW));
        assert_eq!(words(), [0; 3]);
    }

    #[test]
    fn a_signal_that_only_claims_to_be_the_timers_does_no_harm() {
        let _timeouts = Timeouts::new().unwrap();
        // SAFETY: an all-zero `siginfo_t` is valid, and its pointer is null.
        let sent = unsafe {
            let mut info: libc::siginfo_t = mem::zeroed();
            info.si_code = libc::SI_TIMER;
            libc::syscall(
                libc::SYS_rt_tgsigqueueinfo,
                libc::getpid(),
                libc::gettid(),
                libc::SIGRTMIN(),
                &info,
            )
        };
        assert_eq!(sent, 0);
    }
}
