//! How full the volume is: the sum of every slot's running totals.
//!
//! The cost does not depend on the size of the volume. One node does it for all (see `treasurer`). Mounted nodes
//! are asked; the rest, and those that do not answer in time, are taken from the disk.
//!
//! That is an estimate, and is only for showing. Whatever destroys something goes by [`Allocator::count_usage`].

use std::cell::{Cell, RefCell};
use std::time::Duration;

use allmend_cluster::View;
use allmend_device::Disk;
use allmend_env::{self as env, Instant};
use allmend_format::{BLOCK_BYTES, Block, NodeId, Slot, Superblock};
use futures::future::join_all;
use rustc_hash::{FxHashMap, FxHashSet};
use serde::{Deserialize, Serialize};

use super::Allocator;
use super::groups::is_stalled;
use super::treasurer::Promises;
use crate::certainty::Figure;
use crate::peers::{Channel, Question};
use crate::{Error, Result, Usage, read_superblock};

const TOTALS: Question<(), Option<Totals>> = Question::new(Channel::Totals);
const SUM: Question<(), Option<(Totals, Duration)>> = Question::new(Channel::Sum);

/// How long the other nodes' figures are reused, and how long one is waited for.
const FRESH: Duration = Duration::from_millis(100);

/// For so long, what a node has said is newer than what it has written home.
const NEWER_THAN_DISK: Duration = Duration::from_secs(2);

/// A read without a lock may overlap a write, and is then repeated.
const READS_MAX: usize = 3;

/// The newest totals that this node has heard of, slot by slot.
#[derive(Default)]
pub(crate) struct Census {
    /// Each with when it was learned.
    pub(super) totals: RefCell<FxHashMap<Slot, (Totals, Instant)>>,
    /// The slots of which nothing is known, and what the groups suggest that they have together.
    inferred: RefCell<(Vec<Slot>, Totals)>,
    /// The view in which the disk's were last read. A slot without an owner changes only with the view.
    read_in_view: Cell<Option<u64>>,
    /// When the nodes were last asked. Held while they are.
    asked: tokio::sync::Mutex<Option<Instant>>,
    /// The sum for the other slots, and when it was right. Held while it is asked for.
    others: tokio::sync::Mutex<Option<(Totals, Instant)>>,
    pub(super) promises: Promises,
}

/// Whom a census asks, besides the disk.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Asks {
    Members,
    Nobody,
}

#[derive(Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Totals {
    used_blocks: i64,
    files: i64,
}

impl Totals {
    fn of(head: &Block) -> Self {
        let summary = head.ledger().summary;
        Self { used_blocks: summary.used_blocks.get(), files: summary.files.get() }
    }

    fn sum<'a>(all: impl Iterator<Item = &'a Self>) -> Self {
        all.fold(Self::default(), |sum, it| Self {
            used_blocks: sum.used_blocks.saturating_add(it.used_blocks),
            files: sum.files.saturating_add(it.files),
        })
    }
}

fn add_up<'a>(superblock: &Superblock, totals: impl Iterator<Item = &'a Totals>) -> Usage {
    let (sum, blocks) = (Totals::sum(totals), superblock.space_blocks());
    let free_blocks = blocks.saturating_sub(sum.used_blocks.max(0) as u64);
    Usage { blocks, free_blocks, files: sum.files.max(0) as u64 + 1 }
}

