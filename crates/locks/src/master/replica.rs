//! One node's copy of a partition in one epoch, and the chain along which changes travel.
//!
//! A change starts at the master, and each replica applies it before passing it on. Only the last sends
//! grants to their holders. So every copy lists every grant that was or will be delivered, provided
//! that it stops passing changes on once it has been read by a successor. That is the seal.

use allmend_format::NodeId;

use super::table::Table;
use crate::Key;
use crate::message::{Change, Epoch, Message, ToHolder};
use crate::outbox::{Outbox, Priority};
use crate::placement::ReplicaSet;

pub(crate) struct Replica {
    pub epoch: Epoch,
    pub replica_set: ReplicaSet,
    pub sealed: bool,
    pub table: Table,
}

impl Replica {
    pub(crate) fn apply(&mut self, outbox: &mut Outbox, key: Key, change: Change) {
        assert!(!self.sealed, "a sealed copy must never change");
        let mut set = |node, ticket, level| {
            if outbox.placement.is_member(node) {
                self.table.set(key, node, ticket, level);
            }
        };
        // Nobody waits for a release to be copied: without it the copy merely lists too much.
        let priority = match &change {
            Change::Set(node, ticket, level) => {
                set(*node, *ticket, *level);
                Priority::Lazy
            }
            Change::Grant(grant, grantees) => {
                grantees.iter().for_each(|grantee| set(grantee.node, grantee.ticket, grant.mode.into()));
                Priority::Urgent
            }
        };
        match (self.next_after(outbox.me), change) {
            (Some(next), change) => outbox.send(next, priority, Message::Change(key, self.epoch, change)),
            (None, Change::Set(..)) => {}
            (None, Change::Grant(grant, grantees)) => {
                for to in grantees {
                    self.tell(outbox, to.node, key, ToHolder::Grant(to.ticket, grant.clone(), to.recall));
                }
            }
        }
    }

    pub(crate) fn tell(&self, outbox: &mut Outbox, holder: NodeId, key: Key, message: ToHolder) {
        outbox.send(holder, Priority::Urgent, Message::ToHolder(key, self.epoch, message));
    }

    fn next_after(&self, node: NodeId) -> Option<NodeId> {
        self.replica_set.iter().copied().skip_while(|replica| *replica != node).nth(1)
    }
}
