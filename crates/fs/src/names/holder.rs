//! Hot directories: the lock stays where it is, and the questions travel.
//!
//! Passing a directory's lock costs three disk writes and a round of messages, one after another,
//! for every change. So a node that finds a directory in demand marks its lock *sticky* and becomes
//! its *holder*. The others then ask the holder, which answers many of them with one commit. Any
//! node can be a holder, for any number of directories, and file data never passes through it.
//!
//! A holder tells other nodes only what is durable. It also keeps a change that it made for another node
//! from its own callers until that is durable. No answer of a holder's may be cached, since no recall would
//! follow. Whoever needs the lock itself still gets it, and that ends the arrangement.

use std::cell::{Cell, RefCell};
use std::hash::BuildHasher;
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
use crate::inode::{Exclusive, Inode, Provisional, Shared};
use crate::{Fs, Lock, Result};

/// A directory is in demand if a node has to fetch its lock, in order to change it, this soon after the
/// last change. It is also in demand if others are queued for the lock, which covers the cases in which a
/// handoff takes longer than this or the clocks disagree.
const DEMAND: Duration = Duration::from_millis(20);

/// A holder gives up a directory that has not changed for this long. Its readers are then better off with a
/// copy each.
pub const LULL: Duration = Duration::from_millis(250);

/// A holder also gives up a directory that draws more questions than this for each change. By then the
/// questions cost as much as giving every reader a copy.
const QUESTIONS_PER_CHANGE: u32 = 128;

/// Questions come in bursts, so the questions that changes have earned can be saved up, to this many.
const ALLOWANCE_MAX: u32 = 16 * QUESTIONS_PER_CHANGE;

/// A holder that answered this long ago is taken to be there still.
const JUST_NOW: Duration = Duration::from_millis(5);

/// After being sent from one holder to another this often, a node insists on getting the lock.
pub(super) const REDIRECTS_MAX: u32 = 8;

/// What a holder keeps with a directory's inode.
#[derive(Default)]
pub(crate) struct Tenure {
    /// Until when more changes for other nodes are expected. The kernel may cache no answer meanwhile.
    pub swapped_until: Cell<Option<Instant>>,
    /// The latest changes for other nodes, as far back as one node asked for them all.
    pub streak: Cell<Option<Streak>>,
    /// How many more questions it will answer, unless it changes.
    allowance: Cell<u32>,
}

/// Changes that one node has had made in a row.
#[derive(Clone, Copy)]
pub(crate) struct Streak {
    pub node: NodeId,
    /// The directory's version after the last of them.
    pub version: u64,
    pub swaps: u32,
}

impl Tenure {
    pub fn note_change(&self) {
        self.allowance.update(|allowance| ALLOWANCE_MAX.min(allowance + QUESTIONS_PER_CHANGE));
    }

    pub fn expects_swaps(&self) -> bool {
        self.swapped_until.get().is_some_and(|until| env::now() < until)
    }
}

/// The holders that this node has heard of.
pub(crate) struct Holders(RefCell<LruCache<FileId, Holder, FxBuildHasher>>);

/// What this node knows of the node that holds one directory.
#[derive(Clone)]
pub(super) struct Holder {
    pub node: NodeId,
    /// What the directory handed down when this node last made a file in it.
    pub heritage: Option<Rc<Heritage>>,
    /// A name that it has just called absent, by its hash, and when.
    absent: Option<(u64, Instant)>,
    /// How often this node has turned to it, since [`Fs::take_busy_holders`] was last called.
    uses: u64,
}

impl Default for Holders {
    fn default() -> Self {
        Self(RefCell::new(LruCache::with_hasher(4096, FxBuildHasher)))
    }
}

impl Holders {
    /// The holder of `dir`, for a caller that is about to turn to it.
    pub(super) fn get(&self, dir: FileId) -> Option<Holder> {
        let mut holders = self.0.borrow_mut();
        let holder = holders.get_mut(&dir)?;
        holder.uses += 1;
        Some(holder.clone())
    }

