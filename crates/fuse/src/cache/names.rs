//! The names that the kernel may use without asking.
//!
//! Before it uses any name in a directory, the kernel checks the right to search that, and for this it needs valid
//! attributes (`may_lookup`, `fuse_permission`). So a directory's attributes are the *gate* to its names (`gates`).
//!
//! 1. **A name is trusted for as long as its file's lock stays here.** Nobody can take the name away without that lock, nor
//!    change the owner, by which the kernel judges some calls without asking. Only the gate has a lease.
//! 2. **When that lock goes, the name is in doubt, and its gate is closed.** That cannot block.
//! 3. **Nobody passes a gate until the names that were in doubt when he came have expired** (`calls/dentries/trusted.rs`).
//! 4. **The node expires a name by opening its inode's file handle** (`fuse_get_dentry`). That takes none of the kernel's
//!    locks. A notification would wait for the directory's, which the caller at the gate may hold.
//! 5. **A dentry takes its timeout along when it moves,** so its name is expired first.

use std::cell::{Cell, RefCell};
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::rc::Rc;
use std::time::Duration;

use allmend_env::{Bug, Instant, now, planted, reached, timeout};
use allmend_format::FileId;
use bytes::Bytes;
use rustix::io::Errno;

use super::grants::Granted;
use super::inodes::{File, Inode, Name};
use super::receipts::{Receipts, WAIT_MAX};
use super::{Cache, count};
use crate::protocol::abi::NodeId;
use crate::protocol::notification::Notification;
use crate::protocol::reply::Timeout;

/// To take a name back costs as much as some tens of lookups. So one that has been is trusted again only once its lock has
/// stayed for this long.
const PROBATION: Duration = Duration::from_secs(2);

/// So many of the names that other nodes may have taken are remembered, for the renames that are under way.
const LOST_MAX: usize = 64;

/// A file with more inodes than this gets no further name trusted. Each costs a system call when the file changes, all in one turn.
const TRUSTED_ALIASES_MAX: usize = 1024;

#[derive(Clone, Copy, Default, PartialEq, Eq)]
enum Standing {
    /// Its dentry has no timeout.
    #[default]
    Untrusted,
    Trusted,
    /// Its dentry may have a timeout, and its name be false.
    Doubted,
    /// The kernel deletes its dentry by itself, by when the receipts are in.
    Removed,
}

#[derive(Clone, Copy, Default, PartialEq, Eq)]
enum Probation {
    #[default]
    None,
    /// It begins when the lock is next seen here.
    Due,
    Until(Instant),
}

/// What the kernel has been told of an inode's name.
#[derive(Default)]
pub struct Trust {
    standing: Cell<Standing>,
    /// The name that was last trusted.
    name: RefCell<Option<Name>>,
    /// The replies that give its dentry a timeout, or delete it, whenever their threads run.
    pub receipts: Receipts,
    /// When the last timeout was given, by the count of [`Sightings`](crate::calls).
    pub granted_in_turn: Cell<u64>,
    /// When it was last expired.
    expired_at: Cell<Instant>,
    probation: Cell<Probation>,
}

impl Trust {
    /// Whether the name is surely still true.
    pub fn holds(&self) -> bool {
        self.standing.get() == Standing::Trusted
    }

    /// Whether the dentry may have a timeout.
    pub fn is_live(&self) -> bool {
        self.standing.get() != Standing::Untrusted
    }

    /// Whether a walk that began at `start` may have come to the inode without a request.
    pub fn was_live_after(&self, start: Instant) -> bool {
        self.is_live() || start < self.expired_at.get()
    }

    /// Notes that the file's lock is here. Whether it has been for long enough.
    pub fn is_off_probation(&self) -> bool {
        if self.probation.get() == Probation::Due {
            self.probation.set(Probation::Until(now() + PROBATION));
        }
        !matches!(self.probation.get(), Probation::Until(end) if now() < end)
    }
}

/// The names in one of the kernel's directories.
#[derive(Default)]
pub struct Names {
    /// The inode that was last trusted under each. It stays for as long as a call that has gone by it may be under way.
    trusted: RefCell<BTreeMap<Bytes, NodeId>>,
    /// The inodes whose names are in doubt, or being removed.
    doubted: RefCell<BTreeSet<u64>>,
    /// Held while those are expired.
    settling: tokio::sync::Mutex<()>,
    /// The calls that are taking names out of it. No name gains trust meanwhile.
    changers: Cell<u32>,
}

impl Names {
    pub fn are_in_doubt(&self) -> bool {
        !self.doubted.borrow().is_empty()
    }

    pub(super) fn has_trusted(&self) -> bool {
        !self.trusted.borrow().is_empty()
    }

