//! What a node has asked of its disk, for people and for the metrics.

use serde::Serialize;

/// What has been done through one handle on the disk, and its clones.
#[derive(Clone, Debug, Default, Serialize)]
pub struct Stats {
    /// Commands of every kind, each counted once however often it was sent.
    pub commands: u64,
    /// READ commands.
    pub reads: u64,
    /// Bytes that they asked for.
    pub read_bytes: u64,
    /// WRITE commands.
    pub writes: u64,
    /// Bytes that they carried.
    pub written_bytes: u64,
    /// SYNCHRONIZE CACHE commands.
    pub flushes: u64,
    /// COMPARE AND WRITE commands.
    pub compare_and_writes: u64,
    /// Commands sent again, after a lost connection or an answer that was not final.
    pub retries: u64,
    /// Logins after the first.
    pub reconnects: u64,
}
