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

use allmend_cluster::Standing;
use allmend_env::{Task, failpoint, is_skipped, now, reached, sleep_until, spawn, timeout};
use allmend_format::{FileId, NodeId};
use allmend_locks::{Mode, Pin};
use futures::FutureExt;
use futures::future::Shared;
use rustc_hash::FxHashMap;

use crate::{Fs, Lock};

/// How many arrivals are remembered, for a mover that dies. No time bounds that, since its rename may have waited for long.
const ARRIVALS_MAX: usize = 1024;

/// The time between two of those, after the death of a node that did not have the turn.
const LOOK_EVERY: Duration = Duration::from_millis(50);

/// How often a lock that waits for its node to be registered looks whether that has become void.
const VOID_POLL: Duration = Duration::from_millis(50);

/// The directories in which this node has last become present.
#[derive(Default)]
pub(crate) struct Arrivals(RefCell<VecDeque<FileId>>);

/// The directories in which only their locks vouch for this node's presence.
#[derive(Default)]
pub(crate) struct Unregistered(RefCell<FxHashMap<FileId, Weak<Presence>>>);

type Registering = Shared<Task<Option<()>>>;

/// While this lives, whoever moves its directory waits for this node to follow.
pub struct Presence {
    fs: Weak<Fs>,
    pin: OnceCell<Pin>,
    /// Set once the pin has been sent for.
    registering: OnceCell<Registering>,
    /// Its directory, if it may be among the [`Unregistered`].
    dir: Option<FileId>,
    /// Whether that directory's lock has been here, and used for no other node, since the kernel last caught up.
    is_vouched_for: Cell<bool>,
}

impl Presence {
    pub(crate) fn new(fs: &Fs, pin: Pin) -> Self {
        Self {
            fs: fs.this.clone(),
            pin: pin.into(),
            registering: OnceCell::new(),
            dir: None,
            is_vouched_for: Cell::new(false),
        }
    }

    /// Whether no mover can miss this node.
    pub fn is_in_effect(&self) -> bool {
        self.pin.get().is_some() || self.is_vouched_for.get()
    }

    /// Waits until no mover can miss this node.
    pub async fn take_effect(&self) {
        if let Some(registering) = self.registering.get() {
            registering.clone().await;
        }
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
            registering: OnceCell::new(),
            dir: Some(dir),
            is_vouched_for: Cell::new(false),
        });
        if self.can_vouch_for(dir) {
            presence.is_vouched_for.set(true);
            self.unregistered.0.borrow_mut().insert(dir, Rc::downgrade(&presence));
            // It may have moved between the reading of its name and the coming of its lock.
            self.kernel_cache().inspect(|kernel| kernel.catch_up_on(dir));
        } else {
            drop(self.register(dir, &presence));
        }
        Some(presence)
    }

    fn can_vouch_for(&self, dir: FileId) -> bool {
        self.inodes.borrow().get(&dir).is_some_and(|inode| !inode.is_recalled.get())
    }

    /// Whether a move of the directory that a lookup has just `found` could pass this node by, if it became present only now.
    pub fn may_miss_move(&self, found: &crate::Entry) -> bool {
        found.file.creator() != Some(self.cluster.me())
            && !(self.can_vouch_for(found.file) && now() < found.valid_until)
    }

    /// Has the movers of the directory that has been `found` tell this node, for as long as the result lives.
    #[allmend_env::boxed]
    pub async fn hear_of_moves(&self, found: &crate::Entry) -> Option<Pin> {
        let dir = found.file;
        if found.attr.is_none() && self.remembered_permissions(dir).is_none() {
            self.tell_creator_of_entering(dir).await;
        }
        Some(self.take_lock(Lock::Presence(dir.block()).key(), Mode::Shared).await.ok()?.pin())
    }

    /// Registers this node in `dir`, if it has been present there only by having the lock. No time limits that.
    pub(crate) async fn register_in_time(&self, dir: FileId) {
        let Some(presence) = self.unregistered.0.borrow().get(&dir).and_then(Weak::upgrade) else { return };
        reached("a node registered as present before its lock went");
        let mut registering = self.register(dir, &presence);
        // A void node gets no lock before it has given up this one.
        let may_wait = || !self.locks.is_void(Lock::File(dir).key()) && !is_skipped("fs.presence.waiting");
        while may_wait() && Box::pin(timeout(VOID_POLL, &mut registering)).await.is_err() {}
        presence.is_vouched_for.set(false);
        // Only now, so that whoever else gives the directory away meanwhile waits too.
        self.unregistered.0.borrow_mut().remove(&dir);
    }

    fn register(&self, dir: FileId, presence: &Rc<Presence>) -> Registering {
        presence.registering.get_or_init(|| self.send_for_pin(dir, Rc::downgrade(presence)).shared()).clone()
    }

    fn send_for_pin(&self, dir: FileId, wanted: Weak<Presence>) -> Task<Option<()>> {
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
    ///
    /// Each look may fetch locks, just when every node has calls to make up. So unless a dead node may have had the turn, they are
    /// spread out, the last arrival first. That leaves only the rename that a successor was finishing for its predecessor.
    pub(crate) async fn catch_up_after_deaths(self: Rc<Self>) {
        let mut views = self.cluster.views();
        let (mut before, mut due) = (views.borrow_and_update().clone(), VecDeque::new());
        let look = |dir| self.kernel_cache().filter(|it| it.knows(dir)).map(|it| it.catch_up_on(dir));
        let mut next_look = now();
        loop {
            tokio::select! {
                biased;
                changed = views.changed() => if changed.is_err() { return },
                () = sleep_until(next_look), if !due.is_empty() => {
                    due.pop_back().and_then(look);
                    next_look = now() + LOOK_EVERY;
                    continue;
                }
            }
            let view = views.borrow_and_update().clone();
            let dead = before.gone_in(&view).filter(|it| it.standing != Standing::Leaving);
            let dead = Vec::from_iter(dead.map(|it| it.node));
            before = view;
            if !dead.is_empty() {
                due = self.arrivals.0.borrow().clone();
                if !due.is_empty() && self.may_have_had_turn(&dead).await {
                    due.drain(..).for_each(|dir| _ = look(dir));
                }
            }
        }
    }

    async fn may_have_had_turn(&self, dead: &[NodeId]) -> bool {
        let are_retained = || dead.iter().all(|node| self.cluster.view().retained.contains(node));
        let lists_none = |holders: Vec<NodeId>| !holders.iter().any(|node| dead.contains(node));
        !(are_retained()
            && self.locks.retained_holders(Lock::Moving.key()).await.is_ok_and(lists_none)
            && are_retained())
    }
}
