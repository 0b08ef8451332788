//! Who holds what in one partition. All its keepers have a copy.

use allmend_format::NodeId;
use bytes::Bytes;
use rustc_hash::FxHashMap;
use smallvec::SmallVec;

use crate::key::{Key, Level};
use crate::message::{self, Recall, Ticket};
use crate::placement::Placement;

/// One line of a table as it travels.
pub(crate) type Row = (Key, NodeId, Ticket, Level);

/// The most that one node can have of one lock.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Holding {
    pub node: NodeId,
    pub ticket: Ticket,
    pub level: Level,
    /// What the first keeper has last asked of it. Not copied: a successor asks again.
    pub recalled: Option<Recall>,
}

#[derive(Default)]
pub(crate) struct Table(FxHashMap<Key, SmallVec<[Holding; 1]>>);

impl Table {
    /// Reads a table, leaving out nodes that are gone.
    pub(crate) fn decode(bytes: &[u8], placement: &Placement) -> postcard::Result<Self> {
        let mut table = Self::default();
        for row in message::decode_all(bytes) {
            let (key, node, ticket, level): Row = row?;
            if placement.is_remembered(node) {
                table.set(key, node, ticket, level);
            }
        }
        Ok(table)
    }

    /// Encoded tables can be joined by concatenation.
    pub(crate) fn encode(rows: impl Iterator<Item = Row>) -> Bytes {
        let mut bytes = Vec::new();
        rows.for_each(|row| message::append(&mut bytes, &row));
        bytes.into()
    }

    pub(crate) fn rows(&self) -> impl Iterator<Item = Row> {
        self.0.iter().flat_map(|(key, holdings)| {
            holdings.iter().map(|holding| (*key, holding.node, holding.ticket, holding.level))
        })
    }

    pub(crate) fn keys(&self) -> usize {
        self.0.len()
    }

    pub(crate) fn holdings(&self, key: Key) -> &[Holding] {
        self.0.get(&key).map_or(&[], |holdings| holdings)
    }

    pub(crate) fn holdings_mut(&mut self, key: Key) -> &mut [Holding] {
        self.0.get_mut(&key).map_or(&mut [], |holdings| holdings)
    }

    pub(crate) fn holding(&self, key: Key, node: NodeId) -> Option<Holding> {
        self.holdings(key).iter().copied().find(|holding| holding.node == node)
    }

    pub(crate) fn set(&mut self, key: Key, node: NodeId, ticket: Ticket, level: Level) {
        let holdings = self.0.entry(key).or_default();
        if let Some(index) = holdings.iter().position(|holding| holding.node == node) {
            holdings.swap_remove(index);
        }
        if level > Level::Nothing {
            holdings.push(Holding { node, ticket, level, recalled: None });
        } else if holdings.is_empty() {
            self.0.remove(&key);
        }
    }

    /// Forgets the nodes that are gone. Each keeper does this by itself, since they never return.
    ///
    /// Gives the keys that this has left with only their creators, as readers.
    pub(crate) fn sweep(&mut self, placement: &Placement) -> Vec<(Key, NodeId)> {
        let mut left = Vec::new();
        self.0.retain(|key, holdings| {
            let before = holdings.len();
            holdings.retain(|holding| placement.is_remembered(holding.node));
            if let [Holding { node, ticket: Ticket::BIRTH, level: Level::Shared, .. }] = holdings[..]
                && before > 1
            {
                left.push((*key, node));
            }
            !holdings.is_empty()
        });
        self.0.shrink_to(2 * self.0.len());
        left
    }
}
