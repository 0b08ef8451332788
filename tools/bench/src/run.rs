//! One run, start to finish: set up, warm up, measure, audit, clean up.
//!
//! The thread that calls [`run`] follows the marks and reports progress. Once the setup has begun
//! it makes no call into a mount, so it ends the run even if a mount hangs.

use std::fs;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};

use crate::busy::BusyCores;
use crate::client::{Client, Worker};
use crate::config::Config;
use crate::counters::Reading;
use crate::listener::Listener;
use crate::load::{Crew, Load};
use crate::marks::{Event, Marks};
use crate::node::unix_seconds;
use crate::pool::Pool;
use crate::random::Dice;
use crate::record::{Conditions, Outage, Record, TICKS_PER_SECOND};
use crate::recorder::HUNG;
use crate::sequence::Sequences;
use crate::site::{Site, make_room_for_files, meet, open_site};
use crate::user::User;
use crate::workload::cold::Cold;
use crate::workload::farm::Farm;
use crate::workload::hotdir::Hotdir;
use crate::workload::mdtest::Mdtest;
use crate::workload::mixed::Mixed;
use crate::workload::node::OneNode;
use crate::workload::parents::Parents;
use crate::workload::population::{Population, Shape};
use crate::workload::private::Private;
use crate::workload::relay::Relay;
use crate::workload::renames::Renames;
use crate::workload::start::Start;
use crate::workload::stream::Stream;
use crate::workload::tiles::Tiles;
use crate::workload::{Kind, Layout, Workload};

pub const POLL_INTERVAL: Duration = Duration::from_millis(5);
const GREETING_PATIENCE: Duration = Duration::from_secs(30);
const PROGRESS_INTERVAL: Duration = Duration::from_secs(1);
const CHORE_THREADS_PER_NODE: usize = 4;
const THINNING_INTERVAL_S: u64 = 10;
const WARM_SHARES: usize = CHORE_THREADS_PER_NODE;

/// How long a setup or audit may go without finishing a unit, and how long other drivers may take.
pub const CHORE_PATIENCE: Duration = Duration::from_secs(600);

/// Where a run has got to.
#[derive(Clone, Copy, Debug)]
#[allow(missing_docs)]
pub enum Progress {
    SettingUp {
        done: usize,
        units: usize,
    },
    FillingCaches {
        done: usize,
        units: usize,
    },
    WarmingUp,
    /// At the start, and then each second, with that second's figures.
    Measuring {
        second: u64,
        operations: u64,
        longest: Duration,
        problems: u64,
    },
    Auditing {
        done: usize,
        units: usize,
    },
    CleaningUp,
}

/// Runs a workload. Wrong answers and failed calls are part of the record, not errors.
pub fn run(config: &Config, progress: &mut dyn FnMut(Progress)) -> Result<Record> {
    ensure!(!config.mounts.is_empty(), "name at least one directory to run in");
    ensure!(!config.duration.is_zero(), "the duration must be above zero");
    ensure!(
        config.rate.is_none_or(|rate| rate >= 1.0),
        "the rate must be at least 1; leave it out to run flat out"
    );
    let layout =
        Layout { nodes: config.mounts.len(), part: config.part, seed: config.seed, scale: config.scale };
    match config.workload {
        Kind::Farm => drive(config, layout, Farm::new(layout), progress),
        Kind::Hotdir => drive(config, layout, Hotdir::new(layout), progress),
        Kind::Private => drive(config, layout, Private::new(layout), progress),
        Kind::Stream => drive(config, layout, Relay::new(layout, Stream(layout)), progress),
        Kind::Mixed => drive(config, layout, Mixed::new(layout), progress),
        Kind::Parents => drive(config, layout, Relay::new(layout, Parents), progress),
        Kind::Mdtest => drive(config, layout, Relay::new(layout, Mdtest), progress),
        Kind::Renames => drive(config, layout, Renames::new(layout), progress),
        Kind::Cold => drive(config, layout, Cold::new(layout), progress),
        Kind::Start => drive(config, layout, Start::new(layout), progress),
        Kind::Node => drive(config, layout, OneNode::new(layout), progress),
        Kind::Tiles => drive(config, layout, Tiles::new(layout), progress),
        Kind::Many => drive(config, layout, Population::new(layout, Shape::Many), progress),
        Kind::Wide => drive(config, layout, Population::new(layout, Shape::Wide), progress),
    }
}

