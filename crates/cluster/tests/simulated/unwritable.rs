//! A control sector or the view's head reads, and takes no writes. In its place it shows no fence, ever.

use std::cell::Cell;
use std::rc::Rc;

use allmend_cluster::{Exclusive, Mending};
use allmend_disk::{BadRange, Faults};
use allmend_env::sim::{self, Fault};
use allmend_env::{random, sleep};
use allmend_format::view::Head;
use allmend_format::{InSector, SECTOR_BYTES, Slot};

use crate::farm::{Farm, ms, pick, simulate, trap, until};
use crate::key_comes_back::*;

fn refuse_writes(farm: &Farm, offset: u64, sectors: u64) {
    let mut faults = farm.disk.faults();
    faults.bad_ranges = vec![BadRange { offset, bytes: sectors * 512, reads: false, writes: true }];
    farm.disk.set_faults(faults);
}

fn spoil(farm: &Farm, slot: Slot) {
    refuse_writes(farm, farm.superblock.control_offset(slot), 1);
}

fn heal(farm: &Farm) {
    refuse_writes(farm, 0, 0);
}

fn bypasses(farm: &Farm) -> usize {
    let sector = farm.disk.peek(farm.superblock.view_offset(0), SECTOR_BYTES).try_into().unwrap();
    Head::decode(&sector, farm.superblock.volume, 0).unwrap().bypasses.len()
}

/// Does what a repair does, up to the move.
async fn fence_all_and_move_sectors(farm: &Farm) {
    let mut mending = Mending::begin(&farm.connect().await, &farm.superblock).await.unwrap();
    mending.fence(&farm.superblock).await.unwrap();
    let mut moved = farm.superblock.clone();
    for offset in mending.bad_sectors(&farm.superblock).await.unwrap() {
        moved.move_sector(offset).unwrap();
    }
    assert_eq!(moved.moved_sectors().count(), 1);
    farm.disk.poke(0, &moved.encode());
}

#[test]
fn the_nodes_of_a_whole_bad_block_are_recovered_and_mount_again_in_other_slots() {
    simulate(4, async || {
        let farm = Farm::format(24).await;
        for index in 0..10 {
            farm.mount_all([index]).await;
        }
        let victims = Vec::from_iter((0..8).map(|index| farm.node(index).me()));
        refuse_writes(&farm, farm.superblock.control_offset(Slot(0)), 8);
        (0..8).for_each(|index| farm.host(index).kill());
        until("all are gone", || victims.iter().all(|victim| farm.all_see(*victim, None))).await;
        assert!(victims.iter().all(|victim| farm.replays_of(*victim).len() == 1));
        farm.mount_all(0..8).await;
        farm.check_nothing_leaks().await;
        assert_eq!(bypasses(&farm), 8);
    });
}

#[test]
fn a_node_leaves_cleanly_and_its_slot_is_used_again_once_the_sector_recovers() {
    simulate(4, async || {
        let farm = Farm::start(2, 2).await;
        spoil(&farm, farm.node(1).me().slot);
        farm.latest(1).unmount().await;
        farm.check_nothing_leaks().await;
        assert_eq!((bypasses(&farm), farm.replays.borrow().len()), (1, 0));
        heal(&farm);
        farm.mount_all([1]).await;
        assert_eq!(bypasses(&farm), 0);
    });
}

#[test]
fn a_disk_that_refuses_resets_waits_for_the_sector_to_recover() {
    simulate(2, async || {
        let farm = Farm::start(4, 2).await;
        let victim = farm.node(1).me();
        farm.disk.set_faults(Faults { refuses_resets: true, ..Faults::default() });
        spoil(&farm, victim.slot);
        farm.host(1).kill();
        sleep(ms(20_000)).await;
        heal(&farm);
        until("it is gone", || farm.all_see(victim, None)).await;
    });
}

#[test]
fn a_slot_lock_that_the_sector_takes_after_its_bypass_began_allows_no_replay() {
    let reached = simulate(4, async || {
        let farm = Farm::start(4, 2).await;
        let victim = farm.node(1).me();
        let (is_locking, is_held) = (Cell::new(false), Rc::new(Cell::new(false)));
        let held = is_held.clone();
        sim::on_failpoint(move |_, name| {
            is_locking.update(|it| it || name == "cluster.recover.before_lock");
            (is_locking.get() && name == "cluster.control.before_swap" && !held.replace(true))
                .then_some(Fault::Delay(ms(12_000)))
        });
        farm.replay_time.set(ms(15_000));
        farm.host(1).kill();
        until("the survivor is about to take the lock", || is_held.get()).await;
        spoil(&farm, victim.slot);
        let remount = farm.mount(1);
        until("the remount replays", || !farm.replays_of(victim).is_empty()).await;
        heal(&farm);
        remount.joined().await.unwrap();
        assert!(farm.replays_of(victim) == [farm.host(1)]);
        farm.check_nothing_leaks().await;
    });
    assert!(reached.contains_key("a control sector was written after it had been bypassed"));
}

