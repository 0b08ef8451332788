//! A node of the B+tree that every file has: items, in the order of their 64-bit keys.
//!
//! A sorted array of offsets grows from the front and the items grow from the back, so that one
//! change touches few bytes, and those are all that the journal writes. Unused bytes are zero.
//! In a branch, an item's key is at most its child's first key, and above every key under the
//! child before it. Only a root can be empty, and then it is a leaf.

use std::ops::Range;

use zerocopy::little_endian::{U16, U64};
use zerocopy::{FromBytes, Immutable, IntoBytes, KnownLayout, Unaligned};

use crate::block::{view, view_mut};
use crate::inode::Inode;
use crate::{BLOCK_BYTES, Block, BlockAddr, BlockKind, Damage};

/// The longest value. Three of them fit in a root, so a split always makes room.
pub const VALUE_BYTES_MAX: usize = 1200;

/// The highest level that a root can have.
pub const LEVEL_MAX: u8 = 9;

#[derive(FromBytes, IntoBytes, Immutable, KnownLayout, Unaligned)]
#[repr(C)]
struct Header {
    /// Zero for a leaf.
    level: u8,
    reserved: u8,
    count: U16,
    /// How far the items reach from the back, gaps included.
    heap_bytes: U16,
    /// What the items and their offsets take, without the gaps.
    used_bytes: U16,
}

#[derive(FromBytes, IntoBytes, Immutable, KnownLayout, Unaligned)]
#[repr(C)]
struct ItemHeader {
    key: U64,
    value_bytes: U16,
}

/// The value of an item in a branch.
#[derive(Clone, Copy, FromBytes, IntoBytes, Immutable, KnownLayout, Unaligned)]
#[repr(C)]
pub struct Child {
    addr: U64,
    version: U64,
}

impl Child {
    /// The pointer to `block` as it is now.
    pub fn of(block: &Block) -> Self {
        Self { addr: block.addr().0.into(), version: block.version().into() }
    }

    /// Where the child is.
    pub fn addr(self) -> BlockAddr {
        BlockAddr(self.addr.get())
    }

    /// The child's version. A cached copy that has it is current, however long it has been kept.
    pub fn version(self) -> u64 {
        self.version.get()
    }
}

/// What an item with a value of `value_bytes` takes in a node.
pub const fn item_bytes(value_bytes: usize) -> usize {
    size_of::<U16>() + size_of::<ItemHeader>() + value_bytes
}

/// A node, to read.
#[derive(Clone, Copy)]
pub struct Node<'a>(&'a [u8]);

impl<'a> Node<'a> {
    /// How far above the leaves the node is.
    pub fn level(self) -> u8 {
        self.header().level
    }

    /// How many items it has.
    pub fn len(self) -> usize {
        self.header().count.get().into()
    }

    /// Whether it has no items.
    pub fn is_empty(self) -> bool {
        self.len() == 0
    }

    /// What its items take, by [`item_bytes`].
    pub fn used_bytes(self) -> usize {
        self.header().used_bytes.get().into()
    }

    /// What more its items could take.
    pub fn free_bytes(self) -> usize {
        self.0.len() - size_of::<Header>() - self.used_bytes()
    }

    /// The key and value of item number `index`.
    pub fn item(self, index: usize) -> (u64, &'a [u8]) {
        self.item_at(self.offsets()[index]).expect("the verifier saw every item")
    }

    /// The items from number `from` on.
    pub fn items(self, from: usize) -> impl Iterator<Item = (u64, &'a [u8])> {
        (from..self.len()).map(move |index| self.item(index))
    }

    /// The number of the item with `key`, or else of the first with a higher one.
    pub fn search(self, key: u64) -> Result<usize, usize> {
        let key_at = |offset: &U16| view::<ItemHeader>(&self.0[offset.get().into()..]).key.get();
        self.offsets().binary_search_by_key(&key, key_at)
    }

    /// In a branch, the number of the item whose child would hold `key`.
    pub fn route(self, key: u64) -> usize {
        self.search(key).unwrap_or_else(|higher| higher.saturating_sub(1))
    }

    /// In a branch, the child of item number `index`.
    pub fn child(self, index: usize) -> Child {
        *view(self.item(index).1)
    }

    fn header(self) -> &'a Header {
        view(self.0)
    }

    fn offsets(self) -> &'a [U16] {
        let offsets = &self.0[size_of::<Header>()..];
        <[U16]>::ref_from_prefix_with_elems(offsets, self.len()).expect("the verifier saw the count").0
    }

    fn item_at(self, offset: U16) -> Option<(u64, &'a [u8])> {
        let (header, rest) = ItemHeader::ref_from_prefix(self.0.get(offset.get().into()..)?).ok()?;
        Some((header.key.get(), rest.get(..header.value_bytes.get().into())?))
    }
}

/// A node, to change.
pub struct NodeMut<'a>(&'a mut [u8]);

