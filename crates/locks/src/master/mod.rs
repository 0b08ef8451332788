//! A node's share of the lock table: a synchronous state machine, with messages in and out.
//!
//! For each partition it holds any number of copies, at most one of them in use, and it may be the
//! master. It guarantees that a sealed copy never changes, that it decides only on an unsealed copy
//! which the disk has recorded, and that a copy is dropped only once the disk records a later one.
//! The slow steps of becoming master are `takeover`'s.

mod arbiter;
mod lvbs;
mod replica;
mod table;

use std::collections::{BTreeSet, VecDeque};

use allmend_env::reached;
use allmend_format::NodeId;
use bytes::Bytes;

use self::arbiter::Arbiter;
use self::replica::Replica;
pub(crate) use self::table::{Row, Table};
use crate::Stats;
use crate::key::{Key, Level};
use crate::message::{Change, Epoch, Message, Obstacle, ToHolder, ToMaster};
use crate::outbox::{Outbox, Priority};
use crate::placement::{Partition, Placement, ReplicaSet};

/// How many takeovers run at once while nobody is waiting for them.
const UNHURRIED_TAKEOVERS_MAX: usize = 16;

/// This node's part in each partition's table, as its master or as a replica behind that.
pub(crate) struct Master {
    states: Vec<PartitionState>,
    /// The takeovers to begin when there is room.
    due: VecDeque<Partition>,
    /// The takeovers to begin at once, because a request is waiting for them.
    hurried: Vec<Partition>,
    /// How many takeovers are running.
    takeovers: usize,
    /// The partitions whose tables may still list nodes that are gone.
    to_sweep: BTreeSet<Partition>,
    /// The partitions whose tables may list locks whose releases were lost.
    to_audit: BTreeSet<Partition>,
}

/// What this node has to do with one partition.
#[derive(Default)]
struct PartitionState {
    replicas: Vec<Replica>,
    role: Role,
    takeover_running: bool,
}

/// Whether this node is a partition's master.
#[derive(Default)]
enum Role {
    #[default]
    NotMaster,
    TakingOver {
        /// The messages that have come meanwhile, to be handled once the takeover is over.
        backlog: Vec<(NodeId, Message)>,
        awaited: Awaited,
    },
    Master(Arbiter),
}

/// Whose answers a takeover is waiting for.
pub(crate) enum Awaited {
    Any(Vec<NodeId>),
    All(Vec<NodeId>),
}

impl Awaited {
    /// What to tell a request that waits for the takeover. It also has the awaited nodes checked on.
    fn obstacle(&self, outbox: &mut Outbox) -> Obstacle {
        let (Self::Any(nodes) | Self::All(nodes)) = self;
        nodes.iter().for_each(|node| outbox.probe(*node));
        let is_silent = |node: &NodeId| !outbox.placement.is_responsive(*node);
        let silent = match self {
            Self::Any(_) if !nodes.iter().all(is_silent) => None,
            _ => nodes.iter().copied().find(is_silent),
        };
        Obstacle { node: silent.or(nodes.first().copied()), stalled: silent.is_some() }
    }
}

/// One attempt at a takeover.
pub(crate) struct TakeoverPlan {
    pub partition: Partition,
    pub epoch: Epoch,
    pub replica_set: ReplicaSet,
}

impl PartitionState {
    fn replica(&mut self, epoch: Epoch) -> Option<&mut Replica> {
        self.replicas.iter_mut().find(|replica| replica.epoch == epoch)
    }

    /// The arbiter and its copy, if this node is master and that copy is not sealed.
    fn deciding(&mut self) -> Option<(&mut Arbiter, &mut Replica)> {
        let Role::Master(arbiter) = &mut self.role else { return None };
        let replica =
            self.replicas.iter_mut().find(|replica| replica.epoch == arbiter.epoch && !replica.sealed)?;
        Some((arbiter, replica))
    }

