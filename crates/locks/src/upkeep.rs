//! The background work that keeps small what would wait for this node, or that waits for another.
//!
//! It downconverts idle and void locks a few at a time, so that no call waits for a whole sweep. It publishes
//! this node's watermarks, fetches those of silent creators, and sends the values that keepers lack.

use std::rc::Rc;
use std::time::Duration;

use allmend_env::{reached, sleep, yield_now};
use allmend_format::NodeId;

use crate::births::Watermarks;
use crate::cache::IDLE_ROUND;
use crate::message;
use crate::node::Node;

/// How many downconverts are begun in one turn of the event loop.
const DOWNCONVERTS_AT_ONCE: usize = 32;

/// How long a reader has, before its value is sent, to read what the lock covers and what lies behind that.
const OFFER_DELAY: Duration = Duration::from_millis(100);

/// Gives up the exclusive locks that lie idle. Runs for as long as the node does.
pub(crate) async fn downgrade_idle(node: Rc<Node>) {
    loop {
        node.rounds.wait(IDLE_ROUND).await;
        for keys in node.with(|state| state.cache.next_round()).chunks(DOWNCONVERTS_AT_ONCE) {
            let Some(holder) = node.holder.upgrade() else { return };
            for &key in keys.iter().filter(|key| node.with(|state| state.cache.is_due(**key))) {
                let wish = holder.when_idle(key);
                node.with(|state| state.cache.look_at(&mut state.post, key, wish));
            }
            drop(holder);
            yield_now().await;
        }
    }
}

/// Puts this node's watermarks in its heartbeat. Runs for as long as the node does.
pub(crate) async fn publish_watermarks(node: Rc<Node>) {
    loop {
        node.settled.wait(IDLE_ROUND / 5).await;
        if let Some(note) = node.with(|state| state.cache.take_watermarks(&state.post).map(message::encode)) {
            node.cluster.set_note(note.into());
        }
    }
}

/// Downconverts the void locks that nobody asks for. Runs for as long as the node does.
pub(crate) async fn downconvert_void(node: Rc<Node>) {
    loop {
        node.voids.wait(Duration::ZERO).await;
        yield_now().await;
        node.with(|state| state.cache.work_off_voids(&mut state.post, DOWNCONVERTS_AT_ONCE));
    }
}

/// Offers keepers the values that they lack. Runs for as long as the node does.
pub(crate) async fn offer_values(node: Rc<Node>) {
    loop {
        node.offers.wait(Duration::ZERO).await;
        let due = node.with(|state| state.cache.take_offers_due());
        sleep(OFFER_DELAY).await;
        for keys in due.chunks(DOWNCONVERTS_AT_ONCE) {
            for &key in keys {
                if let Some(value) = node.holder.upgrade().and_then(|holder| holder.value(key)) {
                    node.with(|state| state.cache.offer(&mut state.post, key, value));
                }
            }
            yield_now().await;
        }
    }
}

/// Reads the watermarks of a silent `creator`, and serves the requests that they free.
pub(crate) async fn fetch_watermarks(node: Rc<Node>, creator: NodeId) {
    let note = node.cluster.note_of(creator).await.unwrap_or_default();
    // The slot may have another tenant by now.
    if let Some(marks) =
        postcard::from_bytes::<Watermarks>(&note).ok().filter(|marks| marks.creator == creator)
    {
        reached("a keeper read a silent creator's watermarks");
        node.with_newest_view(|state| {
            state.post.learn_watermarks(marks);
            state.keeper.reconsider(&mut state.post);
        });
    }
}
