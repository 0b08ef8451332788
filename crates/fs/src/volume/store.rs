//! Reading from the disk, and the cache of tree nodes.
//!
//! What is read under a lock is only as good as the lock. A node that was paused meanwhile may
//! have lost it, and the blocks may be another file's by now, so every read ends by checking the
//! lease, and that the lock has not become void. Cached nodes need no lock at all: a parent names its child's version, and a copy of that
//! version is current.

use allmend_cluster::{Patience, READ_PATIENCE, READ_PAUSE};
use allmend_env::{self as env, failpoint};
use allmend_format::node::Child;
use allmend_format::{BLOCK_BYTES, Block, BlockAddr, BlockKind, Damage, Extent, Owner};
use bytes::Bytes;
use futures::future::{join_all, try_join_all};
use rustc_hash::FxHashMap;

use super::Volume;
use crate::{Error, Result};

/// A block that fails its checksum is read until it reads the same twice, in case the fault was on
/// the way. One that keeps changing for this long has been freed, and is being written as data.
pub(crate) const READS_MAX: u32 = 16;

/// Two blocks this close together are cheaper to read with what lies between them than in two commands.
const GAP_BLOCKS: u64 = 6;

/// The most blocks that such a read covers.
const RUN_BLOCKS: u64 = 256;

impl Volume {
    pub(crate) async fn read_extent(&self, extent: Extent) -> Result<Bytes> {
        failpoint("fs.read.before").await;
        let bytes = self.disk.read(extent.start.offset(), extent.blocks as usize * BLOCK_BYTES).await?;
        failpoint("fs.read.metadata_arrived").await;
        self.cluster.lease().await?;
        Ok(bytes)
    }

    /// Reads a metadata block. The first time that the disk fails it, the fault is given time to pass.
    async fn read_patiently(&self, addr: BlockAddr) -> Result<Bytes> {
        let mut patience = Patience::new(READ_PATIENCE);
        loop {
            match self.read_extent(addr.into()).await {
                Err(error) if error.is_unreadable() => {
                    if patience.is_spent() || self.was_unreadable(addr) {
                        self.unreadable.borrow_mut().insert(addr);
                        return Err(error);
                    }
                    env::sleep(READ_PAUSE).await;
                }
                read => return read.inspect(|_| _ = self.unreadable.borrow_mut().remove(&addr)),
            }
        }
    }

    /// Whether the block at `addr` has been waited for in vain, and has not been read since.
    pub(crate) fn was_unreadable(&self, addr: BlockAddr) -> bool {
        self.unreadable.borrow().contains(&addr)
    }

    /// Each block of a table, read without a lock. `None` for one that does not verify or cannot be read, which says
    /// nothing of what it holds.
    pub(crate) async fn read_table(&self, table: Extent) -> Result<Vec<Option<Block>>> {
        let verify = |addr, bytes: &[u8]| Block::verify(bytes, self.superblock.seal_key, addr).ok();
        let addrs = (0..table.blocks).map(|index| table.start + index);
        let read_one = async |addr: BlockAddr| match self.read_extent(addr.into()).await {
            Err(error) if error.is_unreadable() => Ok(None),
            bytes => Ok(verify(addr, &bytes?)),
        };
        match self.read_extent(table).await {
            Err(error) if error.is_unreadable() => try_join_all(addrs.map(read_one)).await,
            bytes => Ok(addrs.zip(bytes?.chunks(BLOCK_BYTES)).map(|(addr, it)| verify(addr, it)).collect()),
        }
    }

    /// The newest image of the block at `addr`, or why it is not a block of `kind` and `owner`.
    #[allmend_env::boxed]
    pub(crate) async fn probe_block(
        &self,
        addr: BlockAddr,
        kind: BlockKind,
        owner: Owner,
    ) -> Result<Result<Block, Damage>> {
        let mut found = self.journal.dirty(addr).ok_or(Damage::Checksum);
        let mut last_read = Bytes::new();
        for _ in 0..READS_MAX {
            if !matches!(found, Err(Damage::Checksum | Damage::Magic)) {
                break;
            }
            let bytes = self.read_patiently(addr).await?;
            if matches!(kind, BlockKind::Inode | BlockKind::Node | BlockKind::Copy) {
                self.expect_not_void(owner.as_file())?;
            }
            if bytes == last_read {
                break;
            }
            found = Block::verify(&bytes, self.superblock.seal_key, addr);
            last_read = bytes;
        }
        Ok(found.and_then(|block| block.is(kind, owner).then_some(block).ok_or(Damage::Misplaced)))
    }

    /// Those of the blocks at `addrs` that can be read and are sound, as the disk has them. Neighbours share a read.
    pub(crate) async fn read_scattered(&self, mut addrs: Vec<BlockAddr>) -> FxHashMap<BlockAddr, Block> {
        addrs.sort_unstable();
        let are_neighbours = |low: &BlockAddr, high: &BlockAddr| {
            high.0 - low.0 <= GAP_BLOCKS && high.0 / RUN_BLOCKS == low.0 / RUN_BLOCKS
        };
        let read = async |run: &[BlockAddr]| {
            let extent = Extent { start: run[0], blocks: run[run.len() - 1].0 - run[0].0 + 1 };
            let bytes = self.read_extent(extent).await.ok()?;
            self.unreadable.borrow_mut().retain(|addr| !extent.contains((*addr).into()));
            let verify = |addr: &BlockAddr| {
                let image = &bytes[(addr.offset() - extent.start.offset()) as usize..][..BLOCK_BYTES];
                Some((*addr, Block::verify(image, self.superblock.seal_key, *addr).ok()?))
            };
            Some(run.iter().filter_map(verify).collect::<Vec<_>>())
        };
        join_all(addrs.chunk_by(are_neighbours).map(read)).await.into_iter().flatten().flatten().collect()
    }

    /// The newest image of a block that must be there.
    pub(crate) async fn read_block(&self, addr: BlockAddr, kind: BlockKind, owner: Owner) -> Result<Block> {
        self.probe_block(addr, kind, owner).await?.map_err(|damage| Error::corrupt(addr, damage))
    }

    /// The tree node that `child` points to, if it is cached.
    pub(crate) fn cached_node(&self, child: Child, owner: Owner) -> Option<Block> {
        let mut nodes = self.nodes.borrow_mut();
        nodes
            .get(&child.addr())
            .filter(|node| node.version() == child.version() && node.owner() == owner)
            .cloned()
    }

    pub(crate) fn cache_node(&self, node: Block) {
        self.nodes.borrow_mut().insert(node.addr(), node);
    }
}
