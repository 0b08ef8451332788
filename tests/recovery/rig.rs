//! A farm under load, and the checks that every case shares.
//!
//! A test says which nodes it has *doomed*. Any other node must stay mounted and must never give an error.

use std::collections::BTreeSet;
use std::fs::{self, File};
use std::io::Write;
use std::ops::Deref;
use std::path::Path;
use std::sync::atomic::{AtomicU64, AtomicUsize, Ordering::Relaxed};
use std::sync::{Arc, Mutex, OnceLock};
use std::time::{Duration, Instant};

use allmend_disk::Counters;
use allmend_disk::control::Control;
use rustix::io::Errno;
use serde_json::Value;

use super::book::{DENIED_READ, HOT};
use super::worker::{Library, Worker};
use crate::common::{Farm, Node, Setup, Signal, contents, cores, in_parallel, wait_for, wait_until};

/// The promise.
pub const RECOVERY_MAX: Duration = Duration::from_secs(30);

/// How a call on a mount whose node has gone may fail.
const GONE: [Errno; 3] = [Errno::NOTCONN, Errno::CONNABORTED, Errno::IO];

/// As many nodes as the farm that Allmend is built for, where the machine can bear them.
pub fn whole_farm() -> usize {
    (2 * cores()).clamp(6, 64)
}

/// A disk that does all that a correct array may: it tears writes, lands them late, and loses its cache.
pub fn setup() -> Setup {
    Setup {
        disk_options: vec!["--preset", "nasty"],
        private_network: true,
        time_limit: Duration::from_secs(600),
        ..Setup::default()
    }
}

/// One incarnation, and the load on it.
pub struct Life {
    pub index: usize,
    pub slot: usize,
    pub generation: u64,
    pub worker: Worker,
    node: Arc<Node>,
    doomed_at: OnceLock<Instant>,
}

impl Deref for Life {
    type Target = Node;

    fn deref(&self) -> &Node {
        &self.node
    }
}

impl Life {
    /// What logs call it.
    pub fn id(&self) -> String {
        format!("{}.{}", self.slot, self.generation)
    }

    /// Allows it to end from now on, and starts the clock of its recovery.
    pub fn doom(&self) {
        self.doomed_at.get_or_init(Instant::now);
    }

    pub fn is_doomed(&self) -> bool {
        self.doomed_at.get().is_some()
    }

    pub fn crash(&self) {
        self.doom();
        self.kill();
    }

    /// Resumes it, if it was paused, and waits until it has found itself fenced.
    #[track_caller]
    pub fn expect_fenced(&self) {
        self.resume();
        assert_eq!(self.wait().code(), Some(1), "how node {} exits", self.id());
        self.wait_for_log("fenced");
    }

    /// Makes `count` files that are durable and unlinked, and that live for as long as the result does.
    pub fn hold_orphans(&self, count: usize, bytes: usize) -> Vec<File> {
        let dir = self.path(format!("orphans-{}", self.id()));
        fs::create_dir(&dir).unwrap();
        let hold = |number| {
            let mut file =
                File::options().read(true).write(true).create_new(true).open(dir.join("x")).unwrap();
            file.write_all(&contents(number as u64, bytes)).unwrap();
            fs::remove_file(dir.join("x")).unwrap();
            file
        };
        let files = (0..count).map(hold).collect();
        File::open(&dir).unwrap().sync_all().unwrap();
        files
    }

    fn passes(&self, step: &str) -> usize {
        self.log().matches(&format!("failpoint {step}\n")).count()
    }

    /// Ends its load, which may have failed only because the node has gone.
    #[track_caller]
    fn stop_worker(&self) {
        if let Err(error) = self.worker.stop() {
            let is_gone = Errno::from_io_error(&error).is_some_and(|it| GONE.contains(&it));
            let is_excused = self.is_doomed() && (is_gone || error.to_string() == DENIED_READ);
            assert!(is_excused, "a call on node {} (node{}) failed: {error}", self.id(), self.index);
        }
    }
}

/// Kills them all at once.
pub fn crash(lives: &[Arc<Life>]) {
    lives.iter().for_each(|life| life.doom());
    lives.iter().for_each(|life| life.signal(Signal::KILL));
    lives.iter().for_each(|life| life.kill());
}

/// A failpoint that is set on several nodes, for when any of them may be the one to reach it.
pub struct Trap {
    step: String,
    /// With how often each had been there before.
    lives: Vec<(Arc<Life>, usize)>,
}

impl Trap {
    /// `rule` is a line of a failpoint table.
    pub fn set(lives: &[Arc<Life>], rule: &str) -> Self {
        eprintln!("aiming at: {rule}");
        let step = rule.split(' ').next().unwrap().to_owned();
        let lives: Vec<_> = lives.iter().map(|life| (life.clone(), life.passes(&step))).collect();
        in_parallel(lives.len(), |index| lives[index].0.set_failpoints(rule));
        Self { step, lives }
    }

