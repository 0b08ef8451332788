//! Choosing what a restore puts back, and who may have that done. Nothing is ever replaced.
//!
//! The caller must have been able to read a file, and must be able to add names to the directory that gets it. A directory that
//! has just come back is refilled whatever its mode, but only to undo its own removal. Or whoever may `rmdir` an empty
//! directory could bring back all that its owner had taken out of it.
//!
//! The node trusts nothing that the command has checked. Whatever stays behind at a vacant name is told.

use std::cell::Cell;

use allmend_env::Pace;
use allmend_format::FileId;
use allmend_format::inode::{FileFlags, FileKind, Inode, Time};
use allmend_format::trash::{Record, Revival, Stamp};
use allmend_locks::Mode;

use super::job::{Obstacle, Step, TrashAction, TrashEvent, Visit, system_time};
use super::pending::Name;
use super::search::Finds;
use crate::admin::unless_deleted;
use crate::inode::Exclusive;
use crate::inode::tree::Tree;
use crate::names::Terms;
use crate::xattr::CAPABILITIES;
use crate::{EXECUTE, Error, Permissions, READ, Result, WRITE};

/// A directory that gets names back.
#[derive(Clone, Copy)]
pub(super) struct Destination {
    dir: FileId,
    /// Who had removed it, and the `mtime` that it has got back, if this job has restored it.
    restored: Option<(u32, Time)>,
    /// Whether the caller has named it as the new place.
    is_chosen: bool,
}

impl Destination {
    fn existing(dir: FileId) -> Self {
        Self { dir, restored: None, is_chosen: false }
    }
}

/// How a try at one record has ended.
enum Outcome {
    Restored(Destination),
    Left(Obstacle),
    /// It has expired, or somebody else has restored it.
    Gone,
}

