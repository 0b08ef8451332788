//! The background work that keeps small what would wait for this node, or that waits for another.
//!
//! It downconverts idle and void locks a few at a time, so that no call waits for a whole sweep. It publishes
//! this node's watermarks, and fetches those of silent creators.

use std::rc::Rc;
use std::time::Duration;

use allmend_env::{reached, yield_now};
use allmend_format::NodeId;

use crate::births::Watermarks;
use crate::cache::IDLE_ROUND;
use crate::manager::Manager;
use crate::message;

/// How many downconverts are begun in one turn of the event loop.
const DOWNCONVERTS_AT_ONCE: usize = 32;

/// Gives up the exclusive locks that lie idle. Runs for as long as the node does.
pub(crate) async fn downgrade_idle(manager: Rc<Manager>) {
    loop {
        manager.rounds.wait(IDLE_ROUND).await;
        for keys in manager.with(|state| state.cache.next_round()).chunks(DOWNCONVERTS_AT_ONCE) {
            let Some(holder) = manager.holder.upgrade() else { return };
            for &key in keys.iter().filter(|key| manager.with(|state| state.cache.is_due(**key))) {
                let wish = holder.when_idle(key);
                manager.with(|state| state.cache.look_at(&mut state.outbox, key, wish));
            }
            drop(holder);
            yield_now().await;
        }
    }
}

/// Puts this node's watermarks in its heartbeat. Runs for as long as the node does.
pub(crate) async fn publish_watermarks(manager: Rc<Manager>) {
    loop {
        manager.settled.wait(IDLE_ROUND / 5).await;
        if let Some(note) =
            manager.with(|state| state.cache.take_watermarks(&state.outbox).map(message::encode))
        {
            manager.cluster.set_note(note.into());
        }
    }
}

/// Downconverts the void locks that nobody asks for. Runs for as long as the node does.
pub(crate) async fn downconvert_void(manager: Rc<Manager>) {
    loop {
        manager.voids.wait(Duration::ZERO).await;
        yield_now().await;
        manager.with(|state| state.cache.work_off_voids(&mut state.outbox, DOWNCONVERTS_AT_ONCE));
    }
}

/// Reads the watermarks of a silent `creator`, and serves the requests that they free.
pub(crate) async fn fetch_watermarks(manager: Rc<Manager>, creator: NodeId) {
    let note = manager.cluster.note_of(creator).await.unwrap_or_default();
    // Another incarnation may have taken the slot by now, and written its own watermarks there.
    if let Some(marks) =
        postcard::from_bytes::<Watermarks>(&note).ok().filter(|marks| marks.creator == creator)
    {
        reached("a master read a silent creator's watermarks");
        manager.with_newest_view(|state| {
            state.outbox.learn_watermarks(marks);
            state.master.reconsider(&mut state.outbox);
        });
    }
}
