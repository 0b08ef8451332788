//! One thread's calls on one mount. Every call is timed and recorded, whatever comes of it.
//!
//! A client reaches files from a descriptor of the load's root, never by an absolute path: when a mount is
//! gone its calls must fail, not find the empty directory beneath.
//!
//! A *visit* is a few calls that belong together, such as an open, a write and a close. The first to fail ends
//! it. A `way` is a random number that picks how to read, such as by name or through a held descriptor.

use std::fs::File;
use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use rustix::fs::{AtFlags, Mode, OFlags};
use rustix::io::Errno;

use super::posix::{Excuse, absent_as_none, done, failed, open_at};
use super::{Load, Mount};
use crate::history::{Answer, Call, Chore, Object, Op};
use crate::promise::Promise;
use crate::sys;
use crate::timeline::{LifeId, Micros};

pub const OPEN_TO_ALL: Mode = Mode::from_raw_mode(0o755);
/// How many descriptors a client keeps open between visits.
const HELD_LIMIT: usize = 12;
/// How many calls are sent to the recorder at a time.
const BATCH: usize = 256;

/// The rest of a visit is pointless, because a call failed. That call has been recorded.
pub struct Stop;
/// The result of a part of a visit.
pub type Step<T = ()> = Result<T, Stop>;

pub struct Client {
    pub load: Arc<Load>,
    pub rng: SmallRng,
    pub life: LifeId,
    pub node: usize,
    /// See [`Mount::takes_stores`].
    pub takes_stores: bool,
    pub root: Arc<File>,
    /// Where calls that need only succeed are filed.
    pub chores: Object,
    /// Whether a call has failed for any reason but lack of space.
    pub saw_failure: bool,
    /// Descriptors that were opened in an earlier visit, by path.
    held: Vec<(String, OFlags, Arc<File>)>,
    ops: Vec<Op>,
    /// Where in `ops` this visit began.
    visit: usize,
    /// Whether the last call has yet to count towards the rate. It counts once, however often it is recorded.
    is_uncounted: bool,
    /// When the call in progress began, or zero.
    busy_since: Arc<AtomicU64>,
}

impl Client {
    /// Joins `mount`, unless it is already dead.
    pub fn attach(load: &Arc<Load>, mount: &Mount) -> Step<Self> {
        let (id, busy_since) = load.enrol(mount.life);
        let mut client = Self {
            load: load.clone(),
            rng: SmallRng::seed_from_u64(load.seed.rotate_left(32) ^ u64::from(id)),
            life: mount.life,
            node: mount.node,
            takes_stores: mount.takes_stores,
            root: Arc::new(File::open("/dev/null").map_err(|_| Stop)?),
            chores: Object::Chores(id),
            saw_failure: false,
            held: Vec::new(),
            ops: Vec::new(),
            visit: 0,
            is_uncounted: false,
            busy_since,
        };
        // The node's next life mounts in the same place, and neither it nor the bare directory
        // may be taken for this one.
        let open = || {
            let root = File::open(mount.root());
            if load.is_mounted(mount.node, mount.life) { root } else { Err(Errno::NOTCONN.into()) }
        };
        client.root = Arc::new(client.chore(Chore::Open, open)?);
        Ok(client)
    }

    /// Runs one visit, and returns how many calls it made.
    pub fn visit(&mut self, visit: impl FnOnce(&mut Self) -> Step) -> usize {
        self.visit = self.ops.len();
        let _recorded = visit(self);
        let calls = self.ops.len() - self.visit;
        if self.ops.len() >= BATCH {
            self.load.submit(std::mem::take(&mut self.ops));
        }
        calls
    }

    /// Runs `action`, and returns its result with the times between which it ran.
    pub fn timed<T>(&mut self, action: impl FnOnce() -> T) -> (T, (Micros, Micros)) {
        let start = self.load.clock.now();
        self.busy_since.store(start.max(1), Relaxed);
        let result = action();
        self.busy_since.store(0, Relaxed);
        self.is_uncounted = true;
        (result, (start, self.load.clock.now() + 1))
    }

