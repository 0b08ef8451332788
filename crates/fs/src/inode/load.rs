//! Locking a file and finding its inode: in the table, in what came with the lock, or on the disk.
//!
//! Whatever has been deleted, wholly or in part, is `Stale`. A prepared link that was left behind is resolved on
//! the way, except by the calls that say otherwise.

use std::time::Duration;

use allmend_env::{self as env, Instant};
use allmend_format::{Block, BlockKind, Damage, FileId};
use allmend_locks::{Guard, Mode};
use bytes::Bytes;

use super::{Exclusive, Inode, InodeCache, Shared, age};
use crate::names::Name;
use crate::volume::READS_MAX;
use crate::volume::order::assert_may_wait_for_lock;
use crate::{Error, Lock, Result};

/// A file that another node changed less than this long ago is called contended.
const CONTENDED: Duration = Duration::from_secs(3);

impl InodeCache {
    /// Locks `file` for reading. A prepared link is resolved first.
    pub async fn shared(&self, file: FileId) -> Result<Shared> {
        assert_may_wait_for_lock();
        loop {
            let guard = self.volume.locks.lock(Lock::File(file).key(), Mode::Shared).await?;
            let locked = match self.load_shared(file, guard).await {
                Err(Error::LeaseVoid) => continue,
                locked => locked?,
            };
            if !locked.is_prepared() {
                return Ok(locked);
            }
            drop(locked);
            Box::pin(self.exclusive(file)).await?;
        }
    }

    /// Loads `file` for a reader that has its lock already. It may have a prepared link.
    pub async fn load_shared(&self, file: FileId, guard: Guard) -> Result<Shared> {
        let locked = self.load_at_once(file, guard).await?;
        self.volume.await_durable(locked.rests_on.get()).await?;
        Ok(locked)
    }

    /// [`InodeCache::shared`], if that needs no waiting and what it shows may be told at once.
    pub fn shared_at_once(&self, file: FileId) -> Option<Shared> {
        self.volume.expect_unfenced().ok()?;
        let inode = self
            .table
            .borrow()
            .get(&file)
            .filter(|inode| !inode.has_buffered() && !inode.is_prepared() && !inode.is_half_deleted())
            .filter(|inode| self.volume.journal.is_durable(inode.rests_on.get()))?
            .clone();
        Some(Shared::new(inode, self.volume.locks.lock_cached(Lock::File(file).key(), Mode::Shared)?))
    }

    /// Locks `file` for changing. A prepared link is resolved first.
    pub async fn exclusive(&self, file: FileId) -> Result<Exclusive> {
        assert_may_wait_for_lock();
        loop {
            let guard = self.volume.locks.lock(Lock::File(file).key(), Mode::Exclusive).await?;
            let locked = self.load_exclusive(file, guard).await?;
            if !locked.is_prepared() {
                return Ok(locked);
            }
            if let Some(locked) = self.namespace()?.resolve_left_behind(locked).await? {
                return Ok(locked);
            }
        }
    }

    /// Locks `file` for a change of its bytes or its size. While it waits for a void reader, it holds
    /// nothing.
    pub async fn exclusive_contents(&self, file: FileId) -> Result<Exclusive> {
        loop {
            let locked = self.exclusive(file).await?;
            if !locked.guard().has_void_readers() {
                self.downgrade_soon_if_seldom_written(&locked.inode);
                return Ok(locked);
            }
            drop(locked);
            env::reached("a writer waited for a void reader's pages");
            Box::pin(self.volume.locks.outlast_void_readers(Lock::File(file).key())).await?;
        }
    }

    /// Resolves whatever is prepared in `file`, unless somebody else has and the file is gone. The caller holds
    /// no inode.
    pub async fn resolve_prepared(&self, file: FileId) -> Result<()> {
        env::failpoint("fs.names.before_settling").await;
        match Box::pin(self.exclusive(file)).await {
            Ok(_) | Err(Error::Stale) => Ok(()),
            Err(error) => Err(error),
        }
    }

    /// Loads `file` for a writer that has its lock already. It may have a prepared link, which the caller must
    /// see resolved before it relies on the file's links.
    pub async fn load_exclusive(&self, file: FileId, guard: Guard) -> Result<Exclusive> {
        assert!(guard.key() == Lock::File(file).key() && guard.mode() == Mode::Exclusive);
        self.load_shared(file, guard).await.map(Exclusive::new)
    }

    /// Like [`InodeCache::load_exclusive`], but also loads a file that is half deleted. Only the sweep may
    /// see one.
    pub async fn load_orphan(&self, file: FileId, guard: Guard) -> Result<Exclusive> {
        assert!(guard.key() == Lock::File(file).key() && guard.mode() == Mode::Exclusive);
        let locked = self.find_inode(file, guard).await?;
        self.volume.await_durable(locked.rests_on.get()).await?;
        Ok(Exclusive::new(locked))
    }

    /// Takes up the lock of a file that this node has just created, which it holds by birth.
    pub fn newborn(&self, file: FileId) -> Exclusive {
        let inode = self.table.borrow()[&file].clone();

        Exclusive::new(Shared::new(inode, self.volume.locks.create(Lock::File(file).key())))
    }

    /// Loads `file` without waiting for what it rests on, which the caller must see to.
    pub(super) async fn load_at_once(&self, file: FileId, guard: Guard) -> Result<Shared> {
        let is_reader = guard.mode() == Mode::Shared;
        let mut locked = self.find_inode(file, guard).await?;
        if locked.is_half_deleted() {
            return Err(Error::Stale);
        }
        if is_reader && locked.has_buffered() {
            locked._reading_buffer = Some(locked.buffer_latch().read_owned().await);
            self.volume.expect_unfenced()?;
        }
        Ok(locked)
    }

