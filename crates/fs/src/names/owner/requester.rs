//! Changing names in a directory that another node owns, while the files stay here.
//!
//! Each change takes the same four steps:
//!
//! 1. Lock the files, and know under their locks that the names stand for them.
//! 2. Prepare the link that a file gains or loses (`prepared`).
//! 3. Have the owner update the entries (`update`).
//! 4. Resolve the link.
//!
//! A try that returns `None` has lost a race, met no owner, or found that no update will do. It has changed nothing.

use std::rc::Rc;
use std::time::Duration;

use allmend_env::{self as env, Instant, timeout};
use allmend_format::inode::Flag;
use allmend_format::{FileId, NodeId};
use allmend_locks::Mode;

use super::access::Access;
use super::route::Route;
use super::update::{EntryChange, UpdateOutcome};
use crate::inode::{Edit, Exclusive, Tree, now};
use crate::names::Directories;
use crate::names::entries::{LockedTarget, Target};
use crate::names::lookup::Find;
use crate::names::remove::expect_removable;
use crate::space::Reservation;
use crate::{Caller, Error, Lock, LookupEntry, NewFile, Rename, Renamed, Result};

/// How long files stay locked while an owner is asked about their names.
pub(super) const OWNER_TIMEOUT: Duration = Duration::from_millis(250);

/// One try at one change.
pub struct Requester<'a> {
    dirs: &'a Directories,
    dir: FileId,
    owner: NodeId,
    access: Rc<Access>,
    caller: &'a dyn Caller,
    space: &'a Reservation,
}

impl<'a> Requester<'a> {
    /// Begins a change in `dir` for `caller`. The caller holds no lock.
    pub async fn new(
        dirs: &'a Directories,
        dir: FileId,
        owner: NodeId,
        caller: &'a dyn Caller,
        space: &'a Reservation,
    ) -> Result<Self> {
        Ok(Self { dirs, dir, owner, access: dirs.describe_directory(dir).await?, caller, space })
    }

    /// Makes a new file, and returns it still locked.
    pub async fn make(&self, name: &[u8], new: NewFile<'_>) -> Result<Option<(LookupEntry, Exclusive)>> {
        let Self { dirs, dir, .. } = *self;
        let (child, is_spare) = match dirs.take_spare((dir, name), &self.access, new, self.caller).await {
            Some(spare) => (spare, true),
            None => {
                (dirs.prepare_file((dir, name), &self.access, new, self.caller, self.space).await?, false)
            }
        };
        let changes = [entry_change(name, None, Some(&child))];
        // Nobody else can want the file yet, so it may as well wait for a silent owner.
        dirs.routes.with(dir, Route::take_sign_of_life);
        let outcome = dirs.send_update(self.owner, dir, &self.access.description, &changes).await;
        let outcome = self.resolve(outcome, &changes, Some(&child), None).await?;
        if is_spare && outcome == UpdateOutcome::Done {
            dirs.stamp_spare(&child).await?;
        }
        Ok(self.entry(outcome, &child)?.map(|entry| (entry, child)))
    }

    /// Gives `file` another name.
    pub async fn link(&self, file: FileId, name: &[u8]) -> Result<Option<LookupEntry>> {
        let (dirs, child) = (self.dirs, self.dirs.inodes.exclusive(file).await?);
        let description = &self.access.description;
        dirs.before_linking(&child, &description.permissions, description.quota, self.caller).await?;
        match self.is_absent_for(name, &child).await {
            Some(true) => {}
            Some(false) => return Err(Error::Exists),
            None => return Ok(None),
        }
        let mut edit = dirs.inodes.edit(&child, self.space);
        edit.add_links(1, now())?;
        edit.prepare_link(self.dir, name);
        dirs.inodes.commit([edit]).await?;
        let outcome = self.update(&[entry_change(name, None, Some(&child))], Some(&child), None).await?;
        self.entry(outcome, &child)
    }

