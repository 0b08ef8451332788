//! What a node does with its locks when it finds that its lease was declared void.
//!
//! Keepers with that view pass over its shared locks. So each is marked *void*: it admits nobody, and is
//! downconverted before it is asked for again. Until the view trusts the node once more, it asks for nothing,
//! and a downgrade leaves a void lock too. Whatever it sends after that brings the keeper's view along.
//!
//! The node that gets such a lock exclusively is told whom it has passed. These *void readers* answer no
//! call, but their kernels may still show pages.

use allmend_env::reached;
use allmend_format::NodeId;
use rustc_hash::FxHashMap;

use super::Cache;
use super::lock::Lock;
use crate::key::{Key, Level};
use crate::message::Ticket;
use crate::post::Post;

#[derive(Default)]
pub(super) struct Voids {
    /// How many of this node's locks are void.
    pub count: usize,
    /// Those that nothing has started to downconvert. The last go first.
    pub backlog: Vec<Key>,
    /// For the locks that are held exclusively here, the void readers that are not known to have let go.
    pub readers: FxHashMap<Key, Vec<NodeId>>,
}

impl Lock<'_> {
    /// Marks the lock as void, if it is held shared.
    pub(super) fn void_if_shared(&mut self) {
        if self.entry.level == Level::Shared && !std::mem::replace(&mut self.entry.is_void, true) {
            self.books.voids.count += 1;
            self.books.voids.backlog.push(self.key);
        }
    }
}

impl Cache {
    /// Disowns every shared lock, and every grant that may be on its way. The upgrade of a void lock would
    /// carry a stale copy into the exclusive one.
    pub(super) fn become_void(&mut self, post: &mut Post) {
        for key in self.busy_keys() {
            self.update(post, key, |lock| lock.close_ticket());
        }
        let entries = self.shards.iter().flat_map(|shard| &shard.entries);
        let shared = entries.filter(|(_, entry)| entry.level == Level::Shared);
        // Those in use come last, to be downconverted first: the kernel may start a timeout of theirs late.
        let mut shared: Vec<_> = shared.map(|(key, entry)| (entry.used, *key)).collect();
        shared.sort_by_key(|(used, _)| *used);
        for (_, key) in shared {
            self.update(post, key, |lock| lock.void_if_shared());
        }
    }

    pub(crate) fn is_void(&mut self, key: Key) -> bool {
        self.books.voids.count > 0 && self.entry(key).is_some_and(|entry| entry.is_void)
    }

    /// Starts to downconvert `key` if it is void, and says whether it is.
    pub(crate) fn downconvert_if_void(&mut self, post: &mut Post, key: Key) -> bool {
        let is_void = self.is_void(key);
        if is_void {
            self.evict(post, key);
        }
        is_void
    }

    pub(crate) fn has_void_backlog(&self) -> bool {
        !self.books.voids.backlog.is_empty()
    }

    /// Starts to downconvert up to `count` void locks.
    pub(crate) fn work_off_voids(&mut self, post: &mut Post, count: usize) {
        let backlog = &mut self.books.voids.backlog;
        for key in backlog.split_off(backlog.len().saturating_sub(count)) {
            if self.downconvert_if_void(post, key) {
                reached("a void lock was surrendered in the background");
            }
        }
    }

    /// A void reader that the grant of `key` has passed, and that grant's ticket.
    pub(crate) fn void_reader(&mut self, key: Key) -> Option<(NodeId, Ticket)> {
        let reader = *self.books.voids.readers.get(&key)?.first()?;
        Some((reader, self.guarded(key).ticket))
    }

    /// Notes that `reader` has let go of what the grant for `ticket` passed. A later grant may have passed it
    /// anew.
    pub(crate) fn strike_void_reader(&mut self, key: Key, (reader, ticket): (NodeId, Ticket)) {
        if self.entry(key).is_some_and(|entry| entry.ticket == ticket)
            && let Some(readers) = self.books.voids.readers.get_mut(&key)
        {
            readers.retain(|other| *other != reader);
        }
    }
}
