//! Runs the state machines on a real node: gives them views, messages and ticks, and carries out what
//! they ask for. An idle node has no timer running and sends nothing.

use std::cell::{Cell, RefCell};
use std::rc::{Rc, Weak};
use std::time::Duration;

use allmend_cluster::{Channel, Cluster, Stopped};
use allmend_env::{failpoint, now, sleep, spawn, yield_now};
use allmend_format::NodeId;
use futures::FutureExt;
use futures::future::{Either, Ready, ready};
use tokio::sync::Notify;

use crate::cache::Job;
use crate::census::{self, Census};
use crate::message::{self, Call, Epoch, Reply};
use crate::placement::{Keepers, Partition, Placement};
use crate::post::Post;
use crate::roll_call::{self, RollCall};
use crate::state::State;
use crate::{Config, Holder, Wait, let_go, takeover, upkeep};

/// How long a lazy message may wait. Requests are also repeated after so many ticks.
const TICK: Duration = Duration::from_millis(25);

/// Tidying waits this long, so that one pass serves a whole burst of changes of view.
const CHORE_DELAY: Duration = Duration::from_secs(1);

/// The state machines, and what wakes the tasks that serve them.
pub(crate) struct Node {
    pub cluster: Cluster,
    pub census: Census,
    pub roll_call: RollCall,
    pub holder: Weak<dyn Holder>,
    state: RefCell<State>,
    /// Rung when there is something to send, downconvert or take over.
    work: Bell,
    /// Rung when something waits for the next tick.
    ticks: Bell,
    /// Rung when a table wants sweeping or auditing.
    chores: Bell,
    /// Rung while an exclusive lock may become idle.
    pub rounds: Bell,
    /// Rung when this node's watermarks may have risen.
    pub settled: Bell,
    /// Rung while void locks wait to be downconverted.
    pub voids: Bell,
    /// Rung when a value is to be offered to its keeper.
    pub offers: Bell,
    /// Rung after messages, views and downconverts.
    progress: Notify,
    /// Rung while this node may be waiting for keepers.
    pub waits: Bell,
    /// Rung after views, detours and verdicts.
    rerouted: Notify,
}

/// Wakes one task, and costs next to nothing when it has been rung already.
#[derive(Default)]
pub(crate) struct Bell {
    rung: Cell<bool>,
    notify: Notify,
}

impl Bell {
    pub(crate) fn ring_if(&self, need: impl FnOnce() -> bool) {
        if !self.rung.get() && need() {
            self.rung.set(true);
            self.notify.notify_one();
        }
    }

    /// Returns `delay` after the first ring.
    pub(crate) async fn wait(&self, delay: Duration) {
        self.notify.notified().await;
        if !delay.is_zero() {
            sleep(delay).await;
        }
        self.rung.set(false);
    }
}

impl Node {
    pub(crate) fn start(cluster: Cluster, config: Config, holder: Weak<dyn Holder>) -> Rc<Self> {
        let state = RefCell::new(State::new(cluster.me(), cluster.superblock().partitions(), config));
        let (census, work, ticks, chores, rounds, settled, voids, progress) = Default::default();
        let node = Rc::new(Self {
            cluster,
            census,
            holder,
            state,
            work,
            ticks,
            chores,
            rounds,
            settled,
            voids,
            progress,
            roll_call: RollCall::default(),
            waits: Bell::default(),
            offers: Bell::default(),
            rerouted: Notify::new(),
        });
        node.catch_up();

        let weak = Rc::downgrade(&node);
        node.cluster.on_void(move || weak.upgrade().iter().for_each(|node| node.catch_up()));
        let weak = Rc::downgrade(&node);
        node.cluster.on_message(Channel::LockMessages, move |from, batch| {
            let Some(node) = weak.upgrade() else { return };
            node.with_newest_view(|state| state.receive(from, &batch));
            node.progress.notify_waiters();
        });
        let weak = Rc::downgrade(&node);
        node.cluster.on_message(Channel::LetGo, move |from, news| {
            weak.upgrade().inspect(|node| let_go::hear(node, from, &news));
        });
        let weak = Rc::downgrade(&node);
        node.cluster.serve(Channel::LockCalls, move |from, call| {
            let call = weak.upgrade().zip(postcard::from_bytes(&call).ok());
            let reply =
                call.map_or(Either::Left(ready(Reply::Unable)), |(node, call)| node.answer(from, call));
            reply.map(|reply| message::encode(&reply)).boxed_local()
        });

        node.run(node.clone().follow_views());
        node.run(node.clone().work());
        node.run(node.clone().tick());
        node.run(node.clone().tidy());
        node.run(roll_call::run(node.clone()));
        node.run(census::collect(node.clone()));
        node.run(upkeep::downgrade_idle(node.clone()));
        node.run(upkeep::publish_watermarks(node.clone()));
        node.run(upkeep::downconvert_void(node.clone()));
        node.run(upkeep::offer_values(node.clone()));
        node
    }