    pub(super) fn has(&self, dir: FileId) -> bool {
        self.0.borrow().contains_key(&dir)
    }

    pub(super) fn note_heritage(&self, dir: FileId, heritage: Option<Rc<Heritage>>) {
        if let Some(holder) = self.0.borrow_mut().get_mut(&dir) {
            holder.heritage = heritage;
        }
    }

    pub(super) fn note_absent(&self, dir: FileId, name: &[u8]) {
        if let Some(holder) = self.0.borrow_mut().peek_mut(&dir) {
            holder.absent = Some((FxBuildHasher.hash_one(name), env::now()));
        }
    }

    /// Whether the holder of `dir` has only just called `name` absent. Says so once.
    pub(super) fn take_absent(&self, dir: FileId, name: &[u8]) -> bool {
        let absent = self.0.borrow_mut().peek_mut(&dir).and_then(|holder| holder.absent.take());
        absent.is_some_and(|(hash, heard)| hash == FxBuildHasher.hash_one(name) && heard.elapsed() < JUST_NOW)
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

    /// Reads the answer from `dir`, on the node that has it locked.
    async fn answer(&self, fs: &Fs, dir: &Shared) -> Result<Self::Answer>;
}

/// The two ways in which a directory can be read.
pub(crate) enum Consulted<A> {
    /// Under its lock, which is here. The question has not been put yet.
    Here(Shared),
    /// By its holder.
    There(A),
}

impl Fs {
    /// The directories whose holders this node has turned to since the last call, and how often.
    pub fn take_busy_holders(&self) -> Vec<(FileId, u64)> {
        let mut holders = self.directories.holders.0.borrow_mut();
        let used = holders.iter_mut().filter(|(_, holder)| holder.uses > 0);
        used.map(|(dir, holder)| (*dir, std::mem::take(&mut holder.uses))).collect()
    }

    /// Locks `file` to read it, unless it is a directory whose holder answers `question` instead.
    pub(crate) async fn consult<Q: Question>(
        &self,
        provisional: &Provisional<'_>,
        file: FileId,
        question: &Q,
    ) -> Result<Consulted<Q::Answer>> {
        if let Some(locked) = self.shared_at_once(file) {
            return Ok(Consulted::Here(locked));
        }
        if !file.is_directory() {
            return self.shared(file).await.map(Consulted::Here);
        }
        Box::pin(self.consult_afar(provisional, file, question)).await
    }

    async fn consult_afar<Q: Question>(
        &self,
        provisional: &Provisional<'_>,
        dir: FileId,
        question: &Q,
    ) -> Result<Consulted<Q::Answer>> {
        for redirects in 0.. {
            match self.reach(dir, Mode::Shared, redirects).await? {
                Reach::Here(guard) => {
                    let mut locked = provisional.load_shared(dir, guard).await?;
                    if locked.is_in_doubt() {
                        drop(locked);
                        locked = Box::pin(self.shared(dir)).await?;
                    }
                    return Ok(Consulted::Here(locked));
                }
                Reach::There(node) => match self.ask(node, Q::CHANNEL, &(dir, question)).await.flatten() {
                    Some(answer) => return Ok(Consulted::There(answer)),
                    None => self.directories.holders.forget(dir),
                },
            }
        }
        unreachable!("a node that insists gets the lock")
    }

    /// The answer to `question`. The inode comes with it if the answer was read here, and may be cached.
    pub(crate) async fn answer<Q: Question>(
        &self,
        file: FileId,
        question: &Q,
    ) -> Result<(Q::Answer, Option<Rc<Inode>>)> {
        self.provisionally(async |provisional| match self.consult(provisional, file, question).await? {
            Consulted::Here(locked) => {
                let is_durable = self.journal.is_durable(locked.rests_on.get());
                Ok((question.answer(self, &locked).await?, is_durable.then(|| locked.inode.clone())))
            }
            Consulted::There(answer) => Ok((answer, None)),
        })
        .await
    }

