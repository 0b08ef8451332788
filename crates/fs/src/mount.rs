//! A node's life: joining the cluster, the work it does in the background, and leaving.

use std::cell::RefCell;
use std::rc::{Rc, Weak};

use allmend_cluster::{Cluster, RemappedDisk, Replay, Stopped};
use allmend_device::Disk;
use allmend_env::{self as env, Task, failpoint};
use allmend_format::{BLOCK_BYTES, Superblock};
use allmend_journal::{Journal, Replayed};
use allmend_locks::Locks;
use futures::FutureExt;

use crate::data::{FileData, Streaming};
use crate::inode::InodeCache;
use crate::names::Directories;
use crate::quota::Quotas;
use crate::space::{Allocator, Unmapping};
use crate::volume::{Volume, read_durable};
use crate::xattr::GetXattr;
use crate::{Error, Fs, Result, VolumeError, read_superblock};

/// What a cached inode costs: its block, and its entries here, in the lock cache and in the kernel's adapter.
const INODE_BYTES: usize = BLOCK_BYTES + 1024;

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
    /// How far streams are written behind and read ahead.
    pub streaming: Streaming,
}

impl Default for Config {
    fn default() -> Self {
        Self {
            cluster: Default::default(),
            journal: Default::default(),
            cache_bytes: 512 << 20,
            unmapping: Default::default(),
            streaming: Default::default(),
        }
    }
}

impl Fs {
    /// Joins the cluster of the volume on `disk`, recovering first whatever stands in the way.
    pub async fn mount(disk: Disk, config: Config) -> Result<Rc<Self>, VolumeError> {
        let superblock = read_superblock(&disk).await?;
        superblock.features.check_writable()?;
        let mounted = Rc::new(RefCell::new(Weak::new()));
        let replay = replayer(disk.clone(), mounted.clone());
        let cluster = Cluster::join(disk.clone(), superblock, config.cluster, replay).await?;
        // The volume may have grown meanwhile. From now on this node is in the view, and is told.
        let superblock = read_durable(&disk).await.inspect_err(|error| cluster.stop(error))?;
        let disk = RemappedDisk::of_member(&disk, &superblock, &cluster);
        let journal = Journal::open(disk.clone(), superblock.clone(), cluster.me(), config.journal).await;
        let journal = journal.inspect_err(|error| cluster.stop(error))?;
        let fs = Rc::new_cyclic(|this| {
            Self::new(this, superblock, disk, cluster, journal, config.cache_bytes, config.streaming)
        });
        mounted.replace(Rc::downgrade(&fs));
        let watched = fs.clone();
        let watchdog =
            env::spawn(async move { watched.volume.cluster.stop(watched.volume.journal.failed().await) });
        fs.tasks.borrow_mut().push(watchdog);
        let started = tokio::select! {
            biased;
            started = fs.start(config.unmapping) => started,
            // A dead node's journal cannot be replayed, so its locks will never come back. To wait for them
            // would also keep out `fsck`, which could repair the journal.
            error = fs.volume.cluster.recovery_stuck() => {
                fs.volume.cluster.stop(&error);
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
        streaming: Streaming,
    ) -> Self {
        let locks = allmend_locks::Config { cached_max: (cache_bytes / 4 * 3 / INODE_BYTES).max(16) };
        let locks = Locks::start(cluster.clone(), locks, this.clone());
        let volume = Rc::new(Volume::new(superblock, disk, cluster, journal, locks, cache_bytes / 4));
        let quotas = Quotas::new(volume.clone(), this.clone());
        let allocator = Rc::new(Allocator::new(volume.clone(), quotas.clone(), this.clone()));
        let inodes = InodeCache::new(volume.clone(), allocator.clone(), this.clone());
        let data = FileData::new(volume.clone(), allocator.clone(), inodes.clone(), streaming);
        Self {
            this: this.clone(),
            directories: Directories::new(volume.clone(), allocator.clone(), inodes.clone(), data.clone()),
            volume,
            quotas,
            allocator,
            inodes,
            tasks: RefCell::default(),
            data,
            advisory: Default::default(),
        }
    }

    /// Reads this slot's list, and starts to answer other nodes and to work in the background.
    async fn start(self: &Rc<Self>, unmapping: Unmapping) -> Result<()> {
        self.serve_growth();
        self.serve_handles();
        self.directories.serve();
        self.directories.serve_query::<GetXattr>();
        self.serve_advisory_locks();
        self.data.serve_extensions();
        self.open_quotas().await?;
        let allocator_tasks = self.allocator.start(unmapping).await?;
        self.tasks.borrow_mut().extend(allocator_tasks);
        self.tasks
            .borrow_mut()
            .extend([env::spawn(self.data.clone().write_back_old()), env::spawn(self.clone().tend_quotas())]);
        Ok(())
    }

    /// Leaves cleanly, with nothing to replay. No call may be running or made afterwards.
    pub async fn unmount(&self) -> Result<()> {
        let unmount = async {
            self.volume.begin_leaving();
            let synced = self.sync().await;
            self.volume.background_ended().await;
            self.allocator.sweep_last().await;
            failpoint("fs.unmount.before_leave").await;
            self.leave().await.and(synced)
        };
        let has_failed = self.volume.cluster.stopped().map(|why| why != Stopped::Left);
        tokio::select! {
            biased;
            unmounted = unmount => unmounted,
            true = has_failed => Err(Error::Stopped),
        }
    }

    /// Gives up the locks, empties the journal and frees the slot.
    async fn leave(&self) -> Result<()> {
        self.allocator.unlock_slot_list();
        self.inodes.set_kernel_cache(None);
        self.volume.locks.leave().await;
        self.tasks.take().iter().for_each(Task::abort);
        self.volume.journal.close().await.inspect_err(|error| self.volume.cluster.stop(error))?;
        self.volume.cluster.leave().await;
        Ok(())
    }

    /// Waits until this node is no longer a member. Every call fails from then on.
    pub async fn stopped(&self) -> Stopped {
        self.volume.cluster.stopped().await
    }
}

/// The step of a recovery that replays a dead node's journal. The cluster calls it once the node is fenced.
fn replayer(disk: Disk, mounted: Rc<RefCell<Weak<Fs>>>) -> Replay {
    Rc::new(move |fenced| {
        let (disk, mounted) = (disk.clone(), mounted.borrow().clone());
        async move {
            let superblock =
                superblock_for_replay(&disk, &mounted).await.map_err(|error| error.to_string())?;
            let Replayed { journal_bytes, blocks } = allmend_journal::replay(&disk, &superblock, &fenced)
                .await
                .map_err(|error| error.to_string())?;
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
            Ok(Superblock::clone(&fs.volume.superblock))
        }
        (read, _) => read,
    }
}
