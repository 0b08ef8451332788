//! A node's share of the lock table: a synchronous state machine, with messages in and out.
//!
//! For each partition it holds any number of copies, at most one of them in use, and it may be first
//! keeper. It guarantees that a sealed copy never changes, that it decides only on an unsealed copy
//! which the disk has recorded, and that a copy is dropped only once the disk records a later one.
//! The slow steps of becoming first keeper are `takeover`'s.

mod arbiter;
mod last_writers;
mod replica;
mod table;
mod values;

use std::collections::{BTreeSet, VecDeque};

use allmend_env::reached;
use allmend_format::NodeId;
use bytes::Bytes;

use self::arbiter::Arbiter;
pub(crate) use self::last_writers::LastWriters;
use self::replica::Replica;
pub(crate) use self::table::{Holding, Row, Table};
pub(crate) use self::values::Values;
use crate::key::Level;
use crate::message::{Change, Epoch, Message, Obstacle, Ticket, ToHolder, ToKeeper};
use crate::placement::{Keepers, Partition, Placement};
use crate::post::{Pace, Post};
use crate::{Key, Stats};

/// How many takeovers run at once while nobody is waiting for them.
const UNHURRIED_TAKEOVERS_MAX: usize = 16;

/// This node's part in keeping each partition.
pub(crate) struct Keeper {
    shares: Vec<Share>,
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
struct Share {
    replicas: Vec<Replica>,
    role: Role,
    takeover_running: bool,
}

/// Whether this node is a partition's first keeper.
#[derive(Default)]
enum Role {
    #[default]
    NotFirst,
    TakingOver {
        /// The messages that have come meanwhile, to be handled once the takeover is over.
        backlog: Vec<(NodeId, Message)>,
        awaited: Awaited,
    },
    First(Arbiter),
}

/// Whose answers a takeover is waiting for.
pub(crate) enum Awaited {
    Any(Vec<NodeId>),
    All(Vec<NodeId>),
}

impl Awaited {
    /// What to tell a request that waits for the takeover. It also has the awaited nodes checked on.
    fn obstacle(&self, post: &mut Post) -> Obstacle {
        let (Self::Any(nodes) | Self::All(nodes)) = self;
        nodes.iter().for_each(|node| post.probe(*node));
        let is_silent = |node: &NodeId| !post.placement.is_responsive(*node);
        let silent = match self {
            Self::Any(_) if !nodes.iter().all(is_silent) => None,
            _ => nodes.iter().copied().find(is_silent),
        };
        Obstacle { node: silent.or(nodes.first().copied()), stalled: silent.is_some() }
    }
}

/// One attempt at a takeover.
pub(crate) struct Plan {
    pub partition: Partition,
    pub epoch: Epoch,
    pub keepers: Keepers,
}

impl Share {
    fn replica(&mut self, epoch: Epoch) -> Option<&mut Replica> {
        self.replicas.iter_mut().find(|replica| replica.epoch == epoch)
    }

    /// The arbiter and its copy, if this node is first keeper and that copy is not sealed.
    fn deciding(&mut self) -> Option<(&mut Arbiter, &mut Replica)> {
        let Role::First(arbiter) = &mut self.role else { return None };
        let replica =
            self.replicas.iter_mut().find(|replica| replica.epoch == arbiter.epoch && !replica.sealed)?;
        Some((arbiter, replica))
    }

    fn seal(&mut self, which: impl Fn(Epoch) -> bool) {
        self.replicas.iter_mut().for_each(|replica| replica.sealed |= which(replica.epoch));
    }
}

impl Keeper {
    pub(crate) fn new(partitions: u16) -> Self {
        let (due, hurried, takeovers, to_sweep, to_audit) = Default::default();
        Self {
            shares: (0..partitions).map(|_| Share::default()).collect(),
            due,
            hurried,
            takeovers,
            to_sweep,
            to_audit,
        }
    }

    pub(crate) fn view_changed(&mut self, post: &mut Post, before: &Placement) {
        let mut remembered = before.members().chain(before.remembered_dead());
        let someone_went = remembered.any(|node| !post.placement.is_remembered(node));
        for partition in post.placement.partitions() {
            self.review(post, partition);
            let share = &mut self.shares[partition.index()];
            if let Some((arbiter, replica)) = share.deciding() {
                arbiter.view_changed(replica, post);
            } else if let Role::TakingOver { backlog, .. } = &mut share.role {
                backlog
                    .retain(|(from, message)| !message.is_request() || post.placement.is_responsive(*from));
            }
            if someone_went && !share.replicas.is_empty() {
                self.to_sweep.insert(partition);
            }
        }
    }

