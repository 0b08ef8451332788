//! Writing into a file's buffer. A write reserves all the space that its write-back could need.

use std::ops::Range;

use allmend_format::FileId;
use allmend_format::inode::{Flag, SIZE_MAX};
use allmend_format::item::INLINE_BYTES_MAX;
use allmend_format::item::Mapping;
use allmend_format::quota::Amount;
use allmend_journal::{Cover, Promise};
use bytes::Bytes;

use super::write_back::Order;
use super::{BLOCK, blocks_of, joined};
use crate::durability::Withheld;
use crate::inode::tree::Tree;
use crate::inode::txn::Edit;
use crate::inode::{Exclusive, Pledge, now};
use crate::intent::{self, Due, Outcome};
use crate::silent::IfSilent;
use crate::space::Reservation;
use crate::{Caller, Error, Fs, Growth, Handle, Result, Root, WriteAt, interrupt};

/// A writer writes its file back once that file has buffered this much that has not started for the disk.
const FILE_BLOCKS_MAX: u64 = 1024;
/// Or this much in all. That lets a stream's commands drain, which costs it the time of one.
const STREAM_BLOCKS_MAX: u64 = 8 * 1024;
/// A writer also does so once all files together have this much that has not landed.
const NODE_BLOCKS_MAX: u64 = 16 * 1024;

/// How many one-block mappings it takes, at the least, to split a leaf that has just been split.
pub(super) const MAPPINGS_PER_SPLIT: u64 = 32;

impl Fs {
    /// Writes `data`, as one, and returns the offset that it went to. Every node sees it from
    /// now on; it is durable after [`Fs::flush`].
    #[allmend_env::boxed]
    pub async fn write(&self, handle: &Handle, at: WriteAt, data: &[u8]) -> Result<u64> {
        let (offset, growth) = self.write_for(handle, at, &Bytes::copy_from_slice(data), &Root).await?;
        growth.announce(self).await.map(|()| offset)
    }

    /// [`Fs::write`], for a `caller` that may cost the file its set-ID bits, and that announces the growth itself.
    /// The memory of `data` may be kept until that is on the disk.
    #[allmend_env::boxed]
    pub async fn write_for(
        &self,
        handle: &Handle,
        at: WriteAt,
        data: &Bytes,
        caller: &dyn Caller,
    ) -> Result<(u64, Growth)> {
        if let Some(Outcome::Written { start, end }) = intent::inherited() {
            return if end - start == data.len() as u64 {
                Ok((start, Growth::default()))
            } else {
                Err(Error::InDoubt)
            };
        }
        let size = self.inodes.borrow().get(&handle.file()).map_or(0, |inode| inode.size());
        let unfinished = intent::unfinished_overwrite();
        let at = unfinished.as_ref().map_or(at, |it| WriteAt::Offset(it.start));
        let is_page = matches!(at, WriteAt::Within(_));
        let if_silent = match () {
            () if caller.holds_up_reads() => IfSilent::Fail,
            () if is_page => IfSilent::WaitUnlessRetained,
            () => IfSilent::Wait,
        };
        self.stock_runs_for(size + data.len() as u64).await?;
        let attempt = async |space: &Reservation, is_last: bool| {
            let locked = match self.changeable(handle.file(), u64::MAX, space, if_silent).await {
                Err(error @ (Error::Disk(_) | Error::BadSum { .. } | Error::NoSpace)) if !is_last => {
                    Box::pin(self.past_its_hole(handle.file(), at, if_silent)).await?.ok_or(error)?
                }
                locked => locked?,
            };
            if let Some(overwrite) = &unfinished {
                Box::pin(self.expect_repeatable(&locked, overwrite, data)).await?;
            }
            let (offset, data) = match at {
                WriteAt::EndAt(offset) if offset != locked.size() => return Err(Error::Displaced),
                WriteAt::Offset(offset) | WriteAt::EndAt(offset) => (offset, data.clone()),
                WriteAt::End => (locked.size(), data.clone()),
                WriteAt::Within(offset) => (
                    offset,
                    data.slice(..locked.size().saturating_sub(offset).min(data.len() as u64) as usize),
                ),
            };
            if data.is_empty() {
                return Ok((offset, Growth::default()));
            }
            locked.expect_changeable(offset >= locked.size())?;
            let size = locked.size().max(offset.saturating_add(data.len() as u64));
            let growth = match at {
                // A store to a mapping costs a file no privilege, as on a local file system.
                WriteAt::Within(_) => Growth::default(),
                _ => {
                    self.drop_privileges(&locked, caller, space).await?;
                    Growth::prepare(self, &locked, size).await?
                }
            };
            // See `confirm_if_open_elsewhere`. The lock is kept meanwhile, since more of the caller's append may follow.
            let must_confirm =
                !is_page && (caller.withholds_write() || self.is_open_elsewhere(&locked).await?);
            let _withheld = must_confirm.then(|| Withheld::begin(&locked));
            if is_last {
                Box::pin(self.write_set_aside(&locked, offset, &data)).await?;
                if must_confirm {
                    self.commit_all().await?;
                }
                return Ok((offset, growth));
            }
            let staged = self.stage(&locked, offset, &data, space, is_page).await;
            let is_stream = || locked.buffer.borrow().as_ref().is_some_and(|it| it.sent_blocks > 0);
            if matches!(staged, Err(Error::Disk(allmend_device::Error::NoSpace))) && is_stream() {
                // The thin disk may have refused early writes too. They get their room before others ask for it.
                Box::pin(self.write_back(&locked)).await?;
            }
            staged?;
            self.write_behind(&locked, offset..offset + data.len() as u64).await;
            let (blocks, sent) =
                locked.buffer.borrow().as_ref().map_or((0, 0), |it| (it.blocks, it.sent_blocks));
            if blocks - sent >= FILE_BLOCKS_MAX
                || blocks >= STREAM_BLOCKS_MAX
                || self.buffered.unlanded_blocks() >= NODE_BLOCKS_MAX
            {
                Box::pin(self.write_back(&locked)).await?;
            }
            if must_confirm {
                // A failure is counted in the inode, as that of any buffered write.
                _ = Box::pin(self.write_back(&locked)).await;
                self.commit_all().await?;
            }
            Ok((offset, growth.begin(self)))
        };
        // The kernel writes a recalled file's pages back one by one, and the next holder waits for them all. So once
        // one has been refused, the rest get what the pool has: a round hears only of what the call's own reservation lacks.
        let attempt = async |space: &Reservation, is_last: bool| {
            let aside = Reservation::empty(&self.pool);
            attempt(
                if is_page && self.lock_waits.has_refused_page(handle.file()) { &aside } else { space },
                is_last,
            )
            .await
        };
        let written = match self.with_space(async |space| attempt(space, false).await).await {
            Err(Error::NoSpace) => Box::pin(self.with_space(async |space| attempt(space, true).await)).await,
            written => written,
        };
        if is_page && matches!(written, Err(Error::NoSpace)) {
            self.lock_waits.note_refused_page(handle.file());
        }
        written
    }

