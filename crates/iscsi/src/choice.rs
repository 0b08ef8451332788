//! Which paths a session uses, when the array has more target ports than it should register on.
//!
//! Each path in use takes a registration, and an array has room for only so many. So a session uses a few, on
//! different controllers, and picks among equals by lot, which spreads a farm over the portals. The other paths are
//! *spares*: they stay logged in, so that their state is known, but have no registration and carry nothing.
//!
//! When a spare would serve better, it is taken into use, and the path that it replaces is *surplus*. That one
//! becomes a spare once it has no registration, and no write that could still land.
//!
//! Linux's LIO cannot end a lost path's writes from another portal group. There a session uses one path, and leaves
//! a lost one only when the longest time that a command can take has passed.

use std::cell::{Cell, RefCell};
use std::rc::Rc;
use std::time::Duration;

use allmend_env::{now, reached, sleep};

use crate::alua::Access;
use crate::path::{Path, State};
use crate::registrar::Registration;
use crate::session::Session;
use crate::{Result, keys};

/// How long a better choice must last before it is made. Each change of registrations costs the array a sync.
const SETTLING_TIME: Duration = Duration::from_secs(10);
/// The same while no path in use can carry anything. It outlasts the new logins that follow a reset.
const SETTLING_TIME_IN_AN_OUTAGE: Duration = Duration::from_millis(200);
/// How long after this session the others may find that a portal group is back, and resume their heartbeats.
const RETURN_TIME_MAX: Duration = Duration::from_secs(20);
const POLL: Duration = Duration::from_millis(50);

/// How a session chooses.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub(crate) enum Rule {
    /// It uses every path, as it does until it knows the disk.
    #[default]
    All,
    AtMost(u8),
    /// It uses one, the same on every node if it can, since the disk cannot end a lost path's writes.
    OneGroup,
}

impl Rule {
    pub fn paths_max(self) -> usize {
        match self {
            Rule::All => usize::MAX,
            Rule::AtMost(count) => count.max(1).into(),
            Rule::OneGroup => 1,
        }
    }
}

#[derive(Default)]
pub(crate) struct Choice {
    pub rule: Cell<Rule>,
    pub spares: RefCell<Vec<Rc<Path>>>,
    /// Whether the task runs that changes the choice. Most sessions never have a spare, and need none.
    is_watched: Cell<bool>,
}

impl Path {
    fn can_carry(&self) -> bool {
        let is_rejected = matches!(self.registration.get(), Registration::Rejected { .. });
        self.is_up() && self.access.get().is_active() && !is_rejected
    }

    /// Whether it is logged in, which has ended its older writes, and all the later ones have been answered.
    fn is_idle(&self) -> bool {
        self.is_up() && self.queue.borrow().load_bytes() == 0
    }

    fn has_no_writes(&self) -> bool {
        let is_out = matches!(self.state.get(), State::Untried | State::Down);
        self.is_idle() || (is_out && self.doubts.borrow().commands.is_empty())
    }
}

impl Session {
    /// The paths in use, and then the spares.
    pub fn all_paths(&self) -> Vec<Rc<Path>> {
        self.paths.borrow().iter().chain(self.choice.spares.borrow().iter()).cloned().collect()
    }

    /// Chooses by `rule` from now on. The session has neither registered nor written yet.
    pub fn choose_paths(self: &Rc<Self>, rule: Rule) {
        self.choice.rule.set(rule);
        let best = self.best_paths();
        for path in self.all_paths().into_iter().filter(|path| !is_among(&best, path)) {
            self.set_aside(path);
            self.update();
        }
    }

    /// Takes a new path into use if there is room for it. Otherwise it is a spare.
    pub fn place(self: &Rc<Self>, path: Rc<Path>) {
        let has_room = self.paths.borrow().len() < self.choice.rule.get().paths_max();
        if has_room { self.paths.borrow_mut().push(path) } else { self.set_aside(path) }
    }

    fn set_aside(self: &Rc<Self>, path: Rc<Path>) {
        self.forget_path(&path);
        self.choice.spares.borrow_mut().push(path);
        if !self.choice.is_watched.replace(true) {
            allmend_env::spawn(keep_choosing(self.clone()));
        }
    }

    /// The paths to use as things stand.
    fn best_paths(&self) -> Vec<Rc<Path>> {
        let (rule, mut left, mut best) = (self.choice.rule.get(), self.all_paths(), Vec::<Rc<Path>>::new());
        match rule {
            Rule::OneGroup => left.sort_by_key(|path| path.port.borrow().clone()),
            // An ISID is random.
            _ => left.sort_by_key(|path| path.portal.isid()),
        }
        while best.len() < rule.paths_max()
            && let Some(index) = (0..left.len()).min_by_key(|&index| self.rank(&left[index], &best))
        {
            best.push(left.remove(index));
        }
        best
    }

    /// How well `path` goes with those that are `chosen` so far. The least is the best.
    fn rank(&self, path: &Rc<Path>, chosen: &[Rc<Path>]) -> impl Ord + use<> {
        let is_kept = self.is_kept(path);
        // A lost path keeps its place while its controller restarts. A second path to the survivor would add little.
        let is_candidate = path.is_up() || (is_kept && path.logins.get() > 0);
        let on_its_controller = chosen.iter().filter(|other| other.controller == path.controller).count();
        let access = if path.is_up() { path.access.get() } else { Access::Unavailable };
        (chosen.is_empty() && !path.can_carry(), !is_candidate, on_its_controller, access, !is_kept)
    }

