//! Disks whose COMPARE AND WRITE stops being atomic once they have turned one away, as on Linux's LIO.

use std::pin::pin;
use std::rc::Rc;

use allmend_cluster::{Error, Standing, prove_can_fence, register_key, take_blank_disk};
use allmend_disk::{Faults, SlowRange};
use allmend_env::sim::{self, Fault, Host};
use allmend_env::{random, sleep, timeout};
use allmend_format::slot::Control;
use allmend_format::{Feature, Features, InSector, Protocols, SECTOR_BYTES, Slot};
use allmend_iscsi::{Options, Verdict};

use crate::farm::{Farm, ms, pick, simulate, trap, until};

const TURN_STEPS: [&str; 3] = ["iscsi.turn.after_raise", "iscsi.turn.before_swaps", "iscsi.turn.after_swaps"];

fn lio() -> Faults {
    Faults { preempts_without_waiting: false, preempts_like_lio: true, logs_in_like_lio: true, ..appliance() }
}

/// LIO that nothing gives away.
fn appliance() -> Faults {
    Faults {
        swaps_like_lio: true,
        preempts_without_waiting: true,
        latency_us: pick(&[0, 300, 2000]),
        jitter_us: pick(&[0, 500]),
        ..Faults::default()
    }
}

/// Half of the volumes admit release 0.2.0, so that their swaps are COMPARE AND WRITEs on LIO too.
async fn format(slots: u16, faults: Faults) -> Rc<Farm> {
    format_admitting(pick(&[false, true]), slots, faults).await
}

async fn format_admitting(old_nodes: bool, slots: u16, faults: Faults) -> Rc<Farm> {
    let farm = Farm::format_with(slots, 1, |superblock| {
        if old_nodes {
            superblock.features = Features::default();
            for feature in Feature::REQUIRED {
                superblock.features.announce(*feature);
                superblock.features.activate(*feature);
            }
        }
    })
    .await;
    farm.disk.set_faults(faults);
    farm
}

/// Has the disk turn so many swaps away.
async fn spoil(farm: &Farm, count: usize) {
    let stranger = farm.connect().await;
    for _ in 0..count {
        let swap = stranger.compare_and_write(1 << 39, &[0; SECTOR_BYTES], &[1; SECTOR_BYTES]).await;
        assert_eq!(swap, Err(allmend_device::Error::Fenced));
    }
}

#[test]
fn a_fresh_mount_refuses_a_disk_on_which_two_swaps_win_before_it_claims_a_slot() {
    simulate(16, async || {
        let farm = format(8, appliance()).await;
        spoil(&farm, pick(&[1, 2, 9])).await;
        for mount in Vec::from_iter((0..pick(&[1, 8])).map(|index| farm.mount(index))) {
            let Some(Error::CannotFence { why, .. }) = mount.joined().await.err() else {
                panic!("it was not refused")
            };
            assert!(why.contains("Restart the target's machine"), "{why}");
        }
        assert!(
            (0..8).map(|slot| farm.control(Slot(slot))).all(|it| it.tenant.is_none() && it.generation == 1)
        );
        farm.check_nothing_leaks().await;

        farm.disk.crash();
        farm.disk.restart();
        farm.mount_all(0..2).await;
    });
}

#[test]
fn the_trials_of_mkfs_leave_swaps_atomic_and_mounts_that_start_together_all_pass_theirs() {
    let reached = simulate(16, async || {
        let farm = format(16, appliance()).await;
        let disk = farm.connect().await;
        register_key(&disk, farm.timing.get()).await.unwrap();
        prove_can_fence(&disk).await.unwrap();
        disk.unregister().await.unwrap();
        farm.mount_all(0..16).await;
    });
    assert!(reached.contains_key("another mount won a round of swaps"));
}

