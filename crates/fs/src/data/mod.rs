//! The contents of files.
//!
//! A write goes to a *buffer*, with its space reserved, so that only `write` can find the volume
//! full. *Write-back* chooses the blocks, makes the data durable and only then commits the mappings
//! and the size. What has been read stays in the `cache`.

mod buffer;
mod cache;
mod first_contents;
mod growth;
mod handle;
mod inline;
mod loss;
mod mapping;
mod prefetched;
mod punch;
mod read;
mod resize;
mod running;
mod set_aside;
mod write;
mod write_back;
mod write_behind;

use std::ops::Range;

use allmend_format::BLOCK_BYTES;

pub(crate) use buffer::{Buffer, Buffered};
pub(crate) use cache::{Contents, DataCache};
pub use growth::Growth;
pub(crate) use growth::Openers;
pub use handle::Handle;
pub(crate) use handle::OpenFile;
pub(crate) use prefetched::Prefetched;
pub use read::joined;

const BLOCK: u64 = BLOCK_BYTES as u64;

/// The numbers of the blocks that hold any of `bytes`.
fn blocks_of(bytes: Range<u64>) -> Range<u64> {
    bytes.start / BLOCK..bytes.end.div_ceil(BLOCK)
}

/// Copies what `source`, which lies at `source_offset` in a file, has of `target` at `target_offset`.
fn overlay(target: &mut [u8], target_offset: u64, source: &[u8], source_offset: u64) {
    let start = target_offset.max(source_offset);
    let end = (target_offset + target.len() as u64).min(source_offset + source.len() as u64);
    if start < end {
        let within = |offset: u64| (start - offset) as usize..(end - offset) as usize;
        target[within(target_offset)].copy_from_slice(&source[within(source_offset)]);
    }
}
