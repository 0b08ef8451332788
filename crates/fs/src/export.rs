//! File handles: naming a file in 96 bits that mean the same on every node and in every mount.
//!
//! A FUSE file handle is a node id of 64 bits and a generation of 32. A kernel that does not know the node id asks
//! us about that alone, and compares the generations itself. A [`FileId`] does not fit, so the node id says where to
//! look, and the generation proves that the right file was found:
//!
//! | bits of the node id | |
//! |---|---|
//! | 0 to 39 | The inode's block, which has one live file at a time. |
//! | 40 to 53 | A *tag* from the file's serial, plus the alias. It keeps apart the inodes that one kernel has for a block. |
//! | 54 to 63 | The creator's slot. Until the inode is first written in place, only that node has it. |
//!
//! A kernel that still has a deleted file under some node id finds the handle of a new file with that id stale. So
//! any 4,096 files in a row from one creator have different tags, which leaves kernels time to drop such inodes.
//!
//! Nothing in a node id is trusted. A block counts as an inode only with the volume's seal, and the file that it
//! names is then locked and loaded like any other. The generation is keyed too, so it cannot be worked out.

use std::rc::Rc;

use allmend_cluster::Standing;
use allmend_format::{Block, BlockAddr, BlockKind, FileId, NodeId, SealKey, Slot};
use bytes::Bytes;
use futures::future::join_all;
use zerocopy::IntoBytes;

use crate::volume::{READS_MAX, Volume};
use crate::{Attr, Error, Fs, Listed, Result, peers};

const BLOCK_BITS: u32 = 40;
const SLOT_SHIFT: u32 = 54;

/// The tag leaves the top bit of its field clear, for 8,192 aliases. More than that carry into the slot.
const TAG_MASK: u64 = (1 << (SLOT_SHIFT - BLOCK_BITS - 1)) - 1;

/// Odd, so that it takes a serial through every tag. The golden section keeps one file's aliases from the tags of the next.
const TAG_STEP: u64 = 5063;

/// Makes the handles of one volume.
#[derive(Clone, Copy)]
pub struct FileHandles(SealKey);

impl FileHandles {
    /// The node ids that may stand for `file`, one for each alias. Every node prefers the first.
    pub fn node_ids(self, file: FileId) -> impl Iterator<Item = u64> {
        assert!(file.block().0 >> BLOCK_BITS == 0, "no volume is that large");
        let slot = file.creator().map_or(0, |creator| u64::from(creator.slot.0));
        let incarnation = file.creator().map_or(0, |creator| u64::from(creator.generation));
        let first_tag = u64::from_le_bytes(self.0.seal(&incarnation.to_le_bytes()));
        let tag = first_tag.wrapping_add(u64::from(file.serial()) * TAG_STEP) & TAG_MASK;
        let first = slot << SLOT_SHIFT | tag << BLOCK_BITS | file.block().0;
        (0..1 << (u64::BITS - BLOCK_BITS)).map(move |alias| first.wrapping_add(alias << BLOCK_BITS))
    }

    /// The generation that goes with `node_id` while that stands for `file`.
    pub fn generation(self, node_id: u64, file: FileId) -> u32 {
        let both: [[u8; 8]; 2] = zerocopy::transmute!(file);
        u64::from_le_bytes(self.0.seal([node_id.to_le_bytes(), both[0], both[1]].as_bytes())) as u32
    }
}

impl Fs {
    /// What makes this volume's file handles.
    pub fn file_handles(&self) -> FileHandles {
        FileHandles(self.volume.superblock.seal_key)
    }

    /// The file that now lives where `node_id` points, or [`Error::Stale`]. Only the generation can tell whether it
    /// is the one that a handle means.
    pub async fn find_by_node_id(&self, node_id: u64) -> Result<Attr> {
        let addr = BlockAddr(node_id & ((1 << BLOCK_BITS) - 1));
        let creator = Slot((node_id >> SLOT_SHIFT) as u16);
        self.volume.superblock.group_of(addr.into()).ok_or(Error::Stale)?;
        if let Some(attr) = self.first_alive(journaled_inode(&self.volume, addr)).await? {
            return Ok(attr);
        }
        // An inode leaves a journal only for its place on the disk. So the disk is read again after the journals
        // have been searched, until it reads the same twice.
        let mut last_read = Bytes::new();
        for _ in 0..READS_MAX {
            let bytes = self.volume.read_extent(addr.into()).await?;
            if bytes == last_read {
                break;
            }
            let block = Block::verify(&bytes, self.volume.superblock.seal_key, addr).ok();
            if let Some(attr) = self.first_alive(block.as_ref().and_then(file_of)).await? {
                return Ok(attr);
            }
            // Any node may be in the middle of writing a torn block, or have died there.
            let is_torn = block.is_none() && Block::resembles(&bytes, self.volume.superblock.volume);
            let journaled = search_journals(&self.volume, addr, |slot| is_torn || slot == creator).await?;
            if let Some(attr) = self.first_alive(journaled).await? {
                return Ok(attr);
            }
            last_read = bytes;
        }
        Err(Error::Stale)
    }

    /// The directory that `dir` is in.
    pub async fn parent(&self, dir: FileId) -> Result<FileId> {
        let mut parent = None;
        let take = |listed: Listed<'_>| {
            parent = Some(listed.file);
            listed.name != b".."
        };
        self.list(dir, 0, take).await?;
        parent.ok_or(Error::Stale)
    }

    /// The first of `files` that still has a name.
    async fn first_alive(&self, files: impl IntoIterator<Item = FileId>) -> Result<Option<Attr>> {
        for file in files {
            match self.getattr(file).await {
                Ok(attr) if attr.links > 0 => return Ok(Some(attr)),
                Ok(_) | Err(Error::Stale) => {}
                Err(error) => return Err(error),
            }
        }
        Ok(None)
    }

    pub(crate) fn serve_handles(&self) {
        let answer = async |volume: Rc<Volume>, _, addr| journaled_inode(&volume, BlockAddr(addr));
        self.volume.serve(Rc::downgrade(&self.volume), peers::JOURNALED_INODE, answer);
    }
}

/// The inodes that the journals of the `chosen` slots have for `addr`. A dead node's replay is waited for.
async fn search_journals(
    volume: &Volume,
    addr: BlockAddr,
    chosen: impl Fn(Slot) -> bool,
) -> Result<Vec<FileId>> {
    // This brings the view up to date: the creator may have joined a moment ago.
    volume.cluster.read_view_number().await.map_err(|error| match error {
        allmend_cluster::Error::Disk(error) => Error::Disk(error),
        _ => Error::Stopped,
    })?;
    let search = async |node: NodeId| {
        if node == volume.cluster.me() {
            return journaled_inode(volume, addr);
        }
        let found: Option<Option<FileId>> = volume.ask(node, peers::JOURNALED_INODE, &addr.0).await;
        let mut views = volume.cluster.views();
        _ = views.wait_for(|view| view.standing(node) != Some(Standing::Expired)).await;
        found.flatten().filter(|file| file.block() == addr && volume.is_plausible(*file))
    };
    let view = volume.cluster.view();
    let nodes = view.members.iter().map(|member| member.node).filter(|node| chosen(node.slot));
    Ok(join_all(nodes.map(search)).await.into_iter().flatten().collect())
}

fn journaled_inode(volume: &Volume, addr: BlockAddr) -> Option<FileId> {
    file_of(&volume.journal.dirty(addr)?)
}

fn file_of(block: &Block) -> Option<FileId> {
    (block.kind() == Some(BlockKind::Inode)).then(|| block.owner().as_file())
}
