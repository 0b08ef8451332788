//! A cluster is upgraded one node at a time, under load, and a release that is too far off stays out.

use std::path::Path;
use std::process::Command;
use std::sync::Arc;

use allmend_format::{Feature, Protocols};

use super::rig::{Rig, crash, json, setup, slots};
use crate::common::{Node, Setup, use_release};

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

/// `scripts/test` builds it from the history.
const PREVIOUS: &str = concat!(env!("CARGO_TARGET_TMPDIR"), "/../tools/bin/allmend-c7713e51");

/// Nodes of the previous release under load, on a volume that it has made.
fn previous_release(nodes: usize) -> Option<Rig> {
    if !Path::new(PREVIOUS).exists() {
        allmend_env::skipped("there is no build of the previous release");
        return None;
    }
    Some(Rig::new(nodes, Setup { first_release: Some(PREVIOUS.into()), ..setup() }))
}

fn as_previous(command: &mut Command) {
    use_release(command, PREVIOUS.as_ref());
}

fn new_features_are(rig: &Rig, state: &str) -> bool {
    let listed = rig.farm.must(["features", "list", &rig.farm.url(), "--json"]);
    let mut features: Vec<serde_json::Value> = serde_json::from_value(json(&listed)).unwrap();
    features.retain(|feature| Feature::REQUIRED.iter().all(|old| feature["name"] != old.about().name));
    !features.is_empty() && features.iter().all(|feature| feature["state"] == state)
}

#[test]
fn the_previous_release_is_replaced_one_node_at_a_time_and_then_features_are_turned_on() {
    let Some(rig) = previous_release(4) else { return };
    let enable = || rig.farm.run(["features", "enable", &rig.farm.url(), "all"]);
    for life in rig.living() {
        enable().expect_refusal(&format!("(node{})", life.index));
        assert!(new_features_are(&rig, "off"));
        life.doom();
        if life.index % 2 == 0 {
            life.leave()
        } else {
            life.kill()
        }
        rig.await_recovery(&life);
        rig.mount(life.index);
        rig.work(20);
    }
    enable().expect_success();
    assert!(new_features_are(&rig, "on"));
    let refused = rig.farm.spawn(4, as_previous);
    refused.wait_for_log("upgrade it");
    assert!(!refused.wait().success());

    let (victim, _) = rig.victim_and_survivors();
    victim.crash();
    rig.await_recovery(&victim);
    rig.work(20);
    rig.finish();
}

#[test]
fn each_release_replays_the_journals_of_the_other_until_a_feature_is_turned_on() {
    let Some(rig) = previous_release(2) else { return };
    for release in [(|_| {}) as fn(&mut Command), as_previous] {
        crash(&rig.living());
        (0..2).for_each(|index| drop(rig.admit(index, rig.farm.spawn(index, release))));
        rig.work(20);
    }
    crash(&rig.living());
    rig.farm.run(["features", "enable", &rig.farm.url(), "snapshot"]).expect_refusal("drain-marks");
    // With nobody left, the command joins by itself.
    rig.farm.must(["features", "enable", &rig.farm.url(), "all"]);
    rig.count_tenant();
    assert!(new_features_are(&rig, "on"));
    (0..2).for_each(|index| drop(rig.mount(index)));
    rig.work(20);
    rig.finish();
}
