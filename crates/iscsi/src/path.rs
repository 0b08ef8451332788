//! One way to the disk: an ISID of its own, and one portal group of the target. SCSI calls it an I_T nexus.
//!
//! A path logs in again for ever. The target must then end the old session's commands, but only those of this
//! path. So an address that now leads to another portal group is not this path any more, and is passed on.
//!
//! Before a login is used, it must show the same disk, and the reservation if the session relies on it.

use std::cell::{Cell, RefCell};
use std::collections::BTreeSet;
use std::io;
use std::rc::Rc;
use std::time::Duration;

use allmend_device::{PathState, PathStatus};
use allmend_env::{Instant, now, random, sleep};
use tokio::sync::Notify;

use crate::alua::{self, Access};
use crate::connection::Connection;
use crate::keys::{self, PATHS_MAX};
use crate::login::{Link, Portal, TargetPort};
use crate::probe;
use crate::queue::{Command, Effect, Queue};
use crate::registrar::Registration;
use crate::session::{Fence, Queueing, Session};
use crate::vetting::{self, Vetting};

const RECONNECT_PAUSE_MIN: Duration = Duration::from_millis(5);
/// Short, because the others wait only so long for a node's heartbeat once the disk is back.
const RECONNECT_PAUSE_MAX: Duration = Duration::from_millis(100);
/// While another path is up there is less hurry, and a controller may be away for hours.
const SPARE_RECONNECT_PAUSE_MAX: Duration = Duration::from_millis(500);
/// How long a new login is given to end the commands in doubt, before they are drained from another path.
const LOGIN_PATIENCE: Duration = Duration::from_millis(400);
/// A disk that loses power in the middle of a login sends no reset, and waiting the whole timeout for it can get
/// a node fenced. So an attempt is given up this soon, unless the one before it was slow too.
const FIRST_LOGIN_MAX: Duration = Duration::from_millis(2500);

pub(crate) struct Path {
    /// Its place among the session's paths, which is never given to another.
    pub number: u8,
    pub portal: Portal,
    /// Known from the first login on, or from discovery.
    pub port: RefCell<Option<TargetPort>>,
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
    /// The keys that have lacked a path in every list since its last login. `None` until there has been one.
    pub suspects: RefCell<Option<BTreeSet<u64>>>,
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
        let number = (0..PATHS_MAX).find(|&free| self.paths.borrow().iter().all(|path| path.number != free));
        let Some(number) = number else {
            return tracing::warn!("not using {portal}: there are {PATHS_MAX} paths to the disk already");
        };
        let path = Rc::new(Path {
            number,
            portal,
            port: RefCell::new(port),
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
            suspects: RefCell::default(),
            doubts: RefCell::default(),
            commands: Cell::new(0),
        });
        self.paths.borrow_mut().push(path.clone());
        allmend_env::spawn(alua::follow(self.clone(), path.clone()));
        allmend_env::spawn(vetting::keep_vetted(self.clone(), path.clone()));
        allmend_env::spawn(path.run(self.clone(), link));
        self.update();
    }

    pub fn path_to(&self, port: &TargetPort) -> Option<Rc<Path>> {
        self.paths.borrow().iter().find(|path| path.port.borrow().as_ref() == Some(port)).cloned()
    }

    /// Whether some path but `path` is logged in.
    pub fn has_alternative_to(&self, path: &Path) -> bool {
        self.paths.borrow().iter().any(|other| other.number != path.number && other.is_up())
    }
}

impl Path {
    pub fn is_up(&self) -> bool {
        self.state.get() == State::Up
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
            let (was_meant, lost) = (self.state.get() == State::HangingUp, now());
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
        self.logins.update(|logins| logins + 1);
        self.has_written.set(false);
        self.suspects.take();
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
        if session.has_several_paths() {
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

    /// Tries to log in until that succeeds. `None` if there is no point in it any more.
    async fn connect(self: &Rc<Self>, session: &Rc<Session>) -> Option<Link> {
        let (mut pause, mut reported) = (RECONNECT_PAUSE_MIN, String::new());
        let mut is_patient = self.state.get() == State::Untried;
        loop {
            if self.state.get() != State::Untried {
                // At random, so that a farm does not knock in step.
                sleep(pause / 2 + pause * (random() % 512) as u32 / 1024).await;
            }
            if session.closed.get() || session.fence.get() == Fence::Lost {
                return None;
            }
            let began = allmend_env::now();
            let outcome = match is_patient {
                true => self.log_in(session).await,
                false => allmend_env::timeout(FIRST_LOGIN_MAX, self.log_in(session))
                    .await
                    .unwrap_or_else(|_| Err(io::Error::other("the target does not answer the login"))),
            };
            is_patient = allmend_env::now() - began >= FIRST_LOGIN_MAX;
            match outcome.map_err(|error| error.to_string()) {
                Ok(link) => return link,
                Err(error) if error == reported => {}
                Err(error) => {
                    tracing::warn!("still waiting for the disk at {}: {error}", self.portal);
                    reported = error;
                }
            }
            self.portal.prefer_next_address();
            self.state.set(State::Down);
            self.doubts.borrow_mut().drain_at = Instant::ZERO;
            session.update();
            let is_spare = session.has_alternative_to(self);
            pause = (pause * 2).min(if is_spare { SPARE_RECONNECT_PAUSE_MAX } else { RECONNECT_PAUSE_MAX });
        }
    }

    /// Logs in, and checks what answers. `None` if this path is never to be used again.
    async fn log_in(self: &Rc<Self>, session: &Rc<Session>) -> io::Result<Option<Link>> {
        let mut link = self.portal.log_in().await?;
        // Another disk at the same address has no fence against us, and must not get our writes. Only those
        // who can log in to the disk know its serial number, so nobody else can pass for it either.
        if let Some((lun, serial)) = session.identity.get()
            && !serial.is_empty()
            && link.ask(*lun, &probe::serial_request()).await? != serial
        {
            return Err(io::Error::other(
                "what is served there now is not the same disk; bring that one back",
            ));
        }
        if !self.claim_port(session, &link)? {
            return Ok(None);
        }
        if session.fence.get() == Fence::ReliedOn
            && !keys::is_fence(&link.ask(session.lun(), &keys::read_reservation()).await?)
        {
            session.fence.set(Fence::Lost);
            session.update();
            return Ok(None);
        }
        Ok(Some(link))
    }

    /// Makes sure that `link` has reached this path's portal group. If it has reached another, its address
    /// goes to that group's path. False if this path had no group yet, and so has nothing left.
    fn claim_port(self: &Rc<Self>, session: &Rc<Session>, link: &Link) -> io::Result<bool> {
        let is_new = self.port.borrow().is_none();
        match session.path_to(&link.port) {
            Some(owner) if Rc::ptr_eq(&owner, self) => return Ok(true),
            None if is_new => {
                self.port.replace(Some(link.port.clone()));
                return Ok(true);
            }
            Some(owner) => owner.portal.add_address(link.address),
            None => session.add_path(self.portal.sibling(link.address), Some(link.port.clone()), None),
        }
        if !is_new {
            return Err(io::Error::other(format!("portal group {} answers there now", link.port.group)));
        }
        session.paths.borrow_mut().retain(|path| !Rc::ptr_eq(path, self));
        session.update();
        Ok(false)
    }
}
