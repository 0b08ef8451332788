//! The initiator against the ways in which real arrays log in, queue and refuse.

mod simulation;

use allmend_disk::simulated::SimDisk;
use allmend_disk::{ControllerState, Faults, SlowRange};
use allmend_env::{random, sim, sleep, spawn, timeout};
use allmend_iscsi::{Chap, Options};
use simulation::array::*;
use simulation::{connect, filled, host, new_disk, simulate};

const ONE_WAY: &str = "farm:open sesame!";
const MUTUAL: &str = "farm:open sesame!\nsan:open barley!";

async fn log_in(disk: &SimDisk, secrets: &str) -> Result<allmend_iscsi::Disk, String> {
    let options = Options { chap: Chap::parse(secrets).ok(), ..Options::default() };
    allmend_iscsi::connect(&disk.address().into(), options).await.map_err(|error| error.to_string())
}

fn disk_with(secrets: &str) -> SimDisk {
    SimDisk::with_secrets(host(200), 1 << 30, 1, Chap::parse(secrets).ok())
}

fn break_connections(disk: &SimDisk) {
    disk.set_controller(0, ControllerState::Dead);
    disk.set_controller(0, ControllerState::Optimized);
}

#[test]
fn a_disk_with_a_second_secret_proves_itself_to_those_that_ask_and_admits_those_that_do_not() {
    simulate(4, async || {
        let disk = disk_with(MUTUAL);
        assert_eq!(log_in(&disk, MUTUAL).await.err(), None);
        assert_eq!(log_in(&disk, ONE_WAY).await.err(), None);
        assert!(log_in(&disk, "").await.is_err());
    });
}

#[test]
fn a_disk_that_cannot_prove_itself_is_sent_no_command() {
    for secrets in ["", ONE_WAY, "farm:open sesame!\nsan:open millet!", "farm:open sesame!\nnas:open barley!"]
    {
        simulate(1, async || {
            let disk = disk_with(secrets);
            let refusal = log_in(&disk, MUTUAL).await.err().unwrap();
            assert!(refusal.contains("has not proved that it is the disk"), "{refusal}");
            assert_eq!(disk.counters().commands, 0);
        });
    }
}

#[test]
fn a_challenge_may_come_in_base64() {
    simulate(8, async || {
        let disk = disk_with(ONE_WAY);
        disk.set_faults(Faults { base64_challenges: true, ..Faults::default() });
        assert_eq!(log_in(&disk, ONE_WAY).await.err(), None);
    });
}

#[test]
fn keys_that_the_target_proposes_are_answered() {
    simulate(1, async || {
        assert_eq!(
            log_in(&new_disk(Faults { proposes_keys: true, ..Faults::default() }), "").await.err(),
            None
        );
    });
}

#[test]
fn portals_that_only_a_discovery_session_is_told_of_are_found() {
    simulate(2, async || {
        let array = new_array(2, Faults { lists_portals_only_in_discovery: true, ..Faults::default() });
        assert_eq!(log_in(&array, "").await.unwrap().stats().paths.len(), 2);
    });
}

#[test]
fn larger_sectors_are_said_to_be_unsupported() {
    simulate(1, async || {
        let disk = new_disk(Faults { sector_bytes: 4096, ..Faults::default() });
        let refusal = log_in(&disk, "").await.err().unwrap();
        assert!(
            refusal.contains("4096 bytes are not supported yet") && !refusal.contains("protocol"),
            "{refusal}"
        );
    });
}

#[test]
fn a_new_login_waits_as_long_as_the_target_has_asked_unless_the_node_needs_the_path() {
    const ANNOUNCED: bool = true;
    for (controllers, announces_drops, asked_s, waited_s) in [
        (2, ANNOUNCED, 20, 20),
        (2, !ANNOUNCED, 20, 20),
        (1, ANNOUNCED, 2, 2),
        (1, ANNOUNCED, 20, 3),
        (1, !ANNOUNCED, 2, 0),
    ] {
        simulate(4, async || {
            let array = new_array(
                controllers,
                Faults { time_to_wait_s: asked_s, announces_drops, ..Faults::default() },
            );
            let (disk, began) = (connect(&array).await, sim::elapsed());
            break_connections(&array);
            until("it is back", || disk.stats().reconnects == 1).await;
            assert_eq!((sim::elapsed() - began).as_secs(), waited_s);
        });
    }
}

#[test]
fn a_refused_secret_is_seldom_tried_again_and_soon_works_once_it_is_mended() {
    simulate(4, async || {
        let server = new_disk(Faults::default());
        let disk = connect(&server).await;
        server.set_faults(Faults { refuses_secrets: true, ..Faults::default() });
        break_connections(&server);
        sleep(ms(60_000)).await;
        assert!((1..30).contains(&server.report().protocol_errors), "{}", server.report().protocol_errors);
        server.set_faults(Faults::default());
        timeout(ms(3100), disk.read(0, 512)).await.unwrap().unwrap();
    });
}

