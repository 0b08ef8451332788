//! Ordering the renames of directories and open files that could wait for each other.
//!
//! Such a rename keeps its kernel's locks until the other kernels have followed (`moves`, `repeats`), and they need theirs for that. So
//! before it changes anything it needs their pledges ([`Followers`]). If one is refused it takes the [`Turn`], of which the cluster has one.
//!
//! 1. Whoever waits for the turn gives up if the one who has it may be waiting for him. He is sent back, and so lets go of his locks.
//!    Only one unbroken wait suggests that, and only while the node has its lease: without the disk everybody waits.
//! 2. He waits again at the first request of his second try, which is a check that comes before any lock. From then on the turn is
//!    *reserved* for him, until his call ends. The same goes for a rename that is sent back for another reason, since the kernel
//!    makes no third try.
//! 3. A rename can turn out to have needed the turn when it has been made, as when a successor finishes it. It waits for that too then, and if it has to give up it says `EIO`.
//! 4. Nobody waits for the turn or keeps it for a caller that has been killed, or on a node that is leaving.
//! 5. A hand-over lets the reservation end first, and makes no new one. Second tries wait for the successor, which the tables tell of them.
//! 6. Whoever has lost a name on his way to another rename leaves the queue. See `losers`.
//! 7. A rename whose followers are slow passes the turn on, once they have all pledged.
//! 8. A first try that has waited for the turn in vain asks for pledges once more. A refusal lasts for one rename, and the queue for many.
//!
//! A second try that fails in the kernel ends without a request. So a reservation also ends after a lookup whose answer fails the rename,
//! or when its thread has long been quiet and no slow call can be the reason. That is a guess. A wrong one costs time, or the rename says `ESTALE` and has changed nothing.

use std::cell::{Cell, RefCell};
use std::pin::pin;
use std::rc::Rc;
use std::time::Duration;

use allmend_env::{Instant, failpoint, now, reached, sleep, spawn, timeout};
use allmend_format::FileId;
use allmend_fs::{Followers, Rename, Turn};
use futures::future::{OptionFuture, join_all};
use rustc_hash::FxHashMap;
use rustix::io::Errno;

use crate::cache::inodes::Name;
use crate::calls::dentries::losers::{Losers, Way};
use crate::calls::dentries::sightings::make_room;
use crate::calls::{Adapter, Answer, errno};
use crate::protocol::abi::{NodeId, Opcode};
use crate::protocol::reply::Reply;
use crate::protocol::request::Request;

/// For how long a caller may be in the way: in a first try, in what seems to be a second without the turn, if to give up may well
/// fail his call, and if he surely has no lock.
const BRIEFLY: Duration = Duration::from_millis(5);
const UNSURE: Duration = Duration::from_millis(250);
const RELUCTANTLY: Duration = Duration::from_secs(5);
const PATIENTLY: Duration = Duration::from_secs(30);

/// A first try holds up other calls of its node, so it waits no longer in any case.
const FIRST_TRY_MAX: Duration = Duration::from_millis(200);

/// For so long the directories on the way of a call that is sent back have no timeouts, so that its second try begins with a check.
const CHECKED_FOR: Duration = Duration::from_secs(2);

/// For how long a thread keeps its reservation without a request: as a rule, after a lookup that has found nothing under what may be
/// either name, and after one that has failed its rename.
const QUIET_MAX: Duration = Duration::from_secs(1);
const QUIET_IF_ABSENT: Duration = Duration::from_millis(100);
const QUIET_IF_FAILED: Duration = Duration::from_millis(10);

/// No reservation outlasts these.
const RESERVED_MAX: Duration = Duration::from_secs(60);
const REQUESTS_MAX: u32 = 512;
const POLL: Duration = Duration::from_millis(2);

/// Patience is spent in so many steps. An outage of the disk costs one.
const STEPS: u32 = 5;

/// How often a wait for the turn looks whether it is still wanted.
const WANTED_POLL: Duration = Duration::from_millis(10);

/// How long a rename that has been made keeps the turn before it asks for pledges, and before it asks again.
const SLOW: Duration = Duration::from_millis(100);

