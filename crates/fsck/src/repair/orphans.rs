//! The files with work outstanding. The ledgers list as many as a node can work with, and the repair deletes the rest itself.

use allmend_format::ledger::PAGE_CELLS;
use allmend_format::{Block, BlockKind, FileId, Superblock};

use crate::census::{File, FileNumber};
use crate::survey::Survey;

/// What becomes of each orphan in one round.
pub(super) struct Orphans {
    /// For the next mount to finish.
    pub listed: Vec<FileId>,
    deleted: Vec<FileId>,
}

impl Orphans {
    pub fn of(superblock: &Superblock, survey: &Survey) -> Self {
        let census = &survey.census;
        let is_unlinked = |number: FileNumber, file: &File| {
            file.links == 0
                && survey.namespace.links(number) == 0
                && !file.is_held_by_trash()
                && !census.history.holds(number)
        };
        // No other inode counts on such a file, so to delete it is all that a node would do.
        let is_waste = |number: FileNumber, file: &File| {
            is_unlinked(number, file)
                && survey.namespace.holder(number).is_none()
                && (file.references, file.is_bin, file.has_notes) == (0, false, false)
                && !census.flawed.contains(&number)
                && census.history.catalogue.is_none()
        };
        let (mut listed, mut waste) = (Vec::new(), Vec::new());
        for (number, file, _) in census.existing().filter(|(number, ..)| *number != FileNumber::ROOT) {
            if is_waste(number, file) {
                waste.push(file.id);
            } else if is_unlinked(number, file) || file.trimming || file.has_unfinished_hole || file.has_notes
            {
                listed.push(file.id);
            }
        }
        // A node needs the other half of its cells for the blocks that it frees, and for its own calls.
        let room = usize::from(superblock.slots) * superblock.ledger_pages as usize * PAGE_CELLS / 2;
        let deleted = waste.split_off(room.saturating_sub(listed.len()).min(waste.len()));
        listed.extend(waste);
        Self { listed, deleted }
    }

    /// What overwrites the inodes of those that are not listed. Their blocks are then leaks, which the next round frees.
    pub fn tombstones(&self, superblock: &Superblock) -> impl Iterator<Item = Block> {
        let volume = superblock.volume;
        self.deleted
            .iter()
            .map(move |&file| Block::new(BlockKind::Tombstone, volume, file.block(), file.into()))
    }
}
