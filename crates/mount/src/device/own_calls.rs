//! Calls that the node makes on its own mount, from a [pool](crate::threads) of threads. `calls/dispatch/own.rs` answers them.
//!
//! An inode is reached by its file handle, which takes none of the kernel's locks.
//!
//! The mount is held only during a call, or it could not be unmounted. If no path leads to it any more, the node finds
//! it among the files of those callers.
//!
//! If the node has no descriptor to spare, an inode is reached from a thread with an empty table of its own.
//!
//! The `syncfs` comes by the clock, and could be under way just as the last program has gone. So it is made on a
//! *spare* mount, a clone which is attached nowhere, and which `umount` does not count.

#![allow(unsafe_code)]

use std::cell::{OnceCell, RefCell};
use std::collections::{BTreeSet, HashMap, HashSet, VecDeque};
use std::ops::Range;
use std::os::fd::{AsFd, AsRawFd, FromRawFd, OwnedFd};
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex, MutexGuard, Weak};

use allmend_fuse::protocol::abi::NodeId;
use allmend_fuse::{Generations, Holding, Rights};
use futures::FutureExt;
use futures::future::{self, LocalBoxFuture};
use rustix::fs::{AtFlags, Mode, OFlags, SeekFrom, Statx, StatxFlags};
use rustix::io::Errno;
use rustix::mount::{OpenTreeFlags, open_tree};

use super::held_pages::{GROUP, Pipe};
use super::waker;
use crate::apart::{ClosedApart, apart};
use crate::callers::descriptors::has_write_lease;
use crate::callers::{futexes, holders};
use crate::mountpoint::{Connection, MountTable};
use crate::threads::{OWN_CALLS, spawn_blocking};

/// `FILEID_INO64_GEN`.
const HANDLE_TYPE: u32 = 0x81;

/// The kernel cuts a read short at 2 GiB.
const READ_BYTES_MAX: usize = 1 << 30;

const CALLERS_MAX: usize = 8;

/// A node id and its generation.
type FileHandle = (NodeId, u32);

pub struct OwnCalls {
    pub generations: OnceCell<Generations>,
    shared: Arc<Shared>,
    spare: RefCell<Option<Spare>>,
}

/// The root of the spare mount, once it is made. `None` if it cannot be.
type Spare = future::Shared<LocalBoxFuture<'static, Option<Arc<ClosedApart>>>>;

struct Shared {
    path: PathBuf,
    connection: Connection,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    threads: HashSet<u32>,
    /// Those of them that are in a `statx` that must send a request.
    stats: HashSet<u32>,
    /// The last callers that have had to wait for a size, latest first.
    callers: VecDeque<u32>,
    /// The inodes that calls under way have reached. Another lookup would make the kernel discard the reply to those.
    reached: HashMap<u64, Weak<OwnedFd>>,
    /// The root of the spare mount, which leads to the file system even after `umount -l`.
    spare: Weak<ClosedApart>,
}

impl OwnCalls {
    /// For the mount with this `connection`, which was attached at `path`.
    pub fn new(path: &Path, connection: Connection) -> Self {
        let shared = Arc::new(Shared { path: path.to_owned(), connection, state: Mutex::default() });
        Self { shared, spare: RefCell::default(), generations: OnceCell::new() }
    }

    /// That of a forgotten inode is stale.
    fn handle(&self, inode: NodeId) -> FileHandle {
        (inode, self.generations.get().and_then(|generation_of| generation_of(inode)).unwrap_or(0))
    }

    pub fn is_ours(&self, thread: u32) -> bool {
        self.shared.state().threads.contains(&thread)
    }

    pub fn is_stat(&self, thread: u32) -> bool {
        self.shared.state().stats.contains(&thread)
    }

    /// See [`Kernel::note_waiter`](allmend_fuse::Kernel::note_waiter).
    pub fn note_waiter(&self, thread: u32) {
        let callers = &mut self.shared.state().callers;
        callers.retain(|caller| *caller != thread);
        callers.push_front(thread);
        callers.truncate(CALLERS_MAX);
    }

