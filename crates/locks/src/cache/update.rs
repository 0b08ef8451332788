//! The holder's side of the protocol, for one key.
//!
//! The node's level rises only by a grant for its one open ticket, and falls only after the holder has
//! downconverted. Whenever a master seems to be mistaken, the answer is the same: a release that states
//! what the node has now.

use allmend_env::reached;
use allmend_format::NodeId;
use bytes::Bytes;

use super::lock::{CachedLock, DownconvertStep, Outcome, PendingDownconvert, PendingRequest, Traffic, Want};
use super::{Common, Downconvert};
use crate::LVB_BYTES_MAX;
use crate::key::{Key, Level, Mode};
use crate::message::{
    Epoch, Grant, Insistence, Message, Obstacle, Recall, Request, Ticket, ToHolder, ToMaster,
};
use crate::outbox::{Outbox, Priority};
use crate::placement::Partition;

/// One key, while something happens to it.
pub(super) struct Update<'a> {
    pub key: Key,
    pub partition: Partition,
    pub entry: &'a mut CachedLock,
    pub common: &'a mut Common,
    pub outbox: &'a mut Outbox,
}

impl Update<'_> {
    /// The lock's traffic, which is started if there was none.
    pub(super) fn traffic(&mut self) -> &mut Traffic {
        self.entry.traffic.get_or_insert_with(|| {
            self.common.busy.insert(self.key);
            Box::default()
        })
    }

    /// Sends `message` to the master.
    pub(super) fn tell(&mut self, priority: Priority, message: ToMaster) {
        self.outbox.send_to_master(self.partition, priority, Message::ToMaster(self.key, message));
    }

    /// Tells the master what the node has. An open ticket is left out, since its grant may yet come.
    pub(super) fn release(&mut self, priority: Priority, lvb: Option<(Epoch, Bytes)>) {
        let open = self.entry.pending().map(|pending| pending.request.ticket);
        let ticket = open.map_or(self.common.last_ticket, |open| Ticket(open.0 - 1));
        self.common.released_in.insert(self.partition);
        self.tell(priority, ToMaster::Release { ticket, level: self.entry.level, lvb });
    }

    pub(super) fn set_level(&mut self, level: Level) {
        assert!(!self.entry.has_guards_above(level), "{} drops to {level:?} under a guard", self.key);
        assert!(
            self.entry.pins == 0 || level >= Level::Pinned,
            "{} is given up while it is pinned",
            self.key
        );
        match (self.entry.level.mode(), level.mode()) {
            (None, Some(_)) => self.entry.place = self.common.eviction.join(self.key),
            (Some(_), None) => self.common.eviction.cached -= 1,
            _ => {}
        }
        let before = std::mem::replace(&mut self.entry.level, level);
        if std::mem::take(&mut self.entry.is_held_by_birth) {
            self.common.births.settle(self.key);
            self.common.has_settled = true;
        }
        self.common.voids.count -= usize::from(std::mem::take(&mut self.entry.is_void));
        self.common.voids.readers.remove(&self.key);
        if level == Level::Exclusive && before < level {
            self.watch_for_idleness();
        } else if self.outbox.placement.is_void(self.outbox.me) {
            self.void_if_shared();
        }
        if level == Level::Nothing {
            self.entry.ticket = Ticket::BIRTH;
        }
    }

    /// Handles a message from the master of `epoch`, or a grant from its last replica.
    pub(super) fn receive(&mut self, epoch: Epoch, message: ToHolder) {
        self.entry.known_to_master = true;
        match message {
            ToHolder::Grant(ticket, grant, recall) => self.granted(epoch, ticket, grant, recall),
            ToHolder::Recall(ticket, recall) => self.recalled(epoch, ticket, recall),
            ToHolder::Refuse(ticket, sticky_holder) => self.refused(ticket, sticky_holder),
            ToHolder::Waiting(ticket, obstacle) => {
                self.entry.pending_for(ticket).into_iter().for_each(|pending| pending.obstacle = obstacle);
            }
            ToHolder::Audit(ticket, level) => {
                if let Some(pending) = self.entry.pending_for(ticket) {
                    pending.listed = true;
                } else if self.entry.level < level {
                    reached("an audit found a lost release");
                    self.release(Priority::Lazy, None);
                }
            }
        }
    }

    /// Keeps a grant that answers the open request. Any other is handed back.
    fn granted(&mut self, epoch: Epoch, ticket: Ticket, grant: Grant, recall: Option<Recall>) {
        match self.entry.pending_for(ticket) {
            Some(pending) if pending.request.mode == grant.mode => {
                pending.grant.get_or_insert((epoch, grant));
            }
            _ if recall.is_none() => self.release(Priority::Urgent, None),
            _ => {}
        }
        if let Some(recall) = recall {
            self.recalled(epoch, ticket, recall);
        }
    }

    /// Handles a recall of what was granted under `ticket`. If that grant has not come yet, the recall is
    /// kept for it.
    fn recalled(&mut self, epoch: Epoch, ticket: Ticket, recall: Recall) {
        if let Some(pending) = self.entry.pending_for(ticket) {
            pending.listed = true;
            let earlier = pending.recall.unwrap_or((epoch, recall));
            pending.recall = Some((epoch.max(earlier.0), merge(recall, earlier.1)));
            return;
        }
        let recall = Recall { keep: recall.keep.max(Level::Pinned), ..recall };
        if ticket != self.entry.ticket || self.entry.level <= recall.keep {
            self.release(Priority::Urgent, None);
        }
        if ticket < self.entry.ticket || self.entry.level <= recall.keep {
            return;
        }
        if recall.insistence != Insistence::IfIdle {
            self.begin_downconvert(recall, Some(epoch));
        } else if self.entry.is_drained_to(recall.keep)
            && self.entry.waiters().next().is_none()
            && !self.entry.sticky
        {
            self.begin_downconvert(Recall { insistence: Insistence::Always, ..recall }, Some(epoch));
        } else {
            self.tell(Priority::Urgent, ToMaster::Busy);
        }
    }

    /// Ends the open request, and the wait of those callers whose terms cannot be met.
    fn refused(&mut self, ticket: Ticket, sticky_holder: Option<NodeId>) {
        if self.entry.pending_for(ticket).is_none_or(|pending| pending.grant.is_some()) {
            return;
        }
        self.entry.refuse_waiters(Outcome::Refused, |want| want.insistence == Insistence::IfIdle);
        if let Some(holder) = sticky_holder {
            self.entry
                .refuse_waiters(Outcome::Sticky(holder), |want| want.insistence == Insistence::UnlessSticky);
        }
        self.close_ticket();
    }

    /// Gives up on the open request. If its grant still comes, it is handed straight back.
    pub(super) fn close_ticket(&mut self) {
        if self.traffic().pending.take().is_some_and(|pending| pending.listed || pending.grant.is_some()) {
            self.release(Priority::Urgent, None);
        }
    }

    /// Starts the lock on its way out, or adds to what is already asked.
    pub(super) fn begin_downconvert(&mut self, recall: Recall, asked_by: Option<Epoch>) {
        if self.entry.downconvert().is_none() {
            self.entry.favour_waiters();
        }
        let downconvert = self.traffic().downconvert.get_or_insert(PendingDownconvert {
            recall,
            asked_by,
            evicted: false,
            step: DownconvertStep::Deciding,
        });
        downconvert.recall = merge(downconvert.recall, recall);
        downconvert.asked_by = downconvert.asked_by.max(asked_by);
        if asked_by.is_none() && !std::mem::replace(&mut downconvert.evicted, true) {
            self.common.eviction.evicting += 1;
        }
    }

    /// Lowers the level once the holder has downconverted, and tells the master, who passes `lvb` on.
    pub(super) fn downconverted(&mut self, lvb: Option<Bytes>) {
        let Some(downconvert @ PendingDownconvert { step: DownconvertStep::Downconverting(keep), .. }) =
            self.traffic().downconvert.take()
        else {
            unreachable!("only a downconvert that began can end");
        };
        let lvb = lvb.filter(|lvb| self.entry.level == Level::Exclusive && lvb.len() <= LVB_BYTES_MAX);
        self.set_level(if keep == Level::Pinned && self.entry.pins == 0 { Level::Nothing } else { keep });
        (self.entry.sticky, self.entry.sticky_told) = (false, None);
        self.traffic().waiters.iter_mut().for_each(|waiter| waiter.early = false);
        if downconvert.asked_by.is_some() {
            self.outbox.stats.handoffs += 1;
            self.common.heat.count(self.key);
            self.release(Priority::Urgent, downconvert.asked_by.zip(lvb));
        } else if self.entry.known_to_master {
            self.release(Priority::Lazy, None);
        }
        if downconvert.recall.keep < keep {
            self.traffic().downconvert =
                Some(PendingDownconvert { step: DownconvertStep::Deciding, ..downconvert });
        } else if downconvert.evicted {
            self.outbox.stats.evictions += u64::from(keep < Level::Shared);
            self.common.eviction.evicting -= 1;
        }
    }

    /// Does all that the state of the lock now allows. It is called after every event.
    pub(super) fn advance(&mut self) {
        if self.entry.traffic.is_none() {
            return;
        }
        if self.entry.is_void && self.entry.downconvert().is_none() {
            self.begin_downconvert(Recall { keep: Level::Pinned, insistence: Insistence::Always }, None);
        }
        self.accept_grant();
        self.entry.admit_waiters();
        while self.step_downconvert() {
            self.entry.admit_waiters();
        }
        self.ask();
        let idle = |traffic: &mut Box<Traffic>| {
            traffic.waiters.is_empty() && traffic.pending.is_none() && traffic.downconvert.is_none()
        };
        if self.entry.traffic.take_if(idle).is_some() {
            self.common.busy.remove(&self.key);
        }
    }

    /// Raises the level by a grant that has come, unless a downconvert is still under way.
    fn accept_grant(&mut self) {
        if self.entry.downconvert().is_some_and(|downconvert| downconvert.step.is_with_holder()) {
            return;
        }
        let granted = self.traffic().pending.take_if(|pending| pending.grant.is_some());
        let Some(PendingRequest { request, recall, grant: Some((epoch, grant)), .. }) = granted else {
            return;
        };
        assert!(
            !self.entry.is_void,
            "a grant would carry what was read under void {} into a valid lock",
            self.key
        );
        self.outbox.stats.grants += 1;
        self.outbox.stats.lvbs += u64::from(grant.lvb.is_some());
        self.set_level(grant.mode.into());
        (self.entry.ticket, self.entry.epoch) = (request.ticket, epoch);
        self.entry.pinned_elsewhere = grant.pinned_elsewhere;
        if !grant.void_readers.is_empty() {
            self.common.voids.readers.insert(self.key, grant.void_readers);
        }
        // An LVB that nobody is waiting for would only take up room.
        self.entry.lvb = grant.lvb.filter(|_| self.entry.waiters().next().is_some());
        self.entry.favour_waiters();
        if let Some((epoch, recall)) = recall {
            self.recalled(epoch, request.ticket, recall);
        }
    }

    /// Takes the next step towards giving the lock up, if one can be taken.
    fn step_downconvert(&mut self) -> bool {
        let Some(&PendingDownconvert { recall, asked_by, step, .. }) = self.entry.downconvert() else {
            return false;
        };
        let may_stick = recall.insistence == Insistence::UnlessSticky && self.entry.level == Level::Exclusive;
        match step {
            DownconvertStep::Deciding if may_stick && self.entry.sticky => {
                self.traffic().downconvert = None;
                self.entry.sticky_told = asked_by;
                asked_by
                    .into_iter()
                    .for_each(|epoch| self.tell(Priority::Urgent, ToMaster::Sticky(epoch, true)));
            }
            DownconvertStep::Deciding if may_stick && !self.entry.is_drained_to(Level::Shared) => {
                return false;
            }
            DownconvertStep::Deciding => {
                self.step_to(DownconvertStep::Draining(recall.keep.max(Level::Pinned)))
            }
            DownconvertStep::Draining(keep) if self.entry.is_drained_to(keep) => {
                let held = self.entry.level.mode().expect("only a held lock is given up");
                self.step_to(DownconvertStep::Downconverting(keep));
                self.common.downconverts.push(Downconvert { key: self.key, held, keep: keep.mode() });
            }
            DownconvertStep::Reclaiming(keep) if self.entry.is_drained_to(keep) => {
                self.step_to(DownconvertStep::Downconverting(keep));
                self.common.has_reclaimed = true;
            }
            DownconvertStep::Draining(_)
            | DownconvertStep::Downconverting(_)
            | DownconvertStep::Lending(_)
            | DownconvertStep::Reclaiming(_) => {
                return false;
            }
        }
        true
    }

    /// Starts or ends a loan in the middle of a downconvert.
    pub(super) fn set_lent(&mut self, is_lent: bool) {
        match (self.entry.downconvert().map(|downconvert| downconvert.step), is_lent) {
            (Some(DownconvertStep::Downconverting(keep)), true) => {
                self.step_to(DownconvertStep::Lending(keep))
            }
            (Some(DownconvertStep::Lending(keep)), false) => self.step_to(DownconvertStep::Reclaiming(keep)),
            _ => unreachable!("a lock is lent only by its downconvert, and once at a time"),
        }
    }

    fn step_to(&mut self, step: DownconvertStep) {
        self.traffic().downconvert.as_mut().expect("the lock is on its way out").step = step;
    }

    /// Keeps a request open for the first caller that needs one.
    fn ask(&mut self) {
        let stalled =
            self.entry.pending().filter(|pending| pending.obstacle.stalled && pending.grant.is_none());
        let want = match stalled.map(|pending| pending.request.mode) {
            None if self.entry.pending().is_some() => None,
            None => self.first_needy(|_| true),
            Some(asked) => {
                self.entry.refuse_waiters(Outcome::Refused, |want| !want.patient && want.mode >= asked);
                // Our own readers, too, pass a writer that waits on a silent node.
                self.first_needy(|want| want.mode < asked)
            }
        };
        want.into_iter().for_each(|want| self.request(want.mode, want.insistence));
    }

    /// Asks for a lock that is held by birth, so that the master lists it and the watermark can pass it.
    pub(super) fn register_birth(&mut self) {
        if self.entry.is_held_by_birth && self.entry.pending().is_none() && self.entry.downconvert().is_none()
        {
            reached("a new key that stayed in use was registered");
            self.request(Mode::Exclusive, Insistence::Always);
        }
    }

    /// Opens a new request, unless its grant could revive a void lock or be void itself.
    fn request(&mut self, mode: Mode, insistence: Insistence) {
        if self.entry.is_void || self.outbox.placement.is_void(self.outbox.me) {
            return;
        }
        self.close_ticket();
        self.common.last_ticket.0 += 1;
        let request = Request { ticket: self.common.last_ticket, mode, insistence };
        let obstacle = Obstacle { node: self.outbox.placement.master(self.partition), stalled: false };
        self.traffic().pending =
            Some(PendingRequest { request, ticks: 0, obstacle, listed: false, recall: None, grant: None });
        self.tell(Priority::Urgent, ToMaster::Request(request));
    }

    /// What the first waiter wants, `among` those that need more than the node has.
    fn first_needy(&self, among: impl Fn(&Want) -> bool) -> Option<Want> {
        self.entry
            .waiters()
            .map(|waiter| waiter.want)
            .filter(among)
            .find(|want| !self.entry.level.covers(want.mode))
    }

    /// Repeats the open request, if it has not been granted.
    pub(super) fn ask_again(&mut self) {
        if let Some(&PendingRequest { request, grant: None, .. }) = self.entry.pending() {
            self.tell(Priority::Urgent, ToMaster::Request(request));
        }
    }

    pub(super) fn drop_guard(&mut self, mode: Mode) {
        match mode {
            Mode::Shared => self.entry.readers -= 1,
            Mode::Exclusive => (self.entry.writer, self.entry.written_in) = (false, self.common.idling.round),
        }
        // The LVB is only for the first guards. A writer among them may have made it stale.
        if !self.entry.has_guards() {
            self.entry.lvb = None;
        }
    }
}

fn merge(one: Recall, other: Recall) -> Recall {
    Recall { keep: one.keep.min(other.keep), insistence: one.insistence.max(other.insistence) }
}
