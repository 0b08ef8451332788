//! A part of a buffer that has been given its place on the disk, and may be on its way there. See `data/write_behind.rs`.

use std::cell::{Cell, RefCell};

use allmend_format::BlockAddr;
use allmend_format::item::Mapping;
use allmend_format::sums::Sums;
use allmend_journal::Promise;
use bytes::Bytes;
use futures::future::LocalBoxFuture;
use tokio::sync::Notify;

use crate::space::Claim;

/// A stretch of buffered blocks, and where it goes.
pub(crate) struct Piece {
    /// `written` says whether the blocks are already mapped as such.
    pub mapping: Mapping,
    pub data: Bytes,
    /// The checksums of that, on which another thread may be working.
    pub sums: LocalBoxFuture<'static, Sums>,
    /// The blocks, if the file did not have them before.
    pub claim: Option<Claim>,
    /// The blocks whose place those take, since a snapshot has them.
    pub replaces: Option<Mapping>,
}

/// Consecutive pieces that were sent before their buffer's write-back.
pub(crate) struct Early {
    pub pieces: RefCell<Vec<Piece>>,
    /// The file's block after the last, and the disk's.
    pub end: (u64, BlockAddr),
    /// Their share of a thin disk's reserve, until they have landed. Then they take room, and must not count twice.
    pub promise: Cell<Option<Promise>>,
    has_landed: Cell<Option<bool>>,
    ending: Notify,
}

impl Early {
    pub fn new(pieces: Vec<Piece>, promise: Option<Promise>) -> Self {
        let last = pieces.last().expect("no run is empty").mapping;
        Self {
            pieces: pieces.into(),
            end: (last.end(), last.extent.end()),
            promise: promise.into(),
            has_landed: Cell::new(None),
            ending: Notify::new(),
        }
    }

    /// Says that no command of it is in flight any more.
    pub fn end(&self, has_landed: bool) {
        if has_landed {
            self.promise.take();
        }
        self.has_landed.set(Some(has_landed));
        self.ending.notify_waiters();
    }

    /// Waits for that. True if all of it is durable.
    pub async fn ended(&self) -> bool {
        loop {
            match self.has_landed.get() {
                Some(has_landed) => return has_landed,
                None => self.ending.notified().await,
            }
        }
    }
}
