//! What a render farm waits for when nodes fall silent, in simulated time.
//!
//! The load is that of `allmend bench --sequential --rate 40000`, made as calls of `Fs`. Each node has a lock for each
//! directory, as its kernel would. Every slow call is listed under what it was doing.
//!
//!     ALLMEND_SEED=2 cargo test --profile sim -p allmend-fs --test fs farm:: -- --ignored --nocapture

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::rc::Rc;
use std::time::Duration;

use allmend_env::sim::{self, Host, Network};
use allmend_env::{random, sleep};
use allmend_fs::{Error, FileId, Fs, Handle, Rename, WriteAt};
use futures::future::join_all;
use tokio::sync::RwLock;

use crate::rig::*;

const NODES: usize = 64;
const JOBS_PER_NODE: usize = 4;
const TIME_PER_STEP: Duration = Duration::from_micros(15_500);
const SHOTS: usize = 200;
const LOGS_PER_NODE: usize = 47;
const ASSETS: usize = 10_000;
const FRAME_BYTES: usize = 8 << 10;

const WARM_UP: Duration = Duration::from_secs(8);
const VICTIMS: usize = 2;
/// How long after a fault its cost is counted.
const AFTERMATH: Duration = Duration::from_secs(4);
/// Waits are sorted by what has ended them: the move of the lock tables, the end of the lease, or the replay.
const BOUNDS_MS: [u128; 3] = [25, 500, 1000];

struct Shot {
    frames: FileId,
    scratch: FileId,
    /// For each frame's name, whether a job is changing it.
    is_busy: Vec<Cell<bool>>,
    latest: Cell<usize>,
}

#[derive(Default)]
struct Costs {
    job_time_lost: Duration,
    /// For each kind of call, the sum of the waits beyond each of [`BOUNDS_MS`].
    waits: BTreeMap<&'static str, [Duration; 3]>,
    /// The longest wait in a directory that the victims' own jobs had not changed for 3 s.
    longest_elsewhere: Duration,
}

struct Farm {
    shots: Vec<Shot>,
    assets: Vec<FileId>,
    logs: Vec<FileId>,
    /// When each node's jobs last changed each directory.
    changed_at: RefCell<BTreeMap<(usize, FileId), Duration>>,
    victims: RefCell<(Vec<usize>, Duration)>,
    costs: RefCell<Costs>,
}

/// What the jobs of one node share.
struct Machine<'a> {
    farm: &'a Farm,
    fs: &'a Fs,
    number: usize,
    kernel_locks: BTreeMap<FileId, RwLock<()>>,
    open_logs: Vec<Handle>,
}

fn below(count: usize) -> usize {
    random() as usize % count
}

/// A rank below `count`, drawn Zipf(1.0).
fn zipf(count: usize) -> usize {
    loop {
        let rank = (count as f64 + 1.0).powf(below(1 << 30) as f64 / f64::from(1 << 30)).floor();
        if below(1000) as f64 * rank * (1.0 + 1.0 / rank).ln() < 1000.0 * 2f64.ln() {
            return rank as usize - 1;
        }
    }
}

/// Another job may have removed the file meanwhile.
fn unless_gone<T>(outcome: Result<T, Error>) -> Option<T> {
    outcome.inspect_err(|error| assert!(matches!(error, Error::Stale | Error::NotFound), "{error}")).ok()
}

