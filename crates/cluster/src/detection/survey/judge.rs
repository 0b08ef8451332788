//! Reading the reports of a survey, and giving its verdict.
//!
//! As a rule that waits until every report is final. But if all who would go have asked to be fenced early, and have
//! themselves found that they reach nobody of the larger side, it comes as soon as they have said so.

use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;
use std::time::Duration;

use allmend_env::{reached, sleep};
use allmend_format::slot::{Maturity, Sample};
use allmend_format::view::{CHANGES_MAX, Roster, State};
use allmend_format::{NodeId, Slot};

use super::chance::{Answers, Link};
use super::sides::Links;
use super::{JUDGE_PATIENCE, candidates, length_limit, report_in, survey_time};
use crate::cluster::Node;
use crate::liveness::clock::Moment;
use crate::liveness::silence::Silence;
use crate::liveness::terms::patience_for;
use crate::{Result, Timing};

/// A member that has written this many heartbeats without a break, and no final report, is slow and not paused.
const BEATS_OF_THE_SLOW: u32 = 6;

/// One that has written fewer than this has only just woken, and may not have heard or answered yet.
const BEATS_OF_THE_AWAKE: u32 = 3;

/// So many members in the lowest slots read the reports throughout, even as suspects. Whichever of them comes to judge has then
/// seen which links were late.
const READERS: usize = 4;

/// For how long a late link is remembered. A lossy port causes one survey after another, and is lucky in some.
const MEMORY: Duration = Duration::from_secs(120);

/// Judges each survey while this node is the first of the trusted members, or if those before it are taking too long.
pub(crate) async fn judge_surveys(node: Rc<Node>) {
    let (views, timing) = (&node.me.views, node.me.timing);
    let mut history = History::new();
    loop {
        views.wait_for(|roster| roster.head.survey.is_some()).await;
        let Some(survey) = views.roster().head.survey else { continue };
        history.retain(|past| node.me.clock.since(past.began) < MEMORY);
        let mut judge = Judge::new(&node, survey, &history);
        while views.roster().head.survey == Some(survey) {
            judge.has_been_backed_up |= node.peers.is_backed_up();
            if (judge.is_a_reader() || judge.has_its_turn())
                && let Err(error) = judge.deliberate().await
            {
                tracing::debug!("cannot judge the survey: {error}");
            }
            let is_young = node.me.clock.since(judge.began.watch) < timing.partition_after / 2;
            sleep(if is_young { timing.tick() / 3 } else { timing.beat }).await;
        }
        let Judge { began, late_links, doubted, answers, .. } = judge;
        history.push(Past { began: began.watch, late_links, doubted, missing: answers.missing() });
    }
}

/// What is remembered of a recent survey. See [`Judge`].
struct Past {
    began: Duration,
    late_links: BTreeSet<Link>,
    doubted: Vec<NodeId>,
    missing: BTreeSet<Link>,
}

type History = Vec<Past>;

type Reports = BTreeMap<NodeId, Sample>;

/// Those who have answered anybody.
fn all_heard(reports: &Reports) -> BTreeSet<Slot> {
    reports.values().flat_map(|report| report.heard.iter().copied()).collect()
}

struct Judge<'a> {
    node: &'a Node,
    survey: u64,
    history: &'a History,
    began: Moment,
    /// The candidates then.
    at_start: Vec<NodeId>,
    first_look: Option<Moment>,
    silences: BTreeMap<NodeId, Silence>,
    /// How many heartbeats each has written since it last stood still for longer than a lease, or the strain, allows.
    beats: BTreeMap<NodeId, u32>,
    /// How many reports there were at the last look, and how many answers in them.
    evidence: (usize, usize),
    evidence_since: Moment,
    /// The links that a report has lacked when a sound network would have brought the answer, lower slot first.
    late_links: BTreeSet<Link>,
    /// Under strain, those that seem to be cut off.
    doubted: Vec<NodeId>,
    answers: Answers,
    has_been_backed_up: bool,
}

