//! The initiator against an array whose controllers die, hang and change places.

mod simulation;

use std::cell::Cell;
use std::rc::Rc;
use std::time::Duration;

use allmend_device::PathState::{Active, Down, Standby, Unregistered};
use allmend_disk::ControllerState::{self, Dead, Hung, NonOptimized, Optimized, Transitioning};
use allmend_disk::simulated::SimDisk;
use allmend_disk::{Faults, SlowRange};
use allmend_env::sim::{self, Fault, Host};
use allmend_env::{random, sleep, spawn};
use allmend_iscsi::{Disk, Error, Options, Preempt, Swap, Url};
use simulation::array::*;
use simulation::{connect, filled, host, simulate};

#[test]
fn each_controller_may_die_or_hang_in_turn_and_no_write_waits_two_seconds() {
    simulate(8, async || {
        let array = new_array(2, Faults { latency_us: 2000, late_writes_ms: 2000, ..Faults::default() });
        let disk = registered(&array, WRITER).await;
        let load = Load::start(&array, &disk, Host::current());
        for turn in 0..8 {
            array.set_controller(turn % 2, pick(&[Dead, Hung]));
            if pick(&[false, true]) {
                array.lose_registrations(turn % 2);
            }
            sleep(ms(2500)).await;
            array.set_controller(turn % 2, Optimized);
            until("it has failed back", || states(&disk) == [Active, Active]).await;
        }
        load.assert_running();
        assert!(load.longest_wait.get() < ms(2000), "a write took {:?}", load.longest_wait.get());
        assert!(disk.stats().failovers > 0);
        assert_eq!(disk.read_keys().await.unwrap(), [WRITER; 2]);
    });
}

#[test]
fn a_write_that_a_lost_controller_holds_never_lands_on_a_later_one() {
    simulate(40, async || {
        let controllers = pick(&[2, 2, 3]);
        let array = new_array(controllers, late_writes(pick(&[300, 3000])));
        let disk = registered(&array, WRITER).await;
        let load = Load::start(&array, &disk, Host::current());
        let trouble = || async {
            for _ in 0..4 {
                restart_controller(&array, random() as usize % usize::from(controllers)).await;
            }
        };
        tokio::join!(biased; trouble(), trouble());
        until("every path is back", || states(&disk).iter().all(|it| [Active, Standby].contains(it))).await;
        sleep(ms(3000)).await;
        load.assert_running();
        disk.write(1 << 20, filled(1, 512)).await.unwrap();
    });
}

/// The victim is held at each step of admitting and of draining a path, while controllers come and go.
#[test]
fn a_fenced_node_writes_nothing_by_any_path_whenever_it_resumes() {
    let caught = Cell::new(0);
    simulate(300, async || {
        let array = new_array(pick(&[2, 3]), late_writes(3000));
        let (fencer, victim) = (registered(&array, FENCER).await, host(2));
        let array_of_victim = array.clone();
        let disk = victim.spawn(async move { registered(&array_of_victim, WRITER).await }).await;
        let load = Load::start(&array, &disk, victim);
        let step = pick(&[
            "iscsi.admit.before_register",
            "iscsi.admit.after_register",
            "iscsi.admit.after_proof",
            "iscsi.drain.after_mark",
            "iscsi.drain.after_preempt",
        ]);
        let is_held = Rc::new(Cell::new(false));
        let (hold, fault) = (is_held.clone(), pick(&[Fault::Pause, Fault::Delay(ms(random() % 20))]));
        sim::on_failpoint(move |host, name| {
            (host == victim && name == step && !hold.replace(true)).then_some(fault)
        });
        let troubled = array.clone();
        let trouble = spawn(async move {
            for turn in 0..6 {
                restart_controller(&troubled, turn % 2).await;
            }
        });
        while !is_held.get() && !trouble.is_finished() {
            sleep(ms(1)).await;
        }
        caught.update(|caught| caught + u32::from(is_held.get()));

        if fencer.preempt_and_abort(WRITER).await.unwrap() == Preempt::Conflict {
            fencer.drain().await.unwrap();
        }
        let fenced = array.peek(0, AREA_BYTES);
        sleep(ms(pick(&[0, 100, 2500]))).await;
        victim.resume();
        for lane in load.lanes {
            assert_eq!(lane.await, Error::Fenced);
        }
        trouble.await;
        sleep(ms(4000)).await;
        assert!(array.peek(0, AREA_BYTES) == fenced, "it has written");
    });
    assert!(caught.get() > 100, "only {} were caught at their step", caught.get());
}

