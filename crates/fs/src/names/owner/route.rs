//! Finding a directory's owner, and reading the directory wherever its lock is.
//!
//! An owner marks the lock *sticky*, and the lock manager then names it to whoever would be content with that.
//! The name is only a hint, so a node that is no longer the owner says so, and the asker looks again. Whoever
//! insists on the lock itself still gets it, which ends the ownership.
//!
//! An owner tells other nodes only what is durable.

use std::cell::RefCell;
use std::rc::Rc;
use std::time::Duration;

use allmend_cluster::Blockage;
use allmend_env::{self as env, Instant};
use allmend_format::{FileId, NodeId};
use allmend_locks::{Guard, Mode};
use hashlink::LruCache;
use rustc_hash::FxBuildHasher;
use serde::de::DeserializeOwned;

use super::access::Describe;
use super::ownership::LULL;
use super::reading::Reading;
use crate::data::{Consulted, Inquiry};
use crate::inode::{Inode, Provisional};
use crate::peers::Question;
use crate::silent::restart_if_void;
use crate::{Fs, Lock, Result};

/// After this many tries at owners, a call insists on the lock, under which it cannot lose a race.
pub const TRIES_MAX: u32 = 8;

/// An owner that answered this long ago is taken to be there still.
const JUST_NOW: Duration = Duration::from_millis(20);

/// After waiting this long for an owner, a node checks that it is the owner still.
const PATIENCE: Duration = Duration::from_millis(250);

/// After removing this many files in a row that it had just fetched, a node fetches the next one exclusively.
const REMOVALS_IN_A_ROW: u32 = 3;

/// The owners that this node has heard of.
pub struct Routes(RefCell<LruCache<FileId, Route, FxBuildHasher>>);

/// What this node knows of one directory's owner.
pub(super) struct Route {
    owner: NodeId,
    /// How often this node has turned to it, since [`Fs::take_busy_owners`] was last called.
    uses: u64,
    /// When it last answered.
    heard_at: Instant,
    /// Whether it has died or left.
    has_gone: bool,
    /// When it was last asked only in order to see that it is the owner still.
    checked_at: Instant,
    /// Whether no change has been sent to it since.
    pub is_fresh: bool,
    /// For each kind of [`NewName`](super::NewName), how many more to ask about.
    pub wariness: [u8; 2],
    /// The last name that it called absent, and when it was asked.
    pub last_absent: Option<(Box<[u8]>, Instant)>,
    /// The last file that a lookup had to fetch, until it is removed.
    fetched: Option<FileId>,
    /// How many such files before it were removed, in a row.
    removals: u32,
    /// Whether the last lookup found a file that this node has been writing, as the first of a rename does.
    pub has_found_own: bool,
    /// A name that its caller has been seen to be removing, and then the file that was found under it.
    pub doomed_name: Option<Box<[u8]>>,
    pub doomed: Option<FileId>,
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

    /// For an owner that has gone. The lock manager is asked from now on, but until the lock has come, what is known of
    /// the directory without its owner is still used.
    pub(super) fn doubt(&self, dir: FileId) {
        self.with(dir, |route| route.has_gone = true);
    }

    /// Notes that `owner` has just made or refused a change in `dir`.
    pub(super) fn note_verdict(&self, dir: FileId, owner: NodeId) {
        self.with(dir, |route| (route.owner == owner).then(|| route.heard_at = env::now()));
    }

    fn note(&self, dir: FileId, owner: NodeId) {
        self.0.borrow_mut().insert(
            dir,
            Route {
                owner,
                uses: 0,
                heard_at: env::now(),
                has_gone: false,
                checked_at: Instant::ZERO,
                is_fresh: false,
                wariness: [0; 2],
                last_absent: None,
                fetched: None,
                removals: 0,
                has_found_own: false,
                doomed_name: None,
                doomed: None,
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
            std::mem::take(&mut route.has_found_own)
                || route.doomed == Some(file)
                || route.removals >= REMOVALS_IN_A_ROW
        });
        if is_doomed == Some(true) { Mode::Exclusive } else { Mode::Shared }
    }

    pub(super) fn note_removal(&self, dir: FileId, file: FileId) {
        self.with(dir, |route| {
            let was_fetched = route.fetched.take_if(|fetched| *fetched == file).is_some();
            route.removals = route.removals.saturating_add(was_fetched.into());
        });
    }
}

/// Where a directory's lock is.
pub enum Reach {
    Here(Guard),
    There(NodeId),
}

/// An inquiry as it travels. The answer is `None` from a node that does not have the file.
fn for_owner<Q: Inquiry>() -> Question<(FileId, Q), Answered<Q::Answer>> {
    Question::new(Q::CHANNEL)
}

type Answered<A> = (Option<A>, Reading);

