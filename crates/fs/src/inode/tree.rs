//! A file's B+tree, whose root lies in its inode.
//!
//! Every change rewrites the path from the leaf to the root, since each parent names its child's
//! version. Removing never needs space, so a full volume can always be emptied.

use std::ops::{ControlFlow, RangeInclusive};

use allmend_env::Pace;
use allmend_format::item::{CHUNK_BYTES, XATTRS};
use allmend_format::node::{Child, Node, item_bytes};
use allmend_format::{Block, Damage, FileId};
use futures::future::join_all;
use zerocopy::IntoBytes;

use super::InodeCache;
use super::fetch::Wanted;
use crate::inode::Shared;
use crate::inode::txn::Edit;
use crate::{Error, Result};

/// A node with less than this in it is merged with a neighbour, if the two stay under `MERGED_BYTES`.
const SPARSE_BYTES: usize = 1000;
const MERGED_BYTES: usize = 3000;

/// How many leaves a long scan reads side by side.
const READ_AHEAD_NODES: usize = 16;

/// A scan counts as long once it has been through so many leaves.
const SHORT_SCAN_LEAVES: usize = 3;

/// A tree as one reader or one edit sees it.
pub(crate) struct Tree<'a> {
    pub cache: &'a InodeCache,
    pub root: Block,
    /// An edit's copies, which stand in for the nodes at their addresses.
    pub changed: Vec<Block>,
    /// A user decides how large a tree is, and all of it may be cached.
    pace: Pace,
}

/// The way to a leaf.
struct Path {
    /// Each branch from the root down, with the number of the item that was followed.
    branches: Vec<(Block, usize)>,
    leaf: Block,
}

impl Path {
    /// The lowest key that belongs to a later leaf.
    fn next_key(&self) -> Option<u64> {
        self.branches
            .iter()
            .rev()
            .find_map(|(branch, index)| branch.node().items(index + 1).next())
            .map(|item| item.0)
    }
}

impl<'a> Tree<'a> {
    pub fn new(cache: &'a InodeCache, root: Block) -> Self {
        Self { cache, root, changed: Vec::new(), pace: Pace::default() }
    }

    pub fn of(cache: &'a InodeCache, inode: &'a Shared) -> Self {
        Self::new(cache, inode.block())
    }

    /// Shows `visit` the items within `keys`, in order, until it breaks with an answer.
    pub async fn scan<T>(
        &self,
        keys: RangeInclusive<u64>,
        visit: impl FnMut(u64, &[u8]) -> Result<ControlFlow<T>, Damage>,
    ) -> Result<Option<T>> {
        self.scan_every(1, keys, visit).await
    }

    /// The same for the keys that are multiples of `stride`. It reads no leaf that can have none.
    pub async fn scan_every<T>(
        &self,
        stride: u64,
        keys: RangeInclusive<u64>,
        mut visit: impl FnMut(u64, &[u8]) -> Result<ControlFlow<T>, Damage>,
    ) -> Result<Option<T>> {
        let (mut from, mut leaves) = (Some(*keys.start()), 0);
        while let Some(key) = from.and_then(|key| key.checked_next_multiple_of(stride))
            && key <= *keys.end()
        {
            if leaves >= SHORT_SCAN_LEAVES {
                Box::pin(self.read_leaves(key..=*keys.end(), stride, true)).await?;
            }
            let path = self.path(key).await?;
            let leaf = path.leaf.node();
            let first = leaf.search(key).unwrap_or_else(|higher| higher);
            let items = leaf.items(first).take_while(|(key, _)| key <= keys.end());
            for (key, value) in items.filter(|(key, _)| stride == 1 || key.is_multiple_of(stride)) {
                let flow = visit(key, value).map_err(|damage| Error::corrupt(path.leaf.addr(), damage))?;
                if let ControlFlow::Break(answer) = flow {
                    return Ok(Some(answer));
                }
            }
            (from, leaves) = (path.next_key(), leaves + 1);
        }
        Ok(None)
    }