/// How full the volume on `disk` was at each node's last checkpoint, a second or two ago. It asks no node and takes no
/// lock. `None` if a ledger cannot be read.
#[allmend_env::boxed]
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
    #[allmend_env::boxed]
    pub async fn statfs(&self) -> Result<Usage> {
        let (me, mut others) = (self.cluster.me(), self.census.others.lock().await);
        if others.is_none_or(|(_, as_of)| as_of.elapsed() > FRESH) {
            let asked_at = env::now();
            let (sum, age) = match self.ask_treasurer().await {
                Ok(answer) => answer,
                Err(asks) => self.sum_without(me.slot, asks).await?,
            };
            *others = Some((sum, asked_at - age.min(FRESH)));
        }
        let all = Vec::from_iter(others.iter().map(|(sum, _)| *sum).chain(self.own_totals()));
        Ok(add_up(&self.superblock, all.iter()))
    }

    /// The same, by asking every member and reading every other ledger now. It is exact only if all of that has worked.
    pub(crate) async fn count_usage(&self) -> Result<Figure<Usage>> {
        let (view, mut views) = (self.cluster.view(), self.cluster.views());
        // The slots are not counted at one instant, so space that one frees and another takes could count twice. At the
        // instant between two counts, each had no less than the smaller of its two.
        let count = async {
            let (first, second) = (self.count_slots(&view).await?, self.count_slots(&view).await?);
            let is_current = self.cluster.read_view_number().await.is_ok_and(|it| it == view.number);
            let least = |(one, other): (Totals, Totals)| {
                if one.used_blocks < other.used_blocks { one } else { other }
            };
            let both = first.zip(second).filter(|_| is_current);
            Result::<_>::Ok(
                both.map(|(first, second)| Vec::from_iter(first.into_iter().zip(second).map(least))),
            )
        };
        let counted = tokio::select! {
            biased;
            _ = self.cluster.stopped() => return Err(Error::Stopped),
            _ = views.wait_for(|now| now.number != view.number || is_stalled(now)) => None,
            counted = count => counted?,
        };
        Ok(match counted {
            Some(totals) => Figure::Exact(add_up(&self.superblock, totals.iter())),
            None => Figure::Estimate(self.statfs().await?),
        })
    }

    /// The totals of each slot, unless one is not to be had. Members are waited for.
    async fn count_slots(&self, view: &View) -> Result<Option<Vec<Totals>>> {
        let members = FxHashMap::from_iter(view.members.iter().map(|it| (it.node.slot, it.node)));
        let count = async |(slot, head): (Slot, Option<Block>)| match members.get(&slot) {
            Some(node) if *node == self.cluster.me() => self.own_totals(),
            Some(node) => self.ask(*node, TOTALS, &()).await.ok()?,
            None => head.as_ref().map(Totals::of),
        };
        Ok(join_all(self.read_ledger_heads().await?.into_iter().map(count)).await.into_iter().collect())
    }

    /// The sum for all other slots, and its age. Failing that, whom this node is to ask for itself.
    async fn ask_treasurer(&self) -> Result<(Totals, Duration), Asks> {
        let treasurer = self.first_member().filter(|it| *it != self.cluster.me()).ok_or(Asks::Members)?;
        let ask = self.ask(treasurer, SUM, &());
        // If all turned to each other whenever the treasurer is slow, they would make it slower.
        env::timeout(2 * FRESH, ask).await.map_err(|_| Asks::Nobody)?.ok().flatten().ok_or(Asks::Members)
    }

    /// The sum for all slots but one, and its age.
    async fn sum_without(&self, slot: Slot, asks: Asks) -> Result<(Totals, Duration)> {
        let mut asked = self.census.asked.lock().await;
        if asked.is_none_or(|asked| asked.elapsed() > FRESH) {
            self.take_census(asks).await?;
            *asked = Some(env::now());
        }
        let mut totals = self.census.totals.borrow_mut();
        totals.extend(self.own_totals().map(|own| (self.cluster.me().slot, (own, env::now()))));
        let (missing, inferred) = &*self.census.inferred.borrow();
        let others = totals.iter().filter(|(other, _)| **other != slot).map(|(_, (totals, _))| totals);
        let inferred = Some(inferred).filter(|_| *missing != [slot]);
        Ok((Totals::sum(others.chain(inferred)), asked.map_or(Duration::ZERO, |asked| asked.elapsed())))
    }

    /// Brings the totals of all other slots up to date.
    async fn take_census(&self, asks: Asks) -> Result<()> {
        let (view, Census { totals, promises, read_in_view, .. }) = (self.cluster.view(), &self.census);
        promises.settled.borrow_mut().retain(|node| view.standing(*node).is_some());
        let is_settled = |node: &NodeId| promises.settled.borrow().contains(node);
        let members = || view.members.iter().map(|member| member.node);
        let ask = async |node: NodeId| {
            let told: Option<Totals> = env::timeout(FRESH, self.ask(node, TOTALS, &())).await.ok()?.ok()?;
            totals.borrow_mut().insert(node.slot, (told.filter(|_| !is_settled(&node))?, env::now()))
        };
        join_all(
            Vec::from_iter(members().filter(|it| asks == Asks::Members && !is_settled(it)))
                .into_iter()
                .map(ask),
        )
        .await;

        let is_recent =
            |slot| totals.borrow().get(&slot).is_some_and(|(_, at)| at.elapsed() < NEWER_THAN_DISK);
        let is_heard = |node: &NodeId| is_settled(node) || asks == Asks::Members && is_recent(node.slot);
        // A growth adds slots within a view.
        let lacks_slots = totals.borrow().len() < self.superblock.slots.into();
        if read_in_view.get() != Some(view.number) || lacks_slots || !members().all(|node| is_heard(&node)) {
            let heads = self.read_ledger_heads().await?;
            read_in_view.set(heads.iter().all(|(_, head)| head.is_some()).then_some(view.number));
            let heard = FxHashSet::from_iter(members().filter(is_heard).map(|node| node.slot));
            for (slot, head) in heads.into_iter().filter(|(slot, _)| !heard.contains(slot)) {
                match head {
                    Some(head) => _ = totals.borrow_mut().insert(slot, (Totals::of(&head), env::now())),
                    None if is_recent(slot) => {}
                    None => _ = totals.borrow_mut().remove(&slot),
                }
            }
        }
        self.infer_missing().await
    }

    /// Makes up for the ledgers that cannot be read. One slot's totals can be many times the volume, of either sign.
    async fn infer_missing(&self) -> Result<()> {
        let Census { totals, inferred, .. } = &self.census;
        let missing =
            Vec::from_iter(self.superblock.all_slots().filter(|it| !totals.borrow().contains_key(it)));
        if missing != inferred.borrow().0 {
            let mut together = Totals::default();
            if !missing.is_empty() {
                let taken = self.superblock.space_blocks().saturating_sub(self.free_in_groups_max().await?);
                let known = Totals::sum(totals.borrow().values().map(|(totals, _)| totals));
                together.used_blocks = (taken as i64).saturating_sub(known.used_blocks);
            }
            inferred.replace((missing, together));
        }
        Ok(())
    }

    /// Buffered writes count as used: their space is promised.
    pub(super) fn own_totals(&self) -> Option<Totals> {
        let mut totals = self.ledger.borrow().head().map(Totals::of)?;
        let unplaced = self.files.upgrade().map_or(0, |files| files.unplaced_blocks());
        totals.used_blocks = totals.used_blocks.saturating_add_unsigned(unplaced);
        Some(totals)
    }

    pub(crate) fn serve_totals(&self) {
        self.serve_from(self.this.clone(), TOTALS, async |allocator, _, (): ()| allocator.own_totals());
        self.serve_from(self.this.clone(), SUM, async |allocator, from, (): ()| {
            allocator.sum_without(from.slot, Asks::Members).await.ok()
        });
        self.hear_promises();
    }
}
