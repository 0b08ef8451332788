//! The one task that changes this node's registrations. It admits paths, drains lost ones, and unregisters.
//!
//! SCSI would let a fenced initiator register again. So a path first registers as a candidate, and takes the
//! node's key only if it then still finds an older registration of the family (see `keys`). Each later change
//! of its key is conditional on the key before. Hence, **once a list of the keys has shown none of the family,
//! no path of this node writes again,** unless the volume shows that nobody has begun to fence it. That counts only
//! for a node that was short of a path, whose last registration the array may have lost.
//!
//! A write that was in flight on a lost path may land at any time. To *drain* it, the node fences its own
//! other paths from one that works. `journal/decisions/multipath.md` has the argument, and `tools/models/paths.pml` checks it.
//!
//! A drain takes a path's registration at once, and then waits for its writes. No fencer's preemption would wait for
//! those, and a fencer trusts that if it finds the plain key. So **no path takes the plain key while a write may be
//! outstanding on a path without a registration.** The fencer finds a draining key or none, and resets the unit.
//! Since an array may give an older key back, a node with a slot also says so on the volume (see `drain_mark`).

use std::rc::Rc;
use std::time::Duration;

use allmend_env::{Instant, failpoint, now, pause_for, reached, sleep, timeout};

use crate::alua::Access;
use crate::keys::Proof;
use crate::path::{Path, State};
use crate::queue::{Reply, Request};
use crate::session::Session;
use crate::vendor::Vendor;
use crate::{Error, Result, keys};

/// The pause after a step that a lost connection, or a path that was not ready, cut short.
const RETRY_PAUSE: Duration = Duration::from_millis(20);
/// The pause before a path is tried again whose registration the disk has rejected, as when its table is full.
const REJECTED_PAUSE: Duration = Duration::from_secs(2);

/// A draining path that has not logged in again by then gives up its drain, so that another can take over.
const RELOGIN_MAX: Duration = Duration::from_secs(1);

/// A drain that takes longer is logged, since callers have waited for it.
const SLOW_DRAIN: Duration = Duration::from_secs(1);

/// How the session stands with the disk's reservation.
#[derive(Clone, Default, PartialEq, Eq)]
pub(crate) enum Standing {
    /// It has no key, or has given it up. The disk alone decides what it may do.
    #[default]
    Keyless,
    /// It has a key, and no path has been admitted under it yet.
    Founding,
    /// The disk would not register the key.
    Rejected(Error),
    Registered,
    Leaving,
    /// Its key has been preempted. It sends no write again.
    Fenced,
}

impl Standing {
    /// Whether only admitted paths may carry commands.
    pub fn needs_admission(&self) -> bool {
        matches!(self, Standing::Founding | Standing::Registered | Standing::Leaving)
    }
}

/// What is known of one path's registration.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Registration {
    /// It has neither the node's key nor its draining key.
    Absent,
    /// The same, because the disk would not have it. It is tried again at that time.
    Rejected { retry_at: Instant },
    /// It has had the node's key without a break since then.
    Admitted { since: Instant },
    /// It had, until it logged in again or met a conflict. `was_refused` if a write did.
    Questioned { since: Instant, was_refused: bool },
    /// It has its draining key.
    Draining,
    /// It may have any key of the family, or none.
    Unknown,
}

impl Path {
    pub fn is_admitted(&self) -> bool {
        matches!(self.registration.get(), Registration::Admitted { .. })
    }

    pub fn is_draining(&self) -> bool {
        self.registration.get() == Registration::Draining
    }

    /// Has the registrar look at the path before it carries anything more.
    pub fn question_registration(&self, is_refused: bool) {
        self.registration.update(|registration| match registration {
            Registration::Admitted { since } => Registration::Questioned { since, was_refused: is_refused },
            Registration::Questioned { since, was_refused } => {
                Registration::Questioned { since, was_refused: was_refused || is_refused }
            }
            Registration::Draining => Registration::Unknown,
            other => other,
        });
    }

