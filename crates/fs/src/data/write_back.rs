//! Write-back: the data first, and only then the transaction that maps it and covers it with the size.
//!
//! New blocks are chosen only now, when the whole run is known, or a little earlier for a stream.
//! If the mappings take several transactions, the size moves in the last, and until then
//! the file has [`Flag::Trimming`] and is listed as an orphan, so that after a crash the blocks past its size are freed.

use std::rc::Rc;
use std::time::Duration;

use allmend_env::{self as env, Bug, failpoint, planted};
use allmend_format::FileId;
use allmend_format::inode::Flag;
use allmend_format::item::{INLINE_BYTES_MAX, Mapping};
use bytes::Bytes;
use futures::future::join_all;

use super::placement::{Pieces, survey};
use super::{Buffer, FileData, blocks_of};
use crate::inode::{Exclusive, Tree};
use crate::{Error, Result};

/// How long writes stay buffered. The journal takes less than the rest of a second to commit them.
const BUFFERED_MAX: Duration = Duration::from_millis(400);

impl FileData {
    /// See [`crate::Fs::sync`].
    pub async fn sync(&self) -> Result<()> {
        let written = self.write_back_all().await;
        self.volume.commit_all().await.and(written)
    }

    /// Empties every buffer, which also ends its reservation for the worst case.
    pub(crate) async fn write_back_all(&self) -> Result<()> {
        let (due, started) = (&self.buffered.due, &self.buffered.started);
        let files: Vec<_> =
            due.borrow().iter().chain(started.borrow().iter()).map(|(_, file)| *file).collect();
        join_all(files.into_iter().map(|file| self.write_back_if_buffered(file))).await.into_iter().collect()
    }

    /// Writes back each buffer that has reached `BUFFERED_MAX`. Runs for as long as the node does.
    pub(crate) async fn write_back_old(self: Rc<Self>) {
        loop {
            let Some((since, _)) = self.buffered.started.borrow().front().copied() else {
                self.buffered.first_started.notified().await;
                continue;
            };
            env::sleep_until(since + BUFFERED_MAX).await;
            // Buffers that are half as old go too, so that this task wakes less often.
            let is_due = |(since, _): &mut (env::Instant, FileId)| since.elapsed() >= BUFFERED_MAX / 2;
            let mut started = self.buffered.started.borrow_mut();
            while let Some(due @ (_, file)) = started.pop_front_if(is_due) {
                // Each file gets a task of its own, since its guard may be with a call that waits on a dead
                // node.
                if self.has_buffered(file) && self.buffered.due.borrow_mut().insert(due) {
                    let data = self.clone();
                    env::spawn(async move {
                        data.write_back_if_buffered(file).await.ok();
                        data.buffered.due.borrow_mut().remove(&due);
                    });
                }
            }
        }
    }

    fn has_buffered(&self, file: FileId) -> bool {
        self.inodes.get(file).is_some_and(|inode| inode.has_buffered())
    }

    /// Writes back the buffer of `file`, or waits for a write-back that is under way. If there is neither,
    /// the file's lock is not fetched.
    pub(super) async fn write_back_if_buffered(&self, file: FileId) -> Result<()> {
        if !self.has_buffered(file) {
            return Ok(());
        }
        match self.written_back(file).await {
            // It was unlinked and closed, and has been deleted meanwhile with all that was written.
            Err(Error::Stale) => Ok(()),
            written => written.map(drop),
        }
    }

    /// Locks `file`, with nothing left in its buffer.
    pub(crate) async fn written_back(&self, file: FileId) -> Result<Exclusive> {
        let locked = self.inodes.exclusive(file).await?;
        self.write_back(&locked).await?;
        Ok(locked)
    }

    /// Empties the file's buffer into transactions. If that fails, the writes are lost.
    pub(crate) async fn write_back(&self, locked: &Exclusive) -> Result<()> {
        self.empty_buffer(locked, |buffer| self.write_out(locked, buffer)).await
    }

    /// Gives the file's buffer to `write`, if it has one, and records the loss if that fails.
    pub(super) async fn empty_buffer<F>(
        &self,
        locked: &Exclusive,
        write: impl FnOnce(Buffer) -> F,
    ) -> Result<()>
    where
        F: Future<Output = Result<()>>,
    {
        let Some(buffer) = self.take_buffer(locked) else { return Ok(()) };
        locked.writing_back.set(true);
        let outcome = Box::pin(write(*buffer)).await;
        debug_assert!(!matches!(outcome, Err(Error::NoSpace)), "only a write may find the volume full");
        if let Err(error) = &outcome {
            Box::pin(self.record_loss(locked, error)).await;
        }
        locked.writing_back.set(false);
        outcome
    }

