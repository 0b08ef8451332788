//! Changing names in a directory that another node owns, while the files stay here.
//!
//! Each change takes the same four steps:
//!
//! 1. Lock the files, and know under their locks that the names stand for them.
//! 2. Prepare the link that a file gains or loses (`prepared`).
//! 3. Have the owner update the entries (`update`).
//! 4. Resolve the link.
//!
//! A try that returns `None` has lost a race or met no owner. It has changed nothing, and is made afresh.

use std::rc::Rc;
use std::time::Duration;

use allmend_env::{Instant, timeout};
use allmend_format::{FileId, NodeId};
use allmend_locks::Mode;

use super::access::Access;
use super::update::{Step, Verdict};
use crate::inode::{Exclusive, now};
use crate::names::entries::Target;
use crate::names::lookup::Find;
use crate::names::remove::expect_removable;
use crate::space::Reservation;
use crate::txn::Edit;
use crate::{Caller, Entry, Error, Fs, Lock, NewFile, Rename, Renamed, Result};

/// How long files stay locked while an owner is asked about their names.
const PATIENCE: Duration = Duration::from_millis(250);

/// One try at one change.
pub struct Asker<'a> {
    fs: &'a Fs,
    dir: FileId,
    owner: NodeId,
    access: Rc<Access>,
    caller: &'a dyn Caller,
    space: &'a Reservation,
}

impl<'a> Asker<'a> {
    /// Begins a change in `dir` for `caller`. The caller holds no lock.
    pub(crate) async fn new(
        fs: &'a Fs,
        dir: FileId,
        owner: NodeId,
        caller: &'a dyn Caller,
        space: &'a Reservation,
    ) -> Result<Self> {
        Ok(Self { fs, dir, owner, access: fs.describe_directory(dir).await?, caller, space })
    }

    /// Makes a new file, and returns it still locked.
    pub(crate) async fn make(&self, name: &[u8], new: NewFile<'_>) -> Result<Option<(Entry, Exclusive)>> {
        let Self { fs, dir, .. } = *self;
        let mut edit = fs.new_inode(dir, &self.access.description, new, self.caller, self.space).await?;
        let file = edit.file();
        edit.prepare_link(dir, name);
        fs.commit([edit]).await?;
        let child = fs.newborn(file);
        match self.update(&[step(name, None, Some(&child))], Some(&child), None).await? {
            Verdict::Done => {}
            Verdict::Found(_) => return Err(Error::Exists),
            Verdict::Declined => return Ok(None),
        }
        let attr = Some(fs.attr(&child));
        Ok(Some((Entry { file, kind: new.kind, attr, valid_until: Instant::ZERO }, child)))
    }

    /// Removes `name`, and returns the file that it stood for.
    pub(crate) async fn remove(&self, name: &[u8], is_directory: bool) -> Result<Option<FileId>> {
        let Some(target) = self.guess(name).await? else { return Ok(None) };
        let Some([Some(file)]) = self.lock([(name, Some(target))]).await? else { return Ok(None) };
        if !self.confirm(name, &file).await? {
            return Ok(None);
        }
        self.prepare_removal(name, &file, is_directory).await?;
        let verdict = self.update(&[step(name, Some(&file), None)], None, Some(&file)).await?;
        Ok((verdict == Verdict::Done).then_some(file.id))
    }

    /// Renames within the directory. The file that is moved keeps its link, so nothing of it is prepared.
    pub(crate) async fn rename(&self, from: &[u8], to: &[u8], rule: Rename) -> Result<Option<Renamed>> {
        let Some(source) = self.guess(from).await? else { return Ok(None) };
        let target = match self.fs.directories.hints.recall(self.dir, to) {
            Some(target) => target,
            None => self.find(to).await.flatten(),
        };
        let Some([Some(moved), replaced]) =
            self.lock([(from, Some(source)), (to, target.filter(|target| *target != source))]).await?
        else {
            return Ok(None);
        };
        if !self.confirm(from, &moved).await? {
            return Ok(None);
        }
        if let Some(other) = target.map(|_| replaced.as_ref().unwrap_or(&moved)) {
            match rule {
                _ if !self.confirm(to, other).await? => return Ok(None),
                Rename::NoReplace => return Err(Error::Exists),
                _ if other.id == moved.id => {
                    return Ok(Some(Renamed { moved: moved.id, other: Some(moved.id) }));
                }
                _ => {}
            }
        }
        if target.is_none() && !self.caller.may_remove(None) {
            return Err(Error::Displaced);
        }
        self.check_removal(&moved).await?;
        if let Some(replaced) = &replaced {
            self.prepare_removal(to, replaced, moved.id.is_directory()).await?;
        }
        let steps = [step(from, Some(&moved), None), step(to, replaced.as_ref(), Some(&moved))];
        moved.names.changed();
        match self.update(&steps, None, replaced.as_ref()).await? {
            Verdict::Done => {}
            Verdict::Found(Some(_)) if rule == Rename::NoReplace => return Err(Error::Exists),
            _ => return Ok(None),
        }
        let mut edit = Edit::new(self.fs, &moved, self.space).owed();
        edit.fields().changed = now();
        self.fs.commit([edit]).await?;
        moved.names.add(self.dir, to);
        Ok(Some(Renamed { moved: moved.id, other: replaced.map(|replaced| replaced.id) }))
    }

