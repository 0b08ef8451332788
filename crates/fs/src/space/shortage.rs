//! What a call does when its node's pool is short, up to the verdict that the volume is full.
//!
//! The call has dropped all its locks by then, so whatever it waits for here cannot be waiting for
//! it. It first asks the groups. If they have too little, every node is asked to free its closed
//! orphans and to return its pool, and the ledgers of the dead are adopted. `NoSpace` comes only
//! after two rounds in a row in which all that was returned would not have been enough.

use std::rc::{Rc, Weak};
use std::time::Duration;

use allmend_cluster::Standing;
use allmend_env::{self as env, Instant};
use allmend_format::NodeId;
use allmend_locks::Mode;
use futures::future::join_all;
use serde::{Deserialize, Serialize};

use super::Reservation;
use super::groups::Busy;
use super::verdict::{Round, Verdict};
use crate::peers::CALL_IN;
use crate::{Error, Fs, Lock, Result};

/// How long a node that was called in takes no more space than it needs.
const FRUGAL: Duration = Duration::from_secs(3);

/// How often a call that waits on a dead node looks whether the living have returned enough.
const POLL: Duration = Duration::from_millis(25);

/// What each further try is given on top of the last, since a tree is refused one node at a time.
const TREE_SLACK_BLOCKS: u64 = 2;

/// What the node whose turn it is tells the others.
#[derive(Serialize, Deserialize)]
enum Notice {
    CallIn(Round),
    Full(Verdict),
}

/// What a node did when it was called in.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
struct Returned {
    blocks: u64,
    /// Orphans that were open somewhere.
    open_orphans: u64,
}

impl Fs {
    /// Runs `attempt` until it no longer fails for want of space, or there is none to be had.
    ///
    /// An attempt takes its own locks and has dropped them when it returns. That is what keeps
    /// space out of the lock order.
    pub(crate) async fn with_space<T>(
        &self,
        mut attempt: impl AsyncFnMut(&Reservation) -> Result<T>,
    ) -> Result<T> {
        let space = Reservation::empty(&self.pool);
        let mut wanted = 0;
        // Only once: making room means giving blocks back, which a reservation would stand in the way of.
        self.room_to_free().await?;
        loop {
            match attempt(&space).await {
                Err(Error::NoSpace) if space.refused_blocks() > 0 => {}
                other => return other,
            }
            env::reached("a writer backed off for space");
            wanted = space.refused_blocks().max(wanted + TREE_SLACK_BLOCKS);
            Box::pin(self.gather(&space, wanted)).await?;
        }
    }

    /// Grows `space` to `blocks`.
    async fn gather(&self, space: &Reservation, blocks: u64) -> Result<()> {
        if self.gather_nearby(space, blocks, Busy::Skip).await? {
            return Ok(());
        }
        env::reached("space was called in");
        self.counters.call_ins.update(|count| count + 1);
        // The call-in may have to wait for a dead node's replay. It runs apart, so that space
        // that turns up sooner is used sooner.
        let missing = Rc::new(Reservation::empty(&self.pool));
        let mut call_in = env::spawn(self.strong().call_in(Rc::downgrade(&missing), blocks - space.blocks()));
        loop {
            if let Ok(verdict) = env::timeout(POLL, &mut call_in).await {
                missing.transfer(missing.blocks(), space);
                return verdict;
            }
            let is_stalled =
                self.cluster.view().members.iter().any(|member| member.standing != Standing::Active);
            if is_stalled && self.gather_nearby(space, blocks, Busy::Skip).await? {
                return Ok(());
            }
        }
    }

    /// Grows `space` to `blocks` from this node's own frees and from the groups, if they suffice.
    async fn gather_nearby(&self, space: &Reservation, blocks: u64, busy: Busy) -> Result<bool> {
        let wanted = || match space.ensure(blocks) {
            Ok(()) => 0,
            Err(_) => blocks - space.blocks() - self.pool.spare_blocks(),
        };
        if wanted() > 0 {
            let _gathering = self.pool.gatherers.clone();
            self.end_quarantine().await?;
            self.borrow(busy, wanted).await?;
        }
        Ok(wanted() == 0)
    }

