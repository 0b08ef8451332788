//! The initiator against the target, under the simulator: trouble costs time and never a right answer.

mod simulation;

use std::time::Duration;

use allmend_disk::{Faults, SlowRange};
use allmend_env::sim::{self, Sim};
use allmend_env::{now, random, sleep, spawn};
use allmend_iscsi::{Error, Swap};
use simulation::{connect, filled, host, new_disk, simulate};

/// Crashes, stalls and cuts the disk off, for as long as the simulation lasts.
async fn torment(server: allmend_disk::simulated::SimDisk) {
    let a_while = |most_ms: u64| sleep(Duration::from_millis(random() % most_ms));
    loop {
        a_while(40).await;
        match random() % 5 {
            0 => server.crash(),
            1 => server.power_off(),
            2 => server.stall(Duration::from_millis(random() % 8000)),
            3 => sim::break_connections(sim::Host::current(), server.host()),
            _ => sim::cut(server.host(), sim::Host::current()),
        }
        a_while(8000).await;
        sim::mend_all();
        if !server.host().is_running() {
            server.restart();
        }
        a_while(300).await;
    }
}

async fn write_and_verify_through_torment() {
    let server = new_disk(Faults::nasty());
    let run = host(1).spawn(async move {
        let disk = connect(&server).await;
        disk.register(1).await.unwrap();
        disk.reserve().await.unwrap();
        spawn(torment(server.clone()));
        let writers = (0..4u64).map(|writer| {
            let disk = disk.clone();
            spawn(async move {
                let offset = writer * (4 << 20) + 512;
                for round in (1..).take_while(|&round| round <= 40 || disk.stats().reconnects < 3) {
                    let data = filled(round as u8, 512 << (random() % 13));
                    disk.write(offset, data.clone()).await.unwrap();
                    sleep(Duration::from_millis(random() % 50)).await;
                    assert!(disk.read(offset, data.len()).await.unwrap() == data);
                }
            })
        });
        futures::future::join_all(writers).await;
        assert_eq!(disk.read_keys().await.unwrap(), [1]);
        assert!(disk.is_reserved().await.unwrap());
        assert!(disk.stats().reconnects > 0 && disk.session() > 0);
    });
    run.await;
}

#[test]
fn acknowledged_writes_survive_crashes_stalls_and_cuts() {
    simulate(40, write_and_verify_through_torment);
}

#[test]
fn a_seed_gives_the_same_run_every_time() {
    let run = |seed| {
        let sim = Sim::new(seed);
        sim.block_on(write_and_verify_through_torment());
        sim.trace_hash()
    };
    assert_eq!(run(1), run(1));
    assert_ne!(run(1), run(2));
}

#[test]
fn a_lost_answer_neither_fails_a_registration_nor_repeats_it() {
    simulate(200, async || {
        let server = new_disk(Faults::default());
        let disk = connect(&server).await;
        server.set_faults(Faults { lost_answer_rate: 0.5, ..Faults::default() });
        disk.register(7).await.unwrap();
        assert_eq!(disk.read_keys().await.unwrap(), [7]);
        disk.unregister().await.unwrap();
        assert!(matches!(disk.register(7).await, Err(Error::Invalid(_))));
        assert_eq!(disk.read_keys().await.unwrap(), [0; 0]);
    });
}

#[test]
fn a_swap_that_meets_its_own_first_attempt_leaves_it_durable() {
    let mut met = 0;
    simulate(200, async || {
        let server = new_disk(Faults::default());
        let disk = connect(&server).await;
        server.set_faults(Faults { write_cache_us: 50_000, ..Faults::default() });
        let swap = spawn(async move { disk.compare_and_write(0, &[0; 512], &[1; 512]).await });
        sleep(Duration::from_millis(1)).await;
        sim::break_connections(sim::Host::current(), server.host());
        met += u32::from(swap.await.unwrap() == Swap::Miscompare);
        server.restart();
        assert_eq!(server.peek(0, 512), [1; 512]);
    });
    assert!(met > 100);
}

