//! Locking some names: their directories, and the files that they stand for.
//!
//! Which files those are is only known under the directories' locks, and those come last in the
//! order. So the files are guessed, from the lookups with which the kernel precedes every change,
//! and the guess is checked once everything is locked.

use std::cell::Cell;
use std::hash::BuildHasher;
use std::rc::Rc;

use allmend_format::FileId;
use allmend_locks::{Guard, Mode};
use rustc_hash::FxBuildHasher;

use super::entries::{Target, check_name};
use crate::inode::{Exclusive, Inode};
use crate::space::Reservation;
use crate::tree::Tree;
use crate::{Error, Fs, Lock, Result};

/// What some names stood for when they were last looked up. Only ever a guess.
pub(crate) struct Hints(Box<[Cell<Option<Hint>>]>);

/// The hash of a directory and a name, and what they stood for.
type Hint = (u64, Target);

impl Default for Hints {
    fn default() -> Self {
        Self(vec![Cell::new(None); 1024].into())
    }
}

impl Hints {
    pub(super) fn note(&self, dir: FileId, name: &[u8], target: Option<Target>) {
        let hash = FxBuildHasher.hash_one((dir, name));
        self.0[hash as usize % self.0.len()].set(target.map(|target| (hash, target)));
    }

    pub(super) fn guess(&self, dir: FileId, name: &[u8]) -> Option<Target> {
        let hash = FxBuildHasher.hash_one((dir, name));
        self.0[hash as usize % self.0.len()]
            .get()
            .filter(|(noted, _)| *noted == hash)
            .map(|(_, target)| target)
    }
}

/// Exclusive locks on `N` names.
pub struct Scope<const N: usize> {
    /// What each name stands for.
    pub targets: [Option<Target>; N],
    /// Where each name is kept: its directory, or a range of that.
    pub homes: [FileId; N],
    inodes: Vec<Exclusive>,
    guards: Vec<Guard>,
}

impl<const N: usize> Scope<N> {
    /// One of the directories or targets.
    pub fn inode(&self, file: FileId) -> &Exclusive {
        self.inodes.iter().find(|inode| inode.id == file).expect("the file is in the scope")
    }

    /// Unlocks everything, and returns the inodes of the homes.
    pub fn into_homes(self) -> [Rc<Inode>; N] {
        self.homes.map(|home| self.inode(home).inode.clone())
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
    pub(super) async fn lock_names<const N: usize>(&self, names: [(FileId, &[u8]); N]) -> Result<Scope<N>> {
        names.iter().try_for_each(|(_, name)| check_name(name))?;
        let mut guesses = names.map(|(dir, name)| self.hints.guess(dir, name));
        'afresh: loop {
            let homes = names.map(|(dir, name)| self.home(dir, name));
            let were_here = homes.map(|home| self.is_here(home));
            let dirs = homes.into_iter().map(Lock::File);
            let mut keys: Vec<_> =
                dirs.chain(locks_of(guesses)).map(|lock| (lock.key(), Mode::Exclusive)).collect();
            keys.sort_unstable_by_key(|(key, _)| *key);
            keys.dedup();
            let guards = self.locks.lock_all(&keys).await?;
            let mut scope = Scope { targets: [None; N], homes, inodes: Vec::new(), guards };
            for (index, (dir, name)) in names.into_iter().enumerate() {
                let home = homes[index];
                let loaded = self.load_into(&mut scope, home).await.map(|()| scope.inode(home));
                let Some(locked) = self.check_home(dir, home, loaded.map(|locked| &**locked)).await? else {
                    continue 'afresh;
                };
                let locked = scope.inode(locked.id);
                // A split that finds no space is left for a call that may wait for some.
                let space = Reservation::empty(&self.pool);
                if index == 0
                    && !were_here[0]
                    && self.split_if_in_demand(dir, locked, &space).await.unwrap_or(false)
                {
                    continue 'afresh;
                }
                scope.targets[index] = Tree::of(self, locked).find(name).await?;
            }
            let is_complete = self.complete(&mut scope).await?;
            let doubted = scope.inodes.iter().find(|inode| inode.is_in_doubt()).map(|inode| inode.id);
            if is_complete && doubted.is_none() {
                // Whether a directory is empty may decide the call.
                for target in scope.targets.into_iter().flatten().filter(|target| target.is_directory()) {
                    self.await_swaps(scope.inode(target.file)).await?;
                }
                return Ok(scope);
            }
            guesses = scope.targets;
            drop(scope);
            if let Some(file) = doubted {
                Box::pin(self.exclusive(file)).await?;
            }
        }
    }

    /// Adds the targets' inodes. A lock that was not guessed is out of order now, so it is only tried.
    async fn complete<const N: usize>(&self, scope: &mut Scope<N>) -> Result<bool> {
        for lock in locks_of(scope.targets) {
            if !scope.has(lock) {
                let Some(guard) = self.locks.try_lock(lock.key(), Mode::Exclusive).await? else {
                    return Ok(false);
                };
                scope.guards.push(guard);
            }
        }
        for target in scope.targets.into_iter().flatten() {
            match self.load_into(scope, target.file).await {
                Ok(()) if scope.inode(target.file).kind() == target.kind => {}
                Ok(()) | Err(Error::Stale) => return Err(self.diagnose(target.file).await),
                Err(error) => return Err(error),
            }
        }
        Ok(true)
    }

    async fn load_into<const N: usize>(&self, scope: &mut Scope<N>, file: FileId) -> Result<()> {
        if let Some(index) = scope.guards.iter().position(|guard| guard.key() == Lock::File(file).key()) {
            scope.inodes.push(self.load_exclusive(file, scope.guards.swap_remove(index)).await?);
        }
        Ok(())
    }
}

/// The locks that it takes to take their names away from `targets`.
fn locks_of<const N: usize>(targets: [Option<Target>; N]) -> impl Iterator<Item = Lock> {
    targets.into_iter().flatten().map(|target| Lock::File(target.file))
}
