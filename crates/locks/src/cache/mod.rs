//! The locks that this node holds: a synchronous state machine, with messages and jobs coming out.
//!
//! It guarantees that guards exclude each other as their modes say, that none outlasts the node's hold
//! on the lock, and that a request is repeated until it is answered. It relies on whoever takes a
//! [`Downconvert`] to report its end.

mod eviction;
mod heat;
mod idle;
mod lock;
mod update;
mod void;

use std::collections::BTreeSet;
use std::rc::Rc;
use std::time::Duration;

use allmend_env::{Instant, reached};
use bytes::Bytes;
use rustc_hash::{FxHashMap, FxHashSet};

use self::eviction::EvictionQueue;
use self::heat::Heat;
pub use self::idle::IDLE_AFTER;
use self::idle::Idling;
pub(crate) use self::idle::ROUND as IDLE_ROUND;
use self::lock::{CachedLock, LocalRequest};
pub(crate) use self::lock::{Outcome, OutcomeCell, Want};
use self::update::Update;
use self::void::Voids;
use crate::births::{Births, Watermarks};
use crate::key::{Key, Level, Mode};
use crate::master::{Row, Table};
use crate::message::{Epoch, Insistence, Message, Obstacle, Ticket, ToHolder, ToMaster};
use crate::outbox::{Outbox, Priority};
use crate::placement::{Partition, Placement};
use crate::{Hot, Stats, Wait};

/// A wait this long is logged.
const LONG_WAIT: Duration = Duration::from_secs(3);

/// Forgotten locks are gathered for this many ticks.
const FORGET_TICKS: u32 = 4;

/// A downconvert for the [`Holder`](crate::Holder) to carry out.
#[derive(Debug, PartialEq)]
pub(crate) struct Downconvert {
    pub key: Key,
    pub held: Mode,
    pub keep: Option<Mode>,
}

/// Every lock that this node holds, has pinned or is asking for.
pub(crate) struct Cache {
    /// One for each partition, so that neither a report nor a table's growth touches all entries.
    shards: Vec<Shard>,
    common: Common,
    pub(crate) cached_max: usize,
    /// The keys of deleted things, whose locks are to be given up together.
    forgotten: Vec<Key>,
    ticks: u32,
}

#[derive(Default)]
struct Shard {
    entries: FxHashMap<Key, CachedLock>,
    /// Grants from before this epoch are refused, because they are missing from what this node reported to
    /// it.
    floor: Epoch,
}

/// What is kept across all keys.
#[derive(Default)]
struct Common {
    last_ticket: Ticket,
    /// The keys with traffic.
    busy: FxHashSet<Key>,
    /// The partitions to whose masters this node has sent a release.
    released_in: BTreeSet<Partition>,
    /// The downconverts that are ready to be carried out.
    downconverts: Vec<Downconvert>,
    /// Whether a lock that was lent has come back since this was last taken.
    has_reclaimed: bool,
    eviction: EvictionQueue,
    heat: Heat,
    idling: Idling,
    births: Births,
    /// Whether the watermarks may have risen since they were last taken.
    has_settled: bool,
    voids: Voids,
}

impl Cache {
    pub(crate) fn new(partitions: u16, cached_max: usize) -> Self {
        let shards = (0..partitions).map(|_| Shard::default()).collect();
        Self { shards, common: Common::default(), cached_max, forgotten: Vec::new(), ticks: 0 }
    }

    fn entry(&mut self, key: Key) -> Option<&mut CachedLock> {
        let partition = Partition::of(key, self.shards.len());
        self.shards[partition.index()].entries.get_mut(&key)
    }

    /// The entry of a key for which a guard or a pin is out.
    fn guarded(&mut self, key: Key) -> &mut CachedLock {
        self.entry(key).expect("a guard or a pin keeps its entry")
    }

    /// Lets `event` work on one lock, and then does whatever that has made possible.
    fn update<T>(&mut self, outbox: &mut Outbox, key: Key, event: impl FnOnce(&mut Update) -> T) -> T {
        let partition = Partition::of(key, self.shards.len());
        let entries = &mut self.shards[partition.index()].entries;
        let mut lock = Update {
            key,
            partition,
            entry: entries.entry(key).or_default(),
            common: &mut self.common,
            outbox,
        };
        let output = event(&mut lock);
        lock.advance();
        if lock.entry.level == Level::Nothing && lock.entry.traffic.is_none() {
            entries.remove(&key);
        }
        output
    }

