//! The disk restarts without its reservations, under load and while nodes are paused.

use std::fs;

use super::rig::{Rig, setup};
use crate::common::Signal;

#[test]
fn a_lost_reservation_stops_every_node_and_costs_nothing_that_was_confirmed() {
    let rig = Rig::new(4, setup());
    let lives = rig.living();
    let (fenced, sleeper, awake) = (&lives[0], &lives[1], &lives[2..]);
    rig.work(5);
    fenced.doom();
    fenced.signal(Signal::STOP);
    rig.await_recovery(fenced);
    rig.work(5);

    lives.iter().for_each(|life| life.doom());
    sleeper.signal(Signal::STOP);
    rig.farm.disk().kill();
    fs::write(rig.farm.dir().join("disk/reservations"), "").unwrap();
    rig.farm.start_disk();
    fenced.resume();
    for life in awake.iter().chain([fenced]) {
        assert_eq!(life.wait().code(), Some(1), "how node {} exits", life.id());
        life.wait_for_log("lost the reservation");
    }
    assert_eq!(rig.disk().report().unwrap().total.admitted, 0, "somebody wrote with no fence standing");

    let refused = rig.farm.spawn(awake[0].index, |_| {});
    assert_eq!(refused.wait().code(), Some(1));
    refused.wait_for_log("allmend fsck");
    assert!(rig.farm.must(["fsck", &rig.farm.url()]).contains("took it again"));
    awake.iter().for_each(|life| drop(rig.mount(life.index)));
    rig.await_recoveries(&lives[1..]);
    rig.work(5);
    sleeper.expect_fenced();
    rig.work(5);
    rig.finish();
}
