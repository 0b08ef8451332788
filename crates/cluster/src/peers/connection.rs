//! Making connections, and moving bytes over them.
//!
//! A connection is made when there is first something to say, and made again as soon as it breaks:
//! that attempt is also how a dead process is told from a broken wire within a millisecond.

use std::cell::RefCell;
use std::future::poll_fn;
use std::io::{self, ErrorKind};
use std::net::{IpAddr, SocketAddr};
use std::pin::Pin;
use std::rc::Rc;
use std::task::{Poll, ready};
use std::time::Duration;

use allmend_env::net::{self, Listener, ReadHalf, Stream};
use allmend_env::{Lobby, now, reached, sleep, timeout};
use allmend_format::{NodeId, SLOTS_MAX};
use bytes::BytesMut;
use tokio::io::{AsyncRead, ReadBuf};

use super::Peers;
use super::frame::{Frame, Item, Malformed};
use super::handshake::{self, Answered, Failure, Hello, Keys};
use super::link::{Caller, ConnectionId, Link};
use super::outlet::Outlet;
use super::sequence::Cursor;
use super::visitor::VISITOR;
use crate::liveness::silence::Heard;
use crate::sectors::slots::Reading;

const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(3);
/// Room for every node of the largest cluster to call at once, and for tools.
const HANDSHAKES_MAX: usize = SLOTS_MAX as usize + 256;
const REDIAL_PAUSE_MIN: Duration = Duration::from_millis(1);
const REDIAL_PAUSE_MAX: Duration = Duration::from_millis(200);

/// How long a call goes unanswered before another is made beside it.
const SECOND_CALL_AFTER: Duration = Duration::from_millis(50);

/// An idle connection keeps no more buffer than this, since a node may have a thousand.
const IDLE_BUFFER_BYTES: usize = 4 << 10;

/// Connects to `address`. TCP repeats a lost first packet only after a second, and by then a node that rejoins has been evicted.
/// So other calls are made beside the first, one at a time, and each gets twice as long as the last, up to a limit. The first stands
/// meanwhile, since the network may only be slow.
async fn open(address: SocketAddr, source: Option<IpAddr>, mut patience: Duration) -> io::Result<Stream> {
    let limit = patience * 4;
    let others = async {
        sleep(patience).await;
        loop {
            if let Ok(outcome) = timeout(patience, net::connect(address, source)).await {
                return outcome;
            }
            patience = limit.min(patience * 2);
        }
    };
    tokio::select! {
        biased;
        outcome = net::connect(address, source) => outcome,
        outcome = others => outcome,
    }
}

impl Peers {
    /// Takes connections from peers and visitors, for as long as the node runs.
    pub(super) async fn accept(self: Rc<Self>, listener: Listener) {
        let mut lobby = Lobby::new(HANDSHAKES_MAX);
        loop {
            let (stream, from) = listener.accept().await;
            let peers = self.clone();
            lobby.admit(async move { drop(peers.me.unless_stopped(peers.greet(stream, from)).await) });
        }
    }

    fn hello(&self) -> Hello {
        Hello { node: self.id, protocols: self.protocols }
    }

    /// Finds out who has called, and gives the connection to a task of its own or drops it.
    async fn greet(self: &Rc<Self>, mut stream: Stream, from: SocketAddr) {
        let shake = handshake::answer(&mut stream, &self.me.superblock, self.hello(), self.me.key);
        match timeout(self.me.time_for_a_call(HANDSHAKE_TIMEOUT), shake).await {
            Ok(Ok(Answered { peer: VISITOR, .. })) => {
                self.me.spawn(self.clone(), async move |peers| drop(peers.receive_visitor(stream).await));
            }
            Ok(Ok(Answered { peer, key, protocol })) => {
                if let Some(key) = key
                    && !self.has_same_disk(&mut stream, from, peer, key).await
                {
                    return;
                }
                if let Some(link) = self.link(peer) {
                    link.borrow_mut().protocol = Some(protocol);
                    self.adopt(peer, link, stream, peer);
                }
            }
            Ok(Err(Failure::Io(_))) | Err(_) => {}
            Ok(Err(failure)) => self.note_stranger(from, &failure),
        }
    }

    pub(super) fn note_stranger(&self, from: SocketAddr, failure: &Failure) {
        self.me.count(|stats| stats.strangers += 1);
        // A scanner must not be able to fill the log.
        if self.me.stats.borrow().strangers.is_power_of_two() {
            tracing::warn!("dropped a connection from {from}: {failure}");
        }
    }

