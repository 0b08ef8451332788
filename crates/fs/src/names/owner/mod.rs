//! Shared directories: the lock stays with one node, the *owner*, and the requests travel.
//!
//! Passing a directory's lock costs three disk writes and a round of messages, one after another, for every
//! change. An owner makes many nodes' changes in one commit. Any node can be one, for any number of directories,
//! and file data never passes through it. Everything here rests on one rule:
//!
//! **A name is given to a file, or taken from it, only under that file's exclusive lock.**
//!
//! - `ownership`: when a node becomes an owner, and when it stops.
//! - `route`: finding the owner, and asking it questions.
//! - `access`, `known`: what other nodes may remember without asking. `vacancy`: what they may guess.
//! - `listing`: telling them only what is new.
//!
//! A change is made where its files' locks are. Either way it is one request, and one commit of the owner's decides it.
//!
//! - `asker`, `update`, `prepared`: the files stay with the node that asks.
//! - `forward`, `convoy`, `credentials`, `receipt`: the owner takes the files, and runs the whole call.
//! - `batch`: requests of both kinds share their round trip under the directory's lock.
//! - `pending_request`, `reading`, `hush`: neither request takes effect after its call has failed.
//! - `sent`: what became of an update whose asker has ended.

mod access;
mod asker;
mod batch;
mod convoy;
mod credentials;
mod forward;
mod hush;
mod known;
mod listing;
mod ownership;
mod pending_request;
mod prepared;
mod reading;
mod receipt;
mod route;
mod update;
mod vacancy;

pub(crate) use access::Accesses;
pub(super) use access::Description;
pub(super) use asker::Asker;
pub(super) use batch::Batches;
pub(super) use convoy::Convoys;
pub(super) use forward::Call;
pub(super) use hush::Hushes;
pub use listing::Bookmark;
pub(super) use listing::Listings;
pub(super) use ownership::Spread;
pub(super) use pending_request::{Order, PendingRequests};
pub(crate) use receipt::CallId;
pub(super) use receipt::Lanes;
pub(super) use route::{Reach, Routes, TRIES_MAX};
pub use vacancy::NewName;

impl crate::Fs {
    /// Answers other nodes about the directories that this one owns.
    pub(crate) fn serve_directories(&self) {
        self.serve_question::<crate::attr::Stat>();
        self.serve_question::<crate::xattr::GetXattr>();
        self.serve_question::<crate::xattr::ListXattrs>();
        self.serve_question::<crate::data::Read>();
        self.serve_question::<super::lookup::Find>();
        self.serve_question::<listing::List>();
        self.serve_question::<access::Describe>();
        self.serve_question::<prepared::IsNamed>();
        self.serve_question::<CallId>();
        self.serve_series();
        self.serve_updates();
        self.serve_forwarded_calls();
        self.serve_pending_requests();
    }
}
