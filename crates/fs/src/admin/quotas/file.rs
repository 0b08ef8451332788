//! The quota file: making it, changing it, and keeping every node's copy of it current.
//!
//! A node counts only labels whose pages it has read. So **no inode gets a new quota's label until every member has read
//! the file**, or has been fenced. A node that joins reads it after it has entered the view, so it either is among those
//! told or finds the change by itself. If the teller dies, the view changes, and every node looks again.

use std::ops::ControlFlow;
use std::rc::Rc;

use allmend_env::failpoint;
use allmend_format::inode::FileKind;
use allmend_format::item::{Mapping, XATTR_PLACE_KEYS, XATTRS};
use allmend_format::quota::{PAGES_MAX, Quota};
use allmend_format::{
    BLOCK_BYTES, Block, BlockAddr, BlockKind, Damage, Feature, Features, FileId, NodeId, Slot,
};
use allmend_locks::Mode;
use futures::future::join_all;

use crate::inode::tree::Tree;
use crate::inode::txn::Edit;
use crate::inode::{Shared, now};
use crate::peers::QUOTAS_CHANGED;
use crate::quota::QuotaTable;
use crate::silent::restart_if_void;
use crate::space::Reservation;
use crate::volume::unless_gone;
use crate::{Error, Fs, Lock, Result};

/// How many pages one transaction lays out, at the most.
const LAYOUT_BLOCKS: u64 = 64;

impl Fs {
    /// Answers other nodes, and reads the quotas. It must have ended before this node's first transaction.
    pub(crate) async fn open_quotas(&self) -> Result<()> {
        self.quotas.serve_polls();
        self.serve(QUOTAS_CHANGED, async |fs, _, (): ()| {
            // A node that is leaving may still change files. The teller must wait until it has gone.
            let Some(_turn) = fs.background_turn() else { return std::future::pending().await };
            failpoint("fs.quota.before_learning").await;
            let has_read = fs.read_quotas().await.is_ok();
            allmend_env::spawn(fs.clone().relabel_all_unnamed());
            has_read
        });
        match self.read_quotas().await {
            Err(error) if error.is_damage() => {
                tracing::error!(
                    "until this node can read the quotas, it adds nothing to their trees, and removes nothing that a trash might keep: {error}"
                );
                Ok(())
            }
            read => read.map(drop),
        }
    }

    /// Brings this node's copy of the quota file up to date, and returns it.
    pub(crate) async fn read_quotas(&self) -> Result<Rc<QuotaTable>> {
        let read = restart_if_void(async || {
            let Some(file) = self.find_quota_file().await? else { return Ok(()) };
            match self.shared(file).await {
                Err(Error::Stale) => Err(self.diagnose(file).await),
                locked => self.adopt_table(&locked?).await,
            }
        });
        read.await.inspect_err(|error| self.quotas.note_failed_read(error))?;
        self.quotas.commit_late_changes().await?;
        Ok(self.quotas.table())
    }

    /// Makes the quota file, unless there is one.
    pub(super) async fn make_quota_file(&self) -> Result<()> {
        if restart_if_void(async || self.find_quota_file().await).await?.is_some() {
            return Ok(());
        }
        self.begin_to_use(Feature::Quotas, Features::allow_quota_file).await?;
        failpoint("fs.quota.before_making_file").await;
        let make = async |space: &_| {
            let root = self.exclusive(self.root()).await?;
            if root.fields().quota_file().is_some() {
                return Ok(());
            }
            let mut edits = [self.blank_inode(FileKind::Regular, 0, space)?, Edit::new(self, &root, space)];
            let file = edits[0].file();
            (edits[0].fields().links, edits[0].fields().born) = (1.into(), now());
            edits[1].fields().set_quota_file(Some(file));
            self.commit(edits).await?;
            drop(self.newborn(file));
            Ok(())
        };
        self.with_space(make).await
    }

    /// Gives some more slots a blank `page` of counters, unless all have one. Whatever the file maps has been written.
    pub(super) async fn lay_out_counters(&self, page: usize) -> Result<()> {
        let superblock = &self.superblock;
        let lay_out = async |space: &Reservation| {
            let locked = self.exclusive(self.known_quota_file()).await?;
            let index = locked.size() / BLOCK_BYTES as u64;
            let blocks @ 1.. = superblock.counter_page(page + 1, Slot(0)).saturating_sub(index) else {
                return Ok(());
            };
            let claim = space.claim_run(blocks.min(LAYOUT_BLOCKS), None)?;
            let (extent, mut bytes) = (claim.extent(), Vec::new());
            for offset in 0..extent.blocks {
                let owner = superblock.counter_page_owner(index + offset).into();
                Block::new(BlockKind::Counters, superblock.volume, extent.start + offset, owner)
                    .seal_into(superblock.seal_key, &mut bytes);
            }
            self.write_new(&locked, &claim, bytes.into()).await?;
            failpoint("fs.quota.before_mapping_counters").await;
            let mut edit = Edit::new(self, &locked, space);
            edit.take(claim);
            edit.map(Mapping::new(index, extent, true)).await?;
            edit.fields().size = ((index + extent.blocks) * BLOCK_BYTES as u64).into();
            self.commit([edit]).await.map(drop)
        };
        self.with_space(lay_out).await
    }

