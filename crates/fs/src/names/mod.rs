//! Directories, and the calls that read and change their names.
//!
//! Each change is one transaction over every inode that it touches, unless another node is the directory's
//! `owner`. Whatever the kernel has found by its lookups is checked again here under the locks, since another
//! node may have been quicker.

mod damaged;
mod entries;
mod hints;
mod lineage;
mod list;
mod lookup;
mod make;
mod moves;
mod owner;
mod prefetch;
mod remove;
mod rename;
mod scope;
mod shown;
mod unnamed;

pub use make::LINKS_MAX;
pub use moves::{Place, Presence};
pub(crate) use owner::{Consulted, KnownNames, Name, Ownership, Question};

/// What a node knows of directories, besides the inodes whose locks it has.
#[derive(Default)]
pub(crate) struct Directories {
    hints: hints::Hints,
    pub damaged: damaged::Damaged,
    routes: owner::Routes,
    pub accesses: owner::Accesses,
    listings: owner::Listings,
    lanes: owner::Lanes,
    pending_requests: owner::PendingRequests,
    shown: shown::Shown,
    moves: moves::Moves,
    pub walks: prefetch::Walks,
}