#[test]
fn no_mount_is_refused_on_a_correct_disk_that_loses_answers_and_caches_writes() {
    simulate(16, async || {
        let faults = Faults {
            preempts_without_waiting: true,
            aborted_command_rate: 0.05,
            lost_answer_rate: 0.002,
            lacks_fua: pick(&[false, true]),
            ..Faults::nasty()
        };
        let farm = format(8, faults).await;
        for mount in Vec::from_iter((0..8).map(|index| farm.mount(index))) {
            assert!(!matches!(mount.joined().await, Err(Error::CannotFence { .. })));
        }
    });
}

async fn spoiled_lio(slots: u16, faults: Faults) -> Rc<Farm> {
    let farm = format(slots, faults).await;
    spoil(&farm, 16).await;
    farm
}

#[test]
fn on_a_spoiled_lio_nodes_that_start_together_share_no_slot_and_agree_on_each_view() {
    let reached = simulate(8, async || {
        let farm = spoiled_lio(32, lio()).await;
        for _ in 0..3 {
            farm.mount_all(0..16).await;
            (0..16).for_each(|index| match random() % 2 {
                0 => farm.host(index).kill(),
                _ => farm.latest(index).begin_unmount(),
            });
            until("all have ended", || (0..16).all(|index| farm.latest(index).has_ended())).await;
        }
        farm.mount_all(0..2).await;
        farm.check_nothing_leaks().await;
    });
    assert!(reached.contains_key("two flags were raised at once"));
}

#[test]
fn sixty_four_start_together_there_and_lose_half_with_no_false_fence() {
    simulate(2, async || {
        let farm = spoiled_lio(64, Faults { latency_us: 1000, ..lio() }).await;
        farm.chatter.set(Some(ms(500)));
        farm.mount_all(0..64).await;
        (0..32).for_each(|index| farm.host(index).kill());
        let took = farm.settle().await;
        assert!(took < ms(5000), "it took {took:?}");
        assert_eq!((farm.members().len(), farm.replays.borrow().len()), (32, 32));
    });
}

#[test]
fn a_node_that_dies_or_pauses_in_its_turn_holds_up_nobody_for_long() {
    let reached = simulate(24, async || {
        let farm = spoiled_lio(8, lio()).await;
        farm.mount_all(0..3).await;
        let caught = trap(pick(&TURN_STEPS), pick(&[Fault::Kill, Fault::Pause]));
        farm.mount(3);
        until("it is caught", || caught.get().is_some()).await;
        let began = sim::elapsed();
        farm.mount(4).joined().await.unwrap();
        assert!(sim::elapsed() - began < ms(1500));
        farm.host(3).resume();
        sleep(ms(3000)).await;
        farm.check_nothing_leaks().await;
    });
    assert!(reached.contains_key("a flag was struck") && reached.contains_key("a swap lost its turn"));
}

/// Each counts up a sector by swaps, while the disk holds some of those and ends connections, and the others pause and die.
#[test]
fn counting_by_swaps_there_never_has_two_winners() {
    const COUNTER: u64 = 1 << 39;
    let reached = simulate(24, async || {
        let held = Faults {
            unabortable_writes: true,
            late_writes_ms: 1000,
            spike_rate: 0.02,
            spike_ms: 900,
            lost_answer_rate: 0.01,
            ..lio()
        };
        let farm = spoiled_lio(2, held).await;
        let won = Rc::new(std::cell::RefCell::new(std::collections::BTreeSet::new()));
        let start = |index| {
            let (host, farm, won) = (farm.host(index), farm.clone(), won.clone());
            host.spawn(async move {
                let disk = farm.connect().await;
                register_key(&disk, farm.timing.get()).await.unwrap();
                if farm.superblock.features.admit_only_turns() {
                    disk.assume_all_take_turns();
                }
                loop {
                    let old = disk.read(COUNTER, SECTOR_BYTES).await.unwrap().as_chunks().0[0];
                    let (count, mut new) = (u64::from_le_bytes(old.as_chunks().0[0]), old);
                    new[..16].copy_from_slice([count + 1, random()].map(u64::to_le_bytes).as_flattened());
                    if disk.compare_and_write(COUNTER, &old, &new).await == Ok(allmend_iscsi::Swap::Done) {
                        assert!(won.borrow_mut().insert(count), "two have counted on from {count}");
                    }
                    sleep(ms(random() % 20)).await;
                }
            })
        };
        (0..4).for_each(|index| drop(start(index)));
        for _ in 0..30 {
            let index = random() as usize % 4;
            farm.host(index).pause();
            sleep(ms(random() % 1000)).await;
            farm.host(index).resume();
            if random().is_multiple_of(3) {
                farm.host(index).kill();
                drop(start(index));
            }
        }
        assert!(won.borrow().len() > 50, "only {} swaps have won", won.borrow().len());
    });
    assert!(reached.contains_key("a flag was struck"));
}