/// It has no slot yet, and logs in anew during its replay.
#[test]
fn a_mount_that_has_lost_the_lock_in_a_bypass_does_not_finish_its_replay_with_its_old_key() {
    simulate(8, async || {
        let farm = Farm::start(4, 1).await;
        let (victim, is_bad_before_the_lock) = (farm.node(0).me(), pick(&[true, false]));
        if is_bad_before_the_lock {
            spoil(&farm, victim.slot);
        }
        farm.host(0).kill();
        let caught = trap("cluster.recover.before_replay", Fault::Pause);
        let zombie = farm.mount(0);
        until("it is about to replay", || caught.get().is_some()).await;
        let saved = farm.disk.saved_reservations();
        spoil(&farm, victim.slot);
        farm.mount_as(1, "n0").joined().await.unwrap();
        farm.host(1).kill();
        let journal = farm.superblock.journal_area(victim.slot).start;
        farm.disk.restart_with_reservations(&saved);
        farm.disk.poke(journal, b"later");
        farm.host(0).resume();
        assert!(zombie.joined().await.is_err());
        assert_eq!(farm.disk.peek(journal, 5), b"later");
    });
}

#[test]
fn a_bypassed_node_that_is_short_of_a_path_does_not_register_again() {
    simulate(8, async || {
        let (farm, zombie) = one_paused_node_that_is_short_of_a_path(1).await;
        spoil(&farm, farm.node(zombie).me().slot);
        order_the_fence(&farm).await;
        wake_and_write(&farm, farm.host(zombie), farm.node(zombie).disk(), async {}).await;
    });
}

#[test]
fn nor_does_one_whose_sector_a_repair_has_moved_even_if_it_cannot_read_the_superblock() {
    simulate(8, async || {
        let (farm, zombie) = one_paused_node_that_is_short_of_a_path(1).await;
        spoil(&farm, farm.node(zombie).me().slot);
        fence_all_and_move_sectors(&farm).await;
        let mut faults = farm.disk.faults();
        faults.bad_ranges.push(BadRange {
            offset: 0,
            bytes: 512,
            reads: pick(&[true, false]),
            writes: false,
        });
        farm.disk.set_faults(faults);
        wake_and_write(&farm, farm.host(zombie), farm.node(zombie).disk(), async {}).await;
    });
}

#[test]
fn neither_writes_with_a_key_that_the_array_gives_back() {
    simulate(8, async || {
        let (farm, saved) = one_paused_node(pick(&[1, 2])).await;
        spoil(&farm, farm.node(0).me().slot);
        match pick(&[true, false]) {
            true => order_the_fence(&farm).await,
            false => fence_all_and_move_sectors(&farm).await,
        }
        farm.disk.restart_with_reservations(&saved);
        wake_and_write(&farm, farm.host(0), farm.node(0).disk(), async {}).await;
    });
}

#[test]
fn nor_does_a_paused_check_whose_head_a_repair_has_moved() {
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
        refuse_writes(&farm, farm.superblock.view_offset(0), 1);
        fence_all_and_move_sectors(&farm).await;
        farm.disk.restart_with_reservations(&saved);
        wake_and_write(&farm, farm.host(0), &disk, async {}).await;
    });
}

/// The tenants check all the while that no replay is missed or late, and that no fenced node writes.
#[test]
fn nodes_die_pause_and_come_back_while_their_control_sectors_come_and_go() {
    let reached = simulate(48, async || {
        let farm = Farm::start(8, 4).await;
        farm.replay_time.set(ms(pick(&[20, 500, 3000])));
        for _ in 0..30 {
            refuse_writes(&farm, farm.superblock.control_offset(Slot(0)), pick(&[0, 4, 8, 8]));
            let index = random() as usize % 4;
            let host = farm.host(index);
            if host.is_paused() {
                host.resume();
            } else if farm.latest(index).has_ended() {
                farm.mount(index);
            } else {
                match random() % 3 {
                    0 => host.kill(),
                    1 => host.pause(),
                    _ => farm.latest(index).begin_unmount(),
                }
            }
            sleep(ms(random() % 4000)).await;
        }
        heal(&farm);
        (0..4).map(|index| farm.host(index)).filter(|host| host.is_paused()).for_each(|host| host.resume());
        sleep(ms(20_000)).await;
        farm.mount_all((0..4).filter(|index| farm.latest(*index).has_ended())).await;
        farm.check_nothing_leaks().await;
        assert_eq!(farm.members().len(), 4);
    });
    assert!(reached.contains_key("a control sector was bypassed"));
}
