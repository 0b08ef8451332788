//! Making the kernel follow a directory that has been moved behind its back.
//!
//! The kernel resolves `..` and `getcwd` by a directory's dentry, and sends no request. No notification moves a dentry.
//! Only a lookup does, if it is answered with that very inode (`d_splice_alias`). A program's lookup is never answered
//! so: it would fail if a lock is taken (`__d_unalias`), or make the kernel settle a rename by itself. So the node walks
//! to the new name on its own mount, and tries again until the dentry has moved.
//!
//! For each inode that is *astray*:
//!
//! 1. It loses its name here, so that no more replies name it.
//! 2. Its dentry is dropped. That waits for the parent's lock, and so until earlier replies have taken effect. The
//!    kernel now forgets the inode unless a program uses it, and then that is all.
//! 3. A thread of ours walks the directory's path, and is *offered* the inode at its end.
//! 4. Only when that walk has succeeded does the inode get the new name.

use std::cell::{Cell, RefCell};
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::rc::Rc;
use std::time::Duration;

use allmend_env::{failpoint, reached, sleep, spawn, timeout};
use allmend_format::FileId;
use allmend_fs::{Error, KernelCache, Place};
use bytes::Bytes;
use futures::FutureExt;
use futures::future::LocalBoxFuture;
use tokio::sync::{Notify, Semaphore};

use super::Adapter;
use crate::cache::count;
use crate::cache::inodes::{Inode, Name};
use crate::kernel::Walk;
use crate::kernel::abi::NodeId;
use crate::kernel::notification::Notification;

/// How long a node that has announced a move is kept waiting for one answer.
const ANSWER_WITHIN: Duration = Duration::from_millis(200);

/// A rename keeps the kernel's locks while it waits for other nodes to follow, and theirs may do the same. So a node
/// with such a rename lets others wait only for this long.
const CROSSED: Duration = Duration::from_millis(20);

/// The pauses between two tries at one inode double from the first to the second.
const PAUSES: [Duration; 2] = [Duration::from_millis(1), Duration::from_millis(250)];

/// Each walk has a thread.
const WALKS_MAX: usize = 32;

/// Nobody can make this node climb for ever.
const DEPTH_MAX: usize = 1 << 15;

/// So many moves are remembered for the lookups that are under way.
const RECENT_MAX: usize = 4096;

pub struct Moves {
    /// How many moves this node has heard of, and the last of them.
    heard: Cell<usize>,
    recent: RefCell<VecDeque<Place>>,
    /// The inodes that are being brought to their places.
    astray: RefCell<BTreeSet<u64>>,
    settled: Notify,
    /// By the thread that walks.
    offers: RefCell<BTreeMap<u32, Offer>>,
    walks: Semaphore,
    /// The renames here that wait for other nodes.
    announcing: Cell<usize>,
    pub followed: Cell<u64>,
    /// The renames here that have returned without the word of some node.
    pub unconfirmed: Cell<u64>,
}

struct Offer {
    inode: Rc<Inode>,
    /// The name under which it was last given.
    made: Option<Name>,
}

impl Default for Moves {
    fn default() -> Self {
        let (astray, settled, offers, announcing, followed, unconfirmed) = Default::default();
        let ((heard, recent), walks) = (Default::default(), Semaphore::new(WALKS_MAX));
        Self { heard, recent, astray, settled, offers, walks, announcing, followed, unconfirmed }
    }
}

impl Moves {
    pub fn heard(&self) -> usize {
        self.heard.get()
    }

    /// The moves of `dir` since [`Moves::heard`] gave `heard`. `None` if that is too long ago.
    pub fn since(&self, heard: usize, dir: FileId) -> Option<Vec<Place>> {
        let recent = self.recent.borrow();
        let first = recent.len().checked_sub(self.heard() - heard)?;
        Some(recent.range(first..).filter(|place| place.dir == dir).cloned().collect())
    }

