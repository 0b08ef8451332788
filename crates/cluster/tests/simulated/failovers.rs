//! An array with two controllers. A failover costs time, and no write lands after its node's replay.

use allmend_cluster::{Error, fence_by_order};
use allmend_disk::ControllerState::{Dead, Hung, NonOptimized, Optimized, Standby, Transitioning};
use allmend_disk::{BadRange, Faults, SlowRange};
use allmend_env::sim::{self, Fault, Host};
use allmend_env::{random, sleep};
use allmend_format::slot::Fencers;
use allmend_format::{InSector, NodeId, SECTOR_BYTES};

use crate::farm::{Farm, ms, pick, simulate, trap, until};

async fn two_controllers(nodes: usize) -> std::rc::Rc<Farm> {
    let farm = Farm::format_array(8, 2).await;
    farm.mount_all(0..nodes).await;
    farm
}

fn resets(farm: &Farm) -> u64 {
    farm.disk.counters().resets
}

/// Has the disk hold the journal writes of `node` for `delay_ms`, beyond recall.
pub async fn hold_journal_write(farm: &Farm, node: NodeId, delay_ms: u32) {
    let slow = SlowRange { offset: farm.superblock.journal_area(node.slot).start, bytes: 512, delay_ms };
    let held =
        Faults { unabortable_writes: true, late_writes_ms: 1, slow_ranges: vec![slow], ..Faults::default() };
    farm.disk.set_faults(held.clone());
    sleep(ms(50)).await;
    farm.disk.set_faults(Faults { slow_ranges: Vec::new(), ..held });
}

#[test]
fn restarting_each_controller_in_turn_costs_nobody_its_mount() {
    simulate(8, async || {
        let farm = two_controllers(5).await;
        farm.disk.set_faults(Faults {
            latency_us: 2000,
            unabortable_writes: pick(&[false, true]),
            hangs_hold_writes: true,
            ..Faults::nasty()
        });
        for turn in 0..6 {
            farm.disk.set_controller(turn % 2, pick(&[Dead, Hung, Standby, Transitioning]));
            sleep(ms(random() % 5000)).await;
            farm.disk.set_controller(turn % 2, Optimized);
            sleep(ms(random() % 2000)).await;
        }
        farm.check_nothing_leaks().await;
        assert_eq!((farm.members().len(), farm.replays.borrow().len()), (5, 0));
    });
}

#[test]
fn a_failover_that_holds_some_nodes_for_longer_than_others_gets_nobody_fenced() {
    simulate(8, async || {
        let farm = two_controllers(5).await;
        farm.chatter.set(Some(ms(200)));
        farm.disk.set_controller(pick(&[0, 1]), Dead);
        farm.disk.stall_unevenly(ms(60_000), ms(pick(&[30_000, 60_000])));
        sleep(ms(70_000)).await;
        farm.settle().await;
        assert_eq!((farm.members().len(), farm.replays.borrow().len()), (5, 0));
    });
}

#[test]
fn nor_do_several_such_holds_with_a_moment_between_them() {
    simulate(48, async || {
        let farm = two_controllers(5).await;
        farm.chatter.set(Some(ms(200)));
        let spell = ms(pick(&[5000, 10_000, 20_000]));
        for _ in 0..60_000 / spell.as_millis() {
            farm.disk.stall_unevenly(spell, spell);
            sleep(spell + ms(400)).await;
        }
        sleep(ms(10_000)).await;
        farm.settle().await;
        assert_eq!((farm.members().len(), farm.replays.borrow().len()), (5, 0));
    });
}

#[test]
fn a_node_that_the_array_never_lets_go_is_fenced_once_any_failover_would_be_over() {
    simulate(4, async || {
        let farm = two_controllers(3).await;
        farm.chatter.set(Some(ms(200)));
        let victim = farm.node(0).me();
        // Its next heartbeat is held beyond recall, and so is the end of each login that would abort it.
        let offset = farm.superblock.heartbeat_offset(victim.slot);
        let slow = SlowRange { offset, bytes: 512, delay_ms: 100_000 };
        let held = Faults { unabortable_writes: true, late_writes_ms: 1, ..Faults::default() };
        farm.disk.set_faults(Faults { slow_ranges: vec![slow], ..held.clone() });
        sleep(ms(110)).await;
        farm.disk.set_faults(held);
        sleep(ms(85_000)).await;
        assert!(farm.control(victim.slot).tenant.unwrap().fencers == Fencers::None);
        until("it is gone", || farm.node(1).view().standing(victim).is_none()).await;
    });
}

#[test]
fn a_node_that_no_portal_answers_is_recovered_within_30_s() {
    simulate(24, async || {
        let farm = two_controllers(4).await;
        farm.chatter.set(Some(ms(200)));
        let (victim, began) = (farm.node(0).me(), sim::elapsed());
        let (from, to) = pick(&[(farm.host(0), farm.disk.host()), (farm.disk.host(), farm.host(0))]);
        sim::cut(from, to);
        // Its guardian may be one that it has never heard of.
        sleep(ms(1000)).await;
        match random() % 3 {
            0 => drop(farm.mount(4)),
            1 => farm.disk.set_controller(pick(&[0, 1]), Dead),
            _ => {}
        }
        until("it is gone", || farm.node(1).view().standing(victim).is_none()).await;
        assert!(sim::elapsed() - began < ms(25_000));
        assert_eq!(farm.replays.borrow().len(), 1);
    });
}