    /// How often it has been reached.
    pub fn catches(&self) -> usize {
        self.lives.iter().map(|(life, before)| life.passes(&self.step) - before).sum()
    }

    /// Waits for a node to reach it.
    #[track_caller]
    pub fn wait(&self) -> Arc<Life> {
        wait_for(&format!("a node to reach {}", self.step), || {
            let caught = self.lives.iter().find(|(life, before)| life.passes(&self.step) > *before);
            caught.map(|(life, _)| life.clone())
        })
    }

    /// The same, and lets all the others go.
    #[track_caller]
    pub fn spring(mut self) -> Arc<Life> {
        let caught = self.wait();
        self.lives.retain(|(life, _)| !Arc::ptr_eq(life, &caught));
        self.release();
        caught
    }

    pub fn release(mut self) {
        self.lives.retain(|(life, _)| !life.is_doomed());
        in_parallel(self.lives.len(), |index| self.lives[index].0.clear_failpoints());
    }
}

pub struct Rig {
    pub farm: Farm,
    /// For how long the test has kept the disk from working. Callers may wait that much longer.
    pub outage: Duration,
    lives: Mutex<Vec<Arc<Life>>>,
    library: Option<Library>,
    pace: Duration,
    workers: AtomicUsize,
    /// How many incarnations have had a slot.
    tenants: AtomicU64,
}

impl Rig {
    /// Nodes whose workers share a directory and read each other's files.
    pub fn new(nodes: usize, setup: Setup) -> Self {
        Self::start(nodes, setup, Some(Library::default()))
    }

    /// Nodes whose workers keep to themselves.
    pub fn unshared(nodes: usize, setup: Setup) -> Self {
        Self::start(nodes, setup, None)
    }

    fn start(nodes: usize, setup: Setup, library: Option<Library>) -> Self {
        // Every farm, large or small, is offered the same load in all.
        let pace = Duration::from_millis(2 * nodes as u64);
        let farm = Farm::with(nodes, setup);
        fs::create_dir(farm.path(0, HOT)).unwrap();
        let rig = Self {
            farm,
            outage: Duration::ZERO,
            lives: Mutex::default(),
            library,
            pace,
            workers: 0.into(),
            tenants: 0.into(),
        };
        (0..nodes).for_each(|index| drop(rig.admit(index, rig.farm.node(index))));
        rig.work(5);
        rig
    }

    /// Mounts a new incarnation, and puts load on it.
    #[track_caller]
    pub fn mount(&self, index: usize) -> Arc<Life> {
        self.admit(index, self.farm.spawn(index, |_| {}))
    }

    /// Waits until `node` has mounted, and puts load on it.
    #[track_caller]
    pub fn admit(&self, index: usize, node: Arc<Node>) -> Arc<Life> {
        let line = node.wait_for_log(allmend_rig::MOUNTED);
        let (slot, generation) = line.rsplit(' ').next().and_then(|id| id.split_once('.')).unwrap();
        let (slot, generation) = (slot.parse().unwrap(), generation.parse().unwrap());
        let worker =
            Worker::start(self.workers.fetch_add(1, Relaxed), node.root(), self.library.clone(), self.pace);
        let life = Arc::new(Life { index, slot, generation, worker, node, doomed_at: OnceLock::new() });
        self.count_tenant();
        self.lives.lock().unwrap().push(life.clone());
        life
    }

    /// Counts an incarnation that has had a slot. Those that mounted have been counted.
    pub fn count_tenant(&self) {
        self.tenants.fetch_add(1, Relaxed);
    }

    fn lives(&self) -> Vec<Arc<Life>> {
        self.lives.lock().unwrap().clone()
    }

    /// The incarnations that are not doomed, oldest first.
    pub fn living(&self) -> Vec<Arc<Life>> {
        self.lives().into_iter().filter(|life| !life.is_doomed()).collect()
    }

    /// The oldest of them, and the rest.
    pub fn victim_and_survivors(&self) -> (Arc<Life>, Vec<Arc<Life>>) {
        let mut living = self.living();
        (living.remove(0), living)
    }

    pub fn disk(&self) -> Control {
        Control::new(self.farm.dir().join("disk"))
    }

    /// A way to read what the disk has done for `life`, which still works when that is over.
    pub fn session(&self, life: &Life) -> impl Fn() -> Counters + use<> {
        let (disk, status) = (self.disk(), self.status());
        let key = status["slots"][life.slot]["key"].as_str().unwrap().trim_start_matches("0x");
        let key = u64::from_str_radix(key, 16).unwrap();
        move || disk.report().unwrap().initiators.into_iter().find(|it| it.key == key).unwrap().counters
    }

    pub fn status(&self) -> Value {
        json(&self.farm.must(["status", &self.farm.url(), "--json"]))
    }

