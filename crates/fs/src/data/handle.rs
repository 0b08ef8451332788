//! Open files.
//!
//! While a file is open this node pins its lock. The pin conflicts with nothing and outlives the
//! lock, and no node frees an unlinked file that is pinned.
//!
//! There are three ways to make writes durable, each built on the one before:
//!
//! | call              | for      | which failed write-backs it reports    |
//! |-------------------|----------|----------------------------------------|
//! | `flush`           | `close`  | this node's, again at every call       |
//! | `sync_local`      | `O_SYNC` | this node's, once                      |
//! | `sync_and_report` | `fsync`  | also other nodes', which are *losses*  |

use std::cell::{Cell, OnceCell, RefCell};
use std::rc::{Rc, Weak};

use allmend_env::{Bug, failpoint, planted};
use allmend_format::FileId;
use allmend_locks::Pin;

use super::FileData;
use super::read_ahead::ReadAhead;
use crate::advisory::Locking;
use crate::inode::{Exclusive, Shared};
use crate::silent::restart_if_void;
use crate::{Attr, Caller, Error, Result};

/// What all handles on one file share.
pub(crate) struct OpenFile {
    file: FileId,
    data: Weak<FileData>,
    /// How many write-backs have failed, and the last one's reason.
    pub(super) failures: RefCell<(u32, Option<Error>)>,
    /// Whether it was made without a name, and has never had one.
    is_linkable: Cell<bool>,
    _pin: Pin,
}

impl Drop for OpenFile {
    fn drop(&mut self) {
        if let Some(data) = self.data.upgrade() {
            data.open_files.borrow_mut().remove(&self.file);
        }
    }
}

/// An open file. Dropping it closes the file, without the promises of [`crate::Fs::flush`].
pub struct Handle {
    file: FileId,
    /// `None` for a directory that another node holds. It has no contents to keep alive.
    open: Option<Rc<OpenFile>>,
    /// The failures that a sync through this handle has reported, or that came before it.
    failures_seen: Cell<u32>,
    /// The same for the losses that the inode counts, which may be any node's.
    pub(super) losses_seen: Cell<u32>,
    pub(super) read_ahead: ReadAhead,
    /// Set once an advisory lock has been taken through this handle.
    pub(crate) locking: OnceCell<Locking>,
}

impl Handle {
    /// A handle on a directory that another node holds.
    pub(crate) fn unpinned(file: FileId) -> Self {
        Self {
            file,
            open: None,
            failures_seen: 0.into(),
            losses_seen: 0.into(),
            read_ahead: ReadAhead::default(),
            locking: OnceCell::new(),
        }
    }

    /// The file that is open.
    pub fn file(&self) -> FileId {
        self.file
    }
}

impl FileData {
    /// See [`crate::Fs::open_for`].
    pub async fn open_for(&self, file: FileId, rights: u32, caller: &dyn Caller) -> Result<(Handle, Attr)> {
        restart_if_void(async || {
            let locked = self.inodes.shared(file).await?;
            locked.permissions(&self.volume).await?.check(caller, rights)?;
            Ok((self.handle(&locked), self.inodes.attr(&locked)))
        })
        .await
    }

    /// See [`crate::Fs::flush`].
    pub async fn flush(&self, handle: &Handle) -> Result<()> {
        if planted(Bug::CloseWithoutCommit) {
            return Ok(());
        }
        let (written, is_committed) = match self.commit_first_contents(handle.file()).await {
            Some(written) => (written.clone(), written.is_ok()),
            None => (self.write_back_if_buffered(handle.file()).await, false),
        };
        failpoint("fs.flush.before_commit").await;
        // Whatever other nodes did to the file or its names was durable before this node saw it.
        match is_committed {
            true => self.volume.expect_running()?,
            false => self.volume.commit_all().await?,
        }
        let Some(open) = &handle.open else { return Ok(()) };
        let (count, reason) = &*open.failures.borrow();
        match reason {
            Some(reason) if handle.failures_seen.get() != *count => Err(reason.clone()),
            _ => written,
        }
    }

    /// See [`crate::Fs::sync_local`].
    pub async fn sync_local(&self, handle: &Handle) -> Result<()> {
        let flushed = self.flush(handle).await;
        if let Some(open) = &handle.open {
            handle.failures_seen.set(open.failures.borrow().0);
        }
        flushed
    }

    /// A [`crate::Fs::sync_local`] that also reports the `losses` that the inode counts, whichever node had
    /// them.
    pub(crate) async fn sync_and_report(&self, handle: &Handle, losses: Option<u32>) -> Result<()> {
        let flushed = self.sync_local(handle).await;
        if flushed.is_ok() && losses.is_none_or(|losses| losses == handle.losses_seen.get()) {
            return Ok(());
        }
        let noted = Box::pin(self.note_losses_reported(handle)).await;
        flushed.and(noted).and(Err(Error::WritesLost))
    }

    /// Opens the file that is `locked`.
    pub(crate) fn handle(&self, locked: &Shared) -> Handle {
        let open = self.open_file(locked.id).unwrap_or_else(|| {
            let open = Rc::new(OpenFile {
                file: locked.id,
                data: self.this.clone(),
                failures: RefCell::default(),
                is_linkable: Cell::new(false),
                _pin: locked.guard().pin(),
            });
            self.open_files.borrow_mut().insert(locked.id, Rc::downgrade(&open));
            open
        });
        let failures_seen = Cell::new(open.failures.borrow().0);
        let losses_seen = Cell::new(locked.fields().reported_losses.get());
        Handle {
            file: locked.id,
            open: Some(open),
            failures_seen,
            losses_seen,
            read_ahead: ReadAhead::default(),
            locking: OnceCell::new(),
        }
    }

    pub(crate) fn is_linkable(&self, file: FileId) -> bool {
        self.open_file(file).is_some_and(|open| open.is_linkable.get())
    }

    pub(crate) fn set_linkable(&self, file: FileId, is_linkable: bool) {
        self.open_file(file).inspect(|open| open.is_linkable.set(is_linkable));
    }

    /// Restarts a call that would take the last name of `file`, if that is open and there may be too many
    /// such orphans.
    pub(crate) async fn expect_room_for_orphan(&self, file: &Exclusive) -> Result<()> {
        let room = self.allocator.expect_room_for_open_orphan();
        if room.is_err() && Box::pin(self.is_open_anywhere(file)).await? { room } else { Ok(()) }
    }

    pub(crate) async fn is_open_anywhere(&self, file: &Exclusive) -> Result<bool> {
        Ok(self.is_open(file.id) || self.volume.locks.pinned_elsewhere(file.guard()).await?)
    }

    pub(crate) fn open_files(&self) -> usize {
        self.open_files.borrow().len()
    }

    pub(crate) fn is_open(&self, file: FileId) -> bool {
        self.open_files.borrow().contains_key(&file)
    }

    pub(super) fn open_file(&self, file: FileId) -> Option<Rc<OpenFile>> {
        self.open_files.borrow().get(&file)?.upgrade()
    }
}
