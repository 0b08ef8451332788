//! The clock by which a bin's records expire.
//!
//! It counts only time that some node has seen pass, so it falls behind the time of day. But **no record is stamped earlier than
//! the time of day,** by which a node expires it that knows nothing of this clock. So the clock notes how far it lags, and
//! makes that up once the records from before have gone.

use std::time::Duration;

use zerocopy::little_endian::{U32, U64};
use zerocopy::{FromBytes, Immutable, IntoBytes, KnownLayout, Unaligned};

use super::Stamp;

/// `lags_since` has only a stamp's highest 32 bits.
const COARSE_BITS: u32 = Stamp::BITS - u32::BITS;

/// A smaller lag is not worth the one place that there is to note one.
const LAG_SECONDS_MIN: u64 = 8;

/// One reading of a bin's clock.
#[derive(Clone, Copy, Debug, PartialEq, Eq, FromBytes, IntoBytes, Immutable, KnownLayout, Unaligned)]
#[repr(C)]
pub struct BinClock {
    present: U64,
    /// Every record whose stamp comes after `lags_since` was stamped at least so far ahead of this clock.
    lag_seconds: U32,
    lags_since: U32,
}

impl BinClock {
    /// One that shows `present`.
    pub fn at(present: Stamp) -> Self {
        Self { present: present.0.into(), lag_seconds: 0.into(), lags_since: 0.into() }
    }

    /// What it shows. A record is at least as old as this is past its stamp.
    pub fn present(self) -> Stamp {
        Stamp::in_key(self.present.get())
    }

    /// The reading so much `time` later.
    pub fn later_by(self, time: Duration) -> Self {
        Self { present: self.present().later_by(time).0.into(), ..self }
    }

    /// The stamp for a record that is filed at this `time_of_day`.
    pub fn stamp(&mut self, time_of_day: Stamp) -> Stamp {
        let seconds = (time_of_day.0 >> COARSE_BITS << COARSE_BITS).saturating_sub(self.present().0) >> 16;
        if self.lag_seconds == 0 && seconds >= LAG_SECONDS_MIN {
            self.lag_seconds = u32::try_from(seconds).unwrap_or(u32::MAX).into();
            self.lags_since = ((time_of_day.0 >> COARSE_BITS) as u32 - 1).into();
        }
        time_of_day.max(self.without_lag())
    }

    /// Goes as far ahead as makes no record seem older than it is, given the `oldest` in the bin.
    pub fn caught_up(self, oldest: Stamp) -> Self {
        match self.lag_seconds == 0 || oldest.0 >> COARSE_BITS > self.lags_since.get().into() {
            true => Self::at(self.without_lag().max(oldest)),
            false => self,
        }
    }

    fn without_lag(self) -> Stamp {
        self.present().later_by(Duration::from_secs(self.lag_seconds.get().into()))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::inode::Time;

    fn at(seconds: i64) -> Stamp {
        Stamp::at(Time::new(seconds, 0))
    }

    #[test]
    fn a_clock_that_lags_stamps_the_time_of_day_and_catches_up_when_the_older_records_have_gone() {
        let mut clock = BinClock::at(at(1000));
        let (old, new) = (clock.stamp(at(1000)), clock.stamp(at(9000)));
        assert_eq!((old, new), (at(1000), at(9000)));
        clock = clock.later_by(Duration::from_secs(50));
        assert_eq!(clock.stamp(at(7)), at(9050), "a node whose own clock is behind");
        assert_eq!(clock.caught_up(old).present(), at(1050));
        assert_eq!(clock.caught_up(new).present(), at(9050));
    }

    #[test]
    fn a_clock_that_nobody_has_wound_goes_on_from_the_oldest_record() {
        assert_eq!(BinClock::at(at(1000)).caught_up(at(9000)).present(), at(9000));
    }
}
