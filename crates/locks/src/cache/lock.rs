//! The holder's side of the protocol, for one key.
//!
//! The node's level rises only by a grant for its one open ticket, and falls only after the holder has
//! downconverted. Whenever a keeper seems to be mistaken, the answer is the same: a release that states
//! what the node has now.

use allmend_cluster::Standing;
use allmend_env::reached;
use allmend_format::NodeId;
use bytes::Bytes;

use super::entry::{Asking, Entry, Giving, Outcome, Step, Traffic, Want};
use super::{Books, Job};
use crate::VALUE_BYTES_MAX;
use crate::key::{Key, Level, Mode};
use crate::message::{
    Call, Epoch, Grant, Message, Obstacle, Recall, Request, Ticket, ToHolder, ToKeeper, Urge,
};
use crate::placement::Partition;
use crate::post::{Pace, Post};

/// One key, while something happens to it.
pub(super) struct Lock<'a> {
    pub key: Key,
    pub partition: Partition,
    pub entry: &'a mut Entry,
    pub books: &'a mut Books,
    pub post: &'a mut Post,
}

impl Lock<'_> {
    /// The lock's traffic, which is started if there was none.
    pub(super) fn traffic(&mut self) -> &mut Traffic {
        self.entry.traffic.get_or_insert_with(|| {
            self.books.busy.insert(self.key);
            Box::default()
        })
    }

    /// Sends `news` to the first keeper.
    pub(super) fn tell(&mut self, pace: Pace, news: ToKeeper) {
        self.post.send_to_keeper(self.partition, pace, Message::ToKeeper(self.key, news));
    }

    /// Tells the keeper what the node has. An open ticket is left out, since its grant may yet come.
    pub(super) fn release(&mut self, pace: Pace, value: Option<(Epoch, Bytes)>) {
        let open = self.entry.asking().map(|asking| asking.request.ticket);
        let ticket = open.map_or(self.books.last_ticket, |open| Ticket(open.0 - 1));
        self.books.released_in.insert(self.partition);
        self.tell(pace, ToKeeper::Release { ticket, level: self.entry.level, value });
    }

    pub(super) fn set_level(&mut self, level: Level) {
        match (self.entry.level.mode(), level.mode()) {
            (None, Some(_)) => self.entry.place = self.books.line.join(self.key),
            (Some(_), None) => self.books.line.cached -= 1,
            _ => {}
        }
        let before = std::mem::replace(&mut self.entry.level, level);
        if std::mem::take(&mut self.entry.is_held_by_birth) {
            self.books.births.settle(self.key);
            self.books.has_settled = true;
        }
        self.books.voids.count -= usize::from(std::mem::take(&mut self.entry.is_void));
        self.books.voids.readers.remove(&self.key);
        if level == Level::Exclusive && before < level {
            self.watch_for_idleness();
        } else if self.post.placement.is_void(self.post.me) {
            self.void_if_shared();
        }
        if level == Level::Nothing {
            self.entry.ticket = Ticket::BIRTH;
        }
    }

    /// Handles a message from the keepers of `epoch`.
    pub(super) fn receive(&mut self, epoch: Epoch, news: ToHolder) {
        self.entry.known_to_keepers = true;
        match news {
            ToHolder::Grant(ticket, grant, recall) => self.granted(epoch, ticket, grant, recall),
            ToHolder::Recall(ticket, recall) => self.recalled(epoch, ticket, recall),
            ToHolder::Refuse(ticket, sticky_holder) => self.refused(ticket, sticky_holder),
            ToHolder::Waiting(ticket, obstacle) => {
                self.entry.asking_for(ticket).into_iter().for_each(|asking| asking.obstacle = obstacle);
            }
            ToHolder::Audit(ticket, level) => {
                if let Some(asking) = self.entry.asking_for(ticket) {
                    asking.listed = true;
                } else if self.entry.level < level {
                    reached("an audit found a lost release");
                    self.release(Pace::Lazy, None);
                }
            }
        }
    }

    /// Keeps a grant that answers the open request. Any other is handed back.
    fn granted(&mut self, epoch: Epoch, ticket: Ticket, grant: Grant, recall: Option<Recall>) {
        match self.entry.asking_for(ticket) {
            Some(asking) if asking.request.mode == grant.mode => {
                asking.grant.get_or_insert((epoch, grant));
            }
            _ if recall.is_none() => self.release(Pace::Urgent, None),
            _ => {}
        }
        if let Some(recall) = recall {
            self.recalled(epoch, ticket, recall);
        }
    }

    /// Handles a recall of what was granted under `ticket`. If that grant has not come yet, the recall is
    /// kept for it.
    fn recalled(&mut self, epoch: Epoch, ticket: Ticket, recall: Recall) {
        if let Some(asking) = self.entry.asking_for(ticket) {
            asking.listed = true;
            let earlier = asking.recall.unwrap_or((epoch, recall));
            asking.recall = Some((epoch.max(earlier.0), merge(recall, earlier.1)));
            return;
        }
        let recall = Recall { keep: recall.keep.max(Level::Pinned), ..recall };
        if ticket == Ticket::BIRTH && recall.keep == Level::Shared && self.entry.is_shared_since_birth() {
            return self.books.first_recalls.push((self.key, epoch));
        }
        if (ticket, recall.keep, self.entry.level) == (Ticket::BIRTH, Level::Shared, Level::Nothing) {
            self.books.births.recalled_in_vain.extend(self.post.first_keeper(self.partition));
        }
        if ticket != self.entry.ticket || self.entry.level <= recall.keep {
            self.release(Pace::Urgent, None);
        }
        if ticket < self.entry.ticket || self.entry.level <= recall.keep {
            return;
        }
        if recall.urge != Urge::IfIdle {
            self.give(recall, Some(epoch));
        } else if self.entry.is_drained_to(recall.keep)
            && self.entry.waiters().next().is_none()
            && !self.entry.sticky
            && !self.is_between_uses()
        {
            self.give(Recall { urge: Urge::Always, ..recall }, Some(epoch));
        } else {
            self.tell(Pace::Urgent, ToKeeper::Busy);
        }
    }

    /// Ends the open request, and the wait of those callers whose terms cannot be met.
    fn refused(&mut self, ticket: Ticket, sticky_holder: Option<NodeId>) {
        if self.entry.asking_for(ticket).is_none_or(|asking| asking.grant.is_some()) {
            return;
        }
        self.entry.turn_away(Outcome::Refused, |want| want.urge == Urge::IfIdle);
        if let Some(holder) = sticky_holder {
            self.entry.turn_away(Outcome::Sticky(holder), |want| want.urge == Urge::UnlessSticky);
        }
        self.close_ticket();
    }

    /// Gives up on the open request. If its grant still comes, it is handed straight back.
    pub(super) fn close_ticket(&mut self) {
        if self.traffic().asking.take().is_some_and(|asking| asking.listed || asking.grant.is_some()) {
            self.release(Pace::Urgent, None);
        }
    }

    /// Starts the lock on its way out, or adds to what is already asked.
    pub(super) fn give(&mut self, recall: Recall, asked_by: Option<Epoch>) {
        if self.entry.giving().is_none() {
            self.entry.favour_waiters();
        }
        let giving = self.traffic().giving.get_or_insert(Giving {
            recall,
            asked_by,
            asked_at: None,
            evicted: false,
            step: Step::Deciding,
        });
        giving.recall = merge(giving.recall, recall);
        giving.asked_by = giving.asked_by.max(asked_by);
        if asked_by.is_none() && !std::mem::replace(&mut giving.evicted, true) {
            self.books.line.evicting += 1;
        }
    }

    /// Lowers the level once the holder has downconverted, and tells the keeper, who passes `value` on.
    pub(super) fn downconverted(&mut self, value: Option<Bytes>) {
        let Some(giving @ Giving { step: Step::Downconverting(keep), .. }) = self.traffic().giving.take()
        else {
            unreachable!("only a surrender that began can end");
        };
        let is_news = self.entry.level == Level::Exclusive || self.entry.is_shared_since_birth();
        let value = value.filter(|value| is_news && value.len() <= VALUE_BYTES_MAX);
        self.set_level(if keep == Level::Pinned && self.entry.pins == 0 { Level::Nothing } else { keep });
        (self.entry.sticky, self.entry.sticky_told) = (false, None);
        self.traffic().waiters.iter_mut().for_each(|waiter| waiter.early = false);
        if giving.asked_by.is_some() {
            self.post.stats.handoffs += 1;
            self.books.heat.count(self.key);
            self.release(Pace::Urgent, giving.asked_by.zip(value));
        } else if self.entry.known_to_keepers {
            // Whoever changed it may long have gone when the first reader comes, and a shared lock is not recalled for that.
            let is_granted = keep == Level::Shared && self.entry.ticket != Ticket::BIRTH;
            self.release(Pace::Lazy, is_granted.then_some(self.entry.epoch).zip(value));
        }
        if giving.recall.keep < keep {
            self.traffic().giving = Some(Giving { step: Step::Deciding, ..giving });
        } else if giving.evicted {
            self.post.stats.evictions += u64::from(keep < Level::Shared);
            self.books.line.evicting -= 1;
        }
    }

    /// Does all that the state of the lock now allows. It is called after every event.
    pub(super) fn advance(&mut self) {
        if self.entry.traffic.is_none() {
            return;
        }
        if self.entry.is_void && self.entry.giving().is_none() {
            self.give(Recall { keep: Level::Pinned, urge: Urge::Always }, None);
        }
        self.accept_grant();
        self.entry.admit_waiters();
        while self.step_giving() {
            self.entry.admit_waiters();
        }
        self.ask();
        let idle = |traffic: &mut Box<Traffic>| {
            traffic.waiters.is_empty() && traffic.asking.is_none() && traffic.giving.is_none()
        };
        if self.entry.traffic.take_if(idle).is_some() {
            self.books.busy.remove(&self.key);
        }
    }

    /// Raises the level by a grant that has come, unless a downconvert is still under way.
    fn accept_grant(&mut self) {
        if self.entry.giving().is_some_and(|giving| giving.step.is_with_holder()) {
            return;
        }
        let granted = self.traffic().asking.take_if(|asking| asking.grant.is_some());
        let Some(Asking { request, recall, grant: Some((epoch, mut grant)), .. }) = granted else { return };
        self.entry.is_offered = grant.value.take_if(|value| value.is_empty()).is_some();
        self.books.offers_due.extend(self.entry.is_offered.then_some(self.key));
        self.post.stats.grants += 1;
        self.post.stats.values += u64::from(grant.value.is_some());
        self.set_level(grant.mode.into());
        (self.entry.ticket, self.entry.epoch) = (request.ticket, epoch);
        self.entry.was_needed = request.urge != Urge::IfIdle;
        // Or what has been fetched ahead would be evicted before what has been used and left behind.
        self.entry.used |= !self.entry.was_needed;
        self.entry.pinned_elsewhere = grant.pinned_elsewhere;
        if !grant.void_readers.is_empty() {
            self.books.voids.readers.insert(self.key, grant.void_readers);
        }
        // A value that nobody is waiting for would only take up room.
        self.entry.value = grant.value.filter(|_| self.entry.waiters().next().is_some());
        self.entry.favour_waiters();
        if let Some((epoch, recall)) = recall {
            self.recalled(epoch, request.ticket, recall);
        }
    }

    /// Takes the next step towards giving the lock up, if one can be taken.
    fn step_giving(&mut self) -> bool {
        let Some(&Giving { recall, asked_by, step, .. }) = self.entry.giving() else { return false };
        let may_stick = recall.urge == Urge::UnlessSticky && self.entry.level == Level::Exclusive;
        match step {
            Step::Deciding if may_stick && self.entry.sticky => {
                self.traffic().giving = None;
                self.entry.sticky_told = asked_by;
                asked_by.into_iter().for_each(|epoch| self.tell(Pace::Urgent, ToKeeper::Sticky(epoch, true)));
            }
            Step::Deciding if may_stick && !self.entry.is_drained_to(Level::Shared) => return false,
            Step::Deciding => self.step_to(Step::Draining(recall.keep.max(Level::Pinned))),
            Step::Draining(keep) if self.entry.is_drained_to(keep) => {
                let held = self.entry.level.mode().expect("only a held lock is given up");
                self.step_to(Step::Downconverting(keep));
                self.books.jobs.push(Job { key: self.key, held, keep: keep.mode() });
            }
            Step::Reclaiming(keep) if self.entry.is_drained_to(keep) => {
                self.step_to(Step::Downconverting(keep));
                self.books.has_reclaimed = true;
            }
            Step::Draining(_) | Step::Downconverting(_) | Step::Lending(_) | Step::Reclaiming(_) => {
                return false;
            }
        }
        true
    }

    /// Starts or ends a loan in the middle of a downconvert.
    pub(super) fn set_lent(&mut self, is_lent: bool) {
        match (self.entry.giving().map(|giving| giving.step), is_lent) {
            (Some(Step::Downconverting(keep)), true) => self.step_to(Step::Lending(keep)),
            (Some(Step::Lending(keep)), false) => self.step_to(Step::Reclaiming(keep)),
            _ => unreachable!("a lock is lent only by its surrender, and once at a time"),
        }
    }

    fn step_to(&mut self, step: Step) {
        self.traffic().giving.as_mut().expect("the lock is on its way out").step = step;
    }

    /// Keeps a request open for the first caller that needs one.
    fn ask(&mut self) {
        let stalled = self.entry.asking().filter(|asking| asking.obstacle.stalled && asking.grant.is_none());
        let want = match stalled.map(|asking| asking.request.mode) {
            None if self.entry.asking().is_some() => None,
            None => self.first_needy(|_| true),
            Some(asked) => {
                self.entry.turn_away(Outcome::Refused, |want| !want.patient && want.mode >= asked);
                // Our own readers, too, pass a writer that waits on a silent node.
                let may_pass = !self.entry.asking().is_some_and(Asking::is_overdue);
                self.first_needy(|want| may_pass && want.mode < asked)
            }
        };
        want.into_iter().for_each(|want| self.request(want.mode, want.urge));
    }

    /// Asks for a lock that is held by birth, so that the keepers list it and the watermark can pass it.
    pub(super) fn register_birth(&mut self) {
        if self.entry.is_held_by_birth && self.entry.asking().is_none() && self.entry.giving().is_none() {
            reached("a new key that stayed in use was registered");
            self.entry.known_to_keepers = true;
            self.request(Mode::Exclusive, Urge::Always);
        }
    }

    /// Opens a new request, unless its grant could revive a void lock or be void itself.
    fn request(&mut self, mode: Mode, urge: Urge) {
        if self.entry.is_void || self.post.placement.is_void(self.post.me) {
            return;
        }
        self.close_ticket();
        self.books.last_ticket.0 += 1;
        self.post.stats.requests.entry(self.key.space).or_default()[mode as usize] += 1;
        let request = Request { ticket: self.books.last_ticket, mode, urge };
        let obstacle = Obstacle { node: self.post.first_keeper(self.partition), stalled: false };
        self.traffic().asking = Some(Asking {
            request,
            ticks: 0,
            obstacle,
            first_suspects: None,
            listed: false,
            recall: None,
            grant: None,
        });
        self.tell(Pace::Urgent, ToKeeper::Request(request));
    }

    /// What the first waiter wants, `among` those that need more than the node has.
    fn first_needy(&self, among: impl Fn(&Want) -> bool) -> Option<Want> {
        self.entry
            .waiters()
            .map(|waiter| waiter.want)
            .filter(among)
            .find(|want| !self.entry.level.covers(want.mode))
    }

    /// Says whether the open request is overdue, and to whom. That is said again and again, since a new keeper does not inherit it.
    pub(super) fn complaint(&mut self) -> Option<(NodeId, Call)> {
        let (asking, placement) = (self.entry.traffic.as_mut()?.asking.as_mut()?, &self.post.placement);
        let is_suspect = |node: &NodeId| placement.standing(*node) == Some(Standing::Suspect);
        // Any other silent node is in the way only by an exclusive lock, which nobody passes.
        asking.obstacle.node.filter(|it| asking.request.mode == Mode::Exclusive && is_suspect(it))?;
        asking.first_suspects.get_or_insert_with(|| placement.members().collect()).retain(is_suspect);
        let keeper = self.post.first_keeper(self.partition).filter(|_| asking.is_overdue())?;
        Some((keeper, Call::Overdue(self.key, asking.request.ticket)))
    }

    /// Repeats the open request, if it has not been granted.
    pub(super) fn ask_again(&mut self) {
        if let Some(&Asking { request, grant: None, .. }) = self.entry.asking() {
            self.tell(Pace::Urgent, ToKeeper::Request(request));
        }
    }

    pub(super) fn drop_guard(&mut self, mode: Mode) {
        match mode {
            Mode::Shared => self.entry.readers -= 1,
            Mode::Exclusive => (self.entry.writer, self.entry.written_in) = (false, self.books.idling.round),
        }
        // The value is only for the first guards. A writer among them may have made it stale.
        if !self.entry.has_guards() {
            self.entry.value = None;
        }
    }
}

fn merge(one: Recall, other: Recall) -> Recall {
    Recall { keep: one.keep.min(other.keep), urge: one.urge.max(other.urge) }
}
