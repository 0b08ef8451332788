//! Makes a directory hot in one deep path after another, since a hot directory is served in a way of its own.
//!
//! All nodes make and remove files in it at once, while the path is walked and changed as usual. Each file is
//! also a check: nobody else knows its name, so its two nodes know what they should see of it.

use std::fs::File;
use std::io;

use rand::Rng;
use rustix::fs::AtFlags;

use super::client::{Client, Step};
use super::deep_path::DeepPath;
use super::posix::{absent_as_none, stat_at};
use crate::history::{Answer, Call, Chore};
use crate::promise::Promise;
use crate::timeline::{Micros, SECOND};

/// How long the crowd stays in one directory.
const STAY: Micros = 2 * SECOND;

fn mtime(root: &File, path: &str) -> io::Result<impl PartialEq + use<>> {
    stat_at(root, path).map(|stat| (stat.st_mtime, stat.st_mtime_nsec))
}

impl Client {
    /// The deep path where the crowd is now.
    pub fn crowded_deep_path(&self) -> DeepPath {
        DeepPath::among_last(self.load.deep_paths(), (self.load.clock.now() / STAY) as u32)
    }

    /// Has `maker` make a file beside the names of `deep_path`, and removes it.
    pub fn jostle(&mut self, maker: &mut Client, deep_path: DeepPath) -> Step {
        let (dir, root, makers_root) = (deep_path.dir(0), self.root.clone(), maker.root.clone());
        let (path, way) = (format!("{dir}/crowd.{}", self.load.stamp()), self.rng.random());
        let find = || absent_as_none(stat_at(&makers_root, &path)).map(|found| found.is_some());

        let start = self.load.clock.now();
        let before = self.chore(Chore::Stat, || mtime(&root, &dir))?;
        let file = maker.create(&path)?;
        maker.close(file)?;
        let moved = self.chore(Chore::Stat, || mtime(&root, &dir))? != before;
        let found = maker.chore(Chore::Stat, find)?;
        let removed = self.remove_if_present(&path, AtFlags::empty())?;
        let gone = !maker.chore(Chore::Stat, find)?;

        let wrong = [
            (moved, "its directory's mtime stood still when it was made"),
            (found, "its maker did not find it"),
            (removed, "another node did not find it"),
            (gone, "its maker found it after another node had removed it"),
        ];
        let answer = match wrong.iter().find(|(is_right, _)| !is_right) {
            None => Answer::Done,
            Some((_, what)) => {
                // A crash would excuse it, so both nodes must prove that they outlived it.
                maker.sync_dir(&dir)?;
                self.sync_dir(&dir)?;
                Answer::Wrong(format!("{path}, made on node{}: {what}", maker.node))
            }
        };
        self.record(self.chores, Call::Verify(Promise::FreshWhenHot), (start, start), answer)?;
        self.walk(deep_path, way)
    }
}
