//! The whole cluster at one moment, put together from the nodes' reports. No I/O, no clock.

use std::collections::BTreeMap;
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use allmend_cluster::{SlotState, SlotStatus};
use allmend_format::NodeId;
use serde::Serialize;
use serde_json::Value;

use crate::Capacity;
use crate::causes::Causes;
use crate::latency::Latencies;
use crate::report::{Hot, Job, Report, Waiting};

/// How long a node that has died, and has not come back, is still missed.
const MISSED_FOR: Duration = Duration::from_secs(3600);

const USERS_MAX: usize = 10;
const JOBS_MAX: usize = 20;

/// Moving this much costs a node about as much as one more call.
const BYTES_OF_A_CALL: f64 = 65536.0;

/// What one round found of one node.
pub(crate) struct Sighting {
    pub node: NodeId,
    pub name: String,
    pub state: SlotState,
    pub earlier: Option<Report>,
    pub report: Option<Report>,
}

/// What `allmend top` shows.
#[derive(Serialize)]
pub struct Picture {
    pub(crate) volume: String,
    /// Why the nodes' states may be out of date.
    pub(crate) trouble: Option<String>,
    /// Those in trouble first, then the busiest.
    pub(crate) nodes: Vec<Node>,
    /// The latest first.
    pub(crate) gone: Vec<Gone>,
    pub(crate) capacity: Option<Capacity>,
    /// The busiest first.
    pub(crate) users: Vec<User>,
    /// The busiest first.
    pub(crate) jobs: Vec<Job>,
    /// The hottest first.
    pub(crate) hot: Vec<Hot>,
    /// The longest first.
    pub(crate) waits: Vec<Wait>,
}

#[derive(Serialize)]
pub(crate) struct Node {
    pub node: String,
    pub name: String,
    pub state: SlotState,
    /// `None` if it did not answer.
    pub load: Option<Load>,
    /// The unsafe settings that it runs with.
    pub alerts: Vec<String>,
}

/// A node that has lately died and been recovered.
#[derive(Serialize)]
pub(crate) struct Gone {
    pub node: String,
    pub name: String,
    pub seconds_ago: u64,
}

/// What one user asks of all nodes together.
#[derive(Default, Serialize)]
pub(crate) struct User {
    pub uid: u32,
    pub calls_per_second: f64,
    pub bytes_per_second: f64,
}

#[derive(Serialize)]
pub(crate) struct Load {
    pub calls_per_second: f64,
    /// A bound on 99% of those calls. `None` if there were none.
    pub p99_seconds: Option<f64>,
    pub read_bytes_per_second: f64,
    pub written_bytes_per_second: f64,
    /// The mean time of a small read from the disk. `None` if none has ended.
    pub disk_read_seconds: Option<f64>,
    /// The same for a write.
    pub disk_write_seconds: Option<f64>,
    /// The mean number of calls that wait, by cause.
    pub calls_waiting_for: Causes,
    /// Both times for each LUN, if there are several.
    pub lun_seconds: Vec<[Option<f64>; 2]>,
    pub lock_waits_per_second: f64,
    pub waiting: f64,
    pub commits_per_second: f64,
    pub journal_used_percent: f64,
    pub lease_seconds: f64,
    pub paths: f64,
    pub ready_paths: f64,
}

#[derive(Serialize)]
pub(crate) struct Wait {
    pub name: String,
    /// The name of the node that is in the way.
    pub on_name: Option<String>,
    #[serde(flatten)]
    pub waiting: Waiting,
}

impl Picture {
    pub(crate) fn new(volume: String, trouble: Option<String>, sightings: &[Sighting]) -> Self {
        let mut nodes: Vec<_> = sightings.iter().map(Node::new).collect();
        nodes.sort_by(|left, right| right.prominence().total_cmp(&left.prominence()));
        let name_of = |id: &String| nodes.iter().find(|node| node.node == *id).map(|node| node.name.clone());

        let (mut hot, mut waits) = (BTreeMap::<&str, Hot>::new(), Vec::new());
        // A node that waits for a file may not have learnt its path yet. Another often has.
        let mut paths = BTreeMap::new();
        for Sighting { name, report, .. } in sightings {
            let Some(report) = report else { continue };
            for more in &report.hot {
                let add = |sum: &mut Hot| {
                    sum.handoffs_per_second += more.handoffs_per_second;
                    sum.asks_per_second += more.asks_per_second;
                };
                hot.entry(&more.subject.lock).and_modify(add).or_insert_with(|| more.clone());
            }
            for waiting in report.waits.iter().cloned() {
                waits.push(Wait {
                    name: name.clone(),
                    on_name: waiting.on.as_ref().and_then(name_of),
                    waiting,
                });
            }
            let subjects =
                report.hot.iter().map(|it| &it.subject).chain(report.waits.iter().map(|it| &it.subject));
            paths.extend(subjects.filter_map(|subject| Some((&subject.lock, subject.path.as_ref()?))));
        }

        let mut hot: Vec<_> = hot.into_values().collect();
        let subjects = hot.iter_mut().map(|it| &mut it.subject);
        for subject in subjects.chain(waits.iter_mut().map(|it| &mut it.waiting.subject)) {
            subject.path = paths.get(&subject.lock).copied().cloned();
        }
        let heat = |hot: &Hot| hot.handoffs_per_second + hot.asks_per_second;
        hot.sort_by(|left, right| heat(right).total_cmp(&heat(left)));
        waits.sort_by(|left, right| right.waiting.waited_seconds.total_cmp(&left.waiting.waited_seconds));
        Self {
            volume,
            trouble,
            nodes,
            gone: Vec::new(),
            capacity: None,
            users: User::busiest(sightings),
            jobs: Job::busiest(sightings),
            hot,
            waits,
        }
    }
}

