//! A quota's life: setting it, changing its limits, and removing it.
//!
//! Each step is one change of one record, made only if the file is still as it was read. The relabelling between the
//! steps is done in the background, by the node that was asked or, once the view has changed, by the first active one.

mod file;
mod prune;
mod relabel;
mod report;

use std::collections::BTreeSet;
use std::rc::Rc;
use std::time::Duration;

use allmend_env::{self as env, failpoint};
use allmend_format::FileId;
use allmend_format::quota::{Limits, Quota, QuotaId, QuotaState};
use allmend_locks::Mode;
use futures::{StreamExt, TryStreamExt, stream};
use serde::{Deserialize, Serialize};

pub(crate) use self::relabel::unless_deleted;
pub use self::report::{QuotaReport, Statfs};
use crate::quota::Relabelling;
use crate::{Error, Fs, Lock, Result};

/// How soon a node looks again at a relabelling that another is doing, or that has failed.
const RETRY: Duration = Duration::from_millis(200);

/// The longest pause before it tries again what it could not read.
const DAMAGE_RETRY_MAX: Duration = Duration::from_secs(600);

/// How many tops are looked at side by side.
const STATS_IN_FLIGHT: usize = 32;

/// A change of a quota's limits.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct LimitChange {
    /// Of data and metadata.
    pub blocks: NewLimit,
    /// Of any kind.
    pub files: NewLimit,
}

/// What becomes of one limit.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub enum NewLimit {
    /// It stays as it is.
    #[default]
    Keep,
    /// There is none from now on. The use is still counted.
    Lift,
    /// It becomes this, even if more is used already.
    Set(u64),
}

impl LimitChange {
    fn applied_to(self, old: Limits) -> Limits {
        let apply = |new: NewLimit, old| match new {
            NewLimit::Keep => old,
            NewLimit::Lift => None,
            NewLimit::Set(limit) => Some(limit),
        };
        Limits { blocks: apply(self.blocks, old.blocks), files: apply(self.files, old.files) }
    }
}

impl Fs {
    /// Changes the limits of the tree below `dir`. If it had no quota, its files are then counted in the background,
    /// and until that is done no other quota can be added or removed.
    #[allmend_env::boxed]
    pub async fn set_quota(&self, dir: FileId, change: LimitChange) -> Result<()> {
        self.change_quota(dir, |quota, _| {
            (quota.limits, quota.is_only_for_trash) = (change.applied_to(quota.limits), false)
        })
        .await
    }

    /// Has `change` work on the record for `dir`, and tells it whether that is a new one.
    pub(super) async fn change_quota(&self, dir: FileId, change: impl Fn(&mut Quota, bool)) -> Result<()> {
        self.live_directory(dir).await?;
        self.make_quota_file().await?;
        let mut has_pruned = false;
        loop {
            let table = self.read_quotas().await?;
            // A new quota must not be taken for the tree of records that a repair has left without one.
            let taken = if table.on(dir).is_none() {
                self.trees_with_records().await?.whole()?
            } else {
                BTreeSet::new()
            };
            let mut quota = match (table.on(dir), table.vacant_id(&taken)) {
                (Some(quota), _) => *quota,
                _ if table.walk().is_some() => return Err(self.why_busy()),
                (None, Some(id)) if id.page() < table.pages.len() => {
                    let outer = self.live_directory(dir).await?.quota.get();
                    Quota {
                        id,
                        top: dir,
                        outer,
                        limits: Limits::default(),
                        trash: None,
                        is_only_for_trash: false,
                        state: QuotaState::Adding,
                    }
                }
                _ if !std::mem::replace(&mut has_pruned, true) => {
                    self.prune_quotas(&table).await?;
                    continue;
                }
                (None, Some(id)) => {
                    self.lay_out_counters(id.page()).await?;
                    continue;
                }
                (None, None) => return Err(Error::TooManyQuotas),
            };
            change(&mut quota, table.on(dir).is_none());
            if self.write_quota(&table, &quota, true).await? {
                return self.announce_quotas().await;
            }
        }
    }

    /// Takes the quota off `dir`. Its files are then handed to the quota around it, in the background.
    #[allmend_env::boxed]
    pub async fn remove_quota(&self, dir: FileId) -> Result<()> {
        self.reduce_quota(dir, |quota| {
            if std::mem::replace(&mut quota.is_only_for_trash, quota.trash.is_some()) {
                return Err(Error::NoQuota);
            }
            quota.limits = Limits::default();
            Ok(quota.trash.is_some())
        })
        .await
    }

    /// Has `reduce` take something out of the record for `dir`, and say whether the tree still needs its label.
    pub(super) async fn reduce_quota(
        &self,
        dir: FileId,
        reduce: impl Fn(&mut Quota) -> Result<bool>,
    ) -> Result<()> {
        loop {
            let table = self.read_quotas().await?;
            let mut quota = *table.on(dir).ok_or(Error::NoQuota)?;
            if !reduce(&mut quota)? {
                if table.walk().is_some() {
                    return Err(self.why_busy());
                }
                quota.state = QuotaState::Removing;
            }
            if self.write_quota(&table, &quota, true).await? {
                return self.announce_quotas().await;
            }
        }
    }