    /// Follows a detour. Those who wait here must ask again, and no view will tell them so.
    pub(crate) fn rerouted(&mut self, post: &mut Post, partition: Partition) {
        let waiting: BTreeSet<_> = match &self.shares[partition.index()].role {
            Role::NotFirst => BTreeSet::new(),
            Role::TakingOver { backlog, .. } => backlog.iter().map(|(from, _)| *from).collect(),
            Role::First(arbiter) => arbiter.waiters().collect(),
        };
        waiting.into_iter().for_each(|node| post.tell_of_detour(node, Pace::Urgent, partition));
        self.review(post, partition);
        if post.first_keeper(partition) == Some(post.me) {
            self.hurried.push(partition);
            for node in post.placement.clone().candidates(partition) {
                post.tell_of_detour(*node, Pace::Urgent, partition);
            }
        }
    }

    /// The epoch of the copy that is not sealed, if there is one.
    pub(crate) fn in_use(&self, partition: Partition) -> Option<Epoch> {
        self.shares.get(partition.index())?.replicas.iter().find(|it| !it.sealed).map(|it| it.epoch)
    }

    /// Looks at every queue again, since more is known about a silent node.
    pub(crate) fn reconsider(&mut self, post: &mut Post) {
        for (arbiter, replica) in self.shares.iter_mut().filter_map(Share::deciding) {
            arbiter.view_changed(replica, post);
        }
    }

    /// Brings the copies and the role into line with the view. Every change of role is made here, except
    /// the end of a takeover in [`Self::recorded`].
    fn review(&mut self, post: &mut Post, partition: Partition) {
        let share = &mut self.shares[partition.index()];
        for replica in &mut share.replicas {
            replica.sealed |= *replica.keepers != *post.keepers(partition);
            if replica.sealed {
                post.send_to_keeper(partition, Pace::Urgent, Message::Outdated(partition, replica.epoch));
            }
        }
        if post.first_keeper(partition) != Some(post.me) {
            share.role = Role::NotFirst;
        } else if share.deciding().is_none() && !matches!(share.role, Role::TakingOver { .. }) {
            // They will all come again, but in an order that may put the same node last each time.
            let backlog = match &share.role {
                Role::First(arbiter) => arbiter.requests().collect(),
                _ => Vec::new(),
            };
            share.role = Role::TakingOver { backlog, awaited: Awaited::All(Vec::new()) };
            self.due.push_back(partition);
        }
    }

    /// Handles what is meant for the first keeper. If this node is no longer that, the sender has yet to
    /// see our view, and will repeat itself when it does.
    pub(crate) fn receive(&mut self, post: &mut Post, from: NodeId, partition: Partition, message: Message) {
        let Some(share) = self.shares.get_mut(partition.index()) else { return };
        if let Role::TakingOver { backlog, awaited } = &mut share.role {
            let parcel = (from, message);
            let repeated = parcel.1.is_request() && backlog.contains(&parcel);
            if let Message::ToKeeper(key, ToKeeper::Request(request)) = parcel.1 {
                self.hurried.extend((!share.takeover_running).then_some(partition));
                if repeated {
                    let news = ToHolder::Waiting(request.ticket, awaited.obstacle(post));
                    return post.send(from, Pace::Urgent, Message::ToHolder(key, Epoch::default(), news));
                }
            }
            return backlog.push(parcel);
        }
        let Some((arbiter, replica)) = share.deciding() else { return };
        match message {
            Message::ToKeeper(key, news) if post.placement.may_be_alive(from) => {
                arbiter.receive(replica, post, from, key, news);
            }
            Message::Outdated(_, epoch) if epoch < replica.epoch => {
                post.send(from, Pace::Urgent, Message::Retire(partition, replica.epoch));
            }
            Message::Outdated(_, epoch) if epoch < post.epoch(partition) => {
                reached("a first keeper had missed a view that replaced it");
                replica.sealed = true;
                self.review(post, partition);
                self.receive(post, from, partition, message);
            }
            Message::Recheck(_) => drop(self.to_audit.insert(partition)),
            _ => {}
        }
    }

