//! Going on when a thin disk is full.
//!
//! A commit and a write to a home cannot be refused, and either may need storage that the disk has not mapped yet. So the
//! journal keeps a *reserve*: a mapped stretch of its ring, just behind the tail, where no replay looks. Commits leave it
//! mapped as they pass, so it has to be written only at the start, after it was used, and when dirty blocks outgrow it.
//!
//! **Nothing is accepted before the reserve covers it.** A transaction waits for that, and so does file data that the layer
//! above wants to buffer, which holds a [`Promise`] until it is on the disk.
//!
//! When such a write finds the disk full, a piece of the reserve is unmapped and the write is sent again. From then on
//! the disk counts as full, and the layer above takes no new work that needs space, until there has been room for the
//! whole reserve and as much again. Meanwhile only a checkpoint refills the reserve, with the commits that it passes, so
//! transactions wait for one before the reserve is spent. A write for which no reserve is left waits, and has the other
//! nodes asked for theirs.

use std::rc::Rc;
use std::time::Duration;

use allmend_device::Error as DiskError;
use allmend_env::{self as env, Instant};
use allmend_format::BLOCK_BYTES;

use crate::state::{Phase, Shared, State};
use crate::{Error, Result};

/// The least reserve is a 32nd of the ring, within these bounds. It grows by steps with what is owed.
const BYTES_MIN: u64 = 192 << 10;
const BYTES_MAX: u64 = 8 << 20;
const STEP_BYTES_MAX: u64 = 1 << 20;

/// The largest is half of the ring, or this. Promises may take half of it.
const LARGEST_BYTES: u64 = 128 << 20;

/// What the reserve must have beyond what is owed: for the next transaction, and for deletions on a full disk.
const MARGIN_BYTES: u64 = BYTES_MIN / 2;

/// How long promised data waits for room that others have taken. It holds its file's lock, which a deletion may need.
const PROMISE_PATIENCE: Duration = Duration::from_secs(3);

/// The least that is unmapped for a write, and the most that is mapped by one command.
const PIECE_BYTES_MIN: u64 = 32 << 10;
const PIECE_BYTES_MAX: u64 = 256 << 10;

/// For this long after the disk was found full, its room is left to the writes that wait.
const RESPITE: Duration = Duration::from_millis(500);

/// The pause before a write is sent again, if no room could be made for it. Each doubles the last.
const RETRY_MIN: Duration = Duration::from_millis(10);
const RETRY_MAX: Duration = Duration::from_millis(320);

/// What the journal knows of its reserve, and of the disk's room.
#[derive(Default)]
pub(crate) struct Reserve {
    /// From here to the tail the ring is mapped. It is a position of the next lap. `None` if the disk is not thin.
    pub from: Option<u64>,
    /// When the disk was last found full, unless there has been room since.
    pub full_at: Option<Instant>,
    /// Set while the task that keeps the reserve has a command under way.
    pub is_tending: bool,
    /// Whether room has ever been sought in it.
    was_used: bool,
}

/// A part of the reserve that stands for file data which has been accepted and not written. Dropping it ends that.
pub struct Promise {
    shared: Rc<Shared>,
    bytes: u64,
}

impl Promise {
    /// Takes off the part that stands for so many `bytes`, or all if that is less.
    #[must_use]
    pub fn split_off(&mut self, bytes: u64) -> Self {
        let bytes = bytes.min(self.bytes);
        self.bytes -= bytes;
        Self { shared: self.shared.clone(), bytes }
    }

    /// Makes one of two.
    #[must_use]
    pub fn join(mut self, mut other: Self) -> Self {
        self.bytes += std::mem::take(&mut other.bytes);
        self
    }

    /// Repeats `write`, of so many `bytes` of the data, while it finds the disk full and room can be made. What the journal
    /// itself needs of the reserve is left alone.
    pub async fn keep<F>(&self, bytes: usize, write: impl Fn() -> F) -> Result<(), DiskError>
    where
        F: Future<Output = Result<(), DiskError>>,
    {
        let (shared, mut waited) = (&self.shared, Duration::ZERO);
        loop {
            match write().await {
                Err(DiskError::NoSpace) if waited < PROMISE_PATIENCE => shared.note_disk_full(),
                written => return written,
            }
            let keep_bytes = shared.owed_by_journal(&shared.state.borrow()) + MARGIN_BYTES / 2;
            match Box::pin(shared.use_reserve(bytes as u64, keep_bytes)).await {
                Ok(true) => env::reached("buffered data took room from the reserve"),
                Ok(false) => {
                    shared.starved.notify_one();
                    let pause = waited.clamp(RETRY_MIN, RETRY_MAX);
                    env::sleep(pause).await;
                    waited += pause;
                }
                Err(Error::Disk(error)) => return Err(error),
                Err(_) => return Err(DiskError::NoSpace),
            }
        }
    }
}

