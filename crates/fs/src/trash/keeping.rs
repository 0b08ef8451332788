//! Whether a removed name is kept, and by which trash.
//!
//! **The directory that loses the name decides,** since a file with several names has only one label. And it is the name's
//! age that counts. Programs save by putting a new file in the place of the old, so a new file takes over the age of the one
//! that it replaces, or that has just left its name. What cannot be shown to be young is kept.

use std::cell::RefCell;
use std::time::Duration;

use allmend_env::{self as env, Instant};
use allmend_format::FileId;
use allmend_format::inode::Flag;
use allmend_format::quota::QuotaId;
use allmend_format::trash::Policy;
use rustc_hash::FxHashMap;

use crate::inode::txn::Edit;
use crate::inode::{Exclusive, age};
use crate::names::Keeping;
use crate::{Error, Fs, Result};

/// A name that this node fills again within this time has been saved anew.
const SAVE_GAP: Duration = Duration::from_secs(2);

/// The names that this node has just taken from files: how old they were, and when that was.
#[derive(Default)]
pub(super) struct Vacated(RefCell<FxHashMap<Name, (Duration, Instant)>>);

type Name = (FileId, Vec<u8>);

impl Vacated {
    pub fn forget_old(&self) {
        self.0.borrow_mut().retain(|_, (_, at)| at.elapsed() < SAVE_GAP);
    }
}

impl Fs {
    /// Decides for a `name` of `file` in a directory that hands down `label`. It fails if the name may be one to keep, and
    /// could not be kept.
    pub(crate) async fn keeping(
        &self,
        file: &Exclusive,
        name: (FileId, &[u8]),
        label: Option<QuotaId>,
    ) -> Result<Keeping> {
        if !self.superblock.features.may_have_trash() {
            return Ok(Keeping::default());
        }
        let (table, fields) = (self.quotas.table(), file.fields());
        let label = fields.inner_quota.get().or(label);
        if label.is_some() && table.version == 0 {
            return Err(Error::NoPolicy);
        }
        let (mut keeping, of_entries) = (Keeping::default(), table.trash_around(fields.trash_below.get()));
        if let Some((tree, policy)) = table.trash_around(label) {
            keeping.age = Box::pin(self.vacate(file, name, policy)).await;
            // A young directory may be on the path of an old file. If it has had an owner, it was not told of those.
            keeping.tree = (keeping.age >= policy.min_age() || fields.has(Flag::Described)).then_some(tree);
        }
        keeping.tree = keeping.tree.or(of_entries.map(|(tree, _)| tree));
        keeping.tree.and(self.trash.bin_damage.borrow().clone()).map_or(Ok(keeping), Err)
    }

    /// Notes that `file` is about to be renamed away from such a `name`.
    pub(crate) async fn before_leaving_name(
        &self,
        file: &Exclusive,
        name: (FileId, &[u8]),
        label: Option<QuotaId>,
    ) {
        if let Some((_, policy)) = self.quotas.table().trash_around(label).filter(|_| !file.id.is_directory())
        {
            Box::pin(self.vacate(file, name, policy)).await;
        }
    }

    /// What a file inherits that gets the vacant `name` in `dir` now.
    pub(crate) fn age_of_vacant(&self, dir: FileId, name: &[u8]) -> Duration {
        let vacated = self.trash.vacated.0.borrow();
        let last = if vacated.is_empty() { None } else { vacated.get(&(dir, name.to_vec())) };
        last.map_or(Duration::ZERO, |(age, at)| age.saturating_add(at.elapsed()))
    }

    /// Returns the age of `name`, and remembers it for a moment. Once that is enough for `policy`, it is `Duration::MAX`.
    async fn vacate(&self, file: &Exclusive, (dir, name): (FileId, &[u8]), policy: Policy) -> Duration {
        let fields = file.fields();
        let inherited = if file.id.is_directory() { Duration::ZERO } else { fields.inherited_age() };
        let if_young =
            |own: Duration| Some(own.saturating_add(inherited)).filter(|age| *age < policy.min_age());
        // To keep too much is harmless, so this node's own clock is enough for that.
        let age = match if_young(age(fields.born)) {
            Some(_) => self.age_by_creator(file.id, fields.born).await.and_then(if_young),
            None => None,
        };
        let age = age.unwrap_or(Duration::MAX);
        if policy.min_age_seconds != 0 && !file.id.is_directory() {
            self.trash.vacated.0.borrow_mut().insert((dir, name.to_vec()), (age, env::now()));
        }
        age
    }
}

impl Edit<'_> {
    /// Gives this file the `age` of the name that it takes.
    pub fn inherit_age(&mut self, age: Duration) {
        if !self.file().is_directory() {
            self.fields().inherit_age(age);
        }
    }
}
