//! Reading metadata blocks: near ones in one command, and many commands at once.
//!
//! A block that the disk cannot read is damage like any other, and does not spoil its neighbours.
//! Only the loss of the disk itself is an error.

use allmend_cluster::RemappedDisk;
use allmend_device::{Disk, Error as DiskError};
use allmend_format::{BLOCK_BYTES, Block, BlockAddr, BlockKind, Damage, Extent, FileId, Owner, Superblock};
use futures::future::try_join_all;

use crate::{Error, Result};

/// How many reads a pass keeps in flight.
pub(crate) const READS_IN_FLIGHT: usize = 64;

/// The most that one read covers.
pub(crate) const RUN_BLOCKS_MAX: u64 = 64;

/// Reading over a gap this wide costs less than another command.
const GAP_BLOCKS_MAX: u64 = 2;

/// How often an unsound block is read.
const READ_ATTEMPTS_MIN: u32 = 3;
const READ_ATTEMPTS_MAX: u32 = 16;

/// An array in trouble fails reads for a while, and a repair must not delete files over that.
const UNREADABLE_PAUSE: std::time::Duration = std::time::Duration::from_secs(1);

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
pub(crate) struct Volume {
    pub disk: RemappedDisk,
    pub superblock: Superblock,
}

impl Volume {
    /// It learns of the bad sectors at its first use, so make another after a replay.
    pub fn new(disk: &Disk, superblock: &Superblock) -> Self {
        Self { disk: RemappedDisk::private(disk, superblock), superblock: superblock.clone() }
    }

    /// The block at `addr`, which must lie within the volume.
    ///
    /// A repair must not delete a file over bad reads, so damage is believed only when two reads agree.
    pub async fn fetch_one(&self, addr: BlockAddr) -> Result<Fetched> {
        let mut last = None;
        for attempt in 1..=READ_ATTEMPTS_MAX {
            let bytes = match self.disk.read(addr.offset(), BLOCK_BYTES).await {
                Err(DiskError::Medium(_)) if attempt < READ_ATTEMPTS_MAX => {
                    allmend_env::sleep(UNREADABLE_PAUSE).await;
                    continue;
                }
                Err(DiskError::Medium(_)) => return Ok(Err(Fault::Unreadable)),
                bytes => bytes?,
            };
            let fetched = self.verify(&bytes, addr);
            let is_steady = last.replace(bytes.clone()) == Some(bytes);
            if fetched.is_ok() || (is_steady && attempt >= READ_ATTEMPTS_MIN) {
                return Ok(fetched);
            }
        }
        Err(Error::Unsteady(addr))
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
        fetched.map_err(|_| Error::Unsteady(file.block()))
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
