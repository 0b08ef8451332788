//! The entry point for fuzzing what a node makes of its peers' bytes.

use allmend_cluster::{Member, Standing, View};
use allmend_env::Instant;
use allmend_format::{NodeId, Slot};

use crate::cache::{Job, Want};
use crate::message::{Call, Urge};
use crate::state::State;
use crate::{Config, Key, Mode};

pub(crate) const NODES: [NodeId; 4] = [node(0), node(1), node(2), node(3)];
const PARTITIONS: u16 = 4;

const fn node(slot: u16) -> NodeId {
    NodeId { slot: Slot(slot), generation: 1 }
}

/// Feeds `bytes` to a node that keeps, holds and waits for locks. It must not panic.
///
/// The bytes are cut into parcels: a byte that chooses the sender and what the parcel is, a length, and
/// a body. Between parcels the node's own work is done, so that the next meets a new state.
pub fn messages(mut bytes: &[u8]) {
    let mut state = State::new(NODES[0], PARTITIONS, Config { cached_max: 4 });
    adopt(&mut state, [Standing::Active; 4]);
    for id in 0..4 {
        let key = Key { space: 0, id, serial: 0, born: None };
        let born = Key { born: Some(NODES[0]), ..key };
        state.cache.create(&mut state.post, born);
        state.cache.drop_guard(&mut state.post, born, Mode::Exclusive);
        let want = Want { mode: Mode::Shared, urge: Urge::Always, patient: true };
        state.cache.enqueue(&mut state.post, key, want, Instant::ZERO);
    }
    while let [choice, length, rest @ ..] = bytes {
        let body;
        (body, bytes) = rest.split_at(rest.len().min(usize::from(*length)));
        let from = NODES[usize::from(choice % 4)];
        work(&mut state);
        match choice / 4 % 8 {
            0 => drop(postcard::from_bytes(body).map(|call| state.answer(from, call))),
            1 => {
                let standings = [Standing::Active, Standing::Suspect, Standing::Leaving, Standing::Expired];
                adopt(&mut state, [0, 2, 4, 6].map(|shift| standings[usize::from(length >> shift & 3)]));
            }
            2 => {
                state.post.tick();
                state.cache.tick(&mut state.post, Instant::ZERO);
                let (to_sweep, to_audit) = state.keeper.take_chores();
                to_sweep.into_iter().for_each(|partition| state.keeper.sweep(&state.post, partition));
                to_audit.into_iter().for_each(|partition| state.keeper.audit(&mut state.post, partition));
            }
            _ => state.receive(from, body),
        }
    }
}

pub(crate) fn adopt(state: &mut State, standings: [Standing; 4]) {
    let members =
        NODES.into_iter().zip(standings).map(|(node, standing)| Member { node, standing }).collect();
    state.adopt(&View { number: state.post.placement.view_number + 1, members });
}

/// Takes one step with everything that is due, as if the disk and the holder answered at once.
pub(crate) fn work(state: &mut State) {
    for (to, batch) in state.post.take_urgent() {
        if to == NODES[0] {
            state.receive(to, &batch);
        }
    }
    for Job { key, .. } in state.cache.take_jobs() {
        state.cache.surrendered(&mut state.post, key, Some("value".into()));
    }
    while let Some(partition) = state.keeper.begin_takeover() {
        // A real takeover that does not succeed waits for the next view.
        for _ in 0..2 {
            let Some(plan) = state.keeper.plan(&state.post, partition) else { break };
            state.answer(NODES[0], Call::Install(partition, plan.epoch, plan.keepers, Default::default()));
            state.keeper.recorded(&mut state.post, partition, plan.epoch);
        }
    }
}
