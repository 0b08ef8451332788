//! Neither a timeout nor a guess lets a replay begin while the array may be holding a write of the dead.

use std::rc::Rc;

use allmend_cluster::fence_by_order;
use allmend_disk::ControllerState::{Dead, Hung, NonOptimized, Optimized};
use allmend_disk::Faults;
use allmend_env::sim::Sim;
use allmend_env::sleep;
use allmend_format::{Features, NodeId, SECTOR_BYTES};
use allmend_iscsi::Options;

use crate::failovers::{begin_a_long_drain_on, give_the_plain_key_back, hold_journal_write};
use crate::farm::{Farm, ms, simulate, until};

/// Waits until `victim` has been recovered, and for `time_ms` at least.
async fn assert_no_late_write(farm: &Farm, victim: NodeId, time_ms: u64) {
    sleep(ms(time_ms)).await;
    until("it is gone", || farm.all_see(victim, None)).await;
    let journal = farm.disk.peek(farm.superblock.journal_area(victim.slot).start, SECTOR_BYTES);
    assert!(journal == [0; SECTOR_BYTES], "a write has landed after the replay");
}

/// LIO's reset passes over such a write, which is as good as a refusal.
#[test]
fn a_fence_waits_for_a_write_that_lio_holds_for_longer_than_the_command_timeout() {
    simulate(2, async || {
        let farm = Farm::format(8).await;
        farm.disk.set_faults(Faults { preempts_like_lio: true, ..Faults::default() });
        farm.mount_all(0..2).await;
        let victim = farm.node(0).me();
        hold_journal_write(&farm, victim, 1_000_000).await;
        farm.chatter.set(Some(ms(1000)));
        farm.disk.set_faults(Faults { preempts_like_lio: true, refuses_resets: true, ..farm.disk.faults() });
        farm.host(0).kill();
        assert_no_late_write(&farm, victim, 1_001_000).await;
    });
}

#[test]
fn a_refused_reset_is_not_waited_out_while_a_controller_hangs() {
    simulate(2, async || {
        let farm = Farm::format_array(8, 2).await;
        farm.disk.set_controller(1, NonOptimized);
        farm.mount_all([0]).await;
        let victim = farm.node(0).me();
        hold_journal_write(&farm, victim, 1000).await;
        farm.chatter.set(Some(ms(1000)));
        farm.disk.set_faults(Faults { hangs_hold_writes: true, refuses_resets: true, ..farm.disk.faults() });
        farm.disk.set_controller(0, Hung);
        sleep(ms(5000)).await;
        farm.mount_all([1]).await;
        farm.host(0).kill();
        sleep(ms(300_000)).await;
        farm.disk.set_controller(0, Optimized);
        assert_no_late_write(&farm, victim, 180_000).await;
    });
}

#[test]
fn without_drain_marks_a_key_that_the_array_gives_back_hides_no_write() {
    for refuses_resets in [false, true] {
        simulate(4, async || {
            let mut farm = Farm::format_array(8, 2).await;
            Rc::get_mut(&mut farm).unwrap().superblock.features = Features::default();
            let (farm, victim) = begin_a_long_drain_on(farm).await;
            farm.chatter.set(Some(ms(1000)));
            farm.disk.set_faults(Faults { refuses_resets, ..farm.disk.faults() });
            farm.mount_all([1]).await;
            give_the_plain_key_back(&farm, victim);
            assert_no_late_write(&farm, victim, if refuses_resets { 180_000 } else { 21_000 }).await;
        });
    }
}

/// Kills a node that is draining a write which is held for `delay_ms`, on an array that refuses resets. A tool fences it.
async fn assert_a_tool_outwaits(delay_ms: u32, options: Options) {
    let farm = Farm::format_array(8, 2).await;
    farm.disk.set_controller(1, NonOptimized);
    farm.mount_all([0]).await;
    let victim = farm.node(0).me();
    hold_journal_write(&farm, victim, delay_ms).await;
    farm.disk.set_faults(Faults { refuses_resets: true, ..farm.disk.faults() });
    farm.disk.set_controller(0, Dead);
    sleep(ms(2000)).await;
    farm.host(0).kill();
    let tool = allmend_iscsi::connect(&farm.disk.url(), options).await.unwrap();
    fence_by_order(&tool, &farm.superblock, "n0").await.unwrap();
    let journal = || farm.disk.peek(farm.superblock.journal_area(victim.slot).start, SECTOR_BYTES);
    let fenced = journal();
    sleep(ms(delay_ms.into())).await;
    assert!(journal() == fenced, "a write has landed after the fence");
}

#[test]
fn a_fence_is_long_enough_though_its_command_timeout_is_too_short() {
    let options = || Options { command_timeout: ms(1000), ..Options::default() };
    simulate(2, async || assert_a_tool_outwaits(20_000, options()).await);
}

#[test]
fn so_it_is_for_a_write_of_which_such_an_array_gives_no_sign() {
    allmend_env::known_bug("a-timeout-passed-for-proof-that-a-write-had-ended", "a write has landed", || {
        // Not every seed leaves the write in the array's hands.
        for seed in 0..16 {
            Sim::new(seed).block_on(async { assert_a_tool_outwaits(300_000, Options::default()).await });
        }
    });
}
