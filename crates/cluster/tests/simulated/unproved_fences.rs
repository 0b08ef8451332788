//! Disks whose preemption proves nothing. No write may land after its node's replay there either.

use std::rc::Rc;
use std::time::Duration;

use allmend_disk::ControllerState::{Dead, Hung, NonOptimized};
use allmend_disk::Faults;
use allmend_env::sim::{self, Host};
use allmend_env::sleep;
use allmend_format::{NodeId, SECTOR_BYTES};
use allmend_iscsi::Options;

use crate::failovers::hold_journal_write;
use crate::farm::{Farm, ms, pick, simulate, until};

const HELD_MS: u32 = 20_000;

fn unknown_vendor(faults: Faults) -> Faults {
    Faults { preempts_without_waiting: true, ..faults }
}

fn lio(faults: Faults) -> Faults {
    Faults { preempts_like_lio: true, ..faults }
}

async fn mount(nodes: usize, controllers: u16, kind: impl Fn(Faults) -> Faults) -> Rc<Farm> {
    let farm = Farm::format_array(nodes as u16 + 2, controllers).await;
    farm.chatter.set(Some(ms(if nodes > 8 { 500 } else { 20 })));
    farm.disk.set_faults(kind(Faults::default()));
    (1..controllers.into()).for_each(|controller| farm.disk.set_controller(controller, NonOptimized));
    farm.mount_all(0..nodes).await;
    farm
}

/// The first controller holds a write of node 0.
async fn hold_a_write(controllers: u16, kind: impl Fn(Faults) -> Faults) -> (Rc<Farm>, NodeId) {
    let farm = mount(3, controllers, &kind).await;
    let node = farm.node(0).me();
    hold_journal_write(&farm, node, HELD_MS).await;
    farm.disk.set_faults(kind(farm.disk.faults()));
    farm.chatter.set(Some(ms(200)));
    (farm, node)
}

fn journal(farm: &Farm, node: NodeId) -> Vec<u8> {
    farm.disk.peek(farm.superblock.journal_area(node.slot).start, SECTOR_BYTES)
}

async fn check_recovery_within(bound: Duration, farm: &Farm, victim: NodeId) {
    pick(&[Host::kill, Host::pause])(farm.host(0));
    let took = until("it is gone", || farm.all_see(victim, None)).await;
    assert!(took < bound, "it took {took:?}");
    sleep(ms(HELD_MS.into())).await;
    assert!(journal(farm, victim) == [0; SECTOR_BYTES], "a write has landed after the replay");
}

#[test]
fn on_a_disk_of_an_unknown_vendor_a_fence_waits_for_the_victims_write_and_resets_nothing() {
    simulate(16, async || {
        let (farm, victim) = hold_a_write(pick(&[1, 2]), unknown_vendor).await;
        check_recovery_within(ms(22_000), &farm, victim).await;
        assert_eq!(farm.disk.counters().resets, 0);
    });
}

#[test]
fn if_that_write_lies_behind_a_lost_portal_the_proof_is_a_reset() {
    simulate(16, async || {
        let (farm, victim) = hold_a_write(2, unknown_vendor).await;
        farm.disk.set_controller(0, pick(&[Dead, Hung]));
        // The others' own resets wait for that write too, and only then do they begin to count the victim's silence.
        // That adds up to 6 s to the bound of the other tests.
        check_recovery_within(ms(28_000), &farm, victim).await;
    });
}

#[test]
fn so_it_is_if_the_disk_refuses_the_victims_name_to_its_fencer() {
    simulate(16, async || {
        let kind = |faults| Faults { refuses_takeovers: true, ..unknown_vendor(faults) };
        let (farm, victim) = hold_a_write(pick(&[1, 2]), kind).await;
        check_recovery_within(ms(22_000), &farm, victim).await;
    });
}

#[test]
fn on_lio_a_fence_waits_out_a_lost_portal_once() {
    simulate(4, async || {
        let (farm, victim) = hold_a_write(2, lio).await;
        farm.disk.set_controller(0, Dead);
        (0..3).for_each(|index| farm.host(index).kill());
        farm.mount_as(3, "n0");
        sleep(ms(175_000)).await;
        assert!(farm.replays_of(victim).is_empty(), "a reset proves nothing of a closed connection there");
        until("it is replayed", || !farm.replays_of(victim).is_empty()).await;
    });
}

/// Registers so many other initiators. The disk lists by name, and theirs begin with `prefix`.
async fn crowd_the_list(farm: &Farm, prefix: &str, count: u64) {
    for number in 0..count {
        let options = Options { initiator_name: format!("{prefix}{number:016x}"), ..Options::default() };
        allmend_iscsi::connect(&farm.disk.url(), options).await.unwrap().register(1 + number).await.unwrap();
    }
}

