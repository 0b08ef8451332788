//! Taking on the inodes that an earlier process has given the kernel.
//!
//! Only their names and counts are believed. Each may have any size and any page, under a timeout that is still running.

use std::rc::Rc;

use allmend_env::{Pace, spawn};
use futures::{StreamExt, stream};

use super::inodes::Inode;
use super::pages::WHOLE_FILE;
use super::rights::rights_in;
use super::{Attributes, Cache};
use crate::kernel::LAST_SIZE;
use crate::protocol::abi::NodeId;
use crate::protocol::notification::Notification;
use crate::tables::Tables;

/// How many inodes one call looks at, and how many such calls run at once.
const REVIEW_BATCH: usize = 2048;
const REVIEWERS: usize = 4;

impl Cache {
    /// Adds the inodes in `tables`, and keeps those up to date from now on. There may be millions.
    pub async fn restore(&self, tables: &Rc<Tables>) {
        self.inodes.borrow_mut().keep_in(tables.clone());
        let (mut restored, pace) = (Vec::new(), Pace::default());
        for record in tables.inode_records() {
            pace.step().await;
            if record.is_disowned() {
                self.inodes.borrow_mut().ids.disown(record);
                continue;
            }
            restored.push(self.inodes.borrow_mut().restore(record, Attributes::new(record.told())));
        }
        for inode in restored {
            pace.step().await;
            let record = inode.record.expect("it was made from one");
            inode.attributes.rights.are_behind.set(true);
            if record.may_have_lost_acl() {
                inode.attributes.rights.doubt_running_checks();
            }
            if record.told().mode & libc::S_IFMT == libc::S_IFREG {
                for size in [0, LAST_SIZE] {
                    inode.size.may_become(size);
                    inode.size.mention(size);
                }
                self.inherit_resizer(&inode);
            }
            if record.may_have_pages() {
                inode.filled.may_be_anything();
            }
            if self.features.caches_reads {
                inode.reading.inherit();
            }
            inode.is_private.set(record.is_dead());
            match record.place() {
                (Some(parent), Some(name)) => {
                    self.inodes.borrow_mut().give_name((parent, name), inode.clone())
                }
                (parent, _) => inode.last_parent.set(parent.unwrap_or(NodeId::ROOT)),
            }
            self.doubt_inherited(&inode);
        }
    }

    /// Forgets an inode that the kernel still has, so that every request for it fails.
    pub fn disown(&self, inode: Rc<Inode>) {
        inode.record.inspect(|record| record.disown());
        self.forget(inode.id, u64::MAX);
        // Its file handle is stale for as long as the kernel has it. Without a dentry that ends at its last close.
        if let Some((parent, name)) = inode.name().filter(|_| !inode.file.id.is_directory()) {
            drop(self.kernel.notify(Notification::DropDentry(parent, name)));
        }
        let kernel = self.kernel.clone();
        spawn(async move {
            kernel.notify(Notification::DropPages(inode.id, WHOLE_FILE)).await;
            // At its old end, `splice` would send no request.
            kernel.notify(Notification::RaiseSize(inode.id, LAST_SIZE)).await
        });
    }

    /// Expires the names of restored `inodes`, and finds which have the mode and the owner that they were told. The earlier
    /// process's replies must have taken effect. Whatever is left takes a call of the node's own for each inode that a
    /// program uses, and a busy mount asks for those faster than they can be made.
    ///
    /// `has_size` hears of each size that the kernel is seen to have, in the inodes that are open.
    pub async fn review(
        &self,
        inodes: &[Rc<Inode>],
        is_open: impl Fn(NodeId) -> bool,
        has_size: impl Fn(NodeId, u64),
    ) {
        let is_still = |inode: &Inode| {
            inode.file.receipts.are_in()
                && inode.record.is_some_and(|it| it.resizer().is_none() && it.truncator().is_none())
        };
        let review = async |batch: &[Rc<Inode>]| {
            let were_still = Vec::from_iter(batch.iter().map(|inode| is_still(inode)));
            let seen = self.kernel.review(batch.iter().map(|inode| inode.id).collect()).await;
            for ((inode, was_still), seen) in batch.iter().zip(were_still).zip(seen.into_iter().flatten()) {
                let (state, (rights, size)) = (&inode.attributes, seen.unzip());
                if let Some(size) = size.filter(|_| is_open(inode.id)) {
                    has_size(inode.id, size);
                    if was_still && is_still(inode) && state.told().mode & libc::S_IFMT == libc::S_IFREG {
                        inode.size.was_seen(size);
                    }
                }
                if rights == Some(rights_in(&state.told())) && !state.rights.are_being_stored() {
                    state.rights.are_behind.set(false);
                }
                if !inode.trust.holds() {
                    self.note_expiry(inode);
                }
            }
        };
        stream::iter(inodes.chunks(REVIEW_BATCH)).for_each_concurrent(REVIEWERS, review).await;
    }

    /// Whether the kernel is known to have the owner in `attr` for a restored `inode`, and no less than its size.
    pub fn needs_no_news(&self, inode: &Inode, attr: &allmend_fs::Attr) -> bool {
        let told = inode.attributes.told();
        inode.size.has_reached(attr.size)
            && (told.uid, told.gid) == (attr.uid, attr.gid)
            && !inode.attributes.rights.may_differ()
    }

    /// Ends every timeout of attributes, and so closes every gate, so that the kernel asks before it believes anything. Returns the inodes.
    pub async fn doubt_everything(&self) -> Vec<Rc<Inode>> {
        let (inodes, pace) = (self.inodes.borrow().all(), Pace::default());
        for inode in &inodes {
            pace.step().await;
            self.try_expire(inode);
        }
        inodes
    }
}
