//! Proof of holding a lock, and of having pinned it.

use std::fmt;
use std::rc::Rc;

use bytes::Bytes;

use crate::key::{Key, Mode};
use crate::node::Node;

/// While this exists the lock stays on this node, and no conflicting guard exists here or elsewhere.
/// The exception is a shared guard that has become [void](Guard::is_void).
#[must_use = "the lock is free again when the guard is dropped"]
pub struct Guard {
    node: Rc<Node>,
    key: Key,
    mode: Mode,
}

impl Guard {
    /// Takes charge of a guard that the cache has counted.
    pub(crate) fn counted(node: &Rc<Node>, key: Key, mode: Mode) -> Self {
        Self { node: node.clone(), key, mode }
    }

    /// The lock.
    pub fn key(&self) -> Key {
        self.key
    }

    /// What was asked for. The node may hold more.
    pub fn mode(&self) -> Mode {
        self.mode
    }

    /// What the last exclusive holder sent along, if nobody can have changed anything since. It can be
    /// taken once for each grant, and only through the first guards.
    pub fn take_value(&self) -> Option<Bytes> {
        self.node.with(|state| state.cache.take_value(self.key))
    }

    /// Whether the keeper lacks a value, and has asked this node for [one](crate::Holder::value).
    pub fn is_asked_for_value(&self) -> bool {
        self.node.with(|state| state.cache.is_offered(self.key))
    }

    /// Whether another node is known to be waiting for the lock.
    pub fn is_wanted(&self) -> bool {
        self.node.with(|state| state.cache.is_wanted(self.key))
    }

    /// Whether the lock was lost with this node's lease, so that what it covers may have changed. That can happen
    /// to a shared guard at any `await`. A no counts only under a valid lease.
    pub fn is_void(&self) -> bool {
        self.node.with(|state| state.cache.is_void(self.key))
    }

    /// Whether a silent node has lost this lock with its lease, and may not have downconverted it yet. It answers
    /// nothing under it, but what heeds no lease is still there.
    pub fn has_void_readers(&self) -> bool {
        self.node.with(|state| state.cache.void_reader(self.key).is_some())
    }

    /// Whether a node may have died with this lock held exclusively, while another had it pinned. A no speaks only of the nodes
    /// that the view still lists as [retained](allmend_cluster::View::retained). This sends nothing.
    pub fn may_follow_dead_writer(&self) -> bool {
        self.node.with(|state| state.cache.pinned_as_of(self.key).is_some())
    }

    /// Marks the key as in use here, for as long as the pin lasts. Sends nothing.
    pub fn pin(&self) -> Pin {
        Pin::new(&self.node, self.key)
    }

    /// While the lock is sticky, [`lock_or_holder`](crate::Locks::lock_or_holder) on other nodes names
    /// this node and leaves the lock here. Only a lock that the node holds exclusively can be sticky.
    /// The mark outlasts the guard, and ends when the lock is given up.
    pub fn set_sticky(&self, sticky: bool) {
        self.node.with(|state| state.cache.set_sticky(&mut state.post, self.key, sticky));
    }
}

impl Drop for Guard {
    fn drop(&mut self) {
        self.node.with(|state| state.cache.drop_guard(&mut state.post, self.key, self.mode));
    }
}

impl fmt::Debug for Guard {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "Guard({}, {:?})", self.key, self.mode)
    }
}

/// Outlives the lock and conflicts with nothing, but shows in
/// [`pinned_elsewhere`](crate::Locks::pinned_elsewhere) on other nodes.
#[must_use = "the key is unpinned when the pin is dropped"]
pub struct Pin {
    node: Rc<Node>,
    key: Key,
}

impl Pin {
    fn new(node: &Rc<Node>, key: Key) -> Self {
        node.with(|state| state.cache.pin(key));
        Self { node: node.clone(), key }
    }

    /// The lock.
    pub fn key(&self) -> Key {
        self.key
    }
}

impl Clone for Pin {
    fn clone(&self) -> Self {
        Self::new(&self.node, self.key)
    }
}

impl Drop for Pin {
    fn drop(&mut self) {
        self.node.with(|state| state.cache.unpin(&mut state.post, self.key));
    }
}

impl fmt::Debug for Pin {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "Pin({})", self.key)
    }
}

/// Allows a key to be [created](crate::Locks::create) after others with higher serials, however long after.
#[must_use = "the key is expected only while this lives"]
pub struct Birth {
    node: Rc<Node>,
    key: Key,
}

impl Birth {
    pub(crate) fn expect(node: &Rc<Node>, key: Key) -> Self {
        node.with(|state| state.cache.births().expect(key));
        Self { node: node.clone(), key }
    }
}

impl Drop for Birth {
    fn drop(&mut self) {
        self.node.with(|state| state.cache.births().stop_expecting(self.key));
    }
}
