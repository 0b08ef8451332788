//! A bound on the space that can be in use, by which every `NoSpace` is judged.
//!
//! Ordinary calls are charged generously and never refunded. What presses on a volume are *hogs*:
//! large preallocations, refunded once they are durably unlinked and closed. Their space may then lie
//! in an orphan, a quarantine or a dead node's pool, and all of that counts as space to be had.

use std::cell::{Cell, RefCell};
use std::rc::{Rc, Weak};

#[derive(Default)]
pub struct Budget {
    /// What no file had when the clients started.
    pub free_blocks: Cell<u64>,
    charged_blocks: Cell<u64>,
    /// How many clients have begun the work that fills a ledger.
    pub heavy_jobs: Cell<u64>,
    pub hogs: RefCell<Vec<Rc<Hog>>>,
}

pub struct Hog {
    pub name: String,
    pub blocks: u64,
    pub mount: usize,
    pub is_made: Cell<bool>,
    pub is_unlinked: Cell<bool>,
    /// Lives as long as its maker has it open.
    pub open: Weak<()>,
}

impl Budget {
    pub fn charge(&self, blocks: u64) {
        self.charged_blocks.update(|charged| charged + blocks);
    }

    pub fn refunded_blocks(&self) -> u64 {
        let hogs = self.hogs.borrow();
        hogs.iter()
            .filter(|hog| hog.is_unlinked.get() && hog.open.strong_count() == 0)
            .map(|hog| hog.blocks)
            .sum()
    }

    /// The least that has been free at any time since `refunded_blocks` were refunded.
    pub fn surely_free_blocks(&self, refunded_blocks: u64) -> u64 {
        (self.free_blocks.get() + refunded_blocks).saturating_sub(self.charged_blocks.get())
    }
}
