//! The clients. They make only POSIX calls, on one directory for each node, and know nothing of faults.
//!
//! Each runs on a thread with descriptors of its own. A call into a dead mount may never return, so nobody
//! joins such a thread without a time limit.
//!
//! A `client` makes and records calls. `steady` starts a thread for each of the `roles`, an `ambush` adds more
//! around one fault, and the `audit` reads everything back. What they work on, and what that can catch:
//!
//! | Module | Works on | Catches |
//! |---|---|---|
//! | `target` | `overwritten`, `grown`, `attribute` and `names`, from all nodes | stale answers, lost races |
//! | `frames` | files that are written once and closed | the loss of what was closed |
//! | `notes` | files that are written once and left open | a loss that no crash excuses |
//! | `duet` | a file that two nodes change in turn, and map | wrong bytes, holes and sizes |
//! | `ring` | directories that are moved into each other | a loop |
//! | `lock` | two locked files | two holders |
//! | `space` | the whole volume | a false ENOSPC, space that never returns |
//! | `deep_path` | long cached paths, with a `gate` or a `crowd` | old permissions and old paths |
//! | `library` | a large, quiet tree | stale answers, at the full rate |
//! | `probe` | short scripts for two nodes | breaches of the fine print |

mod ambush;
mod attribute;
mod audit;
mod client;
mod crowd;
mod deep_path;
mod duet;
mod errand;
mod frames;
mod gate;
mod grove;
mod grown;
mod library;
mod lock;
mod mapping;
mod names;
mod notes;
mod overwritten;
mod posix;
mod probe;
mod ring;
mod roles;
mod space;
mod stamped;
mod steady;
mod target;
#[cfg(test)]
mod tests;

use std::collections::BTreeSet;
use std::path::PathBuf;
use std::sync::atomic::Ordering::{Relaxed, SeqCst};
use std::sync::atomic::{AtomicBool, AtomicU32, AtomicU64, AtomicUsize};
use std::sync::mpsc::{self, Receiver, Sender};
use std::sync::{Arc, Mutex, MutexGuard, OnceLock, RwLock, Weak};
use std::thread;

pub use ambush::Ambush;
pub use audit::Share;
pub use client::{Client, Step};
use deep_path::DeepPath;
pub use errand::Errand;
use frames::Frame;
use notes::Note;
pub use posix::DEAD_MOUNT_ERRNOS;
pub use probe::Repertoire;
pub use space::{QUOTA_WRITE_BYTES, Space};
use target::{Target, Turns};

use crate::history::{BLANK, Op, Stamp};
use crate::promise::Promise;
use crate::sys;
use crate::timeline::{Clock, LifeId, Micros};

/// A node's mount point, for one life of that node.
#[derive(Clone)]
pub struct Mount {
    pub node: usize,
    pub life: LifeId,
    pub dir: PathBuf,
    /// Whether it allows writable shared mappings.
    pub takes_stores: bool,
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
    /// For `--top-up`.
    pub library: bool,
    /// For `--deep-paths`.
    pub deep_paths: bool,
    /// For `--crowd`. It needs the deep paths.
    pub crowd: bool,
    /// For `--fine-print`.
    pub probes: bool,
    /// For `--corners`.
    pub corners: bool,
    /// For `--races`.
    pub races: bool,
    /// For `--races` with `--writable-mappings`.
    pub stores: bool,
}

/// What the clients of one run share.
pub struct Load {
    seed: u64,
    clock: Clock,
    mounts: Vec<RwLock<Option<Mount>>>,
    /// Who is changing each target, deep path and asset. The lengths say how many of each there are.
    turns: Vec<Turns>,
    deep_path_turns: Vec<Turns>,
    asset_turns: Vec<Turns>,
    extras: Extras,
    /// When the steady load began, and its rate.
    schedule: OnceLock<(Micros, u32)>,
    /// How many calls have been answered since then.
    answered: AtomicU64,
    /// How many of those were on assets.
    topped_up: AtomicU64,
    /// The promises on which some client has recorded a verdict of its own.
    verified: Mutex<BTreeSet<Promise>>,
    /// The frames that are waiting to be read back.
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
            deep_path_turns: turns(if extras.deep_paths { DeepPath::count(nodes) } else { 0 }),
            asset_turns: turns(if extras.library { library::count(nodes) } else { 0 }),
            extras,
            schedule: OnceLock::new(),
            answered: AtomicU64::new(0),
            topped_up: AtomicU64::new(0),
            verified: Mutex::default(),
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

    /// Gives a new client its number, and the cell in which it says when its call in progress began.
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

    /// A stamp that no other write of the run has.
    fn stamp(&self) -> Stamp {
        self.next_stamp.fetch_add(1, Relaxed)
    }

    fn targets(&self) -> u32 {
        self.turns.len() as u32
    }

    fn deep_paths(&self) -> u32 {
        self.deep_path_turns.len() as u32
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
