//! Whether the other side of a split is still there. A node stands back only for one that beats.

use std::collections::BTreeMap;
use std::time::Duration;

use allmend_format::NodeId;

use crate::cluster::Node;

/// After so many looks that find no new heartbeat, the other side has gone. They are as far apart as a suspicion takes.
const STILL_LOOKS: u32 = 5;

/// What a node has seen of the heartbeats of those that do not answer it.
#[derive(Default)]
pub(super) struct Rivals {
    counts: BTreeMap<NodeId, u64>,
    /// One that was beating at the last look. While it goes on, the others are not read.
    beating: Option<NodeId>,
    still_looks: u32,
    /// On the watch clock.
    last_look: Option<Duration>,
}

impl Rivals {
    /// Whether all of `unheard`, which is sorted, have stopped beating. This reads the disk if it is time.
    pub async fn have_gone(&mut self, node: &Node, mut unheard: Vec<NodeId>) -> bool {
        let me = &node.me;
        let period = me.timing.suspect_after.mul_f64(me.stretch());
        if me.clock.since(*self.last_look.get_or_insert(me.clock.now())) >= period {
            if let Some(one) = self.beating.take().filter(|one| unheard.contains(one)) {
                unheard = vec![one];
            }
            let pulses = me.pulses(&unheard).await.unwrap_or_default();
            for rival in unheard {
                let Some(Some(heartbeat)) = pulses.get(&rival.slot) else { continue };
                if self.counts.insert(rival, heartbeat.count).is_some_and(|last| last != heartbeat.count) {
                    self.beating = Some(rival);
                }
            }
            self.still_looks = if self.beating.is_some() { 0 } else { self.still_looks + 1 };
            self.last_look = Some(me.clock.now());
        }
        self.still_looks >= STILL_LOOKS
    }
}
