//! Listing a directory. A position is an entry's key, so it is good on any node and after any change.

use std::ops::ControlFlow;

use allmend_env::Instant;
use allmend_format::FileId;
use allmend_format::inode::FileKind;
use allmend_format::item::{CONTENT, DirEntry};

use crate::inode::Shared;
use crate::inode::tree::Tree;
use crate::silent::restart_if_void;
use crate::{Bookmark, Fs, Listed, Result};

impl Fs {
    /// Shows `take` the names in `dir` from position `from` on, until it returns false, and says how
    /// long the listing may be repeated. A name that is there throughout a listing shows exactly once.
    pub async fn list(
        &self,
        dir: FileId,
        from: u64,
        take: impl FnMut(Listed<'_>) -> bool,
    ) -> Result<Instant> {
        self.list_on(dir, from, &Bookmark::default(), take).await
    }

    /// The same, for one of the calls that make up the listing whose `bookmark` this is.
    pub async fn list_on(
        &self,
        dir: FileId,
        from: u64,
        bookmark: &Bookmark,
        mut take: impl FnMut(Listed<'_>) -> bool,
    ) -> Result<Instant> {
        let mut next = from;
        restart_if_void(async || {
            let start = next;
            let take = |listed: Listed<'_>| {
                next = listed.next;
                take(listed)
            };
            self.list_once(dir, start, bookmark, take)
                .await
                .map(|valid_until| if start == from { valid_until } else { Instant::ZERO })
        })
        .await
    }

    /// Whether `dir` has no name but `.` and `..`.
    #[allmend_env::boxed]
    pub async fn is_empty(&self, dir: FileId) -> Result<bool> {
        let mut is_empty = true;
        let note = |_: Listed<'_>| {
            is_empty = false;
            false
        };
        self.list(dir, 2, note).await.map(|_| is_empty)
    }

    async fn list_once(
        &self,
        dir: FileId,
        from: u64,
        bookmark: &Bookmark,
        mut take: impl FnMut(Listed<'_>) -> bool,
    ) -> Result<Instant> {
        self.provisionally(async |provisional| {
            let rest = self.list_owned(provisional, dir, from, bookmark, &mut take).await?;
            if from == 0 {
                self.note_listing(dir);
            }
            let Some((locked, reached)) = rest else { return Ok(Instant::ZERO) };
            list_locked(self, &locked, reached, take).await?;
            Ok(if reached == from { self.valid_until(&locked) } else { Instant::ZERO })
        })
        .await
    }
}

/// Shows `take` the names from position `from` on, of a directory that is locked here.
pub(super) async fn list_locked(
    fs: &Fs,
    dir: &Shared,
    from: u64,
    mut take: impl FnMut(Listed<'_>) -> bool,
) -> Result<()> {
    dir.expect_directory()?;
    fs.directories.shown.note_all(dir.id);
    let dots = [(&b"."[..], dir.id, 1), (b"..", dir.fields().parent, 2)];
    let mut dots = dots.into_iter().filter(|(_, _, next)| from < *next);
    if dots.all(|(name, file, next)| take(Listed { name, file, kind: FileKind::Directory, next })) {
        let tree = Tree::of(fs, dir);
        tree.read_ahead(from).await?;
        let visit = |key: u64, value: &[u8]| {
            let DirEntry { file, kind, name } = DirEntry::decode(value)?;
            let wants_more = take(Listed { name, file, kind, next: key + 1 });
            Ok(if wants_more { ControlFlow::Continue(()) } else { ControlFlow::Break(()) })
        };
        tree.scan(from..=*CONTENT.end(), visit).await?;
    }
    Ok(())
}
