//! A histogram of waits in microseconds, exact to 1 part in 64, that threads add to without a lock.
//!
//! A lock would let a thread that loses its core hold up others, and be reported as a stall.

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicU32, AtomicU64, Ordering::Relaxed};

use serde::{Deserialize, Serialize};

const PRECISION_BITS: u32 = 6;
const BUCKETS: usize = ((u32::BITS - PRECISION_BITS + 1) << PRECISION_BITS) as usize;

fn bucket_of(wait_us: u32) -> usize {
    let shift = (wait_us | 1).ilog2().saturating_sub(PRECISION_BITS);
    ((shift << PRECISION_BITS) + (wait_us >> shift)) as usize
}

fn top_of(bucket: usize) -> u32 {
    let shift = (bucket >> PRECISION_BITS).saturating_sub(1);
    (((bucket - (shift << PRECISION_BITS) + 1) << shift) - 1) as u32
}

pub struct LiveHistogram {
    counts: Box<[AtomicU64]>,
    longest_us: AtomicU32,
}

impl LiveHistogram {
    pub fn new() -> LiveHistogram {
        LiveHistogram { counts: (0..BUCKETS).map(|_| AtomicU64::new(0)).collect(), longest_us: 0.into() }
    }

    pub fn add(&self, wait_us: u32) {
        self.counts[bucket_of(wait_us)].fetch_add(1, Relaxed);
        raise(&self.longest_us, wait_us);
    }

    pub fn snapshot(&self) -> Histogram {
        let counts = self.counts.iter().enumerate().map(|(i, count)| (top_of(i), count.load(Relaxed)));
        Histogram {
            counts: counts.filter(|&(_, count)| count > 0).collect(),
            longest_us: self.longest_us.load(Relaxed),
        }
    }
}

/// `fetch_max` that leaves the cache line shared when there is nothing to change.
pub fn raise(longest: &AtomicU32, value: u32) {
    if value > longest.load(Relaxed) {
        longest.fetch_max(value, Relaxed);
    }
}

#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Histogram {
    /// By the longest wait that each bucket holds.
    counts: BTreeMap<u32, u64>,
    pub longest_us: u32,
}

/// From values, each with how often it came.
impl FromIterator<(u32, u64)> for Histogram {
    fn from_iter<I: IntoIterator<Item = (u32, u64)>>(counts: I) -> Histogram {
        let counts: BTreeMap<_, _> = counts.into_iter().collect();
        Histogram { longest_us: counts.keys().last().copied().unwrap_or(0), counts }
    }
}

impl Histogram {
    pub fn merge(&mut self, other: &Histogram) {
        for (&top, count) in &other.counts {
            *self.counts.entry(top).or_default() += count;
        }
        self.longest_us = self.longest_us.max(other.longest_us);
    }

    pub fn count(&self) -> u64 {
        self.counts.values().sum()
    }

    /// The wait that this share of the calls did not exceed. It is rounded up, never down.
    pub fn quantile_us(&self, quantile: f64) -> u32 {
        let rank = (self.count() as f64 * quantile).ceil() as u64;
        let mut seen = 0;
        let bucket = self.counts.iter().find(|&(_, count)| {
            seen += count;
            seen >= rank
        });
        bucket.map_or(0, |(&top, _)| top.min(self.longest_us))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn quantiles_round_up_by_under_two_percent() {
        let live = LiveHistogram::new();
        (1..100_000).chain([u32::MAX]).for_each(|wait| live.add(wait));
        let histogram = live.snapshot();
        assert!((50_000..51_000).contains(&histogram.quantile_us(0.5)));
        assert!((99_000..100_900).contains(&histogram.quantile_us(0.99)));
        assert_eq!(histogram.quantile_us(1.0), u32::MAX);
    }
}
