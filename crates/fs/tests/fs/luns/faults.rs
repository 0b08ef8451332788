//! A fence holds on every LUN, and the loss of one costs no more than the loss of an only disk.

use allmend_cluster::Stopped;
use allmend_disk::{ControllerState, SlowRange};
use allmend_env::sim::{self, Fault};

use super::*;

fn has_gone(observer: &Node, node: &Node) -> bool {
    observer.fs().cluster().view().standing(node.fs().cluster().me()).is_none()
}

/// Has `disk` try to change one sector on each LUN, and says where it could.
async fn writable(disk: &Disk) -> Vec<bool> {
    let each = Luns::of(disk).unwrap().each();
    let write = async |lun: &Disk| lun.write(LUN_BYTES - 512, vec![0; 512].into()).await.is_ok();
    futures::future::join_all(each.iter().map(write)).await
}

#[test]
fn a_fenced_node_can_write_to_no_lun_whoever_dies_in_the_fence() {
    for step in [None, Some("luns.fence.after_first"), Some("cluster.fence.before_record")] {
        on_luns(step, 3, async |site| {
            site.make_nasty();
            let nodes = [site.mount().await, site.mount().await, site.mount().await];
            let (victim, disk) = (&nodes[0], nodes[0].fs().cluster().disk().clone());
            site.write_frames(victim, 10).await;
            let trap = step.map(|step| Trap::set(step, Fault::Kill));
            victim.host.pause();
            let is_over = || nodes[1..].iter().any(|it| it.host.is_running() && has_gone(it, victim));
            until("it is recovered", is_over).await;
            assert!(trap.is_none_or(|trap| trap.is_sprung()));
            for array in &site.arrays[..3] {
                assert!(
                    !connect(array)
                        .await
                        .read_keys()
                        .await
                        .unwrap()
                        .contains(&disk.registered_key().unwrap())
                );
            }
            victim.host.resume();
            assert_eq!(victim.host.spawn(async move { writable(&disk).await }).await, [false; 3]);
        });
    }
}

#[test]
fn no_journal_is_replayed_while_a_further_lun_holds_a_write_of_its_node() {
    const HELD: u64 = LUN_BYTES - 4096;
    // The proof is the preemption, a login under the victim's name, or a reset.
    let arrays = [(false, false), (true, false), (true, true)];
    for case in arrays.into_iter().flat_map(|array| [(array, false), (array, true)]) {
        let ((preempts_without_waiting, refuses_takeovers), fencer_dies) = case;
        on_luns(case, 3, async |site| {
            let slow_ranges = vec![SlowRange { offset: HELD, bytes: 512, delay_ms: 15_000 }];
            let faults = Faults { unabortable_writes: true, late_writes_ms: 15_000, ..Faults::default() };
            site.arrays[2].set_faults(Faults {
                slow_ranges,
                preempts_without_waiting,
                refuses_takeovers,
                ..faults
            });
            let nodes = [site.mount().await, site.mount().await, site.mount().await];
            site.write_frames(&nodes[0], 5).await;
            let lun = Luns::of(nodes[0].fs().cluster().disk()).unwrap().each().remove(2);
            nodes[0].host.spawn(async move { lun.write(HELD, vec![7; 512].into()).await });
            sleep(Duration::from_millis(10)).await;
            let (at_replay, array) = (Rc::new(RefCell::new(None)), site.arrays[2].clone());
            let (seen, must_kill) = (at_replay.clone(), std::cell::Cell::new(fencer_dies));
            sim::on_failpoint(move |_, step| {
                if step == "cluster.recover.before_replay" {
                    seen.borrow_mut().get_or_insert_with(|| array.peek(HELD, 1)[0]);
                }
                (step == "luns.fence.after_first" && must_kill.replace(false)).then_some(Fault::Kill)
            });
            let (began, victim) = (env::now(), &nodes[0]);
            victim.host.pause();
            until("it is recovered", || {
                nodes[1..].iter().any(|it| it.host.is_running() && has_gone(it, victim))
            })
            .await;
            assert!(began.elapsed() > Duration::from_secs(10), "the write was not held");
            let at_recovery = site.arrays[2].peek(HELD, 1)[0];
            sleep(Duration::from_secs(30)).await;
            assert_eq!(site.arrays[2].peek(HELD, 1)[0], at_recovery);
            assert!(fencer_dies || *at_replay.borrow() == Some(at_recovery));
            victim.host.kill();
        });
    }
}

