//! The trash: what is remembered of a removed name, and where.
//!
//! A [`Removal`] starts as a *note* in the tree of the file that has lost the name. It is then filed as a *record* in a
//! *bin*, a nameless file of which each slot has one. The *trash file* lists the bins by slot, and the root's inode points to it.
//!
//! An inode counts the records that refer to it, as it counts its names, and is freed only when it has neither.

mod clock;
mod fields;

use std::ops::RangeInclusive;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use zerocopy::little_endian::{U32, U64};
use zerocopy::{FromBytes, Immutable, IntoBytes, KnownLayout, Unaligned};

pub use self::clock::BinClock;
pub use self::fields::Revival;
use crate::inode::{FileKind, Time};
use crate::item::{DirEntry, RECEIPTS};
use crate::quota::{Label, QuotaId};
use crate::{Damage, FileId};

/// The keys of a file's notes. They are given out from the top, so the newest comes first. No slot has receipts there.
pub const NOTES: RangeInclusive<u64> = *RECEIPTS.end() - u32::MAX as u64..=*RECEIPTS.end();

/// What a tree's trash keeps.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Policy {
    /// For how long.
    pub keep_seconds: u32,
    /// A file that was made less long before its removal is not kept.
    pub min_age_seconds: u32,
}

impl Default for Policy {
    fn default() -> Self {
        Self { keep_seconds: 7 * 24 * 60 * 60, min_age_seconds: 10 * 60 }
    }
}

impl Policy {
    /// See [`Self::keep_seconds`].
    pub fn keep(self) -> Duration {
        Duration::from_secs(self.keep_seconds.into())
    }

    /// See [`Self::min_age_seconds`].
    pub fn min_age(self) -> Duration {
        Duration::from_secs(self.min_age_seconds.into())
    }
}

/// The loss of one name.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Removal {
    /// What the name stood for.
    pub file: FileId,
    /// That file's kind.
    pub kind: FileKind,
    /// The directory that had the name.
    pub dir: FileId,
    /// The quota whose [`Policy`] applies.
    pub tree: QuotaId,
    /// When it was removed.
    pub time: Time,
    /// Whether another node than its remover has filed it. Only [`Feature::AdoptedRemovals`](crate::Feature) allows that mark.
    pub is_adopted: bool,
    /// By which user.
    pub remover: u32,
    /// About how many blocks its expiry frees.
    pub blocks: u64,
    /// The name.
    pub name: Vec<u8>,
}

/// A removal that has been filed.
#[derive(Clone, Debug)]
pub struct Record {
    /// The bin that has it.
    pub bin: FileId,
    /// Its key there (see [`Stamp`]).
    pub key: u64,
    /// Its value.
    pub removal: Removal,
}

#[derive(FromBytes, IntoBytes, Immutable, KnownLayout, Unaligned)]
#[repr(C)]
struct RawRemoval {
    file: FileId,
    kind: u8,
    dir: FileId,
    tree: Label,
    time: Time,
    remover: U32,
    blocks: U64,
}

/// Beside the kind in its byte.
const IS_ADOPTED: u8 = 0x80;

impl Removal {
    /// The value of its note or its record.
    pub fn encode(&self) -> Vec<u8> {
        let Self { file, kind, dir, tree, time, is_adopted, remover, blocks, ref name } = *self;
        let kind = kind as u8 | if is_adopted { IS_ADOPTED } else { 0 };
        let (tree, remover, blocks) = (Some(tree).into(), remover.into(), blocks.into());
        [RawRemoval { file, kind, dir, tree, time, remover, blocks }.as_bytes(), name].concat()
    }

    /// Reads such a value.
    pub fn decode(value: &[u8]) -> Result<Self, Damage> {
        let parse = || {
            let (raw, name) = RawRemoval::ref_from_prefix(value).ok()?;
            Some(Self {
                file: raw.file,
                kind: FileKind::from_number(raw.kind & !IS_ADOPTED)?,
                dir: Some(raw.dir).filter(|dir| dir.is_directory() && *dir != raw.file)?,
                tree: raw.tree.get().filter(|tree| tree.is_possible())?,
                time: raw.time,
                is_adopted: raw.kind & IS_ADOPTED != 0,
                remover: raw.remover.get(),
                blocks: raw.blocks.get(),
                name: DirEntry::is_name(name).then(|| name.to_vec())?,
            })
        };
        parse().ok_or(Damage::Malformed("it records an impossible removal"))
    }
}

/// Reads an item of the trash file, whose key is a slot.
pub fn decode_bin(value: &[u8]) -> Result<FileId, Damage> {
    let bin = FileId::read_from_bytes(value).ok().filter(|bin| !bin.is_directory());
    bin.ok_or(Damage::Malformed("it lists an impossible bin"))
}

/// When a record was filed, in 65,536ths of a second. A record's key is its tree's number and then this, so each tree's
/// records lie in the order in which they expire.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Stamp(u64);

impl Stamp {
    const BITS: u32 = 50;

    /// The latest, in the year 2514.
    pub const MAX: Self = Self((1 << Self::BITS) - 1);

    /// The stamp of `time`.
    pub fn at(time: Time) -> Self {
        let fraction = (u64::from(time.nanos()) << 16) / 1_000_000_000;
        Self((time.seconds().max(0) as u64).min((Self::MAX.0 >> 16) - 1) << 16 | fraction)
    }

    /// The one after it.
    pub fn next(self) -> Self {
        Self(self.0 + 1).min(Self::MAX)
    }

    /// The one that is so many `seconds` earlier.
    pub fn earlier_by(self, seconds: u32) -> Self {
        Self(self.0.saturating_sub(u64::from(seconds) << 16))
    }

    /// The time of day at which it begins.
    pub fn time(self) -> Time {
        Time::new((self.0 >> 16) as i64, (((self.0 & 0xffff) * 1_000_000_000) >> 16) as u32)
    }

    /// The one that is so much `time` later.
    pub fn later_by(self, time: Duration) -> Self {
        Self(self.0.saturating_add(((time.as_nanos() << 16) / 1_000_000_000) as u64)).min(Self::MAX)
    }

    /// The key of a record of `tree` with this stamp.
    pub fn key(self, tree: QuotaId) -> u64 {
        u64::from(tree.number()) << Self::BITS | self.0
    }

    /// The stamp in a record's `key`.
    pub fn in_key(key: u64) -> Self {
        Self(key & Self::MAX.0)
    }

    /// The last key that has the same tree as `key`.
    pub fn last_key_beside(key: u64) -> u64 {
        key | Self::MAX.0
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::item::CONTENT;

    #[test]
    fn keys_go_by_tree_and_then_by_time_whatever_the_clock_says() {
        let times = [(i64::MIN, 0), (5, 0), (5, 999_999_999), (6, 0), (i64::MAX, 999_999_999)];
        let trees = [QuotaId::all().next().unwrap(), QuotaId::all().last().unwrap()];
        let keys =
            trees.map(|tree| times.map(|(seconds, nanos)| Stamp::at(Time::new(seconds, nanos)).key(tree)));
        assert!(keys.as_flattened().is_sorted_by(|one, next| one < next));
        assert!(keys.as_flattened().iter().all(|key| CONTENT.contains(key)));
    }
}
