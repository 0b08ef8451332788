//! Taking turns at COMPARE AND WRITE, on a disk whose own lock cannot be trusted (see `race`).
//!
//! A node that swaps there has a second registration, its *flag*. It raises that by changing its key, and then lists the
//! keys. **It has the turn if no other flag is raised,** and otherwise lowers its own and tries again. Of two that raise
//! theirs, at least one sees the other. A flag is lowered only when no swap of its turn can still land.
//!
//! A flag that stays raised is *struck* by whoever waits: he logs in under its owner's name, which the disk answers only when
//! the old session's commands have ended, and then preempts that one key. **Swaps go out only in the login that the owner had
//! before it raised the flag,** and no key is raised twice. So an owner that was only paused loses its turn and nothing else,
//! and no timeout bears on safety.
//!
//! The flag's session never writes, so no fence need cover it. `tools/models/turns.pml` checks all this, and
//! `journal/decisions/taking-turns-on-lio.md` has the other ways.

use std::cell::{Cell, RefCell};
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::rc::Rc;
use std::time::Duration;

use allmend_env::{Instant, failpoint, now, pause_for, random, reached, sleep, spawn, timeout};
use futures::future::join_all;
use tokio::sync::oneshot;

use crate::aside::Aside;
use crate::listing::{self, ListedNexus};
use crate::login::Portal;
use crate::negotiation::UNAUTHORIZED;
use crate::path::Path;
use crate::queue::{Lane, Reply, Request};
use crate::session::Session;
use crate::vendor::Vendor;
use crate::wire::scsi::Sense;
use crate::{Error, Result, keys, reinstate};

/// A flag has its owner's ISID, and its name with this added.
const NAME_SUFFIX: &str = ".turn";
/// A flag's key is one of these tags, over random bits if it is raised, and over the end of its owner's key if it is not.
const RAISED: u64 = 0xe1_7a_11 << TAIL_BITS;
const LOWERED: u64 = 0xc1_7a_11 << TAIL_BITS;
const TAIL_BITS: u32 = 40;
const TAIL: u64 = (1 << TAIL_BITS) - 1;

/// LIO may run them one by one, and the others must not take a long turn for a lost one.
const SWAPS_A_TURN_MAX: usize = 8;
/// A flag is struck after this long, and after the time that this node's own commands show a turn to take.
const PATIENCE_MIN: Duration = Duration::from_millis(300);
const PATIENCE_MAX: Duration = Duration::from_secs(10);
/// The bounds of the random pause between two looks, to which a slow disk adds.
const BACKOFF_MIN: Duration = Duration::from_millis(2);
const BACKOFF_MAX: Duration = Duration::from_millis(100);
/// The pause after a step that a lost connection cut short.
const RETRY_PAUSE: Duration = Duration::from_millis(20);
/// A flag's session that is silent for so long is opened anew.
const FLAG_SILENCE_MAX: Duration = Duration::from_secs(5);

/// One session's part in the turns.
#[derive(Default)]
pub(crate) struct Turns {
    waiting: RefCell<VecDeque<Waiting>>,
    /// Where the task that takes them keeps its state while there is none.
    idle: RefCell<Option<Taker>>,
    is_taking: Cell<bool>,
    /// Whether the disk refuses the flag's name.
    is_barred: Cell<bool>,
}

/// A swap that waits for a turn.
struct Waiting {
    request: Request,
    /// Whether an attempt in an earlier turn may have taken effect.
    reissued: bool,
    caller: oneshot::Sender<Reply>,
}

#[derive(Default)]
struct Taker {
    flag: Option<Flag>,
    /// When each of the others' flags that are raised was first seen.
    rivals: BTreeMap<u64, Instant>,
    /// How long the last listing of the keys took. That does not touch the storage.
    look_took: Duration,
    backoff: Duration,
}

struct Flag {
    /// The path whose swaps it stands for.
    owner: Rc<Path>,
    session: Option<Aside>,
    /// The key that it has or may have, unless it is surely lowered.
    raised: Option<u64>,
    /// The owner's login in which READ FULL STATUS has named it. A strike or a restart can move it past the end of that list.
    named_in: Option<u64>,
    has_warned: bool,
}

/// Whether `key` is a flag's, and so no node's.
pub(crate) fn is_flag(key: u64) -> bool {
    matches!(key & !TAIL, RAISED | LOWERED)
}

fn flags_portal(owner: &Path) -> Portal {
    let name = format!("{}{NAME_SUFFIX}", owner.portal.options().initiator_name);
    owner.portal.posing_as(name, owner.portal.isid())
}

