//! The superblock: the few numbers from which a volume's `geometry` follows, and its secrets.
//!
//! One is accepted only if those numbers add up, so no place that follows from it lies outside the volume.

use std::fmt;

use bytes::Bytes;
use zerocopy::little_endian::{U16, U32, U64};
use zerocopy::{FromBytes, FromZeros, Immutable, IntoBytes, KnownLayout, Unaligned};

use crate::features::{SEVERAL_LUNS, WIDE};
use crate::group::{BITMAP_BLOCKS, BITMAPS_MAX};
use crate::growth::{ANNEXES_MAX, Annex};
use crate::luns::Label;
use crate::{
    BLOCK_BYTES, Features, SECTOR_BYTES, SLOTS_MAX, SealKey, Sector, TABLE_SLOTS, VolumeId, checksum,
};

const MAGIC: [u8; 8] = *b"Allmend\0";
/// It is not meant to rise again: additions are [`Features`].
const VERSION: u32 = 2;
const SPARE_BYTES: usize = 160;

pub(crate) const GROUPS_MAX: u32 = 1 << 16;
pub(crate) const BLOCKS_MAX: u64 = 1 << 40;

/// One sector, so that it is never torn.
#[derive(FromBytes, IntoBytes, Immutable, KnownLayout, Unaligned)]
#[repr(C)]
struct Raw {
    magic: [u8; 8],
    version: U32,
    volume: VolumeId,
    secret: [u8; 32],
    name_key: [u8; 16],
    seal_key: SealKey,
    features: Features,
    blocks: U64,
    slots: U16,
    journal_blocks: U32,
    ledger_pages: U32,
    groups: U32,
    group_blocks: U32,
    partitions: U16,
    slots_max: U16,
    groups_max: U32,
    open_slots: U16,
    open_groups: U32,
    annexes: [RawAnnex; ANNEXES_MAX],
    spare: [u8; SPARE_BYTES],
    checksum: U32,
}

impl Raw {
    /// Of the sector with zeros in the checksum's place.
    fn checksum(&self) -> U32 {
        let mut sector = self.as_bytes().to_vec();
        sector[SECTOR_BYTES - size_of::<U32>()..].fill(0);
        checksum(&sector).into()
    }
}

/// Zeros if unused.
#[derive(Clone, Copy, Default, FromBytes, IntoBytes, Immutable, KnownLayout, Unaligned)]
#[repr(C)]
struct RawAnnex {
    first_slot: U16,
    groups_before: U32,
}

const _: () = assert!(size_of::<Raw>() == SECTOR_BYTES);

/// A sector that has `body`, and that passes for the superblock of a volume with several LUNs and no blocks.
pub(crate) fn dress(volume: VolumeId, body: &[u8]) -> Sector {
    let features = Features { incompatible: SEVERAL_LUNS, ..Features::default() };
    let mut raw = Raw { magic: MAGIC, version: VERSION.into(), volume, features, ..Raw::new_zeroed() };
    raw.spare[..body.len()].copy_from_slice(body);
    raw.checksum = raw.checksum();
    zerocopy::transmute!(raw)
}

/// The volume and the body of such a sector.
pub(crate) fn undress(bytes: &[u8]) -> Option<(VolumeId, &[u8])> {
    let (raw, _) = Raw::ref_from_prefix(bytes).ok()?;
    (raw.blocks == 0 && dress(raw.volume, &raw.spare) == raw.as_bytes()).then_some((raw.volume, &raw.spare))
}

