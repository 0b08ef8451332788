//! Refusing a disk or a volume on which a node cannot keep its promises.
//!
//! A running mount goes on with an alert. So does a read-only one, so that the files can be copied elsewhere. Its node
//! refuses every change.

use allmend_cluster::Error::CannotFence;
use allmend_env::refuse_unless_running;
use allmend_format::{Feature, Features};
use allmend_fs::Fs;
use allmend_iscsi::Disk;
use anyhow::{Context, Result, anyhow};

use super::Args;

impl Args {
    /// For a fresh mount, before it writes anything.
    pub(super) async fn check_claims(&self, disk: &Disk) -> Result<()> {
        let features = allmend_fs::read_superblock(disk).await?.features;
        self.judge_claims(disk, features, self.read_only).await
    }

    /// For a fresh mount that has joined.
    pub(super) async fn try_disk(&self, fs: &Fs) -> Result<()> {
        judge(fs.cluster().try_disk().await, self.read_only)
            .with_context(|| format!("cannot mount {}", self.disk.url))
    }

    /// Whether a fresh mount has passed those checks only because it is read-only.
    pub(super) fn is_only_fit_to_read(&self) -> bool {
        self.read_only && !allmend_env::alerts().is_empty()
    }

    /// For a successor. Its jobs need not wait for this.
    pub(super) async fn alert_if_unfit(&self, fs: &Fs) {
        let claims = self.judge_claims(fs.cluster().disk(), fs.cluster().features(), true).await;
        if let Err(error) = claims.and(judge(fs.cluster().try_swaps().await, true)) {
            tracing::warn!("cannot tell whether the disk is fit for a volume: {error:#}");
        }
    }

    async fn judge_claims(&self, disk: &Disk, features: Features, goes_on: bool) -> Result<()> {
        judge(allmend_cluster::check_can_fence(disk).await, goes_on)?;
        let lacking = Feature::REQUIRED.iter().filter(|feature| !features.is_active(**feature));
        let names = Vec::from_iter(lacking.map(Feature::to_string)).join(" ");
        if names.is_empty() {
            return Ok(());
        }
        let url = &self.disk.url;
        refuse(
            &format!(
                "this volume lacks features that keep its files safe. Run `allmend features enable {url} {names}`"
            ),
            goes_on,
        )
    }
}

fn judge(outcome: Result<(), allmend_cluster::Error>, goes_on: bool) -> Result<()> {
    match outcome {
        Err(lack @ CannotFence { .. }) => refuse(&lack.to_string(), goes_on),
        outcome => Ok(outcome?),
    }
}

fn refuse(reason: &str, goes_on: bool) -> Result<()> {
    refuse_unless_running(goes_on, reason)
        .map_err(|_| anyhow!("{reason}. Until then, mount it with --read-only"))
}
