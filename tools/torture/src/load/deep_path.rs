//! Deep paths that are walked often and changed seldom, so that a step which a kernel had cached would show.
//!
//! What changes is in the middle of the path: a permission, a directory that is moved with all that is under
//! it, or one that is removed. Other deep paths end in a file or a directory whose links are counted.

use std::io;

use rand::Rng;
use rustix::fs::{AtFlags, Mode, OFlags, RenameFlags};

use super::client::{Client, Step};
use super::gate::Latch;
use super::posix::{Excuse, done, open_at, stat_at};
use super::stamped::{read_stamp, stat_stamp, to_answer};
use crate::history::{Answer, BLANK, Call, NAMES, Object, Onto};

/// What is under a directory that moves.
const BRANCH: &str = "d/e";

/// One deep path. The first are walked most.
#[derive(Clone, Copy)]
pub struct DeepPath(pub u32);

#[derive(Clone, Copy, PartialEq)]
enum Kind {
    Gate(Latch),
    /// Directories that are never empty, and are moved.
    Trees,
    /// Empty directories that are made and removed.
    Stubs,
    /// The same, seen only in the link count of their parent.
    CountedStubs,
    /// Names of one file, seen only in its link count.
    Links,
}

const KINDS: [Kind; 8] = [
    Kind::Gate(Latch::Mode),
    Kind::Trees,
    Kind::Links,
    Kind::Gate(Latch::Owner),
    Kind::Stubs,
    Kind::Trees,
    Kind::Gate(Latch::Acl),
    Kind::CountedStubs,
];

impl DeepPath {
    /// How many deep paths a cluster of `nodes` has.
    pub fn count(nodes: usize) -> u32 {
        KINDS.len() as u32 * (8 + 2 * nodes as u32)
    }

    /// One of the last of `count` deep paths, of each kind in turn.
    pub fn among_last(count: u32, turn: u32) -> Self {
        Self(count - 1 - turn % KINDS.len() as u32)
    }

    /// The directory that holds this deep path and nothing else.
    pub fn base(self) -> String {
        format!("trails/{}/{}", self.0 % 16, self.0)
    }

    fn kind(self) -> Kind {
        KINDS[self.0 as usize % KINDS.len()]
    }

    fn object(self) -> Object {
        match self.kind() {
            Kind::Gate(_) => Object::Gate(self.0),
            Kind::Trees | Kind::Stubs => Object::Directories(self.0),
            Kind::CountedStubs | Kind::Links => Object::Links(self.0),
        }
    }

    /// The directory of `name`. The first is also the gate.
    pub fn dir(self, name: u8) -> String {
        let is_apart = name >= NAMES / 2 && matches!(self.kind(), Kind::Trees | Kind::Links);
        format!("{}/a/{}", self.base(), if is_apart { "c" } else { "b" })
    }

    fn path(self, name: u8) -> String {
        format!("{}/name.{name}", self.dir(name))
    }

    /// The file whose links are counted.
    fn file(self) -> String {
        format!("{}/a/file", self.base())
    }
}

/// The answer to a rename of a directory. ENOTEMPTY says that its target exists, and is no failure.
fn moved(result: rustix::io::Result<()>) -> io::Result<Answer> {
    if result == Err(rustix::io::Errno::NOTEMPTY) { Ok(Answer::Exists) } else { done(result) }
}

impl Client {
    pub fn make_deep_path(&mut self, deep_path: DeepPath) -> Step {
        if let Kind::Gate(latch) = deep_path.kind() {
            return self.make_gate(deep_path.object(), latch, &deep_path.dir(0));
        }
        self.make_dirs(&deep_path.dir(0))?;
        self.make_dirs(&deep_path.dir(NAMES - 1))?;
        if deep_path.kind() == Kind::Links {
            self.write_stamped(&deep_path.file(), self.load.stamp())?;
        }
        Ok(())
    }

    /// Changes `deep_path`, unless too many others are doing so.
    pub fn change_deep_path(&mut self, deep_path: DeepPath) -> Step {
        let (load, root, name) = (self.load.clone(), self.root.clone(), self.rng.random_range(0..NAMES));
        let Some(_turn) = load.deep_path_turns[deep_path.0 as usize].take(1) else { return Ok(()) };
        let (object, path) = (deep_path.object(), deep_path.path(name));
        let (create, remove) = (Call::Create { name, stamp: BLANK }, Call::Remove { name });
        let (make, removal) = match deep_path.kind() {
            Kind::Gate(latch) => return self.set_gate(object, latch, &deep_path.dir(0)),
            Kind::Trees => return self.change_tree(deep_path, name),
            Kind::Links => (Some(deep_path.file()), AtFlags::empty()),
            Kind::Stubs | Kind::CountedStubs => (None, AtFlags::REMOVEDIR),
        };
        let answer = self.call(object, create, || match &make {
            Some(file) => done(rustix::fs::linkat(&root, file, &root, &path, AtFlags::empty())),
            None => done(rustix::fs::mkdirat(&root, &path, Mode::RWXU)),
        })?;
        if answer == Answer::Exists {
            self.call(object, remove, || done(rustix::fs::unlinkat(&root, &path, removal)))?;
        }
        if self.rng.random_ratio(1, 4) {
            self.sync_dir(&deep_path.dir(name))?;
            self.confirm();
        }
        Ok(())
    }

