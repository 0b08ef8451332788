//! A member's part in a survey: calling its witnesses, and saying in its heartbeat who has answered.
//!
//! It calls a fixed number, however large the cluster, and those who keep it waiting. Only if some of them do not answer
//! does it call more. A link that has answered and then falls silent is asked once more, so a cut that widens is judged
//! as a whole.

use std::collections::BTreeMap;
use std::hash::BuildHasher;
use std::ops::Range;
use std::rc::Rc;
use std::time::Duration;

use allmend_env::{reached, sleep};
use allmend_format::NodeId;
use allmend_format::slot::{Maturity, Reach, SAMPLE_MAX, Sample};
use allmend_format::view::{Roster, State};
use rustc_hash::FxBuildHasher;

use super::rivals::Rivals;
use super::{JUDGE_PATIENCE, candidates, length_limit, may_sample, report_in, survey_time};
use crate::Timing;
use crate::cluster::Node;
use crate::liveness::clock::Moment;

/// How many a member calls at first. As many call it, so in an even split it lacks a link to its own side once in 2^32.
const WITNESSES: usize = 16;
/// In overload each new connection takes seconds from both ends' heartbeats.
const WITNESSES_IF_SLOW: usize = 4;
/// And how many at most, if some of those have not answered.
const WITNESSES_IN_DOUBT: usize = 64;

/// A report is [`Maturity::Early`] after so many turns of half a tick. They are counted, and not timed, so that a node
/// which has not been running has seen nothing.
const EARLY_TURNS: u32 = 5;
/// For so many turns, one who lacks answers looks at the view in each. The judge may be unable to tell it of its verdict.
const HASTY_TURNS: u32 = 24;

/// A link that has answered is probed this many times in a survey's length.
const PROBES_PER_SURVEY: u32 = 8;

pub(crate) async fn take_part_in_surveys(node: Rc<Node>) {
    let views = &node.me.views;
    loop {
        views.wait_for(|roster| roster.head.survey.is_some()).await;
        let Some(survey) = views.roster().head.survey else { continue };
        tokio::select! {
            biased;
            () = views.wait_for(|roster| roster.head.survey != Some(survey)) => {}
            () = Reporter::new(&node, survey).report() => {}
        }
        node.is_isolated.set(false);
        node.lacks_majority.set(false);
        node.me.reach.take();
        node.me.sample.take();
    }
}

/// Whether every member can call every other.
fn is_small(roster: &Roster) -> bool {
    roster.members().nth(WITNESSES_IN_DOUBT + 1).is_none()
}

/// All times are on the watch clock.
struct Reporter<'a> {
    node: &'a Node,
    /// Whether it calls only some of the members.
    is_sampling: bool,
    questions: BTreeMap<NodeId, Question>,
    report: Sample,
    rivals: Rivals,
    began: Duration,
    last_question: Moment,
    last_answer: Duration,
    last_probe: Duration,
}

struct Question {
    /// For `Peers::has_answered`.
    mark: u64,
    is_second: bool,
    /// When a missing answer begins to count. A node that has only just joined gets some time first.
    due: Duration,
}

impl<'a> Reporter<'a> {
    fn new(node: &'a Node, survey: u64) -> Self {
        let began = node.me.clock.now();
        Self {
            node,
            is_sampling: may_sample(node),
            questions: BTreeMap::new(),
            report: Sample { survey, ..Sample::default() },
            rivals: Rivals::default(),
            began,
            last_question: node.me.clock.moment(),
            last_answer: began,
            last_probe: began,
        }
    }

    /// Keeps the heartbeat's account of who has answered up to date, for ever.
    async fn report(mut self) {
        let me = &self.node.me;
        let mut members = candidates(&me.views.roster());
        for turn in 0.. {
            let roster = me.views.roster();
            self.questions
                .retain(|other, _| roster.state(*other).is_some_and(|it| State::EVICTABLE.contains(&it)));
            if !self.is_sampling || is_small(&roster) {
                let before = std::mem::replace(&mut members, candidates(&roster));
                let newcomers = members.iter().copied().filter(|it| before.binary_search(it).is_err());
                self.call(newcomers, me.clock.now() + self.length() / 2);
            }
            match turn {
                0 if !self.is_sampling => self.call(candidates(&roster), Duration::ZERO),
                0 => self.call_witnesses(
                    &roster,
                    if me.slowness() == 1.0 { WITNESSES } else { WITNESSES_IF_SLOW },
                ),
                _ if !self.is_sampling => {}
                _ if turn == self.early_turns().end && self.needs_more_witnesses(&roster) => {
                    self.call_witnesses(&roster, WITNESSES_IN_DOUBT);
                    self.last_answer = me.clock.now();
                }
                // The survey goes on, so somebody lacks an answer. It may be this node's, and then its other links are in question too.
                HASTY_TURNS if is_small(&roster) => {
                    self.call(candidates(&roster), me.clock.now() + me.timing.suspect_after);
                }
                _ => {}
            }
            self.ask_again_where_silent();
            self.write_report(turn);
            self.step_back_if_losing(&roster).await;
            if self.is_sampling && turn < HASTY_TURNS && !self.report.unheard.is_empty() {
                let _ = tokio::join!(biased; me.views.poll(), sleep(me.timing.tick() / 2));
            } else {
                me.next_tick().await;
            }
        }
    }