fn lowered(owner_key: u64) -> u64 {
    LOWERED | owner_key & TAIL
}

impl Session {
    /// Whether nodes take turns on this disk.
    pub fn has_turns(&self) -> bool {
        self.vendor.get() == Vendor::Lio
    }

    /// Whether this session does.
    pub fn takes_turns(&self) -> bool {
        self.has_turns() && self.standing.borrow().needs_admission() && !self.turns.is_barred.get()
    }

    /// Finds out whether the disk has an access list that refuses the flag of a name that was given. It then refuses every
    /// name that a node draws too, so as a rule nobody takes turns.
    pub async fn try_flags_name(&self) {
        let is_given = |path: &Rc<Path>| path.is_up() && !path.portal.options().has_fresh_name();
        let Some(path) = self.all_paths().into_iter().find(is_given).filter(|_| self.has_turns()) else {
            return;
        };
        match flags_portal(&path).log_in().await {
            Ok(link) => link.log_out().await,
            Err(error) => self.turns.is_barred.set(error.kind() == UNAUTHORIZED),
        }
    }

    /// Whether the next swap must wait for a turn. The disk's lock does not cover the plain swaps of others, so a session whose
    /// flag was refused goes without turns only until it sees another's. From then on it waits for its own to be admitted.
    pub async fn needs_turn(&self) -> Result<bool> {
        if self.turns.is_barred.get() && self.all_take_turns.get() {
            let listed = keys::parse_keys(&self.send_urgently(keys::read_keys()).await.result?)?;
            self.turns.is_barred.update(|is_barred| is_barred && !listed.into_iter().any(is_flag));
        }
        Ok(self.takes_turns())
    }

    /// Sends `swap` while no other node that takes turns has one outstanding. This session is registered under `key`.
    pub async fn swap_in_turn(self: &Rc<Self>, key: u64, swap: Request) -> Reply {
        let (caller, reply) = oneshot::channel();
        self.turns.waiting.borrow_mut().push_back(Waiting { request: swap, reissued: false, caller });
        // A task of its own, since a caller may lose interest in the middle of a turn.
        if !self.turns.is_taking.replace(true) {
            spawn(take_turns(self.clone(), key));
        }
        reply.await.unwrap_or(Reply { result: Err(Error::Closed), reissued: true, sense: Sense::NONE })
    }

    /// Takes away the flag of this session, which is about to give up `key`, and those of all who have gone. The last
    /// registration would keep the reservation standing.
    pub async fn remove_flags(self: &Rc<Self>, key: u64) {
        let removal = async {
            while self.turns.is_taking.get() {
                sleep(BACKOFF_MIN).await;
            }
            self.turns.close();
            if let Ok(mut listed) =
                self.send_urgently(keys::read_keys()).await.result.and_then(|it| keys::parse_keys(&it))
            {
                listed.retain(|listed| keys::family(*listed) != key);
                remove_orphans(self.clone(), key, listed).await;
            }
        };
        // Otherwise the next node to have a turn does it.
        pause_for(FLAG_SILENCE_MAX, removal).await;
    }

    async fn send_urgently(&self, request: Request) -> Reply {
        self.submit(self.lun(), Lane::Urgent, request).await
    }
}

impl Turns {
    /// Ends the flag's session.
    pub fn close(&self) {
        self.idle.take();
    }

    fn fail_all(&self, error: &Error) {
        for Waiting { reissued, caller, .. } in self.waiting.take() {
            let _ = caller.send(Reply { result: Err(error.clone()), reissued, sense: Sense::NONE });
        }
    }
}

/// Runs until no swap waits and the flag is lowered.
async fn take_turns(session: Rc<Session>, key: u64) {
    let (turns, mut taker) = (&session.turns, session.turns.idle.take().unwrap_or_default());
    taker.backoff = Duration::ZERO;
    loop {
        let carrier = || session.paths.borrow().iter().find(|path| session.is_carrier(path)).cloned();
        session.until(|| carrier().is_some() || session.has_given_up()).await;
        let Some(path) = carrier().filter(|_| !session.has_given_up()) else {
            // Its swaps may still land, so a flag that is raised stays so.
            turns.fail_all(&if session.closed.get() { Error::Closed } else { Error::Fenced });
            return turns.is_taking.set(false);
        };
        turns.waiting.borrow_mut().retain(|swap| !swap.caller.is_closed());
        let outcome = match &mut taker.flag {
            Some(flag) if flag.raised.is_some() && flag.owner.is_up() => flag.lower(&session, key).await,
            _ if turns.waiting.borrow().is_empty() => break,
            _ => taker.try_turn(&session, &path, key).await,
        };
        match outcome {
            Ok(()) => {}
            Err(Error::Closed) => sleep(RETRY_PAUSE).await,
            Err(error) => {
                // If the flag is still raised, the others strike it.
                taker.flag = None;
                turns.fail_all(&error);
            }
        }
    }
    turns.idle.replace(Some(taker));
    turns.is_taking.set(false);
}