impl Fs {
    /// The directories whose owners this node has turned to since the last call, and how often.
    pub fn take_busy_owners(&self) -> Vec<(FileId, u64)> {
        let mut routes = self.directories.routes.0.borrow_mut();
        let used = routes.iter_mut().filter(|(_, route)| route.uses > 0);
        used.map(|(dir, route)| (*dir, std::mem::take(&mut route.uses))).collect()
    }

    /// Whether `dir` had an owner on another node when this one last heard.
    pub(crate) fn is_owned_elsewhere(&self, dir: FileId) -> bool {
        self.directories.routes.0.borrow().contains_key(&dir)
            && self.locks.holds(Lock::File(dir).key()).is_none()
    }

    /// The other node that owns `dir`, if it has been heard from lately. This asks nobody.
    pub(crate) fn known_owner(&self, dir: FileId) -> Option<NodeId> {
        let follow = |route: &mut Route| {
            route.uses += 1;
            // An owner that has not been heard from for so long may have given the directory up, and died.
            let is_blocked = self.cluster.is_blocked(Blockage::Recovery(route.owner));
            (route.heard_at.elapsed() <= LULL && !route.has_gone && !is_blocked).then_some(route.owner)
        };
        self.is_owned_elsewhere(dir).then(|| self.directories.routes.with(dir, follow)?)?
    }

    /// Takes the lock of `dir`, or names the node that is thought to own it. `tries` counts how often the
    /// caller has turned to an owner in vain.
    pub(crate) async fn reach(&self, dir: FileId, mode: Mode, tries: u32) -> Result<Reach> {
        match self.locks.lock_cached(Lock::File(dir).key(), mode) {
            Some(guard) => Ok(Reach::Here(guard)),
            None => Box::pin(self.reach_slowly(dir, mode, tries >= TRIES_MAX)).await,
        }
    }

    /// The node that is thought to own `dir`, for a caller that wants to change it. Otherwise the lock is fetched.
    pub(crate) async fn owner_of(&self, dir: FileId, tries: u32) -> Result<Option<NodeId>> {
        if self.locks.holds(Lock::File(dir).key()) == Some(Mode::Exclusive) {
            return Ok(None);
        }
        Ok(match self.reach(dir, Mode::Exclusive, tries).await? {
            Reach::Here(_) => None,
            Reach::There(owner) => Some(owner),
        })
    }

    /// Sees, in the background, that `dir` still has an owner if none has been heard from for long. A node that
    /// knows all the names that it uses would otherwise never find out, nor let its kernel cache them.
    pub fn check_route(&self, dir: FileId) {
        let is_due = |route: &mut Route| {
            let is_due = route.heard_at.max(route.checked_at).elapsed() > LULL;
            if is_due {
                route.checked_at = env::now();
            }
            is_due.then_some(route.owner)
        };
        if let Some(owner) = self.directories.routes.with(dir, is_due).flatten() {
            let fs = self.strong();
            env::spawn(async move { env::pause_for(LULL, fs.ask_owner(owner, dir, &Describe)).await });
        }
    }

    async fn reach_slowly(&self, dir: FileId, mode: Mode, insists: bool) -> Result<Reach> {
        let (key, routes) = (Lock::File(dir).key(), &self.directories.routes);
        let (held, asked_at) = (self.locks.holds(key), env::now());
        let is_blocked = |owner| self.cluster.is_blocked(Blockage::Recovery(owner));
        if let Some(owner) = (!insists).then(|| self.known_owner(dir)).flatten() {
            return Ok(Reach::There(owner));
        }
        let taken = match insists {
            true => Ok(self.take_lock(key, mode).await?),
            false => self.unless_blocked(&[(key, mode)], self.locks.lock_or_holder(key, mode)).await?,
        };
        let guard = match taken {
            Ok(guard) => guard,
            Err(owner) if is_blocked(owner) => return Err(crate::Error::Blocked),
            Err(owner) => {
                routes.note(dir, owner);
                return Ok(Reach::There(owner));
            }
        };
        routes.forget(dir);
        if mode == Mode::Shared || held == Some(Mode::Exclusive) || self.locks.is_sticky(key) {
            return Ok(Reach::Here(guard));
        }
        let locked = self.load_exclusive(dir, guard).await?;
        self.own_if_in_demand(&locked, asked_at).await?;
        Ok(Reach::Here(locked.into_guard()))
    }

    /// Locks `file` to read it, unless it is a directory whose owner answers `question` instead.
    pub(crate) async fn consult<Q: Inquiry>(
        &self,
        provisional: &Provisional<'_>,
        file: FileId,
        question: &Q,
    ) -> Result<Consulted<Q::Answer>> {
        if let Some(locked) = self.shared_at_once(file) {
            return Ok(Consulted::Here(locked));
        }
        if !file.is_directory() {
            return self.consult_mapper(file, question).await;
        }
        Box::pin(self.consult_slowly(provisional, file, question)).await
    }

