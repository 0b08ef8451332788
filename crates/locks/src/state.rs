//! The two state machines together, and which of them each message is for. No I/O, no clock.

use std::rc::Rc;

use allmend_cluster::View;
use allmend_format::NodeId;

use crate::Config;
use crate::cache::Cache;
use crate::master::{Master, TakeoverPlan};
use crate::message::{self, Call, Message, Reply};
use crate::outbox::Outbox;
use crate::placement::Placement;

pub(crate) struct State {
    pub cache: Cache,
    pub master: Master,
    pub outbox: Outbox,
}

impl State {
    pub(crate) fn new(me: NodeId, partitions: u16, config: Config) -> Self {
        Self {
            cache: Cache::new(partitions, config.cached_max),
            master: Master::new(partitions),
            outbox: Outbox::new(me, Rc::new(Placement::empty(partitions))),
        }
    }

    /// Moves on to `view`. Before a message is received, this must have been called with a view at least as
    /// new as its sender's.
    pub(crate) fn adopt(&mut self, view: &View) {
        let next = Rc::new(self.outbox.placement.next(view));
        let before = std::mem::replace(&mut self.outbox.placement, next);
        self.outbox.forget_watermarks();
        self.master.view_changed(&mut self.outbox, &before);
        self.cache.view_changed(&mut self.outbox, &before);
    }

    /// Handles a batch of messages.
    pub(crate) fn receive(&mut self, from: NodeId, batch: &[u8]) {
        let Self { cache, master, outbox } = self;
        for message in message::decode_all(batch) {
            let Ok(message) = message else {
                return tracing::warn!("node {from} sent a malformed message about locks");
            };
            match message {
                Message::ToMaster(key, _) => {
                    master.receive(outbox, from, outbox.placement.partition_of(key), message)
                }
                Message::Outdated(partition, _) | Message::Recheck(partition) => {
                    master.receive(outbox, from, partition, message);
                }
                Message::ToHolder(key, epoch, message) => cache.receive(outbox, key, epoch, message),
                Message::Change(key, epoch, change) => master.copy(outbox, key, epoch, change),
                Message::Retire(partition, epoch) => master.retire(outbox, partition, epoch),
            }
        }
    }

    pub(crate) fn answer(&mut self, from: NodeId, call: Call) -> Reply {
        let Self { cache, master, outbox } = self;
        let reply = match call {
            Call::Seal(partition, epoch) => master.seal(outbox, partition, epoch).map(Reply::Table),
            Call::Install(partition, epoch, replica_set, table) => master
                .install(outbox, TakeoverPlan { partition, epoch, replica_set }, &table)
                .map(|()| Reply::Installed),
            Call::Report(wanted) => {
                let report = |(partition, epoch)| {
                    // If it was the disk's record that was lost, the old replicas are still at work.
                    master.seal_before(outbox, partition, epoch);
                    cache.report(outbox, partition, epoch)
                };
                wanted.into_iter().map(report).collect::<Option<_>>().map(Reply::Tables)
            }
            // This one takes time, so `manager` answers it.
            Call::Collect(..) => None,
            Call::Pins(key) => master.pins(outbox, from, key).map(|(epoch, nodes)| Reply::Pins(epoch, nodes)),
            Call::IsVoid(key) => Some(Reply::IsVoid(cache.downconvert_if_void(outbox, key))),
            Call::HasPin(key) => Some(Reply::HasPin(cache.holds_or_pins(key))),
        };
        reply.unwrap_or(Reply::Unable)
    }
}

#[cfg(test)]
mod tests {
    use allmend_cluster::Standing::{Active, Suspect};
    use allmend_env::Instant;

    use super::*;
    use crate::cache::Want;
    use crate::fuzz::{NODES, adopt, work};
    use crate::message::{Epoch, Insistence};
    use crate::placement::Partition;
    use crate::{Key, Mode};

    #[test]
    fn an_epoch_that_overtook_a_rebuild_grants_nothing_and_is_renewed() {
        let mut state = State::new(NODES[0], 1, Config::default());
        let key = Key { space: 0, id: 1, serial: 0, born: None };
        adopt(&mut state, [Active, Suspect, Suspect, Suspect]);
        let partition = state.master.begin_takeover().unwrap();
        let TakeoverPlan { epoch, replica_set, .. } = state.master.plan(&state.outbox, partition).unwrap();

        // In a view that this node skips, another begins a rebuild and gets no further than the report.
        adopt(&mut state, [Active, Suspect, Suspect, Suspect]);
        adopt(&mut state, [Active, Suspect, Suspect, Suspect]);
        state.answer(NODES[1], Call::Report(vec![(Partition(0), Epoch(2))]));
        state.answer(NODES[0], Call::Install(partition, epoch, replica_set, Default::default()));
        state.master.recorded(&mut state.outbox, partition, epoch);
        assert!(state.master.plan(&state.outbox, partition).is_none());

        let want = Want { mode: Mode::Exclusive, insistence: Insistence::Always, patient: true };
        state.cache.enqueue(&mut state.outbox, key, want, Instant::ZERO);
        for _ in 0..50 {
            work(&mut state);
            state.cache.tick(&mut state.outbox, Instant::ZERO);
        }
        assert_eq!((state.cache.holds(key), state.outbox.stats.takeovers), (Some(Mode::Exclusive), 2));
    }
}