    /// Records a call that was made during `span`.
    pub fn record(
        &mut self,
        object: Object,
        call: Call,
        span: (Micros, Micros),
        answer: Answer,
    ) -> Step<Answer> {
        let (life, (start, end)) = (self.life, span);
        self.ops.push(Op { object, life, start, end, call, answer: answer.clone(), confirmed: false });
        if std::mem::take(&mut self.is_uncounted) && !matches!(answer, Answer::Failed(_)) {
            self.load.count_answer(object);
        }
        if let (Call::Verify(promise), Answer::Done | Answer::Wrong(_)) = (call, &answer) {
            self.load.verified.lock().unwrap().insert(promise);
        }
        match answer {
            Answer::Failed(errno) => {
                self.saw_failure |= errno != libc::ENOSPC;
                Err(Stop)
            }
            answer => Ok(answer),
        }
    }

    /// Makes and records a call whose answer the history must explain.
    pub fn call(
        &mut self,
        object: Object,
        call: Call,
        action: impl FnOnce() -> io::Result<Answer>,
    ) -> Step<Answer> {
        let (result, span) = self.timed(action);
        self.record(object, call, span, result.unwrap_or_else(|error| failed(&error)))
    }

    /// As [`Client::call`], for one with a read that may be cut short. The error that excuses it is recorded as a failed
    /// read, so the excuse holds only on a node that really was struck.
    pub fn call_reading(
        &mut self,
        object: Object,
        call: Call,
        action: impl FnOnce(&mut Excuse) -> io::Result<Answer>,
    ) -> Step {
        let mut excuse = None;
        let (result, span) = self.timed(|| action(&mut excuse));
        if result.is_ok() || excuse.is_none() {
            self.record(object, call, span, result.unwrap_or_else(|error| failed(&error)))?;
        }
        let read = Call::Chore(Chore::Read);
        excuse.map_or(Ok(()), |error| self.record(self.chores, read, span, failed(&error)).map(drop))
    }

    /// Makes and records a call that need only succeed.
    pub fn chore<T, E: Into<io::Error>>(
        &mut self,
        chore: Chore,
        action: impl FnOnce() -> Result<T, E>,
    ) -> Step<T> {
        let (result, span) = self.timed(|| action().map_err(Into::into));
        let answer = result.as_ref().map_or_else(failed, |_| Answer::Done);
        self.record(self.chores, Call::Chore(chore), span, answer)?;
        result.map_err(|_| Stop)
    }

    /// Makes and records a read that says for itself whether `promise` held.
    pub fn verify(
        &mut self,
        promise: Promise,
        action: impl FnOnce() -> io::Result<Result<(), String>>,
    ) -> Step {
        let answer = || Ok(action()?.map_or_else(Answer::Wrong, |()| Answer::Done));
        self.call(self.chores, Call::Verify(promise), answer).map(drop)
    }

    /// Marks this visit's changes as covered by a close or an fsync.
    pub fn confirm(&mut self) {
        self.ops[self.visit..].iter_mut().for_each(|op| op.confirmed = op.call.mutates() && !op.failed());
    }

    pub fn open(&mut self, path: &str, flags: OFlags) -> Step<File> {
        let root = self.root.clone();
        let chore = if flags.contains(OFlags::CREATE) { Chore::Create } else { Chore::Open };
        self.chore(chore, || open_at(&root, path, flags))
    }

    /// Makes a file that must not exist, and opens it for writing.
    pub fn create(&mut self, path: &str) -> Step<File> {
        self.open(path, OFlags::WRONLY | OFlags::CREATE | OFlags::EXCL)
    }

    pub fn remove(&mut self, path: &str, flags: AtFlags) -> Step {
        let root = self.root.clone();
        self.chore(Chore::Remove, || rustix::fs::unlinkat(&root, path, flags))
    }

    /// The same for a name that may be absent. Returns whether it was there.
    pub fn remove_if_present(&mut self, path: &str, flags: AtFlags) -> Step<bool> {
        let root = self.root.clone();
        let remove = || rustix::fs::unlinkat(&root, path, flags).map_err(Into::into);
        Ok(self.chore(Chore::Remove, || absent_as_none(remove()))?.is_some())
    }

    pub fn mkdir(&mut self, path: &str) -> Step {
        let root = self.root.clone();
        self.chore(Chore::Mkdir, || rustix::fs::mkdirat(&root, path, Mode::RWXU))
    }

