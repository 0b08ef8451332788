//! File handles: naming a file in 96 bits that mean the same on every node and in every mount.
//!
//! A FUSE file handle is a node id of 64 bits and a generation of 32. A kernel that lacks the node id asks about that
//! alone, and compares the generations itself (`fuse_get_dentry`). A [`FileId`] does not fit, so the node id says where to
//! look, and the generation proves that the right file was found.
//!
//! | bits of the node id | |
//! |---|---|
//! | 0 to 39 | The inode's block, which has one live file at a time. |
//! | 40 to 52 | A *tag*. It keeps apart the inodes that one kernel has for a block, and is even for a directory. |
//! | 53 to 63 | The creator's slot. Until the inode is first written home, only that node has it. |
//!
//! The kernel's table of inodes hashes little but the low bits. So in a *far* id, which a file gets only after a thousand
//! others, the high bits are mixed into those, and bit 39 is set.
//!
//! Nothing in a node id is trusted. A block counts as an inode only with the volume's seal, and the file that it
//! names is then locked and loaded like any other. The generation is keyed too, so it cannot be worked out.

use allmend_cluster::Standing;
use allmend_format::{Block, BlockAddr, BlockKind, FileId, NodeId, SLOTS_MAX, SealKey, Slot};
use bytes::Bytes;
use futures::future::join_all;
use zerocopy::IntoBytes;

use crate::volume::READS_MAX;
use crate::volume::unless_gone;
use crate::{Attr, Error, Fs, Result, peers};

const BLOCK_BITS: u32 = 40;
const TAG_BITS: u32 = 13;
const SLOT_SHIFT: u32 = BLOCK_BITS + TAG_BITS;

const _: () = assert!(SLOTS_MAX as u64 <= 1 << (u64::BITS - SLOT_SHIFT));

const NEAR_ALIASES: u64 = 1024;
const FAR: u64 = 1 << (BLOCK_BITS - 1);

/// Odd, so that 8,192 serials in a row have different tags. The golden section keeps a file's further tags from those of the
/// files that follow it.
const TAG_STEP: u64 = 5063;

/// Makes the handles of one mount.
#[derive(Clone, Copy)]
pub struct FileHandles {
    key: SealKey,
    /// A handle opens nothing on a mount of another directory, which may not contain its file.
    root: FileId,
}

impl FileHandles {
    /// How many node ids each file has.
    pub const ALIASES: u64 = 1 << (u64::BITS - BLOCK_BITS - 1);

    /// For a mount of the directory `root`, on the volume that has this `key`.
    pub fn new(key: SealKey, root: FileId) -> Self {
        Self { key, root }
    }

    /// The node id for this `alias` of `file`. Those after the first 4,096 give up the creator's slot.
    pub fn node_id(file: FileId, alias: u64) -> u64 {
        let id = Self::near_id(file, alias);
        if alias < NEAR_ALIASES || id & FAR != 0 { id } else { flip_far(id) }
    }

    /// Release 0.2.0 has given these for all aliases.
    fn near_id(file: FileId, alias: u64) -> u64 {
        let (slot, incarnation) = file.creator().map_or((0, 0), |it| (it.slot.0, it.generation));
        let first_tag = u64::from(incarnation.wrapping_mul(0x9E37_79B9) >> 16 << 1);
        let tag = (first_tag + u64::from(file.serial()) * TAG_STEP + 2 * alias) % (1 << TAG_BITS);
        let slot = u64::from(slot) + ((2 * alias) >> TAG_BITS);
        // A damaged directory can name any block, and the kernel keeps the ids 0 and 1 for itself.
        slot << SLOT_SHIFT | tag << BLOCK_BITS | block_of(file.block().0).0.max(2)
    }

    /// For which alias [`FileHandles::node_id`] gives `node_id`. `None` if that is of another block, or another kind of file.
    pub fn alias(file: FileId, node_id: u64) -> Option<u64> {
        let first = Self::node_id(file, 0);
        let node_id = if node_id & !first & FAR == 0 { node_id } else { flip_far(node_id) };
        let ahead = |shift: u32, bits: u32| (node_id >> shift).wrapping_sub(first >> shift) % (1 << bits);
        let alias = (ahead(SLOT_SHIFT, u64::BITS - SLOT_SHIFT) << TAG_BITS | ahead(BLOCK_BITS, TAG_BITS)) / 2;
        (Self::near_id(file, alias) == node_id).then_some(alias)
    }

    /// The generation that goes with `node_id` while that stands for `file`.
    pub fn generation(self, node_id: u64, file: FileId) -> u32 {
        let [a, b, c, d]: [[u8; 8]; 4] = zerocopy::transmute!([file, self.root]);
        u64::from_le_bytes(self.key.seal([node_id.to_le_bytes(), a, b, c, d].as_bytes())) as u32
    }
}

/// Turns a near id into a far one, and back.
fn flip_far(node_id: u64) -> u64 {
    node_id ^ FAR ^ node_id >> BLOCK_BITS
}

fn block_of(node_id: u64) -> BlockAddr {
    BlockAddr(node_id % (1 << BLOCK_BITS))
}

fn file_of(block: &Block) -> Option<FileId> {
    (block.kind() == Some(BlockKind::Inode)).then(|| block.owner().as_file())
}

impl Fs {
    /// What makes the file handles of a mount that shows the directory `root`.
    pub fn file_handles(&self, root: FileId) -> FileHandles {
        FileHandles::new(self.superblock.seal_key, root)
    }

