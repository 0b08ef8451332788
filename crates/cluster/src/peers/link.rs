//! All that this node knows of its conversation with one peer. It reads and writes nothing.
//!
//! There is at most one connection that each end made. Both are read, and one is written: the
//! newest, except that when both ends call at once they settle on the lower node's, so that TCP's
//! own acknowledgements can ride on the answers.

use std::collections::VecDeque;
use std::net::SocketAddr;
use std::rc::{Rc, Weak};
use std::task::Waker;
use std::time::Duration;

use allmend_env::{Instant, now};
use allmend_format::slot::ReservationKey;
use bytes::Bytes;
use rustc_hash::FxHashMap;
use tokio::sync::oneshot;

use super::frame::Item;
use super::outlet::Outlet;
use super::sequence::Sequence;
use crate::Gone;
use crate::liveness::silence::Heard;

/// Two connections that are made within this time count as made at once. A connection that goes this long
/// without an answer is taken to be broken.
pub(super) const STALL: Duration = Duration::from_secs(1);

/// How long a message may wait for its acknowledgement to ride on traffic going the other way. After that,
/// the kernel is asked whether the message has reached the peer's machine.
const RIDE_WAIT: Duration = Duration::from_millis(300);

/// How long the acknowledgement is waited for if the message has got that far. It could still be lost with
/// the connection.
const RIDE_WAIT_MAX: Duration = Duration::from_secs(5);

/// Which end made a connection: the node with the lower id, or the one with the higher.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Caller {
    Lower,
    Higher,
}

/// A connection, as its link sees it. Dropping this ends it.
struct Connection {
    serial: u64,
    made: Instant,
    writer: Option<Waker>,
    outlet: Weak<Outlet>,
    _alive: oneshot::Sender<()>,
}

/// Names one connection of a link.
#[derive(Clone, Copy)]
pub(super) struct ConnectionId(Caller, u64);

/// The conversation with one peer, which outlasts any one connection.
#[derive(Default)]
pub(super) struct Link {
    pub sequence: Sequence,
    /// What has arrived and waits for this node to learn of the view that it was sent under.
    pub inbox: VecDeque<(u64, Item)>,
    /// The calls that await their replies, by id.
    pub calls: FxHashMap<u64, oneshot::Sender<Result<Bytes, Gone>>>,
    /// The critical path of the item that comes next, if the peer counts those.
    pub next_path: Option<Bytes>,
    /// Where the peer listens, and its key, once they have been read from its slot.
    pub tenant: Option<(SocketAddr, ReservationKey)>,
    /// The version agreed on in the first handshake. Neither incarnation ever offers another range.
    pub protocol: Option<u16>,
    pub is_dialling: bool,
    /// The last attempt to connect found that the peer is not there.
    pub is_refused: bool,
    pub is_closed: bool,
    /// Whether it is among the links that are looked at in each tick.
    pub is_tended: bool,
    /// Whether the last of those looks found the peer late with an acknowledgement.
    pub was_late: bool,
    /// How many sweeps have passed since an item was last sent or received (see `idle`).
    pub idle_sweeps: u8,
    /// How many connections there have been.
    pub serial: u64,
    /// Since when an acknowledgement has been awaited. This time, like the other durations here, is on the watch clock.
    pub waiting_since: Duration,
    /// When anything last came from the peer.
    pub last_heard: Option<Duration>,
    /// When the peer last said that it is beating.
    pub last_beat: Duration,
    /// The newest heartbeat that it has spoken of.
    pub heartbeat: Option<Heard>,
    /// How many challenges it has been sent, and how many of them it has echoed.
    pub challenges: u64,
    pub echoes: u64,
    /// When the first item was pushed that is not known to have reached the peer's machine.
    undelivered_since: Option<Duration>,
    /// The connection that each end made, indexed by [`Caller`].
    connections: [Option<Connection>; 2],
    /// Which of them is written to.
    current: Option<Caller>,
    /// Set when this node's progress is to be written, even without an item.
    has_news: bool,
}

impl Link {
    pub fn is_connected(&self) -> bool {
        self.current.is_some()
    }

    /// How old the connection is that is written to.
    pub fn connection_age(&self) -> Option<Duration> {
        self.current().map(|connection| connection.made.elapsed())
    }

    fn current(&self) -> Option<&Connection> {
        self.connections[self.current? as usize].as_ref()
    }

