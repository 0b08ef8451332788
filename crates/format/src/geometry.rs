//! Where everything lies on a volume. It all follows from the superblock.
//!
//! In order, the disk holds: the superblock; the view; the control, heartbeat and journal-head
//! sectors of all slots; the keepers of each lock partition; the table of bad sectors, and their spares;
//! on a wide volume, the view's pages and the three tables for its upper slots; the first page of each ledger; the group
//! headers; the root inode; each slot's journal and further ledger pages; the groups; and, last, a copy
//! of the superblock. What is scanned together lies together, so that one read covers it. The tables of
//! ledger pages and group headers have unused room at their ends, for the volume to grow (see `growth`).

use std::ops::Range;

use crate::group::BITMAP_BLOCKS;
use crate::growth::Annex;
use crate::remap::SPARE_SECTORS;
use crate::view::PAGE_SLOTS;
use crate::{
    BLOCK_BYTES, BlockAddr, Extent, Feature, FileId, GroupId, SECTOR_BYTES, Slot, Superblock, TABLE_SLOTS,
};

const VIEW: Extent = Extent { start: BlockAddr(1), blocks: 32 };
const SECTOR_TABLE_BLOCKS: u64 = (TABLE_SLOTS as usize * SECTOR_BYTES / BLOCK_BYTES) as u64;
const CONTROLS: u64 = VIEW.start.0 + VIEW.blocks;
const HEARTBEATS: u64 = CONTROLS + SECTOR_TABLE_BLOCKS;
const JOURNAL_HEADS: u64 = HEARTBEATS + SECTOR_TABLE_BLOCKS;
const KEEPERS: u64 = JOURNAL_HEADS + SECTOR_TABLE_BLOCKS;
const REMAP_TABLE: u64 = KEEPERS + SECTOR_TABLE_BLOCKS;
pub(crate) const SPARES: u64 = REMAP_TABLE + 1;
const SPARES_END: u64 = SPARES + SPARE_SECTORS * SECTOR_BYTES as u64 / BLOCK_BYTES as u64;
const SEPARATE_COPIES: u64 = SPARES_END - 2;

/// What a wide volume adds comes after all that has the same place on every volume.
const TABLE_PAGES: usize = TABLE_SLOTS as usize / PAGE_SLOTS;
const UPPER_PAGES: u64 = SPARES_END;
const UPPER_CONTROLS: u64 = UPPER_PAGES + (TABLE_PAGES * SECTOR_BYTES / BLOCK_BYTES) as u64;
const UPPER_END: u64 = UPPER_CONTROLS + KEEPERS - CONTROLS;

impl Superblock {
    /// Where the copy of the superblock is.
    pub fn copy_addr(&self) -> BlockAddr {
        BlockAddr(self.blocks - 1)
    }

    /// The bytes that hold the cluster's view.
    pub fn view_area(&self) -> Range<u64> {
        VIEW.start.offset()..VIEW.end().offset()
    }

    /// Where sector number `index` of the view is. The head is the first, and the pages follow.
    pub fn view_offset(&self, index: usize) -> u64 {
        let (start, index) = match index.checked_sub(1 + TABLE_PAGES) {
            Some(upper) => (BlockAddr(UPPER_PAGES), upper),
            None => (VIEW.start, index),
        };
        self.place_of(start.offset() + (index * SECTOR_BYTES) as u64)
    }

    /// Whether it has room for more slots than one table holds.
    pub fn is_wide(&self) -> bool {
        self.slots_max > TABLE_SLOTS
    }

    fn ledger_heads(&self) -> BlockAddr {
        BlockAddr(if self.is_wide() { UPPER_END } else { SPARES_END })
    }

    /// Every slot, in order.
    pub fn all_slots(&self) -> impl Iterator<Item = Slot> + use<> {
        (0..self.slots).map(Slot)
    }

    /// Every slot that has a control sector and a place in the view, those yet to be added included.
    pub fn possible_slots(&self) -> impl Iterator<Item = Slot> + use<> {
        (0..self.slots_max).map(Slot)
    }

