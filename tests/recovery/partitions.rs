//! Networks that split, and a node that loses the disk. The largest side goes on.

use std::sync::Arc;
use std::time::Instant;

use super::rig::{Life, RECOVERY_MAX, Rig, setup};
use crate::common::network::{address, disk_path};
use crate::common::{cores, wait_for};

/// A rig with an even number of nodes, in the order of their slots.
fn farm() -> (Rig, Vec<Arc<Life>>) {
    let rig = Rig::new(2 * cores().clamp(3, 4), setup());
    let mut lives = rig.living();
    lives.sort_by_key(|life| life.slot);
    (rig, lives)
}

fn addresses(side: &[Arc<Life>]) -> Vec<String> {
    side.iter().map(|life| address(life.index)).collect()
}

fn split(rig: &Rig, one: &[Arc<Life>], other: &[Arc<Life>]) {
    let (one, other) = (addresses(one), addresses(other));
    rig.farm.cut(&[(&one, &other), (&other, &one)]);
}

/// The rest must recover the losers and go on while the cut lasts. Then it heals, and the losers return.
fn expect_losers(rig: Rig, losers: &[Arc<Life>]) {
    losers.iter().for_each(|life| life.doom());
    rig.await_recoveries(losers);
    rig.work(20);
    rig.farm.cut(&[]);
    losers.iter().for_each(|life| life.expect_fenced());
    rig.recover_and_remount(losers);
    rig.finish();
}

#[test]
fn of_two_even_sides_exactly_one_goes_on() {
    let (rig, lives) = farm();
    let (low, high) = lives.split_at(lives.len() / 2);
    split(&rig, low, high);
    let began = Instant::now();
    let has_lost = |side: &&[Arc<Life>]| side.iter().any(|life| life.exit_status().is_some());
    let losers = wait_for("one side to lose", || [low, high].into_iter().find(has_lost));
    assert!(began.elapsed() < RECOVERY_MAX);
    expect_losers(rig, losers);
}

/// The lowest slots, which break ties and judge, are on the smaller side in this and the following.
#[test]
fn of_two_uneven_sides_the_larger_goes_on() {
    let (rig, lives) = farm();
    let (few, many) = lives.split_at(lives.len() / 2 - 1);
    split(&rig, few, many);
    expect_losers(rig, few);
}

#[test]
fn a_node_alone_fences_nobody() {
    let (rig, lives) = farm();
    split(&rig, &lives[..1], &lives[1..]);
    expect_losers(rig, &lives[..1]);
}

#[test]
fn nodes_that_hear_but_are_not_heard_lose() {
    let (rig, lives) = farm();
    rig.farm.cut(&[(&addresses(&lives[..2]), &addresses(&lives[2..]))]);
    expect_losers(rig, &lives[..2]);
}

#[test]
fn a_node_that_is_heard_but_does_not_hear_loses() {
    let (rig, lives) = farm();
    rig.farm.cut(&[(&addresses(&lives[1..]), &addresses(&lives[..1]))]);
    expect_losers(rig, &lives[..1]);
}

#[test]
fn a_node_that_is_cut_off_from_the_disk_is_fenced() {
    let (rig, lives) = farm();
    let path = [disk_path(lives[0].index)];
    rig.farm.cut(&[(&path, &path)]);
    expect_losers(rig, &lives[..1]);
}
