//! A node's life: joining the cluster, the work it does in the background, and leaving.

use std::cell::{Cell, RefCell};
use std::rc::{Rc, Weak};
use std::time::Duration;

use allmend_cluster::{Cluster, RemappedDisk, Replay, Stopped};
use allmend_device::Disk;
use allmend_env::{self as env, Task, failpoint};
use allmend_format::group::BITMAP_BLOCKS;
use allmend_format::{BLOCK_BYTES, GroupId, Superblock};
use allmend_journal::{Journal, Replayed};
use allmend_locks::{Guard, Locks, Mode};
use futures::FutureExt;
use hashlink::LruCache;
use rustc_hash::FxBuildHasher;
use tokio::sync::{RwLock, RwLockReadGuard};

use crate::space::{Ledger, Pool, Unmapping};
use crate::{Error, Fs, Lock, Result, VolumeError, geometry, read_superblock};

/// What a cached inode costs: its block, and its entries here, in the lock cache and in the kernel's adapter.
const INODE_BYTES: usize = BLOCK_BYTES + 1024;

/// A node that makes no headway with leaving for this long stops, and the others recover it.
const LEAVING_MAX: Duration = Duration::from_secs(30);

/// How long the news of a fence or of a failed journal may take to stop the node.
const STOPPING_MAX: Duration = Duration::from_secs(5);

/// How long the other nodes have to make room on a thin disk, before a replay is tried again.
const REPLAY_PAUSE: Duration = Duration::from_millis(200);

/// How to mount.
#[derive(Clone, Debug)]
pub struct Config {
    /// This node's name, address and timeouts.
    pub cluster: allmend_cluster::Config,
    /// When its journal commits and checkpoints.
    pub journal: allmend_journal::Config,
    /// The most memory for cached inodes, tree nodes and their locks.
    pub cache_bytes: usize,
    /// When free space goes back to a thin disk.
    pub unmapping: Unmapping,
}

impl Default for Config {
    fn default() -> Self {
        Self {
            cluster: Default::default(),
            journal: Default::default(),
            cache_bytes: 512 << 20,
            unmapping: Default::default(),
        }
    }
}

/// What an unmount has to end.
#[derive(Default)]
pub(crate) struct Life {
    /// The background tasks.
    tasks: RefCell<Vec<Task<()>>>,
    /// The lock on this node's own ledger, which it holds while it is mounted.
    ledger_guard: RefCell<Option<Guard>>,
    /// Read-locked by background work while it runs.
    turns: RwLock<()>,
    leaving: Cell<bool>,
    /// Read-locked by the work that finds space, for this node or in another's round.
    trading_turns: RwLock<()>,
    has_left_off_trading: Cell<bool>,
}

impl Fs {
    /// Joins the cluster of the volume on `disk`, recovering first whatever stands in the way.
    pub async fn mount(disk: Disk, config: Config) -> Result<Rc<Self>, VolumeError> {
        let superblock = read_superblock(&disk).await?;
        // Whether a repair is still running shows only in joining, which replays nothing while the mark stands.
        superblock.features.check_known()?;
        let mounted = Rc::new(RefCell::new(Weak::new()));
        let replay = replayer(disk.clone(), mounted.clone());
        let cluster = Cluster::join(disk.clone(), superblock, config.cluster, replay).await?;
        // The volume may have grown meanwhile. From now on this node is in the view, and is told.
        let superblock = geometry::read_durable(&disk).await.inspect_err(|error| cluster.stop(error))?;
        // A repair may have begun, and died.
        if let Err(error) = superblock.features.check_writable() {
            cluster.leave().await;
            return Err(error.into());
        }
        // Or it has ended, and moved the sectors through which this node has joined.
        if !superblock.moved_sectors().eq(cluster.superblock().moved_sectors()) {
            let error = allmend_cluster::Error::Exclusive;
            cluster.stop(&error);
            return Err(error.into());
        }
        cluster.learn_features(superblock.features).await;
        let disk = RemappedDisk::of_member(&disk, &superblock, &cluster);
        let journal = Journal::open(disk.clone(), superblock.clone(), cluster.me(), config.journal).await;
        let journal = journal.inspect_err(|error| cluster.stop(error))?;
        let fs =
            Rc::new_cyclic(|this| Self::new(this, superblock, disk, cluster, journal, config.cache_bytes));
        mounted.replace(Rc::downgrade(&fs));
        let watched = fs.clone();
        let watchdog = env::spawn(async move { watched.cluster.stop(watched.journal.failed().await) });
        fs.life.tasks.borrow_mut().push(watchdog);
        let started = tokio::select! {
            biased;
            started = fs.start(config.unmapping) => started,
            // A dead node's journal cannot be replayed, so its locks will never come back. To wait for them
            // would also keep out `fsck`, which could repair the journal.
            error = fs.cluster.recovery_stuck() => {
                fs.cluster.stop(&error);
                return Err(error.into());
            }
        };
        if let Err(error) = started {
            _ = fs.leave().await;
            return Err(error.into());
        }
        Ok(fs)
    }

