//! The values that holders have sent. Each is kept until its key is next granted exclusively.
//!
//! Each spares every later reader a read from the disk. Those asked for least recently make room, in whichever partition:
//! keys that were made in a row share one, so a few partitions have most of the values that are wanted.

use bytes::Bytes;
use hashlink::LinkedHashMap;
use rustc_hash::FxBuildHasher;

use crate::Key;

/// How much a node keeps.
const BYTES_MAX: usize = 16 << 20;

/// Names one arbiter of this node. A value is good only for the one that took it, since no other has seen every writer since.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub(super) struct Term(u64);

#[derive(Default)]
pub(crate) struct Values {
    by_use: LinkedHashMap<Key, (Term, Bytes), FxBuildHasher>,
    bytes: usize,
    last_term: Term,
}

impl Values {
    pub(super) fn begin_term(&mut self) -> Term {
        self.last_term.0 += 1;
        self.last_term
    }

    /// Keeps a copy, since `value` may be a small part of a large message.
    pub(super) fn insert(&mut self, term: Term, key: Key, value: &[u8]) {
        self.remove(term, key);
        self.by_use.insert(key, (term, Bytes::copy_from_slice(value)));
        self.bytes += cost(value);
        while self.bytes > BYTES_MAX
            && let Some((_, (_, oldest))) = self.by_use.pop_front()
        {
            self.bytes -= cost(&oldest);
        }
    }

    pub(super) fn get(&mut self, term: Term, key: Key) -> Option<Bytes> {
        self.by_use.to_back(&key).filter(|(its, _)| *its == term).map(|(_, value)| value.clone())
    }

    pub(super) fn remove(&mut self, term: Term, key: Key) -> Option<Bytes> {
        let (its, value) = self.by_use.remove(&key)?;
        self.bytes -= cost(&value);
        (its == term).then_some(value)
    }
}

fn cost(value: &[u8]) -> usize {
    value.len() + size_of::<(Key, Term, Bytes)>()
}

#[cfg(test)]
mod tests {
    use allmend_cluster::Standing::{self, Active, Leaving, Suspect, Void};
    use allmend_cluster::{Member, View};
    use allmend_format::NodeId;

    use super::*;
    use crate::births::Births;
    use crate::fuzz::{NODES, adopt, work};
    use crate::key::{Level, Mode};
    use crate::message::{self, Change, Epoch, Message, Request, Ticket, ToHolder, ToKeeper, Urge};
    use crate::placement::Partition;
    use crate::state::State;

    const CREATOR: NodeId = NODES[1];
    const OTHER: NodeId = NODES[2];
    const KEY: Key = Key { space: 1, id: 1, serial: 0, born: Some(CREATOR) };

    /// The only keeper, since the other nodes are leaving.
    struct Keeper {
        state: State,
        last_ticket: u64,
    }

    impl Keeper {
        fn new() -> Self {
            let mut keeper = Self { state: State::new(NODES[0], 1, Default::default()), last_ticket: 0 };
            keeper.sees([Active, Leaving, Leaving, Leaving]);
            keeper
        }

        fn sees(&mut self, standings: [Standing; 4]) {
            adopt(&mut self.state, standings);
            work(&mut self.state);
        }

        fn route(&self) -> Epoch {
            self.state.post.epoch(Partition(0))
        }

        fn hears(&mut self, from: NodeId, news: ToKeeper) {
            self.state.receive(from, &message::encode(&Message::ToKeeper(KEY, news)));
        }

        fn gets_value_of_creator(&mut self, named: Epoch) {
            let value = Some((named, "the creator's".into()));
            self.hears(CREATOR, ToKeeper::Release { ticket: Ticket::BIRTH, level: Level::Shared, value });
        }

        fn is_asked(&mut self, mode: Mode) {
            self.last_ticket += 1;
            self.hears(
                OTHER,
                ToKeeper::Request(Request { ticket: Ticket(self.last_ticket), mode, urge: Urge::Always }),
            );
        }

        fn is_released(&mut self) {
            self.hears(
                OTHER,
                ToKeeper::Release { ticket: Ticket(self.last_ticket), level: Level::Nothing, value: None },
            );
        }

        /// The value of the grant that it has just made.
        fn granted(&mut self) -> Option<Bytes> {
            let batches = self.state.post.take_urgent();
            let mut messages = batches.iter().flat_map(|(_, batch)| message::decode_all(batch).flatten());
            let value = |message| match message {
                Message::ToHolder(.., ToHolder::Grant(_, grant, _)) => Some(grant.value),
                _ => None,
            };
            messages.find_map(value).expect("there has been no grant")
        }

