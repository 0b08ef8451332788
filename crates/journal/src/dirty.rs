//! The blocks whose homes are out of date, and which parts of the ring they still need. No I/O.
//!
//! A commit is known by its position in the ring. A number called `before` is a *bound*: it covers the
//! commits at lower positions. So the bound that just covers the commit at `open` is `open + 1`.

use std::collections::BTreeSet;
use std::collections::hash_map::Entry;

use allmend_format::record::{CommitBuilder, Link};
use allmend_format::{Block, BlockAddr, Owner};
use rustc_hash::FxHashMap;

use crate::Lsn;

/// A block whose newest image is not at its home.
struct DirtyBlock {
    newest: Block,
    /// The image that the current chain adds up to, and the commit that has its last record. `None` until
    /// the chain's first record is sealed.
    logged: Option<(Block, u64)>,
    /// The commit that begins the current chain. `None` if the last chain is on its way home, and the block
    /// has not changed since.
    chain_start: Option<u64>,
    /// Whether the open commit has yet to log `newest`.
    changed: bool,
    /// Whether the block was created, and no write to its home has begun since.
    never_home: bool,
}

/// A chain that is on its way home.
struct HomeWrite {
    chain_start: u64,
    /// The transaction that has freed the block since, if one has.
    forgotten: Option<Lsn>,
}

/// An owner that has records between the ring's tail and its end.
#[derive(Default)]
pub(crate) struct Holding {
    /// Its dirty blocks, and those that went to another owner while dirty.
    blocks: BTreeSet<BlockAddr>,
    /// The bound that covers all its changes.
    pub changed_before: u64,
    /// The bound that covers its release record, if that was logged after its last change.
    pub released_before: Option<u64>,
}

/// Chains that were taken to be written home.
#[derive(Default)]
pub(crate) struct Taken {
    pub blocks: Vec<Block>,
    /// The bound that covers their records, which must be durable before they are written.
    pub logged_before: u64,
}

/// All dirty blocks, the writes that are taking some home, and their owners.
#[derive(Default)]
pub(crate) struct Dirty {
    blocks: FxHashMap<BlockAddr, DirtyBlock>,
    writes: FxHashMap<BlockAddr, HomeWrite>,
    pub holdings: FxHashMap<Owner, Holding>,
    /// The bound that covers the freeing of every block that was not dirty. The owner of such a block is
    /// not known, so every release waits for this.
    pub clean_forgotten_before: u64,
}

impl Dirty {
    pub fn len(&self) -> usize {
        self.blocks.len()
    }

    pub fn newest(&self, addr: BlockAddr) -> Option<&Block> {
        self.blocks.get(&addr).map(|block| &block.newest)
    }

    pub fn never_home(&self, addr: BlockAddr) -> bool {
        self.blocks.get(&addr).is_some_and(|block| block.never_home)
    }

    pub fn addrs(&self) -> Vec<BlockAddr> {
        let mut addrs: Vec<_> = self.blocks.keys().copied().collect();
        addrs.sort_unstable();
        addrs
    }

    pub fn addrs_of(&self, owner: Owner) -> Vec<BlockAddr> {
        self.holdings.get(&owner).map_or_else(Vec::new, |holding| holding.blocks.iter().copied().collect())
    }

    /// Notes a change to something of `owner` in the commit at `open`.
    fn touch(&mut self, owner: Owner, open: u64) -> &mut Holding {
        let holding = self.holdings.entry(owner).or_default();
        (holding.changed_before, holding.released_before) = (open + 1, None);
        holding
    }

    /// Takes a block's new image. Returns whether the commit at `open` has one more block to log.
    pub fn change(&mut self, newest: Block, created: bool, open: u64) -> bool {
        self.touch(newest.owner(), open).blocks.insert(newest.addr());
        match self.blocks.entry(newest.addr()) {
            Entry::Vacant(entry) => {
                let chain_start = Some(open);
                entry.insert(DirtyBlock {
                    newest,
                    logged: None,
                    chain_start,
                    changed: true,
                    never_home: created,
                });
                true
            }
            // Even if it is created anew, its home may hold what an earlier change has yet to overwrite.
            Entry::Occupied(entry) => {
                let block = entry.into_mut();
                block.newest = newest;
                block.chain_start.get_or_insert(open);
                !std::mem::replace(&mut block.changed, true)
            }
        }
    }