#[test]
fn a_joiner_that_is_fenced_between_two_luns_writes_to_neither() {
    for step in ["luns.before_register", "luns.before_proof"] {
        on_luns(step, 3, async |site| {
            site.mount().await;
            let (trap, host, other) = (Trap::set(step, Fault::Pause), machine(), site.clone());
            let joining = host.spawn(async move {
                let disk = other.open().await.unwrap();
                let refusal = allmend_cluster::register_key(&disk, Default::default()).await.unwrap_err();
                (refusal.to_string(), writable(&disk).await)
            });
            trap.sprung().await;
            sleep(Duration::from_secs(30)).await;
            host.resume();
            let (refusal, writable) = joining.await;
            assert!(refusal.contains("fenced") && writable == [false; 3], "{refusal} {writable:?}");
        });
    }
}

#[test]
fn a_fence_by_a_program_that_knows_only_the_first_lun_is_finished_before_the_replay() {
    on_luns((), 2, async |site| {
        let (victim, survivor) = (site.mount().await, site.mount().await);
        let cluster = victim.fs().cluster().clone();
        victim.host.pause();
        let first = connect(&site.arrays[0]).await;
        allmend_cluster::fence_by_order(&first, cluster.superblock(), &cluster.me().to_string())
            .await
            .unwrap();
        until("it is recovered", || has_gone(&survivor, &victim)).await;
        let keys = connect(&site.arrays[1]).await.read_keys().await.unwrap();
        assert!(!keys.contains(&cluster.disk().registered_key().unwrap()));
        victim.host.kill();
    });
}

#[test]
fn a_key_that_a_further_lun_gives_back_undoes_no_fence() {
    on_luns((), 2, async |site| {
        let (victim, survivor) = (site.mount().await, site.mount().await);
        let (saved, disk) = (site.arrays[1].saved_reservations(), victim.fs().cluster().disk().clone());
        victim.host.pause();
        until("it is recovered", || has_gone(&survivor, &victim)).await;
        site.arrays[1].restart_with_reservations(&saved);
        victim.host.resume();
        assert_eq!(victim.host.spawn(async move { writable(&disk).await }).await, [false; 2]);
        site.write_frames(&survivor, 10).await;
    });
}

#[test]
fn a_node_that_loses_one_lun_withdraws_and_the_others_go_on() {
    for (lun, controllers) in [(0, 1), (2, 1), (1, 2)] {
        on_controllers((lun, controllers), 3, controllers, async |site| {
            let nodes = [site.mount().await, site.mount().await, site.mount().await];
            // Without the first LUN, a node can only ask peers whose addresses it has read before.
            sleep(Duration::from_secs(2)).await;
            let _writing = nodes.each_ref().map(|node| site.keep_writing(node));
            sleep(Duration::from_millis(300)).await;
            let began = env::now();
            sim::cut(nodes[0].host, site.arrays[lun].host());
            until("it has stopped", || nodes[0].fs().cluster().why_stopped().is_some()).await;
            until("it is recovered", || has_gone(&nodes[1], &nodes[0])).await;
            assert!(began.elapsed() < Duration::from_secs(30), "{:?}", began.elapsed());
            site.write_frames(&nodes[1], 5).await;
            site.read_frames(&nodes[2]).await;
        });
    }
}

