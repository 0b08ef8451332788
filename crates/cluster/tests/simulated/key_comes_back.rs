//! A fenced node gets its key back: the array restarts from an older copy of its registrations, or the node takes
//! the loss of its key for the array's doing and registers again.

use std::rc::Rc;

use allmend_cluster::{Exclusive, Mending, fence_by_order, format_disk};
use allmend_disk::ControllerState::{Hung, Optimized, Standby};
use allmend_disk::Faults;
use allmend_env::sim::{Fault, Host};
use allmend_env::{random, sleep, spawn};
use allmend_format::slot::{Heartbeat, ReservationKey};
use allmend_format::{InSector, Plan, SECTOR_BYTES, Superblock};
use allmend_iscsi::wire::scsi::action;
use allmend_iscsi::{Disk, Error};

use crate::early_fences::time_until_gone;
use crate::farm::{Farm, ms, pick, simulate, trap, until};

/// A place that nothing else writes.
pub const DATA: u64 = 1 << 39;
const SECTORS: usize = 20;

/// Wakes `host` with many writes to make, of which a unit attention would stop only one. None may land.
pub async fn wake_and_write(farm: &Farm, host: Host, disk: &Disk, meanwhile: impl Future<Output = ()>) {
    let write = |sector: usize| {
        let (disk, offset) = (disk.clone(), DATA + (sector * SECTOR_BYTES) as u64);
        host.spawn(async move { disk.write(offset, vec![1; SECTOR_BYTES].into()).await })
    };
    let writes: Vec<_> = (0..SECTORS).map(write).collect();
    host.resume();
    meanwhile.await;
    until("the writes have ended", || writes.iter().all(|write| write.is_finished())).await;
    assert!(farm.disk.peek(DATA, SECTORS * SECTOR_BYTES) == [0; SECTORS * SECTOR_BYTES], "it has written");
    for write in writes {
        assert_eq!(write.await, Err(Error::Fenced));
    }
}

/// A farm of one idle node, which is paused, and the registrations as they are then.
pub async fn one_paused_node(controllers: u16) -> (Rc<Farm>, Vec<u8>) {
    let farm = Farm::format_array(4, controllers).await;
    farm.chatter.set(None);
    farm.mount_all([0]).await;
    sleep(ms(random() % 500)).await;
    farm.host(0).pause();
    let saved = farm.disk.saved_reservations();
    (farm, saved)
}

pub async fn order_the_fence(farm: &Farm) {
    fence_by_order(&farm.connect().await, &farm.superblock, "n0").await.unwrap();
}

#[test]
fn a_fenced_node_writes_nothing_with_its_old_key_however_short_its_pause() {
    simulate(16, async || {
        let (farm, saved) = one_paused_node(pick(&[1, 2])).await;
        order_the_fence(&farm).await;
        farm.disk.restart_with_reservations(&saved);
        sleep(ms(pick(&[0, 1000, 5000]))).await;
        wake_and_write(&farm, farm.host(0), farm.node(0).disk(), async {}).await;
    });
}

#[test]
fn nor_if_it_logs_in_while_the_controllers_are_in_standby() {
    simulate(8, async || {
        let (farm, saved) = one_paused_node(2).await;
        order_the_fence(&farm).await;
        farm.disk.restart_with_reservations(&saved);
        (0..2).for_each(|controller| farm.disk.set_controller(controller, Standby));
        let take_over = async {
            sleep(ms(1000)).await;
            farm.disk.set_controller(pick(&[0, 1]), Optimized);
        };
        wake_and_write(&farm, farm.host(0), farm.node(0).disk(), take_over).await;
    });
}

#[test]
fn nor_if_the_array_restarts_before_the_fence_is_recorded() {
    simulate(8, async || {
        let (farm, saved) = one_paused_node(pick(&[1, 2])).await;
        let (fencer, caught) = (farm.clone(), trap("cluster.fence.before_record", Fault::Pause));
        farm.host(1).spawn(async move { order_the_fence(&fencer).await });
        until("the key is gone", || caught.get().is_some()).await;
        farm.disk.restart_with_reservations(&saved);
        wake_and_write(&farm, farm.host(0), farm.node(0).disk(), async {}).await;
    });
}

#[test]
fn nor_if_the_disk_holds_another_volume_by_then() {
    simulate(4, async || {
        let (farm, saved) = one_paused_node(1).await;
        let other = Superblock::plan(1 << 40, Plan { slots: Some(4), journal_bytes: None }, random).unwrap();
        format_disk(&farm.connect().await, &other).await.unwrap();
        farm.disk.restart_with_reservations(&saved);
        wake_and_write(&farm, farm.host(0), farm.node(0).disk(), async {}).await;
    });
}

