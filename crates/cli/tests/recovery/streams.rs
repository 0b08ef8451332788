//! A node that is stopped with writes in flight on every connection, fenced and resumed changes no byte.
//!
//! It is the volume's only node, so nobody else writes, and the disk's files are compared whole. For the long form:
//!
//!     FENCE_ROUNDS=1000 cargo test -p allmend --test recovery streams

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::hash::{DefaultHasher, Hasher};
use std::io::{self, Write};
use std::path::{Path, PathBuf};
use std::thread::{self, Scope};

use allmend_disk::control::Control;
use allmend_disk::{Counters, InitiatorReport};
use serde_json::json;

use crate::common::{Farm, Node, Setup, contents, cores, in_parallel, wait_until};
use crate::rig::setup;
use crate::worker::close;

const DATA_CONNECTIONS: usize = 4;
const STREAMS: usize = 6;
const FRAME_MIB: usize = 12;
/// Heartbeats and journals lie below this, and the files' blocks above.
const DATA_OFFSET: u64 = 8 << 20;
/// How long the disk holds the last writes. Half of each lands before that, and the rest would land after.
const HOLD_MS: u32 = 1500;

struct Scene {
    farm: Farm,
    disk: Control,
}

impl Scene {
    /// If the disk `binds_initiators`, the fencer cannot end the victim's sessions, and only the reservation stops them.
    fn new(binds_initiators: bool) -> Self {
        let mount_options = vec!["--data-connections", "4", "--unmap-rate", "0"];
        let (size, slots, journal_size, disk_options) = ("512M", 1, "4M", Vec::new());
        let farm = Farm::with(0, Setup { size, slots, journal_size, disk_options, mount_options, ..setup() });
        let scene = Self { disk: Control::new(farm.dir().join("disk")), farm };
        scene.set_faults(json!({ "binds_initiators": binds_initiators, "late_writes_ms": 200 }));
        scene
    }

    fn set_faults(&self, faults: serde_json::Value) {
        self.disk.change_faults(faults.as_object().unwrap().clone()).unwrap();
    }

    /// What the disk has done on each connection that `chosen` picks, by ISID.
    fn counters(&self, chosen: impl Fn(&InitiatorReport) -> bool) -> BTreeMap<u64, Counters> {
        let report = self.disk.report().unwrap();
        report.initiators.into_iter().filter(chosen).map(|it| (it.isid, it.counters)).collect()
    }

    /// Stops `node` once the disk holds a write of each of its connections, and returns their ISIDs.
    fn stop_in_full_flight<'scope>(&self, node: &'scope Node, scope: &'scope Scope<'scope, '_>) -> Vec<u64> {
        for stream in 0..STREAMS {
            scope.spawn(move || keep_writing(&node.path(format!("frame{stream}")), 1 << 20, FRAME_MIB));
        }
        scope.spawn(|| keep_writing(&node.path("note"), 16 << 10, 1));
        let connections = || self.counters(|it| it.connected && it.registered && it.counters.writes > 0);
        wait_until("every connection to carry writes", || connections().len() > DATA_CONNECTIONS);
        self.set_faults(
            json!({ "slow_ranges": [{ "offset": DATA_OFFSET, "bytes": 1u64 << 40, "delay_ms": HOLD_MS }] }),
        );
        wait_until("a write to be held on each", || connections().values().all(|it| it.slowed > 0));
        node.pause();
        self.set_faults(json!({ "slow_ranges": [] }));
        connections().into_keys().collect()
    }

    /// Returns whether the fence was in time to cut writes short on every connection.
    fn round(&self) -> bool {
        let node = self.farm.mount(0);
        thread::scope(|scope| {
            let _ender = Ender(&node);
            let isids = self.stop_in_full_flight(&node, scope);
            let connections = || self.counters(|it| isids.contains(&it.isid));
            self.farm.must(["fence", &self.farm.url(), "node0"]);
            let (fenced, before) = (self.digest(), connections());
            node.resume();
            assert_eq!(node.wait().code(), Some(1), "how a fenced node exits");
            node.wait_for_log("fenced");
            // The disk gives no sign of a write that it holds and that will land.
            thread::sleep(std::time::Duration::from_millis(u64::from(HOLD_MS) + 200));
            let after = connections();
            assert!(self.digest() == fenced, "the disk has changed");
            assert!(isids.iter().all(|isid| after[isid].admitted == before[isid].admitted));
            isids.len() > DATA_CONNECTIONS && after.values().all(|it| it.torn_writes > 0)
        })
    }

    /// A hash of each file that holds a part of the disk.
    fn digest(&self) -> BTreeMap<PathBuf, u64> {
        let paths = fs::read_dir(self.farm.dir().join("disk")).unwrap().map(|entry| entry.unwrap().path());
        let hash = |path: PathBuf| {
            let mut hasher = DefaultHasher::new();
            hasher.write(&fs::read(&path).unwrap());
            (path, hasher.finish())
        };
        paths.filter(|path| path.to_string_lossy().contains("/stripe-")).map(hash).collect()
    }
}

/// Ends the node, and so its writers, if a round fails.
struct Ender<'a>(&'a Node);

impl Drop for Ender<'_> {
    fn drop(&mut self) {
        self.0.kill();
    }
}

/// Writes the file again and again, until its node has gone.
fn keep_writing(path: &Path, bytes: usize, writes: usize) {
    let mut chunk = contents(rand::random(), bytes);
    let mut write = || -> io::Result<()> {
        let mut file = File::create(path)?;
        for _ in 0..writes {
            chunk.rotate_left(8);
            file.write_all(&chunk)?;
        }
        close(file)
    };
    while write().is_ok() {}
}

#[test]
fn a_node_that_is_stopped_with_writes_in_flight_on_every_connection_and_fenced_changes_no_byte() {
    let rounds = std::env::var("FENCE_ROUNDS").map_or(2, |rounds| rounds.parse::<usize>().unwrap());
    let farms = rounds.min(2.max(cores() / 2));
    let too_late = in_parallel(farms, |number| {
        let (scene, mut too_late) = (Scene::new(number % 2 == 0), 0);
        for _ in (number..rounds).step_by(farms) {
            // A round in which some connection was idle must pass too, but does not count.
            while !scene.round() {
                too_late += 1;
                assert!(too_late < 10 + rounds / farms, "the writes are seldom caught in flight");
            }
        }
        scene.farm.mount(0);
        scene.farm.finish();
        too_late
    });
    println!("{rounds} rounds changed no byte, nor did {} that do not count", too_late.iter().sum::<usize>());
}
