//! Each fault really happens: an initiator can see it, and a counter says so.

mod simulation;

use std::time::Duration;

use allmend_disk::{BadRange, Faults};
use allmend_env::{now, random, sleep, spawn};
use allmend_iscsi::Error;
use simulation::{connect, filled, host, new_disk, simulate};

const BYTES: usize = 256 << 10;

/// Whether the data mixes two writes. No sector may.
fn is_torn(data: &[u8]) -> bool {
    assert!(data.chunks(512).all(|sector| sector.iter().all(|&byte| byte == sector[0])));
    data.chunks(512).any(|sector| sector[0] != data[0])
}

#[test]
fn by_default_a_dying_initiator_tears_its_writes() {
    for (faults, expected) in
        [(Faults::default(), true), (Faults { torn_writes: false, ..Faults::default() }, false)]
    {
        let mut seen = false;
        simulate(40, async || {
            let server = new_disk(faults.clone());
            let (writer, served) = (host(1), server.clone());
            writer.spawn(async move {
                let disk = connect(&served).await;
                for round in 1.. {
                    disk.write(0, filled(round, BYTES)).await.unwrap();
                }
            });
            sleep(Duration::from_micros(2000 + random() % 2000)).await;
            writer.kill();
            sleep(Duration::from_secs(1)).await;
            let torn = is_torn(&server.peek(0, BYTES));
            assert_eq!(torn, server.counters().torn_writes == 1);
            seen |= torn;
        });
        assert_eq!(seen, expected);
    }
}

#[test]
fn what_is_readable_is_lost_in_a_crash_unless_it_was_flushed() {
    for flush in [false, true] {
        simulate(10, async || {
            let server = new_disk(Faults { write_cache_us: u32::MAX, ..Faults::default() });
            let (writer, served) = (host(1), server.clone());
            writer.spawn(async move { connect(&served).await.write(0, filled(1, BYTES)).await });
            let reader = connect(&server).await;
            while reader.read(0, BYTES).await.unwrap() != filled(1, BYTES) {}
            writer.kill();
            if flush {
                reader.flush().await.unwrap();
            }
            let session = reader.session();
            server.restart();
            assert_eq!(is_torn(&reader.read(0, BYTES).await.unwrap()), !flush);
            assert_eq!(server.lost_sectors() > 0, !flush);
            assert!(reader.session() > session);
        });
    }
}

#[test]
fn a_read_can_mix_two_writes_that_each_landed_whole() {
    simulate(3, async || {
        let server = new_disk(Faults { torn_writes: false, torn_read_rate: 1.0, ..Faults::default() });
        let (writer, reader) = (connect(&server).await, connect(&server).await);
        spawn(async move {
            loop {
                writer.write(0, filled(random() as u8, 4096)).await.unwrap();
            }
        });
        let mut torn = 0;
        for _ in 0..50 {
            torn += u64::from(is_torn(&reader.read(0, 4096).await.unwrap()));
        }
        assert!(torn > 0);
        assert_eq!(server.counters().torn_reads, torn);
    });
}

#[test]
fn latency_and_stalls_delay_commands_without_breaking_the_session() {
    simulate(3, async || {
        let server = new_disk(Faults { latency_us: 7000, ..Faults::default() });
        let disk = connect(&server).await;
        let timed_write = async || {
            let start = now();
            disk.write(0, filled(1, 512)).await.unwrap();
            start.elapsed().as_millis()
        };
        assert!(timed_write().await >= 7);
        server.stall(Duration::from_secs(20));
        assert!(timed_write().await >= 20_000);
        server.set_faults(Faults { stall_every_ms: 1000, stall_ms: 300, ..Faults::default() });
        while timed_write().await < 290 {}
        // The two writes were held, and so was the TEST UNIT READY that goes with each ping.
        assert_eq!((server.counters().delayed, server.counters().stalled, disk.session()), (2, 22, 0));
    });
}

#[test]
fn passing_errors_are_retried_and_lasting_ones_reported() {
    simulate(3, async || {
        let bad_ranges = vec![BadRange { offset: 8192, bytes: 512, reads: true, writes: true }];
        let server =
            new_disk(Faults { read_error_rate: 0.1, write_error_rate: 0.1, bad_ranges, ..Faults::default() });
        let disk = connect(&server).await;
        for round in 0..100 {
            disk.write(0, filled(round, 8192)).await.unwrap();
            assert_eq!(disk.read(0, 8192).await.unwrap(), filled(round, 8192));
        }
        assert!(server.counters().io_errors > 0);
        assert_eq!(server.counters().io_errors, disk.stats().retries);
        assert!(matches!(disk.read(0, 16384).await, Err(Error::Medium(_))));
        assert!(matches!(disk.write(8192, filled(1, 512)).await, Err(Error::Medium(_))));
    });
}

#[test]
fn a_flipped_read_has_one_wrong_bit_and_leaves_the_medium_right() {
    simulate(3, async || {
        let server = new_disk(Faults { flip_rate: 1.0, ..Faults::default() });
        let data = connect(&server).await.read(0, 4096).await.unwrap();
        assert_eq!(data.iter().map(|byte| byte.count_ones()).sum::<u32>(), 1);
        assert_eq!((server.peek(0, 4096), server.counters().flipped_bits), (vec![0; 4096], 1));
    });
}
