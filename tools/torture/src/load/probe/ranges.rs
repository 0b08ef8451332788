//! Locks on byte ranges, taken, split, changed and given up by two nodes, conflict exactly where they should.

use rand::Rng;

use super::{Played, Probe, TURNS};
use crate::sys::{self, RangeLock};

const BYTES: usize = 8;
const KINDS: [RangeLock; 3] = [RangeLock::None, RangeLock::Shared, RangeLock::Exclusive];

pub fn play(probe: &mut Probe) -> Played {
    let files = probe.open_both()?;
    let mut held = [[RangeLock::None; BYTES]; 2];
    for _ in 0..3 * TURNS {
        let ((side, other), rng) = (probe.draw_sides(), probe.rng());
        let (kind, start) = (KINDS[rng.random_range(0..KINDS.len())], rng.random_range(0..BYTES));
        let range = start..rng.random_range(start..BYTES) + 1;
        let is_free = !held[other][range.clone()].iter().any(|&theirs| conflict(kind, theirs));
        if kind != RangeLock::None {
            let test = |_: &_| sys::test_range(&files[side], kind, range.clone());
            probe.expect(side, &format!("ask whether {range:?} can be {kind:?}"), Ok(is_free), test)?;
        }
        let set = |_: &_| sys::lock_range(&files[side], kind, range.clone());
        probe.expect(side, &format!("make {range:?} {kind:?}"), Ok(is_free), set)?;
        if is_free {
            held[side][range].fill(kind);
        }
    }
    Ok(())
}

fn conflict(one: RangeLock, other: RangeLock) -> bool {
    one.min(other) >= RangeLock::Shared && one.max(other) == RangeLock::Exclusive
}
