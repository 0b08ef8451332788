//! Transactions: changes to some files, and to this node's ledger, that happen whole or not at all.
//!
//! An [`Edit`] changes private copies of one file's blocks, and can only be had for an
//! [`Exclusive`] inode. Dropping it undoes nothing, because nothing has happened yet. In
//! [`InodeCache::commit`] everything happens without a yield: journal, ledger and cache change as one.

mod keeping;
pub(crate) mod size;

use std::rc::Rc;

use allmend_env::{Bug, Instant, failpoint, planted};
use allmend_format::inode::{self, Flag, Time};
use allmend_format::item::Mapping;
use allmend_format::quota::Amount;
use allmend_format::snapshot::{Dead, DeadKind, Epoch};
use allmend_format::{Block, BlockAddr, BlockKind, Damage, Extent, FileId};
use allmend_journal::{Change, Lsn};
use allmend_locks::Birth;

use super::InodeCache;
use crate::inode::tree::Tree;
use crate::inode::{Exclusive, Inode};
use crate::intent::{Due, Outcome};
use crate::quota::Charge;
use crate::space::{Claim, Ledger, Reservation, has_unfinished_work};
use crate::{Error, Lock, Renamed, Result, interrupt};

/// How many changed tree nodes go along with a lock.
const RECENT_NODES: usize = 4;

/// What becomes of a file when an edit commits.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Fate {
    /// It stays as listed or unlisted as it was.
    Unchanged,
    /// The ledger lists it as an orphan.
    Listed,
    /// The ledger stops listing it.
    Unlisted,
    /// It is unlisted, and its inode is freed. It must own nothing else.
    Deleted,
}

/// Uncommitted changes to one file.
pub(crate) struct Edit<'a> {
    pub tree: Tree<'a>,
    pub space: &'a Reservation,
    pub fate: Fate,
    /// The user against whose share the file counts, if this lists it.
    pub remover: Option<u32>,
    /// The keys of the directory entries that it changes.
    pub entry_keys: Vec<u64>,
    /// Whether one of those now leads on to other files.
    pub makes_path: bool,
    pub is_owed: bool,
    /// Whether it only records what is durable elsewhere. After a crash the sweep, or whoever next locks the file, makes it
    /// again. So no caller waits for it or is at risk by it, and it goes to the disk with the next commit.
    pub is_implied: bool,
    /// The calls whose changes it makes.
    pub dues: Vec<Due>,
    /// Whether it must be durable before any more of the file's data is written.
    pub precedes_data: bool,
    /// Whether the data that it frees has moved on a thin disk. See `space/vacated.rs`.
    pub vacates: bool,
    /// How many pages the ledger had when this began.
    ledger_pages: usize,
    /// `None` for a file that this edit creates.
    locked: Option<&'a Exclusive>,
    /// For such a file, what allows its lock to be created once this has committed.
    _birth: Option<Birth>,
    /// The blocks that the file gains.
    claims: Vec<Claim>,
    /// What its quotas have allowed it to gain.
    charge: Charge,
    created_nodes: Vec<BlockAddr>,
    freed_nodes: Vec<BlockAddr>,
    /// The blocks that the file loses, those of `freed_nodes` included.
    freed: Vec<Extent>,
    /// A bad block that it loses too, and that nobody gets.
    retired: Option<BlockAddr>,
    past: keeping::Past,
}

impl<'a> Edit<'a> {
    /// Starts to change the file that is `locked`. Any blocks that it needs come from `space`.
    pub fn new(cache: &'a InodeCache, locked: &'a Exclusive, space: &'a Reservation) -> Self {
        Self::of_block(cache, locked.block(), Some(locked), space)
    }

    /// Starts a new file with `mode`, whose inode goes in the block of `claim`.
    pub fn create(
        cache: &'a InodeCache,
        file: FileId,
        mode: u32,
        claim: Claim,
        space: &'a Reservation,
    ) -> Self {
        let mut block = Block::new(BlockKind::Inode, cache.superblock.volume, file.block(), file.into());
        block.inode_mut().mode = mode.into();
        let _birth = Some(cache.locks.expect_birth(Lock::File(file).key()));
        Self { claims: vec![claim], _birth, ..Self::of_block(cache, block, None, space) }
    }

