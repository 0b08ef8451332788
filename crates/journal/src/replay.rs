//! Replay: writing home what a dead node had committed and still held.
//!
//! It takes no lock, reads no home and writes only final images, so it can be cut short and repeated at any
//! point. It acts only on what it has made durable. Thus a later replay sees every commit that an earlier one
//! acted on; and should it see more, those were never acknowledged, so it merely carries on from there.

use allmend_cluster::Fenced;
use allmend_device::{Disk, Error as DiskError};
use allmend_env::{failpoint, reached};
use allmend_format::record::{Head, Record};
use allmend_format::{BLOCK_BYTES, Block, BlockAddr, Damage, NodeId, Slot, Superblock};
use futures::future::join_all;
use futures::{StreamExt, stream};
use serde::Serialize;

use crate::home::{runs, write_run};
use crate::images::Images;
use crate::reader::Reader;
use crate::ring::Ring;
use crate::{Error, Result};

/// 256 MiB of images: eight times what a node keeps dirty by default.
const BLOCKS_IN_MEMORY_MAX: usize = 1 << 16;
const WRITES_IN_FLIGHT: usize = 32;

/// What a replay did.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize)]
pub struct Replayed {
    /// How much of the ring was in use.
    pub journal_bytes: u64,
    /// How many blocks it wrote home.
    pub blocks: u64,
}

/// Replays the journal of a fenced node. When it returns, the result is durable and the journal is closed.
/// The caller holds the slot's lock.
#[allmend_env::boxed]
pub async fn replay(disk: &Disk, superblock: &Superblock, fenced: &Fenced) -> Result<Replayed> {
    let node = fenced.node();
    replay_if(disk, superblock, node.slot, |writer| writer == node).await
}

/// Replays whatever the journal of `slot` holds. It is for `fsck`, which must have the volume to itself.
#[allmend_env::boxed]
pub async fn replay_offline(disk: &Disk, superblock: &Superblock, slot: Slot) -> Result<Replayed> {
    replay_if(disk, superblock, slot, |_| true).await
}

/// Replays the journal of `slot`, if `is_dead` holds for the incarnation that wrote it.
async fn replay_if(
    disk: &Disk,
    superblock: &Superblock,
    slot: Slot,
    is_dead: impl Fn(NodeId) -> bool,
) -> Result<Replayed> {
    let ring = Ring::private(disk, superblock, slot);
    let mut replayed = Replayed::default();
    let mut first = BlockAddr(0);
    failpoint("journal.replay.begin").await;
    // Readable is not durable: a commit that the disk could still lose must not reach any home. Whoever has
    // written to this journal is fenced, so after one flush it stays as it is, even if the disk restarts.
    disk.flush().await?;
    ring.disk.complete_copy().await?;
    let session = disk.session();
    loop {
        let pass = read_pass(&ring, superblock, first, &is_dead).await;
        failpoint("journal.replay.after_read").await;
        if disk.session() != session {
            reached("a replay went on after losing its session");
        }
        let Some(pass) = pass? else { return Ok(replayed) };
        match write_homes(&ring, &pass.images).await {
            Err(Error::Disk(DiskError::NoSpace)) => {
                reached("a replay used a dead node's reserve");
                ring.unmap_all(pass.free.clone()).await?;
                write_homes(&ring, &pass.images).await?;
            }
            written => written?,
        }
        replayed.journal_bytes = pass.journal_bytes;
        replayed.blocks += pass.images.len() as u64;
        if let Some(rest) = pass.rest {
            first = rest;
            continue;
        }
        failpoint("journal.replay.before_close").await;
        let ends = match allmend_env::is_skipped("journal.replay.leave_end") {
            true => pass.head.ends,
            false => pass.head.ends.with(pass.head.stamp, pass.free.start),
        };
        ring.write_head(Head { tail: None, ends, ..pass.head }).await?;
        failpoint("journal.replay.after_close").await;
        return Ok(replayed);
    }
}

/// What one read of the ring has found.
struct Pass {
    head: Head,
    journal_bytes: u64,
    /// The positions that hold no commit. A thin disk may have them back.
    free: std::ops::Range<u64>,
    images: Vec<Block>,
    /// The first address that did not fit in memory.
    rest: Option<BlockAddr>,
}

/// Works out the images from `first` on. `None` if the dead node had closed its journal or never opened it,
/// or an earlier replay has finished.
async fn read_pass(
    ring: &Ring,
    superblock: &Superblock,
    first: BlockAddr,
    is_dead: impl Fn(NodeId) -> bool,
) -> Result<Option<Pass>> {
    let head = ring.read_head().await?;
    let Some(tail) = head.tail.filter(|_| is_dead(head.stamp.node())) else {
        reached("a replay found no open journal");
        return Ok(None);
    };
    let mut images = Images::new(ring.volume, first, BLOCKS_IN_MEMORY_MAX);
    let visit = |position, record: Record<'_>| {
        if !has_home(superblock, record) {
            return Err(ring.damaged(position, "a block has no home on this volume"));
        }
        images.apply(position, record);
        Ok(())
    };
    let end = Reader::new(ring, head.stamp, tail).read(visit).await?.certain(ring)?;
    let (images, rest) = images.finish().ok_or(ring.damaged(tail, "a block names another's home"))?;
    Ok(Some(Pass { head, journal_bytes: end - tail, free: end..tail + ring.capacity_bytes(), images, rest }))
}

/// False for the image of a block that lies outside the volume, or among its control sectors.
pub(crate) fn has_home(superblock: &Superblock, record: Record<'_>) -> bool {
    let homes = superblock.ledger_page(Slot(0), 0)..superblock.copy_addr();
    !matches!(record, Record::Image { addr, .. } if !homes.contains(&addr))
}

async fn write_homes(ring: &Ring, images: &[Block]) -> Result<()> {
    let write = async |run| {
        if allmend_env::is_simulated() {
            count_torn_homes(ring, run).await;
        }
        failpoint("journal.replay.before_write").await;
        match write_run(ring, run).await {
            Err(Error::Disk(DiskError::Medium(_))) => write_singly(ring, run).await?,
            written => written?,
        }
        failpoint("journal.replay.after_write").await;
        Ok(())
    };
    // Even after a failure every write is waited for, so that none lands once the caller has moved on.
    let writes = stream::iter(runs(images)).map(write).buffer_unordered(WRITES_IN_FLIGHT);
    writes.fold(Ok(()), async |outcome: Result<()>, write| outcome.and(write)).await
}

/// Writes what the disk will take of a run that it has refused, and names a block that it will not.
async fn write_singly(ring: &Ring, run: &[Block]) -> Result<()> {
    let write = async |block: &Block| match write_run(ring, std::slice::from_ref(block)).await {
        Err(Error::Disk(DiskError::Medium(_))) => {
            Err(Error::UnwritableHome { slot: ring.slot, home: block.addr() })
        }
        written => written,
    };
    join_all(run.iter().map(write)).await.into_iter().collect()
}

/// Lets a campaign of simulations prove that it has met a torn home. The replay itself does not care.
async fn count_torn_homes(ring: &Ring, run: &[Block]) {
    let homes = ring.disk.read(run[0].addr().offset(), run.len() * BLOCK_BYTES).await.unwrap_or_default();
    for home in homes.chunks(BLOCK_BYTES) {
        if Block::verify_anywhere(home, ring.seal_key) == Err(Damage::Checksum) {
            reached("a torn home block was rebuilt");
        }
    }
}
