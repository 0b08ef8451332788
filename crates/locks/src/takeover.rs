//! Becoming the master of a partition.
//!
//! The view says who *should* master a partition; one sector on the disk says who last *did*. Views can be
//! skipped and takeovers can overlap, but the sector changes by compare-and-write, and nobody decides
//! anything before their write has succeeded. So the epochs that ever grant form one line, and each starts
//! from a sealed copy of the one before. Any step may be cut short or repeated.

use std::rc::Rc;
use std::time::Duration;

use allmend_cluster::Standing;
use allmend_device::Swap;
use allmend_env::{failpoint, random, reached, sleep};
use allmend_format::masters::MasterRecord;
use allmend_format::{InSector, SECTOR_BYTES, Sector};
use bytes::Bytes;
use futures::StreamExt;
use futures::future::join_all;
use futures::stream::FuturesUnordered;

use crate::manager::Manager;
use crate::master::{Awaited, TakeoverPlan};
use crate::message::{Call, Epoch, Reply};
use crate::placement::Partition;
use crate::rebuild;

/// How long one old replica has to send its table before the next is asked as well.
const HEAD_START: Duration = Duration::from_millis(15);

/// The pause after an attempt that failed for a reason which may last.
const RETRY_DELAY: Duration = Duration::from_millis(500);

/// Why an attempt failed.
enum TakeoverError {
    /// Another takeover came between. Ours starts again from its record.
    Overtaken,
    /// A new replica is gone, or a member's answer made no sense.
    Refused,
    Disk(allmend_device::Error),
}

impl From<allmend_device::Error> for TakeoverError {
    fn from(error: allmend_device::Error) -> Self {
        Self::Disk(error)
    }
}