    /// Starts a `statx` that sends no request. The result is the size, unless it has failed.
    pub fn size_of(&self, inode: NodeId) -> impl Future<Output = Option<u64>> + use<> {
        let inode = self.handle(inode);
        self.spawn(move |shared| shared.look_at(inode)).map(|(_, seen)| seen.map(|it| it.stx_size))
    }

    /// See [`Kernel::rights_of`](allmend_fuse::Kernel::rights_of).
    pub fn rights_of(&self, inode: NodeId) -> impl Future<Output = Option<Rights>> + use<> {
        let inode = self.handle(inode);
        self.spawn(move |shared| shared.look_at(inode)).map(move |(_, seen)| seen.map(rights_in))
    }

    /// See [`Kernel::review`](allmend_fuse::Kernel::review).
    pub fn review(&self, inodes: Vec<NodeId>) -> impl Future<Output = Option<allmend_fuse::Review>> + use<> {
        let inodes = Vec::from_iter(inodes.into_iter().map(|inode| self.handle(inode)));
        let review = move |place: &OwnedFd| {
            let look = |inode: &_| match open_handle(place, *inode) {
                Ok(file) => {
                    Some(statx(&file, AtFlags::STATX_DONT_SYNC).map(|it| (rights_in(it), it.stx_size)))
                }
                Err(Errno::STALE) => Some(None),
                Err(_) => None,
            };
            inodes.iter().map(look).collect()
        };
        self.spawn(|shared| shared.with_place(review)).map(|(_, seen)| seen)
    }

    /// Starts a `statx` that must send one. The result is its thread.
    pub fn stat(&self, inode: NodeId) -> impl Future<Output = u32> + use<> {
        let inode = self.handle(inode);
        let call = self.spawn(move |shared| {
            let stat = |file: &OwnedFd| {
                let thread = rustix::thread::gettid().as_raw_pid() as u32;
                shared.state().stats.insert(thread);
                statx(file, AtFlags::STATX_FORCE_SYNC);
                shared.state().stats.remove(&thread).then_some(())
            };
            shared.with_inode(inode, |file| Some(shared.call_apart(file, stat).0))
        });
        // A thread of the pool may be in its next `statx` by now, so nothing must be concluded of it.
        call.map(|(outer, inner)| inner.filter(|inner| *inner != outer).unwrap_or(0))
    }

    /// See [`Kernel::expire_names`](allmend_fuse::Kernel::expire_names).
    pub fn expire_names(&self, inodes: Vec<NodeId>) -> impl Future<Output = bool> + use<> {
        let inodes = Vec::from_iter(inodes.into_iter().map(|inode| self.handle(inode)));
        let expire = move |place: &OwnedFd| {
            // An inode that the kernel does not have has no dentry either.
            let is_expired = |inode: &_| matches!(open_handle(place, *inode), Ok(_) | Err(Errno::STALE));
            inodes.iter().all(is_expired).then_some(())
        };
        self.spawn(|shared| shared.with_place(expire)).map(|(_, outcome)| outcome.is_some())
    }

    /// Starts to read `bytes` into no memory at all. The result is whether each read got as far as to notice that.
    pub fn read_nothing(&self, inode: NodeId, bytes: Range<u64>) -> impl Future<Output = bool> + use<> {
        self.call_on(inode, |file| read_nothing(file, bytes))
    }

    /// Starts a seek that takes the inode's lock. The result is whether it has been made. It then fails, which does not matter.
    pub fn seek(&self, inode: NodeId) -> impl Future<Output = bool> + use<> {
        self.call_on(inode, |file| {
            open_to_read(file).map(|file| _ = rustix::fs::seek(file, SeekFrom::Data(0)))
        })
    }

    /// Makes the spare mount, unless that has been tried since the last [`OwnCalls::drop_spare`].
    pub fn make_spare(&self) -> impl Future<Output = ()> + use<> {
        let clone = |shared: &Shared| {
            let spare = Arc::new(ClosedApart::new(clone_mount(&shared.root()?)?));
            shared.state().spare = Arc::downgrade(&spare);
            Some(spare)
        };
        let make = || self.spawn(clone).map(|(_, root)| root).boxed_local().shared();
        self.spare.borrow_mut().get_or_insert_with(make).clone().map(drop)
    }

