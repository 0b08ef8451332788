//! Telling every kernel that has a file open that it is about to grow.
//!
//! Kernels compare with `i_size` and never ask, in `splice`, in asynchronous reads and at a page fault. So a file is
//! extended only once each of them has raised that size. The other nodes are found by their pins, and need no lock
//! for it. The writer keeps the lock meanwhile, so their reads wait for it, and the size that they hear is not an old
//! one. If the writer then fails or dies, they have too large a size, which only makes them ask.

use std::cell::{Cell, RefCell};
use std::pin::pin;
use std::rc::Rc;
use std::time::Duration;

use allmend_cluster::Standing;
use allmend_env::{Bug, planted, reached, timeout};
use allmend_format::{FileId, NodeId};
use futures::future::try_join_all;

use super::FileData;
use crate::inode::Exclusive;
use crate::space::Reservation;
use crate::{Error, Lock, Result, peers};

/// How often a writer that has no answer looks whether the other node has fallen silent.
const PATIENCE: Duration = Duration::from_millis(100);

/// The other nodes that may have a file open. None can be added while its lock stays here exclusively.
pub(crate) struct Openers {
    nodes: RefCell<Vec<NodeId>>,
    /// The size that all of them are known to have reached. None can lower it without the lock.
    size: Cell<u64>,
}

impl FileData {
    /// Must directly precede whatever extends `file` to `size`. It fails in ways that
    /// [`FileData::with_growth`] sees to.
    pub(super) async fn announce_growth(&self, file: &Exclusive, size: u64) -> Result<()> {
        let known = file.openers.borrow().clone();
        let openers = match known {
            Some(openers) => openers,
            None => {
                let nodes = Box::pin(self.volume.locks.pinners(file.guard())).await?.into();
                file.openers.borrow_mut().insert(Rc::new(Openers { nodes, size: file.size().into() })).clone()
            }
        };
        if size > openers.size.get() && !openers.nodes.borrow().is_empty() && !planted(Bug::SizeNotRaised) {
            let tell = async |node| {
                if !self.tell_opener(node, file.id, size, true).await? {
                    openers.nodes.borrow_mut().retain(|opener| *opener != node);
                }
                Ok::<_, Error>(())
            };
            let nodes = openers.nodes.borrow().clone();
            // Nobody is told of growth that is likely to be put off.
            for &node in nodes.iter().filter(|node| self.is_silent(**node)) {
                Box::pin(self.tell_opener(node, file.id, 0, true)).await?;
            }
            Box::pin(try_join_all(nodes.into_iter().map(tell))).await?;
            openers.size.set(size);
        }
        match self.inodes.kernel_cache() {
            Some(kernel) if !kernel.grow(file.id, size, true).await => Err(Error::KernelBusy),
            _ => Ok(()),
        }
    }

    /// Runs an `attempt` that may extend `file`, and so may need space. It waits for a silent node that has the file
    /// open between two attempts, so that those who only read the file do not wait for that node too.
    pub(crate) async fn with_growth<T>(
        &self,
        file: FileId,
        mut attempt: impl AsyncFnMut(&Reservation) -> Result<T>,
    ) -> Result<T> {
        loop {
            match self.allocator.with_space(&mut attempt).await {
                Err(Error::SilentOpener(node)) => {
                    reached("a writer let go of a file to wait for a silent node that had it open");
                    Box::pin(self.tell_opener(node, file, 0, false)).await?;
                }
                outcome => return outcome,
            }
        }
    }

    /// Returns whether `node` still has the file open, once it has raised its size or has been fenced.
    async fn tell_opener(&self, node: NodeId, file: FileId, size: u64, is_locked: bool) -> Result<bool> {
        let (cluster, question) = (&self.volume.cluster, (file, size));
        let mut answer = pin!(self.volume.ask::<bool>(node, peers::EXTENDED, &question));
        loop {
            if let Ok(is_open) = timeout(PATIENCE, &mut answer).await {
                return Ok(is_open == Some(true));
            }
            cluster.why_stopped().map_or(Ok(()), |_| Err(Error::Stopped))?;
            cluster.suspect(node);
            if is_locked && self.is_silent(node) {
                return Err(Error::SilentOpener(node));
            }
        }
    }

    fn is_silent(&self, node: NodeId) -> bool {
        self.volume.cluster.views().borrow().standing(node).is_some_and(Standing::is_silent)
    }

    /// Hears of growth elsewhere, and answers whether the file is still open here.
    pub(crate) fn serve_extensions(&self) {
        self.volume.serve(
            self.this.clone(),
            peers::EXTENDED,
            async |data: Rc<Self>, _, (file, size): (FileId, u64)| {
                // A node that has been silent may have the lock again by the time it hears.
                let is_current = data.volume.locks.holds(Lock::File(file).key()).is_none();
                if let Some(kernel) = data.inodes.kernel_cache().filter(|_| data.is_open(file) && is_current)
                {
                    kernel.grow(file, size, false).await;
                }
                data.is_open(file)
            },
        );
    }
}
