//! Locking some names: their directories, and the files that they stand for.
//!
//! Which files those are is only known under the directories' locks, and those come last in the
//! order. So the files are guessed, from the lookups with which the kernel precedes every change,
//! and the guess is checked once everything is locked. The same goes for what lies above a directory
//! that is to get another parent (`ancestors`).

use std::time::Duration;

use allmend_env::{self as env, Instant};
use allmend_format::FileId;
use allmend_format::inode::Flag;
use allmend_locks::{Guard, Key, Mode};
use futures::future::try_join_all;
use rustc_hash::FxHashMap;

use super::ancestors::Ancestry;
use super::entries::Target;
use super::owner::Forwarded;
use crate::inode::{Exclusive, Provisional, Shared, Tree};
use crate::names::Directories;
use crate::{Error, Lock, Result};

/// For how long at least one directory may be held while another is waited for.
const BACK_OFF_AFTER: Duration = Duration::from_millis(20);

/// Whose call is being run on this node.
#[derive(Clone, Copy)]
pub enum Origin {
    /// Its own. Unless the call `insists`, it would rather be forwarded than take a directory back from an owner.
    Local {
        began: Instant,
        insists: bool,
    },
    Forwarded(Forwarded),
}

impl Origin {
    pub fn insisting() -> Self {
        Self::Local { began: env::now(), insists: true }
    }

    fn age(self) -> Duration {
        match self {
            Self::Local { began: since, .. } | Self::Forwarded(Forwarded { arrived: since, .. }) => {
                since.elapsed()
            }
        }
    }

    fn insists(self) -> bool {
        matches!(self, Self::Local { insists: true, .. })
    }
}

/// Exclusive locks on `N` names.
pub struct LockedNames<const N: usize> {
    /// What each name stands for.
    pub targets: [Option<Target>; N],
    /// Whether each is a directory that has the other name somewhere below it. Not known if the first is absent.
    pub encloses: [bool; N],
    /// The directories and targets that have been loaded.
    pub(super) inodes: Vec<Exclusive>,
    /// The further directories on whose parents `encloses` rests.
    pub(super) ancestors: Vec<Shared>,
    /// The access locks of those targets that other nodes may remember by name.
    accesses: Vec<Guard>,
    /// The locks whose inodes have not been loaded.
    guards: Vec<Guard>,
}

impl<const N: usize> LockedNames<N> {
    /// One of the directories or targets.
    pub fn inode(&self, file: FileId) -> &Exclusive {
        self.find(file).expect("the file is in the scope")
    }

    pub(super) fn find(&self, file: FileId) -> Option<&Exclusive> {
        self.inodes.iter().find(|inode| inode.id == file)
    }

    /// The locks that are left once the directories and targets have been loaded.
    pub(super) fn take_spare_guards(&mut self) -> FxHashMap<Key, Guard> {
        self.guards.drain(..).map(|guard| (guard.key(), guard)).collect()
    }

    /// Loads the inode of `file`, unless that has been done.
    async fn load(&mut self, provisional: &Provisional<'_>, file: FileId) -> Result<()> {
        if let Some(index) = self.guards.iter().position(|guard| guard.key() == Lock::File(file).key()) {
            self.inodes.push(provisional.load_exclusive(file, self.guards.swap_remove(index)).await?);
        }
        Ok(())
    }

    fn has(&self, lock: Lock) -> bool {
        let key = lock.key();
        self.guards
            .iter()
            .chain(self.inodes.iter().map(|inode| inode.guard()))
            .any(|guard| guard.key() == key)
    }
}