    /// Takes from a file what it loses when `caller` changes its contents: its set-ID bits and its capabilities.
    pub(crate) async fn drop_privileges(
        &self,
        locked: &Exclusive,
        caller: &dyn Caller,
        space: &Reservation,
    ) -> Result<()> {
        let old = locked.permissions(self).await?;
        let mode = old.mode_after_write(caller);
        if mode != old.mode {
            let mut edit = Edit::new(self, locked, space);
            edit.set_permissions(mode);
            Box::pin(self.commit([edit])).await?;
        }
        if !locked.lacks_capabilities.get() {
            Box::pin(self.drop_capabilities(locked, space)).await?;
        }
        Ok(())
    }

    /// Locks a regular file, and sees to it that no old contents lie past its size, or in a hole. It needs `space`
    /// only to move a hole's edge off a bad sector.
    pub(crate) async fn growable(&self, file: FileId, space: &Reservation) -> Result<Exclusive> {
        self.resizable(file, u64::MAX, space).await
    }

    /// The same for a caller of [`Fs::resize`]. A hole that the new `size` cuts off is left for that to drop.
    pub(crate) async fn resizable(&self, file: FileId, size: u64, space: &Reservation) -> Result<Exclusive> {
        self.changeable(file, size, space, IfSilent::Wait).await
    }

    /// The same for any caller.
    async fn changeable(
        &self,
        file: FileId,
        size: u64,
        space: &Reservation,
        if_silent: IfSilent,
    ) -> Result<Exclusive> {
        loop {
            let locked = self.exclusive_contents(file, if_silent).await?;
            locked.expect_regular()?;
            // The lock may have taken long to come, and a killed job must not write over its successor.
            interrupt::check()?;
            let hole = locked.fields().unfinished_hole().filter(|_| !locked.is_hole_cut_off_at(size));
            if !locked.fields().has(Flag::Trimming) && hole.is_none() {
                return Ok(locked);
            }
            let none = Reservation::empty(&self.pool);
            let mut edit = Edit::new(self, &locked, if hole.is_some() { space } else { &none });
            match hole {
                Some(bytes) => Box::pin(self.finish_hole(&mut edit, &locked, bytes)).await?,
                None => Box::pin(edit.finish_trimming(&locked)).await?,
            }
            Box::pin(self.commit([edit])).await?;
            drop(locked);
            self.room_to_free().await?;
            interrupt::between_steps().await?;
        }
    }

