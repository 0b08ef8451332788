//! All that this node knows of its conversation with one peer. It does no I/O.
//!
//! There is at most one connection that each end made. Both are read, and one is written: the
//! newest, except that when both ends call at once they settle on the lower node's, so that TCP's
//! own acknowledgements can ride on the answers.

use std::collections::VecDeque;
use std::net::SocketAddr;
use std::task::Waker;
use std::time::Duration;

use allmend_env::{Instant, now};
use bytes::Bytes;
use rustc_hash::FxHashMap;
use tokio::sync::oneshot;

use super::frame::Item;
use super::sequence::Sequence;
use crate::Gone;

/// Two connections made within this time were made at once. One that goes this long without an
/// answer is taken to be broken.
pub(super) const STALL: Duration = Duration::from_secs(1);

/// Which end made a connection.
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
    _alive: oneshot::Sender<()>,
}

/// Names one connection of a link.
#[derive(Clone, Copy)]
pub(super) struct ConnectionId(Caller, u64);

#[derive(Default)]
pub(super) struct Link {
    pub sequence: Sequence,
    /// What has arrived and waits for this node to learn of the view that it was sent under.
    pub inbox: VecDeque<(u64, Item)>,
    pub calls: FxHashMap<u64, oneshot::Sender<Result<Bytes, Gone>>>,
    pub address: Option<SocketAddr>,
    pub is_dialling: bool,
    /// The last attempt to connect found that the peer is not there.
    pub is_refused: bool,
    pub is_closed: bool,
    /// How many connections there have been.
    pub serial: u64,
    /// On the watch clock: since when an acknowledgement is awaited, when the peer was last
    /// heard, and when it last said that it is beating.
    pub waiting_since: Duration,
    pub last_heard: Option<Duration>,
    pub last_beat: Duration,
    connections: [Option<Connection>; 2],
    current: Option<Caller>,
    has_news: bool,
}

impl Link {
    pub fn is_connected(&self) -> bool {
        self.current.is_some()
    }

    /// How old the connection is that is written to.
    pub fn connection_age(&self) -> Option<Duration> {
        self.connections[self.current? as usize].as_ref().map(|connection| connection.made.elapsed())
    }

    /// Takes on a new connection. The receiver resolves when it is no longer wanted.
    pub fn adopt(&mut self, caller: Caller) -> (ConnectionId, oneshot::Receiver<()>) {
        let (alive, ended) = oneshot::channel();
        let is_simultaneous = caller == Caller::Higher
            && self.current == Some(Caller::Lower)
            && self.connection_age().is_some_and(|age| age < STALL);
        self.serial += 1;
        self.is_refused = false;
        self.connections[caller as usize] =
            Some(Connection { serial: self.serial, made: now(), writer: None, _alive: alive });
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

    fn switch_to(&mut self, caller: Option<Caller>) {
        self.current = caller;
        self.sequence.rewind();
        // The last acknowledgement may have been lost with the old connection.
        self.nudge();
    }

    /// Has `item` written soon. The wait begins with the first item, and anew with the first that asks.
    pub fn push(&mut self, item: Item, now: impl FnOnce() -> Duration) {
        if self.sequence.is_acknowledged()
            || item.asks_for_acknowledgement() && !self.sequence.awaits_acknowledgement()
        {
            self.waiting_since = now();
        }
        self.sequence.push(item);
        self.wake_writer();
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
