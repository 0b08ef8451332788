//! `flock` and `fcntl` locks, and the signals that end a wait for one.
//!
//! The kernel keeps no record of these locks, and never unlocks on a close. A process's `fcntl` locks
//! end at the `FLUSH` that names it; every other lock ends when its handle is released.
//!
//! A process may close a descriptor while it waits for a lock through it. The kernel then fails the call, whatever our
//! answer, and sends nothing more (`fcntl_setlk`). So the node must itself take that lock back.

use std::cell::{Cell, RefCell};
use std::ops::Range;
use std::rc::Rc;
use std::time::Duration;

use allmend_env::timeout;
use allmend_fs::{Claim, Locker, Mode};
use futures::TryFutureExt;
use rustc_hash::FxHashMap;
use rustix::io::Errno;
use tokio::sync::oneshot;

use super::{Adapter, Answer, errno};
use crate::cache::count;
use crate::protocol::abi::{self, FileLock, LockIn, Opcode};
use crate::protocol::reply::Reply;
use crate::protocol::request::Request;

/// How long a signal waits for the other nodes to say whether a lock is free. It may be a fatal one.
const LAST_TRY_MAX: Duration = Duration::from_millis(700);

/// A handle, and the owner of a lock.
type Asker = (u64, u64);

/// The requests that wait for a lock, by their number.
#[derive(Default)]
pub struct LockWaits {
    ends: RefCell<FxHashMap<u64, oneshot::Sender<Errno>>>,
    /// For each handle and owner that is asking for a lock, how often that owner has closed that handle meanwhile.
    closes: RefCell<FxHashMap<Asker, Rc<Cell<u64>>>>,
}

impl LockWaits {
    pub fn count(&self) -> usize {
        self.ends.borrow().len()
    }

    pub fn note_close(&self, handle: u64, owner: u64) {
        self.closes.borrow().get(&(handle, owner)).inspect(|closes| count(closes));
    }

    /// Runs `work`, and says whether `owner` has closed a descriptor of `handle` meanwhile.
    async fn watch_closes<T>(&self, handle: u64, owner: u64, work: impl Future<Output = T>) -> (T, bool) {
        let closes = self.closes.borrow_mut().entry((handle, owner)).or_default().clone();
        let (before, outcome) = (closes.get(), work.await);
        // The table has the other reference.
        if Rc::strong_count(&closes) == 2 {
            self.closes.borrow_mut().remove(&(handle, owner));
        }
        (outcome, closes.get() != before)
    }

    /// Any signal ends such a wait. For other calls, see `interrupts`.
    pub fn interrupt(&self, unique: u64) {
        if let Some(wait) = self.ends.borrow_mut().remove(&unique) {
            _ = wait.send(Errno::INTR);
        }
    }

    pub fn end_all(&self) {
        self.ends.take().into_values().for_each(|wait| _ = wait.send(Errno::NOTCONN));
    }

    /// A signal that comes during `prepare` is kept for the `wait`, and ends that only if the lock is not to be had at once.
    pub async fn run(
        &self,
        unique: u64,
        prepare: impl Future<Output = Result<(), Errno>>,
        wait: impl Future<Output = allmend_fs::Result<()>>,
    ) -> Result<(), Errno> {
        let (end, ended) = oneshot::channel();
        self.ends.borrow_mut().insert(unique, end);
        let result = match prepare.await {
            Ok(()) => tokio::select! {
                biased;
                result = wait => result.map_err(errno),
                Ok(reason) = ended => Err(reason),
            },
            failure => failure,
        };
        self.ends.borrow_mut().remove(&unique);
        result
    }
}

