//! Telling the other nodes that have a file open that it has another owner or group.
//!
//! Before a change through a descriptor, a kernel checks who owns the file, and never asks (`setattr_prepare`,
//! `set_posix_acl`). It would refuse the new owner. The former owner is refused under the lock, news or no news.
//!
//! No time limits the wait, since a node needs the disk to take the news in. It ends with that node, or with the caller.
//!
//! Nobody is known to have a directory open. So the nodes whose kernels have it are told, as of a move, and are waited
//! for unless they have lost their leases. All are told of a file's new user, for the sake of `O_PATH` (see
//! `new_users`), but only its openers are waited for.
//!
//! A directory that loses its sticky bit is told of in the same way. A kernel goes by that unasked too (`xattr_permission`).

use std::rc::Rc;

use allmend_cluster::{Standing, View};
use allmend_env::{failpoint, spawn};
use allmend_format::{FileId, NodeId};
use futures::FutureExt;
use futures::future::join_all;

use crate::inode::Exclusive;
use crate::{Fs, Lock, Result, SetAttr, peers};

impl Fs {
    /// Whom to tell if `change` is made to `file`. It may repeat one that they have yet to hear of.
    pub(crate) async fn to_tell_of_new_owner(
        &self,
        file: &Exclusive,
        change: SetAttr,
    ) -> Result<Vec<NodeId>> {
        if change.uid.or(change.gid).is_none() || file.id.is_directory() {
            return Ok(Vec::new());
        }
        self.other_openers(file).await
    }

    /// The caller must hold no lock, since those nodes will need the file's.
    pub(crate) async fn tell_of_new_owner(&self, nodes: Vec<NodeId>, file: FileId) {
        let Some(fs) = self.this.upgrade().filter(|_| !nodes.is_empty()) else { return };
        let tell = spawn(async move {
            let tell = |node| fs.ask(node, peers::CHOWN_NOTICE, &file);
            join_all(nodes.into_iter().map(tell)).await;
        });
        _ = self.await_telling(file, tell.map(|_| Ok(()))).await;
    }

    /// Starts to tell all nodes that `file` has another user, if any can have seen it.
    pub(crate) fn spread_new_owner(&self, file: FileId) {
        if !self.locks.is_unheard_of(Lock::File(file).key()) {
            self.spread_new_users([file]);
        }
    }

    /// Tells the nodes that are present there that `dir` has another owner or group, or is no longer sticky.
    pub(crate) async fn tell_of_directorys_new_owner(&self, dir: FileId) {
        let Some(fs) = self.this.upgrade().filter(|_| !self.locks.is_unheard_of(Lock::File(dir).key()))
        else {
            return;
        };
        let telling = spawn(async move {
            let tell = async |node| {
                let mut views = fs.cluster.views();
                let has_no_lease = |view: &Rc<View>| {
                    matches!(view.standing(node), None | Some(Standing::Void | Standing::Expired))
                };
                tokio::select! {
                    biased;
                    answer = fs.ask(node, peers::CHOWN_NOTICE, &dir) => answer.is_ok(),
                    _ = views.wait_for(has_no_lease) => false,
                }
            };
            fs.tell_those_present(dir, tell).await
        });
        _ = self.await_telling(dir, telling.map(|_| Ok(()))).await;
    }

    pub(crate) fn serve_new_owners(&self) {
        self.serve(peers::CHOWN_NOTICE, async |fs, _, file: FileId| fs.hear_of_new_owner(file).await);
    }

    pub(crate) async fn hear_of_new_owner(&self, file: FileId) {
        self.unanswered.overtake(file);
        failpoint("fs.given_away.begin").await;
        if let Some(kernel) = self.kernel_cache()
            && (self.is_open(file) || kernel.knows(file))
            && let Ok(attr) = self.getattr(file).await
        {
            kernel.given_away(attr).await;
        }
    }
}
