//! The notifications that can block. Each waits for a lock that an unanswered request may hold.

use std::ops::Range;

use bytes::Bytes;
use zerocopy::IntoBytes;

use super::abi::{self, InvalidateEntryOut, InvalidateInodeOut, NodeId, OutHeader, PruneOut, StoreOut};

/// Something for the kernel to change in its caches.
#[derive(Clone, Debug)]
pub enum Notification {
    /// Expires the inode's attributes, and then unmaps and drops the pages that these bytes touch, writing back
    /// the dirty ones (`invalidate_inode_pages2_range`). It waits for each page's lock.
    DropPages(NodeId, Range<u64>),
    /// Unhashes the dentry of a name in this directory, detaches what is mounted below it, and frees whatever is not in
    /// use there. It waits for the directory's `i_rwsem` (`fuse_reverse_inval_entry`).
    DropDentry(NodeId, Bytes),
    /// The same, but from Linux 6.2 it only ends the dentry's timeout (`FUSE_EXPIRE_ONLY`).
    ExpireDentry(NodeId, Bytes),
    /// Raises `i_size` to this, which must not be zero. It then waits for the last page's lock.
    ///
    /// No notification is meant for this. But `fuse_notify_store` raises the size before it copies a last byte,
    /// and if that byte cannot be read from our memory, nothing else changes.
    RaiseSize(NodeId, u64),
    /// Waits for a regular file's `i_rwsem`.
    ///
    /// No notification is meant for this either. But `fuse_reverse_inval_entry` takes that lock before it says `ENOTDIR`.
    AwaitLock(NodeId),
    /// Drops those of the inodes that are not in use. Kernels before 6.18 refuse this.
    Prune(Vec<NodeId>),
    /// Wakes whoever polls the descriptor that a `POLL` has given this number.
    WakePoller(u64),
}

impl Notification {
    /// The message, and how many unreadable bytes must follow it.
    pub fn to_bytes(&self) -> (Vec<u8>, usize) {
        let (code, body) = match self {
            Self::DropPages(inode, bytes) => {
                // A length of zero stands for "to the end".
                let len = if i64::try_from(bytes.end).is_ok() { (bytes.end - bytes.start) as i64 } else { 0 };
                let body = InvalidateInodeOut { node: inode.0, offset: bytes.start as i64, len };
                (abi::NOTIFY_INVALIDATE_INODE, body.as_bytes().to_vec())
            }
            Self::DropDentry(directory, name) | Self::ExpireDentry(directory, name) => {
                let flags = matches!(self, Self::ExpireDentry(..)).into();
                let head = InvalidateEntryOut { directory: directory.0, name_len: name.len() as u32, flags };
                (abi::NOTIFY_INVALIDATE_ENTRY, [head.as_bytes(), name, &[0]].concat())
            }
            Self::AwaitLock(inode) => return Self::DropDentry(*inode, Bytes::from_static(b"-")).to_bytes(),
            Self::RaiseSize(inode, size) => {
                let body = StoreOut { node: inode.0, offset: size - 1, size: 1, ..Default::default() };
                (abi::NOTIFY_STORE, body.as_bytes().to_vec())
            }
            Self::WakePoller(waiter) => (abi::NOTIFY_POLL, waiter.as_bytes().to_vec()),
            Self::Prune(inodes) => {
                let head = PruneOut { count: inodes.len() as u32, ..Default::default() };
                (abi::NOTIFY_PRUNE, [head.as_bytes(), inodes.as_bytes()].concat())
            }
        };
        let unreadable = usize::from(matches!(self, Self::RaiseSize(..)));
        ([OutHeader::before(body.len() + unreadable, code, 0).as_bytes(), &body].concat(), unreadable)
    }
}