    /// Lets the spare mount go. If it is the last, that empties the kernel's caches, and so takes a thread.
    pub fn drop_spare(&self) {
        let Some(spare) = self.spare.take() else { return };
        allmend_env::spawn(async move {
            let root = spare.await;
            _ = spawn_blocking(move || drop(root)).await;
        });
    }

    /// Starts a `syncfs`, which has the kernel send every dirty page. The result is false if the mount is out of reach.
    pub fn syncfs(&self) -> impl Future<Output = bool> + use<> {
        let spare = self.spare.borrow().as_ref().and_then(|spare| spare.peek()?.clone());
        let call = self.spawn(|shared| match spare {
            Some(spare) => shared.call_apart(&spare, syncfs).1,
            None => shared.call_apart(&shared.root()?, syncfs).1,
        });
        async { call.await.1.is_some() }
    }

    /// Starts a `sync_file_range`, which sends an inode's dirty pages from the calling thread.
    pub fn write_back(
        &self,
        inode: NodeId,
        bytes: Range<u64>,
        waits: bool,
    ) -> impl Future<Output = bool> + use<> {
        self.call_on(inode, move |file| write_back(file, bytes, waits))
    }

    /// See [`Kernel::hold_pages`](allmend_fuse::Kernel::hold_pages).
    pub fn hold_pages(
        &self,
        inode: NodeId,
        parts: Vec<Range<u64>>,
        only_user: Option<u32>,
    ) -> impl Future<Output = Option<Holding>> + use<> {
        let inode = self.handle(inode);
        let hold = move |shared: &Shared| {
            let (file, mut pipe, mut lengths) =
                (shared.reach_by_spare(inode)?, Pipe::for_pages(parts.len())?, None);
            let ino = statx(&file, AtFlags::STATX_DONT_SYNC)?.stx_ino;
            if only_user.is_some_and(|thread| has_write_lease(thread, shared.connection, ino)) {
                return None;
            }
            // The file and the pipe are opened anew through `/proc/self`, which shows the table of the process.
            let take = |_: &OwnedFd| lengths.replace(pipe.take(&file, &parts)?).map(drop);
            shared.call_apart(GROUP.as_ref().unwrap_or(&file), take);
            Some((pipe, lengths?))
        };
        self.spawn(hold)
            .map(|(_, held)| held.map(|(pipe, lengths)| Holding { pages: Box::new(pipe), lengths }))
    }

    /// See [`Callers::held_files`](allmend_fuse::Callers::held_files).
    pub fn held_files(&self) -> impl Future<Output = BTreeSet<u64>> + use<> {
        self.spawn(|shared| Some(holders::files(shared.connection)))
            .map(|(_, files)| files.unwrap_or_default())
    }

    /// See [`Callers::futex_waits`](allmend_fuse::Callers::futex_waits).
    pub fn futex_waits(&self) -> impl Future<Output = BTreeSet<(u64, u64)>> + use<> {
        self.spawn(|shared| Some(futexes::waits(shared.connection)))
            .map(|(_, waits)| waits.unwrap_or_default())
    }

    /// See [`Kernel::wake_futexes`](allmend_fuse::Kernel::wake_futexes).
    pub fn wake_futexes(&self, inode: NodeId, offsets: Vec<u64>) -> impl Future<Output = bool> + use<> {
        let inode = self.handle(inode);
        self.spawn(move |shared| waker::run(shared.reach_by_spare(inode)?.try_clone().ok()?, &offsets))
            .map(|(_, outcome)| outcome.is_some())
    }

