//! Telling the other nodes that have a file open that it has grown.
//!
//! Their kernels compare with `i_size` and never ask, in `splice`, in asynchronous reads and at a page fault.
//! So a call that extends a file returns only once each of them has raised that size. They are found by their
//! pins, and need no lock for it.
//!
//! The lock may move on before an announcement has ended (see `unheard`), or with its node's death. A write by the next holder can then lie past the size
//! that some kernel has, though it extends nothing. So the lock says whether the size has been announced, and a
//! holder that is not told so announces it with its first write. The write-back of a mapped page does not: its
//! stores have long been made, and must not wait for a silent node on their way to the disk.
//!
//! They are told that it has shrunk too, for the sake of an append's offset, `FIONREAD` and `RLIMIT_FSIZE`. No bytes
//! depend on that, so a node that is silent is not waited for long. One that is being upgraded is, until its successor serves.

use std::rc::Rc;
use std::time::Duration;

use allmend_env::{Task, failpoint, reached, spawn, timeout};
use allmend_format::{FileId, NodeId};
use futures::future::{join, join_all};

use crate::inode::{Exclusive, Inode, Openers};
use crate::volume::unless_gone;
use crate::{Fs, Result, interrupt, peers};

/// How long a truncate waits for a silent node.
const SHRINKING_PATIENCE: Duration = Duration::from_secs(1);

/// A new size that other nodes have yet to hear of.
#[derive(Default)]
#[must_use = "the call may not return before the growth is announced"]
pub struct Growth(Option<(FileId, Telling)>);

enum Telling {
    Due(News),
    Begun(Task<Result<()>>),
}

struct News {
    size: u64,
    openers: Rc<Openers>,
    /// How many of [`Openers::extensions`] that size is sure to cover.
    extensions: u64,
}

impl Growth {
    /// To be taken before `file` is extended to `size`, so that nothing has to wait after the change.
    pub(crate) async fn prepare(fs: &Fs, file: &Exclusive, size: u64) -> Result<Self> {
        file.has_grown.update(|has| has || size > file.size());
        // An overwrite may lie in an extension that is still waiting.
        let may_wait = || size > 0 && fs.may_have_retained_tail(file.id);
        if file.openers.borrow().is_none() && size <= file.announced_size() && !may_wait() {
            return Ok(Self::default());
        }
        let openers = fs.openers(file).await?;
        openers.size.update(|reached| reached.min(file.size()));
        let is_followed = size > openers.size.get()
            && (!openers.nodes.borrow().is_empty() || fs.is_in_trust(file.id))
            || may_wait();
        if size > file.size() && !openers.nodes.borrow().is_empty() {
            openers.extensions.update(|count| count + 1);
        }
        let extensions = if size >= file.size() { openers.extensions.get() } else { 0 };
        Ok(Self(is_followed.then_some((file.id, Telling::Due(News { size, openers, extensions })))))
    }

    /// Whether nobody needs to be told.
    pub fn is_empty(&self) -> bool {
        self.0.is_none()
    }

    /// Returns once every node that has the file open has raised its size, or has been fenced. The caller must
    /// hold no lock, since those nodes may first have to finish a read.
    #[allmend_env::boxed]
    pub async fn announce(self, fs: &Fs) -> Result<()> {
        let Self(Some((file, Telling::Begun(telling)))) = self.begin(fs) else { return Ok(()) };
        fs.await_telling(file, telling).await
    }

    /// Sends the news ahead, since whoever wants the lock next waits for it (`unheard`). The size must be durable, or a crash would
    /// leave those kernels with one that the file never got.
    pub(crate) fn begin(self, fs: &Fs) -> Self {
        match (self.0, fs.this.upgrade()) {
            (Some((file, Telling::Due(news))), Some(fs)) => {
                Self(Some((file, Telling::Begun(spawn(async move { news.tell_openers(&fs, file).await })))))
            }
            (growth, _) => Self(growth),
        }
    }
}

impl News {
    async fn tell_openers(self, fs: &Fs, file: FileId) -> Result<()> {
        let Self { size, openers, extensions } = self;
        let _growing = fs.catching_up.abandoned.note_growing(file);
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
        openers.note_heard(extensions);
        Box::pin(fs.outlast_retained_tails(file)).await
    }
}

impl Inode {
    fn announced_size(&self) -> u64 {
        if self.was_announced.get() { self.size() } else { 0 }
    }

    /// Whether some kernel that has the file open may lack its size, so that nobody may be shown that. See `unheard`.
    pub(crate) fn is_unheard(&self) -> bool {
        self.may_be_unheard.get() || self.openers.borrow().as_ref().is_some_and(|it| !it.have_heard())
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
        self.catching_up.abandoned.note_killed(file);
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
            .insert(Rc::new(Openers { nodes, size: file.announced_size().into(), ..Openers::default() }))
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
        self.catching_up.abandoned.note_killed(file);
        let Some(inode) = self.inodes.borrow().get(&file).cloned() else { return };
        let (size, openers) = (inode.size(), inode.openers.borrow().clone());
        let openers = openers.filter(|it| size > it.size.get());
        let growth =
            Growth(openers.map(|openers| (file, Telling::Due(News { size, openers, extensions: 0 }))));
        let (Some(fs), Some(kernel)) = (self.this.upgrade(), self.kernel_cache()) else { return };
        spawn(async move { join(growth.announce(&fs), kernel.extended(file, size)).await.1 });
    }