#[test]
fn an_urgent_command_overtakes_a_quarter_gigabyte_of_bulk() {
    simulate(2, async || {
        let server = new_disk(Faults::default());
        let disk = connect(&server).await;
        let data = filled(1, 4 << 20);
        let bulk = (0..64).map(|_| {
            let (disk, data) = (disk.clone(), data.clone());
            spawn(async move { disk.write(1 << 20, data).await.unwrap() })
        });
        let bulk = spawn(futures::future::join_all(bulk));
        let mut beats = 0;
        while !bulk.is_finished() {
            let sent = now();
            disk.urgent().write(0, filled(2, 512)).await.unwrap();
            assert!(sent.elapsed() < Duration::from_millis(30), "in virtual time, {:?}", sent.elapsed());
            beats += 1;
        }
        assert!(beats > 10);
    });
}

#[test]
fn reads_stuck_in_a_slow_range_hold_up_no_write() {
    simulate(2, async || {
        let slow_ranges = vec![SlowRange { offset: 64 << 20, bytes: 64 << 20, delay_ms: 10_000 }];
        let server = new_disk(Faults { slow_ranges, ..Faults::default() });
        let disk = connect(&server).await;
        let reader = disk.clone();
        let stuck = spawn(async move { reader.read(64 << 20, 64 << 20).await });
        sleep(Duration::from_millis(10)).await;
        let start = now();
        disk.write(0, filled(1, 4096)).await.unwrap();
        disk.write(0, filled(1, 4 << 20)).await.unwrap();
        disk.read(0, 4096).await.unwrap();
        assert!(start.elapsed() < Duration::from_secs(1) && !stuck.is_finished());
        assert!(server.counters().slowed > 0);
    });
}

#[test]
fn closing_fails_the_commands_that_wait_for_a_dead_disk() {
    simulate(10, async || {
        let server = new_disk(Faults::default());
        let disk = connect(&server).await;
        server.crash();
        let reader = disk.clone();
        let read = spawn(async move { reader.read(0, 512).await });
        sleep(Duration::from_secs(100)).await;
        assert!(!read.is_finished());
        disk.close();
        assert_eq!(read.await, Err(Error::Closed));
        let refused = allmend_iscsi::connect(&server.url(), Default::default()).await;
        assert!(matches!(refused, Err(Error::Connect(_))));
    });
}

#[test]
fn another_disk_at_the_same_address_gets_none_of_our_writes() {
    simulate(5, async || {
        let server = new_disk(Faults::default());
        let disk = connect(&server).await;
        server.crash();
        let impostor = allmend_disk::simulated::SimDisk::start(server.host(), 1 << 40);
        let write = spawn(async move { disk.write(0, filled(1, 512)).await });
        sleep(Duration::from_secs(10)).await;
        assert!(impostor.counters().logins > 0 && impostor.counters().admitted == 0 && !write.is_finished());
        server.restart();
        write.await.unwrap();
    });
}

/// Each broken connection costs up to 2 s here, and a node whose heartbeat stands still for 6 s is fenced.
#[test]
fn a_burst_that_is_sent_again_and_again_does_not_keep_heartbeats_from_the_disk() {
    simulate(40, async || {
        let server = new_disk(Faults::default());
        let disk = connect(&server).await;
        let faults =
            Faults { late_writes_ms: 2000, unabortable_writes: true, jitter_us: 500, ..Faults::default() };
        server.set_faults(Faults { lost_answer_rate: 0.01, ..faults });
        let write = |sector: u64| disk.write(sector * 512, vec![1; 512].into());
        let burst = futures::future::join_all((1..=2000).map(write));
        let beat = async {
            loop {
                let began = now();
                disk.urgent().write(0, vec![2; 512].into()).await.unwrap();
                assert!(now() - began < Duration::from_secs(6), "a heartbeat took {:?}", now() - began);
            }
        };
        tokio::select! {
            biased;
            () = beat => {}
            written = burst => assert!(written.iter().all(Result::is_ok)),
        }
    });
}

#[test]
fn a_first_login_is_tried_again_for_as_long_as_its_caller_has_patience() {
    simulate(4, async || {
        let server = new_disk(Faults::default());
        sleep(Duration::from_millis(1)).await;
        server.host().pause();
        let [brief, patient] = [10, 60].map(|seconds| {
            let (url, login_patience) = (server.url(), Duration::from_secs(seconds.into()));
            let options = allmend_iscsi::Options { login_patience, ..Default::default() };
            host(seconds).spawn(async move { allmend_iscsi::connect(&url, options).await.is_ok() })
        });
        sleep(Duration::from_secs(30)).await;
        server.host().resume();
        assert_eq!((brief.await, patient.await), (false, true));
    });
}