#[test]
fn nor_does_it_keep_a_new_mount_waiting_for_longer_if_it_was_alone() {
    simulate(4, async || {
        let farm = two_controllers(1).await;
        let victim = farm.node(0).me();
        sim::cut(farm.host(0), farm.disk.host());
        farm.mount(1);
        until("it is replayed", || !farm.replays_of(victim).is_empty()).await;
    });
}

#[test]
fn an_array_that_answers_nobody_for_a_minute_and_then_some_sooner_than_others_gets_nobody_fenced() {
    simulate(8, async || {
        let farm = two_controllers(4).await;
        farm.chatter.set(Some(ms(200)));
        sim::cut(farm.host(0), farm.disk.host());
        sleep(ms(6000)).await;
        let away = pick(&[Dead, Hung]);
        (0..2).for_each(|controller| farm.disk.set_controller(controller, away));
        sleep(ms(60_000)).await;
        farm.disk.set_controller(pick(&[0, 1]), Optimized);
        sleep(ms(8000)).await;
        sim::mend_all();
        farm.settle().await;
        assert_eq!((farm.members().len(), farm.replays.borrow().len()), (4, 0));
    });
}

/// The last to lose the disk inherits wards that it has watched on the disk, and never spoken to.
#[test]
fn nor_does_one_that_drops_the_nodes_one_after_another() {
    simulate(96, async || {
        let farm = two_controllers(4).await;
        farm.chatter.set(None);
        for index in 0..4 {
            sim::cut(farm.host(index), farm.disk.host());
            sleep(ms(1000 + random() % 1500)).await;
        }
        sim::mend_all();
        sleep(ms(5000)).await;
        assert_eq!((farm.members().len(), farm.replays.borrow().len()), (4, 0));
    });
}

#[test]
fn a_node_that_dies_in_a_long_failover_is_recovered_as_soon_as_any_other_has_the_disk() {
    simulate(4, async || {
        let farm = two_controllers(4).await;
        let victim = farm.node(0).me();
        farm.disk.set_controller(0, Hung);
        farm.host(0).power_off();
        assert!(until("it is gone", || farm.all_see(victim, None)).await < ms(10_000));
    });
}

/// The key goes at once, but the preemption is still waiting for the write when its sender dies.
#[test]
fn a_write_that_is_held_for_a_minute_lands_before_the_replay_though_its_fencer_has_died() {
    for controllers in [1, 2] {
        simulate(4, async || {
            let farm = Farm::format_array(8, controllers).await;
            farm.mount_all(0..4).await;
            let victim = farm.node(0).me();
            let key = farm.control(victim.slot).tenant.unwrap().key.0;
            hold_journal_write(&farm, victim, 60_000).await;
            farm.host(0).pause();
            let fencer = trap("cluster.recover.before_fence", Fault::Delay(ms(0)));
            let is_registered =
                || farm.disk.report().initiators.iter().any(|it| it.key == key && it.registered);
            until("its key is gone", || !is_registered()).await;
            fencer.get().unwrap().kill();

            farm.chatter.set(Some(ms(200)));
            sleep(ms(60_000)).await;
            until("it is gone", || farm.all_see(victim, None)).await;
            let journal = farm.disk.peek(farm.superblock.journal_area(victim.slot).start, SECTOR_BYTES);
            assert!(journal == [0; SECTOR_BYTES], "a write has landed after the replay");
            assert!(resets(&farm) > 0);
            assert_eq!(farm.members().len(), 3, "the paused victim and two survivors");
        });
    }
}

#[test]
fn so_it_does_on_lio_whose_preemption_waits_for_nothing() {
    simulate(24, async || {
        let farm = Farm::format_array(8, pick(&[1, 2])).await;
        farm.disk.set_faults(Faults { preempts_like_lio: true, ..Faults::default() });
        farm.mount_all(0..4).await;
        let (victim, delay_ms) = (farm.node(0).me(), pick(&[4500, 20_000]));
        hold_journal_write(&farm, victim, delay_ms).await;
        farm.disk.set_faults(Faults { preempts_like_lio: true, ..farm.disk.faults() });
        pick(&[Host::kill, Host::pause])(farm.host(0));
        let fencer = trap("cluster.recover.before_fence", Fault::Delay(ms(0)));
        let took = until("it is being fenced", || fencer.get().is_some()).await;
        if pick(&[false, true]) {
            sleep(ms(500)).await;
            fencer.get().unwrap().kill();
        }
        let took = took + until("it is gone", || farm.all_see(victim, None)).await;
        assert!(took < ms(u64::from(delay_ms) + 3000), "it took {took:?}");
        sleep(ms(delay_ms.into())).await;
        let journal = farm.disk.peek(farm.superblock.journal_area(victim.slot).start, SECTOR_BYTES);
        assert!(journal == [0; SECTOR_BYTES], "a write has landed after the replay");
    });
}

#[test]
fn a_new_guardian_does_not_wait_again_for_a_node_whose_fence_has_begun() {
    simulate(8, async || {
        let farm = Farm::start(4, 2).await;
        let (victim, fencer) = (farm.node(0).me(), trap("cluster.fence.before_record", Fault::Kill));
        farm.host(0).pause();
        until("its fencer has died", || fencer.get().is_some()).await;
        farm.mount(2).joined().await.unwrap();
        let took = until("it is gone", || farm.all_see(victim, None)).await;
        assert!(took < ms(3000), "it took {took:?}");
    });
}

