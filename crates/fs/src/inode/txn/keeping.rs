//! Keeping what snapshots have, when a transaction commits.
//!
//! An edit is made as if there were no snapshots. Only its commit gives it an epoch, and then, in the same transaction:
//!
//! - the inode as it was goes to a *copy*;
//! - each changed node that a snapshot has moves to a new block;
//! - those old blocks, the copy, and whatever else the edit would free and a snapshot has, go on this node's *deadlist*.
//!
//! So no edit is ever in the wrong epoch, and every block still has one owner. A deadlist's lock comes after all others.

use allmend_env::{failpoint, reached};
use allmend_format::inode::Flag;
use allmend_format::node::Child;
use allmend_format::snapshot::{Dead, DeadKind, Death, Epoch};
use allmend_format::{Block, BlockAddr, BlockKind, Extent, FileId};
use allmend_journal::{Change, Lsn};
use zerocopy::IntoBytes;

use super::{Edit, Fate};
use crate::inode::{Exclusive, InodeCache, Pledge};
use crate::space::Reservation;
use crate::{Error, Result};

/// What an edit notes for the sake of snapshots.
#[derive(Default)]
pub(super) struct Past {
    /// The nodes that it has changed or freed, and the written data that it has freed, as they were before.
    pub replaced: Vec<Dead>,
    /// Copies that it makes or changes.
    pub copies: Vec<Change>,
    /// A deleted file whose stub it frees.
    pub stub: Option<FileId>,
}

impl InodeCache {
    /// [`InodeCache::commit`] in an epoch after the first.
    #[allmend_env::boxed]
    pub(super) async fn commit_and_keep(&self, edits: Vec<Edit<'_>>, pledge: &Pledge) -> Result<Lsn> {
        let (epoch, mut edits) = (pledge.epoch(), edits);
        if !edits.iter().any(|edit| edit.has_anything_to_keep(epoch)) {
            edits.iter_mut().for_each(|edit| edit.restamp(epoch, &[]));
            return self.append(edits).await;
        }
        let deadlist = self.lock_deadlist(self.history.deadlist.get().ok_or(Error::Stopped)?).await?;
        let is_owed = edits.iter().any(|edit| edit.is_owed);
        let split_blocks = u64::from(deadlist.block().node().level()) + 2;
        let blocks = edits.iter().map(|edit| edit.blocks_to_keep(epoch, split_blocks)).sum();
        let space = self.history.provide(blocks, Some(edits[0].space).filter(|_| !is_owed))?;

        let mut list = Edit::new(self, &deadlist, &space);
        let mut deaths = Vec::new();
        for edit in &mut edits {
            for dead in edit.keep(epoch, &space)?.chunks(Death::DEAD_MAX) {
                deaths.push(list.add_death(epoch, edit.file(), dead.to_vec()).await?);
            }
        }
        list.restamp(epoch, &[]);
        failpoint("fs.snapshot.before_keeping").await;
        // The others outlive it.
        let mut edits: Vec<Edit<'_>> = edits;
        edits.push(list);
        let lsn = self.append(edits).await;
        drop(space);
        self.history.fill_reserve(0);
        // A snapshot may have been deleted meanwhile, and the search for its blocks be over.
        if deaths.iter().any(|it| it.dead.iter().any(|dead| !self.history.may_have_snapshot(it.span(dead)))) {
            self.history.may_prune.notify_one();
        }
        lsn
    }

    async fn lock_deadlist(&self, file: FileId) -> Result<Exclusive> {
        // Even a round that calls in space may wait for it, since no holder of it waits for space, or has pages of it.
        allmend_locks::never_waiting_for(|_| false, self.lock_history_file(file)).await
    }

    /// Brings the lock of this node's deadlist here. Left with another node, which may die, it would hold up the write-back of
    /// writes that have already returned.
    #[allmend_env::boxed]
    pub(crate) async fn fetch_deadlist(&self) -> Result<()> {
        match self.history.deadlist.get() {
            Some(file) => self.lock_deadlist(file).await.map(drop),
            None => Ok(()),
        }
    }

    /// Locks the catalogue or a deadlist for changing.
    pub(crate) async fn lock_history_file(&self, file: FileId) -> Result<Exclusive> {
        match self.exclusive(file).await {
            Ok(locked) if locked.fields().has(Flag::History) => Ok(locked),
            Ok(_) | Err(Error::Stale) => Err(self.diagnose(file).await),
            Err(error) => Err(error),
        }
    }
}

