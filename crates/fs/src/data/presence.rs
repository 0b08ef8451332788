//! Telling other nodes that this one uses a file, by a pin on its [`Lock::Presence`]: that its kernel has a directory, or
//! that it has a program open for writing. Whoever moves the one or starts the other then knows whom to ask.
//!
//! Nobody moves a directory or gives it away without its lock. So a node that has the lock registers only just before it
//! gives that up, or changes the directory for another node. Most directories never see either, and cost no message.

use std::cell::{Cell, OnceCell, RefCell};
use std::collections::VecDeque;
use std::collections::hash_map::Entry;
use std::rc::{Rc, Weak};
use std::time::Duration;

use allmend_cluster::{Member, Standing};
use allmend_env::{Task, failpoint, pause_for, reached, spawn};
use allmend_format::FileId;
use allmend_locks::{Mode, Pin};
use rustc_hash::FxHashMap;

use crate::{Fs, Lock};

/// How many arrivals are remembered, for a mover that dies. No time bounds that, since its rename may have waited for long.
const ARRIVALS_MAX: usize = 1024;

/// How long a lock waits for its node to be registered. After that the node counts as slow, and catches up by itself.
const REGISTERING_MAX: Duration = Duration::from_millis(500);

/// The directories in which this node has last become present.
#[derive(Default)]
pub(crate) struct Arrivals(RefCell<VecDeque<FileId>>);

/// The directories in which only their locks vouch for this node's presence.
#[derive(Default)]
pub(crate) struct Unregistered(RefCell<FxHashMap<FileId, Weak<Presence>>>);

/// While this lives, whoever moves its directory waits for this node to follow.
pub struct Presence {
    fs: Weak<Fs>,
    pin: OnceCell<Pin>,
    /// Its directory, if it may be among the [`Unregistered`].
    dir: Option<FileId>,
    /// Whether that directory's lock has been here, and used for no other node, since the kernel last caught up.
    is_vouched_for: Cell<bool>,
}

impl Presence {
    pub(crate) fn new(fs: &Fs, pin: Pin) -> Self {
        Self { fs: fs.this.clone(), pin: pin.into(), dir: None, is_vouched_for: Cell::new(false) }
    }
}

impl Drop for Presence {
    fn drop(&mut self) {
        let Some(fs) = self.fs.upgrade() else { return };
        if let Some(pin) = self.pin.get() {
            fs.locks.forget(pin.key());
        } else if let Some(dir) = self.dir
            && let Entry::Occupied(listed) = fs.unregistered.0.borrow_mut().entry(dir)
            && listed.get().strong_count() == 0
        {
            listed.remove();
        }
    }
}

impl Fs {
    /// Starts to register this node as present in `dir`, unless it counts as that anyway. Then it has its kernel catch
    /// up on what it has not been told meanwhile.
    pub fn be_present_in(&self, dir: FileId) -> Option<Rc<Presence>> {
        if dir.creator() == Some(self.cluster.me()) {
            return None;
        }
        let presence = Rc::new(Presence {
            fs: self.this.clone(),
            pin: OnceCell::new(),
            dir: Some(dir),
            is_vouched_for: Cell::new(false),
        });
        if self.inodes.borrow().get(&dir).is_some_and(|inode| !inode.is_recalled.get()) {
            presence.is_vouched_for.set(true);
            self.unregistered.0.borrow_mut().insert(dir, Rc::downgrade(&presence));
            // It may have moved between the reading of its name and the coming of its lock.
            self.kernel_cache().inspect(|kernel| kernel.catch_up_on(dir));
        } else {
            self.register(dir, Rc::downgrade(&presence));
        }
        Some(presence)
    }

    /// Registers this node in `dir`, if it has been present there only by having the lock.
    pub(crate) async fn register_in_time(&self, dir: FileId) {
        let wanted = self.unregistered.0.borrow_mut().remove(&dir);
        if let Some(wanted) = wanted {
            reached("a node registered as present before its lock went");
            let registering = self.register(dir, wanted.clone());
            // A void node gets no lock before it has given up this one.
            if !self.locks.is_void(Lock::File(dir).key()) {
                Box::pin(pause_for(REGISTERING_MAX, registering)).await;
            }
            wanted.upgrade().inspect(|presence| presence.is_vouched_for.set(false));
        }
    }

    fn register(&self, dir: FileId, wanted: Weak<Presence>) -> Task<Option<()>> {
        let fs = self.strong();
        spawn(async move {
            let (_turn, key) = (fs.background_turn()?, Lock::Presence(dir.block()).key());
            failpoint("fs.presence.before_pin").await;
            let guard = fs.take_lock(key, Mode::Shared).await.ok()?;
            match wanted.upgrade() {
                Some(presence) => {
                    _ = presence.pin.set(guard.pin());
                    fs.arrive_in(dir);
                    if !presence.is_vouched_for.get() {
                        fs.kernel_cache().inspect(|kernel| kernel.catch_up_on(dir));
                    }
                }
                None => fs.locks.forget(key),
            }
            Some(())
        })
    }

    fn arrive_in(&self, dir: FileId) {
        let mut arrivals = self.arrivals.0.borrow_mut();
        if arrivals.len() == ARRIVALS_MAX {
            arrivals.pop_front();
        }
        arrivals.push_back(dir);
    }

    /// A mover tells of its intention to those who are present then. If it dies in the middle of the move, one that has
    /// come in between has heard nothing, and may have caught up too soon. Runs for as long as the node does.
    pub(crate) async fn catch_up_after_deaths(self: Rc<Self>) {
        let mut views = self.cluster.views();
        let mut before = views.borrow_and_update().clone();
        while views.changed().await.is_ok() {
            let view = views.borrow_and_update().clone();
            let is_dead = |it: &Member| it.standing != Standing::Leaving;
            if let Some(kernel) = self.kernel_cache().filter(|_| before.gone_in(&view).any(is_dead)) {
                let arrivals = self.arrivals.0.borrow().clone();
                arrivals.into_iter().filter(|dir| kernel.knows(*dir)).for_each(|dir| kernel.catch_up_on(dir));
            }
            before = view;
        }
    }
}
