//! Taking a moved directory's path away while the kernel cannot be given the new one.
//!
//! The old path may be another job's by now, so `getcwd` had better fail. It does only if the working directory's own
//! dentry is unhashed (`d_unlinked`). So the dentries of the directories below are dropped too. All are put back once the
//! kernel has followed.

use std::pin::pin;
use std::rc::Rc;
use std::time::Duration;

use allmend_env::{Pace, reached, timeout};
use futures::future::join_all;

use crate::cache::count;
use crate::cache::inodes::{Inode, Name};
use crate::calls::Adapter;
use crate::calls::dentries::following::Cause;
use crate::calls::dentries::moves::can_move;
use crate::protocol::abi::NodeId;
use crate::protocol::notification::Notification;

/// A notification that takes longer is probably waiting for its directory's lock.
const LOCKED_AFTER: Duration = Duration::from_millis(3);

impl Adapter {
    /// Drops the dentry of `inode`, and those of the directories below. Returns the names that it has dropped.
    pub(in crate::calls) async fn hide(&self, inode: &Rc<Inode>) -> Vec<(Rc<Inode>, Name)> {
        count(&self.following.hidden);
        let before = inode.name();
        let below = async {
            let (mut dropped, pace) = (Vec::new(), Pace::default());
            let mut next = self.cache.inodes.borrow().directories_in(inode.id);
            while let Some(dir) = next.pop().filter(|_| inode.name() == before || inode.name().is_none()) {
                pace.step().await;
                dropped.extend(self.drop_dentry(&dir).await);
                // Names that the node has learnt at different moments can form a circle.
                let inside = self.cache.inodes.borrow().directories_in(dir.id);
                next.extend(inside.into_iter().filter(|it| it.id != inode.id));
            }
            dropped
        };
        // This notification may wait for the very lock that keeps the kernel from following.
        let top = async {
            let mut dropping = pin!(self.drop_dentry(inode));
            if let Ok(dropped) = timeout(LOCKED_AFTER, &mut dropping).await {
                return dropped;
            }
            futures::join!(dropping, self.walk_to_old_name(inode)).0
        };
        let (top, below) = futures::join!(top, below);
        top.into_iter().chain(below).collect()
    }

    /// Starts to put back what was hidden below `inode` when that could not be followed.
    pub(in crate::calls) fn uncover_below(&self, inode: &Inode) {
        for below in inode.hidden_below.take().into_iter().filter_map(|id| self.inode(NodeId(id)).ok()) {
            drop(self.follow(&below, Cause::Dropped));
            self.following.note_drop(&below, inode.file.id);
        }
    }

    async fn drop_dentry(&self, inode: &Rc<Inode>) -> Option<(Rc<Inode>, Name)> {
        let name = inode.name().filter(|_| !inode.is_forgotten())?;
        self.cache.kernel.notify(Notification::DropDentry(name.0, name.1.clone())).await;
        Some((inode.clone(), name))
    }

    pub(in crate::calls) async fn hide_until_followed(self: Rc<Self>, inode: Rc<Inode>) {
        let (dir, hiding) = (inode.file.id, &self.moves.hiding);
        if hiding.borrow_mut().insert(inode.id, dir).is_some() {
            return;
        }
        let dropped = self.hide(&inode).await;
        reached("a directory was hidden until it was followed");
        let put_back = |(inode, name): &(Rc<Inode>, Name)| {
            // The drop has waited for a lock, so the name may have been another's by then.
            let successor = self.cache.inodes.borrow().called(name).cloned();
            let both = successor.into_iter().chain([inode.clone()]).filter(|inode| can_move(inode));
            join_all(both.map(|inode| {
                let following = self.follow(&inode, Cause::Dropped);
                self.following.note_drop(&inode, dir);
                following
            }))
        };
        let (top, below): (Vec<_>, Vec<_>) = dropped.iter().partition(|(it, _)| it.id == inode.id);
        // Until the top is back, a walk to those below would find them by way of a second inode, and move them there.
        join_all(top.into_iter().map(put_back)).await;
        self.follow(&inode, Cause::Moved(None)).await;
        // The kernel forgets those that nobody uses.
        self.cache.hear_backlog().await;
        below.into_iter().for_each(|it| drop(put_back(it)));
        hiding.borrow_mut().remove(&inode.id);
    }
}
