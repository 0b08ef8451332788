//! The clients. They make only POSIX calls, on one directory for each node, and know nothing of faults.
//!
//! Each runs on a thread with descriptors of its own. A call into a dead mount may never return, so nobody
//! joins such a thread without a time limit.

mod ambush;
mod attribute;
mod client;
mod crowd;
mod duet;
mod frames;
mod gate;
mod grown;
mod library;
mod lock;
mod mapping;
mod names;
mod notes;
mod overwritten;
mod probe;
mod ring;
mod roles;
mod space;
mod target;
mod trail;

use std::path::PathBuf;
use std::sync::atomic::Ordering::{Relaxed, SeqCst};
use std::sync::atomic::{AtomicBool, AtomicU32, AtomicU64, AtomicUsize};
use std::sync::mpsc::{self, Receiver, Sender, TryRecvError};
use std::sync::{Arc, Mutex, MutexGuard, OnceLock, RwLock, Weak};
use std::thread;

pub use ambush::Ambush;
pub use client::{Client, Step, Stop};
use frames::Frame;
use notes::Note;
pub use probe::promises as probed_promises;
pub use space::Space;
use target::{Target, Turns};
use trail::Trail;

use crate::history::{BLANK, Chore, Object, Op, Stamp};
use crate::sys;
use crate::timeline::{Answered, Clock, LifeId, Micros, SECOND};

const WORKERS_PER_NODE: usize = 4;
const NODES_PER_RELAY: usize = 3;
const NODES_PER_DUET: usize = 8;
const LOCKERS: usize = 8;
const READERS_PER_NODE: usize = 4;
/// How many times the rate the library's readers may go at, to make up for an outage.
const CATCH_UP: f64 = 2.0;
/// Enough ways of looking at an object to take each path once.
const WAYS: u32 = 16;

/// A node's mount point, for one life of that node.
#[derive(Clone)]
pub struct Mount {
    pub node: usize,
    pub life: LifeId,
    pub dir: PathBuf,
}

impl Mount {
    /// The directory that all of the load is under.
    pub fn root(&self) -> PathBuf {
        self.dir.join("torture")
    }
}

/// The clients that a run has only if it asks for them.
#[derive(Clone, Copy, Default)]
pub struct Extras {
    pub library: bool,
    pub trails: bool,
    /// It needs the trails.
    pub crowd: bool,
    pub probes: bool,
}

/// One client's part of a job that several do.
#[derive(Clone, Copy)]
pub struct Share {
    pub index: usize,
    pub clients: usize,
}

impl Share {
    fn of(self, count: u32) -> impl Iterator<Item = u32> {
        (self.index as u32..count).step_by(self.clients)
    }
}

/// What the clients of one run share.
pub struct Load {
    seed: u64,
    clock: Clock,
    mounts: Vec<RwLock<Option<Mount>>>,
    turns: Vec<Turns>,
    trail_turns: Vec<Turns>,
    asset_turns: Vec<Turns>,
    extras: Extras,
    /// When the steady load began, and its rate.
    schedule: OnceLock<(Micros, u32)>,
    /// How many calls have been answered since then, and how many of those were on assets.
    answered: [AtomicU64; 2],
    frames: Mutex<Vec<Frame>>,
    /// The notes that were open when their mounts ended.
    notes: Mutex<Vec<Note>>,
    next_stamp: AtomicU32,
    next_client: AtomicU32,
    running: AtomicBool,
    threads: AtomicUsize,
    /// For each client, when its call in progress began.
    busy: Mutex<Vec<(LifeId, Weak<AtomicU64>)>>,
    recorder: RwLock<Option<Sender<Vec<Op>>>>,
}

/// Work that a client was given.
pub struct Errand<T> {
    receiver: Receiver<T>,
    result: Option<T>,
}

impl<T> Errand<T> {
    pub fn is_done(&mut self) -> bool {
        match self.receiver.try_recv() {
            Ok(result) => self.result = Some(result),
            Err(TryRecvError::Empty) => return self.result.is_some(),
            Err(TryRecvError::Disconnected) => {}
        }
        true
    }

    /// There is no result if a call failed. That call is in the history.
    pub fn result(self) -> Option<T> {
        self.result
    }
}

