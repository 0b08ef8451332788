//! Keeping what was removed from a private place from those who are let in afterwards.
//!
//! People delete what is not for others, and then open the directory or move it. So a directory notes when it was last
//! *opened* like that, and its permissions speak only for the removals below it that came later.

use std::collections::BTreeSet;
use std::time::{Duration, SystemTime};

use allmend_env::Pace;
use allmend_format::FileId;
use allmend_format::inode::Time;
use allmend_format::trash::Record;
use allmend_locks::Mode;
use bytes::Bytes;

use super::job::system_time;
use super::search::Search;
use crate::inode::txn::Edit;
use crate::{Capability, Fs, Permissions, Result, acl};

/// The rights of the group and of others to list and to search. An owner can give himself any.
const LOOKING: u32 = 0o055;

impl Permissions {
    /// Whether this directory may let somebody in whom the `old` one kept out.
    pub(super) fn admits_more_than(&self, old: &Self) -> bool {
        let was_public = old.acl.is_none() && old.mode & LOOKING == LOOKING;
        let names_others = (self.uid, self.gid, &self.acl) != (old.uid, old.gid, &old.acl);
        !was_public && (names_others || self.mode & !old.mode & LOOKING != 0)
    }
}

impl Edit<'_> {
    /// Must follow any change of a directory's `old` permissions.
    pub async fn note_opening(&mut self, fs: &Fs, old: &Permissions) -> Result<()> {
        self.fields().forget_revival();
        let acl = self.tree.xattr(acl::ACCESS).await?.map(Bytes::from);
        if Permissions::new(self.fields(), acl).admits_more_than(old) {
            self.fields().opened = fs.time_of_opening().await.max(self.fields().opened);
        }
        Ok(())
    }

    /// Gives this directory a `parent`, at a [`Fs::time_of_opening`]. It may have relied on the old one to keep others out.
    pub fn move_into(&mut self, parent: FileId, time: Time) {
        if std::mem::replace(&mut self.fields().parent, parent) != parent {
            self.fields().opened = time.max(self.fields().opened);
            self.fields().forget_revival();
        }
    }
}

impl Search<'_> {
    /// Those of `records` that came after the last opening of the way to them, or that the caller owns or has removed.
    /// His right to go that way must have been checked already, or an opening in between would be missed.
    pub async fn without_secrets(&self, records: Vec<Record>) -> Result<Vec<Record>> {
        let (fs, uid) = (self.fs, self.caller.uid());
        if self.caller.is_capable(Capability::DacReadSearch, 0, 0) {
            return Ok(records);
        }
        let (mut shown, mut way) = (Vec::new(), None);
        for record in records {
            self.finds.pace.step().await;
            let removal = &record.removal;
            if removal.remover != uid {
                let (_, opened) = match way {
                    Some(known @ (dir, _)) if dir == removal.dir => known,
                    _ => *way.insert((removal.dir, fs.last_opening(removal.dir, uid).await?)),
                };
                // An adopted removal may have come before any opening.
                let time =
                    if removal.is_adopted { SystemTime::UNIX_EPOCH } else { system_time(removal.time) };
                if time < opened
                    && fs.peek(removal.file, Mode::Shared).await?.is_none_or(|(_, it)| it.uid != uid)
                {
                    continue;
                }
            }
            shown.push(record);
        }
        Ok(shown)
    }
}

impl Fs {
    /// When `dir`, or any directory above it, was last opened to the user `uid`. A move by his own restore has opened
    /// nothing to him: up to then, the way by which he had come counts.
    pub(super) async fn last_opening(&self, mut dir: FileId, uid: u32) -> Result<SystemTime> {
        let (mut last, mut moved, mut passed) = (SystemTime::UNIX_EPOCH, Time::default(), BTreeSet::new());
        let pace = Pace::default();
        while passed.insert(dir)
            && let Some(fields) = self.last_attributes(dir).await?
        {
            pace.step().await;
            if fields.opened > moved {
                let ms =
                    fields.revival().filter(|it| it.restorer == uid).map_or(0, |it| it.unopened_ms.get());
                last = last.max(system_time(fields.opened) - Duration::from_millis(ms.into()));
                moved = if ms == 0 { moved } else { fields.opened };
            }
            dir = fields.parent;
        }
        Ok(last)
    }
}