#[test]
fn nor_after_a_pause_as_long_as_a_lease_in_which_the_reservation_is_cleared() {
    simulate(8, async || {
        let (farm, _) = one_paused_node(1).await;
        order_the_fence(&farm).await;
        farm.disk.end_reservation(action::CLEAR);
        sleep(ms(600)).await;
        wake_and_write(&farm, farm.host(0), farm.node(0).disk(), async {}).await;
    });
}

/// Lets `host` run for less than a round trip of the disk, every 0.7 s, for ever. So each vetting is outrun by the next pause.
fn starve(farm: &Farm, host: Host) {
    farm.disk.set_faults(Faults { latency_us: 5000, ..Faults::default() });
    spawn(async move {
        loop {
            host.pause();
            sleep(ms(700)).await;
            host.resume();
            sleep(ms(2)).await;
        }
    });
}

#[test]
fn a_node_that_never_runs_for_a_whole_round_trip_goes_on_beating_for_a_while() {
    simulate(8, async || {
        let farm = Farm::format_array(4, pick(&[1, 2])).await;
        farm.mount_all([0]).await;
        starve(&farm, farm.host(0));
        sleep(ms(2000)).await;
        let before = farm.node(0).stats().heartbeats;
        sleep(ms(5000)).await;
        assert!(farm.node(0).stats().heartbeats > before);
    });
}

/// It can hand over nothing. Three are their own strain, so none is fenced for lagging.
#[test]
fn but_such_nodes_give_way_within_thirty_seconds() {
    simulate(8, async || {
        let farm = Farm::start(8, 6).await;
        for pause_ms in [300, 400, 500] {
            (3..6).for_each(|index| farm.host(index).pause());
            sleep(ms(pause_ms)).await;
            (3..6).for_each(|index| farm.host(index).resume());
            sleep(ms(100)).await;
        }
        (3..6).for_each(|index| starve(&farm, farm.host(index)));
        time_until_gone(&farm, &[3, 4, 5]).await;
    });
}

#[test]
fn once_one_is_fenced_it_writes_nothing_else_and_gets_no_lease_though_the_disk_forgets_that() {
    let reached = simulate(64, async || {
        let farm = Farm::format(4).await;
        farm.mount_all([0]).await;
        let (node, host) = (farm.node(0), farm.host(0));
        starve(&farm, host);
        sleep(ms(1000 + random() % 3000)).await;
        until("it runs", || !host.is_paused()).await;
        sleep(ms(20)).await;
        // The disk shows no trace of the fence, not even a unit attention.
        let (volume, slot) = (&farm.superblock, node.me().slot);
        let mut control = farm.control(slot);
        control.tenant.as_mut().unwrap().fenced = true;
        farm.disk.poke(volume.control_offset(slot), &control.encode(volume.volume, slot.0));
        let sector = farm.disk.peek(volume.heartbeat_offset(slot), SECTOR_BYTES).try_into().unwrap();
        let (disk, landed) =
            (node.disk().clone(), Heartbeat::decode(&sector, volume.volume, slot.0).unwrap().count);
        let write = host.spawn(async move { disk.write(DATA, vec![1; SECTOR_BYTES].into()).await });
        assert_eq!(write.await, Err(Error::Fenced));
        sleep(ms(5000)).await;
        assert!(farm.disk.peek(DATA, SECTOR_BYTES) == [0; SECTOR_BYTES], "it has written");
        assert!(node.stats().heartbeats <= landed, "a heartbeat that was sent after the fence has counted");
    });
    assert!(reached.contains_key("a heartbeat was vetted after it had landed"));
}

#[test]
fn a_fenced_check_writes_nothing_with_its_old_key() {
    simulate(4, async || {
        let farm = Farm::format(4).await;
        let checker = farm.clone();
        let take = farm.host(0).spawn(async move {
            let disk = checker.connect().await;
            (Exclusive::take(&disk, &checker.superblock).await.unwrap(), disk)
        });
        let (_exclusive, disk) = take.await;
        farm.host(0).pause();
        let saved = farm.disk.saved_reservations();
        farm.mount_all([1]).await;
        farm.host(1).kill();
        farm.disk.restart_with_reservations(&saved);
        wake_and_write(&farm, farm.host(0), &disk, async {}).await;
    });
}

