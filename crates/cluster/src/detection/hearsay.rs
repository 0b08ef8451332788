//! Learning of one's own fence from a peer, when the disk cannot say so.
//!
//! An array may refuse a fenced node's logins. That node would then wait for the disk for ever, and so would every call on
//! its mount. So a node without the disk asks its peers how it stands in their view, as a visitor, since they no longer
//! talk to it otherwise. It believes only one whose key its own disk has named: a copy of the disk has the same secret.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::rc::Rc;
use std::time::Duration;

use allmend_env::{net, random, reached, sleep, timeout};
use allmend_format::slot::ReservationKey;
use allmend_format::{NodeId, Slot};
use bytes::{Buf, Bytes};
use futures::FutureExt;

use crate::cluster::Node;
use crate::sectors::slots::Reading;
use crate::{Channel, Cluster, Stopped, Visit};

/// How often a node without the disk asks, and how long each question may take.
const PERIOD: Duration = Duration::from_secs(1);

/// How many peers' addresses are kept in hand, since none can be read when they are needed.
const KNOWN_MIN: usize = 3;

pub(crate) fn answer_the_fenced(cluster: &Cluster) {
    let me = Rc::downgrade(&cluster.0.me);
    cluster.serve_visitors(Channel::IsOver, move |question| {
        let answer =
            me.upgrade().filter(|me| decode(question).is_some_and(|node| me.views.roster().is_over(node)));
        std::future::ready(answer.map_or_else(Bytes::new, |me| me.key.0.to_le_bytes().to_vec().into()))
            .boxed_local()
    });
}

fn decode(mut question: Bytes) -> Option<NodeId> {
    Some(NodeId { slot: Slot(question.try_get_u16_le().ok()?), generation: question.try_get_u32_le().ok()? })
}

/// Runs for as long as the node does.
pub(crate) async fn ask_when_without_the_disk(node: Rc<Node>) {
    let Node { me, id, peers, .. } = &*node;
    let (mut known, mut was_without) = (BTreeMap::new(), false);
    loop {
        sleep(PERIOD).await;
        let roster = me.views.roster();
        known.retain(|peer, _| !roster.is_over(*peer));
        let is_without = me.lease.last_beat().elapsed() >= PERIOD;
        // A node that has just woken hears more from the disk, if that answers: the reservation may have been lost.
        if !std::mem::replace(&mut was_without, is_without) && is_without {
            continue;
        }
        if !is_without {
            let is_wanted = |peer: &NodeId| {
                known.len() < KNOWN_MIN && peer != id && !known.contains_key(peer) && roster.trusts(*peer)
            };
            let unknown = Vec::from_iter(roster.members().map(|(peer, _)| peer).filter(is_wanted));
            if !unknown.is_empty() {
                let peer = unknown[random() as usize % unknown.len()];
                let read = timeout(PERIOD, me.control(peer.slot, Reading::Hint)).await;
                let control = read.ok().and_then(Result::ok);
                known.extend(
                    control.as_ref().and_then(|it| it.tenant_if(peer)).map(|it| (peer, (it.address, it.key))),
                );
            }
            continue;
        }
        known.extend(peers.known_tenants());
        let Some((peer, (address, key))) = known.iter().nth(random() as usize % known.len().max(1)) else {
            continue;
        };
        // A node that is leaving gives up its slot before it takes itself out of the view.
        if timeout(PERIOD, says_it_is_over(&node, *peer, *address, *key)).await == Ok(Some(true))
            && me.node.get().is_some()
        {
            reached("a node heard of its fence from a peer");
            return me.stop(Stopped::Fenced);
        }
    }
}

async fn says_it_is_over(
    node: &Node,
    peer: NodeId,
    address: SocketAddr,
    key: ReservationKey,
) -> Option<bool> {
    let stream = net::connect(address, node.peers.source_for(address)).await.ok()?;
    let mut visit = Visit::begin(stream, &node.me.superblock, peer).await.ok()?;
    let question = [&node.id.slot.0.to_le_bytes()[..], &node.id.generation.to_le_bytes()].concat();
    let answer = visit.ask(Channel::IsOver, &question).await.ok()?;
    Some(answer == key.0.to_le_bytes()[..])
}
