//! Locking some names: their directories, and the files that they stand for.
//!
//! Which files those are is only known under the directories' locks, and those come last in the
//! order. So the files are guessed, from the lookups with which the kernel precedes every change,
//! and the guess is checked once everything is locked. The same goes for what lies above a directory
//! that is to get another parent (`lineage`).
//!
//! **A call that has lost its directory follows it to the new owner.** If it took it back, that owner's calls would do the same.

use std::time::Duration;

use allmend_env::{self as env, Instant};
use allmend_format::FileId;
use allmend_format::inode::Flag;
use allmend_locks::{Guard, Key, Mode};
use futures::future::try_join_all;
use rustc_hash::FxHashMap;

use super::entries::Target;
use super::lineage::Lineage;
use super::owner::{CallId, Order, TRIES_MAX};
use crate::inode::tree::Tree;
use crate::inode::{Exclusive, Provisional, Shared};
use crate::{Error, Fs, Lock, Result};

/// How long one directory is held at least while another is waited for.
const PATIENCE: Duration = Duration::from_millis(20);

/// Where a call that is run on this node comes from.
#[derive(Clone, Copy)]
pub(super) struct Origin {
    /// `None` if it is this node's own.
    pub forwarded: Option<(CallId, Order)>,
    pub began: Instant,
    /// Whether it takes a directory back from a node that has taken it away. Otherwise it fails as [`Error::Contended`].
    pub insists: bool,
    /// Whether its other directory is one that the asker has to itself. To own that would make it pass for shared, and its
    /// node's next renames would then gather every directory that they lead to at one owner.
    pub borrows: bool,
}

impl Origin {
    /// This node's own call, which has been tried so often since it `began`.
    pub fn own(began: Instant, tries: u32) -> Self {
        Self { forwarded: None, began, insists: tries >= TRIES_MAX, borrows: false }
    }
}

/// Exclusive locks on `N` names.
pub struct Scope<const N: usize> {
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

impl<const N: usize> Scope<N> {
    /// A scope of these `inodes`, whose names have yet to be read.
    pub(super) fn of(inodes: Vec<Exclusive>) -> Self {
        let (ancestors, accesses, guards) = Default::default();
        Self { targets: [None; N], encloses: [false; N], inodes, ancestors, accesses, guards }
    }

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

impl Fs {
    /// Locks each of `names`, given as directory and name.
    pub(super) async fn lock_names<const N: usize>(
        &self,
        provisional: &Provisional<'_>,
        names: [(FileId, &[u8]); N],
        origin: Origin,
    ) -> Result<Scope<N>> {
        let mut guesses = names.map(|(dir, name)| self.directories.hints.guess(dir, name));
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
            if names.iter().any(|(dir, _)| self.locks.is_sticky(Lock::File(*dir).key())) {
                let files = guesses.iter().flatten().filter(|it| !it.is_directory());
                Box::pin(try_join_all(files.map(|it| self.bring(it.file)))).await?;
            }
            // A call in two directories may well have to fetch one.
            let is_lost = match names.iter().all(|(dir, _)| *dir == names[0].0) {
                true => self.is_losing(names[0].0),
                false => {
                    std::mem::replace(&mut has_tried, true)
                        && names.iter().any(|(dir, _)| self.locks.holds(Lock::File(*dir).key()).is_none())
                }
            };
            if is_lost && !origin.insists {
                env::reached("a call left a directory to the node that had taken it");
                return Err(Error::Contended);
            }
            let Some(guards) = self.try_lock_inodes(&keys, origin).await? else { continue };
            let mut scope = Scope { guards, ..Scope::of(Vec::new()) };
            for (index, (dir, name)) in names.into_iter().enumerate() {
                scope.load(provisional, dir).await?;
                scope.inode(dir).expect_directory()?;
                scope.targets[index] = Tree::of(self, scope.inode(dir)).find(name).await?;
                // A call that would remove a directory learns whether it is empty.
                scope.targets[index]
                    .filter(|it| it.is_directory())
                    .inspect(|it| self.directories.shown.note_all(it.file));
            }
            let is_complete = self.complete(provisional, &mut scope).await?;
            // If a name is a fallback, its file is among the targets, and is prepared.
            let is_in_doubt =
                |inode: &&Exclusive| match scope.targets.iter().flatten().any(|it| it.file == inode.id) {
                    true => inode.is_removal_in_doubt(),
                    false => inode.has_prepared_link(),
                };
            let prepared = scope.inodes.iter().find(is_in_doubt).map(|inode| inode.id);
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
                self.resolve_prepared(file).await?;
            }
        }
    }

    /// Has the lock and the inode of `file` come here, for a caller that holds nothing. With an owned directory locked, it would keep
    /// every node waiting for them. What is wrong with the inode is left for whoever uses it.
    pub(super) async fn bring(&self, file: FileId) -> Result<()> {
        let guard = self.take_lock(Lock::File(file).key(), Mode::Exclusive).await?;
        _ = self.provisionally(async |it| it.load_unread(file, guard).await).await;
        Ok(())
    }

    /// Whether a call that is to change `dir` here would have to take it back from another node.
    fn is_losing(&self, dir: FileId) -> bool {
        let key = Lock::File(dir).key();
        self.locks.holds(key) != Some(Mode::Exclusive)
            || self.locks.is_wanted(key) && !self.locks.is_sticky(key)
    }