    /// Takes on a new connection. The receiver resolves when it is no longer wanted.
    pub fn adopt(&mut self, caller: Caller, outlet: &Rc<Outlet>) -> (ConnectionId, oneshot::Receiver<()>) {
        let (alive, ended) = oneshot::channel();
        let is_simultaneous = caller == Caller::Higher
            && self.current == Some(Caller::Lower)
            && self.connection_age().is_some_and(|age| age < STALL);
        self.serial += 1;
        (self.is_refused, self.idle_sweeps) = (false, 0);
        let outlet = Rc::downgrade(outlet);
        self.connections[caller as usize] =
            Some(Connection { serial: self.serial, made: now(), writer: None, outlet, _alive: alive });
        if !is_simultaneous {
            self.switch_to(Some(caller));
        }
        (ConnectionId(caller, self.serial), ended)
    }

    /// Forgets a connection that has ended, and falls back on the other if there is one.
    pub fn lose(&mut self, ConnectionId(caller, serial): ConnectionId) {
        let lost = self.connections[caller as usize].take_if(|connection| connection.serial == serial);
        if lost.is_some() && self.current == Some(caller) {
            let mut callers = [Caller::Lower, Caller::Higher].into_iter();
            self.switch_to(callers.find(|other| self.connections[*other as usize].is_some()));
        }
    }

    /// Ends the connections, until there is something to say.
    pub fn hang_up(&mut self) {
        self.connections = Default::default();
        self.switch_to(None);
    }

    fn switch_to(&mut self, caller: Option<Caller>) {
        self.current = caller;
        self.sequence.rewind();
        self.undelivered_since = Some(self.waiting_since);
        // The last acknowledgement may have been lost with the old connection.
        self.nudge();
    }

    /// Has `item` written soon. The wait for an acknowledgement begins with the first item that lacks one,
    /// and begins anew with the first that asks for one.
    pub fn push(&mut self, item: Item, now: impl Fn() -> Duration) {
        if self.sequence.is_acknowledged()
            || item.asks_for_acknowledgement() && !self.sequence.awaits_acknowledgement()
        {
            self.waiting_since = now();
        }
        self.undelivered_since.get_or_insert_with(now);
        self.idle_sweeps = 0;
        self.sequence.push(item);
        self.wake_writer();
    }

    /// Asks for an acknowledgement if messages seem not to be getting through.
    ///
    /// In a large cluster a link is idle for seconds, so a probe after every message would wake both ends
    /// once more. TCP's own acknowledgement shows as well that the wire is whole, and wakes nobody. Whether
    /// the peer's process lives is for its watchers to say.
    pub fn probe_if_in_doubt(&mut self, now: Duration) {
        if self.sequence.is_acknowledged() || self.sequence.awaits_acknowledgement() {
            return;
        }
        let waited = now.saturating_sub(self.waiting_since);
        let is_due = |since: &mut Duration| waited.min(now.saturating_sub(*since)) >= RIDE_WAIT;
        let is_held_up = self.undelivered_since.take_if(is_due).is_some() && !self.is_delivered();
        if is_held_up || waited >= RIDE_WAIT_MAX {
            self.push(Item::Probe, || now);
        }
    }

    fn is_delivered(&self) -> bool {
        let outlet = self.current().and_then(|connection| connection.outlet.upgrade());
        !self.sequence.is_pressing() && outlet.is_some_and(|outlet| outlet.is_delivered())
    }

    /// Whether something that was sent may soon call for a probe or a new connection.
    pub fn is_unsettled(&self) -> bool {
        self.sequence.awaits_acknowledgement()
            || (self.undelivered_since.is_some() && !self.sequence.is_acknowledged())
    }

    /// Has this node's progress written soon, even if no item is waiting.
    pub fn nudge(&mut self) {
        self.has_news = true;
        self.wake_writer();
    }

    pub fn wake_writer(&mut self) {
        let connection = self.current.and_then(|caller| self.connections[caller as usize].as_mut());
        if let Some(writer) = connection.and_then(|connection| connection.writer.take()) {
            writer.wake();
        }
    }

    /// Whether this connection should write now. If not, `writer` is woken when it should.
    pub fn should_write(&mut self, ConnectionId(caller, serial): ConnectionId, writer: &Waker) -> bool {
        let connection = self.connections[caller as usize].as_mut();
        let Some(connection) = connection.filter(|connection| connection.serial == serial) else {
            return false;
        };
        if self.current == Some(caller) && (std::mem::take(&mut self.has_news) || self.sequence.is_pressing())
        {
            return true;
        }
        connection.writer = Some(writer.clone());
        false
    }

    /// Ends the connections for good, and gives the calls that were never answered.
    pub fn close(&mut self) -> impl Iterator<Item = oneshot::Sender<Result<Bytes, Gone>>> + use<> {
        std::mem::replace(self, Self { is_closed: true, ..Self::default() }).calls.into_values()
    }
}