    /// Makes each directory of `path` that is missing, open to all users and durable.
    pub fn make_dirs(&mut self, path: &str) -> Step {
        let root = self.root.clone();
        for (end, _) in path.match_indices('/').chain([(path.len(), "")]) {
            let mkdir = || done(rustix::fs::mkdirat(&root, &path[..end], Mode::RWXU));
            if self.chore(Chore::Mkdir, mkdir)? == Answer::Done {
                self.set_mode(&path[..end], OPEN_TO_ALL)?;
                self.sync_dir(&path[..end])?;
            }
        }
        Ok(())
    }

    pub fn set_mode(&mut self, path: &str, mode: Mode) -> Step {
        let root = self.root.clone();
        self.chore(Chore::SetMode, || rustix::fs::chmodat(&root, path, mode, AtFlags::empty()))
    }

    pub fn sync_dir(&mut self, path: &str) -> Step {
        let dir = self.open(path, OFlags::RDONLY)?;
        self.chore(Chore::Sync, || dir.sync_all())
    }

    pub fn close(&mut self, file: File) -> Step {
        self.chore(Chore::Close, || sys::close(file))
    }

    /// Calls `fsync`, or one time in three `fdatasync`.
    pub fn sync(&mut self, file: &File) -> Step {
        self.sync_as(Chore::Sync, file)
    }

    pub fn sync_as(&mut self, chore: Chore, file: &File) -> Step {
        let data_only = self.rng.random_ratio(1, 3);
        self.chore(chore, || if data_only { file.sync_data() } else { file.sync_all() })
    }

    /// What another node's syncs are recorded as, through a descriptor that it opens now, of a file that this client maps.
    /// Only the death of a node that takes stores may fail one.
    pub fn sync_beside(&self) -> Chore {
        match self.takes_stores {
            true => Chore::SyncBeside { mapper: self.life, opened: self.load.clock.now() },
            false => Chore::Sync,
        }
    }

    /// The most that a descriptor may do which is to be mapped shared.
    pub fn access_to_map(&self) -> OFlags {
        if self.takes_stores { OFlags::RDWR } else { OFlags::RDONLY }
    }

    /// A descriptor for reading and writing `path`, from an earlier visit if there is one.
    pub fn held(&mut self, path: &str) -> Step<Arc<File>> {
        self.held_as(path, OFlags::RDWR)
    }

    pub fn held_as(&mut self, path: &str, access: OFlags) -> Step<Arc<File>> {
        if let Some((.., file)) = self.held.iter().find(|held| held.0 == path && held.1 == access) {
            return Ok(file.clone());
        }
        if self.held.len() == HELD_LIMIT {
            let (.., evicted) = self.held.swap_remove(self.rng.random_range(0..HELD_LIMIT));
            Arc::into_inner(evicted).map_or(Ok(()), |file| self.close(file))?;
        }
        let file = Arc::new(self.open(path, access)?);
        self.held.push((path.to_owned(), access, file.clone()));
        Ok(file)
    }

    /// Changes `path` through a fresh descriptor that is then closed, or a held one that may be synced.
    pub fn with_writer(&mut self, path: &str, change: impl FnOnce(&mut Self, &File) -> Step) -> Step {
        if self.rng.random_ratio(1, 10) {
            let file = self.open(path, OFlags::RDWR | OFlags::DSYNC)?;
            change(self, &file)?;
            // O_DSYNC makes a write durable when it returns. A truncate is confirmed only by the close.
            let writes = self.ops[self.visit..]
                .iter_mut()
                .filter(|op| matches!(op.call, Call::Set(_) | Call::Put { .. }));
            writes.for_each(|op| op.confirmed = true);
            self.close(file)?;
        } else if self.rng.random() {
            let file = self.open(path, OFlags::RDWR)?;
            change(self, &file)?;
            self.close(file)?;
        } else {
            let file = self.held(path)?;
            change(self, &file)?;
            if self.rng.random_ratio(2, 3) {
                return Ok(());
            }
            self.sync(&file)?;
        }
        self.confirm();
        Ok(())
    }
}

impl Drop for Client {
    fn drop(&mut self) {
        self.load.submit(std::mem::take(&mut self.ops));
    }
}