    /// Removes `name`, and returns the file that it stood for.
    pub async fn remove(&self, name: &[u8], is_directory: bool) -> Result<Option<FileId>> {
        let Some([Some(file)]) = self.lock([self.guess(name).await?]).await? else { return Ok(None) };
        if !self.stands_for(name, &file).await {
            return Ok(None);
        }
        self.check_replacement(&file, is_directory).await?;
        self.dirs.inodes.commit([self.prepare_removal(name, &file)]).await?;
        let outcome = self.update(&[entry_change(name, Some(&file), None)], None, Some(&file)).await?;
        Ok((outcome == UpdateOutcome::Done).then_some(file.id))
    }

    /// Renames within the directory. The file that is moved keeps its link, so nothing of it is prepared.
    pub async fn rename(&self, from: &[u8], to: &[u8], rule: Rename) -> Result<Option<Renamed>> {
        let source = self.guess(from).await?;
        let Some((moved, replaced)) = self.lock_for_rename(source, to, rule).await? else { return Ok(None) };
        if !self.stands_for(from, &moved).await {
            return Ok(None);
        }
        self.check_removal(&moved).await?;
        self.dirs.allocator.quotas.check_rename(
            moved.id,
            &moved.fields(),
            [self.access.description.quota; 2],
        )?;
        if let Some(replaced) = &replaced {
            self.check_replacement(replaced, moved.id.is_directory()).await?;
            self.dirs.inodes.commit([self.prepare_removal(to, replaced)]).await?;
        }
        let changes =
            [entry_change(from, Some(&moved), None), entry_change(to, replaced.as_ref(), Some(&moved))];
        let outcome = self.update(&changes, None, replaced.as_ref()).await;
        moved.names.changed();
        match outcome? {
            UpdateOutcome::Done => {}
            UpdateOutcome::Found(Some(_)) if rule == Rename::NoReplace => return Err(Error::Exists),
            _ => return Ok(None),
        }
        let mut edit = self.dirs.inodes.edit(&moved, self.space).non_restartable();
        edit.fields().changed = now();
        self.dirs.inodes.commit([edit]).await?;
        moved.names.add(self.dir, to);
        Ok(Some(Renamed { moved: moved.id, other: replaced.map(|replaced| replaced.id) }))
    }

    /// Moves a file here from a directory that has no other owner. Its old name is the fallback.
    pub async fn move_in(
        &self,
        (own, from): (FileId, &[u8]),
        to: &[u8],
        rule: Rename,
    ) -> Result<Option<Renamed>> {
        let dirs = self.dirs;
        let source = match dirs.hints.guess(own, from) {
            Some(source) => source,
            None => dirs.answer(own, &Find::new(from)).await?.0.ok_or(Error::NotFound)?.target,
        };
        let Some((moved, replaced)) = self.lock_for_rename(Some(source), to, rule).await? else {
            return Ok(None);
        };
        // If its only name turns out to be the old one, it cannot have the new one already.
        if replaced.is_none()
            && moved.fields().links != 1
            && self.is_absent_for(to, &moved).await != Some(true)
        {
            return Ok(None);
        }
        let Some((own, key)) = self.lock_own(own, from, Some(source), &moved).await? else { return Ok(None) };
        own.permissions(&dirs.volume)
            .await?
            .check_removal(self.caller, &moved.permissions(&dirs.volume).await?)?;
        self.access.description.permissions.check_change(self.caller)?;
        if let Some(replaced) = &replaced {
            self.check_replacement(replaced, false).await?;
        }
        let mut edits = self.prepare_move(to, &moved, dirs.inodes.edit(&own, self.space), key)?;
        edits.extend(replaced.as_ref().map(|replaced| self.prepare_removal(to, replaced)));
        dirs.inodes.commit(edits).await?;
        drop(own);
        let outcome = self
            .update(&[entry_change(to, replaced.as_ref(), Some(&moved))], Some(&moved), replaced.as_ref())
            .await?;
        Ok((outcome == UpdateOutcome::Done)
            .then(|| Renamed { moved: moved.id, other: replaced.map(|it| it.id) }))
    }

