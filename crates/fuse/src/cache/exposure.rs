//! Keeping count of the pages that programs can reach without a request, which are those of open files.
//!
//! These *exposed* pages must go if the node loses its lease, and that takes time. So before any more are exposed:
//!
//! - their inode is posted for the watchdog;
//! - unless all can be dropped within the lease's margin, each of their files is pinned and the heartbeat has stated the
//!   time, so that other nodes will leave those files alone for that long;
//! - the oldest are dropped, if that time would pass [`Timing::DROP_TIME_MAX`].
//!
//! The kernel does not say which pages it has evicted, so the count is an upper bound.

use std::cell::{Cell, RefCell};
use std::collections::{BTreeMap, BTreeSet};
use std::rc::{Rc, Weak};
use std::time::Duration;

use allmend_cluster::{Cluster, Timing};
use allmend_env::{now, reached, sleep};
use allmend_format::Feature;
use allmend_fs::{Fs, PagesPin};
use futures::future::try_join_all;

use super::Cache;
use super::attributes::RETRY;
use super::inodes::Inode;
use super::pages::WHOLE_FILE;
use crate::kernel::Posted;

// What is assumed of a machine's speed. `journal/decisions/pages-of-a-dead-node.md` has the measured times.
const DROP_TIME_PER_GIB: Duration = Duration::from_secs(1);
const DROP_TIME_PER_FILE: Duration = Duration::from_micros(100);
/// The node itself needs a thread for each drop.
const DROP_TIME_PER_FILE_WITHOUT_WATCHDOG: Duration = Duration::from_millis(1);

const PINS_AT_ONCE: usize = 64;

/// The order in which inodes lose their pages if there are too many: whether those can be dirty, and then a serial number.
type Rank = (bool, u64);

/// All the inodes that have exposed pages, or are about to.
pub struct Exposures {
    cluster: Cluster,
    inodes: RefCell<BTreeMap<Rank, Weak<Inode>>>,
    unpinned: RefCell<BTreeSet<Rank>>,
    last_serial: Cell<u64>,
}

/// One inode's part in them.
pub struct Exposure {
    all: Rc<Exposures>,
    rank: Rank,
    drop_time: Duration,
    /// How many [`Permit`]s it has, and for how many bytes.
    permits: u32,
    permitted_bytes: u64,
    posted: Option<Posted>,
    pin: Option<PagesPin>,
}

/// Allows the pages of an inode, and so many bytes more, to become exposed while it lives.
pub struct Permit<'a>(&'a Inode, u64);

impl Drop for Permit<'_> {
    fn drop(&mut self) {
        if let Some(exposure) = &mut *self.0.exposure.borrow_mut() {
            exposure.permits -= 1;
            exposure.permitted_bytes -= self.1;
        }
        self.0.recount_exposure();
    }
}

impl Exposure {
    fn set_drop_time(&mut self, time: Duration) {
        let cluster = &self.all.cluster;
        cluster.set_drop_time(cluster.drop_time() + time - std::mem::replace(&mut self.drop_time, time));
    }
}

impl Drop for Exposure {
    fn drop(&mut self) {
        self.set_drop_time(Duration::ZERO);
        self.all.inodes.borrow_mut().remove(&self.rank);
        self.all.unpinned.borrow_mut().remove(&self.rank);
    }
}

impl Inode {
    /// Must be called when it has lost its pages, or a descriptor.
    pub fn recount_exposure(&self) {
        let mut slot = self.exposure.borrow_mut();
        let Some(exposure) = &mut *slot else { return };
        if let Some(record) =
            self.record.filter(|_| self.filled.is_empty() && !self.file.may_lack_write_backs())
            && now() <= exposure.all.cluster.lease_end() + Timing::LEASE_MARGIN
        {
            // A successor need not ask what a program may have seen in them.
            record.set_pages(None);
        }
        if exposure.permits == 0 && (self.opens.get() == 0 || self.filled.is_empty()) {
            *slot = None;
            return;
        }
        let gib = (self.filled.bytes_at_most() + exposure.permitted_bytes) as f64 / f64::from(1 << 30);
        let for_file =
            if exposure.posted.is_some() { DROP_TIME_PER_FILE } else { DROP_TIME_PER_FILE_WITHOUT_WATCHDOG };
        exposure.set_drop_time(for_file + DROP_TIME_PER_GIB.mul_f64(gib));
    }

