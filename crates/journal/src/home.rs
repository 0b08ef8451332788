//! Writing blocks to their homes, for checkpoints and releases alike.
//!
//! Whoever finds a chain waiting takes it, and whoever else needs it waits for that write. The write runs in a
//! task of its own, so that it is seen through even if its caller is cancelled.

use std::rc::Rc;

use allmend_env::failpoint;
use allmend_format::{BLOCK_BYTES, Block, BlockAddr};
use futures::future::join_all;

use crate::Result;
use crate::dirty::Taken;
use crate::ring::Ring;
use crate::state::Shared;

/// How many blocks one caller has on their way at once. This bounds how long a checkpoint can make a
/// release wait, and how long it can keep the disk from other work.
const BLOCKS_AT_ONCE: usize = 128;

/// Splits blocks that are sorted by address into runs that one write can carry.
pub(crate) fn runs(blocks: &[Block]) -> impl Iterator<Item = &[Block]> {
    blocks.chunk_by(|left, right| left.addr() + 1 == right.addr()).flat_map(|run| run.chunks(BLOCKS_AT_ONCE))
}

/// Nothing but the journal knows an inode's version, so the blocks are read back before that lets go of them.
pub(crate) async fn write_run(ring: &Ring, run: &[Block]) -> Result<()> {
    let mut bytes = Vec::with_capacity(run.len() * BLOCK_BYTES);
    run.iter().for_each(|block| block.seal_into(ring.seal_key, &mut bytes));
    Ok(ring.disk.write_and_verify(run[0].addr().offset(), bytes.into()).await?)
}

impl Shared {
    /// Waits until those chains of `addrs` that began below `before` are home, and writes the ones that
    /// nobody else is writing. The commits below `before` must be durable.
    pub(crate) async fn send_home(self: &Rc<Self>, addrs: &[BlockAddr], before: u64) -> Result<()> {
        for addrs in addrs.chunks(BLOCKS_AT_ONCE) {
            self.until(&self.went_home, |state| {
                let mut taken = Taken::default();
                addrs.iter().for_each(|addr| state.dirty.take(*addr, before, state.open, &mut taken));
                if !taken.blocks.is_empty() {
                    self.spawn(self.clone().write_taken(taken));
                }
                addrs.iter().all(|addr| state.dirty.is_home(*addr, before))
            })
            .await?;
        }
        Ok(())
    }

    /// Writes chains home, once their records are durable.
    async fn write_taken(self: Rc<Self>, Taken { mut blocks, logged_before }: Taken) -> Result<()> {
        self.commit(logged_before).await?;
        failpoint("journal.home.before_write").await;
        let addrs: Vec<_> = blocks.iter().map(Block::addr).collect();
        blocks.retain(|block| !self.state.borrow().dirty.was_forgotten_since_taken(block.addr()));
        let write = |run| self.insist(<[Block]>::len(run) * BLOCK_BYTES, || write_run(&self.ring, run));
        let writes = join_all(runs(&blocks).map(write)).await;
        failpoint("journal.home.after_write").await;

        let state = &mut *self.state.borrow_mut();
        state.stats.home_writes += writes.len() as u64;
        state.stats.home_blocks += blocks.len() as u64;
        writes.into_iter().collect::<Result<()>>()?;
        addrs.into_iter().for_each(|addr| state.dirty.finish_write(addr));
        self.went_home.notify_waiters();
        self.made_room.notify_waiters();
        Ok(())
    }

    /// Runs `work` in the background. If it fails, the journal does.
    pub(crate) fn spawn(self: &Rc<Self>, work: impl Future<Output = Result<()>> + 'static) {
        let shared = self.clone();
        allmend_env::spawn(async move { work.await.unwrap_or_else(|error| shared.fail(error)) });
    }
}
