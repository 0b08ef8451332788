//! Warning the other nodes that have a file open that it is about to shrink.
//!
//! Such a node keeps its writers out of their calls until it has been told the new size (`size_notice`), so that none goes by the
//! old one. No bytes depend on that, so a node that is silent is not waited for long.

use std::cell::RefCell;
use std::rc::Rc;
use std::time::Duration;

use allmend_env::{failpoint, spawn, timeout};
use allmend_format::{FileId, NodeId};
use futures::future::join_all;
use tokio::sync::oneshot;

use crate::inode::Exclusive;
use crate::space::Reservation;
use crate::{Fs, Result, interrupt, peers};

/// How long a truncate waits for a silent node, or for writers that may be waiting for the truncate itself.
const WARNING_PATIENCE: Duration = Duration::from_millis(250);

/// How often a truncate lets go of the file to warn nodes that have opened it meanwhile.
const WARNINGS_MAX: usize = 4;

/// The cuts of which other nodes have warned this one. Each ends when its sender is dropped.
pub(crate) type Warnings = RefCell<Vec<(NodeId, FileId, oneshot::Sender<()>)>>;

/// A truncate, and the nodes that keep their writers out for it.
pub(crate) struct Cut<'a> {
    fs: &'a Fs,
    file: FileId,
    warned: RefCell<Vec<NodeId>>,
}

impl<'a> Cut<'a> {
    pub fn of(fs: &'a Fs, file: FileId) -> Self {
        Self { fs, file, warned: RefCell::default() }
    }

    /// Locks the file for a change to `size`, once the nodes that it would shrink for have been warned. Their writers need the lock.
    pub async fn lock(&self, size: u64, space: &Reservation) -> Result<Exclusive> {
        let (fs, file) = (self.fs, self.file);
        for _ in 0..WARNINGS_MAX {
            let locked = fs.resizable(file, size, space).await?;
            let mut nodes = fs.to_tell_of_shrinking(&locked, size).await?;
            nodes.retain(|node| *node != fs.cluster.me() && !self.warned.borrow().contains(node));
            if nodes.is_empty() {
                return Ok(locked);
            }
            drop(locked);
            self.warned.borrow_mut().extend(&nodes);
            tokio::select! {
                biased;
                _ = join_all(nodes.into_iter().map(|node| self.warn(node))) => {}
                _ = fs.cluster.stopped() => {}
                () = interrupt::hurried() => {}
            }
            failpoint("fs.truncate.after_warning").await;
        }
        fs.resizable(file, size, space).await
    }

    async fn warn(&self, node: NodeId) {
        let (fs, file) = (self.fs.strong(), self.file);
        let mut answer = spawn(async move { _ = fs.ask(node, peers::SHRINKING, &file).await });
        // The lock cannot go before mapped pages are written, which the kernel does only once the truncate has returned.
        let is_mapped = || self.fs.kernel_cache().is_some_and(|kernel| kernel.is_mapped(file));
        while timeout(WARNING_PATIENCE, &mut answer).await.is_err()
            && !is_mapped()
            && !self.fs.is_silent_or_gone(node)
        {}
    }

    /// Tells `nodes` of the new `size`. The caller must hold no lock.
    pub async fn tell(self, nodes: Vec<NodeId>, size: u64) {
        let (fs, file) = (self.fs, self.file);
        self.warned.borrow_mut().retain(|node| !nodes.contains(node));
        drop(self);
        fs.tell_of_shrinking(nodes, file, size).await;
    }
}

impl Drop for Cut<'_> {
    /// Lets the writers in again where no size is to be lowered.
    fn drop(&mut self) {
        for node in self.warned.take() {
            self.fs.notify(node, peers::SHRUNK, &(self.file, u64::MAX));
        }
    }
}

impl Fs {
    /// Keeps the writers out for as long as the result lives, if `cutter` has warned of a cut of `file`.
    pub(super) fn take_warning(&self, cutter: NodeId, file: FileId) -> Option<oneshot::Sender<()>> {
        let is_for_it = |(node, warned_of, _): &mut _| (*node, *warned_of) == (cutter, file);
        self.cut_warnings.borrow_mut().extract_if(.., is_for_it).next().map(|(.., warning)| warning)
    }

    fn is_silent_or_gone(&self, node: NodeId) -> bool {
        self.cluster.view().standing(node).is_none_or(|it| it.is_silent())
    }

    /// Hears of cuts elsewhere.
    pub(crate) fn serve_cuts(&self) {
        self.serve(peers::SHRINKING, async |fs, cutter, file: FileId| {
            let Some(kernel) = fs.kernel_cache() else { return };
            let ((warning, ended), this) = (oneshot::channel(), Rc::downgrade(&fs));
            fs.cut_warnings.borrow_mut().retain(|(.., warning)| !warning.is_closed());
            fs.cut_warnings.borrow_mut().push((cutter, file, warning));
            let is_over = async move {
                let mut ended = ended;
                while timeout(WARNING_PATIENCE, &mut ended).await.is_err()
                    && this.upgrade().is_some_and(|fs| !fs.is_silent_or_gone(cutter))
                {}
            };
            kernel.shrinking(file, Box::pin(is_over)).await;
        });
    }
}
