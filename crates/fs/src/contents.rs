//! The calls on open files and their contents, as the crate's users see them. The work is that of `data`. A
//! call that may be made on a directory also involves the directory service, since another node may own that.

use bytes::Bytes;

use crate::{Allocate, Attr, Caller, Error, FileId, Fs, Handle, Result, Root, Seek, WriteAt};

impl Fs {
    /// Opens `file`, which from now on survives its last unlink on any node.
    pub async fn open(&self, file: FileId) -> Result<(Handle, Attr)> {
        let (attr, locked) = self.directories.stat(file).await?;
        Ok((locked.map_or_else(|| Handle::unpinned(file), |locked| self.data.handle(&locked)), attr))
    }

    /// [`Fs::open`] of anything but a directory, for a `caller` that needs these `rights`.
    pub async fn open_for(&self, file: FileId, rights: u32, caller: &dyn Caller) -> Result<(Handle, Attr)> {
        self.data.open_for(file, rights, caller).await
    }

    /// What `close` does: returns once all that this node has written to the file or seen of it, and the
    /// names that lead to it, are durable. Fails if a write was lost since the last sync, however often it
    /// has said so: any close may be that of a copy of the descriptor, whose outcome nobody looks at.
    pub async fn flush(&self, handle: &Handle) -> Result<()> {
        self.data.flush(handle).await
    }

    /// What `O_SYNC` does after a write: a [`Fs::flush`] that reports each loss only once.
    pub async fn sync_local(&self, handle: &Handle) -> Result<()> {
        self.data.sync_local(handle).await
    }

    /// Makes every write and every change that has returned on this node durable.
    pub async fn sync(&self) -> Result<()> {
        self.data.sync().await
    }

    /// Reads up to `length` bytes at `offset`. Fewer come only at the end of the file.
    pub async fn read(&self, handle: &Handle, offset: u64, length: usize) -> Result<Bytes> {
        if offset == 0 {
            self.directories.note_read(handle.file());
        }
        self.data.read(handle, offset, length).await
    }

    /// [`Fs::read`], for a cache that may change the bytes in place. It takes the lock exclusively.
    pub async fn read_to_modify(&self, handle: &Handle, offset: u64, length: usize) -> Result<Bytes> {
        self.data.read_to_modify(handle, offset, length).await
    }

    /// Where the symbolic link `file` points.
    pub async fn readlink(&self, file: FileId) -> Result<Bytes> {
        self.data.readlink(file).await
    }

    /// The first offset from `offset` on that is data, or that is in a hole.
    pub async fn seek(&self, handle: &Handle, seek: Seek, offset: u64) -> Result<u64> {
        self.data.seek(handle, seek, offset).await
    }

    /// Writes `data`, as one, and returns the offset that it went to. Every node sees it from
    /// now on; it is durable after [`Fs::flush`].
    pub async fn write(&self, handle: &Handle, at: WriteAt, data: &[u8]) -> Result<u64> {
        self.write_for(handle, at, &Bytes::copy_from_slice(data), &Root).await
    }

    /// [`Fs::write`], for a `caller` that may cost the file its set-ID bits. Large `data` is not copied.
    pub async fn write_for(
        &self,
        handle: &Handle,
        at: WriteAt,
        data: &Bytes,
        caller: &dyn Caller,
    ) -> Result<u64> {
        self.data.write_for(handle, at, data, caller).await
    }

    /// Preallocates `length` bytes at `offset`, or makes a hole of them. A crash, an interrupt or
    /// a full volume may leave a part of the range done; the size changes only at the end.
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
    pub async fn allocate_for(
        &self,
        handle: &Handle,
        allocate: Allocate,
        offset: u64,
        length: u64,
        caller: &dyn Caller,
    ) -> Result<()> {
        self.data.allocate_for(handle, allocate, offset, length, caller).await
    }

    /// What `fsync` does: a [`Fs::sync_local`] that also covers what other nodes have written to the file.
    pub async fn fsync(&self, handle: &Handle) -> Result<()> {
        let losses = self.call_for_changes(handle.file()).await?;
        self.data.sync_and_report(handle, losses).await
    }

    /// What `fsync` does on a directory: makes its names durable, whichever node changed them.
    pub async fn fsync_directory(&self, dir: FileId) -> Result<()> {
        self.call_for_changes(dir).await?;
        self.sync().await
    }

    /// Makes any other node that has changed `file` commit the change. Looking at the file is enough, since
    /// no node may show a change before it is durable. Returns the inode's count of losses, if that is here.
    async fn call_for_changes(&self, file: FileId) -> Result<Option<u32>> {
        match self.directories.stat(file).await {
            // A directory can be deleted while it is open.
            Err(Error::Stale) => Ok(None),
            seen => Ok(seen?.1.map(|locked| locked.fields().losses.get())),
        }
    }
}
