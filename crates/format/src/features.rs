//! Feature flags, which let the format grow without a new version of it.
//!
//! Each addition to the format takes a bit in one of three sets, by what a program that has never heard of
//! it can still do safely. Such a program also keeps the spare bytes of the superblock and of each inode as
//! it finds them. A flag is never cleared, and may be set only while no member is ignorant of it.
//!
//! A [`Feature`] can be turned on while the volume is mounted, and so has two flags. The first *announces* it, which
//! keeps ignorant programs out. The second makes it *active*, and is set once every member has read the first.
//!
//! The mark of an unfinished repair comes and goes. It is kept here because every release heeds it here.

use std::fmt;
use std::str::FromStr;

use zerocopy::little_endian::U64;
use zerocopy::{FromBytes, Immutable, IntoBytes, KnownLayout, Unaligned};

use crate::SuperblockError;

/// Among the read-only features: `fsck --repair` has begun to change the volume, and has not ended.
const UNFINISHED_REPAIR: U64 = U64::new(1);

/// Among the read-only features: the root may point to a quota file. Without it, a mount need not look.
const QUOTA_FILE: U64 = U64::new(4);

/// Among the read-only features: files may be kept in the [trash](crate::trash). Without it, a mount need not look.
const TRASH: U64 = U64::new(8);

/// Among the incompatible features: a repair has moved coordinating sectors (see `moved`).
pub(crate) const MOVED_SECTORS: U64 = U64::new(1);

/// Among the incompatible features: the superblock has a stand-in (see `moved`).
pub(crate) const MOVED_SUPERBLOCK: U64 = U64::new(2);

/// Among the incompatible features: the volume lies on [several LUNs](crate::luns).
pub(crate) const SEVERAL_LUNS: U64 = U64::new(1 << 4);

/// Among the incompatible features: the volume has room for over 1,024 slots, and a second set of tables (see `geometry`).
pub(crate) const WIDE: U64 = U64::new(1 << 6);

/// An addition that `allmend features enable` can give to an existing volume. A new volume has those in [`Feature::ALL`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Feature {
    /// A node states on the disk how long its lease and its kernel's pages may outlast it.
    StatedLeases,
    /// A node marks its control sector while it waits out the writes of a lost path.
    DrainMarks,
    /// Everybody looks for its fence in the view and the superblock too, so no one sector must be able to show it.
    SectorBypass,
    /// A ledger lists blocks that the disk will not write, which no file or pool may have again.
    RetiredBlocks,
    /// The view states each member's [`Traits`](crate::Traits), and a partition's keepers may change within one view.
    Racks,
    /// A heartbeat may state how soon its writer is to be fenced, and report on a sample of the members in a survey.
    EarlyFences,
    /// Inodes may have [`FileFlags`](crate::inode::FileFlags), which every node then enforces.
    FileFlags,
    /// Inodes may be labelled with a [quota](crate::quota), which every node then counts.
    Quotas,
    /// Files have [checksums](crate::sums) of their data, which every node then keeps right.
    Checksums,
    /// A quota may ask for a [trash](crate::trash), in which every node then keeps what it removes from that tree.
    Trash,
    /// A checksum of data may be an XXH3, and a block that is being overwritten may have a [mix](crate::mixes).
    StrongSums,
    /// Everybody keeps a copy of the table of bad sectors up to date, and both have been written.
    TableCopy,
    /// Each of that copy's two places has a block to itself, at the end of the spares.
    SeparateCopies,
    /// A record of the trash says whether it [is adopted](crate::trash::Removal::is_adopted).
    AdoptedRemovals,
    /// The view lists the dead nodes whose advisory locks are [retained](crate::view::Roster::retained), which every node then heeds.
    RetainedLocks,
    /// The volume may have [snapshots](crate::snapshot), whose blocks every node then keeps.
    Snapshots,
}

/// What there is to know of a [`Feature`].
pub struct About {
    /// What commands call it.
    pub name: &'static str,
    /// What an administrator gains by it.
    pub gain: &'static str,
    /// The first version of the protocol whose speakers know it.
    pub protocol: u16,
    /// The incompatible flag that announces it, and the compatible flag that makes it active.
    /// `crates/format/README.md` lists those that are reserved.
    bit: u32,
}

impl Feature {
    /// Those that every volume should have.
    pub const ALL: &[Self] = &[
        Self::StatedLeases,
        Self::DrainMarks,
        Self::SectorBypass,
        Self::RetiredBlocks,
        Self::EarlyFences,
        Self::Racks,
        Self::FileFlags,
        Self::Quotas,
        Self::Checksums,
        Self::Trash,
        Self::StrongSums,
        Self::TableCopy,
        Self::SeparateCopies,
        Self::AdoptedRemovals,
        Self::RetainedLocks,
    ];

