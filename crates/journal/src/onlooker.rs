//! Reading the journal of another node, which may still be writing it.
//!
//! A look shows every commit that had been acknowledged when it began, and none that is not durable. Blocks that it
//! does not show were home by then, or have gone there since. It changes nothing, and gives up at anything unusual.

use std::time::Duration;

use allmend_cluster::RemappedDisk;
use allmend_device::Disk;
use allmend_format::record::{CommitHeader, Head, Record};
use allmend_format::{Block, NodeId, Owner, SECTOR_BYTES, Superblock};
use futures::future::join;

use crate::images::Images;
use crate::reader::Reader;
use crate::ring::Ring;

/// A longer journal is left alone. Many nodes may be looking, and they must not slow its replay.
const JOURNAL_BYTES_MAX: u64 = 16 << 20;

/// How often a look begins again because a checkpoint has come between.
const ATTEMPTS: usize = 3;

/// What has been read of one node's journal.
pub struct Onlooker {
    head: Head,
    /// Where its commits ended, unless it is closed.
    end: Option<u64>,
    images: Images,
    homes: RemappedDisk,
}

impl Onlooker {
    /// Looks at the journal of `writer`. After an `earlier` look it reads only what is new.
    #[allmend_env::boxed]
    pub async fn look(
        disk: &Disk,
        superblock: &Superblock,
        writer: NodeId,
        mut earlier: Option<Self>,
    ) -> Option<Self> {
        let session = disk.session();
        for _ in 0..ATTEMPTS {
            let ring = Ring::private(disk, superblock, writer.slot);
            let mut look = match earlier.take() {
                Some(earlier) => earlier,
                None => {
                    let head = ring.read_head().await.ok().filter(|head| head.stamp.node() == writer)?;
                    let images = Images::unbounded(ring.volume);
                    Self { head, end: head.tail, images, homes: ring.disk.clone() }
                }
            };
            let (end, is_whole) = (look.end, look.read_on(&ring).await.is_some());
            // Its table of bad sectors is read anew, so that is as new as any checkpoint that this head shows.
            let ring = Ring::private(disk, superblock, writer.slot);
            // No part of the ring is used again before the head has changed.
            if ring.read_head().await.ok()? == look.head {
                if look.end != end {
                    disk.flush().await.ok()?;
                }
                return (is_whole && disk.session() == session).then_some(Self { homes: ring.disk, ..look });
            }
        }
        None
    }

    /// The blocks of `owner` that the journal holds.
    pub fn blocks_of(&self, owner: Owner) -> Vec<Block> {
        self.images.of(owner).cloned().collect()
    }

    /// Where to read all other blocks.
    pub fn homes(&self) -> RemappedDisk {
        self.homes.clone()
    }

    async fn read_on(&mut self, ring: &Ring) -> Option<()> {
        let Some((tail, end)) = self.head.tail.zip(self.end) else { return Some(()) };
        // As in a replay, a fault on the way here must not pass for the end.
        let read = || ring.read(end, SECTOR_BYTES, Duration::ZERO).1;
        let (once, again) = join(read(), read()).await;
        let (once, again) = once.ok().zip(again.ok())?;
        if once.bytes == again.bytes
            && once.unreadable.is_empty()
            && CommitHeader::decode(&once.bytes, ring.seal_key, self.head.stamp, end).is_none()
        {
            return Some(());
        }
        let visit = |position, record: Record<'_>| {
            if position - tail > JOURNAL_BYTES_MAX {
                return Err(ring.damaged(position, "it is too long for a look"));
            }
            self.images.apply(position, record);
            Ok(())
        };
        let end = Reader::new(ring, self.head.stamp, end).read(visit).await.ok()?;
        self.end = Some(end.certain(ring).ok()?);
        Some(())
    }
}