    /// The turns in which its report is early. The first witnesses are enough for that, and more would spoil it.
    fn early_turns(&self) -> Range<u32> {
        EARLY_TURNS..if self.node.me.rejoins.get() { HASTY_TURNS } else { EARLY_TURNS }
    }

    /// Not on a network that is said to be slow to fail over, nor on one whose links are just coming back, each in its own time.
    fn may_be_hasty(&self) -> bool {
        let Node { me, peers, .. } = self.node;
        let patience = me.timing.partition_after;
        patience <= Timing::default().partition_after && !peers.has_had_a_late_answer(patience / 2)
    }

    /// More are called if that means everybody, or if this node's side is so small that it has hardly found it. Under strain
    /// the answers may only be late, and more calls would make them later.
    fn needs_more_witnesses(&self, roster: &Roster) -> bool {
        self.has_doubts()
            && (is_small(roster) || self.report.heard.len() < WITNESSES / 4 && self.node.me.slowness() == 1.0)
    }

    fn has_doubts(&self) -> bool {
        !self.report.unheard.is_empty()
    }

    fn length(&self) -> Duration {
        survey_time(self.node, self.questions.len() + 1)
    }

    fn call(&mut self, others: impl IntoIterator<Item = NodeId>, due: Duration) {
        let Node { id, peers, .. } = self.node;
        for other in others.into_iter().filter(|other| other != id) {
            if !self.is_sampling || self.questions.len() < SAMPLE_MAX {
                let ask = || Question { mark: peers.challenge(other), is_second: false, due };
                self.questions.entry(other).or_insert_with(ask);
            }
        }
    }

    /// Calls those who keep this node waiting, and `count` others.
    fn call_witnesses(&mut self, roster: &Roster, count: usize) {
        let Node { me, id, peers, .. } = self.node;
        let mut others = candidates(roster);
        let mut stuck = Vec::from_iter(peers.unanswered(me.timing.tick()));
        stuck.retain(|(other, _)| others.binary_search(other).is_ok());
        stuck.sort_by_key(|(other, wait)| (!roster.trusts(*other), std::cmp::Reverse(*wait)));
        self.call(stuck.into_iter().map(|(other, _)| other).take(SAMPLE_MAX / 4), Duration::ZERO);

        // The next in slot order is most likely in the same rack, which keeps even a small side in one piece. The rest are
        // the same in each survey, so that their connections serve again.
        others.retain(|other| other != id);
        let next = others.iter().find(|other| *other > id).copied();
        let order = |other: &NodeId| {
            FxBuildHasher
                .hash_one((id.slot.0, other.slot.0))
                .rotate_left(21)
                .wrapping_mul(0x9e37_79b9_7f4a_7c15)
        };
        others.sort_by_cached_key(|other| (Some(*other) != next, !roster.trusts(*other), order(other)));
        self.call(others.into_iter().take(count), Duration::ZERO);
    }

    /// A second question gets as long as the first, so it is put only while the judge will wait that long.
    fn ask_again_where_silent(&mut self) {
        let (Node { me, peers, .. }, length) = (self.node, self.length());
        if me.clock.since(self.began) >= length * JUDGE_PATIENCE / 2 || peers.is_backed_up() {
            return;
        }
        let interval = length / PROBES_PER_SURVEY;
        let is_time = me.clock.since(self.last_probe) >= interval;
        for (other, question) in
            self.questions.iter_mut().filter(|(other, it)| peers.has_answered(**other, it.mark))
        {
            if peers.unanswered_by(*other) >= interval && !question.is_second {
                reached("a link fell silent during a survey");
                *question = Question { mark: peers.challenge(*other), is_second: true, ..*question };
                self.last_question = me.clock.moment();
            } else if is_time {
                peers.probe(*other);
            }
        }
        if is_time {
            self.last_probe = me.clock.now();
        }
    }

