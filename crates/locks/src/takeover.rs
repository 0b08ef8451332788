//! Becoming the first keeper of a partition.
//!
//! The view says who *should* keep a partition; one sector on the disk says who last *did*. Views can be
//! skipped and takeovers can overlap, but the sector changes by compare-and-write, and nobody decides
//! anything before their write has succeeded. So the epochs that ever grant form one line, and each starts
//! from a sealed copy of the one before. Any step may be cut short or repeated.

use std::rc::Rc;
use std::time::Duration;

use allmend_cluster::{BLOCKED_AFTER, Blockage, Patience, Standing};
use allmend_device::Swap;
use allmend_env::{failpoint, random, reached, sleep};
use allmend_format::keepers::KeeperRecord;
use allmend_format::{InSector, SECTOR_BYTES, Sector};
use bytes::Bytes;
use futures::StreamExt;
use futures::future::join_all;
use futures::stream::FuturesUnordered;

use crate::census;
use crate::keeper::{Awaited, Plan};
use crate::message::{Call, Epoch, Reply};
use crate::node::Node;
use crate::placement::Partition;

/// How long one old keeper has to send its table before the next is asked as well.
const HEAD_START: Duration = Duration::from_millis(15);

/// The pause after an attempt that failed for a reason which may last.
const RETRY_DELAY: Duration = Duration::from_millis(500);

/// Why an attempt failed.
enum Failure {
    /// Another takeover came between. Ours starts again from its record.
    Overtaken,
    /// A new keeper is gone, or a member's answer made no sense.
    Refused,
    Disk(allmend_device::Error),
}

impl From<allmend_device::Error> for Failure {
    fn from(error: allmend_device::Error) -> Self {
        Self::Disk(error)
    }
}

/// Tries until this node is first keeper, or is no longer meant to be.
pub(crate) async fn run(node: Rc<Node>, partition: Partition) {
    let mut patience = None;
    while let Some(plan) = node.with_newest_view(|state| state.keeper.plan(&state.post, partition)) {
        let takeover = Takeover { node: &node, plan };
        let attempt = async {
            match takeover.attempt().await {
                Ok(()) => {}
                Err(Failure::Overtaken) => reached("a takeover was overtaken"),
                Err(Failure::Refused) => sleep(RETRY_DELAY).await,
                Err(Failure::Disk(error)) => {
                    tracing::warn!("cannot take over lock partition {}: {error}", partition.0);
                    if patience.get_or_insert_with(|| Patience::new(BLOCKED_AFTER)).is_spent() {
                        tracing::error!(
                            "calls that need lock partition {} fail, for want of sector {}; \
                             see to the disk, or stop every node and run `allmend fsck --repair`",
                            partition.0,
                            takeover.offset() / SECTOR_BYTES as u64
                        );
                        node.cluster.report_blockage(Blockage::Partition(partition.0));
                    }
                    sleep(RETRY_DELAY).await;
                }
            }
        };
        tokio::select! {
            biased;
            () = takeover.outdated() => reached("the view changed in the middle of a takeover"),
            () = attempt => {}
        }
    }
}

fn epoch_of(record: &KeeperRecord) -> Epoch {
    Epoch { view: record.epoch, detour: record.detour }
}

struct Takeover<'a> {
    node: &'a Node,
    plan: Plan,
}

