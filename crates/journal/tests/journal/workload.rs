//! Nodes that change, free and hand over blocks at random, and check all that they read.

use std::cell::RefCell;
use std::rc::Rc;
use std::time::Duration;

use allmend_env::{sleep, spawn};
use allmend_format::{Block, BlockAddr, Owner, Slot};
use allmend_iscsi::Disk;
use allmend_journal::{Change, Journal, Lsn, MAX_TRANSACTION_BLOCKS, Result};

use crate::model::{Lock, Model};
use crate::rig::{Rig, below, one_in, pick, scribble};

/// What kind of load a seed draws.
#[derive(Clone, Copy)]
pub struct Load {
    pub blocks_a_transaction: u64,
    pub bytes_a_change: u64,
    pub pause_max_us: u64,
    pub handoff_one_in: u64,
}

#[derive(Clone)]
pub struct Worker {
    pub rig: Rc<Rig>,
    pub model: Rc<RefCell<Model>>,
    pub load: Load,
    pub node: usize,
    pub generation: u32,
    pub disk: Disk,
    pub journal: Journal,
}

/// Every transaction writes its number in its node's marker block, so that the disk tells which have lasted.
pub fn marker_addr(rig: &Rig, node: usize) -> BlockAddr {
    rig.superblock.ledger_page(Slot(node as u16), 0)
}

impl Worker {
    /// Works until the journal fails or is closed.
    pub async fn run(self) -> Result<()> {
        loop {
            sleep(Duration::from_micros(1 + below(self.load.pause_max_us))).await;
            let all: Vec<_> = self.model.borrow().locks.keys().copied().collect();
            let mut owners = vec![pick(&all), pick(&all)];
            owners.retain(|owner| self.model.borrow_mut().try_lock(*owner, self.node));
            let Some(&first) = owners.first() else { continue };
            self.check_some_block(first).await;
            let lsn = self.transact(&owners).await?;
            if one_in(self.load.handoff_one_in) {
                self.hand_over(owners.remove(0)).await?;
            }
            owners.iter().for_each(|owner| self.model.borrow_mut().lock(*owner).busy = false);
            self.wait_for_something(first, lsn).await?;
        }
    }

    async fn check_some_block(&self, owner: Owner) {
        let blocks = self.model.borrow().blocks_of(owner);
        if blocks.is_empty() {
            return;
        }
        let expected = pick(&blocks);
        match self.journal.dirty(expected.addr()) {
            Some(block) => assert!(block == expected, "{block:?} is in memory, and not {expected:?}"),
            None => self.rig.check_home(&self.disk, &expected).await,
        }
    }

    async fn transact(&self, owners: &[Owner]) -> Result<Lsn> {
        let room = self.journal.room().await?;
        let model = &mut *self.model.borrow_mut();
        let mut untouched: Vec<_> = owners.iter().flat_map(|owner| model.blocks_of(*owner)).collect();
        let mut marker = self.rig.block(marker_addr(&self.rig, self.node), Slot(self.node as u16).into());
        marker.set_version(u64::from(self.generation) << 32 | (self.journal.last().0 + 1));
        let mut changes = vec![Change::Write(marker)];
        for _ in 0..=below(self.load.blocks_a_transaction) {
            if changes.len() + 2 > MAX_TRANSACTION_BLOCKS {
                break;
            }
            let fresh = |addr| self.edited(self.rig.block(addr, pick(owners)));
            if untouched.is_empty() || one_in(4) {
                changes.extend(model.free.pop_first().map(|addr| Change::Create(fresh(addr))));
                continue;
            }
            let block = untouched.swap_remove(below(untouched.len() as u64) as usize);
            let addr = block.addr();
            match below(10) {
                0..3 => changes.push(Change::Forget(addr)),
                3 => changes.extend([Change::Write(self.edited(block)), Change::Create(fresh(addr))]),
                _ => changes.push(Change::Write(self.edited(block))),
            }
        }
        let lsn = self.journal.append(room, changes.clone());
        model.apply(self.node, lsn, &changes);
        Ok(lsn)
    }

    fn edited(&self, mut block: Block) -> Block {
        (0..=below(3)).for_each(|_| scribble(&mut block, 1 + below(self.load.bytes_a_change) as usize));
        block
    }

    async fn hand_over(&self, owner: Owner) -> Result<()> {
        if one_in(4) {
            let journal = self.journal.clone();
            spawn(async move { journal.release(owner).await });
        }
        self.journal.release(owner).await?;
        *self.model.borrow_mut().lock(owner) = Lock::default();
        Ok(())
    }

    /// Other workers may go on changing `owner` meanwhile.
    async fn wait_for_something(&self, owner: Owner, lsn: Lsn) -> Result<()> {
        match below(12) {
            0..3 => {
                self.journal.durable(lsn).await?;
                self.model.borrow_mut().confirm(self.node, lsn);
            }
            3..6 => {
                self.journal.settled(lsn).await?;
                self.model.borrow_mut().settle(self.node, lsn);
            }
            6 => self.journal.write_home(owner).await?,
            7 => {
                let patience = Duration::from_micros(below(1500));
                allmend_env::timeout(patience, self.journal.release(owner)).await.unwrap_or(Ok(()))?;
            }
            _ => {}
        }
        Ok(())
    }
}