    fn may_be_registered(&self) -> bool {
        !matches!(self.registration.get(), Registration::Absent | Registration::Rejected { .. })
    }

    fn may_have_writes(&self) -> bool {
        self.doubts.borrow().oldest.is_some() || (self.has_written.get() && self.state.get() != State::Down)
    }

    /// Whether the registrar has anything left to do before the path can carry commands.
    pub fn awaits_admission(&self) -> bool {
        let is_waiting = match self.registration.get() {
            Registration::Admitted { .. } | Registration::Draining => false,
            Registration::Rejected { retry_at } => retry_at <= now(),
            _ => true,
        };
        is_waiting && self.is_up() && self.access.get() != Access::Unavailable
    }
}

/// What the registrar does next, and on which path.
enum Step {
    Admit(Rc<Path>),
    Drain(Rc<Path>),
    Retire(Rc<Path>),
    ClearMark(Rc<Path>),
    Unregister(Rc<Path>),
}

pub(crate) struct Registrar {
    session: Rc<Session>,
    key: u64,
    /// Whether an attempt to unregister has been made, which would explain a missing key.
    has_tried_to_leave: bool,
    /// Counts the steps that failed, so that a path that keeps failing does not hold up the others.
    setbacks: usize,
}

impl Registrar {
    /// Looks after the registrations under `key` until that is gone, or the session is closed.
    pub async fn run(session: Rc<Session>, key: u64) {
        let mut registrar =
            Registrar { session: session.clone(), key, has_tried_to_leave: false, setbacks: 0 };
        while !session.closed.get() && session.standing.borrow().needs_admission() {
            let outcome = match registrar.next_step() {
                Some(Step::Admit(path)) => registrar.admit(&path).await,
                Some(Step::Drain(path)) if session.marker.must_say(true) => {
                    session.write_mark(&path, true).await
                }
                Some(Step::ClearMark(path)) => session.write_mark(&path, false).await,
                Some(Step::Drain(path)) => registrar.drain(&path).await,
                Some(Step::Retire(path)) => session.retire(&path, key).await,
                Some(Step::Unregister(path)) => registrar.unregister(&path).await,
                None => {
                    registrar.idle().await;
                    continue;
                }
            };
            session.update();
            if let Err(error) = outcome {
                tracing::debug!("a change of registration was cut short: {error}");
                registrar.setbacks += 1;
                sleep(RETRY_PAUSE).await;
            }
        }
    }

    fn next_step(&self) -> Option<Step> {
        let mut paths = self.session.paths.borrow().clone();
        let first = self.setbacks % paths.len();
        paths.rotate_left(first);
        let find = |fits: &dyn Fn(&Path) -> bool| paths.iter().find(|path| fits(path)).cloned();
        let marker = &self.session.marker;
        let can_mark = |path: &Path| !marker.must_say(true) || marker.can_use(path);
        // A path that came after a fence had begun could take a key, and its held writes, from under the fencer.
        let may_preempt = |path: &Path| path.is_up() && self.session.is_vetted(path) && can_mark(path);
        if let Some(path) =
            find(&|path| path.is_draining() && may_preempt(path) && !self.must_hand_over(path))
        {
            return Some(Step::Drain(path));
        }
        let is_leaving = self.is(&Standing::Leaving);
        let must_go = |path: &Path| {
            let doubts = path.doubts.borrow();
            let is_wanted_gone = !doubts.commands.is_empty()
                || path.was_seen_draining.get()
                || ((is_leaving || path.is_surplus.get()) && path.may_be_registered());
            // In standby a path cannot be vetted, and so cannot go on with its drain. Its key must go even with nothing
            // in doubt, since a fencer that found it would reset the unit.
            let is_stuck = path.is_draining() && !path.access.get().is_active();
            let is_out = !path.is_up() || path.access.get() == Access::Unavailable;
            (is_stuck || (is_wanted_gone && is_out)) && doubts.drain_at <= now()
        };
        let is_working =
            |path: &Path| path.is_up() && path.is_admitted() && path.access.get() != Access::Unavailable;
        let drainer = find(&|path| is_working(path) && may_preempt(path) && !path.is_surplus.get());
        // A node that leaves takes no new registration, unless it lacks a path that can take away those of the others.
        let wants_more_paths = !is_leaving || drainer.is_none();
        if let Some(path) = drainer.filter(|_| find(&must_go).is_some()) {
            return Some(Step::Drain(path));
        }
        if let Some(path) = find(&|path| self.session.can_retire(path)) {
            return Some(Step::Retire(path));
        }
        match find(&is_working) {
            // It keeps every path that works for as long as another cannot give up its own registration.
            Some(path)
                if is_leaving && find(&|path| path.may_be_registered() && !is_working(path)).is_none() =>
            {
                Some(Step::Unregister(path))
            }
            _ => find(&|path| path.awaits_admission() && (path.may_be_registered() || wants_more_paths))
                .map(Step::Admit)
                .or_else(|| {
                    let writer = find(&|path| {
                        is_working(path) && self.session.is_vetted(path) && marker.can_use(path)
                    });
                    writer.filter(|_| self.session.may_clear_mark()).map(Step::ClearMark)
                }),
        }
    }

