//! What the leaves of a file's tree hold, and under which keys.
//!
//! | keys | a file | an inline file or a symbolic link | a directory |
//! |---|---|---|---|
//! | [`CONTENT`] | mappings, by last block | chunks, by number | entries, by hash of name |
//! | [`RECEIPTS`] | [checksums](crate::sums), under [`SUMS`] and [`MIXES`] | | receipts, by slot and lane |
//! | [`XATTRS`] | extended attributes, by hash of name | the same | the same |
//!
//! The last of the [`RECEIPTS`] keys are for any file's [notes](crate::trash::NOTES).

use std::ops::RangeInclusive;

use siphasher::sip::SipHasher13;
use zerocopy::little_endian::{U32, U64};
use zerocopy::{FromBytes, Immutable, IntoBytes, KnownLayout, Unaligned};

use crate::inode::FileKind;
use crate::node::VALUE_BYTES_MAX;
use crate::snapshot::{Epoch, split_birth, with_birth};
use crate::{Damage, Extent, FileId, Slot, Superblock};

/// The keys of a file's contents.
pub const CONTENT: RangeInclusive<u64> = 0..=(1 << 62) - 1;

/// The keys of a directory's receipts.
pub const RECEIPTS: RangeInclusive<u64> = 1 << 62..=(1 << 63) - 1;

/// The keys of a regular file's checksums.
pub const SUMS: RangeInclusive<u64> = 1 << 62..=(1 << 62) + (1 << 44) - 1;

/// The keys of what stands in for those while their blocks are overwritten.
pub const MIXES: RangeInclusive<u64> = (1 << 62) + (1 << 47)..=(1 << 62) + (1 << 48) - 1;

/// The keys of extended attributes.
pub const XATTRS: RangeInclusive<u64> = 1 << 63..=u64::MAX;

/// The size of every chunk of inline bytes or of an attribute's value but the last.
pub const CHUNK_BYTES: usize = VALUE_BYTES_MAX;

/// The largest regular file that is kept inline: what fits in the inode's own block.
pub const INLINE_BYTES_MAX: usize = 3 * CHUNK_BYTES;

/// The longest name of a directory entry or an extended attribute.
pub const NAME_BYTES_MAX: usize = 255;

/// The longest value of an extended attribute.
pub const XATTR_BYTES_MAX: usize = 65536;

/// Consecutive blocks of a file that lie in consecutive blocks of the disk.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Mapping {
    /// The first block's number within the file.
    pub index: u64,
    /// Where the blocks are. At most `u32::MAX` of them.
    pub extent: Extent,
    /// False for space that was only set aside, which reads as zeros.
    pub written: bool,
    /// The epoch from which on [snapshots](crate::snapshot) have these bytes. No snapshot has those that are not written.
    pub born: Epoch,
}

#[derive(FromBytes, IntoBytes, Immutable, KnownLayout, Unaligned)]
#[repr(C)]
struct RawMapping {
    start: U64,
    blocks: U32,
    written: u8,
}

impl Mapping {
    /// The length of the item's value.
    pub const BYTES: usize = size_of::<RawMapping>();

    /// A mapping from before any snapshot, or one that is not in a tree yet.
    pub fn new(index: u64, extent: Extent, written: bool) -> Self {
        Self { index, extent, written, born: Epoch::default() }
    }

    /// The number within the file of the first block past the mapping.
    pub fn end(self) -> u64 {
        self.index + self.extent.blocks
    }

    /// The item's key, which is the number of its last block. So the first key at or above a block's number
    /// finds that block's mapping.
    pub fn key(self) -> u64 {
        self.end() - 1
    }

    /// The part of the mapping within the file's blocks `from..to`, if any is.
    pub fn clip(self, from: u64, to: u64) -> Option<Self> {
        let (index, end) = (self.index.max(from), self.end().min(to));
        let extent =
            Extent { start: self.extent.start + (index - self.index), blocks: end.checked_sub(index)? };
        (index < end).then_some(Self { index, extent, ..self })
    }

    /// The item's value.
    pub fn encode(self) -> [u8; Self::BYTES] {
        let blocks = u32::try_from(self.extent.blocks).expect("no extent is larger than a group");
        let (start, written) = (with_birth(self.extent.start, self.born).into(), self.written.into());
        zerocopy::transmute!(RawMapping { start, blocks: blocks.into(), written })
    }