    /// Calls in everybody's spare space until `space` has `blocks`, or nobody waits for it any more.
    async fn call_in(self: Rc<Self>, space: Weak<Reservation>, blocks: u64) -> Result<()> {
        let began = env::now();
        let _turn = self.locks.lock(Lock::Shortage.key(), Mode::Exclusive).await?;
        if self.is_settled_by_others(&space, blocks, began).await? {
            return Ok(());
        }
        let mut barren_since = None;
        while space.strong_count() > 0 {
            self.pool.frugal_until.set(env::now() + FRUGAL);
            let (members, round) = (self.members(), self.pool.verdicts.next_round(self.cluster.me()));
            self.counters.call_in_rounds.update(|count| count + 1);
            let others = members.iter().filter(|node| **node != self.cluster.me());
            let answers = join_all(others.map(|node| self.call_in_from(*node, round))).await;
            let (Some(space), Some(_turn)) = (space.upgrade(), self.background_turn()) else {
                return Err(Error::Stopped);
            };
            let had_blocks = space.blocks();
            let tending = self.pool.tending.lock().await;
            let adopted_all = self.adopt_all().await?;
            let open_here = self.free_what_can_be().await;
            if self.gather_nearby(&space, blocks, Busy::Wait).await? {
                break;
            }
            // What has come is kept from one round to the next, so that nobody can outrun this for ever.
            space.ensure(space.blocks() + self.pool.spare_blocks())?;
            drop(tending);
            let sum = |field: fn(&Returned) -> u64| {
                answers.iter().flatten().map(field).fold(0, u64::saturating_add)
            };
            tracing::debug!("has {} of {blocks} blocks after calling in {answers:?}", space.blocks());
            // Some of what was returned may have gone to other nodes, and it counts all the same.
            let found = space.blocks().max(had_blocks.saturating_add(sum(|returned| returned.blocks)));
            if !(adopted_all && found < blocks && members == self.members()) {
                barren_since = None;
            } else if let Some(first) = barren_since.replace(round) {
                self.announce(Verdict { first, blocks: found });
                return Err(Error::NoSpace);
            }
            // A program's `close` returns a moment before its node hears that the file is closed.
            if !adopted_all || open_here > 0 || sum(|returned| returned.open_orphans) > 0 {
                env::sleep(POLL).await;
            }
        }
        Ok(())
    }

    /// Whether the rounds of those who came first have left enough in the groups. `NoSpace` if they have
    /// shown that there cannot be.
    async fn is_settled_by_others(
        &self,
        space: &Weak<Reservation>,
        blocks: u64,
        began: Instant,
    ) -> Result<bool> {
        let (Some(space), Some(_turn)) = (space.upgrade(), self.background_turn()) else {
            return Err(Error::Stopped);
        };
        let is_met = self.gather_nearby(&space, blocks, Busy::Skip).await?;
        if !is_met && self.pool.verdicts.rule_out(blocks, began) {
            env::reached("a verdict on space was shared");
            return Err(Error::NoSpace);
        }
        Ok(is_met)
    }

    /// Nobody waits for the answers. A node that hears of it late only makes its own rounds.
    fn announce(&self, verdict: Verdict) {
        self.pool.verdicts.note_verdict(verdict);
        for node in self.members().into_iter().filter(|node| *node != self.cluster.me()) {
            let fs = self.strong();
            env::spawn(async move { fs.ask::<Returned>(node, CALL_IN, &Notice::Full(verdict)).await });
        }
    }

    /// `None` if the node died or left. It is out of the view by then, and its ledger can be adopted.
    async fn call_in_from(&self, node: NodeId, round: Round) -> Option<Returned> {
        if let Some(returned) = self.ask(node, CALL_IN, &Notice::CallIn(round)).await {
            return Some(returned);
        }
        let mut views = self.cluster.views();
        _ = views.wait_for(|view| view.members.iter().all(|member| member.node != node)).await;
        None
    }

    pub(super) fn members(&self) -> Vec<NodeId> {
        self.cluster.view().members.iter().map(|member| member.node).collect()
    }

    pub(crate) fn serve_call_ins(&self) {
        self.serve(CALL_IN, async |fs, _, notice| {
            match notice {
                Notice::CallIn(round) => fs.pool.verdicts.note_round(round),
                Notice::Full(verdict) => {
                    fs.pool.verdicts.note_verdict(verdict);
                    return Returned::default();
                }
            }
            // A node that is leaving says nothing: the caller learns that it has gone.
            let Some(_turn) = fs.background_turn() else { return std::future::pending().await };
            fs.return_everything().await.unwrap_or_default()
        });
    }

    /// Says how many orphans are still open.
    async fn free_what_can_be(&self) -> u64 {
        // A failure is reported to whoever has the file open.
        self.write_back_all().await.ok();
        self.sweep_all(Busy::Wait).await as u64
    }

    async fn return_everything(&self) -> Result<Returned> {
        self.pool.frugal_until.set(env::now() + FRUGAL);
        let _tending = self.pool.tending.lock().await;
        let open_orphans = self.free_what_can_be().await;
        self.end_quarantine().await?;
        let blocks = self.give_back(Busy::Wait, self.pool.surplus(0, 0)).await?;
        Ok(Returned { blocks, open_orphans })
    }
}