    /// Notes that transaction `lsn` frees the block at `addr`, which then need not go home.
    pub fn forget(&mut self, addr: BlockAddr, lsn: Lsn, open: u64) {
        if let Some(block) = self.blocks.remove(&addr) {
            self.touch(block.newest.owner(), open).blocks.remove(&addr);
        } else {
            self.clean_forgotten_before = open + 1;
        }
        if let Some(write) = self.writes.get_mut(&addr) {
            allmend_env::reached("a block was freed on its way home");
            write.forgotten.get_or_insert(lsn);
        }
    }

    /// Adds one record to the commit at `open` for all that has happened to a block since its last.
    pub fn log(&mut self, addr: BlockAddr, commit: &mut CommitBuilder, open: u64) {
        let Some(block) = self.blocks.get_mut(&addr).filter(|block| block.changed) else { return };
        match &block.logged {
            // A replay learns a block's owner from its image.
            Some((logged, position)) if logged.owner() == block.newest.owner() => {
                commit.delta(logged, Link::to(*position), &block.newest)
            }
            _ => commit.image(&block.newest),
        }
        (block.logged, block.changed) = (Some((block.newest.clone(), open)), false);
    }

    /// Whether every chain of this block that began below `before` is home, or void.
    pub fn is_home(&self, addr: BlockAddr, before: u64) -> bool {
        let waiting = self.blocks.get(&addr).and_then(|block| block.chain_start);
        let writing = self.writes.get(&addr).map(|write| write.chain_start);
        waiting.into_iter().chain(writing).all(|start| start >= before)
    }

    /// Ends the block's chain and adds its image to `taken`, if the chain began below `before` and no other
    /// write to that home is under way. Later changes begin a new chain, so a block that keeps changing
    /// holds nobody up.
    pub fn take(&mut self, addr: BlockAddr, before: u64, open: u64, taken: &mut Taken) {
        let Some(block) = self.blocks.get_mut(&addr) else { return };
        let Some(chain_start) = block.chain_start.filter(|start| *start < before) else { return };
        let Entry::Vacant(write) = self.writes.entry(addr) else { return };
        let (image, position) = block.logged.take().expect("the commits that a caller asks about are sealed");
        write.insert(HomeWrite { chain_start, forgotten: None });
        (block.chain_start, block.never_home) = (block.changed.then_some(open), false);
        taken.logged_before = taken.logged_before.max(position + 1);
        taken.blocks.push(image);
    }

    pub fn was_forgotten_since_taken(&self, addr: BlockAddr) -> bool {
        self.writes[&addr].forgotten.is_some()
    }

    /// Notes that the chain which was taken from this block is home.
    pub fn finish_write(&mut self, addr: BlockAddr) {
        self.writes.remove(&addr);
        let Entry::Occupied(block) = self.blocks.entry(addr) else { return };
        if block.get().chain_start.is_some() {
            return allmend_env::reached("a block changed on its way home");
        }
        if let Some(holding) = self.holdings.get_mut(&block.remove().newest.owner()) {
            holding.blocks.remove(&addr);
        }
    }

    /// Whether a write may still land on a block that was freed up to `lsn`.
    pub fn is_writing_forgotten(&self, lsn: Lsn) -> bool {
        self.writes.values().any(|write| write.forgotten.is_some_and(|freed| freed <= lsn))
    }

    /// Forgets the owners whose records all lie before `tail`, where no replay will read them.
    pub fn trim(&mut self, tail: u64) {
        self.holdings.retain(|_, holding| holding.changed_before > tail);
        if self.holdings.is_empty() {
            self.holdings.shrink_to_fit();
            self.blocks.shrink_to_fit();
        }
    }
}