    /// Waits for a change, or for the time at which a path is due for a drain or for another try.
    async fn idle(&self) {
        let due = |path: &Rc<Path>| match path.registration.get() {
            Registration::Rejected { retry_at } => retry_at,
            _ => path.doubts.borrow().drain_at,
        };
        let mark_due = self.session.marker.retry_at.get();
        let due = self
            .session
            .paths
            .borrow()
            .iter()
            .map(due)
            .chain(mark_due)
            .filter(|due| *due + RETRY_PAUSE > now())
            .min();
        let changed = self.session.changed.notified();
        match due {
            Some(due) => pause_for(due.saturating_duration_since(now()).max(RETRY_PAUSE), changed).await,
            None => changed.await,
        }
    }

    /// Finds out whether `path` has the node's key, and gives it the key if it has not.
    async fn admit(&self, path: &Path) -> Result<()> {
        let Registrar { session, key, .. } = self;
        let login = path.logins.get();
        if self.is(&Standing::Founding) {
            return self.register(path).await;
        }
        let listed = self.read_keys(path).await?;
        let stands = keys::vouch_for(&listed, *key)
            || (self.is_short_of_a_path() && session.is_unfenced(path).await?);
        if !stands {
            self.conclude_fenced();
            return Ok(());
        }
        if listed.contains(&keys::draining(*key, path.number)) {
            path.registration.set(Registration::Draining);
            return Ok(());
        }
        if path.may_be_registered() {
            let expected = session.paths.borrow().iter().filter(|path| path.may_be_registered()).count();
            let all_are_listed = listed.iter().filter(|listed| *listed == key).count() >= expected;
            let (since, is_plain) = match path.registration.get() {
                Registration::Questioned { since, was_refused } => {
                    (Some(since), all_are_listed && !was_refused)
                }
                _ => (None, false),
            };
            if is_plain || self.change_key(path, *key, *key).await? {
                note_as_of(path, login, Registration::Admitted { since: since.unwrap_or_else(now) });
                return Ok(());
            }
            if since.is_some() {
                reached("a path had lost its registration");
                tracing::warn!(
                    "the disk has lost the registration of the path at {}; this is no fence",
                    path.portal
                );
            }
            path.registration.set(Registration::Absent);
        }
        if path.has_written.get() {
            // A write that is still on its way must not land under a candidate's registration.
            path.hang_up();
            return Ok(());
        }
        self.register(path).await
    }

