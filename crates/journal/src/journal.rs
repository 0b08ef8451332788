//! The handle through which a node changes metadata.
//!
//! Transactions survive a crash whole and in order: what a replay finds is everything up to some [`Lsn`].
//! The caller holds, exclusively, the lock of every block that it changes, and gives no such lock up, even
//! in part, before [`Journal::release`] has returned. Calls may be cancelled.

use std::rc::Rc;

use allmend_cluster::RemappedDisk;
use allmend_env::failpoint;
use allmend_format::record::{Head, Stamp};
use allmend_format::{Block, BlockAddr, NodeId, Owner, Superblock};

use futures::FutureExt;

use crate::ring::Ring;
use crate::state::{Phase, Shared, State, Stats};
use crate::{Config, Cover, Error, MAX_TRANSACTION_BLOCKS, MAX_TRANSACTION_FORGETS, Result, Ticket};

/// The number of a transaction in its journal, counted from one.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Lsn(pub u64);

impl Lsn {
    /// Comes before every transaction, and so is always durable.
    pub const ZERO: Self = Self(0);
}

/// One part of a transaction.
#[derive(Clone, Debug)]
pub enum Change {
    /// The first image of a block that was just allocated.
    Create(Block),
    /// A new image of a block.
    Write(Block),
    /// The block is freed. It is not written home again, nor replayed.
    Forget(BlockAddr),
}

/// Proof that a transaction fits. It holds until the next `await` or [`Journal::append`].
#[derive(Debug)]
#[must_use]
pub struct Room {
    after: Lsn,
}

/// A node's journal. Clones share it. Dropping the last without [`Journal::close`] is like a crash.
#[derive(Clone)]
pub struct Journal(Rc<Handle>);

/// Ends the background tasks when dropped.
struct Handle(Rc<Shared>);

impl Drop for Handle {
    fn drop(&mut self) {
        self.0.fail(Error::Closed);
    }
}

impl Journal {
    /// Starts an empty journal in the slot of `me`, whose earlier one must be closed or replayed.
    #[allmend_env::boxed]
    pub async fn open(
        disk: RemappedDisk,
        superblock: Superblock,
        me: NodeId,
        config: Config,
    ) -> Result<Self> {
        assert!(config.commits_in_flight > 0, "a journal must be allowed to commit");
        let ring = Ring::new(disk, &superblock, me.slot);
        ring.last_commit.show_to(ring.disk.raw());
        let stamp = Stamp::new(superblock.volume, me, allmend_env::random());
        let ends = ring.read_ends().await?;
        failpoint("journal.open.before_head").await;
        ring.write_head(Head { stamp, tail: Some(0), ends }).await?;
        failpoint("journal.open.after_head").await;
        let shared = Rc::new(Shared::new(ring, stamp, ends, config));
        shared.spawn(shared.clone().run_commits());
        shared.spawn(shared.clone().run_checkpoints());
        Ok(Self(Rc::new(Handle(shared))))
    }

    fn shared(&self) -> &Rc<Shared> {
        &self.0.0
    }

