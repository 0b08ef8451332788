//! Keeping count of the pages that programs can reach without a request, which are those of open files.
//!
//! These *exposed* pages must go if the node loses its lease, and that takes time. So before any more are exposed:
//!
//! - their inode is posted for the watchdog;
//! - unless all can be dropped within the lease's margin, their files are pinned and the heartbeat has stated the time, so
//!   that other nodes will leave those files alone for that long. A pin takes a round trip, and can keep a writer waiting. So the
//!   smallest files that only `read` seems to use do without, as far as the margin goes. The watchdog drops them apart from the others;
//! - the oldest are dropped, if that time would pass [`Timing::DROP_TIME_MAX`].
//!
//! A recall and a takeover wait for the drop too. So the pages that only `read` seems to use are trimmed much sooner, in the background.
//!
//! The kernel does not say which pages it has evicted, so the count is an upper bound.

use std::cell::{Cell, RefCell};
use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::rc::{Rc, Weak};
use std::time::Duration;

use allmend_cluster::{Cluster, Timing};
use allmend_env::{now, reached, sleep, spawn};
use allmend_format::Feature;
use allmend_fs::{Fs, ListPin};
use futures::future::try_join_all;

use super::Cache;
use super::attributes::RETRY;
use super::inodes::Inode;
use super::pages::WHOLE_FILE;
use crate::kernel::{PageKind, Posted};
use crate::tables::{Field, Header};

// What is assumed of a machine's speed. `journal/decisions/pages-of-a-dead-node.md` has the measured times.
const DROP_TIME_PER_GIB: Duration = Duration::from_secs(1);
const DROP_TIME_PER_FILE: Duration = Duration::from_micros(100);
/// The node itself needs a thread for each drop.
const DROP_TIME_PER_FILE_WITHOUT_WATCHDOG: Duration = Duration::from_millis(1);

/// What the pages that only `read` seems to use may take to drop, all together.
const DROP_TIME_FOR_READS: Duration = Duration::from_secs(1);

const PINS_AT_ONCE: usize = 64;

/// The order in which inodes lose their pages if there are too many: whether those can be dirty, and then a serial number.
type Rank = (bool, u64);

/// All the inodes that have exposed pages, or are about to.
pub struct Exposures {
    cluster: Cluster,
    inodes: RefCell<BTreeMap<Rank, Weak<Inode>>>,
    unpinned: RefCell<BTreeSet<Rank>>,
    last_serial: Cell<u64>,
    /// Where the watchdog of a mount that outlives its node learns how long it has.
    header: Option<Header>,
    /// The sums of all the [`Share`]s.
    unpinned_time: Cell<Duration>,
    read_time: Cell<Duration>,
    is_trimming: Cell<bool>,
}

/// One inode's part in them.
pub struct Exposure {
    all: Rc<Exposures>,
    rank: Rank,
    share: Share,
    /// How many [`Permit`]s it has, and for how many bytes.
    permits: u32,
    permitted_bytes: u64,
    posted: Option<Posted>,
    pin: Option<ListPin>,
}

/// How long one inode's pages take to drop, and how much of that counts toward the two lower limits.
#[derive(Clone, Copy, Default)]
struct Share {
    all: Duration,
    unpinned: Duration,
    read: Duration,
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
    fn set_share(&mut self, new: Share) {
        let (all, old) = (&self.all, std::mem::replace(&mut self.share, new));
        all.cluster.set_drop_time(all.cluster.drop_time() + new.all - old.all);
        all.unpinned_time.update(|time| time + new.unpinned - old.unpinned);
        all.read_time.update(|time| time + new.read - old.read);
        all.tell_watchdog();
    }
}

impl Drop for Exposure {
    fn drop(&mut self) {
        self.set_share(Share::default());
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
        let time_for = |bytes: u64| DROP_TIME_PER_GIB.mul_f64(bytes as f64 / f64::from(1 << 30));
        let for_file =
            if exposure.posted.is_some() { DROP_TIME_PER_FILE } else { DROP_TIME_PER_FILE_WITHOUT_WATCHDOG };
        let all = for_file + time_for(self.filled.bytes_at_most() + exposure.permitted_bytes);
        let unpinned = match exposure.pin {
            Some(_) => Duration::ZERO,
            // It gets a pin as soon as any file does.
            None if self.reading.seems_mapped() => all + Timing::DROP_TIME_FREE,
            None => all,
        };
        let read = time_for(if self.reading.seems_mapped() { 0 } else { self.filled.bytes_at_most() });
        exposure.set_share(Share { all, unpinned, read });
    }

