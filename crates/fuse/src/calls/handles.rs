//! Opening, syncing and closing files.
//!
//! Readers of quiet files use the page cache, which outlives their descriptors. Writers bypass it wherever the
//! kernel allows, as do readers of files that are being changed.

use std::cell::{Cell, RefCell};
use std::rc::Rc;

use allmend_fs::{AdvisoryLock, Attr, EXECUTE, Handle, Locker, READ, WRITE};
use rustc_hash::FxHashMap;
use rustix::io::Errno;

use super::{Adapter, Answer, errno};
use crate::cache::inodes::{File, Inode};
use crate::cache::pages::WHOLE_FILE;
use crate::kernel::abi::{self, FlushIn, OpenIn, OpenOut, ReleaseIn, opened};
use crate::kernel::reply::Reply;
use crate::kernel::request::Request;

/// What is open, by the number that the kernel was given for it.
#[derive(Default)]
pub struct Handles {
    open: RefCell<FxHashMap<u64, Open>>,
    last: Cell<u64>,
}

pub enum Open {
    File(Rc<OpenFile>),
    Directory(Rc<OpenDirectory>),
}

pub struct OpenFile {
    pub handle: Handle,
    counted: Counted,
    /// The failures of mapped pages that a sync through it has reported, or that are not its to report.
    failures_seen: Cell<u64>,
}

pub struct OpenDirectory {
    _counted: Counted,
    /// Where the listing under way has been found to end.
    pub end: Cell<Option<u64>>,
}

/// One descriptor's share in its inode's counts.
struct Counted {
    inode: Rc<Inode>,
    rights: u32,
    is_cached: bool,
    is_mapper: bool,
}

impl Counted {
    fn new(inode: &Rc<Inode>, rights: u32, is_cached: bool) -> Self {
        if inode.opens.get() == 0 {
            inode.size.opened_first();
        }
        let counted = Self { inode: inode.clone(), rights, is_cached, is_mapper: false };
        counted.counts().for_each(|count| count.update(|count| count + 1));
        counted
    }

    fn counts(&self) -> impl Iterator<Item = &Cell<u32>> {
        let (inode, may) = (&*self.inode, |right| self.rights & right != 0);
        let counts = [
            (&inode.opens, true),
            (&inode.cached_readers, self.is_cached && self.rights == READ),
            (&inode.writers, may(WRITE)),
            (&inode.executions, may(EXECUTE)),
        ];
        counts.into_iter().filter_map(|(count, is_counted)| is_counted.then_some(count))
    }
}

impl Drop for Counted {
    fn drop(&mut self) {
        self.counts().for_each(|count| count.update(|count| count - 1));
        if self.is_mapper {
            self.inode.file.pages().remove_mapper();
        }
    }
}

impl Handles {
    pub fn len(&self) -> usize {
        self.open.borrow().len()
    }

    fn add(&self, open: Open, flags: u32) -> OpenOut {
        self.last.update(|handle| handle + 1);
        self.open.borrow_mut().insert(self.last.get(), open);
        OpenOut { handle: self.last.get(), flags, ..Default::default() }
    }

    pub fn add_directory(&self, inode: &Rc<Inode>) -> OpenOut {
        let directory = OpenDirectory { _counted: Counted::new(inode, READ, false), end: Cell::new(None) };
        self.add(Open::Directory(Rc::new(directory)), opened::KEEP_CACHE)
    }

    pub fn directory(&self, handle: u64) -> Result<Rc<OpenDirectory>, Errno> {
        match self.open.borrow().get(&handle) {
            Some(Open::Directory(directory)) => Ok(directory.clone()),
            _ => Err(Errno::BADF),
        }
    }

    /// The inodes that may have dirty pages. A mapping keeps its descriptor open.
    pub fn mapped_inodes(&self) -> Vec<Rc<Inode>> {
        let mapped = |open: &Open| match open {
            Open::File(file) if file.counted.is_mapper => Some(file.counted.inode.clone()),
            _ => None,
        };
        self.open.borrow().values().filter_map(mapped).collect()
    }

    /// False if nothing is open under that number.
    pub fn close(&self, handle: u64) -> bool {
        let closed = self.open.borrow_mut().remove(&handle);
        closed.is_some()
    }

    pub fn close_all(&self) {
        self.open.take();
    }
}

/// The rights that it takes to open a file with these flags.
pub fn rights_for(flags: u32) -> u32 {
    match flags as libc::c_int & libc::O_ACCMODE {
        _ if flags & abi::OPEN_FOR_EXEC != 0 => EXECUTE,
        libc::O_RDONLY => READ,
        libc::O_WRONLY => WRITE,
        _ => READ | WRITE,
    }
}

impl Adapter {
    pub(super) fn handle(&self, handle: u64) -> Result<Rc<OpenFile>, Errno> {
        match self.handles.open.borrow().get(&handle) {
            Some(Open::File(file)) => Ok(file.clone()),
            _ => Err(Errno::BADF),
        }
    }

    pub(super) async fn open(&self, inode: &Rc<Inode>, request: &mut Request) -> Answer {
        let OpenIn { flags, .. } = request.take()?;
        let rights = rights_for(flags);
        let mut _changing = None;
        if rights & WRITE != 0 {
            _changing = self.cache.before_changing(&inode.file).await;
            self.expect_not_running(inode).await?;
        } else if rights == EXECUTE {
            self.expect_no_alias(inode, |other| other.writers.get() > 0).await?;
        }
        let (handle, attr) =
            self.fs.open_for(inode.file.id, rights, &self.sender(request)).await.map_err(errno)?;
        if attr.links == 0 {
            Box::pin(self.expect_in_use(inode, request)).await?;
        }
        // Readers from outside our PID namespace cannot be told apart, so they could cross each other.
        let attr = Attr { contended: attr.contended || request.header.thread == 0, ..attr };
        let is_mapper = self.count_mapper(&inode.file, flags, &attr).await;
        let opened = self.opened(inode, handle, is_mapper, &attr, flags);
        // Growth that comes after this is announced, but the steps above may have taken a while.
        let may_be_old = is_mapper || attr.links == 0;
        let attr = if may_be_old { self.fs.getattr(attr.file).await.unwrap_or(attr) } else { attr };
        let raised = self.raise_sizes(inode, attr).await;
        raised.map(|_| Reply::small(opened)).inspect_err(|_| _ = self.handles.close(opened.handle))
    }

