//! The array loses the reservation under running mounts. All must stop, and above all those that were fenced.

use std::rc::Rc;

use allmend_cluster::{Error, Exclusive, Stopped};
use allmend_env::{random, sleep};
use allmend_format::SECTOR_BYTES;
use allmend_iscsi::wire::scsi::action;

use crate::farm::{Farm, ms, pick, simulate, until};
use crate::key_comes_back::{one_paused_node, wake_and_write};
use crate::tenant::replayer;

const LOSSES: [fn(&Farm); 3] = [
    |farm| farm.disk.restart_with_reservations(&[]),
    |farm| farm.disk.end_reservation(action::CLEAR),
    |farm| farm.disk.end_reservation(action::RELEASE),
];

/// Waits until the machine's mount has stopped, and checks that it says why.
async fn expect_stop(farm: &Farm, index: usize) {
    until("it has stopped", || farm.node(index).why_stopped().is_some()).await;
    let why = farm.node(index).why_stopped().unwrap().to_string();
    assert!(why.contains("allmend fsck"), "{why}");
}

/// Pauses machine 0 until the others have recovered it.
async fn fence_the_first(farm: &Farm) {
    let victim = farm.node(0).me();
    sleep(ms(random() % 100)).await;
    farm.host(0).pause();
    until("it is gone", || farm.all_see(victim, None)).await;
}

#[test]
fn a_fenced_node_writes_nothing_when_it_wakes_to_a_disk_without_a_reservation() {
    for lose in LOSSES {
        simulate(8, async || {
            let farm = Farm::start(4, 3).await;
            let (victim, area) = (farm.node(0), farm.superblock.journal_area(farm.node(0).me().slot));
            fence_the_first(&farm).await;
            // Many at once, as in a checkpoint. A unit attention stops only one.
            for sector in 1..20 {
                let (disk, offset) = (victim.disk().clone(), area.start + sector * SECTOR_BYTES as u64);
                farm.host(0).spawn(async move { disk.write(offset, vec![1; SECTOR_BYTES].into()).await });
            }
            let heartbeat = farm.superblock.heartbeat_offset(victim.me().slot);
            let traces =
                || (farm.disk.peek(area.start, 20 * SECTOR_BYTES), farm.disk.peek(heartbeat, SECTOR_BYTES));
            lose(&farm);
            let before = traces();
            farm.host(0).resume();
            sleep(ms(2000)).await;
            assert!(traces() == before, "it has written");
            expect_stop(&farm, 0).await;
        });
    }
}

#[test]
fn all_stop_when_the_reservation_is_lost_and_a_check_lets_them_back_though_one_is_still_paused() {
    for lose in LOSSES {
        simulate(8, async || {
            let farm = Farm::start(4, 3).await;
            farm.host(0).pause();
            sleep(ms(pick(&[0, 1000, 5000]) + random() % 100)).await;
            lose(&farm);
            expect_stop(&farm, 1).await;
            expect_stop(&farm, 2).await;
            assert_eq!(farm.refusal(1).await, Error::NoReservation);

            let disk = farm.connect().await;
            let mut exclusive = Exclusive::take(&disk, &farm.superblock).await.unwrap();
            assert!(exclusive.reserved_again());
            exclusive.recover(replayer(Rc::downgrade(&farm), disk)).await.unwrap();
            exclusive.release().await.unwrap();
            // Four, so that one has the sleeper's slot.
            for mount in [1, 2, 3, 4].map(|index| farm.mount(index)) {
                mount.joined().await.unwrap();
            }
            farm.host(0).resume();
            until("it has stopped", || farm.members() == [1, 2, 3, 4]).await;
            assert!(farm.node(0).why_stopped().unwrap().to_string().contains("has been fenced"));
            assert_eq!(farm.replays.borrow().len(), 3);
            sleep(ms(1000)).await;
            assert_eq!(farm.members(), [1, 2, 3, 4]);
        });
    }
}

#[test]
fn a_node_that_the_view_has_dropped_stops_even_if_the_disk_gives_it_its_key_back() {
    simulate(4, async || {
        let farm = Farm::start(4, 1).await;
        let joiner = farm.clone();
        let join = farm.host(1).spawn(async move {
            let disk = joiner.connect().await;
            let replay = replayer(Rc::downgrade(&joiner), disk.clone());
            allmend_cluster::Cluster::join(disk, joiner.superblock.clone(), Default::default(), replay).await
        });
        let victim = join.await.unwrap();
        let saved = farm.disk.saved_reservations();
        sleep(ms(500)).await;
        farm.host(1).pause();
        until("it is gone", || farm.all_see(victim.me(), None)).await;
        // Or it would find the key astray, and remove it again.
        farm.host(0).kill();
        farm.disk.restart_with_reservations(&saved);
        farm.host(1).resume();
        until("it has stopped", || victim.why_stopped() == Some(Stopped::Fenced)).await;
    });
}

#[test]
fn nobody_is_replayed_and_all_stop_when_the_reservation_goes_without_a_word() {
    simulate(8, async || {
        let farm = Farm::start(4, 3).await;
        sleep(ms(random() % 2000)).await;
        farm.disk.drop_reservation();
        farm.host(0).kill();
        expect_stop(&farm, 1).await;
        expect_stop(&farm, 2).await;
        assert!(farm.replays.borrow().is_empty(), "a journal was replayed with no fence behind it");
    });
}

/// Its connections have lasted, and no sector tells of the loss.
#[test]
fn a_node_that_was_paused_when_the_reservation_went_writes_nothing() {
    for lose in LOSSES.into_iter().chain([(|farm| farm.disk.drop_reservation()) as fn(&Farm)]) {
        simulate(8, async || {
            let (farm, _) = one_paused_node(pick(&[1, 2])).await;
            lose(&farm);
            sleep(ms(2100)).await;
            wake_and_write(&farm, farm.host(0), farm.node(0).disk(), async {}).await;
            expect_stop(&farm, 0).await;
        });
    }
}
