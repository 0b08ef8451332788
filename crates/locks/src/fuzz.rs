//! The entry point for fuzzing what a node makes of its peers' bytes.

use allmend_cluster::{Member, Standing, View};
use allmend_env::Instant;
use allmend_format::{NodeId, Slot};

use crate::cache::{Job, Want};
use crate::message::{Call, Epoch, Urge};
use crate::placement::Partition;
use crate::state::State;
use crate::{Config, Key, Mode, Stats};

pub(crate) const NODES: [NodeId; 4] = [node(0), node(1), node(2), node(3)];
const PARTITIONS: u16 = 4;

const fn node(slot: u16) -> NodeId {
    NodeId { slot: Slot(slot), generation: 1 }
}

/// Feeds `bytes` to a node that keeps, holds and waits for locks. It must not panic, and every takeover must end.
///
/// The bytes are cut into parcels: a byte that chooses the sender and what the parcel is, a length, and
/// a body. Between parcels the node's own work is done, so that the next meets a new state. Some
/// parcels arrive in the middle of takeovers, which go on afterwards in whatever view there is by then.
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
        let interrupted = if choice / 32 == 7 { begin_takeovers(&mut state) } else { Vec::new() };
        work(&mut state);
        match choice / 4 % 8 {
            0 => drop(postcard::from_bytes(body).map(|call| state.answer(from, call))),
            1 => {
                let third = |shift: u8| {
                    [Standing::Leaving, Standing::Void]
                        [usize::from((choice / 32 * 2 + choice % 2) >> (shift / 2) & 1)]
                };
                let standings =
                    |shift| [Standing::Active, Standing::Suspect, third(shift), Standing::Expired];
                adopt(
                    &mut state,
                    [0, 2, 4, 6].map(|shift| standings(shift)[usize::from(length >> shift & 3)]),
                );
            }
            2 => {
                state.post.tick();
                state.cache.tick(&mut state.post, Instant::ZERO);
                let (to_sweep, to_audit) = state.keeper.take_chores();
                to_sweep.into_iter().for_each(|partition| state.keeper.sweep(&mut state.post, partition));
                to_audit.into_iter().for_each(|partition| state.keeper.audit(&mut state.post, partition));
            }
            _ => state.receive(from, body),
        }
        interrupted.into_iter().for_each(|attempt| finish_takeover(&mut state, attempt));
    }

    // Whatever has been said, a node that a newer view leaves alone comes to keep every partition.
    adopt(&mut state, [Standing::Active, Standing::Expired, Standing::Expired, Standing::Expired]);
    work(&mut state);
    let mut stats = Stats::default();
    state.keeper.gauge(&mut stats);
    assert_eq!(stats.taking_over, 0, "a takeover was never begun");
}

pub(crate) fn adopt(state: &mut State, standings: [Standing; 4]) {
    let members = NODES
        .into_iter()
        .zip(standings)
        .map(|(node, standing)| Member { node, standing, traits: Default::default() })
        .collect();
    state.adopt(&View { number: state.post.placement.view_number + 1, members, ..View::default() });
}

/// Takes one step with everything that is due, as if the disk and the holder answered at once.
pub(crate) fn work(state: &mut State) {
    for (to, batch) in state.post.take_urgent() {
        if to == NODES[0] {
            state.receive(to, &batch);
        }
    }
    for recall in state.cache.take_first_recalls() {
        state.cache.answer_first_recall(&mut state.post, recall, Some("value".into()));
    }
    for key in state.cache.take_offers_due() {
        state.cache.offer(&mut state.post, key, "value".into());
    }
    for Job { key, .. } in state.cache.take_jobs() {
        state.cache.downconverted(&mut state.post, key, Some("value".into()));
    }
    while let Some(partition) = state.keeper.begin_takeover() {
        complete_takeover(state, partition);
    }
}

/// Takes the takeovers that are due as far as the write to the disk.
fn begin_takeovers(state: &mut State) -> Vec<(Partition, Epoch)> {
    let due: Vec<_> = std::iter::from_fn(|| state.keeper.begin_takeover()).collect();
    due.into_iter().filter_map(|partition| Some((partition, install(state, partition)?))).collect()
}

/// The write has returned. If its epoch has been overtaken meanwhile, the takeover tries again.
fn finish_takeover(state: &mut State, (partition, epoch): (Partition, Epoch)) {
    state.keeper.recorded(&mut state.post, partition, epoch);
    complete_takeover(state, partition);
}

/// An attempt that nothing disturbs must be the last.
fn complete_takeover(state: &mut State, partition: Partition) {
    let Some(epoch) = install(state, partition) else { return };
    state.keeper.recorded(&mut state.post, partition, epoch);
    assert!(state.keeper.plan(&state.post, partition).is_none(), "the takeover of {partition:?} goes on");
}

/// `None` if the takeover is over.
fn install(state: &mut State, partition: Partition) -> Option<Epoch> {
    let plan = state.keeper.plan(&state.post, partition)?;
    state.answer(NODES[0], Call::Install(partition, plan.epoch, plan.keepers, Default::default()));
    Some(plan.epoch)
}
