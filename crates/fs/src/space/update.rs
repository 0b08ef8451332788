//! The allocator's part in a transaction.
//!
//! This is the only way in which blocks pass between a file and the slot list, so the rules for that are kept
//! here: a block is given to a file only out of the list, and a freed block waits in quarantine until its
//! freeing is durable and no replay could write over it.

use std::cell::RefMut;

use allmend_format::{Block, BlockKind, Extent, FileId};
use allmend_journal::{Change, Lsn, Room};

use super::{Allocator, ClaimedExtent, SlotList};

/// The changes that one transaction makes to the slot list. No `await` may come between its beginning and
/// [`SpaceUpdate::finish`], which it enforces by borrowing the list.
#[must_use]
pub(crate) struct SpaceUpdate<'a> {
    allocator: &'a Allocator,
    slot_list: RefMut<'a, SlotList>,
    lsn: Lsn,
}

impl Allocator {
    /// Begins this allocator's part in the transaction that `room` is for.
    pub fn update(&self, room: &Room) -> SpaceUpdate<'_> {
        SpaceUpdate { allocator: self, slot_list: self.slot_list.borrow_mut(), lsn: room.lsn() }
    }

    /// Whether any block of `extent` is in the slot list, and so belongs to no file.
    pub fn is_partly_free(&self, extent: Extent) -> bool {
        self.slot_list.borrow().overlaps(extent)
    }

    /// How many pages the slot list has, which is the most that a transaction can change without adding one.
    pub fn slot_list_pages(&self) -> usize {
        self.slot_list.borrow().pages()
    }

    /// How many entries the slot list can have.
    pub fn slot_list_capacity(&self) -> usize {
        self.slot_list.borrow().capacity()
    }

    /// Whether the slot list has the cells for `added` more entries, once the extents `taken` have left it.
    pub fn slot_list_fits(&self, added: usize, taken: impl Iterator<Item = Extent> + Clone) -> bool {
        self.slot_list.borrow().fits(added, taken)
    }
}

impl SpaceUpdate<'_> {
    /// Gives the claimed blocks to a file.
    pub fn allocate(&mut self, claim: ClaimedExtent) {
        let extent = claim.keep();
        assert!(self.slot_list.contains(extent), "{extent:?} was claimed, but is not free");
        self.slot_list.spend(extent);
    }

    /// Takes `extent` back from a file.
    pub fn free(&mut self, extent: Extent) {
        self.slot_list.regain(extent);
        self.allocator.local_alloc.quarantine(extent, self.lsn, None);
    }

    /// Counts a new file, whose block has been allocated.
    pub fn add_inode(&mut self) {
        self.slot_list.add_files(1);
    }

    /// Frees an inode's block. The change that it returns sees to it that nobody who still has the file's id
    /// finds a file there.
    pub fn free_inode(&mut self, file: FileId) -> Change {
        let Allocator { volume, local_alloc, .. } = self.allocator;
        self.slot_list.unlist(file);
        self.slot_list.add_files(-1);
        self.slot_list.regain(file.block().into());
        if volume.journal.never_home(file.block()) {
            local_alloc.quarantine(file.block().into(), self.lsn, None);
            return Change::Forget(file.block());
        }
        local_alloc.quarantine(file.block().into(), self.lsn, Some(file.into()));
        Change::Write(Block::new(BlockKind::Tombstone, volume.superblock.volume, file.block(), file.into()))
    }

    /// Lists `file` as an orphan, for the sweep to work off.
    pub fn list_orphan(&mut self, file: FileId, is_unlinked: bool) {
        self.allocator.orphans.list(&mut self.slot_list, file, is_unlinked);
    }

    /// Lists a file with a prepared link. The call that prepared it will resolve it, so no sweep is due.
    pub fn list_prepared(&mut self, file: FileId) {
        self.slot_list.list(file);
    }

    pub fn unlist(&mut self, file: FileId) {
        self.slot_list.unlist(file);
    }

    /// Adds the pages that have changed to the transaction.
    pub fn finish(mut self, changes: &mut Vec<Change>) {
        self.slot_list.drain_changes(changes);
        self.allocator.quotas.drain_changes(changes);
    }
}
