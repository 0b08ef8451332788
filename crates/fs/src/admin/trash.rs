//! Giving a tree a trash, and taking it away.
//!
//! A file knows its tree by the label of a quota. So the policy is part of a quota's record, and a tree that has no quota
//! gets one without limits for as long as it has a trash.

use allmend_format::trash::Policy;
use allmend_format::{Feature, Features, FileId};
use serde::{Deserialize, Serialize};

use crate::{Error, Fs, Result};

/// A change of a tree's [`Policy`]. What is left out stays as it is, or gets its default.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
#[allow(missing_docs, reason = "as in `Policy`")]
pub struct PolicyChange {
    pub keep_seconds: Option<u32>,
    pub min_age_seconds: Option<u32>,
}

impl Fs {
    /// Has what is removed below `dir` kept. If that is no quota's top, its files are first labelled in the background.
    #[allmend_env::boxed]
    pub async fn enable_trash(&self, dir: FileId, change: PolicyChange) -> Result<()> {
        self.live_directory(dir).await?;
        if !self.superblock.features.is_active(Feature::Quotas) {
            return Err(Error::FeatureOff(Feature::Quotas));
        }
        self.begin_to_use(Feature::Trash, Features::allow_trash).await?;
        self.make_trash_file().await?;
        if let Some(quota) = self.read_quotas().await?.on(dir).filter(|quota| quota.trash.is_none()) {
            self.finish_emptying(quota.id).await?;
        }
        self.change_quota(dir, |quota, is_new| {
            let old = quota.trash.unwrap_or_default();
            quota.is_only_for_trash |= is_new;
            quota.trash = Some(Policy {
                keep_seconds: change.keep_seconds.unwrap_or(old.keep_seconds),
                min_age_seconds: change.min_age_seconds.unwrap_or(old.min_age_seconds),
            });
        })
        .await
    }

    /// Takes the trash of `dir` away. What is in it is out of reach at once, and is freed in the background.
    #[allmend_env::boxed]
    pub async fn disable_trash(&self, dir: FileId) -> Result<()> {
        self.reduce_quota(dir, |quota| {
            quota.trash.take().ok_or(Error::NoQuota)?;
            Ok(!std::mem::take(&mut quota.is_only_for_trash))
        })
        .await
    }
}
