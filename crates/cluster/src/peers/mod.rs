//! Messages between members: in order, exactly once, and never ahead of the receiver's view.
//!
//! A message costs a share of one write and one read. Sending only queues it; the connection's task
//! writes all that has gathered once the tasks before it have run. Acknowledgements ride on the
//! traffic that goes the other way. Only calls and probes get one of their own: see `liveness`.

pub(crate) mod call_back;
mod channels;
mod connection;
mod frame;
mod fuzz;
mod handshake;
mod idle;
mod link;
mod liveness;
mod outlet;
mod router;
mod same_disk;
mod sequence;
mod trickle;
mod visitor;

use std::cell::{Cell, RefCell};
use std::net::IpAddr;
use std::rc::Rc;

use allmend_env::net::Listener;
use allmend_env::{critical_path, now, reached};
use allmend_format::slot::ReservationKey;
use allmend_format::{NodeId, Protocols};
use bytes::Bytes;
use futures::FutureExt;
use rustc_hash::FxHashMap;
use tokio::sync::{Mutex, Notify, oneshot};

pub use self::channels::{Channel, Class};
use self::frame::{Item, PAYLOAD_BYTES_MAX};
pub use self::fuzz::fuzz_peer_bytes;
use self::link::Link;
pub use self::router::UNSERVED;
use self::router::{Arrival, Routed, Router};
use self::trickle::Trickle;
pub use self::visitor::Visit;
use crate::Gone;
use crate::liveness::registrant::Registrant;
use crate::liveness::ring::Ring;
use crate::view::store::Audience;

const READ_BYTES: usize = 64 << 10;

/// In a cluster of up to this many nodes, the writer of a view spreads it. In a larger one that would keep it from writing
/// the next. There a node hears of a view with the first message that needs it, or else at its next heartbeat.
const EVERYONE_MAX: usize = 128;

/// This node's links to the other members.
pub(crate) struct Peers {
    me: Rc<Registrant>,
    id: NodeId,
    protocols: Protocols,
    pub ip: IpAddr,
    links: RefCell<FxHashMap<NodeId, Rc<RefCell<Link>>>>,
    /// Those of them on which an acknowledgement may be due, either way. Of a thousand, that is a few.
    tended: RefCell<Vec<(NodeId, Rc<RefCell<Link>>)>>,
    /// When one of them was last found to have come back, on the watch clock.
    late_answer_at: std::cell::Cell<Option<std::time::Duration>>,
    trickle: Trickle,
    /// For what this node sends to itself. Only its inbox and its calls are used.
    loopback: RefCell<Link>,
    /// The keys that the disk listed when it was last asked.
    listed_keys: RefCell<Vec<ReservationKey>>,
    /// Held while it is asked, so that many callers share one answer.
    listing: Mutex<()>,
    pub router: Router,
    ring: RefCell<Rc<Ring>>,
    /// The id of the last call that was sent.
    last_call: Cell<u64>,
    /// The buffer through which all connections are read.
    scratch: RefCell<Vec<u8>>,
    /// The peers that have newly refused a connection.
    refusals: RefCell<Vec<NodeId>>,
    /// Signalled when `refusals` has grown.
    pub refusal: Notify,
    /// Signalled when a peer speaks of a new heartbeat.
    pub heartbeat_announced: Notify,
    /// Signalled when a peer has asked for an acknowledgement.
    asked: Notify,
}

impl Peers {
    pub fn start(
        me: Rc<Registrant>,
        id: NodeId,
        protocols: Protocols,
        listener: Listener,
        ip: IpAddr,
    ) -> Rc<Self> {
        // What was written before joining is old news, and not worth a connection to everyone.
        me.views.audience.take();
        let peers = Rc::new(Self {
            me: me.clone(),
            id,
            protocols,
            ip,
            links: RefCell::default(),
            tended: RefCell::default(),
            late_answer_at: Default::default(),
            trickle: Trickle::default(),
            loopback: RefCell::default(),
            listed_keys: RefCell::default(),
            listing: Mutex::default(),
            router: Router::default(),
            ring: RefCell::default(),
            last_call: Cell::default(),
            scratch: RefCell::new(vec![0; READ_BYTES]),
            refusals: RefCell::default(),
            refusal: Notify::new(),
            heartbeat_announced: Notify::new(),
            asked: Notify::new(),
        });
        me.spawn(peers.clone(), async |peers| peers.accept(listener).await);
        peers.take_requests_to_call();
        me.spawn(peers.clone(), Self::tick);
        me.spawn(peers.clone(), Self::follow_views);
        me.spawn(peers.clone(), Self::close_idle_connections);
        me.spawn(HangUp(peers.clone()), async |guard| guard.0.deliver_locally().await);
        peers
    }

