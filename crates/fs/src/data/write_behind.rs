//! A stream's new blocks start for the disk while its calls return.
//!
//! Such an *early* write decides nothing. Its blocks are claimed and not mapped, so a crash leaves them free. Its bytes
//! stay in the buffer, so reads find them there. The write-back waits for it, and sends the bytes again if it has failed.
//! A write that would change them has the buffer written back first, so no block has two writes in flight.

use std::cell::{Cell, RefCell};
use std::rc::Rc;

use allmend_env::{self as env, reached};
use allmend_format::BlockAddr;
use allmend_journal::Promise;
use tokio::sync::Notify;

use super::BLOCK;
use super::buffer::Run;
use super::write_back::{FILE_BLOCKS_MAX, Piece, place_among};
use crate::inode::Exclusive;
use crate::space::Reservation;
use crate::tree::Tree;
use crate::{Fs, Result};

/// How far a stream may run ahead of the disk. Bursts would fill the kernel's queue, in which lookups wait too.
const LEAD_BLOCKS_MAX: u64 = 1024;

/// The early write of one run. Its task shares it, so the blocks go back to the pool only once nothing can land there.
pub(super) struct Early {
    pieces: RefCell<Vec<Piece>>,
    end: BlockAddr,
    /// Its share of a thin disk's reserve, if it has failed. Data that has landed must not count twice.
    pub unkept: Cell<Option<Promise>>,
    has_landed: Cell<Option<bool>>,
    ending: Notify,
}

impl Early {
    async fn ended(&self) {
        while self.has_landed.get().is_none() {
            self.ending.notified().await;
        }
    }

    /// Waits for it to end, and gives up its pieces.
    pub async fn finish(&self) -> Vec<Piece> {
        self.ended().await;
        let mut pieces = self.pieces.take();
        pieces.iter_mut().for_each(|piece| piece.has_landed = self.has_landed.get() == Some(true));
        pieces
    }
}

impl Fs {
    /// Follows a write of `offset..end`.
    pub(super) async fn write_behind(&self, locked: &Exclusive, offset: u64, end: u64) {
        // The write-back will meet the same failure.
        _ = self.send_finished_runs(locked, offset, end).await;
        let block = (end / BLOCK).checked_sub(LEAD_BLOCKS_MAX);
        let due = block.and_then(|block| locked.buffer.borrow().as_ref()?.early_write_of(block));
        if let Some(early) = due {
            early.ended().await;
        }
    }

    async fn send_finished_runs(&self, locked: &Exclusive, offset: u64, end: u64) -> Result<()> {
        loop {
            let found =
                locked.buffer.borrow().as_ref().and_then(|it| it.finished_run(offset / BLOCK, end / BLOCK));
            let (Some((blocks, before)), Some(fs)) = (found, self.this.upgrade()) else { return Ok(()) };
            let tree = Tree::of(self, locked);
            if !tree.mappings(blocks.clone()).await?.is_empty() {
                return Ok(());
            }
            let goal = match before {
                Some(early) => Some(early.end),
                None => tree.goal_for(blocks.start).await?,
            };
            let mut buffer = locked.buffer.borrow_mut();
            let buffer = buffer.as_mut().expect("the file has stayed locked");
            let (run, mut pieces) = (buffer.runs.get_mut(&blocks.start).expect("it was found"), Vec::new());
            let data = run.freeze();
            buffer.runway = None;
            place_among(Vec::new(), goal, &buffer.space, blocks.start, data.clone(), &mut pieces)?;
            let writes: Vec<_> =
                pieces.iter().map(|it| (it.mapping.extent.start.offset(), it.data.clone())).collect();
            let end = pieces.last().expect("no run is empty").mapping.extent.end();
            let promise = buffer.promise.as_mut().map(|promise| promise.split_off(data.len() as u64));
            let (unkept, has_landed, ending) = Default::default();
            let early = Rc::new(Early { pieces: pieces.into(), end, unkept, has_landed, ending });
            *run = Run::Sent(data, early.clone());
            buffer.sent_blocks += blocks.end - blocks.start;
            // Streams side by side would otherwise take turns at the same free space.
            let ahead = blocks.end.next_multiple_of(FILE_BLOCKS_MAX) - blocks.end;
            if ahead > 0 && self.pool.spare_blocks() >= 2 * ahead {
                let runway = Reservation::empty(&self.pool).claim_run(ahead, Some(end));
                buffer.runway = runway.ok().filter(|claim| claim.extent().start == end);
            }
            reached("a stream was written behind");
            let shortened = locked.shortened.get();
            env::spawn(async move {
                let write = async {
                    let _turn = fs.background_turn()?;
                    if let Some(lsn) = shortened {
                        fs.journal.durable(lsn).await.ok()?;
                    }
                    fs.send_data(&writes, promise.as_ref()).await.ok()
                };
                let has_landed = write.await.is_some();
                early.unkept.set(promise.filter(|_| !has_landed));
                early.has_landed.set(Some(has_landed));
                early.ending.notify_waiters();
            });
        }
    }
}