#[test]
fn but_the_first_guardian_does_not_spoil_a_slow_fence_by_order() {
    simulate(8, async || {
        let farm = Farm::start(4, 2).await;
        farm.disk.set_faults(Faults { refuses_resets: true, ..Faults::default() });
        let (victim, tool, other) =
            (farm.node(0).me(), Host::new("tool", [10, 9, 9, 9].into()), farm.clone());
        farm.host(0).pause();
        let _order = tool.spawn(async move {
            allmend_cluster::fence_by_order(&other.connect().await, &other.superblock, "n0").await
        });
        while farm.control(victim.slot).tenant.unwrap().fencers == Fencers::None {
            sleep(std::time::Duration::from_micros(10)).await;
        }
        tool.pause();
        sleep(ms(2500)).await;
        tool.resume();
        let took = until("it is gone", || farm.all_see(victim, None)).await;
        assert!(took < ms(3000), "it took {took:?}");
    });
}

#[test]
fn nor_does_a_later_guardian() {
    simulate(8, async || {
        let farm = Farm::start(4, 3).await;
        farm.disk.set_faults(Faults { refuses_resets: true, ..Faults::default() });
        let (victim, tool, other) =
            (farm.node(0).me(), Host::new("tool", [10, 9, 9, 9].into()), farm.clone());
        farm.host(0).pause();
        let _order =
            tool.spawn(async move { fence_by_order(&other.connect().await, &other.superblock, "n0").await });
        while farm.control(victim.slot).tenant.unwrap().fencers == Fencers::None {
            sleep(std::time::Duration::from_micros(10)).await;
        }
        tool.pause();
        sleep(ms(1000)).await;
        // With some seeds this is the guardian.
        farm.latest(pick(&[1, 2])).begin_unmount();
        sleep(ms(1500)).await;
        tool.resume();
        sleep(ms(30_000)).await;
        assert!(!farm.replays_of(victim).is_empty(), "the fence was spoilt");
    });
}

#[test]
fn but_it_takes_over_from_a_tool_that_has_died_in_its_fence() {
    simulate(8, async || {
        let farm = Farm::start(4, 3).await;
        let (victim, tool, other) =
            (farm.node(0).me(), Host::new("tool", [10, 9, 9, 9].into()), farm.clone());
        farm.host(0).pause();
        let _order =
            tool.spawn(async move { fence_by_order(&other.connect().await, &other.superblock, "n0").await });
        while farm.control(victim.slot).tenant.unwrap().fencers == Fencers::None {
            sleep(std::time::Duration::from_micros(10)).await;
        }
        tool.kill();
        sleep(ms(1000)).await;
        farm.latest(pick(&[1, 2])).begin_unmount();
        let took = until("it is replayed", || !farm.replays_of(victim).is_empty()).await;
        assert!(took < ms(6000), "it took {took:?}");
    });
}

#[test]
fn a_write_on_the_wire_does_not_land_after_the_replay_though_the_fencer_dies_and_the_reservation_goes() {
    simulate(8, async || {
        let farm = Farm::format_array(8, pick(&[1, 2])).await;
        farm.mount_all(0..4).await;
        farm.disk.set_faults(Faults { latency_us: 10_000, ..Faults::default() });
        let victim = farm.node(0).me();
        let key = farm.control(victim.slot).tenant.unwrap().key.0;
        sim::cut(farm.host(0), farm.disk.host());
        // A unit attention would stop the first of them.
        let journal_offset = farm.superblock.journal_area(victim.slot).start;
        for _ in 0..8 {
            let disk = farm.node(0).disk().clone();
            farm.host(0).spawn(async move { disk.write(journal_offset, vec![7; SECTOR_BYTES].into()).await });
        }
        sleep(ms(100)).await;
        farm.host(0).kill();
        let fencer = trap("cluster.recover.before_fence", Fault::Delay(ms(0)));
        let is_registered = || farm.disk.report().initiators.iter().any(|it| it.key == key && it.registered);
        until("its key is gone", || !is_registered()).await;
        fencer.get().unwrap().kill();
        until("it is gone", || farm.all_see(victim, None)).await;

        farm.disk.set_faults(Faults { late_writes_ms: 100, ..Faults::default() });
        farm.disk.drop_reservation();
        sim::mend_all();
        sleep(ms(1000)).await;
        let journal = farm.disk.peek(journal_offset, SECTOR_BYTES);
        assert!(journal == [0; SECTOR_BYTES], "a write has landed after the replay");
    });
}

#[test]
fn an_ordinary_death_or_failover_resets_nothing() {
    simulate(8, async || {
        let farm = two_controllers(5).await;
        farm.disk.set_faults(Faults { latency_us: 5000, ..Faults::default() });
        farm.disk.set_controller(pick(&[0, 1]), pick(&[Dead, Hung]));
        sleep(ms(3000)).await;
        farm.host(0).kill();
        farm.latest(1).unmount().await;
        farm.check_nothing_leaks().await;
        assert_eq!(resets(&farm), 0);
    });
}

#[test]
fn the_reservation_outlasts_the_last_unmount_though_each_controller_has_lost_its_registrations() {
    simulate(8, async || {
        let farm = two_controllers(2).await;
        for controller in [0, 1] {
            farm.disk.set_controller(controller, Dead);
            farm.disk.lose_registrations(controller);
            sleep(ms(1000)).await;
            farm.disk.set_controller(controller, Optimized);
            sleep(ms(2000)).await;
        }
        farm.mount_all([2]).await;
        (0..3).for_each(|index| farm.latest(index).begin_unmount());
        until("all have left", || (0..3).all(|index| farm.latest(index).has_ended())).await;
        farm.check_nothing_leaks().await;
        farm.mount_all([0]).await;
    });
}

