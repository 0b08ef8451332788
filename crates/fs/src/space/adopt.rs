//! The last step of a recovery: taking over the pool and the orphans of a slot that nobody owns.
//!
//! Entries move from that ledger to this node's own in ordinary transactions over both, so an
//! adopter that dies leaves each of them in exactly one.

use std::rc::Rc;
use std::time::Duration;

use allmend_cluster::Standing;
use allmend_env::{self as env, failpoint};
use allmend_format::ledger::Entry;
use allmend_format::{BLOCK_BYTES, Block, Damage, Extent, Slot};

use super::Ledger;
use super::groups::Busy;
use crate::{Error, Fs, Lock, Result};

/// How long a slot is left alone after the view changes. An owner that is back by then keeps its ledger.
const DELAY: Duration = Duration::from_secs(2);

/// How many entries move in one transaction. Each may touch three pages here and one there.
const BATCH_ENTRIES: usize = 20;

impl Fs {
    /// Adopts ownerless ledgers after each change of the view. This is the job of the first active member;
    /// if that one dies, the view changes again and the next one takes over. Runs for as long as the node
    /// does.
    pub(crate) async fn adopt_ledgers(self: Rc<Self>) {
        let mut views = self.cluster.views();
        loop {
            env::sleep(DELAY).await;
            let view = views.borrow_and_update().clone();
            let first = view.members.iter().find(|member| member.standing == Standing::Active);
            if first.is_some_and(|first| first.node == self.cluster.me()) {
                let Some(_turn) = self.background_turn() else { return };
                if !self.adopt_all().await.is_ok_and(|all| all) {
                    continue;
                }
            }
            if views.changed().await.is_err() {
                return;
            }
        }
    }

    /// Adopts every ledger that has no owner. False if any entries are left over, because another adopter
    /// or a mounting node was using their ledger, or because this node's ledger has no room.
    pub(super) async fn adopt_all(&self) -> Result<bool> {
        let mut all = true;
        for (slot, head) in self.read_ledger_heads().await? {
            if !self.is_owned(slot) && head.is_none_or(|head| head.ledger().summary.entries != 0) {
                match self.adopt(slot).await {
                    Err(Error::Corrupt { .. }) => {}
                    adopted => all &= adopted?,
                }
            }
        }
        Ok(all)
    }

    pub(super) fn is_owned(&self, slot: Slot) -> bool {
        self.members().iter().any(|node| node.slot == slot)
    }

    /// The first page of each slot's ledger, read from the disk without a lock. It is `None` if it does not
    /// verify, which usually means that it is being written just now.
    pub(super) async fn read_ledger_heads(&self) -> Result<Vec<(Slot, Option<Block>)>> {
        let superblock = &self.superblock;
        let table = Extent { start: superblock.ledger_page(Slot(0), 0), blocks: superblock.slots.into() };
        let bytes = self.read_extent(table).await?;
        let heads = superblock.all_slots().zip(bytes.chunks(BLOCK_BYTES)).map(|(slot, bytes)| {
            (slot, Block::verify(bytes, superblock.seal_key, superblock.ledger_page(slot, 0)).ok())
        });
        Ok(heads.collect())
    }

    /// Moves the entries of the ledger of `slot` to this node's. False if some are left.
    async fn adopt(&self, slot: Slot) -> Result<bool> {
        let Some(_guard) = self.lock_unless(Busy::Skip, Lock::Ledger(slot)).await? else { return Ok(false) };
        let mut other = Ledger::read(self, slot).await?;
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
        self.journal.release(slot.into()).await?;
        if moved > 0 {
            env::reached("a ledger was adopted");
            tracing::debug!("took over {moved} orphans and extents from slot {slot}");
        }
        self.pool.stirred.notify_one();
        Ok(moved == entries.len())
    }

    /// Moves `entries` from `other` to this node's ledger, in one transaction. False if that is too full.
    async fn move_entries(&self, other: &mut Ledger, entries: &[Entry]) -> Result<bool> {
        let room = self.journal.room().await?;
        let (mut own, mut changes) = (self.ledger.borrow_mut(), Vec::new());
        // Making room could mean waiting for other locks, so the rest is left for another try.
        if self.pool.fragments().max(own.extents()) + own.orphans() > own.capacity() / 2 {
            return Ok(false);
        }
        if entries.iter().any(|entry| matches!(entry, Entry::Space(extent) if own.overlaps(*extent))) {
            let head = other.head().expect("it was read").addr();
            return Err(Error::corrupt(head, Damage::Malformed("it lists blocks that are in another pool")));
        }
        for entry in entries {
            match *entry {
                Entry::Space(extent) => {
                    other.remove(extent);
                    own.add(extent);
                    self.pool.add(extent);
                }
                Entry::Orphan(file) => {
                    other.unlist(file);
                    self.orphans.list(&mut own, file, false);
                }
            }
        }
        other.drain_changes(&mut changes);
        own.drain_changes(&mut changes);
        self.journal.append(room, changes);
        Ok(true)
    }

    /// Takes up the pool and the orphans that this slot's last owner left.
    pub(crate) async fn open_ledger(&self) -> Result<()> {
        let ledger = Ledger::read(self, self.cluster.me().slot).await?;
        for entry in ledger.entries() {
            match entry {
                Entry::Space(extent) => self.pool.add(extent),
                Entry::Orphan(file) => self.orphans.schedule(file, Duration::ZERO),
            }
        }
        if ledger.head().is_some_and(Block::has_unmapped_journal) {
            self.journal.set_began_unmapped();
        }
        self.ledger.replace(ledger);
        self.pool.stirred.notify_one();
        Ok(())
    }
}
