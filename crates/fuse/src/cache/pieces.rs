//! Keeping a write whole that the kernel sends in several requests, its *pieces*.
//!
//! `fuse_direct_io` cuts a call when a request has no room for another page, and each segment of a `writev` takes at
//! least one. No request says that more will follow, so the node looks at the length of the call.
//! None of this is needed where `fs.fuse.max_pages_limit` is as high as our packages set it.
//!
//! The first piece writes all of the call, *ahead*, from the caller's memory, and the others are only answered. So neither
//! a kill nor another node can tear it.
//!
//! That cannot be done for an asynchronous call, or a buffer in a mapping of this mount. Then a call of many segments fails,
//! as does whatever may be a piece of a hidden caller's.
//! One that is cut for its length goes on. Each piece of such an append writes its own bytes,
//! and only directly behind the piece before it. If the file ends elsewhere by then,
//! the piece fails, and the call returns the count of those before it. To make that rare, a recall of the lock and a
//! write through another inode wait for the last piece. So a wrong look costs time or a short count, and never a byte.

use std::cell::{Cell, RefCell};
use std::rc::Rc;
use std::time::Duration;

use allmend_env::{pause_for, sleep, timeout};
use bytes::Bytes;
use tokio::sync::Notify;

use crate::kernel::{Kernel, Place, Write};
use crate::protocol::abi::NodeId;

/// How long the rest of an append is waited for. It may need a page of its buffer from a server that never answers.
pub const PIECES_MAX: Duration = Duration::from_secs(3);

/// How often a waiter looks whether the call has ended without its last piece: by a bad address, or by a kill.
const LOOK_EVERY: Duration = Duration::from_millis(50);

/// The appends to one file whose last pieces have yet to be written. Each inode has one at most.
#[derive(Default)]
pub struct Pieces {
    unfinished: RefCell<Vec<Rc<Append>>>,
    finished: Notify,
}

/// An append of which some pieces have been written.
pub struct Append {
    inode: NodeId,
    first: Write,
    /// Where in the file that piece went.
    start: u64,
    length: u64,
    written: Cell<u64>,
    is_awaited: Cell<bool>,
    /// All its bytes, if they have been written ahead. It may then be a write at an offset too.
    whole: Option<Bytes>,
}

impl Append {
    /// Where the next piece must go.
    pub fn end(&self) -> u64 {
        self.start + self.written.get()
    }

    pub fn is_written_ahead(&self) -> bool {
        self.whole.is_some()
    }

    /// Whether what has been written ahead goes on with the bytes of `piece`.
    pub fn has_foreseen(&self, piece: &Write) -> bool {
        self.whole.as_ref().is_some_and(|it| it[self.written.get() as usize..].starts_with(&piece.data))
    }

    /// Whether its thread is seen to have left the call.
    pub async fn has_ended(&self, kernel: &dyn Kernel) -> Ended {
        let call = kernel.write_call(self.first.clone(), false).await;
        match (call.bytes_to_come, call.place) {
            (1.., _) => Ended::No,
            (0, Place::End | Place::Offset) => Ended::Yes,
            (0, _) => Ended::Perhaps,
        }
    }

    fn goes_on_with(&self, write: &Write) -> bool {
        (write.thread, write.offset) == (self.first.thread, self.first.offset + self.written.get())
            && self.written.get() + write.data.len() as u64 <= self.length
    }
}

/// What a look at an appender shows.
#[derive(PartialEq, Eq)]
pub enum Ended {
    /// It is in a call like that append.
    No,
    /// It is in another write.
    Yes,
    /// It is in no write that can be seen.
    Perhaps,
}

impl Pieces {
    /// Notes that the `first` piece of a call has gone to `start`. This must be done in the turn in which the file system
    /// has let go of the lock.
    pub fn begin(
        &self,
        inode: NodeId,
        first: &Write,
        start: u64,
        bytes_to_come: u64,
        whole: Option<Bytes>,
    ) -> Rc<Append> {
        let written = first.data.len() as u64;
        let append = Rc::new(Append {
            inode,
            first: Write { is_answered: true, ..first.clone() },
            start,
            length: written + bytes_to_come,
            written: written.into(),
            is_awaited: true.into(),
            whole,
        });
        self.unfinished.borrow_mut().push(append.clone());
        append
    }

    /// The append of which `write` is the next piece. The kernel keeps an inode locked throughout a call
    /// (`fuse_direct_write_iter`), so any other write through that inode shows that the append is over.
    pub fn continued_by(&self, inode: NodeId, write: &Write) -> Option<Rc<Append>> {
        let append = self.unfinished.borrow().iter().find(|it| it.inode == inode)?.clone();
        if append.goes_on_with(write) {
            return Some(append);
        }
        self.finish(&append);
        None
    }

    /// Notes that `piece` has been written.
    pub fn advance(&self, append: &Rc<Append>, piece: &Write) {
        append.written.update(|bytes| bytes + piece.data.len() as u64);
        if append.written.get() == append.length {
            self.finish(append);
        }
    }

    /// Notes that no more of `append` will come.
    pub fn finish(&self, append: &Rc<Append>) {
        self.unfinished.borrow_mut().retain(|other| !Rc::ptr_eq(other, append));
        self.finished.notify_waiters();
    }

    /// Whether there is an append for which other writers must wait.
    pub fn are_awaited(&self) -> bool {
        self.awaited().is_some_and(|it| !it.is_written_ahead())
    }

    /// Whether a piece is expected through `inode`.
    pub fn are_awaited_through(&self, inode: NodeId) -> bool {
        self.unfinished.borrow().iter().any(|append| append.inode == inode && append.is_awaited.get())
    }

    /// Whether an append through `inode` is seen to be between its pieces, so that no other call has that inode's lock.
    pub async fn keep_locked(&self, inode: NodeId, kernel: &dyn Kernel) -> bool {
        let Some(append) = self.unfinished.borrow().iter().find(|it| it.inode == inode).cloned() else {
            return false;
        };
        append.has_ended(kernel).await == Ended::No
    }

    fn awaited(&self) -> Option<Rc<Append>> {
        self.unfinished
            .borrow()
            .iter()
            .filter(|it| it.is_awaited.get())
            .min_by_key(|it| it.is_written_ahead())
            .cloned()
    }

    /// Waits for an append. If it is not over when this returns, other writers do not wait for it again.
    pub async fn outlast(&self, kernel: &dyn Kernel) {
        let Some(append) = self.awaited() else { return };
        if timeout(PIECES_MAX, self.follow(&append, kernel)).await.is_err() && !append.is_written_ahead() {
            append.is_awaited.set(false);
        }
    }

    /// Ready once `append` is finished, or its thread is no longer seen in its call.
    pub async fn follow(&self, append: &Rc<Append>, kernel: &dyn Kernel) {
        let left = async {
            sleep(LOOK_EVERY).await;
            while append.has_ended(kernel).await == Ended::No {
                sleep(LOOK_EVERY).await;
            }
        };
        tokio::select! {
            biased;
            () = self.until_finished(append) => {}
            () = left => append.is_awaited.set(false),
        }
    }

    /// Forgets an append whose thread has gone, after a time in which a wrong look would have shown.
    pub async fn forget_soon(&self, append: &Rc<Append>) {
        pause_for(PIECES_MAX, self.until_finished(append)).await;
        self.finish(append);
    }

    async fn until_finished(&self, append: &Rc<Append>) {
        while self.unfinished.borrow().iter().any(|other| Rc::ptr_eq(other, append)) {
            self.finished.notified().await;
        }
    }
}
