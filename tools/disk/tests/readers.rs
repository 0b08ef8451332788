//! The further sessions that only read: when they start and end, and that no read depends on them.

mod simulation;

use allmend_disk::Faults;
use allmend_disk::simulated::SimDisk;
use allmend_env::{Task, sim, sleep, spawn};
use allmend_iscsi::{Disk, Error, Options};
use simulation::array::*;
use simulation::{filled, simulate};

const MIB: usize = 1 << 20;
const READERS: usize = 3;

async fn mount(array: &SimDisk) -> Disk {
    registered_with(array, WRITER, Options { read_sessions: READERS, ..Options::default() }).await
}

/// Eight lanes that each read their own place in large reads, and now and then change its first sector. Each ends with the
/// first error.
fn stream(disk: &Disk, bytes: usize) -> Vec<Task<Error>> {
    let lane = async |disk: Disk, offset: u64, bytes| -> Result<(), Error> {
        for round in (1..=u8::MAX).cycle() {
            disk.write(offset, filled(round, 512)).await?;
            for _ in 0..3 {
                let data = disk.read_data(offset, bytes).await?;
                assert_eq!((data.len(), data[0], data[511], data[512]), (bytes, round, round, 0));
            }
        }
        unreachable!()
    };
    let start = |number: usize| {
        let lane = lane(disk.clone(), (number * 2 * MIB) as u64, bytes);
        spawn(async move { lane.await.unwrap_err() })
    };
    (0..8).map(start).collect()
}

fn slow() -> Faults {
    Faults { latency_us: 20_000, ..Faults::default() }
}

fn connected(array: &SimDisk) -> usize {
    array.report().initiators.iter().filter(|initiator| initiator.connected).count()
}

async fn assert_progress(disk: &Disk, lanes: &[Task<Error>]) {
    let before = disk.stats().read_bytes;
    until("reads go on", || disk.stats().read_bytes > before + 16 * MIB as u64).await;
    assert!(!lanes.iter().any(Task::is_finished), "a read has failed");
}

#[test]
fn readers_come_with_a_stream_take_no_registration_and_go_with_it() {
    simulate(2, async || {
        let array = new_array(1, slow());
        let disk = mount(&array).await;
        for _ in 0..20 {
            disk.read_data(0, MIB).await.unwrap();
            sleep(ms(200)).await;
        }
        assert_eq!(array.report().initiators.len(), 1, "a large read now and then is no stream");
        // The last is longer than one command can be.
        for bytes in [MIB, MIB + 4096] {
            let lanes = stream(&disk, bytes);
            until("all have started", || disk.stats().read_sessions == READERS as u64).await;
            let before = disk.stats();
            assert_progress(&disk, &lanes).await;
            assert!(disk.stats().read_bytes_aside >= before.read_bytes_aside + 8 * MIB as u64);
            assert_eq!((connected(&array), disk.read_keys().await.unwrap().len()), (1 + READERS, 1));
            lanes.iter().for_each(Task::abort);
            until("all have ended", || connected(&array) == 1).await;
        }
        assert_eq!(array.report().initiators.len(), 1 + READERS, "they come back under the same names");
    });
}

#[test]
fn an_array_that_refuses_or_bars_readers_fails_no_read_and_is_seldom_asked_again() {
    for faults in [Faults { sessions_max: 1, ..slow() }, Faults { bars_strangers: true, ..slow() }] {
        simulate(1, async || {
            let array = new_array(1, slow());
            let disk = mount(&array).await;
            array.set_faults(Faults { latency_us: 50_000, ..faults.clone() });
            let lanes = stream(&disk, MIB / 4);
            sleep(ms(25_000)).await;
            assert_progress(&disk, &lanes).await;
            assert_eq!((disk.stats().read_bytes_aside, sim::reached_counts()["a reader failed"]), (0, 2));
            array.set_faults(slow());
            until("they are back", || disk.stats().read_bytes_aside > 0).await;
        });
    }
}

#[test]
fn readers_that_have_filled_the_arrays_table_of_sessions_make_room_for_another_node() {
    simulate(2, async || {
        let array = new_array(1, Faults { sessions_max: 3, ..slow() });
        let disk = mount(&array).await;
        let lanes = stream(&disk, MIB);
        until("one is refused", || sim::reached_counts().contains_key("a reader failed")).await;
        sleep(ms(100)).await;
        assert_eq!(disk.stats().read_sessions, 1);
        registered(&array, FENCER).await;
        assert_progress(&disk, &lanes).await;
    });
}

#[test]
fn reads_stay_right_while_controllers_come_and_go() {
    simulate(6, async || {
        let array = new_array(2, slow());
        let disk = mount(&array).await;
        let lanes = stream(&disk, MIB / 4);
        for _ in 0..3 {
            until("there is a reader", || disk.stats().read_sessions > 0).await;
            restart_controller(&array, pick(&[0, 1])).await;
            assert_progress(&disk, &lanes).await;
        }
    });
}

#[test]
fn no_reader_answers_for_a_session_that_has_lost_the_reservation() {
    simulate(6, async || {
        let array = new_array(1, slow());
        let disk = mount(&array).await;
        let lanes = stream(&disk, MIB);
        until("there is a reader", || disk.stats().read_sessions > 0).await;
        lanes.iter().for_each(Task::abort);
        array.set_faults(Faults {
            slow_ranges: vec![allmend_disk::SlowRange { offset: 0, bytes: 512, delay_ms: 1000 }],
            ..slow()
        });
        let (reader, aside) = (disk.clone(), disk.stats().read_bytes_aside);
        let read = spawn(async move { reader.read_data(0, MIB).await });
        sleep(ms(100)).await;
        array.end_reservation(allmend_iscsi::wire::scsi::action::CLEAR);
        assert_eq!(disk.write(4 * MIB as u64, filled(1, 512)).await, Err(Error::Fenced));
        assert_eq!((read.await, disk.stats().read_bytes_aside), (Err(Error::Fenced), aside));
        until("all have ended", || connected(&array) == 0).await;
    });
}

#[test]
fn lio_gets_no_reader_since_half_a_login_would_stop_every_fence_there() {
    simulate(1, async || {
        let array = new_array(1, Faults { preempts_like_lio: true, ..slow() });
        let disk = mount(&array).await;
        let lanes = stream(&disk, MIB);
        for _ in 0..20 {
            assert_progress(&disk, &lanes).await;
        }
        assert!(!array.report().initiators.iter().any(|it| it.name.ends_with(".reader")));
    });
}
