//! The superblock, and the volume's geometry, all of which follows from it.
//!
//! In order, the disk holds: the superblock; the view; the control, heartbeat and journal-head
//! sectors of all slots; the keepers of each lock partition; the first page of each ledger; the group
//! headers; the root inode; each slot's journal and further ledger pages; the groups; and, last, a copy
//! of the superblock. What is scanned together lies together, so that one read covers it. The tables of
//! ledger pages and group headers have unused room at their ends, for the volume to grow (see `growth`).

use std::fmt;
use std::ops::Range;

use bytes::Bytes;
use zerocopy::little_endian::{U16, U32, U64};
use zerocopy::{FromBytes, Immutable, IntoBytes, KnownLayout, Unaligned};

use crate::group::{BITMAP_BLOCKS, BITMAPS_MAX};
use crate::growth::{ANNEXES_MAX, Annex};
use crate::{
    BLOCK_BYTES, BlockAddr, Extent, FileId, GroupId, SECTOR_BYTES, SLOTS_MAX, Slot, VolumeId, checksum,
};

const MAGIC: [u8; 8] = *b"Allmend\0";
const VERSION: u32 = 1;

const MIB: u64 = 1 << 20;
const GROUPS_MAX: u32 = 1 << 16;
/// A volume can grow to this many times its first size. The room for that takes at most 0.4% of it.
const GROWTH_MAX: u32 = 16;
pub(crate) const BLOCKS_MAX: u64 = 1 << 40;
const VIEW: Extent = Extent { start: BlockAddr(1), blocks: 32 };
const SECTOR_TABLE_BLOCKS: u64 = (SLOTS_MAX as usize * SECTOR_BYTES / BLOCK_BYTES) as u64;
const CONTROLS: u64 = VIEW.start.0 + VIEW.blocks;
const HEARTBEATS: u64 = CONTROLS + SECTOR_TABLE_BLOCKS;
const JOURNAL_HEADS: u64 = HEARTBEATS + SECTOR_TABLE_BLOCKS;
const KEEPERS: u64 = JOURNAL_HEADS + SECTOR_TABLE_BLOCKS;
const LEDGER_HEADS: u64 = KEEPERS + SECTOR_TABLE_BLOCKS;

/// One sector, so that it is never torn.
#[derive(FromBytes, IntoBytes, Immutable, KnownLayout, Unaligned)]
#[repr(C)]
struct Raw {
    magic: [u8; 8],
    version: U32,
    volume: VolumeId,
    secret: [u8; 32],
    name_key: [u8; 16],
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
    reserved: [u8; 200],
    checksum: U32,
}

/// Zeros if unused.
#[derive(Clone, Copy, Default, FromBytes, IntoBytes, Immutable, KnownLayout, Unaligned)]
#[repr(C)]
struct RawAnnex {
    first_slot: U16,
    groups_before: U32,
}

const _: () = assert!(size_of::<Raw>() == SECTOR_BYTES);

/// What `mkfs` decided, and `grow` has added.
#[derive(Clone, PartialEq, Eq)]
pub struct Superblock {
    /// Stamped on everything that belongs to the volume.
    pub volume: VolumeId,
    /// Peers prove with it that they can read the disk.
    pub secret: [u8; 32],
    /// Keys the hash of names, so that nobody can choose names that collide.
    pub name_key: [u8; 16],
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
    partitions: u16,
    pub(crate) annexes: Vec<Annex>,
}

/// What is asked of `mkfs`. Whatever is left open is chosen to suit the disk.
#[derive(Clone, Copy, Debug, Default)]
pub struct Plan {
    /// How many nodes can mount the volume at once.
    pub slots: Option<u16>,
    /// The size of each journal.
    pub journal_bytes: Option<u64>,
}

/// Why a plan cannot be carried out.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "the messages say it")]
pub enum PlanError {
    #[error("a volume takes from 256 MiB to 4 PiB, and this disk has {0} bytes")]
    DiskSize(u64),
    #[error("a volume has from 1 to {SLOTS_MAX} slots")]
    Slots,
    #[error("a journal takes from 4 MiB to 4 GiB")]
    JournalSize,
    #[error("{slots} journals of {journal_mib} MiB leave no room for files; ask for fewer or smaller ones")]
    NoRoom { slots: u16, journal_mib: u64 },
}

