//! Going without a survey, when it is plain that this node is the one that is cut off.
//!
//! A survey costs a connection for each pair of members. This costs four probes and eight sectors. A node that hears
//! neither of those it watches says in its heartbeat that it is *deaf*. If its four neighbours on the ring all beat on,
//! do not answer, and are not deaf themselves, it evicts itself. If the whole network fails, all are deaf and none goes.
//! Nothing here bears on safety.

use std::rc::Rc;

use allmend_env::sleep;
use allmend_format::NodeId;
use allmend_format::slot::Reach;
use allmend_format::view::State;

use crate::cluster::Node;
use crate::{Result, Stopped};

const NEIGHBOURS: usize = 4;

pub(crate) async fn resign_when_cut_off(node: Rc<Node>) {
    loop {
        sleep(node.me.timing.tick()).await;
        if let Err(error) = look(&node).await {
            tracing::debug!("cannot tell whether this node is cut off: {error}");
        }
    }
}

async fn look(node: &Node) -> Result<()> {
    let (Node { me, id, peers, .. }, ring) = (node, node.peers.ring());
    let mut neighbours = [&ring.watched[..], &ring.watchers].concat();
    neighbours.sort_unstable();
    neighbours.dedup();
    let is_unheard = |other: &NodeId| me.clock.since(peers.last_heard(*other)) >= me.timing.beat * 3 / 2;
    // While a crowd joins, new neighbours are slow to answer.
    let is_new = |other: &NodeId| peers.last_heard(*other).is_zero();
    if neighbours.len() < NEIGHBOURS || neighbours.iter().any(is_new) || !neighbours.iter().all(is_unheard) {
        me.reach.borrow_mut().take_if(|reach| reach.survey == 0);
        return Ok(());
    }
    me.reach.borrow_mut().get_or_insert_with(Reach::default);
    neighbours.iter().for_each(|other| peers.probe(*other));
    let (began, before) = (me.clock.now(), me.pulses(&neighbours).await?);
    sleep(me.timing.beat * 5 / 2).await;
    let after = me.pulses(&neighbours).await?;
    let is_well_without_us = |other: &NodeId| match (&before[&other.slot], &after[&other.slot]) {
        (Some(old), Some(new)) => {
            new.count >= old.count + 2 && new.reach.is_none() && peers.last_heard(*other) < began
        }
        _ => false,
    };
    let is_same_ring = (&peers.ring().watched, &peers.ring().watchers) == (&ring.watched, &ring.watchers);
    if is_same_ring && me.is_beating() && neighbours.iter().all(is_well_without_us) {
        tracing::warn!("the network is split, and this node is the one to go");
        me.views.edit(|roster| roster.shift(*id, &State::EVICTABLE, State::Evicted)).await?;
        me.stop(Stopped::Evicted);
    }
    Ok(())
}
