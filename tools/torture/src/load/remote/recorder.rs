//! Hands out visits, a thread for each client, and writes down what came of them.
//!
//! Nobody tells it of faults. A life has crashed if its mount died or a client's connection broke, and was well
//! at least until it began the last frame that it closed. Its errors and recent losses are excused only from then on.

use std::io;
use std::net::TcpListener;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::SeqCst};
use std::sync::{Arc, Mutex, MutexGuard};
use std::thread::{self, sleep};
use std::time::Duration;

use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use rustix::process::{Resource, Rlimit};

use super::{CLIENTS, Hello, Job, Link, Order, Outcome, Progress, Welcome, Work};
use crate::history::{Answer, Call, Object, Op};
use crate::load::frames::Frame;
use crate::load::roles::{AFTER_FAILURE, IDLE, Pace, draw_skewed};
use crate::load::steady::LOCKERS;
use crate::load::target::{Target, Turn};
use crate::load::{Load, audit};
use crate::options::Options;
use crate::promise::Promise;
use crate::rig::PATIENCE;
use crate::timeline::{Life, LifeId, Micros, Remark, Seconds, Timeline};
use crate::wait::until;

/// What such a run must observe. So it fails unless some node died.
const PROMISES: [Promise; 13] = {
    use Promise::*;
    [
        Durable,
        SeenSurvives,
        Atomic,
        NoUnwritten,
        FreshOpen,
        FreshDescriptor,
        FreshStat,
        FreshName,
        FreshListing,
        OneOrder,
        NoHang,
        NoError,
        OneHolder,
    ]
};
/// No visit but the first needs more. It is odd, because a stamp's low bits choose what is done.
const STAMPS_PER_VISIT: u32 = 3;
/// Every fourth client keeps reading one target in one way. Its kernel has that cached, so it goes on asking
/// when its node is cut off and the other clients wait.
const CLIENTS_PER_WATCHER: usize = 4;
const LOOKS_PER_WATCH: u32 = 200;

struct Recorder {
    load: Arc<Load>,
    calls_per_client: f64,
    state: Mutex<State>,
    is_populated: AtomicBool,
    /// How many jobs have been taken and not ended.
    in_progress: AtomicUsize,
}

#[derive(Default)]
struct State {
    timeline: Timeline,
    /// Each node's host and mount point.
    names: Vec<String>,
    /// For each life, the last moment at which it is known to have been well.
    well: Vec<Micros>,
    /// The jobs before and after the steady load. One that fails is done again.
    errands: Vec<Work>,
    is_over: bool,
}

/// Runs the load through the agents that call `listener`, and reads everything back.
pub fn record(listener: TcpListener, options: &Options, load: Arc<Load>) -> Timeline {
    let calls_per_client = f64::from(options.rate) / (options.nodes * CLIENTS) as f64;
    let (state, is_populated, in_progress) = Default::default();
    let recorder = Arc::new(Recorder { load, calls_per_client, state, is_populated, in_progress });
    let files = rustix::process::getrlimit(Resource::Nofile);
    let _may_suffice =
        rustix::process::setrlimit(Resource::Nofile, Rlimit { current: files.maximum, ..files });
    let acceptor = recorder.clone();
    thread::spawn(move || {
        for stream in listener.incoming().flatten() {
            let recorder = acceptor.clone();
            thread::spawn(move || recorder.greet(Link::new(stream)?));
        }
    });
    let outcome = recorder.conduct(options);
    recorder.load.stop();
    recorder.state().is_over = true;
    // The agents hear of the end before this process does.
    sleep(AFTER_FAILURE);

    let state = recorder.state();
    let mut timeline = Timeline { seed: options.seed, abandoned: outcome.err(), ..state.timeline.clone() };
    timeline.out_of_reach = Promise::ALL.iter().copied().filter(|one| !PROMISES.contains(one)).collect();
    for (life, well) in timeline.lives.iter_mut().zip(&state.well) {
        life.troubled = life.crashed.then_some(*well);
    }
    timeline
}

