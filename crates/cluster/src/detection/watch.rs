//! Deciding who is suspect and who is dead.
//!
//! While all is well this costs no disk command: a member tells its watchers over the network that
//! it is beating. Whoever misses that, or an acknowledgement, looks at the heartbeat on disk:
//!
//! | on the network | on the disk             | then                                   |
//! |----------------|-------------------------|----------------------------------------|
//! | refuses        | (not looked at)         | suspect, at once                       |
//! | silent         | still for a moment      | suspect                                |
//! | silent         | beating                 | a survey, for `partition` to judge     |
//! | any            | still beyond its lease  | void, by its recoverer (see `void`)    |
//! | any            | still beyond `patience` | fenced and recovered, by its recoverer |
//!
//! Suspicion is cheap and harmless: a suspect that lives clears itself. [`MemberState`] has what each standing means.

use std::collections::BTreeMap;
use std::rc::Rc;
use std::time::Duration;

use allmend_env::{Alarm, Instant, Task, now, reached, spawn};
use allmend_format::NodeId;
use allmend_format::view::{MemberState, Roster};

use crate::cluster::LocalNode;
use crate::detection::dark::{self, Darkness};
use crate::detection::ring::WatchRing;
use crate::detection::silence::{PortState, Silence};
use crate::liveness::void;
use crate::membership::registrant::Tempo;
use crate::recovery::task::RecoveryTask;
use crate::{Result, Stopped, Timing};

/// A node that writes this many heartbeats without answering is cut off rather than slow.
const BEATS_BEFORE_SURVEY: u32 = 4;

/// A recoverer with a new suspect *scans*: it reads the heartbeats of the other members too. If there are more
/// suspects than this, the recoverers divide the members among them.
const SCANNERS: usize = 8;
/// Each recoverer scans at least this many members.
const SCANNED_MIN: usize = 32;

/// A member whose heartbeat is being read.
struct Observation {
    silence: Silence,
    /// How many heartbeats it has written while it owed this node an acknowledgement.
    beats_unanswered: u32,
    /// The last attempt to declare its lease void.
    voiding: Option<Task<()>>,
    darkness: Rc<Darkness>,
}

/// What this node has seen of the others.
struct Watch {
    node: Rc<LocalNode>,
    /// The members that this one watches, and since when.
    watched: BTreeMap<NodeId, Duration>,
    observations: BTreeMap<NodeId, Observation>,
}

/// Checks on the other nodes at every tick, and at once when the view changes or a peer refuses a connection.
/// Runs for as long as the node does.
pub(crate) async fn keep_watch(node: Rc<LocalNode>) {
    let mut views = node.me.views.subscribe();
    let mut watch = Watch { node: node.clone(), watched: BTreeMap::new(), observations: BTreeMap::new() };
    let mut alarm = Alarm::default();
    loop {
        let next_look = watch.check_members().await.unwrap_or_else(|error| {
            tracing::debug!("cannot watch the others: {error}");
            node.me.next_at(Tempo::Busy)
        });
        tokio::select! {
            biased;
            () = node.peers.refusal.notified() => {}
            _ = views.changed() => {}
            () = alarm.sleep_until(next_look) => {}
        }
    }
}

impl Watch {
    /// Acts on the table above, and says when to look again. A tick is skipped only if a look
    /// then could find nothing, so idling never delays the discovery of a death.
    async fn check_members(&mut self) -> Result<Instant> {
        let timing = self.node.me.timing;
        self.check_own_standing().await?;
        self.accuse(&self.node.peers.take_refusals(), "its port refuses connections").await?;

        let (roster, ring) = (self.node.me.views.roster(), self.node.peers.ring());
        let mut overdue = self.unheard(&ring, timing.doubt_after() - timing.tick());
        let is_idle = roster.trusts(self.node.id) && overdue.is_empty() && ring.to_recover.is_empty();
        overdue.retain(|_, unheard| *unheard >= timing.doubt_after());
        let undecided = overdue.values().filter(|unheard| **unheard < timing.suspect_after);
        let next_verdict = undecided.max().map(|unheard| now() + (timing.suspect_after - *unheard));
        self.read_heartbeats(&roster, &ring, &overdue).await?;

        let is_silent = |node, observation: &Observation| match overdue.get(node) {
            Some(overdue) if *overdue >= timing.suspect_after => {
                observation.silence.length() >= timing.doubt_after()
            }
            _ => observation.silence.length() >= timing.suspect_after,
        };
        let silent = self
            .observations
            .iter()
            .filter(|(node, observation)| is_silent(*node, observation))
            .map(|(node, _)| *node);
        self.accuse(&silent.collect::<Vec<_>>(), "its heartbeat has stopped").await?;
        self.survey_if_cut_off().await?;
        dark::tell_recoverers(&self.node);
        for suspect in &ring.to_recover {
            self.void_if_silent(*suspect);
            self.recover_if_dead(*suspect);
        }
        let next_tick = self.node.me.next_at(if is_idle { Tempo::Idle } else { Tempo::Busy });
        // Silence is not counted while this node's own heartbeats fail, so a verdict can stay due without
        // coming. The lower bound keeps that from becoming a busy loop.
        Ok(next_verdict.map_or(next_tick, |at| at.max(now() + timing.tick() / 10).min(next_tick)))
    }

