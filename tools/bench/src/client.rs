//! The system calls that workloads make, each timed, and each noted as a touch of its directory.
//!
//! A call that fails ends its step. It is counted as an error unless its mount turns out to be dead.

use std::mem::MaybeUninit;
use std::os::fd::{AsFd, AsRawFd, BorrowedFd, IntoRawFd, OwnedFd};
use std::sync::Arc;
use std::time::{Duration, Instant};

use rustix::fs::{self, AtFlags, Mode, OFlags, RawDir, Timespec, Timestamps};
use rustix::io::Errno;

use crate::call::{Call, Effect};
use crate::handover::Parcel;
use crate::news::Item;
use crate::node::{DirId, Incarnation, Mount};
use crate::random::Dice;
use crate::recorder::Observation;
use crate::site::Site;
use crate::user::User;

/// A step's calls are due this far apart. They run as soon as they can, and each is charged its own
/// time or the time since it was due, whichever is longer. So a stall is charged to the rest of
/// its step, while ordinary waits do not add up.
const CALL_SPACING: Duration = Duration::from_millis(1);

const LISTING_BUFFER_BYTES: usize = 32 << 10;

/// The step cannot go on. Whatever should be counted has been.
#[derive(Debug)]
pub struct Abandoned;

pub type Outcome<T = ()> = Result<T, Abandoned>;

pub fn wrong_answer(reader: Incarnation, path: &str, what: std::fmt::Arguments) -> String {
    format!("node {}: wrong answer: {path} {what}", reader.node)
}

/// What one thread keeps from step to step.
pub struct Worker {
    number: usize,
    buffer: Vec<u8>,
    sampler: Dice,
}

impl Worker {
    pub fn new(number: usize) -> Worker {
        Worker { number, buffer: Vec::new(), sampler: Dice(number as u64) }
    }
}

/// One step's way to one node's mount.
pub struct Client<'a> {
    pub site: &'a Site,
    pub mount: Arc<Mount>,
    /// The directory that the calls are made in.
    pub directory: DirId,
    pub dice: Dice,
    user: User,
    worker: &'a mut Worker,
    due: Option<Instant>,
}

impl<'a> Client<'a> {
    /// `None` while the node is down.
    pub fn new(site: &'a Site, worker: &'a mut Worker, node: usize, due: Option<Instant>) -> Option<Self> {
        let mount = site.nodes[node].mount()?;
        Some(Client { site, mount, directory: 0, dice: Dice(0), user: User::ROOT, worker, due })
    }

    /// Makes the calls that follow as `user`.
    pub fn act_as(&mut self, user: User) {
        self.user = user;
        if self.site.ordinary_users {
            user.assume().expect("the run began by trying this");
        }
    }

    pub fn me(&self) -> Incarnation {
        self.mount.incarnation
    }

    /// Goes on with a setup or an audit on the first of this driver's nodes, from `node` on, that is healthy.
    pub fn move_to(&mut self, node: usize) -> Outcome {
        let nodes = &self.site.nodes;
        self.mount =
            (0..nodes.len()).find_map(|hop| nodes[(node + hop) % nodes.len()].mount()).ok_or(Abandoned)?;
        Ok(())
    }

    /// Goes on with an audit on another node than `writer`'s, if this driver has one.
    pub fn move_past(&mut self, writer: Incarnation) -> Outcome {
        self.move_to(usize::from(writer.node) + 1)
    }

    /// Makes some calls in another directory.
    pub fn within<T>(&mut self, directory: DirId, calls: impl FnOnce(&mut Self) -> T) -> T {
        let before = std::mem::replace(&mut self.directory, directory);
        let result = calls(self);
        self.directory = before;
        result
    }

    /// Times some calls together, as one of the workload's tasks.
    pub fn task(&mut self, name: &str, calls: impl FnOnce(&mut Self) -> Outcome) -> Outcome {
        let began = Instant::now();
        calls(self)?;
        if self.mount.healthy() {
            self.site.recorder.task_done(name, began);
        }
        Ok(())
    }