#[test]
fn it_also_outlasts_controllers_that_lose_their_registrations_in_turn_under_a_node_with_one_path() {
    simulate(8, async || {
        let controllers = pick(&[2, 3]);
        let farm = Farm::format_array(8, controllers).await;
        farm.paths.set(1);
        farm.mount_all([0]).await;
        for controller in (0..controllers.into()).cycle().take(6) {
            farm.disk.set_controller(controller, Dead);
            farm.disk.lose_registrations(controller);
            sleep(ms(pick(&[50, 1000]))).await;
            farm.disk.set_controller(controller, Optimized);
            sleep(ms(3000)).await;
        }
        assert_eq!(farm.members(), [0]);
        farm.check_nothing_leaks().await;
        let registered = farm.disk.report().initiators.iter().filter(|it| it.registered).count();
        assert_eq!(registered, usize::from(controllers) + 1);
    });
}

/// Its guardian and its successor both fence it, so that only a reset proves the fence, and that waits for the write.
#[test]
fn one_held_write_of_a_dead_node_stops_no_other_nodes_heartbeats() {
    simulate(12, async || {
        let farm = Farm::format_array(8, pick(&[1, 2])).await;
        farm.chatter.set(Some(ms(20)));
        farm.mount_all(0..5).await;
        hold_journal_write(&farm, farm.node(0).me(), 25_000).await;
        farm.disk.set_faults(Faults { silent_aborts: pick(&[false, true]), ..farm.disk.faults() });
        farm.host(0).kill();
        farm.mount(0);
        sleep(ms(3000)).await;
        for _ in 0..7 {
            let beats = || (1..5).map(|index| farm.node(index).stats().heartbeats).collect::<Vec<_>>();
            let before = beats();
            sleep(ms(3000)).await;
            assert!(beats().into_iter().zip(before).all(|(now, before)| now > before), "a node has frozen");
        }
        assert!(resets(&farm) > 0);
        farm.latest(0).joined().await.unwrap();
        farm.check_nothing_leaks().await;
        assert_eq!(farm.members().len(), 5);
    });
}

#[test]
fn a_quick_remount_waits_only_for_the_held_write_on_an_array_that_refuses_resets() {
    simulate(16, async || {
        let farm = Farm::format_array(8, pick(&[1, 2])).await;
        farm.mount_all(0..3).await;
        let victim = farm.node(0).me();
        hold_journal_write(&farm, victim, pick(&[3000, 10_000])).await;
        farm.disk.set_faults(Faults { refuses_resets: true, ..farm.disk.faults() });
        farm.host(0).kill();
        farm.mount_as(3, "n0");
        let took = until("it is gone", || farm.all_see(victim, None)).await;
        assert!((ms(2500)..ms(13_000)).contains(&took), "it took {took:?}");
        farm.latest(3).joined().await.unwrap();
        farm.check_nothing_leaks().await;
    });
}

/// Kills a node whose write is held for a minute, and its fencer during the preemption. The array refuses resets.
async fn lose_a_fencer_without_resets() -> (std::rc::Rc<Farm>, NodeId) {
    let farm = Farm::format_array(8, pick(&[1, 2])).await;
    farm.mount_all(0..4).await;
    let victim = farm.node(0).me();
    hold_journal_write(&farm, victim, 60_000).await;
    farm.chatter.set(Some(ms(200)));
    farm.disk.set_faults(Faults { refuses_resets: true, ..farm.disk.faults() });
    farm.host(0).kill();
    let fencer = trap("cluster.recover.before_fence", Fault::Delay(ms(0)));
    sleep(ms(2000)).await;
    fencer.get().unwrap().kill();
    (farm, victim)
}

#[test]
fn but_with_its_first_fencer_dead_no_replay_begins_before_that_write_has_surely_landed() {
    simulate(8, async || {
        let (farm, victim) = lose_a_fencer_without_resets().await;
        sleep(ms(170_000)).await;
        assert!(farm.replays_of(victim).is_empty());
        until("it is gone", || farm.all_see(victim, None)).await;
        let journal = farm.disk.peek(farm.superblock.journal_area(victim.slot).start, SECTOR_BYTES);
        assert!(journal == [0; SECTOR_BYTES], "a write has landed after the replay");
    });
}

#[test]
fn nor_does_it_wait_much_longer_than_that_write_takes() {
    allmend_env::known_bug("refused-reset-stops-the-farm", "it is not replayed", || {
        let are_replayed = std::sync::Mutex::new(true);
        simulate(1, async || {
            let (farm, victim) = lose_a_fencer_without_resets().await;
            sleep(ms(90_000)).await;
            *are_replayed.lock().unwrap() &= !farm.replays_of(victim).is_empty();
        });
        assert!(are_replayed.into_inner().unwrap(), "it is not replayed");
    });
}

#[test]
fn a_controller_that_dies_with_its_registrations_holds_nobody_up_on_an_array_that_refuses_resets() {
    let reached = simulate(16, async || {
        let farm = two_controllers(3).await;
        farm.disk.set_faults(Faults { latency_us: 30_000, refuses_resets: true, ..Faults::default() });
        sleep(ms(200 + random() % 100)).await;
        farm.disk.set_controller(0, Dead);
        farm.disk.lose_registrations(0);
        let mounts: Vec<_> = (0..3).map(|index| farm.latest(index)).collect();
        sleep(ms(3000)).await;
        mounts.iter().for_each(|mount| mount.begin_unmount());
        until("all have left", || mounts.iter().all(|mount| mount.has_ended())).await;
        assert!(farm.replays.borrow().is_empty());
    });
    assert!(reached.contains_key("a refused reset was not needed"));
}