    fn of_block(
        cache: &'a InodeCache,
        mut root: Block,
        locked: Option<&'a Exclusive>,
        space: &'a Reservation,
    ) -> Self {
        root.set_version(root.version().wrapping_add(1));
        Self {
            tree: Tree::new(cache, root),
            space,
            fate: Fate::Unchanged,
            remover: None,
            entry_keys: Vec::new(),
            makes_path: false,
            is_owed: false,
            is_implied: false,
            dues: Vec::new(),
            precedes_data: false,
            vacates: false,
            ledger_pages: cache.ledger.borrow().pages(),
            locked,
            _birth: None,
            claims: Vec::new(),
            charge: Charge::default(),
            created_nodes: Vec::new(),
            freed_nodes: Vec::new(),
            freed: Vec::new(),
            retired: None,
            past: keeping::Past::default(),
        }
    }

    /// Marks it as finishing what a call has promised or begun, so that it is never turned back or interrupted.
    pub fn owed(self) -> Self {
        Self { is_owed: true, ..self }
    }

    /// Says that its transaction makes the running call's change of these `files`. One of its edits says so for all.
    pub fn decide(&mut self, files: Renamed) {
        self.dues.extend(Due::of_this_call(Outcome::Files(files)));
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
        (fields.modified, fields.changed) = (time, time);
        fields.set_content_version(version);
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
            if self.locked.is_some_and(|locked| locked.ends_with_name.get()) {
                self.fields().set(Flag::Deleting, true);
            }
        }
        Ok(())
    }

    /// Has the ledger stop listing the file, unless the edit leaves the sweep something to do.
    pub fn unlist_if_done(&mut self) {
        let fields = self.fields();
        if fields.links != 0 && !has_unfinished_work(fields) {
            self.fate = Fate::Unlisted;
        }
    }

    /// Asks the file's quotas for `amount`. An edit that does not ask is counted all the same, and is never refused.
    pub fn charge(&mut self, amount: Amount) -> Result<()> {
        self.charge.absorb(self.tree.cache.quotas.charge(self.tree.root.inode().quota.get(), amount)?);
        Ok(())
    }

    /// Gives the file the blocks of `claim`.
    pub fn take(&mut self, claim: Claim) {
        self.add_blocks(claim.extent().blocks as i64);
        self.claims.push(claim);
    }

    /// Takes the blocks of `mapping`, which it has unmapped, away from the file.
    pub fn free(&mut self, Mapping { extent, written, born, .. }: Mapping) {
        self.past.replaced.extend(written.then_some(Dead { extent, born, kind: DeadKind::Data }));
        self.lose(extent);
    }

    fn lose(&mut self, extent: Extent) {
        self.add_blocks(-(extent.blocks as i64));
        self.freed.push(extent);
    }

    /// Takes a bad `block` away from the file, and out of use for good.
    pub fn retire(&mut self, block: BlockAddr) {
        self.add_blocks(-1);
        assert!(self.retired.replace(block).is_none(), "an edit retires one block at most");
    }

    /// A new, empty tree node. It takes the block of one that this edit has freed, if there is any, which needs no space
    /// and changes no page of the ledger.
    pub fn new_node(&mut self, level: u8) -> Result<Block> {
        let addr = if let Some(addr) = self.freed_nodes.pop() {
            self.freed.retain(|extent| extent.start != addr);
            self.add_blocks(1);
            addr
        } else {
            let claim = self.space.claim_block()?;
            let addr = claim.extent().start;
            self.created_nodes.push(addr);
            self.take(claim);
            addr
        };
        let (volume, owner) = (self.tree.cache.superblock.volume, self.tree.root.owner());
        let mut node = Block::new(BlockKind::Node, volume, addr, owner);
        node.node_mut().reset(level);
        Ok(node)
    }

    pub fn free_node(&mut self, node: &Block) {
        let addr = node.addr();
        self.note_old_node(node);
        self.tree.changed.retain(|node| node.addr() != addr);
        self.freed_nodes.push(addr);
        self.lose(addr.into());
    }

    /// Makes its changes to `ledger`.
    fn enter_in(&self, ledger: &mut Ledger) {
        let file = self.file();
        self.claims.iter().for_each(|claim| ledger.spend(claim.extent()));
        self.freed.iter().for_each(|extent| ledger.regain(*extent));
        self.retired.inspect(|block| ledger.retire(*block));
        match self.fate {
            Fate::Unchanged => {}
            Fate::Listed => {
                ledger.list(file);
                self.remover.inspect(|uid| ledger.charge(file, *uid));
            }
            Fate::Unlisted | Fate::Deleted => ledger.unlist(file),
        }
        if self.fate == Fate::Deleted {
            ledger.add_files(-1);
        } else if self.locked.is_none() {
            ledger.add_files(1);
        }
        self.buried().inspect(|file| ledger.regain(file.block().into()));
    }

    /// The file whose inode or stub it frees.
    fn buried(&self) -> Option<FileId> {
        Some(self.file()).filter(|_| self.fate == Fate::Deleted && !self.leaves_stub()).or(self.past.stub)
    }

    fn add_blocks(&mut self, blocks: i64) {
        let fields = self.fields();
        fields.blocks = fields.blocks.get().saturating_add_signed(blocks).into();
    }

    /// Fails if the edit frees a block twice, or one that is free already. A damaged tree could lead to
    /// that, and two files would then get the block.
    fn check_frees(&mut self) -> Result<()> {
        self.freed.sort_unstable();
        let ledger = self.tree.cache.ledger.borrow();
        let own = |extent: &Extent| self.claims.iter().any(|claim| claim.extent().contains(*extent));
        if self.freed.windows(2).any(|pair| pair[0].end() > pair[1].start)
            || self.freed.iter().any(|extent| ledger.overlaps(*extent) && !own(extent))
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
    /// Makes `edits` happen, as one transaction. They are durable once the journal has reached the [`Lsn`]
    /// that this returns. Unless they are owed, a crowded ledger turns them back (see `space::room`),
    /// and an interrupt fails them.
    pub(crate) async fn commit<'a, E>(&self, edits: E) -> Result<Lsn>
    where
        E: AsMut<[Edit<'a>]> + IntoIterator<Item = Edit<'a>>,
    {
        failpoint("fs.commit.before").await;
        match self.pledge() {
            pledge if pledge.epoch() == Epoch::default() => self.append(edits).await,
            pledge => self.commit_and_keep(Vec::from_iter(edits), &pledge).await,
        }
    }

    async fn append<'a, E>(&self, mut edits: E) -> Result<Lsn>
    where
        E: AsMut<[Edit<'a>]> + IntoIterator<Item = Edit<'a>>,
    {
        let mut room = self.journal.room().await?;
        while !self.ledger_admits(edits.as_mut())? {
            Box::pin(self.shed_fragments()).await?;
            room = self.journal.room().await?;
        }
        if !edits.as_mut().iter().any(|edit| edit.is_owed) {
            for edit in edits.as_mut().iter() {
                let new = || (edit.fate != Fate::Deleted).then(|| *edit.tree.root.inode());
                self.quotas.expect_countable(|| (edit.locked.map(|it| it.fields()), new()))?;
            }
            interrupt::act()?;
            if edits.as_mut().iter().any(|edit| !edit.claims.is_empty()) {
                self.expect_room_on_disk()?;
            }
        }
        edits.as_mut().iter_mut().try_for_each(Edit::check_frees)?;
        self.expect_to_fit(edits.as_mut())?;
        edits.as_mut().iter().flat_map(|edit| &edit.dues).for_each(|due| due.note_commit(&self.journal));
        let mut changes = Vec::with_capacity(8);
        let lsn = Lsn(self.journal.last().0 + 1);
        let is_essential = !edits.as_mut().iter().all(|edit| edit.is_implied);
        if is_essential {
            self.last_essential.set(lsn);
        }
        let inodes: Vec<_> =
            edits.into_iter().filter_map(|edit| self.apply(edit, lsn, &mut changes)).collect();
        self.ledger.borrow_mut().drain_changes(&mut changes);
        self.quotas.drain_changes(&mut changes);
        self.note_usage_change();
        self.counters.transactions.update(|count| count + 1);
        assert_eq!(self.journal.append(room, changes), lsn);
        // Any of them may now betray what another rested on: a file's link count, that its new name was vacant.
        let rests_on = inodes.iter().map(|inode| inode.rests_on.get()).max().unwrap_or_default();
        for inode in inodes {
            inode.last_change.set(lsn);
            if is_essential {
                inode.last_essential.set(lsn);
            }
            // A deadlist is shown to nobody, and would pass this on to every later change.
            if !inode.fields().has(Flag::History) {
                inode.rests_on.set(rests_on);
            }
        }
        self.evict_bytes();
        Ok(lsn)
    }

    /// Whether the ledger has the cells for `edits`. An error if they are to be turned back.
    fn ledger_admits(&self, edits: &[Edit<'_>]) -> Result<bool> {
        let ledger = self.ledger.borrow();
        let listed =
            edits.iter().filter(|edit| edit.fate == Fate::Listed && !ledger.lists(edit.file())).count();
        let freed: usize = edits
            .iter()
            .map(|edit| edit.freed.len() + edit.retired.iter().len() + edit.buried().iter().len())
            .sum();
        let taken = edits.iter().flat_map(|edit| &edit.claims).map(Claim::extent);
        if listed + freed + taken.clone().count() > 0 && !edits.iter().any(|edit| edit.is_owed) {
            self.expect_room(listed > 0)?;
        }
        Ok(ledger.fits(listed + freed, taken))
    }

    /// Applies `edit` to the ledger and the caches, and adds its blocks to `changes`. Returns the file's
    /// inode, unless the file was deleted.
    fn apply(&self, edit: Edit<'_>, lsn: Lsn, changes: &mut Vec<Change>) -> Option<Rc<Inode>> {
        let file = edit.file();
        let mut ledger = self.ledger.borrow_mut();
        edit.enter_in(&mut ledger);
        if edit.makes_path {
            self.last_new_path.set(lsn);
        }
        let buried = edit.buried();
        let Tree { root, changed, .. } = edit.tree;
        let (old, new) =
            (edit.locked.map(|it| it.block()), (edit.fate != Fate::Deleted).then(|| root.inode()));
        self.quotas.count(file, old.as_ref().map(Block::inode), new);
        drop((old, edit.charge));
        edit.claims.into_iter().for_each(|claim| _ = claim.keep());
        for extent in edit.freed {
            match edit.freed_nodes.contains(&extent.start) {
                true => self.pool.quarantine(extent, None),
                false => self.pool.quarantine_data(extent, lsn, edit.vacates),
            }
        }
        changes.extend(edit.freed_nodes.into_iter().map(Change::Forget));
        // A prepared link is resolved by the call that prepared it.
        if edit.fate == Fate::Listed && !root.inode().has(Flag::PreparedLink) {
            self.orphans.list(&mut ledger, file, Some(root.inode()));
            self.quotas.expect_freeing(file, root.inode());
        }
        changes.extend(edit.past.copies);
        changes.extend(buried.map(|file| self.bury(file)));
        if edit.fate == Fate::Deleted {
            changes.extend(buried.is_none().then(|| Change::Write(root.stub())));
            if let Some(inode) = self.inodes.borrow_mut().remove(&file) {
                inode.evicted.set(true);
                inode.contents.take();
            }
            return None;
        }
        let inode = match edit.locked {
            Some(locked) => {
                changes.push(Change::Write(root.clone()));
                locked.ownership.record(&edit.entry_keys, root.version(), lsn);
                if root.inode().content_version != locked.fields().content_version
                    && !planted(Bug::CacheMissesCut)
                {
                    locked.contents.take();
                }
                locked.set_block(root);
                if edit.precedes_data {
                    locked.shortened.set(Some(lsn));
                }
                locked.inode.clone()
            }
            None => {
                changes.push(Change::Create(root.clone()));
                let inode = Inode::new(root, Instant::ZERO, Vec::new());
                self.inodes.borrow_mut().insert(file, inode.clone());
                inode
            }
        };
        let mut recent = inode.recent_nodes.borrow_mut();
        for node in changed {
            recent.retain(|older| older.addr() != node.addr());
            recent.truncate(RECENT_NODES - 1);
            recent.insert(0, node.clone());
            self.cache_node(node.clone());
            let created = edit.created_nodes.contains(&node.addr());
            changes.push(if created { Change::Create(node) } else { Change::Write(node) });
        }
        drop(recent);
        Some(inode)
    }

    /// Frees an inode's block so that nobody who still has the file's id finds a file there.
    fn bury(&self, file: FileId) -> Change {
        if self.journal.never_home(file.block()) {
            self.pool.quarantine(file.block().into(), None);
            return Change::Forget(file.block());
        }
        self.pool.quarantine(file.block().into(), Some(file.into()));
        Change::Write(Block::new(BlockKind::Tombstone, self.superblock.volume, file.block(), file.into()))
    }
}
