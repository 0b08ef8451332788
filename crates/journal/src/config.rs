//! What can be tuned. None of it affects what survives a crash once it is durable.

use std::time::Duration;

/// When a journal commits and checkpoints.
#[derive(Clone, Debug)]
pub struct Config {
    /// Transactions wait while this much has yet to go home. It also bounds what a replay must write.
    pub dirty_bytes_max: usize,
    /// A checkpoint starts when the ring, or the memory for dirty blocks, is this full.
    pub checkpoint_at_percent: u8,
    /// A checkpoint also starts when the oldest change is this old. That frees memory, and lets locks that
    /// have lain idle be given up without any I/O.
    pub checkpoint_after: Duration,
    /// A change that nobody waits for is committed when it is this old.
    pub commit_after: Duration,
    /// How many commits may be written or read back at once. With more, changes wait less, but fewer share a write.
    pub commits_in_flight: usize,
}

impl Default for Config {
    fn default() -> Self {
        Self {
            dirty_bytes_max: 32 << 20,
            checkpoint_at_percent: 50,
            checkpoint_after: Duration::from_secs(1),
            commit_after: Duration::from_millis(400),
            commits_in_flight: 4,
        }
    }
}

impl Config {
    /// For tests of the worst replay: no checkpoint until the ring is full, or a gibibyte is dirty.
    /// A node that is killed at the failpoint `journal.checkpoint.begin` then leaves just that behind.
    pub fn put_off_checkpoints() -> Self {
        Self {
            dirty_bytes_max: 1 << 30,
            checkpoint_at_percent: 100,
            checkpoint_after: Duration::from_secs(365 * 24 * 3600),
            ..Self::default()
        }
    }
}