    /// Moves a file from here to a vacant name in a directory that has no other owner. That name is the fallback.
    pub async fn move_out(&self, from: &[u8], (own, to): (FileId, &[u8])) -> Result<Option<Renamed>> {
        let (dirs, source) = (self.dirs, self.guess(from).await?);
        let Some([Some(moved)]) = self.lock([source]).await? else { return Ok(None) };
        if !self.stands_for(from, &moved).await {
            return Ok(None);
        }
        let Some((own, key)) = self.lock_own(own, to, None, &moved).await? else { return Ok(None) };
        self.check_removal(&moved).await?;
        own.permissions(&dirs.volume).await?.check_change(self.caller)?;
        let mut edit = dirs.inodes.edit(&own, self.space);
        edit.set_entry(to, None, Some(LockedTarget::of(&moved)), now()).await?;
        dirs.inodes.commit(self.prepare_move(from, &moved, edit, key)?).await?;
        drop(own);
        let outcome = self.update(&[entry_change(from, Some(&moved), None)], None, Some(&moved)).await?;
        Ok((outcome == UpdateOutcome::Done).then_some(Renamed { moved: moved.id, other: None }))
    }

    /// What `name` probably stands for. The lookup with which a kernel begins the call has left a hint.
    async fn guess(&self, name: &[u8]) -> Result<Option<Target>> {
        match self.dirs.hints.guess(self.dir, name) {
            Some(target) => Ok(Some(target)),
            None => self.find(name).await.map(|found| found.ok_or(Error::NotFound)).transpose(),
        }
    }

    /// Asks the owner what `name` stands for. `None` if it is the owner no longer, or is silent: the files that
    /// are locked here need not wait for it with us.
    async fn find(&self, name: &[u8]) -> Option<Option<Target>> {
        let found = timeout(OWNER_TIMEOUT, self.dirs.ask_owner(self.owner, self.dir, &Find::new(name)))
            .await
            .ok()??;
        Some(found.map(|found| found.target))
    }

    /// Whether `name` surely stands for `file`.
    async fn stands_for(&self, name: &[u8], file: &Exclusive) -> bool {
        file.names.has(self.dir, name) || self.find(name).await.flatten().is_some_and(|it| it.file == file.id)
    }

    /// Whether `name` was absent at some moment since `file` was locked, and so does not stand for it.
    async fn is_absent_for(&self, name: &[u8], file: &Exclusive) -> Option<bool> {
        let is_known = self.dirs.routes.with(self.dir, |route| {
            let absent = route.last_absent.as_ref();
            absent
                .is_some_and(|(absent, asked_at)| **absent == *name && file.names.is_steady_since(*asked_at))
        });
        Some(is_known == Some(true) || self.find(name).await?.is_none())
    }

    /// Locks distinct `targets`, and writes back their buffers. `None` if one has gone, or is not for an update.
    async fn lock<const N: usize>(
        &self,
        targets: [Option<Target>; N],
    ) -> Result<Option<[Option<Exclusive>; N]>> {
        let dirs = self.dirs;
        let keys: Vec<_> =
            targets.iter().flatten().map(|it| (Lock::File(it.file).key(), Mode::Exclusive)).collect();
        let mut guards = dirs.lock_inodes(&keys).await?.into_iter();
        let mut files = [const { None }; N];
        for (target, place) in targets.into_iter().zip(&mut files) {
            let Some(target) = target else { continue };
            let file =
                match dirs.inodes.load_exclusive(target.file, guards.next().expect("one for each key")).await
                {
                    Err(Error::Stale) => return Ok(None),
                    file => file?,
                };
            // Other nodes may remember a `Described` directory's name under its access lock, which an update
            // does not take.
            if file.is_prepared() || file.fields().has(Flag::Described) || file.kind() != target.kind {
                return Ok(None);
            }
            // A file that is published by a rename must never be seen empty. And if the owner died, a buffer stuck
            // behind these locks would hold up the write-back of every younger one.
            dirs.data.write_back(&file).await?;
            *place = Some(file);
        }
        Ok(Some(files))
    }