/// Why a disk's first sector is not a superblock that this program can use.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "the messages say it")]
pub enum SuperblockError {
    #[error("the disk holds no Allmend volume; make one with `allmend mkfs`")]
    NotAllmend,
    #[error("the volume has format {0} and this program knows format {VERSION}; upgrade it")]
    Version(u32),
    #[error("the superblock is damaged; run `allmend fsck --repair`")]
    Damaged,
}

impl Superblock {
    /// Lays out a volume on a disk of `disk_bytes`, with ids and secrets from `random`.
    pub fn plan(disk_bytes: u64, plan: Plan, mut random: impl FnMut() -> u64) -> Result<Self, PlanError> {
        if !(256 * MIB..=1 << 52).contains(&disk_bytes) {
            return Err(PlanError::DiskSize(disk_bytes));
        }
        // Unless told otherwise, journals get at most an eighth of the disk.
        let budget = disk_bytes / 8;
        let slots = plan
            .slots
            .unwrap_or_else(|| (budget / plan.journal_bytes.unwrap_or(4 * MIB).max(1)).clamp(1, 256) as u16);
        if !(1..=SLOTS_MAX).contains(&slots) {
            return Err(PlanError::Slots);
        }
        let journal_bytes =
            plan.journal_bytes.unwrap_or((budget / u64::from(slots) / MIB).clamp(4, 256) * MIB);
        if !(4 * MIB..=4096 * MIB).contains(&journal_bytes) {
            return Err(PlanError::JournalSize);
        }
        let journal_blocks = (journal_bytes / BLOCK_BYTES as u64) as u32;
        let mut superblock = Self {
            volume: VolumeId(std::array::from_fn(|_| random() as u8)),
            secret: std::array::from_fn(|_| random() as u8),
            name_key: std::array::from_fn(|_| random() as u8),
            blocks: disk_bytes / BLOCK_BYTES as u64,
            slots,
            journal_blocks,
            ledger_pages: (journal_blocks / 32).clamp(48, 1024),
            groups: 0,
            group_blocks: 0,
            // Every mount reads this many control sectors, so the room is not free.
            slots_max: (4 * slots).min(slots + 256).min(SLOTS_MAX),
            groups_max: 0,
            open_slots: slots,
            open_groups: 0,
            // Enough to spread the lock table evenly over a full cluster.
            partitions: (4 * slots).min(SLOTS_MAX),
            annexes: Vec::new(),
        };
        let room = |superblock: &Self| (superblock.blocks - 1).saturating_sub(superblock.end().0);
        let free = room(&superblock);
        if free < 16 * MIB / BLOCK_BYTES as u64 {
            return Err(PlanError::NoRoom { slots, journal_mib: journal_bytes / MIB });
        }
        let fewest = free.div_ceil(BITMAP_BLOCKS * BITMAPS_MAX as u64);
        superblock.groups = (free / 4096).clamp(4, 1024).max(fewest) as u32;
        superblock.open_groups = superblock.groups;
        superblock.groups_max = (superblock.groups * GROWTH_MAX).min(GROUPS_MAX);
        superblock.group_blocks = (room(&superblock) / u64::from(superblock.groups)) as u32;
        Ok(superblock)
    }

