//! `hotdir`: all nodes publish into one directory of about 1,000 files and delete from it, while a
//! tenth of them also list it. The files are small, so that the directory is what is measured.

use super::{Layout, Step, Turn, Workload};
use crate::client::{Client, Outcome};
use crate::file::Sizes;
use crate::shelf::Shelf;

const FILES: usize = 1000;
const FILE_BYTES: u64 = 4096;
const NODES_PER_LISTER: usize = 10;

pub struct Hotdir {
    layout: Layout,
    files: usize,
    names: usize,
    shelf: Shelf,
}

impl Hotdir {
    pub fn new(layout: Layout) -> Hotdir {
        let files = layout.scaled(FILES).min(2500);
        let entries = layout.shared_entries(0, 4 * files, files);
        let shelf = Shelf::new(0, "hot".into(), layout.seed, Sizes::Fixed(FILE_BYTES), entries);
        Hotdir { layout, files, names: 4 * files, shelf }
    }
}

impl Workload for Hotdir {
    type Action = ();

    fn jobs(&self) -> usize {
        self.layout.nodes
    }

    fn directories(&self) -> usize {
        1
    }

    fn operations_per_step(&self) -> f64 {
        let nodes = self.layout.all_nodes();
        4.0 + 2.0 * nodes.div_ceil(NODES_PER_LISTER) as f64 / nodes as f64
    }

    fn skeleton(&self) -> Vec<String> {
        vec![self.shelf.path.clone()]
    }

    fn shelves(&self) -> Vec<&Shelf> {
        vec![&self.shelf]
    }

    fn units(&self) -> usize {
        1
    }

    fn set_up(&self, client: &mut Client, _unit: usize) -> Outcome {
        self.shelf.stock(client, 0..self.files)
    }

    fn plan(&self, turn: Turn) -> Step<()> {
        Step { turn, directory: self.shelf.id, action: () }
    }

    fn run(&self, client: &mut Client, turn: Turn, (): ()) -> Outcome {
        let (new, old) = (client.dice.below(self.names), client.dice.below(self.names));
        if self.shelf.publish(client, new, |entry| !entry.present(), false)?.is_some() {
            self.shelf.remove(client, old)?;
        }
        if turn.job.is_multiple_of(NODES_PER_LISTER) {
            self.shelf.list(client)?;
            self.shelf.read(client, self.shelf.latest())?;
        }
        Ok(())
    }

    fn audit(&self, client: &mut Client, _unit: usize) {
        self.shelf.audit(client);
    }
}
