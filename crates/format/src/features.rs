//! Feature flags, which let the format grow without a new version of it.
//!
//! Each addition to the format takes a bit in one of three sets, by what a program that has never heard of
//! it can still do safely. Such a program also keeps the spare bytes of the superblock and of each inode as
//! it finds them. A flag is never cleared, and may be set only while no member is ignorant of it.

use zerocopy::little_endian::U64;
use zerocopy::{FromBytes, Immutable, IntoBytes, KnownLayout, Unaligned};

use crate::SuperblockError;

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
    /// Some directory has had a [quota](crate::quota). A program that changed files without counting would spoil it.
    pub const QUOTAS: Self = Self { compatible: U64::ZERO, read_only: U64::new(1), incompatible: U64::ZERO };

    /// Files may have [unconfirmed](crate::unconfirmed) contents, which a program that took them for empty would lose.
    pub const UNCONFIRMED_CONTENTS: Self = Self { read_only: U64::new(2), ..Self::QUOTAS };

    /// Those that `mkfs` sets.
    pub const OF_NEW_VOLUME: Self = Self::UNCONFIRMED_CONTENTS;

    /// Those that this program knows.
    pub const KNOWN: Self = Self {
        read_only: U64::new(Self::QUOTAS.read_only.get() | Self::UNCONFIRMED_CONTENTS.read_only.get()),
        ..Self::QUOTAS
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
            unknown => Err(SuperblockError::ReadOnly(unknown)),
        }
    }

    /// Whether all of `other` are among these.
    pub fn contains(self, other: Self) -> bool {
        other.without(self) == Self::default()
    }

    /// These and the `other` ones.
    pub fn with(self, other: Self) -> Self {
        Self {
            compatible: self.compatible | other.compatible,
            read_only: self.read_only | other.read_only,
            incompatible: self.incompatible | other.incompatible,
        }
    }

    fn without(self, other: Self) -> Self {
        Self {
            compatible: self.compatible & !other.compatible,
            read_only: self.read_only & !other.read_only,
            incompatible: self.incompatible & !other.incompatible,
        }
    }
}