#[test]
fn data_is_spread_over_the_optimized_paths_and_follows_the_array_there_and_back() {
    simulate(4, async || {
        let array = new_array(3, Faults::default());
        array.set_controller(2, NonOptimized);
        let disk = registered(&array, WRITER).await;
        let users = async || {
            sleep(ms(1500)).await;
            let writes =
                || array.report().initiators.into_iter().map(|it| (it.controller, it.counters.writes));
            let before: Vec<_> = writes().collect();
            for _ in 0..10 {
                disk.write(0, filled(1, 4096)).await.unwrap();
            }
            let mut users: Vec<_> = writes().filter(|now| !before.contains(now)).map(|it| it.0).collect();
            users.sort_unstable();
            users
        };
        assert_eq!(users().await, [0, 1]);
        assert_eq!(states(&disk), [Active, Active, Standby]);
        array.set_controller(0, ControllerState::Standby);
        array.set_controller(1, Dead);
        assert_eq!(users().await, [2]);
        assert_eq!(states(&disk), [Standby, Down, Active]);
        array.set_controller(1, Optimized);
        assert_eq!(users().await, [1]);
    });
}

#[test]
fn one_portal_is_enough_to_learn_the_others_and_two_of_one_group_are_one_path() {
    simulate(4, async || {
        let array = new_array(2, Faults::default());
        let disk =
            allmend_iscsi::connect(&Url::from_iter([array.address(); 2]), Options::default()).await.unwrap();
        disk.register(WRITER).await.unwrap();
        assert_eq!(disk.read_keys().await.unwrap(), [WRITER; 2]);
        array.set_controller(0, Dead);
        disk.write(0, filled(1, 512)).await.unwrap();
    });
}

#[test]
fn a_path_that_was_down_at_the_start_takes_over_from_one_that_is_down_by_then() {
    simulate(16, async || {
        let (array, first) = (new_array(2, late_writes(2000)), pick(&[0, 1]));
        array.set_controller(1 - first, pick(&[Dead, Hung]));
        let disk = registered(&array, WRITER).await;
        let load = Load::start(&array, &disk, Host::current());
        sleep(ms(100)).await;
        array.set_controller(first, Dead);
        array.set_controller(1 - first, Optimized);
        disk.write(1 << 20, filled(1, 512)).await.unwrap();
        sleep(ms(5000)).await;
        load.assert_running();
    });
}

#[test]
fn a_flush_notices_that_the_controller_which_served_the_read_has_hung() {
    simulate(8, async || {
        let array = new_array(2, Faults::default());
        let disk = registered(&array, WRITER).await;
        let session = disk.session();
        disk.read(0, 512).await.unwrap();
        array.set_controller(pick(&[0, 1]), Hung);
        sleep(ms(1)).await;
        disk.flush().await.unwrap();
        assert_ne!(disk.session(), session);
    });
}

#[test]
fn counting_by_compare_and_write_loses_no_step_and_gains_none_in_a_failover() {
    simulate(16, async || {
        let array = new_array(2, late_writes(1000));
        let (disk, troubled) = (registered(&array, WRITER).await, array.clone());
        let trouble = spawn(async move {
            for turn in 0..4 {
                restart_controller(&troubled, turn % 2).await;
            }
        });
        // Two values take turns, so an attempt that landed late would find what it expects.
        let mut present = 0;
        while !trouble.is_finished() {
            assert_eq!(array.peek(0, 512), [present; 512]);
            if disk.compare_and_write(0, &[present; 512], &[1 - present; 512]).await.unwrap()
                == Swap::Miscompare
            {
                assert_eq!(
                    disk.read(0, 512).await.unwrap()[0],
                    1 - present,
                    "only its own attempt can differ"
                );
            }
            present = 1 - present;
            sleep(ms(1)).await;
        }
    });
}

