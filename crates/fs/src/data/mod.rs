//! The contents of files.
//!
//! A write goes to a *buffer*, with its space reserved, so that only `write` can find the volume
//! full. *Write-back* chooses the blocks, makes the data durable and only then commits the mappings
//! and the size. Data is cached by the kernel and not here.

mod buffer;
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
mod size_notice;
mod write;
mod write_back;

use std::ops::Range;

use allmend_format::BLOCK_BYTES;

pub(crate) use buffer::{Buffer, Buffered};
pub use handle::Handle;
pub(crate) use handle::OpenFile;
pub(crate) use prefetched::Prefetched;
pub use size_notice::Growth;
pub(crate) use size_notice::Openers;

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
