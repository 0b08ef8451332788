//! Open files.
//!
//! While a file is open this node pins its lock. The pin conflicts with nothing and outlives the
//! lock, and no node frees an unlinked file that is pinned.

use std::cell::{Cell, OnceCell, RefCell};
use std::rc::{Rc, Weak};
use std::sync::Arc;

use allmend_env::{Bug, failpoint, planted};
use allmend_format::FileId;
use allmend_locks::Pin;

use super::chase::Chase;
use super::read_ahead::Stream;
use crate::inode::Shared;
use crate::silent::restart_if_void;
use crate::{Attr, Caller, Error, Fs, Presence, Result};

/// What all handles on one file share.
pub(crate) struct OpenFile {
    file: FileId,
    fs: Weak<Fs>,
    /// How many write-backs have failed, and the last one's reason.
    pub(super) failures: RefCell<(u32, Option<Error>)>,
    /// The inode's count of losses when this node last emptied the file.
    pub(super) emptied_after: Cell<Option<u32>>,
    /// Whether it was made without a name, and has never had one.
    is_linkable: Cell<bool>,
    /// Lets whoever starts it find this node, if that has had it open for writing.
    pub(super) writing: RefCell<Option<Presence>>,
    _pin: Pin,
}

impl Drop for OpenFile {
    fn drop(&mut self) {
        if let Some(fs) = self.fs.upgrade() {
            fs.open_files.borrow_mut().remove(&self.file);
        }
    }
}

/// An open file. Dropping it closes the file, without the promises of [`Fs::flush`].
pub struct Handle {
    file: FileId,
    /// `None` for a directory that another node holds. It has no contents to keep alive.
    open: Option<Rc<OpenFile>>,
    /// The failures that a sync through this handle has reported, or that came before it.
    failures_seen: Cell<u32>,
    /// The same for the losses that the inode counts, which may be any node's.
    pub(super) losses_seen: Cell<u32>,
    /// The inode's count of them when it was opened.
    losses_at_open: u32,
    version_at_open: u64,
    pub(super) stream: Arc<Stream>,
    pub(super) chase: Chase,
    /// Set once an advisory lock has been taken through this handle.
    pub(crate) locking: OnceCell<Box<dyn AdvisoryLocks>>,
}

/// The advisory locks that were taken through one handle. Dropping this ends them.
pub(crate) trait AdvisoryLocks {
    /// Tells them from those of other handles.
    fn ticket(&self) -> u64;

    fn end(&self);
}

impl Handle {
    /// A count that changes whenever this node loses writes to the file.
    pub fn failures(&self) -> u64 {
        self.open.as_ref().map_or(0, |open| open.failures.borrow().0.into())
    }

    /// The file that is open.
    pub fn file(&self) -> FileId {
        self.file
    }

    /// The version of the file's contents when it was opened. Unlike a time, nobody can set that.
    pub fn version_at_open(&self) -> u64 {
        self.version_at_open
    }

    /// How many of the losses that its file has counted need no report through it.
    pub fn losses_seen(&self) -> u32 {
        self.losses_seen.get()
    }

    /// How many losses its file had, unreported, when it was opened just now.
    pub fn earlier_losses(&self) -> u32 {
        self.losses_at_open.wrapping_sub(self.losses_seen())
    }
}

impl Fs {
    /// Opens `file`, which from now on survives its last unlink on any node.
    #[allmend_env::boxed]
    pub async fn open(&self, file: FileId) -> Result<(Handle, Attr)> {
        let (attr, locked) = self.stat_and_lock(file).await?;
        let unpinned = || Handle {
            losses_at_open: 0,
            version_at_open: 0,
            file,
            open: None,
            failures_seen: Cell::new(0),
            losses_seen: Cell::new(0),
            stream: Arc::default(),
            chase: Chase::default(),
            locking: OnceCell::new(),
        };
        Ok((locked.map_or_else(unpinned, |locked| self.handle(&locked)), attr))
    }

