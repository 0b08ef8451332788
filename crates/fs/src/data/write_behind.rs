//! A stream's blocks start for the disk while its calls return.
//!
//! Such an *early* write decides nothing. New blocks are claimed and not mapped, so a crash leaves them free, and blocks that
//! were set aside stay unwritten. Blocks that stay in place are overwritten, only sooner than a write-back would.
//! The bytes stay in the buffer until they have landed, and the write-back sends again whatever has failed. After that the buffer
//! says where reads find them, so a stream keeps using the same few MiB of memory.
//!
//! An early write holds no lock. Instead, no buffer leaves its file before its early writes have ended, and every change
//! that frees a block or gives up the lock empties the buffer first. So does a write that would change bytes which have
//! been sent, so no block has two writes in flight.

use std::ops::Range;
use std::rc::Rc;

use allmend_env::{self as env, reached};
use bytes::Bytes;
use futures::future::{join_all, ready};

use super::sums::overwritten;
use super::write_back::{place, writes_of};
use super::{BLOCK, blocks_of};
use crate::inode::tree::Tree;
use crate::inode::{Buffer, Early, Exclusive};
use crate::space::Reservation;
use crate::{Fs, Result};

/// How many strides a stream may be ahead of the disk. More would only queue before the journal's commits.
const LEAD_STRIDES: usize = 4;

/// How many strides of a file lie together on the disk, even beside other streams.
const EXTENT_STRIDES: u64 = 4;

impl Fs {
    /// Follows a write of `bytes`. If they complete a stride, this sends it, and waits until the disk has nearly caught up.
    pub(super) async fn write_behind(&self, locked: &Exclusive, bytes: Range<u64>) {
        let stride = self.buffered.stride_blocks;
        let (first, end) = (bytes.start / BLOCK, bytes.end / BLOCK);
        if first / stride == end / stride {
            return;
        }
        let unsent = locked.buffer.borrow().as_ref().and_then(|it| it.unsent_up_to(blocks_of(bytes).end));
        let Some(start) = unsent.filter(|start| start + stride.div_ceil(2) <= end) else { return };
        // The write-back will meet the same failure.
        _ = Box::pin(self.send_early(locked, start..end)).await;
        let due =
            locked.buffer.borrow().as_ref().and_then(|it| it.early.iter().rev().nth(LEAD_STRIDES).cloned());
        // A file that is being read keeps the bytes, to bring its cache up to date.
        if let Some(early) = due
            && early.ended().await
            && locked.contents.borrow().is_none()
        {
            Box::pin(let_go_of(self, locked, &early)).await;
        }
    }

    /// Places `blocks`, which are buffered and unsent, and starts to write them.
    async fn send_early(&self, locked: &Exclusive, blocks: Range<u64>) -> Result<()> {
        let tree = Tree::of(self, locked);
        let (mapped, stored_goal) =
            (tree.mappings(blocks.clone()).await?, tree.goal_for(blocks.start).await?);
        let freeze = |buffer: &mut Buffer| (buffer.freeze(blocks.clone()), buffer.overwrites_to);
        let (data, overwrites_to) =
            locked.buffer.borrow_mut().as_deref_mut().map(freeze).expect("the file has stayed locked");
        let (mut changed, mut index) = (Vec::new(), blocks.start);
        for run in &data {
            changed.extend(overwritten(&mapped, (index, run), overwrites_to));
            index += run.len() as u64 / BLOCK;
        }
        self.lift_sums(locked, &changed).await?;
        let mut buffer = locked.buffer.borrow_mut();
        let buffer = buffer.as_mut().expect("the file has stayed locked");
        let before = buffer.early.last().filter(|early| early.end.0 == blocks.start);
        let mut goal = before.map(|early| early.end.1).or(stored_goal);

        // Streams side by side would otherwise take turns at the same free space.
        buffer.runway = None;
        let extent_end = blocks.end.next_multiple_of(EXTENT_STRIDES * self.buffered.stride_blocks);
        let has_room = mapped.is_empty() && self.pool.spare_blocks() >= 2 * (extent_end - blocks.start);
        let claim = |blocks, goal| Reservation::empty(&self.pool).claim_run(blocks, goal).ok();
        if has_room {
            goal = claim(extent_end - blocks.start, goal).map(|trial| trial.extent().start);
        }
        let mut pieces = Vec::new();
        let means = (&buffer.space, &buffer.pledge, &buffer.moving);
        place(self, means, blocks.start, data, mapped, goal, &mut pieces)?;
        let noted = self.note_overwrites(locked, &buffer.dues, &pieces, overwrites_to);
        let new_bytes = pieces.iter().filter(|it| !it.mapping.written).map(|it| it.data.len() as u64).sum();
        let promise = buffer.promise.as_mut().map(|promise| promise.split_off(new_bytes));
        let send = self.store.write_behind(locked, writes_of(locked, &buffer.pledge, &pieces));
        let early = Rc::new(Early::new(pieces, promise));
        if has_room && blocks.end < extent_end {
            let runway = claim(extent_end - blocks.end, Some(early.end.1));
            buffer.runway = runway.filter(|claim| claim.extent().start == early.end.1);
        }
        buffer.note_sent(blocks, early.clone());

        reached("a stream was written behind");
        let fs = self.strong();
        env::spawn(async move {
            noted.await;
            let sent = send.await;
            if let Err(error) = &sent {
                reached("an early write failed");
                let new: Vec<_> =
                    early.pieces.borrow().iter().map(|it| it.mapping).filter(|it| !it.written).collect();
                join_all(new.iter().map(|mapping| fs.withdraw_if_refused(error, mapping.extent))).await;
            }
            early.end(sent.is_ok());
        });
        Ok(())
    }

    /// Returns once no early write of the file is in flight. For whoever frees its blocks without a write-back.
    pub(crate) async fn outlast_early_writes(&self, locked: &Exclusive) {
        let early = locked.buffer.borrow().as_ref().map(|buffer| buffer.early.clone());
        for early in early.into_iter().flatten() {
            early.ended().await;
        }
    }
}

/// Frees the memory of an `early` write that has landed, unless that has been done.
async fn let_go_of(fs: &Fs, locked: &Exclusive, early: &Early) {
    let (mut pieces, mut landed) = (early.pieces.take(), Vec::new());
    for piece in pieces.iter_mut().filter(|piece| !piece.data.is_empty()) {
        let sums = (&mut piece.sums).await;
        (piece.data, piece.sums) = (Bytes::new(), Box::pin(ready(sums.clone())));
        landed.push((piece.mapping, sums));
    }
    early.pieces.replace(pieces);
    fs.change_buffer(locked, |buffer| buffer.note_landed(landed));
}
