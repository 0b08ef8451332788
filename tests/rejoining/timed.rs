//! What the silence of a node that rejoins costs the others.

use std::fs;
use std::io::{Read, Write};
use std::net::TcpStream;
use std::time::{Duration, Instant};

use allmend_cluster::{question_of_life, question_of_work};
use allmend_format::slot::{Heartbeat, Terms};
use allmend_format::{Feature, InSector, SECTOR_BYTES, Slot};

use super::rig::{Fault, Job, Rig};
use crate::common::{Farm, Setup, Signal, wait_for, wait_until};

/// Any other node would be given 3 s. The bound leaves room for a busy machine; the simulator's tests have the exact one.
#[test]
fn a_paused_node_holds_up_a_file_that_it_has_written_for_well_under_the_usual_patience() {
    let rig = Rig::new(&[]);
    fs::write(rig.path(0, "frame"), "pixels").unwrap();
    let node = rig.node(0);
    node.signal_node(Signal::STOP);
    let began = Instant::now();
    assert_eq!(fs::read_to_string(rig.path(1, "frame")).unwrap(), "pixels");
    let took = began.elapsed();
    node.signal_node(Signal::CONT);
    assert!(took < Duration::from_millis(1500), "it took {took:?}");
    wait_for("its successor", || fs::write(rig.path(0, "next"), "").ok());
    rig.finish();
}

const LOCKER: &str = "fcntl.flock(os.open('file', os.O_RDONLY), fcntl.LOCK_EX); pause()";

const WRITER: &str = "fd = os.open('file', os.O_WRONLY); began = time.time()
while time.time() < began + 0.5: os.write(fd, b'.')
say('at half')
while not os.path.exists(f'{GO}.half'): os.write(fd, b'.')";

/// A farm whose disk and watchdogs the test itself can call.
fn open_rig(options: &[&'static str], setup: Setup) -> Rig {
    Rig(Farm::with(3, Setup { mount_options: [&["--rejoin"], options].concat(), ..setup }))
}

/// What the heartbeat of node 0 states.
fn terms(rig: &Rig) -> Terms {
    allmend_env::block_on(async {
        let disk = allmend_iscsi::connect(&rig.url().parse().unwrap(), Default::default()).await.unwrap();
        let (volume, log) = (allmend_fs::read_superblock(&disk).await.unwrap(), rig.node(0).log());
        let slot = Slot(log.rsplit(" as node ").next().unwrap().split('.').next().unwrap().parse().unwrap());
        let sector = disk.read(volume.heartbeat_offset(slot), SECTOR_BYTES).await.unwrap();
        Heartbeat::decode(sector.first_chunk().unwrap(), volume.volume, slot.0).unwrap().terms
    })
}

fn start(rig: &Rig, script: &str) -> Job {
    rig.put("file", "bytes");
    rig.job(&format!("{script}\nsay(put('done'))"))
}

#[test]
fn a_node_whose_jobs_lock_and_write_asks_for_an_early_fence_which_costs_them_nothing() {
    let rig = open_rig(&[], Setup::default());
    let jobs = [LOCKER, WRITER].map(|script| start(&rig, script));
    for fault in [Fault::Pause, Fault::Kill] {
        wait_until("the short patience", || terms(&rig).patience_ms > 0);
        rig.renew(fault);
    }
    jobs.iter().for_each(|job| job.expect(&["done"]));
    rig.finish();
}

#[test]
fn one_whose_jobs_have_something_to_lose_outlasts_a_short_pause() {
    let mapper = "pages = mmap.mmap(os.open('file', os.O_RDWR), 0); pages[0] = 66; pause(); pages.flush()";
    let on_an_older_volume = || {
        let rig = open_rig(&[], Setup::default());
        rig.unmount_all();
        rig.clear_features();
        let required = Vec::from_iter(Feature::REQUIRED.iter().map(Feature::to_string));
        rig.must(["features", "enable", &rig.url(), &required.join(",")]);
        (0..3).for_each(|node| _ = rig.mount(node));
        rig
    };
    let cases: [(&dyn Fn() -> Rig, _); 4] = [
        (&|| open_rig(&[], Setup::with_writable_mappings()), mapper),
        (&|| open_rig(&["--confirm-within", "5ms"], Setup::default()), WRITER),
        (&on_an_older_volume, LOCKER),
        (&on_an_older_volume, WRITER),
    ];
    for (rig, script) in cases {
        let rig = rig();
        let job = start(&rig, script);
        wait_until("the usual patience", || terms(&rig).patience_ms == 0);
        rig.end_node(Fault::Pause, || std::thread::sleep(Duration::from_secs(1)));
        job.expect(&["done"]);
        assert_eq!(rig.fences(), 0);
        rig.finish();
    }
}

#[test]
fn a_watchdog_tells_how_much_processor_time_its_node_has_had() {
    let rig = open_rig(&["--fence-after", "10m"], Setup::default());
    let watchdog = wait_for("a watchdog", || terms(&rig).watchdog);
    let time_ms = || {
        let (mut line, mut answer) = (TcpStream::connect(watchdog.address).ok()?, Vec::new());
        line.write_all(&question_of_work(watchdog.token))
            .and_then(|()| line.read_to_end(&mut answer))
            .ok()?;
        Some(u64::from_le_bytes(answer.try_into().ok()?))
    };
    let before = wait_for("its word", time_ms);
    wait_until("more time", || {
        rig.put("file", "bytes");
        time_ms() > Some(before)
    });
    rig.finish();
}

#[test]
fn a_watchdog_vouches_for_its_node_unless_that_is_stopped() {
    let rig = open_rig(&["--fence-after", "10m"], Setup::default());
    let watchdog = wait_for("a watchdog", || terms(&rig).watchdog);
    let vouches = || {
        let (mut line, mut answer) = (TcpStream::connect(watchdog.address).ok()?, [0]);
        line.write_all(&question_of_life(watchdog.token)).and_then(|()| line.read_exact(&mut answer)).ok()?;
        (answer[0] <= 1).then_some(answer == [1])
    };
    wait_until("its word", || vouches() == Some(true));
    rig.end_node(Fault::Pause, || wait_until("its denial", || vouches() == Some(false)));
    wait_until("its word", || vouches() == Some(true));
    rig.finish();
}