    fn note(&self, place: &Place) {
        let mut recent = self.recent.borrow_mut();
        if recent.len() == RECENT_MAX {
            recent.pop_front();
        }
        recent.push_back(place.clone());
        self.heard.update(|count| count + 1);
    }

    pub fn is_walking(&self, thread: u32) -> bool {
        self.offers.borrow().contains_key(&thread)
    }

    /// The inode to give `thread`, if it is one of ours and has found what it is after.
    pub fn offer(&self, thread: u32, name: &Name, found: FileId) -> Option<Rc<Inode>> {
        let mut offers = self.offers.borrow_mut();
        let offer = offers.get_mut(&thread)?;
        offer.made = (offer.inode.file.id == found && !offer.inode.is_forgotten()).then(|| name.clone());
        offer.made.as_ref().map(|_| offer.inode.clone())
    }
}

impl Adapter {
    /// Starts to hear of other nodes' moves.
    pub(super) fn follow_moves(self: &Rc<Self>) {
        let this = Rc::downgrade(self);
        let follow = move |place| {
            let this = this.upgrade();
            async move {
                match this {
                    Some(this) => this.hear_of_move(place).await,
                    None => true,
                }
            }
            .boxed_local()
        };
        _ = self.cache.follower.set(Box::new(follow));
    }

    /// Has every other kernel follow the directories that a rename here has brought to these `places`.
    pub(super) async fn announce_moves(&self, places: &[Place]) {
        places.iter().for_each(|place| self.moves.note(place));
        self.moves.announcing.update(|count| count + 1);
        let confirmations =
            futures::future::join_all(places.iter().map(|place| self.fs.announce_move(place)));
        if confirmations.await.contains(&false) {
            count(&self.moves.unconfirmed);
        }
        self.moves.announcing.update(|count| count - 1);
    }

    /// Starts to follow a directory that this kernel may have put in the wrong place, or have under another name too.
    pub(super) fn check_place(&self, place: Place) {
        if !self.strays(&place).is_empty() {
            spawn(self.cache.moved(place));
        }
    }

    /// Starts to follow another node's move, and soon says whether that node has waited enough.
    async fn hear_of_move(self: Rc<Self>, place: Place) -> bool {
        self.moves.note(&place);
        if self.strays(&place).is_empty() {
            return true;
        }
        let mut following = spawn(self.clone().follow(place));
        timeout(CROSSED, &mut following).await.is_ok()
            || self.moves.announcing.get() > 0
            || timeout(ANSWER_WITHIN - CROSSED, following).await.is_ok()
    }

    /// The inodes of a directory that are not at `place`, oldest last.
    fn strays(&self, place: &Place) -> Vec<Rc<Inode>> {
        let inodes = self.cache.file(place.dir).map(|file| file.inodes()).unwrap_or_default();
        let can_move =
            |inode: &Inode| place.dir.is_directory() && inode.id != NodeId::ROOT && !inode.is_private.get();
        inodes.into_iter().rev().filter(|it| can_move(it) && self.place(it).as_ref() != Some(place)).collect()
    }

    /// Where the kernel has `inode`.
    fn place(&self, inode: &Inode) -> Option<Place> {
        let (parent, name) = inode.name()?;
        Some(Place { dir: inode.file.id, parent: self.file_of(parent)?, name: name.into() })
    }

    /// Follows a directory that was at `place` a moment ago. If it has several inodes in use, each gets the right
    /// parent, but only the last keeps its path.
    async fn follow(self: Rc<Self>, place: Place) {
        for inode in self.strays(&place) {
            self.clone().bring_home(inode, place.clone(), false).await;
        }
    }

