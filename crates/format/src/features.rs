//! Feature flags, which let the format grow without a new version of it.
//!
//! Each addition to the format takes a bit in one of three sets, by what a program that has never heard of
//! it can still do safely. Such a program also keeps the spare bytes of the superblock and of each inode as
//! it finds them. A flag is never cleared, and may be set only while no member is ignorant of it.
//!
//! The mark of an unfinished repair comes and goes. It is kept here because every release heeds it here.

use zerocopy::little_endian::U64;
use zerocopy::{FromBytes, Immutable, IntoBytes, KnownLayout, Unaligned};

use crate::SuperblockError;

/// Among the read-only features: `fsck --repair` has begun to change the volume, and has not ended.
const UNFINISHED_REPAIR: U64 = U64::new(1);

/// Among the incompatible features: a repair has moved coordinating sectors (see `moved`).
pub(crate) const MOVED_SECTORS: U64 = U64::new(1);

/// Among the incompatible features: the superblock has a stand-in (see `moved`).
pub(crate) const MOVED_SUPERBLOCK: U64 = U64::new(2);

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
        compatible: U64::ZERO,
        read_only: U64::ZERO,
        incompatible: U64::new(MOVED_SECTORS.get() | MOVED_SUPERBLOCK.get()),
    };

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
