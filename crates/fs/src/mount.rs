//! A node's life: joining the cluster, the work it does in the background, and leaving.

use std::cell::{Cell, RefCell};
use std::rc::{Rc, Weak};
use std::time::Duration;

use allmend_cluster::{Cluster, RemappedDisk, Stopped};
use allmend_device::Disk;
use allmend_env::{self as env, Task, failpoint};
use allmend_format::Superblock;
use allmend_journal::Journal;
use allmend_locks::{Guard, Locks, Mode};
use futures::FutureExt;

use crate::blocks::BlockStore;
use crate::data::Buffered;
use crate::inode::{INODE_BYTES, InodeCache};
use crate::replay::replayer;
use crate::space::{Allocator, Unmapping};
use crate::volume::{Volume, read_durable};
use crate::{Error, Fs, Lock, Result, VolumeError, read_superblock};

/// A node that makes no headway with leaving for this long stops, and the others recover it.
const LEAVING_MAX: Duration = Duration::from_secs(30);

/// How to mount.
#[derive(Clone, Debug)]
pub struct Config {
    /// This node's name, address and timeouts.
    pub cluster: allmend_cluster::Config,
    /// When its journal commits and checkpoints.
    pub journal: allmend_journal::Config,
    /// The most memory for cached inodes, tree nodes, their locks, and the bytes of files.
    pub cache_bytes: usize,
    /// A stream of writes starts for the disk in pieces of this size.
    pub stride_bytes: usize,
    /// When free space goes back to a thin disk.
    pub unmapping: Unmapping,
    /// Whether it takes over a mount whose programs have files open. It then frees no orphan before
    /// [`Fs::reopened`] or [`Fs::inherit`].
    pub is_successor: bool,
}

