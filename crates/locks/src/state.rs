//! The two state machines together, and which of them each message is for. No I/O, no clock.

use std::rc::Rc;

use allmend_cluster::View;
use allmend_env::reached;
use allmend_format::NodeId;

use crate::Config;
use crate::cache::Cache;
use crate::keeper::{Keeper, Plan};
use crate::message::{self, Call, Epoch, Message, Reply};
use crate::placement::{Partition, Placement};
use crate::post::{Pace, Post};

pub(crate) struct State {
    pub cache: Cache,
    pub keeper: Keeper,
    pub post: Post,
}

impl State {
    pub(crate) fn new(me: NodeId, partitions: u16, config: Config) -> Self {
        Self {
            cache: Cache::new(partitions, config.cached_max),
            keeper: Keeper::new(partitions),
            post: Post::new(me, Rc::new(Placement::empty(partitions))),
        }
    }

    /// Moves on to `view`. Before a message is received, this must have been called with a view at least as
    /// new as its sender's.
    pub(crate) fn adopt(&mut self, view: &View) {
        let next = Rc::new(self.post.placement.next(view));
        let before = std::mem::replace(&mut self.post.placement, next);
        self.post.forget_watermarks();
        self.post.is_rerouted = true;
        let ended = self.post.detours.end(&self.post.placement);
        self.keeper.view_changed(&mut self.post, &before);
        self.cache.view_changed(&mut self.post, &before);
        for (partition, first_keeper) in ended {
            self.cache.recheck(&mut self.post, partition, Some(first_keeper));
        }
    }

    /// Takes the detour that `epoch` names, if it is news.
    pub(crate) fn follow(&mut self, partition: Partition, epoch: Epoch) {
        let Self { cache, keeper, post } = self;
        let before = post.first_keeper(partition);
        if post.detours.learn(&post.placement, partition, epoch) {
            post.is_rerouted = true;
            keeper.rerouted(post, partition);
            cache.ask_again_in(post, partition);
            cache.recheck(post, partition, before);
        }
    }

    /// Starts a detour, if a keeper of `partition` is known to be slow.
    pub(crate) fn avoid_slow_keepers(&mut self, partition: Partition) {
        let Some(epoch) = self.post.detours.choose(&self.post.placement, partition) else { return };
        reached("a partition took a detour");
        self.post.stats.detours += 1;
        self.follow(partition, epoch);
        if let Some(first) = self.post.first_keeper(partition) {
            self.post.tell_of_detour(first, Pace::Urgent, partition);
        }
    }

    /// Handles a batch of messages.
    pub(crate) fn receive(&mut self, from: NodeId, batch: &[u8]) {
        let mut told = None;
        for message in message::decode_all(batch) {
            let Ok(message) = message else {
                return tracing::warn!("node {from} sent a malformed message about locks");
            };
            if !self.post.detours.is_empty() && !matches!(message, Message::Detour(..)) {
                let partition = Message::partition(&message, &self.post.placement);
                if told != Some((partition, self.post.epoch(partition))) {
                    self.post.tell_of_detour(from, Pace::Urgent, partition);
                }
            }
            let Self { cache, keeper, post } = self;
            match message {
                Message::Detour(partition, epoch) => {
                    told = Some((partition, epoch));
                    self.follow(partition, epoch);
                }
                Message::ToKeeper(key, _) => {
                    keeper.receive(post, from, post.placement.partition_of(key), message)
                }
                Message::Outdated(partition, _) | Message::Recheck(partition) => {
                    keeper.receive(post, from, partition, message);
                }
                Message::ToHolder(key, epoch, news) => cache.receive(post, key, epoch, news),
                Message::Change(key, epoch, change) => keeper.copy(post, key, epoch, change),
                Message::Retire(partition, epoch) => keeper.retire(post, partition, epoch),
            }
        }
    }

