//! `private`: each node creates, stats and deletes 4 KiB files in directories of its own.
//!
//! Another node's look would end the privacy, so other nodes check only in the audit.

use super::{Layout, Step, Turn, Workload};
use crate::client::{Client, Outcome};
use crate::file::Sizes;
use crate::ledger::Entry;
use crate::shelf::Shelf;

const DIRECTORIES_PER_NODE: usize = 8;
const NAMES: usize = 64;
const FILES: usize = 16;
const FILE_BYTES: u64 = 4096;

pub struct Private {
    layout: Layout,
    /// One for each job.
    shelves: Vec<Shelf>,
}

impl Private {
    pub fn new(layout: Layout) -> Private {
        let shelf = |job| {
            let own = job % layout.part.count == layout.part.index;
            let entry = |index| if own { Entry::new(index < FILES) } else { Entry::foreign(true) };
            let entries = (0..NAMES).map(entry).collect();
            Shelf::new(job, format!("job{job:04}"), layout.seed, Sizes::Fixed(FILE_BYTES), entries)
        };
        Private { layout, shelves: (0..DIRECTORIES_PER_NODE * layout.all_nodes()).map(shelf).collect() }
    }
}

impl Workload for Private {
    type Action = ();

    fn jobs(&self) -> usize {
        DIRECTORIES_PER_NODE * self.layout.nodes
    }

    fn directories(&self) -> usize {
        self.shelves.len()
    }

    fn operations_per_step(&self) -> f64 {
        4.0
    }

    fn shelves(&self) -> Vec<&Shelf> {
        self.shelves.iter().collect()
    }

    fn units(&self) -> usize {
        self.shelves.len()
    }

    fn set_up(&self, client: &mut Client, job: usize) -> Outcome {
        client.directory = job;
        client.mkdir(&self.shelves[job].path)?;
        self.shelves[job].stock(client, 0..FILES)
    }

    fn plan(&self, turn: Turn) -> Step<()> {
        Step { turn, directory: turn.job, action: () }
    }

    fn run(&self, client: &mut Client, turn: Turn, (): ()) -> Outcome {
        // The files are a window that moves round the names.
        let (shelf, oldest) = (&self.shelves[turn.job], turn.round as usize % NAMES);
        shelf.create(client, (oldest + FILES) % NAMES)?;
        shelf.remove(client, oldest)
    }

    fn audit(&self, client: &mut Client, job: usize) {
        self.shelves[job].audit(client);
    }
}