    fn is_kept(&self, path: &Rc<Path>) -> bool {
        is_among(&self.paths.borrow(), path) && !path.is_surplus.get()
    }

    /// For how long the present choice is borne with. `None` if there is no reason to change it.
    fn settling_time(&self) -> Option<Duration> {
        let paths = self.paths.borrow();
        let has_no_choice = self.choice.spares.borrow().is_empty() && !self.has_surplus();
        if has_no_choice || self.best_paths().iter().all(|path| self.is_kept(path)) {
            return None;
        }
        match paths.iter().any(|path| self.is_kept(path) && path.can_carry()) {
            true => (self.choice.rule.get() != Rule::OneGroup).then_some(SETTLING_TIME),
            false => Some(SETTLING_TIME_IN_AN_OUTAGE),
        }
    }

    /// Whether the disk may still hold a write that nothing but a new login on the same path can end.
    fn is_tied_to_its_path(&self) -> bool {
        let is_long_lost = |path: &Path| {
            let holds_a_write = path.portal.is_holding_login.get() && path.doubts.borrow().oldest.is_some();
            let bound =
                if holds_a_write { self.resets.write_lifetime() } else { self.resets.command_timeout.get() };
            path.state.get() == State::Down && path.changed_at.get().elapsed() >= bound
        };
        self.choice.rule.get() == Rule::OneGroup
            && !self
                .paths
                .borrow()
                .iter()
                .all(|path| path.is_surplus.get() || path.is_idle() || is_long_lost(path))
    }

    /// How long other sessions may be tied to a portal group that this one finds down, or only just back.
    pub fn failover_delay(&self) -> Duration {
        let is_away = |path: &Rc<Path>| !path.is_up() || path.changed_at.get().elapsed() < RETURN_TIME_MAX;
        let may_be_tied = self.choice.rule.get() == Rule::OneGroup && self.all_paths().iter().any(is_away);
        match self.all_paths().iter().any(|path| path.portal.is_holding_login.get()) {
            _ if !may_be_tied => Duration::ZERO,
            true => self.resets.write_lifetime(),
            false => self.resets.command_timeout.get(),
        }
    }

    fn change_paths(&self) {
        let best = self.best_paths();
        for spare in self.choice.spares.borrow_mut().extract_if(.., |spare| is_among(&best, spare)) {
            reached("a spare path was taken into use");
            tracing::info!("taking the spare path to the disk at {} into use", spare.portal);
            self.paths.borrow_mut().push(spare);
        }
        self.paths.borrow().iter().for_each(|path| path.is_surplus.set(!is_among(&best, path)));
        self.update();
    }

    fn has_surplus(&self) -> bool {
        self.paths.borrow().iter().any(|path| path.is_surplus.get())
    }

    /// Whether `path` is ready for [`Self::retire`]. It gives up a registration only when another path has taken over.
    pub fn can_retire(&self, path: &Path) -> bool {
        let is_replaced =
            || self.paths.borrow().iter().any(|other| other.is_admitted() && self.is_carrier(other));
        path.is_surplus.get()
            && path.has_no_writes()
            && match path.registration.get() {
                Registration::Absent | Registration::Rejected { .. } => true,
                Registration::Admitted { .. } => path.is_up() && is_replaced(),
                _ => false,
            }
    }

    /// Makes a spare of `path`, which has no registration or that of `key`. Only the registrar may call it.
    pub async fn retire(self: &Rc<Self>, path: &Rc<Path>, key: u64) -> Result<()> {
        if path.is_admitted() {
            path.registration.set(Registration::Unknown);
            self.ask(path, keys::change_key(key, 0)).await.result?;
        }
        self.make_spare(path);
        Ok(())
    }

    fn make_spare(self: &Rc<Self>, path: &Rc<Path>) {
        path.registration.set(Registration::Absent);
        // It may have been chosen again while it unregistered.
        if path.is_surplus.replace(false) {
            self.set_aside(path.clone());
        }
    }

    pub fn forget_path(&self, path: &Rc<Path>) {
        for list in [&self.paths, &self.choice.spares] {
            list.borrow_mut().retain(|other| !Rc::ptr_eq(other, path));
        }
    }
}

async fn keep_choosing(session: Rc<Session>) {
    let has_work = || session.settling_time().is_some() || session.has_surplus();
    while session.until(has_work).await {
        let mut last_content = now();
        while has_work() && !session.closed.get() {
            match session.settling_time() {
                None => last_content = now(),
                Some(time) if last_content.elapsed() < time || session.is_tied_to_its_path() => {}
                Some(_) => session.change_paths(),
            }
            if session.has_surplus() {
                if !session.standing.borrow().needs_admission() {
                    let is_done = |path: &Rc<Path>| path.is_surplus.get() && path.has_no_writes();
                    session
                        .all_paths()
                        .into_iter()
                        .filter(is_done)
                        .for_each(|path| session.make_spare(&path));
                }
                // Nothing else tells the registrar that a path's last write has been answered.
                session.update();
            }
            sleep(POLL).await;
        }
    }
}

fn is_among(paths: &[Rc<Path>], path: &Rc<Path>) -> bool {
    paths.iter().any(|other| Rc::ptr_eq(other, path))
}
