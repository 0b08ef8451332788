//! Chance, all of it drawn from the simulation's seed.

use std::ops::RangeInclusive;
use std::time::Duration;

use allmend_env::random;

pub fn below(bound: usize) -> usize {
    (random() % bound as u64) as usize
}

pub fn between(range: RangeInclusive<u64>) -> u64 {
    range.start() + random() % (range.end() - range.start() + 1)
}

pub fn one_in(times: u64) -> bool {
    random().is_multiple_of(times)
}

pub fn pick<T: Clone>(choices: &[T]) -> T {
    choices[below(choices.len())].clone()
}

pub fn pick_any<T>(choices: impl IntoIterator<Item = T>) -> Option<T> {
    let mut choices: Vec<T> = choices.into_iter().collect();
    (!choices.is_empty()).then(|| choices.swap_remove(below(choices.len())))
}

/// One of `choices`, as often as its weight says.
pub fn weighted<T: Clone>(choices: &[(u64, T)]) -> T {
    let mut left = random() % choices.iter().map(|(weight, _)| weight).sum::<u64>();
    let is_drawn = |(weight, _): &&(u64, T)| left.checked_sub(*weight).map(|rest| left = rest).is_none();
    choices.iter().find(is_drawn).expect("the draw is below the sum").1.clone()
}

/// Some of `choices`, a few of them much favoured. Runs that leave things out reach further into the rest.
pub fn skewed<T: Clone>(choices: &[(u64, T)]) -> Vec<(u64, T)> {
    choices.iter().map(|(weight, choice)| (weight * pick(&[0, 1, 1, 1, 2, 6]), choice.clone())).collect()
}

/// Up to one of `limits_ms`, so that short times are about as likely as long ones.
pub fn up_to_ms(limits_ms: &[u64]) -> Duration {
    Duration::from_nanos(between(0..=pick(limits_ms) * 1_000_000))
}