    /// Where the control sector of `slot` is.
    pub fn control_offset(&self, slot: Slot) -> u64 {
        self.place_of(sector_in(CONTROLS, slot))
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
        self.place_of(BlockAddr(KEEPERS).offset() + u64::from(partition) * SECTOR_BYTES as u64)
    }

    /// Where the table of bad sectors is.
    pub fn remap_table_offset(&self) -> u64 {
        self.place_of(BlockAddr(REMAP_TABLE).offset())
    }

    /// Where its copy is.
    pub fn remap_copy_offset(&self) -> u64 {
        self.remap_copy_offsets(self.features.is_active(Feature::SeparateCopies))[0]
    }

    /// Where the second copy is.
    pub fn remap_second_copy_offset(&self) -> u64 {
        self.remap_copy_offsets(self.features.is_active(Feature::SeparateCopies))[1]
    }

    /// Where the two are if they `are_separate`. Otherwise they follow the keepers' records, or the table itself if those
    /// leave no room.
    pub fn remap_copy_offsets(&self, are_separate: bool) -> [u64; 2] {
        if are_separate {
            return [SEPARATE_COPIES, SEPARATE_COPIES + 1]
                .map(|block| self.place_of(BlockAddr(block).offset()));
        }
        let first = self.partitions + u16::from(self.partitions == TABLE_SLOTS);
        let second = self.partitions + (BLOCK_BYTES / SECTOR_BYTES) as u16;
        [first, if second < TABLE_SLOTS { second } else { TABLE_SLOTS + 2 }].map(|it| self.keepers_offset(it))
    }

    /// Where a sector is that holds nothing, on which mounts try the disk.
    pub fn scratch_offset(&self) -> u64 {
        BlockAddr(REMAP_TABLE).offset() + 4 * SECTOR_BYTES as u64
    }

    /// The bytes that take the place of bad sectors.
    pub fn spare_area(&self) -> Range<u64> {
        let has_copies = self.features.is_active(Feature::SeparateCopies);
        BlockAddr(SPARES).offset()..BlockAddr(if has_copies { SEPARATE_COPIES } else { SPARES_END }).offset()
    }

    /// The bytes that hold the journal of `slot`: its ring, and in the last sector a copy of its head.
    pub fn journal_area(&self, slot: Slot) -> Range<u64> {
        let start = self.slot_start(slot);
        start.offset()..(start + self.journal_blocks.into()).offset()
    }

    /// Where the ledger of `slot` has its page number `page`.
    pub fn ledger_page(&self, slot: Slot, page: u32) -> BlockAddr {
        match page {
            0 => self.ledger_heads() + u64::from(slot.0),
            _ => self.slot_start(slot) + u64::from(self.journal_blocks + page - 1),
        }
    }

    /// Every group, in order.
    pub fn all_groups(&self) -> impl Iterator<Item = GroupId> + use<> {
        (0..self.groups).map(GroupId)
    }

    /// Where the header of `group` is.
    pub fn group_header(&self, group: GroupId) -> BlockAddr {
        self.ledger_heads() + u64::from(self.slots_max) + u64::from(group.0)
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

    /// The first block past so many slots and so many groups. They follow the root inode, and each kind
    /// lies in its own order, however the two are interleaved.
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
    let table = if slot.0 < TABLE_SLOTS { table } else { table - CONTROLS + UPPER_CONTROLS };
    BlockAddr(table).offset() + u64::from(slot.0 % TABLE_SLOTS) * SECTOR_BYTES as u64
}

/// Splits `slots` into those parts whose sectors lie together.
pub fn by_table(slots: Range<u16>) -> impl Iterator<Item = Range<u16>> {
    let parts = [slots.start..slots.end.min(TABLE_SLOTS), slots.start.max(TABLE_SLOTS)..slots.end];
    parts.into_iter().filter(|part| !part.is_empty())
}
