//! Making, removing and renaming files in a directory that another node holds. `swap` has the protocol.
//!
//! The `_afar` calls return `None` when they have lost a race and changed nothing, and are then tried
//! afresh. Renames of directories, and renames from one directory to another, always take the locks.

use std::borrow::Cow;
use std::rc::Rc;
use std::time::Duration;

use allmend_env::{Instant, timeout};
use allmend_format::FileId;

use allmend_locks::Mode;

use super::entries::{Target, check_name};
use super::holder::Reach;
use super::lookup::Find;
use super::make::{Heritage, Inherit};
use super::remove::expect_removable;
use super::swap::{Step, Swap};
use crate::inode::{Exclusive, now};
use crate::space::Reservation;
use crate::txn::Edit;
use crate::{Caller, Entry, Error, Fs, Lock, NewFile, Rename, Renamed, Result};

/// After losing this many races, a call takes the directory's lock, under which it cannot lose.
pub const RACES_MAX: u32 = 3;
/// How long files stay locked while a holder is asked about their names.
const PATIENCE: Duration = Duration::from_millis(250);

impl Fs {
    /// Runs `change` on `names` if another node holds `dir`, and again if it loses a race. `None` means
    /// that the caller must make the change itself, under the directory's lock.
    ///
    /// `are_directories` says whether the names are expected to stand for directories. If the guess for any
    /// of them is of the other sort, nothing is tried.
    pub(super) async fn try_afar<T>(
        &self,
        dir: FileId,
        names: &[&[u8]],
        are_directories: bool,
        change: impl AsyncFn() -> Result<Option<T>>,
    ) -> Result<Option<T>> {
        names.iter().try_for_each(|name| check_name(name))?;
        for _ in 0..RACES_MAX {
            let mut guesses = names.iter().filter_map(|name| self.directories.hints.guess(dir, name));
            if guesses.any(|target| target.is_directory() != are_directories)
                || matches!(self.reach(dir, Mode::Exclusive, 0).await?, Reach::Here(_))
            {
                break;
            }
            if let Some(done) = Box::pin(change()).await? {
                return Ok(Some(done));
            }
        }
        Ok(None)
    }

    /// Makes a file here, with its name in doubt, and has the holder of `dir` enter the name.
    pub(super) async fn make_afar(
        &self,
        dir: FileId,
        name: &[u8],
        new: NewFile<'_>,
        caller: &dyn Caller,
        space: &Reservation,
    ) -> Result<Option<(Entry, Exclusive)>> {
        let permissions = self.permissions(dir).await?;
        let new = new.as_allowed(&permissions, caller)?;
        let heritage = match self.directories.holders.get(dir).and_then(|holder| holder.heritage) {
            Some(heritage) => heritage,
            None => Rc::new(self.answer(dir, &Inherit).await?.0),
        };
        let mut edit = self.new_inode(dir, &heritage, new, space).await?;
        let target = Target { file: edit.file(), kind: new.kind };
        edit.doubt(dir, name);
        self.commit([edit]).await?;
        let child = self.newborn(target.file);

        let step = Step { name: name.into(), expected: None, new: Some(target) };
        let swap =
            Swap { steps: vec![step], permissions, heritage: Some(Cow::<Heritage>::Borrowed(&heritage)) };
        let made = self.swap_doubted(dir, &swap, Some(&child), space).await?;
        self.directories.holders.note_heritage(dir, made.then(|| heritage.clone()));
        if !made {
            return self.resolve(dir, name).await?.0.map_or(Ok(None), |_| Err(Error::Exists));
        }
        self.gave_name(&child, dir, name);
        let attr = Some(self.attr(&child));
        Ok(Some((Entry { file: target.file, kind: new.kind, attr, valid_until: Instant::ZERO }, child)))
    }

    /// Puts `name` in doubt in its file, and has the holder of `dir` remove it.
    pub(super) async fn unlink_afar(
        &self,
        dir: FileId,
        name: &[u8],
        is_directory: bool,
        caller: &dyn Caller,
        space: &Reservation,
    ) -> Result<Option<FileId>> {
        let permissions = self.permissions(dir).await?;
        let Some(([Some(target)], files)) = self.lock_files_afar(dir, [name], is_directory).await? else {
            return Ok(None);
        };
        permissions.check_removal(caller, &files[0].permissions(self).await?)?;
        if is_directory {
            expect_removable(&files[0], true)?;
            // Nobody may be answered from a directory whose name is in doubt.
            files[0].guard().set_sticky(false);
        }
        self.before_losing_name(&files[0]).await?;
        let mut edit = Edit::new(self, &files[0], space);
        edit.doubt(dir, name);
        self.commit([edit]).await?;
        let step = Step { name: name.into(), expected: Some(target), new: None };
        let removed = self
            .swap_doubted(
                dir,
                &Swap { steps: vec![step], permissions, heritage: None },
                Some(&files[0]),
                space,
            )
            .await?;
        self.directories.hints.note(dir, name, None);
        Ok(removed.then_some(target.file))
    }