    /// Finds the inode in the table, in what came with the lock, or on the disk.
    async fn find_inode(&self, file: FileId, guard: Guard) -> Result<Shared> {
        self.volume.expect_unfenced()?;
        let value = guard.take_lvb();
        if let Some(inode) = self.table.borrow().get(&file) {
            return Ok(Shared::new(inode.clone(), guard));
        }
        let (mut block, (chain, names)) = match value.and_then(|value| self.unpack(file, &value)) {
            Some(unpacked) => unpacked,
            None => {
                let block = Box::pin(self.read_inode(file)).await?;
                (block.clone(), (self.chain_below(block), Vec::new()))
            }
        };
        if block.inode().unconfirmed.is_pending() {
            Box::pin(self.judge_contents(file, &mut block)).await?;
        }
        let locked = self.enter(block, names, guard);
        self.give_back_soon_if_followed(&locked);
        // A chain is a run of directories with one entry each. A directory that has just changed may be about
        // to get a second entry, so its chain is not prefetched.
        if locked.contended_until == Instant::ZERO && locked.guard().mode() == Mode::Shared {
            self.prefetch_chain(chain);
        }
        Ok(locked)
    }

    /// Confirms the contents that a dead node has left in the inode `block`, if they landed. The checksum stays, and
    /// goes along with the lock, to show that the disk does not have this verdict (see `data::first_contents`).
    async fn judge_contents(&self, file: FileId, block: &mut Block) -> Result<()> {
        let (superblock, contents) = (&self.volume.superblock, block.inode().unconfirmed);
        let mapping =
            block.unconfirmed_mapping(superblock).map_err(|damage| Error::corrupt(file.block(), damage))?;
        let Some(mapping) = mapping else { return Ok(()) };
        // One read that was garbled on its way must not empty a closed file.
        let (mut last_read, mut has_landed) = (Bytes::new(), None);
        for _ in 0..READS_MAX {
            let data = self.volume.read_extent(mapping.extent).await?;
            self.volume.expect_not_void(file)?;
            let matches = contents.matches(&data, superblock.seal_key);
            if matches || std::mem::replace(&mut last_read, data.clone()) == data {
                has_landed = Some(matches);
                break;
            }
        }
        if has_landed.ok_or_else(|| Error::corrupt(mapping.extent.start, Damage::Checksum))? {
            env::reached("unconfirmed contents had landed");
            block.confirm(contents, mapping);
        } else {
            env::reached("unconfirmed contents were torn");
            tracing::info!("inode {file} is empty: its node died before all of its data was written");
        }
        Ok(())
    }

    /// Enters the inode in `block` into the table, unless another call has been quicker.
    fn enter(&self, block: Block, names: Vec<Name>, guard: Guard) -> Shared {
        let contended_until = match CONTENDED.checked_sub(age(block.inode().changed)) {
            Some(left) => env::now() + left,
            None => Instant::ZERO,
        };
        let mut inodes = self.table.borrow_mut();
        let entry = inodes.entry(block.owner().as_file());
        let new = || Inode::new(block, contended_until, names);
        Shared::new(entry.or_insert_with(new).clone(), guard)
    }

    /// Whether the table has `file`, so that this node has its lock.
    pub fn is_loaded(&self, file: FileId) -> bool {
        self.table.borrow().contains_key(&file)
    }

    /// Loads files whose locks have just been granted, reading inodes that lie together in one command. Returns
    /// those that are new to the table and ready for use. Any trouble is left for whoever wants the file.
    pub async fn load_all(&self, granted: Vec<(FileId, Guard)>) -> Vec<Shared> {
        let needs_verdict = |block: &Block| block.inode().unconfirmed.is_pending();
        let (mut loaded, mut unread) = (Vec::new(), Vec::new());
        for (file, guard) in granted.into_iter().filter(|(file, _)| !self.is_loaded(*file)) {
            match guard.take_lvb().and_then(|value| self.unpack(file, &value)) {
                Some((block, _)) if needs_verdict(&block) => {}
                Some((block, (_chain, names))) => loaded.push(self.enter(block, names, guard)),
                None if self.volume.journal.dirty(file.block()).is_none() => unread.push((file, guard)),
                None => {}
            }
        }
        let blocks = self.volume.read_scattered(unread.iter().map(|(file, _)| file.block()).collect()).await;
        for (file, guard) in unread {
            let block = blocks
                .get(&file.block())
                .filter(|block| block.is(BlockKind::Inode, file) && !needs_verdict(block));
            loaded.extend(block.map(|block| self.enter(block.clone(), Vec::new(), guard)));
        }
        loaded.retain(|locked| !locked.is_prepared() && !locked.is_half_deleted());
        loaded
    }

    /// Reads the inode of `file` from the disk.
    ///
    /// An id outlives its file, whose block may hold anything by now. So a block that is not this file's
    /// inode is called corrupt only when the file is known to exist. Otherwise the id is stale.
    async fn read_inode(&self, file: FileId) -> Result<Block> {
        match self.volume.probe_block(file.block(), BlockKind::Inode, file.into()).await? {
            Ok(block) => Ok(block),
            Err(damage) if file == self.volume.root() || self.namespace()?.is_known_to_exist(file) => {
                Err(Error::corrupt(file.block(), damage))
            }
            Err(_) => Err(Error::Stale),
        }
    }

    /// Says what is wrong with the inode of a file that still has a name but could not be read.
    pub async fn diagnose(&self, file: FileId) -> Error {
        match self.volume.probe_block(file.block(), BlockKind::Inode, file.into()).await {
            Ok(found) => Error::corrupt(file.block(), found.err().unwrap_or(Damage::Checksum)),
            Err(error) => error,
        }
    }
}