    /// Adds the access locks of the targets that need one. False if any is missing, and now among `described`.
    fn add_accesses<const N: usize>(&self, scope: &mut Scope<N>, described: &mut Vec<Lock>) -> bool {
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
            self.forget_access(dir.block());
        }
        true
    }

    /// Finds what the targets enclose. False if that takes locks which are busy, and are now among `above`.
    async fn place_in_tree<const N: usize>(
        &self,
        scope: &mut Scope<N>,
        names: [(FileId, &[u8]); N],
        above: &mut Vec<FileId>,
    ) -> Result<bool> {
        let (dirs, targets) = ([names[0].0, names[N - 1].0], scope.targets);
        if dirs[0] == dirs[1] || targets[0].is_none() || !targets.iter().flatten().any(|it| it.is_directory())
        {
            return Ok(true);
        }
        let lineage = Box::pin(self.climb(scope, dirs)).await;
        // The locks above must all have stood at one moment. They may become void after it: nothing can be
        // moved to below a directory without reading that directory, which this call has to itself.
        self.cluster.lease().await?;
        if matches!(lineage, Err(Error::LeaseVoid)) || scope.ancestors.iter().any(|dir| dir.guard().is_void())
        {
            return Ok(false);
        }
        match lineage? {
            Lineage::Whole(passed) => {
                scope.encloses = targets.map(|target| target.is_some_and(|it| passed.contains(&it.file)));
                Ok(true)
            }
            Lineage::Wanting(wanted) => {
                // The earlier ones stay, so that directories which keep moving cannot keep this one guessing.
                above.extend(wanted);
                Ok(false)
            }
        }
    }

    /// Takes the locks of inodes in their order, however often it has to start again.
    pub(super) async fn lock_inodes(&self, locks: &[(Key, Mode)]) -> Result<Vec<Guard>> {
        let origin = Origin::own(env::now(), TRIES_MAX);
        loop {
            if let Some(guards) = self.try_lock_inodes(locks, origin).await? {
                return Ok(guards);
            }
        }
    }

    /// Takes the locks of inodes in their order. `None` if it has had to let go.
    ///
    /// A directory whose link is prepared is held while its parent is waited for, whichever comes first in that
    /// order. So whoever wants two directories lets go of all after a while: after as long as the call has taken so
    /// far, so that an old call outlasts the young ones. And since one of the directories may be serving other nodes,
    /// it first fetches each lock with nothing held.
    async fn try_lock_inodes(&self, locks: &[(Key, Mode)], origin: Origin) -> Result<Option<Vec<Guard>>> {
        let Origin { began, borrows, .. } = origin;
        let is_directory = |key| matches!(Lock::from_key(key), Some(Lock::File(file)) if file.is_directory());
        if locks.iter().filter(|(key, _)| is_directory(*key)).count() < 2 {
            return self.unless_blocked(locks, self.locks.lock_all(locks)).await.map(Some);
        }
        let is_old = began.elapsed() >= PATIENCE;
        let missing = locks.iter().filter(|(key, mode)| is_old || self.locks.holds(*key) < Some(*mode));
        try_join_all(missing.map(|&(key, mode)| self.fetch(key, mode, borrows))).await?;
        let guards = env::timeout(began.elapsed().max(PATIENCE), self.locks.lock_all(locks)).await;
        let let_go = |_: &_| env::reached("a caller let go of one directory to wait for another");
        Ok(guards.inspect_err(let_go).ok().transpose()?)
    }

    /// Brings a lock here. A directory that is in demand is owned too, or the next node in its queue would take it.
    async fn fetch(&self, key: Key, mode: Mode, is_borrowed: bool) -> Result<()> {
        if let (Some(Lock::File(dir)), Mode::Exclusive) = (Lock::from_key(key), mode)
            && dir.is_directory()
            && !is_borrowed
            && Box::pin(self.owner_of(dir, TRIES_MAX)).await.is_ok()
        {
            return Ok(());
        }
        self.take_lock(key, mode).await.map(drop)
    }

    /// Adds the targets' inodes to `scope`. To wait now for a lock that was not guessed would break the
    /// order, so such a lock is only tried, and not even that while other nodes wait for the directory. False if it was not to be had.
    async fn complete<const N: usize>(
        &self,
        provisional: &Provisional<'_>,
        scope: &mut Scope<N>,
    ) -> Result<bool> {
        for lock in locks_of(scope.targets) {
            // It may have been taken only to be read, as a directory that lay above.
            scope.guards.retain(|guard| guard.key() != lock.key() || guard.mode() == Mode::Exclusive);
            if !scope.has(lock) {
                let guard = match scope.inodes.iter().any(|dir| dir.ownership.is_serving()) {
                    true => self.locks.lock_cached(lock.key(), Mode::Exclusive),
                    false => self.locks.try_lock(lock.key(), Mode::Exclusive).await?,
                };
                let Some(guard) = guard else { return Ok(false) };
                scope.guards.push(guard);
            }
        }
        for target in scope.targets.into_iter().flatten() {
            match scope.load(provisional, target.file).await {
                Ok(()) if scope.inode(target.file).kind() == target.kind => {}
                Ok(()) | Err(Error::Stale) => return Err(self.diagnose(target.file).await),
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
