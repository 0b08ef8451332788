//! The session outlives its connections. It gives each command a path, and decides which answers are final.
//!
//! A command that changes anything is sent again only after its last attempt has been answered, or has been
//! ended by a new login on the same path or by a drain from another (see `registrar`). So once a caller has
//! its answer, no copy of the command is left anywhere.
//!
//! Commands go only to the *carriers*: the paths that are logged in, admitted, vetted, and best by ALUA. While
//! there is none, they wait here for as long as it takes. `vetting` has the one exception.

use std::cell::{Cell, OnceCell, RefCell};
use std::collections::{BTreeSet, VecDeque};
use std::rc::Rc;
use std::time::Duration;

use allmend_env::Instant;
use bytes::Bytes;
use tokio::sync::Notify;

use crate::alua::Access;
use crate::choice::Choice;
use crate::drain_mark::Marker;
use crate::identity::Identity;
use crate::lost_writes::LostWrites;
use crate::path::Path;
use crate::queue::{Command, Effect, Lane, Reply, Request};
use crate::registrar::Standing;
use crate::reset::Resets;
use crate::turns::Turns;
use crate::vendor::Vendor;
use crate::vetting::{HeartbeatSwap, Heeded};
use crate::wire::scsi::{Sense, sense_key, status};
use crate::{Error, Stats, keys};

const BUSY_PAUSE: Duration = Duration::from_millis(5);
/// That pause doubles while the disk keeps turning a command away, up to 320 ms.
const BUSY_DOUBLINGS_MAX: u32 = 6;
/// A place in a full queue goes to whoever asks next. So heartbeats and their like ask far more often than other commands,
/// until it looks like an outage.
const HURRIED_PAUSE: Duration = Duration::from_millis(1);
const HURRY_MAX: Duration = Duration::from_secs(2);
const NOT_READY_PAUSE: Duration = Duration::from_millis(100);
/// An I/O error is final after this many attempts, which take about an eighth of a second.
const FAILURES_MAX: u32 = 7;
/// A write that is refused this often, each time on a path that was found registered, is refused for good.
const CONFLICTS_MAX: u32 = 8;

/// What the reservation is to a session.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub(crate) enum Fence {
    #[default]
    Unneeded,
    ReliedOn,
    /// It was relied on, and found missing. A disk without it takes anybody's writes, even those of a node
    /// that was fenced. So nothing is sent again, even if it comes back.
    Lost,
}

/// What the handles on a disk share with its paths.
#[derive(Default)]
pub(crate) struct Session {
    /// The paths in use. `choice` has the others.
    pub paths: RefCell<Vec<Rc<Path>>>,
    pub choice: Choice,
    /// In the order of their controllers, and so in the same order on every node.
    carriers: RefCell<Vec<Rc<Path>>>,
    /// While there is none, the path that would be the first if it were not outrun.
    outrun: RefCell<Option<Rc<Path>>>,
    /// The paths that have carried in this epoch, and now wait only for their vetting. See [`Self::note_flush`].
    resting: RefCell<Vec<Rc<Path>>>,
    pub heartbeat: HeartbeatSwap,
    /// The commands that wait for a carrier.
    parked: RefCell<VecDeque<Command>>,
    /// Counts the ordinary commands, so that equally loaded carriers take turns.
    turn: Cell<usize>,
    /// Notified at each [`Self::update`].
    pub changed: Notify,
    pub closed: Cell<bool>,
    /// Until then a lost connection or a refused login is to be expected, and no cause for a warning.
    pub on_trial_until: Cell<Instant>,
    /// Rises whenever the disk may have lost its cache.
    pub epoch: Cell<u64>,
    pub lost_writes: LostWrites,
    /// How many reads and writes have succeeded.
    pub transfers: Cell<u64>,
    /// When the last of those was answered.
    pub served_at: Cell<Instant>,
    /// Until when nothing more is logged of commands that are turned away.
    pub quiet_until: Cell<Instant>,
    /// The LUN's number, and what the first portal to answer said of it.
    pub identity: OnceCell<(u64, Identity)>,
    pub vendor: Cell<Vendor>,
    pub fence: Cell<Fence>,
    /// The initiator names under which the disk has listed the sentinel.
    pub sentinel_names: RefCell<BTreeSet<String>>,
    pub standing: RefCell<Standing>,
    pub witnesses: RefCell<Vec<Heeded>>,
    /// Whether one of those has shown that the disk was put back to a snapshot.
    pub was_put_back: Cell<bool>,
    /// Whether one that may be slow is being read. Plain writes wait for that.
    pub awaits_slow_witness: Cell<bool>,
    pub marker: Marker,
    pub resets: Resets,
    pub turns: Turns,
    /// See [`Device::assume_all_take_turns`](allmend_device::Device::assume_all_take_turns).
    pub all_take_turns: Cell<bool>,
    pub stats: RefCell<Stats>,
}

