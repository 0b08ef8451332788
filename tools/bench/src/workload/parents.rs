//! `parents`: nodes build small trees under a few shared parents, and others walk, read and remove them.
//!
//! Every path leads through a parent that all nodes keep changing, to a child that only two of them use.

use super::Turn;
use super::relay::Goods;
use crate::client::{Client, Outcome};
use crate::file::Plain;
use crate::node::DirId;
use crate::random::mix;

const PARENTS: usize = 4;
const BRANCHES: u64 = 2;
const FILES_PER_BRANCH: u64 = 3;
const FILE_BYTES: u64 = 4096;

pub struct Parents;

fn files(branch: &str, key: u64) -> impl Iterator<Item = Plain> {
    let file = move |n| Plain { path: format!("{branch}/{n}.o"), key: mix(key, n), size: FILE_BYTES };
    (0..FILES_PER_BRANCH).map(file)
}

fn branches(tree: &str, id: u64) -> impl Iterator<Item = (String, u64)> {
    (0..BRANCHES).map(move |branch| (format!("{tree}/part{branch}"), mix(id, branch)))
}

impl Goods for Parents {
    const THREADS_PER_NODE: usize = 4;

    /// A parent and all the trees under it count as one directory.
    fn directories(&self) -> Vec<String> {
        (0..PARENTS).map(|parent| format!("project{parent}")).collect()
    }

    fn directory_for(&self, turn: Turn) -> DirId {
        mix(turn.job as u64, turn.round) as usize % PARENTS
    }

    fn operations(&self) -> usize {
        (3 + BRANCHES * (3 + 5 * FILES_PER_BRANCH)) as usize
    }

    fn make(&self, client: &mut Client, parent: &str, id: u64) -> Outcome {
        let tree = format!("{parent}/{id:016x}");
        client.mkdir(&tree)?;
        branches(&tree, id).try_for_each(|(branch, key)| {
            client.mkdir(&branch)?;
            files(&branch, key).try_for_each(|file| file.write(client))
        })
    }

    fn take(&self, client: &mut Client, parent: &str, id: u64) -> Outcome {
        let tree = format!("{parent}/{id:016x}");
        client.expect_names(&tree, BRANCHES as usize)?;
        for (branch, key) in branches(&tree, id) {
            client.expect_names(&branch, FILES_PER_BRANCH as usize)?;
            for file in files(&branch, key) {
                file.stat(client)?;
                file.read(client)?;
                client.unlink(&file.path)?;
            }
            client.rmdir(&branch)?;
        }
        client.rmdir(&tree)
    }
}