    /// Starts to call `peer`, and goes on until there is a new connection or the peer is gone.
    pub(super) fn dial(self: &Rc<Self>, peer: NodeId, link: &Rc<RefCell<Link>>) {
        if std::mem::replace(&mut link.borrow_mut().is_dialling, true) {
            return;
        }
        let link = link.clone();
        self.me.spawn(self.clone(), async move |peers| {
            let (serial, mut pause) = (link.borrow().serial, REDIAL_PAUSE_MIN);
            let is_wanted = |link: &Link| {
                !link.is_closed && (!link.is_connected() || link.serial == serial && peers.has_stalled(link))
            };
            while is_wanted(&link.borrow()) {
                match peers.connect(peer, &link).await {
                    Ok(stream) => peers.adopt(peer, link.clone(), stream, peers.id),
                    Err(failure) => {
                        tracing::debug!("cannot reach node {peer}: {failure}");
                        peers.note_failure(peer, &mut link.borrow_mut(), &failure);
                        sleep(pause).await;
                        pause = (pause * 2).min(REDIAL_PAUSE_MAX);
                    }
                }
            }
            link.borrow_mut().is_dialling = false;
        });
    }

    /// Makes one attempt to call `peer`, whose address is read from its slot the first time.
    async fn connect(&self, peer: NodeId, link: &RefCell<Link>) -> Result<Stream, Failure> {
        let known = link.borrow().tenant;
        let (address, key) = match known {
            Some(known) => known,
            None => {
                let control = self.me.control(peer.slot, Reading::Hint).await.map_err(io::Error::other)?;
                let tenant = control.tenant_if(peer).ok_or(Failure::AnotherNode)?;
                (tenant.address, tenant.key)
            }
        };
        link.borrow_mut().tenant = Some((address, key));
        let timed_out = |_| io::Error::from(ErrorKind::TimedOut);
        let opening = open(address, self.source_for(address), self.me.time_for_a_call(SECOND_CALL_AFTER));
        let mut stream =
            timeout(self.me.time_for_a_call(HANDSHAKE_TIMEOUT), opening).await.map_err(timed_out)??;
        let keys = Keys { caller: self.me.key, answerer: key };
        let shake = handshake::call(&mut stream, &self.me.superblock, self.hello(), peer, Some(keys));
        let protocol =
            timeout(self.me.time_for_a_call(HANDSHAKE_TIMEOUT), shake).await.map_err(timed_out)??;
        link.borrow_mut().protocol = Some(protocol);
        link.borrow_mut().last_heard = Some(self.me.clock.now());
        Ok(stream)
    }

    /// The address from which this node calls `address`.
    pub fn source_for(&self, address: SocketAddr) -> Option<IpAddr> {
        Some(self.ip).filter(|ip| ip.is_ipv4() == address.is_ipv4())
    }

    /// Tells the watch if `failure` shows that the peer's process has ended.
    fn note_failure(&self, peer: NodeId, link: &mut Link, failure: &Failure) {
        let is_refused = match failure {
            Failure::Io(error) => error.kind() == ErrorKind::ConnectionRefused,
            _ => true,
        };
        // Only the first refusal is news: a firewall may refuse for a node that lives.
        if is_refused && !link.is_refused {
            if let Failure::Version { .. } = failure {
                tracing::warn!("cannot talk to node {peer}: {failure}");
            }
            self.refusals.borrow_mut().push(peer);
            self.refusal.notify_one();
        }
        link.is_refused = is_refused;
    }

    /// Starts to read and write a connection that `caller` made, and calls again if it breaks.
    fn adopt(self: &Rc<Self>, peer: NodeId, link: Rc<RefCell<Link>>, stream: Stream, caller: NodeId) {
        if link.borrow().is_closed {
            return;
        }
        self.me.count(|stats| stats.connections += 1);
        let caller = if caller == peer.min(self.id) { Caller::Lower } else { Caller::Higher };
        let (reader, writer) = stream.into_split();
        let outlet = Rc::new(Outlet::new(writer, self.me.timing.added_latency));
        let (connection, unwanted) = link.borrow_mut().adopt(caller, &outlet);
        let peers = self.clone();
        // This task does not watch for the node to stop, which would cost a check on every message.
        // Stopping closes the link, and that ends it.
        allmend_env::spawn(async move {
            let made = now();
            let ended = tokio::select! {
                biased;
                _ = unwanted => return,
                ended = peers.read(peer, &link, reader) => ended,
                ended = peers.write(connection, &link, outlet) => ended,
            };
            tracing::debug!("lost a connection to node {peer}: {ended}");
            link.borrow_mut().lose(connection);
            // A peer that hangs up at once must not be called in a tight loop.
            if made.elapsed() < peers.me.timing.tick() {
                sleep(peers.me.timing.tick() / 4).await;
            }
            if !link.borrow().is_connected() && !link.borrow().may_stay_broken() {
                reached("a connection to a peer was lost");
                peers.dial(peer, &link);
            }
        });
    }