impl Session {
    /// Queues the command at once. The future only waits for its end.
    pub fn submit(&self, lun: u64, lane: Lane, request: Request) -> impl Future<Output = Reply> + use<> {
        let (command, reply) = self.command(lun, lane, request);
        self.route(command, Queueing::Last);
        reply
    }

    /// Queues an urgent command that is sent only while `path` is a carrier in this `login`. Otherwise the result is
    /// [`Error::Closed`], which unlike that of [`Self::ask`] comes only when the command can no longer take effect.
    pub fn submit_in_login(
        &self,
        path: &Path,
        login: u64,
        request: Request,
    ) -> impl Future<Output = Reply> + use<> {
        let (mut command, reply) = self.command(self.lun(), Lane::Urgent, request);
        command.bound_to = Some((path.number, login));
        self.route(command, Queueing::Last);
        reply
    }

    /// Queues a copy of the command on each carrier. If one of them is lost first, its copy goes to another.
    pub fn submit_to_all(
        &self,
        lun: u64,
        lane: Lane,
        request: &Request,
    ) -> Vec<impl Future<Output = Reply> + use<>> {
        self.note_flush(request);
        let carriers = self.carriers.borrow();
        let submit = |index| {
            let (command, reply) = self.command(lun, lane, request.clone());
            match carriers.get(index).filter(|_| self.refusal(&command).is_none()) {
                Some::<&Rc<Path>>(path) => path.push(command, Queueing::Last),
                None => self.route(command, Queueing::Last),
            }
            reply
        };
        (0..carriers.len().max(1)).map(submit).collect()
    }

    /// Sends a command on `path`, be it a carrier or not, and only in its present login. If that ends first,
    /// or the path is not ready, the result is [`Error::Closed`].
    pub fn ask(&self, path: &Path, request: Request) -> impl Future<Output = Reply> + use<> {
        let (mut command, reply) = self.command(self.lun(), Lane::Urgent, request);
        command.only_in_login = Some(path.logins.get());
        self.retry(path, command);
        reply
    }

    fn command(
        &self,
        lun: u64,
        lane: Lane,
        request: Request,
    ) -> (Command, impl Future<Output = Reply> + use<>) {
        self.stats.borrow_mut().commands += 1;
        Command::new(lun, lane, request)
    }

    pub fn lun(&self) -> u64 {
        self.identity.get().map_or(0, |&(lun, _)| lun)
    }

    /// Spares count, since they can take over.
    pub fn has_several_paths(&self) -> bool {
        self.paths.borrow().len() + self.choice.spares.borrow().len() > 1
    }

    pub fn has_carrier(&self) -> bool {
        !self.carriers.borrow().is_empty()
    }

    /// The first carrier, or else the path that is outrun.
    pub fn urgent_path(&self) -> Option<Rc<Path>> {
        self.carriers.borrow().first().or(self.outrun.borrow().as_ref()).cloned()
    }

    pub fn is_carrier(&self, path: &Rc<Path>) -> bool {
        self.carriers.borrow().iter().any(|carrier| Rc::ptr_eq(carrier, path))
    }

    /// Whether it will never write again. It then forgets its doubts, though those writes may still land.
    pub fn has_given_up(&self) -> bool {
        self.closed.get() || self.fence.get() == Fence::Lost || *self.standing.borrow() == Standing::Fenced
    }