impl<'a> Judge<'a> {
    fn new(node: &'a Node, survey: u64, history: &'a History) -> Self {
        let began = node.me.clock.moment();
        let (silences, beats, late_links) = Default::default();
        Self {
            node,
            survey,
            history,
            began,
            at_start: candidates(&node.me.views.roster()),
            silences,
            beats,

            first_look: None,
            evidence: (0, 0),
            evidence_since: began,
            late_links,
            doubted: Vec::new(),
            answers: Answers::default(),
            has_been_backed_up: false,
        }
    }

    fn is_a_reader(&self) -> bool {
        self.node.me.views.roster().members().take(READERS).any(|(node, _)| node == self.node.id)
    }

    fn has_its_turn(&self) -> bool {
        let Node { me, id, .. } = self.node;
        let roster = me.views.roster();
        let before = roster.members().take_while(|(other, _)| other < id);
        let length = survey_time(self.node, roster.members().count());
        // A survey that goes well takes up to one and a half of its lengths.
        let turns =
            (me.clock.since(self.began.watch).div_duration_f64(length / 2) as usize).saturating_sub(2);
        roster.trusts(*id) && before.filter(|(_, state)| state.is_trusted()).nth(turns).is_none()
    }

    /// Reads the reports, and gives the verdict if it is time.
    async fn deliberate(&mut self) -> Result<()> {
        let me = &self.node.me;
        let roster = me.views.roster();
        let candidates = candidates(&roster);
        let mut reports = self.read_reports(&candidates).await?;
        let first_look = *self.first_look.get_or_insert(me.clock.moment());
        let time = me.clock.age(first_look).working;
        self.answers.note(&reports, time);
        let evidence = (reports.len(), reports.values().map(|report| report.heard.len()).sum());
        if evidence != self.evidence {
            (self.evidence, self.evidence_since) = (evidence, me.clock.moment());
        }
        if me.clock.since(self.began.watch) >= me.timing.suspect_after.mul_f64(me.stretch()) + me.timing.beat
        {
            for (NodeId { slot, .. }, report) in &reports {
                self.late_links
                    .extend(report.unheard.iter().map(|other| [*slot.min(other), *slot.max(other)]));
            }
        }
        if self.is_draining(&reports) || !self.has_its_turn() {
            return Ok(());
        }
        if reports.len() == candidates.len() && Links::new(&candidates, &reports, Maturity::Begun).is_whole()
        {
            return self.close(&[]).await;
        }
        if let Some(losers) = self.early_losers(&roster, &candidates, &reports) {
            reached("nodes that will rejoin were evicted early");
            return self.close(&losers).await;
        }

        // On a busy farm answers come slowly, and nobody is evicted while they still do. Those
        // who do not report are dead or paused, and `watch` will soon have dealt with them.
        let is_final = |node: &NodeId| reports.get(node).is_some_and(|it| it.maturity == Maturity::Final);
        let time_to_settle = (me.timing.partition_after / 2).mul_f64(me.stretch());
        let limit = length_limit(self.node);
        let is_settled = me.clock.age(self.evidence_since).left_of(time_to_settle, limit).is_zero();
        // One who has joined in late must watch for long enough to tell the slow from the paused.
        let length = survey_time(self.node, candidates.len());
        let has_waited =
            |since, lengths| me.clock.age(since).left_of(length * lengths, limit * lengths).is_zero();
        let is_late = has_waited(self.began, JUDGE_PATIENCE) && has_waited(first_look, JUDGE_PATIENCE - 1);
        let is_complete = is_settled && candidates.iter().all(is_final);
        if !is_late && !is_complete {
            return Ok(());
        }
        // One that beats too slowly to finish its report is judged by whether it has answered those who did finish.
        let is_steady = |node: &NodeId| {
            self.beats[node] >= if is_final(node) { BEATS_OF_THE_AWAKE } else { BEATS_OF_THE_SLOW }
        };
        let (mut judged, mut silent): (Vec<_>, Vec<_>) = candidates.into_iter().partition(is_steady);
        // The others have only just joined or woken, or cannot write. Only their whole links count.
        let heard = all_heard(&reports);
        silent.retain(|node| {
            heard.contains(&node.slot) || reports.get(node).is_some_and(|it| !it.heard.is_empty())
        });
        let is_silent = |slot: &Slot| silent.binary_search_by_key(slot, |node| node.slot).is_ok();
        for (node, report) in &mut reports {
            report.unheard.retain(|slot| !is_silent(slot) && !is_silent(&node.slot));
        }
        judged.extend(silent);
        judged.sort_unstable();
        let links = Links::new(&judged, &reports, Maturity::Final);
        let links = links.with_late(&self.late_links, self.history.iter().map(|past| &past.late_links));
        let stated = judged.iter().map(|node| (node.slot, self.silences[node].stated_lateness())).collect();
        let newcomers = judged.iter().filter(|node| self.at_start.binary_search(node).is_err());
        let newcomers = BTreeSet::from_iter(newcomers.map(|node| node.slot));
        let chance = self.answers.chance(
            time,
            stated,
            &newcomers,
            self.history.iter().rev().map(|past| &past.missing),
        );
        let mut losers = links.losers();
        let apart = BTreeSet::from_iter(links.out_of_reach(&losers).iter().map(|node| node.slot));
        let is_certain = |node: &NodeId| !chance.may_explain(node.slot, &apart, &me.timing);
        if !losers.iter().all(is_certain) {
            reached("a survey took missing answers for late ones");
            if !is_late {
                return Ok(());
            }
        }
        match me.is_calm() {
            true => losers.retain(is_certain),
            false => losers = self.losers_under_strain(&links, &reports, is_complete, is_certain),
        }
        self.close(&losers).await
    }

