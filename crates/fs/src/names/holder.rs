//! Hot directories: the lock stays where it is, and the questions travel.
//!
//! Passing a directory's lock costs three disk writes and a round of messages, one after another,
//! for every change. So a node that finds a directory in demand marks its lock *sticky* and becomes
//! its *holder*. The others then ask the holder, which answers many of them with one commit. Any
//! node can be a holder, for any number of directories, and file data never passes through it.
//!
//! A holder answers only with what is durable. Nothing that it says may be cached, since no recall
//! would come. Whoever needs the lock itself still gets it, and that ends the arrangement.

use std::cell::RefCell;
use std::rc::Rc;
use std::time::Duration;

use allmend_cluster::Channel;
use allmend_env::{self as env, Instant};
use allmend_format::{FileId, NodeId};
use allmend_locks::{Guard, Mode};
use hashlink::LruCache;
use rustc_hash::FxBuildHasher;
use serde::Serialize;
use serde::de::DeserializeOwned;

use super::make::Heritage;
use super::stillness::{Promise, Still};
use crate::inode::{Inode, Shared};
use crate::{Fs, Lock, Result};

/// A directory is in demand if a node has to fetch its lock to change it this soon after the last change.
const DEMAND: Duration = Duration::from_millis(20);

/// It stops being so when it has not changed for this long. Its readers are better off with a copy then.
pub const LULL: Duration = Duration::from_millis(250);

/// After being sent on this often, a node insists on the lock.
const REDIRECTS_MAX: u32 = 4;

/// The holders that this node has heard of.
pub(crate) struct Holders(RefCell<LruCache<FileId, Holder, FxBuildHasher>>);

struct Holder {
    node: NodeId,
    /// What the directory handed down when this node last made a file in it.
    heritage: Option<Rc<Heritage>>,
    still: Option<Still>,
}

impl Default for Holders {
    fn default() -> Self {
        Self(RefCell::new(LruCache::with_hasher(4096, FxBuildHasher)))
    }
}

impl Holders {
    fn node(&self, dir: FileId) -> Option<NodeId> {
        self.0.borrow_mut().get(&dir).map(|holder| holder.node)
    }

    pub(super) fn heritage(&self, dir: FileId) -> Option<Rc<Heritage>> {
        self.0.borrow().peek(&dir)?.heritage.clone()
    }

    /// Takes note of `promise`, and lets `note` add what came with it.
    pub(super) fn note_promise(
        &self,
        dir: FileId,
        promise: Option<Promise>,
        asked: Instant,
        note: impl FnOnce(&mut Still),
    ) {
        if let (Some(holder), Some(promise)) = (self.0.borrow_mut().get_mut(&dir), promise) {
            note(Still::renew(&mut holder.still, promise, asked));
        }
    }

    fn foregone<Q: Question>(&self, dir: FileId, question: &Q) -> Option<Q::Answer> {
        question.foregone(self.0.borrow().peek(&dir)?.still.as_ref().filter(|still| still.holds())?)
    }

    pub(super) fn note_heritage(&self, dir: FileId, heritage: Option<Rc<Heritage>>) {
        if let Some(holder) = self.0.borrow_mut().get_mut(&dir) {
            holder.heritage = heritage;
        }
    }

    pub(super) fn forget(&self, dir: FileId) {
        self.0.borrow_mut().remove(&dir);
    }
}

/// Where a directory's lock is.
pub(super) enum Reach {
    Here(Guard),
    There(NodeId),
}

/// Something to read from a directory, on whichever node has its lock.
pub(crate) trait Question: Serialize {
    const CHANNEL: Channel;
    type Answer: Serialize + DeserializeOwned;

    async fn answer(&self, fs: &Fs, dir: &Shared) -> Result<Self::Answer>;

    /// The answer, if it follows from what is known of a directory that holds still.
    fn foregone(&self, _: &Still) -> Option<Self::Answer> {
        None
    }

    /// Adds the answer to what is known.
    fn note(&self, _: &Self::Answer, _: &mut Still) {}
}

/// The two ways in which a directory can be read.
pub(crate) enum Consulted<A> {
    /// Under its lock, which is here. The question has not been put yet.
    Here(Shared),
    /// By its holder.
    There(A),
}

impl Fs {
    /// Locks `file` to read it, unless it is a directory whose holder answers `question` instead.
    pub(crate) async fn consult<Q: Question>(
        &self,
        file: FileId,
        question: &Q,
    ) -> Result<Consulted<Q::Answer>> {
        if let Some(locked) = self.shared_at_once(file) {
            return Ok(Consulted::Here(locked));
        }
        if !Lock::is_directory(file) {
            return self.shared(file).await.map(Consulted::Here);
        }
        Box::pin(self.consult_afar(file, question)).await
    }

