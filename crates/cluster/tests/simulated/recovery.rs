//! Deaths, and the races around their recovery. Times are virtual, so the bounds test the
//! protocol's timeouts and not the machine.

use std::time::Duration;

use allmend_cluster::Standing::{Expired, Suspect};
use allmend_cluster::{Error, Stopped};
use allmend_env::sim::{self, Fault, Sim};
use allmend_env::{Bug, random, sleep};
use allmend_format::NodeId;

use crate::farm::{Farm, ms, pick, simulate, trap, until};

const STEPS: [&str; 8] = [
    "cluster.recover.before_fence",
    "cluster.fence.before_record",
    "cluster.recover.before_lock",
    "cluster.recover.before_replay",
    "cluster.recover.after_replay",
    "cluster.recover.before_expire",
    "cluster.recover.before_free",
    "cluster.recover.before_dismiss",
];

/// How long until everyone suspects all of `victims`, and until they are all gone.
async fn time_recovery(farm: &Farm, victims: &[NodeId]) -> (Duration, Duration) {
    let suspected =
        until("they are suspected", || victims.iter().all(|it| farm.all_see(*it, Some(Suspect)))).await;
    let gone = until("they are gone", || victims.iter().all(|it| farm.all_see(*it, None))).await;
    println!("{} suspected after {suspected:?}, gone after {:?}", victims.len(), suspected + gone);
    (suspected, suspected + gone)
}

fn assert_recovered_once(farm: &Farm, dead: NodeId) {
    let control = farm.control(dead.slot);
    assert_eq!((control.generation, control.recoveries), (dead.generation + 1, 1));
}

#[test]
fn killed_nodes_are_suspected_at_once_and_gone_within_a_second() {
    simulate(12, async || {
        let farm = Farm::start(16, 12).await;
        sleep(ms(300 + random() % 100)).await;
        let victims = [3, 4].map(|index| farm.node(index).me());
        [3, 4].into_iter().for_each(|index| farm.host(index).kill());
        let (suspected, gone) = time_recovery(&farm, &victims).await;
        assert!(suspected < ms(30) && gone < ms(1000));
        victims.into_iter().for_each(|victim| assert_recovered_once(&farm, victim));
        assert_eq!((farm.replays.borrow().len(), farm.members().len()), (2, 10));
    });
}

#[test]
fn a_paused_node_is_fenced_and_stops_when_it_resumes() {
    simulate(12, async || {
        let farm = Farm::start(8, 6).await;
        sleep(ms(300 + random() % 100)).await;
        let victim = farm.node(2);
        farm.host(2).pause();
        let (suspected, gone) = time_recovery(&farm, &[victim.me()]).await;
        assert!(suspected < ms(350) && gone < ms(4000));
        assert_eq!(farm.mount_as(7, "n2").joined().await.unwrap().me().slot, victim.me().slot);
        farm.host(2).resume();
        until("it has stopped", || victim.why_stopped().is_some()).await;
        farm.check_nothing_leaks().await;
    });
}

#[test]
fn a_short_pause_fences_nobody() {
    simulate(12, async || {
        let farm = Farm::start(8, 5).await;
        for _ in 0..6 {
            let host = farm.host(random() as usize % 5);
            host.pause();
            sleep(ms(random() % 2500)).await;
            host.resume();
            assert!(farm.settle().await < ms(300));
        }
        assert_eq!(farm.members().len(), 5);
    });
}

#[test]
fn a_rack_that_loses_power_is_recovered_side_by_side() {
    simulate(2, async || {
        let farm = Farm::format(64).await;
        farm.chatter.set(None);
        farm.replay_time.set(ms(2000));
        farm.mount_all(0..64).await;
        let victims: Vec<_> = (16..48).map(|index| farm.node(index).me()).collect();
        (16..48).for_each(|index| farm.host(index).power_off());
        let (suspected, gone) = time_recovery(&farm, &victims).await;
        assert!(suspected < ms(800) && gone < ms(6500));
        assert_eq!((farm.replays.borrow().len(), farm.members().len()), (32, 32));
    });
}

#[test]
fn a_dead_node_expires_while_its_replay_is_held() {
    simulate(6, async || {
        let farm = Farm::start(8, 4).await;
        farm.replay_time.set(ms(20_000));
        let victim = farm.node(1).me();
        farm.host(1).kill();
        assert!(until("it has expired", || farm.all_see(victim, Some(Expired))).await < ms(1000));
        // Neither a newcomer nor the owner waits for the replay to end, and nobody repeats it.
        farm.mount(5).joined().await.unwrap();
        assert_ne!(farm.mount(1).joined().await.unwrap().me().slot, victim.slot);
        assert!(farm.all_see(victim, Some(Expired)));
        farm.check_nothing_leaks().await;
        assert_eq!(farm.replays_of(victim).len(), 1);
    });
}