    fn new(
        this: &Weak<Self>,
        superblock: Superblock,
        disk: RemappedDisk,
        cluster: Cluster,
        journal: Journal,
        cache_bytes: usize,
    ) -> Self {
        let slot = cluster.me().slot;
        // All pools together hold a small part of the volume, and each slot starts in groups of its own.
        let pool_blocks =
            (superblock.space_blocks() / u64::from(superblock.slots) / 64).clamp(64, 2 * BITMAP_BLOCKS);
        let home_group = GroupId(superblock.open_groups * u32::from(slot.0) / u32::from(superblock.slots));
        let locks = allmend_locks::Config { cached_max: (cache_bytes / 4 * 3 / INODE_BYTES).max(16) };
        Self {
            this: this.clone(),
            locks: Locks::start(cluster.clone(), locks, this.clone()),
            kernel: RefCell::default(),
            life: Life::default(),
            untold: RefCell::default(),
            inodes: RefCell::default(),
            nodes: RefCell::new(LruCache::with_hasher(
                (cache_bytes / 4 / BLOCK_BYTES).max(16),
                FxBuildHasher,
            )),

            unreadable: RefCell::default(),
            open_files: RefCell::default(),
            buffered: Default::default(),
            prefetched: Default::default(),
            directories: Default::default(),
            advisory: Default::default(),
            serials: [0, 1].map(Cell::new),
            ledger: RefCell::new(Ledger::unread(&superblock, slot)),
            pool: Pool::new(pool_blocks, home_group),
            orphans: Default::default(),
            freed: Default::default(),
            lock_waits: Default::default(),
            census: Default::default(),
            counters: Default::default(),
            superblock: superblock.into(),
            disk,
            cluster,
            journal,
        }
    }

    /// Reads this slot's ledger, and starts to answer other nodes and to work in the background.
    async fn start(self: &Rc<Self>, unmapping: Unmapping) -> Result<()> {
        self.follow_superblock();
        self.serve_growth();
        self.serve_features();
        self.serve_totals();
        self.serve_directories();
        self.serve_advisory_locks();
        self.serve_extensions();
        self.serve_new_owners();
        self.serve_writers_of_programs();
        self.serve_moves();
        self.serve_freed_files();
        let guard = self.take_lock(Lock::Ledger(self.cluster.me().slot).key(), Mode::Exclusive).await?;
        self.life.ledger_guard.replace(Some(guard));
        self.open_ledger().await?;
        self.serve_reclaims();
        if self.disk.raw().capabilities().await.map_or(true, |it| it.unmap) {
            let tasks = [
                env::spawn(self.clone().share_reserves()),
                env::spawn(self.clone().unmap_free_space(unmapping)),
            ];
            self.life.tasks.borrow_mut().extend(tasks);
        }
        self.life.tasks.borrow_mut().extend([
            env::spawn(self.clone().tend_pool()),
            env::spawn(self.clone().tend_quarantine()),
            env::spawn(self.clone().feed_waiters()),
            env::spawn(self.clone().lead_reclaims()),
            env::spawn(self.clone().sweep_orphans()),
            env::spawn(self.clone().adopt_ledgers()),
            env::spawn(self.clone().write_back_old()),
            env::spawn(self.clone().catch_up_on_extensions()),
        ]);
        Ok(())
    }

    /// Leaves cleanly, with nothing to replay. No call may be running or made afterwards.
    ///
    /// Background work ends first, and the search for space last, since all else may be waiting for that.
    pub async fn unmount(&self) -> Result<()> {
        let unmount = async {
            self.life.leaving.set(true);
            let synced = self.sync().await;
            drop(self.life.turns.write().await);
            self.sweep_last().await;
            self.lock_waits.outlast_all().await;
            self.life.has_left_off_trading.set(true);
            drop(self.life.trading_turns.write().await);
            // Whoever takes up the ledger may use all its blocks at once.
            self.end_quarantine().await?;
            failpoint("fs.unmount.before_leave").await;
            self.leave().await.and(synced)
        };
        let has_failed = self.cluster.stopped().map(|why| why != Stopped::Left);
        tokio::select! {
            biased;
            unmounted = unmount => unmounted,
            true = has_failed => Err(Error::Stopped),
            () = self.stuck_leaving() => {
                self.cluster.stop("this node could not leave, and has stopped so that the others can recover it");
                Err(Error::Stopped)
            }
        }
    }

