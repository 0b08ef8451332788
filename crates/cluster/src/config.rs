//! What a node is told when it joins: its name, its address and how patient to be.

use std::net::SocketAddr;
use std::time::Duration;

use allmend_format::{Feature, Features, NodeId, Protocols, Traits};

/// How to join.
#[derive(Clone, Debug, Default)]
pub struct Config {
    /// A node goes back to the slot that it had under this name. Without one it takes any.
    pub name: String,
    /// Where peers reach this node, and the address that it calls them from.
    /// By default, any port at the address from which it reaches the disk.
    pub listen: Option<SocketAddr>,
    /// How patient to be.
    pub timing: Timing,
    /// The versions of the protocol to offer to peers.
    pub protocols: Protocols,
    /// A successor will take this node's place if it is fenced. That makes a fence cheap, so the node asks for an early one.
    pub rejoins: bool,
    /// It takes over a mount that another node has had, by default one of the same name.
    pub is_successor: bool,
    /// That node, if it may have had another name.
    pub predecessor: Option<NodeId>,
    /// The name that it shares with the nodes that may lose their power or their network together with it.
    pub rack: Option<String>,
    /// It will use its slot's ledger, and so takes a slot last in which that looks damaged.
    pub needs_ledger: bool,
}

impl Config {
    /// What the view is to say of this node, on a volume with these `features`.
    pub(crate) fn traits(&self, features: Features) -> Traits {
        if features.is_active(Feature::Racks) {
            let retains = self.rejoins && features.is_active(Feature::RetainedLocks);
            return Traits::new(self.rack.as_deref(), self.rejoins).retaining(retains);
        }
        if self.rack.is_some() {
            tracing::warn!(
                "this node's rack counts for nothing; run `allmend features enable URL racks`, and mount it again"
            );
        }
        Traits::default()
    }
}

/// The protocol's timeouts. All nodes of a volume should use the same.
///
/// None bears on safety: they trade the speed of recovery against fencing a node that was merely
/// slow. The lease is not among them, because nodes that disagreed on it could serve stale data:
/// each heartbeat states its own.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Timing {
    /// How often a node writes its heartbeat.
    pub beat: Duration,
    /// A node that is silent for this long is suspected.
    pub suspect_after: Duration,
    /// A node whose heartbeat stands still for this long is fenced. Half as long is enough if its machine
    /// takes no connection either, and somebody is waiting for it.
    pub fence_after: Duration,
    /// The same for this node, if it [rejoins](Config::rejoins). It states this in its heartbeats, and a lease to match.
    pub fence_early_after: Duration,
    /// Nodes that beat but cannot reach each other keep trying for this long, and a little longer
    /// in a large cluster, before the smaller side is fenced.
    pub partition_after: Duration,
    /// A node that answers its peers is given this long to get the disk back, if the disk has several
    /// controllers and some portal still answers it. It must outlast the array's slowest failover.
    pub failover: Duration,
    /// For measurements: how much later than it could every message to a peer arrives.
    pub added_latency: Duration,
}

impl Timing {
    /// How long a heartbeat lets its writer answer from its caches, from when it was sent, unless it states otherwise.
    pub const LEASE: Duration = Duration::from_millis(500);

    /// The longest lease that a heartbeat states, however slow the disk.
    pub const LEASE_MAX: Duration = Duration::from_secs(10);

    /// No overload delays a fence beyond this, so that a dead node is still recovered within 30 s.
    pub const CAP: Duration = Duration::from_secs(20);

    /// How much longer the others wait. It covers clocks whose rates differ by up to 2%, the
    /// kernel's rounding of timeouts, and a timeout that the kernel starts late.
    pub const LEASE_MARGIN: Duration = Duration::from_millis(200);

    /// A node is given this many times as long to drop its pages as it reckons with, up to [`Self::DROP_TIME_MAX`]. It
    /// cannot know how many processes have mapped each, nor how busy its machine will be.
    pub const DROP_SLACK: u32 = 4;

    /// Pages that can be dropped in this time are gone within that margin, and so need no statement.
    pub const DROP_TIME_FREE: Duration = Self::LEASE_MARGIN.checked_div(Self::DROP_SLACK).unwrap();

    /// The longest that a node may state for dropping its kernel's pages.
    pub const DROP_TIME_MAX: Duration = Duration::from_secs(18);

    /// For how long the view must have distrusted a node before its recovery may end. Whoever has found a
    /// node trusted more recently than this knows, without asking the disk, that it has not been recovered
    /// since.
    pub const NOTICE: Duration = Duration::from_millis(180);

    /// How much of the notice is not relied on, for clocks whose rates differ by up to 2%.
    pub const NOTICE_MARGIN: Duration = Duration::from_millis(5);

    /// Says what is wrong with these timeouts, if they would have healthy nodes stall or be fenced.
    pub fn check(&self) -> Result<(), &'static str> {
        let rules = [
            (self.beat >= Duration::from_millis(10), "the heartbeat's interval must be at least 10ms"),
            (self.beat <= Self::LEASE / 2, "the heartbeat's interval must be at most 250ms, half the lease"),
            (self.suspect_after >= self.beat * 2, "suspicion must wait for at least two heartbeats"),
            (self.fence_after >= self.suspect_after, "fencing must wait at least as long as suspicion"),
        ];
        rules.into_iter().find(|(holds, _)| !holds).map_or(Ok(()), |(_, rule)| Err(rule))
    }

    /// The patience that a node which rejoins asks for in calm times. A suspect has a heartbeat's time to clear itself.
    pub(crate) fn short_patience(&self) -> Duration {
        self.fence_early_after.max(self.suspect_after + self.beat)
    }

    /// How often a busy node looks around, and acknowledges what it has received.
    pub(crate) fn tick(&self) -> Duration {
        self.beat / 2
    }

    /// A node that is silent for this long has its heartbeat looked at.
    pub(crate) fn doubt_after(&self) -> Duration {
        self.suspect_after / 2
    }
}

impl Default for Timing {
    fn default() -> Self {
        Self {
            beat: Duration::from_millis(100),
            suspect_after: Duration::from_millis(250),
            fence_after: Duration::from_secs(3),
            fence_early_after: Duration::from_millis(350),
            partition_after: Duration::from_secs(2),
            failover: Duration::from_secs(90),
            added_latency: Duration::ZERO,
        }
    }
}
