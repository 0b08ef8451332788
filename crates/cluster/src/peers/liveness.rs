//! What the network says of who is alive, and the periodic work that makes it say so.
//!
//! A node tells its watchers at every heartbeat that it lives. Of any other peer it learns only by asking
//! for an acknowledgement, which the peer owes by its next tick. All times are on the watch clock.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::rc::Rc;
use std::time::Duration;

use allmend_env::{Alarm, now};
use allmend_format::NodeId;
use allmend_format::slot::ReservationKey;

use super::Peers;
use super::frame::Item;
use super::link::{Link, STALL};
use crate::liveness::registrant::Pace;
use crate::liveness::ring::Ring;
use crate::liveness::silence::{Heard, Port};

impl Peers {
    pub(super) async fn tick(self: Rc<Self>) {
        let (mut alarm, mut next_beat, mut told) = (Alarm::default(), now(), 0);
        loop {
            // The watchers hear of each heartbeat as it is sent, and can count the lease out from then.
            let sent = self.me.heartbeats_sent.get();
            if std::mem::replace(&mut told, sent) != sent || now() >= next_beat {
                next_beat = self.me.next_on_grid(now(), self.me.timing.beat) + self.me.timing.tick();
                self.ring().watchers.iter().for_each(|watcher| self.reach(*watcher, Link::nudge));
            }
            let pace = self.tend_links();
            tokio::select! {
                biased;
                () = self.me.heartbeat_sent.notified() => {}
                () = alarm.sleep_until(self.me.next_at(pace)) => {}
                () = self.asked.notified(), if pace == Pace::Idle => {
                    // A heartbeat that is hurried does not keep to the grid.
                    tokio::select! {
                        biased;
                        () = self.me.heartbeat_sent.notified() => {}
                        () = alarm.sleep_until(self.me.next_at(Pace::Busy)) => {}
                    }
                }
            }
        }
    }

    /// Has `link` looked at in each tick, until neither end owes the other an acknowledgement.
    pub(super) fn tend(&self, peer: NodeId, link: &Rc<RefCell<Link>>) {
        if !std::mem::replace(&mut link.borrow_mut().is_tended, true) {
            self.tended.borrow_mut().push((peer, link.clone()));
        }
    }

    /// Sends the acknowledgements that found no ride, asks for those that are long in coming, and replaces
    /// connections that have stalled.
    fn tend_links(self: &Rc<Self>) -> Pace {
        let (time, mut pace) = (self.me.clock.now(), Pace::Idle);
        self.tended.borrow_mut().retain(|(peer, link)| {
            if link.borrow().sequence.owes_acknowledgement() {
                link.borrow_mut().nudge();
            }
            link.borrow_mut().probe_if_in_doubt(time);
            if self.has_stalled(&link.borrow()) {
                self.dial(*peer, link);
            }
            if link.borrow().is_unsettled() {
                pace = Pace::Busy;
            }
            let link = &mut *link.borrow_mut();
            self.note_lateness(link);
            link.is_tended = !link.sequence.is_acknowledged() || link.sequence.owes_acknowledgement();
            link.is_tended
        });
        pace
    }

    /// Whether its connection is to be replaced. That sends all again, which a link that is only narrow could not bear.
    pub(super) fn has_stalled(&self, link: &Link) -> bool {
        let stall = || self.me.time_for_a_call(STALL);
        self.wait_on(link) >= STALL
            && self.wait_on(link) >= stall()
            && link.connection_age() >= Some(stall())
            && !self.is_backed_up()
    }

    /// Whether a survey's calls are still trickling in.
    pub fn is_backed_up(&self) -> bool {
        self.trickle.goes_on(self.me.clock.now())
    }

    fn note_lateness(&self, link: &mut Link) {
        let is_late = self.wait_on(link) >= self.me.timing.doubt_after();
        if std::mem::replace(&mut link.was_late, is_late) && !is_late && !link.is_closed {
            self.late_answer_at.set(Some(self.me.clock.now()));
        }
    }

    /// Whether a peer that was late has answered after all, `within` so much time.
    pub fn has_had_a_late_answer(&self, within: Duration) -> bool {
        self.tended.borrow().iter().for_each(|(_, link)| self.note_lateness(&mut link.borrow_mut()));
        self.late_answer_at.get().is_some_and(|at| self.me.clock.since(at) < within)
    }