impl NodeMut<'_> {
    /// Empties the node and puts it at `level`.
    pub fn reset(&mut self, level: u8) {
        self.0.fill(0);
        self.header().level = level;
    }

    /// Adds an item after all others.
    pub fn push(&mut self, key: u64, value: &[u8]) {
        self.insert(Node(self.0).len(), key, value);
    }

    /// Makes `key` and `value` item number `index`. There must be room.
    pub fn insert(&mut self, index: usize, key: u64, value: &[u8]) {
        let (bytes, count) = (item_bytes(value.len()), Node(self.0).len());
        assert!(value.len() <= VALUE_BYTES_MAX && bytes <= Node(self.0).free_bytes());
        if offset_at(count) + bytes + usize::from(self.header().heap_bytes.get()) > self.0.len() {
            self.close_gaps();
        }
        let header = self.header();
        header.count += 1;
        header.used_bytes += bytes as u16;
        header.heap_bytes += (bytes - size_of::<U16>()) as u16;
        let heap_bytes = usize::from(header.heap_bytes.get());
        let at = self.0.len() - heap_bytes;
        *view_mut(&mut self.0[at..]) =
            ItemHeader { key: key.into(), value_bytes: (value.len() as u16).into() };
        self.0[at + size_of::<ItemHeader>()..][..value.len()].copy_from_slice(value);
        self.0.copy_within(offset_at(index)..offset_at(count), offset_at(index + 1));
        *view_mut(&mut self.0[offset_at(index)..]) = U16::new(at as u16);
    }

    /// Takes out item number `index`.
    pub fn remove(&mut self, index: usize) {
        let node = Node(self.0);
        let (count, at) = (node.len(), usize::from(node.offsets()[index].get()));
        let bytes = item_bytes(node.item(index).1.len());
        self.0[at..][..bytes - size_of::<U16>()].fill(0);
        self.0.copy_within(offset_at(index + 1)..offset_at(count), offset_at(index));
        self.0[offset_at(count - 1)..offset_at(count)].fill(0);
        let from_back = self.0.len() - at;
        let header = self.header();
        header.count -= 1;
        header.used_bytes -= bytes as u16;
        if from_back == usize::from(header.heap_bytes.get()) {
            header.heap_bytes -= (bytes - size_of::<U16>()) as u16;
        }
    }

    /// The value of item number `index`, to change in place.
    pub fn value_mut(&mut self, index: usize) -> &mut [u8] {
        let node = Node(self.0);
        let (at, bytes) = (usize::from(node.offsets()[index].get()), node.item(index).1.len());
        &mut self.0[at + size_of::<ItemHeader>()..][..bytes]
    }

    fn close_gaps(&mut self) {
        let old = self.0.to_vec();
        self.reset(Node(&old).level());
        Node(&old).items(0).for_each(|(key, value)| self.push(key, value));
    }

    fn header(&mut self) -> &mut Header {
        view_mut(self.0)
    }
}

/// Where the offset of item number `index` is kept.
fn offset_at(index: usize) -> usize {
    size_of::<Header>() + index * size_of::<U16>()
}

impl Block {
    /// The tree node in this block, which is a root if the block is an inode.
    pub fn node(&self) -> Node<'_> {
        Node(&self.body()[self.node_start()..])
    }

    /// The tree node in this block, to change.
    pub fn node_mut(&mut self) -> NodeMut<'_> {
        let start = self.node_start();
        NodeMut(&mut self.body_mut()[start..])
    }

    /// The unused bytes of the block, between its node's offsets and its node's items.
    pub fn node_gap(&self) -> Range<usize> {
        let node = self.node();
        BLOCK_BYTES - node.0.len() + offset_at(node.len())
            ..BLOCK_BYTES - usize::from(node.header().heap_bytes.get())
    }

    fn node_start(&self) -> usize {
        if matches!(self.kind(), Some(BlockKind::Inode | BlockKind::Copy)) { size_of::<Inode>() } else { 0 }
    }
}

pub(crate) fn verify(node: Node<'_>) -> Result<(), Damage> {
    let malformed = Damage::Malformed("its tree node is inconsistent");
    let heap_start = node.0.len().checked_sub(node.header().heap_bytes.get().into()).ok_or(malformed)?;
    if offset_at(node.len()) > heap_start || node.level() > LEVEL_MAX || (node.level() > 0 && node.is_empty())
    {
        return Err(malformed);
    }
    let mut spans = Vec::with_capacity(node.len());
    let (mut used_bytes, mut last_key) = (0, None);
    for &offset in node.offsets() {
        let (key, value) = node.item_at(offset).ok_or(malformed)?;
        let fits =
            if node.level() > 0 { value.len() == size_of::<Child>() } else { value.len() <= VALUE_BYTES_MAX };
        if !fits || last_key.replace(key) >= Some(key) {
            return Err(malformed);
        }
        used_bytes += item_bytes(value.len());
        spans.push((usize::from(offset.get()), size_of::<ItemHeader>() + value.len()));
    }
    spans.sort_unstable();
    let apart = spans.iter().try_fold(heap_start, |free, &(at, bytes)| (at >= free).then_some(at + bytes));
    if apart.is_some() && used_bytes == node.used_bytes() { Ok(()) } else { Err(malformed) }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use proptest::prelude::*;

    use super::*;
    use crate::{Owner, VolumeId};

    proptest! {
        #[test]
        fn a_node_holds_what_a_map_would(changes in proptest::collection::vec((0..40u64, 0..400usize), 0..300)) {
            let mut block = Block::new(BlockKind::Node, VolumeId([0; 16]), BlockAddr(1), Owner([0; 16]));
            let mut model = BTreeMap::new();
            for (key, bytes) in changes {
                match block.node().search(key) {
                    Ok(index) => {
                        block.node_mut().remove(index);
                        model.remove(&key);
                    }
                    Err(index) if item_bytes(bytes) <= block.node().free_bytes() => {
                        block.node_mut().insert(index, key, &vec![key as u8; bytes]);
                        model.insert(key, vec![key as u8; bytes]);
                    }
                    Err(_) => {}
                }
                prop_assert_eq!(verify(block.node()), Ok(()));
                prop_assert!(block.node().items(0).eq(model.iter().map(|(key, value)| (*key, &value[..]))));
            }
        }
    }
}
