//! One change, with its node killed at each of its steps in turn. Its answer, and what all nodes then show, must be a `local` disk's.
//!
//! A step is a failpoint that the node passes during the call. So that messages and writes are under way too, it is then killed
//! ever later by the clock. Each step is tried twice: with a successor that is killed if it comes there too, and with a *rival* on another
//! node, who first looks at everything and makes a change of his own. He must find all of the call's change or none, and that fixes their
//! order.

mod call;
mod local;
mod waits;

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::rc::Rc;
use std::time::Duration;

use allmend_env::sim::{self, Fault, Sim};
use allmend_env::{Bug, Task, reached, sleep, spawn, timeout};
use allmend_kernel_model::{Credentials, Result};
use rustix::io::Errno;

pub use self::call::Call;
use self::call::{Caller, View};
use self::local::Local;
pub use self::local::{APPEND_ONLY, IMMUTABLE};
pub use self::waits::{after_a_cut, amid_a_long_read, beside_an_onlooker, round_trips};
use super::{Hall, Seat};
use crate::dice::{self, one_in};

/// The node that makes the call, and the two others.
const VICTIM: usize = 0;
const RIVAL: usize = 1;
const BYSTANDER: usize = 2;

/// By how much each kill by the clock comes later than the last. A message takes up to as long.
const STRIDE: Duration = Duration::from_micros(120);
/// A call that waits for long has only so many of those.
const STRIDES_MAX: u32 = 40;

/// How often a step is aimed at.
const TRIES_MAX: usize = 3;

/// A node tidies its tables only after a while, and those of a simulated mount are small. So one is left alone now and then.
const REST: Duration = Duration::from_secs(2);
const REST_EVERY: u32 = 6;

/// A call that takes longer than this, with its takeovers, is taken to hang.
const PATIENCE: Duration = Duration::from_secs(30);

/// A change, in a tree that begins with the empty directories `a` and `b`.
#[derive(Clone, Debug)]
pub struct Case {
    /// What is made first.
    pub setup: Vec<Call>,
    /// The change.
    pub call: Call,
    /// What the rival does.
    pub rival: Call,
    /// How long the successor stays away after that.
    pub outage: Duration,
    /// The failpoint after which no step is tried.
    pub last_step: Option<&'static str>,
    /// Whether the call may fail if the rival has found its change, since its file may have been freed while it is open.
    pub may_lose_its_file: bool,
}

/// Where the locks are when the call begins.
#[derive(Clone, Copy, Debug)]
pub struct Scene {
    /// The directories that two nodes have just changed, so that they have an owner.
    pub shared: &'static [&'static str],
    /// Whether the caller's node is that owner.
    pub is_owner: bool,
    /// Whether it has made the files. Otherwise another has, and a third has `a/f` open.
    pub is_maker: bool,
}

/// When a node is killed, counted from the call's start.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Step {
    /// As it comes to the failpoint with this name, which it has passed so often.
    Failpoint(&'static str, usize),
    After(Duration),
    Never,
}

/// Tries every step of `case`, and panics if an outcome is wrong. Returns how often each rare path was reached.
pub fn run(case: &Case, scene: Scene, plant: Option<Bug>) -> BTreeMap<&'static str, u64> {
    let sim = Sim::new(1);
    sim.block_on(async {
        plant.into_iter().for_each(sim::plant);
        sim::set_time_limit(Duration::from_secs(10_000));
        let (hall, mut numbers) = (Hall::open(3, &[0]).await, 0..);
        for seat in &hall.seats {
            seat.await_service().await;
        }
        let mut attempt = async |step, has_rival| {
            let number: u32 = numbers.next().expect("they are few");
            if number.is_multiple_of(REST_EVERY) {
                sleep(REST).await;
            }
            Trial { seats: &hall.seats, top: format!("trial{number}"), case, scene, step, has_rival }
                .run()
                .await
        };
        let Err(mut steps) = attempt(Step::Never, false).await else { unreachable!("nothing was aimed") };
        if let Some(last) = case.last_step {
            let is_last = |step: &Step| *step == Step::Failpoint(last, 0);
            steps.truncate(1 + steps.iter().position(is_last).expect("the call comes to its last step"));
        }
        for step in &steps {
            for has_rival in [false, true] {
                // No two runs of a call are quite alike, so one may miss the step.
                for _ in 0..TRIES_MAX {
                    if attempt(*step, has_rival).await.is_ok() {
                        break;
                    }
                }
            }
        }
        hall.close().await;
    });
    sim.reached_counts()
}

/// A kill that is to come.
struct Aim {
    /// Cleared by the kill, or to call it off.
    is_set: Cell<bool>,
    /// The failpoints that the victim has passed until then.
    passed: RefCell<Vec<Step>>,
}

struct Trial<'a> {
    seats: &'a [Rc<Seat>],
    top: String,
    case: &'a Case,
    scene: Scene,
    step: Step,
    has_rival: bool,
}

