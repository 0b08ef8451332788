//! All of this node's [`Buffer`]s: how much they hold, and how old each is.

use std::cell::{Cell, RefCell};
use std::collections::{BTreeMap, BTreeSet, VecDeque};

use allmend_env::{self as env, Instant};
use allmend_format::FileId;
use tokio::sync::Notify;

use super::BLOCK;
use crate::Fs;
use crate::inode::{Buffer, Exclusive, now};
use crate::space::Reservation;

/// All of this node's buffers.
#[derive(Default)]
pub(crate) struct Buffered {
    /// A stream starts for the disk each time that it passes a multiple of this.
    pub(super) stride_blocks: u64,
    pub blocks: Cell<u64>,
    pub new_blocks: Cell<u64>,
    /// What the buffers that are being written back had.
    leaving_blocks: Cell<u64>,
    /// When each buffer was started, oldest first. Most are written back by a `close` before they grow old.
    pub(super) started: RefCell<VecDeque<(Instant, FileId)>>,
    /// The buffers that have grown old, and whose write-back has not ended yet.
    pub(super) due: RefCell<BTreeSet<(Instant, FileId)>>,
    /// Signalled when `started` stops being empty.
    pub(super) stirred: Notify,
}

impl Buffered {
    pub fn new(stride_bytes: usize) -> Self {
        Self { stride_blocks: (stride_bytes as u64).div_ceil(BLOCK).max(1), ..Self::default() }
    }

    /// How many blocks of memory are held by writes that have not landed.
    pub(super) fn unlanded_blocks(&self) -> u64 {
        self.blocks.get() + self.leaving_blocks.get()
    }

    /// Counts a `buffer` that has been taken off its file among those, for as long as the result lives.
    pub(super) fn count_leaving(&self, buffer: &Buffer) -> impl Drop + use<'_> {
        struct Leaving<'a>(&'a Cell<u64>, u64);
        impl Drop for Leaving<'_> {
            fn drop(&mut self) {
                self.0.update(|sum| sum - self.1);
            }
        }
        self.leaving_blocks.update(|sum| sum + buffer.blocks_in_memory());
        Leaving(&self.leaving_blocks, buffer.blocks_in_memory())
    }
}

impl Fs {
    /// Lets `change` work on the file's buffer, which is started if need be.
    pub(super) fn change_buffer(&self, locked: &Exclusive, change: impl FnOnce(&mut Buffer)) {
        let (all, mut buffer) = (&self.buffered, locked.buffer.borrow_mut());
        let buffer = buffer.get_or_insert_with(|| {
            let mut started = all.started.borrow_mut();
            if started.is_empty() {
                all.stirred.notify_one();
            }
            started.push_back((env::now(), locked.id));
            let (space, size) = (Reservation::empty(&self.pool), locked.fields().size.get());
            Box::new(Buffer {
                runs: BTreeMap::new(),
                early: Vec::new(),
                sent_blocks: 0,
                landed: Vec::new(),
                landed_blocks: 0,
                runway: None,
                space,
                charge: Default::default(),
                promise: None,
                pledge: self.pledge(),
                size,
                modified: now(),
                overwrites_to: 0,
                dues: Vec::new(),
                moving: Default::default(),
                blocks: 0,
                new_blocks: 0,
            })
        });
        let (blocks, new_blocks) = (buffer.blocks_in_memory(), buffer.new_blocks);
        change(buffer);
        all.blocks.update(|sum| sum + buffer.blocks_in_memory() - blocks);
        all.new_blocks.update(|sum| sum + buffer.new_blocks - new_blocks);
        self.note_usage_change();
    }

    /// Takes the buffer off the file, to be written back or dropped.
    pub(crate) fn take_buffer(&self, locked: &Exclusive) -> Option<Box<Buffer>> {
        let buffer = locked.buffer.take()?;
        self.buffered.blocks.update(|sum| sum - buffer.blocks_in_memory());
        self.buffered.new_blocks.update(|sum| sum - buffer.new_blocks);
        self.note_usage_change();
        Some(buffer)
    }
}