    /// Why the command must not be sent at all, if it must not.
    fn refusal(&self, command: &Command) -> Option<Error> {
        if self.closed.get() {
            return Some(Error::Closed);
        }
        let is_fenced =
            command.request.effect().needs_registration() && *self.standing.borrow() == Standing::Fenced;
        (is_fenced || self.fence.get() == Fence::Lost).then_some(Error::Fenced)
    }

    /// Urgent commands all take the first carrier. So the heartbeats of a farm stop and resume together, and
    /// no node takes a controller's trouble for another node's death. The rest take the least loaded.
    fn route(&self, mut command: Command, queueing: Queueing) {
        if let Some(error) = self.refusal(&command) {
            return command.finish(Err(error));
        }
        self.note_flush(&command.request);
        let (carriers, outrun) = (self.carriers.borrow(), self.outrun.borrow());
        let path = if let Some((number, login)) = command.bound_to {
            match carriers.iter().find(|path| path.number == number && path.is_in_login(login)) {
                None => return command.finish(Err(Error::Closed)),
                path => path,
            }
        } else if self.must_wait_for_a_witness(&command.request) {
            None
        } else if outrun.is_some() && self.may_go_unvetted(&command) {
            outrun.as_ref()
        } else if command.lane == Lane::Urgent || carriers.len() < 2 {
            carriers.first()
        } else {
            self.turn.update(|turn| (turn + 1) % carriers.len());
            let in_turn = carriers.iter().cycle().skip(self.turn.get()).take(carriers.len());
            in_turn.min_by_key(|path| path.queue.borrow().load_bytes())
        };
        if let Some(path) = path.filter(|_| command.request.effect() == Effect::ChangesReservations) {
            keys::name_sender(&mut command.request, path.is_draining().then_some(path.number));
        }
        match (path, queueing) {
            (Some(path), _) => path.push(command, queueing),
            (None, Queueing::Last) => self.parked.borrow_mut().push_back(command),
            (None, Queueing::First) => self.parked.borrow_mut().push_front(command),
        }
    }

    /// A pause of this process loses no cache, so it need not end the epoch. But a flush that may pass a resting path by does.
    fn note_flush(&self, request: &Request) {
        if request.effect() == Effect::Flushes && self.may_pass_a_path_by() {
            self.resting.take();
            self.epoch.update(|epoch| epoch + 1);
        }
    }

    fn may_pass_a_path_by(&self) -> bool {
        !self.resting.borrow().is_empty() && self.has_several_paths()
    }

    /// Waits until a flush would reach every path that has carried in this epoch, unless they are outrun.
    pub async fn outlast_rests(&self) {
        self.until(|| !self.may_pass_a_path_by() || self.outrun.borrow().is_some()).await;
    }

    /// Sends again a command whose last attempt, on `path`, can no longer take effect.
    pub fn reissue(&self, path: &Path, command: Command) {
        self.stats.borrow_mut().retries += 1;
        self.retry(path, command);
    }

    fn retry(&self, path: &Path, command: Command) {
        match command.only_in_login {
            None => self.route(command, Queueing::First),
            Some(login) if path.is_in_login(login) && !self.closed.get() => {
                path.push(command, Queueing::Last)
            }
            Some(_) => command.finish(Err(Error::Closed)),
        }
    }