        fn reads_watermark(&mut self) {
            let mut births = Births::default();
            births.hold(KEY);
            births.settle(KEY);
            self.state.post.learn_watermarks(births.take_news(CREATOR).unwrap().clone());
            self.state.keeper.reconsider(&mut self.state.post);
        }

        /// The creator is void for a while, and another node changes what the lock covers.
        fn lets_a_writer_pass(&mut self) {
            self.sees([Active, Void, Leaving, Leaving]);
            self.is_asked(Mode::Exclusive);
            self.reads_watermark();
            self.granted();
            self.sees([Active, Leaving, Leaving, Leaving]);
            self.is_released();
        }
    }

    #[test]
    fn a_late_answer_of_a_creator_that_a_writer_has_passed_gives_no_value() {
        let mut keeper = Keeper::new();
        let recalled_in = keeper.route();
        keeper.is_asked(Mode::Shared);
        keeper.lets_a_writer_pass();
        keeper.is_asked(Mode::Shared);
        keeper.gets_value_of_creator(recalled_in);
        assert_eq!(keeper.granted(), None);
    }

    #[test]
    fn an_offer_counts_only_in_the_view_in_which_it_was_made() {
        let mut keeper = Keeper::new();
        let made_in = keeper.route();
        keeper.gets_value_of_creator(made_in);
        keeper.is_asked(Mode::Shared);
        assert_eq!(keeper.granted().unwrap(), "the creator's");
        keeper.lets_a_writer_pass();
        keeper.gets_value_of_creator(made_in);
        keeper.is_asked(Mode::Shared);
        assert_eq!(keeper.granted(), None);
    }

    #[test]
    fn a_creator_that_was_silent_when_its_last_reader_went_is_told_that_it_is_listed() {
        let mut keeper = Keeper::new();
        keeper.gets_value_of_creator(keeper.route());
        keeper.is_asked(Mode::Shared);
        keeper.granted();
        keeper.sees([Active, Suspect, Leaving, Leaving]);
        keeper.is_released();
        keeper.state.post.tick();
        let audit = ToHolder::Audit(Ticket::BIRTH, Level::Shared);
        let told = message::encode(&Message::ToHolder(KEY, Epoch { view: 1, detour: 0 }, audit));
        assert_eq!(keeper.state.post.take_urgent(), [(CREATOR, told)]);
    }

    #[test]
    fn a_table_that_lists_only_a_dead_node_leaves_the_key_with_its_creator() {
        // An earlier version's first keeper, which had not seen that death, has dropped the creator's row.
        let mut keeper = Keeper::new();
        let member = |(node, standing)| Member { node, standing, traits: Default::default() };
        let members = NODES.into_iter().zip([Active, Leaving, Leaving]).map(member).collect();
        keeper.state.adopt(&View { number: 2, members, retained: vec![NODES[3]], ..View::default() });
        let row = Change::Set(NODES[3], Ticket(1), Level::Shared);
        keeper
            .state
            .receive(OTHER, &message::encode(&Message::Change(KEY, Epoch { view: 1, detour: 0 }, row)));
        keeper.is_asked(Mode::Exclusive);
        assert_eq!(Vec::from_iter(keeper.state.post.take_urgent().into_iter().map(|(to, _)| to)), [CREATOR]);
    }

    #[test]
    fn a_keeper_that_has_its_partition_again_has_no_values_for_it() {
        let mut keeper = Keeper::new();
        keeper.gets_value_of_creator(keeper.route());
        keeper.sees([Suspect, Leaving, Leaving, Active]);
        keeper.sees([Active, Suspect, Leaving, Leaving]);
        keeper.is_asked(Mode::Shared);
        keeper.reads_watermark();
        assert_eq!(keeper.granted(), None);
    }

    #[test]
    fn the_values_that_were_asked_for_longest_ago_make_room() {
        let (mut values, value) = (Values::default(), vec![0; BYTES_MAX / 4]);
        let (term, key) = (values.begin_term(), |id| Key { id, ..KEY });
        for id in 0..5 {
            values.insert(term, key(id), &value);
            values.get(term, key(0));
        }
        assert_eq!(
            [0, 1, 2, 3, 4].map(|id| values.get(term, key(id)).is_some()),
            [true, false, false, true, true]
        );
    }
}