impl Recorder {
    fn state(&self) -> MutexGuard<'_, State> {
        self.state.lock().unwrap()
    }

    fn say(&self, what: &str) {
        eprintln!("{:>14}  {what}", Seconds(self.load.clock.now()).to_string());
    }

    fn conduct(&self, options: &Options) -> Result<(), String> {
        let load = &self.load;
        self.say(&format!("seed {}; waiting for {} agents", options.seed, options.nodes));
        until(Duration::MAX, || self.state().names.len() == options.nodes);
        self.run_errands(vec![Work::Populate])?;
        if self.state().timeline.lives.iter().any(|life| life.crashed) {
            return Err("a node died before the load began".into());
        }

        self.say("the load begins, and faults may");
        let start = load.schedule.get_or_init(|| (load.clock.now(), options.rate)).0;
        self.is_populated.store(true, SeqCst);
        sleep(options.duration);
        load.stop();
        let mut state = self.state();
        (state.timeline.load, state.timeline.answered) = ((start, load.clock.now()), load.answered());
        drop(state);
        self.run_errands(vec![])?;

        self.say("reading everything back");
        let looks = (0..load.targets())
            .flat_map(|target| (0..audit::WAYS).map(move |way| Work::Look { target: Target(target), way }));
        let frames: Vec<_> = load.frames().drain(..).collect();
        let reads = frames.into_iter().map(|frame| Work::ReadFrame { frame, prunes: false });
        self.run_errands(looks.chain(reads).collect())
    }

    /// Waits until `errands` and all other jobs have been done.
    fn run_errands(&self, errands: Vec<Work>) -> Result<(), String> {
        self.state().errands = errands;
        let left = || {
            let state = self.state();
            state.errands.len() + self.in_progress.load(SeqCst)
        };
        while let before @ 1.. = left() {
            if !until(PATIENCE, || left() < before) {
                let what = format!("{before} visits never ended");
                self.remark_hang(what.clone());
                return Err(what);
            }
        }
        Ok(())
    }

    fn remark_hang(&self, what: String) {
        let remark = Remark { promise: Promise::NoHang, at: self.load.clock.now(), wrong: Some(what) };
        self.state().timeline.remarks.push(remark);
    }

    fn greet(&self, mut link: Link) -> io::Result<()> {
        match link.receive()? {
            Hello::NewMount { name } => self.admit(name).map_or(Ok(()), |welcome| link.send(&welcome)),
            Hello::Client { life, index } => {
                let node = self.state().timeline.lives.get(life.0 as usize).map(|life| life.node);
                let node = node.ok_or(io::ErrorKind::InvalidData)?;
                self.lead(link, life, node, index).inspect_err(|error| self.bury(life, error))
            }
        }
    }

    fn admit(&self, name: String) -> Option<Welcome> {
        let (mut state, started, nodes) = (self.state(), self.load.clock.now(), self.load.nodes());
        if !state.names.contains(&name) && state.names.len() < nodes {
            state.names.push(name.clone());
        }
        let node = state.names.iter().position(|known| *known == name)?;
        let life = LifeId(state.timeline.lives.len() as u32);
        state.timeline.lives.push(Life { node, started, ..Life::default() });
        state.well.push(started);
        self.say(&format!("{} is {name}", state.timeline.name(life)));
        Some(Welcome { life, node, nodes, seed: self.load.seed })
    }

    fn bury(&self, life: LifeId, why: &io::Error) {
        let mut state = self.state();
        if !state.is_over && !std::mem::replace(&mut state.timeline.life_mut(life).crashed, true) {
            let name = &state.names[state.timeline.life(life).node];
            self.say(&format!("{} on {name} has gone: {why}", state.timeline.name(life)));
        }
    }

    /// Gives one client its jobs, until the run is over or the client has gone.
    fn lead(&self, mut link: Link, life: LifeId, node: usize, index: usize) -> io::Result<()> {
        let mut rng = SmallRng::seed_from_u64(self.load.seed ^ (u64::from(life.0) << 32 | index as u64));
        let (mut pace, mut watched) = (Pace::new(self.calls_per_client), None);
        loop {
            let errand = {
                let mut state = self.state();
                if state.is_over {
                    return link.send(&Order::None);
                }
                let errand = state.errands.pop();
                let has_work = errand.is_some() || self.is_populated.load(SeqCst) && self.load.is_running();
                has_work.then(|| self.in_progress.fetch_add(1, SeqCst)).map(|_| errand)
            };
            let Some(errand) = errand else {
                sleep(IDLE);
                continue;
            };
            let (work, turn) = match errand {
                Some(work) => (work, None),
                None if index == 0 && node < LOCKERS => (Work::TakeLock, None),
                None if index % CLIENTS_PER_WATCHER == 1 => {
                    watched.take_if(|_| rng.random_ratio(1, LOOKS_PER_WATCH));
                    let mut draw = || Work::Look { target: self.draw_target(&mut rng), way: rng.random() };
                    (*watched.get_or_insert_with(&mut draw), None)
                }
                None => self.draw(&mut rng),
            };
            let mut ops = Vec::new();
            let outcome = self.have_done(&mut link, life, work, &mut ops);
            let (calls, has_failed) = (ops.len(), outcome.is_err() || ops.iter().any(Op::failed));
            self.note(life, ops);
            self.state().errands.extend(errand.filter(|work| has_failed && !matches!(work, Work::Populate)));
            drop(turn);
            self.in_progress.fetch_sub(1, SeqCst);
            outcome?;
            if has_failed {
                sleep(AFTER_FAILURE);
            } else if errand.is_none() {
                pace.wait(calls);
            }
        }
    }

    fn draw_target(&self, rng: &mut SmallRng) -> Target {
        Target(draw_skewed(rng, self.load.targets()))
    }

    /// Of a hundred visits, 12 are to frames and the rest to a target.
    fn draw(&self, rng: &mut SmallRng) -> (Work, Option<Turn<'_>>) {
        let (target, kind) = (self.draw_target(rng), rng.random_range(0..100));
        if kind < 4 {
            (Work::WriteFrame, None)
        } else if kind < 12
            && let Some((frame, prunes)) = self.load.take_frame(rng)
        {
            (Work::ReadFrame { frame, prunes }, None)
        } else if rng.random_bool(target.change_share())
            && let Some((turn, alone)) = self.load.take_turn(target, rng)
        {
            (Work::Change { target, alone }, Some(turn))
        } else {
            (Work::Look { target, way: rng.random() }, None)
        }
    }

    /// Has the client do `work`. Whatever comes of it, `ops` then has every change that it may have made.
    fn have_done(&self, link: &mut Link, life: LifeId, work: Work, ops: &mut Vec<Op>) -> io::Result<()> {
        let clock = self.load.clock;
        let stamps = STAMPS_PER_VISIT * if matches!(work, Work::Populate) { self.load.targets() } else { 1 };
        let (first_stamp, sent) = (self.load.next_stamp.fetch_add(stamps, SeqCst), clock.now());
        let mut follow = || -> io::Result<Outcome> {
            link.send(&Some(Job { work, first_stamp, sent }))?;
            loop {
                let (objects, call) = match link.receive()? {
                    Progress::Intends(objects, call) => (objects, call),
                    Progress::Done(outcome) => return Ok(outcome),
                };
                let (start, answer) = (clock.now(), Answer::Failed(libc::ENOTCONN));
                let op = |object| Op {
                    object,
                    life,
                    start,
                    end: start,
                    call,
                    answer: answer.clone(),
                    confirmed: false,
                };
                ops.extend(objects.into_iter().map(op));
                link.send(&())?;
            }
        };
        let outcome = follow();
        // A node that hangs closes no frame, so its later death would excuse the hang.
        if clock.now() - sent > PATIENCE.as_micros() as Micros && !matches!(work, Work::Populate) {
            let name = self.state().timeline.name(life);
            self.remark_hang(format!("a visit by {name} began at {}", Seconds(sent)));
        }
        match outcome {
            Ok(mut outcome) => {
                outcome.change_clock(sent, clock.now() + 1);
                *ops = outcome.ops;
                self.load.frames().extend(outcome.frames);
                if outcome.mount_is_dead { Err(io::Error::other("its mount is dead")) } else { Ok(()) }
            }
            Err(error) => {
                ops.iter_mut().for_each(|op| op.end = clock.now() + 1);
                let node = self.state().timeline.life(life).node;
                self.load.frames().extend(match work {
                    Work::WriteFrame => Some(Frame::begun(first_stamp, node)),
                    Work::ReadFrame { frame, prunes: false } => Some(frame),
                    _ => None,
                });
                Err(error)
            }
        }
    }

    fn note(&self, life: LifeId, ops: Vec<Op>) {
        for (index, op) in ops.iter().enumerate() {
            if let (Object::Frame(_), Call::Set(_)) = (op.object, op.call) {
                let well = &mut self.state().well[life.0 as usize];
                *well = op.start.max(*well);
            } else if !op.failed() && (index == 0 || ops[index - 1].start != op.start) {
                self.load.count_answer(op.object);
            }
        }
        self.load.submit(ops);
    }
}
