//! One way to the disk: an ISID of its own, and one port of the target. SCSI calls it an I_T nexus.
//!
//! A path logs in again for ever. The target must then end the old session's commands, but only those of this
//! path. So an address that now leads to another target port is not this path any more, and is passed on.
//!
//! Before a login is used, it must show the same disk, and the reservation if the session relies on it.

use std::cell::{Cell, RefCell};
use std::io;
use std::rc::Rc;
use std::time::Duration;

use allmend_device::{PathState, PathStatus};
use allmend_env::{Instant, now, random, sleep};
use tokio::sync::Notify;

use crate::alua::{self, Access};
use crate::choice::Rule;
use crate::connection::Connection;
use crate::identity::Identity;
use crate::keys::{self, PATHS_MAX};
use crate::login::{Link, Portal, TargetPort};
use crate::negotiation::UNAUTHORIZED;
use crate::queue::{Command, Effect, Queue};
use crate::registrar::Registration;
use crate::session::{Fence, Queueing, Session};
use crate::vetting::{self, Vetting};

const RECONNECT_PAUSE_MIN: Duration = Duration::from_millis(5);
/// Short, because the others wait only so long for a node's heartbeat once the disk is back.
const RECONNECT_PAUSE_MAX: Duration = Duration::from_millis(100);
/// While another path is up there is less hurry, and a controller may be away for hours.
const UNHURRIED_RECONNECT_PAUSE_MAX: Duration = Duration::from_millis(500);
/// The first pause after a refused secret. Arrays log each such login, and some shut out whoever keeps trying.
const REFUSED_PAUSE_MIN: Duration = Duration::from_secs(1);
/// The longest that a path stays away when the target has refused it, or has asked for a pause.
const RESPITE_MAX: Duration = Duration::from_secs(60);
/// The same while no other path serves. A node whose heartbeat stands still for twice as long may be fenced.
const RESPITE_MAX_ON_THE_ONLY_PATH: Duration = Duration::from_secs(3);
/// How long a new login is given to end the commands in doubt, before they are drained from another path.
const LOGIN_PATIENCE: Duration = Duration::from_millis(400);
/// A disk that loses power in the middle of a login sends no reset, and waiting the whole timeout for it can get
/// a node fenced. So an attempt is given up this soon, unless the one before it was slow too.
const FIRST_LOGIN_MAX: Duration = Duration::from_millis(2500);
/// That time is waited in so many parts, so that a stall of this process uses up only one.
const FIRST_LOGIN_PARTS: u32 = 10;

pub(crate) struct Path {
    /// Its place among the session's paths, which no other has.
    pub number: u8,
    pub portal: Portal,
    /// Known from the first login on, or from discovery.
    pub port: RefCell<Option<TargetPort>>,
    /// Its port's ALUA group, as of the last login.
    pub controller: Cell<Option<u16>>,
    /// The LUN that a login has found there in place of the session's.
    pub stranger: RefCell<Option<Identity>>,
    /// Whether another has been chosen in its place. It then takes no new command.
    pub is_surplus: Cell<bool>,
    /// When a connection of its last began or ended.
    pub changed_at: Cell<Instant>,
    /// How long the target has asked it to wait before the next login (Time2Wait).
    pub time_to_wait: Cell<Duration>,
    /// Whether the target named that time as it dropped the connection, and not merely as a default.
    pub is_dismissed: Cell<bool>,
    pub queue: RefCell<Queue>,
    /// Tells the connection to look at the queue, and whether it is to end.
    pub work: Notify,
    pub state: Cell<State>,
    pub logins: Cell<u64>,
    /// Whether a write has been sent since the last login.
    pub has_written: Cell<bool>,
    pub access: Cell<Access>,
    pub access_changed: Notify,
    pub registration: Cell<Registration>,
    /// Whether the registrar's last list of the keys had its draining key, and no drain has ended since.
    pub was_seen_draining: Cell<bool>,
    pub vetting: Vetting,
    pub doubts: RefCell<Doubts>,
    /// How many commands have been sent on it.
    pub commands: Cell<u64>,
}

/// How far a path is from being logged in.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum State {
    /// Its first login has not ended yet.
    Untried,
    Up,
    /// Its connection has been told to end, and has yet to hand back what was in flight.
    HangingUp,
    Down,
}

