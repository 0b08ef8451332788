//! Writing, on a full volume, into blocks that `fallocate` set aside.
//!
//! Those are mapped as unwritten. To write a part of such a mapping cuts it in pieces, which the tree may
//! have no room for, and a buffered write reserves for that. When the reservation is refused, the write goes
//! straight to the disk instead. If the tree then really has no room, the mapping is filled with zeros and
//! counts as written, so that it need not be cut.

use std::ops::{ControlFlow, Range};

use allmend_format::item::Mapping;
use bytes::Bytes;

use super::{BLOCK, blocks_of};
use crate::inode::{Exclusive, now};
use crate::space::Reservation;
use crate::tree::Tree;
use crate::txn::Edit;
use crate::{Error, Fs, Result, interrupt};

/// How many blocks of zeros are written at a time.
const ZEROS_BLOCKS: u64 = 1024;

impl Fs {
    /// Writes `data` with no reservation. `NoSpace` unless the file has blocks for all of it.
    pub(super) async fn write_set_aside(&self, locked: &Exclusive, offset: u64, data: &[u8]) -> Result<()> {
        let blocks = blocks_of(offset..offset + data.len() as u64);
        let mapped = Tree::of(self, locked).mappings(blocks.clone()).await?;
        if mapped.iter().map(|mapping| mapping.extent.blocks).sum::<u64>() < blocks.end - blocks.start {
            return Err(Error::NoSpace);
        }
        allmend_env::reached("a full volume took a write into space set aside");
        self.write_back(locked).await?;
        // The write may fail after it has overwritten something, and then no node may keep its old pages.
        let space = Reservation::empty(&self.pool);
        let mut edit = Edit::new(self, locked, &space);
        edit.touch(now());
        self.commit([edit]).await?;
        match self.write_through(locked, offset, data).await {
            Err(Error::NoSpace) => self.fill_with_zeros(locked, blocks, &space).await?,
            written => return written,
        }
        self.write_through(locked, offset, data).await
    }

    async fn write_through(&self, locked: &Exclusive, offset: u64, data: &[u8]) -> Result<()> {
        let merged = self.blocks_to_merge(locked, offset..offset + data.len() as u64).await?;
        self.put_in_buffer(locked, offset, data, merged).await?;
        self.write_out(locked, *self.take_buffer(locked).expect("it has just been filled")).await
    }

    /// Makes written ones of the unwritten mappings that touch `blocks`, but for any that reaches past the size.
    async fn fill_with_zeros(
        &self,
        locked: &Exclusive,
        blocks: Range<u64>,
        space: &Reservation,
    ) -> Result<()> {
        allmend_env::reached("space set aside was filled with zeros");
        let (end, mut unwritten) = (blocks_of(0..locked.fields().size.get()).end, Vec::new());
        let collect = |mapping: Mapping| {
            unwritten.extend(Some(mapping).filter(|mapping| !mapping.written && mapping.end() <= end));
            if mapping.end() < blocks.end { ControlFlow::Continue(()) } else { ControlFlow::Break(()) }
        };
        Tree::of(self, locked).scan_mappings(blocks.start, collect).await?;
        let zeros = Bytes::from(vec![0; (ZEROS_BLOCKS * BLOCK) as usize]);
        for mapping in unwritten {
            for done in (0..mapping.extent.blocks).step_by(ZEROS_BLOCKS as usize) {
                interrupt::check()?;
                let len = ZEROS_BLOCKS.min(mapping.extent.blocks - done) * BLOCK;
                let piece = ((mapping.extent.start + done).offset(), zeros.slice(..len as usize));
                self.write_data(locked, &[piece], None).await?;
            }
            let mut edit = Edit::new(self, locked, space);
            edit.rewrite(mapping.key(), mapping.key(), &Mapping { written: true, ..mapping }.encode())
                .await?;
            self.commit([edit]).await?;
        }
        Ok(())
    }
}
