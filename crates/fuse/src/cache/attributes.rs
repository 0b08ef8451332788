//! Telling the kernel a file's attributes, so that no `stat` can show old ones.
//!
//! `fuse_change_attributes_common` marks an inode's attributes valid *before* it stores them, and `stat` reads
//! them without a lock. A reply that changes them can therefore show the old ones to another thread, under its
//! own timeout or under an earlier one that is still running. So a change reaches the inode in three steps:
//!
//! 1. While an earlier timeout may be running, the kernel is made to discard the reply. The `stat` that asked
//!    still gets the truth, since `fuse_do_getattr` fills it in from the reply itself.
//! 2. Then the new attributes are stored, without a timeout.
//! 3. Once they are known to be stored they get one, in a reply that changes nothing.
//!
//! The reply to a `LOOKUP` never has one (`grants`).
//!
//! The kernel checks permissions by the mode and the owner that it has stored. A change of those waits out the
//! earlier timeout instead of step 1, and is stored as `rights` describes. That is why timeouts are short, but
//! for those of quiet directories (`gates`).

use std::cell::Cell;
use std::rc::Rc;
use std::time::Duration;

use allmend_env::{Bug, Instant, Pace, now, planted, sleep, sleep_until, spawn};
use allmend_format::BLOCK_BYTES;
use allmend_format::inode::FileKind;
use allmend_fs::{Attr, Entry, Permissions};
use rustix::io::Errno;

use super::grants::Granted;
use super::inodes::{File, Inode};
use super::receipts::WAIT_MAX;
use super::rights::{StoredRights, rights_in};
use super::{Cache, count};
use crate::protocol::abi;
use crate::protocol::reply::Timeout;

/// A short timeout, with what the kernel [adds](crate::Kernel::timeout_rounding) to it.
pub(super) const MOMENT: Duration = Duration::from_millis(40);

/// How long steps 1 and 2 allow for a caller to act on its reply. One that is later still meets the race only if
/// a third thread looks within the same few nanoseconds.
pub(super) const LATE_MAX: Duration = Duration::from_millis(200);

/// How long the node tries to store a count of links. Its `stat` of an open file may wait for a truncate that waits for the rename.
const STORE_LINKS_MAX: Duration = Duration::from_secs(5);

/// How often it tries, if other replies keep crossing its own.
const STORE_LINKS_TRIES: usize = 20;

pub(super) const RETRY: Duration = Duration::from_millis(1);

/// The transfer size that `stat` recommends. Every write is a round trip, so bigger than a page.
const PREFERRED_TRANSFER_BYTES: u32 = 128 << 10;

/// What one inode has been told.
pub struct Attributes {
    told: Cell<abi::Attr>,
    /// From when `told` may get a timeout. `None` until it has been sent in a reply that the kernel may store.
    settled_from: Cell<Option<Instant>>,
    /// Since when no reply has changed `told`.
    told_since: Cell<Instant>,
    /// The thread whose next request about this inode shows that `told` has been stored.
    stored_by: Cell<Option<u32>>,
    pub rights: StoredRights,
    /// When the last timeout ends, if its caller has run at once.
    timeout_end: Cell<Instant>,
    /// Whether a timeout has been granted since they were last expired, or a reply sent that must not come late.
    needs_expiry: Cell<bool>,
    /// The thread that was last granted a timeout.
    granted_to: Cell<u32>,
    /// The inode was made from attributes that were made up, so it never gets a timeout.
    pub is_placeholder: bool,
    /// Until then the node must hear of every check of permissions (`calls::dentries::gaps`).
    pub no_timeout_until: Cell<Instant>,
    /// Whether the kernel is about to take one off the count of links, and so must store one more than is true.
    pub is_losing_link: Cell<bool>,
    /// How often they have been expired. That makes the kernel discard the replies that are on their way.
    expiries: Cell<u64>,
    expired_at: Cell<Instant>,
    /// A thread that has had a reply since then, so that this cannot have crossed its next request.
    uncrossed: Cell<Option<u32>>,
}

impl Attributes {
    /// For an inode that the kernel is about to make from `attr`.
    pub fn new(attr: abi::Attr) -> Self {
        let rights = StoredRights::default();
        rights.note_mode(attr.mode, true);
        Self {
            told: attr.into(),
            // Another thread can find the new inode before it has its mode and its owner.
            settled_from: None.into(),
            told_since: now().into(),
            stored_by: None.into(),
            rights,
            timeout_end: Instant::ZERO.into(),
            needs_expiry: false.into(),
            granted_to: 0.into(),
            is_placeholder: false,
            no_timeout_until: Instant::ZERO.into(),
            is_losing_link: false.into(),
            expiries: 0.into(),
            expired_at: Instant::ZERO.into(),
            uncrossed: None.into(),
        }
    }