impl Trial<'_> {
    /// Starts a process on `node`.
    fn start<T: 'static>(&self, node: usize, work: impl AsyncFnOnce(&Caller) -> T + 'static) -> Task<T> {
        let seat = &self.seats[node];
        let caller = Caller { process: seat.kernel.process(Credentials::default()), top: self.top.clone() };
        seat.programs.spawn(async move { caller.process.run(Box::pin(work(&caller))).await })
    }

    fn make(&self, node: usize, call: &Call) -> Task<Result<()>> {
        let call = call.clone();
        self.start(node, async move |caller| caller.make(call).await)
    }

    async fn view(&self, node: usize) -> View {
        let view = self.start(node, async |caller| caller.view().await).await;
        view.unwrap_or_else(|errno| panic!("{self}: a look on node {node} has failed: {errno}"))
    }

    /// Returns the state that it has made.
    async fn set_scene(&self) -> Local {
        let (mut local, Scene { shared, is_owner, is_maker }) = (Local::default(), self.scene);
        self.seats.iter().for_each(|seat| seat.programs.enter(|| seat.kernel.reclaim(1)));
        let maker = if is_maker { VICTIM } else { RIVAL };
        self.make(maker, &Call::Mkdir("")).await.expect("nothing has failed yet");
        for call in [Call::Mkdir("a"), Call::Mkdir("b")].iter().chain(&self.case.setup) {
            self.make(maker, call).await.and(local.make(call.clone())).expect("the setup is sound");
        }
        for dir in shared {
            let (busy, owner) = (format!("{}/{dir}/busy", self.top), if is_owner { VICTIM } else { RIVAL });
            for node in [BYSTANDER, owner, BYSTANDER] {
                let busy = busy.clone();
                let stir = self.start(node, async move |Caller { process, .. }| {
                    process.mkdir((&*busy).into(), 0o755).await.and(process.rmdir((&*busy).into()).await)
                });
                stir.await.expect("nothing has failed yet");
            }
        }
        local
    }

    fn aim(&self, step: Step) -> Rc<Aim> {
        let aim = Rc::new(Aim { is_set: Cell::new(true), passed: RefCell::default() });
        let (victim, hooks, timers) = (self.seats[VICTIM].host, aim.clone(), aim.clone());
        sim::on_failpoint(move |host, name| {
            let passed = &mut *hooks.passed.borrow_mut();
            let count =
                passed.iter().filter(|it| matches!(it, Step::Failpoint(other, _) if *other == name)).count();
            passed.extend((host == victim && hooks.is_set.get()).then_some(Step::Failpoint(name, count)));
            (passed.last() == Some(&step) && hooks.is_set.take()).then_some(Fault::Kill)
        });
        if let Step::After(time) = step {
            spawn(async move {
                sleep(time).await;
                timers.is_set.take().then(|| victim.kill());
            });
        }
        aim
    }

    /// If the call has ended before the step, the error has all that it has come to.
    async fn run(&self) -> Result<(), Vec<Step>> {
        let (Case { call, rival, outage, .. }, seat) = (self.case, &self.seats[VICTIM]);
        let mut local = self.set_scene().await;
        let follower = match self.scene.is_maker {
            true => None,
            false => self.start(BYSTANDER, async |it| it.open("a/f", libc::O_RDONLY).await.ok()).await,
        };
        seat.is_held.set(true);
        let (began, aim, mut answer) = (sim::elapsed(), self.aim(self.step), self.make(VICTIM, call));
        let mut early = None;
        while early.is_none() && aim.is_set.get() {
            early = timeout(STRIDE, &mut answer).await.ok();
        }
        let (is_killed, length) = (!aim.is_set.take(), sim::elapsed() - began);
        let mut expected = None;
        if is_killed && self.has_rival {
            // Until its asker is fenced, an owner may yet make the change.
            sleep(Duration::from_secs(1)).await;
            let seen = self.view(RIVAL).await;
            if seen != local.view() {
                expected = Some(local.make(call.clone()));
                assert_eq!(seen, local.view(), "{self}: the rival has found neither state");
            }
            assert_eq!(
                self.make(RIVAL, rival).await,
                local.make(rival.clone()),
                "{self}: the rival's answer"
            );
            sleep(*outage).await;
        }
        seat.is_held.set(false);
        if is_killed {
            reached("a node was killed at a step of a change");
            self.await_successor().await;
        }
        let again = match self.has_rival {
            false => Some(self.step),
            true => one_in(4).then(|| Step::After(dice::up_to_ms(&[2]))),
        };
        let second = again.filter(|_| is_killed).map(|step| self.aim(step));
        let answer = match early {
            Some(answer) => answer,
            None => timeout(PATIENCE, answer).await.unwrap_or_else(|_| panic!("{self}: the call hangs")),
        };
        if second.is_some_and(|it| !it.is_set.take()) {
            self.await_successor().await;
        }
        let has_lost_file = self.case.may_lose_its_file
            && expected.is_some()
            && matches!(answer, Err(Errno::IO | Errno::STALE));
        let answer = if has_lost_file { Ok(()) } else { answer };
        assert_eq!(answer, expected.unwrap_or_else(|| local.make(call.clone())), "{self}: the answer");
        for node in [VICTIM, RIVAL, BYSTANDER] {
            assert_eq!(self.view(node).await, local.view(), "{self}: what node {node} shows");
        }
        if let Some(file) = follower {
            self.start(BYSTANDER, async |it| it.process.close(file).await)
                .await
                .expect("it has only been open");
        }
        let stride = STRIDE.max(length / STRIDES_MAX);
        let times = (1..).map(|count| stride * count).take_while(|time| *time < length).map(Step::After);
        if is_killed { Ok(()) } else { Err(aim.passed.take().into_iter().chain(times).collect()) }
    }

    /// Returns as the successor of a victim that has just been killed begins to serve.
    async fn await_successor(&self) {
        let seat = &self.seats[VICTIM];
        while !(seat.host.is_running() && seat.is_served.get()) {
            seat.began_to_serve.notified().await;
        }
    }
}

impl std::fmt::Display for Trial<'_> {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        let Self { top, case, scene, step, has_rival, .. } = self;
        write!(formatter, "{top}, {:?} in {scene:?}, killed at {step:?}", case.call)?;
        has_rival.then(|| write!(formatter, ", against {:?}", case.rival)).unwrap_or(Ok(()))
    }
}
