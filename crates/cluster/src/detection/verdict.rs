//! When a writer counts as dead. Every judge goes by [`Evidence::time_left`], be it a guardian, a joiner or a tool.
//!
//! **Its heartbeat has stood still for its usual time, and for seven times the strain. But nobody waits beyond the cap.**
//!
//! | its port | and it                                          | its usual time                                        |
//! |----------|-------------------------------------------------|-------------------------------------------------------|
//! | refuses  |                                                 | its lease, and no strain counts                       |
//! | silent   | will rejoin, and fell silent everywhere at once | what it has stated, if it is calm and nobody vouches  |
//! | silent   | is dark, and somebody is waiting for it         | half of `fence_after`                                 |
//! | silent   |                                                 | `fence_after`                                         |
//! | silent   | is at work, as its watchdog says                | the cap                                               |
//! | answers  | has one way to the disk                         | twice `fence_after`; with any strain, the cap         |
//! | answers  | has several                                     | `failover`, unless it is stranded                     |
//!
//! Only a guardian knows of early fences, darkness and work. One that may be cut off itself waits for the survey. Nothing here bears on
//! safety: fencing a live node costs that node its mount, or some of its jobs, and never a wrong answer.

use std::time::Duration;

use allmend_format::view::State;

use crate::Timing;
use crate::detection::vouching::Word;
use crate::liveness::clock::Age;
use crate::liveness::registrant::Registrant;
use crate::liveness::silence::{Port, Silence};

/// The next stall may be far longer than the last.
const PATIENCE_PER_STRAIN: u32 = 7;

/// What any judge knows of one silence.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Evidence {
    /// For how long the heartbeat is known to have stood still.
    pub silence: Age,
    pub port: Port,
    /// Its usual time.
    pub usual: Duration,
    /// See `strain`.
    pub strain: Duration,
    /// For the judge. A new login can then take many seconds.
    pub is_disk_slow: bool,
}

impl Evidence {
    pub fn new(me: &Registrant, silence: &Silence, port: Port) -> Self {
        let (usual, is_disk_slow) = (port.patience(me, silence), me.terms.is_disk_slow());
        Self { silence: silence.age(), port, usual, strain: me.strain_at_worst(), is_disk_slow }
    }

    /// How much longer the silence must last. Zero means dead.
    pub fn time_left(&self) -> Duration {
        let for_strain = match self.port {
            Port::Refuses => Duration::ZERO,
            Port::Answers if self.is_disk_slow || !self.strain.is_zero() => Timing::CAP,
            _ => (self.strain * PATIENCE_PER_STRAIN).min(Timing::CAP),
        };
        // A failover, or a raised `fence_after`, outlasts the cap.
        let limit = Timing::CAP.max(self.usual * 2);
        self.silence.left_of(self.usual, limit).max(for_strain.saturating_sub(self.silence.working))
    }
}