    /// Registers `path` as a candidate, proves that the node has not been fenced, and gives it the node's key.
    /// If that could hide a write from a fencer, it gets its draining key instead.
    async fn register(&self, path: &Path) -> Result<()> {
        let (key, candidate, login) = (self.key, keys::candidate(self.key), path.logins.get());
        let (is_first, is_short) = (self.is(&Standing::Founding), self.is_short_of_a_path());
        failpoint("iscsi.admit.before_register").await;
        if !path.is_in_login(login) {
            return Err(Error::Closed);
        }
        if let Err(error) = self.send(path, keys::register(candidate)).await {
            return self.note_rejection(path, error);
        }
        path.registration.set(Registration::Unknown);
        failpoint("iscsi.admit.after_register").await;
        let listed = if is_first { vec![key] } else { self.read_keys(path).await? };
        if !keys::vouch_for(&listed, key) {
            // A fence that begins after this reading finds the candidate, and removes it.
            if !(is_short && self.session.is_unfenced(path).await?) {
                reached("a candidate found that its node had been fenced");
                let _ = self.change_key(path, candidate, 0).await;
                self.conclude_fenced();
                return Ok(());
            }
            reached("a node had lost its last registration");
            tracing::warn!(
                "the disk has lost this node's last registration; its slot shows no fence, so it goes on"
            );
        }
        failpoint("iscsi.admit.after_proof").await;
        let must_drain = !keys::are_at_rest(&listed, key)
            && self.session.paths.borrow().iter().any(|other| other.may_have_writes());
        let new_key = if must_drain { keys::draining(key, path.number) } else { key };
        if self.session.has_given_up()
            || !path.is_in_login(login)
            || !self.change_key(path, candidate, new_key).await?
        {
            return Err(Error::Fenced);
        }
        if is_first {
            self.session.standing.replace(Standing::Registered);
        }
        // What vouched for it may be a key that the array has brought back, or one that a fencer has taken since.
        self.session.require_vetting(path);
        let registration =
            if must_drain { Registration::Draining } else { Registration::Admitted { since: now() } };
        note_as_of(path, login, registration);
        Ok(())
    }

    fn note_rejection(&self, path: &Path, error: Error) -> Result<()> {
        match error {
            Error::Closed => {
                path.registration.set(Registration::Unknown);
                return Err(error);
            }
            _ if self.is(&Standing::Founding) => _ = self.session.standing.replace(Standing::Rejected(error)),
            _ if matches!(path.registration.get(), Registration::Rejected { .. }) => {}
            _ => tracing::warn!("cannot register the path at {}: {error}", path.portal),
        }
        path.registration.set(Registration::Rejected { retry_at: now() + REJECTED_PAUSE });
        Ok(())
    }

