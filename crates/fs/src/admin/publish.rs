//! Changing the superblock of a mounted volume: one node at a time, and every member hears of each change.
//!
//! A node that joins reads the superblock after it has entered the view, so it either is among those told or sees
//! the change by itself. If the changing node seems dead, its lock is withheld until it has been fenced.

use std::rc::Rc;

use allmend_cluster::Timing;
use allmend_env::{failpoint, sleep};
use allmend_format::{Feature, Features, Superblock};
use allmend_locks::Mode;
use futures::future::join_all;

use crate::mkfs::write_superblock;
use crate::peers::GROWN;
use crate::volume::NoAnswer;
use crate::{Error, Fs, Lock, VolumeError};

impl Fs {
    /// Runs `change` with the newest superblock, under the lock that keeps other changes of it out.
    pub(super) async fn change_superblock(
        &self,
        change: impl Future<Output = Result<(), VolumeError>>,
    ) -> Result<(), VolumeError> {
        let _turn = self.background_turn().ok_or(Error::Stopped)?;
        let alone = async {
            let _guard = self.locks.lock(Lock::Growth.key(), Mode::Exclusive).await.map_err(Error::from)?;
            self.learn_superblock().await?;
            change.await
        };
        tokio::select! {
            biased;
            changed = alone => changed,
            _ = self.cluster.stopped() => Err(Error::Stopped.into()),
        }
    }

    /// Writes `superblock`, and returns once every member has read it or has been fenced.
    pub(super) async fn publish(&self, superblock: &Superblock) -> Result<(), VolumeError> {
        write_superblock(self.disk.raw(), superblock).await?;
        failpoint("fs.grow.before_telling").await;
        self.cluster.refresh_view(self.cluster.read_view_number().await?).await;
        let view = self.cluster.view();
        let told = view.members.iter().map(async |member| {
            let read = match self.ask(member.node, GROWN, &()).await {
                Ok(read) => read,
                Err(NoAnswer::Gone) => Ok(()),
                Err(_) => Err("it gives no answer".to_owned()),
            };
            read.map_err(|why| VolumeError::Unfinished(format!("node {} cannot follow: {why}", member.node)))
        });
        join_all(told).await.into_iter().collect()
    }

    /// Reads the superblock again whenever a member has changed it.
    pub(crate) fn follow_superblock(&self) {
        self.serve(GROWN, async |fs, _, (): ()| {
            failpoint("fs.grow.before_learning").await;
            match fs.learn_superblock().await {
                // The publisher will hear that this node has gone.
                Err(VolumeError::Disk(allmend_device::Error::Fenced)) => fs.fall_silent().await,
                read => read.map_err(|error| error.to_string()),
            }
        });
    }

    /// Reads the superblock for as long as a feature is announced and not active. Whoever makes it active may die before
    /// it has told this node.
    pub(crate) async fn follow_unfinished_features(self: Rc<Self>) {
        while !self.cluster.features().contains(Features::OF_NEW_VOLUMES) {
            sleep(Timing::LEASE).await;
            let known = self.cluster.features();
            if Feature::ALL.iter().any(|it| known.is_announced(*it) && !known.is_active(*it)) {
                _ = self.learn_superblock().await;
            }
        }
    }

    async fn learn_superblock(&self) -> Result<(), VolumeError> {
        self.superblock.refresh(self.disk.raw()).await?;
        self.cluster.learn_features(self.superblock.features).await;
        self.trash.may_have_begun.notify_one();
        Ok(())
    }
}