    pub fn told(&self) -> abi::Attr {
        self.told.get()
    }

    /// Whether it is a placeholder that has yet to be told the truth.
    pub fn is_made_up(&self) -> bool {
        self.is_placeholder && self.told().blksize == 0
    }

    /// Notes what a reply is to say. False if it says the same as the last.
    pub(super) fn replace(&self, new: abi::Attr, may_have_acl: bool) -> bool {
        self.rights.note_mode(new.mode, may_have_acl);
        let old = self.told.replace(new);
        if rights_in(&new) != rights_in(&old) {
            self.rights.are_behind.set(true);
            if old.mode != 0 {
                self.rights.changed_at.set(Some(now()));
            }
        }
        if new != old {
            self.told_since.set(now());
        }
        new != old
    }

    pub(super) fn has_stood_for(&self, time: Duration) -> bool {
        self.told_since.get().elapsed() >= time
    }

    /// A request of `thread` names this inode, so it has acted on its last reply.
    pub fn heard_from(&self, thread: u32) {
        if self.stored_by.get() == Some(thread) {
            self.settled_from.set(Some(Instant::ZERO));
        }
    }

    /// The same for a program's `LOOKUP` or `GETATTR`.
    fn learn(&self, new: abi::Attr, may_have_acl: bool) {
        if self.replace(new, may_have_acl) && !planted(Bug::TornAttributes) {
            self.unsettle();
        }
        self.rights.withheld_since.take();
    }

    pub(super) fn needs_expiry(&self) -> bool {
        self.needs_expiry.get()
    }

    /// Notes that the kernel has marked them invalid.
    pub(super) fn expired(&self) {
        self.needs_expiry.set(false);
        count(&self.expiries);
        self.expired_at.set(now());
        self.stored_by.take();
        self.uncrossed.take();
        self.rights.crossed_for.take();
    }

    /// Notes that the inode may hold something else than `told`.
    pub(super) fn unsettle(&self) {
        self.settled_from.set(None);
        self.stored_by.take();
    }

    pub(super) fn expiries(&self) -> u64 {
        self.expiries.get()
    }

    pub(super) fn timeout_end(&self) -> Instant {
        self.timeout_end.get()
    }

    pub(super) fn note_timeout(&self, end: Instant) {
        self.timeout_end.update(|last| last.max(end));
    }

    /// Notes that the inode has taken a reply without a timeout, since the last one that had one.
    pub(super) fn forget_timeout(&self) {
        self.timeout_end.set(Instant::ZERO);
    }

    pub(super) fn outlasts_moment(&self) -> bool {
        self.timeout_end.get() > now() + MOMENT
    }

    /// Waits until the last timeout has ended.
    pub async fn outlast_timeout(&self) {
        if now() < self.timeout_end.get() {
            sleep_until(self.timeout_end.get()).await;
        }
    }
}

impl Inode {
    fn timeout_may_be_running(&self) -> bool {
        let end = self.attributes.timeout_end.get();
        let lateness = || self.file.id.is_directory().then(|| self.gate().lateness())?;
        end != Instant::ZERO && now() < end + LATE_MAX && lateness().is_none_or(|late| now() < end + late)
    }

    /// Notes that the kernel is about to keep something that goes when the attributes are expired.
    pub(super) fn note_kept(&self) {
        self.attributes.needs_expiry.set(true);
        self.file.may_have_timeout.set(true);
    }
}

impl Cache {
    /// The attributes for the reply to a `GETATTR` of `thread`. The reply must follow at once.
    pub async fn tell(&self, inode: &Inode, attr: &Attr, thread: u32) -> Result<(abi::Attr, Timeout), Errno> {
        inode.attributes.learn(to_wire(attr), attr.may_have_acl);
        self.tell_until(inode, to_wire(attr), attr.valid_until, thread).await
    }

    /// The same for a `LOOKUP`, which may have its directory locked. It leaves a long wait to the check that follows.
    pub async fn tell_found(&self, inode: &Inode, attr: &Attr, thread: u32) -> (abi::Attr, Timeout) {
        inode.attributes.learn(to_wire(attr), attr.may_have_acl);
        self.drop_left_pages_at(inode, attr.size).await;
        if !inode.attributes.rights.may_differ() {
            return self.choose_step(inode, to_wire(attr), Instant::ZERO, thread);
        }
        self.kernel.note_waiter(thread);
        match Box::pin(self.store_rights(inode)).await {
            true => self.discard(inode, to_wire(attr), thread),
            false => self.choose_step(inode, to_wire(attr), Instant::ZERO, thread),
        }
    }