#[test]
fn idle_nodes_send_lio_no_swap_and_keep_their_leases_though_it_is_slow() {
    simulate(2, async || {
        let farm = format_admitting(true, 16, Faults { latency_us: 300, ..lio() }).await;
        farm.mount_all(0..16).await;
        farm.disk.set_faults(Faults { latency_us: 15_000, ..farm.disk.faults() });
        let lapses = || (0..16).map(|index| farm.node(index).stats().lease_lapses).sum::<u64>();
        let before = (farm.disk.counters().compare_and_writes, lapses(), farm.node(0).view().number);
        sleep(ms(10_000)).await;
        assert_eq!((farm.disk.counters().compare_and_writes, lapses(), farm.node(0).view().number), before);
    });
}

#[test]
fn a_paused_node_is_declared_void_there_with_no_mark_and_comes_back() {
    let reached = simulate(32, async || {
        let farm = spoiled_lio(4, lio()).await;
        farm.mount_all(0..3).await;
        let (node, caught) = (farm.node(0).me(), trap("cluster.void.before_view", Fault::Pause));
        farm.host(0).pause();
        until("its guardian has looked", || caught.get().is_some()).await;
        // Either it beats again between that look and the guardian's view, or only afterwards.
        let guardian = caught.get().unwrap();
        if pick(&[false, true]) {
            farm.host(0).resume();
            sleep(std::time::Duration::from_micros(random() % 20_000)).await;
            guardian.resume();
        } else {
            guardian.resume();
            until("it is void", || farm.all_see(node, Some(Standing::Void))).await;
            farm.host(0).resume();
        }
        sleep(ms(1000)).await;
        farm.settle().await;
        let back = farm.node(0);
        farm.host(0).spawn(async move { back.lease().await.unwrap() }).await;
        assert_eq!(farm.members().len(), 3);
    });
    assert!(reached.contains_key("a void node came back"));
}

fn pass_off_as_old(farm: &Farm, slot: Slot) {
    let mut control: Control = farm.control(slot);
    control.tenant.as_mut().unwrap().protocols = Protocols { oldest: 8, newest: 12 };
    farm.disk.poke(farm.superblock.control_offset(slot), &control.encode(farm.superblock.volume, slot.0));
}

#[test]
fn beside_a_node_that_takes_no_turns_a_spoiled_lio_is_still_refused() {
    simulate(4, async || {
        let farm = format_admitting(true, 4, lio()).await;
        spoil(&farm, 16).await;
        farm.mount_all([0]).await;
        pass_off_as_old(&farm, farm.node(0).me().slot);
        assert!(matches!(farm.refusal(1).await, Error::CannotFence { .. }));
    });
}

#[test]
fn no_flag_outlasts_the_last_node_to_leave() {
    simulate(8, async || {
        let farm = format(4, lio()).await;
        farm.mount_all(0..3).await;
        farm.host(0).kill();
        farm.settle().await;
        for index in 1..3 {
            farm.latest(index).unmount().await;
        }
        let registered = farm.disk.report().initiators.into_iter().filter(|it| it.registered);
        assert_eq!(Vec::from_iter(registered.map(|it| it.name)), ["iqn.2026-01.org.allmend:sentinel"]);
    });
}

