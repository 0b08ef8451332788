//! Choosing what a restore puts back, and who may have that done. Nothing is ever replaced.
//!
//! The caller must have been able to read a file, and must be able to add names to the directory that gets it. A directory that
//! has just come back is refilled whatever its mode, but only to undo its own removal. Or whoever may `rmdir` an empty
//! directory could bring back all that its owner had taken out of it.

use allmend_format::FileId;
use allmend_format::inode::FileKind;
use allmend_format::trash::Record;
use allmend_locks::Mode;

use super::job::{Name, Obstacle, Step, TrashAction, TrashEvent, Visit};
use super::search::Finds;
use crate::admin::unless_gone;
use crate::inode::Exclusive;
use crate::inode::tree::Tree;
use crate::xattr::CAPABILITIES;
use crate::{EXECUTE, Error, READ, Result, WRITE};

/// A directory that gets names back.
#[derive(Clone, Copy)]
pub(super) struct Destination {
    dir: FileId,
    /// Who had removed it, if this job has restored it.
    remover: Option<u32>,
}

impl Destination {
    fn existing(dir: FileId) -> Self {
        Self { dir, remover: None }
    }

    fn restored(record: &Record) -> Self {
        Self { dir: record.removal.file, remover: Some(record.removal.remover) }
    }
}

/// How a try at one record has ended.
enum Outcome {
    Restored,
    Left(Obstacle),
    /// It has expired, or somebody else has restored it.
    Gone,
}