    /// Those that a volume gets only when they are asked for by name.
    pub const ON_REQUEST: &[Self] = &[Self::Snapshots];

    /// Those of release 0.2.0, without which a volume mounts only read-only. No later one is ever added.
    pub const REQUIRED: &[Self] = Self::ALL.split_at(10).0;

    /// Its name, its gain and its numbers.
    pub const fn about(self) -> About {
        let (name, bit, protocol, gain) = match self {
            Self::Checksums => {
                ("checksums", 2, 11, "data that the disk has damaged gives an error, not wrong bytes")
            }
            Self::StrongSums => (
                "strong-sums",
                20,
                12,
                "checksums also hold for an overwrite that a crash cuts short, and for pages with their own",
            ),
            Self::TableCopy => {
                ("table-copy", 21, 12, "damage to the table of bad sectors stops no node, and loses nothing")
            }
            Self::SeparateCopies => (
                "separate-copies",
                22,
                13,
                "one bad block cannot take both the table of bad sectors and its copy",
            ),
            Self::AdoptedRemovals => {
                ("adopted-removals", 26, 13, "a dead node's wrong clock does not mislead the trash")
            }
            Self::RetainedLocks => (
                "retained-locks",
                25,
                13,
                "a node that can rejoin keeps its jobs' locks through a short outage",
            ),
            Self::StatedLeases => (
                "stated-leases",
                7,
                9,
                "mappings stay true on a slow disk, and on a node that dies with many",
            ),
            Self::DrainMarks => {
                ("drain-marks", 8, 9, "no write that a lost controller holds can land after its node's fence")
            }
            Self::SectorBypass => (
                "sector-bypass",
                9,
                9,
                "a control sector that cannot be written stops no recovery, and a view no repair",
            ),
            Self::RetiredBlocks => (
                "retired-blocks",
                10,
                9,
                "a sector that goes bad at the edge of a hole does not stop its file",
            ),
            Self::Quotas => {
                ("quotas", 16, 10, "`allmend quota set` can limit the space and the files of a tree")
            }
            Self::Snapshots => {
                ("snapshots", 3, 13, "`allmend snapshot` can keep the volume as it is at one moment")
            }
            Self::Trash => ("trash", 18, 11, "`allmend trash` can bring back what was removed from a tree"),
            Self::Racks => ("racks", 13, 10, "a silent node or rack holds up no file that it never touched"),
            Self::FileFlags => {
                ("file-flags", 19, 11, "`chattr` can make files and directories immutable or append-only")
            }
            Self::EarlyFences => (
                "early-fences",
                12,
                10,
                "a silent node that can rejoin costs half a second, and a split connects no full mesh",
            ),
        };
        About { name, gain, protocol, bit }
    }

    /// The one without which it is of no use.
    pub fn prerequisite(self) -> Option<Self> {
        match self {
            Self::Trash => Some(Self::Quotas),
            Self::StrongSums => Some(Self::Checksums),
            Self::SeparateCopies => Some(Self::TableCopy),
            Self::RetainedLocks => Some(Self::Racks),
            _ => None,
        }
    }

    const fn mask(self) -> u64 {
        1 << self.about().bit
    }
}

impl fmt::Display for Feature {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.pad(self.about().name)
    }
}

impl FromStr for Feature {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let wanted = text.trim().to_lowercase().replace(['_', ' '], "-");
        Self::ALL
            .iter()
            .chain(Self::ON_REQUEST)
            .copied()
            .find(|feature| feature.about().name == wanted)
            .ok_or_else(|| {
                let names = Vec::from_iter(Self::ALL.iter().map(|feature| feature.about().name));
                format!("this release has no such feature; it has {}", names.join(", "))
            })
    }
}

/// The additions to the format that a volume uses.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, FromBytes, IntoBytes, Immutable, KnownLayout, Unaligned,
)]
#[repr(C)]
pub struct Features {
    /// A program that does not know one of these may still read and write the volume.
    pub compatible: U64,
    /// A program that does not know one of these may read the volume, and must not change its files.
    pub read_only: U64,
    /// A program that does not know one of these must leave the volume alone.
    pub incompatible: U64,
}

impl Features {
    /// Those that this program knows.
    pub const KNOWN: Self = Self {
        incompatible: U64::new(
            Self::OF_NEW_VOLUMES.incompatible.get()
                | Feature::Snapshots.mask()
                | MOVED_SECTORS.get()
                | MOVED_SUPERBLOCK.get()
                | SEVERAL_LUNS.get()
                | WIDE.get(),
        ),
        read_only: U64::new(QUOTA_FILE.get() | TRASH.get()),
        compatible: U64::new(Self::OF_NEW_VOLUMES.compatible.get() | Feature::Snapshots.mask()),
    };