    /// Adds, moves, exchanges or removes a tree. It is built and taken apart under another name, so that a
    /// walker and the checker see each change as one rename.
    fn change_tree(&mut self, deep_path: DeepPath, name: u8) -> Step {
        let (object, path, root) = (deep_path.object(), deep_path.path(name), self.root.clone());
        let (stamp, to) = (self.load.stamp(), (name + self.rng.random_range(1..NAMES)) % NAMES);
        let aside = format!("{}/{stamp}.aside", deep_path.dir(name));
        let rename =
            |from: &str, to: &str, flags| moved(rustix::fs::renameat_with(&root, from, &root, to, flags));
        let is_aside = match self.rng.random_range(0..8) {
            0 | 1 => {
                for dir in ["", "/d", "/d/e"] {
                    self.mkdir(&format!("{aside}{dir}"))?;
                }
                self.write_stamped(&format!("{aside}/{BRANCH}/leaf"), stamp)?;
                let plant = || rename(&aside, &path, RenameFlags::empty());
                self.call(object, Call::Create { name, stamp }, plant)? != Answer::Done
            }
            2 => {
                let fell = || rename(&path, &aside, RenameFlags::empty());
                self.call(object, Call::Remove { name }, fell)? == Answer::Done
            }
            way => {
                let (onto, flags) = match way {
                    3 | 4 => (Onto::Exchange, RenameFlags::EXCHANGE),
                    _ => (Onto::Refuse, RenameFlags::empty()),
                };
                let call = Call::Rename { from: name, to, onto };
                return self.call(object, call, || rename(&path, &deep_path.path(to), flags)).map(drop);
            }
        };
        if is_aside {
            // Without this sync a crash could bring the name back, with nothing left under it.
            self.sync_dir(&deep_path.dir(name))?;
            self.confirm();
            self.empty(&aside)?;
            self.remove(&aside, AtFlags::REMOVEDIR)?;
        }
        Ok(())
    }

    /// Walks `deep_path` to each of its ends. The same `way` takes the same path through the caches.
    pub fn walk(&mut self, deep_path: DeepPath, way: u32) -> Step {
        let (object, root) = (deep_path.object(), self.root.clone());
        let (counted, own_links) = match deep_path.kind() {
            Kind::Gate(latch) => return self.try_gate(object, latch, &deep_path.dir(0), way),
            Kind::Trees | Kind::Stubs => {
                let mut names = (0..NAMES).map(|name| (name + (way / 2) as u8 % NAMES) % NAMES);
                return names.try_for_each(|name| self.find_end(deep_path, name, way.is_multiple_of(2)));
            }
            Kind::CountedStubs => (deep_path.dir(0), 2),
            Kind::Links => (deep_path.file(), 1),
        };
        let held = if way.is_multiple_of(4) { Some(self.held_as(&counted, OFlags::RDONLY)?) } else { None };
        let count = || {
            let stat = held.map_or_else(|| stat_at(&root, &counted), |file| Ok(rustix::fs::fstat(file)?))?;
            Ok(Answer::Value((stat.st_nlink as u32).wrapping_sub(own_links)))
        };
        self.call(object, Call::Count, count).map(drop)
    }

    fn find_end(&mut self, deep_path: DeepPath, name: u8, by_opening: bool) -> Step {
        let (root, path) = (self.root.clone(), deep_path.path(name));
        let (leaf, inside) = (format!("{path}/{BRANCH}/leaf"), format!("{path}/."));
        let find = |excuse: &mut Excuse| match (deep_path.kind(), by_opening) {
            (Kind::Trees, true) => read_stamp(&root, &leaf, excuse),
            (Kind::Trees, false) => stat_stamp(&root, &leaf),
            (_, true) => open_at(&root, &inside, OFlags::RDONLY).map(|_| Ok(BLANK)),
            (_, false) => stat_at(&root, &inside).map(|_| Ok(BLANK)),
        };
        self.call_reading(deep_path.object(), Call::Lookup { name }, |excuse| to_answer(find(excuse)))
    }
}