#[test]
fn a_node_that_leaves_takes_its_key_off_a_dead_controller_too() {
    simulate(32, async || {
        let array = new_array(2, Faults::default());
        let (stayer, leaver) = (registered(&array, FENCER).await, registered(&array, WRITER).await);
        array.set_faults(Faults { lost_answer_rate: 0.05, ..Faults::nasty() });
        array.set_controller(pick(&[0, 1]), pick(&[Optimized, Dead, Hung, Transitioning]));
        leaver.unregister().await.unwrap();
        assert!(!stayer.read_keys().await.unwrap().contains(&WRITER));
    });
}

#[test]
fn a_path_for_which_the_array_has_no_room_is_registered_once_it_has() {
    simulate(4, async || {
        let array = new_array(2, Faults { registrations_max: 3, ..Faults::default() });
        let (first, second) = (registered(&array, FENCER).await, registered(&array, WRITER).await);
        assert!(states(&second).contains(&Unregistered));
        second.write(0, filled(1, 512)).await.unwrap();
        let refusal = connect(&array).await.register(3).await.unwrap_err();
        assert!(refusal.to_string().contains("too many registrations"), "{refusal}");
        first.unregister().await.unwrap();
        until("it has both", || states(&second) == [Active, Active]).await;
    });
}

#[test]
fn a_command_that_another_nodes_reset_has_swallowed_is_soon_sent_again() {
    simulate(8, async || {
        let array = new_array(pick(&[1, 2]), Faults::default());
        let (resetter, writer) = (registered(&array, FENCER).await, registered(&array, WRITER).await);
        array.set_faults(Faults { latency_us: 50_000, silent_aborts: true, ..Faults::default() });
        let began = sim::elapsed();
        let reset = async {
            sleep(ms(10)).await;
            resetter.drain().await
        };
        tokio::try_join!(biased; writer.write(0, filled(1, 512)), reset).unwrap();
        assert!(array.counters().aborted > 0);
        assert!(sim::elapsed() - began < ms(2500), "it took {:?}", sim::elapsed() - began);
    });
}

#[test]
fn a_farm_that_resets_all_at_once_settles() {
    simulate(4, async || {
        let array = new_array(2, Faults::default());
        let mut nodes = Vec::new();
        for key in 1..=32 {
            nodes.push(registered(&array, key).await);
        }
        array.set_faults(Faults { silent_aborts: pick(&[false, true]), ..late_writes(300) });
        let (began, load) = (sim::elapsed(), Load::start(&array, &nodes[0], Host::current()));
        let reset = async |node: &Disk| {
            sleep(ms(random() % 50)).await;
            node.drain().await
        };
        futures::future::try_join_all(nodes.iter().map(reset)).await.unwrap();
        assert!(sim::elapsed() - began < ms(5000), "it took {:?}", sim::elapsed() - began);
        sleep(ms(3000)).await;
        load.assert_running();
        assert!(array.counters().resets < 48, "there were {} resets", array.counters().resets);
    });
}

/// Nodes that all keep writing, on an array that is slow to clear away the writes of a connection that has ended.
async fn busy_farm(nodes: u64) -> (SimDisk, Vec<Load>) {
    let (array, mut disks) = (new_array(2, Faults::default()), Vec::new());
    for key in 1..=nodes {
        disks.push(registered(&array, key).await);
    }
    let slow = Faults { latency_us: 5000, jitter_us: 20_000, ..Faults::default() };
    array.set_faults(Faults { unabortable_writes: true, late_writes_ms: 2000, ..slow });
    let start = |(area, disk)| Load::start_in(area, &array, disk, Host::current());
    let loads = (0..).zip(&disks).map(start).collect();
    sleep(ms(200)).await;
    (array, loads)
}

fn longest_wait(loads: &[Load]) -> Duration {
    loads.iter().for_each(Load::assert_running);
    loads.iter().map(|load| load.longest_wait.get()).max().unwrap()
}

#[test]
fn a_reset_makes_nobody_hang_up_on_a_write_that_is_about_to_end() {
    simulate(4, async || {
        let (array, loads) = busy_farm(8).await;
        connect(&array).await.drain().await.unwrap();
        sleep(ms(2500)).await;
        assert!(longest_wait(&loads) < ms(500), "a write took {:?}", longest_wait(&loads));
    });
}