    /// Writes the data of `buffer`, and then commits its mappings and the file's new size.
    pub(super) async fn write_out(&self, locked: &Exclusive, buffer: Buffer) -> Result<()> {
        if locked.fields().has(Flag::Inline) && buffer.size <= INLINE_BYTES_MAX as u64 {
            return self.write_inline(locked, buffer).await;
        }
        let stretches = buffer.stretches();
        let Buffer { runs, sent: mut pieces, early_writes, space, charge: _charge, size, modified, .. } =
            buffer;
        let write_the_rest = async {
            self.prepare_to_write(locked).await?;
            pieces.place(survey(&Tree::of(&self.volume, locked), stretches).await?, &space)?;
            let writes = pieces.writes_for(runs);
            match planted(Bug::SizeBeforeData) {
                true => Ok(writes),
                false => self.write_all(&writes).await.map(|()| Vec::new()),
            }
        };
        let put_off = write_the_rest.await;
        if let Some(early_writes) = early_writes {
            early_writes.landed().await?;
        }
        let (put_off, old_size) = (put_off?, locked.fields().size.get());
        let has_hole = leaves_hole(&pieces, old_size, size);
        let mut edit = self.inodes.edit(locked, &space).non_restartable();

        failpoint("fs.write_back.before_map").await;
        if edit.fields().has(Flag::Inline) {
            // The bytes are among those just written, and become block 0 in this same transaction.
            edit.set_inline_bytes(&[]).await?;
            edit.fields().size = old_size.into();
            edit.fields().set(Flag::Inline, false);
        }
        for piece in pieces.0.into_values().filter(|piece| !piece.mapping.written) {
            if edit.is_full() {
                env::reached("a write-back took several transactions");
                edit.set_trimming(true);
                self.inodes.commit([edit]).await?;
                edit = self.inodes.edit(locked, &space).non_restartable();
            }
            match piece.claim {
                Some(claim) => edit.take(claim),
                None => _ = edit.unmap_next(piece.mapping.index..piece.mapping.end()).await?,
            }
            edit.map(Mapping { written: true, ..piece.mapping }).await?;
        }
        if edit.fields().has(Flag::Trimming) {
            edit.set_trimming(false);
        }
        if has_hole {
            edit.fields().set(Flag::Sparse, true);
        }
        edit.fields().size = size.into();
        edit.touch(modified);
        let lsn = self.inodes.commit([edit]).await?;
        if planted(Bug::SizeBeforeData) {
            self.volume.journal.durable(lsn).await?;
            env::sleep(Duration::from_millis(20)).await;
            self.write_all(&put_off).await?;
        }
        Ok(())
    }

    /// Stores the contents of a file that is still small enough to lie in its own tree.
    async fn write_inline(&self, locked: &Exclusive, buffer: Buffer) -> Result<()> {
        let Buffer { runs, space, charge: _charge, size, modified, .. } = buffer;
        let mut edit = self.inodes.edit(locked, &space).non_restartable();
        let mut bytes = match runs.into_values().next() {
            Some(run) => Bytes::from(run).into(),
            None => edit.tree.inline_bytes().await?,
        };
        bytes.resize(size as usize, 0);
        edit.set_inline_bytes(&bytes).await?;
        edit.touch(modified);
        self.inodes.commit([edit]).await.map(drop)
    }

    /// Writes file data to the disk, durably.
    pub(super) async fn write_data(&self, locked: &Exclusive, writes: &[(u64, Bytes)]) -> Result<()> {
        self.prepare_to_write(locked).await?;
        self.write_all(writes).await
    }

    /// Must precede any write to the file's blocks.
    pub(super) async fn prepare_to_write(&self, locked: &Exclusive) -> Result<()> {
        self.record_verdict(locked).await?;
        // A truncation must be durable before anything is written past the new size. If a crash undid it,
        // the new bytes would appear in the middle of the old file.
        if let Some(lsn) = locked.data_waits_for.take() {
            self.volume.journal.durable(lsn).await?;
        }
        Ok(())
    }

    pub(super) async fn write_all(&self, writes: &[(u64, Bytes)]) -> Result<()> {
        failpoint("fs.write_back.before_data").await;
        let disk = self.disk_for(writes.iter().map(|(_, data)| data.len() as u64).sum());
        // Every write must have ended before the failure of one lets their blocks go back to the local
        // allocation.
        let outcomes = join_all(writes.iter().map(|(offset, data)| disk.write(*offset, data.clone()))).await;
        Ok(outcomes.into_iter().collect::<Result<(), _>>()?)
    }
}

/// Whether a file that grows from `old_size` to `size` gains any block that none of `pieces` fills.
fn leaves_hole(pieces: &Pieces, old_size: u64, size: u64) -> bool {
    let grown = blocks_of(0..old_size).end..blocks_of(0..size).end;
    let filled = pieces.within(grown.clone());
    filled.map(|mapping| mapping.extent.blocks).sum::<u64>() < grown.end - grown.start
}
