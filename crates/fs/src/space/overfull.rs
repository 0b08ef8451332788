//! A ledger that lists more orphans than any node would. Only a repair leaves one, and only the sweep can empty it.
//!
//! So the sweep does not wait for room there, and is not turned back. It still needs cells for the extents that it frees. If
//! the ledger has none to spare, a few orphans are listed only in memory until it has. A crash meanwhile leaves their space
//! to the next repair.

use std::time::Duration;

use allmend_format::ledger::Entry;

use super::Allocator;
use crate::Result;

/// More than one transaction of a sweep can fill.
const SWEEP_CELLS: usize = 256;

impl Allocator {
    /// Takes orphans off the ledger until a sweep can work beside the rest.
    pub(super) async fn clear_cells_for_sweep(&self) -> Result<()> {
        let files = {
            let ledger = self.ledger.borrow();
            let orphan = |entry| if let Entry::Orphan(file) = entry { Some(file) } else { None };
            let excess = (ledger.orphans() + SWEEP_CELLS).saturating_sub(ledger.capacity());
            Vec::from_iter(ledger.entries().filter_map(orphan).take(excess))
        };
        for file in files {
            self.change_listing(|ledger| ledger.unlist(file)).await?;
            self.orphans.crowded_out.borrow_mut().push(file);
        }
        Ok(())
    }

    /// Lists them again, as far as there is room.
    pub(super) async fn list_crowded_out(&self) -> Result<()> {
        let next = || self.orphans.crowded_out.borrow_mut().pop();
        while !self.ledger.borrow().is_overfull()
            && let Some(file) = next()
        {
            self.room_to_free().await?;
            self.change_listing(|ledger| ledger.list(file)).await?;
            self.orphans.schedule(file, Duration::ZERO);
        }
        Ok(())
    }
}