    pub fn protocol_with(&self, peer: NodeId) -> Option<u16> {
        match peer == self.id {
            true => Some(self.protocols.newest),
            false => self.links.borrow().get(&peer)?.borrow().protocol,
        }
    }

    pub fn is_connected_to(&self, peer: NodeId) -> bool {
        peer == self.id || self.links.borrow().get(&peer).is_some_and(|link| link.borrow().is_connected())
    }

    pub fn unanswered_calls(&self) -> usize {
        self.links.borrow().values().map(|link| link.borrow().calls.len()).sum()
    }

    pub fn send(self: &Rc<Self>, to: NodeId, channel: Channel, payload: Bytes) {
        self.push(to, Item::Message { channel: channel as u8, payload }, |_| {});
    }

    pub fn call(
        self: &Rc<Self>,
        to: NodeId,
        channel: Channel,
        payload: Bytes,
    ) -> impl Future<Output = Result<Bytes, Gone>> + use<> {
        let id = self.last_call.get() + 1;
        self.last_call.set(id);
        let (caller, answer) = oneshot::channel();
        if self.me.views.roster().is_over(to) {
            let _ = caller.send(Err(Gone));
        } else {
            self.push(to, Item::Call { channel: channel as u8, id, payload }, |link| {
                drop(link.calls.insert(id, caller))
            });
        }
        async {
            match answer.await {
                Ok(answer) => answer,
                // This node has stopped. To say that the other is gone would void its locks.
                Err(_) => std::future::pending().await,
            }
        }
    }

    /// Tells `peer` of this node's view.
    pub fn nudge(self: &Rc<Self>, peer: NodeId) {
        self.reach(peer, Link::nudge);
    }

    /// Queues `item` for `to`, and lets `also` work on the same link. Nothing happens if that node is gone.
    fn push(self: &Rc<Self>, to: NodeId, item: Item, also: impl FnOnce(&mut Link)) {
        assert!(item.payload_bytes() <= PAYLOAD_BYTES_MAX);
        if to == self.id {
            let mut loopback = self.loopback.borrow_mut();
            if !loopback.is_closed {
                also(&mut loopback);
                loopback.inbox.push_back((0, item));
                self.router.has_work.notify_one();
            }
            return;
        }
        self.me.count(|stats| {
            stats.messages_sent += u64::from(!matches!(item, Item::Probe | Item::Challenge));
            if let Item::Message { channel, .. } | Item::Call { channel, .. } = item {
                *stats.channels.entry(channel).or_default() += 1;
            }
        });
        self.reach(to, |link| {
            also(link);
            if let Some(path) = critical_path::current() {
                link.push(
                    Item::Message { channel: Channel::Paths as u8, payload: path.encode().into() },
                    || self.me.clock.now(),
                );
            }
            link.push(item, || self.me.clock.now());
        });
    }

    /// Gives the link to `peer` something to write, and sees that it has a connection to write to.
    fn reach(self: &Rc<Self>, peer: NodeId, give: impl FnOnce(&mut Link)) {
        if let Some(link) = self.link(peer) {
            give(&mut link.borrow_mut());
            self.tend(peer, &link);
            if !link.borrow().is_connected() {
                self.dial(peer, &link);
            }
        }
    }

    /// The link to `peer`, unless there can be no more conversation with it.
    fn link(&self, peer: NodeId) -> Option<Rc<RefCell<Link>>> {
        if let Some(link) = self.links.borrow().get(&peer) {
            return Some(link.clone());
        }
        let is_over =
            peer == self.id || self.loopback.borrow().is_closed || self.me.views.roster().is_over(peer);
        (!is_over).then(|| self.links.borrow_mut().entry(peer).or_default().clone())
    }