/// Tries until this node is master, or is no longer meant to be.
pub(crate) async fn run(manager: Rc<Manager>, partition: Partition) {
    while let Some(plan) = manager.with_newest_view(|state| state.master.plan(&state.outbox, partition)) {
        let takeover = Takeover { manager: &manager, plan };
        let attempt = async {
            match takeover.attempt().await {
                Ok(()) => {}
                Err(TakeoverError::Overtaken) => reached("a takeover was overtaken"),
                Err(TakeoverError::Refused) => sleep(RETRY_DELAY).await,
                Err(TakeoverError::Disk(error)) => {
                    tracing::warn!("cannot take over lock partition {}: {error}", partition.0);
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

struct Takeover<'a> {
    manager: &'a Manager,
    plan: TakeoverPlan,
}

impl Takeover<'_> {
    /// Gets the table from the previous replicas or else from the holders, installs it on the new replicas,
    /// and records them on the disk.
    async fn attempt(&self) -> Result<(), TakeoverError> {
        let TakeoverPlan { partition, epoch, .. } = self.plan;
        let sector = self.read_sector().await?;
        let mut previous =
            MasterRecord::decode(&sector, self.manager.cluster.superblock().volume, partition.0);
        if let Some(later) = previous.take_if(|previous| previous.epoch >= epoch.0) {
            let newest = self.manager.cluster.read_view_number().await.map_err(|_| TakeoverError::Refused)?;
            if newest > epoch.0 && newest >= later.epoch {
                self.manager.view_after(epoch.0).await;
                return Err(TakeoverError::Overtaken);
            }
            // A view is durable before any record names it, so this record is damaged or left over, and
            // nobody grants under it. To wait for the view that outdates it might be to wait for ever.
            reached("a master record named no later view that exists");
        }

        failpoint("locks.takeover.before_seal").await;
        let table = match self.seal(previous).await {
            Some(table) => table,
            // The old replicas also drop their copies when somebody else has succeeded them.
            None if self.read_sector().await? != sector => return Err(TakeoverError::Overtaken),
            None => {
                rebuild::gather_table(self.manager, partition, epoch).await.ok_or(TakeoverError::Refused)?
            }
        };

        failpoint("locks.takeover.after_seal").await;
        self.install(table).await?;

        failpoint("locks.takeover.after_install").await;
        self.record(sector).await?;

        failpoint("locks.takeover.after_record").await;
        self.manager.with_newest_view(|state| state.master.recorded(&mut state.outbox, partition, epoch));
        Ok(())
    }

    /// Returns once the view names other replicas than the plan does.
    async fn outdated(&self) {
        while let placement = self.manager.placement()
            && *placement.replica_set(self.plan.partition) == *self.plan.replica_set
        {
            self.manager.view_after(placement.view_number).await;
        }
    }

    /// Seals any one of the previous replicas, which stops them all. Waits until one has answered or all
    /// are known to have nothing.
    async fn seal(&self, previous: Option<MasterRecord>) -> Option<Bytes> {
        let MasterRecord { epoch, replicas: mut replica_set, .. } = previous?;
        let placement = self.manager.placement();
        if replica_set.iter().any(|replica| placement.standing(*replica) == Some(Standing::Suspect)) {
            reached("a suspected replica was replaced");
        }
        replica_set.retain(|replica| placement.may_be_alive(*replica));
        replica_set.sort_by_key(|replica| {
            (*replica != self.manager.cluster.me(), !placement.is_responsive(*replica))
        });
        let mut answers: FuturesUnordered<_> = (replica_set.iter().copied().zip(0..))
            .map(|(replica, turn)| async move {
                sleep(HEAD_START * turn).await;
                (replica, self.manager.call(replica, Call::Seal(self.plan.partition, Epoch(epoch))).await)
            })
            .collect();
        loop {
            self.awaiting(Awaited::Any(replica_set.clone()));
            match answers.next().await {
                Some((_, Some(Reply::Table(table)))) => return Some(table),
                Some((unable, _)) => replica_set.retain(|replica| *replica != unable),
                None => {
                    reached("all replicas of a partition were dead");
                    return None;
                }
            }
        }
    }

    /// Gives `table` to every new replica.
    async fn install(&self, table: Bytes) -> Result<(), TakeoverError> {
        let TakeoverPlan { partition, epoch, ref replica_set } = self.plan;
        self.awaiting(Awaited::All(replica_set.to_vec()));
        // The others first, so that they are at work while we are.
        let calls = replica_set.iter().rev().map(|replica| {
            self.manager.call(*replica, Call::Install(partition, epoch, replica_set.clone(), table.clone()))
        });
        let installed = join_all(calls).await.iter().all(|reply| matches!(reply, Some(Reply::Installed)));
        installed.then_some(()).ok_or(TakeoverError::Refused)
    }

    /// Replaces `expected`, the record of the replicas from whom the table came, with this epoch's.
    ///
    /// The read of `expected` needed no flush: this node acts only after a durable write of its own that
    /// compared against it.
    async fn record(&self, mut expected: Sector) -> Result<(), TakeoverError> {
        let TakeoverPlan { partition, epoch, ref replica_set } = self.plan;
        let record = MasterRecord { epoch: epoch.0, attempt: random(), replicas: replica_set.to_vec() };
        let ours = record.encode(self.manager.cluster.superblock().volume, partition.0);
        while self.manager.cluster.disk().compare_and_write(self.offset(), &expected, &ours).await?
            == Swap::Miscompare
        {
            // A command that was sent twice miscompares against itself.
            expected = self.read_sector().await?;
            if expected != ours {
                return Err(TakeoverError::Overtaken);
            }
        }
        Ok(())
    }

    async fn read_sector(&self) -> Result<Sector, TakeoverError> {
        let bytes = self.manager.cluster.disk().read(self.offset(), SECTOR_BYTES as _).await?;
        bytes[..].try_into().map_err(|_| TakeoverError::Refused)
    }

    fn offset(&self) -> u64 {
        self.manager.cluster.superblock().master_record_offset(self.plan.partition.0)
    }

    fn awaiting(&self, nodes: Awaited) {
        self.manager.with(|state| state.master.awaiting(self.plan.partition, nodes));
    }
}
