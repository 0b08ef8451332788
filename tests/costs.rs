//! What operations cost, by the node's own counters; and what a node takes when it does nothing.

use std::fs::{self, File};
use std::os::unix::fs::FileExt;
use std::time::{Duration, Instant};

use crate::common::{Farm, Node, Setup, contents, keeps_absences, wait_until};

/// What a node's file system has asked of others. Heartbeats are compare-and-writes, which are left out.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
struct Cost {
    lock_messages: u64,
    /// Besides the one that reads each commit back.
    disk_reads: u64,
    disk_writes: u64,
}

impl Cost {
    fn so_far(node: &Node) -> Self {
        let stats = node.stats();
        let counter = |path| stats.pointer(path).and_then(|value| value.as_u64()).expect(path);
        let messages = stats["locks"]["messages"].as_object().unwrap();
        Self {
            lock_messages: messages.values().map(|count| count.as_u64().unwrap()).sum(),
            disk_reads: counter("/disk/reads") - counter("/journal/commits"),
            disk_writes: counter("/disk/writes") + counter("/disk/flushes"),
        }
    }

    /// What `work` costs in the median of several runs. Now and then a node refills its pool,
    /// checkpoints or looks in on a neighbour, but a cost of the work itself would show every time.
    fn of(node: &Node, mut work: impl FnMut(usize)) -> Self {
        let run = |run| {
            let before = Self::so_far(node);
            work(run);
            let after = Self::so_far(node);
            Self {
                lock_messages: after.lock_messages - before.lock_messages,
                disk_reads: after.disk_reads.saturating_sub(before.disk_reads),
                disk_writes: after.disk_writes.saturating_sub(before.disk_writes),
            }
        };
        let mut runs: Vec<_> = (0..21).map(run).collect();
        runs.sort_by_key(|cost| cost.lock_messages + cost.disk_reads + cost.disk_writes);
        runs[runs.len() / 2]
    }
}

#[test]
fn a_cached_stat_open_or_sendfile_costs_no_message_and_no_disk_command() {
    let farm = Farm::new(3);
    fs::create_dir_all(farm.path(0, "assets/trees")).unwrap();
    fs::write(farm.path(0, "assets/trees/oak"), contents(1, 200_000)).unwrap();
    let node = farm.node(1);
    let read = || {
        let (file, copy) = (File::open(node.path("assets/trees/oak")).unwrap(), farm.dir().join("copy"));
        rustix::fs::sendfile(File::create(&copy).unwrap(), file, None, 1 << 20).unwrap();
        assert!(fs::read(copy).unwrap() == contents(1, 200_000));
    };
    let first = Cost::so_far(&node);
    wait_until("the file to be cached", || {
        let reads = node.counter("/fuse/calls/read");
        read();
        node.counter("/fuse/calls/read") == reads
    });
    assert!(Cost::so_far(&node).lock_messages > first.lock_messages, "the counters see nothing");

    let cost = Cost::of(&node, |_| {
        assert!(node.path("assets/trees/oak").exists() && !node.path("assets/trees/elm").exists());
        assert_eq!(fs::read_dir(node.path("assets/trees")).unwrap().count(), 1);
        read();
    });
    assert_eq!(cost, Cost::default());
    let cost = Cost::of(&node, |_| {
        assert!(fs::read(node.path("assets/trees/oak")).unwrap() == contents(1, 200_000))
    });
    assert_eq!(cost, Cost::default());

    let asked = || node.counter("/fuse/calls/lookup") + node.counter("/fuse/calls/getattr");
    let stat = |pairs| {
        (0..pairs)
            .for_each(|_| assert!(node.path("assets/trees/oak").exists() && !node.path("absent").exists()));
    };
    // Attributes are asked for once a lease or a moment.
    let misses = if keeps_absences() { 0 } else { 50 };
    wait_until("a hundred stats that ask for no name", || {
        stat(1);
        let (lookups, all) = (node.counter("/fuse/calls/lookup"), asked());
        stat(50);
        (node.counter("/fuse/calls/lookup"), asked()) == (lookups + misses, all + misses)
    });
    // Beside a cached descriptor they have no timeout, so that the node hears of each read.
    let oak = crate::common::open_direct(&node.path("assets/trees/oak")).unwrap();
    wait_until("a hundred fstats that never reach the node", || {
        oak.metadata().unwrap();
        let before = asked();
        (0..100).for_each(|_| _ = oak.metadata().unwrap());
        asked() == before
    });
    drop(oak);
    farm.finish();
}

