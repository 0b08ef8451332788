//! How long each kind of request has taken, and how much each user has asked for.

use std::cell::RefCell;
use std::time::Duration;

use bytes::Bytes;
use rustc_hash::FxHashMap;
use serde_json::{Value, json};
use zerocopy::FromBytes;

use crate::calls::dispatch::busiest::Demand;
use crate::protocol::abi::{Opcode, SizeOut};
use crate::protocol::reply::Reply;

/// The upper bounds of a histogram's buckets. One more takes all that is longer.
const BOUNDS_US: [u64; 12] =
    [30, 100, 300, 1_000, 3_000, 10_000, 30_000, 100_000, 300_000, 1_000_000, 3_000_000, 30_000_000];

/// A user with a range of subordinate ids could make more. The counts then start afresh.
const USERS_MAX: usize = 4096;

#[derive(Default)]
pub struct Meters {
    latencies: RefCell<FxHashMap<u32, Histogram>>,
    users: RefCell<FxHashMap<u32, Demand>>,
}

#[derive(Default)]
struct Histogram {
    counts: [u64; BOUNDS_US.len() + 1],
    sum: Duration,
}

/// How much a request has read or written. Programs often ask for far more than a file has.
pub fn bytes_moved(opcode: Opcode, reply: &Reply) -> u64 {
    match (opcode, reply) {
        (Opcode::Read, Reply::Data(data)) => data.len() as u64,
        (Opcode::Read, Reply::Pieces(pieces)) => bytes_in(pieces),
        (Opcode::Write, Reply::Small(out, _)) => {
            SizeOut::read_from_prefix(out).map_or(0, |(out, _)| out.size.into())
        }
        _ => 0,
    }
}

pub fn bytes_in(pieces: &[Bytes]) -> u64 {
    pieces.iter().map(|piece| piece.len() as u64).sum()
}

impl Meters {
    /// Counts a request of user `uid` that has been answered, and that read or wrote `bytes`.
    pub fn count(&self, opcode: Opcode, took: Duration, uid: u32, bytes: u64) {
        let mut latencies = self.latencies.borrow_mut();
        let histogram = latencies.entry(opcode as u32).or_default();
        histogram.counts[BOUNDS_US.partition_point(|bound| Duration::from_micros(*bound) < took)] += 1;
        histogram.sum += took;

        // The kernel sends these in nobody's name.
        if matches!(opcode, Opcode::Release | Opcode::Releasedir) {
            return;
        }
        self.count_demand(uid, Demand { calls: 1, bytes });
    }

    /// Counts requests of user `uid` without their times.
    pub fn count_demand(&self, uid: u32, demand: Demand) {
        let mut users = self.users.borrow_mut();
        if users.len() > USERS_MAX {
            users.clear();
        }
        *users.entry(uid).or_default() += demand;
    }

    /// The buckets' bounds, and for each kind of request that has been seen, how many fell in each bucket.
    pub fn latencies(&self) -> Value {
        let latencies = self.latencies.borrow();
        let calls = latencies.iter().filter_map(|(number, Histogram { counts, sum })| {
            let name = format!("{:?}", Opcode::from_number(*number)?).to_lowercase();
            Some((name, json!({"counts": counts, "sum_seconds": sum.as_secs_f64()})))
        });
        json!({"bounds_seconds": BOUNDS_US.map(|bound| bound as f64 / 1e6), "calls": calls.collect::<Value>()})
    }

    /// By user id, the requests and the bytes read and written. It is for administrators only.
    pub fn users(&self) -> Value {
        let users = self.users.borrow();
        users
            .iter()
            .map(|(uid, it)| (uid.to_string(), json!({"calls": it.calls, "bytes": it.bytes})))
            .collect()
    }
}
