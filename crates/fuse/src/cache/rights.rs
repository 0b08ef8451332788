//! Having the kernel check permissions by the file's own mode, owner and ACL.
//!
//! Before a check the kernel asks for attributes, unless it has valid ones. But it then judges by what the inode has
//! (`fuse_permission`), and the inode takes no reply that a write, a notification or another reply has crossed. So:
//!
//! 1. **No program is told of a new mode or owner until the node has seen the inode have it.** The node stores it by a
//!    `stat` of its own, which it repeats until then. Writes and ACLs, whose replies would cross that, wait meanwhile.
//! 2. **The kernel keeps no ACL of a file.** It would show one without a timeout (`get_inode_acl`). For directories, see `gates`.
//! 3. **Nor does it keep that a directory has none, once it may have lost one.** A check reads the mode and then the ACL, and
//!    without one goes by the mode alone (`acl_permission_check`). Nothing shows that a check which has read the old mode has ended.
//!
//! A check fails if the node cannot reach its inode.

use std::cell::{Cell, RefCell};
use std::rc::Rc;
use std::time::Duration;

use allmend_env::{Instant, failpoint, now, reached, sleep, spawn, timeout};
use allmend_fs::Attr;
use bytes::Bytes;
use rustc_hash::FxHashSet;
use rustix::io::Errno;
use tokio::sync::Mutex;

use super::Cache;
use super::attributes::{LATE_MAX, RETRY, to_wire};
use super::inodes::{File, Inode};
use super::receipts::{Receipt, WAIT_MAX};
use crate::kernel::Rights;
use crate::protocol::abi;

/// How long the node's own `stat` is waited for between two looks. It can take effect long before it returns.
const LOOK_AFTER: Duration = Duration::from_millis(20);

/// How long the node tries to store them, unless the file is open. Its `stat` of an open file may be waiting for a call
/// that is itself held back. Any other waits only for a processor.
const STORE_MAX: Duration = Duration::from_secs(10);

/// How often it tries for a check, before that fails.
const STORE_TRIES: usize = 30;

/// How many threads an inode remembers as past a change of its mode. To forget one costs a look at it.
const THREADS_MAX: usize = 1024;

/// So many of the inodes of a file that is not open are given its new owner. Each takes a thread.
const ALIASES_MAX: usize = 16;

/// How a try to store a mode and an owner has ended.
#[derive(PartialEq, Eq)]
enum Storing {
    Done,
    /// The node cannot open the inode. Another try would do no better.
    OutOfReach,
    OutOfTime,
}

/// What is known of the mode and the owner in one inode.
#[derive(Default)]
pub struct StoredRights {
    /// Whether they may be others than were last told.
    pub(super) are_behind: Cell<bool>,
    /// Whether the kernel may have discarded the first that it was told (`gates`).
    pub(super) may_be_blank: Cell<bool>,
    /// The last reply with new ones that the kernel is sure to store.
    pub(super) on_their_way: RefCell<Option<Rc<Receipt>>>,
    /// The mode that was last told, unless it is known to have stood without an ACL since.
    mode_with_acl: Cell<Option<u32>>,
    /// The threads that have ended a check since such a mode last gave way to another. `None` if none ever has.
    checked_since_change: RefCell<Option<FxHashSet<u32>>>,
    pub(super) changed_at: Cell<Option<Instant>>,
    /// The access ACL that it was last told.
    pub acl: RefCell<Option<Bytes>>,
    /// Held while the node stores them.
    storing: Mutex<()>,
    /// Held while its `stat` waits for the file.
    own_stat: Mutex<()>,
    /// The thread whose ACL came with the inode's last notification, which so cannot have crossed its next request.
    pub crossed_for: Cell<Option<u32>>,
    /// Since when lookups have waited in vain for the file's.
    pub withheld_since: Cell<Option<Instant>>,
    /// Until when a check does not wait for the directory's owner.
    pub hurry_until: Cell<Instant>,
}

impl StoredRights {
    pub fn may_differ(&self) -> bool {
        self.are_behind.get() || self.on_their_way.borrow().as_ref().is_some_and(|receipt| !receipt.is_in())
    }

    /// Notes the `mode` in a reply, and whether the file `may_have_acl` with it.
    pub fn note_mode(&self, mode: u32, may_have_acl: bool) {
        // The kernel heeds no ACL while the group has no rights.
        let with_acl = Some(mode).filter(|_| may_have_acl && mode & libc::S_IRWXG != 0);
        if self.mode_with_acl.replace(with_acl).is_some_and(|old| old != mode) {
            self.doubt_running_checks();
        }
    }