/// Has each node drain its path to the first controller, and then lose its registration on the second.
async fn lose_the_last_registrations(farm: &Farm, meanwhile: impl Future<Output = ()>) {
    farm.disk.set_faults(Faults { latency_us: 30_000, ..Faults::default() });
    sleep(ms(200)).await;
    farm.disk.set_controller(0, Hung);
    sleep(ms(4000)).await;
    farm.disk.set_faults(Faults::default());
    meanwhile.await;
    farm.disk.set_controller(1, Dead);
    farm.disk.lose_registrations(1);
    sleep(ms(random() % 1000)).await;
    (0..2).for_each(|controller| farm.disk.set_controller(controller, Optimized));
}

#[test]
fn a_node_that_loses_its_last_registration_goes_on() {
    let reached = simulate(16, async || {
        let farm = two_controllers(4).await;
        lose_the_last_registrations(&farm, async {}).await;
        sleep(ms(10_000)).await;
        farm.check_nothing_leaks().await;
        assert_eq!((farm.members().len(), farm.replays.borrow().len()), (4, 0));
    });
    assert!(reached.contains_key("a node had lost its last registration"));
}

#[test]
fn but_not_if_it_has_been_fenced_as_well() {
    simulate(16, async || {
        let farm = two_controllers(4).await;
        let victim = farm.node(0);
        let fence = async {
            farm.host(0).pause();
            until("it is gone", || farm.all_see(victim.me(), None)).await;
        };
        lose_the_last_registrations(&farm, fence).await;
        farm.host(0).resume();
        until("it has stopped", || victim.why_stopped().is_some()).await;
        farm.check_nothing_leaks().await;
        let journal = farm.disk.peek(farm.superblock.journal_area(victim.me().slot).start, SECTOR_BYTES);
        assert!(journal == [0; SECTOR_BYTES], "a write has landed after the replay");
        assert_eq!(farm.members(), [1, 2, 3]);
    });
}

/// The first controller dies with a write of node 0, which it holds for 20 s. The node's drain takes that path's
/// registration, so that no fencer's preemption will wait for the write.
async fn begin_a_long_drain(controllers: u16) -> (std::rc::Rc<Farm>, NodeId) {
    begin_a_long_drain_on(Farm::format_array(8, controllers).await).await
}

pub async fn begin_a_long_drain_on(farm: std::rc::Rc<Farm>) -> (std::rc::Rc<Farm>, NodeId) {
    let controllers = farm.disk.report().controllers.len();
    (1..controllers).for_each(|controller| farm.disk.set_controller(controller, NonOptimized));
    farm.mount_all([0]).await;
    let victim = farm.node(0).me();
    let key = farm.control(victim.slot).tenant.unwrap().key.0;
    hold_journal_write(&farm, victim, 20_000).await;
    farm.disk.set_controller(0, Dead);
    let is_registered = || farm.disk.report().initiators.iter().any(|it| it.key == key && it.registered);
    until("its plain key is gone", || !is_registered()).await;
    (farm, victim)
}

/// Has an administrator fence node 0 from machine 1, and checks that its journal does not change afterwards.
fn fence_for_good(farm: &std::rc::Rc<Farm>, victim: NodeId) -> allmend_env::Task<()> {
    let farm = farm.clone();
    farm.host(1).spawn(async move {
        fence_by_order(&farm.connect().await, &farm.superblock, "n0").await.unwrap();
        let journal = || farm.disk.peek(farm.superblock.journal_area(victim.slot).start, SECTOR_BYTES);
        let fenced = journal();
        sleep(ms(20_000)).await;
        assert!(journal() == fenced, "a write has landed after the fence");
    })
}

#[test]
fn a_fence_waits_for_a_write_that_its_victim_was_draining_when_the_array_lost_the_draining_key() {
    for controllers in [2, 3] {
        simulate(24, async || {
            let (farm, victim) = begin_a_long_drain(controllers).await;
            farm.disk.set_faults(Faults { latency_us: 5000, ..farm.disk.faults() });
            let admitted = trap("iscsi.admit.after_proof", Fault::Delay(ms(0)));
            for controller in 1..controllers.into() {
                farm.disk.set_controller(controller, Dead);
                farm.disk.lose_registrations(controller);
                farm.disk.set_controller(controller, Optimized);
            }
            until("it has registered again", || admitted.get().is_some()).await;
            sleep(ms(random() % 30)).await;
            farm.host(0).kill();
            fence_for_good(&farm, victim).await;
        });
    }
}

/// The victim logs in again, and sees the fencer's note before the fencer has sent its preemption.
#[test]
fn so_it_does_if_the_victim_gives_up_that_write_because_it_is_being_fenced() {
    simulate(24, async || {
        let (farm, victim) = begin_a_long_drain(2).await;
        farm.disk.set_faults(Faults { latency_us: 5000, jitter_us: 5000, ..farm.disk.faults() });
        let fence = fence_for_good(&farm, victim);
        until("the fence has begun", || farm.control(victim.slot).tenant.unwrap().fencers != Fencers::None)
            .await;
        farm.host(1).pause();
        sleep(ms(20)).await;
        farm.disk.set_controller(1, Dead);
        farm.disk.set_controller(1, Optimized);
        sleep(ms(500)).await;
        farm.host(1).resume();
        fence.await;
    });
}