#[test]
fn on_lio_a_victim_that_the_list_leaves_out_is_waited_out() {
    simulate(2, async || {
        let farm = mount(3, 1, lio).await;
        farm.disk.set_faults(Faults::default());
        // They come between the victim and the other two.
        let name = |index| {
            let key = farm.node(index).disk().registered_key();
            farm.disk.report().initiators.into_iter().find(|it| Some(it.key) == key).unwrap().name
        };
        let mut indexes = [0, 1, 2];
        indexes.sort_by_key(|index| name(*index));
        crowd_the_list(&farm, &format!("{}z", name(indexes[1])), 720).await;
        let victim = farm.node(indexes[2]).me();
        hold_journal_write(&farm, victim, HELD_MS).await;
        farm.disk.set_faults(lio(farm.disk.faults()));
        farm.chatter.set(None);
        farm.host(indexes[2]).kill();
        sleep(ms(175_000)).await;
        assert!(farm.replays_of(victim).is_empty(), "nothing has shown that its writes have ended");
        until("it is gone", || farm.all_see(victim, None)).await;
        assert!(journal(&farm, victim) == [0; SECTOR_BYTES], "a write has landed after the replay");
    });
}

#[test]
fn on_lio_a_mount_that_the_list_would_leave_out_is_refused_unless_the_dead_can_make_room() {
    simulate(2, async || {
        let farm = Farm::format(16).await;
        crowd_the_list(&farm, "iqn.2026-01.org.aaaaaaa:node.", 704).await;
        farm.disk.set_faults(lio(Faults::default()));
        let mut count = 0;
        let refusal = loop {
            match farm.mount(count).joined().await {
                Ok(_) => count += 1,
                Err(error) => break error,
            }
        };
        assert_eq!(refusal, allmend_iscsi::Error::TooManyRegistrations.into());
        assert_eq!(farm.connect().await.read_keys().await.unwrap().len(), 704 + 1 + count);

        let victim = farm.node(0).me();
        farm.host(0).kill();
        assert!(until("it is gone", || farm.all_see(victim, None)).await < ms(3000));
        assert_eq!(farm.disk.counters().resets, 0);

        farm.mount_all([0]).await;
        (0..count).for_each(|index| farm.host(index).kill());
        farm.mount_all([0]).await;
    });
}

#[test]
fn on_a_disk_of_an_unknown_vendor_a_lost_paths_write_does_not_undo_a_later_one() {
    simulate(16, async || {
        let farm = mount(1, 2, unknown_vendor).await;
        let (disk, offset) = (farm.node(0).disk().clone(), 1 << 39);
        let slow_ranges = vec![allmend_disk::SlowRange { offset, bytes: 512, delay_ms: 5000 }];
        let held =
            unknown_vendor(Faults { unabortable_writes: true, late_writes_ms: 1, ..Faults::default() });
        farm.disk.set_faults(Faults { slow_ranges, ..held.clone() });
        let writes = farm.host(0).spawn(async move {
            for byte in [1, 2] {
                disk.write(offset, vec![byte; SECTOR_BYTES].into()).await.unwrap();
            }
        });
        sleep(ms(100)).await;
        farm.disk.set_faults(held);
        farm.disk.set_controller(0, Dead);
        writes.await;
        sleep(ms(6000)).await;
        assert!(farm.disk.peek(offset, SECTOR_BYTES) == [2; SECTOR_BYTES], "the older write has won");
    });
}

#[test]
fn the_resets_of_a_whole_farms_failover_cost_seconds_and_no_mount() {
    simulate(2, async || {
        let farm = mount(64, 2, unknown_vendor).await;
        // So slow that most nodes have a write in flight.
        farm.disk.set_faults(Faults { latency_us: 40_000, ..farm.disk.faults() });
        sleep(ms(500)).await;
        farm.disk.set_controller(0, Dead);
        let beats = || (0..64).map(|index| farm.node(index).stats().heartbeats);
        let before: Vec<_> = beats().collect();
        let took =
            until("all beat again", || beats().zip(&before).all(|(now, before)| now > before + 1)).await;
        sleep(ms(10_000)).await;
        let resets = farm.disk.counters().resets;
        assert!(took < ms(10_000) && (1..200).contains(&resets), "it took {took:?}, and {resets} resets");
        assert_eq!((farm.members().len(), farm.replays.borrow().len()), (64, 0));
    });
}

#[test]
fn sixty_four_deaths_at_once_are_recovered_there_without_a_reset() {
    simulate(2, async || {
        let farm = mount(66, 2, unknown_vendor).await;
        let began = sim::elapsed();
        (0..64).for_each(|index| farm.host(index).kill());
        farm.settle().await;
        assert!(sim::elapsed() - began < ms(5000));
        assert_eq!((farm.replays.borrow().len(), farm.disk.counters().resets), (64, 0));
    });
}