    /// Takes the lock of `dir`, or names the node that is thought to hold it. `redirects` counts the nodes
    /// that the caller has already been sent to in vain.
    pub(super) async fn reach(&self, dir: FileId, mode: Mode, redirects: u32) -> Result<Reach> {
        let key = Lock::File(dir).key();
        if let Some(guard) = self.locks.lock_cached(key, mode) {
            return Ok(Reach::Here(guard));
        }
        let insists = redirects >= REDIRECTS_MAX;
        if let Some(holder) =
            self.directories.holders.get(dir).filter(|_| !insists && self.locks.holds(key).is_none())
        {
            return Ok(Reach::There(holder.node));
        }
        let was_here = self.is_here(dir);
        let taken = match insists {
            true => Ok(self.locks.lock(key, mode).await?),
            false => self.locks.lock_or_holder(key, mode).await?,
        };
        match taken {
            Ok(guard) if mode == Mode::Shared || was_here => Ok(Reach::Here(guard)),
            Ok(guard) => {
                let locked = self.load_exclusive(dir, guard).await?;
                self.hold_if_in_demand(&locked);
                Ok(Reach::Here(locked.into_guard()))
            }
            Err(node) => {
                self.directories
                    .holders
                    .0
                    .borrow_mut()
                    .insert(dir, Holder { node, heritage: None, absent: None, uses: 0 });
                Ok(Reach::There(node))
            }
        }
    }

    /// Makes this node the holder of `dir` if that is in demand. Its lock has just been fetched in order to
    /// change it.
    pub(super) fn hold_if_in_demand(&self, dir: &Exclusive) {
        let is_in_demand = dir.guard().is_wanted() || dir.unchanged_for() < DEMAND;
        if is_in_demand && dir.expect_directory().is_ok() && !dir.is_in_doubt() {
            env::reached("a directory got a holder");
            self.counters.holderships.update(|count| count + 1);
            dir.tenure.note_change();
            dir.guard().set_sticky(true);
        }
    }

    /// Whether this node has the lock of `dir` exclusively.
    pub(super) fn is_here(&self, dir: FileId) -> bool {
        self.locks.holds(Lock::File(dir).key()) == Some(Mode::Exclusive)
    }

    /// The lock of `dir`, for another node's request, if this node is its holder.
    pub(super) async fn as_holder(&self, dir: FileId, mode: Mode) -> Option<Guard> {
        let key = Lock::File(dir).key();
        if !self.locks.is_sticky(key) {
            return None;
        }
        self.locks.lock_or_holder(key, mode).await.ok()?.ok()
    }

    /// Answers `Q` for the directories that this node holds. For any other directory the answer is `None`.
    /// It is `None` after an error too: the asker then takes the lock, and meets the error for itself.
    pub(crate) fn serve_question<Q: Question + DeserializeOwned + 'static>(&self) {
        self.serve(Q::CHANNEL, async |fs, _, (dir, question): (FileId, Q)| {
            let guard = fs.as_holder(dir, Mode::Shared).await?;
            let answer = fs.provisionally(async |provisional| {
                let locked = provisional.load_shared(dir, guard).await?;
                provisional.rest_on(locked.last_change.get());
                let answer = question.answer(&fs, &locked).await.ok().filter(|_| !locked.is_in_doubt());
                locked.tenure.allowance.update(|allowance| allowance.saturating_sub(1));
                if answer.is_none() || locked.unchanged_for() > LULL || locked.tenure.allowance.get() == 0 {
                    locked.guard().set_sticky(false);
                }
                Ok(answer)
            });
            fs.counters.questions_answered.update(|count| count + 1);
            answer.await.ok()?
        });
    }
}
