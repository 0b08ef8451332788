//! Telling other nodes that this one uses a file, by a pin on its [`Lock::Presence`]: that its kernel has a directory, or
//! that it has a program open for writing. Whoever moves the one or starts the other then knows whom to ask.

use std::cell::{OnceCell, RefCell};
use std::collections::VecDeque;
use std::rc::{Rc, Weak};
use std::time::Duration;

use allmend_cluster::{Member, Standing};
use allmend_env::{Instant, now, spawn};
use allmend_format::FileId;
use allmend_locks::{Mode, Pin};

use crate::{Fs, Lock};

/// How long before a mover is missed it may have told of its intention, and how many arrivals are remembered for that.
const MOVING_MAX: Duration = Duration::from_secs(5);
const ARRIVALS_MAX: usize = 1024;

/// The directories in which this node has lately become present, and when.
#[derive(Default)]
pub(crate) struct Arrivals(RefCell<VecDeque<(Instant, FileId)>>);

/// While this lives, whoever moves its directory waits for this node to follow.
pub struct Presence {
    fs: Weak<Fs>,
    pin: OnceCell<Pin>,
}

impl Presence {
    pub(crate) fn new(fs: &Fs, pin: Pin) -> Self {
        Self { fs: fs.this.clone(), pin: pin.into() }
    }
}

impl Drop for Presence {
    fn drop(&mut self) {
        if let Some((fs, pin)) = self.fs.upgrade().zip(self.pin.get()) {
            fs.locks.forget(pin.key());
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
        let presence = Rc::new(Presence { fs: self.this.clone(), pin: OnceCell::new() });
        let (fs, wanted) = (self.this.upgrade()?, Rc::downgrade(&presence));
        spawn(async move {
            let (_turn, key) = (fs.background_turn()?, Lock::Presence(dir.block()).key());
            let guard = fs.take_lock(key, Mode::Shared).await.ok()?;
            match wanted.upgrade() {
                Some(presence) => {
                    _ = presence.pin.set(guard.pin());
                    fs.arrive_in(dir);
                }
                None => fs.locks.forget(key),
            }
            Some(())
        });
        Some(presence)
    }

    fn arrive_in(&self, dir: FileId) {
        let mut arrivals = self.arrivals.0.borrow_mut();
        if arrivals.len() == ARRIVALS_MAX {
            arrivals.pop_front();
        }
        arrivals.push_back((now(), dir));
        self.kernel_cache().inspect(|kernel| kernel.catch_up_on(dir));
    }

    /// A mover tells of its intention to those who are present then. If it dies in the middle of the move, one that has
    /// come in between has heard nothing, and may have caught up too soon. Runs for as long as the node does.
    pub(crate) async fn catch_up_after_deaths(self: Rc<Self>) {
        let (mut views, mut first_doubt) = (self.cluster.views(), None);
        let mut before = views.borrow_and_update().clone();
        while views.changed().await.is_ok() {
            let view = views.borrow_and_update().clone();
            let is_dead = |it: &Member| it.standing != Standing::Leaving && view.standing(it.node).is_none();
            let since = first_doubt.unwrap_or(now());
            if let Some(kernel) = self.kernel_cache().filter(|_| before.members.iter().any(is_dead)) {
                let arrivals = self.arrivals.0.borrow().clone();
                let recent = arrivals.iter().filter(|(when, _)| *when + MOVING_MAX >= since);
                recent.for_each(|(_, dir)| kernel.catch_up_on(*dir));
            }
            first_doubt = view.members.iter().any(|member| member.standing.is_silent()).then_some(since);
            before = view;
        }
    }
}