    /// Opens a file that an earlier node of this machine had open with these `rights`. Its close fails if writes have been
    /// lost since `losses_seen`, besides the [`inherited`](Fs::record_inherited_loss) ones, and never if that is `None`.
    /// If it `was_unnamed`, it may yet be linked.
    #[allmend_env::boxed]
    pub async fn reopen(
        &self,
        file: FileId,
        rights: u32,
        (losses_seen, inherited): (u32, Option<u32>),
        was_unnamed: bool,
    ) -> Result<(Handle, Attr)> {
        restart_if_void(async || {
            let locked = self.shared(file).await?;
            let (mut handle, attr) = (self.handle(&locked), self.attr(&locked));
            let open = handle.open.as_ref().expect("its lock is here");
            open.is_linkable.update(|is| is || was_unnamed && attr.links == 0);
            handle.losses_seen.set(losses_seen);
            handle.losses_at_open = losses_seen;
            if rights & crate::WRITE != 0
                && inherited.is_some_and(|it| locked.losses() != losses_seen.wrapping_add(it))
            {
                open.failures.borrow_mut().1 = Some(Error::WritesLost);
                handle.failures_seen.update(|seen| seen.wrapping_sub(1));
            }
            Ok((handle, attr))
        })
        .await
    }

    /// Opens `dir` if its lock is here, so that it survives its removal. This sends nothing.
    pub fn keep_directory(&self, dir: FileId) -> Option<Handle> {
        Some(self.handle(&self.shared_at_once(dir)?))
    }

    /// The same for a directory that may have an owner elsewhere. That keeps its lock, unless the directory has been removed.
    /// Nothing is sent for as long as its permissions are remembered here, which a removal ends.
    #[allmend_env::boxed]
    pub async fn try_to_keep_directory(&self, dir: FileId) -> Result<Option<Handle>> {
        if self.remembered_permissions(dir).is_some() {
            return Ok(None);
        }
        let _turn = self.background_turn().ok_or(Error::Stopped)?;
        self.permissions(dir).await?;
        let (attr, locked) = self.stat(dir).await?;
        Ok(match locked {
            None if attr.links == 0 => Some(self.handle(&self.shared(dir).await?)),
            locked => locked.map(|locked| self.handle(&locked)),
        })
    }

    /// [`Fs::open`] of anything but a directory, for a `caller` that needs these `rights`.
    #[allmend_env::boxed]
    pub async fn open_for(&self, file: FileId, rights: u32, caller: &dyn Caller) -> Result<(Handle, Attr)> {
        if rights == crate::EXECUTE {
            // As in `expect_not_running`, but the question below is asked under a lock that allows no write-back.
            _ = Box::pin(self.write_back_if_buffered(file)).await;
        }
        let (opened, may_be_running) = restart_if_void(async || {
            loop {
                let locked = self.shared(file).await?;
                locked.permissions(self).await?.check_open(caller, rights)?;
                if rights == crate::EXECUTE
                    && !locked.lacks_writers.get()
                    && let retained = Box::pin(self.admit_runner(&locked)).await?
                    && !retained.is_empty()
                {
                    drop(locked);
                    Box::pin(self.outlast_retained_writers(file, &retained)).await?;
                    continue;
                }
                return Ok(((self.handle(&locked), self.attr(&locked)), locked.may_be_running()));
            }
        })
        .await?;
        if !may_be_running || rights & crate::WRITE == 0 {
            return Ok(opened);
        }
        // The lock may have been elsewhere meanwhile, and the caller follows the size only from this one on.
        Ok((opened.0, Box::pin(self.admit_writer(file)).await?))
    }

    /// What `close` does: returns once all that this node has written to the file or seen of it, and
    /// the names that lead to it, are durable. Fails if a write was lost since the last sync, however
    /// often it has said so: any close may be that of a copy of the descriptor, whose outcome nobody looks at.
    #[allmend_env::boxed]
    pub async fn flush(&self, handle: &Handle) -> Result<()> {
        self.flush_since(handle, &handle.failures_seen).await
    }

    /// A [`Fs::flush`] for a change that is about to be made, to be awaited after it. It fails only for what is lost from now
    /// on, and uses up no report.
    pub fn confirmation<'a>(&'a self, handle: &'a Handle) -> impl Future<Output = Result<()>> + 'a {
        let failures = Cell::new(handle.open.as_ref().map_or(0, |open| open.failures.borrow().0));
        async move { self.flush_since(handle, &failures).await }
    }

    async fn flush_since(&self, handle: &Handle, failures_seen: &Cell<u32>) -> Result<()> {
        if planted(Bug::CloseWithoutCommit) {
            return Ok(());
        }
        let written = self.write_back_if_buffered(handle.file()).await;
        failpoint("fs.flush.before_commit").await;
        // Whatever other nodes did to the file or its names was durable before this node saw it.
        match self.is_confirmed_with_names(handle.file()) {
            true => self.expect_not_stopped()?,
            false => self.commit_all().await?,
        }
        let Some(open) = &handle.open else { return Ok(()) };
        let (count, reason) = &*open.failures.borrow();
        match reason {
            Some(reason) if failures_seen.get() != *count => Err(reason.clone()),
            _ => written,
        }
    }