impl Load {
    /// Clients for `nodes` nodes, and the batches of calls that they will make.
    pub fn new(nodes: usize, seed: u64, clock: Clock, extras: Extras) -> (Arc<Self>, Receiver<Vec<Op>>) {
        let (recorder, batches) = mpsc::channel();
        let turns = |count| (0..count).map(|_| Turns::default()).collect();
        let load = Self {
            seed,
            clock,
            mounts: (0..nodes).map(|_| RwLock::default()).collect(),
            turns: turns(Target::count(nodes)),
            trail_turns: turns(if extras.trails { Trail::count(nodes) } else { 0 }),
            asset_turns: turns(if extras.library { library::count(nodes) } else { 0 }),
            extras,
            schedule: OnceLock::new(),
            answered: Default::default(),
            frames: Mutex::default(),
            notes: Mutex::default(),
            next_stamp: AtomicU32::new(BLANK + 1),
            next_client: AtomicU32::new(0),
            running: AtomicBool::new(true),
            threads: AtomicUsize::new(0),
            busy: Mutex::default(),
            recorder: RwLock::new(Some(recorder)),
        };
        (Arc::new(load), batches)
    }

    pub fn nodes(&self) -> usize {
        self.mounts.len()
    }

    pub fn mount(&self, node: usize) -> Option<Mount> {
        self.mounts[node].read().unwrap().clone()
    }

    /// Moves a node's clients to `mount`, or makes them let go of the one that they have.
    pub fn set_mount(&self, node: usize, mount: Option<Mount>) {
        *self.mounts[node].write().unwrap() = mount;
    }

    /// Has a new client of `mount` do `work`.
    pub fn errand<T: Send + 'static>(
        self: &Arc<Self>,
        mount: &Mount,
        work: impl FnOnce(&mut Client) -> Step<T> + Send + 'static,
    ) -> Errand<T> {
        let (mount, (sender, receiver)) = (mount.clone(), mpsc::channel());
        self.spawn(move |load| {
            if let Ok(result) = Client::attach(load, &mount).and_then(|mut client| work(&mut client)) {
                let _nobody_waits = sender.send(result);
            }
        });
        Errand { receiver, result: None }
    }

    /// Starts the steady load, at about `rate` calls a second in all.
    pub fn start(self: &Arc<Self>, rate: u32) {
        self.schedule.get_or_init(|| (self.clock.now(), rate));
        let reader_rate = CATCH_UP * f64::from(rate) / (self.nodes() * READERS_PER_NODE) as f64;
        let rate = f64::from(rate) / (self.nodes() * WORKERS_PER_NODE) as f64;
        for node in 0..self.nodes() {
            (0..WORKERS_PER_NODE).for_each(|_| self.spawn(move |load| roles::worker(load, node, rate)));
            self.spawn(move |load| roles::bystander(load, node));
            if node.is_multiple_of(NODES_PER_RELAY) {
                self.spawn(move |load| roles::relay(load, node));
            }
            self.spawn(move |load| roles::scribe(load, node));
            if node.is_multiple_of(NODES_PER_DUET) {
                self.spawn(move |load| roles::duettist(load, node));
            }
            if node < LOCKERS {
                self.spawn(move |load| roles::locker(load, node));
            }
            if self.trails() > 0 {
                self.spawn(move |load| roles::walker(load, node));
            }
            if self.extras.crowd {
                self.spawn(move |load| roles::jostler(load, node));
            }
            if self.extras.probes {
                self.spawn(move |load| roles::prober(load, node));
            }
            if self.assets() > 0 {
                (0..READERS_PER_NODE)
                    .for_each(|_| self.spawn(move |load| roles::reader(load, node, reader_rate)));
                self.spawn(move |load| roles::librarian(load, node));
            }
        }
    }

    /// The calls that have been answered since the steady load began.
    pub fn answered(&self) -> Answered {
        let [all, topped_up] = self.answered.each_ref().map(|count| count.load(Relaxed));
        Answered { all, topped_up }
    }

    /// Whether the library's readers have calls to make up. The schedule never slips, and runs a little ahead
    /// so that the mean does not end just below the rate.
    pub fn is_behind(&self) -> bool {
        self.is_short_of(self.clock.now() + SECOND / 2)
    }

    /// Whether there is a library, and fewer calls have been answered than are due by `time`.
    pub fn is_short_of(&self, time: Micros) -> bool {
        let due = |&(start, rate): &(Micros, u32)| time.saturating_sub(start) * u64::from(rate) / SECOND;
        self.assets() > 0 && self.answered().all < self.schedule.get().map_or(0, due)
    }

    fn count_answer(&self, object: Object) {
        if self.schedule.get().is_some() {
            self.answered[0].fetch_add(1, Relaxed);
            self.answered[1].fetch_add(matches!(object, Object::Asset(_)).into(), Relaxed);
        }
    }

    /// Asks the steady load to end.
    pub fn stop(&self) {
        self.running.store(false, SeqCst);
    }

    /// Whether every client has ended.
    pub fn is_idle(&self) -> bool {
        self.threads.load(SeqCst) == 0
    }

    /// Ends the history.
    pub fn close_history(&self) {
        self.recorder.write().unwrap().take();
    }

    /// The life and starting time of the oldest call in progress.
    pub fn oldest_call(&self) -> Option<(LifeId, Micros)> {
        let mut busy = self.busy.lock().unwrap();
        busy.retain(|(_, since)| since.strong_count() > 0);
        let calls = busy.iter().filter_map(|(life, since)| Some((*life, since.upgrade()?.load(Relaxed))));
        calls.filter(|(_, since)| *since > 0).min_by_key(|(_, since)| *since)
    }

    fn spawn(self: &Arc<Self>, work: impl FnOnce(&Arc<Self>) + Send + 'static) {
        let load = self.clone();
        load.threads.fetch_add(1, SeqCst);
        thread::spawn(move || {
            sys::leave_shared_descriptors().expect("Linux has had close_range since 5.9");
            work(&load);
            load.threads.fetch_sub(1, SeqCst);
        });
    }

    fn enrol(&self, life: LifeId) -> (u32, Arc<AtomicU64>) {
        let busy_since = Arc::default();
        self.busy.lock().unwrap().push((life, Arc::downgrade(&busy_since)));
        (self.next_client.fetch_add(1, Relaxed), busy_since)
    }

    fn submit(&self, batch: Vec<Op>) {
        if let Some(recorder) = &*self.recorder.read().unwrap() {
            let _recorder_reports_its_own_failure = recorder.send(batch);
        }
    }

    fn is_mounted(&self, node: usize, life: LifeId) -> bool {
        self.mounts[node].read().unwrap().as_ref().is_some_and(|mount| mount.life == life)
    }

    fn is_running(&self) -> bool {
        self.running.load(SeqCst)
    }

    fn stamp(&self) -> Stamp {
        self.next_stamp.fetch_add(1, Relaxed)
    }

    fn targets(&self) -> u32 {
        self.turns.len() as u32
    }

    fn trails(&self) -> u32 {
        self.trail_turns.len() as u32
    }

    fn assets(&self) -> u32 {
        self.asset_turns.len() as u32
    }

    fn frames(&self) -> MutexGuard<'_, Vec<Frame>> {
        self.frames.lock().unwrap()
    }

    fn notes(&self) -> MutexGuard<'_, Vec<Note>> {
        self.notes.lock().unwrap()
    }
}

