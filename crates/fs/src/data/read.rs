//! Reading a file: the bytes on the disk, overlaid with buffered writes, and cut off at the size.

use std::cell::Cell;
use std::ops::{ControlFlow, Range};

use allmend_env::failpoint;
use allmend_format::FileId;
use allmend_format::inode::{FileKind, Flag};
use allmend_format::item::Mapping;
use bytes::Bytes;
use futures::future::try_join_all;

use super::read_ahead::Stream;
use super::size_notice::Growth;
use super::{BLOCK, Read, blocks_of, overlay};
use crate::data::Consulted;
use crate::inode::Shared;
use crate::inode::tree::Tree;
use crate::silent::{IfSilent, restart_if_void};
use crate::{Error, Fs, Handle, Result, Seek};

/// The pieces of a read as one.
pub fn joined(pieces: Vec<Bytes>) -> Bytes {
    <[Bytes; 1]>::try_from(pieces).map_or_else(|pieces| pieces.concat().into(), |[only]| only)
}

/// Keeps a file as a read has found it.
pub struct ReadLock(Shared);

impl Fs {
    /// Reads up to `length` bytes at `offset`. Fewer come only at the end of the file.
    #[allmend_env::boxed]
    pub async fn read(&self, handle: &Handle, offset: u64, length: usize) -> Result<Bytes> {
        self.read_pieces(handle, offset, length).await.map(joined)
    }

    /// [`Fs::read`], in the pieces that the cache has, which spares a copy.
    pub async fn read_pieces(&self, handle: &Handle, offset: u64, length: usize) -> Result<Vec<Bytes>> {
        Ok(self.read_on(handle, offset, length, None, false).await?.0)
    }

    /// The same for a part of a longer read, whose lock may have been `kept`. If that `may_go_on`, and the file has all these
    /// bytes, the lock comes with them.
    #[allmend_env::boxed]
    pub async fn read_on(
        &self,
        handle: &Handle,
        offset: u64,
        length: usize,
        kept: Option<ReadLock>,
        may_go_on: bool,
    ) -> Result<(Vec<Bytes>, Option<ReadLock>)> {
        failpoint("fs.read.begin").await;
        let kept = Cell::new(kept.map(|it| it.0));
        restart_if_void(async || {
            let kept = kept.take().filter(|it| self.is_still_locked(it));
            let locked = match kept.or_else(|| self.resume_chase(handle)) {
                Some(locked) => locked,
                None => match self.consult_mapper(handle.file(), &Read { offset, length }).await? {
                    Consulted::Here(locked) => locked,
                    Consulted::There(bytes) if bytes.len() <= length => return Ok((vec![bytes], None)),
                    Consulted::There(_) => return Err(Error::Invalid),
                },
            };
            let pieces = self.read_locked(&locked, offset, length, Some(&handle.stream)).await?;
            // A piece that ends with the file is no exception, or the next could find what a write across the end has added.
            if may_go_on && locked.size().saturating_sub(offset) >= length as u64 {
                return Ok((pieces, Some(ReadLock(locked))));
            }
            handle.chase.end_read(locked, offset, length);
            Ok((pieces, None))
        })
        .await
    }

    /// [`Fs::read`], with the file's size. A cache that may change the bytes in place takes the lock exclusively. Such a
    /// change is a write, so every node that has the file open first hears of its size. A quota may withhold a hole, and does so
    /// sooner if it `is_for_writer`.
    ///
    /// `prepare` is given the size, which no other node can change before the read. It must end without the lock.
    pub async fn read_for_cache(
        &self,
        handle: &Handle,
        offset: u64,
        length: usize,
        to_modify: bool,
        is_for_writer: bool,
        prepare: impl AsyncFn(u64),
    ) -> Result<(Bytes, u64)> {
        // The kernel keeps these bytes too. But it drops them at every `mmap` (`fuse_file_mmap`), and reads only 128 KiB ahead.
        let stream = Some(&*handle.stream).filter(|_| !to_modify);
        let read = async |locked: &Shared| {
            prepare(locked.size()).await;
            self.expect_unfenced()?;
            self.expect_not_void(locked.id)?;
            Ok((joined(self.read_locked(locked, offset, length, stream).await?), locked.size()))
        };
        if !to_modify {
            return restart_if_void(async || {
                let locked = self.shared_for(handle).await?;
                read(&locked).await.inspect(|_| handle.chase.end_read(locked, offset, length))
            })
            .await;
        }
        // See `lost_copies`.
        Box::pin(self.register_if_writing(handle.file())).await;
        let mut announced = 0;
        loop {
            let locked = self.exclusive_contents(handle.file(), IfSilent::Wait).await?;
            let growth = Growth::prepare(self, &locked, locked.size()).await?;
            if growth.is_empty() || locked.size() <= announced {
                let bytes = offset..offset.saturating_add(length as u64);
                Box::pin(self.hand_out_holes(&locked, bytes, is_for_writer)).await?;
                Box::pin(self.presume_loss(&locked)).await?;
                // This node is now the file's mapper.
                locked.guard().set_sticky(true);
                return read(&locked).await;
            }
            announced = locked.size();
            drop(locked);
            Box::pin(growth.announce(self)).await?;
        }
    }

