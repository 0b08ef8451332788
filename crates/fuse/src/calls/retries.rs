//! Sees to it that the kernel's one retry after `ESTALE` is enough.
//!
//! To the kernel, `open` and `stat` are a lookup and then a request on the file found. If another
//! node replaces the file in between, the answer is `ESTALE`, and the kernel walks the path again,
//! but only once. So what the retrying thread finds next is held open for a moment, and cannot
//! vanish a second time. Threads that never lose the race pay nothing.

use std::cell::{RefCell, RefMut};
use std::collections::VecDeque;
use std::rc::Rc;
use std::time::Duration;

use allmend_env::{Instant, now, sleep_until, spawn};
use allmend_fs::{FileId, Handle};
use bytes::Bytes;
use rustc_hash::FxHashMap;
use rustix::io::Errno;

use crate::cache::nodes::Named;
use crate::kernel::abi::{Inode, Opcode};
use crate::kernel::caller::Invocation;
use crate::kernel::request::Request;

/// How long after `ESTALE` a thread counts as retrying.
const RETRY_MAX: Duration = Duration::from_secs(2);

/// A rename needs two files at once, and each may be looked up twice.
const HELD_MAX: usize = 4;

#[derive(Default)]
pub struct Retries(Rc<RefCell<FxHashMap<u32, Retry>>>);

pub struct Retry {
    stale: Option<Inode>,
    /// Whether the system call that got `ESTALE` may still be looking up names.
    is_walking: bool,
    /// The name that it last found absent, and where. If that had an entry, the same call asks again.
    missed: Option<(Inode, Bytes)>,
    until: Instant,
    /// Set while one of its requests is unanswered, which does not count towards `until`.
    is_waiting: bool,
    held: VecDeque<Handle>,
    /// Set if it is not known to be retrying, but may be because of this.
    risk: Option<Risk>,
}

/// A directory was told under a new name. If the kernel could not move its entry, it started again unasked.
struct Risk {
    invocation: Option<Invocation>,
    directory: FileId,
    named: Named,
    /// Whether it may be told once more. It is asked for twice in a row if the name had an entry already.
    may_repeat: bool,
}

impl Retries {
    /// The error for a request on a file that no longer exists. If the walk has led to the same
    /// one again, then it began there: in a working directory that has been removed.
    pub fn report_stale(&self, request: &Request) -> Errno {
        let mut retry = self.prolong(request);
        (retry.is_walking, retry.risk) = (true, None);
        let again = retry.stale.replace(request.inode()) == Some(request.inode());
        if again { Errno::NOENT } else { Errno::STALE }
    }