#[derive(Default)]
pub struct Turns {
    /// The threads whose next request begins a second try.
    sent_back: RefCell<FxHashMap<u32, SentBack>>,
    reserved: RefCell<Option<Rc<Reservation>>>,
    pub(super) losers: Losers,
    /// When each move of another node began to wait for this one to follow, the earliest first.
    awaited: RefCell<Vec<Instant>>,
    /// Whether rule 5 is in force.
    is_paused: Cell<bool>,
}

/// The new name that a rename has asked for, and how.
type Goal = (Name, Rename);

/// The old name of a rename, and its goal if that is known.
type Aim = (Name, Option<Goal>);

/// When a thread was sent back, what it was to rename, and by which way.
type SentBack = (Instant, Option<Aim>, Option<Rc<Way>>);

struct Reservation {
    thread: u32,
    since: Instant,
    aim: Option<Aim>,
    turn: Cell<Option<Turn>>,
    /// How many requests of the thread have come since, and how many of those have been answered.
    requests: Cell<u32>,
    answers: Cell<u32>,
    /// How long the thread may be quiet after the last of those.
    quiet_max: Cell<Duration>,
}

fn is_absence(answer: &Answer) -> bool {
    match answer {
        Ok(Reply::Entry(entry)) => entry.inode().0 == 0,
        answer => matches!(answer, Err(Errno::NOENT)),
    }
}

impl Reservation {
    /// How long the thread may be quiet after this `answer` to its lookup of `name`.
    fn quiet_after(&self, name: &Name, answer: &Answer) -> Duration {
        let is_absent = is_absence(answer);
        let Some((source, Some((target, how)))) = &self.aim else {
            return if is_absent { QUIET_IF_ABSENT } else { QUIET_MAX };
        };
        match is_absent {
            false if name == target && *how == Rename::NoReplace && answer.is_ok() => QUIET_IF_FAILED,
            false => QUIET_MAX,
            true if name == target => QUIET_MAX,
            // The second walk may have led to another directory.
            true if name != source && name.1 == target.1 => QUIET_IF_ABSENT,
            true => QUIET_IF_FAILED,
        }
    }
}

impl Turns {
    /// Runs `following`, for which another node's move waits.
    pub async fn while_awaited<T>(&self, following: impl Future<Output = T>) -> T {
        let began = now();
        self.awaited.borrow_mut().push(began);
        let outcome = following.await;
        let mut awaited = self.awaited.borrow_mut();
        awaited.iter().position(|it| *it == began).map(|index| awaited.remove(index));
        outcome
    }

    pub fn moves_awaited(&self) -> usize {
        self.awaited.borrow().len()
    }

    /// Since when whoever has the turn may be waiting for this kernel.
    fn needed_since(&self) -> Option<Instant> {
        let reserved = self.reserved.borrow().as_ref().map(|it| it.since);
        self.awaited.borrow().first().copied().into_iter().chain(reserved).min()
    }

    /// Whether the requests of `thread` must go through [`Adapter::in_second_try`].
    pub fn concern(&self, thread: u32) -> bool {
        self.is_reserved_for(thread)
            || self.sent_back.borrow().contains_key(&thread)
            || self.losers.include(thread)
    }

    pub fn is_reserved_for(&self, thread: u32) -> bool {
        self.reserved_for(thread).is_some()
    }

    fn reserved_for(&self, thread: u32) -> Option<Rc<Reservation>> {
        self.reserved.borrow().clone().filter(|it| it.thread == thread)
    }

    /// Ends the reservation of `thread`, if it has one.
    fn claim(&self, thread: u32) -> Option<Turn> {
        self.reserved.borrow_mut().take_if(|it| it.thread == thread)?.turn.take()
    }

    /// Ends the reservation, for a node that will answer its thread no more.
    pub fn end_reservation(&self) {
        self.reserved.take().inspect(|it| drop(it.turn.take()));
    }

    /// Rule 5. It waits for the reservation only for so long, since that may be waiting for a slow call.
    pub async fn pause(&self) {
        self.is_paused.set(true);
        let began = now();
        while self.reserved.borrow().is_some() && began.elapsed() < QUIET_MAX {
            sleep(POLL).await;
        }
    }

    /// For a hand-over that is called off.
    pub fn resume(&self) {
        self.is_paused.set(false);
    }

    pub fn is_paused(&self) -> bool {
        self.is_paused.get()
    }