    /// This node's place on the ring of the current view.
    pub fn ring(&self) -> Rc<Ring> {
        if self.ring.borrow().view != self.me.views.number() {
            self.ring.replace(Rc::new(Ring::new(&self.me.views.roster(), self.id)));
        }
        self.ring.borrow().clone()
    }

    /// Sees that `peer` has something to acknowledge.
    pub fn probe(self: &Rc<Self>, peer: NodeId) {
        if self.link(peer).is_some_and(|link| !link.borrow().sequence.awaits_acknowledgement()) {
            self.push(peer, Item::Probe, |_| {});
        }
    }

    /// Sends `peer` a challenge, unless the last is still under way, and gives a mark for [`Self::has_answered`].
    ///
    /// Only an echo that has yet to come shows that the network carries large packets both ways. An
    /// acknowledgement is small, and that of an earlier item can come from a peer that has since gone deaf.
    pub fn challenge(self: &Rc<Self>, peer: NodeId) -> u64 {
        let mark = self.ask(peer, |link| link.challenges).unwrap_or(0);
        if mark > 0 && !self.has_answered(peer, mark - 1) {
            return mark - 1;
        }
        self.push(peer, Item::Challenge, |link| link.challenges += 1);
        mark
    }

    pub fn has_answered(&self, peer: NodeId, mark: u64) -> bool {
        self.ask(peer, |link| link.echoes > mark).unwrap_or(false)
    }

    /// For how long `peer` has owed an acknowledgement.
    pub fn unanswered_by(&self, peer: NodeId) -> Duration {
        self.ask(peer, |link| self.wait_on(link)).unwrap_or_default()
    }

    /// The peers that have owed one for `at_least`.
    pub fn unanswered(&self, at_least: Duration) -> BTreeMap<NodeId, Duration> {
        let links = self.tended.borrow();
        let waits = links.iter().map(|(peer, link)| (*peer, self.wait_on(&link.borrow())));
        waits.filter(|(_, wait)| *wait >= at_least).collect()
    }

    /// When `peer` last said that it is beating.
    pub fn last_beat(&self, peer: NodeId) -> Duration {
        self.ask(peer, |link| link.last_beat).unwrap_or_default()
    }

    /// For how long nothing has come from `peer`, if anything ever has.
    pub fn unheard(&self, peer: NodeId) -> Option<Duration> {
        self.ask(peer, |link| link.last_heard).flatten().map(|heard| self.me.clock.since(heard))
    }

    /// Whether a caller on this node is waiting for an answer from `peer`.
    pub fn has_open_calls(&self, peer: NodeId) -> bool {
        self.ask(peer, |link| link.calls.values().any(|caller| !caller.is_closed())).unwrap_or(false)
    }

    pub fn heartbeat_heard(&self, peer: NodeId) -> Option<Heard> {
        self.ask(peer, |link| link.heartbeat).flatten()
    }

    pub fn port(&self, peer: NodeId) -> Port {
        let port = |link: &Link| match link.last_heard {
            _ if link.is_refused && !link.is_connected() => Port::Refuses,
            Some(heard) if self.me.clock.since(heard) < self.me.timing.fence_after - self.me.timing.beat => {
                Port::Answers
            }
            _ => Port::Silent,
        };
        self.ask(peer, port).unwrap_or(Port::Silent)
    }

    /// Where the peers listen that this node has called, and their keys.
    pub fn known_tenants(&self) -> Vec<(NodeId, (SocketAddr, ReservationKey))> {
        self.links.borrow().iter().filter_map(|(peer, link)| Some((*peer, link.borrow().tenant?))).collect()
    }

    pub fn take_refusals(&self) -> Vec<NodeId> {
        self.refusals.take()
    }

    fn ask<T>(&self, peer: NodeId, question: impl FnOnce(&Link) -> T) -> Option<T> {
        self.links.borrow().get(&peer).map(|link| question(&link.borrow()))
    }

    fn wait_on(&self, link: &Link) -> Duration {
        match link.sequence.awaits_acknowledgement() {
            true => self.me.clock.since(link.waiting_since),
            false => Duration::ZERO,
        }
    }
}