    /// What all nodes have logged.
    pub fn story(&self) -> String {
        let logs = fs::read_dir(self.farm.dir().join("log")).unwrap();
        logs.map(|log| fs::read_to_string(log.unwrap().path()).unwrap()).collect()
    }

    /// Waits until every living node has confirmed so many more changes.
    #[track_caller]
    pub fn work(&self, changes: u64) {
        let goals: Vec<_> =
            self.living().into_iter().map(|life| (life.worker.changes() + changes, life)).collect();
        for (goal, life) in goals {
            wait_until(&format!("the load on node{} to go on", life.index), || {
                if life.worker.has_ended() {
                    life.stop_worker();
                }
                life.worker.changes() >= goal
            });
        }
    }

    #[track_caller]
    pub fn await_recovery(&self, dead: &Arc<Life>) {
        self.await_recoveries(std::slice::from_ref(dead));
    }

    /// Waits until the generations of their slots have risen, which must not take longer than promised.
    #[track_caller]
    pub fn await_recoveries(&self, dead: &[Arc<Life>]) {
        wait_until("the dead to be recovered", || {
            let status = self.status();
            dead.iter().all(|life| status["slots"][life.slot]["generation"].as_u64() > Some(life.generation))
        });
        for life in dead {
            let took = life.doomed_at.get().expect("it is doomed").elapsed();
            assert!(took < RECOVERY_MAX, "the recovery of node {} took {took:?}", life.id());
        }
    }

    /// Reads back on another node all that `ended` had confirmed.
    #[track_caller]
    pub fn audit(&self, ended: &Life) {
        ended.stop_worker();
        let living = self.living();
        let others: Vec<_> = living.iter().filter(|life| life.index != ended.index).collect();
        ended.worker.book.audit(others[ended.worker.book.number % others.len()].root());
    }

    /// How a round of faults ends: the dead are recovered, their files are right, and they come back.
    #[track_caller]
    pub fn recover_and_remount(&self, dead: &[Arc<Life>]) {
        self.await_recoveries(dead);
        dead.iter().for_each(|life| self.audit(life));
        in_parallel(dead.len(), |index| self.mount(dead[index].index));
        self.work(3);
    }

    #[track_caller]
    pub fn stop_load(&self) {
        let lives = self.lives();
        in_parallel(lives.len(), |index| lives[index].stop_worker());
    }

    /// How every test ends.
    #[track_caller]
    pub fn finish(self) {
        self.stop_load();
        let (lives, living) = (self.lives(), self.living());
        in_parallel(lives.len(), |index| self.audit(&lives[index]));
        for life in &living {
            assert_eq!(life.exit_status(), None, "node {} should still be mounted", life.id());
            let longest = life.worker.longest_turn();
            assert!(longest < RECOVERY_MAX + self.outage, "node {} kept a caller for {longest:?}", life.id());
        }

        let named = count_files(living[0].root());
        wait_until("every file without a name to be freed", || {
            let usage = rustix::fs::statvfs(living[0].root()).unwrap();
            usage.f_files - usage.f_ffree == named + 1
        });
        wait_until("a slot and a key for each node, and the sentinel's key", || {
            let status = self.status();
            let taken = slots(&status).filter(|slot| slot["state"] != "free").count();
            taken == living.len() && status["keys"] == living.len() + 1
        });

        self.farm.finish();
        let usage = &json(&self.farm.must(["fsck", &self.farm.url(), "--json"]))["usage"];
        assert!(usage["orphans"] == 0 && usage["files"] == named, "{named} files have names, but: {usage}");
        self.expect_each_generation_rose_once();
    }

    fn expect_each_generation_rose_once(&self) {
        let status = self.status();
        let rises: u64 = slots(&status).map(|slot| slot["generation"].as_u64().unwrap() - 1).sum();
        assert_eq!(rises, self.tenants.load(Relaxed), "rises of a generation, and incarnations: {status:#}");
        assert_eq!(status["keys"], 1);

        let (story, mut recovered) = (self.story(), BTreeSet::new());
        for line in story.lines().filter_map(|line| line.split_once(" is recovered")) {
            let who = line.0.split_once("node ").unwrap().1;
            assert!(recovered.insert(who), "node {who} was recovered twice");
        }
    }
}

pub fn slots(status: &Value) -> impl Iterator<Item = &Value> {
    status["slots"].as_array().unwrap().iter()
}

/// The object or array in a command's output, which may have log lines before it.
pub fn json(output: &str) -> Value {
    let text: String = output.lines().skip_while(|line| !line.starts_with(['{', '['])).collect();
    serde_json::from_str(&text).unwrap_or_else(|error| panic!("{error}: {output}"))
}

fn count_files(dir: &Path) -> u64 {
    let count = |entry: fs::DirEntry| {
        if entry.file_type().unwrap().is_dir() { count_files(&entry.path()) } else { 0 }
    };
    fs::read_dir(dir).unwrap().map(|entry| 1 + count(entry.unwrap())).sum()
}
