//! A few directories that all nodes try to move into each other. Two opposing moves that both succeeded
//! would leave a loop that nothing leads to.

use std::fs::File;
use std::io;

use rand::Rng;
use rustix::io::Errno;

use super::client::{Client, Step};
use super::posix::list;
use crate::history::Chore;
use crate::promise::Promise;

const DIRS: usize = 4;

/// What a call may say when a directory on its path moves at the same moment.
fn lost_the_race(error: &io::Error) -> bool {
    matches!(Errno::from_io_error(error), Some(Errno::NOENT | Errno::INVAL | Errno::STALE | Errno::LOOP))
}

/// The paths of `ring` and the directories under it. It stops short if moves make the walk go round.
fn walk(root: &File) -> io::Result<Vec<String>> {
    let mut paths = vec!["ring".to_owned()];
    for next in 0..=DIRS {
        let Some(dir) = paths.get(next).cloned() else { break };
        paths.extend(list(root, &dir)?.into_iter().map(|name| format!("{dir}/{name}")));
    }
    Ok(paths)
}

fn last_name(path: &str) -> &str {
    path.rsplit_once('/').map_or(path, |(_, name)| name)
}

impl Client {
    pub fn make_ring(&mut self) -> Step {
        self.mkdir("ring")?;
        (0..DIRS).try_for_each(|index| self.mkdir(&format!("ring/{index}")))
    }

    pub fn move_in_ring(&mut self) -> Step {
        let (root, moved, target) =
            (self.root.clone(), self.rng.random_range(1..=DIRS), self.rng.random_range(0..=DIRS));
        let turn = || {
            let paths = walk(&root)?;
            let (Some(from), Some(into)) = (paths.get(moved), paths.get(target)) else { return Ok(()) };
            Ok(rustix::fs::renameat(&root, from, &root, format!("{into}/{}", last_name(from)))?)
        };
        self.chore(Chore::Rename, || {
            turn().or_else(|error| if lost_the_race(&error) { Ok(()) } else { Err(error) })
        })
    }

    /// Checks, once nobody is turning it, that each directory is there exactly once.
    pub fn count_ring(&mut self) -> Step {
        let root = self.root.clone();
        self.verify(Promise::NoLoop, || {
            let paths = walk(&root)?;
            let found = |index: usize| paths.iter().any(|path| last_name(path) == index.to_string());
            Ok(if paths.len() == DIRS + 1 && (0..DIRS).all(found) {
                Ok(())
            } else {
                Err(format!("found {paths:?}"))
            })
        })
    }
}
