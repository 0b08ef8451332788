//! Giving free space back to a thin disk, in the background.
//!
//! **An UNMAP is a write.** It is sent only by a node that could write there, and that node keeps the right until the
//! command has returned. If it dies first, the right passes on only after its fence. So no UNMAP lands on a block
//! that has been reused, however late it is.
//!
//! | free space in | is kept from reuse by | after a crash is found through |
//! |---|---|---|
//! | a pool | a claim | the ledger: whoever takes it up counts all its blocks as mapped |
//! | a group | the group's lock | a mark in the group's header, set when blocks are returned |
//! | a member's journal | the journal itself | the ledger, as for a slot without an owner |
//! | the journal of a slot without an owner | the ledger's lock | the version at which the ledger last saw it unmapped |
//!
//! Nodes take turns, and send one command at a time, so the rate holds for the volume as a whole.

use std::rc::Rc;
use std::time::Duration;

use allmend_cluster::Standing;
use allmend_device::Error as DiskError;
use allmend_env::{self as env, Instant, failpoint};
use allmend_format::{BLOCK_BYTES, BlockKind, Extent, GroupId, SECTOR_BYTES, Slot};
use allmend_journal::Change;
use allmend_locks::Guard;
use tokio::sync::RwLockReadGuard;

use super::Allocator;
use super::extent_set::ExtentSet;
use super::groups::Busy;
use super::trade::{Group, rewritten};
use crate::{Error, Lock, Result};

/// What a command costs of the rate at least, however few bytes it covers.
const COMMAND: Duration = Duration::from_millis(1);

/// How long a node keeps the turn. An unmount may have to wait as long.
const TURN: Duration = Duration::from_millis(250);

/// How many commands are sent before a group's lock is let go.
const COMMANDS_A_HOLD: usize = 8;

/// While the disk is full nothing else can make room, so this holds whatever has been configured.
const WHEN_FULL: Unmapping = Unmapping { period: Duration::from_millis(200), bytes_per_second: 16 << 30 };

/// When free space goes back to a thin disk.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Unmapping {
    /// Space goes back when it has been free for between one and two periods.
    pub period: Duration,
    /// How much all nodes together give back in a second. Zero for nothing.
    pub bytes_per_second: u64,
}

impl Default for Unmapping {
    fn default() -> Self {
        Self { period: Duration::from_secs(10), bytes_per_second: 1 << 30 }
    }
}

/// This node's turn to send UNMAP, and what it owes for the commands so far.
struct Pace<'a> {
    allocator: &'a Allocator,
    config: Unmapping,
    turn: Option<(Instant, Guard, RwLockReadGuard<'a, ()>)>,
    owed: Duration,
}

impl Pace<'_> {
    /// Waits until more commands may be sent. The caller holds no lock. It fails if the node is going.
    async fn ready(&mut self) -> Result<()> {
        self.pay().await;
        if self.turn.take_if(|(began, ..)| began.elapsed() >= TURN).is_some() {
            env::sleep(TURN / 10).await;
        }
        while self.turn.is_none() {
            let running = self.allocator.background_turn().ok_or(Error::Stopped)?;
            let guard = self.allocator.lock_unless(Busy::Skip, Lock::Unmapping).await?;
            self.turn = guard.map(|guard| (env::now(), guard, running));
            if self.turn.is_none() {
                env::sleep(self.config.period / 64 * (1 + env::random() as u32 % 16)).await;
                self.hurry_if_room_is_wanted();
            }
        }
        Ok(())
    }

    async fn unmap(&mut self, offset: u64, bytes: u64) -> Result<()> {
        failpoint("fs.unmap.before_command").await;
        let outcome = self.allocator.disk.unmap(offset, bytes).await;
        failpoint("fs.unmap.after_command").await;
        self.charge(bytes);
        match outcome {
            // It was only advice, and the rest may still be taken.
            Err(DiskError::Medium(_) | DiskError::Rejected(_)) => Ok(()),
            outcome => Ok(outcome?),
        }
    }

    fn charge(&mut self, bytes: u64) {
        self.allocator.counters.unmapped_bytes.update(|count| count + bytes);
        self.owed += Duration::from_secs_f64(bytes as f64 / self.config.bytes_per_second as f64).max(COMMAND);
    }

    /// Gives up the configured rate for the rest of the round, and the debt from it, if the disk is full.
    fn hurry_if_room_is_wanted(&mut self) {
        if self.config != WHEN_FULL && self.allocator.is_room_wanted() {
            (self.config, self.owed) = (WHEN_FULL, COMMAND);
        }
    }

    /// Sleeps off what is owed, unless the node is going.
    async fn pay(&mut self) {
        while !self.owed.is_zero() && self.allocator.background_turn().is_some() {
            let step = self.owed.min(TURN);
            env::sleep(step).await;
            self.owed -= step;
            self.hurry_if_room_is_wanted();
        }
    }

    async fn end(mut self) {
        self.pay().await;
    }
}