    /// Starts a `call` that may wait for long. The result is whether it was made, and has succeeded.
    fn call_on<F: FnOnce(&OwnedFd) -> Option<()> + Send + 'static>(
        &self,
        inode: NodeId,
        call: F,
    ) -> impl Future<Output = bool> + use<F> {
        let inode = self.handle(inode);
        self.spawn(move |shared| shared.with_inode(inode, |file| shared.call_apart(file, call).1))
            .map(|(_, it)| it.is_some())
    }

    /// Starts any other `call`, which must use no descriptor but `file` and those that it opens. `None` if it has had no thread.
    pub fn call<T: Send + 'static, F: FnOnce(&OwnedFd) -> T + Send + 'static>(
        &self,
        file: Arc<OwnedFd>,
        call: F,
    ) -> impl Future<Output = Option<T>> + use<T, F> {
        let call = move |shared: &Shared| {
            let mut outcome = None;
            shared.call_apart(&file, |file| outcome.replace(call(file)).map(drop));
            outcome
        };
        self.spawn(call).map(|(_, outcome)| outcome)
    }

    fn spawn<T: Send + 'static, F: FnOnce(&Shared) -> Option<T> + Send + 'static>(
        &self,
        work: F,
    ) -> impl Future<Output = (u32, Option<T>)> + use<T, F> {
        let shared = self.shared.clone();
        let call = move || {
            let thread = rustix::thread::gettid().as_raw_pid() as u32;
            shared.state().threads.insert(thread);
            let outcome = work(&shared);
            let mut state = shared.state();
            state.threads.remove(&thread);
            state.reached.retain(|_, file| file.strong_count() > 0);
            (thread, outcome)
        };
        OWN_CALLS.run(call).map(Result::unwrap_or_default)
    }
}