    /// Writes whatever has gathered by the time that this task gets its turn.
    async fn write(&self, connection: ConnectionId, link: &RefCell<Link>, outlet: Rc<Outlet>) -> io::Error {
        let mut batch = Vec::new();
        loop {
            poll_fn(|context| match link.borrow_mut().should_write(connection, context.waker()) {
                true => Poll::Ready(()),
                false => Poll::Pending,
            })
            .await;
            let (view, heartbeats) = (self.me.views.number(), self.me.heartbeats_sent.get());
            link.borrow_mut().sequence.write(view, self.me.is_beating(), heartbeats, &mut batch);
            self.me.count(|stats| {
                stats.socket_writes += 1;
                stats.bytes_sent += batch.len() as u64;
            });
            if let Err(error) = outlet.write_all(&batch).await {
                return error;
            }
            batch.clear();
            batch.shrink_to(IDLE_BUFFER_BYTES);
        }
    }

    /// Reads and delivers what `peer` sends, until the connection ends, and returns why it did.
    async fn read(
        self: &Rc<Self>,
        peer: NodeId,
        link: &Rc<RefCell<Link>>,
        mut socket: ReadHalf,
    ) -> io::Error {
        let (mut input, mut cursor, mut view) = (BytesMut::new(), Cursor::default(), 0);
        loop {
            // All connections read through one shared buffer, so that each keeps only the bytes that it
            // got.
            let arrival = poll_fn(|context| {
                let mut scratch = self.scratch.borrow_mut();
                let mut buffer = ReadBuf::new(&mut scratch);
                ready!(Pin::new(&mut socket).poll_read(context, &mut buffer))?;
                input.extend_from_slice(buffer.filled());
                Poll::Ready(Ok(buffer.filled().len()))
            });
            let bytes = match arrival.await {
                Ok(0) => return ErrorKind::UnexpectedEof.into(),
                Ok(bytes) => bytes,
                Err(error) => return error,
            };
            self.tend(peer, link);
            if self.take_in(&mut link.borrow_mut(), &mut input, &mut cursor, &mut view).is_err() {
                tracing::warn!("node {peer} sent a malformed frame");
                return ErrorKind::InvalidData.into();
            }
            if bytes > IDLE_BUFFER_BYTES && input.is_empty() {
                input = BytesMut::new();
            }
            self.me.views.heard_of(view);
            self.deliver(peer, link);
        }
    }

    /// Moves the whole frames in `input` to the link's inbox. `cursor` and `view` carry what the
    /// connection's last [`Frame::Progress`] said from one call to the next.
    fn take_in(
        &self,
        link: &mut Link,
        input: &mut BytesMut,
        cursor: &mut Cursor,
        view: &mut u64,
    ) -> Result<(), Malformed> {
        let heard = self.me.clock.now();
        link.last_heard = Some(heard);
        while let Some(frame) = Frame::take(input)? {
            match frame {
                Frame::Progress(progress) => {
                    if link.sequence.progress(cursor, &progress)? {
                        link.waiting_since = heard;
                    }
                    if progress.is_beating {
                        link.last_beat = heard;
                    }
                    if link.heartbeat.is_none_or(|last| last.count < progress.heartbeats) {
                        link.heartbeat =
                            Some(Heard { count: progress.heartbeats, at: now(), watch_time: heard });
                        self.heartbeat_announced.notify_waiters();
                    }
                    *view = progress.view;
                }
                Frame::Item(item) => match link.sequence.receive(cursor, &item)? {
                    // These wait for no view, since they are to show the network's health and not the disk's.
                    true if item == Item::Challenge => {
                        self.trickle.note_arrival(heard);
                        link.push(Item::Echo, || heard);
                    }
                    true if item == Item::Echo => {
                        self.trickle.note_arrival(heard);
                        link.echoes += 1;
                    }
                    true => {
                        link.idle_sweeps = 0;
                        link.inbox.push_back((*view, item));
                    }
                    false => reached("a message arrived twice"),
                },
            }
        }
        if link.sequence.is_pressing() {
            link.wake_writer();
        }
        if link.sequence.owes_acknowledgement() {
            self.asked.notify_one();
        }
        Ok(())
    }
}
