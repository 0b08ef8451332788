//! Shared names that are created, linked, replaced, renamed between directories and removed, from all nodes.
//!
//! What a name leads to never changes and says which write made it: a file by its bytes, size and mtime, a
//! symbolic link by its target. Even groups share a few hot directories. Odd groups have quiet directories of
//! their own, where a kernel is likelier to cache absent names and listings.

use std::fs::File;
use std::io;

use rand::Rng;
use rustix::fs::{AtFlags, Mode, OFlags, RenameFlags};

use super::client::{Client, Step};
use super::posix::{Excuse, done, failed, list, open_at, stat_at};
use super::stamped::{read_stamp, stat_stamp, to_answer};
use crate::history::{Answer, BLANK, Call, Chore, NAMES, Object, Onto, Stamp};
use crate::promise::Promise;

pub const HOT_DIRS: u32 = 3;
/// How many names in each hot directory are never touched. They fill more than one reply to a listing.
const ANCHORS: usize = 150;

#[derive(Clone, Copy, PartialEq)]
enum Holds {
    Files,
    Links,
    Directories,
}

/// A few names that are judged together, since a rename changes two.
#[derive(Clone, Copy)]
struct Group(u32);

impl Group {
    fn is_hot(self) -> bool {
        self.0.is_multiple_of(2)
    }

    fn holds(self) -> Holds {
        match self.0 % 7 {
            4 => Holds::Links,
            5 => Holds::Directories,
            _ => Holds::Files,
        }
    }

    fn dir(self, name: u8) -> String {
        let side = u32::from(name / (NAMES / 2));
        if self.is_hot() {
            format!("hot.{}", (self.0 + side) % HOT_DIRS)
        } else {
            format!("quiet/{}.{side}", self.0)
        }
    }

    fn entry(self, name: u8) -> String {
        format!("name.{}.{name}", self.0)
    }

    fn path(self, name: u8) -> String {
        format!("{}/{}", self.dir(name), self.entry(name))
    }
}

impl Client {
    pub fn make_hot_dir(&mut self, index: u32) -> Step {
        self.mkdir(&format!("hot.{index}"))?;
        (0..ANCHORS).try_for_each(|anchor| {
            self.open(&format!("hot.{index}/anchor.{anchor}"), OFlags::WRONLY | OFlags::CREATE).map(drop)
        })
    }

    pub fn make_names(&mut self, index: u32) -> Step {
        let group = Group(index);
        if group.is_hot() { Ok(()) } else { self.mkdir(&group.dir(0)).and(self.mkdir(&group.dir(NAMES - 1))) }
    }

    pub fn change_name(&mut self, index: u32) -> Step {
        let (group, name, root) = (Group(index), self.rng.random_range(0..NAMES), self.root.clone());
        let (object, path, holds) = (Object::Names(index), group.path(name), group.holds());
        let (stamp, blank) = (self.load.stamp(), Call::Create { name, stamp: BLANK });
        let answer = match (self.rng.random_range(0..10), holds) {
            (0..3, _) => {
                let flags = if holds == Holds::Directories { AtFlags::REMOVEDIR } else { AtFlags::empty() };
                self.call(object, Call::Remove { name }, || done(rustix::fs::unlinkat(&root, &path, flags)))
            }
            (_, Holds::Directories) => {
                self.call(object, blank, || done(rustix::fs::mkdirat(&root, &path, Mode::RWXU)))
            }
            (3..6, _) => self.move_name(group, name),
            (6, Holds::Files) => {
                let flags = OFlags::WRONLY | OFlags::CREATE | OFlags::EXCL;
                self.call(object, blank, || done(open_at(&root, &path, flags)))
            }
            (6 | 7, Holds::Links) => {
                let link = || done(rustix::fs::symlinkat(stamp.to_string(), &root, &path));
                self.call(object, Call::Create { name, stamp }, link)
            }
            (7, _) => {
                let part = self.prepare(group, name, stamp)?;
                let link = || done(rustix::fs::linkat(&root, &part, &root, &path, AtFlags::empty()));
                let answer = self.call(object, Call::Create { name, stamp }, link);
                self.remove(&part, AtFlags::empty()).and(answer)
            }
            _ => {
                let part = self.prepare(group, name, stamp)?;
                let rename = || done(rustix::fs::renameat(&root, &part, &root, &path));
                self.call(object, Call::Publish { name, stamp }, rename)
            }
        }?;
        if answer == Answer::Done && self.rng.random_ratio(1, 4) {
            [0, NAMES - 1].into_iter().try_for_each(|name| self.sync_dir(&group.dir(name)))?;
            self.confirm();
        }
        Ok(())
    }