    /// Every one of [`Feature::ALL`], active.
    pub const OF_NEW_VOLUMES: Self = {
        let (mut all, mut rest) = (0, Feature::ALL);
        while let [feature, others @ ..] = rest {
            (all, rest) = (all | feature.mask(), others);
        }
        Self { compatible: U64::new(all), read_only: U64::ZERO, incompatible: U64::new(all) }
    };

    /// Whether a node must do its own part of `feature`. Others may not have begun to do theirs.
    pub fn is_announced(self, feature: Feature) -> bool {
        self.incompatible.get() & feature.mask() != 0
    }

    /// Whether every member does its part of `feature`, so that it can be relied on.
    pub fn is_active(self, feature: Feature) -> bool {
        self.is_announced(feature) && self.compatible.get() & feature.mask() != 0
    }

    /// Whether every release that can use the volume [takes turns](crate::Protocols::take_turns).
    pub fn admit_only_turns(self) -> bool {
        let is_new = |protocol| crate::Protocols { oldest: protocol, newest: protocol }.take_turns();
        Feature::ALL.iter().any(|feature| self.is_active(*feature) && is_new(feature.about().protocol))
    }

    /// The first step of turning `feature` on.
    pub fn announce(&mut self, feature: Feature) {
        self.incompatible |= U64::new(feature.mask());
    }

    /// The second step, once every member has seen the first.
    pub fn activate(&mut self, feature: Feature) {
        assert!(self.is_announced(feature));
        self.compatible |= U64::new(feature.mask());
    }

    /// Whether a quota has ever been set, or was about to be.
    pub fn may_have_quota_file(self) -> bool {
        self.read_only & QUOTA_FILE != U64::ZERO
    }

    /// Comes before the quota file is made.
    pub fn allow_quota_file(&mut self) {
        assert!(self.is_active(Feature::Quotas));
        self.read_only |= QUOTA_FILE;
    }

    /// Whether any tree has ever had a trash, or was about to.
    pub fn may_have_trash(self) -> bool {
        self.read_only & TRASH != U64::ZERO
    }

    /// Comes before the first tree gets a trash.
    pub fn allow_trash(&mut self) {
        assert!(self.is_active(Feature::Trash));
        self.read_only |= TRASH;
    }

    /// Fails unless this program can make sense of a volume that has these features.
    pub fn check_readable(self) -> Result<(), SuperblockError> {
        match self.without(Self::KNOWN).incompatible.get() {
            0 => Ok(()),
            unknown => Err(SuperblockError::Incompatible(unknown)),
        }
    }

    /// Fails unless this program may change a volume that has these features.
    pub fn check_writable(self) -> Result<(), SuperblockError> {
        self.check_readable()?;
        match self.without(Self::KNOWN).read_only.get() {
            0 => Ok(()),
            mark if mark == UNFINISHED_REPAIR.get() => Err(SuperblockError::UnfinishedRepair),
            unknown => Err(SuperblockError::ReadOnly(unknown)),
        }
    }

    /// Like [`Self::check_writable`], whether or not a repair is unfinished.
    pub fn check_known(mut self) -> Result<(), SuperblockError> {
        self.set_unfinished_repair(false);
        self.check_writable()
    }

    /// Sets or clears the mark of an unfinished repair, and says whether it was set.
    pub fn set_unfinished_repair(&mut self, is_set: bool) -> bool {
        let was_set = self.read_only & UNFINISHED_REPAIR != U64::ZERO;
        self.read_only =
            self.read_only & !UNFINISHED_REPAIR | if is_set { UNFINISHED_REPAIR } else { U64::ZERO };
        was_set
    }

    /// Whether all of `other` are among these.
    pub fn contains(self, other: Self) -> bool {
        other.without(self) == Self::default()
    }

    fn without(self, other: Self) -> Self {
        Self {
            compatible: self.compatible & !other.compatible,
            read_only: self.read_only & !other.read_only,
            incompatible: self.incompatible & !other.incompatible,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The incompatible flags that `crates/format/README.md` reserves. A feature that takes its flag removes it from both lists.
    const RESERVED: &[u32] = &[5, 23, 24];

    #[test]
    fn a_reserved_flag_is_refused_as_unknown() {
        for mask in RESERVED.iter().map(|bit| 1 << bit) {
            let features = Features { incompatible: U64::new(mask), ..Features::default() };
            assert_eq!(features.check_readable(), Err(SuperblockError::Incompatible(mask)));
        }
    }

    #[test]
    fn each_feature_has_flags_and_a_name_of_its_own() {
        assert_eq!(
            Features::KNOWN.incompatible.get().count_ones() as usize,
            Feature::ALL.len() + Feature::ON_REQUEST.len() + 4
        );
        for feature in Feature::ALL {
            assert_eq!(feature.to_string().to_uppercase().replace('-', "_").parse(), Ok(*feature));
        }
    }
}