    /// Whom to tell if `file` is given this `size`.
    pub(crate) async fn to_tell_of_shrinking(&self, file: &Exclusive, size: u64) -> Result<Vec<NodeId>> {
        if size >= file.size() {
            return Ok(Vec::new());
        }
        self.standing_for_kernels(file).await
    }

    /// The other nodes that may have `file` open, and this one if it keeps it for another's successor.
    async fn standing_for_kernels(&self, file: &Exclusive) -> Result<Vec<NodeId>> {
        let mut nodes = self.other_openers(file).await?;
        nodes.extend(self.is_in_trust(file.id).then(|| self.cluster.me()));
        Ok(nodes)
    }

    /// The other nodes that may have `file` open.
    pub(crate) async fn other_openers(&self, file: &Exclusive) -> Result<Vec<NodeId>> {
        Ok(self.openers(file).await?.nodes.borrow().clone())
    }

    /// The caller must hold no lock, since those nodes will need the file's.
    pub(crate) async fn tell_of_shrinking(&self, nodes: Vec<NodeId>, file: FileId, size: u64) {
        let Some(fs) = self.this.upgrade().filter(|_| !nodes.is_empty()) else { return };
        let telling = Rc::new(file);
        self.shrinking.borrow_mut().retain(|it| it.strong_count() > 0);
        self.shrinking.borrow_mut().push(Rc::downgrade(&telling));
        let heard = async move {
            tokio::select! {
                biased;
                outcome = fs.tell_until_all_know(nodes, file, size) => outcome,
                _ = fs.cluster.stopped() => Ok(()),
            }
        };
        _ = self.await_telling(file, heard).await;
    }

    /// Whether a truncate of `file` on this node is waiting for other kernels.
    pub fn is_telling_of_shrinking(&self, file: FileId) -> bool {
        self.shrinking.borrow().iter().any(|it| it.upgrade().as_deref() == Some(&file))
    }

    /// A mount may change hands meanwhile. Its trustees have the file pinned before its node leaves, and answer only once its
    /// successor has. So this starts again if one of the `nodes` has gone, or another has the file.
    async fn tell_until_all_know(
        self: &Rc<Self>,
        mut nodes: Vec<NodeId>,
        file: FileId,
        size: u64,
    ) -> Result<()> {
        // The lock cannot go before mapped pages are written, which the kernel does only once the truncate has returned.
        let is_mapped = || self.kernel_cache().is_some_and(|kernel| kernel.is_mapped(file));
        let is_live = |node| self.cluster.view().standing(node).is_some_and(|it| !it.is_silent());
        let tell = async |node: NodeId| {
            let fs = self.clone();
            let mut answer = spawn(async move {
                match node == fs.cluster.me() {
                    true => fs.outlast_trusts_of(file).await,
                    false => _ = fs.ask(node, peers::SHRUNK, &(file, size)).await,
                }
            });
            while !is_mapped() && timeout(SHRINKING_PATIENCE, &mut answer).await.is_err() && is_live(node) {
                reached("a truncate waited over a second for a live node");
                failpoint("fs.shrinking.slow").await;
            }
        };
        let (is_member, mut told) =
            (|node: &NodeId| self.cluster.view().standing(*node).is_some(), Vec::new());
        loop {
            join_all(nodes.iter().copied().map(tell)).await;
            if is_mapped() {
                return Ok(());
            }
            let has_lost_one = !nodes.iter().all(is_member);
            told.append(&mut nodes);
            nodes = self.standing_for_kernels(&self.exclusive(file).await?).await?;
            nodes.retain(is_member);
            if !has_lost_one && nodes.iter().all(|node| told.contains(node)) {
                return Ok(());
            }
        }
    }

    /// Hears of growth elsewhere, and answers whether the file is still open here.
    pub(crate) fn serve_extensions(&self) {
        self.serve(peers::EXTENDED, async |fs, extender, (file, size): (FileId, u64)| {
            fs.unanswered.overtake(file);
            failpoint("fs.growth.heard").await;
            fs.raise_here(file, size).await;
            fs.extend_in_trust(extender, file, size).await || fs.is_open(file)
        });
        self.serve(peers::SHRUNK, async |fs, cutter, (file, size): (FileId, u64)| {
            let warning = fs.take_warning(cutter, file);
            fs.unanswered.overtake(file);
            failpoint("fs.shrinking.heard").await;
            if let Some(kernel) = fs.kernel_cache() {
                kernel.shrunk(fs.clone(), file, size).await;
            }
            drop(warning);
            fs.outlast_trusts_of(file).await;
        });
    }
}
