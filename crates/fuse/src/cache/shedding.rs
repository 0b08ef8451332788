//! Having the kernel forget a directory that another node is about to move, so that it need not follow.
//!
//! It keeps a dentry for as long as anything uses that, or one below it. So once it has forgotten the inode, no program can be shown
//! the old path. That it keeps the inode proves nothing: the reason can be a watch, a negative dentry, or a kernel before 6.18.

use allmend_format::FileId;

use super::Cache;
use crate::protocol::abi::NodeId;
use crate::protocol::notification::Notification;

/// A tree with more inodes or cached bytes is cheaper to follow than to fetch again.
const INODES_MAX: usize = 64;
const BYTES_MAX: u64 = 1 << 20;

impl Cache {
    /// Drops `dir` and all that is below it, if that is small and nothing uses it. This takes none of the kernel's locks.
    pub async fn shed(&self, dir: FileId) {
        if let Some(tree) = self.small_tree(dir)
            && self.kernel.notify(Notification::Prune(tree)).await
        {
            self.hear_background().await;
        }
    }

    /// The inodes at and below `dir`, the deepest first, unless any is open.
    fn small_tree(&self, dir: FileId) -> Option<Vec<NodeId>> {
        let (mut next, mut tree, mut bytes) = (self.file(dir)?.inodes(), Vec::new(), 0u64);
        while let Some(inode) = next.pop() {
            let cached = if inode.filled.is_empty() { 0 } else { inode.attributes.told().size };
            bytes = bytes.saturating_add(cached);
            if inode.opens.get() > 0 || tree.len() == INODES_MAX || bytes > BYTES_MAX {
                return None;
            }
            tree.push(inode.id);
            next.extend(self.inodes.borrow().few_in(inode.id)?);
        }
        tree.reverse();
        Some(tree)
    }
}
