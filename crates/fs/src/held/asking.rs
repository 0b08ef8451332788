//! Asking all members what they hold, at a cost for each that does not grow with their number.
//!
//! A sweep hands its files to the first member, the *gatherer*. That asks about the files of all sweeps in one *round*, through a
//! *relay* for each group of members. Neither keeps anything, and a round begins after its files were handed in. So a
//! [`Report`] is as good as the members' own answers, and whoever gets none from such a node does that node's work itself.

use std::cell::{Cell, RefCell};
use std::rc::Rc;
use std::time::Duration;

use allmend_cluster::Standing;
use allmend_env::{Instant, failpoint, now, reached, sleep, sleep_until, spawn};
use allmend_format::{FileId, NodeId};
use futures::future::join_all;
use rustc_hash::FxHashSet;
use serde::{Deserialize, Serialize};
use tokio::sync::oneshot;

use crate::Fs;
use crate::peers::{Channel, HELD, Question};
use crate::volume::NoAnswer;

const GATHER: Question<Vec<FileId>, Option<Report>> = Question::new(Channel::GatherHeld).since(13);
const RELAY: Question<(Vec<NodeId>, Vec<FileId>), Report> = Question::new(Channel::RelayHeld).since(13);

/// How long a node that is not silent may take to answer. It is then left out until it has.
const PATIENCE: Duration = Duration::from_secs(5);

/// A relay gets so much longer, and the gatherer twice that, since they wait for others.
const PATIENCE_PER_HOP: Duration = Duration::from_millis(500);

/// Up to so many members ask each other.
const FEW: usize = 8;

const GROUP: usize = 32;
const GATHERERS_TRIED: usize = 2;

/// Rounds begin this far apart, unless so many files have gathered. A node that is short of room brings that many.
const ROUND: Duration = Duration::from_millis(100);
const FILES_WORTH_A_ROUND: usize = 1024;

const FILES_PER_QUESTION: usize = 4096;

/// What some nodes have said.
#[derive(Default, Serialize, Deserialize)]
pub(super) struct Report {
    pub held: Vec<FileId>,
    /// Those that are silent or slow, or will not say.
    pub mute: Vec<NodeId>,
}

impl FromIterator<Self> for Report {
    fn from_iter<Parts: IntoIterator<Item = Self>>(parts: Parts) -> Self {
        let (mut held, mut mute) = (FxHashSet::default(), FxHashSet::default());
        for part in parts {
            held.extend(part.held);
            mute.extend(part.mute);
        }
        Self { held: Vec::from_iter(held), mute: Vec::from_iter(mute) }
    }
}

#[derive(Default)]
pub(super) struct Asking {
    /// The nodes that owe an answer which is no longer waited for.
    overdue: RefCell<FxHashSet<NodeId>>,
    /// What has been handed in for the next round.
    gathered: RefCell<Vec<(Vec<FileId>, oneshot::Sender<Report>)>>,
    next_round: Cell<Instant>,
}

impl Fs {
    /// Asks this node about all `orphans`, and every other about those that it may have `heard_of`.
    pub(super) async fn ask_members(&self, orphans: &[FileId], heard_of: &[FileId]) -> Report {
        let (me, members) = (self.cluster.me(), self.members());
        let ask_others = async |files: &[FileId]| {
            let gatherers = if members.len() > FEW { GATHERERS_TRIED } else { 0 };
            for gatherer in self.prompt_among(&members).into_iter().take(gatherers) {
                let files = files.to_vec();
                let ask = async move |fs: Rc<Fs>| match gatherer == me {
                    true => fs.hand_in(files).await,
                    false => fs.ask(gatherer, GATHER, &files).await.ok()?,
                };
                match self.unless_mute(gatherer, PATIENCE + 2 * PATIENCE_PER_HOP, ask).await {
                    Some(report) => return report,
                    None => reached("a sweep did without its gatherer"),
                }
            }
            self.ask_in_groups(&Vec::from_iter(members.iter().copied().filter(|it| *it != me)), files).await
        };
        let (own, others) = futures::join!(
            join_all(orphans.chunks(FILES_PER_QUESTION).map(|files| self.ask_one(me, files))),
            join_all(heard_of.chunks(FILES_PER_QUESTION).map(ask_others)),
        );
        own.into_iter().chain(others).collect()
    }

    /// Has `files` asked about in the next round.
    async fn hand_in(&self, files: Vec<FileId>) -> Option<Report> {
        let (asking, (sender, report)) = (&self.held.asking, oneshot::channel());
        let is_urgent = files.len() >= FILES_WORTH_A_ROUND;
        asking.gathered.borrow_mut().push((files, sender));
        if is_urgent || asking.gathered.borrow().len() == 1 {
            let (fs, due) = (self.strong(), if is_urgent { now() } else { asking.next_round.get() });
            spawn(async move {
                sleep_until(due).await;
                fs.make_round().await;
            });
        }
        report.await.ok()
    }