impl Shared {
    fn state(&self) -> MutexGuard<'_, State> {
        self.state.lock().expect("nothing panics with it")
    }

    /// Makes a call on `file` that may wait for long, and that uses no other descriptor. Gives its thread too.
    fn call_apart(
        &self,
        file: &OwnedFd,
        call: impl FnOnce(&OwnedFd) -> Option<()> + Send,
    ) -> (u32, Option<()>) {
        self.as_ours(Some(file), || call(file))
    }

    /// Makes a `call` that uses no descriptor but `kept` and those that it opens, and returns none.
    fn as_ours<T: Send>(
        &self,
        kept: Option<&OwnedFd>,
        call: impl FnOnce() -> Option<T> + Send,
    ) -> (u32, Option<T>) {
        let mut thread = 0;
        let prepare = || {
            thread = rustix::thread::gettid().as_raw_pid() as u32;
            self.state().threads.insert(thread);
            Some(())
        };
        // SAFETY: each `call` in this file keeps to that.
        let outcome = unsafe { apart(kept, prepare, call) };
        self.state().threads.remove(&thread);
        (thread, outcome)
    }

    /// What the kernel has of an inode.
    fn look_at(&self, handle: FileHandle) -> Option<Statx> {
        self.with_inode(handle, |file| statx(file, AtFlags::STATX_DONT_SYNC))
    }

    /// Makes a `call` that uses no other descriptor than the inode's.
    fn with_inode<T: Send>(
        &self,
        handle: FileHandle,
        call: impl FnOnce(&OwnedFd) -> Option<T> + Send,
    ) -> Option<T> {
        match self.reach(handle) {
            Some(file) => call(&file),
            None => self.as_ours(None, || call(&by_handle(&self.root()?, handle)?)).1,
        }
    }

    /// The same with a place for [`open_handle`]. A `call` that fails is made again.
    fn with_place<T: Send>(&self, call: impl Fn(&OwnedFd) -> Option<T> + Sync) -> Option<T> {
        let attempt = |file: Option<OwnedFd>| call(&open_to_read(&file?)?);
        attempt(self.any_file()).or_else(|| self.as_ours(None, || attempt(self.root())).1)
    }

    /// For a call that can come by the clock, and so must not keep the mount busy if there is a spare.
    fn reach_by_spare(&self, handle: FileHandle) -> Option<Arc<OwnedFd>> {
        let spare = self.state().spare.upgrade();
        let file = spare.and_then(|root| by_handle(&root, handle));
        file.map(Arc::new).or_else(|| self.reach(handle))
    }

    fn reach(&self, handle @ (inode, _): FileHandle) -> Option<Arc<OwnedFd>> {
        let known = self.state().reached.get(&inode.0).and_then(Weak::upgrade);
        known.or_else(|| {
            let root = self.any_file()?;
            if inode == NodeId::ROOT && inode_of(&root) == Some(inode) {
                return Some(Arc::new(root));
            }
            let file = Arc::new(by_handle(&root, handle)?);
            self.state().reached.insert(inode.0, Arc::downgrade(&file));
            Some(file)
        })
    }

    /// The root of the mount, or else any file of it, which does as well for a file handle.
    fn any_file(&self) -> Option<OwnedFd> {
        self.root()
            .or_else(|| self.state().spare.upgrade()?.try_clone().ok())
            .or_else(|| self.held_by_caller())
    }

    fn root(&self) -> Option<OwnedFd> {
        self.root_at(&self.path).or_else(|| self.root_elsewhere())
    }

    fn root_at(&self, path: &Path) -> Option<OwnedFd> {
        let root = rustix::fs::open(path, OFlags::PATH | OFlags::CLOEXEC, Mode::empty()).ok()?;
        let attr = statx(&root, AtFlags::STATX_DONT_SYNC)?;
        let is_plain =
            matches!(libc::mode_t::from(attr.stx_mode) & libc::S_IFMT, libc::S_IFDIR | libc::S_IFREG);
        (is_plain && Connection::of(&attr) == self.connection).then_some(root)
    }

    fn held_by_caller(&self) -> Option<OwnedFd> {
        let mapped = self.files_of_callers("map_files");
        self.entered_by_callers().chain(self.files_of_callers("fd")).chain(mapped).next().or_else(|| {
            // A container may have it mounted where the host no longer has.
            let callers = self.state().callers.clone();
            callers.into_iter().find_map(|it| self.root_seen_by(it))
        })
    }

    /// Their working directories, where those are on the mount.
    fn entered_by_callers(&self) -> impl Iterator<Item = OwnedFd> {
        let callers = self.state().callers.clone();
        callers.into_iter().filter_map(|it| self.root_at(Path::new(&format!("/proc/{it}/cwd"))))
    }

    /// The files of the mount that are in this `list` of theirs in `/proc`.
    fn files_of_callers(&self, list: &str) -> impl Iterator<Item = OwnedFd> {
        let callers = self.state().callers.clone();
        let lists = callers.into_iter().flat_map(move |it| std::fs::read_dir(format!("/proc/{it}/{list}")));
        lists.flatten().filter_map(|entry| self.root_at(&entry.ok()?.path()))
    }

    /// The mount may have been moved, or bound elsewhere and then detached.
    fn root_elsewhere(&self) -> Option<OwnedFd> {
        self.root_seen_by("self")
    }

    fn root_seen_by(&self, thread: impl std::fmt::Display) -> Option<OwnedFd> {
        let table = MountTable::of(&thread).ok()?;
        let seen = |dir: PathBuf| {
            Path::new(&format!("/proc/{thread}/root")).join(dir.strip_prefix("/").unwrap_or(&dir))
        };
        table
            .iter()
            .filter(|mount| mount.is_of(self.connection))
            .find_map(|mount| self.root_at(&seen(mount.dir())))
    }
}

fn statx(file: &OwnedFd, flags: AtFlags) -> Option<Statx> {
    rustix::fs::statx(file, c"", AtFlags::EMPTY_PATH | flags, StatxFlags::SIZE).ok()
}

/// Clones the mount that `root` is open on.
fn clone_mount(root: &OwnedFd) -> Option<OwnedFd> {
    let how =
        OpenTreeFlags::OPEN_TREE_CLONE | OpenTreeFlags::OPEN_TREE_CLOEXEC | OpenTreeFlags::AT_EMPTY_PATH;
    open_tree(root, c"", how).ok()
}

fn rights_in(seen: Statx) -> Rights {
    Rights { mode: seen.stx_mode.into(), uid: seen.stx_uid, gid: seen.stx_gid }
}

fn open_to_read(place: &OwnedFd) -> Option<OwnedFd> {
    reopen_from("thread-self", place, OFlags::RDONLY)
}

/// For a descriptor of the process, which this thread's table may lack.
pub(super) fn reopen(place: &OwnedFd, how: OFlags) -> Option<OwnedFd> {
    reopen_from("self", place, how)
}