    /// Handles [`Call::Overdue`](crate::message::Call::Overdue), if this node decides on `key`.
    pub(crate) fn hasten(&mut self, post: &mut Post, from: NodeId, key: Key, ticket: Ticket) -> Option<()> {
        let (arbiter, replica) = self.shares[post.placement.partition_of(key).index()].deciding()?;
        arbiter.hasten(replica, post, (from, ticket), key);
        Some(())
    }

    /// Handles a change from the keeper before this one.
    pub(crate) fn copy(&mut self, post: &mut Post, key: Key, epoch: Epoch, change: Change) {
        let partition = post.placement.partition_of(key);
        match self.shares[partition.index()].replica(epoch) {
            Some(replica) if !replica.sealed => replica.apply(post, key, change),
            _ => {
                reached("a seal stopped a change");
                post.send_to_keeper(partition, Pace::Lazy, Message::Outdated(partition, epoch));
            }
        }
    }

    /// Drops the copies from before the epoch that the disk has `recorded`.
    pub(crate) fn retire(&mut self, post: &mut Post, partition: Partition, recorded: Epoch) {
        let Some(share) = self.shares.get_mut(partition.index()) else { return };
        share.replicas.retain(|replica| replica.epoch >= recorded);
        self.review(post, partition);
    }

    /// Seals the copy from `epoch` and returns its table.
    pub(crate) fn seal(&mut self, post: &mut Post, partition: Partition, epoch: Epoch) -> Option<Bytes> {
        let replica = self.shares.get_mut(partition.index())?.replica(epoch)?;
        let table = Table::encode(replica.table.rows());
        if !std::mem::replace(&mut replica.sealed, true) {
            reached("a successor sealed a copy that was still in use");
            self.review(post, partition);
        }
        Some(table)
    }

    /// Seals every copy from before `epoch`.
    pub(crate) fn seal_before(&mut self, post: &mut Post, partition: Partition, epoch: Epoch) {
        let Some(share) = self.shares.get_mut(partition.index()) else { return };
        share.seal(|other| other < epoch);
        self.review(post, partition);
    }

    /// Stores a copy beside the earlier ones, which are still needed if this takeover fails.
    pub(crate) fn install(&mut self, post: &mut Post, plan: Plan, table: &[u8]) -> Option<()> {
        let Plan { partition, epoch, keepers } = plan;
        let share = self.shares.get_mut(partition.index())?;
        let table = Table::decode(table, &post.placement).ok()?;
        share.replicas.retain(|replica| replica.epoch != epoch);
        share.replicas.push(Replica { epoch, keepers, sealed: false, table });
        self.seal_before(post, partition, epoch);
        Some(())
    }

    /// The nodes other than `from` that may have `key` pinned, and the epoch that says so. `None` unless
    /// this node is deciding.
    pub(crate) fn pins(&mut self, post: &Post, from: NodeId, key: Key) -> Option<(Epoch, Vec<NodeId>)> {
        let (_, replica) = self.shares[post.placement.partition_of(key).index()].deciding()?;
        Some((replica.epoch, arbiter::pinners(replica.table.holdings(key), from, &post.placement).collect()))
    }

    /// The same for the lingering nodes.
    pub(crate) fn lingering_pins(&mut self, post: &Post, key: Key) -> Option<(Epoch, Vec<NodeId>)> {
        let (_, replica) = self.shares[post.placement.partition_of(key).index()].deciding()?;
        Some((replica.epoch, crate::lingering::pinners(&replica.table, key, &post.placement)))
    }

    /// The same for the member that was granted `key` exclusively.
    pub(crate) fn writer(&mut self, post: &Post, key: Key) -> Option<(Epoch, Vec<NodeId>)> {
        let (_, replica) = self.shares[post.placement.partition_of(key).index()].deciding()?;
        let holdings = replica.table.holdings(key).iter().filter(|it| post.placement.is_member(it.node));
        let writers = holdings.filter(|it| it.level == Level::Exclusive && it.ticket != Ticket::BIRTH);
        Some((replica.epoch, writers.map(|it| it.node).collect()))
    }

    pub(crate) fn has_takeovers_to_begin(&self) -> bool {
        !self.hurried.is_empty() || !self.due.is_empty() && self.takeovers < UNHURRIED_TAKEOVERS_MAX
    }

