//! The threads that run steps one after another, as real jobs do: a few on each node, and never more.
//!
//! A call that stalls captures its thread, so a stall spreads to whatever that thread would have done
//! next. At a rate, each thread has a fixed time for a step. It sleeps through what it does not need, as
//! a job computes. What it needs beyond that is *job time lost*, and is never made up.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};

use crate::client::Worker;
use crate::load::{Crew, Load, STACK_BYTES};
use crate::run::POLL_INTERVAL;
use crate::workload::Workload;

pub struct Sequences<W> {
    load: Load<W>,
    threads_per_node: usize,
    /// `None` for flat out.
    time_per_step: Option<Duration>,
    threads: usize,
    finished: AtomicUsize,
}

impl<W: Workload> Sequences<W> {
    pub fn start(load: Load<W>, threads_per_node: usize, steps_per_second: Option<f64>) -> Result<Arc<Self>> {
        let works = |node: &usize| load.workload.steps_on(load.site.first_node + node) != Some(0);
        let nodes: Vec<_> = (0..load.layout.nodes).filter(works).collect();
        let threads = nodes.len() * threads_per_node;
        let time_per_step = steps_per_second.map(|rate| Duration::from_secs_f64(threads as f64 / rate));
        let all = Arc::new(Sequences { load, threads_per_node, time_per_step, threads, finished: 0.into() });
        for number in 0..threads {
            let (all, node, place) = (all.clone(), nodes[number % nodes.len()], number / nodes.len());
            let builder = thread::Builder::new().name("bench".into()).stack_size(STACK_BYTES);
            builder.spawn(move || all.work(number, node, place)).context("cannot start so many threads")?;
        }
        Ok(all)
    }

    /// The threads of a node take its jobs' turns in rotation. `place` is this one's among them.
    fn work(&self, number: usize, node: usize, place: usize) {
        let (load, mut worker) = (&self.load, Worker::new(number));
        let (nodes, jobs) = (load.layout.nodes as u64, load.workload.jobs() as u64);
        let jobs_here = (jobs - node as u64).div_ceil(nodes);
        let steps = load.workload.steps_on(load.site.first_node + node).unwrap_or(u64::MAX);
        let mut due = self.time_per_step.map(|time| load.start + time * number as u32 / self.threads as u32);
        for turn in (0..steps).map(|step| step * self.threads_per_node as u64 + place as u64) {
            due.inspect(|due| thread::sleep(load.end.min(*due).saturating_duration_since(Instant::now())));
            if Instant::now() >= load.end {
                break;
            }
            let ticket = turn / jobs_here * jobs + turn % jobs_here * nodes + node as u64;
            let healthy = load.run(&mut worker, ticket, load.plan(ticket), None);
            if let Some(next) = due.zip(self.time_per_step).map(|(due, time)| due + time) {
                let lost = next.elapsed();
                if healthy && !lost.is_zero() {
                    load.site.recorder.job_time_lost(number, lost);
                }
                due = Some(next + lost);
            } else if !healthy {
                thread::sleep(POLL_INTERVAL);
            }
        }
        self.finished.fetch_add(1, Relaxed);
    }
}

impl<W: Workload> Crew for Sequences<W> {
    fn is_done(&self) -> bool {
        self.finished.load(Relaxed) == self.threads
    }

    fn threads(&self) -> usize {
        self.threads
    }

    fn steps_behind(&self) -> u64 {
        0
    }
}
