//! Telling the other nodes that have a file open that it has grown.
//!
//! Their kernels compare with `i_size` and never ask, in `splice`, in asynchronous reads and at a page fault.
//! So a call that extends a file returns only once each of them has raised that size. They are found by their
//! pins, and need no lock for it.
//!
//! The lock may move on while an announcement is on its way. A write by the next holder can then lie past the size
//! that some kernel has, though it extends nothing. So the lock says whether the size has been announced, and a
//! holder that is not told so announces it with its first write. The write-back of a mapped page does not: its
//! stores have long been made, and must not wait for a silent node on their way to the disk.
//!
//! They are told that it has shrunk too, but only for the sake of an append's offset and of `RLIMIT_FSIZE`. No bytes
//! depend on that, so it is not waited for long.

use std::rc::Rc;
use std::time::Duration;

use allmend_env::{failpoint, pause_for, reached, spawn};
use allmend_format::{FileId, NodeId};
use futures::FutureExt;
use futures::future::{join, join_all};

use crate::inode::{Exclusive, Inode, Openers};
use crate::volume::unless_gone;
use crate::{Fs, Result, interrupt, peers};

const CATCH_UP_BATCH: usize = 64;

const SHRINKING_PATIENCE: Duration = Duration::from_secs(1);

/// A new size that other nodes have yet to hear of.
#[derive(Default)]
#[must_use = "the call may not return before the growth is announced"]
pub struct Growth(Option<(FileId, u64, Rc<Openers>)>);

impl Growth {
    /// To be taken before `file` is extended to `size`, so that nothing has to wait after the change.
    pub(crate) async fn prepare(fs: &Fs, file: &Exclusive, size: u64) -> Result<Self> {
        if file.openers.borrow().is_none() && size <= file.announced_size() {
            return Ok(Self::default());
        }
        let openers = fs.openers(file).await?;
        openers.size.update(|reached| reached.min(file.size()));
        let is_followed =
            size > openers.size.get() && (!openers.nodes.borrow().is_empty() || fs.is_in_trust(file.id));
        Ok(Self(is_followed.then_some((file.id, size, openers))))
    }

    /// Whether nobody needs to be told.
    pub fn is_empty(&self) -> bool {
        self.0.is_none()
    }

    /// Returns once every node that has the file open has raised its size, or has been fenced. The caller must
    /// hold no lock, since those nodes may first have to finish a read.
    #[allmend_env::boxed]
    pub async fn announce(self, fs: &Fs) -> Result<()> {
        let Some((&(file, ..), fs)) = self.0.as_ref().zip(fs.this.upgrade()) else { return Ok(()) };
        let teller = fs.clone();
        fs.await_telling(file, async move { self.tell_openers(&teller).await }).await
    }

    async fn tell_openers(self, fs: &Fs) -> Result<()> {
        let Some((file, size, openers)) = self.0 else { return Ok(()) };
        let tell = async |node| {
            if unless_gone(fs.ask(node, peers::EXTENDED, &(file, size)).await)? != Some(true) {
                openers.nodes.borrow_mut().retain(|opener| *opener != node);
            }
            Ok(())
        };
        let (nodes, in_trust) =
            (openers.nodes.borrow().clone(), fs.extend_in_trust(fs.cluster.me(), file, size));
        tokio::select! {
            biased;
            (told, _) = join(join_all(nodes.into_iter().map(tell)), in_trust) => {
                told.into_iter().collect::<Result<()>>()?
            }
            stopped = fs.cluster.stopped() => return Err(stopped.into()),
        }
        openers.size.update(|reached| reached.max(size));
        Ok(())
    }
}

impl Inode {
    fn announced_size(&self) -> u64 {
        if self.was_announced.get() { self.size() } else { 0 }
    }

    /// The lock is ceasing to be exclusive, so other nodes can open the file.
    pub(crate) fn forget_openers(&self) {
        if let Some(openers) = self.openers.take() {
            self.was_announced.set(openers.nodes.borrow().is_empty() || openers.size.get() >= self.size());
        }
    }
}

impl Fs {
    /// Waits for `telling`, by which other nodes hear of a change of `file`. It goes on alone if the call is hurried.
    pub(crate) async fn await_telling(
        &self,
        file: FileId,
        telling: impl Future<Output = Result<()>> + 'static,
    ) -> Result<()> {
        let mut telling = Box::pin(telling);
        tokio::select! {
            biased;
            outcome = &mut telling => return outcome,
            () = interrupt::hurried() => reached("a killed caller did not wait for a silent opener"),
        }
        let file = Rc::new(file);
        self.untold.borrow_mut().retain(|it| it.strong_count() > 0);
        self.untold.borrow_mut().push(Rc::downgrade(&file));
        spawn(async move {
            _ = telling.await;
            drop(file);
        });
        Ok(())
    }

    /// The files with a killed program's change that some other node has yet to hear of.
    pub fn files_untold(&self) -> Vec<FileId> {
        self.untold.borrow().iter().filter_map(|file| file.upgrade().as_deref().copied()).collect()
    }

