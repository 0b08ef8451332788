//! When a suspect counts as dead: one pure function, from what its guardian has observed to a verdict.
//!
//! | its port | and it                                         | is fenced when its heartbeat has stood still for |
//! |----------|------------------------------------------------|--------------------------------------------------|
//! | refuses  |                                                | its lease                                        |
//! | silent   | will rejoin, and fell silent everywhere at once | what it has stated, in calm times, unless its watchdog vouches for it |
//! | silent   | is dark, and somebody is waiting for it        | half of `fence_after`                            |
//! | silent   |                                                | `fence_after`                                    |
//! | answers  | has one way to the disk                        | twice `fence_after`                              |
//! | answers  | has several                                    | `failover`, unless it is stranded                |
//!
//! A guardian that may be cut off itself waits for the survey. Unrest stretches all but the first. Nothing here bears on safety: fencing a live node costs that node its mount, or
//! some of its jobs, and never a wrong answer.

use std::time::Duration;

use allmend_format::view::State;

use crate::Timing;
use crate::detection::vouching::Word;
use crate::liveness::silence::Port;

/// No unrest delays the fence of a silent node beyond this, so that a dead one is still recovered within 30 s.
const STRETCHED_MAX: Duration = Duration::from_secs(24);

/// What a guardian knows of one ward. All times are on the watch clock.
#[derive(Clone, Copy)]
pub(crate) struct Observations {
    pub state: Option<State>,
    /// For how long its heartbeat is known to have stood still.
    pub silence: Duration,
    pub port: Port,
    /// What [`Port::patience`] allows it.
    pub usual_patience: Duration,
    /// What it has asked for instead, because it will rejoin.
    pub stated_patience: Option<Duration>,
    /// The least that anybody gets, given how late the guardian's own heartbeats have been.
    pub fair_patience: Duration,
    /// For how long nothing has come from it over the network. `None` if nothing ever has.
    pub unheard: Option<Duration>,
    /// For how long it has owed an acknowledgement.
    pub unanswered: Duration,
    /// While the disk is slow for the guardian too: the same silence, in real time.
    pub on_slow_disk_for: Option<Duration>,
    pub is_surveying: bool,
    /// The guardian may be the one that is cut off.
    pub lacks_majority: bool,
    /// Another member had begun to fence it.
    pub has_fencer: bool,
    /// See `dark`, `lag` and `stranded`.
    pub is_dark_and_awaited: bool,
    pub lags: bool,
    pub is_stranded: bool,
    pub word: Word,
    /// See `unrest`.
    pub stretch: f64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Verdict {
    Dead(Cause),
    /// It will be dead in this time, if nothing changes.
    Due(Duration),
    Open,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Cause {
    /// Somebody else has found so.
    Decided,
    Silent,
    Rejoins,
    Dark,
    Lags,
    Stranded,
}

pub(crate) fn judge(seen: &Observations, timing: &Timing) -> Verdict {
    match seen.state {
        // A verdict may take several views, and this guardian may be in the next.
        Some(State::Evicted) if seen.is_surveying => return Verdict::Open,
        Some(State::Evicted | State::Expired) => return Verdict::Dead(Cause::Decided),
        Some(State::Void) if seen.has_fencer => return Verdict::Dead(Cause::Decided),
        Some(State::Suspect | State::Void) if !seen.lacks_majority => {}
        _ => return Verdict::Open,
    }
    let is_calm = seen.stretch == 1.0;
    if seen.lags && is_calm {
        return Verdict::Dead(Cause::Lags);
    }
    if seen.is_stranded {
        return Verdict::Dead(Cause::Stranded);
    }
    let stretched = |time: Duration| time.mul_f64(seen.stretch).min(STRETCHED_MAX).max(time);
    // A new guardian may know the heartbeat from a sweep, and have only just begun to ask.
    let of_silent_port = |patience: Duration, asked: Duration| {
        patience.saturating_sub(seen.silence).max(asked.saturating_sub(seen.unanswered))
    };
    let fence_after = timing.fence_after.max(seen.stated_patience.unwrap_or_default());
    let usual = match seen.port {
        Port::Refuses => seen.usual_patience.saturating_sub(seen.silence),
        Port::Answers => {
            // On an overloaded disk a new login can take many seconds.
            let for_a_login = seen.on_slow_disk_for.map(|time| STRETCHED_MAX.saturating_sub(time));
            let patience = seen.usual_patience.max(fence_after.mul_f64(seen.stretch) * 2);
            patience.saturating_sub(seen.silence).max(for_a_login.unwrap_or_default())
        }
        Port::Silent => of_silent_port(stretched(fence_after), stretched(fence_after) / 3),
    };
    let dark = seen.is_dark_and_awaited.then(|| stretched(fence_after / 2).saturating_sub(seen.silence));
    let short = seen.stated_patience.filter(|_| is_calm && fell_silent_at_once(seen, timing));
    let short = short.map(|stated| stated.max(seen.fair_patience)).and_then(|patience| {
        let for_watchdog = match seen.word {
            Word::Nothing => Duration::ZERO,
            Word::Awaited(time) => (patience / 3).saturating_sub(time),
            Word::Vouches => return None,
        };
        Some(of_silent_port(patience, patience / 3).max(for_watchdog))
    });

    let waits = [(Some(usual), Cause::Silent), (dark, Cause::Dark), (short, Cause::Rejoins)];
    match waits.into_iter().filter_map(|(wait, cause)| Some((wait?, cause))).min_by_key(|(wait, _)| *wait) {
        Some((Duration::ZERO, cause)) => Verdict::Dead(cause),
        Some((wait, _)) => Verdict::Due(wait),
        None => Verdict::Open,
    }
}

/// Whether the ward stopped talking when it stopped beating. One that talked on is having trouble with the disk, and must
/// not lose the patience of a failover by one late answer.
fn fell_silent_at_once(seen: &Observations, timing: &Timing) -> bool {
    seen.unheard.is_none_or(|unheard| unheard >= timing.beat * 2 && unheard + timing.beat * 2 > seen.silence)
}

#[cfg(test)]
mod tests {
    use super::*;

    const fn ms(count: u64) -> Duration {
        Duration::from_millis(count)
    }

    /// A node that will rejoin, and has been paused for 350 ms.
    const PAUSED: Observations = Observations {
        state: Some(State::Suspect),
        silence: ms(350),
        port: Port::Answers,
        usual_patience: ms(6000),
        stated_patience: Some(ms(350)),
        fair_patience: ms(20),
        unheard: Some(ms(300)),
        unanswered: ms(200),
        on_slow_disk_for: None,
        is_surveying: false,
        lacks_majority: false,
        has_fencer: false,
        is_dark_and_awaited: false,
        lags: false,
        is_stranded: false,
        word: Word::Nothing,
        stretch: 1.0,
    };

    fn verdict(seen: Observations) -> Verdict {
        judge(&seen, &Timing::default())
    }

    #[test]
    fn only_a_node_that_has_asked_for_it_is_fenced_early() {
        assert_eq!(verdict(PAUSED), Verdict::Dead(Cause::Rejoins));
        assert_eq!(verdict(Observations { silence: ms(320), ..PAUSED }), Verdict::Due(ms(30)));
        assert_eq!(verdict(Observations { stated_patience: None, ..PAUSED }), Verdict::Due(ms(5650)));
        assert_eq!(verdict(Observations { fair_patience: ms(900), ..PAUSED }), Verdict::Due(ms(550)));
    }

    #[test]
    fn nor_is_it_if_it_answers_has_answered_without_the_disk_or_has_hardly_been_asked() {
        assert_eq!(verdict(Observations { unheard: Some(ms(50)), ..PAUSED }), Verdict::Due(ms(5650)));
        assert_eq!(verdict(Observations { silence: ms(2000), ..PAUSED }), Verdict::Due(ms(4000)));
        assert!(matches!(verdict(Observations { unanswered: ms(10), ..PAUSED }), Verdict::Due(_)));
    }

    #[test]
    fn unrest_ends_early_fences_and_delays_the_rest_but_not_that_of_a_process_that_has_ended() {
        let restless = Observations { stretch: 2.0, ..PAUSED };
        assert_eq!(verdict(restless), Verdict::Due(ms(11_650)));
        let overloaded = Observations { stretch: 16.0, ..PAUSED };
        assert_eq!(verdict(overloaded), Verdict::Due(ms(95_650)));
        assert_eq!(
            verdict(Observations { port: Port::Silent, ..overloaded }),
            Verdict::Due(STRETCHED_MAX - ms(350))
        );
        let ended = Observations { port: Port::Refuses, usual_patience: ms(250), ..restless };
        assert_eq!(verdict(ended), Verdict::Dead(Cause::Silent));
    }
}