    /// Any thread may be in a check that has read a mode which came with an ACL, however long ago.
    pub(super) fn doubt_running_checks(&self) {
        self.checked_since_change.replace(Some(FxHashSet::default()));
    }

    /// Whether that has ever been so.
    pub fn doubts_running_checks(&self) -> bool {
        self.checked_since_change.borrow().is_some()
    }

    /// Whether they have not changed lately.
    pub fn have_stood(&self) -> bool {
        !self.may_differ() && self.changed_at.get().is_none_or(|at| at.elapsed() >= 5 * LATE_MAX)
    }

    /// Whether `thread`, which asks for the ACL, may be in such a check. Its later ones cannot be.
    pub fn may_have_read_old_mode(&self, thread: u32) -> bool {
        self.checked_since_change.borrow_mut().as_mut().is_some_and(|threads| {
            if threads.len() >= THREADS_MAX {
                threads.clear();
            }
            self.may_differ() || threads.insert(thread)
        })
    }

    pub fn are_being_stored(&self) -> bool {
        self.storing.try_lock().is_err()
    }

    /// Works out the `answer` to the node's own `stat`, where that needs the file's lock.
    pub async fn answer_own_stat<T>(&self, answer: impl Future<Output = T>) -> T {
        let _unanswered = self.own_stat.lock().await;
        answer.await
    }

    /// Lets the node finish storing them, if it is doing so.
    pub async fn outlast_storing(&self) {
        if self.are_being_stored() {
            drop(Box::pin(self.storing.lock()).await);
        }
    }
}

impl Inode {
    /// Whether the node is storing a mode or an owner, and can do so without moving the size.
    pub fn lacks_only_rights(&self) -> bool {
        let state = &self.attributes.rights;
        state.are_being_stored()
            && state.are_behind.get()
            && self.size.is_exactly(self.attributes.told().size)
    }
}

pub(super) fn rights_in(attr: &abi::Attr) -> Rights {
    Rights { mode: attr.mode, uid: attr.uid, gid: attr.gid }
}

impl Cache {
    /// Gives the inode the mode and the owner that it was last told. False if it cannot, and no timeout
    /// is running then.
    pub async fn store_rights(&self, inode: &Inode) -> bool {
        self.try_to_store_rights(inode).await == Storing::Done
    }

    async fn try_to_store_rights(&self, inode: &Inode) -> Storing {
        let state = &inode.attributes.rights;
        self.await_rights(inode).await;
        if !state.are_behind.get() {
            return Storing::Done;
        }
        failpoint("fuse.rights.before_store").await;
        inode.attributes.outlast_timeout().await;
        let is_open = || self.is_in_use(inode) && !inode.file.id.is_directory();
        // The time in line counts, or each of a crowd would wait for all before it.
        let began = now();
        let time_left = || if is_open() { WAIT_MAX } else { STORE_MAX }.saturating_sub(began.elapsed());
        let _storing = state.storing.lock().await;
        while state.are_behind.get() {
            if time_left().is_zero() {
                return Storing::OutOfTime;
            }
            // The kernel stores some replies however late they are.
            inode.file.receipts.wait(&*self.kernel).await;
            let look = self.kernel.rights_of(inode.id);
            let seen = match timeout(time_left().max(WAIT_MAX), look).await {
                Ok(Some(seen)) => seen,
                Ok(None) => return Storing::OutOfReach,
                Err(_) => return Storing::OutOfTime,
            };
            if seen == rights_in(&inode.attributes.told()) {
                state.are_behind.set(false);
            } else {
                reached("the node gave the kernel a new mode or owner");
                let next = now() + RETRY;
                self.stat_ourselves(inode, LOOK_AFTER).await;
                sleep(next.saturating_duration_since(now())).await;
            }
        }
        Storing::Done
    }

    /// The same for a reply by which the kernel may check a caller. If the size is wrong too, the node's `stat` needs the
    /// file's lock, which a stalled disk or a silent node can withhold. That is waited out, and no write is held back meanwhile.
    ///
    /// False if the inode is out of reach, on a mount that an earlier release has made without file handles.
    pub(super) async fn insist_on_rights(&self, inode: &Inode) -> Result<bool, Errno> {
        for _ in 0..STORE_TRIES {
            match self.try_to_store_rights(inode).await {
                Storing::OutOfTime => reached("a new mode or owner waited for its file's lock"),
                Storing::Done => return Ok(true),
                Storing::OutOfReach if self.predates_refusals.get() && !self.kernel.can_expire_names() => {
                    return Ok(false);
                }
                Storing::OutOfReach => break,
            }
            drop(inode.attributes.rights.own_stat.lock().await);
        }
        tracing::warn!("the kernel does not take the new mode or owner of inode {}", inode.file.id);
        Err(Errno::IO)
    }

