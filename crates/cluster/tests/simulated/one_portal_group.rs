//! A cluster on Linux's LIO, where each node uses one portal group, and is slow to leave one that is lost.

use allmend_disk::ControllerState::{Dead, Hung, Optimized, Standby};
use allmend_disk::Faults;
use allmend_env::sleep;

use crate::farm::{Farm, ms, pick, simulate};

#[test]
fn a_node_on_another_portal_group_does_not_fence_those_that_wait_for_the_lost_one() {
    simulate(8, async || {
        let farm = Farm::format_array(8, 2).await;
        farm.disk.set_faults(Faults { preempts_like_lio: true, ..Faults::default() });
        farm.disk.set_controller(0, Standby);
        farm.mount_all([0]).await;
        farm.disk.set_controller(0, Optimized);
        farm.mount_all(1..4).await;
        farm.chatter.set(Some(ms(1000)));

        farm.disk.set_controller(0, pick(&[Dead, Hung]));
        if pick(&[false, true]) {
            sleep(ms(120_000)).await;
            farm.disk.set_controller(0, Optimized);
            sleep(ms(40_000)).await;
        } else {
            sleep(ms(200_000)).await;
        }
        farm.settle().await;
        assert_eq!((farm.members().len(), farm.replays.borrow().len()), (4, 0));
    });
}
