//! Reading the files of a snapshot.
//!
//! A file's lock is taken once, to find its inode as it was. That also brings home all that the snapshot has of the file, and
//! none of that is written again. So from then on only the catalogue's lock is needed, which keeps the snapshot from being
//! deleted during a read. What a deleted snapshot had is [`Error::Stale`].

use std::cell::RefCell;
use std::ops::ControlFlow;

use allmend_env::{Instant, failpoint, reached};
use allmend_format::inode::{FileKind, Flag};
use allmend_format::item::{CONTENT, DirEntry};
use allmend_format::snapshot::Epoch;
use allmend_format::{Block, BlockAddr, BlockKind, Damage, FileId};
use allmend_locks::{Guard, Mode};
use bytes::Bytes;
use hashlink::LruCache;
use rustc_hash::FxBuildHasher;
use zerocopy::IntoBytes;

use crate::data::Inquiry;
use crate::inode::tree::Tree;
use crate::inode::{Exclusive, Shared, told_attr};
use crate::silent::restart_if_void;
use crate::volume::READS_MAX;
use crate::xattr::ListXattrs;
use crate::{Attr, Error, Fs, Listed, Lock, Result, Seek};

/// How many inodes of snapshots a node remembers, and how many ids.
const INODES_MAX: usize = 4096;
const IDS_MAX: usize = 1 << 16;

/// A file as one snapshot has it. While that exists, the block of its inode is no other file's.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct SnapshotFile {
    /// The snapshot's.
    pub epoch: Epoch,
    /// The file's inode number.
    pub block: BlockAddr,
}

/// What this node has found of snapshots. It stays true for as long as they exist.
pub(super) struct Found {
    ids: RefCell<LruCache<SnapshotFile, FileId, FxBuildHasher>>,
    inodes: RefCell<LruCache<SnapshotFile, Block, FxBuildHasher>>,
}

impl Default for Found {
    fn default() -> Self {
        Self {
            ids: LruCache::with_hasher(IDS_MAX, FxBuildHasher).into(),
            inodes: LruCache::with_hasher(INODES_MAX, FxBuildHasher).into(),
        }
    }
}