    /// Counts the mode and the owner of an inode that may be blank as behind, unless it is seen to have them or is out of reach.
    pub(super) async fn look_for_blank(&self, inode: &Inode) {
        reached("the node looked whether an inode had taken its first mode");
        let (state, look) = (&inode.attributes.rights, timeout(WAIT_MAX, self.kernel.rights_of(inode.id)));
        if !look.await.is_ok_and(|seen| seen.is_none_or(|it| it == rights_in(&inode.attributes.told()))) {
            state.are_behind.set(true);
        }
        state.may_be_blank.set(false);
    }

    /// Waits until the reply that is on its way has been stored. A thread that can give no sign of that need not.
    async fn await_rights(&self, inode: &Inode) {
        let on_their_way = &inode.attributes.rights.on_their_way;
        let Some(receipt) = on_their_way.borrow().clone() else { return };
        let is_stored =
            async || self.kernel.rights_of(inode.id).await == Some(rights_in(&inode.attributes.told()));
        tokio::select! {
            biased;
            () = receipt.wait(&*self.kernel) => {}
            true = async { receipt.thread() == 0 && is_stored().await } => {}
        }
        on_their_way.borrow_mut().take_if(|last| Rc::ptr_eq(last, &receipt));
    }

    /// Gives the mode in `attr` to `inode`.
    pub async fn bring_mode(&self, inode: &Inode, attr: &Attr) {
        inode.attributes.replace(to_wire(attr), attr.may_have_acl);
        inode.attributes.unsettle();
        self.store_rights(inode).await;
    }

    /// Gives the owner in `attr` to the `chosen` among a file's open inodes, or all of a directory's. The kernel asks for none before a change
    /// through a descriptor. Nor does it ask whether a directory is still sticky.
    pub async fn bring_owner(&self, file: &File, attr: &Attr, is_chosen: impl Fn(&Inode) -> bool) {
        let is_behind = |inode: &Inode| {
            let (told, state) = (inode.attributes.told(), &inode.attributes.rights);
            let has_old_sticky_bit =
                file.id.is_directory() && told.mode & !attr.permissions & libc::S_ISVTX != 0;
            is_chosen(inode)
                && (inode.opens.get() > 0 || file.id.is_directory())
                && ((told.uid, told.gid) != (attr.uid, attr.gid) || has_old_sticky_bit || state.may_differ())
        };
        if !file.any_inode(is_behind) {
            return;
        }
        let behind = Vec::from_iter(file.inodes().into_iter().filter(|inode| is_behind(inode)));
        // All at once, since after a wait `attr` may be older than what an inode has been told.
        for inode in &behind {
            inode.attributes.replace(to_wire(attr), attr.may_have_acl);
            inode.attributes.unsettle();
        }
        for inode in &behind {
            Box::pin(self.store_rights(inode)).await;
        }
    }

    /// The same for an inode that is being opened, which must not get a descriptor with the old owner.
    pub async fn bring_owner_for_open(&self, inode: &Inode, attr: &Attr) -> Result<(), Errno> {
        self.bring_owner(&inode.file, attr, |other| other.id == inode.id).await;
        if inode.attributes.rights.are_behind.get() {
            Box::pin(self.insist_on_rights(inode)).await?;
        }
        Ok(())
    }

    /// Starts to do the same for a file's other inodes, which may be open with `O_PATH`.
    pub(super) fn send_owner(&self, file: &File, attr: &Attr) {
        let Some(this) = self.this.upgrade().filter(|_| !file.id.is_directory()) else { return };
        let is_behind = |inode: &Rc<Inode>| inode.opens.get() == 0 && inode.attributes.told().uid != attr.uid;
        for inode in file.inodes().into_iter().filter(is_behind).take(ALIASES_MAX) {
            inode.attributes.replace(to_wire(attr), attr.may_have_acl);
            inode.attributes.unsettle();
            let this = this.clone();
            spawn(async move { this.store_rights(&inode).await });
        }
    }

    /// Must come just before a reply with an ACL, or with the word that there is none. The caller still gets it.
    pub fn keep_no_acl(&self, inode: &Inode) {
        self.try_expire(inode);
    }
}