#[test]
fn on_a_volume_that_admits_no_old_node_lio_is_sent_no_compare_and_write_at_all() {
    simulate(8, async || {
        let farm = format_admitting(false, 8, lio()).await;
        farm.mount_all(0..4).await;
        farm.host(0).kill();
        farm.host(1).pause();
        sleep(ms(1000)).await;
        farm.host(1).resume();
        farm.settle().await;
        farm.latest(2).unmount().await;
        assert_eq!(farm.disk.counters().compare_and_writes, 0);
    });
}

#[test]
fn a_node_with_a_given_name_takes_turns_too_unless_the_disk_refuses_that_of_its_flag() {
    for refuses_secrets in [false, true] {
        simulate(1, async || {
            let farm = format_admitting(false, 2, lio()).await;
            let options =
                Options { initiator_name: "iqn.2026-01.org.example:n0".to_owned(), ..Options::default() };
            let disk = allmend_iscsi::connect(&farm.disk.url(), options).await.unwrap();
            farm.disk.set_faults(Faults { refuses_secrets, ..farm.disk.faults() });
            register_key(&disk, farm.timing.get()).await.unwrap();
            disk.assume_all_take_turns();
            let swap = disk.compare_and_write(1 << 39, &[0; SECTOR_BYTES], &[1; SECTOR_BYTES]).await;
            assert_eq!(swap, Ok(allmend_iscsi::Swap::Done));
            assert_eq!(farm.disk.counters().compare_and_writes, u64::from(refuses_secrets));
        });
    }
}

/// Connects under a name that the disk admits, while it refuses that of the flag.
async fn connect_without_a_flag(farm: &Farm) -> allmend_iscsi::Disk {
    let options = Options { initiator_name: "iqn.2026-01.org.example:n0".to_owned(), ..Options::default() };
    let disk = allmend_iscsi::connect(&farm.disk.url(), options).await.unwrap();
    farm.disk.set_faults(Faults { refuses_secrets: true, ..farm.disk.faults() });
    register_key(&disk, farm.timing.get()).await.unwrap();
    disk.assume_all_take_turns();
    disk
}

#[test]
fn a_node_whose_flag_is_refused_must_pass_the_trial_of_the_disks_own_lock() {
    simulate(4, async || {
        let farm = format_admitting(false, 2, lio()).await;
        spoil(&farm, 16).await;
        let disk = connect_without_a_flag(&farm).await;
        let finding = disk.try_swaps(farm.superblock.scratch_offset(), false).await.unwrap();
        assert!(matches!(finding.verdict, Verdict::Unmet(_)));
    });
}

#[test]
fn a_node_whose_flag_is_refused_does_not_swap_beside_one_that_takes_turns() {
    simulate(4, async || {
        let farm = format_admitting(false, 2, lio()).await;
        farm.mount_all([1]).await;
        let disk = connect_without_a_flag(&farm).await;
        let mut swap = pin!(disk.compare_and_write(1 << 39, &[0; SECTOR_BYTES], &[1; SECTOR_BYTES]));
        assert!(timeout(ms(2000), &mut swap).await.is_err());
        farm.disk.set_faults(Faults { refuses_secrets: false, ..farm.disk.faults() });
        assert_eq!(swap.await, Ok(allmend_iscsi::Swap::Done));
        assert_eq!(farm.disk.counters().compare_and_writes, 0);
    });
}

#[test]
fn under_another_vendors_name_lio_is_known_and_its_nodes_take_turns() {
    simulate(4, async || {
        let farm = format_admitting(false, 16, Faults { renames_lio: true, ..lio() }).await;
        spoil(&farm, 16).await;
        let spoilers = farm.disk.counters().compare_and_writes;
        farm.mount_all(0..16).await;
        farm.host(0).kill();
        farm.check_nothing_leaks().await;
        assert_eq!(farm.disk.counters().compare_and_writes, spoilers);
    });
}