    pub fn trusted_under(&self, name: &[u8]) -> Option<NodeId> {
        self.trusted.borrow().get(name).copied()
    }

    /// For a call that is about to take a name out, until its reply.
    pub fn changing(&self) -> impl Drop {
        struct Changing<'a>(&'a Cell<u32>);
        impl Drop for Changing<'_> {
            fn drop(&mut self) {
                self.0.update(|count| count - 1);
            }
        }
        self.changers.update(|count| count + 1);
        Changing(&self.changers)
    }
}

/// What concerns the names of the whole mount.
#[derive(Default)]
pub struct Doubts {
    /// How often any name may have become false. One that was read before the last time is not trusted.
    pub count: Cell<u64>,
    /// How often they all may have, at a moment that lies in the past.
    pub voids: Cell<u64>,
    /// The trusted names whose locks have gone last, each with its file and that moment.
    pub lost: RefCell<VecDeque<(Name, FileId, Instant)>>,
}

impl Cache {
    /// The dentry's timeout for a reply that gives `inode` to `thread` as `name`, which must rest on the file's lock. The reply
    /// must follow at once.
    pub fn trust(&self, dir: &Inode, name: &Name, inode: &Inode, thread: u32) -> Option<Timeout> {
        let (trust, last) = (&inode.trust, dir.entries().trusted_under(&name.1));
        let is_same = last == Some(inode.id) && trust.holds();
        let is_free = last.is_none_or(|last| last == inode.id)
            && !trust.is_live()
            && inode.file.aliases() <= TRUSTED_ALIASES_MAX;
        if dir.entries().changers.get() > 0 || !(is_same || is_free) {
            return None;
        }
        if last.is_none() {
            self.release_name(inode);
            dir.entries().trusted.borrow_mut().insert(name.1.clone(), inode.id);
            trust.name.replace(Some(name.clone()));
        }
        trust.standing.set(Standing::Trusted);
        trust.receipts.add(self.receipts.expect(thread));
        self.note_grant(thread, Granted::Name);
        count(&self.counters.names_trusted);
        Some(Timeout::FOR_GOOD)
    }

    /// Rule 2, for the `chosen` among the inodes of a file.
    pub fn doubt_names_of(&self, file: &File, is_chosen: impl Fn(&Inode) -> bool) {
        count(&self.doubts.count);
        if file.any_inode(|inode| inode.trust.is_live() && is_chosen(inode)) {
            for inode in file.inodes().iter().filter(|inode| is_chosen(inode)) {
                self.doubt(inode).filter(|_| !planted(Bug::GateStaysOpen)).map(|dir| self.try_expire(&dir));
            }
        }
    }

    /// The same because its lock is going.
    pub(super) fn lose_names_of(&self, file: &File) {
        let mut lost = self.doubts.lost.borrow_mut();
        file.for_each_inode(|inode| {
            let trust = &inode.trust;
            if let Some(name) = trust.name.borrow().clone().filter(|_| trust.holds()) {
                lost.truncate(LOST_MAX - 1);
                lost.push_front((name, file.id, now()));
            }
            if trust.is_live() || trust.probation.get() != Probation::None {
                trust.probation.set(Probation::Due);
            }
        });
        self.doubt_names_of(file, |_| true);
    }

    /// The same for all, when the node finds that its lease was declared void. Every gate has closed with that lease.
    pub fn doubt_all_names(&self) {
        count(&self.doubts.count);
        count(&self.doubts.voids);
        let inodes = self.inodes.borrow().all();
        for inode in inodes.iter().filter(|_| !planted(Bug::NameOutlivesLease)) {
            self.doubt(inode);
            if inode.file.id.is_directory() {
                inode.absences().doubt();
            }
        }
    }

    /// The same for an inode that an earlier process has told the kernel of. None is expired before its replies have taken effect.
    pub(super) fn doubt_inherited(&self, inode: &Inode) {
        // One that has lost its name here may have it still in the kernel.
        let name = inode.name().unwrap_or((inode.last_parent(), Bytes::new()));
        let dir = self.inode(name.0).filter(|dir| dir.file.id.is_directory());
        let Some(dir) = dir.filter(|_| self.kernel.can_expire_names()) else { return };
        if inode.has_name(&name) {
            dir.entries().trusted.borrow_mut().insert(name.1.clone(), inode.id);
        }
        inode.trust.name.replace(Some(name));
        inode.trust.standing.set(Standing::Trusted);
        self.doubt(inode);
    }

