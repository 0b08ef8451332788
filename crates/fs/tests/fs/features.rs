//! Turning features on: whoever dies or joins at whichever step, no node relies on one that a member has not seen.

use std::time::Duration;

use allmend_env::sim::Fault;
use allmend_env::{Task, sleep};
use allmend_format::{Feature, Features};
use allmend_fs::{Config, VolumeError};

use crate::growth::{strike_at, superblock, victim_and_survivor};
use crate::rig::*;
use crate::upgrades::set_features;

const FEATURE: Feature = Feature::StrongSums;

/// Each with how often it has been passed before, when two nodes are mounted.
const STEPS: [(&str, u32); 10] = [
    ("fs.features.before_announcing", 0),
    ("fs.superblock.after_copy", 0),
    ("fs.grow.before_telling", 0),
    ("fs.grow.before_learning", 0),
    ("fs.grow.before_learning", 1),
    ("fs.features.before_activating", 0),
    ("fs.superblock.after_copy", 1),
    ("fs.grow.before_telling", 1),
    ("fs.grow.before_learning", 2),
    ("fs.grow.before_learning", 3),
];

fn on_volume_without_features(test: impl AsyncFnOnce(&Rig)) {
    on_volume(256 * MIB, async |rig| {
        set_features(rig, Features::default());
        test(rig).await;
    });
}

fn enable(node: &Node) -> Task<Result<(), VolumeError>> {
    node.run(async |fs| fs.enable_features(Feature::ALL).await)
}

async fn mount_older(rig: &Rig) -> Node {
    let mut config = Config::default();
    config.cluster.name = "elder".into();
    config.cluster.protocols.newest = FEATURE.about().protocol - 1;
    rig.mount_with(config).await
}

#[test]
fn a_survivor_finishes_whoever_dies_at_whichever_step() {
    for (step, fault) in STEPS.into_iter().flat_map(|step| [(step, Fault::Kill), (step, Fault::PowerOff)]) {
        on_volume_without_features(async |rig| {
            let nodes = [rig.mount().await, rig.mount().await];
            let file = nodes[0].run(async |fs| put(fs, fs.root(), "frame", b"pixels").await.unwrap()).await;
            let victim = strike_at(step, fault);
            enable(&nodes[0]);
            let (victim, survivor) = victim_and_survivor(&nodes, victim.await);
            rig.kill(victim);
            enable(survivor).await.unwrap();
            assert_eq!(superblock(rig).features, Features::OF_NEW_VOLUMES, "{step:?}");
            for node in [survivor, &rig.mount().await] {
                assert!(node.fs().cluster().has_feature(FEATURE));
                assert_eq!(node.run(async move |fs| contents(fs, file).await).await, b"pixels");
            }
        });
    }
}

#[test]
fn members_take_up_a_feature_whose_enabler_died_before_telling_them_that_it_is_on() {
    on_volume_without_features(async |rig| {
        let (enabler, member) = (rig.mount().await, rig.mount().await);
        let death = strike_at(("fs.grow.before_telling", 1), Fault::PowerOff);
        enable(&enabler);
        death.await;
        rig.kill(&enabler);
        sleep(Duration::from_secs(1)).await;
        assert_eq!(
            [superblock(rig).features, member.fs().cluster().features()],
            [Features::OF_NEW_VOLUMES; 2]
        );
    });
}

#[test]
fn no_node_relies_on_a_feature_before_a_slow_member_or_a_newcomer_has_seen_it() {
    for step in STEPS {
        on_volume_without_features(async |rig| {
            let mut nodes = vec![rig.mount().await, rig.mount().await];
            let delayed = strike_at(step, Fault::Delay(Duration::from_secs(2)));
            let enabled = enable(&nodes[0]);
            delayed.await;
            nodes.push(rig.mount().await);
            let known = || nodes.iter().map(|node| node.fs().cluster().features());
            for _ in 0..3000 {
                let is_active = superblock(rig).features.is_active(FEATURE);
                assert!(!is_active || known().all(|it| it.is_announced(FEATURE)), "{step:?}");
                sleep(Duration::from_millis(1)).await;
            }
            enabled.await.unwrap();
            assert!(known().all(|it| it.is_active(FEATURE)), "{step:?}");
        });
    }
}

