//! The first keeper's decisions: who gets a lock next, and who is asked to give it back.
//!
//! It grants only what conflicts with nothing in the table. Requests are served in order, except that
//! all queued readers go together, and that anyone passes a request which waits on a silent node, until it is overdue.
//! Nothing here is copied to the other keepers; after a takeover, requesters and holders say it again. A first keeper that stays keeps the order.

use std::collections::VecDeque;

use allmend_cluster::Standing;
use allmend_env::reached;
use allmend_format::NodeId;
use bytes::Bytes;
use rustc_hash::FxHashMap;

use super::replica::Replica;
use super::table::Holding;
use super::values::Term;
use crate::key::{Key, Level, Mode};
use crate::lingering;
use crate::message::{
    Change, Epoch, Grant, Grantee, Message, Obstacle, Recall, Request, Ticket, ToHolder, ToKeeper, Urge,
};
use crate::placement::Placement;
use crate::post::{Pace, Post};

/// How often a request lets a later one go first.
const PASSED_MAX: u8 = 8;

/// What the first keeper of one partition knows beyond the table.
pub(crate) struct Arbiter {
    pub epoch: Epoch,
    queues: FxHashMap<Key, Queue>,
    term: Term,
}

/// The requests for one key.
#[derive(Default)]
struct Queue {
    /// At most one for each node.
    waiters: VecDeque<Waiter>,
    /// The exclusive holder, if it has said that the lock is sticky.
    sticky: Option<NodeId>,
}

impl Queue {
    /// Queues `waiter`. A request that insists on the lock goes ahead of those that would be content with a
    /// sticky holder.
    ///
    /// Its node may well become such a holder, and then they are all answered at once. If it waited behind
    /// them, its recall would keep each of them from sticking, and the queue would never drain.
    fn join(&mut self, waiter: Waiter) {
        let yields = |other: &&mut Waiter| {
            waiter.request.urge == Urge::Always
                && other.request.urge == Urge::UnlessSticky
                && other.passed < PASSED_MAX
        };
        let passed = self.waiters.iter_mut().rev().take_while(yields).map(|other| other.passed += 1).count();
        self.waiters.insert(self.waiters.len() - passed, waiter);
    }
}

struct Waiter {
    node: NodeId,
    request: Request,
    /// Whether a suspected or dead node is in its way.
    stalled: bool,
    /// Whether it has waited for one after another. Among many readers some may always be dead, so it must stop yielding to them.
    is_overdue: bool,
    /// How many later requests have gone ahead of it.
    passed: u8,
}

impl Waiter {
    fn keeps_its_turn(&self) -> bool {
        !self.stalled || self.is_overdue
    }

    /// Whether `holding` is in its way. A silent node's shared locks end with its lease, but its exclusive
    /// ones only with its replay.
    fn is_blocked_by(&self, holding: &Holding, placement: &Placement) -> bool {
        holding.node != self.node
            && holding.level > self.request.mode.tolerates()
            && match placement.standing(holding.node) {
                None => false,
                Some(Standing::Void | Standing::Expired) => holding.level == Level::Exclusive,
                Some(_) => true,
            }
    }
}

impl Arbiter {
    pub(crate) fn new(post: &mut Post, epoch: Epoch) -> Self {
        Self { epoch, queues: FxHashMap::default(), term: post.values.begin_term() }
    }

    pub(crate) fn queues(&self) -> usize {
        self.queues.len()
    }

    pub(crate) fn waiters(&self) -> impl Iterator<Item = NodeId> {
        self.queues.values().flat_map(|queue| &queue.waiters).map(|waiter| waiter.node)
    }

    /// The requests that wait, each key's in their order.
    pub(crate) fn requests(&self) -> impl Iterator<Item = (NodeId, Message)> {
        self.queues.iter().flat_map(|(key, queue)| {
            queue.waiters.iter().map(|it| (it.node, Message::ToKeeper(*key, ToKeeper::Request(it.request))))
        })
    }