impl Directories {
    /// Locks each of `names`, given as directory and name. Unless the call insists, it fails as `Contended` once
    /// other nodes have taken one of those directories, rather than fight them for it.
    pub(super) async fn lock_names<const N: usize>(
        &self,
        provisional: &Provisional<'_>,
        names: [(FileId, &[u8]); N],
        origin: Origin,
    ) -> Result<LockedNames<N>> {
        let mut guesses = names.map(|(dir, name)| self.hints.guess(dir, name));
        let (mut above, mut described, mut has_tried) = (Vec::new(), Vec::new(), false);
        loop {
            let dirs = names.iter().map(|(dir, _)| Lock::File(*dir));
            let changed = dirs
                .chain(locks_of(guesses))
                .chain(described.iter().copied())
                .map(|lock| (lock.key(), Mode::Exclusive));
            let read = above.iter().map(|dir| (Lock::File(*dir).key(), Mode::Shared));
            let mut keys: Vec<_> = changed.chain(read).collect();
            keys.sort_unstable_by_key(|(key, mode)| (*key, *mode == Mode::Shared));
            keys.dedup_by_key(|(key, _)| *key);
            let is_lost = |(dir, _): &(FileId, _)| self.volume.locks.holds(Lock::File(*dir).key()).is_none();
            if has_tried && !origin.insists() && names.iter().any(is_lost) {
                return Err(Error::Contended);
            }
            has_tried = true;
            let Some(guards) = self.try_lock_inodes(&keys, origin).await? else { continue };
            let mut scope = LockedNames {
                targets: [None; N],
                encloses: [false; N],
                inodes: Vec::new(),
                ancestors: Vec::new(),
                accesses: Vec::new(),
                guards,
            };
            for (index, (dir, name)) in names.into_iter().enumerate() {
                scope.load(provisional, dir).await?;
                scope.inode(dir).expect_directory()?;
                scope.targets[index] = Tree::of(&self.volume, scope.inode(dir)).find(name).await?;
            }
            let is_complete = self.complete(provisional, &mut scope).await?;
            let prepared = scope.inodes.iter().find(|inode| inode.is_prepared()).map(|inode| inode.id);
            if is_complete
                && prepared.is_none()
                && self.add_accesses(&mut scope, &mut described)
                && self.place_in_tree(&mut scope, names, &mut above).await?
            {
                for target in scope.targets.into_iter().flatten() {
                    scope.inode(target.file).names.changed();
                }
                return Ok(scope);
            }
            guesses = scope.targets;
            drop(scope);
            if let Some(file) = prepared {
                self.inodes.resolve_prepared(file).await?;
            }
        }
    }

    /// Adds the access locks of the targets that need one. False if any is missing, and now among `described`.
    fn add_accesses<const N: usize>(&self, scope: &mut LockedNames<N>, described: &mut Vec<Lock>) -> bool {
        for dir in scope.targets.into_iter().flatten().map(|target| target.file) {
            let lock = Lock::Access(dir.block());
            if !scope.inode(dir).fields().has(Flag::Described)
                || scope.accesses.iter().any(|it| it.key() == lock.key())
            {
                continue;
            }
            let Some(index) = scope.guards.iter().position(|guard| guard.key() == lock.key()) else {
                described.push(lock);
                return false;
            };
            scope.accesses.push(scope.guards.swap_remove(index));
            self.accesses.forget(dir.block());
        }
        true
    }

    /// Finds what the targets enclose. False if that takes locks which are busy, and are now among `above`.
    async fn place_in_tree<const N: usize>(
        &self,
        scope: &mut LockedNames<N>,
        names: [(FileId, &[u8]); N],
        above: &mut Vec<FileId>,
    ) -> Result<bool> {
        let (dirs, targets) = ([names[0].0, names[N - 1].0], scope.targets);
        if dirs[0] == dirs[1] || targets[0].is_none() || !targets.iter().flatten().any(|it| it.is_directory())
        {
            return Ok(true);
        }
        let ancestry = Box::pin(self.climb(scope, dirs)).await;
        // The ancestors' locks must all have been valid at one moment, which this checks. It does no harm if
        // they become void later: nothing can be moved to below a directory without reading that directory,
        // which this call holds exclusively.
        self.volume.cluster.lease().await?;
        if matches!(ancestry, Err(Error::LeaseVoid))
            || scope.ancestors.iter().any(|dir| dir.guard().is_void())
        {
            return Ok(false);
        }
        match ancestry? {
            Ancestry::Whole(passed) => {
                scope.encloses = targets.map(|target| target.is_some_and(|it| passed.contains(&it.file)));
                Ok(true)
            }
            Ancestry::Wanting(wanted) => {
                // The next try also locks the ancestors that earlier tries wanted. Otherwise directories that
                // keep moving could make it start again for ever.
                above.extend(wanted);
                Ok(false)
            }
        }
    }

