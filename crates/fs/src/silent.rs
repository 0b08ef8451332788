//! The file system's part in keeping a silent node from holding up the others.
//!
//! A node that is silent for longer than its lease loses its shared locks, and finds that out when it wakes.
//! Three things follow. A call that was reading under such a *void* lock starts again. Nobody changes the
//! contents of a file until its void readers have dropped their pages, since a mapping heeds no timeout. And
//! a node holds exclusively only what it is changing, because that does wait for the fence.
//!
//! Many pages take longer to drop than their node takes to recover. Such a node pins [`Lock::Pages`] for each of those
//! files, and the view lists it as *lingering* once it is dead. Until that ends, the contents of the files that it had
//! pinned stay as they are. Nothing else waits for it. The same holds while a node is retained, for the files that it has
//! pinned as `tails`.

use std::cell::RefCell;

use allmend_env::reached;
use allmend_format::{FileId, NodeId};
use allmend_locks::{Locks, Mode, Pin, WhenIdle};
use rustc_hash::FxHashSet;

use crate::inode::Exclusive;
use crate::{Error, Fs, Lock, Result};

/// Tells other nodes, should this one die, what it had to do with a file.
pub struct ListPin {
    pin: Pin,
    locks: Locks,
}

impl Drop for ListPin {
    fn drop(&mut self) {
        // To the keepers a cached lock is as good as a pin.
        self.locks.forget(self.pin.key());
    }
}

/// The files for which some dead nodes are known to have no [`ListPin`] of one kind. The dead get no more, so that stays true.
#[derive(Default)]
pub(crate) struct Unlisted(RefCell<(Vec<NodeId>, FxHashSet<FileId>)>);

impl Unlisted {
    pub fn covers(&self, file: FileId, dead: &[NodeId]) -> bool {
        let (nodes, files) = &*self.0.borrow();
        dead.iter().all(|node| nodes.contains(node)) && files.contains(&file)
    }

    pub fn add(&self, file: FileId, dead: &[NodeId]) {
        let (nodes, files) = &mut *self.0.borrow_mut();
        if !dead.iter().all(|node| nodes.contains(node)) {
            *files = FxHashSet::default();
        }
        dead.clone_into(nodes);
        files.insert(file);
    }
}

/// What a change of contents does about the pages of silent nodes.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum IfSilent {
    /// It waits, and holds nothing meanwhile.
    Wait,
    /// It fails with [`Error::SilentPages`].
    Fail,
    /// It is the write-back of a mapped page, and waits for no successor, which may need the lock that waits for this. The page's
    /// fill has waited, if that node's kernel had any pages.
    WaitUnlessRetained,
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
    /// Locks `file` for a change of its bytes or its size.
    pub(crate) async fn exclusive_contents(&self, file: FileId, if_silent: IfSilent) -> Result<Exclusive> {
        loop {
            let locked = self.exclusive(file).await?;
            let (has_void_readers, may_linger) =
                (locked.guard().has_void_readers(), self.may_have_lingering_pages(file));
            let may_be_tail = if_silent != IfSilent::WaitUnlessRetained && self.may_have_retained_tail(file);
            if !(has_void_readers || may_linger || may_be_tail) {
                return Ok(locked);
            }
            drop(locked);
            if if_silent == IfSilent::Fail {
                return Err(Error::SilentPages);
            } else if has_void_readers {
                reached("a writer waited for a void reader's pages");
                Box::pin(self.locks.outlast_void_readers(Lock::File(file).key())).await?;
            } else if may_linger {
                Box::pin(self.outlast_lingering_pages(file)).await?;
            } else {
                Box::pin(self.outlast_retained_tails(file)).await?;
            }
        }
    }

    /// Waits for what has made a write fail with [`Error::SilentPages`].
    #[allmend_env::boxed]
    pub async fn outlast_silent_pages(&self, file: FileId) -> Result<()> {
        self.exclusive_contents(file, IfSilent::Wait).await.map(drop)
    }

    /// Pins [`Lock::Pages`] for `file`.
    #[allmend_env::boxed]
    pub async fn pin_pages(&self, file: FileId) -> Result<ListPin> {
        self.pin_list(Lock::Pages(file.block())).await
    }

    pub(crate) async fn pin_list(&self, list: Lock) -> Result<ListPin> {
        let guard = self.take_lock(list.key(), Mode::Shared).await?;
        Ok(ListPin { pin: guard.pin(), locks: self.locks.clone() })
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