impl Drop for Promise {
    fn drop(&mut self) {
        if self.bytes > 0 {
            self.shared.promised_bytes.update(|sum| sum - self.bytes);
            self.shared.made_room.notify_waiters();
        }
    }
}

/// The answer to a request for a [`Promise`].
pub enum Cover {
    /// The reserve covers the data.
    Promised(Promise),
    /// The disk is not thin.
    Needless,
    /// It is more than the reserve can cover. The data must be on the disk before it is accepted.
    TooMuch,
    /// The disk is full.
    Refused,
}

impl Shared {
    /// Waits until the reserve covers `bytes` more.
    pub(crate) async fn promise(self: &Rc<Self>, bytes: u64) -> Result<Cover> {
        if self.state.borrow().reserve.from.is_none() {
            return Ok(Cover::Needless);
        }
        if self.promised_bytes.get() + bytes > self.largest_reserve_bytes() / 2 {
            return Ok(Cover::TooMuch);
        }
        self.promised_bytes.update(|sum| sum + bytes);
        let promise = Promise { shared: self.clone(), bytes };
        let settled = |state: &mut State| {
            state.reserve.full_at.is_some() || self.seek_cover(state) || state.phase != Phase::Open
        };
        self.until(&self.made_room, settled).await?;
        let is_full = self.state.borrow().reserve.full_at.is_some();
        Ok(if is_full { Cover::Refused } else { Cover::Promised(promise) })
    }

    /// Whether the reserve covers all that is owed, or as much as it can on a full disk. If not, this sets off what will
    /// bring that about, and `made_room` is signalled at each step.
    pub(crate) fn seek_cover(&self, state: &mut State) -> bool {
        if state.reserve.from.is_none() {
            return true;
        }
        let is_full = state.reserve.full_at.is_some();
        if !is_full && self.lacks_reserve(state) {
            self.reserve_wanted.notify_one();
        }
        if self.outgrows_reserve(state) {
            self.hurry(state);
            self.checkpoint_wanted.notify_one();
            return false;
        }
        let bytes = self.needed_reserve_bytes(state).min(self.largest_reserve_bytes());
        is_full || self.next_piece(state, bytes).is_none()
    }

    /// Whether it takes a checkpoint for the reserve to cover what is owed. Not if those are put off on purpose.
    pub(crate) fn outgrows_reserve(&self, state: &State) -> bool {
        let Some(from) = state.reserve.from else { return false };
        let free = self.free_part(state);
        // A full disk maps no more, so the reserve reaches only as far as it does now.
        let is_full = state.reserve.full_at.is_some();
        let start = if is_full { free.start.max(from) } else { free.start };
        let reach_bytes = free.end.saturating_sub(start).min(self.largest_reserve_bytes());
        self.config.checkpoint_at_percent < 100
            && state.end() > state.tail
            && (self.needed_reserve_bytes(state) > reach_bytes || (is_full && self.ties_up_too_much(state)))
    }

    /// Whether the commits since the last checkpoint have taken over half of this node's share of a full disk. Its own
    /// reserve does not tell, since a write takes room that any node has just made. Were all the room in such commits, no
    /// node could end its last one, and so none could checkpoint.
    fn ties_up_too_much(&self, state: &State) -> bool {
        state.durable - state.tail + self.owed_by_journal(state) > self.least_reserve_bytes() / 2
    }

    /// The storage that the journal may yet need: a home for every dirty block, and the commits that have not landed.
    fn owed_by_journal(&self, state: &State) -> u64 {
        ((state.dirty.len() + state.batch.blocks.len()) * BLOCK_BYTES) as u64 + state.open - state.durable
    }

    fn owed_bytes(&self, state: &State) -> u64 {
        self.owed_by_journal(state) + self.promised_bytes.get()
    }

    fn needed_reserve_bytes(&self, state: &State) -> u64 {
        self.owed_bytes(state) + MARGIN_BYTES
    }

    fn least_reserve_bytes(&self) -> u64 {
        (self.ring.capacity_bytes() / 32).clamp(BYTES_MIN, BYTES_MAX)
    }

    pub(crate) fn largest_reserve_bytes(&self) -> u64 {
        (self.ring.capacity_bytes() / 2).min(LARGEST_BYTES)
    }

