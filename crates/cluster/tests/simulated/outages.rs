//! Trouble with the disk, which must cost time and nothing else.

use allmend_cluster::{Error, SlotState, status};
use allmend_disk::{BadRange, Faults};
use allmend_env::sim::{self, Fault};
use allmend_env::{random, sleep};
use allmend_format::Slot;
use allmend_iscsi::Preempt;

use crate::farm::{Farm, ms, pick, simulate, trap, until};

async fn assert_nobody_was_blamed(farm: &Farm, view_before: u64) {
    sleep(ms(10_000)).await;
    assert_eq!(farm.members().len(), 6);
    for index in 0..6 {
        assert_eq!(farm.node(index).view().number, view_before);
        assert!(farm.node(index).lease_end() > farm.host(index).now());
    }
}

#[test]
fn a_stalled_disk_gets_nobody_fenced_or_even_suspected() {
    simulate(8, async || {
        let farm = Farm::start(8, 6).await;
        let (view, stall) = (farm.node(0).view().number, ms(pick(&[400, 1500, 60_000])));
        sleep(ms(random() % 100)).await;
        farm.disk.stall(stall);
        sleep(stall).await;
        assert_nobody_was_blamed(&farm, view).await;
    });
}

#[test]
fn a_restarted_disk_gets_nobody_fenced_or_even_suspected() {
    simulate(8, async || {
        let farm = Farm::start(8, 6).await;
        let view = farm.node(0).view().number;
        sleep(ms(random() % 100)).await;
        farm.disk.crash();
        sleep(ms(pick(&[0, 700, 20_000]))).await;
        farm.disk.restart();
        assert_nobody_was_blamed(&farm, view).await;
    });
}

#[test]
fn nodes_that_are_slow_to_reconnect_after_an_outage_are_not_blamed() {
    simulate(8, async || {
        let farm = Farm::start(8, 6).await;
        let view = farm.node(0).view().number;
        farm.disk.crash();
        sleep(ms(5000)).await;
        (1..6).for_each(|index| sim::cut(farm.host(index), farm.disk.host()));
        farm.disk.restart();
        for index in 1..6 {
            sleep(ms(400)).await;
            sim::mend(farm.host(index), farm.disk.host());
        }
        assert_nobody_was_blamed(&farm, view).await;
    });
}

#[test]
fn a_stall_of_the_disk_does_not_count_against_a_suspect() {
    simulate(8, async || {
        let farm = Farm::start(8, 6).await;
        farm.host(0).pause();
        sleep(ms(1000)).await;
        farm.disk.stall(ms(60_000));
        sleep(ms(61_000)).await;
        farm.host(0).resume();
        sleep(ms(5000)).await;
        farm.settle().await;
        assert_eq!(farm.members().len(), 6);
    });
}

#[test]
fn a_paused_node_is_recovered_though_the_others_connections_to_the_disk_keep_breaking() {
    simulate(8, async || {
        let farm = Farm::start(8, 4).await;
        let victim = farm.node(0).me();
        farm.host(0).pause();
        for _ in 0..30 {
            (1..4).for_each(|index| sim::break_connections(farm.host(index), farm.disk.host()));
            sleep(ms(330)).await;
        }
        assert!(farm.all_see(victim, None));
    });
}

#[test]
fn a_disk_that_loses_power_gets_nobody_fenced() {
    simulate(16, async || {
        let farm = Farm::start(8, 6).await;
        farm.disk.power_off();
        sleep(ms(random() % 30_000)).await;
        farm.disk.restart();
        sleep(ms(25_000)).await;
        farm.settle().await;
        assert_eq!(farm.members().len(), 6);
    });
}

#[test]
fn a_node_that_is_cut_off_from_the_disk_is_fenced_and_blames_nobody() {
    simulate(8, async || {
        let farm = Farm::start(8, 4).await;
        let victim = farm.node(0);
        sim::cut(farm.host(0), farm.disk.host());
        until("it is gone", || farm.node(1).view().standing(victim.me()).is_none()).await;
        sim::mend_all();
        until("it has stopped", || victim.why_stopped().is_some()).await;
        assert_eq!((farm.members(), victim.stats().suspicions_raised), (vec![1, 2, 3], 0));
    });
}