    /// Locks a file whose hole cannot be finished, if a write `at` that place touches no block up to the hole's last.
    /// An extension also rewrites the file's last block, so that must lie past it too.
    async fn past_its_hole(
        &self,
        file: FileId,
        at: WriteAt,
        if_silent: IfSilent,
    ) -> Result<Option<Exclusive>> {
        let locked = self.exclusive_contents(file, if_silent).await?;
        interrupt::check()?;
        let offset = match at {
            WriteAt::Offset(offset) | WriteAt::EndAt(offset) | WriteAt::Within(offset) => offset,
            WriteAt::End => locked.size(),
        };
        let first = offset.min(locked.fields().size.get()) / BLOCK;
        let is_past = locked.fields().unfinished_hole().is_some_and(|hole| hole.end.div_ceil(BLOCK) <= first);
        Ok((is_past && !locked.fields().has(Flag::Trimming)).then_some(locked))
    }

    /// Puts `data` in the buffer, and grows the file to at least its end even if it is empty.
    /// If this fails, nothing has changed. But data for which a thin disk cannot promise room is written at once, and may
    /// then be torn by a failure other than want of room.
    ///
    /// No quota refuses a page that `is_stored` to already, since the program could not be told in time.
    pub(super) async fn stage(
        &self,
        locked: &Exclusive,
        offset: u64,
        data: &Bytes,
        space: &Reservation,
        is_stored: bool,
    ) -> Result<()> {
        let end =
            offset.checked_add(data.len() as u64).filter(|end| *end <= SIZE_MAX).ok_or(Error::TooLarge)?;
        let blocks = if data.is_empty() { 0..0 } else { blocks_of(offset..end) };
        if !blocks.is_empty() && locked.buffer.borrow().as_ref().is_some_and(|it| it.has_sent(blocks.clone()))
        {
            allmend_env::reached("a write touched a block that had been written behind");
            Box::pin(self.write_back(locked)).await?;
        }
        let mut pledge =
            locked.buffer.borrow().as_ref().map_or_else(|| self.pledge(), |it| it.pledge.renewed());
        let merged = self.blocks_to_merge(locked, offset..end).await?;

        let (tree, mut new_blocks, mut tree_blocks) = (Tree::of(self, locked), 0, 0);
        let mut moved_blocks = 0;
        let apart = merged.iter().filter(|block| !blocks.contains(block)).map(|block| *block..block + 1);
        for stretch in apart.chain([blocks.clone()]).filter(|stretch| !stretch.is_empty()) {
            let cost = self.cost_of(locked, &tree, stretch, &pledge).await?;
            moved_blocks += cost.2;
            (new_blocks, tree_blocks) = (new_blocks + cost.0, tree_blocks + cost.1);
        }
        // Bytes in the tree are overwritten in place, like any others. The first write that adds to them pays for all.
        if locked.fields().has(Flag::Inline) && locked.size() == locked.fields().size.get() {
            let unpaid = u64::from(locked.buffer.borrow().as_ref().is_some_and(|buffer| buffer.has(0)));
            (new_blocks, tree_blocks) = match end <= locked.size() {
                true => (0, 0),
                // Three chunks, each of which may split a node on every level.
                false => (new_blocks + unpaid, tree_blocks + (3 + unpaid) * split_blocks(&tree)),
            };
        }
        let kept_blocks = blocks_for_snapshots(locked, &pledge, &tree, tree_blocks);
        if kept_blocks > 0 {
            self.fetch_deadlist().await?;
        }
        let only_grows_inline =
            data.is_empty() && locked.fields().has(Flag::Inline) && end <= INLINE_BYTES_MAX as u64;
        let label = locked.fields().quota.get().filter(|_| !only_grows_inline);
        let charge = match is_stored {
            true => self.quotas.charge_stores(label, locked.id, new_blocks),
            false => self.quotas.charge(label, Amount::of_blocks(new_blocks))?,
        };
        let mut cover = Cover::Needless;
        let mut own_blocks = new_blocks + moved_blocks + tree_blocks;
        let (moving, blocks_to_move) =
            self.plan_move(locked, &tree, offset..end, space, (new_blocks, own_blocks + kept_blocks)).await?;
        own_blocks += blocks_to_move;
        let moves = !moving.is_empty();
        let in_place = async || {
            allmend_env::reached("a thin disk had no room to move an overwrite");
            space.give_up_wishes();
            Box::pin(self.stage(locked, offset, data, space, is_stored)).await
        };
        if own_blocks + kept_blocks > 0 {
            self.expect_room_on_disk()?;
            space.ensure(own_blocks + kept_blocks)?;
            let is_fresh = |block: &u64| locked.buffer.borrow().as_ref().is_none_or(|it| !it.has(*block));
            let fresh = blocks.filter(is_fresh).count() + merged.len();
            cover = self.journal.cover(fresh.max(1) as u64 * BLOCK).await?;
        }
        let has_buffer = locked.buffer.borrow().is_some();
        let (promise, is_covered) = match cover {
            Cover::Promised(promise) => (Some(promise), true),
            Cover::Needless => (None, true),
            Cover::Refused if moves => {
                drop((charge, pledge));
                return in_place().await;
            }
            Cover::Refused => return Err(Error::Disk(allmend_device::Error::NoSpace)),
            Cover::TooMuch if has_buffer => {
                drop((charge, pledge));
                Box::pin(self.write_back(locked)).await?;
                return Box::pin(self.stage(locked, offset, data, space, is_stored)).await;
            }
            Cover::TooMuch => (None, false),
        };
        self.put_in_buffer(locked, offset, data, merged).await?;
        self.change_buffer(locked, |buffer| {
            buffer.new_blocks += new_blocks;
            buffer.moving.join(moving);
            buffer.charge.absorb(charge);
            space.transfer_with_loan(own_blocks, &buffer.space);
            pledge.back_with(kept_blocks, space);
            buffer.pledge.join(pledge);
            buffer.promise = buffer.promise.take().into_iter().chain(promise).reduce(Promise::join);
        });
        if is_covered {
            return Ok(());
        }
        match Box::pin(self.write_uncovered(locked)).await {
            Err(Error::Disk(allmend_device::Error::NoSpace)) if moves => in_place().await,
            written => written,
        }
    }