    /// The lowest key within `keys`.
    pub async fn first(&self, keys: RangeInclusive<u64>) -> Result<Option<u64>> {
        self.scan(keys, |key, _| Ok(ControlFlow::Break(key))).await
    }

    /// What more the leaf of `key` could take.
    pub async fn free_bytes_at(&self, key: u64) -> Result<usize> {
        Ok(self.path(key).await?.leaf.node().free_bytes())
    }

    /// Brings the leaves from `key` on into the cache, side by side, for a scan that will be long.
    pub async fn read_ahead(&self, key: u64) -> Result<()> {
        self.read_leaves(key..=u64::MAX, 1, false).await
    }

    /// The same, but only if the leaf of `key` has to be read anyway. So a scan in many steps waits once for each batch.
    pub async fn read_ahead_on_miss(&self, key: u64) -> Result<()> {
        match self.root.node().level() {
            0 => Ok(()),
            _ => Box::pin(self.read_leaves(key..=u64::MAX, 1, true)).await,
        }
    }

    /// Reads the first of the leaves that may have a multiple of `stride` within `keys`.
    async fn read_leaves(&self, keys: RangeInclusive<u64>, stride: u64, only_on_miss: bool) -> Result<()> {
        let (key, mut branch) = (*keys.start(), self.root.clone());
        while branch.node().level() > 1 {
            branch = self.child(&branch, branch.node().route(key)).await?;
        }
        let node = branch.node();
        let is_missing = |index: &usize| {
            let child = node.child(*index);
            self.changed.iter().all(|changed| changed.addr() != child.addr())
                && self.cache.cached_node(child, branch.owner()).is_none()
        };
        if node.level() == 1 && (!only_on_miss || is_missing(&node.route(key))) {
            let next = |index: &usize| {
                let key = node.items(index + 1).next()?.0.checked_next_multiple_of(stride)?;
                keys.contains(&key).then(|| node.route(key))
            };
            let leaves = std::iter::successors(Some(node.route(key)), next);
            let missing = leaves.take(READ_AHEAD_NODES).filter(is_missing);
            // A failure is left for the scan to meet, if it gets that far.
            join_all(missing.map(|index| self.child(&branch, index))).await;
        }
        Ok(())
    }

    async fn path(&self, key: u64) -> Result<Path> {
        let mut path = Path { branches: Vec::new(), leaf: self.root.clone() };
        while path.leaf.node().level() > 0 {
            let index = path.leaf.node().route(key);
            let child = self.child(&path.leaf, index).await?;
            path.branches.push((std::mem::replace(&mut path.leaf, child), index));
        }
        Ok(path)
    }

    async fn child(&self, parent: &Block, index: usize) -> Result<Block> {
        self.pace.step().await;
        let (branch, owner) = (parent.node(), parent.owner());
        let pointer = branch.child(index);
        let changed = self.changed.iter().find(|node| node.addr() == pointer.addr()).cloned();
        let child = match changed.or_else(|| self.cache.cached_node(pointer, owner)) {
            Some(child) => child,
            None => Box::pin(self.cache.fetch_node(pointer, owner.as_file())).await?,
        };
        let node = child.node();
        let in_order = node.item(0).0 >= branch.item(index).0
            && branch.items(index + 1).next().is_none_or(|(next, _)| node.item(node.len() - 1).0 < next);
        if node.level() + 1 != branch.level() || !in_order {
            return Err(Error::corrupt(child.addr(), Damage::Misplaced));
        }
        Ok(child)
    }
}

impl InodeCache {
    /// The node of the tree of `file` that `child` points to, which is not cached.
    async fn fetch_node(&self, child: Child, file: FileId) -> Result<Block> {
        if self.superblock.group_of(child.addr().into()).is_none() {
            return Err(Error::corrupt(file.block(), Damage::Malformed("its tree leaves the volume")));
        }
        let keep = |cache: &Self, node| {
            cache.cache_node(node);
            cache.evict_bytes();
        };
        let found =
            self.fetch_block(Wanted::node(file, child), || self.cached_node(child, file.into()), keep);
        found.await?.map_err(|damage| Error::corrupt(child.addr(), damage))
    }
}

