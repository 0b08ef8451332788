//! Clocks and timers.
//!
//! [`Instant`] is CLOCK_BOOTTIME, which goes on counting while the process is stopped or the machine is
//! suspended. Leases rely on that. A timer never fires early by this clock, but may fire late.

use std::future::poll_fn;
use std::ops::{Add, AddAssign, Sub, SubAssign};
use std::pin::pin;
use std::task::Poll;
use std::time::{Duration, SystemTime};

use rustix::time::{ClockId, clock_gettime};

/// A reading of this machine's clock. It means nothing on another machine. Arithmetic saturates.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Instant(u64);

impl Instant {
    /// Earlier than any reading.
    pub const ZERO: Self = Self(0);
    /// Later than any reading.
    pub const MAX: Self = Self(u64::MAX);

    /// The instant this many nanoseconds after boot.
    pub const fn from_nanos(nanos: u64) -> Self {
        Self(nanos)
    }

    /// Nanoseconds since boot.
    pub const fn as_nanos(self) -> u64 {
        self.0
    }

    /// The time since `earlier`, or zero if that is later.
    pub const fn saturating_duration_since(self, earlier: Self) -> Duration {
        Duration::from_nanos(self.0.saturating_sub(earlier.0))
    }

    /// The time since this instant, or zero if it is yet to come.
    pub fn elapsed(self) -> Duration {
        now() - self
    }
}

pub(crate) fn nanos(duration: Duration) -> u64 {
    u64::try_from(duration.as_nanos()).unwrap_or(u64::MAX)
}

impl Add<Duration> for Instant {
    type Output = Self;
    fn add(self, duration: Duration) -> Self {
        Self(self.0.saturating_add(nanos(duration)))
    }
}

impl Sub<Duration> for Instant {
    type Output = Self;
    fn sub(self, duration: Duration) -> Self {
        Self(self.0.saturating_sub(nanos(duration)))
    }
}

impl Sub for Instant {
    type Output = Duration;
    fn sub(self, earlier: Self) -> Duration {
        self.saturating_duration_since(earlier)
    }
}

impl AddAssign<Duration> for Instant {
    fn add_assign(&mut self, duration: Duration) {
        *self = *self + duration;
    }
}

impl SubAssign<Duration> for Instant {
    fn sub_assign(&mut self, duration: Duration) {
        *self = *self - duration;
    }
}

/// Reads the clock.
pub fn now() -> Instant {
    #[cfg(feature = "sim")]
    if let Some(now) = crate::sim::try_with(|world| world.local_now()) {
        return now;
    }
    let time = clock_gettime(ClockId::Boottime);
    Instant(time.tv_sec as u64 * 1_000_000_000 + time.tv_nsec as u64)
}

/// The time of day, for timestamps only: it may step either way.
pub fn wall_clock() -> SystemTime {
    #[cfg(feature = "sim")]
    if let Some(time) = crate::sim::try_with(|world| world.local_wall_clock()) {
        return time;
    }
    SystemTime::now()
}

/// Waits for `duration`, counted from this call. Real timers are rounded up to a millisecond.
pub fn sleep(duration: Duration) -> impl Future<Output = ()> {
    sleep_until(now() + duration)
}

/// Waits until [`now`] has reached `deadline`.
pub async fn sleep_until(deadline: Instant) {
    // The timers run on another clock than ours, so ours has the last word.
    while let remaining = deadline - now()
        && !remaining.is_zero()
    {
        #[cfg(feature = "sim")]
        if crate::sim::is_running() {
            crate::sim::Timer::after_local(remaining).await;
            continue;
        }
        tokio::time::sleep(remaining).await;
    }
}

/// The time given to [`timeout`] ran out.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Elapsed;

impl std::fmt::Display for Elapsed {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.write_str("timed out")
    }
}

impl std::error::Error for Elapsed {}

/// Runs `future` for at most `duration`, counted from this call. If both are ready, the future wins.
pub fn timeout<F: Future>(duration: Duration, future: F) -> impl Future<Output = Result<F::Output, Elapsed>> {
    let deadline = now() + duration;
    async move {
        let mut future = pin!(future);
        let mut timer = pin!(sleep_until(deadline));
        poll_fn(|context| match future.as_mut().poll(context) {
            Poll::Ready(output) => Poll::Ready(Ok(output)),
            Poll::Pending => timer.as_mut().poll(context).map(|()| Err(Elapsed)),
        })
        .await
    }
}

/// Runs `future` for at most `duration`, and does not say whether it has ended. So this proves nothing: whatever follows
/// must look for itself, or be right either way. `tests/timeouts.rs` forbids other ways to discard an [`Elapsed`].
pub fn pause_for<F: Future>(duration: Duration, future: F) -> impl Future<Output = ()> {
    let limited = timeout(duration, future);
    async move { limited.await.map_or((), drop) }
}