    async fn consult_afar<Q: Question>(&self, dir: FileId, question: &Q) -> Result<Consulted<Q::Answer>> {
        if let Some(answer) = self.holders.foregone(dir, question) {
            return Ok(Consulted::There(answer));
        }
        for redirects in 0.. {
            let node = match self.reach(dir, Mode::Shared, redirects).await? {
                Reach::Here(guard) => return self.load_shared(dir, guard).await.map(Consulted::Here),
                Reach::There(node) => node,
            };
            let asked = env::now();
            if let Some(Some((answer, promise))) = self.ask(node, Q::CHANNEL, &(dir, question)).await {
                self.holders.note_promise(dir, promise, asked, |still| question.note(&answer, still));
                return Ok(Consulted::There(answer));
            }
            self.holders.forget(dir);
        }
        unreachable!("a node that insists gets the lock")
    }

    /// The answer to `question`, and the inode if it was read here.
    pub(crate) async fn answer<Q: Question>(
        &self,
        file: FileId,
        question: &Q,
    ) -> Result<(Q::Answer, Option<Rc<Inode>>)> {
        match self.consult(file, question).await? {
            Consulted::Here(locked) => {
                Ok((question.answer(self, &locked).await?, Some(locked.inode.clone())))
            }
            Consulted::There(answer) => Ok((answer, None)),
        }
    }

    /// Takes the lock of `dir`, or names the node that is thought to hold it.
    pub(super) async fn reach(&self, dir: FileId, mode: Mode, redirects: u32) -> Result<Reach> {
        if mode == Mode::Exclusive {
            self.next_beat(dir).await;
        }
        let key = Lock::File(dir).key();
        if let Some(guard) = self.locks.lock_cached(key, mode) {
            return Ok(Reach::Here(guard));
        }
        if redirects >= REDIRECTS_MAX {
            return Ok(Reach::Here(self.locks.lock(key, mode).await?));
        }
        if let Some(node) = self.holders.node(dir).filter(|_| self.locks.holds(key).is_none()) {
            return Ok(Reach::There(node));
        }
        let was_here = self.locks.holds(key) == Some(Mode::Exclusive);
        match self.locks.lock_or_holder(key, mode).await? {
            Ok(guard) if mode == Mode::Shared || was_here => Ok(Reach::Here(guard)),
            Ok(guard) => {
                let locked = self.load_exclusive(dir, guard).await?;
                if locked.unchanged_for() < DEMAND && locked.expect_directory().is_ok() {
                    env::reached("a directory got a holder");
                    self.counters.holderships.update(|count| count + 1);
                    locked.guard().set_sticky(true);
                }
                Ok(Reach::Here(locked.into_guard()))
            }
            Err(node) => {
                self.holders.0.borrow_mut().insert(dir, Holder { node, heritage: None, still: None });
                Ok(Reach::There(node))
            }
        }
    }

    /// Waits for the end of a stillness before the lock is taken, so that questions are answered meanwhile.
    pub(super) async fn next_beat(&self, dir: FileId) {
        let inode = self.inodes.borrow().get(&dir).cloned();
        if let Some(inode) = inode {
            inode.stillness_over().await;
        }
    }

    /// The lock of `dir`, for another node's request, if this node is its holder.
    pub(super) async fn as_holder(&self, dir: FileId, mode: Mode) -> Option<Guard> {
        let key = Lock::File(dir).key();
        if !self.locks.is_sticky(key) {
            return None;
        }
        self.locks.lock_or_holder(key, mode).await.ok()?.ok()
    }

    /// Answers `Q` for the directories that this node holds. To any other the answer is `None`, and
    /// so it is on an error, which the asker will meet for itself.
    pub(crate) fn serve_question<Q: Question + DeserializeOwned + 'static>(&self) {
        self.serve(Q::CHANNEL, async |fs, _, (dir, question): (FileId, Q)| {
            let arrived = env::now();
            let locked = fs.load_shared(dir, fs.as_holder(dir, Mode::Shared).await?).await.ok()?;
            let answer = question.answer(&fs, &locked).await.ok();
            if answer.is_none() || locked.unchanged_for() > LULL {
                locked.guard().set_sticky(false);
            }
            let (lsn, promise) = (locked.last_change.get(), Promise::of(&locked, arrived));
            drop(locked);
            fs.journal.durable(lsn).await.ok()?;
            fs.counters.questions_answered.update(|count| count + 1);
            Some((answer?, promise))
        });
    }
}