    pub(crate) fn answer(&mut self, from: NodeId, call: Call) -> Reply {
        match call {
            Call::Install(partition, epoch, ..) => self.follow(partition, epoch),
            Call::Report(ref wanted) => wanted.iter().for_each(|(it, epoch)| self.follow(*it, *epoch)),
            Call::Pins(key) | Call::LingeringPins(key) | Call::Writer(key) | Call::LastWriter(key) => {
                let partition = self.post.placement.partition_of(key);
                if self.post.first_keeper(partition) != Some(self.post.me) {
                    self.post.tell_of_detour(from, Pace::Urgent, partition);
                }
            }
            Call::InUse(partition) if !self.post.keepers(partition).contains(&self.post.me) => {
                self.post.tell_of_detour(from, Pace::Urgent, partition);
            }
            _ => {}
        }
        let Self { cache, keeper, post } = self;
        let reply = match call {
            Call::Seal(partition, epoch) => keeper.seal(post, partition, epoch).map(Reply::Table),
            Call::Install(partition, epoch, keepers, table) => {
                keeper.install(post, Plan { partition, epoch, keepers }, &table).map(|()| Reply::Installed)
            }
            Call::Report(wanted) => {
                let report = |(partition, epoch)| {
                    // If it was the disk's record that was lost, the old keepers are still at work.
                    keeper.seal_before(post, partition, epoch);
                    cache.report(post, partition, epoch)
                };
                wanted.into_iter().map(report).collect::<Option<_>>().map(Reply::Tables)
            }
            // This one takes time, so `node` answers it.
            Call::Census(..) => None,
            Call::Pins(key) => keeper.pins(post, from, key).map(|(epoch, nodes)| Reply::Pins(epoch, nodes)),
            Call::LingeringPins(key) => {
                keeper.lingering_pins(post, key).map(|(epoch, nodes)| Reply::Pins(epoch, nodes))
            }
            Call::Writer(key) => keeper.writer(post, key).map(|(epoch, nodes)| Reply::Pins(epoch, nodes)),
            Call::LastWriter(key) => (keeper.writer(post, key))
                .map(|(epoch, _)| Reply::Pins(epoch, Vec::from_iter(post.last_writers.get(key)))),
            Call::Overdue(key, ticket) => keeper.hasten(post, from, key, ticket).map(|()| Reply::Present),
            Call::Present => Some(Reply::Present),
            Call::InUse(partition) => keeper.in_use(partition).map(Reply::InUse),
            Call::IsVoid(key) => Some(Reply::IsVoid(cache.downconvert_if_void(post, key))),
            Call::HasPin(key) => Some(Reply::HasPin(cache.holds_or_pins(key))),
            Call::IsInUse(key) => Some(Reply::HasPin(cache.is_pinned(key))),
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
    use crate::message::Urge;
    use crate::{Key, Mode};

    #[test]
    fn an_epoch_that_overtook_a_rebuild_grants_nothing_and_is_renewed() {
        let mut state = State::new(NODES[0], 1, Config::default());
        let key = Key { space: 0, id: 1, serial: 0, born: None };
        adopt(&mut state, [Active, Suspect, Suspect, Suspect]);
        let partition = state.keeper.begin_takeover().unwrap();
        let Plan { epoch, keepers, .. } = state.keeper.plan(&state.post, partition).unwrap();

        // In a view that this node skips, another begins a rebuild and gets no further than the report.
        adopt(&mut state, [Active, Suspect, Suspect, Suspect]);
        adopt(&mut state, [Active, Suspect, Suspect, Suspect]);
        state.answer(NODES[1], Call::Report(vec![(Partition(0), Epoch { view: 2, detour: 0 })]));
        state.answer(NODES[0], Call::Install(partition, epoch, keepers, Default::default()));
        state.keeper.recorded(&mut state.post, partition, epoch);
        assert!(state.keeper.plan(&state.post, partition).is_none());

        let want = Want { mode: Mode::Exclusive, urge: Urge::Always, patient: true };
        state.cache.enqueue(&mut state.post, key, want, Instant::ZERO);
        for _ in 0..50 {
            work(&mut state);
            state.cache.tick(&mut state.post, Instant::ZERO);
        }
        assert_eq!((state.cache.holds(key), state.post.stats.takeovers), (Some(Mode::Exclusive), 2));
    }
}