    /// Nobody is to wait for a walk that cannot end.
    fn why_busy(&self) -> Error {
        let failure = self.quotas.walk_failure.take();
        failure.inspect(|_| self.quotas.has_work.notify_one()).unwrap_or(Error::QuotaBusy)
    }

    async fn announce_quotas(&self) -> Result<()> {
        if self.quotas.table().walk().is_some() {
            self.quotas.walk_failure.take();
            self.quotas.has_work.notify_one();
        }
        self.publish_quotas().await
    }

    /// Each of `quotas`, with the label that its top has, unless it has no top any more.
    async fn look_at_tops(
        &self,
        quotas: impl Iterator<Item = Quota>,
    ) -> Result<Vec<(Quota, Option<Option<QuotaId>>)>> {
        let look = async |quota: Quota| Ok((quota, self.top_of(&quota).await?.map(|top| top.quota.get())));
        stream::iter(quotas).map(look).buffered(STATS_IN_FLIGHT).try_collect().await
    }

    /// Follows changes that this node was not told of, and does the relabellings that fall to it. Runs for as long as the
    /// node does.
    pub(crate) async fn tend_quotas(self: Rc<Self>) {
        let (cluster, mut was_asked) = (&self.cluster, false);
        let mut views = cluster.views();
        let mut pause = RETRY;
        loop {
            let mut has_failed = false;
            while self.superblock.features.may_have_quota_file() {
                let is_first = views.borrow_and_update().active().next() == Some(cluster.me());
                let Some(turn) = self.background_turn() else { return };
                match self.tend_once(was_asked || is_first).await {
                    Ok(true) => break,
                    Err(error) if error.is_damage() => {
                        self.quotas.walk_failure.replace(Some(error));
                        has_failed = true;
                        break;
                    }
                    Ok(false) => {}
                    Err(error) => tracing::debug!("tending the quotas: {error}"),
                }
                drop(turn);
                env::sleep(RETRY).await;
            }
            if !has_failed {
                self.quotas.walk_failure.take();
            }
            pause = if has_failed { DAMAGE_RETRY_MAX.min(2 * pause) } else { RETRY };
            was_asked = tokio::select! {
                biased;
                () = self.quotas.has_work.notified() => true,
                Ok(()) = views.changed() => false,
                () = env::sleep(pause), if has_failed => was_asked,
            };
        }
    }

    /// False if another node is in the way.
    async fn tend_once(&self, may_walk: bool) -> Result<bool> {
        if self.read_quotas().await?.walk().is_none() || !may_walk {
            return Ok(true);
        }
        let Some(_guard) = self.locks.try_lock(Lock::Relabelling.key(), Mode::Exclusive).await? else {
            return Ok(false);
        };
        if let Some(walk) = self.read_quotas().await?.walk() {
            self.publish_quotas().await?;
            self.relabel_tree(walk).await?;
            failpoint("fs.quota.before_finishing").await;
            self.finish_walk(walk).await?;
            env::spawn(self.strong().relabel_all_unnamed());
            self.publish_quotas().await?;
        }
        Ok(true)
    }

    /// Records where the quotas within a relabelled tree now lie, and then that the walk is over. Commands return on that
    /// mark, so every member must know the rest before it is set.
    async fn finish_walk(&self, walk: Relabelling) -> Result<()> {
        let table = self.read_quotas().await?;
        let neighbours =
            table.quotas.values().filter(|quota| quota.outer == walk.old && quota.id != walk.quota);
        for (quota, outer) in self.look_at_tops(neighbours.copied()).await? {
            if outer == Some(walk.new) {
                self.update_quota(quota.id, |quota| quota.outer = walk.new).await?;
            }
        }
        self.publish_quotas().await?;
        let state = if walk.new == Some(walk.quota) { QuotaState::Active } else { QuotaState::Retired };
        self.update_quota(walk.quota, |quota| quota.state = state).await
    }

    /// Records that the empty tree of the quota `inner` is about to lie in that of `outer`.
    pub(crate) async fn nest_quota(&self, inner: QuotaId, outer: Option<QuotaId>) -> Result<()> {
        self.update_quota(inner, |quota| quota.outer = outer).await?;
        self.publish_quotas().await
    }

    async fn update_quota(&self, id: QuotaId, change: impl Fn(&mut Quota)) -> Result<()> {
        loop {
            let table = self.read_quotas().await?;
            let Some(mut quota) = table.quotas.get(&id).copied() else { return Ok(()) };
            change(&mut quota);
            if self.write_quota(&table, &quota, true).await? {
                return Ok(());
            }
        }
    }
}
