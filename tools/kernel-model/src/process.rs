//! A process: who it is, how it sends a request, and what its last call came across.

use std::cell::{Cell, RefCell};
use std::future::poll_fn;
use std::pin::pin;
use std::rc::Rc;

use rustix::io::Errno;
use tokio::sync::oneshot;
use zerocopy::FromBytes;

use crate::Result;
use crate::device::Request;
use crate::kernel::Kernel;
use crate::signals::Fate;
use crate::wire::Opcode;

/// Who a process is. User 0 has every capability, and the others have none.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Credentials {
    /// The user that file systems see.
    pub uid: u32,
    /// Its only group.
    pub gid: u32,
}

impl Credentials {
    pub(crate) fn is_root(self) -> bool {
        self.uid == 0
    }
}

/// How far the last attempt of a call got. A program cannot see this. A checker needs it because a path walk is
/// not atomic: each step must be right by itself.
#[derive(Clone, Debug, Default)]
pub struct Trail {
    /// For each of the call's paths, a step for each name that it began to look up.
    pub paths: [Vec<Step>; 2],
    /// Whether the request that makes the call's change was sent.
    pub sent_change: bool,
}

/// The lookup of one name.
#[derive(Clone, Copy, Debug)]
pub struct Step {
    /// The `nodeid` of the directory.
    pub directory: u64,
    /// What the name stood for.
    pub found: Found,
}

/// How the lookup of a name ended.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Found {
    /// It failed, or the call failed before it.
    Unknown,
    /// The name is absent.
    Nothing,
    /// The inode with this `nodeid`.
    Inode(u64),
}

/// A process with one thread. Its methods are the system calls.
pub struct Process {
    pub(crate) kernel: Rc<Kernel>,
    pub(crate) trail: RefCell<Trail>,
    pid: u32,
    pub(crate) thread: Rc<Thread>,
}

/// What the rest of the kernel knows of a process.
#[derive(Default)]
pub(crate) struct Thread {
    pub fate: Cell<Fate>,
    pub credentials: Cell<Credentials>,
    pub is_runnable: Cell<bool>,
    pub is_in_call: Cell<bool>,
    pub is_asleep: Cell<bool>,
    pub call: Cell<Call>,
    pub is_checking: Cell<bool>,
    pub is_in_atomic_open: Cell<bool>,
    /// The paths of its last rename.
    pub paths: RefCell<[String; 2]>,
}

/// The system calls that a server tells apart by `/proc`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
#[allow(missing_docs, reason = "each is named for its call")]
pub enum Call {
    Stat,
    Open,
    /// With `O_CREAT` and `O_EXCL`.
    Create,
    /// With its flags.
    Rename(u32),
    Remove,
    Change,
    #[default]
    Other,
}

impl Process {
    pub(crate) fn new(kernel: Rc<Kernel>, pid: u32, thread: Rc<Thread>) -> Self {
        Self { kernel, trail: RefCell::default(), pid, thread }
    }

    /// Runs one of its calls, and notes for [`Kernel::is_runnable`] when that goes to sleep or returns.
    pub async fn run<T>(&self, call: impl Future<Output = T>) -> T {
        let mut call = pin!(call);
        poll_fn(|context| {
            self.kernel.is_preempted.set(false);
            let poll = call.as_mut().poll(context);
            self.thread.is_in_call.set(poll.is_pending());
            self.thread.is_asleep.set(poll.is_pending() && !self.kernel.is_preempted.get());
            self.thread.is_runnable.set(poll.is_pending() && self.kernel.is_preempted.get());
            poll
        })
        .await
    }

    /// Its number, which its requests carry.
    pub fn pid(&self) -> u32 {
        self.pid
    }

    /// Who it is.
    pub fn credentials(&self) -> Credentials {
        self.thread.credentials.get()
    }

    /// `setfsuid` and `setfsgid`.
    pub fn set_credentials(&self, credentials: Credentials) {
        self.thread.credentials.set(credentials);
    }

    /// The trail of its last call.
    pub fn take_trail(&self) -> Trail {
        self.trail.take()
    }

    /// Runs `work`, and meanwhile shows that it is in `call`.
    pub(crate) async fn shown_as<T>(&self, call: Call, work: impl Future<Output = T>) -> T {
        self.thread.call.set(call);
        let outcome = work.await;
        self.thread.call.take();
        outcome
    }

    pub(crate) fn lock_owner(&self) -> u64 {
        u64::from(self.pid)
    }

    pub(crate) fn request(&self, opcode: Opcode, nodeid: u64, arguments: &[&[u8]]) -> Request {
        let (mut request, Credentials { uid, gid }) =
            (Request::new(opcode, nodeid, arguments), self.credentials());
        (request.header.uid, request.header.gid, request.header.pid) = (uid, gid, self.pid);
        request
    }

    /// `fuse_simple_request`. The caller may be off the processor before the request is queued, and again
    /// before it acts on the reply.
    pub(crate) async fn send(&self, opcode: Opcode, nodeid: u64, arguments: &[&[u8]]) -> Result<Vec<u8>> {
        use Opcode::*;
        self.kernel.preempt().await;
        let mut request = self.request(opcode, nodeid, arguments);
        // A `FLUSH` is forced on a process that is dying.
        request.is_interruptible = opcode != Flush;
        if request.is_interruptible && self.kernel.is_killed(self.pid) {
            return Err(Errno::INTR);
        }
        if matches!(opcode, Create | Mkdir | Link | Unlink | Rmdir | Rename | Rename2 | Setattr | Open) {
            self.trail.borrow_mut().sent_change = true;
        }
        let ((wake, woken), thread) = (oneshot::channel(), self.thread.clone());
        self.kernel.queue.send_in_background(request, move |reply| {
            thread.is_runnable.set(true);
            _ = wake.send(reply);
        });
        let reply = woken.await.unwrap_or(Err(Errno::CONNABORTED));
        self.kernel.preempt().await;
        reply
    }

    /// Sends a request whose reply is one structure.
    pub(crate) async fn ask<T: FromBytes>(
        &self,
        opcode: Opcode,
        nodeid: u64,
        arguments: &[&[u8]],
    ) -> Result<T> {
        let reply = self.send(opcode, nodeid, arguments).await?;
        Ok(T::read_from_bytes(&reply)
            .unwrap_or_else(|_| panic!("{} bytes are no reply to {opcode:?}", reply.len())))
    }
}

/// `retry_estale`: a call that gets `ESTALE` starts again once, and then trusts no dentry.
pub(crate) async fn with_one_retry<T>(attempt: impl AsyncFn(bool) -> Result<T>) -> Result<T> {
    match attempt(false).await {
        Err(Errno::STALE) => attempt(true).await,
        outcome => outcome,
    }
}

/// The same for a call that first walks its paths, and gives up if that fails: only an `ESTALE` in the inner result
/// starts it again. Each walk has a retry of its own.
pub(crate) async fn with_one_late_retry<T>(attempt: impl AsyncFn(bool) -> Result<Result<T>>) -> Result<T> {
    match attempt(false).await? {
        Err(Errno::STALE) => attempt(true).await?,
        outcome => outcome,
    }
}
