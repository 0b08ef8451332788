//! All that the state machines see of the world: the placement, and a batch of messages for each peer.
//!
//! Messages to one peer stay in order. An urgent one has its batch sent at the end of this turn of the
//! event loop; a lazy one waits for company, or for the next tick.

use std::collections::BTreeSet;
use std::rc::Rc;

use allmend_format::NodeId;
use bytes::Bytes;
use rustc_hash::FxHashMap;

use crate::Stats;
use crate::births::Watermarks;
use crate::keeper::{LastWriters, Values};
use crate::message::{self, Epoch, Message};
use crate::placement::{Partition, Placement};
use crate::route::Detours;

/// How soon a message must go.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Pace {
    Lazy,
    Urgent,
}

struct Batch {
    pace: Pace,
    bytes: Vec<u8>,
    /// The last detour that it tells of.
    told: Option<(Partition, Epoch)>,
}

pub(crate) struct Post {
    pub me: NodeId,
    pub placement: Rc<Placement>,
    pub detours: Detours,
    /// Set when the view or a detour has changed, or a node has been found slow.
    pub is_rerouted: bool,
    /// The partitions to which a request has gone while somebody was known to be slow.
    pub to_check: Vec<Partition>,
    pub last_writers: LastWriters,
    pub values: Values,
    /// What creators have lately said that they have let go of.
    pub let_go: FxHashMap<NodeId, Watermarks>,
    pub stats: Stats,
    /// What is waiting to go to each peer.
    batches: FxHashMap<NodeId, Batch>,
    /// The peers whose batches are urgent.
    urgent: Vec<NodeId>,
    /// The nodes that the cluster is to check on.
    probes: BTreeSet<NodeId>,
    /// The watermarks of silent creators that were asked for in this view. `None` until they have been read.
    watermarks: FxHashMap<NodeId, Option<Watermarks>>,
    /// The creators whose watermarks are yet to be fetched.
    to_fetch: Vec<NodeId>,
}

impl Post {
    pub(crate) fn new(me: NodeId, placement: Rc<Placement>) -> Self {
        let (stats, batches, urgent, probes, watermarks, to_fetch) = Default::default();
        let (detours, is_rerouted, to_check, last_writers) = Default::default();
        Self {
            me,
            placement,
            detours,
            is_rerouted,
            to_check,
            last_writers,
            values: Values::default(),
            let_go: FxHashMap::default(),
            stats,
            batches,
            urgent,
            probes,
            watermarks,
            to_fetch,
        }
    }

    /// The keepers of `partition` as far as this node knows: its detour's, or else the view's.
    pub(crate) fn keepers(&self, partition: Partition) -> &[NodeId] {
        self.detours.get(partition).map_or_else(|| self.placement.keepers(partition), |(_, keepers)| keepers)
    }

    pub(crate) fn first_keeper(&self, partition: Partition) -> Option<NodeId> {
        self.keepers(partition).first().copied()
    }

    /// The epoch in which those keepers would begin.
    pub(crate) fn epoch(&self, partition: Partition) -> Epoch {
        let plain = Epoch { view: self.placement.view_number, detour: 0 };
        self.detours.get(partition).map_or(plain, |(epoch, _)| *epoch)
    }

    pub(crate) fn send(&mut self, to: NodeId, pace: Pace, message: Message) {
        if !self.detours.is_empty() {
            self.tell_of_detour(to, pace, message.partition(&self.placement));
        }
        self.stats.count_message(message.kind());
        message::append(&mut self.batch(to, pace).bytes, &message);
    }

    /// Tells a node of the detour that `partition` takes, if it takes one.
    pub(crate) fn tell_of_detour(&mut self, to: NodeId, pace: Pace, partition: Partition) {
        let Some(&(epoch, _)) = self.detours.get(partition).filter(|_| to != self.me) else { return };
        let (batch, message) = (self.batch(to, pace), Message::Detour(partition, epoch));
        if batch.told.replace((partition, epoch)) != batch.told {
            message::append(&mut batch.bytes, &message);
            self.stats.count_message(message.kind());
        }
    }

    /// The batch for a peer, which is to go at `pace` or sooner.
    fn batch(&mut self, to: NodeId, pace: Pace) -> &mut Batch {
        let new = || Batch { pace: Pace::Lazy, bytes: Vec::with_capacity(128), told: None };
        let batch = self.batches.entry(to).or_insert_with(new);
        if pace == Pace::Urgent && std::mem::replace(&mut batch.pace, pace) == Pace::Lazy {
            self.urgent.push(to);
        }
        batch
    }

    /// Sends to the first keeper of `partition`, if it has one.
    pub(crate) fn send_to_keeper(&mut self, partition: Partition, pace: Pace, message: Message) {
        if self.detours.is_anybody_slow() && message.is_request() {
            self.to_check.push(partition);
        }
        if let Some(keeper) = self.first_keeper(partition) {
            self.send(keeper, pace, message);
        }
    }

    /// Has the cluster check on a node that keeps us waiting, and suspect it if it is silent.
    pub(crate) fn probe(&mut self, node: NodeId) {
        if node != self.me && (self.placement.is_responsive(node) || self.placement.is_void(node)) {
            self.probes.insert(node);
        }
    }

    /// The watermarks of a silent `creator`, if they have been read. Otherwise they are sent for.
    pub(crate) fn watermarks_of(&mut self, creator: NodeId) -> Option<&Watermarks> {
        let send_for = || {
            self.to_fetch.push(creator);
            None
        };
        self.watermarks.entry(creator).or_insert_with(send_for).as_ref()
    }

    pub(crate) fn take_watermarks_to_fetch(&mut self) -> Vec<NodeId> {
        std::mem::take(&mut self.to_fetch)
    }

    pub(crate) fn learn_watermarks(&mut self, watermarks: Watermarks) {
        self.watermarks.insert(watermarks.creator, Some(watermarks));
    }

    /// Their creators may have been back since, and have raised them.
    pub(crate) fn forget_watermarks(&mut self) {
        self.watermarks.clear();
    }

    /// Makes every batch urgent.
    pub(crate) fn tick(&mut self) {
        for (to, Batch { pace, .. }) in &mut self.batches {
            if std::mem::replace(pace, Pace::Urgent) == Pace::Lazy {
                self.urgent.push(*to);
            }
        }
    }

    pub(crate) fn needs_ticks(&self) -> bool {
        self.batches.len() > self.urgent.len()
    }

    pub(crate) fn has_urgent(&self) -> bool {
        !self.urgent.is_empty() || !self.probes.is_empty() || !self.to_fetch.is_empty()
    }

    pub(crate) fn take_probes(&mut self) -> BTreeSet<NodeId> {
        self.stats.probes += self.probes.len() as u64;
        std::mem::take(&mut self.probes)
    }

    pub(crate) fn take_urgent(&mut self) -> Vec<(NodeId, Bytes)> {
        self.stats.batches += self.urgent.len() as u64;
        self.urgent.drain(..).filter_map(|to| Some((to, self.batches.remove(&to)?.bytes.into()))).collect()
    }
}