#[test]
fn a_node_keeps_no_mark_of_a_drain_there_since_that_could_take_no_turn() {
    simulate(2, async || {
        let farm = format_admitting(false, 2, lio()).await;
        assert!(farm.superblock.features.is_active(Feature::DrainMarks));
        farm.mount_all([0]).await;
        assert_eq!(farm.control(farm.node(0).me().slot).drains.is_draining(), None);
    });
}

#[test]
fn old_nodes_that_have_died_or_lost_power_are_fenced_there_by_the_newcomers_whom_they_would_bar() {
    let reached = simulate(16, async || {
        let farm = format_admitting(true, 8, lio()).await;
        spoil(&farm, 16).await;
        farm.mount_all(0..3).await;
        let old = Vec::from_iter((0..3).map(|index| farm.node(index).me()));
        (0..3).for_each(|index| pick::<fn(_)>(&[Host::kill, Host::pause])(farm.host(index)));
        sleep(ms(100)).await;
        old.iter().for_each(|node| pass_off_as_old(&farm, node.slot));
        for mount in Vec::from_iter((3..pick(&[4, 7])).map(|index| farm.mount(index))) {
            mount.joined().await.unwrap();
        }
        until("all are replayed", || old.iter().all(|node| !farm.replays_of(*node).is_empty())).await;
    });
    assert!(reached.contains_key("a newcomer fenced the dead that took no turns"));
}

#[test]
fn on_slow_storage_healthy_nodes_strike_no_flag() {
    for is_sudden in [false, true] {
        let reached = simulate(8, async || {
            let farm = format(8, lio()).await;
            if is_sudden {
                farm.mount_all(0..3).await;
            }
            let everywhere = SlowRange { offset: 0, bytes: 1 << 40, delay_ms: 400 };
            farm.disk.set_faults(Faults { slow_ranges: vec![everywhere], ..farm.disk.faults() });
            for mount in Vec::from_iter((3..6).map(|index| farm.mount(index))) {
                timeout(ms(120_000), mount.joined()).await.unwrap().unwrap();
            }
        });
        assert!(!reached.contains_key("a flag was struck"));
    }
}

#[test]
fn a_node_that_stops_in_a_login_without_a_secret_keeps_nobody_else_out() {
    simulate(64, async || {
        let farm = format(2, lio()).await;
        let url = farm.disk.url();
        drop(
            farm.host(0).spawn(async move { allmend_iscsi::connect(&url, Options::default()).await.is_ok() }),
        );
        sleep(std::time::Duration::from_micros(random() % 1000)).await;
        farm.host(0).pause();
        assert!(timeout(ms(1000), farm.connect()).await.is_ok());
    });
}

#[test]
fn neither_a_trial_nor_a_proved_fence_resets_lio_and_that_fence_outlasts_a_held_write() {
    const HELD: u64 = 1 << 39;
    simulate(8, async || {
        let slow_ranges = vec![SlowRange { offset: HELD, bytes: 512, delay_ms: 20_000 }];
        let farm =
            format(2, Faults { slow_ranges, unabortable_writes: true, late_writes_ms: 1, ..lio() }).await;
        farm.mount_all([0]).await;
        let alone = farm.node(0);
        farm.host(0).spawn(async move { alone.try_disk().await.unwrap() }).await;
        farm.latest(0).unmount().await;

        let of_writer = farm.clone();
        drop(farm.host(1).spawn(async move {
            let disk = of_writer.connect().await;
            register_key(&disk, of_writer.timing.get()).await.unwrap();
            disk.write(HELD, vec![1; SECTOR_BYTES].into()).await
        }));
        sleep(ms(500)).await;
        farm.host(1).pause();
        let mkfs = farm.connect().await;
        take_blank_disk(&mkfs, &farm.superblock, async || Ok::<_, Error>(())).await.unwrap();
        let fenced = farm.disk.peek(HELD, SECTOR_BYTES);
        sleep(ms(20_000)).await;
        assert!(farm.disk.peek(HELD, SECTOR_BYTES) == fenced, "a write has landed after the fence");
        assert_eq!(farm.disk.counters().resets, 0);
    });
}
