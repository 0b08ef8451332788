//! Telling a link that is too narrow for a survey from one that is cut.
//!
//! Challenges and echoes are large, and all are sent at once. On a sound network they arrive at once too, and across a cut never.
//! If they keep arriving for long, more are on their way, and whatever else is awaited stands behind them.

use std::cell::Cell;
use std::time::Duration;

/// They trickle once they have been arriving for this long, and until none has for as long.
const GAP: Duration = Duration::from_secs(1);

/// When challenges and echoes have lately arrived, on the watch clock.
#[derive(Default)]
pub(super) struct Trickle {
    /// The first and the last with no gap between them.
    spell: Cell<Option<(Duration, Duration)>>,
}

impl Trickle {
    pub fn note_arrival(&self, now: Duration) {
        self.spell.set(Some((self.spell_at(now).map_or(now, |(first, _)| first), now)));
    }

    pub fn goes_on(&self, now: Duration) -> bool {
        self.spell_at(now).is_some_and(|(first, last)| last.saturating_sub(first) >= GAP)
    }

    fn spell_at(&self, now: Duration) -> Option<(Duration, Duration)> {
        self.spell.get().filter(|(_, last)| now.saturating_sub(*last) < GAP)
    }
}