impl Machine<'_> {
    async fn timed<T>(&self, what: &'static str, dir: Option<FileId>, call: impl Future<Output = T>) -> T {
        let began = sim::elapsed();
        let outcome = call.await;
        let wait = sim::elapsed() - began;
        if let Some(class) = BOUNDS_MS.iter().rposition(|bound| wait.as_millis() >= *bound) {
            let (mut costs, (victims, at)) = (self.farm.costs.borrow_mut(), &*self.farm.victims.borrow());
            costs.waits.entry(what).or_default()[class] += wait;
            let changed_at = self.farm.changed_at.borrow();
            let is_recent =
                |key| changed_at.get(&key).is_some_and(|then| *then + Duration::from_secs(3) > *at);
            if dir.is_some_and(|dir| !victims.iter().any(|victim| is_recent((*victim, dir)))) {
                costs.longest_elsewhere = costs.longest_elsewhere.max(wait);
            }
        }
        outcome
    }

    async fn look_up(&self, what: &'static str, dir: FileId, name: &str) -> Option<FileId> {
        let _lock = self.timed("kernel's lock", Some(dir), self.kernel_locks[&dir].read()).await;
        self.timed(what, Some(dir), find(self.fs, dir, name)).await
    }

    /// Makes a change as the kernel does: with the directory locked, and after looking the `names` up.
    async fn change<T>(
        &self,
        what: [&'static str; 2],
        dir: FileId,
        names: &[&str],
        call: impl Future<Output = T>,
    ) -> T {
        let note = || self.farm.changed_at.borrow_mut().insert((self.number, dir), sim::elapsed());
        note();
        let _lock = self.timed("kernel's lock", Some(dir), self.kernel_locks[&dir].write()).await;
        for name in names {
            self.timed(what[0], Some(dir), find(self.fs, dir, name)).await;
        }
        let outcome = self.timed(what[1], Some(dir), call).await;
        note();
        outcome
    }

    async fn read(&self, what: &'static str, dir: Option<FileId>, file: FileId) {
        let read = async {
            let (handle, attr) = self.fs.open(file).await?;
            self.fs.read(&handle, attr.size.saturating_sub(128), 128).await
        };
        unless_gone(self.timed(what, dir, read).await);
    }

    async fn write(&self, what: [&'static str; 2], dir: FileId, name: &str) {
        let file = self.change(what, dir, &[name], create(self.fs, dir, name)).await.unwrap();
        let write = async {
            self.fs.write(&file, WriteAt::End, &[1; FRAME_BYTES]).await?;
            self.fs.flush(&file).await
        };
        self.timed("write a new file", Some(dir), write).await.unwrap();
    }

    async fn poll(&self, shot: &Shot) {
        let dir = shot.frames;
        let lock = self.timed("kernel's lock", Some(dir), self.kernel_locks[&dir].read()).await;
        self.timed("frames: read the directory", Some(dir), self.fs.list(dir, 0, |_| true)).await.unwrap();
        drop(lock);
        for frame in [(); 3].map(|()| below(shot.is_busy.len())) {
            if let Some(file) = self.look_up("frames: read the directory", dir, &frame.to_string()).await {
                unless_gone(self.timed("frames: stat one", Some(dir), self.fs.getattr(file)).await);
            }
        }
        if let Some(file) =
            self.look_up("frames: read the directory", dir, &shot.latest.get().to_string()).await
        {
            self.read("frames: read the newest", Some(dir), file).await;
        }
    }

    async fn publish(&self, shot: &Shot) {
        let (dir, part) = (shot.frames, format!("{}.part", random()));
        let idle =
            || (0..).map(|_| below(shot.is_busy.len())).find(|it| !shot.is_busy[*it].replace(true)).unwrap();
        let frame = idle();
        let name = frame.to_string();
        self.write(["frames: read the directory", "frames: create"], dir, &part).await;
        let rename = self.fs.rename(dir, part.as_bytes(), dir, name.as_bytes(), Rename::Replace);
        self.change(["frames: read the directory", "frames: rename"], dir, &[&part, &name], rename)
            .await
            .unwrap();
        shot.latest.set(frame);
        shot.is_busy[frame].set(false);
        if below(3) == 0 {
            let frame = idle();
            let name = frame.to_string();
            let unlink = self.fs.unlink(dir, name.as_bytes());
            unless_gone(
                self.change(["frames: read the directory", "frames: remove"], dir, &[&name], unlink).await,
            );
            shot.is_busy[frame].set(false);
        }
    }

    async fn use_scratch(&self, dir: FileId) {
        let name = random().to_string();
        self.write(["scratch: read the directory", "scratch: create"], dir, &name).await;
        let unlink = self.fs.unlink(dir, name.as_bytes());
        self.change(["scratch: read the directory", "scratch: remove"], dir, &[&name], unlink).await.unwrap();
    }

    /// Each log is appended to every five seconds, and followed as often by one other node.
    async fn step(&self, turn: usize) {
        let (farm, log) = (self.farm, turn % LOGS_PER_NODE);
        let shot = &farm.shots[zipf(SHOTS)];
        match (turn / LOGS_PER_NODE + 11 * log + 5 * self.number) % 28 {
            1 => self.poll(shot).await,
            5..=9 | 12..=16 | 19..=22 => self.read("assets: read", None, farm.assets[zipf(ASSETS)]).await,
            23 => {
                let append = self.fs.write(&self.open_logs[log], WriteAt::End, &[1; 128]);
                self.timed("logs: append", None, append).await.unwrap();
            }
            24 => {
                let writer = (self.number + 1 + log) % NODES;
                self.read("logs: follow", None, farm.logs[writer * LOGS_PER_NODE + log]).await;
            }
            25 => self.use_scratch(shot.scratch).await,
            26 => self.publish(shot).await,
            _ => {}
        }
    }

    async fn job(&self, place: usize, is_over: &Cell<bool>) {
        sleep(TIME_PER_STEP * below(100) as u32 / 100).await;
        for turn in (place..).step_by(JOBS_PER_NODE).take_while(|_| !is_over.get()) {
            let began = sim::elapsed();
            self.step(turn).await;
            let took = sim::elapsed() - began;
            self.farm.costs.borrow_mut().job_time_lost += took.saturating_sub(TIME_PER_STEP);
            sleep(TIME_PER_STEP.saturating_sub(took)).await;
        }
    }
}

impl Farm {
    async fn set_up(nodes: &[Node]) -> Self {
        async fn fill(fs: &Fs, dir: FileId, count: usize) -> Vec<FileId> {
            join_all((0..count).map(async |number| put(fs, dir, &number.to_string(), b"").await.unwrap()))
                .await
        }
        let shot = |rank: usize| {
            nodes[rank % NODES].run(async move |fs| {
                let top = mkdir(fs, fs.root(), &format!("shot{rank}")).await;
                let (frames, scratch) = (mkdir(fs, top, "frames").await, mkdir(fs, top, "scratch").await);
                // Few frames of a cold shot are ever touched, so most need not exist.
                let names = if rank < 20 { 750 } else { 150 };
                fill(fs, frames, names * 2 / 3).await;
                Shot { frames, scratch, is_busy: vec![Cell::new(false); names], latest: Cell::new(0) }
            })
        };
        let files = async |kind: &'static str, count| {
            let on = |(number, node): (usize, &Node)| {
                node.run(async move |fs| {
                    fill(fs, mkdir(fs, fs.root(), &format!("{kind}{number}")).await, count).await
                })
            };
            join_all(nodes.iter().enumerate().map(on)).await.concat()
        };
        let mut assets = files("assets", ASSETS.div_ceil(NODES)).await;
        assets.sort_by_cached_key(|_| random());
        Self {
            shots: join_all((0..SHOTS).map(shot)).await,
            assets,
            logs: files("logs", LOGS_PER_NODE).await,
            changed_at: RefCell::default(),
            victims: RefCell::default(),
            costs: RefCell::default(),
        }
    }

    fn put_to_work(
        self: &Rc<Self>,
        number: usize,
        node: &Node,
        is_over: &Rc<Cell<bool>>,
    ) -> allmend_env::Task<()> {
        let (farm, is_over) = (self.clone(), is_over.clone());
        node.run(async move |fs| {
            let logs = &farm.logs[number * LOGS_PER_NODE..][..LOGS_PER_NODE];
            let dirs = farm.shots.iter().flat_map(|shot| [shot.frames, shot.scratch]);
            let machine = Machine {
                farm: &farm,
                fs,
                number,
                kernel_locks: dirs.map(|dir| (dir, RwLock::new(()))).collect(),
                open_logs: join_all(logs.iter().map(async |log| fs.open(*log).await.unwrap().0)).await,
            };
            join_all((0..JOBS_PER_NODE).map(|place| machine.job(place, &is_over))).await;
        })
    }
}