    /// Counts its pages as exposed for good, if they are now. The node is about to forget descriptors that the kernel keeps.
    pub fn keep_exposure(&self) {
        self.exposure.borrow_mut().iter_mut().for_each(|exposure| exposure.permits += 1);
    }
}

impl Exposures {
    async fn pin_some(&self, fs: &Fs) -> allmend_fs::Result<()> {
        let inode_at = |rank| self.inodes.borrow()[rank].upgrade().expect("an exposure ends with its inode");
        let inodes: Vec<_> = self.unpinned.borrow().iter().take(PINS_AT_ONCE).map(inode_at).collect();
        let pin = async |inode: &Rc<Inode>| {
            let pin = fs.pin_pages(inode.file.id).await?;
            if let Some(exposure) = &mut *inode.exposure.borrow_mut() {
                self.unpinned.borrow_mut().remove(&exposure.rank);
                exposure.pin.get_or_insert(pin);
            }
            Ok(())
        };
        try_join_all(inodes.iter().map(pin)).await.map(drop)
    }
}

impl Cache {
    /// Waits until the pages that `inode` has, and `bytes` more, may be exposed under a lease.
    pub async fn permit_pages<'a>(
        &self,
        fs: &Fs,
        inode: &'a Rc<Inode>,
        bytes: u64,
    ) -> allmend_fs::Result<Permit<'a>> {
        let cluster = fs.cluster();
        let all = self.exposures.get_or_init(|| {
            let (inodes, unpinned, last_serial) = Default::default();
            Rc::new(Exposures { cluster: cluster.clone(), inodes, unpinned, last_serial })
        });
        let permit = self.count_in(all, inode, bytes);
        while cluster.drop_time() > Timing::DROP_TIME_FREE && cluster.has_feature(Feature::StatedLeases) {
            if cluster.drop_time() > Timing::DROP_TIME_MAX {
                Box::pin(self.drop_oldest_pages(all)).await;
            } else if !all.unpinned.borrow().is_empty() {
                Box::pin(all.pin_some(fs)).await?;
            } else if !cluster.is_drop_time_stated() {
                Box::pin(cluster.restate()).await?;
            } else {
                break;
            }
        }
        Ok(permit)
    }

    /// The same for an open, which exposes the pages that the kernel has kept. Those that it may not expose are dropped.
    pub async fn permit_open<'a>(&self, fs: &Fs, inode: &'a Rc<Inode>) -> Option<Permit<'a>> {
        if inode.filled.is_empty() {
            return None;
        }
        let permit = Box::pin(self.permit_pages(fs, inode, 0)).await.ok();
        if permit.is_none() || fs.cluster().lease_end() <= now() {
            self.drop_pages(&inode.file, WHOLE_FILE, |other| other.id == inode.id).await;
        }
        permit
    }

    fn count_in<'a>(&self, all: &Rc<Exposures>, inode: &'a Rc<Inode>, bytes: u64) -> Permit<'a> {
        let mut slot = inode.exposure.borrow_mut();
        let exposure = slot.get_or_insert_with(|| {
            all.last_serial.update(|serial| serial + 1);
            let rank = (inode.file.is_mapped(), all.last_serial.get());
            all.inodes.borrow_mut().insert(rank, Rc::downgrade(inode));
            all.unpinned.borrow_mut().insert(rank);
            Box::new(Exposure {
                all: all.clone(),
                rank,
                drop_time: Duration::ZERO,
                permits: 0,
                permitted_bytes: 0,
                posted: self.kernel.post_pages(inode.id, inode.file.is_mapped()),
                pin: None,
            })
        });
        exposure.permits += 1;
        exposure.permitted_bytes += bytes;
        drop(slot);
        inode.recount_exposure();
        Permit(inode, bytes)
    }

    async fn drop_oldest_pages(&self, all: &Exposures) {
        reached("a node had too many pages");
        let oldest = all.inodes.borrow().values().filter_map(Weak::upgrade).find(|it| !it.filled.is_empty());
        match oldest {
            Some(inode) => self.drop_pages(&inode.file, WHOLE_FILE, |other| other.id == inode.id).await,
            // All of them have yet to be filled.
            None => sleep(RETRY).await,
        }
    }
}
