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
use super::holder::Question;
use crate::inode::Shared;
use crate::tree::Tree;
use crate::{Entry, Error, FileKind, Fs, Lookup, Result, peers};

/// How long a lookup waits for the attributes of the file that it found. The file's lock may be a dead
/// node's, and the kernel keeps the whole directory locked until the lookup is answered.
const PATIENCE: Duration = Duration::from_millis(30);

/// Asks a directory's holder what a name stands for.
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
        self.lookup_for(dir, name, || false).await
    }

    /// Like [`Fs::lookup`]. If the name stands for a regular file whose lock has to be fetched, `is_doomed`
    /// says whether the caller is about to remove it. The lock is then fetched exclusively, to save a
    /// second trip.
    pub async fn lookup_for(&self, dir: FileId, name: &[u8], is_doomed: impl Fn() -> bool) -> Result<Lookup> {
        check_name(name)?;
        if let Some(entry) = self.find_given_name(dir, name) {
            return Ok(Lookup::Found(entry));
        }
        let mut vanished = None;
        loop {
            let (found, parent) = self.answer(dir, &Find(name.into())).await?;
            self.directories.hints.note(dir, name, found);
            let Some(target) = found else {
                if parent.is_none() {
                    self.directories.holders.note_absent(dir, name);
                }
                return Ok(Lookup::Absent {
                    valid_until: parent.map_or(Instant::ZERO, |parent| self.valid_until(&parent)),
                });
            };
            self.visited(dir, name);
            let version = parent.as_ref().map(|parent| parent.block().version());
            let fetch = async || match target.kind == FileKind::Regular && is_doomed() {
                true => self.exclusive(target.file).await.map(|locked| self.attr(&locked)),
                false => self.getattr(target.file).await,
            };
            let at_once = self.shared_at_once(target.file).map(|locked| self.attr(&locked));
            let attr = match at_once.or_else(|| self.outline(target.file)) {
                Some(attr) => Some(attr),
                None => match Box::pin(env::timeout(PATIENCE, fetch())).await {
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
            let valid_until = unchanged.map_or(Instant::ZERO, |parent| self.valid_until(&parent));
            return Ok(Lookup::Found(Entry { file: target.file, kind: target.kind, attr, valid_until }));
        }
    }

    /// Looks up a name that this node itself gave in a hot directory, without asking the holder. The name
    /// cannot have gone while the file's lock has stayed here.
    fn find_given_name(&self, dir: FileId, name: &[u8]) -> Option<Entry> {
        let Target { file, kind } =
            self.directories.holders.has(dir).then(|| self.directories.hints.guess(dir, name))??;
        let locked = self.shared_at_once(file).filter(|locked| locked.is_named(dir, name))?;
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
