//! Telling the other nodes that have a file open that it has grown.
//!
//! Their kernels compare with `i_size` and never ask, in `splice`, in asynchronous reads and at a page fault.
//! So a call that extends a file returns only once each of them has raised that size. They are found by their
//! pins, and need no lock for it.

use std::cell::RefCell;
use std::rc::Rc;

use allmend_format::{FileId, NodeId};
use futures::future::join_all;

use crate::inode::Exclusive;
use crate::{Fs, Result, peers};

/// The other nodes that may have a file open. None can be added while its lock stays here exclusively.
pub(crate) type Openers = Rc<RefCell<Vec<NodeId>>>;

/// A new size that other nodes have yet to hear of.
#[derive(Default)]
#[must_use = "the call may not return before the growth is announced"]
pub struct Growth(Option<(FileId, u64, Openers)>);

impl Growth {
    /// To be taken before `file` is extended to `size`, so that nothing has to wait after the change.
    pub(crate) async fn prepare(fs: &Fs, file: &Exclusive, size: u64) -> Result<Self> {
        if size <= file.size() {
            return Ok(Self::default());
        }
        let known = file.openers.borrow().clone();
        let openers = match known {
            Some(openers) => openers,
            None => Rc::new(Box::pin(fs.locks.pinners(file.guard())).await?.into()),
        };
        file.openers.replace(Some(openers.clone()));
        let is_followed = !openers.borrow().is_empty();
        Ok(Self(is_followed.then_some((file.id, size, openers))))
    }

    /// Whether nobody needs to be told.
    pub fn is_empty(&self) -> bool {
        self.0.is_none()
    }

    /// Returns once every node that has the file open has raised its size, or has been fenced. The caller must
    /// hold no lock, since those nodes may first have to finish a read.
    pub async fn announce(self, fs: &Fs) -> Result<()> {
        let Some((file, size, openers)) = self.0 else { return Ok(()) };
        let tell = async |node| {
            if fs.ask::<bool>(node, peers::EXTENDED, &(file, size)).await != Some(true) {
                openers.borrow_mut().retain(|opener| *opener != node);
            }
        };
        let nodes = openers.borrow().clone();
        tokio::select! {
            biased;
            _ = join_all(nodes.into_iter().map(tell)) => Ok(()),
            stopped = fs.cluster.stopped() => Err(stopped.into()),
        }
    }
}

impl Fs {
    /// Hears of growth elsewhere, and answers whether the file is still open here.
    pub(crate) fn serve_extensions(&self) {
        self.serve(peers::EXTENDED, async |fs, _, (file, size): (FileId, u64)| {
            if let Some(kernel) = fs.kernel_cache().filter(|_| fs.is_open(file)) {
                kernel.extended(file, size).await;
            }
            fs.is_open(file)
        });
    }
}
