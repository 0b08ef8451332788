//! Reading metadata blocks: near ones in one command, and many commands at once.
//!
//! A block that the disk cannot read is reported like any other damage, and does not spoil its neighbours. But
//! a repair does not act on it unless told to (see `unreadable`). Only the loss of the disk itself is an error.

use std::rc::Rc;

use allmend_cluster::{RemappedDisk, Stretch};
use allmend_device::{Disk, Error as DiskError};
use allmend_format::{BLOCK_BYTES, Block, BlockAddr, BlockKind, Damage, Extent, FileId, Owner, Superblock};
use futures::future::try_join_all;

use crate::unreadable::Unreadable;
use crate::{Error, Result};

/// How many reads a pass keeps in flight.
pub(crate) const READS_IN_FLIGHT: usize = 64;

/// The most that one read covers.
pub(crate) const RUN_BLOCKS_MAX: u64 = 64;

/// Reading over a gap this wide costs less than another command.
const GAP_BLOCKS_MAX: u64 = 2;

/// Why a block is of no use.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub(crate) enum Fault {
    #[error("the disk cannot read it")]
    Unreadable,
    #[error(transparent)]
    Damaged(#[from] Damage),
}

/// A verified block, or why there is none.
pub(crate) type Fetched = Result<Block, Fault>;

/// Keeps a fetched block only if it is a `kind` of `owner`.
pub(crate) fn expect(fetched: Fetched, kind: BlockKind, owner: impl Into<Owner>) -> Fetched {
    fetched.and_then(|block| block.is(kind, owner).then_some(block).ok_or(Damage::Misplaced.into()))
}

/// A disk, and the geometry of the volume on it.
#[derive(Clone)]
pub(crate) struct Volume {
    pub disk: RemappedDisk,
    pub superblock: Superblock,
    pub unreadable: Rc<Unreadable>,
    /// Whether a walk also reads each file's data.
    pub reads_data: bool,
}

impl Volume {
    /// It learns of the bad sectors at its first use.
    pub fn new(disk: &Disk, superblock: &Superblock, unreadable: Rc<Unreadable>) -> Self {
        Self {
            disk: RemappedDisk::private(disk, superblock),
            superblock: superblock.clone(),
            unreadable,
            reads_data: false,
        }
    }

    /// The same volume after a replay, which may have met further bad sectors.
    pub fn afresh(&self) -> Self {
        Self::new(self.disk.raw(), &self.superblock, self.unreadable.clone())
    }

    /// See [`Unreadable::read`].
    pub async fn read(&self, offset: u64, len: usize, is_sound: impl Fn(&[u8]) -> bool) -> Result<Stretch> {
        self.unreadable
            .read(async |offset, len| self.disk.read(offset, len).await, offset, len, is_sound)
            .await
    }

    /// The block at `addr`, which must lie within the volume.
    #[allmend_env::boxed]
    pub async fn fetch_one(&self, addr: BlockAddr) -> Result<Fetched> {
        let read = self.read(addr.offset(), BLOCK_BYTES, |bytes| self.verify(bytes, addr).is_ok()).await?;
        if read.unreadable.is_empty() {
            return Ok(self.verify(&read.bytes, addr));
        }
        // Ledgers and groups hold nothing that the files do not imply.
        if addr == self.superblock.root().block() || self.superblock.group_of(addr.into()).is_some() {
            self.unreadable.need(&read.unreadable);
        }
        Ok(Err(Fault::Unreadable))
    }

    /// The blocks at `addrs`, in that order. They are all read at once, so ask for thousands at most.
    pub async fn fetch(&self, addrs: impl IntoIterator<Item = BlockAddr>) -> Result<Vec<Fetched>> {
        let mut wanted: Vec<_> = addrs.into_iter().zip(0..).collect();
        wanted.sort_unstable();
        let reads = runs(&wanted, |(addr, _)| *addr).map(|run| self.fetch_run(run, |(addr, _)| *addr));
        let blocks = try_join_all(reads).await?.into_iter().flatten();
        let mut in_order = vec![Err(Fault::Unreadable); wanted.len()];
        for (&(_, place), block) in wanted.iter().zip(blocks) {
            in_order[place] = block;
        }
        Ok(in_order)
    }

    /// The inode of a file that the walk has found sound.
    pub async fn fetch_known(&self, file: FileId) -> Result<Block> {
        let fetched = expect(self.fetch_one(file.block()).await?, BlockKind::Inode, file);
        fetched.map_err(|_| self.unreadable.check().err().unwrap_or(Error::Unsteady(file.block())))
    }

    /// All the blocks of `extent`.
    pub async fn fetch_extent(&self, extent: Extent) -> Result<Vec<Fetched>> {
        self.fetch((0..extent.blocks).map(|index| extent.start + index)).await
    }

    /// The blocks of one of [`runs`], with one command if the disk is sound.
    pub async fn fetch_run<T>(&self, run: &[T], addr: impl Fn(&T) -> BlockAddr) -> Result<Vec<Fetched>> {
        let (first, last) = (addr(&run[0]), addr(&run[run.len() - 1]));
        let place = |addr: BlockAddr| (addr.0 - first.0) as usize * BLOCK_BYTES;
        match self.disk.read(first.offset(), place(last) + BLOCK_BYTES).await {
            Ok(bytes) => {
                let mut blocks = Vec::with_capacity(run.len());
                for addr in run.iter().map(addr) {
                    let bytes = &bytes[place(addr)..][..BLOCK_BYTES];
                    blocks.push(match self.verify(bytes, addr) {
                        Err(fault) if self.may_be_misread(bytes, fault) => self.fetch_one(addr).await?,
                        fetched => fetched,
                    });
                }
                Ok(blocks)
            }
            Err(DiskError::Medium(_)) => try_join_all(run.iter().map(|one| self.fetch_one(addr(one)))).await,
            Err(error) => Err(error.into()),
        }
    }

    /// Whether `bytes` are so like one of our blocks that a bit may have flipped on the way here.
    fn may_be_misread(&self, bytes: &[u8], fault: Fault) -> bool {
        matches!(fault, Fault::Damaged(Damage::Checksum | Damage::Magic))
            && Block::resembles(bytes, self.superblock.volume)
    }

    fn verify(&self, bytes: &[u8], addr: BlockAddr) -> Fetched {
        Ok(Block::verify(bytes, self.superblock.seal_key, addr)?)
    }
}

/// Cuts a list that is sorted by address into the parts that one read each should cover.
pub(crate) fn runs<T>(mut sorted: &[T], addr: impl Fn(&T) -> BlockAddr) -> impl Iterator<Item = &[T]> {
    std::iter::from_fn(move || {
        let first = addr(sorted.first()?).0;
        let near = |pair: &&[T]| {
            let (last, next) = (addr(&pair[0]).0, addr(&pair[1]).0);
            next - last <= GAP_BLOCKS_MAX + 1 && next - first < RUN_BLOCKS_MAX
        };
        let count = 1 + sorted.windows(2).take(RUN_BLOCKS_MAX as usize).take_while(near).count();
        sorted.split_off(..count)
    })
}

/// Cuts `extent` into the parts that one read each should cover.
pub(crate) fn pieces(extent: Extent) -> impl Iterator<Item = Extent> {
    let piece = move |skip| extent.intersect(Extent { start: extent.start + skip, blocks: RUN_BLOCKS_MAX });
    (0..extent.blocks).step_by(RUN_BLOCKS_MAX as usize).map(piece)
}
