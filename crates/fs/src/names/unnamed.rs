//! Files that begin without a name, as `O_TMPFILE` makes them.
//!
//! Such a file is an open orphan from its first transaction, so a crash or a close frees it. Unlike other orphans it may be
//! linked, once, on the node that has it open. The sweep then finds that it has a name, and stops listing it.
//! Its `parent` is the directory that it was made in, whose label it follows.

use super::owner::Description;
use crate::inode::txn::Fate;
use crate::{Attr, Caller, FileId, Fs, Handle, NewFile, Result};

impl Fs {
    /// Makes and opens a regular file as if in `dir`, but gives it no name.
    #[allmend_env::boxed]
    pub async fn create_unnamed(
        &self,
        dir: FileId,
        new: NewFile<'_>,
        caller: &dyn Caller,
    ) -> Result<(Attr, Handle)> {
        self.with_space(async |space| {
            let description = {
                let parent = self.shared(dir).await?;
                parent.expect_directory()?;
                Description::of(self, &parent).await?
            };
            self.expect_room_for_open_orphan(caller.uid())?;
            let mut edit = self.new_inode(dir, &description, new, caller, space).await?;
            let file = edit.file();
            (edit.fields().links, edit.fate, edit.remover) = (0.into(), Fate::Listed, Some(caller.uid()));
            edit.fields().parent = dir;
            self.commit([edit]).await?;
            let locked = self.newborn(file);
            let handle = self.handle(&locked);
            self.set_linkable(file, true);
            Ok((self.attr(&locked), handle))
        })
        .await
    }
}
