//! What the documents promise, as plain sequential code, and the search that holds a history to it.
//!
//! The volume is cut into *subjects* that no call spans: the names of one *plot*, and the inside of
//! one file. Each is checked alone, which is enough (linearizability is local) and keeps the search
//! small. Nothing here looks inside a node, so it holds however and wherever a call is carried out.

pub mod contents;
pub mod file;
mod foresight;
pub mod names;
mod needs;
pub mod rights;
pub mod search;
#[cfg(test)]
mod tests;

use std::fmt;

use allmend_fs::{Error, FileKind};

/// A file as the model knows it. The serial is given to the file as its owner, so that a file can be
/// recognised even if the call that made it was never answered.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Ident {
    pub serial: u32,
    pub kind: Kind,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Kind {
    /// A directory that is there throughout, in which every plot has names.
    Common,
    Directory,
    Regular,
    Symlink,
    Fifo,
}

impl Kind {
    pub fn real(self) -> FileKind {
        match self {
            Self::Common | Self::Directory => FileKind::Directory,
            Self::Regular => FileKind::Regular,
            Self::Symlink => FileKind::Symlink,
            Self::Fifo => FileKind::Fifo,
        }
    }
}

impl Ident {
    pub fn is_directory(self) -> bool {
        matches!(self.kind, Kind::Common | Kind::Directory)
    }
}

impl fmt::Debug for Ident {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:?}#{}", self.kind, self.serial)
    }
}

/// How a call ended.
#[derive(Clone, Debug)]
pub enum Outcome {
    /// Its node died first. It may have happened, up to when that node was recovered.
    Unanswered,
    Done,
    Refused(Error),
}

/// What an operation makes of a state.
pub enum Step<S> {
    /// It cannot have ended as it did in this state.
    Impossible,
    Same,
    Becomes(S),
}

impl<S> Step<S> {
    fn same_if(agrees: bool) -> Self {
        if agrees { Self::Same } else { Self::Impossible }
    }
}

/// What an operation is to the search.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Role {
    Change,
    /// It only tells of the state, so the first moment that agrees with it is as good as any.
    Observation,
    /// A `close` or a sync, which covers what its own node did.
    Confirmation,
    /// An `fsync`, which covers what any node did.
    Fsync,
}

/// The state of one subject.
pub trait State: Clone + Default + Eq + std::hash::Hash + fmt::Debug {
    type Op: fmt::Debug;

    fn role(op: &Self::Op, outcome: &Outcome) -> Role;

    fn step(&self, op: &Self::Op, outcome: &Outcome) -> Step<Self>;

    /// Whether `op` may stay in its node's memory for as long as nobody asks for it.
    fn may_linger(_op: &Self::Op) -> bool {
        false
    }

    /// What each of `ops` needs of the others, if that can be told. Every confirmation must then cover every change.
    fn needs(_ops: &[(&Self::Op, &Outcome)]) -> Option<Vec<needs::Need>> {
        None
    }

    /// A guess at `ops` with more said of them, so that any order of those is one of these too.
    fn pinned(_ops: &[&Self::Op]) -> Option<Vec<Self::Op>> {
        None
    }

    /// This state without what those needs look after.
    fn outline(&self) -> Self {
        self.clone()
    }

    /// Whether this, which a crash would leave, has all of `seen` that the confirmation `op` covers.
    fn upholds(&self, seen: &Self, op: &Self::Op) -> bool;

    /// Notes that `op`, which led from `before` to this state, is going to be lost.
    fn note_loss(&mut self, _before: &Self, _op: &Self::Op) {}

    /// This state, with the traces that the changes noted in `lost` may leave.
    fn scarred_by(&self, _lost: &Self) -> Option<Self> {
        None
    }
}
