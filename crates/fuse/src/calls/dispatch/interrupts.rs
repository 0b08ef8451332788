//! Letting a caller go that has been killed.
//!
//! Once we have read a request, its sender sleeps until the reply whatever signal it gets (`request_wait_answer`).
//! A call cannot be dropped half way, and may be waiting for a disk that is away. So a killed caller is answered
//! `EINTR` at once, and its call is *abandoned*: it runs on, but the file system lets it commit nothing new, and its
//! reply is undone instead of sent. A caller whose signal is not fatal hears the true outcome, as on a local disk.
//!
//! A call that has already changed a file is not abandoned at once, since its successor would meet kernels that have
//! not heard of the change. It ends in the usual way, except that it waits for no other node for long.
//!
//! The kernel tells of a signal by `INTERRUPT`. It sends none for the `FLUSH` with which a process closes its files
//! as it dies, so the sender of every slow `FLUSH` is watched too. So is that of a `READ` into the page cache: nobody
//! waits for a read-ahead, but its locked pages hold up a write or a truncation that no signal can end. For the same
//! reason a read-ahead is given up in an outage of the disk, whoever has sent it, if its file is open for writing here.
//!
//! A `LOOKUP` of the node's own walks (`following`) keeps its directory locked in the kernel, and no signal ends a wait
//! for that lock either. Nobody kills a walk, so a slow one is abandoned in any case, and tried again.

use std::cell::{Cell, RefCell};
use std::future::pending;
use std::rc::Rc;
use std::time::Duration;

use allmend_env::{Instant, now, sleep, sleep_until};
use allmend_fs::{FileId, Interrupt};
use rustc_hash::{FxHashMap, FxHashSet};
use rustix::io::Errno;
use tokio::sync::Notify;
use zerocopy::FromBytes;

use crate::cache::count;
use crate::cache::pages::WHOLE_FILE;
use crate::calls::{Adapter, Answer};
use crate::protocol::abi::{
    FlushIn, InHeader, NodeId, Opcode, OpenOut, TRANSFER_LOCK_OWNER, TransferIn, WRITE_CACHE,
};
use crate::protocol::reply::Reply;
use crate::protocol::request::Request;

/// How long after its change a killed caller is kept for the sake of other nodes' kernels.
const TELLING_MAX: Duration = Duration::from_millis(400);

/// How much longer it is kept for the sake of its own.
const ENDING_MAX: Duration = Duration::from_millis(200);

/// How long after the lease's end a read-ahead may keep a writer waiting. Its pages are then read one by one.
const OUTAGE_AFTER: Duration = Duration::from_millis(200);

/// Whether kernels may have to hear of what such a call does.
fn changes_file(opcode: Opcode) -> bool {
    matches!(opcode, Opcode::Write | Opcode::Copy | Opcode::Fallocate | Opcode::Setattr)
}

/// The calls that have had to wait, by the numbers of their requests.
#[derive(Default)]
pub struct Interrupts {
    waiting: RefCell<FxHashMap<u64, Rc<Waiting>>>,
    /// The renames that have been made, and that the kernel must therefore not take for failed.
    made: RefCell<FxHashSet<u64>>,
    pub abandoned: Cell<u64>,
    /// There is no grace until then. A dying process closes its files one after another.
    hurried_until: Cell<Instant>,
}

/// What it takes to abandon one call.
pub struct Waiting {
    opcode: Opcode,
    header: InHeader,
    flush: Option<FlushIn>,
    /// The directory to which a rename goes.
    new_parent: Option<NodeId>,
    /// How many bytes of pages it fills.
    fill: Option<u64>,
    saves_pages: bool,
    /// For a lookup of one of our own walks, when its time is up.
    deadline: Cell<Option<Instant>>,
    pub interrupt: Interrupt,
    signalled: Notify,
    was_signalled: Cell<bool>,
    is_abandoned: Cell<bool>,
}