    /// The one way to the state. Whatever the event left to do is done later, by the tasks below.
    pub(crate) fn with<T>(&self, event: impl FnOnce(&mut State) -> T) -> T {
        let state = &mut *self.state.borrow_mut();
        let output = event(state);
        while let Some(partition) = state.post.to_check.pop() {
            state.avoid_slow_keepers(partition);
        }
        let State { cache, keeper, post } = state;
        if std::mem::take(&mut post.is_rerouted) {
            self.rerouted.notify_waiters();
        }
        self.waits.ring_if(|| cache.is_busy());
        self.work.ring_if(|| post.has_urgent() || cache.has_jobs() || keeper.has_takeovers_to_begin());
        self.ticks.ring_if(|| post.needs_ticks() || cache.needs_ticks());
        self.chores.ring_if(|| keeper.has_chores());
        self.rounds.ring_if(|| cache.needs_rounds());
        self.settled.ring_if(|| cache.has_settled_births());
        self.voids.ring_if(|| cache.has_void_backlog());
        self.offers.ring_if(|| cache.has_offers_due());
        if cache.take_has_reclaimed() {
            self.progress.notify_waiters();
        }
        output
    }

    /// Like [`Self::with`], after bringing the state up to the newest view.
    pub(crate) fn with_newest_view<T>(&self, event: impl FnOnce(&mut State) -> T) -> T {
        self.catch_up();
        self.with(event)
    }

    fn catch_up(&self) {
        let view = self.cluster.view();
        if view.number > self.state.borrow().post.placement.view_number {
            self.with(|state| state.adopt(&view));
            self.progress.notify_waiters();
        }
    }

    /// The placement in the newest view.
    pub(crate) fn placement(&self) -> Rc<Placement> {
        self.catch_up();
        self.state.borrow().post.placement.clone()
    }

    /// Waits for a view later than `number`.
    pub(crate) async fn view_after(&self, number: u64) {
        if self.cluster.views().wait_for(|view| view.number > number).await.is_err() {
            std::future::pending().await
        }
    }

    /// Waits for a view or a detour that is later for `partition` than `epoch`.
    pub(crate) async fn route_after(&self, partition: Partition, epoch: Epoch) {
        self.until_rerouted(|post| post.epoch(partition) > epoch).await;
    }

    /// Waits for something that only a view, a detour or a verdict of the roll call can bring about.
    pub(crate) async fn until_rerouted(&self, condition: impl Fn(&Post) -> bool) {
        while !self.with_newest_view(|state| condition(&state.post)) {
            self.rerouted.notified().await;
        }
    }

    /// The keepers of `partition` as far as this node knows, and the epoch in which they would begin.
    pub(crate) fn route(&self, partition: Partition) -> (Epoch, Keepers) {
        self.with_newest_view(|state| (state.post.epoch(partition), state.post.keepers(partition).into()))
    }

    /// Waits for something that only a message, a view or a downconvert can bring about.
    pub(crate) async fn until(&self, mut condition: impl FnMut(&mut State) -> bool) {
        while !self.with(&mut condition) {
            self.progress.notified().await;
        }
    }

    pub(crate) async fn unless_stopped<T>(&self, future: impl Future<Output = T>) -> Result<T, Stopped> {
        tokio::select! {
            biased;
            output = future => Ok(output),
            stopped = self.cluster.stopped() => Err(stopped),
        }
    }

    /// Makes a call, which may be to this node. `None` once the other node is fenced or gone.
    pub(crate) async fn call(&self, to: NodeId, call: Call) -> Option<Reply> {
        if to == self.cluster.me() {
            return Some(self.answer(to, call).await);
        }
        self.with(|state| state.post.stats.count_message(call.kind()));
        let reply = self.cluster.call(to, Channel::LockCalls, message::encode(&call)).await.ok()?;
        Some(postcard::from_bytes(&reply).unwrap_or(Reply::Unable))
    }