    /// Has the holder of `dir` move a name. Only a file that is replaced loses a link, so only its name is
    /// put in doubt.
    pub(super) async fn rename_afar(
        &self,
        dir: FileId,
        [from, to]: [&[u8]; 2],
        rule: Rename,
        caller: &dyn Caller,
        space: &Reservation,
    ) -> Result<Option<Renamed>> {
        let permissions = self.permissions(dir).await?;
        let Some(([Some(moved), replaced], files)) = self.lock_files_afar(dir, [from, to], false).await?
        else {
            return Ok(None);
        };
        if rule == Rename::NoReplace && replaced.is_some() {
            return Err(Error::Exists);
        }
        let renamed = Renamed { moved: moved.file, other: replaced.map(|replaced| replaced.file) };
        if replaced == Some(moved) {
            return Ok(Some(renamed));
        }
        for file in &files {
            permissions.check_removal(caller, &file.permissions(self).await?)?;
        }
        let locked =
            |target: Target| files.iter().find(|file| file.id == target.file).expect("it was locked");

        if let Some(replaced) = replaced {
            self.before_losing_name(locked(replaced)).await?;
            let mut edit = Edit::new(self, locked(replaced), space);
            edit.doubt(dir, to);
            self.commit([edit]).await?;
        }
        let steps = vec![
            Step { name: from.into(), expected: Some(moved), new: None },
            Step { name: to.into(), expected: replaced, new: Some(moved) },
        ];
        if !self
            .swap_doubted(dir, &Swap { steps, permissions, heritage: None }, replaced.map(locked), space)
            .await?
        {
            return Ok(None);
        }
        let mut edit = Edit::new(self, locked(moved), space);
        edit.fields().changed = now();
        self.commit([edit]).await?;
        self.directories.hints.note(dir, from, None);
        self.gave_name(locked(moved), dir, to);
        Ok(Some(renamed))
    }

    /// Remembers that `file` is now `name` in `dir`, so that the next lookup need not ask the holder.
    fn gave_name(&self, file: &Exclusive, dir: FileId, name: &[u8]) {
        self.directories.hints.note(dir, name, Some(Target { file: file.id, kind: file.kind() }));
        file.given_name.replace(Some((dir, name.into())));
    }

    /// Has `swap` made, and then ends the doubt of `doubted`: the file that gains or loses the name in the
    /// last step. False if the entries were not as expected.
    async fn swap_doubted(
        &self,
        dir: FileId,
        swap: &Swap<'_>,
        doubted: Option<&Exclusive>,
        space: &Reservation,
    ) -> Result<bool> {
        let gains_name = swap.steps.last().is_some_and(|step| step.expected.is_none());
        if let Some(file) = doubted.filter(|_| !gains_name) {
            self.orphans.expect(file.id);
        }
        let outcome = self.swap(dir, swap, space).await;
        match (doubted, &outcome) {
            (None, _) => {}
            (Some(file), Ok(swapped)) => self.end_doubt(file, *swapped == gains_name).await?,
            (Some(file), Err(_)) => self.orphans.schedule(file.id, Duration::ZERO),
        }
        outcome
    }

    /// Locks the files that `names` stand for, and returns the targets and the files.
    ///
    /// The files are guessed, locked, and then confirmed with the holder. `None` means that a guess was
    /// wrong, or that a file is not of the sort asked for. The first name must exist.
    async fn lock_files_afar<const N: usize>(
        &self,
        dir: FileId,
        names: [&[u8]; N],
        are_directories: bool,
    ) -> Result<Option<([Option<Target>; N], Vec<Exclusive>)>> {
        let guesses = names.map(|name| self.directories.hints.guess(dir, name));
        if guesses
            .iter()
            .flatten()
            .any(|target| target.is_directory() != are_directories || target.file == dir)
        {
            return Ok(None);
        }
        let mut ids: Vec<_> = guesses.iter().flatten().map(|target| target.file).collect();
        ids.dedup();
        let keys: Vec<_> = ids.iter().map(|file| (Lock::File(*file).key(), Mode::Exclusive)).collect();
        let guards = self.locks.lock_all(&keys).await?;

        let is_given = |target: &Target, name| {
            self.inodes.borrow().get(&target.file).is_some_and(|inode| inode.is_named(dir, name))
        };
        // A name that this node gave needs no confirming. The last name is confirmed all the same, so that
        // no file is put in doubt unless the holder has just been heard from.
        let check = async |index: usize| match guesses[index] {
            Some(target) if index + 1 < N && is_given(&target, names[index]) => Ok(Some(target)),
            // The swap will check this.
            None if index > 0 && self.directories.holders.take_absent(dir, names[index]) => Ok(None),
            _ => self.answer(dir, &Find(names[index].into())).await.map(|(found, _)| found),
        };
        let Ok(answers) = timeout(PATIENCE, futures::future::try_join_all((0..N).map(check))).await else {
            // The holder may be dead, and the files need not wait for its recovery with us.
            drop(guards);
            return self.resolve(dir, names[0]).await.map(|_| None);
        };
        let answers = answers?;
        let found: [_; N] = std::array::from_fn(|index| answers[index]);
        names.iter().zip(found).for_each(|(name, target)| self.directories.hints.note(dir, name, target));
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
        // Buffered writes go to the disk first. A file that is published by a rename must never be seen
        // empty. And if the holder died during the swap, a buffer stuck behind these locks would hold up
        // the write-back of every younger one.
        for file in &files {
            file.given_name.take();
            self.write_back(file).await?;
        }
        Ok(Some((found, files)))
    }
}
