//! A fuzz target for everything that parses bytes from the disk or the network.
//!
//! Each takes any bytes and panics only if it has found a bug. `scripts/fuzz` runs them under libFuzzer,
//! which also catches hangs and runaway allocation. An input that once found a bug is kept in
//! `regressions/TARGET/`, where the tests replay it.

mod damage;
mod iscsi;
mod volume;

/// A fuzz target, which is called once for each input.
pub type Target = fn(&[u8]);

/// Every target, by name.
pub const TARGETS: [(&str, Target); 7] = [
    ("iscsi", iscsi::corrupt_a_session),
    ("target", |bytes| drop(allmend_disk::fuzz::target(bytes))),
    ("peers", allmend_cluster::fuzz_peer_bytes),
    ("locks", allmend_locks::fuzz::messages),
    ("journal", allmend_journal::fuzz_records),
    ("mount", volume::mount),
    ("fsck", volume::repair),
];
