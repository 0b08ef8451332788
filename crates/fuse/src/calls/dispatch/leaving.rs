//! The last requests of a node that leaves while programs still have files open.
//!
//! Stores to their mappings are known only to the kernel, which writes a page back when told to drop
//! it. Programs are served only such writes meanwhile, and the rest of an append that has begun.
//! So a dropped page cannot be filled and dirtied again: a store is either saved, or ends in `SIGBUS`.
//! Clean pages go too, since other nodes are about to change them.

use std::time::Duration;

use allmend_env::{Crowd, now, sleep, sleep_until, timeout};
use futures::future::join_all;

use crate::calls::Adapter;
use crate::protocol::abi::{self, Opcode, TransferIn};
use crate::protocol::request::Request;

/// A program can keep a page locked for ever. This outlasts a recovery, and systemd's patience outlasts it. Time without the
/// disk does not count.
const SAVING_MAX: Duration = Duration::from_secs(60);
const SAVING_STEP: Duration = Duration::from_millis(500);

/// After this long the node stops as in a crash, which leaves the rest to the watchdog.
const RAISING_MAX: Duration = Duration::from_secs(25);

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Stage {
    Serving,
    SavingPages,
    Closed,
}

impl Adapter {
    /// Refuses new requests, saves dirty pages, finishes what is under way, and closes every file.
    /// Returns whether every page was saved. If the files' ends cannot be hidden, it first has `stop_reads` called.
    #[allmend_env::boxed]
    pub async fn close(&self, stop_reads: &dyn Fn()) -> bool {
        self.stage.set(Stage::SavingPages);
        self.offers.withdraw_all();
        self.lock_waits.end_all();
        self.turns.end_reservation();
        self.interrupts.end_long_calls();
        let was_mounted = !self.is_unmounted();
        let are_dropped = tokio::select! {
            biased;
            () = async { if was_mounted { self.save_pages().await } } => true,
            () = self.outlast_saving() => false,
        };
        self.stage.set(Stage::Closed);
        self.finish_calls().await;
        let is_saved =
            (are_dropped || !self.may_lack_stores()) && (!was_mounted || self.flush_mappers().await);
        if !self.can_hide_ends() {
            stop_reads();
        } else if are_dropped && !self.is_unmounted() && timeout(RAISING_MAX, self.hide_ends()).await.is_err()
        {
            self.fs
                .cluster()
                .stop("the kernel still has the ends of open files, so this node cannot give up their locks");
        }
        self.handles.close_all();
        if self.cache.may_outlive_connection() {
            self.cache.outlast_gates().await;
        }
        is_saved
    }

    /// Drops the pages of open files whenever the lease has run out, since mappings and `splice` heed no timeout.
    pub async fn drop_pages_without_lease(&self) -> ! {
        let cluster = self.fs().cluster();
        loop {
            sleep_until(cluster.lease_end()).await;
            if cluster.lease_end() <= now() {
                // A dirty page holds up the drop of its own file until the lease is back.
                self.drop_all_pages().await;
                if cluster.lease().await.is_err() {
                    std::future::pending::<()>().await;
                }
            }
        }
    }

    /// False once the node has begun to leave.
    pub fn is_serving(&self) -> bool {
        self.stage.get() == Stage::Serving
    }

    /// Whether the kernel may hold pages of a file that is still open.
    pub fn has_open_files_with_pages(&self) -> bool {
        self.cache.has_missed_pages.get() || !self.cache.inodes.borrow().open_with_pages().is_empty()
    }

    /// Whether it may have pages of `inode`, also if it has heeded no drop since the connection ended.
    pub fn may_keep_pages(&self, inode: crate::NodeId) -> bool {
        self.cache.has_missed_pages.get() || self.inode(inode).is_ok_and(|it| !it.filled.is_empty())
    }

    /// Whether the kernel may show the ACL of a directory without a request.
    pub fn has_open_directories(&self) -> bool {
        self.handles.len() > self.handles.open_files().len()
    }

    /// Whether the kernel may have stores that this node has not received, also if it can no longer ask for them.
    pub fn may_lack_stores(&self) -> bool {
        self.cache.has_missed_stores.get() || self.may_have_dirty_pages()
    }

    async fn drop_all_pages(&self) {
        let files = self.cache.inodes.borrow().open_with_pages();
        let crowd = Crowd::default();
        join_all(files.iter().map(|file| crowd.run(self.cache.drop_pages_in_turn(file)))).await;
    }

    /// Once its files are closed, this node no longer hears that they grow. At the old end `splice` sends no request, and
    /// so would find an end where it should fail. No page may be left, or the last would show zeros past the true end.
    async fn hide_ends(&self) {
        let (inodes, crowd) = (self.handles.open_files(), Crowd::default());
        join_all(inodes.iter().map(|inode| crowd.run(self.cache.hide_end(inode)))).await;
    }

    /// False on a kernel that cannot be made to wait for the seeks that would find the hiding size.
    fn can_hide_ends(&self) -> bool {
        self.cache.features.habits.notifications_await_lock
    }

    async fn finish_calls(&self) {
        while self.unanswered.get() > 0 {
            self.all_answered.notified().await;
        }
    }

    /// Waits for the appends that come in several requests, or their files would be left with half a record.
    async fn finish_appends(&self) {
        let mut inodes = self.handles.open_files();
        inodes.retain(|inode| inode.writers.get() > 0);
        join_all(inodes.iter().map(|inode| inode.file.pages().pieces.outlast(&*self.cache.kernel))).await;
    }

    pub(in crate::calls) fn refuses(&self, opcode: Opcode, request: &Request) -> bool {
        let is_piece =
            || self.inode(request.inode()).is_ok_and(|it| it.file.pages().pieces.are_awaited_through(it.id));
        let is_wanted = |write: TransferIn| write.flags & abi::WRITE_CACHE != 0 || is_piece();
        match self.stage.get() {
            Stage::Serving => false,
            // A call that is under way may be waiting for one of the node's own.
            Stage::SavingPages if self.cache.kernel.is_ours(request.header.thread) => false,
            Stage::SavingPages => opcode != Opcode::Write || !request.peek().is_ok_and(is_wanted),
            // The read gate opens the file of each read that it lets through. If it could not, that would get `EPERM`.
            Stage::Closed => {
                opcode != Opcode::Open
                    || !self.cache.kernel.is_ours(request.header.thread)
                    || !self.can_hide_ends()
            }
        }
    }

    async fn outlast_saving(&self) {
        let mut left = SAVING_MAX;
        while !left.is_zero() {
            sleep(SAVING_STEP).await;
            if self.fs.cluster().lease_end() > now() || self.fs.cluster().why_stopped().is_some() {
                left = left.saturating_sub(SAVING_STEP);
            }
        }
    }

    async fn save_pages(&self) {
        self.drop_all_pages().await;
        // A read that was under way has filled its pages since, and a program may have stored to them.
        self.finish_calls().await;
        self.finish_appends().await;
        self.drop_all_pages().await;
    }

    async fn flush_mappers(&self) -> bool {
        let mut is_saved = true;
        for (inode, open) in self.handles.mappers() {
            if let Err(error) = self.fs.flush(&open.handle).await {
                tracing::error!("stores to a mapping of inode {} are lost: {error}", inode.file.id);
                is_saved = false;
            }
        }
        is_saved
    }
}