    /// Stops this node if it has been evicted or recovered, and clears it if it is wrongly suspected.
    async fn check_own_standing(&self) -> Result<()> {
        let LocalNode { me, id, is_isolated, .. } = &*self.node;
        match me.views.roster().state(*id) {
            Some(MemberState::Evicted) => me.stop(Stopped::Evicted),
            // The disk should refuse the next heartbeat, but this does not depend on it. A node that is
            // leaving gives up its slot before it takes itself out of the view.
            None | Some(MemberState::Expired) if me.node.get().is_some() => me.stop(Stopped::Fenced),
            Some(state) if state.is_suspected() && me.is_beating() && !is_isolated.get() => {
                void::clear_self(&self.node).await?;
            }
            _ => {}
        }
        me.renew_lease();
        Ok(())
    }

    /// The members that have owed an acknowledgement or a sign of life for `at_least`, and for how long.
    fn unheard(&mut self, ring: &WatchRing, at_least: Duration) -> BTreeMap<NodeId, Duration> {
        let LocalNode { me, peers, .. } = &*self.node;
        let mut all = peers.unanswered(at_least);
        self.watched.retain(|node, _| ring.watched.contains(node));
        for node in &ring.watched {
            let since = *self.watched.entry(*node).or_insert_with(|| me.clock.now());
            let unheard = me.clock.since(since.max(peers.last_beat(*node)));
            if unheard >= at_least {
                all.entry(*node).and_modify(|it| *it = unheard.max(*it)).or_insert(unheard);
            }
        }
        all
    }

    /// Reads the heartbeats of the `overdue` members and of the suspects that this node is to recover, and
    /// updates their observations.
    async fn read_heartbeats(
        &mut self,
        roster: &Roster,
        ring: &WatchRing,
        overdue: &BTreeMap<NodeId, Duration>,
    ) -> Result<()> {
        let LocalNode { me, id, peers, .. } = &*self.node;
        if overdue.is_empty() && ring.to_recover.is_empty() {
            self.observations.clear();
            return Ok(());
        }
        // Nodes often die together, watchers with the watched. So one who has a new suspect looks at
        // everybody for a while, and any number of deaths is found in two rounds.
        let is_new = |suspect| {
            self.observations.get(suspect).is_none_or(|it| it.silence.length() < me.timing.suspect_after * 2)
        };
        let scanned =
            if ring.to_recover.iter().any(is_new) { share_of_scan(roster, *id) } else { Vec::new() };
        let is_doubted = |node: &NodeId, state: MemberState| {
            ring.to_recover.contains(node) || (state.is_trusted() && overdue.contains_key(node))
        };
        let mut nodes = Vec::new();
        for (node, state) in roster.members().filter(|(node, _)| node != id) {
            if is_doubted(&node, state) {
                peers.probe(node);
            }
            if is_doubted(&node, state) || scanned.contains(&node) {
                nodes.push(node);
            }
        }

        let began = me.clock.now();
        let heartbeats = me.read_heartbeats(&nodes).await?;
        self.observations.retain(|node, _| nodes.binary_search(node).is_ok());
        for node in nodes {
            let observation = self.observations.entry(node).or_insert_with(|| {
                let mut silence = Silence::new(me);
                silence.observe(me, &heartbeats[&node.slot]);
                peers.heartbeat_heard(node).into_iter().for_each(|heard| silence.backdate(heard));
                Observation { silence, beats_unanswered: 0, voiding: None, darkness: Rc::default() }
            });
            let has_beaten = observation.silence.observe(me, &heartbeats[&node.slot]);
            observation.silence.lasted_until(began);
            if has_beaten {
                observation.darkness = Rc::default();
            }
            observation.beats_unanswered = match peers.unanswered_by(node) >= me.timing.doubt_after() {
                true => observation.beats_unanswered + u32::from(has_beaten),
                false => 0,
            };
        }
        Ok(())
    }

