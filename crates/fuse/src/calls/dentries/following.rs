//! Leading the kernel to the new place of a directory that has been moved behind its back.
//!
//! No notification moves a dentry. Only a lookup does, if it is answered with that very inode (`d_splice_alias`), and
//! it fails if a lock is taken (`__d_unalias`). So the node walks to the new name on its own mount, and tries again
//! until the dentry has moved, while `gaps` keeps busy jobs out of its way. The same walk puts back a dentry that the
//! kernel has dropped. `moves` says when.
//!
//! An inode that is being followed is a *stray*. In each *round* for it:
//!
//! 1. The replies that could still put its dentry somewhere take effect.
//! 2. A thread of ours walks the directory's path, and is *offered* the inode at its end.
//! 3. Only when that walk has succeeded does the inode get the new name.

use std::cell::{Cell, RefCell};
use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;
use std::time::Duration;

use allmend_env::{Pace, failpoint, now, reached, sleep, spawn};
use allmend_format::FileId;
use allmend_fs::{Error, Place};
use bytes::Bytes;
use tokio::sync::{Semaphore, oneshot};

use crate::cache::count;
use crate::cache::inodes::{Inode, Name};
use crate::calls::Adapter;
use crate::calls::dentries::gaps::{self, Gaps};
use crate::calls::dentries::repeats::Repeats;
use crate::kernel::Walk;
use crate::protocol::abi::NodeId;

/// The pauses between two tries at one inode double from the first to the second.
const PAUSES: [Duration; 2] = [Duration::from_millis(1), Duration::from_millis(50)];

/// How long a lookup of a walk may wait, beyond the time that it took to find the path. Killed jobs wait behind it.
const PATIENCE: Duration = Duration::from_millis(200);

/// Each walk has a thread.
const WALKS_MAX: usize = 32;

/// Nobody can make this node climb for ever.
const DEPTH_MAX: usize = 1 << 15;

/// Stands for all our walks' threads. No thread that may fetch has this id.
const WALKER: u32 = 0;

pub struct Following {
    strays: RefCell<BTreeMap<u64, Stray>>,
    /// By the thread that walks.
    offers: RefCell<BTreeMap<u32, Offer>>,
    walks: Semaphore,
    pub gaps: Gaps,
    pub repeats: Repeats,
    /// The inodes whose dentries the kernel will move once a rename here is answered.
    pub being_renamed: RefCell<Vec<NodeId>>,
    pub followed: Cell<u64>,
    pub hidden: Cell<u64>,
    pub repeated: Cell<u64>,
}

#[derive(Default)]
struct Stray {
    /// What has been asked for since its present try began.
    next: Round,
    /// The names under which it has been given, and to whom, since its place was last certain. Each may have moved it.
    given: Vec<(Name, u32)>,
    /// So many of those are older than its present try.
    given_before: usize,
    /// The directories for whose sake this node has had its dentry dropped.
    dropped_for: BTreeSet<FileId>,
    /// See [`Cause::HalfRenamed`].
    is_half_renamed: bool,
}

#[derive(Default)]
struct Round {
    guess: Option<Place>,
    /// Whether the dentry may not be as the inode's name says.
    must_walk: bool,
    waiting: Vec<oneshot::Sender<bool>>,
}

/// Why an inode is followed.
pub enum Cause {
    /// Its directory may be elsewhere, perhaps at this place.
    Moved(Option<Place>),
    /// The kernel may have dropped its dentry.
    Dropped,
    /// An earlier node may have given it a name by a rename of which the kernel has not heard.
    HalfRenamed,
    /// This thread is being given it at this place, and may or may not get the dentry there.
    Fetched(u32, Name, Place),
}

struct Offer {
    inode: Rc<Inode>,
    /// The name under which it was last given.
    made: Option<Name>,
    patience: Duration,
}

impl Default for Following {
    fn default() -> Self {
        let (strays, offers, gaps, repeats, being_renamed, followed, hidden, repeated) = Default::default();
        let walks = Semaphore::new(WALKS_MAX);
        Self { strays, offers, walks, gaps, repeats, being_renamed, followed, hidden, repeated }
    }
}