#[test]
fn a_node_that_waits_for_a_held_write_of_its_own_recovers_another_meanwhile() {
    simulate(8, async || {
        let (farm, _) = begin_a_long_drain(pick(&[2, 3])).await;
        farm.mount_all([1]).await;
        let dead = farm.node(1).me();
        farm.host(1).kill();
        let took = until("it is gone", || farm.all_see(dead, None)).await;
        assert!(took < ms(5000), "it took {took:?}");
        sleep(ms(20_000)).await;
        farm.check_nothing_leaks().await;
        assert_eq!(farm.members(), [0]);
    });
}

/// The keys of the paths that are registered under some variant of `node`'s key, or under that itself.
fn keys_of(farm: &Farm, node: NodeId) -> Vec<u64> {
    let key = farm.control(node.slot).tenant.unwrap().key.0;
    let registered = farm.disk.report().initiators.into_iter().filter(|it| it.registered);
    registered.map(|it| it.key).filter(|listed| listed & !(0xf << 57) == key).collect()
}

/// Kills a node in a long drain, and gives its last path the plain key back.
pub fn give_the_plain_key_back(farm: &Farm, victim: NodeId) {
    farm.host(0).kill();
    farm.disk.replace_key(keys_of(farm, victim)[0], farm.control(victim.slot).tenant.unwrap().key.0);
}

/// Whether the journal of `victim` changes after an administrator has fenced it.
async fn lands_after_a_fence(farm: &Farm, victim: NodeId) -> bool {
    fence_by_order(&farm.connect().await, &farm.superblock, "n0").await.unwrap();
    let journal = || farm.disk.peek(farm.superblock.journal_area(victim.slot).start, SECTOR_BYTES);
    let fenced = journal();
    sleep(ms(20_000)).await;
    journal() != fenced
}

#[test]
fn a_fence_waits_for_a_draining_victims_write_though_the_array_gives_the_plain_key_back() {
    simulate(16, async || {
        let (farm, victim) = begin_a_long_drain(pick(&[2, 3])).await;
        give_the_plain_key_back(&farm, victim);
        assert!(!lands_after_a_fence(&farm, victim).await, "a write has landed after the fence");
    });
}

#[test]
fn so_does_that_of_a_member_which_saw_the_controller_restart() {
    simulate(32, async || {
        let farm = Farm::format_array(8, pick(&[2, 3])).await;
        let controllers = farm.disk.report().controllers.len();
        (1..controllers).for_each(|controller| farm.disk.set_controller(controller, NonOptimized));
        farm.mount_all(0..3).await;
        let victim = farm.node(0).me();
        let key = farm.control(victim.slot).tenant.unwrap().key.0;
        hold_journal_write(&farm, victim, 20_000).await;
        farm.disk.set_controller(0, Dead);
        until("its plain key is gone", || !keys_of(&farm, victim).contains(&key)).await;
        sleep(ms(1000)).await;
        let has_a_key = |it: &&allmend_disk::InitiatorReport| it.registered && it.key & !(0xf << 57) == key;
        let restarted = farm.disk.report().initiators.iter().find(has_a_key).unwrap().controller;
        farm.disk.set_controller(restarted, Dead);
        give_the_plain_key_back(&farm, victim);
        sleep(ms(pick(&[0, 2000]))).await;
        farm.disk.set_controller(restarted, Optimized);
        until("it is gone", || farm.all_see(victim, None)).await;
        sleep(ms(20_000)).await;
        let journal = farm.disk.peek(farm.superblock.journal_area(victim.slot).start, SECTOR_BYTES);
        assert!(journal == [0; SECTOR_BYTES], "a write has landed after the replay");
    });
}

#[test]
fn so_does_a_fence_on_such_an_array_if_it_refuses_resets_too() {
    simulate(4, async || {
        let (farm, victim) = begin_a_long_drain(2).await;
        farm.disk.set_faults(Faults { refuses_resets: true, ..farm.disk.faults() });
        give_the_plain_key_back(&farm, victim);
        assert!(!lands_after_a_fence(&farm, victim).await, "a write has landed after the fence");
    });
}

#[test]
fn or_if_it_ends_no_session_when_it_gives_the_key_back() {
    simulate(16, async || {
        let (farm, victim) = begin_a_long_drain(2).await;
        farm.mount_all([1]).await;
        give_the_plain_key_back(&farm, victim);
        until("it is gone", || farm.all_see(victim, None)).await;
        sleep(ms(20_000)).await;
        let journal = farm.disk.peek(farm.superblock.journal_area(victim.slot).start, SECTOR_BYTES);
        assert!(journal == [0; SECTOR_BYTES], "a write has landed after the replay");
    });
}

#[test]
fn a_fence_while_a_controller_is_away_waits_for_no_bystanders_write() {
    simulate(16, async || {
        let (farm, victim) = begin_a_long_drain(2).await;
        farm.mount_all([1]).await;
        until("its drain has ended", || farm.control(victim.slot).drains.is_draining() == Some(false)).await;
        hold_journal_write(&farm, farm.node(1).me(), 25_000).await;
        let (tool, began) = (farm.connect().await, sim::elapsed());
        fence_by_order(&tool, &farm.superblock, "n0").await.unwrap();
        assert!(sim::elapsed() - began < ms(2000));
        assert_eq!(resets(&farm), 0);
    });
}