    fn write_report(&mut self, turn: u32) {
        let Node { me, peers, .. } = self.node;
        let (mut heard, mut unheard) = (Vec::new(), Vec::new());
        for (other, question) in &self.questions {
            if peers.has_answered(*other, question.mark) {
                heard.push(other.slot);
            } else if me.clock.now() >= question.due {
                unheard.push(other.slot);
            }
        }
        if heard != self.report.heard {
            self.last_answer = me.clock.now();
        }
        let maturity = match me
            .clock
            .age(self.last_question)
            .left_of(self.length(), length_limit(self.node))
            .is_zero()
        {
            true => Maturity::Final,
            false if self.early_turns().contains(&turn) && self.may_be_hasty() => Maturity::Early,
            false => Maturity::Begun,
        };
        self.report = Sample { maturity, heard, unheard, ..self.report };
        if !self.is_sampling {
            let mut reach = Reach {
                survey: self.report.survey,
                is_final: maturity == Maturity::Final,
                ..Reach::default()
            };
            // This form can leave nobody out, so a call that has not had its time passes for answered.
            let called = self.questions.keys().map(|other| other.slot);
            called
                .filter(|slot| !self.report.unheard.contains(slot))
                .for_each(|slot| reach.answered.insert(slot));
            me.reach.replace(Some(reach));
            return;
        }
        me.sample.replace(Some(self.report.clone()));
        if turn == EARLY_TURNS && maturity == Maturity::Early && self.has_doubts() {
            me.terms.hurry.notify_one();
        }
    }

    /// One that is plainly on the smaller side stops keeping locks long before the verdict. But a suspect watches nobody,
    /// so it comes forward again if the larger side has died, or the verdict is overdue.
    async fn step_back_if_losing(&mut self, roster: &Roster) {
        let Node { me, id, is_isolated, .. } = self.node;
        let is_missed = |other: &&NodeId| {
            self.report.unheard.contains(&other.slot)
                && !roster.state(**other).is_some_and(State::is_suspected)
        };
        let (heard, missed) =
            (self.report.heard.len() + 1, Vec::from_iter(self.questions.keys().filter(is_missed)));
        // A sample may show the larger of two nearly equal sides as the smaller.
        let odds = if self.questions.len() + 1 >= candidates(roster).len() { 1 } else { 3 };
        let is_overdue = me.clock.since(self.began) >= self.length() * (JUDGE_PATIENCE + 1);
        let is_losing = !self.node.peers.is_backed_up()
            && me.clock.since(self.last_answer) >= me.timing.suspect_after.mul_f64(me.stretch())
            && match missed[..] {
                [other] if heard > 1 => self.loses_lone_cut(roster, *other).await,
                _ => heard * odds < missed.len(),
            };
        let lacks_majority = heard <= self.report.unheard.len();
        if !lacks_majority {
            self.rivals = Rivals::default();
        }
        let unheard = self.questions.keys().copied().filter(|it| self.report.unheard.contains(&it.slot));
        let is_left_alone = lacks_majority && self.rivals.have_gone(self.node, unheard.collect()).await;
        self.node.lacks_majority.set(lacks_majority && !is_overdue && !is_left_alone);
        is_isolated.set(is_losing && !is_overdue && !is_left_alone);
        if is_isolated.get() && roster.state(*id) == Some(State::Active) {
            reached("a node that was cut off stepped back");
            let step_back = |roster: &mut Roster| {
                if roster.members().any(|(other, state)| other != *id && state == State::Active) {
                    roster.shift(*id, &[State::Active], State::Suspect);
                }
            };
            let _ = me.views.edit(step_back).await;
        }
    }

    /// Whether `other` reaches all that it has called, but for this node, and would be the one to stay. Until one of
    /// the two steps back, no grant arrives that must pass between them, whoever it is for.
    async fn loses_lone_cut(&self, roster: &Roster, other: NodeId) -> bool {
        let Node { me, id, .. } = self.node;
        if (id.generation, id.slot) < (other.generation, other.slot) {
            return false;
        }
        let Ok(pulses) = me.pulses(&[other]).await else { return false };
        let report = |heartbeat| report_in(heartbeat, other, self.report.survey, &candidates(roster));
        let is_excused = |slot: &allmend_format::Slot| {
            *slot == id.slot
                || !self.report.heard.contains(slot)
                    && roster.entries.get(usize::from(slot.0)).is_none_or(|it| !it.state.is_trusted())
        };
        pulses[&other.slot].as_ref().and_then(report).is_some_and(|it| it.unheard.iter().all(is_excused))
    }
}