    pub(crate) fn receive(
        &mut self,
        replica: &mut Replica,
        post: &mut Post,
        from: NodeId,
        key: Key,
        news: ToKeeper,
    ) {
        self.decide(replica, post, key, |lock| match news {
            ToKeeper::Request(request) => lock.request(from, request),
            ToKeeper::Release { ticket, level, value } => lock.release(from, ticket, level, value),
            ToKeeper::Busy => {
                lock.forget_recall(|holder| holder == from);
                lock.refuse(None, |_, waiter| waiter.request.urge == Urge::IfIdle);
            }
            ToKeeper::Sticky(epoch, sticky) if epoch == lock.replica.epoch => {
                lock.forget_recall(|holder| holder == from);
                lock.queue.sticky = sticky.then_some(from);
            }
            ToKeeper::Sticky(..) => {}
        });
    }

    pub(crate) fn hasten(&mut self, replica: &mut Replica, post: &mut Post, of: (NodeId, Ticket), key: Key) {
        self.decide(replica, post, key, |lock| {
            for waiter in lock.queue.waiters.iter_mut().filter(|it| (it.node, it.request.ticket) == of) {
                reached("a writer stopped letting readers pass");
                waiter.is_overdue = true;
            }
        });
    }

    /// Drops the requests of silent nodes, since a lock granted to a dead one would be lost until its
    /// replay. Those that are alive ask again, as everyone does in a new view.
    pub(crate) fn view_changed(&mut self, replica: &mut Replica, post: &mut Post) {
        for key in self.queues.keys().copied().collect::<Vec<_>>() {
            self.decide(replica, post, key, |lock| {
                lock.queue.waiters.retain(|waiter| lock.post.placement.is_responsive(waiter.node));
            });
        }
    }

    /// Lets `event` work on one key, and then sends whatever grants, refusals and recalls follow from it.
    fn decide(&mut self, replica: &mut Replica, post: &mut Post, key: Key, event: impl FnOnce(&mut Lock)) {
        let queue = self.queues.remove(&key).unwrap_or_default();
        let mut lock = Lock { key, queue, term: self.term, replica, post };
        event(&mut lock);
        lock.settle();
        if !lock.queue.waiters.is_empty() || lock.queue.sticky.is_some() {
            self.queues.insert(key, lock.queue);
        }
    }
}

/// The nodes other than `node` that may have the key pinned.
pub(crate) fn pinners(
    holdings: &[Holding],
    node: NodeId,
    placement: &Placement,
) -> impl Iterator<Item = NodeId> {
    holdings
        .iter()
        .map(|holding| holding.node)
        .filter(move |other| *other != node && placement.may_be_alive(*other))
}

/// One key, while something about it is being decided.
struct Lock<'a> {
    key: Key,
    queue: Queue,
    term: Term,
    replica: &'a mut Replica,
    post: &'a mut Post,
}

