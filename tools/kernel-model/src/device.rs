//! `/dev/fuse`: the queue of requests, and the server's end of it (`fs/fuse/dev.c`).
//!
//! A reply to a caller that waits only wakes that caller. A reply to a background request takes effect at once,
//! inside the server's `write`.

use std::cell::{Cell, RefCell};
use std::collections::{BTreeMap, VecDeque};
use std::fmt;
use std::rc::Rc;

use allmend_env::random;
use futures::FutureExt;
use rustix::io::Errno;
use zerocopy::{FromBytes, IntoBytes};

use crate::Result;
use crate::kernel::Kernel;
use crate::wait::WaitQueue;
use crate::wire::{InHeader, IoIn, Opcode, OutHeader};

type End = Box<dyn FnOnce(Result<Vec<u8>>)>;

pub(crate) struct Request {
    pub header: InHeader,
    arguments: Vec<u8>,
    /// Whether its sender waits for it, and minds a signal meanwhile.
    pub is_interruptible: bool,
}

impl Request {
    /// It has no credentials yet.
    pub fn new(opcode: Opcode, nodeid: u64, arguments: &[&[u8]]) -> Self {
        let arguments = arguments.concat();
        let len = (size_of::<InHeader>() + arguments.len()) as u32;
        let header = InHeader { len, opcode: opcode as u32, nodeid, ..InHeader::default() };
        Self { header, arguments, is_interruptible: false }
    }
}

impl fmt::Display for Request {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let InHeader { opcode, unique, nodeid, pid, .. } = self.header;
        let opcode = Opcode::from_number(opcode).expect("the model made it");
        write!(f, "request {unique} of pid {pid}: {opcode:?} of node {nodeid}")?;
        match (opcode, IoIn::read_from_prefix(&self.arguments)) {
            (Opcode::Read | Opcode::Write, Ok((io, _))) => {
                write!(f, ", {}+{}, flags {}", io.offset, io.size, io.io_flags)
            }
            _ => Ok(()),
        }
    }
}

#[derive(Default)]
pub(crate) struct Queue {
    last_unique: Cell<u64>,
    pending: RefCell<VecDeque<(Request, End)>>,
    /// They have a queue of their own, and so may pass requests or be passed.
    forgets: RefCell<VecDeque<(u64, u64)>>,
    processing: RefCell<BTreeMap<u64, (Request, End)>>,
    /// The number of the last request of each process that has been read, and that a signal can interrupt.
    last_read: RefCell<BTreeMap<u32, u64>>,
    /// The requests whose senders have had a signal. These go before all else.
    interrupts: RefCell<VecDeque<u64>>,
    is_aborted: Cell<bool>,
    readers: WaitQueue,
}

impl Queue {
    /// `fuse_simple_background`. `end` gets the reply's payload.
    pub fn send_in_background(&self, request: Request, end: impl FnOnce(Result<Vec<u8>>) + 'static) {
        if self.is_aborted.get() {
            return end(Err(Errno::NOTCONN));
        }
        self.pending.borrow_mut().push_back((request, Box::new(end)));
        self.readers.wake_all();
    }

    /// `fuse_queue_forget`.
    pub fn forget(&self, nodeid: u64, lookups: u64) {
        self.forgets.borrow_mut().push_back((nodeid, lookups));
        self.readers.wake_all();
    }

    /// `request_wait_answer`, at a fatal signal for `pid`. A request that has been read can only be interrupted.
    pub fn interrupt(&self, pid: u32) {
        let is_its = |(request, _): &(Request, End)| request.is_interruptible && request.header.pid == pid;
        let unread = self.pending.borrow().iter().position(is_its);
        if let Some((_, end)) = unread.and_then(|index| self.pending.borrow_mut().remove(index)) {
            return end(Err(Errno::INTR));
        }
        let read = self.last_read.borrow().get(&pid).copied();
        self.interrupts.borrow_mut().extend(read.filter(|it| self.processing.borrow().contains_key(it)));
        self.readers.wake_all();
    }

    /// `fuse_abort_conn`.
    pub fn abort(&self) {
        self.is_aborted.set(true);
        let unread = self.pending.take().into_iter().map(|(_, end)| end);
        self.processing
            .take()
            .into_values()
            .map(|(_, end)| end)
            .chain(unread)
            .for_each(|end| end(Err(Errno::CONNABORTED)));
        self.readers.wake_all();
    }

    pub fn is_aborted(&self) -> bool {
        self.is_aborted.get()
    }

    fn has_request(&self) -> bool {
        !self.pending.borrow().is_empty()
            || !self.forgets.borrow().is_empty()
            || !self.interrupts.borrow().is_empty()
    }