/// What was in flight when a path's connections ended, and may still take effect.
#[derive(Default)]
pub(crate) struct Doubts {
    /// Their callers are still waiting.
    pub commands: Vec<Command>,
    /// When the first of those was sent.
    pub oldest: Option<Instant>,
    /// When to stop hoping that a new login will end them.
    pub drain_at: Instant,
    /// Whether a change of the path's own registration was in flight too.
    pub registration: bool,
    /// The key from which such a change would lead to the plain one.
    pub becoming_plain: Option<u64>,
}

impl Session {
    /// Starts a path through `portal`. It begins with `link`, if that is logged in already.
    pub fn add_path(self: &Rc<Self>, portal: Portal, port: Option<TargetPort>, link: Option<Link>) {
        let number = (0..PATHS_MAX).find(|&free| self.all_paths().iter().all(|path| path.number != free));
        let Some(number) = number else {
            return tracing::warn!("not using {portal}: there are {PATHS_MAX} paths to the disk already");
        };
        let path = Rc::new(Path {
            number,
            portal,
            port: RefCell::new(port),
            controller: Cell::new(None),
            stranger: RefCell::default(),
            is_surplus: Cell::new(false),
            changed_at: Cell::new(now()),
            time_to_wait: Cell::default(),
            is_dismissed: Cell::new(false),
            queue: RefCell::default(),
            work: Notify::new(),
            state: Cell::new(State::Untried),
            logins: Cell::new(0),
            has_written: Cell::new(false),
            access: Cell::new(Access::Optimized),
            access_changed: Notify::new(),
            registration: Cell::new(Registration::Absent),
            was_seen_draining: Cell::new(false),
            vetting: Vetting::default(),
            doubts: RefCell::default(),
            commands: Cell::new(0),
        });
        self.place(path.clone());
        allmend_env::spawn(alua::follow(self.clone(), path.clone()));
        allmend_env::spawn(vetting::keep_vetted(self.clone(), path.clone()));
        allmend_env::spawn(path.run(self.clone(), link));
        self.update();
    }

    /// Takes the LUN that the first path has described for the session's. Every later login must show the same.
    pub fn adopt(&self, lun: u64, identity: Identity) {
        match &self.all_paths()[..] {
            [first] => {
                first.controller.set(identity.controller);
                first.port.borrow_mut().iter_mut().for_each(|port| port.relative = identity.relative_port);
            }
            // There is no telling which of them has answered. Each learns its port at a new login.
            several => several.iter().for_each(|path| path.hang_up()),
        }
        let _ = self.identity.set((lun, identity));
    }

    /// The path that leads to `port`, or else one to its portal group that has yet to learn its port's number.
    fn path_to(&self, port: &TargetPort, asker: &Rc<Path>) -> Option<Rc<Path>> {
        let paths = [vec![asker.clone()], self.all_paths()].concat();
        let find = |port: &TargetPort| paths.iter().find(|path| path.port.borrow().as_ref() == Some(port));
        find(port).or_else(|| find(&TargetPort { relative: None, ..port.clone() })).cloned()
    }

    /// Whether some path but `path` is logged in, and could soon take over.
    pub fn has_alternative_to(&self, path: &Path) -> bool {
        let others = match self.choice.rule.get() {
            Rule::OneGroup => self.paths.borrow().clone(),
            _ => self.all_paths(),
        };
        others.iter().any(|other| other.number != path.number && other.is_up())
    }
}

impl Path {
    pub fn is_up(&self) -> bool {
        self.state.get() == State::Up
    }

    pub fn relative_port(&self) -> Option<u16> {
        self.port.borrow().as_ref()?.relative
    }

    pub fn is_in_login(&self, login: u64) -> bool {
        self.is_up() && self.logins.get() == login
    }

    pub fn push(&self, command: Command, queueing: Queueing) {
        match queueing {
            Queueing::First => self.queue.borrow_mut().push_front(command),
            Queueing::Last => self.queue.borrow_mut().push(command),
        }
        self.work.notify_one();
    }

    /// Ends the connection, if there is one, so that a new login follows.
    pub fn hang_up(&self) {
        if self.is_up() {
            self.state.set(State::HangingUp);
            self.work.notify_one();
        }
    }

    pub fn status(self: &Rc<Self>, session: &Session) -> PathStatus {
        let state = match self.access.get() {
            _ if session.is_carrier(self) => PathState::Active,
            _ if !self.is_up() => PathState::Down,
            _ if session.standing.borrow().needs_admission() && !self.is_admitted() => {
                PathState::Unregistered
            }
            Access::Unavailable => PathState::Unavailable,
            _ => PathState::Standby,
        };
        PathStatus { portal: self.portal.to_string(), state, commands: self.commands.get() }
    }

