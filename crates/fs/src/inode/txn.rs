//! Transactions: changes to some files, and to this node's slot list, that happen whole or not at all.
//!
//! An [`Edit`] changes private copies of one file's blocks, and can only be had for an
//! [`Exclusive`] inode. Dropping it undoes nothing, because nothing has happened yet. In
//! [`InodeCache::commit`] everything happens without a yield: journal, slot list and cache change as one.

use std::rc::Rc;

use allmend_env::{Instant, failpoint};
use allmend_format::inode::{self, Flag, Time};
use allmend_format::quota::Amount;
use allmend_format::unconfirmed::Unconfirmed;
use allmend_format::{Block, BlockAddr, BlockKind, Damage, Extent, FileId};
use allmend_journal::{Change, Lsn, MAX_TRANSACTION_BLOCKS};
use allmend_locks::{Birth, Mode};

use super::{Exclusive, Inode, InodeCache, Tree};
use crate::quota::Charge;
use crate::space::{Allocator, ClaimedExtent, Reservation, SpaceUpdate};
use crate::{Error, Lock, NoRoomFor, Result, interrupt};

/// How many changed tree nodes go along with a lock.
const RECENT_NODES: usize = 4;

/// What one more change to a tree may add to a transaction: two splits a level, and slot-list pages.
const STEP_BLOCKS_MAX: usize = 48;
/// How many extents an edit may take and free before it counts as full.
const EXTENTS_MAX: usize = 128;

/// What becomes of a file's place among the slot list's orphans when an edit commits.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Fate {
    /// It stays as listed or unlisted as it was.
    Unchanged,
    /// The slot list has it as an orphan.
    Listed,
    /// It is taken off the slot list.
    Unlisted,
    /// It is unlisted, and its inode is freed. It must own nothing else.
    Deleted,
}

/// Uncommitted changes to one file.
pub(crate) struct Edit<'a> {
    allocator: &'a Allocator,
    pub tree: Tree<'a>,
    pub space: &'a Reservation,
    pub fate: Fate,
    /// The keys of the directory entries that it changes.
    pub entry_keys: Vec<u64>,
    is_restartable: bool,
    /// How many pages the slot list had when this began.
    slot_list_pages: usize,
    /// `None` for a file that this edit creates.
    locked: Option<&'a Exclusive>,
    /// For such a file, what allows its lock to be created once this has committed.
    _birth: Option<Birth>,
    /// The blocks that the file gains.
    claims: Vec<ClaimedExtent>,
    /// What its quotas have allowed it to gain.
    charge: Charge,
    created_nodes: Vec<BlockAddr>,
    freed_nodes: Vec<BlockAddr>,
    /// The blocks that the file loses, those of `freed_nodes` included.
    freed: Vec<Extent>,
}

impl<'a> Edit<'a> {
    fn of_block(
        inodes: &'a InodeCache,
        mut root: Block,
        locked: Option<&'a Exclusive>,
        space: &'a Reservation,
    ) -> Self {
        root.set_version(root.version().wrapping_add(1));
        // The cached inode shows the verdict on them, which this will record.
        root.inode_mut().unconfirmed = Unconfirmed::default();
        Self {
            allocator: &inodes.allocator,
            tree: Tree::new(&inodes.volume, root),
            space,
            fate: Fate::Unchanged,
            entry_keys: Vec::new(),
            is_restartable: true,
            slot_list_pages: inodes.allocator.slot_list_pages(),
            locked,
            _birth: None,
            claims: Vec::new(),
            charge: Charge::default(),
            created_nodes: Vec::new(),
            freed_nodes: Vec::new(),
            freed: Vec::new(),
        }
    }

    /// Marks it as finishing what a call has promised or begun, such as a write-back. It may use the slot
    /// list's reserved cells, and it is never restarted or interrupted.
    pub fn non_restartable(self) -> Self {
        Self { is_restartable: false, ..self }
    }

    pub fn file(&self) -> FileId {
        self.tree.root.owner().as_file()
    }

    pub fn fields(&mut self) -> &mut inode::Inode {
        self.tree.root.inode_mut()
    }

    /// Stamps a change of the contents.
    pub fn touch(&mut self, time: Time) {
        let version = self.tree.root.version();
        let fields = self.fields();
        (fields.modified, fields.changed, fields.content_version) = (time, time, version.into());
    }

    /// Changes the number of links, and lists the file as an orphan if none is left.
    pub fn add_links(&mut self, links: i32, time: Time) -> Result<()> {
        let fields = self.fields();
        let links = fields.links.get().saturating_add_signed(links);
        if links == u32::MAX {
            return Err(Error::TooManyLinks);
        }
        (fields.links, fields.changed) = (links.into(), time);
        if links == 0 {
            self.fate = Fate::Listed;
        }
        Ok(())
    }

    /// Asks the file's quotas for `amount`. An edit that does not ask is counted all the same, and is never refused.
    pub fn charge(&mut self, amount: Amount) -> Result<()> {
        self.charge.absorb(self.allocator.quotas.charge(self.tree.root.inode().quota.get(), amount)?);
        Ok(())
    }

