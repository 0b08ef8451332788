//! When a node becomes a directory's owner, and when it stops.
//!
//! An owner stays until the directory is idle, or until its load would be better served otherwise: by the one node
//! that makes all the changes, by a copy for each reader, or by a node that has no other busy directory. A burst is no
//! such load: it must last for longer than the lock would take to go and to come back.
//!
//! Nothing here bears on what a call answers. Any node may own any directory whose lock it has, and stop at any moment.

use std::cell::Cell;
use std::rc::{Rc, Weak};
use std::time::Duration;

use allmend_env::{self as env, Instant};
use allmend_format::inode::Flag;
use allmend_format::item::{CONTENT, RECEIPTS};
use allmend_format::{FileId, NodeId};
use allmend_locks::Mode;

use crate::inode::tree::Tree;
use crate::inode::txn::Edit;
use crate::inode::{Exclusive, Inode, Shared, age};
use crate::space::Reservation;
use crate::{Fs, Lock, Recall, Result};

/// A directory that has not changed for this long is idle. Its owner looks four times as often.
pub(super) const LULL: Duration = Duration::from_millis(1500);

/// A change this soon after another node's shows demand, even in a directory that is new.
const AT_ONCE: Duration = Duration::from_millis(20);

/// The disk writes in a row that it takes to give a lock up.
const HANDOFF_WRITES: u32 = 3;

/// A directory is *busy* with so many changes between two of those looks. They take about a twentieth of the owner's thread.
const BUSY_CHANGES: u64 = 200;

/// Spreads busy directories over the nodes. Whichever node has come first would otherwise serve them all, on one thread.
#[derive(Default)]
pub struct Spread {
    /// The busy directory that this node keeps, and when it was last found so.
    kept: Cell<Option<(FileId, Instant)>>,
    /// Until when it keeps all, since they trade names.
    tangled_until: Cell<Instant>,
}

impl Spread {
    pub fn note_tangle(&self) {
        self.tangled_until.set(env::now() + LULL);
    }

    /// Notes that `dir` is busy, and says whether another node should have it.
    fn sheds(&self, dir: FileId) -> bool {
        let has_another = self.kept.get().is_some_and(|(kept, at)| kept != dir && at.elapsed() < LULL / 2);
        if !has_another {
            self.kept.set(Some((dir, env::now())));
        }
        has_another && self.tangled_until.get() <= env::now()
    }
}

impl Shared {
    /// Stops being the directory's owner. The lock stays until somebody asks for it.
    pub(super) fn disown(&self) {
        self.guard().set_sticky(false);
    }
}

impl Exclusive {
    /// Whether to own this directory, whose lock has just been fetched in order to change it.
    ///
    /// Others may be queued for it. Or its last change is recent, also for its age: a tree that one node has built
    /// and another takes over has changed only in its first moments.
    fn is_in_demand(&self) -> bool {
        let recent = (age(self.fields().born) / 2).clamp(AT_ONCE, LULL);
        self.guard().is_wanted() || self.unchanged_for() < recent
    }
}

impl Fs {
    /// Makes this node the owner of `dir` if that is in demand. Its lock was `asked_at` that time.
    pub(crate) async fn own_if_in_demand(&self, dir: &Exclusive, asked_at: Instant) -> Result<()> {
        if !dir.is_in_demand() || dir.expect_directory().is_err() || dir.is_prepared() {
            return Ok(());
        }
        if !dir.fields().has(Flag::Described) {
            let space = Reservation::empty(&self.pool);
            let mut edit = Edit::new(self, dir, &space).owed();
            edit.fields().set(Flag::Described, true);
            self.commit([edit]).await?;
        }
        // Or each leaf would keep every node waiting when it is first needed. A failure is left for whoever needs that.
        let tree = Tree::of(self, dir);
        _ = tokio::join!(tree.read_ahead(*CONTENT.start()), tree.read_ahead(*RECEIPTS.start()));
        env::reached("a directory got an owner");
        self.counters.ownerships.update(|count| count + 1);
        // Other nodes may have read it until now.
        self.directories.shown.note_all(dir.id);
        let round_trip = (asked_at.elapsed() + self.mean_write() * HANDOFF_WRITES).min(LULL);
        if dir.ownership.begin_term(dir.block().version(), dir.last_change.get(), round_trip) {
            env::spawn(own_until_idle(self.this.clone(), Rc::downgrade(&dir.inode)));
        }
        dir.guard().set_sticky(true);
        Ok(())
    }

    /// Counts the change of `dir` that `asker` has just had made. If nobody else makes any or waits to, it may have the directory.
    pub(super) fn note_served(&self, dir: &Exclusive, asker: NodeId) {
        if dir.ownership.is_monopolised_by(asker, dir.block().version())
            && self.directories.pending_requests.are_all_from(asker)
        {
            dir.disown();
        }
    }

    /// Notes how long an update of `dir` has just taken here. A write of a handoff would now take about as long.
    pub(super) fn note_pace(&self, dir: FileId, took: Duration) {
        if let Some(dir) = self.inodes.borrow().get(&dir) {
            dir.ownership.set_round_trip((took * HANDOFF_WRITES).min(LULL));
        }
    }

    /// How long the disk has taken for a small write.
    fn mean_write(&self) -> Duration {
        let writes = self.disk.raw().stats().write_latency;
        Duration::from_secs_f64(writes.seconds / writes.count.max(1) as f64)
    }

    /// Has this node's kernel forget `file`, which is about to be changed for another node. A directory is then
    /// not cached for a while.
    pub(crate) async fn stop_caching(&self, file: &Exclusive) {
        if file.id.is_directory() {
            file.ownership.serve_until(env::now() + LULL);
            self.register_in_time(file.id).await;
        }
        if let Some(kernel) = self.kernel_cache().filter(|_| file.is_cached_above.take()) {
            kernel.recall(file.id, Recall::in_place()).await;
        }
    }
}

/// Ends a term once the directory is idle, so that this node's death no longer holds up its readers.
async fn own_until_idle(fs: Weak<Fs>, dir: Weak<Inode>) {
    let (mut seen, mut since) = (None, env::now());
    loop {
        env::sleep(LULL / 4).await;
        let Some((fs, dir)) = fs.upgrade().zip(dir.upgrade()).filter(|(_, dir)| !dir.evicted.get()) else {
            return;
        };
        let (key, version) = (Lock::File(dir.id).key(), dir.block().version());
        let changes = seen.replace(version).map(|last: u64| version.wrapping_sub(last));
        if changes != Some(0) {
            since = env::now();
            let is_busy =
                changes >= Some(BUSY_CHANGES) && dir.ownership.is_serving() && fs.locks.is_sticky(key);
            if is_busy
                && fs.directories.spread.sheds(dir.id)
                && let Some(guard) = fs.as_owner(dir.id, Mode::Shared).await
            {
                env::reached("an owner gave up its second busy directory");
                guard.set_sticky(false);
            }
        } else if since.elapsed() >= LULL - LULL / 8
            && let Some(guard) = fs.locks.lock_cached(key, Mode::Shared)
        {
            guard.set_sticky(false);
            dir.ownership.end_term();
            return;
        }
    }
}