impl Following {
    pub fn is_walking(&self, thread: u32) -> bool {
        self.offers.borrow().contains_key(&thread) || self.repeats.include(thread)
    }

    /// How long a lookup of `thread` may wait, if that is one of ours.
    pub fn patience_of(&self, thread: u32) -> Option<Duration> {
        self.offers.borrow().get(&thread).map(|offer| offer.patience)
    }

    pub fn is_followed(&self, inode: &Inode) -> bool {
        self.strays.borrow().contains_key(&inode.id.0)
    }

    /// The directory to which `thread` walks, if that is one of ours.
    pub fn goal_of(&self, thread: u32) -> Option<FileId> {
        self.offers.borrow().get(&thread).map(|offer| offer.inode.file.id)
    }

    /// Notes that `inode` is being followed because its dentry was dropped for the sake of `dir`.
    pub fn note_drop(&self, inode: &Inode, dir: FileId) {
        if let Some(stray) = self.strays.borrow_mut().get_mut(&inode.id.0) {
            stray.dropped_for.insert(dir);
        }
    }

    /// The inodes whose dentries were dropped for the sake of `dir`, and which may not have them back.
    pub fn dropped_for(&self, dir: FileId) -> Vec<NodeId> {
        let strays = self.strays.borrow();
        strays
            .iter()
            .filter(|(_, stray)| stray.dropped_for.contains(&dir))
            .map(|(id, _)| NodeId(*id))
            .collect()
    }

    fn was_given(&self, inode: &Inode, is_it: impl Fn(&Name, u32) -> bool) -> bool {
        let strays = self.strays.borrow();
        strays
            .get(&inode.id.0)
            .is_some_and(|stray| stray.given.iter().any(|(name, thread)| is_it(name, *thread)))
    }

    /// Whether the dentry of `inode` may be elsewhere than under the name that it has.
    pub fn is_adrift(&self, inode: &Inode) -> bool {
        self.was_given(inode, |name, _| Some(name) != inode.name().as_ref())
            || self.strays.borrow().get(&inode.id.0).is_some_and(|stray| stray.is_half_renamed)
    }

    pub fn was_given_as(&self, inode: &Inode, name: &Name) -> bool {
        self.was_given(inode, |given, _| given == name)
    }

    /// Whether `thread` has been given any stray. That may have failed, and used up its call's second try.
    pub fn has_fetched(&self, thread: u32) -> bool {
        self.strays.borrow().values().flat_map(|stray| &stray.given).any(|(_, fetcher)| *fetcher == thread)
    }

    /// Adds to a `round` that is about to make a try what has been asked for since its last.
    fn join(&self, inode: &Inode, round: &mut Round) {
        let mut strays = self.strays.borrow_mut();
        let stray = strays.get_mut(&inode.id.0).expect("it stays until its last round");
        let next = std::mem::take(&mut stray.next);
        stray.given_before = stray.given.len();
        round.guess = next.guess.or(round.guess.take());
        round.must_walk |= next.must_walk;
        round.waiting.retain(|tell| !tell.is_closed());
        round.waiting.extend(next.waiting);
    }

    /// Whether another round has been asked for.
    fn end_round(&self, inode: &Inode) -> bool {
        let mut strays = self.strays.borrow_mut();
        let stray = strays.get_mut(&inode.id.0).expect("it stays until its last round");
        stray.given.drain(..stray.given_before);
        !stray.next.waiting.is_empty() || strays.remove(&inode.id.0).is_none()
    }

    /// The inode to give `thread`, if it is one of ours and has found what it is after.
    pub fn offer(&self, thread: u32, name: &Name, found: FileId) -> Option<Rc<Inode>> {
        let mut offers = self.offers.borrow_mut();
        let offer = offers.get_mut(&thread)?;
        offer.made = (offer.inode.file.id == found && !offer.inode.is_forgotten()).then(|| name.clone());
        offer.made.as_ref()?;
        let mut strays = self.strays.borrow_mut();
        let stray = strays.get_mut(&offer.inode.id.0).expect("it stays until its last round");
        if !stray.given[..stray.given_before].contains(&(name.clone(), WALKER)) {
            stray.given.insert(0, (name.clone(), WALKER));
            stray.given_before += 1;
        }
        Some(offer.inode.clone())
    }
}

