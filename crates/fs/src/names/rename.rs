//! Renaming.
//!
//! A directory that moves to another parent must not end up below itself. Parents change only
//! under [`Lock::Moves`], so its holder can walk up the tree one lock at a time and trust what it saw.

use std::time::Duration;

use allmend_env::{self as env, failpoint};
use allmend_format::{Damage, FileId};
use allmend_locks::{Guard, Mode};

use super::remove::expect_removable;
use super::scope::Scope;
use crate::inode::now;
use crate::space::Reservation;
use crate::txn::Edit;
use crate::{Error, Fs, Lock, Rename, Renamed, Result};

/// How long all other moves are kept waiting at first for a lock that may be a dead node's.
const PATIENCE: Duration = Duration::from_millis(100);

/// The old name and the new, each as directory and name.
type Names<'a> = [(FileId, &'a [u8]); 2];

impl Fs {
    /// Renames `from` in `from_dir` to `to` in `to_dir`.
    pub async fn rename(
        &self,
        from_dir: FileId,
        from: &[u8],
        to_dir: FileId,
        to: &[u8],
        rule: Rename,
    ) -> Result<Renamed> {
        let names = [(from_dir, from), (to_dir, to)];
        self.room_to_unlink().await?;
        let rename = self.with_space(async |space| {
            let afar = async || self.rename_afar(from_dir, [from, to], rule, space).await;
            if from_dir == to_dir
                && rule != Rename::Exchange
                && let Some(renamed) = self.try_afar(from_dir, &[from, to], false, afar).await?
            {
                return Ok(renamed);
            }
            let mut scope = self.lock_names(names).await?;
            let mut _moves = None;
            if from_dir != to_dir && scope.targets.iter().flatten().any(|target| target.is_directory()) {
                drop(scope);
                let (moves, locked) = Box::pin(self.lock_move(names, rule)).await?;
                (_moves, scope) = (Some(moves), locked);
            }
            self.rename_locked(&scope, names, rule, space).await
        });
        self.after_swaps(&[from_dir, to_dir], rename.await).await
    }

    async fn rename_locked(
        &self,
        scope: &Scope<2>,
        names: Names<'_>,
        rule: Rename,
        space: &Reservation,
    ) -> Result<Renamed> {
        let [(from_dir, from), (to_dir, to)] = names;
        let (moved, other) = (scope.targets[0].ok_or(Error::NotFound)?, scope.targets[1]);
        let renamed = Renamed { moved: moved.file, other: other.map(|other| other.file) };
        match (rule, other) {
            (Rename::NoReplace, Some(_)) => return Err(Error::Exists),
            (Rename::Exchange, None) => return Err(Error::NotFound),
            (_, Some(other)) if other == moved => return Ok(renamed),
            (Rename::Replace, Some(other)) => {
                expect_removable(scope.inode(other.file), moved.is_directory())?
            }
            _ => {}
        }
        let swapped = other.filter(|_| rule == Rename::Exchange);
        // Programs publish by renaming what they have written, and expect never to see it empty.
        for target in [Some(moved), swapped].into_iter().flatten() {
            self.write_back(scope.inode(target.file)).await?;
        }

        let time = now();
        let edit = |file| Edit::new(self, scope.inode(file), space);
        let mut edits = vec![edit(from_dir)];
        edits[0].set_entry(from, swapped, time).await?;
        edits.extend((to_dir != from_dir).then(|| edit(to_dir)));
        edits.last_mut().expect("there is one").set_entry(to, Some(moved), time).await?;
        for (target, parent) in [(Some(moved), to_dir), (swapped, from_dir)] {
            let Some(target) = target else { continue };
            let mut edit = edit(target.file);
            edit.fields().changed = time;
            if target.is_directory() {
                edit.fields().parent = parent;
            }
            edits.push(edit);
        }
        if let (Rename::Replace, Some(replaced)) = (rule, other) {
            let mut edit = edit(replaced.file);
            edit.lose_name(time)?;
            edits.push(edit);
        }
        failpoint("fs.rename.before_commit").await;
        self.commit(edits).await?;
        self.hints.note(from_dir, from, swapped);
        self.hints.note(to_dir, to, Some(moved));
        failpoint("fs.rename.after_commit").await;
        Ok(renamed)
    }

    /// Locks `names` for a rename that may give a directory another parent, and refuses a loop.
    async fn lock_move(&self, names: Names<'_>, rule: Rename) -> Result<(Guard, Scope<2>)> {
        let survey = async || {
            let lines = [self.ancestry(names[0].0).await?, self.ancestry(names[1].0).await?];
            Ok::<_, Error>((lines, self.lock_names(names).await?))
        };
        let mut patience = PATIENCE;
        loop {
            let moves = self.locks.lock(Lock::Moves.key(), Mode::Exclusive).await?;
            // Letting go on a farm that is merely slow would only put this move at the back of the queue.
            let trouble = async {
                env::sleep(patience).await;
                while !self.cluster.view().has_silent_member() {
                    env::sleep(PATIENCE).await;
                }
            };
            let surveyed = tokio::select! {
                biased;
                surveyed = survey() => Some(surveyed),
                () = trouble => None,
            };
            let Some(surveyed) = surveyed else {
                drop(moves);
                // This only waits for the slow lock. What it sees may be in the middle of a move.
                _ = survey().await;
                patience *= 2;
                continue;
            };
            let ([above_from, above_to], scope) = surveyed?;
            let is_among = |index: usize, line: &[FileId]| {
                scope.targets[index].is_some_and(|target| line.contains(&target.file))
            };
            return match rule {
                _ if is_among(0, &above_to) => Err(Error::Invalid),
                _ if scope.targets[0].is_none() || !is_among(1, &above_from) => Ok((moves, scope)),
                Rename::Replace => Err(Error::NotEmpty),
                Rename::NoReplace => Err(Error::Exists),
                Rename::Exchange => Err(Error::Invalid),
            };
        }
    }

    /// `dir` and every directory above it.
    async fn ancestry(&self, mut dir: FileId) -> Result<Vec<FileId>> {
        let mut line = Vec::new();
        while !line.contains(&dir) {
            line.push(dir);
            let locked = self.shared(dir).await?;
            locked.expect_directory()?;
            match locked.fields().parent {
                _ if dir == self.root() => return Ok(line),
                parent if parent == self.root() || self.is_plausible(parent) => dir = parent,
                _ => break,
            }
        }
        Err(Error::Corrupt {
            block: dir.block(),
            damage: Damage::Malformed("its parents do not lead to the root"),
        })
    }
}
