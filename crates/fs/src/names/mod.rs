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
mod open_files;
mod owner;
mod passing;
mod pledges;
mod prefetch;
mod relink;
mod remove;
mod rename;
mod resumed;
mod scope;
mod shown;
mod unnamed;
mod upgrades;

use allmend_env::{Task, spawn};
use allmend_format::FileId;
use allmend_locks::Guard;
use futures::future::LocalBoxFuture;
pub(crate) use owner::CallId;

use crate::inode::{Exclusive, Inode, Namespace, Shared};
use crate::{Fs, Result};

pub(crate) use self::relink::Terms;
pub(crate) use self::remove::Keeping;
pub(crate) use entries::check_name;
pub use make::{CREATE_TRIES_MAX, LINKS_MAX};
pub use moves::Place;
pub use open_files::FileRename;
pub use owner::Bookmark;
pub use owner::NewName;
pub use pledges::{Followers, Turn};

/// What a node knows of directories, besides the inodes whose locks it has.
#[derive(Default)]
pub(crate) struct Directories {
    hints: hints::Hints,
    pub damaged: damaged::Damaged,
    routes: owner::Routes,
    pub accesses: owner::Accesses,
    listings: owner::Listings,
    lanes: owner::Lanes,
    spread: owner::Spread,
    batches: owner::Batches,
    convoys: owner::Convoys,
    pending_requests: owner::PendingRequests,
    pub hushes: owner::Hushes,
    pub shown: shown::Shown,
    moves: moves::Moves,
    pledges: pledges::Pledges,
    upgrades: upgrades::Upgrades,
    journals: passing::Journals,
    walks: prefetch::Walks,
    series: prefetch::Series,
}

impl Namespace for Fs {
    fn resolve(&self, locked: Exclusive) -> LocalBoxFuture<'_, Result<Option<Exclusive>>> {
        Box::pin(self.resolve_left_behind(locked))
    }

    fn is_known_to_exist(&self, file: FileId) -> bool {
        file == self.root() || self.is_open(file) || self.directories.damaged.contains(file)
    }

    fn may_lack_size(&self, held: &Guard) -> bool {
        self.may_have_dead_extender(held)
    }

    fn spread_size_of<'a>(&'a self, file: &'a Inode) -> LocalBoxFuture<'a, Result<()>> {
        Box::pin(self.spread_size(file))
    }

    fn write_back_for_reader(&self, locked: Shared) -> Task<Shared> {
        let fs = self.strong();
        spawn(async move {
            fs.write_back_beside_readers(&locked.inode).await;
            locked
        })
    }

    fn note_read(&self, dir: FileId, name: &[u8]) {
        self.directories.shown.note(dir, name);
    }

    fn prefetch_trail(&self, trail: Vec<FileId>) {
        self.follow(trail);
    }
}