    /// How large the reserve should be. It keeps ahead of need, so that few calls wait for it.
    pub(crate) fn wanted_reserve_bytes(&self, state: &State) -> u64 {
        let least = self.least_reserve_bytes();
        let wanted = (self.owed_bytes(state) + least / 2).next_multiple_of(least.min(STEP_BYTES_MAX));
        state.reserve.from.map_or(0, |_| wanted.max(least).min(self.largest_reserve_bytes()))
    }

    /// The part of the ring that no commit can reach before it has asked for room again.
    fn free_part(&self, state: &State) -> std::ops::Range<u64> {
        state.open + state.batch.bytes_after_next_max() as u64..state.tail + self.ring.capacity_bytes()
    }

    /// Where the next piece would begin and end, to make the reserve `bytes` large.
    fn next_piece(&self, state: &State, bytes: u64) -> Option<(u64, u64)> {
        let (free, end) = (self.free_part(state), state.reserve.from?);
        let start = free.end.saturating_sub(bytes).max(end.saturating_sub(PIECE_BYTES_MAX)).max(free.start);
        let start = self.ring.sector_at_or_after(start);
        (start < end).then_some((start, end))
    }

    pub(crate) fn lacks_reserve(&self, state: &State) -> bool {
        self.next_piece(state, self.wanted_reserve_bytes(state)).is_some()
    }

    pub(crate) fn note_disk_full(&self) {
        if self.state.borrow_mut().reserve.full_at.replace(env::now()).is_none() {
            env::reached("a thin disk was full");
            tracing::error!(
                "the storage behind the thin disk is full; new files and data are refused until some are deleted, or it \
                 is enlarged"
            );
            self.reserve_wanted.notify_one();
            self.found_full.notify_waiters();
            self.made_room.notify_waiters();
        }
    }

    /// Repeats `write`, of so many `bytes`, until it does not find the disk full.
    pub(crate) async fn insist<F>(&self, bytes: usize, write: impl Fn() -> F) -> Result<()>
    where
        F: Future<Output = Result<()>>,
    {
        let mut pause = RETRY_MIN;
        loop {
            match write().await {
                Err(Error::Disk(DiskError::NoSpace)) => self.note_disk_full(),
                written => return written,
            }
            if Box::pin(self.use_reserve(bytes as u64, 0)).await? {
                continue;
            }
            self.starved.notify_one();
            if pause == RETRY_MAX / 2
                && self.warned_at.replace(Some(env::now())).is_none_or(|at| at.elapsed() > RESPITE)
            {
                tracing::error!(
                    "the thin disk has no room for this node's journal, which waits; enlarge its storage"
                );
            }
            env::sleep(pause).await;
            pause = RETRY_MAX.min(2 * pause);
            self.check()?;
        }
    }

    /// Unmaps `bytes` of the reserve or a little more, but leaves `keep_bytes`. False if it is used up, and nobody else
    /// has made room meanwhile.
    async fn use_reserve(&self, bytes: u64, keep_bytes: u64) -> Result<bool> {
        if self.state.borrow().spent.busy_from.is_some() {
            return self.until(&self.made_room, |state| state.spent.busy_from.is_none()).await.map(|()| true);
        }
        let Some(from) = self.state.borrow().reserve.from else { return Ok(false) };
        let free = self.free_part(&self.state.borrow());
        let end = from.max(free.start) + PIECE_BYTES_MIN.max(bytes + 2 * BLOCK_BYTES as u64);
        self.unmap_up_to(end.min(free.end.saturating_sub(keep_bytes))).await
    }

    /// What [`Shared::share_reserve`] gives at a time.
    fn share_bytes(&self) -> u64 {
        self.least_reserve_bytes() / 8
    }

    pub(crate) fn has_reserve_to_spare(&self, state: &State) -> bool {
        self.next_piece(state, self.needed_reserve_bytes(state) + self.share_bytes()).is_none()
    }

    /// Gives another node, or a replay, a part of the reserve that this one does not owe.
    pub(crate) async fn share_reserve(&self) -> Result<()> {
        self.note_disk_full();
        let share = async {
            let owed_bytes = self.owed_bytes(&self.state.borrow());
            self.use_reserve(self.share_bytes(), owed_bytes).await
        };
        self.tend(share).await
    }

