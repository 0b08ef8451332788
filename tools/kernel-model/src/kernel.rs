//! One mount: its settings, what was agreed with its server, and its caches.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::future::poll_fn;
use std::pin::pin;
use std::rc::Rc;
use std::time::Duration;

use allmend_env::sim::Host;
use allmend_env::{random, sleep};
use zerocopy::{FromZeros, IntoBytes};

use crate::dcache::{Dcache, Dentry};
use crate::device::{Device, Queue, Request};
use crate::inode::{Inode, Inodes};
use crate::process::{Credentials, Process, Thread};
use crate::signals::Fate;
use crate::wire::{Attr, InitIn, InitOut, Opcode, ROOT, init};
use crate::{PAGE, Result};

const READAHEAD_BYTES: u32 = 128 << 10;

/// A release of Linux. Where releases differ, the code compares with the one that changed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Release(pub u32, pub u32);

/// What kind of machine a [`Kernel`] is.
#[derive(Clone, Debug)]
pub struct Settings {
    /// From 5.14 on.
    pub release: Release,
    /// The mount option: whether the kernel checks permissions.
    pub default_permissions: bool,
    /// The tick of the clock that timeouts run on.
    pub jiffy: Duration,
    /// A thread loses the processor at one in this many of the points where it could. Zero is never.
    pub preempt_one_in: u64,
    /// For how long at most. Short times are as likely as long ones.
    pub preempt_max: Duration,
    /// Whether a thread may be delayed between marking attributes valid and storing them, while others
    /// read them without the lock (`fuse_change_attributes_common`).
    // It lets a `stat` see made-up times; how often was not measured. Off only on an idle machine, where no thread
    // is delayed. Every campaign turns it on. See `journal/bugs/stat-showed-mode-0.md`.
    pub tears_attributes: bool,
    /// Whether a `splice` that asks for nothing may be delayed between finding its pages and reading the size, as a `read`
    /// always may. Nothing that a server does can reach a page that has been found.
    // It shows zeros past a file's end; how often was not measured. Off, even in campaigns, since no server can
    // prevent them. `ALLMEND_SIM=splits` turns it on. See `journal/bugs/reads-gave-zeros-past-the-end.md`.
    pub splits_splices: bool,
}

impl Settings {
    /// A machine on which no thread is ever delayed.
    pub fn idle(release: Release, default_permissions: bool) -> Self {
        Self {
            release,
            default_permissions,
            jiffy: Duration::from_millis(4),
            preempt_one_in: 0,
            preempt_max: Duration::ZERO,
            tears_attributes: false,
            splits_splices: false,
        }
    }
}

/// The last jiffy in which something is valid.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Expiry(u64);

/// The kernel's side of one FUSE mount.
pub struct Kernel {
    pub(crate) settings: Settings,
    pub(crate) queue: Rc<Queue>,
    pub(crate) inodes: Rc<Inodes>,
    pub(crate) dcache: Dcache,
    pub(crate) root: Rc<Dentry>,
    /// `s_vfs_rename_mutex`.
    pub(crate) rename_lock: tokio::sync::Mutex<()>,
    pub(crate) agreed: Cell<Option<InitOut>>,
    host: Host,
    /// Whether the task that is being polled waits for the processor, and not for an event.
    pub(crate) is_preempted: Cell<bool>,
    pub(crate) threads: RefCell<BTreeMap<u32, Rc<Thread>>>,
}

impl Kernel {
    /// Mounts, and sends `INIT`. The kernel's own work runs on `host`, which must not be the server's: a kernel
    /// outlives that process, and runs while it is stopped.
    pub fn mount(host: Host, settings: Settings) -> Rc<Self> {
        let queue = Rc::new(Queue::default());
        let inodes = Inodes::new(queue.clone());
        let root = inodes.add(ROOT, 0, Attr { mode: libc::S_IFDIR, ino: ROOT, nlink: 1, ..Attr::default() });
        let dcache = Dcache::default();
        let kernel = Rc::new(Self {
            root: dcache.root(root),
            settings,
            queue,
            inodes,
            dcache,
            rename_lock: tokio::sync::Mutex::new(()),
            agreed: Cell::new(None),
            host,
            is_preempted: Cell::new(false),
            threads: RefCell::default(),
        });
        kernel.send_init();
        kernel
    }

