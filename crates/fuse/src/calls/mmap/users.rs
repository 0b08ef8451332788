//! Who may have mapped a file through a descriptor, for when `umount -f` leaves no way to take its pages back.
//!
//! No request tells of a mapping. But whoever has one has opened the descriptor, has closed it, has it still, or descends
//! from one of those. The descriptor is released only when the last such mapping has gone.

use std::cell::RefCell;

use allmend_env::now;

use crate::calls::Adapter;
use crate::kernel::{Kernel, Posted, User};
use crate::protocol::abi::NodeId;

/// Keeps one descriptor and its users on the watchdog's board.
pub struct Users {
    inode: NodeId,
    /// `None` if it cannot be mapped.
    opener: Option<User>,
    /// One for each process group that has closed it.
    closers: RefCell<Vec<(User, Option<Posted>)>>,
    posted: RefCell<Option<Posted>>,
}

impl User {
    /// For a `thread` that is waiting for a reply, and is taken for the opener.
    pub(in crate::calls) fn of(thread: u32, kernel: &dyn Kernel) -> Self {
        let ((group, is_alone), time) = (kernel.group_of(thread), now());
        Self { group, thread, is_alone, known_at: time, opened_at: time }
    }
}

impl Users {
    pub fn new(inode: NodeId, opener: Option<User>, kernel: &dyn Kernel) -> Self {
        Self { inode, opener, closers: RefCell::default(), posted: kernel.post(inode, opener).into() }
    }

    pub fn note_close(&self, thread: u32, kernel: &dyn Kernel) {
        let Some(User { opened_at, .. }) = self.opener.filter(|it| it.thread != thread) else { return };
        let (mut user, mut closers) =
            (User { opened_at, ..User::of(thread, kernel) }, self.closers.borrow_mut());
        if closers.len() == closers.capacity() {
            closers.retain(|(it, _)| !(kernel.has_group_ended(it.group) && kernel.has_ended(it.thread)));
            let left = closers.len();
            closers.reserve(left);
        }
        let earlier =
            closers.iter().position(|(it, _)| it.group == user.group).map(|it| closers.swap_remove(it));
        user.is_alone &= earlier.as_ref().is_none_or(|(it, _)| it.is_alone && it.thread == thread);
        closers.push((user, kernel.post(self.inode, Some(user))));
    }

    /// Leaves them on the board for good.
    pub fn keep(&self) {
        std::mem::forget((self.posted.take(), self.closers.take()));
    }
}

impl Adapter {
    /// Whether the kernel may have pages of `inode`, also if it has heeded no drop since the connection ended.
    pub fn may_keep_pages(&self, inode: NodeId) -> bool {
        self.cache.has_missed_pages.get() || self.inode(inode).is_ok_and(|it| !it.filled.is_empty())
    }
}
