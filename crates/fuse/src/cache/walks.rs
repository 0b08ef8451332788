//! The dentries of regular files, which the kernel is given while a program walks through a tree.
//!
//! They come with a listing (`READDIRPLUS`), which spares `du` a request for each file, or with a lookup, which spares
//! `ls -l` the next two. They last no longer than the attributes beside them.
//!
//! A call by path otherwise begins with a `LOOKUP`, which renews the owner, the mode and the size that the kernel
//! goes by. So **such a dentry rests on its file's lock too,** and ends before the file changes in any way that its
//! inode would not hear of.

use allmend_env::{Instant, now, reached};
use allmend_format::inode::FileKind;
use allmend_fs::Attr;
use bytes::Bytes;

use super::Unanswered;
use super::attributes::TIMEOUT;
use super::inodes::{File, Inode, Name};
use super::{Attributes, Cache, to_wire};
use crate::kernel::reply::{Entry, Timeout};

/// Whether all of this node's changes to the file would go through the one inode, and are yet to begin.
fn is_at_rest(file: &File, attr: &Attr) -> bool {
    suits(attr)
        && !file.has_aliases()
        && !file.is_changing()
        && !file.any_inode(|inode| inode.writers.get() > 0)
}

fn suits(attr: &Attr) -> bool {
    attr.kind == FileKind::Regular && attr.links == 1 && now() < attr.valid_until
}

impl Cache {
    /// The timeout for the `name` of `inode`, in a reply to `thread` that gives `attr` a timeout too.
    pub fn grant_file_dentry(
        &self,
        (parent, name): (&Inode, &Bytes),
        (inode, attr): (&Inode, &Attr),
        valid_until: Instant,
        thread: u32,
    ) -> Timeout {
        if !is_at_rest(&inode.file, attr) || !parent.file.gives_timeouts(valid_until, thread) {
            return Timeout::NONE;
        }
        reached("a file's dentry was given a timeout");
        self.record_grant(parent, name, TIMEOUT, thread, &[&parent.file, &inode.file]);
        Timeout { length: TIMEOUT, deadline: valid_until.min(attr.valid_until) }
    }

    /// The entry for a listing that is about to be sent to `thread`, if it can have its timeouts. It is counted.
    pub fn list_file(
        &self,
        parent: &Inode,
        name: Bytes,
        attr: &Attr,
        valid_until: Instant,
        thread: u32,
    ) -> Option<Entry> {
        let key: Name = (parent.id, name);
        if !suits(attr) || !parent.file.gives_timeouts(valid_until, thread) {
            return None;
        }
        let mut inodes = self.inodes.borrow_mut();
        let inode = match inodes.file(attr.file) {
            Some(file) => {
                let known = inodes
                    .find(&key, file.id)
                    .filter(|it| is_at_rest(&file, attr) && it.has_settled(attr))?;
                inodes.repeat(&known);
                known
            }
            None => {
                let new = inodes.add(attr.file, Attributes::new(to_wire(attr)));
                inodes.displace(&key, Some(new.clone()));
                new
            }
        };
        drop(inodes);
        reached("a listing gave a file's attributes");
        self.receipts.expect(thread).is_for_listing.set(true);
        let attributes = self.tell(&inode, attr, thread, false);
        Some(
            inode.entry(
                self.grant_file_dentry((parent, &key.1), (&inode, attr), valid_until, thread),
                attributes,
            ),
        )
    }

    /// Must precede a call on this node that changes `file` or opens it for writing, and last until its reply.
    pub async fn before_changing<'a>(&self, file: &'a File) -> Option<Unanswered<'a>> {
        if file.id.is_directory() {
            return None;
        }
        let changing = file.changing();
        if file.has_trusted_dentry(None) {
            match file.has_aliases() {
                true => Box::pin(self.outlast_dentries(file)).await,
                // A listing holds no inode, so the kernel could drop this one and make it again from that reply.
                false => Box::pin(self.await_receipts(file)).await,
            }
        }
        Some(changing)
    }
}