/// The head of a file's chain of copies, with its lock.
pub(super) enum Newest {
    Live(Exclusive),
    /// The same for a reader.
    Read(Shared),
    Stub(Block, #[expect(dead_code, reason = "it is only held")] Guard),
    Gone(#[expect(dead_code, reason = "it is only held")] Guard),
}

impl Newest {
    pub fn block(&self) -> Option<Block> {
        match self {
            Self::Live(locked) => Some(locked.block()),
            Self::Read(locked) => Some(locked.block()),
            Self::Stub(stub, _) => Some(stub.clone()),
            Self::Gone(_) => None,
        }
    }
}

impl Fs {
    /// The root of the snapshot that has this `epoch`.
    pub fn snapshot_root(&self, epoch: Epoch) -> SnapshotFile {
        SnapshotFile { epoch, block: self.root().block() }
    }

    /// The attributes that `file` had.
    #[allmend_env::boxed]
    pub async fn snapshot_attr(&self, file: SnapshotFile) -> Result<Attr> {
        self.with_past(file, async |inode| {
            let fields = inode.fields();
            let mut attr = told_attr(inode.id, fields.as_bytes()).expect("the verifier saw a kind");
            // Its links count a prepared name whether or not that was made, and a fallback that was then gone.
            if fields.has(Flag::PreparedLink) && !inode.id.is_directory() {
                let is_gone = fields.has(Flag::Moving) || !self.had_prepared_name(file.epoch, inode).await?;
                attr.links = attr.links.saturating_sub(is_gone.into());
            }
            Ok(Attr { contended: false, valid_until: Instant::ZERO, ..attr })
        })
        .await
    }

    /// What `name` stood for in `dir`.
    #[allmend_env::boxed]
    pub async fn snapshot_lookup(&self, dir: SnapshotFile, name: &[u8]) -> Result<Option<SnapshotFile>> {
        let mut found = None;
        let keys = DirEntry::keys(name, &self.superblock);
        self.scan_past(dir, *keys.start(), *keys.end(), |entry| {
            found = Some((entry.file, entry.next)).filter(|_| entry.name == name);
            found.is_none()
        })
        .await?;
        Ok(found.map(|(id, next)| {
            self.note_past_lookup(dir, id, next);
            let file = SnapshotFile { block: id.block(), ..dir };
            self.snapshots.found.ids.borrow_mut().insert(file, id);
            file
        }))
    }

    /// Shows `take` the names that `dir` had, as [`Fs::list`] does.
    pub async fn snapshot_list(
        &self,
        dir: SnapshotFile,
        from: u64,
        mut take: impl FnMut(Listed<'_>) -> bool,
    ) -> Result<()> {
        let Attr { file, parent, .. } = self.snapshot_attr(dir).await?;
        let mut dots =
            [(&b"."[..], file, 1), (b"..", parent, 2)].into_iter().filter(|(_, _, next)| from < *next);
        match dots.all(|(name, file, next)| take(Listed { name, file, kind: FileKind::Directory, next })) {
            true => self.scan_past(dir, from, *CONTENT.end(), take).await,
            false => Ok(()),
        }
    }

    /// Up to `length` of the bytes that a file had at `offset`, or of a symbolic link's target.
    #[allmend_env::boxed]
    pub async fn snapshot_read(&self, file: SnapshotFile, offset: u64, length: usize) -> Result<Bytes> {
        self.with_past(file, async |inode| {
            if inode.kind() != FileKind::Symlink {
                inode.expect_regular()?;
            }
            let bytes = offset..offset.saturating_add(length as u64).min(inode.size());
            if bytes.is_empty() { Ok(Bytes::new()) } else { self.read_stored(inode, bytes).await }
        })
        .await
    }

    /// [`Fs::seek`] in what `file` had.
    #[allmend_env::boxed]
    pub async fn snapshot_seek(&self, file: SnapshotFile, seek: Seek, offset: u64) -> Result<u64> {
        self.with_past(file, async |inode| self.seek_locked(inode, seek, offset).await).await
    }

    /// The value that the attribute `name` of `file` had.
    #[allmend_env::boxed]
    pub async fn snapshot_xattr(&self, file: SnapshotFile, name: &[u8]) -> Result<Vec<u8>> {
        self.with_past(file, async |inode| Tree::of(self, inode).xattr(name).await?.ok_or(Error::NoAttribute))
            .await
    }

    /// The names of the attributes that `file` had.
    #[allmend_env::boxed]
    pub async fn snapshot_xattr_names(&self, file: SnapshotFile) -> Result<Vec<Vec<u8>>> {
        self.with_past(file, async |inode| ListXattrs.answer(self, inode).await).await
    }

    /// Shows `take` the entries that `dir` had, `from` one key `to` another, until it returns false.
    pub(super) async fn scan_past(
        &self,
        dir: SnapshotFile,
        mut from: u64,
        to: u64,
        mut take: impl FnMut(Listed<'_>) -> bool,
    ) -> Result<()> {
        self.with_past(dir, async |inode| {
            inode.expect_directory()?;
            let superseded = self.superseded_fallback(dir.epoch, inode).await?;
            let (tree, keys) = (Tree::of(self, inode), from..=to);
            let visit = |key: u64, value: &[u8]| {
                let DirEntry { file, kind, name } = DirEntry::decode(value)?;
                if !self.is_plausible(file) {
                    return Err(Damage::Malformed("it names a file that cannot be there"));
                }
                from = key + 1;
                let wants_more = superseded == Some(key) || take(Listed { name, file, kind, next: from });
                Ok(if wants_more { ControlFlow::Continue(()) } else { ControlFlow::Break(()) })
            };
            if to == *CONTENT.end() {
                tree.read_ahead_on_miss(*keys.start()).await?;
            }
            tree.scan(keys, visit).await.map(drop)
        })
        .await
    }

    /// The key of the entry of `dir` that counts as gone, since its file had moved on (see `names::owner::prepared`).
    async fn superseded_fallback(&self, epoch: Epoch, dir: &Shared) -> Result<Option<u64>> {
        if !dir.fields().has(Flag::Moving) {
            return Ok(None);
        }
        reached("a snapshot was taken during a move");
        let file = self.past_inode(epoch, dir.fields().partner).await?;
        Ok(self.had_prepared_name(epoch, &file).await?.then(|| file.fields().fallback_key.get()))
    }

    /// Whether the name existed for which `file` had a prepared link.
    async fn had_prepared_name(&self, epoch: Epoch, file: &Shared) -> Result<bool> {
        let fields = file.fields();
        // The directory may have been removed before the link was resolved.
        let Some(dir) = self.find_past(epoch, fields.parent).await?.filter(|it| it.fields().links != 0)
        else {
            return Ok(false);
        };
        let visit = |_, value: &[u8]| {
            Ok(if DirEntry::decode(value)?.file == file.id {
                ControlFlow::Break(())
            } else {
                ControlFlow::Continue(())
            })
        };
        Ok(Tree::of(self, &dir)
            .scan(DirEntry::keys_around(fields.prepared_key.get()), visit)
            .await?
            .is_some())
    }

    /// Has `read` read `file`, while its snapshot cannot be deleted.
    async fn with_past<T>(
        &self,
        file: SnapshotFile,
        mut read: impl AsyncFnMut(&Shared) -> Result<T>,
    ) -> Result<T> {
        restart_if_void(async || {
            let (locked, catalogue) = self.lock_catalogue().await?.ok_or(Error::Stale)?;
            catalogue.ready().find(|snapshot| snapshot.epoch == file.epoch).ok_or(Error::Stale)?;
            failpoint("fs.snapshot.before_reading").await;
            let outcome =
                async { read(&self.past_inode(file.epoch, self.id_of(file).await?).await?).await }.await;
            self.cluster.lease().await?;
            let outcome = self.expect_not_void(locked.id).and(outcome);
            if matches!(outcome, Err(Error::LeaseVoid)) {
                // The lock of the file may be the void one, and is renewed by finding the file again.
                self.snapshots.found.inodes.borrow_mut().clear();
            }
            outcome
        })
        .await
    }

    /// The file's whole id. If this node has not looked it up, an earlier one of its mount has, which brought the inode home.
    async fn id_of(&self, file: SnapshotFile) -> Result<FileId> {
        let known = self.snapshots.found.ids.borrow_mut().get(&file).copied();
        if let Some(id) = known.or(Some(self.root()).filter(|root| root.block() == file.block)) {
            return Ok(id);
        }
        self.superblock.group_of(file.block.into()).ok_or(Error::Stale)?;
        let mut block = self.journal.dirty(file.block);
        for _ in 0..READS_MAX {
            if let Some(block) = block {
                let id = block.owner().as_file();
                self.snapshots.found.ids.borrow_mut().insert(file, id);
                return if id.block() == file.block { Ok(id) } else { Err(Error::Stale) };
            }
            // Another node may be writing it.
            block = Block::verify(
                &self.read_extent(file.block.into()).await?,
                self.superblock.seal_key,
                file.block,
            )
            .ok();
        }
        Err(Error::Stale)
    }

    /// The inode that `file`, to which the snapshot leads, had in `epoch`.
    pub(super) async fn past_inode(&self, epoch: Epoch, file: FileId) -> Result<Shared> {
        self.find_past(epoch, file).await?.ok_or_else(|| {
            tracing::error!("a snapshot has lost inode {file}, to damage or to a repair");
            Error::Corrupt { block: file.block(), damage: Damage::Misplaced }
        })
    }

    async fn find_past(&self, epoch: Epoch, file: FileId) -> Result<Option<Shared>> {
        let key = SnapshotFile { epoch, block: file.block() };
        let known = self.snapshots.found.inodes.borrow_mut().get(&key).cloned();
        if let Some(inode) = known.filter(|inode| inode.owner() == file.into()) {
            return Ok(Some(Shared::of_snapshot(inode)));
        }
        let newest = self.newest(file, Mode::Shared).await?;
        let mut inode = newest.block();
        while let Some(newer) = inode.take_if(|inode| inode.born() > epoch) {
            inode = self.previous_copy(&newer).await?;
        }
        self.cluster.lease().await?;
        self.expect_not_void(file)?;
        inode
            .iter()
            .for_each(|inode| _ = self.snapshots.found.inodes.borrow_mut().insert(key, inode.clone()));
        Ok(inode.map(Shared::of_snapshot))
    }

    /// Locks `file`, whether it is alive, being deleted or gone. What it has prepared stays so.
    pub(super) async fn newest(&self, file: FileId, mode: Mode) -> Result<Newest> {
        let lock = async || self.take_lock(Lock::File(file).key(), mode).await;
        let loaded = match mode {
            Mode::Exclusive => self.load_orphan(file, lock().await?).await.map(Newest::Live),
            Mode::Shared => self.find_inode(file, lock().await?).await.map(Newest::Read),
        };
        if !matches!(loaded, Err(Error::Stale)) {
            return loaded;
        }
        // No deleted file comes back.
        let guard = lock().await?;
        Ok(match self.probe_block(file.block(), BlockKind::Copy, file.into()).await? {
            Ok(stub) => Newest::Stub(stub, guard),
            Err(_) => Newest::Gone(guard),
        })
    }

    /// The copy that comes before `newer`, whose file the caller has locked.
    pub(super) async fn previous_copy(&self, newer: &Block) -> Result<Option<Block>> {
        let Some(addr) = newer.inode().previous() else { return Ok(None) };
        let malformed = || Error::corrupt(newer.addr(), Damage::Malformed("it points to no earlier copy"));
        self.superblock.group_of(addr.into()).ok_or_else(malformed)?;
        let copy = self.read_block(addr, BlockKind::Copy, newer.owner()).await?;
        if copy.born() < newer.born() { Ok(Some(copy)) } else { Err(malformed()) }
    }
}