#[test]
fn a_node_that_finds_a_fencers_note_begins_no_drain() {
    let reached = simulate(16, async || {
        let farm = Farm::format_array(8, 2).await;
        farm.disk.set_controller(1, NonOptimized);
        farm.mount_all([0]).await;
        let node = farm.node(0);
        hold_journal_write(&farm, node.me(), 20_000).await;
        let (slot, keys) = (node.me().slot, keys_of(&farm, node.me()));
        let mut control = farm.control(slot);
        control.tenant.as_mut().unwrap().fencers = Fencers::One(1);
        farm.disk.poke(farm.superblock.control_offset(slot), &control.encode(farm.superblock.volume, slot.0));
        farm.disk.set_controller(0, Dead);
        until("it has stopped", || node.why_stopped().is_some()).await;
        assert_eq!(keys_of(&farm, node.me()), keys, "a preemption would no longer wait for its write");
    });
    assert!(reached.contains_key("a drain's mark met a fencer's note"));
}

#[test]
fn a_drain_goes_on_once_its_mark_can_be_written() {
    simulate(8, async || {
        let farm = two_controllers(1).await;
        let node = farm.node(0).me();
        let offset = farm.superblock.control_offset(node.slot);
        let bad_ranges = vec![BadRange { offset, bytes: 512, reads: false, writes: true }];
        farm.disk.set_faults(Faults { latency_us: 100_000, bad_ranges, ..Faults::default() });
        sleep(ms(500)).await;
        farm.disk.set_controller(0, Dead);
        sleep(ms(3000)).await;
        assert_eq!(keys_of(&farm, node).len(), 2, "it has drained without a mark");
        farm.disk.set_faults(Faults::default());
        assert!(until("it has drained", || keys_of(&farm, node).len() == 1).await < ms(1500));
        farm.check_nothing_leaks().await;
    });
}

#[test]
fn a_node_marks_nothing_until_the_volume_has_the_feature() {
    simulate(4, async || {
        let mut farm = Farm::format_array(8, 2).await;
        let features = std::mem::take(&mut std::rc::Rc::get_mut(&mut farm).unwrap().superblock.features);
        farm.mount_all([0]).await;
        let node = farm.node(0);
        let is_draining = || farm.control(farm.node(0).me().slot).drains.is_draining();
        farm.disk.set_faults(Faults { latency_us: 100_000, ..Faults::default() });
        sleep(ms(500)).await;
        farm.disk.set_controller(0, Dead);
        until("it has drained", || node.disk().stats().failovers > 0).await;
        assert_eq!(is_draining(), None);
        farm.host(0).spawn(async move { node.learn_features(features).await }).await;
        until("it keeps a mark", || is_draining() == Some(false)).await;
    });
}

/// The third controller dies with the change that would admit its path, and carries it out during the drain.
/// The array refuses resets, so that the fence has only the keys to go by.
#[test]
fn a_change_of_key_that_was_lost_with_its_connection_does_not_bring_the_plain_key_back() {
    simulate(16, async || {
        let farm = Farm::format_array(8, 3).await;
        (1..3).for_each(|controller| farm.disk.set_controller(controller, NonOptimized));
        farm.mount_all([0]).await;
        let victim = farm.node(0).me();
        let proved = trap("iscsi.admit.after_proof", Fault::Delay(ms(60)));
        farm.disk.set_controller(2, Dead);
        farm.disk.lose_registrations(2);
        farm.disk.set_controller(2, NonOptimized);
        until("it is a candidate", || proved.get().is_some()).await;
        hold_journal_write(&farm, victim, 20_000).await;
        let faults = Faults { refuses_resets: true, ..farm.disk.faults() };
        farm.disk.set_faults(Faults { latency_us: 900_000, ..faults.clone() });
        sleep(ms(20)).await;
        farm.disk.set_faults(faults);
        farm.disk.set_controller(2, Dead);
        farm.disk.set_controller(0, Dead);
        sleep(ms(3000)).await;
        farm.host(0).kill();
        farm.disk.set_controller(1, Dead);
        farm.disk.lose_registrations(1);
        farm.disk.set_controller(1, Optimized);
        assert!(!lands_after_a_fence(&farm, victim).await, "a write has landed after the fence");
    });
}

#[test]
fn a_path_that_stays_down_does_not_keep_its_draining_key() {
    simulate(16, async || {
        let (farm, victim) = begin_a_long_drain(2).await;
        farm.disk.set_faults(Faults { refuses_resets: true, ..farm.disk.faults() });
        farm.disk.set_controller(1, Dead);
        sleep(ms(21_000)).await;
        farm.disk.set_controller(0, Optimized);
        sleep(ms(3000)).await;
        assert_eq!(keys_of(&farm, victim), [farm.control(victim.slot).tenant.unwrap().key.0]);
        farm.mount_all([1]).await;
        farm.host(0).kill();
        until("it is gone", || farm.all_see(victim, None)).await;
    });
}

#[test]
fn a_drain_whose_reset_is_refused_moves_to_a_third_controller_when_its_own_goes_to_standby() {
    simulate(16, async || {
        let (farm, node) = begin_a_long_drain(3).await;
        let key = farm.control(node.slot).tenant.unwrap().key.0;
        farm.disk.set_faults(Faults { refuses_resets: true, ..farm.disk.faults() });
        farm.disk.set_controller(2, Dead);
        farm.disk.set_controller(1, Dead);
        sleep(ms(100)).await;
        farm.disk.set_controller(1, Optimized);
        sleep(ms(2000)).await;
        farm.disk.set_controller(2, Optimized);
        farm.disk.set_controller(1, Standby);
        sleep(ms(3000)).await;
        let (disk, offset) = (farm.node(0).disk().clone(), farm.superblock.journal_area(node.slot).start);
        let write = async move { disk.write(offset + 4096, vec![7; SECTOR_BYTES].into()).await };
        let written = allmend_env::timeout(ms(5000), farm.host(0).spawn(write)).await;
        assert!(matches!(written, Ok(Ok(_))), "it cannot write");
        assert!(!keys_of(&farm, node).contains(&key), "it has its plain key while the write is held");
    });
}

