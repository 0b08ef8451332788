//! Further connections for the contents of files, which are opened under load and closed when it ends.
//!
//! Each is one more [`Path`] to the portal group of its *parent*, with an ISID and a thread of its own. The registrar
//! admits it under the node's one key, so one preemption fences it with the rest, and what is in doubt on it is ended
//! as on any path. It never drains others, so it needs no draining key.
//!
//! It carries commands only while its parent is active. So a flush there still notices a controller that has died.
//!
//! None of this is needed for a right answer: without one, data takes the paths themselves.

use std::cell::{Cell, OnceCell, RefCell};
use std::rc::{Rc, Weak};
use std::time::Duration;

use allmend_env::{Instant, now, reached, sleep, spawn};

use crate::keys::{self, PATHS_MAX};
use crate::path::Path;
use crate::queue::Command;
use crate::registrar::KeyState;
use crate::session::Session;

/// How long no other is opened, after the disk has refused one or had no room for it.
const REST: Duration = Duration::from_secs(10);

/// One TCP stream seldom fills a link, however slow that is.
const COUNT_FOR_ANY_BACKLOG: usize = 2;

/// When to use data connections.
#[derive(Clone, Copy, Debug)]
pub struct DataConnections {
    /// The most to have open.
    pub count_max: usize,
    /// Another is opened when even the least loaded has this much to do.
    pub busy_bytes: usize,
    /// One that has been idle this long, or up to twice that, is closed.
    pub idle_max: Duration,
    /// How many registrations the disk has room for. They leave a quarter of those to nodes that have yet to mount.
    pub registrations_max: usize,
}

impl Default for DataConnections {
    fn default() -> DataConnections {
        DataConnections {
            count_max: 4,
            busy_bytes: 2 << 20,
            idle_max: Duration::from_secs(5),
            registrations_max: 128,
        }
    }
}

/// One session's data connections.
#[derive(Default)]
pub(crate) struct DataPaths {
    /// Set once the disk is known to allow them.
    policy: OnceCell<(DataConnections, Weak<Session>)>,
    /// Every one that is logged in, may be registered, or has a write in doubt.
    pub all: RefCell<Vec<Rc<Path>>>,
    /// Those that carry commands now.
    pub carriers: RefCell<Vec<Rc<Path>>>,
    /// How many registrations the disk had when it refused one. That is then taken for all the room that it has.
    pub refused_at: Cell<Option<usize>>,
    resting_until: Cell<Instant>,
    is_tended: Cell<bool>,
}

impl Path {
    pub fn is_for_data(&self) -> bool {
        self.parent.is_some()
    }

    /// Whether it is a data connection of which nothing is left at the disk, so that it can be forgotten.
    pub fn is_spent(&self) -> bool {
        self.is_retiring.get() && !self.may_be_registered() && self.is_idle()
    }

    pub fn is_idle(&self) -> bool {
        self.queue.borrow().load_bytes() == 0 && self.in_doubt.borrow().commands.is_empty()
    }
}

impl Session {
    pub fn allow_data_connections(self: &Rc<Self>, policy: DataConnections) {
        let _ = self.data.policy.set((policy, Rc::downgrade(self)));
    }

    /// The way for a transfer of data that would otherwise take `path`. Ties go to the oldest, so that any that are
    /// not needed fall idle.
    pub fn carrier(&self, path: &Rc<Path>) -> Rc<Path> {
        let carriers = self.data.carriers.borrow();
        let carrier = carriers.iter().min_by_key(|it| it.queue.borrow().load_bytes()).unwrap_or(path);
        if let Some((policy, session)) = self.data.policy.get()
            && self.wants_another(policy, carrier)
            && let Some(session) = session.upgrade()
        {
            session.open_data_connection();
        }
        carrier.clone()
    }