/// It has no slot yet, since it is recovering the one that it had before.
#[test]
fn a_mount_that_was_fenced_in_a_replay_does_not_finish_it_with_its_old_key() {
    simulate(4, async || {
        let farm = Farm::start(4, 1).await;
        let journal = farm.superblock.journal_area(farm.node(0).me().slot).start;
        farm.host(0).kill();
        let caught = trap("cluster.recover.before_replay", Fault::Pause);
        let zombie = farm.mount(0);
        until("it is about to replay", || caught.get().is_some()).await;
        let saved = farm.disk.saved_reservations();
        farm.mount_as(1, "n0").joined().await.unwrap();
        sleep(ms(100)).await;
        farm.host(1).kill();
        farm.disk.restart_with_reservations(&saved);
        farm.host(0).resume();
        let outcome = zombie.joined().await;
        assert!(farm.disk.peek(journal, SECTOR_BYTES) != [0; SECTOR_BYTES], "it has wiped a later journal");
        assert!(outcome.is_err());
    });
}

/// A farm whose nodes have each drained a path, and so may register again if they find no key. All are killed but
/// the one in the last slot, which is paused. Gives the index of its machine.
pub async fn one_paused_node_that_is_short_of_a_path(nodes: usize) -> (Rc<Farm>, usize) {
    let farm = Farm::format_array(8, 2).await;
    farm.mount_all(0..nodes).await;
    farm.disk.set_faults(Faults { latency_us: 30_000, ..Faults::default() });
    sleep(ms(200)).await;
    farm.disk.set_controller(0, Hung);
    sleep(ms(4000)).await;
    farm.disk.set_faults(Faults::default());
    let last = (0..nodes).max_by_key(|index| farm.node(*index).me().slot).unwrap();
    (0..nodes).filter(|index| *index != last).for_each(|index| farm.host(index).kill());
    farm.host(last).pause();
    sleep(ms(100)).await;
    farm.disk.set_controller(0, Optimized);
    (farm, last)
}

/// `mkfs` does this where the old superblock is damaged, and so leaves no note in any slot.
#[test]
fn a_node_that_is_short_of_a_path_writes_nothing_to_a_new_volume_with_fewer_slots() {
    simulate(8, async || {
        let (farm, zombie) = one_paused_node_that_is_short_of_a_path(5).await;
        let other = Superblock::plan(1 << 40, Plan { slots: Some(1), journal_bytes: None }, random).unwrap();
        assert!(farm.node(zombie).me().slot.0 >= other.slots_max);
        format_disk(&farm.connect().await, &other).await.unwrap();
        wake_and_write(&farm, farm.host(zombie), farm.node(zombie).disk(), async {}).await;
    });
}

#[test]
fn nor_under_a_repair_that_is_about_to_rebuild_the_view() {
    simulate(8, async || {
        let (farm, zombie) = one_paused_node_that_is_short_of_a_path(1).await;
        farm.disk.poke(farm.superblock.view_area().start, b"rot");
        let mut mending = Mending::begin(&farm.connect().await, &farm.superblock).await.unwrap();
        mending.fence(&farm.superblock).await.unwrap();
        wake_and_write(&farm, farm.host(zombie), farm.node(zombie).disk(), async {}).await;
    });
}

/// A repair moves a control sector that cannot be read, and the old one may come back.
#[test]
fn nor_if_only_the_heartbeat_of_its_slots_next_tenant_shows_its_fence() {
    simulate(8, async || {
        let (farm, zombie) = one_paused_node_that_is_short_of_a_path(1).await;
        let (volume, slot) = (&farm.superblock, farm.node(zombie).me().slot);
        let (offset, heartbeat) = (volume.control_offset(slot), volume.heartbeat_offset(slot));
        let unfenced = farm.disk.peek(offset, SECTOR_BYTES);
        order_the_fence(&farm).await;
        farm.disk.poke(offset, &unfenced);
        let sector = farm.disk.peek(heartbeat, SECTOR_BYTES).try_into().unwrap();
        let last = Heartbeat::decode(&sector, volume.volume, slot.0).unwrap();
        let of_next_tenant = Heartbeat { key: ReservationKey(7), count: 1 << 20, ..last };
        farm.disk.poke(heartbeat, &of_next_tenant.encode(volume.volume, slot.0));
        wake_and_write(&farm, farm.host(zombie), farm.node(zombie).disk(), async {}).await;
    });
}
