//! Moving file data to and from the disk.

mod gather;
mod read;
mod write;

use allmend_format::BLOCK_BYTES;

pub(crate) use gather::Gathered;
pub(crate) use read::Reason;

pub(crate) const BLOCK: u64 = BLOCK_BYTES as u64;
