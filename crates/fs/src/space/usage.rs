//! How full the volume is: the sum of every slot's running totals.
//!
//! The cost depends on the number of nodes, and not on the size of the volume. Mounted nodes are
//! asked; the rest, and those that do not answer in time, are taken from the disk.

use std::cell::{Cell, RefCell};
use std::time::Duration;

use allmend_device::Disk;
use allmend_env::{self as env, Instant};
use allmend_format::{BLOCK_BYTES, Block, Slot, Superblock};
use futures::future::join_all;
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};

use super::Allocator;
use crate::peers::TOTALS;
use crate::{Result, Usage, read_superblock};

/// How long the other nodes' figures are reused, and how long one is waited for.
const FRESH: Duration = Duration::from_millis(100);

/// A read without a lock may overlap a write, and is then repeated.
const READS_MAX: usize = 3;

/// The newest totals that this node has heard of, slot by slot.
#[derive(Default)]
pub(crate) struct Census {
    totals: RefCell<FxHashMap<Slot, Totals>>,
    /// The view in which the disk's were last read. A slot without an owner changes only with the view.
    read_in_view: Cell<Option<u64>>,
    /// When the nodes were last asked. Held while they are.
    asked: tokio::sync::Mutex<Option<Instant>>,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
struct Totals {
    used_blocks: i64,
    files: i64,
}

impl Totals {
    fn of(head: &Block) -> Self {
        let summary = head.ledger().summary;
        Self { used_blocks: summary.used_blocks.get(), files: summary.files.get() }
    }
}

fn add_up<'a>(superblock: &Superblock, totals: impl Iterator<Item = &'a Totals> + Clone) -> Usage {
    let sum =
        |field: fn(&Totals) -> i64| totals.clone().map(field).fold(0, i64::saturating_add).max(0) as u64;
    let blocks = superblock.space_blocks();
    let free_blocks = blocks.saturating_sub(sum(|totals| totals.used_blocks));
    Usage { blocks, free_blocks, files: sum(|totals| totals.files) + 1 }
}

/// How full the volume on `disk` was at each node's last checkpoint, a second or two ago. It asks no node and takes no
/// lock. `None` if a ledger cannot be read.
pub async fn read_usage(disk: &Disk) -> Option<Usage> {
    let superblock = read_superblock(disk).await.ok()?;
    let head = |slot| superblock.ledger_page(slot, 0);
    for _ in 0..READS_MAX {
        let table =
            disk.read(head(Slot(0)).offset(), usize::from(superblock.slots) * BLOCK_BYTES).await.ok()?;
        let totals: Option<Vec<_>> = (superblock.all_slots().zip(table.chunks(BLOCK_BYTES)))
            .map(|(slot, bytes)| {
                Some(Totals::of(&Block::verify(bytes, superblock.seal_key, head(slot)).ok()?))
            })
            .collect();
        if let Some(totals) = totals {
            return Some(add_up(&superblock, totals.iter()));
        }
    }
    None
}

impl Allocator {
    /// How full the volume is. Other nodes' changes show within a tenth of a second, and a deleted
    /// file's blocks when they have been freed.
    pub async fn statfs(&self) -> Result<Usage> {
        let mut asked = self.census.asked.lock().await;
        if asked.is_none_or(|asked| asked.elapsed() > FRESH) {
            self.take_census().await?;
            *asked = Some(env::now());
        }
        let mut totals = self.census.totals.borrow_mut();
        totals.extend(self.own_totals().map(|own| (self.cluster.me().slot, own)));
        Ok(add_up(&self.superblock, totals.values()))
    }

    /// Brings the totals of all other slots up to date.
    async fn take_census(&self) -> Result<()> {
        let (view, members) = (self.cluster.view().number, self.members());
        if self.census.read_in_view.get() != Some(view) {
            let heads = self.read_ledger_heads().await?;
            self.census.read_in_view.set(heads.iter().all(|(_, head)| head.is_some()).then_some(view));
            let mut totals = self.census.totals.borrow_mut();
            for (slot, head) in heads {
                // What a mounted node has said is newer than what it has written home.
                if !(members.iter().any(|node| node.slot == slot) && totals.contains_key(&slot)) {
                    totals.extend(head.map(|head| (slot, Totals::of(&head))));
                }
            }
        }
        let answers = members.iter().map(async |node| {
            let totals: Option<Totals> = env::timeout(FRESH, self.ask(*node, TOTALS, &())).await.ok()??;
            Some((node.slot, totals?))
        });
        let answers = join_all(answers).await;
        self.census.totals.borrow_mut().extend(answers.into_iter().flatten());
        Ok(())
    }

    /// Buffered writes count as used: their space is promised.
    fn own_totals(&self) -> Option<Totals> {
        let mut totals = self.ledger.borrow().head().map(Totals::of)?;
        let unplaced = self.files.upgrade().map_or(0, |files| files.unplaced_blocks());
        totals.used_blocks = totals.used_blocks.saturating_add_unsigned(unplaced);
        Some(totals)
    }

    pub(crate) fn serve_totals(&self) {
        self.serve_from(self.this.clone(), TOTALS, async |allocator, _, (): ()| allocator.own_totals());
    }
}
