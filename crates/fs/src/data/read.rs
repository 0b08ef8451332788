//! Reading a file: the bytes on the disk, overlaid with buffered writes, and cut off at the size.

use std::ops::{ControlFlow, Range};

use allmend_env::pool;
use allmend_format::FileId;
use allmend_format::inode::{FileKind, Flag};
use allmend_format::item::Mapping;
use bytes::Bytes;
use futures::future::try_join_all;

use super::read_ahead::ReadAhead;
use super::{BLOCK, FileData, blocks_of};
use crate::inode::{Shared, Tree};
use crate::silent::restart_if_void;
use crate::{Error, Handle, Result, Seek};

impl FileData {
    /// See [`crate::Fs::read`].
    pub async fn read(&self, handle: &Handle, offset: u64, length: usize) -> Result<Bytes> {
        restart_if_void(async || {
            let locked = self.inodes.shared(handle.file()).await?;
            self.read_locked(&locked, offset, length, Some(&handle.read_ahead)).await
        })
        .await
    }

    /// See [`crate::Fs::read_to_modify`].
    pub async fn read_to_modify(&self, handle: &Handle, offset: u64, length: usize) -> Result<Bytes> {
        self.read_locked(&*self.inodes.exclusive_contents(handle.file()).await?, offset, length, None).await
    }

    async fn read_locked(
        &self,
        locked: &Shared,
        offset: u64,
        length: usize,
        ahead: Option<&ReadAhead>,
    ) -> Result<Bytes> {
        locked.expect_regular()?;
        let end = offset.saturating_add(length as u64).min(locked.size());
        if offset >= end {
            return Ok(Bytes::new());
        }
        if let Some(bytes) = locked.read_prefetched(offset..end) {
            return Ok(bytes);
        }
        if let Some(state) = ahead
            && let Some(bytes) = self.read_ahead(state, locked, offset..end).await?
        {
            return Ok(bytes);
        }
        let stored = self.read_stored(locked, offset..end).await?;
        if locked.buffer.borrow().is_none() {
            return Ok(stored);
        }
        let mut bytes = Vec::from(stored);
        Box::pin(self.overlay_sent(locked, &mut bytes, offset)).await?;
        locked.buffer.borrow().iter().for_each(|buffer| buffer.overlay(&mut bytes, offset));
        Ok(bytes.into())
    }

    /// See [`crate::Fs::readlink`].
    pub async fn readlink(&self, file: FileId) -> Result<Bytes> {
        restart_if_void(async || {
            let locked = self.inodes.shared(file).await?;
            if locked.kind() != FileKind::Symlink || !locked.fields().has(Flag::Inline) {
                return Err(Error::Invalid);
            }
            Ok(Tree::of(&self.volume, &locked).inline_bytes().await?.into())
        })
        .await
    }

    /// See [`crate::Fs::seek`].
    pub async fn seek(&self, handle: &Handle, seek: Seek, offset: u64) -> Result<u64> {
        restart_if_void(async || self.seek_once(handle, seek, offset).await).await
    }

    async fn seek_once(&self, handle: &Handle, seek: Seek, offset: u64) -> Result<u64> {
        let mut locked = self.inodes.shared(handle.file()).await?;
        if locked.buffer.borrow().is_some() {
            drop(locked);
            locked = self.written_back(handle.file()).await?.into();
        }
        locked.expect_regular()?;
        let size = locked.size();
        let (tree, mut block) = (Tree::of(&self.volume, &locked), offset / BLOCK);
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
    pub(super) async fn read_stored(&self, locked: &Shared, bytes: Range<u64>) -> Result<Bytes> {
        let (tree, size) = (Tree::of(&self.volume, locked), locked.fields().size.get());
        if bytes.start >= bytes.end.min(size) {
            return Ok(assemble(Vec::new(), bytes, size));
        } else if locked.fields().has(Flag::Inline) {
            return Ok(assemble(vec![(0, tree.inline_bytes().await?.into())], bytes, size));
        }
        let mappings = tree.mappings(blocks_of(bytes.start..bytes.end.min(size))).await?;
        let read = self.read_mapped(mappings, bytes, size).await?;
        self.volume.expect_not_void(locked.id)?;
        Ok(read)
    }

    /// The `bytes` of a file of `size` that has these `mappings` for them.
    pub(super) async fn read_mapped(
        &self,
        mappings: Vec<Mapping>,
        bytes: Range<u64>,
        size: u64,
    ) -> Result<Bytes> {
        let disk = self.disk_for(bytes.end - bytes.start);
        let read = async |mapping: Mapping| {
            self.volume.read_from(disk, mapping.extent).await.map(|data| (mapping.index * BLOCK, data))
        };
        let pieces = try_join_all(mappings.into_iter().filter(|mapping| mapping.written).map(read)).await?;
        Ok(assemble(pieces, bytes, size))
    }
}

/// What the `pieces`, which are in order and have their offsets, have of `bytes` below `size`, with zeros for the rest.
fn assemble(pieces: Vec<(u64, Bytes)>, bytes: Range<u64>, size: u64) -> Bytes {
    // If a single read covers the whole range, it is returned without a copy.
    if let [(offset, data)] = &pieces[..]
        && *offset <= bytes.start
        && bytes.end <= size.min(offset + data.len() as u64)
    {
        return data.slice((bytes.start - offset) as usize..(bytes.end - offset) as usize);
    }
    let mut whole = pool::with_capacity((bytes.end - bytes.start) as usize);
    for (offset, data) in pieces {
        let (start, end) = (offset.max(bytes.start), bytes.end.min(size).min(offset + data.len() as u64));
        if start < end {
            whole.resize((start - bytes.start) as usize, 0);
            whole.extend_from_slice(&data[(start - offset) as usize..(end - offset) as usize]);
        }
    }
    whole.resize((bytes.end - bytes.start) as usize, 0);
    whole.freeze()
}