    fn share(&self) -> Share {
        self.exposure.borrow().as_ref().map_or(Share::default(), |exposure| exposure.share)
    }

    /// Counts its pages as exposed for good, if they are now. The node is about to forget descriptors that the kernel keeps.
    pub fn keep_exposure(&self) {
        self.exposure.borrow_mut().iter_mut().for_each(|exposure| exposure.permits += 1);
    }
}

impl Exposures {
    fn tell_watchdog(&self) {
        let time = self.cluster.drop_time_granted().as_nanos() as u64;
        self.header.inspect(|header| header.set(Field::DropTimeStated, time));
    }

    /// The largest that have no pin, until the rest take half of the time that is `allowed` them.
    fn next_to_pin(&self, allowed: Duration) -> Vec<Rc<Inode>> {
        let inode_at = |rank| self.inodes.borrow()[rank].upgrade().expect("an exposure ends with its inode");
        let mut inodes = Vec::from_iter(self.unpinned.borrow().iter().map(inode_at));
        inodes.sort_by_key(|inode| Reverse(inode.share().unpinned));
        let mut rest = self.unpinned_time.get();
        let is_needed = |inode: &Rc<Inode>| {
            let is_needed = rest > allowed / 2;
            rest -= inode.share().unpinned;
            is_needed
        };
        inodes.into_iter().take(PINS_AT_ONCE).take_while(is_needed).collect()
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
            let (inodes, unpinned, last_serial, unpinned_time, read_time, is_trimming) = Default::default();
            let (cluster, header) = (cluster.clone(), self.inodes.borrow().header());
            Rc::new(Exposures {
                cluster,
                inodes,
                unpinned,
                last_serial,
                header,
                unpinned_time,
                read_time,
                is_trimming,
            })
        });
        let permit = self.count_in(all, inode, bytes);
        if all.read_time.get() > DROP_TIME_FOR_READS && !all.is_trimming.replace(true) {
            spawn(self.this.upgrade().expect("it is in use").trim_read_pages(all.clone()));
        }
        let is_watched = inode.exposure.borrow().as_ref().is_some_and(|it| it.posted.is_some());
        let allowed = if is_watched { Timing::DROP_TIME_FREE } else { Duration::ZERO };
        while cluster.drop_time() > Timing::DROP_TIME_FREE && cluster.has_feature(Feature::StatedLeases) {
            if cluster.drop_time() > Timing::DROP_TIME_MAX {
                Box::pin(self.drop_oldest_pages(all)).await;
            } else if all.unpinned_time.get() > allowed {
                try_join_all(all.next_to_pin(allowed).iter().map(|inode| self.pin(fs, inode))).await?;
            } else if !cluster.is_drop_time_stated() {
                Box::pin(cluster.restate()).await?;
                all.tell_watchdog();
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
            let kind = if inode.file.is_mapped() { PageKind::Writable } else { PageKind::Clean };
            Box::new(Exposure {
                all: all.clone(),
                rank,
                share: Share::default(),
                permits: 0,
                permitted_bytes: 0,
                posted: self.kernel.post_pages(inode.id, kind),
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

    async fn pin(&self, fs: &Fs, inode: &Inode) -> allmend_fs::Result<()> {
        let pin = fs.pin_pages(inode.file.id).await?;
        if let Some(exposure) = &mut *inode.exposure.borrow_mut() {
            exposure.all.unpinned.borrow_mut().remove(&exposure.rank);
            exposure.pin.get_or_insert(pin);
            exposure.set_share(Share { unpinned: Duration::ZERO, ..exposure.share });
            // In this order. Without a lease the watchdog may be at work, and miss the new entry.
            if self.features.caches_reads
                && let Some(posted) = self.kernel.post_pages(inode.id, PageKind::Pinned)
                && now() < fs.cluster().lease_end()
            {
                exposure.posted = Some(posted);
            }
        }
        Ok(())
    }

    /// Trims the largest of the files that are only read, until they are within their limit.
    async fn trim_read_pages(self: Rc<Self>, all: Rc<Exposures>) {
        let largest = || {
            let inodes = all.inodes.borrow();
            inodes.values().filter_map(Weak::upgrade).max_by_key(|inode| inode.share().read)
        };
        while all.read_time.get() > DROP_TIME_FOR_READS
            && let Some(inode) = largest().filter(|_| !self.is_unmounted.get())
        {
            self.trim_pages(&inode).await;
        }
        all.is_trimming.set(false);
    }
}
