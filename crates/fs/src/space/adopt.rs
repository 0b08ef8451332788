//! The last step of a recovery: taking over the pool and the orphans of a slot that nobody owns.
//!
//! Entries move from that ledger to this node's own in ordinary transactions over both, so an
//! adopter that dies leaves each of them in exactly one.
//!
//! A ledger may list more open orphans than the adopter has room for. Those stay where they are until they are closed.
//! They have no space to give, so a round of calling in space is complete without them.

use std::collections::BTreeSet;
use std::rc::Rc;
use std::time::Duration;

use allmend_env::{self as env, failpoint};
use allmend_format::ledger::Entry;
use allmend_format::{Block, BlockKind, Damage, Extent, Slot};
use allmend_locks::Guard;
use futures::future::try_join_all;

use super::Allocator;
use super::Ledger;
use super::groups::Busy;
use super::orphan::is_only_nameless;
use crate::{Error, Lock, Result};

/// How long a slot is left alone after the view changes. An owner that is back by then keeps its ledger, unless
/// a quota is waiting for that (see `leftovers`).
const DELAY: Duration = Duration::from_secs(2);

/// How full this node's ledger may be, in 32nds, for it to take entries of any kind, and for it to take those that it
/// can soon be rid of.
const ANY_ENTRIES_MAX: usize = 16;
const PASSING_ENTRIES_MAX: usize = 19;

/// How many entries move in one transaction. Each may touch three pages here and one there.
const BATCH_ENTRIES: usize = 20;

/// What an adoption has had to leave.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Left {
    Nothing,
    OpenOrphans,
    /// Perhaps everything, until the disk can read the ledger. No call waits for that.
    Unreadable,
    /// Entries that may hold free space, for which this node's ledger has no room just now.
    Space,
    /// Perhaps everything, since a lock was in use.
    Locked,
}

impl Allocator {
    /// Adopts ownerless ledgers after each change of the view. This is the job of the first active member;
    /// if that one dies, the view changes again and the next one takes over. Runs for as long as the node
    /// does.
    pub(crate) async fn adopt_ledgers(self: Rc<Self>) {
        let (mut views, leftovers) = (self.cluster.views(), &self.orphans.leftovers);
        loop {
            env::pause_for(DELAY, leftovers.wanted.notified()).await;
            let view = views.borrow_and_update().clone();
            if view.active().next() == Some(self.cluster.me()) {
                let Some(_turn) = self.background_turn() else { return };
                let left = self.adopt_all().await;
                leftovers.adopted_in.set(view.number);
                if !left.is_ok_and(|left| left == Left::Nothing) {
                    continue;
                }
            }
            if views.changed().await.is_err() {
                return;
            }
        }
    }

    /// Adopts every ledger that has no owner.
    pub(super) async fn adopt_all(&self) -> Result<Left> {
        Ok(self.adopt_each(None).await?.into_iter().map(|(_, left)| left).max().unwrap_or(Left::Nothing))
    }

    /// The same for one who has the `turn` ([`Lock::Adoption`]). Returns the slots whose former owners have left nothing
    /// there but open orphans or what cannot be read, or `None` if this node's ledger has no room.
    pub(crate) async fn adopt_alone(&self, turn: &Guard) -> Result<Option<Vec<Slot>>> {
        // The head of a slot that is being recovered may be read before its replay.
        let owned = BTreeSet::from_iter(self.members().iter().map(|node| node.slot));
        let mut slots = self.adopt_each(Some(turn)).await?;
        let has_room = slots.iter().all(|(_, left)| *left != Left::Space);
        slots.retain(|(slot, left)| *left < Left::Space && !owned.contains(slot));
        Ok(has_room.then(|| slots.into_iter().map(|(slot, _)| slot).collect()))
    }

    async fn adopt_each(&self, turn: Option<&Guard>) -> Result<Vec<(Slot, Left)>> {
        let mut slots = Vec::new();
        for (slot, head) in self.read_ledger_heads().await? {
            if !self.is_owned(slot) {
                let is_empty = head.is_some_and(|head| head.ledger().summary.entries == 0);
                match if is_empty { Ok(Left::Nothing) } else { self.adopt(slot, turn).await } {
                    Err(error) if error.is_corrupt() => slots.push((slot, Left::Nothing)),
                    Err(error) if error.is_unreadable() => slots.push((slot, Left::Unreadable)),
                    left => slots.push((slot, left?)),
                }
            }
        }
        Ok(slots)
    }

    pub(crate) fn is_owned(&self, slot: Slot) -> bool {
        self.members().iter().any(|node| node.slot == slot)
    }