    /// Moves the dentry of `inode` to where its directory is. `is_under_loser` if it has the right name, but in an
    /// inode that has lost its own.
    fn bring_home(
        self: Rc<Self>,
        inode: Rc<Inode>,
        guess: Place,
        is_under_loser: bool,
    ) -> LocalBoxFuture<'static, ()> {
        Box::pin(async move {
            while !self.moves.astray.borrow_mut().insert(inode.id.0) {
                self.moves.settled.notified().await;
            }
            let mut is_home = !is_under_loser && self.place(&inode).as_ref() == Some(&guess);
            let mut pause = PAUSES[0];
            while !is_home && !self.is_unmounted() {
                is_home = self.try_to_move(&inode, &guess).await;
                if !is_home {
                    reached("the kernel could not move a dentry at once");
                    sleep(pause).await;
                    pause = (2 * pause).min(PAUSES[1]);
                }
            }
            self.moves.astray.borrow_mut().remove(&inode.id.0);
            self.moves.settled.notify_waiters();
        })
    }

    /// False if another try may do better.
    async fn try_to_move(self: &Rc<Self>, inode: &Rc<Inode>, guess: &Place) -> bool {
        let (kernel, name) = (&self.cache.kernel, inode.name());
        if let Some(name) = &name {
            self.cache.inodes.borrow_mut().take_name(name);
        }
        // No dentry has that name, so it only waits.
        let name = name.map_or(Bytes::from_static(b"/"), |(_, name)| name);
        kernel.notify(Notification::DropDentry(inode.last_parent(), name)).await;
        self.cache.hear_backlog().await;
        if inode.is_forgotten() {
            return true;
        }
        failpoint("fuse.follow.begin").await;
        let path = match self.path_to(guess).await {
            Ok(Some(path)) => path,
            // A directory above it has moved meanwhile, and the word of that will not bring this one home.
            Err(Error::NotFound | Error::Stale) => {
                return !self.fs.getattr(guess.dir).await.is_ok_and(|attr| attr.links > 0);
            }
            _ => return true,
        };
        let _turn = self.moves.walks.acquire().await;
        // A rename here, which had looked it up before, has moved it.
        if inode.name().is_some() {
            return false;
        }
        let Some((thread, walk)) = kernel.walker(path).await else { return true };
        self.moves.offers.borrow_mut().insert(thread, Offer { inode: inode.clone(), made: None });
        let end = walk.await;
        let made = self.moves.offers.borrow_mut().remove(&thread).and_then(|offer| offer.made);
        let Some(name) = made.filter(|_| end == Walk::Arrived && !inode.is_forgotten()) else {
            return end == Walk::Impossible;
        };
        reached("the kernel followed a directory that had moved");
        count(&self.moves.followed);
        let loser = self.cache.inodes.borrow_mut().take_name(&name);
        self.cache.inodes.borrow_mut().give_name(name.clone(), inode.clone());
        if let Some(loser) = loser.filter(|loser| loser.file.id == inode.file.id) {
            for child in self.cache.inodes.borrow().directories_in(loser.id) {
                if let Some(place) = self.place(&child) {
                    spawn(self.clone().bring_home(child, place, true));
                }
            }
            // A program's lookup may have dropped the dentry again. The next one puts it back.
            if let Ok(Some(path)) = self.path_to(guess).await
                && let Some((_, walk)) = kernel.walker(path).await
            {
                walk.await;
            }
        }
        true
    }

    /// The names that lead from the mount's root to a directory. `None` if it is not below that.
    async fn path_to(&self, guess: &Place) -> Result<Option<Vec<Bytes>>, Error> {
        let (root, mut path) = (self.file_of(NodeId::ROOT), Vec::new());
        let (mut dir, mut guess) = (guess.dir, Some(guess.clone()));
        while Some(dir) != root {
            let place = self.fs.place_of(dir, guess).await?.filter(|_| path.len() < DEPTH_MAX);
            let Some(Place { parent, name, .. }) = place else { return Ok(None) };
            path.push(Bytes::from(name));
            let known = self.cache.file(parent).map(|file| file.inodes()).unwrap_or_default();
            (dir, guess) = (parent, known.iter().rev().find_map(|inode| self.place(inode)));
        }
        path.reverse();
        Ok(Some(path))
    }
}
