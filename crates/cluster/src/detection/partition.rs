//! Ending a partition: nodes that all beat on the disk, but cannot all reach each other.
//!
//! Whoever notices opens a survey in the view. Every member then calls every other, and writes in
//! its heartbeat who has answered. One member, the judge, reads them all and evicts nodes until the
//! rest all reach each other. It need not be on the winning side, since it works through the disk.
//! A link that has answered and then falls silent is asked once more, so a cut that widens is judged as a whole.
//! The verdict closes the survey in the same compare-and-write, so a survey has only one.

use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;
use std::time::Duration;

use allmend_env::reached;
use allmend_format::NodeId;
use allmend_format::slot::{Reach, SlotSet};
use allmend_format::view::{Roster, State};

use crate::cluster::Node;
use crate::liveness::silence::Silence;
use crate::{Result, Timing};

/// Calling everyone takes longer in a large cluster.
const TIME_PER_MEMBER: Duration = Duration::from_millis(10);

/// After this many times a survey's length, the judge goes by the reports that it has.
const JUDGE_PATIENCE: u32 = 3;

/// A link that has answered is probed this many times in a survey's length.
const PROBES_PER_SURVEY: u32 = 8;

/// A member that has written this many heartbeats without a break, and no final report, is slow and not paused.
const BEATS_OF_THE_SLOW: u32 = 6;

pub(crate) async fn take_part_in_surveys(node: Rc<Node>) {
    let views = &node.me.views;
    loop {
        views.wait_for(|roster| roster.head.survey.is_some()).await;
        let Some(survey) = views.roster().head.survey else { continue };
        tokio::select! {
            biased;
            () = views.wait_for(|roster| roster.head.survey != Some(survey)) => {}
            () = report(&node, survey) => {}
        }
        node.is_isolated.set(false);
        node.me.reach.take();
    }
}

/// Judges each survey for which this node is the first of the trusted members.
pub(crate) async fn judge_surveys(node: Rc<Node>) {
    let views = &node.me.views;
    let own_survey = |roster: &Roster| roster.head.survey.filter(|_| node.peers.ring().is_first);
    loop {
        views.wait_for(|roster| own_survey(roster).is_some()).await;
        let Some(survey) = own_survey(&views.roster()) else { continue };
        let mut judge = Judge::new(&node, survey);
        while own_survey(&views.roster()) == Some(survey) {
            if let Err(error) = judge.deliberate().await {
                tracing::debug!("cannot judge the survey: {error}");
            }
            allmend_env::sleep(node.me.timing.beat).await;
        }
    }
}

fn candidates(roster: &Roster) -> Vec<NodeId> {
    roster.members().filter(|(_, state)| State::EVICTABLE.contains(state)).map(|(node, _)| node).collect()
}

fn survey_time(node: &Node, members: usize) -> Duration {
    node.me.timing.partition_after + TIME_PER_MEMBER * members as u32
}

/// Calls every member, and keeps the heartbeat's account of who has answered up to date.
async fn report(node: &Node, survey: u64) {
    let Node { me, id, peers, .. } = node;
    let mut probes = BTreeMap::<NodeId, u64>::new();
    let (began, mut last_answer) = (me.clock.now(), me.clock.now());
    let (mut last_question, mut last_probe, mut asked_again) = (began, began, BTreeSet::new());
    let mut reach = Reach { survey, ..Reach::default() };
    loop {
        let roster = me.views.roster();
        // A second question gets as long as the first, so it is put only while the judge will wait that long.
        let length = survey_time(node, candidates(&roster).len());
        if me.clock.since(began) < length * JUDGE_PATIENCE / 2 {
            let interval = length / PROBES_PER_SURVEY;
            let is_time = me.clock.since(last_probe) >= interval;
            for (other, mark) in probes.iter_mut().filter(|(other, _)| reach.answered.contains(other.slot)) {
                if peers.unanswered_by(*other) >= interval && asked_again.insert(*other) {
                    reached("a link fell silent during a survey");
                    (*mark, last_question) = (peers.challenge(*other), me.clock.now());
                } else if is_time {
                    peers.probe(*other);
                }
            }
            if is_time {
                last_probe = me.clock.now();
            }
        }
        let mut answered = SlotSet::default();
        let (mut heard, mut unheard) = (1, Vec::new());
        for other in candidates(&roster).into_iter().filter(|other| other != id) {
            if peers.has_answered(other, *probes.entry(other).or_insert_with(|| peers.challenge(other))) {
                answered.insert(other.slot);
                heard += 1;
            } else if !roster.state(other).is_some_and(State::is_suspected) {
                unheard.push(other);
            }
        }
        if answered != reach.answered {
            (reach.answered, last_answer) = (answered, me.clock.now());
        }
        let length = survey_time(node, heard + unheard.len());
        reach.is_final = me.clock.since(last_question) >= length;
        me.reach.replace(Some(reach.clone()));

        // One that is plainly on the smaller side stops keeping locks long before the verdict.
        // But a suspect watches nobody, so if the verdict is overdue the larger side may have died.
        let is_overdue = me.clock.since(began) >= length * (JUDGE_PATIENCE + 1);
        let is_losing = me.clock.since(last_answer) >= me.timing.suspect_after
            && match unheard[..] {
                [other] if heard > 1 => loses_lone_cut(node, other, &reach).await,
                _ => heard < unheard.len(),
            };
        node.is_isolated.set(is_losing && !is_overdue);
        if node.is_isolated.get() && roster.state(*id) == Some(State::Active) {
            reached("a node that was cut off stepped back");
            let step_back = |roster: &mut Roster| {
                if roster.members().any(|(other, state)| other != *id && state == State::Active) {
                    roster.shift(*id, &[State::Active], State::Suspect);
                }
            };
            let _ = me.views.edit(step_back).await;
        }
        me.next_tick().await;
    }
}

