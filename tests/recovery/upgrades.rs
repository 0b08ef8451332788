//! A cluster is upgraded one node at a time, under load, and a release that is too far off stays out.

use std::path::{Path, PathBuf};
use std::sync::Arc;

use allmend_format::{Feature, Protocols};

use super::rig::{Life, Rig, crash, json, setup, slots};
use crate::common::releases::{OLDEST, PREVIOUS, release};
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

/// Nodes of an earlier `commit` under load, on a volume that it has made, and its program.
fn cluster_of(commit: &str, nodes: usize) -> Option<(Rig, PathBuf)> {
    let program = release(commit)?;
    Some((Rig::new(nodes, Setup { first_release: Some(program.clone()), ..setup() }), program))
}

fn mount_as(rig: &Rig, index: usize, program: &Path) -> Arc<Life> {
    rig.admit(index, rig.farm.spawn(index, |command| use_release(command, program)))
}

fn new_features_are(rig: &Rig, state: &str) -> bool {
    let listed = rig.farm.must(["features", "list", &rig.farm.url(), "--json"]);
    let mut features: Vec<serde_json::Value> = serde_json::from_value(json(&listed)).unwrap();
    features.retain(|feature| Feature::REQUIRED.iter().all(|old| feature["name"] != old.about().name));
    !features.is_empty() && features.iter().all(|feature| feature["state"] == state)
}

#[test]
fn the_oldest_release_is_replaced_one_node_at_a_time_and_then_features_are_turned_on() {
    let Some((rig, old)) = cluster_of(OLDEST, 4) else { return };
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
    let refused = rig.farm.spawn(4, |command| use_release(command, &old));
    refused.wait_for_log("upgrade it");
    assert!(!refused.wait().success());

    let (victim, _) = rig.victim_and_survivors();
    victim.crash();
    rig.await_recovery(&victim);
    rig.work(20);
    rig.finish();
}

#[test]
fn the_previous_release_is_restarted_one_node_at_a_time_while_old_and_new_nodes_are_killed() {
    let Some((rig, old)) = cluster_of(PREVIOUS, 4) else { return };
    let life_of = |index| rig.living().into_iter().find(|life| life.index == index).unwrap();
    let kill = |index, mount: &dyn Fn() -> Arc<Life>| {
        let life = life_of(index);
        let orphans = life.hold_orphans(5, 9000);
        life.crash();
        drop(orphans);
        rig.await_recovery(&life);
        rig.audit(&life);
        mount();
        rig.work(20);
    };
    for index in 0..4 {
        let life = life_of(index);
        life.doom();
        life.leave();
        rig.mount(index);
        rig.work(20);
        // The first node is new, and the last one still old.
        if index < 3 {
            kill(3, &|| mount_as(&rig, 3, &old));
            kill(0, &|| rig.mount(0));
        }
    }
    rig.finish();
}

#[test]
fn a_node_of_protocol_10_neither_joins_this_release_nor_is_joined_by_it() {
    let Some(old) = release(OLDEST) else { return };
    let rig = Rig::new(1, Setup { first_release: Some(old.clone()), ..setup() });
    let spawn_dropped =
        |index| rig.farm.spawn(index, |command| use_release(command.args(["--protocols", "8-10"]), &old));
    let replace_first = |next: &dyn Fn() -> Arc<Node>| {
        let (life, _) = rig.victim_and_survivors();
        life.doom();
        life.leave();
        rig.admit(0, next());
    };
    let expect_refused = |node: Arc<Node>, theirs: &str| {
        assert!(!node.wait().success());
        let line = node.wait_for_log("upgrade by way of");
        assert!(line.contains(&format!("speaks versions {theirs} of the protocol")), "{line}");
        rig.work(5);
    };
    replace_first(&|| spawn_dropped(0));
    expect_refused(rig.farm.spawn(1, |_| {}), "8-10");
    replace_first(&|| rig.farm.spawn(0, |_| {}));
    expect_refused(spawn_dropped(1), &Protocols::SPOKEN.to_string());
    rig.mount(1);
    rig.finish();
}

/// Has this release replay the journals of the `old` one, and then the other way round.
fn replay_each_others_journals(rig: &Rig, old: &Path) {
    for program in [env!("CARGO_BIN_EXE_allmend").as_ref(), old] {
        crash(&rig.living());
        (0..2).for_each(|index| drop(mount_as(rig, index, program)));
        rig.work(20);
    }
}

#[test]
fn this_release_and_the_previous_one_replay_each_others_journals() {
    let Some((rig, old)) = cluster_of(PREVIOUS, 2) else { return };
    replay_each_others_journals(&rig, &old);
    rig.finish();
}

#[test]
fn so_do_this_and_the_oldest_until_a_feature_is_turned_on() {
    let Some((rig, old)) = cluster_of(OLDEST, 2) else { return };
    replay_each_others_journals(&rig, &old);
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