    /// Writes back a buffer that holds only a write which has not returned. So a failure is that call's, and no loss.
    async fn write_uncovered(&self, locked: &Exclusive) -> Result<()> {
        let buffer = self.take_buffer(locked).expect("it has just been filled");
        let written = self.write_out(locked, *buffer, Order::NewFirst).await;
        if written.is_err() {
            // Some of an overwrite may have landed, so no node may keep its old pages.
            let space = Reservation::empty(&self.pool);
            let mut edit = Edit::new(self, locked, &space).owed();
            edit.touch(now());
            self.commit([edit]).await?;
        }
        written
    }

    /// Puts `data` in the buffer, over the stored bytes of the `merged` blocks.
    pub(super) async fn put_in_buffer(
        &self,
        locked: &Exclusive,
        offset: u64,
        data: &Bytes,
        merged: Vec<u64>,
    ) -> Result<()> {
        let mut old = Vec::new();
        for block in merged {
            let stored = block * BLOCK..locked.fields().size.get().min((block + 1) * BLOCK);
            old.push((block, joined(self.read_cached_or_stored(locked, stored).await?)));
        }
        let (time, size) = (now(), locked.size().max(offset + data.len() as u64));
        // The caller may have been killed, and let go, during those reads.
        interrupt::act()?;
        self.change_buffer(locked, |buffer| {
            old.iter().for_each(|(block, bytes)| buffer.put(block * BLOCK, bytes));
            buffer.adopt(offset, data, self.buffered.stride_blocks.div_ceil(4));
            let stored = locked.fields().size.get();
            if offset < stored {
                buffer.overwrites_to = buffer.overwrites_to.max(stored.min(offset + data.len() as u64));
            }
            (buffer.size, buffer.modified) = (size, time);
            buffer.dues.retain(Due::is_awaited);
            buffer.dues.extend(Due::of_this_call(Outcome::Written {
                start: offset,
                end: offset + data.len() as u64,
            }));
        });
        Ok(())
    }

