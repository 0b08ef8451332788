//! Keeping the removed files that programs hold without having opened them.
//!
//! No request tells a node of a working directory, an open FIFO or an `O_PATH` descriptor, so those pin nothing. Instead each
//! sweep begins by asking all nodes which of its orphans their programs hold, and leaves those for a later one. A file
//! without a name gains no holder, so the answers stay true.
//!
//! Space must come back while a node is silent, so such a node is not waited for. Its programs then get `ESTALE` (see `freed`).

use std::cell::{Cell, RefCell};
use std::time::Duration;

use allmend_cluster::Standing;
use allmend_env::{Instant, failpoint, now, reached, spawn, timeout};
use allmend_format::{FileId, NodeId};
use futures::future::join_all;
use rustc_hash::FxHashSet;

use crate::{Fs, Lock, peers};

/// How long a node that is not silent may take to answer. It is then left out until it has.
const PATIENCE: Duration = Duration::from_secs(5);

/// A sweep that has asked is followed by a pause of so much for each member. That bounds the questions which a node gets.
const PAUSE_PER_MEMBER: Duration = Duration::from_millis(10);
const PAUSE_MAX: Duration = Duration::from_secs(2);

const FILES_PER_QUESTION: usize = 4096;

#[derive(Default)]
pub(crate) struct Held {
    /// The orphans that had a holder when they were last asked about.
    files: RefCell<FxHashSet<FileId>>,
    /// The nodes that owe an answer.
    asked: RefCell<FxHashSet<NodeId>>,
    pub pause_until: Cell<Instant>,
}

impl Held {
    pub fn contains(&self, file: FileId) -> bool {
        self.files.borrow().contains(&file)
    }
}

impl Fs {
    /// Brings [`Held`] up to date for these `orphans`. Those that are asked need no lock for their answer.
    pub(crate) async fn find_holders(&self, mut orphans: Vec<FileId>) {
        self.held.files.borrow_mut().retain(|file| self.ledger.borrow().lists(*file));
        orphans.retain(|file| self.ledger.borrow().lists(*file));
        let is_heard_of = |file: &FileId| self.may_be_known_elsewhere(*file);
        let (heard_of, members) =
            (Vec::from_iter(orphans.iter().copied().filter(is_heard_of)), self.members());
        if !heard_of.is_empty() {
            self.held.pause_until.set(now() + PAUSE_MAX.min(PAUSE_PER_MEMBER * members.len() as u32));
        }
        let questions =
            members.into_iter().map(|it| (it, if it == self.cluster.me() { &orphans } else { &heard_of }));
        let questions = questions.filter(|(_, files)| !files.is_empty());
        let answers =
            join_all(questions.map(|(node, files)| self.ask_what_is_held(node, files.clone()))).await;
        let mut held = self.held.files.borrow_mut();
        // What a node has said before stands for as long as it cannot be asked.
        if !answers.contains(&None) {
            orphans.iter().for_each(|file| _ = held.remove(file));
        }
        held.extend(answers.into_iter().flatten().flatten());
    }

    /// Whether another node's kernel may have an inode for `file`.
    pub(crate) fn may_be_known_elsewhere(&self, file: FileId) -> bool {
        !self.locks.is_unheard_of(Lock::File(file).key())
            || self.inodes.borrow().get(&file).is_none_or(|inode| inode.was_shown.get())
    }

    /// `None` if `node` is silent or slow.
    async fn ask_what_is_held(&self, node: NodeId, files: Vec<FileId>) -> Option<Vec<FileId>> {
        let (fs, mut views) = (self.strong(), self.cluster.views());
        let is_me = node == self.cluster.me();
        if is_me && !self.kernel_cache().is_some_and(|kernel| files.iter().any(|file| kernel.knows(*file))) {
            return Some(Vec::new());
        }
        self.held.asked.borrow_mut().insert(node).then_some(())?;
        let answer = spawn(async move {
            let ask = async |files: &[FileId]| match is_me {
                true => Some(fs.held_here(files.to_vec()).await),
                false => fs.ask(node, peers::HELD, &files.to_vec()).await.ok(),
            };
            let answers = tokio::select! {
                biased;
                answers = join_all(files.chunks(FILES_PER_QUESTION).map(ask)) => answers,
                _ = fs.cluster.stopped() => return None,
            };
            fs.held.asked.borrow_mut().remove(&node);
            Some(answers.into_iter().flatten().flatten().collect())
        });
        tokio::select! {
            biased;
            answer = timeout(PATIENCE, answer) => answer.ok()?,
            _ = views.wait_for(|view| view.standing(node).is_some_and(Standing::is_silent)) => {
                reached("a sweep did not wait to hear what a silent node holds");
                None
            }
        }
    }

    async fn held_here(&self, files: Vec<FileId>) -> Vec<FileId> {
        failpoint("fs.held.asked").await;
        match self.kernel_cache() {
            Some(kernel) => kernel.held_among(files).await,
            None => Vec::new(),
        }
    }

    pub(crate) fn serve_held_files(&self) {
        self.serve(peers::HELD, async |fs, _, files| fs.held_here(files).await);
    }
}