    /// `fuse_send_init` and `process_init_reply`.
    fn send_init(self: &Rc<Self>) {
        let news = [
            (Release(5, 17), init::INIT_EXT),
            (Release(6, 5), init::HAS_EXPIRE_ONLY),
            (Release(6, 6), init::DIRECT_IO_ALLOW_MMAP),
        ];
        let known = news.into_iter().filter(|(release, _)| self.since(*release));
        let flags = known.fold(init::INIT_EXT - 1, |flags, (_, flag)| flags | flag);
        let minors = [(Release(6, 18), 45), (Release(6, 16), 44), (Release(6, 6), 39), (Release(5, 14), 34)];
        let (_, minor) = minors.into_iter().find(|(release, _)| self.since(*release)).expect("5.14 or later");
        let (flags, flags2) = (flags as u32, (flags >> 32) as u32);
        let offer =
            InitIn { major: 7, minor, max_readahead: READAHEAD_BYTES, flags, flags2, unused: [0; 11] };
        let offer = &offer.as_bytes()[..if self.since(Release(5, 17)) { size_of::<InitIn>() } else { 16 }];
        let kernel = Rc::downgrade(self);
        self.queue.send_in_background(Request::new(Opcode::Init, 0, &[offer]), move |reply| {
            let (Some(kernel), Ok(reply)) = (kernel.upgrade(), reply) else { return };
            let mut agreed = InitOut::new_zeroed();
            agreed.as_mut_bytes()[..reply.len()].copy_from_slice(&reply);
            assert_eq!((agreed.flags & !flags, agreed.flags2 & !flags2), (0, 0), "these were not offered");
            kernel.agreed.set(Some(agreed));
            assert!(!kernel.has(init::WRITEBACK_CACHE | init::DO_READDIRPLUS), "these are not modelled");
            assert!(kernel.has(init::PARALLEL_DIROPS), "lookups one at a time are not modelled");
        });
    }

    /// The server's end of the connection.
    pub fn device(self: &Rc<Self>) -> Device {
        Device::new(self.clone())
    }

    /// Whether the server has answered `INIT`. Processes must not make calls before.
    pub fn is_ready(&self) -> bool {
        self.agreed.get().is_some()
    }

    /// Starts a process with one thread, whose working directory is the root of the mount.
    pub fn process(self: &Rc<Self>, credentials: Credentials) -> Process {
        let (mut threads, thread) = (self.threads.borrow_mut(), Rc::new(Thread::default()));
        let pid = 1000 + threads.len() as u32;
        thread.credentials.set(credentials);
        threads.insert(pid, thread.clone());
        Process::new(self.clone(), pid, thread)
    }

    /// What `/proc` would say of a process.
    pub fn credentials_of(&self, pid: u32) -> Option<Credentials> {
        let thread = self.threads.borrow().get(&pid).cloned()?;
        (thread.fate.get() != Fate::Reaped).then(|| thread.credentials.get())
    }

    /// The call that a process is in.
    pub fn call_of(&self, pid: u32) -> crate::Call {
        self.threads.borrow().get(&pid).map(|thread| thread.call.get()).unwrap_or_default()
    }

    /// The paths of the rename that a process is in, as its memory would show.
    pub fn paths_of(&self, pid: u32) -> Option<[String; 2]> {
        Some(self.threads.borrow().get(&pid)?.paths.borrow().clone())
    }

    /// Whether a process is fetching attributes for `fuse_permission`, as its stack would show.
    pub fn is_checking(&self, pid: u32) -> bool {
        self.threads.borrow().get(&pid).is_some_and(|thread| thread.is_checking.get())
    }

    /// Whether `fuse_atomic_open` is on the stack of a process that may create a file.
    pub fn is_in_atomic_open(&self, pid: u32) -> bool {
        self.threads.borrow().get(&pid).is_some_and(|thread| thread.is_in_atomic_open.get())
    }

    /// Whether a process waits for a processor in a call. See [`Process::run`].
    pub fn is_runnable(&self, pid: u32) -> bool {
        self.threads.borrow().get(&pid).is_some_and(|thread| thread.is_runnable.get())
    }

    /// Whether a process is asleep or off the processor in a call. See [`Process::run`].
    pub fn is_in_call(&self, pid: u32) -> bool {
        self.threads.borrow().get(&pid).is_some_and(|thread| thread.is_in_call.get())
    }