    /// [`Cache::tell`] for a check of permissions, which needs only these `rights`. The rest is as it was last told.
    pub async fn tell_rights(
        &self,
        inode: &Inode,
        rights: &Permissions,
        thread: u32,
    ) -> Result<(abi::Attr, Timeout), Errno> {
        let Permissions { mode, uid, gid, .. } = *rights;
        let new = abi::Attr { mode, uid, gid, ..inode.attributes.told() };
        inode.attributes.learn(new, rights.acl.is_some());
        self.tell_until(inode, new, Instant::ZERO, thread).await
    }

    async fn tell_until(
        &self,
        inode: &Inode,
        new: abi::Attr,
        mut valid_until: Instant,
        thread: u32,
    ) -> Result<(abi::Attr, Timeout), Errno> {
        if self.drop_left_pages_at(inode, new.size).await {
            valid_until = Instant::ZERO;
        }
        if inode.attributes.rights.may_be_blank.get() {
            self.kernel.note_waiter(thread);
            Box::pin(self.look_for_blank(inode)).await;
            valid_until = Instant::ZERO;
        }
        if inode.attributes.rights.may_differ() {
            self.kernel.note_waiter(thread);
            if Box::pin(self.insist_on_rights(inode)).await? {
                return Ok(self.discard(inode, new, thread));
            }
            // The lock may have gone meanwhile.
            return Ok(self.choose_step(inode, new, Instant::ZERO, thread));
        }
        Ok(self.choose_step(inode, new, valid_until, thread))
    }

    /// [`Cache::tell`], unless that would have to [store rights](Cache::store_rights) first.
    pub fn tell_at_once(&self, inode: &Inode, attr: &Attr, thread: u32) -> Option<(abi::Attr, Timeout)> {
        let new = to_wire(attr);
        inode.attributes.learn(new, attr.may_have_acl);
        (!inode.attributes.rights.may_differ())
            .then(|| self.choose_step(inode, new, attr.valid_until, thread))
    }

    /// Makes the reply that is due, of the three steps.
    fn choose_step(
        &self,
        inode: &Inode,
        new: abi::Attr,
        valid_until: Instant,
        thread: u32,
    ) -> (abi::Attr, Timeout) {
        let state = &inode.attributes;
        let is_regular = new.mode & libc::S_IFMT == libc::S_IFREG;
        let would_resize = || {
            is_regular && inode.is_size_in_use() && !inode.size.is_exactly(new.size)
                || inode.would_cut_left_page(new.size)
        };
        let is_settled = state.settled_from.get().is_some_and(|settled| settled <= now());
        // To store anything would open the gate for an instant.
        let shows_doubted = inode.has_doubted_names() && inode.timeout_may_be_running();
        // For a new `mtime` the caller would drop every page, and wait for those that are being filled.
        let would_drop_pages = inode.reading.has_descriptors() && state.settled_from.get().is_none();
        if (state.is_losing_link.get() || shows_doubted || would_drop_pages) && !state.rights.are_behind.get()
        {
            return self.discard(inode, new, thread);
        }
        if is_settled && !would_resize() {
            state.rights.are_behind.set(false);
            inode.size.forget_others(new.size);
            inode.size.may_become(new.size);
            return (new, self.grant(inode, valid_until, thread));
        }
        let must_be_stored = state.rights.are_behind.get();
        if would_resize() || !must_be_stored && inode.timeout_may_be_running() {
            return self.discard(inode, new, thread);
        }
        if must_be_stored {
            // A notification would make the kernel discard this reply, or be undone by it.
            inode.file.receipts.add(self.receipts.expect(thread));
        }
        let has_asked_since = state.uncrossed.replace(Some(thread)) == Some(thread)
            || state.rights.crossed_for.get() == Some(thread)
            || state.expired_at.get() == Instant::ZERO
            || state.expired_at.get().elapsed() >= LATE_MAX;
        let is_unsettled = state.settled_from.get().is_none();
        if is_unsettled && state.told() == new && (!must_be_stored || has_asked_since) {
            state.settled_from.set(Some(now() + LATE_MAX));
        }
        // After a new mode another may follow, which would have to wait the timeout out.
        let is_calm = !must_be_stored && inode.writers.get() == 0 && state.rights.have_stood();
        if thread != 0 && has_asked_since && is_calm && state.told() == new {
            state.stored_by.set(Some(thread));
        }
        self.offer(inode, new, thread);
        (new, Timeout::NONE)
    }

