//! Ranges of bytes that may overlap, and the search for one that belongs to somebody else.
//!
//! Users choose the ranges, so every operation takes logarithmic time whatever they are. This is an interval
//! tree, balanced as a treap. The usual kind would have to step over each of the asker's own ranges. Here a
//! subtree knows how far its ranges reach, and also how far they reach without those of the locker that
//! reaches farthest, which answers the question for any one locker left out.

use std::cmp::Ordering;
use std::ops::Range;

use super::Locker;

/// Names a range: its first byte, and whose it is.
pub(super) type Key = (u64, Locker);

/// A set of ranges, of which no two have the same [`Key`].
#[derive(Default)]
pub(super) struct Intervals(Option<Box<Node>>);

struct Node {
    key: Key,
    end: u64,
    /// At least that of any node below. It is random, so no order of insertion can deepen the tree.
    priority: u64,
    /// Of this node and all below it.
    reach: Reach,
    left: Intervals,
    right: Intervals,
}

/// How far some ranges reach.
#[derive(Clone, Copy)]
struct Reach {
    farthest: u64,
    by: Locker,
    /// The farthest end of any other locker, or zero.
    of_others: u64,
}

impl Reach {
    fn without(self, locker: Option<Locker>) -> u64 {
        if locker == Some(self.by) { self.of_others } else { self.farthest }
    }

    fn joined(self, other: Self) -> Self {
        let (far, near) = if self.farthest >= other.farthest { (self, other) } else { (other, self) };
        Self { of_others: far.of_others.max(near.without(Some(far.by))), ..far }
    }
}

impl Node {
    /// The subtree under this node, whose children have just been set.
    fn into_tree(mut self: Box<Self>) -> Intervals {
        let own = Reach { farthest: self.end, by: self.key.1, of_others: 0 };
        let children = [&self.left, &self.right].into_iter().filter_map(|child| child.0.as_ref());
        self.reach = children.fold(own, |reach, child| reach.joined(child.reach));
        Intervals(Some(self))
    }
}

impl Intervals {
    pub fn insert(&mut self, key: Key, end: u64) {
        let (priority, reach) = (allmend_env::random(), Reach { farthest: end, by: key.1, of_others: 0 });
        let node = Node { key, end, priority, reach, left: Self(None), right: Self(None) };
        let (before, after) = std::mem::take(self).split(key);
        *self = before.followed_by(Self(Some(Box::new(node)))).followed_by(after);
    }

    pub fn remove(&mut self, key: Key) {
        let (before, after) = std::mem::take(self).split(key);
        *self = before.followed_by(after);
    }

    /// The first range that overlaps `bytes`, leaving out those of `except`.
    pub fn first_overlap(&self, bytes: &Range<u64>, except: Option<Locker>) -> Option<Key> {
        let reaches = |node: &&Node| node.reach.without(except) > bytes.start;
        let mut node = self.0.as_deref().filter(reaches)?;
        // Find the first that ends late enough. If that one begins too late, so do all after it.
        loop {
            node = match node.left.0.as_deref().filter(reaches) {
                Some(left) => left,
                None if node.end > bytes.start && except != Some(node.key.1) => {
                    return Some(node.key).filter(|(start, _)| *start < bytes.end);
                }
                None => node.right.0.as_deref().expect("something here reaches that far"),
            };
        }
    }

    /// The ranges before `key` and those after it. One with that very key is dropped.
    fn split(self, key: Key) -> (Self, Self) {
        let Some(mut node) = self.0 else { return Default::default() };
        match node.key.cmp(&key) {
            Ordering::Equal => (node.left, node.right),
            Ordering::Less => {
                let after;
                (node.right, after) = node.right.split(key);
                (node.into_tree(), after)
            }
            Ordering::Greater => {
                let before;
                (before, node.left) = node.left.split(key);
                (before, node.into_tree())
            }
        }
    }

    /// Joins two trees. Every key of `later` is above every key of this one.
    fn followed_by(self, later: Self) -> Self {
        match (self.0, later.0) {
            (None, only) | (only, None) => Self(only),
            (Some(mut first), Some(second)) if first.priority >= second.priority => {
                first.right = first.right.followed_by(Self(Some(second)));
                first.into_tree()
            }
            (first, Some(mut second)) => {
                second.left = Self(first).followed_by(second.left);
                second.into_tree()
            }
        }
    }
}