    async fn make_round(&self) {
        let gathered = self.held.asking.gathered.take();
        if gathered.is_empty() {
            return;
        }
        self.held.asking.next_round.set(now() + ROUND);
        let (members, files) = (self.members(), Vec::from_iter(gathered.iter().flat_map(|it| it.0.clone())));
        let parts = files.chunks(FILES_PER_QUESTION).map(|files| self.ask_in_groups(&members, files));
        let Report { held, mute } = join_all(parts).await.into_iter().collect();
        let held = FxHashSet::from_iter(held);
        for (mut files, sender) in gathered {
            files.retain(|file| held.contains(file));
            _ = sender.send(Report { held: files, mute: mute.clone() });
        }
    }

    async fn ask_in_groups(&self, nodes: &[NodeId], files: &[FileId]) -> Report {
        let ask_group = async |group: &[NodeId]| {
            let relay = self.prompt_among(group).first().copied();
            if let Some(relay) = relay.filter(|_| group.len() > FEW && !group.contains(&self.cluster.me())) {
                let question = (group.to_vec(), files.to_vec());
                let ask = async move |fs: Rc<Fs>| fs.ask(relay, RELAY, &question).await.ok();
                match self.unless_mute(relay, PATIENCE + PATIENCE_PER_HOP, ask).await {
                    Some(report) => return report,
                    None => reached("a round did without a relay"),
                }
            }
            self.ask_each(group, files).await
        };
        join_all(nodes.chunks(GROUP).map(ask_group)).await.into_iter().collect()
    }

    async fn ask_each(&self, nodes: &[NodeId], files: &[FileId]) -> Report {
        join_all(nodes.iter().map(|node| self.ask_one(*node, files))).await.into_iter().collect()
    }

    async fn ask_one(&self, node: NodeId, files: &[FileId]) -> Report {
        let is_me = node == self.cluster.me();
        if is_me && !self.kernel_cache().is_some_and(|kernel| files.iter().any(|file| kernel.knows(*file))) {
            return Report::default();
        }
        let files = files.to_vec();
        let ask = async move |fs: Rc<Fs>| match is_me {
            true => Some(fs.held_here(files).await),
            false => match fs.ask(node, HELD, &files).await {
                Ok(held) => Some(held),
                // Release 0.2.0 keeps no such file for its programs, even if it removes that itself.
                Err(NoAnswer::Gone | NoAnswer::TooOld) => Some(Vec::new()),
                Err(NoAnswer::Unserved | NoAnswer::Unreadable) => None,
            },
        };
        match self.unless_mute(node, PATIENCE, ask).await {
            Some(held) => Report { held, mute: Vec::new() },
            None => Report { held: Vec::new(), mute: vec![node] },
        }
    }

    /// Those of `nodes` that are likely to answer, in their order.
    fn prompt_among(&self, nodes: &[NodeId]) -> Vec<NodeId> {
        let (view, overdue) = (self.cluster.view(), self.held.asking.overdue.borrow());
        let is_prompt = |it: &NodeId| view.standing(*it) == Some(Standing::Active) && !overdue.contains(it);
        nodes.iter().copied().filter(is_prompt).collect()
    }

    /// What `ask` gets from `node`. `None` if that is silent, takes longer than `patience`, or owes an earlier answer.
    async fn unless_mute<A: 'static>(
        &self,
        node: NodeId,
        patience: Duration,
        ask: impl AsyncFnOnce(Rc<Self>) -> Option<A> + 'static,
    ) -> Option<A> {
        let (fs, mut views, overdue) = (self.strong(), self.cluster.views(), &self.held.asking.overdue);
        if overdue.borrow().contains(&node) {
            return None;
        }
        let answer = spawn(async move {
            let answer = tokio::select! {
                biased;
                answer = ask(fs.clone()) => answer,
                _ = fs.cluster.stopped() => None,
            };
            fs.held.asking.overdue.borrow_mut().remove(&node);
            answer
        });
        tokio::select! {
            biased;
            answer = answer => return answer,
            () = sleep(patience) => {}
            _ = views.wait_for(|view| view.standing(node).is_some_and(Standing::is_silent)) => {
                reached("a sweep did not wait to hear what a silent node holds");
            }
        }
        overdue.borrow_mut().insert(node);
        None
    }

    async fn held_here(&self, files: Vec<FileId>) -> Vec<FileId> {
        failpoint("fs.held.asked").await;
        match self.kernel_cache() {
            Some(kernel) => kernel.held_among(files).await,
            None => Vec::new(),
        }
    }

    pub(crate) fn serve_held_files(&self) {
        self.serve(HELD, async |fs, _, files| fs.held_here(files).await);
        self.serve(GATHER, async |fs, _, files| fs.hand_in(files).await);
        self.serve(RELAY, async |fs, _, (nodes, files)| fs.ask_each(&nodes, &files).await);
    }
}
