//! The advisory locks that one node's programs hold on one file.
//!
//! No two claims of one locker overlap. The table does not judge: whoever adds a claim has made sure
//! that nothing conflicts with it.

use std::ops::Range;

use allmend_locks::Mode;
use serde::{Deserialize, Serialize};

/// Who holds a lock. The numbers mean something on one node only. Locks of one kind never conflict with
/// locks of the other.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Locker {
    /// An open file description, through `flock`.
    Flock(u64),
    /// A process or an open file description, through `fcntl`.
    Fcntl(u64),
}

/// An advisory lock, held or wanted.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Claim {
    /// Whose it is.
    pub locker: Locker,
    /// A read lock or a write lock.
    pub mode: Mode,
    /// What it covers, which need not lie within the file.
    pub bytes: Range<u64>,
    /// The process to report to whoever the lock keeps out. It is zero for a process on another node.
    pub pid: u32,
}

impl Claim {
    /// Every byte that a file can ever have.
    pub const WHOLE_FILE: Range<u64> = 0..1 << 63;

    fn overlaps(&self, bytes: &Range<u64>) -> bool {
        self.bytes.start < bytes.end && bytes.start < self.bytes.end
    }

    /// Whether the two cannot be held at once by different lockers.
    fn excludes(&self, other: &Self) -> bool {
        std::mem::discriminant(&self.locker) == std::mem::discriminant(&other.locker)
            && self.overlaps(&other.bytes)
            && self.mode.max(other.mode) == Mode::Exclusive
    }
}

/// Whether a claim comes from this node. One from elsewhere has another locker, whatever its number.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Origin {
    Here,
    Elsewhere,
}

/// Tells apart the handles through which locks were taken.
pub(super) type Ticket = u64;

/// Each lock, with the ticket of the handle through which it was taken.
#[derive(Default)]
pub(super) struct Table(Vec<(Claim, Ticket)>);

impl Table {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    fn claims(&self) -> impl Iterator<Item = &Claim> {
        self.0.iter().map(|(claim, _)| claim)
    }

    /// The first lock in the way of `wanted`.
    pub fn obstacle(&self, wanted: &Claim, origin: Origin) -> Option<&Claim> {
        let is_rival = |held: &Claim| origin == Origin::Elsewhere || held.locker != wanted.locker;
        self.claims()
            .filter(|held| is_rival(held) && held.excludes(wanted))
            .min_by_key(|held| held.bytes.start)
    }

    /// Whether its locker has all of `wanted` already, or more.
    pub fn covers(&self, wanted: &Claim) -> bool {
        let enough = |held: &&Claim| {
            held.locker == wanted.locker && held.mode >= wanted.mode && held.overlaps(&wanted.bytes)
        };
        let common =
            |held: &Claim| held.bytes.end.min(wanted.bytes.end) - held.bytes.start.max(wanted.bytes.start);
        self.claims().filter(enough).map(common).sum::<u64>() == wanted.bytes.end - wanted.bytes.start
    }

    /// Replaces whatever its locker has of those bytes, and joins it with like neighbours.
    pub fn add(&mut self, mut claim: Claim, ticket: Ticket) {
        self.cut(claim.locker, &claim.bytes);
        self.0.retain(|(held, through)| {
            let joins = (held.locker, held.mode, *through) == (claim.locker, claim.mode, ticket)
                && (held.bytes.end == claim.bytes.start || claim.bytes.end == held.bytes.start);
            if joins {
                claim.bytes = claim.bytes.start.min(held.bytes.start)..claim.bytes.end.max(held.bytes.end);
            }
            !joins
        });
        self.0.push((claim, ticket));
    }

    /// Takes `bytes` out of the locks of `locker`.
    pub fn cut(&mut self, locker: Locker, bytes: &Range<u64>) {
        let touched: Vec<_> =
            self.0.extract_if(.., |(held, _)| held.locker == locker && held.overlaps(bytes)).collect();
        for (held, ticket) in touched {
            let rests = [held.bytes.start..bytes.start, bytes.end..held.bytes.end];
            let rests = rests.into_iter().filter(|rest| !rest.is_empty());
            self.0.extend(rests.map(|bytes| (Claim { bytes, ..held }, ticket)));
        }
    }

    /// Drops the locks that were taken through one handle.
    pub fn close(&mut self, ticket: Ticket) {
        self.0.retain(|(_, through)| *through != ticket);
    }
}

#[cfg(test)]
mod tests {
    use rand::rngs::SmallRng;
    use rand::{Rng, SeedableRng};

    use super::*;

    #[test]
    fn ranges_split_and_join_as_single_bytes_would() {
        let mut dice = SmallRng::seed_from_u64(1);
        let mut table = Table::default();
        let mut truth = [[None::<Mode>; 24]; 3];
        for _ in 0..20_000 {
            let (who, start) = (dice.random_range(0..3), dice.random_range(0..24));
            let bytes = start..dice.random_range(start + 1..=24);
            let mode = if dice.random() { Mode::Shared } else { Mode::Exclusive };
            let locker = Locker::Fcntl(who as u64);
            let claim = Claim { locker, mode, bytes: bytes.start as u64..bytes.end as u64, pid: 1 };

            let mut rivals =
                (0..3).filter(|&other| other != who).flat_map(|other| &truth[other][bytes.clone()]);
            let blocked = rivals.any(|held| held.is_some_and(|held| held.max(mode) == Mode::Exclusive));
            assert_eq!(table.obstacle(&claim, Origin::Here).is_some(), blocked);
            assert_eq!(
                table.covers(&claim),
                truth[who][bytes.clone()].iter().all(|&held| held >= Some(mode))
            );

            if blocked {
                table.cut(locker, &claim.bytes);
            } else {
                table.add(claim, 0);
            }
            truth[who][bytes].fill(Some(mode).filter(|_| !blocked));
            let runs =
                truth.iter().flat_map(|bytes| bytes.chunk_by(|a, b| a == b)).filter(|run| run[0].is_some());
            assert_eq!(table.0.len(), runs.count());
        }
    }
}
