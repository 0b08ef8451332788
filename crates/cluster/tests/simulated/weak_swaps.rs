//! Disks whose COMPARE AND WRITE stops being atomic once they have turned one away, as on Linux's LIO.

use std::rc::Rc;

use allmend_cluster::{Error, prove_can_fence, register_key};
use allmend_disk::Faults;
use allmend_format::{SECTOR_BYTES, Slot};

use crate::farm::{Farm, pick, simulate};

/// LIO under another vendor's name.
fn appliance() -> Faults {
    Faults {
        swaps_like_lio: true,
        preempts_without_waiting: true,
        latency_us: pick(&[0, 300, 2000]),
        jitter_us: pick(&[0, 500]),
        ..Faults::default()
    }
}

async fn format(slots: u16, faults: Faults) -> Rc<Farm> {
    let farm = Farm::format(slots).await;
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
