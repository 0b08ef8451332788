//! Loads on a large population of small files: 100,000 times the scale.
//!
//! `many` keeps them 1,000 to a directory and `wide` all in one; both look up, miss, create and
//! delete names at random among them.
//! Sizes follow from names, so the driver's memory does not grow with the population.

use super::{Layout, Step, Turn, Workload};
use crate::client::{Client, Outcome};
use crate::content::WORD_BYTES;
use crate::file::write_file;
use crate::ledger::FIRST_VERSION;
use crate::node::DirId;
use crate::random::mix;

const BATCHES: usize = 100;
const FILES_PER_BATCH: usize = 1000;
const BATCHES_PER_PARENT: usize = 100;
const STATS_PER_STEP: usize = 4;

#[derive(Clone, Copy, PartialEq)]
pub enum Shape {
    Many,
    Wide,
}

pub struct Population {
    layout: Layout,
    shape: Shape,
    batches: usize,
}

impl Population {
    pub fn new(layout: Layout, shape: Shape) -> Population {
        Population { layout, shape, batches: layout.scaled(BATCHES) }
    }

    fn directory(&self, batch: usize) -> DirId {
        if self.shape == Shape::Wide { 0 } else { batch }
    }

    fn path(&self, batch: usize) -> String {
        match self.shape {
            Shape::Wide => "d000".into(),
            _ => format!("d{:03}/d{batch:05}", batch / BATCHES_PER_PARENT),
        }
    }

    /// A file's path, key and size.
    fn file(&self, batch: usize, index: usize) -> (String, u64, u64) {
        let number = batch * FILES_PER_BATCH + index;
        let key = mix(self.layout.seed, number as u64);
        (format!("{}/file{number:08}", self.path(batch)), key, (1 + key % 16) * WORD_BYTES as u64)
    }

    fn stat(&self, client: &mut Client, batch: usize, index: usize) -> Outcome {
        let (path, _, size) = self.file(batch, index);
        client.expect_size(&path, Some(size))
    }
}

impl Workload for Population {
    type Action = usize;

    const THREADS_PER_NODE: usize = 1;

    fn jobs(&self) -> usize {
        self.layout.nodes
    }

    fn directories(&self) -> usize {
        self.directory(self.batches - 1) + 1
    }

    fn operations_per_step(&self) -> f64 {
        (STATS_PER_STEP + 4) as f64
    }

    fn skeleton(&self) -> Vec<String> {
        (0..self.directories().div_ceil(BATCHES_PER_PARENT)).map(|parent| format!("d{parent:03}")).collect()
    }

    fn units(&self) -> usize {
        self.batches
    }

    fn set_up(&self, client: &mut Client, batch: usize) -> Outcome {
        client.directory = self.directory(batch);
        if self.shape != Shape::Wide {
            client.mkdir(&self.path(batch))?;
        }
        (0..FILES_PER_BATCH).try_for_each(|index| {
            let (path, key, size) = self.file(batch, index);
            write_file(client, &path, key, FIRST_VERSION, size)
        })
    }

    fn plan(&self, turn: Turn) -> Step<usize> {
        let batch = mix(turn.job as u64, turn.round) as usize % self.batches;
        Step { turn, directory: self.directory(batch), action: batch }
    }

    fn run(&self, client: &mut Client, turn: Turn, batch: usize) -> Outcome {
        for _ in 0..STATS_PER_STEP {
            let index = client.dice.below(FILES_PER_BATCH);
            self.stat(client, batch, index)?;
        }
        let (path, key) =
            (format!("{}/new{}.{}", self.path(batch), turn.job, turn.round), client.dice.roll());
        client.expect_size(&path, None)?;
        write_file(client, &path, key, FIRST_VERSION, WORD_BYTES as u64)?;
        client.unlink(&path)
    }

    /// The run leaves nothing changed, and checks the population as it goes.
    fn audit(&self, _client: &mut Client, _unit: usize) {}
}