    /// Hands over what has come from `peer`, as far as this node's view allows.
    fn deliver(self: &Rc<Self>, peer: NodeId, link: &RefCell<Link>) {
        loop {
            let next = link.borrow_mut().inbox.pop_front_if(|(view, _)| *view <= self.me.views.number());
            let Some((_, item)) = next else { break };
            let (channel, call, payload) = match item {
                Item::Probe | Item::Challenge | Item::Echo => continue,
                Item::Message { channel, payload } if channel == Channel::Paths as u8 => {
                    link.borrow_mut().next_path = Some(payload);
                    continue;
                }
                Item::Message { channel, payload } => (Some(channel), None, payload),
                Item::Call { channel, id, payload } => (Some(channel), Some(id), payload),
                Item::Reply { id, payload } => (None, Some(id), payload),
            };
            self.me.count(|stats| stats.messages_received += u64::from(peer != self.id));
            if peer != self.id {
                critical_path::message_arrived(link.borrow_mut().next_path.take().as_deref());
            }
            if let Some(channel) = channel {
                if let Some(routed) = self.router.route(Arrival { from: peer, channel, call, payload }) {
                    self.hand_over(routed);
                }
            } else if let Some(caller) = call.and_then(|id| link.borrow_mut().calls.remove(&id)) {
                let _ =
                    caller.send(if self.me.views.roster().is_over(peer) { Err(Gone) } else { Ok(payload) });
            }
        }
        if !link.borrow().inbox.is_empty() {
            reached("a message waited for its view");
        }
    }

    /// Gives a message to its handler, or a call to its server and sends the reply.
    fn hand_over(self: &Rc<Self>, routed: Routed) {
        let (Routed::Message(_, Arrival { from, .. }) | Routed::Call(_, _, Arrival { from, .. })) = routed;
        if self.me.views.roster().is_over(from) {
            return reached("a message from a node that is gone was dropped");
        }
        match routed {
            Routed::Message(handler, arrival) => handler(from, arrival.payload),
            Routed::Call(server, id, arrival) => {
                let mut answer = server(from, arrival.payload);
                // Most calls are answered on the spot, and need no task.
                match (&mut answer).now_or_never() {
                    Some(payload) => self.push(from, Item::Reply { id, payload }, |_| {}),
                    None => {
                        let is_owed = from != self.id && Channel::is_prompt(arrival.channel);
                        let debt = is_owed.then(|| self.me.debts.incur(now()));
                        self.me.spawn(self.clone(), async move |peers| {
                            let payload = answer.await;
                            drop(debt);
                            peers.push(from, Item::Reply { id, payload }, |_| {});
                        });
                    }
                }
            }
        }
    }

    /// Hands over what this node has sent to itself, and what was kept until someone listened for it.
    async fn deliver_locally(self: &Rc<Self>) {
        loop {
            self.router.has_work.notified().await;
            while let Some(routed) = self.router.next_kept() {
                self.hand_over(routed);
            }
            self.deliver(self.id, &self.loopback);
        }
    }

    /// Ends the links to those who are gone, delivers what waited for the view, and spreads the news.
    async fn follow_views(self: Rc<Self>) {
        let mut views = self.me.views.subscribe();
        while views.changed().await.is_ok() {
            let (roster, audience) = (self.me.views.roster(), self.me.views.audience.take());
            let audience = if roster.members().count() <= EVERYONE_MAX { audience } else { Audience::Nobody };
            let links: Vec<_> =
                self.links.borrow().iter().map(|(peer, link)| (*peer, link.clone())).collect();
            for (peer, link) in links {
                if roster.is_over(peer) {
                    self.links.borrow_mut().remove(&peer);
                    link.borrow_mut().close().for_each(|caller| drop(caller.send(Err(Gone))));
                    continue;
                }
                self.deliver(peer, &link);
                if audience != Audience::Nobody {
                    link.borrow_mut().nudge();
                }
            }
            if audience == Audience::Everyone {
                roster.members().for_each(|(peer, _)| self.reach(peer, Link::nudge));
            }
        }
    }
}

/// Closes every link when the node stops, so that the others notice as they would a crash.
struct HangUp(Rc<Peers>);

impl Drop for HangUp {
    fn drop(&mut self) {
        drop(self.0.loopback.borrow_mut().close());
        self.0.links.take().values().for_each(|link| drop(link.borrow_mut().close()));
        self.0.router.clear();
    }
}
