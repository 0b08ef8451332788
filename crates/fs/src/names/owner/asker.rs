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
use allmend_journal::Lsn;
use allmend_locks::Mode;

use super::access::Access;
use super::route::Route;
use super::update::{Step, Verdict};
use crate::durability::Withheld;
use crate::inode::tree::Tree;
use crate::inode::txn::Edit;
use crate::inode::{Backing, Exclusive, now};
use crate::names::entries::Target;
use crate::names::lookup::Find;
use crate::names::remove::{Keeping, expect_removable};
use crate::space::Reservation;
use crate::{Caller, Entry, Error, Fs, Lock, NewFile, Rename, Renamed, Result};

/// How long files stay locked while an owner is asked about their names.
const PATIENCE: Duration = Duration::from_millis(250);

/// What it may take for snapshots to record the owner's answer: copies of two files and of a directory, and that one's path.
const OUTCOME_BLOCKS: u64 = 8;

/// One try at one change.
pub struct Asker<'a> {
    fs: &'a Fs,
    dir: FileId,
    owner: NodeId,
    access: Rc<Access>,
    caller: &'a dyn Caller,
    space: &'a Reservation,
    _backing: Backing,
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
        let access = fs.describe_directory(dir).await?;
        Ok(Self { fs, dir, owner, access, caller, space, _backing: fs.history.back(OUTCOME_BLOCKS, space)? })
    }

    /// Makes a new file, and returns it still locked.
    pub(crate) async fn make(&self, name: &[u8], new: NewFile<'_>) -> Result<Option<(Entry, Exclusive)>> {
        let Self { fs, dir, .. } = *self;
        let mut edit = fs.new_inode(dir, &self.access.description, new, self.caller, self.space).await?;
        let file = edit.file();
        edit.inherit_age(fs.age_of_vacant(dir, name));
        edit.prepare_link(dir, name);
        let prepared = fs.commit([edit]).await?;
        let child = fs.newborn(file);
        let steps = [step(name, None, Some(&child))];
        // Nobody else can want the file yet, so it may as well wait for a silent owner.
        fs.directories.routes.with(dir, Route::take_sign_of_life);
        let verdict = fs.send_update(self.owner, dir, &self.access.description, &steps, prepared).await;
        let verdict = self.resolve(verdict, &steps, Some(&child), None).await?;
        Ok(self.entry(verdict, &child)?.map(|entry| (entry, child)))
    }

    /// Gives `file` another name.
    pub(crate) async fn link(&self, file: FileId, name: &[u8]) -> Result<Option<Entry>> {
        let (fs, child) = (self.fs, self.fs.exclusive(file).await?);
        fs.before_linking(
            &child,
            &self.access.description.permissions,
            self.access.description.quota(),
            self.caller,
        )
        .await?;
        match self.is_absent_for(name, &child).await {
            Some(true) => {}
            Some(false) => return Err(Error::Exists),
            None => return Ok(None),
        }
        let mut edit = Edit::new(fs, &child, self.space);
        edit.add_links(1, now())?;
        edit.inherit_age(fs.age_of_vacant(self.dir, name));
        edit.prepare_link(self.dir, name);
        let prepared = fs.commit([edit]).await?;
        let verdict = self.update(prepared, &[step(name, None, Some(&child))], Some(&child), None).await?;
        self.entry(verdict, &child)
    }

    /// Removes `name`, and returns the file that it stood for.
    pub(crate) async fn remove(&self, name: &[u8], is_directory: bool) -> Result<Option<FileId>> {
        let Some([Some(file)]) = self.lock([self.guess(name).await?]).await? else { return Ok(None) };
        if !self.confirm(name, &file).await {
            return Ok(None);
        }
        let keeping = self.check_replacement(name, &file, is_directory).await?;
        let _withheld = Withheld::begin(&file);
        let prepared = self.fs.commit([self.prepare_removal(name, &file, keeping).await?]).await?;
        let verdict = self.update(prepared, &[step(name, Some(&file), None)], None, Some(&file)).await?;
        Ok((verdict == Verdict::Done).then_some(file.id))
    }

    /// Renames within the directory. The file that is moved keeps its link, so nothing of it is prepared. Its new `ctime`
    /// goes to the disk while the owner is asked, and is taken back if the owner refuses. Nobody sees the file in between.
    pub(crate) async fn rename(&self, from: &[u8], to: &[u8], rule: Rename) -> Result<Option<Renamed>> {
        let source = self.guess(from).await?;
        let Some((moved, replaced)) = self.lock_for_rename(source, to, rule).await? else { return Ok(None) };
        if !self.confirm(from, &moved).await {
            return Ok(None);
        }
        self.check_removal(&moved).await?;
        self.fs.quotas.check_rename(moved.id, &moved.fields(), [self.access.description.quota(); 2])?;
        // Only the lock of its parent keeps further nodes from entering a directory.
        if moved.id.is_directory() && !self.caller.has_turn() && self.fs.must_be_followed(moved.id) {
            return Ok(None);
        }
        self.fs.expect_followers(&moved, self.caller, None).await?;
        self.fs.before_leaving_name(&moved, (self.dir, from), self.access.description.quota()).await;
        let (mut edits, mut stamp) = (Vec::new(), Edit::new(self.fs, &moved, self.space));
        if let Some(replaced) = &replaced {
            let keeping = self.check_replacement(to, replaced, moved.id.is_directory()).await?;
            stamp.inherit_age(keeping.age);
            edits.push(self.prepare_removal(to, replaced, keeping).await?);
        }
        stamp.inherit_age(self.fs.age_of_vacant(self.dir, to));
        let old_time = std::mem::replace(&mut stamp.fields().changed, now());
        edits.push(if replaced.is_some() { stamp } else { stamp.owed() });
        let earlier = self.fs.last_before(self.caller).max(moved.last_change.get());
        let _withheld = (Withheld::begin(&moved), replaced.as_ref().map(Withheld::begin));
        let stamped = self.fs.commit(edits).await?;
        let prior = if replaced.is_some() { stamped } else { earlier };
        let steps = [step(from, Some(&moved), None), step(to, replaced.as_ref(), Some(&moved))];
        let update = self.update(prior, &steps, None, replaced.as_ref());
        let (durable, verdict) = tokio::join!(self.fs.journal.durable(stamped), update);
        moved.names.changed();
        let verdict = verdict?;
        durable?;
        if verdict != Verdict::Done {
            let mut edit = Edit::new(self.fs, &moved, self.space).owed();
            edit.fields().changed = old_time;
            self.fs.commit([edit]).await?;
            let is_taken = matches!(verdict, Verdict::Found(Some(_))) && rule == Rename::NoReplace;
            return if is_taken { Err(Error::Exists) } else { Ok(None) };
        }
        moved.names.add(self.dir, to);
        Ok(Some(Renamed { moved: moved.id, other: replaced.as_ref().map(|replaced| replaced.id) }))
    }

    /// Moves a file here from a directory that has no other owner. Its old name is the fallback.
    pub(crate) async fn move_in(
        &self,
        (own, from): (FileId, &[u8]),
        to: &[u8],
        rule: Rename,
    ) -> Result<Option<Renamed>> {
        let fs = self.fs;
        let source = match fs.directories.hints.guess(own, from) {
            Some(source) => source,
            None => fs.answer(own, &Find::new(from)).await?.0.ok_or(Error::NotFound)?.target,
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
        own.permissions(fs).await?.check_removal(self.caller, &moved.permissions(fs).await?)?;
        self.access.description.permissions.check_change(self.caller)?;
        fs.expect_followers(&moved, self.caller, None).await?;
        let mut keeping = Keeping { tree: None, age: fs.age_of_vacant(self.dir, to) };
        if let Some(replaced) = &replaced {
            keeping = self.check_replacement(to, replaced, false).await?;
        }
        let mut edits = self.prepare_move(to, &moved, Edit::new(fs, &own, self.space), key)?;
        edits[0].inherit_age(keeping.age);
        if let Some(replaced) = &replaced {
            edits.push(self.prepare_removal(to, replaced, keeping).await?);
        }
        let _withheld = (Withheld::begin(&moved), replaced.as_ref().map(Withheld::begin));
        let prepared = fs.commit(edits).await?;
        drop(own);
        let verdict = self
            .update(prepared, &[step(to, replaced.as_ref(), Some(&moved))], Some(&moved), replaced.as_ref())
            .await?;
        Ok((verdict == Verdict::Done)
            .then(|| Renamed { moved: moved.id, other: replaced.as_ref().map(|it| it.id) }))
    }

    /// Moves a file from here to a vacant name in a directory that has no other owner. That name is the fallback.
    pub(crate) async fn move_out(&self, from: &[u8], (own, to): (FileId, &[u8])) -> Result<Option<Renamed>> {
        let (fs, source) = (self.fs, self.guess(from).await?);
        let Some([Some(moved)]) = self.lock([source]).await? else { return Ok(None) };
        if !self.confirm(from, &moved).await {
            return Ok(None);
        }
        let Some((own, key)) = self.lock_own(own, to, None, &moved).await? else { return Ok(None) };
        self.check_removal(&moved).await?;
        own.permissions(fs).await?.check_change(self.caller)?;
        fs.expect_followers(&moved, self.caller, None).await?;
        fs.before_leaving_name(&moved, (self.dir, from), self.access.description.quota()).await;
        let mut edit = Edit::new(fs, &own, self.space);
        edit.set_entry(to, source, now()).await?;
        let _withheld = Withheld::begin(&moved);
        let prepared = fs.commit(self.prepare_move(from, &moved, edit, key)?).await?;
        drop(own);
        let verdict = self.update(prepared, &[step(from, Some(&moved), None)], None, Some(&moved)).await?;
        Ok((verdict == Verdict::Done).then_some(Renamed { moved: moved.id, other: None }))
    }

    /// What `name` probably stands for. The lookup with which a kernel begins the call has left a hint.
    async fn guess(&self, name: &[u8]) -> Result<Option<Target>> {
        match self.fs.directories.hints.guess(self.dir, name) {
            Some(target) => Ok(Some(target)),
            None => self.find(name).await.map(|found| found.ok_or(Error::NotFound)).transpose(),
        }
    }

    /// Asks the owner what `name` stands for. `None` if it is the owner no longer, or is silent: the files that
    /// are locked here need not wait for it with us.
    async fn find(&self, name: &[u8]) -> Option<Option<Target>> {
        let found =
            timeout(PATIENCE, self.fs.ask_owner(self.owner, self.dir, &Find::new(name))).await.ok()??;
        Some(found.map(|found| found.target))
    }

    /// Whether `name` surely stands for `file`.
    async fn confirm(&self, name: &[u8], file: &Exclusive) -> bool {
        file.names.has(self.dir, name) || self.find(name).await.flatten().is_some_and(|it| it.file == file.id)
    }

    /// Whether `name` was absent at some moment since `file` was locked, and so does not stand for it.
    async fn is_absent_for(&self, name: &[u8], file: &Exclusive) -> Option<bool> {
        let is_known = self.fs.directories.routes.with(self.dir, |route| {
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
        let fs = self.fs;
        let keys: Vec<_> =
            targets.iter().flatten().map(|it| (Lock::File(it.file).key(), Mode::Exclusive)).collect();
        let mut guards = fs.lock_inodes(&keys).await?.into_iter();
        let mut files = [const { None }; N];
        for (target, place) in targets.into_iter().zip(&mut files) {
            let Some(target) = target else { continue };
            let file = match fs.load_exclusive(target.file, guards.next().expect("one for each key")).await {
                Err(Error::Stale) => return Ok(None),
                file => file?,
            };
            // The name of a directory that has been described rests on its access lock as well.
            if file.is_prepared() || file.fields().has(Flag::Described) || file.kind() != target.kind {
                return Ok(None);
            }
            // A trash below may need this directory kept for its paths, which only the owner can note.
            if file.fields().inner_quota.get().or(file.fields().trash_below.get()).is_some() {
                return Ok(None);
            }
            // A file that is published by a rename must never be seen empty. And if the owner died, a buffer stuck
            // behind these locks would hold up the write-back of every younger one.
            fs.write_back(&file).await?;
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
        let target = match self.fs.directories.hints.recall(self.dir, to) {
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
            Some(replaced) if !self.confirm(to, replaced).await => None,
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
        let fs = self.fs;
        let lock = || fs.locks.lock(Lock::File(own).key(), Mode::Exclusive);
        if moved.id.is_directory() {
            return Ok(None);
        }
        let Ok(guard) = timeout(PATIENCE, lock()).await else { return Ok(None) };
        let own = fs.load_exclusive(own, guard?).await?;
        own.expect_directory()?;
        let (key, found) = Tree::of(fs, &own).locate(name).await?;
        own.disown();
        let labels = [own.fields().handed_down(), self.access.description.quota()];
        fs.quotas.check_rename(moved.id, &moved.fields(), labels)?;
        // A file that gets another label does so in the one transaction that moves it, which only the owner can make.
        Ok((found == expected && !own.is_prepared() && labels[0] == labels[1]).then_some((own, key)))
    }

    async fn check_removal(&self, file: &Exclusive) -> Result<()> {
        self.access.description.permissions.check_removal(self.caller, &file.permissions(self.fs).await?)
    }

    /// Fails unless `file` may lose a link, to a caller that expects a directory or expects none.
    async fn check_replacement(&self, name: &[u8], file: &Exclusive, as_directory: bool) -> Result<Keeping> {
        self.check_removal(file).await?;
        expect_removable(file, as_directory, self.caller)?;
        self.fs.before_losing_name(file, (self.dir, name), self.access.description.quota(), self.caller).await
    }

    /// Prepares the link of `name`, which `file` is about to lose.
    async fn prepare_removal<'e>(
        &'e self,
        name: &[u8],
        file: &'e Exclusive,
        keeping: Keeping,
    ) -> Result<Edit<'e>> {
        self.fs.orphans.expect(file.id);
        self.fs.directories.routes.note_removal(self.dir, file.id);
        let mut edit = Edit::new(self.fs, file, self.space);
        edit.prepare_link(self.dir, name);
        edit.remover = Some(self.caller.uid());
        self.fs.note_for_trash(file, &mut edit, (self.dir, name), keeping, self.caller).await?;
        Ok(edit)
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
        let mut edit = Edit::new(self.fs, file, self.space);
        edit.add_links(1, now())?;
        edit.prepare_link(self.dir, name);
        edit.prepare_fallback(&mut own, key);
        Ok(vec![edit, own])
    }

    /// The answer to a call that was to give `file` a new name.
    fn entry(&self, verdict: Verdict, file: &Exclusive) -> Result<Option<Entry>> {
        let attr = Some(self.fs.attr(file));
        match verdict {
            Verdict::Done => {
                Ok(Some(Entry { file: file.id, kind: file.kind(), attr, valid_until: Instant::ZERO }))
            }
            Verdict::Found(_) => Err(Error::Exists),
            Verdict::Declined => Ok(None),
        }
    }

    /// Whether the owner is alive. Once a request has been sent, its files stay locked until the owner answers or
    /// is recovered, so none is sent blindly. The call's lookup has mostly just shown it. Otherwise the owner is asked
    /// while the prepared links are written.
    async fn is_owner_alive(&self, name: &[u8], prior: Lsn) -> bool {
        let (fs, take) = (self.fs, || self.fs.directories.routes.with(self.dir, Route::take_sign_of_life));
        take() == Some(true)
            || tokio::join!(fs.journal.durable(prior), async { (self.find(name).await, take()).0 })
                .1
                .is_some()
    }

    /// Sends the update after the transaction `prior`, and resolves the links of the files that were to gain and to lose the last name in it.
    async fn update(
        &self,
        prior: Lsn,
        steps: &[Step<'_>],
        gains: Option<&Exclusive>,
        loses: Option<&Exclusive>,
    ) -> Result<Verdict> {
        let verdict = match self.is_owner_alive(&steps[0].name, prior).await {
            true => self.fs.send_update(self.owner, self.dir, &self.access.description, steps, prior).await,
            false => Ok(Verdict::Declined),
        };
        self.resolve(verdict, steps, gains, loses).await
    }

    async fn resolve(
        &self,
        verdict: Result<Verdict>,
        steps: &[Step<'_>],
        gains: Option<&Exclusive>,
        loses: Option<&Exclusive>,
    ) -> Result<Verdict> {
        let Self { fs, dir, .. } = *self;
        let (is_done, last) = (matches!(verdict, Ok(Verdict::Done)), &steps[steps.len() - 1]);
        let mut resolved = verdict.clone().map(drop);
        for (file, exists) in [(loses, !is_done), (gains, is_done)] {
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
