//! Changing which blocks a file has without writing to it: truncating and preallocating, and a `punch`.

use std::cell::Cell;
use std::ops::Range;

use allmend_env::{self as env, failpoint};
use allmend_format::inode::{Flag, Hole, SIZE_MAX};
use allmend_format::item::Mapping;
use allmend_format::quota::Amount;
use bytes::Bytes;

use super::{BLOCK, blocks_of};
use crate::inode::txn::Edit;
use crate::inode::txn::size::EXTENTS_MAX;
use crate::inode::{Exclusive, now};
use crate::space::Reservation;
use crate::{Allocate, Caller, Error, Fs, Growth, Handle, Renamed, Result, Root, intent, interrupt};

/// The most that one step of a preallocation asks for, so that a pool need not hold all of it.
const STEP_BLOCKS: u64 = 32 * 1024;

/// How many blocks are gathered at a time where there are no runs. If each is a piece, they still serve four steps, and the
/// pool keeps them until then.
const CRUMB_BLOCKS: u64 = 4 * EXTENTS_MAX as u64;

impl Fs {
    /// Sets space aside for `length` bytes at `offset`, zeroes them or makes a hole of them. The contents and the
    /// size change together, and last. A crash or an interrupt may leave a part of the space set aside.
    #[allmend_env::boxed]
    pub async fn allocate(
        &self,
        handle: &Handle,
        allocate: Allocate,
        offset: u64,
        length: u64,
    ) -> Result<()> {
        self.allocate_for(handle, allocate, offset, length, &Root).await
    }

    /// [`Fs::allocate`], for a `caller` that may cost the file its set-ID bits.
    #[allmend_env::boxed]
    pub async fn allocate_for(
        &self,
        handle: &Handle,
        allocate: Allocate,
        offset: u64,
        length: u64,
        caller: &dyn Caller,
    ) -> Result<()> {
        let end = offset.checked_add(length).filter(|end| *end <= SIZE_MAX).ok_or(Error::TooLarge)?;
        if intent::inherited().is_some() {
            return Ok(());
        } else if allocate != Allocate::Punch && length / BLOCK > self.superblock.space_blocks() {
            return Err(Error::NoSpace);
        }
        let grows = allocate == Allocate::Reserve { keep_size: false };
        let new_size = if grows { end } else { 0 };
        let (mut from, mut growth, has_hole) = (Some(offset), Growth::default(), Cell::new(false));
        while let Some(start) = from {
            let step = async |space: &Reservation| {
                let locked = self.growable(handle.file(), space).await?;
                locked.expect_changeable(matches!(allocate, Allocate::Reserve { .. }))?;
                self.write_back(&locked).await?;
                self.drop_privileges(&locked, caller, space).await?;
                failpoint("fs.allocate.locked").await;
                let growth = Growth::prepare(self, &locked, new_size.max(locked.size())).await?;
                match allocate {
                    // Locking the file has finished the hole, unless a node that knows nothing of that wrote first.
                    _ if has_hole.get() && locked.fields().hole.bytes() != (offset..end) => {
                        return Ok((None, growth));
                    }
                    Allocate::Reserve { keep_size } => {
                        return Ok((self.reserve_step(&locked, start..end, keep_size, space).await?, growth));
                    }
                    Allocate::Punch => self.punch(&locked, offset..end, space).await?,
                }
                has_hole.set(true);
                Ok((locked.fields().unfinished_hole().map(|_| start), growth))
            };
            if allocate != Allocate::Punch {
                self.stock_runs_for(end).await?;
            }
            let is_first = start == offset && !has_hole.get();
            let stepped = async {
                if !is_first {
                    interrupt::between_steps().await?;
                }
                self.with_space(step).await
            };
            (from, growth) = match stepped.await {
                // The call has taken effect, and the sweep finishes the hole.
                Err(_) if has_hole.get() => break,
                stepped => stepped?,
            };
        }
        growth.announce(self).await
    }