    /// What `name` probably stands for. The lookup with which a kernel begins the call has left a hint.
    async fn guess(&self, name: &[u8]) -> Result<Option<Target>> {
        match self.fs.directories.hints.guess(self.dir, name) {
            Some(target) => Ok(Some(target)),
            None => self.find(name).await.map(|found| found.ok_or(Error::NotFound)).transpose(),
        }
    }

    /// Asks the owner what `name` stands for. `None` if it is the owner no longer.
    async fn find(&self, name: &[u8]) -> Option<Option<Target>> {
        let found = self.fs.ask_owner(self.owner, self.dir, &Find(name.into())).await?;
        self.fs.directories.hints.note(self.dir, name, found);
        Some(found)
    }

    /// Locks the distinct files that some names are thought to stand for, and writes back their buffers. `None` if one has gone, or had to be resolved.
    async fn lock<const N: usize>(
        &self,
        targets: [(&[u8], Option<Target>); N],
    ) -> Result<Option<[Option<Exclusive>; N]>> {
        let fs = self.fs;
        let keys: Vec<_> = targets
            .iter()
            .filter_map(|it| it.1)
            .map(|it| (Lock::File(it.file).key(), Mode::Exclusive))
            .collect();
        let mut guards = fs.lock_inodes(&keys).await?.into_iter();
        let mut files = [const { None }; N];
        for (place, (name, target)) in targets.into_iter().enumerate() {
            let Some(target) = target else { continue };
            let file = match fs.load_exclusive(target.file, guards.next().expect("one for each key")).await {
                Ok(file) if file.is_prepared() => {
                    drop((file, files, guards));
                    return fs.resolve_prepared(target.file).await.map(|()| None);
                }
                Ok(file) if file.kind() == target.kind => file,
                Ok(_) | Err(Error::Stale) => {
                    fs.directories.hints.note(self.dir, name, None);
                    return Ok(None);
                }
                Err(error) => return Err(error),
            };
            // A file that is published by a rename must never be seen empty. And if the owner died, a buffer stuck
            // behind these locks would hold up the write-back of every younger one.
            fs.write_back(&file).await?;
            files[place] = Some(file);
        }
        Ok(Some(files))
    }

    /// Whether `name` surely stands for `file`. If the owner is silent, the files need not wait for it with us.
    async fn confirm(&self, name: &[u8], file: &Exclusive) -> Result<bool> {
        let found = timeout(PATIENCE, self.find(name)).await.ok().flatten().flatten();
        Ok(found.is_some_and(|found| found.file == file.id))
    }

    async fn check_removal(&self, file: &Exclusive) -> Result<()> {
        self.access.description.permissions.check_removal(self.caller, &file.permissions(self.fs).await?)
    }

    /// Prepares the link of `name`, which `file` is about to lose.
    async fn prepare_removal(&self, name: &[u8], file: &Exclusive, as_directory: bool) -> Result<()> {
        self.check_removal(file).await?;
        expect_removable(file, as_directory, self.caller)?;
        self.fs.before_losing_name(file).await?;
        file.disown();
        let mut edit = Edit::new(self.fs, file, self.space);
        edit.prepare_link(self.dir, name);
        self.fs.commit([edit]).await?;
        self.fs.orphans.expect(file.id);
        Ok(())
    }

    /// Sends the update, and resolves the links of the files that were to gain and to lose the last name in it.
    async fn update(
        &self,
        steps: &[Step<'_>],
        gains: Option<&Exclusive>,
        loses: Option<&Exclusive>,
    ) -> Result<Verdict> {
        let Self { fs, dir, .. } = *self;
        let verdict = fs.send_update(self.owner, dir, &self.access.description, steps).await;
        let (is_done, last) = (matches!(verdict, Ok(Verdict::Done)), &steps[steps.len() - 1]);
        let mut resolved = verdict.clone().map(drop);
        for (file, exists) in [(gains, is_done), (loses, !is_done)] {
            let Some(file) = file else { continue };
            file.names.changed();
            if resolved.is_ok() {
                resolved = fs.resolve_link(file, exists).await;
            }
            match resolved {
                Ok(()) if exists => file.names.add(dir, &last.name),
                Ok(()) => {}
                Err(_) => fs.orphans.schedule(file.id, Duration::ZERO),
            }
        }
        match verdict {
            Ok(Verdict::Done) => steps.iter().for_each(|it| fs.directories.hints.note(dir, &it.name, it.new)),
            Ok(Verdict::Found(found)) => fs.directories.hints.note(dir, &last.name, found),
            _ => {}
        }
        resolved.and(verdict)
    }
}

fn step<'a>(name: &'a [u8], expected: Option<&Exclusive>, new: Option<&Exclusive>) -> Step<'a> {
    let target = |file: &Exclusive| Target { file: file.id, kind: file.kind() };
    Step { name: name.into(), expected: expected.map(target), new: new.map(target) }
}
