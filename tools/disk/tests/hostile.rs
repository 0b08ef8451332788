//! Peers that break the protocol get a clear error, and harm nobody else.

mod simulation;

use std::time::Duration;

use allmend_disk::simulated::SimDisk;
use allmend_disk::{Faults, fuzz};
use allmend_env::net::{self, Stream};
use allmend_env::sleep;
use allmend_iscsi::wire::framing::Inbox;
use allmend_iscsi::wire::pdu::{Header, flag, opcode};
use allmend_iscsi::wire::scsi::{Cdb, FUA, Sense, op};
use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use simulation::{connect, filled, new_disk, simulate};
use tokio::io::AsyncWriteExt;

async fn send(server: &SimDisk, bytes: &[u8]) -> Stream {
    let mut stream = net::connect(server.address(), None).await.unwrap();
    stream.write_all(bytes).await.unwrap();
    stream
}

fn command(number: u32, flags: u8, cdb: Cdb, bytes: usize) -> Header {
    let header = Header::new(opcode::COMMAND).with_flags(flag::FINAL | flags).with_cdb(cdb);
    header.with_task_tag(number).with_cmd_sn(number).with_expected_bytes(bytes)
}

#[test]
fn a_malformed_or_oversized_pdu_is_rejected_and_ends_only_its_own_connection() {
    let write = command(0, flag::WRITE, Cdb::on_sectors(op::WRITE_16, FUA, 0, 1), 512);
    let offences = [
        write.with_data_bytes(0xff_ffff).0.to_vec(),
        fuzz::pdu(write, &[9; 1024]),
        fuzz::pdu(Header::new(0x1b), &[]),
        fuzz::login(2),
    ];
    simulate(4, async || {
        let server = new_disk(Faults::default());
        let bystander = connect(&server).await;
        for offence in &offences {
            let mut stream = send(&server, &[&fuzz::login(1), &offence[..]].concat()).await;
            let mut inbox = Inbox::default();
            assert_eq!(inbox.receive(&mut stream).await.unwrap().header.login_status(), 0);
            let reject = inbox.receive(&mut stream).await.unwrap();
            assert_eq!((reject.header.opcode(), &reject.data[..]), (opcode::REJECT, &offence[..48]));
            assert!(inbox.receive(&mut stream).await.is_err());
        }
        assert_eq!(server.report().protocol_errors, 4);
        assert_eq!(bystander.read(0, 1024).await.unwrap(), filled(0, 1024));
        assert_eq!(bystander.session(), 0);
    });
}

#[test]
fn a_command_for_gigabytes_or_past_the_end_fails_with_sense() {
    simulate(1, async || {
        let server = new_disk(Faults::default());
        let mut stream = send(&server, &fuzz::login(1)).await;
        let mut inbox = Inbox::default();
        inbox.receive(&mut stream).await.unwrap();
        let cases = [
            (flag::READ, Cdb::on_sectors(op::READ_16, 0, 0, 1 << 22), Sense::INVALID_FIELD),
            (flag::WRITE, Cdb::on_sectors(op::WRITE_16, 0, 0, 1 << 22), Sense::INVALID_FIELD),
            (flag::WRITE, Cdb::on_sectors(op::WRITE_16, 0, u64::MAX, 2), Sense::OUT_OF_RANGE),
        ];
        for (number, (flags, cdb, sense)) in (0..).zip(cases) {
            stream.write_all(&command(number, flags, cdb, 1 << 31).0).await.unwrap();
            assert_eq!(Sense::parse(&inbox.receive(&mut stream).await.unwrap().data[2..]), sense);
        }
    });
}