/// The disk's answers are held back for nearly a command's timeout: from before the node is in the view, or
/// from the write that puts it there.
#[test]
fn a_node_that_is_still_joining_is_given_as_long_as_a_member_to_get_the_disk_back() {
    for step in ["cluster.join.after_claim", "cluster.join.before_view"] {
        simulate(8, async || {
            let farm = Farm::start(4, 2).await;
            sleep(ms(random() % 2000)).await;
            let caught = trap(step, Fault::Pause);
            let mount = farm.mount(2);
            until(step, || caught.get().is_some()).await;
            sim::cut(farm.disk.host(), farm.host(2));
            farm.host(2).resume();
            sleep(ms(4900)).await;
            sim::mend_all();
            assert_eq!(mount.joined().await.err(), None, "{step}");
            sleep(ms(10_000)).await;
            farm.check_nothing_leaks().await;
            assert_eq!(farm.members(), [0, 1, 2], "{step}");
        });
    }
}

#[test]
fn after_a_total_crash_the_first_mount_recovers_every_slot() {
    simulate(6, async || {
        let farm = Farm::format(60).await;
        farm.chatter.set(None);
        farm.mount_all(0..60).await;
        let power_is_lost = random().is_multiple_of(2);
        for host in (0..60).map(|index| farm.host(index)) {
            if power_is_lost { host.power_off() } else { host.kill() }
        }
        farm.disk.restart();
        let began = sim::elapsed();
        farm.mount_all([pick(&[7, 60])]).await;
        println!("all recovered after {:?}", sim::elapsed() - began);
        assert!(sim::elapsed() - began < ms(10_000));
        assert_eq!(farm.replays.borrow().len(), 60);
        farm.check_nothing_leaks().await;
    });
}

/// As when a connection breaks with a whole farm's preemptions in flight: the keys are gone, unproved.
#[test]
fn many_unrecorded_fences_are_waited_out_in_good_time_on_a_disk_that_loses_answers() {
    simulate(8, async || {
        let farm = Farm::format(61).await;
        farm.chatter.set(None);
        farm.mount_all(0..60).await;
        let slots: Vec<_> = (0..60).map(|index| farm.node(index).me().slot).collect();
        (0..60).for_each(|index| farm.host(index).kill());
        let fencer = farm.connect().await;
        fencer.register(1).await.unwrap();
        for slot in slots {
            let key = farm.control(slot).tenant.unwrap().key;
            assert_eq!(fencer.preempt_and_abort(key.0).await.unwrap(), Preempt::Done);
        }
        fencer.unregister().await.unwrap();

        farm.disk.set_faults(Faults::nasty());
        let began = sim::elapsed();
        farm.mount_all([60]).await;
        let took = sim::elapsed() - began;
        assert!(took < ms(15_000), "all were recovered only after {took:?}");
        farm.check_nothing_leaks().await;
    });
}

#[test]
fn after_a_total_crash_all_may_mount_at_once() {
    simulate(4, async || {
        let farm = Farm::start(40, 40).await;
        let slots = || (0..40).map(|index| farm.node(index).me().slot).collect::<Vec<_>>();
        let before = slots();
        (0..40).for_each(|index| farm.host(index).power_off());
        farm.disk.restart();
        farm.mount_all(0..40).await;
        assert_eq!(slots(), before);
        farm.check_nothing_leaks().await;
    });
}

#[test]
fn a_crowd_that_comes_back_from_a_total_crash_shares_its_changes_of_view() {
    const NODES: usize = 256;
    simulate(1, async || {
        let farm = Farm::format(NODES as u16).await;
        farm.chatter.set(None);
        farm.mount_all(0..NODES).await;
        let view_before = farm.node(0).view().number;
        (0..NODES).for_each(|index| farm.host(index).kill());
        farm.disk.restart();
        sim::set_network(sim::Network { latency_min: ms(1), latency_max: ms(3), ..Default::default() });
        farm.mount_all(0..NODES).await;
        let views = farm.node(0).view().number - view_before;
        assert!(views < NODES as u64, "{views} views were written");
    });
}

#[test]
fn a_whole_table_of_damaged_control_sectors_is_read_as_soon_as_one() {
    simulate(1, async || {
        let farm = Farm::format(256).await;
        let slots = usize::from(farm.superblock.slots_max);
        farm.disk.poke(farm.superblock.control_offset(Slot(0)), &vec![0; slots * 512]);
        let began = sim::elapsed();
        let status = status(&farm.connect().await, &farm.superblock).await.unwrap();
        assert_eq!(status.slots.iter().filter(|slot| slot.state == SlotState::Damaged).count(), slots);
        assert!(sim::elapsed() - began < ms(2000), "it took {:?}", sim::elapsed() - began);
    });
}

