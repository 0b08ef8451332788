//! Linux's LIO gives a saved registration back only when its name logs in, and the reservation with the sentinel's.

use std::rc::Rc;

use allmend_cluster::{Error, Exclusive, Stopped};
use allmend_disk::Faults;
use allmend_env::sim::Fault;
use allmend_env::{random, sleep};
use allmend_iscsi::wire::scsi::action;

use crate::farm::{Farm, ms, pick, simulate, trap, until};

/// The volume is made as by an earlier release, whose sentinel has a random name.
async fn on_lio(nodes: usize) -> Rc<Farm> {
    let farm = Farm::format_array(8, pick(&[1, 2])).await;
    farm.disk.set_faults(Faults { restarts_like_lio: true, preempts_like_lio: true, ..Faults::default() });
    farm.mount_all(0..nodes).await;
    farm
}

async fn reboot(farm: &Farm) {
    farm.disk.crash();
    sleep(ms(random() % 5000)).await;
    farm.disk.restart();
    sleep(ms(2000)).await;
}

#[test]
fn reboots_of_the_target_cost_nobody_its_mount() {
    let reached = simulate(32, async || {
        let farm = on_lio(4).await;
        for _ in 0..3 {
            reboot(&farm).await;
        }
        farm.check_nothing_leaks().await;
        assert_eq!((farm.members().len(), farm.replays.borrow().len()), (4, 0));
    });
    assert!(reached.contains_key("the sentinel was woken"));
}

#[test]
fn nor_does_one_that_loses_the_key_of_a_node_which_has_slept_since_the_last() {
    let reached = simulate(16, async || {
        let farm = on_lio(3).await;
        farm.host(0).pause();
        farm.disk.restart();
        // The disk saves this change without the key that is asleep.
        let tool = farm.connect().await;
        tool.register(1).await.and(tool.unregister().await).unwrap();
        farm.disk.restart();
        farm.host(0).resume();
        sleep(ms(5000)).await;
        farm.check_nothing_leaks().await;
        assert_eq!((farm.members().len(), farm.replays.borrow().len()), (3, 0));
    });
    assert!(reached.contains_key("a node had lost its last registration"));
}

#[test]
fn nor_do_two_of_which_the_first_falls_into_a_registration() {
    simulate(8, async || {
        let farm = on_lio(1).await;
        farm.host(0).pause();
        let (tool, held) = (farm.connect().await, trap("iscsi.admit.after_register", Fault::Delay(ms(100))));
        let restart = async {
            until("it has begun", || held.get().is_some()).await;
            farm.disk.restart();
        };
        tokio::join!(tool.register(1), restart).0.unwrap();
        farm.disk.restart();
        assert!(farm.connect().await.is_reserved().await.unwrap());
    });
}

#[test]
fn a_farm_that_lost_its_power_along_with_the_target_mounts_again_without_fsck() {
    simulate(16, async || {
        let farm = on_lio(3).await;
        for _ in 0..2 {
            (0..3).for_each(|index| farm.host(index).power_off());
            reboot(&farm).await;
            farm.mount_all(0..3).await;
        }
        farm.check_nothing_leaks().await;
    });
}

#[test]
fn so_it_does_when_fsck_has_made_the_sentinel() {
    simulate(4, async || {
        let farm = on_lio(0).await;
        farm.disk.end_reservation(action::CLEAR);
        Exclusive::take(&farm.connect().await, &farm.superblock).await.unwrap().release().await.unwrap();
        reboot(&farm).await;
        farm.mount_all([0]).await;
    });
}

#[test]
fn a_node_that_was_fenced_while_its_registration_slept_stays_fenced() {
    simulate(16, async || {
        let farm = on_lio(3).await;
        let victim = farm.node(0);
        farm.host(0).pause();
        reboot(&farm).await;
        until("it is gone", || farm.all_see(victim.me(), None)).await;
        farm.host(0).resume();
        until("it has stopped", || victim.why_stopped().is_some()).await;
        farm.check_nothing_leaks().await;
        assert!(farm.disk.peek(farm.superblock.journal_area(victim.me().slot).start, 512) == [0; 512]);
    });
}

#[test]
fn a_reservation_that_was_ended_is_still_lost() {
    simulate(8, async || {
        let farm = on_lio(2).await;
        let nodes = [farm.node(0), farm.node(1)];
        farm.disk.end_reservation(pick(&[action::CLEAR, action::RELEASE]));
        reboot(&farm).await;
        until("all have stopped", || {
            nodes.iter().all(|it| it.why_stopped() == Some(Stopped::ReservationLost))
        })
        .await;
        assert_eq!(farm.refusal(2).await, Error::NoReservation);
    });
}