    /// The threads that are in a second try, or are about to begin one.
    pub fn threads(&self) -> Vec<u32> {
        let sent_back = self.sent_back.borrow();
        let recent = sent_back.iter().filter(|(_, (since, ..))| since.elapsed() < RESERVED_MAX);
        recent.map(|(thread, _)| *thread).chain(self.reserved.borrow().as_ref().map(|it| it.thread)).collect()
    }

    /// For one of those of an earlier node.
    pub fn inherit(&self, thread: u32) {
        self.sent_back.borrow_mut().insert(thread, (now(), None, None));
    }
}

impl Adapter {
    /// Rule 1, for a `RENAME` between these `names`. `None` by rule 8, unless it has been here before.
    pub(in crate::calls) async fn turn_for(
        &self,
        names: [&Name; 2],
        how: Rename,
        request: &Request,
        has_waited: bool,
    ) -> Result<Option<Turn>, Errno> {
        failpoint("fuse.turn.needed").await;
        let wait = |patience| self.turn_unless(patience, || self.is_past_turns(request));
        let is_excused = self.is_excused(request.header.thread, names);
        let turn = match self.turns.claim(request.header.thread) {
            Some(turn) => Some(turn),
            None if self.retries.is_retrying(request) && !is_excused => wait(UNSURE).await?,
            None if has_waited => timeout(BRIEFLY, wait(BRIEFLY)).await.unwrap_or(Ok(None))?,
            None => match timeout(FIRST_TRY_MAX, wait(BRIEFLY)).await {
                Ok(turn) => turn?,
                Err(_) => return Ok(None),
            },
        };
        turn.map(Some).ok_or_else(|| {
            if self.is_past_turns(request) {
                return if self.is_serving() { Errno::INTR } else { Errno::NOTCONN };
            }
            if is_excused {
                return self.fail_loser(names, request);
            }
            // Or this answer could be taken to mean that the directory has gone.
            self.retries.end(request.header.thread);
            if how == Rename::Replace { self.second_try(names, request) } else { Errno::STALE }
        })
    }

    /// Rule 4.
    fn is_past_turns(&self, request: &Request) -> bool {
        !self.is_serving() || self.interrupts.is_unwanted(request)
    }

    /// [`Adapter::turn_unless_in_the_way`], which also gives up once the wait `is_over`.
    async fn turn_unless(
        &self,
        patience: Duration,
        is_over: impl Fn() -> bool,
    ) -> Result<Option<Turn>, Errno> {
        let over = async {
            while !is_over() {
                sleep(WANTED_POLL).await;
            }
        };
        tokio::select! {
            biased;
            turn = self.turn_unless_in_the_way(patience) => turn,
            () = over => Ok(None),
        }
    }

    /// Waits for the turn, unless whoever has it waits for this kernel during all of some `patience`.
    async fn turn_unless_in_the_way(&self, patience: Duration) -> Result<Option<Turn>, Errno> {
        let in_the_way = async {
            let (mut since, mut steps) = (self.turns.needed_since(), 0);
            while steps < STEPS {
                self.sleep_with_lease(patience / STEPS).await;
                let before = std::mem::replace(&mut since, self.turns.needed_since());
                steps = if since.is_some() && since == before { steps + 1 } else { 0 };
            }
        };
        tokio::select! {
            biased;
            turn = self.fs.turn_to_move() => turn.map(Some).map_err(errno),
            () = in_the_way => {
                reached("a rename gave way to the one that had the turn");
                Ok(None)
            }
        }
    }

    /// Sleeps for `time`, and then for as long as the node has no lease.
    async fn sleep_with_lease(&self, time: Duration) {
        sleep(time).await;
        _ = self.fs.cluster().lease().await;
    }

    /// Rule 2, for a rename that is being sent back, and that has come by way of `dir`.
    pub(in crate::calls) fn expect_second_try(&self, request: &Request, dir: NodeId, aim: Option<Aim>) {
        let thread = request.header.thread;
        if thread == 0 || self.interrupts.is_abandoned(request) {
            return;
        }
        make_room(&mut self.turns.sent_back.borrow_mut(), |(since, ..)| *since);
        let way = aim.as_ref().and_then(|(source, goal)| self.way_of(source, goal.as_ref().map(|it| &it.0)));
        self.turns.sent_back.borrow_mut().insert(thread, (now(), aim, way.map(Rc::new)));
        self.turns.losers.remove(thread);
        self.note_second_tries();
        self.have_way_checked(dir);
    }

