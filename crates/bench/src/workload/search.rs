//! `search`: a storm of failed lookups, as when many interpreters start and try a long search path.
//!
//! Now and then a name appears or goes, so a miss that is cached for too long is caught.

use super::{Layout, Step, Turn, Workload};
use crate::client::{Client, Outcome};
use crate::file::Sizes;
use crate::random::Zipf;
use crate::shelf::Shelf;

const DIRECTORIES: usize = 12;
const NAMES: usize = 2000;
const FILES: usize = 100;
const FILE_BYTES: u64 = 4096;
const LOOKUPS_PER_STEP: usize = 8;
const CHANGE: f64 = 0.002;

pub struct Search {
    layout: Layout,
    path: Vec<Shelf>,
    ranks: Zipf,
}

impl Search {
    pub fn new(layout: Layout) -> Search {
        let shelf = |id| {
            let entries = layout.shared_entries(id, NAMES, FILES);
            Shelf::new(id, format!("lib{id:02}"), layout.seed, Sizes::Fixed(FILE_BYTES), entries)
        };
        Search { layout, path: (0..DIRECTORIES).map(shelf).collect(), ranks: Zipf::new(NAMES) }
    }

    /// The names that start out present are the least wanted.
    fn draw(&self, client: &mut Client) -> usize {
        NAMES - 1 - self.ranks.draw(&mut client.dice)
    }
}

impl Workload for Search {
    type Action = usize;

    fn jobs(&self) -> usize {
        self.layout.nodes
    }

    fn directories(&self) -> usize {
        DIRECTORIES
    }

    fn operations_per_step(&self) -> f64 {
        LOOKUPS_PER_STEP as f64 + 5.0 * CHANGE
    }

    fn units(&self) -> usize {
        DIRECTORIES
    }

    fn set_up(&self, client: &mut Client, unit: usize) -> Outcome {
        client.directory = unit;
        client.mkdir(&self.path[unit].path)?;
        self.path[unit].stock(client, 0..FILES)
    }

    fn plan(&self, turn: Turn) -> Step<usize> {
        let directory = (turn.job + turn.round as usize) % DIRECTORIES;
        Step { turn, directory, action: directory }
    }

    fn run(&self, client: &mut Client, _turn: Turn, directory: usize) -> Outcome {
        let shelf = &self.path[directory];
        for _ in 0..LOOKUPS_PER_STEP {
            let name = self.draw(client);
            shelf.stat(client, name)?;
        }
        if client.dice.chance(CHANGE) {
            let name = self.draw(client);
            if let Some(name) = shelf.publish(client, name, |entry| !entry.present(), false)? {
                client.move_past(client.me().node.into())?;
                shelf.stat(client, name).and(shelf.remove(client, name))?;
            }
        }
        Ok(())
    }

    fn audit(&self, client: &mut Client, unit: usize) {
        self.path[unit].audit(client);
    }
}
