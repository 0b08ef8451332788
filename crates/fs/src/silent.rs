//! The file system's part in keeping a silent node from holding up the others.
//!
//! A node that is silent for longer than its lease loses its shared locks, and finds that out when it wakes.
//! Three things follow. A call that was reading under such a *void* lock starts again. Nobody changes the
//! contents of a file until its void readers have dropped their pages, since a mapping heeds no timeout. And
//! a node holds exclusively only what it is changing, because that does wait for the fence.
//!
//! Many pages take longer to drop than their node takes to recover. Such a node pins [`Lock::Pages`] for each of those
//! files, and the view lists it as *lingering* once it is dead. Until that ends, the bytes of the files that it had
//! pinned stay as they are. Nothing else waits for it, not even an append.

use std::cell::RefCell;

use allmend_env::reached;
use allmend_format::{FileId, NodeId};
use allmend_locks::{Locks, Mode, Pin, WhenIdle};
use rustc_hash::FxHashSet;

use crate::inode::Exclusive;
use crate::{Error, Fs, Lock, Result};

/// Tells other nodes, should this one die, that its kernel may show pages of a file.
pub struct PagesPin {
    pin: Pin,
    locks: Locks,
}

impl Drop for PagesPin {
    fn drop(&mut self) {
        // To the keepers a cached lock is as good as a pin.
        self.locks.forget(self.pin.key());
    }
}

/// The files of which some lingering nodes are known to have no pages. The dead get no more, so that stays true.
#[derive(Default)]
pub(crate) struct Pageless(RefCell<(Vec<NodeId>, FxHashSet<FileId>)>);

impl Pageless {
    fn covers(&self, file: FileId, lingering: &[NodeId]) -> bool {
        let (nodes, files) = &*self.0.borrow();
        lingering.iter().all(|node| nodes.contains(node)) && files.contains(&file)
    }

    fn add(&self, file: FileId, lingering: &[NodeId]) {
        let (nodes, files) = &mut *self.0.borrow_mut();
        if !lingering.iter().all(|node| nodes.contains(node)) {
            *files = FxHashSet::default();
        }
        lingering.clone_into(nodes);
        files.insert(file);
    }
}

/// Runs `read` until it ends with its locks intact. It must take them itself, and change nothing.
pub(crate) async fn restart_if_void<T>(mut read: impl AsyncFnMut() -> Result<T>) -> Result<T> {
    loop {
        match read().await {
            Err(Error::LeaseVoid) => reached("a call started again because its lock was void"),
            outcome => return outcome,
        }
    }
}

impl Fs {
    /// Locks `file` for a change of its bytes or its size. While it waits for a silent node's pages, it holds nothing.
    pub(crate) async fn exclusive_contents(&self, file: FileId) -> Result<Exclusive> {
        self.exclusive_contents_from(file, 0).await
    }

    /// The same for a change that leaves the bytes before `offset` as they are.
    pub(crate) async fn exclusive_contents_from(&self, file: FileId, offset: u64) -> Result<Exclusive> {
        loop {
            let locked = self.exclusive(file).await?;
            if locked.guard().has_void_readers() {
                drop(locked);
                reached("a writer waited for a void reader's pages");
                Box::pin(self.locks.outlast_void_readers(Lock::File(file).key())).await?;
            } else if offset < locked.size() && self.may_have_lingering_pages(file) {
                drop(locked);
                Box::pin(self.outlast_lingering_pages(file)).await?;
            } else {
                return Ok(locked);
            }
        }
    }

    /// Pins [`Lock::Pages`] for `file`.
    #[allmend_env::boxed]
    pub async fn pin_pages(&self, file: FileId) -> Result<PagesPin> {
        let guard = self.take_lock(Lock::Pages(file.block()).key(), Mode::Shared).await?;
        Ok(PagesPin { pin: guard.pin(), locks: self.locks.clone() })
    }

    /// For the holder of its exclusive lock, whose grant has brought along a view that lists whom it has passed.
    fn may_have_lingering_pages(&self, file: FileId) -> bool {
        let lingering = &self.cluster.view().lingering;
        !(lingering.is_empty()
            || self.pageless.covers(file, lingering)
            || self.locks.is_unheard_of(Lock::File(file).key()))
    }

    /// Waits until none of the nodes that linger now has pages of `file`.
    async fn outlast_lingering_pages(&self, file: FileId) -> Result<()> {
        let (view, key) = (self.cluster.view(), Lock::Pages(file.block()).key());
        let guard = self.take_lock(key, Mode::Exclusive).await?;
        let pinners = self.locks.lingering_pinners(&guard).await?;
        drop(guard);
        // If this node died with it, nobody could pin it until the replay.
        self.locks.forget(key);
        if let Some(node) = pinners.iter().find(|node| view.lingering.contains(node)) {
            reached("a writer waited for a dead node's pages");
            let file = self.describe_lock(Lock::File(file));
            tracing::info!("a change to {file} waits until the pages that node {node} had are gone");
        }
        let mut views = self.cluster.views();
        tokio::select! {
            biased;
            stopped = self.cluster.stopped() => return Err(stopped.into()),
            _ = views.wait_for(|view| !view.lingering.iter().any(|node| pinners.contains(node))) => {}
        }
        self.pageless.add(file, &view.lingering);
        Ok(())
    }

    /// What to do with `lock`, if nobody has taken it exclusively for a while.
    pub(crate) fn wish_for_idle(&self, lock: Lock) -> WhenIdle {
        let file = match lock {
            Lock::File(file) => file,
            Lock::Access(_) | Lock::Advisory(_) | Lock::Pages(_) => return WhenIdle::GiveBack,
            // Nobody waits for a dead node's groups, and its ledger needs the replay in any case.
            _ => return WhenIdle::Keep,
        };
        let inode = self.inodes.borrow().get(&file).cloned();
        let is_mapped = self.kernel_cache().is_some_and(|kernel| kernel.is_mapped(file));
        if inode.as_ref().is_some_and(|inode| !self.journal.is_durable(inode.permissions_changed.get())) {
            WhenIdle::Unsettled
        } else if is_mapped || self.ledger.borrow().lists(file) {
            WhenIdle::InUse
        } else if self.journal.holds(file.into()) || inode.is_some_and(|inode| inode.has_unwritten()) {
            // After the next checkpoint it costs no write.
            WhenIdle::NotYet
        } else {
            WhenIdle::Downgrade
        }
    }
}