    /// Durably replaces the record of `quota`, or deletes it unless it `stays`. False, with nothing done, if the file
    /// has changed since `basis` was read.
    pub(super) async fn write_quota(&self, basis: &QuotaTable, quota: &Quota, stays: bool) -> Result<bool> {
        let write = async |space: &_| {
            let locked = self.exclusive(self.known_quota_file()).await?;
            if locked.block().version() != basis.version {
                return Ok(false);
            }
            let (mut edit, name) = (Edit::new(self, &locked, space), quota.name());
            edit.remove_xattr(name.as_bytes()).await?;
            if stays {
                edit.insert_xattr(name.as_bytes(), &quota.encode()).await?;
            }
            let lsn = self.commit([edit]).await?;
            self.journal.durable(lsn).await?;
            self.adopt_table(&locked).await.map(|()| true)
        };
        self.with_space(write).await
    }

    /// Has every other member read the quota file, and waits until each has or is gone. A silent one could otherwise come back,
    /// and act on the old settings before it hears of the new.
    pub(crate) async fn publish_quotas(&self) -> Result<()> {
        let cluster = &self.cluster;
        failpoint("fs.quota.before_telling").await;
        let tell = async |node: NodeId| {
            let has_read = self.unless_unrecoverable(node, self.ask(node, QUOTAS_CHANGED, &())).await;
            has_read.and_then(unless_gone).is_ok_and(|it| it != Some(false))
        };
        let tell_all = async {
            let view = cluster.read_view_number().await.map_err(|_| Error::NotPublished)?;
            cluster.refresh_view(view).await;
            let others = self.members().into_iter().filter(|node| *node != cluster.me());
            if join_all(others.map(tell)).await.contains(&false) { Err(Error::NotPublished) } else { Ok(()) }
        };
        tokio::select! {
            biased;
            told = tell_all => told,
            _ = cluster.stopped() => Err(Error::Stopped),
        }
    }

    async fn find_quota_file(&self) -> Result<Option<FileId>> {
        if self.quotas.file.get().is_none() && self.superblock.features.may_have_quota_file() {
            // To resolve what may be prepared in the root would take a transaction, which could not be counted yet.
            let guard = self.take_lock(Lock::File(self.root()).key(), Mode::Shared).await?;
            let file = self.load_shared(self.root(), guard).await?.fields().quota_file();
            if file.is_some_and(|file| file.is_directory() || !self.is_plausible(file)) {
                return Err(Error::corrupt(
                    self.root().block(),
                    Damage::Malformed("its quota file cannot be there"),
                ));
            }
            self.quotas.file.set(file.or(self.quotas.file.get()));
        }
        Ok(self.quotas.file.get())
    }

    fn known_quota_file(&self) -> FileId {
        self.quotas.file.get().expect("it is read before it is changed")
    }

    /// Makes what the quota file `locked` holds this node's copy.
    async fn adopt_table(&self, locked: &Shared) -> Result<()> {
        let (known, version) = (self.quotas.table(), locked.block().version());
        if version <= known.version {
            return Ok(());
        }
        let (superblock, tree) = (&self.superblock, Tree::of(self, locked));
        let mut quotas = Vec::new();
        let collect = |key: u64, value: &[u8]| {
            if !key.is_multiple_of(XATTR_PLACE_KEYS) {
                quotas.push(Quota::decode(value)?);
            }
            Ok(ControlFlow::<()>::Continue(()))
        };
        tree.scan(XATTRS, collect).await?;
        let mut addrs: Vec<BlockAddr> = Vec::new();
        for Mapping { index, extent, .. } in
            tree.mappings(0..superblock.counter_page(PAGES_MAX, Slot(0))).await?
        {
            if index == addrs.len() as u64 {
                addrs.extend((0..extent.blocks).map(|offset| extent.start + offset));
            }
        }
        let pages: Vec<_> = addrs.chunks_exact(superblock.slots_max.into()).map(<[_]>::to_vec).collect();
        let (slot, mut own_pages) = (self.cluster.me().slot, Vec::new());
        for addr in pages.iter().skip(known.pages.len()).map(|addrs| addrs[usize::from(slot.0)]) {
            own_pages.push(match self.read_block(addr, BlockKind::Counters, slot.into()).await {
                // It has been logged. The slot's share is lost until a repair, which is better than a node that cannot work.
                Err(error) if error.is_corrupt() => {
                    Block::new(BlockKind::Counters, superblock.volume, addr, slot.into())
                }
                page => page?,
            });
        }
        self.quotas.adopt(QuotaTable::new(version, quotas, pages), own_pages);
        Ok(())
    }
}