    /// Unmaps the free part of the ring as far as `end`. False if nothing there is mapped.
    async fn unmap_up_to(&self, end: u64) -> Result<bool> {
        let (start, end) = {
            let state = &mut *self.state.borrow_mut();
            let mut free = self.free_part(state);
            // The reserve of the slot's last journal may lie anywhere, even if the ledger said that nothing was mapped. So
            // the first command also takes what the next transaction could reach. That has to wait for it.
            if !std::mem::replace(&mut state.reserve.was_used, true) {
                state.spent.mapped_from = 0;
            }
            if state.spent.mapped_from == 0 {
                free.start = state.open + state.batch.bytes_max() as u64;
            }
            // A disk frees no part of a page.
            let (start, end) =
                (free.start.max(state.spent.mapped_from), free.end.min(self.ring.page_at_or_after(end)));
            let start = self.ring.sector_at_or_after(start);
            if start >= end {
                return Ok(false);
            }
            // The last command may have had to end within one, which would otherwise stay mapped for a whole lap.
            let start = self.ring.page_at_or_before(start).max(self.ring.sector_at_or_after(free.start));
            state.spent.busy_from = Some(start);
            (start, end)
        };
        env::reached("a journal gave up some of its reserve");
        let outcome = self.ring.unmap_all(start..end).await;
        self.note_unmapped(end);
        outcome.map(|()| true)
    }

    /// Runs `command`, which closing the journal waits for, unless that has begun.
    async fn tend<T>(&self, command: impl Future<Output = Result<T>>) -> Result<()> {
        let is_free = |state: &mut State| !state.reserve.is_tending && state.spent.busy_from.is_none();
        self.until(&self.made_room, is_free).await?;
        if self.state.borrow().phase != Phase::Open {
            return Err(Error::Closed);
        }
        self.state.borrow_mut().reserve.is_tending = true;
        let outcome = command.await;
        self.state.borrow_mut().reserve.is_tending = false;
        self.made_room.notify_waiters();
        outcome.map(drop)
    }

    /// Maps the next piece towards a reserve of `bytes`.
    async fn map_piece(&self, bytes: u64) -> Result<()> {
        let Some((start, end)) = self.next_piece(&self.state.borrow(), bytes) else { return Ok(()) };
        self.state.borrow_mut().spent.busy_from = Some(start);
        let outcome = self.ring.map(start..end).await;
        if outcome == Err(Error::Disk(DiskError::NoSpace)) {
            // The disk may have cached it, and could then flush nothing.
            _ = self.ring.unmap_all(start..end).await;
        }
        let state = &mut *self.state.borrow_mut();
        (state.spent.busy_from, state.spent.mapped_from) = (None, state.spent.mapped_from.min(start));
        outcome.inspect(|()| state.reserve.from = Some(start))
    }

    /// Brings the reserve to what it should be, and `extra_bytes` more. False if the disk is found full meanwhile.
    async fn map_reserve(&self, extra_bytes: u64) -> Result<bool> {
        let full_at = self.state.borrow().reserve.full_at;
        loop {
            let bytes = self.wanted_reserve_bytes(&self.state.borrow()) + extra_bytes;
            if self.state.borrow().reserve.full_at != full_at {
                return Ok(false);
            }
            if self.next_piece(&self.state.borrow(), bytes).is_none() {
                return Ok(true);
            }
            match self.tend(self.map_piece(bytes)).await {
                Err(Error::Disk(DiskError::NoSpace)) => return Ok(false),
                mapped => mapped?,
            }
        }
    }

    /// Lets the disk have whatever is mapped beyond the reserve.
    async fn trim_reserve(&self) -> Result<()> {
        let trim = async {
            let keep_bytes = self.wanted_reserve_bytes(&self.state.borrow()) + BLOCK_BYTES as u64;
            let end = self.free_part(&self.state.borrow()).end - keep_bytes;
            self.unmap_up_to(end).await
        };
        self.tend(trim).await
    }

    /// The task that keeps the reserve, and finds out when a full disk has room again.
    pub(crate) async fn run_reserve(self: Rc<Self>) -> Result<()> {
        loop {
            let full_at = self.state.borrow().reserve.full_at;
            match full_at {
                None if !self.map_reserve(0).await? => self.note_disk_full(),
                None => self.reserve_wanted.notified().await,
                Some(at) if at.elapsed() < RESPITE => env::sleep_until(at + RESPITE).await,
                Some(_) => self.probe().await?,
            }
            self.check()?;
        }
    }

    /// Ends the time of refusals, if the disk has room for a second reserve.
    async fn probe(&self) -> Result<()> {
        self.trim_reserve().await?;
        let has_room = self.map_reserve(self.least_reserve_bytes()).await?;
        self.trim_reserve().await?;
        let full_at = &mut self.state.borrow_mut().reserve.full_at;
        if has_room && full_at.is_some_and(|at| at.elapsed() >= RESPITE) {
            tracing::info!("the thin disk has room again");
            *full_at = None;
        } else {
            *full_at = Some(env::now());
        }
        Ok(())
    }
}
