//! What the blocks must hold, and who may change them. It stands in for the locks and the allocator.

use std::collections::{BTreeMap, BTreeSet};

use allmend_format::{Block, BlockAddr, Owner};
use allmend_journal::{Change, Lsn};

#[derive(Default)]
pub struct Lock {
    pub holder: Option<usize>,
    pub busy: bool,
}

/// What one incarnation has done.
#[derive(Default)]
pub struct History {
    /// For each transaction, what its blocks held before.
    undo: Vec<Vec<(BlockAddr, Option<Block>)>>,
    /// The journal has said that this much is durable.
    pub confirmed: Lsn,
    /// Freed, and not yet fit for reuse.
    pub freeing: Vec<(Lsn, BlockAddr)>,
}

pub struct Model {
    pub blocks: BTreeMap<BlockAddr, Block>,
    pub free: BTreeSet<BlockAddr>,
    pub locks: BTreeMap<Owner, Lock>,
    pub histories: Vec<History>,
}

impl Model {
    pub fn blocks_of(&self, owner: Owner) -> Vec<Block> {
        self.blocks.values().filter(|block| block.owner() == owner).cloned().collect()
    }

    pub fn lock(&mut self, owner: Owner) -> &mut Lock {
        self.locks.get_mut(&owner).unwrap()
    }

    pub fn try_lock(&mut self, owner: Owner, node: usize) -> bool {
        let lock = self.lock(owner);
        let granted = !lock.busy && lock.holder.is_none_or(|holder| holder == node);
        if granted {
            *lock = Lock { holder: Some(node), busy: true };
        }
        granted
    }

    pub fn apply(&mut self, node: usize, lsn: Lsn, changes: &[Change]) {
        let history = &mut self.histories[node];
        let apply = |change: &Change| match change {
            Change::Create(block) | Change::Write(block) => {
                (block.addr(), self.blocks.insert(block.addr(), block.clone()))
            }
            Change::Forget(addr) => {
                history.freeing.push((lsn, *addr));
                (*addr, self.blocks.remove(addr))
            }
        };
        let undo = changes.iter().map(apply).collect();
        history.undo.push(undo);
        assert_eq!(history.undo.len() as u64, lsn.0);
    }

    pub fn confirm(&mut self, node: usize, lsn: Lsn) {
        let confirmed = &mut self.histories[node].confirmed;
        *confirmed = lsn.max(*confirmed);
    }

    pub fn settle(&mut self, node: usize, settled: Lsn) {
        self.confirm(node, settled);
        let fit = self.histories[node].freeing.extract_if(.., |(lsn, _)| *lsn <= settled);
        self.free.extend(fit.map(|(_, addr)| addr));
    }

    /// Of a dead node's transactions, those up to `survived` have lasted. Checks that this is allowed.
    pub fn roll_back(&mut self, node: usize, survived: Lsn) {
        self.histories[node].freeing.retain(|(lsn, _)| *lsn <= survived);
        assert!(survived >= self.histories[node].confirmed, "a durable transaction was lost");
        self.settle(node, survived);
        let lost = std::mem::take(&mut self.histories[node]).undo.split_off(survived.0 as usize);
        for (addr, before) in lost.into_iter().flatten().rev() {
            let after = match before.clone() {
                Some(block) => self.blocks.insert(addr, block),
                None => self.blocks.remove(&addr),
            };
            // A marker is under no lock, and did not come from the free blocks.
            if before.is_none() && after.as_ref().is_some_and(|block| self.locks.contains_key(&block.owner()))
            {
                self.free.insert(addr);
            }
            for lock in before.iter().chain(&after).filter_map(|block| self.locks.get(&block.owner())) {
                assert_eq!(lock.holder, Some(node), "a change was lost after its lock was given away");
            }
        }
    }
}