impl Step<'_> {
    /// Gives the job's first `name` its place, and restores the directories on the way there. `None` if it gets none.
    pub async fn make_way(
        self,
        start: FileId,
        mut name: Name,
        finds: &Finds,
        events: &mut Vec<TrashEvent>,
    ) -> Result<Option<Name>> {
        let latest = self.latest(&name.versions.removed).await?;
        let (path, mut way) = match &self.query.action {
            TrashAction::RestoreTo(path) => (path, Vec::new()),
            _ => {
                let above = |record: &&Record| finds.removed_dirs.get(&record.removal.dir);
                let first =
                    latest.filter(|(_, is_readable)| *is_readable).and_then(|(record, _)| above(&record));
                (
                    &self.query.path,
                    std::iter::successors(first, above).take(self.query.path.len()).map(Some).collect(),
                )
            }
        };
        let Some((last, parents)) = path.split_last() else {
            return Ok(Some(name).filter(|_| self.query.action == TrashAction::Restore));
        };
        if name.versions.live.is_none() && !latest.is_some_and(|(_, is_readable)| is_readable) {
            events.extend(latest.map(|_| TrashEvent::Left(Vec::new(), Obstacle::Unreadable)));
            return Ok(None);
        }
        way.resize(parents.len(), None);
        let mut at = Destination::existing(start);
        for (parent, record) in parents.iter().zip(way.into_iter().rev()) {
            let obstacle = match (self.occupant(at, parent).await?, record) {
                (None, Some(record)) => match self.put_back(record, at, parent, EXECUTE).await? {
                    Outcome::Restored => {
                        at = Destination::restored(record);
                        continue;
                    }
                    Outcome::Left(obstacle) if obstacle != Obstacle::Exists => obstacle,
                    _ => Obstacle::NoDirectory,
                },
                _ => Obstacle::NoDirectory,
            };
            let Some(dir) = self.occupant(at, parent).await?.filter(|file| file.is_directory()) else {
                events.push(TrashEvent::Left(Vec::new(), obstacle));
                return Ok(None);
            };
            if self.is_usurped(record.map(|record| record.removal.file), dir).await? {
                events.push(TrashEvent::Left(Vec::new(), Obstacle::Usurped));
                return Ok(None);
            }
            at = Destination::existing(dir);
        }
        name.place = Some((at, last.clone()));
        Ok(Some(name))
    }

    /// Puts back the latest version of `name`, if that is vacant.
    pub async fn restore(self, Name { path, versions, place }: &Name) -> Result<Visit> {
        let Some((at, name)) = place else {
            return self.merge(versions.live.ok_or(Error::Stale)?, None).await;
        };
        let left =
            |obstacle| Visit { events: vec![TrashEvent::Left(path.clone(), obstacle)], ..Visit::default() };
        let may_merge = self.query.action == TrashAction::Restore || !path.is_empty();
        let latest = self.latest(&versions.removed).await?;
        let mut occupant = self.occupant(*at, name).await?;
        if let (None, Some((record, true))) = (occupant, latest) {
            let (file, kind) = (record.removal.file, record.removal.kind);
            match self.put_back(record, *at, name, READ).await? {
                Outcome::Restored => {
                    return Ok(Visit {
                        events: vec![TrashEvent::Restored(path.clone(), kind)],
                        sources: Vec::from_iter(file.is_directory().then_some(file)),
                        destination: Some(Destination::restored(record)),
                    });
                }
                Outcome::Left(Obstacle::Exists) | Outcome::Gone => {
                    occupant = self.occupant(*at, name).await?
                }
                Outcome::Left(obstacle) => return Ok(left(obstacle)),
            }
        }
        Ok(match (occupant, latest) {
            (Some(dir), _) if dir.is_directory() && may_merge => {
                let removed = latest.map(|(record, _)| record.removal.file);
                let obstacle = match removed {
                    Some(file) if !file.is_directory() => Obstacle::Exists,
                    _ if self.is_usurped(removed, dir).await? => Obstacle::Usurped,
                    _ => return self.merge(dir, removed).await,
                };
                Visit { events: left(obstacle).events, ..self.merge(dir, None).await? }
            }
            (_, Some((_, false))) => left(Obstacle::Unreadable),
            (Some(file), Some((record, _))) if file != record.removal.file => left(Obstacle::Exists),
            _ => Visit::default(),
        })
    }

    /// Goes on in `dir`, which exists. If it has been made in the place of a `removed` one, it gets that one's entries too.
    async fn merge(self, dir: FileId, removed: Option<FileId>) -> Result<Visit> {
        let mut sources = vec![dir];
        // To run a restore again must not mix an older tree into the one that has come back.
        if removed.is_some() && !self.fs.was_restored(dir).await? {
            sources.extend(removed);
        }
        Ok(Visit { events: Vec::new(), sources, destination: Some(Destination::existing(dir)) })
    }

    /// Whether `dir` is a third user's, in the place of a `removed` directory that may have kept him out.
    async fn is_usurped(self, removed: Option<FileId>, dir: FileId) -> Result<bool> {
        let Some(removed) = removed else { return Ok(false) };
        let both = self.fs.last_permissions(removed).await?.zip(self.fs.last_permissions(dir).await?);
        Ok(both.is_some_and(|(old, new)| {
            ![0, old.uid, self.caller.uid()].contains(&new.uid) && new.admits_more_than(&old)
        }))
    }

    /// The first of `records` that is still of use, and whether the caller could have read its file.
    async fn latest(self, records: &[Record]) -> Result<Option<(&Record, bool)>> {
        for record in records {
            if let Some((_, permissions)) = self.look_at(record, Mode::Exclusive).await? {
                return Ok(Some((record, permissions.check(self.caller, READ).is_ok())));
            }
        }
        Ok(None)
    }

    async fn occupant(self, at: Destination, name: &[u8]) -> Result<Option<FileId>> {
        Ok(unless_gone(self.fs.resolve(at.dir, name).await)?.and_then(|(file, _)| file))
    }

    /// Restores `record` as `name`, if the caller has these `rights` to its file.
    async fn put_back(self, record: &Record, at: Destination, name: &[u8], rights: u32) -> Result<Outcome> {
        let Self { fs, caller, .. } = self;
        // Otherwise a user could take another's file into a directory of his own, and out of its owner's reach.
        let is_move = at.dir != record.removal.dir || name != record.removal.name;
        let source = if is_move { fs.last_permissions(record.removal.dir).await? } else { None };
        let check = async |file: &Exclusive, dir: &Exclusive| {
            let permissions = file.permissions(fs).await?;
            permissions.check(caller, rights)?;
            if is_move {
                source
                    .as_ref()
                    .ok_or(Error::Denied)?
                    .check_removal(caller, &permissions)
                    .or(Err(Error::Denied))?;
            }
            if at.dir != record.removal.dir && file.id.is_directory() {
                permissions.check(caller, WRITE).or(Err(Error::Denied))?;
            }
            let around = dir.permissions(fs).await?;
            let refills = at.remover.is_some_and(|remover| {
                [remover, caller.uid()].contains(&record.removal.remover)
                    || around.check_owner(caller).is_ok()
            });
            if is_move || !refills {
                around.check_change(caller).or(Err(Error::Denied))?;
            }
            // Such a file may have been removed in order to take its privileges away.
            let is_privileged = match file.kind() {
                FileKind::Regular => {
                    permissions.mode & (libc::S_ISUID | libc::S_ISGID) != 0
                        || Tree::of(fs, file).xattr(CAPABILITIES).await?.is_some()
                }
                kind => matches!(kind, FileKind::CharDevice | FileKind::BlockDevice),
            };
            if is_privileged && caller.uid() != record.removal.remover {
                permissions.check_owner(caller)
            } else {
                Ok(())
            }
        };
        Ok(match fs.relink(record, (at.dir, name), check).await {
            Ok(()) => Outcome::Restored,
            Err(Error::Stale) => Outcome::Gone,
            Err(Error::Exists) => Outcome::Left(Obstacle::Exists),
            Err(Error::Denied) => Outcome::Left(Obstacle::Denied),
            Err(Error::NotPermitted) => Outcome::Left(Obstacle::Privileged),
            Err(Error::OtherQuota) => Outcome::Left(Obstacle::OtherQuota),
            Err(Error::NotFound) => Outcome::Left(Obstacle::NoDirectory),
            Err(error) => return Err(error),
        })
    }
}