/// What `mkfs` decided, and `grow` has added.
#[derive(Clone, PartialEq, Eq)]
pub struct Superblock {
    /// Stamped on everything that belongs to the volume.
    pub volume: VolumeId,
    /// Peers prove with it that they can read the disk.
    pub secret: [u8; 32],
    /// Keys the hash of names, so that nobody can choose names that collide.
    pub name_key: [u8; 16],
    /// Keys the seals of blocks and commits, so that nobody can forge one.
    pub seal_key: SealKey,
    /// The additions to the format that the volume uses.
    pub features: Features,
    /// The size of the volume.
    pub blocks: u64,
    /// How many slots have a journal and a ledger.
    pub slots: u16,
    /// The size of each journal.
    pub journal_blocks: u32,
    /// The most pages that a ledger can have.
    pub ledger_pages: u32,
    /// How many allocation groups there are.
    pub groups: u32,
    /// The size of each group, its bitmaps included.
    pub group_blocks: u32,
    /// How many slots the view and the tables of sectors have. It never changes.
    pub slots_max: u16,
    /// How many group headers there is room for.
    pub groups_max: u32,
    /// How many of the slots may be claimed: all, unless the volume is growing.
    pub open_slots: u16,
    /// How many of the groups may be drawn on: all, unless the volume is growing.
    pub open_groups: u32,
    pub(crate) partitions: u16,
    pub(crate) annexes: Vec<Annex>,
    /// What features unknown to this program may have stored.
    pub(crate) spare: [u8; SPARE_BYTES],
}

/// Why a disk's first sector is not a superblock that this program can use.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "the messages say it")]
pub enum SuperblockError {
    #[error("the disk holds no Allmend volume; make one with `allmend mkfs`")]
    NotAllmend,
    #[error("the volume has format {0} and this program knows format {VERSION}; upgrade it")]
    Version(u32),
    #[error(
        "the volume has format {0}, which this release no longer reads; \
         copy its files to a new volume, using the release that made it"
    )]
    Obsolete(u32),
    #[error("the volume has incompatible features ({0:#x}) that this program does not know; upgrade it")]
    Incompatible(u64),
    #[error("the volume has features ({0:#x}) that this program can read but must not change; upgrade it")]
    ReadOnly(u64),
    #[error("the superblock is damaged; run `allmend fsck --repair`")]
    Damaged,
    #[error("a repair of the volume was begun and not finished; run `allmend fsck --repair`")]
    UnfinishedRepair,
    #[error("the disk is {0}; {advice}", advice = .0.advice())]
    Labelled(Label),
}

impl Superblock {
    /// Reads a superblock from the start of `bytes`. Whoever means to change the volume must also ask
    /// [`Features::check_writable`].
    pub fn decode(bytes: &[u8]) -> Result<Self, SuperblockError> {
        let (raw, _) = Raw::ref_from_prefix(bytes).map_err(|_| SuperblockError::NotAllmend)?;
        if raw.magic != MAGIC {
            return Err(SuperblockError::NotAllmend);
        }
        if let Some(label) = Label::decode(bytes) {
            return Err(SuperblockError::Labelled(label));
        }
        match raw.version.get() {
            // A later format may have its checksum elsewhere.
            new if new > VERSION => return Err(SuperblockError::Version(new)),
            _ if raw.checksum != raw.checksum() => return Err(SuperblockError::Damaged),
            VERSION => raw.features.check_readable()?,
            old => return Err(SuperblockError::Obsolete(old)),
        }
        let superblock = Self {
            volume: raw.volume,
            secret: raw.secret,
            name_key: raw.name_key,
            seal_key: raw.seal_key,
            features: raw.features,
            spare: raw.spare,
            blocks: raw.blocks.get(),
            slots: raw.slots.get(),
            journal_blocks: raw.journal_blocks.get(),
            ledger_pages: raw.ledger_pages.get(),
            groups: raw.groups.get(),
            group_blocks: raw.group_blocks.get(),
            slots_max: raw.slots_max.get(),
            groups_max: raw.groups_max.get(),
            open_slots: raw.open_slots.get(),
            open_groups: raw.open_groups.get(),
            partitions: raw.partitions.get(),
            annexes: (raw.annexes.iter().take_while(|raw| raw.first_slot != 0))
                .map(|raw| Annex { first_slot: raw.first_slot.get(), groups_before: raw.groups_before.get() })
                .collect(),
        };
        let sound = superblock.encode().starts_with(raw.as_bytes()) && superblock.adds_up();
        sound.then_some(superblock).ok_or(SuperblockError::Damaged)
    }

    /// Whether `bytes` begin like a superblock of this volume, even if a few bits have flipped.
    pub fn resembles(&self, bytes: &[u8]) -> bool {
        Raw::ref_from_prefix(bytes).is_ok_and(|(raw, _)| raw.magic == MAGIC || raw.volume == self.volume)
    }

