//! The real server, on real threads and files: the races that a single-threaded simulation cannot have.

use std::os::unix::fs::MetadataExt;
use std::sync::mpsc;
use std::thread;
use std::time::Duration;

use allmend_disk::control::Control;
use allmend_disk::{Faults, Server, Settings};
use allmend_env::block_on;
use allmend_iscsi::{Chap, Disk, Error, Options, Preempt, Swap, Url};
use futures::future::join_all;
use tempfile::TempDir;

fn in_memory() -> (Server, TempDir) {
    let dir = TempDir::new_in("/dev/shm").unwrap();
    (Server::start(Settings::new(dir.path(), 1 << 30)).unwrap(), dir)
}

async fn connect(server: &Server) -> Disk {
    allmend_iscsi::connect(&server.url(), Options::default()).await.unwrap()
}

fn sector_of(count: u64) -> [u8; 512] {
    count.to_le_bytes().repeat(64).try_into().unwrap()
}

#[test]
fn sixteen_initiators_racing_compare_and_write_lose_no_increment() {
    const EACH: u64 = 500;
    let (server, _dir) = in_memory();
    let increment = async |disk: &Disk| loop {
        let seen = disk.read(0, 512).await.unwrap();
        let count = u64::from_le_bytes(seen[..8].try_into().unwrap());
        assert_eq!(seen[..], sector_of(count), "a sector was torn");
        if disk.compare_and_write(0, &sector_of(count), &sector_of(count + 1)).await.unwrap() == Swap::Done {
            break;
        }
    };
    let racer = || {
        block_on(async {
            let disk = connect(&server).await;
            for _ in 0..EACH {
                increment(&disk).await;
            }
        })
    };
    thread::scope(|scope| (0..16).for_each(|_| drop(scope.spawn(racer))));
    let total = block_on(async { connect(&server).await.read(0, 512).await.unwrap() });
    assert_eq!(total[..], sector_of(16 * EACH));
    assert!(server.report().total.miscompares > 0, "they never met");
}

/// The writer's thread stops dead with its writes on the wire or in the target. Every other round the
/// target holds them a moment; in the rest they race the fence at full speed.
#[test]
fn a_writer_stopped_with_writes_in_flight_changes_no_byte_once_fenced_1000_times() {
    const WRITES: u64 = 8;
    const WRITE_BYTES: usize = 128 << 10;
    let (server, _dir) = in_memory();
    let victim = async |url: Url, round: u64, stopped: mpsc::Sender<()>, resumed: mpsc::Receiver<()>| {
        let disk = allmend_iscsi::connect(&url, Options::default()).await.unwrap();
        disk.register(round).await.unwrap();
        let write = |index| {
            disk.write(index * WRITE_BYTES as u64, vec![allmend_env::random() as u8; WRITE_BYTES].into())
        };
        let lane = async |index| {
            while write(index).await.inspect_err(|error| assert_eq!(*error, Error::Fenced)).is_ok() {}
        };
        let stop = async {
            while disk.stats().writes < WRITES + round % 7 {
                allmend_env::yield_now().await;
            }
            allmend_env::yield_now().await;
            stopped.send(()).unwrap();
            resumed.recv().unwrap();
        };
        futures::future::join(join_all((0..WRITES).map(lane)), stop).await;
        assert_eq!(disk.unmap(0, 4096).await, Err(Error::Fenced));
        let present = disk.read(0, 512).await.unwrap()[..].try_into().unwrap();
        assert_eq!(disk.compare_and_write(0, &present, &sector_of(round)).await, Err(Error::Fenced));
    };
    block_on(async {
        let fencer = connect(&server).await;
        fencer.register(u64::MAX).await.unwrap();
        fencer.reserve().await.unwrap();
        for round in 1..=1000 {
            server.set_faults(Faults { jitter_us: round as u32 % 2 * 1500, ..Faults::default() });
            let ((stopped, has_stopped), (resume, resumed)) = (mpsc::channel(), mpsc::channel());
            let url = server.url();
            let writer = thread::spawn(move || block_on(victim(url, round, stopped, resumed)));
            has_stopped.recv().unwrap();
            assert_eq!(fencer.preempt_and_abort(round).await, Ok(Preempt::Done));
            let fenced = fencer.read(0, WRITES as usize * WRITE_BYTES).await.unwrap();
            resume.send(()).unwrap();
            writer.join().unwrap();
            assert!(fencer.read(0, fenced.len()).await.unwrap() == fenced, "round {round}");
        }
    });
    let total = server.report().total;
    assert!(total.aborted > 100 && total.torn_writes > 100, "few writes were in flight: {total:?}");
}