impl Waiting {
    pub fn new(opcode: Opcode, request: &Request) -> Self {
        let flush = if opcode == Opcode::Flush { request.peek().ok() } else { None };
        let new_parent =
            request.peek().ok().filter(|_| matches!(opcode, Opcode::Rename | Opcode::Rename2)).map(NodeId);
        let is_fill = |read: &TransferIn| opcode == Opcode::Read && read.flags & TRANSFER_LOCK_OWNER == 0;
        let fill = request.peek().ok().filter(is_fill).map(|read| read.size.into());
        let is_mapped = |write: TransferIn| write.flags & WRITE_CACHE != 0;
        let saves_pages = opcode == Opcode::Write && request.peek().is_ok_and(is_mapped);
        let (deadline, interrupt, signalled, is_abandoned) = Default::default();
        Self {
            opcode,
            header: request.header,
            flush,
            new_parent,
            fill,
            saves_pages,
            deadline,
            interrupt,
            signalled,
            was_signalled: Cell::new(false),
            is_abandoned,
        }
    }
}

impl Interrupts {
    /// The sender of this request has had a signal, which may or may not be fatal.
    pub fn signalled(&self, unique: u64) {
        if let Some(waiting) = self.waiting.borrow().get(&unique) {
            waiting.was_signalled.set(true);
            waiting.signalled.notify_one();
        }
    }

    /// Cuts short the calls that could keep a node from leaving for hours.
    pub fn end_long_calls(&self) {
        let waiting = self.waiting.borrow();
        waiting
            .values()
            .filter(|call| call.opcode == Opcode::Fallocate)
            .for_each(|call| call.interrupt.raise());
    }

    /// Keeps the calls that the end of the connection has failed from changing anything. Stores are still worth saving.
    pub fn end_failed_calls(&self) {
        let waiting = self.waiting.borrow();
        waiting.values().filter(|call| !call.saves_pages).for_each(|call| call.interrupt.raise());
    }

    /// Does the `rest` of a rename that has been made. A sender that is killed meanwhile is told that it has succeeded.
    pub async fn succeeding(&self, request: &Request, rest: impl Future<Output = ()>) {
        let mut rest = std::pin::pin!(rest);
        if futures::poll!(&mut rest).is_ready() {
            return;
        }
        self.made.borrow_mut().insert(request.header.unique);
        rest.await;
        self.made.borrow_mut().remove(&request.header.unique);
    }

    /// Whether the sender of `request` has had any signal.
    pub fn was_signalled(&self, request: &Request) -> bool {
        self.waiting.borrow().get(&request.header.unique).is_some_and(|waiting| waiting.was_signalled.get())
    }

    /// Waits for the calls that are under way now, and that may keep an inode locked in the kernel. False if there is none.
    pub async fn outlast_lock_holders(&self) -> bool {
        use Opcode::{Flush, Getattr, Getxattr, Read, Setlkw};
        let may_hold = |call: &Waiting| {
            !call.is_abandoned.get() && !matches!(call.opcode, Flush | Getattr | Getxattr | Read | Setlkw)
        };
        let calls = Vec::from_iter(
            self.waiting.borrow().iter().filter(|(_, it)| may_hold(it)).map(|(unique, _)| *unique),
        );
        while calls.iter().any(|unique| self.waiting.borrow().get(unique).is_some_and(|it| may_hold(it))) {
            sleep(Duration::from_millis(10)).await;
        }
        !calls.is_empty()
    }

    /// Whether the call of `request` has been told to end.
    pub fn is_unwanted(&self, request: &Request) -> bool {
        self.waiting.borrow().get(&request.header.unique).is_some_and(|waiting| waiting.interrupt.is_raised())
    }

    /// Whether the kernel has had an answer to `request` already.
    pub fn is_abandoned(&self, request: &Request) -> bool {
        self.waiting.borrow().get(&request.header.unique).is_some_and(|waiting| waiting.is_abandoned.get())
    }
}

impl Adapter {
    /// The files whose contents an abandoned call may have changed, without every kernel having heard of it yet.
    pub fn files_being_undone(&self) -> Vec<FileId> {
        let waiting = self.interrupts.waiting.borrow();
        let calls = waiting.values().filter(|call| call.is_abandoned.get() && changes_file(call.opcode));
        calls
            .filter_map(|call| self.file_of(NodeId(call.header.node)))
            .chain(self.fs.files_untold())
            .collect()
    }