impl Takeover<'_> {
    /// Gets the table from the previous keepers or else from the holders, installs it on the new keepers,
    /// and records them on the disk.
    async fn attempt(&self) -> Result<(), Failure> {
        let Plan { partition, epoch, .. } = self.plan;
        let sector = self.read_sector().await?;
        let mut previous = KeeperRecord::decode(&sector, self.node.cluster.superblock().volume, partition.0);
        if let Some(later) = previous.take_if(|previous| epoch_of(previous) >= epoch) {
            let newest = self.node.cluster.read_view_number().await.map_err(|_| Failure::Refused)?;
            self.node.with_newest_view(|state| state.follow(partition, epoch_of(&later)));
            if self.node.route(partition).0 > epoch && newest >= later.epoch {
                return Err(Failure::Overtaken);
            }
            // A view is durable before any record names it, so this record is damaged or left over, and
            // nobody grants under it. To wait for the view that outdates it might be to wait for ever.
            reached("a keepers' record named no later view that exists");
        }

        failpoint("locks.takeover.before_seal").await;
        let table = match self.seal(previous).await {
            Some(table) => table,
            // The old keepers also drop their copies when somebody else has succeeded them.
            None if self.read_sector().await? != sector => return Err(Failure::Overtaken),
            None => census::rebuild(self.node, partition, epoch).await.ok_or(Failure::Refused)?,
        };

        failpoint("locks.takeover.after_seal").await;
        self.install(table).await?;

        failpoint("locks.takeover.after_install").await;
        self.record(sector).await?;

        failpoint("locks.takeover.after_record").await;
        self.node.with_newest_view(|state| state.keeper.recorded(&mut state.post, partition, epoch));
        Ok(())
    }

    /// Returns once the view or a detour names other keepers than the plan does.
    async fn outdated(&self) {
        while let (epoch, keepers) = self.node.route(self.plan.partition)
            && keepers == self.plan.keepers
        {
            self.node.route_after(self.plan.partition, epoch).await;
        }
    }

    /// Seals any one of the previous keepers, which stops them all. Waits until one has answered or all
    /// are known to have nothing.
    async fn seal(&self, previous: Option<KeeperRecord>) -> Option<Bytes> {
        let (epoch, mut keepers) = previous.map(|previous| (epoch_of(&previous), previous.keepers))?;
        let placement = self.node.placement();
        if keepers.iter().any(|keeper| placement.standing(*keeper) == Some(Standing::Suspect)) {
            reached("a suspected keeper was replaced");
        }
        keepers.retain(|keeper| placement.may_be_alive(*keeper));
        keepers.sort_by_key(|keeper| {
            (
                *keeper != self.node.cluster.me(),
                !self.plan.keepers.contains(keeper),
                !placement.is_responsive(*keeper),
            )
        });
        let mut answers: FuturesUnordered<_> = (keepers.iter().copied().zip(0..))
            .map(|(keeper, turn)| async move {
                sleep(HEAD_START * turn).await;
                (keeper, self.node.call(keeper, Call::Seal(self.plan.partition, epoch)).await)
            })
            .collect();
        loop {
            self.awaiting(Awaited::Any(keepers.clone()));
            match answers.next().await {
                Some((_, Some(Reply::Table(table)))) => return Some(table),
                Some((unable, _)) => keepers.retain(|keeper| *keeper != unable),
                None => {
                    reached("all keepers of a partition were dead");
                    return None;
                }
            }
        }
    }

    /// Gives `table` to every new keeper.
    async fn install(&self, table: Bytes) -> Result<(), Failure> {
        let Plan { partition, epoch, ref keepers } = self.plan;
        self.awaiting(Awaited::All(keepers.to_vec()));
        // The others first, so that they are at work while we are.
        let calls = keepers.iter().rev().map(|keeper| {
            self.node.call(*keeper, Call::Install(partition, epoch, keepers.clone(), table.clone()))
        });
        let installed = join_all(calls).await.iter().all(|reply| matches!(reply, Some(Reply::Installed)));
        installed.then_some(()).ok_or(Failure::Refused)
    }

    /// Replaces `expected`, the record of the keepers from whom the table came, with this epoch's.
    ///
    /// The read of `expected` needed no flush: this node acts only after a durable write of its own that
    /// compared against it.
    async fn record(&self, mut expected: Sector) -> Result<(), Failure> {
        let Plan { partition, epoch, ref keepers } = self.plan;
        let record = KeeperRecord {
            epoch: epoch.view,
            detour: epoch.detour,
            attempt: random(),
            keepers: keepers.to_vec(),
        };
        let ours = record.encode(self.node.cluster.superblock().volume, partition.0);
        while self.node.cluster.disk().compare_and_write(self.offset(), &expected, &ours).await?
            == Swap::Miscompare
        {
            // A command that was sent twice miscompares against itself.
            expected = self.read_sector().await?;
            if expected != ours {
                return Err(Failure::Overtaken);
            }
        }
        Ok(())
    }

    async fn read_sector(&self) -> Result<Sector, Failure> {
        let bytes = self.node.cluster.disk().read(self.offset(), SECTOR_BYTES as _).await?;
        bytes[..].try_into().map_err(|_| Failure::Refused)
    }

    fn offset(&self) -> u64 {
        self.node.cluster.superblock().keepers_offset(self.plan.partition.0)
    }

    fn awaiting(&self, nodes: Awaited) {
        self.node.with(|state| state.keeper.awaiting(self.plan.partition, nodes));
    }
}
