//! The mounted volume, as the layers below present it: the superblock, the disk, this node's membership, its
//! journal and its locks.
//!
//! Every other part of the file system is built on this one, and it knows of none of them. It adds what they
//! all need: verified reads with a cache of tree nodes (`read`), questions to other nodes, and an orderly end
//! to background work. The rules for who may wait for what are in `order`.

mod geometry;
pub(crate) mod order;
mod read;

use std::cell::{Cell, RefCell};
use std::rc::{Rc, Weak};

use allmend_cluster::{Channel, Cluster, RemappedDisk, Standing, View};
use allmend_env as env;
use allmend_format::{BLOCK_BYTES, Block, BlockAddr, FileId, NodeId, Superblock};
use allmend_journal::{Journal, Lsn};
use allmend_locks::{Guard, Locks, Mode};
use futures::FutureExt;
use hashlink::LruCache;
use rustc_hash::FxBuildHasher;
use serde::Serialize;
use serde::de::DeserializeOwned;
use tokio::sync::{RwLock, RwLockReadGuard};

use self::geometry::Geometry;
pub(crate) use self::geometry::read_durable;
pub(crate) use self::read::READS_MAX;
use crate::peers::encode;
use crate::stats::Counters;
use crate::{Error, Lock, Result};

/// One node's access to the volume.
pub(crate) struct Volume {
    pub superblock: Geometry,
    pub disk: RemappedDisk,
    /// The same disk, for the contents of large files.
    pub data_disk: RemappedDisk,
    pub cluster: Cluster,
    pub journal: Journal,
    pub locks: Locks,
    pub counters: Counters,
    tree_nodes: RefCell<LruCache<BlockAddr, Block, FxBuildHasher>>,
    /// Read-locked by background work while it runs.
    background: RwLock<()>,
    is_leaving: Cell<bool>,
    /// Set once a write that had returned was lost because this node had been fenced.
    met_fence: Cell<bool>,
}

/// What to do about a lock that is in use, or held by a node that may be dead.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Busy {
    Skip,
    Wait,
    /// Wait, but only while every member is well.
    WaitForLiving,
}

impl Volume {
    pub fn new(
        superblock: Superblock,
        disk: RemappedDisk,
        cluster: Cluster,
        journal: Journal,
        locks: Locks,
        tree_cache_bytes: usize,
    ) -> Self {
        let tree_nodes = LruCache::with_hasher((tree_cache_bytes / BLOCK_BYTES).max(16), FxBuildHasher);
        Self {
            superblock: superblock.into(),
            data_disk: disk.for_data(),
            disk,
            cluster,
            journal,
            locks,
            counters: Counters::default(),
            tree_nodes: tree_nodes.into(),
            background: RwLock::default(),
            is_leaving: Cell::new(false),
            met_fence: Cell::new(false),
        }
    }

    pub fn root(&self) -> FileId {
        self.superblock.root()
    }

    /// Whether an id from the disk could be a file's at all.
    pub fn is_plausible(&self, file: FileId) -> bool {
        self.superblock.group_of(file.block().into()).is_some()
            && (file.creator().is_some() || file == FileId::offline(file.block()))
    }

    pub fn members(&self) -> Vec<NodeId> {
        self.cluster.view().members.iter().map(|member| member.node).collect()
    }

    /// Takes `lock` exclusively. `None` if it is in use and `busy` says not to wait for it.
    pub async fn lock_unless(&self, busy: Busy, lock: Lock) -> Result<Option<Guard>> {
        match (busy, lock) {
            (Busy::Skip, _) => {}
            (_, Lock::Group(_)) => order::assert_may_wait_for_space(),
            _ => order::assert_may_wait_for_lock(),
        }
        let (wait, mut views) = (self.locks.lock(lock.key(), Mode::Exclusive), self.cluster.views());
        match busy {
            Busy::Skip => drop(wait),
            Busy::Wait => return Ok(Some(wait.await?)),
            Busy::WaitForLiving => tokio::select! {
                biased;
                _ = views.wait_for(|view| is_stalled(view)) => {}
                guard = wait => return Ok(Some(guard?)),
            },
        }
        Ok(self.locks.try_lock(lock.key(), Mode::Exclusive).await?)
    }