#[test]
fn a_path_that_comes_back_in_standby_does_not_keep_its_draining_key() {
    simulate(16, async || {
        let (farm, victim) = begin_a_long_drain(2).await;
        farm.disk.set_faults(Faults { refuses_resets: true, ..farm.disk.faults() });
        farm.disk.set_controller(1, Dead);
        sleep(ms(21_000)).await;
        farm.disk.set_controller(0, Optimized);
        sleep(ms(pick(&[0, 2000]))).await;
        farm.disk.set_controller(1, Standby);
        sleep(ms(3000)).await;
        assert_eq!(keys_of(&farm, victim), [farm.control(victim.slot).tenant.unwrap().key.0; 2]);
        farm.mount_all([1]).await;
        farm.host(0).kill();
        until("it is gone", || farm.all_see(victim, None)).await;
    });
}

/// A long drain is cut short and goes on. It finds the key gone, and the array refuses its reset.
async fn have_a_drains_reset_refused() -> (std::rc::Rc<Farm>, NodeId) {
    let (farm, victim) = begin_a_long_drain(2).await;
    farm.disk.set_faults(Faults { refuses_resets: true, ..farm.disk.faults() });
    farm.disk.set_controller(1, Dead);
    farm.disk.set_controller(1, Optimized);
    sleep(ms(2000)).await;
    (farm, victim)
}

#[test]
fn a_drain_whose_reset_is_refused_ends_when_the_lost_path_has_logged_in_again() {
    simulate(16, async || {
        let (farm, node) = have_a_drains_reset_refused().await;
        let key = farm.control(node.slot).tenant.unwrap().key.0;
        farm.disk.set_controller(0, Optimized);
        sleep(ms(15_000)).await;
        assert!(!keys_of(&farm, node).contains(&key), "it has its plain key while the write is held");
        until("it has both its paths", || keys_of(&farm, node) == [key; 2]).await;
        farm.disk.set_controller(1, Standby);
        sleep(ms(100_000)).await;
        assert_eq!(farm.members(), [0]);
    });
}

#[test]
fn but_not_when_its_node_gives_up_the_write_because_it_is_being_fenced() {
    simulate(16, async || {
        let (farm, victim) = have_a_drains_reset_refused().await;
        let key = farm.control(victim.slot).tenant.unwrap().key.0;
        farm.disk.set_faults(Faults { latency_us: 5000, jitter_us: 5000, ..farm.disk.faults() });
        let fence = fence_for_good(&farm, victim);
        until("the fence has begun", || farm.control(victim.slot).tenant.unwrap().fencers != Fencers::None)
            .await;
        farm.host(1).pause();
        sleep(ms(20)).await;
        farm.disk.set_controller(1, Dead);
        farm.disk.set_controller(1, Optimized);
        sleep(ms(1500)).await;
        assert!(!keys_of(&farm, victim).contains(&key), "it has its plain key while the write is held");
        farm.host(1).resume();
        fence.await;
    });
}

#[test]
fn a_farm_that_dies_with_a_full_table_of_registrations_can_mount_again() {
    simulate(64, async || {
        let controllers = pick(&[1, 2]);
        let farm = Farm::format_array(8, controllers).await;
        farm.disk.set_faults(Faults { registrations_max: 5 * u32::from(controllers), ..Faults::default() });
        farm.mount_all(0..4).await;
        assert_eq!(farm.refusal(4).await, Error::Disk(allmend_iscsi::Error::TooManyRegistrations));
        assert_eq!(farm.members().len(), 4, "the living keep their places");

        let die = pick(&[Host::kill, Host::power_off]);
        (0..4).for_each(|index| die(farm.host(index)));
        farm.mount_all(0..pick(&[1, 4])).await;
        farm.check_nothing_leaks().await;
        assert_eq!(farm.replays.borrow().len(), 4);
    });
}

#[test]
fn the_sentinel_gives_a_node_the_registrations_that_it_can_do_without() {
    simulate(4, async || {
        let farm = Farm::format_array(8, 4).await;
        farm.paths.set(2);
        farm.disk.set_faults(Faults { registrations_max: 8, ..Faults::default() });
        for index in 0..3 {
            farm.mount_all(index..index + 1).await;
            sleep(ms(5000)).await;
        }
        assert_eq!(farm.members().len(), 3);
    });
}

#[test]
fn a_node_that_has_learnt_of_its_fence_stops_though_it_then_loses_the_disk() {
    simulate(8, async || {
        let farm = Farm::format_array(8, 2).await;
        // The tenant would stop the node itself, when its next write is refused.
        farm.chatter.set(Some(ms(60_000)));
        farm.mount_all(0..1).await;
        sleep(ms(500 + random() % 100)).await;
        let (node, host, disk) = (farm.node(0), farm.host(0), farm.disk.host());
        let (writer, offset) = (node.disk().clone(), farm.superblock.journal_area(node.me().slot).end - 512);
        let _writing = host.spawn(async move {
            while writer.write(offset, vec![0; SECTOR_BYTES].into()).await.is_ok() {}
            sim::cut(host, disk);
        });
        fence_by_order(&farm.connect().await, &farm.superblock, "n0").await.unwrap();
        let took = until("it stops", || node.why_stopped().is_some()).await;
        assert!(took < ms(200), "it took {took:?}");
    });
}