    /// Locks `source`, and the file that `to` is known to stand for, unless that name is thought to be absent.
    async fn lock_for_rename(
        &self,
        source: Option<Target>,
        to: &[u8],
        rule: Rename,
    ) -> Result<Option<(Exclusive, Option<Exclusive>)>> {
        let target = match self.dirs.hints.last_lookup(self.dir, to) {
            Some(target) => target,
            None => self.find(to).await.flatten(),
        };
        // Which error applies, or whether there is nothing to do, is for the owner to say.
        let is_displaced = rule == Rename::Replace && target.is_none() && !self.caller.may_remove(None);
        if is_displaced || target.is_some() && (rule == Rename::NoReplace || target == source) {
            return Ok(None);
        }
        let Some([Some(moved), replaced]) = self.lock([source, target]).await? else { return Ok(None) };
        Ok(match &replaced {
            Some(replaced) if !self.stands_for(to, replaced).await => None,
            _ => Some((moved, replaced)),
        })
    }

    /// Locks the directory of a fallback, and returns the key for `name` in it. `None` unless that is as `expected`,
    /// and the file to be `moved` is no directory.
    async fn lock_own(
        &self,
        own: FileId,
        name: &[u8],
        expected: Option<Target>,
        moved: &Exclusive,
    ) -> Result<Option<(Exclusive, u64)>> {
        let dirs = self.dirs;
        let lock = || dirs.volume.locks.lock(Lock::File(own).key(), Mode::Exclusive);
        if moved.id.is_directory() {
            return Ok(None);
        }
        let Ok(guard) = timeout(OWNER_TIMEOUT, lock()).await else { return Ok(None) };
        let own = dirs.inodes.load_exclusive(own, guard?).await?;
        own.expect_directory()?;
        let (key, found) = Tree::of(&dirs.volume, &own).locate(name).await?;
        own.disown();
        dirs.allocator.quotas.check_rename(
            moved.id,
            &moved.fields(),
            [own.fields().handed_down(), self.access.description.quota],
        )?;
        Ok((found == expected && !own.is_prepared()).then_some((own, key)))
    }

    async fn check_removal(&self, file: &Exclusive) -> Result<()> {
        self.access
            .description
            .permissions
            .check_removal(self.caller, &file.permissions(&self.dirs.volume).await?)
    }

    /// Fails unless `file` may lose a link, to a caller that expects a directory or expects none.
    async fn check_replacement(&self, file: &Exclusive, as_directory: bool) -> Result<()> {
        self.check_removal(file).await?;
        expect_removable(file, as_directory, self.caller)?;
        self.dirs.before_losing_name(file).await
    }

    /// Prepares the link of `name`, which `file` is about to lose.
    fn prepare_removal<'e>(&'e self, name: &[u8], file: &'e Exclusive) -> Edit<'e> {
        self.dirs.allocator.expect_orphan(file.id);
        self.dirs.routes.note_removal(self.dir, file.id);
        let mut edit = self.dirs.inodes.edit(file, self.space);
        edit.prepare_link(self.dir, name);
        edit
    }

