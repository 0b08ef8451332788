//! The node's edge to the disk, for file data.
//!
//! The [`BlockStore`] moves all of it. It writes only to a [`Writable`], and hands out only
//! [`Verified`](crate::volume::Verified) bytes. Its callers speak of extents, and never of offsets on the disk.

mod gather;
mod read;
mod writable;
mod write;

use std::rc::Rc;

use allmend_format::BLOCK_BYTES;

pub(crate) use read::Reason;
pub(crate) use writable::Writable;

use crate::volume::Volume;

pub(crate) const BLOCK: u64 = BLOCK_BYTES as u64;

/// Reads and writes the blocks of files.
pub(crate) struct BlockStore {
    volume: Rc<Volume>,
    gathered: gather::Gathered,
}

impl BlockStore {
    pub fn new(volume: Rc<Volume>) -> Rc<Self> {
        Rc::new(Self { volume, gathered: Default::default() })
    }
}
