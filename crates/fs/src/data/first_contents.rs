//! Closing a new, small file in the time of one disk write.
//!
//! Its data goes to the disk beside a commit that leaves it [`Unconfirmed`]. A second transaction confirms it, and
//! nobody waits for that. The file stays locked in between, so only a crash lets anybody find it so. Whoever then
//! loads the inode reads the data and reaches a *verdict* (`inode::load`), which is the same on every node:
//!
//! - The data cannot land late or be lost later. Its writer is fenced, and the replay has flushed the disk.
//! - Every transaction on the file records the verdict.
//! - Nothing is written to its blocks until such a transaction is durable.

use std::cell::Cell;
use std::time::Duration;

use allmend_env::{Instant, failpoint, now, reached};
use allmend_format::inode::Flag;
use allmend_format::item::{INLINE_BYTES_MAX, Mapping};
use allmend_format::node::item_bytes;
use allmend_format::unconfirmed::{BYTES_MAX, Unconfirmed};
use allmend_format::{Features, FileId};
use futures::future::join;

use super::{BLOCK, Buffer, FileData};
use crate::Result;
use crate::inode::{Exclusive, Inode};
use crate::space::ClaimedExtent;

/// The checksum is computed on the thread that serves every call. A node that closes more than this is short of that
/// thread's time, and so takes the two writes instead.
const BLOCKS_A_PERIOD_MAX: u64 = 2048;
const PERIOD: Duration = Duration::from_millis(100);

/// When this period ends, and how many blocks have been offered for a checksum in it.
#[derive(Default)]
pub(super) struct ChecksumBudget(Cell<(Instant, u64)>);

impl ChecksumBudget {
    fn take(&self, blocks: u64) -> bool {
        let (end, used) = Some(self.0.get()).filter(|(end, _)| now() < *end).unwrap_or((now() + PERIOD, 0));
        self.0.set((end, used + blocks));
        used + blocks <= BLOCKS_A_PERIOD_MAX
    }
}

impl FileData {
    /// If the buffer of `file` holds such contents, makes them durable along with every transaction so far.
    pub(super) async fn commit_first_contents(&self, file: FileId) -> Option<Result<()>> {
        self.blocks_of_first_contents(&*self.inodes.get(file)?)
            .filter(|blocks| self.checksums.take(*blocks))?;
        let locked = self.inodes.exclusive(file).await.ok()?;
        let blocks = self.blocks_of_first_contents(&locked)?;
        let claim = locked.buffer.borrow().as_ref()?.space.claim_whole(blocks)?;
        Some(self.empty_buffer(&locked, |buffer| self.write_beside_commit(&locked, buffer, claim)).await)
    }

    /// How many blocks the buffer holds, if it is all of a file that was empty and suits [`Unconfirmed`].
    fn blocks_of_first_contents(&self, inode: &Inode) -> Option<u64> {
        let (block, buffer) = (inode.block(), inode.buffer.borrow());
        let (fields, root, buffer) = (block.inode(), block.node(), buffer.as_ref()?);
        let suits = self.volume.superblock.features.contains(Features::UNCONFIRMED_CONTENTS)
            && (fields.has(Flag::Inline) && fields.size == 0)
            && (root.level() == 0 && root.free_bytes() >= item_bytes(Mapping::VALUE_BYTES))
            && (INLINE_BYTES_MAX as u64 + 1..=BYTES_MAX).contains(&buffer.size)
            && buffer.runs.get(&0)?.len() as u64 == buffer.size.next_multiple_of(BLOCK);
        suits.then_some(buffer.blocks)
    }

    async fn write_beside_commit(
        &self,
        locked: &Exclusive,
        buffer: Buffer,
        claim: ClaimedExtent,
    ) -> Result<()> {
        let Buffer { mut runs, space, charge, size, modified, .. } = buffer;
        let data = runs.remove(&0).expect("the contents are one run");
        let contents = Unconfirmed::new(&data, size, modified, self.volume.superblock.seal_key);
        let mapping = Mapping { index: 0, extent: claim.extent(), written: false };
        let mut edit = self.inodes.edit(locked, &space).non_restartable();
        edit.fields().set(Flag::Inline, false);
        edit.fields().unconfirmed = contents;
        edit.take(claim);
        edit.map(mapping).await?;
        let lsn = self.inodes.commit([edit]).await?;
        drop(charge);

        // No earlier state of the file has these blocks.
        locked.data_waits_for.take();
        let writes = [(mapping.extent.start.offset(), data.into())];
        let commit = async {
            let committed = self.volume.journal.durable(lsn).await;
            failpoint("fs.write_back.after_unconfirmed").await;
            committed
        };
        let (committed, written) = join(commit, self.write_all(&writes)).await;
        committed?;

        failpoint("fs.write_back.before_map").await;
        let mut edit = self.inodes.edit(locked, &space).non_restartable();
        match written {
            Ok(()) => edit.tree.root.confirm(contents, mapping),
            Err(_) => edit.trim().await?,
        }
        let recorded = self.inodes.commit([edit]).await;
        written.and(recorded).map(|_| locked.last_vital_change.set(lsn))
    }

    /// Must precede a write to any block that the file has, unless another transaction on the file has.
    pub(super) async fn record_verdict(&self, locked: &Exclusive) -> Result<()> {
        if locked.fields().unconfirmed.is_pending() {
            reached("a verdict on unconfirmed contents was recorded for an overwrite");
            let space = self.allocator.empty_reservation();
            Box::pin(self.inodes.commit([self.inodes.edit(locked, &space).non_restartable()])).await?;
        }
        Ok(())
    }
}
