//! The contents of files.
//!
//! A write goes to a *buffer*, with its space reserved, so that only `write` can find the volume
//! full. *Write-back* chooses the blocks, makes the data durable and only then commits the mappings
//! and the size. A small file's `first_contents` may go beside their commit instead. Data is cached by the kernel and not here.
//!
//! A stream's writes start early (`write_behind`), and so do its reads (`read_ahead`).

mod buffer;
mod first_contents;
mod growth;
mod handle;
mod inline;
mod loss;
mod mapping;
mod placement;
mod prefetched;
mod read;
mod read_ahead;
mod resize;
mod streaming;
mod unwritten;
mod write;
mod write_back;
mod write_behind;

use std::cell::{Cell, RefCell};
use std::ops::Range;
use std::rc::{Rc, Weak};

use allmend_cluster::RemappedDisk;
use allmend_format::{BLOCK_BYTES, FileId};
use rustc_hash::FxHashMap;

pub(crate) use buffer::Buffer;
use buffer::Buffered;
pub(crate) use growth::Openers;
pub use handle::Handle;
use handle::OpenFile;
use prefetched::Prefetched;
pub use streaming::Streaming;

use crate::inode::InodeCache;
use crate::space::Allocator;
use crate::volume::Volume;

/// The open files and the buffered writes of one node. Nothing else reads or writes the blocks that files
/// map.
pub(crate) struct FileData {
    this: Weak<Self>,
    volume: Rc<Volume>,
    allocator: Rc<Allocator>,
    inodes: Rc<InodeCache>,
    open_files: RefCell<FxHashMap<FileId, Weak<OpenFile>>>,
    buffered: Buffered,
    prefetched: Prefetched,
    checksums: first_contents::ChecksumBudget,
    streaming: Streaming,
    bytes_read_ahead: Rc<Cell<u64>>,
}

impl FileData {
    pub fn new(
        volume: Rc<Volume>,
        allocator: Rc<Allocator>,
        inodes: Rc<InodeCache>,
        streaming: Streaming,
    ) -> Rc<Self> {
        let (open_files, buffered, prefetched, bytes_read_ahead) = Default::default();
        Rc::new_cyclic(|this| Self {
            this: this.clone(),
            volume,
            allocator,
            inodes,
            open_files,
            buffered,
            prefetched,
            checksums: Default::default(),
            streaming,
            bytes_read_ahead,
        })
    }

    /// The handle by which to move so many `bytes` of a file.
    fn disk_for(&self, bytes: u64) -> &RemappedDisk {
        if bytes <= self.streaming.small_bytes_max() { &self.volume.disk } else { &self.volume.data_disk }
    }

    /// How many blocks the buffers hold, or have in flight.
    pub fn buffered_blocks(&self) -> u64 {
        self.buffered.blocks.get()
    }

    /// How many of those have no place on the disk yet.
    pub fn delayed_blocks(&self) -> u64 {
        self.buffered.new_blocks.get()
    }
}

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