    /// The superblock as a whole block.
    pub fn encode(&self) -> Bytes {
        let mut raw = Raw {
            magic: MAGIC,
            version: VERSION.into(),
            volume: self.volume,
            secret: self.secret,
            name_key: self.name_key,
            seal_key: self.seal_key,
            features: self.features,
            blocks: self.blocks.into(),
            slots: self.slots.into(),
            journal_blocks: self.journal_blocks.into(),
            ledger_pages: self.ledger_pages.into(),
            groups: self.groups.into(),
            group_blocks: self.group_blocks.into(),
            partitions: self.partitions.into(),
            slots_max: self.slots_max.into(),
            groups_max: self.groups_max.into(),
            open_slots: self.open_slots.into(),
            open_groups: self.open_groups.into(),
            annexes: Default::default(),
            spare: self.spare,
            checksum: 0.into(),
        };
        for (raw, annex) in raw.annexes.iter_mut().zip(&self.annexes) {
            *raw =
                RawAnnex { first_slot: annex.first_slot.into(), groups_before: annex.groups_before.into() };
        }
        raw.checksum = raw.checksum();
        let mut bytes = raw.as_bytes().to_vec();
        bytes.resize(BLOCK_BYTES, 0);
        bytes.into()
    }

    fn adds_up(&self) -> bool {
        [1, self.open_slots, self.slots, self.slots_max, SLOTS_MAX].is_sorted()
            && [1, self.open_groups, self.groups, self.groups_max, GROUPS_MAX].is_sorted()
            && (!self.is_wide() || self.features.incompatible & WIDE == WIDE)
            && (1..=TABLE_SLOTS).contains(&self.partitions)
            && self
                .annexes
                .is_sorted_by(|a, b| a.first_slot < b.first_slot && a.groups_before <= b.groups_before)
            && self.annexes.iter().all(|it| it.first_slot < self.slots && it.groups_before <= self.groups)
            && (1024..=1 << 20).contains(&self.journal_blocks)
            && (2..=1024).contains(&self.ledger_pages)
            && (2..=BITMAP_BLOCKS * BITMAPS_MAX as u64).contains(&self.group_blocks.into())
            && self.blocks <= BLOCKS_MAX
            && self.end().0 < self.blocks
            && self.do_luns_add_up()
    }
}

/// Leaves out the secrets, which must never reach a log.
impl fmt::Debug for Superblock {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "Superblock({}, {} blocks, {} slots)", self.volume, self.blocks, self.slots)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Plan;

    fn written_as(change: impl FnOnce(&mut Raw)) -> Vec<u8> {
        let mut bytes = Superblock::plan(1 << 30, Plan::default(), || 1).unwrap().encode().to_vec();
        let (raw, _) = Raw::mut_from_prefix(&mut bytes).unwrap();
        change(raw);
        raw.checksum = raw.checksum();
        bytes
    }

    #[test]
    fn another_version_of_the_format_is_refused_as_such() {
        let decode = |version: u32| Superblock::decode(&written_as(|raw| raw.version = version.into()));
        assert_eq!(decode(VERSION + 1), Err(SuperblockError::Version(VERSION + 1)));
        assert_eq!(decode(VERSION - 1), Err(SuperblockError::Obsolete(VERSION - 1)));
    }

    #[test]
    fn a_flipped_bit_is_damage_and_not_a_feature() {
        for bit in std::mem::offset_of!(Raw, volume) * 8..SECTOR_BYTES * 8 {
            let mut bytes = written_as(|_| {});
            bytes[bit / 8] ^= 1 << (bit % 8);
            assert_eq!(Superblock::decode(&bytes), Err(SuperblockError::Damaged));
        }
    }

    #[test]
    fn what_an_unknown_compatible_feature_has_stored_survives_a_growth() {
        let bytes = written_as(|raw| (raw.features.compatible, raw.spare) = (U64::new(1 << 63), [5; _]));
        let grown = Superblock::decode(&bytes).unwrap().laid_out(2 << 30, None).unwrap().encode();
        let (raw, _) = Raw::ref_from_prefix(&grown).unwrap();
        assert_eq!((raw.features.compatible.get(), raw.spare), (1 << 63, [5; _]));
    }
}
