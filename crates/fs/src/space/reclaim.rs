//! Calling in space: the rounds that serve or refuse the waiters of all nodes at once.
//!
//! Any node with waiters may lead, one at a time. A round is two questions, each put to all nodes side by side:
//!
//! 1. *Free what you can, and say what you have and want.* The leader adds the ledgers of the dead and the groups.
//! 2. *This is your ration.* Space changes hands through the groups, and only if somebody can use it.
//!
//! So a round costs the same however many calls starve, and one that finds too little moves nothing. The
//! count is not taken at one instant, and blocks on the move can be missed. `NoSpace` therefore comes only
//! from the second complete round that finds too little, with no change of view between them.
//!
//! A round waits for no file's lock (see `lock_waits`).

use std::pin::pin;
use std::rc::Rc;
use std::time::Duration;

use allmend_cluster::Blockage;
use allmend_env as env;
use allmend_format::NodeId;
use allmend_locks::Mode;
use futures::future::join_all;
use serde::{Deserialize, Serialize};

use super::Allocator;
use super::Reservation;
use super::adopt::Left;
use super::groups::{Busy, is_stalled};
use super::lock_waits::without_file_locks;
use super::ration::{Plan, Ration, Report, Share, Stock, share_out};
use crate::peers::{Channel, Question};
use crate::{Error, Lock, Result};

const RECLAIM: Question<Reclaim, Report> = Question::new(Channel::Reclaim);
const RATION: Question<Ration, ()> = Question::new(Channel::Ration);

/// For this long after it was called in, a node takes no more space than it needs. If space is scarce, it
/// takes only its ration.
const FRUGAL: Duration = Duration::from_secs(3);

/// The pause between two rounds, if something may come of waiting.
const PAUSE: Duration = Duration::from_millis(25);

/// A pool no larger than this is not worth a trade until it is known to make a difference.
const CRUMB_BLOCKS: u64 = 32;

/// When a call is refused, at most this part of the volume is free but owed to calls that came earlier.
const OWED_SHARE: u64 = 200;

/// The first question of a round.
#[derive(Clone, Copy, Serialize, Deserialize)]
struct Reclaim {
    /// A node whose pool has more spare blocks than this returns all of them to the groups.
    keep_blocks_max: u64,
}

impl Allocator {
    /// Leads rounds whenever calls on this node starve. Runs for as long as the node does.
    pub(crate) async fn lead_reclaims(self: Rc<Self>) {
        loop {
            self.pool.waiters.starving.notified().await;
            if let Err(error) = self.lead_in_turn().await {
                self.pool.waiters.fail_all(&error);
            }
        }
    }

    /// Waits for the turn to lead, and leads rounds until nobody starves. Usually another leader serves
    /// this node's waiters first, and it returns without having led.
    async fn lead_in_turn(&self) -> Result<()> {
        let waiters = &self.pool.waiters;
        // A round waits for a silent node, so what is kept here only for that one's sake goes first.
        if self.orphans.unanswered.give_up_all(|file| !file.is_directory()) {
            let _turn = self.trading_turn().ok_or(Error::Stopped)?;
            self.free_and_report(Reclaim { keep_blocks_max: u64::MAX }).await?;
        }
        let mut turn = pin!(self.take_lock(Lock::Shortage.key(), Mode::Exclusive));
        let _turn = loop {
            if !waiters.any_starving() {
                return Ok(());
            }
            if let Ok(turn) = env::timeout(PAUSE, &mut turn).await {
                break turn?;
            }
        };
        // The waiters may have starved only because the groups were busy. Then no pool needs to be
        // returned.
        let in_groups: u64 = self.free_in_groups().await?.iter().map(|(_, blocks)| blocks).sum();
        let is_short = in_groups < waiters.wants().iter().map(|want| want.blocks).sum();
        let mut keep_blocks_max = if is_short { CRUMB_BLOCKS } else { u64::MAX };
        let (mut donors, mut others_wait) = (Vec::new(), false);
        while others_wait || waiters.any_starving() {
            let terms =
                |node| Reclaim { keep_blocks_max: if donors.contains(&node) { 0 } else { keep_blocks_max } };
            (donors, others_wait) = self.lead_round(terms).await?;
            keep_blocks_max = u64::MAX;
        }
        Ok(())
    }