    /// Fences all the node's other paths from `path`, and sends again what was in doubt on them.
    async fn drain(&self, path: &Path) -> Result<()> {
        let (session, key, draining) = (&*self.session, self.key, keys::draining(self.key, path.number));
        let others =
            || session.paths.borrow().clone().into_iter().filter(|other| other.number != path.number);
        let (login, before) = (path.logins.get(), path.registration.replace(Registration::Unknown));
        session.update();
        let since = match before {
            Registration::Admitted { since } if self.change_key(path, key, draining).await? => Some(since),
            Registration::Draining => None,
            _ => return Err(Error::Fenced),
        };
        // Meanwhile the path carries on: the array may take a minute over one write.
        note_as_of(path, login, Registration::Draining);
        session.update();
        failpoint("iscsi.drain.after_mark").await;
        for other in others().filter(|other| other.may_be_registered()) {
            other.registration.set(Registration::Unknown);
            other.hang_up();
        }
        session.update();
        session.until(|| others().all(|other| other.state.get() != State::HangingUp)).await;

        // A fencer that took a path's key before us would be waiting for the same writes, and our own
        // preemption would not. That needs this path to have got its key later, or another to get it late.
        let is_covered = |other: Rc<Path>| {
            let doubts = other.doubts.borrow();
            !doubts.registration
                && doubts.becoming_plain.is_none()
                && doubts.oldest.is_none_or(|sent| since.is_some_and(|since| since <= sent))
        };
        let are_covered = others().all(is_covered);
        let began = now();
        let evicted = async {
            let send = async |request| self.ask_in_drain(path, request).await;
            // A change to the plain key that was lost with its connection could bring that back while we wait for a
            // third path's write. It fails once the key that it starts from is gone.
            if others().count() > 1 {
                for old in others().filter_map(|other| other.doubts.borrow().becoming_plain) {
                    reached("a drain forestalled a lost change of key");
                    keys::preempt(&send, draining, old).await?;
                }
            }
            keys::evict(send, draining, key).await
        };
        let proof = evicted.await.inspect_err(|_| path.question_registration(false))?;
        let proof = if are_covered && self.trusts_preemptions() { proof } else { Proof::None };
        failpoint("iscsi.drain.after_preempt").await;
        if session.has_given_up() {
            return Err(Error::Fenced);
        }
        let has_doubts = || others().any(|other| other.doubts.borrow().oldest.is_some());
        if proof != Proof::Whole && has_doubts() {
            reached("a drain needed a reset");
            // A fencer leaves its note before it takes a key. With no note, it was the array that lost the
            // registration, and the path's commands with it.
            let was_lost =
                async || proof == Proof::UnlessTakenByAnother && session.is_unfenced(path).await == Ok(true);
            // A new login ends a path's writes too. But a node that has given up has only forgotten them.
            let has_other_proof = async || was_lost().await || !(has_doubts() || session.has_given_up());
            tokio::select! {
                biased;
                reset = session.reset_unit(has_other_proof) => reset?,
                error = self.keep_draining(path) => return Err(error),
            }
        }
        for other in others() {
            other.registration.set(Registration::Absent);
            other.end_doubts(session);
        }
        session.paths.borrow().iter().for_each(|path| path.was_seen_draining.set(false));
        reached("a lost path was drained");
        if began.elapsed() > SLOW_DRAIN {
            tracing::warn!("the disk took {:.1?} to end the writes of a lost path", began.elapsed());
        }
        session.stats.borrow_mut().failovers += 1;
        let registration = match self.change_key(path, draining, key).await {
            Ok(true) => Registration::Admitted { since: now() },
            _ => Registration::Unknown,
        };
        note_as_of(path, login, registration);
        Ok(())
    }

    /// Sends one command of the drain by `path`, and ends the doubts if its answer is a proof by itself.
    ///
    /// With only one other path, a preemption that is answered GOOD has taken that path's registration. And a path
    /// cannot have registered anew since its writes were sent, for that takes a login, which would have ended them.
    /// So it does not matter how often the drain was cut short before, or is afterwards.
    async fn ask_in_drain(&self, path: &Path, request: Request) -> Reply {
        let is_preemption = keys::is_preemption(&request);
        let reply = self.session.ask(path, request).await;
        let mut others = self.session.paths.borrow().clone();
        others.retain(|other| other.number != path.number);
        if let [other] = &others[..]
            && is_preemption
            && self.trusts_preemptions()
            && reply.result.is_ok()
        {
            other.end_doubts(&self.session);
        }
        reply
    }

    /// Lets `path` carry on under its draining key after each new login, which a reset calls for. It changes no
    /// key, and ends only if the path is lost, no longer has that one, or must hand the drain over.
    async fn keep_draining(&self, path: &Path) -> Error {
        let session = &self.session;
        while session.until(|| !path.is_draining() || self.must_hand_over(path)).await && !path.is_draining()
        {
            if timeout(RELOGIN_MAX, session.until(|| path.is_up())).await != Ok(true) {
                break;
            }
            let login = path.logins.get();
            match self.read_keys(path).await {
                Ok(listed) if listed.contains(&keys::draining(self.key, path.number)) => {
                    note_as_of(path, login, Registration::Draining);
                    session.update();
                }
                Ok(_) => return Error::Fenced,
                Err(_) if path.is_in_login(login) => break,
                Err(_) => {}
            }
        }
        Error::Closed
    }

