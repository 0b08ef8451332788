//! Freeing the numbers of quotas that have ended. A volume has only so many.
//!
//! A quota whose directory is in the trash is kept, so that it comes back with that. If no number is vacant, the oldest of
//! those give way. Their directories stay in the trash, and come back without a quota.

use allmend_format::quota::{Quota, QuotaState};
use allmend_locks::Mode;

use super::unless_deleted;
use crate::inode::txn::Edit;
use crate::quota::QuotaTable;
use crate::{Fs, Lock, Result};

/// How many give way at a time, so that not each new quota has to look at all the others.
const GIVING_WAY: usize = 64;

impl Fs {
    /// Deletes the records of the quotas that have no tree, file or record any more.
    pub(super) async fn prune_quotas(&self, table: &QuotaTable) -> Result<()> {
        let ids: Vec<_> = table.quotas.keys().copied().collect();
        let used = self.quotas.total_use(&ids).await?;
        let with_records = self.trees_with_records().await?.whole()?;
        let unused = table
            .quotas
            .values()
            .zip(used)
            .filter(|(_, used)| used.exact().is_some_and(|used| used.files == 0))
            .map(|(quota, _)| *quota)
            .filter(|quota| !with_records.contains(&quota.id));
        let mut in_trash = Vec::new();
        for (quota, _) in self.look_at_tops(unused).await?.into_iter().filter(|(_, outer)| outer.is_none()) {
            let top =
                if quota.state == QuotaState::Retired { None } else { self.may_come_back(quota.top).await? };
            match top.filter(|top| top.inner_quota.get() == Some(quota.id)) {
                Some(top) => in_trash.push((top.changed, quota)),
                None => self.delete_record(&quota).await?,
            }
        }
        if self.quotas.table().vacant_id(&with_records).is_none() && !in_trash.is_empty() {
            tracing::warn!(
                "the volume has as many quotas as it can, so the oldest directories in the trash lose theirs"
            );
            in_trash.sort_by_key(|(removed, _)| *removed);
            for (_, quota) in in_trash.iter().take(GIVING_WAY) {
                if self.take_off_removed_top(quota).await? {
                    self.delete_record(quota).await?;
                }
            }
        }
        Ok(())
    }

    /// Deletes the record of `quota`, unless it has changed.
    async fn delete_record(&self, quota: &Quota) -> Result<()> {
        let table = self.read_quotas().await?;
        if table.quotas.get(&quota.id) == Some(quota) && table.walk().is_none() {
            self.write_quota(&table, quota, false).await?;
        }
        Ok(())
    }

    /// Has the top of `quota` forget it. False if that has been restored.
    async fn take_off_removed_top(&self, quota: &Quota) -> Result<bool> {
        let take_off = self.with_space(async |space| {
            let guard = self.take_lock(Lock::File(quota.top).key(), Mode::Exclusive).await?;
            let top = self.load_orphan(quota.top, guard).await?;
            if top.fields().links != 0 || top.is_prepared() {
                return Ok(false);
            }
            let mut edit = Edit::new(self, &top, space);
            edit.fields().inner_quota = None.into();
            self.commit([edit]).await.map(|_| true)
        });
        Ok(unless_deleted(take_off.await)?.unwrap_or(true))
    }
}
