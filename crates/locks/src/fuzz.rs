//! The entry point for fuzzing what a node makes of its peers' bytes.

use allmend_cluster::{Member, Standing, View};
use allmend_env::Instant;
use allmend_format::{NodeId, Slot};

use crate::cache::{Downconvert, Want};
use crate::message::{Call, Epoch, Insistence};
use crate::placement::Partition;
use crate::state::State;
use crate::{Config, Key, Mode, Stats};

pub(crate) const NODES: [NodeId; 4] = [node(0), node(1), node(2), node(3)];
const PARTITIONS: u16 = 4;

const fn node(slot: u16) -> NodeId {
    NodeId { slot: Slot(slot), generation: 1 }
}

/// Feeds `bytes` to a node that masters, holds and waits for locks. It must not panic, and every takeover must end.
///
/// The bytes are cut into parcels: a byte that chooses the sender and what the parcel is, a length, and
/// a body. Between parcels the node's own work is done, so that the next meets a new state. Some
/// parcels arrive in the middle of takeovers, which go on afterwards in whatever view there is by then.
pub fn messages(bytes: &[u8]) {
    feed(bytes, false);
    feed(bytes, true);
}

/// Runs the parcels once. `with_void` makes some of each view's suspects void, beside whatever the others are.
fn feed(mut bytes: &[u8], with_void: bool) {
    let mut state = State::new(NODES[0], PARTITIONS, Config { cached_max: 4 });
    adopt(&mut state, [Standing::Active; 4]);
    for id in 0..4 {
        let key = Key { space: 0, id, serial: 0, born: None };
        let born = Key { born: Some(NODES[0]), ..key };
        state.cache.create(&mut state.outbox, born);
        state.cache.drop_guard(&mut state.outbox, born, Mode::Exclusive);
        let want = Want { mode: Mode::Shared, insistence: Insistence::Always, patient: true };
        state.cache.enqueue(&mut state.outbox, key, want, Instant::ZERO);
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
                // Two bits of the length give a node's standing, and a spare bit of the choice voids a suspect.
                let standing = |(shift, void_bit): (u8, u8)| match length >> shift & 3 {
                    0 => Standing::Active,
                    1 if with_void && choice >> void_bit & 1 == 1 => Standing::Void,
                    1 => Standing::Suspect,
                    2 => Standing::Leaving,
                    _ => Standing::Expired,
                };
                adopt(&mut state, [(0, 0), (2, 1), (4, 5), (6, 6)].map(standing));
            }
            2 => {
                state.outbox.tick();
                state.cache.tick(&mut state.outbox, Instant::ZERO);
                let (to_sweep, to_audit) = state.master.take_chores();
                to_sweep.into_iter().for_each(|partition| state.master.sweep(&state.outbox, partition));
                to_audit.into_iter().for_each(|partition| state.master.audit(&mut state.outbox, partition));
            }
            _ => state.receive(from, body),
        }
        interrupted.into_iter().for_each(|attempt| finish_takeover(&mut state, attempt));
    }

    // Whatever has been said, a node that a newer view leaves alone comes to master every partition.
    adopt(&mut state, [Standing::Active, Standing::Expired, Standing::Expired, Standing::Expired]);
    work(&mut state);
    let mut stats = Stats::default();
    state.master.gauge(&mut stats);
    assert_eq!(stats.taking_over, 0, "a takeover was never begun");
}

pub(crate) fn adopt(state: &mut State, standings: [Standing; 4]) {
    let members =
        NODES.into_iter().zip(standings).map(|(node, standing)| Member { node, standing }).collect();
    state.adopt(&View { number: state.outbox.placement.view_number + 1, members });
}

/// Takes one step with everything that is due, as if the disk and the holder answered at once.
pub(crate) fn work(state: &mut State) {
    for (to, batch) in state.outbox.take_urgent() {
        if to == NODES[0] {
            state.receive(to, &batch);
        }
    }
    for Downconvert { key, .. } in state.cache.take_downconverts() {
        state.cache.downconverted(&mut state.outbox, key, Some("lvb".into()));
    }
    while let Some(partition) = state.master.begin_takeover() {
        complete_takeover(state, partition);
    }
}

/// Takes the takeovers that are due as far as the write to the disk.
fn begin_takeovers(state: &mut State) -> Vec<(Partition, Epoch)> {
    let due: Vec<_> = std::iter::from_fn(|| state.master.begin_takeover()).collect();
    due.into_iter().filter_map(|partition| Some((partition, install(state, partition)?))).collect()
}

/// The write has returned. If its epoch has been overtaken meanwhile, the takeover tries again.
fn finish_takeover(state: &mut State, (partition, epoch): (Partition, Epoch)) {
    state.master.recorded(&mut state.outbox, partition, epoch);
    complete_takeover(state, partition);
}

/// An attempt that nothing disturbs must be the last.
fn complete_takeover(state: &mut State, partition: Partition) {
    let Some(epoch) = install(state, partition) else { return };
    state.master.recorded(&mut state.outbox, partition, epoch);
    assert!(state.master.plan(&state.outbox, partition).is_none(), "the takeover of {partition:?} goes on");
}

/// `None` if the takeover is over.
fn install(state: &mut State, partition: Partition) -> Option<Epoch> {
    let plan = state.master.plan(&state.outbox, partition)?;
    state.answer(NODES[0], Call::Install(partition, plan.epoch, plan.replica_set, Default::default()));
    Some(plan.epoch)
}
