//! Telling the other nodes that a directory has moved, and finding out where one is.
//!
//! A kernel answers `getcwd` by where it last saw a directory, and never asks. So the nodes that are *present* in
//! the directory are told of a move, and the rename returns once they have put their kernels right. A node is present while
//! its kernel has the directory, and says so by a pin on [`Lock::Presence`]. A directory's creator always counts.
//!
//! A node that has only just registered looks for itself. Earlier releases do not, so while the volume may have such
//! members, all nodes are told.
//!
//! One that is silent is not waited for. The message still reaches it if it lives. Any other is, however long it takes.
//! `pledges` keeps two renames from waiting for each other.
//!
//! They are told beforehand too, and if the mover dies before it has told them more, they look for themselves.

use std::cell::RefCell;
use std::collections::VecDeque;
use std::time::Duration;

use allmend_cluster::Standing;
use allmend_env::{failpoint, is_skipped, sleep, spawn, timeout};
use allmend_format::{FileId, NodeId};
use futures::FutureExt;
use futures::future::join_all;
use rustc_hash::{FxHashMap, FxHashSet};
use serde::{Deserialize, Serialize};

use super::{CallId, Followers};
use crate::inode::Exclusive;
use crate::volume::NoAnswer;
use crate::{Caller, Error, Fs, Lock, Result, intent, peers};

/// If all nodes have answered by then, nobody need ask which are present.
const PROMPT: Duration = Duration::from_millis(5);

/// If the keepers have not said by then who is present, all nodes are told.
pub(super) const LISTING_MAX: Duration = Duration::from_millis(100);

/// The pause before a node that is still at it is asked again.
const ASK_PAUSE: Duration = Duration::from_millis(2);

/// The step by which tests get a node that has missed a move.
const WAITING: &str = "fs.move.waiting";

/// A rename that fails says no more, so only this many of a node's intentions are kept.
const INTENTIONS_MAX: usize = 256;

/// A directory, and a name that it has had.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Place {
    /// The directory.
    pub dir: FileId,
    /// The one that it is in.
    pub parent: FileId,
    /// Its name there.
    pub name: Vec<u8>,
}

#[derive(Default)]
pub(crate) struct Moves {
    /// The directories that each node has set out to move, and of which it has said no more.
    intentions: RefCell<FxHashMap<NodeId, VecDeque<FileId>>>,
    /// The new directories that another node has entered before any request for their locks has come.
    entered: RefCell<FxHashSet<FileId>>,
}

/// False for a call that an earlier node may have made, which cannot start again.
pub(super) fn takes_turns() -> bool {
    intent::inherited().is_none() && !is_skipped(WAITING)
}

impl Fs {
    /// Whether a call that moves `dir` may have to wait for other kernels.
    pub fn must_be_followed(&self, dir: FileId) -> bool {
        takes_turns() && !self.is_only_here(dir)
    }

    /// Whether no other kernel can have `dir`.
    fn is_only_here(&self, dir: FileId) -> bool {
        self.locks.is_unheard_of(Lock::File(dir).key())
            && !self.directories.moves.entered.borrow().contains(&dir)
    }

    /// Fails if `caller` may not wait for the kernels that must follow a move of `file`. A call that has been `forwarded` always has
    /// some for a directory, since the owner has a kernel too.
    pub(super) async fn expect_followers(
        &self,
        file: &Exclusive,
        caller: &dyn Caller,
        forwarded: Option<CallId>,
    ) -> Result<()> {
        let is_lacking = !caller.has_turn()
            && match file.id.is_directory() {
                true => forwarded.is_some() || self.must_be_followed(file.id),
                false => takes_turns() && self.is_open_beyond(file, forwarded.map(|id| id.asker)).await?,
            };
        let may_wait = match (forwarded, caller.followers()) {
            _ if !is_lacking => true,
            (Some(id), _) => Box::pin(self.have_pledges_gathered((id.asker, id.serial), file.id)).await,
            (None, Some(followers)) => self.gather_pledges(followers, file.id, None).await,
            (None, None) => false,
        };
        may_wait.then_some(()).ok_or(Error::Displaced)
    }