#[test]
fn an_older_node_is_named_while_it_lives_and_outwaited_once_it_is_dead() {
    on_volume_without_features(async |rig| {
        let (node, older) = (rig.mount().await, mount_older(rig).await);
        assert!(enable(&node).await.unwrap_err().to_string().contains("(elder)"));
        assert_eq!(superblock(rig).features, Features::default());
        rig.kill(&older);
        enable(&node).await.unwrap();
        assert!(superblock(rig).features.is_active(FEATURE));
    });
}

/// Runs `test` on a volume of 0.2.0, with a node and a mount with `--rejoin` that has just lost its own.
fn beside_an_absent_mount(test: impl AsyncFnOnce(&Rig, &Node)) {
    on_volume(256 * MIB, async |rig| {
        let mut features = Features::default();
        for feature in Feature::REQUIRED {
            features.announce(*feature);
            features.activate(*feature);
        }
        set_features(rig, features);
        let node = rig.mount().await;
        rig.kill(&rig.mount_with(rejoining_with(FEATURE.about().protocol - 1)).await);
        test(rig, &node).await;
    });
}

fn rejoining_with(protocol: u16) -> Config {
    let mut config = crate::successors::rejoining(false);
    config.cluster.name = "elder".into();
    config.cluster.protocols.newest = protocol;
    config
}

#[test]
fn a_mount_that_may_come_back_with_an_older_release_is_not_shut_out_until_its_time_is_up() {
    for absent_for in [0, 5] {
        beside_an_absent_mount(async |rig, node| {
            let before = superblock(rig).features;
            sleep(Duration::from_secs(absent_for)).await;
            assert!(enable(node).await.unwrap_err().to_string().contains("elder has lost its node"));
            assert_eq!(superblock(rig).features, before);
            node.run(async |fs| fs.enable_features(Feature::REQUIRED).await).await.expect("it knows those");
            sleep(allmend_locks::REJOINING_TIME).await;
            enable(node).await.unwrap();
        });
    }
}

#[test]
fn one_that_comes_back_meanwhile_is_judged_by_its_successor() {
    let newest = Config::default().cluster.protocols.newest;
    for protocol in [FEATURE.about().protocol - 1, newest] {
        beside_an_absent_mount(async |rig, node| {
            let (before, enabled) = (superblock(rig).features, enable(node));
            sleep(Duration::from_secs(8)).await;
            assert_eq!(superblock(rig).features, before);
            rig.mount_with(rejoining_with(protocol)).await;
            match enabled.await {
                Ok(()) => assert_eq!(protocol, newest),
                Err(error) => assert!(protocol < newest && error.to_string().contains("(elder)"), "{error}"),
            }
        });
    }
}

#[test]
fn a_mount_that_has_been_away_for_minutes_is_not_shut_out() {
    allmend_env::known_bug("features-stranded-an-absent-mount", "it is shut out", || {
        beside_an_absent_mount(async |_, node| {
            sleep(2 * allmend_locks::REJOINING_TIME).await;
            assert!(enable(node).await.is_err(), "it is shut out");
        });
    });
}

#[test]
fn an_older_node_that_slips_in_keeps_a_feature_from_becoming_active() {
    on_volume_without_features(async |rig| {
        let node = rig.mount().await;
        let checked = strike_at(STEPS[0], Fault::Delay(Duration::from_secs(2)));
        let enabled = enable(&node);
        checked.await;
        let older = mount_older(rig).await;
        assert!(enabled.await.unwrap_err().to_string().contains("(elder)"));
        assert!(!superblock(rig).features.is_active(FEATURE));
        rig.unmount(&older).await;
        enable(&node).await.unwrap();
    });
}
