//! An administrator who keeps adding and removing quotas, amid the calls and the faults.
//!
//! The clients' directories all lie in one tree, and no limit can be reached. So the model need not know of quotas: any
//! `EXDEV` or `EDQUOT` is a wrong answer. The counters are judged by `fsck`.

use std::time::Duration;

use allmend_env::sleep;
use allmend_format::quota::QuotaState;
use allmend_fs::{Error, Fs, LimitChange, NewLimit};

use crate::dice::{between, one_in, pick, pick_any};
use crate::farm::Farm;

/// More than the quota file takes besides its counters.
const TABLE_BLOCKS: u64 = 8;

impl Farm {
    /// Has some node set or remove the quota of the root, or of the yard within it.
    pub fn start_quota_change(&self) {
        let Some(mount) = pick_any(self.running()) else { return };
        let (fs, layout) = (mount.fs().expect("it is running"), self.layout());
        let (dir, removes) = (pick(&[layout.root, layout.root, layout.yard]), one_in(2));
        let change = LimitChange {
            blocks: pick(&[NewLimit::Lift, NewLimit::Set(1 << 30)]),
            files: NewLimit::Set(between(10_000..=20_000)),
        };
        self.budget.charge(4 * u64::from(self.scenario.slots) + TABLE_BLOCKS);
        tracing::info!(
            "mount {} is to {} the quota of {dir}",
            mount.number,
            if removes { "remove" } else { "set" }
        );
        mount.host.spawn(async move {
            let changed = if removes { fs.remove_quota(dir).await } else { fs.set_quota(dir, change).await };
            assert!(!matches!(changed, Err(Error::Corrupt { .. })), "changing a quota: {changed:?}");
        });
    }
}

/// Waits until no tree is being relabelled and every node answers. Returns how many files the root's quota counts, if it has one.
pub async fn count_at_rest(fs: &Fs) -> Option<Option<u64>> {
    loop {
        let quotas = fs.report_quotas(fs.root()).await.ok()?;
        if quotas.iter().all(|quota| {
            matches!(quota.state, QuotaState::Active | QuotaState::Retired) && !quota.is_estimated
        }) {
            return Some(quotas.iter().find(|quota| quota.is_here).map(|quota| quota.used.files as u64));
        }
        sleep(Duration::from_millis(50)).await;
    }
}
