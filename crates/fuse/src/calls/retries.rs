//! Sees to it that the kernel's one retry after `ESTALE` is enough.
//!
//! To the kernel, `open` and `stat` are a lookup and then a request on the file found. If another
//! node replaces the file in between, the answer is `ESTALE`, and the kernel walks the path again,
//! but only once. So what the retrying thread finds next is held open for a moment, and cannot
//! vanish a second time. Threads that never lose the race have no record here, and pay nothing.
//!
//! The kernel says neither that it has started again nor that a system call is over. A record therefore
//! errs on the side of lasting too long, which only costs its thread some shortcuts.

use std::cell::{Cell, RefCell};
use std::collections::VecDeque;
use std::rc::Rc;
use std::time::Duration;

use allmend_env::{sleep, spawn};
use allmend_fs::{FileId, Handle};
use bytes::Bytes;
use rustc_hash::FxHashMap;
use rustix::io::Errno;

use crate::cache::naming::Named;
use crate::cache::nodes::Node;
use crate::kernel::abi::{Inode, Opcode};
use crate::kernel::caller::{Invocation, waits_for_lock};
use crate::kernel::request::Request;

/// The answer to a request whose file is sound, but whose system call must start again. It goes out as `ESTALE`.
pub const START_AGAIN: Errno = Errno::RESTART;

/// A record ends once its thread has been found this often to be waiting neither for us nor for a lock.
/// Counting looks, and not time, allows for a pause of this process.
const IDLE_LOOKS_MAX: u32 = 4;
const LOOK_INTERVAL: Duration = Duration::from_millis(500);

/// A rename needs two files at once, and each may be looked up twice.
const HELD_MAX: usize = 4;

#[derive(Default)]
pub struct Retries(Rc<Records>);

#[derive(Default)]
struct Records {
    by_thread: RefCell<FxHashMap<u32, Retry>>,
    is_being_swept: Cell<bool>,
}

struct Retry {
    stage: Stage,
    held: VecDeque<Handle>,
    has_request: bool,
    idle_looks: u32,
}

/// How far a thread's system call has got.
enum Stage {
    /// It was told a directory's new name. If the kernel could not move its entry, it started again unasked.
    AtRisk(Box<Risk>),
    /// It got `ESTALE`, and is walking its path again. `gone` is the file that it found gone, if that was why.
    Walking { gone: Option<Inode> },
    /// It has then found this name absent, which ends a walk. If the name had an entry, it asks once more.
    Missed(Inode, Bytes),
    /// It has reached the end of its path. Any further lookup belongs to another call, which has its own retry.
    Arrived,
}

struct Risk {
    invocation: Option<Invocation>,
    directory: Rc<Node>,
    named: Named,
    repeat: Repeat,
}

/// Whether a second lookup of the moved directory is still part of the first attempt.
#[derive(PartialEq, Eq)]
enum Repeat {
    /// Not so far: the kernel has kept our answer.
    Unfounded,
    /// The kernel was only checking an entry that it had for another file, and has thrown our answer away.
    Expected,
    /// It has had its second lookup.
    Made,
    /// The call has started again or gone on, so nothing more that the thread does is about our answer.
    Past,
}

impl Retry {
    /// Its try at moving `directory`, unless that is over.
    fn open_risk(&self, directory: &Node) -> Option<&Risk> {
        let Stage::AtRisk(risk) = &self.stage else { return None };
        (risk.directory.inode == directory.inode && risk.repeat != Repeat::Past).then_some(risk)
    }
}

impl Retries {
    pub fn is_retrying(&self, request: &Request) -> bool {
        self.update(request, |_| ()).is_some()
    }

    /// Whether the kernel would start the request's call again on `ESTALE`, and not give up.
    pub fn can_start_again(&self, request: &Request) -> bool {
        self.update(request, |retry| matches!(retry.stage, Stage::Missed(..) | Stage::Arrived))
            .unwrap_or(true)
    }

    /// The error that makes the request's call start again.
    pub fn send_back(&self, request: &Request) -> Errno {
        self.begin(request, Stage::Walking { gone: None });
        Errno::STALE
    }

    /// The error for a request on a file that no longer exists.
    pub fn report_gone(&self, request: &Request, is_directory: bool) -> Errno {
        let gone = Some(request.inode());
        // If the walk has led to the same file again, then it began there, at a descriptor.
        let is_again =
            |retry: &mut Retry| matches!(retry.stage, Stage::Walking { gone: last } if last == gone);
        // Directories are not held, since that would take busy ones from their holders. But one that has
        // gone was empty, and was removed during this call or is where it began.
        let is_spent = !self.can_start_again(request) || self.is_retrying(request) && changes_a_name(request);
        if self.update(request, is_again) == Some(true) || is_directory && is_spent {
            return Errno::NOENT;
        }
        self.begin(request, Stage::Walking { gone });
        Errno::STALE
    }

    /// Keeps a file that the request has found from vanishing before its call is over.
    pub fn hold(&self, request: &Request, handle: Handle) {
        self.update(request, |retry| {
            if retry.held.len() == HELD_MAX {
                retry.held.pop_front();
            }
            retry.held.push_back(handle);
        });
    }

    /// The request has found `name` absent.
    pub fn missed(&self, request: &Request, name: &Bytes) {
        self.update(request, |retry| match retry.stage {
            Stage::Walking { .. } => retry.stage = Stage::Missed(request.inode(), name.clone()),
            Stage::Missed(..) => retry.stage = Stage::Arrived,
            Stage::AtRisk(_) | Stage::Arrived => {}
        });
    }