    /// The blocks whose stored bytes must be in the buffer before `bytes` are written: those that
    /// are written in part, and the last one when the file grows past it. What lies behind the size
    /// there is undefined, and an inline file's bytes have to move with it.
    pub(super) async fn blocks_to_merge(&self, locked: &Exclusive, bytes: Range<u64>) -> Result<Vec<u64>> {
        let (stored, is_inline) = (locked.fields().size.get(), locked.fields().has(Flag::Inline));
        let mut blocks = Vec::new();
        if !bytes.is_empty() {
            blocks.extend(
                [bytes.start, bytes.end].into_iter().filter(|at| at % BLOCK != 0).map(|at| at / BLOCK),
            );
        }
        let last = stored / BLOCK;
        if bytes.end > stored && stored % BLOCK != 0 {
            let is_written = |found: Vec<Mapping>| found.iter().any(|mapping| mapping.written);
            if is_inline || is_written(Tree::of(self, locked).mappings(last..last + 1).await?) {
                blocks.push(last);
            }
        }
        let buffer = locked.buffer.borrow();
        let is_overwritten =
            |block: u64| bytes.start <= block * BLOCK && stored.min((block + 1) * BLOCK) <= bytes.end;
        let is_buffered = |block| buffer.as_ref().is_some_and(|buffer| buffer.has(block));
        blocks.retain(|block| block * BLOCK < stored && !is_overwritten(*block) && !is_buffered(*block));
        blocks.sort_unstable();
        blocks.dedup();
        Ok(blocks)
    }

    /// What buffering `blocks` adds to the write-back's needs: blocks for new data, at worst for the tree, and for data
    /// that has to move.
    pub(super) async fn cost_of(
        &self,
        locked: &Exclusive,
        tree: &Tree<'_>,
        blocks: Range<u64>,
        pledge: &Pledge,
    ) -> Result<(u64, u64, u64)> {
        let mappings = tree.mappings(blocks.clone()).await?;
        // With space set aside past the size, the piece at the old end is mapped by itself (see `write_out`).
        let old_end = blocks_of(0..locked.fields().size.get()).end;
        let is_apart = blocks.contains(&old_end) && tree.next_mapping(old_end).await?.is_some();
        let buffer = locked.buffer.borrow();
        let (mut new_blocks, mut splits) =
            (0, u64::from(is_apart && buffer.as_ref().is_none_or(|it| !it.has(old_end))));
        // Writing on at the end of a run of new blocks needs no new mapping.
        let adjoins =
            buffer.as_ref().is_some_and(|buffer| buffer.is_all_new() && buffer.adjoins(blocks.start));
        // `before` is how the previous block is mapped, if it is being written too: `Some(None)` for a
        // hole, and otherwise whether its mapping is written. A stretch that crosses from a hole into
        // preallocated space, or back, may cross into another leaf, and so may split that one as well.
        let (mut before, mut moved_blocks) = (adjoins.then_some(None), 0);
        for block in blocks.filter(|block| buffer.as_ref().is_none_or(|buffer| !buffer.has(*block))) {
            let mapping = mappings.get(mappings.partition_point(|mapping| mapping.end() <= block));
            let mapping = mapping.filter(|mapping| mapping.index <= block);
            let written = mapping.map(|mapping| mapping.written);
            if let Some(frozen) = mapping.filter(|mapping| pledge.freezes(**mapping)) {
                // What is left of the old mapping is a piece of its own.
                let begins =
                    block == frozen.index || before != Some(written) || block % MAPPINGS_PER_SPLIT == 0;
                (moved_blocks, splits) = (moved_blocks + 1, splits + 2 * u64::from(begins));
            }
            new_blocks += u64::from(written.is_none());
            let continues = before.replace(written) == Some(written);
            splits += u64::from(written != Some(true) && (!continues || block % MAPPINGS_PER_SPLIT == 0));
        }
        Ok((new_blocks, splits * split_blocks(tree), moved_blocks))
    }
}

/// What a write that may add `tree_blocks` to the tree adds to the copies that its write-back makes for snapshots.
fn blocks_for_snapshots(locked: &Exclusive, pledge: &Pledge, tree: &Tree<'_>, tree_blocks: u64) -> u64 {
    /// The inode's copy, and a split of the deadlist.
    const FIRST_BLOCKS: u64 = 6;
    if !pledge.concerns(&tree.root) {
        return 0;
    }
    let is_first = locked.buffer.borrow().as_ref().is_none_or(|buffer| buffer.pledge.blocks() == 0);
    // The ways to its mappings, to their checksums and to their mixes may all be a snapshot's.
    let levels = u64::from(tree.root.node().level());
    u64::from(is_first) * FIRST_BLOCKS + 3 * levels * (tree_blocks / split_blocks(tree)).max(is_first.into())
}

/// The nodes that one insertion can add: one on each level, and two if the root splits.
pub(super) fn split_blocks(tree: &Tree<'_>) -> u64 {
    u64::from(tree.root.node().level()) + 2
}
