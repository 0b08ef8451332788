//! Answering a call by which an earlier node has given a file a name.
//!
//! Other nodes may have removed that name since, and even freed the file. On one machine they would have done so just after the
//! call, so it succeeds all the same.

use allmend_env::{Instant, reached};
use allmend_format::FileId;

use crate::{Attr, Caller, Entry, Error, Fs, Handle, IfExists, NewFile, Result, WRITE};

fn entry_of(attr: Attr) -> Entry {
    Entry { file: attr.file, kind: attr.kind, attr: Some(attr), valid_until: Instant::ZERO }
}

impl Fs {
    /// For a call that has linked `file`, or has made it.
    pub(super) async fn entry_again(&self, file: FileId) -> Result<Entry> {
        match self.exclusive(file).await {
            Ok(locked) => Ok(entry_of(self.attr(&locked))),
            Err(Error::Stale) => {
                reached("a successor answered for a file that had been freed");
                self.last_attr(file).await.map(entry_of).ok_or(Error::InDoubt)
            }
            Err(error) => Err(error),
        }
    }

    /// For a create that has made `file` in `dir`, or has emptied it. If that has been freed, the caller gets another that has no
    /// name either, unless he could have read from the first what others had written.
    pub(super) async fn create_again(
        &self,
        dir: FileId,
        file: FileId,
        new: NewFile<'_>,
        if_exists: IfExists,
        caller: &dyn Caller,
    ) -> Result<(Entry, Handle)> {
        match self.exclusive(file).await {
            Ok(locked) => return Ok((entry_of(self.attr(&locked)), self.handle(&locked))),
            Err(Error::Stale) => reached("a successor replaced a new file that had been freed"),
            Err(error) => return Err(error),
        }
        let only_writes = matches!(if_exists, IfExists::Open { rights: WRITE, .. });
        if !only_writes && self.last_attr(file).await.is_none_or(|last| last.size > 0) {
            return Err(Error::InDoubt);
        }
        // `Stale` would have the caller try again.
        let (attr, handle) = self.create_unnamed(dir, new, caller).await.or(Err(Error::InDoubt))?;
        self.set_linkable(attr.file, false);
        Ok((entry_of(attr), handle))
    }
}