/// Whether `other` reaches all that this node does, but not this node, and would be the one to stay. Until one of
/// the two steps back, no grant arrives that must pass between them, whoever it is for.
async fn loses_lone_cut(node: &Node, other: NodeId, own: &Reach) -> bool {
    if (node.id.generation, node.id.slot) < (other.generation, other.slot) {
        return false;
    }
    let Ok(pulses) = node.me.pulses(&[other]).await else { return false };
    let reach = pulses[&other.slot].as_ref().and_then(|heartbeat| heartbeat.reach.as_ref());
    reach.is_some_and(|reach| reach.survey == own.survey && reach.answered == own.answered)
}

struct Judge<'a> {
    node: &'a Node,
    survey: u64,
    began: Duration,
    silences: BTreeMap<NodeId, Silence>,
    /// How many heartbeats each has written since it last stood still for longer than a lease allows.
    beats: BTreeMap<NodeId, u32>,
    /// How many reports there were at the last look, and how many answers in them.
    evidence: (usize, usize),
    evidence_since: Duration,
}

impl<'a> Judge<'a> {
    fn new(node: &'a Node, survey: u64) -> Self {
        let began = node.me.clock.now();
        Self {
            node,
            survey,
            began,
            silences: BTreeMap::new(),
            beats: BTreeMap::new(),
            evidence: (0, 0),
            evidence_since: began,
        }
    }

    /// Reads the reports, and gives the verdict if it is time.
    async fn deliberate(&mut self) -> Result<()> {
        let me = &self.node.me;
        let candidates = candidates(&me.views.roster());
        let mut reports = self.read_reports(&candidates).await?;
        let evidence = (reports.len(), reports.iter().map(|(_, reach)| reach.answered.count()).sum());
        if evidence != self.evidence {
            (self.evidence, self.evidence_since) = (evidence, me.clock.now());
        }

        let is_whole = reports.len() == candidates.len() && losers(&reports).is_empty();
        if !is_whole {
            // On a busy farm answers come slowly, and nobody is evicted while they still do. Those
            // who do not report are dead or paused, and `watch` will soon have dealt with them.
            reports.retain(|(_, reach)| reach.is_final);
            let is_settled = me.clock.since(self.evidence_since) >= me.timing.partition_after / 2;
            let is_late =
                me.clock.since(self.began) >= survey_time(self.node, candidates.len()) * JUDGE_PATIENCE;
            if !(is_late || (is_settled && reports.len() == candidates.len())) {
                return Ok(());
            }
            self.speak_for_the_slow(&candidates, &mut reports);
        }
        self.close(&losers(&reports)).await
    }

    /// Adds a report for each candidate that beats too slowly to finish its own. It is judged by whether it has
    /// answered those who did finish.
    fn speak_for_the_slow(&self, candidates: &[NodeId], reports: &mut Vec<(NodeId, Reach)>) {
        let is_slow = |node: &&NodeId| {
            self.beats.get(node).is_some_and(|beats| *beats >= BEATS_OF_THE_SLOW)
                && reports.iter().all(|(other, _)| other != *node)
        };
        let slow: Vec<_> = candidates.iter().filter(is_slow).copied().collect();
        let mut reach = Reach::default();
        slow.iter().for_each(|node| reach.answered.insert(node.slot));
        reports.extend(slow.into_iter().map(|node| (node, reach.clone())));
    }

    /// The reports of those candidates that are beating.
    async fn read_reports(&mut self, candidates: &[NodeId]) -> Result<Vec<(NodeId, Reach)>> {
        let me = &self.node.me;
        let began = me.clock.now();
        let pulses = me.pulses(candidates).await?;
        let report = |node: &NodeId| {
            let silence = self.silences.entry(*node).or_insert_with(|| Silence::new(me));
            let beats = self.beats.entry(*node).or_default();
            *beats += u32::from(silence.observe(me, &pulses[&node.slot]));
            silence.lasted_until(began);
            if silence.length() >= Timing::LEASE + Timing::LEASE_MARGIN {
                *beats = 0;
            }
            let reach =
                pulses[&node.slot].as_ref()?.reach.clone().filter(|reach| reach.survey == self.survey)?;
            (silence.length() < me.timing.suspect_after).then_some((*node, reach))
        };
        Ok(candidates.iter().filter_map(report).collect())
    }

