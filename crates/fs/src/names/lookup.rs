//! Looking names up.
//!
//! A name rests on its directory's lock, and the attributes on the file's own. No lock is waited for
//! while another is held.

use std::borrow::Cow;
use std::time::Duration;

use allmend_cluster::Channel;
use allmend_env::{self as env, Instant};
use allmend_format::FileId;

use serde::{Deserialize, Serialize};

use super::entries::{Target, check_name};
use super::owner::Question;
use crate::inode::{Inode, Shared};
use crate::tree::Tree;
use crate::{Caller, EXECUTE, Entry, Error, Fs, Lookup, Result, peers};

/// How long a lookup waits for the attributes of the file that it found. The file's lock may be a dead
/// node's, and the kernel keeps the whole directory locked until the lookup is answered.
const PATIENCE: Duration = Duration::from_millis(30);

/// A directory must have been left alone for this long before the kernel may keep any of its names.
const QUIET_MIN: Duration = Duration::from_millis(500);

/// Asks a directory's owner what a name stands for.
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

/// How long the kernel may go through a name in `dir` without asking. It then checks no permission, and a change
/// to the directory may have to wait for the timeout. So that is short next to the time since the last change.
fn dentry_life(dir: &Inode) -> Duration {
    let is_public = dir.known_permissions().is_some_and(|permissions| permissions.grants_everyone(EXECUTE));
    let quiet = dir.unchanged_for();
    if is_public && quiet >= QUIET_MIN { quiet / 8 } else { Duration::ZERO }
}

impl Fs {
    /// What `name` in `dir` stands for.
    pub async fn lookup(&self, dir: FileId, name: &[u8]) -> Result<Lookup> {
        self.lookup_noting(dir, name, |_| {}).await
    }

    /// [`Fs::lookup`], for `caller`. The name has validity only if it may be repeated to any other caller too.
    pub async fn lookup_for(&self, dir: FileId, name: &[u8], caller: &dyn Caller) -> Result<Option<Entry>> {
        self.permissions(dir).await?.check(caller, EXECUTE)?;
        let mut life = Duration::ZERO;
        let Lookup::Found(entry) = self.lookup_noting(dir, name, |dir| life = dentry_life(dir)).await? else {
            return Ok(None);
        };
        Ok(Some(Entry { valid_until: entry.valid_until.min(env::now() + life), ..entry }))
    }

    /// [`Fs::lookup`], which shows `rests_on` the directory if a name that it has found has any validity.
    async fn lookup_noting(&self, dir: FileId, name: &[u8], rests_on: impl FnOnce(&Inode)) -> Result<Lookup> {
        check_name(name)?;
        if let Some(entry) = self.find_given_name(dir, name) {
            return Ok(Lookup::Found(entry));
        }
        let mut vanished = None;
        loop {
            let (found, parent) = self.answer(dir, &Find(name.into())).await?;
            self.directories.hints.note(dir, name, found);
            let Some(target) = found else {
                return Ok(Lookup::Absent {
                    valid_until: parent.map_or(Instant::ZERO, |parent| self.valid_until(&parent)),
                });
            };
            self.note_lookup(dir, target.file);
            let version = parent.as_ref().map(|parent| parent.block().version());
            let attr = match self.shared_at_once(target.file) {
                Some(locked) => Some(self.attr(&locked)),
                // A walk that only passes through a hot directory does not need them.
                None if self.remembered_permissions(target.file).is_some() => None,
                None => match Box::pin(env::timeout(PATIENCE, self.getattr(target.file))).await {
                    // The file was deleted since the directory was read, so look again. If the name still
                    // stands for the same file then, its inode is damaged.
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
            if let Some(parent) = &unchanged {
                rests_on(parent);
            }
            let valid_until = unchanged.map_or(Instant::ZERO, |parent| self.valid_until(&parent));
            return Ok(Lookup::Found(Entry { file: target.file, kind: target.kind, attr, valid_until }));
        }
    }

    /// Looks up a name that this node itself gave in a hot directory, without asking the owner. The name
    /// cannot have gone while the file's lock has stayed here.
    fn find_given_name(&self, dir: FileId, name: &[u8]) -> Option<Entry> {
        let Target { file, kind } =
            self.is_owned_elsewhere(dir).then(|| self.directories.hints.guess(dir, name))??;
        let locked = self.shared_at_once(file).filter(|locked| locked.names.has(dir, name))?;
        env::reached("a name was answered for by its file's lock");
        Some(Entry { file, kind, attr: Some(self.attr(&locked)), valid_until: Instant::ZERO })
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
        Entry {
            file: child.id,
            kind: child.kind(),
            attr: Some(self.attr(child)),
            valid_until: self.valid_until(parent),
        }
    }
}