impl Taker {
    /// Sends some of the swaps that wait, if it gets the turn. It may leave the flag raised.
    async fn try_turn(&mut self, session: &Rc<Session>, path: &Rc<Path>, key: u64) -> Result<()> {
        let login = path.logins.get();
        // A flag beside another path is left to the others.
        self.flag.take_if(|flag| !Rc::ptr_eq(&flag.owner, path));
        let new =
            || Flag { owner: path.clone(), session: None, raised: None, named_in: None, has_warned: false };
        self.flag.get_or_insert_with(new).prepare(session, key, login).await?;

        sleep(self.backoff.mul_f64((random() % 1024) as f64 / 1024.0)).await;
        self.look(session, path, login, key).await?;
        if !self.rivals.is_empty() {
            self.lengthen_backoff(1.25);
            return self.strike_the_overdue(session, path, key).await;
        }

        let (flag, raised) = (self.flag.as_mut().expect("it is prepared"), RAISED | random() & TAIL);
        flag.raised = Some(raised);
        flag.set_key(session, raised).await?;
        failpoint("iscsi.turn.after_raise").await;
        let listed = self.look(session, path, login, key).await?;
        self.rivals.remove(&raised);
        if !self.rivals.is_empty() || !listed.contains(&raised) {
            reached("two flags were raised at once");
            self.lengthen_backoff(2.0);
            return Ok(());
        }

        failpoint("iscsi.turn.before_swaps").await;
        send_waiting(session, path, login).await;
        failpoint("iscsi.turn.after_swaps").await;
        spawn(remove_orphans(session.clone(), key, listed));
        Ok(())
    }

    /// Lists the keys, and notes the flags that are raised. It fails unless this node is among them.
    async fn look(&mut self, session: &Session, path: &Path, login: u64, key: u64) -> Result<Vec<u64>> {
        let began = now();
        let listed =
            keys::parse_keys(&session.submit_in_login(path, login, keys::read_keys()).await.result?)?;
        self.look_took = began.elapsed();
        if !keys::vouch_for(&listed, key) {
            if !session.has_several_paths() {
                return Err(Error::Fenced);
            }
            path.question_registration(true);
            session.update();
            return Err(Error::Closed);
        }
        let raised = listed.iter().filter(|key| *key & !TAIL == RAISED);
        self.rivals = raised.map(|key| (*key, self.rivals.get(key).copied().unwrap_or_else(now))).collect();
        Ok(listed)
    }

    fn lengthen_backoff(&mut self, factor: f64) {
        self.backoff = self
            .backoff
            .mul_f64(factor)
            .clamp(BACKOFF_MIN + self.look_took, BACKOFF_MAX + self.look_took * 16);
    }

    async fn strike_the_overdue(&self, session: &Rc<Session>, path: &Path, key: u64) -> Result<()> {
        let turn_time = path.queue.borrow().read_and_write_time() * SWAPS_A_TURN_MAX as u32;
        let patience = (PATIENCE_MIN + self.look_took * 8 + turn_time).min(PATIENCE_MAX);
        // The time of the last look does not count, in which this node may have been the one to stand still.
        let overdue = self.rivals.iter().filter(|(_, seen)| seen.elapsed() >= patience + self.look_took);
        join_all(overdue.map(|(flag, _)| strike(session, key, *flag))).await.into_iter().collect()
    }
}

impl Flag {
    /// Registers it, and sees to it that the others could strike it.
    async fn prepare(&mut self, session: &Session, key: u64, login: u64) -> Result<()> {
        if self.named_in == Some(login) {
            return Ok(());
        }
        self.lower(session, key).await?;
        let listed = listing::parse(&session.send_urgently(listing::read_full_status()).await.result?);
        if listed.iter().any(|nexus| nexus.key == lowered(key)) {
            self.named_in = Some(login);
            return Ok(());
        }
        // Otherwise the disk has lost it meanwhile.
        if keys::parse_keys(&session.send_urgently(keys::read_keys()).await.result?)?.contains(&lowered(key))
        {
            self.set_key(session, 0).await?;
            return Err(Error::TooManyRegistrations);
        }
        Err(Error::Closed)
    }

