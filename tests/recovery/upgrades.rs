//! A cluster is upgraded one node at a time, under load, and a release that is too far off stays out.

use std::sync::Arc;

use allmend_format::Protocols;

use super::rig::{Rig, setup, slots};
use crate::common::Node;

/// Starts a release that speaks from `oldest` to `newest` versions past this one's newest.
fn spawn_release(rig: &Rig, index: usize, (oldest, newest): (u16, u16)) -> Arc<Node> {
    let now = Protocols::SPOKEN.newest;
    let protocols = Protocols { oldest: now + oldest, newest: now + newest };
    rig.farm.spawn(index, |command| _ = command.args(["--protocols", &protocols.to_string()]))
}

#[test]
fn two_releases_work_side_by_side_while_the_nodes_are_upgraded_in_turn() {
    let rig = Rig::new(4, setup());
    for (release, too_new) in [((0, 1), (1, 2)), ((1, 2), (2, 2))] {
        for life in rig.living() {
            // One node of the older release is enough to keep it out.
            let refused = spawn_release(&rig, 4, too_new);
            refused.wait_for_log("upgrade by way of");
            assert!(!refused.wait().success());

            life.doom();
            if life.index % 2 == 0 {
                life.leave()
            } else {
                life.kill()
            }
            rig.admit(life.index, spawn_release(&rig, life.index, release));
            rig.await_recovery(&life);
            rig.work(20);
        }
    }
    let status = rig.status();
    let newest = slots(&status).filter_map(|slot| slot["protocols"]["newest"].as_u64());
    assert_eq!(newest.collect::<Vec<_>>(), [u64::from(Protocols::SPOKEN.newest) + 2; 4]);
    rig.finish();
}
