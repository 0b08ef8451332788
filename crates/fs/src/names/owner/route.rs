//! Finding a directory's owner.
//!
//! An owner marks the lock *sticky*, and the lock manager then names it to whoever would be content with
//! that. The name is only a hint, so a node that is no longer the owner says so, and the requester looks
//! again. Whoever insists on the lock itself still gets it, which ends the ownership.

use std::cell::RefCell;
use std::time::Duration;

use allmend_env::{self as env, Instant};
use allmend_format::{FileId, NodeId};
use allmend_locks::{Guard, Mode};
use hashlink::LruCache;
use rustc_hash::FxBuildHasher;

use super::access::Describe;
use super::deadline::ClockReading;
use super::ownership::IDLE_AFTER;
use crate::names::Directories;
use crate::{Lock, Result};

/// After this many tries at owners, a call insists on the lock, under which it cannot lose a race.
pub const TRIES_MAX: u32 = 8;

/// An owner that answered this long ago is taken to be there still.
const JUST_NOW: Duration = Duration::from_millis(20);

/// After removing this many files in a row that it had just fetched, a node fetches the next one exclusively.
const REMOVALS_IN_A_ROW: u32 = 3;

/// The owners that this node has heard of.
pub struct Routes(RefCell<LruCache<FileId, Route, FxBuildHasher>>);

/// What this node knows of one directory's owner.
pub(super) struct Route {
    owner: NodeId,
    /// How often this node has turned to it, since [`Directories::take_busy_owners`] was last called.
    uses: u64,
    /// When it last answered a query.
    heard_at: Instant,
    /// Its clock, as of its last answer of any kind.
    clock: Option<ClockReading>,
    /// Whether no change has been sent to it since.
    is_fresh: bool,
    /// The last name that it called absent, and when it was asked.
    pub last_absent: Option<(Box<[u8]>, Instant)>,
    /// The last file that a lookup had to fetch, until it is removed.
    fetched: Option<FileId>,
    /// How many such files before it were removed, in a row.
    removals: u32,
    /// Whether the last lookup found a file that this node has been writing, as the first of a rename does.
    pub has_found_own: bool,
}

impl Route {
    /// Whether the owner has only just shown that it is alive, for a change that is about to be sent. Says so once.
    pub fn take_sign_of_life(&mut self) -> bool {
        self.has_found_own = false;
        std::mem::take(&mut self.is_fresh) && self.heard_at.elapsed() < JUST_NOW
    }
}

impl Default for Routes {
    fn default() -> Self {
        Self(RefCell::new(LruCache::with_hasher(4096, FxBuildHasher)))
    }
}

impl Routes {
    pub(super) fn with<T>(&self, dir: FileId, work: impl FnOnce(&mut Route) -> T) -> Option<T> {
        self.0.borrow_mut().get_mut(&dir).map(work)
    }

    pub(super) fn forget(&self, dir: FileId) {
        self.0.borrow_mut().remove(&dir);
    }

    pub(super) fn note_answer(&self, dir: FileId) {
        self.with(dir, |route| (route.heard_at, route.is_fresh) = (env::now(), true));
    }

    pub(super) fn clock(&self, dir: FileId, owner: NodeId) -> Option<ClockReading> {
        self.with(dir, |route| route.clock.filter(|_| route.owner == owner))?
    }

    pub(super) fn note_clock(&self, dir: FileId, owner: NodeId, reading: ClockReading) {
        self.with(dir, |route| route.clock = Some(reading).filter(|_| route.owner == owner));
    }

    fn note(&self, dir: FileId, owner: NodeId) {
        self.0.borrow_mut().insert(
            dir,
            Route {
                owner,
                uses: 0,
                heard_at: env::now(),
                clock: None,
                is_fresh: false,
                last_absent: None,
                fetched: None,
                removals: 0,
                has_found_own: false,
            },
        );
    }

    /// How a lookup in `dir` had best fetch `file`. A kernel looks a name up before it removes or replaces it, and to fetch
    /// the lock shared would then cost a second trip.
    pub fn mode_to_fetch(&self, dir: FileId, file: FileId) -> Mode {
        let is_doomed = self.with(dir, |route| {
            if route.fetched.replace(file).is_some() {
                route.removals = 0;
            }
            std::mem::take(&mut route.has_found_own) || route.removals >= REMOVALS_IN_A_ROW
        });
        if is_doomed == Some(true) { Mode::Exclusive } else { Mode::Shared }
    }

    /// Whether [`Self::mode_to_fetch`] may be about to say that the file is doomed.
    pub fn expects_removal(&self, dir: FileId) -> bool {
        self.with(dir, |route| route.has_found_own || route.removals >= REMOVALS_IN_A_ROW) == Some(true)
    }