    /// Leads one round. Returns the nodes that are to give back their pools in the next, and whether any
    /// call on any node still waits.
    async fn lead_round(&self, terms: impl Fn(NodeId) -> Reclaim) -> Result<(Vec<NodeId>, bool)> {
        self.counters.call_in_rounds.update(|count| count + 1);
        let (me, view) = (self.cluster.me(), self.cluster.view());
        let others = self.members().into_iter().filter(|node| *node != me);
        let answers =
            join_all(others.map(async |node| Some((node, self.call_in_from(node, terms(node)).await?))));
        // No count can be complete without the pool of a node that cannot be recovered.
        let is_blocked = || self.has_unrecoverable_member();
        let (mut nodes, mut reports): (Vec<_>, Vec<_>) = tokio::select! {
            biased;
            answers = answers => answers.into_iter().flatten().unzip(),
            () = self.cluster.until_blocked(is_blocked) => return Err(Error::Blocked),
        };

        let turn = self.trading_turn().ok_or(Error::Stopped)?;
        let adopted_all = without_file_locks(self.adopt_all()).await? < Left::Space;
        reports.push(self.free_and_report(terms(me)).await?);
        nodes.push(me);
        let mut groups = self.free_in_groups().await?;
        drop(turn);
        groups.retain(|(id, _)| reports.iter().all(|report| !report.damaged_groups.contains(id)));
        // While some member is not active, nodes search the groups whatever their ration, and the count
        // misses what they take.
        let is_complete = adopted_all && !is_stalled(&view) && view.number == self.cluster.view().number;
        let stock =
            Stock { groups, is_complete, owed_blocks_max: self.superblock.space_blocks() / OWED_SHARE };
        let Plan { rations, donors } = share_out(&stock, &reports);
        tracing::debug!("called in {reports:?}, and rationed {rations:?}");

        let hand_out = async |(node, ration): (&NodeId, &Ration)| match *node == me {
            true => self.take_ration(ration).await,
            false => _ = self.ask(*node, RATION, ration).await,
        };
        join_all(nodes.iter().zip(&rations).map(hand_out)).await;
        let is_scarce = rations.iter().any(|ration| ration.is_scarce);
        // A program's `close` returns a moment before its node hears that the file is closed.
        let may_find_more = |report: &Report| report.open_orphans > 0 || report.lock_wait_rounds.is_some();
        if !is_complete || is_scarce && reports.iter().any(may_find_more) {
            env::sleep(PAUSE).await;
        }
        Ok((
            nodes.into_iter().zip(donors).filter_map(|(node, gives)| gives.then_some(node)).collect(),
            is_scarce,
        ))
    }

    /// Asks `node` for its report. `None` if it died or left; it is out of the view by then, so that its
    /// ledger can be adopted.
    async fn call_in_from(&self, node: NodeId, terms: Reclaim) -> Option<Report> {
        if let Ok(report) = self.ask(node, RECLAIM, &terms).await {
            return Some(report);
        }
        let mut views = self.cluster.views();
        _ = views.wait_for(|view| view.members.iter().all(|member| member.node != node)).await;
        None
    }

    pub(crate) fn has_unrecoverable_member(&self) -> bool {
        self.members().into_iter().any(|it| self.cluster.is_blocked(Blockage::Recovery(it)))
    }

