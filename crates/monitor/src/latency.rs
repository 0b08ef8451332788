//! Reading a node's histograms of how long its requests have taken.

use std::collections::BTreeMap;

use serde::Deserialize;
use serde_json::Value;

/// It waits for another program, for as long as that likes.
const UNTIMED: &str = "setlkw";

#[derive(Default, Deserialize)]
pub(crate) struct Latencies {
    /// Each bucket's upper bound. The last bucket has none.
    pub bounds_seconds: Vec<f64>,
    pub calls: BTreeMap<String, Histogram>,
}

#[derive(Deserialize)]
pub(crate) struct Histogram {
    pub counts: Vec<u64>,
    pub sum_seconds: f64,
}

impl Latencies {
    /// Those among a node's counters.
    pub fn of(stats: &Value) -> Self {
        Self::deserialize(&stats["fuse"]["latency"]).unwrap_or_default()
    }

    /// The lowest bound under which 99% of the requests since `earlier` were answered, or else the highest. `None` if
    /// there were none.
    pub fn p99_since(&self, earlier: &Self) -> Option<f64> {
        let up_to = |bucket| self.count_up_to(bucket).saturating_sub(earlier.count_up_to(bucket));
        let total = up_to(self.bounds_seconds.len());
        let enough = (0..).zip(&self.bounds_seconds).find(|(bucket, _)| up_to(*bucket) * 100 >= total * 99);
        enough.map(|(_, bound)| bound).or(self.bounds_seconds.last()).copied().filter(|_| total > 0)
    }

    fn count_up_to(&self, bucket: usize) -> u64 {
        let timed = self.calls.iter().filter(|(call, _)| *call != UNTIMED);
        timed.flat_map(|(_, histogram)| histogram.counts.iter().take(bucket + 1)).sum()
    }
}

#[cfg(test)]
mod tests {
    use serde_json::json;

    use super::*;

    #[test]
    fn the_percentile_is_of_the_requests_between_two_reports_and_leaves_out_waits_for_locks() {
        let at = |reads: [u64; 3], locks: [u64; 3]| {
            let calls = json!({"read": {"counts": reads, "sum_seconds": 0}, "setlkw": {"counts": locks, "sum_seconds": 0}});
            Latencies::of(&json!({"fuse": {"latency": {"bounds_seconds": [0.001, 1], "calls": calls}}}))
        };
        let earlier = at([9000, 0, 0], [0; 3]);
        assert_eq!(at([9098, 2, 0], [0; 3]).p99_since(&earlier), Some(1.0));
        assert_eq!(at([9099, 1, 0], [0, 0, 50]).p99_since(&earlier), Some(0.001));
        assert_eq!(earlier.p99_since(&earlier), None);
    }
}