    /// The next partition to take over. The caller must go on calling [`plan`](Self::plan) for it until
    /// that returns `None`.
    pub(crate) fn begin_takeover(&mut self) -> Option<Partition> {
        while self.has_takeovers_to_begin() {
            let partition = self.hurried.pop().or_else(|| self.due.pop_front())?;
            let share = &mut self.shares[partition.index()];
            if matches!(share.role, Role::TakingOver { .. })
                && !std::mem::replace(&mut share.takeover_running, true)
            {
                self.takeovers += 1;
                return Some(partition);
            }
        }
        None
    }

    /// The next attempt at a takeover, by the current view. `None` once it is over, or no longer wanted.
    pub(crate) fn plan(&mut self, post: &Post, partition: Partition) -> Option<Plan> {
        let share = &mut self.shares[partition.index()];
        if !matches!(share.role, Role::TakingOver { .. }) {
            share.takeover_running = false;
            self.takeovers -= 1;
            return None;
        }
        Some(Plan { partition, epoch: post.epoch(partition), keepers: post.keepers(partition).into() })
    }

    /// Notes whose answers the takeover now waits for.
    pub(crate) fn awaiting(&mut self, partition: Partition, nodes: Awaited) {
        if let Role::TakingOver { awaited, .. } = &mut self.shares[partition.index()].role {
            *awaited = nodes;
        }
    }

    /// The disk has recorded `epoch`: starts deciding, unless that epoch is over already.
    pub(crate) fn recorded(&mut self, post: &mut Post, partition: Partition, epoch: Epoch) {
        let share = &mut self.shares[partition.index()];
        let in_use = share.replica(epoch).is_some_and(|replica| !replica.sealed);
        let (true, Role::TakingOver { backlog, .. }) = (in_use, &mut share.role) else { return };
        let backlog = std::mem::take(backlog);
        share.role = Role::First(Arbiter::new(post, epoch));
        post.stats.takeovers += 1;
        self.to_audit.insert(partition);
        backlog.into_iter().for_each(|(from, message)| self.receive(post, from, partition, message));
    }

    pub(crate) fn has_chores(&self) -> bool {
        !self.to_sweep.is_empty() || !self.to_audit.is_empty()
    }

    /// The partitions to sweep, and those to audit.
    pub(crate) fn take_chores(&mut self) -> (BTreeSet<Partition>, BTreeSet<Partition>) {
        (std::mem::take(&mut self.to_sweep), std::mem::take(&mut self.to_audit))
    }

    /// Forgets the nodes that are gone. That may leave a creator alone who was listed unasked, and so would never send a release.
    pub(crate) fn sweep(&mut self, post: &mut Post, partition: Partition) {
        let share = &mut self.shares[partition.index()];
        let first = share.deciding().map(|(_, replica)| replica.epoch);
        for replica in &mut share.replicas {
            for (key, creator) in replica.table.sweep(&post.placement) {
                if first == Some(replica.epoch) {
                    let audit = ToHolder::Audit(Ticket::BIRTH, Level::Shared);
                    post.send(creator, Pace::Lazy, Message::ToHolder(key, replica.epoch, audit));
                }
            }
        }
    }

    /// Shows each holder what the table lists for it, so that lost releases are made up for.
    pub(crate) fn audit(&mut self, post: &mut Post, partition: Partition) {
        let Some((_, replica)) = self.shares[partition.index()].deciding() else { return };
        for (key, node, ticket, level) in replica.table.rows() {
            post.send(
                node,
                Pace::Lazy,
                Message::ToHolder(key, replica.epoch, ToHolder::Audit(ticket, level)),
            );
        }
    }

    pub(crate) fn keeps_anything(&self) -> bool {
        self.shares.iter().any(|share| !share.replicas.is_empty())
    }

    pub(crate) fn gauge(&self, stats: &mut Stats) {
        for share in &self.shares {
            stats.copies += share.replicas.len();
            stats.kept += share.replicas.iter().map(|replica| replica.table.keys()).sum::<usize>();
            match &share.role {
                Role::NotFirst => {}
                Role::TakingOver { .. } => stats.taking_over += 1,
                Role::First(arbiter) => stats.queues += arbiter.queues(),
            }
        }
    }
}
