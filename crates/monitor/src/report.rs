//! What a node says of itself. It travels as JSON, so that tools and nodes need not be of one version.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::rc::{Rc, Weak};
use std::time::Duration;

use allmend_cluster::Channel;
use allmend_device::{PathState, PathStatus};
use allmend_env::net::Listener;
use allmend_env::{Instant, alerts, now};
use allmend_fs::{Fs, Lock, QuotaReport};
use futures::FutureExt;
use futures::future::{LocalBoxFuture, Shared};
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};

use crate::causes::Sampler;
use crate::polled::Polled;
use crate::{Capacity, http, metrics};

/// The most waits, and the most hot locks, in one report.
const LISTED_MAX: usize = 20;

/// Heat is measured over at least this long, so that several watchers do not spoil each other's figures.
const WINDOW_MIN: Duration = Duration::from_millis(400);

const CAPACITY_LIFE: Duration = Duration::from_secs(2);
const QUOTAS_LIFE: Duration = Duration::from_secs(5);

#[derive(Clone, Default, Serialize, Deserialize)]
#[serde(default)]
pub(crate) struct Report {
    /// The counters of every layer, with this crate's gauges under `node`.
    pub stats: Value,
    /// The longest first.
    pub waits: Vec<Waiting>,
    pub hot: Vec<Hot>,
    pub jobs: Vec<Job>,
    /// The unsafe settings that it runs with.
    pub alerts: Vec<String>,
}

