//! Taking a moved directory's path away if the kernel cannot be given the new one, as when that lies outside the mount.
//!
//! The old path may be another job's by now, so `getcwd` had better fail. It does only if the working directory's own
//! dentry is unhashed (`d_unlinked`). So the dentries of the directories below are dropped too. All are put back once the
//! kernel has followed.
//!
//! Meanwhile each lookup there hashes a dentry again. It is dropped again, before the check that `chdir` sends is answered.

use std::rc::Rc;
use std::time::Duration;

use allmend_env::{Pace, now, pause_for, spawn};
use allmend_fs::Place;

use crate::cache::count;
use crate::cache::inodes::Inode;
use crate::calls::Adapter;
use crate::calls::dentries::following::Cause;
use crate::calls::dentries::sightings::Sighting;
use crate::protocol::abi::NodeId;
use crate::protocol::notification::Notification;

/// How long a check waits for its directory's dentry to be dropped. Its caller may have the lock that this takes.
const DROP_WITHIN: Duration = Duration::from_secs(1);

impl Adapter {
    /// Drops the dentry of `inode`, and those of the directories below.
    pub(in crate::calls) async fn hide(&self, inode: &Rc<Inode>) {
        count(&self.following.hidden);
        inode.is_hidden.set(true);
        self.drop_dentry(inode).await;
        self.hide_below(inode, &[]).await;
    }

    /// For a rename here, which has brought directories to these `places` and keeps its `parents` locked. The kernel will move one
    /// dentry of each. A second inode has lost its own already, and cannot be followed before the reply.
    ///
    /// **The rename keeps the inodes locked that it moves,** so a drop in one of those would wait for its reply. The record of their
    /// names does not tell which they are, but only what its lookups have `seen`. A successor has seen nothing.
    pub(in crate::calls) async fn hide_below_second_inodes(
        &self,
        places: &[Place],
        parents: [NodeId; 2],
        seen: &[Option<Sighting>],
    ) {
        let may_be_moved = |id| seen.iter().any(|it| it.is_none_or(|it| it == Sighting::Shared(id)));
        for place in places {
            for inode in self.strays(place.dir, Some(place)) {
                let is_moved = may_be_moved(inode.id) || self.place(&inode).as_ref() == Some(place);
                if !is_moved && !self.cache.inodes.borrow().directories_in(inode.id).is_empty() {
                    count(&self.following.hidden);
                    inode.is_hidden.set(true);
                    let locked = parents.into_iter().flat_map(|dir| self.way_up(dir)).map(|dir| dir.id);
                    self.hide_below(&inode, &Vec::from_iter(locked)).await;
                }
            }
        }
    }

    /// Drops the dentries of the directories below `inode`, but for those that are in one which may stay `locked`.
    async fn hide_below(&self, inode: &Inode, locked: &[NodeId]) {
        let (mut next, pace) = (self.cache.inodes.borrow().directories_in(inode.id), Pace::default());
        while let Some(dir) = next.pop() {
            pace.step().await;
            if !locked.contains(&dir.last_parent()) {
                self.drop_dentry(&dir).await;
            }
            inode.hidden_below.borrow_mut().insert(dir.id.0);
            // Names that the node has learnt at different moments can form a circle.
            let inside = self.cache.inodes.borrow().directories_in(dir.id);
            next.extend(inside.into_iter().filter(|it| it.id != inode.id));
        }
    }

    /// The hidden directory at or above `dir`.
    pub(in crate::calls) fn hidden_from(&self, dir: NodeId) -> Option<Rc<Inode>> {
        (self.following.hidden.get() > 0).then(|| self.way_up(dir).find(|it| it.is_hidden.get()))?
    }

    /// Starts to drop the dentry that `thread` has found for `dir`, if that is below a hidden one. The result waits for that.
    pub(in crate::calls) fn keep_hidden(&self, dir: &Rc<Inode>, thread: u32) -> Option<impl Future + use<>> {
        let top = self.hidden_from(dir.last_parent()).filter(|_| !self.following.is_walking(thread))?;
        top.hidden_below.borrow_mut().insert(dir.id.0);
        dir.attributes.no_timeout_until.set(now() + 2 * DROP_WITHIN);
        let (this, dir) = (self.this.upgrade().expect("it is in use"), dir.clone());
        let dropping = spawn(async move {
            this.drop_dentry(&dir).await;
            if !top.is_hidden.get() && !dir.is_forgotten() {
                drop(this.follow(&dir, Cause::Dropped));
            }
        });
        Some(pause_for(DROP_WITHIN, dropping))
    }

    /// For a rename here that may have brought a directory below a hidden one.
    pub(in crate::calls) fn hide_if_moved_out(&self, id: NodeId) {
        let is_out =
            |dir: &Rc<Inode>| dir.file.id.is_directory() && self.hidden_from(dir.last_parent()).is_some();
        let Some(dir) = self.cache.inode(id).filter(is_out) else { return };
        self.hidden_from(dir.last_parent()).inspect(|top| _ = top.hidden_below.borrow_mut().insert(id.0));
        let this = self.this.upgrade().expect("it is in use");
        spawn(async move { this.hide(&dir).await });
    }

    /// Starts to put back what was hidden below `inode`.
    pub(in crate::calls) fn uncover_below(&self, inode: &Inode) {
        inode.is_hidden.set(false);
        for below in inode.hidden_below.take().into_iter().filter_map(|id| self.inode(NodeId(id)).ok()) {
            drop(self.follow(&below, Cause::Dropped));
            self.following.note_drop(&below, inode.file.id);
        }
    }

    async fn drop_dentry(&self, inode: &Inode) {
        if let Some((parent, name)) = inode.name().filter(|_| !inode.is_forgotten()) {
            self.cache.kernel.notify(Notification::DropDentry(parent, name)).await;
        }
    }
}