    pub(super) fn note_removal(&self, dir: FileId, file: FileId) {
        self.with(dir, |route| {
            let was_fetched = route.fetched.take_if(|fetched| *fetched == file).is_some();
            route.removals = route.removals.saturating_add(was_fetched.into());
        });
    }
}

/// Where a directory's lock is.
pub enum LockOrOwner {
    Lock(Guard),
    Owner(NodeId),
}

impl Directories {
    /// The directories whose owners this node has turned to since the last call, and how often.
    pub fn take_busy_owners(&self) -> Vec<(FileId, u64)> {
        let mut routes = self.routes.0.borrow_mut();
        let used = routes.iter_mut().filter(|(_, route)| route.uses > 0);
        used.map(|(dir, route)| (*dir, std::mem::take(&mut route.uses))).collect()
    }

    /// Whether `dir` had an owner on another node when this one last heard.
    pub(in crate::names) fn is_owned_elsewhere(&self, dir: FileId) -> bool {
        self.routes.0.borrow().contains_key(&dir) && self.volume.locks.holds(Lock::File(dir).key()).is_none()
    }

    /// The node that owned `dir` when this one last heard, if that was another.
    pub(in crate::names) fn known_owner(&self, dir: FileId) -> Option<NodeId> {
        self.is_owned_elsewhere(dir).then(|| self.routes.with(dir, |route| route.owner))?
    }

    /// Takes the lock of `dir`, or names the node that is thought to own it. `tries` counts how often the
    /// caller has turned to an owner in vain.
    pub(in crate::names) async fn lock_or_owner(
        &self,
        dir: FileId,
        mode: Mode,
        tries: u32,
    ) -> Result<LockOrOwner> {
        match self.volume.locks.lock_cached(Lock::File(dir).key(), mode) {
            Some(guard) => Ok(LockOrOwner::Lock(guard)),
            None => Box::pin(self.fetch_lock_or_owner(dir, mode, tries >= TRIES_MAX)).await,
        }
    }

    /// The node that is thought to own `dir`, for a caller that wants to change it. Otherwise the lock is fetched.
    pub(in crate::names) async fn owner_of(&self, dir: FileId, tries: u32) -> Result<Option<NodeId>> {
        if self.volume.locks.holds(Lock::File(dir).key()) == Some(Mode::Exclusive) {
            return Ok(None);
        }
        Ok(match self.lock_or_owner(dir, Mode::Exclusive, tries).await? {
            LockOrOwner::Lock(_) => None,
            LockOrOwner::Owner(owner) => Some(owner),
        })
    }

    /// Sees, in the background, that `dir` still has an owner if none has been heard from for long. A node that
    /// knows all the names that it uses would otherwise never find out, nor let its kernel cache them.
    pub(super) fn check_route(&self, dir: FileId) {
        let is_due = |route: &mut Route| {
            let is_due = route.heard_at.elapsed() > IDLE_AFTER;
            if is_due {
                (route.heard_at, route.is_fresh) = (env::now(), false);
            }
            is_due.then_some(route.owner)
        };
        if let Some(owner) = self.routes.with(dir, is_due).flatten() {
            let dirs = self.strong();
            env::spawn(
                async move { drop(env::timeout(IDLE_AFTER, dirs.ask_owner(owner, dir, &Describe)).await) },
            );
        }
    }

    async fn fetch_lock_or_owner(&self, dir: FileId, mode: Mode, insists: bool) -> Result<LockOrOwner> {
        let (key, routes) = (Lock::File(dir).key(), &self.routes);
        let held = self.volume.locks.holds(key);
        let follow = |route: &mut Route| {
            route.uses += 1;
            route.owner
        };
        if let Some(owner) = (!insists && held.is_none()).then(|| routes.with(dir, follow)).flatten() {
            return Ok(LockOrOwner::Owner(owner));
        }
        let taken = match insists {
            true => Ok(self.volume.locks.lock(key, mode).await?),
            false => self.volume.locks.lock_or_holder(key, mode).await?,
        };
        let guard = match taken {
            Ok(guard) => guard,
            Err(owner) => {
                routes.note(dir, owner);
                return Ok(LockOrOwner::Owner(owner));
            }
        };
        routes.forget(dir);
        if mode == Mode::Shared || held == Some(Mode::Exclusive) {
            return Ok(LockOrOwner::Lock(guard));
        }
        let locked = self.inodes.load_exclusive(dir, guard).await?;
        self.own_if_in_demand(&locked).await?;
        Ok(LockOrOwner::Lock(locked.into_guard()))
    }

    /// The lock of `dir`, for another node's request, if this node is its owner.
    pub(super) async fn as_owner(&self, dir: FileId, mode: Mode) -> Option<Guard> {
        let key = Lock::File(dir).key();
        if !self.volume.locks.is_sticky(key) {
            return None;
        }
        self.volume.locks.lock_or_holder(key, mode).await.ok()?.ok()
    }
}