    /// Has the walks that lead to `dir` send their checks, for a while.
    pub(super) fn have_way_checked(&self, dir: NodeId) {
        for dir in self.way_up(dir) {
            dir.attributes.no_timeout_until.update(|until| until.max(now() + CHECKED_FOR));
            self.cache.try_expire(&dir);
        }
    }

    /// Has `request` answered, once its thread has the turn.
    pub(in crate::calls) async fn in_second_try(&self, opcode: Opcode, request: &mut Request) -> Answer {
        use Opcode::{Getattr, Getxattr, Lookup, Read, Readlink, Rename, Rename2, Write};
        let (thread, is_on_its_way) =
            (request.header.thread, matches!(opcode, Getattr | Getxattr | Lookup | Readlink));
        // The thread does not wait for a read-ahead or a write-back.
        if matches!(opcode, Read | Write) {
            return self.carry_out_now(opcode, request).await;
        }
        let name =
            request.clone().take_name().ok().filter(|_| opcode == Lookup).map(|it| (request.inode(), it));
        let losers = &self.turns.losers;
        let (dir, is_at_source) =
            (request.inode(), name.as_ref().is_some_and(|name| losers.is_at_source(thread, name)));
        let closed_gate = || self.cache.inode(dir).filter(|it| it.file.id.is_directory())?.closed_gate();
        if losers.begins_another_call(thread, name.as_ref(), closed_gate()) {
            self.retries.end(thread);
        }
        let sent_back = self.turns.sent_back.borrow().get(&thread).cloned();
        // A lookup may come with the kernel's locks, so a loser queues again only at a check.
        let may_wait = if losers.include(thread) { opcode == Getattr } else { is_on_its_way };
        if let Some((_, aim, way)) =
            sent_back.clone().filter(|_| may_wait && !self.turns.is_reserved_for(thread))
        {
            failpoint("fuse.turn.second_try").await;
            let patience = if opcode == Getattr { PATIENTLY } else { RELUCTANTLY };
            self.wait_and_reserve(request, aim, way.as_deref(), patience).await;
        }
        if !is_on_its_way || !losers.may_be_walking(thread) {
            self.turns.sent_back.borrow_mut().remove(&thread);
        }
        if is_at_source {
            failpoint("fuse.turn.loser_at_source").await;
        }
        let reservation = self.turns.reserved_for(thread);
        reservation.iter().for_each(|it| it.requests.update(|count| count + 1));
        if !is_on_its_way && !matches!(opcode, Rename | Rename2) {
            self.turns.claim(thread);
        }
        let answer = self.carry_out_now(opcode, request).await;
        if let Some(reservation) = reservation {
            reservation.answers.update(|count| count + 1);
            let quiet = name.as_ref().map_or(QUIET_MAX, |name| reservation.quiet_after(name, &answer));
            // A caller that is answered soon after a signal is not known to have been killed.
            let limit = if self.interrupts.was_signalled(request) { QUIET_IF_ABSENT } else { QUIET_MAX };
            reservation.quiet_max.set(quiet.min(limit));
        }
        if let Some(name) = name.filter(|_| losers.include(thread)) {
            if let (Some((.., Some(way))), Ok(Reply::Entry(entry))) = (&sent_back, &answer) {
                self.note_step(way, &name, entry.inode());
            }
            losers.looked_up(thread, name, answer.is_ok() && !is_absence(&answer), closed_gate());
            if !losers.may_be_walking(thread) {
                self.turns.sent_back.borrow_mut().remove(&thread);
            }
        }
        if !is_on_its_way || self.is_past_turns(request) {
            self.turns.claim(thread);
            losers.remove(thread);
        }
        self.note_second_tries();
        answer
    }