    /// Returns once nothing has been committed for [`LEAVING_MAX`]. Time in which the disk is away or owes an answer does
    /// not count, nor time in which a member is silent, since a leave may have to wait for either.
    async fn stuck_leaving(&self) {
        const STEP: Duration = Duration::from_millis(500);
        let (mut idle, mut last_change) = (Duration::ZERO, self.journal.last());
        while idle < LEAVING_MAX {
            env::sleep(STEP).await;
            let has_cause = self.cluster.lease_end() <= env::now()
                || self.disk.is_awaited()
                || self.cluster.view().members.iter().any(|member| member.standing.is_silent());
            if std::mem::replace(&mut last_change, self.journal.last()) != last_change {
                idle = Duration::ZERO;
            } else if !has_cause {
                idle += STEP;
            }
        }
    }

    /// Never returns. It is for a node that is stopping, and must not say what its replay could prove wrong. Whoever
    /// waits for the answer, or for a turn or a lock that the caller has, is released when the node has gone. So if
    /// the node is not going after all, this stops it.
    pub(crate) async fn fall_silent<T>(&self) -> T {
        let is_stopped = env::timeout(STOPPING_MAX, self.cluster.stopped()).await.is_ok();
        if !is_stopped && !self.life.has_left_off_trading.get() {
            self.cluster.stop("this node can no longer answer the others");
        }
        std::future::pending().await
    }

    /// Gives up the locks, empties the journal and frees the slot.
    async fn leave(&self) -> Result<()> {
        self.life.ledger_guard.take();
        self.kernel.take();
        self.locks.leave().await;
        self.life.tasks.take().iter().for_each(Task::abort);
        let closed = tokio::select! {
            biased;
            closed = self.journal.close() => closed,
            never = self.ask_while_starved() => never,
        };
        closed.inspect_err(|error| self.cluster.stop(error))?;
        self.cluster.leave().await;
        Ok(())
    }

    /// Waits until this node is no longer a member. Every call fails from then on.
    pub async fn stopped(&self) -> Stopped {
        self.cluster.stopped().await
    }

    /// Permission for a piece of background work, which an unmount waits for. `None` once the node is going.
    pub(crate) fn background_turn(&self) -> Option<RwLockReadGuard<'_, ()>> {
        let is_going = self.life.leaving.get() || self.cluster.why_stopped().is_some();
        if is_going { None } else { self.life.turns.try_read().ok() }
    }

    /// The same for the work that finds space. That goes on until all other work has ended, which may be waiting for
    /// space, or for a lock whose holder is. It must itself wait for no file's lock.
    pub(crate) fn trading_turn(&self) -> Option<RwLockReadGuard<'_, ()>> {
        if self.is_trading() { self.life.trading_turns.try_read().ok() } else { None }
    }

    pub(crate) fn is_trading(&self) -> bool {
        !self.life.has_left_off_trading.get() && self.cluster.why_stopped().is_none()
    }
}

/// The step of a recovery that replays a dead node's journal. The cluster calls it once the node is fenced.
fn replayer(disk: Disk, mounted: Rc<RefCell<Weak<Fs>>>) -> Replay {
    Rc::new(move |fenced| {
        let (disk, mounted) = (disk.clone(), mounted.borrow().clone());
        async move {
            let superblock =
                superblock_for_replay(&disk, &mounted).await.map_err(|error| error.to_string())?;
            superblock.features.check_writable().map_err(|error| error.to_string())?;
            let Replayed { journal_bytes, blocks } = loop {
                match (allmend_journal::replay(&disk, &superblock, &fenced).await, mounted.upgrade()) {
                    (Err(allmend_journal::Error::Disk(allmend_device::Error::NoSpace)), Some(fs)) => {
                        tracing::error!(
                            "the thin disk has no room to replay node {}; enlarge its storage",
                            fenced.node()
                        );
                        fs.ask_for_room_on_disk();
                    }
                    (replayed, _) => break replayed.map_err(|error| error.to_string())?,
                }
                env::sleep(REPLAY_PAUSE).await;
            };
            tracing::info!(
                "node {}: replayed {journal_bytes} bytes of journal into {blocks} blocks",
                fenced.node()
            );
            Ok(())
        }
        .boxed_local()
    })
}

/// A superblock that covers every slot and group that a dead node can have used.
///
/// A node that is still joining has not been told of the growth that the dead one knew of, and must ask the
/// disk. A member has heard of everything before it was opened, so it can do without.
async fn superblock_for_replay(disk: &Disk, mounted: &Weak<Fs>) -> Result<Superblock, VolumeError> {
    match (read_superblock(disk).await, mounted.upgrade()) {
        (Err(error), Some(fs)) if !matches!(error, VolumeError::Disk(allmend_device::Error::Fenced)) => {
            tracing::error!("replaying by the superblock in memory, since the disk's is of no use: {error}");
            Ok(Superblock::clone(&fs.superblock))
        }
        (read, _) => read,
    }
}
