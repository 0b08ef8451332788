//! Bringing an open inode's `i_size` down after a cut that has not come through it.
//!
//! An append's offset, `RLIMIT_FSIZE`, `FIONREAD` and a lock from the end go by that size and never ask. Only a `stat` of the
//! node's own lowers it. So the truncate waits for one to have been stored, however late its thread runs.
//!
//! **Beside writers, that is done with the inode's `i_rwsem` held.** A write, an allocation or a copy would make the kernel discard
//! the reply, or raise the size again afterwards. The node takes that lock by a seek of its own, which it leaves unanswered.
//!
//! A holder that sends no request may be a `rename`, which waits for the lock of a truncate that waits for this. So the node does
//! without, at once if it has that request, and otherwise after a second. Should it be an append whose thread was late, that fails.
//!
//! A truncate has the lock until it returns, and may be waiting for the same on another node. Then nobody waits for it,
//! and its own reply brings the size.

use std::cell::{Cell, RefCell};
use std::rc::Rc;
use std::time::Duration;

use allmend_env::{failpoint, now, pause_for, reached, sleep, spawn, timeout};
use allmend_fs::Fs;
use futures::future::join_all;
use tokio::sync::oneshot;

use super::Cache;
use super::attributes::RETRY;
use super::inodes::{File, Inode};
use super::receipts::WAIT_MAX;
use super::size::Unanswered;

const POLL: Duration = Duration::from_millis(10);

/// Keeps the node's own seek unanswered, for [`WAIT_MAX`] at most. It is closed once that has let go of `i_rwsem`.
type Hold = oneshot::Sender<()>;

/// What the lowering of one inode's size waits for.
#[derive(Default)]
pub struct Lowering {
    wanting_lock: RefCell<Vec<oneshot::Sender<Hold>>>,
    /// The unanswered changes of attributes other than truncates.
    changes: Cell<u32>,
    /// The unanswered writes.
    writes: Cell<u32>,
    /// The unanswered renames that have the lock, and wait for other nodes.
    renames: Cell<u32>,
    /// Whether a cut has not waited for the call that has the lock, which may have found the size from before.
    pub has_passed_holder: Cell<bool>,
    /// The truncates that wait for the file's other inodes.
    cuts: Cell<u32>,
}

impl Lowering {
    /// For the node's own seek, which is to be answered next.
    pub async fn lend_lock(&self) {
        let lend = |wanting: oneshot::Sender<Hold>| {
            let (hold, end) = oneshot::channel();
            _ = wanting.send(hold);
            end
        };
        pause_for(WAIT_MAX, join_all(self.wanting_lock.take().into_iter().map(lend))).await;
    }

    /// Whether a call that keeps the lock for cuts must lend it, or let go.
    pub fn wants_lock(&self) -> bool {
        self.wanting_lock.borrow().iter().any(|it| !it.is_closed())
    }

    pub fn changing(&self) -> Unanswered<'_> {
        Unanswered::count(&self.changes)
    }

    pub fn writing(&self) -> Unanswered<'_> {
        Unanswered::count(&self.writes)
    }

    pub fn has_one_write(&self) -> bool {
        self.writes.get() == 1
    }

    pub(super) fn is_behind_rename(&self) -> bool {
        self.renames.get() > 0
    }
}

impl Inode {
    /// For a rename that has it locked, and may come to wait for a truncate on another node.
    pub fn renaming(&self) -> Unanswered<'_> {
        self.wake_lock_keepers();
        Unanswered::count(&self.size.lowering.renames)
    }
}

impl Cache {
    /// Brings down the inodes of `file`, which another node has cut to `size`. A node that has handed over never says that it
    /// has, so that the truncate turns to its successor.
    pub(super) async fn follow_cut(&self, fs: &Rc<Fs>, file: &File, size: u64) {
        let outlast_change_of_hands = async || {
            while self.is_changing_hands.get() {
                sleep(POLL).await;
            }
        };
        outlast_change_of_hands().await;
        for inode in file.inodes() {
            self.bring_down(fs, &inode, size, true, || fs.is_telling_of_shrinking(file.id)).await;
        }
        outlast_change_of_hands().await;
    }