    /// Serves the path until the session is closed, or the path turns out to be the same as another.
    async fn run(self: Rc<Self>, session: Rc<Session>, mut link: Option<Link>) {
        if link.is_none() {
            link = self.connect(&session).await;
        }
        while let Some(logged_in) = link {
            self.come_up(&session);
            let (ending, unanswered) = Connection::serve(&session, &self, logged_in).await;
            let lost = now();
            let was_meant = self.state.get() == State::HangingUp || lost < session.on_trial_until.get();
            let is_silent = ending.as_ref().is_err_and(|error| error.kind() == io::ErrorKind::TimedOut);
            self.go_down(&session, unanswered, if is_silent { lost } else { lost + LOGIN_PATIENCE });
            let Err(error) = ending else { return };
            if !was_meant {
                let rest =
                    if session.has_alternative_to(&self) { "going on by another" } else { "no other is up" };
                tracing::warn!(
                    "lost the path to the disk at {}: {error}; {rest}, and reconnecting",
                    self.portal
                );
            }
            link = self.connect(&session).await;
            if link.is_some() {
                session.stats.borrow_mut().reconnects += 1;
                if !was_meant {
                    tracing::info!("the disk is back after {:.1?}, at {}", lost.elapsed(), self.portal);
                }
            }
        }
    }

    fn come_up(&self, session: &Session) {
        self.state.set(State::Up);
        self.changed_at.set(now());
        self.logins.update(|logins| logins + 1);
        self.has_written.set(false);
        self.access_changed.notify_one();
        session.require_vetting(self);
        self.end_doubts(session);
        session.update();
    }

    /// Sends again what was in doubt. The caller has proved that none of it can still take effect.
    pub fn end_doubts(&self, session: &Session) {
        self.doubts.take().commands.into_iter().rev().for_each(|command| session.reissue(self, command));
    }

    /// Sorts out the commands that were `unanswered`, with the times at which they were sent, oldest first.
    fn go_down(&self, session: &Session, unanswered: Vec<(Instant, Command)>, drain_at: Instant) {
        self.state.set(State::Down);
        self.changed_at.set(now());
        if session.has_several_paths() || session.may_lose_any_registration() {
            self.question_registration(false);
        }
        let mut doubts = Doubts { drain_at, ..Doubts::default() };
        let mut harmless = self.queue.borrow_mut().take_if(|command| command.only_in_login.is_some());
        for (sent, mut command) in unanswered {
            command.reissued = true;
            let effect = command.request.effect();
            if effect.may_be_repeated() || command.only_in_login.is_some() {
                doubts.registration |= effect == Effect::ChangesReservations;
                harmless.push(command);
            } else {
                doubts.oldest.get_or_insert(sent);
                doubts.commands.push(command);
            }
        }
        self.doubts.replace(doubts);
        session.update();
        harmless.into_iter().rev().for_each(|command| session.reissue(self, command));
    }

    /// Waits as the target has asked, while another path serves. Without one, nothing becomes durable. So then it
    /// waits only briefly, and only if the target has dropped every path on purpose.
    async fn heed_time_to_wait(&self, session: &Session) {
        let asked = self.time_to_wait.take().min(RESPITE_MAX);
        if !asked.is_zero() {
            let brief = asked.min(RESPITE_MAX_ON_THE_ONLY_PATH);
            let is_meant = || session.all_paths().iter().all(|path| path.is_dismissed.get());
            allmend_env::pause_for(brief, session.until(|| !session.has_carrier() && !is_meant())).await;
            allmend_env::pause_for(asked - brief, session.until(|| !session.has_carrier())).await;
        }
        self.is_dismissed.set(false);
    }