/// Only the writer's event loop stops, so its pump goes on. That leaves writes in every stage: waiting for their turn, with
/// the pump, half sent, in the sockets, with the disk's movers, and half landed.
#[test]
fn a_writer_whose_pump_runs_on_changes_no_byte_once_fenced() {
    const WRITES: u64 = 12;
    const WRITE_BYTES: usize = 1 << 20;
    let (server, _dir) = in_memory();
    let victim = async |url: Url, round: u64, stopped: mpsc::Sender<()>, resumed: mpsc::Receiver<()>| {
        let options = Options { pumps_writes: true, ..Options::default() };
        let disk = allmend_iscsi::connect(&url, options).await.unwrap();
        disk.register(round).await.unwrap();
        disk.rely_on_reservation();
        let write = |index| {
            disk.write(index * WRITE_BYTES as u64, vec![allmend_env::random() as u8; WRITE_BYTES].into())
        };
        let lane = async |index| {
            while write(index).await.inspect_err(|error| assert_eq!(*error, Error::Fenced)).is_ok() {}
        };
        let stop = async {
            while disk.stats().writes < 3 * WRITES + round % 7 || !has_pump() {
                allmend_env::sleep(Duration::from_millis(1)).await;
            }
            stopped.send(()).unwrap();
            resumed.recv().unwrap();
        };
        futures::future::join(join_all((0..WRITES).map(lane)), stop).await;
    };
    block_on(async {
        let fencer = connect(&server).await;
        fencer.register(u64::MAX).await.unwrap();
        fencer.reserve().await.unwrap();
        for round in 1..=60 {
            server.set_faults(Faults { jitter_us: round as u32 % 2 * 5000, ..Faults::default() });
            let ((stopped, has_stopped), (resume, resumed)) = (mpsc::channel(), mpsc::channel());
            let url = server.url();
            let writer = thread::spawn(move || block_on(victim(url, round, stopped, resumed)));
            has_stopped.recv().unwrap();
            assert_eq!(fencer.preempt_and_abort(round).await, Ok(Preempt::Done));
            let fenced = fencer.read(0, WRITES as usize * WRITE_BYTES).await.unwrap();
            if round % 30 == 0 {
                // Long enough for the writer to know that it has been paused.
                thread::sleep(Duration::from_millis(2100));
            }
            resume.send(()).unwrap();
            writer.join().unwrap();
            assert!(fencer.read(0, fenced.len()).await.unwrap() == fenced, "round {round}");
        }
    });
    let total = server.report().total;
    assert!(total.aborted + total.conflicts > 60, "few writes were in flight: {total:?}");
}

/// Whether this process has a pump, or is not to have one.
fn has_pump() -> bool {
    let mut threads = std::fs::read_dir("/proc/self/task").unwrap().flatten();
    allmend_env::threads::worth_having(1) == 0
        || threads.any(|it| std::fs::read(it.path().join("comm")).is_ok_and(|name| name == b"write disk\n"))
}

#[test]
fn a_petabyte_takes_only_the_space_that_is_written_and_keeps_it() {
    const PETABYTE: u64 = 1 << 50;
    let dir = TempDir::new_in(env!("CARGO_TARGET_TMPDIR")).unwrap();
    let used_bytes = || -> u64 {
        std::fs::read_dir(dir.path())
            .unwrap()
            .map(|entry| entry.unwrap().metadata().unwrap().blocks() * 512)
            .sum()
    };
    let data = |offset: u64| sector_of(offset + 1).repeat(2048);
    let offsets = [0, 512 + (16 << 40), PETABYTE / 2 - 4096, PETABYTE - (1 << 20)];
    for first_life in [true, false] {
        let server = Server::start(Settings::new(dir.path(), PETABYTE)).unwrap();
        block_on(async {
            let disk = connect(&server).await;
            assert_eq!(disk.capacity_bytes(), PETABYTE);
            for offset in offsets {
                if first_life {
                    disk.write(offset, data(offset).into()).await.unwrap();
                } else {
                    assert!(disk.read(offset, 1 << 20).await.unwrap() == data(offset));
                    disk.unmap(offset, 1 << 20).await.unwrap();
                    assert!(disk.read(offset, 1 << 20).await.unwrap() == vec![0; 1 << 20]);
                }
            }
        });
        assert!(used_bytes() < if first_life { 8 << 20 } else { 3 << 20 });
    }
    let error = Server::start(Settings::new(dir.path(), 1 << 30)).err().unwrap();
    assert!(error.to_string().contains("leave out --size"));
}

#[test]
fn a_login_needs_the_secret() {
    let dir = TempDir::new_in("/dev/shm").unwrap();
    let chap = |secret: &str| Some(Chap::parse(&format!("farm:{secret}")).unwrap());
    let server =
        Server::start(Settings { chap: chap("open sesame!"), ..Settings::new(dir.path(), 1 << 20) }).unwrap();
    let log_in = |chap| {
        block_on(allmend_iscsi::connect(&server.url(), Options { chap, ..Options::default() })).map(drop)
    };
    assert_eq!(log_in(chap("open sesame!")), Ok(()));
    for wrong in [None, chap("open barley!")] {
        assert!(log_in(wrong).unwrap_err().to_string().contains("check the CHAP user and secret"));
    }
}

#[test]
fn the_control_socket_sets_faults_and_counts_for_each_initiator() {
    let (server, dir) = in_memory();
    let control = Control::new(dir.path());
    block_on(async {
        let (writer, reader) = (connect(&server).await, connect(&server).await);
        writer.register(7).await.unwrap();
        control.set_faults(&Faults { latency_us: 1, ..Faults::default() }).unwrap();
        writer.write(0, vec![0; 4096].into()).await.unwrap();
        control.flip(5, 3).unwrap();
        control.disconnect().unwrap();
        assert_eq!(reader.read(0, 512).await.unwrap()[5], 8);
        while reader.stats().reconnects == 0 {
            reader.flush().await.unwrap();
        }
    });
    let report = control.report().unwrap();
    let writer = &report.initiators.iter().find(|initiator| initiator.key == 7).unwrap().counters;
    assert_eq!((writer.written_bytes, writer.delayed, writer.reads), (4096, 1, 0));
    let misspelt = serde_json::Map::from_iter([("latency".to_owned(), 1.into())]);
    assert!(control.change_faults(misspelt).unwrap_err().to_string().contains("latency_us"));
}