#[test]
fn publishing_a_frame_costs_no_lock_message_no_read_but_of_its_commit_and_at_most_three_writes() {
    let farm = Farm::new(3);
    let node = farm.node(1);
    fs::create_dir(node.path("frames")).unwrap();
    let cost = Cost::of(&node, |frame| {
        let part = node.path(format!("frames/{frame}.part"));
        fs::write(&part, contents(frame as u64, 64 << 10)).unwrap();
        fs::rename(&part, part.with_extension("exr")).unwrap();
    });
    assert_eq!((cost.lock_messages, cost.disk_reads), (0, 0));
    assert!((1..=3).contains(&cost.disk_writes), "{cost:?}");
    farm.finish();
}

#[test]
fn the_cache_stays_within_its_bound() {
    let farm = Farm::with(2, Setup { mount_options: vec!["--cache-size", "4M"], ..Setup::default() });
    farm.shell("mkdir 0/dir; cd 0/dir; seq 6000 | xargs touch");
    assert_eq!(farm.shell("ls -l 1/dir | grep -c ^-"), "6000\n");
    for node in [farm.node(0), farm.node(1)] {
        let cached = || node.counter("/fs/cached_inodes") + node.counter("/fs/cached_nodes");
        wait_until("the cache to shrink", || cached() * 4096 <= 4 << 20);
    }
    farm.finish();
}

#[test]
fn a_node_s_memory_stays_near_its_cache_size_while_ten_times_that_is_read() {
    const CACHE_BYTES: u64 = 64 << 20;
    let farm = Farm::with(2, Setup { mount_options: vec!["--cache-size", "64M"], ..Setup::default() });
    farm.shell("cd 0; head -c 200M /dev/zero >frame; cp frame texture; split -a 4 -b 100K frame asset");
    let reader = farm.node(1);
    let before = reader.resident_bytes();
    let expect_bound = || {
        assert!((CACHE_BYTES / 2..=CACHE_BYTES).contains(&reader.counter("/fs/cached_bytes")));
        let grown = reader.resident_bytes().saturating_sub(before);
        assert!(grown < 2 * CACHE_BYTES, "it has grown by {} MiB", grown >> 20);
    };
    farm.shell("cat 1/frame >/dev/null");
    expect_bound();
    let texture = fs::File::open(farm.path(1, "texture")).unwrap();
    for tile in 0..3200 {
        texture.read_exact_at(&mut [0; 20_000], (tile * 1237 % 3200) << 16).unwrap();
    }
    expect_bound();
    farm.shell("cat 1/asset* >/dev/null");
    expect_bound();
    drop(texture);
    farm.finish();
}

/// Its figures depend on the machine and the build.
#[test]
#[ignore = "a measurement: cargo test --release --features faults --test system costs:: -- --ignored --nocapture"]
fn sixty_four_nodes_are_up_in_ten_seconds_and_then_take_next_to_nothing() {
    const NODES: usize = 64;
    const IDLE: Duration = Duration::from_secs(10);
    let began = Instant::now();
    let farm =
        Farm::with(NODES, Setup { size: "200T", slots: 256, journal_size: "256M", ..Setup::default() });
    farm.shell("for node in *; do echo > $node/$node; done; [ $(ls 0 | wc -l) = 64 ]");
    let up = began.elapsed();

    let times = || (0..NODES).map(|node| farm.node(node).processor_time()).collect::<Vec<_>>();
    let before = times();
    std::thread::sleep(IDLE);
    let busiest = times().iter().zip(before).map(|(&after, before)| after - before).max().unwrap();
    let largest = (0..NODES).map(|node| farm.node(node).resident_bytes()).max().unwrap();
    println!("up in {up:.2?}; idle for {IDLE:?}, at most {busiest:?} of processor and {} KiB", largest >> 10);
    assert!(up < Duration::from_secs(10) && busiest < IDLE / 100 && largest < 30_000_000);
    farm.finish();
}
