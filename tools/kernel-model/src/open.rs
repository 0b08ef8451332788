//! Opening, syncing and closing (`path_openat`, and `fs/fuse/file.c`).

use std::cell::Cell;
use std::rc::Rc;

use libc::{O_ACCMODE, O_CREAT, O_DIRECTORY, O_EXCL, O_RDONLY, O_TRUNC, O_WRONLY};
use rustix::io::Errno;
use zerocopy::IntoBytes;

use crate::Result;
use crate::attributes::Change;
use crate::dcache::Dentry;
use crate::device::{Queue, Request};
use crate::inode::{Inode, stale};
use crate::kernel::Release;
use crate::permission::{MAY_READ, MAY_WRITE};
use crate::process::{Process, with_one_retry};
use crate::walk::{Intent, Path, Place};
use crate::wire::{
    self, CreateIn, CreateOut, FlushIn, Opcode, OpenIn, OpenOut, ReleaseIn, fopen, init, terminated,
};

/// An open file or directory. Dropping the last copy releases it, without the flush of a `close`.
#[derive(Clone)]
pub struct File(pub(crate) Rc<Description>);

/// `struct file`.
pub(crate) struct Description {
    pub dentry: Rc<Dentry>,
    pub inode: Rc<Inode>,
    pub handle: Rc<Handle>,
    /// How many of the inode's failed write-backs a sync through it has reported.
    failures_seen: Cell<u64>,
}

/// `struct fuse_file`. Background requests hold it too, and `RELEASE` is sent when the last has ended.
pub(crate) struct Handle {
    pub fh: u64,
    /// What the server said about caching.
    pub open_flags: u32,
    /// What the program passed to `open`.
    pub flags: i32,
    inode: Rc<Inode>,
    queue: Rc<Queue>,
}

impl Drop for Description {
    fn drop(&mut self) {
        self.inode.writeback.remove_writer(&self.handle);
    }
}

impl Drop for Handle {
    /// `fuse_file_put`.
    fn drop(&mut self) {
        let inode = self.inode.clone();
        let opcode = if inode.is_directory() { Opcode::Releasedir } else { Opcode::Release };
        let arguments = ReleaseIn { fh: self.fh, flags: self.flags as u32, ..ReleaseIn::default() };
        self.queue
            .send_in_background(Request::new(opcode, inode.nodeid, &[arguments.as_bytes()]), |_| drop(inode));
    }
}

impl File {
    /// The `nodeid` of its inode.
    pub fn nodeid(&self) -> u64 {
        self.0.inode.nodeid
    }

    /// Whether it is a directory.
    pub fn is_directory(&self) -> bool {
        self.0.inode.is_directory()
    }

    /// The number that the server has given it.
    pub fn fh(&self) -> u64 {
        self.0.handle.fh
    }

    /// Whether it was opened for reading.
    pub fn is_readable(&self) -> bool {
        self.0.handle.flags & O_ACCMODE != O_WRONLY
    }

    /// Whether it was opened for writing.
    pub fn is_writable(&self) -> bool {
        self.0.handle.flags & O_ACCMODE != O_RDONLY
    }

    /// Whether it was opened with `O_APPEND`.
    pub fn appends(&self) -> bool {
        self.0.handle.flags & libc::O_APPEND != 0
    }

    /// Whether the server has its reads and writes bypass the page cache.
    pub fn is_direct(&self) -> bool {
        self.has(fopen::DIRECT_IO)
    }

    pub(crate) fn has(&self, open_flag: u32) -> bool {
        self.0.handle.open_flags & open_flag != 0
    }
}

impl Process {
    /// `open`, without a umask. `O_DIRECT`, `O_PATH` and `O_SYNC` are not modelled.
    pub async fn open(&self, path: Path<'_>, flags: i32, mode: u32) -> Result<File> {
        let call = with_one_retry(async |again| {
            let intent = Intent::first(again);
            let place = self.walk_to_parent(path, intent).await?;
            let dentry = self.lookup_for_open(&place, flags, mode, intent).await?;
            match dentry {
                Last::Created(file) => self.permission(&file.0.inode, 0).await.map(|()| file),
                Last::Found(dentry) => self.open_existing(dentry, flags).await,
            }
        });
        let is_exclusive = flags & (O_CREAT | O_EXCL) == O_CREAT | O_EXCL;
        self.shown_as(if is_exclusive { crate::Call::Create } else { crate::Call::Open }, call).await
    }

    /// An `open` of the root, and `open_by_handle_at` with `O_PATH`.
    pub(crate) async fn find_by_handle(&self, nodeid: u64) -> Result<Rc<Dentry>> {
        let _root = self.open_existing(self.kernel.root.clone(), O_DIRECTORY).await?;
        self.decode_handle(nodeid)
    }