    /// Whether another node may have `file` open. None can open it without taking the lock from here.
    pub(crate) async fn is_open_elsewhere(&self, file: &Exclusive) -> Result<bool> {
        Ok(!self.openers(file).await?.nodes.borrow().is_empty())
    }

    async fn openers(&self, file: &Exclusive) -> Result<Rc<Openers>> {
        if let Some(known) = file.openers.borrow().clone() {
            return Ok(known);
        }
        let nodes = Box::pin(self.locks.pinners(file.guard())).await?.into();
        Ok(file
            .openers
            .borrow_mut()
            .insert(Rc::new(Openers { nodes, size: file.announced_size().into() }))
            .clone())
    }

    /// Announces the size of `file`, if a call that has failed has extended it first.
    #[allmend_env::boxed]
    pub async fn announce_size(&self, file: FileId) -> Result<()> {
        let locked = self.exclusive(file).await?;
        let growth = Growth::prepare(self, &locked, locked.size()).await?;
        drop(locked);
        growth.announce(self).await
    }

    /// For a killed caller whose call may have extended `file`, and now be waiting for the disk. This starts to tell every kernel.
    pub fn announce_for_killed(&self, file: FileId) {
        let Some(inode) = self.inodes.borrow().get(&file).cloned() else { return };
        let (size, openers) = (inode.size(), inode.openers.borrow().clone());
        let growth = Growth(openers.filter(|it| size > it.size.get()).map(|openers| (file, size, openers)));
        let (Some(fs), Some(kernel)) = (self.this.upgrade(), self.kernel_cache()) else { return };
        spawn(async move { join(growth.announce(&fs), kernel.extended(file, size)).await.1 });
    }

    /// Whom to tell if `file` is given this `size`.
    pub(crate) async fn to_tell_of_shrinking(&self, file: &Exclusive, size: u64) -> Result<Vec<NodeId>> {
        if size >= file.size() {
            return Ok(Vec::new());
        }
        self.other_openers(file).await
    }

    /// The other nodes that may have `file` open.
    pub(crate) async fn other_openers(&self, file: &Exclusive) -> Result<Vec<NodeId>> {
        Ok(self.openers(file).await?.nodes.borrow().clone())
    }

    /// The caller must hold no lock, since those nodes will need the file's.
    pub(crate) async fn tell_of_shrinking(&self, nodes: Vec<NodeId>, file: FileId, size: u64) {
        let Some(fs) = self.this.upgrade().filter(|_| !nodes.is_empty()) else { return };
        let tell = spawn(async move {
            let news = (file, size);
            let tell = |node| fs.ask(node, peers::SHRUNK, &news);
            join_all(nodes.into_iter().map(tell)).await;
        });
        // The lock cannot go before mapped pages are written, which the kernel does only once the truncate has returned.
        if !self.kernel_cache().is_some_and(|kernel| kernel.is_mapped(file)) {
            _ = self.await_telling(file, pause_for(SHRINKING_PATIENCE, tell).map(Ok)).await;
        }
    }

    /// Hears of growth elsewhere, and answers whether the file is still open here.
    pub(crate) fn serve_extensions(&self) {
        self.serve(peers::EXTENDED, async |fs, extender, (file, size): (FileId, u64)| {
            fs.unanswered.overtake(file);
            failpoint("fs.growth.heard").await;
            if let Some(kernel) = fs.kernel_cache().filter(|_| fs.is_open(file)) {
                kernel.extended(file, size).await;
            }
            fs.extend_in_trust(extender, file, size).await || fs.is_open(file)
        });
        self.serve(peers::SHRUNK, async |fs, _, (file, size): (FileId, u64)| {
            fs.unanswered.overtake(file);
            failpoint("fs.shrinking.heard").await;
            if let Some(kernel) = fs.kernel_cache() {
                kernel.shrunk(file, size).await;
            }
        });
    }

    /// A node may die between extending a file, or giving it away, and saying so. So whenever one has gone, this looks
    /// at the open files. It runs for as long as the node does.
    pub(crate) async fn catch_up_on_extensions(self: Rc<Self>) {
        let mut views = self.cluster.views();
        let mut before = views.borrow_and_update().clone();
        while views.changed().await.is_ok() {
            let view = views.borrow_and_update().clone();
            let has_lost_one = before.gone_in(&view).next().is_some();
            before = view;
            if has_lost_one {
                for batch in self.files_in_use().chunks(CATCH_UP_BATCH) {
                    join_all(batch.iter().map(|file| self.catch_up_on_file(*file))).await;
                }
            }
        }
    }

    /// The files that are open here, other than directories.
    pub fn files_in_use(&self) -> Vec<FileId> {
        self.open_files.borrow().keys().copied().filter(|file| !file.is_directory()).collect()
    }

    /// Gives the kernel the size and the owner of `file`, in case some news of them has not come.
    #[allmend_env::boxed]
    pub async fn catch_up_on_file(&self, file: FileId) {
        if let Some(kernel) = self.kernel_cache()
            && let Some(_turn) = self.background_turn()
            && let Ok(attr) = self.getattr(file).await
        {
            kernel.extended(file, attr.size).await;
            kernel.given_away(attr).await;
        }
    }
}
