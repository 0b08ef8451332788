//! What the simulated tests share.

#![allow(dead_code, reason = "each test binary uses a part")]

pub mod array;

use allmend_disk::Faults;
use allmend_disk::simulated::SimDisk;
use allmend_env::sim::{Host, Sim};
use allmend_iscsi::{Disk, Options};
use bytes::Bytes;

/// Runs a scenario once for each seed.
pub fn simulate(seeds: u64, mut scenario: impl AsyncFnMut()) {
    for seed in 0..seeds {
        println!("seed {seed}");
        Sim::new(seed).block_on(scenario());
    }
}

pub fn host(number: u8) -> Host {
    Host::new(format!("node{number}"), [10, 0, 1, number].into())
}

pub fn new_disk(faults: Faults) -> SimDisk {
    let server = SimDisk::start(Host::new("disk", [10, 0, 0, 200].into()), 1 << 40);
    server.set_faults(faults);
    server
}

pub async fn connect(server: &SimDisk) -> Disk {
    allmend_iscsi::connect(&server.url(), Options::default()).await.unwrap()
}

pub fn filled(byte: u8, bytes: usize) -> Bytes {
    vec![byte; bytes].into()
}