    /// Finishes a `call` that has to wait. Meanwhile it watches the sender.
    pub(in crate::calls) fn finish(
        self: Rc<Self>,
        waiting: Waiting,
        mut call: impl Future<Output = ()> + Unpin,
    ) -> impl Future<Output = ()> {
        // This is done at once, since the `INTERRUPT` may be read before the task first runs.
        let (header, waiting) = (waiting.header, Rc::new(waiting));
        self.interrupts.waiting.borrow_mut().insert(header.unique, waiting.clone());
        async move {
            tokio::select! {
                biased;
                () = &mut call => {}
                () = self.sender_killed(&waiting, header.thread) => {
                    count(&self.interrupts.abandoned);
                    self.interrupts.hurried_until.set(now() + self.cache.kernel.grace());
                    self.abandon(&waiting);
                    call.await;
                }
                () = self.walk_overdue(&waiting) => {
                    self.abandon(&waiting);
                    call.await;
                }
                () = self.read_ahead_overdue(&waiting) => {
                    self.abandon(&waiting);
                    call.await;
                }
            }
            self.interrupts.waiting.borrow_mut().remove(&header.unique);
        }
    }

    async fn sender_killed(&self, waiting: &Waiting, thread: u32) {
        match waiting.opcode {
            Opcode::Flush => {}
            Opcode::Read if waiting.fill.is_some() => {}
            // Any signal ends a wait for a lock, and a release has no sender.
            Opcode::Setlkw | Opcode::Release | Opcode::Releasedir => pending().await,
            _ => waiting.signalled.notified().await,
        }
        if now() >= self.interrupts.hurried_until.get() {
            sleep(self.cache.kernel.grace()).await;
        }
        self.cache.kernel.killed(thread, waiting.fill.is_some()).await;
        waiting.interrupt.raise_and_wait().await;
        if let Some(acted) = waiting.interrupt.acted().filter(|_| changes_file(waiting.opcode)) {
            allmend_env::reached("a killed caller had changed a file");
            self.announce_size(waiting);
            sleep_until(acted + TELLING_MAX).await;
            waiting.interrupt.hurry();
            sleep(ENDING_MAX).await;
        }
    }

    /// Walks take a directory's lock one after another, so those in one directory have their patience in common.
    async fn walk_overdue(&self, waiting: &Waiting) {
        let InHeader { thread, node, .. } = waiting.header;
        let patience = self.following.patience_of(thread).filter(|_| waiting.opcode == Opcode::Lookup);
        let Some(patience) = patience else { return pending().await };
        waiting.deadline.set(Some(now() + patience));
        let first = {
            let calls = self.interrupts.waiting.borrow();
            calls.values().filter(|it| it.header.node == node).filter_map(|it| it.deadline.get()).min()
        };
        sleep_until(first.expect("this one has a deadline")).await;
        allmend_env::reached("a walk was given up");
    }

    async fn read_ahead_overdue(&self, waiting: &Waiting) {
        if !waiting.fill.is_some_and(|bytes| self.cache.is_read_ahead(bytes)) {
            return pending().await;
        }
        let (cluster, inode) = (self.fs.cluster(), NodeId(waiting.header.node));
        loop {
            sleep_until(cluster.lease_end().max(now()) + OUTAGE_AFTER).await;
            if cluster.lease_end() + OUTAGE_AFTER <= now()
                && self.cache.inode(inode).is_some_and(|inode| inode.writers.get() > 0)
            {
                return allmend_env::reached("a read-ahead was given up");
            }
        }
    }

    /// The call may be held up until long after its caller has gone, with the file extended already.
    fn announce_size(&self, waiting: &Waiting) {
        let Ok(inode) = self.inode(NodeId(waiting.header.node)) else { return };
        if inode.attributes.told().mode & libc::S_IFMT == libc::S_IFREG {
            inode.file.inodes().iter().for_each(|inode| inode.size.falls_behind());
            self.fs.announce_for_killed(inode.file.id);
        }
    }