impl Edit<'_> {
    /// Notes `node` as it is, before the edit first changes or frees it.
    pub fn note_old_node(&mut self, node: &Block) {
        let extent = node.addr().into();
        if !self.created_nodes.contains(&node.addr())
            && self.past.replaced.iter().all(|it| it.extent != extent)
        {
            self.past.replaced.push(Dead { extent, born: node.born(), kind: DeadKind::Node });
        }
    }

    /// Takes `dead` off this deadlist's count, and frees it.
    pub fn free_dead(&mut self, dead: Dead) {
        self.fields().size = self.fields().size.get().saturating_sub(dead.extent.blocks).into();
        self.freed.push(dead.extent);
        self.freed_nodes.extend(Some(dead.extent.start).filter(|_| dead.kind != DeadKind::Data));
    }

    /// Writes a `copy` or a stub, whose file the caller has locked.
    pub fn rewrite_copy(&mut self, mut copy: Block) {
        copy.set_version(copy.version() + 1);
        self.past.copies.push(Change::Write(copy));
    }

    /// Frees the stub of `file`, which the caller has locked.
    pub fn free_stub(&mut self, file: FileId) {
        self.past.stub = Some(file);
    }

    /// Whether all that remains of its file is a stub.
    pub(super) fn leaves_stub(&self) -> bool {
        self.fate == Fate::Deleted && self.tree.root.inode().previous().is_some()
    }

    /// Whether no snapshot could show that it was made. It then stays in its inode's epoch, and takes no space.
    fn is_invisible(&self) -> bool {
        self.fate != Fate::Deleted
            && self.past.replaced.is_empty()
            && self.locked.is_some_and(|locked| locked.block().looks_like(&self.tree.root))
    }

    /// Whether a snapshot from before `epoch` may have what was `born` then, and is the file's until now.
    fn must_keep(&self, born: Epoch, epoch: Epoch) -> bool {
        let has_past =
            |fields: allmend_format::inode::Inode| fields.links != 0 || fields.previous().is_some();
        self.locked.is_some_and(|locked| has_past(locked.fields()))
            && self.tree.cache.history.may_have_snapshot(born..=Epoch(epoch.0 - 1))
    }

    /// The inode as it was, if it must be copied. No snapshot has a name for one without links.
    fn inode_to_keep(&self, epoch: Epoch) -> Option<Block> {
        let old = self.locked?.block();
        (old.inode().links != 0 && self.must_keep(old.born(), epoch) && !self.is_invisible()).then_some(old)
    }

    fn blocks_kept(&self, epoch: Epoch) -> impl Iterator<Item = Dead> {
        self.past.replaced.iter().copied().filter(move |dead| self.must_keep(dead.born, epoch))
    }

    fn has_anything_to_keep(&self, epoch: Epoch) -> bool {
        self.blocks_kept(epoch).next().is_some() || self.inode_to_keep(epoch).is_some()
    }

    /// The most that [`Edit::keep`] and its items of the deadlist can take.
    fn blocks_to_keep(&self, epoch: Epoch, split_blocks: u64) -> u64 {
        let copies = usize::from(self.inode_to_keep(epoch).is_some());
        let items = (copies + self.blocks_kept(epoch).count()).div_ceil(Death::DEAD_MAX);
        let moved = self.blocks_kept(epoch).filter(|dead| !self.freed.contains(&dead.extent)).count();
        (copies + moved) as u64 + items as u64 * split_blocks
    }

    /// Changes the edit so that it leaves alone what snapshots have, and returns that.
    fn keep(&mut self, epoch: Epoch, space: &Reservation) -> Result<Vec<Dead>> {
        let (old, mut dead, mut moves) =
            (self.inode_to_keep(epoch), Vec::from_iter(self.blocks_kept(epoch)), Vec::new());
        for Dead { extent, .. } in &dead {
            if let Some(index) = self.freed.iter().position(|freed| freed == extent) {
                self.freed.swap_remove(index);
                self.freed_nodes.retain(|addr| *addr != extent.start);
            } else {
                reached("a snapshot's tree node was copied");
                let addr = self.claim_unowned(space)?;
                self.created_nodes.push(addr);
                moves.push((extent.start, addr));
            }
        }
        if let Some(old) = old {
            reached("an inode was copied for a snapshot");
            let addr = self.claim_unowned(space)?;
            self.past.copies.push(Change::Create(old.copied_to(addr)));
            self.fields().set_previous(Some(addr));
            dead.push(Dead { extent: Extent::from(addr), born: old.born(), kind: DeadKind::Copy });
        }
        self.restamp(epoch, &moves);
        Ok(dead)
    }

    /// A block that does not count as the file's, or takes the place of one that did.
    fn claim_unowned(&mut self, space: &Reservation) -> Result<BlockAddr> {
        let claim = space.claim_block()?;
        let addr = claim.extent().start;
        self.claims.push(claim);
        Ok(addr)
    }

    /// Gives all changed blocks a version of `epoch`, and some nodes new addresses. The parent of each has changed too.
    fn restamp(&mut self, epoch: Epoch, moves: &[(BlockAddr, BlockAddr)]) {
        if self.tree.root.born() >= epoch && moves.is_empty() || self.is_invisible() {
            return;
        }
        let version = epoch.max(self.tree.root.born()).stamp(self.tree.root.version());
        let mut pointers = Vec::new();
        for node in &mut self.tree.changed {
            let old = node.addr();
            if let Some((_, new)) = moves.iter().find(|(from, _)| *from == old) {
                *node = node.moved(BlockKind::Node, *new);
            }
            node.set_version(version);
            pointers.push((old, Child::of(node)));
        }
        self.tree.root.set_version(version);
        for branch in
            self.tree.changed.iter_mut().chain([&mut self.tree.root]).filter(|it| it.node().level() > 0)
        {
            for index in 0..branch.node().len() {
                let child = branch.node().child(index).addr();
                if let Some((_, pointer)) = pointers.iter().find(|(old, _)| *old == child) {
                    branch.node_mut().value_mut(index).copy_from_slice(pointer.as_bytes());
                }
            }
        }
    }

    /// Adds an item to this deadlist.
    async fn add_death(&mut self, epoch: Epoch, file: FileId, dead: Vec<Dead>) -> Result<Death> {
        let death = Death { epoch, serial: self.fields().prepared_key.get(), file, dead };
        self.insert(death.key(), &death.encode()).await?;
        let fields = self.fields();
        (fields.prepared_key, fields.size) = (fields.prepared_key + 1, fields.size + death.blocks());
        Ok(death)
    }
}
