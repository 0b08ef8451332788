//! A silent node's lease is declared void, and the node finds that out before it can renew.

use std::time::Duration;

use allmend_cluster::Channel;
use allmend_cluster::Standing::{Active, Void};
use allmend_env::sim::{self, Fault, Host, Sim};
use allmend_env::{Bug, random, sleep};
use bytes::Bytes;

use crate::farm::{Farm, ms, pick, simulate, trap, until};

#[test]
fn a_silent_node_is_void_once_its_lease_is_out_and_comes_back_by_itself() {
    simulate(12, async || {
        let farm = Farm::start(8, 6).await;
        sleep(ms(300 + random() % 100)).await;
        let sleeper = farm.node(2);
        farm.host(2).pause();
        let took = until("it is void", || farm.all_see(sleeper.me(), Some(Void))).await;
        assert!(took < ms(850), "it was void only after {took:?}");
        sleep(ms(2500) - took).await;
        farm.host(2).resume();
        assert!(farm.settle().await < ms(100));
        assert_eq!((farm.members().len(), sleeper.stats().leases_voided), (6, 1));
    });
}

/// Holds a guardian at `step` while its ward wakes, works and falls silent again.
async fn wake_at(step: &'static str) {
    let farm = Farm::start(8, 4).await;
    let (sleeper, caught) = (farm.node(1).me(), trap(step, Fault::Delay(ms(400 + random() % 600))));
    farm.host(1).pause();
    until("its guardian is held", || caught.get().is_some()).await;
    farm.host(1).resume();
    until("it is back", || farm.all_see(sleeper, Some(Active))).await;
    sleep(ms(random() % 400)).await;
    farm.host(1).pause();
    sleep(ms(1500)).await;
    farm.host(1).resume();
    farm.settle().await;
    assert_eq!(farm.members().len(), 4);
}

#[test]
fn a_guardian_that_is_late_voids_no_lease_that_was_renewed_meanwhile() {
    simulate(24, async || wake_at(pick(&["cluster.void.before_mark", "cluster.void.before_view"])).await);
}

#[test]
#[should_panic = "has a lease while it is void"]
fn these_tests_notice_a_node_that_renews_unawares() {
    Sim::new(1).block_on(async {
        sim::plant(Bug::RenewUnawares);
        let farm = Farm::start(4, 3).await;
        farm.host(0).pause();
        sleep(ms(1500)).await;
        farm.host(0).resume();
        farm.settle().await;
    });
}

/// Silences node 1 while node 2 calls it, if `is_awaited`, and gives the time until it is gone.
async fn time_to_fence(silence: fn(Host), is_awaited: bool) -> Duration {
    let farm = Farm::start(8, 6).await;
    farm.chatter.set(None);
    sleep(ms(1200 + random() % 100)).await;
    let (silent, caller) = (farm.node(1).me(), farm.node(2));
    silence(farm.host(1));
    if is_awaited {
        farm.host(2).spawn(async move { caller.call(silent, Channel::Grown, Bytes::new()).await });
    }
    until("it is gone", || farm.all_see(silent, None)).await
}

#[test]
fn only_a_dark_machine_that_somebody_waits_for_is_fenced_early() {
    simulate(6, async || assert!(time_to_fence(Host::power_off, true).await < ms(1700)));
    simulate(6, async || assert!(time_to_fence(Host::power_off, false).await > ms(2800)));
    simulate(6, async || assert!(time_to_fence(Host::pause, true).await > ms(2800)));
}

#[test]
fn a_whole_machine_that_stands_still_for_a_second_keeps_its_mount() {
    simulate(24, async || {
        let farm = Farm::start(8, 5).await;
        let (frozen, others) = (farm.host(1), [0, 2, 3, 4].map(|index| farm.host(index)));
        let links = || {
            others.into_iter().chain([farm.disk.host()]).flat_map(|other| [(frozen, other), (other, frozen)])
        };
        sleep(ms(300 + random() % 100)).await;
        frozen.pause();
        links().for_each(|(from, to)| sim::cut(from, to));
        sleep(ms(1000)).await;
        links().for_each(|(from, to)| sim::mend(from, to));
        frozen.resume();
        sleep(ms(3000)).await;
        farm.settle().await;
        assert_eq!(farm.members().len(), 5);
    });
}