    /// Only a read that is part of a `stream` fills the cache.
    pub(super) async fn read_locked(
        &self,
        locked: &Shared,
        offset: u64,
        length: usize,
        stream: Option<&Stream>,
    ) -> Result<Vec<Bytes>> {
        locked.expect_regular()?;
        let bytes = offset..offset.saturating_add(length as u64).min(locked.size());
        if bytes.is_empty() {
            return Ok(Vec::new());
        }
        if offset == 0 {
            self.note_reading(locked);
        }
        let is_buffered = |block| locked.buffer.borrow().as_ref().is_some_and(|buffer| buffer.has(block));
        let stored = bytes.start..bytes.end.min(locked.fields().size.get());
        let mut pieces = Vec::new();
        if !stored.is_empty() && !blocks_of(stored.clone()).all(is_buffered) {
            if let Some(stream) = stream {
                self.fetch_for(locked, stream, stored.clone()).await;
            }
            pieces = self.read_cached_or_stored(locked, stored.clone()).await?;
        }
        let mut landed = Vec::new();
        let places =
            locked.buffer.borrow().as_ref().map(|buffer| buffer.landed_within(blocks_of(bytes.clone())));
        for (mapping, sums) in places.into_iter().flatten() {
            allmend_env::reached("a read went to the disk for what had been written behind");
            landed.push((
                mapping.index,
                Box::pin(self.read_sound_blocks(locked, mapping, &sums, u64::MAX)).await?.into_bytes(),
            ));
        }
        let buffer = locked.buffer.borrow();
        let is_changed = || stored != bytes || blocks_of(bytes.clone()).any(is_buffered);
        let Some(buffer) = buffer.as_ref().filter(|_| is_changed()) else { return Ok(pieces) };
        let mut whole = Vec::from(joined(pieces));
        whole.resize((bytes.end - bytes.start) as usize, 0);
        buffer.overlay(&mut whole, offset);
        landed.iter().for_each(|(index, data)| overlay(&mut whole, offset, data, index * BLOCK));
        Ok(vec![whole.into()])
    }

    /// `bytes` of the file as of its last transaction, which all lie within its size then.
    pub(super) async fn read_cached_or_stored(
        &self,
        locked: &Shared,
        bytes: Range<u64>,
    ) -> Result<Vec<Bytes>> {
        match self.read_if_cached(locked, bytes.clone()).await? {
            Some(pieces) => Ok(pieces),
            None => Ok(vec![Box::pin(self.read_stored(locked, bytes)).await?]),
        }
    }

    /// Where the symbolic link `file` points.
    #[allmend_env::boxed]
    pub async fn readlink(&self, file: FileId) -> Result<Bytes> {
        restart_if_void(async || {
            let locked = self.shared(file).await?;
            if locked.kind() != FileKind::Symlink || !locked.fields().has(Flag::Inline) {
                return Err(Error::Invalid);
            }
            Ok(Tree::of(self, &locked).inline_bytes().await?.into())
        })
        .await
    }

    /// The first offset from `offset` on that is data, or that is in a hole.
    #[allmend_env::boxed]
    pub async fn seek(&self, handle: &Handle, seek: Seek, offset: u64) -> Result<u64> {
        restart_if_void(async || self.seek_once(handle, seek, offset).await).await
    }