    /// Fails if this node has lost the lock of `file` with its lease. The lease must be valid now.
    pub fn expect_not_void(&self, file: FileId) -> Result<()> {
        if self.locks.is_void(Lock::File(file).key()) { Err(Error::LeaseVoid) } else { Ok(()) }
    }

    /// Waits until the transaction `lsn` is durable. It costs next to nothing if it is already.
    pub async fn await_durable(&self, lsn: Lsn) -> Result<()> {
        if !self.journal.is_durable(lsn) {
            env::reached("an answer waited for a change to be durable");
            Box::pin(self.journal.durable(lsn)).await?;
        }
        Ok(())
    }

    /// Makes every transaction so far durable. Fails on a node that has stopped, whose buffers never will be.
    pub async fn commit_all(&self) -> Result<()> {
        self.journal.durable(self.journal.last()).await?;
        self.expect_running()
    }

    /// Fails on a node that has stopped, or is about to.
    pub fn expect_running(&self) -> Result<()> {
        self.expect_unfenced()?;
        self.cluster.why_stopped().map_or(Ok(()), |_| Err(Error::Stopped))
    }

    /// Fails once the fence has cost this node a buffer. Its files then lack writes that have returned, and
    /// it may be a moment before the cluster's layer hears of the fence and stops the node.
    pub fn expect_unfenced(&self) -> Result<()> {
        if self.met_fence.get() { Err(Error::Stopped) } else { Ok(()) }
    }

    /// Notes that the fence has cost this node a buffer.
    pub fn note_fenced(&self) {
        self.met_fence.set(true);
    }

    /// Permission for a piece of background work, which an unmount waits for. `None` once the node is going.
    pub fn background_turn(&self) -> Option<RwLockReadGuard<'_, ()>> {
        let is_going = self.is_leaving.get() || self.cluster.why_stopped().is_some();
        if is_going { None } else { self.background.try_read().ok() }
    }

    /// Lets no more background work begin.
    pub fn begin_leaving(&self) {
        self.is_leaving.set(true);
    }

    /// Waits for the background work that is under way.
    pub async fn background_ended(&self) {
        assert!(self.is_leaving.get(), "more could begin");
        drop(self.background.write().await);
    }

    /// Asks `node`. `None` if it has gone, or if what it said makes no sense.
    pub async fn ask<A: DeserializeOwned>(
        &self,
        node: NodeId,
        channel: Channel,
        question: &impl Serialize,
    ) -> Option<A> {
        let answer = self.cluster.call(node, channel, encode(question)).await.ok()?;
        postcard::from_bytes(&answer).ok()
    }

    /// [`Volume::ask`], which also gives up once `node` is suspected. It may still get the question.
    pub async fn ask_unless_silent<A: DeserializeOwned>(
        &self,
        node: NodeId,
        channel: Channel,
        question: &impl Serialize,
    ) -> Option<A> {
        let mut views = self.cluster.views();
        tokio::select! {
            biased;
            _ = views.wait_for(|view| view.standing(node).is_none_or(Standing::is_silent)) => None,
            answer = self.ask(node, channel, question) => answer,
        }
    }

    /// Has `answer` answer every question on `channel`, for as long as `part` lives.
    pub fn serve<P: 'static, Q: DeserializeOwned + 'static, A: Serialize>(
        &self,
        part: Weak<P>,
        channel: Channel,
        answer: impl AsyncFn(Rc<P>, NodeId, Q) -> A + Copy + 'static,
    ) {
        self.cluster.serve(channel, move |from, question| {
            let asked = part.upgrade().zip(postcard::from_bytes(&question).ok());
            async move {
                match asked {
                    Some((part, question)) => encode(&answer(part, from, question).await),
                    None => bytes::Bytes::new(),
                }
            }
            .boxed_local()
        });
    }
}

/// Whether some member may be holding locks that it will be slow to give up.
pub(crate) fn is_stalled(view: &View) -> bool {
    view.members.iter().any(|member| member.standing != Standing::Active)
}