    /// Rules 2 and 6, for a `request` of a second try that has no lock yet.
    async fn wait_and_reserve(
        &self,
        request: &Request,
        aim: Option<Aim>,
        way: Option<&Way>,
        patience: Duration,
    ) {
        let thread = request.header.thread;
        let has_lost =
            async || OptionFuture::from(way.map(|way| self.has_lost(way, request))).await == Some(true);
        let loss = || OptionFuture::from(way.map(|way| self.until_lost(way, request)));
        let is_over = || self.is_past_turns(request) || self.turns.is_paused();
        self.turns.losers.remove(thread);
        if has_lost().await {
            return;
        }
        loop {
            let turn = tokio::select! {
                biased;
                turn = self.turn_unless(patience, is_over) => turn,
                Some(()) = loss() => return reached("a rename left the queue, since it had lost a name"),
            };
            if let Ok(Some(turn)) = turn {
                if has_lost().await {
                    return;
                } else if !is_over() {
                    return self.reserve(thread, aim, turn);
                }
            }
            if self.is_past_turns(request)
                || !self.turns.is_paused()
                || !self.sit_out_hand_over(request).await
            {
                return;
            }
        }
    }

    fn reserve(&self, thread: u32, aim: Option<Aim>, turn: Turn) {
        reached("the turn was reserved for a second try");
        let (requests, answers) = Default::default();
        let reservation = Rc::new(Reservation {
            thread,
            since: now(),
            aim,
            turn: Some(turn).into(),
            requests,
            answers,
            quiet_max: QUIET_MAX.into(),
        });
        self.turns.reserved.replace(Some(reservation.clone()));
        let this = self.this.upgrade().expect("it is in use");
        spawn(async move {
            failpoint("fuse.turn.reserved").await;
            let limit = async {
                for _ in 0..STEPS {
                    this.sleep_with_lease(RESERVED_MAX / STEPS).await;
                }
            };
            tokio::select! {
                biased;
                () = this.outlast_call(&reservation) => {}
                () = limit => {}
            }
            this.turns.reserved.borrow_mut().take_if(|it| Rc::ptr_eq(it, &reservation));
            if reservation.turn.take().is_some() && !this.turns.concern(thread) {
                this.retries.end(thread);
                this.note_second_tries();
            }
        });
    }

    /// Returns once `reservation` has been claimed, or its thread has been quiet for too long.
    async fn outlast_call(&self, reservation: &Rc<Reservation>) {
        let Reservation { thread, requests, answers, quiet_max, .. } = &**reservation;
        let is_open = || self.turns.reserved_for(*thread).is_some_and(|it| Rc::ptr_eq(&it, reservation));
        while is_open() && answers.get() <= REQUESTS_MAX {
            let before = answers.get();
            let news = async {
                sleep(POLL).await;
                while is_open() && requests.get() == before {
                    sleep(POLL).await;
                }
            };
            let quiet = async {
                sleep(quiet_max.get()).await;
                // It may be waiting in the kernel for one of them.
                if quiet_max.get() > QUIET_IF_FAILED && self.interrupts.outlast_lock_holders().await {
                    sleep(quiet_max.get()).await;
                }
                self.cache.hear_backlog().await;
            };
            tokio::select! {
                biased;
                () = news => {}
                () = quiet => if requests.get() == before { return },
            }
        }
    }

    /// Rule 7. Ready once the followers of the files that a rename has `moved` are slow, and have all pledged.
    pub(in crate::calls) async fn pledges_in_place_of_turn(&self, moved: &[FileId]) -> Rc<Followers> {
        loop {
            sleep(SLOW).await;
            let followers = Rc::default();
            let gather = |file: &FileId| self.fs.gather_pledges(&followers, *file, None);
            if !join_all(moved.iter().map(gather)).await.contains(&false) {
                reached("a rename passed the turn on before it had been followed");
                return followers;
            }
        }
    }

    /// Rule 3. Waits for a rename's `announcement`, and is false if it has to give that up.
    pub(in crate::calls) async fn announce_out_of_turn(&self, announcement: impl Future) -> bool {
        let mut announcement = pin!(announcement);
        if timeout(FIRST_TRY_MAX, &mut announcement).await.is_ok() {
            return true;
        }
        reached("a rename turned out to have needed the turn");
        let turn = tokio::select! {
            biased;
            _ = &mut announcement => return true,
            turn = self.turn_unless_in_the_way(RELUCTANTLY) => turn,
        };
        let Ok(Some(_turn)) = turn else { return false };
        announcement.await;
        true
    }
}