    fn state(&self) -> std::cell::Ref<'_, State> {
        self.shared().state.borrow()
    }

    /// Waits until a transaction of the largest size fits. This needs nothing but the disk, so locks may be
    /// held.
    #[allmend_env::boxed]
    pub async fn room(&self) -> Result<Room> {
        let shared = self.shared();
        let settled = |state: &mut State| {
            let fits = shared.may_add(state) && shared.memory_has_room(state) && shared.seek_cover(state);
            fits || state.phase != Phase::Open
        };
        if !settled(&mut shared.state.borrow_mut()) {
            allmend_env::reached("a transaction waited for room in the journal");
            shared.state.borrow_mut().stats.waits_for_room += 1;
        }
        shared.until(&shared.made_room, settled).await?;
        let state = self.state();
        if state.phase == Phase::Open { Ok(Room { after: state.last_lsn }) } else { Err(Error::Closed) }
    }

    /// Adds one transaction. Its changes take effect in order.
    pub fn append(&self, room: Room, changes: Vec<Change>) -> Lsn {
        let state = &mut *self.shared().state.borrow_mut();
        assert_eq!(room.after, state.last_lsn, "another transaction has used this room");
        let forgets = changes.iter().filter(|change| matches!(change, Change::Forget(_))).count();
        let blocks = changes.len() - forgets;
        assert!(
            blocks <= MAX_TRANSACTION_BLOCKS && forgets <= MAX_TRANSACTION_FORGETS,
            "a transaction of {blocks} blocks and {forgets} forgets is too large"
        );
        if changes.is_empty() {
            return state.last_lsn;
        }
        state.last_lsn.0 += 1;
        state.stats.transactions += 1;
        for change in changes {
            let created = matches!(change, Change::Create(_));
            match change {
                Change::Create(block) | Change::Write(block) => {
                    let addr = block.addr();
                    if state.dirty.change(block, created, state.open) {
                        state.batch.blocks.push(addr);
                    }
                }
                Change::Forget(addr) => {
                    state.dirty.forget(addr, state.last_lsn, state.open);
                    state.batch.forgets.push(addr);
                }
            }
        }
        self.shared().batch_grew(state);
        state.last_lsn
    }

    /// The newest image of a block, unless its home has it.
    pub fn dirty(&self, addr: BlockAddr) -> Option<Block> {
        self.state().dirty.newest(addr).cloned()
    }

    /// Whether the block was created and no write to its home has begun since.
    pub fn never_home(&self, addr: BlockAddr) -> bool {
        self.state().dirty.never_home(addr)
    }

    /// The newest transaction.
    pub fn last(&self) -> Lsn {
        self.state().last_lsn
    }

    /// Whether the transactions up to `lsn` would survive a crash.
    pub fn is_durable(&self, lsn: Lsn) -> bool {
        self.state().durable_lsn >= lsn
    }

    /// The commit that a transaction will be in, if it is appended in this turn.
    pub fn ticket(&self) -> Ticket {
        Ticket::new(self.shared().stamp, self.state().open)
    }

    /// Has `tell` called with each commit that the disk confirms, before any caller learns of it. It must not use the journal.
    pub fn on_commit(&self, tell: impl Fn(Ticket) + 'static) {
        self.shared().observer.replace(Some(Box::new(tell)));
    }

    /// Whether `ticket` is this journal's, and its commit is durable.
    pub fn has_landed(&self, ticket: Ticket) -> bool {
        ticket.nonce == self.shared().stamp.nonce() && ticket.position < self.state().durable
    }

    /// Commits the transactions up to `lsn` without delay, and waits until they are durable.
    #[allmend_env::boxed]
    pub async fn durable(&self, lsn: Lsn) -> Result<()> {
        let shared = self.shared();
        assert!(lsn <= self.last(), "{lsn:?} is not a transaction of this journal");
        if lsn > self.state().sealed_lsn {
            shared.hurry(&mut shared.state.borrow_mut());
        }
        shared.until(&shared.committed, |state| state.durable_lsn >= lsn).await
    }

    /// Waits until the blocks forgotten up to `lsn` may be reused: no crash can bring them back, and no
    /// write of this journal can land on them.
    #[allmend_env::boxed]
    pub async fn settled(&self, lsn: Lsn) -> Result<()> {
        self.durable(lsn).await?;
        self.shared().until(&self.shared().went_home, |state| !state.dirty.is_writing_forgotten(lsn)).await
    }

    /// Whether the transactions up to `lsn` are home and behind the tail, so that no damage to the journal can undo them.
    pub fn is_checkpointed(&self, lsn: Lsn) -> bool {
        self.state().checkpointed_lsn >= lsn
    }

    /// Waits for that, without hurrying it.
    #[allmend_env::boxed]
    pub async fn checkpointed(&self, lsn: Lsn) -> Result<()> {
        self.shared().until(&self.shared().made_room, |state| state.checkpointed_lsn >= lsn).await
    }

    /// Brings it about without delay.
    #[allmend_env::boxed]
    pub async fn checkpoint(&self, lsn: Lsn) -> Result<()> {
        let shared = self.shared();
        assert!(lsn <= self.last(), "{lsn:?} is not a transaction of this journal");
        let due = self.state().checkpoint_due_lsn.max(lsn);
        shared.state.borrow_mut().checkpoint_due_lsn = due;
        shared.checkpoint_wanted.notify_one();
        self.checkpointed(lsn).await
    }

    /// Commits the changes to `owner`'s blocks and writes them home. A replay may still write them again.
    #[allmend_env::boxed]
    pub async fn write_home(&self, owner: Owner) -> Result<()> {
        self.shared().write_home(owner).await.map(drop)
    }

    /// Like [`Journal::write_home`], and no replay will touch those blocks: another node may now change them.
    #[allmend_env::boxed]
    pub async fn release(&self, owner: Owner) -> Result<()> {
        self.shared().release(owner).await
    }

    /// Whether a replay could write a block of `owner`.
    pub fn holds(&self, owner: Owner) -> bool {
        self.state().dirty.holdings.contains_key(&owner)
    }

    /// Notes that the disk had nothing of the ring mapped when the journal was opened.
    pub fn set_began_unmapped(&self) {
        self.shared().state.borrow_mut().spent.mapped_from = self.shared().ring.capacity_bytes();
    }

    /// Has the journal keep a reserve from now on, since the disk is thin (see `reserve`). Nobody else may unmap its ring.
    pub fn keep_reserve(&self) {
        let shared = self.shared();
        let end = self.state().tail + shared.ring.capacity_bytes();
        shared.state.borrow_mut().reserve.from = Some(end);
        let run = shared.clone().run_reserve();
        shared.spawn(run.map(|ended| if ended == Err(Error::Closed) { Ok(()) } else { ended }));
    }

    /// Waits until the reserve covers `bytes` of file data, which the caller wants to accept before it writes them. This
    /// needs nothing but the disk, so locks may be held.
    #[allmend_env::boxed]
    pub async fn cover(&self, bytes: u64) -> Result<Cover> {
        self.shared().promise(bytes).await
    }

    /// Whether it [keeps a reserve](Journal::keep_reserve), as it does on a thin disk.
    pub fn is_on_thin_disk(&self) -> bool {
        self.state().reserve.from.is_some()
    }

    /// Whether a thin disk has been found full, and has not had room since. Work that needs space is then to be refused.
    pub fn is_disk_full(&self) -> bool {
        let reserve = &self.state().reserve;
        reserve.from.is_some() && reserve.full_at.is_some()
    }

    /// When it was last found so. While it is, it is tried twice a second.
    pub fn disk_full_at(&self) -> Option<allmend_env::Instant> {
        self.state().reserve.full_at.filter(|_| self.is_disk_full())
    }

    /// Notes that a write of the caller's has found the disk full.
    pub fn note_disk_full(&self) {
        self.shared().note_disk_full();
    }

    /// Waits until [`Journal::is_disk_full`].
    #[allmend_env::boxed]
    pub async fn disk_full(&self) {
        while !self.is_disk_full() {
            self.shared().found_full.notified().await;
        }
    }

    /// Waits until the disk is full and the reserve used up, so that the journal waits for room. It is for one task.
    #[allmend_env::boxed]
    pub async fn starved(&self) {
        self.shared().starved.notified().await;
    }

    /// Whether the reserve would still do for deletions after [`Journal::share_reserve`].
    pub fn has_reserve_to_spare(&self) -> bool {
        self.shared().has_reserve_to_spare(&self.state())
    }

    /// Unmaps a part of the reserve, for another node that has none left.
    pub fn share_reserve(&self) {
        let shared = self.shared().clone();
        allmend_env::spawn(async move { _ = shared.share_reserve().await });
    }

    /// Whether [`Journal::unmap_spent`] has anything to do.
    pub fn has_spent(&self) -> bool {
        self.shared().spent_bytes(&self.state()) > 0
    }

    /// Lets a thin disk have back some of the ring that holds no commit, and says how many bytes.
    /// If it is cancelled, the journal can only be closed.
    #[allmend_env::boxed]
    pub async fn unmap_spent(&self) -> Result<u64> {
        self.shared().unmap_spent().await
    }

    /// Refuses further transactions, writes everything home and leaves nothing to replay.
    #[allmend_env::boxed]
    pub async fn close(&self) -> Result<()> {
        let shared = self.shared();
        if self.state().phase == Phase::Open {
            shared.state.borrow_mut().phase = Phase::Closing;
            shared.checkpoint_wanted.notify_one();
        }
        shared.until(&shared.made_room, |state| state.phase == Phase::Closed).await
    }

    /// Waits until the journal fails, because the node is fenced or the disk cannot be written. Every call
    /// fails from then on.
    #[allmend_env::boxed]
    pub async fn failed(&self) -> Error {
        let never = self.shared().until(&self.shared().failed, |_| false).await;
        never.expect_err("only a failure ends this wait")
    }

    /// Whether that wait is over.
    pub fn has_failed(&self) -> bool {
        self.shared().check().is_err()
    }

    /// Its counters.
    pub fn stats(&self) -> Stats {
        let state = self.state();
        Stats {
            used_bytes: state.open - state.tail,
            capacity_bytes: self.shared().ring.capacity_bytes(),
            dirty_blocks: state.dirty.len() as u64,
            ..state.stats.clone()
        }
    }
}