    /// Counts the request's thread as retrying for a while from now, however long it has waited.
    pub fn prolong(&self, request: &Request) -> RefMut<'_, Retry> {
        let thread = request.header.thread;
        RefMut::map(self.0.borrow_mut(), |retries| {
            let retry = retries.entry(thread).or_insert_with(|| {
                spawn(expire(self.0.clone(), thread));
                Retry {
                    stale: None,
                    is_walking: false,
                    is_waiting: false,
                    missed: None,
                    until: Instant::ZERO,
                    held: VecDeque::new(),
                    risk: None,
                }
            });
            retry.until = now() + RETRY_MAX;
            retry
        })
    }

    /// Has the request's thread hold what it finds next, though the request's own file is sound.
    pub fn ask_again(&self, request: &Request) -> Errno {
        if let Some(retry) = self.0.borrow_mut().get_mut(&request.header.thread) {
            retry.stale = None;
        }
        Errno::STALE
    }

    /// Whether the kernel would start the request's call again on `ESTALE`, and not give up.
    pub fn can_start_again(&self, request: &Request) -> bool {
        self.0
            .borrow()
            .get(&request.header.thread)
            .is_none_or(|retry| !retry.is_walking && retry.risk.is_none())
    }

    /// The request has found `name` absent, so its call looks up no other.
    pub fn missed(&self, request: &Request, name: &Bytes) {
        if let Some(retry) = self.0.borrow_mut().get_mut(&request.header.thread) {
            retry.missed = std::mem::take(&mut retry.is_walking).then(|| (request.inode(), name.clone()));
        }
    }

    /// Whether the request, a lookup of `name`, may belong to a retry that has just missed the same name.
    pub fn has_just_missed(&self, request: &Request, name: &Bytes) -> bool {
        let missed = Some((request.inode(), name.clone()));
        self.0.borrow().get(&request.header.thread).is_some_and(|retry| retry.missed == missed)
    }

    /// The request is for the file at the end of its path, so its call looks up no more.
    pub fn ended_walks(&self, request: &Request) {
        if let Some(retry) = self.0.borrow_mut().get_mut(&request.header.thread) {
            retry.is_walking = false;
        }
    }

    /// Whether the request's system call, made as `invocation`, has a retry to spend on moving `directory`.
    pub fn may_risk_move(
        &self,
        request: &Request,
        invocation: Option<Invocation>,
        directory: FileId,
        named: Named,
    ) -> bool {
        if let Some(retry) = self.0.borrow_mut().get_mut(&request.header.thread) {
            let Some(risk) = &mut retry.risk else { return false };
            if risk.invocation == invocation {
                return std::mem::take(&mut risk.may_repeat);
            }
        }
        self.prolong(request).risk = Some(Risk { invocation, directory, named, may_repeat: true });
        true
    }

    /// The request has found `file`. After any other than the one at risk, the walk has started again.
    pub fn found(&self, request: &Request, file: FileId) {
        if let Some(Retry { risk: Some(risk), .. }) = self.0.borrow_mut().get_mut(&request.header.thread) {
            risk.may_repeat &= risk.directory == file;
        }
    }

    /// The name that the request's thread was told for `directory`, which it has now reached without starting again.
    pub fn survived_move(&self, request: &Request, directory: FileId) -> Option<Named> {
        let (mut retries, thread) = (self.0.borrow_mut(), request.header.thread);
        retries.get(&thread)?.risk.as_ref().filter(|risk| risk.directory == directory)?;
        Some(retries.remove(&thread)?.risk?.named)
    }

    pub fn is_retrying(&self, request: &Request) -> bool {
        self.0.borrow().contains_key(&request.header.thread)
    }

    pub fn hold(&self, request: &Request, handle: Handle) {
        if let Some(retry) = self.0.borrow_mut().get_mut(&request.header.thread) {
            if retry.held.len() == HELD_MAX {
                retry.held.pop_front();
            }
            retry.held.push_back(handle);
        }
    }

    pub fn arrived(&self, request: &Request) {
        if let Some(retry) = self.0.borrow_mut().get_mut(&request.header.thread) {
            retry.is_waiting = true;
        }
    }

    /// If the request is the last of its system call, the thread's next has a retry of its own.
    pub fn answered(&self, request: &Request, is_sent_back: bool) {
        if let Some(retry) = self.0.borrow_mut().get_mut(&request.header.thread)
            && std::mem::take(&mut retry.is_waiting)
        {
            retry.until = (retry.until + request.arrived.elapsed()).min(now() + RETRY_MAX);
        }
        use Opcode::*;
        let opcode = Opcode::from_number(request.header.opcode);
        if !is_sent_back
            && matches!(
                opcode,
                Some(Open | Create | Mknod | Mkdir | Symlink | Link | Unlink | Rmdir | Rename | Rename2)
            )
        {
            self.0.borrow_mut().remove(&request.header.thread);
        }
    }

    pub fn clear(&self) {
        self.0.take();
    }
}

async fn expire(retries: Rc<RefCell<FxHashMap<u32, Retry>>>, thread: u32) {
    let until = || {
        retries
            .borrow()
            .get(&thread)
            .map(|retry| if retry.is_waiting { now() + RETRY_MAX } else { retry.until })
    };
    while let Some(until) = until().filter(|&until| until > now()) {
        sleep_until(until).await;
    }
    retries.borrow_mut().remove(&thread);
}
