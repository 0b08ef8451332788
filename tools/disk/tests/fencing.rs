//! Once PREEMPT AND ABORT has returned, the victim changes no byte. Under the simulator, with every fault.

mod simulation;

use std::time::Duration;

use allmend_disk::simulated::SimDisk;
use allmend_disk::{Counters, Faults};
use allmend_env::sim::{self, Host};
use allmend_env::{random, sleep, spawn};
use allmend_iscsi::{Disk, Error, Preempt};
use simulation::{connect, filled, host, new_disk, simulate};

const AREA_BYTES: usize = 4 * 16384;
const FENCER: u64 = 1;
const VICTIM: u64 = 2;

async fn fencer(server: &SimDisk) -> Disk {
    let disk = connect(server).await;
    disk.register(FENCER).await.unwrap();
    disk.reserve().await.unwrap();
    disk
}

/// Starts a node that changes the area in every way there is, until it is refused.
async fn start_victim(server: &SimDisk) -> Host {
    let (victim, server) = (host(2), server.clone());
    let start = victim.spawn(async move {
        let disk = connect(&server).await;
        disk.register(VICTIM).await.unwrap();
        for lane in 0..4 {
            let (disk, offset) = (disk.clone(), lane * 16384);
            spawn(async move {
                let change = async || match (random() % 8, random() as u8) {
                    (0, _) => disk.unmap(offset, 4096).await,
                    (1, byte) => {
                        let old = disk.read(offset, 512).await?[..].try_into().unwrap();
                        disk.compare_and_write(offset, &old, &[byte; 512]).await.map(drop)
                    }
                    (_, byte) => disk.write(offset, filled(byte, 16384)).await,
                };
                while change().await.inspect_err(|error| assert_eq!(*error, Error::Fenced)).is_ok() {}
            });
        }
    });
    start.await;
    sleep(Duration::from_micros(random() % 5000)).await;
    victim
}

#[test]
fn a_writer_that_is_stopped_fenced_and_resumed_changes_no_byte() {
    let mut total = Counters::default();
    simulate(1000, async || {
        let server = new_disk(Faults { spike_rate: 0.1, ..Faults::nasty() });
        let disk = fencer(&server).await;
        let victim = start_victim(&server).await;
        victim.pause();
        match random() % 3 {
            0 => sim::cut(victim, server.host()),
            1 => sim::break_connections(victim, server.host()),
            _ => {}
        }
        sleep(Duration::from_micros(random() % 20_000)).await;
        if disk.preempt_and_abort(VICTIM).await.unwrap() == Preempt::Conflict {
            assert!(disk.stats().retries > 0, "only a lost answer may end in a conflict");
        }
        disk.flush().await.unwrap();
        let fenced = server.peek(0, AREA_BYTES);
        if random().is_multiple_of(4) {
            server.restart();
        }
        sim::mend_all();
        victim.resume();
        sleep(Duration::from_secs(10)).await;
        assert!(server.peek(0, AREA_BYTES) == fenced);
        assert!(server.counters().conflicts >= 4, "every lane must have tried again");
        assert_eq!(disk.read_keys().await.unwrap(), [FENCER]);
        total += &server.counters();
    });
    assert!(total.aborted > 1000 && total.torn_writes > 300 && total.late_writes > 0, "{total:?}");
}

#[test]
fn without_a_fence_a_dead_writers_data_lands_long_after_its_death() {
    let mut landed_late = 0;
    simulate(50, async || {
        let server = new_disk(Faults::nasty());
        start_victim(&server).await.kill();
        sleep(Duration::from_millis(200)).await;
        let before = server.peek(0, AREA_BYTES);
        sleep(Duration::from_secs(3)).await;
        landed_late += u32::from(server.peek(0, AREA_BYTES) != before);
    });
    assert!(landed_late > 10, "{landed_late}");
}

#[test]
fn of_two_that_fence_each_other_exactly_one_wins() {
    simulate(100, async || {
        let server = new_disk(Faults { jitter_us: 500, ..Faults::default() });
        let (one, two) = (fencer(&server).await, connect(&server).await);
        two.register(VICTIM).await.unwrap();
        let outcomes =
            futures::future::join(one.preempt_and_abort(VICTIM), two.preempt_and_abort(FENCER)).await;
        let (winner, key, loser) = match outcomes {
            (Ok(Preempt::Done), Ok(Preempt::Conflict)) => (one, FENCER, two),
            (Ok(Preempt::Conflict), Ok(Preempt::Done)) => (two, VICTIM, one),
            other => panic!("{other:?}"),
        };
        assert_eq!(loser.read_keys().await.unwrap(), [key]);
        assert_eq!(loser.write(0, filled(1, 512)).await, Err(Error::Fenced));
        winner.write(0, filled(1, 512)).await.unwrap();
    });
}

#[test]
fn eleven_hundred_registrations_and_the_fence_outlast_a_crash() {
    simulate(1, async || {
        let server = new_disk(Faults::default());
        let disk = fencer(&server).await;
        for key in 2..=1100 {
            connect(&server).await.register(key).await.unwrap();
        }
        server.restart();
        let mut keys = disk.read_keys().await.unwrap();
        keys.sort_unstable();
        assert!(keys.into_iter().eq(1..=1100));
        assert!(disk.capabilities().await.unwrap().aptpl_active);
        disk.write(0, filled(1, 512)).await.unwrap();
        let stranger = connect(&server).await;
        assert_eq!(stranger.unmap(0, 512).await, Err(Error::Fenced));
        assert_eq!(stranger.read(0, 512).await.unwrap(), filled(1, 512));
    });
}