impl Adapter {
    /// Starts to bring the dentry of `inode` to where its directory is. The result is ready once it has been there at
    /// some moment after this call, or need not be. It is false if that cannot be done.
    pub(in crate::calls) fn follow(
        &self,
        inode: &Rc<Inode>,
        cause: Cause,
    ) -> impl Future<Output = bool> + use<> {
        let (mut strays, (tell, told)) = (self.following.strays.borrow_mut(), oneshot::channel());
        let Stray { next, given, is_half_renamed, .. } = strays.entry(inode.id.0).or_insert_with(|| {
            let this = self.this.upgrade().expect("it is in use");
            spawn(this.bring_home(inode.clone()));
            Stray::default()
        });
        next.waiting.retain(|tell| !tell.is_closed());
        next.waiting.push(tell);
        match cause {
            Cause::Moved(guess) => next.guess = guess.or(next.guess.take()),
            Cause::Dropped => next.must_walk = true,
            Cause::HalfRenamed => (next.must_walk, *is_half_renamed) = (true, true),
            Cause::Fetched(thread, name, place) => {
                (next.guess, next.must_walk) = (Some(place), true);
                given.push((name, thread));
            }
        }
        async { told.await.unwrap_or(false) }
    }

    /// Where the kernel has `inode`.
    pub(in crate::calls) fn place(&self, inode: &Inode) -> Option<Place> {
        let (parent, name) = inode.name()?;
        Some(Place { dir: inode.file.id, parent: self.file_of(parent)?, name: name.into() })
    }

    /// Where the kernel has last been given `dir`.
    pub(in crate::calls) fn known_place(&self, dir: FileId) -> Option<Place> {
        self.cache.file(dir)?.inodes().iter().rev().find_map(|inode| self.place(inode))
    }

    /// Runs rounds for `inode` until no more are asked for.
    async fn bring_home(self: Rc<Self>, inode: Rc<Inode>) {
        loop {
            let (mut round, mut pause) = (Round::default(), PAUSES[0]);
            let end = loop {
                self.following.join(&inode, &mut round);
                match self.try_to_move(&inode, &round).await {
                    Walk::Thwarted if !self.is_unmounted() => {
                        reached("the kernel could not move a dentry at once")
                    }
                    end => break end,
                }
                // A try that was thwarted at its very end may have moved it.
                round.must_walk = true;
                sleep(if self.following.gaps.are_being_made() { pause.min(gaps::POLL) } else { pause }).await;
                pause = (2 * pause).min(PAUSES[1]);
            };
            self.following.gaps.end(inode.id);
            if end == Walk::Impossible && self.is_misplaced(&inode, round.guess).await {
                self.hide(&inode).await;
            } else if end == Walk::Arrived {
                self.uncover_below(&inode);
            }
            round.waiting.into_iter().for_each(|tell| _ = tell.send(end == Walk::Arrived));
            if !self.following.end_round(&inode) {
                return;
            }
        }
    }

    /// Whether `inode` has another name than its directory. If that cannot be learnt, the last news of a move stands.
    async fn is_misplaced(&self, inode: &Inode, guess: Option<Place>) -> bool {
        match self.fs.place_of(inode.file.id, guess.clone().or_else(|| self.place(inode))).await {
            Ok(place) => place != self.place(inode),
            Err(Error::NotFound | Error::Stale) => false,
            Err(_) => guess.is_some() && guess != self.place(inode),
        }
    }