#[test]
fn one_reset_in_the_midst_of_a_farms_failover_leads_to_no_other() {
    simulate(12, async || {
        let (array, loads) = busy_farm(16).await;
        let resetter = connect(&array).await;
        array.set_controller(1, Hung);
        until("the first has drained its path", || array.counters().preempted > 0).await;
        sleep(ms(random() % 100)).await;
        resetter.drain().await.unwrap();
        sleep(ms(3000)).await;
        assert_eq!(array.counters().resets, 1);
        assert!(longest_wait(&loads) < ms(1300), "a write took {:?}", longest_wait(&loads));
    });
}

/// The turns of `scripts/fail-over`, and some that leave a path too little time to come back.
#[test]
fn controllers_that_die_in_quick_turns_hold_up_no_write_for_a_second() {
    simulate(16, async || {
        let array = new_array(2, Faults { latency_us: pick(&[2000, 20_000]), ..Faults::default() });
        let disk = registered(&array, WRITER).await;
        let load = Load::start(&array, &disk, Host::current());
        for turn in 0..40 {
            array.set_controller(turn % 2, Dead);
            sleep(ms(500)).await;
            array.set_controller(turn % 2, Optimized);
            sleep(ms(pick(&[600, 600, 100]))).await;
        }
        load.assert_running();
        assert!(load.longest_wait.get() < ms(1000), "a write took {:?}", load.longest_wait.get());
    });
}

#[test]
fn a_hung_controller_holds_up_no_write_for_longer_than_the_back_end_does() {
    simulate(8, async || {
        let array = new_array(2, Faults { jitter_us: 20_000, unabortable_writes: true, ..Faults::default() });
        let disk = registered(&array, WRITER).await;
        let load = Load::start(&array, &disk, Host::current());
        sleep(ms(100)).await;
        array.set_controller(0, Hung);
        sleep(ms(10_000)).await;
        array.set_controller(0, Optimized);
        sleep(ms(2000)).await;
        load.assert_running();
        assert!(load.longest_wait.get() < ms(2000), "a write took {:?}", load.longest_wait.get());
    });
}

#[test]
fn writes_that_a_fenced_node_has_left_on_the_wire_do_not_land_when_the_reservation_is_cleared() {
    simulate(32, async || {
        let array = new_array(pick(&[1, 2]), Faults { latency_us: 2000, ..Faults::default() });
        let (fencer, victim, array_of_victim) = (registered(&array, FENCER).await, host(2), array.clone());
        let disk = victim.spawn(async move { registered(&array_of_victim, WRITER).await }).await;
        sim::cut(victim, array.host());
        let load = Load::start(&array, &disk, victim);
        sleep(ms(10)).await;
        assert_eq!(fencer.preempt_and_abort(WRITER).await.unwrap(), Preempt::Done);
        array.end_reservation(allmend_iscsi::wire::scsi::action::CLEAR);
        sleep(ms(random() % 500)).await;
        sim::mend_all();
        sleep(ms(10_000)).await;
        assert!(array.peek(0, AREA_BYTES) == [0; AREA_BYTES], "it has written");
        for lane in load.lanes {
            assert_eq!(lane.await, Error::Fenced);
        }
    });
}

#[test]
fn nor_do_they_land_if_its_fencer_has_died_right_after_the_preemption() {
    simulate(8, async || {
        let array = new_array(pick(&[1, 2]), Faults { latency_us: 50_000, ..Faults::default() });
        let mount = |host: Host, key| {
            let array = array.clone();
            host.spawn(async move { registered(&array, key).await })
        };
        let [fencing, victim] = [host(1), host(2)];
        let (fencer, disk) = (mount(fencing, FENCER).await, mount(victim, WRITER).await);
        sim::cut(victim, array.host());
        let _load = Load::start(&array, &disk, victim);
        fencing.spawn(async move {
            fencer.end_sessions(WRITER).await?;
            fencer.preempt_and_abort(WRITER).await
        });
        let is_registered = || array.report().initiators.iter().any(|it| it.key == WRITER && it.registered);
        until("its key is gone", || !is_registered()).await;
        fencing.kill();
        array.end_reservation(allmend_iscsi::wire::scsi::action::CLEAR);
        sim::mend_all();
        sleep(ms(1000)).await;
        assert!(array.peek(0, AREA_BYTES) == [0; AREA_BYTES], "it has written");
    });
}

