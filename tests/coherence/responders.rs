//! Direct reads that other threads answer from the node's cache, while a crowd keeps the node busy, are as fresh as any.

#![allow(unsafe_code, reason = "stopping one thread of a node")]

use std::fs::{self, File};
use std::os::unix::fs::FileExt;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::SeqCst};

use rustix::fs::{FlockOperation, flock};

use super::read_write;
use crate::common::{Farm, Mapping, cores, in_parallel, open_direct, wait_until};

const TILE: usize = 64 << 10;
const TILES: usize = 4;
const READERS: usize = 8;

fn version_of(version: u64) -> Vec<u8> {
    version.to_le_bytes().repeat(TILE * TILES / 8)
}

/// Threads on node 0 that keep reading tiles of one file, and check that none is torn or older than was confirmed.
struct Crowd<'a> {
    farm: &'a Farm,
    confirmed: AtomicU64,
    may_fail: AtomicBool,
    is_over: AtomicBool,
}

impl Crowd<'_> {
    fn during(farm: &Farm, scene: impl Fn(&Crowd) + Sync) {
        if cores() < 2 {
            return allmend_env::skipped("a node with one processor has no responders");
        }
        fs::write(farm.path(1, "texture"), version_of(0)).unwrap();
        let crowd = Crowd { farm, confirmed: 0.into(), may_fail: false.into(), is_over: false.into() };
        let file = open_direct(&farm.path(0, "texture")).unwrap();
        in_parallel(1 + READERS, |thread| {
            let _ending = Ending(&crowd.is_over);
            if thread == READERS { scene(&crowd) } else { crowd.read(&file, thread) }
        });
    }

    fn read(&self, file: &File, first: usize) {
        let mut tile = vec![0; TILE];
        for index in (first..).step_by(3).take_while(|_| !self.is_over.load(SeqCst)) {
            let confirmed = self.confirmed.load(SeqCst);
            match file.read_exact_at(&mut tile, (index % TILES * TILE) as u64) {
                Err(_) if self.may_fail.load(SeqCst) => continue,
                read => read.unwrap(),
            }
            let version = u64::from_le_bytes(tile[..8].try_into().unwrap());
            assert!(tile[8..] == tile[..TILE - 8], "a tile is torn");
            assert!(version >= confirmed, "version {version} was read after {confirmed} was confirmed");
        }
    }

    fn answered(&self) -> u64 {
        self.farm.node(0).counter("/fuse/reads_by_responders")
    }

    fn await_responders(&self) {
        let before = self.answered();
        wait_until("responders to answer", || self.answered() > before + 100);
    }

    fn overwrite(&self, file: &File) {
        let version = self.confirmed.load(SeqCst) + 1;
        file.write_all_at(&version_of(version), 0).unwrap();
        self.confirmed.store(version, SeqCst);
    }

    fn writer(&self, node: usize) -> File {
        File::options().write(true).open(self.farm.path(node, "texture")).unwrap()
    }
}

struct Ending<'a>(&'a AtomicBool);

impl Drop for Ending<'_> {
    fn drop(&mut self) {
        self.0.store(true, SeqCst);
    }
}

#[test]
fn responders_show_every_write_at_once_from_either_node_and_leave_with_the_crowd() {
    let farm = Farm::new(2);
    Crowd::during(&farm, |crowd| {
        let writers = [0, 1].map(|node| crowd.writer(node));
        for round in 0..60 {
            crowd.await_responders();
            crowd.overwrite(&writers[round % 2]);
            writers[round % 2].sync_all().unwrap();
        }
        assert!((1..=4).contains(&farm.node(0).threads_named("read request")));
    });
    wait_until("the responders to exit", || farm.node(0).threads_named("read request") == 0);
    farm.finish();
}

/// Only the event loop stops, so nothing but the end of the lease can keep the responders from answering.
#[test]
fn responders_stop_with_the_lease_though_the_event_loop_stands_still() {
    let farm = Farm::new(3);
    Crowd::during(&farm, |crowd| {
        let (writer, event_loop) = (crowd.writer(1), farm.node(0).pid().to_string().parse::<i32>().unwrap());
        let trace = |request| {
            // SAFETY: none of these requests takes an address.
            assert_eq!(unsafe { libc::ptrace(request, event_loop, 0, 0) }, 0);
        };
        crowd.await_responders();
        crowd.may_fail.store(true, SeqCst);
        trace(libc::PTRACE_SEIZE);
        trace(libc::PTRACE_INTERRUPT);
        // SAFETY: the status is not asked for.
        assert_eq!(unsafe { libc::waitpid(event_loop, std::ptr::null_mut(), libc::__WALL) }, event_loop);
        crowd.overwrite(&writer);
        std::thread::sleep(std::time::Duration::from_millis(300));
        trace(libc::PTRACE_DETACH);
        std::thread::sleep(std::time::Duration::from_millis(300));
    });
    // It may have been fenced, or only have lost its shared locks.
    farm.node(0).kill();
    farm.mount(0);
    farm.finish();
}

#[test]
fn no_responder_answers_while_a_reads_buffer_could_be_a_mapping_of_the_mount() {
    let farm = Farm::with_writable_mappings(2);
    fs::write(farm.path(0, "mapped"), [0; 4096]).unwrap();
    Crowd::during(&farm, |crowd| {
        crowd.await_responders();
        let mapping = Mapping::new(&read_write(&farm.path(0, "mapped")), 4096, true);
        mapping.set(0, 1);
        let pass = |reads| {
            let before = farm.node(0).counter("/fuse/calls/read");
            wait_until("more reads", || farm.node(0).counter("/fuse/calls/read") > before + reads);
        };
        pass(1000);
        let before = crowd.answered();
        pass(5000);
        assert!(crowd.answered() <= before + READERS as u64);
        drop(mapping);
        crowd.await_responders();
    });
    farm.finish();
}

/// Nobody waits for the `RELEASE` that ends a lock, so only the order of requests keeps the next one from being refused.
#[test]
fn requests_that_responders_pass_on_keep_their_order() {
    let farm = Farm::new(2);
    fs::write(farm.path(0, "lock"), "").unwrap();
    Crowd::during(&farm, |crowd| {
        for round in 0..2000 {
            if round % 100 == 0 {
                crowd.await_responders();
            }
            let [first, second] = [(); 2].map(|()| File::open(farm.path(0, "lock")).unwrap());
            flock(&first, FlockOperation::NonBlockingLockExclusive).unwrap();
            drop(first);
            flock(&second, FlockOperation::NonBlockingLockExclusive).unwrap();
        }
    });
    farm.finish();
}

#[test]
fn calls_about_metadata_and_a_lone_reader_start_no_thread() {
    let farm = Farm::new(2);
    fs::write(farm.path(1, "texture"), version_of(0)).unwrap();
    in_parallel(READERS, |thread| {
        for round in 0..500 {
            let path = farm.path(0, format!("{thread}.{round}"));
            assert!(!path.exists());
            fs::write(path, "").unwrap();
        }
    });
    let (file, mut tile) = (File::open(farm.path(0, "texture")).unwrap(), vec![0; TILE]);
    (0..5000).for_each(|_| file.read_exact_at(&mut tile, 0).unwrap());
    for name in ["read request", "send reply", "read disk"] {
        assert_eq!(farm.node(0).threads_named(name), 0, "{name}");
    }
    farm.finish();
}
