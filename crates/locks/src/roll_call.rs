//! Finding the keepers that are slow, long before the cluster suspects them.
//!
//! While this node waits for keepers it works in rounds. The keepers of a request that has lasted a whole round are
//! called. One that has not answered two rounds later, though another node has, is *slow* until it does, and this
//! node's requests take detours around it (see `route`). Nothing here bears on safety.
//!
//! Rounds are counted and not timed, so a stall of this node is one round however long it lasts. They grow longer
//! whenever a node that was late turns out to be alive. So among busy nodes each one raises a false alarm only now and
//! then, and calls the others seldom. They shrink while nothing is overdue, so a busy spell that is over does not slow the
//! verdict on a death.

use std::cell::{Cell, RefCell};
use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;
use std::time::Duration;

use allmend_env::{Instant, now, reached};
use allmend_format::{Feature, NodeId};

use crate::message::Call;
use crate::node::Node;
use crate::placement::Partition;

/// The shortest round, and the longest. With that a verdict takes as long as the cluster's suspicion.
const ROUND_MIN: Duration = Duration::from_millis(8);
const ROUND_MAX: Duration = Duration::from_millis(128);

/// With rounds this long the cluster's suspicion comes first, and nodes are so busy that calls and detours only add to it.
const ROUND_USELESS: Duration = Duration::from_millis(100);

/// After so many rounds without an answer a node is slow.
const ROUNDS_ALLOWED: u64 = 2;

/// Rounds grow shorter again by one part in this many of the time that passes: a millisecond each second.
const RECOVERY: u32 = 1000;

/// They also lose half of their stretch for each time this long in which nothing was overdue.
const REST_HALF_LIFE: Duration = Duration::from_secs(2);

/// A verdict after this long without one belongs to another incident.
const CALM: Duration = Duration::from_secs(10);

#[derive(Default)]
pub(crate) struct RollCall {
    last_verdict: Cell<Instant>,
    round: Cell<u64>,
    /// How much longer than the shortest a round was, and when.
    stretch: Cell<(Duration, Instant)>,
    /// The round in which it was last stretched. Those that are late together count once.
    stretched_in: Cell<u64>,
    /// The calls that have not been answered.
    open: RefCell<BTreeMap<NodeId, OpenCall>>,
    /// The latest round in which a call was made that has been answered.
    last_answered: Cell<u64>,
    /// How many questions wait for each subject, and since which round some have.
    questions: RefCell<BTreeMap<Subject, (usize, u64)>>,
}

/// The keepers of a partition, or the holder of one of its locks.
type Subject = (Partition, Option<NodeId>);

struct OpenCall {
    round: u64,
    is_slow: bool,
}

/// While this lives, the roll call watches over the keepers of a partition, or over a `holder`.
pub(crate) struct Question<'a>(&'a Node, Subject);

impl<'a> Question<'a> {
    pub(crate) fn new(node: &'a Node, partition: Partition, holder: Option<NodeId>) -> Self {
        let RollCall { questions, round, .. } = &node.roll_call;
        questions.borrow_mut().entry((partition, holder)).or_insert((0, round.get())).0 += 1;
        node.waits.ring_if(|| true);
        node.with(|state| state.avoid_slow_keepers(partition));
        Self(node, (partition, holder))
    }
}

impl Drop for Question<'_> {
    fn drop(&mut self) {
        let questions = &mut *self.0.roll_call.questions.borrow_mut();
        match questions.get_mut(&self.1) {
            Some((count @ 2.., _)) => *count -= 1,
            _ => _ = questions.remove(&self.1),
        }
    }
}

impl RollCall {
    pub(crate) fn length(&self) -> Duration {
        let (stretch, when) = self.stretch.get();
        ROUND_MIN + stretch.saturating_sub(when.elapsed() / RECOVERY)
    }

    /// Notes that nothing has been overdue for so long. What this node has learned of busy nodes may be long over.
    fn rest(&self, time: Duration) {
        let share = (-time.div_duration_f64(REST_HALF_LIFE)).exp2();
        self.stretch.update(|(stretch, when)| (stretch.mul_f64(share), when));
    }

