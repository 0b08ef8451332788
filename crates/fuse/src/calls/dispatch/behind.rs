//! Which requests may wait for their threads' next [slices](crate::cache::slices), on a node that is behind.

use std::rc::Rc;

use bytes::Bytes;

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
        match slices.add(thread, request, |request| self.may_wait(request)) {
            Some(request) => self.start(request),
            // Other nodes may be waiting for this sign.
            None => self.cache.receipts.heard_from(thread),
        }
        slices.take_overdue().into_iter().for_each(|request| self.start(request));
    }

    /// Must be called whenever the kernel has no request, until it is false. It starts one that has been waiting.
    pub fn start_next(self: &Rc<Self>) -> bool {
        self.cache.slices.take_next().map(|request| self.start(request)).is_some()
    }

    /// Only one that reads may, and not if others are likely to wait for its sender.
    fn may_wait(&self, request: &Request) -> bool {
        let (thread, Ok(inode)) = (request.header.thread, self.inode(request.inode())) else { return false };
        let is_directory = inode.file.id.is_directory();
        let is_reading = match request.opcode() {
            Some(Opcode::Lookup | Opcode::Open | Opcode::Opendir | Opcode::Readlink) => true,
            // A seek has its file locked.
            Some(Opcode::Getattr | Opcode::Statx) => {
                request.peek().is_ok_and(|asked: GetattrIn| asked.flags & GETATTR_HANDLE == 0)
            }
            // No `GETXATTR`: while one thread waits for a directory's ACL, the kernel keeps no other's (`__get_acl`).
            _ => false,
        };
        is_reading
            // Whoever changes a directory is checked and looks names up with its lock held.
            && !(is_directory && inode.gate().is_being_changed())
            && !(self.cache.kernel.is_ours(thread) || self.following.is_walking(thread) || self.turns.concern(thread))
    }
}
