//! Letting a check of permissions pass a directory whose owner does not answer.
//!
//! The kernel checks by a `GETATTR` (`fuse_permission`), which looks like that of a `stat`. Only the directory's owner
//! knows its times. But its mode, its user and its group rest on the access lock, which stays here. So when the owner is
//! slow, the node looks at the caller, and gives a mere check those with the times that it knew last.
//!
//! No `stat` can show such times. The reply has no timeout, so each `stat` sends a request of its own, and waits.

use std::pin::pin;
use std::time::Duration;

use allmend_env::{now, reached, sleep};
use allmend_fs::{Attr, Error, Lookup, Permissions};

use super::Adapter;
use crate::cache::inodes::Inode;
use crate::kernel::abi::NodeId;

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
    /// The attributes of `inode`, or as much of them as `thread` needs if they are slow to come.
    pub(super) async fn learn_attributes(&self, inode: &Inode, thread: u32) -> Result<Learnt, Error> {
        let mut all = pin!(self.fs.getattr(inode.file.id));
        if !inode.file.id.is_directory() {
            return all.await.map(Learnt::All);
        }
        if crate::trial::TRIAL.hint
            && self.fs.remembered_permissions(inode.file.id).is_some()
            && self.cache.kernel.shows_no_times(thread)
            && Box::pin(self.is_at_home(inode)).await
            && let Some(rights) = self.fs.remembered_permissions(inode.file.id)
        {
            return Ok(Learnt::Rights(rights));
        }
        let hurry_until = &inode.attributes.rights.hurry_until;
        let rights = async || Box::pin(self.rights_for_check(inode, thread)).await;
        let in_the_end = async {
            if hurry_until.get() <= now() {
                sleep(PATIENCE).await;
                hurry_until.set(now() + HURRY);
            }
            rights().await
        };
        tokio::select! {
            biased;
            outcome = &mut all => match outcome {
                // Its owner cannot be recovered.
                Err(Error::Blocked) => rights().await.map(Learnt::Rights).ok_or(Error::Blocked),
                outcome => outcome.map(Learnt::All),
            },
            Some(rights) = in_the_end => Ok(Learnt::Rights(rights)),
        }
    }

    /// The present permissions of a directory, if they are known here and `thread` needs nothing else.
    async fn rights_for_check(&self, inode: &Inode, thread: u32) -> Option<Permissions> {
        self.fs.remembered_permissions(inode.file.id)?;
        if !self.cache.kernel.is_checking(thread).await {
            return None;
        }
        // The attributes would also have shown that `..` leads to the right place (rule 1 in `moves`).
        let may_climb = async { self.may_climb(thread, self.cache.kernel.purpose(thread).await).await };
        tokio::select! {
            biased;
            true = self.is_at_home(inode) => {}
            false = may_climb => {}
            else => return None,
        }
        reached("a check did not wait for a directory's owner");
        self.fs.remembered_permissions(inode.file.id)
    }

    /// Whether the directory of `inode` has the name that the kernel has for it, or is the mount's root.
    async fn is_at_home(&self, inode: &Inode) -> bool {
        let Some(place) = self.place(inode) else { return inode.id == NodeId::ROOT };
        let found = self.fs.lookup(place.parent, &place.name).await;
        matches!(found, Ok(Lookup::Found(entry)) if entry.file == place.dir)
            && !self.following.is_adrift(inode)
    }
}