    /// The same for the aliases of `inode`, through which it has been cut.
    pub async fn lower_aliases(&self, fs: &Rc<Fs>, inode: &Inode, size: u64, waits: impl Fn() -> bool) {
        let _cutting = Unanswered::count(&inode.size.lowering.cuts);
        let is_crossed = || inode.file.any_inode(|it| it.id != inode.id && it.size.lowering.cuts.get() > 0);
        for alias in inode.file.inodes().iter().filter(|it| it.id != inode.id) {
            self.bring_down(fs, alias, size, true, || !waits() || is_crossed()).await;
        }
    }

    /// Returns once `inode` has no more than `size`, or than its file has had since. If the cut `is_news`, a call that has
    /// come before it may have yet to raise the size. It goes on alone if it `must_not_wait`.
    pub async fn bring_down(
        &self,
        fs: &Rc<Fs>,
        inode: &Rc<Inode>,
        size: u64,
        is_news: bool,
        must_not_wait: impl Fn() -> bool,
    ) {
        let may_rise = is_news && inode.writers.get() > 0;
        let is_large = may_rise || inode.opens.get() > 0 && inode.size.may_be_above(size);
        let Some(cache) = self.this.upgrade().filter(|_| is_large) else { return };
        let (began, mut lowering) =
            (now(), spawn(cache.keep_lowering(fs.clone(), inode.clone(), size, may_rise)));
        // With a writable mapping the `stat` can wait for write-backs that the truncate holds up.
        let may_be_held_up = || inode.file.is_mapped() && began.elapsed() >= WAIT_MAX;
        while !must_not_wait() && !may_be_held_up() && timeout(POLL, &mut lowering).await.is_err() {}
    }

    /// It ends early only if the inode or its file is out of reach.
    async fn keep_lowering(
        self: Rc<Self>,
        fs: Rc<Fs>,
        inode: Rc<Inode>,
        mut size: u64,
        mut needs_lock: bool,
    ) -> Option<()> {
        while !self.is_unmounted.get() && self.is_in_use(&inode) {
            let hold = if needs_lock { self.hold_lock(&inode).await } else { None };
            self.lower_for_appends(&inode, size).await;
            if inode.size.may_be_above(size) {
                size = fs.getattr(inode.file.id).await.ok()?.size;
            }
            let has_no_write = || !needs_lock || inode.size.lowering.writes.get() == 0;
            if !inode.size.may_be_above(size) && hold.map_or_else(has_no_write, |it| !it.is_closed()) {
                break;
            }
            reached("a size was not lowered at the first try");
            self.kernel.size_of(inode.id).await?;
            needs_lock = inode.writers.get() > 0 || inode.size.is_unstable();
            sleep(RETRY).await;
        }
        Some(())
    }

    /// Ready once the calls that had the lock of `inode` have ended, or cannot bring an old size back. `None` if the node has not got it.
    async fn hold_lock(&self, inode: &Rc<Inode>) -> Option<Hold> {
        failpoint("fuse.lowering.before_lock").await;
        let (lowering, (wanting, hold)) = (&inode.size.lowering, oneshot::channel());
        lowering.wanting_lock.borrow_mut().retain(|it| !it.is_closed());
        lowering.wanting_lock.borrow_mut().push(wanting);
        inode.wake_lock_keepers();
        // A `chown` has it then, and may be waiting for the node that has made the cut. Its reply brings the size.
        let taken_for_change = async {
            while lowering.changes.get() == 0 {
                sleep(POLL).await;
            }
        };
        let taken_for_no_write = async {
            let mut last_seen = now();
            while last_seen.elapsed() < WAIT_MAX {
                sleep(POLL).await;
                let has_pieces = inode.file.pages().pieces.are_awaited_through(inode.id);
                if lowering.writes.get() > 0 || inode.size.is_unstable() || has_pieces {
                    last_seen = now();
                } else if lowering.is_behind_rename() {
                    break;
                }
            }
        };
        let mut seek = self.kernel.outlast_lock_holder(inode.id);
        tokio::select! {
            biased;
            hold = hold => return hold.ok(),
            () = taken_for_change => return None,
            _ = &mut seek => return None,
            () = taken_for_no_write => reached("a size was lowered without the inode's lock"),
        }
        lowering.has_passed_holder.set(true);
        let inode = inode.clone();
        spawn(async move {
            seek.await;
            inode.size.lowering.has_passed_holder.set(false)
        });
        None
    }
}
