//! Going on under the same mount after a fence, as a new incarnation.
//!
//! The new one has its own key, sessions, journal and locks, as after a reboot. It gets only file ids from the old.
//!
//! **No job goes on that may have lost something:** a change that had returned and was not durable, a store to a
//! mapping, or an advisory lock. A lock guards other files than its own, and a rename has no descriptor. So it is the
//! job's whole session that is *barred*, and gets `EIO` from then on.
//!
//! A call that has not begun waits. One that was under way starts again if it only reads, and otherwise fails.

use std::cell::{Cell, RefCell};
use std::ops::Deref;
use std::rc::Rc;
use std::time::Duration;

use allmend_env::{sleep, timeout};
use allmend_fs::{Fs, Mark};
use futures::future::join_all;
use rustc_hash::{FxHashMap, FxHashSet};
use rustix::io::Errno;
use rustix::process::{Pid, getsid};
use tokio::sync::Notify;
use zerocopy::FromBytes;

use super::{Adapter, Answer};
use crate::kernel::abi::{self, Opcode, OpenOut, TransferIn};
use crate::kernel::reply::Reply;
use crate::kernel::request::Request;

/// How long a call of the old incarnation has to end by itself.
const ENDING_MAX: Duration = Duration::from_millis(50);

/// How long it may take to be rid of the old incarnation's calls, and of its pages.
const DRAINING_MAX: Duration = Duration::from_secs(10);

