//! `stream`: each node writes 64 MiB frames, a MiB at a time, and the next node reads each one.

use super::{Layout, Step, Turn, Workload};
use crate::client::{Client, Outcome};
use crate::content::WORD_BYTES;
use crate::file::Sizes;
use crate::ledger::Entry;
use crate::shelf::Shelf;

const FRAME_BYTES: usize = 64 << 20;

/// Several of a node's steps may overlap, and each needs a name.
const NAMES: usize = 16;

pub struct Stream {
    layout: Layout,
    /// One for each node.
    shelves: Vec<Shelf>,
}

impl Stream {
    pub fn new(layout: Layout) -> Stream {
        let sizes = Sizes::Fixed(layout.scaled(FRAME_BYTES).next_multiple_of(WORD_BYTES) as u64);
        let shelf = |job| {
            Shelf::new(job, format!("node{job:03}"), layout.seed, sizes, vec![Entry::new(false); NAMES])
        };
        Stream { layout, shelves: (0..layout.all_nodes()).map(shelf).collect() }
    }
}

impl Workload for Stream {
    type Action = ();

    const THREADS_PER_NODE: usize = 1;

    fn jobs(&self) -> usize {
        self.layout.nodes
    }

    fn directories(&self) -> usize {
        self.shelves.len()
    }

    fn operations_per_step(&self) -> f64 {
        5.0
    }

    fn units(&self) -> usize {
        self.shelves.len()
    }

    fn set_up(&self, client: &mut Client, job: usize) -> Outcome {
        client.directory = job;
        client.mkdir(&self.shelves[job].path)
    }

    fn plan(&self, turn: Turn) -> Step<()> {
        Step { turn, directory: turn.job, action: () }
    }

    fn run(&self, client: &mut Client, turn: Turn, (): ()) -> Outcome {
        let shelf = &self.shelves[turn.job];
        let Some(frame) = shelf.publish(client, 0, |entry| !entry.present(), false)? else { return Ok(()) };
        client.move_past(turn.node)?;
        let read = shelf.read(client, frame);
        shelf.remove(client, frame).and(read)
    }

    fn audit(&self, client: &mut Client, job: usize) {
        self.shelves[job].audit(client);
    }
}