    fn move_name(&mut self, group: Group, from: u8) -> Step<Answer> {
        let (to, root) = ((from + self.rng.random_range(1..NAMES)) % NAMES, self.root.clone());
        let (onto, flags) = match self.rng.random_range(0..4) {
            0 => (Onto::Refuse, RenameFlags::NOREPLACE),
            1 => (Onto::Exchange, RenameFlags::EXCHANGE),
            _ => (Onto::Replace, RenameFlags::empty()),
        };
        let rename =
            || done(rustix::fs::renameat_with(&root, group.path(from), &root, group.path(to), flags));
        self.call(Object::Names(group.0), Call::Rename { from, to, onto }, rename)
    }

    /// Makes what `name` is to lead to, under a name of its own.
    fn prepare(&mut self, group: Group, name: u8, stamp: Stamp) -> Step<String> {
        let (part, root) = (format!("{}/{stamp}.part", group.dir(name)), self.root.clone());
        if group.holds() == Holds::Links {
            self.chore(Chore::Create, || rustix::fs::symlinkat(stamp.to_string(), &root, &part))?;
        } else {
            self.write_stamped(&part, stamp)?;
        }
        Ok(part)
    }

    pub fn look_up(&mut self, index: u32, way: u32) -> Step {
        let (group, name, root) = (Group(index), way as u8 % NAMES, self.root.clone());
        let (path, way) = (group.path(name), way / u32::from(NAMES) % 8);
        if way == 0 || (way == 1 && !group.is_hot()) {
            return self.list_side(group, name);
        }
        let look = |excuse: &mut Excuse| match group.holds() {
            Holds::Directories => stat_at(&root, &path).map(|_| Ok(BLANK)),
            Holds::Links => {
                let target = rustix::fs::readlinkat(&root, &path, Vec::new())?;
                Ok(target.to_string_lossy().parse().map_err(|_| format!("a link to {target:?}")))
            }
            Holds::Files if way.is_multiple_of(2) => read_stamp(&root, &path, excuse),
            Holds::Files => stat_stamp(&root, &path),
        };
        self.call_reading(Object::Names(index), Call::Lookup { name }, |excuse| to_answer(look(excuse)))
    }

    /// Lists the directory of `name`. A listing is not a snapshot, so each name in it is judged by itself.
    fn list_side(&mut self, group: Group, name: u8) -> Step {
        let (dir, root) = (group.dir(name), self.root.clone());
        let (listing, span) = self.timed(|| list(&root, &dir));
        for name in (0..NAMES).filter(|other| group.dir(*other) == dir) {
            let answer = match &listing {
                Ok(names) if names.contains(&group.entry(name)) => Answer::Exists,
                Ok(_) => Answer::Missing,
                Err(error) => failed(error),
            };
            self.record(Object::Names(group.0), Call::Listed { name }, span, answer)?;
        }
        if let (true, Ok(mut anchors)) = (group.is_hot(), listing) {
            anchors.retain(|name| name.starts_with("anchor."));
            let listed = anchors.len();
            anchors.sort_unstable();
            anchors.dedup();
            let answer = match (listed, anchors.len()) {
                (ANCHORS, ANCHORS) => Answer::Done,
                (_, distinct) => {
                    Answer::Wrong(format!("{dir}: {listed} entries for {distinct} of {ANCHORS} anchors"))
                }
            };
            self.record(self.chores, Call::Verify(Promise::FreshListing), span, answer)?;
        }
        Ok(())
    }

    /// Opens one of a group's files, without reading it, in the hope that another node removes it.
    pub fn pin(&mut self, index: u32) -> Step<Option<File>> {
        let (group, name, root) = (Group(index), self.rng.random_range(0..NAMES), self.root.clone());
        if group.holds() != Holds::Files {
            return Ok(None);
        }
        self.chore(Chore::Open, || match open_at(&root, &group.path(name), OFlags::RDONLY) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(None),
            opened => opened.map(Some),
        })
    }
}