#[test]
fn a_command_that_is_aborted_again_and_again_is_sent_ever_more_slowly() {
    simulate(2, async || {
        let server = new_disk(Faults { aborted_command_rate: 1.0, ..Faults::default() });
        let disk = connect(&server).await;
        let write = spawn(async move { disk.write(0, filled(1, 512)).await });
        sleep(ms(10_000)).await;
        assert!((2..50).contains(&server.counters().aborted), "{}", server.counters().aborted);
        server.set_faults(Faults::default());
        timeout(ms(400), write).await.unwrap().unwrap();
    });
}

#[test]
fn reads_wait_for_no_commit_or_heartbeat_on_a_target_that_honours_head_of_queue() {
    simulate(2, async || {
        let slow_ranges = vec![SlowRange { offset: 0, bytes: 1 << 20, delay_ms: 30 }];
        let faults =
            Faults { honours_head_of_queue: true, latency_us: 2000, slow_ranges, ..Faults::default() };
        let disk = connect(&new_disk(faults)).await;
        let reads_in_a_second = async || {
            let (end, mut reads) = (sim::elapsed() + ms(1000), 0);
            while sim::elapsed() < end {
                reads += disk.read(1 << 30, 4096).await.map(|_| 1).unwrap();
            }
            reads
        };
        let alone = reads_in_a_second().await;
        for (bytes, pause_ms) in [(4096, 0), (512, 70)] {
            let urgent = disk.urgent();
            spawn(async move {
                while urgent.write(bytes as u64, filled(random() as u8, bytes)).await.is_ok() {
                    sleep(ms(pause_ms)).await;
                }
            });
        }
        let beside = reads_in_a_second().await;
        println!("{alone} reads a second alone, and {beside} beside the writes");
        assert!(beside * 10 > alone * 9);
    });
}

#[test]
fn a_look_beside_a_write_vouches_only_for_one_that_is_confirmed_at_its_first_attempt_and_kept() {
    let seen_of_100 = async |disk: &SimDisk, faults: Faults| {
        let (session, mut seen) = (log_in(disk, "").await.unwrap(), 0);
        disk.set_faults(Faults { torn_writes: false, ..faults });
        for byte in 1..=100 {
            let (data, writes) = (bytes::Bytes::from(vec![byte; 4096]), disk.counters().writes);
            if session.write_and_look(0, data.clone()).await.unwrap() {
                assert!(disk.peek(0, 4096) == data && disk.counters().writes == writes + 1);
                seen += 1;
            }
        }
        seen
    };
    simulate(4, async || {
        let disk = disk_with("");
        let stray_ranges = vec![allmend_disk::StrayRange { offset: 0, bytes: 512, to: None }];
        assert_eq!(seen_of_100(&disk, Faults::default()).await, 100);
        assert_eq!(seen_of_100(&disk, Faults { stray_ranges, ..Faults::default() }).await, 0);
        assert!(
            (30..90).contains(
                &seen_of_100(&disk, Faults { aborted_command_rate: 0.3, ..Faults::default() }).await
            )
        );
    });
}

#[test]
fn a_command_counts_as_served_from_its_answer_and_not_before() {
    simulate(1, async || {
        let (disk, slow) = (disk_with(""), std::time::Duration::from_millis(50));
        let session = log_in(&disk, "").await.unwrap();
        sleep(slow).await;
        assert!(session.since_served() >= slow);
        session.read(0, 512).await.unwrap();
        assert!(session.since_served() < slow);
        disk.set_faults(Faults { latency_us: slow.as_micros() as u32, ..Faults::default() });
        let meanwhile = async {
            sleep(slow * 4 / 5).await;
            session.since_served()
        };
        let (read, meanwhile) = tokio::join!(session.read(0, 512), meanwhile);
        read.unwrap();
        assert!(meanwhile >= slow * 4 / 5);
        assert!(session.since_served() < slow / 5);
    });
}

#[test]
fn a_write_that_the_disk_has_taken_only_in_part_is_sent_again_or_fails() {
    simulate(8, async || {
        let server = new_disk(Faults { short_write_rate: 0.2, ..Faults::default() });
        let disk = connect(&server).await;
        for byte in 1..20 {
            disk.write(0, filled(byte, 4096)).await.unwrap();
            assert!(server.peek(0, 4096) == [byte; 4096]);
        }
        server.set_faults(Faults { short_write_rate: 1.0, ..Faults::default() });
        assert!(matches!(disk.write(0, filled(0, 4096)).await, Err(allmend_iscsi::Error::Medium(_))));
    });
}

#[test]
fn on_lio_a_node_that_stops_in_a_login_with_a_secret_keeps_nobody_else_out() {
    allmend_env::known_bug("half-a-login-stopped-every-fence", "it keeps the others out", || {
        simulate(64, async || {
            let disk = disk_with(ONE_WAY);
            disk.set_faults(Faults { logs_in_like_lio: true, ..Faults::default() });
            let (stopper, its_disk) = (host(1), disk.clone());
            drop(stopper.spawn(async move { log_in(&its_disk, ONE_WAY).await.is_ok() }));
            sleep(std::time::Duration::from_micros(random() % 1000)).await;
            stopper.pause();
            assert!(timeout(ms(1000), log_in(&disk, ONE_WAY)).await.is_ok(), "it keeps the others out");
        });
    });
}