    /// For a node that is about to give its kernel `dir`, and that has had no word from any holder of its lock. Until the creator
    /// hears of such a node, it tells nobody of a move.
    pub(crate) async fn tell_creator_of_entering(&self, dir: FileId) {
        if let Some(creator) = dir.creator().filter(|it| self.cluster.view().standing(*it).is_some()) {
            self.tell(creator, peers::ENTERING, &dir).await;
        }
    }

    /// Tells the other nodes that this one is about to move `dirs`. If it `needs_pledges`, this is false if one would be refused now.
    /// So the rename keeps no names locked to learn that, nor for a node that is slow.
    #[allmend_env::boxed]
    pub async fn intend_moves(&self, dirs: &[FileId], needs_pledges: bool) -> bool {
        for dir in dirs.iter().copied() {
            if needs_pledges && self.must_be_followed(dir) {
                if !self.tell_those_present(dir, async |node| self.would_pledge(node, dir).await).await {
                    return false;
                }
            } else if !self.is_only_here(dir) {
                self.tell_all(dir, peers::MOVING, &dir).await;
            }
            failpoint("fs.move.intended").await;
        }
        true
    }

    /// Tells the other nodes that a directory has come to `place`. The caller must hold no lock, since they will look.
    /// Without `followers`, it waits for all that are present. False if one that is present there was silent.
    #[allmend_env::boxed]
    pub async fn announce_move(&self, place: &Place, followers: Option<&Followers>) -> bool {
        failpoint("fs.move.before_announcing").await;
        if let Some(followers) = followers {
            return self.tell_followers(followers, peers::MOVED, place).await;
        }
        let tell_listed = async || self.tell_all(place.dir, peers::MOVED, place).await;
        self.is_only_here(place.dir)
            || self
                .tell_between_upgrades(tell_listed, async |node| self.tell(node, peers::MOVED, place).await)
                .await
    }

    /// Sends `news`, and says whether those present in `dir` have taken it in.
    async fn tell_all<Q: Serialize>(
        &self,
        dir: FileId,
        question: peers::Question<Q, bool>,
        news: &Q,
    ) -> bool {
        self.tell_those_present(dir, async |node| self.tell(node, question, news).await).await
    }

    /// Does `tell` for each node that is present in `dir`, and says whether all agreed.
    pub(crate) async fn tell_those_present(&self, dir: FileId, tell: impl AsyncFn(NodeId) -> bool) -> bool {
        // Every kernel has the root.
        if dir != self.root() {
            if self.is_only_here(dir) {
                return true;
            }
            if let Ok(Some(present)) = timeout(LISTING_MAX, self.present_in(dir)).await {
                return !join_all(present.iter().map(|node| tell(*node))).await.contains(&false);
            }
        }
        self.tell_everybody(dir, tell).await
    }

    /// The other nodes that are present in `dir`. `None` if this one has stopped.
    pub(super) async fn present_in(&self, dir: FileId) -> Option<Vec<NodeId>> {
        let mut present = self.locks.holders(Lock::Presence(dir.block()).key()).await.ok()?;
        let is_other = |it: &NodeId| *it != self.cluster.me() && self.cluster.view().standing(*it).is_some();
        present.extend(dir.creator().filter(|it| is_other(it) && !present.contains(it)));
        Some(present)
    }

    /// Starts to `tell` every node, and waits for those present in `dir`.
    async fn tell_everybody(&self, dir: FileId, tell: impl AsyncFn(NodeId) -> bool) -> bool {
        let (view, is_unheard_of) = (self.cluster.view(), self.is_only_here(dir));
        let listed = async {
            sleep(PROMPT).await;
            self.locks.holders(Lock::Presence(dir.block()).key()).await.ok()
        }
        .shared();
        let is_present = async |node| {
            !is_unheard_of
                && (dir.creator() == Some(node)
                    || listed.clone().await.is_none_or(|holders| holders.contains(&node)))
        };
        let tell = async |node| {
            tokio::select! {
                biased;
                has_heard = tell(node) => has_heard,
                false = is_present(node) => true,
            }
        };
        let others = view.members.iter().map(|member| member.node);
        let others = others.filter(|node| *node != self.cluster.me());
        !join_all(others.map(tell)).await.contains(&false)
    }

