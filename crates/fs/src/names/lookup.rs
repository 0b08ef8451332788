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
use super::stillness::Still;
use crate::inode::Shared;
use crate::tree::Tree;
use crate::{Entry, Error, Fs, Lookup, Result, peers};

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

    fn foregone(&self, still: &Still) -> Option<Option<Target>> {
        still.names.iter().find(|(name, _)| *name == *self.0).map(|(_, target)| *target)
    }

    fn note(&self, target: &Option<Target>, still: &mut Still) {
        still.names.push((self.0.to_vec(), *target));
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
            let attr = match self.shared_at_once(target.file) {
                Some(locked) => Some(self.attr(&locked)),
                None => match Box::pin(env::timeout(PATIENCE, self.getattr(target.file))).await {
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
            let valid_until = unchanged.map_or(Instant::ZERO, |parent| self.valid_until(&parent));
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
        Entry {
            file: child.id,
            kind: child.kind(),
            attr: Some(self.attr(child)),
            valid_until: self.valid_until(parent),
        }
    }
}