    async fn consult_slowly<Q: Inquiry>(
        &self,
        provisional: &Provisional<'_>,
        dir: FileId,
        question: &Q,
    ) -> Result<Consulted<Q::Answer>> {
        for tries in 0.. {
            match self.reach(dir, Mode::Shared, tries).await? {
                Reach::Here(guard) => {
                    let locked = match provisional
                        .load_part(dir, guard, |dir| question.last_change(self, dir))
                        .await
                    {
                        Err(crate::Error::LeaseVoid) => continue,
                        locked => locked?,
                    };
                    if !question.is_in_doubt(self, &locked).await? {
                        return Ok(Consulted::Here(locked));
                    }
                    drop(locked);
                    Box::pin(self.exclusive(dir)).await?;
                }
                Reach::There(owner) => {
                    let answer = tokio::select! {
                        biased;
                        answer = self.ask_owner(owner, dir, question) => answer,
                        () = self.disowned_by(owner, dir) => None,
                    };
                    if let Some(answer) = answer {
                        return Ok(Consulted::There(answer));
                    }
                }
            }
        }
        unreachable!("a node that insists gets the lock")
    }

    /// Returns once the lock manager says that `owner`, which is slow to answer, does not own `dir` any more.
    async fn disowned_by(&self, owner: NodeId, dir: FileId) {
        env::sleep(PATIENCE).await;
        let ask = || Box::pin(self.locks.lock_or_holder(Lock::File(dir).key(), Mode::Shared));
        while matches!(ask().await, Ok(Err(holder)) if holder == owner) {
            env::sleep(PATIENCE).await;
        }
        self.directories.routes.forget(dir);
    }

    /// Puts `question` to `owner`. `None` if that is the owner of `dir` no longer.
    pub(crate) async fn ask_owner<Q: Inquiry>(
        &self,
        owner: NodeId,
        dir: FileId,
        question: &Q,
    ) -> Option<Q::Answer> {
        let question = (dir, question);
        let answer = tokio::select! {
            biased;
            answer = self.ask_and_read_clock(owner, for_owner::<Q>(), &question) => answer,
            () = self.cluster.until_blocked(|| self.cluster.is_blocked(Blockage::Recovery(owner))) => None,
        };
        match answer {
            Some(Some(_)) => {
                _ = self.directories.routes.with(dir, |it| (it.heard_at, it.is_fresh) = (env::now(), true))
            }
            Some(None) => self.directories.routes.forget(dir),
            None => self.directories.routes.doubt(dir),
        }
        answer.flatten()
    }

    /// The answer to `question`. The inode comes with it if the answer was read here, and may be cached.
    pub(crate) async fn answer<Q: Inquiry>(
        &self,
        file: FileId,
        question: &Q,
    ) -> Result<(Q::Answer, Option<Rc<Inode>>)> {
        let answer =
            async |provisional: &Provisional<'_>| match self.consult(provisional, file, question).await? {
                Consulted::Here(locked) => {
                    let is_durable = self.journal.is_durable(self.needed_to_show(&locked));
                    Ok((question.answer(self, &locked).await?, is_durable.then(|| locked.inode.clone())))
                }
                Consulted::There(answer) => Ok((answer, None)),
            };
        restart_if_void(async || self.provisionally(&answer).await).await
    }

    /// The lock of `dir`, for another node's request, if this node is its owner.
    pub(super) async fn as_owner(&self, dir: FileId, mode: Mode) -> Option<Guard> {
        let key = Lock::File(dir).key();
        if !self.locks.is_sticky(key) {
            return None;
        }
        self.locks.lock_or_holder(key, mode).await.ok()?.ok()
    }

    /// Answers `Q` for the directories that this node owns.
    pub(super) fn serve_question<Q: Inquiry + DeserializeOwned + 'static>(&self) {
        self.serve(for_owner::<Q>(), async |fs, _, (dir, question): (FileId, Q)| {
            (fs.answer_as_owner(dir, &question).await, Reading::now())
        });
    }

    /// `None` unless this node owns `dir`, and after an error: the asker then takes the lock, and meets the error for itself.
    async fn answer_as_owner<Q: Inquiry>(&self, dir: FileId, question: &Q) -> Option<Q::Answer> {
        if !dir.is_directory() {
            return Box::pin(self.answer_as_mapper(dir, question)).await;
        }
        if Q::READS_ALL_NAMES {
            self.directories.hushes.outlast(dir).await;
        }
        let guard = self.as_owner(dir, Mode::Shared).await?;
        self.counters.questions_answered.update(|count| count + 1);
        let answer = self.provisionally(async |provisional| {
            let locked = provisional.load_part(dir, guard, |dir| question.last_change(self, dir)).await?;
            provisional.rest_on(question.last_change(self, &locked));
            let is_clear = matches!(question.is_in_doubt(self, &locked).await, Ok(false));
            let answer = question.answer(self, &locked).await.ok().filter(|_| is_clear);
            if answer.is_none() || !locked.ownership.is_worth_a_question() {
                locked.disown();
            }
            Ok(answer)
        });
        answer.await.ok()?
    }
}
