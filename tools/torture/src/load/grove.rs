//! A tree for `faults::trash` to remove and to restore.

use std::collections::BTreeSet;
use std::hash::{DefaultHasher, Hash, Hasher};
use std::io::{Read, Write};

use rustix::fs::{AtFlags, FileType, Mode, OFlags};

use super::client::{Client, Step};
use super::posix::{list, stat_at};
use crate::history::Chore;
use crate::pattern::{Family, Pattern};

const FILES: usize = 400;

fn directory(top: &str, file: usize) -> String {
    format!("{top}/{}/{}", file / 150, file / 50)
}

impl Client {
    /// Makes the tree, durably, and returns its [`Self::survey`].
    pub fn plant(&mut self, top: &str) -> Step<BTreeSet<String>> {
        for dir in BTreeSet::from_iter((0..FILES).map(|file| directory(top, file))) {
            self.make_dirs(&dir)?;
        }
        for number in 0..FILES {
            let path = format!("{}/{number}", directory(top, number));
            let (mut file, bytes) =
                (self.create(&path)?, Pattern::new(Family::Filler, 0).fill(self.load.stamp(), number * 32));
            self.chore(Chore::Write, || file.write_all(&bytes))?;
            self.set_mode(&path, Mode::from_raw_mode(0o600 | (number as u32 % 0o100)))?;
            self.close(file)?;
        }
        self.sync_dir(top)?;
        self.survey(top)
    }

    /// Removes one of so many `shares` of its files. Each has some in every directory.
    pub fn fell(&mut self, top: &str, share: usize, shares: usize) -> Step {
        (share..FILES)
            .step_by(shares)
            .try_for_each(|file| self.remove(&format!("{}/{file}", directory(top, file)), AtFlags::empty()))
    }

    /// A line for each file below `dir`, with all of it that must come back.
    pub fn survey(&mut self, dir: &str) -> Step<BTreeSet<String>> {
        let (root, mut lines) = (self.root.clone(), BTreeSet::new());
        for name in self.chore(Chore::List, || list(&root, dir))? {
            let (path, mut bytes, mut hasher) = (format!("{dir}/{name}"), Vec::new(), DefaultHasher::new());
            let it = self.chore(Chore::Stat, || stat_at(&root, &path))?;
            if FileType::from_raw_mode(it.st_mode) == FileType::Directory {
                lines.extend(self.survey(&path)?);
            } else {
                let mut file = self.open(&path, OFlags::RDONLY)?;
                self.chore(Chore::Read, || file.read_to_end(&mut bytes))?;
            }
            bytes.hash(&mut hasher);
            lines.insert(format!(
                "{path} {:?}",
                (it.st_ino, it.st_mode, it.st_mtime, it.st_mtime_nsec, hasher.finish())
            ));
        }
        Ok(lines)
    }
}
