//! Group commit.
//!
//! Changes gather in a batch, which is sealed only when it can be sent. So the busier the disk, the more
//! share a write, and a block that changed many times is logged once. A commit is one checksummed write to
//! sectors of its own: tearing it cannot harm an earlier one. Commits may land in any order, but count as
//! durable only in order, because a replay stops at the first gap.

use std::rc::Rc;

use allmend_env::{Instant, failpoint};
use allmend_format::record::{
    BLOCK_RECORD_BYTES_MAX, COMMIT_BYTES_MAX, COMMIT_OVERHEAD_BYTES, CommitBuilder, FORGET_BYTES,
    RELEASE_BYTES,
};
use allmend_format::{BlockAddr, Owner};
use bytes::Bytes;
use futures::StreamExt;
use futures::stream::FuturesOrdered;

use crate::state::{Shared, State, alarm};
use crate::{Lsn, MAX_TRANSACTION_BLOCKS, MAX_TRANSACTION_FORGETS, Result, Ticket};

const TRANSACTION_BYTES_MAX: usize =
    MAX_TRANSACTION_BLOCKS * BLOCK_RECORD_BYTES_MAX + MAX_TRANSACTION_FORGETS * FORGET_BYTES;

/// What the open commit will hold.
#[derive(Default)]
pub(crate) struct Batch {
    pub forgets: Vec<BlockAddr>,
    pub blocks: Vec<BlockAddr>,
    /// Each owner that is released, with the bound before which its chains are void.
    pub releases: Vec<(Owner, u64)>,
    /// When it is to be sent. `None` while it is empty.
    due: Option<Instant>,
}

impl Batch {
    pub fn is_empty(&self) -> bool {
        self.due.is_none()
    }

    /// The most that the commit could take as it is. Its true size is not known until it is sealed.
    pub fn bytes_max(&self) -> usize {
        COMMIT_OVERHEAD_BYTES
            + self.forgets.len() * FORGET_BYTES
            + self.blocks.len() * BLOCK_RECORD_BYTES_MAX
            + self.releases.len() * RELEASE_BYTES
    }

    /// The same after one more transaction.
    pub fn bytes_after_next_max(&self) -> usize {
        self.bytes_max() + TRANSACTION_BYTES_MAX
    }

    pub fn is_full(&self) -> bool {
        self.bytes_after_next_max() > COMMIT_BYTES_MAX
    }
}

/// A commit that is ready to be written.
struct Sealed {
    position: u64,
    bytes: Bytes,
    last_lsn: Lsn,
}

impl Shared {
    /// Sets the batch's deadline, and wakes the background tasks if they now have work. It must be called
    /// after every addition to the batch.
    pub(crate) fn batch_grew(&self, state: &mut State) {
        if state.batch.is_empty() {
            let now = allmend_env::now();
            state.batch.due = Some(now + self.config.commit_after);
            self.commit_wanted.notify_one();
            if state.unchecked_since.is_none() {
                state.unchecked_since = Some(now);
                self.checkpoint_wanted.notify_one();
            }
        }
        if self.lacks_reserve(state) {
            self.reserve_wanted.notify_one();
        }
        if state.batch.is_full() {
            self.hurry(state);
        }
        if self.needs_checkpoint(state) {
            self.checkpoint_wanted.notify_one();
        }
    }

    /// Has the batch sent without waiting for its deadline.
    pub(crate) fn hurry(&self, state: &mut State) {
        if let Some(due) = &mut state.batch.due {
            *due = Instant::ZERO;
            self.commit_wanted.notify_one();
        }
    }

    /// Waits until the commits at positions below `before` are durable, and hurries them.
    pub(crate) async fn commit(&self, before: u64) -> Result<()> {
        if before > self.state.borrow().open {
            self.hurry(&mut self.state.borrow_mut());
        }
        self.until(&self.committed, |state| state.durable >= before).await
    }

    /// Makes every record so far durable.
    pub(crate) async fn commit_all(&self) -> Result<()> {
        let end = self.state.borrow().end();
        self.commit(end).await
    }

    /// The task that commits. It ends only when the journal fails or is dropped.
    pub(crate) async fn run_commits(self: Rc<Self>) -> Result<()> {
        let mut in_flight = FuturesOrdered::new();
        loop {
            self.check()?;
            let due =
                self.state.borrow().batch.due.filter(|_| in_flight.len() < self.config.commits_in_flight);
            if due.is_some_and(|due| due <= allmend_env::now()) {
                in_flight.push_back(self.write(self.seal()));
                continue;
            }
            tokio::select! {
                biased;
                Some(written) = in_flight.next() => self.acknowledge(written?),
                () = self.commit_wanted.notified() => {}
                () = alarm(due) => {}
            }
        }
    }

    /// Turns the batch into a commit, and opens the next.
    fn seal(&self) -> Sealed {
        let state = &mut *self.state.borrow_mut();
        let (position, mut commit) = (state.open, CommitBuilder::new(self.stamp));
        // Forgets come first: a block that is still dirty was created after it was last forgotten.
        state.batch.forgets.drain(..).for_each(|addr| commit.forget(addr));
        state.batch.blocks.drain(..).for_each(|addr| state.dirty.log(addr, &mut commit, position));
        state.batch.releases.drain(..).for_each(|(owner, before)| commit.release(owner, before));
        state.batch.due = None;
        state.sealed_lsn = state.last_lsn;
        let bytes = Bytes::from(commit.finish(self.ring.seal_key, position, state.durable));
        state.open += bytes.len() as u64;
        assert!(state.open - state.tail <= self.ring.capacity_bytes(), "a commit would overwrite the tail");
        if self.needs_checkpoint(state) {
            self.checkpoint_wanted.notify_one();
        }
        self.made_room.notify_waiters();
        Sealed { position, bytes, last_lsn: state.last_lsn }
    }

    async fn write(&self, commit: Sealed) -> Result<Sealed> {
        failpoint("journal.commit.before_write").await;
        self.insist(commit.bytes.len(), || self.ring.write(commit.position, commit.bytes.clone())).await?;
        failpoint("journal.commit.after_write").await;
        Ok(commit)
    }

    fn acknowledge(&self, commit: Sealed) {
        let state = &mut *self.state.borrow_mut();
        assert_eq!(commit.position, state.durable, "commits are acknowledged in order");
        self.ring.note_confirmed(commit.position, &commit.bytes);
        self.observer.borrow().iter().for_each(|tell| tell(Ticket::new(self.stamp, commit.position)));
        state.durable += commit.bytes.len() as u64;
        state.durable_lsn = commit.last_lsn;
        state.stats.commits += 1;
        state.stats.committed_bytes += commit.bytes.len() as u64;
        self.committed.notify_waiters();
        self.made_room.notify_waiters();
    }
}
