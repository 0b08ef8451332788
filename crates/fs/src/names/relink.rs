//! Turning a record of the trash into a name, in one transaction over the file, the directory and the bin.
//!
//! This node's kernel has no part in the call, so it is treated as it is when a change is made for another node.

use std::ops::ControlFlow;

use allmend_env::{self as env, failpoint};
use allmend_format::FileId;
use allmend_format::inode::{Flag, Time};
use allmend_format::quota::{Amount, QuotaId};
use allmend_format::trash::{Record, Revival};
use allmend_locks::Mode;

use super::LINKS_MAX;
use super::entries::Target;
use crate::inode::txn::Edit;
use crate::inode::{Exclusive, now};
use crate::space::Reservation;
use crate::{Error, Fs, Lock, Result};

/// How a name comes back.
#[derive(Clone, Copy)]
pub(crate) struct Terms {
    /// What a directory is to remember of it.
    pub revival: Revival,
    /// The [`Fs::time_of_opening`], if it is moved.
    pub opened: Time,
    /// The `mtime` that this very restore has given to the directory that gets the name. It stays, unless it has changed.
    pub dir_modified: Option<Time>,
    /// Whether the name returns to where it was, so that no limit is evaded if the file has others in another quota.
    pub is_in_place: bool,
}

impl Fs {
    /// Gives the file of `record` a vacant name, if `check` allows that for the file and the directory. It is `Stale` if the
    /// record has gone, and `NotFound` if the directory has. Returns the file's `mtime`.
    pub(crate) async fn relink(
        &self,
        record: &Record,
        (dir, name): (FileId, &[u8]),
        terms: Terms,
        check: impl AsyncFn(&Exclusive, &Exclusive) -> Result<()>,
    ) -> Result<Time> {
        let file = record.removal.file;
        if file == dir {
            return Err(Error::Stale);
        }
        let attempt = async |space: &Reservation| {
            self.fetch_bin(record.bin).await?;
            let (child, parent) = self.lock_for_relink(file, dir, name).await?;
            self.expect_vacant(&parent, name).await?;
            // A buffer is charged to the old label, and the check must see whether the file has changed.
            self.write_back(&child).await?;
            check(&child, &parent).await?;
            let label = parent.fields().handed_down();
            if let Some(inner) = child.fields().inner_quota.get()
                && self.quotas.table().quotas.get(&inner).is_some_and(|quota| quota.outer != label)
            {
                return Ok(ControlFlow::Continue((inner, label)));
            }
            self.stop_caching(&parent).await;
            self.stop_caching(&child).await;
            child.names.changed();
            let bin = self.lock_bin(record.bin).await?;
            let mut edits = [&child, &parent, &bin].map(|locked| Edit::new(self, locked, space));
            if !edits[2].take_record(record).await? {
                return Err(Error::Stale);
            }
            let (time, target) = (now(), Target { file, kind: child.kind() });
            edits[0].revive(dir, label, time, terms)?;
            if file.is_directory() && child.fields().trash_below.get().is_none() {
                edits[0].keep_for_paths(Some(record.removal.tree));
            }
            edits[1].set_entry(name, Some(target), time).await?;
            if terms.dir_modified == Some(parent.fields().modified) {
                edits[1].fields().modified = parent.fields().modified;
            }
            failpoint("fs.trash.before_restoring").await;
            self.commit(edits).await?;
            self.directories.hints.note(dir, name, Some(target));
            env::reached("a name came back from the trash");
            failpoint("fs.trash.after_restoring").await;
            Ok(ControlFlow::Break(child.fields().modified))
        };
        loop {
            match self.with_space(&attempt).await {
                Ok(ControlFlow::Break(modified)) => return Ok(modified),
                // The top of a quota comes back to a place with other quotas around it.
                Ok(ControlFlow::Continue((inner, outer))) => Box::pin(self.nest_quota(inner, outer)).await?,
                Err(Error::OtherQuota) => Box::pin(self.catch_up_for_link(file, dir)).await?,
                Err(error) => return Err(error),
            }
        }
    }

    /// Locks `file` and `dir` in their order, with nothing prepared in the file, and `name` in no doubt.
    async fn lock_for_relink(
        &self,
        file: FileId,
        dir: FileId,
        name: &[u8],
    ) -> Result<(Exclusive, Exclusive)> {
        loop {
            let keys = [file, dir].map(|id| (Lock::File(id).key(), Mode::Exclusive));
            let [child, parent] =
                <[_; 2]>::try_from(self.lock_inodes(&keys).await?).expect("one for each key");
            let child = self.load_orphan(file, child).await?;
            if child.fields().records == 0 || file.is_directory() && child.fields().links != 0 {
                return Err(Error::Stale);
            }
            let parent = match self.load_exclusive(dir, parent).await {
                Err(Error::Stale) => return Err(Error::NotFound),
                parent => parent?,
            };
            let prepared = match child.is_prepared() {
                true => file,
                false if parent.is_name_in_doubt(self, name).await? => dir,
                false => return Ok((child, parent)),
            };
            drop((child, parent));
            self.resolve_prepared(prepared).await?;
        }
    }
}

impl Edit<'_> {
    /// Trades one of the file's records for a name in `dir`, which hands down `label`.
    fn revive(&mut self, dir: FileId, label: Option<QuotaId>, time: Time, terms: Terms) -> Result<()> {
        let (is_directory, old) = (self.file().is_directory(), *self.fields());
        if old.links >= LINKS_MAX {
            return Err(Error::TooManyLinks);
        }
        if old.quota.get() != label && old.links != 0 && !terms.is_in_place {
            return Err(Error::OtherQuota);
        }
        if old.quota.get() != label && old.links == 0 {
            self.fields().quota = label.into();
            self.charge(Amount::of(&old))?;
        }
        self.add_records(-1);
        let fields = self.fields();
        [Flag::Trashed, Flag::Deleting, Flag::Relabelling]
            .into_iter()
            .for_each(|flag| fields.set(flag, false));
        if is_directory {
            self.move_into(dir, terms.opened.max(time));
            self.fields().revive(terms.revival);
        }
        self.add_links(1 + i32::from(is_directory), time)
    }
}