    /// For a reply that the kernel is to show to its caller, and not to store.
    pub fn discard(&self, inode: &Inode, attr: abi::Attr, thread: u32) -> (abi::Attr, Timeout) {
        // If the kernel has just dropped the inode, it makes a new one from these.
        inode.size.mention(attr.size);
        if !self.try_expire(inode) {
            self.offer(inode, attr, thread);
        }
        (attr, Timeout::NONE)
    }

    fn offer(&self, inode: &Inode, attr: abi::Attr, thread: u32) {
        if attr.mode & libc::S_IFMT == libc::S_IFREG {
            self.offered_to(inode, attr.size, thread);
        }
    }

    /// The attributes for the node's own `stat`, once no timeout runs.
    pub fn tell_ourselves(&self, inode: &Inode, attr: &Attr, thread: u32) -> (abi::Attr, Timeout) {
        inode.attributes.replace(to_wire(attr), attr.may_have_acl);
        inode.attributes.unsettle();
        inode.size.mention(attr.size);
        self.lowered_by(inode, attr.size, thread);
        (to_wire(attr), Timeout::NONE)
    }

    /// The last attributes again, for a check of permissions that must not wait. The kernel is made to discard them.
    pub fn tell_again(&self, inode: &Inode) -> (abi::Attr, Timeout) {
        self.try_expire(inode);
        let told = inode.attributes.told();
        // The root may have been told nothing yet.
        let kind = if inode.file.id.is_directory() { libc::S_IFDIR } else { 0 };
        (abi::Attr { mode: told.mode | kind, ..told }, Timeout::NONE)
    }

    /// The last attributes again, for the kernel to store, while no timeout runs and nothing goes by the size.
    pub fn tell_to_store(&self, inode: &Inode, thread: u32) -> (abi::Attr, Timeout) {
        self.offer(inode, inode.attributes.told(), thread);
        (inode.attributes.told(), Timeout::NONE)
    }

    /// Has `inode` store one more than the `links` that its file has left, and keep that until `thread` has acted on the
    /// reply that must follow at once. The kernel then takes one off (`fuse_entry_unlinked`), and at zero refuses `link`.
    pub async fn allow_for_lost_link(&self, inode: Rc<Inode>, links: u32, thread: u32) {
        let state = &inode.attributes;
        state.is_losing_link.set(true);
        state.unsettle();
        state.outlast_timeout().await;
        state.told.update(|told| abi::Attr { nlink: links, ..told });
        let give_up = now() + STORE_LINKS_MAX;
        for _ in 0..STORE_LINKS_TRIES {
            let expiries = state.expiries.get();
            self.stat_ourselves(&inode, give_up.saturating_duration_since(now())).await;
            if state.expiries.get() == expiries {
                break;
            }
        }
        let (receipt, kernel) = (self.receipts.expect(thread), self.kernel.clone());
        spawn(async move {
            receipt.wait(&*kernel).await;
            inode.attributes.is_losing_link.set(false);
        });
    }

    /// The attributes for the reply to a `CREATE`, from which the kernel makes the inode whenever `thread` runs.
    pub fn tell_first(&self, inode: &Inode, attr: &Attr, thread: u32) -> (abi::Attr, Timeout) {
        inode.attributes.told.set(to_wire(attr));
        inode.attributes.rights.note_mode(to_wire(attr).mode, attr.may_have_acl);
        self.set_by(inode, attr.size, thread);
        (to_wire(attr), Timeout::NONE)
    }

    /// The attributes for the reply to a `LOOKUP` that has none. The kernel is made to discard them if they
    /// could do harm: a size may have been raised since it was told.
    pub fn tell_nothing(&self, inode: &Inode, thread: u32) -> (abi::Attr, Timeout) {
        if planted(Bug::TrustedGuess) {
            return (inode.attributes.told(), Timeout { length: MOMENT / 2, deadline: now() + MOMENT / 2 });
        }
        if !inode.file.id.is_directory() || inode.timeout_may_be_running() {
            return self.discard(inode, inode.attributes.told(), thread);
        }
        (inode.attributes.told(), Timeout::NONE)
    }