#[test]
fn a_client_that_never_reads_gets_little_done_and_is_dropped() {
    simulate(2, async || {
        let server = new_disk(Faults::default());
        let read = |number| command(number, flag::READ, Cdb::on_sectors(op::READ_16, 0, 0, 2048), 1 << 20).0;
        let _deaf = send(&server, &[fuzz::login(1), (0..1000).flat_map(read).collect()].concat()).await;
        let _mute = send(&server, &[]).await;
        let bystander = connect(&server).await;
        for _ in 0..40 {
            bystander.write(0, filled(1, 4096)).await.unwrap();
            sleep(Duration::from_secs(1)).await;
        }
        let report = server.report();
        assert!((1..8).contains(&report.total.reads), "it must not buffer a gigabyte of answers");
        assert_eq!(report.protocol_errors, 2);
        assert_eq!(report.initiators.iter().filter(|initiator| initiator.connected).count(), 1);
    });
}

/// A stream of PDUs that are near enough to sense to get past the first checks.
fn plausible_nonsense(rng: &mut SmallRng) -> Vec<u8> {
    let operations = [
        0, 3, 0x12, 0x1a, 0x25, 0x28, 0x2a, 0x35, 0x42, 0x5e, 0x5f, 0x88, 0x89, 0x8a, 0x91, 0x9e, 0xa0, 0xa3,
    ];
    let byte = |rng: &mut SmallRng| match rng.random_range(0..20) {
        0 => rng.random(),
        1..4 => *[1, 2, 3, 7, 12, 24, 0xff].choose(rng).unwrap(),
        _ => 0,
    };
    let mut stream = if rng.random() { fuzz::login(rng.random_range(1..3)) } else { Vec::new() };
    let pdus = if stream.is_empty() { 30 } else { 2 };
    for number in 0..pdus {
        let mut cdb = Cdb(std::array::from_fn(|_| byte(rng)));
        cdb.0[0] = *operations.choose(rng).unwrap();
        if rng.random() {
            cdb.0[1] = rng.random_range(0..17);
        }
        let sizes = [0, 8, 24, 512, 1024, 4096];
        let data: Vec<_> = (0..*sizes.choose(rng).unwrap()).map(|_| byte(rng)).collect();
        let expected_bytes =
            data.len() + if rng.random_ratio(1, 5) { *sizes.choose(rng).unwrap() } else { 0 };
        if cdb.op() == op::PERSISTENT_RESERVE_OUT {
            cdb = cdb.with(5, 4, 24);
        }
        let mut header = command(number, flag::READ | flag::WRITE, cdb, expected_bytes).immediate();
        if rng.random_ratio(1, 5) {
            header = Header::new(*[0, 2, 4, 5, 5, 5].choose(rng).unwrap()).immediate();
            header = header.with_flags(byte(rng)).with_task_tag(rng.random_range(0..=number));
        }
        stream.extend(fuzz::pdu(header, &data));
    }
    for _ in 0..rng.random_range(0..4) {
        let position = rng.random_range(0..stream.len());
        stream[position] = rng.random();
    }
    stream.truncate(stream.len() - rng.random_range(0..40));
    stream
}

/// `ALLMEND_FUZZ_INPUTS` makes a campaign of these two tests.
fn inputs(default: u64) -> impl Iterator<Item = SmallRng> {
    let count = std::env::var("ALLMEND_FUZZ_INPUTS").map_or(default, |count| count.parse().unwrap());
    (0..count).map(SmallRng::seed_from_u64)
}

#[test]
fn no_bytes_make_the_target_panic_or_hang() {
    let mut total = allmend_disk::Counters::default();
    inputs(5000).for_each(|mut rng| total += &fuzz::target(&plausible_nonsense(&mut rng)).total);
    assert!(total.writes > 0 && total.reads > 0 && total.conflicts > 0 && total.flushes > 0, "{total:?}");
}

#[test]
fn no_answers_make_the_initiator_panic() {
    assert!(fuzz::initiator(&[]));
    let garbled = |mut rng: SmallRng| fuzz::initiator(&rng.random::<[u8; 30]>());
    let outcomes: std::collections::BTreeSet<_> = inputs(3000).map(garbled).collect();
    assert_eq!(outcomes.len(), 2, "some garbles should be harmless, and some fatal");
}
