//! No failure that the disk reports is swallowed, and none is retried without end.

mod simulation;

use std::time::Duration;

use allmend_disk::{BadRange, Faults};
use allmend_env::{sleep, spawn, timeout};
use allmend_iscsi::Error;
use futures::future::join_all;
use simulation::array::new_array;
use simulation::{connect, filled, new_disk, simulate};

const BLOCK: usize = 4096;
const BAD: u64 = 1 << 20;
const LIMIT: Duration = Duration::from_secs(20);

fn bad_sector() -> Faults {
    let bad_ranges = vec![BadRange { offset: BAD, bytes: 512, reads: true, writes: true }];
    Faults { bad_ranges, jitter_us: 2000, ..Faults::default() }
}

#[test]
fn without_fua_a_write_that_the_disk_reports_lost_is_made_again() {
    simulate(20, async || {
        let faults = Faults { lacks_fua: true, write_error_rate: 0.05, jitter_us: 2000, ..Faults::default() };
        let server = new_disk(faults);
        let disk = connect(&server).await;
        let lane = async |lane: u64| {
            let offset = lane * BLOCK as u64;
            for round in 1..50 {
                match lane {
                    0 => _ = disk.compare_and_write(0, &[round - 1; 512], &[round; 512]).await.unwrap(),
                    _ => disk.write(offset, filled(round, 512)).await.unwrap(),
                }
                assert!(server.peek(offset, 512) == filled(round, 512), "a lost write has succeeded");
            }
        };
        join_all((0..4).map(lane)).await;
        assert!(server.counters().io_errors > 0);
    });
}

#[test]
fn without_fua_a_write_that_is_lost_every_time_fails_and_those_beside_it_do_not() {
    simulate(20, async || {
        let disk = connect(&new_disk(Faults { lacks_fua: true, ..bad_sector() })).await;
        let writes = (0..20).map(|index| disk.write(BAD + index * BLOCK as u64, filled(1, BLOCK)));
        let results = timeout(LIMIT, join_all(writes)).await.unwrap();
        assert!(matches!(results[0], Err(Error::Medium(_))), "{results:?}");
        assert!(results[1..].iter().all(Result::is_ok), "{results:?}");
    });
}

#[test]
fn a_bad_sector_gives_an_error_whatever_sense_the_disk_has_for_it() {
    // LIO's for any failure of its storage, a failed guard tag, and a call for manual intervention.
    for sense in [0x02_0800, 0x0b_1001, 0x02_0403] {
        for controllers in [1, 2] {
            simulate(2, async || {
                let array = new_array(controllers, Faults { error_sense: Some(sense), ..bad_sector() });
                let disk = connect(&array).await;
                let beating = disk.urgent();
                let heartbeat = spawn(async move {
                    while timeout(Duration::from_secs(1), beating.write(0, filled(1, 512))).await
                        == Ok(Ok(()))
                    {
                        sleep(Duration::from_millis(250)).await;
                    }
                });
                assert!(matches!(timeout(LIMIT, disk.read(BAD, BLOCK)).await, Ok(Err(Error::Medium(_)))));
                let written = timeout(LIMIT, disk.write(BAD, filled(1, BLOCK))).await;
                assert!(matches!(written, Ok(Err(Error::Medium(_)))));
                assert!(!heartbeat.is_finished());
            });
        }
    }
}

#[test]
fn a_disk_that_is_not_ready_for_anything_is_waited_for() {
    simulate(2, async || {
        let server =
            new_disk(Faults { error_sense: Some(0x02_0401), write_error_rate: 1.0, ..Faults::default() });
        let disk = connect(&server).await;
        let write = spawn(async move { disk.write(0, filled(1, BLOCK)).await });
        sleep(Duration::from_secs(600)).await;
        server.set_faults(Faults::default());
        assert_eq!(write.await, Ok(()));
    });
}
