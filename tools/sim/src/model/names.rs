//! The names of one plot: a few in each common directory, and all that lies below those.

use std::cell::OnceCell;
use std::collections::BTreeMap;
use std::fmt;
use std::rc::Rc;

use allmend_fs::{Error, Rename};

use super::{Ident, Kind, Outcome, Role, State, Step};

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Name {
    pub dir: Ident,
    pub number: u8,
}

/// The file behind an id. A listing gives only the id; whose it is may come out later, or never.
#[derive(Clone, Default)]
pub struct Alias(pub Rc<OnceCell<Ident>>);

#[derive(Clone, Debug)]
pub enum Op {
    Make(Name, Ident),
    Link(Name, Ident),
    Unlink(Name),
    Rmdir(Name),
    Rename(Name, Name, Rename),
    Sees(Name, Option<Alias>),
    /// One step of a path, for which a directory that is gone is like an empty one.
    Finds(Name, Option<Ident>),
    /// A `link` found this file by this name, and then said that it or the new name's directory was gone.
    CannotLink(Name, Ident, Ident),
    /// The name stands for something that cannot be opened as a regular file, or its directory is gone.
    SeesIrregular(Name),
    SeesLinks(Ident, u32),
    SeesParent(Ident, Alias),
    /// Of the names that lead to one file, or of all.
    Confirm(Option<Ident>),
    /// Of the names in one directory.
    Fsync(Ident),
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct Names(BTreeMap<Name, Ident>);

impl State for Names {
    type Op = Op;

    fn role(op: &Op, outcome: &Outcome) -> Role {
        match (op, outcome) {
            (Op::Confirm(_), _) => Role::Confirmation,
            (Op::Fsync(_), _) => Role::Fsync,
            (Op::Sees(..) | Op::SeesIrregular(_) | Op::SeesLinks(..) | Op::SeesParent(..), _) => {
                Role::Observation
            }
            (Op::Finds(..) | Op::CannotLink(..), _) | (_, Outcome::Refused(_)) => Role::Observation,
            _ => Role::Change,
        }
    }

    fn step(&self, op: &Op, outcome: &Outcome) -> Step<Self> {
        let objections = self.objections(op);
        if let Outcome::Refused(error) = outcome {
            return Step::same_if(objections.iter().any(|objection| objection.errno() == error.errno()));
        }
        let changed = |changes: &[(Name, Option<Ident>)]| {
            let mut next = self.clone();
            for (name, target) in changes {
                match target {
                    Some(target) => next.0.insert(*name, *target),
                    None => next.0.remove(name),
                };
            }
            Step::Becomes(next)
        };
        match op {
            _ if !objections.is_empty() => Step::Impossible,
            Op::Make(name, file) | Op::Link(name, file) => changed(&[(*name, Some(*file))]),
            Op::Unlink(name) | Op::Rmdir(name) => changed(&[(*name, None)]),
            Op::Rename(from, to, _) if self.get(from) == self.get(to) => changed(&[]),
            Op::Rename(from, to, rule) => {
                changed(&[(*from, self.get(to).filter(|_| *rule == Rename::Exchange)), (*to, self.get(from))])
            }
            Op::Sees(name, seen) => Step::same_if(match (self.get(name), seen) {
                (Some(file), Some(seen)) => seen.may_be(file),
                (file, seen) => file.is_none() && seen.is_none(),
            }),
            Op::Finds(name, found) => Step::same_if(self.get(name) == *found),
            Op::CannotLink(name, file, dir) => {
                Step::same_if(self.get(name).is_none() || self.links(*file) == 0 || self.links(*dir) == 0)
            }
            Op::SeesIrregular(name) => Step::same_if(
                self.links(name.dir) == 0 || self.get(name).is_some_and(|it| it.kind != Kind::Regular),
            ),
            Op::SeesLinks(file, links) => Step::same_if(self.links(*file) == *links),
            Op::SeesParent(dir, seen) => Step::same_if(self.parent(*dir).is_some_and(|it| seen.may_be(it))),
            Op::Confirm(_) | Op::Fsync(_) => Step::Same,
        }
    }