    /// Whether the survey's own calls fill the links. A verdict would then go by chance, and the next survey would add more calls.
    fn is_draining(&self, reports: &Reports) -> bool {
        let Node { me, peers, .. } = self.node;
        let answers_come = me.clock.age(self.evidence_since).working < me.timing.partition_after / 2;
        (peers.is_backed_up() || self.has_been_backed_up && answers_come)
            && reports.values().any(|report| !report.unheard.is_empty())
            && me.clock.age(self.began).working < length_limit(self.node) * JUDGE_PATIENCE
    }

    /// Those who reach nobody that stays. Failing that it is one node, for a cut that lateness cannot explain, or that has lasted
    /// since the last survey.
    fn losers_under_strain(
        &mut self,
        links: &Links,
        reports: &Reports,
        is_complete: bool,
        is_certain: impl Fn(&NodeId) -> bool,
    ) -> Vec<NodeId> {
        let (losers, heard) = (links.losers(), all_heard(reports));
        let is_prompt = |(node, report): &(&NodeId, &Sample)| {
            report.maturity == Maturity::Final
                && self.silences[node].stated_lateness() < self.node.me.timing.beat
        };
        let prompt = BTreeMap::from_iter(reports.iter().filter(is_prompt).map(|(node, it)| (node.slot, it)));
        let lacks_a_prompt_one = |node: &NodeId| {
            prompt.get(&node.slot).is_some_and(|it| it.unheard.iter().any(|other| prompt.contains_key(other)))
        };
        let was_doubted = |node: &NodeId| self.history.last().is_some_and(|past| past.doubted.contains(node));
        // One that is cut off may be so busy calling that it never finishes its report.
        let is_alone = |(node, report): &(&NodeId, &Sample)| {
            report.heard.is_empty() && !report.unheard.is_empty() && !heard.contains(&node.slot)
        };
        let alone = reports.iter().filter(|it| !heard.is_empty() && is_alone(it)).map(|(node, _)| *node);
        self.doubted = losers.iter().copied().chain(alone).collect();

        let one = losers.iter().find(|node| (is_complete || lacks_a_prompt_one(node)) && is_certain(node));
        let one = one.or_else(|| self.doubted.iter().find(|node| was_doubted(node) && is_certain(node)));
        Some(Vec::from_iter(links.out_of_reach(&losers).into_iter().filter(&is_certain)))
            .filter(|all| !all.is_empty())
            .unwrap_or(Vec::from_iter(one.copied()))
    }