    fn seal(&mut self, which: impl Fn(Epoch) -> bool) {
        self.replicas.iter_mut().for_each(|replica| replica.sealed |= which(replica.epoch));
    }
}

impl Master {
    pub(crate) fn new(partitions: u16) -> Self {
        let (due, hurried, takeovers, to_sweep, to_audit) = Default::default();
        Self {
            states: (0..partitions).map(|_| PartitionState::default()).collect(),
            due,
            hurried,
            takeovers,
            to_sweep,
            to_audit,
        }
    }

    pub(crate) fn view_changed(&mut self, outbox: &mut Outbox, before: &Placement) {
        let someone_went = before.members().any(|node| !outbox.placement.is_member(node));
        for partition in outbox.placement.partitions() {
            self.review(outbox, partition);
            let state = &mut self.states[partition.index()];
            if let Some((arbiter, replica)) = state.deciding() {
                arbiter.view_changed(replica, outbox);
            } else if let Role::TakingOver { backlog, .. } = &mut state.role {
                backlog
                    .retain(|(from, message)| !is_request(message) || outbox.placement.is_responsive(*from));
            }
            if someone_went && !state.replicas.is_empty() {
                self.to_sweep.insert(partition);
            }
        }
    }

    /// Looks at every queue again, since more is known about a silent node.
    pub(crate) fn reconsider(&mut self, outbox: &mut Outbox) {
        for (arbiter, replica) in self.states.iter_mut().filter_map(PartitionState::deciding) {
            arbiter.view_changed(replica, outbox);
        }
    }

    /// Brings the copies and the role into line with the view. Every change of role is made here, except
    /// the end of a takeover in [`Self::recorded`].
    fn review(&mut self, outbox: &mut Outbox, partition: Partition) {
        let state = &mut self.states[partition.index()];
        for replica in &mut state.replicas {
            replica.sealed |= *replica.replica_set != *outbox.placement.replica_set(partition);
            if replica.sealed {
                outbox.send_to_master(
                    partition,
                    Priority::Urgent,
                    Message::Outdated(partition, replica.epoch),
                );
            }
        }
        if outbox.placement.master(partition) != Some(outbox.me) {
            state.role = Role::NotMaster;
        } else if state.deciding().is_none() && !matches!(state.role, Role::TakingOver { .. }) {
            state.role = Role::TakingOver { backlog: Vec::new(), awaited: Awaited::All(Vec::new()) };
            self.due.push_back(partition);
        }
    }

    /// Handles what is meant for the master. If this node is no longer that, the sender has yet to
    /// see our view, and will repeat itself when it does.
    pub(crate) fn receive(
        &mut self,
        outbox: &mut Outbox,
        from: NodeId,
        partition: Partition,
        message: Message,
    ) {
        let Some(state) = self.states.get_mut(partition.index()) else { return };
        if let Role::TakingOver { backlog, awaited } = &mut state.role {
            let parcel = (from, message);
            let repeated = is_request(&parcel.1) && backlog.contains(&parcel);
            if let Message::ToMaster(key, ToMaster::Request(request)) = parcel.1 {
                self.hurried.extend((!state.takeover_running).then_some(partition));
                if repeated {
                    let message = ToHolder::Waiting(request.ticket, awaited.obstacle(outbox));
                    return outbox.send(
                        from,
                        Priority::Urgent,
                        Message::ToHolder(key, Epoch::default(), message),
                    );
                }
            }
            return backlog.push(parcel);
        }
        let Some((arbiter, replica)) = state.deciding() else { return };
        match message {
            Message::ToMaster(key, message) if outbox.placement.may_be_alive(from) => {
                arbiter.receive(replica, outbox, from, key, message);
            }
            Message::Outdated(_, epoch) if epoch < replica.epoch => {
                outbox.send(from, Priority::Urgent, Message::Retire(partition, replica.epoch));
            }
            Message::Outdated(_, epoch) if epoch.0 < outbox.placement.view_number => {
                reached("a master had missed a view that replaced it");
                replica.sealed = true;
                self.review(outbox, partition);
                self.receive(outbox, from, partition, message);
            }
            Message::Recheck(_) => drop(self.to_audit.insert(partition)),
            _ => {}
        }
    }

