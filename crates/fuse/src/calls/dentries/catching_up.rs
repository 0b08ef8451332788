//! Making up for news of a directory that has gone only to other nodes.
//!
//! A move and a change of owner are told to the nodes that are present in the directory. This node registers in the
//! background, after its kernel has met the directory. So once it is registered, it looks whether anything has changed.

use std::rc::Rc;

use allmend_env::{failpoint, reached};
use allmend_format::FileId;
use allmend_fs::KernelCache;

use crate::calls::Adapter;
use crate::calls::dentries::moves::can_move;

impl Adapter {
    pub(in crate::calls) async fn catch_up_on(self: Rc<Self>, dir: FileId) -> Option<()> {
        failpoint("fuse.catch_up.begin").await;
        // This comes first. Until somebody has asked for the directory, its creator tells nobody.
        let rights = self.fs.permissions(dir).await.ok()?;
        let inodes = self.cache.file(dir)?.inodes();
        let is_outdated = inodes.iter().any(|inode| {
            let told = inode.attributes.told();
            !inode.attributes.is_made_up()
                && (told.mode, told.uid, told.gid) != (rights.mode, rights.uid, rights.gid)
        });
        for place in inodes.iter().filter(|inode| can_move(inode)).filter_map(|inode| self.place(inode)) {
            if !self.fs.resolve(place.parent, &place.name).await.is_ok_and(|(found, _)| found == Some(dir)) {
                reached("a directory had moved before its node was present there");
                self.check_place(dir, None);
            }
        }
        if is_outdated {
            self.cache.given_away(self.fs.getattr(dir).await.ok()?).await;
        }
        Some(())
    }
}