#[test]
fn on_lio_a_write_that_is_held_behind_a_lost_portal_does_not_undo_a_later_one() {
    simulate(1, async || {
        let lio = Faults {
            preempts_like_lio: true,
            unabortable_writes: true,
            late_writes_ms: 1,
            ..Faults::default()
        };
        let slow = SlowRange { offset: 0, bytes: LANE_BYTES as u64, delay_ms: 5000 };
        let array = new_array(2, Faults { slow_ranges: vec![slow], ..lio.clone() });
        let disk = registered(&array, WRITER).await.urgent();
        sleep(ms(100)).await;
        let lose_the_portal = async {
            sleep(ms(100)).await;
            array.set_faults(lio);
            array.set_controller(0, Dead);
        };
        futures::future::join(disk.write(0, filled(1, LANE_BYTES)), lose_the_portal).await.0.unwrap();
        disk.write(0, filled(2, LANE_BYTES)).await.unwrap();
        sleep(ms(6000)).await;
        assert!(array.peek(0, LANE_BYTES) == [2; LANE_BYTES], "the older write has won");
    });
}

/// Nobody can end its session there, just as on an array that lets nobody log in under another's name.
#[test]
fn nor_do_they_land_if_they_were_waiting_at_a_hung_controller() {
    allmend_env::known_bug("write-on-the-wire-outlives-the-fence", "it has written", || {
        simulate(16, async || {
            let array = new_array(2, Faults::default());
            let (fencer, victim, array_of_victim) =
                (registered(&array, FENCER).await, host(2), array.clone());
            let disk = victim.spawn(async move { registered(&array_of_victim, WRITER).await }).await;
            array.set_controller(1, Hung);
            let _writes: Vec<_> = (1..9)
                .map(|area| {
                    let disk = disk.clone();
                    victim.spawn(
                        async move { disk.write(area * AREA_BYTES as u64, filled(7, LANE_BYTES)).await },
                    )
                })
                .collect();
            sleep(ms(10)).await;
            victim.pause();
            assert_eq!(fencer.preempt_and_abort(WRITER).await.unwrap(), Preempt::Done);
            // The fencer's login waits there too. Chance decides which of the two the controller takes up first.
            sleep(ms(6000) + Duration::from_micros(random() % 10_000)).await;
            let fenced = array.peek(0, 9 * AREA_BYTES);
            array.end_reservation(allmend_iscsi::wire::scsi::action::CLEAR);
            array.set_controller(1, Optimized);
            sleep(ms(1000)).await;
            assert!(array.peek(0, 9 * AREA_BYTES) == fenced, "it has written");
        });
    });
}

#[test]
fn a_command_that_takes_minutes_ends() {
    simulate(4, async || {
        let delay_ms = pick(&[35_000, 100_000]);
        let array = new_array(pick(&[1, 2]), Faults { unmap_delay_ms: delay_ms, ..Faults::default() });
        let disk = registered(&array, WRITER).await;
        let unmap = allmend_env::timeout(ms(3 * u64::from(delay_ms)), disk.unmap(0, 1 << 20)).await;
        unmap.expect("it is sent again and again").unwrap();
    });
}

/// The lost controller has forgotten the registration too, so only a reset can end the doubt. That waits for a write
/// of another node's.
#[test]
fn a_node_goes_on_writing_while_the_reset_of_its_own_drain_is_unanswered() {
    simulate(8, async || {
        let held = Faults { unabortable_writes: true, late_writes_ms: 1, ..Faults::default() };
        let array = new_array(2, held.clone());
        array.set_controller(0, NonOptimized);
        let (other, disk) = (registered(&array, FENCER).await, registered(&array, WRITER).await);
        let slow = |offset| vec![SlowRange { offset, bytes: 512, delay_ms: 20_000 }];
        let write = |disk: &Disk, offset| {
            array.set_faults(Faults { slow_ranges: slow(offset), ..held.clone() });
            let disk = disk.urgent();
            spawn(async move { disk.write(offset, filled(1, 512)).await })
        };
        sleep(ms(1500)).await;
        let _held = write(&other, 1 << 20);
        sleep(ms(10)).await;
        array.set_controller(0, Optimized);
        sleep(ms(1500)).await;
        let in_doubt = write(&disk, 2 << 20);
        sleep(ms(10)).await;
        array.set_faults(held.clone());
        array.set_controller(0, Dead);
        array.lose_registrations(0);
        until("it has sent a reset", || array.counters().resets > 0).await;
        for _ in 0..5 {
            sleep(ms(1000)).await;
            let beat = allmend_env::timeout(ms(2000), disk.write(0, filled(1, 512))).await;
            beat.expect("it has frozen").unwrap();
        }
        assert!(!in_doubt.is_finished());
        in_doubt.await.unwrap();
    });
}

