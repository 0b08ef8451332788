//! Looking names up and listing them.
//!
//! An entry for a directory rests on that directory's name lock, and every other answer about a
//! name on its parent's lock. No lock is waited for while another is held.

use std::ops::ControlFlow;
use std::time::Duration;

use allmend_env::{self as env, Instant};
use allmend_format::FileId;
use allmend_format::inode::FileKind;
use allmend_format::item::{CONTENT, DirEntry};
use allmend_locks::Mode;

use super::entries::{Target, check_name};
use crate::inode::{Inode, Shared};
use crate::tree::Tree;
use crate::{Attr, Entry, Error, Fs, Listed, Lock, Lookup, Result};

/// How long a lookup waits for the attributes of what it found. The kernel holds the directory
/// meanwhile, and their lock may be a dead node's.
const PATIENCE: Duration = Duration::from_millis(30);

impl Fs {
    /// What `name` in `dir` stands for.
    pub async fn lookup(&self, dir: FileId, name: &[u8]) -> Result<Lookup> {
        check_name(name)?;
        let mut vanished = None;
        loop {
            let locked = self.shared_directory(dir).await?;
            let found = Tree::of(self, &locked).find(name).await?;
            self.hints.note(dir, name, found);
            let (parent, version) = (locked.inode.clone(), locked.block().version());
            drop(locked);
            let Some(target) = found else {
                return Ok(Lookup::Absent { valid_until: self.valid_until(&parent) });
            };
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
            let valid_until = match parent.evicted.get() || parent.block().version() != version {
                true => Instant::ZERO,
                false => self.entry_valid_until(&parent, target),
            };
            return Ok(Lookup::Found(Entry { file: target.file, kind: target.kind, attr, valid_until }));
        }
    }

    /// The file that `name` in `dir` stands for, and how long that holds. Takes only the lock of `dir`.
    pub async fn resolve(&self, dir: FileId, name: &[u8]) -> Result<(Option<FileId>, Instant)> {
        let locked = self.shared_directory(dir).await?;
        let found = Tree::of(self, &locked).find(name).await?;
        Ok((found.map(|target| target.file), self.valid_until(&locked)))
    }

    /// Shows `take` the names in `dir` from position `from` on, until it returns false, and says how
    /// long the listing may be repeated. A name that is there throughout a listing shows exactly once.
    pub async fn list(
        &self,
        dir: FileId,
        from: u64,
        mut take: impl FnMut(Listed<'_>) -> bool,
    ) -> Result<Instant> {
        let locked = self.shared_directory(dir).await?;
        let dots = [(&b"."[..], dir, 1), (b"..", locked.fields().parent, 2)];
        let mut dots = dots.into_iter().filter(|(_, _, next)| from < *next);
        if dots.all(|(name, file, next)| take(Listed { name, file, kind: FileKind::Directory, next })) {
            let tree = Tree::of(self, &locked);
            tree.read_ahead(from).await?;
            let visit = |key: u64, value: &[u8]| {
                let DirEntry { file, kind, name } = DirEntry::decode(value)?;
                let wants_more = take(Listed { name, file, kind, next: key + 1 });
                Ok(if wants_more { ControlFlow::Continue(()) } else { ControlFlow::Break(()) })
            };
            tree.scan(from..=*CONTENT.end(), visit).await?;
        }
        Ok(self.valid_until(&locked))
    }

    /// The answer for an entry of `parent` that has just been made.
    pub(super) fn entry(&self, parent: &Shared, child: &Shared) -> Entry {
        let target = Target { file: child.id, kind: child.kind() };
        let valid_until = self.entry_valid_until(parent, target);
        Entry { file: target.file, kind: target.kind, attr: Some(self.attr(child)), valid_until }
    }

    async fn shared_directory(&self, dir: FileId) -> Result<Shared> {
        let locked = self.shared(dir).await?;
        locked.expect_directory()?;
        Ok(locked)
    }

    fn attr_at_once(&self, target: Target) -> Option<Attr> {
        if target.is_directory() {
            drop(self.locks.lock_cached(Lock::Name(target.file).key(), Mode::Shared)?);
        }
        Some(self.attr(&*self.shared_at_once(target.file)?))
    }

    /// Fetches the attributes of `target` and, for a directory, its name lock.
    async fn attr_with_name(&self, target: Target) -> Result<Attr> {
        if target.is_directory() {
            let name = async { self.locks.lock(Lock::Name(target.file).key(), Mode::Shared).await.map(drop) };
            let inode = async { self.shared(target.file).await.map(drop) };
            // The two come side by side. Only the answer below must follow its lock without a pause.
            _ = futures::future::join(name, inode).await;
        }
        self.getattr(target.file).await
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