    /// Prepares the link of `name` for a moving `file`, whose fallback is under `key` in the directory `own`.
    fn prepare_move<'e>(
        &'e self,
        name: &[u8],
        file: &'e Exclusive,
        mut own: Edit<'e>,
        key: u64,
    ) -> Result<Vec<Edit<'e>>> {
        env::reached("a move was prepared");
        let mut edit = self.dirs.inodes.edit(file, self.space);
        edit.add_links(1, now())?;
        edit.prepare_link(self.dir, name);
        edit.prepare_fallback(&mut own, key);
        Ok(vec![edit, own])
    }

    /// The answer to a call that was to give `file` a new name.
    fn entry(&self, outcome: UpdateOutcome, file: &Exclusive) -> Result<Option<LookupEntry>> {
        let attr = Some(self.dirs.inodes.attr(file));
        match outcome {
            UpdateOutcome::Done => {
                Ok(Some(LookupEntry { file: file.id, kind: file.kind(), attr, valid_until: Instant::ZERO }))
            }
            UpdateOutcome::Found(_) => Err(Error::Exists),
            UpdateOutcome::Late | UpdateOutcome::Declined => Ok(None),
        }
    }

    /// Whether the owner is alive. Once a request has been sent, its files stay locked until the owner answers or
    /// is recovered, so none is sent blindly. The call's lookup has mostly just shown it. Otherwise the owner is asked
    /// while the prepared links are written.
    async fn is_owner_alive(&self, changes: &[EntryChange<'_>]) -> bool {
        let (dirs, take) = (self.dirs, || self.dirs.routes.with(self.dir, Route::take_sign_of_life));
        if take() == Some(true) {
            return true;
        }
        let ask = async {
            let answer = self.find(&changes[0].name).await;
            take();
            answer
        };
        // A failure of the journal is left for `send_update` to report.
        let (_, answer) = tokio::join!(dirs.volume.journal.durable(dirs.prerequisite(changes)), ask);
        answer.is_some()
    }

    /// Sends the update, and resolves the links of the file that `gains` a name by its last change, and of the one that
    /// `loses` that name.
    async fn update(
        &self,
        changes: &[EntryChange<'_>],
        gains: Option<&Exclusive>,
        loses: Option<&Exclusive>,
    ) -> Result<UpdateOutcome> {
        assert!(
            gains.iter().chain(&loses).all(|file| file.is_prepared()),
            "a link count would rest on two journals"
        );
        let outcome = match self.is_owner_alive(changes).await {
            true => self.dirs.send_update(self.owner, self.dir, &self.access.description, changes).await,
            false => Ok(UpdateOutcome::Declined),
        };
        self.resolve(outcome, changes, gains, loses).await
    }

    async fn resolve(
        &self,
        outcome: Result<UpdateOutcome>,
        changes: &[EntryChange<'_>],
        gains: Option<&Exclusive>,
        loses: Option<&Exclusive>,
    ) -> Result<UpdateOutcome> {
        let Self { dirs, dir, .. } = *self;
        let (is_done, last) = (matches!(outcome, Ok(UpdateOutcome::Done)), &changes[changes.len() - 1]);
        let mut resolved = outcome.clone().map(drop);
        for (file, exists) in [(loses, !is_done), (gains, is_done)] {
            let Some(file) = file else { continue };
            file.names.changed();
            if resolved.is_ok() {
                resolved = dirs.resolve_link(file, exists).await;
            }
            match resolved {
                Ok(()) if exists => file.names.add(dir, &last.name),
                Ok(()) => {}
                Err(_) => dirs.allocator.schedule_orphan(file.id, Duration::ZERO),
            }
        }
        match outcome {
            Ok(UpdateOutcome::Done) => changes.iter().for_each(|it| dirs.hints.note(dir, &it.name, it.new)),
            Ok(UpdateOutcome::Found(found)) => dirs.hints.note(dir, &last.name, found),
            _ => {}
        }
        resolved.and(outcome)
    }
}

fn entry_change<'a>(
    name: &'a [u8],
    expected: Option<&Exclusive>,
    new: Option<&Exclusive>,
) -> EntryChange<'a> {
    let target = |file: &Exclusive| Target { file: file.id, kind: file.kind() };
    EntryChange { name: name.into(), expected: expected.map(target), new: new.map(target) }
}