fn drive<W: Workload>(
    config: &Config,
    layout: Layout,
    workload: W,
    progress: &mut dyn FnMut(Progress),
) -> Result<Record> {
    let limited = (0..layout.all_nodes()).any(|node| workload.steps_on(node).is_some());
    ensure!(!limited || config.rate.is_none(), "{} runs only flat out: leave the rate out", config.workload);
    let until_done = Config {
        warm_up: Duration::ZERO,
        duration: CHORE_PATIENCE,
        threads_per_node: None,
        ..config.clone()
    };
    let config = if is_finite(&workload, layout) { &until_done } else { config };
    make_room_for_files().context("cannot raise the limit on open files")?;
    let marks = config.marks.as_deref().map(|path| Marks::follow(path, layout.nodes)).transpose()?;
    let site = Arc::new(open_site(config, &workload)?);
    let workload = Arc::new(workload);
    let listener = site.news.clone().map(|news| Listener::start(news, site.clone(), workload.clone()));
    let mut run = Run { config, layout, site, workload, marks, notes: Vec::new(), progress };
    run.greet()?;
    run.set_up()?;
    if config.warm {
        run.fill_caches()?;
    }
    let mut record = run.measure()?;
    let end = Instant::now();
    // A mount that has hung would hang the audit too.
    if run.site.recorder.counts().hung_calls == 0 {
        if is_finite(&*run.workload, layout) {
            meet(config, "done", "")?;
        }
        run.wait_for_rest()?;
        run.audit()?;
    }
    run.take_leave()?;
    record.counts = run.site.recorder.counts();
    record.examples = run.site.recorder.examples();
    let witnessed = listener.iter().flat_map(|listener| listener.outages(record.start_unix_s, end));
    record.outages = run.outages(record.start_unix_s, witnessed);
    record.notes = run.notes.drain(..).map(|(at, text)| (at - record.start_unix_s, text)).collect();

    // After a failure the files are the evidence.
    if !config.keep && config.part.count == 1 && record.counts.is_clean() {
        run.clean_up()?;
    }
    Ok(record)
}

/// Whether the workload lasts until its steps are done, whatever the duration asked for.
fn is_finite(workload: &impl Workload, layout: Layout) -> bool {
    (0..layout.all_nodes()).all(|node| workload.steps_on(node).is_some())
}

/// A run in progress.
struct Run<'a, W> {
    config: &'a Config,
    layout: Layout,
    site: Arc<Site>,
    workload: Arc<W>,
    marks: Option<Marks>,
    notes: Vec<(f64, String)>,
    progress: &'a mut dyn FnMut(Progress),
}