    /// Marks the `accused` as suspects in the view.
    async fn accuse(&self, accused: &[NodeId], why: &str) -> Result<()> {
        let LocalNode { me, id, .. } = &*self.node;
        let accused: Vec<_> = accused.iter().filter(|node| me.views.roster().trusts(**node)).collect();
        if accused.is_empty() {
            return Ok(());
        }
        let accuse = |roster: &mut Roster| {
            // A suspect's word counts for nothing, so someone is always left who is trusted.
            if roster.trusts(*id) {
                accused.iter().for_each(|node| roster.distrust(**node));
            }
        };
        if me.views.edit(accuse).await? {
            me.count(|stats| stats.suspicions_raised += accused.len() as u64);
            for node in accused {
                tracing::info!("node {node} is suspected: {why}");
            }
        }
        Ok(())
    }

    /// Opens a survey if some member keeps beating on the disk but does not answer.
    async fn survey_if_cut_off(&mut self) -> Result<()> {
        let views = &self.node.me.views;
        let cut_off = self
            .observations
            .iter()
            .find(|(_, observation)| observation.beats_unanswered >= BEATS_BEFORE_SURVEY);
        if let Some((node, _)) = cut_off
            && views.edit(|roster| _ = roster.head.survey.get_or_insert(roster.head.number + 1)).await?
        {
            tracing::warn!("node {node} beats on the disk but cannot be reached; surveying the network");
        }
        if views.roster().head.survey.is_some() {
            self.observations.values_mut().for_each(|observation| observation.beats_unanswered = 0);
        }
        Ok(())
    }

    /// Sets about voiding the lease of `suspect` if that is running out. One whose process has ended is fenced
    /// just as soon.
    fn void_if_silent(&mut self, suspect: NodeId) {
        let LocalNode { me, peers, .. } = &*self.node;
        let observation = self.observations.get_mut(&suspect).expect("every suspect is observed");
        if me.views.roster().state(suspect) == Some(MemberState::Suspect)
            && observation.silence.length() >= Timing::LEASE
            && peers.port(suspect) != PortState::Refuses
            && observation.voiding.as_ref().is_none_or(Task::is_finished)
        {
            let (me, silence) = (Rc::clone(me), observation.silence.clone());
            observation.voiding = Some(spawn(async move {
                if let Ok(Err(error)) = me.unless_stopped(void::declare_void(&me, suspect, &silence)).await {
                    tracing::debug!("cannot void the lease of node {suspect}: {error}");
                }
            }));
        }
    }

    /// Starts the recovery of `suspect` if it has been silent for long enough, or has been evicted.
    fn recover_if_dead(&self, suspect: NodeId) {
        let LocalNode { me, peers, .. } = &*self.node;
        let Observation { silence, darkness, .. } = &self.observations[&suspect];
        let is_dead = match me.views.roster().state(suspect) {
            Some(MemberState::Void)
                if darkness.is_dark(&self.node, suspect)
                    && self.node.waits.is_awaited(suspect)
                    && silence.length() >= me.timing.fence_after / 2 =>
            {
                reached("a dark machine was fenced early");
                true
            }
            Some(MemberState::Suspect | MemberState::Void) => {
                silence.length() >= peers.port(suspect).patience(me)
            }
            Some(MemberState::Evicted | MemberState::Expired) => true,
            _ => false,
        };
        if is_dead && let Some(task) = RecoveryTask::take(&self.node, suspect) {
            me.spawn((task, silence.clone()), async |(task, silence)| task.run(silence).await);
        }
    }
}

/// The trusted members whose heartbeats `recoverer` reads in a scan. That is all of them, unless there may
/// be many recoverers. If hundreds each read every heartbeat, they would delay those heartbeats, and so make
/// more suspects and more recoverers.
fn share_of_scan(roster: &Roster, recoverer: NodeId) -> Vec<NodeId> {
    let trusted = roster.members().filter(|(_, state)| state.is_trusted());
    let mut trusted: Vec<_> = trusted.map(|(node, _)| node).collect();
    let members = roster.members().count();
    let share = members * SCANNERS / (members - trusted.len()).max(SCANNERS);
    let first = trusted.partition_point(|node| *node < recoverer);
    trusted.rotate_left(first);
    trusted.truncate(share.max(SCANNED_MIN));
    trusted
}