    /// Gives the file the blocks of `claim`.
    pub fn take(&mut self, claim: ClaimedExtent) {
        self.add_blocks(claim.extent().blocks as i64);
        self.claims.push(claim);
    }

    /// Takes `extent` away from the file.
    pub fn free(&mut self, extent: Extent) {
        self.add_blocks(-(extent.blocks as i64));
        self.freed.push(extent);
    }

    /// A new, empty tree node.
    pub fn new_node(&mut self, level: u8) -> Result<Block> {
        let claim = self.space.claim_block()?;
        let (addr, root) = (claim.extent().start, &self.tree.root);
        let mut node =
            Block::new(BlockKind::TreeNode, self.tree.volume.superblock.volume, addr, root.owner());
        node.node_mut().reset(level);
        self.created_nodes.push(addr);
        self.take(claim);
        Ok(node)
    }

    pub fn free_node(&mut self, addr: BlockAddr) {
        self.tree.changed.retain(|node| node.addr() != addr);
        self.freed_nodes.push(addr);
        self.free(addr.into());
    }

    /// Whether long work must commit now and go on in another transaction.
    pub fn is_full(&self) -> bool {
        self.claims.len() + self.freed.len() >= EXTENTS_MAX || self.fills_transaction()
    }

    /// Whether one more step could make it too large for the journal.
    fn fills_transaction(&self) -> bool {
        // An edit can change no more pages than the slot list has. But the list may grow before this commits,
        // so only an edit that can be restarted may rely on its present size.
        let pages_max = if self.is_restartable { self.allocator.slot_list_pages() + 1 } else { usize::MAX };
        let slot_list_pages = pages_max.min(3 * (self.claims.len() + self.freed.len()));
        self.tree.changed.len() + slot_list_pages + STEP_BLOCKS_MAX > MAX_TRANSACTION_BLOCKS
    }

    fn add_blocks(&mut self, blocks: i64) {
        let fields = self.fields();
        fields.blocks = fields.blocks.get().saturating_add_signed(blocks).into();
    }

    /// Fails if the edit frees a block twice, or one that is free already. A damaged tree could lead to
    /// that, and two files would then get the block.
    fn check_frees(&mut self) -> Result<()> {
        self.freed.sort_unstable();
        let own = |extent: &Extent| self.claims.iter().any(|claim| claim.extent().contains(*extent));
        if self.freed.windows(2).any(|pair| pair[0].end() > pair[1].start)
            || self.freed.iter().any(|extent| self.allocator.is_partly_free(*extent) && !own(extent))
        {
            return Err(Error::corrupt(
                self.tree.root.addr(),
                Damage::Malformed("it maps blocks that are free"),
            ));
        }
        Ok(())
    }
}

