//! The lock value block: what travels with a file's lock, so that its next holder need not read the disk.
//!
//! It is only ever a copy of what is durable and home, or follows from that. A holder that gets none, or one that does not verify,
//! reads the disk instead.

use allmend_format::{BLOCK_BYTES, Block, BlockKind, FileId, SealKey};
use bytes::Bytes;

use super::{Inode, InodeCache};
use crate::names::Name;
use crate::peers;

/// The chain of directories below a directory, the names that a file is known to have, and whether its size
/// has been announced.
type Notes = (Vec<FileId>, Vec<Name>);

impl InodeCache {
    /// The lock value block that goes along with a file's lock, to spare the next holder its reads and
    /// questions: the [`Notes`], the inode, and the tree nodes that changed last.
    pub fn pack(&self, inode: &Inode) -> Bytes {
        assert!(self.volume.journal.is_durable(inode.last_change.get()), "a crash could undo what is sent");
        let notes: Notes = (self.chain_below(inode.block()), inode.names.all());
        let mut lvb = peers::encode(&notes).to_vec();
        let key = self.volume.superblock.seal_key;
        append_without_gap(&inode.block(), key, &mut lvb);
        inode.recent_nodes.borrow().iter().for_each(|node| append_without_gap(node, key, &mut lvb));
        lvb.shrink_to_fit();
        lvb.into()
    }

    /// Caches the tree nodes that came with the lock of `file`, and returns its inode and the notes.
    pub(super) fn unpack(&self, file: FileId, lvb: &[u8]) -> Option<(Block, Notes)> {
        let (notes, mut lvb) = postcard::take_from_bytes(lvb).ok()?;
        let mut image = [0; BLOCK_BYTES];
        let mut blocks = std::iter::from_fn(|| {
            lvb = read_with_gap(lvb, &mut image)?;
            Some(Block::verify_anywhere(&image, self.volume.superblock.seal_key))
        });
        let inode = blocks.next()?.ok().filter(|block| block.is(BlockKind::Inode, file))?;
        for node in
            blocks.flatten().filter(|node| node.is(BlockKind::TreeNode, file) && !node.node().is_empty())
        {
            self.volume.cache_node(node);
        }
        Some((inode, notes))
    }
}

/// Appends `block` without the gap in the middle of its node, which is most of most inodes.
fn append_without_gap(block: &Block, key: SealKey, lvb: &mut Vec<u8>) {
    let (sealed, gap) = (block.sealed(key), block.node_gap());
    [gap.start, gap.end].into_iter().for_each(|at| lvb.extend((at as u16).to_le_bytes()));
    lvb.extend_from_slice(&sealed[..gap.start]);
    lvb.extend_from_slice(&sealed[gap.end..]);
}

/// Undoes [`append_without_gap`] into `image`, and returns the rest of `lvb`.
fn read_with_gap<'a>(lvb: &'a [u8], image: &mut [u8; BLOCK_BYTES]) -> Option<&'a [u8]> {
    let ([a, b, c, d], lvb) = lvb.split_first_chunk()?;
    let [start, end] = [[*a, *b], [*c, *d]].map(|at| usize::from(u16::from_le_bytes(at)));
    image.get_mut(start..end)?.fill(0);
    let (front, lvb) = lvb.split_at_checked(start)?;
    let (back, lvb) = lvb.split_at_checked(BLOCK_BYTES - end)?;
    image[..start].copy_from_slice(front);
    image[end..].copy_from_slice(back);
    Some(lvb)
}