    /// The same for each of `nodeids`, whose dentries are let go at once.
    pub async fn touch_handles(&self, nodeids: &[u64]) -> Result<()> {
        let _root = self.open_existing(self.kernel.root.clone(), O_DIRECTORY).await?;
        for nodeid in nodeids {
            _ = self.decode_handle(*nodeid);
            self.kernel.preempt().await;
        }
        Ok(())
    }

    /// `fuse_get_dentry`, which ends the timeout of whichever dentry the inode has got last.
    fn decode_handle(&self, nodeid: u64) -> Result<Rc<Dentry>> {
        let (dcache, inode) = (&self.kernel.dcache, self.kernel.inodes.get(nodeid).ok_or(Errno::STALE)?);
        let dentry = dcache.any_alias_of(&inode).unwrap_or_else(|| dcache.root(inode));
        dentry.expiry.take();
        Ok(dentry)
    }

    /// `open_last_lookups` and `lookup_open`.
    async fn lookup_for_open(
        &self,
        place: &Place<'_>,
        flags: i32,
        mode: u32,
        intent: Intent,
    ) -> Result<Last> {
        if flags & O_CREAT == 0 {
            if let Some(dentry) = self.lookup_cached(place, intent).await? {
                return Ok(Last::Found(dentry));
            }
            let _shared = place.directory.lock.read().await;
            return self.lookup_locked(place, intent).await.map(Last::Found);
        }
        let is_exclusive = flags & O_EXCL != 0;
        if !is_exclusive
            && self.kernel.since(Release(6, 12))
            && let Some(dentry) = self.lookup_cached(place, intent).await?.filter(|it| it.inode().is_some())
        {
            return Ok(Last::Found(dentry));
        }
        let _exclusive = place.directory.lock.write().await;
        let intent = intent.or_distrust(is_exclusive && self.kernel.since(Release(6, 1)));
        let cached = self.lookup_cached(place, intent).await?;
        if let Some(dentry) = cached.as_ref().filter(|dentry| dentry.inode().is_some()) {
            return Ok(Last::Found(dentry.clone()));
        }
        // The right to create is checked before the lookup, and counts only if that finds nothing.
        let may_create = self.may_create(&place.directory).await;
        let dentry = match cached {
            Some(negative) => negative,
            None => {
                self.thread.is_in_atomic_open.set(true);
                let found = self.lookup_locked(place, intent).await;
                self.thread.is_in_atomic_open.set(false);
                found?
            }
        };
        if dentry.inode().is_some() {
            return Ok(Last::Found(dentry));
        }
        may_create?;
        self.create(place, dentry, if is_exclusive { flags & !O_TRUNC } else { flags }, mode)
            .await
            .map(Last::Created)
    }

    /// `fuse_create_open`. The kernel takes the file for new, and checks no right to it, even if it was there.
    async fn create(&self, place: &Place<'_>, dentry: Rc<Dentry>, flags: i32, mode: u32) -> Result<File> {
        let (kernel, epoch) = (&self.kernel, self.kernel.dcache.epoch.get());
        let OpenIn { flags: sent, open_flags } = self.open_arguments(flags);
        let arguments = CreateIn { flags: sent, mode: libc::S_IFREG | mode, umask: 0, open_flags };
        let created = self
            .ask(Opcode::Create, place.directory.nodeid, &[arguments.as_bytes(), &terminated(place.name)])
            .await;
        if created == Err(Errno::EXIST) {
            self.contradict(&dentry);
        }
        let CreateOut { entry, open } = created?;
        kernel.dcache.instantiate(&dentry, kernel.iget(&entry, None).await?);
        dentry.epoch.set(epoch);
        dentry.expiry.set(kernel.expiry(entry.entry_valid, entry.entry_valid_nsec));
        self.kernel.directory_changed(&place.directory);
        let file = self.describe(self.found(dentry, Intent::first(false)), flags, open);
        if self.truncates_at_open(flags) && !kernel.since(Release(5, 19)) {
            self.note_truncated(&file.0.inode);
        }
        self.drop_pages_at_open(&file, flags).await;
        Ok(file)
    }

    /// `do_open` and `fuse_open`.
    pub(crate) async fn open_existing(&self, dentry: Rc<Dentry>, flags: i32) -> Result<File> {
        let inode = dentry.inode().ok_or(Errno::NOENT)?;
        let reads = if flags & O_ACCMODE != O_WRONLY { MAY_READ } else { 0 };
        let writes = if flags & (O_ACCMODE | O_TRUNC) != O_RDONLY { MAY_WRITE } else { 0 };
        match inode.is_directory() {
            _ if flags & (O_CREAT | O_EXCL) == O_CREAT | O_EXCL => return Err(Errno::EXIST),
            true if flags & O_CREAT != 0 || writes != 0 => return Err(Errno::ISDIR),
            false if flags & O_DIRECTORY != 0 => return Err(Errno::NOTDIR),
            _ => self.permission(&inode, reads | writes).await?,
        }
        let opcode = if inode.is_directory() { Opcode::Opendir } else { Opcode::Open };
        let unsent = O_CREAT | O_EXCL | if self.truncates_at_open(flags) { 0 } else { O_TRUNC };
        let opened =
            self.ask(opcode, inode.nodeid, &[self.open_arguments(flags & !unsent).as_bytes()]).await?;
        let file = self.describe(dentry, flags, opened);
        if self.truncates_at_open(flags) {
            self.note_truncated(&inode);
        }
        self.drop_pages_at_open(&file, flags).await;
        if flags & O_TRUNC != 0 {
            self.truncate_after_open(&file).await?;
        }
        Ok(file)
    }