impl Allocator {
    /// Gives back, once a period, what has been free for long enough. Runs for as long as the node does.
    pub(crate) async fn unmap_free_space(self: Rc<Self>, config: Unmapping) {
        let (mut surveyed_view, mut last_change) = (0, None);
        loop {
            match config.bytes_per_second {
                0 => self.room_wanted().await,
                _ => env::pause_for(config.period, self.room_wanted()).await,
            }
            let config = if self.is_room_wanted() {
                env::sleep(WHEN_FULL.period).await;
                WHEN_FULL
            } else {
                config
            };
            let mut pace = Pace { allocator: &self, config, turn: None, owed: Duration::ZERO };
            let is_idle = last_change.replace(self.journal.last()) == Some(self.journal.last());
            match self.unmap_round(&mut pace, is_idle, &mut surveyed_view).await {
                Ok(()) => {}
                Err(Error::Stopped) => return,
                Err(error) => tracing::debug!("giving space back to the disk: {error}"),
            }
            pace.end().await;
            self.pool.full_elsewhere.unmap_rounds.update(|count| count + 1);
        }
    }

    async fn unmap_round(&self, pace: &mut Pace<'_>, is_idle: bool, surveyed_view: &mut u64) -> Result<()> {
        // This comes first, since it needs nothing of this node's journal before it has made room.
        if self.journal.is_disk_full() {
            self.unmap_vacant_journals(pace).await?;
        }
        let mut due = self.pool.age_mapped();
        self.unmap_pool(pace, due.extents).await?;

        // Those who have left or died may have left work undone, which falls to the first member.
        let view = self.cluster.view();
        let first = view.members.iter().find(|member| member.standing == Standing::Active);
        let mut is_surveyed = true;
        if view.number > *surveyed_view && first.is_some_and(|first| first.node == self.cluster.me()) {
            due.groups.extend(self.groups_to_unmap().await?);
            is_surveyed = self.unmap_vacant_journals(pace).await?;
        }
        for id in due.groups {
            if !self.unmap_group(pace, id).await? {
                self.pool.mapped.borrow_mut().note_group(id);
            }
        }
        if is_surveyed {
            *surveyed_view = view.number;
        }

        // A journal that is in use would only have to be mapped again, while commits wait.
        let last_change = self.journal.last();
        while is_idle && self.journal.last() == last_change && self.journal.has_spent() {
            pace.ready().await?;
            pace.charge(self.journal.unmap_spent().await?);
        }
        Ok(())
    }

    /// Unmaps what is still available of `due`.
    async fn unmap_pool(&self, pace: &mut Pace<'_>, mut due: ExtentSet) -> Result<()> {
        while let Some(extent) = due.best_fit(u64::MAX) {
            pace.ready().await?;
            let _tending = self.pool.tending.lock().await;
            // Calls must find enough in the pool meanwhile.
            let part = Extent { blocks: extent.blocks.min(self.pool.target_blocks / 2), ..extent };
            let Some(claim) = self.pool.claim_spare(part) else {
                due.remove(part, |_| {});
                continue;
            };
            let claimed = claim.extent();
            due.remove(claimed, |_| {});
            // The claim is not dropped, which would give the blocks back if this were cancelled.
            let outcome = pace.unmap(claim.keep().start.offset(), claimed.blocks * BLOCK_BYTES as u64).await;
            self.pool.add_unmapped(claimed);
            outcome?;
        }
        Ok(())
    }