/// Has a controller hang for ten seconds, holding some of a node's writes beyond recall. Returns how long a write to
/// another place took meanwhile: one of that node's, and one of a node that had nothing in flight.
async fn waits_beside_held_writes() -> [Duration; 2] {
    let slow_ranges = vec![SlowRange { offset: 0, bytes: AREA_BYTES as u64, delay_ms: 200 }];
    let faults =
        Faults { slow_ranges, unabortable_writes: true, hangs_hold_writes: true, ..Faults::default() };
    let array = new_array(2, faults);
    array.set_controller(1, NonOptimized);
    let (disk, other) = (registered(&array, WRITER).await, registered(&array, FENCER).await);
    let load = Load::start(&array, &disk, Host::current());
    sleep(ms(110)).await;
    array.set_controller(0, Hung);
    sleep(ms(3000)).await;
    let writes = [(1, disk), (2, other)].map(|(place, disk)| {
        spawn(async move {
            let began = sim::elapsed();
            disk.write(place << 20, vec![1; LANE_BYTES].into()).await.unwrap();
            sim::elapsed() - began
        })
    });
    sleep(ms(7000)).await;
    array.set_controller(0, Optimized);
    sleep(ms(2000)).await;
    load.assert_running();
    assert!((ms(9000)..ms(12_000)).contains(&load.longest_wait.get()), "{:?}", load.longest_wait.get());
    let [own, others] = writes;
    [own.await, others.await]
}

#[test]
fn writes_that_a_hung_controller_holds_delay_only_their_own_callers() {
    simulate(8, async || {
        let waits = waits_beside_held_writes().await;
        assert!(waits.iter().all(|wait| *wait < ms(2000)), "writes elsewhere took {waits:?}");
    });
}

#[test]
fn a_draining_path_carries_preemptions_and_goes_on_after_one_that_finds_no_key() {
    simulate(8, async || {
        let held = Faults { unabortable_writes: true, late_writes_ms: 1, ..Faults::default() };
        let slow_ranges = vec![SlowRange { offset: 0, bytes: 512, delay_ms: 20_000 }];
        let array = new_array(2, Faults { slow_ranges, ..held });
        let (fencer, victim) = (registered(&array, FENCER).await, registered(&array, WRITER).await);
        let urgent = fencer.urgent();
        let in_doubt = spawn(async move { urgent.write(0, filled(1, 512)).await });
        sleep(ms(100)).await;
        array.set_controller(0, Dead);
        until("it is draining", || array.counters().preempted > 0).await;
        let fence = async {
            assert_eq!(fencer.preempt_and_abort(WRITER).await, Ok(Preempt::Done));
            assert_eq!(victim.write(4096, filled(2, 512)).await, Err(Error::Fenced));
            assert_eq!(fencer.preempt_and_abort(WRITER).await, Ok(Preempt::Conflict));
            fencer.write(4096, filled(1, 512)).await.unwrap();
        };
        allmend_env::timeout(ms(2000), fence).await.expect("it has waited for the drain");
        in_doubt.await.unwrap();
    });
}

#[test]
fn a_write_gets_through_a_link_so_full_that_each_path_is_first_taken_for_silent() {
    simulate(4, async || {
        let array = new_array(2, Faults { link_bytes_per_s: 25_000, ..Faults::default() });
        let disk = registered(&array, WRITER).await;
        let write = allmend_env::timeout(ms(20_000), disk.write(0, filled(1, 1 << 16))).await;
        assert_eq!(write, Ok(Ok(())), "it was sent again and again");
    });
}
