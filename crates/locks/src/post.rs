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
use crate::message::{self, Message};
use crate::placement::{Partition, Placement};

/// How soon a message must go.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Pace {
    Lazy,
    Urgent,
}

pub(crate) struct Post {
    pub me: NodeId,
    pub placement: Rc<Placement>,
    pub stats: Stats,
    /// What is waiting to go to each peer, encoded.
    batches: FxHashMap<NodeId, (Pace, Vec<u8>)>,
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
        Self { me, placement, stats, batches, urgent, probes, watermarks, to_fetch }
    }

    pub(crate) fn send(&mut self, to: NodeId, pace: Pace, message: Message) {
        self.stats.count_message(message.kind());
        let (batch_pace, batch) =
            self.batches.entry(to).or_insert_with(|| (Pace::Lazy, Vec::with_capacity(128)));
        message::append(batch, &message);
        if pace == Pace::Urgent && std::mem::replace(batch_pace, pace) == Pace::Lazy {
            self.urgent.push(to);
        }
    }

    /// Sends to the first keeper of `partition`, if it has one.
    pub(crate) fn send_to_keeper(&mut self, partition: Partition, pace: Pace, message: Message) {
        if let Some(keeper) = self.placement.first_keeper(partition) {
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
        for (to, (pace, _)) in &mut self.batches {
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
        self.urgent.drain(..).filter_map(|to| Some((to, self.batches.remove(&to)?.1.into()))).collect()
    }
}