#[test]
fn a_lun_that_crashes_or_is_away_for_all_costs_no_mount_and_no_file() {
    for (lun, seconds) in [(1, 0), (2, 2), (1, 90), (0, 20)] {
        on_luns((lun, seconds), 3, async |site| {
            site.make_nasty();
            let nodes = [site.mount().await, site.mount().await, site.mount().await];
            let _writing = nodes.each_ref().map(|node| site.keep_writing(node));
            sleep(Duration::from_millis(500)).await;
            site.arrays[lun].power_off();
            nodes[2].host.kill();
            sleep(Duration::from_secs(seconds)).await;
            site.arrays[lun].restart();
            for node in &nodes[..2] {
                site.write_frames(node, 5).await;
            }
            until("the dead node is recovered", || has_gone(&nodes[0], &nodes[2])).await;
        });
    }
}

#[test]
fn a_node_that_drains_a_path_of_a_further_lun_says_so_on_the_first() {
    on_controllers((), 2, 2, async |site| {
        let node = site.mount().await;
        let cluster = node.fs().cluster().clone();
        let (volume, slot) = (cluster.superblock(), cluster.me().slot);
        let is_draining = || {
            use allmend_format::InSector;
            let sector = site.arrays[0].peek(volume.control_offset(slot), 512);
            let control =
                allmend_format::slot::Control::decode(sector.first_chunk().unwrap(), volume.volume, slot.0);
            control.unwrap().drains.is_draining().unwrap()
        };
        let trap = Trap::set("iscsi.drain.after_mark", Fault::Delay(Duration::from_secs(1)));
        // A writer that first has to read may wait on the hung path with no write there, and then nothing is drained.
        site.write_frames(&node, 4).await;
        site.arrays[1].set_controller(0, ControllerState::Hung);
        let _writing = [(); 4].map(|()| site.keep_writing(&node));
        trap.sprung().await;
        assert!(is_draining());
        until("the mark is gone", || !is_draining()).await;
        site.write_frames(&node, 10).await;
        site.arrays[1].set_controller(0, ControllerState::Optimized);
    });
}

#[test]
fn every_node_stops_if_one_lun_is_put_back_under_it_with_or_without_a_restart() {
    for restarts in [false, true] {
        on_luns(restarts, 3, async |site| {
            let nodes = [site.mount().await, site.mount().await];
            let old = site.snapshot(2);
            site.write_frames(&nodes[1], 20).await;
            sleep(Duration::from_millis(500)).await;
            let new = site.snapshot(2);
            site.restore(2, &old);
            if restarts {
                site.arrays[2].restart();
            }
            for node in &nodes {
                until("it has stopped", || node.fs().cluster().why_stopped().is_some()).await;
                assert_eq!(node.fs().cluster().why_stopped(), Some(Stopped::RolledBack));
            }
            site.unmount_all().await;
            assert!(site.snapshot(2) == old);
            site.expect_refusal(&["LUN 2", "has been put back"]).await;
            site.restore(2, &new);
        });
    }
}

#[test]
fn every_node_stops_if_one_lun_loses_its_reservation_and_fsck_takes_it_again() {
    on_luns((), 3, async |site| {
        let node = site.mount().await;
        site.write_frames(&node, 10).await;
        site.arrays[1].restart_with_reservations(&[]);
        until("it has stopped", || node.fs().cluster().why_stopped().is_some()).await;
        assert_eq!(node.fs().cluster().why_stopped(), Some(Stopped::ReservationLost));
        site.unmount_all().await;
        assert!(site.try_mount_on(machine()).await.is_err());
        assert!(site.fsck(Default::default()).await.unwrap().reserved_again);
        site.finish().await;
        assert!(connect(&site.arrays[1]).await.is_reserved().await.unwrap());
    });
}

#[test]
fn a_mount_makes_room_on_a_further_lun_whose_table_is_full_of_the_dead() {
    on_luns((), 2, async |site| {
        site.arrays[1].set_faults(Faults { registrations_max: 3, ..Faults::default() });
        let nodes = [site.mount().await, site.mount().await];
        site.write_frames(&nodes[0], 5).await;
        assert!(
            site.try_mount_on(machine()).await.err().unwrap().to_string().contains("too many registrations")
        );
        nodes.iter().for_each(|node| node.host.kill());
    });
}