    async fn try_to_move(&self, inode: &Rc<Inode>, round: &Round) -> Walk {
        let (kernel, dir) = (&self.cache.kernel, inode.file.id);
        inode.file.receipts.wait(&**kernel).await;
        if inode.is_forgotten() {
            return Walk::Arrived;
        }
        failpoint("fuse.follow.begin").await;
        let began = now();
        let guess = round.guess.clone().or_else(|| self.place(inode));
        let found = match self.fs.place_of(dir, guess).await {
            // A path is as long as its user likes, so none is built for a directory that has stayed.
            Ok(Some(place))
                if !round.must_walk
                    && !inode.is_hidden.get()
                    && Some(&place) == self.place(inode).as_ref() =>
            {
                return Walk::Arrived;
            }
            Ok(place) => self.path_to(dir, place).await,
            Err(error) => Err(error),
        };
        let (place, path) = match found {
            Ok(Some((place, _))) if !round.must_walk && Some(&place) == self.place(inode).as_ref() => {
                return Walk::Arrived;
            }
            Ok(Some(found)) => found,
            // It has been removed, or else it or a directory above it has moved meanwhile.
            Err(Error::NotFound | Error::Stale) => {
                let exists = self.fs.getattr(dir).await.is_ok_and(|attr| attr.links > 0);
                return if exists { Walk::Thwarted } else { Walk::Impossible };
            }
            _ => return Walk::Impossible,
        };
        // The walk asks for the same names again. Where those are always slow to come, it must still get through.
        let patience = PATIENCE + began.elapsed();
        let (is_move, times_found) = (Some(place) != self.place(inode), inode.times_found.get());
        if is_move {
            inode.finders.wait(&**kernel).await;
        }
        if !self.cache.expire_name(inode).await {
            return Walk::Impossible;
        }
        let _turn = self.following.walks.acquire().await;
        let Some((thread, walk)) = kernel.walker(path).await else { return Walk::Thwarted };
        // The walk could find the dentry where it is about to be taken from.
        if self.following.being_renamed.borrow().contains(&inode.id) || !inode.file.receipts.are_in() {
            return Walk::Thwarted;
        }
        let before = inode.name();
        let offer = Offer { inode: inode.clone(), made: None, patience };
        self.following.offers.borrow_mut().insert(thread, offer);
        let end = walk.await;
        let made = self.following.offers.borrow_mut().remove(&thread).and_then(|offer| offer.made);
        match made {
            _ if inode.is_forgotten() => Walk::Arrived,
            // It was given the inode, so it has found a lock taken.
            Some(_) if end == Walk::Thwarted => {
                self.following.gaps.want(inode.id, inode.last_parent());
                end
            }
            _ if end != Walk::Arrived => end,
            // A reply with its old name may take effect after the walk, and so move it back.
            _ if is_move && inode.times_found.get() != times_found => Walk::Thwarted,
            // A rename here, which had looked it up before, may have moved it on.
            Some(name) if inode.name() == before || inode.name().is_none() => {
                self.arrive(inode, name);
                Walk::Arrived
            }
            _ => Walk::Thwarted,
        }
    }

    fn arrive(&self, inode: &Rc<Inode>, name: Name) {
        if inode.has_name(&name) {
            return;
        }
        self.cache.release_name(inode);
        let mut inodes = self.cache.inodes.borrow_mut();
        reached("the kernel followed a directory that had moved");
        count(&self.following.followed);
        if let Some(old) = inode.name() {
            inodes.take_name(&old);
            self.moves.note_former_name(&old, inode);
        }
        inodes.give_name(name, inode.clone());
    }

    /// Where `dir` is, and the names that lead there from the mount's root. `None` if it is not below that.
    pub(in crate::calls) async fn path_to(
        &self,
        mut dir: FileId,
        mut guess: Option<Place>,
    ) -> Result<Option<(Place, Vec<Bytes>)>, Error> {
        let (root, mut places, pace) = (self.file_of(NodeId::ROOT), Vec::new(), Pace::default());
        while Some(dir) != root {
            pace.step().await;
            let place = self.fs.place_of(dir, guess).await?.filter(|_| places.len() < DEPTH_MAX);
            let Some(place) = place else { return Ok(None) };
            (dir, guess) = (place.parent, self.known_place(place.parent));
            places.push(place);
        }
        let path = places.iter().rev().map(|place| Bytes::copy_from_slice(&place.name)).collect();
        Ok(places.into_iter().next().map(|place| (place, path)))
    }
}