    /// Repeats `news` until `node` has taken it in. False if it is silent.
    pub(super) async fn tell<Q: Serialize>(
        &self,
        node: NodeId,
        question: peers::Question<Q, bool>,
        news: &Q,
    ) -> bool {
        loop {
            let answer = tokio::select! {
                biased;
                answer = self.ask(node, question, news) => answer,
                _ = self.cluster.stopped() => return false,
                () = self.until_silent(node) => return false,
                true = async { is_skipped(WAITING) } => return false,
            };
            match answer {
                Ok(false) => sleep(ASK_PAUSE).await,
                answer => return matches!(answer, Ok(true) | Err(NoAnswer::Gone)),
            }
        }
    }

    pub(super) async fn until_silent(&self, node: NodeId) {
        _ = self.cluster.views().wait_for(|view| view.standing(node).is_none_or(Standing::is_silent)).await;
    }

    /// Whether `mover` has said that it will move `dir`, and no more.
    pub(super) fn has_intention(&self, mover: NodeId, dir: FileId) -> bool {
        self.directories.moves.intentions.borrow().get(&mover).is_some_and(|dirs| dirs.contains(&dir))
    }

    /// Notes that `mover` has set out to move `dir`.
    pub(super) fn note_intention(&self, mover: NodeId, dir: FileId) {
        let mut intentions = self.directories.moves.intentions.borrow_mut();
        let dirs = intentions.entry(mover).or_insert_with(|| {
            spawn(self.outlive(mover));
            VecDeque::new()
        });
        dirs.truncate(INTENTIONS_MAX - 1);
        dirs.push_front(dir);
    }

    /// Hears of moves elsewhere, and answers whether the kernel has followed.
    pub(crate) fn serve_moves(&self) {
        self.serve_upgrades();
        self.serve_pledges();
        self.serve(peers::ENTERING, async |fs, _, dir: FileId| {
            let mut entered = fs.directories.moves.entered.borrow_mut();
            entered.extend(fs.could_be_directory(dir).then_some(dir));
            entered.retain(|dir| fs.locks.is_unheard_of(Lock::File(*dir).key()));
            true
        });
        self.serve(peers::MOVING, async |fs, mover, dir: FileId| {
            fs.note_intention(mover, dir);
            true
        });
        self.serve(peers::MOVED, async |fs, mover, place: Place| {
            if let Some(dirs) = fs.directories.moves.intentions.borrow_mut().get_mut(&mover) {
                dirs.iter().position(|dir| *dir == place.dir).map(|index| dirs.remove(index));
            }
            failpoint("fs.moved.begin").await;
            match fs.kernel_cache() {
                Some(kernel) => kernel.moved(place).await,
                None => true,
            }
        });
    }

    /// Once `mover` has gone, has the kernel's place checked for each directory that it has left in doubt.
    fn outlive(&self, mover: NodeId) -> impl Future<Output = Option<()>> + use<> {
        let (fs, mut views) = (self.this.clone(), self.cluster.views());
        async move {
            views.wait_for(|view| view.standing(mover).is_none()).await.ok()?;
            let fs = fs.upgrade()?;
            let (dirs, kernel) =
                (fs.directories.moves.intentions.borrow_mut().remove(&mover)?, fs.kernel_cache()?);
            dirs.into_iter().for_each(|dir| kernel.may_have_moved(dir));
            Some(())
        }
    }

    /// Where `dir` is. `guess` spares a search of its parent if it is right. `None` for the root, and
    /// [`Error::NotFound`] if it has no name or has just been moved again.
    #[allmend_env::boxed]
    pub async fn place_of(&self, dir: FileId, guess: Option<Place>) -> Result<Option<Place>> {
        if dir == self.root() {
            return Ok(None);
        }
        if let Some(guess) = guess.filter(|guess| self.could_be_directory(guess.parent))
            && self.resolve(guess.parent, &guess.name).await.is_ok_and(|(found, _)| found == Some(dir))
        {
            return Ok(Some(guess));
        }
        let (mut parent, mut name) = (dir, None);
        self.list(dir, 0, |listed| {
            parent = listed.file;
            listed.name == b"."
        })
        .await?;
        if parent != dir {
            failpoint("fs.place.before_search").await;
            self.list(parent, 0, |listed| {
                name = (listed.file == dir).then(|| listed.name.to_vec());
                name.is_none()
            })
            .await?;
        }
        Ok(Some(Place { dir, parent, name: name.ok_or(Error::NotFound)? }))
    }
}
