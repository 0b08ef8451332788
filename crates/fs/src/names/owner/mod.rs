//! Shared directories: the lock stays with one node, the *owner*, and the requests travel.
//!
//! Passing a directory's lock costs three disk writes and a round of messages, one after another, for every
//! change. An owner makes many nodes' changes in one commit. Any node can be one, for any number of directories,
//! and file data never passes through it. Everything here rests on one rule:
//!
//! **A name is given to a file, or taken from it, only under that file's exclusive lock.**
//!
//! - `tenure`: when a node becomes an owner, and when it stops.
//! - `route`: finding the owner, and asking it questions.
//! - `access`, `known`: what other nodes may remember without asking.
//! - `asker`, `update`, `prepared`: a change whose files stay with the node that asks for it.

mod access;
mod asker;
mod known;
mod prepared;
mod route;
mod tenure;
mod update;

pub(crate) use access::Accesses;
pub(super) use access::Description;
pub(super) use asker::Asker;
pub(crate) use known::KnownNames;
pub(crate) use route::{Consulted, Question};
pub(super) use route::{Reach, Routes};
pub(crate) use tenure::Tenure;

impl crate::Fs {
    /// Answers other nodes about the directories that this one owns.
    pub(crate) fn serve_directories(&self) {
        self.serve_question::<crate::attr::Stat>();
        self.serve_question::<crate::xattr::GetXattr>();
        self.serve_question::<super::lookup::Find>();
        self.serve_question::<super::list::List>();
        self.serve_question::<access::Describe>();
        self.serve_question::<prepared::IsNamed>();
        self.serve_updates();
    }
}