    /// Chooses the carriers afresh, and moves the commands that wait. Call it after any change to a path, to
    /// the standing or to the fence.
    pub fn update(&self) {
        let paths = self.paths.borrow().clone();
        let is_over = self.closed.get() || self.fence.get() == Fence::Lost;
        let needs_admission = self.standing.borrow().needs_admission();
        let is_fit = |path: &&Rc<Path>| {
            let may_write = path.is_admitted() || path.is_draining() || !needs_admission;
            !is_over && path.is_up() && path.access.get().is_active() && may_write && !path.is_surplus.get()
        };
        let is_usable = |path: &&Rc<Path>| is_fit(path) && path.vetting.has_passed();
        let best = paths.iter().filter(is_usable).map(|path| path.access.get()).min();
        let mut carriers: Vec<_> =
            paths.iter().filter(is_usable).filter(|path| Some(path.access.get()) == best).cloned().collect();
        carriers.sort_by_key(|path| (path.controller.get(), path.port.borrow().clone()));
        let outrun =
            paths.iter().filter(|path| carriers.is_empty() && is_fit(path) && path.vetting.is_outrun());
        let outrun = outrun.min_by_key(|path| (path.access.get(), path.controller.get())).cloned();
        let mut former = self.carriers.replace(carriers);
        let has_changed = |was: &Rc<Path>| outrun.as_ref().is_none_or(|path| !Rc::ptr_eq(path, was));
        former.extend(self.outrun.replace(outrun.clone()).filter(has_changed));

        let mut waiting = self.parked.take();
        former.retain(|path| !self.is_carrier(path));
        for path in &former {
            waiting.extend(path.queue.borrow_mut().take_if(|command| command.only_in_login.is_none()));
        }
        former.extend(self.resting.take().into_iter().filter(|path| !self.is_carrier(path)));
        for path in former {
            let is_in_use = paths.iter().any(|it| Rc::ptr_eq(it, &path));
            if is_in_use && is_fit(&&path) && !path.vetting.has_passed() {
                self.resting.borrow_mut().retain(|it| !Rc::ptr_eq(it, &path));
                self.resting.borrow_mut().push(path);
            } else {
                // What was read there is no longer covered by a flush.
                self.epoch.update(|epoch| epoch + 1);
            }
        }
        if self.has_given_up() {
            for path in self.all_paths() {
                waiting.extend(path.queue.borrow_mut().take_if(|command| self.refusal(command).is_some()));
                waiting.extend(path.doubts.take().commands);
                path.work.notify_one();
            }
        }
        waiting.into_iter().for_each(|command| self.route(command, Queueing::Last));
        self.changed.notify_waiters();
    }

    /// Waits until `condition` holds after some [`Self::update`]. False if the session is closed first.
    pub async fn until(&self, condition: impl Fn() -> bool) -> bool {
        while !self.closed.get() && !condition() {
            self.changed.notified().await;
        }
        !self.closed.get()
    }

    pub fn close(&self) {
        self.closed.set(true);
        self.turns.close();
        self.update();
    }

    /// Hands the answer that came on `path` to the caller, or tries again.
    pub fn conclude(
        self: &Rc<Self>,
        path: &Rc<Path>,
        mut command: Command,
        status: u8,
        sense: Sense,
        data: Bytes,
    ) {
        let is_flush = command.request.effect() == Effect::Flushes;
        if is_flush && (sense.is_not_ready() || sense.key == sense_key::ABORTED_COMMAND) {
            // It may have taken the report of a lost write with it.
            self.epoch.update(|epoch| epoch + 1);
        }
        let pause = match (status, sense.key) {
            (status::GOOD, _) | (status::CHECK_CONDITION, sense_key::RECOVERED_ERROR) => {
                self.transfers.update(|count| count + u64::from(command.request.is_transfer()));
                return command.finish(Ok(data));
            }
            (status::RESERVATION_CONFLICT, _) => return self.meet_conflict(path, command),
            (status::TASK_SET_FULL | status::BUSY, _) if self.may_hurry(&command) => HURRIED_PAUSE,
            (status::TASK_SET_FULL, _) => BUSY_PAUSE,
            (status::BUSY, _) => back_off(&mut command),
            (status::TASK_ABORTED, _) | (_, sense_key::ABORTED_COMMAND) => {
                command.reissued = true;
                back_off(&mut command)
            }
            (_, sense_key::UNIT_ATTENTION) => {
                self.epoch.update(|epoch| epoch + u64::from(sense.is_reset()));
                if sense == Sense::ACCESS_STATE_CHANGED {
                    path.access_changed.notify_one();
                }
                Duration::ZERO
            }
            _ if sense.is_not_ready() && command.only_in_login.is_some() => {
                return command.finish(Err(Error::Closed));
            }
            _ if sense.is_not_ready() && self.has_several_paths() => {
                path.set_access(self, Access::Unavailable);
                path.access_changed.notify_one();
                // A controller may have begun the write before it gave way.
                command.reissued |= command.request.effect() == Effect::Writes;
                // The others get their turn first, or a command that is always refused would keep every path out of use.
                if command.refusals.is_some() { NOT_READY_PAUSE } else { Duration::ZERO }
            }
            _ if sense.is_not_ready() => NOT_READY_PAUSE,
            _ if sense == Sense::TOO_MANY_REGISTRATIONS => {
                return command.finish(Err(Error::TooManyRegistrations));
            }
            (_, sense_key::ILLEGAL_REQUEST | sense_key::MISCOMPARE) => return command.reject(sense),
            _ => {
                if is_flush {
                    self.note_lost_write(sense);
                }
                return match sense.key {
                    _ if sense == Sense::NO_SPACE => {
                        self.stats.borrow_mut().refusals_for_space += 1;
                        command.finish(Err(Error::NoSpace))
                    }
                    sense_key::DATA_PROTECT => command.reject(sense),
                    _ => self.meet_failure(path, command, sense),
                };
            }
        };
        match self.note_refusal(&mut command, status, sense) {
            Some(error) => command.finish(Err(error)),
            None => self.reissue_after(pause, path, command),
        }
    }