    /// The attributes for a reply that the kernel stores whenever `thread` runs, whatever has happened by then.
    pub fn tell_firmly(&self, inode: &Inode, attr: &Attr, thread: u32) -> (abi::Attr, Timeout) {
        let new = to_wire(attr);
        let old = inode.attributes.told.replace(new);
        if rights_in(&old) != rights_in(&new) {
            inode.attributes.rights.on_their_way.replace(Some(self.receipts.expect(thread)));
        }
        inode.attributes.rights.note_mode(new.mode, attr.may_have_acl);
        inode.attributes.unsettle();
        inode.attributes.told_since.set(now());
        match attr.kind {
            FileKind::Regular => self.set_by(inode, new.size, thread),
            _ => inode.file.receipts.add(self.receipts.expect(thread)),
        }
        (new, Timeout::NONE)
    }

    /// Ends the timeouts of a file's attributes, because it has changed or its lock is going.
    ///
    /// The kernel expects only some of what a call on this node does to them, only in the inode that the call
    /// went through, and only once the caller runs again. By then another node may have seen the change.
    pub async fn expire_attributes(&self, file: &File) {
        self.notify_of_expiry(file).await;
        self.end_long_timeouts(file, true).await;
    }

    /// The same, but a long timeout runs on.
    pub(super) async fn notify_of_expiry(&self, file: &File) {
        if !file.needs_expiry() {
            return;
        }
        let (ask_thread, pace) = (now() + WAIT_MAX, Pace::default());
        for inode in file.inodes() {
            pace.step().await;
            // If the kernel has no such inode, then either it is about to say that it has forgotten it, or it has
            // yet to act on the reply that names it. Only asking again can tell.
            let mut has_run = false;
            while inode.attributes.needs_expiry()
                && !self.try_expire(&inode)
                && self.is_known(&inode)
                && !has_run
            {
                if now() < ask_thread {
                    Box::pin(sleep(RETRY)).await;
                } else {
                    // If it is still missing once that thread has run, the kernel has made it and dropped it.
                    let receipt = self.receipts.expect(inode.attributes.granted_to.get());
                    Box::pin(receipt.wait(&*self.kernel)).await;
                    has_run = true;
                }
            }
        }
    }

    pub fn try_expire(&self, inode: &Inode) -> bool {
        count(&self.counters.attributes_expired);
        let is_expired = self.kernel.expire_attributes(inode.id);
        if is_expired {
            inode.attributes.expired();
        }
        is_expired
    }

    pub(super) fn grant(&self, inode: &Inode, valid_until: Instant, thread: u32) -> Timeout {
        let (state, is_directory) = (&inode.attributes, inode.file.id.is_directory());
        // A directory's made-up attributes cannot come late once the replies that make its inode are in.
        let is_guess = state.is_placeholder && !(is_directory && inode.finders.are_in());
        let is_read = inode.reading.has_descriptors();
        if is_guess || is_read || !(state.no_timeout_until.get()..valid_until).contains(&now()) {
            return Timeout::NONE;
        }
        inode.note_kept();
        state.granted_to.set(thread);
        self.note_grant(thread, Granted::Attributes(inode.id));
        if is_directory {
            return self.open_gate(inode, valid_until, thread);
        }
        state.note_timeout(now() + MOMENT);
        Timeout { length: MOMENT - self.kernel.timeout_rounding(), deadline: valid_until }
    }
}

/// For the inode of a file whose lock is withheld. The kernel keeps a directory locked during a lookup, so the
/// lookup must not wait. The check of permissions that follows does. Where the kernel asks only who owns the file, it
/// finds the caller, and so leaves the verdict to the node.
pub fn placeholder(found: &Entry, uid: u32, gid: u32) -> Attributes {
    let mode = found.kind.mode_bits() | 0o700;
    let attr = abi::Attr { ino: found.file.block().0, mode, nlink: 1, uid, gid, ..Default::default() };
    Attributes { is_placeholder: true, ..Attributes::new(attr) }
}

pub fn to_wire(attr: &Attr) -> abi::Attr {
    abi::Attr {
        ino: attr.file.block().0,
        size: attr.size,
        blocks: attr.blocks.saturating_mul(BLOCK_BYTES as u64 / 512),
        atime: attr.accessed.seconds(),
        mtime: attr.modified.seconds(),
        ctime: attr.changed.seconds(),
        atime_ns: attr.accessed.nanos(),
        mtime_ns: attr.modified.nanos(),
        ctime_ns: attr.changed.nanos(),
        mode: attr.kind.mode_bits() | attr.permissions,
        nlink: attr.links,
        uid: attr.uid,
        gid: attr.gid,
        rdev: attr.device,
        blksize: PREFERRED_TRANSFER_BYTES,
        flags: 0,
    }
}