    /// The file that now lives where `node_id` points, or [`Error::Stale`]. Only the generation can tell whether it
    /// is the one that a handle means. A right `guess` spares a read of the disk.
    #[allmend_env::boxed]
    pub async fn find_by_node_id(&self, node_id: u64, guess: Option<FileId>) -> Result<Attr> {
        match self.find_by_near_id(node_id, guess).await {
            Err(Error::Stale) if node_id & FAR != 0 => self.find_by_near_id(flip_far(node_id), None).await,
            found => found,
        }
    }

    async fn find_by_near_id(&self, node_id: u64, guess: Option<FileId>) -> Result<Attr> {
        let (addr, creator) = (block_of(node_id), Slot((node_id >> SLOT_SHIFT) as u16));
        if let Some(attr) = self.first_alive(guess.into_iter().chain(self.journaled_inode(addr))).await? {
            return Ok(attr);
        }
        if !self.is_plausible(FileId::offline(addr)) {
            return Err(Error::Stale);
        }
        // An inode leaves a journal only for its home. So the disk is read again after the journals have been searched,
        // until it reads the same twice. A block that keeps changing for longer is being written as data.
        let mut last_read = Bytes::new();
        for _ in 0..READS_MAX {
            let bytes = self.read_extent(addr.into()).await?;
            if bytes == last_read {
                break;
            }
            let block = Block::verify(&bytes, self.superblock.seal_key, addr).ok();
            if let Some(attr) = self.first_alive(block.as_ref().and_then(file_of)).await? {
                return Ok(attr);
            }
            // Any node may be in the middle of writing a torn block, or have died there.
            let is_torn = block.is_none() && Block::resembles(&bytes, self.superblock.volume);
            let journaled = self.search_journals(addr, |slot| is_torn || slot == creator).await?;
            if let Some(attr) = self.first_alive(journaled).await? {
                return Ok(attr);
            }
            last_read = bytes;
        }
        Err(Error::Stale)
    }

    /// The first of `files` that has not been freed.
    async fn first_alive(&self, files: impl IntoIterator<Item = FileId>) -> Result<Option<Attr>> {
        for file in files {
            match self.getattr(file).await {
                Err(Error::Stale) => {}
                found => return found.map(Some),
            }
        }
        Ok(None)
    }

    /// The inodes that the journals of the `chosen` slots have for `addr`. A dead node's replay is waited for.
    async fn search_journals(&self, addr: BlockAddr, chosen: impl Fn(Slot) -> bool) -> Result<Vec<FileId>> {
        // The creator may have joined a moment ago.
        let newest = self.cluster.read_view_number().await.map_err(|error| match error {
            allmend_cluster::Error::Disk(error) => error.into(),
            _ => Error::Stopped,
        })?;
        self.cluster.refresh_view(newest).await;
        let search = async |node: NodeId| {
            if node == self.cluster.me() {
                return Ok(self.journaled_inode(addr));
            }
            let answer = self.ask(node, peers::JOURNALED_INODE, &addr.0).await;
            let found: Option<Option<FileId>> = unless_gone(answer)?;
            _ = self.cluster.views().wait_for(|view| view.standing(node) != Some(Standing::Expired)).await;
            Ok(found.flatten().filter(|file| file.block() == addr && self.is_plausible(*file)))
        };
        let nodes = self.members().into_iter().filter(|node| chosen(node.slot));
        join_all(nodes.map(search)).await.into_iter().filter_map(Result::transpose).collect()
    }

    fn journaled_inode(&self, addr: BlockAddr) -> Option<FileId> {
        file_of(&self.journal.dirty(addr)?)
    }

    pub(crate) fn serve_file_handles(&self) {
        self.serve(peers::JOURNALED_INODE, async |fs, _, addr| fs.journaled_inode(BlockAddr(addr)));
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;

    fn file(slot: u16, serial: u32) -> FileId {
        FileId::new(BlockAddr((1 << BLOCK_BITS) - 1), NodeId { slot: Slot(slot), generation: 7 }, serial)
    }

    #[test]
    fn each_alias_has_a_node_id_of_its_own_which_no_other_kind_of_file_has() {
        for alias in (0..9000).chain([FileHandles::ALIASES - 1]) {
            let id = FileHandles::node_id(file(SLOTS_MAX - 1, 5), alias);
            assert_eq!(FileHandles::alias(file(SLOTS_MAX - 1, 5), id), Some(alias));
            assert_eq!(FileHandles::alias(file(SLOTS_MAX - 1, 6), id), None);
        }
    }

    #[test]
    fn the_ids_of_many_links_differ_in_their_low_bits_and_an_earlier_releases_are_still_known() {
        let file = FileId::new(BlockAddr(54_321), NodeId { slot: Slot(3), generation: 7 }, 5);
        assert_eq!(FileHandles::alias(file, FileHandles::node_id(file, 5000)), Some(5000));
        let low_bits = (0..60_000).map(|alias| FileHandles::node_id(file, alias) as u32);
        assert!(BTreeSet::from_iter(low_bits).len() > 58_000);
        assert_eq!(FileHandles::alias(file, FileHandles::near_id(file, 5000)), Some(5000));
    }

    #[test]
    fn thousands_of_files_in_a_row_in_one_block_have_different_node_ids() {
        let ids = BTreeSet::from_iter((0..8192).map(|serial| FileHandles::node_id(file(3, serial), 0)));
        assert_eq!(ids.len(), 8192);
    }
}