    /// Counts a guard, if the caller need not wait for one.
    pub(crate) fn admit(&mut self, outbox: &mut Outbox, key: Key, mode: Mode) -> bool {
        let Some(entry) = self.entry(key).filter(|entry| entry.admits_newcomer(mode)) else { return false };
        entry.count_guard(mode);
        entry.used = true;
        outbox.stats.hits += 1;
        true
    }

    /// Takes a newborn key, and counts an exclusive guard.
    pub(crate) fn create(&mut self, outbox: &mut Outbox, key: Key) {
        assert!(key.born == Some(outbox.me) && self.entry(key).is_none(), "{key} is not ours to create");
        self.update(outbox, key, |lock| {
            lock.set_level(Level::Exclusive);
            lock.entry.is_held_by_birth = true;
            lock.common.births.hold(key);
            lock.entry.count_guard(Mode::Exclusive);
        });
        self.make_room(outbox);
    }

    pub(crate) fn births(&mut self) -> &mut Births {
        &mut self.common.births
    }

    pub(crate) fn has_settled_births(&self) -> bool {
        self.common.has_settled
    }

    /// This node's watermarks, if they have changed.
    pub(crate) fn take_watermarks(&mut self, outbox: &Outbox) -> Option<&Watermarks> {
        self.common.has_settled = false;
        self.common.births.take_changed(outbox.me)
    }

    /// Queues a caller, and returns where its outcome will be left.
    pub(crate) fn enqueue(
        &mut self,
        outbox: &mut Outbox,
        key: Key,
        want: Want,
        now: Instant,
    ) -> Rc<OutcomeCell> {
        let completion = Rc::new(OutcomeCell::default());
        outbox.stats.waits += 1;
        self.update(outbox, key, |lock| {
            let free = lock.entry.traffic.is_none() && lock.entry.has_room_for(want.mode);
            if want.insistence == Insistence::IfIdle && !free && !lock.entry.admits_newcomer(want.mode) {
                return completion.outcome.set(Some(Outcome::Refused));
            }
            let waiter = LocalRequest {
                want,
                since: now,
                reported: false,
                early: false,
                completion: completion.clone(),
            };
            lock.traffic().waiters.push_back(waiter);
        });
        completion
    }

    /// Takes a caller that has stopped waiting off the queue. A request that was made for it runs on, and
    /// the lock is then cached.
    pub(crate) fn cancel(&mut self, outbox: &mut Outbox, key: Key, completion: &Rc<OutcomeCell>) {
        self.update(outbox, key, |lock| {
            lock.traffic().waiters.retain(|waiter| !Rc::ptr_eq(&waiter.completion, completion))
        });
    }

    pub(crate) fn drop_guard(&mut self, outbox: &mut Outbox, key: Key, mode: Mode) {
        self.update(outbox, key, |lock| lock.drop_guard(mode));
    }

    pub(crate) fn holds(&mut self, key: Key) -> Option<Mode> {
        self.entry(key).filter(|entry| !entry.is_void)?.level.mode()
    }

    pub(crate) fn take_lvb(&mut self, key: Key) -> Option<Bytes> {
        self.guarded(key).lvb.take()
    }

    pub(crate) fn is_wanted(&mut self, key: Key) -> bool {
        self.entry(key)
            .and_then(|entry| entry.downconvert())
            .is_some_and(|downconvert| downconvert.asked_by.is_some())
    }

    pub(crate) fn set_sticky(&mut self, outbox: &mut Outbox, key: Key, sticky: bool) {
        self.update(outbox, key, |lock| {
            lock.entry.sticky = sticky && lock.entry.level == Level::Exclusive;
            if let Some(epoch) = lock.entry.sticky_told.take_if(|_| !sticky) {
                lock.tell(Priority::Urgent, ToMaster::Sticky(epoch, false));
            }
        });
    }