    /// Takes the locks of inodes in their order, however often it has to start again.
    pub(super) async fn lock_inodes(&self, locks: &[(Key, Mode)]) -> Result<Vec<Guard>> {
        let origin = Origin::insisting();
        loop {
            if let Some(guards) = self.try_lock_inodes(locks, origin).await? {
                return Ok(guards);
            }
        }
    }

    /// Takes the locks of inodes in their order. `None` if it has had to let go of them.
    ///
    /// A directory whose link is prepared is held while its parent is waited for, whichever comes first in that
    /// order. So whoever wants two directories lets go of all after a while: after as long as the call has taken so
    /// far, so that an old call outlasts the young ones. And since one of the directories may be serving other nodes,
    /// it first fetches each lock with nothing held.
    async fn try_lock_inodes(&self, locks: &[(Key, Mode)], origin: Origin) -> Result<Option<Vec<Guard>>> {
        let manager = &self.volume.locks;
        let is_directory = |key| matches!(Lock::from_key(key), Some(Lock::File(file)) if file.is_directory());
        if locks.iter().filter(|(key, _)| is_directory(*key)).count() < 2 {
            return Ok(Some(manager.lock_all(locks).await?));
        }
        let is_retry = origin.age() >= BACK_OFF_AFTER;
        let missing = locks.iter().filter(|(key, mode)| is_retry || manager.holds(*key) < Some(*mode));
        try_join_all(missing.map(async |&(key, mode)| manager.lock(key, mode).await.map(drop))).await?;
        let guards = env::timeout(origin.age().max(BACK_OFF_AFTER), manager.lock_all(locks)).await;
        let back_off = |_: &_| env::reached("a caller let go of one directory to wait for another");
        Ok(guards.inspect_err(back_off).ok().transpose()?)
    }

    /// Adds the targets' inodes to `scope`. To wait now for a lock that was not guessed would break the
    /// order, so such a lock is only tried, and not even that while other nodes wait for the directory. False if it was not to be had.
    async fn complete<const N: usize>(
        &self,
        provisional: &Provisional<'_>,
        scope: &mut LockedNames<N>,
    ) -> Result<bool> {
        for lock in locks_of(scope.targets) {
            // If this lock was taken shared, for an ancestor, it must be taken again exclusively.
            scope.guards.retain(|guard| guard.key() != lock.key() || guard.mode() == Mode::Exclusive);
            if !scope.has(lock) {
                let guard = match scope.inodes.iter().any(|dir| dir.ownership.is_serving()) {
                    true => self.volume.locks.lock_cached(lock.key(), Mode::Exclusive),
                    false => self.volume.locks.try_lock(lock.key(), Mode::Exclusive).await?,
                };
                let Some(guard) = guard else { return Ok(false) };
                scope.guards.push(guard);
            }
        }
        for target in scope.targets.into_iter().flatten() {
            match scope.load(provisional, target.file).await {
                Ok(()) if scope.inode(target.file).kind() == target.kind => {}
                Ok(()) | Err(Error::Stale) => return Err(self.inodes.diagnose(target.file).await),
                Err(error) => return Err(error),
            }
        }
        Ok(true)
    }
}

/// The locks that it takes to take their names away from `targets`.
fn locks_of<const N: usize>(targets: [Option<Target>; N]) -> impl Iterator<Item = Lock> {
    targets.into_iter().flatten().map(|target| Lock::File(target.file))
}
