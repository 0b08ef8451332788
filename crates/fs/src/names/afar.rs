//! Making, removing and renaming files in a directory that another node holds. `swap` has the protocol.
//!
//! Each of these returns `None` when nothing has changed and the call should be tried afresh.
//! Directories themselves, and renames from one directory to another, always take the locks.

use std::borrow::Cow;
use std::rc::Rc;
use std::time::Duration;

use allmend_env::Instant;
use allmend_format::FileId;

use allmend_locks::Mode;

use super::entries::{Target, check_name};
use super::holder::Reach;
use super::lookup::Find;
use super::make::{Heritage, Inherit};
use super::swap::{Step, Swap};
use crate::inode::{Exclusive, now};
use crate::space::Reservation;
use crate::txn::Edit;
use crate::{Entry, Error, Fs, Lock, NewFile, Rename, Result};

/// After losing this many races, a call takes the directory's lock, under which it cannot lose.
pub const RACES_MAX: u32 = 3;

impl Fs {
    /// Has `change` made to `names` if another node holds `dir`. False if it is still to be made.
    pub(super) async fn try_afar(
        &self,
        dir: FileId,
        names: &[&[u8]],
        change: impl AsyncFn() -> Result<Option<()>>,
    ) -> Result<bool> {
        names.iter().try_for_each(|name| check_name(name))?;
        for _ in 0..RACES_MAX {
            let is_for_files =
                !names.iter().any(|name| self.hints.guess(dir, name).is_some_and(Target::is_directory));
            if !is_for_files || matches!(self.reach(dir, Mode::Exclusive, 0).await?, Reach::Here(_)) {
                break;
            }
            if Box::pin(change()).await?.is_some() {
                return Ok(true);
            }
        }
        Ok(false)
    }

    pub(super) async fn make_afar(
        &self,
        dir: FileId,
        name: &[u8],
        new: NewFile<'_>,
        space: &Reservation,
    ) -> Result<Option<(Entry, Exclusive)>> {
        let heritage = match self.holders.heritage(dir) {
            Some(heritage) => heritage,
            None => Rc::new(self.answer(dir, &Inherit).await?.0),
        };
        let mut edit = self.new_inode(dir, &heritage, new, space).await?;
        let target = Target { file: edit.file(), kind: new.kind };
        edit.doubt(dir, name);
        self.commit([edit]).await?;
        let child = self.newborn(target.file);

        let step = Step { name: name.into(), expected: None, new: Some(target) };
        let swap = Swap { steps: vec![step], heritage: Some(Cow::<Heritage>::Borrowed(&heritage)) };
        let made = self.swap_doubted(dir, &swap, Some(&child), space).await?;
        self.holders.note_heritage(dir, made.then(|| heritage.clone()));
        if !made {
            return self.resolve(dir, name).await?.0.map_or(Ok(None), |_| Err(Error::Exists));
        }
        self.hints.note(dir, name, Some(target));
        let attr = Some(self.attr(&child));
        Ok(Some((Entry { file: target.file, kind: new.kind, attr, valid_until: Instant::ZERO }, child)))
    }

    pub(super) async fn unlink_afar(
        &self,
        dir: FileId,
        name: &[u8],
        space: &Reservation,
    ) -> Result<Option<()>> {
        let Some(([Some(target)], files)) = self.lock_files_afar(dir, [name]).await? else { return Ok(None) };
        let mut edit = Edit::new(self, &files[0], space);
        edit.doubt(dir, name);
        self.commit([edit]).await?;
        let step = Step { name: name.into(), expected: Some(target), new: None };
        let removed = self
            .swap_doubted(dir, &Swap { steps: vec![step], heritage: None }, Some(&files[0]), space)
            .await?;
        self.hints.note(dir, name, None);
        Ok(removed.then_some(()))
    }

    pub(super) async fn rename_afar(
        &self,
        dir: FileId,
        [from, to]: [&[u8]; 2],
        rule: Rename,
        space: &Reservation,
    ) -> Result<Option<()>> {
        let Some(([Some(moved), replaced], files)) = self.lock_files_afar(dir, [from, to]).await? else {
            return Ok(None);
        };
        if rule == Rename::NoReplace && replaced.is_some() {
            return Err(Error::Exists);
        }
        if replaced == Some(moved) {
            return Ok(Some(()));
        }
        let locked =
            |target: Target| files.iter().find(|file| file.id == target.file).expect("it was locked");
        self.write_back(locked(moved)).await?;
        if let Some(replaced) = replaced {
            let mut edit = Edit::new(self, locked(replaced), space);
            edit.doubt(dir, to);
            self.commit([edit]).await?;
        }
        let steps = vec![
            Step { name: from.into(), expected: Some(moved), new: None },
            Step { name: to.into(), expected: replaced, new: Some(moved) },
        ];
        if !self.swap_doubted(dir, &Swap { steps, heritage: None }, replaced.map(locked), space).await? {
            return Ok(None);
        }
        let mut edit = Edit::new(self, locked(moved), space);
        edit.fields().changed = now();
        self.commit([edit]).await?;
        self.hints.note(dir, from, None);
        self.hints.note(dir, to, Some(moved));
        Ok(Some(()))
    }

    /// Swaps, and ends the doubt of the file that the last step's name was or is to be for.
    async fn swap_doubted(
        &self,
        dir: FileId,
        swap: &Swap<'_>,
        doubted: Option<&Exclusive>,
        space: &Reservation,
    ) -> Result<bool> {
        let outcome = self.swap(dir, swap, space).await;
        match (doubted, &outcome) {
            (None, _) => {}
            (Some(file), Ok(swapped)) => {
                let gains_name = swap.steps.last().is_some_and(|step| step.expected.is_none());
                self.end_doubt(file, *swapped == gains_name).await?;
            }
            (Some(file), Err(_)) => self.orphans.schedule(file.id, Duration::ZERO),
        }
        outcome
    }

    /// Locks the files that `names` stand for. The first must exist, and none may be a directory.
    async fn lock_files_afar<const N: usize>(
        &self,
        dir: FileId,
        names: [&[u8]; N],
    ) -> Result<Option<([Option<Target>; N], Vec<Exclusive>)>> {
        let guesses = names.map(|name| self.hints.guess(dir, name));
        if guesses.iter().flatten().any(|target| target.is_directory()) {
            return Ok(None);
        }
        let mut ids: Vec<_> = guesses.iter().flatten().map(|target| target.file).collect();
        ids.dedup();
        let keys: Vec<_> = ids.iter().map(|file| (Lock::File(*file).key(), Mode::Exclusive)).collect();
        let guards = self.locks.lock_all(&keys).await?;

        let questions = names.map(|name| Find(name.into()));
        let answers =
            futures::future::try_join_all(questions.iter().map(|find| self.answer(dir, find))).await?;
        let found: [_; N] = std::array::from_fn(|index| answers[index].0);
        names.iter().zip(found).for_each(|(name, target)| self.hints.note(dir, name, target));
        if found[0].is_none() {
            return Err(Error::NotFound);
        }
        if found != guesses {
            return Ok(None);
        }
        let mut files = Vec::new();
        for (file, guard) in ids.into_iter().zip(guards) {
            match self.load_exclusive(file, guard).await {
                Ok(file) if file.is_in_doubt() => return self.settle_doubt(&file).await.map(|()| None),
                Ok(file) => files.push(file),
                Err(Error::Stale) => return Err(self.diagnose(file).await),
                Err(error) => return Err(error),
            }
        }
        Ok(Some((found, files)))
    }
}