    pub(crate) fn is_sticky(&mut self, key: Key) -> bool {
        self.entry(key).is_some_and(|entry| {
            entry.sticky
                && entry
                    .downconvert()
                    .is_none_or(|downconvert| downconvert.step == lock::DownconvertStep::Deciding)
        })
    }

    /// Whether the node has anything of the lock, if only a pin.
    pub(crate) fn holds_or_pins(&mut self, key: Key) -> bool {
        self.entry(key).is_some_and(|entry| entry.level > Level::Nothing)
    }

    pub(crate) fn pin(&mut self, key: Key) {
        self.guarded(key).pins += 1;
    }

    pub(crate) fn unpin(&mut self, outbox: &mut Outbox, key: Key) {
        self.update(outbox, key, |lock| {
            lock.entry.pins -= 1;
            if lock.entry.pins == 0 && lock.entry.level == Level::Pinned {
                lock.set_level(Level::Nothing);
                if lock.entry.known_to_master {
                    lock.release(Priority::Urgent, None);
                }
            }
        });
    }

    /// The epoch of the grant, if another node may have the key pinned. `None` if none has.
    pub(crate) fn pinned_as_of(&mut self, key: Key) -> Option<Epoch> {
        let entry = self.guarded(key);
        entry.pinned_elsewhere.then_some(entry.epoch)
    }

    pub(crate) fn note_unpinned(&mut self, key: Key) {
        self.guarded(key).pinned_elsewhere = false;
    }

    pub(crate) fn forget(&mut self, key: Key) {
        self.forgotten.push(key);
    }

    pub(crate) fn receive(&mut self, outbox: &mut Outbox, key: Key, epoch: Epoch, message: ToHolder) {
        let is_grant = matches!(message, ToHolder::Grant(..));
        let partition = outbox.placement.partition_of(key);
        if is_grant && epoch < self.shards[partition.index()].floor {
            reached("a grant from before a rebuild was refused");
            // The takeover that rebuilt may have failed, and left the refused epoch in charge. Its master
            // must then start a new one.
            return outbox.send_to_master(partition, Priority::Urgent, Message::Outdated(partition, epoch));
        }
        self.update(outbox, key, |lock| lock.receive(epoch, message));
        if is_grant {
            self.make_room(outbox);
        }
    }

    pub(crate) fn has_downconverts(&self) -> bool {
        !self.common.downconverts.is_empty()
    }

    pub(crate) fn take_downconverts(&mut self) -> Vec<Downconvert> {
        std::mem::take(&mut self.common.downconverts)
    }

    pub(crate) fn set_lent(&mut self, outbox: &mut Outbox, key: Key, is_lent: bool) {
        self.update(outbox, key, |lock| lock.set_lent(is_lent));
    }

    pub(crate) fn is_reclaiming(&mut self, key: Key) -> bool {
        self.guarded(key)
            .downconvert()
            .is_some_and(|downconvert| matches!(downconvert.step, lock::DownconvertStep::Reclaiming(_)))
    }

    pub(crate) fn take_has_reclaimed(&mut self) -> bool {
        std::mem::take(&mut self.common.has_reclaimed)
    }

    pub(crate) fn downconverted(&mut self, outbox: &mut Outbox, key: Key, lvb: Option<Bytes>) {
        self.update(outbox, key, |lock| lock.downconverted(lvb));
    }

    /// An encoded table of all that this node holds in `partition`, for a master that is rebuilding it.
    /// From now on the node accepts no grant from before `epoch`, so the report stays true.
    pub(crate) fn report(&mut self, outbox: &Outbox, partition: Partition, epoch: Epoch) -> Option<Bytes> {
        let shard = self.shards.get_mut(partition.index())?;
        shard.floor = shard.floor.max(epoch);
        // A watermark may have let others share these, though no master has spoken of them.
        shard.entries.values_mut().for_each(|entry| entry.known_to_master |= !entry.is_held_by_birth);
        let row = |(key, entry): (&Key, &CachedLock)| -> Row {
            match entry.pending().filter(|pending| pending.grant.is_some()) {
                Some(pending) => (*key, outbox.me, pending.request.ticket, pending.request.mode.into()),
                None => (*key, outbox.me, entry.ticket, entry.level),
            }
        };
        Some(Table::encode(shard.entries.iter().filter(|(_, entry)| entry.known_to_master).map(row)))
    }

