//! Reading a directory wherever its lock is. The same code answers a query under the lock here, or at the
//! owner.
//!
//! An owner tells other nodes only what is durable.

use std::rc::Rc;

use allmend_cluster::Channel;
use allmend_format::{FileId, NodeId};
use allmend_journal::Lsn;
use allmend_locks::Mode;
use serde::Serialize;
use serde::de::DeserializeOwned;

use super::LockOrOwner;
use super::deadline::{ClockReading, OwnerTime};
use crate::Result;
use crate::inode::{Inode, InodeCache, Provisional, Shared};
use crate::names::Directories;
use crate::silent::restart_if_void;
use crate::volume::Volume;

/// Something to read from a directory, on whichever node has its lock.
pub(crate) trait DirQuery: Serialize {
    const CHANNEL: Channel;
    /// Whether the answer could change when a prepared change of the directory is resolved.
    const NEEDS_RESOLVED: bool = true;
    type Answer: Serialize + DeserializeOwned;

    /// Reads the answer from `dir`, on the node that has it locked.
    async fn answer(&self, volume: &Volume, _: &InodeCache, dir: &Shared) -> Result<Self::Answer>;

    /// The last transaction that can have changed the answer.
    fn last_change(&self, _: &Volume, dir: &Inode) -> Lsn {
        dir.last_change.get()
    }
}

/// The two ways in which a directory can be read.
pub(in crate::names) enum ReadAt<A> {
    /// Under its lock, which is here. The query has not been put yet.
    Local(Shared),
    /// By its owner.
    Owner(A),
}

impl Directories {
    /// The answer to `query`. The inode comes with it if the answer was read here, and may be cached.
    pub async fn answer<Q: DirQuery>(
        &self,
        file: FileId,
        query: &Q,
    ) -> Result<(Q::Answer, Option<Rc<Inode>>)> {
        let answer =
            async |provisional: &Provisional<'_>| match self.lock_or_ask(provisional, file, query).await? {
                ReadAt::Local(locked) => {
                    let is_durable = self.volume.journal.is_durable(locked.rests_on.get());
                    Ok((
                        query.answer(&self.volume, &self.inodes, &locked).await?,
                        is_durable.then(|| locked.inode.clone()),
                    ))
                }
                ReadAt::Owner(answer) => Ok((answer, None)),
            };
        restart_if_void(async || self.inodes.provisionally(&answer).await).await
    }

    /// Locks `file` to read it, unless it is a directory whose owner answers `query` instead.
    pub(in crate::names) async fn lock_or_ask<Q: DirQuery>(
        &self,
        provisional: &Provisional<'_>,
        file: FileId,
        query: &Q,
    ) -> Result<ReadAt<Q::Answer>> {
        if let Some(locked) = self.inodes.shared_at_once(file) {
            return Ok(ReadAt::Local(locked));
        }
        if !file.is_directory() {
            return self.inodes.shared(file).await.map(ReadAt::Local);
        }
        Box::pin(self.lock_or_ask_slowly(provisional, file, query)).await
    }

    async fn lock_or_ask_slowly<Q: DirQuery>(
        &self,
        provisional: &Provisional<'_>,
        dir: FileId,
        query: &Q,
    ) -> Result<ReadAt<Q::Answer>> {
        for tries in 0.. {
            match self.lock_or_owner(dir, Mode::Shared, tries).await? {
                LockOrOwner::Lock(guard) => {
                    let mut locked = match provisional
                        .load_part(dir, guard, |dir| query.last_change(&self.volume, dir))
                        .await
                    {
                        Err(crate::Error::LeaseVoid) => continue,
                        locked => locked?,
                    };
                    if Q::NEEDS_RESOLVED && locked.is_prepared() {
                        drop(locked);
                        locked = Box::pin(self.inodes.shared(dir)).await?;
                    }
                    return Ok(ReadAt::Local(locked));
                }
                LockOrOwner::Owner(owner) => match self.ask_owner(owner, dir, query).await {
                    Some(answer) => return Ok(ReadAt::Owner(answer)),
                    None => continue,
                },
            }
        }
        unreachable!("a node that insists gets the lock")
    }

    /// Puts `query` to `owner`. `None` if that is the owner of `dir` no longer, or has fallen silent. It may have given
    /// the directory up long before, and only the lock's master can tell.
    pub(super) async fn ask_owner<Q: DirQuery>(
        &self,
        owner: NodeId,
        dir: FileId,
        query: &Q,
    ) -> Option<Q::Answer> {
        Some(self.ask_owner_timed(owner, dir, query).await?.0)
    }

    /// [`Directories::ask_owner`], which also returns what the owner's clock showed.
    pub(super) async fn ask_owner_timed<Q: DirQuery>(
        &self,
        owner: NodeId,
        dir: FileId,
        query: &Q,
    ) -> Option<(Q::Answer, ClockReading)> {
        let (routes, question) = (&self.routes, (dir, query));
        let Some(Some((answer, time))) = self.volume.ask_unless_silent(owner, Q::CHANNEL, &question).await
        else {
            routes.forget(dir);
            return None;
        };
        let reading = ClockReading::new(time);
        routes.note_answer(dir);
        routes.note_clock(dir, owner, reading);
        Some((answer, reading))
    }

    /// Answers `Q` for the directories that this node owns. For any other directory the answer is `None`.
    /// It is `None` after an error too: the requester then takes the lock, and meets the error for itself.
    pub fn serve_query<Q: DirQuery + DeserializeOwned + 'static>(&self) {
        self.volume.serve(self.this.clone(), Q::CHANNEL, async |dirs, _, (dir, query): (FileId, Q)| {
            let guard = dirs.as_owner(dir, Mode::Shared).await?;
            dirs.volume.counters.questions_answered.update(|count| count + 1);
            let answer = dirs.inodes.provisionally(async |provisional| {
                let locked =
                    provisional.load_part(dir, guard, |dir| query.last_change(&dirs.volume, dir)).await?;
                provisional.rest_on(query.last_change(&dirs.volume, &locked));
                let is_clear = !(Q::NEEDS_RESOLVED && locked.is_prepared());
                let answer =
                    query.answer(&dirs.volume, &dirs.inodes, &locked).await.ok().filter(|_| is_clear);
                if answer.is_none() || !locked.ownership.is_worth_a_question() {
                    locked.disown();
                }
                Ok(answer)
            });
            Some((answer.await.ok()??, OwnerTime::now()))
        });
    }
}
