//! Shared directories: the lock stays with one node, the *owner*, and the requests travel.
//!
//! Passing a directory's lock costs three disk writes and a round of messages, one after another, for every
//! change. An owner makes many nodes' changes in one commit. Any node can be one, for any number of directories,
//! and file data never passes through it. Everything here rests on one rule:
//!
//! **A name is given to a file, or taken from it, only under that file's exclusive lock.**
//!
//! - `ownership`: when a node becomes an owner, and when it stops.
//! - `route`, `query`, `stat`: finding the owner, and reading the directory there.
//! - `access`, `known`: what other nodes may remember without asking.
//! - `changes`, `listing`: telling them only what is new.
//!
//! A change is made where its files' locks are. Either way it is one request, and one commit of the owner's decides it.
//!
//! - `requester`, `update`, `prepared`, `spare`: the files stay with the node that asks.
//! - `forward`, `credentials`, `completion`: the owner takes the files, and runs the whole call.
//! - `deadline`: neither kind of request outlives the node or the caller that sent it.

mod access;
mod changes;
mod completion;
mod credentials;
mod deadline;
mod forward;
mod known;
mod listing;
mod ownership;
mod prepared;
mod query;
mod requester;
mod route;
mod spare;
mod stat;
mod update;

pub(crate) use access::Accesses;
pub(super) use access::Description;
pub(super) use changes::ChangeLog;
use completion::CallId;
pub(super) use completion::Tags;
pub(super) use deadline::Deadline;
pub(super) use forward::{Call, Forwarded};
pub(crate) use known::{KnownNames, Name};
pub(super) use listing::Listings;
pub(crate) use ownership::Ownership;
pub(crate) use query::DirQuery;
pub(super) use query::ReadAt;
pub(super) use requester::Requester;
pub(super) use route::{LockOrOwner, Routes, TRIES_MAX};
pub(super) use spare::Spares;

impl super::Directories {
    /// Answers other nodes about the directories that this one owns.
    pub fn serve(&self) {
        self.serve_query::<stat::Stat>();
        self.serve_query::<super::lookup::Find>();
        self.serve_query::<listing::List>();
        self.serve_query::<access::Describe>();
        self.serve_query::<prepared::IsNamed>();
        self.serve_query::<CallId>();
        self.serve_updates();
        self.serve_forwarded_calls();
        self.serve_renewals();
    }
}