    /// Repeats the open requests, and has new masters check for releases that went to the old ones.
    pub(crate) fn view_changed(&mut self, outbox: &mut Outbox, before: &Placement) {
        if outbox.placement.is_void(outbox.me) && !before.is_void(outbox.me) {
            self.become_void(outbox);
        }
        for key in self.busy_keys() {
            self.update(outbox, key, |lock| lock.ask_again());
        }
        for &partition in &self.common.released_in {
            if before.master(partition) != outbox.placement.master(partition) {
                outbox.send_to_master(partition, Priority::Lazy, Message::Recheck(partition));
            }
        }
    }

    pub(crate) fn needs_ticks(&self) -> bool {
        !self.common.busy.is_empty() || !self.forgotten.is_empty()
    }

    /// Repeats requests that are overdue, and gives up forgotten locks. Returns the waits that have newly
    /// grown long, one for each lock.
    pub(crate) fn tick(&mut self, outbox: &mut Outbox, now: Instant) -> Vec<Wait> {
        self.ticks = self.ticks.wrapping_add(1);
        if self.ticks.is_multiple_of(FORGET_TICKS) {
            std::mem::take(&mut self.forgotten).into_iter().for_each(|key| self.evict(outbox, key));
        }
        let mut long_waits = Vec::new();
        for key in self.busy_keys() {
            self.update(outbox, key, |lock| {
                repeat_request(lock);
                long_waits.extend(newly_long_wait(lock, now));
            });
        }
        long_waits
    }

    fn busy_keys(&self) -> Vec<Key> {
        self.common.busy.iter().copied().collect()
    }

    pub(crate) fn waits(&mut self, outbox: &Outbox, now: Instant) -> Vec<Wait> {
        let mut waits = Vec::new();
        for key in self.busy_keys() {
            let entry = &*self.guarded(key);
            waits.extend(entry.waiters().map(|waiter| describe(outbox, key, entry, waiter, now)));
        }
        waits.sort_by_key(|wait| std::cmp::Reverse(wait.waited));
        waits
    }

    pub(crate) fn take_hottest(&mut self) -> Vec<Hot> {
        self.common.heat.take_hottest()
    }

    /// Fills in the gauges of `stats`.
    pub(crate) fn gauge(&self, stats: &mut Stats) {
        stats.cached = self.common.eviction.cached;
        stats.entries = self.shards.iter().map(|shard| shard.entries.len()).sum();
    }
}

/// Repeats a request after 3, 8 and then every 16 ticks, and checks that its replicas are there.
fn repeat_request(lock: &mut Update) {
    let Some(pending) = &mut lock.traffic().pending else { return };
    pending.ticks = pending.ticks.wrapping_add(1);
    if matches!(pending.ticks, 3 | 8) || pending.ticks.is_multiple_of(16) {
        lock.ask_again();
        let placement = lock.outbox.placement.clone();
        placement.replica_set(lock.partition).iter().for_each(|replica| lock.outbox.probe(*replica));
    }
}

fn newly_long_wait(lock: &mut Update, now: Instant) -> Option<Wait> {
    let is_long = |waiter: &LocalRequest| !waiter.reported && now - waiter.since >= LONG_WAIT;
    let waiter = lock.entry.waiters().find(|waiter| is_long(waiter))?;
    let wait = describe(lock.outbox, lock.key, lock.entry, waiter, now);
    lock.traffic().waiters.iter_mut().for_each(|waiter| waiter.reported |= is_long(waiter));
    Some(wait)
}

fn describe(outbox: &Outbox, key: Key, entry: &CachedLock, waiter: &LocalRequest, now: Instant) -> Wait {
    let pending = entry.pending().filter(|_| !entry.level.covers(waiter.want.mode));
    let Obstacle { node: on, stalled } =
        pending.map_or(Obstacle { node: Some(outbox.me), stalled: false }, |pending| pending.obstacle);
    Wait { key, mode: waiter.want.mode, waited: now - waiter.since, on, stalled }
}