/// The incarnation that serves. Those before it are leaked, without their caches.
pub struct Current(Cell<&'static Rc<Fs>>);

impl Current {
    pub fn new(fs: Rc<Fs>) -> Self {
        Self(Cell::new(Box::leak(Box::new(fs))))
    }
}

impl Deref for Current {
    type Target = Rc<Fs>;

    fn deref(&self) -> &Rc<Fs> {
        self.0.get()
    }
}

/// A session. All callers whose session is not known count as one job.
pub type Job = Option<Pid>;

#[derive(Default)]
pub struct Rejoining {
    pub is_on: Cell<bool>,
    is_away: Cell<bool>,
    /// The calls that have been let through to the current incarnation.
    running: Cell<usize>,
    /// Each job's last change.
    marks: RefCell<FxHashMap<Job, Mark>>,
    barred: RefCell<FxHashSet<Job>>,
    change: Notify,
}

fn only_reads(opcode: Opcode) -> bool {
    use Opcode::*;
    matches!(opcode, Lookup | Getattr | Statx | Readlink | Open | Opendir | Read | Readdir | Lseek | Statfs)
        || matches!(opcode, Getxattr | Listxattr | Getlk | Flush | Fsync | Fsyncdir)
}

impl Adapter {
    pub(crate) fn expect_to_rejoin(&self) {
        self.rejoining.is_on.set(true);
    }

    pub(super) async fn dispatch_across_fences(&self, opcode: Opcode, request: &mut Request) -> Answer {
        let Rejoining { running, marks, barred, change, .. } = &self.rejoining;
        let thread = request.header.thread;
        let job = || Pid::from_raw(thread as i32).and_then(|thread| getsid(Some(thread)).ok());
        let is_exempt = matches!(opcode, Opcode::Release | Opcode::Releasedir)
            || request.is_write_back()
            || self.cache.kernel.is_ours(thread);
        loop {
            if !is_exempt {
                self.await_membership(opcode, request).await;
                if !barred.borrow().is_empty() && barred.borrow().contains(&job()) {
                    return Err(Errno::IO);
                }
            }
            running.update(|count| count + 1);
            // On a node that has stopped, a wait for a peer never ends. It holds no promise that could still be kept.
            let given_up = async {
                self.fs.stopped().await;
                sleep(ENDING_MAX).await;
            };
            let mut copy = request.clone();
            let answer = tokio::select! {
                biased;
                answer = self.dispatch(opcode, &mut copy) => answer,
                () = given_up => Err(Errno::IO),
            };
            running.update(|count| count - 1);
            // Stores send no request, so they count as the opener's.
            let opened = match &answer {
                Ok(Reply::Created(_, opened)) => Some(opened.handle),
                Ok(Reply::Small(bytes, _)) if opcode == Opcode::Open => {
                    OpenOut::read_from_prefix(bytes).ok().map(|(opened, _)| opened.handle)
                }
                _ => None,
            };
            if let Some(open) = opened.and_then(|it| self.handle(it).ok()).filter(|open| open.may_store()) {
                open.jobs.borrow_mut().insert(job());
            }
            if answer.is_ok() && !is_exempt && !only_reads(opcode) {
                match opcode {
                    Opcode::Write | Opcode::Setlk | Opcode::Setlkw => {
                        let open = request.peek().and_then(|handle| self.handle(handle));
                        open.iter().for_each(|open| _ = open.jobs.borrow_mut().insert(job()));
                    }
                    _ => {
                        let mut marks = marks.borrow_mut();
                        marks.retain(|_, mark| !self.fs.has_confirmed(*mark));
                        marks.insert(job(), self.fs.mark());
                    }
                }
            }
            // The disk may refuse a command a moment before the heartbeat hears of the fence.
            if matches!(answer, Err(Errno::IO)) && !is_exempt {
                _ = self.fs.cluster().lease().await;
            }
            if self.fs.cluster().why_stopped().is_none() {
                return answer;
            }
            change.notify_waiters();
            if answer.is_ok() || is_exempt || !only_reads(opcode) {
                return answer;
            }
        }
    }

    /// Waits until an incarnation has a lease. The pages that `request` has locked are dropped around meanwhile.
    async fn await_membership(&self, opcode: Opcode, request: &Request) {
        while self.rejoining.is_away.get() || self.fs.cluster().lease_end() <= allmend_env::now() {
            let is_fill =
                |read: &TransferIn| opcode == Opcode::Read && read.flags & abi::TRANSFER_LOCK_OWNER == 0;
            let fill = self.inode(request.inode()).ok().zip(request.peek().ok().filter(is_fill));
            let _locked = fill.as_ref().map(|(inode, TransferIn { offset, size, .. })| {
                self.cache.begin_fill(inode, *offset..offset + u64::from(*size), request.header.unique)
            });
            if self.fs.cluster().lease().await.is_ok() && !self.rejoining.is_away.get() {
                return;
            }
            self.rejoined().await;
        }
    }

    /// Returns once an incarnation serves that has not stopped.
    pub(super) async fn rejoined(&self) {
        while self.rejoining.is_away.get() || self.fs.cluster().why_stopped().is_some() {
            self.rejoining.change.notified().await;
        }
    }

    /// Replaces the incarnation that has stopped with the one that `join` gives. False if the mount must end.
    pub(crate) async fn rejoin(&self, join: impl Future<Output = Option<Rc<Fs>>>) -> bool {
        let Rejoining { is_away, running, marks, barred, change, .. } = &self.rejoining;
        is_away.set(true);
        let drained = async {
            while running.get() > 0 {
                change.notified().await;
            }
        };
        if timeout(DRAINING_MAX, drained).await.is_err() {
            return false;
        }
        let losers = marks.take().into_iter().filter(|(_, mark)| !self.fs.has_confirmed(*mark));
        barred.borrow_mut().extend(losers.map(|(job, _)| job));
        for (_, open) in self.handles.files() {
            let may_have_stores =
                open.may_store() && (open.file().has_pages() || open.file().pages().were_dropped.get());
            if may_have_stores
                || self.fs.may_lose_changes(&open.handle)
                || self.fs.holds_locks_on(&open.handle)
            {
                open.is_lost.set(true);
                barred.borrow_mut().extend(open.jobs.take());
            }
        }
        self.fs.retire();
        if timeout(DRAINING_MAX, self.drop_all_pages()).await.is_err() {
            return false;
        }

        let Some(fs) = join.await else { return false };
        fs.set_kernel_cache(self.cache.clone());
        self.fs.0.set(Box::leak(Box::new(fs)));
        // Pages outlast their descriptors, and the next open would find them.
        let files = self.cache.inodes.borrow().with_pages();
        join_all(files.iter().map(|file| self.cache.drop_pages(file, 0..u64::MAX, |_| true))).await;
        let kept = self.handles.files().into_iter().filter(|(_, open)| !open.is_lost.get());
        let kept: Vec<_> = kept.map(|(number, open)| (number, open.file().clone())).collect();
        join_all(kept.iter().map(async |(number, file)| {
            let opened = self.fs.open(file.id).await.ok();
            let attr = opened.as_ref().map(|(_, attr)| *attr);
            self.handles.reopen(*number, opened.map(|(handle, _)| handle));
            if let Some(attr) = attr {
                file.inodes().iter().for_each(|inode| inode.size.falls_behind());
                self.cache.raise_unless_current(file, attr.size).await;
            }
        }))
        .await;
        let lost = self.handles.files().iter().filter(|(_, open)| open.is_lost.get()).count();
        tracing::warn!(
            "this node has rejoined as {}; {lost} descriptors are lost, and {} jobs barred",
            self.fs.cluster().me(),
            barred.borrow().len()
        );
        is_away.set(false);
        change.notify_waiters();
        true
    }
}