impl InodeCache {
    /// Starts to change the file that is `locked`. Any blocks that it needs come from `space`.
    pub fn edit<'a>(&'a self, locked: &'a Exclusive, space: &'a Reservation) -> Edit<'a> {
        Edit::of_block(self, locked.block(), Some(locked), space)
    }

    /// Starts a new file with `mode`, in a block from `space`.
    pub fn create<'a>(&'a self, mode: u32, space: &'a Reservation) -> Result<Edit<'a>> {
        let claim = space.claim_block()?;
        let next = &self.serials[usize::from(mode & libc::S_IFMT != libc::S_IFDIR)];
        let serial = next.replace(next.get().wrapping_add(2));
        let file = FileId::new(claim.extent().start, self.volume.cluster.me(), serial);
        let mut block =
            Block::new(BlockKind::Inode, self.volume.superblock.volume, file.block(), file.into());
        block.inode_mut().mode = mode.into();
        let _birth = Some(self.volume.locks.expect_birth(Lock::File(file).key()));
        Ok(Edit { claims: vec![claim], _birth, ..Edit::of_block(self, block, None, space) })
    }

    /// Makes `edits` happen, as one transaction. They are durable once the journal has reached the [`Lsn`]
    /// that this returns. If they are restartable, they fail when the slot list is nearly full (see
    /// `space::room`) or the call has been interrupted.
    pub async fn commit<'a, E>(&self, mut edits: E) -> Result<Lsn>
    where
        E: AsMut<[Edit<'a>]> + IntoIterator<Item = Edit<'a>>,
    {
        failpoint("fs.commit.before").await;
        let mut room = self.volume.journal.room().await?;
        while !self.slot_list_admits(edits.as_mut())? {
            Box::pin(self.allocator.shed_fragments()).await?;
            room = self.volume.journal.room().await?;
        }
        if edits.as_mut().iter().all(|edit| edit.is_restartable) {
            interrupt::check()?;
        }
        edits.as_mut().iter_mut().try_for_each(Edit::check_frees)?;
        let mut changes = Vec::with_capacity(8);
        let lsn = room.lsn();
        if edits.as_mut().iter().any(|edit| edit.is_restartable) {
            self.last_for_call.set(lsn);
        }
        let mut space = self.allocator.update(&room);
        let inodes: Vec<_> =
            edits.into_iter().filter_map(|edit| self.apply(edit, lsn, &mut space, &mut changes)).collect();
        space.finish(&mut changes);
        debug_assert!(changes.iter().all(|change| self.would_read_back(change)));
        self.volume.counters.transactions.update(|count| count + 1);
        assert_eq!(self.volume.journal.append(room, changes), lsn);
        // If one of these inodes depends on a change for another node that is not yet durable, all of them now
        // do. A file's raised link count, for example, shows that its new name was vacant in the directory.
        let rests_on = inodes.iter().map(|inode| inode.rests_on.get()).max().unwrap_or_default();
        for inode in inodes {
            inode.last_change.set(lsn);
            inode.last_vital_change.set(lsn);
            inode.rests_on.set(rests_on);
        }
        Ok(lsn)
    }

    /// Whether the block that `change` writes passes the checks that every read makes. This is costly.
    fn would_read_back(&self, change: &Change) -> bool {
        let (Change::Create(block) | Change::Write(block)) = change else { return true };
        let key = self.volume.superblock.seal_key;
        Block::verify(&block.sealed(key), key, block.addr()).is_ok()
    }

    /// Whether the slot list has the cells for `edits`. An error if their call is to be restarted.
    fn slot_list_admits(&self, edits: &[Edit<'_>]) -> Result<bool> {
        let listed = edits
            .iter()
            .filter(|edit| edit.fate == Fate::Listed && !self.allocator.is_orphan(edit.file()))
            .count();
        let freed: usize =
            edits.iter().map(|edit| edit.freed.len() + usize::from(edit.fate == Fate::Deleted)).sum();
        let taken = edits.iter().flat_map(|edit| &edit.claims).map(ClaimedExtent::extent);
        if listed + freed + taken.clone().count() > 0 && edits.iter().all(|edit| edit.is_restartable) {
            self.allocator.expect_room(listed > 0)?;
            if edits.iter().any(|edit| {
                edit.slot_list_pages < self.allocator.slot_list_pages() && edit.fills_transaction()
            }) {
                return Err(Error::SlotListFull(NoRoomFor::Cells));
            }
        }
        Ok(self.allocator.slot_list_fits(listed + freed, taken))
    }

    /// Applies `edit` to the slot list and the caches, and adds its blocks to `changes`. Returns the file's
    /// inode, unless the file was deleted.
    fn apply(
        &self,
        edit: Edit<'_>,
        lsn: Lsn,
        space: &mut SpaceUpdate<'_>,
        changes: &mut Vec<Change>,
    ) -> Option<Rc<Inode>> {
        let file = edit.file();
        let Tree { root, changed, .. } = edit.tree;
        assert!(changed.iter().all(|node| node.owner() == root.owner()), "no block is under two locks");
        debug_assert!(
            edit.locked.is_none() || self.volume.locks.holds(Lock::File(file).key()) == Some(Mode::Exclusive),
            "inode {file} is changed without its lock"
        );
        let (quotas, old) = (&self.allocator.quotas, edit.locked.map(|locked| locked.fields()));
        quotas.count(file, old.as_ref(), (edit.fate != Fate::Deleted).then(|| root.inode()));
        edit.claims.into_iter().for_each(|claim| space.allocate(claim));
        edit.freed.into_iter().for_each(|extent| space.free(extent));
        changes.extend(edit.freed_nodes.into_iter().map(Change::Forget));
        match edit.fate {
            Fate::Unchanged => {}
            Fate::Listed if root.inode().has(Flag::PreparedLink) => space.list_prepared(file),
            Fate::Listed => {
                space.list_orphan(file, root.inode().links == 0);
                quotas.expect_freeing(file, root.inode());
            }
            Fate::Unlisted => space.unlist(file),
            Fate::Deleted => {
                self.evict(file);
                changes.push(space.free_inode(file));
                return None;
            }
        }
        let inode = match edit.locked {
            Some(locked) => {
                assert!(!locked.evicted.get(), "inode {file} is changed after its lock has gone");
                assert_eq!(
                    root.version(),
                    locked.block().version().wrapping_add(1),
                    "two edits of {file} overlap"
                );
                changes.push(Change::Write(root.clone()));
                locked.ownership.record(&edit.entry_keys, root.version(), lsn);
                if locked.fields().unconfirmed.is_pending() {
                    locked.data_waits_for.set(Some(lsn));
                }
                locked.set_block(root);
                locked.inode.clone()
            }
            None => {
                changes.push(Change::Create(root.clone()));
                space.add_inode();
                let inode = Inode::new(root, Instant::ZERO, Vec::new());
                self.table.borrow_mut().insert(file, inode.clone());
                inode
            }
        };
        let mut recent = inode.recent_nodes.borrow_mut();
        for node in changed {
            recent.retain(|older| older.addr() != node.addr());
            recent.truncate(RECENT_NODES - 1);
            recent.insert(0, node.clone());
            self.volume.cache_node(node.clone());
            let created = edit.created_nodes.contains(&node.addr());
            changes.push(if created { Change::Create(node) } else { Change::Write(node) });
        }
        drop(recent);
        Some(inode)
    }
}
