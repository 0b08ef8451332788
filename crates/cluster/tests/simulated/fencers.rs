//! Several fencers at once, and a victim that the disk cannot tell of its fence.

use allmend_cluster::Stopped;
use allmend_disk::Faults;
use allmend_env::sim::{self, Fault};
use allmend_env::sleep;

use crate::farm::{Farm, ms, pick, simulate, trap, until};

#[test]
fn a_fencer_that_is_slow_but_beats_is_waited_for_and_the_disk_is_not_reset() {
    simulate(8, async || {
        let farm = Farm::start(4, 2).await;
        let (dead, caught) = (farm.node(1).me(), trap("cluster.fence.before_record", Fault::Delay(ms(5000))));
        farm.host(1).kill();
        // The first fencer is a member, or the victim's successor in the lobby.
        if pick(&[true, false]) {
            until("it is being fenced", || caught.get().is_some()).await;
        } else {
            farm.host(0).pause();
        }
        let successor = farm.mount(1);
        until("it is being fenced", || caught.get().is_some()).await;
        farm.host(0).resume();
        successor.joined().await.unwrap();
        assert_eq!((farm.replays_of(dead).len(), farm.disk.counters().resets), (1, 0));
    });
}

#[test]
fn fences_that_each_need_a_reset_share_a_few() {
    simulate(8, async || {
        let farm = Farm::format(64).await;
        farm.disk.set_faults(Faults {
            preempts_without_waiting: true,
            refuses_takeovers: true,
            ..Faults::default()
        });
        farm.mount_all(0..64).await;
        (0..32).for_each(|index| farm.host(index).kill());
        assert!(farm.settle().await < ms(5000));
        let resets = farm.disk.counters().resets;
        assert!((1..=8).contains(&resets), "{resets} resets");
        assert_eq!((farm.members().len(), farm.replays.borrow().len()), (32, 32));
    });
}

#[test]
fn a_fenced_node_that_cannot_reach_the_disk_hears_of_it_from_its_peers() {
    simulate(16, async || {
        let nodes = pick(&[2, 8]);
        let farm = Farm::start(8, nodes).await;
        farm.chatter.set(pick(&[None, Some(ms(20))]));
        sleep(ms(1500)).await;
        let victim = farm.node(1);
        sim::cut(farm.host(1), farm.disk.host());
        sleep(ms(5000)).await;
        assert_eq!(victim.why_stopped(), None, "nobody has fenced it yet");
        until("it is gone", || farm.node(0).view().standing(victim.me()).is_none()).await;
        assert!(until("it has stopped", || victim.why_stopped().is_some()).await < ms(2000));
        assert_eq!(victim.why_stopped(), Some(Stopped::Fenced));
    });
}

#[test]
fn a_fenced_node_whose_name_the_array_refuses_and_whose_peers_are_gone_stops() {
    simulate(8, async || {
        let farm = Farm::format(4).await;
        let faults = Faults { preempts_without_waiting: true, refuses_takeovers: true, ..Faults::default() };
        farm.disk.set_faults(faults);
        farm.mount_all(0..2).await;
        let victim = farm.node(1);
        farm.host(1).pause();
        // The array forgets whose the name was, and so gives it to the fencer.
        farm.disk.crash();
        farm.disk.restart();
        until("it is gone", || farm.node(0).view().standing(victim.me()).is_none()).await;
        farm.latest(0).unmount().await;
        farm.host(1).resume();
        until("it has stopped", || victim.why_stopped().is_some()).await;
        assert_eq!(victim.why_stopped(), Some(Stopped::Fenced));
    });
}
