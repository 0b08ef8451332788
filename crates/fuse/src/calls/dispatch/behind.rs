//! Which requests may wait in the [queues](crate::cache::queues) of a node that is behind.

use std::rc::Rc;

use bytes::Bytes;

use crate::cache::queues::Patience;
use crate::calls::Adapter;
use crate::protocol::abi::{GETATTR_HANDLE, GetattrIn, Opcode};
use crate::protocol::request::Request;

impl Adapter {
    /// Takes a request that has just been read. It is started at once, unless the node is behind.
    pub fn accept(self: &Rc<Self>, request: Bytes) {
        let request = Request::from_bytes(request).expect("the kernel sends whole requests");
        let (queues, thread) = (&self.cache.queues, request.header.thread);
        if request.opcode() == Some(Opcode::Interrupt)
            && let Ok(unique) = request.peek::<u64>()
            && let Some(signalled) = queues.take_if(|it| it.header.unique == unique)
        {
            self.start(signalled);
        }
        match queues.add(thread, request, |request| self.patience_of(request)) {
            Some(request) => self.start(request),
            // Other nodes may be waiting for this sign.
            None => self.cache.receipts.heard_from(thread),
        }
        queues.take_overdue().into_iter().for_each(|request| self.start(request));
    }

    /// Must be called whenever the kernel has no request, until it is false. It starts one that has been waiting.
    pub fn start_next(self: &Rc<Self>) -> bool {
        self.cache.queues.take_next().map(|request| self.start(request)).is_some()
    }

    fn patience_of(&self, request: &Request) -> Patience {
        let is_of_file = || self.file_of(request.inode()).is_some_and(|file| !file.is_directory());
        let patience = match request.opcode() {
            Some(Opcode::Lookup | Opcode::Readdir) => Patience::Little,
            Some(Opcode::Getxattr) if is_of_file() => Patience::Little,
            // A seek has its file locked.
            Some(Opcode::Getattr | Opcode::Statx)
                if is_of_file() && request.peek().is_ok_and(|it: GetattrIn| it.flags & GETATTR_HANDLE == 0) =>
            {
                Patience::Much
            }
            Some(Opcode::Open | Opcode::Opendir | Opcode::Readlink) => Patience::Much,
            _ => return Patience::None,
        };
        // Calls that are under way wait for these threads.
        let thread = request.header.thread;
        let is_awaited = self.cache.kernel.is_ours(thread)
            || self.following.is_walking(thread)
            || self.turns.concern(thread);
        if is_awaited { Patience::None } else { patience }
    }
}
