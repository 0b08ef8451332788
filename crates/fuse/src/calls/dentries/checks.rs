//! Letting a check of permissions pass a directory whose owner does not answer.
//!
//! The kernel checks by a `GETATTR` (`fuse_permission`), which looks like that of a `stat`. Only the directory's owner
//! knows its times. But its mode, its user and its group rest on the access lock, which stays here. So when the owner is
//! slow, the node looks at the caller, and gives a mere check those with the times that it knew last.
//!
//! Without that lock, they can still be read from a silent holder's journal (`Fs::permissions_in_passing`).
//!
//! It does so at once in a hot directory. There the owner must know whether anybody has been shown the times, since
//! it may then make no change for a call that has failed meanwhile (`Fs::is_hot`).
//!
//! No `stat` can show such times. The reply has no timeout, so each `stat` sends a request of its own, and waits.

use std::pin::pin;
use std::time::Duration;

use allmend_env::{now, reached, sleep};
use allmend_fs::{Attr, Error, Lookup, Permissions};

use crate::cache::inodes::Inode;
use crate::calls::Adapter;
use crate::protocol::abi::{InHeader, NodeId};
use crate::protocol::request::Request;

/// How long a directory's attributes are waited for before the caller is looked at.
const PATIENCE: Duration = Duration::from_millis(30);

/// For so long after that has been in vain, no other check of the directory waits.
const HURRY: Duration = Duration::from_millis(500);

/// What a `GETATTR` is answered from.
pub enum Learnt {
    All(Attr),
    /// Only for a check.
    Rights(Permissions),
}

impl Adapter {
    /// The attributes of `inode`, or as much of them as the sender of `request` needs if they are slow to come.
    pub(in crate::calls) async fn learn_attributes(
        &self,
        inode: &Inode,
        request: &Request,
    ) -> Result<Learnt, Error> {
        let (file, InHeader { thread, uid, .. }) = (inode.file.id, request.header);
        if !file.is_directory() {
            return self.fs.getattr(file).await.map(Learnt::All);
        }
        let is_second = self.visits.end(thread, inode.id);
        // Anybody may have mounted an overlay, so then each request is looked at as closely as root's.
        let uid = if self.overlays.is_met() { 0 } else { uid };
        // Whoever is shown a hot directory's times makes its owner confirm the changes that are on their way.
        let check = match self.fs.is_hot(file) && !self.interrupts.is_abandoned(request) {
            true => self.cache.kernel.check_by(thread, uid).await,
            false => None,
        };
        let is_check = check.map(|check| self.visits.begin(thread, inode, check, is_second)).is_some();
        if is_check && let Some(rights) = Box::pin(self.rights_at_home(inode, thread)).await {
            return Ok(Learnt::Rights(rights));
        }
        let mut all = pin!(async {
            if is_check { self.fs.getattr_for_check(file).await } else { self.fs.getattr(file).await }
        });
        let hurry_until = &inode.attributes.rights.hurry_until;
        let rights = async || Box::pin(self.rights_for_check(inode, thread)).await;
        let in_the_end = async {
            if hurry_until.get() <= now() {
                sleep(PATIENCE).await;
                hurry_until.set(now() + HURRY);
            }
            rights().await
        };
        let in_passing = async {
            self.fs.until_held_by_silent(file).await;
            Box::pin(self.rights_in_passing(inode, thread)).await
        };
        tokio::select! {
            biased;
            outcome = &mut all => match outcome {
                // Its owner cannot be recovered.
                Err(Error::Blocked) => rights().await.map(Learnt::Rights).ok_or(Error::Blocked),
                outcome => outcome.map(Learnt::All),
            },
            Some(rights) = in_the_end => Ok(Learnt::Rights(rights)),
            Some(rights) = in_passing => Ok(Learnt::Rights(rights)),
        }
    }

    /// The present permissions of a directory, if they are known here and `thread` needs nothing else.
    async fn rights_for_check(&self, inode: &Inode, thread: u32) -> Option<Permissions> {
        self.fs.remembered_permissions(inode.file.id)?;
        if !self.cache.kernel.is_checking(thread).await {
            return None;
        }
        self.rights_at_home(inode, thread).await
    }

    /// The same for a directory that a silent node holds, whose permissions need not be known here.
    async fn rights_in_passing(&self, inode: &Inode, thread: u32) -> Option<Permissions> {
        if !self.cache.kernel.is_checking(thread).await || !self.may_go_by_rights(inode, thread).await {
            return None;
        }
        self.fs.permissions(inode.file.id).await.ok()
    }

    /// [`Self::rights_for_check`], if `thread` is known to be checking.
    async fn rights_at_home(&self, inode: &Inode, thread: u32) -> Option<Permissions> {
        self.fs.remembered_permissions(inode.file.id)?;
        if !self.may_go_by_rights(inode, thread).await {
            return None;
        }
        reached("a check did not wait for a directory's owner");
        self.fs.check_route(inode.file.id);
        self.fs.remembered_permissions(inode.file.id)
    }

    /// The attributes would also have shown that `..` leads to the right place (rule 1 in `moves`).
    async fn may_go_by_rights(&self, inode: &Inode, thread: u32) -> bool {
        let may_climb = async { self.may_climb(thread, self.cache.kernel.purpose(thread).await).await };
        tokio::select! {
            biased;
            true = self.is_at_home(inode) => true,
            false = may_climb => true,
            else => false,
        }
    }

    /// Whether the directory of `inode` has the name that the kernel has for it, or is the mount's root.
    async fn is_at_home(&self, inode: &Inode) -> bool {
        let Some(place) = self.place(inode) else { return inode.id == NodeId::ROOT };
        let found = self.fs.lookup(place.parent, &place.name).await;
        matches!(found, Ok(Lookup::Found(entry)) if entry.file == place.dir)
            && !self.following.is_adrift(inode)
    }
}