    /// Beyond the first few, a backlog alone is no reason. If commands are slow the disk or the link is the limit, and more of them in flight
    /// would only keep heartbeats waiting.
    fn wants_another(&self, policy: &DataConnections, least_loaded: &Path) -> bool {
        let (queue, open) = (least_loaded.queue.borrow(), self.data.carriers.borrow().len());
        let is_coming = |path: &Rc<Path>| !path.is_retiring.get() && !path.is_admitted();
        queue.load_bytes() >= policy.busy_bytes
            && open < policy.count_max
            && (open < COUNT_FOR_ANY_BACKLOG || queue.is_prompt())
            && !self.data.all.borrow().iter().any(is_coming)
            && *self.key_state.borrow() == KeyState::Registered
            && now() >= self.data.resting_until.get()
    }

    fn open_data_connection(self: &Rc<Self>) {
        let mut all = self.data.all.borrow_mut();
        let children = |parent: &Rc<Path>| all.iter().filter(|it| it.main().number == parent.number).count();
        let parent = self.paths.borrow().iter().filter(|it| self.is_active(it)).cloned().min_by_key(children);
        let number = (PATHS_MAX..u8::MAX).find(|&free| all.iter().all(|path| path.number != free));
        let (Some(parent), Some(number)) = (parent, number) else { return };
        let (portal, port) = (parent.portal.for_data(number), parent.port.borrow().clone());
        let (path, session) = (Path::new(number, portal, port, Some(parent)), self.clone());
        all.push(path.clone());
        spawn(async move {
            path.clone().run(session.clone(), None).await;
            session.data.all.borrow_mut().retain(|other| other.number != path.number);
            session.update();
        });
        if !self.data.is_tended.replace(true) {
            spawn(self.clone().tend_data_connections());
        }
    }

    /// Chooses the carriers afresh, once the active paths have been. Returns the commands that need a way again.
    pub fn update_carriers(&self) -> Vec<Command> {
        let (all, is_member) = (self.data.all.borrow(), *self.key_state.borrow() == KeyState::Registered);
        for path in all.iter().filter(|path| !is_member || path.is_retiring.get()) {
            path.is_retiring.set(true);
            path.work.notify_one();
        }
        let carries = |path: &&Rc<Path>| {
            path.is_up() && path.is_admitted() && !path.is_retiring.get() && self.is_active(path.main())
        };
        let carriers: Vec<_> = all.iter().filter(carries).cloned().collect();
        let former = self.data.carriers.replace(carriers.clone());
        if former.iter().map(Rc::as_ptr).eq(carriers.iter().map(Rc::as_ptr)) {
            return Vec::new();
        }
        let take = |path: &Rc<Path>| path.queue.borrow_mut().take_if(|command| command.class.is_data());
        self.paths.borrow().iter().chain(&former).flat_map(take).collect()
    }

    /// Whether a disk with so many `registrations` has room for one more data connection.
    pub fn has_room_for_data(&self, registrations: usize) -> bool {
        let told = self.data.policy.get().map_or(0, |(policy, _)| policy.registrations_max);
        registrations < self.data.refused_at.get().unwrap_or(told) * 3 / 4
    }

    /// Does without `path`, and opens no other for a while.
    pub fn give_up(&self, path: &Path) {
        path.is_retiring.set(true);
        self.data.resting_until.set(now() + REST);
    }

    /// Retires those that are idle, and one more whenever the disk is short of room, until none is left.
    async fn tend_data_connections(self: Rc<Self>) {
        let (policy, _) = self.data.policy.get().expect("a connection has been opened");
        while !self.closed.get() && !self.data.all.borrow().is_empty() {
            let before: Vec<_> =
                self.data.all.borrow().iter().map(|it| (it.clone(), it.commands.get())).collect();
            sleep(policy.idle_max).await;
            for (path, _) in before.iter().filter(|(it, sent)| it.commands.get() == *sent && it.is_idle()) {
                path.is_retiring.set(true);
            }
            self.update();
            let Some(youngest) = self.data.carriers.borrow().last().cloned() else { continue };
            let listed = self.ask(youngest.main(), keys::read_keys()).await.result;
            let registrations = listed.and_then(|list| keys::parse_keys(&list)).map_or(0, |keys| keys.len());
            if !self.has_room_for_data(registrations.saturating_sub(1)) {
                reached("a data connection was given back for want of room");
                self.give_up(&youngest);
                self.update();
            }
        }
        self.data.is_tended.set(false);
    }
}