    /// What `O_SYNC` does after a write: a [`Fs::flush`] that reports each loss only once.
    #[allmend_env::boxed]
    pub async fn sync_own(&self, handle: &Handle) -> Result<()> {
        let flushed = self.flush(handle).await;
        if let Some(open) = &handle.open {
            handle.failures_seen.set(open.failures.borrow().0);
        }
        flushed
    }

    /// What `fsync` does: a [`Fs::sync_own`] that also covers what other nodes have written to the file.
    #[allmend_env::boxed]
    pub async fn fsync(&self, handle: &Handle) -> Result<()> {
        Box::pin(self.call_for_lost_copies(handle.file())).await?;
        let losses = self.call_for_changes(handle.file()).await?;
        let flushed = self.sync_own(handle).await;
        // Whoever opens a file after a loss and empties it depends on nothing that was lost.
        let emptied = handle
            .open
            .as_ref()
            .and_then(|it| it.emptied_after.get())
            .filter(|it| *it == handle.losses_at_open);
        if flushed.is_ok()
            && (losses == emptied || losses.is_none_or(|losses| losses == handle.losses_seen.get()))
        {
            return Ok(());
        }
        let noted = Box::pin(self.note_losses_reported(handle)).await;
        flushed.and(noted).and(Err(Error::WritesLost))
    }

    /// What `fsync` does on a directory: makes its names durable, whichever node changed them. All else that this
    /// node has done becomes durable too, but a write that the disk refuses is reported only through its own file.
    #[allmend_env::boxed]
    pub async fn fsync_directory(&self, dir: FileId) -> Result<()> {
        self.call_for_changes(dir).await?;
        self.sync_despite_losses().await
    }

    /// Makes any other node that has changed `file` commit the change. Looking at the file is enough, since
    /// no node may show a change before it is durable. Returns the inode's count of losses, if that is here.
    async fn call_for_changes(&self, file: FileId) -> Result<Option<u32>> {
        match self.stat_and_lock(file).await {
            // A directory can be deleted while it is open.
            Err(Error::Stale) => Ok(None),
            seen => Ok(seen?.1.map(|locked| locked.losses())),
        }
    }

    /// Makes every transaction so far durable. Fails on a node that has stopped, whose buffers never will be.
    #[allmend_env::boxed]
    pub async fn commit_all(&self) -> Result<()> {
        self.journal.durable(self.journal.last()).await?;
        self.expect_not_stopped()
    }

    /// Fails on a node that has stopped or has met its fence, and so makes nothing durable any more.
    pub fn expect_not_stopped(&self) -> Result<()> {
        self.expect_unfenced()?;
        // The calls that a failed journal wakes may run before the task that stops the node for it.
        if self.journal.has_failed() { Err(Error::Stopped) } else { Ok(()) }
    }

    /// Opens the file that is `locked`.
    pub(crate) fn handle(&self, locked: &Shared) -> Handle {
        let open = self.open_file(locked.id).unwrap_or_else(|| {
            let open = Rc::new(OpenFile {
                file: locked.id,
                fs: self.this.clone(),
                failures: RefCell::default(),
                emptied_after: Cell::new(None),
                is_linkable: Cell::new(false),
                writing: RefCell::default(),
                _pin: locked.guard().pin(),
            });
            self.open_files.borrow_mut().insert(locked.id, Rc::downgrade(&open));
            open
        });
        let failures_seen = Cell::new(open.failures.borrow().0);
        let losses_seen = Cell::new(locked.reported_losses());
        Handle {
            file: locked.id,
            open: Some(open),
            failures_seen,
            losses_at_open: locked.losses(),
            version_at_open: locked.fields().content_version.get(),
            losses_seen,
            stream: Arc::default(),
            chase: Chase::default(),
            locking: OnceCell::new(),
        }
    }

    pub(crate) fn is_linkable(&self, file: FileId) -> bool {
        self.open_file(file).is_some_and(|open| open.is_linkable.get())
    }

    pub(crate) fn set_linkable(&self, file: FileId, is_linkable: bool) {
        self.open_file(file).inspect(|open| open.is_linkable.set(is_linkable));
    }

    pub(crate) fn is_open(&self, file: FileId) -> bool {
        self.open_files.borrow().contains_key(&file)
    }

    pub(crate) fn open_file(&self, file: FileId) -> Option<Rc<OpenFile>> {
        self.open_files.borrow().get(&file)?.upgrade()
    }
}
