//! The value that goes along with a file's lock, and spares the next holder its reads and questions.

use std::ops::ControlFlow;

use allmend_format::inode::FileKind;
use allmend_format::item::{CONTENT, DirEntry};
use allmend_format::{BLOCK_BYTES, Block, BlockKind, FileId, SealKey};
use bytes::Bytes;
use futures::FutureExt;

use super::tree::Tree;
use super::{Inode, InodeCache, Name};
use crate::peers;

/// How many directories of a trail are fetched ahead.
const TRAIL_MAX: usize = 8;

/// A directory's trail, the names that a file is known to have, and whether its size has been announced.
pub(super) type Notes = (Vec<FileId>, Vec<Name>, bool);

impl InodeCache {
    /// Packs the [`Notes`], the inode, and the tree nodes that changed last.
    pub(crate) fn pack(&self, inode: &Inode) -> Bytes {
        let notes: Notes = (self.trail(inode.block()), inode.names.all(), inode.was_announced.get());
        let mut value = peers::encode(&notes).to_vec();
        let key = self.superblock.seal_key;
        append_without_gap(&inode.block(), key, &mut value);
        inode.recent_nodes.borrow().iter().for_each(|node| append_without_gap(node, key, &mut value));
        value.shrink_to_fit();
        value.into()
    }

    /// Caches the tree nodes that came with the lock of `file`, and returns its inode and the notes.
    pub(crate) fn unpack(&self, file: FileId, value: &[u8]) -> Option<(Block, Notes)> {
        let (notes, mut value) = postcard::take_from_bytes(value).ok()?;
        let mut image = [0; BLOCK_BYTES];
        let mut blocks = std::iter::from_fn(|| {
            value = read_with_gap(value, &mut image)?;
            Some(Block::verify_anywhere(&image, self.superblock.seal_key))
        });
        let inode = blocks.next()?.ok().filter(|block| block.is(BlockKind::Inode, file))?;
        for node in blocks.flatten().filter(|node| node.is(BlockKind::Node, file) && !node.node().is_empty())
        {
            self.cache_node(node);
        }
        Some((inode, notes))
    }

    /// The trail below the directory whose inode is `block`, as far as this node has it in memory.
    pub(super) fn trail(&self, block: Block) -> Vec<FileId> {
        let next = |dir: &FileId| self.only_subdirectory(self.inodes.borrow().get(dir)?.block());
        std::iter::successors(self.only_subdirectory(block), next).take(TRAIL_MAX).collect()
    }

    /// The one entry of the directory whose inode is `block`, if it has just one and that is a directory.
    fn only_subdirectory(&self, block: Block) -> Option<FileId> {
        let fields = block.inode();
        if fields.kind() != FileKind::Directory
            || (fields.size.get(), fields.links.get()) != (1, 3)
            || block.node().level() > 0
        {
            return None;
        }
        let first = |_, value: &[u8]| Ok(ControlFlow::Break(DirEntry::decode(value)?.file));
        Tree::new(self, block).scan(CONTENT, first).now_or_never()?.ok()?
    }
}

/// Appends `block` without the gap in the middle of its node, which is most of most inodes.
fn append_without_gap(block: &Block, key: SealKey, value: &mut Vec<u8>) {
    let (sealed, gap) = (block.sealed(key), block.node_gap());
    [gap.start, gap.end].into_iter().for_each(|at| value.extend((at as u16).to_le_bytes()));
    value.extend_from_slice(&sealed[..gap.start]);
    value.extend_from_slice(&sealed[gap.end..]);
}

/// Undoes [`append_without_gap`] into `image`, and returns the rest of `value`.
fn read_with_gap<'a>(value: &'a [u8], image: &mut [u8; BLOCK_BYTES]) -> Option<&'a [u8]> {
    let ([a, b, c, d], value) = value.split_first_chunk()?;
    let [start, end] = [[*a, *b], [*c, *d]].map(|at| usize::from(u16::from_le_bytes(at)));
    image.get_mut(start..end)?.fill(0);
    let (front, value) = value.split_at_checked(start)?;
    let (back, value) = value.split_at_checked(BLOCK_BYTES - end)?;
    image[..start].copy_from_slice(front);
    image[end..].copy_from_slice(back);
    Some(value)
}