    /// Handles a change from the replica before this one.
    pub(crate) fn copy(&mut self, outbox: &mut Outbox, key: Key, epoch: Epoch, change: Change) {
        let partition = outbox.placement.partition_of(key);
        match self.states[partition.index()].replica(epoch) {
            Some(replica) if !replica.sealed => replica.apply(outbox, key, change),
            _ => {
                reached("a seal stopped a change");
                outbox.send_to_master(partition, Priority::Lazy, Message::Outdated(partition, epoch));
            }
        }
    }

    /// Drops the copies from before the epoch that the disk has `recorded`.
    pub(crate) fn retire(&mut self, outbox: &mut Outbox, partition: Partition, recorded: Epoch) {
        let Some(state) = self.states.get_mut(partition.index()) else { return };
        state.replicas.retain(|replica| replica.epoch >= recorded);
        self.review(outbox, partition);
    }

    /// Seals the copy from `epoch` and returns its table.
    pub(crate) fn seal(&mut self, outbox: &mut Outbox, partition: Partition, epoch: Epoch) -> Option<Bytes> {
        let replica = self.states.get_mut(partition.index())?.replica(epoch)?;
        let table = Table::encode(replica.table.rows());
        if !std::mem::replace(&mut replica.sealed, true) {
            reached("a successor sealed a copy that was still in use");
            self.review(outbox, partition);
        }
        Some(table)
    }

    /// Seals every copy from before `epoch`.
    pub(crate) fn seal_before(&mut self, outbox: &mut Outbox, partition: Partition, epoch: Epoch) {
        let Some(state) = self.states.get_mut(partition.index()) else { return };
        state.seal(|other| other < epoch);
        self.review(outbox, partition);
    }

    /// Stores a copy beside the earlier ones, which are still needed if this takeover fails.
    pub(crate) fn install(&mut self, outbox: &mut Outbox, plan: TakeoverPlan, table: &[u8]) -> Option<()> {
        let TakeoverPlan { partition, epoch, replica_set } = plan;
        let state = self.states.get_mut(partition.index())?;
        let table = Table::decode(table, &outbox.placement).ok()?;
        state.replicas.retain(|replica| replica.epoch != epoch);
        state.replicas.push(Replica { epoch, replica_set, sealed: false, table });
        self.seal_before(outbox, partition, epoch);
        Some(())
    }

    /// The nodes other than `from` that may have `key` pinned, and the epoch that says so. `None` unless
    /// this node is deciding.
    pub(crate) fn pins(&mut self, outbox: &Outbox, from: NodeId, key: Key) -> Option<(Epoch, Vec<NodeId>)> {
        let (_, replica) = self.states[outbox.placement.partition_of(key).index()].deciding()?;
        Some((
            replica.epoch,
            arbiter::pinners(replica.table.holdings(key), from, &outbox.placement).collect(),
        ))
    }

    pub(crate) fn has_takeovers_to_begin(&self) -> bool {
        !self.hurried.is_empty() || !self.due.is_empty() && self.takeovers < UNHURRIED_TAKEOVERS_MAX
    }

    /// The next partition to take over. The caller must go on calling [`plan`](Self::plan) for it until
    /// that returns `None`.
    pub(crate) fn begin_takeover(&mut self) -> Option<Partition> {
        while self.has_takeovers_to_begin() {
            let partition = self.hurried.pop().or_else(|| self.due.pop_front())?;
            let state = &mut self.states[partition.index()];
            if matches!(state.role, Role::TakingOver { .. })
                && !std::mem::replace(&mut state.takeover_running, true)
            {
                self.takeovers += 1;
                return Some(partition);
            }
        }
        None
    }