/// What a guardian knows of one ward. Times are on the watch clock.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Observations {
    pub state: Option<State>,
    pub evidence: Evidence,
    /// What it has asked for, because it will rejoin, or more if the guardian's own heartbeats have been late.
    pub stated_patience: Option<Duration>,
    /// For how long nothing has come from it over the network. `None` if nothing ever has.
    pub unheard: Option<Duration>,
    /// For how long it has owed an acknowledgement.
    pub unanswered: Duration,
    pub is_surveying: bool,
    /// See [`Registrant::follows_a_wave`].
    pub follows_a_wave: bool,
    /// The guardian may be the one that is cut off.
    pub lacks_majority: bool,
    /// Another member had begun to fence it.
    pub has_fencer: bool,
    /// See `dark`, `lag` and `stranded`.
    pub is_dark_and_awaited: bool,
    pub lags: bool,
    pub is_stranded: bool,
    pub word: Word,
    /// See `vouching`.
    pub is_at_work: bool,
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
    let (evidence, is_calm) = (seen.evidence, seen.evidence.strain.is_zero());
    if seen.lags && is_calm {
        return Verdict::Dead(Cause::Lags);
    }
    if seen.is_stranded {
        return Verdict::Dead(Cause::Stranded);
    }
    // A new guardian may know the heartbeat from a sweep, and have only just begun to ask.
    let if_silent = |usual: Duration| {
        let left = Evidence { port: Port::Silent, usual, ..evidence }.time_left();
        left.max((usual / 3).saturating_sub(seen.unanswered))
    };
    let usual = if evidence.port == Port::Silent { if_silent(evidence.usual) } else { evidence.time_left() };
    if seen.is_at_work && evidence.silence.working < Timing::CAP {
        return Verdict::Due(usual.max(Timing::CAP - evidence.silence.working));
    }
    let half = timing.fence_after.max(seen.stated_patience.unwrap_or_default()) / 2;
    let dark = seen
        .is_dark_and_awaited
        .then(|| Evidence { port: Port::Silent, usual: half, ..evidence }.time_left())
        // For as long as it talked, it was having trouble with the disk.
        .map(|left| {
            left.max(
                seen.unheard.map_or(Duration::ZERO, |unheard| half.saturating_sub(unheard + timing.beat * 2)),
            )
        });
    let short =
        seen.stated_patience.filter(|_| is_calm && !seen.follows_a_wave && fell_silent_at_once(seen, timing));
    let short = short.and_then(|patience| match seen.word {
        Word::Nothing => Some(if_silent(patience)),
        Word::Awaited(time) => Some(if_silent(patience).max((patience / 3).saturating_sub(time))),
        Word::Vouches => None,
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
    seen.unheard.is_none_or(|unheard| {
        unheard >= timing.beat * 2 && unheard + timing.beat * 2 > seen.evidence.silence.watch
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    const fn ms(count: u64) -> Duration {
        Duration::from_millis(count)
    }

    const fn silent_for(time_ms: u64, port: Port, usual_ms: u64) -> Evidence {
        let silence = Age { watch: ms(time_ms), working: ms(time_ms) };
        Evidence { silence, port, usual: ms(usual_ms), strain: Duration::ZERO, is_disk_slow: false }
    }

    /// A node that will rejoin, and has been paused for 350 ms.
    const PAUSED: Observations = Observations {
        state: Some(State::Suspect),
        evidence: silent_for(350, Port::Answers, 6000),
        stated_patience: Some(ms(350)),
        unheard: Some(ms(300)),
        unanswered: ms(200),
        is_surveying: false,
        follows_a_wave: false,
        lacks_majority: false,
        has_fencer: false,
        is_dark_and_awaited: false,
        lags: false,
        is_stranded: false,
        word: Word::Nothing,
        is_at_work: false,
    };

    fn verdict(seen: Observations) -> Verdict {
        judge(&seen, &Timing::default())
    }

    #[test]
    fn only_a_node_that_has_asked_for_it_is_fenced_early() {
        assert_eq!(verdict(PAUSED), Verdict::Dead(Cause::Rejoins));
        assert_eq!(
            verdict(Observations { evidence: silent_for(320, Port::Answers, 6000), ..PAUSED }),
            Verdict::Due(ms(30))
        );
        assert_eq!(verdict(Observations { stated_patience: None, ..PAUSED }), Verdict::Due(ms(5650)));
        assert_eq!(verdict(Observations { stated_patience: Some(ms(900)), ..PAUSED }), Verdict::Due(ms(550)));
    }

    #[test]
    fn nor_is_it_if_it_answers_has_answered_without_the_disk_or_has_hardly_been_asked() {
        assert_eq!(verdict(Observations { unheard: Some(ms(50)), ..PAUSED }), Verdict::Due(ms(5650)));
        assert_eq!(
            verdict(Observations { evidence: silent_for(2000, Port::Answers, 6000), ..PAUSED }),
            Verdict::Due(ms(4000))
        );
        assert!(matches!(verdict(Observations { unanswered: ms(10), ..PAUSED }), Verdict::Due(_)));
    }

    #[test]
    fn strain_ends_early_fences_and_delays_the_rest_but_not_that_of_a_process_that_has_ended() {
        let strained = |strain_ms, port, usual_ms| {
            let evidence = Evidence { strain: ms(strain_ms), ..silent_for(350, port, usual_ms) };
            verdict(Observations { evidence, ..PAUSED })
        };
        assert_eq!(strained(100, Port::Silent, 3000), Verdict::Due(ms(2650)));
        assert_eq!(strained(1000, Port::Silent, 3000), Verdict::Due(ms(6650)));
        assert_eq!(strained(5000, Port::Silent, 3000), Verdict::Due(Timing::CAP - ms(350)));
        assert_eq!(strained(100, Port::Answers, 6000), Verdict::Due(Timing::CAP - ms(350)));
        assert_eq!(strained(5000, Port::Refuses, 250), Verdict::Dead(Cause::Silent));
    }

    #[test]
    fn the_cap_ends_every_wait_but_that_for_a_failover_however_slow_the_watch_clock() {
        let left = |port, usual_ms| {
            let silence = Age { watch: ms(100), working: Timing::CAP };
            Evidence { silence, strain: ms(60_000), is_disk_slow: true, ..silent_for(0, port, usual_ms) }
                .time_left()
        };
        assert_eq!(
            [left(Port::Refuses, 500), left(Port::Silent, 3000), left(Port::Answers, 6000)],
            [ms(0); 3]
        );
        assert_eq!(left(Port::Answers, 90_000), ms(89_900));
    }
}
