//! Directories, and the calls that read and change their names.
//!
//! Each change is one transaction over every inode that it touches, unless the directory is so hot
//! that it has a `holder`. Whatever the kernel has found by its lookups is checked again here under the
//! locks, since another node may have been quicker.

mod access;
mod afar;
mod ahead;
mod entries;
mod hints;
mod holder;
mod lineage;
mod list;
mod lookup;
mod make;
mod remove;
mod rename;
mod scope;
mod swap;
mod trail;

pub(crate) use holder::{Consulted, Question, Tenure};

/// What a node knows of directories, besides the inodes whose locks it has.
#[derive(Default)]
pub(crate) struct Directories {
    hints: hints::Hints,
    holders: holder::Holders,
    pub accesses: access::Accesses,
    walks: ahead::Walks,
}

impl crate::Fs {
    /// Answers other nodes about the directories that this one holds.
    pub(crate) fn serve_directories(&self) {
        self.serve_question::<crate::attr::Stat>();
        self.serve_question::<crate::xattr::GetXattr>();
        self.serve_question::<access::GetPermissions>();
        self.serve_question::<lookup::Find>();
        self.serve_question::<list::List>();
        self.serve_question::<make::Inherit>();
        self.serve_swaps();
    }
}