    fn upholds(&self, seen: &Self, op: &Op) -> bool {
        let file = match op {
            Op::Confirm(Some(file)) => file,
            Op::Fsync(dir) => return self.entries(*dir).eq(seen.entries(*dir)),
            _ => return self == seen,
        };
        let leads_to_file = |target: Ident| {
            target == *file || seen.names_of(*file).any(|name| seen.is_within(name.dir, target))
        };
        seen.0.iter().all(|(name, target)| !leads_to_file(*target) || self.get(name) == Some(*target))
    }
}

impl Names {
    /// Every error that `op` may fail with. Where several apply, the documents do not say which wins.
    fn objections(&self, op: &Op) -> Vec<Error> {
        let mut errors = Vec::new();
        let mut object = |applies: bool, error: Error| errors.extend(applies.then_some(error));
        let names = match op {
            Op::Make(name, _)
            | Op::Link(name, _)
            | Op::Unlink(name)
            | Op::Rmdir(name)
            | Op::Sees(name, _) => [name, name],
            Op::Rename(from, to, _) => [from, to],
            _ => return errors,
        };
        let (old, new) = (self.get(names[0]), self.get(names[1]));
        let is_gone = names.iter().any(|name| self.links(name.dir) == 0)
            || matches!(op, Op::Link(_, file) if self.links(*file) == 0);
        object(is_gone, Error::NotFound);
        object(is_gone, Error::Stale);
        let mut removal = None;
        match (op, old) {
            (Op::Sees(..), _) => {}
            (Op::Make(..) | Op::Link(..), _) => object(old.is_some(), Error::Exists),
            (_, None) => object(true, Error::NotFound),
            (Op::Rename(from, to, rule), Some(moved)) => {
                object(self.is_within(to.dir, moved), Error::Invalid);
                match (rule, new) {
                    (Rename::NoReplace, Some(_)) => object(true, Error::Exists),
                    (Rename::Exchange, None) => object(true, Error::NotFound),
                    (Rename::Exchange, Some(other)) => {
                        object(self.is_within(from.dir, other), Error::Invalid)
                    }
                    (_, other) => removal = other.filter(|it| *it != moved).zip(Some(moved.is_directory())),
                }
            }
            (_, Some(file)) => removal = Some((file, matches!(op, Op::Rmdir(_)))),
        }
        if let Some((file, as_directory)) = removal {
            object(self.0.keys().any(|name| name.dir == file), Error::NotEmpty);
            object(file.is_directory() && !as_directory, Error::IsDirectory);
            object(!file.is_directory() && as_directory, Error::NotDirectory);
        }
        object(matches!(op, Op::Link(_, file) if file.is_directory()), Error::NotPermitted);
        errors
    }

    fn get(&self, name: &Name) -> Option<Ident> {
        self.0.get(name).copied()
    }

    fn entries(&self, dir: Ident) -> impl Iterator<Item = (&Name, &Ident)> {
        self.0.iter().filter(move |(name, _)| name.dir == dir)
    }

    fn names_of(&self, file: Ident) -> impl Iterator<Item = &Name> {
        self.0.iter().filter(move |(_, target)| **target == file).map(|(name, _)| name)
    }

    fn parent(&self, dir: Ident) -> Option<Ident> {
        self.names_of(dir).next().map(|name| name.dir)
    }

    fn is_within(&self, dir: Ident, top: Ident) -> bool {
        std::iter::successors(Some(dir), |dir| self.parent(*dir)).any(|dir| dir == top)
    }

    fn links(&self, file: Ident) -> u32 {
        let subdirectories = self.0.iter().filter(|(name, target)| name.dir == file && target.is_directory());
        match self.names_of(file).count() {
            0 if file.kind != Kind::Common => 0,
            _ if file.is_directory() => 2 + subdirectories.count() as u32,
            names => names as u32,
        }
    }
}

impl Alias {
    fn may_be(&self, file: Ident) -> bool {
        self.0.get().is_none_or(|known| *known == file)
    }
}

impl fmt::Debug for Alias {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self.0.get() {
            Some(file) => file.fmt(f),
            None => f.write_str("something"),
        }
    }
}

impl fmt::Debug for Name {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:?}/{}", self.dir, self.number)
    }
}