    /// The next attempt at a takeover, by the current view. `None` once it is over, or no longer wanted.
    pub(crate) fn plan(&mut self, outbox: &Outbox, partition: Partition) -> Option<TakeoverPlan> {
        let state = &mut self.states[partition.index()];
        if !matches!(state.role, Role::TakingOver { .. }) {
            state.takeover_running = false;
            self.takeovers -= 1;
            return None;
        }
        let replica_set = outbox.placement.replica_set(partition).into();
        Some(TakeoverPlan { partition, epoch: Epoch(outbox.placement.view_number), replica_set })
    }

    /// Notes whose answers the takeover now waits for.
    pub(crate) fn awaiting(&mut self, partition: Partition, nodes: Awaited) {
        if let Role::TakingOver { awaited, .. } = &mut self.states[partition.index()].role {
            *awaited = nodes;
        }
    }

    /// The disk has recorded `epoch`: starts deciding, unless that epoch is over already.
    pub(crate) fn recorded(&mut self, outbox: &mut Outbox, partition: Partition, epoch: Epoch) {
        let state = &mut self.states[partition.index()];
        let in_use = state.replica(epoch).is_some_and(|replica| !replica.sealed);
        let (true, Role::TakingOver { backlog, .. }) = (in_use, &mut state.role) else { return };
        let backlog = std::mem::take(backlog);
        state.role = Role::Master(Arbiter::new(epoch));
        outbox.stats.takeovers += 1;
        self.to_audit.insert(partition);
        backlog.into_iter().for_each(|(from, message)| self.receive(outbox, from, partition, message));
    }

    pub(crate) fn has_chores(&self) -> bool {
        !self.to_sweep.is_empty() || !self.to_audit.is_empty()
    }

    /// The partitions to sweep, and those to audit.
    pub(crate) fn take_chores(&mut self) -> (BTreeSet<Partition>, BTreeSet<Partition>) {
        (std::mem::take(&mut self.to_sweep), std::mem::take(&mut self.to_audit))
    }

    pub(crate) fn sweep(&mut self, outbox: &Outbox, partition: Partition) {
        self.states[partition.index()]
            .replicas
            .iter_mut()
            .for_each(|replica| replica.table.sweep(&outbox.placement));
    }

    /// Shows each holder what the table lists for it, so that lost releases are made up for.
    pub(crate) fn audit(&mut self, outbox: &mut Outbox, partition: Partition) {
        let Some((_, replica)) = self.states[partition.index()].deciding() else { return };
        for (key, node, ticket, level) in replica.table.rows() {
            outbox.send(
                node,
                Priority::Lazy,
                Message::ToHolder(key, replica.epoch, ToHolder::Audit(ticket, level)),
            );
        }
    }

    /// What this node's copy from `epoch` lists for `node`, if it has that copy. A key that lists nobody may be
    /// its creator's.
    pub(crate) fn listed(&mut self, outbox: &Outbox, epoch: Epoch, key: Key, node: NodeId) -> Option<Level> {
        let table = &self.states[outbox.placement.partition_of(key).index()].replica(epoch)?.table;
        let is_by_birth = table.holdings(key).is_empty() && key.born == Some(node);
        let unlisted = if is_by_birth { Level::Exclusive } else { Level::Nothing };
        Some(table.holding(key, node).map_or(unlisted, |holding| holding.level))
    }

    pub(crate) fn has_replicas(&self) -> bool {
        self.states.iter().any(|state| !state.replicas.is_empty())
    }

    pub(crate) fn gauge(&self, stats: &mut Stats) {
        for state in &self.states {
            stats.replicas += state.replicas.len();
            stats.listed += state.replicas.iter().map(|replica| replica.table.keys()).sum::<usize>();
            match &state.role {
                Role::NotMaster => {}
                Role::TakingOver { .. } => stats.taking_over += 1,
                Role::Master(arbiter) => stats.queues += arbiter.queues(),
            }
        }
    }
}

fn is_request(message: &Message) -> bool {
    matches!(message, Message::ToMaster(_, ToMaster::Request(_)))
}