    fn abandon(&self, waiting: &Waiting) {
        allmend_env::reached("a call was abandoned");
        waiting.is_abandoned.set(true);
        self.abandon_on_record(waiting.header.unique, waiting.flush.as_ref());
        waiting.interrupt.raise();
        // A lock's owner is an address in the kernel (`fuse_lock_owner_id`), which the next process may get.
        waiting.flush.iter().for_each(|flush| self.end_locks(flush));
        // The kernel may be told of a failure, though the call has changed its file or its directories.
        let changed = [NodeId(waiting.header.node)].into_iter().chain(waiting.new_parent);
        for inode in changed.filter_map(|id| self.cache.inode(id)) {
            if waiting.opcode == Opcode::Setattr {
                self.cache.doubt_names_of(&inode.file, |_| true);
            }
            if inode.file.id.is_directory() {
                self.cache.doubt_absences_in(&inode.file, |_| true);
                inode.file.inodes().iter().for_each(|dir| _ = self.cache.try_expire(dir));
            }
        }
        let is_made = self.interrupts.made.borrow().contains(&waiting.header.unique);
        self.cache
            .kernel
            .reply(waiting.header.unique, if is_made { Ok(Reply::Empty) } else { Err(Errno::INTR) });
        if waiting.fill.is_some()
            && let Ok(inode) = self.inode(NodeId(waiting.header.node))
        {
            inode.file.pages().abandon_read(waiting.header.unique);
        }
    }

    /// Gives every kernel the size that an interrupted call has left, which may have grown in its first steps.
    pub(in crate::calls) async fn spread_size(&self, request: &Request) {
        let waiting = self.interrupts.waiting.borrow().get(&request.header.unique).cloned();
        let has_acted = waiting.is_some_and(|it| changes_file(it.opcode) && it.interrupt.acted().is_some());
        let Some(inode) = self.inode(request.inode()).ok().filter(|_| has_acted) else { return };
        inode.size.falls_behind();
        self.cache.expire_attributes(&inode.file).await;
        if let Ok(attr) = self.fs.getattr(inode.file.id).await {
            self.cache.raise_sizes(&inode.file, attr.size, |_| true).await;
        }
        _ = self.fs.announce_size(inode.file.id).await;
    }

    /// Takes back what an abandoned call has noted of the kernel, which will never have its `answer`.
    pub(in crate::calls) async fn undo(&self, opcode: Opcode, inode: NodeId, answer: Answer) {
        match (opcode, answer) {
            (_, Ok(Reply::Entry(entry))) => self.cache.forget(entry.inode(), 1),
            (_, Ok(Reply::Created(entry, opened))) => {
                self.handles.close(opened.handle);
                self.cache.forget(entry.inode(), 1);
            }
            (Opcode::Open | Opcode::Opendir, Ok(Reply::Small(bytes, _))) => {
                self.handles.close(OpenOut::read_from_prefix(&bytes).expect("it answers an open").0.handle);
            }
            // The file may have changed before the caller was killed, while the kernel's size and pages have not.
            (Opcode::Write | Opcode::Copy | Opcode::Fallocate | Opcode::Setattr, _) => {
                let Ok(inode) = self.inode(inode) else { return };
                self.cache.doubt_names_of(&inode.file, |_| true);
                // Nothing else has a size for us to raise, and the kernel refuses that of a directory.
                if inode.attributes.told().mode & libc::S_IFMT != libc::S_IFREG {
                    return self.cache.expire_attributes(&inode.file).await;
                }
                inode.size.may_become(0);
                inode.size.falls_behind();
                self.cache.drop_pages(&inode.file, WHOLE_FILE, |_| true).await;
                self.cache.expire_attributes(&inode.file).await;
                if let Ok(attr) = self.fs.getattr(inode.file.id).await {
                    self.cache.raise_unless_current(&inode.file, attr.size).await;
                    self.cache.bring_owner(&inode.file, &attr, |_| true).await;
                }
                // The caller has gone, so nothing is to be hurried any more.
                _ = Interrupt::default().scope(self.fs.announce_size(inode.file.id)).await;
            }
            _ => {}
        }
    }
}