#[test]
fn the_owner_may_come_back_at_any_step_of_a_survivors_recovery() {
    for step in STEPS {
        simulate(8, async || {
            let farm = Farm::start(4, 3).await;
            let dead = farm.node(1).me();
            let caught = trap(step, Fault::Delay(ms(pick(&[100, 1500, 3000]))));
            farm.host(1).kill();
            until(step, || caught.get().is_some()).await;
            assert_eq!(farm.mount(1).joined().await.unwrap().me().slot, dead.slot);
            sleep(ms(3500)).await;
            farm.check_nothing_leaks().await;
            assert_recovered_once(&farm, dead);
            assert_eq!((farm.replays_of(dead).len(), farm.members().len()), (1, 3));
        });
    }
}

#[test]
fn an_owner_that_dies_again_while_recovering_itself_is_replaced() {
    for step in STEPS {
        simulate(6, async || {
            let farm = Farm::start(2, 1).await;
            let dead = farm.node(0).me();
            farm.host(0).kill();
            let caught = trap(step, pick(&[Fault::Kill, Fault::PowerOff]));
            farm.mount(0);
            until(step, || caught.get().is_some()).await;
            assert_eq!(farm.mount(0).joined().await.unwrap().me().slot, dead.slot);
            farm.check_nothing_leaks().await;
            assert_recovered_once(&farm, dead);
        });
    }
}

#[test]
fn a_recoverer_may_die_or_pause_at_any_step() {
    for step in STEPS {
        simulate(12, async || {
            let farm = Farm::start(6, 4).await;
            let dead = farm.node(1).me();
            let fault = pick(&[Fault::Kill, Fault::PowerOff, Fault::Pause, Fault::PauseFor(ms(1500))]);
            let caught = trap(step, fault);
            farm.host(1).kill();
            until(step, || caught.get().is_some()).await;
            until("it is gone", || farm.all_see(dead, None)).await;
            assert_recovered_once(&farm, dead);
            // A recoverer that wakes up now must not replay over the slot's next tenant.
            farm.mount(1).joined().await.unwrap();
            caught.get().unwrap().resume();
            sleep(ms(500)).await;
            farm.check_nothing_leaks().await;
            assert!(farm.members().len() >= if fault == Fault::PauseFor(ms(1500)) { 4 } else { 3 });
        });
    }
}

#[test]
fn a_journal_that_cannot_be_replayed_keeps_its_locks_but_nobody_from_unmounting() {
    simulate(6, async || {
        let farm = Farm::start(4, 3).await;
        farm.replays_fail.set(true);
        let dead = farm.node(1).me();
        farm.host(1).kill();
        until("it has been tried again", || farm.replays_of(dead).len() > 3).await;
        assert!(farm.all_see(dead, Some(Expired)));
        farm.latest(0).unmount().await;
        farm.latest(2).unmount().await;
        assert!(matches!(farm.refusal(1).await, Error::Replay { node, .. } if node == dead));

        farm.replays_fail.set(false);
        farm.mount_all(0..3).await;
        farm.check_nothing_leaks().await;
        assert_recovered_once(&farm, dead);
    });
}

#[test]
fn a_node_that_stops_itself_is_recovered_like_one_that_crashed() {
    simulate(4, async || {
        let farm = Farm::start(4, 3).await;
        let node = farm.node(0);
        farm.host(0).enter(|| node.stop("its journal cannot be written"));
        assert!(matches!(node.lease().await, Err(Stopped::Failed(_))));
        assert!(until("it is gone", || farm.all_see(node.me(), None)).await < ms(1000));
    });
}

/// Pauses a node until its successor works, and lets it go on.
async fn resume_a_zombie(bug: Bug) {
    sim::plant(bug);
    let farm = Farm::start(4, 3).await;
    farm.host(0).pause();
    farm.mount_as(3, "n0").joined().await.unwrap();
    farm.host(0).resume();
    farm.host(1).kill();
    sleep(ms(2000)).await;
}

#[test]
#[should_panic = "wrote the journal"]
fn these_tests_notice_a_missing_fence() {
    Sim::new(1).block_on(resume_a_zombie(Bug::NoFencing));
}

#[test]
#[should_panic = "expired within its lease"]
fn these_tests_notice_a_missing_lease() {
    Sim::new(1).block_on(resume_a_zombie(Bug::NoLease));
}
