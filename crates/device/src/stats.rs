//! What a node has asked of its disk, for people and for the metrics.

use std::time::Duration;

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
    /// Those of them that came through further sessions.
    pub read_bytes_aside: u64,
    /// How many such sessions there are now.
    pub read_sessions: u64,
    /// WRITE commands.
    pub writes: u64,
    /// Bytes that they carried.
    pub written_bytes: u64,
    /// How long small reads have taken.
    pub read_latency: Latency,
    /// How long small writes have taken to become durable.
    pub write_latency: Latency,
    /// SYNCHRONIZE CACHE commands.
    pub flushes: u64,
    /// COMPARE AND WRITE commands.
    pub compare_and_writes: u64,
    /// Commands sent again, after a lost connection or an answer that was not final.
    pub retries: u64,
    /// Commands that a thin disk has refused for lack of storage.
    pub refusals_for_space: u64,
    /// Logins after a path's first.
    pub reconnects: u64,
    /// Times that a lost path was fenced from another, so that its writes could be sent again.
    pub failovers: u64,
    /// Times that the disk was reset, for lack of other proof that a fenced path's writes had ended.
    pub resets: u64,
    /// The ways to the disk, as they are now.
    pub paths: Vec<PathStatus>,
    /// The share of each LUN, if there are several.
    pub luns: Vec<LunStats>,
}

/// What has been done on one of several LUNs. The fields are as in [`Stats`].
#[derive(Clone, Debug, Serialize)]
#[allow(missing_docs, reason = "`Stats` says it")]
pub struct LunStats {
    pub url: String,
    pub commands: u64,
    pub read_bytes: u64,
    pub written_bytes: u64,
    pub read_latency: Latency,
    pub write_latency: Latency,
}

impl std::ops::AddAssign for Stats {
    fn add_assign(&mut self, other: Self) {
        macro_rules! add {
            ($($count:ident)*) => {
                let Self { $($count,)* read_latency, write_latency, paths, luns } = other;
                $(self.$count += $count;)*
                for (own, more) in [(&mut self.read_latency, read_latency), (&mut self.write_latency, write_latency)] {
                    *own = Latency { count: own.count + more.count, seconds: own.seconds + more.seconds };
                }
                self.paths.extend(paths);
                self.luns.extend(luns);
            };
        }
        add!(commands reads read_bytes read_bytes_aside read_sessions writes written_bytes flushes compare_and_writes
            retries refusals_for_space reconnects failovers resets);
    }
}

/// The times of transfers that are small enough to show the disk's latency, and not its bandwidth.
#[derive(Clone, Debug, Default, Serialize)]
pub struct Latency {
    /// How many have been timed.
    pub count: u64,
    /// Their times, added up.
    pub seconds: f64,
}

impl Latency {
    const BYTES_MAX: usize = 64 << 10;

    /// Counts a transfer of so many `bytes`, if it is small.
    pub fn add(&mut self, bytes: usize, took: Duration) {
        if bytes <= Self::BYTES_MAX {
            self.count += 1;
            self.seconds += took.as_secs_f64();
        }
    }
}

/// One way to the disk.
#[derive(Clone, Debug, Serialize)]
pub struct PathStatus {
    /// Where it leads.
    pub portal: String,
    /// Whether it is used, or why not.
    pub state: PathState,
    /// The commands that have been sent on it.
    pub commands: u64,
}

/// Whether a path is used, or why not.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum PathState {
    /// It carries commands.
    Active,
    /// It is ready, but the array prefers another.
    Standby,
    /// The array says that it cannot serve just now.
    Unavailable,
    /// It is logged in, and may not write yet.
    Unregistered,
    /// It is not logged in.
    Down,
}
