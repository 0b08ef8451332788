//! `flock` and `fcntl` locks, and the signals that end a wait for one.
//!
//! The kernel keeps no record of these locks, and never unlocks on a close. A process's `fcntl` locks
//! end at the `FLUSH` that names it; every other lock ends when its handle is released.

use std::cell::RefCell;
use std::ops::Range;

use allmend_fs::{Claim, Locker, Mode};
use rustc_hash::FxHashMap;
use rustix::io::Errno;
use tokio::sync::oneshot;

use super::{Adapter, Answer, errno};
use crate::kernel::abi::{self, FileLock, LockIn, Opcode};
use crate::kernel::reply::Reply;
use crate::kernel::request::Request;

/// The requests that wait for a lock, by their number.
#[derive(Default)]
pub struct LockWaits(RefCell<FxHashMap<u64, oneshot::Sender<Errno>>>);

impl LockWaits {
    /// Any signal ends such a wait. For other calls, see `interrupts`.
    pub fn interrupt(&self, unique: u64) {
        if let Some(wait) = self.0.borrow_mut().remove(&unique) {
            _ = wait.send(Errno::INTR);
        }
    }

    pub fn end_all(&self) {
        self.0.take().into_values().for_each(|wait| _ = wait.send(Errno::NOTCONN));
    }

    async fn run(
        &self,
        unique: u64,
        wait: impl Future<Output = allmend_fs::Result<()>>,
    ) -> Result<(), Errno> {
        let (end, ended) = oneshot::channel();
        self.0.borrow_mut().insert(unique, end);
        let result = tokio::select! {
            biased;
            result = wait => result.map_err(errno),
            Ok(reason) = ended => Err(reason),
        };
        self.0.borrow_mut().remove(&unique);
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
        let mode = match lock.kind {
            libc::F_RDLCK => Mode::Shared,
            libc::F_WRLCK => Mode::Exclusive,
            libc::F_UNLCK if opcode != Opcode::Getlk => {
                self.fs.unlock(&open.handle, locker, bytes).map_err(errno)?;
                return Ok(Reply::Empty);
            }
            _ => return Err(Errno::INVAL),
        };
        let claim = Claim { locker, mode, bytes, pid: lock.pid, uid: request.header.uid };
        match opcode {
            Opcode::Getlk => {
                let held = self.fs.test_lock(&open.handle, &claim).await.map_err(errno)?;
                Ok(Reply::small(held.map_or(FileLock { kind: libc::F_UNLCK, ..lock }, describe)))
            }
            Opcode::Setlk => match self.fs.try_lock(&open.handle, &claim).await.map_err(errno)? {
                true => Ok(Reply::Empty),
                false => Err(Errno::AGAIN),
            },
            _ => {
                self.lock_waits.run(request.header.unique, self.fs.lock(&open.handle, &claim)).await?;
                Ok(Reply::Empty)
            }
        }
    }
}

fn bytes_of(lock: &FileLock) -> Range<u64> {
    lock.first..lock.last.saturating_add(1)
}

fn describe(held: Claim) -> FileLock {
    let kind = if held.mode == Mode::Shared { libc::F_RDLCK } else { libc::F_WRLCK };
    FileLock { first: held.bytes.start, last: held.bytes.end.saturating_sub(1), kind, pid: held.pid }
}
