//! Files that begin without a name, as `O_TMPFILE` makes them.
//!
//! Such a file is an open orphan from its first transaction, so a crash or a close frees it. Unlike other orphans it may be
//! linked, once, on the node that has it open. The sweep then finds that it has a name, and stops listing it.

use super::owner::Description;
use crate::inode::{Exclusive, Fate};
use crate::names::Directories;
use crate::{Caller, FileId, NewFile, Result};

impl Directories {
    /// Makes a regular file as if in `dir`, but gives it no name. The caller must open it before it unlocks
    /// it.
    pub async fn make_unnamed(
        &self,
        dir: FileId,
        new: NewFile<'_>,
        caller: &dyn Caller,
    ) -> Result<Exclusive> {
        self.allocator
            .with_space(async |space| {
                let description = {
                    let parent = self.inodes.shared(dir).await?;
                    parent.expect_directory()?;
                    Description::of(&self.volume, &parent).await?
                };
                self.allocator.expect_room_for_open_orphan()?;
                let mut edit = self.new_inode(dir, &description, new, caller, space).await?;
                let file = edit.file();
                (edit.fields().links, edit.fate) = (0.into(), Fate::Listed);
                self.inodes.commit([edit]).await?;
                Ok(self.inodes.newborn(file))
            })
            .await
    }
}