    /// Tries to log in until that succeeds. `None` if there is no point in it any more.
    async fn connect(self: &Rc<Self>, session: &Rc<Session>) -> Option<Link> {
        let (mut pause, mut reported) = (RECONNECT_PAUSE_MIN, String::new());
        self.heed_time_to_wait(session).await;
        let mut is_patient = self.state.get() == State::Untried;
        loop {
            if self.state.get() != State::Untried {
                // At random, so that a farm does not knock in step.
                let pause = pause / 2 + pause * (random() % 512) as u32 / 1024;
                stay_away(session, pause).await;
            }
            if session.closed.get() || session.fence.get() == Fence::Lost {
                return None;
            }
            let began = allmend_env::now();
            let outcome = match is_patient {
                true => self.log_in(session).await,
                false => tokio::select! {
                    biased;
                    outcome = self.log_in(session) => outcome,
                    () = outlast_first_login() => Err(io::Error::other("the target does not answer the login")),
                },
            };
            is_patient = allmend_env::now() - began >= FIRST_LOGIN_MAX;
            let is_refused = outcome.as_ref().is_err_and(|error| error.kind() == UNAUTHORIZED);
            match outcome.map_err(|error| error.to_string()) {
                Ok(link) => return link,
                Err(error) if error == reported || now() < session.on_trial_until.get() => {}
                Err(error) => {
                    tracing::warn!("still waiting for the disk at {}: {error}", self.portal);
                    reported = error;
                }
            }
            self.portal.prefer_next_address();
            self.state.set(State::Down);
            self.doubts.borrow_mut().drain_at = Instant::ZERO;
            session.update();
            pause = match (is_refused, session.has_alternative_to(self)) {
                (true, _) => (pause * 2).clamp(REFUSED_PAUSE_MIN, RESPITE_MAX),
                (false, true) => (pause * 2).min(UNHURRIED_RECONNECT_PAUSE_MAX),
                (false, false) => (pause * 2).min(RECONNECT_PAUSE_MAX),
            };
        }
    }

    /// Logs in, and checks what answers. `None` if this path is never to be used again.
    async fn log_in(self: &Rc<Self>, session: &Rc<Session>) -> io::Result<Option<Link>> {
        let mut link = self.portal.log_in().await?;
        // Another disk at the same address has no fence against us, and must not get our writes. Only those
        // who can log in to the disk know its name, so nobody else can pass for it either.
        let mut controller = None;
        if let Some((lun, expected)) = session.identity.get() {
            let found = link.identify(*lun).await?;
            if !expected.is_same_lun(&found) {
                // A controller that is starting may not have its LUNs yet.
                let is_its_target = |port: &TargetPort| port.target == link.port.target;
                let is_starting = !found.has_lun
                    && session.all_paths().iter().any(|path| path.port.borrow().iter().any(is_its_target));
                self.stranger.replace((!is_starting).then_some(found));
                return Err(io::Error::other(
                    "it is not the same disk as was first reached; check the URL, or bring that one back",
                ));
            }
            controller = found.controller;
        }
        if !self.claim_port(session, &link)? {
            return Ok(None);
        }
        self.controller.set(controller);
        let read = async || link.ask(session.lun(), &keys::read_reservation()).await;
        let relies = || session.fence.get() == Fence::ReliedOn;
        // LIO saves its registrations at each change, and would leave out a sentinel that has not been woken.
        let may_change = session.may_lose_any_registration() && session.standing.borrow().needs_admission();
        if (relies() || may_change) && !session.find_reservation(read).await? && relies() {
            session.fence.set(Fence::Lost);
            session.update();
            return Ok(None);
        }
        Ok(Some(link))
    }

    /// Makes sure that `link` has reached this path's target port. If it has reached another, its address
    /// goes to that port's path. False if this path had no port yet, and so has nothing left.
    fn claim_port(self: &Rc<Self>, session: &Rc<Session>, link: &Link) -> io::Result<bool> {
        let is_new = self.port.borrow().is_none();
        match session.path_to(&link.port, self).or_else(|| is_new.then(|| self.clone())) {
            Some(owner) if Rc::ptr_eq(&owner, self) => {
                self.port.replace(Some(link.port.clone()));
                return Ok(true);
            }
            Some(owner) => owner.portal.add_address(link.address),
            None => session.add_path(self.portal.sibling(link.address), Some(link.port.clone()), None),
        }
        if !is_new {
            let group = link.port.group;
            return Err(io::Error::other(format!(
                "another target port, in portal group {group}, answers there now"
            )));
        }
        session.forget_path(self);
        session.update();
        Ok(false)
    }
}

/// Waits for `pause`, but not for so long that the node's heartbeat would be missed.
async fn stay_away(session: &Session, pause: Duration) {
    sleep(pause.min(RESPITE_MAX_ON_THE_ONLY_PATH)).await;
    if let Some(rest) = pause.min(RESPITE_MAX).checked_sub(RESPITE_MAX_ON_THE_ONLY_PATH) {
        allmend_env::pause_for(rest, session.until(|| !session.has_carrier())).await;
    }
}

async fn outlast_first_login() {
    for _ in 0..FIRST_LOGIN_PARTS {
        sleep(FIRST_LOGIN_MAX / FIRST_LOGIN_PARTS).await;
    }
}