    fn stretch_by(&self, quarters: u32) {
        if self.stretched_in.replace(self.round.get()) != self.round.get() || quarters > 1 {
            let longer = ROUND_MAX.min(self.length() + self.length() * quarters / 4);
            self.stretch.set((longer - ROUND_MIN, now()));
        }
    }
}

/// Runs the rounds, for as long as the node does. An idle node has none.
pub(crate) async fn run(node: Rc<Node>) {
    let (roll_call, mut mark) = (&node.roll_call, Default::default());
    loop {
        let began = now();
        node.waits.wait(roll_call.length()).await;
        let round = roll_call.round.get();
        roll_call.round.set(round + 1);
        let requests = node.with(|state| state.cache.take_overdue(&mut mark));
        let mut overdue = BTreeSet::from_iter(requests.into_iter().map(|partition| (partition, None)));
        let questions = roll_call.questions.borrow();
        // A holder has been waited for already.
        let due = questions.iter().filter(|((_, holder), (_, since))| *since < round || holder.is_some());
        overdue.extend(due.map(|(subject, _)| *subject));
        node.waits.ring_if(|| !questions.is_empty());
        drop(questions);
        if overdue.is_empty() {
            roll_call.rest(began.elapsed());
        }
        // Only then may a detour be written on the disk.
        if node.cluster.has_feature(Feature::Racks) && roll_call.length() < ROUND_USELESS {
            give_verdicts(&node);
            overdue.iter().for_each(|(partition, _)| node.with(|state| state.avoid_slow_keepers(*partition)));
            whom_to_call(&node, &overdue).into_iter().for_each(|peer| call(&node, peer));
        }
    }
}

fn give_verdicts(node: &Node) {
    let (RollCall { round, open, last_answered, .. }, placement) = (&node.roll_call, node.placement());
    open.borrow_mut().retain(|peer, call| {
        // If nobody at all answers, it is this node that is cut off.
        let is_slow = round.get() >= call.round + ROUNDS_ALLOWED && last_answered.get() >= call.round;
        if is_slow && placement.is_active(*peer) && !std::mem::replace(&mut call.is_slow, true) {
            reached("a keeper was found slow");
            node.with(|state| {
                if node.roll_call.last_verdict.replace(now()).elapsed() > CALM {
                    state.post.detours.forget_quarrels();
                }
                state.post.detours.set_slow(*peer, true);
                state.post.is_rerouted = true;
                state.post.probe(*peer);
            });
        }
        placement.is_active(*peer)
    });
}

/// Those who are `overdue`. Where one of them is late already, all its partition's candidates too, as witnesses.
fn whom_to_call(node: &Node, overdue: &BTreeSet<Subject>) -> BTreeSet<NodeId> {
    let open = node.roll_call.open.borrow();
    let mut peers = BTreeSet::new();
    node.with(|state| {
        for (partition, holder) in overdue {
            let awaited = if holder.is_some() { holder.as_slice() } else { state.post.keepers(*partition) };
            peers.extend(awaited);
            if awaited.iter().any(|node| open.contains_key(node)) {
                peers.extend(state.post.placement.candidates(*partition));
            }
        }
    });
    peers.retain(|peer| *peer != node.cluster.me() && !open.contains_key(peer));
    peers
}

fn call(node: &Rc<Node>, peer: NodeId) {
    let (round, since) = (node.roll_call.round.get(), now());
    node.roll_call.open.borrow_mut().insert(peer, OpenCall { round, is_slow: false });
    let caller = node.clone();
    node.run(async move {
        let (roll_call, answer) = (&caller.roll_call, caller.call(peer, Call::Present).await);
        let Some(call) = roll_call.open.borrow_mut().remove(&peer) else { return };
        caller.with(|state| state.post.detours.set_slow(peer, false));
        // One that was away for longer than the longest rounds would have waited says little of how busy nodes are.
        if answer.is_some() && since.elapsed() < 3 * ROUND_MAX {
            roll_call.last_answered.set(roll_call.last_answered.get().max(round));
            if call.is_slow {
                reached("a slow keeper was merely busy");
                roll_call.stretch_by(4);
            } else if roll_call.round.get() > round {
                roll_call.stretch_by(1);
            }
        } else if answer.is_some() {
            roll_call.stretch_by(1);
        }
    });
}