    async fn lower(&mut self, session: &Session, key: u64) -> Result<()> {
        self.set_key(session, lowered(key)).await?;
        self.raised = None;
        Ok(())
    }

    /// Fails with [`Error::Closed`] if it is not known whether the flag has `key`. The next call's login then ends this one's command.
    async fn set_key(&mut self, main: &Session, key: u64) -> Result<()> {
        let aside = match self.session.take() {
            Some(aside) => aside,
            None => {
                let portal = &self.owner.portal;
                let aside = Aside::open(main, &self.owner, flags_portal(&self.owner)).await;
                if aside.is_none() && !std::mem::replace(&mut self.has_warned, true) {
                    let name = &portal.options().initiator_name;
                    tracing::warn!(
                        "waiting for the disk at {portal} to admit this node's second session, {name}{NAME_SUFFIX}"
                    );
                }
                aside.ok_or(Error::Closed)?
            }
        };
        // LIO saves its registrations at each change, and after a restart the owner's login must first wake the sentinel.
        if !self.owner.is_up() {
            return Err(Error::Closed);
        }
        // The loss of this session is no news.
        aside.session().on_trial_until.set(Instant::from_nanos(u64::MAX));
        timeout(FLAG_SILENCE_MAX, aside.ask(keys::register(key))).await.map_err(|_| Error::Closed)?.result?;
        self.session = Some(aside);
        Ok(())
    }
}

/// Sends the first of the swaps that wait, each of another sector. Those that the end of `login` has cut short go on waiting.
async fn send_waiting(session: &Session, path: &Path, login: u64) {
    let (waiting, mut sectors) = (&session.turns.waiting, BTreeSet::new());
    let is_due = |swap: &Waiting| {
        sectors.len() < SWAPS_A_TURN_MAX && sectors.insert(swap.request.cdb.map(|cdb| cdb.field(2, 8)))
    };
    let (due, rest): (VecDeque<_>, _) = waiting.take().into_iter().partition(is_due);
    waiting.replace(rest);
    let send = async |swap: Waiting| {
        let in_login = async |request| session.submit_in_login(path, login, request).await;
        let mut reply = session.carry_out(swap.request.clone(), in_login).await;
        reply.reissued |= swap.reissued;
        if reply.result == Err(Error::Closed) {
            reached("a swap lost its turn");
            waiting.borrow_mut().push_front(Waiting { reissued: reply.reissued, ..swap });
        } else {
            let _ = swap.caller.send(reply);
        }
    };
    join_all(due.into_iter().map(send)).await;
}

/// Ends the session of the node that has raised `flag`, and then takes that away.
async fn strike(session: &Rc<Session>, own_key: u64, flag: u64) -> Result<()> {
    let listed = listing::parse(&session.send_urgently(listing::read_full_status()).await.result?);
    let owner = |nexus: &ListedNexus| {
        let initiator_name = nexus.initiator_name.strip_suffix(NAME_SUFFIX)?.to_owned();
        Some(ListedNexus { initiator_name, ..nexus.clone() })
    };
    let Some(owner) = listed.iter().find(|nexus| nexus.key == flag).and_then(owner) else { return Ok(()) };
    tracing::info!("{} has kept its turn at the disk for too long; ending its session", owner.initiator_name);
    if !reinstate::end_session(session, listed.into(), owner).await {
        if session.has_given_up() {
            return Err(Error::Closed);
        }
        // Its portal is lost, and its writes have been waited out.
        session.share_reset().await?;
    }
    failpoint("iscsi.turn.before_strike").await;
    reached("a flag was struck");
    keys::preempt(async |request| session.send_urgently(request).await, own_key, flag).await
}

/// Takes away the lowered flags, among the `listed` keys, whose owners have gone. One that has been raised since has another key.
async fn remove_orphans(session: Rc<Session>, own_key: u64, listed: Vec<u64>) {
    let owned = BTreeSet::from_iter(listed.iter().filter(|key| !is_flag(**key)).map(|key| lowered(*key)));
    for flag in listed.into_iter().filter(|key| key & !TAIL == LOWERED && !owned.contains(key)) {
        let _ = keys::preempt(async |request| session.send_urgently(request).await, own_key, flag).await;
    }
}
