//! `mixed`: three hot directories of 2,000 files get every kind of change from all nodes, while all
//! nodes stat and read what has just changed.
//!
//! Each step publishes a file, to a new name or over an old one, and half of them from the node's own
//! directory. Some steps also leave a hard link or a subdirectory, which another node checks and removes.

use super::{Layout, Step, Turn, Workload};
use crate::client::{Client, Outcome};
use crate::file::{Plain, Sizes};
use crate::handover::Parcel;
use crate::ledger::Entry;
use crate::node::DirId;
use crate::random::mix;
use crate::shelf::{Shelf, Staging};

const HOT_DIRECTORIES: usize = 3;
const FILES: usize = 2000;
const FILE_BYTES: u64 = 4096;
const STAGING: Staging = Staging { first: HOT_DIRECTORIES };

const REPLACE: f64 = 0.5;
const LEAVE_SOMETHING: f64 = 0.25;
const LIST: f64 = 0.02;

pub struct Mixed {
    layout: Layout,
    files: usize,
    shelves: Vec<Shelf>,
}

fn is_link(id: u64) -> bool {
    id.is_multiple_of(2)
}

fn leftover(directory: &str, id: u64) -> Plain {
    Plain { path: format!("{directory}/{id:016x}.part"), key: id, size: FILE_BYTES }
}

impl Mixed {
    pub fn new(layout: Layout) -> Mixed {
        let files = layout.scaled(FILES).min(5000);
        let shelf = |id| {
            let entries = layout.shared_entries(id, 2 * files, files);
            Shelf::new(id, format!("hot{id}"), layout.seed, Sizes::Fixed(FILE_BYTES), entries).staged(STAGING)
        };
        Mixed { layout, files, shelves: (0..HOT_DIRECTORIES).map(shelf).collect() }
    }

    fn leave_something(&self, client: &mut Client, shelf: &Shelf) -> Outcome {
        let id = client.dice.roll();
        let name = leftover(&shelf.path, id).path;
        if is_link(id) {
            let (own, own_path) = STAGING.directory_of(client.me());
            let source = leftover(&own_path, id);
            client.within(own, |client| source.write(client))?;
            client.link(&source.path, &name)?;
            client.within(own, |client| client.unlink(&source.path))?;
        } else {
            client.mkdir(&name)?;
        }
        client.hand_over(id);
        Ok(())
    }

    fn clear_away(&self, client: &mut Client, Parcel { maker, directory, id }: Parcel) -> Outcome {
        client.directory = directory;
        let leftover = leftover(&self.shelves[directory].path, id);
        // No close confirmed the name, so it may have gone with its maker.
        if client.stat(&leftover.path)?.is_none() {
            return client.lacks(maker, &leftover.path, format_args!("is missing"));
        }
        if is_link(id) {
            leftover.read(client)?;
            client.unlink(&leftover.path)
        } else {
            client.rmdir(&leftover.path)
        }
    }
}

impl Workload for Mixed {
    type Action = DirId;

    fn jobs(&self) -> usize {
        self.layout.nodes
    }

    fn directories(&self) -> usize {
        HOT_DIRECTORIES + self.layout.all_nodes()
    }

    fn operations_per_step(&self) -> f64 {
        5.0 + (1.0 - REPLACE) + LEAVE_SOMETHING * (7.0 + 3.0) / 2.0 + LIST
    }

    fn skeleton(&self) -> Vec<String> {
        let hot = self.shelves.iter().map(|shelf| shelf.path.clone());
        hot.chain((0..self.layout.all_nodes()).map(Staging::path)).collect()
    }

    fn shelves(&self) -> Vec<&Shelf> {
        self.shelves.iter().collect()
    }

    fn units(&self) -> usize {
        HOT_DIRECTORIES.max(self.layout.nodes)
    }

    fn set_up(&self, client: &mut Client, unit: usize) -> Outcome {
        self.shelves.get(unit).map_or(Ok(()), |shelf| shelf.stock(client, 0..self.files))
    }

    fn plan(&self, turn: Turn) -> Step<DirId> {
        let directory = mix(turn.job as u64, turn.round) as usize % HOT_DIRECTORIES;
        Step { turn, directory, action: directory }
    }

    fn run(&self, client: &mut Client, _turn: Turn, directory: DirId) -> Outcome {
        let shelf = &self.shelves[directory];
        shelf.stat(client, shelf.latest())?;
        shelf.read(client, shelf.latest())?;
        if client.dice.chance(LIST) {
            shelf.list(client)?;
        }
        let (new, old) = (client.dice.below(2 * self.files), client.dice.below(2 * self.files));
        if client.dice.chance(REPLACE) {
            shelf.publish(client, new, Entry::present, false)?;
        } else if shelf.publish(client, new, |entry| !entry.present(), false)?.is_some() {
            shelf.remove(client, old)?;
        }
        if client.dice.chance(LEAVE_SOMETHING) {
            self.leave_something(client, shelf)?;
        }
        client.receive().map_or(Ok(()), |parcel| self.clear_away(client, parcel))
    }

    fn audit(&self, client: &mut Client, unit: usize) {
        while let Some(parcel) = client.receive() {
            let _counted = self.clear_away(client, parcel);
        }
        self.shelves.get(unit).inspect(|shelf| shelf.audit(client));
    }
}
