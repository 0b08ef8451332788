//! Keeping long stretches of free space for large files.
//!
//! Nothing ever moves a block, so a stretch that is cut up stays so until its neighbours are free at the same
//! time. A pool therefore counts two stocks apart. *Runs* are for large files: they are looked for all over the
//! volume, and traded whole. *Crumbs*, which is all that is shorter, stay for inodes, small files and the ends
//! of large ones, which take whatever fits best.
//!
//! All this is a preference. Whoever needs a block gets any that there is.

use std::cell::Cell;
use std::time::Duration;

use allmend_env::{self as env, Instant};
use allmend_format::BLOCK_BYTES;

use super::Allocator;
use super::pool::Pool;
use crate::Result;

/// The length of run that is looked for first, unless the pool is too small for two. It is one write-back.
const LONG_BLOCKS: u64 = 1024;

/// The shortest run is this part of a long one.
const SHORT_SHARE: u64 = 8;

/// A file of this size should get no crumbs.
const LARGE_FILE_BYTES: u64 = 256 * BLOCK_BYTES as u64;

/// How many groups are tried for each length.
const GROUP_TRIES_MAX: usize = 16;

/// How long the groups are left alone after a search that failed. Each further failure doubles it.
const REST_MIN: Duration = Duration::from_millis(50);
const REST_MAX: Duration = Duration::from_secs(5);

/// A refill takes five commands in a row. So while refills come within this time of each other, each is twice the last.
const HURRIED: Duration = Duration::from_millis(250);
/// They grow up to 128 MiB, or to this part of the volume, and are as usual again after this long without one.
const REFILL_BLOCKS_MAX: u64 = 32 << 10;
const REFILL_SHARE: u64 = 1024;
pub(super) const CALM: Duration = Duration::from_secs(1);

/// What counts as a run on this volume, and how the search for them has gone.
pub(super) struct Runs {
    long_blocks: u64,
    pub short_blocks: u64,
    /// How long the groups will be left alone if the next search fails.
    rest: Cell<Duration>,
    resting_until: Cell<Instant>,
    /// When the last refill began, and how many blocks it was for.
    refill: Cell<(Instant, u64)>,
}

impl Runs {
    pub fn new(pool_blocks: u64) -> Self {
        let long_blocks = LONG_BLOCKS.min(pool_blocks / 2);
        Self {
            long_blocks,
            short_blocks: long_blocks / SHORT_SHARE,
            rest: REST_MIN.into(),
            resting_until: Instant::ZERO.into(),
            refill: Cell::default(),
        }
    }
}

impl Pool {
    /// How many blocks to keep in runs just now.
    pub(super) fn target_in_runs(&self) -> u64 {
        let (began, blocks) = self.runs.refill.get();
        if blocks > self.target_blocks && began.elapsed() < CALM { blocks } else { self.target_blocks }
    }
}

impl Allocator {
    /// Sees to it that a file which is growing to `bytes` finds a run in the pool, if it is large and there is
    /// one to be had. The caller holds no lock. It waits only if it has outrun the pool's tending.
    pub(crate) async fn stock_runs_for(&self, bytes: u64) -> Result<()> {
        if bytes >= LARGE_FILE_BYTES && self.lacks_runs(self.pool.runs.long_blocks) {
            Box::pin(self.fetch_runs()).await?;
        }
        Ok(())
    }

    /// Refills the pool with runs if it is low on them.
    pub(super) async fn fetch_runs(&self) -> Result<()> {
        let (pool, runs) = (&self.pool, &self.pool.runs);
        let _gathering = pool.gathering.lock().await;
        let last = pool.target_in_runs();
        if !self.lacks_runs(last / 2) {
            return Ok(());
        }
        let most =
            REFILL_BLOCKS_MAX.min(self.superblock.space_blocks() / REFILL_SHARE).max(pool.target_blocks);
        let blocks = if runs.refill.get().0.elapsed() < HURRIED { most.min(2 * last) } else { last };
        runs.refill.set((env::now(), blocks));
        let goal = pool.spare_in_runs() + blocks;
        let wanted = || if pool.is_frugal() { 0 } else { goal.saturating_sub(pool.spare_in_runs()) };
        self.borrow(runs.long_blocks, GROUP_TRIES_MAX, wanted).await?;
        if self.lacks_runs(pool.target_blocks / 2) {
            self.borrow(runs.short_blocks, GROUP_TRIES_MAX, wanted).await?;
        }
        if self.lacks_runs(runs.long_blocks) {
            env::reached("the groups had no runs");
            runs.resting_until.set(env::now() + runs.rest.replace(REST_MAX.min(2 * runs.rest.get())));
        } else {
            runs.rest.set(REST_MIN);
        }
        Ok(())
    }

    /// Whether the pool has less than `blocks` in runs, and may look for more.
    pub(super) fn lacks_runs(&self, blocks: u64) -> bool {
        let pool = &self.pool;
        pool.spare_in_runs() < blocks && !pool.is_frugal() && env::now() >= pool.runs.resting_until.get()
    }
}