impl Costs {
    fn print(&self, title: &str) {
        println!("{title}: {:.0?} of job time lost, by waits from {BOUNDS_MS:?} ms up", self.job_time_lost);
        for (what, waits) in &self.waits {
            println!("    {what:<30}{:>6.1?} s", waits.map(|wait| wait.as_secs_f64()));
        }
        println!("    {:.0?} at most where the dead had changed nothing of late", self.longest_elsewhere);
    }
}

#[test]
#[ignore = "takes two minutes"]
fn no_job_waits_for_the_fence_in_a_directory_that_the_dead_had_left_alone() {
    let seed = std::env::var("ALLMEND_SEED").map_or(1, |seed| seed.parse().unwrap());
    on_volume_with_slots(seed, NODES as u16, 64 << 30, async |rig| {
        let [latency_min, latency_max] = [200, 400].map(Duration::from_micros);
        sim::set_network(Network { latency_min, latency_max, short_one_in: 0, ..Network::default() });
        let mut nodes = Vec::new();
        for _ in 0..NODES {
            nodes.push(rig.mount().await);
        }
        let (farm, is_over) = (Rc::new(Farm::set_up(&nodes).await), Rc::new(Cell::new(false)));
        let mut work: Vec<_> = (0..NODES).map(|it| farm.put_to_work(it, &nodes[it], &is_over)).collect();
        sleep(WARM_UP).await;
        let mut longest_elsewhere = Duration::ZERO;
        for (title, strike) in
            [("Stopped", Host::pause as fn(Host)), ("Power cut", Host::power_off)].repeat(2)
        {
            let first = below(NODES);
            let victims: Vec<_> = (0..VICTIMS).map(|it| (first + it) % NODES).collect();
            farm.costs.take();
            farm.victims.replace((victims.clone(), sim::elapsed()));
            victims.iter().for_each(|victim| strike(nodes[*victim].host));
            sleep(AFTERMATH).await;
            let costs = farm.costs.take();
            costs.print(title);
            longest_elsewhere = longest_elsewhere.max(costs.longest_elsewhere);
            for victim in victims {
                rig.kill(&nodes[victim]);
                nodes[victim] = rig.mount().await;
                work[victim] = farm.put_to_work(victim, &nodes[victim], &is_over);
            }
            sleep(Duration::from_secs(3)).await;
        }
        is_over.set(true);
        join_all(work).await;
        assert!(longest_elsewhere < Duration::from_millis(900));
    });
}