    /// Answers the two questions of another node's rounds.
    pub(crate) fn serve_reclaims(&self) {
        self.serve_from(self.this.clone(), RECLAIM, async |allocator, _, terms| {
            if let Some(_turn) = allocator.trading_turn()
                && let Ok(report) = allocator.free_and_report(terms).await
            {
                return report;
            }
            // A node that is leaving or stopping says nothing: the leader learns that it has gone.
            allocator.fall_silent().await
        });
        self.serve_from(self.this.clone(), RATION, async |allocator, _, ration| {
            allocator.take_ration(&ration).await
        });
    }

    /// Frees all that this node can, serves its own waiters from that, and reports what it has and still
    /// wants. It fails only if the journal does, or the node has left off trading.
    async fn free_and_report(&self, terms: Reclaim) -> Result<Report> {
        without_file_locks(self.make_report(terms)).await
    }

    async fn make_report(&self, terms: Reclaim) -> Result<Report> {
        let (pool, first_latecomer) = (&self.pool, self.pool.waiters.next_ticket());
        pool.frugal_until.set(env::now() + FRUGAL);
        let _tending = pool.tending.lock().await;
        self.lock_waits.begin_round();
        if let Some(files) = self.files.upgrade() {
            files.empty_buffers().await;
        }
        // A first round may have come only because the groups were busy, and refuses nobody.
        if pool.scarce_until.get() != env::Instant::ZERO {
            self.sacrifice_for_space();
        }
        let mut open_orphans = self.sweep_all(Busy::Skip).await.len() as u64;
        if self.orphans.unanswered.give_up_all(|file| !file.is_directory()) {
            open_orphans = self.sweep_all(Busy::Skip).await.len() as u64;
        }
        // Taken before the quarantine ends, so that what a task has freed is counted if the task is not.
        let lock_wait_rounds = self.lock_waits.oldest_wait_rounds();
        if !self.is_trading() {
            return Err(Error::Stopped);
        }
        self.tend_margin();
        self.end_quarantine().await?;

        let _gathering = pool.gathering.lock().await;
        pool.waiters.serve(&Reservation::empty(pool), |_| true);
        let mut kept_blocks = pool.spare_blocks();
        let mut wants = pool.waiters.wants();
        wants.retain(|want| want.ticket < first_latecomer);
        if kept_blocks > terms.keep_blocks_max {
            let returned = self.give_back(Busy::WaitForLiving, pool.surplus(0, 0)).await;
            // What no group will take is of no use to anybody else.
            let can_return = returned.is_ok() && pool.damaged_groups.borrow().is_empty();
            kept_blocks = if can_return { pool.spare_blocks() } else { 0 };
        }
        Ok(Report {
            kept_blocks,
            wants,
            open_orphans,
            lock_wait_rounds,
            damaged_groups: pool.damaged_groups.borrow().iter().copied().collect(),
        })
    }

    /// Tells the waiters what the round decided, and fetches the blocks of those that were granted theirs.
    async fn take_ration(&self, ration: &Ration) {
        env::failpoint("fs.ration.begin").await;
        let (pool, waiters) = (&self.pool, &self.pool.waiters);
        pool.scarce_until.set(if ration.is_scarce { env::now() + FRUGAL } else { env::Instant::ZERO });
        let may_hold_up_a_lock = self.lock_waits.has_stuck_recall();
        waiters.enter_view(self.cluster.view().number);
        for (ticket, share) in &ration.shares {
            waiters.note(*ticket, *share, ration.lock_wait_rounds, may_hold_up_a_lock);
        }
        let Some(_turn) = self.trading_turn().filter(|_| !ration.lots.is_empty()) else { return };
        env::reached("space was rationed");
        let _gathering = pool.gathering.lock().await;
        let basket = Reservation::empty(pool);
        let serve = || _ = waiters.serve(&basket, |ticket| ration.shares.contains(&(ticket, Share::Granted)));
        if let Err(error) = self.borrow_lots(&ration.lots, serve).await {
            waiters.fail_all(&error);
        }
    }
}
