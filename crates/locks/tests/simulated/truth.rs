//! A model file system with one number under each lock, and the checks that it makes possible.
//!
//! A node caches the number while it holds the lock, journals its changes, and writes them home when
//! it downconverts or is replayed. So a lock that moves too early shows as a conflict or a stale number.

use std::collections::{BTreeMap, BTreeSet};

use allmend_cluster::{Cluster, Standing};
use allmend_env::sim::Host;
use allmend_format::NodeId;
use allmend_locks::{Guard, Key, Locks, Mode};
use bytes::Bytes;

use crate::farm::Node;

#[derive(Default)]
pub struct Truth {
    things: BTreeMap<Key, Thing>,
    members: BTreeMap<NodeId, (Host, Cluster, Locks)>,
    fenced: BTreeSet<NodeId>,
    replayed: BTreeSet<NodeId>,
    pub uses: u64,
}

#[derive(Default)]
struct Thing {
    latest: u64,
    home: u64,
    copies: BTreeMap<NodeId, Copy>,
    guards: Vec<(NodeId, Mode)>,
    pins: Vec<NodeId>,
}

struct Copy {
    number: u64,
    dirty: bool,
}

impl Truth {
    pub fn joined(&mut self, node: &Node) {
        self.members.insert(node.id, (node.host, node.cluster.clone(), node.locks.clone()));
    }

    pub fn keys(&self) -> Vec<Key> {
        self.things.keys().copied().collect()
    }

    /// Whether the node could still answer from its cache. A dead one's kernel does, too.
    fn has_lease(&self, node: NodeId) -> bool {
        let (host, cluster, _) = &self.members[&node];
        host.now() < cluster.lease_end()
    }

    /// Whether the node could still answer from what it has of `key`.
    fn may_answer(&self, node: NodeId, key: Key) -> bool {
        let (host, _, locks) = &self.members[&node];
        self.has_lease(node) && !host.enter(|| locks.is_void(key))
    }

    fn is_over(&self, observer: NodeId, node: NodeId) -> bool {
        self.members[&observer].1.view().standing(node).is_none_or(|standing| standing == Standing::Expired)
    }

    /// Checks a guard that has just been handed out, reads under it and, if it is exclusive, writes.
    pub fn enter(&mut self, node: NodeId, guard: &Guard) {
        let (key, mode) = (guard.key(), guard.mode());
        let mut thing = self.things.remove(&key).unwrap_or_default();
        self.uses += 1;
        for (&other, copy) in thing.copies.iter().filter(|(other, _)| **other != node) {
            assert!(!copy.dirty, "{node} has {key} while {other} has changes that are not home");
            assert!(
                mode == Mode::Shared || !self.may_answer(other, key),
                "{node} writes {key} while {other} reads it"
            );
            assert!(
                mode == Mode::Shared || guard.has_void_readers() || self.is_over(node, other),
                "{node} does not know that {other} has pages of {key}"
            );
        }
        for &(other, held) in thing.guards.iter().filter(|(_, held)| mode.max(*held) == Mode::Exclusive) {
            let is_void =
                !self.may_answer(other, key) && (held == Mode::Shared || self.replayed.contains(&other));
            assert!(other != node && is_void, "{node} has {key} {mode:?} while {other} has it {held:?}");
        }
        thing.guards.push((node, mode));

        let sent_along = guard.take_value().map(|value| u64::from_le_bytes(value[..].try_into().unwrap()));
        assert!(
            sent_along.is_none_or(|number| number == thing.latest),
            "{node} got a stale value with {key}"
        );
        let copy = thing.copies.entry(node).or_insert(Copy { number: thing.home, dirty: false });
        assert_eq!(copy.number, thing.latest, "{node} read a stale {key}");
        if mode == Mode::Exclusive && !self.fenced.contains(&node) {
            thing.latest += 1;
            *copy = Copy { number: thing.latest, dirty: true };
        }
        self.things.insert(key, thing);
    }

    pub fn exit(&mut self, node: NodeId, guard: &Guard) {
        remove_one(&mut self.things.get_mut(&guard.key()).unwrap().guards, (node, guard.mode()));
    }

    /// The number that `node` has cached, however stale.
    pub fn value(&self, node: NodeId, key: Key) -> Option<Bytes> {
        Some(Bytes::copy_from_slice(&self.things.get(&key)?.copies.get(&node)?.number.to_le_bytes()))
    }

    pub fn downconvert(&mut self, node: NodeId, key: Key, keep: Option<Mode>) -> Option<Bytes> {
        let thing = self.things.get_mut(&key)?;
        let in_use = thing.guards.iter().any(|&(user, mode)| user == node && Some(mode) > keep);
        assert!(!in_use, "{node} surrenders {key} while it is in use");
        let copy = thing.copies.get_mut(&node)?;
        if std::mem::take(&mut copy.dirty) {
            thing.home = copy.number;
        }
        let value = self.value(node, key);
        if keep.is_none() {
            self.things.get_mut(&key)?.copies.remove(&node);
        }
        value
    }

    pub fn fence(&mut self, node: NodeId) {
        self.fenced.insert(node);
    }

    pub fn is_fenced(&self, node: NodeId) -> bool {
        self.fenced.contains(&node)
    }

    pub fn replay(&mut self, node: NodeId) {
        self.replayed.insert(node);
        for thing in self.things.values_mut() {
            if let Some(copy) = thing.copies.get_mut(&node)
                && std::mem::take(&mut copy.dirty)
            {
                thing.home = copy.number;
            }
        }
    }

    pub fn pin(&mut self, node: NodeId, key: Key) {
        self.things.get_mut(&key).unwrap().pins.push(node);
    }

    pub fn unpin(&mut self, node: NodeId, key: Key) {
        remove_one(&mut self.things.get_mut(&key).unwrap().pins, node);
    }

    /// Checks a "no" from `pinned_elsewhere`.
    pub fn assert_unpinned(&self, node: NodeId, key: Key) {
        let pinner =
            self.things[&key].pins.iter().find(|other| **other != node && !self.is_over(node, **other));
        assert!(pinner.is_none() || !self.has_lease(node), "{node} missed that {pinner:?} has {key} pinned");
    }
}

fn remove_one<T: PartialEq>(items: &mut Vec<T>, item: T) {
    let index = items.iter().position(|other| *other == item).unwrap();
    items.swap_remove(index);
}