    /// Whether a descriptor with these `flags` bypasses the page cache.
    fn is_direct(&self, file: &File, flags: u32, attr: &Attr) -> bool {
        let (rights, has) = (rights_for(flags), |flag| flags as libc::c_int & flag != 0);
        match self.cache.features.maps_direct_files {
            // `generic_file_read_iter` would finish a short direct read from the page cache.
            _ if has(libc::O_DIRECT) => true,
            true => rights & WRITE != 0 || attr.contended || file.any_inode(|inode| inode.writers.get() > 0),
            // Older kernels refuse to share a mapping of a file that bypasses the page cache.
            false => rights == WRITE || rights & WRITE != 0 && has(libc::O_APPEND),
        }
    }

    /// Counts a descriptor with these `flags` if it allows a shared writable mapping, and says whether it does.
    pub(super) async fn count_mapper(&self, file: &File, flags: u32, attr: &Attr) -> bool {
        let can_map = self.cache.features.maps_direct_files || !self.is_direct(file, flags, attr);
        let is_mapper = rights_for(flags) == READ | WRITE && can_map;
        if is_mapper {
            Box::pin(self.cache.add_mapper(file)).await;
        }
        is_mapper
    }

    /// Records a descriptor.
    pub(super) fn opened(
        &self,
        inode: &Rc<Inode>,
        handle: Handle,
        is_mapper: bool,
        attr: &Attr,
        flags: u32,
    ) -> OpenOut {
        let is_direct = self.is_direct(&inode.file, flags, attr);
        let mut counted = Counted::new(inode, rights_for(flags), !is_direct);
        counted.is_mapper = is_mapper;
        inode.reads_pages.update(|reads| reads || !is_direct);
        // Without `FOPEN_NOFLUSH` even for a reader, since any close ends its process's `fcntl` locks.
        let flags = opened::KEEP_CACHE | if is_direct { opened::DIRECT_IO } else { 0 };
        let file = OpenFile { handle, counted, failures_seen: inode.file.failures_reported().into() };
        self.handles.add(Open::File(Rc::new(file)), flags)
    }

    pub(super) async fn expect_not_running(&self, inode: &Inode) -> Result<(), Errno> {
        self.expect_no_alias(inode, |other| other.executions.get() > 0).await
    }

    /// The kernel keeps writers and running programs apart only within one inode.
    async fn expect_no_alias(&self, inode: &Inode, is_busy: fn(&Inode) -> bool) -> Result<(), Errno> {
        let is_refused = || inode.file.any_inode(|other| other.id != inode.id && is_busy(other));
        if is_refused() {
            self.cache.kernel.read_backlog().await;
        }
        if is_refused() { Err(Errno::TXTBSY) } else { Ok(()) }
    }

    pub(super) fn release(&self, request: &mut Request) -> Answer {
        let ReleaseIn { handle, .. } = request.take()?;
        self.handles.close(handle).then_some(Reply::Empty).ok_or(Errno::BADF)
    }

    /// Some process has closed a descriptor, which ends its `fcntl` locks on the file.
    pub(super) async fn flush(&self, request: &mut Request) -> Answer {
        let flush: FlushIn = request.take()?;
        let open = self.handle(flush.handle)?;
        let answer = match open.counted.rights & WRITE {
            0 => Ok(Reply::Empty),
            // It may be a copy that a child drops at `exec`, so a failure stays to be reported again.
            _ => self.make_durable(&open, self.fs.flush(&open.handle), |_| {}).await,
        };
        if !self.interrupts.is_abandoned(request) {
            self.end_locks(&flush);
        }
        answer
    }

    pub(super) fn end_locks(&self, flush: &FlushIn) {
        if let Ok(open) = self.handle(flush.handle) {
            _ = self.fs.unlock(&open.handle, Locker::Fcntl(flush.lock_owner), AdvisoryLock::WHOLE_FILE);
        }
    }

    pub(super) async fn fsync(&self, request: &mut Request) -> Answer {
        let open = self.handle(request.take()?)?;
        let _locking = open.counted.inode.size.locking();
        self.make_durable(&open, self.fs.fsync(&open.handle), |count| open.failures_seen.set(count)).await
    }

    /// Runs `commit` once the kernel's pages are written back, and fails if either has. When it reports a
    /// page's failure, it tells `reported` how many pages have failed so far.
    async fn make_durable(
        &self,
        open: &OpenFile,
        commit: impl Future<Output = allmend_fs::Result<()>>,
        reported: impl FnOnce(u64),
    ) -> Answer {
        let inode = &open.counted.inode;
        // The kernel has seen to those of the inode that the call has come through.
        if inode.file.is_mapped() {
            self.cache.drop_pages(&inode.file, WHOLE_FILE, |other| other.id != inode.id).await;
        }
        commit.await.map_err(errno)?;
        let is_writable = open.counted.rights & WRITE != 0;
        let failure =
            is_writable.then(|| inode.file.pages().report_failure(open.failures_seen.get())).flatten();
        let Some((errno, count)) = failure else { return Ok(Reply::Empty) };
        reported(count);
        Err(errno)
    }
}
