//! `mdtest`: the shape of that benchmark in one shared directory. A node creates a batch of empty files,
//! and another node stats them all and then removes them all. The nodes do not wait for each other between phases.

use super::Turn;
use super::relay::Goods;
use crate::client::{Client, Outcome};
use crate::file::Plain;
use crate::node::DirId;

const BATCH: usize = 100;

pub struct Mdtest;

fn batch(directory: &str, id: u64) -> impl Iterator<Item = Plain> {
    (0..BATCH).map(move |n| Plain { path: format!("{directory}/file.{id:016x}.{n}"), key: id, size: 0 })
}

impl Goods for Mdtest {
    const THREADS_PER_NODE: usize = 1;

    fn directories(&self) -> Vec<String> {
        vec!["shared".into()]
    }

    fn directory_for(&self, _turn: Turn) -> DirId {
        0
    }

    fn operations(&self) -> usize {
        4 * BATCH
    }

    fn make(&self, client: &mut Client, directory: &str, id: u64) -> Outcome {
        batch(directory, id).try_for_each(|file| file.write(client))
    }

    fn take(&self, client: &mut Client, directory: &str, id: u64) -> Outcome {
        batch(directory, id).try_for_each(|file| file.stat(client))?;
        batch(directory, id).try_for_each(|file| client.unlink(&file.path))
    }
}
