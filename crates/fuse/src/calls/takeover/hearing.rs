//! Hearing from the disk before anybody comes to depend on a change.
//!
//! A node that is cut off goes on answering until its lease ends, and nothing of that time will ever be durable. A job that
//! has seen such a change is lost with the node (`risks`). So none is shown, and none is begun that could show by itself,
//! unless the disk has answered a moment ago.
//!
//! A change that nobody can see before it is durable needs only the lease. If its commit never ends, the successor finds no
//! receipt and makes it. See `journal/decisions/waits-of-a-change.md`.

use std::cell::Cell;
use std::rc::Rc;
use std::time::Duration;

use allmend_env::{Instant, now, spawn};
use allmend_format::SECTOR_BYTES;
use allmend_fs::Fs;
use tokio::sync::Notify;

use super::Succession;
use crate::cache::inodes::Name;
use crate::calls::Adapter;
use crate::calls::names::take_rename;
use crate::protocol::abi::{Opcode, TransferIn};
use crate::protocol::request::Request;

/// How lately the disk must have answered. Jobs that see what is changed within this time after a cut are lost.
const HEARD_WITHIN: Duration = Duration::from_millis(4);

/// The read of one sector by which a node asks whether it still has its disk.
#[derive(Default)]
pub struct Hearing {
    heard_at: Cell<Instant>,
    is_asking: Cell<bool>,
    heard: Notify,
}

impl Hearing {
    pub fn has_heard_from_disk(&self, fs: &Fs) -> bool {
        self.has_fresh_answer(fs) && now() < fs.cluster().lease_end()
    }

    /// The answer to any command will do, so a node that keeps the disk busy need not ask.
    fn has_fresh_answer(&self, fs: &Fs) -> bool {
        self.heard_at.get().elapsed() < HEARD_WITHIN || fs.cluster().disk().since_served() < HEARD_WITHIN
    }
}

impl Succession {
    /// Returns once the disk has answered and the node has its lease, or has stopped.
    pub(super) async fn hear_from_disk(self: &Rc<Self>, fs: &Rc<Fs>) {
        loop {
            _ = fs.cluster().lease().await;
            if !self.hearing.has_fresh_answer(fs) {
                let heard = self.hearing.heard.notified();
                self.ask_disk(fs);
                heard.await;
            }
            if now() < fs.cluster().lease_end() || fs.cluster().why_stopped().is_some() {
                return;
            }
        }
    }

    fn ask_disk(self: &Rc<Self>, fs: &Rc<Fs>) {
        if self.hearing.is_asking.replace(true) {
            return;
        }
        let (this, disk) = (self.clone(), fs.cluster().disk().urgent());
        spawn(async move {
            // Even an error is an answer.
            _ = disk.read(0, SECTOR_BYTES).await;
            this.hearing.heard_at.set(now());
            this.hearing.is_asking.set(false);
            this.hearing.heard.notify_waiters();
        });
    }
}

impl Adapter {
    /// Whether the change that `request` asks for shows to no job, its caller included, before it is durable.
    ///
    /// This decides only who is put at risk. Whoever does see an unconfirmed change is entered all the same.
    pub(super) fn stays_unseen(&self, opcode: Opcode, request: &Request) -> bool {
        use Opcode::*;
        match opcode {
            _ if self.may_leave_to_close(opcode) => false,
            // A look at a directory, or a walk through it, waits for its changes.
            Create | Mkdir | Mknod | Symlink | Rmdir => true,
            Unlink => request.clone().take_name().is_ok_and(|it| self.is_only_way(&(request.inode(), it))),
            Rename | Rename2 => take_rename(&mut request.clone()).is_ok_and(|([from, to], _)| {
                self.is_only_way(&from)
                    && (self.cache.inodes.borrow().called(&to).is_none() || self.is_only_way(&to))
            }),
            Write => self.is_withheld_append(request),
            _ => false,
        }
    }

    /// Whether `name` is of a file that is no directory, and that no job here can reach in another way.
    fn is_only_way(&self, name: &Name) -> bool {
        self.cache.inodes.borrow().called(name).is_some_and(|inode| {
            !inode.file.id.is_directory()
                && self.fs.has_one_link(inode.file.id)
                && !inode.file.any_inode(|it| it.opens.get() > 0)
        })
    }

    /// An overwrite will not do, since it may have to go in place, and can then be left in doubt.
    fn is_withheld_append(&self, request: &Request) -> bool {
        let (Ok(inode), Ok(TransferIn { offset, file_flags, .. })) =
            (self.inode(request.inode()), request.peek())
        else {
            return false;
        };
        let has = |flag| file_flags as libc::c_int & flag != 0;
        (has(libc::O_APPEND) || !inode.size.may_be_above(offset))
            && self.withholds_lone_write(has(libc::O_DIRECT))
            && inode.size.lowering.unanswered_writes() == 0
    }
}
