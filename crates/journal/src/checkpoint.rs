//! Checkpoints, which free the ring and the memory of dirty blocks.
//!
//! A checkpoint takes no lock and stops no commit, and what it has to write is fixed when it begins. So it
//! always ends, and so does every wait for room.

use std::rc::Rc;

use allmend_env::failpoint;
use allmend_format::BLOCK_BYTES;
use allmend_format::record::Head;

use crate::state::{Phase, Shared, State, alarm};
use crate::{Lsn, Result};

impl Shared {
    /// Whether the ring could still take the open commit if a transaction of the largest size were added to
    /// it.
    fn ring_has_room(&self, state: &State) -> bool {
        state.open - state.tail + state.batch.bytes_after_next_max() as u64 <= self.ring.capacity_bytes()
    }

    /// Whether a transaction, or a release, may be added to the open commit.
    pub(crate) fn may_add(&self, state: &State) -> bool {
        self.ring_has_room(state) && !state.batch.is_full() && !state.would_meet_unmap()
    }

    /// On a thin disk it is no more than the reserve can cover, unless checkpoints are put off on purpose.
    fn dirty_bytes_max(&self, state: &State) -> usize {
        match state.reserve.from.is_some() && self.config.checkpoint_at_percent < 100 {
            true => self.config.dirty_bytes_max.min(self.largest_reserve_bytes() as usize),
            false => self.config.dirty_bytes_max,
        }
    }

    pub(crate) fn memory_has_room(&self, state: &State) -> bool {
        state.dirty.len() * BLOCK_BYTES <= self.dirty_bytes_max(state)
    }

    pub(crate) fn needs_checkpoint(&self, state: &State) -> bool {
        let percent = u64::from(self.config.checkpoint_at_percent.min(100));
        let over = |used: u64, limit: u64| used > limit / 100 * percent;
        !self.ring_has_room(state)
            || state.checkpoint_due_lsn > state.checkpointed_lsn
            || self.outgrows_reserve(state)
            || over(state.open - state.tail, self.ring.capacity_bytes())
            || over((state.dirty.len() * BLOCK_BYTES) as u64, self.dirty_bytes_max(state) as u64)
    }

    /// The task that checkpoints, and the only writer of the head.
    pub(crate) async fn run_checkpoints(self: Rc<Self>) -> Result<()> {
        loop {
            self.check()?;
            let (phase, needed, due) = {
                let state = self.state.borrow();
                let due = state.unchecked_since.map(|since| since + self.config.checkpoint_after);
                (state.phase, self.needs_checkpoint(&state), due)
            };
            if phase == Phase::Closing {
                return self.close().await;
            }
            if needed || due.is_some_and(|due| due <= allmend_env::now()) {
                self.checkpoint().await?;
                continue;
            }
            tokio::select! {
                biased;
                () = self.checkpoint_wanted.notified() => {}
                () = alarm(due) => {}
            }
        }
    }

    /// Sends every dirty block home, and then moves the ring's tail past their records.
    async fn checkpoint(self: &Rc<Self>) -> Result<()> {
        failpoint("journal.checkpoint.begin").await;
        self.state.borrow_mut().unchecked_since = None;
        let (tail, lsn) = self.send_all_home().await?;
        failpoint("journal.checkpoint.before_tail").await;
        self.ring.write_head(Head { stamp: self.stamp, tail: Some(tail), ends: self.ends }).await?;
        failpoint("journal.checkpoint.after_tail").await;
        self.move_tail(tail, lsn);
        Ok(())
    }

    /// The last checkpoint, after which the head says that there is nothing to replay.
    async fn close(self: &Rc<Self>) -> Result<()> {
        let (tail, lsn) = self.send_all_home().await?;
        // Once this node has left, others may reuse whatever it has freed.
        self.until(&self.went_home, |state| !state.dirty.is_writing_forgotten(state.last_lsn)).await?;
        self.until(&self.made_room, |state| !state.reserve.is_tending).await?;
        self.ring.write_head(Head { stamp: self.stamp, tail: None, ends: self.ends }).await?;
        self.state.borrow_mut().phase = Phase::Closed;
        self.move_tail(tail, lsn);
        Ok(())
    }

    /// Sends every dirty block home. Returns the new tail: a position, past every record so far, before
    /// which no replay needs anything. The last transaction before it comes along.
    async fn send_all_home(self: &Rc<Self>) -> Result<(u64, Lsn)> {
        self.commit_all().await?;
        let (tail, lsn, addrs) = {
            let state = self.state.borrow();
            (state.durable, state.durable_lsn, state.dirty.addrs())
        };
        self.send_home(&addrs, tail).await?;
        // A block that was freed meanwhile has not gone home. Until its freeing is durable, a crash would
        // bring it back, and its chain must still be there.
        self.commit_all().await?;
        Ok((tail, lsn))
    }

    fn move_tail(&self, tail: u64, lsn: Lsn) {
        let state = &mut *self.state.borrow_mut();
        (state.tail, state.checkpointed_lsn) = (tail, lsn);
        state.dirty.trim(tail);
        state.stats.checkpoints += 1;
        self.made_room.notify_waiters();
    }
}
