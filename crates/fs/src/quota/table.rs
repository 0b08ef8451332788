//! What the quota file says: the quotas, how they nest, and where their counters lie.

use std::collections::{BTreeMap, BTreeSet};

use allmend_format::inode::{Flag, Inode};
use allmend_format::quota::{Quota, QuotaId, QuotaState};
use allmend_format::trash::Policy;
use allmend_format::{BlockAddr, FileId};

/// One version of the quota file.
#[derive(Default)]
pub(crate) struct QuotaTable {
    /// That of the file's inode. Zero until the file has been read.
    pub version: u64,
    pub quotas: BTreeMap<QuotaId, Quota>,
    /// For each page that every slot has, where those lie, by slot.
    pub pages: Vec<Vec<BlockAddr>>,
    walk: Option<Relabelling>,
}

/// The relabelling of one tree, whose quota is being added or removed.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) struct Relabelling {
    pub quota: QuotaId,
    pub top: FileId,
    pub old: Option<QuotaId>,
    pub new: Option<QuotaId>,
}

impl QuotaTable {
    pub fn new(version: u64, quotas: Vec<Quota>, pages: Vec<Vec<BlockAddr>>) -> Self {
        let walk = quotas.iter().find_map(|&Quota { id, top, outer, state, .. }| match state {
            QuotaState::Adding => Some(Relabelling { quota: id, top, old: outer, new: Some(id) }),
            QuotaState::Removing => Some(Relabelling { quota: id, top, old: Some(id), new: outer }),
            QuotaState::Active | QuotaState::Retired => None,
        });
        Self { version, quotas: quotas.into_iter().map(|quota| (quota.id, quota)).collect(), pages, walk }
    }

    /// The relabelling that is under way, if any is.
    pub fn walk(&self) -> Option<Relabelling> {
        self.walk
    }

    /// The quotas that a file with `label` counts against, from the innermost outwards.
    pub fn around(&self, label: Option<QuotaId>) -> impl Iterator<Item = &Quota> {
        let find = |id: Option<QuotaId>| self.quotas.get(&id?);
        // A damaged table could lead in a circle.
        std::iter::successors(find(label), move |quota| find(quota.outer)).take(self.quotas.len())
    }

    /// The innermost of those that somebody has set as a quota.
    pub fn set_around(&self, label: Option<QuotaId>) -> Option<QuotaId> {
        self.outermost_mere_trash(label).map_or(label, |outermost| outermost.outer)
    }

    /// The last of those that come before that one.
    pub fn outermost_mere_trash(&self, label: Option<QuotaId>) -> Option<&Quota> {
        self.around(label).take_while(|quota| quota.is_only_for_trash).last()
    }

    /// The innermost of those that has a trash, and what that keeps.
    pub fn trash_around(&self, label: Option<QuotaId>) -> Option<(QuotaId, Policy)> {
        self.around(label).find_map(|quota| Some((quota.id, quota.trash?)))
    }

    /// The quota that has been set on `dir`.
    pub fn on(&self, dir: FileId) -> Option<&Quota> {
        self.quotas
            .values()
            .find(|quota| quota.top == dir && matches!(quota.state, QuotaState::Adding | QuotaState::Active))
    }

    /// What each trash keeps.
    pub fn policies(&self) -> impl Iterator<Item = Policy> {
        self.quotas.values().filter_map(|quota| quota.trash)
    }

    /// Whether `tree` is known to have no trash.
    pub fn has_given_up_trash(&self, tree: QuotaId) -> bool {
        self.quotas.get(&tree).is_some_and(|quota| quota.trash.is_none())
    }

    /// The lowest number that no quota has, and that is not `taken`.
    pub fn vacant_id(&self, taken: &BTreeSet<QuotaId>) -> Option<QuotaId> {
        QuotaId::all().find(|id| !self.quotas.contains_key(id) && !taken.contains(id))
    }
}

impl Relabelling {
    /// Whether there is work left in or below a `file` that the walk has to find by its name.
    pub fn awaits(&self, file: FileId, inode: &Inode) -> bool {
        file != self.top && (inode.quota.get() == self.old || inode.has(Flag::Relabelling))
    }
}