impl Adapter {
    pub(super) async fn lock(&self, opcode: Opcode, request: &mut Request) -> Answer {
        let LockIn { handle, owner, lock, flags, .. } = request.take()?;
        let open = self.handle(handle)?;
        let (locker, bytes) = match flags & abi::LOCK_FLOCK {
            0 => (Locker::Fcntl(owner), bytes_of(&lock)),
            _ => (Locker::Flock(owner), Claim::WHOLE_FILE),
        };
        let (thread, is_held) =
            (request.header.thread, self.fs.holds_write_lock(&open.handle, locker, &bytes));
        let mode = match lock.kind {
            libc::F_RDLCK => Mode::Shared,
            libc::F_WRLCK => Mode::Exclusive,
            libc::F_UNLCK if opcode != Opcode::Getlk => {
                let saved = if is_held { self.save_before_unlock(&open, thread).await } else { Ok(()) };
                // By now another process may be this owner.
                if saved == Err(Errno::INTR) || self.interrupts.is_abandoned(request) {
                    return Err(Errno::INTR);
                }
                // The lock ends even if the stores are not saved, since few programs would ask again.
                self.fs.unlock(&open.handle, locker, bytes).map_err(errno)?;
                if saved.is_err() {
                    open.told_at_unlock.set(Some(open.handle.failures()));
                }
                return saved.map(|()| Reply::Empty);
            }
            _ => return Err(Errno::INVAL),
        };
        let claim = Claim { locker, mode, bytes, pid: lock.pid, uid: request.header.uid };
        if opcode == Opcode::Getlk {
            let held = self.fs.test_lock(&open.handle, &claim).await.map_err(errno)?;
            return Ok(Reply::small(held.map_or(FileLock { kind: libc::F_UNLCK, ..lock }, describe)));
        }
        self.fs.number_handle(&open.handle, handle);
        // An `flock` is given up even for an upgrade.
        let may_weaken = is_held && (mode == Mode::Shared || matches!(locker, Locker::Flock(_)));
        let save = async { if may_weaken { self.save_before_unlock(&open, thread).await } else { Ok(()) } };
        let take = async {
            if opcode == Opcode::Setlkw {
                let wait = self.fs.lock_since(&open.handle, &claim, self.waits_since(request));
                let prepare = async {
                    // It may have had to wait for the disk first.
                    if self.interrupts.was_signalled(request) {
                        self.lock_waits.interrupt(request.header.unique);
                    }
                    save.await
                };
                let is_saved = Cell::new(false);
                let prepare = prepare.inspect_ok(|()| is_saved.set(true));
                return match self.lock_waits.run(request.header.unique, prepare, wait).await {
                    // It may have been waiting only for messages. A lock that is free is granted in spite of a signal.
                    Err(Errno::INTR) if is_saved.get() && !self.interrupts.is_abandoned(request) => {
                        let last_try = timeout(LAST_TRY_MAX, self.fs.try_lock(&open.handle, &claim)).await;
                        matches!(last_try, Ok(Ok(true))).then_some(()).ok_or(Errno::INTR)
                    }
                    outcome => outcome,
                };
            }
            save.await?;
            self.fs.try_lock(&open.handle, &claim).await.map_err(errno)?.then_some(()).ok_or(Errno::AGAIN)
        };
        let (outcome, has_closed) = self.lock_waits.watch_closes(handle, owner, take).await;
        outcome?;
        // It may have closed only a copy.
        let ino = open.handle.file().block().0;
        if has_closed && self.cache.kernel.kept_open(thread, [ino].into()).await.is_empty() {
            _ = self.fs.unlock(&open.handle, locker, Claim::WHOLE_FILE);
            return Err(Errno::BADF);
        }
        Ok(Reply::Empty)
    }
}

fn bytes_of(lock: &FileLock) -> Range<u64> {
    lock.first..lock.last.saturating_add(1)
}

fn describe(held: Claim) -> FileLock {
    let kind = if held.mode == Mode::Shared { libc::F_RDLCK } else { libc::F_WRLCK };
    FileLock { first: held.bytes.start, last: held.bytes.end.saturating_sub(1), kind, pid: held.pid }
}
