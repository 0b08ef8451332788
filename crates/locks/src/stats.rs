//! What the locks tell of themselves.

use std::collections::BTreeMap;
use std::time::Duration;

use allmend_format::NodeId;
use serde::Serialize;

use crate::{Key, Mode};

/// Counters since the mount, and then gauges.
#[derive(Clone, Debug, Default, Serialize)]
pub struct Stats {
    /// Guards handed out at once.
    pub hits: u64,
    /// Calls that had to wait.
    pub waits: u64,
    /// Waits that were logged for their length.
    pub long_waits: u64,
    /// Grants accepted.
    pub grants: u64,
    /// Those that brought a value.
    pub values: u64,
    /// Locks given up, wholly or in part, to another node.
    pub handoffs: u64,
    /// Locks given up unasked.
    pub evictions: u64,
    /// Exclusive locks that were downgraded or given back because they lay idle.
    pub idle_downgrades: u64,
    /// Times that [`lock_all`](crate::Locks::lock_all) dropped everything and started again.
    pub restarts: u64,
    /// Partitions that this node took over.
    pub takeovers: u64,
    /// Those whose table had to be rebuilt from the holders.
    pub rebuilds: u64,
    /// Times that it chose other keepers for a partition, because one was slow.
    pub detours: u64,
    /// Times that it had the cluster check on a node that kept it waiting.
    pub probes: u64,
    /// Batches in which the messages went.
    pub batches: u64,
    /// Messages sent, by kind.
    pub messages: BTreeMap<&'static str, u64>,
    /// Requests made, by the space of their keys: for shared locks, and for exclusive ones.
    pub requests: BTreeMap<u8, [u64; 2]>,
    /// Locks held now.
    pub cached: usize,
    /// Keys known as a holder: held, pinned or asked for.
    pub entries: usize,
    /// Copies of partitions kept.
    pub copies: usize,
    /// Keys listed in those copies.
    pub kept: usize,
    /// Keys for which this node, as first keeper, has a queue.
    pub queues: usize,
    /// Partitions that it is still taking over.
    pub taking_over: usize,
}

impl Stats {
    pub(crate) fn count_message(&mut self, kind: &'static str) {
        *self.messages.entry(kind).or_default() += 1;
    }
}

/// A caller on this node that is waiting for a lock.
#[derive(Clone, Debug, Serialize)]
pub struct Wait {
    /// The lock.
    pub key: Key,
    /// How it wants it.
    pub mode: Mode,
    /// For how long so far.
    pub waited: Duration,
    /// Who is in the way, as far as is known: a holder, a keeper, or this node itself.
    pub on: Option<NodeId>,
    /// Whether that node is suspected or dead.
    pub stalled: bool,
}

/// A lock that this node often has to hand on.
#[derive(Clone, Copy, Debug, Serialize)]
pub struct Hot {
    /// The lock.
    pub key: Key,
    /// How often lately: the counts are halved whenever too many keys have one.
    pub handoffs: u64,
}