/// The sector is the dead node's, a living node's, or that of a free slot between the two.
#[test]
fn an_unreadable_heartbeat_sector_holds_up_no_recovery() {
    for bad in 0..3 {
        simulate(4, async || {
            let farm = Farm::format(8).await;
            for index in 0..5 {
                farm.mount_all([index]).await;
            }
            let offset = farm.superblock.heartbeat_offset(farm.node(1 + bad).me().slot);
            farm.latest(2).unmount().await;
            let bad_ranges = vec![BadRange { offset, bytes: 512, reads: true, writes: false }];
            farm.disk.set_faults(Faults { bad_ranges, ..Faults::default() });
            farm.host(1).kill();
            farm.settle().await;
            assert_eq!(farm.members(), [0, 3, 4]);
        });
    }
}

/// The sector is that of the slot which has the node's name, whether it died there or left.
#[test]
fn a_slot_whose_heartbeat_cannot_be_written_is_passed_over() {
    simulate(8, async || {
        let farm = Farm::start(3, 2).await;
        let bad = farm.node(0).me().slot;
        if pick(&[false, true]) {
            farm.host(0).kill()
        } else {
            farm.latest(0).unmount().await
        }
        let offset = farm.superblock.heartbeat_offset(bad);
        let bad_ranges = vec![BadRange { offset, bytes: 512, reads: pick(&[false, true]), writes: true }];
        farm.disk.set_faults(Faults { bad_ranges, ..Faults::default() });
        for _ in 0..2 {
            farm.mount_all([0]).await;
            assert_ne!(farm.node(0).me().slot, bad);
            // With no other slot left, the disk's error is the reason.
            let refusal = farm.refusal(2).await;
            assert!(matches!(refusal, Error::Disk(allmend_iscsi::Error::Medium(_))), "{refusal}");
            farm.check_nothing_leaks().await;
            farm.latest(0).unmount().await;
        }
    });
}

#[test]
fn so_is_a_free_slot_whose_control_sector_cannot_be_written() {
    simulate(4, async || {
        let farm = Farm::format(3).await;
        let bad = allmend_format::Slot(0);
        let offset = farm.superblock.control_offset(bad);
        let bad_ranges = vec![BadRange { offset, bytes: 512, reads: false, writes: true }];
        farm.disk.set_faults(Faults { bad_ranges, ..Faults::default() });
        farm.mount_all([0]).await;
        assert_ne!(farm.node(0).me().slot, bad);
    });
}

#[test]
fn a_node_that_has_long_been_unable_to_write_the_view_stops_and_names_the_cure() {
    simulate(4, async || {
        let farm = Farm::start(3, 2).await;
        let (node, offset) = (farm.node(0), farm.superblock.view_offset(0));
        let bad_ranges = vec![BadRange { offset, bytes: 512, reads: false, writes: true }];
        farm.disk.set_faults(Faults { bad_ranges, ..Faults::default() });
        farm.host(1).kill();
        sleep(ms(40_000)).await;
        assert_eq!(node.why_stopped(), None);
        until("it has stopped", || node.why_stopped().is_some()).await;
        assert!(node.why_stopped().unwrap().to_string().contains("--repair"));
    });
}

#[test]
fn a_node_whose_control_sector_cannot_be_written_is_recovered() {
    let is_replayed = allmend_env::sim::Sim::new(0).block_on(async {
        let farm = Farm::start(3, 2).await;
        let victim = farm.node(1).me();
        let offset = farm.superblock.control_offset(victim.slot);
        let bad_ranges = vec![BadRange { offset, bytes: 512, reads: false, writes: true }];
        farm.disk.set_faults(Faults { bad_ranges, ..Faults::default() });
        farm.host(1).kill();
        sleep(ms(30_000)).await;
        !farm.replays_of(victim).is_empty()
    });
    assert!(is_replayed, "it is not replayed");
}

#[test]
fn short_spells_in_which_the_view_cannot_be_written_do_not_add_up() {
    simulate(4, async || {
        let farm = Farm::start(3, 2).await;
        let (offset, paused) = (farm.superblock.view_offset(0), farm.host(1));
        let head = farm.disk.peek(offset, 512);
        for _ in 0..8 {
            let bad_ranges = vec![BadRange { offset, bytes: 512, reads: false, writes: true }];
            farm.disk.set_faults(Faults { bad_ranges, ..Faults::default() });
            paused.pause();
            for step in 0..1000 {
                if step == 600 {
                    paused.resume();
                }
                // A write that fails may land, and these must not.
                farm.disk.poke(offset, &head);
                sleep(ms(1)).await;
            }
            farm.disk.set_faults(Faults::default());
            sleep(ms(16_000)).await;
            assert_eq!(farm.node(0).why_stopped(), None);
        }
    });
}