    /// Sets the size of a file with an empty buffer, and lets `finish` add to the same transaction.
    pub(crate) async fn resize(
        &self,
        locked: &Exclusive,
        size: u64,
        space: &Reservation,
        finish: impl AsyncFnOnce(&mut Edit<'_>) -> Result<()>,
    ) -> Result<()> {
        let old_size = locked.size();
        if size > old_size {
            self.stage(locked, size, &Bytes::new(), space, false).await?;
            self.write_back(locked).await?;
        }
        let mut edit = Edit::new(self, locked, space);
        if locked.is_hole_cut_off_at(size) {
            env::reached("a truncate cut off an unfinished hole");
            edit.fields().hole = Hole::default();
        }
        if size < old_size && edit.fields().has(Flag::Inline) {
            let bytes = edit.tree.inline_bytes().await?;
            edit.set_inline_bytes(&bytes[..size as usize]).await?;
        } else if size <= old_size && !edit.fields().has(Flag::Inline) {
            if size < old_size {
                Box::pin(self.cut_sum(&mut edit, locked, size)).await?;
            }
            edit.fields().size = size.into();
            edit.trim().await?;
        }
        edit.touch(now());
        edit.decide(Renamed::only(locked.id));
        finish(&mut edit).await?;
        failpoint("fs.truncate.before_commit").await;
        edit.precedes_data = size < old_size && size > 0;
        if size == 0 {
            edit.fields().reported_losses = locked.fields().losses;
        }
        self.commit([edit]).await?;
        if let Some(open) = self.open_file(locked.id).filter(|_| size == 0) {
            open.emptied_after.set(Some(locked.losses()));
        }
        failpoint("fs.truncate.after_commit").await;
        Ok(())
    }

    /// Fills the first hole in `bytes`, or some of it. Returns where to go on, if there is more.
    async fn reserve_step(
        &self,
        locked: &Exclusive,
        bytes: Range<u64>,
        keep_size: bool,
        space: &Reservation,
    ) -> Result<Option<u64>> {
        if locked.fields().has(Flag::Inline) {
            self.move_out_of_line(locked, space).await?;
        }
        let mut edit = Edit::new(self, locked, space);
        let Range { start: mut index, end } = blocks_of(bytes.clone());
        let mut next = edit.tree.next_mapping(index).await?;
        while let Some(mapping) = next.filter(|mapping| mapping.index <= index && index < end) {
            index = mapping.end();
            next = edit.tree.next_mapping(index).await?;
        }
        if index >= end {
            if !keep_size && bytes.end > locked.size() {
                self.resize(locked, bytes.end, space, async |_| Ok(())).await?;
            }
            return Ok(None);
        }
        let hole_end = next.map_or(end, |next| next.index.min(end));
        // The step is kept small, because each block that is gathered for it may take a cell of the ledger,
        // and cannot be given back while it is reserved.
        let blocks = (hole_end - index).min(STEP_BLOCKS).min(self.ledger.borrow().capacity() as u64 / 8);
        edit.charge(Amount::of_blocks(blocks))?;
        let most = blocks.min(self.pool.spare_in_runs().max(CRUMB_BLOCKS));
        let blocks = match [most, most.min(EXTENTS_MAX as u64)].into_iter().find(|it| space.try_ensure(*it)) {
            Some(blocks) => blocks,
            None => space.ensure(most).map(|()| most)?,
        };
        // The step uses every piece that was gathered. If it used only the first, each step would have to
        // gather again, and would advance by just one piece.
        let (step_end, mut goal) = (index + blocks, edit.tree.goal_for(index).await?);
        while let blocks @ 1.. = space.blocks().min(step_end - index)
            && !edit.is_full()
        {
            let claim = space.claim_run(blocks, goal)?;
            let mapping = Mapping::new(index, claim.extent(), false);
            edit.take(claim);
            edit.map(mapping).await?;
            (index, goal) = (mapping.end(), Some(mapping.extent.end()));
        }
        edit.fields().changed = now();
        self.commit([edit]).await?;
        Ok(Some(bytes.end.min(index * BLOCK)))
    }

    /// Gives an inline file's bytes a block, so that it can have mappings.
    async fn move_out_of_line(&self, locked: &Exclusive, space: &Reservation) -> Result<()> {
        let mut edit = Edit::new(self, locked, space);
        let size = locked.size();
        edit.set_inline_bytes(&[]).await?;
        edit.fields().size = size.into();
        edit.fields().set(Flag::Inline, false);
        if size > 0 {
            edit.charge(Amount::of_blocks(1))?;
            self.expect_room_on_disk()?;
            let claim = space.claim_run(1, None)?;
            let data = self.read_stored(locked, 0..BLOCK).await?;
            self.write_new(locked, &claim, data.clone()).await?;
            edit.map(Mapping::new(0, claim.extent(), true)).await?;
            edit.take(claim);
            edit.add_sums(&self.start_summing(0, &data).await).await?;
        }
        self.commit([edit]).await.map(drop)
    }
}
