//! For how long a dead node stays [retained](crate::View::retained).
//!
//! A node that rejoins is fenced early, so that its files are free. What a successor cannot do without is kept for as long as
//! a plain mount's fence would have waited. The successor ends that as soon as it has taken over, and otherwise the recoverer does.
//!
//! Nothing here bears on safety: a successor that finds its predecessor released must prove its locks, or lose them. All
//! times are on the watch clock, so a stall of the disk does not count. Nor does the recovery.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::rc::Rc;
use std::time::Duration;

use allmend_env::{failpoint, reached};
use allmend_format::NodeId;
use allmend_format::slot::WatchdogContact;
use allmend_format::view::{Roster, State};

use crate::Timing;
use crate::detection::unwatched::knock;
use crate::liveness::lingering::ANSWER_MAX;
use crate::liveness::registrant::Registrant;
use crate::liveness::silence::{Port, Silence};
use crate::recovery::notice;
use crate::view::petition::Petition;

/// What a recoverer knows of the node whose retention it is to end.
pub(super) struct Retention {
    dead: NodeId,
    /// For how long it had been silent when its recovery began.
    spent: Duration,
    watchdog: Option<WatchdogContact>,
}

/// How long a successor has to show itself. One that does has as long again to take over.
fn length(timing: &Timing) -> Duration {
    timing.fence_after.max(Timing::default().fence_after)
}

fn lists(roster: &Roster, node: NodeId) -> bool {
    !Petition::Release(node).is_granted(roster)
}

impl Retention {
    pub fn of(dead: NodeId, silence: &Silence) -> Self {
        Self { dead, spent: silence.length(), watchdog: silence.watchdog() }
    }

    /// Counts from when the node has gone, which listened at `address`.
    pub fn count_down(self, me: &Rc<Registrant>, address: Option<SocketAddr>) {
        me.spawn(me.clone(), async move |me| {
            me.views.wait_for(|roster| roster.state(self.dead).is_none()).await;
            tokio::select! {
                biased;
                () = me.views.wait_for(|roster| !lists(roster, self.dead)) => {}
                () = self.run_out(&me, address) => give_up_on(&me, &[self.dead]).await,
            }
        });
    }

    async fn run_out(&self, me: &Registrant, address: Option<SocketAddr>) {
        let sleep = async |time: Duration| {
            let began = me.clock.now();
            while me.clock.since(began) < time {
                me.next_tick().await;
            }
        };
        sleep(length(&me.timing).saturating_sub(self.spent)).await;
        // A machine that wakes at the last moment needs a moment to notice.
        let began = me.clock.now();
        while me.clock.since(began) < me.timing.beat * 2 {
            if self.is_successor_coming(me, address).await {
                reached("a retention was prolonged for a successor on its way");
                return sleep(length(&me.timing)).await;
            }
            me.next_tick().await;
        }
    }

    /// Whether the slot has had another tenant, or the mount's watchdog answers and its node is not stopped.
    async fn is_successor_coming(&self, me: &Registrant, address: Option<SocketAddr>) -> bool {
        let next = NodeId { generation: self.dead.generation.saturating_add(1), ..self.dead };
        if me.views.roster().state(next) != Some(State::Absent) {
            return true;
        }
        let Some((watchdog, address)) = self.watchdog.zip(address) else { return false };
        notice::ask(me, watchdog, ANSWER_MAX).await.is_some()
            && knock(me, self.dead, address, None).await != Port::Silent
    }
}

async fn give_up_on(me: &Registrant, nodes: &[NodeId]) {
    failpoint("cluster.retention.before_end").await;
    if nodes.iter().any(|node| lists(&me.views.roster(), *node)) {
        reached("a retention ran out");
        release(me, nodes).await;
        for node in nodes {
            tracing::info!("no successor of node {node} has taken over, so its advisory locks are free");
        }
    }
}

/// Takes `nodes` off the list, once they have gone.
pub(crate) async fn release(me: &Registrant, nodes: &[NodeId]) {
    me.views.wait_for(|roster| nodes.iter().all(|node| roster.state(*node).is_none())).await;
    let petitions = Vec::from_iter(nodes.iter().copied().map(Petition::Release));
    let write = async || {
        me.petition(&petitions).await?;
        me.views.edit(|roster| petitions.iter().for_each(|petition| petition.apply(roster))).await
    };
    while nodes.iter().any(|node| lists(&me.views.roster(), *node)) && write().await.is_err() {
        me.next_tick().await;
    }
}

/// Sees that no node is retained for ever if its recoverer has gone. Runs for as long as the member does.
pub(crate) async fn end_the_abandoned(me: Rc<Registrant>) {
    let (longest, mut gone_since) = (length(&me.timing) * 2 + Timing::LEASE, BTreeMap::new());
    loop {
        let (view, time) = (me.views.view(), me.clock.now());
        let gone = view.retained.iter().filter(|node| view.standing(**node).is_none());
        gone_since = gone.map(|node| (*node, gone_since.get(node).copied().unwrap_or(time))).collect();
        let due =
            Vec::from_iter(gone_since.iter().filter(|(_, since)| time >= **since + longest).map(|it| *it.0));
        if !due.is_empty() && view.active().next() == me.node.get() {
            give_up_on(&me, &due).await;
        }
        match view.retained.is_empty() {
            true => me.views.wait_for(|roster| roster.retained().next().is_some()).await,
            false => me.next_tick().await,
        }
    }
}
