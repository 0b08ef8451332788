//! The last step of a recovery: taking over the local allocation and the orphans of a slot that nobody owns.
//!
//! Entries move from that slot list to this node's own in ordinary transactions over both, so an
//! adopter that dies leaves each of them in exactly one.

use std::rc::Rc;
use std::time::Duration;

use allmend_cluster::Standing;
use allmend_env::{self as env, failpoint};
use allmend_format::slot_list::SlotListEntry;
use allmend_format::{BLOCK_BYTES, Block, Damage, Extent, Slot};

use super::{Allocator, SlotList};
use crate::volume::Busy;
use crate::{Error, Lock, Result};

/// How long a slot is left alone after the view changes. An owner that is back by then keeps its slot list.
const DELAY: Duration = Duration::from_secs(2);

/// How many entries move in one transaction. Each may touch three pages here and one there.
const BATCH_ENTRIES: usize = 20;

impl Allocator {
    /// Adopts ownerless slot lists after each change of the view. This is the job of the first active member;
    /// if that one dies, the view changes again and the next one takes over. Runs for as long as the node
    /// does.
    pub(super) async fn adopt_slot_lists(self: Rc<Self>) {
        let mut views = self.volume.cluster.views();
        loop {
            env::sleep(DELAY).await;
            let view = views.borrow_and_update().clone();
            let first = view.members.iter().find(|member| member.standing == Standing::Active);
            if first.is_some_and(|first| first.node == self.volume.cluster.me()) {
                let Some(_turn) = self.volume.background_turn() else { return };
                if !self.adopt_all().await.is_ok_and(|all| all) {
                    continue;
                }
            }
            if views.changed().await.is_err() {
                return;
            }
        }
    }

    /// Adopts every slot list that has no owner. False if any entries are left over, because another adopter
    /// or a mounting node was using their slot list, or because this node's slot list has no room.
    pub(super) async fn adopt_all(&self) -> Result<bool> {
        let mut all = true;
        for (slot, head) in self.read_slot_list_heads().await? {
            if !self.is_owned(slot) && head.is_none_or(|head| head.slot_list().summary.entries != 0) {
                match self.adopt(slot).await {
                    Err(Error::Corrupt { .. }) => {}
                    adopted => all &= adopted?,
                }
            }
        }
        Ok(all)
    }

    pub(super) fn is_owned(&self, slot: Slot) -> bool {
        self.volume.members().iter().any(|node| node.slot == slot)
    }

    /// The first page of each slot list, read from the disk without a lock. It is `None` if it does not
    /// verify, which usually means that it is being written just now.
    pub(super) async fn read_slot_list_heads(&self) -> Result<Vec<(Slot, Option<Block>)>> {
        let superblock = &self.volume.superblock;
        let table = Extent { start: superblock.slot_list_page(Slot(0), 0), blocks: superblock.slots.into() };
        let bytes = self.volume.read_extent(table).await?;
        let heads = superblock.all_slots().zip(bytes.chunks(BLOCK_BYTES)).map(|(slot, bytes)| {
            (slot, Block::verify(bytes, superblock.seal_key, superblock.slot_list_page(slot, 0)).ok())
        });
        Ok(heads.collect())
    }

    /// Moves the entries of the list of `slot` to this node's. False if some are left.
    async fn adopt(&self, slot: Slot) -> Result<bool> {
        let Some(_guard) = self.volume.lock_unless(Busy::Skip, Lock::SlotList(slot)).await? else {
            return Ok(false);
        };
        // A node that is leaving changes its list after it has given up the lock. One may have come and begun to
        // go since the caller looked, and the view that comes with the lock then shows it.
        if self.is_owned(slot) {
            return Ok(true);
        }
        let mut other = SlotList::read(&self.volume, slot).await?;
        let entries: Vec<_> = other.entries().collect();
        let mut moved = 0;
        for batch in entries.chunks(BATCH_ENTRIES) {
            failpoint("fs.adopt.before_commit").await;
            if !self.move_entries(&mut other, batch).await? {
                break;
            }
            moved += batch.len();
            failpoint("fs.adopt.after_commit").await;
        }
        self.volume.journal.revoke(slot.into()).await?;
        if moved > 0 {
            env::reached("a slot list was adopted");
            tracing::debug!("took over {moved} orphans and extents from slot {slot}");
        }
        self.local_alloc.needs_rebalance.notify_one();
        Ok(moved == entries.len())
    }

    /// Moves `entries` from `other` to this node's slot list, in one transaction. False if that is too full.
    async fn move_entries(&self, other: &mut SlotList, entries: &[SlotListEntry]) -> Result<bool> {
        let room = self.volume.journal.room().await?;
        let (mut own, mut changes) = (self.slot_list.borrow_mut(), Vec::new());
        // Making room could mean waiting for other locks, so the rest is left for another try.
        if self.local_alloc.extent_count().max(own.extents()) + own.orphans() > own.capacity() / 2 {
            return Ok(false);
        }
        if entries.iter().any(|entry| matches!(entry, SlotListEntry::Space(extent) if own.overlaps(*extent)))
        {
            let head = other.head().expect("it was read").addr();
            return Err(Error::corrupt(
                head,
                Damage::Malformed("it lists blocks that are in another local allocation"),
            ));
        }
        for entry in entries {
            match *entry {
                SlotListEntry::Space(extent) => {
                    other.remove(extent);
                    own.add(extent);
                    self.local_alloc.add(extent);
                }
                SlotListEntry::Orphan(file) => {
                    other.unlist(file);
                    self.orphans.list(&mut own, file, false);
                }
            }
        }
        other.drain_changes(&mut changes);
        own.drain_changes(&mut changes);
        self.volume.journal.append(room, changes);
        Ok(true)
    }

    /// Takes up the local allocation and the orphans that this slot's last owner left.
    pub(super) async fn open_slot_list(&self) -> Result<()> {
        let slot_list = SlotList::read(&self.volume, self.volume.cluster.me().slot).await?;
        for entry in slot_list.entries() {
            match entry {
                SlotListEntry::Space(extent) => self.local_alloc.add(extent),
                SlotListEntry::Orphan(file) => self.orphans.schedule(file, Duration::ZERO),
            }
        }
        if slot_list.head().is_some_and(Block::has_unmapped_journal) {
            self.volume.journal.set_began_unmapped();
        }
        self.slot_list.replace(slot_list);
        self.local_alloc.needs_rebalance.notify_one();
        Ok(())
    }
}