/// What one process asks of its node, with those of its children that have ended.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(default)]
pub(crate) struct Job {
    /// The node's. The watcher fills it in.
    pub name: String,
    pub pid: u32,
    pub uid: u32,
    pub command: String,
    pub calls_per_second: f64,
    pub bytes_per_second: f64,
    /// The busiest first. A call that names a file counts for its directory.
    pub files: Vec<BusyFile>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct BusyFile {
    pub path: String,
    pub calls_per_second: f64,
    pub bytes_per_second: f64,
}

type Jobs = LocalBoxFuture<'static, Value>;

/// What a lock covers.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Subject {
    /// The same on every node.
    pub lock: String,
    pub path: Option<String>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Waiting {
    #[serde(flatten)]
    pub subject: Subject,
    pub mode: String,
    pub waited_seconds: f64,
    /// The node that is in the way, if that is known yet.
    pub on: Option<String>,
    /// Whether that node is suspected or dead.
    pub stalled: bool,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Hot {
    #[serde(flatten)]
    pub subject: Subject,
    pub handoffs_per_second: f64,
    /// For a directory whose lock stays with an owner: how often other nodes turn to it.
    pub asks_per_second: f64,
}

/// Reports on one node.
pub struct Reporter {
    fs: Weak<Fs>,
    stats: Box<dyn Fn() -> Value>,
    take_jobs: Box<dyn Fn() -> Jobs>,
    sampler: Rc<Sampler>,
    mounted: Instant,
    /// When the last window ended, and what was hot and busy in it.
    heat: RefCell<(Instant, Vec<Hot>, Shared<Jobs>)>,
    capacity: Rc<Polled<Option<Capacity>>>,
    quotas: Rc<Polled<Vec<QuotaReport>>>,
}

impl Reporter {
    /// Starts to answer `allmend top`. `stats` gives the counters of every layer, and `take_jobs` the busiest since its last call.
    /// `calls` is how many requests are in progress.
    pub fn start(
        fs: &Rc<Fs>,
        stats: impl Fn() -> Value + 'static,
        take_jobs: impl Fn() -> Jobs + 'static,
        calls: impl Fn() -> usize + 'static,
    ) -> Rc<Self> {
        let heat = RefCell::new((now(), Vec::new(), std::future::ready(Value::Null).boxed_local().shared()));
        let reporter = Rc::new(Self {
            fs: Rc::downgrade(fs),
            stats: Box::new(stats),
            take_jobs: Box::new(take_jobs),
            sampler: Sampler::new(fs, Box::new(calls)),
            mounted: now(),
            heat,
            capacity: Polled::new(CAPACITY_LIFE),
            quotas: Polled::new(QUOTAS_LIFE),
        });
        let this = reporter.clone();
        fs.cluster().serve_visitors(Channel::Report, move |_| {
            let report = this.fs.upgrade().map(|fs| this.report(&fs));
            let jobs = this.heat.borrow().2.clone();
            Box::pin(async move {
                let jobs = serde_json::from_value(jobs.await).unwrap_or_default();
                json!(report.map(|report| Report { jobs, ..report })).to_string().into()
            })
        });
        reporter
    }

    /// Starts to answer Prometheus on `listener`. It names no file, unless it `shows_paths` of quotas.
    pub fn serve_metrics(self: Rc<Self>, listener: Listener, shows_paths: bool) {
        allmend_env::spawn(http::serve(
            listener,
            Rc::new(move || self.clone().page(shows_paths).boxed_local()),
        ));
    }

    async fn page(self: Rc<Self>, shows_paths: bool) -> Option<String> {
        let fs = self.fs.upgrade()?;
        let (disk, asked) = (fs.cluster().disk().clone(), fs.clone());
        let (capacity, quotas) = futures::future::join(
            self.capacity.get(async move { Capacity::read(&disk).await }),
            self.quotas.get(async move { asked.report_stored_quotas().await.unwrap_or_default() }),
        )
        .await;
        let mut stats = self.stats(&fs);
        stats["capacity"] = json!(capacity);
        stats["quotas"] = metrics::of_quotas(&quotas, shows_paths);
        Some(metrics::render(&stats))
    }

    fn report(&self, fs: &Fs) -> Report {
        let waits = fs.locks().waits().into_iter().take(LISTED_MAX).filter_map(|wait| {
            Some(Waiting {
                subject: subject(fs, Lock::from_key(wait.key)?),
                mode: wait.mode.to_string(),
                waited_seconds: wait.waited.as_secs_f64(),
                on: wait.on.map(|node| node.to_string()),
                stalled: wait.stalled,
            })
        });
        let mut stats = self.stats(fs);
        stats["node"]["waited_seconds"] = json!(self.sampler.watch());
        Report { stats, waits: waits.collect(), hot: self.hot(fs), jobs: Vec::new(), alerts: alerts() }
    }

    fn stats(&self, fs: &Fs) -> Value {
        let (waits, view) = (fs.locks().waits(), fs.cluster().view());
        let mut stats = (self.stats)();
        let paths = fs.cluster().disk().stats().paths;
        let is_ready = |path: &&PathStatus| matches!(path.state, PathState::Active | PathState::Standby);
        let active = paths.iter().map(|path| (&path.portal, u8::from(path.state == PathState::Active)));
        stats["luns"] = crate::metrics::of_luns(&stats["disk"]);
        stats["node"] = json!({
            "paths": paths.len(),
            "ready_paths": paths.iter().filter(is_ready).count(),
            "active_paths": BTreeMap::from_iter(active),
            "volume": fs.cluster().superblock().volume.to_string(),
            "id": fs.cluster().me().to_string(),
            "mounted_seconds": self.mounted.elapsed().as_secs_f64(),
            "lease_seconds": fs.cluster().lease_end().saturating_duration_since(now()).as_secs_f64(),
            "members": view.members.len(),
            "doubted_members": view.members.iter().filter(|member| member.standing.is_silent()).count(),
            "unsafe_settings": alerts().len(),
            "waiting": waits.len(),
            "longest_wait_seconds": waits.first().map_or(0.0, |wait| wait.waited.as_secs_f64()),
        });
        stats
    }

    fn hot(&self, fs: &Fs) -> Vec<Hot> {
        let (ended, hot, jobs) = &mut *self.heat.borrow_mut();
        if ended.elapsed() >= WINDOW_MIN {
            let seconds = std::mem::replace(ended, now()).elapsed().as_secs_f64();
            let handed_on = fs.locks().take_hottest().into_iter();
            let handed_on = handed_on.filter_map(|hot| Some((Lock::from_key(hot.key)?, hot.handoffs, 0)));
            let asked = fs.take_busy_owners().into_iter().map(|(dir, asks)| (Lock::File(dir), 0, asks));
            let mut counts: Vec<_> = handed_on.chain(asked).collect();
            counts.sort_by_key(|(_, handoffs, asks)| std::cmp::Reverse(handoffs + asks));
            let rates = counts.into_iter().take(LISTED_MAX).map(|(lock, handoffs, asks)| Hot {
                subject: subject(fs, lock),
                handoffs_per_second: handoffs as f64 / seconds,
                asks_per_second: asks as f64 / seconds,
            });
            (*hot, *jobs) = (rates.collect(), (self.take_jobs)().shared());
        }
        hot.clone()
    }
}

fn subject(fs: &Fs, lock: Lock) -> Subject {
    Subject { lock: lock.to_string(), path: fs.path_of_lock(lock) }
}
