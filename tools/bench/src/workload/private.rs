//! `private`: each node creates, stats and deletes 4 KiB files in directories of its own.
//!
//! Another node's look would end the privacy, so other nodes check only in the audit.

use super::{Layout, Step, Turn, Workload};
use crate::checked_dir::CheckedDir;
use crate::client::{Client, Outcome};
use crate::file::Sizes;
use crate::oracle::Entry;

const DIRECTORIES_PER_NODE: usize = 8;
const NAMES: usize = 64;
const FILES: usize = 16;
const FILE_BYTES: u64 = 4096;

pub struct Private {
    layout: Layout,
    /// One for each job.
    dirs: Vec<CheckedDir>,
}

impl Private {
    pub fn new(layout: Layout) -> Private {
        let dir = |job| {
            let own = job % layout.part.count == layout.part.index;
            let entry = |index| if own { Entry::new(index < FILES) } else { Entry::foreign(true) };
            let entries = (0..NAMES).map(entry).collect();
            CheckedDir::new(job, format!("job{job:04}"), layout.seed, Sizes::Fixed(FILE_BYTES), entries)
        };
        Private { layout, dirs: (0..DIRECTORIES_PER_NODE * layout.all_nodes()).map(dir).collect() }
    }
}

impl Workload for Private {
    type Action = ();
    const WRITES_IN_PLACE: bool = true;

    fn jobs(&self) -> usize {
        DIRECTORIES_PER_NODE * self.layout.nodes
    }

    fn directories(&self) -> usize {
        self.dirs.len()
    }

    fn operations_per_step(&self) -> f64 {
        4.0
    }

    fn dirs(&self) -> Vec<&CheckedDir> {
        self.dirs.iter().collect()
    }

    fn units(&self) -> usize {
        self.dirs.len()
    }

    fn set_up(&self, client: &mut Client, job: usize) -> Outcome {
        client.directory = job;
        client.mkdir(&self.dirs[job].path)?;
        self.dirs[job].stock(client, 0..FILES)
    }

    fn plan(&self, turn: Turn) -> Step<()> {
        Step { turn, directory: turn.job, action: () }
    }

    fn run(&self, client: &mut Client, turn: Turn, (): ()) -> Outcome {
        // The files are a window that moves round the names.
        let (dir, oldest) = (&self.dirs[turn.job], turn.round as usize % NAMES);
        dir.create(client, (oldest + FILES) % NAMES)?;
        dir.remove(client, oldest)
    }

    fn audit(&self, client: &mut Client, job: usize) {
        self.dirs[job].audit(client);
    }
}