impl<W: Workload> Run<'_, W> {
    /// Makes sure that the other drivers' news gets here, since without it nothing would be found stale.
    fn greet(&mut self) -> Result<()> {
        let Some(news) = self.site.news.clone() else { return Ok(()) };
        let unheard = || news.others().find(|&driver| !news.has_heard(driver));
        self.watch(Instant::now() + GREETING_PATIENCE, || unheard().is_none())?;
        unheard()
            .map_or(Ok(()), |driver| bail!("no UDP arrives from part {driver}: check --host and firewalls"))
    }

    /// Waits until the other drivers' loads are over too. An audit reads files that are written in place, and would take
    /// one that is half written for corrupt.
    fn wait_for_rest(&mut self) -> Result<()> {
        let Some(news) = self.site.news.clone() else { return Ok(()) };
        news.rest();
        let is_still = |driver| news.has_rested(driver) || news.silent_since(driver).is_some();
        self.watch(Instant::now() + CHORE_PATIENCE, || news.others().all(is_still))
    }

    /// Stays to judge the other drivers' doubts until their audits are over.
    fn take_leave(&mut self) -> Result<()> {
        let Some(news) = self.site.news.clone() else { return Ok(()) };
        news.finish();
        let is_gone = |driver| news.has_finished(driver) || news.silent_since(driver).is_some();
        self.watch(Instant::now() + CHORE_PATIENCE, || news.others().all(is_gone))
    }

    fn set_up(&mut self) -> Result<()> {
        let (workload, part) = (self.workload.clone(), self.config.part);
        let units = workload.units().saturating_sub(part.index).div_ceil(part.count);
        let set_up = move |client: &mut Client, unit| {
            client.act_as(User::COORDINATOR);
            let _counted = workload.set_up(client, unit * part.count + part.index);
        };
        let finished = self.share_out(units, set_up, |done| Progress::SettingUp { done, units })?;
        ensure!(finished, "the setup made no progress for {CHORE_PATIENCE:?}: look for a hung mount");
        if let Some(problem) = self.site.recorder.examples().first() {
            bail!("the setup failed, so nothing was measured: {problem}");
        }
        let died = self.site.nodes.iter().position(|node| node.known_crashed(0));
        ensure!(died.is_none(), "node {} died during the setup: see its log", died.unwrap_or_default());
        meet(self.config, "ready", "").map(drop)
    }

    fn fill_caches(&mut self) -> Result<()> {
        let (workload, layout) = (self.workload.clone(), self.layout);
        let units = WARM_SHARES * layout.nodes;
        let warm = move |client: &mut Client, unit: usize| {
            client.act_as(User::of_job(unit));
            client.dice = Dice(!layout.dice(unit as u64).roll());
            let _counted = workload.warm(client, unit / layout.nodes, WARM_SHARES);
        };
        let finished = self.share_out(units, warm, |done| Progress::FillingCaches { done, units })?;
        ensure!(
            finished,
            "filling the caches made no progress for {CHORE_PATIENCE:?}: look for a hung mount"
        );
        meet(self.config, "warm", "").map(drop)
    }

    /// Runs the load through the warm-up and the measured time, and waits for its last steps.
    fn measure(&mut self) -> Result<Record> {
        let (config, site) = (self.config, self.site.clone());
        // A load that has no warm-up could be over before its counters have been read.
        let finite = is_finite(&*self.workload, self.layout);
        let counters_at_rest = finite.then(|| Reading::start(&config.mounts).finish());
        let start = Instant::now() + config.warm_up;
        let (start_unix_s, end) = (unix_seconds() + config.warm_up.as_secs_f64(), start + config.duration);
        site.recorder.start_at(start);
        let per_step = self.workload.operations_per_step() * config.part.count as f64;
        let steps_per_second = config.rate.map(|rate| rate / per_step);
        let (workload, layout) = (self.workload.clone(), self.layout);
        let load = Load { site: site.clone(), workload, layout, start: start - config.warm_up, end };
        (self.progress)(Progress::WarmingUp);
        let cores = BusyCores::default();
        if config.busy {
            cores.start();
        }
        let threads = config.threads_per_node.unwrap_or(W::THREADS_PER_NODE);
        let crew: Arc<dyn Crew> = match steps_per_second {
            Some(rate) if !config.sequential => Pool::start(load, rate),
            rate => Sequences::start(load, threads, rate)?,
        };

        self.watch(start, || false)?;
        let cpu_before = cores.others_cpu_time();
        let counters_when_warm = (!finite).then(|| Reading::start(&config.mounts));
        let over = || finite && crew.is_done();
        for second in 0..=config.duration.as_secs() {
            self.watch(start + Duration::from_secs(second), over)?;
            if second > 0 && over() {
                break;
            }
            self.report_second(second);
            // The outages of other parts are known only when the records are merged.
            if config.part.count == 1 && second.is_multiple_of(THINNING_INTERVAL_S) {
                site.recorder.thin_samples(|| self.outages(start_unix_s, []));
            }
        }
        self.watch(end, over)?;
        let (cpu, length) =
            (cores.others_cpu_time().saturating_sub(cpu_before), start.elapsed().min(config.duration));
        drop(cores);

        // Steps on a node that is down may hang for ever, so only healthy nodes are waited for.
        let stuck = || site.nodes.iter().map(|node| node.steps_running() as u64).sum::<u64>();
        let settled = || crew.is_done() || (end.elapsed() > PROGRESS_INTERVAL && stuck() == 0);
        self.watch(end + HUNG, settled)?;
        let counters_before = counters_at_rest.or(counters_when_warm.map(Reading::finish)).flatten();
        let counters = Reading::start(&config.mounts).finish().zip(counters_before);
        site.recorder.count(|counts| {
            counts.hung_calls += stuck();
            counts.steps_behind += crew.steps_behind();
            counts.peak_threads = crew.threads() as u64;
            counts.driver_cpu_ms = cpu.as_millis() as u64;
        });
        Ok(Record {
            workload: config.workload.to_string(),
            nodes: self.layout.nodes,
            conditions: Conditions {
                ordinary_users: site.ordinary_users,
                sequential: config.sequential && config.rate.is_some(),
                warm: config.warm,
                busy: config.busy,
            },
            target_rate: config.rate,
            start_unix_s,
            counters: counters.map(|(after, before)| after.since(&before)).unwrap_or_default(),
            ..site.recorder.timings(length)
        })
    }

    /// Those of this driver's nodes and the `others`, in order, with times in seconds after `start_unix_s`.
    fn outages(&self, start_unix_s: f64, others: impl IntoIterator<Item = Outage>) -> Vec<Outage> {
        let own = self.site.nodes.iter().flat_map(|node| node.outages(start_unix_s));
        let mut all = Vec::from_iter(own.chain(others));
        all.sort_by(|a, b| a.at_s.total_cmp(&b.at_s));
        all
    }

    /// Reports the figures of the second that has just ended.
    fn report_second(&mut self, second: u64) {
        let recorder = &self.site.recorder;
        let ticks = second.saturating_sub(1) * TICKS_PER_SECOND..second * TICKS_PER_SECOND;
        let ticks: Vec<_> = ticks.map(|tick| recorder.tick(tick as usize)).collect();
        let counts = recorder.counts();
        (self.progress)(Progress::Measuring {
            second,
            operations: ticks.iter().map(|tick| tick.operations).sum(),
            longest: Duration::from_micros(
                ticks.iter().map(|tick| tick.longest_us).max().unwrap_or(0).into(),
            ),
            problems: counts.wrong_answers + counts.errors,
        });
    }

    fn audit(&mut self) -> Result<()> {
        let (workload, units) = (self.workload.clone(), self.workload.units());
        let audit = move |client: &mut Client, unit| {
            client.act_as(User::of_job(unit));
            workload.audit(client, unit);
        };
        if !self.share_out(units, audit, |done| Progress::Auditing { done, units })? {
            self.site.recorder.count(|counts| counts.hung_calls += 1);
        }
        Ok(())
    }

    fn clean_up(&mut self) -> Result<()> {
        (self.progress)(Progress::CleaningUp);
        let mounts: Vec<_> = self.site.nodes.iter().filter_map(|node| node.mount()).collect();
        mounts.iter().for_each(|mount| mount.held.lock().clear());
        let Some(mount) = mounts.first() else { return Ok(()) };
        let root = self.config.mounts[usize::from(mount.incarnation.node) - self.site.first_node]
            .join(&self.config.name);
        if let Err(error) = fs::remove_dir_all(&root) {
            eprintln!("cannot remove {} ({error}): remove it by hand", root.display());
        }
        Ok(())
    }

    /// Does `units` pieces of work on threads of their own, unit `n` on node `n` or the next one
    /// that is up. Returns false if they stop making progress.
    fn share_out(
        &mut self,
        units: usize,
        work: impl Fn(&mut Client, usize) + Send + Sync + 'static,
        describe: impl Fn(usize) -> Progress,
    ) -> Result<bool> {
        (self.progress)(describe(0));
        let shared = Arc::new((work, AtomicUsize::new(0), AtomicUsize::new(0)));
        for number in 0..units.min(CHORE_THREADS_PER_NODE * self.layout.nodes) {
            let (shared, site) = (shared.clone(), self.site.clone());
            thread::spawn(move || {
                let ((work, next, done), mut worker) = (&*shared, Worker::new(number));
                let nodes = site.nodes.len();
                for unit in
                    std::iter::repeat_with(|| next.fetch_add(1, Relaxed)).take_while(|&unit| unit < units)
                {
                    let up = (unit..unit + nodes).find(|node| site.nodes[node % nodes].mount().is_some());
                    if let Some(mut client) =
                        up.and_then(|node| Client::new(&site, &mut worker, node % nodes, None))
                    {
                        work(&mut client, unit);
                    }
                    done.fetch_add(1, Relaxed);
                }
            });
        }
        let done = || shared.2.load(Relaxed);
        let mut deadline = Instant::now() + CHORE_PATIENCE;
        while done() < units && Instant::now() < deadline {
            let before = done();
            self.watch(Instant::now() + PROGRESS_INTERVAL, || done() == units)?;
            (self.progress)(describe(done()));
            if done() > before {
                deadline = Instant::now() + CHORE_PATIENCE;
            }
        }
        Ok(done() == units)
    }

    /// Acts on marks until `deadline`, or until `finished`.
    fn watch(&mut self, deadline: Instant, finished: impl Fn() -> bool) -> Result<()> {
        loop {
            while let Some((at, event)) = self.marks.as_mut().map(Marks::poll).transpose()?.flatten() {
                match event {
                    Event::Crash { cause, node } => self.site.nodes[node].marked(&cause, at),
                    Event::Leave(node) => self.site.nodes[node].leave(at),
                    Event::Up { node, same_mount } => self.site.nodes[node].reattach(same_mount),
                    Event::Note(text) => self.notes.push((at, text)),
                }
            }
            let left = deadline.saturating_duration_since(Instant::now());
            if left.is_zero() || finished() {
                return Ok(());
            }
            thread::sleep(left.min(POLL_INTERVAL));
        }
    }
}
