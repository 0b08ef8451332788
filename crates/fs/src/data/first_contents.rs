//! Closing a new, small file in the time of one disk write.
//!
//! The data goes out beside a commit that gives the file an unwritten extent and the data's checksum, and no size. A
//! second transaction, which nobody waits for, sets the size. If the node dies between the two, whoever loads the inode
//! compares the data with the checksum. The next transaction records that verdict, and no overwrite starts before it is
//! durable.
//!
//! This is a trial of the speed. It still lacks a feature flag, and the same verdict in `fsck`.

use allmend_env::reached;
use allmend_format::inode::{Flag, Unconfirmed};
use allmend_format::item::{INLINE_BYTES_MAX, Mapping};
use allmend_format::node::item_bytes;
use allmend_format::{Block, Damage, FileId, checksum};
use futures::future::join;

use super::write_back::Order;
use super::{BLOCK, Buffer};
use crate::inode::{Exclusive, Inode};
use crate::space::Reservation;
use crate::txn::Edit;
use crate::{Error, Fs, Result};

const BYTES_MAX: u64 = 256 << 10;

impl Inode {
    fn has_first_contents(&self) -> bool {
        let (block, buffer) = (self.block(), self.buffer.borrow());
        let (fields, root) = (block.inode(), block.node());
        let suits = |buffer: &Buffer| {
            (INLINE_BYTES_MAX as u64 + 1..=BYTES_MAX).contains(&buffer.size)
                && buffer.sent_blocks == 0
                && buffer.runs.get(&0).is_some_and(|run| run.len() as u64 >= buffer.size)
        };
        (fields.has(Flag::Inline) && fields.size == 0)
            && (root.level() == 0 && root.free_bytes() >= 8 * item_bytes(Mapping::BYTES))
            && buffer.as_deref().is_some_and(suits)
    }
}

impl Fs {
    /// Writes back the buffer of `file`. True if that has also made durable all that a `close` must.
    pub(super) async fn write_back_to_close(&self, file: FileId) -> Result<bool> {
        if !self.inodes.borrow().get(&file).is_some_and(|inode| inode.has_first_contents()) {
            return self.write_back_if_buffered(file).await.map(|()| false);
        }
        let locked = self.exclusive(file).await?;
        if !locked.has_first_contents() {
            return self.write_back(&locked).await.map(|()| false);
        }
        let buffer = self.take_buffer(&locked).expect("it has just been seen");
        locked.writing_back.set(true);
        let outcome = self.write_beside_commit(&locked, *buffer).await;
        if let Err(error) = &outcome {
            Box::pin(self.record_loss(&locked, error)).await;
        }
        locked.writing_back.set(false);
        outcome
    }

    async fn write_beside_commit(&self, locked: &Exclusive, mut buffer: Buffer) -> Result<bool> {
        let whole = buffer.space.claim_whole(buffer.blocks);
        let Some(claim) = whole else {
            return Box::pin(self.write_out(locked, buffer, Order::Together)).await.map(|()| false);
        };
        let data = buffer.runs.get_mut(&0).expect("the contents are one run").freeze();
        let Buffer { space, promise, size, modified, .. } = buffer;
        let mapping = Mapping { index: 0, extent: claim.extent(), written: false };
        let mut edit = Edit::new(self, locked, &space).owed();
        edit.fields().set(Flag::Inline, false);
        edit.fields().unconfirmed =
            Unconfirmed { size: (size as u32).into(), checksum: checksum(&data).into(), modified };
        edit.take(claim);
        edit.map(mapping).await?;
        let lsn = self.commit([edit]).await?;

        let writes = [(mapping.extent.start.offset(), data)];
        let (committed, written) =
            join(self.journal.durable(lsn), self.send_data(&writes, promise.as_ref())).await;
        committed?;
        let mut edit = Edit::new(self, locked, &space).owed();
        match written {
            Ok(()) => confirm(&mut edit.tree.root, locked.fields().unconfirmed, mapping),
            Err(_) => edit.trim().await?,
        }
        let recorded = self.commit([edit]).await;
        written.and(recorded).map(|_| true)
    }

    /// Gives the inode in `block` the contents that a dead node has left unconfirmed, if they have landed.
    pub(crate) async fn judge_contents(&self, file: FileId, block: &mut Block) -> Result<()> {
        let contents = block.inode().unconfirmed;
        let first = block.node().items(0).next().filter(|_| block.node().level() == 0);
        let mapping = first
            .and_then(|(key, value)| Mapping::decode(key, value, &self.superblock).ok())
            .filter(|it| {
                it.index == 0 && it.end() == u64::from(contents.size.get()).min(BYTES_MAX).div_ceil(BLOCK)
            })
            .ok_or_else(|| {
                Error::corrupt(file.block(), Damage::Malformed("its unconfirmed contents lack an extent"))
            })?;
        // A read may be garbled on its way.
        for _ in 0..3 {
            let data = self.read_extent(mapping.extent).await?;
            self.expect_not_void(file)?;
            if checksum(&data) == contents.checksum.get() {
                reached("unconfirmed contents had landed");
                confirm(block, contents, mapping);
                break;
            }
        }
        Ok(())
    }

    /// Must precede a write to any block that the file has.
    pub(super) async fn record_verdict(&self, locked: &Exclusive) -> Result<()> {
        if locked.fields().unconfirmed.size != 0 {
            let space = Reservation::empty(&self.pool);
            Box::pin(self.commit([Edit::new(self, locked, &space).owed()])).await?;
        }
        Ok(())
    }
}

fn confirm(block: &mut Block, contents: Unconfirmed, mapping: Mapping) {
    let version = block.version();
    block.node_mut().value_mut(0).copy_from_slice(&Mapping { written: true, ..mapping }.encode());
    let fields = block.inode_mut();
    (fields.modified, fields.changed) = (contents.modified, contents.modified);
    fields.size = u64::from(contents.size.get()).into();
    fields.set_content_version(version);
}
