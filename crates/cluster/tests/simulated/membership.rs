//! Joining and leaving.

use allmend_cluster::{Error, SlotState, Stopped, fence_by_order, status};
use allmend_env::sim::Fault;
use allmend_env::{now, random, sleep};

use crate::farm::{Farm, ms, pick, simulate, trap, until};

#[test]
fn a_crowd_joins_at_once_and_leaves_nothing_behind() {
    let reached = simulate(2, async || {
        let farm = Farm::format(1024).await;
        farm.chatter.set(None);
        farm.mount_all(0..150).await;
        (0..150).for_each(|index| farm.latest(index).begin_unmount());
        until("all have left", || farm.members().is_empty()).await;
        assert!((0..150).all(|index| farm.node(index).why_stopped() == Some(Stopped::Left)));
        assert!(farm.replays.borrow().is_empty());
        farm.check_nothing_leaks().await;
    });
    assert!(reached.contains_key("the view's pages were brought up to date"));
}

#[test]
fn an_idle_node_does_no_more_in_a_large_cluster_than_in_a_small_one() {
    simulate(1, async || {
        let farm = Farm::format(128).await;
        farm.chatter.set(None);
        let mut costs = Vec::new();
        for nodes in [0..8, 8..96] {
            farm.mount_all(nodes.clone()).await;
            sleep(ms(3000)).await;
            let totals = || {
                let cost = |index| {
                    let (node, disk) = (farm.node(index), farm.node(index).disk().stats());
                    [node.stats().socket_writes, disk.commands, disk.read_bytes]
                };
                (0..nodes.end).map(cost).fold([0; 3], |sum, cost| [0, 1, 2].map(|it| sum[it] + cost[it]))
            };
            let before = totals();
            sleep(ms(5000)).await;
            costs.push([0, 1, 2].map(|it| (totals()[it] - before[it]) / nodes.end as u64));
        }
        assert!((0..3).all(|it| costs[1][it] <= costs[0][it] * 11 / 10), "{costs:?}");
    });
}

#[test]
fn most_of_the_lease_always_lies_ahead() {
    simulate(4, async || {
        let farm = Farm::start(4, 2).await;
        let node = farm.node(0);
        let check = async move {
            for _ in 0..500 {
                assert!(node.lease_end() - now() > ms(350));
                sleep(ms(random() % 10)).await;
            }
        };
        farm.host(0).spawn(check).await;
    });
}

#[test]
fn rolling_restarts_keep_their_slots_and_leak_nothing() {
    simulate(8, async || {
        let farm = Farm::start(6, 6).await;
        for index in (0..6).cycle().take(14) {
            let before = farm.node(index).me();
            match random() % 3 {
                0 => farm.latest(index).unmount().await,
                1 => farm.host(index).kill(),
                _ => farm.host(index).power_off(),
            }
            sleep(ms(pick(&[0, 300, 600, 1000]))).await;
            let after = farm.mount(index).joined().await.unwrap().me();
            assert_eq!((after.slot, after.generation), (before.slot, before.generation + 1));
        }
        farm.check_nothing_leaks().await;
        assert_eq!(farm.members().len(), 6);
    });
}

#[test]
fn a_node_that_dies_at_any_step_of_joining_or_leaving_leaks_nothing() {
    let joining =
        ["after_register", "after_claim", "before_view", "after_view"].map(|it| format!("join.{it}"));
    let leaving =
        ["after_begin", "before_free", "before_view", "before_unregister"].map(|it| format!("leave.{it}"));
    for step in joining.into_iter().chain(leaving) {
        let step = &*format!("cluster.{step}").leak();
        simulate(6, async || {
            let farm = Farm::start(4, 2).await;
            let caught = trap(step, pick(&[Fault::Kill, Fault::PowerOff, Fault::Pause]));
            farm.mount(2).begin_unmount();
            until(step, || caught.get().is_some()).await;
            farm.host(2).power_off();
            farm.check_nothing_leaks().await;
            assert_eq!(farm.members(), [0, 1]);
        });
    }
}

#[test]
fn a_full_volume_refuses_a_mount_until_a_node_dies() {
    simulate(6, async || {
        let farm = Farm::start(3, 3).await;
        assert_eq!(farm.refusal(3).await, Error::NoFreeSlot(3));
        farm.host(1).power_off();
        assert_eq!(farm.mount(3).joined().await.unwrap().me().slot, farm.node(1).me().slot);
        farm.check_nothing_leaks().await;
    });
}

#[test]
fn a_living_namesake_is_left_alone() {
    simulate(4, async || {
        let farm = Farm::start(4, 1).await;
        farm.mount_as(1, "n0").joined().await.unwrap();
        farm.mount_as(2, "n0").joined().await.unwrap();
        farm.settle().await;
        assert_eq!(farm.members(), [0, 1, 2]);
    });
}

#[test]
fn an_administrator_can_fence_a_living_node() {
    simulate(6, async || {
        let farm = Farm::start(4, 3).await;
        let (victim, sb) = (farm.node(1).me(), &farm.superblock);
        assert!(matches!(fence_by_order(&farm.connect().await, sb, "n7").await, Err(Error::NoSuchNode(_))));
        assert_eq!(fence_by_order(&farm.connect().await, sb, "n1").await, Ok((victim, "n1".to_owned())));
        until("it is gone", || !farm.latest(1).is_member() && farm.all_see(victim, None)).await;
        farm.check_nothing_leaks().await;

        let slot = status(&farm.connect().await, sb).await.unwrap().slots.remove(victim.slot.0.into());
        assert_eq!(
            (slot.state, slot.generation, slot.recoveries),
            (SlotState::Free, victim.generation + 1, 1)
        );
        assert_eq!(slot.last_recovery.unwrap().dead, "n1");
    });
}