fn reopen_from(table: &str, place: &OwnedFd, how: OFlags) -> Option<OwnedFd> {
    let path = format!("/proc/{table}/fd/{}", place.as_raw_fd());
    rustix::fs::open(path, how | OFlags::NONBLOCK | OFlags::CLOEXEC, Mode::empty()).ok()
}

fn syncfs(root: &OwnedFd) -> Option<()> {
    let root = rustix::fs::openat(root, c".", OFlags::DIRECTORY | OFlags::CLOEXEC, Mode::empty()).ok()?;
    // The node knows best which pages have failed.
    _ = rustix::fs::syncfs(root);
    Some(())
}

fn write_back(file: &OwnedFd, bytes: Range<u64>, waits: bool) -> Option<()> {
    let file = open_to_read(file)?;
    let waiting =
        if waits { libc::SYNC_FILE_RANGE_WAIT_BEFORE | libc::SYNC_FILE_RANGE_WAIT_AFTER } else { 0 };
    // A length of zero stands for "to the end".
    let (offset, length) =
        (bytes.start as i64, i64::try_from(bytes.end).map_or(0, |end| end - bytes.start as i64));
    // SAFETY: the call takes no pointer.
    let outcome = unsafe {
        libc::sync_file_range(file.as_raw_fd(), offset, length, libc::SYNC_FILE_RANGE_WRITE | waiting)
    };
    (outcome == 0).then_some(())
}

fn read_nothing(file: &OwnedFd, bytes: Range<u64>) -> Option<()> {
    let file = open_to_read(file)?;
    bytes.clone().step_by(READ_BYTES_MAX).try_for_each(|offset| {
        let length = READ_BYTES_MAX.min((bytes.end - offset) as usize);
        let is_noticed = || {
            // SAFETY: nothing is mapped at address 0, and the kernel stops at the first page that it cannot have.
            let count = unsafe { libc::pread(file.as_raw_fd(), std::ptr::null_mut(), length, offset as _) };
            count == 0
                || matches!(std::io::Error::last_os_error().raw_os_error(), Some(libc::EFAULT | libc::EACCES))
        };
        // The first may instead report a write-back that has failed. Programs hear of that from the node.
        (is_noticed() || is_noticed()).then_some(())
    })
}

/// It takes `CAP_DAC_READ_SEARCH`.
fn by_handle(root: &OwnedFd, inode: FileHandle) -> Option<OwnedFd> {
    open_handle(open_to_read(root)?, inode).ok()
}

/// The same, for a `place` on the mount that is open to read. It allocates nothing.
pub fn open_handle(place: impl AsFd, (inode, generation): FileHandle) -> Result<OwnedFd, Errno> {
    let mut handle = [12, HANDLE_TYPE, (inode.0 >> 32) as u32, inode.0 as u32, generation];
    let (place, how) = (place.as_fd().as_raw_fd(), libc::O_PATH | libc::O_CLOEXEC);
    // SAFETY: `handle` is a whole `file_handle`, and outlives the call.
    match unsafe { libc::syscall(libc::SYS_open_by_handle_at, place, handle.as_mut_ptr(), how) } {
        // SAFETY: the call has just made that descriptor.
        fd @ 0.. => Ok(unsafe { OwnedFd::from_raw_fd(fd as i32) }),
        _ => Err(Errno::from_io_error(&std::io::Error::last_os_error()).unwrap_or(Errno::IO)),
    }
}

/// Anybody may ask for a file's handle.
pub fn inode_of(file: &OwnedFd) -> Option<NodeId> {
    let (mut handle, mut mount) = ([12u32, 0, 0, 0, 0], 0 as libc::c_int);
    // SAFETY: `handle` is a whole `file_handle`, and it and `mount` outlive the call.
    let outcome = unsafe {
        let (fd, how) = (file.as_raw_fd(), libc::AT_EMPTY_PATH);
        libc::syscall(libc::SYS_name_to_handle_at, fd, c"".as_ptr(), handle.as_mut_ptr(), &raw mut mount, how)
    };
    (outcome == 0).then(|| NodeId(u64::from(handle[2]) << 32 | u64::from(handle[3])))
}