    /// Leaves what this step has made, in its directory, to a healthy node drawn from the others.
    pub fn hand_over(&mut self, id: u64) {
        let (site, parcel) = (self.site, Parcel { maker: self.me(), directory: self.directory, id });
        let first = usize::from(self.me().node) + 1 + self.dice.below((site.all_nodes - 1).max(1));
        for taker in (first..first + site.all_nodes).map(|node| node % site.all_nodes) {
            match (site.node(taker), &site.news) {
                (Some(node), _) if node.mount().is_some() => return node.inbox.put(parcel),
                (None, Some(news)) if news.silent_since(news.driver_of(taker)).is_none() => {
                    return news.tell(taker, Item::Parcel { taker, parcel });
                }
                _ => {}
            }
        }
    }

    /// The oldest of what has been left to this node.
    pub fn receive(&self) -> Option<Parcel> {
        self.site.node_of(self.me())?.inbox.take()
    }

    /// Whether an answer may lack an unconfirmed change by `writer`, which is so if it has crashed. Counts it.
    pub fn excuse(&self, writer: Incarnation) -> bool {
        let crashed = self.site.node_of(writer).is_some_and(|node| node.crashed(writer.mount));
        self.site.recorder.count(|counts| counts.excused_answers += u64::from(crashed));
        crashed
    }

    /// Deals with an answer about `path` that lacks an unconfirmed change by `writer`, on any machine.
    pub fn lacks(&self, writer: Incarnation, path: &str, what: std::fmt::Arguments) -> Outcome {
        match self.site.news.as_ref().filter(|_| self.site.node_of(writer).is_none()) {
            Some(news) => news.tell(
                writer.node.into(),
                Item::Lacks { writer, answer: wrong_answer(self.me(), path, what) },
            ),
            None if self.excuse(writer) => {}
            None => return Err(self.wrong(path, what)),
        }
        Ok(())
    }

    /// Notes that this node has been at work in `directory`.
    pub fn touch(&self, directory: DirId, changes: bool) {
        if self.mount.footprint.touch(directory, changes)
            && let Some(news) = &self.site.news
        {
            news.tell_witnesses(Item::Touch { node: self.me().node.into(), directory, changes });
        }
    }

    /// Counts a wrong answer about `path`, which ends the step.
    pub fn wrong(&self, path: &str, what: std::fmt::Arguments) -> Abandoned {
        self.site.recorder.wrong(wrong_answer(self.me(), path, what));
        Abandoned
    }

    /// Counts the wrong answer that `path` does not exist.
    pub fn missing(&self, path: &str) -> Abandoned {
        self.wrong(path, format_args!("is missing"))
    }

    /// Makes a call, for which a missing name is an answer.
    fn attempt<T>(
        &mut self,
        call: Call,
        path: &str,
        make: impl FnOnce(BorrowedFd, &mut Vec<u8>) -> Result<T, Errno>,
    ) -> Outcome<Option<T>> {
        self.touch(self.directory, call.effect() != Effect::Read);
        let began = Instant::now();
        let result = make(self.mount.root.as_fd(), &mut self.worker.buffer);
        let ended = Instant::now();
        let wait = ended - self.due.map_or(began, |due| due.min(began));
        self.due = self.due.map(|due| due + CALL_SPACING);

        let (call, answer) = match result {
            Ok(value) => (call, Ok(Some(value))),
            Err(Errno::NOENT) => (Call::FailedLookup, Ok(None)),
            Err(errno) => (call, Err(self.failed(call, path, errno))),
        };
        let (directory, healthy) = (self.directory, self.mount.healthy());
        let observation = Observation { call, directory, healthy, began, ended, wait };
        self.site.recorder.observe(self.worker.number, self.worker.sampler.roll(), observation);
        answer
    }