impl Default for Config {
    fn default() -> Self {
        Self {
            cluster: Default::default(),
            journal: Default::default(),
            cache_bytes: 512 << 20,
            stride_bytes: 1 << 20,
            unmapping: Default::default(),
            is_successor: false,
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
}

impl Fs {
    /// Joins the cluster of the volume on `disk`, recovering first whatever stands in the way.
    #[allmend_env::boxed]
    pub async fn mount(disk: Disk, config: Config) -> Result<Rc<Self>, VolumeError> {
        let superblock = read_superblock(&disk).await?;
        // Whether a repair is still running shows only in joining, which replays nothing while the mark stands.
        superblock.features.check_known()?;
        let mounted = Rc::new(RefCell::new(Weak::new()));
        let replay = replayer(disk.clone(), mounted.clone());
        let rejoins = config.cluster.rejoins;
        let joining = allmend_cluster::Config {
            needs_ledger: true,
            is_successor: config.is_successor,
            ..config.cluster
        };
        let cluster = Cluster::join(disk.clone(), superblock, joining, replay).await?;
        // The volume may have grown meanwhile. From now on this node is in the view, and is told.
        let superblock = read_durable(&disk).await.inspect_err(|error| cluster.stop(error))?;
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
        let sizes = (config.cache_bytes, config.stride_bytes);
        let fs = Rc::new_cyclic(|this| Self::new(this, superblock, disk, cluster, journal, sizes));
        fs.orphans.spared.rejoins.set(rejoins);
        fs.orphans.spared.is_in_transit.set(config.is_successor);
        if fs.cluster.may_await_successor() {
            fs.orphans.spared.note_death(fs.cluster.me());
        }
        mounted.replace(Rc::downgrade(&fs));
        let watched = fs.clone();
        let watchdog = env::spawn(async move {
            match watched.journal.failed().await {
                error if error.is_fenced() => watched.cluster.stop_as_fenced(),
                error => watched.cluster.stop(error),
            }
        });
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
        (cache_bytes, stride_bytes): (usize, usize),
    ) -> Self {
        let locks = allmend_locks::Config { cached_max: (cache_bytes / 4 * 3 / INODE_BYTES).max(16) };
        let locks = Locks::start(cluster.clone(), locks, this.clone());
        let volume = Rc::new(Volume::new(superblock, disk, cluster, journal, locks, cache_bytes / 16 * 3));
        Self {
            this: this.clone(),
            store: BlockStore::new(volume.clone()),
            cache: InodeCache::new(Allocator::new(volume, this.clone()), this.clone(), cache_bytes),
            life: Life::default(),
            untold: RefCell::default(),
            shrinking: RefCell::default(),
            catching_up: Default::default(),
            cut_warnings: RefCell::default(),
            pageless: Default::default(),
            untailed: Default::default(),
            open_files: RefCell::default(),
            buffered: Buffered::new(stride_bytes),
            directories: Default::default(),
            advisory: Default::default(),
            serials: [0, 1].map(Cell::new),
            freed: Default::default(),
            held: Default::default(),
            trash: Default::default(),
            snapshots: Default::default(),
            new_users: Default::default(),
            arrivals: Default::default(),
            unregistered: Default::default(),
        }
    }

    /// Reads this slot's ledger, and starts to answer other nodes and to work in the background.
    async fn start(self: &Rc<Self>, unmapping: Unmapping) -> Result<()> {
        self.follow_superblock();
        self.serve_growth();
        self.serve_luns();
        self.serve_features();
        self.serve_totals();
        self.serve_directories();
        self.serve_advisory_locks();
        self.serve_extensions();
        self.serve_sizes();
        self.serve_cuts();
        self.serve_new_owners();
        self.serve_new_users();
        self.serve_writers_of_programs();
        self.serve_lost_copies();
        self.serve_moves();
        self.serve_renames_of_open_files();
        self.serve_freed_files();
        self.serve_held_files();
        self.serve_file_handles();
        let guard = self.take_lock(Lock::Ledger(self.cluster.me().slot).key(), Mode::Exclusive).await?;
        self.life.ledger_guard.replace(Some(guard));
        self.open_snapshots().await?;
        self.open_quotas().await?;
        self.open_ledger().await?;
        self.serve_reclaims();
        self.serve_returns();
        self.serve_trash();
        if self.disk.raw().capabilities().await.map_or(true, |it| it.unmap) {
            self.allocator().hear_of_full_disk();
            let tasks = [
                env::spawn(self.allocator().share_reserves()),
                env::spawn(self.allocator().unmap_free_space(unmapping)),
            ];
            self.life.tasks.borrow_mut().extend(tasks);
        }
        self.cluster.refuse_unserved();
        self.life.tasks.borrow_mut().extend([
            env::spawn(self.allocator().tend_pool()),
            env::spawn(self.allocator().tend_quarantine()),
            env::spawn(self.allocator().feed_waiters()),
            env::spawn(self.allocator().lead_reclaims()),
            env::spawn(self.allocator().follow_deaths()),
            env::spawn(self.allocator().report_totals()),
            env::spawn(self.clone().catch_up_after_deaths()),
            env::spawn(self.allocator().sweep_orphans()),
            env::spawn(self.allocator().adopt_ledgers()),
            env::spawn(self.clone().write_back_old()),
            env::spawn({
                let fs = self.clone();
                async move { fs.evict_overflow().await }
            }),
            env::spawn(self.clone().follow_unfinished_features()),
            env::spawn(self.clone().tend_quotas()),
            env::spawn(self.clone().file_notes()),
            env::spawn(self.clone().tend_trash()),
            env::spawn(self.clone().tend_snapshots()),
            env::spawn(self.clone().catch_up_on_extensions()),
        ]);
        Ok(())
    }

    /// Leaves cleanly, with nothing to replay. No call may be running or made afterwards.
    ///
    /// Background work ends first, and the search for space last, since all else may be waiting for that.
    #[allmend_env::boxed]
    pub async fn unmount(&self) -> Result<()> {
        let unmount = async {
            self.outlast_trusts().await;
            self.all_unmapped().await;
            Box::pin(self.file_fresh_notes()).await;
            self.turns.begin_leaving();
            let synced = self.sync().await;
            self.turns.outlast_background().await;
            self.sweep_last().await;
            self.lock_waits.outlast_all().await;
            self.turns.end_trading().await;
            // Whoever takes up the ledger may use all its blocks at once.
            self.end_quarantine().await?;
            Box::pin(self.pass_on_abandoned()).await;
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

    /// Returns once nothing has been committed for [`LEAVING_MAX`], and no lock that this node has long waited for has moved. Time in which the
    /// disk is away or owes an answer does not count, nor time in which a member is silent, since a leave may have to wait for either.
    async fn stuck_leaving(&self) {
        const STEP: Duration = Duration::from_millis(500);
        let headway = || {
            let longest = self.locks.waits().into_iter().next().filter(|wait| wait.waited >= STEP);
            (self.journal.last(), longest.map(|wait| (wait.key, wait.on)))
        };
        let (mut idle, mut last_change) = (Duration::ZERO, headway());
        while idle < LEAVING_MAX {
            env::sleep(STEP).await;
            let has_cause = self.cluster.lease_end() <= env::now()
                || self.disk.is_awaited()
                || self.cluster.view().members.iter().any(|member| member.standing.is_silent());
            if std::mem::replace(&mut last_change, headway()) != last_change {
                idle = Duration::ZERO;
            } else if !has_cause {
                idle += STEP;
            }
        }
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
    #[allmend_env::boxed]
    pub async fn stopped(&self) -> Stopped {
        self.cluster.stopped().await
    }
}