impl Client {
    /// Makes every directory and shared object.
    pub fn populate(&mut self) -> Step {
        ["files", "quiet", "frames", "notes", "private"].into_iter().try_for_each(|dir| self.mkdir(dir))?;
        for node in 0..self.load.nodes() {
            self.mkdir(&format!("frames/{node}"))?;
            self.mkdir(&format!("notes/{node}"))?;
            self.mkdir(&format!("private/{node}"))?;
        }
        (0..names::HOT_DIRS).try_for_each(|index| self.make_hot_dir(index))?;
        self.make_ring()?;
        for target in (0..self.load.targets()).map(Target) {
            self.visit(|client| client.make(target));
        }
        let root = self.root.clone();
        self.chore(Chore::Sync, || root.sync_all())?;
        if self.saw_failure { Err(Stop) } else { Ok(()) }
    }

    /// Reads everything back, once the load has ended.
    pub fn audit(&mut self) -> Step {
        for target in (0..self.load.targets()).map(Target) {
            self.visit(|client| (0..WAYS).try_for_each(|way| client.look(target, way)));
        }
        let frames = self.load.frames().clone();
        for frame in frames {
            self.visit(|client| client.read_frame(frame).map(drop));
        }
        self.visit(Self::collect_notes);
        self.count_ring()
    }

    /// Makes a share of the trails and the library, if the run has them.
    pub fn populate_extras(&mut self, share: Share) -> Step {
        if self.load.trails() > 0 {
            self.set_mode(".", client::OPEN_TO_ALL)?;
        }
        share.of(self.load.trails()).try_for_each(|index| self.make_trail(Trail(index)))?;
        self.make_library(share)
    }

    /// Reads a share of them back.
    pub fn audit_extras(&mut self, share: Share) -> Step {
        for trail in share.of(self.load.trails()).map(Trail) {
            self.visit(|client| (0..4).try_for_each(|way| client.walk(trail, way)));
        }
        self.audit_library(share);
        Ok(())
    }

