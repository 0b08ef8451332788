//! Nodes, whose mounts die and return, and the record of what each mount touched.
//!
//! Every call goes through a descriptor for the run's directory on that mount. A dead mount
//! therefore fails, even once it is unmounted, and never shows the empty directory beneath.
//! No lock here is held across a call into a mount, which may hang.

use std::os::fd::OwnedFd;
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::thread;
use std::time::{Duration, SystemTime};

use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use rustix::fs::{Mode, OFlags};
use serde::{Deserialize, Serialize};

use crate::footprint::Footprint;
use crate::handover::Inbox;
use crate::record::Outage;
use crate::user::User;

/// The cause of an outage that no mark announced.
pub const UNPLANNED: &str = "died";
const LEAVE: &str = "leave";
const REATTACH_INTERVAL: Duration = Duration::from_millis(50);

pub fn unix_seconds() -> f64 {
    SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_secs_f64()
}

/// A workload's number for one of its directories; the same on every machine.
pub type DirId = usize;

/// One mount of one node.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Incarnation {
    /// Numbered over all drivers.
    pub node: u16,
    pub mount: u16,
}

impl Incarnation {
    pub const NONE: Incarnation = Incarnation { node: u16::MAX, mount: 0 };
}

pub struct Mount {
    pub incarnation: Incarnation,
    pub root: OwnedFd,
    /// Files that jobs keep open, by key. They close with the mount.
    pub held: Mutex<FxHashMap<u64, OwnedFd>>,
    pub footprint: Arc<Footprint>,
    healthy: AtomicBool,
}

impl Mount {
    pub fn healthy(&self) -> bool {
        self.healthy.load(Relaxed)
    }
}

/// How and when a mount ended, and what it had touched.
struct Ending {
    cause: String,
    at: f64,
    back_at: Option<f64>,
    footprint: Arc<Footprint>,
}

#[derive(Default)]
struct State {
    current: Option<Arc<Mount>>,
    /// One for each earlier mount, by its number.
    endings: Vec<Ending>,
}

pub struct Node {
    index: u16,
    root: PathBuf,
    directories: usize,
    state: Mutex<State>,
    pub inbox: Inbox,
}

impl Node {
    pub fn new(index: usize, root: PathBuf, directories: usize) -> Arc<Node> {
        Arc::new(Node {
            index: index as u16,
            root,
            directories,
            state: Mutex::default(),
            inbox: Inbox::default(),
        })
    }

    pub fn mount(&self) -> Option<Arc<Mount>> {
        self.state.lock().current.clone()
    }

    /// Puts the node to work, if its mount answers.
    pub fn attach(&self, same_mount: bool) -> rustix::io::Result<()> {
        let flags = OFlags::PATH | OFlags::DIRECTORY | OFlags::CLOEXEC;
        let root = rustix::fs::open(&self.root, flags, Mode::empty())?;
        rustix::fs::fstatvfs(&root)?;
        let mut state = self.state.lock();
        if state.current.is_some() {
            return Ok(());
        }
        let incarnation = Incarnation { node: self.index, mount: state.endings.len() as u16 };
        let mut footprint = Footprint::new(self.directories);
        if let Some(last) = state.endings.last_mut() {
            last.back_at = Some(unix_seconds());
            if same_mount {
                footprint = last.footprint.copy();
            }
        }
        let footprint = Arc::new(footprint);
        let held = Mutex::default();
        state.current = Some(Arc::new(Mount { incarnation, root, held, footprint, healthy: true.into() }));
        Ok(())
    }

    /// Keeps trying to attach, on a thread of its own, for as long as the run needs this node.
    pub fn reattach(self: &Arc<Node>, same_mount: bool) {
        let node = Arc::downgrade(self);
        thread::spawn(move || {
            // The path to the mount may be closed to the user whose thread started this one.
            let _unless_root = User::ROOT.assume();
            while node.upgrade().is_some_and(|node| node.attach(same_mount).is_err()) {
                thread::sleep(REATTACH_INTERVAL);
            }
        });
    }

    /// Takes the node out of work because a mark says so. The mark may come second, after a failed call.
    pub fn marked(&self, cause: &str, at: f64) {
        let mut state = self.state.lock();
        if !state.end(cause, at)
            && let Some(last) = state.endings.last_mut().filter(|last| last.cause == UNPLANNED)
            && at - last.at < 1.0
        {
            (last.cause, last.at) = (cause.into(), last.at.min(at));
        }
    }

    pub fn leave(&self, at: f64) {
        self.marked(LEAVE, at);
    }

    /// Asks the mount itself whether it lives; statfs is never answered from the kernel's cache.
    pub fn is_dead(self: &Arc<Node>, mount: &Mount) -> bool {
        if mount.healthy() && rustix::fs::fstatvfs(&mount.root).is_err() {
            let mut state = self.state.lock();
            if mount.healthy() && state.end(UNPLANNED, unix_seconds()) {
                self.reattach(false);
            }
        }
        !mount.healthy()
    }

    /// Whether this mount of the node is known to have ended without unmounting.
    pub fn known_crashed(&self, mount: u16) -> bool {
        self.state.lock().endings.get(usize::from(mount)).is_some_and(|ending| ending.cause != LEAVE)
    }

    /// Like [`Self::known_crashed`], but first asks a mount that seems alive.
    pub fn crashed(self: &Arc<Node>, mount: u16) -> bool {
        if let Some(current) = self.mount().filter(|current| current.incarnation.mount == mount) {
            self.is_dead(&current);
        }
        self.known_crashed(mount)
    }

    /// Steps that are using the present mount.
    pub fn steps_running(&self) -> usize {
        self.state.lock().current.as_ref().map_or(0, |mount| Arc::strong_count(mount) - 1)
    }

    /// This node's outages, with times in seconds after `start`.
    pub fn outages(&self, start: f64) -> Vec<Outage> {
        let outage = |ending: &Ending| Outage {
            node: self.index.into(),
            cause: ending.cause.clone(),
            at_s: ending.at - start,
            back_at_s: ending.back_at.map(|at| at - start),
            contacts: ending.footprint.contacts(ending.at),
        };
        self.state.lock().endings.iter().map(outage).collect()
    }
}

impl State {
    /// Ends the present mount, if there is one.
    fn end(&mut self, cause: &str, at: f64) -> bool {
        let Some(mount) = self.current.take() else { return false };
        mount.healthy.store(false, Relaxed);
        self.endings.push(Ending {
            cause: cause.into(),
            at,
            back_at: None,
            footprint: mount.footprint.clone(),
        });
        // Closing files on a stopped mount hangs.
        thread::spawn(move || drop(mount));
        true
    }
}