    /// Whether a process is in a call and waits for something else than a processor.
    pub fn is_asleep(&self, pid: u32) -> bool {
        self.threads.borrow().get(&pid).is_some_and(|it| it.is_asleep.get() && !it.is_runnable.get())
    }

    /// Memory is short: drops one in `one_in` of the unused dentries and of the clean, idle pages.
    pub fn reclaim(&self, one_in: u64) {
        let is_chosen = || random().is_multiple_of(one_in);
        self.inodes.all().iter().for_each(|inode| inode.pages.reclaim(is_chosen));
        self.dcache.prune(|_| is_chosen());
    }

    /// The flusher thread starts to write back every dirty page.
    pub async fn write_back(self: &Rc<Self>) {
        for inode in self.inodes.all() {
            self.start_writeback(&inode, 0..u64::MAX).await;
        }
    }

    /// Whether it is that `release`, or a later one.
    pub fn since(&self, release: Release) -> bool {
        self.settings.release >= release
    }

    /// Whether any of these flags of `INIT` was agreed.
    pub(crate) fn has(&self, flags: u64) -> bool {
        let agreed = self.agreed.get().expect("no call is made before INIT");
        (u64::from(agreed.flags2) << 32 | u64::from(agreed.flags)) & flags != 0
    }

    pub(crate) fn checks_permissions(&self) -> bool {
        self.settings.default_permissions || self.has(init::POSIX_ACL)
    }

    pub(crate) fn readahead_pages(&self) -> u64 {
        u64::from(self.agreed.get().map_or(0, |agreed| agreed.max_readahead.min(READAHEAD_BYTES))) / PAGE
    }

    fn jiffies(&self) -> u64 {
        self.host.now().as_nanos() / self.settings.jiffy.as_nanos() as u64
    }

    /// `fuse_time_to_jiffies`: a timeout counts from now, and is rounded up.
    pub(crate) fn expiry(&self, seconds: u64, nanoseconds: u32) -> Expiry {
        let ticks = Duration::new(seconds, nanoseconds).as_nanos().div_ceil(self.settings.jiffy.as_nanos());
        Expiry(if ticks == 0 { 0 } else { self.jiffies().saturating_add(ticks as u64) })
    }

    pub(crate) fn has_passed(&self, expiry: Expiry) -> bool {
        expiry.0 < self.jiffies()
    }

    /// A point at which the thread may lose the processor.
    pub(crate) async fn preempt(&self) {
        if let Some(delay) = self.draw_delay() {
            self.stay_off_processor(delay).await;
        }
    }

    pub(crate) async fn stay_off_processor(&self, delay: Duration) {
        let mut timer = pin!(sleep(delay));
        poll_fn(|context| {
            let poll = timer.as_mut().poll(context);
            self.is_preempted.set(poll.is_pending());
            poll
        })
        .await;
    }

    pub(crate) fn draw_delay(&self) -> Option<Duration> {
        let Settings { preempt_one_in, preempt_max, .. } = self.settings;
        (preempt_one_in != 0 && random().is_multiple_of(preempt_one_in)).then(|| {
            Duration::from_nanos(1 + random() % (1 + (preempt_max.as_nanos() as u64 >> (random() % 10))))
        })
    }

    /// Runs `work` on a thread that neither a stop nor the end of the server's process affects.
    pub(crate) fn spawn<T: 'static>(&self, work: impl Future<Output = T> + 'static) -> allmend_env::Task<T> {
        self.host.spawn(work)
    }

    /// `fuse_iget`.
    pub(crate) async fn iget(
        self: &Rc<Self>,
        entry: &crate::wire::EntryOut,
        asked: Option<crate::inode::Asked>,
    ) -> Result<Rc<Inode>> {
        assert_ne!(entry.nodeid, ROOT, "the server gave the root a name");
        let inode = self.inodes.get(entry.nodeid);
        let inode = inode.unwrap_or_else(|| self.inodes.add(entry.nodeid, entry.generation, entry.attr));
        inode.count_lookup(entry);
        self.preempt().await;
        let expiry = self.expiry(entry.attr_valid, entry.attr_valid_nsec);
        self.change_attributes(&inode, entry.attr, expiry, asked).await;
        Ok(inode)
    }
}

impl Drop for Kernel {
    fn drop(&mut self) {
        self.queue.abort();
    }
}