    /// The first page of each slot's ledger, read from the disk without a lock. It is `None` if it does not
    /// verify, which usually means that it is being written just now.
    pub(super) async fn read_ledger_heads(&self) -> Result<Vec<(Slot, Option<Block>)>> {
        let superblock = &self.superblock;
        let table = Extent { start: superblock.ledger_page(Slot(0), 0), blocks: superblock.slots.into() };
        Ok(superblock.all_slots().zip(self.read_table(table).await?).collect())
    }

    /// Moves the entries of the ledger of `slot` to this node's.
    async fn adopt(&self, slot: Slot, turn: Option<&Guard>) -> Result<Left> {
        let Some(_guard) = self.lock_unless(Busy::Skip, Lock::Ledger(slot)).await? else {
            return Ok(Left::Locked);
        };
        let mut other = Ledger::read(self, slot).await?;
        let listed = other.len();
        let left = self.move_in_turn(&mut other, turn).await;
        self.journal.release(slot.into()).await?;
        if other.len() < listed {
            env::reached("a ledger was adopted");
            tracing::debug!("took over {} orphans and extents from slot {slot}", listed - other.len());
        }
        self.pool.stirred.notify_one();
        left
    }

    /// Without the turn it moves nothing, but still tells open orphans from space: whoever has the turn may be waiting for
    /// a node that needs to hear that the volume is full.
    async fn move_in_turn(&self, other: &mut Ledger, turn: Option<&Guard>) -> Result<Left> {
        if turn.is_some() || !self.superblock.features.may_have_trash() {
            return self.move_all(other).await;
        }
        if let Some(_turn) = self.lock_unless(Busy::Skip, Lock::Adoption).await? {
            return self.move_all(other).await;
        }
        for batch in Vec::from_iter(other.entries()).chunks(BATCH_ENTRIES) {
            if !self.without_open_orphans(batch).await?.is_empty() {
                return Ok(Left::Locked);
            }
        }
        Ok(Left::OpenOrphans)
    }

    /// Moves as much of `other` as there is room for.
    async fn move_all(&self, other: &mut Ledger) -> Result<Left> {
        let entries: Vec<_> = other.entries().collect();
        let mut left = Left::Nothing;
        for batch in entries.chunks(BATCH_ENTRIES) {
            failpoint("fs.adopt.before_commit").await;
            if !self.move_entries(other, batch, ANY_ENTRIES_MAX).await? {
                let passing = self.without_open_orphans(batch).await?;
                if !passing.is_empty() && !self.move_entries(other, &passing, PASSING_ENTRIES_MAX).await? {
                    return Ok(Left::Space);
                }
                left = left.max(if passing.len() < batch.len() { Left::OpenOrphans } else { Left::Nothing });
            }
            failpoint("fs.adopt.after_commit").await;
        }
        Ok(left)
    }

    /// Those of `entries` that may have space to give. It takes no lock, and a wrong guess is put right by the next try.
    async fn without_open_orphans(&self, entries: &[Entry]) -> Result<Vec<Entry>> {
        let unless_open = async |entry: &Entry| {
            let Entry::Orphan(file) = *entry else { return Ok(Some(*entry)) };
            let is_open = self.seems_open(file).await? && {
                let inode = self.journal.dirty(file.block());
                let inode = inode.or(self.read_scattered(vec![file.block()]).await.into_values().next());
                inode.is_none_or(|inode| !inode.is(BlockKind::Inode, file) || is_only_nameless(inode.inode()))
            };
            Ok::<_, Error>((!is_open).then_some(*entry))
        };
        Ok(try_join_all(entries.iter().map(unless_open)).await?.into_iter().flatten().collect())
    }

    /// Moves `entries` from `other` to this node's ledger, in one transaction. False if that is more than `full_max`
    /// 32nds full.
    async fn move_entries(&self, other: &mut Ledger, entries: &[Entry], full_max: usize) -> Result<bool> {
        let room = self.journal.room().await?;
        let (mut own, mut changes) = (self.ledger.borrow_mut(), Vec::new());
        // Making room could mean waiting for other locks, so the rest is left for another try.
        if self.pool.fragments().max(own.extents()) + own.orphans() > own.capacity() * full_max / 32 {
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
                    self.orphans.inherit(file);
                    self.orphans.list(&mut own, file, None);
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
                Entry::Orphan(file) => {
                    self.orphans.inherit(file);
                    self.orphans.schedule(file, Duration::ZERO);
                }
            }
        }
        if ledger.head().is_some_and(Block::has_unmapped_journal) {
            self.journal.set_began_unmapped();
        }
        self.ledger.replace(ledger);
        self.pool.stirred.notify_one();
        self.clear_cells_for_sweep().await
    }
}
