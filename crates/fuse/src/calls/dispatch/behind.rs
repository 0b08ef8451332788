//! Which requests wait for their threads' next [slices](crate::cache::slices), on a node that is behind.

use std::rc::Rc;

use allmend_env::reached;
use bytes::Bytes;

use crate::cache::inodes::Inode;
use crate::cache::slices::Next;
use crate::calls::Adapter;
use crate::protocol::abi::{GETATTR_HANDLE, GetattrIn, Opcode};
use crate::protocol::request::Request;

impl Adapter {
    /// Takes a request that has just been read. It is started at once, unless the node is behind.
    pub fn accept(self: &Rc<Self>, request: Bytes) {
        let request = Request::from_bytes(request).expect("the kernel sends whole requests");
        let (slices, thread) = (&self.cache.slices, request.header.thread);
        if request.opcode() == Some(Opcode::Interrupt)
            && let Ok(unique) = request.peek::<u64>()
            && let Some(signalled) = slices.take_if(|it| it.header.unique == unique)
        {
            self.start(signalled);
        }
        if let Some(request) = slices.add(thread, request, |request| self.may_wait(request)) {
            self.start(request);
        } else {
            reached("a request waited for its thread's slice");
            // A recall may be waiting for this sign.
            self.cache.receipts.heard_from(thread);
        }
        slices.take_overdue().into_iter().for_each(|request| self.start(request));
    }

    /// Must be called whenever the kernel has no request. It may start one that has been waiting.
    pub fn start_next(self: &Rc<Self>) -> Next<()> {
        match self.cache.slices.take_next() {
            Next::Slice(request) => {
                self.start(request);
                Next::Slice(())
            }
            Next::Pause(length) => Next::Pause(length),
            Next::Idle => Next::Idle,
        }
    }

    /// Whether any request is waiting for [`Adapter::start_next`].
    pub fn is_behind(&self) -> bool {
        self.cache.slices.waiting() > 0
    }

    /// Only a check, a `stat` or an open may, and not if anything is likely to be held for its sender.
    fn may_wait(&self, request: &Request) -> bool {
        let is_such = match request.opcode() {
            Some(Opcode::Open | Opcode::Opendir | Opcode::Readlink) => true,
            // One that names a descriptor can have its file locked, for a seek or a write.
            Some(Opcode::Getattr | Opcode::Statx) => {
                request.peek().is_ok_and(|asked: GetattrIn| asked.flags & GETATTR_HANDLE == 0)
            }
            // A `LOOKUP` may have its directory locked. And while one thread waits for a directory's ACL, the kernel keeps no
            // other's (`__get_acl`).
            _ => false,
        };
        // Whoever changes a directory is checked with that locked.
        let is_being_changed = |it: Rc<Inode>| it.file.id.is_directory() && it.gate().is_being_changed();
        let thread = request.header.thread;
        is_such
            && !self.inode(request.inode()).is_ok_and(is_being_changed)
            && !self.is_own_thread(thread)
            && !self.retries.is_retrying(request)
            && !self.turns.concern(thread)
    }
}