impl Lock<'_> {
    fn holdings(&self) -> &[Holding] {
        self.replica.table.holdings(self.key)
    }

    /// Queues a request, or answers one that is repeated.
    fn request(&mut self, node: NodeId, request: Request) {
        if let Some(holding) = self.replica.table.holding(self.key, node)
            && holding.ticket >= request.ticket
        {
            if holding.ticket == request.ticket && holding.level == request.mode.into() {
                reached("a grant was repeated");
                self.grant(request.mode, None, vec![Grantee { node, ticket: request.ticket, recall: None }]);
            }
            return;
        }
        // A key that the table lists for no member may still be with its creator, who took it without telling anyone. Rows of
        // the dead say nothing of that: each keeper has its own, by the deaths that it has seen.
        if !self.holdings().iter().any(|holding| self.post.placement.is_member(holding.node))
            && let Some(creator) = self.key.born.filter(|creator| *creator != node)
            && self.post.placement.is_member(creator)
        {
            // Nobody sends a value while the creator has the key by birth.
            let has_let_go = self.post.values.get(self.term, self.key).is_some()
                || self.post.let_go.get(&creator).is_some_and(|marks| marks.cover(self.key));
            let level = if has_let_go { Level::Shared } else { Level::Exclusive };
            self.replica.apply(self.post, self.key, Change::Set(creator, Ticket::BIRTH, level));
            if has_let_go {
                reached("a creator that had let go was listed unasked");
            } else if !self.post.placement.is_responsive(creator) {
                // No recall may follow, and a creator that was never asked would never correct this.
                let news = ToHolder::Audit(Ticket::BIRTH, Level::Exclusive);
                self.replica.tell(self.post, creator, self.key, news);
            }
        }
        let waiter = Waiter { node, request, stalled: false, is_overdue: false, passed: 0 };
        match self.queue.waiters.iter().position(|waiter| waiter.node == node) {
            None => self.queue.join(waiter),
            Some(place) if self.queue.waiters[place].request.ticket < request.ticket => {
                self.queue.waiters[place] = waiter;
            }
            Some(place) => self.repeated(place),
        }
    }

    /// Handles a request that came again: says what it waits for, and has the recalls sent again. The
    /// keeper has no timer of its own, and relies on these repeats.
    fn repeated(&mut self, place: usize) {
        let waiter = &self.queue.waiters[place];
        let placement = self.post.placement.clone();
        let blockers = self.holdings().iter().filter(|holding| waiter.is_blocked_by(holding, &placement));
        let blockers: Vec<_> = blockers.map(|holding| holding.node).collect();
        let worst = blockers.iter().copied().min_by_key(|node| placement.is_responsive(*node));
        let obstacle = Obstacle { node: worst, stalled: waiter.stalled };
        self.replica.tell(
            self.post,
            waiter.node,
            self.key,
            ToHolder::Waiting(waiter.request.ticket, obstacle),
        );
        worst.filter(|node| placement.is_void(*node)).into_iter().for_each(|node| self.post.probe(node));
        if place == 0 || Some(place) == self.next_place() {
            blockers.iter().for_each(|node| self.post.probe(*node));
            // Their answers may have gone to the keeper of a view that we skipped.
            self.forget_recall(|holder| blockers.contains(&holder));
        }
    }

    /// Lowers what the table lists for `node`, unless the release is older than that.
    fn release(&mut self, node: NodeId, ticket: Ticket, level: Level, value: Option<(Epoch, Bytes)>) {
        let holding = self.replica.table.holding(self.key, node);
        if level == Level::Shared && holding.is_none_or(|holding| holding.level == level) {
            return value.into_iter().for_each(|offer| self.take_offer(offer));
        }
        let Some(holding) = holding else { return };
        if holding.ticket > ticket || holding.level <= level {
            return;
        }
        if holding.level == Level::Exclusive && holding.ticket != Ticket::BIRTH {
            self.post.last_writers.note(self.key, node);
        }
        if holding.level == Level::Exclusive
            && let Some((_, value)) = value.filter(|(epoch, _)| *epoch == self.replica.epoch)
        {
            self.post.values.insert(self.term, self.key, &value);
        }
        self.replica.apply(self.post, self.key, Change::Set(node, holding.ticket, level));
        if level == Level::Nothing {
            self.audit_lone_creator();
        }
    }

    /// Keeps a value from a node that goes on reading, unless the view or the detour has changed since (see `cache::offers`).
    fn take_offer(&mut self, (made_in, value): (Epoch, Bytes)) {
        if made_in == self.post.epoch(self.post.placement.partition_of(self.key)) {
            reached("a keeper took an offered value");
            self.post.values.insert(self.term, self.key, &value);
        }
    }

    /// Tells a creator that is left alone in the table that it is listed. One that was listed unasked would send no release.
    ///
    /// Only that release may end its row. A keeper of an earlier version takes a dead node's row for proof that the creator has
    /// none to lose. And a value that the creator sent before a writer passed it would be taken if it were listed anew.
    fn audit_lone_creator(&mut self) {
        if let [Holding { node, ticket: Ticket::BIRTH, level: Level::Shared, .. }] = *self.holdings()
            && self.queue.waiters.is_empty()
        {
            let audit = ToHolder::Audit(Ticket::BIRTH, Level::Shared);
            self.post.send(node, Pace::Lazy, Message::ToHolder(self.key, self.replica.epoch, audit));
        }
    }

    /// Forgets that these holders were recalled, so that they are recalled again if there is still need.
    fn forget_recall(&mut self, of: impl Fn(NodeId) -> bool) {
        let holdings = self.replica.table.holdings_mut(self.key);
        holdings.iter_mut().filter(|holding| of(holding.node)).for_each(|holding| holding.recalled = None);
    }

    /// Does all that the queue and the table now call for. It grants at most once, since a grant always
    /// blocks the waiters that are left.
    fn settle(&mut self) {
        self.apply_watermark();
        self.mark_stalled();
        if let Some((mode, grantees)) = self.take_grantees() {
            let value = match mode {
                Mode::Shared => self.post.values.get(self.term, self.key).or_else(|| self.call_for_value()),
                Mode::Exclusive => self.post.values.remove(self.term, self.key),
            };
            self.grant(mode, value, grantees);
            self.mark_stalled();
        }
        self.turn_away();
        self.recall();
    }

    /// The empty value by which a grant asks for the real one (see `cache::offers`). What only one node reads is not worth a
    /// message. Nor is every reader of a crowd asked, but one more each time that the crowd has doubled.
    fn call_for_value(&self) -> Option<Bytes> {
        let is_reader =
            |holding: &&Holding| holding.level == Level::Shared && holding.ticket != Ticket::BIRTH;
        self.holdings().iter().filter(is_reader).count().is_power_of_two().then(Bytes::new)
    }

    /// Lowers what a silent creator holds by birth, if its watermark has passed the key.
    fn apply_watermark(&mut self) {
        let is_silent = |creator: &NodeId| !self.post.placement.is_responsive(*creator);
        let Some(creator) = self.key.born.filter(|_| !self.queue.waiters.is_empty()).filter(is_silent) else {
            return;
        };
        let by_birth =
            |holding: Holding| (holding.ticket, holding.level) == (Ticket::BIRTH, Level::Exclusive);
        if self.replica.table.holding(self.key, creator).is_some_and(by_birth)
            && self.post.watermarks_of(creator).is_some_and(|watermarks| watermarks.cover(self.key))
        {
            reached("a watermark freed a silent creator's key");
            self.release(creator, Ticket::BIRTH, Level::Shared, None);
        }
    }

    /// Works out which waiters have a silent node in their way, and tells those for whom that has changed.
    fn mark_stalled(&mut self) {
        if self.queue.waiters.is_empty() {
            return;
        }
        let placement = self.post.placement.clone();
        let silent = self.holdings().iter().filter(|holding| !placement.is_responsive(holding.node));
        let silent: Vec<_> = silent.copied().collect();
        for waiter in &mut self.queue.waiters {
            let node =
                silent.iter().find(|holding| waiter.is_blocked_by(holding, &placement)).map(|held| held.node);
            if std::mem::replace(&mut waiter.stalled, node.is_some()) != waiter.stalled {
                let news =
                    ToHolder::Waiting(waiter.request.ticket, Obstacle { node, stalled: waiter.stalled });
                self.replica.tell(self.post, waiter.node, self.key, news);
            }
        }
    }

    /// The place of the waiter whose turn it is: the first that does not let others pass.
    fn next_place(&self) -> Option<usize> {
        self.queue.waiters.iter().position(Waiter::keeps_its_turn)
    }

    /// Takes the next waiter off the queue if nothing blocks it. With a reader go all other readers.
    fn take_grantees(&mut self) -> Option<(Mode, Vec<Grantee>)> {
        let place = self.next_place()?;
        let next = &self.queue.waiters[place];
        if self.holdings().iter().any(|holding| next.is_blocked_by(holding, &self.post.placement)) {
            return None;
        }
        if place > 0 {
            reached("a request passed a stalled one");
        }
        let (first, mode) = (next.node, next.request.mode);
        let mut grantees = Vec::new();
        self.queue.waiters.retain(|waiter| {
            let goes = waiter.node == first || mode == Mode::Shared && waiter.request.mode == mode;
            grantees.extend(goes.then_some(Grantee {
                node: waiter.node,
                ticket: waiter.request.ticket,
                recall: None,
            }));
            !goes
        });
        Some((mode, grantees))
    }

    /// Enters a grant in the table, and sends it along the chain of keepers.
    fn grant(&mut self, mode: Mode, value: Option<Bytes>, mut grantees: Vec<Grantee>) {
        // A grant that others wait behind brings its recall along, which saves a message.
        let recall =
            self.recall_for_next().filter(|recall| recall.keep < mode.into() && recall.urge > Urge::IfIdle);
        grantees.iter_mut().for_each(|grantee| grantee.recall = recall);
        let nodes: Vec<_> =
            grantees.iter().filter(|_| recall.is_some()).map(|grantee| grantee.node).collect();
        let pinned_elsewhere = match mode {
            Mode::Shared => {
                lingering::may_have_had_writer(&self.replica.table, self.key, &self.post.placement)
            }
            Mode::Exclusive => {
                pinners(self.holdings(), grantees[0].node, &self.post.placement).next().is_some()
            }
        };
        let is_passed = |holding: &&Holding| {
            holding.node != grantees[0].node
                && holding.level > mode.tolerates()
                && self.post.placement.may_be_alive(holding.node)
        };
        let void_readers = self.holdings().iter().filter(is_passed).map(|holding| holding.node).collect();
        self.replica.apply(
            self.post,
            self.key,
            Change::Grant(Grant { mode, pinned_elsewhere, void_readers, value }, grantees),
        );
        let holdings = self.replica.table.holdings_mut(self.key);
        holdings
            .iter_mut()
            .filter(|holding| nodes.contains(&holding.node))
            .for_each(|held| held.recalled = recall);
    }

    /// Answers the requests that would rather not wait.
    fn turn_away(&mut self) {
        let strongest = self.recall_for_next().map(|recall| recall.urge);
        self.queue.sticky = self.queue.sticky.filter(|node| {
            let holding = self.replica.table.holding(self.key, *node);
            strongest != Some(Urge::Always)
                && self.post.placement.is_responsive(*node)
                && holding.is_some_and(|holding| holding.level == Level::Exclusive)
        });
        if self.queue.sticky.is_some() {
            // One that must wait for a silent node would only ask again at once.
            let stays = |waiter: &Waiter| waiter.stalled && waiter.request.urge == Urge::Always;
            return self.refuse(self.queue.sticky, |_, waiter| !stays(waiter));
        }
        let next = self.next_place().filter(|_| strongest == Some(Urge::IfIdle));
        // Readers go together, so one try does not make the lock busy for the others.
        let is_reader = |waiter: &Waiter| waiter.request.mode == Mode::Shared && !waiter.stalled;
        let is_readers_turn = next.is_some_and(|place| is_reader(&self.queue.waiters[place]));
        let goes_next = |place, waiter: &Waiter| Some(place) == next || is_readers_turn && is_reader(waiter);
        self.refuse(None, |place, waiter| waiter.request.urge == Urge::IfIdle && !goes_next(place, waiter));
    }

    fn refuse(&mut self, sticky_holder: Option<NodeId>, whom: impl Fn(usize, &Waiter) -> bool) {
        let mut places = 0..;
        self.queue.waiters.retain(|waiter| {
            let refused = places.next().is_some_and(|place| whom(place, waiter));
            if refused {
                let news = ToHolder::Refuse(waiter.request.ticket, sticky_holder);
                self.replica.tell(self.post, waiter.node, self.key, news);
            }
            !refused
        });
    }

    /// What the waiter whose turn it is needs of the holders, as urgently as anyone behind it does.
    fn recall_for_next(&self) -> Option<Recall> {
        let mut moving =
            self.queue.waiters.iter().filter(|waiter| waiter.keeps_its_turn()).map(|waiter| waiter.request);
        let next = moving.next()?;
        let urge = moving.map(|request| request.urge).fold(next.urge, Urge::max);
        Some(Recall { keep: next.mode.tolerates(), urge })
    }

    /// Asks the holders that are in the way to give the lock up. A stalled writer disturbs only the
    /// suspects: the other readers carry on until it can have its turn.
    fn recall(&mut self) {
        if self.queue.waiters.is_empty() {
            return;
        }
        let placement = self.post.placement.clone();
        let next = self.next_place().map(|place| &self.queue.waiters[place]).zip(self.recall_for_next());
        let mut recalls = Vec::new();
        for holding in self.replica.table.holdings_mut(self.key) {
            let blocked = |waiter: &&Waiter| waiter.is_blocked_by(holding, &placement);
            let recall = match placement.standing(holding.node) {
                None | Some(Standing::Expired) => None,
                Some(Standing::Suspect | Standing::Void) => (self.queue.waiters.iter().find(blocked))
                    .map(|waiter| Recall { keep: waiter.request.mode.tolerates(), urge: Urge::Always }),
                Some(_) => next.filter(|(waiter, _)| blocked(waiter)).map(|(_, recall)| recall),
            };
            if let Some(recall) = recall
                && holding.recalled.replace(recall) != Some(recall)
            {
                recalls.push((holding.node, ToHolder::Recall(holding.ticket, recall)));
            }
        }
        recalls.into_iter().for_each(|(node, news)| self.replica.tell(self.post, node, self.key, news));
    }
}
