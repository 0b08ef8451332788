//! A timer of the kernel's own, for waits that must be exact or that recur for as long as a node runs.
//!
//! The runtime's timers round up to a millisecond, and wake the process once more for each that crosses a
//! multiple of 64 ms. An alarm wakes it once and on time, for one system call. Like them, it is never early.

use std::io;
use std::os::fd::OwnedFd;

use rustix::time::{
    Itimerspec, TimerfdClockId, TimerfdFlags, TimerfdTimerFlags, Timespec, timerfd_create, timerfd_settime,
};
use tokio::io::Interest;
use tokio::io::unix::AsyncFd;

use crate::{Instant, is_simulated, now, sleep_until};

/// A timer that can be set again and again. From its first use it keeps a file descriptor.
#[derive(Default)]
pub struct Alarm(Option<AsyncFd<OwnedFd>>);

impl Alarm {
    /// Waits until [`now`] has reached `deadline`. Cancel-safe.
    pub async fn sleep_until(&mut self, deadline: Instant) {
        // A process that is out of descriptors makes do with the runtime's timers.
        if is_simulated() || self.ring_at(deadline).await.is_err() {
            sleep_until(deadline).await;
        }
    }

    async fn ring_at(&mut self, deadline: Instant) -> io::Result<()> {
        if now() >= deadline {
            return Ok(());
        }
        let timer = match &mut self.0 {
            Some(timer) => timer,
            unused => unused.insert(new_timer()?),
        };
        let it_value = Timespec::try_from(deadline - Instant::ZERO).map_err(io::Error::other)?;
        let once = Itimerspec { it_value, it_interval: Timespec::default() };
        timerfd_settime(timer.get_ref(), TimerfdTimerFlags::ABSTIME, &once)?;
        // A ring may be left over from a wait that was cancelled.
        while now() < deadline {
            timer.readable().await?.clear_ready();
        }
        Ok(())
    }
}

#[allow(unsafe_code, reason = "the timer is the kernel's")]
fn new_timer() -> io::Result<AsyncFd<OwnedFd>> {
    let timer = timerfd_create(TimerfdClockId::Boottime, TimerfdFlags::CLOEXEC)?;
    // SAFETY: an `OwnedFd` keeps one and the same descriptor open for as long as it lives.
    Ok(unsafe { AsyncFd::register_with_interest(timer, Interest::READABLE) }?)
}

/// One wait on an [`Alarm`] of its own. It costs several system calls, and is for imitating latency.
pub async fn sleep_until_exactly(deadline: Instant) {
    Alarm::default().sleep_until(deadline).await;
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;
    use crate::{block_on, pause_for, sleep, timeout};

    #[test]
    fn an_alarm_rings_each_time_and_never_for_a_wait_that_was_cancelled() {
        let ms = Duration::from_millis;
        block_on(async {
            let mut alarm = Alarm::default();
            for _ in 0..10 {
                pause_for(Duration::ZERO, alarm.sleep_until(now() + ms(2))).await;
                sleep(ms(4)).await;
                let deadline = now() + ms(5);
                timeout(ms(10_000), alarm.sleep_until(deadline)).await.unwrap();
                assert!(now() >= deadline);
            }
        });
    }
}