    /// Acts on a call at once. Only the answer to a census has to be waited for.
    fn answer(&self, from: NodeId, call: Call) -> Either<Ready<Reply>, impl Future<Output = Reply> + use<>> {
        match call {
            Call::Census(partition, epoch) if !self.placement().keepers(partition).is_empty() => {
                Either::Right(self.census.request(partition, epoch))
            }
            call => Either::Left(ready(self.with_newest_view(|state| state.answer(from, call)))),
        }
    }

    /// Runs a task until it ends or the node stops.
    pub(crate) fn run(self: &Rc<Self>, task: impl Future<Output = ()> + 'static) {
        let node = self.clone();
        spawn(async move { drop(node.unless_stopped(task).await) });
    }

    async fn follow_views(self: Rc<Self>) {
        loop {
            self.view_after(self.placement().view_number).await;
        }
    }

    /// Sends the urgent batches, and starts the downconverts and takeovers that are due.
    async fn work(self: Rc<Self>) {
        loop {
            self.work.wait(Duration::ZERO).await;
            for recall in self.with(|state| state.cache.take_first_recalls()) {
                let value = self.holder.upgrade().and_then(|holder| holder.value(recall.0));
                self.with(|state| state.cache.answer_first_recall(&mut state.post, recall, value));
            }
            let (batches, probes, jobs, takeovers) = self.with(|state| {
                let takeovers: Vec<_> = std::iter::from_fn(|| state.keeper.begin_takeover()).collect();
                (state.post.take_urgent(), state.post.take_probes(), state.cache.take_jobs(), takeovers)
            });
            let_go::tell(&self);
            batches.into_iter().for_each(|(to, batch)| self.cluster.send(to, Channel::LockMessages, batch));
            probes.into_iter().for_each(|node| self.cluster.suspect(node));
            for creator in self.with(|state| state.post.take_watermarks_to_fetch()) {
                self.run(upkeep::fetch_watermarks(self.clone(), creator));
            }
            jobs.into_iter().for_each(|job| self.run(self.clone().perform(job)));
            takeovers.into_iter().for_each(|partition| self.run(takeover::run(self.clone(), partition)));
        }
    }

    /// Has the holder downconvert one lock.
    async fn perform(self: Rc<Self>, Job { key, held, keep }: Job) {
        // Without its holder nothing can be made durable, so the lock stays until the node has gone.
        let Some(holder) = self.holder.upgrade() else { return };
        failpoint("locks.handoff.before_surrender").await;
        let value = holder.downconvert(key, held, keep).await;
        failpoint("locks.handoff.after_surrender").await;
        self.with(|state| state.cache.downconverted(&mut state.post, key, value));
        self.progress.notify_waiters();
    }

    async fn tick(self: Rc<Self>) {
        let mut _debt;
        loop {
            self.ticks.wait(TICK).await;
            let long_waits = self.with(|state| {
                state.post.tick();
                let long_waits = state.cache.tick(&mut state.post, now());
                state.post.stats.long_waits += long_waits.len() as u64;
                long_waits
            });
            // While a lock is on its way out, another tick will follow.
            _debt = self.with(|state| state.cache.oldest_recall()).map(|since| self.cluster.owe(since));
            long_waits.into_iter().for_each(|wait| self.report(wait));
            for (keeper, call) in self.with(|state| state.cache.complaints(&mut state.post)) {
                let node = self.clone();
                self.run(async move { drop(node.call(keeper, call).await) });
            }
        }
    }

    fn report(&self, Wait { key, mode, waited, on, stalled }: Wait) {
        let Some(holder) = self.holder.upgrade() else { return };
        let whom = match on {
            None => "its keepers".to_owned(),
            Some(node) if node == self.cluster.me() => "this node itself".to_owned(),
            Some(node) if stalled => format!("node {node}, which is suspected or dead"),
            Some(node) => format!("node {node}"),
        };
        tracing::warn!("the {mode} lock on {} has waited {waited:.1?} for {whom}", holder.describe(key));
    }

    /// Sweeps and audits tables, one partition at a time, so that no request waits for longer than one
    /// takes.
    async fn tidy(self: Rc<Self>) {
        loop {
            self.chores.wait(CHORE_DELAY).await;
            let (to_sweep, to_audit) = self.with(|state| state.keeper.take_chores());
            for partition in to_sweep {
                self.with(|state| state.keeper.sweep(&mut state.post, partition));
                yield_now().await;
            }
            for partition in to_audit {
                self.with(|state| state.keeper.audit(&mut state.post, partition));
                sleep(Duration::from_millis(2)).await;
            }
        }
    }
}
