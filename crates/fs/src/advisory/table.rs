//! The advisory locks that one node's programs hold on one file.
//!
//! No two claims of one locker overlap. The table does not judge: whoever adds a claim has made sure
//! that nothing conflicts with it. No operation takes longer for the claims that it leaves as they are.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use allmend_locks::Mode;
use serde::{Deserialize, Serialize};

use super::intervals::Intervals;
use super::quota::Quota;
use crate::Result;

/// Who holds a lock. The numbers mean something on one node only. Locks of one kind never conflict with
/// locks of the other.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Locker {
    /// An open file description, through `flock`.
    Flock(u64),
    /// A process or an open file description, through `fcntl`.
    Fcntl(u64),
}

impl Locker {
    const LOWEST: Self = Self::Flock(0);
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
    /// The user whose quota of locks it counts against.
    pub uid: u32,
}

impl Claim {
    /// Every byte that a file can ever have.
    pub const WHOLE_FILE: Range<u64> = 0..1 << 63;

    /// Whether two lockers could not hold both.
    pub(super) fn clashes_with(&self, other: &Self) -> bool {
        class(self.locker, Mode::Shared) == class(other.locker, Mode::Shared)
            && self.mode.max(other.mode) == Mode::Exclusive
            && self.bytes.start.max(other.bytes.start) < self.bytes.end.min(other.bytes.end)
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

/// [`Table::covers`] looks at no more of a locker's claims than this.
const COVERING_CLAIMS_MAX: usize = 32;

/// The claims on one file, and two indexes of them.
#[derive(Default)]
pub(super) struct Table {
    /// By locker and first byte, each with the ticket of the handle through which it was taken.
    claims: BTreeMap<(Locker, u64), (Claim, Ticket)>,
    by_ticket: BTreeSet<(Ticket, Locker, u64)>,
    /// One set for each kind of locker and each mode: see [`class`].
    by_bytes: [Intervals; 4],
    /// While this is set, it gets every change but a [`Table::close`].
    pub changes: Option<Changes>,
}

#[derive(Default)]
pub(super) struct Changes {
    pub added: Vec<(Claim, Ticket)>,
    pub removed: Vec<(Claim, Ticket)>,
}

fn class(locker: Locker, mode: Mode) -> usize {
    2 * usize::from(matches!(locker, Locker::Flock(_))) + usize::from(mode == Mode::Exclusive)
}

impl Table {
    pub fn is_empty(&self) -> bool {
        self.claims.is_empty()
    }

    /// Whether some claim was taken through the handle with this `ticket`.
    pub fn has(&self, ticket: Ticket) -> bool {
        self.by_ticket.range((ticket, Locker::LOWEST, 0)..(ticket + 1, Locker::LOWEST, 0)).next().is_some()
    }

    /// The first lock in the way of `wanted`.
    pub fn obstacle(&self, wanted: &Claim, origin: Origin) -> Option<&Claim> {
        let own = Some(wanted.locker).filter(|_| origin == Origin::Here);
        let (start, locker) = [Mode::Shared, Mode::Exclusive]
            .into_iter()
            .filter(|held| wanted.mode.max(*held) == Mode::Exclusive)
            .filter_map(|held| self.by_bytes[class(wanted.locker, held)].first_overlap(&wanted.bytes, own))
            .min()?;
        Some(&self.claims[&(locker, start)].0)
    }

    /// Whether its locker plainly has all of `wanted` already, or more.
    pub fn covers(&self, wanted: &Claim) -> bool {
        let mut reached = wanted.bytes.start;
        for held in self.overlapping(wanted.locker, &wanted.bytes).take(COVERING_CLAIMS_MAX) {
            if held.bytes.start > reached || held.mode < wanted.mode {
                return false;
            }
            reached = held.bytes.end;
        }
        reached >= wanted.bytes.end
    }

    /// Replaces whatever its locker has of those bytes, and joins it with like neighbours. If it fails,
    /// nothing has changed.
    pub fn add(&mut self, mut claim: Claim, ticket: Ticket, quota: &mut Quota) -> Result<()> {
        let (locker, bytes) = (claim.locker, claim.bytes.clone());
        if self.overlapping(locker, &bytes).next().is_none_or(|held| held.bytes != bytes) {
            quota.check(claim.uid)?;
        }
        self.cut(locker, &bytes, quota)?;
        let around = bytes.start.saturating_sub(1)..bytes.end.saturating_add(1);
        let neighbours: Vec<_> = self.overlapping(locker, &around).map(|held| held.bytes.start).collect();
        for start in neighbours {
            let (held, through) = &self.claims[&(locker, start)];
            if (held.mode, *through) == (claim.mode, ticket) {
                claim.bytes = claim.bytes.start.min(held.bytes.start)..claim.bytes.end.max(held.bytes.end);
                self.remove(locker, start, quota);
            }
        }
        self.insert(claim, ticket, quota);
        Ok(())
    }

    /// Enters a claim from another table in place of what its locker has of those bytes, whatever its user's quota.
    pub fn add_regardless(&mut self, claim: Claim, ticket: Ticket, quota: &mut Quota) {
        self.cut_regardless(claim.locker, &claim.bytes, quota);
        self.insert(claim, ticket, quota);
    }

    /// The ticket of a claim that is `held` here.
    pub fn ticket_of(&self, held: &Claim) -> Ticket {
        self.claims[&(held.locker, held.bytes.start)].1
    }

    pub fn claims(&self) -> impl Iterator<Item = &(Claim, Ticket)> {
        self.claims.values()
    }

    /// Takes `bytes` out of the locks of `locker`. It can fail only if that would split one in two, and then
    /// nothing has changed.
    pub fn cut(&mut self, locker: Locker, bytes: &Range<u64>, quota: &mut Quota) -> Result<()> {
        let is_split = |held: &&Claim| held.bytes.start < bytes.start && bytes.end < held.bytes.end;
        if let Some(held) = self.overlapping(locker, bytes).next().filter(is_split) {
            quota.check(held.uid)?;
        }
        self.cut_regardless(locker, bytes, quota);
        Ok(())
    }

    fn cut_regardless(&mut self, locker: Locker, bytes: &Range<u64>, quota: &mut Quota) {
        let touched: Vec<_> = self.overlapping(locker, bytes).map(|held| held.bytes.start).collect();
        for start in touched {
            let (held, ticket) = self.remove(locker, start, quota);
            let rests = [held.bytes.start..bytes.start, bytes.end..held.bytes.end];
            for bytes in rests.into_iter().filter(|rest| !rest.is_empty()) {
                self.insert(Claim { bytes, ..held }, ticket, quota);
            }
        }
    }

    /// Drops the locks that were taken through one handle.
    pub fn close(&mut self, ticket: Ticket, quota: &mut Quota) {
        self.changes = None;
        let taken = (ticket, Locker::LOWEST, 0)..(ticket + 1, Locker::LOWEST, 0);
        while let Some(&(_, locker, start)) = self.by_ticket.range(taken.clone()).next() {
            self.remove(locker, start, quota);
        }
    }

    /// Whether `locker` has an exclusive lock on any of `bytes`.
    pub fn holds(&self, locker: Locker, bytes: &Range<u64>) -> bool {
        self.overlapping(locker, bytes).any(|held| held.mode == Mode::Exclusive)
    }

    /// The claims of `locker` that have some of `bytes`, in order.
    fn overlapping(&self, locker: Locker, bytes: &Range<u64>) -> impl Iterator<Item = &Claim> {
        let before = self.claims.range((locker, 0)..(locker, bytes.start)).next_back();
        let within = self.claims.range((locker, bytes.start)..(locker, bytes.end.max(bytes.start)));
        (before.into_iter().chain(within).map(|(_, (held, _))| held))
            .filter(|held| held.bytes.end > bytes.start)
    }

    fn insert(&mut self, claim: Claim, ticket: Ticket, quota: &mut Quota) {
        let (locker, start) = (claim.locker, claim.bytes.start);
        quota.charge(claim.uid);
        self.changes.iter_mut().for_each(|changes| changes.added.push((claim.clone(), ticket)));
        self.by_ticket.insert((ticket, locker, start));
        self.by_bytes[class(locker, claim.mode)].insert((start, locker), claim.bytes.end);
        self.claims.insert((locker, start), (claim, ticket));
    }

    fn remove(&mut self, locker: Locker, start: u64, quota: &mut Quota) -> (Claim, Ticket) {
        let (claim, ticket) = self.claims.remove(&(locker, start)).expect("it has just been found");
        quota.refund(claim.uid);
        self.changes.iter_mut().for_each(|changes| changes.removed.push((claim.clone(), ticket)));
        self.by_ticket.remove(&(ticket, locker, start));
        self.by_bytes[class(locker, claim.mode)].remove((start, locker));
        (claim, ticket)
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
        let (mut table, mut quota) = (Table::default(), Quota::default());
        let mut truth = [[None::<Mode>; 24]; 3];
        for _ in 0..20_000 {
            let (who, start) = (dice.random_range(0..3), dice.random_range(0..24));
            let bytes = start..dice.random_range(start + 1..=24);
            let mode = if dice.random() { Mode::Shared } else { Mode::Exclusive };
            let locker = Locker::Fcntl(who as u64);
            let claim = Claim { locker, mode, bytes: bytes.start as u64..bytes.end as u64, pid: 1, uid: 0 };

            let mut rivals =
                (0..3).filter(|&other| other != who).flat_map(|other| &truth[other][bytes.clone()]);
            let blocked = rivals.any(|held| held.is_some_and(|held| held.max(mode) == Mode::Exclusive));
            assert_eq!(table.obstacle(&claim, Origin::Here).is_some(), blocked);
            assert_eq!(
                table.covers(&claim),
                truth[who][bytes.clone()].iter().all(|&held| held >= Some(mode))
            );

            if blocked {
                table.cut(locker, &claim.bytes, &mut quota).unwrap();
            } else {
                table.add(claim, 0, &mut quota).unwrap();
            }
            truth[who][bytes].fill(Some(mode).filter(|_| !blocked));
            let runs =
                truth.iter().flat_map(|bytes| bytes.chunk_by(|a, b| a == b)).filter(|run| run[0].is_some());
            assert_eq!(table.claims.len(), runs.count());
        }
    }
}