    /// Makes a call on a name that must be there.
    fn call<T>(
        &mut self,
        call: Call,
        path: &str,
        make: impl FnOnce(BorrowedFd, &mut Vec<u8>) -> Result<T, Errno>,
    ) -> Outcome<T> {
        self.attempt(call, path, make)?
            .ok_or_else(|| self.wrong(path, format_args!("is missing at {}", call.name())))
    }

    fn failed(&self, call: Call, path: &str, errno: Errno) -> Abandoned {
        let node = self.me().node;
        if !self.site.node_of(self.me()).is_some_and(|node| node.is_dead(&self.mount)) {
            self.site.recorder.count(|counts| counts.errors += 1);
            self.site.recorder.example(format!("node {node}: {} {path}: {errno}", call.name()));
        }
        Abandoned
    }

    /// The size, or `None` if there is no such file.
    pub fn stat(&mut self, path: &str) -> Outcome<Option<u64>> {
        self.attempt(Call::Stat, path, |root, _| Ok(fs::statat(root, path, AtFlags::empty())?.st_size as u64))
    }

    pub fn expect_size(&mut self, path: &str, expected: Option<u64>) -> Outcome {
        match self.stat(path)? {
            size if size == expected => Ok(()),
            size => Err(self.wrong(path, format_args!("has size {size:?}, not {expected:?}"))),
        }
    }

    pub fn open(&mut self, path: &str, flags: OFlags) -> Outcome<Option<OwnedFd>> {
        self.attempt(Call::Open, path, |root, _| {
            fs::openat(root, path, flags | OFlags::CLOEXEC, Mode::empty())
        })
    }

    pub fn create(&mut self, path: &str) -> Outcome<OwnedFd> {
        let flags = OFlags::WRONLY | OFlags::CREATE | OFlags::EXCL | OFlags::CLOEXEC;
        let mode = self.user.masked(0o666);
        self.call(Call::Create, path, |root, _| fs::openat(root, path, flags, mode))
    }

    /// Reads up to `length` bytes; fewer only at the end of the file.
    pub fn read(&mut self, path: &str, file: &OwnedFd, offset: u64, length: usize) -> Outcome<&[u8]> {
        self.buffer(length);
        let got =
            self.call(Call::Read, path, |_, buffer| rustix::io::pread(file, &mut buffer[..length], offset))?;
        self.site.recorder.moved(self.worker.number, Call::Read, got, Instant::now());
        Ok(&self.worker.buffer[..got])
    }

    /// The bytes that the next `write` sends.
    pub fn buffer(&mut self, length: usize) -> &mut [u8] {
        if self.worker.buffer.len() < length {
            self.worker.buffer.resize(length, 0);
        }
        &mut self.worker.buffer[..length]
    }

    pub fn write(&mut self, path: &str, file: &OwnedFd, length: usize) -> Outcome {
        self.call(Call::Write, path, |_, buffer| {
            let mut rest = &buffer[..length];
            while !rest.is_empty() {
                rest = match rustix::io::write(file, rest)? {
                    0 => return Err(Errno::IO),
                    written => &rest[written..],
                };
            }
            Ok(())
        })?;
        self.site.recorder.moved(self.worker.number, Call::Write, length, Instant::now());
        Ok(())
    }

    /// `call` says which kind of close this is.
    pub fn close(&mut self, call: Call, path: &str, file: OwnedFd) -> Outcome {
        self.call(call, path, |_, _| close(file))
    }

    /// Lists a directory as one operation, giving `each` every name but `.` and `..`.
    pub fn list(&mut self, path: &str, mut each: impl FnMut(&[u8])) -> Outcome {
        self.call(Call::List, path, |root, _| {
            let flags = OFlags::RDONLY | OFlags::DIRECTORY | OFlags::CLOEXEC;
            let mut buffer = [MaybeUninit::uninit(); LISTING_BUFFER_BYTES];
            let mut entries = RawDir::new(fs::openat(root, path, flags, Mode::empty())?, &mut buffer);
            while let Some(entry) = entries.next() {
                match entry?.file_name().to_bytes() {
                    b"." | b".." => {}
                    name => each(name),
                }
            }
            Ok(())
        })
    }

