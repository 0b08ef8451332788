//! What the nodes themselves counted during a run, if they are Allmend's. Other mounts have no counters.
//!
//! They are read on threads of their own, since a mount may hang.

use std::collections::BTreeMap;
use std::path::PathBuf;
use std::sync::mpsc;
use std::thread;
use std::time::{Duration, Instant};

use serde::{Deserialize, Serialize};
use serde_json::Value;

use crate::histogram::Histogram;

const ATTRIBUTE: &str = "user.allmend.stats";
const ATTRIBUTE_BYTES_MAX: usize = 64 << 10;
const IN_A_ROW: &str = "/fuse/in_a_row/";
const PATIENCE: Duration = Duration::from_secs(2);

/// Sums over nodes, by path in a node's JSON, such as `/disk/writes`.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Counters(BTreeMap<String, u64>);

/// A reading that has been asked for.
pub struct Reading {
    nodes: usize,
    answers: mpsc::Receiver<Option<Value>>,
}

impl Reading {
    pub fn start(mounts: &[PathBuf]) -> Reading {
        let (sender, answers) = mpsc::channel();
        for mount in mounts {
            let (sender, mount) = (sender.clone(), mount.clone());
            thread::spawn(move || {
                let mut text = vec![0; ATTRIBUTE_BYTES_MAX];
                let length = rustix::fs::getxattr(&mount, ATTRIBUTE, &mut text[..]).ok();
                sender.send(length.and_then(|length| serde_json::from_slice(&text[..length]).ok())).ok();
            });
        }
        Reading { nodes: mounts.len(), answers }
    }

    /// `None` unless every node answers.
    pub fn finish(self) -> Option<Counters> {
        let (mut sums, deadline) = (Counters::default(), Instant::now() + PATIENCE);
        for _ in 0..self.nodes {
            sums.add(
                "",
                &self.answers.recv_timeout(deadline.saturating_duration_since(Instant::now())).ok()??,
            );
        }
        Some(sums)
    }
}

impl Counters {
    fn add(&mut self, path: &str, value: &Value) {
        match value {
            Value::Object(fields) => fields.iter().for_each(|(key, v)| self.add(&format!("{path}/{key}"), v)),
            Value::Array(items) => {
                items.iter().zip(0..).for_each(|(v, n)| self.add(&format!("{path}/{n}"), v))
            }
            _ => {
                let sum = self.0.entry(path.into()).or_default();
                *sum = sum.wrapping_add(value.as_u64().unwrap_or(0));
            }
        }
    }

    /// What has been added since `before`.
    pub fn since(mut self, before: &Counters) -> Counters {
        self.0.retain(|path, count| {
            *count = count.saturating_sub(before.0.get(path).copied().unwrap_or(0));
            *count > 0
        });
        self
    }

    pub fn merge(&mut self, other: &Counters) {
        for (path, count) in &other.0 {
            let sum = self.0.entry(path.clone()).or_default();
            *sum = sum.saturating_add(*count);
        }
    }

    /// What an operation cost on average, if anything was counted.
    pub fn costs(&self, operations: u64) -> Option<Costs> {
        let each = |count: u64| count as f64 / operations.max(1) as f64;
        let one = |path: &str| each(self.0.get(path).copied().unwrap_or(0));
        (!self.0.is_empty()).then(|| Costs {
            fuse_calls: each(self.under("/fuse/calls/").map(|(_, count)| count).sum()),
            messages: one("/cluster/messages_sent"),
            disk_reads: one("/disk/reads"),
            disk_writes: one("/disk/writes"),
            disk_commands: one("/disk/commands") - 2.0 * one("/cluster/heartbeats"),
        })
    }

    /// For each kind of FUSE request that ever waited, if the nodes counted that.
    pub fn in_a_row(&self) -> Vec<InARow> {
        let mut requests: Vec<_> =
            self.under(IN_A_ROW).filter_map(|(path, _)| path.split('/').next()).collect();
        requests.dedup();
        let histogram = |request: &str, steps: &str| -> Histogram {
            let prefix = format!("{IN_A_ROW}{request}/{steps}/");
            self.under(&prefix).filter_map(|(length, count)| Some((length.parse().ok()?, count))).collect()
        };
        let row = |request: &str| {
            let [writes, reads, messages] =
                ["writes", "reads", "messages"].map(|steps| histogram(request, steps));
            let quantiles =
                |histogram: &Histogram| [0.5, 0.99].map(|quantile| histogram.quantile_us(quantile));
            (writes.longest_us + reads.longest_us + messages.longest_us > 0).then(|| InARow {
                request: request.into(),
                count: writes.count(),
                disk_writes: quantiles(&writes),
                disk_reads: quantiles(&reads),
                round_trips: quantiles(&messages).map(|messages| f64::from(messages) / 2.0),
            })
        };
        requests.into_iter().filter_map(row).collect()
    }

    fn under<'a>(&'a self, prefix: &'a str) -> impl Iterator<Item = (&'a str, u64)> {
        self.0.iter().filter_map(move |(path, &count)| Some((path.strip_prefix(prefix)?, count)))
    }
}

/// What one kind of request waited for one after another, at the median and the p99.
#[derive(Serialize)]
pub struct InARow {
    pub request: String,
    pub count: u64,
    pub disk_writes: [u32; 2],
    pub disk_reads: [u32; 2],
    /// A message is half of one.
    pub round_trips: [f64; 2],
}

/// For one operation, over all nodes, with the work in the background included.
#[derive(Clone, Copy, Serialize)]
pub struct Costs {
    pub fuse_calls: f64,
    pub messages: f64,
    pub disk_reads: f64,
    pub disk_writes: f64,
    /// Of every kind, but for heartbeats and the look at the view that goes with each.
    pub disk_commands: f64,
}
