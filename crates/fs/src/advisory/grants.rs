//! The locks that this node has found free, each with the last view in which it did. See `reclaim`.
//!
//! Memory is bounded, so details get lost. What is left then says more than has happened, and never less.

use std::ops::Range;

use allmend_format::FileId;
use allmend_locks::Mode;
use rustc_hash::{FxHashMap, FxHashSet};
use serde::{Deserialize, Serialize};

use super::table::{Claim, Locker};

/// Beyond so many, each counts as a lock on the whole of every file in its bucket.
const DETAILS_MAX: usize = 1 << 14;

/// A prime, since inodes often lie at even distances.
const BUCKETS: u64 = 16_381;

/// What matters of a lock to other nodes.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) struct Grant {
    pub file: FileId,
    kind: Kind,
    bytes: Range<u64>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
struct Kind {
    is_flock: bool,
    is_exclusive: bool,
}

impl Kind {
    fn all() -> impl Iterator<Item = Self> {
        (0..4).map(|bits| Self { is_flock: bits & 1 != 0, is_exclusive: bits & 2 != 0 })
    }
}

impl Grant {
    pub fn claim(&self) -> Claim {
        Claim {
            locker: if self.kind.is_flock { Locker::Flock(0) } else { Locker::Fcntl(0) },
            mode: if self.kind.is_exclusive { Mode::Exclusive } else { Mode::Shared },
            bytes: self.bytes.clone(),
            pid: 0,
            uid: 0,
        }
    }

    fn bucket(&self) -> (u64, Kind) {
        (self.file.block().0 % BUCKETS, self.kind)
    }
}

#[derive(Default)]
pub(super) struct Grants {
    details: FxHashMap<Grant, u64>,
    buckets: FxHashMap<(u64, Kind), u64>,
}

impl Grants {
    pub fn note(&mut self, file: FileId, claim: &Claim, view: u64) {
        if self.details.len() == DETAILS_MAX {
            for (grant, view) in self.details.drain() {
                let last = self.buckets.entry(grant.bucket()).or_default();
                *last = view.max(*last);
            }
        }
        let is_flock = matches!(claim.locker, Locker::Flock(_));
        let kind = Kind { is_flock, is_exclusive: claim.mode == Mode::Exclusive };
        self.details.insert(Grant { file, kind, bytes: claim.bytes.clone() }, view);
    }

    /// All that may have been granted on these `files`.
    pub fn on(&self, files: &[FileId]) -> Vec<(Grant, u64)> {
        let wanted = FxHashSet::from_iter(files);
        let known = self.details.iter().filter(|(grant, _)| wanted.contains(&grant.file));
        let whole = |&file| Kind::all().map(move |kind| Grant { file, kind, bytes: Claim::WHOLE_FILE });
        let dated = |grant: Grant| self.buckets.get(&grant.bucket()).map(|view| (grant, *view));
        let presumed = files.iter().flat_map(whole).filter_map(dated);
        known.map(|(grant, view)| (grant.clone(), *view)).chain(presumed).collect()
    }
}

#[cfg(test)]
mod tests {
    use allmend_format::BlockAddr;

    use super::*;

    #[test]
    fn a_grant_whose_details_are_forgotten_covers_its_whole_file() {
        let [early, busy, idle] = [7, 8, 9].map(|block| FileId::offline(BlockAddr(block)));
        let byte =
            |at| Claim { locker: Locker::Fcntl(0), mode: Mode::Shared, bytes: at..at + 1, pid: 0, uid: 0 };
        let mut grants = Grants::default();
        grants.note(early, &byte(0), 5);
        (0..3 * DETAILS_MAX as u64).for_each(|at| grants.note(busy, &byte(at), 6));
        assert!(grants.details.len() <= DETAILS_MAX);
        let found =
            Vec::from_iter(grants.on(&[early, idle]).iter().map(|(it, view)| (it.file, it.claim(), *view)));
        assert_eq!(found, [(early, Claim { bytes: Claim::WHOLE_FILE, ..byte(0) }, 5)]);
    }
}