    pub fn expect_names(&mut self, path: &str, expected: usize) -> Outcome {
        let mut names = 0;
        self.list(path, |_| names += 1)?;
        if names != expected {
            return Err(self.wrong(path, format_args!("lists {names} names, not {expected}")));
        }
        Ok(())
    }

    pub fn readlink(&mut self, path: &str) -> Outcome<Vec<u8>> {
        self.call(Call::Readlink, path, |root, _| Ok(fs::readlinkat(root, path, Vec::new())?.into_bytes()))
    }

    pub fn symlink(&mut self, target: &str, path: &str) -> Outcome {
        self.call(Call::Create, path, |root, _| fs::symlinkat(target, root, path))
    }

    pub fn link(&mut self, from: &str, to: &str) -> Outcome {
        self.call(Call::Link, to, |root, _| fs::linkat(root, from, root, to, AtFlags::empty()))
    }

    pub fn rename(&mut self, from: &str, to: &str) -> Outcome {
        self.call(Call::Rename, from, |root, _| fs::renameat(root, from, root, to))
    }

    /// Whether there was such a file.
    pub fn try_unlink(&mut self, path: &str) -> Outcome<bool> {
        Ok(self.attempt(Call::Unlink, path, |root, _| fs::unlinkat(root, path, AtFlags::empty()))?.is_some())
    }

    pub fn unlink(&mut self, path: &str) -> Outcome {
        self.call(Call::Unlink, path, |root, _| fs::unlinkat(root, path, AtFlags::empty()))
    }

    pub fn chmod(&mut self, path: &str, mode: u32) -> Outcome {
        self.call(Call::Setattr, path, |root, _| fs::chmodat(root, path, Mode::from(mode), AtFlags::empty()))
    }

    /// Gives the file an old time, as programs that copy do.
    pub fn set_times(&mut self, path: &str) -> Outcome {
        let time = Timespec { tv_sec: 1_000_000_000, tv_nsec: 0 };
        let times = Timestamps { last_access: time, last_modification: time };
        self.call(Call::Setattr, path, |root, _| fs::utimensat(root, path, &times, AtFlags::empty()))
    }

    /// Asks for an extended attribute, which the file may well lack.
    pub fn look_for_attribute(&mut self, path: &str, name: &str) -> Outcome {
        self.call(Call::Getxattr, path, |root, _| {
            match fs::lgetxattr(format!("/proc/self/fd/{}/{path}", root.as_raw_fd()), name, &mut [0u8; 256]) {
                Ok(_) | Err(Errno::NODATA | Errno::NOTSUP) => Ok(()),
                Err(errno) => Err(errno),
            }
        })
    }

    /// Has the kernel forget the file's pages.
    pub fn drop_pages(&mut self, path: &str) -> Outcome {
        self.call(Call::Open, path, |root, _| {
            let file = fs::openat(root, path, OFlags::RDONLY | OFlags::CLOEXEC, Mode::empty())?;
            fs::fadvise(file, 0, None, fs::Advice::DontNeed)
        })
    }

    pub fn mkdir(&mut self, path: &str) -> Outcome {
        let mode = self.user.masked(0o777);
        self.call(Call::Mkdir, path, |root, _| fs::mkdirat(root, path, mode))
    }

    pub fn rmdir(&mut self, path: &str) -> Outcome {
        self.call(Call::Rmdir, path, |root, _| fs::unlinkat(root, path, AtFlags::REMOVEDIR))
    }
}

/// Closes `file` and returns the error, which dropping it would discard. A close is where a write is
/// confirmed.
#[allow(unsafe_code)]
fn close(file: OwnedFd) -> Result<(), Errno> {
    // SAFETY: we own the descriptor, and give it up here whatever the result.
    match unsafe { libc::close(file.into_raw_fd()) } {
        0 => Ok(()),
        _ => Err(Errno::from_io_error(&std::io::Error::last_os_error()).unwrap_or(Errno::IO)),
    }
}