    /// Reads a superblock from the start of `bytes`.
    pub fn decode(bytes: &[u8]) -> Result<Self, SuperblockError> {
        let (raw, _) = Raw::ref_from_prefix(bytes).map_err(|_| SuperblockError::NotAllmend)?;
        if raw.magic != MAGIC {
            return Err(SuperblockError::NotAllmend);
        }
        if raw.version.get() > VERSION {
            return Err(SuperblockError::Version(raw.version.get()));
        }
        let superblock = Self {
            volume: raw.volume,
            secret: raw.secret,
            name_key: raw.name_key,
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

    /// The superblock as a whole block.
    pub fn encode(&self) -> Bytes {
        let mut raw = Raw {
            magic: MAGIC,
            version: VERSION.into(),
            volume: self.volume,
            secret: self.secret,
            name_key: self.name_key,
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
            reserved: [0; _],
            checksum: 0.into(),
        };
        for (raw, annex) in raw.annexes.iter_mut().zip(&self.annexes) {
            *raw =
                RawAnnex { first_slot: annex.first_slot.into(), groups_before: annex.groups_before.into() };
        }
        raw.checksum = checksum(raw.as_bytes()).into();
        let mut bytes = raw.as_bytes().to_vec();
        bytes.resize(BLOCK_BYTES, 0);
        bytes.into()
    }

    fn adds_up(&self) -> bool {
        [1, self.open_slots, self.slots, self.slots_max, SLOTS_MAX].is_sorted()
            && [1, self.open_groups, self.groups, self.groups_max, GROUPS_MAX].is_sorted()
            && (1..=SLOTS_MAX).contains(&self.partitions)
            && self
                .annexes
                .is_sorted_by(|a, b| a.first_slot < b.first_slot && a.groups_before <= b.groups_before)
            && self.annexes.iter().all(|it| it.first_slot < self.slots && it.groups_before <= self.groups)
            && (1024..=1 << 20).contains(&self.journal_blocks)
            && (2..=1024).contains(&self.ledger_pages)
            && (2..=BITMAP_BLOCKS * BITMAPS_MAX as u64).contains(&self.group_blocks.into())
            && self.blocks <= BLOCKS_MAX
            && self.end().0 < self.blocks
    }

    /// Where the copy of the superblock is.
    pub fn copy_addr(&self) -> BlockAddr {
        BlockAddr(self.blocks - 1)
    }

    /// The bytes that hold the cluster's view.
    pub fn view_area(&self) -> Range<u64> {
        VIEW.start.offset()..VIEW.end().offset()
    }

    /// Every slot, in order.
    pub fn all_slots(&self) -> impl Iterator<Item = Slot> + use<> {
        (0..self.slots).map(Slot)
    }

    /// Every slot that has a control sector and a place in the view, those yet to be added included.
    pub fn possible_slots(&self) -> impl Iterator<Item = Slot> + use<> {
        (0..self.slots_max).map(Slot)
    }

    /// The length of the table of control sectors, and of that of heartbeats.
    pub fn sector_table_bytes(&self) -> usize {
        usize::from(self.slots_max) * SECTOR_BYTES
    }

    /// Where the control sector of `slot` is.
    pub fn control_offset(&self, slot: Slot) -> u64 {
        sector_in(CONTROLS, slot)
    }

    /// Where the heartbeat sector of `slot` is.
    pub fn heartbeat_offset(&self, slot: Slot) -> u64 {
        sector_in(HEARTBEATS, slot)
    }

    /// Where the sector is that says where the journal of `slot` begins.
    pub fn journal_head_offset(&self, slot: Slot) -> u64 {
        sector_in(JOURNAL_HEADS, slot)
    }

    /// Into how many partitions the lock table is cut. It never changes.
    pub fn partitions(&self) -> u16 {
        self.partitions
    }

    /// Where the sector is that says who last kept `partition` of the lock table.
    pub fn keepers_offset(&self, partition: u16) -> u64 {
        BlockAddr(KEEPERS).offset() + u64::from(partition) * SECTOR_BYTES as u64
    }

    /// The bytes that hold the journal of `slot`.
    pub fn journal_area(&self, slot: Slot) -> Range<u64> {
        let start = self.slot_start(slot);
        start.offset()..(start + self.journal_blocks.into()).offset()
    }

    /// Where the ledger of `slot` has its page number `page`.
    pub fn ledger_page(&self, slot: Slot, page: u32) -> BlockAddr {
        match page {
            0 => BlockAddr(LEDGER_HEADS + u64::from(slot.0)),
            _ => self.slot_start(slot) + u64::from(self.journal_blocks + page - 1),
        }
    }

    /// Every group, in order.
    pub fn all_groups(&self) -> impl Iterator<Item = GroupId> + use<> {
        (0..self.groups).map(GroupId)
    }

    /// Where the header of `group` is.
    pub fn group_header(&self, group: GroupId) -> BlockAddr {
        BlockAddr(LEDGER_HEADS + u64::from(self.slots_max) + u64::from(group.0))
    }

    /// How many bitmaps each group has.
    pub fn bitmaps_per_group(&self) -> usize {
        u64::from(self.group_blocks).div_ceil(BITMAP_BLOCKS + 1) as usize
    }

    /// Where bitmap number `index` of `group` is.
    pub fn bitmap(&self, group: GroupId, index: usize) -> BlockAddr {
        self.group_start(group) + index as u64
    }

    /// The blocks of `group` that files can have.
    pub fn group_space(&self, group: GroupId) -> Extent {
        let start = self.group_start(group);
        Extent::between(start + self.bitmaps_per_group() as u64, start + self.group_blocks.into())
    }

    /// The blocks that bitmap number `index` of `group` stands for.
    pub fn bitmap_space(&self, group: GroupId, index: usize) -> Extent {
        let space = self.group_space(group);
        space.intersect(Extent { start: space.start + index as u64 * BITMAP_BLOCKS, blocks: BITMAP_BLOCKS })
    }

    /// The group whose space holds all of `extent`. No extent spans two.
    pub fn group_of(&self, extent: Extent) -> Option<GroupId> {
        let slots_before =
            self.slots_before(|annex| extent.start < self.after(annex.first_slot, annex.groups_before));
        let number =
            extent.start.0.checked_sub(self.after(slots_before, 0).0)? / u64::from(self.group_blocks);
        let group = GroupId(number.try_into().ok().filter(|number| *number < self.groups)?);
        (extent.blocks > 0 && self.group_space(group).contains(extent)).then_some(group)
    }

    /// How many blocks files can have in all.
    pub fn space_blocks(&self) -> u64 {
        u64::from(self.open_groups) * self.group_space(GroupId(0)).blocks
    }

    /// The root directory. Its inode lies in no group.
    pub fn root(&self) -> FileId {
        FileId::offline(self.group_header(GroupId(self.groups_max)))
    }

    /// The first block past every slot and group.
    pub(crate) fn end(&self) -> BlockAddr {
        self.after(self.slots, self.groups)
    }

    /// Slots and groups follow the root inode, each kind in its order. This is the block after so many of each.
    fn after(&self, slots: u16, groups: u32) -> BlockAddr {
        let slot_blocks = u64::from(self.journal_blocks) + u64::from(self.ledger_pages) - 1;
        self.root().block()
            + 1
            + u64::from(slots) * slot_blocks
            + u64::from(groups) * u64::from(self.group_blocks)
    }

    fn slot_start(&self, slot: Slot) -> BlockAddr {
        let annex = self.annexes.iter().rfind(|annex| annex.first_slot <= slot.0);
        self.after(slot.0, annex.map_or(0, |annex| annex.groups_before))
    }

    fn group_start(&self, group: GroupId) -> BlockAddr {
        self.after(self.slots_before(|annex| group.0 < annex.groups_before), group.0)
    }

    /// How many slots lie before the first annex that `is_later`.
    fn slots_before(&self, is_later: impl Fn(&Annex) -> bool) -> u16 {
        self.annexes.iter().find(|annex| is_later(annex)).map_or(self.slots, |annex| annex.first_slot)
    }
}

fn sector_in(table: u64, slot: Slot) -> u64 {
    BlockAddr(table).offset() + u64::from(slot.0) * SECTOR_BYTES as u64
}

/// Leaves out the secrets, which must never reach a log.
impl fmt::Debug for Superblock {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "Superblock({}, {} blocks, {} slots)", self.volume, self.blocks, self.slots)
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn every_plan_fits_its_disk_and_reads_back(
            shift in 28..52u32, extra in 0..1u64 << 28, slots in proptest::option::of(1..=SLOTS_MAX),
        ) {
            let disk_bytes = (1 << shift) + extra;
            let Ok(superblock) = Superblock::plan(disk_bytes, Plan { slots, journal_bytes: None }, || 1) else {
                prop_assert!(slots.is_some());
                return Ok(());
            };
            prop_assert_eq!(Superblock::decode(&superblock.encode()), Ok(superblock.clone()));
            let last = GroupId(superblock.groups - 1);
            prop_assert!(superblock.group_space(last).end() <= superblock.copy_addr());
            prop_assert_eq!(superblock.group_of(superblock.group_space(last)), Some(last));
            let covered: u64 =
                (0..superblock.bitmaps_per_group()).map(|index| superblock.bitmap_space(last, index).blocks).sum();
            prop_assert_eq!(covered, superblock.group_space(last).blocks);
        }
    }

    #[test]
    fn a_newer_format_is_refused_as_such() {
        let mut bytes = Superblock::plan(1 << 30, Plan::default(), || 1).unwrap().encode().to_vec();
        bytes[8] += 1;
        assert_eq!(Superblock::decode(&bytes), Err(SuperblockError::Version(VERSION + 1)));
    }
}