impl Gone {
    /// Those whose slots have had no tenant since, and whose names no node has now.
    pub(crate) fn among(slots: &[SlotStatus], now: SystemTime) -> Vec<Self> {
        let is_back =
            |name: &str| slots.iter().any(|slot| slot.state != SlotState::Free && slot.name == name);
        let gone = |slot: &SlotStatus| {
            let last = slot
                .last_recovery
                .as_ref()
                .filter(|last| last.generation == slot.generation.wrapping_sub(1))?;
            let ago = now
                .duration_since(UNIX_EPOCH)
                .ok()?
                .saturating_sub(Duration::from_millis(last.ended_unix_ms));
            let node = NodeId { slot: slot.slot, generation: last.generation }.to_string();
            (slot.state == SlotState::Free && ago < MISSED_FOR && !is_back(&last.dead)).then(|| Self {
                node,
                name: last.dead.clone(),
                seconds_ago: ago.as_secs(),
            })
        };
        let mut gone: Vec<_> = slots.iter().filter_map(gone).collect();
        gone.sort_by_key(|gone| gone.seconds_ago);
        gone
    }
}

impl User {
    fn busiest(sightings: &[Sighting]) -> Vec<Self> {
        let mut users = BTreeMap::<u32, Self>::new();
        for (earlier, report) in sightings.iter().filter_map(|it| it.earlier.as_ref().zip(it.report.as_ref()))
        {
            let known = report.stats["fuse"]["users"].as_object().into_iter().flatten();
            for uid in known.filter_map(|(uid, _)| uid.parse().ok()) {
                let rate = |field| rate(&earlier.stats, &report.stats, &format!("/fuse/users/{uid}/{field}"));
                let user = users.entry(uid).or_insert_with(|| Self { uid, ..Self::default() });
                user.calls_per_second += rate("calls");
                user.bytes_per_second += rate("bytes");
            }
        }
        let mut users: Vec<_> = users.into_values().filter(|user| user.calls_per_second > 0.0).collect();
        users.sort_by(|left, right| right.calls_per_second.total_cmp(&left.calls_per_second));
        users.truncate(USERS_MAX);
        users
    }
}

impl Job {
    fn busiest(sightings: &[Sighting]) -> Vec<Self> {
        let mut jobs = Vec::new();
        for Sighting { name, report, .. } in sightings {
            let theirs = report.iter().flat_map(|report| report.jobs.clone());
            jobs.extend(theirs.map(|job| Self { name: name.clone(), ..job }));
        }
        let load = |job: &Self| job.calls_per_second + job.bytes_per_second / BYTES_OF_A_CALL;
        jobs.sort_by(|left, right| load(right).total_cmp(&load(left)));
        jobs.truncate(JOBS_MAX);
        jobs
    }
}

impl Node {
    fn new(Sighting { node, name, state, earlier, report }: &Sighting) -> Self {
        let earlier = earlier.as_ref().map_or(&Value::Null, |earlier| &earlier.stats);
        let load = report.as_ref().map(|report| Load::between(earlier, &report.stats));
        let alerts = report.iter().flat_map(|report| report.alerts.clone()).collect();
        Self { node: node.to_string(), name: name.clone(), state: *state, load, alerts }
    }

    pub(crate) fn is_well(&self) -> bool {
        self.state == SlotState::Active
            && self.alerts.is_empty()
            && self.load.as_ref().is_some_and(|load| load.lease_seconds > 0.0)
    }

    fn prominence(&self) -> f64 {
        self.load.as_ref().filter(|_| self.is_well()).map_or(f64::MAX, |load| load.calls_per_second)
    }
}