impl Edit<'_> {
    /// Sets the value of `key`. It splits a leaf rather than use up the room that is kept for space set aside.
    pub async fn insert(&mut self, key: u64, value: &[u8]) -> Result<()> {
        let Path { mut branches, leaf: mut block } = self.tree.path(key).await?;
        let index = block.node().search(key).inspect(|found| block.node_mut().remove(*found));
        let spare_bytes = self.spare_bytes(block.node(), key, value);
        let mut split =
            self.put(&mut block, index.unwrap_or_else(|higher| higher), key, value, spare_bytes)?;
        while let Some((mut parent, index)) = branches.pop() {
            self.relink(&mut parent, index, block);
            if let Some(right) = split {
                let (key, pointer) = self.store(right);
                split = self.put(&mut parent, index + 1, key, pointer.as_bytes(), 0)?;
            }
            block = parent;
        }
        self.set_root(block);
        Ok(())
    }

    /// Gives the item at `key` a value that is no longer and a key that is no higher, with no item
    /// between the two. Unlike an insertion, this never needs space.
    pub async fn rewrite(&mut self, key: u64, lower_key: u64, value: &[u8]) -> Result<()> {
        let Path { mut branches, leaf: mut block } = self.tree.path(key).await?;
        let index = find(&block, key)?;
        if index > 0 && block.node().item(index - 1).0 >= lower_key {
            return Err(Error::corrupt(block.addr(), Damage::Malformed("its items overlap")));
        }
        if lower_key == key && block.node().item(index).1.len() == value.len() {
            // The journal then gets only the bytes that differ.
            block.node_mut().value_mut(index).copy_from_slice(value);
        } else {
            block.node_mut().remove(index);
            block.node_mut().insert(index, lower_key, value);
        }
        while let Some((mut parent, index)) = branches.pop() {
            if index > 0 && parent.node().item(index - 1).0 >= block.node().item(0).0 {
                return Err(Error::corrupt(block.addr(), Damage::Malformed("its items overlap")));
            }
            self.relink(&mut parent, index, block);
            block = parent;
        }
        self.set_root(block);
        Ok(())
    }

    /// Takes out the item at `key`.
    pub async fn remove(&mut self, key: u64) -> Result<()> {
        let Path { mut branches, leaf: mut block } = self.tree.path(key).await?;
        let index = find(&block, key)?;
        block.node_mut().remove(index);
        while let Some((mut parent, index)) = branches.pop() {
            self.relink_shrunk(&mut parent, index, block).await?;
            block = parent;
        }
        if block.node().is_empty() {
            block.node_mut().reset(0);
        }
        while block.node().level() > 0 && block.node().len() == 1 {
            let only = self.tree.child(&block, 0).await?;
            if only.node().used_bytes() > MERGED_BYTES {
                break;
            }
            refill(&mut block, only.node().level(), only.node().items(0));
            self.free_node(&only);
        }
        self.set_root(block);
        Ok(())
    }

    /// Takes out every item within `keys`, which must be few.
    pub async fn remove_all(&mut self, keys: RangeInclusive<u64>) -> Result<()> {
        while let Some(key) = self.tree.first(keys.clone()).await? {
            self.remove(key).await?;
        }
        Ok(())
    }

    /// Makes an item number `index` of `block`. If that overflows it, returns its new right half;
    /// a root instead grows a level.
    fn put(
        &mut self,
        block: &mut Block,
        index: usize,
        key: u64,
        value: &[u8],
        spare_bytes: usize,
    ) -> Result<Option<Block>> {
        if item_bytes(value.len()) + spare_bytes <= block.node().free_bytes() {
            block.node_mut().insert(index, key, value);
            return Ok(None);
        }
        let full = block.clone();
        let level = full.node().level();
        let mut items: Vec<_> = full.node().items(0).collect();
        items.insert(index, (key, value));
        let (low, high) = items.split_at(split_point(full.node(), &items, index, spare_bytes));
        let mut right = self.new_node(level)?;
        refill(&mut right, level, high.iter().copied());
        if block.addr() != self.tree.root.addr() {
            refill(block, level, low.iter().copied());
            return Ok(Some(right));
        }
        let mut left = self.new_node(level)?;
        refill(&mut left, level, low.iter().copied());
        let halves = [self.store(left), self.store(right)];
        refill(block, level + 1, halves.iter().map(|(key, pointer)| (*key, pointer.as_bytes())));
        Ok(None)
    }

    /// Like `relink`, for a child that lost an item and may now be dropped or merged.
    async fn relink_shrunk(&mut self, parent: &mut Block, index: usize, child: Block) -> Result<()> {
        if child.node().is_empty() {
            parent.node_mut().remove(index);
            self.free_node(&child);
            return Ok(());
        }
        if child.node().used_bytes() < SPARSE_BYTES && parent.node().len() > 1 {
            let other_index = if index == 0 { 1 } else { index - 1 };
            let other = self.tree.child(parent, other_index).await?;
            if child.node().used_bytes() + other.node().used_bytes() <= MERGED_BYTES {
                let (mut left, right) = if index == 0 { (child, other) } else { (other, child) };
                right.node().items(0).for_each(|(key, value)| left.node_mut().push(key, value));
                parent.node_mut().remove(index.max(other_index));
                self.free_node(&right);
                self.relink(parent, index.min(other_index), left);
                return Ok(());
            }
        }
        self.relink(parent, index, child);
        Ok(())
    }

    /// Keeps the changed `child`, and points item number `index` of `parent` to it.
    fn relink(&mut self, parent: &mut Block, index: usize, child: Block) {
        let (key, pointer) = self.store(child);
        if key < parent.node().item(index).0 {
            parent.node_mut().remove(index);
            parent.node_mut().insert(index, key, pointer.as_bytes());
        } else {
            parent.node_mut().value_mut(index).copy_from_slice(pointer.as_bytes());
        }
    }

    /// Keeps the changed `node`, and returns the item that points to it.
    fn store(&mut self, mut node: Block) -> (u64, Child) {
        self.note_old_node(&node);
        node.set_version(self.tree.root.version());
        let item = (node.node().item(0).0, Child::of(&node));
        self.tree.changed.retain(|older| older.addr() != node.addr());
        self.tree.changed.push(node);
        item
    }

    /// Adopts `root`'s tree. Its attributes are a copy from before nodes were taken or freed.
    fn set_root(&mut self, mut root: Block) {
        *root.inode_mut() = *self.tree.root.inode();
        self.tree.root = root;
    }
}