    /// Those who are cut off from most of the members, if every one of them may be evicted now.
    fn early_losers(&self, roster: &Roster, candidates: &[NodeId], reports: &Reports) -> Option<Vec<NodeId>> {
        let me = &self.node.me;
        // The cut is about as old as a suspicion when the survey opens.
        let age = me.clock.since(self.began.watch) + me.timing.suspect_after;
        let may_go = |node: &NodeId| {
            let patience =
                self.silences[node].stated_patience().filter(|_| !me.follows_a_wave(&self.silences[node]));
            reports.get(node).is_some_and(|report| report.maturity >= Maturity::Early)
                && patience.is_some_and(|patience| {
                    age >= patience.max(patience_for(&me.timing, me.clock.lateness()))
                })
        };
        if !me.is_calm() || !candidates.iter().any(may_go) {
            return None;
        }
        // A judge who has only just begun to look cannot yet tell a report from one that a dead node has left behind.
        let mut reports = reports.clone();
        reports.retain(|node, _| self.beats[node] > 0);
        let heard = all_heard(&reports);
        let is_present =
            |node: &NodeId| roster.trusts(*node) || reports.contains_key(node) || heard.contains(&node.slot);
        let present = Vec::from_iter(candidates.iter().copied().filter(is_present));
        // One that could make an early report, and does not, may have seen the network fail elsewhere too.
        reports.retain(|node, it| {
            it.maturity >= Maturity::Early || self.silences[node].stated_patience().is_none()
        });
        let losers = Links::new(&present, &reports, Maturity::Early).cut_off_cleanly()?;
        let winners = present.iter().filter(|node| !losers.contains(node) && roster.trusts(**node));
        let is_majority = winners.count() * 2 > candidates.len();
        (is_majority && losers.iter().all(may_go)).then_some(losers)
    }

    /// The reports of those candidates that are beating.
    async fn read_reports(&mut self, candidates: &[NodeId]) -> Result<Reports> {
        let me = &self.node.me;
        let began = me.clock.moment();
        let pulses = me.pulses(candidates).await?;
        let report = |node: &NodeId| {
            let silence = self.silences.entry(*node).or_insert_with(|| Silence::new(me));
            let beats = self.beats.entry(*node).or_default();
            *beats += u32::from(silence.observe(me, &pulses[&node.slot]));
            silence.lasted_until(began);
            let usual = me.timing.suspect_after.mul_f64(me.stretch());
            if silence.length() >= usual.max(Timing::LEASE + Timing::LEASE_MARGIN) {
                *beats = 0;
            }
            let report = report_in(pulses[&node.slot].as_ref()?, *node, self.survey, candidates)?;
            (silence.length() < usual).then_some((*node, report))
        };
        Ok(candidates.iter().filter_map(report).collect())
    }

    async fn close(&self, losers: &[NodeId]) -> Result<()> {
        // So many take several views, and this node would stop at the one that evicts it.
        if losers.len() > CHANGES_MAX / 2 && losers.contains(&self.node.id) {
            let evict_others = |roster: &mut Roster| {
                if roster.head.survey == Some(self.survey) {
                    let others = losers.iter().filter(|loser| **loser != self.node.id);
                    others.for_each(|loser| roster.shift(*loser, &State::EVICTABLE, State::Evicted));
                }
            };
            self.node.me.views.edit(evict_others).await?;
        }
        let verdict = |roster: &mut Roster| {
            if roster.head.survey == Some(self.survey) {
                roster.head.survey = None;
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