    /// Removes most of a share of them.
    pub fn empty_extras(&mut self, share: Share) -> Step {
        share.of(self.load.trails()).try_for_each(|index| self.empty(&Trail(index).base()))?;
        self.empty_library(share)
    }
}

#[cfg(test)]
mod tests {
    use std::fs;
    use std::os::unix::fs::{MetadataExt, PermissionsExt};
    use std::time::Duration;

    use super::*;
    use crate::history::{Answer, Call};
    use crate::promise::Promise;
    use crate::report::Report;
    use crate::timeline::{Life, Timeline};
    use crate::wait::until;
    use crate::{check, history};

    const NODES: usize = 3;
    const ALL: Share = Share { index: 0, clients: 1 };

    /// Runs the load on one local directory that poses as every mount, with `meddle` just before the audit.
    fn rehearse(meddle: impl FnOnce(PathBuf)) -> Report {
        let dir = tempfile::tempdir_in("/dev/shm").unwrap();
        // Before Linux 6.13, two changes of a local directory may leave it the same mtime.
        let extras = Extras { library: true, trails: true, ..Extras::default() };
        let (load, batches) = Load::new(NODES, 1, Clock::start(), extras);
        let mount = |node| Mount { node, life: LifeId(node as u32), dir: dir.path().into() };
        fs::create_dir(mount(0).root()).unwrap();
        (0..NODES).for_each(|node| load.set_mount(node, Some(mount(node))));
        load.errand(&mount(0), Client::populate).receiver.recv().unwrap();
        load.errand(&mount(0), |client| client.populate_extras(ALL)).receiver.recv().unwrap();
        load.start(1_000_000);
        until(Duration::MAX, || load.next_stamp.load(Relaxed) > 50_000);
        load.stop();
        until(Duration::MAX, || load.is_idle());
        meddle(mount(0).root());
        load.errand(&mount(1), Client::audit).receiver.recv().unwrap();
        load.errand(&mount(1), |client| client.audit_extras(ALL)).receiver.recv().unwrap();
        load.close_history();
        // On tmpfs a long write shows a page at a time. Allmend promises more.
        let midway = |op: &Op| {
            matches!(
                (op.call, &op.answer),
                (Call::Size(_) | Call::Verify(Promise::WholeWrite), Answer::Wrong(_))
            )
        };
        history::record(dir.path(), batches.into_iter().flatten().filter(|op| !midway(op))).unwrap();
        check::check(dir.path(), &Timeline { lives: vec![Life::default(); NODES], ..Timeline::default() })
            .unwrap()
    }

    #[test]
    fn a_local_file_system_breaks_no_promise() {
        let report = rehearse(drop);
        assert!(report.violated().is_empty() && report.undecided.is_empty(), "{report}");
        for promise in
            [Promise::FreshDescriptor, Promise::FreshListing, Promise::OneOrder, Promise::UnlinkedOpen]
        {
            assert!(report.observations(promise) > 0, "{report}");
        }
    }

    #[test]
    fn changes_to_deep_paths_behind_the_clients_backs_are_caught() {
        let report = rehearse(|root| {
            let gate = root.join("trails/3/3/a/b");
            let is_open = fs::metadata(&gate).unwrap().uid() % 2 == 1;
            // The owner stays, so only the walk through the gate can tell.
            fs::set_permissions(gate, fs::Permissions::from_mode(if is_open { 0o600 } else { 0o711 }))
                .unwrap();
            fs::hard_link(root.join("trails/2/2/a/file"), root.join("link")).unwrap();
            let stub = root.join("trails/4/4/a/b/name.0");
            fs::remove_dir(&stub).or_else(|_| fs::create_dir(&stub)).unwrap();
            fs::remove_file(root.join("library/0/0/0/publish/v1/asset.0")).unwrap();
        });
        assert_eq!(
            report.violated(),
            [Promise::FreshName, Promise::FreshPermission, Promise::FreshPath, Promise::FreshLinkCount],
            "{report}"
        );
    }

    #[test]
    fn changes_behind_the_clients_backs_are_caught() {
        let report = rehearse(|root| {
            fs::copy(root.join("files/overwritten.7"), root.join("files/overwritten.0")).unwrap();
            fs::remove_file(root.join("hot.0/anchor.9")).unwrap();
            fs::remove_dir_all(root.join("frames/0")).unwrap();
        });
        assert_eq!(
            report.violated(),
            [Promise::NoUnwritten, Promise::FreshOpen, Promise::FreshListing],
            "{report}"
        );
    }
}