    /// The request is for the file at the end of its path.
    pub fn reached_end(&self, request: &Request) {
        self.update(request, |retry| {
            if let Stage::Walking { .. } = retry.stage {
                retry.stage = Stage::Arrived;
            }
        });
    }

    /// Whether the request's system call, made as `invocation`, has a retry to spend on moving `directory`.
    pub fn may_risk_move(
        &self,
        request: &Request,
        invocation: Option<Invocation>,
        directory: Rc<Node>,
        named: Named,
    ) -> bool {
        let verdict = self.update(request, |retry| match &mut retry.stage {
            Stage::AtRisk(risk) if risk.invocation != invocation => None,
            Stage::AtRisk(risk) => {
                risk.repeat = if risk.repeat == Repeat::Expected { Repeat::Made } else { Repeat::Past };
                Some(risk.repeat == Repeat::Made)
            }
            _ => Some(false),
        });
        verdict.flatten().unwrap_or_else(|| {
            if self.is_tried_by_another(request, &directory) {
                return false;
            }
            let risk = Risk { invocation, directory, named, repeat: Repeat::Unfounded };
            self.begin(request, Stage::AtRisk(Box::new(risk)));
            true
        })
    }

    /// A `FORGET` does not say whose reply was thrown away, so only one thread at a time may try a move.
    fn is_tried_by_another(&self, request: &Request, directory: &Node) -> bool {
        self.0
            .by_thread
            .borrow()
            .iter()
            .any(|(thread, retry)| *thread != request.header.thread && retry.open_risk(directory).is_some())
    }

    /// The kernel has thrown away a reply that named `inode`.
    pub fn forgotten(&self, inode: Inode) {
        for retry in self.0.by_thread.borrow_mut().values_mut() {
            if let Stage::AtRisk(risk) = &mut retry.stage
                && (risk.directory.inode, &risk.repeat) == (inode, &Repeat::Unfounded)
            {
                risk.repeat = Repeat::Expected;
            }
        }
    }

    /// The request has found `name` to stand for `file`.
    pub fn found(&self, request: &Request, name: &Bytes, file: FileId) {
        self.update(request, |retry| match &mut retry.stage {
            // The name has come back between its two lookups, so the walk goes on after all.
            Stage::Missed(parent, missed) if (*parent, &*missed) == (request.inode(), name) => {
                retry.stage = Stage::Walking { gone: None }
            }
            Stage::AtRisk(risk) if risk.directory.file != file => risk.repeat = Repeat::Past,
            _ => {}
        });
    }

    /// The name that the request's thread was told for `directory`, which it has now reached without starting again.
    pub fn survived_move(&self, request: &Request, directory: &Node) -> Option<Named> {
        let named = self.update(request, |retry| Some(retry.open_risk(directory)?.named.clone()));
        named.flatten().inspect(|_| self.end(request))
    }

    pub fn arrived(&self, request: &Request) {
        self.update(request, |retry| retry.has_request = true);
    }

    /// If the request is the last of its system call, the thread's next has a retry of its own.
    pub fn answered(&self, request: &Request, is_sent_back: bool) {
        let is_last =
            changes_a_name(request) || matches!(request.opcode(), Some(Opcode::Open | Opcode::Link));
        if is_last && !is_sent_back {
            self.end(request);
        } else {
            self.update(request, |retry| retry.has_request = false);
        }
    }

    pub fn clear(&self) {
        self.0.by_thread.take();
    }

    fn update<T>(&self, request: &Request, change: impl FnOnce(&mut Retry) -> T) -> Option<T> {
        self.0.by_thread.borrow_mut().get_mut(&request.header.thread).map(change)
    }

    fn begin(&self, request: &Request, stage: Stage) {
        let held = self.update(request, |retry| std::mem::take(&mut retry.held)).unwrap_or_default();
        let retry = Retry { stage, held, has_request: true, idle_looks: 0 };
        self.0.by_thread.borrow_mut().insert(request.header.thread, retry);
        if !self.0.is_being_swept.replace(true) {
            spawn(self.0.clone().sweep());
        }
    }

    fn end(&self, request: &Request) {
        self.0.by_thread.borrow_mut().remove(&request.header.thread);
    }
}

/// Whether the request ends a walk, and depends on no file but directories.
fn changes_a_name(request: &Request) -> bool {
    use Opcode::*;
    matches!(request.opcode(), Some(Create | Mknod | Mkdir | Symlink | Unlink | Rmdir | Rename | Rename2))
}

impl Records {
    /// Ends the records of calls whose end we have not seen. Runs only while there are any.
    async fn sweep(self: Rc<Self>) {
        while !self.by_thread.borrow().is_empty() {
            sleep(LOOK_INTERVAL).await;
            let threads: Vec<u32> = self.by_thread.borrow().keys().copied().collect();
            for thread in threads {
                let is_blocked = waits_for_lock(thread).await;
                if let Some(retry) = self.by_thread.borrow_mut().get_mut(&thread) {
                    retry.idle_looks += u32::from(!is_blocked && !retry.has_request);
                }
            }
            self.by_thread.borrow_mut().retain(|_, retry| retry.idle_looks < IDLE_LOOKS_MAX);
        }
        self.is_being_swept.set(false);
    }
}