    fn truncates_at_open(&self, flags: i32) -> bool {
        flags & O_TRUNC != 0 && self.kernel.has(init::ATOMIC_O_TRUNC)
    }

    fn open_arguments(&self, flags: i32) -> OpenIn {
        let kills = flags & O_TRUNC != 0
            && self.kernel.has(init::HANDLE_KILLPRIV_V2)
            && !self.credentials().is_root();
        OpenIn { flags: flags as u32, open_flags: if kills { wire::OPEN_KILL_SUIDGID } else { 0 } }
    }

    fn describe(&self, dentry: Rc<Dentry>, flags: i32, opened: OpenOut) -> File {
        let (inode, queue) = (dentry.positive(), self.kernel.queue.clone());
        let flags = flags & !(O_CREAT | O_EXCL | O_TRUNC);
        let handle =
            Handle { fh: opened.fh, open_flags: opened.open_flags, flags, inode: inode.clone(), queue };
        let failures_seen = Cell::new(inode.writeback.failures_reported());
        File(Rc::new(Description { dentry, inode, handle: Rc::new(handle), failures_seen }))
    }

    /// `fuse_truncate_update_attr`.
    fn note_truncated(&self, inode: &Inode) {
        inode.bump_version();
        inode.update(|cached| cached.attr.size = 0);
        self.kernel.invalidate_some(inode, stale::SIZE | stale::MTIME | stale::REST);
    }

    async fn drop_pages_at_open(&self, file: &File, flags: i32) {
        self.kernel.preempt().await;
        if self.truncates_at_open(flags) {
            self.kernel.truncate_pages(&file.0.inode, 0..u64::MAX).await;
        } else if !file.has(fopen::KEEP_CACHE) {
            self.kernel.invalidate_pages(&file.0.inode, 0..u64::MAX).await;
        }
    }

    /// `handle_truncate`. If `OPEN` has truncated, `fuse_do_setattr` sets the size to zero a second time, and
    /// leaves valid whatever attributes have come in since.
    async fn truncate_after_open(&self, file: &File) -> Result<()> {
        let inode = &file.0.inode;
        if !self.kernel.has(init::ATOMIC_O_TRUNC) {
            return self.notify_change(&file.0.dentry, Change::Size(0), None).await;
        }
        if !inode.has_no_privileges.get() {
            self.look_for_privileges(inode).await;
        }
        self.kernel.preempt().await;
        let _exclusive = inode.lock.write().await;
        inode.update(|cached| cached.attr.size = 0);
        self.kernel.truncate_pages(inode, 0..u64::MAX).await;
        inode.acl.take();
        Ok(())
    }

    /// `close`, and `fuse_flush`.
    pub async fn close(&self, file: File) -> Result<()> {
        let (kernel, inode) = (&self.kernel, &file.0.inode);
        if inode.is_directory() || (file.has(fopen::NOFLUSH) && kernel.since(Release(5, 16))) {
            return Ok(());
        }
        kernel.write_and_wait(inode, 0..u64::MAX).await;
        if kernel.copies_pages_to_write() {
            let _exclusive = inode.lock.write().await;
            kernel.pause_writeback(inode).await;
        }
        inode.writeback.take_failure()?;
        let arguments = FlushIn { fh: file.0.handle.fh, padding: 0, lock_owner: self.lock_owner() };
        self.send(Opcode::Flush, inode.nodeid, &[arguments.as_bytes()]).await.map(drop)
    }

    /// `fsync`, and `fuse_fsync`.
    pub async fn fsync(&self, file: &File) -> Result<()> {
        self.sync_range(file, 0..u64::MAX, false).await
    }

    pub(crate) async fn sync_range(
        &self,
        file: &File,
        pages: std::ops::Range<u64>,
        only_data: bool,
    ) -> Result<()> {
        let (kernel, inode) = (&self.kernel, &file.0.inode);
        let _exclusive = inode.lock.write().await;
        kernel.write_and_wait(inode, pages).await;
        kernel.pause_writeback(inode).await;
        inode.writeback.report_failure(&file.0.failures_seen)?;
        let opcode = if inode.is_directory() { Opcode::Fsyncdir } else { Opcode::Fsync };
        self.send(opcode, inode.nodeid, &[[file.0.handle.fh, only_data.into()].as_bytes()]).await.map(drop)
    }
}

/// What the last name of an `open` led to.
enum Last {
    Found(Rc<Dentry>),
    Created(File),
}
