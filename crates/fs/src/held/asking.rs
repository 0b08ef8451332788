//! Asking all members what they hold, at a cost for each that does not grow with their number.
//!
//! A sweep hands its files to the first member, the *gatherer*. That asks about the files of all sweeps in one *round*, through a
//! *relay* for each group of members. Neither keeps anything, and a round begins after its files were handed in. So a
//! [`Report`] is as good as the members' own answers.
//!
//! A round costs a question to every member, so ordinary sweeps all wait for the same one, and never ask for themselves
//! because a gatherer is slow. A sweep that a call waits for gets a round soon, or does the gatherer's work itself.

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

const GATHER: Question<(Vec<FileId>, Haste), Option<Report>> = Question::new(Channel::GatherHeld).since(13);
const RELAY: Question<(Vec<NodeId>, Vec<FileId>), Report> = Question::new(Channel::RelayHeld).since(13);

/// How long a node that is not silent may take to answer. It is then left out until it has.
const PATIENCE: Duration = Duration::from_secs(5);

/// A relay gets so much longer, and the gatherer twice that, since they wait for others.
const PATIENCE_PER_HOP: Duration = Duration::from_millis(500);

/// Up to so many members ask each other.
const FEW: usize = 8;

/// A group is the members of so many slots in a row, so that nobody's coming or going gives the others new relays.
const GROUP_SLOTS: u16 = 32;
const GATHERERS_TRIED: usize = 2;

/// Ordinary sweeps that ask are so far apart for each member, and so are their rounds.
const PERIOD_PER_MEMBER: Duration = Duration::from_millis(10);
const PERIOD_MAX: Duration = Duration::from_secs(2);

/// Hurried rounds begin this far apart, unless one sweep brings so many files. A node that is short of room does.
const HURRIED_PERIOD: Duration = Duration::from_millis(100);
const FILES_WORTH_A_ROUND: usize = 1024;

const FILES_PER_QUESTION: usize = 4096;

/// Whether a call may be waiting for the answer.
#[derive(Clone, Copy, Serialize, Deserialize)]
enum Haste {
    Ordinary,
    Hurried,
}

/// Why an ordinary sweep has no report.
pub(super) enum NoRound {
    /// The members are few, or the first does not gather.
    NoGatherer,
    /// The gatherer is silent or slow. Another will be tried next time.
    Late,
}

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
    last_round: Cell<Instant>,
    next_round: Cell<Option<Instant>>,
}

impl Fs {
    pub(super) fn period_of_rounds(&self) -> Duration {
        PERIOD_MAX.min(PERIOD_PER_MEMBER * self.cluster.view().members.len() as u32)
    }

    pub(super) async fn ask_here(&self, files: &[FileId]) -> Report {
        in_parts(files, |files| self.ask_one(self.cluster.me(), files)).await
    }

    /// Has all members asked about `files` in the next ordinary round.
    pub(super) async fn ask_in_next_round(&self, files: &[FileId]) -> Result<Report, NoRound> {
        let gatherer = *self.gatherers().first().ok_or(NoRound::NoGatherer)?;
        self.ask_gatherer(gatherer, files, Haste::Ordinary).await
    }

    /// Has the other members asked about `files` without delay.
    pub(super) async fn ask_others(&self, files: &[FileId]) -> Report {
        let ask = async |files| {
            for gatherer in self.gatherers().into_iter().take(GATHERERS_TRIED) {
                if let Ok(report) = self.ask_gatherer(gatherer, files, Haste::Hurried).await {
                    return report;
                }
            }
            let others = self.members().into_iter().filter(|it| *it != self.cluster.me());
            self.ask_in_groups(&Vec::from_iter(others), files).await
        };
        in_parts(files, ask).await
    }

    fn gatherers(&self) -> Vec<NodeId> {
        let members = self.members();
        if members.len() > FEW { self.prompt_among(&members) } else { Vec::new() }
    }

    async fn ask_gatherer(
        &self,
        gatherer: NodeId,
        files: &[FileId],
        haste: Haste,
    ) -> Result<Report, NoRound> {
        let patience = match haste {
            Haste::Ordinary => PERIOD_MAX + PATIENCE + 2 * PATIENCE_PER_HOP,
            Haste::Hurried => PATIENCE + 2 * PATIENCE_PER_HOP,
        };
        let files = files.to_vec();
        let ask = async move |fs: Rc<Fs>| match gatherer == fs.cluster.me() {
            true => Some(fs.hand_in(files, haste).await),
            false => Some(fs.ask(gatherer, GATHER, &(files, haste)).await.ok().flatten()),
        };
        let answer = self.unless_mute(gatherer, patience, ask).await.ok_or(NoRound::Late);
        let report = answer.and_then(|report| report.ok_or(NoRound::NoGatherer));
        report.inspect_err(|_| reached("a sweep did without its gatherer"))
    }

    /// Has `files` asked about in the next round.
    async fn hand_in(&self, files: Vec<FileId>, haste: Haste) -> Option<Report> {
        failpoint("fs.held.handed_in").await;
        let (asking, (sender, report)) = (&self.held.asking, oneshot::channel());
        let period = match haste {
            _ if files.len() >= FILES_WORTH_A_ROUND => Duration::ZERO,
            Haste::Hurried => HURRIED_PERIOD,
            Haste::Ordinary => self.period_of_rounds(),
        };
        asking.gathered.borrow_mut().push((files, sender));
        let (fs, due) = (self.this.clone(), now().max(asking.last_round.get() + period));
        if asking.next_round.get().is_none_or(|planned| due < planned) {
            asking.next_round.set(Some(due));
            spawn(async move {
                sleep_until(due).await;
                if let Some(fs) = fs.upgrade().filter(|fs| fs.held.asking.next_round.get() == Some(due)) {
                    fs.make_round().await;
                }
            });
        }
        report.await.ok()
    }

    async fn make_round(&self) {
        let asking = &self.held.asking;
        let gathered = asking.gathered.take();
        asking.last_round.set(now());
        asking.next_round.set(None);
        let (members, files) = (self.members(), Vec::from_iter(gathered.iter().flat_map(|it| it.0.clone())));
        let Report { held, mute } = in_parts(&files, |files| self.ask_in_groups(&members, files)).await;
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
        let groups = nodes.chunk_by(|a, b| a.slot.0 / GROUP_SLOTS == b.slot.0 / GROUP_SLOTS);
        join_all(groups.map(ask_group)).await.into_iter().collect()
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
        self.serve(GATHER, async |fs, _, (files, haste)| fs.hand_in(files, haste).await);
        self.serve(RELAY, async |fs, _, (nodes, files)| fs.ask_each(&nodes, &files).await);
    }
}

async fn in_parts<'a, F: Future<Output = Report>>(
    files: &'a [FileId],
    ask: impl Fn(&'a [FileId]) -> F,
) -> Report {
    join_all(files.chunks(FILES_PER_QUESTION).map(ask)).await.into_iter().collect()
}