    async fn close(&self, losers: &[NodeId]) -> Result<()> {
        let verdict = |roster: &mut Roster| {
            if roster.head.survey.take_if(|survey| *survey == self.survey).is_some() {
                losers.iter().for_each(|loser| roster.shift(*loser, &State::EVICTABLE, State::Evicted));
            }
        };
        if self.node.me.views.edit(verdict).await? {
            if losers.is_empty() {
                reached("a survey found the network whole");
                tracing::info!("the survey is over, and every node stays");
            } else {
                reached("a survey ended in evictions");
                let names = losers.iter().map(NodeId::to_string).collect::<Vec<_>>().join(", ");
                tracing::warn!("the network is split; the largest side goes on without node {names}");
            }
        }
        Ok(())
    }
}

/// Those who must go so that all the rest reach each other, or else so that the plain part of the split ends.
///
/// The node with the most cuts goes first. That always wears down the smallest side, so in a clean
/// split the largest one stays whole; for a partial cut it is the usual approximation to a problem
/// that is NP-hard. Of several it is the one whose slot has seen the most mounts, or a machine with
/// a bad link would take another with it each time that it came back.
fn losers(reports: &[(NodeId, Reach)]) -> Vec<NodeId> {
    // An answer has crossed the network both ways since the survey opened, so the word of either end is enough.
    let is_cut = |(a, from_a): &(NodeId, Reach), (b, from_b): &(NodeId, Reach)| {
        a != b && !from_a.answered.contains(b.slot) && !from_b.answered.contains(a.slot)
    };
    let mut cuts: Vec<usize> =
        reports.iter().map(|a| reports.iter().filter(|b| is_cut(a, b)).count()).collect();
    let mut beaten = Vec::new();
    while let Some(worst) = (0..cuts.len())
        .max_by_key(|index| (cuts[*index], reports[*index].0.generation))
        .filter(|index| cuts[*index] > 0)
    {
        cuts[worst] = 0;
        for (count, other) in cuts.iter_mut().zip(reports) {
            *count = count.saturating_sub(is_cut(&reports[worst], other).into());
        }
        beaten.push(&reports[worst]);
    }

    // In the turmoil of a split, an answer within the winning side may merely be late. So whoever reaches
    // most of that side stays for now. If its cut is real, the next survey will have nothing else to judge.
    let winners = || reports.iter().filter(|(node, _)| beaten.iter().all(|(other, _)| other != node));
    let is_apart = |report| 2 * winners().filter(|winner| is_cut(report, winner)).count() > winners().count();
    let is_split = beaten.iter().any(|report| is_apart(report));
    let mut losers: Vec<_> =
        beaten.iter().filter(|report| !is_split || is_apart(report)).map(|(node, _)| *node).collect();
    losers.sort_unstable();
    losers
}

#[cfg(test)]
mod tests {
    use allmend_format::Slot;

    use super::*;

    fn losers_among(nodes: u16, reaches: impl Fn(u16, u16) -> bool) -> Vec<u16> {
        let report = |a| {
            let mut reach = Reach::default();
            (0..nodes).filter(|b| reaches(a, *b)).for_each(|b| reach.answered.insert(Slot(b)));
            (NodeId { slot: Slot(a), generation: 1 }, reach)
        };
        losers(&(0..nodes).map(report).collect::<Vec<_>>()).iter().map(|node| node.slot.0).collect()
    }

    #[test]
    fn the_largest_side_stays_whole() {
        assert_eq!(losers_among(8, |a, b| (a < 3) == (b < 3)), [0, 1, 2]);
        assert_eq!(losers_among(7, |a, b| a.min(4) / 2 == b.min(4) / 2), [0, 1, 2, 3]);
        assert_eq!(losers_among(5, |a, b| a != 0 && b != 0), [0]);
    }

    #[test]
    fn one_missing_answer_within_the_side_that_wins_a_split_costs_it_nobody() {
        assert_eq!(losers_among(9, |a, b| (a < 3) == (b < 3) && (a.min(b), a.max(b)) != (4, 7)), [0, 1, 2]);
    }

    #[test]
    fn of_two_equal_sides_exactly_one_stays() {
        assert_eq!(losers_among(6, |a, b| a % 2 == b % 2), [1, 3, 5]);
    }

    #[test]
    fn of_two_that_are_cut_off_from_each_other_the_one_that_keeps_coming_back_goes() {
        let [flapping, steady] =
            [(0, 3), (1, 1)].map(|(slot, generation)| NodeId { slot: Slot(slot), generation });
        assert_eq!(losers(&[(flapping, Reach::default()), (steady, Reach::default())]), [flapping]);
    }

    #[test]
    fn one_cut_costs_one_node_and_a_whole_network_none() {
        assert_eq!(losers_among(5, |a, b| (a.min(b), a.max(b)) != (1, 3)), [3]);
        assert_eq!(losers_among(5, |a, b| a < b), []);
    }
}