/// How many of `items`, which are those of `full` and a new one at `index`, go to the left half.
fn split_point(full: Node<'_>, items: &[(u64, &[u8])], index: usize, spare_bytes: usize) -> usize {
    // A file that grows at its end then leaves full nodes behind.
    if index == full.len() {
        return index;
    }
    // So does a long attribute, though others follow it.
    let (key, value) = items[index];
    if XATTRS.contains(&key) && value.len() == CHUNK_BYTES && index > 0 && items[index - 1].0 == key - 1 {
        let following: usize = items[index + 1..].iter().map(|(_, value)| item_bytes(value.len())).sum();
        let fits_left = item_bytes(value.len()) + spare_bytes <= full.free_bytes() + following;
        return index + usize::from(fits_left);
    }
    let half = (full.used_bytes() + item_bytes(items[index].1.len())) / 2;
    let mut bytes = 0;
    let crossing = items.iter().position(|(_, value)| {
        bytes += item_bytes(value.len());
        bytes >= half
    });
    1 + crossing.expect("the items add up to twice the half")
}

fn refill<'a>(block: &mut Block, level: u8, items: impl Iterator<Item = (u64, &'a [u8])>) {
    let mut node = block.node_mut();
    node.reset(level);
    items.for_each(|(key, value)| node.push(key, value));
}

/// The number of an item that a scan has just found.
fn find(leaf: &Block, key: u64) -> Result<usize> {
    leaf.node()
        .search(key)
        .map_err(|_| Error::corrupt(leaf.addr(), Damage::Malformed("its keys are out of order")))
}