impl Load {
    fn between(earlier: &Value, stats: &Value) -> Self {
        let gauge = |pointer| stats.pointer(pointer).map_or(0.0, total);
        let mean = |latency: &str| {
            let rate = |field| rate(earlier, stats, &format!("/disk/{latency}/{field}"));
            Some(rate("seconds") / rate("count")).filter(|mean| mean.is_finite())
        };
        let waiting = |cause| rate(earlier, stats, &format!("/node/waited_seconds/{cause}"));
        let luns = 0..stats["disk"]["luns"].as_array().map_or(0, Vec::len);
        let of_lun = |lun| ["read", "write"].map(|kind| mean(&format!("luns/{lun}/{kind}_latency")));
        let rate = |pointer| rate(earlier, stats, pointer);
        Self {
            calls_waiting_for: Causes::from_fn(waiting),
            calls_per_second: rate("/fuse/calls"),
            p99_seconds: Latencies::of(stats).p99_since(&Latencies::of(earlier)),
            read_bytes_per_second: rate("/disk/read_bytes"),
            written_bytes_per_second: rate("/disk/written_bytes"),
            disk_read_seconds: mean("read_latency"),
            disk_write_seconds: mean("write_latency"),
            lun_seconds: luns.map(of_lun).collect(),
            lock_waits_per_second: rate("/locks/waits"),
            waiting: gauge("/node/waiting"),
            commits_per_second: rate("/journal/commits"),
            journal_used_percent: 100.0 * gauge("/journal/used_bytes")
                / gauge("/journal/capacity_bytes").max(1.0),
            lease_seconds: gauge("/node/lease_seconds"),
            paths: gauge("/node/paths"),
            ready_paths: gauge("/node/ready_paths"),
        }
    }
}

/// Rates go by the node's own clock. With no `earlier` counters they are those since it mounted.
fn rate(earlier: &Value, stats: &Value, pointer: &str) -> f64 {
    let rise =
        |pointer| stats.pointer(pointer).map_or(0.0, total) - earlier.pointer(pointer).map_or(0.0, total);
    rise(pointer).max(0.0) / rise("/node/mounted_seconds").max(1e-3)
}

/// A number, or the sum of an object's.
fn total(value: &Value) -> f64 {
    value.as_object().map_or(value.as_f64().unwrap_or(0.0), |fields| fields.values().map(total).sum())
}

#[cfg(test)]
mod tests {
    use allmend_format::Slot;
    use serde_json::json;

    use super::*;

    fn sighting(slot: u16, earlier: Value, report: Value) -> Sighting {
        let [earlier, report] = [earlier, report].map(|json| serde_json::from_value(json).unwrap());
        let node = NodeId { slot: Slot(slot), generation: 1 };
        Sighting { node, name: format!("render{slot}"), state: SlotState::Active, earlier, report }
    }

    #[test]
    fn rates_are_the_rise_between_two_reports_and_a_silent_node_comes_first() {
        let at = |seconds, reads, writes| {
            let node = json!({"mounted_seconds": seconds, "lease_seconds": 0.4});
            json!({"stats": {"node": node, "fuse": {"calls": {"read": reads, "write": writes}}}})
        };
        let sightings =
            [sighting(0, at(10, 100, 5), at(12, 160, 45)), sighting(1, at(10, 0, 0), Value::Null)];
        let Picture { nodes, .. } = Picture::new(String::new(), None, &sightings);
        assert!(nodes[0].name == "render1" && nodes[0].load.is_none());
        assert_eq!(nodes[1].load.as_ref().unwrap().calls_per_second, 50.0);
    }

    #[test]
    fn a_node_with_an_unsafe_setting_comes_first_and_its_whole_reason_is_shown() {
        let reason = format!("{}use a local disk", "this cannot be made right; ".repeat(5));
        let report = |alerts: &[&str]| json!({"stats": {"node": {"lease_seconds": 0.4}}, "alerts": alerts});
        let sightings = [sighting(0, Value::Null, report(&[])), sighting(1, Value::Null, report(&[&reason]))];
        let picture = Picture::new(String::new(), None, &sightings);
        assert_eq!(picture.nodes[0].name, "render1");
        let text = crate::as_text(&picture);
        assert!(text.starts_with("1 of 2 nodes well") && text.lines().all(|line| line.len() <= 80), "{text}");
        assert!(Vec::from_iter(text.split_whitespace()).join(" ").contains(&reason), "{text}");
    }

    #[test]
    fn heat_adds_up_and_a_path_that_one_node_knows_serves_for_all() {
        let hot = |path| json!([{"lock": "file inode 7", "path": path, "handoffs_per_second": 3, "asks_per_second": 0}]);
        let wait = json!({"lock": "file inode 7", "mode": "shared", "waited_seconds": 1, "on": "0.1", "stalled": false});
        let sightings = [
            sighting(0, Value::Null, json!({"hot": hot(Some("/log"))})),
            sighting(1, Value::Null, json!({"hot": hot(None), "waits": [wait]})),
        ];
        let Picture { hot, waits, .. } = Picture::new(String::new(), None, &sightings);
        assert_eq!((hot.len(), hot[0].handoffs_per_second), (1, 6.0));
        assert_eq!(waits[0].waiting.subject.path.as_deref(), Some("/log"));
        assert_eq!(waits[0].on_name.as_deref(), Some("render0"));
    }
}
