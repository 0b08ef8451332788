//! `trees`: each node builds a small tree, and the next node lists, reads and deletes it.

use super::{Layout, Step, Turn, Workload};
use crate::client::{Client, Outcome};
use crate::file::{Sizes, read_file, write_file};
use crate::ledger::FIRST_VERSION;
use crate::random::mix;

const BRANCHES: usize = 4;
const FILES_PER_BRANCH: u64 = 8;
const FILE_BYTES: u64 = 4096;

pub struct Trees {
    layout: Layout,
}

impl Trees {
    pub fn new(layout: Layout) -> Trees {
        Trees { layout }
    }
}

fn home(job: usize) -> String {
    format!("node{job:03}")
}

fn build(client: &mut Client, branch: &str, key: u64) -> Outcome {
    client.mkdir(branch)?;
    (0..FILES_PER_BRANCH).try_for_each(|file| {
        write_file(client, &format!("{branch}/{file}.o"), mix(key, file), FIRST_VERSION, FILE_BYTES)
    })
}

fn fell(client: &mut Client, branch: &str, key: u64) -> Outcome {
    client.expect_names(branch, FILES_PER_BRANCH as usize)?;
    for file in 0..FILES_PER_BRANCH {
        let path = format!("{branch}/{file}.o");
        if read_file(client, &path, mix(key, file), Sizes::Fixed(FILE_BYTES))?.is_none() {
            return Err(client.missing(&path));
        }
        client.unlink(&path)?;
    }
    client.rmdir(branch)
}

impl Workload for Trees {
    type Action = ();

    const THREADS_PER_NODE: usize = 2;

    fn jobs(&self) -> usize {
        self.layout.nodes
    }

    /// A node's trees count as one directory.
    fn directories(&self) -> usize {
        self.layout.all_nodes()
    }

    fn operations_per_step(&self) -> f64 {
        2.0 + BRANCHES as f64 * (3.0 + 4.0 * FILES_PER_BRANCH as f64)
    }

    fn units(&self) -> usize {
        self.directories()
    }

    fn set_up(&self, client: &mut Client, job: usize) -> Outcome {
        client.directory = job;
        client.mkdir(&home(job))
    }

    fn plan(&self, turn: Turn) -> Step<()> {
        Step { turn, directory: turn.job, action: () }
    }

    fn run(&self, client: &mut Client, turn: Turn, (): ()) -> Outcome {
        let tree = format!("{}/tree{}", home(turn.job), turn.round);
        let branches: [_; BRANCHES] =
            std::array::from_fn(|i| (format!("{tree}/part{i}"), client.dice.roll()));
        client.mkdir(&tree)?;
        branches.iter().try_for_each(|(branch, key)| build(client, branch, *key))?;
        client.move_past(turn.node)?;
        branches.iter().try_for_each(|(branch, key)| fell(client, branch, *key))?;
        client.rmdir(&tree)
    }

    /// Every tree was checked before it was deleted.
    fn audit(&self, _client: &mut Client, _unit: usize) {}
}
