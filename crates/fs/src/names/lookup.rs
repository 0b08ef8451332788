//! Looking names up.
//!
//! An entry for a directory rests on that directory's name lock, and every other answer about a
//! name on its parent's lock. No lock is waited for while another is held.

use std::borrow::Cow;
use std::time::Duration;

use allmend_cluster::Channel;
use allmend_env::{self as env, Instant};
use allmend_format::FileId;
use allmend_locks::Mode;
use serde::{Deserialize, Serialize};

use super::entries::{Target, check_name};
use super::holder::Question;
use crate::inode::{Inode, Shared};
use crate::tree::Tree;
use crate::{Attr, Entry, Error, Fs, Lock, Lookup, Result, peers};

/// How long a lookup waits for the attributes of what it found. The kernel holds the directory
/// meanwhile, and their lock may be a dead node's.
const PATIENCE: Duration = Duration::from_millis(30);

#[derive(Serialize, Deserialize)]
pub(super) struct Find<'a>(pub Cow<'a, [u8]>);

impl Question for Find<'_> {
    const CHANNEL: Channel = peers::FIND;
    type Answer = Option<Target>;

    async fn answer(&self, fs: &Fs, dir: &Shared) -> Result<Option<Target>> {
        dir.expect_directory()?;
        Tree::of(fs, dir).find(&self.0).await
    }
}

impl Fs {
    /// What `name` in `dir` stands for.
    pub async fn lookup(&self, dir: FileId, name: &[u8]) -> Result<Lookup> {
        check_name(name)?;
        let mut vanished = None;
        loop {
            let (found, parent) = self.answer(dir, &Find(name.into())).await?;
            self.hints.note(dir, name, found);
            let Some(target) = found else {
                return Ok(Lookup::Absent {
                    valid_until: parent.map_or(Instant::ZERO, |parent| self.valid_until(&parent)),
                });
            };
            let version = parent.as_ref().map(|parent| parent.block().version());
            let attr = match self.attr_at_once(target) {
                Some(attr) => Some(attr),
                None => match Box::pin(env::timeout(PATIENCE, self.attr_with_name(target))).await {
                    // It was deleted since the directory was read, unless it is still there.
                    Ok(Err(Error::Stale)) if vanished.replace(target) != Some(target) => continue,
                    Ok(Err(Error::Stale)) => return Err(self.diagnose(target.file).await),
                    Ok(attr) => Some(attr?),
                    Err(_) => None,
                },
            };
            if attr.is_some_and(|attr| attr.kind != target.kind) {
                return Err(self.diagnose(target.file).await);
            }
            let unchanged =
                parent.filter(|parent| !parent.evicted.get() && Some(parent.block().version()) == version);
            let valid_until =
                unchanged.map_or(Instant::ZERO, |parent| self.entry_valid_until(&parent, target));
            return Ok(Lookup::Found(Entry { file: target.file, kind: target.kind, attr, valid_until }));
        }
    }

    /// The file that `name` in `dir` stands for, and how long that holds. Takes only the lock of `dir`.
    pub async fn resolve(&self, dir: FileId, name: &[u8]) -> Result<(Option<FileId>, Instant)> {
        let (found, parent) = self.answer(dir, &Find(name.into())).await?;
        Ok((
            found.map(|target| target.file),
            parent.map_or(Instant::ZERO, |parent| self.valid_until(&parent)),
        ))
    }

    /// The answer for an entry of `parent` that has just been made.
    pub(super) fn entry(&self, parent: &Shared, child: &Shared) -> Entry {
        let target = Target { file: child.id, kind: child.kind() };
        let valid_until = self.entry_valid_until(parent, target);
        Entry { file: target.file, kind: target.kind, attr: Some(self.attr(child)), valid_until }
    }

    fn attr_at_once(&self, target: Target) -> Option<Attr> {
        if target.is_directory() {
            drop(self.locks.lock_cached(Lock::Name(target.file).key(), Mode::Shared)?);
        }
        Some(self.attr(&*self.shared_at_once(target.file)?))
    }

    /// Fetches the attributes of `target` and, for a directory, its name lock.
    async fn attr_with_name(&self, target: Target) -> Result<Attr> {
        if !target.is_directory() {
            return self.getattr(target.file).await;
        }
        let name = async { self.locks.lock(Lock::Name(target.file).key(), Mode::Shared).await.map(drop) };
        let (_, attr) = futures::future::join(name, self.getattr(target.file)).await;
        // The name lock may have come last, and the inode's gone again since.
        let fleeting = Attr { valid_until: Instant::ZERO, ..attr? };
        Ok(self.attr_at_once(target).unwrap_or(fleeting))
    }

    /// For an entry that `parent`, whose lock has been here since, was seen to have.
    fn entry_valid_until(&self, parent: &Inode, target: Target) -> Instant {
        let name = Lock::Name(target.file);
        match target.is_directory() {
            true if self.locks.holds(name.key()).is_some() => self.held_until(name),
            true => Instant::ZERO,
            false => self.valid_until(parent),
        }
    }
}