impl Step<'_> {
    /// Gives the job's first `name` its place, and restores the directories on the way there. `None` if it gets none.
    pub async fn make_way(
        self,
        start: FileId,
        mut name: Name<Destination>,
        finds: &Finds,
        events: &mut Vec<TrashEvent>,
    ) -> Result<Option<Name<Destination>>> {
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
                    Outcome::Restored(dir) => {
                        at = dir;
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
        at.is_chosen = self.query.action != TrashAction::Restore;
        name.place = Some((at, last.clone()));
        Ok(Some(name))
    }

    /// Fails unless the way from `dir` to what is restored leads through `wanted`.
    pub async fn expect_on_the_way(self, mut dir: FileId, wanted: FileId) -> Result<()> {
        let mut names = self.query.destination().iter();
        while dir != wanted {
            let next = self.occupant(Destination::existing(dir), names.next().ok_or(Error::Stale)?).await?;
            dir = next.filter(|it| it.is_directory()).ok_or(Error::Stale)?;
        }
        Ok(())
    }

    /// The directory at the new path, if an earlier run of this very restore has put it there.
    pub async fn moved_by_earlier_run(self, mut dir: FileId) -> Result<Option<FileId>> {
        let TrashAction::RestoreTo(path) = &self.query.action else { return Ok(None) };
        for name in path {
            dir = match self.occupant(Destination::existing(dir), name).await {
                Ok(Some(next)) if next.is_directory() => next,
                Ok(_) | Err(Error::Denied) => return Ok(None),
                Err(error) => return Err(error),
            };
        }
        Ok(self.is_from_earlier_run(dir).await?.then_some(dir))
    }

    /// What tells the directories of this restore, in any of its runs, from those of others. One `is_at_new_path`.
    fn signature(self, is_at_new_path: bool) -> Vec<Vec<u8>> {
        let has_period = self.query.since.or(self.query.before).is_some();
        let rest = [self.caller.uid().to_le_bytes().to_vec(), vec![is_at_new_path.into(), has_period.into()]];
        [&self.query.path[..], &rest].concat()
    }

    async fn is_from_earlier_run(self, dir: FileId) -> Result<bool> {
        let revival = self.fs.last_attributes(dir).await?.and_then(|fields| fields.revival());
        Ok(revival.is_some_and(|it| it.is_of(&self.signature(true))))
    }

    /// Puts back the latest version of `name`, if that is vacant.
    pub async fn restore(self, Name { path, versions, place }: &Name<Destination>) -> Result<Visit> {
        let Some((at, name)) = place else {
            return self.merge(Destination::existing(versions.live.ok_or(Error::Stale)?), &[]).await;
        };
        let left = |obstacle| Some(TrashEvent::Left(path.to_vec(), obstacle));
        let latest = self.latest(&versions.removed).await?;
        let (mut occupant, mut restored) = (self.occupant(*at, name).await?, None);
        if let (None, Some((record, true))) = (occupant, latest) {
            let outcome =
                match self.query.trusts_clocks || self.is_surely_latest(record, &versions.removed).await? {
                    true => self.put_back(record, *at, name, READ).await?,
                    false => Outcome::Left(Obstacle::Unordered),
                };
            match outcome {
                Outcome::Restored(it) => (occupant, restored) = (Some(it.dir), Some(it)),
                Outcome::Left(Obstacle::Exists) | Outcome::Gone => {
                    occupant = self.occupant(*at, name).await?
                }
                Outcome::Left(why) => {
                    return Ok(Visit { events: Vec::from_iter(left(why)), ..Visit::default() });
                }
            }
        }
        let dir = match occupant.filter(|file| file.is_directory()) {
            Some(dir) if restored.is_some() || !at.is_chosen || self.is_from_earlier_run(dir).await? => {
                Some(restored.unwrap_or(Destination::existing(dir)))
            }
            _ => None,
        };
        let event = match (occupant, latest) {
            (_, None) => None,
            (_, Some((record, _))) if restored.is_some() => {
                Some(TrashEvent::Restored(path.to_vec(), record.removal.kind))
            }
            (_, Some((record, _))) if dir.is_some() && record.removal.file.is_directory() => None,
            (Some(file), _) if !path.is_empty() && self.is_later_save(file).await? => {
                left(Obstacle::Replaced)
            }
            (_, Some((_, false))) => left(Obstacle::Unreadable),
            (Some(file), Some((record, _))) if file != record.removal.file => left(Obstacle::Exists),
            _ => None,
        };
        let removed = versions.removed.iter().map(|record| record.removal.file);
        let others = Vec::from_iter(removed.filter(|file| file.is_directory() && Some(*file) != occupant));
        let mut visit = match dir {
            Some(dir) => self.merge(dir, &others).await?,
            None if matches!(event, Some(TrashEvent::Left(..))) => Visit::default(),
            None => Visit {
                barred: others.iter().map(|dir| (*dir, Obstacle::Exists)).collect(),
                ..Visit::default()
            },
        };
        let stays = versions.live.filter(|live| {
            dir.is_none_or(|it| it.dir != *live) && !matches!(event, Some(TrashEvent::Left(..)))
        });
        visit.barred.extend(stays.map(|live| (live, Obstacle::Exists)));
        visit.events.extend(event);
        Ok(visit)
    }

    /// Goes on in a directory that exists. It also gets the entries of the `removed` ones that have had its name.
    async fn merge(self, into: Destination, removed: &[FileId]) -> Result<Visit> {
        let mut visit = Visit { sources: vec![into.dir], destination: Some(into), ..Visit::default() };
        let pace = Pace::default();
        for &dir in removed {
            pace.step().await;
            match self.is_usurped(Some(dir), into.dir).await? {
                true => visit.barred.push((dir, Obstacle::Usurped)),
                false => visit.sources.push(dir),
            }
        }
        Ok(visit)
    }

    /// Whether `dir` may let somebody in whom the `removed` one in its place kept out. Its owner does not tell who has put
    /// it there.
    async fn is_usurped(self, removed: Option<FileId>, dir: FileId) -> Result<bool> {
        let Some(removed) = removed else { return Ok(false) };
        let both = self.fs.last_permissions(removed).await?.zip(self.fs.last_permissions(dir).await?);
        Ok(both.is_some_and(|(old, new)| new.admits_more_than(&old)))
    }

    async fn is_later_save(self, file: FileId) -> Result<bool> {
        Ok(!file.is_directory()
            && self.fs.last_attributes(file).await?.is_some_and(|it| !it.inherited_age().is_zero()))
    }

    /// Whether the name of `record` would give the caller more than it did when it was removed: later bytes, or a way to a
    /// file that is still in use, in a place that he may be kept out of. Its remover only undoes his own work by that.
    pub fn has_lived_on(
        self,
        Record { removal, .. }: &Record,
        fields: &Inode,
        permissions: &Permissions,
    ) -> bool {
        let is_in_use = fields.links != 0 && !self.revived.borrow().contains(&removal.file);
        !removal.file.is_directory()
            && (!fields.is_as_removed(removal.time) || is_in_use && self.caller.uid() != removal.remover)
            && permissions.check_owner(self.caller).is_err()
    }

    /// The first of `records` that is still of use, and whether the caller could have read its file.
    async fn latest(self, records: &[Record]) -> Result<Option<(&Record, bool)>> {
        let pace = Pace::default();
        for record in records {
            pace.step().await;
            if let Some((_, permissions)) = self.look_at(record, Mode::Exclusive).await? {
                return Ok(Some((record, permissions.check(self.caller, READ).is_ok())));
            }
        }
        Ok(None)
    }

    /// Whether the remover of `latest` has filed it after each of the other `versions`, in one bin. Directories are merged, so their order is moot.
    async fn is_surely_latest(self, latest: &Record, versions: &[Record]) -> Result<bool> {
        let may_be_later = |other: &&Record| {
            let (own, others) = (latest.removal.file, other.removal.file);
            let is_filed_earlier = match other.removal.is_adopted {
                // Its key is by its filer's clock, as is the time of that node's own removal.
                true => Stamp::in_key(other.key) < Stamp::at(latest.removal.time) && other.key < latest.key,
                false => other.key < latest.key,
            };
            own != others
                && !(own.is_directory() && others.is_directory())
                && (other.bin != latest.bin || latest.removal.is_adopted || !is_filed_earlier)
        };
        Ok(self.latest(&Vec::from_iter(versions.iter().filter(may_be_later).cloned())).await?.is_none())
    }

    /// What has `name`, if the caller may look.
    async fn occupant(self, at: Destination, name: &[u8]) -> Result<Option<FileId>> {
        let look = async {
            self.fs.permissions(at.dir).await?.check(self.caller, EXECUTE)?;
            self.fs.resolve(at.dir, name).await
        };
        Ok(unless_deleted(look.await)?.and_then(|(file, _)| file))
    }

    /// Restores `record` as `name`, if the caller has these `rights` to its file.
    async fn put_back(self, record: &Record, at: Destination, name: &[u8], rights: u32) -> Result<Outcome> {
        let (Self { fs, caller, query, .. }, removal) = (self, &record.removal);
        let is_move = at.dir != removal.dir || name != removal.name;
        let source =
            if is_move { Some(fs.last_permissions(removal.dir).await?.ok_or(Error::Denied)?) } else { None };
        let mut revival = Revival::new(removal.remover, caller.uid(), &self.signature(at.is_chosen));
        let mut opened = Time::default();
        if at.dir != removal.dir && removal.file.is_directory() {
            let before = fs.last_opening(removal.file, caller.uid()).await?;
            opened = fs.time_of_opening().await;
            let ms = system_time(opened).duration_since(before).unwrap_or_default().as_millis();
            revival.unopened_ms = u32::try_from(ms).unwrap_or(u32::MAX).into();
        }
        let dir_modified = match at.restored {
            Some((_, modified)) => Some(modified),
            None => {
                let is_ours = |it: Revival| [true, false].iter().any(|top| it.is_of(&self.signature(*top)));
                fs.last_attributes(at.dir)
                    .await?
                    .filter(|it| it.revival().is_some_and(is_ours))
                    .map(|it| it.modified)
            }
        };
        let terms = Terms {
            revival,
            opened,
            dir_modified,
            is_in_place: at.dir == removal.dir || query.action == TrashAction::Restore,
        };
        let obstacle = Cell::new(None);
        let check = async |file: &Exclusive, dir: &Exclusive| {
            file.permissions(fs).await?.check(caller, rights)?;
            obstacle.set(self.obstacle(record, (file, source.as_ref()), (dir, at)).await?);
            if obstacle.get().is_none() && file.fields().links == 0 && file.fields().records > 1 {
                self.revived.borrow_mut().insert(file.id);
            }
            obstacle.get().map_or(Ok(()), |_| Err(Error::Denied))
        };
        Ok(match fs.relink(record, (at.dir, name), terms, check).await {
            Ok(modified) => Outcome::Restored(Destination {
                restored: Some((removal.remover, modified)),
                ..Destination::existing(removal.file)
            }),
            Err(Error::Stale) => Outcome::Gone,
            Err(Error::Exists) => Outcome::Left(Obstacle::Exists),
            Err(Error::Denied) => Outcome::Left(obstacle.get().unwrap_or(Obstacle::Denied)),
            Err(Error::OtherQuota) => Outcome::Left(Obstacle::OtherQuota),
            Err(Error::NotFound) => Outcome::Left(Obstacle::NoDirectory),
            Err(error) => return Err(error),
        })
    }

    /// What keeps the caller from giving the locked `file` of `record` a name in the locked `dir`. If that is a move, it
    /// comes with the permissions of its `source`.
    async fn obstacle(
        self,
        record: &Record,
        (file, source): (&Exclusive, Option<&Permissions>),
        (dir, at): (&Exclusive, Destination),
    ) -> Result<Option<Obstacle>> {
        let (Self { fs, caller, .. }, removal) = (self, &record.removal);
        let (permissions, around) = (file.permissions(fs).await?, dir.permissions(fs).await?);
        let earlier_run = dir.fields().revival().filter(|it| it.restorer == caller.uid());
        let remover = at.restored.map(|(remover, _)| remover).or(earlier_run.map(|it| it.remover.get()));
        let refills = remover.is_some_and(|remover| {
            [remover, caller.uid()].contains(&removal.remover) || around.check_owner(caller).is_ok()
        });
        let may_add = around.check_change(caller).is_ok()
            || refills && source.is_none() && !around.flags.contains(FileFlags::IMMUTABLE);
        // Otherwise a user could take another's file into a directory of his own, and out of its owner's reach.
        let may_move = source.is_none_or(|source| source.check_removal(caller, &permissions).is_ok())
            && (at.dir == removal.dir || !file.id.is_directory() || permissions.check(caller, WRITE).is_ok());
        // Such a file may have been removed in order to take its privileges away.
        let is_privileged = match file.kind() {
            FileKind::Regular => {
                permissions.mode & (libc::S_ISUID | libc::S_ISGID) != 0
                    || Tree::of(fs, file).xattr(CAPABILITIES).await?.is_some()
            }
            kind => matches!(kind, FileKind::CharDevice | FileKind::BlockDevice),
        };
        let is_anothers = || caller.uid() != removal.remover && permissions.check_owner(caller).is_err();
        let obstacles = [
            (
                file.fields().links != 0 && permissions.flags.intersects(FileFlags::PROTECTING),
                Obstacle::Protected,
            ),
            (!may_add || !may_move, Obstacle::Denied),
            (
                !at.is_chosen && source.is_some_and(|source| around.admits_more_than(source)),
                Obstacle::Usurped,
            ),
            (self.has_lived_on(record, &file.fields(), &permissions), Obstacle::LivesOn),
            (is_privileged && is_anothers(), Obstacle::Privileged),
        ];
        Ok(obstacles.into_iter().find_map(|(applies, obstacle)| applies.then_some(obstacle)))
    }
}