    /// Locks `file` for reading, with all its writes in transactions.
    pub(super) async fn shared_without_buffer(&self, file: FileId) -> Result<Shared> {
        let locked = self.shared(file).await?;
        if locked.buffer.borrow().is_none() {
            return Ok(locked);
        }
        drop(locked);
        Ok(self.written_back(file).await?.into())
    }

    async fn seek_once(&self, handle: &Handle, seek: Seek, offset: u64) -> Result<u64> {
        self.seek_locked(&self.shared_without_buffer(handle.file()).await?, seek, offset).await
    }

    /// [`Fs::seek`] in a file that has no buffer.
    pub(crate) async fn seek_locked(&self, locked: &Shared, seek: Seek, offset: u64) -> Result<u64> {
        locked.expect_regular()?;
        let size = locked.size();
        let (tree, mut block) = (Tree::of(self, locked), offset / BLOCK);
        let found = match seek {
            _ if offset >= size => None,
            Seek::Data if !locked.fields().has(Flag::Sparse) => Some(offset),
            Seek::Hole if !locked.fields().has(Flag::Sparse) => Some(size),
            Seek::Data => {
                let first_written = |mapping: Mapping| match mapping.written {
                    true => ControlFlow::Break(offset.max(mapping.index * BLOCK)),
                    false => ControlFlow::Continue(()),
                };
                tree.scan_mappings(block, first_written).await?.filter(|found| *found < size)
            }
            Seek::Hole => {
                let skip_written = |mapping: Mapping| {
                    if !mapping.written || mapping.index > block {
                        return ControlFlow::Break(());
                    }
                    block = mapping.end();
                    ControlFlow::Continue(())
                };
                tree.scan_mappings(offset / BLOCK, skip_written).await?;
                Some((block * BLOCK).clamp(offset, size))
            }
        };
        found.ok_or(Error::PastEnd)
    }

    /// `bytes` of the file as of its last transaction, with zeros in holes and past its size.
    pub(crate) async fn read_stored(&self, locked: &Shared, bytes: Range<u64>) -> Result<Bytes> {
        let tree = Tree::of(self, locked);
        let stored = bytes.start..bytes.end.min(locked.fields().size.get());
        let pieces = if stored.is_empty() {
            Vec::new()
        } else if locked.fields().has(Flag::Inline) {
            vec![(0, Bytes::from(tree.inline_bytes().await?))]
        } else {
            let written =
                tree.mappings(blocks_of(stored.clone())).await?.into_iter().filter(|mapping| mapping.written);
            let mut sums = self.expected_sums(locked, blocks_of(stored.clone())).await?;
            if let Some(buffer) = &*locked.buffer.borrow() {
                // Nobody sees what the disk has for these, so to overwrite a damaged block mends it at once.
                sums.blocks()
                    .filter(|block| buffer.has(*block))
                    .for_each(|block| sums.forget(block..block + 1));
            }
            let read = async |mapping: Mapping| {
                let data = self.read_sound_blocks(locked, mapping, &sums, locked.fields().size.get()).await;
                data.map(|data| (mapping.index * BLOCK, data.into_bytes()))
            };
            let pieces = try_join_all(written.map(read)).await?;
            self.expect_not_void(locked.id)?;
            pieces
        };
        let hole = locked.fields().unfinished_hole();
        // If a single read covers the whole range, it is returned without a copy.
        if let [(offset, data)] = &pieces[..]
            && stored == bytes
            && hole.is_none()
            && *offset <= bytes.start
            && bytes.end <= offset + data.len() as u64
        {
            return Ok(data.slice((bytes.start - offset) as usize..(bytes.end - offset) as usize));
        }
        let mut whole = vec![0; (bytes.end - bytes.start) as usize];
        for (offset, data) in pieces {
            overlay(&mut whole[..(stored.end - stored.start) as usize], bytes.start, &data, offset);
        }
        if let Some(hole) = hole {
            let within = |offset: u64| (offset.clamp(bytes.start, bytes.end) - bytes.start) as usize;
            whole[within(hole.start)..within(hole.end)].fill(0);
        }
        Ok(whole.into())
    }
}