    /// Reads an item, which must map blocks that files can have.
    pub fn decode(key: u64, value: &[u8], superblock: &Superblock) -> Result<Self, Damage> {
        let malformed = Damage::Malformed("it maps blocks that no file can have");
        let raw = RawMapping::ref_from_bytes(value).map_err(|_| malformed)?;
        let (start, born) = split_birth(raw.start.get());
        let extent = Extent { start, blocks: raw.blocks.get().into() };
        superblock.group_of(extent).filter(|_| key < 1 << 51 && born <= Epoch::MAX).ok_or(malformed)?;
        let index = (key + 1).checked_sub(extent.blocks).ok_or(malformed)?;
        Ok(Self { index, extent, written: raw.written != 0, born })
    }
}

/// A name in a directory.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct DirEntry<'a> {
    /// The file that it names.
    pub file: FileId,
    /// That file's kind.
    pub kind: FileKind,
    /// The name.
    pub name: &'a [u8],
}

impl<'a> DirEntry<'a> {
    /// The keys that an entry called `name` may have: one hash, and 256 places for names that share it.
    ///
    /// An entry keeps its key for life, so a listing that goes by keys misses none and repeats none.
    /// The lowest keys are left for a listing's `.` and `..`.
    pub fn keys(name: &[u8], superblock: &Superblock) -> RangeInclusive<u64> {
        Self::keys_around((hash(name, superblock) >> 10).max(1) << 8)
    }

    /// The keys that have the same hash as `key`.
    pub fn keys_around(key: u64) -> RangeInclusive<u64> {
        key & !0xff..=key | 0xff
    }

    /// Whether an entry may be called `name`.
    pub fn is_name(name: &[u8]) -> bool {
        !matches!(name, b"" | b"." | b"..")
            && name.len() <= NAME_BYTES_MAX
            && !name.iter().any(|byte| matches!(byte, 0 | b'/'))
    }

    /// The item's value.
    pub fn encode(self) -> Vec<u8> {
        [self.file.as_bytes(), &[self.kind as u8], self.name].concat()
    }

    /// Reads an item's value.
    pub fn decode(value: &'a [u8]) -> Result<Self, Damage> {
        let parse = || {
            let (file, rest) = FileId::read_from_prefix(value).ok()?;
            let (kind, name) = rest.split_first()?;
            let kind = FileKind::from_number(*kind)?;
            Self::is_name(name).then_some(Self { file, kind, name })
        };
        parse().ok_or(Damage::Malformed("it holds an impossible directory entry"))
    }
}

/// What a directory's owner did for another node's call, in case that node never gets the answer.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Receipt {
    /// The generation of the node that asked.
    pub generation: u32,
    /// That node's number for the call.
    pub serial: u64,
    /// The file that was moved or removed.
    pub moved: FileId,
    /// The file that it replaced or was exchanged with.
    pub other: Option<FileId>,
}

#[derive(FromBytes, IntoBytes, Immutable, KnownLayout, Unaligned)]
#[repr(C)]
struct RawReceipt {
    generation: U32,
    serial: U64,
    moved: FileId,
    /// The same as `moved` if there is none.
    other: FileId,
}

impl Receipt {
    /// The key for the calls that the nodes of `slot` make in `lane`.
    pub fn key(slot: Slot, lane: u32) -> u64 {
        RECEIPTS.start() | u64::from(slot.0) << 32 | u64::from(lane)
    }

    /// The item's value.
    pub fn encode(self) -> [u8; size_of::<RawReceipt>()] {
        let Self { generation, serial, moved, other } = self;
        let other = other.unwrap_or(moved);
        zerocopy::transmute!(RawReceipt {
            generation: generation.into(),
            serial: serial.into(),
            moved,
            other
        })
    }

    /// Reads an item's value.
    pub fn decode(value: &[u8]) -> Result<Self, Damage> {
        let RawReceipt { generation, serial, moved, other } = RawReceipt::read_from_bytes(value)
            .map_err(|_| Damage::Malformed("it holds an impossible receipt"))?;
        let other = (other != moved).then_some(other);
        Ok(Self { generation: generation.get(), serial: serial.get(), moved, other })
    }
}

/// The keys that an extended attribute called `name` may have: one hash, and 256 places of 256 keys.
///
/// A place's first key holds the name, and the keys after it the chunks of the value.
pub fn xattr_keys(name: &[u8], superblock: &Superblock) -> RangeInclusive<u64> {
    let first = XATTRS.start() | hash(name, superblock) << 16;
    first..=first + 0xffff
}

/// How many keys one extended attribute's place has.
pub const XATTR_PLACE_KEYS: u64 = 256;

/// The name of the attribute that is a file's access ACL.
pub const ACCESS_ACL: &[u8] = b"system.posix_acl_access";

fn hash(name: &[u8], superblock: &Superblock) -> u64 {
    SipHasher13::new_with_key(&superblock.name_key).hash(name)
}