    /// `fuse_dev_do_read`.
    fn take(&self) -> Option<Vec<u8>> {
        let has_forget = !self.forgets.borrow().is_empty();
        let (mut request, end) = if let Some(unique) = self.interrupts.borrow_mut().pop_front() {
            (Request::new(Opcode::Interrupt, 0, &[unique.as_bytes()]), None)
        } else if has_forget && (self.pending.borrow().is_empty() || random().is_multiple_of(3)) {
            (self.take_forgets(), None)
        } else {
            self.pending.borrow_mut().pop_front().map(|(request, end)| (request, Some(end)))?
        };
        if request.header.unique == 0 {
            self.last_unique.update(|unique| unique + 2);
            request.header.unique = self.last_unique.get();
        }
        if request.is_interruptible {
            self.last_read.borrow_mut().insert(request.header.pid, request.header.unique);
        }
        tracing::debug!("{request}");
        let bytes = [request.header.as_bytes(), &request.arguments].concat();
        self.processing.borrow_mut().extend(end.map(|end| (request.header.unique, (request, end))));
        Some(bytes)
    }

    fn take_forgets(&self) -> Request {
        match Vec::from(self.forgets.take())[..] {
            [(nodeid, lookups)] => Request::new(Opcode::Forget, nodeid, &[lookups.as_bytes()]),
            ref forgets => {
                let list: Vec<_> = forgets.iter().map(|(nodeid, lookups)| [*nodeid, *lookups]).collect();
                Request::new(Opcode::BatchForget, 0, &[[list.len() as u32, 0].as_bytes(), list.as_bytes()])
            }
        }
    }
}

/// The server's end of the connection.
#[derive(Clone)]
pub struct Device(Rc<Kernel>);

impl Device {
    pub(crate) fn new(kernel: Rc<Kernel>) -> Self {
        Self(kernel)
    }

    /// The next request, or `None` once the connection has ended. Cancel-safe.
    pub async fn read(&self) -> Option<Vec<u8>> {
        self.wait_for_request().await;
        self.try_read()
    }

    /// False once the connection has ended.
    pub async fn wait_for_request(&self) -> bool {
        self.0.queue.readers.until(|| self.is_aborted() || self.has_request()).await;
        !self.is_aborted()
    }

    /// Whether every request has been answered.
    pub fn is_idle(&self) -> bool {
        !self.has_request() && self.0.queue.processing.borrow().is_empty()
    }

    /// Whether the connection has ended.
    pub fn is_aborted(&self) -> bool {
        self.0.queue.is_aborted()
    }

    /// The next request, if one is waiting.
    pub fn try_read(&self) -> Option<Vec<u8>> {
        if self.0.queue.is_aborted.get() { None } else { self.0.queue.take() }
    }

    /// Whether a request is waiting.
    pub fn has_request(&self) -> bool {
        !self.is_aborted() && self.0.queue.has_request()
    }

    /// Writes a reply, or a notification that cannot block. Panics if it would.
    pub fn write(&self, message: &[u8]) -> Result<()> {
        let (header, payload) = parse(message, 0)?;
        if header.unique == 0 {
            let outcome = self.0.notified(header.error, payload, false).now_or_never();
            return outcome.expect("a notification has blocked the server's event loop");
        }
        let (_, end) = self.0.queue.processing.borrow_mut().remove(&header.unique).ok_or(Errno::NOENT)?;
        tracing::debug!("reply to {}: error {}, {} bytes", header.unique, header.error, payload.len());
        assert!(header.error == 0 || payload.is_empty(), "an error has a payload");
        end(if header.error == 0 {
            Ok(payload.to_vec())
        } else {
            Err(Errno::from_raw_os_error(-header.error))
        });
        Ok(())
    }

    /// Writes a notification from a thread of its own, which runs when the seed says and may block. It is
    /// followed by `unreadable` bytes that fault when the kernel gets to them.
    pub fn notify(&self, message: Vec<u8>, unreadable: usize) -> impl Future<Output = Result<()>> + use<> {
        let kernel = self.0.clone();
        self.0.spawn(async move {
            let (header, payload) = parse(&message, unreadable)?;
            kernel.preempt().await;
            let outcome = kernel.notified(header.error, payload, unreadable > 0).await;
            kernel.preempt().await;
            outcome
        })
    }

    /// `fuse_resend`: puts the requests that have been read back at the head of the queue, marked as such.
    pub fn resend(&self) {
        for (mut request, end) in self.0.queue.processing.take().into_values().rev() {
            request.header.unique |= 1 << 63;
            self.0.queue.pending.borrow_mut().push_front((request, end));
        }
    }

    /// Ends the connection, as the end of the server's process does. What is cached stays.
    pub fn abort(&self) {
        self.0.queue.abort();
    }
}

fn parse(message: &[u8], unreadable: usize) -> Result<(OutHeader, &[u8])> {
    let (header, payload) = OutHeader::read_from_prefix(message).map_err(|_| Errno::INVAL)?;
    if header.len as usize == message.len() + unreadable { Ok((header, payload)) } else { Err(Errno::INVAL) }
}
