//! The blocks that moved overwrites have left on a thin disk (see `data/out_of_place.rs`).
//!
//! They keep their storage until they are unmapped, and nobody knows how much is left. So **once a node has left
//! [`BLOCKS_MAX`], its moves go to those very blocks.** They stay apart from the available ones for a [`PERIOD`], or until space is
//! wanted.

use std::cell::{Cell, RefCell};
use std::time::Duration;

use allmend_env::{self as env, Instant};
use allmend_format::Extent;

use super::extent_set::ExtentSet;
use super::{Allocator, Claim, Pool};
use crate::Result;

/// 8 MiB. Overwrites that are under way side by side can take more.
const BLOCKS_MAX: u64 = 2048;
const PERIOD: Duration = Duration::from_secs(60);

#[derive(Default)]
pub(super) struct Vacated {
    /// Those that may be written.
    pub ready: RefCell<ExtentSet>,
    /// How many are still in quarantine.
    pub waiting_blocks: Cell<u64>,
    /// When the ready ones become available.
    pub due: Cell<Option<Instant>>,
}

impl Vacated {
    pub fn end_quarantine(&self, extent: Extent) {
        self.waiting_blocks.update(|blocks| blocks - extent.blocks);
        self.ready.borrow_mut().insert(extent, |_| {});
        self.due.update(|due| due.or(Some(env::now() + PERIOD)));
    }
}

impl Pool {
    pub(super) fn release_vacated(&self) {
        self.vacated.due.take();
        self.vacated.ready.take().by_length().for_each(|extent| self.add(extent));
        self.fill_margin();
    }
}

impl Allocator {
    /// Vacated places for up to so many `blocks`, unless those may have new storage. It can take a checkpoint.
    pub(crate) async fn reuse_vacated(&self, mut blocks: u64) -> Result<Vec<Claim>> {
        let (pool, mut claims) = (&self.pool, Vec::new());
        let Vacated { ready, waiting_blocks, .. } = &pool.vacated;
        if ready.borrow().blocks() + waiting_blocks.get() + blocks <= BLOCKS_MAX {
            return Ok(claims);
        }
        env::reached("an overwrite moved to blocks that another had left");
        loop {
            while let Some(claim) = pool.claim_vacated(blocks) {
                blocks -= claim.extent().blocks;
                claims.push(claim);
            }
            match pool.data_in_quarantine() {
                Some((_, last)) if blocks > 0 && waiting_blocks.get() > 0 => {
                    self.journal.checkpoint(last).await?
                }
                _ => return Ok(claims),
            }
            pool.end_data_quarantine(|lsn| self.journal.is_checkpointed(lsn));
        }
    }
}