    /// Commits are urgent too, but they are what fills the queue.
    fn may_hurry(&self, command: &Command) -> bool {
        command.lane == Lane::Urgent
            && !self.is_plain_write(&command.request)
            && command.refused_for() < HURRY_MAX
    }

    /// The disk has answered `command` with the `sense` of an earlier write, and has not run it.
    pub fn meet_deferred_error(self: &Rc<Self>, path: &Rc<Path>, command: Command, sense: Sense) {
        if sense.key != sense_key::RECOVERED_ERROR {
            self.note_lost_write(sense);
        }
        self.meet_failure(path, command, sense);
    }

    /// Tries a `command` again that has failed with `sense`, until that is final.
    pub fn meet_failure(self: &Rc<Self>, path: &Rc<Path>, mut command: Command, sense: Sense) {
        if command.failures + 1 < FAILURES_MAX {
            command.failures += 1;
        } else if !self.may_be_outage(&mut command, sense) {
            return command.finish(Err(Error::Medium(sense.to_string())));
        }
        command.reissued = true;
        self.reissue_after(Duration::from_millis(1 << command.failures), path, command);
    }

    fn reissue_after(self: &Rc<Self>, pause: Duration, path: &Rc<Path>, command: Command) {
        if pause.is_zero() {
            return self.reissue(path, command);
        }
        let (session, path) = (self.clone(), path.clone());
        allmend_env::spawn(async move {
            allmend_env::sleep(pause).await;
            session.reissue(&path, command);
        });
    }

    /// A conflict may mean that this node is fenced, or only that the array has lost this path's
    /// registration. The registrar finds out which, and a write waits for its verdict. With one path there
    /// is no telling, so it is a fence.
    fn meet_conflict(&self, path: &Path, mut command: Command) {
        let effect = command.request.effect();
        if command.only_in_login.is_some()
            || !effect.needs_registration()
            || !self.standing.borrow().needs_admission()
            || !self.has_several_paths()
            // Most likely its victim's key is gone. The registrar could not look before the drain has ended.
            || (effect == Effect::ChangesReservations && path.is_draining())
        {
            return command.finish(Err(Error::Fenced));
        }
        path.question_registration(effect != Effect::ChangesReservations);
        self.update();
        command.conflicts += 1;
        if effect == Effect::ChangesReservations || command.conflicts == CONFLICTS_MAX {
            return command.finish(Err(Error::Fenced));
        }
        self.reissue(path, command);
    }
}

fn back_off(command: &mut Command) -> Duration {
    let pause = BUSY_PAUSE * (1 << command.deferrals);
    command.deferrals = BUSY_DOUBLINGS_MAX.min(command.deferrals + 1);
    pause
}

/// Where in a queue a command goes. One that has had its turn once goes first.
#[derive(Clone, Copy)]
pub(crate) enum Queueing {
    First,
    Last,
}