    /// Has whoever next asks at the gate wait for the name of `inode`. Returns that directory, if the name is in doubt.
    pub fn doubt(&self, inode: &Inode) -> Option<Rc<Inode>> {
        let trust = &inode.trust;
        if !matches!(trust.standing.get(), Standing::Trusted | Standing::Doubted) {
            return None;
        }
        let dir = self.directory_of_trust(inode);
        // A directory cannot go before the dentries in it.
        trust.standing.set(if dir.is_some() { Standing::Doubted } else { Standing::Untrusted });
        dir.inspect(|dir| _ = dir.entries().doubted.borrow_mut().insert(inode.id.0))
    }

    /// Notes a reply on which `thread` deletes the dentry of `name` in `dir`. The reply must follow at once.
    pub fn note_removal(&self, dir: &Inode, name: &[u8], thread: u32) {
        let Some(inode) = dir.entries().trusted_under(name).and_then(|id| self.inode(id)) else { return };
        if self.doubt(&inode).is_some() {
            inode.trust.standing.set(Standing::Removed);
            inode.trust.receipts.add(self.receipts.expect(thread));
        }
        self.release_name(&inode);
    }

    /// Lets another inode be trusted under the name that `inode` has had. No call that has gone by that may have the directory
    /// locked any more.
    pub fn release_name(&self, inode: &Inode) {
        let name = inode.trust.name.borrow();
        if let Some(((_, name), dir)) = name.as_ref().zip(self.directory_of_trust(inode))
            && dir.entries().trusted_under(name) == Some(inode.id)
        {
            dir.entries().trusted.borrow_mut().remove(name);
        }
    }

    /// Notes that the dentry of `inode` has no timeout, or is gone.
    pub(super) fn note_expiry(&self, inode: &Inode) {
        if inode.trust.standing.replace(Standing::Untrusted) != Standing::Untrusted {
            inode.trust.expired_at.set(now());
            self.directory_of_trust(inode).map(|dir| dir.entries().doubted.borrow_mut().remove(&inode.id.0));
        }
    }

    fn directory_of_trust(&self, inode: &Inode) -> Option<Rc<Inode>> {
        self.inode(inode.trust.name.borrow().as_ref()?.0)
    }

    /// Rule 3. It fails only if the mount is out of the node's reach, and some call keeps `dir` locked.
    pub async fn settle_names(&self, dir: &Inode) -> Result<(), Errno> {
        if self.expire_doubted(dir).await {
            return Ok(());
        }
        reached("a name was expired by a notification");
        let notify = async {
            let _alone = dir.entries().settling.lock().await;
            for inode in self.doubted_in(dir).await {
                let (_, name) = inode.trust.name.borrow().clone().expect("it has been trusted");
                self.kernel.notify(Notification::ExpireDentry(dir.id, name)).await;
                self.note_expiry(&inode);
                inode.trust.probation.set(Probation::Due);
            }
        };
        timeout(WAIT_MAX, notify).await.map_err(|_| Errno::STALE)
    }

    /// Rule 5. It takes none of the kernel's locks, and so is false if the mount is out of reach.
    pub async fn expire_name(&self, inode: &Inode) -> bool {
        self.doubt(inode);
        match self.directory_of_trust(inode).filter(|_| inode.trust.is_live()) {
            Some(dir) if !planted(Bug::TimeoutMovesAlong) => Box::pin(self.expire_doubted(&dir)).await,
            _ => true,
        }
    }

    /// Rule 4.
    async fn expire_doubted(&self, dir: &Inode) -> bool {
        let _alone = dir.entries().settling.lock().await;
        let doubted = self.doubted_in(dir).await;
        if doubted.is_empty() {
            return true;
        }
        reached("a trusted name was expired");
        self.counters.names_expired.update(|count| count + doubted.len() as u64);
        let are_expired = self.kernel.expire_names(doubted.iter().map(|inode| inode.id).collect()).await;
        doubted.iter().filter(|_| are_expired).for_each(|inode| self.note_expiry(inode));
        are_expired
    }

    /// The inodes in `dir` whose names the node must expire, once no reply can undo that.
    async fn doubted_in(&self, dir: &Inode) -> Vec<Rc<Inode>> {
        let mut doubted =
            Vec::from_iter(dir.entries().doubted.borrow().iter().flat_map(|id| self.inode(NodeId(*id))));
        for inode in doubted.iter().filter(|_| !planted(Bug::TrustComesLate)) {
            while !inode.trust.receipts.are_in() {
                inode.trust.receipts.wait(&*self.kernel).await;
            }
            if inode.trust.standing.get() == Standing::Removed {
                self.note_expiry(inode);
            }
        }
        doubted.retain(|inode| inode.trust.is_live());
        doubted
    }
}

#[cfg(test)]
mod tests;