    /// Unmaps the free blocks of every bitmap of a group that has a mark. False if the group was in use.
    async fn unmap_group(&self, pace: &mut Pace<'_>, id: GroupId) -> Result<bool> {
        let mut sweep = Sweep::default();
        loop {
            pace.ready().await?;
            let Some(mut group) = self.lock_group(id, Busy::Skip).await? else { return Ok(false) };
            let goes_on = self.sweep_on(pace, &mut group, &mut sweep).await;
            self.close_group(group).await?;
            if self.or_skip(id, goes_on)? != Some(true) {
                return Ok(true);
            }
        }
    }

    /// Sends the next few commands of `sweep`. False if it has come to the group's end.
    async fn sweep_on(&self, pace: &mut Pace<'_>, group: &mut Group, sweep: &mut Sweep) -> Result<bool> {
        let marks = group.header.group().unmap_marks;
        let Some(index) =
            (sweep.bitmap..self.superblock.bitmaps_per_group()).find(|index| marks[*index] != 0)
        else {
            return Ok(false);
        };
        if sweep.bit == 0 || index != sweep.bitmap {
            *sweep = Sweep { bitmap: index, bit: 0, mark: marks[index] };
        }
        let (space, bitmap) =
            (self.superblock.bitmap_space(group.id, index), self.read_bitmap(group, index).await?);
        let mut runs = bitmap.bit_runs(sweep.bit..space.blocks, false).peekable();
        for run in runs.by_ref().take(COMMANDS_A_HOLD) {
            pace.unmap((space.start + run.start).offset(), (run.end - run.start) * BLOCK_BYTES as u64)
                .await?;
            sweep.bit = run.end;
        }
        if runs.peek().is_some() {
            return Ok(true);
        }
        // If the mark has changed, blocks have been returned behind the sweep. Whoever did that will see to them.
        if marks[index] == sweep.mark {
            failpoint("fs.unmap.before_commit").await;
            let room = self.journal.room().await?;
            group.header.group_mut().unmap_marks[index] = 0;
            self.journal.append(room, vec![rewritten(&mut group.header)]);
        }
        *sweep = Sweep { bitmap: index + 1, ..Sweep::default() };
        Ok(true)
    }

    /// Unmaps the rings of the slots that have no owner. False if some were in use.
    async fn unmap_vacant_journals(&self, pace: &mut Pace<'_>) -> Result<bool> {
        let mut all = true;
        for (slot, head) in self.read_ledger_heads().await? {
            if !self.is_owned(slot) && head.is_none_or(|head| !head.has_unmapped_journal()) {
                pace.ready().await?;
                match self.unmap_journal_of(pace, slot).await {
                    Err(error) if error.is_damage() => all &= error.is_corrupt(),
                    unmapped => all &= unmapped?,
                }
            }
        }
        Ok(all)
    }

    /// A node commits nothing before it has its ledger's lock. But it still does after giving the lock up, as it
    /// leaves, and the view that comes with the lock then shows it.
    async fn unmap_journal_of(&self, pace: &mut Pace<'_>, slot: Slot) -> Result<bool> {
        let Some(_guard) = self.lock_unless(Busy::Skip, Lock::Ledger(slot)).await? else { return Ok(false) };
        if self.is_owned(slot) {
            return Ok(true);
        }
        let mut head =
            self.read_block(self.superblock.ledger_page(slot, 0), BlockKind::Ledger, slot.into()).await?;
        // The last sector is the copy of the head, which a new owner writes without any lock.
        let area = self.superblock.journal_area(slot);
        pace.unmap(area.start, area.end - area.start - SECTOR_BYTES as u64).await?;
        failpoint("fs.unmap.before_commit").await;
        let room = self.journal.room().await?;
        head.set_unmapped_journal();
        self.journal.append(room, vec![Change::Write(head)]);
        self.journal.release(slot.into()).await?;
        Ok(true)
    }
}

/// How far the unmapping of a group has come.
#[derive(Default)]
struct Sweep {
    bitmap: usize,
    bit: u64,
    /// What the bitmap's mark was when the sweep was at its first bit.
    mark: u8,
}
