//! The pins of nodes that are dead, but whose kernels may still show pages, or have files open for a successor.
//!
//! While the view lists a node as lingering or retained, the tables keep its rows. They block no request, and count for nothing but
//! [`Locks::lingering_pinners`](crate::Locks::lingering_pinners), [`Locks::retained_holders`](crate::Locks::retained_holders)
//! and [`Guard::may_follow_dead_writer`](crate::Guard::may_follow_dead_writer).
//! A table that is rebuilt cannot have them, since the dead report nothing. It gets one row for each such node instead, which stands for every key of its partition.
//!
//! The rows of a node that rejoins stay for [`REJOINING_TIME`], with each keeper that has seen it die.

use std::time::Duration;

use allmend_format::NodeId;
use bytes::Bytes;

use crate::keeper::{Holding, Table};
use crate::key::{Key, Level};
use crate::message::Ticket;
use crate::placement::Placement;

/// How long a fenced node has to come back for its files.
pub const REJOINING_TIME: Duration = Duration::from_secs(60);

const EVERY_KEY: Key = Key { space: u8::MAX, id: u64::MAX, serial: u32::MAX, born: None };

/// The rows that end a rebuilt table. Each node that has not reported is gone from `placement`.
pub(crate) fn rows_for_lost_pins(placement: &Placement) -> Bytes {
    Table::encode(placement.listed_dead().map(|node| (EVERY_KEY, node, Ticket::BIRTH, Level::Pinned)))
}

/// The lingering, retained or rejoining nodes that may have had `key` pinned.
pub(crate) fn pinners(table: &Table, key: Key, placement: &Placement) -> Vec<NodeId> {
    let is_listed = |node: &NodeId| [key, EVERY_KEY].iter().any(|key| table.holding(*key, *node).is_some());
    placement.remembered_dead().filter(is_listed).collect()
}

/// Whether one of the dead nodes that `table` still lists may have had `key` exclusively.
pub(crate) fn may_have_had_writer(table: &Table, key: Key, placement: &Placement) -> bool {
    let is_dead_writer = |it: &Holding| it.level == Level::Exclusive && !placement.is_member(it.node);
    !table.holdings(EVERY_KEY).is_empty() || table.holdings(key).iter().any(is_dead_writer)
}