    /// Whether `path` can carry nothing while a write is in doubt, and a third one could if it were admitted.
    fn must_hand_over(&self, path: &Path) -> bool {
        let paths = self.session.paths.borrow();
        let could_carry = |other: &Rc<Path>| {
            let is_rejected = matches!(other.registration.get(), Registration::Rejected { .. });
            other.is_up() && other.access.get().is_active() && !is_rejected
        };
        !path.access.get().is_active()
            && paths.iter().any(|other| other.doubts.borrow().oldest.is_some())
            && paths.iter().any(could_carry)
    }

    async fn unregister(&mut self, path: &Path) -> Result<()> {
        self.has_tried_to_leave = true;
        path.registration.set(Registration::Unknown);
        self.session.update();
        match self.session.ask(path, keys::change_key(self.key, 0)).await {
            reply if reply.result.is_ok() => path.registration.set(Registration::Absent),
            reply => {
                self.has_tried_to_leave = reply.reissued;
                return reply.result.map(drop);
            }
        }
        if !self.session.paths.borrow().iter().any(|path| path.may_be_registered()) {
            self.session.standing.replace(Standing::Keyless);
        }
        Ok(())
    }

    /// Whether one controller's loss could have taken all the node's registrations. If every path and every controller had
    /// one, only a preemption explains that none has, except on LIO.
    fn is_short_of_a_path(&self) -> bool {
        let had_the_key = |path: &Rc<Path>| {
            matches!(path.registration.get(), Registration::Admitted { .. } | Registration::Questioned { .. })
        };
        let paths = self.session.paths.borrow();
        let is_beside_one = |other: &Rc<Path>| paths.iter().any(|path| path.controller == other.controller);
        let was_everywhere =
            paths.iter().all(had_the_key) && self.session.all_paths().iter().all(is_beside_one);
        !self.has_tried_to_leave && (self.session.may_lose_any_registration() || !was_everywhere)
    }

    /// Whether a drain can do without a reset. On LIO and FreeBSD it comes only when the lost path's writes have been waited out.
    fn trusts_preemptions(&self) -> bool {
        self.session.vendor.get() != Vendor::Unknown
    }

    fn conclude_fenced(&self) {
        self.session.standing.replace(if self.has_tried_to_leave {
            Standing::Keyless
        } else {
            Standing::Fenced
        });
    }

    fn is(&self, standing: &Standing) -> bool {
        *self.session.standing.borrow() == *standing
    }

    async fn send(&self, path: &Path, request: Request) -> Result<bytes::Bytes> {
        self.session.ask(path, request).await.result
    }

    async fn read_keys(&self, path: &Path) -> Result<Vec<u64>> {
        let listed = keys::parse_keys(&self.send(path, keys::read_keys()).await?)?;
        for path in self.session.paths.borrow().iter() {
            path.was_seen_draining.set(listed.contains(&keys::draining(self.key, path.number)));
        }
        Ok(listed)
    }

    /// False if the path's key was not `old`.
    async fn change_key(&self, path: &Path, old: u64, new: u64) -> Result<bool> {
        match self.send(path, keys::change_key(old, new)).await {
            Err(Error::Fenced) => Ok(false),
            Err(Error::Closed) if new == self.key && old != new && path.state.get() == State::Down => {
                path.doubts.borrow_mut().becoming_plain = Some(old);
                Err(Error::Closed)
            }
            other => other.map(|_| true),
        }
    }
}

/// Notes what `path` was found to have in `login`. After a later login it must be asked again.
fn note_as_of(path: &Path, login: u64, registration: Registration) {
    path.registration.set(registration);
    if !path.is_in_login(login) {
        path.question_registration(false);
    }
}
